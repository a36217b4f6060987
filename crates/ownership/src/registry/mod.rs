//! The namespaces that this node owns or is opening. An unopened namespace costs nothing here.
//!
//! The head names a node, so it cannot tell two claims by the same node apart: the second would take
//! the first for a failed one, while it was still serving. So one name has at most one opening or
//! owner here at a time, and concurrent requests share an opening.

mod early_claim;
pub(crate) mod incoming_copy;
pub(crate) mod intent;
pub(crate) mod inventory;
pub(crate) mod listing_check;
pub(crate) mod owned;
pub(crate) mod passed_on;
pub(crate) mod places;
pub(crate) mod released_heads;
pub(crate) mod successors;
pub(crate) mod sweep_order;
mod unclaimed;
mod wanted;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshet_bucket::queue::Priority;
use freshet_cluster::{Incarnation, Standing};
use freshet_host::{Instant, Share};
use freshet_model::{Error, Name};
use freshet_namespace::state::State;
use freshet_namespace::{
    Context, EarlyReceipts, Ending, Failure, FirstFloor, Follower, Followers, Owner, Replica,
    Upstream, no_longer_owner,
};
use freshet_search::Purpose;
use freshet_storage::errors::{report_damage, unavailable, unreachable};
use freshet_storage::head::{Aspect, Head, SavedHead};
use freshet_storage::lineage::current_head::{
    NameNote, note_used, read_current_head, read_name_note,
};
use freshet_storage::list::list_abridged;
use freshet_storage::position::Position;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, oneshot};

use crate::placement::{Assignment, Entrances, Followed, Usage};
use crate::registry::intent::{Creation, Intent};
use crate::registry::inventory::{Finding, Inventory};
use crate::registry::listing_check::Lister;
use crate::registry::owned::Owned;
use crate::registry::passed_on::PassedOn;
use crate::registry::places::{Places, Queue};
use crate::registry::released_heads::ReleasedHeads;
use crate::registry::successors::Successors;
use crate::registry::sweep_order::SweepOrder;
use crate::registry::wanted::Wanted;
use crate::transfer::claim::{self, Aids, Facts};
use crate::transfer::listing::Listing;
use crate::transfer::prepared::Prepared;
use crate::transfer::unserved::UnservedClaims;

/// Openings and endings that one call waits through before it goes back to its router.
const MAX_WAITS: usize = 4;
/// Between a change's attempts to open its namespace in an outage.
const OUTAGE_PAUSE: Duration = Duration::from_millis(500);

type Opened = Result<Arc<Owned>, Failure>;

#[derive(Clone)]
enum Held {
    Opening(Opening),
    Owned(Arc<Owned>),
}

#[derive(Clone)]
struct Opening {
    /// What any of the waiting requests permits.
    intent: Arc<Mutex<Intent>>,
    preview: Arc<Mutex<Option<oneshot::Receiver<Replica>>>>,
    result: Shared<oneshot::Receiver<Opened>>,
}

/// An opening's read of the head, with its floor and the note of its name.
type Read<'a> = Shared<BoxFuture<'a, Result<(Option<SavedHead>, NameNote), Error>>>;

/// What came of an [early claim](early_claim).
enum EarlyClaim {
    /// Nothing was claimed, so the read still holds.
    NotMade,
    /// The head may name this node, and has to be read again.
    Withdrawn,
    Made(Result<Owner, Error>),
}

/// What a handover brings.
pub(crate) struct Arrival {
    pub replica: Replica,
    pub end_of_log: Position,
    pub inheritance: Assignment,
    /// The process's count of them when it was prepared.
    pub blind_spots: u64,
}

