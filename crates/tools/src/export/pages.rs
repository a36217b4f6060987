//! One namespace's export, a page at a time.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use freshet_model::request::limits::MAX_ATTRIBUTES;
use freshet_model::request::{DeclaredType, parse_datetime};
use freshet_model::{Name, ScalarType};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use uuid::Uuid;

use crate::declarations::{
    Declarations, embedded_vectors, has_vector_type, meaning, meanings, schema_in, type_of,
};
use crate::many::folder::Settings;
use crate::remote::{Life, Remote, accepted};
use crate::source::{EXPORT_KEY, ExportMark, SCHEMA_KEY};

/// Pages start small, and then take as many rows as come to about this size.
const PAGE_BYTES: usize = 16 << 20;
const FIRST_PAGE_ROWS: usize = 100;
/// The API's limit.
const MAX_PAGE_ROWS: usize = 10_000;
/// A page is read again each time that the schema changes, up to this many times.
const MAX_CHANGES_PER_PAGE: usize = 1000;
/// The type of an attribute that has held only empty arrays. It may become that of any array.
const UNSETTLED_ARRAY: &str = "[]unknown";

/// Sorted by name, so that equal namespaces give equal files.
type Row<'a> = BTreeMap<String, &'a RawValue>;

#[derive(Deserialize)]
struct Page<'a> {
    #[serde(borrow)]
    rows: Vec<Row<'a>>,
}

/// How far an export has come. Between two pages it can be stored, and taken up by another process.
#[derive(Serialize, Deserialize)]
pub(super) struct Export {
    life: Life,
    rows: u64,
    schemas: Schemas,
    last_id: Option<Value>,
    page_rows: usize,
    pub is_whole: bool,
}

/// Those that are set, in the form in which the API takes them.
pub(super) fn settings_of(metadata: &Value) -> Settings {
    let names = [
        "read_only",
        "hold",
        "pinning",
        "retention_seconds",
        "sharding",
        "encryption",
        "distance_metric",
    ];
    let mut settings = Settings::from_iter(names.map(|name| (name.into(), metadata[name].clone())));
    settings.retain(|_, value| {
        !matches!(value, Value::Null | Value::Bool(false)) && value["mode"] != "default"
    });
    settings.get_mut("pinning").and_then(|it| it.as_object_mut()?.remove("status"));
    settings
}

impl Export {
    pub fn new(metadata: &Value) -> Self {
        Self {
            life: Life::of(metadata),
            rows: 0,
            schemas: Schemas::default(),
            last_id: None,
            page_rows: FIRST_PAGE_ROWS,
            is_whole: metadata["awaits_first_upsert"] == true,
        }
    }

    /// Whether it can go on in the namespace that now has this `metadata`.
    pub fn can_resume(&self, metadata: &Value) -> bool {
        self.life.clone().goes_on_in(metadata)
            && self.schemas.clone().update(&schema_in(metadata), &mut std::io::sink()).is_ok()
    }

    /// Writes the schema, unless the last such line still holds.
    pub fn begin(&mut self, metadata: &Value, output: &mut impl Write) -> Result<()> {
        self.schemas.update(&schema_in(metadata), output)?;
        self.end_if_whole(metadata, output)
    }

    /// The last line is a schema line, which readers of the rows pass over anyway.
    fn end_if_whole(&self, metadata: &Value, output: &mut impl Write) -> Result<()> {
        if self.is_whole {
            let mut schema = self.schemas.latest.clone();
            // No row of the import would do that.
            if self.rows == 0 && metadata["awaits_first_upsert"] != true {
                schema["id"]["settled"] = true.into();
            }
            let line = json!({SCHEMA_KEY: schema, EXPORT_KEY: ExportMark::Rows(self.rows)});
            writeln!(output, "{line}")?;
        }
        Ok(())
    }

    /// Writes the next page, if there is one, and gives its count of rows.
    pub async fn write_page(
        &mut self,
        remote: &Remote,
        name: &Name,
        base64: bool,
        output: &mut impl Write,
    ) -> Result<u64> {
        let filter = self.last_id.as_ref().map(|id| json!(["id", "Gt", id]));
        let mut query =
            json!({"rank_by": ["id", "asc"], "include_attributes": true, "filters": filter});
        let mut rereads = 0;
        while !self.is_whole {
            // A reply packs a vector's own element type, but an import reads base64 as `f32`. So narrower
            // vectors are asked for as numbers, and packed here.
            let packs_here = base64 && has_narrow_vector(&self.schemas.latest);
            query["vector_encoding"] =
                if base64 && !packs_here { "base64" } else { "float" }.into();
            query["top_k"] = self.page_rows.into();
            let reply = remote.query(name, &query).await?;
            if reply.status == 413 && self.page_rows > 1 {
                self.page_rows /= 2;
                continue;
            }
            let body = accepted(reply)?;
            let latest =
                remote.metadata(name).await?.context(format!("there is no namespace {name}"))?;
            ensure!(self.life.goes_on_in(&latest), "{name} was replaced meanwhile");
            let Page { rows } = serde_json::from_slice(&body)?;
            // Attributes come and go, so the schema must be the same before and after a page. Even so
            // the page may have one that came and went in between.
            if self.schemas.update(&schema_in(&latest), output)?
                || !describes(&self.schemas.latest, &rows)
            {
                rereads += 1;
                ensure!(rereads <= MAX_CHANGES_PER_PAGE, "the schema keeps changing");
                continue;
            }
            write_rows(&rows, packs_here.then_some(&self.schemas.latest), output)?;
            self.rows += rows.len() as u64;
            self.is_whole = rows.len() < self.page_rows;
            self.end_if_whole(&latest, output)?;
            if let Some(last) = rows.last() {
                self.last_id =
                    Some(serde_json::to_value(last.get("id").context("a row has no id")?)?);
            }
            // Short rows say little of those that follow.
            let most_rows = MAX_PAGE_ROWS.min(2 * self.page_rows);
            self.page_rows = (self.page_rows * PAGE_BYTES / body.len()).clamp(1, most_rows);
            return Ok(rows.len() as u64);
        }
        Ok(0)
    }
}

