//! Queries during ingestion: steady, surging, and with nobody indexing.

use std::time::Duration;

use anyhow::Result;

use crate::clock;
use crate::load::bulk::Bulk;
use crate::plan::Plan;
use crate::session::Session;

/// A surge is this many times the usual rows, in batches of this mean size.
const SURGE_FACTOR: f64 = 12.0;
const SURGE_ROWS_PER_BATCH: f64 = 100.0;
const BACKLOG_POLL: Duration = Duration::from_millis(500);

pub async fn steady(session: &mut Session) -> Result<()> {
    let target = session.populate().await?;
    session.measure("steady", &target, session.plan.traffic()).await.map(drop)
}

pub async fn surge(session: &mut Session) -> Result<()> {
    let (target, usual) = (session.populate().await?, session.plan);
    let write_rate = SURGE_FACTOR * usual.write_rate * usual.rows_per_batch / SURGE_ROWS_PER_BATCH;
    let surging = Plan { write_rate, rows_per_batch: SURGE_ROWS_PER_BATCH, ..usual };
    let mut surge = usual.traffic();
    surge.retain(|stream| stream.name != "hot writes");
    surge.extend(surging.traffic().into_iter().filter(|stream| stream.name == "hot writes"));
    for (name, streams) in [("usual", usual.traffic()), ("surge", surge)] {
        if session.wants(name) {
            session.measure(name, &target, streams).await?;
        }
    }
    Ok(())
}

pub async fn stalled_indexers(session: &mut Session) -> Result<()> {
    let (indexers, plan) = (session.cluster()?.indexers(), session.plan);
    let target = session.populate().await?;
    let bulk = Bulk::new(target.clone());
    let stall = async {
        indexers.iter().for_each(|indexer| indexer.pause());
        let (end, mut largest) = (clock::now() + clock::micros(plan.seconds), 0);
        while clock::now() < end {
            largest = largest.max(bulk.backlog_bytes(0).await?.unwrap_or(0));
            tokio::time::sleep(BACKLOG_POLL).await;
        }
        Ok(largest)
    };
    let stalled = session.measure_during("stalled", &target, plan.traffic(), stall).await?;
    stalled.run.note("largest backlog MiB", stalled.event as f64 / f64::from(1 << 20));

    indexers.iter().for_each(|indexer| indexer.resume());
    session.plan = Plan { seconds: plan.seconds / 4.0, warm_up_seconds: 0.0, ..plan };
    session.measure("resumed", &target, plan.traffic()).await?;
    let stopped = clock::now();
    bulk.await_indexing().await?;
    session
        .report
        .note("seconds to be up to date afterwards", clock::seconds(clock::now() - stopped));
    Ok(())
}
