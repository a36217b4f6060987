//! One owner's garbage and its marker.
//!
//! Only two things enter the garbage: what a *saved* head no longer needs, and outputs that were
//! never offered to any head. Deleting them stays safe after ownership has ended.
//!
//! But the head that was claimed may have gone back together with its floor, and the true one may need
//! what this owner has folded or merged. So nothing of an earlier epoch is deleted before a listing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::{Bucket, Doubt};
use freshet_format::ObjectId;
use freshet_host::Instant;
use freshet_model::{Encryption, Error};
use freshet_storage::errors::{unavailable, unreachable};
use freshet_storage::head::{Head, ReceiptsInfo};
use freshet_storage::paths::{self, Part, Side};
use freshet_storage::position::Position;
use freshet_storage::receipts::{Receipt, put_receipts};
use freshet_storage::retention::marker::{
    last_time_to_put, put_marker, put_reminder, put_while_watched, watch_period,
};
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, Notify};

use super::history::History;
use crate::failure::no_longer_owner;
use crate::owner::ending::Ending;
use crate::owner::fence::PROOF_LIMIT;
use crate::owner::tenure::Tenure;
use crate::state::{State, TailEntry};

/// Garbage that falls due within this share of the grace period is deleted in one request.
const DELETIONS_PER_GRACE: u32 = 8;

/// Past this, garbage is left for a sweep to find. Reached only if deletes fail for hours.
const MAX_GARBAGE: usize = 1 << 20;

/// The least pause between deletions, however short the grace period.
const MIN_PAUSE: Duration = Duration::from_millis(100);

/// A segment that queries still read is spared past its grace period for this share of the time for
/// collecting, since a purge's waits take up to seven eighths of that. With a `--purge-within` of an hour
/// or more, no query lasts as long. The least time comes out of the minute that every deadline adds.
const SPARED_ONE_IN: u32 = 10;
const MIN_TIME_SPARED: Duration = Duration::from_secs(20);
/// A hedged PUT could bring back a marker that was deleted sooner, and a sweep would then have to remove it.
const MIN_MARKER_AGE: Duration = Duration::from_secs(1);

/// Deletes what one owner has replaced or abandoned, and keeps its marker.
pub struct Collector {
    pub(super) tenure: Arc<Tenure>,
    /// Raised when the bucket may hold, or may yet get, an object that the ledger does not know of.
    pub(super) doubt: Doubt,
    /// The slots of our epoch in which such a PUT may land, and until when.
    pub(super) doubted_slots: Mutex<BTreeMap<Position, Instant>>,
    /// When an output or a reservation last ended whose PUT may have been one of those.
    pub(super) output_doubted_at: Mutex<Option<Instant>>,
    /// The store's time of day when the tenure began.
    pub(super) began_at: i64,
    /// The markers that the last purge waited for, and when each was first seen.
    pub(super) markers_seen_at: Mutex<BTreeMap<ObjectId, Instant>>,
    ledger: Mutex<Ledger>,
    /// Held while the marker is written or given up.
    marking: AsyncMutex<()>,
    changed: Notify,
    pub(super) history: History,
}

#[derive(Default)]
struct Ledger {
    marker: Option<ObjectId>,
    marker_stays_until: Instant,
    /// With the time from which each may be deleted.
    garbage: BTreeSet<(Instant, Garbage)>,
    /// The segments among it that are overdue because of queries, with the time when that must end.
    spared: BTreeMap<ObjectId, Instant>,
    /// Outputs that are neither kept nor abandoned yet.
    open_outputs: BTreeSet<ObjectId>,
    /// The indexers' markers for outputs that are named by a head that is not saved yet.
    offered_markers: Vec<ObjectId>,
    /// Until when we may send data without confirming that we have not been replaced.
    may_put_until: Instant,
}

/// In the order of deletion: an indexer's marker must not go before its segment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Garbage {
    Part(Part),
    /// One key of a slot whose other key holds a seal, which stays.
    BesideSeal(Position, Side),
    Marker(ObjectId),
}

