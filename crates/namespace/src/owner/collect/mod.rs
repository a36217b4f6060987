//! Collection: deleting what no head can need again. Heads, and the seals that end epochs, are never deleted.
//!
//! An owner knows what it replaced, and deletes that after a grace period without listing anything.
//! While it has such garbage, or a tail to index, or deleted rows to purge, it keeps a *marker* in the
//! bucket. If it dies, the marker leads a sweep to the namespace. So the cost of collection
//! follows the namespaces that were written lately, not all that exist.
//!
//! An owner that releases a namespace with nothing left to do but to purge, or to drop receipts, leaves a
//! *reminder* in its marker's place. That is a marker which a sweep passes over until the work is due.
//!
//! Whatever else can leave an object behind also leaves a marker for the sweep: an indexer before
//! it uploads, a successor for the owner that it replaces, and an owner whose PUT got no answer.

mod collector;
mod history;
mod late_puts;
mod orphans;

pub use collector::{Collector, Output};
