//! Tests of a text's tokens: any of them, all of them, or phrases that lie near each other.
//!
//! [`TokenTest::matches`] is the definition, and a text index must agree with it.

use std::ops::Range;

use freshet_governor::{Scratch, spend};

use super::analysis::{Analysis, Position};
use super::doubts::is_mark;
use super::proximity::Proximity;

/// A token's position and its bytes, in lists that are copied as they grow.
const FOUND_TOKEN_BYTES: u64 = 48;

/// A test of one text's tokens.
#[derive(Clone, Debug, PartialEq)]
pub struct TokenTest {
    /// How both the text and the query become tokens.
    pub analysis: Analysis,
    /// The query's distinct tokens, ascending. There is at least one, or else a prefix.
    pub terms: Vec<String>,
    /// Each counts as one more term, which every token that starts with it matches.
    pub prefixes: Vec<String>,
    /// What is asked of the terms.
    pub rule: TokenRule,
}

/// What a [`TokenTest`] asks of its terms.
#[derive(Clone, Debug, PartialEq)]
pub enum TokenRule {
    /// The text holds at least one.
    Any,
    /// The text holds all, in any elements.
    All,
    /// The text holds them at positions that suit.
    Near(Proximity),
}

impl TokenTest {
    /// The place after the terms and the prefixes. In a phrase it stands for any one word, even a
    /// dropped one. An index does not know those, so such a test must be made of the text itself.
    pub(crate) fn any_word(&self) -> usize {
        self.terms.len() + self.prefixes.len()
    }

    /// Whether it asks for any or all of some [marks](Analysis::marks), and not for tokens.
    pub fn is_of_marks(&self) -> bool {
        self.analysis.is_legal() && self.terms.first().is_some_and(|term| is_mark(term))
    }

    /// Whether the text made of `elements` passes.
    pub fn matches<'a>(&self, elements: impl IntoIterator<Item = &'a str>) -> bool {
        if self.is_of_marks() {
            let marks = self.analysis.marks(elements);
            let mut found = self.terms.iter().map(|term| marks.contains(term));
            return if self.rule == TokenRule::Any {
                found.any(|it| it)
            } else {
                found.all(|it| it)
            };
        }
        let (elements, mut memory) = (Vec::from_iter(elements), Scratch::default());
        self.holds(&self.positions(&elements, &mut memory, |_, _| {}))
    }

    fn holds(&self, positions: &[Vec<Position>]) -> bool {
        let mut found = positions.iter().map(|positions| !positions.is_empty());
        match &self.rule {
            TokenRule::Any => found.any(|found| found),
            TokenRule::All => found.all(|found| found),
            TokenRule::Near(proximity) => proximity.holds(positions),
        }
    }

    fn has_any_word(&self) -> bool {
        let TokenRule::Near(proximity) = &self.rule else { return false };
        let mut tokens = proximity.operands.iter().flatten().flat_map(|phrase| &phrase.0);
        tokens.any(|(term, _)| *term == self.any_word())
    }

    /// The bytes of `text` that hold any of its terms, or any of its phrases if it has those, and
    /// none unless the text passes. A phrase reaches from its first kept token to its last.
    pub fn locate(&self, text: &str) -> Vec<Range<usize>> {
        let (mut tokens, mut memory) = (Vec::new(), Scratch::default());
        let found = |position, bytes| tokens.push((position, bytes));
        let positions = self.positions(&[text], &mut memory, found);
        if !self.holds(&positions) {
            return Vec::new();
        }
        let TokenRule::Near(proximity) = &self.rule else {
            return tokens.into_iter().map(|(_, bytes)| bytes).collect();
        };
        let bytes_at = |position| &tokens[tokens.partition_point(|it| it.0 < position)].1;
        let mut located = Vec::new();
        for phrase in proximity.distinct_phrases() {
            let mut kept = phrase.0.iter().filter(|(term, _)| *term != self.any_word());
            let Some(&(_, first)) = kept.next() else { continue };
            let last = kept.next_back().map_or(first, |(_, offset)| *offset);
            for start in phrase.starts(&positions) {
                // A list that grows is copied.
                memory.grow(2 * size_of::<Range<usize>>() as u64);
                located.push(bytes_at(start + first).start..bytes_at(start + last).end);
            }
        }
        located
    }

    /// Where each term is, then each prefix, and then every word if a phrase needs that. `found` is
    /// also told of each term and prefix, with its bytes.
    fn positions(
        &self,
        elements: &[&str],
        memory: &mut Scratch,
        mut found: impl FnMut(Position, Range<usize>),
    ) -> Vec<Vec<Position>> {
        let mut positions = vec![Vec::new(); self.terms.len() + self.prefixes.len()];
        self.analysis.locate_tokens(elements.iter().copied(), |token, position, bytes| {
            spend(self.prefixes.len() as u64);
            let whole = self.terms.binary_search_by(|term| term.as_str().cmp(token));
            let prefixes = self.prefixes.iter().zip(self.terms.len()..);
            let begun = prefixes.filter(|(prefix, _)| self.analysis.has_prefix(token, prefix));
            for term in whole.into_iter().chain(begun.map(|(_, term)| term)) {
                memory.grow(FOUND_TOKEN_BYTES);
                positions[term].push(position);
                found(position, bytes.clone());
            }
        });
        if self.has_any_word() {
            let mut words = Vec::new();
            self.analysis.for_prefix().tokenize(elements.iter().copied(), |_, position| {
                memory.grow(2 * size_of::<Position>() as u64);
                words.push(position);
            });
            positions.push(words);
        }
        positions
    }
}
