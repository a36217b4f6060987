//! Copies on disk of namespaces that another node serves, in case this one has to take them over.
//!
//! A standby copy is insurance, so it gets only what is spare: [room](crate::plan) that no namespace
//! in use here wants, no memory, and a small part of the link to the bucket. In all else it is an
//! ordinary cached namespace that is not open, and its dead segments leave in the same way.
//!
//! A spread namespace has such copies of [single segments](crate::Whereabouts::OnStandby), beside those that are searched here.

use std::time::Duration;

use freshet_host::Instant;
use parking_lot::Mutex;

use crate::plan::{Heat, Level};

/// A standby copy that its owner has not asked for again in this time becomes an idle namespace.
pub const STANDBY_KEPT_FOR: Duration = Duration::from_secs(180);

/// Downloads are paced to fill an empty disk in this time. Each gigabyte costs about a second of CPU.
const FILLING_SECONDS: u64 = 2 * 3600;
const MIN_BYTES_PER_SECOND: u64 = 32 << 20;

/// What a namespace's owner has asked this node to keep.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Standby {
    pub level: Level,
    /// The namespace's heat on its owner.
    pub heat: Heat,
    pub until: Instant,
}

/// Spaces out the pieces that all standby copies download.
#[derive(Default)]
pub(crate) struct Pace {
    next_turn: Mutex<Instant>,
}

impl Pace {
    /// Takes the turn for a piece of `bytes`, or says when to ask again.
    pub(crate) fn take(&self, bytes: u64, disk_bytes: u64, now: Instant) -> Result<(), Instant> {
        let mut next_turn = self.next_turn.lock();
        if now < *next_turn {
            return Err(*next_turn);
        }
        let bytes_per_second = (disk_bytes / FILLING_SECONDS).max(MIN_BYTES_PER_SECOND);
        *next_turn = now + Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64);
        Ok(())
    }
}