impl Garbage {
    fn part(self) -> Option<Part> {
        match self {
            Self::Part(part) => Some(part),
            Self::BesideSeal(slot, _) => Some(Part::Log(slot)),
            Self::Marker(_) => None,
        }
    }

    fn keys(self, Tenure { name, epoch, .. }: &Tenure) -> Vec<String> {
        match self {
            // Only a successor gives a slot a spare key, and then collects that itself.
            Self::Part(Part::Log(slot)) if slot.epoch == *epoch => {
                Side::BOTH.map(|side| side.key(name, slot)).into()
            }
            Self::Part(part) => part.keys(name),
            Self::BesideSeal(slot, side) => vec![side.key(name, slot)],
            Self::Marker(marker) => vec![paths::marker(name, marker)],
        }
    }
}

/// A fresh name for an object of this epoch. Dropping it abandons the object for good.
pub struct Output {
    collector: Arc<Collector>,
    id: ObjectId,
    /// `None` once kept.
    part: Option<Part>,
    /// The markers that its indexer saved, and that need no sweep.
    markers: Vec<ObjectId>,
    /// How often the collector's doubt had been raised when it was named.
    doubts_before: u64,
}

impl Output {
    pub(crate) fn id(&self) -> ObjectId {
        self.id
    }

    /// Takes over the deletion of the markers that the object's indexer saved.
    pub(crate) fn take_over(&mut self, markers: Vec<ObjectId>) {
        self.markers = markers;
    }

    /// Call before sending a head that names the object: whatever the outcome, it must then stay.
    pub(crate) fn keep(mut self) {
        self.part = None;
        self.collector.ledger.lock().offered_markers.append(&mut self.markers);
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        let (collector, context) = (&self.collector, &self.collector.tenure.context);
        if collector.doubt.times_raised() != self.doubts_before {
            *collector.output_doubted_at.lock() = Some(context.host.now());
        }
        let markers = self.markers.drain(..).map(Garbage::Marker);
        let garbage = self.part.map(Garbage::Part).into_iter().chain(markers);
        collector.schedule(context.host.now() + context.settings.grace, garbage);
        collector.ledger.lock().open_outputs.remove(&self.id);
        collector.changed.notify_one();
    }
}

impl Collector {
    /// Starts the task that deletes garbage. It outlives the tenure, until none is left.
    pub(crate) fn start(tenure: Arc<Tenure>) -> Arc<Self> {
        let (doubt, doubted_slots, ledger, marking, changed) = Default::default();
        let (output_doubted_at, markers_seen_at) = Default::default();
        let history = History::new(tenure.clone());
        let collector = Arc::new(Self {
            began_at: tenure.context.bucket.time_of_day(),
            tenure,
            doubt,
            doubted_slots,
            output_doubted_at,
            markers_seen_at,
            ledger,
            marking,
            changed,
            history,
        });
        collector.tenure.context.host.detach(run(collector.clone()));
        collector
    }

    /// The marker that this owner keeps in the bucket, if it has one.
    pub fn marker(&self) -> Option<ObjectId> {
        self.ledger.lock().marker
    }

    /// Has a sweep list the namespace. The caller has made sure of a marker.
    pub(crate) fn leave_to_sweep(&self) {
        self.doubt.raise();
    }

