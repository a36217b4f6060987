//! What successful requests return, before it is put into JSON.

use std::cmp::Ordering;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::request::QueryRequest;
use crate::{Computed, Document, Id, Measure, MeasuredRecall, Name, Profile, Scalar, Schema};

/// The rows that one kind of operation touched.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Affected {
    /// How many.
    pub rows: u64,
    /// Which, if the request asked.
    pub ids: Vec<Id>,
}

/// What a write did. A kind of operation that the request did not use is `None`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteOutcome {
    /// Upserts.
    pub upserted: Option<Affected>,
    /// Patches, by id or by filter.
    pub patched: Option<Affected>,
    /// Deletes, by id or by filter.
    pub deleted: Option<Affected>,
    /// A by-filter operation stopped at its limit.
    pub rows_remaining: bool,
    /// The size of what was written.
    pub logical_bytes: u64,
    /// For an update: what its reply says of the namespace, encoded. Receipts are packed, which
    /// freezes the stored fields, so this is kept in a receipt of its own.
    #[serde(skip)]
    pub description: Option<Bytes>,
    /// Whether it answers a repeat, which wrote nothing.
    #[serde(skip)]
    pub is_repeat: bool,
}

impl WriteOutcome {
    /// The same, as the answer to a repeat.
    #[must_use]
    pub fn repeated(self) -> Self {
        Self { is_repeat: true, ..self }
    }
}

/// One ranked document, cut down to the query's projection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    /// The document.
    pub document: Document,
    /// Its true distance in a vector ranking, or its score in a ranking by score.
    pub distance: Option<Measure>,
    /// The attributes that were worked out for it, by name.
    pub computed: Vec<(Arc<str>, Computed)>,
}

impl Row {
    /// A row with no computed attributes, and no score.
    pub fn new(document: Document, distance: Option<f32>) -> Self {
        Self { document, distance: distance.map(Measure::Single), computed: Vec::new() }
    }

    /// Where it is, in a query across namespaces.
    pub fn namespace(&self) -> Option<&Name> {
        let mut computed = self.computed.iter();
        computed
            .find_map(|(_, it)| if let Computed::Namespace(name) = it { Some(name) } else { None })
    }

    /// The size that billing counts.
    pub fn logical_bytes(&self) -> u64 {
        let bytes = |(_, computed): &(_, Computed)| match computed {
            Computed::Fragments(fragments) => fragments.iter().map(|it| it.text.len() as u64).sum(),
            Computed::Group(_) | Computed::Namespace(_) => 0,
            Computed::Point(_, vector) => size_of_val(&*vector.0) as u64,
            Computed::Null | Computed::Number(_) | Computed::Bool(_) => size_of::<f32>() as u64,
        };
        self.document.logical_bytes() + self.computed.iter().map(bytes).sum::<u64>()
    }
}

/// An aggregate's value.
#[derive(Clone, Debug, PartialEq)]
pub enum Aggregated {
    /// A count, or an exact sum of integers.
    Integer(i128),
    /// A sum of floats, a mean or a percentile.
    Float(f64),
    /// A least or greatest value, or a group's key. `None` also stands for the mean of nothing.
    Value(Option<Scalar>),
    /// Different values, in order.
    Values(Vec<Scalar>),
}

/// The answer to one [`Query`](crate::Query).
#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    /// Ranked documents.
    Rows(Vec<Row>),
    /// Labelled numbers, in the query's order.
    Aggregates(Vec<(String, Aggregated)>),
    /// Aggregates by group.
    Groups {
        /// For each in order, its labelled keys and then its numbers.
        groups: Vec<Vec<(String, Aggregated)>>,
        /// Whether the limit has left any out.
        more: bool,
    },
}

