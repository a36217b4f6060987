//! Estimates the distances of rows from their codes, and offers the near ones to the shortlist.

use freshet_format::{ReadError, Round};
use freshet_governor::spend;

use crate::codes::{NEGLIGIBLE_LENGTH, ROUNDING};
use crate::kernels::{Batch, floats, select};
use crate::plan::{Items, Kind};
use crate::ranking::least;
use crate::rerank;
use crate::shortlist::{Cutoff, Entry, Shortlist};
use crate::target::Target;
use crate::tiles::Listed;
use crate::top_k::TopK;

/// Rows are scored when about this many are gathered: enough for their loads to overlap, and few
/// enough for the work arrays to stay in the fastest cache.
const BATCH_ROWS: usize = 1024;
const MAX_LISTED_ROWS: usize = 4 * BATCH_ROWS;
/// A batch lies in about this many blocks of codes at most, so that it fits a window.
const BATCH_BLOCKS: usize = 32;
/// Roughly what a batch takes.
const BATCH_NANOS: u64 = 20_000;
/// Covers the part of an entry's slack that grows with its estimate, and the quick test's own rounding.
const LEEWAY: f32 = 1.0 + 4.0 * ROUNDING;

/// What scoring has come to, which is kept while a search waits for blocks.
#[derive(Default)]
pub struct Tally {
    pub shortlist: Shortlist,
    /// By how many deviations an estimate may exceed the answer's and still be shortlisted.
    pub deviations: f32,
    /// Whether the best rows of each batch are measured at once. A radius from estimates has to allow for
    /// their errors, and lets several times as many rows through a sieve as a measured one.
    pub measures_early: bool,
    /// Scoring adds to their distances, which makes those their estimates.
    pub listed: Listed,
    /// Those less what each row's error is allowed, and the places of the low ones.
    lowered: Vec<f32>,
    places: Vec<u32>,
}

impl Tally {
    /// Empties it, for an answer of `count` rows.
    pub fn reset(&mut self, count: usize, fixed: Option<Cutoff>, deviations: f32) {
        self.shortlist.reset(count, fixed);
        self.deviations = deviations;
        self.measures_early = false;
    }

    /// How many items its largest buffer has room for.
    pub fn capacity(&self) -> usize {
        self.listed.rows.capacity().max(self.shortlist.capacity())
    }
}

/// Scores the rows of one search in one round. Once a block is missing it scores no more, and only
/// notes what it needs.
pub struct Scorer<'a, 't> {
    pub tally: &'t mut Tally,
    pub best: &'t mut TopK,
    pub round: Round,
    /// How many blocks of codes it has come to since one was missing, and the last one's segment and number.
    pub blocks_ahead: usize,
    last_block: Option<(u32, usize)>,
    batch: Batch<'a>,
}

impl<'a, 't> Scorer<'a, 't> {
    pub fn new(first: &Target<'_>, tally: &'t mut Tally, best: &'t mut TopK) -> Self {
        let batch = Batch::new(first.index.directory.code_shape());
        Self { tally, best, round: Round::default(), blocks_ahead: 0, last_block: None, batch }
    }

    /// Scores one batch from the start of `items`, and says how many of them it had.
    pub fn score(&mut self, target: &'a Target<'_>, items: Items<'_>) -> Result<usize, ReadError> {
        spend(BATCH_NANOS);
        self.batch.reset(target.index.directory.code_shape());
        self.tally.listed.rows.clear();
        if self.round.is_complete() {
            self.blocks_ahead = 0;
        }
        let length = match items.kind {
            Kind::NearestRows | Kind::Rows => self.add_rows(target, items)?,
            Kind::Strips => self.add_strips(target, items)?,
        };
        if self.round.is_complete() {
            let Listed { rows, distances, .. } = &mut self.tally.listed;
            let scores = &mut distances[..rows.len()];
            // An estimate is rounded in proportion to its centroid's distance, which may be far greater.
            floats::scale(scores, 1.0 - ROUNDING);
            self.batch.score(target.query.weights(), scores);
            self.offer_all(target)?;
        }
        Ok(length)
    }

    /// Adds the first few rows of `items` to the batch, and says how many.
    fn add_rows(&mut self, target: &'a Target<'_>, items: Items<'_>) -> Result<usize, ReadError> {
        let runs =
            target.index.codes.runs(&items.numbers[..items.numbers.len().min(MAX_LISTED_ROWS)]);
        let length = runs.take(BATCH_BLOCKS).map(<[u32]>::len).sum();
        let listed = &mut self.tally.listed;
        listed.rows.extend(&items.numbers[..length]);
        listed.make_room();
        listed.distances[..length].copy_from_slice(&items.distances[..length]);
        self.gather(target, 0).map(|()| length)
    }

