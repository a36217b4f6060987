//! The clusters that a search has not visited, in all its segments, with the most promising first.
//!
//! A cluster's rows lie in a shell around its centroid. For one of them to be near the query, it
//! must point from the centroid towards the query, and the law of cosines says how directly. That
//! *needed cosine* orders the clusters. It is fair to wide clusters and to tight ones, such as a
//! cluster of copies, whose centroid is as far away as its rows are. So it also compares the
//! clusters of different segments.
//!
//! A large segment's centroids are measured a [group](crate::groups) at a time, the nearest group
//! first, so that there are always several times as many to choose from as have been taken.
//!
//! A filter that follows the vectors, such as one on a subject, leaves most clusters without a match.
//! Once a search has met many such in a segment, it finds out about all at once, and drops them.

use freshet_format::ReadError;

use crate::home::Start;
use crate::index::Directory;
use crate::kernels::cosines::{self, Shells};
use crate::kernels::{order, select};
use crate::ranking::least;
use crate::recycled::Recycled;
use crate::target::Target;

/// So many of each segment's nearest clusters are visited whatever the other segments hold. One is
/// enough for a row's own vector, and the others are for its near copies.
const HOME_CLUSTERS: usize = 2;
/// Groups are opened until this many of their clusters are ranked for each that is taken.
const CHOICE: usize = 10;

/// A group of one of a search's targets.
#[derive(Clone, Copy)]
struct Group {
    target: u32,
    number: u32,
}

/// It names clusters by *entry*, a number of its own, and must be given the same targets in every call.
#[derive(Clone, Default)]
pub struct Frontier {
    /// The clusters whose centroids have been measured, as the columns that the kernels read.
    targets: Vec<u32>,
    /// The number of each in its segment.
    clusters: Vec<u32>,
    /// The squared distance of each centroid from the query.
    distances: Vec<f32>,
    inner_radii: Vec<f32>,
    outer_radii: Vec<f32>,
    /// For each, zero, or infinity once it has been taken or dropped.
    penalties: Vec<f32>,
    /// They are taken in the order of these: at first their distances, then the needed cosines.
    keys: Vec<f32>,
    /// The squared distance for which the keys are needed cosines, if they are.
    limit: Option<f32>,
    taken: usize,
    /// How many clusters may still be taken: of those that have been measured, and of the others.
    ranked: usize,
    unranked: usize,
    /// For each target, whether each of its clusters has a candidate. Empty until that is known.
    occupied: Vec<Vec<bool>>,
    groups: Vec<Group>,
    /// The squared distance of each group's centre, or infinity once it has been opened or dropped.
    centres: Vec<f32>,
    /// Of the clusters in groups, how many have been measured and how many taken.
    grouped: usize,
    grouped_taken: usize,
    start: Start,
    opening: Vec<u32>,
}

impl Frontier {
    pub fn clear(&mut self) {
        let Self { distances, inner_radii, outer_radii, penalties, keys, centres, .. } = self;
        for column in [distances, inner_radii, outer_radii, penalties, keys, centres] {
            column.clear();
        }
        self.targets.clear();
        self.clusters.clear();
        self.occupied.clear();
        self.groups.clear();
        self.limit = None;
        self.taken = 0;
        self.ranked = 0;
        self.unranked = 0;
        self.grouped = 0;
        self.grouped_taken = 0;
    }

    /// How many clusters it has room for.
    pub fn capacity(&self) -> usize {
        self.keys.capacity()
    }

