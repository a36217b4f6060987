//! Whether phrases lie near each other in a text, given where its terms are.
//!
//! Trying each order of the phrases would double the cost with every phrase. So all their
//! occurrences are sorted, and passed over once. Usually a sliding window then settles it. If some
//! occurrences overlap, or differ in length, the choice among them matters. The pass then keeps the
//! best partial placement for each set of phrases that is still within reach.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use freshet_governor::{Scratch, spend};

use super::phrase::{Phrase, Place};
use super::tokens::Position;

/// Roughly what it takes to sort one occurrence, or to advance one placement.
const STEP_NANOS: u64 = 20;

/// The most operands, so that a set of them fits a byte.
pub const MAX_OPERANDS: usize = u8::BITS as usize;

/// Operands that one element must hold, without overlap. A single phrase is the simplest case.
#[derive(Clone, Debug, PartialEq)]
pub struct Proximity {
    /// One to [`MAX_OPERANDS`]. Each is satisfied by any one of its phrases.
    pub operands: Vec<Vec<Phrase>>,
    /// The most positions between the first phrase and the last that belong to none of them.
    pub within: u32,
    /// Whether they must come in the order given.
    pub ordered: bool,
}

/// One place where a text has a phrase.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Occurrence {
    start: Position,
    end: Position,
    /// The first of the operands that are equal to the one it satisfies.
    operand: usize,
}

impl Proximity {
    /// Whether it holds of a text that has each term at these ascending `places`.
    pub fn holds(&self, places: &[Vec<Place>]) -> bool {
        if let [only] = &self.operands[..] {
            return only.iter().any(|phrase| phrase.is_in(places));
        }
        let mut memory = Scratch::default();
        let occurrences = self.occurrences(places, &mut memory);
        let mut lengths = [None; MAX_OPERANDS];
        let are_alike = occurrences
            .iter()
            .all(|it| *lengths[it.operand].get_or_insert(it.end - it.start) == it.end - it.start);
        let are_apart = occurrences.is_sorted_by(|left, right| left.end <= right.start);
        if are_alike && are_apart && !self.ordered {
            self.fits_a_window(&occurrences)
        } else {
            self.can_be_placed(&occurrences)
        }
    }

    /// Every place where any operand is satisfied, ascending. They are charged to `memory`.
    fn occurrences(&self, places: &[Vec<Place>], memory: &mut Scratch) -> Vec<Occurrence> {
        let mut found = Vec::new();
        for operand in (0..self.operands.len()).filter(|it| self.first_equal(*it) == *it) {
            let phrases = &self.operands[operand];
            let is_new = |(place, phrase): &(usize, _)| !phrases[..*place].contains(*phrase);
            for (_, phrase) in phrases.iter().enumerate().filter(is_new) {
                phrase.occurrences(places).for_each(|Range { start, end }| {
                    // A list that grows is copied.
                    memory.grow(2 * size_of::<Occurrence>() as u64);
                    found.push(Occurrence { start, end, operand });
                });
            }
        }
        spend(found.len() as u64 * STEP_NANOS);
        found.sort_unstable();
        found.dedup();
        found
    }

    fn first_equal(&self, operand: usize) -> usize {
        let is_equal = |other: &usize| self.operands[*other] == self.operands[operand];
        (0..operand).find(is_equal).unwrap_or(operand)
    }

    /// Tries the shortest window that ends at each occurrence and has enough of every operand.
    fn fits_a_window(&self, occurrences: &[Occurrence]) -> bool {
        // How many more of each the window needs. It is negative if there are some to spare.
        let mut needed = [0i64; MAX_OPERANDS];
        (0..self.operands.len()).for_each(|operand| needed[self.first_equal(operand)] += 1);
        let mut lacking = self.operands.len();
        let mut reach = u64::from(self.within);
        let mut first = 0;
        for last in occurrences {
            needed[last.operand] -= 1;
            if needed[last.operand] >= 0 {
                lacking -= 1;
                reach += last.end - last.start;
            }
            while needed[occurrences[first].operand] < 0 {
                needed[occurrences[first].operand] += 1;
                first += 1;
            }
            if lacking == 0 && last.end - occurrences[first].start <= reach {
                return true;
            }
        }
        false
    }

    /// A partial placement is a set of operands, and where they would end if they were packed
    /// together from their start. The next phrase's distance from there counts all the gaps, so of
    /// two placements of one set that have both ended, only the later matters.
    fn can_be_placed(&self, occurrences: &[Occurrence]) -> bool {
        let everything = u8::MAX >> (MAX_OPERANDS - self.operands.len());
        let mut equal_to = [0u8; MAX_OPERANDS];
        (0..self.operands.len()).for_each(|it| equal_to[self.first_equal(it)] |= 1 << it);
        let mut ended: Vec<(u8, Position)> = Vec::new();
        let mut unended: BinaryHeap<Reverse<(Position, u8, Position)>> = BinaryHeap::new();
        let (mut memory, mut held) = (Scratch::default(), 0);
        for &Occurrence { start, end, operand } in occurrences {
            spend((ended.len() as u64 + 1) * STEP_NANOS);
            let more = unended.capacity() - std::mem::replace(&mut held, unended.capacity());
            memory.grow((more * size_of::<(Position, u8, Position)>()) as u64);
            while let Some(&Reverse((last_end, set, packed_end))) = unended.peek()
                && last_end <= start
            {
                unended.pop();
                match ended.binary_search_by_key(&set, |(set, _)| *set) {
                    Ok(place) => ended[place].1 = ended[place].1.max(packed_end),
                    Err(place) => ended.insert(place, (set, packed_end)),
                }
            }
            ended.retain(|(_, packed_end)| start - packed_end <= u64::from(self.within));
            for (set, packed_end) in ended.iter().copied().chain([(0, start)]) {
                // Equal operands are taken in order, since swapping them changes nothing.
                let free = equal_to[operand] & !set;
                let next = free & free.wrapping_neg();
                if next == 0 || (self.ordered && next != set + 1) {
                    continue;
                }
                if set | next == everything {
                    return true;
                }
                unended.push(Reverse((end, set | next, packed_end + (end - start))));
            }
        }
        false
    }
}
