//! The clusters that a search has not visited, and the risk of leaving them so.
//!
//! A cluster's rows lie in a shell around its centroid. For one of them to be near the query, it
//! must point from the centroid towards the query, and the law of cosines says how directly. That
//! *needed cosine* orders the clusters: it is fair to wide clusters and to tight ones, such as a
//! cluster of copies, whose centroid is as far away as its rows are.
//!
//! How directly rows do point at a query depends on the data, the filter and the query, so it is
//! learned as the search goes: each visited cluster shows the cosine that its nearest candidate
//! reached. The chance that another cluster reaches what it needs is read off the tail of those.
//! A cluster counts once, however many near rows it has, so copies are not mistaken for evidence.
//!
//! A [group](crate::groups) that has not been opened stands in for its best cluster. How near that
//! one's centroid may be is learned in the same way, from the groups that have been opened.
//!
//! None of this holds for *blurred* clusters, which are no wider than the rounding of their
//! centroids. Their rows all lie to one side of the rounded centroid, so their cosines agree and
//! say nothing of which has the nearest row. Those around the query are all visited.

use std::ops::Range;

use freshet_format::ReadError;

use crate::evidence::Evidence;
use crate::index::Directory;
use crate::kernels::cosines::{self, Distribution, Shells};
use crate::ranking::least;
use crate::target::Target;

/// A cluster whose squared radius is below this share of its squared distance counts for less than
/// one. From the query it looks like a single point, which says little about other clusters.
const TIGHT_SHARE: f32 = 0.1;

/// A query that is rounded, or is a near copy of a row, may lie this much outside the row's cluster.
const ENCLOSING_SLACK: f32 = 1.05;

/// A cluster is blurred if its inner radius is at most this many times what rounding can move a
/// centroid. Its outer radius would not tell, since one outlying row makes that wide.
const BLURRED_RESOLUTIONS: f32 = 3.0;

/// Each segment's nearest groups are always opened, whatever the other segments hold.
const FIRST_GROUPS: usize = 4;
/// Groups are opened until at least this many clusters are ranked for each that is taken.
const MIN_CHOICE: usize = 4;
/// They are also opened while their risk is above both this share of the clusters' and this least.
const MAX_GROUP_RISK_SHARE: f32 = 0.2;
const NEGLIGIBLE_RISK: f32 = 0.002;
/// A step opens one group for every so many that are open, and at least [`FIRST_GROUPS`].
const OPENING_DIVISOR: usize = 4;
/// A group's best centroid is taken to point at the query by so many deviations more than usual.
const GROUP_DEVIATIONS: f32 = 1.0;

/// A cluster or a group of one of a search's targets.
#[derive(Clone, Copy)]
pub struct Place {
    pub target: u32,
    pub number: u32,
}

/// Clusters or groups, as the columns that the kernels read.
#[derive(Clone, Default)]
struct Ranked {
    places: Vec<Place>,
    /// The squared distance of each centroid from the query.
    distances: Vec<f32>,
    inner_radii: Vec<f32>,
    outer_radii: Vec<f32>,
    /// For each, zero, or infinity once it has been taken.
    penalties: Vec<f32>,
    /// They are taken in the order of these: at first their distances, then the needed cosines.
    keys: Vec<f32>,
    taken: usize,
}

impl Ranked {
    fn remaining(&self) -> usize {
        self.places.len() - self.taken
    }

    /// Completes the entries that have been given only a place, a distance and radii.
    fn admit(&mut self) -> Range<usize> {
        let new = self.keys.len()..self.places.len();
        // Rounding can make a distance negative, and only damage can make it infinite or NaN.
        for distance in &mut self.distances[new.clone()] {
            *distance =
                if *distance < f32::MAX { distance.max(f32::MIN_POSITIVE) } else { f32::MAX };
        }
        self.keys.extend_from_slice(&self.distances[new.clone()]);
        self.penalties.resize(new.end, 0.0);
        new
    }

    /// Orders the entries at `part` by what they need to have a row within `limit`.
    fn order(&mut self, part: Range<usize>, limit: f32) {
        let shells = Shells {
            distances: &self.distances[part.clone()],
            inner_radii: &self.inner_radii[part.clone()],
            outer_radii: &self.outer_radii[part.clone()],
        };
        cosines::all_needed(shells, &self.penalties[part.clone()], limit, &mut self.keys[part]);
    }

