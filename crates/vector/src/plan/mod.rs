//! The order in which a search scores the matching rows of its segments. It leaves none out, unless
//! the query asks for a [share](freshet_model::ClusterShare) of the clusters.
//!
//! Rows that share a rare word or a name lie in unrelated clusters, and nothing in the nearest clusters
//! points to them. So no rule for stopping early holds on all data (journal/bugs/starting_effort.md).
//!
//! The order only saves time. The clusters nearest the query go first, since the rows that they have
//! rule out most others cheaply. The rest follow [tile by tile](order).

mod order;

use std::ops::Range;

use freshet_format::{ReadError, Round};

use crate::candidates::mask_of;
use crate::home::Start;
use crate::kernels::list_bits;
use crate::ranking::least;
use crate::recycled::Recycled;
use crate::target::Target;
use crate::tiles::{LEFT_OUT, STRIP_WORDS};
use crate::top_k::TopK;

/// One in so many of each segment's clusters goes first, within these bounds, and the query's [home](crate::home).
const CLUSTERS_PER_NEAREST: usize = 24;
const MIN_NEAREST_CLUSTERS: usize = 4;
const MAX_NEAREST_CLUSTERS: usize = 16;
/// Fewer do if they have about this many matches. Segments whose tiles take turns share
/// this number and the least, by their matches.
const ENOUGH_NEAREST_MATCHES: usize = 4096;
/// Up to this many matches in a segment, or one in so many of its rows, cost less to score from
/// a list than cluster by cluster.
const FEW_LISTED_MATCHES: usize = 2048;
const LISTED_ONE_IN: usize = 32;
/// Where one row in so many matches, long codes pay for a sieve sooner: from this size in all.
const DENSE_ONE_IN: usize = 3;
const FEW_DENSE_BYTES: usize = 80 << 10;
/// This bounds a list's memory.
const MAX_LISTED_MATCHES: usize = 1 << 15;
/// A list may be this many times as long as that, since the number of matches is an estimate.
const LIST_LEEWAY: usize = 4;

/// What a step's items are. The kinds are scored in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// The matches in a segment's nearest clusters.
    NearestRows,
    /// All the matches of a segment that has few.
    Rows,
    /// The [strips](crate::tiles) that have any of a segment's other matches.
    Strips,
}

struct Step {
    kind: Kind,
    target: usize,
    /// The distance of its nearest centroid, if that is known.
    nearness: f32,
    /// The places of its items, and of their distances.
    items: Range<usize>,
    distances: Range<usize>,
}

/// Some ascending rows of one target, or some of its strips, which ascend within each tile.
#[derive(Clone, Copy)]
pub struct Items<'p> {
    pub kind: Kind,
    pub target: usize,
    pub numbers: &'p [u32],
    /// The squared distance of each row's centroid. Strips have one for every cluster of the segment,
    /// which is infinite if it has no match, or else [`LEFT_OUT`] if it went first.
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
    /// Roughly those of all the targets.
    matches: usize,
    /// The items of the target that is being added, and their distances.
    listed: Vec<u32>,
    measured: Vec<f32>,
    words: Vec<u64>,
}

impl Plan {
    /// Starts afresh. If blocks are missing, it still shows which codes the search will need.
    pub fn make(&mut self, targets: &[Target<'_>], best: &TopK) -> Result<(), ReadError> {
        self.steps.clear();
        self.numbers.clear();
        self.distances.clear();
        self.matches = targets.iter().map(|target| target.matches).sum();
        let mut round = Round::default();
        for (number, target) in targets.iter().enumerate() {
            round.attempt(self.add(number, target))?;
        }
        if let Some(share) = best.cluster_share {
            self.keep_nearest_clusters(share, best.count);
        }
        self.order_tiles(targets);
        self.steps.sort_unstable_by_key(|it| (it.kind, it.nearness.to_bits(), it.items.start));
        round.finish()
    }

    /// The rest of the step that `cursor` is in, unless it is at the end.
    pub fn items_at(&self, cursor: Cursor) -> Option<Items<'_>> {
        let &Step { kind, target, ref items, ref distances, .. } = self.steps.get(cursor.step)?;
        let numbers = &self.numbers[items.clone()][cursor.item..];
        let done = if kind == Kind::Strips { 0 } else { cursor.item };
        let distances = &self.distances[distances.clone()][done..];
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
        self.distances.capacity()
    }

    fn add(&mut self, number: usize, target: &Target<'_>) -> Result<(), ReadError> {
        let directory = &target.index.directory;
        let (rows, mut few) = (directory.rows() as usize, FEW_LISTED_MATCHES);
        if target.index.sieve().is_some() && target.matches >= rows / DENSE_ONE_IN {
            few = few.min(FEW_DENSE_BYTES / directory.code_shape().row_bytes());
        }
        let most = (rows / LISTED_ONE_IN).clamp(few, MAX_LISTED_MATCHES);
        self.listed.clear();
        self.measured.clear();
        if target.matches <= most {
            target.list_all(&mut self.listed)?;
            if self.listed.len() <= LIST_LEEWAY * most {
                let measuring = target.measure_for_rows(&self.listed, &mut self.measured);
                // Distances are lacking if centroids were, and then nothing is scored by this plan.
                self.measured.resize(self.listed.len(), 0.0);
                self.push_rows(Kind::Rows, number, 0.0);
                return measuring;
            }
            self.listed.clear();
        }
        self.add_clusters(number, target)
    }

