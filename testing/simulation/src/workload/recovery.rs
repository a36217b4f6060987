//! The few requests that clients send through long faults, and what they must find afterwards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Workload;
use crate::client::{Attempt, CALM_PATIENCE};
use crate::reference::{Batch, Operation, Query};
use crate::wire::Call;
use crate::world::ms;

/// The promise of `docs/guarantees.md`, however long the faults lasted and however often they came.
const RECOVERY_LIMIT: Duration = ms(60_000);
const READ: Operation = Operation::Read(Query::All);
/// The end of a long fault can release all the writes that it held, and the checker must order them.
const MAX_HELD_WRITES: usize = 4;
/// It takes the writes beyond those, so that there is always work. Its history is not recorded.
const OVERFLOW: &str = "overflow";
/// More than a row counts for in the backlog, even with every kind of attribute.
const LARGEST_ROW_BYTES: u64 = 512;

impl Workload {
    /// Shows the checker what became of the writes that are in doubt, before more are added.
    pub(crate) async fn read_each_namespace(&self) {
        for namespace in &self.namespaces {
            self.client.perform(namespace, READ).await;
        }
    }

    /// Sends a request every second or so until `end`, and never resends one.
    pub(crate) async fn trickle(self: &Arc<Self>, end: Duration) {
        let (world, mut requests) = (&self.client.fleet.world, JoinSet::new());
        let longest_gap_ms = self.dice().pick(&[2_000, 4_000, 20_000]);
        let mut places = BTreeMap::new();
        while world.now() < end {
            let (this, namespace) = (self.clone(), self.choose_namespace());
            let new_places = || Arc::new(Semaphore::new(MAX_HELD_WRITES));
            let places = places.entry(namespace.clone()).or_insert_with(new_places).clone();
            requests.spawn(async move { this.send_one(&namespace, &places).await });
            sleep(self.dice().millis(0..=longest_gap_ms).min(end - world.now())).await;
        }
        while requests.join_next().await.is_some() {}
    }

    /// A write that ends in doubt keeps one of the namespace's `places` for good.
    async fn send_one(&self, namespace: &str, places: &Semaphore) {
        let (client, dice) = (&self.client, self.dice());
        let (node, patience) = (client.any_node(), dice.millis(1_000..=30_000));
        if dice.chance(0.75) {
            client.try_once(node, namespace, READ, patience).await;
        } else if let Ok(place) = places.try_acquire() {
            if client.try_once(node, namespace, self.upsert(), patience).await == Attempt::Unknown {
                place.forget();
            }
        } else {
            client.attempt(node, OVERFLOW, &self.upsert(), None, patience).await;
        }
    }

    /// A minute after the faults `ended`, every log must have been indexed, and every node must answer a
    /// read and a write of each namespace in use at the first attempt.
    pub(crate) async fn check_recovery(&self, ended: Duration) {
        let (client, fleet) = (&self.client, &self.client.fleet);
        let deadline = ended + RECOVERY_LIMIT;
        // In the other runs no request prompts the recovery.
        let is_prompted = self.dice().chance(0.5);
        while is_prompted && fleet.world.now() + ms(4_000) < deadline {
            client.try_once(client.any_node(), &self.choose_namespace(), READ, ms(2_000)).await;
            sleep(ms(2_000)).await;
        }
        sleep(deadline.saturating_sub(fleet.world.now())).await;

        assert!(fleet.is_settled(), "not recovered: the processes do not agree on the roster");
        let nodes = fleet.node_addresses();
        let is_ready = |node: &usize| fleet.node(*node).is_some_and(|it| it.is_ready());
        assert!(nodes.iter().any(is_ready), "not recovered: no node is ready");
        let check = async |namespace: &String| {
            self.check_that_log_is_indexed(namespace).await;
            join_all(nodes.iter().map(|node| self.require_answer(*node, namespace, READ))).await;
            for node in &nodes {
                self.require_answer(*node, namespace, self.upsert_among(nodes.len())).await;
            }
        };
        let checks = join_all(self.namespaces[self.plan().later_namespaces..].iter().map(check));
        tokio::join!(biased; checks, self.check_that_log_is_indexed(OVERFLOW));
        metrics::counter!("recoveries from long faults").increment(1);
    }

    /// One of so many `writes` that fit an empty backlog together. They may come faster than any fold.
    fn upsert_among(&self, writes: usize) -> Operation {
        let rows = self.plan().settings.backlog_limit_bytes / LARGEST_ROW_BYTES / writes as u64;
        let mut upserts = self.ids();
        upserts.truncate(rows.max(1) as usize);
        Operation::Write(Batch { upserts, ..self.empty_batch() })
    }

    async fn check_that_log_is_indexed(&self, namespace: &str) {
        let (client, call) = (&self.client, Call::metadata(namespace));
        let reply = client.send(client.any_node(), call, None, CALM_PATIENCE).await;
        let is_indexed = matches!(&reply, Attempt::Answered((status, metadata))
            if *status == 404 || metadata["index"]["unindexed_bytes"].as_u64().unwrap_or(0) == 0);
        assert!(is_indexed, "not recovered: `{namespace}` is not indexed: {reply:?}");
    }

    async fn require_answer(&self, node: usize, namespace: &str, operation: Operation) {
        let attempt = self.client.try_once(node, namespace, operation.clone(), CALM_PATIENCE).await;
        assert!(
            matches!(attempt, Attempt::Answered(_)),
            "not recovered: through {node}, `{namespace}` gave {attempt:?} to {operation:?}"
        );
    }
}
