//! Patterns, sort keys, limits on groups, groups, highlights and fusion, worked out from the rows.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{Answer, Contents, Row, Space, TextSearch, Vector, distance, text};

const RANK_CONSTANT: f64 = 60.0;
/// See [`Shaped::Different`]. Two vectors are about 170 apart.
pub const MAX_DIST: i64 = 200;
/// Likewise. Rows that are just so far apart are different.
pub const MIN_DIST: i64 = 80;

/// A query from beyond the core of the API.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Shaped {
    /// The rows whose `born` ends in this digit, by a glob on their marks.
    Glob(u64),
    /// The rows whose text starts with this word, by a regular expression.
    Regex(&'static str),
    /// The rows whose text has something within one edit of `xort w`, which is a `tort` before a `writ`.
    Fuzzy,
    /// The first `limit` rows by descending score and then id, with at most `per_score` of each score.
    #[allow(missing_docs, reason = "described above")]
    Sorted { limit: usize, per_score: Option<usize> },
    /// Each score, with its count of rows and their highest id.
    Groups,
    /// The first so many of those, by descending count.
    Largest(usize),
    /// The `limit` rows nearest to `to` and within [`MAX_DIST`], without any within [`MIN_DIST`] of a nearer one.
    #[allow(missing_docs, reason = "described above")]
    Different { to: Vector, limit: usize },
    /// The rows that have this word, each with the words of its text that are highlighted for it.
    Highlights(&'static str),
    /// The `limit` rows nearest to `to`, fused with the `limit` that BM25 ranks best for `word`.
    #[allow(missing_docs, reason = "described above")]
    Hybrid { to: Vector, word: &'static str, limit: usize },
}

impl Shaped {
    pub(super) fn answer(&self, contents: &Contents) -> Answer {
        let rows = || contents.rows.iter().map(|(&id, &row)| (id, row));
        let text_of = |&(id, row): &(u64, Row)| text(row.born, id).unwrap_or_default();
        let passing =
            |passes: &dyn Fn(&(u64, Row)) -> bool| Answer::Rows(rows().filter(passes).collect());
        match (self, contents.options.text_search) {
            (Self::Glob(digit), _) => passing(&|(_, row)| row.born % 10 == *digit),
            (Self::Sorted { limit, per_score }, _) => {
                let mut sorted = Vec::from_iter(rows());
                sorted.sort_by_key(|(id, row)| Reverse((row.score, *id)));
                let groups = sorted.chunk_by(|left, right| left.1.score == right.1.score);
                let kept = groups.flat_map(|group| group.iter().take(per_score.unwrap_or(*limit)));
                Answer::Rows(kept.copied().take(*limit).collect())
            }
            (Self::Groups | Self::Largest(_), _) => {
                let mut groups = BTreeMap::<u64, [u64; 3]>::new();
                for (id, Row { score, .. }) in rows() {
                    let [_, count, highest] = groups.entry(score).or_insert([score, 0, 0]);
                    (*count, *highest) = (*count + 1, id);
                }
                let mut groups = Vec::from_iter(groups.into_values());
                if let Self::Largest(limit) = self {
                    groups.sort_by_key(|[_, count, _]| Reverse(*count));
                    groups.truncate(*limit);
                }
                Answer::Groups(groups)
            }
            (Self::Different { to, limit }, _) => different(rows().collect(), *to, *limit),
            (_, None) => Answer::Disallowed,
            (Self::Regex(word), _) => passing(&|row| text_of(row).starts_with(word)),
            (Self::Fuzzy, _) => passing(&|row| text_of(row).contains("ort w")),
            (Self::Highlights(word), Some(search)) => {
                let highlight =
                    |row: (u64, Row)| (row.0, row.1, search.spellings(&text_of(&row), word));
                Answer::Highlighted(rows().map(highlight).filter(|it| !it.2.is_empty()).collect())
            }
            (Self::Hybrid { to, word, limit }, Some(search)) => {
                fuse(contents, search, *to, word, *limit)
            }
        }
    }
}

fn different(mut rows: Vec<(u64, Row)>, to: Vector, limit: usize) -> Answer {
    let vector = |(id, row): &(u64, Row)| Space::First.vector(row.born, *id);
    rows.sort_by_key(|row| distance(to, vector(row)));
    let mut kept = Vec::new();
    for row in rows.into_iter().filter(|row| distance(to, vector(row)) <= MAX_DIST) {
        let is_apart = |better| distance(vector(better), vector(&row)) >= MIN_DIST;
        if kept.len() < limit && kept.iter().all(is_apart) {
            kept.push(row);
        }
    }
    Answer::Rows(kept)
}

fn fuse(contents: &Contents, search: TextSearch, to: Vector, word: &str, limit: usize) -> Answer {
    let rows = &contents.rows;
    let mut nearest = Vec::from_iter(rows.keys().copied());
    nearest.sort_by_key(|id| distance(to, Space::First.vector(rows[id].born, *id)));
    // Scores are `f32`s, and rows whose scores round to the same one go by id.
    let mut ranked = search.rank(rows, word);
    ranked.sort_by_key(|(id, _, relevance)| (Reverse((relevance.0 as f32).to_bits()), *id));
    let mut scores = BTreeMap::<u64, f64>::new();
    for list in [nearest, ranked.iter().map(|(id, ..)| *id).collect()] {
        for (id, rank) in list.into_iter().take(limit).zip(1..) {
            *scores.entry(id).or_default() += 1.0 / (RANK_CONSTANT + f64::from(rank));
        }
    }
    let mut fused = Vec::from_iter(scores);
    fused.sort_by_key(|(_, score)| Reverse((*score as f32).to_bits()));
    Answer::Rows(fused.into_iter().map(|(id, _)| (id, rows[&id])).collect())
}
