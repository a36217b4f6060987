//! Keyword search: its options, how text becomes tokens, and the tests that filters make of texts.
//!
//! Documents and queries go through the same [`Analysis`], and every index records the one that built
//! it. So no query can compare tokens that were made in different ways.

mod analysis;
mod automaton;
mod compiling;
mod doubts;
mod folding;
mod fragments;
mod initials;
mod legal;
mod matching;
mod options;
mod pattern;
mod proximity;
mod sigmas;

pub use self::analysis::{Analysis, Language, Position, Tokenizer};
pub(crate) use self::doubts::Doubts;
pub use self::fragments::Fragmenting;
pub use self::initials::other_readings;
pub(crate) use self::legal::grows_by_more_than;
pub use self::matching::{TokenRule, TokenTest};
pub use self::options::{Bm25Parameters, TextOptions};
pub use self::pattern::{Fuzzy, Pattern};
pub use self::proximity::{MAX_OPERANDS, Phrase, Proximity};

#[cfg(test)]
mod tests;
