//! What a tokenizer splits a text into, before any word is lowered, stemmed or dropped.

use std::borrow::Cow;
use std::ops::Range;

use alyze::uax29;

/// The most words that are read as one, so that a set of such counts fits a byte.
pub(super) const MAX_SPAN: usize = u8::BITS as usize;

/// What takes up one position.
pub(super) struct Word<'a> {
    pub text: Cow<'a, str>,
    /// Where it is in the text that was split.
    pub bytes: Range<usize>,
    /// What lies between it and the word before.
    pub gap: Gap,
    /// It may be part of a longer word, so it is indexed even as a stop word, like the `A` of `U. S. A.`
    pub keeps_stop_word: bool,
    /// It only leans on its neighbour, like the `l` of `l'assureur`.
    pub is_clitic: bool,
}

/// Whether two neighbours are one word.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Gap {
    /// They are, as in `U.S`.
    Tight,
    /// They may be, as in `U. S`, so they are read both ways.
    Open {
        /// What stands between them when they are joined.
        joint: &'static str,
        /// If not, a query for words in any order also looks for each alone, as in `U.S. v. Nixon`.
        is_likely: bool,
    },
    /// They are not.
    Break,
}

impl<'a> Word<'a> {
    #[inline]
    pub fn at(text: &'a str, bytes: Range<usize>) -> Self {
        let text = text[bytes.clone()].into();
        Self { text, bytes, gap: Gap::Break, keeps_stop_word: false, is_clitic: false }
    }
}

/// Calls `visit` with the first two of `words` as one, then with the first three, and so on, each
/// time with their count.
pub(super) fn join(words: &[Word<'_>], mut visit: impl FnMut(&str, usize)) {
    let mut joined = Cow::Borrowed(&*words[0].text);
    for (word, span) in words[1..].iter().zip(2..) {
        if let Gap::Open { joint, .. } = word.gap {
            joined.to_mut().extend([joint, &word.text]);
        }
        visit(&joined, span);
    }
}

/// Calls `visit` with the bytes of each word between Unicode's boundaries.
pub(super) fn split_at_boundaries(text: &str, mut visit: impl FnMut(Range<usize>)) {
    let mut start = 0;
    uax29::word::tokenize(text, Default::default(), |end, properties| {
        if end > start && properties.is_word_like() {
            visit(start..end);
        }
        start = end;
        true
    });
}
