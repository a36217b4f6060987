//! Sorts rows by the namespace that a column names, through one temporary file.
//!
//! The rows of thousands of namespaces may come in any order. Sent as they come they would make tiny
//! writes, and gathered in memory they would not fit. The file has no name, so a kill leaves nothing.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use freshet_model::Name;
use freshet_model::request::VECTOR;
use serde_json::Value;

use super::batch::Ids;
use super::one::Rows;
use super::shared_types::{Seen, fits, has_uuid};
use crate::declarations::{
    embedded_vectors, has_vector_type, keeps_whole, meaning, overlay, type_of,
};
use crate::source::{Declarations, Record, SCHEMA_KEY};

/// What all the namespaces hold in memory together, and what one does.
const BUFFER_BYTES: usize = 64 << 20;
const EXTENT_BYTES: usize = 1 << 20;

pub(super) struct Split {
    implied: Declarations,
    /// The types of the namespaces that exist, or null where they disagree.
    existing: Declarations,
    seen: Seen,
    has_guessed_ids: bool,
    may_cut_times: bool,
    /// They apply to every namespace.
    schema_lines: Vec<Record>,
    parts: BTreeMap<Name, Part>,
    file: Arc<File>,
}

/// One namespace's rows as JSON, in their order.
#[derive(Default)]
struct Part {
    extents: Vec<Range<u64>>,
    unwritten: Vec<u8>,
    lacks_a_uuid: bool,
}

impl Split {
    /// Each row goes to the namespace whose name is `prefix` and then its `column`.
    pub fn new(
        Rows { implied, records, ids, has_guessed_ids, may_cut_times }: Rows,
        prefix: &str,
        column: &str,
    ) -> Result<Self> {
        let file = tempfile::tempfile().context("making a file in TMPDIR")?;
        let (mut parts, mut schema_lines) = (BTreeMap::<_, Part>::new(), Vec::new());
        let (mut number, mut buffered_bytes, mut seen) = (0, 0, Seen::default());
        for record in records {
            let mut record = record?;
            if record.contains_key(SCHEMA_KEY) {
                schema_lines.push(record);
                continue;
            }
            let name = name_of(&record, prefix, column)
                .and_then(|name| ids.give(&mut record, number).map(|()| name));
            number += 1;
            let part = parts.entry(name.with_context(|| format!("row {number}"))?).or_default();
            seen.note(&record);
            part.lacks_a_uuid = part.lacks_a_uuid || !has_uuid(&record);
            let row = serde_json::to_vec(&record)?;
            buffered_bytes += row.len();
            part.unwritten.extend(row);
            if part.unwritten.len() >= EXTENT_BYTES {
                part.write(&file)?;
            }
            if buffered_bytes >= BUFFER_BYTES {
                buffered_bytes = 0;
                parts.values_mut().try_for_each(|part| part.write(&file))?;
            }
        }
        parts.values_mut().try_for_each(|part| part.write(&file))?;
        Ok(Self {
            implied,
            existing: Declarations::new(),
            seen,
            has_guessed_ids,
            may_cut_times,
            schema_lines,
            parts,
            file: Arc::new(file),
        })
    }

    pub fn settle_types(
        &mut self,
        existing: Declarations,
        mut declared: Declarations,
    ) -> Result<()> {
        for line in &self.schema_lines {
            let schema =
                serde_json::from_str(line[SCHEMA_KEY].get()).context("in a schema line")?;
            overlay(&mut declared, &schema)?;
        }
        for name in self.seen.names() {
            let is_vector = |it: &Value| meaning(name, it).is_vector();
            let is_settled = name == VECTOR
                || self.implied.get(name).is_some_and(is_vector)
                || declared.get(name).is_some_and(|it| is_vector(it) || type_of(it).is_some())
                || embedded_vectors(&declared).any(|(vector, _)| vector == *name);
            let shared = match existing.get(name) {
                _ if is_settled => None,
                Some(it) if it.is_null() || name == "id" || has_vector_type(it) => None,
                Some(it) => Some(it.clone()),
                None if self.implied.contains_key(name) => None,
                None => self.seen.declaration(name)?,
            };
            self.implied.extend(shared.map(|it| (name.clone(), it)));
        }
        self.existing = existing;
        self.existing.retain(|name, _| declared.get(name).is_none_or(|it| it["type"].is_null()));
        Ok(())
    }

