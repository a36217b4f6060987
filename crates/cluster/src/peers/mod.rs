//! How members reach one another, and what each knows of the others' health and clocks.

pub(crate) mod clocks;
pub(crate) mod detector;
pub(crate) mod pause;
pub(crate) mod self_check;
pub(crate) mod stall;
pub(crate) mod transport;
