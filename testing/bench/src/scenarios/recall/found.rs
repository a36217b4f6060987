//! Rows that must simply be found: a distinct row by its own vector, and each of many equal rows on
//! exactly one page.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::truth::loaded;
use crate::check::Query;
use crate::check::ledger::Change;
use crate::data::filter::Filter;
use crate::data::hard::{IMPORTED_VERSION, Shape};
use crate::data::{RowKey, Source};
use crate::load::bulk::Bulk;
use crate::report::Figures;
use crate::saved::Corpus;
use crate::session::Session;
use crate::target::Target;

/// The name by which `--only` chooses [`new_rows`].
pub const NEW_ROWS: &str = "new-rows";
const NAMESPACES: usize = 6;
const ROUNDS: u32 = 16;
/// One round in this many has only everyday rows. The others have an import in the same batch.
const ROUNDS_PER_PLAIN_ROUND: u32 = 4;
const PLAIN_ROUND_ROWS: u32 = 100;
/// These are too few to be given a cluster of their own among the imported rows.
const ROWS_AMID_IMPORT: u32 = 20;
const IMPORTED_ROWS: u32 = 8_000;
const OWN_VECTOR_SAMPLES: u32 = 2_000;
const PAGE_ROWS: usize = 100;
const ENDPOINT_SAMPLES: usize = 100;
const IN_FLIGHT: usize = 16;

/// A search for a row by its own vector.
struct Lookup {
    kind: &'static str,
    /// The reply said that the namespace had no unindexed rows.
    was_indexed: bool,
    was_found: bool,
}

/// Writes new rows, and looks each up straight away and again once it is indexed.
pub async fn new_rows(session: &mut Session) -> Result<()> {
    let source = Source::Shaped { dimensions: session.plan.dimensions, shape: Shape::Imports };
    let (sizes, metric) =
        (vec![session.plan.largest as u32; NAMESPACES], session.arguments.data.metric);
    let target = session.unloaded(&Corpus { label: NEW_ROWS.into(), source, sizes, metric })?;
    let bulk = Bulk::new(target.clone());
    bulk.load().await?;
    bulk.await_indexing().await?;
    let mut lookups = Vec::new();
    for round in 0..ROUNDS {
        let writes = (0..NAMESPACES).map(|namespace| write_round(&bulk, &target, namespace, round));
        let (rows, at_once): (Vec<_>, Vec<_>) = try_join_all(writes).await?.into_iter().unzip();
        lookups.extend(at_once.into_iter().flatten());
        bulk.await_indexing().await?;
        lookups.extend(look_up(&bulk, &target, rows.concat()).await?);
    }
    let kinds = BTreeSet::from_iter(lookups.iter().map(|it| (it.was_indexed, it.kind)));
    for (was_indexed, kind) in kinds {
        let alike = lookups.iter().filter(|it| (it.was_indexed, it.kind) == (was_indexed, kind));
        let (count, missed) = (alike.clone().count(), alike.filter(|it| !it.was_found).count());
        let state = if was_indexed { "indexed" } else { "unindexed" };
        let name = format!("{kind} not found by their own vector when {state}, of {count}");
        eprintln!("{name}: {missed}");
        session.report.note(name, missed as f64);
        ensure!(was_indexed || missed == 0, "wrong answer: an unindexed row was not found");
    }
    Ok(())
}

