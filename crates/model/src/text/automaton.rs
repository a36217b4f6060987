//! Matches a compiled pattern a byte at a time, and counts each step, so that it can be stopped.
//!
//! A match can cost the pattern's size times the text's length, which is minutes, and the library's own
//! searches cannot be interrupted. So this drives its lazy DFA, which remembers each transition that it
//! has worked out. That gives up on `\b` beside a character outside ASCII, and the NFA is then simulated.

use std::sync::Mutex;

use freshet_governor::{Scratch, hold, spend};
use regex_automata::Input;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{NFA, State};
use regex_automata::util::primitives::StateID;

/// What the lazy DFA may remember. When that is full, it starts afresh.
pub(super) const MAX_CACHE_BYTES: usize = 2 << 20;

/// Rough costs: of a transition that is remembered, and of each of the NFA's states in one that is not.
const BYTE_NANOS: u64 = 3;
const STATE_NANOS: u64 = 5;
const BYTES_BETWEEN_COUNTS: usize = 16 << 10;

#[derive(Debug)]
pub(super) struct Automaton {
    nfa: NFA,
    /// `None` if even a few of its states would not fit the cache.
    dfa: Option<DFA>,
    /// One for each thread that has matched at once. A match takes one out and puts it back, so one
    /// that is interrupted leaves nothing half-changed.
    #[allow(clippy::vec_box, reason = "each is moved twice for every text")]
    transitions: Mutex<Vec<Box<Transitions>>>,
}

#[derive(Debug)]
struct Transitions {
    cache: Cache,
    held_bytes: usize,
}

impl Transitions {
    fn hold_growth(&mut self) {
        let more = self.cache.memory_usage().saturating_sub(self.held_bytes);
        hold(more as u64);
        self.held_bytes += more;
    }
}

impl Automaton {
    pub fn new(nfa: NFA) -> Self {
        let config = DFA::config().unicode_word_boundary(true).cache_capacity(MAX_CACHE_BYTES);
        let dfa = DFA::builder().configure(config).build_from_nfa(nfa.clone()).ok();
        Self { nfa, dfa, transitions: Mutex::default() }
    }

    /// Whether any part of `text` matches.
    pub fn matches(&self, text: &[u8]) -> bool {
        let Some(dfa) = &self.dfa else { return self.simulate(text) };
        let spares = || self.transitions.lock().expect("nothing panics under this lock");
        let remembered = spares().pop();
        let mut transitions = remembered
            .unwrap_or_else(|| Box::new(Transitions { cache: dfa.create_cache(), held_bytes: 0 }));
        let verdict = self.follow(dfa, &mut transitions, text);
        spares().push(transitions);
        verdict.unwrap_or_else(|| self.simulate(text))
    }

    /// `None` if the DFA gives up.
    fn follow(&self, dfa: &DFA, transitions: &mut Transitions, text: &[u8]) -> Option<bool> {
        let mut state = dfa.start_state_forward(&mut transitions.cache, &Input::new(text)).ok()?;
        for piece in text.chunks(BYTES_BETWEEN_COUNTS) {
            spend(piece.len() as u64 * BYTE_NANOS);
            for &byte in piece {
                if state.is_tagged() {
                    return (!state.is_quit()).then(|| state.is_match());
                }
                let next = dfa.next_state_untagged(&transitions.cache, state, byte);
                state = if next.is_unknown() {
                    spend(self.nfa.states().len() as u64 * STATE_NANOS);
                    transitions.hold_growth();
                    dfa.next_state(&mut transitions.cache, state, byte).ok()?
                } else {
                    next
                };
            }
        }
        // A match shows one step after its end.
        if !state.is_tagged() {
            state = dfa.next_eoi_state(&mut transitions.cache, state).ok()?;
        }
        (!state.is_quit()).then(|| state.is_match())
    }

    /// Thompson's method: all the states that the text so far can lead to advance together.
    fn simulate(&self, text: &[u8]) -> bool {
        let (nfa, states) = (&self.nfa, self.nfa.states().len());
        let _memory =
            Scratch::of((states * (size_of::<usize>() + 2 * size_of::<StateID>())) as u64);
        spend(states as u64);
        let mut last_seen_at = vec![usize::MAX; states];
        let (mut current, mut next) = (vec![nfa.start_unanchored()], Vec::new());
        for at in 0..=text.len() {
            while let Some(id) = current.pop() {
                spend(STATE_NANOS);
                if std::mem::replace(&mut last_seen_at[id.as_usize()], at) == at {
                    continue;
                }
                match nfa.state(id) {
                    State::ByteRange { trans } => {
                        next.extend(trans.matches(text, at).then_some(trans.next));
                    }
                    State::Sparse(sparse) => next.extend(sparse.matches(text, at)),
                    State::Dense(dense) => next.extend(dense.matches(text, at)),
                    State::Look { look, next } => {
                        current
                            .extend(nfa.look_matcher().matches(*look, text, at).then_some(*next));
                    }
                    State::Union { alternates } => current.extend(alternates),
                    State::BinaryUnion { alt1, alt2 } => current.extend([*alt1, *alt2]),
                    State::Capture { next, .. } => current.push(*next),
                    State::Fail => {}
                    State::Match { .. } => return true,
                }
            }
            if next.is_empty() {
                break;
            }
            std::mem::swap(&mut current, &mut next);
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use freshet_governor::supervise;

    use super::super::compiling::compile;
    use super::*;

    #[test]
    fn both_ways_of_matching_agree_with_the_library() {
        let parts = [
            "",
            "a",
            "é",
            ".",
            "^",
            "$",
            r"\b",
            r"\B",
            r"\w+",
            "(?i)É",
            "(a|b )*",
            "[^a]{2}",
            "(?m)^b$",
            "a??",
            r"(?-u:\b)",
            "[a&&b]",
            r"\s",
        ];
        let letters = ["", "a", "b", " ", "é", "\n"];
        let texts = letters.map(|one| letters.map(|two| letters.map(|it| [one, two, it].concat())));
        for pattern in parts.map(|one| parts.map(|two| [one, two].concat())).as_flattened() {
            let library = regex::bytes::Regex::new(pattern).unwrap();
            let automaton = Automaton::new(compile(pattern).unwrap().0);
            for text in texts.as_flattened().as_flattened() {
                let (bytes, expected) = (text.as_bytes(), library.is_match(text.as_bytes()));
                assert_eq!(automaton.matches(bytes), expected, "{pattern:?} in {text:?}");
                assert_eq!(automaton.simulate(bytes), expected, "{pattern:?} in {text:?}");
            }
        }
    }

    #[test]
    fn a_match_can_be_stopped_in_the_middle_of_a_text() {
        let letter =
            |at: u32| if (at.wrapping_pow(5) % 1009).is_multiple_of(2) { 'a' } else { 'b' };
        let text = String::from_iter(['é'].into_iter().chain((0..20_000).map(letter)));
        for pattern in ["a[ab]{4000}c", r"a[ab]{4000}\bc"] {
            let (automaton, checks) = (Automaton::new(compile(pattern).unwrap().0), Cell::new(0));
            let must_stop = || checks.replace(checks.get() + 1) == 20;
            assert_eq!(supervise(must_stop, || automaton.matches(text.as_bytes())), None);
            assert!(!automaton.matches(b"abc"));
        }
    }
}
