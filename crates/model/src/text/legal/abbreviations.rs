//! Which periods may belong to an abbreviation, and so are not sure to end a sentence.
//!
//! To join two sentences gives a few more matches, while to cut one hides those that it has.

use super::characters::{Orthography, PlainText};

/// A word of up to this many letters that starts with a capital may be one, such as `Def` or `Supp`.
const MAX_SHORT_LETTERS: usize = 4;
/// These are also known in lower case, or are longer.
const ABBREVIATIONS: [&str; 44] = [
    "amend", "ann", "app", "art", "cal", "cf", "ch", "cir", "civ", "cl", "co", "const", "corp",
    "crim", "ct", "dist", "dr", "ed", "evid", "ex", "fed", "id", "inc", "jr", "ltd", "mr", "mrs",
    "ms", "no", "nos", "para", "pp", "pub", "reg", "rep", "rev", "sec", "sess", "st", "stat",
    "subd", "sup", "supp", "vs",
];
/// Their possessives are abbreviations too, as in `Def's. Ex. 4`.
const PARTIES: [&str; 4] = ["def", "defs", "pl", "pls"];
/// Enough of the text before a period to hold any abbreviation and show where it starts.
const MAX_ENDING_BYTES: usize = 24;
/// The most punctuation between a word and its possessive, as in `(“Tenant”)’s`.
const MAX_CLOSING_MARKS: usize = 4;

/// Whether `text`, which a period and then `rest` follow, may end with an abbreviation.
pub(in crate::text) fn may_be_abbreviation(text: &str, rest: &str) -> bool {
    let start = text.ceil_char_boundary(text.len().saturating_sub(MAX_ENDING_BYTES));
    let orthography = Orthography { language: None, ignores_case: false };
    let plain = PlainText::new(&text[start..], orthography, false);
    let ending = plain.as_str();
    let (stem, word) = ending.split_at(ending.trim_end_matches(char::is_alphanumeric).len());
    let is_short = (2..=MAX_SHORT_LETTERS).contains(&word.chars().count());
    is_short && word.starts_with(char::is_uppercase)
        || is_initial(stem, word, rest)
        || ends_in_party_possessive(ending)
        || ABBREVIATIONS.iter().any(|known| known.eq_ignore_ascii_case(word))
}

/// Whether `word`, which follows `stem`, is one letter that may stand for more. The last letter of
/// `Nat'l` or `non-U` does, but not that of `tenant's`, `wasn't`, `AT&T` or `10-K`, unless the
/// `rest` of the text goes on with the name, as in `B&O. R. Co.`
fn is_initial(stem: &str, word: &str, rest: &str) -> bool {
    let mut letters = word.chars();
    let (Some(letter), None) = (letters.next(), letters.next()) else { return false };
    let mut backwards = stem.chars().rev();
    let ends_longer_word = match (backwards.next(), backwards.next(), letter.to_ascii_lowercase()) {
        (Some('\''), Some(_), 's') => is_possessive(&stem[..stem.len() - 1]),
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

/// Whether an apostrophe and an `s` after `owner` make a possessive. Otherwise they open a quotation.
fn is_possessive(owner: &str) -> bool {
    let ends_search =
        |it: &char| it.is_alphanumeric() || it.is_whitespace() || "([,:;-–—".contains(*it);
    let last = owner.chars().rev().take(MAX_CLOSING_MARKS).find(ends_search);
    last.is_some_and(char::is_alphanumeric) && !owner.ends_with("..")
}
