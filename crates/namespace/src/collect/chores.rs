//! One owner's garbage and its marker.
//!
//! Only two things enter the garbage: what a *saved* head no longer needs, and outputs that were
//! never offered to any head. Deleting them stays safe after ownership has ended.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_format::ObjectId;
use freshet_host::{Instant, planted};
use freshet_model::Error;
use freshet_search::Segment;
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, Notify};

use crate::failure::unreachable;
use crate::head::Head;
use crate::keys::{self, Part};
use crate::namespace::{Ending, Namespace};
use crate::state::{State, TailEntry};

/// Garbage that falls due within this share of the grace period is deleted in one request.
const DELETIONS_PER_GRACE: u32 = 8;

/// Past this, garbage is left for a sweep to find. Reached only if deletes fail for hours.
const MAX_GARBAGE: usize = 1 << 20;

/// The least pause between deletions, however short the grace period.
const LEAST_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Chores {
    ledger: Mutex<Ledger>,
    /// Held while the marker is written or given up.
    marking: AsyncMutex<()>,
    changed: Notify,
}

#[derive(Default)]
struct Ledger {
    marker: Option<ObjectId>,
    /// With the time from which each may be deleted.
    garbage: BTreeSet<(Instant, Part)>,
    /// Outputs that are neither kept nor abandoned yet.
    open_outputs: usize,
}

impl Chores {
    pub fn marker(&self) -> Option<ObjectId> {
        self.ledger.lock().marker
    }

    /// Disowns the marker, so that the next sweep lists the namespace.
    pub fn leave_to_sweep(&self) {
        self.ledger.lock().marker = None;
    }

    pub fn discard(&self, due: Instant, parts: impl IntoIterator<Item = Part>) {
        let mut ledger = self.ledger.lock();
        ledger.garbage.extend(parts.into_iter().map(|part| (due, part)));
        if ledger.garbage.len() > MAX_GARBAGE {
            ledger.garbage.clear();
            ledger.marker = None;
        }
        self.changed.notify_one();
    }

    fn take_due(&self, now: Instant) -> Vec<Part> {
        let garbage = &mut self.ledger.lock().garbage;
        garbage.extract_if(.., |(due, _)| *due <= now).map(|(_, part)| part).collect()
    }
}

/// A fresh name for an object of this epoch. Dropping it abandons the object for good.
pub(crate) struct Output {
    namespace: Arc<Namespace>,
    id: ObjectId,
    /// `None` once kept.
    part: Option<Part>,
    /// Until when someone may still be writing it.
    written_by: Instant,
}

impl Output {
    pub fn id(&self) -> ObjectId {
        self.id
    }

    /// Call before sending a head that names the object: whatever the outcome, it must then stay.
    pub fn keep(mut self) {
        self.part = None;
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        let Namespace { context, chores, .. } = &*self.namespace;
        let (now, grace) = (context.host.now(), context.settings.grace);
        chores.discard(now + grace, self.part);
        chores.discard(now.max(self.written_by) + grace, self.part);
        chores.ledger.lock().open_outputs -= 1;
    }
}

impl Namespace {
    /// Names an object that will be written within `time_limit`.
    pub fn new_output(
        self: &Arc<Self>,
        kind: fn(ObjectId) -> Part,
        time_limit: Duration,
    ) -> Output {
        let host = &self.context.host;
        let id = self.epoch.object_id(host.token());
        self.chores.ledger.lock().open_outputs += 1;
        Output {
            namespace: self.clone(),
            id,
            part: Some(kind(id)),
            written_by: host.now() + time_limit,
        }
    }

    /// Makes sure that the bucket has our marker. The caller already has a reason for it to stay:
    /// an entry in the backlog, an open output, or the head's lock.
    pub async fn mark_chores(&self) -> Result<(), Error> {
        let _marking = self.chores.marking.lock().await;
        if self.chores.marker().is_none() {
            let marker = self.put_marker().await?;
            self.chores.ledger.lock().marker = Some(marker);
            self.chores.changed.notify_one();
        }
        Ok(())
    }

