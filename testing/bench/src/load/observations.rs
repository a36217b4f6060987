//! What a run saw, before any of it is summed up.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::RngExt;
use rand::rngs::SmallRng;

use super::Work;
use crate::check::Answered;
use crate::check::keywords::Ranked;
use crate::clock::Micros;

/// At most this many different descriptions of misses, and of wrong answers, are kept.
const MAX_DESCRIPTIONS: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Answered,
    /// 429.
    Refused,
    /// 503.
    Unavailable,
    /// Any other status, a broken connection, or a wrong answer.
    Failed,
    TimedOut,
    /// The generator gave it up unsent, because it was late or had too many in flight. No node saw it.
    NotSent,
}

/// Why a request was sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Purpose {
    /// A scheduled query, with the index of its filter's class.
    Query {
        class: u8,
    },
    /// A query aimed at a write that was just acknowledged.
    Probe,
    Write {
        rows: u16,
    },
}

/// One request.
#[derive(Clone, Copy, Debug)]
pub struct Record {
    pub due: Micros,
    pub latency: u32,
    /// How much of the latency passed before the generator was ready to send.
    pub lateness: u32,
    pub namespace: u32,
    /// The port of the node it was sent to.
    pub port: u16,
    pub stream: u8,
    pub purpose: Purpose,
    pub outcome: Outcome,
}

impl Record {
    pub fn ended(&self) -> Micros {
        self.due + Micros::from(self.latency)
    }

    pub fn is_answered(&self) -> bool {
        self.outcome == Outcome::Answered
    }

    pub fn is_query(&self) -> bool {
        matches!(self.purpose, Purpose::Query { .. })
    }

    pub fn is_write(&self) -> bool {
        matches!(self.purpose, Purpose::Write { .. })
    }
}

/// Counts by description, the rarer ones lumped together.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Descriptions(pub BTreeMap<String, u64>);

impl Descriptions {
    pub fn add(&mut self, description: String, count: u64) {
        let has_room = self.0.len() < MAX_DESCRIPTIONS || self.0.contains_key(&description);
        *self.0.entry(if has_room { description } else { "others".into() }).or_default() += count;
    }

    pub fn absorb(&mut self, other: Self) {
        other.0.into_iter().for_each(|(description, count)| self.add(description, count));
    }

    pub fn total(&self) -> u64 {
        self.0.values().sum()
    }
}

/// Answers are sampled apart for each class of filter, and for the hot namespace and the rest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stratum {
    pub class: u8,
    pub is_hot: bool,
}

/// A uniform sample of the answers offered to it.
pub struct Sample<T = Answered> {
    offered: usize,
    pub answers: Vec<T>,
}

impl<T> Default for Sample<T> {
    fn default() -> Self {
        Self { offered: 0, answers: Vec::new() }
    }
}

impl<T> Sample<T> {
    pub(super) fn offer(&mut self, answer: T, size: usize, rng: &mut SmallRng) {
        self.offered += 1;
        if self.answers.len() < size {
            self.answers.push(answer);
        } else if let Some(kept) = self.answers.get_mut(rng.random_range(0..self.offered)) {
            *kept = answer;
        }
    }
}

#[derive(Default)]
pub struct Observations {
    /// When the measured requests were due.
    pub span: Range<Micros>,
    pub streams: Vec<(&'static str, Work)>,
    pub records: Vec<Record>,
    /// The requests that were due before the span.
    pub warm_up: Vec<Record>,
    /// Each attempt that got a 429, whether or not it was then sent again. A resend is due when its wait ends.
    pub refusals: Vec<Record>,
    pub samples: BTreeMap<Stratum, Sample>,
    /// Of all keyword queries together.
    pub ranked: Sample<Ranked>,
    /// Both include those of the warm-up.
    pub misses: Descriptions,
    pub wrong_answers: Descriptions,
}

impl Observations {
    pub(super) fn absorb(&mut self, other: Self) {
        self.records.extend(other.records.iter().filter(|record| self.span.contains(&record.due)));
        self.warm_up.extend(other.records.iter().filter(|record| record.due < self.span.start));
        self.refusals.extend(other.refusals);
        for (stratum, sample) in other.samples {
            self.samples.entry(stratum).or_default().answers.extend(sample.answers);
        }
        self.ranked.answers.extend(other.ranked.answers);
        self.misses.absorb(other.misses);
        self.wrong_answers.absorb(other.wrong_answers);
    }
}
