//! How many queries the cluster can take, and what it does with more.

use std::sync::Arc;

use anyhow::{Context, Result};

use crate::plan::Plan;
use crate::session::Session;
use crate::target::Target;

const P99_LIMIT_MS: f64 = 150.0;
/// A sweep multiplies the rate by this until the limit is passed, then narrows the gap.
const GROWTH: f64 = 1.5;
const CLOSE_ENOUGH: f64 = 1.07;
const MAX_STEPS: usize = 14;
/// Beside a greedy tenant, all the others together ask for this share of capacity.
const POLITE_SHARE: f64 = 0.4;

pub async fn sweep(session: &mut Session) -> Result<()> {
    let target = session.populate().await?;
    find_headline_capacity(session, &target).await.map(drop)
}

pub async fn overload(session: &mut Session) -> Result<()> {
    let (target, plan) = (session.populate().await?, session.plan);
    let capacity = match session.arguments.load.capacity {
        Some(capacity) => capacity,
        None => find_headline_capacity(session, &target)
            .await?
            .context("no rate met the latency limit")?,
    };
    let polite = POLITE_SHARE * capacity;
    for (name, streams) in [
        ("twice capacity", Plan { query_rate: 2.0 * capacity, ..plan }.traffic()),
        ("greedy tenant", plan.traffic_with(2.0 * capacity - polite, polite)),
    ] {
        if session.wants(name) {
            let run = session.measure(name, &target, streams).await?;
            let queries = run.queries();
            run.note("share of capacity kept", run.per_second(run.queries_in_time) / capacity);
            run.note("p99 ms of answers", queries.latencies.quantile_ms(0.99));
            run.note("p99 ms of 429s", queries.refusal_latencies.quantile_ms(0.99));
            run.note("misses other than 429", (queries.missed() - queries.refused) as f64);
        }
    }
    Ok(())
}

async fn find_headline_capacity(
    session: &mut Session,
    target: &Arc<Target>,
) -> Result<Option<f64>> {
    find_capacity(session, target, session.plan.query_rate / 2.0, P99_LIMIT_MS).await
}

/// The highest rate tried whose p99 was within the limit. Writes stay at the plan's rate.
pub async fn find_capacity(
    session: &mut Session,
    target: &Arc<Target>,
    first_rate: f64,
    p99_limit_ms: f64,
) -> Result<Option<f64>> {
    let plan = session.plan;
    let (mut met, mut missed) = (None, None);
    let mut query_rate = first_rate;
    for _ in 0..MAX_STEPS {
        let name = format!("{query_rate:.0} queries a second");
        let run = session.measure(&name, target, Plan { query_rate, ..plan }.traffic()).await?;
        let p99 = run.queries().quantile_ms(0.99);
        *if p99.is_some_and(|ms| ms < p99_limit_ms) { &mut met } else { &mut missed } =
            Some(query_rate);
        session.report.note(format!("p99 ms at {name}"), p99);
        query_rate = match (met, missed) {
            (Some(met), Some(missed)) if missed < CLOSE_ENOUGH * met => break,
            (Some(met), Some(missed)) => f64::sqrt(met * missed),
            (Some(_), None) => query_rate * GROWTH,
            (None, _) => query_rate / GROWTH,
        };
    }
    session.report.note(format!("highest queries/s with p99 under {p99_limit_ms} ms"), met);
    Ok(met)
}
