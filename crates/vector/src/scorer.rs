//! Estimates the distances of rows from their codes, and offers the near ones to the shortlist.

use std::ops::Range;

use freshet_format::{ReadError, Round};

use crate::candidates::WINDOW_WORDS;
use crate::codes::NEGLIGIBLE_LENGTH;
use crate::frontier::Frontier;
use crate::kernels::sieve::{Sieve, Threshold};
use crate::kernels::{Batch, floats, runs, select};
use crate::shortlist::{Entry, ROUNDING, Shortlist};
use crate::spans::Spans;
use crate::stopping::Evidence;
use crate::target::Target;
use crate::{RowCounts, signs};

/// Rows are scored when about this many are gathered: enough for their loads to overlap, and few
/// enough for the work arrays to stay in the fastest cache.
const BATCH_ROWS: usize = 1024;
/// A cluster is sifted if one of its rows in this many matches. Otherwise their codes are fewer
/// lines of memory than its signs.
const SIFTED_SHARE_DIVISOR: u32 = 5;
/// Every row is a contender until there is a cutoff, so at first they are offered this few at a time.
const FIRST_OFFER_ROWS: usize = 48;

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
    places: Vec<u32>,
    /// The clusters that those rows are in.
    spans: Spans,
    /// For each, its centroid's distance and then its least estimate.
    distances: Vec<f32>,
    /// Whether [signs](crate::signs) may rule rows out. They could rule out a row that equals the
    /// query, so they are not used on the clusters in which it would be.
    pub may_sift: bool,
}

impl Tally {
    /// Empties it, for an answer of `count` rows.
    pub fn reset(&mut self, count: usize, deviations: f32) {
        self.shortlist.reset(count);
        self.deviations = deviations;
        self.scored = 0;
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
    sieve: Option<Sieve<'a>>,
}

impl<'a, 't> Scorer<'a, 't> {
    pub fn new(first: &Target<'_>, tally: &'t mut Tally) -> Self {
        let batch = Batch::new(first.index.directory.code_shape());
        Self { tally, round: Round::default(), batch, sieve: None }
    }

    /// Scores all of a segment's candidates, if there are no more than about `most`.
    pub fn score_if_sparse(
        &mut self,
        target: &'a Target<'_>,
        most: usize,
    ) -> Result<Sparse, ReadError> {
        if target.matches > most {
            return Ok(Sparse::TooMany);
        }
        let Tally { rows, scores, .. } = &mut *self.tally;
        rows.clear();
        scores.clear();
        if self.round.attempt(target.list_all(rows))?.is_none() {
            return Ok(Sparse::Deferred);
        }
        if rows.len() / 4 > most {
            // The estimate was far too low.
            return Ok(Sparse::TooMany);
        }
        self.round.attempt(target.gather(rows, &mut self.batch))?;
        if !self.round.is_complete() {
            target.want_centroids();
            return Ok(Sparse::Deferred);
        }
        self.batch.prefetch();
        if self.round.attempt(target.measure_for_rows(rows, scores))?.is_none() {
            return Ok(Sparse::Deferred);
        }
        let furthest = floats::largest(scores);
        self.batch.score(target.query.weights(), scores);
        self.offer_all(target, furthest);
        Ok(Sparse::Scored)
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
        let (mut occupied, mut rest) = (0, band);
        while !rest.is_empty() {
            let length = self.list(target, frontier, rest)?;
            let entries = rest.split_off(..length).expect("they are within the band");
            let Tally { rows, scores, spans, distances, .. } = &mut *self.tally;
            let (ends, matches) = (spans.ends(), spans.matches());
            occupied += matches.iter().filter(|&&count| count > 0).count();
            self.round.attempt(target.gather(rows, &mut self.batch))?;
            if !self.round.is_complete() {
                deferred.extend_from_slice(entries);
                continue;
            }
            let furthest = floats::largest(distances);
            scores.resize(scores.len().max(rows.len() + floats::LANES), 0.0);
            runs::fill(scores, ends, distances);
            self.batch.score(target.query.weights(), &mut scores[..rows.len()]);
            runs::least(scores, ends, distances);
            for ((&entry, &nearest), &count) in entries.iter().zip(&*distances).zip(matches) {
                if nearest.is_finite() {
                    evidence.observe(nearest, frontier.cosine_reached(entry, nearest), count);
                }
            }
            self.offer_all(target, furthest);
        }
        Ok(occupied)
    }

