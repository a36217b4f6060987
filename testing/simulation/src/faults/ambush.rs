//! Faults that strike a process exactly before or after one step of the protocol.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::{Fault, Strike};
use crate::world::{Obstruction, Phase, Step, ms};

/// How long an ambush waits for its step.
const MAX_WAIT: Duration = ms(8_000);

/// What may befall the sender. Those that leave it running on old beliefs find the most.
const MISHAPS: [Fault; 13] = [
    Fault::Crash,
    Fault::Stop,
    Fault::Pause,
    Fault::Partition,
    Fault::CutFromBucket,
    Fault::WrongEviction,
    Fault::Obstruct,
    Fault::Obstruct,
    Fault::Obstruct,
    Fault::Depose,
    Fault::Depose,
    Fault::Zombie,
    Fault::Zombie,
];

impl Strike {
    /// Catches the next request of this kind, strikes its sender, and then lets the request go on or
    /// fail, at once or much later.
    pub(super) async fn ambush(&self, step: Step) {
        let (world, dice) = (self.world(), &self.world().dice);
        let phase = dice.pick(&[Phase::Before, Phase::After]);
        let Ok(Some(caught)) = timeout(MAX_WAIT, world.trap(step, phase)).await else { return };
        metrics::counter!("ambushes", "at" => format!("{phase:?} {step:?}")).increment(1);
        let victim = caught.passage.sender;
        let mut names = self.workload.namespaces.iter();
        let named = names.find(|name| caught.passage.namespace() == Some(name));
        let namespace = named.unwrap_or(&self.namespace).clone();
        let mishap = dice.chance(0.85).then(|| dice.pick(&MISHAPS));
        tracing::info!(?step, ?phase, victim, namespace, ?mishap, "ambush");

        let strike = Self { namespace, victim, ..self.clone() };
        let inflict = async {
            if let Some(mishap) = mishap {
                strike.inflict(mishap).await;
            }
        };
        let release = async {
            if dice.chance(0.6) {
                // Otherwise the sender's next attempt gets past the request that is held.
                let _resends = dice.chance(0.7).then(|| {
                    let (steps, key) = (Step::ALL.to_vec(), Some(caught.passage.key.clone()));
                    world.obstruct(Obstruction { sender: victim, steps, key, phase, fails: false })
                });
                sleep(dice.pick(&[Duration::ZERO, self.fleet.plan.lease])).await;
                self.linger().await;
            }
            if dice.chance(0.3) { caught.fail() } else { drop(caught) }
        };
        // The mishap comes first, so that it is in place before the request moves again.
        strike.probed(async { _ = tokio::join!(biased; inflict, release) }).await;
    }
}
