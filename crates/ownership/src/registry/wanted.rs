//! The namespaces that were asked for after a loss of nodes, and could not be opened then.
//!
//! Their requests have been refused, so they would stay closed until the next, which would then have to wait in its
//! turn. Instead they are opened as soon as the bucket has room, the one that was asked for most often first.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::queue::Priority;
use freshet_host::{Instant, Share};
use freshet_model::Name;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Registry;
use super::intent::Intent;

/// At other times a refused request is more likely a single one, and the store is better spared.
const AFTER_LOSS: Duration = Duration::from_secs(120);
/// A namespace that nobody has asked for in this time is left alone.
const WANTED_FOR: Duration = Duration::from_secs(30);
const MAX_WANTED: usize = 4096;
/// A store that throttles shows it before more than a few dozen openings have begun.
const PACE: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Wanted {
    demands: Mutex<BTreeMap<Name, Demand>>,
    grown: Notify,
}

struct Demand {
    requests: u32,
    latest: Instant,
    /// That of the first request.
    share: Share,
}

impl Wanted {
    pub fn is_empty(&self) -> bool {
        self.demands.lock().is_empty()
    }

    fn note(&self, name: &Name, requests: u32, now: Instant) {
        let mut demands = self.demands.lock();
        if demands.len() < MAX_WANTED || demands.contains_key(name) {
            let first = || Demand { requests: 0, latest: now, share: Share::current() };
            let demand = demands.entry(name.clone()).or_insert_with(first);
            (demand.requests, demand.latest) = (demand.requests.saturating_add(requests), now);
            self.grown.notify_one();
        }
    }

    /// Of equals, the one that has waited longest.
    fn take_busiest(&self, now: Instant) -> Option<(Name, Share)> {
        let mut demands = self.demands.lock();
        demands.retain(|_, demand| now < demand.latest + WANTED_FOR);
        let busiest = demands.iter().max_by_key(|(_, it)| (it.requests, Reverse(it.latest)))?;
        let name = busiest.0.clone();
        demands.remove_entry(&name).map(|(name, demand)| (name, demand.share))
    }
}

impl Registry {
    /// The requests that had this `intent` are being refused, for a reason that will soon have passed.
    pub(super) fn open_later(&self, name: &Name, intent: &Intent) {
        let (now, view) = (self.context.host.now(), self.context.cluster.view());
        let last_loss = view.lost_nodes.last().map(|(_, seen)| *seen);
        let last_loss = last_loss.or(view.roster.has_lost_nodes.then_some(self.context.started));
        if intent.may_claim
            && !intent.has_traces
            && last_loss.is_some_and(|it| now < it + AFTER_LOSS)
        {
            self.wanted.note(name, intent.joined.saturating_add(1), now);
        }
    }

    pub async fn open_wanted(self: Arc<Self>) {
        let context = &self.context;
        loop {
            if self.wanted.is_empty() {
                self.wanted.grown.notified().await;
            }
            context.host.sleep(PACE).await;
            if context.bucket.would_admit(Priority::Replay) {
                self.open_busiest().await;
            }
        }
    }

    async fn open_busiest(self: &Arc<Self>) {
        let view = self.context.cluster.view();
        while let Some((name, share)) = self.wanted.take_busiest(self.context.host.now()) {
            let is_ours = view.preferred(&name).is_some_and(|it| Some(it.incarnation) == view.me);
            if is_ours && !self.holds(&name) && !self.is_stopping() {
                let start = async { drop(self.find_or_start(&name, &Intent::existing(true))) };
                return share.scope(start).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_goes_first_and_one_that_nobody_wants_any_more_is_dropped() {
        let (wanted, at) = (Wanted::default(), |it| Instant::after_boot(Duration::from_secs(it)));
        for (name, requests, second) in [("old", 9, 0), ("a", 2, 20), ("b", 2, 21), ("b", 1, 22)] {
            wanted.note(&Name::new(name).unwrap(), requests, at(second));
        }
        let order = std::iter::from_fn(|| wanted.take_busiest(at(40)));
        assert_eq!(Vec::from_iter(order.map(|(name, _)| name.to_string())), ["b", "a"]);
    }
}
