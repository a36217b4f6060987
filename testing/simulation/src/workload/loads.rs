//! Bulk loads amid the other writers. Their commits are held to the rule that no write is lost to a load.

use std::sync::Arc;

use futures::future::join_all;
use serde_json::json;
use tokio::time::sleep;

use super::Workload;
use crate::client::load::Load;
use crate::client::{Attempt, CALM_PATIENCE};
use crate::reference::{Answer, Batch, Operation, Query};
use crate::world::ms;

impl Workload {
    /// Any step may be refused, since other writers go on. Nothing of the load may then show, or stay in the bucket.
    pub(super) async fn load(self: &Arc<Self>, namespace: &str) {
        let (client, dice) = (&self.client, self.dice());
        let label = client.unique().to_string();
        let terms = json!({"replace": dice.chance(0.7), "label": label});
        let Ok(mut load) = Load::begin(client, namespace, terms.clone()).await else { return };
        // Nothing may change between the beginning and a commit, so that must find what this finds.
        let seen = client.perform(namespace, Operation::Read(Query::All)).await;
        assert!(matches!(seen, Answer::Rows(_) | Answer::Absent), "a read gave {seen:?}");
        let mut parts = Vec::from_iter(
            (0..dice.within(1..=6)).map(|_| Batch { upserts: self.ids(), ..self.empty_batch() }),
        );
        // Otherwise a load that is no replacement would have those of the empty namespace.
        parts[0].options = Some(self.any_options());
        let mut staged = load.stage(0, &parts[0]).await;
        if staged.is_ok() && dice.chance(0.2) {
            // Another run of the client, which finds that part or an owner that has never heard of it.
            let terms = json!({"replace": terms["replace"], "label": label, "since": load.since});
            let Ok(later) = Load::begin(client, namespace, terms).await else { return };
            load = later;
            staged = if load.end == 0 { load.stage(0, &parts[0]).await } else { Ok(()) };
        }
        // In any order, and some twice.
        let others = (1..parts.len()).flat_map(|it| vec![it; dice.pick(&[1, 1, 2])]);
        let stage = async |number: usize| {
            sleep(dice.span(ms(200))).await;
            load.stage(number as u64, &parts[number]).await
        };
        let others = join_all(Vec::from_iter(others).into_iter().map(stage)).await;
        if staged.is_err() || others.iter().any(Result::is_err) || dice.chance(0.05) {
            return metrics::counter!("loads abandoned").increment(1);
        }
        if load.finish(parts.len() as u64).await.is_ok() {
            self.commit(namespace, load.commit(&seen, &parts)).await;
        }
    }

    async fn commit(self: &Arc<Self>, namespace: &str, commit: Operation) {
        let (client, began, key) = (&self.client, self.client.moment(), self.client.unique());
        let attempt = if self.may_be_left_in_doubt(namespace) && self.dice().chance(0.3) {
            let (node, key) = (self.choose_node(namespace), self.dice().chance(0.5).then_some(key));
            client
                .attempt(node, namespace, &commit, key, self.dice().span(CALM_PATIENCE / 10))
                .await
        } else {
            Attempt::Answered(client.insist(key, namespace, &commit).await.0)
        };
        match attempt {
            // A load may always be refused. That is not recorded, so any effect that it has is a violation.
            Attempt::Answered(Answer::Occupied) | Attempt::Refused(_) => {
                metrics::counter!("loads refused at their commit").increment(1);
            }
            Attempt::Answered(answer) => {
                metrics::counter!("loads committed").increment(u64::from(answer == Answer::Yes));
                client.record(namespace, commit, began, Some(answer));
                self.follow_up(namespace);
            }
            Attempt::Unknown => client.record(namespace, commit, began, None),
        }
    }
}
