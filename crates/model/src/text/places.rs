//! Finds a query's terms in a text that is in hand, and the bytes that they stand for.

use std::ops::Range;

use freshet_governor::{Scratch, spend};

use super::analysis::Analysis;
use super::phrase::Place;
use super::tokens::{Position, Spans, Token};

/// A list that grows is copied.
pub(super) const PLACE_BYTES: u64 = 2 * size_of::<Place>() as u64;
/// A range of positions in such a list, its bytes, and its turn.
const LOCATED_BYTES: u64 = 56;
const LOCATED_NANOS: u64 = 40;

/// The ascending places of each of the sorted `terms` in `elements`, and then those of each prefix.
/// They are charged to `memory`.
pub(super) fn places_of(
    analysis: &Analysis,
    terms: &[impl AsRef<str>],
    prefixes: &[String],
    elements: &[&str],
    memory: &mut Scratch,
) -> Vec<Vec<Place>> {
    spend(terms.len() as u64);
    let mut places = vec![Vec::<Place>::new(); terms.len() + prefixes.len()];
    analysis.tokenize(
        elements.iter().copied(),
        |Token { text, unstemmed, position, spans, .. }| {
            spend(prefixes.len() as u64);
            let whole =
                terms.binary_search_by(|term| term.as_ref().cmp(text)).map(|term| (term, spans));
            let begun = prefixes.iter().zip(terms.len()..).filter_map(|(prefix, term)| {
                match analysis.has_prefix(text, prefix) {
                    true => Some((term, spans)),
                    false => analysis.has_prefix(unstemmed?, prefix).then_some((term, Spans::ONE)),
                }
            });
            for (term, spans) in whole.into_iter().chain(begun) {
                match places[term].last_mut() {
                    Some(last) if last.start == position => last.spans.0 |= spans.0,
                    _ => {
                        memory.grow(PLACE_BYTES);
                        places[term].push(Place { start: position, spans });
                    }
                }
            }
        },
    );
    places
}

/// The positions that each of the `places` covers at most.
pub(super) fn covered(places: &[Vec<Place>]) -> impl Iterator<Item = Range<Position>> {
    places.iter().flatten().map(|it| it.start..it.start + it.spans.iter().last().unwrap_or(1))
}

/// The bytes of `text` at each of these ranges of `positions`, in order of their starts.
pub(super) fn bytes_of(
    analysis: &Analysis,
    text: &str,
    positions: impl Iterator<Item = Range<Position>>,
) -> Vec<Range<usize>> {
    let mut memory = Scratch::default();
    let mut positions = Vec::from_iter(positions.inspect(|_| memory.grow(LOCATED_BYTES)));
    if positions.is_empty() {
        return Vec::new();
    }
    spend(positions.len() as u64 * LOCATED_NANOS);
    positions.sort_unstable_by_key(|it| it.start);
    let mut by_end = Vec::from_iter(0..positions.len());
    by_end.sort_unstable_by_key(|index| positions[*index].end);
    let mut by_end = by_end.into_iter().peekable();
    let (mut located, mut at) = (Vec::with_capacity(positions.len()), 0);
    analysis.locate_words(text, |bytes| {
        while positions.get(located.len()).is_some_and(|it| it.start == at) {
            located.push(bytes.clone());
        }
        at += 1;
        while let Some(index) = by_end.next_if(|index| positions[*index].end == at) {
            located[index].end = bytes.end;
        }
    });
    located
}
