//! Ownership: placement says who should own a namespace, and the head says who does.
//!
//! At most one node answers for a namespace at a time. `model/ownership.pml` checks a model of
//! `claim`, `release` and `handover`, including swaps of unknown outcome and a node that reclaims
//! its own head. Change those rules only together with it. The model leaves out how `registry`
//! shares openings among requests, creation and deletion, rejoining, and progress, for which we rely
//! on the simulation. `model/README.md` has the full list.

mod claim;
mod handover;
mod housekeeping;
mod registry;
mod release;
mod shedding;
mod standby;
mod usage;

pub(crate) use claim::Intent;
pub(crate) use handover::Prepare;
pub(crate) use housekeeping::{drain, keep_house};
pub(crate) use registry::Registry;
pub(crate) use shedding::Load;
pub(crate) use usage::Usage;