    /// Whether there is reason to list the namespace.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.doubt.is_raised()
    }

    /// Our marker. If there is reason to list the namespace, it becomes the sweep's instead.
    pub fn marker_unless_in_doubt(&self) -> Option<ObjectId> {
        let mut ledger = self.ledger.lock();
        ledger.marker.take_if(|_| self.doubt.take());
        ledger.marker
    }

    pub(crate) fn is_open(&self, output: ObjectId) -> bool {
        self.ledger.lock().open_outputs.contains(&output)
    }

    pub(super) fn open_outputs(&self) -> BTreeSet<ObjectId> {
        self.ledger.lock().open_outputs.clone()
    }

    /// Our own marker, and those of the indexers whose PUTs were all answered.
    pub(super) fn markers_accounted_for(&self) -> BTreeSet<ObjectId> {
        let Ledger { marker, garbage, offered_markers, .. } = &*self.ledger.lock();
        let id =
            |(_, it): &(_, Garbage)| if let Garbage::Marker(id) = it { Some(*id) } else { None };
        garbage
            .iter()
            .filter_map(id)
            .chain(offered_markers.iter().copied())
            .chain(*marker)
            .collect()
    }

    /// What is to be deleted once its grace period is over.
    pub(super) fn pending_garbage(&self) -> BTreeSet<Part> {
        self.ledger.lock().garbage.iter().filter_map(|(_, it)| it.part()).collect()
    }

    pub(crate) fn discard(&self, due: Instant, parts: impl IntoIterator<Item = Part>) {
        self.schedule(due, parts.into_iter().map(Garbage::Part));
    }

    pub(super) fn schedule(&self, due: Instant, garbage: impl IntoIterator<Item = Garbage>) {
        let mut ledger = self.ledger.lock();
        ledger.garbage.extend(garbage.into_iter().map(|item| (due, item)));
        if ledger.garbage.len() > MAX_GARBAGE {
            ledger.garbage.clear();
            ledger.spared.clear();
            ledger.marker = None;
        }
        self.changed.notify_one();
    }

    /// The garbage to delete now. What a query still reads falls due again after a pause.
    fn take_due(&self, now: Instant) -> Vec<Garbage> {
        let context = &self.tenure.context;
        let Ledger { garbage, spared, .. } = &mut *self.ledger.lock();
        let time_spared = MIN_TIME_SPARED.max(context.settings.collect_within() / SPARED_ONE_IN);
        let mut due = Vec::from_iter(garbage.extract_if(.., |(due, _)| *due <= now).map(|it| it.1));
        due.retain(|item| {
            let Some(Part::Segment(id)) = item.part() else { return true };
            let limit = spared.remove(&id).unwrap_or(now + time_spared);
            let is_held = now < limit && context.holds.is_queried(id);
            if is_held {
                spared.insert(id, limit);
                garbage.insert((now + MIN_PAUSE, *item));
            }
            !is_held
        });
        due
    }

    /// Names an object that is about to be written.
    pub(crate) fn new_output(self: &Arc<Self>, kind: fn(ObjectId) -> Part) -> Output {
        let Tenure { context, claims, epoch, replica, .. } = &*self.tenure;
        let applied = replica.read(State::end).unwrap_or(epoch.start());
        let id = claims.object_id(applied, context.host.token());
        self.ledger.lock().open_outputs.insert(id);
        let (markers, doubts_before) = (Vec::new(), self.doubt.times_raised());
        Output { collector: self.clone(), id, part: Some(kind(id)), markers, doubts_before }
    }

    /// A reason for the marker to stay, until it is dropped.
    pub(crate) fn keep_marker(self: &Arc<Self>) -> Output {
        let mut output = self.new_output(Part::Segment);
        output.part = None;
        output
    }

    /// Stores one of the namespace's objects by `put`, in such a way that a sweep will find it even if
    /// it lands late. If we are replaced, our successor leaves a marker, whose watch period cannot
    /// have begun while we were still a member.
    pub(crate) async fn put_watched<T, Put: Future<Output = Result<T, Error>>>(
        &self,
        encryption: &Encryption,
        put: impl FnOnce(Bucket) -> Put,
    ) -> Result<T, Error> {
        let context = &self.tenure.context;
        let period = watch_period(context.settings.collect_within());
        let confirm = || async {
            let asked = context.host.now();
            let proof = context.cluster.prove(self.tenure.incarnation, asked + PROOF_LIMIT).await;
            proof.map_err(unavailable)?;
            let until = last_time_to_put(asked, period);
            self.ledger.lock().may_put_until = until;
            Ok(until)
        };
        // One of the reads of the roster that go on anyway spares a round trip.
        let shown = context.cluster.last_shown(self.tenure.incarnation);
        let until = shown.map(|shown| last_time_to_put(shown, period)).unwrap_or_default();
        let until = until.max(self.ledger.lock().may_put_until);
        let put = put(context.bucket.encrypting(encryption)?.reporting_to(&self.doubt));
        // An evicted owner never gets its proof, and the caller may be holding the head's lock.
        let renew = || async {
            tokio::select! {
                biased;
                _ = self.tenure.ended() => Err(no_longer_owner()),
                until = Box::pin(context.persist(confirm)) => until,
            }
        };
        let stored = put_while_watched(&context.host, until, renew, put).await;
        if let (Err(Error::KeyRefused(_)), Some(key)) = (&stored, encryption) {
            context.keys.note_refusal(key);
        }
        stored
    }

    /// Stores `receipts` in a new object, and gives what a head should say of it.
    pub(crate) async fn store_receipts_under(
        self: &Arc<Self>,
        encryption: &Encryption,
        receipts: Vec<Receipt>,
    ) -> Result<(ReceiptsInfo, Output), Error> {
        let output = self.new_output(Part::Receipts);
        let (name, id) = (&self.tenure.name, output.id);
        self.tenure.keep_traces(id, &receipts);
        let put = |bucket: Bucket| async move { put_receipts(&bucket, name, id, receipts).await };
        Ok((self.put_watched(encryption, put).await?, output))
    }

    /// Makes sure that the bucket has our marker. The caller already has a reason for it to stay:
    /// an entry in the backlog, an open output, or the head's lock.
    pub(crate) async fn ensure_marker(&self) -> Result<(), Error> {
        let _marking = self.marking.lock().await;
        if self.marker().is_none() {
            let marker = self.put_own_marker().await?;
            let mut ledger = self.ledger.lock();
            ledger.marker = Some(marker);
            ledger.marker_stays_until = self.tenure.context.host.now() + MIN_MARKER_AGE;
            self.changed.notify_one();
        }
        // Last, since the reply to the marker may be the first to name a version.
        self.tenure.context.versions.note_if_kept(&self.tenure.context.bucket).await
    }

    async fn put_own_marker(&self) -> Result<ObjectId, Error> {
        put_marker(
            &self.tenure.context.host,
            &self.tenure.context.bucket,
            &self.tenure.name,
            self.tenure.epoch,
        )
        .await
    }

    /// Discards what `old` needed and the saved head `new` does not: the log `entries` that it
    /// passed, segments, receipts, a checkpoint and what restore points kept.
    pub(crate) fn discard_replaced(&self, old: &Head, new: &Head, entries: &[TailEntry]) {
        let context = &self.tenure.context;
        // The restore may have been killed with a PUT on its way. The marker that stays tells a successor of that.
        if old.restore_points.reserved_epoch().is_some()
            && new.restore_points.reserved_epoch().is_none()
        {
            *self.output_doubted_at.lock() = Some(context.host.now());
            self.leave_to_sweep();
        }
        let mut parts: Vec<Part> = entries.iter().map(|entry| Part::Log(entry.position)).collect();
        assert!(
            entries.iter().all(|entry| entry.position < new.position),
            "only indexed entries are collected"
        );
        if old.encryption().is_some() || new.encryption().is_some() {
            parts.extend(entries.iter().map(|entry| Part::Outline(entry.position)));
        }
        parts.extend(old.segments().iter().map(|info| Part::Segment(info.object)));
        parts.extend(old.receipts.iter().map(|info| Part::Receipts(info.object)));
        parts.extend(old.checkpoint.as_ref().map(|info| Part::Checkpoint(info.object)));
        parts.extend(old.arrival.map(Part::Arrival));
        let released = BTreeSet::from_iter(old.restore_points.parts_of_ended(&new.restore_points));
        parts.extend(released);
        parts.retain(|part| !new.needs(*part));
        self.discard(context.host.now() + context.settings.grace, parts);
        let markers = std::mem::take(&mut self.ledger.lock().offered_markers);
        let markers = markers.into_iter().map(Garbage::Marker);
        self.schedule(context.host.now() + context.settings.grace, markers);
    }

    /// Gives up the marker if nothing is left to do, or after a release, nothing before a certain time.
    /// It then also gives that time.
    async fn take_needless_marker(&self) -> Option<(ObjectId, Option<i64>)> {
        let saved = self.tenure.head.lock().await;
        let _marking = self.marking.lock().await;
        let due = match (self.tenure.ending(), self.tenure.ending_by_release(&saved.head)) {
            (Some(Ending::Tidy { due }), _) => due,
            (None, Ending::Tidy { due: None }) => None,
            _ => return None,
        };
        let mut ledger = self.ledger.lock();
        let needless = ledger.garbage.is_empty() && ledger.open_outputs.is_empty();
        // One that is given up in doubt stays in the bucket, for a sweep.
        let marker = ledger.marker.take_if(|_| needless).filter(|_| !self.doubt.take())?;
        Some((marker, due))
    }

    /// Deletes the marker, once a reminder has taken its place if some work is `due` later.
    async fn remove_marker(&self, marker: ObjectId, due: Option<i64>) -> Result<(), Error> {
        let Tenure { context, name, .. } = &*self.tenure;
        context.changes.await_stored(name).await;
        if let Some(due) = due {
            // Under the same id, by which this node's sweeps know it for their own.
            put_reminder(&context.bucket, name, marker, due).await?;
        }
        context.bucket.delete(&[paths::marker(name, marker)]).await.map_err(unreachable)
    }
}

