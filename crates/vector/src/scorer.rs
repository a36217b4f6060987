//! Estimates the distances of rows from their codes, and offers the near ones to the shortlist.

use std::ops::Range;

use freshet_format::ReadError;

use crate::candidates::list_range;
use crate::codes::NEGLIGIBLE_LENGTH;
use crate::frontier::Frontier;
use crate::kernels::cosines::place_of_least;
use crate::kernels::{Batch, floats, select};
use crate::shortlist::{Entry, ROUNDING, Shortlist};
use crate::target::Target;
use freshet_format::Round;

/// Rows are scored when about this many are gathered: enough for their loads to overlap, and few
/// enough for the work arrays to stay in the fastest cache.
const BATCH_ROWS: usize = 1024;
const FIRST_BATCH_ROWS: usize = 48;
/// Up to this many candidates in a segment are all scored.
pub const FEW_CANDIDATES: usize = 1024;
/// Rounding a query moves it off a row that equals it, and that row's estimate is then in doubt.
/// It is allowed this many times its doubt, so that such a row is never lost.
const ROUNDING_DOUBTS: f32 = 3.0;

/// Scores the rows of one search. Once a block is missing it only notes the blocks that it needs.
pub struct Scorer<'a> {
    pub shortlist: Shortlist,
    pub round: Round,
    /// By how many deviations an estimate may exceed the answer's and still be shortlisted.
    deviations: f32,
    /// Candidates of one segment that wait to be scored.
    rows: Vec<u32>,
    /// For each of those, its centroid's distance and then its score.
    scores: Vec<f32>,
    /// The clusters that those come from.
    visits: Vec<Visit>,
    batch: Batch<'a>,
    places: Vec<u32>,
    /// How many rows have been scored.
    pub scored: usize,
}

/// The candidates of one cluster.
struct Visit {
    /// The cluster's entry in the frontier, and its number of rows.
    entry: u32,
    cluster_rows: usize,
    /// Their places among the rows that wait.
    places: Range<usize>,
    /// The least of their estimates.
    nearest: f32,
}

impl<'a> Scorer<'a> {
    pub fn new(first: &Target<'_>, count: usize, deviations: f32) -> Self {
        Self {
            shortlist: Shortlist::new(count),
            round: Round::default(),
            deviations,
            rows: Vec::with_capacity(2 * BATCH_ROWS),
            scores: Vec::with_capacity(2 * BATCH_ROWS),
            visits: Vec::new(),
            batch: Batch::new(first.index.directory.code_shape()),
            places: Vec::new(),
            scored: 0,
        }
    }

    /// Scores all of a segment's candidates, if there are no more than about `most`.
    pub fn score_if_sparse(
        &mut self,
        target: &'a Target<'_>,
        most: usize,
    ) -> Result<bool, ReadError> {
        if target.candidates.estimate() as usize > most {
            return Ok(false);
        }
        let listed = self.round.attempt(target.list_all(&mut self.rows))?;
        // The estimate may have been far too low.
        if listed.is_none() || self.rows.len() / 4 > most {
            self.rows.clear();
            return Ok(false);
        }
        target.clusters_of(&self.rows, &mut self.places);
        self.round.attempt(target.measure(&self.places, &mut self.scores))?;
        self.flush(target).map(|()| true)
    }

    /// Scores the candidates of the ascending clusters in `band`, and tells `frontier` the nearest
    /// of each. Returns how many of the clusters had any.
    pub fn visit(
        &mut self,
        target: &'a Target<'_>,
        frontier: &mut Frontier,
        band: &[u32],
    ) -> Result<usize, ReadError> {
        let mut occupied = 0;
        for &entry in band {
            let rows = target.index.rows_of(frontier.place(entry).number);
            let (cluster_rows, start) = (rows.len(), self.rows.len());
            self.round.attempt(list_range(target.candidates, rows, &mut self.rows))?;
            self.scores.resize(self.rows.len(), frontier.distance(entry));
            if self.rows.len() > start {
                let places = start..self.rows.len();
                self.visits.push(Visit { entry, cluster_rows, places, nearest: f32::INFINITY });
                occupied += 1;
            }
            if self.rows.len() >= BATCH_ROWS || Some(&entry) == band.last() {
                self.flush(target)?;
                for visit in self.visits.drain(..).filter(|visit| visit.nearest.is_finite()) {
                    let share = visit.places.len() as f32 / visit.cluster_rows as f32;
                    frontier.observe(visit.entry, share, visit.nearest);
                }
            }
        }
        Ok(occupied)
    }

    fn flush(&mut self, target: &'a Target<'_>) -> Result<(), ReadError> {
        let mut start = 0;
        while start < self.rows.len() {
            // Every row of the first batch is a contender, so batches start small.
            let rest = self.rows.len() - start;
            let size = (2 * self.scored).max(FIRST_BATCH_ROWS);
            let part = start..start + if rest < 2 * size { rest } else { size };
            (start, self.scored) = (part.end, self.scored + part.len());
            let gathered = target.gather(&self.rows[part.clone()], &mut self.batch);
            self.round.attempt(gathered)?;
            if self.round.is_complete() {
                let margin = self.score(target, part.clone());
                self.note_nearest(part, margin);
            }
        }
        self.rows.clear();
        self.scores.clear();
        Ok(())
    }

    /// Scores the batch, which holds `part` of the waiting rows. A row's score is its estimate
    /// less its scale times the margin that is returned.
    fn score(&mut self, target: &Target<'_>, part: Range<usize>) -> f32 {
        let Target { segment, index, query, .. } = target;
        let (rows, scores) = (&self.rows[part.clone()], &mut self.scores[part]);

        // An error of unit length moves an estimate by this much for each unit of distance.
        let reach = 2.0 * self.deviations / (index.directory.error_dimensions() as f32).sqrt();
        let (code_doubt, query_doubt) = (reach * index.directory.code_error, reach * query.error);
        let cutoff = self.shortlist.cutoff();
        let (radius, widening) = (cutoff.radius, cutoff.widening());
        let reserve = if radius.is_finite() { radius + query.error } else { 0.0 };
        let margin = (widening * reserve + ROUNDING_DOUBTS * query.error) * code_doubt;
        let largest_terms = query.squared_length + floats::largest(scores) + reserve * reserve;
        let slack = (query.error + NEGLIGIBLE_LENGTH).powi(2) + ROUNDING * largest_terms;
        self.batch.score(query.weights(margin), scores);
        let limit = radius * (radius + widening * query_doubt) + slack;
        select(scores, (f32::NEG_INFINITY, limit), &mut self.places);
        self.shortlist.extend(self.places.iter().map(|&place| {
            let place = place as usize;
            let scale = self.batch.factors(place).scale;
            Entry {
                segment: *segment,
                row: rows[place],
                estimate: scores[place] + margin * scale,
                doubt: code_doubt * scale + query_doubt,
                slack: slack + ROUNDING_DOUBTS * code_doubt * scale * query.error,
            }
        }));
        margin
    }

    /// Lowers each visit's nearest estimate to that of its best score in `part`.
    fn note_nearest(&mut self, part: Range<usize>, margin: f32) {
        for visit in &mut self.visits {
            let places = visit.places.start.max(part.start)..visit.places.end.min(part.end);
            if places.is_empty() {
                continue;
            }
            let best = places.start + place_of_least(&self.scores[places]);
            let scale = self.batch.factors(best - part.start).scale;
            visit.nearest = visit.nearest.min(self.scores[best] + margin * scale);
        }
    }
}
