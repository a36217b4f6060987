//! Tests of a string's characters: globs, regular expressions and fuzzy substrings.
//!
//! Each takes time in proportion to the string, since patterns cannot backtrack and are limited in size.
//! Each counts its steps as it goes, so it can be stopped in the middle of a string.

use std::cmp::Reverse;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use freshet_governor::{Scratch, spend};
use globset::GlobBuilder;
use memchr::memmem::{self, Finder};
use regex_syntax::hir::{Hir, HirKind};

use super::Required;
use super::automaton::{Automaton, MAX_CACHE_BYTES};
use super::compiling::{MAX_COMPILED_BYTES, compile};

/// No copy in lower case is made of a longer text.
const MAX_FOLDED_BYTES: usize = 64 << 10;

/// How many of a pattern's literals are looked for before its automaton runs.
const MAX_LITERALS: usize = 3;

/// A compiled glob or regular expression.
#[derive(Clone, Debug)]
pub struct Pattern {
    regex: Arc<str>,
    automaton: Arc<Automaton>,
    /// Every match has each of these. They rule most texts out, many times faster than the automaton.
    literals: Arc<[Finder<'static>]>,
    required: Required,
}

impl PartialEq for Pattern {
    fn eq(&self, other: &Self) -> bool {
        self.regex == other.regex
    }
}

impl Pattern {
    /// The most memory that one takes, once it has been compiled and used.
    pub const MAX_RESIDENT_BYTES: u64 = (MAX_COMPILED_BYTES + MAX_CACHE_BYTES) as u64;

    /// One that must match a whole string, or else what is wrong with it.
    pub fn glob(glob: &str, ignore_case: bool) -> Result<Self, String> {
        let mut builder = GlobBuilder::new(glob);
        builder.case_insensitive(ignore_case).backslash_escape(true).empty_alternates(true);
        let glob = builder.build().map_err(|error| error.kind().to_string())?;
        // A `*` also crosses line breaks.
        Self::regex(&format!("(?s){}", by_characters(glob.regex())))
    }

    /// One that may match anywhere in a string, or else what is wrong with it.
    pub fn regex(regex: &str) -> Result<Self, String> {
        let (nfa, syntax) = compile(regex)?;
        let mut literals = literals_of(&syntax);
        literals.sort_by_key(|literal| Reverse(literal.len()));
        Ok(Self {
            regex: regex.into(),
            automaton: Arc::new(Automaton::new(nfa)),
            literals: literals
                .iter()
                .take(MAX_LITERALS)
                .map(|it| Finder::new(it).into_owned())
                .collect(),
            required: Required::by(&syntax),
        })
    }

    /// What every text has that matches.
    pub fn required(&self) -> &Required {
        &self.required
    }

    /// Whether `text` matches.
    pub fn matches(&self, text: &str) -> bool {
        spend(text.len() as u64);
        self.literals.iter().all(|literal| literal.find(text.as_bytes()).is_some())
            && self.automaton.matches(text.as_bytes())
    }
}

/// Some strings that every match contains.
fn literals_of(syntax: &Hir) -> Vec<&[u8]> {
    match syntax.kind() {
        HirKind::Literal(literal) => vec![&literal.0],
        HirKind::Capture(group) => literals_of(&group.sub),
        HirKind::Concat(parts) => parts.iter().flat_map(literals_of).collect(),
        _ => Vec::new(),
    }
}

/// `globset` writes a pattern of bytes, in which `?` or a class matches only a part of `é`. This is
/// the same pattern of characters: Unicode is left on, and each `\xNN` becomes its byte again.
fn by_characters(regex: &str) -> String {
    let mut rest = regex.strip_prefix("(?-u)").unwrap_or(regex).as_bytes();
    let digit = |byte: &u8| char::from(*byte).to_digit(16).unwrap_or(0) as u8;
    let mut bytes = Vec::new();
    while !rest.is_empty() {
        let taken;
        (taken, rest) = rest.split_at(match rest {
            [b'\\', b'x', _, _, ..] => 4,
            [b'\\', _, ..] => 2,
            _ => 1,
        });
        match taken {
            [_, _, high, low] => bytes.push(digit(high) << 4 | digit(low)),
            _ => bytes.extend(taken),
        }
    }
    String::from_utf8_lossy(&bytes).into()
}

/// A text that some substring must be within a few edits of.
#[derive(Clone, Debug, PartialEq)]
pub struct Fuzzy {
    characters: Vec<char>,
    /// The same in one more piece than there may be edits, so that one of them stays whole.
    pieces: Vec<String>,
    max_edits: usize,
    case_sensitive: bool,
    required: Required,
}

impl Fuzzy {
    /// An edit adds, removes or replaces one character.
    pub fn new(text: &str, max_edits: usize, case_sensitive: bool) -> Self {
        let characters = Vec::from_iter(text.chars().map(|it| fold(it, case_sensitive)));
        let known = |it: &char| (case_sensitive || has_one_trigram_form(*it)).then_some(*it);
        let required = Required::run(characters.iter().map(known), max_edits);
        let cut = |piece| piece * characters.len() / (max_edits + 1);
        let pieces = (0..=max_edits).map(|it| characters[cut(it)..cut(it + 1)].iter().collect());
        Self { pieces: pieces.collect(), characters, max_edits, case_sensitive, required }
    }

