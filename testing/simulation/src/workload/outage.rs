//! An outage of the bucket, whole or partial, in a cluster that is otherwise calm, through which cached namespaces must answer.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::FORMAT_8;
use tokio::time::sleep;

use super::Workload;
use crate::client::Attempt;
use crate::reference::{Answer, Operation, Query};
use crate::world::{Brownout, Place, ms};

const READ: Operation = Operation::Read(Query::All);
/// For sponsors to be chosen, and for the moves that the faults caused to end.
const CALM_BEFORE: Duration = ms(20_000);
/// A release that was decided on just before the outage has stopped its namespace by then.
const LAST_RELEASE: Duration = ms(2_000);
const MAX_WARMING_ROUNDS: usize = 8;
const ROOMY_CACHE_BYTES: u64 = 64 << 20;
/// Some plans hold tasks up for longer than a router waits for a sign of life.
const MAX_ATTEMPTS: usize = 3;

impl Workload {
    /// Without a `brownout`, the bucket is gone altogether.
    pub(crate) async fn outlast_outage(self: &Arc<Self>, brownout: Option<Brownout>) {
        let (fleet, plan) = (&self.client.fleet, self.plan());
        let (world, mut setups) =
            (&fleet.world, plan.other_setups.iter().cloned().chain([plan.setup()]));
        let is_promised = setups.all(|it| it.sponsors > 0 && it.cache_bytes >= ROOMY_CACHE_BYTES)
            && !plan.presumes_death
            && world.storage.roster().is_some_and(|it| it.is_on(FORMAT_8));
        if !is_promised {
            return;
        }
        fleet.settle().await;
        let (namespace, nodes) = (self.choose_namespace(), fleet.node_addresses());
        sleep(CALM_BEFORE).await;
        let is_cached = self.warm(&nodes, &namespace).await;
        self.upsert_soon(self.dice().pick(&nodes), &namespace);
        sleep(self.dice().millis(0..=600)).await;

        let outage = brownout.is_none().then(|| world.sever(Place::Processes, Place::Bucket));
        world.storage.set_brownout(brownout);
        let members = || {
            world
                .storage
                .roster()
                .map(|it| Vec::from_iter(it.members.iter().map(|it| it.incarnation)))
        };
        let before = members();
        let end = world.now() + ms(self.dice().pick(&[6_000, 6_000, 20_000, 150_000]));
        sleep(LAST_RELEASE).await;
        let is_serving = |node: &usize| {
            let served = fleet.node(*node).map(|it| it.namespaces().status()).unwrap_or_default();
            served.iter().any(|it| it.name.as_str() == namespace)
        };
        if is_cached && nodes.iter().any(is_serving) {
            while world.now() < end {
                let node = self.dice().pick(&nodes);
                let is_answered = self.is_answered(node, &namespace).await;
                assert!(
                    is_answered,
                    "in an outage, {node} never answers for `{namespace}`: {brownout:?}"
                );
                sleep(self.dice().millis(0..=3_000)).await;
            }
            metrics::counter!("outages outlasted").increment(1);
        }
        assert!(brownout.is_none() || members() == before, "a member is lost in {brownout:?}");
        world.storage.set_brownout(None);
        drop(outage);
        self.finish_follow_ups().await;
    }

    /// Says whether all `nodes` have come to answer without a read of its segments.
    async fn warm(&self, nodes: &[usize], namespace: &str) -> bool {
        let storage = &self.client.fleet.world.storage;
        let segments = format!("namespaces/{namespace}/segments/");
        for _ in 0..MAX_WARMING_ROUNDS {
            storage.take_requests();
            for node in nodes {
                if !self.is_answered(*node, namespace).await {
                    return false;
                }
            }
            if storage.take_requests().iter().all(|it| !it.key.starts_with(&segments)) {
                return true;
            }
            sleep(ms(500)).await;
        }
        false
    }

    /// With rows. A namespace that is absent might be half created when the outage begins.
    async fn is_answered(&self, node: usize, namespace: &str) -> bool {
        for _ in 0..MAX_ATTEMPTS {
            if let Attempt::Answered(Answer::Rows(_)) =
                self.client.try_once(node, namespace, READ, ms(3_000)).await
            {
                return true;
            }
        }
        false
    }
}
