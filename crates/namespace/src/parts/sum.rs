//! Adds up what several parts of one namespace have found for one task.

use freshet_model::{Error, Query, Schema};
use freshet_search::{Partial, Snapshot, Statistics};

use crate::replica::work::{Site, sized, unusable};
use crate::task::{Found, Task};

/// Whether the parts answer `task` with the counts of keywords.
pub(super) fn is_count(task: &Task, queries: &[Query]) -> bool {
    matches!(task, Task::CountOrSearch(_)) && Statistics::are_needed_by(queries)
}

/// What they have `all` found, and the least of their shares of blocks that did not come from the bucket.
pub(super) async fn sum(
    site: Site<'_>,
    all: Vec<(Found, f64)>,
    (queries, snapshot): (&[Query], &Snapshot),
    task: &Task,
) -> Result<(Found, f64), Error> {
    let ratio = all.iter().map(|(_, ratio)| *ratio).fold(1.0, f64::min);
    let bytes = all.iter().map(|(found, _)| found.resident_bytes()).sum();
    let sum = match task {
        _ if is_count(task, queries) => Found::Statistics(Statistics::default()),
        Task::CountOrSearch(_) | Task::Search(..) | Task::SearchWithin(..) => {
            Found::Partials(queries.iter().map(|_| Partial::default()).collect())
        }
        Task::Fetch(..) | Task::Read(..) => Found::Rows(vec![Vec::new(); queries.len()]),
        Task::Locate => Found::Distance(f32::INFINITY),
    };
    let add_all = |queries: &[Query], schema: &Schema| {
        all.into_iter().try_fold(sum, |sum, (found, _)| add(sum, found, queries, schema))
    };
    Ok((sized(&site.context.host, bytes, (queries, snapshot), add_all).await?, ratio))
}

fn add(mut sum: Found, found: Found, queries: &[Query], schema: &Schema) -> Result<Found, Error> {
    match (&mut sum, found) {
        (Found::Statistics(ours), Found::Statistics(theirs)) => ours.merge(&theirs),
        (Found::Partials(ours), Found::Partials(theirs)) if ours.len() == theirs.len() => {
            for ((ours, theirs), query) in ours.iter_mut().zip(theirs).zip(queries) {
                ours.merge(theirs, query, schema);
            }
        }
        (Found::Rows(ours), Found::Rows(theirs)) if ours.len() == theirs.len() => {
            ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| ours.extend(theirs));
        }
        (Found::Distance(ours), Found::Distance(theirs)) => *ours = ours.min(theirs),
        _ => return Err(unusable()),
    }
    Ok(sum)
}
