//! The languages of `full_text_search`, and what is known of each.

use alyze::analyze::{LanguageWithStopwords, StemmingLanguage};
use serde::{Deserialize, Serialize};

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

    /// Whether its stemmer loses next to nothing if a word is folded first. Others need accents to know
    /// an ending, and would no longer give `indemnización` the stem of its plural.
    pub(super) fn is_folded_first(self) -> bool {
        matches!(self, Self::English | Self::German | Self::Dutch)
    }

    pub(super) fn in_alyze(self) -> (Option<StemmingLanguage>, Option<LanguageWithStopwords>) {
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