impl Aggregated {
    /// The order of two values of one key or aggregate, with null first.
    pub fn compare(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Integer(ours), Self::Integer(theirs)) => ours.cmp(theirs),
            // Adding zero makes the two zeros equal.
            (Self::Float(ours), Self::Float(theirs)) => (ours + 0.0).total_cmp(&(theirs + 0.0)),
            (Self::Float(_), _) => Ordering::Greater,
            (_, Self::Float(_)) => Ordering::Less,
            _ => self.values().cmp(other.values()),
        }
    }

    /// The values of rows that it shows, which a count or a sum does not.
    pub fn values(&self) -> &[Scalar] {
        match self {
            Self::Integer(_) | Self::Float(_) => &[],
            Self::Value(value) => value.as_slice(),
            Self::Values(values) => values,
        }
    }
}

impl Answer {
    /// All its labelled aggregates and groups' keys.
    pub fn aggregated(&self) -> impl Iterator<Item = &(String, Aggregated)> {
        let groups = match self {
            Self::Rows(_) => &[],
            Self::Aggregates(all) => std::slice::from_ref(all),
            Self::Groups { groups, .. } => groups,
        };
        groups.iter().flatten()
    }

    /// How many rows or groups it has. Ungrouped aggregates are one group.
    pub fn count(&self) -> usize {
        match self {
            Self::Rows(rows) => rows.len(),
            Self::Aggregates(_) => 1,
            Self::Groups { groups, .. } => groups.len(),
        }
    }

    /// Its rows, of which aggregates have none.
    pub fn rows(&self) -> &[Row] {
        if let Self::Rows(rows) = self { rows } else { &[] }
    }

    /// The values that its last aggregate has, if that is a `Distinct`.
    pub fn into_values(self) -> Vec<Scalar> {
        let last = if let Self::Aggregates(mut all) = self { all.pop() } else { None };
        if let Some((_, Aggregated::Values(values))) = last { values } else { Vec::new() }
    }

    /// As [`Self::rows`].
    pub fn into_rows(self) -> Vec<Row> {
        if let Self::Rows(rows) = self { rows } else { Vec::new() }
    }
}

/// The answers to a request's queries, all from one snapshot.
#[derive(Clone, Debug, PartialEq)]
pub struct QueryOutcome {
    /// Names the attributes in the rows.
    pub schema: Arc<Schema>,
    /// In the request's order.
    pub answers: Vec<Answer>,
    /// The size of the snapshot.
    pub size: Size,
    /// The share of the blocks needed that did not have to come from the bucket.
    pub cache_hit_ratio: f64,
    /// Which state the snapshot is.
    pub stamps: Stamps,
    /// Of several namespaces, those that lack a vector or a text by which it ranks.
    pub lacking: Vec<Name>,
    /// What few replies have.
    pub notes: Option<Box<Notes>>,
}

/// See [`QueryOutcome::notes`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Notes {
    /// A page under `limit.distinct` is short, though rows beyond its candidates might have filled it.
    pub lacks_candidates: bool,
    /// Set if the request asked for it.
    pub profile: Option<Profile>,
}

impl Notes {
    /// Those of a request that has only its `profile` so far, if it asked for that.
    pub fn of(request: &QueryRequest, profile: Profile) -> Option<Box<Self>> {
        request.is_profiled().then(|| Box::new(Self { profile: Some(profile), ..Self::default() }))
    }
}

/// The commit stamps of the last changes that a query saw, in milliseconds since 1970.
#[derive(Clone, Debug, PartialEq)]
pub enum Stamps {
    /// That of its one namespace.
    One(i64),
    /// No one time stands for several namespaces, since a write to one can be under way when another has a later one.
    Each(Vec<(Name, i64)>),
    /// Its answer is right in several states, and nobody yet knows which is the true one.
    InDoubt,
}

/// How much a namespace holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    /// Live documents.
    pub rows: u64,
    /// Their approximate size.
    pub logical_bytes: u64,
    /// Upserts and deletes in the tail.
    pub unindexed_rows: u64,
    /// Their size.
    pub unindexed_bytes: u64,
}

