//! Approximate search of the segments: it tests the rows of its plan, and gives a shortlist.
//!
//! It follows its [plan](crate::plan) whichever codes are in memory, so a cold search has the
//! recall of a warm one. Codes that are missing are asked for a *window* at a time, and let go of once
//! they are scored. So they may be many times the size of memory.
//!
//! Rows are ruled out against the least estimates so far. Among very many rows that are almost equally far,
//! those are only the luckiest, and rule out rows that belong in the answer. That shows once the shortlist
//! is measured, and every row is then [scored again](Probe::again) against the measured distances.

use std::cell::{Cell, LazyCell};

use foldhash::HashMap;
use freshet_format::{ReadError, Reader, Tier};

use crate::leeway::Leeway;
use crate::plan::{Cursor, Plan};
use crate::scorer::{Scorer, Tally};
use crate::shortlist::{Cutoff, Entry};
use crate::target::Target;
use crate::top_k::TopK;

/// The best rows are measured early if there are so many matches for each row of the answer.
const MATCHES_PER_EARLY_ROW: usize = 100;

/// A search of up to this many candidates, in segments of up to this many rows, can afford to be exact.
const FEW_CANDIDATES: usize = 1024;
pub const SMALL_SEGMENT_ROWS: u32 = 4096;

/// A window has about so many blocks of codes, which is 48 MiB. Those that are in memory count too, since
/// the cache may lose them before they are scored.
const WINDOW_BLOCKS: usize = 150;
/// A window that has pinned less than this is kept, with whatever else the search has fetched.
const MAX_KEPT_BYTES: u64 = 16 << 20;
/// From disk a round is quick, so a window ends at this [cost](Reader::missing_cost). It then stays in the
/// processor's cache until it is scored, and the next one gets the same memory.
const DISK_WINDOW_BYTES: u64 = 3 << 19;

/// A thread keeps a search's buffers for the next, unless one has grown beyond so many items.
const MAX_KEPT_ITEMS: usize = 1 << 16;

thread_local! {
    static SPARE: Cell<Option<Box<Progress>>> = const { Cell::new(None) };
}

/// An approximate search, which keeps its place while it waits for codes.
#[derive(Default)]
pub struct Probe {
    progress: Option<Box<Progress>>,
    second_pass: Option<Box<SecondPass>>,
    /// Its candidates are made up, so it must offer none.
    is_trial: bool,
}

struct SecondPass {
    cutoff: Cutoff,
    /// The rows of the first shortlist, as words of a bitmap by segment and number. None may be offered twice.
    tried: HashMap<(u32, u32), u64>,
}

impl SecondPass {
    fn new(cutoff: Cutoff, entries: &[Entry]) -> Self {
        let mut tried = HashMap::default();
        for &Entry { segment, row, .. } in entries {
            *tried.entry((segment, row / 64)).or_default() |= 1 << (row % 64);
        }
        Self { cutoff, tried }
    }

    fn has_tried(&self, &Entry { segment, row, .. }: &Entry) -> bool {
        self.tried.get(&(segment, row / 64)).is_some_and(|word| word >> (row % 64) & 1 == 1)
    }
}

#[derive(Default)]
struct Progress {
    tally: Tally,
    plan: Plan,
    is_planned: bool,
    /// The first item that has not been scored.
    next: Cursor,
    /// The first item whose codes have not been asked for, while those before it are being fetched.
    window_end: Option<Cursor>,
}

/// How far a search has come, if it lacks no block.
pub enum Probed {
    /// The rows that are likely to be nearest: at least as many as were asked for, or all there are.
    /// The others were ruled out on the assumption that the answer lies within `assumed`.
    /// The first `measured` of them have been offered already.
    Shortlist { entries: Vec<Entry>, measured: usize, assumed: Cutoff },
    /// It has let go of a window of codes. Run it again with new targets, since these still hold them.
    WindowOver,
}

impl Probe {
    /// A search that only notes the codes which it lacks.
    pub fn trial() -> Self {
        Self { is_trial: true, ..Self::default() }
    }

    /// A search for the rows that a measured `cutoff` allows, but for those `tried`. It assumes nothing.
    pub fn again(cutoff: Cutoff, tried: &[Entry], reader: &Reader) -> Self {
        if reader.pinned_bytes() > MAX_KEPT_BYTES {
            reader.unpin_all();
        }
        Self { second_pass: Some(SecondPass::new(cutoff, tried).into()), ..Self::default() }
    }

