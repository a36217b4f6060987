//! What clients ask in some runs once the faults are over, before the aftermath is checked.
//!
//! Most runs ask nothing, because chores must get done with no request to prompt them.

use std::time::Duration;

use tokio::time::sleep;

use super::Workload;
use crate::client::{Attempt, CALM_PATIENCE};
use crate::reference::{Operation, Query};
use crate::world::ms;

/// How long a settled cluster may go on refusing a read through one of its nodes.
const MAX_RECOVERY: Duration = ms(60_000);
const MAX_LATE_DUPLICATES: usize = 10;

impl Workload {
    pub(crate) async fn run_epilogue(&self) {
        if self.dice().chance(0.2) {
            self.read_through_every_node().await;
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
                self.resend(write).await;
                metrics::counter!("late duplicates answered").increment(1);
            }
        }
    }
}
