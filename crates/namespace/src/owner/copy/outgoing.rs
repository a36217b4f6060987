//! The source's side of its copies: describing a snapshot, and keeping the head's
//! [record](freshet_storage::retention::copies) of the copies that are unfinished.
//!
//! No copy gets a description before it is recorded. The record ends once the destination's head shows
//! that the copy is over, or when nobody has wanted it for a while. That wait goes by the namespace's
//! age, so an outage does not use it up. Its restore points end with it, or sooner, since deleted rows must go.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_format::ObjectId;
use freshet_host::Instant;
use freshet_model::Error;
use freshet_storage::errors::unavailable;
use freshet_storage::head::Aspect;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::retention::copies::CopyId;
use freshet_storage::retention::loan::Loan;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{MutexGuard, Notify, oneshot};

use super::choice::{Asker, Choice, MAX_RESEND_WAIT};
use super::lending::{find_ended_loans, point_for_loan};
use super::rewind::{Rewind, Source};
use crate::context::Context;
use crate::failure::Failure;
use crate::owner::collect::Collector;
use crate::owner::description::Description;
use crate::owner::fence::Saved;
use crate::owner::head_change::{HeadChange, change_head};
use crate::owner::retention::inherit_settings;
use crate::owner::tenure::Tenure;
use crate::state::State;

/// A record lasts longer if this share of the time for collecting allows: five minutes by default.
const RECORD_TIMES_PER_COLLECTION: u32 = 12;

/// However short the time for collecting, what a deletion leaves for a copy outlasts a takeover and some resends.
const MIN_FALLBACK_TIME: Duration = MAX_RESEND_WAIT.saturating_mul(4);

/// The pause between looks at the destinations, and the limit for one.
const REVIEW_STEP: Duration = Duration::from_secs(2);
const CONCURRENT_READS: usize = 128;

/// The pause between a copy's looks for room in the record.
const ROOM_STEP: Duration = Duration::from_millis(250);

pub(crate) struct OutgoingCopies {
    tenure: Arc<Tenure>,
    collector: Arc<Collector>,
    ledger: Mutex<Ledger>,
    /// Ends the pause before the next review. If each copy that waits made its own, a burst would
    /// read every destination's head hundreds of times.
    room_is_wanted: Notify,
}

#[derive(Default)]
struct Ledger {
    /// The copies of the requests that wait for the head's lock, so that one swap records them all.
    waiting: BTreeSet<CopyId>,
    /// Whether a task is reviewing the record. It changes only under the head's lock.
    is_reviewed: bool,
}

impl OutgoingCopies {
    pub fn start(tenure: Arc<Tenure>, collector: Arc<Collector>, head: &Head) -> Arc<Self> {
        let (ledger, room_is_wanted) = Default::default();
        let outgoing = Arc::new(Self { tenure, collector, ledger, room_is_wanted });
        outgoing.follow(head);
        outgoing
    }

    /// Notes that the copy is still wanted.
    pub fn renew(&self, copy: &CopyId) {
        self.tenure.renewals.renew(copy, self.tenure.age());
    }

    /// Like a query's answer, the description knows of every acknowledged change.
    pub async fn describe(
        self: &Arc<Self>,
        asker: Asker,
        deadline: Instant,
    ) -> Result<Source, Failure> {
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
    ) -> Result<Source, Error> {
        let tenure = &*self.tenure;
        // Under the head's lock no swap is under way, and the state is in line with the head.
        let mut saved = self.lock_with_room(asker, deadline).await?;
        let state = tenure.look(deadline, State::clone).await?;
        let choice = Choice::make(tenure, &saved.head, &state, asker)?;
        if let Some(copy) = &asker.copy {
            self.record(&mut saved, copy, choice.point(), asker.as_of).await?;
            self.renew(copy);
        }
        let Choice::Past(mut past, point) = choice else {
            return Description::of(tenure, state, &saved.head.purging).map(Source::Present);
        };
        inherit_settings(&mut past, point, &saved.head);
        let (as_of, claims) = (asker.as_of.unwrap_or(i64::MAX), tenure.claims.clone());
        Ok(Source::Past(Rewind { past: *past, as_of, claims }))
    }

    /// See [`Owner::lend`](crate::Owner::lend).
    pub async fn lend(
        self: &Arc<Self>,
        segments: Vec<ObjectId>,
        loan: Loan,
    ) -> Result<bool, Error> {
        let this = self.clone();
        self.acknowledged(async move {
            let mut saved = this.tenure.head.lock().await;
            let Some(point) = point_for_loan(&saved.head, &segments, loan)? else {
                return Ok(false);
            };
            let mut head = this.tenure.revise(&saved);
            head.restore_points.add(point);
            this.save(&mut saved, head).await?;
            // An older head would forget the loan, so the floor must rule that out.
            this.tenure.floor.note_head(&saved.head, None);
            Ok(true)
        })
        .await
    }

    /// See [`Owner::forget_copy`](crate::Owner::forget_copy).
    pub async fn forget(self: &Arc<Self>, copy: CopyId) -> Result<(), Error> {
        let this = self.clone();
        self.acknowledged(async move {
            let mut saved = this.tenure.head.lock().await;
            let mut head = this.tenure.revise(&saved);
            head.copies.retain(|it| it.id != copy);
            note_reader(&mut head, &copy, None);
            this.save(&mut saved, head).await
        })
        .await
    }