/// Writes one batch, which is folded as a whole. Returns the rows to look up, and their first lookups.
async fn write_round(
    bulk: &Bulk,
    target: &Target,
    namespace: usize,
    round: u32,
) -> Result<(Vec<(&'static str, RowKey)>, Vec<Lookup>)> {
    let first = target.data.sizes()[namespace] + round * (ROWS_AMID_IMPORT + IMPORTED_ROWS);
    let (everyday_kind, everyday_rows, imported_rows) = match round % ROUNDS_PER_PLAIN_ROUND {
        0 => ("everyday rows", PLAIN_ROUND_ROWS, 0),
        _ => ("everyday rows amid an import", ROWS_AMID_IMPORT, IMPORTED_ROWS),
    };
    let row = |place: u32| match place < everyday_rows {
        true => (everyday_kind, RowKey { namespace, id: first + place, version: 0 }),
        false => {
            ("imported rows", RowKey { namespace, id: first + place, version: IMPORTED_VERSION })
        }
    };
    let mut rows: Vec<_> = (0..everyday_rows + imported_rows).map(row).collect();
    let changes =
        rows.iter().map(|&(_, RowKey { id, version, .. })| Change { id, version, deletes: false });
    bulk.write(namespace, &changes.collect::<Vec<_>>()).await?;
    rows.truncate(2 * everyday_rows as usize);
    let at_once = look_up(bulk, target, rows.clone()).await?;
    Ok((rows, at_once))
}

async fn look_up(
    bulk: &Bulk,
    target: &Target,
    rows: Vec<(&'static str, RowKey)>,
) -> Result<Vec<Lookup>> {
    let lookups = stream::iter(rows).map(|(kind, key)| async move {
        let query = query_for(target, key, 1);
        let (hits, performance) = bulk.search(&query, 0).await?;
        // A file may hold a vector twice, and then either row will do.
        let was_found = hits.first().is_some_and(|hit| {
            let key = RowKey { id: hit.id, version: hit.version, ..key };
            query_for(target, key, 1).vector == query.vector
        });
        Ok(Lookup { kind, was_indexed: performance.exhaustive_search_count == 0, was_found })
    });
    lookups.buffer_unordered(IN_FLIGHT).try_collect().await
}

fn query_for(target: &Target, key: RowKey, top_k: usize) -> Query {
    let mut vector = Vec::new();
    target.data.vector(key, &mut vector);
    Query { namespace: key.namespace, vector, filter: Filter::All, top_k }
}

/// What else is worth knowing of a loaded and indexed namespace, beside its recall.
pub async fn in_the_index(target: &Arc<Target>) -> Result<Figures> {
    let (bulk, loaded_rows) = (Bulk::new(target.clone()), target.data.sizes()[0]);
    let claimed = bulk.claimed_recall(0, ENDPOINT_SAMPLES).await?;
    let mut figures = vec![("the recall endpoint says".to_owned(), Some(claimed))];
    let ids = (0..loaded_rows).step_by(loaded_rows.div_ceil(OWN_VECTOR_SAMPLES) as usize | 1);
    let distinct = ids.filter(|id| target.data.original(loaded(*id)).is_none());
    let lookups = look_up(&bulk, target, distinct.map(|id| ("", loaded(id))).collect()).await?;
    if !lookups.is_empty() {
        let missed = lookups.iter().filter(|lookup| !lookup.was_found).count();
        let name = format!("of {} distinct rows, not found by own vector", lookups.len());
        figures.push((name, Some(missed as f64)));
    }
    if target.data.copies().is_some_and(|copies| copies.spread == 0.0 && copies.are_large()) {
        figures.extend(page_through_ties(&bulk, target).await?);
    }
    Ok(figures)
}

/// Pages through one group of equal rows, which is spread over all the ids that it can be.
async fn page_through_ties(bulk: &Bulk, target: &Target) -> Result<Figures> {
    let is_in_group = |id: &u32| target.data.original(loaded(*id)) == Some(0);
    let group: BTreeSet<u32> = (0..target.data.sizes()[0]).filter(is_in_group).collect();
    let (query, mut ids) = (query_for(target, loaded(0), PAGE_ROWS), Vec::new());
    for offset in (0..group.len()).step_by(PAGE_ROWS) {
        ids.extend(bulk.search(&query, offset).await?.0.iter().map(|hit| hit.id));
    }
    let seen = BTreeSet::from_iter(ids.iter().copied());
    Ok(vec![
        ("ties repeated in paging".into(), Some((ids.len() - seen.len()) as f64)),
        ("ties skipped".into(), Some(group.difference(&seen).count() as f64)),
    ])
}