    fn risk(&self, tail: Option<Distribution>) -> f32 {
        match tail {
            Some(tail) => cosines::count_expected(&self.keys, tail),
            None => cosines::count_possible(&self.keys),
        }
    }

    /// Takes `entries`, and puts them in stored order.
    fn take(&mut self, entries: &mut [u32]) {
        for &entry in entries.iter() {
            self.penalties[entry as usize] = f32::INFINITY;
            self.keys[entry as usize] = f32::INFINITY;
        }
        self.taken += entries.len();
        // Entries of one group are in order already, which this sort makes use of.
        entries.sort_by_key(|&entry| {
            let Place { target, number } = self.places[entry as usize];
            u64::from(target) << 32 | u64::from(number)
        });
    }
}

/// The clusters of one small segment, or of all the large ones. It names them by *entry*, a number
/// of its own, and must be given the same targets in every call.
#[derive(Clone, Default)]
pub struct Frontier {
    /// The clusters whose centroids have been measured.
    clusters: Ranked,
    /// How many there are, measured or not.
    all_clusters: usize,
    /// A group's distance here is that of its best centroid, as far as that can be foreseen.
    groups: Ranked,
    /// For each group, the squared distance of its centre, and its centroids' spreads around that.
    centres: Vec<f32>,
    inner_spreads: Vec<f32>,
    outer_spreads: Vec<f32>,
    /// The limit for which the keys are needed cosines. Without one they are distances.
    limit: Option<f32>,
    /// The cosines that the best rows of visited clusters reached, and the best centroids of groups.
    rows_reached: Evidence,
    centroids_reached: Evidence,
}

