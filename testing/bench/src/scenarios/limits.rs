//! What the bucket comes to hold under constant overwriting.

use std::time::Duration;

use anyhow::Result;

use crate::check::ledger::Mix;
use crate::clock;
use crate::load::bulk::Bulk;
use crate::load::{Popularity, Stream, Work};
use crate::plan::Plan;
use crate::session::Session;

/// An hour passes in three minutes, so the grace period is a twentieth of its default too.
const SPED_UP_NODE: &str = "--grace 1500";
const SPACE_POLL: Duration = Duration::from_millis(500);
/// Long enough for the merge that follows the last write, and for its inputs to be collected.
const SETTLING: Duration = Duration::from_secs(20);

/// In real time, 200 rows a second: every row is overwritten 14 times in the hour.
pub fn space_plan() -> Plan {
    Plan {
        nodes: 1,
        node_flags: SPED_UP_NODE,
        dimensions: 768,
        query_rate: 1.0,
        write_rate: 1_600.0,
        seconds: 180.0,
        warm_up_seconds: 0.0,
        ..Plan::one_namespace(50_000)
    }
}

/// Compares all that the bucket holds with the f32 vectors of the live rows.
pub async fn space(session: &mut Session) -> Result<()> {
    let (cluster, plan) = (session.cluster()?, session.plan);
    let target = session.populate().await?;
    let live_bytes = (plan.rows as usize * plan.dimensions * size_of::<f32>()) as f64;
    let ratio = async || anyhow::Ok(cluster.stats().await?.stored.bytes as f64 / live_bytes);
    let watch = async {
        let (end, mut ratios) = (clock::now() + clock::micros(plan.seconds), vec![ratio().await?]);
        while clock::now() < end {
            tokio::time::sleep(SPACE_POLL).await;
            ratios.push(ratio().await?);
        }
        Ok(ratios)
    };
    let mix = Mix { overwrites: 1.0, deletes: 0.0 };
    let work = Work::Writes { mean_rows: plan.rows_per_batch, mix };
    let streams = vec![
        plan.queries("hot queries", plan.query_rate, Popularity::only(0)),
        Stream { name: "hot writes", rate: plan.write_rate, popularity: Popularity::only(0), work },
    ];
    let measured = session.measure_during("overwriting", &target, streams, watch).await?;
    let (run, ratios) = (measured.run, measured.event);
    run.note("stored over live, mean", ratios.iter().sum::<f64>() / ratios.len() as f64);
    run.note("stored over live, most", ratios.iter().copied().reduce(f64::max));
    Bulk::new(target).await_indexing().await?;
    tokio::time::sleep(SETTLING).await;
    session.report.note("stored over live, afterwards", ratio().await?);
    Ok(())
}
