//! `limit.distinct`: leaves out each row that is a near-copy of a better one.
//!
//! Whether a row stays depends on which better rows did, so no part of a search can decide it. A query therefore asks
//! for more rows than it needs, each with its vector, and they are thinned once the answer is whole.

use freshet_governor::{hold, spend};

use super::limits::{LEAST_CANDIDATES, MAX_CANDIDATES, MAX_DISTINCT_ROWS};
use crate::{Computed, Error, Metric, Row, Vector, refuse};

/// Begins the name under which a query computes its rows' vectors for itself. No client can use it.
pub const OWN_POINT: &str = "$point.";
/// By default, so many candidates are asked for each row that is needed.
const CANDIDATES_PER_ROW: usize = 5;
const _: () = assert!(MAX_DISTINCT_ROWS * CANDIDATES_PER_ROW <= MAX_CANDIDATES);
/// A comparison ends after the first so many dimensions that show the vectors to be apart.
const STRIDE: usize = 32;

/// How one query's candidates become its page.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Collapse {
    /// Rows that are nearer than this are copies.
    pub min_distance: f64,
    /// How many different rows to skip.
    pub offset: usize,
    /// How many to return after those.
    pub limit: usize,
}

impl Collapse {
    /// How many rows to look at, if the client does not say.
    pub fn usual_candidates(self) -> usize {
        ((self.offset + self.limit) * CANDIDATES_PER_ROW).max(LEAST_CANDIDATES)
    }

    /// Refuses a page that lies too deep.
    pub fn checked(self) -> Result<Self, Error> {
        if self.offset.saturating_add(self.limit) > MAX_DISTINCT_ROWS {
            refuse!(
                "with `limit.distinct`, `offset` plus the limit may be at most {MAX_DISTINCT_ROWS}"
            );
        }
        Ok(self)
    }

    /// The page of `rows`, which lose the vectors that were computed under a name that begins with `label`.
    pub fn cut(self, rows: impl Iterator<Item = Row>, label: &str) -> Vec<Row> {
        let mut kept: Vec<Point> = Vec::new();
        let different = rows.filter_map(|mut row| {
            let computed = row.computed.extract_if(.., |(name, _)| name.starts_with(label)).next();
            // A row that lacks the vector is a copy of nothing.
            if let Some((_, Computed::Point(metric, vector))) = computed {
                let point = Point::new(metric, vector);
                if kept.iter().any(|better| better.is_within(self.min_distance, &point)) {
                    return None;
                }
                hold(size_of::<Point>() as u64);
                kept.push(point);
            }
            Some(row)
        });
        different.skip(self.offset).take(self.limit).collect()
    }
}

/// A vector, and the factor that makes its metric a sum of squares. Under the cosine, a zero vector has none.
struct Point(Vector, Option<f64>);

impl Point {
    fn new(metric: Metric, vector: Vector) -> Self {
        spend(vector.0.len() as u64);
        if metric == Metric::EuclideanSquared {
            return Self(vector, Some(1.0));
        }
        // One minus the cosine is half the squared distance of the unit vectors.
        let squares: f64 = vector.0.iter().map(|it| f64::from(*it).powi(2)).sum();
        Self(vector, (squares > 0.0).then(|| (2.0 * squares).sqrt().recip()))
    }

    fn is_within(&self, distance: f64, other: &Self) -> bool {
        let Some((scale, other_scale)) = self.1.zip(other.1) else { return 1.0 < distance };
        let square = |(ours, theirs): (&f32, &f32)| {
            (f64::from(*ours) * scale - f64::from(*theirs) * other_scale).powi(2)
        };
        let mut sum = 0.0;
        self.0.0.chunks(STRIDE).zip(other.0.0.chunks(STRIDE)).all(|(ours, theirs)| {
            spend(STRIDE as u64);
            sum += ours.iter().zip(theirs).map(square).sum::<f64>();
            sum < distance
        })
    }
}
