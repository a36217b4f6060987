//! What pandas keeps only in its own note in the footer: evenly spaced indexes, and the units of periods.

use anyhow::{Result, ensure};
use parquet::file::metadata::FileMetaData;
use serde::Deserialize;
use serde_json::Value;

/// Null in a file with no such note that is JSON.
pub(super) struct Note(Value);

/// An index of evenly spaced integers that has a name, but no column.
#[derive(Deserialize)]
pub(super) struct RangeIndex {
    #[serde(skip)]
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeIndex {
    /// Its value in a row, counting from zero.
    pub fn at(&self, row: u64) -> Option<i64> {
        let value = self.start.checked_add(self.step.checked_mul(row.try_into().ok()?)?)?;
        (self.stop.cmp(&value) == self.step.cmp(&0)).then_some(value)
    }
}

impl Note {
    pub fn of(metadata: &FileMetaData) -> Self {
        let entry =
            metadata.key_value_metadata().into_iter().flatten().find(|it| it.key == "pandas");
        let text = entry.and_then(|it| it.value.as_deref()).unwrap_or("null");
        Self(serde_json::from_str(text).unwrap_or_default())
    }

    /// A part of a table keeps the note of the whole. pandas then ignores the range, and so does this.
    /// One whose name `is_taken` gets the name under which pandas would have stored it as a column.
    pub fn range_indexes(&self, rows: u64, is_taken: impl Fn(&String) -> bool) -> Vec<RangeIndex> {
        let levels = self.0["index_columns"].as_array().into_iter().flatten();
        let ranges = levels.enumerate().filter_map(|(place, level)| {
            let name = match &level["name"] {
                Value::Null => return None,
                Value::String(name) => name.clone(),
                other => other.to_string(),
            };
            let name = if is_taken(&name) { format!("__index_level_{place}__") } else { name };
            Some(RangeIndex { name, ..RangeIndex::deserialize(level).ok()? })
        });
        ranges.filter(|it| rows > 0 && it.at(rows - 1).is_some() && it.at(rows).is_none()).collect()
    }

    /// A period is stored as a count of its units since 1970.
    pub fn check_is_no_period(&self, name: &str) -> Result<()> {
        let mut columns = self.0["columns"].as_array().into_iter().flatten();
        let column = columns.find(|it| it["field_name"] == name);
        let kind = column.and_then(|it| it["numpy_type"].as_str()).unwrap_or_default();
        ensure!(
            !kind.starts_with("period["),
            "`{name}` is pandas' {kind}: write it as times or text, or keep the bare counts by \
             declaring it `int` with --schema"
        );
        Ok(())
    }
}
