//! How fast new connections are given to the network threads.
//!
//! Starting one costs as much as several queries. So those that will most likely come to nothing are
//! started slowly, and those of a key that opens few do not wait behind the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::Instant;

use super::lobby::Caller;
use super::site::Site;

/// So many connections take a network thread a few milliseconds to start.
pub(super) const CROWD: usize = 8;
/// The least time between two starts of an unwelcome caller.
const UNWELCOME_INTERVAL: Duration = Duration::from_millis(1);

/// Counts the connections that have a place and wait for a network thread, each of which holds two clones.
#[derive(Default)]
pub(super) struct Starting {
    all: Arc<()>,
    /// With the time of the last start. There is at most one entry for each key.
    by_caller: BTreeMap<Caller, (Arc<()>, Instant)>,
}

impl Starting {
    pub fn count(&mut self, caller: Caller, now: Instant) -> [Arc<()>; 2] {
        let (count, last_start) = self.by_caller.entry(caller).or_default();
        *last_start = now;
        [self.all.clone(), count.clone()]
    }

    pub fn has_crowd(&self) -> bool {
        Arc::strong_count(&self.all) > CROWD
    }

    pub fn is_crowd(&self, caller: Caller) -> bool {
        self.by_caller.get(&caller).is_some_and(|(count, _)| Arc::strong_count(count) > CROWD)
    }

    /// Whether a connection of `caller` may leave the lobby now.
    pub fn may_start(&self, caller: Caller, site: &Site) -> bool {
        let now = site.host.now();
        let is_welcome = match caller {
            Caller::Unknown => site.settings.tls.is_some(),
            Caller::Stranger => !self.is_crowd(caller),
            Caller::Key(tenant) => !site.is_over_limit(tenant, now),
        };
        is_welcome || self.by_caller.get(&caller).is_none_or(|it| now - it.1 >= UNWELCOME_INTERVAL)
    }
}
