//! Tells which version of each row a segment holds, from its bytes alone.
//!
//! A patch keeps its row's mark, so marks cannot tell a spare copy of a live row from a version that was
//! overwritten. The product's reader needs what a head records of a segment, and no head records one that
//! was abandoned. So this finds each row's record by its mark, and decodes the cells around that.

use std::collections::BTreeMap;

use postcard::take_from_bytes;

use crate::reference::Row;
use crate::wire;

/// A row's `(born, id)`.
pub(crate) type Mark = (u64, u64);

/// The whole numbers among a row's attributes, in ascending order. Each patch gives it a stamp of its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Version(Vec<u64>);

impl Version {
    pub(crate) fn of(row: &Row) -> Self {
        let mut document = wire::document(0, *row);
        document["id"].take();
        let values = document.as_object().into_iter().flat_map(|it| it.values());
        Self::sorted(values.filter_map(|value| value.as_u64()).collect())
    }

    fn sorted(mut numbers: Vec<u64>) -> Self {
        numbers.sort_unstable();
        Self(numbers)
    }
}

/// Every mark in a segment. It has no version if only an index holds it, and no record.
pub(crate) type Versions = BTreeMap<Mark, Option<Version>>;

/// The tags of a record's values, as in `crates/search/README.md`.
const INT: u8 = 1;
const UINT: u8 = 2;

pub(crate) fn in_segment(bytes: &[u8]) -> Versions {
    let (mut versions, mut last_place) = (Versions::new(), 0);
    for (place, mark) in wire::placed_marks(bytes) {
        // A record holds one mark, so it begins after the last one.
        let starts = (last_place..place).filter(|start| bytes[*start] == UINT);
        let readings =
            starts.filter_map(|start| decode(&bytes[start + 1..], mark.1, place - start - 1));
        // A cell's first bytes can pass for an id, and the next for one long cell that takes in several.
        let version = readings.max_by_key(|(cells, _)| *cells).map(|(_, version)| version);
        let known = versions.entry(mark).or_default();
        *known = known.take().or(version);
        last_place = place;
    }
    versions
}

/// The count of cells and the version, if `bytes` begin with `id` and then with ascending cells, one of which
/// ends with the mark at `mark_place`.
fn decode(bytes: &[u8], id: u64, mark_place: usize) -> Option<(usize, Version)> {
    let (_, mut rest) = take_from_bytes::<u64>(bytes).ok().filter(|(found, _)| *found == id)?;
    let (mut last_attribute, mut numbers, mut has_mark) = (None, Vec::new(), false);
    let mut cells = 0;
    while let Ok(((attribute, is_array, value), after)) = take_from_bytes::<(u16, bool, &[u8])>(rest)
        && Some(attribute) > last_attribute
        // Every value has a tag. The length of the next block can pass for a cell that has none.
        && !value.is_empty()
    {
        let number = match value.split_first() {
            Some((&INT, digits)) => {
                take_from_bytes::<i64>(digits).ok().and_then(|it| it.0.try_into().ok())
            }
            Some((&UINT, digits)) => take_from_bytes::<u64>(digits).ok().map(|it| it.0),
            _ => None,
        };
        numbers.extend(number.filter(|_| !is_array));
        has_mark |= bytes.len() - after.len() == mark_place + wire::MARK_BYTES;
        (last_attribute, rest, cells) = (Some(attribute), after, cells + 1);
    }
    has_mark.then(|| (cells, Version::sorted(numbers)))
}
