//! Records gathered into batches. A batch names each id once: a later row replaces an earlier.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::BuildHasher;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use serde_json::value::to_raw_value;
use uuid::Uuid;

use super::types::Types;
use crate::declarations::{meanings, overlay};
use crate::source::{Declarations, METRIC_KEY, NO_VECTOR, Record, SCHEMA_KEY};

/// Bounds the node's work for one request when rows are tiny.
const MAX_BATCH_ROWS: usize = 10_000;
/// How many of a row's columns a message names.
const MAX_NAMED_COLUMNS: usize = 30;

/// So many of the first ids are remembered, in 18 MiB, to count the rows that repeat them.
const MAX_REMEMBERED_IDS: usize = 1_000_000;

/// Consecutive rows of the file.
#[derive(Default)]
pub(super) struct Batch {
    /// Which ones, counting from zero.
    pub span: Range<u64>,
    /// The schema line that came just before them, and the types of their nested lists.
    pub schema: Option<Declarations>,
    /// See [`METRIC_KEY`].
    pub dropped_metric: Option<String>,
    /// Whether some column gets its type from them.
    pub gives_type: bool,
    may_type_an_array: bool,
    /// How many of them are known to have the id of an earlier row, in any batch.
    pub repeats: u64,
    /// Each as a JSON object.
    pub rows: Vec<String>,
    /// Each id as JSON, and the place of its row.
    places: HashMap<String, usize>,
    /// Of the rows, including those that were replaced.
    bytes: u64,
}

impl Batch {
    pub fn bytes_to_send(&self) -> u64 {
        self.rows.iter().map(|row| row.len() as u64).sum()
    }

    pub fn shares_an_id_with(&self, other: &Self) -> bool {
        self.places.keys().any(|id| other.places.contains_key(id))
    }

    fn push(&mut self, id: String, record: &Record, seen: &mut SeenIds) -> Result<()> {
        let bytes: usize = record.iter().map(|(name, it)| name.len() + it.get().len() + 4).sum();
        let mut row = String::with_capacity(bytes + 1);
        for (name, value) in record {
            let comma = if row.is_empty() { "{" } else { "," };
            row.extend([comma, &serde_json::to_string(name)?, ":", value.get()]);
        }
        row.push('}');
        self.bytes += row.len() as u64;
        self.repeats += u64::from(seen.repeats(&id) || self.places.contains_key(&id));
        let place = *self.places.entry(id).or_insert(self.rows.len());
        match self.rows.get_mut(place) {
            Some(earlier) => *earlier = row,
            None => self.rows.push(row),
        }
        Ok(())
    }

    fn is_blank(&self) -> bool {
        self.rows.is_empty() && self.schema.is_none()
    }
}

/// The same text for every spelling of the id of `record`.
fn id_of(record: &Record, has_uuid_ids: bool) -> Result<String> {
    let id = record.get("id").with_context(|| {
        let names = Vec::from_iter(record.keys().take(MAX_NAMED_COLUMNS).map(String::as_str));
        format!("it has no id: give --id-column or --first-id; it has `{}`", names.join("`, `"))
    })?;
    // Parsed, because one string can be escaped in several ways, and one UUID spelled in several.
    let id = serde_json::from_str::<Value>(id.get())?;
    let uuid = id.as_str().filter(|_| has_uuid_ids).and_then(|it| Uuid::try_parse(it).ok());
    Ok(uuid.map_or_else(|| id.to_string(), |uuid| uuid.to_string()))
}

/// The hashes of an import's first ids.
#[derive(Default)]
struct SeenIds(HashSet<u64>);

impl SeenIds {
    /// Takes in `id`, and says whether it is among them already.
    fn repeats(&mut self, id: &str) -> bool {
        let hash = self.0.hasher().hash_one(id);
        if self.0.len() < MAX_REMEMBERED_IDS {
            !self.0.insert(hash)
        } else {
            self.0.contains(&hash)
        }
    }
}

/// Tells the user if rows replace each other, as when each of several files counts its ids from 0.
pub(super) fn report_repeats(repeats: u64, rows: &str) {
    if repeats > 0 {
        eprintln!(
            "warning: at least {repeats} {rows} repeat the id of an earlier row, and replace it. \
             To keep every row, name another column with --id-column, or number them with --first-id"
        );
    }
}

/// Where rows get their ids.
pub(super) enum Ids {
    Column(String),
    /// The file's first row gets this one.
    CountedFrom(u64),
}

impl Ids {
    pub fn own() -> Self {
        Self::Column("id".into())
    }

    /// Gives its `id` to the row that has this `number` in the file.
    pub fn give(&self, record: &mut Record, number: u64) -> Result<()> {
        let id = match self {
            Ids::Column(name) => record.remove(name),
            Ids::CountedFrom(first) => {
                Some(to_raw_value(&first.checked_add(number).context("its id is too large")?)?)
            }
        };
        ensure!(
            !record.contains_key("id"),
            "it has an `id` of its own: leave that out with --drop-column"
        );
        record.extend(id.map(|id| ("id".into(), id)));
        Ok(())
    }
}

pub(super) struct Batcher {
    ids: Ids,
    most_bytes: u64,
    skipped_rows: u64,
    open: Batch,
    seen: SeenIds,
    pub types: Types,
    /// The vectors for which a row's [`NO_VECTOR`] is not sent: the namespace is to fill them, or no model makes them.
    pub unmarked: BTreeSet<String>,
}

