//! An export has its vectors as they were, null ones included, and its schema names the models that made them.
//!
//! An import declares those before any row. So the node refuses to mix two models, and embeds what others write
//! meanwhile. It would also embed each row that has a text and no vector, so such a row is made to ask for none.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use super::record::{Declarations, Record, SCHEMA_KEY};
use crate::declarations::{embeds_of, is_same_vector};

/// In the place of an embedded vector that is to stay null.
pub(crate) const NO_VECTOR: &str = r#"["Embed",null]"#;

/// The embeddings of an export, as its schema lines so far have them.
pub(super) struct Embeddings {
    dropped: Vec<String>,
    /// The user's schema.
    given: Declarations,
    /// For each embedded text, the vectors that come from the file alone.
    exported: BTreeMap<String, Vec<String>>,
}

impl Embeddings {
    pub fn new(dropped: Vec<String>, given: Declarations) -> Self {
        Self { dropped, given, exported: BTreeMap::new() }
    }

    /// Takes in the export's next schema line or row, and changes it as need be.
    pub fn adjust(&mut self, record: &mut Record) -> Result<()> {
        if let Some(line) = record.get_mut(SCHEMA_KEY) {
            let mut schema: Declarations =
                serde_json::from_str(line.get()).context("in a schema line")?;
            for text in Vec::from_iter(schema.keys().cloned()) {
                self.adjust_text(&text, &mut schema)?;
            }
            *line = to_raw_value(&schema)?;
            return Ok(());
        }
        let has = |row: &Record, name: &str| row.get(name).is_some_and(|it| it.get() != "null");
        for (text, vectors) in &self.exported {
            for vector in vectors {
                if has(record, text) && !has(record, vector) {
                    record.insert(vector.clone(), RawValue::from_string(NO_VECTOR.into())?);
                }
            }
        }
        Ok(())
    }

    fn adjust_text(&mut self, text: &str, schema: &mut Declarations) -> Result<()> {
        let embeds = embeds_of(text, &schema[text]["embed"]);
        if embeds.is_empty() && (self.exported.remove(text).is_none() || !schema[text].is_object())
        {
            return Ok(());
        }
        let wanted = self.given.get(text).and_then(|it| it.get("embed"));
        let wanted = wanted.map(|it| embeds_of(text, it));
        let is_off = wanted.as_ref().is_some_and(Vec::is_empty) || self.is_dropped(text);
        let (mut kept, mut exported) = (Vec::new(), Vec::new());
        for (written, embed) in embeds {
            let (vector, model) = (embed.vector_name(text), &embed.model);
            if self.is_dropped(&vector) {
                // It is made anew, by the user's models if there are any.
                kept.extend(wanted.is_none().then_some(written));
                continue;
            }
            let same = wanted.iter().flatten().find(|(_, it)| is_same_vector(text, &embed, it));
            ensure!(
                same.is_none_or(|(_, it)| it.model == *model),
                "the file's `{vector}` was made by `{model}`: to have another model make it, add --drop-column {vector}"
            );
            match schema.get_mut(&vector) {
                Some(Value::Object(options)) if is_off => {
                    options.insert("model".into(), model.as_str().into());
                }
                _ => exported.extend(same.is_none().then_some(vector)),
            }
            kept.push(written);
        }
        // A null ends the embeddings of earlier lines, as the namespace did while it was exported.
        schema[text]["embed"] = if kept.is_empty() { Value::Null } else { kept.into() };
        if !schema[text]["embed"].is_null() {
            let all = self.exported.entry(text.into()).or_default();
            exported.retain(|vector| !all.contains(vector));
            all.extend(exported);
        }
        Ok(())
    }

    fn is_dropped(&self, name: &str) -> bool {
        self.dropped.iter().any(|it| it == name)
    }
}
