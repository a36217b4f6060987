//! What an owner keeps in memory for its work on [digests](freshet_storage::receipts::digest).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use freshet_format::ObjectId;
use freshet_governor::Reservation;
use freshet_storage::head::digests::Digests;
use freshet_storage::head::{Head, ReceiptsInfo};
use freshet_storage::receipts::digest::Traces;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore, watch};

/// For one namespace, so that a storm of resends does not become one of reads.
const CONCURRENT_LOOK_UPS: usize = 256;
/// More objects of receipts than are ever on their way into a head. One that is forgotten is read back.
const MAX_UNNAMED: usize = 16;

/// The traces of one object of receipts, once they are in memory.
pub(crate) type HeldTraces = Arc<OnceCell<(Traces, Reservation)>>;

/// Where a saved head has the changes that have left the tail.
#[derive(Default)]
pub(crate) struct Records {
    pub undigested: BTreeMap<ObjectId, (ReceiptsInfo, HeldTraces)>,
    pub digests: Digests,
}

pub(crate) struct Digesting {
    /// The objects of receipts that have expired, and stay only until they are digested.
    pub awaited: watch::Sender<Vec<ObjectId>>,
    pub turns: Semaphore,
    /// Whether clients send keys, each of which is looked up. What is stored then stays in memory too.
    pub has_seen_keys: AtomicBool,
    records: Mutex<Arc<Records>>,
    unnamed: Mutex<VecDeque<(ObjectId, HeldTraces)>>,
}

impl Digesting {
    pub fn new(head: &Head) -> Self {
        let (awaited, has_seen_keys, records, unnamed) = Default::default();
        let turns = Semaphore::new(CONCURRENT_LOOK_UPS);
        let digesting = Self { awaited, turns, has_seen_keys, records, unnamed };
        digesting.note_head(head);
        digesting
    }

    /// Unlike the head itself, these can be had during a swap.
    pub fn records(&self) -> Arc<Records> {
        self.records.lock().clone()
    }

    /// Keeps the traces of an object that a head is about to name.
    pub fn note_stored(&self, object: ObjectId, traces: (Traces, Reservation)) {
        let mut unnamed = self.unnamed.lock();
        unnamed.push_front((object, Arc::new(traces.into())));
        unnamed.truncate(MAX_UNNAMED);
    }

    /// Must be called with each saved head, before the replica drops any of its tail for that.
    pub fn note_head(&self, head: &Head) {
        let (mut records, mut unnamed) = (self.records.lock(), self.unnamed.lock());
        let mut held = |object| match unnamed.iter().position(|(id, _)| *id == object) {
            Some(index) => unnamed.remove(index).map(|(_, traces)| traces),
            None => records.undigested.get(&object).map(|(_, traces)| traces.clone()),
        };
        let entry = |it: &ReceiptsInfo| (it.object, (*it, held(it.object).unwrap_or_default()));
        let undigested = head.undigested_receipts().iter().map(entry).collect();
        *records = Arc::new(Records { undigested, digests: head.digests.clone() });
    }
}