/// Deletes garbage as it falls due, until ownership has ended and none is left.
async fn run(collector: Arc<Collector>) {
    let tenure = &*collector.tenure;
    let context = &tenure.context;
    let (host, grace) = (&context.host, context.settings.grace);
    loop {
        let ending = tenure.ending();
        let due = collector.take_due(host.now());
        let keyed = |it: &Garbage| std::iter::repeat(*it).zip(it.keys(tenure));
        let (due, keys): (Vec<Garbage>, Vec<String>) = due.iter().flat_map(keyed).unzip();
        let is_inherited = |it: &Garbage| it.part().is_some_and(|part| part.epoch() < tenure.epoch);
        let delete = async {
            if due.iter().any(is_inherited) {
                Box::pin(collector.history.check_once()).await?;
            }
            // Until the floor is raised, a head that still needs these would pass for the latest.
            tenure.floor.catch_up().await?;
            let left = context.bucket.delete_where_possible(&keys).await;
            Ok::<_, Error>(Vec::from_iter(left.into_iter().map(|index| due[index])))
        };
        let left = match keys.is_empty() {
            true => Vec::new(),
            false => Box::pin(delete).await.unwrap_or_else(|_| due.clone()),
        };
        if !left.is_empty() {
            if ending.is_some() {
                return;
            }
            collector.schedule(host.now() + grace, left);
        }
        let next_due = collector.ledger.lock().garbage.first().map(|(due, _)| *due);
        if let Some(due) = next_due {
            // Garbage that arrives meanwhile falls due no sooner than one grace period from now.
            host.sleep_until(
                due.min(host.now() + grace) + (grace / DELETIONS_PER_GRACE).max(MIN_PAUSE),
            )
            .await;
            continue;
        }
        let stays_until = collector.ledger.lock().marker_stays_until;
        if ending.is_none() && host.now() < stays_until {
            let _ = host
                .until(stays_until.min(host.now() + grace.max(MIN_PAUSE)), tenure.ended())
                .await;
            continue;
        }
        if let Some((marker, due)) = collector.take_needless_marker().await {
            // A marker that stays behind only costs a sweep one listing.
            let _ = Box::pin(collector.remove_marker(marker, due)).await;
        }
        if ending.is_some() {
            return;
        }
        tokio::select! {
            biased;
            () = collector.changed.notified() => {}
            _ = tenure.ended() => {}
        }
    }
}
