//! An owner's part in keeping its namespace's [live keys](freshet_storage::list::live_keys).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_model::{Error, Name};
use freshet_storage::head::Head;
use freshet_storage::list::live_keys::{self, life_of};

use crate::context::Context;
use crate::owner::fence::floor_keeper::FloorKeeper;

pub(crate) struct LiveKeys {
    context: Arc<Context>,
    name: Name,
    /// The life that the next contents will have.
    next: AtomicU64,
    /// The latest whose keys this owner has stored.
    stored: AtomicU64,
}

impl LiveKeys {
    pub fn new(context: Arc<Context>, name: Name, head: &Head) -> Self {
        let next = head.replacements().wrapping_add(1).into();
        Self { context, name, next, stored: AtomicU64::new(0) }
    }

    /// Stores the keys of the next life, which must be done before it begins. A second call costs nothing, so
    /// the first is made early, beside some other request.
    pub async fn store_next(&self) -> Result<(), Error> {
        let (Self { context, name, .. }, life) = (self, self.next.load(Relaxed));
        if self.stored.load(Relaxed) != life {
            Box::pin(context.persist(|| live_keys::store(&context.bucket, name, life))).await?;
            self.stored.store(life, Relaxed);
        }
        Ok(())
    }

    /// `new` has been saved in the place of `old`. If that ended a life, its keys go once the floor shows that.
    pub fn note_swap(&self, old: &Head, new: &Head, floor: &Arc<FloorKeeper>) {
        self.next.store(new.replacements().wrapping_add(1), Relaxed);
        let Some(ended) = life_of(old).filter(|life| life_of(new) != Some(*life)) else { return };
        let keys = live_keys::keys(&self.name, ended);
        let (bucket, floor) = (self.context.bucket.clone(), floor.clone());
        self.context.host.detach(async move {
            // Keys that stay only cost listings a read, until they are mended.
            if floor.catch_up().await.is_ok() {
                let _ = bucket.delete(&keys).await;
            }
        });
    }
}
