//! Replies. Those to queries and writes go straight into one buffer; the rare ones are built as
//! trees first. Every number written is finite, since JSON has no other kind.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::Write as _;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use freshet_governor::{Stages, hold, spend};
use freshet_model::request::format_datetime;
use freshet_model::{
    Aggregated, Answer, Computed, Fragment, Id, Measure, MeasuredRecall, Metadata, Name, Notes,
    Packing, Phase, Precision, QueryOutcome, Recall, Row, Scalar, ScalarType, Schema, Stamps,
    Tally, TenantId, Value, Vector, WriteOutcome, sparse_key, sparse_weight,
};
use half::f16;
use serde::{Deserialize, Serialize};
use serde_json::json;
use zerocopy::IntoBytes;

use crate::ReplyOptions;
use crate::encryption::describe_encryption;
use crate::schema::{describe, summarise};

/// Enough for a reply's fixed fields.
const FIXED_BYTES: usize = 560;
/// Enough for a row's punctuation, id and distance.
const ROW_BYTES: usize = 48;

/// Roughly what a row of a few kilobytes takes to write.
const ROW_NANOS: u64 = 5_000;

/// How long a query took.
#[derive(Clone, Copy, Debug, Default)]
pub struct Timing {
    /// In the namespace.
    pub execution: Duration,
    /// From the request's arrival.
    pub total: Duration,
    /// Where the time in the namespace went.
    pub stages: Stages,
}

/// The reply to a write or a copy.
pub fn render_write(outcome: &WriteOutcome, total: Duration) -> Vec<u8> {
    render_change("documents committed successfully", outcome, total)
}

/// The reply to a request for a branch.
pub fn render_branch(outcome: &WriteOutcome, total: Duration) -> Vec<u8> {
    render_change("namespace branch successful", outcome, total)
}

