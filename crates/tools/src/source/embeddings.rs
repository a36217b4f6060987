//! An export has its vectors as they were, null ones included. A node embeds any upsert that has a text and no
//! vector, so an import declares `embed` only after the rows, by the export's last line.

use anyhow::{Context, Result};
use serde_json::Value;
use serde_json::value::to_raw_value;

use super::record::{Declarations, Record, SCHEMA_KEY};

/// Takes `embed` out of a schema line, and says whether there was any. A vector that is `dropped` is to be made anew,
/// so its own stays.
pub(super) fn put_off_embedding(record: &mut Record, dropped: &[String]) -> Result<bool> {
    let Some(line) = record.get_mut(SCHEMA_KEY) else { return Ok(false) };
    let mut schema: Declarations = serde_json::from_str(line.get()).context("in a schema line")?;
    let mut has_any = false;
    for options in schema.values_mut().filter_map(Value::as_object_mut) {
        let embeds = match options.get("embed") {
            Some(Value::Array(several)) => several.clone(),
            Some(one @ Value::Object(_)) => vec![one.clone()],
            _ => continue,
        };
        let is_dropped = |it: &Value| dropped.iter().any(|name| it["attribute"] == **name);
        let (kept, later): (Vec<_>, Vec<_>) = embeds.into_iter().partition(is_dropped);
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
