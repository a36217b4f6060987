//! Keyword search: its options, how text becomes tokens, and the tests that filters make of texts.
//!
//! Documents and queries go through the same [`Analysis`], and every index records the one that built
//! it. So no query can compare tokens that were made in different ways.

mod analysis;
mod automaton;
mod compiling;
mod counting;
mod earlier;
mod east_asian;
mod filters;
mod fragments;
mod initials;
mod language;
mod legal;
mod matching;
mod options;
mod pattern;
mod phrase;
mod places;
mod proximity;
mod query;
mod recent;
mod sigmas;
mod tokens;
mod trigrams;
mod words;

pub use self::analysis::{Analysis, Tokenizer};
pub use self::counting::ScoredTerms;
pub use self::earlier::{has_earlier_tokens, has_unrevised_tokens, is_earlier_name};
pub use self::fragments::Fragmenting;
pub use self::language::Language;
pub(crate) use self::legal::grows_by_more_than;
pub use self::matching::{Keyword, TokenRule, TokenTest};
pub use self::options::{Bm25Parameters, TextOptions};
pub use self::pattern::{Fuzzy, Pattern};
pub use self::phrase::{Phrase, Place, Step};
pub use self::proximity::{MAX_OPERANDS, Proximity};
pub(crate) use self::query::{Ends, QueryText};
pub use self::tokens::{MAX_JOINS, Position, Role, Spans, Token};
pub use self::trigrams::{Required, Trigram, trigrams};

#[cfg(test)]
mod tests;
