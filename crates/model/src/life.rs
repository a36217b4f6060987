//! What tells a namespace from the others that have had its name.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Names one *life* of a namespace, among those of the same name.
///
/// A first write, a copy and a restore each begin a life. Undoing a deletion continues the one that it had ended,
/// since every row comes back as it was. So within a life, rows change only by writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LifeId(pub u64);

impl LifeId {
    /// The id that a life was `given`, or else the commit stamp of its creation, which no other change of the name
    /// has. So a first write need not store one, and neither need an earlier build have.
    pub fn of(given: Option<Self>, created_at: i64) -> Self {
        given.unwrap_or(Self(created_at.cast_unsigned()))
    }
}

impl fmt::Display for LifeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}
