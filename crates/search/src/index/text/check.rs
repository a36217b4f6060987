//! Decodes the whole of a stored text index, and checks that its parts agree.

use freshet_format::{Damaged, ReadError};

use super::cursor::Cursor;
use super::extent::Extent;
use super::lengths::Totals;
use super::lexicon::{ABOVE_ALL, Lexicon, Source};
use super::list::{Ceiling, List};
use super::stored::{StoredParts, StoredText};
use super::unstemmed::CutWords;
use super::view::TextView;
use crate::blocks::{Blocks, ensure};
use crate::key::Key;

pub(super) fn check(index: &StoredText, blocks: Blocks<'_>) -> Result<(), ReadError> {
    let stored_lengths = index.lengths(blocks)?;
    let lengths = Vec::from_iter((0..index.rows()).map(|row| stored_lengths.get(row)));
    if let Some(spans) = &index.spans {
        count_terms(spans.parts(), blocks, &lengths)?;
    }
    let lexicons = TextView::Stored(index, blocks).lexicons();
    let entries = lexicons.unstemmed.lists_between(&[], ABOVE_ALL)?;
    CutWords::read(lexicons, &[entries], |_| true, drop)?;
    let agrees = |(tokens, length): (u64, &u32)| {
        let (tokens, length) = (tokens.max(1), u64::from(*length).max(1));
        tokens == length || index.has_readings && tokens > length
    };
    let is_valid = Totals::of(lengths.iter().copied()) == index.totals
        && count_terms(index.tokens(), blocks, &lengths)?.into_iter().zip(&lengths).all(agrees);
    Ok(ensure(is_valid, "text index disagrees")?)
}

/// Checks each list of a lexicon, and counts the terms of each row.
fn count_terms(
    parts: StoredParts<'_>,
    blocks: Blocks<'_>,
    lengths: &[u32],
) -> Result<Vec<u64>, ReadError> {
    let lexicon = Lexicon { rows: lengths.len() as u32, source: Source::Stored(parts, blocks) };
    let mut counts = vec![0; lengths.len()];
    for (number, block) in blocks.get_all(&parts.dictionary.pages)?.iter().enumerate() {
        let page = parts.dictionary.page(number, block)?;
        for place in 0..page.keys.len() {
            let Key::Bytes(term) = page.keys.get(place)? else { continue };
            let list = lexicon.list(term)?;
            let is_valid = check_list(&list, &lexicon.positions(&list)?, lengths, &mut counts)?;
            ensure(is_valid, "text index disagrees")?;
        }
    }
    Ok(counts)
}

/// Whether each group's header is true of it. It adds each row's frequency to its `tokens`.
fn check_list(
    list: &List,
    positions: &Extent,
    lengths: &[u32],
    tokens: &mut [u64],
) -> Result<bool, Damaged> {
    let mut cursor = Cursor::new(list);
    let mut is_valid = true;
    for (index, group) in list.groups().iter().enumerate() {
        let (rows, frequencies) = cursor.decode(index)?;
        for (&row, &frequency) in rows.iter().zip(frequencies) {
            let own = Ceiling::of(frequency, lengths[row as usize]);
            is_valid &= group.ceiling.with(own) == group.ceiling;
            tokens[row as usize] += u64::from(frequency);
        }
        let bytes = positions.get(list.positions_of(index))?;
        let numbers = bytes.iter().filter(|byte| **byte < 0x80).count() as u64;
        is_valid &= numbers == frequencies.iter().copied().map(u64::from).sum::<u64>();
    }
    Ok(is_valid)
}
