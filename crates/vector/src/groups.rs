//! The second level of a large segment's index: its clusters lie in *groups* with similar centroids.
//!
//! A query's [home](crate::home) is looked for only in the few groups whose centres are nearest. That
//! spares a build most of the centroids, for each of its rows.

use std::ops::Range;

use freshet_model::Metric;
use serde::{Deserialize, Serialize};

use crate::frame::Frame;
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
            let take = |member: u32| unplaced[member as usize].take().expect("it is in one group");
            clusters.extend(members.into_iter().map(take));
            groups.ends.push(clusters.len() as u32);
            centres.push(centre);
        }
        (groups, centres)
    }

    /// Whether they divide up exactly so many `clusters`, if there are any groups.
    pub fn is_sound(&self, clusters: usize) -> bool {
        self.ends.last().is_none_or(|&end| end as usize == clusters) && self.ends.is_sorted()
    }

    /// Leaves out the clusters that are not `kept`. A group stays even if it is left with none,
    /// since the groups that a row's search opens must not change.
    pub fn keep(&mut self, kept: &[bool]) {
        let (mut start, mut count) = (0, 0);
        for end in &mut self.ends {
            count += kept[start..*end as usize].iter().filter(|kept| **kept).count() as u32;
            start = std::mem::replace(end, count) as usize;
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
