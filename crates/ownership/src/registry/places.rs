//! How the limit on open namespaces is divided, and the queues for a place under it.
//!
//! A release takes a tick of the controller and a round trip. So releases begin before the limit is
//! reached, and only a burst that outruns them has to wait.

use std::time::Duration;

use freshet_host::Host;
use tokio::sync::{Mutex, MutexGuard};

/// Namespaces swept at once, unless many wait: few, so that clients' cold opens come first.
pub(crate) const CONCURRENT_SWEEPS: usize = 8;
/// Each visit lists once, so these leave a third of the process's listings to others. They clear about 100 namespaces a second.
const MAX_CONCURRENT_SWEEPS: usize = 256;
/// A namespace keeps its place for a while after its visit.
const PLACES_PER_SWEEP: usize = 4;

/// One place in this many is kept free.
const FREE_PLACE_ONE_IN: usize = 8;
/// For sweeps, and one more.
const MIN_FREE_PLACES: usize = CONCURRENT_SWEEPS + 1;
/// How often the first in a queue looks for a place.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Numbers of open namespaces.
#[derive(Clone, Copy)]
pub(crate) struct Places {
    /// Past this, the least recently used are released.
    pub for_clients: usize,
    /// So many more may stay for a fold.
    pub for_folds: usize,
    /// Sweeps may open namespaces up to this, or on a busy node they would never finish.
    pub with_sweeps: usize,
    /// Nothing is opened past this. It is the limit, unless that is too small to leave sweeps their places.
    pub all: usize,
}

impl Places {
    pub fn within(limit: usize) -> Self {
        let least_free = if limit >= 2 * MIN_FREE_PLACES { MIN_FREE_PLACES } else { 0 };
        let free = (limit / FREE_PLACE_ONE_IN).max(least_free);
        let for_clients = limit - free;
        let with_sweeps = for_clients + (free / 2).max(CONCURRENT_SWEEPS);
        let for_folds = ((with_sweeps - for_clients) / 2).min(limit.div_ceil(4));
        Self { for_clients, for_folds, with_sweeps, all: limit.max(with_sweeps + 1) }
    }

    /// How many visits at once the places that are kept for sweeps allow.
    pub fn most_sweeps(self) -> usize {
        let most = (self.with_sweeps - self.for_clients) / PLACES_PER_SWEEP;
        most.clamp(CONCURRENT_SWEEPS, MAX_CONCURRENT_SWEEPS)
    }
}

/// Gives places out in the order of arrival.
#[derive(Default)]
pub(super) struct Queue {
    /// Held by the first of those that wait. The lock is fair.
    turn: Mutex<()>,
}

impl Queue {
    /// The next in line waits until the result is dropped.
    pub async fn wait_until(&self, host: &Host, has_room: impl Fn() -> bool) -> MutexGuard<'_, ()> {
        let turn = self.turn.lock().await;
        while !has_room() {
            host.sleep(POLL_INTERVAL).await;
        }
        turn
    }

    pub fn is_empty(&self) -> bool {
        self.turn.try_lock().is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_limit_that_leaves_clients_half_is_passed() {
        (18..200).for_each(|limit| assert_eq!(Places::within(limit).all, limit));
    }
}
