//! The end of a tenure, which is final: to serve again, the node must claim a new epoch.

use std::sync::Arc;

use freshet_cluster::Incarnation;
use tokio::sync::watch;

use crate::replica::Replica;

/// How a tenure ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Given up in good order, with nothing left to index.
    Tidy {
        /// When someone must come back to purge deleted rows or to drop receipts, in milliseconds since 1970.
        due: Option<i64>,
    },
    /// Given up with work left, lost or abandoned.
    Untidy,
    /// Handed over to this successor.
    HandedTo(Incarnation),
}

/// Ends a tenure, and tells of that. Its clones are the same signal.
#[derive(Clone)]
pub(crate) struct EndSignal {
    replica: Arc<Replica>,
    ending: watch::Sender<Option<Ending>>,
}

impl EndSignal {
    pub fn new(replica: Arc<Replica>) -> Self {
        Self { replica, ending: watch::Sender::new(None) }
    }

    /// Stops the replica first. Only the first ending counts.
    pub fn send(&self, ending: Ending) {
        self.replica.stop();
        self.ending
            .send_if_modified(|current| current.is_none() && current.replace(ending).is_none());
    }

    pub fn get(&self) -> Option<Ending> {
        *self.ending.borrow()
    }

    pub async fn wait(&self) -> Ending {
        let mut ending = self.ending.subscribe();
        let ending = ending.wait_for(Option::is_some).await.ok().and_then(|ending| *ending);
        ending.expect("the sender is ours, and has sent an ending")
    }
}
