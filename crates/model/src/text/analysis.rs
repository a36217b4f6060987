//! Turns text into tokens: split, drop long tokens, lower the case, drop stop words, stem and fold.
//!
//! The work is done by `alyze`, whose output is part of the stored format. This module keeps clear of
//! its traps, so that no text and no options can cause a panic or make one call affect another.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;

use alyze::analyze::{
    AnalysisOptions, Analyzer, LanguageWithStopwords, ReusableBuffer, StemmingLanguage,
    StopwordRemoval, TokenizerOptions,
};
use serde::{Deserialize, Serialize};

use super::doubts::{Doubts, add_marks};
use super::legal::{LegalText, with_plain_characters};

/// Where a token is. The high half counts an array's elements, and the low half the words in one,
/// dropped words included. So words of different elements are never near each other.
pub type Position = u64;

const ELEMENT_SHIFT: u32 = 32;
const MARKED_BYTE_NANOS: u64 = 5;
const GREEK_WORD_NANOS: u64 = 500;

/// How text is split into words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tokenizer {
    /// Another name for [`Self::WordV4`].
    WordV3,
    /// At Unicode's word boundaries.
    WordV4,
    /// As [`Self::WordV4`], once characters and citations have been given one spelling.
    Legal,
    /// At white space, which keeps punctuation.
    Whitespace,
    /// Not at all: each element of an array is one token.
    PreTokenizedArray,
}

/// A language whose words can be stemmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "named as in the API")]
pub enum Language {
    Arabic,
    Danish,
    Dutch,
    English,
    Finnish,
    French,
    German,
    Greek,
    Hungarian,
    Italian,
    Norwegian,
    Portuguese,
    Romanian,
    Russian,
    Spanish,
    Swedish,
    Tamil,
    Turkish,
}

impl Language {
    pub(super) fn has_stop_words(self) -> bool {
        self.in_alyze().1.is_some()
    }

    fn in_alyze(self) -> (Option<StemmingLanguage>, Option<LanguageWithStopwords>) {
        use {LanguageWithStopwords as Stop, StemmingLanguage as Stem};
        match self {
            Self::Arabic => (Some(Stem::Arabic), None),
            Self::Danish => (Some(Stem::Danish), Some(Stop::Danish)),
            Self::Dutch => (Some(Stem::Dutch), Some(Stop::Dutch)),
            Self::English => (Some(Stem::English), Some(Stop::English)),
            Self::Finnish => (Some(Stem::Finnish), Some(Stop::Finnish)),
            Self::French => (Some(Stem::French), Some(Stop::French)),
            Self::German => (Some(Stem::German), Some(Stop::German)),
            // Its Greek stemmer panics on some words.
            Self::Greek => (None, None),
            Self::Hungarian => (Some(Stem::Hungarian), Some(Stop::Hungarian)),
            Self::Italian => (Some(Stem::Italian), Some(Stop::Italian)),
            Self::Norwegian => (Some(Stem::Norwegian), Some(Stop::Norwegian)),
            Self::Portuguese => (Some(Stem::Portuguese), Some(Stop::Portuguese)),
            Self::Romanian => (Some(Stem::Romanian), None),
            Self::Russian => (Some(Stem::Russian), Some(Stop::Russian)),
            Self::Spanish => (Some(Stem::Spanish), Some(Stop::Spanish)),
            Self::Swedish => (Some(Stem::Swedish), Some(Stop::Swedish)),
            Self::Tamil => (Some(Stem::Tamil), None),
            Self::Turkish => (Some(Stem::Turkish), None),
        }
    }
}

/// Everything that decides a text's tokens, and nothing else. Only valid options can make one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Analysis {
    pub(super) tokenizer: Tokenizer,
    pub(super) max_token_length: Option<u8>,
    pub(super) case_sensitive: bool,
    pub(super) stop_words: Option<Language>,
    pub(super) stemming: Option<Language>,
    pub(super) ascii_folding: bool,
    /// Whether doubtful letters stay apart. No index is built so.
    #[serde(skip)]
    pub(super) letters_apart: bool,
}

