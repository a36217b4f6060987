//! The stored form of an [unstemmed word](super::unstemmed): its stem, and its occurrences of that.

use freshet_format::Damaged;

use super::list::{put, put_piece, take};
use crate::bitmap;
use crate::blocks::ensure;

/// The first byte of an entry's occurrences says how the rest has them.
const AS_GAPS: u8 = 0;
const AS_BITS: u8 = 1;

/// Appends the entry of a word that has these ascending `occurrences` of `stem`.
pub(super) fn write_entry(stem: &[u8], occurrences: &[u32], out: &mut Vec<u8>) {
    let (mut stored, mut next) = (vec![AS_GAPS], 0);
    for &occurrence in occurrences {
        put(occurrence - std::mem::replace(&mut next, occurrence + 1), &mut stored);
    }
    let bit_bytes = next.div_ceil(u8::BITS) as usize;
    if bit_bytes < stored.len() {
        let bits = bitmap::of(next, occurrences).into_iter().flat_map(u64::to_le_bytes);
        stored = std::iter::once(AS_BITS).chain(bits.take(bit_bytes)).collect();
    }
    put_piece(stem, out);
    put_piece(&stored, out);
}

/// Adds the `stored` occurrences of an entry to `set`.
pub(super) fn read_occurrences(stored: &[u8], set: &mut [u64]) -> Result<(), Damaged> {
    let Some((&form, mut rest)) = stored.split_first() else { return Ok(()) };
    if form == AS_BITS {
        for (word, bytes) in set.iter_mut().zip(rest.chunks(size_of::<u64>())) {
            *word |= bytes.iter().rfold(0, |word, byte| word << u8::BITS | u64::from(*byte));
        }
        return Ok(());
    }
    let mut next = 0u32;
    while !rest.is_empty() {
        let occurrence = next.saturating_add(take(&mut rest)?);
        next = occurrence.saturating_add(1);
        ensure(bitmap::words_for(next) <= set.len(), "a word beyond the occurrences of its stem")?;
        bitmap::set(set, occurrence);
    }
    Ok(())
}
