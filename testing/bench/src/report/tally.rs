//! Counts and latencies of a set of requests, in a form that adds up across shards.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::load::observations::{Outcome, Purpose, Record};

/// Durations are rounded up to this many significant bits: by less than 2%.
const SIGNIFICANT_BITS: u32 = 7;

/// How many durations there were of each number of microseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u32, u64>);

impl Histogram {
    pub fn add(&mut self, micros: u32) {
        let step = 1 << (u32::BITS - micros.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.0.entry(micros.div_ceil(step).saturating_mul(step)).or_default() += 1;
    }

    pub fn absorb(&mut self, other: &Self) {
        for (micros, count) in &other.0 {
            *self.0.entry(*micros).or_default() += count;
        }
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        self.quantile_among_ms(quantile, self.count())
    }

    /// The quantile of `total` durations, of which those not recorded here are infinite.
    fn quantile_among_ms(&self, quantile: f64, total: u64) -> Option<f64> {
        let (rank, mut seen) = ((quantile * total as f64).ceil() as u64, 0);
        let reached = self.0.iter().find(|(_, count)| {
            seen += **count;
            seen >= rank
        });
        reached.map(|(micros, _)| f64::from(*micros) / 1_000.0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub offered: u64,
    pub refused: u64,
    pub unavailable: u64,
    pub failed: u64,
    pub timed_out: u64,
    /// Earlier reports count these among those that timed out.
    #[serde(default)]
    pub not_sent: u64,
    pub rows_accepted: u64,
    /// Of the requests that were answered.
    pub latencies: Histogram,
    /// Of those that got a 429.
    pub refusal_latencies: Histogram,
}

impl Tally {
    pub fn add(&mut self, record: &Record) {
        self.offered += 1;
        match record.outcome {
            Outcome::Answered => {
                self.latencies.add(record.latency);
                if let Purpose::Write { rows } = record.purpose {
                    self.rows_accepted += u64::from(rows);
                }
            }
            Outcome::Refused => {
                self.refused += 1;
                self.refusal_latencies.add(record.latency);
            }
            Outcome::Unavailable => self.unavailable += 1,
            Outcome::Failed => self.failed += 1,
            Outcome::TimedOut => self.timed_out += 1,
            Outcome::NotSent => self.not_sent += 1,
        }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.offered += other.offered;
        self.refused += other.refused;
        self.unavailable += other.unavailable;
        self.failed += other.failed;
        self.timed_out += other.timed_out;
        self.not_sent += other.not_sent;
        self.rows_accepted += other.rows_accepted;
        self.latencies.absorb(&other.latencies);
        self.refusal_latencies.absorb(&other.refusal_latencies);
    }

    pub fn missed(&self) -> u64 {
        self.refused + self.unavailable + self.failed + self.timed_out + self.not_sent
    }

    pub fn answered(&self) -> u64 {
        self.offered - self.missed()
    }

    /// A miss is slower than any answer: `None` means that the quantile falls among the misses.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        self.latencies.quantile_among_ms(quantile, self.offered)
    }
}

impl<'a> FromIterator<&'a Record> for Tally {
    fn from_iter<Records: IntoIterator<Item = &'a Record>>(records: Records) -> Self {
        let mut tally = Self::default();
        records.into_iter().for_each(|record| tally.add(record));
        tally
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn records() -> Vec<Record> {
        let record = |ms: u32| Record {
            due: 0,
            latency: ms * 1_000,
            lateness: 0,
            namespace: 0,
            port: 0,
            stream: 0,
            purpose: Purpose::Probe,
            outcome: if ms <= 2 { Outcome::Refused } else { Outcome::Answered },
        };
        (1..=100).map(record).collect()
    }

    #[test]
    fn a_prompt_refusal_counts_as_slower_than_any_answer() {
        let tally: Tally = records().iter().collect();
        assert!((52.0..53.0).contains(&tally.quantile_ms(0.5).unwrap()));
        assert!((100.0..102.0).contains(&tally.quantile_ms(0.98).unwrap()));
        assert_eq!(tally.quantile_ms(0.99), None);
    }

    #[test]
    fn the_tallies_of_shards_add_up_to_the_whole() {
        let records = records();
        let mut merged: Tally = records[..30].iter().collect();
        merged.absorb(&records[30..].iter().collect());
        assert_eq!(merged, records.iter().collect());
    }
}
