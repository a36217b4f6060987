//! The two ways in which the `legal` tokenizer reads the possessive of initials.
//!
//! The `s` of `the S.E.C.'s` is a word of its own, so that `S.E.C.` finds it, while `SEC's` is one word.
//! A query is also spelled the other way, so that each finds the other.

use std::collections::BTreeSet;

use super::initials::ends_word;
use super::legal::LegalText;

/// The other spellings of a query.
#[derive(Default)]
pub(crate) struct Possessives {
    /// With each `s` joined to its word, if any was not.
    pub joined: Option<String>,
    /// With the `s` parted from each of `words`, if there are any.
    pub parted: Option<String>,
    /// Its possessives that may be those of initials, such as `SEC's`.
    pub words: BTreeSet<String>,
}

impl Possessives {
    /// No spelling has over `max_chars` characters.
    pub fn of(query: &str, max_chars: usize) -> Self {
        if !query.contains(['\'', '‘', '’', 'ʼ']) {
            return Self::default();
        }
        let query = LegalText::new(query, false, false);
        let mut pieces = query.as_str().split('\'');
        let mut joined = pieces.next().unwrap_or_default().to_owned();
        let (mut parted, mut words) = (joined.clone(), BTreeSet::new());
        for piece in pieces {
            if piece.starts_with(['s', 'S']) && ends_word(&piece[1..]) {
                joined.truncate(joined.trim_end_matches(' ').len());
                let word =
                    parted.rsplit(|it: char| !it.is_alphanumeric()).next().unwrap_or_default();
                let are_initials = word.len() > 1 && word.bytes().all(|it| it.is_ascii_uppercase());
                if are_initials && piece.starts_with('s') {
                    words.insert(format!("{word}'s"));
                    parted.push(' ');
                }
            }
            joined.extend(["'", piece]);
            parted.extend(["'", piece]);
        }
        let is_other = |it: &String| it != query.as_str() && it.chars().count() <= max_chars;
        Self { joined: Some(joined).filter(is_other), parted: Some(parted).filter(is_other), words }
    }
}
