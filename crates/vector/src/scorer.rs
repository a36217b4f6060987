//! Estimates the distances of rows from their codes, and offers the near ones to the shortlist.

use std::mem::replace;
use std::ops::Range;

use freshet_format::{ReadError, Round};

use crate::codes::NEGLIGIBLE_LENGTH;
use crate::frontier::Frontier;
use crate::kernels::{Batch, floats, list_scattered_bits, runs, select};
use crate::shortlist::{Entry, ROUNDING, Shortlist};
use crate::stopping::Evidence;
use crate::target::Target;

/// Rows are scored when about this many are gathered: enough for their loads to overlap, and few
/// enough for the work arrays to stay in the fastest cache.
const BATCH_ROWS: usize = 1024;
/// Under a thin filter, a batch covers no more words of rows than this.
const MAX_BATCH_WORDS: usize = 512;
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
    /// The candidates of some clusters as bits, and for each word its first row.
    words: Vec<u64>,
    first_rows: Vec<u32>,
    /// For each of those clusters, where its words end, and then where its rows do.
    ends: Vec<u32>,
    /// For each, its centroid's distance and then its least estimate.
    distances: Vec<f32>,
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
        let (rows, matches) = (target.index.directory.rows() as usize, target.matches.max(1));
        let batch_words = (BATCH_ROWS / 64 * rows / matches).min(MAX_BATCH_WORDS);
        let (mut occupied, mut rest) = (0, band);
        while !rest.is_empty() {
            let length = self.list(target, frontier, rest, batch_words)?;
            let entries = rest.split_off(..length).expect("they are within the band");
            let Tally { rows, scores, ends, distances, .. } = &mut *self.tally;
            let counts = || ends.iter().scan(0, |start, &end| Some(end - replace(start, end)));
            occupied += counts().filter(|&count| count > 0).count();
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
            for ((&entry, &nearest), count) in entries.iter().zip(&*distances).zip(counts()) {
                if nearest.is_finite() {
                    evidence.observe(nearest, frontier.cosine_reached(entry, nearest), count);
                }
            }
            self.offer_all(target, furthest);
        }
        Ok(occupied)
    }

    /// Lists the candidates of the first few of `entries`, which cover about `batch_words` words of
    /// rows. Returns how many entries that is.
    fn list(
        &mut self,
        target: &Target<'_>,
        frontier: &Frontier,
        entries: &[u32],
        batch_words: usize,
    ) -> Result<usize, ReadError> {
        let Tally { rows, words, first_rows, ends, distances, .. } = &mut *self.tally;
        rows.clear();
        ends.clear();
        distances.clear();
        let mut used = 0;
        for &entry in entries {
            let Range { start, end } = frontier.rows(entry);
            let (first_word, last_word) = (start / 64, (end - 1) / 64);
            let own = used..used + (last_word - first_word) as usize + 1;
            if words.len() <= own.end {
                words.resize(2 * own.end, 0);
                first_rows.resize(2 * own.end, 0);
            }
            let filled = target.candidates.fill(first_word as usize, &mut words[own.clone()]);
            if self.round.attempt(filled)?.is_none() {
                words[own.clone()].fill(0);
            }
            words[own.start] &= u64::MAX << (start % 64);
            words[own.end - 1] &= u64::MAX >> (end.wrapping_neg() % 64);
            for (first_row, word) in first_rows[own.clone()].iter_mut().zip(first_word..) {
                *first_row = word * 64;
            }
            used = own.end;
            ends.push(used as u32);
            distances.push(frontier.distance(entry));
            if used >= batch_words {
                break;
            }
        }
        list_scattered_bits(&words[..used], &mut first_rows[..used], rows);
        first_rows[used] = rows.len() as u32;
        ends.iter_mut().for_each(|end| *end = first_rows[*end as usize]);
        Ok(ends.len())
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
        let (rows, scales) = (&self.tally.rows[part.clone()], &self.batch.scales()[part.clone()]);
        let scores = &mut self.tally.scores[part];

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
        let largest_terms = query.squared_length + furthest + reserve * reserve;
        let slack = (query.error + NEGLIGIBLE_LENGTH).powi(2) + ROUNDING * largest_terms;
        floats::add_scaled(scores, scales, -margin);
        let limit = radius * (radius + widening * query_uncertainty) + slack;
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
