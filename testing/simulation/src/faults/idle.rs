//! Faults at a node that remembers the head of a namespace which it has released.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;

use super::{Fault, Strike};
use crate::world::ms;

/// For a tail to be folded, and its namespace released.
const RELEASE_TIME: Duration = ms(8_000);
/// For a change of weight to be known, or a write to claim its namespace.
const STEP_TIME: Duration = ms(1_000);

impl Strike {
    pub(super) async fn outdate_released_head(&self) {
        let dice = &self.world().dice;
        self.await_release().await;
        if dice.chance(0.7) {
            let weight = Arc::default();
            self.set_weight(&weight, 0).await;
            self.workload.upsert_soon(self.workload.client.any_node(), &self.namespace);
            sleep(STEP_TIME).await;
            if dice.chance(0.5) {
                self.await_release().await;
            }
            self.set_weight(&weight, 1).await;
        }
        // Later queries meet the first one's opening, or a claim, at every stage.
        let ask = async {
            for _ in 0..dice.within(1..=4) {
                self.workload.ask_soon(self.victim, &self.namespace);
                sleep(dice.span(ms(300))).await;
            }
        };
        let strike = async {
            sleep(dice.span(ms(300))).await;
            if dice.chance(0.3) {
                let fault = dice.pick(&[Fault::Pause, Fault::Depose, Fault::Zombie]);
                self.probed(self.inflict(fault)).await;
            }
        };
        tokio::join!(biased; ask, strike);
    }

    async fn await_release(&self) {
        self.world()
            .wait_for(RELEASE_TIME, || self.fleet.holders(&self.namespace).is_empty())
            .await;
    }

    /// A paused machine may run two of these in either order, so each sets the `latest` weight.
    async fn set_weight(&self, latest: &Arc<AtomicU32>, weight: u32) {
        latest.store(weight, Relaxed);
        let latest = latest.clone();
        if let Some((computer, cluster)) =
            self.fleet.computer(self.victim).zip(self.fleet.cluster(self.victim))
        {
            computer.host().detach(async move { cluster.set_weight(latest.load(Relaxed)).await });
        }
        sleep(STEP_TIME).await;
    }
}
