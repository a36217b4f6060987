//! The bodies of writes, copies and schema updates.

use std::sync::Arc;

use freshet_model::request::{ByFilter, Operations, Table, WriteRequest};
use freshet_model::{Error, Metric, Name, refuse};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

use crate::filter::{optional_filter, parse_filter};
use crate::json::{Later, Members, Object, as_text, parse_body, parse_part, refuse_later};
use crate::rows::{Columns, Ids, Patch, Rows};
use crate::schema::{DistanceMetric, SchemaBody, declarations};

/// More than a write has.
const MAX_FIELDS: usize = 32;

/// What a body sent to the write endpoint asks for.
#[derive(Clone, Debug)]
pub enum Write {
    /// A batch of changes.
    Batch(Arc<WriteRequest>),
    /// A copy of this namespace.
    Copy(Name),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct WriteBody<'a> {
    upsert_rows: Option<Rows>,
    upsert_columns: Option<Columns>,
    patch_rows: Option<Rows>,
    patch_columns: Option<Columns>,
    deletes: Option<Ids>,
    delete_by_filter: Option<&'a RawValue>,
    patch_by_filter: Option<Object<PatchByFilter<'a>>>,
    upsert_condition: Option<&'a RawValue>,
    patch_condition: Option<&'a RawValue>,
    delete_condition: Option<&'a RawValue>,
    distance_metric: Option<DistanceMetric>,
    schema: Option<SchemaBody<'a>>,
    return_affected_ids: Option<bool>,
    copy_from_namespace: Option<&'a RawValue>,
    create_namespace: Option<bool>,
    delete_by_filter_allow_partial: Option<bool>,
    patch_by_filter_allow_partial: Option<bool>,
    /// The backlog limit always holds.
    #[serde(rename = "disable_backpressure")]
    _disable_backpressure: Option<bool>,
    branch_from_namespace: Later,
    encryption: Later,
    sharding: Later,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PatchByFilter<'a> {
    #[serde(borrow)]
    filters: &'a RawValue,
    patch: Patch,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CopySource {
    source_namespace: String,
    source_region: Later,
    source_api_key: Later,
}

/// Parses the body of a write or a copy.
pub fn parse_write(body: &[u8]) -> Result<Write, Error> {
    let write: WriteBody = parse_body(body)?;
    refuse_later([
        ("branch_from_namespace", write.branch_from_namespace),
        ("encryption", write.encryption),
        ("sharding", write.sharding),
    ])?;
    match write.copy_from_namespace {
        Some(source) => parse_copy(body, source).map(Write::Copy),
        None => Ok(Write::Batch(Arc::new(WriteRequest::new(write.into_operations()?)?))),
    }
}

/// Parses a bare schema map into a write that needs the namespace to exist.
pub fn parse_schema_update(body: &[u8]) -> Result<WriteRequest, Error> {
    WriteRequest::new(Operations {
        schema: Some(declarations(parse_body(body)?)?),
        create_namespace: Some(false),
        ..Operations::default()
    })
}

fn parse_copy(body: &[u8], source: &RawValue) -> Result<Name, Error> {
    const FIELD: &str = "copy_from_namespace";
    let source = match as_text(source) {
        Some(name) => name.into_owned(),
        None => {
            let Object::<CopySource>(source) = parse_part(FIELD, source)?;
            refuse_later([
                ("source_region", source.source_region),
                ("source_api_key", source.source_api_key),
            ])?;
            source.source_namespace
        }
    };
    let Members::<Option<IgnoredAny>, MAX_FIELDS>(fields) = parse_body(body)?;
    if let Some((other, _)) = fields.iter().find(|(name, value)| name != FIELD && value.is_some()) {
        refuse!("`{FIELD}` must be the only field of its write, but `{other}` is given too");
    }
    Name::new(&source).map_err(|error| Error::Invalid(format!("{FIELD}: {error}")))
}

impl WriteBody<'_> {
    fn into_operations(self) -> Result<Operations, Error> {
        let by_filter = |field, raw, allow_partial: Option<bool>| -> Result<_, Error> {
            let allow_partial = allow_partial.unwrap_or(false);
            Ok(ByFilter { filter: parse_filter(field, raw)?, allow_partial })
        };
        let delete_by_filter = self
            .delete_by_filter
            .map(|raw| by_filter("delete_by_filter", raw, self.delete_by_filter_allow_partial));
        let patch_by_filter =
            self.patch_by_filter.map(|Object(PatchByFilter { filters, patch })| {
                by_filter("patch_by_filter.filters", filters, self.patch_by_filter_allow_partial)
                    .map(|by_filter| (by_filter, patch.0))
            });
        Ok(Operations {
            schema: self.schema.map(declarations).transpose()?,
            metric: self.distance_metric.map(Metric::from),
            create_namespace: self.create_namespace,
            delete_by_filter: delete_by_filter.transpose()?,
            patch_by_filter: patch_by_filter.transpose()?,
            upserts: join(self.upsert_rows, self.upsert_columns)?,
            patches: join(self.patch_rows, self.patch_columns)?,
            deletes: self.deletes.map(|ids| ids.0),
            upsert_condition: optional_filter("upsert_condition", self.upsert_condition)?,
            patch_condition: optional_filter("patch_condition", self.patch_condition)?,
            delete_condition: optional_filter("delete_condition", self.delete_condition)?,
            return_affected_ids: self.return_affected_ids.unwrap_or(false),
        })
    }
}

fn join(rows: Option<Rows>, columns: Option<Columns>) -> Result<Option<Table>, Error> {
    match (rows, columns) {
        (Some(Rows(mut table)), Some(Columns(more))) => table.append(more).map(|()| Some(table)),
        (Some(Rows(table)), None) | (None, Some(Columns(table))) => Ok(Some(table)),
        (None, None) => Ok(None),
    }
}
