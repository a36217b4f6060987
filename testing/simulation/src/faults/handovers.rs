//! Stalls a handover at the moment when two nodes could both answer, and has the new owner write.
//!
//! Routers keep to the old owner for as long as it answers. So, left to themselves, they would almost
//! never let anybody else acknowledge a write in that moment.

use std::time::Duration;

use freshet_model::Name;
use freshet_namespace::Call;
use tokio::time::{sleep, timeout};

use super::Strike;
use crate::world::{Caught, Obstruction, Passage, Phase, Step, ms};

const MAX_WAIT: Duration = ms(8_000);
const WRITE_GAP: Duration = ms(50);

impl Strike {
    pub(super) async fn stall_handover(&self) {
        let dice = &self.world().dice;
        let caught = match dice.chance(0.4) {
            true => self.catch_swap_to_evicted_successor().await,
            false => self.catch_after(Step::Handover).await,
        };
        let Some(caught) = caught else { return };
        let owner = self.at_sender(&caught.passage);
        metrics::counter!("handovers stalled").increment(1);
        if dice.chance(0.3) {
            // The swap returns, and the reply to `Accept` does not.
            let (sender, steps) = (owner.victim, vec![Step::PeerCall]);
            let replies =
                Obstruction { sender, steps, key: None, phase: Phase::After, fails: false };
            let _replies = self.world().obstruct(replies);
            drop(caught);
            return owner.write_elsewhere().await;
        }
        let _resends = owner.obstruct_resends(&caught.passage, Phase::After, false);
        owner.write_elsewhere().await;
    }

    /// Holds an owner at its seal until its successor has been evicted.
    async fn catch_swap_to_evicted_successor(&self) -> Option<Caught> {
        let seal = self.catch_after(Step::Seal).await?;
        let resends =
            self.at_sender(&seal.passage).obstruct_resends(&seal.passage, Phase::After, false);
        sleep(ms(200)).await;
        let successor = self.world().network.last_successor()?;
        Self { victim: successor, ..self.clone() }.evict_victim();
        drop((seal, resends));
        // A head that names no member passes for a claim.
        self.catch_after(Step::Claim).await
    }

    async fn catch_after(&self, step: Step) -> Option<Caught> {
        let workload = self.workload.clone();
        let is_wanted = move |passage: &Passage| {
            let is_written = |name| workload.namespaces.iter().any(|written| written == name);
            passage.step == step && passage.namespace().is_some_and(is_written)
        };
        timeout(MAX_WAIT, self.world().trap(Phase::After, is_wanted)).await.ok()?
    }

    fn at_sender(&self, passage: &Passage) -> Self {
        let namespace = passage.namespace().expect("it was caught for its namespace").into();
        Self { namespace, victim: passage.sender, ..self.clone() }
    }

    /// Has the other nodes look at the head, and writes through whichever finds itself the owner.
    async fn write_elsewhere(&self) {
        let end = self.world().now() + ms(1_000);
        let mut others = self.fleet.node_addresses();
        others.retain(|node| *node != self.victim);
        others.iter().for_each(|node| self.open_at(*node));
        loop {
            sleep(WRITE_GAP).await;
            let owns = |node: &&usize| {
                let owned = self.fleet.node(**node).map(|node| node.namespaces().status());
                owned.iter().flatten().any(|it| it.name.as_str() == self.namespace)
            };
            if let Some(node) = others.iter().find(owns) {
                self.workload.upsert_through(*node, &self.namespace).await;
                break;
            }
            if self.world().now() > end {
                break;
            }
        }
        sleep(ms(500)).await;
    }

    fn open_at(&self, address: usize) {
        let (Some(computer), Some(node)) = (self.fleet.computer(address), self.fleet.node(address))
        else {
            return;
        };
        let (host, name) = (computer.host(), Name::new(&self.namespace).expect("it is valid"));
        computer.host().detach(async move {
            let arrived = host.now();
            let call = Call {
                payer: None,
                name,
                arrived,
                deadline: arrived + MAX_WAIT,
                may_claim: true,
                held_bytes: 0,
                ticket: None,
                presence: None,
                text: Default::default(),
            };
            let _ = node.namespaces().metadata(&call).await;
        });
    }
}