    fn add_clusters(&mut self, number: usize, target: &Target<'_>) -> Result<(), ReadError> {
        target.list_occupied_clusters(&mut self.listed).inspect_err(|_| target.want_centroids())?;
        let start = self.distances.len();
        let clusters = start..start + target.index.directory.clusters() as usize;
        let is_sifted = target.index.sieve().is_some();
        let nearness = self.add_nearest(number, target, clusters.clone(), is_sifted);
        if nearness.is_err() {
            self.distances.truncate(clusters.start);
            self.distances.resize(clusters.end, 0.0);
        }

        let strips = (0..).zip(target.words()?.chunks(STRIP_WORDS));
        self.listed.clear();
        self.listed.extend(
            strips
                .filter(|(_, words)| {
                    words[0] != 0 || words.iter().fold(0, |any, word| any | word) != 0
                })
                .map(|it| it.0),
        );
        self.push(Kind::Strips, number, *nearness.as_ref().unwrap_or(&0.0), clusters);
        nearness.map(drop)
    }

    /// Measures the listed clusters into the distances at `clusters`, and adds the rows of the nearest.
    /// It returns the least distance.
    fn add_nearest(
        &mut self,
        number: usize,
        target: &Target<'_>,
        clusters: Range<usize>,
        is_sifted: bool,
    ) -> Result<f32, ReadError> {
        target.measure(&self.listed, &mut self.measured)?;
        self.distances.resize(clusters.end, f32::INFINITY);
        let distances = &mut self.distances[clusters];
        self.listed.iter().zip(&self.measured).for_each(|(&at, &it)| distances[at as usize] = it);
        let mut nearest = Recycled::default();
        let matches = if target.has_codes_at_hand() { self.matches } else { target.matches };
        let fewest = (MIN_NEAREST_CLUSTERS * target.matches).div_ceil(matches);
        let most = (distances.len() / CLUSTERS_PER_NEAREST)
            .min(ENOUGH_NEAREST_MATCHES * distances.len() / matches)
            .clamp(fewest, MAX_NEAREST_CLUSTERS);
        least(distances, most, &mut nearest);
        // Without groups, the home is the nearest cluster of all.
        if is_sifted
            && target.index.directory.groups.count() > 0
            && let Some(home) = find_home(&mut self.start, target, distances)?
            && let Err(place) = nearest.binary_search(&home)
        {
            nearest.insert(place, home);
        }

        let (words, mut nearness) = (target.words()?, f32::INFINITY);
        self.listed.clear();
        self.measured.clear();
        for &cluster in nearest.iter() {
            let distance = std::mem::replace(&mut distances[cluster as usize], LEFT_OUT);
            let Range { start, end } = target.index.rows_of(cluster);
            let rows = start as usize..end as usize;
            self.words.clear();
            self.words.extend(
                (rows.start / 64..rows.end.div_ceil(64)).map(|at| words[at] & mask_of(&rows, at)),
            );
            list_bits(&self.words, start / 64 * 64, &mut self.listed);
            self.measured.resize(self.listed.len(), distance);
            nearness = nearness.min(distance);
        }
        self.push_rows(Kind::NearestRows, number, nearness);
        Ok(nearness)
    }

    /// Adds a step with the listed rows, and the measured distances.
    fn push_rows(&mut self, kind: Kind, target: usize, nearness: f32) {
        let start = self.distances.len();
        self.distances.extend(&self.measured);
        self.push(kind, target, nearness, start..self.distances.len());
    }

    /// Adds a step with the listed items.
    fn push(&mut self, kind: Kind, target: usize, nearness: f32, distances: Range<usize>) {
        let items = self.numbers.len()..self.numbers.len() + self.listed.len();
        self.numbers.extend(&self.listed);
        if !items.is_empty() {
            self.steps.push(Step { kind, target, nearness, items, distances });
        }
    }
}

/// The query's home, given the `distances` of all clusters.
fn find_home(
    start: &mut Start,
    target: &Target<'_>,
    distances: &[f32],
) -> Result<Option<u32>, ReadError> {
    let directory = &target.index.directory;
    start.find(&directory.groups, directory.clusters(), |numbers, measured| {
        if numbers.first() >= Some(&directory.clusters()) {
            return target.measure(numbers, measured);
        }
        measured.extend(numbers.iter().map(|&cluster| distances[cluster as usize]));
        Ok(())
    })?;
    Ok(start.home().map(|(home, _)| home))
}
