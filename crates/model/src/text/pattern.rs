//! Tests of a string's characters: globs, regular expressions and fuzzy substrings.
//!
//! Each takes time in proportion to the string, since patterns cannot backtrack and are limited in size.

use globset::GlobBuilder;
use regex::bytes::{Regex, RegexBuilder};

/// The memory that one compiled pattern may take. Compiling that much takes a few milliseconds.
const MAX_COMPILED_BYTES: usize = 1 << 20;

/// A compiled glob or regular expression.
#[derive(Clone, Debug)]
pub struct Pattern(Regex);

impl PartialEq for Pattern {
    fn eq(&self, other: &Self) -> bool {
        self.0.as_str() == other.0.as_str()
    }
}

impl Pattern {
    /// One that must match a whole string, or else what is wrong with it.
    pub fn glob(glob: &str, ignore_case: bool) -> Result<Self, String> {
        let mut builder = GlobBuilder::new(glob);
        let glob = builder.case_insensitive(ignore_case).backslash_escape(true).build();
        let glob = glob.map_err(|error| error.kind().to_string())?;
        // A `*` also crosses line breaks.
        Self::regex(&format!("(?s){}", glob.regex()))
    }

    /// One that may match anywhere in a string, or else what is wrong with it.
    pub fn regex(regex: &str) -> Result<Self, String> {
        let compiled = RegexBuilder::new(regex).size_limit(MAX_COMPILED_BYTES).build();
        // The lines before the last only quote the pattern.
        let last_line = |error: regex::Error| error.to_string().lines().last().map(String::from);
        compiled.map(Self).map_err(|error| last_line(error).unwrap_or_default())
    }

    /// Whether `text` matches.
    pub fn matches(&self, text: &str) -> bool {
        self.0.is_match(text.as_bytes())
    }
}

/// A text that some substring must be within a few edits of.
#[derive(Clone, Debug, PartialEq)]
pub struct Fuzzy {
    characters: Vec<char>,
    max_edits: usize,
    case_sensitive: bool,
}

impl Fuzzy {
    /// An edit adds, removes or replaces one character.
    pub fn new(text: &str, max_edits: usize, case_sensitive: bool) -> Self {
        let characters = text.chars().map(|it| fold(it, case_sensitive)).collect();
        Self { characters, max_edits, case_sensitive }
    }

    /// Whether `text` has such a substring. This is Levenshtein's table, a column at a time, with
    /// Ukkonen's cut-off: only the prefixes that are still within reach are worked out.
    pub fn matches(&self, text: &str) -> bool {
        let length = self.characters.len();
        // For each prefix, the fewest edits to a substring that ends here.
        let mut edits = Vec::from_iter(0..=length);
        let mut longest = self.max_edits;
        for character in text.chars().map(|it| fold(it, self.case_sensitive)) {
            if longest >= length {
                break;
            }
            let mut diagonal = 0;
            for prefix in 1..=longest + 1 {
                let replaced = diagonal + usize::from(self.characters[prefix - 1] != character);
                diagonal = edits[prefix];
                edits[prefix] = replaced.min(edits[prefix] + 1).min(edits[prefix - 1] + 1);
            }
            longest += 1;
            while edits[longest] > self.max_edits {
                longest -= 1;
            }
        }
        longest >= length
    }
}

fn fold(character: char, case_sensitive: bool) -> char {
    if case_sensitive { character } else { character.to_lowercase().next().unwrap_or(character) }
}
