//! Judges the answers to keyword queries, and takes those of hybrid queries apart.
//!
//! Every answer is checked for its rows, their order and their scores. That no better row was left
//! out takes a pass over the namespace, so that is checked afterwards, and for a sample.

use rayon::prelude::*;

use super::ledger::Ledger;
use super::statistics::Scorer;
use super::{Answered, Hit, Wrong};
use crate::data::metric::Metric;
use crate::data::{Dataset, RowKey};

/// The weights of the vector's list and the keywords' list. With these, no two pairs of ranks up to
/// [`MAX_FUSED_TOP_K`] give nearly the same fused score, so a row's score tells both its ranks.
pub const FUSION_WEIGHTS: [f64; 2] = [1.0, 0.7373];
pub const MAX_FUSED_TOP_K: usize = 20;
const RANK_CONSTANT: f64 = 60.0;
/// A fused score is sent as an `f32`.
const FUSION_TOLERANCE: f64 = 2e-7;

/// The rows that a keyword query returned, best first. Its vector plays no part.
pub struct Ranked {
    pub answer: Answered,
    pub scorer: Scorer,
}

impl Ranked {
    /// The checks that need no ledger. With `has_scores`, each row's `distance` is the score that was reported for it.
    pub fn check(&self, data: &Dataset, has_scores: bool) -> Result<(), Wrong> {
        self.answer.check_contents(data)?;
        let mut ceiling = f64::INFINITY;
        for &Hit { id, version, distance: reported, .. } in &self.answer.hits {
            let mut scores = self.scorer.scores(&data.words(self.answer.key(id, version)));
            if *scores.end() == 0.0 || (has_scores && !scores.contains(&reported)) {
                return Err(Wrong::Score { id, reported, actual: *scores.end() });
            }
            if has_scores {
                scores = reported..=reported;
            }
            if *scores.start() > ceiling {
                return Err(Wrong::OutOfOrder { id });
            }
            ceiling = ceiling.min(*scores.end());
        }
        Ok(())
    }

    /// No row that scores more than this may be left out.
    fn bar(&self, data: &Dataset) -> f64 {
        let Answered { query, hits, .. } = &self.answer;
        let last = hits.last().filter(|_| hits.len() == query.top_k);
        let words = last.map(|hit| data.words(self.answer.key(hit.id, hit.version)));
        words.map_or(0.0, |words| *self.scorer.scores(&words).end())
    }
}

/// The rows that any of `samples`, which are all from one namespace, should have had and lacks.
pub fn missing_rows(data: &Dataset, ledger: &Ledger, samples: &[&Ranked]) -> Vec<Wrong> {
    let bars = Vec::from_iter(samples.iter().map(|sample| sample.bar(data)));
    let is_missed = |id: u32| {
        let mut known: Option<(u32, _, Vec<_>)> = None;
        samples.iter().zip(&bars).any(|(Ranked { answer, scorer }, bar)| {
            let Some(Some(version)) = ledger.certain_state(id, answer.window) else { return false };
            known.take_if(|(other, ..)| *other != version);
            let (_, attributes, words) = known.get_or_insert_with(|| {
                let key = RowKey { namespace: answer.query.namespace, id, version };
                (version, data.attributes(key), data.words(key))
            });
            answer.query.filter.matches(id, attributes)
                && scorer.scores(words).start() > bar
                && !answer.has(id)
        })
    };
    let missed = (0..ledger.id_limit()).into_par_iter().filter(|id| is_missed(*id));
    missed.map(|id| Wrong::RowMissing { id }).collect()
}

fn fused_score(ranks: [Option<usize>; 2]) -> f64 {
    let part = |(rank, weight): (Option<usize>, f64)| Some(weight / (RANK_CONSTANT + rank? as f64));
    ranks.into_iter().zip(FUSION_WEIGHTS).filter_map(part).sum()
}

fn pairs_of_ranks(top_k: usize) -> impl Iterator<Item = [Option<usize>; 2]> {
    let ranks = move || (1..=top_k).map(Some).chain([None]);
    ranks().flat_map(move |first| ranks().map(move |second| [first, second]))
}

