//! Backups of a running cluster, and restoring from them.
//!
//! An [`Archive`] is a bucket or a folder that holds backups. Each backup is one [`Catalog`], which names an
//! *image* of each namespace: its settings, segments and log entries as of one instant. Those objects are
//! immutable and have names that say what they hold, so backups share them, and a listing of the archive is all
//! that a backup needs in order to copy only what is new, or to go on where it was killed.
//!
//! A backup only reads the cluster's bucket. It opens no namespace, needs no node, and delays no purge.
//! One that [follows](Follower) visits only the namespaces that have changed.
//! A restore uploads a namespace's segments, and then makes it appear by one swap of its head.

mod archive;
mod capture;
mod carried;
mod catalog;
mod descent;
mod erase;
mod follow;
mod history;
mod image;
mod inventory;
mod layout;
mod lock;
mod pacing;
mod passes;
mod pieces;
mod placeholder;
mod prune;
mod readers;
mod rekeying;
mod removal;
mod restore;
#[cfg(test)]
mod store_tests;
mod succession;
mod take;
mod transfer;
mod verify;

pub use archive::Archive;
pub use catalog::{Catalog, Extent, Followed, Line, Selection};
pub use erase::{Erased, erase};
pub use follow::{Event, Follower};
pub use prune::Pruned;
pub use rekeying::Rekey;
pub use restore::job::{Job, Request};
pub use restore::{Restored, Restorer};
pub use take::{Options, Taken, take};
pub use transfer::{Progress, Transfers};
pub use verify::{Verified, verify, verify_backup};
