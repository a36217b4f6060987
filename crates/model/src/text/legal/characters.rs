//! Gives one spelling to characters that a reader takes for the same.
//!
//! Typeset text has ligatures, curly apostrophes and invisible marks that nobody types, and some
//! languages have letters or accents that writers use at will. Each is rewritten to one form, and a
//! record of the edits leads back to the stored text.

use std::borrow::Cow;
use std::ops::Range;

use freshet_governor::{Scratch, spend};
use unicode_normalization::char::is_combining_mark;
use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfkc_quick};

use crate::text::language::Language;

/// It may part two words or only allow a line to end within one, so it is kept and read both ways.
pub(super) const ZERO_WIDTH_SPACE: &str = "\u{200b}";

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

/// A text whose characters have been rewritten.
pub(in crate::text) struct PlainText<'a> {
    text: Cow<'a, str>,
    /// Ascending. Between two of them, the text is as long as its source.
    edits: Option<Vec<Edit>>,
    memory: Scratch,
}

struct Edit {
    written: Range<usize>,
    source: Range<usize>,
}

/// The options that decide which characters are the same.
#[derive(Clone, Copy)]
pub(in crate::text) struct Orthography {
    pub language: Option<Language>,
    pub ignores_case: bool,
}

impl<'a> PlainText<'a> {
    /// [`Self::source_of`] works only `with_sources`, which can take ten times the text's memory.
    pub fn new(text: &'a str, orthography: Orthography, with_sources: bool) -> Self {
        if text.is_ascii() {
            return Self { text: text.into(), edits: None, memory: Scratch::default() };
        }
        let mut plain = Self {
            memory: Scratch::of(text.len() as u64),
            text: String::with_capacity(text.len()).into(),
            edits: with_sources.then(Vec::new),
        };
        // One letter and its accents are taken at a time, so that each edit is small.
        let (mut copied, mut written) = (0, String::new());
        while let Some(source) = next_cluster(text, copied) {
            let (cluster, rest) = (&text[source.clone()], &text[source.end..]);
            spend(cluster.len() as u64 * NORMALIZED_BYTE_NANOS);
            plain.text.to_mut().push_str(&text[copied..source.start]);
            written.clear();
            orthography.respell(&plain.text, cluster, rest, &mut written);
            copied = source.end;
            if written != cluster {
                plain.note_edit(source, written.len());
            }
            plain.text.to_mut().push_str(&written);
        }
        plain.text.to_mut().push_str(&text[copied..]);
        plain
    }

    pub fn as_str(&self) -> &str {
        &self.text
    }

    fn note_edit(&mut self, source: Range<usize>, written_bytes: usize) {
        self.memory.grow(written_bytes.saturating_sub(source.len()) as u64);
        if let Some(edits) = &mut self.edits {
            // A list that grows is copied.
            self.memory.grow(2 * size_of::<Edit>() as u64);
            edits.push(Edit { written: self.text.len()..self.text.len() + written_bytes, source });
        }
    }

