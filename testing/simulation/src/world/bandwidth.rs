//! The links to the bucket: each process's own, and the store's, which all processes share.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

use super::{Place, World, ms};

/// Transfers take turns in pieces of this size, so a small one does not wait for a large one's end.
const PIECE_BYTES: usize = 64 << 10;

/// Until when each link is busy.
#[derive(Default)]
pub(super) struct Links(Mutex<BTreeMap<Place, Duration>>);

impl World {
    /// Moves `bytes` between the bucket and the process at `address`, telling `moved` of each piece.
    pub(super) async fn transfer(&self, address: usize, mut bytes: usize, moved: impl Fn(usize)) {
        let limits = self.storage.bandwidths();
        let links = [Place::Process(address), Place::Bucket];
        while bytes > 0 && limits != [None; 2] {
            let (piece, now) = (bytes.min(PIECE_BYTES), self.now());
            bytes -= piece;
            let mut ends = now;
            for (link, limit) in links.into_iter().zip(limits) {
                let Some(bytes_per_second) = limit else { continue };
                let time = Duration::from_secs_f64(piece as f64 / bytes_per_second as f64);
                let mut links = self.links.0.lock();
                let busy_until = links.entry(link).or_default();
                *busy_until = now.max(*busy_until) + time;
                ends = ends.max(*busy_until);
            }
            // Timers count whole milliseconds. Shorter times add up in the link's queue.
            if ends - now >= ms(1) {
                metrics::counter!("waits for bandwidth").increment(1);
                sleep(ends - now).await;
            }
            moved(piece);
        }
    }
}
