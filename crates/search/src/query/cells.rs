//! The values that some fields have in each matching row of a segment.
//!
//! Columns go from values to rows, so to see several fields of a row together, each column is first
//! turned around. A scalar field then takes eight bytes for each matching row, and its texts.

use std::collections::BTreeMap;

use freshet_format::{ReadError, Round};
use freshet_governor::{hold, release};
use freshet_model::{Document, Field, Schema};

use super::scope::SegmentScope;
use super::values::{Presence, ValueScan};
use crate::bitmap;
use crate::key::Key;

/// A row of a segment, or a document of the tail.
pub(super) trait RowValues<'a> {
    fn scalar(&self, field: Field) -> Option<Key<'a>>;
    /// The elements of an array, in any order and perhaps with repeats.
    fn elements(&self, field: Field) -> impl Iterator<Item = Key<'a>>;
    /// An empty array is not null.
    fn is_null(&self, field: Field) -> bool;
}

impl<'a> RowValues<'a> for &'a Document {
    fn scalar(&self, field: Field) -> Option<Key<'a>> {
        Document::scalar(self, field).map(Key::of)
    }

    fn elements(&self, field: Field) -> impl Iterator<Item = Key<'a>> {
        self.field(field).into_iter().flatten().map(Key::of)
    }

    fn is_null(&self, field: Field) -> bool {
        self.field(field).is_none()
    }
}

/// How much of a field is needed.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Need {
    /// Only whether it is null.
    #[default]
    Presence,
    Scalars,
    Elements,
}

impl Need {
    pub fn values_of(field: Field, schema: &Schema) -> Self {
        match field.attribute() {
            Some(id) if schema[id].array => Self::Elements,
            _ => Self::Scalars,
        }
    }
}

pub(super) struct SegmentCells {
    matches: Option<Places>,
    /// In order of field.
    fields: Vec<(Field, Cells)>,
}

impl SegmentCells {
    pub fn new(needs: &BTreeMap<Field, Need>) -> Self {
        let unread =
            needs.iter().map(|(&field, &need)| (field, Cells { need, ..Cells::default() }));
        Self { matches: None, fields: unread.collect() }
    }

    /// Goes on as far as the blocks in memory allow.
    pub fn read(&mut self, scope: &mut SegmentScope<'_>) -> Result<(), ReadError> {
        let matches = match &mut self.matches {
            Some(matches) => matches,
            unset => unset.insert(Places::new(scope.matches()?.to_bitmap())),
        };
        let mut round = Round::default();
        for (field, cells) in &mut self.fields {
            if cells.need != Need::Presence {
                round.attempt(cells.read_values(*field, matches, scope))?;
            }
            if cells.need != Need::Scalars {
                round.attempt(cells.read_presence(*field, scope))?;
            }
        }
        round.finish()
    }

    /// The matching rows, once all has been read.
    pub fn rows(&self) -> impl Iterator<Item = impl RowValues<'_>> {
        let rows = self.matches.iter().flat_map(|matches| bitmap::ones(&matches.words));
        rows.enumerate().map(|(place, row)| SegmentRow { fields: &self.fields, row, place })
    }

    /// Gives back the memory that it was charged.
    pub fn discard(self) {
        let cells = self.fields.iter().map(|(_, cells)| cells.charged_bytes);
        release(cells.chain(self.matches.map(|it| it.bytes())).sum());
    }
}

/// A set of rows, which knows each member's place among them.
struct Places {
    words: Vec<u64>,
    /// The members before each word, and then in all.
    before: Vec<u32>,
}

impl Places {
    fn new(words: Vec<u64>) -> Self {
        let mut before = vec![0; words.len() + 1];
        for (index, word) in words.iter().enumerate() {
            before[index + 1] = before[index] + word.count_ones();
        }
        let places = Self { words, before };
        hold(places.bytes());
        places
    }

    fn bytes(&self) -> u64 {
        (size_of_val(&self.words[..]) + size_of_val(&self.before[..])) as u64
    }

    fn count(&self) -> usize {
        self.before[self.words.len()] as usize
    }

    fn of(&self, row: u32) -> usize {
        let word = row as usize / 64;
        (self.before[word] + (self.words[word] & ((1 << (row % 64)) - 1)).count_ones()) as usize
    }
}

