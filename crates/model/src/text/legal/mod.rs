//! The `legal` tokenizer, which finds a citation however it was printed.
//!
//! Courts and publishers print one name as `U.S.C.`, `U. S. C.` and `USC`. But spaced letters may as
//! well end one sentence and begin the next, as in `sold to B. C sued`, and only their meaning tells.
//! A tokenizer that guesses hides the text from the other reading. So this one marks such a gap as
//! *open*, and the words around it are indexed both apart and joined.

mod abbreviations;
mod characters;
mod gaps;
mod pieces;

pub(super) use self::abbreviations::may_be_abbreviation;
pub(crate) use self::characters::grows_by_more_than;
pub(super) use self::characters::{Orthography, PlainText};
pub(super) use self::gaps::may_be_one_word;
use super::language::Language;
use super::words::{Gap, MAX_SPAN, Word};

/// Calls `visit` for each word of a [`PlainText`], with those that follow it across open gaps.
pub(super) fn split(text: &str, language: Option<Language>, mut visit: impl FnMut(&[Word<'_>])) {
    let mut run: Vec<Word<'_>> = Vec::new();
    let mut last_piece = 0..0;
    pieces::split(text, language, |mut piece| {
        let left = std::mem::replace(&mut last_piece, piece.bytes.clone());
        if let Some(last) = run.last_mut().filter(|last| !last.is_clitic && !piece.is_clitic) {
            piece.gap = gaps::between(text, left.clone(), piece.bytes.clone());
            let (is_joined, left) = (piece.gap != Gap::Break, &text[left]);
            last.keeps_stop_word |= is_joined || gaps::may_be_initial(left, &piece.text);
            piece.keeps_stop_word = is_joined || gaps::may_be_initial(&piece.text, left);
            if piece.gap == Gap::Tight {
                last.text.to_mut().push_str(&piece.text);
                last.bytes.end = piece.bytes.end;
                return;
            }
        }
        if piece.gap == Gap::Break {
            (0..run.len()).for_each(|first| visit(&run[first..]));
            run.clear();
        } else if run.len() == MAX_SPAN {
            visit(&run);
            run.remove(0);
        }
        run.push(piece);
    });
    (0..run.len()).for_each(|first| visit(&run[first..]));
}
