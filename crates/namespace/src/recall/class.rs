//! The kinds of query whose recall is measured apart.

/// The most rows that a query of each depth searches for, but for the deepest. One missed row is much
/// of a short answer, and little of a long one.
const MAX_ROWS: [usize; 2] = [2, 32];

/// A depth, with or without a filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct QueryClass(u8);

impl QueryClass {
    /// The queries that search only the nearest clusters, which no target binds. It is the last class.
    pub const WITH_CLUSTER_SHARE: Self = Self(2 * (MAX_ROWS.len() as u8 + 1));
    pub const COUNT: usize = Self::WITH_CLUSTER_SHARE.number() + 1;

    /// The class of a search for so many `rows`.
    pub fn new(rows: usize, is_filtered: bool) -> Self {
        let depth = MAX_ROWS.partition_point(|&most| most < rows);
        Self(2 * depth as u8 + u8::from(is_filtered))
    }

    /// A number below [`Self::COUNT`].
    pub const fn number(self) -> usize {
        self.0 as usize
    }
}
