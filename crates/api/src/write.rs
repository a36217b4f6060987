//! The bodies of writes, copies, branches and schema updates.

use std::sync::Arc;

use freshet_governor::hold;
use freshet_model::request::limits::{MAX_PATTERNS, MAX_QUERY_BYTES, RESIDENT_PER_QUERY_BYTE};
use freshet_model::request::{
    ByFilter, Expression, LoadStep, Operand, Operations, Table, WriteRequest,
};
use freshet_model::text::Pattern;
use freshet_model::{CopyKind, CopyRequest, Error, Metric, refuse};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

use crate::copy::{parse_bare_source, parse_source, says_nothing};
use crate::encryption::{EncryptionBody, parse_encryption};
use crate::filter::parse_filter;
use crate::json::{Members, Object, parse_body};
use crate::load::LoadBody;
use crate::rows::{Columns, Ids, Patch, Rows};
use crate::schema::{DistanceMetric, SchemaBody, declarations};

/// More than a write has.
const MAX_FIELDS: usize = 32;

/// The most shards that turbopuffer allows.
pub(crate) const MAX_SHARDS: u16 = 256;

/// What a body sent to the write endpoint asks for.
#[derive(Clone, Debug)]
pub enum Write {
    /// A batch of changes.
    Batch(Arc<WriteRequest>),
    /// A copy or a branch of another namespace.
    Copy(CopyRequest),
    /// A step of a bulk load.
    Load(LoadStep),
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
    write_condition: Option<Object<WriteCondition<'a>>>,
    distance_metric: Option<DistanceMetric>,
    schema: Option<SchemaBody<'a>>,
    return_affected_ids: Option<bool>,
    copy_from_namespace: Option<&'a RawValue>,
    create_namespace: Option<bool>,
    // These two let a filter that matches too many rows do some of them; no gain was measured. They
    // are off because a caller who ignores `rows_remaining` would take the work for done. Turn one
    // on in a loop that repeats until no rows remain. They have no journal entry: see docs/api/writing.md.
    delete_by_filter_allow_partial: Option<bool>,
    patch_by_filter_allow_partial: Option<bool>,
    /// The backlog limit always holds.
    #[serde(rename = "disable_backpressure")]
    _disable_backpressure: Option<bool>,
    branch_from_namespace: Option<&'a RawValue>,
    read_only: Option<bool>,
    encryption: Option<Object<EncryptionBody>>,
    sharding: Option<Object<Sharding>>,
    load: Option<Object<LoadBody>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Sharding {
    num_shards: u64,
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
struct WriteCondition<'a> {
    #[serde(borrow)]
    none_match: &'a RawValue,
}

/// Parses the body of a write, a copy or a branch.
pub fn parse_write(body: &[u8]) -> Result<Write, Error> {
    let mut write: WriteBody = parse_body(body)?;
    let encryption = parse_encryption(write.encryption.take())?;
    let shards = write.sharding.as_ref().map(|Object(sharding)| sharding.checked()).transpose()?;
    let read_only = write.read_only;
    let copy = |field, source, kind, allowed: &[&str]| {
        let request = parse_source(field, source, kind)?;
        check_alone(body, field, allowed)?;
        if encryption
            .as_ref()
            .zip(request.encryption.as_ref())
            .is_some_and(|(one, other)| one != other)
        {
            refuse!("`encryption` and `dest_encryption` differ");
        }
        let encryption = encryption.clone().or(request.encryption);
        Ok(Write::Copy(CopyRequest { shards, read_only, encryption, ..request }))
    };
    if let Some(source) = write.branch_from_namespace {
        return copy("branch_from_namespace", source, CopyKind::Branch, &["read_only"]);
    }
    if let Some(source) = write.copy_from_namespace {
        let allowed = ["encryption", "sharding", "read_only"];
        return copy("copy_from_namespace", source, CopyKind::Copy, &allowed);
    }
    if read_only.is_some() {
        refuse!("only a copy or a branch takes `read_only`: to set it, PATCH the metadata");
    }
    let load = write.load.take();
    let batch = || WriteRequest::new(Operations { shards, encryption, ..write.into_operations()? });
    match load {
        None => Ok(Write::Batch(Arc::new(batch()?))),
        Some(Object(load)) if load.has_rows() => load.into_step(Some(batch()?)).map(Write::Load),
        Some(Object(load)) => {
            check_alone(body, "load", &[])?;
            load.into_step(None).map(Write::Load)
        }
    }
}

/// Parses a request to start a copy in the background. The SDKs send the body of a write, while turbopuffer's
/// specification has the source alone.
pub fn parse_background_copy(body: &[u8]) -> Result<CopyRequest, Error> {
    let Members::<IgnoredAny, MAX_FIELDS>(fields) = parse_body(body)?;
    if fields.iter().any(|(name, _)| &**name == "source_namespace") {
        return parse_bare_source(body, CopyKind::Background);
    }
    match parse_write(body)? {
        Write::Copy(request) if request.kind == CopyKind::Copy => {
            Ok(CopyRequest { kind: CopyKind::Background, ..request })
        }
        _ => refuse!("only `copy_from_namespace` can run in the background"),
    }
}

/// Parses a bare schema map into a write that needs the namespace to exist.
pub fn parse_schema_update(body: &[u8]) -> Result<WriteRequest, Error> {
    WriteRequest::new(Operations {
        schema: Some(declarations(parse_body(body)?)?),
        create_namespace: Some(false),
        returns_schema: true,
        ..Operations::default()
    })
}

/// Refuses a deletion of a namespace whose body says anything. Its client means to delete only some rows.
pub fn check_deletion(body: &[u8]) -> Result<(), Error> {
    if says_nothing(body) {
        return Ok(());
    }
    refuse!(
        "a DELETE removes the whole namespace, and takes no body: to delete rows, POST `deletes` or \
         `delete_by_filter`"
    )
}

/// Beside `field`, the write may have no other fields than the `allowed` ones.
fn check_alone(body: &[u8], field: &str, allowed: &[&str]) -> Result<(), Error> {
    let Members::<Option<IgnoredAny>, MAX_FIELDS>(fields) = parse_body(body)?;
    let mut given = fields.iter().filter(|(_, value)| value.is_some()).map(|(name, _)| &**name);
    if let Some(other) = given.find(|name| *name != field && !allowed.contains(name)) {
        refuse!("`{field}` must be the only field of its write, but `{other}` is given too");
    }
    Ok(())
}

impl Sharding {
    fn checked(&self) -> Result<u16, Error> {
        match u16::try_from(self.num_shards) {
            Ok(shards @ 1..=MAX_SHARDS) => Ok(shards),
            _ => refuse!("`sharding.num_shards` must be from 1 to {MAX_SHARDS}"),
        }
    }
}

impl WriteBody<'_> {
    fn into_operations(self) -> Result<Operations, Error> {
        let by_filter = |field, raw, allow_partial: Option<bool>| -> Result<_, Error> {
            let allow_partial = allow_partial.unwrap_or(false);
            Ok(ByFilter { filter: charged_filter(field, raw)?, allow_partial })
        };
        let optional_filter =
            |field, raw: Option<_>| raw.map(|raw| charged_filter(field, raw)).transpose();
        let delete_by_filter = self
            .delete_by_filter
            .map(|raw| by_filter("delete_by_filter", raw, self.delete_by_filter_allow_partial));
        let patch_by_filter =
            self.patch_by_filter.map(|Object(PatchByFilter { filters, patch })| {
                by_filter("patch_by_filter.filters", filters, self.patch_by_filter_allow_partial)
                    .map(|by_filter| (by_filter, patch.0))
            });
        Ok(Operations {
            returns_schema: false,
            schema: self.schema.map(declarations).transpose()?,
            metric: self.distance_metric.map(Metric::from),
            shards: None,
            encryption: None,
            create_namespace: self.create_namespace,
            none_match: optional_filter(
                "write_condition.none_match",
                self.write_condition.map(|it| it.0.none_match),
            )?,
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

/// Parses a filter, and charges for all that it will become under any schema.
fn charged_filter(field: &str, raw: &RawValue) -> Result<Expression, Error> {
    // A longer one is refused unread.
    if raw.get().len() <= MAX_QUERY_BYTES {
        hold(raw.get().len() as u64 * RESIDENT_PER_QUERY_BYTE);
    }
    let filter = parse_filter(field, raw)?;
    hold(count_patterns(&filter).min(MAX_PATTERNS) as u64 * Pattern::MAX_RESIDENT_BYTES);
    Ok(filter)
}

fn count_patterns(filter: &Expression) -> usize {
    match filter {
        Expression::And(parts) | Expression::Or(parts) => parts.iter().map(count_patterns).sum(),
        Expression::Not(inner) => count_patterns(inner),
        Expression::Compare(.., Operand::Select(select)) => count_patterns(&select.filter),
        Expression::Pattern(..) => 1,
        _ => 0,
    }
}

fn join(rows: Option<Rows>, columns: Option<Columns>) -> Result<Option<Table>, Error> {
    match (rows, columns) {
        (Some(Rows(mut table)), Some(Columns(more))) => table.append(more).map(|()| Some(table)),
        (Some(Rows(table)), None) | (None, Some(Columns(table))) => Ok(Some(table)),
        (None, None) => Ok(None),
    }
}

/// Refuses a change's query string. A `dry_run` or a condition there would be ignored, and the rows changed.
pub fn check_no_parameters(query_string: &str) -> Result<(), Error> {
    let mut names = form_urlencoded::parse(query_string.as_bytes()).map(|(name, _)| name);
    // The SDKs add this one to tell their own methods apart.
    match names.find(|name| name != "stainless_overload") {
        Some(_) => refuse!("a change takes no parameters in its URL: put them in the body"),
        None => Ok(()),
    }
}
