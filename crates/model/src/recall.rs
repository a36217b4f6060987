//! The recall that a user asks of approximate search, and the recall that was measured.

use serde::{Deserialize, Serialize};

use crate::{Error, refuse};

/// How sure a search by distance is to find each of the truly nearest rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// Plain `ANN`.
    Target(RecallTarget),
    /// `ANN` with `after` or `offset`. Pages fit together across merges and nodes only if each is cut
    /// from the true ranking, so the index may miss a row only about once in a billion times.
    Page,
    /// `kNN`, which reads every match in full.
    Exact,
}

impl Effort {
    /// That of a query which names no target, of a vector that has been given none.
    pub const USUAL: Self = Self::Target(RecallTarget::DEFAULT);
}

/// The least chance with which `ANN` finds each of the truly nearest rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct RecallTarget {
    percent: u8,
}

impl RecallTarget {
    /// Below this, answers are poor enough for users to notice.
    pub const LOWEST: Self = Self { percent: 90 };
    /// Above this, audits are too few to tell whether it holds. `kNN` is exact.
    pub const HIGHEST: Self = Self { percent: 99 };
    /// For a vector that has been given none.
    pub const DEFAULT: Self = Self { percent: 95 };

    /// The option `recall_target`, rounded up to a hundredth. `None` stands for what is no number.
    pub fn parse(share: Option<f64>) -> Result<Self, Error> {
        // A client that holds 0.99 as an f32 sends 0.9900000095.
        let percent = share.map_or(f64::NAN, |share| (share * 1e6).round() / 1e4);
        let allowed = f64::from(Self::LOWEST.percent)..=f64::from(Self::HIGHEST.percent);
        if !allowed.contains(&percent) {
            refuse!("`recall_target` must be a number from 0.9 to 0.99");
        }
        Ok(Self { percent: percent.ceil() as u8 })
    }

    /// From 0.9 to 0.99.
    pub fn share(self) -> f64 {
        f64::from(self.percent) / 100.0
    }
}

/// A stored target that this build does not offer is read as the nearest one that it does.
impl From<u8> for RecallTarget {
    fn from(percent: u8) -> Self {
        Self { percent }.clamp(Self::LOWEST, Self::HIGHEST)
    }
}

impl From<RecallTarget> for u8 {
    fn from(target: RecallTarget) -> Self {
        target.percent
    }
}

/// What audits of its real queries have shown of one vector attribute, on one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MeasuredRecall {
    /// The attribute's name.
    pub attribute: String,
    /// The attribute's target.
    pub target: RecallTarget,
    /// The mean recall of recent `ANN` queries. `None` until this node has audited one.
    pub recall: Option<f64>,
    /// The queries that have been audited on this node.
    pub audits: u64,
}
