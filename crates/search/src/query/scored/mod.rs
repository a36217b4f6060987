//! Ranking by score. The answer is exact, and depends only on the snapshot's live documents.
//!
//! A term's worth depends on how many documents hold it in all. So every part's lists are gathered
//! first, and only then are the parts searched, with one threshold for all and no further reads.

mod best;
mod formula;
mod leaf;
mod maxscore;
mod scorer;
mod sets;
mod sparse;
mod terms;
mod text_cost;
mod ties;
mod worths;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use freshet_format::{ReadError, Reader, Round};
use freshet_governor::Helpers;
use freshet_model::Score;
use freshet_vector::Part;

use self::best::Best;
use self::formula::{Formula, TermScorer};
use self::leaf::Leaf;
use self::maxscore::{MaxScore, Scratch};
pub(super) use self::scorer::DocumentScorer;
use self::sets::Sets;
pub(super) use self::terms::Gathering;
use self::text_cost::SCORED_ROW_NANOS;
pub(super) use self::text_cost::{ranking_nanos, token_test_nanos};
use self::ties::Ties;
use self::worths::Worths;
use super::rows::{Ranked, rank};
use super::scope::{Scope, SegmentScope};
use crate::Snapshot;
use crate::filter::SegmentFilter;
use crate::predicate::Prepared;

/// A rough warm cost, in nanoseconds.
const VALUED_ROW_NANOS: u64 = 150;

pub(super) struct ByScore {
    formula: Formula,
    count: usize,
    /// One for each keyword query.
    terms: Vec<Gathering>,
    /// Each filter that adds to the score, with each segment's matches.
    filters: Vec<(Prepared, Vec<SegmentFilter>)>,
    /// For each function of an attribute, its worth in each segment.
    worths: Vec<Vec<Worths>>,
    /// Set once the rows have been scored.
    ties: Option<Ties>,
}

impl ByScore {
    pub fn new(snapshot: &Snapshot, score: Score, count: usize) -> Self {
        let (formula, filters) = Formula::new(score);
        let segments = || snapshot.live_segments().iter();
        let prepare = |filter| {
            let selections = segments().map(|_| SegmentFilter::NEW).collect();
            (Prepared::new(snapshot.schema(), filter), selections)
        };
        let unread = |_| segments().map(|_| Worths::default()).collect();
        let terms = formula.queries.iter().map(|_| Gathering::new(snapshot)).collect();
        let filters = filters.into_iter().map(prepare).collect();
        let worths = formula.functions.iter().map(unread).collect();
        Self { formula, count, terms, filters, worths, ties: None }
    }

    pub fn filters(&self) -> impl Iterator<Item = &Prepared> {
        self.filters.iter().map(|(filter, _)| filter)
    }

    /// A rough forecast of the warm CPU time, in nanoseconds, beside that of its filters.
    pub fn cost_nanos(&self, snapshot: &Snapshot) -> u64 {
        let queries = self.formula.queries.iter();
        let terms = queries.map(|(query, _)| ranking_nanos(snapshot, query));
        let valued = self.worths.len() as u64 + u64::from(!self.formula.is_bounded);
        let row_nanos = self.filters.len() as u64 * SCORED_ROW_NANOS + valued * VALUED_ROW_NANOS;
        let keys =
            self.formula.functions.iter().filter_map(|it| Some(it.sparse()?.terms.len() as u64));
        let row_nanos = row_nanos + keys.sum::<u64>() * VALUED_ROW_NANOS;
        terms.sum::<u64>() + snapshot.size().rows * row_nanos
    }

