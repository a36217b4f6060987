//! The words that stemming has cut, which prefixes need: `terminat` must find `termination`, whose
//! token is `termin`, and must not find `terminal`, which has the same.
//!
//! Lists and positions of their own would add nearly half to an index. But their stem's list has those
//! already. So a word's *entry* only names its stem, and says which of the stem's occurrences are its
//! own, counting them through all rows from 0.

use std::collections::BTreeMap;

use freshet_format::{Damaged, ReadError, Round};
use freshet_governor::{Scratch, spend};
use freshet_model::text::Analysis;

use super::cursor::Cursor;
use super::entry::read_occurrences;
use super::extent::Extent;
use super::lexicon::Lexicons;
use super::list::{List, take_piece};
use crate::bitmap;

const ENTRY_NANOS: u64 = 100;
const ENTRY_BYTE_NANOS: u64 = 3;

/// A stem that lacks a prefix, and those of its occurrences whose words have it.
pub(super) struct CutWords {
    pub stem: List,
    occurrences: Vec<u64>,
}

impl CutWords {
    /// Those for `prefix`, which are charged to `memory`. All that is missing is noted at once.
    pub fn with_prefix(
        lexicons: Lexicons<'_>,
        analysis: &Analysis,
        prefix: &str,
        memory: &mut Scratch,
    ) -> Result<Vec<Self>, ReadError> {
        let stored = lexicons.unstemmed.stored_with_prefix(analysis, prefix)?;
        // A stem that has the prefix matches as a whole.
        let lacks_prefix =
            |stem: &[u8]| !analysis.spellings(prefix).any(|it| stem.starts_with(it.as_bytes()));
        let mut found = Vec::new();
        Self::read(lexicons, &stored, lacks_prefix, |words| {
            memory.grow(2 * words.stem.resident_bytes() + size_of_val(&*words.occurrences) as u64);
            found.push(words);
        })?;
        Ok(found)
    }

    /// Calls `found` for each stem of the `stored` entries that `is_wanted`.
    pub fn read(
        lexicons: Lexicons<'_>,
        stored: &[Extent],
        is_wanted: impl Fn(&[u8]) -> bool,
        mut found: impl FnMut(Self),
    ) -> Result<(), ReadError> {
        let mut memory = Scratch::of(stored.iter().map(|it| it.len() as u64).sum());
        let stored = stored.iter().map(|it| it.get(0..it.len())).collect::<Result<Vec<_>, _>>()?;
        let mut by_stem: BTreeMap<&[u8], Vec<&[u8]>> = BTreeMap::new();
        for mut rest in stored.iter().map(|it| &it[..]) {
            while let Some(stem) = take_piece(&mut rest)? {
                let occurrences = take_piece(&mut rest)?.unwrap_or_default();
                spend(ENTRY_NANOS + occurrences.len() as u64 * ENTRY_BYTE_NANOS);
                if is_wanted(stem) {
                    memory.grow(size_of::<Self>() as u64);
                    by_stem.entry(stem).or_default().push(occurrences);
                }
            }
        }
        let mut round = Round::default();
        for (stem, entries) in by_stem {
            let Some(stem) = round.attempt(lexicons.tokens.list(stem))? else { continue };
            // Each occurrence has at least a byte of positions.
            let most =
                (stem.positions.end - stem.positions.start).min(lexicons.tokens.position_bytes());
            let mut occurrences = vec![0; bitmap::words_for(most as u32)];
            spend(ENTRY_NANOS + occurrences.len() as u64);
            entries.into_iter().try_for_each(|it| read_occurrences(it, &mut occurrences))?;
            found(Self { stem, occurrences });
        }
        round.finish()
    }

    /// Whether the stem's occurrence of that `number` is one of them.
    pub fn has(&self, number: u64) -> bool {
        self.occurrences
            .get(number as usize / 64)
            .is_some_and(|word| word >> (number % 64) & 1 == 1)
    }

    /// Calls `visit` for each of the `candidates` that has any of them. It gets the row, its group and
    /// its place there in the stem's list, and the number of its first occurrence of the stem.
    pub fn for_each_row(
        &self,
        candidates: &[u64],
        mut visit: impl FnMut(u32, (usize, usize), u64) -> Result<(), Damaged>,
    ) -> Result<(), Damaged> {
        let (mut cursor, mut first) = (Cursor::new(&self.stem), 0);
        for group in 0..self.stem.groups().len() {
            let (rows, frequencies) = cursor.decode(group)?;
            for (posting, (&row, &frequency)) in rows.iter().zip(frequencies).enumerate() {
                // Only a forged list has more.
                let end = (first + u64::from(frequency)).min(self.occurrences.len() as u64 * 64);
                if bitmap::contains(candidates, row) && (first..end).any(|it| self.has(it)) {
                    visit(row, (group, posting), first)?;
                }
                first = end;
            }
        }
        Ok(())
    }
}

/// Adds to `holding` those of the `candidates` that have any of the `words`.
pub(super) fn add_rows(
    words: &[CutWords],
    candidates: &[u64],
    holding: &mut [u64],
) -> Result<(), Damaged> {
    let mut add = |row, _, _| {
        bitmap::set(holding, row);
        Ok(())
    };
    words.iter().try_for_each(|it| it.for_each_row(candidates, &mut add))
}
