//! A phrase that may be read in several ways, and where a text has it.
//!
//! Its readings form a graph, whose nodes are the places between its words. `U. S.` has steps for `u`
//! and `s`, and one for `us` that passes both. A text's tokens form such a graph too, and the text has
//! the phrase wherever the two have a path in common.

use std::ops::Range;

use freshet_governor::spend;
use smallvec::SmallVec;

use super::tokens::{Position, Spans};

/// Roughly what it takes to look a position up.
const STEP_NANOS: u64 = 20;

/// One place where a text has a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The position of its first word.
    pub start: Position,
    /// How far it reaches.
    pub spans: Spans,
}

/// One way to read some consecutive words of a phrase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Step {
    /// How many of the phrase's words lie before it.
    pub from: usize,
    /// The same, with its own.
    pub to: usize,
    /// A place among the query's terms. `None` stands for any one word.
    pub term: Option<usize>,
}

/// Words that a text must have side by side and in order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Phrase {
    /// Ascending. Those from the start have terms.
    steps: Vec<Step>,
    words: usize,
}

impl Phrase {
    pub(super) fn new(mut steps: Vec<Step>, words: usize) -> Self {
        steps.sort_unstable();
        steps.dedup();
        Self { steps, words }
    }

    /// A phrase with one reading, given as each token's term and its distance from the first.
    pub fn of_tokens(tokens: &[(usize, Position)]) -> Self {
        let words = tokens.last().map_or(0, |(_, offset)| *offset as usize + 1);
        let term_at = |at| tokens.iter().find(|it| it.1 as usize == at).map(|it| it.0);
        let steps = (0..words).map(|from| Step { from, to: from + 1, term: term_at(from) });
        Self { steps: steps.collect(), words }
    }

    /// The reverse of [`Self::of_tokens`], if it has just one reading.
    pub fn to_tokens(&self) -> Option<Vec<(usize, Position)>> {
        let is_path = self.steps.is_sorted_by(|left, right| left.to == right.from);
        let tokens = self.steps.iter().zip(0..).filter_map(|(step, at)| Some((step.term?, at)));
        is_path.then(|| tokens.collect())
    }

    /// In ascending order of where they start.
    pub fn steps(&self) -> &[Step] {
        &self.steps
    }

    /// The terms of its steps, perhaps more than once.
    pub fn terms(&self) -> impl Iterator<Item = usize> + Clone {
        self.steps.iter().filter_map(|step| step.term)
    }

    /// Whether each reading is a single term, so that positions do not matter.
    pub fn is_one_word(&self) -> bool {
        self.steps.iter().all(|step| step.from == 0 && step.to == self.words)
    }

    /// Only the readings whose terms are all present, unless there are none.
    pub fn limited_to(&self, is_present: impl Fn(usize) -> bool) -> Option<Self> {
        spend(self.steps.len() as u64 * STEP_NANOS);
        let (mut steps, mut is_reached) = (self.steps.clone(), vec![false; self.words + 1]);
        is_reached[0] = true;
        steps.retain(|step| {
            let is_taken = is_reached[step.from] && step.term.is_none_or(&is_present);
            is_reached[step.to] |= is_taken;
            is_taken
        });
        // The same backwards, from the end.
        is_reached[..self.words].fill(false);
        for step in steps.iter().rev() {
            is_reached[step.from] |= is_reached[step.to];
        }
        steps.retain(|step| is_reached[step.to]);
        (!steps.is_empty()).then_some(Self { steps, words: self.words })
    }

    /// Whether a text has it, given the ascending `places` of each term there.
    pub fn is_in(&self, places: &[Vec<Place>]) -> bool {
        self.occurrences(places).next().is_some()
    }

    /// At how many positions of such a text it starts.
    pub fn count_in(&self, places: &[Vec<Place>]) -> u32 {
        self.starts(places).filter(|start| !self.ends(*start, places).is_empty()).count() as u32
    }

    /// The positions that it covers in such a text, each time that it occurs.
    pub(super) fn occurrences(
        &self,
        places: &[Vec<Place>],
    ) -> impl Iterator<Item = Range<Position>> {
        // Most phrases of `ContainsNear` are one term, and need no search.
        let only =
            self.steps.first().filter(|it| self.steps.len() == 1 && it.to - it.from == self.words);
        let own = only.and_then(|it| it.term).map_or(&[][..], |term| &places[term]).iter();
        let own =
            own.flat_map(|it| it.spans.iter().map(|span| it.start..it.start.saturating_add(span)));
        let from = move |start| self.ends(start, places).into_iter().map(move |it| start..it.1);
        own.chain(only.is_none().then(|| self.starts(places).flat_map(from)).into_iter().flatten())
    }

    /// The distinct positions of its first terms.
    fn starts(&self, places: &[Vec<Place>]) -> impl Iterator<Item = Position> {
        let first = self.steps.iter().take_while(|step| step.from == 0).filter_map(|it| it.term);
        first.clone().enumerate().flat_map(move |(index, term)| {
            let earlier = first.clone().take(index);
            let starts = places[term].iter().map(|place| place.start);
            starts.filter(move |at| earlier.clone().all(|it| find(&places[it], *at).is_none()))
        })
    }

    /// Follows every reading from `start`. A state is a count of the phrase's words and the position
    /// that the next must have, and those that are left have passed all the words.
    fn ends(&self, start: Position, places: &[Vec<Place>]) -> SmallVec<[(usize, Position); 4]> {
        let mut states = SmallVec::from_slice(&[(0, start)]);
        for steps in self.steps.chunk_by(|left, right| left.from == right.from) {
            while let Some(index) = states.iter().position(|(words, _)| *words == steps[0].from) {
                spend((steps.len() * states.len()) as u64 * STEP_NANOS);
                let (_, at) = states.swap_remove(index);
                for Step { to, term, .. } in steps {
                    let spans = term.map_or(Some(Spans::ONE), |term| find(&places[term], at));
                    for span in spans.into_iter().flat_map(Spans::iter) {
                        let next = (*to, at.saturating_add(span));
                        if !states.contains(&next) {
                            states.push(next);
                        }
                    }
                }
            }
            if states.is_empty() {
                break;
            }
        }
        states.retain(|(words, _)| *words == self.words);
        states
    }
}

fn find(places: &[Place], start: Position) -> Option<Spans> {
    places.binary_search_by_key(&start, |place| place.start).ok().map(|index| places[index].spans)
}
