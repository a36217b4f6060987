//! How many queries the cluster can take.

use std::sync::Arc;

use anyhow::Result;

use crate::plan::Plan;
use crate::session::Session;
use crate::target::Target;

pub const P99_LIMIT_MS: f64 = 150.0;
/// A sweep multiplies the rate by this until the limit is passed, then narrows the gap.
const GROWTH: f64 = 1.5;
const CLOSE_ENOUGH: f64 = 1.07;
const MAX_STEPS: usize = 14;

pub async fn sweep(session: &mut Session) -> Result<()> {
    let target = session.populate().await?;
    find_headline_capacity(session, &target).await.map(drop)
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
