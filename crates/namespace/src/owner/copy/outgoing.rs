//! The source's side of its copies: describing a snapshot, and keeping the head's
//! [record](freshet_storage::retention::copies) of the copies that are unfinished.
//!
//! No copy gets a description before it is recorded. The record ends once the destination's head shows
//! that the copy is over, or when nobody has wanted it for a while. That wait goes by the namespace's
//! age, so an outage does not use it up. A spare also has a longest life, since deleted rows must go.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_host::Instant;
use freshet_model::Error;
use freshet_storage::age::Age;
use freshet_storage::errors::{not_found, unavailable};
use freshet_storage::head::Aspect;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::paths;
use freshet_storage::retention::copies::{Copies, CopyId};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{MutexGuard, Notify, oneshot};

use crate::context::Context;
use crate::failure::Failure;
use crate::owner::collect::Collector;
use crate::owner::description::Description;
use crate::owner::head_change::{HeadChange, change_head};
use crate::owner::tenure::Tenure;
use crate::replica::Update;
use crate::state::State;

/// How long a copy's objects are kept once nothing works on it. The SDKs resend within 8 s.
pub const MAX_RESEND_WAIT: Duration = Duration::from_secs(30);

/// A record lasts longer if this share of the time for collecting allows: five minutes by default.
const RECORD_TIMES_PER_COLLECTION: u32 = 12;

/// However short the time for collecting, a spare that is wanted outlasts a takeover and some resends.
const MIN_SPARE_LIFE: Duration = MAX_RESEND_WAIT.saturating_mul(4);

/// The pause between looks at the destinations, and the limit for one.
const REVIEW_STEP: Duration = Duration::from_secs(2);
const CONCURRENT_READS: usize = 128;

/// The pause between a copy's looks for room in the record.
const ROOM_STEP: Duration = Duration::from_millis(250);

/// The copy for which a description is wanted.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Asker {
    /// `None` if the copy is going to be refused.
    pub copy: Option<CopyId>,
    /// The destination has no snapshot that it could finish.
    pub takes_spare: bool,
    /// The request has a key, or a retry count above zero.
    pub may_be_resend: bool,
}

pub(crate) struct OutgoingCopies {
    tenure: Arc<Tenure>,
    collector: Arc<Collector>,
    ledger: Mutex<Ledger>,
    /// Ends the pause before the next review. If each copy that waits made its own, a burst would
    /// read every destination's head hundreds of times.
    room_is_wanted: Notify,
    /// A spare that does not say since when it has been kept counts from here.
    started: Age,
}

#[derive(Default)]
struct Ledger {
    /// When each copy in the head was last wanted. The head itself lags.
    heard: BTreeMap<CopyId, Age>,
    /// The copies of the requests that wait for the head's lock, so that one swap records them all.
    waiting: BTreeSet<CopyId>,
    /// Whether a task is reviewing the record. It changes only under the head's lock.
    is_reviewed: bool,
}

impl OutgoingCopies {
    pub fn start(tenure: Arc<Tenure>, collector: Arc<Collector>, head: &Head) -> Arc<Self> {
        let (ledger, room_is_wanted) = Default::default();
        let started = tenure.age();
        let outgoing = Arc::new(Self { tenure, collector, ledger, room_is_wanted, started });
        outgoing.follow(&head.copies);
        outgoing
    }

    /// Notes that the copy is still wanted.
    pub fn renew(&self, copy: &CopyId) {
        if let Some(heard) = self.ledger.lock().heard.get_mut(copy) {
            *heard = self.tenure.age();
        }
    }

