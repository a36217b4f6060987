//! Recall on hard data: every class of data and of filter, at three depths, warm and cold, in many
//! segments and in one. Also whether new rows are found, and whether pages of ties fit together.
//!
//! Nothing here is timed, so the load is closed-loop. Everything is indexed before recall is
//! measured, so that the exact tail does not flatter the index.

mod classes;
mod found;
mod matrix;
mod truth;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use freshet_local::Process;
use futures::future::{join_all, try_join_all};
use tokio::task::block_in_place;

use crate::client::nodes::resolve;
use crate::load::bulk::Bulk;
use crate::plan::Plan;
use crate::session::Session;
use crate::target::Target;
use matrix::Sampling;
use truth::Truth;

/// The shares of the rows after which loading waits for the index. Each step is too small beside
/// those before it to be merged with them, so each leaves a segment of its own.
const LOADING_STEPS: [f64; 4] = [0.83, 0.97, 0.995, 1.0];
/// Writing this share of the rows again wastes enough space that all segments are merged into one.
const REWRITTEN_SHARE: f64 = 0.3;
/// Merging is taken to be over once the number of segments has stood still for this many polls.
const STILL_POLLS: usize = 8;
const MAX_POLLS: usize = 300;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A node with these flags can keep nothing, so each query finds it as a first query would.
const NO_CACHE: [&str; 4] = ["--cache-memory", "1MiB", "--cache-disk", "0"];

pub fn plan() -> Plan {
    // What merges replace is deleted soon, or the bucket would hold each row several times.
    Plan { nodes: 1, indexers: 1, node_flags: "--grace 5000", ..Plan::one_namespace(100_000) }
}

/// One class of data, in a namespace of its own.
struct Subject {
    label: String,
    target: Arc<Target>,
    truth: Arc<Truth>,
}

pub async fn hard_data(session: &mut Session) -> Result<()> {
    if session.wants(found::NEW_ROWS) {
        found::new_rows(session).await?;
    }
    let mut subjects = Vec::new();
    for corpus in classes::corpora(session)? {
        if session.wants(&corpus.label) {
            eprintln!("{}: searching by brute force", corpus.label);
            let target = session.unloaded(&corpus)?;
            let truth = Arc::new(block_in_place(|| Truth::new(&target)));
            subjects.push(Subject { label: corpus.label, target, truth });
        }
    }
    if subjects.is_empty() {
        return Ok(());
    }
    let forgetful = match session.arguments.load.warm_only {
        true => None,
        false => Some(session.cluster()?.define_node(&NO_CACHE)?),
    };
    try_join_all(subjects.iter().map(|subject| load_in_steps(session, &subject.target))).await?;
    measure_layout(session, &subjects, "many segments", forgetful.as_ref()).await?;
    let targets = subjects.iter().map(|subject| &subject.target);
    try_join_all(targets.map(|it| merge_into_one(session, it, it.data.sizes()[0]))).await?;
    measure_layout(session, &subjects, "one segment", forgetful.as_ref()).await
}

async fn load_in_steps(session: &Session, target: &Arc<Target>) -> Result<()> {
    let (bulk, rows) = (Bulk::new(target.clone()), f64::from(target.data.sizes()[0]));
    let mut loaded = 0;
    for end in LOADING_STEPS.map(|share| (share * rows) as u32) {
        bulk.load_ids(0, loaded..end).await?;
        if loaded == 0 {
            // If this step were left in pieces, they and the next steps could outweigh the oldest.
            merge_into_one(session, target, end).await?;
        }
        bulk.await_indexing().await?;
        loaded = end;
    }
    await_merges(session, target, |_| true).await
}

async fn merge_into_one(session: &Session, target: &Arc<Target>, loaded_rows: u32) -> Result<()> {
    let bulk = Bulk::new(target.clone());
    bulk.await_indexing().await?;
    bulk.load_ids(0, 0..(REWRITTEN_SHARE * f64::from(loaded_rows)) as u32).await?;
    bulk.await_indexing().await?;
    // A second segment is left if a merge began between two folds. The report shows the count.
    await_merges(session, target, |segments| segments <= 2).await
}

async fn await_merges(
    session: &Session,
    target: &Target,
    is_enough: fn(u64) -> bool,
) -> Result<()> {
    let mut counts = Vec::new();
    while counts.len() < MAX_POLLS {
        let count = count_segments(session, target).await?;
        counts.push(count);
        let still_polls = counts.iter().rev().take_while(|earlier| **earlier == count).count();
        if count == 1 || (still_polls >= STILL_POLLS && is_enough(count)) {
            break;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn count_segments(session: &Session, target: &Target) -> Result<u64> {
    let status = session.cluster()?.client(0).get("/admin/status").await?.ok()?;
    let lines = status["namespaces"].as_array().context("the status lists no namespaces")?;
    let line = lines.iter().find(|line| line["name"] == target.wire.name(0));
    line.and_then(|line| line["segments"].as_u64()).context("the status lacks a namespace")
}

async fn measure_layout(
    session: &mut Session,
    subjects: &[Subject],
    layout: &str,
    forgetful: Option<&Arc<Process>>,
) -> Result<()> {
    for Subject { label, target, truth } in subjects {
        // This also has the namespace opened, if it was released while others were measured.
        Bulk::new(target.clone()).await_indexing().await?;
        let (name, segments) =
            (format!("{label}, {layout}"), count_segments(session, target).await?);
        let mut row =
            matrix::measure(format!("{name}, warm"), target, truth, Sampling::WARM).await?;
        row.figures.push(("segments".into(), Some(segments as f64)));
        row.figures.extend(found::in_the_index(target).await?);
        eprint!("{row}");
        session.report.recall.push(row);
    }
    let Some(forgetful) = forgetful else { return Ok(()) };
    let mut ordinary = session.cluster()?.nodes();
    ordinary.retain(|node| !Arc::ptr_eq(node, forgetful));
    let forgetful = std::slice::from_ref(forgetful);
    replace_nodes(subjects, &ordinary, forgetful).await?;
    for Subject { label, target, truth } in subjects {
        let name = format!("{label}, {layout}, cold");
        let row = matrix::measure(name, target, truth, Sampling::COLD).await?;
        eprint!("{row}");
        session.report.recall.push(row);
    }
    replace_nodes(subjects, forgetful, &ordinary).await
}

/// Stops the `old` nodes, and sends all further requests to the `new`, which start with empty disks.
async fn replace_nodes(
    subjects: &[Subject],
    old: &[Arc<Process>],
    new: &[Arc<Process>],
) -> Result<()> {
    join_all(old.iter().map(|node| node.terminate())).await;
    new.iter().try_for_each(|node| node.wipe())?;
    try_join_all(new.iter().map(|node| node.start())).await?;
    for Subject { target, .. } in subjects {
        for node in new {
            target.nodes.add(resolve(&node.url())?);
        }
        for node in old {
            target.nodes.remove(resolve(&node.url())?);
        }
    }
    Ok(())
}
