//! Making a namespace read-only for a moment, while the other writers go on.

use std::sync::Arc;

use tokio::time::sleep;

use super::Workload;
use crate::client::{Attempt, CALM_PATIENCE};
use crate::reference::{Answer, Operation};
use crate::world::ms;

/// A namespace that stayed read-only would take no further part in the run.
const MAX_ATTEMPTS_TO_LIFT: usize = 8;

impl Workload {
    pub(super) async fn make_read_only_for_a_while(self: &Arc<Self>, namespace: &str) {
        let (client, dice) = (&self.client, self.dice());
        if !self.may_be_left_in_doubt(namespace) {
            return;
        }
        let key = dice.chance(0.6).then(|| client.unique());
        let is_acknowledged = self.set_read_only(namespace, true, key).await;
        sleep(dice.span(ms(1_000))).await;
        for _ in 0..MAX_ATTEMPTS_TO_LIFT {
            let is_lifted = self.set_read_only(namespace, false, Some(client.unique())).await;
            if is_lifted || !self.may_be_left_in_doubt(namespace) {
                break;
            }
            sleep(dice.span(ms(1_000))).await;
        }
        if is_acknowledged && key.is_some() {
            // It is not recorded, so any effect that it has is a violation.
            sleep(dice.span(ms(2_000))).await;
            let duplicate = Operation::SetReadOnly(true);
            client.attempt(client.any_node(), namespace, &duplicate, key, ms(3_000)).await;
        }
    }

    /// True if it was acknowledged. It is not resent until then, as a write may be: its reply is the
    /// metadata, so the resend of an update to a namespace that has since been deleted stays in doubt.
    async fn set_read_only(
        self: &Arc<Self>,
        namespace: &str,
        value: bool,
        key: Option<u64>,
    ) -> bool {
        let (client, operation) = (&self.client, Operation::SetReadOnly(value));
        let attempt = if key.is_none() && self.dice().chance(0.5) {
            client
                .perform_as_sdk(namespace, operation)
                .await
                .map_or(Attempt::Unknown, Attempt::Answered)
        } else {
            let node = self.choose_node(namespace);
            client.try_once_under(key, node, namespace, operation, CALM_PATIENCE).await
        };
        self.follow_up(namespace);
        attempt == Attempt::Answered(Answer::Yes)
    }
}
