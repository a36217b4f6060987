//! What clients ask in some runs once the faults are over.
//!
//! Most runs ask nothing, because chores must get done with no request to prompt them.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::Workload;
use crate::Plan;
use crate::client::{Attempt, CALM_PATIENCE, Client};
use crate::fleet::Fleet;
use crate::reference::{Operation, Query};
use crate::world::ms;

/// How long a settled cluster may go on refusing a read through one of its nodes.
const MAX_RECOVERY: Duration = ms(60_000);
const MAX_LATE_DUPLICATES: usize = 10;

impl Workload {
    pub(crate) async fn run_epilogue(self: &Arc<Self>) {
        if self.dice().chance(0.2) {
            self.read_through_every_node().await;
        }
        if self.dice().chance(0.3) {
            self.outlast_outage(None).await;
        }
        if self.dice().chance(0.04) {
            self.resend_late_in_the_window().await;
        }
    }

    /// Clients that try another node after a refusal would hide one whose router is stuck.
    async fn read_through_every_node(&self) {
        let (client, fleet) = (&self.client, &self.client.fleet);
        fleet.settle().await;
        let (namespace, give_up) = (self.choose_namespace(), fleet.world.now() + MAX_RECOVERY);
        for node in fleet.node_addresses() {
            let read =
                || client.try_once(node, &namespace, Operation::Read(Query::All), CALM_PATIENCE);
            while !matches!(read().await, Attempt::Answered(_)) {
                assert!(
                    fleet.world.now() < give_up,
                    "stuck: {node} never answers for `{namespace}`"
                );
                sleep(ms(500)).await;
            }
        }
    }

    /// A key must be remembered for the whole window, less what a fast clock takes off.
    async fn resend_late_in_the_window(&self) {
        let (world, wait) =
            (&self.client.fleet.world, self.plan().settings.idempotency_window * 3 / 4);
        let mut writes = std::mem::take(&mut *self.acknowledged.lock());
        writes.sort_by_key(|write| write.sent);
        for write in writes.split_off(writes.len().saturating_sub(MAX_LATE_DUPLICATES)) {
            if let Some(left) = (write.sent + wait).checked_sub(world.now()) {
                sleep(left).await;
                write.resend(&self.client).await;
                metrics::counter!("late duplicates answered").increment(1);
            }
        }
    }

    /// Kills every process in the last moment of one key's window. The bucket alone must then hold
    /// the receipts of that key and the next ones. A node with a longer window looks for them, so
    /// that the time which this takes cannot matter.
    pub(crate) async fn check_receipts_at_the_end_of_their_window(&self) {
        let (fleet, plan) = (&self.client.fleet, self.plan());
        let fastest_rate = plan.clock_rates.iter().copied().fold(1.0, f64::max);
        let window = plan.settings.idempotency_window.div_f64(fastest_rate) - ms(10);
        let mut writes = std::mem::take(&mut *self.acknowledged.lock());
        writes.retain(|write| write.sent + window > fleet.world.now());
        writes.sort_by_key(|write| write.sent);
        let count = self.dice().within(1..=MAX_LATE_DUPLICATES as u64) as usize;
        let writes = writes.split_off(writes.len().saturating_sub(count));
        let Some(oldest) = writes.first() else { return };
        sleep(oldest.sent + window - fleet.world.now()).await;
        fleet.addresses().for_each(|address| fleet.kill(address));

        let mut patient = Plan { nodes: 1, indexers: 0, other_setups: Vec::new(), ..plan.clone() };
        patient.settings.idempotency_window *= 100;
        let client = Client::new(Fleet::launch(&fleet.world, patient));
        for write in writes {
            write.resend(&client).await;
            metrics::counter!("receipts found at the end of their window").increment(1);
        }
        client.fleet.kill(0);
    }
}