/// The schema lines so far.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Schemas {
    latest: Value,
    /// Of every attribute and every path that any of them had.
    types: BTreeMap<String, Value>,
    /// Of every vector that any of them had, if a model has made it.
    #[serde(default)]
    models: BTreeMap<String, Option<String>>,
}

impl Schemas {
    /// Writes a line for `schema` if it differs from the latest, and says whether it did.
    fn update(&mut self, schema: &Value, output: &mut impl Write) -> Result<bool> {
        if *schema == self.latest {
            return Ok(false);
        }
        // An export that an earlier release began has noted less.
        for schema in [&self.latest.clone(), schema].into_iter().filter_map(Value::as_object) {
            self.note_types(schema)?;
            self.note_models(schema)?;
        }
        // An import drops nothing, so its namespace must hold them all at once.
        let is_counted = |name: &&String| *name != "id" && !self.models.contains_key(*name);
        ensure!(
            self.types.keys().filter(is_counted).count() <= MAX_ATTRIBUTES,
            "with those dropped meanwhile, there are more than {MAX_ATTRIBUTES} attributes"
        );
        for (name, earlier) in self.latest.as_object().into_iter().flatten() {
            // An import would ask every later row for it.
            let is_required = |it: &Value| has_vector_type(it) && it["nullable"] != true;
            let is_gone = is_required(earlier) && !is_required(&schema[name]);
            ensure!(!is_gone, "the vector `{name}` was dropped meanwhile");
        }
        let mut line = json!({SCHEMA_KEY: schema});
        if std::mem::replace(&mut self.latest, schema.clone()).is_null() {
            line[EXPORT_KEY] = json!(ExportMark::Begun);
        }
        writeln!(output, "{line}")?;
        Ok(true)
    }

    /// An import could not give one name two types, nor make it both a path and an attribute.
    fn note_types(&mut self, schema: &Declarations) -> Result<()> {
        for (name, declaration) in schema {
            let paths = meaning(name, declaration).paths.into_iter().filter_map(|(keys, it)| {
                Some((format!("{name}.{keys}"), format!("a path of {name}: {}", it?).into()))
            });
            for (name, now) in paths.chain([(name.clone(), declaration["type"].clone())]) {
                let earlier = self.types.entry(name.clone()).or_insert(now.clone());
                let may_change = earlier.as_str().zip(now.as_str()).is_some_and(may_become);
                ensure!(*earlier == now || may_change, "`{name}` got another type meanwhile");
                *earlier = now;
            }
        }
        Ok(())
    }

    /// A vector that has got another model has been dropped in between, and the rows so far have the old one's.
    fn note_models(&mut self, schema: &Declarations) -> Result<()> {
        let embedded = BTreeMap::from_iter(embedded_vectors(schema));
        for vector in meanings(schema).filter(|it| has_vector_type(&schema[&it.name])) {
            let model = embedded.get(&vector.name).cloned().or(vector.model);
            let earlier = self.models.entry(vector.name.clone()).or_insert(model.clone());
            ensure!(*earlier == model, "the vector `{}` got another model meanwhile", vector.name);
        }
        Ok(())
    }
}

/// Whether an import can change an attribute from the one type to the other, as its namespace has done.
fn may_become((earlier, later): (&str, &str)) -> bool {
    match earlier {
        UNSETTLED_ARRAY => later.starts_with("[]") || later == "json",
        _ => matches!((earlier, later), ("int", "float") | ("[]int", "[]float")),
    }
}

/// Whether every value in `rows` is one of the type that `schema` gives its attribute.
fn describes(schema: &Value, rows: &[Row]) -> bool {
    let declared = schema.as_object().into_iter().flatten();
    let types = BTreeMap::from_iter(declared.map(|(name, it)| (name, type_of(it))));
    rows.iter().flatten().all(|(name, value)| match (types.get(name), value.get()) {
        (None, _) => false,
        (Some(None), json) => json == "[]",
        (Some(Some(DeclaredType::Sparse)), json) => json.starts_with('{'),
        (Some(Some(DeclaredType::Multi(..))), json) => json.starts_with("[["),
        (Some(Some(DeclaredType::Value(it))), json) if it.array => {
            let elements = serde_json::from_str::<Vec<&RawValue>>(json);
            elements.is_ok_and(|all| all.iter().all(|each| is_of_type(it.element, each.get())))
        }
        (Some(Some(DeclaredType::Value(it))), json) => is_of_type(it.element, json),
        (Some(Some(DeclaredType::Vector(..) | DeclaredType::UntypedArray)), _) => true,
    })
}

