//! Tests of a text's tokens: any of them, all of them, or phrases that lie near each other.
//!
//! [`TokenTest::matches`] is the definition, and a text index must agree with it.

use std::ops::Range;

use freshet_governor::Scratch;

use super::analysis::{Analysis, Tokenizer};
use super::initials::Initials;
use super::phrase::{Phrase, Place};
use super::places::{PLACE_BYTES, bytes_of, covered, places_of};
use super::proximity::Proximity;
use super::tokens::{Position, Spans};

/// A test of one text's tokens.
#[derive(Clone, Debug, PartialEq)]
pub struct TokenTest {
    /// How both the text and the query become tokens.
    pub analysis: Analysis,
    /// The query's distinct tokens, ascending. There is at least one, or else a prefix.
    pub terms: Vec<String>,
    /// Each counts as one more term, which every word or stem that starts with it matches.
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
    /// The text holds all of these, in any elements. It serves where words have several readings.
    Each(Vec<Keyword>),
    /// The text holds them at positions that suit.
    Near(Proximity),
    /// The text holds at least one as several words that are joined.
    Joined,
}

/// What a query for words in any order takes for one word, such as `U. S. C.`
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Keyword {
    /// All its readings.
    pub whole: Phrase,
    /// The words that it is likelier to be, if any. A text may have all of these instead.
    pub parts: Vec<Phrase>,
}

impl Keyword {
    /// The whole and its parts.
    pub fn phrases(&self) -> impl Iterator<Item = &Phrase> {
        std::iter::once(&self.whole).chain(&self.parts)
    }
}

impl TokenTest {
    /// The place after the terms and the prefixes. In a phrase it stands for any one word, even a
    /// dropped one. An index does not know those, so such a test must be made of the text itself.
    pub(super) fn any_word(&self) -> usize {
        self.terms.len() + self.prefixes.len()
    }

    /// Whether the text made of `elements` passes.
    pub fn matches<'a>(&self, elements: impl IntoIterator<Item = &'a str>) -> bool {
        let (elements, mut memory) = (Vec::from_iter(elements), Scratch::default());
        self.holds(&self.places(&elements, &mut memory))
    }

    /// Whether letters that are only neighbours could be read as one of its terms.
    pub(crate) fn may_match_by_chance(&self) -> bool {
        self.analysis.tokenizer == Tokenizer::Legal
    }

    /// Whether the text made of `elements` passes without any such reading.
    pub(crate) fn surely_matches<'a>(&self, elements: impl IntoIterator<Item = &'a str>) -> bool {
        let (elements, mut memory) = (Vec::from_iter(elements), Scratch::default());
        let mut places = self.places(&elements, &mut memory);
        if places.iter().flatten().any(|place| place.spans != Spans::ONE) {
            let initials = Initials::new(&self.analysis, &elements, &mut memory);
            for places in &mut places {
                places.iter_mut().for_each(|place| place.spans = initials.sure_spans(*place));
                places.retain(|place| place.spans.0 != 0);
            }
        }
        self.holds(&places)
    }

    fn holds(&self, places: &[Vec<Place>]) -> bool {
        let mut found = places.iter().map(|places| !places.is_empty());
        match &self.rule {
            TokenRule::Any => found.any(|found| found),
            TokenRule::All => found.all(|found| found),
            TokenRule::Each(keywords) => keywords.iter().all(|Keyword { whole, parts }| {
                whole.is_in(places) || !parts.is_empty() && parts.iter().all(|it| it.is_in(places))
            }),
            TokenRule::Near(proximity) => proximity.holds(places),
            TokenRule::Joined => places.iter().flatten().any(|place| place.spans != Spans::ONE),
        }
    }

    fn phrases(&self) -> Vec<&Phrase> {
        match &self.rule {
            TokenRule::Any | TokenRule::All | TokenRule::Joined => Vec::new(),
            TokenRule::Each(keywords) => keywords.iter().flat_map(Keyword::phrases).collect(),
            TokenRule::Near(proximity) => proximity.operands.iter().flatten().collect(),
        }
    }

    /// The bytes of `text` that hold any of its terms, or any of its phrases if it has those, and
    /// none unless the text passes. A phrase reaches from its first kept token to its last.
    pub fn locate(&self, text: &str) -> Vec<Range<usize>> {
        let mut memory = Scratch::default();
        let places = &self.places(&[text], &mut memory);
        if self.holds(places) { self.bytes_at(places, text) } else { Vec::new() }
    }

    /// The same for one element of an array that passes, perhaps only with the words of its others.
    pub fn locate_in_element(&self, text: &str) -> Vec<Range<usize>> {
        match self.rule {
            TokenRule::Near(_) => self.locate(text),
            _ => self.bytes_at(&self.places(&[text], &mut Scratch::default()), text),
        }
    }

    fn bytes_at(&self, places: &[Vec<Place>], text: &str) -> Vec<Range<usize>> {
        let mut phrases = self.phrases();
        if phrases.is_empty() {
            return bytes_of(&self.analysis, text, covered(places));
        }
        phrases.sort_unstable();
        phrases.dedup();
        let found = phrases.into_iter().flat_map(|phrase| {
            let steps = phrase.steps().iter();
            let kept = steps.clone().filter(|it| it.term.is_some_and(|it| it != self.any_word()));
            let before = kept.clone().next().map_or(0, |step| step.from) as Position;
            let after =
                steps.fold(0, |end, it| it.to.max(end)) - kept.fold(0, |end, it| it.to.max(end));
            phrase.occurrences(places).map(move |it| it.start + before..it.end - after as Position)
        });
        bytes_of(&self.analysis, text, found)
    }

    /// Where each term is, then each prefix, and then every word if a phrase needs that.
    fn places(&self, elements: &[&str], memory: &mut Scratch) -> Vec<Vec<Place>> {
        let mut places = places_of(&self.analysis, &self.terms, &self.prefixes, elements, memory);
        if self.phrases().into_iter().flat_map(Phrase::terms).any(|it| it == self.any_word()) {
            let mut words = Vec::new();
            self.analysis.split(elements.iter().copied(), |_, start| {
                memory.grow(PLACE_BYTES);
                words.push(Place { start, spans: Spans::ONE });
            });
            places.push(words);
        }
        places
    }
}
