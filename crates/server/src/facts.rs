//! What a record needs to know of a request's body and its answer. Only an owner parses those, so this
//! travels back to the router with the reply.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_api::{self as api, Returned};
use freshet_governor::Stages;
use freshet_host::Host;
use freshet_model::request::{
    AggregateRequest, GroupKey, OutputRequest, QueryRequest, TermRequest, WriteRequest,
    format_datetime,
};
use freshet_model::{
    CopyRequest, Id, MetadataUpdate, Name, QueryOutcome, Recall, Stamps, WriteOutcome,
};
use serde::{Deserialize, Serialize};

/// A record lists at most this many ids, which is as many as one query can return.
const MAX_IDS: usize = 10_000;

/// It is empty if the request was refused before it was parsed, or if an earlier build answered it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Facts {
    #[serde(rename = "s", skip_serializing_if = "Option::is_none")]
    pub(crate) search: Option<Search>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) details: Option<Box<Details>>,
    /// Whether the owner has counted the bytes written. One of an earlier build leaves that to the router.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_charged: bool,
    /// Whether it is a step of a bulk load, whose answer no receipt may repeat.
    #[serde(skip)]
    pub(crate) is_load_step: bool,
}

/// A query's stages, the bytes that it searched, what it returned, and the commit stamp of the last write
/// that it saw, or 0. The fields have no names, since those would travel with every reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Search(pub Stages, pub u64, pub Returned, pub i64);

/// What a usual query does not have. A record shows these under the same names.
/// None of them may hold a filter, an attribute's value or an error's text, which could quote a document.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Details {
    /// Those of a query across namespaces.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) namespaces: Vec<Name>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    last_included_writes: BTreeMap<Name, String>,
    /// It asks to delete rows, or to drop an attribute.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) removes: bool,
    /// It was answered from its receipt alone, which does not show all that it asked for.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) from_receipt: bool,
    /// What a copy is made from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) source: Option<Name>,
    #[serde(skip_serializing_if = "Option::is_none")]
    as_of: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    read_only: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    retention_seconds: Option<u64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    resets_retention: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pinned_replicas: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rows_returned: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rows_upserted: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rows_patched: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rows_deleted: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) billable_logical_bytes_written: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) embedding_tokens: Option<u64>,
    /// A JSON array, if the router asked for it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) ids: Option<Arc<str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    ids_omitted: Option<usize>,
}

impl Facts {
    pub(crate) fn is_empty(&self) -> bool {
        self.search.is_none() && self.details.is_none()
    }

    pub(crate) fn details(&mut self) -> &mut Details {
        self.details.get_or_insert_default()
    }

    /// Those of one step of a query across namespaces.
    pub(crate) fn of_step(stages: Stages) -> Self {
        Self { search: Some(Search(stages, 0, Returned::default(), 0)), ..Self::default() }
    }

    /// The reply to a query, and its facts. With `id_labels`, those list its ids.
    pub(crate) fn render_query(
        host: &Host,
        outcome: &QueryOutcome,
        (options, timing): (api::ReplyOptions, api::Timing),
        id_labels: Option<IdLabels>,
    ) -> (Vec<u8>, Self) {
        let stopwatch = LazyCell::new(|| host.stopwatch());
        let reply = api::QueryReply::new(outcome, options, || LazyCell::force(&stopwatch)());
        let returned = reply.returned();
        let stamp = if let Stamps::One(stamp) = outcome.stamps { stamp } else { 0 };
        let search = Search(timing.stages, outcome.size.logical_bytes, returned, stamp);
        let mut facts = Self { search: Some(search), ..Self::default() };
        if let Stamps::Each(stamps) = &outcome.stamps {
            facts.details().last_included_writes = api::render_stamps(stamps);
        }
        if let Some(labels) = id_labels {
            let of_rows = reply.rows().map(|row| (row.namespace(), &row.document.id));
            let aggregated = labels.ids_in(outcome);
            facts.details().list_ids(of_rows.chain(aggregated.iter().map(|id| (None, id))));
        }
        (reply.render(timing), facts)
    }

