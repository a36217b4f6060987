//! The trivially correct namespace that the real one is compared with: a map and a full scan.

mod metadata;
mod shaping;
mod text;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub use self::metadata::{Related, half_weights, page};
pub use self::shaping::{MAX_DIST, MIN_DIST, Shaped};
pub use self::text::{Relevance, TextSearch, TokenFilter, TokenRule, WORDS, text};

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
    /// What else it holds.
    pub shape: Shape,
}

/// What rows hold beside a vector and a few numbers. All the rows of a run have one shape.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shape {
    /// A [`text`], unless that is null.
    pub has_text: bool,
    /// A vector in [`Space::Second`]. Beside a text it is nullable, and one row in three lacks it.
    pub has_second_vector: bool,
    /// A `json` value with a [`page`].
    pub has_metadata: bool,
    /// A [weight](half_weights).
    pub has_weight: bool,
}

impl Row {
    /// Whether the row with this `id` has that vector.
    pub fn has_vector(&self, id: u64, space: Space) -> bool {
        let is_null = self.shape.has_text && (self.born + id).is_multiple_of(3);
        space == Space::First || (self.shape.has_second_vector && !is_null)
    }
}

/// One of a row's vector attributes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Space {
    /// The one that every row has.
    First,
    /// It has only three dimensions, so its last coordinate here is always 0.
    Second,
}

impl Space {
    /// This vector of the row that write `born` gave `id`.
    pub fn vector(self, born: u64, id: u64) -> Vector {
        match self {
            Self::First => vector(born, id),
            Self::Second => {
                let [x, y, z, _] = vector(born * 7 + 3, id * 3);
                [x, y, z, 0]
            }
        }
    }
}

/// The first vector of the row that write `born` gave `id`.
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

/// The parts of a schema that can change back and forth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Options {
    /// How the text is searched, if it can be.
    pub text_search: Option<TextSearch>,
    /// Whether queries may not order by the stamp.
    pub is_stamp_unfilterable: bool,
    /// Whether the path to the [`page`] is declared.
    pub has_path: bool,
}

/// What a namespace holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Contents {
    /// Its documents.
    pub rows: Rows,
    /// Its schema.
    pub options: Options,
    /// Whether it refuses every other change.
    pub is_read_only: bool,
    /// Whether a schema created it, and no upsert has followed. It then has only `text` and `stamp`.
    pub is_unsettled: bool,
}

/// A namespace; `None` while it does not exist.
pub type State = Option<Arc<Contents>>;

/// One write request.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// Unique among a run's writes.
    pub stamp: u64,
    /// The score given to every row that it upserts or patches.
    pub score: u64,
    /// The shape of the rows that it upserts.
    pub shape: Shape,
    /// It does nothing if the row with this id has this score.
    pub unless: Option<(u64, u64)>,
    /// First, changes the schema.
    pub options: Option<Options>,
    /// Then deletes the rows with this score,
    pub delete_where: Option<u64>,
    /// or else those whose text passes this. Its `options` must then turn text search on.
    pub delete_containing: Option<TokenFilter>,
    /// or else those that have the score of the row with this id.
    pub delete_peers_of: Option<u64>,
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
    Nearest { space: Space, to: Vector, limit: usize, below: Option<u64>, is_exact: bool },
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
    /// The `limit` rows with a score below `below` that BM25 ranks best for `words`.
    #[allow(missing_docs, reason = "described above")]
    Keywords { words: String, limit: usize, below: Option<u64> },
    /// The rows whose text passes this.
    Containing(TokenFilter),
    /// It is asked only of rows that have texts.
    Shaped(Shaped),
    /// The rows that pass this.
    Related(Related),
}

/// Something that a client asks of a namespace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    /// A write.
    Write(Batch),
    /// Deletes the namespace.
    Delete,
    /// Copies another namespace, which never changes and holds this.
    Copy(String, Arc<Contents>),
    /// Branches another as it was at a commit stamp. No history has it, since nothing else is sent to a branch.
    #[allow(missing_docs, reason = "described above")]
    Branch { source: String, as_of: i64, is_hold: bool },
    /// Undoes its deletion. Only the checker knows what that has left.
    Undelete,
    /// Asks for a purge, after which nothing is left.
    Purge,
    /// Makes it read-only, or writable again.
    SetReadOnly(bool),
    /// A query.
    Read(Query),
    /// Whether the namespace exists and is read-only, by its metadata.
    Exists,
    /// Whether a listing shows it.
    Listed,
}

