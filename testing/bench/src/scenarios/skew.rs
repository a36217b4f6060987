//! Traffic that placement alone would put on one node.

use std::time::Duration;

use anyhow::Result;
use freshet_local::LocalCluster;

use super::faults::owners;
use crate::clock::{self, Micros};
use crate::load::Popularity;
use crate::plan::Plan;
use crate::session::{Measured, Session};
use crate::target::Target;

const OWNER_POLL: Duration = Duration::from_secs(1);

pub fn plan() -> Plan {
    Plan {
        node_flags: "--threads 1",
        indexers: 1,
        namespaces: 100,
        rows: 4_000_000,
        largest: 40_000,
        query_rate: 8_000.0,
        seconds: 30.0,
        ..Plan::HEADLINE
    }
}

/// The second run outlasts the time for which a namespace that has moved must stay put.
pub async fn one_busy_node(session: &mut Session) -> Result<()> {
    let (cluster, target, plan) = (session.cluster()?, session.populate().await?, session.plan);
    let placed = owners(&cluster, &target).await?;
    let busy: Vec<usize> = (0..placed.len()).filter(|it| placed[*it] == placed[0]).collect();
    session.report.note("namespaces queried, all on one node at first", busy.len() as f64);
    for (name, seconds) in [("skew begins", plan.seconds), ("skew lasts", 3.0 * plan.seconds)] {
        session.plan = Plan { seconds, warm_up_seconds: 0.0, ..plan };
        let popularity = || Popularity::evenly(busy.clone());
        let streams = vec![
            plan.queries("queries", plan.query_rate, popularity()),
            plan.other_writes(popularity()),
        ];
        let watch = count_moves(&cluster, &target, clock::micros(seconds));
        let Measured { run, event: moves, .. } =
            session.measure_during(name, &target, streams, watch).await?;
        run.note("moves", moves.iter().sum::<u32>() as f64);
        run.note("most moves of one namespace", moves.into_iter().max().map(f64::from));
        let now = owners(&cluster, &target).await?;
        for node in cluster.nodes() {
            let owned = busy.iter().filter(|it| now[**it] == node.name()).count();
            run.note(format!("queried namespaces on {}", node.name()), owned as f64);
        }
    }
    Ok(())
}

/// How often each namespace changes owner in the time that follows.
async fn count_moves(cluster: &LocalCluster, target: &Target, span: Micros) -> Result<Vec<u32>> {
    let end = clock::now() + span;
    let mut known = owners(cluster, target).await?;
    let mut moves = vec![0; known.len()];
    while clock::now() < end {
        tokio::time::sleep(OWNER_POLL).await;
        for (index, owner) in owners(cluster, target).await?.into_iter().enumerate() {
            if !owner.is_empty() && owner != known[index] {
                known[index] = owner;
                moves[index] += 1;
            }
        }
    }
    Ok(moves)
}
