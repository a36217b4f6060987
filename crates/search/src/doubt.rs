//! Whether a log entry that may or may not count could change an answer.
//!
//! An entry cannot change the first rows of a ranking if it touches none of them, and holds no
//! matching row that would rank among them. Each entry is judged alone, and not after the others,
//! because a later one may undo it and only the earlier one may count.
//!
//! That also holds under a limit on groups. A row that the limit left out gave way to rows of the
//! answer, so nothing comes of it while those are untouched.
//!
//! Every judgement errs towards "it could": a row that ties with the last is taken to rank before it.

use std::sync::Arc;

use freshet_format::{Block, BlockKey, Reader};
use freshet_model::{
    Answer, Field, Measure, Output, Projection, Query, Ranking, Row, Schema, Score,
};

use crate::{Chunk, IdLookups, Search, Snapshot};

/// One entry that keeps the schema, searchable by itself. Cheap to clone.
#[derive(Clone)]
pub struct Doubt(Snapshot);

/// A query for rows, changed to return all that a judgement needs: the rows that its offset skips,
/// and the attribute that it is ordered by.
pub struct Widened {
    query: Query,
    offset: usize,
    /// The original query's.
    projection: Projection,
}

/// Enough for a snapshot without segments.
fn no_blocks() -> Reader {
    Reader::new(Arc::new(foldhash::HashMap::<BlockKey, Block>::default()))
}

impl Doubt {
    /// The entry that was prepared as `chunk`.
    pub fn new(schema: Arc<Schema>, chunk: &Chunk) -> Self {
        let (chunks, reader) = (std::slice::from_ref(chunk), &no_blocks());
        let empty = Snapshot::empty(schema.clone());
        let alone = empty.append(schema, chunks, &mut IdLookups::unbounded(), reader);
        Self(alone.expect("only segments have blocks to read"))
    }

    fn touches(&self, row: &Row) -> bool {
        self.0.tail().get(&row.document.id).is_some()
    }
}

impl Widened {
    /// `None` if the answer depends on every row, as a count does, or a score, or a subquery.
    pub fn new(mut query: Query) -> Option<Self> {
        if query.has_subqueries() {
            return None;
        }
        let Output::Rows { ranking, offset, limit, projection } = &mut query.output else {
            return None;
        };
        // Any row that comes or goes changes how rare a word is, and so every score.
        let scores = projection.computed.iter().filter_map(|(_, it)| it.score());
        let has_keywords = scores.flat_map(Score::leaves).any(|it| matches!(it, Score::Bm25(_)));
        let is_scored = has_keywords || matches!(ranking.ungrouped(), Ranking::Score(_));
        if is_scored {
            return None;
        }
        let original = projection.clone();
        projection.widen(first_sort_key(ranking).map(|(field, _)| field));
        let offset = std::mem::take(offset);
        *limit = limit.saturating_add(offset);
        Some(Self { query, offset, projection: original })
    }

    /// What to search for.
    pub fn query(&self) -> &Query {
        &self.query
    }

    /// Given the `answer` to [`Self::query`], that to the original query, unless one of `doubts`
    /// could change it.
    pub fn judge(self, answer: Answer, doubts: &[Doubt]) -> Option<Answer> {
        let Answer::Rows(mut rows) = answer else { return None };
        let reader = no_blocks();
        if !doubts.iter().all(|doubt| self.is_harmless(doubt, &rows, &reader)) {
            return None;
        }
        rows.drain(..self.offset.min(rows.len()));
        rows.iter_mut().for_each(|row| self.projection.trim(&mut row.document));
        Some(Answer::Rows(rows))
    }

    fn is_harmless(&self, doubt: &Doubt, rows: &[Row], reader: &Reader) -> bool {
        let Output::Rows { ranking, limit, .. } = &self.query.output else { return false };
        if rows.iter().any(|row| doubt.touches(row)) {
            return false;
        }
        // An entry is part of the tail, which is always searched exactly.
        let mut for_best = self.query.clone();
        if let Output::Rows { limit, .. } = &mut for_best.output {
            *limit = 1.min(*limit);
        }
        let Ok(Answer::Rows(best)) = Search::new(doubt.0.clone(), for_best).run(reader) else {
            return false;
        };
        // If the answer is short, any matching row would join it.
        let last = rows.last().filter(|_| rows.len() == *limit);
        best.first().is_none_or(|best| last.is_some_and(|last| ranks_after(ranking, best, last)))
    }
}

/// Whether `row` is sure to come after `other`. Of several sort keys, only the first is looked at.
fn ranks_after(ranking: &Ranking, row: &Row, other: &Row) -> bool {
    let [measure, others] = [row, other].map(|it| it.distance.map(Measure::to_f64));
    match first_sort_key(ranking) {
        Some((field, true)) => row.document.scalar(field) < other.document.scalar(field),
        Some((field, false)) => row.document.scalar(field) > other.document.scalar(field),
        None if matches!(ranking.ungrouped(), Ranking::Score(_)) => measure < others,
        None => measure > others,
    }
}

/// The field that it orders by, and whether that descends.
fn first_sort_key(ranking: &Ranking) -> Option<(Field, bool)> {
    match ranking.ungrouped() {
        Ranking::Field { field, descending } => Some((*field, *descending)),
        Ranking::Fields(keys) => keys.first().copied(),
        _ => None,
    }
}
