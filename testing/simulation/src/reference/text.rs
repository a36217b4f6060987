//! Keyword search as `docs/api/keywords.md` describes it, worked out from the texts for every query.
//!
//! It shares no code with the product. The vocabulary is tiny, so that most queries match several
//! rows, and its words differ in case and punctuation, so that each setting gives other answers.

use super::{Row, Rows};

/// What texts and queries are made of.
pub const WORDS: [&str; 8] = ["law", "Law", "law,", "court", "Court.", "fact", "tort", "writ"];

/// The default weight of a word that a query repeats.
const K3: f64 = 8.0;
/// Scores are added up in `f32`, in an order of the product's choosing.
const RELATIVE_TOLERANCE: f64 = 1e-5;

/// A setting of `full_text_search`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TextSearch {
    /// The defaults.
    Words,
    /// Other tokens, so segments must be rewritten.
    CaseSensitive,
    /// Likewise.
    Whitespace,
    /// The default tokens, with another `k1` and `b`.
    Tuned,
}

/// A token filter's operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "named as in the API")]
pub enum TokenRule {
    ContainsAnyToken,
    ContainsAllTokens,
    ContainsTokenSequence,
}

/// A token filter, of at least one word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TokenFilter(pub TokenRule, pub String);

/// A BM25 score, which equals any other that differs from it only by rounding.
#[derive(Clone, Copy, Debug)]
pub struct Relevance(pub f64);

impl PartialEq for Relevance {
    fn eq(&self, other: &Self) -> bool {
        (self.0 - other.0).abs() <= RELATIVE_TOLERANCE * self.0.max(other.0)
    }
}

impl Eq for Relevance {}

/// The text of the row that write `born` gave `id`: up to six words, or in one row of eight, null.
pub fn text(born: u64, id: u64) -> Option<String> {
    let bits = (born * 1_000 + id + 1).wrapping_mul(0xd6e8_feb8_6659_fd93);
    let length = (bits >> 61).checked_sub(1)?;
    let words = (0..length).map(|place| WORDS[(bits >> (58 - 3 * place) & 7) as usize]);
    Some(Vec::from_iter(words).join(" "))
}

impl TextSearch {
    /// Every one.
    pub const ALL: [Self; 4] = [Self::Words, Self::CaseSensitive, Self::Whitespace, Self::Tuned];

    /// The `k1` and `b` of the formula.
    pub fn parameters(self) -> (f64, f64) {
        if self == Self::Tuned { (2.0, 0.25) } else { (1.2, 0.75) }
    }

    fn tokens(self, text: &str) -> Vec<String> {
        let token = |word: &str| match self {
            Self::Words | Self::Tuned => word.trim_end_matches([',', '.']).to_lowercase(),
            Self::CaseSensitive => word.trim_end_matches([',', '.']).to_owned(),
            Self::Whitespace => word.to_lowercase(),
        };
        text.split_whitespace().map(token).collect()
    }

    /// The words of `text` that give the same token as `word`, without what is no part of a token.
    pub(super) fn spellings(self, text: &str, word: &str) -> Vec<String> {
        let same = text.split_whitespace().filter(|it| self.tokens(it) == self.tokens(word));
        let punctuation: &[char] = if self == Self::Whitespace { &[] } else { &[',', '.'] };
        same.map(|it| it.trim_end_matches(punctuation).to_owned()).collect()
    }

    fn tokens_of(self, id: u64, row: &Row) -> Option<Vec<String>> {
        let text = text(row.born, id).filter(|_| row.shape.has_text)?;
        Some(self.tokens(&text))
    }

    pub(super) fn matches(
        self,
        TokenFilter(rule, words): &TokenFilter,
        id: u64,
        row: &Row,
    ) -> bool {
        let Some(held) = self.tokens_of(id, row) else { return false };
        let wanted = self.tokens(words);
        match rule {
            TokenRule::ContainsAnyToken => wanted.iter().any(|token| held.contains(token)),
            TokenRule::ContainsAllTokens => wanted.iter().all(|token| held.contains(token)),
            TokenRule::ContainsTokenSequence => held.windows(wanted.len()).any(|it| it == wanted),
        }
    }

    /// Every row that scores above 0, best first.
    pub(super) fn rank(self, rows: &Rows, words: &str) -> Vec<(u64, Row, Relevance)> {
        let document = |(&id, row): (&u64, &Row)| Some((id, *row, self.tokens_of(id, row)?));
        let documents = Vec::from_iter(rows.iter().filter_map(document));
        let length = |tokens: &[String]| tokens.len().max(1) as f64;
        let count = documents.len() as f64;
        let mean_length = documents.iter().map(|(.., tokens)| length(tokens)).sum::<f64>() / count;
        let (k1, b) = self.parameters();

        let mut query = self.tokens(words);
        query.sort();
        let mut scores = vec![0.0; documents.len()];
        for repeats in query.chunk_by(PartialEq::eq) {
            let term = &repeats[0];
            let holders = documents.iter().filter(|(.., it)| it.contains(term)).count() as f64;
            let rarity = (1.0 + (count - holders + 0.5) / (holders + 0.5)).ln();
            let emphasis = repeats.len() as f64 * (K3 + 1.0) / (repeats.len() as f64 + K3);
            for ((.., tokens), score) in documents.iter().zip(&mut scores) {
                let frequency = tokens.iter().filter(|token| *token == term).count() as f64;
                let saturation = k1 * (1.0 - b + b * length(tokens) / mean_length);
                *score += rarity * emphasis * frequency * (k1 + 1.0) / (frequency + saturation);
            }
        }

        let scored = documents.iter().zip(scores).filter(|(_, score)| *score > 0.0);
        let mut ranked =
            Vec::from_iter(scored.map(|((id, row, _), it)| (*id, *row, Relevance(it))));
        ranked.sort_by(|(.., left), (.., right)| right.0.total_cmp(&left.0));
        ranked
    }
}
