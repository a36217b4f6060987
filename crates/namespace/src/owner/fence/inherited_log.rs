//! Lets acknowledgments wait until the entries that a follower has inherited are known to be in the bucket.

use std::sync::Arc;

use freshet_model::Error;
use tokio::sync::{Notify, watch};

use crate::failure::unsettled;

/// The side of those who wait.
pub(super) struct InheritedLog {
    awaited: Arc<Notify>,
    has_passed: watch::Receiver<bool>,
}

/// The side that looks. Dropping it fails all who wait.
pub(crate) struct InheritedLogCheck {
    awaited: Arc<Notify>,
    has_passed: watch::Sender<bool>,
}

impl InheritedLog {
    pub fn new() -> (Self, InheritedLogCheck) {
        let (awaited, (sender, has_passed)) = (Arc::new(Notify::new()), watch::channel(false));
        (
            Self { awaited: awaited.clone(), has_passed },
            InheritedLogCheck { awaited, has_passed: sender },
        )
    }

    pub fn has_passed(&self) -> bool {
        *self.has_passed.borrow()
    }

    /// Has the check begin, and waits for it.
    pub async fn confirm(&self) -> Result<(), Error> {
        self.awaited.notify_one();
        self.has_passed.clone().wait_for(|it| *it).await.map(drop).map_err(|_| unsettled())
    }
}

impl InheritedLogCheck {
    /// Returns once somebody waits.
    pub async fn awaited(&self) {
        self.awaited.notified().await;
    }

    pub fn pass(self) {
        self.has_passed.send_replace(true);
    }
}
