//! Bounds the logs that a node replays at once.
//!
//! Each holds connections and buffers that nobody is charged for. If memory runs short, claims give way, and each
//! leaves one more epoch for its next attempt to read. Without a bound, a burst of them would never end.

use tokio::sync::{Semaphore, SemaphorePermit};

/// A node has one turn for so much of its memory for backlogs.
const BYTES_PER_TURN: u64 = 1 << 20;
const MIN_TURNS: u64 = 32;
const MAX_TURNS: u64 = 4096;
/// So that one slow replay holds up no other.
const LARGEST_ONE_IN: u32 = 4;

/// One node's turns, which are given in the order of arrival.
pub struct LoadTurns {
    free: Semaphore,
    all: u32,
}

impl LoadTurns {
    pub(crate) fn within(backlog_memory_bytes: u64) -> Self {
        let all = (backlog_memory_bytes / BYTES_PER_TURN).clamp(MIN_TURNS, MAX_TURNS) as u32;
        Self { free: Semaphore::new(all as usize), all }
    }

    /// Waits for a turn for each of the `epochs` that are to be read.
    pub async fn take(&self, epochs: u32) -> Option<SemaphorePermit<'_>> {
        self.free.acquire_many(epochs.min(self.all / LARGEST_ONE_IN)).await.ok()
    }
}
