//! Passages of made-up words, with the statistics of prose that matter to storage: lengths that
//! vary, and word frequencies that follow Zipf's law. No phrases recur, so it compresses less than
//! real text: DEFLATE leaves 57% of a passage, and 42% of a contract's clause of the same length.

use std::ops::Range;

use rand::RngExt;
use rand::rngs::SmallRng;

use super::Draws;

const WORDS: usize = 20_000;
/// A passage ends with the first word that reaches a length drawn from this range.
const PASSAGE_BYTES: Range<u64> = 500..1_500;
const MEAN_SENTENCE_WORDS: u64 = 20;
/// Each letter appears about as often as it does in English.
const LETTERS: &[u8] =
    b"eeeeeeeeeeeetttttttttaaaaaaaaoooooooiiiiiiinnnnnnnsssssshhhhhhrrrrrrddddllllcccuuummwwffggyyppbvk";

pub(super) struct Vocabulary {
    /// The most frequent first.
    words: Vec<String>,
}

impl Vocabulary {
    pub fn new(rng: &mut SmallRng) -> Self {
        // Frequent words are short.
        let word = |rank: usize| {
            let length = 2 + (rank + 1).ilog2() / 3 + rng.random_range(0..=(rank + 1).ilog10());
            (0..length).map(|_| char::from(LETTERS[rng.random_range(0..LETTERS.len())])).collect()
        };
        Self { words: (0..WORDS).map(word).collect() }
    }

    pub fn passage(&self, draws: &mut Draws) -> String {
        let Range { start: shortest, end: longest } = PASSAGE_BYTES;
        let length = (shortest + draws.next() % (longest - shortest)) as usize;
        let mut passage = String::with_capacity(longest as usize);
        while passage.len() < length {
            let bits = draws.next();
            // A rank whose logarithm is uniform follows Zipf's law.
            let fraction = (bits >> 40) as f32 / (1 << 24) as f32;
            let rank = (fraction * (WORDS as f32).log2()).exp2() as usize;
            passage.push_str(&self.words[rank.clamp(1, WORDS) - 1]);
            passage.push_str(if bits.is_multiple_of(MEAN_SENTENCE_WORDS) { ". " } else { " " });
        }
        passage
    }
}