    /// The bytes of the original text that a range of this one came from. A range that starts or ends
    /// inside an edit takes in all that the edit replaced.
    pub fn source_of(&self, Range { start, end }: Range<usize>) -> Range<usize> {
        let Some(edits) = &self.edits else { return start..end };
        let last_before =
            |offset| edits[..edits.partition_point(|edit| edit.written.start < offset)].last();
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

/// The next character from `offset` on that is not ASCII or has accents, with those accents.
fn next_cluster(text: &str, offset: usize) -> Option<Range<usize>> {
    let found = offset + text[offset..].bytes().position(|byte| !byte.is_ascii())?;
    let start = found - usize::from(found > offset && text[found..].starts_with(joins_previous));
    let rest = &text[text.ceil_char_boundary(start + 1)..];
    Some(start..text.len() - rest.trim_start_matches(joins_previous).len())
}

/// An accent, or a later part of a Korean syllable or of a half-width Japanese letter.
fn joins_previous(character: char) -> bool {
    is_combining_mark(character)
        || matches!(character, '\u{1160}'..='\u{11ff}' | '\u{ff9e}' | '\u{ff9f}')
}

/// Unicode's default ignorable code points, but for the fillers of Korean syllables.
fn is_invisible(character: char) -> bool {
    matches!(character,
        '\u{ad}' | '\u{34f}' | '\u{61c}' | '\u{17b4}' | '\u{17b5}' | '\u{180b}'..='\u{180f}'
        | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{206f}'
        | '\u{fe00}'..='\u{fe0f}' | '\u{feff}' | '\u{fff0}'..='\u{fff8}'
        | '\u{1bca0}'..='\u{1bca3}' | '\u{1d173}'..='\u{1d17a}' | '\u{e0000}'..='\u{e0fff}')
}

impl Orthography {
    /// It follows no language, and leaves case to the filters.
    pub const NEUTRAL: Self = Self { language: None, ignores_case: false };

    /// Writes the one form of `cluster`, which stands between `before` and `rest`, to `out`.
    fn respell(self, before: &str, cluster: &str, rest: &str, out: &mut String) {
        let Some(first) = cluster.chars().next() else { return };
        match first {
            // A soft hyphen shows where a line ends.
            '\u{ad}'
                if rest.trim_start_matches([' ', '\t', '\u{a0}']).starts_with(['\r', '\n']) =>
            {
                out.push('-')
            }
            '\u{200b}'
                if before.ends_with(char::is_alphanumeric)
                    && rest.starts_with(|it: char| it.is_alphanumeric() || is_invisible(it)) =>
            {
                out.push(first);
            }
            '‘' | '’' | '‛' | 'ʼ' | '´' | '′' => out.push('\''),
            // A footnote's number or a trade mark is neither a word, nor part of the one before it.
            '™' | '℠' | '®' | '¹' | '²' | '³' | '⁰' | '⁴'..='⁹' => {
                // After a space, the apostrophe of a possessive would pass for a quotation mark.
                out.push(if rest.starts_with(['\'', '’', 'ʼ']) { '*' } else { ' ' });
            }
            // Likewise a fraction, which may or may not belong to that word.
            '¼'..='¾' | '⅐'..='⅞' if before.ends_with(char::is_alphanumeric) => {
                out.extend(ZERO_WIDTH_SPACE.chars().chain(cluster.nfkc()));
            }
            '№' if rest.starts_with(char::is_alphanumeric) => out.push_str("No "),
            // NFKC keeps this ligature, which French keyboards lack.
            'œ' if self.language == Some(Language::French) => out.push_str("oe"),
            'Œ' if self.language == Some(Language::French) => {
                out.push_str(if rest.starts_with(char::is_lowercase) { "Oe" } else { "OE" });
            }
            // Capitals have `SS` for it.
            'ß' | 'ẞ' if self.ignores_case => out.push_str("ss"),
            // Lowering would give it a second dot.
            _ if self.ignores_case && matches!(cluster, "İ" | "I\u{307}") => out.push('i'),
            '٠'..='٩' => out.extend(char::from_digit(u32::from(first) - u32::from('٠'), 10)),
            _ => {
                let letter = first.nfkd().next().unwrap_or(first);
                out.extend(cluster.nfkd().filter_map(|part| self.respell_part(letter, part)).nfc());
            }
        }
    }

    /// What stands for one `part` of a decomposed `letter`, unless writers leave it out at will.
    fn respell_part(self, letter: char, part: char) -> Option<char> {
        match (self.language, letter, part) {
            _ if is_invisible(part) => None,
            // Arabic's stretching stroke, and the vowel signs of Arabic and Hebrew.
            (_, _, '\u{640}' | '\u{64b}'..='\u{652}' | '\u{670}') => None,
            (_, _, '\u{591}'..='\u{5c7}') if is_combining_mark(part) => None,
            // The hamza or madda on an alef.
            (Some(Language::Arabic), '\u{627}', '\u{653}'..='\u{655}') => None,
            // Words in capitals have no accents.
            (Some(Language::Greek), 'Α'..='ω', '\u{301}') if self.ignores_case => None,
            // Older fonts had a cedilla for the comma below.
            (Some(Language::Romanian), 's' | 'S' | 't' | 'T', '\u{327}') => Some('\u{326}'),
            // The mark of stress, and the dots of `ё`.
            (Some(Language::Russian), 'А'..='я', '\u{301}' | '\u{308}') => None,
            _ => Some(part),
        }
    }
}