    /// Notes the rows that a measurement of recall returns. Its reply bills nothing.
    pub(crate) fn note_recall(&mut self, recall: &Recall, lists_ids: bool) {
        let Some(truths) = &recall.ground_truth else { return };
        let rows = || truths.iter().flat_map(|truth| &truth.nearest);
        self.details().rows_returned = Some(rows().count() as u64);
        if lists_ids {
            self.details().list_ids(rows().map(|row| (None, &row.document.id)));
        }
    }
}

/// For each query of a request, the labels under which its groups and aggregates show ids.
pub(crate) struct IdLabels(Vec<Vec<String>>);

impl IdLabels {
    pub(crate) fn of(request: &QueryRequest) -> Self {
        Self(request.0.iter().map(|query| id_labels(&query.output)).collect())
    }

    fn ids_in(&self, outcome: &QueryOutcome) -> Vec<Id> {
        let answers = outcome.answers.iter().zip(&self.0);
        let shown =
            answers.flat_map(|(it, labels)| it.aggregated().filter(|it| labels.contains(&it.0)));
        shown.flat_map(|(_, it)| it.values()).cloned().map(Id).collect()
    }
}

fn id_labels(output: &OutputRequest) -> Vec<String> {
    use AggregateRequest::{Distinct, Max, Min};
    let OutputRequest::Aggregates(aggregates, groups) = output else { return Vec::new() };
    let is_id = |term: &TermRequest| matches!(term, TermRequest::Attribute(name) if name == "id");
    let keys = groups.iter().flat_map(|it| &it.keys);
    let keys = keys.filter(|(_, key)| matches!(key, GroupKey::Value(it) if is_id(it)));
    let shows_id = |it: &_| matches!(it, Distinct(it) | Max(it) | Min(it) if is_id(it));
    let aggregates = aggregates.iter().filter(|(_, it)| shows_id(it));
    keys.map(|it| &it.0).chain(aggregates.map(|it| &it.0)).cloned().collect()
}

impl Details {
    pub(crate) fn note_batch(&mut self, batch: &WriteRequest, lists_ids: bool) {
        self.removes = batch.removes();
        if lists_ids {
            self.list_ids(batch.ids().map(|id| (None, id)));
        }
    }

    pub(crate) fn note_copy(&mut self, copy: &CopyRequest) {
        self.source = Some(copy.source.clone());
        self.as_of = copy.as_of.map(|time| format_datetime(time).to_string());
        self.read_only = copy.read_only;
    }

    pub(crate) fn note_update(&mut self, update: MetadataUpdate) {
        self.read_only = update.read_only;
        self.retention_seconds = update.retention.flatten().map(|it| it.as_secs());
        self.resets_retention = update.retention == Some(None);
        self.pinned_replicas = update.pinned_replicas;
    }

    pub(crate) fn note_outcome(&mut self, outcome: &WriteOutcome) {
        [self.rows_upserted, self.rows_patched, self.rows_deleted] =
            [&outcome.upserted, &outcome.patched, &outcome.deleted]
                .map(|kind| kind.as_ref().map(|it| it.rows));
        self.billable_logical_bytes_written =
            Some(if outcome.is_repeat { 0 } else { outcome.logical_bytes });
    }

    /// For the commit of a bulk load.
    pub(crate) fn note_load(&mut self, outcome: &WriteOutcome) {
        self.removes = outcome.deleted.is_some();
        self.note_outcome(outcome);
    }

    fn list_ids<'a>(&mut self, mut ids: impl Iterator<Item = api::RowId<'a>>) {
        self.ids = Some(api::render_ids(ids.by_ref().take(MAX_IDS)).into());
        self.ids_omitted = Some(ids.count()).filter(|count| *count > 0);
    }
}
