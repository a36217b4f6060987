//! How many standard deviations each test allows a row, for the recall that a query asks.
//!
//! A row that only just belongs in the answer fails a test with the chance of a normal value beyond
//! that many. Its chances in the sieve and in its codes add up to less than the target leaves. Nearer rows
//! fail far less often, so a query's recall is usually much higher.

use freshet_model::Effort;

/// What a row is allowed in each test.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Leeway {
    /// Misses under 7% of the rows on an answer's edge.
    Narrow,
    /// Under 2%.
    #[default]
    Usual,
    /// Under 1%.
    Wide,
    /// So few that a search counts as exact. Small searches can afford it.
    Ample,
    /// The same, and it also allows for the rare codes that err far more than the others.
    Certain,
}

impl Leeway {
    pub const KINDS: usize = Self::Certain as usize + 1;

    pub fn of(effort: Effort) -> Self {
        match effort {
            Effort::Target(target) => match u8::from(target) {
                ..=92 => Self::Narrow,
                93..=97 => Self::Usual,
                _ => Self::Wide,
            },
            Effort::NearestClusters(_) => Self::Usual,
            Effort::Page | Effort::Exact => Self::Certain,
        }
    }

    /// For the count of a row's signs that differ from the query's.
    pub fn of_signs(self) -> f32 {
        [1.8, 2.3, 3.1, 6.0, 6.0][self as usize]
    }

    /// For the estimate from a code that has no refinement.
    pub fn of_code(self) -> f32 {
        [2.0, 2.5, 2.5, 6.0, 6.0][self as usize]
    }

    /// For the estimates before a [refinement](crate::refinement) and after. Together they miss about as
    /// many rows as the one test of another code.
    pub fn of_refined_code(self) -> [f32; 2] {
        [[2.1, 2.4], [2.5, 2.8], [2.6, 2.9], [6.0; 2], [6.0; 2]][self as usize]
    }
}
