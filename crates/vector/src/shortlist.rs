//! The rows whose estimates are good enough for their full vectors to be read.
//!
//! A code's error points in a random direction, so an estimate is off by a normally distributed
//! amount whose deviation is known. A row stays while it is within a few deviations of the answer's
//! last row, or within more of its first: when the answer is one row, or copies of one, a single
//! unlucky estimate would lose all of it.

use freshet_format::ReadError;
use freshet_governor::{hold, release};

use crate::codes::ROUNDING;
use crate::ranking::least;
use crate::top_k::TopK;

/// How many times its uncertainty an estimate is raised by before it may push other rows out. The
/// least of many uncertain estimates is far too low, and must not displace a row with a good one.
const CAUTION: f32 = 1.2;
/// Refined estimates need less to place the answer's last row, since fewer lie near enough to be lucky.
const REFINED_CAUTION: f32 = 0.65;

/// How many times its uncertainty a row is allowed against the answer's first row, when that row's
/// distance is measured, and when it is the least of many estimates and so probably too low.
const MEASURED_FIRST_UNCERTAINTIES: f32 = 1.4;
const ESTIMATED_FIRST_UNCERTAINTIES: f32 = 1.6;
// Otherwise the shortlist would have dropped rows that re-ranking still wants.
const _: () = assert!(MEASURED_FIRST_UNCERTAINTIES <= ESTIMATED_FIRST_UNCERTAINTIES);

/// Fewer entries than this are not worth pruning before the end.
const MIN_PRUNED_ENTRIES: usize = 2048;

/// After this many of the best entries, the rest can hardly tighten the bound. They are left as they are
/// stored, so that measuring very many costs little more than a scan.
const MIN_RANKED_ENTRIES: usize = 1024;
const RANKED_ENTRIES_PER_ROW: usize = 8;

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
    /// Its centroid's distance, if it has a [refinement](crate::refinement) that has yet to be applied.
    pub unrefined: Option<f32>,
}

impl Entry {
    /// Its estimate, raised by so many times its uncertainty.
    fn raised(&self, caution: f32) -> f32 {
        let estimate = self.estimate.max(f32::MIN_POSITIVE);
        estimate + self.slack + caution * self.uncertainty * estimate.sqrt()
    }

    /// Whether it is surely nearer than `radius`, given the uncertainty of a page.
    pub fn is_within(&self, radius: f32) -> bool {
        radius > self.uncertainty
            && self.estimate + self.slack < radius * (radius - self.uncertainty)
    }

    /// Whether it is very likely further than `inner_radius`, and has an estimate under `limit`.
    fn is_promising(&self, inner_radius: Option<f32>, limit: f32) -> bool {
        let is_beyond = |radius| self.estimate - self.slack > radius * (radius + self.uncertainty);
        self.estimate < limit && inner_radius.is_none_or(is_beyond)
    }

    /// A key that orders entries by their estimates.
    fn order(&self) -> u32 {
        self.estimate.max(f32::MIN_POSITIVE).to_bits()
    }
}

/// How many times their uncertainty estimates are raised by, for a [likely](Cutoff::likely) cutoff.
/// One that is too low costs another round of reads, and one that is too high needless rows.
#[derive(Clone, Copy)]
pub struct Forecast {
    refined: f32,
    unrefined: f32,
}

impl Forecast {
    /// Too low in about one search of three (journal/beyond-memory.md).
    pub const FOR_DISK: Self = Self { refined: 0.05, unrefined: 0.1 };
    /// Too low in one or two of a hundred (journal/refinements.md).
    pub const FOR_BUCKET: Self = Self { refined: 0.4, unrefined: 0.8 };
}

/// How near a row must be to stay in the shortlist.
#[derive(Clone, Copy, Default)]
pub struct Cutoff {
    /// The distance of the answer's last row, and that of its first.
    pub radius: f32,
    nearest_radius: f32,
    first_uncertainties: f32,
}

impl Cutoff {
    /// It admits every row.
    pub const NONE: Self = Self::of_estimates(f32::INFINITY, f32::INFINITY);

    /// The cutoff that the rows measured so far allow.
    pub fn of_measured(best: &TopK) -> Self {
        let (radius, nearest_radius) = (best.radius(), best.nearest_radius());
        Self { radius, nearest_radius, first_uncertainties: MEASURED_FIRST_UNCERTAINTIES }
    }