thread_local! {
    /// The buffer remembers stems but not their language, so it is replaced when that changes.
    static BUFFER: RefCell<(Option<Language>, ReusableBuffer)> =
        RefCell::new((None, ReusableBuffer::new()));
    /// For folding a Greek stem, while the other is in use.
    static FOLDING_BUFFER: RefCell<ReusableBuffer> = RefCell::new(ReusableBuffer::new());
}

impl Analysis {
    /// Raised whenever the same options would give other tokens, or an index's lists are laid out
    /// otherwise, so that indexes are rebuilt.
    const VERSION: u32 = 2;
    /// The same with `ascii_folding`, whose rules have changed once more.
    const FOLDED_VERSION: u32 = Self::VERSION + 1;
    /// The same for the `legal` tokenizer, whose rules have changed four times more.
    const LEGAL_VERSION: u32 = Self::VERSION + 4;

    /// What an index stores to say how it was built. Equal names mean equal tokens.
    pub fn name(&self) -> String {
        let version = match (self.is_legal(), self.ascii_folding) {
            (true, _) => Self::LEGAL_VERSION,
            (false, true) => Self::FOLDED_VERSION,
            (false, false) => Self::VERSION,
        };
        serde_json::json!([version, self]).to_string()
    }

    /// Whether texts and queries are given as arrays of tokens.
    pub fn is_pre_tokenized(&self) -> bool {
        self.tokenizer == Tokenizer::PreTokenizedArray
    }

    /// Whether it joins initials, so that a query can have several readings.
    pub(crate) fn is_legal(&self) -> bool {
        self.tokenizer == Tokenizer::Legal
    }

    /// The analysis that keeps every word which `tokenizer` finds, just as it is.
    pub(crate) fn unfiltered(tokenizer: Tokenizer) -> Self {
        Self {
            tokenizer,
            max_token_length: None,
            case_sensitive: true,
            stop_words: None,
            stemming: None,
            ascii_folding: false,
            letters_apart: false,
        }
    }

    /// The same, except that no token is dropped for its length.
    pub(crate) fn with_any_length(self) -> Self {
        Self { max_token_length: None, ..self }
    }

    /// The same, except that no word is dropped.
    pub(crate) fn with_every_word(self) -> Self {
        Self { stop_words: None, ..self.with_any_length() }
    }

    /// The same, except that letters which are [in doubt](Doubts) are never joined.
    pub(crate) fn with_letters_apart(self) -> Self {
        Self { letters_apart: true, ..self }
    }

    /// What is in doubt about the letters of a `query` to the `legal` tokenizer.
    pub(crate) fn doubts(&self, query: &str, is_phrase: bool) -> Doubts {
        with_plain_characters(query, |query| Doubts::of(query, is_phrase))
    }

