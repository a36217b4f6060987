//! Ranking by score. The answer is exact, and depends only on the snapshot's live documents.
//!
//! A term's worth depends on how many documents hold it in all. So every part's lists are gathered
//! first, and only then are the parts searched, with one threshold for all and no further reads.

mod formula;
mod maxscore;
mod terms;
mod ties;

use freshet_format::{ReadError, Reader, Round};
use freshet_model::text::Analysis;
use freshet_model::{AttributeId, Score};
use freshet_vector::Part;

use self::formula::{Formula, TermScorer};
use self::maxscore::{Best, Leaf, MaxScore};
use self::terms::{SegmentTerms, Terms};
use self::ties::Ties;
use super::rows::{Place, Ranked, rank};
use super::scope::Scope;
use crate::Snapshot;
use crate::filter::SegmentFilter;
use crate::predicate::Prepared;

/// Rough warm costs, in nanoseconds.
const SCORED_ROW_NANOS: u64 = 2;
const LOOKUP_NANOS: u64 = 500;
const ANALYSED_ROW_NANOS: u64 = 10_000;

pub(super) struct ByScore {
    formula: Formula,
    count: usize,
    /// For each keyword query, what each segment holds of its terms.
    terms: Vec<Vec<SegmentTerms>>,
    /// Each filter that adds to the score, with each segment's matches.
    filters: Vec<(Prepared, Vec<SegmentFilter>)>,
    /// Set once the rows have been scored.
    ties: Option<Ties>,
}

impl ByScore {
    pub fn new(snapshot: &Snapshot, score: Score, count: usize) -> Self {
        let (formula, filters) = Formula::new(score);
        let segments = || snapshot.live_segments().iter();
        let waiting = |_| segments().map(|_| SegmentTerms::Waiting).collect();
        let prepare = |filter| {
            let selections = segments().map(|_| SegmentFilter::NEW).collect();
            (Prepared::new(snapshot.schema(), filter), selections)
        };
        let terms = formula.queries.iter().map(waiting).collect();
        let filters = filters.into_iter().map(prepare).collect();
        Self { formula, count, terms, filters, ties: None }
    }

    pub fn filters(&self) -> impl Iterator<Item = &Prepared> {
        self.filters.iter().map(|(filter, _)| filter)
    }

    /// A rough forecast of the warm CPU time, in nanoseconds, beside that of its filters.
    pub fn cost_nanos(&self, snapshot: &Snapshot) -> u64 {
        let queries = self.formula.queries.iter();
        let terms =
            queries.map(|(it, _)| text_nanos(snapshot, it.attribute, &it.analysis, it.terms.len()));
        terms.sum::<u64>() + self.filters.len() as u64 * snapshot.size().rows * SCORED_ROW_NANOS
    }

