//! Schemas as the API spells them. What a declaration means is asked of the node's own parser.

use anyhow::{Context, Result, ensure};
use freshet_api::parse_declaration;
use freshet_model::ScalarType;
use freshet_model::request::{Declaration, DeclaredType, EmbedDeclaration};
use serde_json::value::to_raw_value;
use serde_json::{Map, Value, json};

/// Declarations by attribute, as the API takes them.
pub(crate) type Declarations = Map<String, Value>;

/// The type that `declaration` gives, unless the first real value has yet to settle it.
pub(crate) fn type_of(declaration: &Value) -> Option<DeclaredType> {
    let name = declaration.as_str().or(declaration["type"].as_str())?;
    DeclaredType::parse("", name).ok().filter(|it| *it != DeclaredType::UntypedArray)
}

pub(crate) fn has_vector_type(declaration: &Value) -> bool {
    matches!(type_of(declaration), Some(DeclaredType::Vector(..)))
}

/// Whether `--flatten` must leave an object in the column `name` as it is, since that would otherwise be left null. Not
/// if its type takes no object, or if its fields are attributes already.
pub(crate) fn keeps_whole(declarations: &Declarations, name: &str) -> bool {
    let takes_objects = |it| !matches!(type_of(it), Some(DeclaredType::Value(it)) if it.element != ScalarType::Json);
    let is_field = |it: &String| it.strip_prefix(name).is_some_and(|rest| rest.starts_with('.'));
    declarations.get(name).is_some_and(takes_objects) && !declarations.keys().any(is_field)
}

/// Of one that this build cannot read, it has only the type. The node is left to refuse that, and may be newer.
pub(crate) fn meaning(name: &str, declaration: &Value) -> Declaration {
    let parsed = to_raw_value(declaration).ok().map(|it| parse_declaration(name.into(), &it));
    parsed.and_then(Result::ok).unwrap_or_else(|| Declaration {
        name: name.into(),
        declared_type: type_of(declaration),
        ..Declaration::default()
    })
}

pub(crate) fn meanings(declarations: &Declarations) -> impl Iterator<Item = Declaration> {
    declarations.iter().map(|(name, it)| meaning(name, it))
}

/// The schema in `metadata`, in which each `datetime` that keeps nanoseconds says so.
pub(crate) fn schema_in(metadata: &Value) -> Value {
    let mut schema = metadata["schema"].clone();
    let names = metadata["nanosecond_attributes"].as_array().into_iter().flatten();
    for name in names.filter_map(Value::as_str) {
        schema.get_mut(name).into_iter().for_each(|it| it["precision"] = "ns".into());
    }
    schema
}

/// Makes a schema from [`schema_in`] one to declare elsewhere. Rows whose times were cut need an attribute that goes
/// on cutting. The others ask for nanoseconds only once a row has some.
pub(crate) fn keep_precisions(schema: &mut Declarations) -> bool {
    let is_time = |it: &&mut Value| matches!(type_of(it), Some(DeclaredType::Value(it)) if it.element.is_time());
    let mut has_times = false;
    for options in schema.values_mut().filter(is_time).filter_map(Value::as_object_mut) {
        if options.remove("precision").is_none_or(|it| it != "ns") {
            options.insert("precision".into(), "ms".into());
        }
        has_times = true;
    }
    has_times
}

/// The vectors that models make, each with its model.
pub(crate) fn embedded_vectors(
    declarations: &Declarations,
) -> impl Iterator<Item = (String, String)> {
    meanings(declarations).flat_map(|Declaration { name, embed, .. }| {
        embed.into_iter().flatten().map(move |it| (it.vector_name(&name), it.model))
    })
}

/// Each value of the `embed` of the attribute `text`, as an object, with its meaning.
pub(crate) fn embeds_of(text: &str, embed: &Value) -> Vec<(Value, EmbedDeclaration)> {
    let meant = meaning(text, &json!({"embed": embed})).embed.unwrap_or_default();
    let written = embed.as_array().map_or(std::slice::from_ref(embed), Vec::as_slice).iter();
    let objects = written.map(|it| if it.is_string() { json!({"model": it}) } else { it.clone() });
    objects.zip(meant).collect()
}

/// Puts `over` on top of `base`, in which every declaration is an object. As in a write, what it leaves
/// unsaid stays: an attribute's other paths and embeddings, and the other settings of an option.
pub(crate) fn overlay(base: &mut Declarations, over: &Declarations) -> Result<()> {
    for (name, declaration) in over {
        let options =
            if declaration.is_string() { &json!({"type": declaration}) } else { declaration };
        let options =
            options.as_object().with_context(|| format!("`{name}` needs a type or an object"))?;
        // Every batch repeats the schema, and would drop what those before it wrote.
        ensure!(options.get("drop") != Some(&json!(true)), "drop `{name}` before the import");
        let target = base.entry(name).or_insert_with(|| json!({}));
        ensure!(target.is_object(), "`{name}` is not declared by an object");
        for (option, value) in options {
            match (option.as_str(), &mut target[option], value) {
                ("embed", old, new) => *old = with_embeds(name, old, new),
                (_, Value::Object(old), Value::Object(new)) => old.extend(new.clone()),
                ("ann", Value::Object(_), Value::Bool(true)) => {}
                (_, old, new) => *old = new.clone(),
            }
        }
    }
    Ok(())
}

/// The `embed` that has both the `old` embeddings of `text` and the `new`, unless that turns all off.
fn with_embeds(text: &str, old: &Value, new: &Value) -> Value {
    let (mut all, added) = (embeds_of(text, old), embeds_of(text, new));
    if all.is_empty() || added.is_empty() {
        return new.clone();
    }
    for (written, embed) in added {
        match all.iter_mut().find(|(_, it)| is_same_vector(text, it, &embed)) {
            Some((Value::Object(old), _)) => {
                old.extend(written.as_object().cloned().unwrap_or_default());
            }
            _ => all.push((written, embed)),
        }
    }
    all.into_iter().map(|(written, _)| written).collect()
}

/// Whether the `later` embedding of `text` would fill the vector of the `earlier`.
pub(crate) fn is_same_vector(
    text: &str,
    earlier: &EmbedDeclaration,
    later: &EmbedDeclaration,
) -> bool {
    earlier.vector_name(text) == later.vector_name(text)
        || later.attribute.is_none() && later.model == earlier.model
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overlay_keeps_what_it_does_not_speak_of() {
        let old = json!({"model": "old", "attribute": "v"});
        let cases = [
            ("paths", json!({"a": "int"}), json!({"b": "bool"}), json!({"a": "int", "b": "bool"})),
            ("ann", json!({"recall_target": 0.9}), json!(true), json!({"recall_target": 0.9})),
            ("embed", old.clone(), json!("new"), json!([old, {"model": "new"}])),
            ("embed", old.clone(), json!("old"), json!([old])),
            ("embed", old.clone(), json!(null), json!(null)),
            ("full_text_search", json!({"k1": 2}), json!(false), json!(false)),
        ];
        for (option, first, second, expected) in cases {
            let mut base = Declarations::new();
            for value in [first, second] {
                overlay(&mut base, json!({"a": {option: value}}).as_object().unwrap()).unwrap();
            }
            assert_eq!(base["a"][option], expected);
        }
    }
}
