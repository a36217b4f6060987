//! The `legal` tokenizer's rewriting of a text, before it is split into words.
//!
//! Courts and publishers print one citation in many ways: `U.S.C.`, `U. S. C.` and `USC`, or `S. Ct.`
//! and `S.Ct.`. Typeset text also has ligatures, soft hyphens and curly apostrophes that nobody
//! types. Each is rewritten to one form, and a record of the edits leads back to the stored text.

use std::ops::Range;

use freshet_governor::{Scratch, spend};
use unicode_normalization::char::is_combining_mark;
use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfkc_quick};

use super::initials::{certain_initials, ends_word, leading_initials, starts_word};

/// The series of a law report, which some styles print with nothing before it, as in `NY2d`.
const SERIES: [&str; 4] = ["2d", "3d", "4th", "5th"];

const NORMALIZED_BYTE_NANOS: u64 = 20;
/// NFKC makes 33 bytes of the three of U+FDFA, and less of every other character.
const MAX_GROWTH_PER_BYTE: usize = 10;

/// Whether NFKC would add more than `limit_bytes` to `text`.
pub(crate) fn grows_by_more_than(text: &str, limit_bytes: usize) -> bool {
    if text.len() * MAX_GROWTH_PER_BYTE <= limit_bytes || text.is_ascii() {
        return false;
    }
    let changes = |it: &char| is_nfkc_quick([*it].into_iter()) == IsNormalized::No;
    let mut added = 0;
    text.chars().filter(changes).any(|character| {
        spend(NORMALIZED_BYTE_NANOS);
        let written: usize = character.nfkc().map(char::len_utf8).sum();
        added += written.saturating_sub(character.len_utf8());
        added > limit_bytes
    })
}

/// What `read` makes of `text` after the first step of rewriting.
pub(super) fn with_plain_characters<T>(text: &str, read: impl FnOnce(&str) -> T) -> T {
    if text.is_ascii() {
        return read(text);
    }
    read(&normalize_characters(text, Rewritten::blank(text, false)).text)
}

/// A text after both steps of rewriting.
pub(super) struct LegalText {
    characters: Rewritten,
    citations: Rewritten,
}

impl LegalText {
    /// [`Self::source_of`] works only `with_sources`, which can take ten times the text's memory.
    /// With `letters_apart`, only those initials are joined that are one word for certain.
    pub fn new(text: &str, with_sources: bool, letters_apart: bool) -> Self {
        let characters = normalize_characters(text, Rewritten::blank(text, with_sources));
        let blank = Rewritten::blank(&characters.text, with_sources);
        let citations = normalize_citations(&characters.text, letters_apart, blank);
        Self { characters, citations }
    }

    pub fn as_str(&self) -> &str {
        &self.citations.text
    }

    /// The bytes of the original text that `range` of this one came from.
    pub fn source_of(&self, range: Range<usize>) -> Range<usize> {
        self.characters.source_of(self.citations.source_of(range))
    }
}

#[derive(Default)]
struct Rewritten {
    text: String,
    /// Ascending. Between two of them, the text is as long as its source.
    edits: Vec<Edit>,
    with_sources: bool,
    memory: Scratch,
}

struct Edit {
    written: Range<usize>,
    source: Range<usize>,
}

impl Rewritten {
    fn blank(source: &str, with_sources: bool) -> Self {
        Self { with_sources, memory: Scratch::of(source.len() as u64), ..Self::default() }
    }

    fn replace(&mut self, source: Range<usize>, with: impl IntoIterator<Item = char>) {
        let start = self.text.len();
        self.text.extend(with);
        self.memory.grow((self.text.len() - start).saturating_sub(source.len()) as u64);
        if self.with_sources {
            // A list that grows is copied.
            self.memory.grow(2 * size_of::<Edit>() as u64);
            self.edits.push(Edit { written: start..self.text.len(), source });
        }
    }

    /// A range that starts or ends inside an edit takes in all that the edit replaced.
    fn source_of(&self, Range { start, end }: Range<usize>) -> Range<usize> {
        let last_before = |offset| {
            self.edits[..self.edits.partition_point(|edit| edit.written.start < offset)].last()
        };
        let start = match last_before(start + 1) {
            Some(edit) if start < edit.written.end => edit.source.start,
            Some(edit) => edit.source.end + (start - edit.written.end),
            None => start,
        };
        let end = match last_before(end) {
            Some(edit) => edit.source.end + end.saturating_sub(edit.written.end),
            None => end,
        };
        start..end
    }
}

/// Applies Unicode's NFKC to one letter and its accents at a time, so that each edit is small.
fn normalize_characters(text: &str, mut out: Rewritten) -> Rewritten {
    if text.is_ascii() {
        out.text.push_str(text);
        return out;
    }
    let mut characters = text.char_indices().peekable();
    while let Some((start, first)) = characters.next() {
        while characters.next_if(|(_, next)| joins_previous(*next)).is_some() {}
        let source = start..characters.peek().map_or(text.len(), |(end, _)| *end);
        let cluster = &text[source.clone()];
        spend(cluster.len() as u64 * NORMALIZED_BYTE_NANOS);
        match first {
            _ if cluster.is_ascii() => out.text.push(first),
            '\u{ad}' => out.replace(source, []),
            '‘' | '’' | 'ʼ' => out.replace(source, ['\'']),
            // NFKC would make a footnote's number or a trade mark part of the word before it.
            '™' | '℠' | '¹' | '²' | '³' | '⁰' | '⁴'..='⁹' => {
                // After a space, the apostrophe of a possessive would pass for a quotation mark.
                let is_possessive = text[source.end..].starts_with(['\'', '’', 'ʼ']);
                out.replace(source, [if is_possessive { '*' } else { ' ' }])
            }
            _ if cluster.nfkc().eq(cluster.chars()) => out.text.push_str(cluster),
            _ => out.replace(source, cluster.nfkc()),
        }
    }
    out
}

/// An accent, or a later part of a Korean syllable or of a half-width Japanese letter.
fn joins_previous(character: char) -> bool {
    is_combining_mark(character)
        || matches!(character, '\u{1160}'..='\u{11ff}' | '\u{ff9e}' | '\u{ff9f}')
}

/// Joins initials into one word, makes every other period a break, and sets a series apart.
fn normalize_citations(text: &str, letters_apart: bool, mut out: Rewritten) -> Rewritten {
    let mut offset = 0;
    let mut previous = ' ';
    while let Some(character) = text[offset..].chars().next() {
        let rest = &text[offset..];
        let mut length = character.len_utf8();
        let initials = || match letters_apart {
            true => certain_initials(rest).filter(|letters| letters.len() > 1),
            false => leading_initials(&text[..offset], rest),
        };
        if starts_word(&text[..offset], rest)
            && let Some(initials) = initials()
        {
            length = initials.len();
            out.replace(
                offset..offset + length,
                initials.chars().filter(char::is_ascii_alphabetic),
            );
        } else if previous.is_ascii_alphabetic() && starts_with_series(rest) {
            out.replace(offset..offset + length, [' ', character]);
        } else {
            out.text.push(if character == '.' { ' ' } else { character });
        }
        offset += length;
        previous = character;
    }
    out
}

fn starts_with_series(text: &str) -> bool {
    SERIES.iter().any(|series| {
        text.get(..series.len()).is_some_and(|start| start.eq_ignore_ascii_case(series))
            && ends_word(&text[series.len()..])
    })
}
