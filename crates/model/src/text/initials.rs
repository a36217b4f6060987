//! Tells spaced letters that are printed as one name from those that may only happen to be neighbours.
//!
//! A search reads both `U. S. courts` and `sold to B. C sued` with their letters joined. A write must not
//! change a row for the second, nor for `U.S.` in `U. S. C.`

use std::collections::BTreeSet;

use freshet_governor::Scratch;

use super::analysis::Analysis;
use super::legal::PlainText;
use super::phrase::Place;
use super::tokens::{ELEMENT_SHIFT, Position, Spans};
use super::words::Gap;

/// More letters than this do not spell a word by chance.
pub(super) const MAX_CHANCE_LETTERS: usize = 4;
const LETTER_BYTES: u64 = 64;

/// Each set has the positions of the words that such a thing follows.
#[derive(Default)]
pub(super) struct Initials {
    /// Another letter, which may be joined to it.
    open: BTreeSet<Position>,
    /// One that probably is.
    likely: BTreeSet<Position>,
    /// A period, after the last of such letters.
    closed: BTreeSet<Position>,
}

impl Initials {
    pub fn new(analysis: &Analysis, elements: &[&str], memory: &mut Scratch) -> Self {
        let mut found = Self::default();
        for (text, element) in elements.iter().zip(0u64..) {
            let plain = PlainText::new(text, analysis.orthography(), false);
            let text = plain.as_str();
            let mut at = element << ELEMENT_SHIFT;
            analysis.split_text(text, true, |words, bytes| {
                let rest = text[bytes.end..].trim_start_matches('\u{200b}');
                if let Some(Gap::Open { joint: "", is_likely }) = words.get(1).map(|it| it.gap)
                    && rest.starts_with(|it: char| it == '.' || it.is_whitespace())
                {
                    memory.grow(LETTER_BYTES);
                    found.open.insert(at);
                    // After a blank line, a letter is likelier to number a heading.
                    let gap = rest.chars().take_while(|it| !it.is_alphanumeric());
                    let is_near = gap.filter(|it| *it == '\n').count() < 2;
                    found.likely.extend((is_likely && is_near).then_some(at));
                }
                if words[0].gap != Gap::Break
                    && rest.starts_with('.')
                    && !found.likely.contains(&at)
                {
                    found.closed.insert(at);
                }
                at += 1;
            });
        }
        found
    }

    /// Those spans of `place` that join no spaced letters, or else a whole name with all its periods.
    pub fn sure_spans(&self, Place { start, spans }: Place) -> Spans {
        let is_first = !self.likely.contains(&start.wrapping_sub(1));
        let is_sure = |span: &Position| {
            let mut gaps = self.open.range(start..start + span - 1);
            gaps.clone().next_back().is_none_or(|last| {
                is_first
                    && self.closed.contains(&(last + 1))
                    && gaps.all(|it| self.likely.contains(it))
            })
        };
        Spans(spans.iter().filter(is_sure).fold(0, |all, span| all | 1 << (span - 1)))
    }
}
