//! What owners, followers and routers tell one another about replicas.

use std::sync::Arc;
use std::time::Duration;

use freshet_cache::Residency;
use freshet_cluster::Incarnation;
use freshet_model::Name;
use freshet_namespace::Activity;
use serde::{Deserialize, Serialize};

/// A node is busy when its searches wait this long for a thread. Waiting shows a lack of cores
/// whatever is using them, which the time spent searching does not.
pub const BUSY_SEARCH_DELAY: Duration = Duration::from_millis(2);

/// A node that is refusing queries keeps the wait of the others at about twice this.
const SWAMPED_SEARCH_DELAY: Duration = Duration::from_millis(10);

/// About what parsing a request and rendering its reply cost a replica.
const REQUEST_WORK: Duration = Duration::from_micros(20);
/// About what a read of the disk costs in the kernel. Without it, a namespace that reads much would fill
/// its replicas' drives while their cores looked idle.
const DISK_READ_WORK: Duration = Duration::from_micros(10);
/// Rates are averaged over about this long, so that a burst changes nothing.
const SMOOTHING: Duration = Duration::from_secs(3);
/// Offered work is averaged over less, since queries may be refused until it shows.
const OFFERED_SMOOTHING: Duration = Duration::from_millis(500);
/// The few queries that are let in stand for at most so many each.
const MAX_OFFERED_PER_QUERY: f64 = 32.0;

/// The nodes that can answer a namespace's queries. It is only a hint for routers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSet {
    /// The owner.
    pub owner: Incarnation,
    /// The followers that are ready.
    pub followers: Vec<Incarnation>,
    /// The followers are there to share the load. Otherwise they are there in case the owner fails.
    pub shares_load: bool,
}

impl ReplicaSet {
    /// An owner without followers.
    pub fn alone(owner: Incarnation) -> Self {
        Self { owner, followers: Vec::new(), shares_load: false }
    }

    /// The owner, and then the followers.
    pub fn nodes(&self) -> impl Iterator<Item = Incarnation> {
        std::iter::once(self.owner).chain(self.followers.iter().copied())
    }

    /// Tells one set from another, so that a set is sent only to a router that lacks it. Never zero.
    pub fn digest(&self) -> u64 {
        let mix = |digest: u64, node: Incarnation| {
            (digest.rotate_left(23) ^ node.token ^ node.admitted.0).wrapping_mul(0x0100_0000_01b3)
        };
        self.nodes().fold(u64::from(self.shares_load), mix).max(1)
    }
}

/// An owner's request that a node follow a namespace for the next few seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Assignment {
    pub name: Name,
    /// The owner's epoch. A later owner's word outranks an earlier one's.
    pub epoch: u32,
    pub set: Arc<ReplicaSet>,
    /// How many replicas the namespace's use calls for. The next owner starts from this.
    pub demanded: usize,
    /// How many of them are to share its load.
    #[serde(default)]
    pub for_load: usize,
    /// The use of all its replicas, which the next owner starts from too.
    pub usage: Usage,
    /// Its size, and the heat by which the follower's caches are to rank it.
    pub residency: Residency,
    pub duty: Duty,
    /// The [fullness](freshet_cache::Load::fullness) of its owner's caches, without followers.
    pub owner_fullness: f64,
    /// The mean [strain](NodeLoad::strain) of the nodes that have its replicas.
    #[serde(default)]
    pub strain: f64,
    /// The memory that its tail takes.
    #[serde(default)]
    pub tail_bytes: u64,
}

impl Assignment {
    pub fn density(&self) -> f64 {
        density(&self.residency)
    }
}

/// A namespace's use for each of its bytes, which is how the caches rank it.
pub(crate) fn density(residency: &Residency) -> f64 {
    residency.heat / residency.bytes().max(1) as f64
}

/// What a follower is wanted for, which decides how readily it declines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Duty {
    /// To share the load.
    Load,
    /// In case the owner fails, or because the namespace is pinned.
    Standby,
    /// To be promoted once it is warm.
    Heir,
    /// The same, with room or without, since the owner has to leave and nobody has any.
    LastResort,
}

impl Duty {
    pub fn is_heir(self) -> bool {
        matches!(self, Self::Heir | Self::LastResort)
    }

