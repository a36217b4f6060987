//! Where each namespace lives: which node owns it, and which nodes follow it.
//!
//! Each node has one `controller`, which is the shell around this folder. At every tick it gathers the facts of each namespace that it owns,
//! and one plain function, [`decide()`], turns them into actions: follow, unfollow, promote or release.
//! Joins, stops, full caches, pins and load are all just facts. A move is a follower that is promoted
//! once it is warm, so a move needs no machinery of its own.
//!
//! An owner only *offers* a namespace. The other node keeps the account of its own room, and may
//! decline ([`room`]). The owner's [`Plan`] remembers the replies.
//!
//! No choice here can make an answer wrong. A follower proves each of its answers fresh by itself,
//! and a release or a handover is safe at any time.

mod decide;
mod demand;
mod entrances;
mod followed;
mod messages;
mod plan;
mod room;
mod standby;

pub(crate) use self::decide::{
    Action, Condition, Facts, Node, Peer, Rank, Recency, Standing, decide,
};
pub(crate) use self::entrances::Entrances;
pub(crate) use self::followed::{Followed, TailLimits};
pub(crate) use self::messages::{Assignment, Duty, NodeLoad, Orders, Reports, Usage, density};
pub use self::messages::{BUSY_SEARCH_DELAY, ReplicaSet};
pub(crate) use self::plan::Plan;
pub(crate) use self::room::{Caches, Room};
pub(crate) use self::standby::{StandbyCopy, Told, choose_holders};
