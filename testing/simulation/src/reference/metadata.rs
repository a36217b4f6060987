//! A `json` value with a path, a number that widens, and subqueries, worked out from the rows.

use std::collections::BTreeSet;

use super::{Answer, Contents, Row, Rows};

/// What the row that write `born` gave `id` has at its path. One in five has a text there, which is null.
pub fn page(born: u64, id: u64) -> Option<u64> {
    Some((born + id) % 5).filter(|page| *page < 4)
}

/// That row's weight, in halves. The first write with an odd one widens the attribute.
pub fn half_weights(born: u64, id: u64) -> u64 {
    2 * ((born + id) % 4) + u64::from(born % 16 == 15)
}

/// The scores of the rows with these `ids`.
pub(super) fn scores_of(rows: &Rows, ids: &[u64]) -> BTreeSet<u64> {
    ids.iter().filter_map(|id| rows.get(id)).map(|row| row.score).collect()
}

/// A filter that is asked only of rows that have metadata.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Related {
    /// The rows with this [`page`], if that path is declared.
    OnPage(u64),
    /// The same rows, by the key that their sparse vectors have for it.
    Weighing(u64),
    /// Those whose weight is above this.
    Heavier(u64),
    /// Those that have the score of one of the rows with these ids, by a subquery.
    PeersOf(Vec<u64>),
}

impl Related {
    pub(super) fn answer(&self, Contents { rows, options, .. }: &Contents) -> Answer {
        let passing = |passes: &dyn Fn(u64, &Row) -> bool| {
            Answer::Rows(
                rows.iter()
                    .filter(|(id, row)| passes(**id, row))
                    .map(|(id, row)| (*id, *row))
                    .collect(),
            )
        };
        match self {
            Self::OnPage(_) if !options.has_path => Answer::Disallowed,
            Self::OnPage(sought) | Self::Weighing(sought) => {
                passing(&|id, row| page(row.born, id) == Some(*sought))
            }
            Self::Heavier(least) => passing(&|id, row| half_weights(row.born, id) > 2 * least),
            Self::PeersOf(ids) => {
                let scores = scores_of(rows, ids);
                passing(&|_, row| scores.contains(&row.score))
            }
        }
    }
}
