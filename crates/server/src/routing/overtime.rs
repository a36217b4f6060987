//! Waiting past its deadline for a query that is still advancing.
//!
//! A search of a large namespace that is not cached can take any time, and a resend would only begin
//! again. So from just before a query is overdue, the router keeps asking its node how many steps it has
//! taken. A query that has taken none, as under an owner that hangs, gets no overtime. One whose reads
//! fall silent ends by itself, since the bucket's client gives those up.

use std::time::Duration;

use freshet_cluster::Way;
use freshet_host::Instant;

use super::Router;
use super::progress::MAX_QUERY_TIME;
use crate::forward::{Message, Steps};

/// How often it asks, and how long it waits to be told.
const ASKING_INTERVAL: Duration = Duration::from_secs(1);
/// A step may be the reading of a window of 48 MiB, which takes 25 s at 2 MB/s. If the link has only
/// just become that slow, it can take nearly twice as long.
const MAX_STEP: Duration = Duration::from_secs(45);
/// So many askings in a row may go unanswered once the query is known to advance. Its node's link may
/// be full of the very blocks that it reads, or it may be sending the reply.
const MAX_SILENCES: u32 = 4;
/// The bucket's client gives up a silent read after 5 s, so an attempt that has lasted longer than this
/// has got some bytes. A younger one may be the repeat of one that got none.
const MIN_ATTEMPT: Duration = Duration::from_secs(6);

impl Router {
    /// When to begin asking about an attempt that is `sent` now, if it may go on past its `limit`.
    pub(super) fn first_asking(sent: Instant, limit: Instant) -> Option<Instant> {
        (sent + MIN_ATTEMPT <= limit).then(|| sent + (limit - sent - ASKING_INTERVAL))
    }

    /// Ends when `request` is past its `limit`, and no longer worth waiting for. It runs here, or else
    /// is asked about by the `way` that it went, since its reply must come back by that.
    pub(super) async fn overtime(
        &self,
        request: u64,
        way: Option<Way>,
        received: Instant,
        limit: Instant,
    ) {
        self.watch(request, way, received).await;
        self.owner.host.sleep_until(limit).await;
    }

    /// Ends when it has stopped advancing.
    async fn watch(&self, request: u64, way: Option<Way>, received: Instant) {
        let (host, cluster) = (&self.owner.host, &self.owner.cluster);
        let (mut steps, mut last_step, mut silences) = (0, host.now(), 0);
        while !cluster.is_in_outage() {
            let next = host.now() + ASKING_INTERVAL;
            match host.until(next, self.steps_of(request, way)).await.ok().flatten() {
                // A query that has been started again counts from 0.
                Some(taken) if taken != steps && taken > 0 => {
                    (steps, last_step, silences) = (taken, host.now(), 0)
                }
                Some(_) => silences = 0,
                None => silences += 1,
            }
            let is_stalled = steps == 0 || silences > MAX_SILENCES || next > last_step + MAX_STEP;
            if is_stalled || next > received + MAX_QUERY_TIME {
                return;
            }
            host.sleep_until(next).await;
        }
    }

    async fn steps_of(&self, request: u64, way: Option<Way>) -> Option<u32> {
        match way {
            Some(way) => {
                self.owner
                    .cluster
                    .ask::<Steps, _>(way, Message::Steps { request })
                    .await
                    .ok()?
                    .taken
            }
            None => self.owner.running.steps_of(request),
        }
    }
}