    /// The same for strips.
    fn add_strips(&mut self, target: &'a Target<'_>, items: Items<'_>) -> Result<usize, ReadError> {
        let (radius, most_blocks) =
            (self.tally.shortlist.cutoff().radius, self.blocks_ahead + BATCH_BLOCKS);
        let (strips, mut added) = (&items.numbers[..items.numbers.len().min(BATCH_BLOCKS)], 0);
        while added < strips.len()
            && self.tally.listed.rows.len() < BATCH_ROWS
            && self.blocks_ahead < most_blocks
        {
            let start = self.tally.listed.rows.len();
            added +=
                self.tally.listed.add_strips(target, &strips[added..], items.distances, radius)?;
            self.gather(target, start)?;
        }
        Ok(added)
    }

    /// Finds the codes of the listed rows from `start` on.
    fn gather(&mut self, target: &'a Target<'_>, start: usize) -> Result<(), ReadError> {
        let rows = &self.tally.listed.rows[start..];
        for run in target.index.codes.runs(rows) {
            self.round.attempt(target.gather(run, &mut self.batch))?;
            let block = (target.segment, target.index.codes.block_number(run[0]));
            self.blocks_ahead += usize::from(self.last_block.replace(block) != Some(block));
        }
        Ok(())
    }

    /// Offers the shortlist the rows that have just been scored.
    fn offer_all(&mut self, target: &Target<'_>) -> Result<(), ReadError> {
        let (errors, rows) =
            (Errors::new(target, self.tally.deviations), self.tally.listed.rows.len());
        if self.tally.shortlist.cutoff().radius.is_infinite() && rows / 4 > self.best.count {
            // Every row is a contender until there is a cutoff, so the best go first and set one.
            let Tally { listed, places, .. } = &mut *self.tally;
            least(&listed.distances[..rows], self.best.count, places);
            self.offer(target, &errors)?;
            let Tally { listed, places, .. } = &mut *self.tally;
            places.iter().for_each(|&place| listed.distances[place as usize] = f32::NAN);
        }
        let Tally { shortlist, listed, lowered, places, .. } = &mut *self.tally;
        let (margin, limit) = errors.quick_test(shortlist.cutoff());
        listed.distances[..rows].clone_into(lowered);
        floats::add_scaled(lowered, self.batch.scales(), -margin);
        select(lowered, (f32::NEG_INFINITY, limit), places);
        self.offer(target, &errors)
    }

    /// Offers it the rows at the tally's places.
    fn offer(&mut self, target: &Target<'_>, errors: &Errors) -> Result<(), ReadError> {
        let Tally { shortlist, listed, places, measures_early, .. } = &mut *self.tally;
        if places.is_empty() {
            return Ok(());
        }
        let scales = self.batch.scales();
        shortlist.extend(places.iter().map(|&place| {
            let (place, segment) = (place as usize, target.segment);
            errors.entry(segment, listed.rows[place], listed.distances[place], scales[place])
        }));
        if *measures_early {
            let measure = |entries: &[Entry]| {
                rerank::measure_at_hand(entries, target.index, self.best, target.reader)
            };
            *measures_early = shortlist.measure_promising(measure)?;
            shortlist.tighten(Cutoff::of_measured(self.best));
        }
        // Measured distances need no second pass, however many rows nearly tie.
        if !*measures_early {
            shortlist.tighten_by_estimates();
        }
        Ok(())
    }
}

/// How far the estimates of one target may be off.
struct Errors {
    /// The uncertainty that comes from a code, for each unit of its scale, and that from the query.
    of_code: f32,
    of_query: f32,
    least_slack: f32,
    /// Rounding moves the query off a row that equals it. That row's estimate is then at most
    /// its slack, plus this for each unit of its scale, and it stays whatever else is found.
    own_margin: f32,
}

impl Errors {
    fn new(Target { index, query, .. }: &Target<'_>, deviations: f32) -> Self {
        let reach = index.directory.reach(deviations);
        Self {
            of_code: reach * index.directory.code_error,
            of_query: reach * query.error,
            least_slack: (query.error + NEGLIGIBLE_LENGTH).powi(2)
                + ROUNDING * query.squared_length,
            own_margin: 2.0 * query.error * index.directory.worst_code_error.unwrap_or(0.0),
        }
    }

    /// An entry must not depend on the cutoff, since it decides its row's [standing](crate::standing).
    fn entry(&self, segment: u32, row: u32, estimate: f32, scale: f32) -> Entry {
        let slack = self.least_slack + ROUNDING * estimate.max(0.0);
        let may_be_own = estimate <= slack + self.own_margin * scale;
        let slack = if may_be_own { slack.max(estimate) } else { slack };
        Entry { segment, row, estimate, uncertainty: self.of_code * scale + self.of_query, slack }
    }

    /// A margin for each unit of scale, and a limit that no estimate which `cutoff` admits exceeds by more.
    fn quick_test(&self, cutoff: Cutoff) -> (f32, f32) {
        if !cutoff.radius.is_finite() {
            return (0.0, f32::INFINITY);
        }
        let reserve = cutoff.widening() * cutoff.radius;
        let limit = cutoff.radius.powi(2) + reserve * self.of_query + self.least_slack;
        (LEEWAY * (reserve * self.of_code).max(self.own_margin), LEEWAY * limit)
    }
}
