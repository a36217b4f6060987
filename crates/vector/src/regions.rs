//! Divides the clusters of several segments among *regions* of the space that weigh about the same.
//!
//! It is k-means over the centroids, in which a region takes no more than its capacity. How well it
//! does affects only speed.

use std::ops::Range;

use freshet_format::{ReadError, Reader, Round};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;

use crate::index::Index;
use crate::kernels::{CodeRows, floats};

const PASSES: usize = 10;

/// A cluster's rows, and its centroid in a form that can be compared with other segments'.
type Cluster = (Range<u32>, Vec<f32>);

impl Index {
    /// Its clusters, in order.
    pub fn clusters(&self, reader: &Reader) -> Result<Vec<Cluster>, ReadError> {
        let shape = self.directory.centroid_shape();
        let (mut round, mut clusters) = (Round::default(), Vec::new());
        for numbers in self.centroids.ranges() {
            let block = round.attempt(self.block(&self.centroids, numbers.start, reader))?;
            let Some(block) = block else { continue };
            let codes = CodeRows { shape, first_row: numbers.start, bytes: &block };
            for cluster in numbers.filter(|&number| number < self.directory.clusters()) {
                let mut centroid = vec![0.0; shape.dimensions()];
                codes.add_to(cluster, &mut centroid);
                self.directory.rotation.undo(&mut centroid);
                centroid.truncate(self.dimensions());
                floats::add_scaled(&mut centroid, &self.directory.frame.center, 1.0);
                clusters.push((self.rows_of(cluster), centroid));
            }
        }
        round.finish().map(|()| clusters)
    }
}

/// Some rows that go to one region together.
#[derive(Clone, Copy)]
pub struct WeightedPoint<'a> {
    /// Where they lie. Items that all have no coordinates fill the regions in order.
    pub centroid: &'a [f32],
    /// What they count for against a region's capacity. Not zero.
    pub weight: u64,
}

/// The region of each item, among as many regions as have `capacities`. A capacity is exceeded
/// only by an item that fits nowhere.
pub fn divide(items: &[WeightedPoint<'_>], capacities: &[u64], seed: u64) -> Vec<usize> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut draw = || items.choose_weighted(&mut random, |item| item.weight).ok();
    let mut centres: Vec<Vec<f32>> =
        capacities.iter().filter_map(|_| Some(draw()?.centroid.to_vec())).collect();
    let mut regions = Vec::new();
    for _ in 0..PASSES {
        regions = assign(items, &centres, capacities.to_vec());
        let mut weights = vec![0; centres.len()];
        for (item, &region) in items.iter().zip(&regions) {
            // A running mean, so that a region without items keeps its centre.
            weights[region] += item.weight;
            let share = item.weight as f32 / weights[region] as f32;
            for (centre, value) in centres[region].iter_mut().zip(item.centroid) {
                *centre += share * (value - *centre);
            }
        }
    }
    regions
}

/// Gives each item the nearest region that has `room`. Those with the most to lose choose first.
fn assign(items: &[WeightedPoint<'_>], centres: &[Vec<f32>], mut room: Vec<u64>) -> Vec<usize> {
    let preferences = items.iter().map(|item| {
        let distances = centres.iter().map(|it| floats::wide_squared_distance(it, item.centroid));
        let mut ranked = Vec::from_iter(distances.zip(0usize..));
        ranked.sort_by(|left, right| left.0.total_cmp(&right.0));
        ranked
    });
    let mut turns = Vec::from_iter(preferences.enumerate());
    let regret = |ranked: &[(f64, usize)]| ranked.get(1).map_or(0.0, |next| next.0 - ranked[0].0);
    turns.sort_by(|left, right| regret(&right.1).total_cmp(&regret(&left.1)));
    let mut regions = vec![0; items.len()];
    for (item, ranked) in turns {
        let (weight, choices) = (items[item].weight, ranked.iter().map(|&(_, region)| region));
        let fitting = choices.clone().find(|&region| room[region] >= weight);
        let region = fitting.or_else(|| choices.max_by_key(|&region| room[region])).unwrap_or(0);
        room[region] = room[region].saturating_sub(weight);
        regions[item] = region;
    }
    regions
}

#[cfg(test)]
mod tests {
    use super::*;

    fn divide_line(points: impl Iterator<Item = f32>, capacities: &[u64]) -> Vec<usize> {
        let points = Vec::from_iter(points.map(|point| [point]));
        let items =
            Vec::from_iter(points.iter().map(|centroid| WeightedPoint { centroid, weight: 1 }));
        divide(&items, capacities, 1)
    }

    #[test]
    fn neighbours_share_a_region_in_whatever_order_they_come() {
        let regions = divide_line((0..100).map(|at| (at % 2 * 1000 + at) as f32), &[60, 60]);
        assert_ne!(regions[0], regions[1]);
        assert!(regions.chunks(2).all(|pair| pair == &regions[..2]));
    }

    #[test]
    fn no_region_exceeds_its_capacity_even_if_all_items_are_alike() {
        let regions = divide_line([7.0; 100].into_iter(), &[10, 45, 45]);
        let count = |region| regions.iter().filter(|&&it| it == region).count();
        assert_eq!([0, 1, 2].map(count), [10, 45, 45]);
    }
}
