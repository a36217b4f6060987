//! What a cluster does with more queries than it can serve, how soon it is itself again, and what a
//! stall or a failure costs when it is busy.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};

use super::capacity::{P99_LIMIT_MS, find_capacity};
use super::faults::fail_hot_owner_in_turn;
use crate::clock::{self, Micros};
use crate::load::observations::{Observations, Record};
use crate::load::{Popularity, Stream};
use crate::plan::Plan;
use crate::report::Run;
use crate::report::tally::Tally;
use crate::session::{Measured, Session};

/// The nodes are small, so that the generator can offer many times their capacity from four more cores.
pub const PLAN: Plan = Plan {
    node_cores: 1,
    resends: 4,
    namespaces: 100,
    rows: 1_000_000,
    largest: 200_000,
    query_rate: 4_000.0,
    write_rate: 400.0,
    probe_rate: 10.0,
    seconds: 10.0,
    ..Plan::HEADLINE
};

/// Of the plan's rates.
const WARMING_SHARE: f64 = 0.5;
/// A merge can delay so small a node for 150 ms at half of its capacity. Only a backlog takes it past this.
const CAPACITY_P99_MS: f64 = 700.0;
const MULTIPLES: [f64; 3] = [1.3, 2.0, 5.0];
/// The share of capacity that is asked for before and after an overload, and beside a greedy tenant.
const ORDINARY_SHARE: f64 = 0.5;
/// Stalls and failures happen at this share.
const BUSY_SHARE: f64 = 0.7;
/// All nodes stand still for this long, as when their host does.
const STALL: Duration = Duration::from_millis(300);
/// A node takes the start of an overload for a burst, so that is reported apart.
const ONSET_SECONDS: f64 = 2.0;
/// All should be normal this long after an overload. The run then goes on for a little, to show that.
const RECOVERY_SECONDS: f64 = 5.0;
const NORMAL_SECONDS: f64 = 2.0;
const PROMPT_REFUSAL_MS: f64 = 50.0;

pub async fn play(session: &mut Session) -> Result<()> {
    let (target, plan) = (session.populate().await?, session.plan);
    // Nodes that are still filling their caches would make the capacity seem low, and all else good.
    session.measure("warming", &target, plan.scaled(WARMING_SHARE).traffic()).await?;
    let capacity = match session.arguments.load.capacity {
        Some(capacity) => capacity,
        None => find_capacity(session, &target, plan.query_rate, CAPACITY_P99_MS)
            .await?
            .context("no rate met the latency limit")?,
    };
    let excess = |multiple: f64, popularity| {
        let seconds = plan.warm_up_seconds..plan.warm_up_seconds + plan.seconds;
        let shares = vec![(seconds.start, 1.0), (seconds.end, 0.0)];
        let popularity = Popularity::Stepped { shares, inner: Box::new(popularity) };
        plan.queries("excess queries", (multiple - ORDINARY_SHARE) * capacity, popularity)
    };
    let as_usual = || Popularity::zipf(0..plan.namespaces, plan.zipf);
    let spread = MULTIPLES.map(|it| (format!("{it} times capacity"), excess(it, as_usual())));
    let greedy: (String, Stream) = ("greedy tenant".into(), excess(2.0, Popularity::only(0)));
    for (name, excess) in spread.into_iter().chain([greedy]) {
        if !session.wants(&name) {
            continue;
        }
        let mut streams = Plan { query_rate: ORDINARY_SHARE * capacity, ..plan }.traffic();
        streams.push(excess);
        let outlast = async {
            let seconds = plan.seconds + RECOVERY_SECONDS + NORMAL_SECONDS;
            tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
            Ok(())
        };
        let Measured { run, seen, .. } =
            session.measure_during(&name, &target, streams, outlast).await?;
        let onset_ends = ONSET_SECONDS.min(plan.seconds / 2.0);
        Period::new("onset", &seen, 0.0..onset_ends).describe_overload(run, capacity);
        Period::new("overload", &seen, onset_ends..plan.seconds).describe_overload(run, capacity);
        let normal = plan.seconds + RECOVERY_SECONDS;
        Period::new("5 s afterwards", &seen, normal..normal + NORMAL_SECONDS).describe(run);
    }
    if session.cluster().is_err() {
        return Ok(());
    }
    session.plan.query_rate = BUSY_SHARE * capacity;
    if session.wants("stall") {
        let (cluster, traffic) = (session.cluster()?, session.plan.traffic());
        let stall = async {
            cluster.nodes().iter().for_each(|node| node.pause());
            tokio::time::sleep(STALL).await;
            cluster.nodes().iter().for_each(|node| node.resume());
            Ok(())
        };
        session.measure_during("stall", &target, traffic, stall).await?;
    }
    fail_hot_owner_in_turn(session, &target).await
}

/// The requests that were due in one part of a run.
struct Period<'a> {
    name: &'static str,
    seen: &'a Observations,
    span: Range<Micros>,
}

impl<'a> Period<'a> {
    fn new(name: &'static str, seen: &'a Observations, seconds: Range<f64>) -> Self {
        let at = |seconds| seen.span.start + clock::micros(seconds);
        Self { name, seen, span: at(seconds.start)..at(seconds.end) }
    }

    fn among(&self, records: &'a [Record]) -> impl Iterator<Item = &'a Record> {
        records.iter().filter(|record| self.span.contains(&record.due))
    }

    fn queries(&self) -> impl Iterator<Item = &'a Record> {
        self.among(&self.seen.records).filter(|record| record.is_query())
    }

    fn note(&self, run: &mut Run, figure: &str, value: impl Into<Option<f64>>) {
        run.note(format!("{}: {figure}", self.name), value);
    }

    /// A query's time runs from its first attempt, and a refusal's from the attempt that it refuses.
    fn describe_overload(&self, run: &mut Run, capacity: f64) {
        let is_within = |record: &Record, ms: f64| f64::from(record.latency) <= 1e3 * ms;
        let possible = capacity * clock::seconds(self.span.end - self.span.start);
        let answered = || self.queries().filter(|record| record.is_answered());
        let in_time = answered().filter(|record| is_within(record, P99_LIMIT_MS)).count();
        self.note(run, "share of capacity answered", answered().count() as f64 / possible);
        self.note(run, "the same within 150 ms", in_time as f64 / possible);
        let refusals = || self.among(&self.seen.refusals);
        let prompt = refusals().filter(|record| is_within(record, PROMPT_REFUSAL_MS)).count();
        let all = Tally::from_iter(refusals());
        self.note(run, "429s", all.refused as f64);
        let share = (all.refused > 0).then(|| prompt as f64 / all.refused as f64);
        self.note(run, "share of those within 50 ms", share);
        self.note(run, "their p99 ms", all.refusal_latencies.quantile_ms(0.99));
        self.describe(run);
    }

    fn describe(&self, run: &mut Run) {
        let queries = Tally::from_iter(self.queries());
        let writes = Tally::from_iter(self.among(&self.seen.records).filter(|it| it.is_write()));
        self.note(run, "p99 ms of answers", queries.latencies.quantile_ms(0.99));
        self.note(run, "queries refused for good", queries.refused as f64);
        self.note(
            run,
            "other misses",
            (queries.missed() - queries.refused + writes.missed()) as f64,
        );
        self.note(run, "p99 ms of writes", writes.quantile_ms(0.99));
    }
}