    /// Like a query's answer, the description has every acknowledged write, unless it is a spare.
    pub async fn describe(
        self: &Arc<Self>,
        asker: Asker,
        deadline: Instant,
    ) -> Result<Description, Failure> {
        let Context { host, cluster, .. } = &*self.tenure.context;
        // In its own task, so that a caller which goes away cannot leave a swap unsettled.
        let (this, (done, finished)) = (self.clone(), oneshot::channel());
        host.detach(async move {
            this.ledger.lock().waiting.extend(asker.copy.clone());
            let described = this.record_and_describe(&asker, deadline).await;
            this.ledger.lock().waiting.retain(|copy| Some(copy) != asker.copy.as_ref());
            let _ = done.send(described);
        });
        let Some(Ok(described)) = cluster.wait_for_bucket(deadline, finished).await else {
            return Err(head_is_busy().into());
        };
        self.tenure.before_reply(Aspect::Settings, deadline).await?;
        Ok(described?)
    }

    async fn record_and_describe(
        self: &Arc<Self>,
        asker: &Asker,
        deadline: Instant,
    ) -> Result<Description, Error> {
        let tenure @ Tenure { context, name, .. } = &*self.tenure;
        // Under the head's lock no swap is under way, and the state is in line with the head.
        let mut saved = self.lock_with_room(asker, deadline).await?;
        let state = tenure.look(deadline, State::clone).await?;
        let exists = state.documents.existing()?.is_some();
        let description = match self.choose_spare(&saved.head.copies, asker, exists) {
            Some(spare) => Description::decode_spare(spare, &paths::head(name))?,
            None if exists => {
                if let Some(copy) = &asker.copy {
                    self.record(&mut saved, copy).await?;
                }
                Description::of(tenure, state, &saved.head.purging)?
            }
            None => return Err(not_found(name)),
        };
        asker.copy.iter().for_each(|copy| self.renew(copy));
        // Held before the proof, which may take long enough for a merge to be published and collected.
        context.holds.extend(name, &description.parts(), context.host.now());
        Ok(description)
    }