impl Frontier {
    /// Adds the clusters of one of `targets`. Returns the entries of the nearest of them.
    pub fn add(&mut self, targets: &[Target<'_>], target: u32) -> Result<Range<usize>, ReadError> {
        let (segment, first) = (&targets[target as usize], self.clusters.places.len());
        let directory = &segment.index.directory;
        let (clusters, groups) = (directory.clusters(), &directory.groups);
        self.all_clusters += clusters as usize;
        if groups.count() == 0 {
            return self.measure(targets, target, std::slice::from_ref(&(0..clusters)));
        }
        let first_group = self.centres.len();
        segment.measure(&Vec::from_iter(clusters..clusters + groups.count()), &mut self.centres)?;
        self.inner_spreads.extend_from_slice(&groups.inner_spreads);
        self.outer_spreads.extend_from_slice(&groups.outer_spreads);
        self.groups.places.extend((0..groups.count()).map(|number| Place { target, number }));
        self.groups.distances.extend_from_slice(&self.centres[first_group..]);
        self.groups.inner_radii.extend_from_slice(&segment.index.group_radii.inner);
        self.groups.outer_radii.extend_from_slice(&segment.index.group_radii.outer);
        let new = self.groups.admit();
        self.centres[new.clone()].copy_from_slice(&self.groups.distances[new.clone()]);
        self.open(targets, &mut self.first_groups(new, segment))?;
        Ok(first..self.clusters.places.len())
    }

    /// Of one segment's groups, the nearest, and those whose strays or blurred clusters reach as
    /// far as the query.
    fn first_groups(&self, entries: Range<usize>, segment: &Target<'_>) -> Vec<u32> {
        let (stray_radii, blur) = (&segment.index.group_radii.stray, blur_of(segment));
        let mut groups = Vec::new();
        least(&self.centres[entries.clone()], FIRST_GROUPS, &mut groups);
        for ((at, &radius), group) in entries.clone().zip(stray_radii).zip(0..) {
            let reach = self.outer_spreads[at] + ENCLOSING_SLACK * radius;
            groups.extend((radius > 0.0 && self.centres[at] <= reach * reach).then_some(group));
            let is_near = self.centres[at] <= (self.outer_spreads[at] + 2.0 * blur).powi(2);
            groups.extend((self.inner_spreads[at] <= blur && is_near).then_some(group));
        }
        groups.sort_unstable();
        groups.dedup();
        groups.into_iter().map(|group| entries.start as u32 + group).collect()
    }

    pub fn place(&self, entry: u32) -> Place {
        self.clusters.places[entry as usize]
    }

    /// The squared distance of a cluster's centroid.
    pub fn distance(&self, entry: u32) -> f32 {
        self.clusters.distances[entry as usize]
    }

    /// How many clusters have been taken.
    pub fn taken(&self) -> usize {
        self.clusters.taken
    }

    /// How many have not.
    pub fn remaining(&self) -> usize {
        self.all_clusters - self.clusters.taken
    }

    /// Sets `band` to the `count` most promising clusters that remain, in stored order.
    pub fn take(
        &mut self,
        targets: &[Target<'_>],
        count: usize,
        band: &mut Vec<u32>,
    ) -> Result<(), ReadError> {
        let choice = (self.taken() + count).saturating_mul(MIN_CHOICE);
        while self.clusters.places.len() < choice && self.groups.remaining() > 0 {
            self.open_more(targets)?;
        }
        least(&self.clusters.keys, count, band);
        assert_eq!(band.len(), count.min(self.remaining()), "only taken clusters have no key");
        // The latest clusters are the most like those that remain, so the earlier ones fade.
        self.rows_reached.fade(self.taken() as f32 / (self.taken() + band.len()).max(1) as f32);
        self.clusters.take(band);
        Ok(())
    }

    /// Sets `band` to those that remain of the `count` nearest clusters at `entries` that reach as
    /// far as the query, in stored order. Only such a cluster can hold the query's own vector.
    /// `reach` is given a cluster's inner and outer radius.
    pub fn take_enclosing(
        &mut self,
        entries: Range<usize>,
        reach: impl Fn(f32, f32) -> f32,
        count: usize,
        band: &mut Vec<u32>,
    ) {
        let Ranked { distances, inner_radii, outer_radii, penalties, .. } = &self.clusters;
        let keys = Vec::from_iter(entries.clone().map(|at| {
            let reach = ENCLOSING_SLACK * reach(inner_radii[at], outer_radii[at]);
            if distances[at] <= reach * reach { distances[at] } else { f32::INFINITY }
        }));
        least(&keys, count, band);
        band.iter_mut().for_each(|entry| *entry += entries.start as u32);
        band.retain(|&entry| penalties[entry as usize] == 0.0);
        self.clusters.take(band);
    }

    /// Sets `band` to the blurred clusters that remain and may hold the query, in stored order.
    pub fn take_blurred(&mut self, targets: &[Target<'_>], band: &mut Vec<u32>) {
        let Ranked { places, distances, inner_radii, penalties, .. } = &self.clusters;
        // Hardly any cluster is this small, so the others cost one comparison each.
        let widest = targets.iter().map(blur_of).fold(0.0, f32::max);
        let small = inner_radii.iter().enumerate().filter(|(_, radius)| **radius <= widest);
        band.clear();
        for (at, &radius) in small {
            let segment = &targets[places[at].target as usize];
            let blur = blur_of(segment);
            let reach = blur + segment.query.resolution();
            let may_hold = radius <= blur && distances[at] <= reach * reach;
            band.extend((may_hold && penalties[at] == 0.0).then_some(at as u32));
        }
        self.clusters.take(band);
    }

    /// Learns from a visited cluster, in which this `share` of the rows are candidates, and whose
    /// nearest candidate has the squared distance `nearest`.
    pub fn observe(&mut self, entry: u32, share: f32, nearest: f32) {
        let (at, clusters) = (entry as usize, &self.clusters);
        let (inner, outer) = (clusters.inner_radii[at], clusters.outer_radii[at]);
        let cosine = cosines::needed(clusters.distances[at], inner, outer, nearest);
        // Exact copies lie off their centroid only through its rounding, and all in one direction.
        let spread = if inner < outer { outer * outer } else { 0.0 };
        let weight = (spread / (TIGHT_SHARE * clusters.distances[at])).min(1.0);
        // Where a filter leaves some clusters full and others nearly empty, the full ones matter.
        self.rows_reached.add(cosine, weight, weight * share);
    }

    /// How many of the remaining clusters are expected to have a candidate within the squared
    /// distance `limit`. The likeliest of them will be taken next.
    pub fn risk(&mut self, targets: &[Target<'_>], limit: f32) -> Result<f32, ReadError> {
        if limit.is_infinite() || self.remaining() == 0 {
            return Ok(self.remaining() as f32);
        }
        self.limit = Some(limit);
        self.clusters.order(0..self.clusters.places.len(), limit);
        let tail = self.rows_reached.tail();
        loop {
            self.order_groups();
            let (of_clusters, of_groups) = (self.clusters.risk(tail), self.groups.risk(tail));
            if of_groups <= NEGLIGIBLE_RISK.max(MAX_GROUP_RISK_SHARE * of_clusters) {
                return Ok(of_clusters + of_groups);
            }
            self.open_more(targets)?;
        }
    }

    /// Orders the groups by what their best clusters may need.
    fn order_groups(&mut self) {
        let Some(limit) = self.limit else { return };
        let shells = Shells {
            distances: &self.centres,
            inner_radii: &self.inner_spreads,
            outer_radii: &self.outer_spreads,
        };
        let cosine = self.centroids_reached.above_mean(GROUP_DEVIATIONS);
        cosines::all_nearest(shells, cosine, &mut self.groups.distances);
        self.groups.order(0..self.centres.len(), limit);
    }

    /// Opens the most promising groups, of which one at least must remain.
    fn open_more(&mut self, targets: &[Target<'_>]) -> Result<(), ReadError> {
        let (opened, mut entries) = (self.groups.taken, Vec::new());
        least(&self.groups.keys, FIRST_GROUPS.max(opened / OPENING_DIVISOR), &mut entries);
        assert!(!entries.is_empty(), "only opened groups have no key");
        self.centroids_reached.fade(opened as f32 / (opened + entries.len()) as f32);
        self.open(targets, &mut entries)
    }

    /// Measures the centroids of the groups at `entries`.
    fn open(&mut self, targets: &[Target<'_>], entries: &mut [u32]) -> Result<(), ReadError> {
        self.groups.take(entries);
        let members = |Place { target, number }| {
            targets[target as usize].index.directory.groups.clusters_of(number)
        };
        let places =
            Vec::from_iter(entries.iter().map(|&entry| self.groups.places[entry as usize]));
        let (mut first, mut clusters) = (self.clusters.places.len(), Vec::new());
        for of_one_target in places.chunk_by(|left, right| left.target == right.target) {
            clusters.clear();
            clusters.extend(of_one_target.iter().copied().map(members));
            self.measure(targets, of_one_target[0].target, &clusters)?;
        }
        for (&entry, place) in entries.iter().zip(places) {
            let (at, distances) =
                (entry as usize, &self.clusters.distances[first..][..members(place).len()]);
            first += distances.len();
            // Distances are positive, so their bits order as they do, and are faster to compare.
            let nearest =
                f32::from_bits(distances.iter().map(|it| it.to_bits()).min().unwrap_or(0));
            let (inner, outer) = (self.inner_spreads[at], self.outer_spreads[at]);
            let cosine = cosines::needed(self.centres[at], inner, outer, nearest);
            // A group of one cluster has its centroid at its centre, and shows no direction.
            let weight = (outer * outer / (TIGHT_SHARE * self.centres[at])).min(1.0);
            self.centroids_reached.add(cosine, weight, weight);
        }
        Ok(())
    }

    /// Ranks some ascending `clusters` of one of `targets`, and returns their entries.
    fn measure(
        &mut self,
        targets: &[Target<'_>],
        target: u32,
        clusters: &[Range<u32>],
    ) -> Result<Range<usize>, ReadError> {
        let (segment, ranked) = (&targets[target as usize], &mut self.clusters);
        let Directory { inner_radii, outer_radii, .. } = &segment.index.directory;
        let mut numbers = Vec::with_capacity(clusters.iter().map(Range::len).sum());
        clusters.iter().for_each(|range| numbers.extend(range.clone()));
        segment.measure(&numbers, &mut ranked.distances)?;
        ranked.places.extend(numbers.iter().map(|&number| Place { target, number }));
        for part in clusters.iter().map(|range| range.start as usize..range.end as usize) {
            ranked.inner_radii.extend_from_slice(&inner_radii[part.clone()]);
            ranked.outer_radii.extend_from_slice(&outer_radii[part]);
        }
        let new = ranked.admit();
        if let Some(limit) = self.limit {
            ranked.order(new.clone(), limit);
        }
        Ok(new)
    }
}

/// The inner radius up to which a segment's clusters near the query are blurred.
fn blur_of(segment: &Target<'_>) -> f32 {
    BLURRED_RESOLUTIONS * segment.query.resolution()
}
