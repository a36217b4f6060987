//! An export has its vectors as they were, null ones included. A node embeds any upsert that has a text and no
//! vector, so an import declares `embed` only after the rows, by the export's last line.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use serde_json::value::to_raw_value;

use super::record::{Declarations, Record, SCHEMA_KEY};

/// Takes `embed` out of a schema line, and says whether there was any. A vector that is `dropped` is to be made anew,
/// so its own stays. The user's schema, which is `given`, must name no other model for any of the rest.
pub(super) fn put_off_embedding(
    record: &mut Record,
    dropped: &[String],
    given: &Declarations,
) -> Result<bool> {
    let Some(line) = record.get_mut(SCHEMA_KEY) else { return Ok(false) };
    let mut schema: Declarations = serde_json::from_str(line.get()).context("in a schema line")?;
    let mut has_any = false;
    for (text, options) in &mut schema {
        let embeds = embeds_of(options);
        let Some(options) = options.as_object_mut().filter(|_| !embeds.is_empty()) else {
            continue;
        };
        let is_dropped = |it: &Value| dropped.iter().any(|name| it["attribute"] == **name);
        let (kept, later): (Vec<_>, Vec<_>) = embeds.into_iter().partition(is_dropped);
        let wanted = given.get(text).map(embeds_of).unwrap_or_default();
        later.iter().try_for_each(|embed| check_same_model(text, embed, &wanted))?;
        has_any |= !later.is_empty();
        match kept.is_empty() {
            true => options.remove("embed"),
            false => options.insert("embed".into(), kept.into()),
        };
    }
    if has_any {
        *line = to_raw_value(&schema)?;
    }
    Ok(has_any)
}

fn embeds_of(declaration: &Value) -> Vec<Value> {
    match &declaration["embed"] {
        Value::Null => Vec::new(),
        Value::Array(several) => several.clone(),
        one => vec![one.clone()],
    }
}

/// The file's vectors would otherwise pass for the other model's.
fn check_same_model(text: &str, embed: &Value, wanted: &[Value]) -> Result<()> {
    let read = |it: &Value| {
        let vector = it["attribute"].as_str().map_or_else(|| format!("embed_{text}"), String::from);
        (vector, it.get("model").unwrap_or(it).clone())
    };
    let (vector, model) = read(embed);
    ensure!(
        wanted.iter().map(read).all(|it| it.0 != vector || it.1 == model),
        "the file's `{vector}` was made by {model}: to have another model make it, add --drop-column {vector}"
    );
    Ok(())
}
