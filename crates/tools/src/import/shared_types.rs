//! One type for each column of an import into many namespaces, so that they can be searched together.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use freshet_model::Name;
use freshet_model::request::DeclaredType;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use uuid::Uuid;

use super::dry_run;
use super::preamble::Preamble;
use crate::declarations::{has_vector_type, type_of};
use crate::many::Jobs;
use crate::remote::Remote;
use crate::source::{Declarations, Record, is_nested};

/// The types of those of `names` that exist, or null where they disagree.
pub(super) async fn existing(remote: &Remote, jobs: Jobs, names: Vec<Name>) -> Declarations {
    let shared = Arc::new(Mutex::new(Declarations::new()));
    let job = |name: Name, _| {
        let (remote, shared) = (remote.clone(), shared.clone());
        async move {
            let metadata = remote.metadata(&name).await?.unwrap_or_default();
            merge(&mut shared.lock().expect("no holder panics"), &metadata["schema"]);
            Ok(())
        }
    };
    // A namespace that cannot be read has been named, and must not stop the others.
    let _ = jobs.run("reading types", names, job).await;
    std::mem::take(&mut *shared.lock().expect("no holder panics"))
}

/// Those of `types` that hold for every namespace: each may have other vectors, or none.
pub(super) fn without_vectors(types: &Declarations) -> Declarations {
    types.clone().into_iter().filter(|(_, it)| !it.is_null() && !has_vector_type(it)).collect()
}

/// Whether `row` has an id that a `uuid` gives back as it is written.
pub(super) fn has_uuid(row: &Record) -> bool {
    let id = row.get("id").and_then(|it| serde_json::from_str::<&str>(it.get()).ok());
    id.is_some_and(|id| Uuid::try_parse(id).is_ok_and(|it| it.to_string() == id))
}

/// Whether `declaration` is of a vector of floats with the length of `value`.
pub(super) fn fits(value: &RawValue, declaration: &Value) -> bool {
    let length = serde_json::from_str::<Vec<f64>>(value.get()).map_or(0, |it| it.len());
    ["f16", "f32"].iter().any(|it| declaration["type"] == format!("[{length}]{it}"))
}

/// An attribute whose types differ becomes null.
fn merge(types: &mut Declarations, schema: &Value) {
    for (name, declaration) in schema.as_object().into_iter().flatten() {
        if let Some(type_name) = type_of(declaration).map(|it| it.to_string()) {
            let earlier = types.entry(name).or_insert_with(|| json!({"type": type_name}));
            if earlier["type"] != type_name {
                *earlier = Value::Null;
            }
        }
    }
}

/// All of a value that can bear on the type which a node infers from it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Shape {
    is_array: bool,
    /// The first character of the value or of its first element, or another of the same kind.
    start: Option<char>,
    has_fraction: bool,
}

impl Shape {
    fn of(json: &str) -> Self {
        let inner = json.strip_prefix('[').unwrap_or(json).trim_start();
        let start = match inner.chars().next() {
            _ if is_nested(json) => Some('{'),
            Some('-' | '0'..='9') => Some('0'),
            Some('f') => Some('t'),
            other => other,
        };
        let has_fraction = start == Some('0') && inner.contains(['.', 'e', 'E']);
        Self { is_array: json.starts_with('['), start, has_fraction }
    }
}

/// For each column, the first value of each shape. A node infers from these what it would from all the rows.
#[derive(Default)]
pub(super) struct Seen(BTreeMap<String, BTreeMap<Shape, Box<RawValue>>>);

impl Seen {
    pub fn note(&mut self, row: &Record) {
        for (name, value) in row.iter().filter(|(_, value)| value.get() != "null") {
            let samples = self.0.entry(name.clone()).or_default();
            samples.entry(Shape::of(value.get())).or_insert_with(|| value.clone());
        }
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.0.keys()
    }

    /// The declaration without which namespaces could infer different types for the column `name`, each from
    /// its own rows. It fails if no type fits them all.
    pub fn declaration(&self, name: &str) -> Result<Option<Value>> {
        let samples = &self.0[name];
        if samples.len() < 2 {
            return Ok(None);
        }
        if name != "id" && samples.values().any(|it| is_nested(it.get())) {
            return Ok(Some(json!({"type": "json"})));
        }
        let key = Value::from(name);
        let rows = Vec::from_iter(samples.values().zip(0..).map(|(value, id)| match name {
            "id" => format!(r#"{{"id":{value}}}"#),
            _ => format!(r#"{{"id":{id},{key}:{value}}}"#),
        }));
        let schema = dry_run::bind(&Name::new("all")?, None, &Preamble::default(), &rows)
            .with_context(|| {
                format!(
                    "`{name}` has values of several kinds, and needs one type in all the namespaces: \
                     give it one with --schema, or import each kind by itself"
                )
            })?;
        let attribute = schema.as_ref().and_then(|it| it.attribute(name));
        Ok(attribute.map(|(_, it)| json!({"type": DeclaredType::from(it).to_string()})))
    }
}