/// What a client learns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// No such namespace.
    Absent,
    /// A copy's destination has documents, a name to undelete is in use, or a write's condition fails.
    Occupied,
    /// The namespace is read-only.
    ReadOnly,
    /// Done; or, it exists.
    Yes,
    /// The ids upserted, patched and deleted. Deletes by id with no condition are left out, since
    /// the API lets them count unknown ids.
    Affected([BTreeSet<u64>; 3]),
    /// A query's rows, in order.
    Rows(Vec<(u64, Row)>),
    /// A keyword query's rows, best first.
    Ranked(Vec<(u64, Row, Relevance)>),
    /// Rows by id, each with its highlights.
    Highlighted(Vec<(u64, Row, Vec<String>)>),
    /// Each group's key and numbers.
    Groups(Vec<[u64; 3]>),
    /// A count.
    Count(u64),
    /// The schema does not allow the query.
    Disallowed,
    /// A branch's time is no longer kept.
    TooEarly,
}

impl Answer {
    /// The rows that it shows.
    pub fn rows(&self) -> Vec<(u64, Row)> {
        match self {
            Self::Rows(rows) => rows.clone(),
            Self::Ranked(rows) => rows.iter().map(|&(id, row, _)| (id, row)).collect(),
            Self::Highlighted(rows) => rows.iter().map(|&(id, row, _)| (id, row)).collect(),
            _ => Vec::new(),
        }
    }
}

impl Operation {
    /// Whether it never changes the namespace.
    pub fn is_read(&self) -> bool {
        matches!(self, Self::Read(_) | Self::Exists | Self::Listed)
    }

    /// Carries the operation out.
    pub fn apply(&self, state: &mut State) -> Answer {
        match (self, &*state) {
            (Self::Write(_) | Self::Delete | Self::Copy(..) | Self::Exists, Some(contents))
                if contents.is_read_only =>
            {
                Answer::ReadOnly
            }
            (Self::Write(batch), None) if batch.upserts.is_empty() => {
                let created =
                    |options| Contents { options, is_unsettled: true, ..Contents::default() };
                *state = batch.options.map(created).map(Arc::new);
                Answer::Affected(Default::default())
            }
            (Self::Write(batch), _) => batch.apply(Arc::make_mut(state.get_or_insert_default())),
            (Self::Copy(..), Some(contents)) if !contents.rows.is_empty() => Answer::Occupied,
            (Self::Copy(_, contents), _) => {
                *state = Some(contents.clone());
                Answer::Yes
            }
            (Self::Branch { .. } | Self::Purge, _) => Answer::Yes,
            (_, None) => Answer::Absent,
            (Self::Undelete, _) => Answer::Occupied,
            (Self::Delete, _) => {
                *state = None;
                Answer::Yes
            }
            (Self::SetReadOnly(is_read_only), _) => {
                Arc::make_mut(state.get_or_insert_default()).is_read_only = *is_read_only;
                Answer::Yes
            }
            (Self::Exists | Self::Listed, _) => Answer::Yes,
            (Self::Read(query), Some(contents))
                if contents.is_unsettled && query.needs_an_upsert() =>
            {
                Answer::Disallowed
            }
            (Self::Read(query), Some(contents)) => query.answer(contents),
        }
    }

    /// Whether this read may get the answer `given` in `state`.
    pub(crate) fn allows(&self, state: &State, given: &Answer) -> bool {
        let expected = self.apply(&mut state.clone());
        let (Self::Read(Query::Keywords { words, below, .. }), Answer::Ranked(given)) =
            (self, given)
        else {
            return expected == *given;
        };
        // Rounding decides the order of rows whose scores are all but equal. So each row must have
        // its own score, and each place the score that belongs there.
        let all =
            Self::Read(Query::Keywords { words: words.clone(), limit: usize::MAX, below: *below });
        let (Answer::Ranked(best), Answer::Ranked(all)) = (expected, all.apply(&mut state.clone()))
        else {
            return false;
        };
        let has_true_scores = given.iter().all(|row| all.contains(row));
        has_true_scores && given.iter().map(|row| row.2).eq(best.iter().map(|row| row.2))
    }
}

