//! Rough forecasts of the warm CPU time that a keyword search takes, in nanoseconds.

use freshet_model::text::{Analysis, TokenTest};
use freshet_model::{AttributeId, Bm25};

use crate::Snapshot;

pub(super) const SCORED_ROW_NANOS: u64 = 2;
/// For each term of a ranking, which skips most of its list. A token filter skips nothing.
const RANKED_ROWS_PER_NANO: u64 = 4;
const LOOKUP_NANOS: u64 = 500;
const ANALYSED_ROW_NANOS: u64 = 10_000;
/// That evaluates a filter of any cost, and so should never run on an async thread.
const COUNTING_AMONG_NANOS: u64 = 3_000_000;
const TERMS_PER_PREFIX: usize = 16;

pub(in crate::query) fn ranking_nanos(snapshot: &Snapshot, query: &Bm25) -> u64 {
    let terms = (query.terms.tokens.len() + query.terms.phrase_terms.len()) as u64;
    let with_index = |rows| terms * (LOOKUP_NANOS + rows / RANKED_ROWS_PER_NANO);
    let counting = if query.among.is_some() { COUNTING_AMONG_NANOS } else { 0 };
    text_nanos(snapshot, query.attribute, &query.analysis, false, with_index) + counting
}

pub(in crate::query) fn token_test_nanos(
    snapshot: &Snapshot,
    attribute: AttributeId,
    test: &TokenTest,
) -> u64 {
    let terms = (test.terms.len() + test.prefixes.len() * TERMS_PER_PREFIX) as u64;
    let with_index = |rows| terms * (LOOKUP_NANOS + rows * SCORED_ROW_NANOS);
    text_nanos(snapshot, attribute, &test.analysis, !test.prefixes.is_empty(), with_index)
}

/// `with_index` is what it takes to search an index of so many rows.
fn text_nanos(
    snapshot: &Snapshot,
    attribute: AttributeId,
    analysis: &Analysis,
    has_prefix: bool,
    with_index: impl Fn(u64) -> u64,
) -> u64 {
    let segments = snapshot.live_segments().iter().map(|live| {
        let segment = &live.segment;
        let unindexed = match segment.outdated_text_index(attribute, analysis) {
            Some(index) => index.unanswered_count(has_prefix, &live.hidden),
            None if segment.lacks_text_index(attribute, analysis) => segment.rows(),
            None => 0,
        };
        (segment.rows(), unindexed)
    });
    let chunks = snapshot.searched_chunks().map(|chunk| {
        let has_index = chunk.indexes().texts.get(attribute, analysis).is_some();
        (chunk.rows(), if has_index { 0 } else { chunk.rows() })
    });
    let nanos = |(rows, unindexed): (u32, u32)| {
        with_index(rows.into()) + u64::from(unindexed) * ANALYSED_ROW_NANOS
    };
    segments.chain(chunks).map(nanos).sum()
}
