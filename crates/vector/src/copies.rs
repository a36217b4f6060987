//! Tells how many different things an answer holds, when some of its rows may be copies.
//!
//! Ten different rows are missed one at a time. Ten copies of a passage are missed together, so a
//! search that has found copies must be far surer that it has missed nothing.
//!
//! Two rows count as copies if they are much nearer to each other than to the query. That is judged
//! from the length and a few signs of their residuals, as if they had the same centroid. So it errs
//! towards caution for rows of different clusters, which are further apart than that.

use crate::shortlist::Entry;

/// A row counts in full if its squared distance from every better row is at least this share of
/// its squared distance from the query. Below that it counts for less, and soon for nothing.
const DISTINCT_SHARE: f32 = 0.35;
/// What a row counts for outside the segment that has the most. A copy in another segment has
/// another centroid, and may not be recognised.
const OTHER_SEGMENT_WEIGHT: f32 = 0.3;
/// A row is compared with at most this many better ones. Its copies have estimates near its own.
const MAX_COMPARISONS: usize = 16;

/// How many different things `answer` holds.
pub fn distinct_rows(answer: &[Entry]) -> f32 {
    let mut counts = Vec::new();
    for (entry, novelty) in answer.iter().zip(novelties(answer)) {
        counts.resize(counts.len().max(entry.segment as usize + 1), 0.0);
        counts[entry.segment as usize] += novelty;
    }
    let most = counts.iter().copied().fold(0.0, f32::max);
    most + OTHER_SEGMENT_WEIGHT * (counts.iter().sum::<f32>() - most)
}

/// For each row of `answer`, which is in order of estimate, how much it adds: 0 for a copy of a
/// better row, and 1 for a row unlike any.
fn novelties(answer: &[Entry]) -> impl Iterator<Item = f32> {
    answer.iter().enumerate().map(|(rank, entry)| {
        let better = &answer[rank.saturating_sub(MAX_COMPARISONS)..rank];
        let gaps = better.iter().map(|other| entry.sketch.squared_distance(other.sketch));
        let gap = gaps.fold(f32::INFINITY, f32::min);
        let distinct_gap = DISTINCT_SHARE * (entry.estimate.max(0.0) + entry.slack);
        if gap >= distinct_gap { 1.0 } else { (gap / distinct_gap).powi(4) }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codes::{Codes, length_per_scale};
    use crate::kernels::{Batch, CodeLayout, Width};
    use crate::sketch::Sketch;
    use crate::tests::noise;

    /// The distinct rows among `residuals` of one cluster, for a query as far off as they are long.
    fn count(width: Width, residuals: &[Vec<f32>]) -> f32 {
        let layout = CodeLayout::new(width, residuals[0].len());
        let (mut codes, mut batch) = (Codes::with_capacity(layout, 10), Batch::new(layout));
        residuals.iter().for_each(|residual| codes.push(residual, |_, _, _| 0.0));
        batch.push(codes.rows(), &Vec::from_iter(0..residuals.len() as u32));
        let estimate = crate::dot(&residuals[0], &residuals[0]);
        let entry = |place| {
            let length = batch.factors(place).scale * length_per_scale(layout);
            let sketch = Sketch { signs: batch.signs(place), length };
            Entry { segment: 0, row: 0, estimate, uncertainty: 0.0, slack: 0.0, sketch }
        };
        distinct_rows(&Vec::from_iter((0..residuals.len()).map(entry)))
    }

    #[test]
    fn copies_count_once_and_other_rows_in_full() {
        for (width, dimensions) in [(Width::One, 768), (Width::Two, 128), (Width::Four, 32)] {
            let (passages, changes) = (noise(10, dimensions, 1), noise(10, dimensions, 2));
            for (distinct, change) in [(10, 0.0), (1, 0.0), (3, 0.0), (1, 0.1), (3, 0.1)] {
                let row = |row: usize| {
                    let pairs = passages[row % distinct].iter().zip(&changes[row]);
                    pairs.map(|(value, step)| value + change * step).collect()
                };
                let counted = count(width, &Vec::from_iter((0..10).map(row)));
                assert!(
                    (counted - distinct as f32).abs() < 0.5,
                    "{counted} of {distinct}, {width:?}"
                );
            }
        }
    }

    #[test]
    fn an_answer_that_is_spread_over_segments_counts_for_less() {
        // Rows whose lengths differ this much are unlike, whatever their signs.
        let entry = |row: u32, segment| {
            let sketch = Sketch { signs: 0, length: 10.0 * row as f32 };
            Entry { segment, row, estimate: 1.0, uncertainty: 0.0, slack: 0.0, sketch }
        };
        let count_in = |segments: u32| {
            distinct_rows(&Vec::from_iter((0..10).map(|row| entry(row, row % segments))))
        };
        assert_eq!(count_in(1), 10.0);
        assert!(count_in(10) < 5.0, "{}", count_in(10));
    }
}
