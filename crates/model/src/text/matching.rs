//! Tests of a text's tokens: any of them, all of them, or phrases that lie near each other.
//!
//! [`TokenTest::matches`] is the definition, and a text index must agree with it.

use super::analysis::{Analysis, Position};

/// A test of one text's tokens.
#[derive(Clone, Debug, PartialEq)]
pub struct TokenTest {
    /// How both the text and the query become tokens.
    pub analysis: Analysis,
    /// The query's distinct tokens, ascending. There is at least one, or else a prefix.
    pub terms: Vec<String>,
    /// Counts as one more term, which every token that starts with it matches.
    pub prefix: Option<String>,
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
    /// The text holds all, at positions that suit.
    Near(Proximity),
}

/// Phrases that one element must hold, without overlap. A single phrase is the simplest case.
#[derive(Clone, Debug, PartialEq)]
pub struct Proximity {
    /// One to eight.
    pub phrases: Vec<Phrase>,
    /// The most positions between the first phrase and the last that belong to none of them.
    pub within: u32,
    /// Whether they must come in the order given.
    pub ordered: bool,
}

/// For each token, its place among the test's terms and its distance from the phrase's first.
#[derive(Clone, Debug, PartialEq)]
pub struct Phrase(pub Vec<(usize, Position)>);

impl TokenTest {
    /// Whether the text made of `elements` passes.
    pub fn matches<'a>(&self, elements: impl IntoIterator<Item = &'a str>) -> bool {
        let (mut positions, mut has_prefix) = (vec![Vec::new(); self.terms.len()], false);
        self.analysis.tokenize(elements, |token, position| {
            if let Ok(term) = self.terms.binary_search_by(|term| term.as_str().cmp(token)) {
                positions[term].push(position);
            }
            has_prefix |= self.prefix.as_ref().is_some_and(|prefix| token.starts_with(prefix));
        });
        let mut found = positions.iter().map(|positions| !positions.is_empty());
        match &self.rule {
            TokenRule::Any => has_prefix || found.any(|found| found),
            TokenRule::All => has_prefix == self.prefix.is_some() && found.all(|found| found),
            TokenRule::Near(proximity) => proximity.holds(&positions),
        }
    }
}

impl Phrase {
    fn length(&self) -> Position {
        self.0.last().map_or(0, |(_, offset)| offset + 1)
    }

    /// Where it starts, ascending.
    fn starts(&self, positions: &[Vec<Position>]) -> Vec<Position> {
        let is_start = |start: &Position| {
            let is_at = |term: usize, position| positions[term].binary_search(&position).is_ok();
            self.0[1..].iter().all(|&(term, offset)| is_at(term, start.saturating_add(offset)))
        };
        positions[self.0[0].0].iter().copied().filter(is_start).collect()
    }
}

impl Proximity {
    /// Whether it holds of a text that has each term at these ascending `positions`.
    pub fn holds(&self, positions: &[Vec<Position>]) -> bool {
        let starts = Vec::from_iter(self.phrases.iter().map(|phrase| phrase.starts(positions)));
        if starts.iter().any(Vec::is_empty) {
            return false;
        }
        let reach = self.phrases.iter().map(Phrase::length).sum::<u64>() + u64::from(self.within);
        let first_phrases = if self.ordered { &starts[..1] } else { &starts };
        let mut ends = vec![None; 1 << self.phrases.len()];
        let mut froms = first_phrases.iter().flatten();
        froms.any(|&from| self.fits(&starts, from, from.saturating_add(reach), &mut ends))
    }

    /// Whether all phrases can be placed between `from` and `limit`. For each set of phrases, `ends`
    /// gets the earliest place where they can all have ended, which leaves most room for the rest.
    fn fits(
        &self,
        starts: &[Vec<Position>],
        from: Position,
        limit: Position,
        ends: &mut [Option<Position>],
    ) -> bool {
        ends.fill(None);
        ends[0] = Some(from);
        for placed in 0..ends.len() {
            let Some(free) = ends[placed] else { continue };
            for (next, (phrase, starts)) in self.phrases.iter().zip(starts).enumerate() {
                let bit = 1 << next;
                if placed & bit != 0 || (self.ordered && placed != bit - 1) {
                    continue;
                }
                let start = starts.get(starts.partition_point(|start| *start < free));
                let end = start.map(|start| start.saturating_add(phrase.length()));
                let end = end.filter(|end| *end <= limit);
                ends[placed | bit] = ends[placed | bit].into_iter().chain(end).min();
            }
        }
        ends[ends.len() - 1].is_some()
    }
}
