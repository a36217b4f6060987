//! What an owner keeps in memory for its work on [digests](freshet_storage::receipts::digest).

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_format::ObjectId;
use freshet_governor::Reservation;
use freshet_storage::receipts::digest::Traces;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore, watch};

/// For one namespace, so that a storm of resends does not become one of reads.
const CONCURRENT_LOOK_UPS: usize = 256;

type ReadOnce = Arc<OnceCell<(Traces, Reservation)>>;

pub(crate) struct Digesting {
    /// The objects of receipts that have expired, and stay only until they are digested.
    pub awaited: watch::Sender<Vec<ObjectId>>,
    /// What look-ups have read of the objects that are not digested.
    pub read: Mutex<BTreeMap<ObjectId, ReadOnce>>,
    pub turns: Semaphore,
}

impl Default for Digesting {
    fn default() -> Self {
        let (awaited, read) = Default::default();
        Self { awaited, read, turns: Semaphore::new(CONCURRENT_LOOK_UPS) }
    }
}
