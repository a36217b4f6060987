//! Remembers the tokens of recent words, since to stem one takes several times as long as to look it up.

use std::cell::RefCell;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;

use super::analysis::Analysis;

/// With this many slots, a thread's table takes 320 KiB.
const SLOTS: usize = 8192;
const MAX_WORD_BYTES: usize = 15;

/// A short string, padded with zeros. The last byte is its length.
type Packed = [u8; MAX_WORD_BYTES + 1];

#[derive(Clone, Copy)]
struct Slot {
    analysis: Analysis,
    word: Packed,
    token: Packed,
}

thread_local! {
    static TABLE: RefCell<Vec<Option<Slot>>> = RefCell::new(vec![None; SLOTS]);
}

/// Writes to the empty `token` what `write` would for `word`, which it calls only if it must.
pub(super) fn write_remembered(
    analysis: &Analysis,
    word: &str,
    token: &mut String,
    write: impl FnOnce(&mut String),
) {
    let Some(packed) = pack(word) else { return write(token) };
    TABLE.with_borrow_mut(|table| {
        match &mut table[FixedState::default().hash_one(word) as usize % SLOTS] {
            Some(slot) if slot.word == packed && slot.analysis == *analysis => {
                let bytes = &slot.token[..usize::from(slot.token[MAX_WORD_BYTES])];
                token.push_str(str::from_utf8(bytes).expect("it was packed from a string"));
            }
            slot => {
                write(token);
                *slot = pack(token).map(|token| Slot { analysis: *analysis, word: packed, token });
            }
        }
    });
}

fn pack(text: &str) -> Option<Packed> {
    let mut packed = Packed::default();
    packed[..MAX_WORD_BYTES].get_mut(..text.len())?.copy_from_slice(text.as_bytes());
    packed[MAX_WORD_BYTES] = text.len() as u8;
    Some(packed)
}
