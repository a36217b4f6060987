//! Gives a word one token with and without its accents, where the folding of `alyze` does not.
//!
//! That leaves an accent which is a character of its own, as PDFs give it. It also comes after
//! stemming, so `résumé` would become `resume` while `resume` becomes `resum`. Such words are analysed
//! once more here.

use std::cell::RefCell;

use alyze::analyze::{Analyzer, ReusableBuffer};
use freshet_governor::spend;
use unicode_normalization::UnicodeNormalization;

use super::analysis::{Analysis, Language};

/// The languages whose stemmers lose next to nothing if a word is folded first. Others need accents to
/// know an ending, and would no longer give `indemnización` the stem of its plural.
const FOLDED_FIRST: [Language; 3] = [Language::English, Language::German, Language::Dutch];

const REFOLDED_WORD_NANOS: u64 = 500;
const REFOLDED_BYTE_NANOS: u64 = 50;

thread_local! {
    /// For one word, while the text's buffer is in use. It too remembers the stems of one language.
    static BUFFER: RefCell<(Option<Language>, ReusableBuffer)> =
        RefCell::new((None, ReusableBuffer::new()));
}

impl Analysis {
    /// Whether `word`, which `alyze` has made a `token` of, must be [refolded](Self::refold).
    pub(super) fn must_refold(&self, word: &str, token: &str) -> bool {
        // To lower `İ` makes an accent that the word did not have.
        self.ascii_folding
            && !word.is_ascii()
            && (self.folds_first() || word.contains(is_accent) || token.contains(is_accent))
    }

    /// The token that `word` has in place of `token`, or none if it proves to be a stop word.
    pub(super) fn refold(&self, word: &str, token: &str) -> Option<String> {
        spend(REFOLDED_WORD_NANOS + REFOLDED_BYTE_NANOS * word.len() as u64);
        let word = String::from_iter(word.nfc());
        let composed = self.with_any_length().analyze_word(&word);
        if composed.is_empty() {
            return self.stop_words.is_none().then(|| without_accents(token));
        }
        if self.folds_first() {
            let folded = without_accents(&self.for_prefix().analyze_word(&word));
            // Folding can also make punctuation, at which the word would be split.
            if folded.chars().all(|it| it.is_ascii_alphabetic() || it == '\'') {
                let stem = self.with_every_word().analyze_word(&folded);
                return Some(if stem.is_empty() { folded } else { stem });
            }
        }
        Some(without_accents(&composed))
    }

    fn folds_first(&self) -> bool {
        self.stemming.is_some_and(|language| FOLDED_FIRST.contains(&language))
    }

    /// The token of one `word`, which is empty if it is dropped.
    fn analyze_word(&self, word: &str) -> String {
        let mut analysed = String::new();
        BUFFER.with_borrow_mut(|(language, buffer)| {
            if self.stemming.is_some() && self.stemming != *language {
                (*language, *buffer) = (self.stemming, ReusableBuffer::new());
            }
            Analyzer::new(self.in_alyze(!self.is_greek())).analyze(word, buffer, |token| {
                analysed.push_str(token.text);
                true
            });
        });
        if self.is_greek() { self.stem_greek(&analysed) } else { analysed }
    }
}

/// Unicode's combining diacritical marks.
fn is_accent(character: char) -> bool {
    matches!(character, '\u{300}'..='\u{36f}')
}

/// Drops the accents of Latin letters that have no composed form, such as the second of `ẹ́`.
fn without_accents(token: &str) -> String {
    let mut bare = String::with_capacity(token.len());
    for character in token.chars() {
        if !is_accent(character) || !bare.ends_with(|it: char| it.is_ascii_alphabetic()) {
            bare.push(character);
        }
    }
    bare
}
