//! Decides which nodes keep a replica of each namespace. It does no I/O and reads no clock.
//!
//! The owner keeps a [`Plan`] for each namespace: [how many](demand) replicas it needs, and
//! [where](placement). Each chosen node keeps its [`Assignments`], and follows those that it has
//! room for. `replication` carries the messages between the two.
//!
//! No choice here can make an answer wrong. A follower proves each of its answers fresh by itself,
//! whoever asked it to follow.

mod assignments;
mod demand;
mod messages;
mod placement;
mod plan;

pub(crate) use self::assignments::{Assignments, Room};
pub(crate) use self::messages::{Assignment, NodeLoad, Report, Reports};
pub use self::messages::{BUSY_SEARCH_DELAY, ReplicaSet};
pub(crate) use self::placement::Candidate;
pub(crate) use self::plan::{Facts, Plan};
