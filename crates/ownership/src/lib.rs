//! Ownership: placement says who should own a namespace, and the head says who does.
//!
//! At most one node answers for a namespace at a time. `model/ownership.pml` checks a model of
//! `claim`, `release` and `handover`, including swaps of unknown outcome and a node that reclaims
//! its own head. Change those rules only together with it. The model leaves out how `registry`
//! shares openings among requests, creation and deletion, rejoining, and progress, for which we rely
//! on the simulation. `model/README.md` has the full list.

mod claim;
mod copy;
mod handover;
mod housekeeping;
mod namespaces;
mod peer;
mod registry;
mod release;
mod shedding;
mod standby;
mod sweep;

pub use namespaces::{Namespaces, Status};
pub use peer::is_preparation;
