//! One type for each column of an import into many namespaces, so that they can be searched together.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use freshet_model::Name;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use uuid::Uuid;

use super::types::{is_nested, is_unknown};
use crate::many::Jobs;
use crate::remote::Remote;
use crate::source::{Declarations, Record, is_vector_type};

/// The types on which those of `names` that exist agree.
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
    let mut types = std::mem::take(&mut *shared.lock().expect("no holder panics"));
    types.retain(|_, declaration| !declaration.is_null());
    types
}

/// Those of `types` that hold for every namespace: each may have other vectors, or none.
pub(super) fn without_vectors(types: &Declarations) -> Declarations {
    types.clone().into_iter().filter(|(_, it)| !is_vector_type(it)).collect()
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
        if let Some(type_name) = declaration["type"].as_str().filter(|it| !is_unknown(it)) {
            let earlier = types.entry(name).or_insert_with(|| json!({"type": type_name}));
            if earlier["type"] != type_name {
                *earlier = Value::Null;
            }
        }
    }
}

/// The columns that have values, each with its type if some number shows it to be of floats.
#[derive(Default)]
pub(super) struct Seen(BTreeMap<String, Option<&'static str>>);

impl Seen {
    pub fn note(&mut self, row: &Record) {
        for (name, value) in row.iter().filter(|(_, value)| value.get() != "null") {
            let numbers = value.get().trim_start_matches('[').trim_start();
            let is_float = numbers
                .starts_with(|first: char| first == '-' || first.is_ascii_digit())
                && numbers.contains(['.', 'e', 'E'])
                && !is_nested(value.get());
            let floats = if value.get().starts_with('[') { "[]float" } else { "float" };
            let found = self.0.entry(name.clone()).or_default();
            *found = found.or(is_float.then_some(floats));
        }
    }

    /// The declarations without which a namespace could infer another type from its own rows.
    pub fn declarations(&self, existing: &Declarations) -> Declarations {
        let declare = |(name, floats): (&String, &Option<&str>)| {
            let floats = floats.map(|it| json!({"type": it}));
            Some((name.clone(), existing.get(name).cloned().or(floats)?))
        };
        self.0.iter().filter_map(declare).collect()
    }
}
