//! Whether two neighbouring pieces of a text are one word, two, or either. These are all the rules.
//!
//! They look only at the characters around the gap, and know no names. So words that are cut out of a
//! text are read as they were in it.

use std::ops::Range;

use unicode_normalization::char::is_combining_mark;

use super::characters::ZERO_WIDTH_SPACE;
use crate::text::words::Gap;

/// The fractions that Unicode has a character for.
const FRACTIONS: [&str; 18] = [
    "1/2", "1/3", "2/3", "1/4", "3/4", "1/5", "2/5", "3/5", "4/5", "1/6", "5/6", "1/7", "1/8",
    "3/8", "5/8", "7/8", "1/9", "1/10",
];

/// The gap between the pieces at these bytes of `text`.
#[inline]
pub(super) fn between(text: &str, left: Range<usize>, right: Range<usize>) -> Gap {
    let (both, gap) = (&text[left.start..right.end], &text[left.end..right.start]);
    let (rest, left, right) = (&text[right.end..], &text[left], &text[right]);
    let open = |joint| Gap::Open { joint, is_likely: true };
    match gap {
        ".'" if is_letter(left) && right.eq_ignore_ascii_case("s") => open("'"),
        _ if is_letter(left) && is_letter(without_possessive(right)) => {
            between_letters(left, gap, right, rest)
        }
        " " => Gap::Break,
        "/" if FRACTIONS.contains(&both) => open("⁄"),
        ZERO_WIDTH_SPACE if left.ends_with(is_spaced) && right.starts_with(is_spaced) => open(""),
        _ if is_hyphenation(gap)
            && left.ends_with(is_spaced_letter)
            && right.starts_with(is_spaced_letter) =>
        {
            Gap::Open { joint: "", is_likely: false }
        }
        _ => Gap::Break,
    }
}

fn between_letters(left: &str, gap: &str, right: &str, rest: &str) -> Gap {
    let capitals = [left, right].map(|it| it.starts_with(char::is_uppercase));
    // A `v` before a word may stand between the parties to a case, as in `U.S.v.Nixon`.
    let is_before_word =
        || rest.strip_prefix('.').unwrap_or(rest).trim_start().starts_with(char::is_alphanumeric);
    let may_be_versus =
        left.eq_ignore_ascii_case("v") || right.eq_ignore_ascii_case("v") && is_before_word();
    match gap {
        "." if !may_be_versus => Gap::Tight,
        " " if capitals == [true; 2] => Gap::Open { joint: "", is_likely: false },
        ZERO_WIDTH_SPACE => Gap::Open { joint: "", is_likely: true },
        _ if gap.trim_end() == "." => {
            Gap::Open { joint: "", is_likely: capitals[0] == capitals[1] }
        }
        _ => Gap::Break,
    }
}

/// Whether `piece` could be joined to its `neighbour`, if the two were printed otherwise.
#[inline]
pub(super) fn may_be_initial(piece: &str, neighbour: &str) -> bool {
    is_letter(piece) && {
        let neighbour = without_possessive(neighbour);
        is_letter(neighbour) || neighbour.chars().all(char::is_uppercase)
    }
}

fn without_possessive(piece: &str) -> &str {
    piece.strip_suffix(['s', 'S']).and_then(|it| it.strip_suffix('\'')).unwrap_or(piece)
}

#[inline]
fn is_letter(piece: &str) -> bool {
    let mut characters = piece.chars();
    characters.next().is_some_and(|first| characters.as_str().is_empty() && has_case(first))
}

/// Scripts without capitals have no initials.
fn has_case(character: char) -> bool {
    character.is_lowercase() || character.is_uppercase()
}

/// Whether words of such characters have visible spaces between them.
fn is_spaced(character: char) -> bool {
    is_spaced_letter(character) || character.is_ascii_digit()
}

fn is_spaced_letter(character: char) -> bool {
    has_case(character) || is_of_spaced_caseless_script(character)
}

/// Hebrew, Arabic, the scripts of India and Sri Lanka, Korean and Ethiopic. Thai and Chinese are not.
fn is_of_spaced_caseless_script(character: char) -> bool {
    matches!(character, '\u{590}'..='\u{dff}' | '\u{1100}'..='\u{137f}' | '\u{ac00}'..='\u{d7ff}')
}

/// Whether `gap` is a hyphen at the end of a line.
fn is_hyphenation(gap: &str) -> bool {
    gap.strip_prefix(['-', '‐']).is_some_and(|it| it.contains(['\r', '\n']) && it.trim().is_empty())
}

/// Whether a hyphen may divide a word between `line` and the `next`, both as they are stored.
pub(in crate::text) fn may_be_one_word(line: &str, next: &str) -> bool {
    let before = line.strip_suffix(['-', '\u{ad}', '\u{2010}', '\u{2011}']);
    before.is_some_and(|it| it.trim_end_matches(is_combining_mark).ends_with(is_spaced_letter))
        && next.starts_with(is_spaced_letter)
}
