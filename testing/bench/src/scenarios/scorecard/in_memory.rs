//! The parts whose data fits in memory: the headline, restarts under its load, and tiny namespaces.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;

use super::{Card, Part, capacity};
use crate::clock;
use crate::meter::{CPU_MS_A_QUERY, INDEXER_CORES, NODE_CORES};
use crate::plan::Plan;
use crate::report::{WARM_UP_MISSES, WARM_UP_WORST_MS};
use crate::scenarios::caches::stage::stop_nodes;
use crate::scenarios::faults::restart_in_turn;
use crate::session::Session;
use crate::target::Target;

pub const TINY_PLAN: Plan =
    Plan { namespaces: 200, rows: 2_000, largest: 10, write_rate: 0.0, ..Plan::HEADLINE };

const WARM_UP_SECONDS: f64 = 5.0;
const HEADLINE_SECONDS: f64 = 20.0;
const TINY_SECONDS: f64 = 4.0;
/// Each is some seconds longer than a node should take to recover, so that a relapse shows.
const RESTART_SECONDS: f64 = 12.0;
const EMPTIED_SECONDS: f64 = 18.0;
/// After each node of a rolling restart is back.
const ROLLING_PAUSE: Duration = Duration::from_secs(2);

/// Each node's small disk has this much for every row of the cluster: 1 GB in the headline, whose
/// busiest node needs about twice that.
const SMALL_DISK_BYTES_A_ROW: u64 = 200;

pub async fn play(session: &mut Session, parts: &[Part], card: &mut Card) -> Result<()> {
    let target = session.populate().await?;
    // The other parts start from caches that this load has filled.
    if parts.contains(&Part::Headline) {
        headline(session, &target, card).await?;
    } else {
        session.set_lengths(0.0, WARM_UP_SECONDS);
        session.plan.recall_samples = 0;
        session.measure("warm-up", &target, session.plan.traffic()).await?;
    }
    session.plan.recall_samples = 0;
    for &part in parts {
        match part {
            Part::Restart | Part::SmallDisk | Part::Emptied => {
                restart_all(session, &target, part, card).await?;
            }
            Part::Rolling => rolling_restart(session, &target, card).await?,
            Part::Capacity => {
                card.note(part, "queries_s", capacity::measure(session, &target).await?);
            }
            _ => {}
        }
    }
    Ok(())
}

async fn headline(session: &mut Session, target: &Arc<Target>, card: &mut Card) -> Result<()> {
    session.set_lengths(WARM_UP_SECONDS, HEADLINE_SECONDS);
    let run = session.measure("headline", target, session.plan.traffic()).await?;
    let queries = run.queries();
    let recalls = run.classes.iter().flat_map(|class| [class.hot_recall, class.other_recall]);
    let figures = [
        ("p50_ms", queries.quantile_ms(0.5)),
        ("p99_ms", queries.quantile_ms(0.99)),
        ("p999_ms", queries.quantile_ms(0.999)),
        ("write_p99_ms", run.writes().quantile_ms(0.99)),
        ("missed", Some((queries.missed() + run.writes().missed()) as f64)),
        ("not_sent", Some((queries.not_sent + run.writes().not_sent) as f64)),
        ("recall", recalls.filter_map(|recall| recall.value()).reduce(f64::min)),
        ("cores", run.figure(NODE_CORES)),
        ("indexer_cores", run.figure(INDEXER_CORES)),
        ("cold_worst_ms", run.figure(WARM_UP_WORST_MS)),
        ("cold_missed", run.figure(WARM_UP_MISSES)),
    ];
    for (name, value) in figures {
        card.note(Part::Headline, name, value);
    }
    Ok(())
}

async fn restart_all(
    session: &mut Session,
    target: &Arc<Target>,
    part: Part,
    card: &mut Card,
) -> Result<()> {
    let cluster = session.cluster()?;
    stop_nodes(&cluster).await;
    for node in cluster.nodes() {
        match part {
            Part::SmallDisk => {
                node.set_variable("FRESHET_CACHE_DISK", session.plan.rows * SMALL_DISK_BYTES_A_ROW);
            }
            Part::Emptied => node.wipe()?,
            _ => {}
        }
    }
    session.set_lengths(0.0, if part == Part::Restart { RESTART_SECONDS } else { EMPTIED_SECONDS });
    // A node could hide a slow recovery by becoming ready late, so that time is shown too.
    let started = clock::now();
    cluster.start_all().await?;
    card.note(part, "start_s", clock::seconds(clock::now() - started));
    cluster.nodes().iter().for_each(|node| node.unset_variable("FRESHET_CACHE_DISK"));
    let (name, traffic) = (part.name(), session.plan.traffic());
    let measured = session.measure_during(&name, target, traffic, async { Ok(()) }).await?;
    card.note_disruption(part, &measured);
    Ok(())
}

async fn rolling_restart(
    session: &mut Session,
    target: &Arc<Target>,
    card: &mut Card,
) -> Result<()> {
    let cluster = session.cluster()?;
    cluster.start_all().await?;
    // The run lasts until the last node is back.
    session.set_lengths(1.0, 0.0);
    let roll = restart_in_turn(&cluster, target, ROLLING_PAUSE);
    let measured = session.measure_during("rolling", target, session.plan.traffic(), roll).await?;
    card.note_disruption(Part::Rolling, &measured);
    Ok(())
}

pub async fn play_tiny(session: &mut Session, card: &mut Card) -> Result<()> {
    let target = session.populate().await?;
    session.set_lengths(TINY_SECONDS, TINY_SECONDS);
    let run = session.measure("tiny", &target, session.plan.traffic()).await?;
    card.note(Part::Tiny, "cpu_us", run.figure(CPU_MS_A_QUERY).map(|ms| 1e3 * ms));
    card.note(Part::Tiny, "p99_ms", run.queries().quantile_ms(0.99));
    Ok(())
}
