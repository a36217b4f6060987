//! Finding the work and the garbage that no live owner is attending to.

pub(crate) mod census;
mod dead_probes;
pub(crate) mod dead_pulses;
pub(crate) mod ended_digests;
pub(crate) mod live_keys;
pub(crate) mod marker_pages;
pub(crate) mod sweep;
