//! Attributes whose values follow from another's: a path of a `json`, and the wider type that has replaced one.
//!
//! A schema [only grows](crate::schema), so neither changes what is stored. Each is a new attribute with a
//! [`Source`]. Rows that are written from then on hold its value like any other. Older rows lack it, so whoever
//! reads one [completes](Derivations::complete) it, until a merge has stored it so.

use std::borrow::Cow;

use freshet_governor::{Scratch, hold};
use serde::{Deserialize, Serialize};

use super::paths::{element_bytes, values_at};
use crate::term::cast;
use crate::{Attribute, AttributeId, Document, Scalar, ScalarType, Schema, Value};

/// Where an attribute's values come from, in the rows that are older than it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// The `json` attribute of this name. After that and a dot, the attribute's own name has the keys.
    Path(String),
    /// The dropped attribute that it replaced. Its integers become floats, or its empty arrays `json`.
    Widened(AttributeId),
}

impl Attribute {
    /// If it is a path: the name of its `json` attribute, and the keys with dots between them.
    pub fn as_path(&self) -> Option<(&str, &str)> {
        let Some(Source::Path(whole)) = &self.source else { return None };
        Some((whole, self.name.strip_prefix(whole)?.strip_prefix('.')?))
    }

    /// A copy for a schema that numbers its attributes in another way.
    pub(crate) fn for_another_schema(&self) -> Self {
        Self { source: self.source.clone().filter(|_| self.as_path().is_some()), ..self.clone() }
    }
}

impl Schema {
    /// The attribute from which `id` is derived, if it is.
    pub fn source_of(&self, id: AttributeId) -> Option<AttributeId> {
        match self.attributes.get(usize::from(id.0))?.source.as_ref()? {
            Source::Widened(narrow) => Some(*narrow),
            Source::Path(name) => {
                self.attribute(name).filter(|(_, it)| it.element == ScalarType::Json).map(|it| it.0)
            }
        }
    }

    /// The paths of the attribute `name`, each with its keys.
    pub fn paths_of(&self, name: &str) -> impl Iterator<Item = (AttributeId, &str, &Attribute)> {
        self.live_attributes().filter_map(move |(id, attribute)| {
            let (_, keys) = attribute.as_path().filter(|(whole, _)| *whole == name)?;
            Some((id, keys, attribute))
        })
    }

    /// What a row may lack that was written while the schema had so many `known` attributes.
    pub fn derivations(&self, known: usize) -> Derivations<'_> {
        self.derivations_of((known..self.attributes.len()).map(|index| AttributeId(index as u16)))
    }

    /// Those of the attributes `ids` that are derived.
    pub fn derivations_of(&self, ids: impl Iterator<Item = AttributeId>) -> Derivations<'_> {
        let mut all = Vec::from_iter(ids.filter_map(|id| Some((self.source_of(id)?, id))));
        all.sort_unstable();
        all.dedup();
        Derivations { schema: self, all }
    }

    /// Whether a build from before `format-8` would refuse it, or misread rows under it.
    pub fn needs_format_8(&self) -> bool {
        self.stamps_rows || self.has_newer_types() || self.has_newer_tokenizer()
    }

    /// The same for `format-9`. Rows may still hold a dropped attribute's values.
    pub fn needs_format_9(&self) -> bool {
        self.attributes.iter().any(|it| it.element == ScalarType::FineTime || it.normalizes)
    }

    pub(super) fn has_newer_tokenizer(&self) -> bool {
        self.attributes.iter().filter_map(Attribute::text_options).any(|it| it.is_east_asian())
    }

    pub(super) fn has_newer_types(&self) -> bool {
        self.attributes
            .iter()
            .any(|it| it.element == ScalarType::Json || it.source.is_some() || it.packing.is_some())
    }
}

/// Some of a schema's derived attributes. Most schemas have none.
pub struct Derivations<'a> {
    schema: &'a Schema,
    /// Each after its source, in ascending order.
    all: Vec<(AttributeId, AttributeId)>,
}

