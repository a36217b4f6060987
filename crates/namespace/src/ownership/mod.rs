//! Ownership: placement says who should own a namespace, and the head says who does.
//!
//! At most one node serves a namespace at a time. These rules are checked by `model/ownership.pml`;
//! change them only together with it.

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
