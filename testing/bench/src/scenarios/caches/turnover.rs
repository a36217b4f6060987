//! One namespace's writes pass through the cache disk several times over. The other namespaces are
//! only queried, so any segment of theirs that is fetched meanwhile was dropped while it was live.

use std::time::{Duration, Instant};

use anyhow::Result;
use freshet_local::KeyKind;

use super::stage::Stage;
use super::{DISK_SHARE, MEMORY_SHARE, note_recall};
use crate::check::ledger::Mix;
use crate::load::{Popularity, Stream, Work};
use crate::plan::Plan;
use crate::report::Run;
use crate::session::Session;

/// Here `write_rate` is of the hot namespace alone.
pub const PLAN: Plan = Plan { query_rate: 200.0, seconds: 30.0, ..super::PLAN };

const TURNOVERS: f64 = 5.0;
/// While the disk is turned over, batches are this many times their usual size: 10,500 rows a second.
const HEAVY_BATCH_FACTOR: f64 = 20.0;
/// If the disk has not been turned over by then, the summary says how far it got.
const MAX_TURNING: Duration = Duration::from_secs(330);
const MAX_WARMING: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

const OTHER_QUERIES: &str = "other queries";

pub async fn play(session: &mut Session) -> Result<()> {
    let mut stage = Stage::load(session, "caches", session.plan.sizes()).await?;
    let (plan, given) = (session.plan, &session.arguments.cluster);
    let disk_share = given.disk_share.unwrap_or(DISK_SHARE);
    stage.wipe().await?;
    stage.restart(given.memory_share.unwrap_or(MEMORY_SHARE), disk_share).await?;
    stage.warm(session, "warming", MAX_WARMING).await?;
    let target = &stage.target;
    let fetches_warming = others_fetches(&stage).await?;
    let before = others_p99(session.measure("before", target, traffic(&plan, 1.0)).await?);
    let fetches_before = others_fetches(&stage).await?;

    let (streams, turning) =
        (traffic(&plan, HEAVY_BATCH_FACTOR), turn_over(&stage, stage.bytes(disk_share)));
    let turned = session.measure_during("turning over", target, streams, turning).await?;
    let (turnovers, during, missed) =
        (turned.event, others_p99(turned.run), turned.run.writes().missed() as f64);

    let run = session.measure("after", target, traffic(&plan, 1.0)).await?;
    let (after, recalls) = (others_p99(run), run.recalls().collect::<Vec<_>>());
    let report = &mut session.report;
    note_recall(report, "afterwards", &recalls);
    report.note("missed writes while turning over", missed);
    report.note("times the cache disk was turned over", turnovers);
    report.note("others' p99 ms before", before);
    report.note("others' p99 ms meanwhile", during);
    report.note("others' p99 ms after", after);
    report.note("others' p99 after over before", after.zip(before).map(|(a, b)| a / b));
    report.note("others' segment GETs before", (fetches_before - fetches_warming) as f64);
    report.note(
        "others' segment GETs meanwhile and after",
        (others_fetches(&stage).await? - fetches_before) as f64,
    );
    Ok(())
}

fn traffic(plan: &Plan, batch_factor: f64) -> Vec<Stream> {
    let hot_rate = plan.query_rate * Popularity::hottest_share(plan.namespaces, plan.zipf);
    let others = Popularity::zipf(1..plan.namespaces, plan.zipf);
    let mix = Mix { overwrites: 1.0, deletes: 0.0 };
    let work = Work::Writes { mean_rows: plan.rows_per_batch * batch_factor, mix };
    vec![
        plan.queries("hot queries", hot_rate, Popularity::only(0)),
        plan.queries(OTHER_QUERIES, plan.query_rate - hot_rate, others),
        Stream { name: "hot writes", rate: plan.write_rate, popularity: Popularity::only(0), work },
    ]
}

/// Waits until the node has written its disk's size enough times, and returns how many.
async fn turn_over(stage: &Stage, disk_bytes: u64) -> Result<f64> {
    let (node, started) = (stage.cluster.node(0), Instant::now());
    let written_before = node.usage()?.written_bytes;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let turnovers = (node.usage()?.written_bytes - written_before) as f64 / disk_bytes as f64;
        if turnovers >= TURNOVERS || started.elapsed() > MAX_TURNING {
            return Ok(turnovers);
        }
    }
}

fn others_p99(run: &Run) -> Option<f64> {
    run.series.iter().find(|series| series.name == OTHER_QUERIES)?.total.quantile_ms(0.99)
}

async fn others_fetches(stage: &Stage) -> Result<u64> {
    let mut fetches = 0;
    for namespace in stage.target.own_namespaces().skip(1) {
        let traffic = stage.cluster.traffic(&stage.target.wire.name(namespace)).await?;
        fetches += traffic.of(KeyKind::Segments).get;
    }
    Ok(fetches)
}
