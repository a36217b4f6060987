//! Which node owns each namespace. Placement says who should, and the head says who does.
//!
//! Two nodes that both answered for a namespace would miss each other's writes. So a node becomes the
//! owner only by swapping its name into the head, and serves only once the last owner is certain to
//! have stopped. Either that owner has said so (`release`, `handover`), or it is evicted
//! and fenced (`claim`). `placement` decides when a namespace moves, and who follows it.
//!
//! [`Namespaces`] serves the namespaces that this node owns, each of them linearizably. Routing a
//! request to the owner is the caller's part.
//!
//! `model/ownership.pml` checks a model of `claim`, `release` and `handover`, including swaps of
//! unknown outcome and a node that reclaims its own head. Change those rules only together with it.
//! The model leaves out how `registry` shares openings among requests, creation and deletion,
//! rejoining, and progress, for which we rely on the simulation. `model/README.md` has the full list.

mod changed;
mod cleanup;
mod controller;
mod copy;
mod follower_rpc;
mod load;
mod namespaces;
mod overview;
mod peer;
mod peer_service;
mod placement;
mod registry;
mod release_request;
mod revocation;
mod stocktaking;
mod transfer;

pub use copy::Background;
pub use follower_rpc::Following;
pub use namespaces::{Namespaces, Status};
pub use peer::{Subject, subject};
pub use placement::{BUSY_SEARCH_DELAY, ReplicaSet};
pub use release_request::ask_for_release;