    /// Locks the head once it has room for the copy, or that needs none, or time is running out.
    async fn lock_with_room(
        &self,
        asker: &Asker,
        deadline: Instant,
    ) -> Result<MutexGuard<'_, SavedHead>, Error> {
        let Tenure { context, head, replica, .. } = &*self.tenure;
        loop {
            let saved = context.host.until(deadline, head.lock()).await;
            let saved = saved.map_err(|_| head_is_busy())?;
            let (copies, exists) = (&saved.head.copies, saved.head.contents.is_some());
            let lacks_room = exists
                && copies.is_full()
                && asker.copy.as_ref().is_some_and(|copy| !copies.is_running(copy))
                && self.choose_spare(copies, asker, exists).is_none();
            if !lacks_room || context.host.now() + 4 * ROOM_STEP >= deadline {
                return Ok(saved);
            }
            drop(saved);
            replica.read(|_| ())?;
            self.room_is_wanted.notify_one();
            context.host.sleep(ROOM_STEP).await;
        }
    }

    /// Only a key shows that a request is not for a new namespace of the same name. One that shows no
    /// sign of being a resend gets a spare for no longer than a destination would have waited for it.
    fn choose_spare<'a>(&self, all: &'a Copies, asker: &Asker, exists: bool) -> Option<&'a [u8]> {
        let copy = asker.copy.as_ref().filter(|_| asker.takes_spare)?;
        let heard = *self.ledger.lock().heard.get(copy)?;
        let is_recent = self.tenure.age().0 < heard.0 + MAX_RESEND_WAIT;
        let is_its_own = copy.key.is_some() || !exists && (asker.may_be_resend || is_recent);
        all.spare_for(copy).filter(|_| is_its_own).map(|spare| &spare[..])
    }

    async fn record(self: &Arc<Self>, saved: &mut SavedHead, copy: &CopyId) -> Result<(), Error> {
        if saved.head.copies.is_running(copy) {
            return Ok(());
        }
        if saved.head.copies.is_full() {
            return Err(unavailable("the source has too many unfinished copies"));
        }
        let (mut copies, now) = (saved.head.copies.clone(), self.tenure.age());
        copies.begin(copy.clone(), now);
        self.ledger.lock().waiting.iter().for_each(|other| copies.begin(other.clone(), now));
        self.save(saved, copies).await
    }

    async fn save(self: &Arc<Self>, saved: &mut SavedHead, copies: Copies) -> Result<(), Error> {
        // Once the tenure has ended, the head may be a successor's.
        self.tenure.replica.read(|_| ())?;
        let head = Head { copies, ..self.tenure.revise(saved) };
        let change = HeadChange { head, outputs: vec![], update: Update::Publish(vec![]) };
        change_head(&self.tenure, &self.collector, saved, change).await?;
        self.follow(&saved.head.copies);
        Ok(())
    }

    /// Brings the ledger in line with the saved head's `copies`, and has them reviewed until none is left.
    fn follow(self: &Arc<Self>, copies: &Copies) {
        let mut ledger = self.ledger.lock();
        let before = std::mem::take(&mut ledger.heard);
        for copy in copies.all() {
            let heard = ledger.heard.entry(copy.id.clone()).or_default();
            *heard = copy.heard.max(*heard).max(before.get(&copy.id).copied().unwrap_or_default());
        }
        if !copies.is_empty() && !std::mem::replace(&mut ledger.is_reviewed, true) {
            self.tenure.context.host.detach(self.clone().review_until_none_is_left());
        }
    }

    async fn review_until_none_is_left(self: Arc<Self>) {
        loop {
            let host = &self.tenure.context.host;
            let _ = host.timeout(REVIEW_STEP, self.room_is_wanted.notified()).await;
            let saved = self.tenure.head.lock().await;
            if saved.head.copies.is_empty() || !self.tenure.replica.is_serving() {
                self.ledger.lock().is_reviewed = false;
                return;
            }
            drop(saved);
            // If it fails, the record only lasts a little longer.
            let _ = self.review().await;
        }
    }

    /// Forgets the copies that are over or abandoned, and now and then saves that the others are wanted.
    async fn review(self: &Arc<Self>) -> Result<(), Error> {
        let ended = self.find_ended().await;
        let mut saved = self.tenure.head.lock().await;
        let collect_within = self.tenure.context.settings.collect_within();
        let share = collect_within / RECORD_TIMES_PER_COLLECTION;
        let (lifetime, now) = (share.max(MAX_RESEND_WAIT), self.tenure.age());
        let (mut copies, latest) = (saved.head.copies.clone(), self.ledger.lock().heard.clone());
        copies.retain(|copy| {
            let heard = latest.get(&copy.id).copied().unwrap_or(now);
            if heard.0 >= copy.heard.0 + lifetime / 4 {
                copy.heard = heard;
            }
            now.0 < heard.0 + lifetime && !ended.contains(&copy.id)
        });
        // The other half is for the destination to give up what it has staged, and for the collectors.
        let longest = (collect_within / 2).max(MIN_SPARE_LIFE);
        copies.expire_spares(|since| since.unwrap_or(self.started).0 + longest <= now.0);
        if copies == saved.head.copies {
            return Ok(());
        }
        if saved.head.copies.has_spares() {
            self.collector.ensure_marker().await?;
        }
        self.save(&mut saved, copies).await
    }

    /// The copies whose destination is seen to have moved on.
    async fn find_ended(&self) -> BTreeSet<CopyId> {
        let context = &self.tenure.context;
        let copies = Vec::from_iter(self.ledger.lock().heard.keys().cloned());
        let if_ended = |copy: CopyId| async move {
            let read = SavedHead::read(&context.bucket, &copy.destination);
            let saved = context.host.timeout(REVIEW_STEP, read).await.ok()?.ok()??;
            (saved.head.generation > copy.generation).then_some(copy)
        };
        let judged = stream::iter(copies).map(if_ended).buffer_unordered(CONCURRENT_READS);
        judged.filter_map(std::future::ready).collect().await
    }
}

fn head_is_busy() -> Error {
    unavailable("the source's head is being changed")
}
