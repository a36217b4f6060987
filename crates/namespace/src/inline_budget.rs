//! Bounds the time that small writes take on the network threads.
//!
//! A small write is parsed and bound where it arrives, which costs less than handing it to another
//! thread. But those threads serve in order of arrival, so a flood of such writes would delay every key's
//! queries. Beyond this budget they go to the write lane, which has a lower priority and is shared fairly.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Host, Instant};
use parking_lot::Mutex;

/// The work may take one part in so many of one thread's time.
const ONE_PART_IN: u32 = 5;
/// The budget for so much time may be spent in advance.
const BURST: Duration = Duration::from_millis(10);
/// Work that took longer has most likely waited for a core.
const MAX_COUNTED: Duration = Duration::from_millis(1);

/// When the work so far will have been paid for. Cheap to clone.
#[derive(Clone, Default)]
pub struct InlineBudget(Arc<Mutex<Instant>>);

impl InlineBudget {
    /// Whether more work may be done in place.
    pub fn has_room(&self, host: &Host) -> bool {
        *self.0.lock() < host.now() + BURST
    }

    /// Does `work`, and counts its time.
    pub fn spend<T>(&self, host: &Host, work: impl FnOnce() -> T) -> T {
        let began = host.now();
        let output = work();
        let price = (host.now() - began).min(MAX_COUNTED) * ONE_PART_IN;
        let mut paid_at = self.0.lock();
        *paid_at = began.max(*paid_at) + price;
        output
    }
}
