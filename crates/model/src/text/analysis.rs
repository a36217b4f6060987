//! The options that decide a text's tokens, and the name by which an index records them.

use serde::{Deserialize, Serialize};

use super::language::Language;
use super::legal::Orthography;

/// How text is split into words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tokenizer {
    /// Another name for [`Self::WordV4`].
    WordV3,
    /// At Unicode's word boundaries.
    WordV4,
    /// As [`Self::WordV4`], with one spelling for each character, and every reading of a citation.
    Legal,
    /// As [`Self::WordV4`], but into the words of Chinese, Japanese and Korean. It needs `format-8`.
    Kuromoji,
    /// Another name for [`Self::Kuromoji`].
    Smartcn,
    /// And another.
    Nori,
    /// At white space, which keeps punctuation.
    Whitespace,
    /// Not at all: each element of an array is one token.
    PreTokenizedArray,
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
    /// The language whose spelling the `legal` tokenizer follows, unless that is English.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) spelling: Option<Language>,
    /// Whether [`Tokenizer::Kuromoji`] gives characters one form first. The version says so in the name.
    #[serde(skip)]
    pub(super) normalizes: bool,
}

impl Analysis {
    /// Stored beside the name, and raised when a few words get other tokens. Unlike a new version, it
    /// leaves the index of use to the build before. The module `earlier` must allow for the change.
    pub const REVISION: u32 = 1;

    /// Raised whenever the same options would give other tokens, or an index's lists are laid out
    /// otherwise, so that indexes are rebuilt. [`super::earlier`] must then allow for the change.
    pub(super) fn version(&self) -> u32 {
        match self.tokenizer {
            Tokenizer::Legal => 7,
            _ if self.normalizes => 5,
            _ if self.folds_both_ways() => 4,
            _ if self.ascii_folding => 3,
            _ => 2,
        }
    }

    /// What an index stores to say how it was built. Equal names and revisions mean equal tokens.
    pub fn name(&self) -> String {
        self.name_in(self.version())
    }

    pub(super) fn name_in(&self, version: u32) -> String {
        serde_json::json!([version, self]).to_string()
    }

    /// Whether texts and queries are given as arrays of tokens.
    pub fn is_pre_tokenized(&self) -> bool {
        self.tokenizer == Tokenizer::PreTokenizedArray
    }

    /// Whether a word's token may lack its ending, which a prefix needs.
    pub fn stems(&self) -> bool {
        self.stemming.is_some()
    }

    /// How many times larger the index of the worst text is than if each word had just one term.
    pub fn vocabulary_factor(&self) -> u64 {
        match self.tokenizer {
            // Each letter of `Q. X. B. K.` starts seven joined tokens, which each have spans too.
            Tokenizer::Legal => 14,
            _ if self.stems() || self.folds_both_ways() => 2,
            _ => 1,
        }
    }

    /// Whether a word's accents can change its stem or make it a stop word, though they are to be
    /// ignored. It then has a second token, which is that of the word without them.
    pub(super) fn folds_both_ways(&self) -> bool {
        self.ascii_folding
            && (self.stemming.is_some_and(|language| !language.is_folded_first())
                || self.stop_words.is_some_and(|language| language != Language::English))
    }

    pub(super) fn orthography(&self) -> Orthography {
        Orthography { language: self.spelling, ignores_case: !self.case_sensitive }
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
            spelling: None,
            normalizes: false,
        }
    }

    /// The same, except that no token is dropped for its length.
    pub(super) fn with_any_length(self) -> Self {
        Self { max_token_length: None, ..self }
    }

    /// The same, except that no word is dropped.
    pub(super) fn with_every_word(self) -> Self {
        Self { stop_words: None, ..self.with_any_length() }
    }

    pub(crate) fn drops_stop_words(&self) -> bool {
        self.stop_words.is_some()
    }

    /// The analysis of an unfinished word, which is only lowered and folded.
    pub(super) fn for_prefix(self) -> Self {
        Self { stemming: None, ..self.with_every_word() }
    }
}
