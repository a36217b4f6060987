//! BM25 as `docs/api/keywords.md` gives it, worked out from every live text for each search.

use anyhow::{Context, Result, ensure};

use super::corpus::Corpus;
use super::{AnswerRow, close};
use crate::documents::{Document, TextSearch};
use crate::request::{Filter, TOP_K};

/// The default weight of a word that a query repeats.
const K3: f64 = 8.0;

/// `None` if the row's text is null.
pub fn tokens(setting: TextSearch, row: &Document) -> Option<Vec<u8>> {
    Some(row.text()?.into_iter().map(|word| setting.token(word)).collect())
}

/// The id and score of every row that passes `filter` and scores above 0, best first.
pub fn best(corpus: &Corpus, words: &[u8], filter: &Filter) -> Vec<(u64, f64)> {
    let setting = corpus.text_search;
    let (k1, b) = setting.parameters();
    let with_tokens = |(id, row)| Some((id, row, tokens(setting, row)?));
    let texts: Vec<_> = corpus.rows().filter_map(with_tokens).collect();
    let length = |tokens: &[u8]| tokens.len().max(1) as f64;
    let count = texts.len() as f64;
    let mean_length = texts.iter().map(|(.., tokens)| length(tokens)).sum::<f64>() / count;

    let mut query: Vec<_> = words.iter().map(|word| setting.token(*word)).collect();
    query.sort_unstable();
    let mut scores = vec![0.0; texts.len()];
    for repeats in query.chunk_by(PartialEq::eq) {
        let term = repeats[0];
        let holders = texts.iter().filter(|(.., tokens)| tokens.contains(&term)).count() as f64;
        let rarity = (1.0 + (count - holders + 0.5) / (holders + 0.5)).ln();
        let emphasis = repeats.len() as f64 * (K3 + 1.0) / (repeats.len() as f64 + K3);
        for ((.., tokens), score) in texts.iter().zip(&mut scores) {
            let frequency = tokens.iter().filter(|token| **token == term).count() as f64;
            let saturation = k1 * (1.0 - b + b * length(tokens) / mean_length);
            *score += rarity * emphasis * frequency * (k1 + 1.0) / (frequency + saturation);
        }
    }

    let mut best = Vec::new();
    for ((id, row, _), score) in texts.into_iter().zip(scores) {
        if score > 0.0 && corpus.matches(filter, id, row) {
            best.push((id, score));
        }
    }
    best.sort_by(|left, right| right.1.total_cmp(&left.1));
    best
}

/// Rounding decides the order of rows whose scores are all but equal. So each row must have its own
/// score, and each place the score that belongs there.
pub fn compare(best: &[(u64, f64)], rows: &[AnswerRow]) -> Result<()> {
    let expected = best.len().min(TOP_K);
    ensure!(rows.len() == expected, "{} rows, not {expected}", rows.len());
    for (AnswerRow { id, distance, .. }, (rival, due)) in rows.iter().zip(best) {
        let said = distance.context("a row lacks its score")?;
        let own = best.iter().find(|(other, _)| other == id).map_or(0.0, |(_, score)| *score);
        ensure!(close(said, own), "row {id} scores {said}, not {own}");
        ensure!(close(said, *due), "row {id} has the place of row {rival}, which scores {due}");
    }
    Ok(())
}
