//! How often a text has each word of a keyword query, and where. A text index must agree with this.

use std::ops::Range;

use freshet_governor::Scratch;

use super::analysis::Analysis;
use super::phrase::Phrase;
use super::places::{bytes_of, covered, places_of};
use super::tokens::{Role, Token};

/// The distinct words of a keyword query, each with how often the query has it. They are numbered
/// from the first of the `tokens` to the last of the `phrases`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ScoredTerms {
    /// Those that have one reading, ascending.
    pub tokens: Vec<(String, u32)>,
    /// Those that have several. A text has one at each position where any of its readings starts.
    pub phrases: Vec<(Phrase, u32)>,
    /// The terms of the `phrases`, ascending.
    pub phrase_terms: Vec<String>,
}

impl FromIterator<(String, u32)> for ScoredTerms {
    fn from_iter<T: IntoIterator<Item = (String, u32)>>(tokens: T) -> Self {
        Self { tokens: tokens.into_iter().collect(), ..Self::default() }
    }
}

impl ScoredTerms {
    /// How many words it has.
    pub fn count(&self) -> usize {
        self.tokens.len() + self.phrases.len()
    }

    /// How often the query has each word.
    pub fn repeats(&self) -> impl Iterator<Item = u32> {
        self.tokens.iter().map(|it| it.1).chain(self.phrases.iter().map(|it| it.1))
    }

    /// Roughly what a clone of it takes.
    pub(crate) fn cloned_bytes(&self) -> u64 {
        let terms = self.tokens.iter().map(|it| &it.0).chain(&self.phrase_terms);
        let terms = terms.map(|it| size_of::<(String, u32)>() + it.len().next_multiple_of(8));
        let phrases = self.phrases.iter().map(|it| size_of_val(it) + size_of_val(it.0.steps()));
        terms.chain(phrases).sum::<usize>() as u64
    }

    /// The length of the text made of `elements`, and how often it has each word that it has at all.
    pub fn frequencies<'a>(
        &self,
        analysis: &Analysis,
        elements: impl IntoIterator<Item = &'a str>,
    ) -> (u32, Vec<(usize, u32)>) {
        let (elements, mut length) = (Vec::from_iter(elements), 0);
        let (mut found, mut memory) = (Vec::new(), Scratch::default());
        analysis.tokenize(elements.iter().copied(), |Token { text, role, .. }| {
            length += u32::from(role == Role::Word);
            memory.grow(size_of::<usize>() as u64);
            found.extend(self.tokens.binary_search_by(|(term, _)| term.as_str().cmp(text)));
        });
        found.sort_unstable();
        let repeats = found.chunk_by(|left, right| left == right);
        let mut frequencies = Vec::from_iter(repeats.map(|same| (same[0], same.len() as u32)));
        if !self.phrases.is_empty() {
            let places = places_of(analysis, &self.phrase_terms, &[], &elements, &mut memory);
            let counts = self.phrases.iter().map(|(phrase, _)| phrase.count_in(&places));
            frequencies.extend((self.tokens.len()..).zip(counts).filter(|(_, count)| *count > 0));
        }
        (length.max(1), frequencies)
    }

    /// The bytes of `text` that hold any of the words.
    pub fn locate(&self, analysis: &Analysis, text: &str) -> Vec<Range<usize>> {
        let mut memory = Scratch::default();
        let tokens = Vec::from_iter(self.tokens.iter().map(|(token, _)| token));
        let of_tokens = places_of(analysis, &tokens, &[], &[text], &mut memory);
        let texts = if self.phrases.is_empty() { &[][..] } else { &[text] };
        let of_phrases = places_of(analysis, &self.phrase_terms, &[], texts, &mut memory);
        let phrases = self.phrases.iter().flat_map(|(phrase, _)| phrase.occurrences(&of_phrases));
        bytes_of(analysis, text, covered(&of_tokens).chain(phrases))
    }
}