fn render_change(message: &str, outcome: &WriteOutcome, total: Duration) -> Vec<u8> {
    let kinds = [
        ("rows_upserted", "upserted_ids", &outcome.upserted),
        ("rows_patched", "patched_ids", &outcome.patched),
        ("rows_deleted", "deleted_ids", &outcome.deleted),
    ];
    let mut out = Buffer::new(FIXED_BYTES);
    out.text(r#"{"status":"OK","message":"#).json(message);
    let mut rows_affected = 0;
    for (count_name, ids_name, affected) in kinds {
        let Some(affected) = affected else { continue };
        rows_affected += affected.rows;
        out.member(count_name).json(&affected.rows);
        if !affected.ids.is_empty() {
            out.member(ids_name).array(&affected.ids, |out, id| out.scalar(&id.0));
        }
    }
    out.member("rows_affected").json(&rows_affected);
    if outcome.rows_remaining {
        out.member("rows_remaining").json(&true);
    }
    out.text(r#","billing":{"billable_logical_bytes_written":"#).json(&outcome.logical_bytes);
    out.text(r#"},"performance":{"server_total_ms":"#).json(&whole_ms(total));
    out.text("}}");
    out.bytes
}

/// The reply to a query.
pub fn render_query(outcome: &QueryOutcome, options: ReplyOptions, timing: Timing) -> Vec<u8> {
    QueryReply::new(outcome, options, Duration::default).render(timing)
}

/// How many rows a query returns, and their billed size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Returned(pub u64, pub u64);

impl Returned {
    fn and_rows(self, rows: &[Row]) -> Self {
        Self(self.0 + rows.len() as u64, self.1 + rows.iter().map(Row::logical_bytes).sum::<u64>())
    }

    /// A group counts as a row. Of aggregates, only the rows' own values are billed.
    fn and(self, answer: &Answer) -> Self {
        let groups = if let Answer::Groups { groups, .. } = answer { groups.len() } else { 0 };
        let values = answer.aggregated().flat_map(|(_, it)| it.values());
        let bytes: u64 = values.map(Scalar::logical_bytes).sum();
        Self(self.0 + groups as u64, self.1 + bytes).and_rows(answer.rows())
    }
}

/// What the reply to a query holds, after any fusion.
pub struct QueryReply<'a> {
    outcome: &'a QueryOutcome,
    options: ReplyOptions,
    fused: Option<Vec<Answer>>,
    /// What it took to leave out the near-copies among those.
    collapsing: Option<Tally>,
    returned: Returned,
}

impl<'a> QueryReply<'a> {
    /// Does that fusion. `clock` times it for a profile.
    pub fn new(
        outcome: &'a QueryOutcome,
        options: ReplyOptions,
        clock: impl Fn() -> Duration,
    ) -> Self {
        let (fused, collapsing) =
            options.fusion.map(|it| it.apply(&outcome.answers, clock)).unzip();
        let (collapsing, returned) = (collapsing.flatten(), Returned::default());
        let reply = Self { outcome, options, fused, collapsing, returned };
        Self { returned: reply.answers().iter().fold(reply.returned, Returned::and), ..reply }
    }

    fn answers(&self) -> &[Answer] {
        self.fused.as_ref().unwrap_or(&self.outcome.answers)
    }

    /// Its rows, in order.
    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.answers().iter().flat_map(Answer::rows)
    }

    /// Their number and size.
    pub fn returned(&self) -> Returned {
        self.returned
    }

    /// Its text.
    pub fn render(&self, timing: Timing) -> Vec<u8> {
        let Self { outcome, options, returned: Returned(rows, returned_bytes), .. } = *self;
        let capacity = FIXED_BYTES + rows as usize * ROW_BYTES + returned_bytes as usize * 3 / 2;
        let mut out = Buffer::new(capacity);
        out.text("{");
        if options.multi {
            out.text(r#""results":"#).array(self.answers(), |out, answer| {
                out.text("{").answer(answer, &outcome.schema, options);
                out.text("}");
            });
        } else if let Some(answer) = self.answers().first() {
            out.answer(answer, &outcome.schema, options);
        }
        if !outcome.lacking.is_empty() {
            out.text(r#","lacking":"#).json(&outcome.lacking);
        }
        outcome
            .notes
            .iter()
            .for_each(|notes| out.notes(notes, outcome.answers.len(), self.collapsing));
        let (size, ratio) = (outcome.size, outcome.cache_hit_ratio);
        out.text(r#","billing":{"billable_logical_bytes_queried":"#).json(&size.logical_bytes);
        out.text(r#","billable_logical_bytes_returned":"#).json(&returned_bytes);
        out.text(r#"},"performance":{"approx_namespace_size":"#).json(&size.rows);
        out.text(r#","exhaustive_search_count":"#).json(&size.unindexed_rows);
        out.text(r#","query_execution_ms":"#).json(&whole_ms(timing.execution));
        out.text(r#","server_total_ms":"#).json(&whole_ms(timing.total));
        for (stage, milliseconds) in timing.stages.milliseconds() {
            out.text(",\"").text(stage).text("\":").json(&(milliseconds.round() as u32));
        }
        out.text(r#","restarts":"#).json(&timing.stages.restarts());
        out.text(r#","cache_hit_ratio":"#).json(&ratio);
        out.text(r#","cache_temperature":"#).json(temperature(ratio));
        match &outcome.stamps {
            Stamps::One(stamp) => {
                out.text(r#","last_included_write_at":"#).quoted(format_datetime(*stamp));
            }
            Stamps::Each(stamps) => {
                out.text(r#","last_included_writes":"#).json(&render_stamps(stamps));
            }
            Stamps::InDoubt => {}
        }
        out.text("}}");
        out.bytes
    }
}

/// The time of each namespace's stamp.
pub fn render_stamps(stamps: &[(Name, i64)]) -> BTreeMap<Name, String> {
    stamps.iter().map(|(name, it)| (name.clone(), format_datetime(*it).to_string())).collect()
}

/// A row's id, with its namespace if the request had several.
pub type RowId<'a> = (Option<&'a Name>, &'a Id);

/// A JSON array of ids as replies show them. One that has a namespace is `[namespace, id]`.
pub fn render_ids<'a>(ids: impl Iterator<Item = RowId<'a>>) -> String {
    let ids = Vec::from_iter(ids);
    let mut out = Buffer::new(ids.len() * ROW_BYTES);
    out.array(&ids, |out, (namespace, id)| match namespace {
        None => out.scalar(&id.0),
        Some(namespace) => {
            out.text("[").quoted(namespace);
            out.text(",").scalar(&id.0);
            out.text("]");
        }
    });
    String::from_utf8(out.bytes).expect("JSON is UTF-8")
}

/// The reply to a request for metadata.
pub fn render_metadata(metadata: &Metadata) -> Vec<u8> {
    let Metadata {
        schema,
        size,
        up_to_date,
        created_at,
        updated_at,
        pinning,
        recall,
        properties,
        ..
    } = metadata;
    let index = if *up_to_date {
        json!({"status": "up-to-date"})
    } else {
        json!({
            "status": "updating",
            "unindexed_bytes": size.unindexed_bytes,
            "unindexed_rows": size.unindexed_rows,
        })
    };
    let updated_at = format_datetime(*updated_at).to_string();
    let mut reply = json!({
        "schema": summarise(schema),
        "approx_row_count": size.rows,
        "approx_logical_bytes": size.logical_bytes,
        "created_at": format_datetime(*created_at).to_string(),
        "updated_at": updated_at,
        "last_write_at": updated_at,
        "encryption": describe_encryption(&schema.encryption),
        "index": index,
    });
    if let Some(life) = metadata.life {
        reply["life_id"] = life.to_string().into();
    }
    if !recall.is_empty() {
        reply["recall"] = describe_recall(recall);
    }
    let fine = schema.live_attributes().filter(|(_, it)| it.element == ScalarType::FineTime);
    let fine = Vec::from_iter(fine.map(|(_, it)| it.name.as_str()));
    if !fine.is_empty() {
        reply["nanosecond_attributes"] = fine.into();
    }
    if schema.unsettled {
        reply["awaits_first_upsert"] = true.into();
    }
    let has_multi_vector = schema.live_attributes().any(|(_, it)| it.metric().is_some());
    let is_shown = has_multi_vector || schema.live_vectors().next().is_some();
    if let Some(metric) = schema.metric().or(schema.given_metric).filter(|_| !is_shown) {
        reply["distance_metric"] = metric.name().into();
    }
    if properties.read_only {
        reply["read_only"] = true.into();
    }
    if properties.is_hold(metadata.created_at..=metadata.updated_at) {
        reply["hold"] = true.into();
    }
    if let Some(retention) = properties.retention {
        reply["retention_seconds"] = retention.as_secs().into();
    }
    if let Some(branching) = &properties.branching {
        reply["branching"] = json!({"parent": branching.parent, "depth": branching.depth});
    }
    if let Some(shards) = schema.shards {
        reply["sharding"] = json!({"num_shards": shards});
    }
    if let Some(pinning) = pinning {
        let status = json!({
            "replicas": pinning.status.replicas,
            "ready_replicas": pinning.status.ready_replicas,
            "utilization": pinning.status.utilization,
            "updated_at": format_datetime(pinning.status.updated_at).to_string(),
        });
        reply["pinning"] = json!({"replicas": pinning.replicas, "status": status});
    }
    render(&reply)
}

/// The reply to reading or updating a schema.
pub fn render_schema(schema: &Schema) -> Vec<u8> {
    render(&describe(schema).into())
}

/// The reply to a warm hint.
pub fn render_warm() -> Vec<u8> {
    render(&json!({"status": "ACCEPTED", "message": "cache warm hint accepted"}))
}

/// The reply to a request to empty the cache.
pub fn render_purged_cache() -> Vec<u8> {
    render(&json!({"status": "OK", "message": "cache purged"}))
}

/// The reply to a request to measure recall.
pub fn render_recall(recall: &Recall) -> Vec<u8> {
    let mut out = Buffer::new(FIXED_BYTES);
    out.text(r#"{"avg_recall":"#).json(&recall.recall);
    out.member("avg_ann_count").json(&recall.ann_rows);
    out.member("avg_exhaustive_count").json(&recall.exact_rows);
    if let Some(ground_truth) = &recall.ground_truth {
        out.member("ground_truth").array(ground_truth, |out, truth| {
            out.text(r#"{"query_vector":"#).json(&*truth.query.0);
            out.member("nearest_neighbors").array(&truth.nearest, |out, row| {
                out.open_row(row);
                out.text("}");
            });
            out.text("}");
        });
    }
    out.text("}");
    out.bytes
}

/// The reply to deleting a namespace.
pub fn render_delete() -> Vec<u8> {
    render(&json!({"status": "OK"}))
}

/// The body of every reply that is not a success.
///
/// Errors are worded far from any key, so this is where they lose the ids in their namespaces' names.
pub fn render_error(message: &dyn Display) -> Vec<u8> {
    let mut out = Buffer::new(0);
    out.text(r#"{"status":"error","error":"#)
        .json(&TenantId::remove_all_from(&message.to_string()));
    out.text("}");
    out.bytes
}

fn render(reply: &serde_json::Value) -> Vec<u8> {
    reply.to_string().into_bytes()
}

fn whole_ms(duration: Duration) -> u128 {
    duration.as_nanos().div_ceil(1_000_000).max(1)
}

fn temperature(cache_hit_ratio: f64) -> &'static str {
    match cache_hit_ratio {
        0.99.. => "hot",
        0.5.. => "warm",
        _ => "cold",
    }
}

/// A reply's text, which is charged as it grows. Names and escapes can make it many times its values.
struct Buffer {
    bytes: Vec<u8>,
    /// How many of them have been charged for.
    counted: usize,
}

impl Buffer {
    fn new(capacity: usize) -> Self {
        Self { bytes: Vec::with_capacity(capacity), counted: 0 }
    }

    fn count(&mut self) {
        let more = (self.bytes.len() - self.counted) as u64;
        self.counted = self.bytes.len();
        spend(more);
        // Growing copies it.
        hold(2 * more);
    }

    fn text(&mut self, json: &str) -> &mut Self {
        self.bytes.extend_from_slice(json.as_bytes());
        self
    }

    fn json<T: Serialize + ?Sized>(&mut self, value: &T) {
        serde_json::to_writer(&mut self.bytes, value)
            .expect("numbers and strings always serialise");
        self.count();
    }

    /// For text that has nothing to escape.
    fn quoted(&mut self, value: impl Display) {
        write!(self.bytes, "\"{value}\"").expect("a vector takes every write");
        self.count();
    }

    /// Starts a member that is not its object's first.
    fn member(&mut self, name: &str) -> &mut Self {
        self.text(",").json(name);
        self.text(":")
    }

    fn separated<T>(&mut self, items: &[T], mut write: impl FnMut(&mut Self, &T)) {
        for (index, item) in items.iter().enumerate() {
            if index > 0 {
                self.text(",");
            }
            write(self, item);
        }
    }

    fn array<T>(&mut self, elements: &[T], write: impl FnMut(&mut Self, &T)) {
        self.text("[").separated(elements, write);
        self.text("]");
    }

    fn answer(&mut self, answer: &Answer, schema: &Schema, options: ReplyOptions) {
        match answer {
            Answer::Rows(rows) => {
                self.text(r#""rows":"#).array(rows, |out, row| out.row(row, schema, options));
            }
            Answer::Aggregates(aggregates) => self.text(r#""aggregations":"#).labelled(aggregates),
            Answer::Groups { groups, more } => {
                self.text(r#""aggregation_groups":"#).array(groups, |out, it| out.labelled(it));
                if *more {
                    self.text(r#","groups_remaining":true"#);
                }
            }
        }
    }

    /// Any queries beyond those that were `asked` are probes. A fusion's `collapsing` is the last step.
    fn notes(
        &mut self,
        Notes { lacks_candidates, profile }: &Notes,
        asked: usize,
        collapsing: Option<Tally>,
    ) {
        if *lacks_candidates {
            self.member("candidates_exhausted").json(&true);
        }
        let Some(profile) = profile else { return };
        let milliseconds = |time: Duration| time.as_micros() as f64 / 1e3;
        let steps = profile.steps().iter().filter(|it| it.0.1.is_none_or(|query| query < asked));
        let steps = steps.copied().chain(collapsing.map(|it| ((Phase::Collapse, None), it)));
        let steps = steps.map(|((phase, query), Tally { runs, rows, time, wait })| {
            json!({
                "step": phase, "query": query, "runs": runs, "rows": rows,
                "ms": milliseconds(time), "wait_ms": milliseconds(wait),
            })
        });
        self.member("profile").json(&Vec::from_iter(steps));
    }

    fn labelled(&mut self, aggregates: &[(String, Aggregated)]) {
        self.text("{").separated(aggregates, |out, (label, aggregated)| {
            out.json(label);
            out.text(":");
            match aggregated {
                Aggregated::Integer(integer) => out.json(integer),
                // Unlike `clamp`, this leaves no NaN.
                Aggregated::Float(float) => out.json(&f64::MIN.max(float.min(f64::MAX))),
                Aggregated::Value(Some(scalar)) => out.scalar(scalar),
                Aggregated::Value(None) => out.json(&()),
                Aggregated::Values(values) => {
                    out.array(values, |out, it| out.scalar(it));
                }
            }
        });
        self.text("}");
    }

    fn measure(&mut self, measure: Measure) {
        match measure {
            Measure::Single(value) => self.json(&value.min(f32::MAX)),
            Measure::Double(value) => self.json(&value),
        }
    }

    fn computed(&mut self, computed: &Computed) {
        match computed {
            Computed::Number(number) => self.measure(*number),
            Computed::Null | Computed::Group(_) | Computed::Point(..) => self.json(&()),
            Computed::Namespace(name) => self.json(name.as_str()),
            Computed::Bool(value) => self.json(value),
            Computed::Fragments(fragments) => self.array(fragments, Self::fragment),
        }
    }

    fn fragment(&mut self, Fragment { text, array_index, offsets }: &Fragment) {
        self.text(r#"{"text":"#).json(text);
        if let Some(index) = array_index {
            self.member("array_index").json(index);
        }
        if let Some((whole, matches)) = offsets {
            self.member("fragment_range").json(&[whole.start, whole.end]);
            self.member("match_ranges").array(matches, |out, it| out.json(&[it.start, it.end]));
        }
        self.text("}");
    }

    /// Starts a row's object, with its id and its distance.
    fn open_row(&mut self, Row { document, distance, .. }: &Row) {
        self.text(r#"{"id":"#).scalar(&document.id.0);
        if let Some(distance) = distance {
            self.text(r#","$dist":"#).measure(*distance);
        }
    }

    fn row(&mut self, row: &Row, schema: &Schema, options: ReplyOptions) {
        spend(ROW_NANOS);
        self.open_row(row);
        let document = &row.document;
        for (name, computed) in &row.computed {
            self.member(name).computed(computed);
        }
        // Fusion can bring one query's attribute beside another's computed one of the same name.
        let is_free = |name: &str| row.computed.iter().all(|(taken, _)| **taken != *name);
        for (id, vector) in document.vectors.iter() {
            let Some(attribute) = schema.vector(id).filter(|it| is_free(&it.name)) else {
                continue;
            };
            self.member(&attribute.name).vector(vector, attribute.precision, options);
        }
        for (id, value) in &document.attributes {
            let Some(attribute) = schema.attribute_at(*id).filter(|it| is_free(&it.name)) else {
                continue;
            };
            match value {
                _ if let Some(packing) = attribute.packing => {
                    self.member(&attribute.name).packed(value, packing)
                }
                Value::Scalar(scalar) => self.member(&attribute.name).scalar(scalar),
                Value::Array(elements) => {
                    self.member(&attribute.name).array(elements, Self::scalar)
                }
            }
        }
        self.text("}");
    }

    fn packed(&mut self, value: &Value, packing: Packing) {
        let (Packing::Multi(stored), [Scalar::Bytes(bytes)]) = (packing, value.elements()) else {
            self.text("{").separated(&Vec::from_iter(value.texts()), |out, entry| {
                out.json(sparse_key(entry));
                out.text(":").json(&sparse_weight(entry.as_bytes()));
            });
            self.text("}");
            return;
        };
        let mut separator = "";
        self.text("[");
        stored.unpack(bytes, |vector| {
            self.text(std::mem::replace(&mut separator, ","));
            match stored.precision {
                Precision::I8 => self.array(vector, |out, number| out.json(&(*number as i8))),
                Precision::F32 | Precision::F16 => self.json(vector),
            }
        });
        self.text("]");
    }

    fn vector(&mut self, Vector(elements): &Vector, precision: Precision, options: ReplyOptions) {
        if !options.base64_vectors && precision == Precision::I8 {
            return self.array(elements, |out, element| out.json(&(*element as i8)));
        }
        if !options.base64_vectors {
            return self.json(&**elements);
        }
        let packed = match precision {
            Precision::F32 => STANDARD.encode(elements.as_bytes()),
            Precision::F16 => {
                let bytes = elements.iter().flat_map(|it| f16::from_f32(*it).to_le_bytes());
                STANDARD.encode(Vec::from_iter(bytes))
            }
            Precision::I8 => {
                STANDARD.encode(Vec::from_iter(elements.iter().map(|it| *it as i8)).as_bytes())
            }
        };
        self.quoted(packed);
    }

    fn scalar(&mut self, scalar: &Scalar) {
        match scalar {
            Scalar::Bool(value) => self.json(value),
            Scalar::Int(number) => self.json(number),
            Scalar::Uint(number) => self.json(number),
            Scalar::Float(number) => self.json(&number.0),
            Scalar::String(text) => self.json(&**text),
            Scalar::Uuid(bytes) => self.quoted(uuid::Uuid::from_bytes(*bytes)),
            Scalar::Datetime(milliseconds) => self.quoted(format_datetime(*milliseconds)),
            Scalar::FineTime(time) => self.quoted(time),
            Scalar::Bytes(bytes) => self.quoted(STANDARD.encode(bytes)),
            Scalar::Json(text) => self.text(text).count(),
        }
    }
}

/// Each vector attribute's target and measured recall, by its name.
pub fn describe_recall(attributes: &[MeasuredRecall]) -> serde_json::Value {
    let describe = |it: &MeasuredRecall| {
        let mut described =
            json!({"target": it.target.share(), "measured": it.recall, "audits": it.audits});
        if let Some((recall, audits)) = it.with_cluster_share {
            described["with_cluster_share"] = json!({"measured": recall, "audits": audits});
        }
        (it.attribute.clone(), described)
    };
    attributes.iter().map(describe).collect()
}
