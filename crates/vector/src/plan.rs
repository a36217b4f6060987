//! The order in which a search scores the matching rows of its segments. It leaves none out.
//!
//! Rows that share a rare word or a name lie in unrelated clusters, and nothing in the nearest clusters
//! points to them. So no rule for stopping early holds on all data (journal/bugs/starting_effort.md).
//!
//! The order only saves time. The clusters nearest the query go first, since the rows that they have
//! rule out most others cheaply. The rest follow as they are stored, so that codes which are not in
//! memory can pass through a window.

use std::ops::Range;

use freshet_format::{ReadError, Round};

use crate::home::Start;
use crate::target::Target;

/// So many of each segment's clusters go first. The query's [home](crate::home) is among them.
const NEAREST_CLUSTERS: usize = 16;
/// Up to this many matches in a segment, or so many for each of its clusters, cost less to score from
/// a list than cluster by cluster.
const MAX_LISTED_MATCHES: usize = 2048;
const MAX_LISTED_PER_CLUSTER: usize = 3;
/// A list may be this many times as long as that, since the number of matches is an estimate.
const LIST_LEEWAY: usize = 4;

/// What a step's items are. The kinds are scored in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    NearestClusters,
    /// All the matches of a segment that has few.
    Rows,
    OtherClusters,
}

struct Step {
    kind: Kind,
    target: usize,
    /// The places of its items.
    items: Range<usize>,
}

/// Some ascending clusters or rows of one target, with the squared distance of each one's centroid.
#[derive(Clone, Copy)]
pub struct Items<'p> {
    pub kind: Kind,
    pub target: usize,
    pub numbers: &'p [u32],
    pub distances: &'p [f32],
}

/// A place in a plan. Later places are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    step: usize,
    item: usize,
}

/// It holds all that it needs of the centroids, so those can leave memory once it is made.
#[derive(Default)]
pub struct Plan {
    /// None is empty.
    steps: Vec<Step>,
    numbers: Vec<u32>,
    distances: Vec<f32>,
    start: Start,
    /// The items of the target that is being added, and their distances.
    listed: Vec<u32>,
    measured: Vec<f32>,
}

impl Plan {
    /// Starts afresh. If blocks are missing, it still shows which codes the search will need.
    pub fn make(&mut self, targets: &[Target<'_>]) -> Result<(), ReadError> {
        self.steps.clear();
        self.numbers.clear();
        self.distances.clear();
        let mut round = Round::default();
        for (number, target) in targets.iter().enumerate() {
            round.attempt(self.add(number, target))?;
        }
        self.steps.sort_by_key(|step| step.kind);
        round.finish()
    }

    /// The rest of the step that `cursor` is in, unless it is at the end.
    pub fn items_at(&self, cursor: Cursor) -> Option<Items<'_>> {
        let &Step { kind, target, ref items } = self.steps.get(cursor.step)?;
        let rest = items.start + cursor.item..items.end;
        let (numbers, distances) = (&self.numbers[rest.clone()], &self.distances[rest]);
        Some(Items { kind, target, numbers, distances })
    }

    /// The place that is so many `items` on, which are within one step.
    pub fn after(&self, cursor: Cursor, items: usize) -> Cursor {
        match cursor.item + items {
            item if item < self.steps[cursor.step].items.len() => Cursor { item, ..cursor },
            _ => Cursor { step: cursor.step + 1, item: 0 },
        }
    }

    /// How many items it has room for.
    pub fn capacity(&self) -> usize {
        self.numbers.capacity()
    }

    fn add(&mut self, number: usize, target: &Target<'_>) -> Result<(), ReadError> {
        let clusters = target.index.directory.clusters() as usize;
        let most = MAX_LISTED_MATCHES.max(MAX_LISTED_PER_CLUSTER * clusters);
        self.listed.clear();
        self.measured.clear();
        if target.matches <= most {
            target.list_all(&mut self.listed)?;
            if self.listed.len() <= LIST_LEEWAY * most {
                let measuring = target.measure_for_rows(&self.listed, &mut self.measured);
                self.push(Kind::Rows, number, |_| true);
                return measuring;
            }
            self.listed.clear();
        }
        self.add_clusters(number, target)
    }

    fn add_clusters(&mut self, number: usize, target: &Target<'_>) -> Result<(), ReadError> {
        let directory = &target.index.directory;
        target.list_occupied_clusters(&mut self.listed)?;
        let measure = |numbers: &[u32], distances: &mut _| target.measure(numbers, distances);
        if let Err(error) = self.start.find(&directory.groups, directory.clusters(), measure) {
            self.push(Kind::OtherClusters, number, |_| true);
            return Err(error);
        }
        let mut nearest = [u32::MAX; NEAREST_CLUSTERS];
        let places = self.start.nearest(NEAREST_CLUSTERS);
        let count = places.len();
        nearest[..count].copy_from_slice(places);
        nearest[..count].iter_mut().for_each(|it| *it = self.start.clusters[*it as usize]);

        let measuring = if directory.groups.count() == 0 {
            // Without groups, the start has measured every centroid.
            let distances = self.listed.iter().map(|&it| self.start.distances[it as usize]);
            self.measured.extend(distances);
            Ok(())
        } else {
            target.measure(&self.listed, &mut self.measured)
        };
        self.push(Kind::NearestClusters, number, |cluster| nearest.contains(&cluster));
        self.push(Kind::OtherClusters, number, |cluster| !nearest.contains(&cluster));
        measuring
    }

    /// Adds a step with those of the listed items that it `takes`.
    fn push(&mut self, kind: Kind, target: usize, takes: impl Fn(u32) -> bool) {
        // Distances are lacking if centroids were, and then nothing is scored by this plan.
        self.measured.resize(self.listed.len(), 0.0);
        let start = self.numbers.len();
        for (&number, &distance) in self.listed.iter().zip(&self.measured) {
            if takes(number) {
                self.numbers.push(number);
                self.distances.push(distance);
            }
        }
        if self.numbers.len() > start {
            self.steps.push(Step { kind, target, items: start..self.numbers.len() });
        }
    }
}
