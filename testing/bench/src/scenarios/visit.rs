//! A lawyer's visit: eleven filtered, hybrid searches of an idle matter, a second apart, and then an upload.
//!
//! Each round begins on nodes that remember nothing. The matter is then released and taken out of the caches,
//! for one search and one upload by themselves. Last, a new matter is created, left idle and deleted.
//!
//! Times are also given in mean round trips, which overstates their number: a round waits for its slowest read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use freshet_local::{Counts, KeyKind, LocalCluster};
use serde_json::json;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::caches::stage::{await_steady, stop_nodes};
use super::cold::{await_release, mean_round_trip_ms};
use crate::check::ledger::Mix;
use crate::data::RowKey;
use crate::data::filter::Filters;
use crate::load::visitor::Visitor;
use crate::load::{Ranking, Work};
use crate::plan::Plan;
use crate::report::Run;
use crate::session::Session;
use crate::target::Target;

pub const PLAN: Plan = Plan {
    nodes: 3,
    indexers: 1,
    node_flags: "--idle-release 4000",
    resends: 4,
    namespaces: 1,
    rows: 130_000,
    largest: 130_000,
    dimensions: 768,
    has_text: true,
    ranking: Ranking::Hybrid,
    ..Plan::HEADLINE
};

const FIRST_QUERY: &str = "first query, on a node that remembers nothing";
const NEXT_QUERIES: &str = "each of the next ten queries";
const SINGLE_QUERY: &str = "first query, on a node that remembers the head";
const OPEN_UPLOAD: &str = "upload to an open namespace";
const IDLE_UPLOAD: &str = "upload to an idle namespace";

const FURTHER_QUERIES: usize = 10;
const UPLOAD_ROWS: u32 = 40;
const THINKING_TIME: Duration = Duration::from_secs(1);
/// By then, nodes that have just started have their sponsors.
const SETTLING_TIME: Duration = Duration::from_secs(4);
const REQUESTS_ARE_OVER: Duration = Duration::from_millis(1_500);
const MAX_FETCHING: Duration = Duration::from_secs(60);

struct Visits {
    cluster: Arc<LocalCluster>,
    target: Arc<Target>,
    visitor: Visitor,
    times: BTreeMap<&'static str, Vec<f64>>,
    costs: BTreeMap<&'static str, Vec<f64>>,
}

pub async fn play(session: &mut Session) -> Result<()> {
    let (target, plan) = (session.populate().await?, session.plan);
    let (top_k, filters) = (plan.top_k, Filters::Near);
    let query = match session.wants("hybrid") {
        true => Work::Keywords { top_k, filters, is_hybrid: true },
        false => Work::Queries { top_k, filters },
    };
    let mix = Mix { overwrites: 0.0, deletes: 0.0 };
    let upload = Work::Writes { mean_rows: UPLOAD_ROWS.into(), mix };
    let queries = [FIRST_QUERY, NEXT_QUERIES, SINGLE_QUERY].map(|name| (name, query));
    let acts = [&queries[..], &[(OPEN_UPLOAD, upload), (IDLE_UPLOAD, upload)]].concat();
    let visitor = Visitor::new(target.clone(), &acts, &plan);
    let (times, costs) = Default::default();
    let mut visits = Visits { cluster: session.cluster()?, target, visitor, times, costs };
    let played = visits.play(session.arguments.load.rounds).await;
    visits.sum_up(session);
    played
}

impl Visits {
    async fn play(&mut self, rounds: usize) -> Result<()> {
        await_release(&self.cluster).await?;
        for _ in 0..rounds {
            self.forget_everything().await?;
            self.visit().await?;
            self.look_once().await?;
            self.act(IDLE_UPLOAD).await?;
            self.create_and_delete().await?;
        }
        Ok(())
    }

    async fn forget_everything(&self) -> Result<()> {
        stop_nodes(&self.cluster).await;
        self.cluster.nodes().iter().try_for_each(|node| node.wipe())?;
        // A matter that is idle for the usual time leaves no markers. They would have a sweep open it first.
        for marker in self.cluster.objects("chores/").await?.keys() {
            let path = format!("/_control/objects/{marker}");
            self.cluster.control().send("DELETE", &path, "").await?.ok()?;
        }
        self.cluster.start_all().await?;
        sleep(SETTLING_TIME).await;
        Ok(())
    }

    async fn visit(&mut self) -> Result<()> {
        let before = self.requests().await?;
        self.act(FIRST_QUERY).await?;
        for index in 0..FURTHER_QUERIES {
            sleep(THINKING_TIME).await;
            let gets = self.requests().await?.get;
            self.act(NEXT_QUERIES).await?;
            // Later, the rows are on their way into the caches.
            if index == 1 {
                self.note(
                    "GETs for a query on uncached rows",
                    (self.requests().await?.get - gets) as f64,
                );
            }
        }
        let matter_bytes = self.matter_bytes().await?;
        self.act(OPEN_UPLOAD).await?;
        let after = self.final_requests().await?;
        self.note("requests for the visit", (after.requests() - before.requests()) as f64);
        self.note("MB in the matter", matter_bytes / 1e6);
        let read_bytes = (after.get_bytes - before.get_bytes) as f64;
        self.note("bytes read for the visit, in matters", read_bytes / matter_bytes);
        Ok(())
    }

