//! How members reach one another, and what each knows of the others.
//!
//! Every call and every ping reports to one [`table`], which also says which pings are due. The failure
//! [`detector`], the [`self_check`] and the choice of a [`link`] or a detour all go by that table.
//! All of this is synchronous and is told the time. `process::calls` and `process::pings` do the sending.

pub(crate) mod clocks;
pub(crate) mod detector;
pub(crate) mod effort;
pub(crate) mod link;
pub(crate) mod pause;
pub(crate) mod self_check;
pub(crate) mod stall;
pub(crate) mod table;
pub(crate) mod transport;
pub(crate) mod wire;
mod witnessed;