    /// Goes on as far as the blocks in memory allow. Call it again for the same segments and candidates
    /// after [`ReadError::Missing`].
    pub fn run<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        best: &mut TopK,
    ) -> Result<Probed, ReadError> {
        if targets.is_empty() {
            return Ok(Probed::Shortlist {
                entries: Vec::new(),
                measured: 0,
                assumed: Cutoff::NONE,
            });
        }
        let leeway = leeway_for(targets, best);
        let fixed = self.second_pass.as_ref().map(|pass| pass.cutoff);
        let progress = self.progress.get_or_insert_with(|| {
            let mut progress = SPARE.take().unwrap_or_default();
            progress.tally.reset(best.count, fixed, leeway);
            progress.tally.shortlist.inner_radius = best.inner_radius();
            if best.is_shared() {
                progress.tally.shortlist.tighten(Cutoff::of_measured(best));
            }
            (progress.is_planned, progress.next) = (false, Cursor::default());
            progress.window_end = None;
            progress
        });
        if !progress.score(targets, best, !self.is_trial && fixed.is_none())? {
            return Ok(Probed::WindowOver);
        }
        let shortlist = &mut progress.tally.shortlist;
        let (mut entries, mut assumed) = (shortlist.finish(), shortlist.cutoff());
        let measured = shortlist.measured.len();
        if let Some(pass) = &self.second_pass {
            entries.retain(|it| !pass.has_tried(it));
            assumed = Cutoff::NONE;
        }
        let is_small =
            |it: &Progress| it.tally.capacity().max(it.plan.capacity()) <= MAX_KEPT_ITEMS;
        SPARE.set(self.progress.take().filter(|progress| is_small(progress)));
        Ok(Probed::Shortlist { entries, measured, assumed })
    }
}

impl Progress {
    /// Scores the rest of the plan. False if it has stopped to let go of a window.
    fn score<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        best: &mut TopK,
        may_measure: bool,
    ) -> Result<bool, ReadError> {
        let (reader, count) = (targets[0].reader, best.count);
        let mut scorer = Scorer::new(&targets[0], &mut self.tally, best);
        let slowest = LazyCell::new(|| targets.iter().map(|it| it.index.code_tier(reader)).max());
        let is_from_disk = || *slowest == Some(Tier::Disk);
        if !self.is_planned {
            if targets.iter().any(Target::lacks_bulk) && is_from_disk() {
                scorer.tally.narrow_batches();
            }
            scorer.tally.listed.reset();
            self.is_planned = scorer.round.attempt(self.plan.make(targets, scorer.best))?.is_some();
            scorer.tally.measures_early = may_measure
                && estimated_matches(targets) / MATCHES_PER_EARLY_ROW >= count
                && targets.iter().all(|target| target.index.has_rows_at_hand(reader));
        }
        let mut cursor = self.next;
        while let Some(items) = self.plan.items_at(cursor) {
            let is_past_window = self.window_end.is_some_and(|end| cursor >= end);
            if !scorer.round.is_complete() {
                let is_full = scorer.blocks_ahead >= WINDOW_BLOCKS
                    || is_from_disk() && reader.missing_cost() >= DISK_WINDOW_BYTES;
                if is_past_window || is_full {
                    break;
                }
            } else if is_past_window {
                self.window_end = None;
                let most_bytes = if is_from_disk() { DISK_WINDOW_BYTES } else { MAX_KEPT_BYTES };
                if reader.pinned_bytes() > most_bytes {
                    reader.unpin_all();
                    return Ok(false);
                }
            }
            cursor = self.plan.after(cursor, scorer.score(&targets[items.target], items)?);
            if scorer.round.is_complete() {
                self.next = cursor;
            }
        }
        if self.is_planned {
            self.window_end.get_or_insert(cursor);
        }
        scorer.round.finish().map(|()| true)
    }
}

/// What a search of these `targets` allows their codes.
pub fn leeway_for(targets: &[Target<'_>], best: &TopK) -> Leeway {
    let is_small = targets.iter().all(|it| it.index.directory.rows() <= SMALL_SEGMENT_ROWS)
        && estimated_matches(targets) <= FEW_CANDIDATES;
    if is_small { best.leeway.max(Leeway::Ample) } else { best.leeway }
}

fn estimated_matches(targets: &[Target<'_>]) -> usize {
    targets.iter().map(|target| target.matches).sum()
}