    /// The cutoff that measuring will probably come to, for an answer of `count` rows from these `entries`.
    pub fn likely(entries: &[Entry], count: usize, forecast: Forecast) -> Self {
        let Forecast { refined, unrefined } = forecast;
        let caution = |it: &Entry| if it.unrefined.is_some() { unrefined } else { refined };
        let mut raised = Vec::from_iter(entries.iter().map(|it| it.raised(caution(it))));
        if raised.len() < count {
            return Self::NONE;
        }
        let (nearer, &mut last, _) = raised.select_nth_unstable_by(count - 1, f32::total_cmp);
        let nearest_radius = radius_of(nearer.iter().copied().fold(last, f32::min));
        Self {
            radius: radius_of(last),
            nearest_radius,
            first_uncertainties: MEASURED_FIRST_UNCERTAINTIES,
        }
    }

    const fn of_estimates(radius: f32, nearest_radius: f32) -> Self {
        Self { radius, nearest_radius, first_uncertainties: ESTIMATED_FIRST_UNCERTAINTIES }
    }

    pub fn admits(self, entry: &Entry) -> bool {
        let Self { radius, nearest_radius, first_uncertainties } = self;
        let last = radius * (radius + entry.uncertainty);
        let first = nearest_radius * (nearest_radius + first_uncertainties * entry.uncertainty);
        let estimate = entry.estimate - entry.slack;
        radius.is_infinite() | (estimate <= last) | (estimate <= first)
    }

    /// Whether this cutoff of estimates has let through every entry that a `measured` one admits.
    pub fn covers(self, measured: Self) -> bool {
        measured.radius <= self.radius && measured.nearest_radius <= self.nearest_radius
    }

    /// Every entry that it admits is within this many times its uncertainty of `radius`.
    pub fn widening(self) -> f32 {
        (self.first_uncertainties * self.nearest_radius / self.radius).max(1.0)
    }
}

/// A shortlist is this long only if very many rows cannot be told apart. The rest of it is charged.
const MOST_UNCHARGED_ENTRIES: usize = 1 << 15;

/// What a shortlist of so many `entries` is charged. They are copied once more to be ranked.
pub fn charged_bytes(entries: usize) -> u64 {
    (2 * entries.saturating_sub(MOST_UNCHARGED_ENTRIES) * size_of::<Entry>()) as u64
}

/// Collects entries as clusters are probed. However many cannot be told apart, it keeps them all.
#[derive(Default)]
pub struct Shortlist {
    count: usize,
    /// Rows within this distance are not wanted.
    pub inner_radius: Option<f32>,
    /// The least `count` cautious estimates.
    least: Vec<f32>,
    /// The least of all, at the full [`CAUTION`].
    nearest: f32,
    cutoff: Cutoff,
    /// Whether the cutoff was given, so that estimates do not tighten it.
    is_fixed: bool,
    entries: Vec<Entry>,
    /// Where the latest batch starts among them.
    latest: usize,
    /// Those that have left it to be measured early.
    pub measured: Vec<Entry>,
    /// When there are this many entries, those that the cutoff has since passed are dropped.
    prune_at: usize,
    charged_bytes: u64,
    /// Room to rank the entries in.
    places: Vec<u32>,
    order: Vec<u64>,
}

impl Shortlist {
    /// Empties it, for an answer of `count` rows. Without a `fixed` cutoff, its estimates set one.
    pub fn reset(&mut self, count: usize, fixed: Option<Cutoff>) {
        self.count = count;
        self.least.clear();
        self.nearest = f32::INFINITY;
        self.cutoff = fixed.unwrap_or(Cutoff::NONE);
        self.is_fixed = fixed.is_some();
        self.entries.clear();
        self.measured.clear();
        self.prune_at = MIN_PRUNED_ENTRIES;
        self.charged_bytes = 0;
    }

    /// How many entries it has room for.
    pub fn capacity(&self) -> usize {
        self.entries.capacity().max(self.measured.capacity())
    }

    /// How many of the latest batch it still admits, now that their best have tightened the cutoff.
    pub fn latest_entries(&self) -> usize {
        self.entries[self.latest..].iter().filter(|entry| self.cutoff.admits(entry)).count()
    }

    pub fn cutoff(&self) -> Cutoff {
        self.cutoff
    }

    /// Takes a batch of entries. Whether each stays is unpredictable, so no branch depends on it.
    pub fn extend(&mut self, entries: impl Iterator<Item = Entry>) {
        if self.entries.len() >= self.prune_at {
            keep_admitted(&mut self.entries, 0, self.cutoff);
            self.prune_at = MIN_PRUNED_ENTRIES.max(2 * self.entries.len());
        }
        let start = self.entries.len();
        self.latest = start;
        self.entries.extend(entries);
        keep_admitted(&mut self.entries, start, self.cutoff);
        let more = self.due_bytes().saturating_sub(self.charged_bytes);
        hold(more);
        self.charged_bytes += more;
    }

