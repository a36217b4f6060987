//! Divides a text into words, sentences or paragraphs, for highlights and for proximity.

use std::borrow::Cow;
use std::ops::Range;

use alyze::uax29;
use freshet_governor::{Scratch, spend};
use serde::Deserialize;

use super::analysis::{Analysis, Tokenizer};
use super::legal::{may_be_abbreviation, may_be_one_word};

const DIVIDED_BYTE_NANOS: u64 = 5;

const LINE_BREAKS: [char; 7] = ['\n', '\u{b}', '\u{c}', '\r', '\u{85}', '\u{2028}', '\u{2029}'];

const PARAGRAPH_SEPARATOR: char = '\u{2029}';
/// They can close an aside that ends with an abbreviation, as in `(Acme Inc.) Board`.
const CLOSING_BRACKETS: [char; 2] = [')', ']'];

/// What a text is divided into.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fragmenting {
    /// Each word is a fragment, with any that may be one word with it.
    Word,
    /// At Unicode's sentence boundaries.
    Sentence,
    /// At any line break.
    Paragraph,
    /// The whole text is one fragment.
    None,
}

impl Fragmenting {
    /// The bytes of each fragment of `text` in order, trimmed of white space. None is empty.
    /// They are charged to `memory`.
    pub fn divide(
        self,
        text: &str,
        analysis: &Analysis,
        memory: &mut Scratch,
    ) -> Vec<Range<usize>> {
        spend(text.len() as u64 * DIVIDED_BYTE_NANOS);
        let mut fragments: Vec<Range<usize>> = Vec::new();
        let mut push = |bytes: Range<usize>| {
            // A list that grows is copied.
            memory.grow(2 * size_of_val(&bytes) as u64);
            fragments.push(bytes);
        };
        let mut start = 0;
        let mut cut_at = |end: usize| {
            let trimmed = text[start..end].trim_start();
            let first = end - trimmed.len();
            if !trimmed.is_empty() {
                push(first..first + trimmed.trim_end().len());
            }
            start = end;
        };
        match self {
            Self::Word => {
                analysis.locate_runs(text, push);
                // One character, such as `½`, can be rewritten into several tokens.
                fragments.dedup_by(|next, kept| next.start < kept.end);
                return fragments;
            }
            Self::Sentence => {
                let is_legal = analysis.tokenizer == Tokenizer::Legal;
                let text = if is_legal { unwrapped(text) } else { text.into() };
                uax29::sentence::tokenize(&text, Default::default(), |end| {
                    if !is_legal || !may_go_on(&text[..end], &text[end..]) {
                        cut_at(end);
                    }
                    true
                });
            }
            Self::Paragraph => text.match_indices(LINE_BREAKS).for_each(|(end, _)| cut_at(end)),
            Self::None => {}
        }
        cut_at(text.len());
        if analysis.tokenizer == Tokenizer::Legal {
            fragments.dedup_by(|next, kept| {
                let is_joined = may_be_one_word(&text[kept.clone()], &text[next.clone()]);
                if is_joined {
                    kept.end = next.end;
                }
                is_joined
            });
        }
        fragments
    }
}

/// `text` with spaces in place of each lone line break, byte for byte. Text from a PDF has such a break
/// after each printed line, wherever that happens to end.
fn unwrapped(text: &str) -> Cow<'_, str> {
    let (mut joined, mut end) = (Cow::from(text), 0);
    while let Some(offset) = text[end..].find(LINE_BREAKS) {
        let start = end + offset;
        end = text.len() - text[start..].trim_start().len();
        let gap = &text[start..end];
        let line_breaks = gap.matches(LINE_BREAKS).count() - gap.matches("\r\n").count();
        if line_breaks == 1 && !gap.contains(PARAGRAPH_SEPARATOR) {
            joined.to_mut().replace_range(start..end, &" ".repeat(gap.len()));
        }
    }
    joined
}

/// Whether the sentence that seems to end with `text` may go on with `rest`.
fn may_go_on(text: &str, rest: &str) -> bool {
    let words = text.trim_end_matches(|it: char| it.is_whitespace() && !LINE_BREAKS.contains(&it));
    let before = words.trim_end_matches(CLOSING_BRACKETS).strip_suffix('.');
    before.is_some_and(|before| may_be_abbreviation(before, rest))
}
