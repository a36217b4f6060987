//! Keeping a late PUT from bringing purged rows back into the bucket.
//!
//! That of a log entry lands only under an empty key. So a purge seals each collected slot to which one of ours may still
//! be on its way. No reader believes a seal before the head's position, since a slow successor can leave one there too.
//!
//! For any other it waits. Whoever may have sent one has left a marker: an indexer, an owner that got no answer, or the
//! successor of an owner that was lost. Its age is unknown, so the wait counts from when this owner first saw it.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_format::ObjectId;
use freshet_model::Error;
use freshet_storage::errors::unavailable;
use freshet_storage::list::markers::list_markers;
use freshet_storage::log::seal;
use freshet_storage::paths::Part;
use freshet_storage::position::Position;
use freshet_storage::retention::marker::watch_period;
use futures::{StreamExt, TryStreamExt, stream};

use super::collector::Collector;
use crate::owner::tenure::Tenure;

const CONCURRENT_SEALS: usize = 32;

/// A hedged PUT leaves a doubt too, so the purges of most busy namespaces wait this long.
const LANDING_TIME: Duration = Duration::from_secs(40);
const POLL: Duration = Duration::from_secs(2);

impl Collector {
    /// Runs the `puts` of an entry, and remembers its slot if an attempt may yet land.
    pub(crate) async fn watch_slot<T>(&self, slot: Position, puts: impl Future<Output = T>) -> T {
        let (context, before) = (&self.tenure.context, self.doubt.times_raised());
        let stored = puts.await;
        if self.doubt.times_raised() != before {
            let (mut slots, now) = (self.doubted_slots.lock(), context.host.now());
            while let Some(landed) = slots.first_entry().filter(|it| *it.get() <= now) {
                landed.remove();
            }
            slots.insert(slot, now + watch_period(context.settings.collect_within()) / 2);
        }
        stored
    }

    /// Seals those of them that are `before` a place, and that nothing keeps. Their entries must have been deleted.
    pub(super) async fn seal_doubted_slots(&self, before: Position) -> Result<(), Error> {
        let Tenure { context, name, head, .. } = &*self.tenure;
        let mut slots = self.doubted_slots.lock().clone();
        let (head, now) = (head.lock().await.head.clone(), context.host.now());
        slots.retain(|slot, until| *slot < before && now < *until && !head.needs(Part::Log(*slot)));
        let close = |(slot, until)| async move {
            if !seal(&context.bucket, name, slot, true).await? {
                return Err(unavailable("a log entry has landed late"));
            }
            self.doubted_slots.lock().remove(&slot);
            self.discard(until, [Part::Log(slot)]);
            Ok(())
        };
        stream::iter(slots).map(close).buffer_unordered(CONCURRENT_SEALS).try_collect().await
    }

    /// How long a purge gives a PUT that it cannot stop. One that is later still is left to a sweep.
    pub(crate) fn landing_time(&self) -> Duration {
        let settings = &self.tenure.context.settings;
        LANDING_TIME.min(watch_period(settings.collect_within()) / 2)
    }

    /// Returns once each PUT that has so far gone unanswered has had its time to land.
    pub(super) async fn outlast_late_puts(&self) -> Result<(), Error> {
        let (host, wait) = (&self.tenure.context.host, self.landing_time());
        let own = *self.output_doubted_at.lock();
        // If each successor began the wait again, frequent restarts would keep a purge from ever ending.
        let asked_at = self.tenure.head.lock().await.head.purging.asked_at;
        let has_waited = asked_at.is_some_and(|at| at + wait.as_millis() as i64 <= self.began_at);
        let listed = if has_waited { BTreeSet::new() } else { self.markers_of_doubt().await? };
        let mut awaited = {
            let mut seen = self.markers_seen_at.lock();
            *seen = listed
                .iter()
                .map(|id| (*id, seen.get(id).copied().unwrap_or(host.now())))
                .collect();
            seen.clone()
        };
        // That of a job which is still running is accounted for when it ends.
        while awaited.values().any(|seen| host.now() < *seen + wait) {
            host.sleep(POLL).await;
            let left = self.markers_of_doubt().await?;
            awaited.retain(|id, _| left.contains(id));
        }
        if let Some(doubted) = own {
            host.sleep_until(doubted + wait).await;
        }
        Ok(())
    }

    async fn markers_of_doubt(&self) -> Result<BTreeSet<ObjectId>, Error> {
        let Tenure { context, name, .. } = &*self.tenure;
        Ok(&list_markers(&context.bucket, name).await? - &self.markers_accounted_for())
    }
}
