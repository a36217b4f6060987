//! Each process's link to the bucket, which all of its transfers share.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

use super::{World, ms};

/// Transfers take turns in pieces of this size, so a small one does not wait for a large one's end.
const PIECE_BYTES: usize = 64 << 10;

/// By address, until when the link is busy.
#[derive(Default)]
pub(super) struct Links(Mutex<BTreeMap<usize, Duration>>);

impl World {
    /// Moves `bytes` over the link of the process at `address`.
    pub(super) async fn transfer(&self, address: usize, mut bytes: usize, bytes_per_second: u64) {
        while bytes > 0 {
            let (piece, now) = (bytes.min(PIECE_BYTES), self.now());
            bytes -= piece;
            let time = Duration::from_secs_f64(piece as f64 / bytes_per_second as f64);
            let ends = {
                let mut links = self.links.0.lock();
                let busy_until = links.entry(address).or_default();
                *busy_until = now.max(*busy_until) + time;
                *busy_until
            };
            // Timers count whole milliseconds. Shorter times add up in the link's queue.
            if ends - now >= ms(1) {
                metrics::counter!("waits for bandwidth").increment(1);
                sleep(ends - now).await;
            }
        }
    }
}