    /// Adds the clusters of one of `targets`. The nearest are taken at once, and join `band`.
    pub fn add(
        &mut self,
        targets: &[Target<'_>],
        target: u32,
        band: &mut Vec<u32>,
    ) -> Result<(), ReadError> {
        let segment = &targets[target as usize];
        let directory = &segment.index.directory;
        let measure = |numbers: &[u32], distances: &mut _| segment.measure(numbers, distances);
        self.start.find(&directory.groups, directory.clusters(), measure)?;
        self.unranked += directory.clusters() as usize;

        let first_group = self.centres.len();
        self.groups.extend((0..directory.groups.count()).map(|number| Group { target, number }));
        self.centres.extend_from_slice(&self.start.centres);
        for &group in &self.start.groups {
            self.centres[first_group + group as usize] = f32::INFINITY;
        }

        let (first_entry, first_taken) = (self.keys.len() as u32, band.len());
        self.admit(directory, target);
        band.extend(self.start.nearest(HOME_CLUSTERS).iter().map(|place| first_entry + place));
        self.mark_taken(targets, &band[first_taken..]);
        Ok(())
    }

    /// The place among the targets of a cluster's segment.
    pub fn target(&self, entry: u32) -> usize {
        self.targets[entry as usize] as usize
    }

    /// A cluster's number in its segment.
    pub fn cluster(&self, entry: u32) -> u32 {
        self.clusters[entry as usize]
    }

    /// Puts `entries` in the order in which their codes are stored.
    pub fn sort(&self, entries: &mut [u32]) {
        let key = |&entry: &u32| (self.target(entry) as u64) << 32 | u64::from(self.cluster(entry));
        if !entries.is_sorted_by_key(key) {
            // They are a few ascending runs, one for each time that groups were opened.
            entries.sort_by_key(key);
        }
    }

    /// Whether the clusters of `target` that have no candidate have been dropped.
    pub fn knows_occupied(&self, target: usize) -> bool {
        self.occupied.get(target).is_some_and(|occupied| !occupied.is_empty())
    }

    /// Drops the clusters of `target` that are not `occupied`, whether it has measured them or not.
    pub fn keep_only(&mut self, targets: &[Target<'_>], target: usize, occupied: Vec<bool>) {
        let groups = &targets[target].index.directory.groups;
        let mut dropped = 0;
        for (at, (&own, &cluster)) in self.targets.iter().zip(&self.clusters).enumerate() {
            if own as usize == target && !occupied[cluster as usize] && self.penalties[at] == 0.0 {
                (self.penalties[at], self.keys[at]) = (f32::INFINITY, f32::INFINITY);
                dropped += 1;
            }
        }
        self.ranked -= dropped;
        if groups.count() > 0 {
            self.grouped -= dropped;
        }
        for (group, centre) in self.groups.iter().zip(&mut self.centres) {
            if group.target as usize == target && centre.is_finite() {
                let clusters = groups.clusters_of(group.number);
                let empty = clusters.clone().filter(|&at| !occupied[at as usize]).count();
                self.unranked -= empty;
                if empty == clusters.len() {
                    *centre = f32::INFINITY;
                }
            }
        }
        self.occupied.resize(self.occupied.len().max(target + 1), Vec::new());
        self.occupied[target] = occupied;
    }

    /// The squared distance of a cluster's centroid.
    pub fn distance(&self, entry: u32) -> f32 {
        self.distances[entry as usize]
    }

    /// The cosine that a row of a cluster has reached, given its squared `distance`.
    pub fn cosine_reached(&self, entry: u32, distance: f32) -> f32 {
        let at = entry as usize;
        cosines::needed(self.distances[at], self.inner_radii[at], self.outer_radii[at], distance)
    }

    /// How many clusters have been taken.
    pub fn taken(&self) -> usize {
        self.taken
    }

    /// How many have not.
    pub fn remaining(&self) -> usize {
        self.ranked + self.unranked
    }

    /// Orders the clusters by what they need to have a row within the squared distance `limit`.
    pub fn order_by(&mut self, limit: f32) {
        if self.limit.is_none_or(|old| limit < old) {
            self.limit = Some(limit);
            self.order_from(0);
        }
    }

    /// How many of the ranked clusters that remain need no more than `cosine`.
    pub fn count_within(&self, cosine: f32) -> usize {
        order::count_within(&self.keys, cosine)
    }

    /// Takes the ranked clusters that need no more than `cosine`, and appends them to `band`. If
    /// there are over `most`, it takes the most promising so many.
    pub fn take_within(
        &mut self,
        targets: &[Target<'_>],
        cosine: f32,
        most: usize,
        band: &mut Vec<u32>,
    ) -> Result<(), ReadError> {
        let first = band.len();
        select(&self.keys, (f32::NEG_INFINITY, cosine), &mut self.opening);
        if self.opening.len() <= most {
            band.extend_from_slice(&self.opening);
        } else {
            let (mut keys, mut best) = (Recycled::<f32>::default(), Recycled::default());
            keys.extend(self.opening.iter().map(|&entry| self.keys[entry as usize]));
            least(&keys, most, &mut best);
            band.extend(best.iter().map(|&place| self.opening[place as usize]));
        }
        self.mark_taken(targets, &band[first..]);
        self.open_until(targets, self.grouped_taken * CHOICE)
    }

    /// Takes the `count` most promising clusters that remain, and appends them to `band`.
    pub fn take(
        &mut self,
        targets: &[Target<'_>],
        count: usize,
        band: &mut Vec<u32>,
    ) -> Result<(), ReadError> {
        let count = count.min(self.remaining());
        // Groups are opened first if they alone can supply so many.
        let lacking = count.saturating_sub(self.ranked);
        self.open_until(targets, self.grouped + lacking * CHOICE)?;
        let first = band.len();
        least(&self.keys, count, &mut self.opening);
        assert_eq!(self.opening.len(), count, "only taken and dropped clusters have no key");
        band.extend_from_slice(&self.opening);
        self.mark_taken(targets, &band[first..]);
        self.open_until(targets, self.grouped_taken * CHOICE)
    }

    fn mark_taken(&mut self, targets: &[Target<'_>], entries: &[u32]) {
        for at in entries.iter().map(|&entry| entry as usize) {
            self.penalties[at] = f32::INFINITY;
            self.keys[at] = f32::INFINITY;
            let groups = &targets[self.targets[at] as usize].index.directory.groups;
            self.grouped_taken += usize::from(groups.count() > 0);
        }
        self.taken += entries.len();
        self.ranked -= entries.len();
    }

    /// Opens the nearest groups until `wanted` of their clusters have been measured, or all.
    fn open_until(&mut self, targets: &[Target<'_>], wanted: usize) -> Result<(), ReadError> {
        while self.grouped < wanted && self.unranked > 0 {
            let closed = order::count_within(&self.centres, f32::MAX);
            let count = ((wanted - self.grouped) * closed).div_ceil(self.unranked);
            let mut opening = std::mem::take(&mut self.opening);
            least(&self.centres, count, &mut opening);
            assert!(!opening.is_empty(), "only opened and dropped groups have no centre");
            let mut rest = &opening[..];
            while let Some(&first) = rest.first() {
                let target = self.groups[first as usize].target;
                let length = rest.partition_point(|&at| self.groups[at as usize].target == target);
                let groups = rest.split_off(..length).expect("it is within the groups");
                self.open(&targets[target as usize], target, groups)?;
            }
            self.opening = opening;
        }
        Ok(())
    }

    /// Measures the centroids in some ascending `groups` of one target.
    fn open(&mut self, segment: &Target<'_>, target: u32, groups: &[u32]) -> Result<(), ReadError> {
        let directory = &segment.index.directory;
        self.start.clusters.clear();
        self.start.distances.clear();
        for &group in groups {
            self.centres[group as usize] = f32::INFINITY;
            let number = self.groups[group as usize].number;
            self.start.clusters.extend(directory.groups.clusters_of(number));
        }
        if let Some(occupied) = self.occupied.get(target as usize).filter(|it| !it.is_empty()) {
            self.start.clusters.retain(|&cluster| occupied[cluster as usize]);
        }
        segment.measure(&self.start.clusters, &mut self.start.distances)?;
        self.admit(directory, target);
        Ok(())
    }

    /// Ranks the clusters that have just been measured.
    fn admit(&mut self, directory: &Directory, target: u32) {
        let (first, Start { clusters, distances, .. }) = (self.keys.len(), &self.start);
        self.targets.resize(first + clusters.len(), target);
        self.clusters.extend_from_slice(clusters);
        self.inner_radii.extend(clusters.iter().map(|&at| directory.inner_radii[at as usize]));
        self.outer_radii.extend(clusters.iter().map(|&at| directory.outer_radii[at as usize]));
        self.ranked += clusters.len();
        self.unranked -= clusters.len();
        self.distances.extend_from_slice(distances);
        self.keys.extend_from_slice(distances);
        self.penalties.resize(self.keys.len(), 0.0);
        if directory.groups.count() > 0 {
            self.grouped += clusters.len();
        }
        self.order_from(first);
    }

    /// Works out the keys of the entries from `first` on, unless they are still distances.
    fn order_from(&mut self, first: usize) {
        let Some(limit) = self.limit else { return };
        let shells = Shells {
            distances: &self.distances[first..],
            inner_radii: &self.inner_radii[first..],
            outer_radii: &self.outer_radii[first..],
        };
        cosines::all_needed(shells, &self.penalties[first..], limit, &mut self.keys[first..]);
    }
}