/// A description of a namespace. Times are milliseconds since 1970.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metadata {
    /// Its schema.
    pub schema: Arc<Schema>,
    /// Its size.
    pub size: Size,
    /// Whether the index covers the whole log.
    pub up_to_date: bool,
    /// `None` only in a description that an earlier build stored.
    #[serde(default)]
    pub life: Option<crate::LifeId>,
    /// When it was created.
    pub created_at: i64,
    /// When its documents or schema last changed.
    pub updated_at: i64,
    /// `None` unless it is pinned.
    pub pinning: Option<Pinning>,
    /// One for each vector attribute.
    pub recall: Vec<MeasuredRecall>,
    /// Whether it is read-only, and where it came from.
    pub properties: crate::Properties,
}

/// A change to a namespace's settings. What is `None` stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MetadataUpdate {
    /// The least number of replicas to keep warm. Zero removes the pinning.
    pub pinned_replicas: Option<u16>,
    /// Whether writes and deletion are refused.
    pub read_only: Option<bool>,
    /// Whether it becomes a [legal hold](crate::Properties::is_hold). `read_only` is then true.
    pub makes_hold: bool,
    /// For how long its past is kept. `Some(None)` leaves that to the operator again.
    pub retention: Option<Option<Duration>>,
}

/// What an administrator can ask of a namespace's purging.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PurgeChange {
    /// Purge within this time from now on, or with `None` within the operator's.
    Within(Option<Duration>),
    /// Purge all that has been deleted or overwritten so far.
    Now,
}

/// How the purging of a namespace's deleted and overwritten rows stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeStatus {
    /// Each leaves the bucket within about this time.
    pub within: Duration,
    /// When that runs out for the oldest that a segment holds, in milliseconds since 1970.
    pub deadline: Option<i64>,
    /// Whether a purge that was asked for has yet to finish.
    pub is_purging: bool,
    /// The commit stamp of the namespace's deletion, unless it exists or an earlier build deleted it.
    #[serde(default)]
    pub deleted_at: Option<i64>,
    /// When a purge on request found nothing left of the deleted namespace.
    #[serde(default)]
    pub purged_at: Option<i64>,
}

/// What was asked for a pinned namespace, and what it has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pinning {
    /// The least number of replicas to keep warm.
    pub replicas: usize,
    /// What it has now.
    pub status: PinningStatus,
}

/// A namespace's replicas, its owner included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PinningStatus {
    /// Those that are ready or warming.
    pub replicas: usize,
    /// Those that answer queries.
    pub ready_replicas: usize,
    /// The share of their nodes' search threads that it keeps busy, from 0 to 1.
    pub utilization: f64,
    /// When this was so, in milliseconds since 1970.
    pub updated_at: i64,
}

/// ANN compared with exact search, as means over the queries tried.
#[derive(Clone, Debug, PartialEq)]
pub struct Recall {
    /// The share of the exact rows that ANN found.
    pub recall: f64,
    /// Rows that ANN returned.
    pub ann_rows: f64,
    /// Rows that exact search returned.
    pub exact_rows: f64,
    /// One for each query, if the request asked for them.
    pub ground_truth: Option<Vec<GroundTruth>>,
}

/// One query of a measurement of recall, with its exact answer.
#[derive(Clone, Debug, PartialEq)]
pub struct GroundTruth {
    /// The vector that was searched for.
    pub query: crate::Vector,
    /// Ids and distances, nearest first.
    pub nearest: Vec<Row>,
}

/// One page of namespace names, in byte order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NamePage {
    /// The names.
    pub names: Vec<Name>,
    /// Whether more follow the last.
    pub more: bool,
}

/// What can be said of a name without opening its namespace.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Overview {
    /// Live documents.
    pub rows: u64,
    /// Their approximate size.
    pub logical_bytes: u64,
    /// The size of its segments and its backlog, without its past.
    pub stored_bytes: u64,
    /// When its documents or schema last changed.
    pub updated_at: Option<i64>,
    /// Whether it is read-only, and where it came from.
    pub properties: crate::Properties,
    /// It was a namespace, and is none now.
    pub is_deleted: bool,
    /// See [`PurgeStatus::deleted_at`].
    pub deleted_at: Option<i64>,
    /// See [`PurgeStatus::purged_at`].
    pub purged_at: Option<i64>,
}
