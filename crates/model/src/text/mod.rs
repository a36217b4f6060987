//! Keyword search: its options, how text becomes tokens, and the tests that filters make of tokens.
//!
//! Documents and queries go through the same [`Analysis`], and every index records the one that built
//! it. So no query can compare tokens that were made in different ways.

mod analysis;
mod matching;
mod options;

pub use self::analysis::{Analysis, Language, Position, Tokenizer};
pub use self::matching::{Phrase, Proximity, TokenRule, TokenTest};
pub use self::options::{Bm25Parameters, TextOptions};

#[cfg(test)]
mod tests;