fn is_of_type(scalar_type: ScalarType, json: &str) -> bool {
    let text = json.strip_prefix('"').and_then(|it| it.strip_suffix('"'));
    match scalar_type {
        ScalarType::Json => true,
        ScalarType::Bool => json.parse::<bool>().is_ok(),
        ScalarType::Int => json.parse::<i64>().is_ok(),
        ScalarType::Uint => json.parse::<u64>().is_ok(),
        ScalarType::Float => json.parse::<f64>().is_ok(),
        ScalarType::Uuid => text.is_some_and(|it| Uuid::try_parse(it).is_ok()),
        ScalarType::Datetime | ScalarType::FineTime => text.and_then(parse_datetime).is_some(),
        ScalarType::Bytes => text.is_some_and(|it| STANDARD.decode(it).is_ok()),
        ScalarType::String => text.is_some(),
    }
}

/// Given a schema, it packs the vectors that this names.
fn write_rows(rows: &[Row], packing: Option<&Value>, output: &mut impl Write) -> Result<()> {
    for row in rows {
        match packing {
            Some(schema) => {
                serde_json::to_writer(&mut *output, &with_packed_vectors(row, schema)?)?
            }
            None => serde_json::to_writer(&mut *output, row)?,
        }
        writeln!(output)?;
    }
    Ok(())
}

fn has_narrow_vector(schema: &Value) -> bool {
    let mut attributes = schema.as_object().into_iter().flat_map(|attributes| attributes.values());
    attributes
        .any(|it| has_vector_type(it) && !it["type"].as_str().is_some_and(|it| it.ends_with("f32")))
}

/// The row with each of its vectors as base64 of `f32`.
fn with_packed_vectors(row: &Row, schema: &Value) -> Result<BTreeMap<String, Box<RawValue>>> {
    let mut packed = BTreeMap::new();
    for (name, &value) in row {
        let value = if has_vector_type(&schema[name]) {
            let elements: Vec<f32> = serde_json::from_str(value.get())?;
            let bytes = Vec::from_iter(elements.iter().flat_map(|element| element.to_le_bytes()));
            to_raw_value(&STANDARD.encode(bytes))?
        } else {
            value.to_owned()
        };
        packed.insert(name.clone(), value);
    }
    Ok(packed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_export_goes_on_between_older_and_newer_nodes_but_not_in_another_life() {
        let life = |id: Value, time| json!({"life_id": id, "created_at": time});
        let (old, new) = (life(Value::Null, "noon"), life("1".into(), "noon"));
        assert!(Export::new(&old).can_resume(&new) && Export::new(&new).can_resume(&old));
        assert!(!Export::new(&new).can_resume(&life("2".into(), "noon")));
        assert!(!Export::new(&old).can_resume(&life("1".into(), "night")));
    }

    #[test]
    fn a_page_with_an_attribute_that_came_and_went_is_not_described() {
        let values = [
            ("bool", "true"),
            ("int", "-1"),
            ("uuid", r#""abcdef00-0000-0000-0000-00000000000a""#),
            ("datetime", r#""2024-03-02T00:00:00.000000000Z""#),
            ("bytes", r#""AAE=""#),
            ("[]float", "[0.5,1e21]"),
            ("[]string", r#"["a"]"#),
        ];
        for (written_as, value) in values {
            let line = format!(r#"{{"a":{value}}}"#);
            let rows = [serde_json::from_str(&line).unwrap()];
            assert!(!describes(&json!({}), &rows));
            for (declared, _) in values {
                let schema = json!({"a": {"type": declared}});
                assert_eq!(describes(&schema, &rows), declared == written_as, "{declared} {value}");
            }
        }
    }

    #[test]
    fn an_array_may_settle_its_type_once_during_an_export() {
        let mut schemas = Schemas::default();
        let is_taken = [UNSETTLED_ARRAY, "[]int", "[]string"]
            .map(|name| schemas.update(&json!({"a": {"type": name}}), &mut Vec::new()).is_ok());
        assert_eq!(is_taken, [true, true, false]);
    }

    #[test]
    fn an_export_fails_if_no_namespace_could_hold_all_its_attributes() {
        let schema = |first: usize| {
            let names = (first..first + MAX_ATTRIBUTES).map(|it| it.to_string());
            let mut schema = Value::from_iter(names.map(|name| (name, json!({"type": "int"}))));
            schema["id"] = json!({"type": "uint"});
            schema["vector"] = json!({"type": "[2]f32", "ann": {}});
            schema
        };
        let mut schemas = Schemas::default();
        schemas.update(&schema(0), &mut Vec::new()).unwrap();
        assert!(schemas.update(&schema(1), &mut Vec::new()).is_err());
    }
}
