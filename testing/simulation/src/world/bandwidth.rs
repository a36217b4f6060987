//! The links to the bucket: each process's own, and the store's, which all processes share. And the
//! links on which processes reply to their peers, which have no limit unless a scenario gives them one.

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

/// The links to peers that have a limit, by their senders.
#[derive(Default)]
pub(super) struct PeerLinks(Mutex<BTreeMap<usize, PeerLink>>);

#[derive(Default)]
struct PeerLink {
    bytes_per_second: u64,
    busy_until: Duration,
    sent_bytes: usize,
}

impl World {
    /// Limits what the process at `address` sends in reply to all its peers together.
    pub fn limit_link(&self, address: usize, bytes_per_second: u64) {
        self.peer_links.0.lock().entry(address).or_default().bytes_per_second = bytes_per_second;
    }

    /// What it has sent since its link was first limited.
    pub fn bytes_sent(&self, address: usize) -> usize {
        self.peer_links.0.lock().get(&address).map_or(0, |link| link.sent_bytes)
    }

    /// Takes as long as the process at `address` does to send a reply of `bytes`.
    pub(super) async fn send_reply(&self, address: usize, bytes: usize) {
        for start in (0..bytes).step_by(PIECE_BYTES) {
            let (piece, now) = (PIECE_BYTES.min(bytes - start), self.now());
            let ends = {
                let mut links = self.peer_links.0.lock();
                let Some(link) = links.get_mut(&address) else { return };
                let time = Duration::from_secs_f64(piece as f64 / link.bytes_per_second as f64);
                link.sent_bytes += piece;
                link.busy_until = now.max(link.busy_until) + time;
                link.busy_until
            };
            // The last piece or two are still in the link's queue, or timers' rounding would leave it idle.
            if ends - now >= ms(3) {
                sleep(ends - now - ms(2)).await;
            }
        }
    }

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
