//! Fits the later pages of a ranking by distance to a first page that did not say that it was one.
//!
//! A query with no `offset` is a plain search, which may miss a row. A query with one is cut from the true ranking,
//! where that row lies on the first page, and pushes the first page's last row onto the second. So one row would come
//! twice, and the other never.
//!
//! A later page is therefore told which rows the [`FirstPage`] had. It reads the true ranking from its start, and
//! moves the rows that were missed to just after those. A row that has been written since was not missed, and stays.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::FixedState;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::{Attributes, OutputRequest, QueryRequest, RankBy, Subquery};
use crate::{Answer, AttributeId, QueryOutcome, Row, Scalar, Stamps, Value, WRITTEN_AT};

/// A first page's rows all lie within its length of the true ranking, plus this share of that and this many more.
const SLACK_DIVISOR: usize = 2;
const LEAST_SLACK: usize = 32;

/// Which page of which ranking a query asks for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PageKey {
    /// The hash of all that decides the ranking, which is the same on every node.
    pub ranking: u64,
    /// The rows to skip.
    pub offset: usize,
    /// The rows to return.
    pub limit: usize,
}

/// What a client was shown first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FirstPage<Ids = Vec<u32>> {
    /// The hash of each row. None are listed if it can have missed no row.
    pub ids: Ids,
    /// The commit stamp of the last write that it saw.
    pub stamp: i64,
}

/// Its distance tells it from a later version, and from another namespace's row with that id.
fn hash_of(row: &Row) -> u32 {
    let distance = row.distance.map(|it| it.to_f64().to_bits());
    FixedState::default().hash_one((&row.document.id, distance)) as u32
}

fn last_stamp(stamps: &Stamps) -> Option<i64> {
    match stamps {
        Stamps::One(stamp) => Some(*stamp),
        Stamps::Each(all) => all.iter().map(|(_, stamp)| *stamp).max(),
        Stamps::InDoubt => None,
    }
}

/// Whether `query` is, or is a part of, a page that has an `offset` above 0.
pub fn is_later_page(query: &Subquery) -> bool {
    query.is_in_later_fusion
        || matches!(query.output, OutputRequest::Rows { offset: 1.., .. })
        || query.trim.as_ref().and_then(|it| it.collapse).is_some_and(|it| it.offset > 0)
}

impl PageKey {
    /// `None` unless `query` ranks by `ANN`, with no cursor. `scope` stands for the namespaces that it searches.
    pub fn of(query: &Subquery, scope: impl Hash) -> Option<Self> {
        let OutputRequest::Rows {
            rank_by: RankBy::Nearest { name, vector, exact: false, .. },
            after: None,
            offset,
            limit,
            per,
            ..
        } = &query.output
        else {
            return None;
        };
        let filters = (&query.filter, query.confinement().map(|it| &it.filter));
        let ranking =
            FixedState::default().hash_one((scope, name, vector.0.as_bytes(), per, filters));
        Some(Self { ranking, offset: *offset, limit: *limit })
    }
}

impl FirstPage {
    /// What to remember of `query`, whose answer has these `rows` and `stamps`.
    pub fn of<'a>(
        query: &Subquery,
        rows: &'a [Row],
        stamps: &Stamps,
    ) -> FirstPage<impl ExactSizeIterator<Item = u32> + use<'a>> {
        // What `cluster_share` finds may lie anywhere in the true ranking.
        let stamp = last_stamp(stamps).filter(|_| !query.is_page && query.cluster_share.is_none());
        let listed = if stamp.is_some() { rows } else { &[] };
        FirstPage { ids: listed.iter().map(hash_of), stamp: stamp.unwrap_or_default() }
    }
}

/// What is left to do to the answer of a query that has been widened.
pub struct Reordering {
    query: usize,
    offset: usize,
    limit: usize,
    returns_stamps: bool,
    /// Its ids ascend.
    first: FirstPage,
}

impl Reordering {
    /// Has the query with that `number` read the start of its ranking too, unless the `first` page cannot matter to it.
    pub fn widening(
        request: &mut QueryRequest,
        number: usize,
        mut first: FirstPage,
    ) -> Option<Self> {
        let query = request.0.get_mut(number)?;
        let OutputRequest::Rows { offset, limit, attributes, .. } = &mut query.output else {
            return None;
        };
        let reach = first.ids.len() + first.ids.len() / SLACK_DIVISOR + LEAST_SLACK;
        if first.ids.is_empty() || *offset >= reach {
            return None;
        }
        first.ids.sort_unstable();
        let returns_stamps = matches!(attributes, Attributes::Only(names) if names.iter().any(|it| it == WRITTEN_AT));
        let reordering =
            Self { query: number, offset: *offset, limit: *limit, returns_stamps, first };
        (*offset, *limit, query.reads_stamps) = (0, reach.max(*offset + *limit), true);
        Some(reordering)
    }

    /// Cuts the page that was asked for out of the widened answer.
    pub fn apply(&self, outcome: &mut QueryOutcome) {
        let Some(Answer::Rows(rows)) = outcome.answers.get_mut(self.query) else { return };
        let was_shown = |row: &Row| self.first.ids.binary_search(&hash_of(row)).is_ok();
        let end = rows.iter().rposition(was_shown).map_or(0, |last| last + 1);
        // Another node's rows come with no stamps. None is later than the last write of all.
        let latest = last_stamp(&outcome.stamps);
        let was_there = |row: &Row| match row.document.get(AttributeId::WRITTEN_AT) {
            Some(Value::Scalar(Scalar::Datetime(stamp))) => *stamp <= self.first.stamp,
            _ => latest.is_some_and(|stamp| stamp <= self.first.stamp),
        };
        let mut places = Vec::from_iter(0..rows.len());
        places[..end].sort_by_key(|place| !was_shown(&rows[*place]) && was_there(&rows[*place]));

        let mut is_kept = vec![false; rows.len()];
        places.iter().skip(self.offset).take(self.limit).for_each(|place| is_kept[*place] = true);
        let mut is_kept = is_kept.into_iter();
        rows.retain(|_| is_kept.next() == Some(true));
        if !self.returns_stamps {
            let all = rows.iter_mut().map(|row| &mut row.document.attributes);
            all.for_each(|it| it.retain(|(id, _)| *id != AttributeId::WRITTEN_AT));
        }
    }
}
