//! Estimates the distances of rows from their codes, and offers the near ones to the shortlist.

use freshet_format::{ReadError, Round};
use freshet_governor::spend;

use crate::codes::ROUNDING;
use crate::errors::{Errors, Scored};
use crate::kernels::{Batch, floats, select};
use crate::leeway::Leeway;
use crate::plan::{Items, Kind};
use crate::ranking::least;
use crate::refinement::Refiner;
use crate::rerank;
use crate::shortlist::{Cutoff, Entry, Shortlist};
use crate::straight_scan::StraightScan;
use crate::target::Target;
use crate::tiles::{Listed, STRIP_ROWS};
use crate::top_k::TopK;

/// Rows are scored when about this many are gathered: enough for their loads to overlap, and few
/// enough for the work arrays to stay in the fastest cache.
const BATCH_ROWS: usize = 1024;
const MAX_LISTED_ROWS: usize = 4 * BATCH_ROWS;
/// A batch lies in about this many blocks of codes at most, so that it fits a window.
const BATCH_BLOCKS: usize = 32;
const DISK_BATCH_BLOCKS: usize = 8;
/// The first cutoff comes from so many refined rows for each of the answer.
const FIRST_REFINED_PER_ROW: usize = 2;
/// Roughly what a batch takes.
const BATCH_NANOS: u64 = 20_000;

/// What scoring has come to, which is kept while a search waits for blocks.
#[derive(Default)]
pub struct Tally {
    pub shortlist: Shortlist,
    pub leeway: Leeway,
    /// Whether the best rows of each batch are measured at once. A radius from estimates has to allow for
    /// their errors, and lets several times as many rows through a sieve as a measured one.
    pub measures_early: bool,
    batch_blocks: usize,
    straight_scan: StraightScan,
    pub listed: Listed,
    /// One for each of those.
    estimates: Vec<f32>,
    /// Those less what each row's error is allowed, and the places of the low ones.
    lowered: Vec<f32>,
    places: Vec<u32>,
    /// Room for the entries of a segment that has refinements.
    refined: Vec<Entry>,
}

impl Tally {
    /// Empties it, for an answer of `count` rows.
    pub fn reset(&mut self, count: usize, fixed: Option<Cutoff>, leeway: Leeway) {
        self.shortlist.reset(count, fixed);
        self.leeway = leeway;
        self.measures_early = false;
        self.batch_blocks = BATCH_BLOCKS;
        self.straight_scan = StraightScan::default();
    }