/// The vector's list and the keywords' list, of up to `top_k` each, that were fused into `hits`.
pub fn unfuse(hits: &[Hit], top_k: usize) -> Result<[Vec<Hit>; 2], Wrong> {
    if let Some(pair) = hits.windows(2).find(|pair| pair[0].distance <= pair[1].distance) {
        return Err(Wrong::OutOfOrder { id: pair[1].id });
    }
    let mut lists = [Vec::new(), Vec::new()];
    for hit in hits {
        let fits = |ranks: &_| {
            (fused_score(*ranks) - hit.distance).abs() < FUSION_TOLERANCE * hit.distance
        };
        let ranks = pairs_of_ranks(top_k).find(fits).ok_or(Wrong::Fusion { id: hit.id })?;
        for (list, rank) in lists.iter_mut().zip(ranks) {
            list.extend(rank.map(|rank| (rank, *hit)));
        }
    }
    for list in &mut lists {
        list.sort_by_key(|(rank, _)| *rank);
        if let Some(((_, hit), _)) = list.iter().zip(1..).find(|((rank, _), place)| rank != place) {
            return Err(Wrong::Fusion { id: hit.id });
        }
    }
    Ok(lists.map(|list| list.into_iter().map(|(_, hit)| hit).collect()))
}

/// Gives the rows of a list that came without distances the nearest ones that keep them in order.
/// If they are out of order by more than a distance may be off, the usual check then fails.
pub fn restore_distances(answer: &mut Answered, data: &Dataset, metric: Metric) {
    let (mut vector, mut previous) = (Vec::new(), f64::NEG_INFINITY);
    for Hit { id, version, distance, .. } in &mut answer.hits {
        data.vector(
            RowKey { namespace: answer.query.namespace, id: *id, version: *version },
            &mut vector,
        );
        previous = previous.next_up().max(metric.distance(&answer.query.vector, &vector).into());
        *distance = previous;
    }
}

#[cfg(test)]
mod tests {
    use super::super::ledger::Window;
    use super::super::statistics::Statistics;
    use super::super::{Fingerprint, Query};
    use super::*;
    use crate::data::Source;
    use crate::data::filter::Filter;

    const ROWS: u32 = 300;

    #[test]
    fn a_fused_score_tells_both_ranks() {
        let mut scores = Vec::from_iter(pairs_of_ranks(MAX_FUSED_TOP_K).map(fused_score));
        scores.sort_by(f64::total_cmp);
        assert!(scores.is_sorted_by(|low, high| high - low > 2.0 * FUSION_TOLERANCE * high));
    }

    #[test]
    fn a_fused_list_with_a_gap_in_its_ranks_is_wrong() {
        let hit = |id, ranks| Hit { id, distance: fused_score(ranks), version: 0, text: None };
        let hits = [hit(1, [Some(2), Some(1)]), hit(2, [Some(1), None]), hit(3, [None, Some(2)])];
        let ids = unfuse(&hits, 2).unwrap().map(|list| Vec::from_iter(list.iter().map(|it| it.id)));
        assert_eq!(ids, [[2, 1], [1, 3]]);
        assert_eq!(unfuse(&hits[1..], 2).unwrap_err(), Wrong::Fusion { id: 3 });
    }

    #[test]
    fn a_wrong_score_a_wrong_order_and_a_missing_row_are_noticed() {
        let source = Source::WithText(Source::Gaussian { dimensions: 8 }.into());
        let (data, ledger) = (Dataset::new(&source, vec![ROWS], 1).unwrap(), Ledger::new(ROWS));
        let window = Window { sent: 1, answered: 2 };
        let statistics = Statistics::of(&data, 0, &ledger, window);
        let key = |id| RowKey { namespace: 0, id, version: 0 };
        let words = [data.words(key(0))[0]];
        let scorer = || statistics.after_query(&words, &statistics.before_query(&words));
        let hit = |id| {
            let distance = scorer().scores(&data.words(key(id))).end() * (1.0 - 1e-5);
            Hit { id, distance, version: 0, text: data.text(key(id)).map(Fingerprint::from) }
        };
        let mut all = Vec::from_iter((0..ROWS).map(hit));
        all.sort_by(|left, right| right.distance.total_cmp(&left.distance));
        let judge = |hits: &[Hit], has_scores| {
            let query = Query { namespace: 0, vector: Vec::new(), filter: Filter::All, top_k: 2 };
            let answer = Answered { query, window, hits: hits.to_vec() };
            let ranked = Ranked { answer, scorer: scorer() };
            ranked.check(&data, has_scores)?;
            missing_rows(&data, &ledger, &[&ranked]).pop().map_or(Ok(()), Err)
        };
        assert_eq!(judge(&all[..2], true), Ok(()));
        assert_eq!(judge(&all[1..3], true), Err(Wrong::RowMissing { id: all[0].id }));
        assert_eq!(judge(&[all[1], all[0]], false), Err(Wrong::OutOfOrder { id: all[0].id }));
        let inflated = Hit { distance: all[0].distance * 1.001, ..all[0] };
        assert!(matches!(judge(&[inflated, all[1]], true), Err(Wrong::Score { .. })));
    }
}
