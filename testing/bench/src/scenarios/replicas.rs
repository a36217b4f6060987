//! One namespace with more queries than a node can serve.

use std::time::Duration;

use anyhow::{Context, Result};
use freshet_client::Client;

use super::capacity::find_capacity;
use crate::clock::{self, Micros};
use crate::load::observations::Record;
use crate::plan::Plan;
use crate::report::p99_ms_by_second;
use crate::session::{Measured, Session};
use crate::target::Target;

const P99_LIMIT_MS: f64 = 50.0;
const STATUS_POLL: Duration = Duration::from_secs(1);
/// Replicas that are not given back in this time count as kept.
const MAX_GIVING_BACK: Micros = 120 * clock::SECOND;
/// Each step of the search for the highest rate is this long, after as long again for replicas to
/// be added.
const STEP_SECONDS: f64 = 8.0;

pub fn plan() -> Plan {
    Plan {
        nodes: 8,
        indexers: 1,
        node_flags: "--threads 2 --cache-memory 2GiB",
        query_rate: 8_000.0,
        write_rate: 1_000.0,
        seconds: 45.0,
        ..Plan::one_namespace(1_000_000)
    }
}

/// The load arrives all at once; then the highest rate is sought; then the load goes away.
pub async fn hot_namespace(session: &mut Session) -> Result<()> {
    let (target, plan) = (session.populate().await?, session.plan);
    if session.wants("load arrives") {
        session.plan = Plan { warm_up_seconds: 0.0, ..plan };
        let counting = async {
            tokio::time::sleep(Duration::from_secs_f64(plan.seconds)).await;
            count_replicas(&target).await
        };
        let Measured { run, seen, event: replicas } =
            session.measure_during("load arrives", &target, plan.traffic(), counting).await?;
        let p99s = p99_ms_by_second(&seen, Record::is_query);
        let last_slow = p99s.iter().rposition(|p99| *p99 >= P99_LIMIT_MS);
        run.note("seconds until p99 stayed under 50 ms", last_slow.map_or(0, |it| it + 1) as f64);
        run.note("replicas at the end", replicas as f64);
    }
    if session.wants("highest") {
        session.plan = Plan { seconds: STEP_SECONDS, warm_up_seconds: STEP_SECONDS, ..plan };
        find_capacity(session, &target, plan.query_rate, P99_LIMIT_MS).await?;
    }
    if session.wants("given back") {
        let began = clock::now();
        while count_replicas(&target).await? > 1 && clock::now() - began < MAX_GIVING_BACK {
            tokio::time::sleep(STATUS_POLL).await;
        }
        session.report.note("seconds to give replicas back", clock::seconds(clock::now() - began));
        session.report.note("replicas kept", count_replicas(&target).await? as f64);
    }
    Ok(())
}

/// The nodes that answer the hot namespace's queries, its owner included.
async fn count_replicas(target: &Target) -> Result<usize> {
    let client = Client::new(&format!("http://{}", target.nodes.first()))
        .with_header("authorization", &format!("Bearer {}", target.wire.api_key));
    let status = client.get("/admin/status").await?.ok()?;
    let lines = status["namespaces"].as_array().context("the status lists no namespaces")?;
    let line = lines.iter().find(|line| line["name"] == target.wire.name(0).as_str());
    Ok(line.map_or(0, |line| 1 + line["followers"].as_array().map_or(0, Vec::len)))
}
