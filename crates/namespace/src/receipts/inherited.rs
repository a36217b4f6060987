//! When the receipts that this node found in a head may go.
//!
//! A namespace does not age between the brief visits of a sweep, so by its age alone its receipts
//! would outlast a great many of them. The node therefore remembers when it first saw each.

use std::collections::{BTreeMap, VecDeque};

use freshet_format::ObjectId;
use freshet_host::Instant;
use parking_lot::Mutex;

/// Several times the namespaces that a lost node can leave to be swept.
const MAX_INHERITED: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct InheritedReceipts(Mutex<(BTreeMap<ObjectId, Instant>, VecDeque<ObjectId>)>);

impl InheritedReceipts {
    /// The expiry of the `newest` object and those before it: `fresh`, unless they were seen before.
    pub fn expiry(&self, newest: ObjectId, fresh: Instant) -> Instant {
        let (expiries, arrivals) = &mut *self.0.lock();
        if let Some(&expiry) = expiries.get(&newest) {
            return expiry;
        }
        if arrivals.len() >= MAX_INHERITED {
            arrivals.pop_front().map(|oldest| expiries.remove(&oldest));
        }
        arrivals.push_back(newest);
        expiries.insert(newest, fresh);
        fresh
    }
}