impl Derivations<'_> {
    /// Whether there is nothing to derive.
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Only those whose source `is_held`.
    #[must_use]
    pub fn among(mut self, is_held: impl Fn(AttributeId) -> bool) -> Self {
        self.all.retain(|(source, _)| is_held(*source));
        self
    }

    /// All that it reads or sets, in ascending order.
    pub fn attributes(&self) -> Vec<AttributeId> {
        let mut ids = Vec::from_iter(self.all.iter().flat_map(|&(source, id)| [source, id]));
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// Whether [`Self::complete`] might change `document`.
    pub fn concern(&self, document: &Document) -> bool {
        let lacks =
            |&(source, id): &_| document.get(source).is_some() && document.get(id).is_none();
        self.all.iter().any(lacks)
    }

    /// As [`Self::complete`], in a copy if one is needed.
    pub fn completed<'d>(&self, document: &'d Document) -> Cow<'d, Document> {
        let mut document = Cow::Borrowed(document);
        if self.concern(&document) {
            hold(document.resident_bytes());
            self.complete(document.to_mut());
        }
        document
    }

    /// Gives `document` the values that it lacks, and takes away those that they replace. They are
    /// [held](hold), since a path's array can take sixteen times its text.
    pub fn complete(&self, document: &mut Document) {
        self.complete_briefly(document).keep();
    }

    /// The same for a row that is about to be dropped. Its new values are held only as long as the result.
    pub fn complete_briefly(&self, document: &mut Document) -> Scratch {
        if !self.concern(document) {
            return Scratch::default();
        }
        let derived = self.lacking_in(document);
        let memory = Scratch::of(derived.iter().map(|(_, value)| resident_bytes(value)).sum());
        document.attributes.retain(|(id, _)| !self.schema.is_dropped(*id));
        document.attributes.extend(derived);
        document.attributes.sort_unstable_by_key(|(id, _)| *id);
        memory
    }

    /// The values that `document` lacks, in no order.
    pub fn lacking_in(&self, document: &Document) -> Vec<(AttributeId, Value)> {
        let mut derived = Vec::new();
        for group in self.all.chunk_by(|left, right| left.0 == right.0) {
            let lacking = group.iter().map(|(_, id)| *id).filter(|id| document.get(*id).is_none());
            if let Some(value) = document.get(group[0].0) {
                let values = derive(self.schema, value, &Vec::from_iter(lacking)).into_iter();
                derived.extend(values.filter_map(|(id, it)| Some((id, it?))));
            }
        }
        derived
    }
}

/// Roughly the memory that a row takes for a derived `value`.
pub(super) fn resident_bytes(value: &Value) -> u64 {
    size_of::<(AttributeId, Value)>() as u64
        + value.elements().iter().map(element_bytes).sum::<u64>()
}

/// The value that each of the attributes `ids` has where their one source has the value `source`.
pub(crate) fn derive(
    schema: &Schema,
    source: &Value,
    ids: &[AttributeId],
) -> Vec<(AttributeId, Option<Value>)> {
    let attributes = ids.iter().map(|id| &schema.attributes[usize::from(id.0)]);
    let values = match source {
        Value::Scalar(Scalar::Json(text)) if !ids.is_empty() => values_at(text, attributes),
        narrow => attributes.map(|it| widened(narrow, it.element)).collect(),
    };
    ids.iter().copied().zip(values).collect()
}

fn widened(narrow: &Value, wide: ScalarType) -> Option<Value> {
    match narrow {
        Value::Array(_) if wide == ScalarType::Json => {
            Some(Value::Scalar(Scalar::Json("[]".into())))
        }
        Value::Array(all) => {
            all.iter().map(|it| cast(it, wide)).collect::<Option<_>>().map(Value::Array)
        }
        Value::Scalar(one) => cast(one, wide).map(Value::Scalar),
    }
}
