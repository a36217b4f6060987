//! Answering a request's [subqueries](freshet_model::Select), on the snapshot that it will itself be answered from.
//!
//! Each level of nesting is one search of the whole namespace, spread or not. A holder is sent the request's text
//! and the values so far, from which it can tell the stage, and so keeps nothing between two calls.

use std::sync::Arc;

use freshet_host::Host;
use freshet_model::{Error, Query, Schema, Selected, Stage, Tally};
use freshet_search::{Merged, Partial, Seat, Snapshot, check_text_is_indexed};
use parking_lot::Mutex;

use super::work::{Site, sized, unusable};
use crate::task::{Found, Task};

/// Queries whose subqueries have been answered.
pub(crate) struct Filled {
    pub queries: Vec<Query>,
    pub selected: Arc<Selected>,
    /// The least of the searches'.
    pub cache_hit_ratio: f64,
    /// For a profile.
    pub tally: Tally,
}

/// [`fill`], for a namespace that is searched on this node alone.
pub(crate) async fn fill_here(
    site: Site<'_>,
    snapshot: &Snapshot,
    bound: &[Query],
) -> Result<Filled, Error> {
    let search = move |_, stage, task: Task| async move {
        site.perform(snapshot.clone(), &Mutex::default(), stage, &task).await
    };
    fill(&site.context.host, snapshot, bound, search).await
}

/// `search` does one stage's task, given the values so far. The caller holds the segments of `snapshot`.
pub(crate) async fn fill<Searching: Future<Output = Result<(Found, f64), Error>>>(
    host: &Host,
    snapshot: &Snapshot,
    bound: &[Query],
    search: impl Fn(Arc<Selected>, Vec<Query>, Task) -> Searching,
) -> Result<Filled, Error> {
    let (mut selected, mut cache_hit_ratio) = (Arc::default(), 1.0);
    let began = host.now();
    // Each turn takes away one level of nesting.
    loop {
        let stage = match next_stage(host, &selected, bound, snapshot).await {
            Stage::Last(queries) => {
                let tally = Tally::of_run(selected.count(), host.now() - began);
                return Ok(Filled { queries, selected, cache_hit_ratio, tally });
            }
            Stage::Selecting(stage) => stage,
        };
        stage.iter().try_for_each(|query| check_text_is_indexed(snapshot, query))?;
        let task = Task::CountOrSearch(vec![Seat::default(); stage.len()]);
        let (found, ratio) = search(selected.clone(), stage.clone(), task).await?;
        cache_hit_ratio = ratio.min(cache_hit_ratio);
        let Found::Partials(partials) = found else { return Err(unusable()) };
        let bytes = partials.iter().map(Partial::resident_bytes).sum();
        let take_in = move |stage: &[Query], schema: &Schema| {
            let values =
                partials.into_iter().zip(stage).map(|(it, query)| match it.finish(query, schema) {
                    Ok(Merged::Answer(answer)) => Ok(answer.into_values()),
                    _ => Err(unusable()),
                });
            Arc::make_mut(&mut selected).extend(values.collect::<Result<_, _>>()?)?;
            Ok::<_, Error>(selected)
        };
        selected = sized(host, bytes, (&stage, snapshot), take_in).await?;
    }
}

/// [`Selected::next_stage`], off the async threads if there are many values.
pub(crate) async fn next_stage(
    host: &Host,
    selected: &Arc<Selected>,
    bound: &[Query],
    snapshot: &Snapshot,
) -> Stage {
    let (bytes, selected) = ((selected.count() * size_of::<usize>()) as u64, selected.clone());
    sized(host, bytes, (bound, snapshot), move |bound, _| selected.next_stage(bound.to_vec())).await
}
