//! Holding what an opening has read against a listing of the namespace.
//!
//! A head that has gone back with its floor, or is lost with every other trace of its name, passes each read
//! by key. Only the objects in the namespace's own folder give it away. So each claim lists that folder,
//! and so does the first "not found" for a name.
//!
//! A listing can take ten round trips, so requests are normally answered meanwhile. But objects are put back
//! while the cluster is stopped, so after a start they wait for it, until the [inventory](crate::registry::inventory) has cleared
//! their name. They never wait for longer than [`MAX_WAIT`], or throttled listings would keep a restarted cluster from serving.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_host::{Instant, Share};
use freshet_model::{Error, Name};
use freshet_namespace::Context;
use freshet_storage::errors::report_damage;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::lineage::current_head::look_for_head;
use freshet_storage::lineage::floor::{Floor, SavedFloor};
use freshet_storage::lineage::newer_objects::{check_none_is_newer, refuse_every_head};
use freshet_storage::list::list_from;
use freshet_storage::log::Room;
use freshet_storage::position::Position;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use crate::registry::inventory::Inventory;
use crate::transfer::claim;
use crate::transfer::listing::{Listed, Listing, only_damage};

const MAX_WAIT: Duration = Duration::from_secs(5);
/// Before each further attempt at a claim's listing. After the last, it is left to a sweep or the census.
const PAUSES_IN_SECONDS: [u64; 4] = [1, 10, 60, 300];
/// By then a census has held every head against its objects.
const TIME_AFTER_START: Duration = Duration::from_secs(2 * 3600);
/// An absent name is listed once in this time, and only so many are, whatever clients ask for.
const ABSENT_NAME_TIME: Duration = Duration::from_secs(60);
const MAX_ABSENT_NAMES: usize = 256;
/// Of the listings that nobody waits for. A takeover of many namespaces must leave room for the others.
const CONCURRENT_IN_BACKGROUND: usize = 64;

/// Makes one node's listings for its openings.
pub(crate) struct Lister {
    context: Arc<Context>,
    inventory: Arc<Inventory>,
    /// When each name that was found absent was last listed.
    absent_names: Mutex<BTreeMap<Name, Instant>>,
    background_turns: Semaphore,
}

impl Lister {
    pub fn new(context: Arc<Context>, inventory: Arc<Inventory>) -> Arc<Self> {
        let background_turns = Semaphore::new(CONCURRENT_IN_BACKGROUND);
        Arc::new(Self { context, inventory, absent_names: Mutex::default(), background_turns })
    }

    fn admits_absent(&self, name: &Name) -> bool {
        let (mut listed, now) = (self.absent_names.lock(), self.context.host.now());
        listed.retain(|_, at| now < *at + ABSENT_NAME_TIME);
        let is_due = listed.len() < MAX_ABSENT_NAMES && !listed.contains_key(name);
        listed.extend(is_due.then(|| (name.clone(), now)));
        is_due
    }

    async fn in_turn<T>(&self, is_awaited: bool, work: impl Future<Output = T>) -> T {
        let _turn = if is_awaited { None } else { self.background_turns.acquire().await.ok() };
        work.await
    }

    /// Whether objects may have been put back just before this process began.
    pub fn suspects_full_stop(&self) -> bool {
        self.may_have_been_put_back(None)
    }

    fn may_have_been_put_back(&self, owner: Option<Incarnation>) -> bool {
        let Context { host, cluster, started, .. } = &*self.context;
        host.now() < *started + TIME_AFTER_START && cluster.may_have_been_stopped(owner)
    }

    /// Until when requests wait for a listing that is to confirm a head with this `owner`, if they do.
    fn listing_deadline(&self, name: &Name, owner: Option<Incarnation>) -> Option<Instant> {
        (self.may_have_been_put_back(owner) && !self.inventory.is_cleared(name))
            .then(|| self.context.host.now() + MAX_WAIT)
    }