impl Batcher {
    pub fn new(ids: Ids, most_bytes: u64, skipped_rows: u64) -> Self {
        let (open, seen, types, unmarked) = Default::default();
        Self { ids, most_bytes, skipped_rows, open, seen, types, unmarked }
    }

    /// Takes the file's next record. Gives the batch that it closes, if any.
    pub fn add(&mut self, mut record: Record) -> Result<Option<Batch>> {
        if let Some(schema) = record.remove(SCHEMA_KEY) {
            let metric = record.remove(METRIC_KEY).map(|it| serde_json::from_str(it.get()));
            ensure!(record.is_empty(), "a line with `{SCHEMA_KEY}` may hold nothing else");
            let closed = self.close()?;
            let schema = serde_json::from_str(schema.get()).context("in a schema line")?;
            self.unmarked
                .extend(meanings(&schema).filter(|it| it.model.is_some()).map(|it| it.name));
            self.types.declare(self.open.schema.insert(schema));
            self.open.dropped_metric = metric.transpose()?;
            return Ok(closed);
        }
        let number = self.open.span.end;
        if number < self.skipped_rows {
            self.open.span = number + 1..number + 1;
            return Ok(None);
        }
        record.retain(|name, value| value.get() != NO_VECTOR || !self.unmarked.contains(name));
        let id = self.ids.give(&mut record, number);
        let id = id.and_then(|()| id_of(&record, self.types.has_uuid_ids));
        let id = id.with_context(|| format!("row {}", number + 1))?;
        // The row that shows an array's type must reach the node, or the empty arrays after it would have none.
        let must_wait = self.open.may_type_an_array && self.open.places.contains_key(&id);
        let closed = if must_wait { self.close()? } else { None };
        self.open.span.end += 1;
        self.open.push(id, &record, &mut self.seen)?;
        if self.types.note(&record, number + 1) {
            self.open.gives_type = true;
            self.open.may_type_an_array |= record.values().any(|it| it.get().starts_with('['));
        }
        let full = self.open.bytes >= self.most_bytes || self.open.rows.len() >= MAX_BATCH_ROWS;
        if full && closed.is_none() { self.close() } else { Ok(closed) }
    }

    /// What has been gathered, if anything.
    pub fn close(&mut self) -> Result<Option<Batch>> {
        self.types.check()?;
        let needed = self.types.take_declarations();
        if !needed.is_empty() {
            let mut schema = Declarations::new();
            overlay(&mut schema, &self.open.schema.take().unwrap_or_default())?;
            overlay(self.open.schema.insert(schema), &needed)?;
        }
        let next = Batch { span: self.open.span.end..self.open.span.end, ..Batch::default() };
        Ok(Some(std::mem::replace(&mut self.open, next)).filter(|batch| !batch.is_blank()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batches(mut batcher: Batcher, lines: &[&str]) -> Result<Vec<Batch>> {
        let mut batches = Vec::new();
        for line in lines {
            batches.extend(batcher.add(serde_json::from_str(line)?)?);
        }
        batches.extend(batcher.close()?);
        Ok(batches)
    }

    #[test]
    fn a_repeated_id_replaces_its_row_or_ties_two_batches() {
        let lines = [r#"{"id":"a","n":1}"#, r#"{"id":"\u0061","n":2}"#, r#"{"id":"a","n":3}"#];
        let made = batches(Batcher::new(Ids::Column("id".into()), 30, 0), &lines).unwrap();
        assert_eq!((&made[0].rows, &made[0].span), (&vec![lines[1].to_owned()], &(0..2)));
        assert!(made[1].shares_an_id_with(&made[0]));
    }

    #[test]
    fn two_spellings_are_one_id_only_if_ids_are_uuids() {
        let [lower, upper] = ["a", "A"].map(|it| format!(r#"{{"id":"{}"}}"#, it.repeat(32)));
        for (id_type, is_shared) in [("uuid", true), ("string", false)] {
            let lines = [&format!(r#"{{"$schema":{{"id":"{id_type}"}}}}"#), &*lower, &*upper];
            let made = batches(Batcher::new(Ids::Column("id".into()), 1, 0), &lines).unwrap();
            assert_eq!(made[1].shares_an_id_with(&made[0]), is_shared);
        }
    }

    #[test]
    fn skipped_rows_keep_their_numbers_and_their_schema() {
        let lines = [r#"{"$schema":{"n":"uint"}}"#, r#"{"n":1}"#, r#"{"n":2}"#];
        let made = batches(Batcher::new(Ids::CountedFrom(10), 100, 1), &lines).unwrap();
        assert_eq!((&made[0].rows, &made[0].span), (&vec![r#"{"id":11,"n":2}"#.into()], &(1..2)));
        assert!(made[0].schema.is_some());
    }

    #[test]
    fn no_id_is_made_up_or_thrown_away_unasked() {
        assert!(batches(Batcher::new(Ids::Column("id".into()), 9, 0), &[r#"{"n":1}"#]).is_err());
        assert!(batches(Batcher::new(Ids::CountedFrom(0), 9, 0), &[r#"{"id":1}"#]).is_err());
    }
}
