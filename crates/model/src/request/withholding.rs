//! `exclude_attributes` with a name that leads into a `json` attribute: that part is taken out of each value.
//!
//! It goes into every array on its way, whether or not the path is declared. All else keeps its text.

use std::collections::BTreeSet;
use std::fmt;

use freshet_governor::{Scratch, spend};
use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::{Row, Scalar, ScalarType, Schema, Value};

const NANOS_PER_BYTE: u64 = 4;
/// A list of an array's elements, each of which has at least two bytes of text.
const LISTED_BYTES_PER_BYTE: u64 = 16;

/// Takes the parts that have these full `names` out of the `json` values of `rows`.
pub(super) fn withhold(rows: &mut [Row], schema: &Schema, names: &BTreeSet<String>) {
    let wholes = schema.live_attributes().filter(|(_, it)| it.element == ScalarType::Json);
    for (whole, attribute) in wholes.filter(|(_, it)| has_inner(names, &it.name)) {
        let values = rows.iter_mut().flat_map(|row| &mut row.document.attributes);
        for (_, value) in values.filter(|(id, _)| *id == whole) {
            if let Value::Scalar(Scalar::Json(text)) = value {
                let mut kept = String::with_capacity(text.len());
                copy(text, &attribute.name, names, &mut kept);
                *text = kept.into();
            }
        }
    }
}

fn has_inner(names: &BTreeSet<String>, outer: &str) -> bool {
    let prefix = format!("{outer}.");
    names.range(prefix.clone()..).next().is_some_and(|name| name.starts_with(&prefix))
}

/// Appends to `kept` what is left of the value `text`, which has this full `name`. A value's depth is bounded.
fn copy(text: &str, name: &str, names: &BTreeSet<String>, kept: &mut String) {
    spend(text.len() as u64 * NANOS_PER_BYTE);
    let _listed = Scratch::of(text.len() as u64 * LISTED_BYTES_PER_BYTE);
    let separate =
        |kept: &mut String, start: usize| kept.extend((kept.len() > start).then_some(','));
    if text.starts_with('[') {
        kept.push('[');
        let start = kept.len();
        for element in serde_json::from_str::<Vec<&RawValue>>(text).unwrap_or_default() {
            separate(kept, start);
            copy(element.get(), name, names, kept);
        }
        kept.push(']');
    } else if text.starts_with('{') {
        kept.push('{');
        let start = kept.len();
        for (key, value) in serde_json::from_str::<Members>(text).unwrap_or_default().0 {
            let inner =
                format!("{name}.{}", serde_json::from_str::<String>(key.get()).unwrap_or_default());
            if names.contains(&inner) {
                continue;
            }
            separate(kept, start);
            kept.extend([key.get(), ":"]);
            match has_inner(names, &inner) {
                true => copy(value.get(), &inner, names, kept),
                false => kept.push_str(value.get()),
            }
        }
        kept.push('}');
    } else {
        kept.push_str(text);
    }
}

/// An object's keys and values as they are spelled, in their order, and even if a key is repeated.
#[derive(Default)]
struct Members<'a>(Vec<(&'a RawValue, &'a RawValue)>);

impl<'de> Deserialize<'de> for Members<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Members<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<Self, A::Error> {
        while let Some(member) = members.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
