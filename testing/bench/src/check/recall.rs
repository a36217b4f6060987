//! Recall of sampled answers against brute force, computed after the run from the ledger's history.
//!
//! A row that was being written during a query is left out of both its answer and its truth.

use rayon::prelude::*;

use super::Answered;
use super::ledger::Ledger;
use crate::data::metric::Metric;
use crate::data::{Dataset, RowKey};

/// The ids that one task scans for all the samples, computing each row once.
const IDS_PER_TASK: u32 = 8_192;

/// The recall of each answer, all from one namespace, or `None` where no row could be judged.
pub fn recalls(
    data: &Dataset,
    metric: Metric,
    ledger: &Ledger,
    answers: &[&Answered],
) -> Vec<Option<f64>> {
    let Some(first) = answers.first() else { return Vec::new() };
    let scan = Scan { data, metric, ledger, answers, namespace: first.query.namespace };
    let found: Vec<Vec<f32>> = answers.iter().map(|answer| scan.found(answer)).collect();
    let missed = (0..ledger.id_limit().div_ceil(IDS_PER_TASK))
        .into_par_iter()
        .map(|task| scan.missed(task * IDS_PER_TASK, &found))
        .reduce(
            || vec![Vec::new(); answers.len()],
            |mut all, more| {
                all.iter_mut().zip(more).for_each(|(all, more)| all.extend(more));
                all
            },
        );
    found.iter().zip(missed).map(|(found, missed)| recall(found, missed)).collect()
}

/// The share of the nearest `found.len()` distances that were found. Ties go to the answer.
pub fn recall(found: &[f32], mut missed: Vec<f32>) -> Option<f64> {
    missed.sort_by(f32::total_cmp);
    let is_true = |(rank, distance): &(usize, &f32)| {
        rank + missed.partition_point(|missed| missed < distance) < found.len()
    };
    let hits = found.iter().enumerate().filter(is_true).count();
    (!found.is_empty()).then(|| hits as f64 / found.len() as f64)
}

struct Scan<'a> {
    data: &'a Dataset,
    metric: Metric,
    ledger: &'a Ledger,
    answers: &'a [&'a Answered],
    namespace: usize,
}

impl Scan<'_> {
    /// The true distances of the answer's rows that can be judged, ascending.
    fn found(&self, answer: &Answered) -> Vec<f32> {
        let mut vector = Vec::new();
        let mut distances = Vec::new();
        for hit in &answer.hits {
            if self.ledger.certain_state(hit.id, answer.window).is_some() {
                self.data.vector(answer.key(hit.id, hit.version), &mut vector);
                distances.push(self.metric.distance(&answer.query.vector, &vector));
            }
        }
        distances.sort_by(f32::total_cmp);
        distances
    }

    /// For each answer, the distances of the rows it lacks that are nearer than its farthest.
    fn missed(&self, first_id: u32, found: &[Vec<f32>]) -> Vec<Vec<f32>> {
        let mut missed = vec![Vec::new(); self.answers.len()];
        let mut vector = Vec::new();
        for id in first_id..self.ledger.id_limit().min(first_id + IDS_PER_TASK) {
            let mut computed = None;
            for ((answer, found), missed) in self.answers.iter().zip(found).zip(&mut missed) {
                let Some(Some(version)) = self.ledger.certain_state(id, answer.window) else {
                    continue;
                };
                let attributes = match computed {
                    Some((known, attributes)) if known == version => attributes,
                    _ => {
                        let key = RowKey { namespace: self.namespace, id, version };
                        self.data.vector(key, &mut vector);
                        computed.insert((version, self.data.attributes(key))).1
                    }
                };
                if answer.query.filter.matches(id, &attributes) {
                    let distance = self.metric.distance(&answer.query.vector, &vector);
                    if found.last().is_some_and(|last| distance < *last) && !answer.has(id) {
                        missed.push(distance);
                    }
                }
            }
        }
        missed
    }
}