pub(crate) struct Registry {
    pub context: Arc<Context>,
    held: RwLock<BTreeMap<Name, Held>>,
    /// Its lock may be held while that of `held` is taken, and never the other way round.
    pub followed: RwLock<Followed>,
    pub followers: Followers,
    pub entrances: Mutex<Entrances>,
    is_stopping: AtomicBool,
    /// That of all the replicas here.
    pub usage: Mutex<Usage>,
    pub prepared: Prepared<Arrival>,
    pub successors: Successors,
    pub passed_on: PassedOn,
    pub released_heads: ReleasedHeads,
    pub inventory: Arc<Inventory>,
    pub lister: Arc<Lister>,
    unserved: UnservedClaims,
    pub wanted: Wanted,
    pub sweep_order: Mutex<SweepOrder>,
    pub places: Places,
    /// Brings the controller's next releases forward.
    pub nearly_full: Notify,
    sweep_queue: Queue,
    opening_queue: Queue,
}

impl Registry {
    pub fn new(context: Context, upstream: fn(Weak<Self>) -> Arc<dyn Upstream>) -> Arc<Self> {
        let (context, inventory) = (Arc::new(context), Arc::<Inventory>::default());
        Arc::new_cyclic(|registry| Self {
            followers: Followers::new(&context, upstream(registry.clone())),
            released_heads: ReleasedHeads::new(&context),
            entrances: Mutex::new(Entrances::new(context.settings.idle_release)),
            lister: Lister::new(context.clone(), inventory.clone()),
            inventory,
            places: Places::within(context.settings.max_open_namespaces),
            context,
            held: RwLock::default(),
            followed: RwLock::default(),
            is_stopping: AtomicBool::new(false),
            usage: Mutex::default(),
            prepared: Prepared::default(),
            successors: Successors::default(),
            passed_on: PassedOn::default(),
            unserved: UnservedClaims::default(),
            wanted: Wanted::default(),
            sweep_order: Mutex::default(),
            nearly_full: Notify::new(),
            sweep_queue: Queue::default(),
            opening_queue: Queue::default(),
        })
    }

    pub fn holds(&self, name: &Name) -> bool {
        self.held.read().contains_key(name)
    }

    /// `None` if the namespace is not held at all.
    pub fn is_opening(&self, name: &Name) -> Option<bool> {
        Some(matches!(self.held.read().get(name)?, Held::Opening(_)))
    }

    pub fn count(&self) -> usize {
        self.held.read().len()
    }

