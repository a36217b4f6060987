//! Faults that strike a process exactly before or after one step of the protocol.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::{Fault, Strike};
use crate::world::{Caught, Dice, Obstructed, Obstruction, Passage, Phase, Step, ms};

/// How long an ambush waits for its step.
const MAX_WAIT: Duration = ms(8_000);

/// What may befall the sender, besides being replaced.
const MISHAPS: [Fault; 8] = [
    Fault::Crash,
    Fault::Stop,
    Fault::Pause,
    Fault::Partition,
    Fault::CutFromBucket,
    Fault::WrongEviction,
    Fault::Obstruct,
    Fault::Obstruct,
];

/// What becomes of a request that was caught, and of its sender.
#[derive(Clone, Copy, Debug)]
pub(super) enum Blow {
    /// The sender is evicted without knowing it. Running on, it has the most chances to be wrong.
    Replace,
    Mishap,
    Delay,
    /// This attempt fails at once.
    Fail,
    /// So does every resend, until the sender has given the step up.
    Exhaust,
}

impl Blow {
    pub(super) fn draw(dice: &Dice) -> Self {
        let others = [Self::Mishap, Self::Mishap, Self::Delay, Self::Fail, Self::Exhaust];
        if dice.chance(0.4) { Self::Replace } else { dice.pick(&others) }
    }
}

impl Strike {
    /// Catches the next request of this kind, and strikes.
    pub(super) async fn ambush(&self, step: Step, blow: Blow) {
        let Some((caught, phase)) = self.catch(step).await else { return };
        tracing::info!(?caught.passage, ?phase, ?blow, "ambush");
        let mut names = self.workload.namespaces.iter();
        let named = names.find(|name| caught.passage.namespace() == Some(name));
        let namespace = named.unwrap_or(&self.namespace).clone();
        let strike = Self { namespace, victim: caught.passage.sender, ..self.clone() };
        strike.probed(strike.deal(blow, caught, phase)).await;
    }

    async fn deal(&self, blow: Blow, caught: Caught, phase: Phase) {
        let dice = &self.world().dice;
        let (mishap, hold_chance) = match blow {
            Blow::Replace => (dice.pick(&[Fault::Depose, Fault::Zombie]), 0.85),
            Blow::Mishap => (dice.pick(&MISHAPS), 0.5),
            Blow::Delay => return self.hold(caught, phase).await,
            Blow::Fail => return caught.fail(),
            Blow::Exhaust => {
                let _resends = self.obstruct_resends(&caught.passage, phase, true);
                caught.fail();
                return self.outlast_retries().await;
            }
        };
        // The operator's `fence` swaps the roster too, and is none of the fleet's processes.
        let needs_process = matches!(mishap, Fault::Crash | Fault::Stop | Fault::Pause);
        if needs_process && !self.fleet.addresses().contains(&self.victim) {
            return caught.fail();
        }
        let release = async {
            if dice.chance(hold_chance) {
                self.hold(caught, phase).await;
            } else if dice.chance(0.5) {
                caught.fail();
            } else {
                drop(caught);
            }
        };
        // The mishap comes first, so that it is in place before the request moves again.
        tokio::join!(biased; self.inflict(mishap), release);
    }

    async fn catch(&self, step: Step) -> Option<(Caught, Phase)> {
        let (world, workload) = (self.world(), self.workload.clone());
        let phase = world.dice.pick(&[Phase::Before, Phase::After, Phase::After]);
        // The template and the backups take no writes, so less can go wrong with them.
        // A marker's key does not show its namespace.
        let takes_any = step == Step::Marker || world.dice.chance(0.2);
        let is_wanted = move |passage: &Passage| {
            let is_written = |name| workload.namespaces.iter().any(|written| written == name);
            passage.step == step && (takes_any || passage.namespace().is_none_or(is_written))
        };
        let caught = timeout(MAX_WAIT, world.trap(phase, is_wanted)).await.ok()??;
        metrics::counter!("ambushes", "at" => format!("{phase:?} {step:?}")).increment(1);
        Some((caught, phase))
    }

    /// Holds a request for a while. Mostly its resends are held for longer, or they would get past it.
    async fn hold(&self, caught: Caught, phase: Phase) {
        let dice = &self.world().dice;
        let _resends =
            dice.chance(0.85).then(|| self.obstruct_resends(&caught.passage, phase, false));
        match dice.within(0..=2) {
            0 => sleep(dice.millis(500..=3_000)).await,
            _ => self.linger().await,
        }
        if dice.chance(0.25) {
            caught.fail()
        } else {
            drop(caught)
        }
        sleep(ms(300)).await;
    }

    /// Calls to peers are not resent.
    pub(super) fn obstruct_resends(
        &self,
        passage: &Passage,
        phase: Phase,
        fails: bool,
    ) -> Option<Obstructed> {
        let (steps, key) = (Step::ALL.to_vec(), Some(passage.key.clone()));
        let obstruction = Obstruction { sender: self.victim, steps, key, phase, fails };
        (!passage.key.is_empty()).then(|| self.world().obstruct(obstruction))
    }
}
