//! The order in which a node opens the namespaces that are asked for after a loss of nodes: the busiest first.
//!
//! Some openings have waited together for evidence of their last owner's end. Others could not begin, because the bucket
//! throttles. Those would stay closed until their next request, which would then have to wait in its turn. Both kinds
//! wait here, and go on as the bucket has room.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::queue::Priority;
use freshet_host::{Instant, Share};
use freshet_model::Name;
use freshet_namespace::Context;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::intent::Intent;

/// At other times a refused request is more likely a single one, and the store is better spared.
const AFTER_LOSS: Duration = Duration::from_secs(120);
/// A namespace that nobody has asked for in this time is left alone.
const WANTED_FOR: Duration = Duration::from_secs(30);
const MAX_WANTED: usize = 4096;
/// One opening goes on at each step. While the store does not throttle, that number doubles every so many steps, which
/// gives it time to object. So thousands are through within three seconds.
const STEP: Duration = Duration::from_millis(25);
const STEPS_TO_DOUBLE: usize = 10;

#[derive(Default)]
pub(crate) struct Wanted {
    demands: Mutex<BTreeMap<Name, Demand>>,
    grown: Notify,
}

struct Demand {
    /// It counts the requests.
    intent: Arc<Mutex<Intent>>,
    latest: Instant,
    /// That of the first request.
    share: Share,
    /// An opening that has begun goes on once this is dropped.
    turn: Option<oneshot::Sender<()>>,
}

impl Wanted {
    pub fn is_empty(&self) -> bool {
        self.demands.lock().is_empty()
    }

    fn note_refusal(&self, name: &Name, now: Instant) {
        if let Some(demand) = self.demands.lock().get_mut(name) {
            demand.latest = now;
            return demand.intent.lock().join(&Intent::default());
        }
        self.add(name, Arc::default(), None, now);
    }

    fn add(
        &self,
        name: &Name,
        intent: Arc<Mutex<Intent>>,
        turn: Option<oneshot::Sender<()>>,
        latest: Instant,
    ) {
        let mut demands = self.demands.lock();
        if demands.len() < MAX_WANTED {
            demands.insert(name.clone(), Demand { intent, latest, share: Share::current(), turn });
            self.grown.notify_one();
        }
    }

    /// Of equals, those that have waited longest come first.
    fn take_busiest(&self, count: usize, now: Instant) -> Vec<(Name, Demand)> {
        let mut demands = self.demands.lock();
        demands.retain(|_, it| it.turn.is_some() || now < it.latest + WANTED_FOR);
        let ranked =
            demands.iter().map(|(name, it)| (Reverse(it.intent.lock().joined), it.latest, name));
        let mut ranked = Vec::from_iter(ranked);
        ranked.sort_unstable();
        let names = Vec::from_iter(ranked.into_iter().take(count).map(|it| Name::clone(it.2)));
        names.iter().filter_map(|name| demands.remove_entry(name)).collect()
    }

    /// A request with this `intent` is being refused, because the bucket throttles.
    pub fn open_later(&self, context: &Context, name: &Name, intent: &Intent) {
        let (now, view) = (context.host.now(), context.cluster.view());
        let last_loss = view.lost_nodes.last().map(|(_, seen)| *seen);
        let last_loss = last_loss.or(view.roster.has_lost_nodes.then_some(context.started));
        let follows_loss = last_loss.is_some_and(|it| now < it + AFTER_LOSS);
        if intent.may_claim && !intent.has_traces && follows_loss {
            self.note_refusal(name, now);
        }
    }

    /// For an opening that has begun.
    pub async fn await_turn(&self, context: &Context, name: &Name, intent: &Arc<Mutex<Intent>>) {
        let (turn, taken) = oneshot::channel();
        self.add(name, intent.clone(), Some(turn), context.host.now());
        let _ = context.host.timeout(WANTED_FOR, taken).await;
    }

    /// Calls `open` for each namespace whose turn has come, for ever.
    pub async fn give_turns(&self, context: &Context, open: impl Fn(&Name)) {
        let (Context { host, bucket, .. }, mut calm_steps) = (context, 0);
        loop {
            if self.is_empty() {
                calm_steps = 0;
                self.grown.notified().await;
            }
            host.sleep(STEP).await;
            calm_steps = if bucket.is_throttled() { 0 } else { calm_steps + 1 };
            if bucket.would_admit(Priority::Replay) {
                let count = 1 << (calm_steps / STEPS_TO_DOUBLE).min(MAX_WANTED.ilog2() as usize);
                for (name, demand) in self.take_busiest(count, host.now()) {
                    demand.share.scope(async { open(&name) }).await;
                }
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
        for (name, requests, second) in [("old", 9, 0), ("a", 2, 20), ("b", 3, 21), ("c", 2, 22)] {
            (0..requests).for_each(|_| wanted.note_refusal(&Name::new(name).unwrap(), at(second)));
        }
        let order = wanted.take_busiest(9, at(40)).into_iter().map(|(name, _)| name.to_string());
        assert_eq!(Vec::from_iter(order), ["b", "a", "c"]);
    }
}