    pub fn follower(&self, name: &Name) -> Option<Arc<Follower>> {
        self.followed.read().get(name).cloned()
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    pub fn begin_stopping(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    pub fn has_room_for_sweep(&self) -> bool {
        self.count() < self.places.with_sweeps
    }

    /// Waits until a sweep may open `name`. Places go to visits in the order of their arrival, or this
    /// node's own sweeps could keep a peer's visit waiting for ever.
    pub async fn wait_for_room_to_sweep(&self, name: &Name) {
        if !self.holds(name) {
            let has_room = || self.holds(name) || self.has_room_for_sweep();
            drop(self.sweep_queue.wait_until(&self.context.host, has_room).await);
        }
    }

    pub fn is_sweep_waiting(&self) -> bool {
        !self.sweep_queue.is_empty()
    }

    /// As [`Self::find_or_start`], once there is a place for `name`.
    async fn find_or_start_in_turn(
        self: &Arc<Self>,
        name: &Name,
        intent: &Intent,
    ) -> Result<(Held, bool), Failure> {
        let has_room = || {
            if !self.has_room_for_sweep() {
                self.nearly_full.notify_one();
            }
            self.holds(name) || self.count() < self.places.all
        };
        if self.holds(name) {
            return self.find_or_start(name, intent);
        }
        let _turn = self.opening_queue.wait_until(&self.context.host, has_room).await;
        self.find_or_start(name, intent)
    }

    pub fn serving(&self, name: &Name) -> Option<Arc<Owned>> {
        match self.held.read().get(name)? {
            Held::Owned(owned) if owned.is_serving() => Some(owned.clone()),
            _ => None,
        }
    }

    pub fn all_serving(&self) -> Vec<Arc<Owned>> {
        self.all_serving_but(|_| false)
    }

    pub fn all_serving_but(&self, mut is_left_out: impl FnMut(&Owned) -> bool) -> Vec<Arc<Owned>> {
        let held = self.held.read();
        let serving = held.values().filter_map(|held| match held {
            Held::Owned(owned) if !is_left_out(owned) && owned.is_serving() => Some(owned.clone()),
            _ => None,
        });
        serving.collect()
    }

    /// The namespace, opened if need be. "Not found" rests on a head read sent after the call began.
    pub async fn open(self: &Arc<Self>, name: &Name, intent: Intent, deadline: Instant) -> Opened {
        if let Some(owned) = self.serving(name) {
            return Ok(owned);
        }
        // The opening has a task of its own, which goes on through an outage.
        let Context { host, cluster, .. } = &*self.context;
        let opened = if intent.is_change && !cluster.is_in_outage() {
            Box::pin(host.until(deadline, self.open_despite_outage(name, intent))).await.ok()
        } else {
            Box::pin(cluster.wait_for_bucket(deadline, self.wait_until_open(name, intent))).await
        };
        opened.unwrap_or_else(|| Err(unavailable("the namespace is still opening").into()))
    }

    /// A replica of the indexed part of a namespace that cannot be served yet. It may lack
    /// acknowledged writes, so it is good only for learning what to fetch. One caller gets it.
    pub async fn preview(&self, name: &Name) -> Option<Replica> {
        let preview = match self.held.read().get(name)? {
            Held::Opening(opening) => opening.preview.lock().take()?,
            Held::Owned(_) => return None,
        };
        preview.await.ok()
    }

    /// The caller's deadline bounds the attempts.
    async fn open_despite_outage(self: &Arc<Self>, name: &Name, intent: Intent) -> Opened {
        let Context { host, cluster, .. } = &*self.context;
        loop {
            match self.wait_until_open(name, intent.clone()).await {
                Err(Failure::Error(Error::Unavailable(_))) if cluster.is_in_outage() => {}
                opened => return opened,
            }
            host.sleep(OUTAGE_PAUSE).await;
        }
    }

    async fn wait_until_open(self: &Arc<Self>, name: &Name, mut intent: Intent) -> Opened {
        for waits in 0..MAX_WAITS {
            let (held, is_new) = self.find_or_start_in_turn(name, &intent).await?;
            let opening = match held {
                Held::Opening(opening) => opening,
                Held::Owned(owned) if owned.is_serving() => return Ok(owned),
                Held::Owned(owned) => {
                    owned.owner.tenure().ended().await;
                    self.remove(&owned);
                    continue;
                }
            };
            let opened = opening.result.await.unwrap_or_else(|_| Err(no_longer_owner().into()));
            // An opening that we merely joined may have read the head or the roster before we arrived.
            let is_ours = is_new || waits > 0;
            match opened {
                Err(Failure::Error(Error::NotFound(_))) if intent.may_create().await => {
                    intent.creation = Creation::Always;
                }
                Err(Failure::Error(Error::NotFound(_)) | Failure::Lasting(_)) if !is_ours => {}
                Err(Failure::Elsewhere(None)) if intent.may_claim => {}
                opened => return opened,
            }
        }
        Err(no_longer_owner().into())
    }

    /// What is held under `name`, and whether this call started it.
    fn find_or_start(
        self: &Arc<Self>,
        name: &Name,
        intent: &Intent,
    ) -> Result<(Held, bool), Failure> {
        let mut held = self.held.write();
        if let Some(found) = held.get(name) {
            if let Held::Opening(opening) = found {
                opening.intent.lock().join(intent);
            }
            return Ok((found.clone(), false));
        }
        // A successor that has released the namespace sends requests back to the node that may claim it.
        if !intent.may_claim
            && let Some(successor) = self.successors.get(name, &self.context.cluster.view())
        {
            return Err(Failure::Elsewhere(Some(successor)));
        }
        let (view, now) = (self.context.cluster.view(), self.context.host.now());
        if let Some(larger) = self.passed_on.claimant(name, &view, now) {
            return Err(Failure::Elsewhere(Some(larger)));
        }
        if held.len() >= self.places.all {
            return Err(unavailable("this node has too many namespaces open").into());
        }
        // A prepared replica is in memory already, and needs no replay. Only its owner can have its tail indexed.
        if !self.prepared.has(name) {
            // Nobody is charged for an open namespace. The controller is releasing some meanwhile.
            if self.context.memory.is_short() {
                return Err(unavailable("this node is short of memory").into());
            }
            // The openings that have begun must end first.
            let admitted = self.context.bucket.admit(Priority::Replay);
            admitted
                .inspect_err(|_| self.wanted.open_later(&self.context, name, intent))
                .map_err(unreachable)?;
        }
        let (sender, receiver) = oneshot::channel();
        let (show, preview) = oneshot::channel();
        let (intent, preview) =
            (Arc::new(Mutex::new(intent.clone())), Arc::new(Mutex::new(Some(preview))));
        let opening = Opening { intent: intent.clone(), preview, result: receiver.shared() };
        held.insert(name.clone(), Held::Opening(opening.clone()));
        drop(held);
        // In its own task, so that no client's hang-up abandons a claim.
        self.context.host.detach(self.clone().hold(
            name.clone(),
            (intent, Share::current()),
            show,
            sender,
        ));
        Ok((Held::Opening(opening), true))
    }

    /// Begins the openings that have been put off after a loss, each in its turn.
    pub async fn open_wanted(self: Arc<Self>) {
        let open = |name: &Name| {
            let view = self.context.cluster.view();
            let is_ours = view.preferred(name).is_some_and(|it| Some(it.incarnation) == view.me);
            if is_ours && !self.holds(name) && !self.is_stopping() {
                drop(self.find_or_start(name, &Intent::existing(true)));
            }
        };
        self.wanted.give_turns(&self.context, open).await;
    }

    /// Opens the namespace, and keeps its place until ownership ends.
    async fn hold(
        self: Arc<Self>,
        name: Name,
        (intent, share): (Arc<Mutex<Intent>>, Share),
        preview: oneshot::Sender<Replica>,
        sender: oneshot::Sender<Opened>,
    ) {
        // Its reads wait in the line of the key that began it, and not in that of the node's own work.
        let opening = share.scope(Box::pin(self.acquire(&name, intent, preview)));
        let opening = std::panic::AssertUnwindSafe(opening).catch_unwind();
        let opened = opening.await.unwrap_or_else(|_| Err(no_longer_owner().into()));
        if let Some(follower) = self.follower(&name).filter(|_| opened.is_err()) {
            // The claim may have listed an older head's segments. While the follower has the namespace
            // open, nothing else would take those off the cache disk.
            follower.replica().list_segments_again().await;
        }
        match &opened {
            Ok(owned) => self.held.write().insert(name, Held::Owned(owned.clone())),
            Err(_) => self.held.write().remove(&name),
        };
        let _ = sender.send(opened.clone());
        let Ok(owned) = opened else { return };
        let follower = self.followed.write().remove(owned.name());
        drop(follower);
        let tenure = owned.owner.tenure();
        let serve = async {
            // From here on, no other replica on this node speaks for the namespace.
            owned.owner.replica().list_segments_again().await;
            tenure.ended().await
        };
        tokio::select! {
            biased;
            _ = serve => {}
            () = self.evicted(tenure.incarnation) => tenure.end(Ending::Untidy),
        }
        self.remove(&owned);
        self.released_heads.note(owned.name(), &tenure.saved_head().await);
    }

    async fn evicted(&self, incarnation: Incarnation) {
        let _ = self.context.cluster.watch().wait_for(|view| view.me != Some(incarnation)).await;
    }

    async fn acquire(
        self: &Arc<Self>,
        name: &Name,
        intent: Arc<Mutex<Intent>>,
        preview: oneshot::Sender<Replica>,
    ) -> Opened {
        let context = &self.context;
        if let Some(owned) = self.promote_prepared(name, None) {
            return Ok(owned);
        }
        let (mut read, first_intent) = (self.read(name), intent.lock().clone());
        match Box::pin(self.claim_early(name, first_intent, read.clone())).await {
            EarlyClaim::Made(owner) => return Ok(Arc::new(Owned::new(owner?, None))),
            EarlyClaim::Withdrawn => read = self.read(name),
            EarlyClaim::NotMade => {}
        }
        let (mut found, note) = tokio::select! {
            biased;
            () = self.prepared.accepted(name) => {
                return self.promote_prepared(name, None).ok_or_else(|| no_longer_owner().into());
            }
            found = read => found?,
        };
        if let Some(owned) = self.promote_prepared(name, found.as_ref()) {
            return Ok(owned);
        }
        let may_lack_floor = note != NameNote::Absent
            || intent.lock().has_traces
            || context.cluster.view().roster.was_upgraded;
        let is_listed = found.is_none() && may_lack_floor;
        if is_listed {
            found = self.lister.look_for_head(name).await?;
        }
        let unwritten = Head::unwritten();
        let head = found.as_ref().map_or(&unwritten, |saved| &saved.head);
        // Read only now, so that it includes the requests that joined while the head was read.
        let guess = intent.lock().guess.take();
        let (joint_intent, intent) = (&intent, intent.lock().clone());
        let was_ours = self.released_heads.has(name, head);
        let guess = self.check_guess(name, guess.filter(|_| note == NameNote::Sound), head);
        if guess.as_ref().is_some_and(|it| it.spares_claim) {
            // Whoever has joined in this instant starts another opening.
            return Err(Failure::Elsewhere(None));
        }
        // If the floor does not show the deletion, an owner must raise it before anyone is told.
        let is_gone = head.is_blank() && head.ahead_of_floor != Some(Aspect::Contents);
        let is_unwanted = head.owner.is_none() && is_gone && !intent.may_create().await;
        if is_unwanted && !is_listed {
            Box::pin(self.lister.check_absent(name, found.as_ref().map(|_| head.clone()))).await?;
        }
        let (view, now) = (context.cluster.view(), context.host.now());
        let facts = Facts::gather(head, &view, intent.may_claim, is_unwanted, now);
        let claim = claim::decide(facts).into_claim(name)?;
        self.inventory.note(name, Finding::Used);
        // Before the swap, which forgets that owner, and before any of its log is read.
        let begun = match facts.owner {
            Some((owner, Standing::Evicted)) => self.fence(name, head, owner, joint_intent).await?,
            _ => None,
        };
        let lacks_floor = head.name.is_some() && head.stored.is_none();
        if lacks_floor {
            let listed = Box::pin(list_abridged(&context.bucket, name)).await?.listed;
            Box::pin(self.lister.check_unclaimed(name, head, &listed)).await?;
        }
        let is_checked = lacks_floor || is_listed && found.is_none();
        let listing = (!is_checked).then(|| self.lister.start(name, head, was_ours, begun));
        if head.failed_opens.is_none() && head.owner.is_none() {
            self.passed_on.forget(name);
        }
        // Without a floor, the claim writes the note anyway. With one, it need not wait for it.
        if head.stored.is_some() && note != NameNote::Sound {
            let (bucket, name) = (context.bucket.clone(), name.clone());
            context.host.detach(async move { drop(note_used(&bucket, &name).await) });
        }
        // This only frees memory. A prepared head that has yet to be saved loses to our claim, or
        // our claim to it. One that was saved and has been replaced names an evicted incarnation.
        self.prepared.cancel(name);
        let replica = Replica::new(context.clone(), name.clone());
        // The follower carries on meanwhile, so it can answer until the claim is done.
        let held = self.follower(name).and_then(|it| it.replica().read(State::clone).ok());
        let held = held.filter(|state| state.can_resume(head));
        if guess.is_some() {
            // Its query is not going to ask the owner, but counts as use.
            replica.usage().note_request();
        }
        let receipts = intent.needs_receipts.then(|| EarlyReceipts::read(context, name, head));
        let (is_sweep, unserved) = (intent.has_traces, &self.unserved);
        let aids = Aids { preview, listing: listing.as_ref(), is_sweep, unserved, verdict: None };
        let owner = claim::take(replica, held, found, claim, intent.purpose, aids).await?;
        let owner = owner.with_receipts(receipts.flatten());
        if let Some(listing) = listing {
            listing.check(&owner).await?;
        }
        let inherited = self.followed.read().assignment(name).cloned();
        Ok(Arc::new(Owned::new(owner, inherited)))
    }

    /// If `owner` cannot be fenced, a follower stands in for it, and answers what probes allow.
    /// Gives the claim's listing, if there was time to begin that.
    async fn fence(
        self: &Arc<Self>,
        name: &Name,
        head: &Head,
        owner: Incarnation,
        intent: &Arc<Mutex<Intent>>,
    ) -> Result<Option<Listing>, Failure> {
        let (context, purpose) = (&self.context, intent.lock().purpose);
        let (mut fenced, mut listing) = (Box::pin(context.cluster.fence(owner)).await, None);
        if fenced.is_err() {
            let mut evidence = Box::pin(context.cluster.await_evidence(owner));
            let at_once = (&mut evidence).now_or_never();
            // The bucket has little else to do until the evidence counts.
            listing = at_once.is_none().then(|| self.lister.start(name, head, false, None));
            if at_once == Some(true) || at_once.is_none() && evidence.await {
                self.wanted.await_turn(context, name, intent).await;
                fenced = Box::pin(context.cluster.fence(owner)).await;
            }
        }
        if fenced.is_err() && purpose != Purpose::Write {
            if self.follower(name).is_none() {
                Box::pin(self.lister.check_without_claim(name, Some(head.clone()))).await?;
            }
            let replica = || Replica::new(context.clone(), name.clone());
            let start = || Follower::start(replica(), owner, &self.followers);
            self.followed.write().stand_in_for(name, owner, context.host.now(), start);
        }
        fenced.map(|_| listing).map_err(|unfenced| match unfenced.is_overdue {
            true => Failure::Lasting(unavailable(unfenced)),
            false => unavailable(unfenced).into(),
        })
    }

    /// The follower that answers for `name` while its last owner is not fenced.
    pub fn stand_in(&self, name: &Name) -> Option<Arc<Follower>> {
        let (follower, owner) = self.followed.read().stand_in(name)?;
        self.context.cluster.view().roster.sponsorship(owner).map(|_| follower)
    }

    fn read<'a>(&'a self, name: &'a Name) -> Read<'a> {
        let note = read_name_note(&self.context.bucket, name);
        futures::future::try_join(self.read_head(name), note).boxed().shared()
    }

    /// If the head shows a handover to this node, a last owner with a lease may still be answering. So this
    /// waits for that, and the caller hopes for that owner's word sooner.
    async fn read_head(&self, name: &Name) -> Result<Option<SavedHead>, Error> {
        let context = &self.context;
        let found = read_current_head(&context.bucket, name)
            .await
            .inspect_err(|error| report_damage(name, error))?;
        if self.prepared.is_shown_by(name, found.as_ref()) {
            context.host.sleep(context.cluster.view().wait_for_lease()).await;
        }
        Ok(found)
    }

    /// Completes a handover, if the last owner or the head that was `found` confirms its swap.
    fn promote_prepared(&self, name: &Name, found: Option<&SavedHead>) -> Option<Arc<Owned>> {
        let (Arrival { replica, end_of_log, inheritance, .. }, saved) =
            self.prepared.take_confirmed(name, found)?;
        metrics::counter!("freshet_claims_total", "kind" => "handover").increment(1);
        // Only a namespace that is in use is handed over.
        replica.usage().note_request();
        let floor = FirstFloor::read(&self.context, name, saved.head.epoch);
        let owner = Owner::start(replica, saved, floor, Some(end_of_log));
        owner.check_inherited_keys();
        Some(Arc::new(Owned::new(owner, Some(inheritance))))
    }

    fn remove(&self, ended: &Arc<Owned>) {
        let (mut held, name) = (self.held.write(), ended.name());
        if matches!(held.get(name), Some(Held::Owned(owned)) if Arc::ptr_eq(owned, ended)) {
            held.remove(name);
            if let Some(Ending::HandedTo(successor)) = ended.owner.tenure().ending() {
                self.successors.note(name, successor, self.context.host.now());
            }
        }
    }
}
