//! Turns one word into its token: drop it if it is long, lower it, drop a stop word, stem and fold.
//!
//! The work is done by `alyze`, whose output is part of the stored format. This module keeps clear of
//! its traps, so that no word and no options can cause a panic or make one call affect another.
//!
//! Its folding leaves an accent which is a character of its own, as PDFs give it. It also comes after
//! stemming, so `résumé` would become `resume` while `resume` becomes `resum`. Such words are analysed
//! once more here.

use std::borrow::Cow;
use std::cell::RefCell;

use alyze::analyze::{
    AnalysisOptions, Analyzer, ReusableBuffer, StopwordRemoval, TokenizerOptions,
};
use freshet_governor::spend;
use unicode_normalization::{UnicodeNormalization, is_nfc};

use super::analysis::{Analysis, Tokenizer};
use super::language::Language;
use super::recent::write_remembered;

const GREEK_WORD_NANOS: u64 = 500;
const REFOLDED_WORD_NANOS: u64 = 500;
const REFOLDED_BYTE_NANOS: u64 = 50;

thread_local! {
    /// The buffer remembers stems but not their language, so it is replaced when that changes.
    static BUFFER: RefCell<(Option<Language>, ReusableBuffer)> =
        RefCell::new((None, ReusableBuffer::new()));
}

/// The token of `word`, which is empty if it is dropped. It is written to `buffer` if it must be.
#[inline]
pub(super) fn token_in<'a>(analysis: &Analysis, word: &'a str, buffer: &'a mut String) -> &'a str {
    let is_plain =
        |byte: u8| byte.is_ascii() && (analysis.case_sensitive || !byte.is_ascii_uppercase());
    let only_lowers = analysis.stemming.is_none() && analysis.stop_words.is_none();
    if is_too_long(analysis, word) {
        return "";
    } else if only_lowers && word.bytes().all(is_plain) {
        return word;
    }
    buffer.clear();
    if !word.is_ascii() || analysis.stemming == Some(Language::Greek) {
        // These are charged for one by one, and a charge must not depend on what a thread remembers.
        let word = &*composed(word);
        run_filters(analysis, word, buffer);
        if !buffer.is_empty() && must_refold(analysis, word, buffer) {
            *buffer = refold(analysis, word, buffer);
        }
        // Some letters have a composed form only in lower case.
        if let Cow::Owned(token) = composed(buffer) {
            *buffer = token;
        }
    } else if only_lowers {
        buffer.push_str(word);
        buffer.make_ascii_lowercase();
    } else {
        write_remembered(analysis, word, buffer, |token| run_filters(analysis, word, token));
    }
    buffer
}

/// The token of `word`, which is empty if it is dropped.
pub(super) fn token_of(analysis: &Analysis, word: &str) -> String {
    token_in(analysis, word, &mut String::new()).to_owned()
}

#[inline]
pub(super) fn is_too_long(analysis: &Analysis, word: &str) -> bool {
    let limit = analysis.max_token_length.map_or(usize::MAX, usize::from);
    word.len() > limit && composed(word).chars().nth(limit).is_some()
}

/// The one form (NFC) of all that Unicode holds equivalent to `word`.
pub(super) fn composed(word: &str) -> Cow<'_, str> {
    if is_nfc(word) {
        return word.into();
    }
    spend(REFOLDED_BYTE_NANOS * word.len() as u64);
    word.nfc().collect()
}

/// `token` must be empty. A word that its stemmer takes for nothing but an ending is kept whole.
fn run_filters(analysis: &Analysis, word: &str, token: &mut String) {
    run_library(analysis, word, token);
    if token.is_empty() && analysis.stems() {
        run_library(&Analysis { stemming: None, ..*analysis }, word, token);
        if analysis.stemming == Some(Language::Greek) {
            // As in every Greek stem, since capitals have no accents.
            *token = token.nfd().filter(|it| !is_accent(*it)).nfc().collect();
        }
    }
}

/// Whether `word` has a token only because it is kept whole.
pub(super) fn has_empty_stem(analysis: &Analysis, word: &str) -> bool {
    analysis.stems() && {
        let mut stem = String::new();
        run_library(&analysis.with_every_word(), word, &mut stem);
        stem.is_empty()
    }
}

fn run_library(analysis: &Analysis, word: &str, token: &mut String) {
    // The Greek stemmer of `alyze` panics on some words, so another comes between its filters.
    let is_greek = analysis.stemming == Some(Language::Greek);
    let stop_words = analysis.stop_words.and_then(|language| language.in_alyze().1);
    let analyzer = Analyzer::new(AnalysisOptions {
        tokenizer: match analysis.tokenizer {
            // The word has been found already, and must not be split again.
            Tokenizer::Whitespace | Tokenizer::Kuromoji => TokenizerOptions::Whitespace,
            _ => TokenizerOptions::UAX29Word(Default::default()),
        },
        maximum_token_length: analysis.max_token_length.map(usize::from),
        case_sensitive: analysis.case_sensitive,
        stopword_removal: stop_words.map(StopwordRemoval::ForLanguage),
        stemming: analysis.stemming.and_then(|language| language.in_alyze().0),
        ascii_folding: analysis.ascii_folding && !is_greek,
    });
    BUFFER.with_borrow_mut(|(language, buffer)| {
        if analysis.stems() && analysis.stemming != *language {
            (*language, *buffer) = (analysis.stemming, ReusableBuffer::new());
        }
        analyzer.analyze(word, buffer, |found| {
            token.push_str(found.text);
            true
        });
    });
    if is_greek {
        spend(GREEK_WORD_NANOS);
        *token = frostem::Stemmer::new(frostem::Algorithm::Greek).stem(token).into_owned();
    }
    if is_greek && analysis.ascii_folding {
        *token =
            filtered(Analysis { tokenizer: Tokenizer::Whitespace, ..analysis.for_prefix() }, token);
    }
}

fn filtered(analysis: Analysis, word: &str) -> String {
    let mut token = String::new();
    run_filters(&analysis, word, &mut token);
    token
}

/// Whether `word`, which `alyze` has made a `token` of, must be [refolded](refold).
fn must_refold(analysis: &Analysis, word: &str, token: &str) -> bool {
    // To lower `İ` makes an accent that the word did not have.
    analysis.ascii_folding
        && !word.is_ascii()
        && (folds_first(analysis) || word.contains(is_accent) || token.contains(is_accent))
}

/// The token that `word` has in place of `token`. It is empty if that proves to be a stop word.
fn refold(analysis: &Analysis, word: &str, token: &str) -> String {
    spend(REFOLDED_WORD_NANOS + REFOLDED_BYTE_NANOS * word.len() as u64);
    let composed = filtered(analysis.with_any_length(), word);
    if composed.is_empty() {
        return if analysis.stop_words.is_none() { without_accents(token) } else { composed };
    }
    if folds_first(analysis) {
        let folded = without_accents(&filtered(analysis.for_prefix(), word));
        // Folding can also make punctuation, at which the word would be split.
        if folded.chars().all(|it| it.is_ascii_alphabetic() || it == '\'') {
            let stem = filtered(analysis.with_every_word(), &folded);
            return if stem.is_empty() { folded } else { stem };
        }
    }
    without_accents(&composed)
}

/// Whether [`refold`] changes the token of `word`.
pub(super) fn is_refolded(analysis: &Analysis, word: &str) -> bool {
    analysis.ascii_folding
        && !word.is_ascii()
        && filtered(*analysis, word) != token_of(analysis, word)
}

fn folds_first(analysis: &Analysis) -> bool {
    analysis.stemming.is_some_and(Language::is_folded_first)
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
