//! Judges answers against the ledger of what was written.
//!
//! It is sound: an answer that a linearizable namespace could give is never called wrong, whatever
//! writes were in flight or lost. It judges each row alone, so it does not notice a batch in flight
//! that is seen in part.

pub mod keywords;
pub mod ledger;
pub mod recall;
pub mod statistics;

use std::fmt;
use std::hash::{DefaultHasher, Hasher};

use serde::Deserialize;

use crate::data::filter::Filter;
use crate::data::metric::Metric;
use crate::data::{Dataset, RowKey};
use ledger::{Fate, Ledger, State, Window};

/// The API's bound on the error of a distance, relative to one plus the distance.
const DISTANCE_TOLERANCE: f64 = 1e-4;

#[derive(Clone, Debug)]
pub struct Query {
    pub namespace: usize,
    pub vector: Vec<f32>,
    pub filter: Filter,
    pub top_k: usize,
}

/// One row of an answer.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Hit {
    pub id: u32,
    #[serde(rename = "$dist")]
    pub distance: f64,
    pub version: u32,
    pub text: Option<Fingerprint>,
}

/// A hash that stands for a row's text, so that sampled answers take little memory.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(from = "String")]
pub struct Fingerprint(u64);

impl From<String> for Fingerprint {
    fn from(text: String) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write(text.as_bytes());
        Self(hasher.finish())
    }
}

/// Why an answer is wrong.
#[derive(Debug, PartialEq)]
pub enum Wrong {
    Unreadable(String),
    NamespaceMissing,
    TooManyRows,
    OutOfOrder {
        id: u32,
    },
    Duplicate {
        id: u32,
    },
    FilterNotMet {
        id: u32,
    },
    Distance {
        id: u32,
        reported: f64,
        actual: f64,
    },
    Score {
        id: u32,
        reported: f64,
        actual: f64,
    },
    /// The row's fused score is that of no ranks, or of ranks that the other rows contradict.
    Fusion {
        id: u32,
    },
    /// The row's text is missing, or is not that of its version.
    Text {
        id: u32,
    },
    NeverWritten {
        id: u32,
        version: u32,
    },
    RefusedWriteSeen {
        id: u32,
        version: u32,
    },
    /// The version was deleted or overwritten, and that was acknowledged before the query was sent.
    Resurfaced {
        id: u32,
        version: u32,
    },
    /// The answer lacks a row that matched throughout, though it is short or has one of a lower score.
    RowMissing {
        id: u32,
    },
    /// The query was aimed at a row just acknowledged, and did not find it.
    FreshRowMissing {
        id: u32,
    },
}

impl fmt::Display for Wrong {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, out)
    }
}

/// A query with its answer.
pub struct Answered {
    pub query: Query,
    pub window: Window,
    pub hits: Vec<Hit>,
}

impl Answered {
    /// The checks that need no ledger: count, order, duplicates, filter, text and distances.
    pub fn check_rows(&self, data: &Dataset, metric: Metric) -> Result<(), Wrong> {
        self.check_contents(data)?;
        let rank = |hit: &Hit| (hit.distance, hit.id);
        if let Some(pair) = self.hits.windows(2).find(|pair| rank(&pair[0]) > rank(&pair[1])) {
            return Err(Wrong::OutOfOrder { id: pair[1].id });
        }
        let mut vector = Vec::with_capacity(data.dimensions());
        for &Hit { id, distance: reported, version, .. } in &self.hits {
            data.vector(self.key(id, version), &mut vector);
            let actual = f64::from(metric.distance(&self.query.vector, &vector));
            if (reported - actual).abs() > DISTANCE_TOLERANCE * (1.0 + actual) {
                return Err(Wrong::Distance { id, reported, actual });
            }
        }
        Ok(())
    }

    /// Those of them that hold for any ranking.
    fn check_contents(&self, data: &Dataset) -> Result<(), Wrong> {
        if self.hits.len() > self.query.top_k {
            return Err(Wrong::TooManyRows);
        }
        let mut ids: Vec<u32> = self.hits.iter().map(|hit| hit.id).collect();
        ids.sort_unstable();
        if let Some(pair) = ids.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(Wrong::Duplicate { id: pair[0] });
        }
        for &Hit { id, version, text, .. } in &self.hits {
            if !self.matches(data, id, Some(version)) {
                return Err(Wrong::FilterNotMet { id });
            }
            if text != data.text(self.key(id, version)).map(Fingerprint::from) {
                return Err(Wrong::Text { id });
            }
        }
        Ok(())
    }

    /// Checks that each row was current during the query.
    pub fn check_versions(&self, ledger: &Ledger) -> Result<(), Wrong> {
        for &Hit { id, version, .. } in &self.hits {
            if !ledger.states(id, self.window).any(|state| state == Some(version)) {
                return Err(match ledger.fate_of(id, version) {
                    Some(Fate::Acknowledged(_)) => Wrong::Resurfaced { id, version },
                    Some(Fate::Refused) => Wrong::RefusedWriteSeen { id, version },
                    Some(Fate::Unknown) | None => Wrong::NeverWritten { id, version },
                });
            }
        }
        Ok(())
    }

    /// Checks that each row was current during the query, and that a short answer lacks none.
    pub fn check_history(&self, data: &Dataset, ledger: &Ledger) -> Result<(), Wrong> {
        self.check_versions(ledger)?;
        if self.hits.len() == self.query.top_k {
            return Ok(());
        }
        let is_missing = |id: &u32| self.lacks(data, ledger, *id);
        let missing = match &self.query.filter {
            Filter::Ids(ids) => ids.iter().copied().find(is_missing),
            _ => (0..ledger.id_limit()).find(is_missing),
        };
        missing.map_or(Ok(()), |id| Err(Wrong::RowMissing { id }))
    }

    /// Checks that a query whose vector is all but that of version `version` of row `id` found it.
    pub fn check_aim(&self, ledger: &Ledger, id: u32, version: u32) -> Result<(), Wrong> {
        let was_current = ledger.certain_state(id, self.window) == Some(Some(version));
        if was_current && !self.has(id) { Err(Wrong::FreshRowMissing { id }) } else { Ok(()) }
    }

    fn lacks(&self, data: &Dataset, ledger: &Ledger, id: u32) -> bool {
        ledger.states(id, self.window).all(|state| self.matches(data, id, state)) && !self.has(id)
    }

    fn has(&self, id: u32) -> bool {
        self.hits.iter().any(|hit| hit.id == id)
    }

    fn matches(&self, data: &Dataset, id: u32, state: State) -> bool {
        state.is_some_and(|version| {
            self.query.filter.matches(id, &data.attributes(self.key(id, version)))
        })
    }

    fn key(&self, id: u32, version: u32) -> RowKey {
        RowKey { namespace: self.query.namespace, id, version }
    }
}

#[cfg(test)]
mod tests;