    /// What every text has that matches.
    pub fn required(&self) -> &Required {
        &self.required
    }

    /// Whether `text` has such a substring.
    pub fn matches(&self, text: &str) -> bool {
        if self.case_sensitive {
            self.is_near_a_piece(text)
        } else if text.len() > MAX_FOLDED_BYTES {
            self.is_in(text)
        } else if text.is_ascii() {
            self.is_near_a_piece(&text.to_ascii_lowercase())
        } else {
            self.is_near_a_piece(&String::from_iter(text.chars().map(|it| fold(it, false))))
        }
    }

    /// Searches only around the pieces that `text` has, since finding those is many times faster.
    fn is_near_a_piece(&self, text: &str) -> bool {
        let widest = if text.is_ascii() { 1 } else { size_of::<char>() };
        let longest_match = (self.characters.len() + self.max_edits) * widest;
        self.pieces.iter().any(|piece| {
            spend(text.len() as u64);
            let mut from = 0;
            while let Some(found) = memmem::find(&text.as_bytes()[from..], piece.as_bytes()) {
                let start = text.floor_char_boundary((from + found).saturating_sub(longest_match));
                // This search also covers every piece that starts before here.
                from = text.len().min(from + found + longest_match);
                if self.is_in(&text[start..text.ceil_char_boundary(from + longest_match)]) {
                    return true;
                }
            }
            false
        })
    }

    fn is_in(&self, text: &str) -> bool {
        self.search(text, |_, _| ControlFlow::Break(())).is_break()
    }

    /// The bytes of each such substring, without white space around it. Of those that overlap, it
    /// is the one with the fewest edits.
    pub fn locate(&self, text: &str) -> Vec<Range<usize>> {
        let mut found: Vec<(Range<usize>, u64)> = Vec::new();
        let mut memory = Scratch::default();
        let _ = self.search(text, |bytes, edits| {
            memory.grow(2 * size_of_val(&bytes) as u64);
            match found.last_mut().filter(|(last, _)| bytes.start < last.end) {
                None => found.push((bytes, edits)),
                Some(last) if (edits, bytes.start) <= (last.1, last.0.start) => {
                    *last = (bytes, edits)
                }
                Some(_) => {}
            }
            ControlFlow::Continue(())
        });
        let trimmed = |(bytes, _): (Range<usize>, u64)| {
            let rest = text[bytes.clone()].trim_start();
            let start = bytes.end - rest.len();
            start..start + rest.trim_end().len()
        };
        found.into_iter().map(trimmed).filter(|bytes| !bytes.is_empty()).collect()
    }

    /// Calls `found` for each place where such a substring ends, with the one that has the fewest
    /// edits. This is Levenshtein's table, a column at a time, with Ukkonen's cut-off: only the
    /// prefixes that are still within reach are worked out.
    fn search(
        &self,
        text: &str,
        mut found: impl FnMut(Range<usize>, u64) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        /// A cell has its edits above the byte at which its substring starts, so both compare at once.
        const EDIT: u64 = 1 << 40;
        let length = self.characters.len();
        if length <= self.max_edits {
            return found(0..0, 0);
        }
        // For each prefix, the best substring that ends here.
        let mut cells = Vec::from_iter((0..=length as u64).map(|edits| edits * EDIT));
        let mut longest = self.max_edits;
        for (start, character) in text.char_indices() {
            let end = start + character.len_utf8();
            let character = fold(character, self.case_sensitive);
            let mut diagonal = std::mem::replace(&mut cells[0], end as u64);
            longest = length.min(longest + 1);
            spend(longest as u64);
            for prefix in 1..=longest {
                let replaced =
                    diagonal + EDIT * u64::from(self.characters[prefix - 1] != character);
                diagonal = cells[prefix];
                cells[prefix] = replaced.min(cells[prefix].min(cells[prefix - 1]) + EDIT);
            }
            while cells[longest] / EDIT > self.max_edits as u64 {
                longest -= 1;
            }
            if longest == length {
                found((cells[length] % EDIT) as usize..end, cells[length] / EDIT)?;
            }
        }
        ControlFlow::Continue(())
    }
}

/// Whether all characters that [`fold`] to this one make the same trigrams.
pub(super) fn has_one_trigram_form(folded: char) -> bool {
    folded.is_ascii() || !folded.is_lowercase()
}

pub(super) fn fold(character: char, case_sensitive: bool) -> char {
    if case_sensitive || character.is_ascii() {
        return if case_sensitive { character } else { character.to_ascii_lowercase() };
    }
    // Two small letters can have one capital, as `σ` and `ς` do. The dotless `ı` is no form of `i`.
    let mut capitals = character.to_uppercase();
    let has_capital = capitals.len() == 1 && character != 'ı';
    let capital = capitals.next().filter(|_| has_capital).unwrap_or(character);
    capital.to_lowercase().next().unwrap_or(character)
}