    /// Makes the batches fit the smaller windows of codes that come from disk.
    pub fn narrow_batches(&mut self) {
        self.batch_blocks = DISK_BATCH_BLOCKS;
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
            let Tally { listed, estimates, .. } = &mut *self.tally;
            listed.distances[..listed.rows.len()].clone_into(estimates);
            // An estimate is rounded in proportion to its centroid's distance, which may be far greater.
            floats::scale(estimates, 1.0 - ROUNDING);
            self.batch.score(target.query.weights(), estimates);
            self.offer_all(target)?;
            let Tally { straight_scan, shortlist, listed, places, measures_early, .. } =
                &mut *self.tally;
            // The nearest clusters' rows often pass on any data.
            if *measures_early && items.kind == Kind::Strips {
                let passed = if places.is_empty() { 0 } else { shortlist.latest_entries() };
                let strips = target.index.directory.rows().div_ceil(STRIP_ROWS) as usize;
                straight_scan.note_batch(
                    target.matches * length / strips,
                    listed.rows.len(),
                    passed,
                );
            }
        }
        Ok(length)
    }

    /// Adds the first few rows of `items` to the batch, and says how many.
    fn add_rows(&mut self, target: &'a Target<'_>, items: Items<'_>) -> Result<usize, ReadError> {
        let runs =
            target.index.codes.runs(&items.numbers[..items.numbers.len().min(MAX_LISTED_ROWS)]);
        let length = runs.take(self.tally.batch_blocks).map(<[u32]>::len).sum();
        let listed = &mut self.tally.listed;
        listed.rows.extend(&items.numbers[..length]);
        listed.make_room();
        listed.distances[..length].copy_from_slice(&items.distances[..length]);
        self.gather(target, 0).map(|()| length)
    }

    /// The same for strips.
    fn add_strips(&mut self, target: &'a Target<'_>, items: Items<'_>) -> Result<usize, ReadError> {
        let (radius, most_blocks) =
            (self.tally.shortlist.cutoff().radius, self.blocks_ahead + self.tally.batch_blocks);
        let (strips, mut added) = (&items.numbers[..items.numbers.len().min(BATCH_BLOCKS)], 0);
        while added < strips.len()
            && self.tally.listed.rows.len() < BATCH_ROWS
            && self.blocks_ahead < most_blocks
        {
            let start = self.tally.listed.rows.len();
            added +=
                self.tally.listed.add_strips(target, &strips[added..], items.distances, radius)?;
            let Tally { straight_scan, listed, .. } = &mut *self.tally;
            let is_last = straight_scan.drop_far_rows(listed, start, target, self.best)?;
            self.gather(target, start)?;
            if is_last {
                break;
            }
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
        let (errors, rows) = (
            Errors::new(target.index, &target.query, self.tally.leeway),
            self.tally.listed.rows.len(),
        );
        if self.tally.shortlist.cutoff().radius.is_infinite() && rows / 4 > self.best.count {
            // Every row is a contender until there is a cutoff, so the best go first and set one.
            let Tally { estimates, places, .. } = &mut *self.tally;
            let is_refined = target.index.directory.refinements.is_some();
            let count = self.best.count * if is_refined { FIRST_REFINED_PER_ROW } else { 1 };
            least(estimates, count, places);
            self.offer(target, &errors)?;
            let Tally { estimates, places, .. } = &mut *self.tally;
            places.iter().for_each(|&place| estimates[place as usize] = f32::NAN);
        }
        let Tally { shortlist, estimates, lowered, places, .. } = &mut *self.tally;
        let (margin, limit) = errors.quick_test(shortlist.cutoff());
        estimates.clone_into(lowered);
        floats::add_scaled(lowered, self.batch.scales(), -margin);
        select(lowered, (f32::NEG_INFINITY, limit), places);
        self.offer(target, &errors)
    }

    /// Offers it the rows at the tally's places.
    fn offer(&mut self, target: &Target<'_>, errors: &Errors) -> Result<(), ReadError> {
        let Tally { shortlist, listed, places, measures_early, estimates, refined, leeway, .. } =
            &mut *self.tally;
        if places.is_empty() {
            return Ok(());
        }
        let scales = self.batch.scales();
        let centroid_distance = |place: u32| listed.distances[place as usize] * (1.0 - ROUNDING);
        let entry_at = |&place: &u32| {
            let (centroid_distance, place) = (centroid_distance(place), place as usize);
            let (estimate, scale) = (estimates[place], scales[place]);
            errors.entry(
                target.segment,
                listed.rows[place],
                Scored { centroid_distance, estimate, scale },
            )
        };
        if let Some(radius) = shortlist.inner_radius {
            places.retain(|place| !entry_at(place).is_within(radius));
        }
        if let Some(refiner) = Refiner::new(target.index, &target.query, *leeway, target.reader) {
            refined.clear();
            // The quick test that chose these places has wider margins than a row's own.
            let cutoff = shortlist.cutoff();
            places.retain(|place| {
                let entry = Entry { unrefined: Some(centroid_distance(*place)), ..entry_at(place) };
                let is_admitted = cutoff.admits(&entry);
                refined.extend(is_admitted.then_some(entry));
                is_admitted
            });
            refiner.refine_at_hand(refined, places.iter().map(|&place| scales[place as usize]))?;
            shortlist.extend(refined.drain(..));
        } else {
            shortlist.extend(places.iter().map(entry_at));
        }
        if *measures_early {
            let measure = |entries: &[Entry]| {
                rerank::measure_at_hand(entries, target.index, self.best, target.reader)
            };
            *measures_early = shortlist.measure_promising(measure)?;
            shortlist.tighten(Cutoff::of_measured(self.best));
        }
        // Measured distances need no second pass, however many rows nearly tie.
        if !*measures_early {
            shortlist.tighten_by_estimates(target.index.directory.refinements.is_some());
        }
        Ok(())
    }
}
