//! Recall of sampled answers against brute force, computed after the run from the ledger's history.
//!
//! A row that was being written during a query is left out of both its answer and its truth.

use rayon::prelude::*;

use super::Answered;
use super::ledger::Ledger;
use crate::data::metric::Metric;
use crate::data::{Dataset, RowKey};

/// The ids that one task scans for all the samples, computing each row once.
const IDS_PER_TASK: u32 = 1_024;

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
        .fold(
            || vec![Vec::new(); answers.len()],
            |mut missed, task| {
                let first = task * IDS_PER_TASK;
                let (loaded, written) = ledger.loaded_and_written(first..first + IDS_PER_TASK);
                scan.miss_loaded(&loaded, &found, &mut missed);
                scan.miss_written(&written, &found, &mut missed);
                missed
            },
        )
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

    /// Adds to each answer's `missed` the distances of the rows that it lacks and that are nearer
    /// than its farthest, among `ids`, which every query saw as they were loaded.
    fn miss_loaded(&self, ids: &[u32], found: &[Vec<f32>], missed: &mut [Vec<f32>]) {
        let row = |&id: &u32| {
            let (key, mut vector) =
                (RowKey { namespace: self.namespace, id, version: 0 }, Vec::new());
            self.data.vector(key, &mut vector);
            (id, self.data.attributes(key), vector)
        };
        let rows = Vec::from_iter(ids.iter().map(row));
        for ((answer, found), missed) in self.answers.iter().zip(found).zip(missed) {
            let matches = rows.iter().filter(|(id, row, _)| answer.query.filter.matches(*id, row));
            for (id, _, vector) in matches {
                missed.extend(self.missed_distance(answer, found, *id, vector));
            }
        }
    }

    /// The same for `ids` that have been written, so that each query may have seen another version.
    fn miss_written(&self, ids: &[u32], found: &[Vec<f32>], missed: &mut [Vec<f32>]) {
        let mut vector = Vec::new();
        for &id in ids {
            let mut computed = None;
            for ((answer, found), missed) in self.answers.iter().zip(found).zip(&mut *missed) {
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
                    missed.extend(self.missed_distance(answer, found, id, &vector));
                }
            }
        }
    }

    /// The distance of a matching row, if the answer should have had it.
    fn missed_distance(
        &self,
        answer: &Answered,
        found: &[f32],
        id: u32,
        vector: &[f32],
    ) -> Option<f32> {
        let distance = self.metric.distance(&answer.query.vector, vector);
        (distance < *found.last()? && !answer.has(id)).then_some(distance)
    }
}
