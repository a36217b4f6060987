//! What `"profile": true` returns: the rows and the time of each step of a request.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Something that a request does, in the order in which it does them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Answering its subqueries. Its rows are their values.
    Select,
    /// Counting its keywords in all the parts, before any is searched. It has no rows.
    CountWords,
    /// Finding the rows that match.
    Filter,
    /// Finding the best of those.
    Rank,
    /// Or adding them up. Its rows are the groups.
    Aggregate,
    /// Reading the ranked rows.
    Read,
    /// Working out their computed attributes.
    Compute,
    /// Having the parts read and compute the rows that have won.
    Fetch,
    /// Leaving out near-copies.
    Collapse,
}

/// All the runs of one phase of one query, in all its parts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// How many have ended.
    pub runs: u64,
    /// What those gave.
    pub rows: u64,
    /// The time that they worked.
    pub time: Duration,
    /// And the time that they waited for blocks, or for a thread after those.
    pub wait: Duration,
}

impl Tally {
    /// One whole run.
    pub fn of_run(rows: usize, time: Duration) -> Self {
        Self { runs: 1, rows: rows as u64, time, wait: Duration::ZERO }
    }
}

/// A phase, and the number of its query unless it serves them all.
pub type ProfileStep = (Phase, Option<usize>);

/// The steps of one request, in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile(Vec<(ProfileStep, Tally)>);

impl Profile {
    /// Adds `more` to that of `step`.
    pub fn add(&mut self, step: ProfileStep, more: Tally) {
        let place = self.0.binary_search_by_key(&step, |it| it.0).unwrap_or_else(|place| {
            self.0.insert(place, (step, Tally::default()));
            place
        });
        let Tally { runs, rows, time, wait } = &mut self.0[place].1;
        (*runs, *rows) = (*runs + more.runs, *rows + more.rows);
        (*time, *wait) = (*time + more.time, *wait + more.wait);
    }

    /// Adds all the steps of `other`.
    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(step, tally)| self.add(step, tally));
    }

    /// Its steps.
    pub fn steps(&self) -> &[(ProfileStep, Tally)] {
        &self.0
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
