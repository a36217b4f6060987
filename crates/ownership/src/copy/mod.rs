//! Copying a namespace, which two different nodes may own.
//!
//! The source's owner describes one fresh snapshot. The destination's owner *stages* it: it has the
//! objects copied under its own names, while the source's head [keeps](freshet_storage::head::restore_points)
//! them. It then swaps them all in at once. So a copy is of one instant, and nobody sees part of it.
//!
//! Staging may take longer than any client waits, so it goes on when its request has ended. The swap
//! does not: only a request that is still waiting makes it, so a copy that was given up never appears.
//!
//! A snapshot must have every write that was acknowledged before its request was first sent. Only an
//! idempotency key shows that an attempt is a resend, which may use the snapshot of an earlier one.
//! Any other attempt may be a new request. It takes a snapshot of its own, and copies only the
//! segments that are new in it.
//!
//! A copy in the [background] has told its client of its snapshot, so it never takes another.
//!
//! A resend stays with the life of the source that its call began with. If that has been deleted, it gets the restore
//! point that the deletion left, whatever has the name by then. Once that has ended, it finishes the earlier snapshot.

mod attempt;
mod background;
mod source;

pub(crate) use self::attempt::copy;
pub use self::background::Background;
pub(crate) use self::background::in_background;
pub(crate) use self::source::{describe, forget, lend, renew_here};
