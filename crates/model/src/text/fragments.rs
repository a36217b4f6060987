//! Divides a text into words, sentences or paragraphs, for highlights and for proximity.

use std::ops::Range;

use alyze::uax29;
use freshet_governor::{Scratch, spend};
use serde::Deserialize;

use super::analysis::{Analysis, Tokenizer};
use super::legal::{may_be_abbreviation, may_be_one_word};

const DIVIDED_BYTE_NANOS: u64 = 5;

const LINE_BREAKS: [char; 7] = ['\n', '\u{b}', '\u{c}', '\r', '\u{85}', '\u{2028}', '\u{2029}'];

const PARAGRAPH_SEPARATOR: char = '\u{2029}';
const STOPS: [char; 6] = ['.', '!', '?', '。', '！', '？'];
const CLOSING_MARKS: [char; 7] = ['"', '\'', '”', '’', '»', ')', ']'];

/// What a text is divided into.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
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
            Self::Sentence => uax29::sentence::tokenize(text, Default::default(), |end| {
                if analysis.tokenizer != Tokenizer::Legal || !may_go_on(&text[..end], &text[end..])
                {
                    cut_at(end);
                }
                true
            }),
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

/// Whether the sentence that seems to end with `text` may go on with `rest`.
fn may_go_on(text: &str, rest: &str) -> bool {
    let is_space = |it: char| it.is_whitespace() && !LINE_BREAKS.contains(&it);
    // Only the last boundary in a run of white space is judged, so that the run is read once.
    if rest.trim_start_matches(is_space).starts_with(LINE_BREAKS) {
        return true;
    }
    let (words, gap) = text.split_at(text.trim_end().len());
    let line_breaks = gap.matches(LINE_BREAKS).count() - gap.matches("\r\n").count();
    if line_breaks > 1 || gap.contains(PARAGRAPH_SEPARATOR) {
        return false;
    }
    match words.strip_suffix('.') {
        Some(_) if line_breaks == 1 && rest.trim_start().starts_with(char::is_uppercase) => false,
        Some(before) => may_be_abbreviation(before, rest),
        // Text from a PDF has a break after each printed line.
        None => line_breaks == 1 && !words.trim_end_matches(CLOSING_MARKS).ends_with(STOPS),
    }
}
