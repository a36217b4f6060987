//! Waiting past its deadline for a query that is still advancing.
//!
//! A search of a large namespace that is not cached can take any time, and a resend would only begin
//! again. So once a query is overdue, the router keeps asking its node how many steps it has taken.
//! A query that has taken none, as under an owner that hangs, is given up at once.

use std::time::Duration;

use freshet_cluster::{Incarnation, Service};

use super::Router;
use crate::forward::{Message, Steps, Wire};

/// How often it asks, and how long it waits to be told.
const ASKING_INTERVAL: Duration = Duration::from_secs(1);
/// A step may be the reading of a window of 48 MiB, which takes 25 s at 2 MB/s. If the link has only
/// just become that slow, it can take nearly twice as long.
const MAX_STEP: Duration = Duration::from_secs(45);
/// So many askings in a row may go unanswered once the query is known to advance. Its node's link may
/// be full of the very blocks that it reads, or it may be sending the reply.
const MAX_SILENCES: u32 = 4;
/// However well it advances.
const MAX_OVERTIME: Duration = Duration::from_secs(300);

impl Router {
    /// Ends when the overdue `request` at `node` is no longer worth waiting for.
    pub(super) async fn overtime(&self, request: u64, node: Incarnation) {
        let (host, cluster) = (&self.owner.host, &self.owner.cluster);
        let began = host.now();
        let (mut steps, mut last_step, mut silences) = (0, began, 0);
        while !cluster.is_in_outage() {
            let next = host.now() + ASKING_INTERVAL;
            match host.until(next, self.steps_at(node, request)).await.ok().flatten() {
                // A query that has been started again counts from 0.
                Some(taken) if taken != steps && taken > 0 => {
                    (steps, last_step, silences) = (taken, host.now(), 0)
                }
                Some(_) => silences = 0,
                None => silences += 1,
            }
            let is_stalled = steps == 0 || silences > MAX_SILENCES || next > last_step + MAX_STEP;
            if is_stalled || next > began + MAX_OVERTIME {
                return;
            }
            host.sleep_until(next).await;
        }
    }

    async fn steps_at(&self, node: Incarnation, request: u64) -> Option<u32> {
        let cluster = &self.owner.cluster;
        if cluster.view().me == Some(node) {
            return self.owner.running.steps_of(request);
        }
        let reply = cluster.call(node, Service::Forward, Message::Steps { request }.encode()).await;
        Steps::decode(&reply.ok()?).ok()?.taken
    }
}
