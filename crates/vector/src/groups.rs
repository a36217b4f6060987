//! The second level of a large segment's index: its clusters lie in *groups* with similar centroids.
//!
//! A search ranks the groups' centres, and then only the centroids of the groups that it *opens*. A
//! segment that is far from the query therefore costs it little more than those centres.

use std::ops::Range;

use freshet_model::Metric;
use serde::{Deserialize, Serialize};

use crate::frame::Frame;
use crate::kernels::floats;
use crate::kmeans::{self, Cluster};
use crate::points::Points;

/// Ranking fewer centroids than this costs less than choosing among groups would.
const MIN_GROUPED_CLUSTERS: usize = 768;
/// The clusters to aim for in each group.
const GROUP_CLUSTERS: usize = 24;

/// What a directory says of a segment's groups. A small segment has none. Their centres are stored
/// after the centroids, in the same array.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Groups {
    /// One more than each group's last cluster.
    ends: Vec<u32>,
    /// For each group, the least and the greatest distance of a centroid from its centre.
    pub inner_spreads: Vec<f32>,
    pub outer_spreads: Vec<f32>,
}

/// A cluster whose outer radius is over this many times its inner one holds *strays*: rows that are
/// far from every centroid, and that a search would not look for there.
const STRAY_RATIO: f32 = 2.0;

/// How far from its centroid a cluster with these radii has strays, or zero if it has none.
pub fn stray_radius(inner: f32, outer: f32) -> f32 {
    if outer > STRAY_RATIO * inner { outer } else { 0.0 }
}

/// For each group, the least inner radius of its clusters, and the greatest outer and stray radii.
pub struct GroupRadii {
    pub inner: Vec<f32>,
    pub outer: Vec<f32>,
    pub stray: Vec<f32>,
}

impl Groups {
    /// Puts `clusters` in the order of their groups. Also gives each group's centre.
    pub fn arrange(clusters: &mut Vec<Cluster>, seed: u64) -> (Self, Vec<Vec<f32>>) {
        let (mut groups, mut centres) = (Self::default(), Vec::new());
        if clusters.len() < MIN_GROUPED_CLUSTERS {
            return (groups, centres);
        }
        let centroids = Vec::from_iter(clusters.iter().map(|cluster| &cluster.centroid[..]));
        let origin = vec![0.0; centroids[0].len()];
        let points =
            Points::new(&Frame { metric: Metric::EuclideanSquared, center: origin }, &centroids);
        let mut unplaced = Vec::from_iter(clusters.drain(..).map(Some));
        for Cluster { centroid: centre, rows: members } in
            kmeans::cluster(&points, GROUP_CLUSTERS, seed)
        {
            let (mut inner, mut outer) = (f32::MAX, 0.0f32);
            for member in members {
                let cluster = unplaced[member as usize].take().expect("it is in one group");
                let spread =
                    floats::wide_squared_distance(&cluster.centroid, &centre).sqrt() as f32;
                (inner, outer) = (inner.min(spread), outer.max(spread));
                clusters.push(cluster);
            }
            groups.ends.push(clusters.len() as u32);
            groups.inner_spreads.push(inner);
            groups.outer_spreads.push(outer);
            centres.push(centre);
        }
        (groups, centres)
    }

    /// Whether they divide up exactly so many `clusters`, if there are any groups.
    pub fn is_sound(&self, clusters: usize) -> bool {
        self.ends.first() != Some(&0)
            && self.ends.last().is_none_or(|&end| end as usize == clusters)
            && self.ends.is_sorted_by(|left, right| left < right)
            && [&self.inner_spreads, &self.outer_spreads].iter().all(|spreads| {
                spreads.len() == self.ends.len() && spreads.iter().all(|spread| *spread >= 0.0)
            })
    }

    /// Sums up the radii of the clusters.
    pub fn radii(&self, inner: &[f32], outer: &[f32]) -> GroupRadii {
        let each = |radii: &[f32], pick: fn(f32, f32) -> f32| {
            let of_group =
                |group| self.clusters_of(group).map(|at| radii[at as usize]).reduce(pick);
            (0..self.count()).filter_map(of_group).collect()
        };
        let stray = Vec::from_iter(
            inner.iter().zip(outer).map(|(&inner, &outer)| stray_radius(inner, outer)),
        );
        GroupRadii {
            inner: each(inner, f32::min),
            outer: each(outer, f32::max),
            stray: each(&stray, f32::max),
        }
    }

    pub fn count(&self) -> u32 {
        self.ends.len() as u32
    }

    pub fn clusters_of(&self, group: u32) -> Range<u32> {
        let start = group.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        start..self.ends[group as usize]
    }
}