    /// Lowers its cutoff as far as the latest batch's estimates suggest. That may prove too far.
    pub fn tighten_by_estimates(&mut self, has_refinements: bool) {
        if self.is_fixed {
            return;
        }
        // An estimate beyond the cutoff cannot tighten it, however little it is raised.
        let (limit, known) = (self.cutoff.radius.powi(2), self.least.len());
        let counts = |entry: &&Entry| entry.is_promising(self.inner_radius, limit);
        for entry in self.entries[self.latest..].iter().filter(counts) {
            self.nearest = self.nearest.min(entry.raised(CAUTION));
            let is_refined = has_refinements && entry.unrefined.is_none();
            let raised = entry.raised(if is_refined { REFINED_CAUTION } else { CAUTION });
            self.least.extend((raised < limit).then_some(raised));
        }
        if self.least.len() > known && self.least.len() >= self.count {
            self.tighten_cutoff();
        }
    }

    /// Hands `measure` those of the latest batch that will probably be in the answer so far. It returns
    /// the ascending places of those that it could not measure, and those stay. True if there were none.
    pub fn measure_promising(
        &mut self,
        measure: impl FnOnce(&[Entry]) -> Result<Vec<usize>, ReadError>,
    ) -> Result<bool, ReadError> {
        let (limit, inner_radius, start) =
            (self.cutoff.radius.powi(2), self.inner_radius, self.measured.len());
        let is_promising = |entry: &mut Entry| entry.is_promising(inner_radius, limit);
        self.measured.extend(self.entries.extract_if(self.latest.., is_promising));
        if self.measured.len() - start > self.count {
            self.measured[start..].select_nth_unstable_by_key(self.count, Entry::order);
            self.entries.extend(self.measured.drain(start + self.count..));
        }
        let missing = measure(&self.measured[start..])?;
        self.entries
            .extend(missing.iter().rev().map(|place| self.measured.swap_remove(start + place)));
        Ok(missing.is_empty())
    }

    /// Lowers its cutoff to another, as far as that is lower.
    pub fn tighten(&mut self, other: Cutoff) {
        let Cutoff { radius, nearest_radius, .. } = self.cutoff;
        let by_first = if other.nearest_radius < nearest_radius { other } else { self.cutoff };
        self.cutoff = Cutoff { radius: radius.min(other.radius), ..by_first };
    }

    /// Cuts the cautious estimates down to the least, and sets the cutoff by them.
    fn tighten_cutoff(&mut self) {
        least(&self.least, self.count, &mut self.places);
        let mut last = 0.0f32;
        for (kept, &place) in self.places.iter().enumerate() {
            let estimate = self.least[place as usize];
            self.least[kept] = estimate;
            last = last.max(estimate);
        }
        self.least.truncate(self.places.len());
        if self.least.len() == self.count {
            self.tighten(Cutoff::of_estimates(radius_of(last), radius_of(self.nearest.min(last))));
        }
    }

    /// The entries that are [measured](Self::measured), and then the best of the others, best first.
    /// Any more follow in the order in which they were scored. Their [charge](charged_bytes) is the caller's to release.
    pub fn finish(&mut self) -> Vec<Entry> {
        keep_admitted(&mut self.entries, 0, self.cutoff);
        release(self.charged_bytes.saturating_sub(self.due_bytes()));
        let most = MIN_RANKED_ENTRIES.max(self.count.saturating_mul(RANKED_ENTRIES_PER_ROW));
        // Integers sort several times faster than entries do.
        let key = |(entry, place): (&Entry, u64)| u64::from(entry.order()) << 32 | place;
        self.order.clear();
        self.order.extend(self.entries.iter().zip(0..).map(key));
        let mut unranked = u64::MAX;
        if self.order.len() > most {
            unranked = *self.order.select_nth_unstable(most).1;
            self.order.truncate(most);
        }
        self.order.sort_unstable();
        if self.entries.len() > most {
            self.order.extend(self.entries.iter().zip(0..).map(key).filter(|&key| key >= unranked));
        }
        let ordered = self.order.iter().map(|&key| self.entries[key as u32 as usize]);
        self.measured.iter().copied().chain(ordered).collect()
    }

    fn due_bytes(&self) -> u64 {
        charged_bytes(self.entries.len() + self.measured.len())
    }
}

fn radius_of(estimate: f32) -> f32 {
    estimate.sqrt() * (1.0 + ROUNDING)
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
