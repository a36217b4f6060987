//! Passing large entries on from follower to follower, as the [feed](crate::feed) directs.
//!
//! Only bytes travel this way. They name their slot and have a checksum, and a slot only ever holds one
//! entry. So a relay can be late or absent, which sends its followers to the bucket, but never wrong.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use freshet_host::{Host, Instant};
use freshet_model::Error;
use freshet_storage::errors::unavailable;
use freshet_storage::position::Position;
use tokio::sync::watch;

use crate::feed::{MAX_QUEUED_BYTES, PULL_LIMIT};

/// A follower that asks later than this has had the time to read the bucket.
const KEPT_FOR: Duration = Duration::from_secs(1);

/// The entries that other followers may be sent here for, oldest first.
#[derive(Default)]
pub(super) struct Relay(watch::Sender<VecDeque<Kept>>);

struct Kept {
    position: Position,
    body: Bytes,
    since: Instant,
}

impl Relay {
    /// The newest entry is kept whatever its size.
    pub fn keep(&self, position: Position, body: Bytes, now: Instant) {
        self.0.send_modify(|kept| {
            kept.push_back(Kept { position, body, since: now });
            let mut bytes: usize = kept.iter().map(|it| it.body.len()).sum();
            while kept.len() > 1 && bytes > MAX_QUEUED_BYTES {
                bytes -= kept.pop_front().map_or(0, |oldest| oldest.body.len());
            }
        });
    }

    /// Call it now and then.
    pub fn expire(&self, now: Instant) {
        self.0.send_if_modified(|kept| {
            kept.retain(|it| now - it.since < KEPT_FOR);
            false
        });
    }

    /// Waits for the entry, which may still be on its way here.
    pub fn give(
        &self,
        host: Host,
        position: Position,
    ) -> impl Future<Output = Result<Bytes, Error>> + use<> {
        let (mut kept, mut body) = (self.0.subscribe(), None);
        async move {
            let has_come = |kept: &VecDeque<Kept>| {
                body = kept.iter().find(|it| it.position == position).map(|it| it.body.clone());
                body.is_some()
            };
            let _ = host.timeout(PULL_LIMIT, async { kept.wait_for(has_come).await.is_ok() }).await;
            body.ok_or_else(|| unavailable("the entry has not reached this follower"))
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_storage::position::Epoch;

    use super::*;

    #[test]
    fn what_is_kept_for_others_is_bounded_and_then_dropped() {
        let (relay, now) = (Relay::default(), Instant::default());
        let body = Bytes::from(vec![0; MAX_QUEUED_BYTES / 4]);
        (0..9).for_each(|_| relay.keep(Epoch(0).start(), body.clone(), now));
        relay.expire(now + KEPT_FOR / 2);
        assert_eq!(relay.0.borrow().len(), 4);
        relay.expire(now + KEPT_FOR);
        assert!(relay.0.borrow().is_empty());
    }
}
