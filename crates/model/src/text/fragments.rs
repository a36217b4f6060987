//! Divides a text into words, sentences or paragraphs, for highlights and for proximity.

use std::ops::Range;

use alyze::uax29;
use freshet_governor::{Scratch, spend};
use serde::Deserialize;

use super::analysis::{Analysis, Tokenizer};
use super::initials::starts_word;
use super::legal::with_plain_characters;

/// Under the `legal` tokenizer, a period after one of these, or after an initial, ends no sentence.
const ABBREVIATIONS: [&str; 44] = [
    "amend", "ann", "app", "art", "cal", "cf", "ch", "cir", "civ", "cl", "co", "const", "corp",
    "crim", "ct", "dist", "dr", "ed", "evid", "ex", "fed", "id", "inc", "jr", "ltd", "mr", "mrs",
    "ms", "no", "nos", "para", "pp", "pub", "reg", "rep", "rev", "sec", "sess", "st", "stat",
    "subd", "sup", "supp", "vs",
];
/// Nor does a period after the possessive of one of these, as in `Def's. Ex. 4`.
const PARTIES: [&str; 4] = ["def", "defs", "pl", "pls"];
/// Enough of the text before a period to hold any abbreviation and show where it starts.
const MAX_ENDING_BYTES: usize = 24;
const DIVIDED_BYTE_NANOS: u64 = 5;

const LINE_BREAKS: [char; 7] = ['\n', '\u{b}', '\u{c}', '\r', '\u{85}', '\u{2028}', '\u{2029}'];

/// What a text is divided into.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fragmenting {
    /// Each token is a fragment.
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
                analysis.locate_tokens([text], |_, _, bytes| push(bytes));
                // One character, such as `½`, can be rewritten into several tokens.
                fragments.dedup_by(|next, kept| next.start < kept.end);
                return fragments;
            }
            Self::Sentence => uax29::sentence::tokenize(text, Default::default(), |end| {
                if analysis.tokenizer != Tokenizer::Legal
                    || !ends_in_abbreviation(&text[..end], &text[end..])
                {
                    cut_at(end);
                }
                true
            }),
            Self::Paragraph => text.match_indices(LINE_BREAKS).for_each(|(end, _)| cut_at(end)),
            Self::None => {}
        }
        cut_at(text.len());
        fragments
    }
}

/// Whether the last period of `text`, which `rest` follows, ends no sentence.
fn ends_in_abbreviation(text: &str, rest: &str) -> bool {
    // A tab may part the cells of a table.
    let is_space = |it: char| it.is_whitespace() && it != '\t' && !LINE_BREAKS.contains(&it);
    let Some(before) = text.trim_end_matches(is_space).strip_suffix('.') else {
        return false;
    };
    let start = before.ceil_char_boundary(before.len().saturating_sub(MAX_ENDING_BYTES));
    with_plain_characters(&before[start..], |ending| {
        let (stem, word) = ending.split_at(ending.trim_end_matches(char::is_alphanumeric).len());
        is_initial(stem, word, rest)
            || ends_in_party_possessive(ending)
            || ABBREVIATIONS.iter().any(|known| known.eq_ignore_ascii_case(word))
    })
}

/// Whether `word`, which follows `stem`, is one letter that may stand for more. The last letter of
/// `Nat'l` or `non-U` does, but not that of `tenant's`, `wasn't`, `AT&T` or `10-K`, unless the
/// `rest` of the text goes on with the name, as in `B&O. R. Co.`
fn is_initial(stem: &str, word: &str, rest: &str) -> bool {
    let mut letters = word.chars();
    let (Some(letter), None) = (letters.next(), letters.next()) else { return false };
    let mut backwards = stem.chars().rev();
    let ends_longer_word = match (backwards.next(), backwards.next(), letter.to_ascii_lowercase()) {
        (Some('\''), Some(_), 's') => !starts_word(stem, word),
        (Some('\''), Some('n' | 'N'), 't') => true,
        (Some('&'), Some(last), _) => last.is_alphanumeric() && !continues_name(rest),
        (Some('-' | '‐' | '–'), Some(last), _) => {
            last.is_ascii_digit() && !continues_name(rest)
        }
        _ => false,
    };
    (letter.is_ascii_alphabetic() || letter.is_uppercase()) && !ends_longer_word
}

/// Whether `text` starts with an initial, or with the short form of a kind of company.
fn continues_name(text: &str) -> bool {
    let (word, rest) = text.split_at(text.bytes().take_while(u8::is_ascii_alphabetic).count());
    let is_company = ["co", "corp", "inc", "ltd"].iter().any(|it| it.eq_ignore_ascii_case(word));
    (word.len() == 1 || is_company) && rest.starts_with('.')
}

fn ends_in_party_possessive(text: &str) -> bool {
    let Some(owner) = text.strip_suffix(['s', 'S']).and_then(|it| it.strip_suffix('\'')) else {
        return false;
    };
    let text = owner.strip_suffix('.').unwrap_or(owner);
    let word = text.rsplit(|it: char| !it.is_alphanumeric()).next().unwrap_or_default();
    PARTIES.iter().any(|it| it.eq_ignore_ascii_case(word))
}
