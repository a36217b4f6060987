//! For how long this node has known the receipts that a head names.
//!
//! A namespace has no owner between the brief visits of a sweep, so by its owners' time alone its receipts
//! would outlast a great many of them. The node therefore keeps a clock running from when it first saw each.

use std::collections::{BTreeMap, VecDeque};

use freshet_format::ObjectId;
use freshet_storage::age::AgeClock;
use freshet_storage::head::Head;
use parking_lot::Mutex;

/// Several times the namespaces that a lost node can leave to be swept.
const MAX_INHERITED: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct InheritedReceipts(Mutex<(BTreeMap<ObjectId, AgeClock>, VecDeque<ObjectId>)>);

impl InheritedReceipts {
    /// The clock that has run since the newest of `head`'s objects was first seen. If that is now, it is `fresh`.
    pub fn clock(&self, head: &Head, fresh: AgeClock) -> AgeClock {
        let Some(newest) = head.receipts.last().map(|info| info.object) else { return fresh };
        let (clocks, arrivals) = &mut *self.0.lock();
        if let Some(&clock) = clocks.get(&newest) {
            return clock;
        }
        if arrivals.len() >= MAX_INHERITED {
            arrivals.pop_front().map(|oldest| clocks.remove(&oldest));
        }
        arrivals.push_back(newest);
        clocks.insert(newest, fresh);
        fresh
    }
}