    async fn look_once(&mut self) -> Result<()> {
        let path = format!("/v1/namespaces/{}/_debug/purge_cache", self.target.wire.name(0));
        // The second follows any merge that the first release waited for.
        for _ in 0..2 {
            self.cluster.client(0).get(&path).await?.ok()?;
            await_release(&self.cluster).await?;
        }
        let before = self.final_requests().await?;
        self.act(SINGLE_QUERY).await?;
        await_release(&self.cluster).await?;
        let puts = self.final_requests().await?.put - before.put;
        self.note("PUTs for a single query", puts as f64);
        Ok(())
    }

    async fn create_and_delete(&mut self) -> Result<()> {
        let name = format!("new-{:08x}", rand::random::<u32>());
        let client = self.cluster.client(0).with_header("X-Stainless-Retry-Count", "0");
        let row = |id| {
            let (key, mut vector) = (RowKey { namespace: 0, id, version: 0 }, Vec::new());
            self.target.data.vector(key, &mut vector);
            json!({"id": id, "vector": vector})
        };
        let rows = Vec::from_iter((0..UPLOAD_ROWS).map(row));
        let body = json!({"distance_metric": "cosine_distance", "upsert_rows": rows});
        let began = Instant::now();
        client.write(&name, &body).await?.ok()?;
        self.note_time("upload to a new namespace", began.elapsed());

        let all = json!({"rank_by": ["id", "asc"], "top_k": 2 * UPLOAD_ROWS});
        let (listing, began) = (format!("/v1/namespaces?prefix={name}"), Instant::now());
        let search = async { Ok((client.query(&name, &all).await?.ok()?, began.elapsed())) };
        let ((found, took), listed) = futures::try_join!(search, client.get(&listing))?;
        self.note_time("query just after that upload", took);
        ensure!(found["rows"].as_array().map(Vec::len) == Some(rows.len()), "{name} lacks rows");
        ensure!(listed.ok()?["namespaces"][0]["id"] == name, "{name} is not listed");

        await_release(&self.cluster).await?;
        let began = Instant::now();
        client.delete(&name).await?.ok()?;
        self.note_time("deletion of an idle namespace", began.elapsed());
        ensure!(client.query(&name, &all).await?.status == 404, "{name} is still there");
        Ok(())
    }

    async fn act(&mut self, name: &'static str) -> Result<()> {
        let took = self.visitor.act(name).await?;
        self.note_time(name, took);
        Ok(())
    }

    fn note_time(&mut self, name: &'static str, took: Duration) {
        eprintln!("{name}: {took:.0?}");
        self.times.entry(name).or_default().push(took.as_secs_f64() * 1e3);
    }

    fn note(&mut self, name: &'static str, value: f64) {
        self.costs.entry(name).or_default().push(value);
    }

    /// The size of its segments. It must be open.
    async fn matter_bytes(&self) -> Result<f64> {
        let status = self.cluster.client(0).get("/admin/status").await?.ok()?;
        let lines = status["namespaces"].as_array().into_iter().flatten();
        let caches =
            lines.filter(|it| it["name"] == self.target.wire.name(0)).map(|it| &it["cache"]);
        Ok(caches
            .flat_map(|it| [&it["index_bytes"], &it["row_bytes"]])
            .filter_map(|it| it.as_f64())
            .sum())
    }

    /// The nodes' requests so far, but for those that an idle cluster makes too.
    async fn requests(&self) -> Result<Counts> {
        let (stats, nodes) = (self.cluster.stats().await?, self.cluster.nodes());
        let kinds =
            nodes.iter().filter_map(|it| stats.by_client.get(it.name())).flat_map(|it| &it.by_kind);
        let mut sum = Counts::default();
        for (_, counts) in kinds.filter(|it| !matches!(it.0, KeyKind::Roster | KeyKind::Pulses)) {
            sum.get += counts.get;
            sum.put += counts.put;
            sum.list += counts.list;
            sum.delete += counts.delete;
            sum.get_bytes += counts.get_bytes;
        }
        Ok(sum)
    }

    /// The same, once no more come.
    async fn final_requests(&self) -> Result<Counts> {
        let count = async || Ok(self.requests().await?.requests());
        await_steady(count, REQUESTS_ARE_OVER, MAX_FETCHING).await?;
        self.requests().await
    }

    fn sum_up(self, session: &mut Session) {
        let (seen, round_trip_ms) = (self.visitor.finish(), mean_round_trip_ms(session));
        let report = &mut session.report;
        report.runs.push(block_in_place(|| Run::new("visits", &seen, &self.target, usize::MAX)));
        for (name, mut times) in self.times {
            let usual = median(&mut times);
            report.note(format!("{name}: p50 ms"), usual);
            report.note(format!("{name}: slowest ms"), times.last().copied());
            report.note(format!("{name}: p50 in round trips"), usual / round_trip_ms);
        }
        self.costs.into_iter().for_each(|(name, mut all)| report.note(name, median(&mut all)));
    }
}

fn median(values: &mut [f64]) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}
