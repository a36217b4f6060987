//! Estimates the distances of rows from their codes, and offers the near ones to the shortlist.

use std::ops::Range;

use freshet_format::ReadError;

use crate::candidates::list_range;
use crate::codes::NEGLIGIBLE_LENGTH;
use crate::frontier::Frontier;
use crate::kernels::cosines::place_of_least;
use crate::kernels::{Batch, floats, select};
use crate::shortlist::{Entry, ROUNDING, Shortlist};
use crate::stopping::Evidence;
use crate::target::Target;
use freshet_format::Round;

/// Rows are scored when about this many are gathered: enough for their loads to overlap, and few
/// enough for the work arrays to stay in the fastest cache.
const BATCH_ROWS: usize = 1024;
const FIRST_BATCH_ROWS: usize = 48;

/// What scoring has come to, which is kept while a search waits for blocks.
#[derive(Default)]
pub struct Tally {
    pub shortlist: Shortlist,
    /// By how many deviations an estimate may exceed the answer's and still be shortlisted.
    pub deviations: f32,
    /// How many rows have been scored.
    pub scored: usize,
    /// Candidates of one segment that wait to be scored.
    rows: Vec<u32>,
    /// For each of those, its centroid's distance and then its score.
    scores: Vec<f32>,
    /// The clusters that those come from.
    visits: Vec<Visit>,
    places: Vec<u32>,
}

impl Tally {
    /// Empties it, for an answer of `count` rows.
    pub fn reset(&mut self, count: usize, deviations: f32) {
        self.shortlist.reset(count);
        self.deviations = deviations;
        self.scored = 0;
        self.rows.clear();
        self.scores.clear();
        self.visits.clear();
    }

    /// How many items its largest buffer has room for.
    pub fn capacity(&self) -> usize {
        self.rows.capacity().max(self.shortlist.capacity())
    }
}

/// What became of a segment that was to have all its candidates scored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sparse {
    Scored,
    /// It lacked blocks, and none was scored.
    Deferred,
    TooMany,
}

/// Scores the rows of one search in one round. Once a block is missing it scores no more, and only
/// notes what it needs, so rows are scored in the same order whatever is in memory.
pub struct Scorer<'a, 't> {
    pub tally: &'t mut Tally,
    pub round: Round,
    batch: Batch<'a>,
}

/// The candidates of one cluster.
struct Visit {
    /// The cluster's entry in the frontier.
    entry: u32,
    /// Their places among the rows that wait.
    places: Range<usize>,
    /// The least of their estimates.
    nearest: f32,
}

impl<'a, 't> Scorer<'a, 't> {
    pub fn new(first: &Target<'_>, tally: &'t mut Tally) -> Self {
        let batch = Batch::new(first.index.directory.code_shape());
        Self { tally, round: Round::default(), batch }
    }

    /// Scores all of a segment's candidates, if there are no more than about `most`.
    pub fn score_if_sparse(
        &mut self,
        target: &'a Target<'_>,
        most: usize,
    ) -> Result<Sparse, ReadError> {
        if target.candidates.estimate() as usize > most {
            return Ok(Sparse::TooMany);
        }
        let outcome = if self.round.attempt(target.list_all(&mut self.tally.rows))?.is_none() {
            Sparse::Deferred
        } else if self.tally.rows.len() / 4 > most {
            // The estimate was far too low.
            Sparse::TooMany
        } else if self.gather_all(target)? {
            self.round
                .attempt(target.measure_for_rows(&self.tally.rows, &mut self.tally.scores))?;
            if self.score_gathered(target) { Sparse::Scored } else { Sparse::Deferred }
        } else {
            target.want_centroids();
            Sparse::Deferred
        };
        self.tally.rows.clear();
        self.tally.scores.clear();
        Ok(outcome)
    }

    /// Scores the candidates of the ascending clusters in `band`, and tells `evidence` the nearest
    /// of each. Those that must wait for blocks join `deferred`. Returns how many had any candidate.
    pub fn visit(
        &mut self,
        target: &'a Target<'_>,
        frontier: &Frontier,
        band: &[u32],
        evidence: &mut Evidence,
        deferred: &mut Vec<u32>,
    ) -> Result<usize, ReadError> {
        let (mut occupied, mut first) = (0, 0);
        for (at, &entry) in band.iter().enumerate() {
            let rows = target.index.rows_of(frontier.place(entry).number);
            let start = self.tally.rows.len();
            self.round.attempt(list_range(target.candidates, rows, &mut self.tally.rows))?;
            self.tally.scores.resize(self.tally.rows.len(), frontier.distance(entry));
            if self.tally.rows.len() > start {
                let places = start..self.tally.rows.len();
                self.tally.visits.push(Visit { entry, places, nearest: f32::INFINITY });
                occupied += 1;
            }
            if self.tally.rows.len() >= BATCH_ROWS || at + 1 == band.len() {
                self.gather_all(target)?;
                if !self.score_gathered(target) {
                    deferred.extend_from_slice(&band[first..=at]);
                }
                for visit in self.tally.visits.drain(..).filter(|visit| visit.nearest.is_finite()) {
                    let cosine = frontier.cosine_reached(visit.entry, visit.nearest);
                    evidence.observe(visit.nearest, cosine, visit.places.len());
                }
                first = at + 1;
                self.tally.rows.clear();
                self.tally.scores.clear();
            }
        }
        Ok(occupied)
    }

