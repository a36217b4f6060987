//! The rows whose estimates are good enough for their full vectors to be read.
//!
//! A code's error points in a random direction, so an estimate is off by a normally distributed
//! amount whose deviation is known. A row stays while it is within a few deviations of the answer's
//! last row, or within more of its first: when the answer is one row, or copies of one, a single
//! unlucky estimate would lose all of it.

use crate::top_k::TopK;

/// How many times its uncertainty an estimate is raised by before it may push other rows out. The
/// least of many uncertain estimates is far too low, and must not displace a row with a good one.
const CAUTION: f32 = 1.0;
/// The same, when judging how far the answer's last row probably is.
const LIKELY_CAUTION: f32 = 0.5;

/// How many times its uncertainty a row is allowed against the answer's first row, when that row's
/// distance is measured, and when it is the least of many estimates and so probably too low.
const MEASURED_FIRST_UNCERTAINTIES: f32 = 1.7;
const ESTIMATED_FIRST_UNCERTAINTIES: f32 = 2.0;
// Otherwise the shortlist would have dropped rows that re-ranking still wants.
const _: () = assert!(MEASURED_FIRST_UNCERTAINTIES <= ESTIMATED_FIRST_UNCERTAINTIES);

/// Fewer entries than this are not worth pruning before the end.
const MIN_PRUNED_ENTRIES: usize = 2048;

/// The relative error of an estimate's `f32` arithmetic, with room to spare.
pub const ROUNDING: f32 = 4e-6;

/// A row with its estimated distance.
#[derive(Clone, Copy)]
pub struct Entry {
    pub segment: u32,
    pub row: u32,
    pub estimate: f32,
    /// How far the estimate may be off, for each unit of the true distance.
    pub uncertainty: f32,
    /// How far it may be off besides, through rounding.
    pub slack: f32,
}

impl Entry {
    /// The bits of its estimate, raised by so many `uncertainties`.
    fn raised(&self, uncertainties: f32) -> u32 {
        let estimate = self.estimate.max(f32::MIN_POSITIVE);
        (estimate + self.slack + uncertainties * self.uncertainty * estimate.sqrt()).to_bits()
    }

    /// A key that orders entries by their estimates.
    fn order(&self) -> u32 {
        self.estimate.max(f32::MIN_POSITIVE).to_bits()
    }
}

/// How near a row must be to stay in the shortlist.
#[derive(Clone, Copy)]
pub struct Cutoff {
    /// The distance of the answer's last row, and that of its first.
    pub radius: f32,
    nearest_radius: f32,
    first_uncertainties: f32,
}

impl Cutoff {
    /// The cutoff that the rows measured so far allow.
    pub fn of_measured(best: &TopK) -> Self {
        let (radius, nearest_radius) = (best.radius(), best.nearest_radius());
        Self { radius, nearest_radius, first_uncertainties: MEASURED_FIRST_UNCERTAINTIES }
    }

    fn of_estimates(radius: f32, nearest_radius: f32) -> Self {
        Self { radius, nearest_radius, first_uncertainties: ESTIMATED_FIRST_UNCERTAINTIES }
    }

    pub fn admits(self, entry: &Entry) -> bool {
        let Self { radius, nearest_radius, first_uncertainties } = self;
        let last = radius * (radius + entry.uncertainty);
        let first = nearest_radius * (nearest_radius + first_uncertainties * entry.uncertainty);
        let estimate = entry.estimate - entry.slack;
        radius.is_infinite() | (estimate <= last) | (estimate <= first)
    }

    /// Every entry that it admits is within this many times its uncertainty of `radius`.
    pub fn widening(self) -> f32 {
        (self.first_uncertainties * self.nearest_radius / self.radius).max(1.0)
    }
}

/// Collects entries as clusters are probed. However many cannot be told apart, it keeps them all.
pub struct Shortlist {
    count: usize,
    /// The bits of the least `count` cautious estimates, which order as the estimates do.
    least: Vec<u32>,
    cutoff: Cutoff,
    entries: Vec<Entry>,
    /// When there are this many entries, those that the cutoff has since passed are dropped.
    prune_at: usize,
}

impl Shortlist {
    pub fn new(count: usize) -> Self {
        let (least, entries) = (Vec::with_capacity(128), Vec::with_capacity(256));
        let cutoff = Cutoff::of_estimates(f32::INFINITY, f32::INFINITY);
        Self { count, least, cutoff, entries, prune_at: MIN_PRUNED_ENTRIES }
    }

    pub fn cutoff(&self) -> Cutoff {
        self.cutoff
    }

    /// The estimate of the answer's last row, or infinity if there are too few rows.
    pub fn last_estimate(&mut self) -> f32 {
        keep_admitted(&mut self.entries, 0, self.cutoff);
        if self.entries.len() < self.count {
            return f32::INFINITY;
        }
        let (_, last, _) = self.entries.select_nth_unstable_by_key(self.count - 1, Entry::order);
        f32::from_bits(last.order())
    }

    /// How far the answer's last row probably is, or infinity if there are too few rows.
    pub fn likely_radius(&self) -> f32 {
        let mut raised = Vec::from_iter(self.entries.iter().map(|it| it.raised(LIKELY_CAUTION)));
        if raised.len() < self.count {
            return f32::INFINITY;
        }
        radius_of(*raised.select_nth_unstable(self.count - 1).1)
    }

    /// Takes a batch of entries. Whether each stays is unpredictable, so no branch depends on it.
    pub fn extend(&mut self, entries: impl Iterator<Item = Entry>) {
        let start = self.entries.len();
        self.entries.extend(entries);
        keep_admitted(&mut self.entries, start, self.cutoff);
        self.least.extend(self.entries[start..].iter().map(|entry| entry.raised(CAUTION)));
        if self.entries.len() > start && self.least.len() >= self.count {
            let (nearer, &mut last, _) = self.least.select_nth_unstable(self.count - 1);
            let first = nearer.iter().copied().fold(last, u32::min);
            self.least.truncate(self.count);
            self.cutoff = Cutoff::of_estimates(radius_of(last), radius_of(first));
        }
        if self.entries.len() >= self.prune_at {
            keep_admitted(&mut self.entries, 0, self.cutoff);
            self.prune_at = MIN_PRUNED_ENTRIES.max(2 * self.entries.len());
        }
    }

    /// The entries, best first.
    pub fn finish(mut self) -> Vec<Entry> {
        keep_admitted(&mut self.entries, 0, self.cutoff);
        self.entries.sort_unstable_by_key(Entry::order);
        self.entries
    }
}

fn radius_of(estimate_bits: u32) -> f32 {
    f32::from_bits(estimate_bits).sqrt() * (1.0 + ROUNDING)
}

/// Drops those of `entries` from `start` on that `cutoff` does not admit.
fn keep_admitted(entries: &mut Vec<Entry>, start: usize, cutoff: Cutoff) {
    let mut kept = start;
    for place in start..entries.len() {
        let entry = entries[place];
        entries[kept] = entry;
        kept += usize::from(cutoff.admits(&entry));
    }
    entries.truncate(kept);
}