    /// The terms that an index has for a value's `elements` beside its tokens. They mark the letters
    /// that the `legal` tokenizer joins or parts by a guess, and have no position.
    pub fn marks<'a>(&self, elements: impl IntoIterator<Item = &'a str>) -> BTreeSet<String> {
        let mut marks = BTreeSet::new();
        for text in elements.into_iter().take_while(|_| self.is_legal()) {
            freshet_governor::spend(MARKED_BYTE_NANOS * text.len() as u64);
            with_plain_characters(text, |text| add_marks(text, &mut marks));
        }
        marks
    }

    /// The analysis of an unfinished word, which is only lowered and folded.
    pub(crate) fn for_prefix(self) -> Self {
        Self { max_token_length: None, stop_words: None, stemming: None, ..self }
    }

    /// Calls `found` with each token of a value's `elements`, in ascending order of position.
    /// `found` must not analyse text itself.
    pub fn tokenize<'a>(
        &self,
        elements: impl IntoIterator<Item = &'a str>,
        mut found: impl FnMut(&str, Position),
    ) {
        self.spell_tokens(elements, |spelling, position| found(&self.token_of(spelling), position));
    }

    /// As [`Self::tokenize`], but gives the [spelling](Self::spellings) that an index stores.
    pub fn spell_tokens<'a>(
        &self,
        elements: impl IntoIterator<Item = &'a str>,
        mut found: impl FnMut(&str, Position),
    ) {
        self.analyze(elements, false, |spelling, position, _, _| found(spelling, position));
    }

    /// As [`Self::tokenize`], and also gives the bytes of its element that each token came from.
    pub fn locate_tokens<'a>(
        &self,
        elements: impl IntoIterator<Item = &'a str>,
        mut found: impl FnMut(&str, Position, Range<usize>),
    ) {
        self.analyze(elements, true, |spelling, position, bytes, rewritten| {
            let token = self.token_of(spelling);
            match rewritten {
                Some(rewritten) => found(&token, position, rewritten.source_of(bytes)),
                None => found(&token, position, bytes),
            }
        });
    }

    /// If an element was rewritten, a token's bytes are those of the text that it is given with.
    fn analyze<'a>(
        &self,
        elements: impl IntoIterator<Item = &'a str>,
        with_sources: bool,
        mut found: impl FnMut(&str, Position, Range<usize>, Option<&LegalText>),
    ) {
        // Analysis takes about ten nanoseconds for each byte.
        let count = |text: &&str| freshet_governor::spend(10 * text.len() as u64);
        let elements = elements.into_iter().inspect(count).zip(0u64..);
        if self.is_pre_tokenized() {
            return elements.for_each(|(token, at)| found(token, at, 0..token.len(), None));
        }
        let is_greek = self.is_greek();
        let analyzer = Analyzer::new(self.in_alyze(self.ascii_folding && !is_greek));
        BUFFER.with_borrow_mut(|(language, buffer)| {
            if self.stemming.is_some() && self.stemming != *language {
                (*language, *buffer) = (self.stemming, ReusableBuffer::new());
            }
            for (text, element) in elements {
                let first = element << ELEMENT_SHIFT;
                let legal =
                    self.is_legal().then(|| LegalText::new(text, with_sources, self.letters_apart));
                let legal = legal.as_ref();
                let text = legal.map_or(text, LegalText::as_str);
                analyzer.analyze(text, buffer, |token| {
                    let position = first + token.position as u64;
                    let word = &text[token.byte_range.clone()];
                    if self.must_refold(word, token.text) {
                        if let Some(refolded) = self.refold(word, token.text) {
                            found(&refolded, position, token.byte_range, legal);
                        }
                    } else if is_greek {
                        found(&self.stem_greek(token.text), position, token.byte_range, legal);
                    } else {
                        found(token.text, position, token.byte_range, legal);
                    }
                    true
                });
            }
        });
    }

    /// Whether words are stemmed as Greek, which `alyze` is not trusted with.
    pub(super) fn is_greek(&self) -> bool {
        self.stemming == Some(Language::Greek)
    }

    /// Stems a lowered word, and then folds it if that is asked for.
    pub(super) fn stem_greek(&self, word: &str) -> String {
        freshet_governor::spend(GREEK_WORD_NANOS);
        let stem = frostem::Stemmer::new(frostem::Algorithm::Greek).stem(word);
        if !self.ascii_folding {
            return stem.into_owned();
        }
        let only_folding = Self { tokenizer: Tokenizer::Whitespace, ..self.for_prefix() };
        let mut folded = String::new();
        FOLDING_BUFFER.with_borrow_mut(|buffer| {
            Analyzer::new(only_folding.in_alyze(true)).analyze(&stem, buffer, |token| {
                folded.push_str(token.text);
                true
            });
        });
        folded
    }

    pub(super) fn in_alyze(&self, ascii_folding: bool) -> AnalysisOptions {
        let stop_words = self.stop_words.and_then(|language| language.in_alyze().1);
        AnalysisOptions {
            tokenizer: match self.tokenizer {
                Tokenizer::Whitespace => TokenizerOptions::Whitespace,
                _ => TokenizerOptions::UAX29Word(Default::default()),
            },
            maximum_token_length: self.max_token_length.map(usize::from),
            case_sensitive: self.case_sensitive,
            stopword_removal: stop_words.map(StopwordRemoval::ForLanguage),
            stemming: self.stemming.and_then(|language| language.in_alyze().0),
            ascii_folding,
        }
    }
}
