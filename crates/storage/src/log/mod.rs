//! The log: numbered entries, each put-if-absent, each holding whole batches.
//!
//! An epoch's log is its slots from zero up to the first seal. Entries beyond a seal do not count.
//!
//! Once its head [says so](crate::head::mirroring), each slot has two keys, which get the same bytes side by
//! side. An entry under either counts, and an epoch ends where both are sealed.

mod compression;
mod entry;
mod halves;
mod listed;
mod onward;
mod outline;
mod replay;
mod room;
mod slot;
mod walk;

pub(crate) use entry::may_be_of_other_claim;
pub use entry::{Entry, NameHash, Record, SEAL_BYTES};
pub use listed::ListedSlot;
pub use onward::{MAX_PEEKED_ENTRIES, Onward, Peeked, peek_onward, read_onward};
pub use outline::put_outline;
pub use replay::{LOOKAHEAD_SLOTS, Logged, Replay, ends_too_soon};
pub use room::{Room, short_of_memory};
pub(crate) use slot::{CONCURRENT_ENTRY_READS, Reading, Slots};
pub use slot::{
    Lineage, Loss, Measured, find_loss, has_any_key, holds_entry, is_filled, lost_entry,
    read_entries, read_entry_within, read_record, read_record_within, restore_entry, restore_key,
    seal,
};
pub use walk::{Ends, Holding, Visitor, walk};
