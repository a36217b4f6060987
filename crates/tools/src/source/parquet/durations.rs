//! A duration is a plain integer in Parquet. Only the Arrow schema in the footer has its unit.
//!
//! That schema is a FlatBuffer, laid out by Arrow's `Message.fbs` and `Schema.fbs`.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

use anyhow::{Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use parquet::file::metadata::FileMetaData;
use parquet::file::reader::{FileReader, SerializedFileReader};

use crate::declarations::Declarations;

/// Bounds the walk, since the tables of a damaged schema may share their children.
const MAX_FIELDS: usize = 100_000;
const UNITS: [&str; 4] = ["seconds", "milliseconds", "microseconds", "nanoseconds"];
const DEFAULT_UNIT: u8 = 1;
const STRUCT_TYPE: u8 = 13;
const DURATION_TYPE: u8 = 18;

// The slots of the tables.
const MESSAGE_HEADER: usize = 2;
const SCHEMA_FIELDS: usize = 1;
const FIELD_NAME: usize = 0;
const FIELD_TYPE_TAG: usize = 2;
const FIELD_TYPE: usize = 3;
const FIELD_CHILDREN: usize = 5;
const DURATION_UNIT: usize = 0;

/// Fails if two files count one column in different units, or unless the user has `declared` it. No attribute keeps a unit.
pub(super) fn check_units(
    paths: &[&Path],
    dropped: &[String],
    declared: &Declarations,
) -> Result<()> {
    let mut known = BTreeMap::new();
    for path in paths {
        let file = SerializedFileReader::new(File::open(path)?)?;
        for (name, here) in units(file.metadata().file_metadata(), dropped).unwrap_or_default() {
            let earlier = *known.entry(name.clone()).or_insert(here);
            ensure!(
                earlier == here,
                "`{name}` counts {here} in {}, but {earlier} before: write it in one unit",
                path.display()
            );
        }
    }
    for (name, unit) in known {
        let mut wholes = name.match_indices('.').map(|(end, _)| &name[..end]).chain([&*name]);
        ensure!(
            wholes.any(|it| declared.contains_key(it)),
            "`{name}` counts {unit}, and would become a number of an unknown unit: if that is meant, \
             give its column's type in --schema, and otherwise leave it out with --drop-column"
        );
    }
    Ok(())
}

/// Each duration's name and unit. `None` if the file has no readable Arrow schema.
fn units(metadata: &FileMetaData, dropped: &[String]) -> Option<Vec<(String, &'static str)>> {
    let entry = metadata.key_value_metadata()?.iter().find(|it| it.key == "ARROW:schema")?;
    let framed = STANDARD.decode(entry.value.as_ref()?).ok()?;
    // A marker and a length come first.
    let message = Place { bytes: framed.get(8..)?, at: 0 }.follow()?;
    let fields = message.slot(MESSAGE_HEADER)?.follow()?.tables(SCHEMA_FIELDS)?;
    let mut pending = Vec::from_iter(fields.filter_map(|it| Some((it.name()?.to_owned(), it))));
    let (mut units, mut seen) = (Vec::new(), 0);
    while let Some((name, field)) = pending.pop().filter(|_| seen < MAX_FIELDS) {
        if dropped.contains(&name) {
            continue;
        }
        let tag = field.byte(FIELD_TYPE_TAG)?;
        for child in field.tables(FIELD_CHILDREN).into_iter().flatten() {
            // A list's element has no name of its own.
            let inner = child.name().filter(|_| tag == STRUCT_TYPE);
            pending.push((inner.map_or(name.clone(), |inner| format!("{name}.{inner}")), child));
            seen += 1;
        }
        if tag == DURATION_TYPE {
            let unit = field.slot(FIELD_TYPE)?.follow()?.byte(DURATION_UNIT);
            units.push((name, *UNITS.get(usize::from(unit.unwrap_or(DEFAULT_UNIT)))?));
        }
    }
    Some(units)
}

/// A position in a FlatBuffer.
#[derive(Clone, Copy)]
struct Place<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl<'a> Place<'a> {
    fn read<const N: usize>(self) -> Option<[u8; N]> {
        self.bytes.get(self.at..)?.first_chunk().copied()
    }

    fn plus(self, bytes: usize) -> Self {
        Self { at: self.at + bytes, ..self }
    }

    fn number(self) -> Option<usize> {
        Some(u32::from_le_bytes(self.read()?) as usize)
    }

    fn follow(self) -> Option<Self> {
        Some(self.plus(self.number()?))
    }

    /// A slot of the table here, unless it has its default.
    fn slot(self, index: usize) -> Option<Self> {
        let back = i32::from_le_bytes(self.read()?) as isize;
        let layout = Self { at: self.at.checked_add_signed(-back)?, ..self };
        let entry = |at| Some(usize::from(u16::from_le_bytes(layout.plus(at).read()?)));
        let (at, size) = (4 + 2 * index, entry(0)?);
        entry(at).filter(|&offset| at < size && offset != 0).map(|offset| self.plus(offset))
    }

    fn byte(self, slot: usize) -> Option<u8> {
        self.slot(slot)?.read().map(u8::from_le_bytes)
    }

    fn tables(self, slot: usize) -> Option<impl Iterator<Item = Self>> {
        let list = self.slot(slot)?.follow()?;
        Some((1..=list.number()?).map_while(move |index| list.plus(4 * index).follow()))
    }

    fn name(self) -> Option<&'a str> {
        let text = self.slot(FIELD_NAME)?.follow()?;
        str::from_utf8(self.bytes.get(text.at + 4..)?.get(..text.number()?)?).ok()
    }
}
