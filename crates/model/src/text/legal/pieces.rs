//! Cuts a text wherever a word may end: at Unicode's boundaries, at every period, before the series of
//! a law report, and where the language runs two words together with an apostrophe.

use std::ops::Range;

use unicode_normalization::char::is_combining_mark;

use crate::text::language::Language;
use crate::text::words::{Word, split_at_boundaries};

/// Some styles print these with nothing before them, as in `NY2d`.
const SERIES: [&str; 4] = ["2d", "3d", "4th", "5th"];

/// The words that lose their vowel before another. Other apostrophes are within a word: `prud'homme`.
const FRENCH_ELISIONS: &[&str] =
    &["c", "d", "j", "l", "m", "n", "s", "t", "qu", "jusqu", "lorsqu", "puisqu", "quoiqu"];
const ITALIAN_ELISIONS: &[&str] = &[
    "agl", "alcun", "all", "anch", "bell", "buon", "c", "ch", "ciascun", "coll", "com", "cos", "d",
    "dagl", "dall", "degl", "dell", "dev", "dov", "gl", "l", "m", "mezz", "n", "negl", "nell",
    "nessun", "nient", "pell", "qualcun", "quand", "quant", "quell", "quest", "s", "senz", "sugl",
    "sull", "t", "tutt", "un", "v",
];

/// Calls `visit` with each piece of `text`, as a word of its own.
pub(super) fn split<'a>(
    text: &'a str,
    language: Option<Language>,
    mut visit: impl FnMut(Word<'a>),
) {
    split_at_boundaries(text, |Range { mut start, end }| {
        for (at, byte) in (start..).zip(text[start..end].bytes()) {
            if byte == b'.' || byte.is_ascii_digit() && starts_series(text, at) {
                split_clitics(text, start..at, language, &mut visit);
                // An accent after a period belongs to no word.
                let rest = &text[at + usize::from(byte == b'.')..end];
                start = end - rest.trim_start_matches(is_combining_mark).len();
            }
        }
        split_clitics(text, start..end, language, &mut visit);
    });
}

fn starts_series(text: &str, at: usize) -> bool {
    let (before, rest) = text.split_at(at);
    let is_next = |series: &&str| {
        rest.get(..series.len()).is_some_and(|start| start.eq_ignore_ascii_case(series))
            && !rest[series.len()..].starts_with(char::is_alphanumeric)
    };
    before.ends_with(|it: char| it.is_ascii_alphabetic()) && SERIES.iter().any(is_next)
}

fn split_clitics<'a>(
    text: &'a str,
    Range { mut start, end }: Range<usize>,
    language: Option<Language>,
    visit: &mut impl FnMut(Word<'a>),
) {
    let mut is_suffix = false;
    while let Some(language) = language
        && let Some((first, rest)) = text[start..end].split_once('\'')
        && !rest.is_empty()
    {
        let is_among = |words: &[&str]| words.iter().any(|it| it.eq_ignore_ascii_case(first));
        let is_elided = match language {
            Language::French if is_among(FRENCH_ELISIONS) => true,
            Language::Italian if is_among(ITALIAN_ELISIONS) => true,
            // A name's endings follow an apostrophe, as in `Ankara'da`.
            Language::Turkish if first.len() > 1 && !is_suffix => false,
            _ => break,
        };
        visit(Word { is_clitic: is_elided, ..Word::at(text, start..start + first.len()) });
        (start, is_suffix) = (start + first.len() + 1, !is_elided);
    }
    if start < end {
        visit(Word { is_clitic: is_suffix, ..Word::at(text, start..end) });
    }
}