    pub fn label(self) -> &'static str {
        match self {
            Self::Load => "load",
            Self::Standby => "standby",
            Self::Heir | Self::LastResort => "heir",
        }
    }
}

/// All that one owner's tick has to say to one node.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Orders {
    pub follow: Vec<Assignment>,
    /// Each with the owner's epoch.
    pub unfollow: Vec<(Name, u32)>,
    /// Namespaces that may soon need another follower. How much has the node cached of each?
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inquiries: Vec<Name>,
}

/// How busy a node is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeLoad {
    /// How long its searches have lately waited for a thread.
    pub search_delay: Duration,
    /// The cores that all its replicas keep busy.
    pub cores: f64,
    /// Those that their queries [would](Offered).
    #[serde(default)]
    pub offered_cores: f64,
    /// Its threads for searching.
    pub threads: usize,
}

impl NodeLoad {
    /// The work that it is offered, over its threads.
    pub fn strain(&self) -> f64 {
        self.offered_cores / self.threads.max(1) as f64
    }

    pub fn is_busy(&self) -> bool {
        self.search_delay >= BUSY_SEARCH_DELAY
    }

    pub fn is_swamped(&self) -> bool {
        self.search_delay >= SWAMPED_SEARCH_DELAY
    }
}

/// How one follower is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    /// It answers queries.
    pub is_ready: bool,
    /// It could be promoted with no download.
    pub is_warm: bool,
    pub usage: Usage,
}

/// How much a replica is used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub requests_per_second: f64,
    /// The cores that it keeps busy.
    pub cores: f64,
    #[serde(default)]
    pub offered: Offered,
}

/// The queries that a replica is offered, whether it answers or refuses them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Offered {
    pub queries_per_second: f64,
    /// The cores that answering them all would keep busy.
    pub cores: f64,
}

impl Usage {
    /// Averages in what the replica has done in the last `elapsed`.
    pub fn add(&mut self, activity: Activity, elapsed: Duration) {
        let smooth = |rate: &mut f64, amount: f64, over: Duration| {
            *rate = (*rate * over.as_secs_f64() + amount) / (over + elapsed).as_secs_f64();
        };
        let reading = DISK_READ_WORK.as_secs_f64() * activity.disk_reads as f64;
        let work = |requests| {
            activity.searching.as_secs_f64() + reading + REQUEST_WORK.as_secs_f64() * requests
        };
        let (requests, begun) = (activity.requests as f64, activity.queries as f64);
        smooth(&mut self.requests_per_second, requests, SMOOTHING);
        smooth(&mut self.cores, work(requests), SMOOTHING);
        let offered = begun + activity.refusals as f64;
        let offered_per_query = (offered / begun.max(1.0)).clamp(1.0, MAX_OFFERED_PER_QUERY);
        smooth(&mut self.offered.queries_per_second, offered, OFFERED_SMOOTHING);
        smooth(&mut self.offered.cores, work(begun) * offered_per_query, OFFERED_SMOOTHING);
    }
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        usages.fold(Self::default(), |sum, it| Self {
            requests_per_second: sum.requests_per_second + it.requests_per_second,
            cores: sum.cores + it.cores,
            offered: Offered {
                queries_per_second: sum.offered.queries_per_second + it.offered.queries_per_second,
                cores: sum.offered.cores + it.offered.cores,
            },
        })
    }
}

/// A node's reply to its assignments.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Reports {
    pub load: NodeLoad,
    /// One for each assignment, in order. `None` declines it.
    pub replicas: Vec<Option<Report>>,
    /// One for each inquiry, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cached_bytes: Vec<u64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refused_queries_are_offered_work_and_writes_are_not() {
        let offered_cores = |requests, refusals| {
            let (mut usage, searching) = (Usage::default(), Duration::from_millis(48));
            let activity = Activity {
                requests,
                queries: 100,
                refusals,
                searching,
                disk_reads: 5_000,
                is_searching: false,
            };
            (0..20).for_each(|_| usage.add(activity, Duration::from_secs(1)));
            (usage.offered.cores * 100.0).round() / 100.0
        };
        let offers = [offered_cores(100, 0), offered_cores(9_000, 0), offered_cores(9_000, 1_900)];
        assert_eq!(offers, [0.1, 0.1, 2.0]);
    }
}
