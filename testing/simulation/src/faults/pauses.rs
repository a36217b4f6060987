//! Pauses that begin at one exact moment.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Strike;
use crate::wire::Call;
use crate::world::{Passage, Phase, Step, ms};

/// The documented second, even by a slow clock.
const MIN_PAUSE_MS: u64 = 1_120;
const MAX_WAIT_FOR_READ: Duration = ms(5_000);

impl Strike {
    /// A clock that stands still from the instant at which a roster read was sent makes the reply
    /// look new for ever. The queries that waited meanwhile must not take it for a proof.
    pub(super) async fn freeze_at_read(&self) {
        let (world, victim) = (self.world().clone(), self.victim);
        let is_just_sent = move |it: &Passage| {
            it.sender == victim && it.step == Step::RosterRead && it.sent == world.now()
        };
        let trap = timeout(MAX_WAIT_FOR_READ, self.world().trap(Phase::After, is_just_sent));
        let Ok(Some(read)) = trap.await else { return };
        let computer = self.fleet.computer(victim).filter(|_| self.fleet.plan.stops_clocks);
        let Some(frozen) = computer.map(|computer| computer.freeze()) else { return };
        metrics::counter!("clocks frozen at a roster read").increment(1);
        drop(read);
        self.probed(async {
            self.evict_victim();
            sleep(ms(2_000)).await;
            drop(frozen);
        })
        .await;
    }

    /// Checks that a write which a node held through a pause is dropped.
    ///
    /// The history cannot show this, since a write whose client gave up may take effect at any time.
    /// And one that was sequenced before the pause is rightly committed after it. So this pauses an
    /// owner in the one place where the outcome is certain: straight after it has taken the request in.
    /// The write is not recorded, so any effect that it has is a violation too.
    pub(super) async fn pause_with_write(&self) {
        let (fleet, dice) = (&self.fleet, &self.world().dice);
        let (Some(computer), Some(node)) = (fleet.computer(self.victim), fleet.node(self.victim))
        else {
            return;
        };
        // Otherwise another fault may stop the clock, and with it any knowledge of the pause.
        if fleet.plan.stops_clocks {
            return;
        }
        let (namespace, (paused, pause)) = (self.namespace.clone(), oneshot::channel());
        let request = Call::of(&namespace, &self.workload.upsert()).into_request(None);
        computer.host().detach(async move {
            // Any other node might pass the request on at once, before the pause.
            let is_serving =
                node.namespaces().status().iter().any(|it| it.name.as_str() == namespace);
            if !is_serving || node.cluster().view().me.is_none() {
                return;
            }
            let mut reply = pin!(node.handle(request));
            if reply.as_mut().now_or_never().is_some() {
                return;
            }
            drop(paused.send(computer.pause()));
            // The simulated machine parks a task only when it is next polled.
            tokio::task::yield_now().await;
            assert_ne!(
                reply.await.status(),
                200,
                "`{namespace}` applied a write held through a pause"
            );
            metrics::counter!("writes dropped after a pause").increment(1);
        });
        let Ok(_pause) = pause.await else { return };
        // A short pause leaves it the owner. After a long one, its router must not try the successor.
        let longest_ms = dice.pick(&[MIN_PAUSE_MS, 5_000]);
        sleep(dice.millis(MIN_PAUSE_MS..=longest_ms)).await;
    }
}