    /// A new namespace gets the others' types of id and vectors only where its own rows fit them.
    fn implied_for(&self, first_row: Option<&Record>, has_uuids: bool) -> Declarations {
        let shared = first_row.into_iter().flatten().filter_map(|(name, value)| {
            let existing = self.existing.get(name)?;
            let is_uuid = name == "id" && has_uuids && existing["type"] == "uuid";
            (is_uuid || fits(value, existing)).then_some((name, &existing["type"]))
        });
        let mut implied = self.implied.clone();
        for (name, type_name) in shared {
            implied.entry(name).or_insert(Value::Null)["type"] = type_name.clone();
        }
        implied
    }

    /// One of the `existing` attributes that may have been taken apart into these rows' columns.
    pub fn opened<'a>(&self, existing: &'a Declarations) -> Option<&'a String> {
        let new = self.seen.names().filter(|name| !existing.contains_key(*name));
        let is_whole =
            |(name, it): &(&String, &Value)| !it.is_null() && keeps_whole(existing, name);
        let mut wholes = new.flat_map(|name| name.match_indices('.').map(|(end, _)| &name[..end]));
        wholes.find_map(|whole| existing.get_key_value(whole).filter(is_whole)).map(|it| it.0)
    }

    pub fn names(&self) -> Vec<Name> {
        self.parts.keys().cloned().collect()
    }

    pub fn take(&mut self, name: &Name) -> Rows {
        let (part, file) = (self.parts.remove(name).unwrap_or_default(), self.file.clone());
        let rows = part.extents.into_iter().flat_map(move |extent| match read(&file, extent) {
            Ok(records) => records.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        });
        let mut rows = rows.peekable();
        let implied =
            self.implied_for(rows.peek().and_then(|it| it.as_ref().ok()), !part.lacks_a_uuid);
        let records = Box::new(self.schema_lines.clone().into_iter().map(Ok).chain(rows));
        Rows {
            implied,
            records,
            ids: Ids::own(),
            has_guessed_ids: self.has_guessed_ids,
            may_cut_times: self.may_cut_times,
        }
    }
}

impl Part {
    fn write(&mut self, mut file: &File) -> Result<()> {
        let bytes = std::mem::take(&mut self.unwritten);
        if !bytes.is_empty() {
            let start = file.metadata()?.len();
            file.write_all(&bytes).context("writing a file in TMPDIR")?;
            self.extents.push(start..start + bytes.len() as u64);
        }
        Ok(())
    }
}

fn read(file: &File, extent: Range<u64>) -> Result<Vec<Record>> {
    let mut bytes = vec![0; (extent.end - extent.start) as usize];
    file.read_exact_at(&mut bytes, extent.start)?;
    Ok(serde_json::Deserializer::from_slice(&bytes).into_iter().collect::<Result<_, _>>()?)
}

fn name_of(record: &Record, prefix: &str, column: &str) -> Result<Name> {
    let value = record
        .get(column)
        .with_context(|| format!("it has no `{column}` to name its namespace"))?;
    let name = match serde_json::from_str(value.get())? {
        Value::String(text) if !text.is_empty() => format!("{prefix}{text}"),
        Value::Number(number) if !number.is_f64() => format!("{prefix}{number}"),
        other => bail!("`{column}` is {other}, but only a text or an integer can name a namespace"),
    };
    Name::new(&name).with_context(|| format!("`{column}` gives the name `{name}`"))
}
