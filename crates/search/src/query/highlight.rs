//! Chooses the fragments of a text that match a query best, and says where their matches are.

use std::collections::BTreeMap;
use std::ops::Range;

use freshet_governor::{Scratch, hold, spend};
use freshet_model::{Document, Fragment, Highlight, HighlightOptions, OffsetUnit, Score, Value};

use super::scored::DocumentScorer;
use super::snippet::snippet;
use super::spanning::{Spanning, with_only, without_overlap};

/// What the two ends of a match take in the map that converts them.
const RECOUNTED_MATCH_BYTES: u64 = 256;
const RECOUNTED_MATCH_NANOS: u64 = 200;

/// A fragment that matches.
struct Found {
    score: f64,
    element: usize,
    bytes: Range<usize>,
}

pub(super) fn highlight(
    request: &Highlight,
    scorer: &DocumentScorer,
    document: &Document,
) -> Vec<Fragment> {
    let Some(value) = document.get(request.attribute) else { return Vec::new() };
    let texts = Vec::from_iter(value.texts());
    let (mut found, mut memory) = (Vec::new(), Scratch::default());
    let divide = |text| request.options.fragmenting.divide(text, &request.analysis, &mut memory);
    let divided = Vec::from_iter(texts.iter().copied().map(divide));
    let spanning = Spanning::new(request, document, &texts, &divided);
    let has_spanning = !spanning.is_empty() && scorer.score(document).to_f64() > 0.0;
    for (element, (text, fragments)) in texts.iter().zip(divided).enumerate() {
        for bytes in fragments {
            let score = scorer
                .score(&with_only(document, request.attribute, &text[bytes.clone()]))
                .to_f64();
            if score > 0.0 || has_spanning && spanning.within(element, &bytes).next().is_some() {
                memory.grow(2 * size_of::<Found>() as u64);
                found.push(Found { score, element, bytes });
            }
        }
    }
    // The sort is stable, so equal scores stay in the order of the text.
    found.sort_by(|left, right| right.score.total_cmp(&left.score));
    found.truncate(request.options.limit);
    hold((found.len() * size_of::<Fragment>()) as u64);

    let describe = |Found { element, bytes, .. }: &Found| {
        let text = &texts[*element][bytes.clone()];
        let HighlightOptions { offsets, max_chars, .. } = request.options;
        let needs_matches = offsets.is_some() || max_chars.is_some_and(|most| text.len() > most);
        let shared = spanning.within(*element, bytes);
        let mut found = if needs_matches {
            matches(&request.score, text, shared.collect())
        } else {
            Vec::new()
        };
        let kept =
            max_chars.map_or(0..text.len(), |most| snippet(text, &request.analysis, &found, most));
        found.retain(|it| it.start < kept.end && kept.start < it.end);
        let place = |it: Range<usize>| {
            bytes.start + it.start.max(kept.start)..bytes.start + it.end.min(kept.end)
        };
        let offsets =
            offsets.map(|_| (place(kept.clone()), found.into_iter().map(place).collect()));
        let array_index = matches!(value, Value::Array(_)).then_some(*element);
        Fragment { text: text[kept].into(), array_index, offsets }
    };
    let mut fragments = Vec::from_iter(found.iter().map(describe));
    match request.options.offsets {
        Some(OffsetUnit::Utf16) => recount(&mut fragments, &texts, |it| it.encode_utf16().count()),
        Some(OffsetUnit::Codepoints) => recount(&mut fragments, &texts, |it| it.chars().count()),
        Some(OffsetUnit::Utf8) | None => {}
    }
    fragments
}

/// The bytes of `fragment` that `score` looks for, with those `found` already.
fn matches(score: &Score, fragment: &str, mut found: Vec<Range<usize>>) -> Vec<Range<usize>> {
    let mut memory = Scratch::default();
    for leaf in score.leaves() {
        let before = found.len();
        match leaf {
            Score::Bm25(query) => found.extend(query.terms.locate(&query.analysis, fragment)),
            Score::Filter(filter) => found.extend(filter.locate(fragment)),
            _ => {}
        }
        // Hundreds of leaves may each find every word, and a list that grows is copied.
        memory.grow(2 * size_of_val(&found[before..]) as u64);
    }
    without_overlap(found)
}

/// Turns offsets in bytes into the units that `count` counts, in one pass over each text.
fn recount(fragments: &mut [Fragment], texts: &[&str], count: fn(&str) -> usize) {
    let mut offsets: BTreeMap<(usize, usize), Vec<&mut usize>> = BTreeMap::new();
    let mut memory = Scratch::default();
    for Fragment { array_index, offsets: ranges, .. } in fragments {
        let Some((whole, matches)) = ranges else { continue };
        memory.grow(matches.len() as u64 * RECOUNTED_MATCH_BYTES);
        spend(matches.len() as u64 * RECOUNTED_MATCH_NANOS);
        for offset in matches.iter_mut().chain([whole]).flat_map(|it| [&mut it.start, &mut it.end])
        {
            offsets.entry((array_index.unwrap_or(0), *offset)).or_default().push(offset);
        }
    }
    let (mut last_element, mut last_byte, mut units) = (0, 0, 0);
    for ((element, byte), uses) in offsets {
        if element != last_element {
            (last_element, last_byte, units) = (element, 0, 0);
        }
        units += count(&texts[element][last_byte..byte]);
        last_byte = byte;
        uses.into_iter().for_each(|offset| *offset = units);
    }
}
