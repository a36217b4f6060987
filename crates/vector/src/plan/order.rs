//! Which [tiles](crate::tiles) a search visits, and in what order.
//!
//! A tile is sifted against the answer's radius so far, and a wider one costs more signs and more codes. So
//! the tiles of all segments take turns by their nearest centroids, and most meet a radius that is nearly final.

use std::mem::take;

use freshet_model::ClusterShare;

use super::{Kind, Plan, Step};
use crate::target::Target;
use crate::tiles::{LEFT_OUT, TILE_STRIPS};

/// The tiles of a step are scored in one batch, whose loads overlap.
const STEP_TILES: usize = 4;

impl Plan {
    /// Leaves out all but the nearest `share` of the clusters that have a match, whichever segments those are in.
    /// At least `count` stay, so that the answer is full.
    pub(super) fn keep_nearest_clusters(&mut self, share: ClusterShare, count: usize) {
        let of_clusters = || {
            self.steps.iter().filter(|it| it.kind == Kind::Strips).map(|it| it.distances.clone())
        };
        let all = of_clusters().flat_map(|places| &self.distances[places]);
        let mut occupied = Vec::from_iter(all.copied().filter(|it| it.is_finite()));
        let kept = share.of(occupied.len()).max(count);
        if kept >= occupied.len() {
            return;
        }
        let limit = *occupied.select_nth_unstable_by(kept - 1, f32::total_cmp).1;
        for distance in of_clusters().flatten() {
            if self.distances[distance] > limit {
                self.distances[distance] = LEFT_OUT;
            }
        }
    }

    /// Drops the tiles that have no cluster left. Those of a segment whose codes are in memory
    /// are then divided into steps, the nearest first.
    pub(super) fn order_tiles(&mut self, targets: &[Target<'_>]) {
        let mut tiles = Vec::new();
        for step in self.steps.extract_if(.., |it| it.kind == Kind::Strips).collect::<Vec<_>>() {
            let (target, mut strips) = (&targets[step.target], take(&mut self.listed));
            let (directory, distances) =
                (&target.index.directory, &self.distances[step.distances.clone()]);
            self.numbers[step.items.clone()].clone_into(&mut strips);
            let mut start = 0;
            for own in strips.chunk_by(|it, next| it / TILE_STRIPS == next / TILE_STRIPS) {
                let clusters =
                    directory.clusters_among(directory.rows_of_tile(own[0] / TILE_STRIPS));
                // Distances sort as their bits do, and those of clusters with nothing to score come last.
                let least =
                    distances[clusters].iter().fold(u32::MAX, |least, it| least.min(it.to_bits()));
                tiles.extend((least < f32::INFINITY.to_bits()).then_some((
                    least,
                    start,
                    own.len(),
                )));
                start += own.len();
            }
            // Codes from the disk or the bucket are read in long runs, and so in the order in which they are stored.
            let is_reordered = target.has_codes_at_hand();
            if is_reordered {
                tiles.sort_unstable();
            }
            let mut end = step.items.start;
            for joined in tiles.chunks(if is_reordered { STEP_TILES } else { usize::MAX }) {
                let first = end;
                for &(_, start, length) in joined {
                    self.numbers[end..][..length].copy_from_slice(&strips[start..][..length]);
                    end += length;
                }
                let nearness =
                    if is_reordered { f32::from_bits(joined[0].0) } else { step.nearness };
                self.steps.push(Step {
                    nearness,
                    items: first..end,
                    distances: step.distances.clone(),
                    ..step
                });
            }
            tiles.clear();
            self.listed = strips;
        }
    }
}