impl Batch {
    fn apply(&self, Contents { rows, options, is_unsettled, .. }: &mut Contents) -> Answer {
        let Self { stamp, score, shape, .. } = *self;
        if self
            .unless
            .is_some_and(|(id, score)| rows.get(&id).is_some_and(|row| row.score == score))
        {
            return Answer::Occupied;
        }
        let mut doomed_scores = metadata::scores_of(rows, self.delete_peers_of.as_slice());
        doomed_scores.extend(self.delete_where);
        *options = self.options.unwrap_or(*options);
        *is_unsettled &= self.upserts.is_empty();
        let [mut upserted, mut patched, mut deleted] = <[BTreeSet<u64>; 3]>::default();
        let doomed =
            rows.extract_if(.., |&id, row| match (&self.delete_containing, options.text_search) {
                (Some(filter), Some(search)) => search.matches(filter, id, row),
                _ => doomed_scores.contains(&row.score),
            });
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
                rows.insert(id, Row { born: stamp, stamp, score, shape });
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
    /// Whether it names `score`, `mark` or `second`, which enter the schema with the first upsert.
    pub(crate) fn needs_an_upsert(&self) -> bool {
        match self {
            Self::Nearest { space, below, .. } => *space == Space::Second || below.is_some(),
            Self::Keywords { below, .. } => below.is_some(),
            Self::Count(_)
            | Self::Related(Related::Weighing(_))
            | Self::Shaped(
                Shaped::Glob(_) | Shaped::Sorted { .. } | Shaped::Groups | Shaped::Largest(_),
            ) => true,
            _ => false,
        }
    }

    fn answer(&self, contents: &Contents) -> Answer {
        let Contents { rows, options, .. } = contents;
        let matching = |below| {
            rows.iter().filter(move |(_, row)| is_below(row, below)).map(|(&id, &row)| (id, row))
        };
        match *self {
            Self::All | Self::Halves(_) => Answer::Rows(matching(None).collect()),
            Self::Shaped(ref shaped) => shaped.answer(contents),
            Self::Related(ref related) => related.answer(contents),
            Self::Size => Answer::Count(rows.len() as u64),
            Self::Among(ref ids) => {
                Answer::Rows(matching(None).filter(|(id, _)| ids.contains(id)).collect())
            }
            Self::Latest(_) if options.is_stamp_unfilterable => Answer::Disallowed,
            Self::Latest(limit) => {
                let mut latest: Vec<_> = matching(None).collect();
                latest.sort_by_key(|&(id, row)| (std::cmp::Reverse(row.stamp), id));
                latest.truncate(limit);
                Answer::Rows(latest)
            }
            Self::Count(below) => Answer::Count(matching(Some(below)).count() as u64),
            Self::Containing(ref filter) => {
                let Some(search) = options.text_search else { return Answer::Disallowed };
                let passes = |(id, row): &(u64, Row)| search.matches(filter, *id, row);
                Answer::Rows(matching(None).filter(passes).collect())
            }
            Self::Keywords { ref words, limit, below } => {
                let Some(search) = options.text_search else { return Answer::Disallowed };
                let mut ranked = search.rank(rows, words);
                ranked.retain(|(_, row, _)| is_below(row, below));
                ranked.truncate(limit);
                Answer::Ranked(ranked)
            }
            Self::Nearest { space, to, limit, below, .. } => {
                let mut nearest: Vec<_> = matching(below).collect();
                nearest.retain(|(id, row)| row.has_vector(*id, space));
                nearest.sort_by_cached_key(|&(id, row)| {
                    (distance(to, space.vector(row.born, id)), id)
                });
                nearest.truncate(limit);
                Answer::Rows(nearest)
            }
        }
    }
}

fn is_below(row: &Row, limit: Option<u64>) -> bool {
    limit.is_none_or(|limit| row.score < limit)
}
