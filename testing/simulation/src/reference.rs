//! The trivially correct namespace that the real one is compared with: a map and a full scan.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Vectors have small whole coordinates, so every distance is exact and ties are common.
pub type Vector = [i64; 4];

/// The stamp of the rows that copies bring. Every other write has a stamp of its own.
pub const TEMPLATE_STAMP: u64 = 0;

/// A document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    /// The write that upserted it. With the id, this determines every value that is never patched.
    pub born: u64,
    /// The write that last upserted or patched it.
    pub stamp: u64,
    /// What filters and conditions test.
    pub score: u64,
}

/// The vector of the row that write `born` gave `id`.
pub fn vector(born: u64, id: u64) -> Vector {
    let bits = (born * 1_000 + id).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    [60, 56, 52, 48].map(|shift| (bits >> shift & 15) as i64 - 8)
}

/// The squared Euclidean distance.
pub fn distance(one: Vector, other: Vector) -> i64 {
    one.iter().zip(other).map(|(a, b)| (a - b).pow(2)).sum()
}

/// Documents by id.
pub type Rows = BTreeMap<u64, Row>;

/// A namespace; `None` while it does not exist.
pub type State = Option<Arc<Rows>>;

/// One write request.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// Unique among a run's writes.
    pub stamp: u64,
    /// The score given to every row that it upserts or patches.
    pub score: u64,
    /// First, deletes the rows with this score.
    pub delete_where: Option<u64>,
    /// Then patches the rows with this score.
    pub patch_where: Option<u64>,
    /// Then, by id and with no id twice: upserts,
    pub upserts: Vec<u64>,
    /// patches,
    pub patches: Vec<u64>,
    /// and deletes,
    pub deletes: Vec<u64>,
    /// each of which skips an existing row unless its score is below this.
    pub only_below: Option<u64>,
}

/// What a query asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Query {
    /// Every row, by id.
    All,
    /// The `limit` nearest rows with a score below `below`; `is_exact` chooses kNN over ANN.
    #[allow(missing_docs, reason = "described above")]
    Nearest { to: Vector, limit: usize, below: Option<u64>, is_exact: bool },
    /// The number of rows with a score below this.
    Count(u64),
    /// The number of rows, by the namespace's metadata.
    Size,
    /// Every row, by two queries in one request: the ids below this one, and the rest.
    Halves(u64),
    /// The rows with these ids.
    Among(Vec<u64>),
    /// This many rows, by descending stamp.
    Latest(usize),
}

/// Something that a client asks of a namespace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    /// A write.
    Write(Batch),
    /// Deletes the namespace.
    Delete,
    /// Copies another namespace, which never changes and holds these rows.
    Copy(String, Arc<Rows>),
    /// A query.
    Read(Query),
    /// Whether the namespace exists, by its metadata.
    Exists,
    /// Whether a listing shows it.
    Listed,
}

/// What a client learns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// No such namespace.
    Absent,
    /// A copy's destination has documents.
    Occupied,
    /// Done; or, it exists.
    Yes,
    /// The ids upserted, patched and deleted. Deletes by id with no condition are left out, since
    /// the API lets them count unknown ids.
    Affected([BTreeSet<u64>; 3]),
    /// A query's rows, in order.
    Rows(Vec<(u64, Row)>),
    /// A count.
    Count(u64),
}

impl Operation {
    /// Whether it never changes the namespace.
    pub fn is_read(&self) -> bool {
        matches!(self, Self::Read(_) | Self::Exists | Self::Listed)
    }

    /// Carries the operation out.
    pub fn apply(&self, state: &mut State) -> Answer {
        match (self, &*state) {
            (Self::Write(batch), None) if batch.upserts.is_empty() => {
                Answer::Affected(Default::default())
            }
            (Self::Write(batch), _) => batch.apply(Arc::make_mut(state.get_or_insert_default())),
            (Self::Copy(..), Some(rows)) if !rows.is_empty() => Answer::Occupied,
            (Self::Copy(_, rows), _) => {
                *state = Some(rows.clone());
                Answer::Yes
            }
            (_, None) => Answer::Absent,
            (Self::Delete, _) => {
                *state = None;
                Answer::Yes
            }
            (Self::Exists | Self::Listed, _) => Answer::Yes,
            (Self::Read(query), Some(rows)) => query.answer(rows),
        }
    }
}

impl Batch {
    fn apply(&self, rows: &mut Rows) -> Answer {
        let Self { stamp, score, .. } = *self;
        let [mut upserted, mut patched, mut deleted] = <[BTreeSet<u64>; 3]>::default();
        let doomed = rows.extract_if(.., |_, row| Some(row.score) == self.delete_where);
        deleted.extend(doomed.map(|(id, _)| id));
        let mut patch = |id, row: &mut Row| {
            *row = Row { stamp, score, ..*row };
            patched.insert(id);
        };
        for (&id, row) in rows.iter_mut().filter(|(_, row)| Some(row.score) == self.patch_where) {
            patch(id, row);
        }
        let allows = |row: &Row| is_below(row, self.only_below);
        for &id in &self.upserts {
            if rows.get(&id).is_none_or(allows) {
                rows.insert(id, Row { born: stamp, stamp, score });
                upserted.insert(id);
            }
        }
        for &id in &self.patches {
            if let Some(row) = rows.get_mut(&id).filter(|row| allows(row)) {
                patch(id, row);
            }
        }
        for &id in &self.deletes {
            if rows.get(&id).is_some_and(allows) {
                rows.remove(&id);
                deleted.insert(id);
            }
        }
        self.answer([upserted, patched, deleted])
    }

    pub(crate) fn answer(&self, [upserted, patched, mut deleted]: [BTreeSet<u64>; 3]) -> Answer {
        deleted.retain(|id| self.only_below.is_some() || !self.deletes.contains(id));
        Answer::Affected([upserted, patched, deleted])
    }
}

impl Query {
    fn answer(&self, rows: &Rows) -> Answer {
        let matching = |below| {
            rows.iter().filter(move |(_, row)| is_below(row, below)).map(|(&id, &row)| (id, row))
        };
        match *self {
            Self::All | Self::Halves(_) => Answer::Rows(matching(None).collect()),
            Self::Size => Answer::Count(rows.len() as u64),
            Self::Among(ref ids) => {
                Answer::Rows(matching(None).filter(|(id, _)| ids.contains(id)).collect())
            }
            Self::Latest(limit) => {
                let mut latest: Vec<_> = matching(None).collect();
                latest.sort_by_key(|&(id, row)| (std::cmp::Reverse(row.stamp), id));
                latest.truncate(limit);
                Answer::Rows(latest)
            }
            Self::Count(below) => Answer::Count(matching(Some(below)).count() as u64),
            Self::Nearest { to, limit, below, .. } => {
                let mut nearest: Vec<_> = matching(below).collect();
                nearest.sort_by_cached_key(|&(id, row)| (distance(to, vector(row.born, id)), id));
                nearest.truncate(limit);
                Answer::Rows(nearest)
            }
        }
    }
}

fn is_below(row: &Row, limit: Option<u64>) -> bool {
    limit.is_none_or(|limit| row.score < limit)
}