    pub fn run(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Vec<Ranked>, ReadError> {
        let ties = match &mut self.ties {
            Some(ties) => ties,
            None => {
                self.gather(scope, reader)?;
                let ties = Ties::new(self.search(scope)?.finish(), self.count, scope);
                self.worths.clear();
                self.ties.insert(ties)
            }
        };
        let rows = ties.run(scope, reader)?.iter();
        Ok(rank(
            rows.map(|&(score, place)| (score, place, Some(self.formula.measure(score.to_f64())))),
        )
        .collect())
    }

    /// Gets every segment's lists, matches and values ready, as far as the blocks in memory allow.
    fn gather(&mut self, scope: &mut Scope, reader: &Reader) -> Result<(), ReadError> {
        let mut round = Round::default();
        for ((query, _), terms) in self.formula.queries.iter().zip(&mut self.terms) {
            round.attempt(terms.prepare(query, scope, reader))?;
        }
        for index in 0..scope.selections.len() {
            let mut scope = scope.segment(index, reader);
            round.attempt(scope.matches().map(drop))?;
            for (filter, selections) in &mut self.filters {
                let SegmentScope { schema, live, .. } = scope;
                let selection = &mut selections[index];
                round.attempt(selection.prepare(
                    Some(filter),
                    schema,
                    live,
                    reader,
                    scope.window,
                ))?;
            }
            for (function, worths) in self.formula.functions.iter().zip(&mut self.worths) {
                round.attempt(worths[index].prepare(function, &mut scope))?;
            }
        }
        round.finish()
    }

    fn search(&mut self, scope: &mut Scope) -> Result<Best, ReadError> {
        let Formula { queries, filter_weights, functions, .. } = &self.formula;
        let Scope { snapshot, window, .. } = scope;
        let mut terms = Vec::new();
        for ((query, weight), gathering) in queries.iter().zip(self.terms.drain(..)) {
            let parts = gathering.finish(query, snapshot, window)?;
            let scorers = match snapshot.corpus() {
                Some(corpus) => TermScorer::within(corpus, query, *weight),
                None => TermScorer::for_query(query, *weight, &parts),
            };
            terms.push((scorers, parts));
        }
        let allowed = Sets::new(snapshot, scope.filter.as_ref(), &scope.selections)?;
        let rows: u64 = snapshot.segments().map(|(it, _)| u64::from(it.rows())).sum();
        let rows = rows + snapshot.size().unindexed_rows;
        window.keep((self.filters.len() as u64 + 1) * rows / u64::from(u8::BITS));
        let boosted =
            self.filters.iter().map(|(it, selections)| Sets::new(snapshot, Some(it), selections));
        let boosted: Vec<_> = boosted.collect::<Result<_, _>>()?;
        for (function, worths) in functions.iter().zip(&mut self.worths) {
            let of_chunk = |chunk| Worths::of_chunk(function, snapshot.schema(), chunk, window);
            worths.extend(snapshot.searched_chunks().map(of_chunk));
        }

        let (formula, worths) = (&self.formula, &self.worths);
        let segments = snapshot.live_segments().len();
        // Segments are numbered first, and then chunks.
        let search = |parts: Range<usize>, best: &mut Best| {
            let (mut scratch, mut leaves) = (Scratch::new(), Vec::new());
            for index in parts {
                let chunk = index.checked_sub(segments);
                let part = chunk.map_or(Part::Segment(index as u32), |it| Part::Chunk(it as u32));
                leaves.clear();
                for (scorers, parts) in &terms {
                    let lengths = &parts[index].lengths;
                    let lists = parts[index].lists.iter().zip(scorers);
                    leaves.extend(lists.map(|(list, scorer)| Leaf::Term(list, lengths, *scorer)));
                }
                let filters = boosted.iter().zip(filter_weights);
                leaves.extend(filters.map(|(set, weight)| Leaf::Filter(set.of(index), *weight)));
                let worths = functions.iter().zip(worths);
                leaves.extend(worths.map(|(function, it)| Leaf::Function(function, &it[index])));
                // Most chunks of the tail are too small to have a chance.
                if !formula.is_bounded
                    || best.could_take(leaves.iter().map(Leaf::rough_bound).sum())
                {
                    MaxScore::new(formula, part, &leaves).run(
                        allowed.of(index),
                        &mut scratch,
                        best,
                    )?;
                }
            }
            Ok::<_, ReadError>(())
        };
        // A document that scores 0 is left out, unless the score reads an attribute.
        let (count, takes_zeros) = (self.count, functions.iter().any(|it| it.sparse().is_none()));
        let (mut best, mut first) = (Best::new(count, takes_zeros), 0);
        if let Some(helpers) = Helpers::ask(segments, || self.cost_nanos(snapshot)) {
            let threshold = Arc::<AtomicU64>::default();
            let found = helpers.map(0..segments, |index| {
                let mut own = Best::new(count, takes_zeros).sharing(threshold.clone());
                search(index..index + 1, &mut own).map(|()| own.finish())
            });
            found.into_iter().try_for_each(|found| found.map(|found| best.absorb(found)))?;
            first = segments;
        }
        search(first..segments + snapshot.tail().chunks().len(), &mut best)?;
        Ok(best)
    }
}
