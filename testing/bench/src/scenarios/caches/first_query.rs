//! The first query and the first write to a namespace that no node has open or cached.
//!
//! In each round the node is stopped in good order, wiped and started. It is given a light load of
//! queries and writes on small namespaces, and then each cold namespace gets one request. The round
//! lasts until nothing more is fetched for them, so background warming is counted too.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use rand::seq::SliceRandom;
use tokio::task::block_in_place;

use super::stage::{Stage, await_steady};
use super::{DISK_SHARE, MEMORY_SHARE, MIX, traffic};
use crate::check::Answered;
use crate::check::recall::recalls;
use crate::data::filter::Filters;
use crate::load::{Popularity, Stream, Work};
use crate::plan::Plan;
use crate::report::tally::Tally;
use crate::session::Session;

/// This describes the small namespaces that keep the node busy.
pub const PLAN: Plan = Plan {
    rows: 60_000,
    largest: 12_000,
    query_rate: 100.0,
    write_rate: 50.0,
    warm_up_seconds: 0.0,
    recall_samples: 0,
    ..super::PLAN
};

/// Cold namespaces of one size.
struct Family {
    name: &'static str,
    count: usize,
    rows: u32,
    /// First requests a second.
    rate: f64,
}

/// The summary ends with the last of these.
const FAMILIES: [Family; 2] = [
    Family { name: "large", count: 2, rows: 1_000_000, rate: 0.7 },
    Family { name: "medium", count: 12, rows: 130_000, rate: 2.0 },
];

/// First writes get one round for this many rounds of first queries.
const QUERY_ROUNDS_PER_WRITE_ROUND: usize = 3;
const MAX_WARMING: Duration = Duration::from_secs(5);
const FETCHES_ARE_OVER: Duration = Duration::from_secs(4);
const MAX_FETCHING: Duration = Duration::from_secs(60);

/// The first requests of one kind to one family, over all rounds.
#[derive(Default)]
struct Firsts {
    requests: Tally,
    answers: Vec<Answered>,
    /// What was fetched for the namespaces that got a request, and what they store.
    gets: u64,
    fetched_bytes: u64,
    stored_bytes: u64,
}

pub async fn play(session: &mut Session) -> Result<()> {
    let mut sizes = session.plan.sizes();
    let families = FAMILIES.map(|family| {
        let rows = (f64::from(family.rows) * session.arguments.data.scale).ceil() as u32;
        let namespaces = sizes.len()..sizes.len() + family.count;
        sizes.resize(namespaces.end, rows);
        (family, namespaces)
    });
    let mut stage = Stage::load(session, "first", sizes).await?;
    let (plan, query_rounds) = (session.plan, session.arguments.load.rounds);
    let write = Work::Writes { mean_rows: plan.rows_per_batch, mix: MIX };
    let kinds = [
        ("query", Work::Queries { top_k: plan.top_k, filters: Filters::All }, query_rounds),
        ("write", write, query_rounds.div_ceil(QUERY_ROUNDS_PER_WRITE_ROUND)),
    ];
    // Writes come last because they leave new segments behind, but first in the summary.
    let mut results = Vec::new();
    for (kind, work, rounds) in kinds {
        for (family, namespaces) in families.iter().rev() {
            let name = format!("{} {kind}", family.name);
            if !session.wants(&name) {
                continue;
            }
            let mut firsts = Firsts::default();
            for _ in 0..rounds {
                let stream = once_each(namespaces.clone(), family.rate, work);
                restart(session, &mut stage).await?;
                round(session, &stage, &name, namespaces.clone(), stream, &mut firsts).await?;
            }
            let rows = stage.target.data.sizes()[namespaces.start];
            results.push((format!("first {kind} to {rows} rows"), firsts));
        }
    }
    results.iter().rev().for_each(|(label, firsts)| sum_up(session, &stage, label, firsts));
    Ok(())
}

fn once_each(namespaces: Range<usize>, rate: f64, work: Work) -> Stream {
    let mut order: Vec<usize> = namespaces.collect();
    order.shuffle(&mut rand::rng());
    Stream { name: "first requests", rate, popularity: Popularity::once_each(order), work }
}

