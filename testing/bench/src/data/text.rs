//! Passages of made-up words, with the statistics of prose that matter to storage: lengths that
//! vary, and word frequencies that follow Zipf's law. No phrases recur, so it compresses less than
//! real text: DEFLATE leaves 57% of a passage, and 42% of a contract's clause of the same length.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::RngExt;
use rand::rngs::SmallRng;

use super::Draws;

pub const WORDS: usize = 20_000;
/// A query has this many words, less any that repeat.
const QUERY_WORDS: Range<usize> = 2..7;
/// A passage ends with the first word that reaches a length drawn from this range.
pub const PASSAGE_BYTES: Range<u64> = 500..1_500;
const MEAN_SENTENCE_WORDS: u64 = 20;
/// Each letter appears about as often as it does in English.
const LETTERS: &[u8] =
    b"eeeeeeeeeeeetttttttttaaaaaaaaoooooooiiiiiiinnnnnnnsssssshhhhhhrrrrrrddddllllcccuuummwwffggyyppbvk";

/// A word's place in the vocabulary: the first, if it is there twice.
pub type Word = u16;

pub struct Vocabulary {
    /// The most frequent first.
    words: Vec<(Word, String)>,
}

impl Vocabulary {
    pub(super) fn new(rng: &mut SmallRng) -> Self {
        // Frequent words are short.
        let word = |rank: usize| {
            let length = 2 + (rank + 1).ilog2() / 3 + rng.random_range(0..=(rank + 1).ilog10());
            (0..length).map(|_| char::from(LETTERS[rng.random_range(0..LETTERS.len())])).collect()
        };
        let mut places = BTreeMap::new();
        let placed = |(spelling, rank): (String, Word)| {
            (*places.entry(spelling.clone()).or_insert(rank), spelling)
        };
        Self { words: (0..WORDS).map(word).zip(0..).map(placed).collect() }
    }

    pub fn spelling(&self, word: Word) -> &str {
        &self.words[usize::from(word)].1
    }

    /// Distinct words, which are as common as those of a passage: a third are among the first thirty.
    pub fn query(&self, rng: &mut SmallRng) -> Vec<Word> {
        let count = rng.random_range(QUERY_WORDS);
        let mut words = Vec::from_iter((0..count).map(|_| self.draw(rng.random())));
        words.sort_unstable();
        words.dedup();
        words
    }

    /// Calls `visit` with each word of a passage, and what follows it.
    pub(super) fn passage(&self, draws: &mut Draws, mut visit: impl FnMut(Word, &str)) {
        let Range { start: shortest, end: longest } = PASSAGE_BYTES;
        let mut bytes_left = (shortest + draws.next() % (longest - shortest)) as usize;
        while bytes_left > 0 {
            let bits = draws.next();
            let word = self.draw(bits);
            let gap = if bits.is_multiple_of(MEAN_SENTENCE_WORDS) { ". " } else { " " };
            visit(word, gap);
            bytes_left = bytes_left.saturating_sub(self.spelling(word).len() + gap.len());
        }
    }

    fn draw(&self, bits: u64) -> Word {
        // A rank whose logarithm is uniform follows Zipf's law.
        let fraction = (bits >> 40) as f32 / (1 << 24) as f32;
        let rank = (fraction * (WORDS as f32).log2()).exp2() as usize;
        self.words[rank.clamp(1, WORDS) - 1].0
    }
}