    pub fn run(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Vec<Ranked>, ReadError> {
        let ties = match &mut self.ties {
            Some(ties) => ties,
            None => {
                self.gather(scope, reader)?;
                let ties = Ties::new(self.search(scope)?, self.count, scope);
                self.terms.clear();
                self.ties.insert(ties)
            }
        };
        let rows = ties.run(scope, reader)?.iter();
        Ok(rank(rows.map(|&(score, place)| (score, place, Some(score)))).collect())
    }

    /// Gets every segment's lists and matches ready, as far as the blocks in memory allow.
    fn gather(&mut self, scope: &mut Scope, reader: &Reader) -> Result<(), ReadError> {
        let mut round = Round::default();
        for index in 0..scope.selections.len() {
            let mut scope = scope.segment(index, reader);
            round.attempt(scope.matches().map(drop))?;
            for ((query, _), terms) in self.formula.queries.iter().zip(&mut self.terms) {
                round.attempt(terms[index].prepare(query, scope.live, reader, scope.window))?;
            }
            for (filter, selections) in &mut self.filters {
                let (schema, live, filter) = (scope.schema, scope.live, Some(&*filter));
                round.attempt(selections[index].prepare(
                    filter,
                    schema,
                    live,
                    reader,
                    scope.window,
                ))?;
            }
        }
        round.finish()
    }

    fn search(&self, scope: &Scope) -> Result<Vec<(f32, Place)>, ReadError> {
        let (snapshot, Formula { queries, filter_weights, .. }) = (&scope.snapshot, &self.formula);
        let chunks = snapshot.tail().chunks();
        let of_chunks =
            |(query, _): &_| chunks.iter().map(|it| Terms::of_chunk(query, it)).collect();
        let in_tail: Vec<Vec<Terms>> = queries.iter().map(of_chunks).collect::<Result<_, _>>()?;
        let mut terms = Vec::new();
        for (((query, weight), segments), chunks) in queries.iter().zip(&self.terms).zip(&in_tail) {
            let parts = segments.iter().map(SegmentTerms::ready).chain(chunks.iter().map(Ok));
            let parts: Vec<&Terms> = parts.collect::<Result<_, _>>()?;
            terms.push((TermScorer::for_query(query, *weight, &parts), parts));
        }
        let mut allowed = sets(snapshot, scope.filter.as_ref(), &scope.selections)?;
        let boosted =
            self.filters.iter().map(|(it, selections)| sets(snapshot, Some(it), selections));
        let mut boosted: Vec<_> = boosted.collect::<Result<_, _>>()?;

        let segments = (0..snapshot.live_segments().len() as u32).map(Part::Segment);
        let mut best = Best::new(self.count);
        for (index, part) in segments.chain((0..chunks.len() as u32).map(Part::Chunk)).enumerate() {
            let boosted: Vec<_> =
                boosted.iter_mut().map(|set| set(index)).collect::<Result<_, _>>()?;
            let lists =
                terms.iter().flat_map(|(scorers, parts)| parts[index].lists.iter().zip(scorers));
            let lists = lists.map(|((list, _), scorer)| Leaf::Term(list, *scorer));
            let filters =
                boosted.iter().zip(filter_weights).map(|(set, it)| Leaf::Filter(set, *it));
            let leaves = Vec::from_iter(lists.chain(filters));
            MaxScore::new(&self.formula, part, &leaves).run(&allowed(index)?, &mut best)?;
        }
        Ok(best.finish())
    }
}

/// Gives, once each, the live rows that pass `filter` in a part. Segments count first, then chunks.
fn sets<'a>(
    snapshot: &'a Snapshot,
    filter: Option<&Prepared>,
    selections: &'a [SegmentFilter],
) -> Result<impl FnMut(usize) -> Result<Vec<u64>, ReadError> + use<'a>, ReadError> {
    let (segments, in_tail) = (snapshot.live_segments(), snapshot.tail().select(filter)?);
    let mut chunks = Vec::from_iter(in_tail.by_chunk(snapshot.tail()).map(|(_, set)| set.to_vec()));
    Ok(move |index: usize| match segments.get(index) {
        Some(live) => Ok(selections[index].matches(live)?.to_bitmap()),
        None => Ok(std::mem::take(&mut chunks[index - segments.len()])),
    })
}

/// A rough forecast of the warm CPU time, in nanoseconds, of searching a text for so many `terms`.
pub(super) fn text_nanos(
    snapshot: &Snapshot,
    attribute: AttributeId,
    analysis: &Analysis,
    terms: usize,
) -> u64 {
    let segments = snapshot.live_segments().iter().map(|live| &live.segment);
    let segments = segments.map(|it| (it.rows(), it.lacks_text_index(attribute, analysis)));
    let chunks = snapshot.tail().chunks().iter().map(|live| &live.chunk);
    let chunks =
        chunks.map(|it| (it.rows(), it.indexes().texts.get(attribute, analysis).is_none()));
    let nanos = |(rows, lacks_index): (u32, bool)| match lacks_index {
        true => u64::from(rows) * ANALYSED_ROW_NANOS,
        false => terms as u64 * (LOOKUP_NANOS + u64::from(rows) * SCORED_ROW_NANOS),
    };
    segments.chain(chunks).map(nanos).sum()
}