    /// Sets the batch to the codes of all the waiting rows. Returns whether they can be scored.
    fn gather_all(&mut self, target: &'a Target<'_>) -> Result<bool, ReadError> {
        self.round.attempt(target.gather(&self.tally.rows, &mut self.batch))?;
        Ok(self.round.is_complete())
    }

    /// Scores all the rows that have been gathered, or none if a block has been missing.
    fn score_gathered(&mut self, target: &'a Target<'_>) -> bool {
        if !self.round.is_complete() {
            return false;
        }
        let mut start = 0;
        while start < self.tally.rows.len() {
            // Every row of the first batch is a contender, so batches start small.
            let rest = self.tally.rows.len() - start;
            let size = (2 * self.tally.scored).max(FIRST_BATCH_ROWS);
            let part = start..start + if rest < 2 * size { rest } else { size };
            if part.len() < self.tally.rows.len() {
                let gathered = target.gather(&self.tally.rows[part.clone()], &mut self.batch);
                gathered.expect("a target keeps the codes that it has found");
            }
            (start, self.tally.scored) = (part.end, self.tally.scored + part.len());
            let margin = self.score(target, part.clone());
            self.note_nearest(part, margin);
        }
        true
    }

    /// Scores the batch, which holds `part` of the waiting rows. A row's score is its estimate
    /// less its scale times the margin that is returned.
    fn score(&mut self, target: &Target<'_>, part: Range<usize>) -> f32 {
        let Target { segment, index, query, .. } = target;
        let (rows, scores) = (&self.tally.rows[part.clone()], &mut self.tally.scores[part]);

        // An error of unit length moves an estimate by this much for each unit of distance.
        let reach =
            2.0 * self.tally.deviations / (index.directory.error_dimensions() as f32).sqrt();
        let (code_uncertainty, query_uncertainty) =
            (reach * index.directory.code_error, reach * query.error);
        let cutoff = self.tally.shortlist.cutoff();
        let (radius, widening) = (cutoff.radius, cutoff.widening());
        let reserve = if radius.is_finite() { radius + query.error } else { 0.0 };
        // Rounding moves the query off a row that equals it. That row's estimate is then at most
        // `slack`, plus this for each unit of its scale, and it stays whatever else is found.
        let own_margin = 2.0 * query.error * index.directory.worst_code_error.unwrap_or(0.0);
        let margin = (widening * reserve * code_uncertainty).max(own_margin);
        let largest_terms = query.squared_length + floats::largest(scores) + reserve * reserve;
        let slack = (query.error + NEGLIGIBLE_LENGTH).powi(2) + ROUNDING * largest_terms;
        self.batch.score(query.weights(margin), scores);
        let limit = radius * (radius + widening * query_uncertainty) + slack;
        select(scores, (f32::NEG_INFINITY, limit), &mut self.tally.places);
        self.tally.shortlist.extend(self.tally.places.iter().map(|&place| {
            let place = place as usize;
            let scale = self.batch.factors(place).scale;
            let estimate = scores[place] + margin * scale;
            let may_be_own = estimate <= slack + own_margin * scale;
            Entry {
                segment: *segment,
                row: rows[place],
                estimate,
                uncertainty: code_uncertainty * scale + query_uncertainty,
                slack: if may_be_own { slack.max(estimate) } else { slack },
            }
        }));
        margin
    }

    /// Lowers each visit's nearest estimate to that of its best score in `part`.
    fn note_nearest(&mut self, part: Range<usize>, margin: f32) {
        for visit in &mut self.tally.visits {
            let places = visit.places.start.max(part.start)..visit.places.end.min(part.end);
            if places.is_empty() {
                continue;
            }
            let best = places.start + place_of_least(&self.tally.scores[places]);
            let scale = self.batch.factors(best - part.start).scale;
            visit.nearest = visit.nearest.min(self.tally.scores[best] + margin * scale);
        }
    }
}
