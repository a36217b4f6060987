//! Tells a slow machine from a busy one. No I/O.
//!
//! Work waits on both. But a busy node gets more done than its peers, and a slow one less. So a
//! node is slow if its work waits much longer than a peer's, although that peer does more. If all
//! are slow then none has such a peer, and nothing moves.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A wait is a symptom if it is over these, and this many times a peer's.
const MAX_STALL: Duration = Duration::from_millis(15);
const MAX_SEARCH_DELAY: Duration = Duration::from_millis(10);
const MAX_DISK_WAIT: Duration = Duration::from_millis(50);
const TIMES_A_PEERS: u32 = 3;
/// A process that keeps more of its cores busy than this may be the cause of its own waits.
const MAX_SHARE_OF_CORES: f32 = 1.0 / 3.0;

/// What a node's cores and disk have lately done, and how long work has waited for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Effort {
    /// Its work is the process's processor time, as a share of its threads'.
    pub cores: Resource,
    /// Its work is in reads a second, with writes and large reads counted as several.
    pub disk: Resource,
}

/// One of the two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Resource {
    /// The mean wait.
    pub wait: Duration,
    /// How much it does.
    pub work: f32,
}

impl Resource {
    fn is_slower_than(self, peer: Self, limit: Duration) -> bool {
        is_longer(self.wait, peer.wait, limit) && self.work < peer.work
    }
}

/// Whether a delay of ours is a symptom.
pub(super) fn is_longer(ours: Duration, theirs: Duration, limit: Duration) -> bool {
    ours > limit && ours > theirs.saturating_mul(TIMES_A_PEERS)
}

/// Each side also has the mean time for which its process has lately stalled.
pub(super) fn is_slower(
    (ours, our_stall): (Effort, Duration),
    (theirs, their_stall): (Effort, Duration),
) -> bool {
    let lacks_cores = is_longer(our_stall, their_stall, MAX_STALL)
        || ours.cores.is_slower_than(theirs.cores, MAX_SEARCH_DELAY);
    lacks_cores && ours.cores.work < MAX_SHARE_OF_CORES
        || ours.disk.is_slower_than(theirs.disk, MAX_DISK_WAIT)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Waits are in milliseconds.
    fn node(stall: u64, cores: (u64, f32), disk: (u64, f32)) -> (Effort, Duration) {
        let [cores, disk] =
            [cores, disk].map(|(wait, work)| Resource { wait: Duration::from_millis(wait), work });
        (Effort { cores, disk }, Duration::from_millis(stall))
    }

    #[test]
    fn a_node_is_slow_only_beside_a_peer_that_does_more_with_less_waiting() {
        let (idle, well) = (node(0, (0, 0.0), (0, 0.0)), node(0, (1, 0.6), (1, 9e3)));
        let slow = [
            node(40, (0, 0.1), (1, 9e3)),
            node(0, (30, 0.1), (1, 9e3)),
            node(0, (0, 0.2), (300, 5e2)),
        ];
        let busy = [node(40, (30, 0.9), (1, 9e3)), node(0, (1, 0.6), (300, 5e4))];
        assert_eq!(slow.map(|it| is_slower(it, well)), [true; 3]);
        assert_eq!(slow.map(|it| is_slower(it, idle)), [true, false, false]);
        assert_eq!(busy.map(|it| is_slower(it, well)), [false; 2]);
        let all_slow = node(20, (20, 0.2), (200, 6e2));
        assert_eq!(slow.map(|it| is_slower(it, all_slow)), [false; 3]);
    }
}
