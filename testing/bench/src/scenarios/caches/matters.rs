//! The headline's traffic on the reference deployment's data: namespaces of 130,000 rows on average,
//! with 768 dimensions and text, and memory for a tenth of it. Rows are read from the cache disk.

use std::time::Duration;

use anyhow::Result;

use super::MEMORY_SHARE;
use super::stage::Stage;
use crate::plan::Plan;
use crate::session::Session;

const NAMESPACES: usize = 16;
const MEAN_ROWS: u64 = 130_000;
/// Room for the segments, and for the inputs and outputs of merges at once.
const DISK_SHARE: f64 = 2.0;
const MAX_WARMING: Duration = Duration::from_secs(90);

/// `--scale` takes namespaces away, so the others keep their mean size.
pub const PLAN: Plan = Plan {
    nodes: 2,
    namespaces: NAMESPACES,
    min_namespaces: 1,
    rows: NAMESPACES as u64 * MEAN_ROWS,
    largest: 3 * MEAN_ROWS,
    query_rate: 2_000.0,
    zipf: Plan::HEADLINE.zipf,
    write_rate: 400.0,
    seconds: 30.0,
    ..super::PLAN
};

pub async fn play(session: &mut Session) -> Result<()> {
    let plan = session.plan;
    let sizes =
        Plan { largest: plan.largest.max(plan.rows / plan.namespaces as u64), ..plan }.sizes();
    let mut stage = Stage::load(session, "matters", sizes).await?;
    // The bucket may also hold segments that have been merged away, and builds differ in theirs.
    stage.stored_bytes = plan.data_bytes();
    // The nodes divide the memory. Each disk has room for everything, since a node also follows.
    let given = &session.arguments.cluster;
    let memory_share = given.memory_share.unwrap_or(MEMORY_SHARE) / plan.nodes as f64;
    stage.restart(memory_share, given.disk_share.unwrap_or(DISK_SHARE)).await?;
    stage.warm(session, "warming", MAX_WARMING).await?;
    session.report.is_brief = false;
    session.report.note("memory cache MiB of each node", (stage.bytes(memory_share) >> 20) as f64);
    session.measure("steady", &stage.target, plan.traffic()).await.map(drop)
}