/// One field. A value is held as its key's number, or else as its place among the texts.
#[derive(Default)]
struct Cells {
    need: Need,
    scan: ValueScan,
    presence: Presence,
    /// The rows that are not null.
    present: Vec<u64>,
    /// By a row's place among the matches.
    scalars: Vec<u64>,
    /// Rows, each with one of its elements. They are sorted once all have been read.
    elements: Vec<(u32, u64)>,
    texts: Texts,
    charged_bytes: u64,
}

impl Cells {
    fn read_values(
        &mut self,
        field: Field,
        matches: &Places,
        scope: &mut SegmentScope<'_>,
    ) -> Result<(), ReadError> {
        let mut charge = |bytes: usize| {
            hold(bytes as u64);
            self.charged_bytes += bytes as u64;
        };
        if self.need == Need::Scalars && self.present.is_empty() {
            charge((matches.count() + matches.words.len()) * size_of::<u64>());
            (self.scalars, self.present) = (vec![0; matches.count()], vec![0; matches.words.len()]);
        }
        self.scan.run(field, scope, |key, row| {
            // A list that grows is copied, so it is charged twice.
            let value = match key {
                Key::Number(number) => number,
                Key::Bytes(text) => self.texts.place_of(text, |bytes| charge(2 * bytes)),
            };
            if self.need == Need::Scalars {
                self.scalars[matches.of(row)] = value;
                bitmap::set(&mut self.present, row);
            } else {
                charge(2 * size_of::<(u32, u64)>());
                self.elements.push((row, value));
            }
        })?;
        self.elements.sort_unstable_by_key(|(row, _)| *row);
        Ok(())
    }

    fn read_presence(
        &mut self,
        field: Field,
        scope: &mut SegmentScope<'_>,
    ) -> Result<(), ReadError> {
        if self.present.is_empty() {
            self.present = self.presence.run(field, scope)?.to_vec();
        }
        Ok(())
    }

    fn key(&self, value: u64) -> Key<'_> {
        // A field of numbers has no texts.
        self.texts.get(value as usize).map_or(Key::Number(value), Key::Bytes)
    }
}

/// Texts, end to end.
#[derive(Default)]
struct Texts {
    ends: Vec<usize>,
    bytes: Vec<u8>,
}

impl Texts {
    fn get(&self, place: usize) -> Option<&[u8]> {
        let end = *self.ends.get(place)?;
        Some(&self.bytes[place.checked_sub(1).map_or(0, |before| self.ends[before])..end])
    }

    /// Adds `text` unless it is the last one: a column gives the rows of one value together.
    fn place_of(&mut self, text: &[u8], charge: impl FnOnce(usize)) -> u64 {
        if self.get(self.ends.len().wrapping_sub(1)) != Some(text) {
            charge(size_of::<usize>() + text.len());
            self.bytes.extend_from_slice(text);
            self.ends.push(self.bytes.len());
        }
        self.ends.len() as u64 - 1
    }
}

struct SegmentRow<'a> {
    fields: &'a [(Field, Cells)],
    row: u32,
    /// Among the matches.
    place: usize,
}

impl<'a> SegmentRow<'a> {
    fn cells(&self, field: Field) -> &'a Cells {
        let index = self.fields.binary_search_by_key(&field, |(field, _)| *field);
        &self.fields[index.expect("every field that is needed has been read")].1
    }
}

impl<'a> RowValues<'a> for SegmentRow<'a> {
    fn scalar(&self, field: Field) -> Option<Key<'a>> {
        let cells = self.cells(field);
        bitmap::contains(&cells.present, self.row).then(|| cells.key(cells.scalars[self.place]))
    }

    fn elements(&self, field: Field) -> impl Iterator<Item = Key<'a>> {
        let cells = self.cells(field);
        let rest = &cells.elements[cells.elements.partition_point(|(row, _)| *row < self.row)..];
        rest.iter().take_while(|(row, _)| *row == self.row).map(|(_, value)| cells.key(*value))
    }

    fn is_null(&self, field: Field) -> bool {
        !bitmap::contains(&self.cells(field).present, self.row)
    }
}