    async fn put_marker(&self) -> Result<ObjectId, Error> {
        let marker = self.epoch.object_id(self.context.host.token());
        let key = keys::chore(&self.name, marker);
        self.context.bucket.put(&key, Bytes::new()).await.map(|()| marker).map_err(unreachable)
    }

    /// Discards what `old` needed and the saved head `new` does not: the log `entries` that it
    /// passed, segments and receipts. `segments` are those of `old`.
    pub fn discard_replaced(
        &self,
        old: &Head,
        new: &Head,
        entries: &[TailEntry],
        segments: Vec<Arc<Segment>>,
    ) {
        let context = &self.context;
        let mut parts: Vec<Part> = entries.iter().map(|entry| Part::Log(entry.position)).collect();
        assert!(
            parts.iter().all(|entry| new.is_done_with(*entry)),
            "only indexed entries are collected"
        );
        let is_replaced = |id: &ObjectId| new.segments().iter().all(|kept| kept.object != *id);
        parts.extend(
            old.segments().iter().map(|info| info.object).filter(is_replaced).map(Part::Segment),
        );
        let expired = old.receipts.iter().filter(|info| !new.names_receipts(info.object));
        parts.extend(expired.map(|info| Part::Receipts(info.object)));
        parts.retain(|part| !(planted("leak-merged-segments") && matches!(part, Part::Segment(_))));
        self.chores.discard(context.host.now() + context.settings.grace, parts);
        let replaced = segments.into_iter().filter(|segment| is_replaced(&segment.info().object));
        context.forget(replaced.collect());
    }

    /// Whether nothing is left to index, purge or expire. The caller holds the head's lock.
    pub fn is_tidy(&self, head: &Head) -> bool {
        head.receipts.is_empty()
            && self.backlog.lock().is_empty()
            && self.read(State::is_purged) == Ok(true)
    }

    /// Gives up the marker if there is no chore left.
    async fn take_needless_marker(&self) -> Option<ObjectId> {
        let saved = self.head.lock().await;
        let _marking = self.chores.marking.lock().await;
        let tidy = self.ending() == Some(Ending::Tidy) || self.is_tidy(&saved.head);
        let mut ledger = self.chores.ledger.lock();
        let needless = tidy && ledger.garbage.is_empty() && ledger.open_outputs == 0;
        ledger.marker.take_if(|_| needless)
    }
}

/// Deletes garbage as it falls due, until ownership has ended and none is left.
pub(crate) async fn run(namespace: Arc<Namespace>) {
    let Namespace { context, chores, name, .. } = &*namespace;
    let (host, grace) = (&context.host, context.settings.grace);
    loop {
        let ending = namespace.ending();
        let due = chores.take_due(host.now());
        let keys: Vec<String> = due.iter().map(|part| part.key(name)).collect();
        if !keys.is_empty() && Box::pin(context.bucket.delete(&keys)).await.is_err() {
            if ending.is_some() {
                return;
            }
            chores.discard(host.now() + grace, due);
        }
        let next_due = chores.ledger.lock().garbage.first().map(|(due, _)| *due);
        if let Some(due) = next_due {
            // Garbage that arrives meanwhile falls due no sooner than one grace period from now.
            host.sleep_until(
                due.min(host.now() + grace) + (grace / DELETIONS_PER_GRACE).max(LEAST_PAUSE),
            )
            .await;
            continue;
        }
        if let Some(marker) = namespace.take_needless_marker().await {
            // A marker that stays behind only costs a sweep one listing.
            let _ = Box::pin(context.bucket.delete(&[keys::chore(name, marker)])).await;
        }
        match ending {
            None => tokio::select! {
                biased;
                () = chores.changed.notified() => {}
                _ = namespace.ended() => {}
            },
            // We may have been asleep while a successor swept, and have written since.
            Some(Ending::Untidy) if chores.marker().is_some() => {
                return drop(Box::pin(namespace.put_marker()).await);
            }
            Some(_) => return,
        }
    }
}