    /// Makes a `change` in its own task, so that a caller which goes away cannot leave a swap unsettled.
    async fn acknowledged<T: Send + 'static>(
        &self,
        change: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let (done, finished) = oneshot::channel();
        self.tenure.context.host.detach(async move { _ = done.send(change.await) });
        let outcome = finished.await.map_err(|_| head_is_busy())??;
        self.tenure.fence.before_acknowledging(Saved::Change).await?;
        Ok(outcome)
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
            let copies = &saved.head.copies;
            let lacks_room =
                copies.is_full() && asker.copy.as_ref().is_some_and(|it| !copies.is_running(it));
            if !lacks_room || context.host.now() + 4 * ROOM_STEP >= deadline {
                return Ok(saved);
            }
            drop(saved);
            replica.read(|_| ())?;
            self.room_is_wanted.notify_one();
            context.host.sleep(ROOM_STEP).await;
        }
    }

    /// Makes the head say that `copy` reads this restore `point`, or with `None` what the head itself needs.
    async fn record(
        self: &Arc<Self>,
        saved: &mut SavedHead,
        copy: &CopyId,
        point: Option<u64>,
        as_of: Option<i64>,
    ) -> Result<(), Error> {
        let (mut head, now) = (self.tenure.revise(saved), self.tenure.age());
        // A successor's clock may be behind ours.
        head.closed_stamp = head.closed_stamp.max(as_of.filter(|it| *it > head.stamp()));
        if !head.copies.is_running(copy) {
            if head.copies.is_full() {
                return Err(unavailable("the source has too many unfinished copies"));
            }
            head.copies.begin(copy.clone(), now);
            self.ledger.lock().waiting.iter().for_each(|it| head.copies.begin(it.clone(), now));
        }
        note_reader(&mut head, copy, point);
        self.save(saved, head).await
    }

    /// Swaps in `head`, if it says anything new of copies.
    async fn save(self: &Arc<Self>, saved: &mut SavedHead, head: Head) -> Result<(), Error> {
        if head.restore_points != saved.head.restore_points {
            self.collector.ensure_marker().await?;
        } else if head.copies == saved.head.copies && head.closed_stamp == saved.head.closed_stamp {
            return Ok(());
        }
        // Once the tenure has ended, the head may be a successor's.
        self.tenure.replica.read(|_| ())?;
        change_head(&self.tenure, &self.collector, saved, HeadChange::bare(head)).await?;
        self.follow(&saved.head);
        Ok(())
    }

    /// Has the saved `head`'s copies and loans reviewed until none is left.
    fn follow(self: &Arc<Self>, head: &Head) {
        self.tenure.renewals.follow(&head.copies);
        let mut ledger = self.ledger.lock();
        if needs_review(head) && !std::mem::replace(&mut ledger.is_reviewed, true) {
            self.tenure.context.host.detach(self.clone().review_until_none_is_left());
        }
    }

    async fn review_until_none_is_left(self: Arc<Self>) {
        loop {
            let host = &self.tenure.context.host;
            let _ = host.timeout(REVIEW_STEP, self.room_is_wanted.notified()).await;
            let saved = self.tenure.head.lock().await;
            if !needs_review(&saved.head) || !self.tenure.replica.is_serving() {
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
        let (ended, returned) = futures::join!(self.find_ended(), find_ended_loans(&self.tenure));
        let mut saved = self.tenure.head.lock().await;
        let collect_within = self.tenure.context.settings.collect_within();
        let share = collect_within / RECORD_TIMES_PER_COLLECTION;
        let (lifetime, now) = (share.max(MAX_RESEND_WAIT), self.tenure.age());
        let (mut head, renewals) = (self.tenure.revise(&saved), &self.tenure.renewals);
        head.copies.retain(|copy| {
            let heard = renewals.heard(&copy.id).unwrap_or(now);
            if heard.0 >= copy.heard.0 + lifetime / 4 {
                copy.heard = heard;
            }
            now.0 < heard.0 + lifetime && !ended.contains(&copy.id)
        });
        // The other half is for the destination to give up what it has staged, and for the collectors.
        let longest = (collect_within / 2).max(MIN_FALLBACK_TIME);
        head.restore_points.edit(|point| {
            point.loan.take_if(|_| returned.contains(&point.id));
            let is_recent = point.deleted.is_some_and(|since| now < since + longest);
            point.fallback_for.retain(|copy| head.copies.is_running(copy) && is_recent);
            point.readers.retain(|it| head.copies.is_running(it) && renewals.is_reading(it, now));
        });
        self.save(&mut saved, head).await
    }

    /// The copies whose destination is seen to have been filled by a copy.
    async fn find_ended(&self) -> BTreeSet<CopyId> {
        let context = &self.tenure.context;
        let copies = self.tenure.renewals.copies();
        let if_ended = |copy: CopyId| async move {
            let read = SavedHead::read(&context.bucket, &copy.destination);
            let saved = context.host.timeout(REVIEW_STEP, read).await.ok()?.ok()??;
            (saved.head.last_copy.unwrap_or_default() > copy.generation).then_some(copy)
        };
        let judged = stream::iter(copies).map(if_ended).buffer_unordered(CONCURRENT_READS);
        judged.filter_map(std::future::ready).collect().await
    }
}

/// Has `copy` keep that restore `point`, and no other.
fn note_reader(head: &mut Head, copy: &CopyId, point: Option<u64>) {
    head.restore_points.edit(|it| {
        if Some(it.id) == point {
            it.readers.insert(copy.clone());
        } else {
            it.readers.remove(copy);
            it.fallback_for.remove(copy);
        }
    });
}

fn needs_review(head: &Head) -> bool {
    !head.copies.is_empty() || head.restore_points.serve_copies()
}

fn head_is_busy() -> Error {
    unavailable("the source's head is being changed")
}
