//! Short ways to write JSON Schema.

use serde_json::{Map, Value, json};

/// A field's name, its schema and its description.
pub type Property = (&'static str, Value, &'static str);

pub fn named(name: &str) -> Value {
    json!({"$ref": format!("#/components/schemas/{name}")})
}

pub fn string() -> Value {
    json!({"type": "string"})
}

pub fn boolean() -> Value {
    json!({"type": "boolean"})
}

pub fn number() -> Value {
    json!({"type": "number"})
}

pub fn null() -> Value {
    json!({"type": "null"})
}

pub fn unsigned() -> Value {
    json!({"type": "integer", "minimum": 0})
}

pub fn integer_up_to(most: usize) -> Value {
    json!({"type": "integer", "minimum": 1, "maximum": most})
}

pub fn one_of(words: &[&str]) -> Value {
    json!({"type": "string", "enum": words})
}

pub fn either(choices: &[Value]) -> Value {
    json!({"anyOf": choices})
}

pub fn array(items: Value) -> Value {
    json!({"type": "array", "items": items})
}

pub fn tuple(items: &[Value]) -> Value {
    json!({"type": "array", "prefixItems": items, "minItems": items.len(), "maxItems": items.len()})
}

pub fn map(values: Value) -> Value {
    json!({"type": "object", "additionalProperties": values})
}

/// An object with no fields but these.
pub fn object(required: &[&str], properties: impl IntoIterator<Item = Property>) -> Value {
    let described = |(name, mut schema, description): Property| {
        schema["description"] = description.into();
        (name.into(), schema)
    };
    let properties: Map<_, _> = properties.into_iter().map(described).collect();
    json!({
        "type": "object", "required": required,
        "properties": properties, "additionalProperties": false,
    })
}

/// An object that has all these fields and no others.
pub fn record<const N: usize>(properties: [Property; N]) -> Value {
    object(&properties.each_ref().map(|(name, _, _)| *name), properties)
}

/// `schema` with one more keyword, or with that keyword replaced.
pub fn with(mut schema: Value, keyword: &str, value: impl Into<Value>) -> Value {
    schema[keyword] = value.into();
    schema
}
