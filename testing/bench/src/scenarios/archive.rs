//! Very many namespaces, of which nearly all are idle: listing them, opening them at a steady rate
//! against the limit, what the open ones cost while idle, and the census.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshet_local::LocalCluster;
use futures::future::join_all;

use crate::clock;
use crate::load::Popularity;
use crate::meter::{read_counters, sum_counters};
use crate::plan::Plan;
use crate::session::Session;

pub const PLAN: Plan = Plan {
    namespaces: 600_000,
    rows: 6_000_000,
    largest: 10_000,
    query_rate: 2_000.0,
    seconds: 300.0,
    ..Plan::HEADLINE
};

const OPENINGS_PER_SECOND: f64 = 200.0;
/// These take the steady load.
const BUSY_NAMESPACES: usize = 200;
const OPEN: &str = "freshet_open_namespaces";
const CENSUS: [&str; 2] = ["freshet_census_namespaces", "freshet_census_milliseconds"];
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Time for the last folds and collections.
const SETTLING_SECONDS: f64 = 45.0;
/// Two periods of a node with default settings.
const CENSUS_LIMIT: Duration = Duration::from_secs(3600);

pub async fn play(session: &mut Session) -> Result<()> {
    let (target, plan, cluster) = (session.populate().await?, session.plan, session.cluster()?);
    if session.wants("list") {
        for pages in ["page_size=1000", "limit=20000"] {
            let rate = list_all(&cluster, pages, plan.namespaces).await?;
            session.report.note(format!("names listed a second with {pages}"), rate);
        }
    }
    if session.wants("opening") {
        let busy = BUSY_NAMESPACES.min(plan.namespaces);
        let steady = || Popularity::zipf(0..busy, plan.zipf);
        let visits = (2.0 * OPENINGS_PER_SECOND * (plan.warm_up_seconds + plan.seconds)) as usize;
        let in_turn = Popularity::once_each((busy..plan.namespaces).cycle().take(visits).collect());
        let streams = vec![
            plan.queries("queries", plan.query_rate, steady()),
            plan.queries("first queries", OPENINGS_PER_SECOND, in_turn),
            plan.other_writes(steady()),
        ];
        let watch = most_open(&cluster, plan.seconds);
        let measured = session.measure_during("opening", &target, streams, watch).await?;
        measured.run.note("most namespaces open on one node", measured.event);
    }
    if session.wants("idle") {
        (session.plan.warm_up_seconds, session.plan.seconds) =
            (SETTLING_SECONDS, plan.seconds / 4.0);
        let run = session.measure("idle", &target, Vec::new()).await?;
        run.note("namespaces open", sum_counters(&cluster, [OPEN]).await.map(|[open]| open));
    }
    if session.wants("census") {
        let census = tokio::time::timeout(CENSUS_LIMIT, await_census(&cluster, plan.namespaces));
        session.report.note("seconds for a census", census.await.context("no census has ended")?);
    }
    Ok(())
}

/// Pages through all names, a node in turn for each page. Gives the names a second.
async fn list_all(cluster: &LocalCluster, pages: &str, expected: usize) -> Result<f64> {
    let (began, mut names, mut cursor) = (clock::now(), 0, String::new());
    for node in (0..cluster.nodes().len()).cycle().take(expected + 1) {
        let path = format!("/v1/namespaces?{pages}&cursor={cursor}");
        let page = cluster.client(node).get(&path).await?.ok()?;
        names += page["namespaces"].as_array().map_or(0, Vec::len);
        let Some(next) = page["next_cursor"].as_str() else { break };
        cursor = next.into();
    }
    ensure!(names == expected, "{names} of {expected} namespaces were listed");
    Ok(names as f64 / clock::seconds(clock::now() - began))
}

async fn most_open(cluster: &LocalCluster, seconds: f64) -> Result<f64> {
    let (end, mut most) = (clock::now() + clock::micros(seconds), 0.0);
    while clock::now() < end {
        let nodes = (0..cluster.nodes().len()).map(|node| read_counters(cluster, node, [OPEN]));
        most = join_all(nodes).await.into_iter().flatten().flatten().fold(most, f64::max);
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
    Ok(most)
}

/// The seconds that the last census took, once one has seen all the `namespaces`.
async fn await_census(cluster: &LocalCluster, namespaces: usize) -> f64 {
    loop {
        for node in 0..cluster.nodes().len() {
            if let Some([seen, milliseconds]) = read_counters(cluster, node, CENSUS).await
                && seen >= namespaces as f64
            {
                return milliseconds / 1e3;
            }
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}