async fn restart(session: &mut Session, stage: &mut Stage) -> Result<()> {
    let given = &session.arguments.cluster;
    stage.wipe().await?;
    let memory_share = given.memory_share.unwrap_or(MEMORY_SHARE);
    stage.restart(memory_share, given.disk_share.unwrap_or(DISK_SHARE)).await?;
    stage.warm(session, "warming", MAX_WARMING).await
}

async fn round(
    session: &mut Session,
    stage: &Stage,
    name: &str,
    cold: Range<usize>,
    stream: Stream,
    firsts: &mut Firsts,
) -> Result<()> {
    let (gets_before, bytes_before) = fetched(stage, cold.clone()).await?;
    // Two standard deviations more than the mean time that this many arrivals take.
    let count = cold.len() as f64;
    let arrivals = Duration::from_secs_f64((count + 2.0 * count.sqrt()) / stream.rate);
    let settled = async {
        tokio::time::sleep(arrivals).await;
        let gets = async || Ok(fetched(stage, cold.clone()).await?.0);
        await_steady(gets, FETCHES_ARE_OVER, MAX_FETCHING).await
    };
    let mut streams = traffic(&session.plan, session.plan.query_rate);
    streams.push(stream);
    (session.plan.seconds, session.plan.warm_up_seconds) = (0.0, 0.0);
    let seen = session.measure_during(name, &stage.target, streams, settled).await?.seen;

    let mut asked = BTreeSet::new();
    for record in &seen.records {
        if cold.contains(&(record.namespace as usize)) {
            firsts.requests.add(record);
            asked.insert(stage.target.wire.name(record.namespace as usize));
        }
    }
    let answers = seen.samples.into_values().flat_map(|sample| sample.answers);
    firsts.answers.extend(answers.filter(|answer| cold.contains(&answer.query.namespace)));
    let (gets, bytes) = fetched(stage, cold).await?;
    firsts.gets += gets - gets_before;
    firsts.fetched_bytes += bytes - bytes_before;
    for name in asked {
        let segments = stage.cluster.objects(&format!("namespaces/{name}/segments/")).await?;
        firsts.stored_bytes += segments.values().sum::<u64>();
    }
    Ok(())
}

/// The GETs so far, and their bytes, for the logs and segments of these namespaces.
async fn fetched(stage: &Stage, namespaces: Range<usize>) -> Result<(u64, u64)> {
    let (mut gets, mut bytes) = (0, 0);
    for namespace in namespaces {
        let counts = stage.cluster.traffic(&stage.target.wire.name(namespace)).await?.total;
        gets += counts.get;
        bytes += counts.get_bytes;
    }
    Ok((gets, bytes))
}

fn sum_up(session: &mut Session, stage: &Stage, label: &str, firsts: &Firsts) {
    let Firsts { requests, .. } = firsts;
    let mut note = |name: &str, value| session.report.note(format!("{label}, {name}"), value);
    note("requests", Some(requests.offered as f64));
    if !firsts.answers.is_empty() {
        note("recall", Some(block_in_place(|| mean_recall(stage, &firsts.answers))));
    }
    note("GETs", Some(firsts.gets as f64 / requests.offered as f64));
    note(
        "% of its bytes fetched",
        Some(100.0 * firsts.fetched_bytes as f64 / firsts.stored_bytes as f64),
    );
    note("p50 ms", requests.quantile_ms(0.5));
    note("p99 ms", requests.quantile_ms(0.99));
}

fn mean_recall(stage: &Stage, answers: &[Answered]) -> f64 {
    let target = &stage.target;
    let mut all = Vec::new();
    for (namespace, ledger) in target.ledgers.iter().enumerate() {
        let own: Vec<_> = answers.iter().filter(|it| it.query.namespace == namespace).collect();
        let each = recalls(&target.data, target.wire.metric, &ledger.read(), &own);
        all.extend(each.into_iter().flatten());
    }
    all.iter().sum::<f64>() / all.len() as f64
}
