//! Finds the joined letters that may only happen to be neighbours.
//!
//! A search reads both `the U. S. Congress` and `sold to B. C. Smith sued` with their letters joined, and nothing in
//! their print tells them apart. So a write relies on neither. It relies only on a citation, such as `15 U. S. C. 78j`.

use std::collections::BTreeSet;

use freshet_governor::Scratch;

use super::analysis::Analysis;
use super::legal::PlainText;
use super::phrase::Place;
use super::tokens::{ELEMENT_SHIFT, Position, Spans};
use super::words::Gap;

const LETTER_BYTES: u64 = 64;

/// Each set has the positions of the words that such a thing follows.
#[derive(Default)]
pub(super) struct Initials {
    /// Another letter, which may be joined to it.
    open: BTreeSet<Position>,
    /// One that probably is.
    likely: BTreeSet<Position>,
    /// A period and a number, after the last of such letters.
    closed: BTreeSet<Position>,
    /// The first of such letters, after a number and a space.
    volumes: BTreeSet<Position>,
}

impl Initials {
    pub fn new(analysis: &Analysis, elements: &[&str], memory: &mut Scratch) -> Self {
        let mut found = Self::default();
        for (text, element) in elements.iter().zip(0u64..) {
            let plain = PlainText::new(text, analysis.orthography(), false);
            let text = plain.as_str();
            let (mut at, mut follows_volume) = (element << ELEMENT_SHIFT, false);
            analysis.split_text(text, true, |words, bytes| {
                let rest = text[bytes.end..].trim_start_matches('\u{200b}');
                if let Some(Gap::Open { joint: "", is_likely }) = words.get(1).map(|it| it.gap)
                    && rest.starts_with(|it: char| it == '.' || it.is_whitespace())
                {
                    memory.grow(LETTER_BYTES);
                    found.open.insert(at);
                    found.volumes.extend(follows_volume.then(|| at - 1));
                    // After a blank line, a letter is likelier to number a heading.
                    let gap = rest.chars().take_while(|it| !it.is_alphanumeric());
                    let is_near = gap.filter(|it| *it == '\n').count() < 2;
                    found.likely.extend((is_likely && is_near).then_some(at));
                }
                if words[0].gap != Gap::Break && starts_with_section(rest) {
                    found.closed.insert(at);
                }
                follows_volume =
                    rest.starts_with(' ') && words[0].text.bytes().all(|it| it.is_ascii_digit());
                at += 1;
            });
        }
        found
    }

    /// Those spans of `place` that join no spaced letters, or else the whole name in a citation.
    pub fn sure_spans(&self, Place { start, spans }: Place) -> Spans {
        let is_first = self.volumes.contains(&start.wrapping_sub(1));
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

/// Whether `text` is a period and then, in the same paragraph, the number of a page or a section.
fn starts_with_section(text: &str) -> bool {
    let Some(rest) = text.strip_prefix('.') else { return false };
    let number = rest.trim_start_matches(|it: char| it.is_whitespace() || it == '§');
    number.starts_with(|it: char| it.is_ascii_digit())
        && rest[..rest.len() - number.len()].matches('\n').count() < 2
}
