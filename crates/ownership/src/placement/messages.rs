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
/// Rates are averaged over about this long, so that a burst changes nothing.
const SMOOTHING: Duration = Duration::from_secs(3);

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
    /// How many replicas the namespace's load calls for. The next owner starts from this.
    pub demanded: usize,
    /// The use of all its replicas, which the next owner starts from too.
    pub usage: Usage,
    /// Its size, and the heat by which the follower's caches are to rank it.
    pub residency: Residency,
    pub duty: Duty,
    /// See [`freshet_cache::Load::fullness`].
    pub owner_fullness: f64,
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
    /// Only for its cores.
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
}

/// All that one owner's tick has to say to one node.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Orders {
    pub follow: Vec<Assignment>,
    /// Each with the owner's epoch.
    pub unfollow: Vec<(Name, u32)>,
}

/// How busy a node is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeLoad {
    /// How long its searches have lately waited for a thread.
    pub search_delay: Duration,
    /// The cores that all its replicas keep busy.
    pub cores: f64,
    /// Its threads for searching.
    pub threads: usize,
}

impl NodeLoad {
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
}

impl Usage {
    /// Averages in what the replica has done in the last `elapsed`.
    pub fn add(&mut self, activity: Activity, elapsed: Duration) {
        let requests = activity.requests as f64;
        let work = activity.searching.as_secs_f64() + REQUEST_WORK.as_secs_f64() * requests;
        let span = (SMOOTHING + elapsed).as_secs_f64();
        let smooth = |rate: f64, amount: f64| (rate * SMOOTHING.as_secs_f64() + amount) / span;
        self.requests_per_second = smooth(self.requests_per_second, requests);
        self.cores = smooth(self.cores, work);
    }
}

/// A node's reply to its assignments.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Reports {
    pub load: NodeLoad,
    /// One for each assignment, in order. `None` declines it.
    pub replicas: Vec<Option<Report>>,
}
