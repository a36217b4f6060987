//! Bounds the memory of the messages that are still arriving from peers.
//!
//! A message is charged to a key only once it is whole. Each sender keeps within its own memory, but
//! many may send to one node at once. So one that would pass the limit is discarded as it arrives, and
//! refused at its end. To stop reading instead would hold up the link's other messages, and its pings.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_cluster::NoRoom;
use freshet_governor::Refusal;

/// Messages of up to this size may pass the limit by half, so that large ones do not shut them out.
const SMALL_BYTES: u64 = 1 << 20;

/// Like memory itself, these are shared by all of the process's links.
static LIMIT_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);
static HELD_BYTES: AtomicU64 = AtomicU64::new(0);

/// Sets how much this process may hold of messages from its peers that are not whole yet.
pub fn limit_arriving_messages(bytes: u64) {
    LIMIT_BYTES.store(bytes, Relaxed);
}

/// What has come of one message.
#[derive(Default)]
pub(crate) struct Arriving {
    bytes: Vec<u8>,
    held_bytes: u64,
    /// It goes on counting once the message is refused.
    size_bytes: u64,
    is_refused: bool,
}

impl Arriving {
    /// Adds a frame that is not the last.
    pub(crate) fn push(&mut self, frame: &[u8]) {
        let (more, limit_bytes) = (frame.len() as u64, LIMIT_BYTES.load(Relaxed));
        self.size_bytes += more;
        if self.is_refused {
            return;
        }
        self.held_bytes += more;
        let spare_bytes = if self.size_bytes <= SMALL_BYTES { limit_bytes / 2 } else { 0 };
        if HELD_BYTES.fetch_add(more, Relaxed) + more <= limit_bytes.saturating_add(spare_bytes) {
            return self.bytes.extend_from_slice(frame);
        }
        metrics::counter!("freshet_peer_refused_messages_total").increment(1);
        HELD_BYTES.fetch_sub(std::mem::take(&mut self.held_bytes), Relaxed);
        (self.bytes, self.is_refused) = (Vec::new(), true);
    }

    /// The whole message, or why it was discarded.
    pub(crate) fn finish(mut self, last_frame: &[u8]) -> Result<Vec<u8>, NoRoom> {
        let limit_bytes = LIMIT_BYTES.load(Relaxed);
        if self.is_refused {
            let is_too_large = self.size_bytes > limit_bytes;
            return Err(if is_too_large { NoRoom::Ever { limit_bytes } } else { NoRoom::Now });
        }
        self.bytes.extend_from_slice(last_frame);
        Ok(std::mem::take(&mut self.bytes))
    }
}

impl Drop for Arriving {
    fn drop(&mut self) {
        if self.held_bytes > 0 {
            HELD_BYTES.fetch_sub(self.held_bytes, Relaxed);
        }
    }
}

/// What a client is told whose request or reply was discarded.
pub(crate) fn refusal_for(no_room: NoRoom) -> Refusal {
    match no_room {
        NoRoom::Now => Refusal::NotNow,
        NoRoom::Ever { limit_bytes } => Refusal::Never { limit_bytes },
    }
}
