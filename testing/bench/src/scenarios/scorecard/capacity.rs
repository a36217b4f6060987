//! The highest rate that a fixed set of cores serves within a p99. Unlike the cores used at a fixed
//! rate, this cannot be flattered by how threads sleep.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use freshet_local::LocalCluster;

use crate::cores;
use crate::plan::Plan;
use crate::scenarios::caches::stage::stop_nodes;
use crate::session::Session;
use crate::target::Target;

const CORES_A_NODE: usize = 3;
const P99_LIMIT_MS: f64 = 20.0;
/// A step with this p99 is past the cluster's capacity, and not just disturbed by a merge.
const OVERLOADED_P99_MS: f64 = 200.0;

/// The rate starts at this share of the headline's, and is multiplied by the growth at each step.
const FIRST_SHARE: f64 = 0.3;
const GROWTH: f64 = 1.3;
const MAX_STEPS_UP: usize = 10;
/// Each of these further steps halves the gap to the next rate, which leaves it at 7%.
const NARROWING_STEPS: usize = 2;
const STEP_WARM_UP_SECONDS: f64 = 0.5;
const STEP_SECONDS: f64 = 3.0;
/// The restarted nodes first fill their memory under this light load, so that how a build copes
/// with a restart does not decide its capacity.
const FILLING_SHARE: f64 = 0.1;
const FILLING_SECONDS: f64 = 6.0;

/// Returns queries a second. Writes keep the headline's proportion to them. Leaves the nodes stopped.
pub async fn measure(session: &mut Session, target: &Arc<Target>) -> Result<Option<f64>> {
    let cluster = session.cluster()?;
    let all_cores = cores::allowed()?;
    restart_pinned(&cluster, &all_cores).await?;
    let highest = find_highest_rate(session, target).await?;
    stop_nodes(&cluster).await;
    cluster.nodes().iter().for_each(|node| node.unset_variable("FRESHET_THREADS"));
    pin_all_but_nodes(&cluster, &all_cores)?;
    Ok(highest)
}

/// Gives each node cores of its own. All else shares the rest.
async fn restart_pinned(cluster: &LocalCluster, all_cores: &[usize]) -> Result<()> {
    let nodes = cluster.nodes();
    let needed = nodes.len() * CORES_A_NODE;
    ensure!(all_cores.len() > needed, "measuring capacity takes more than {needed} cores");
    stop_nodes(cluster).await;
    nodes.iter().for_each(|node| node.set_variable("FRESHET_THREADS", CORES_A_NODE));
    cluster.start_all().await?;
    for (node, own_cores) in nodes.iter().zip(all_cores.chunks(CORES_A_NODE)) {
        cores::pin(node.pid().context("a node has exited")?, own_cores)?;
    }
    pin_all_but_nodes(cluster, &all_cores[needed..])
}

fn pin_all_but_nodes(cluster: &LocalCluster, shared_cores: &[usize]) -> Result<()> {
    let indexers = cluster.indexers();
    let others = indexers.iter().filter_map(|it| it.pid()).chain(cluster.bucket().pid());
    others.chain([std::process::id()]).try_for_each(|pid| cores::pin(pid, shared_cores))
}

/// Steps up until two steps in a row miss the limit. Bisecting from the start would be quicker,
/// but one disturbed step would then decide the result.
async fn find_highest_rate(session: &mut Session, target: &Arc<Target>) -> Result<Option<f64>> {
    let mut rate = FIRST_SHARE * session.plan.query_rate;
    let mut highest = None;
    let mut misses_in_a_row = 0;
    session.set_lengths(0.0, FILLING_SECONDS);
    offer(session, target, FILLING_SHARE * session.plan.query_rate).await?;
    session.set_lengths(STEP_WARM_UP_SECONDS, STEP_SECONDS);
    for _ in 0..MAX_STEPS_UP {
        let p99_ms = offer(session, target, rate).await?;
        if p99_ms < P99_LIMIT_MS {
            highest = Some(rate);
            misses_in_a_row = 0;
        } else {
            misses_in_a_row += 1;
        }
        // Before any step has met the limit, the restart may still be the cause of a miss.
        let is_past_capacity = match highest {
            Some(_) => misses_in_a_row >= 2 || p99_ms > OVERLOADED_P99_MS,
            None => misses_in_a_row >= 4,
        };
        if is_past_capacity {
            break;
        }
        rate *= GROWTH;
    }
    let Some(mut highest) = highest else { return Ok(None) };
    let mut gap = GROWTH;
    for _ in 0..NARROWING_STEPS {
        gap = gap.sqrt();
        if offer(session, target, highest * gap).await? < P99_LIMIT_MS {
            highest *= gap;
        }
    }
    Ok(Some(highest))
}

/// Returns the queries' p99 in milliseconds, which is infinite if it fell among misses.
async fn offer(session: &mut Session, target: &Arc<Target>, query_rate: f64) -> Result<f64> {
    let write_rate = session.plan.write_rate * query_rate / session.plan.query_rate;
    let traffic = Plan { query_rate, write_rate, ..session.plan }.traffic();
    let run = session.measure(&format!("pinned at {query_rate:.0}"), target, traffic).await?;
    Ok(run.queries().quantile_ms(0.99).unwrap_or(f64::INFINITY))
}
