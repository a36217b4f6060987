//! Estimates the distances of rows from their codes, and offers the near ones to the shortlist.

use std::ops::Range;

use freshet_format::{ReadError, Round};
use freshet_governor::spend;

use crate::candidates::WINDOW_WORDS;
use crate::codes::NEGLIGIBLE_LENGTH;
use crate::kernels::sieve::{Sieve, Threshold};
use crate::kernels::{Batch, floats, runs, select};
use crate::plan::{Items, Kind};
use crate::shortlist::{Cutoff, Entry, ROUNDING, Shortlist};
use crate::spans::Spans;
use crate::target::Target;
use crate::{RowCounts, signs};

/// Rows are scored when about this many are gathered: enough for their loads to overlap, and few
/// enough for the work arrays to stay in the fastest cache.
const BATCH_ROWS: usize = 1024;
/// A batch of listed rows lies in at most this many blocks of codes, so that it fits a window.
const BATCH_BLOCKS: usize = 32;
/// Roughly what a batch takes.
const BATCH_NANOS: u64 = 20_000;
/// A cluster is sifted if one of its rows in this many matches. Otherwise their codes are fewer
/// lines of memory than its signs.
const SIFTED_SHARE_DIVISOR: u32 = 5;
/// With this much widening, signs are allowed as many deviations as codes are.
const MIN_SIGN_WIDENING: f32 = 2.0;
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
}

impl Tally {
    /// Empties it, for an answer of `count` rows.
    pub fn reset(&mut self, count: usize, fixed: Option<Cutoff>, deviations: f32) {
        self.shortlist.reset(count, fixed);
        self.deviations = deviations;
        self.scored = 0;
    }

    /// How many items its largest buffer has room for.
    pub fn capacity(&self) -> usize {
        self.rows.capacity().max(self.shortlist.capacity())
    }
}

/// Scores the rows of one search in one round. Once a block is missing it scores no more, and only
/// notes what it needs, so rows are scored in the same order whatever is in memory.
pub struct Scorer<'a, 't> {
    pub tally: &'t mut Tally,
    pub round: Round,
    /// How many blocks of codes it has come to since one was missing, and the last one's segment and number.
    pub blocks_ahead: usize,
    last_block: Option<(u32, usize)>,
    batch: Batch<'a>,
    sieve: Option<Sieve<'a>>,
}

impl<'a, 't> Scorer<'a, 't> {
    pub fn new(first: &Target<'_>, tally: &'t mut Tally) -> Self {
        let batch = Batch::new(first.index.directory.code_shape());
        Self {
            tally,
            round: Round::default(),
            blocks_ahead: 0,
            last_block: None,
            batch,
            sieve: None,
        }
    }

    /// Scores one batch from the start of `items`, and says how many of them it had.
    pub fn score(&mut self, target: &'a Target<'_>, items: Items<'_>) -> Result<usize, ReadError> {
        spend(BATCH_NANOS);
        let length = match items.kind {
            Kind::Rows => self.list_rows(target, items.numbers),
            Kind::NearestClusters | Kind::OtherClusters => self.list_clusters(target, items)?,
        };
        let Tally { rows, scores, spans, .. } = &mut *self.tally;
        self.round.attempt(target.gather(rows, &mut self.batch))?;
        if !self.round.is_complete() {
            for run in target.index.codes.runs(rows) {
                let block = (target.segment, target.index.codes.block_number(run[0]));
                self.blocks_ahead += usize::from(self.last_block.replace(block) != Some(block));
            }
            return Ok(length);
        }
        let distances = &items.distances[..length];
        scores.resize(scores.len().max(rows.len() + floats::LANES), 0.0);
        if items.kind == Kind::Rows {
            self.batch.prefetch();
            scores[..length].copy_from_slice(distances);
        } else {
            runs::fill(scores, spans.ends(), distances);
        }
        self.batch.score(target.query.weights(), &mut scores[..rows.len()]);
        self.offer_all(target, floats::largest(distances));
        Ok(length)
    }

    /// Lists the first few of `rows`, and says how many.
    fn list_rows(&mut self, target: &Target<'_>, rows: &[u32]) -> usize {
        let runs = target.index.codes.runs(&rows[..rows.len().min(BATCH_ROWS)]);
        let length = runs.take(BATCH_BLOCKS).map(<[u32]>::len).sum();
        rows[..length].clone_into(&mut self.tally.rows);
        length
    }

    /// Lists the candidates of the first few of some clusters, but for those that their signs rule out.
    /// Returns how many clusters that is.
    fn list_clusters(
        &mut self,
        target: &'a Target<'_>,
        Items { kind, numbers, distances, .. }: Items<'_>,
    ) -> Result<usize, ReadError> {
        let may_sift = kind == Kind::OtherClusters
            && target.index.signs.is_some()
            && self.tally.shortlist.cutoff().radius.is_finite();
        let thinning = target.index.directory.rows() as usize / target.matches.max(1);
        let batch_words = if may_sift { WINDOW_WORDS } else { BATCH_ROWS / 64 * thinning };
        let clusters = numbers.iter().map(|&cluster| target.index.rows_of(cluster));
        let length = self.tally.spans.cover(clusters, batch_words.min(WINDOW_WORDS));
        self.round.attempt(self.tally.spans.fill(target.candidates))?;
        if may_sift && self.round.is_complete() {
            self.sift(target, &distances[..length]);
        }
        self.tally.spans.list(&mut self.tally.rows);
        Ok(length)
    }

    /// Rules out by their signs the far rows of the clusters that have many candidates.
    fn sift(&mut self, target: &'a Target<'_>, distances: &[f32]) {
        let directory = &target.index.directory;
        let sieve = self.sieve.get_or_insert_default();
        sieve.reset(directory.sign_dimensions());
        let mut sifted = 0;
        for (span, &distance) in self.tally.spans.each().zip(distances) {
            if span.matches > span.rows / SIFTED_SHARE_DIVISOR {
                target.gather_signs((span.first_word, span.words), (span.place, distance), sieve);
                sifted += span.matches as usize;
            }
        }
        if sifted > 0 {
            let bounds = Bounds::new(target, self.tally, floats::largest(distances));
            // The allowance counts on the widening that an answer's first row brings. A first row that
            // is far nearer than the others brings none.
            let lacking = (MIN_SIGN_WIDENING / self.tally.shortlist.cutoff().widening()).max(1.0);
            let margin = bounds.margin_for(lacking * signs::allowed_error(directory));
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