    /// Lists the candidates of the first few of `entries`, but for those that their signs rule out.
    /// Returns how many entries that is.
    fn list(
        &mut self,
        target: &'a Target<'_>,
        frontier: &Frontier,
        entries: &[u32],
    ) -> Result<usize, ReadError> {
        let may_sift = self.tally.may_sift
            && target.index.signs.is_some()
            && self.round.is_complete()
            && self.tally.shortlist.cutoff().radius.is_finite();
        let thinning = target.index.directory.rows() as usize / target.matches.max(1);
        let batch_words = if may_sift { WINDOW_WORDS } else { BATCH_ROWS / 64 * thinning };
        let Tally { spans, distances, .. } = &mut *self.tally;
        let clusters = entries.iter().map(|&entry| target.index.rows_of(frontier.cluster(entry)));
        let length = spans.cover(clusters, batch_words.min(WINDOW_WORDS));
        self.round.attempt(spans.fill(target.candidates))?;
        distances.clear();
        distances.extend(entries[..length].iter().map(|&entry| frontier.distance(entry)));
        if may_sift {
            self.sift(target);
        }
        self.tally.spans.list(&mut self.tally.rows);
        Ok(length)
    }

    /// Rules out by their signs the far rows of the clusters that have many candidates. The nearest
    /// of each stays, as evidence.
    fn sift(&mut self, target: &'a Target<'_>) {
        let directory = &target.index.directory;
        let sieve = self.sieve.get_or_insert_default();
        sieve.reset(directory.sign_dimensions());
        let mut sifted = 0;
        for (span, &distance) in self.tally.spans.each().zip(&self.tally.distances) {
            if span.matches > span.rows / SIFTED_SHARE_DIVISOR {
                target.gather_signs((span.first_word, span.words), (span.place, distance), sieve);
                sifted += span.matches as usize;
            }
        }
        if sifted > 0 {
            let bounds = Bounds::new(target, self.tally, floats::largest(&self.tally.distances));
            let margin = bounds.margin_for(signs::allowed_error(directory));
            let threshold = Threshold { margin, limit: bounds.limit };
            sieve.sift(target.tables(), threshold, &mut self.tally.spans.words);
            RowCounts::add(|counts| &mut counts.sifted, sifted);
        }
    }

    /// Offers the shortlist the rows that have just been scored. `furthest` is the greatest distance
    /// of their centroids.
    fn offer_all(&mut self, target: &Target<'_>, furthest: f32) {
        let mut start = 0;
        while start < self.tally.rows.len() {
            let rest = self.tally.rows.len() - start;
            let size = (2 * self.tally.scored).max(FIRST_OFFER_ROWS);
            let length = if rest < 2 * size { rest } else { size };
            self.offer(target, start..start + length, furthest);
            start += length;
            self.tally.scored += length;
        }
    }

    fn offer(&mut self, target: &Target<'_>, part: Range<usize>, furthest: f32) {
        let Target { segment, index, query, .. } = target;
        let bounds @ Bounds { reach, slack, limit, .. } = Bounds::new(target, self.tally, furthest);
        let (rows, scales) = (&self.tally.rows[part.clone()], &self.batch.scales()[part.clone()]);
        let scores = &mut self.tally.scores[part];
        let (code_uncertainty, query_uncertainty) =
            (reach * index.directory.code_error, reach * query.error);
        // Rounding moves the query off a row that equals it. That row's estimate is then at most
        // `slack`, plus this for each unit of its scale, and it stays whatever else is found.
        let own_margin = 2.0 * query.error * index.directory.worst_code_error.unwrap_or(0.0);
        let margin = bounds.margin_for(index.directory.code_error).max(own_margin);
        floats::add_scaled(scores, scales, -margin);
        select(scores, (f32::NEG_INFINITY, limit), &mut self.tally.places);
        self.tally.shortlist.extend(self.tally.places.iter().map(|&place| {
            let place = place as usize;
            let scale = scales[place];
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
    }
}

/// How low a row's estimate must be for the shortlist to want it.
#[derive(Clone, Copy)]
struct Bounds {
    /// An error of unit length moves an estimate by this much for each unit of distance.
    reach: f32,
    /// The distance for which errors are allowed.
    reserve: f32,
    /// How far rounding may have moved an estimate.
    slack: f32,
    /// The greatest estimate that is wanted, for a code without error.
    limit: f32,
}

impl Bounds {
    /// For rows of `target` whose centroids are no further than `furthest`.
    fn new(Target { index, query, .. }: &Target<'_>, tally: &Tally, furthest: f32) -> Self {
        let reach = index.directory.reach(tally.deviations);
        let cutoff = tally.shortlist.cutoff();
        let (radius, widening) = (cutoff.radius, cutoff.widening());
        let reserve = if radius.is_finite() { radius + query.error } else { 0.0 };
        let largest_terms = query.squared_length + furthest + reserve * reserve;
        let slack = (query.error + NEGLIGIBLE_LENGTH).powi(2) + ROUNDING * largest_terms;
        let limit = radius * (radius + widening * (reach * query.error)) + slack;
        Self { reach, reserve: widening * reserve, slack, limit }
    }

    /// What a row is allowed beyond the limit for each unit of its scale, if its code has this `error`.
    fn margin_for(self, error: f32) -> f32 {
        self.reserve * (self.reach * error)
    }
}
