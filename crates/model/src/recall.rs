//! The recall that a user asks of approximate search, and the recall that was measured.

use serde::{Deserialize, Serialize};

use crate::{Error, refuse};

/// How sure a search by distance is to find each of the truly nearest rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// Plain `ANN`.
    Target(RecallTarget),
    /// `ANN` with `cluster_share`. It promises no recall.
    NearestClusters(ClusterShare),
    /// `ANN` with `after` or `offset`. Pages fit together across merges and nodes only if each is cut
    /// from the true ranking, so the index may miss a row only about once in a billion times.
    Page,
    /// `kNN`, which reads every match in full.
    Exact,
}

impl Effort {
    /// That of a query which names no target, of a vector that has been given none.
    pub const USUAL: Self = Self::Target(RecallTarget::DEFAULT);

    /// Whether the answer may lack some of the nearest rows.
    pub fn may_miss(self) -> bool {
        matches!(self, Self::Target(_) | Self::NearestClusters(_))
    }
}

/// The share of a namespace's clusters to which a query confines its search.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterShare {
    millionths: u32,
}

impl ClusterShare {
    const WHOLE: u32 = 1_000_000;

    /// The option `cluster_share`. `None` stands for what is no number.
    pub fn parse(share: Option<f64>) -> Result<Self, Error> {
        let Some(share) = share.filter(|&it| it > 0.0 && it <= 1.0) else {
            refuse!("`cluster_share` must be a number over 0 and at most 1");
        };
        Ok(Self { millionths: (share * f64::from(Self::WHOLE)).round().max(1.0) as u32 })
    }

    /// How many of so many `clusters` that is, rounded up.
    pub fn of(self, clusters: usize) -> usize {
        (clusters as u64 * u64::from(self.millionths)).div_ceil(Self::WHOLE.into()) as usize
    }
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
    /// The same two figures for the queries that have a `cluster_share`, which the others leave out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub with_cluster_share: Option<(f64, u64)>,
}
