//! Keeping a late PUT of a log entry from bringing purged rows back into the bucket.
//!
//! Such a PUT lands only under an empty key. So a purge seals each collected slot to which one may still be on its
//! way. No reader believes a seal before the head's position, since a slow successor can leave one there too.

use freshet_model::Error;
use freshet_storage::errors::unavailable;
use freshet_storage::log::seal;
use freshet_storage::paths::Part;
use freshet_storage::position::Position;
use freshet_storage::retention::marker::watch_period;
use futures::{StreamExt, TryStreamExt, stream};

use super::collector::Collector;
use crate::owner::tenure::Tenure;

const CONCURRENT_SEALS: usize = 32;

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
        let Tenure { context, name, head, fence, .. } = &*self.tenure;
        let mut slots = self.doubted_slots.lock().clone();
        let (head, now) = (head.lock().await.head.clone(), context.host.now());
        slots.retain(|slot, until| *slot < before && now < *until && !head.needs(Part::Log(*slot)));
        let close = |(slot, until)| async move {
            if !seal(&context.bucket, name, slot, fence.is_mirrored()).await? {
                return Err(unavailable("a log entry has landed late"));
            }
            self.doubted_slots.lock().remove(&slot);
            self.discard(until, [Part::Log(slot)]);
            Ok(())
        };
        stream::iter(slots).map(close).buffer_unordered(CONCURRENT_SEALS).try_collect().await
    }
}