    /// Call it just before `head` is claimed. Nobody waits if it `was_ours` when it was released.
    /// One that was `begun` since `head` was read is used in place of another.
    pub fn start(
        self: &Arc<Self>,
        name: &Name,
        head: &Head,
        was_ours: bool,
        begun: Option<Listing>,
    ) -> Listing {
        let wait_until = self.listing_deadline(name, head.owner).filter(|_| !was_ours);
        if let Some(begun) = begun {
            return Listing { wait_until, ..begun };
        }
        let (lister, name, from) = (self.clone(), name.clone(), head.position);
        let list = async move {
            let mut pauses = PAUSES_IN_SECONDS.into_iter().map(Duration::from_secs);
            loop {
                let list = list_from(&lister.context.bucket, &name, from);
                match lister.in_turn(wait_until.is_some(), list).await {
                    Ok(listed) => return Some(Arc::new(listed)),
                    Err(_) => lister.context.host.sleep(pauses.next()?).await,
                }
            }
        };
        let listed = self.context.host.spawn(Share::current().scope(Box::pin(list)));
        Listing { listed: listed.shared(), wait_until }
    }

    /// Comes before a "not found" that rests on `found`, which is blank if it is there at all.
    pub async fn check_absent(
        self: &Arc<Self>,
        name: &Name,
        found: Option<Head>,
    ) -> Result<(), Error> {
        if !self.admits_absent(name) {
            return Ok(());
        }
        self.check_without_claim(name, found).await
    }

    /// Comes before an answer that rests on what was `found`, which nobody owns or is going to claim.
    pub async fn check_without_claim(
        self: &Arc<Self>,
        name: &Name,
        found: Option<Head>,
    ) -> Result<(), Error> {
        let host = &self.context.host;
        let wait_until = self.listing_deadline(name, found.as_ref().and_then(|head| head.owner));
        let (lister, name, (tell, checked)) = (self.clone(), name.clone(), oneshot::channel());
        host.detach(Share::current().scope(async move {
            let check = Box::pin(lister.list_and_judge(&name, found));
            let _ = tell.send(lister.in_turn(wait_until.is_some(), check).await);
        }));
        let Some(deadline) = wait_until else { return Ok(()) };
        host.until(deadline, checked).await.ok().and_then(Result::ok).map_or(Ok(()), only_damage)
    }

    async fn list_and_judge(&self, name: &Name, found: Option<Head>) -> Result<(), Error> {
        let Some(head) = found else { return self.look_for_head(name).await.map(drop) };
        let bucket = &self.context.bucket;
        let listed = list_from(bucket, name, head.position).await?;
        let checked = self.check_unclaimed(name, &head, &listed).await;
        if let Err(damage @ Error::Damaged(_)) = &checked {
            refuse_every_head(bucket, name, damage).await?;
        }
        checked
    }

    /// Makes sure that a name with no head and no floor is unused. If its head is lost, this leaves a
    /// floor, so that every later request gets the error without a listing.
    pub async fn look_for_head(&self, name: &Name) -> Result<Option<SavedHead>, Error> {
        let bucket = &self.context.bucket;
        let found =
            look_for_head(bucket, name).await.inspect_err(|error| report_damage(name, error));
        if let Err(Error::Damaged(_)) = found {
            SavedFloor::default().raise(bucket, name, Floor::LOWEST).await?;
        }
        found
    }

    /// Holds a head that we have not claimed against what was `listed` after it was read.
    pub async fn check_unclaimed(
        &self,
        name: &Name,
        head: &Head,
        listed: &Listed,
    ) -> Result<(), Error> {
        let Context { host, bucket, .. } = &*self.context;
        let is_replayed = |it: Position| head.position <= it && it.epoch <= head.epoch;
        let room = &Room::new(host, &self.context.memory);
        let checked =
            check_none_is_newer(host, bucket, name, (head, listed), is_replayed, room).await;
        if let Err(Error::Damaged(_)) = checked {
            claim::check_not_overtaken(&self.context, name, head).await?;
        }
        checked.inspect_err(|error| report_damage(name, error))
    }
}
