//! Matches that no one fragment of a text holds, such as a phrase across a line break.

use std::ops::Range;

use freshet_governor::hold;
use freshet_model::{AttributeId, Document, Filter, Highlight, Scalar, Value, Vectors};

/// Their bytes in each element, ascending and without overlap. It is empty if there are none.
pub(super) struct Spanning(Vec<Vec<Range<usize>>>);

impl Spanning {
    /// Those of `score` in the `texts` of `document`, each of which has its `fragments`.
    pub fn new(
        &Highlight { ref score, attribute, .. }: &Highlight,
        document: &Document,
        texts: &[&str],
        fragments: &[Vec<Range<usize>>],
    ) -> Self {
        let is_in_one = |filter: &Filter| {
            let passes = |text: &str| filter.matches(&with_only(document, attribute, text));
            let mut elements = texts.iter().zip(fragments);
            elements.any(|(text, all)| all.iter().any(|it| passes(&text[it.clone()])))
        };
        let passed = score.filters().into_iter().filter(|filter| filter.matches(document));
        let tests = passed.flat_map(|filter| {
            let spans = !is_in_one(filter);
            filter
                .sought()
                .into_iter()
                .filter(move |it| spans || !std::ptr::eq(*it, filter) && !is_in_one(it))
        });
        let mut found = Vec::new();
        for test in tests.filter(|test| test.matches(document)) {
            found.resize(texts.len(), Vec::new());
            for (found, text) in found.iter_mut().zip(texts) {
                found.extend(without_overlap(match test {
                    Filter::Tokens(_, test) => test.locate_in_element(text),
                    Filter::Value(_, test) => test.locate(text),
                    _ => Vec::new(),
                }));
            }
        }
        Self(found.into_iter().map(without_overlap).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Their parts in the fragment at these `bytes` of an `element`, counted from its start.
    pub fn within(
        &self,
        element: usize,
        bytes: &Range<usize>,
    ) -> impl Iterator<Item = Range<usize>> {
        let (all, &Range { start, end }) =
            (self.0.get(element).map_or(&[][..], Vec::as_slice), bytes);
        let rest = all[all.partition_point(|it| it.end <= start)..].iter();
        rest.take_while(move |it| it.start < end)
            .map(move |it| it.start.max(start) - start..it.end.min(end) - start)
    }
}

/// Sorts the ranges that were `found`, and joins those that overlap. They stay charged.
pub(super) fn without_overlap(mut found: Vec<Range<usize>>) -> Vec<Range<usize>> {
    found.sort_unstable_by_key(|bytes| bytes.start);
    found.dedup_by(|next, kept| {
        let overlaps = next.start < kept.end;
        if overlaps {
            kept.end = kept.end.max(next.end);
        }
        overlaps
    });
    hold(size_of_val(&found[..]) as u64);
    found.shrink_to_fit();
    found
}

/// `document` as if it had only this `text`.
pub(super) fn with_only(document: &Document, attribute: AttributeId, text: &str) -> Document {
    let attributes = vec![(attribute, Value::Scalar(Scalar::String(text.into())))];
    Document { id: document.id.clone(), vectors: Vectors::NONE, attributes }
}
