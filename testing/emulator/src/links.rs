//! Caps on bandwidth that connections share: each client's link, and the store's own.
//!
//! Transfers take turns a slice at a time, so they share a link evenly, as TCP's connections do. The
//! two directions do not share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A link of 1 Gbit/s carries this in a quarter of a millisecond.
pub(crate) const SLICE_BYTES: usize = 32 << 10;
/// A link makes up for this much idleness, so that timers which fire late cost it nothing.
const MAX_CREDIT: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Direction {
    ToClient,
    ToStore,
}

/// A client's link, or with `None` the store's.
type Link = (Option<Arc<str>>, Direction);

/// Until when each link is busy.
#[derive(Default)]
pub(crate) struct Links(Mutex<BTreeMap<Link, Instant>>);

impl Links {
    /// Queues `bytes` on a link of `megabytes_per_second`, and gives when they will have passed.
    pub fn book(&self, link: Link, megabytes_per_second: f64, bytes: usize) -> Instant {
        let now = Instant::now();
        let time = Duration::try_from_secs_f64(bytes as f64 / 1e6 / megabytes_per_second);
        let mut links = self.0.lock();
        let busy_until = links.entry(link).or_insert(now);
        *busy_until = (*busy_until).max(now - MAX_CREDIT) + time.unwrap_or_default();
        *busy_until
    }
}
