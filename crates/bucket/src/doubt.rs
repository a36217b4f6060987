//! Noticing PUTs that may still land.
//!
//! A call can succeed while one of its attempts is still on its way: one that timed out, or that a
//! hedge overtook. If the object is deleted before that attempt lands, the object comes back.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use futures::FutureExt;
use futures::future::BoxFuture;

use crate::StoreError;

/// A flag that is raised when a PUT ends without the bucket's answer. Clones share the flag.
#[derive(Clone, Debug, Default)]
pub struct Doubt(Arc<Flag>);

#[derive(Debug, Default)]
struct Flag {
    is_raised: AtomicBool,
    times_raised: AtomicU64,
}

impl Doubt {
    /// Raises the flag.
    pub fn raise(&self) {
        self.0.times_raised.fetch_add(1, Ordering::SeqCst);
        self.0.is_raised.store(true, Ordering::SeqCst);
    }

    /// How often it has been raised.
    pub fn times_raised(&self) -> u64 {
        self.0.times_raised.load(Ordering::SeqCst)
    }

    /// Whether it is raised now.
    pub fn is_raised(&self) -> bool {
        self.0.is_raised.load(Ordering::SeqCst)
    }

    /// Lowers the flag, and says whether it was raised.
    pub fn take(&self) -> bool {
        self.0.is_raised.swap(false, Ordering::SeqCst)
    }

    /// Raises the flag if `put` fails or is dropped.
    pub(crate) fn watch<'a, T: 'a>(
        &'a self,
        put: BoxFuture<'a, Result<T, StoreError>>,
    ) -> BoxFuture<'a, Result<T, StoreError>> {
        let watched = async move {
            let mut unanswered = RaiseOnDrop(Some(self));
            let reply = put.await;
            unanswered.0.take_if(|_| {
                !matches!(reply, Err(StoreError::Failed(_) | StoreError::Throttled(_)))
            });
            reply
        };
        watched.boxed()
    }
}

struct RaiseOnDrop<'a>(Option<&'a Doubt>);

impl Drop for RaiseOnDrop<'_> {
    fn drop(&mut self) {
        self.0.inspect(|doubt| doubt.raise());
    }
}
