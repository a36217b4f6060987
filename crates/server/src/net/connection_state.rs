//! What is known of one connection, and when it has stayed too long.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use freshet_host::Instant;
use freshet_model::Error;
use parking_lot::Mutex;

use super::body::{GRACE, SLOWEST_BYTES_PER_SECOND};
use super::threads::{Lookout, take_turns_as};
use crate::keys::quotas::CountedConnection;
use crate::keys::{Grant, KeyId};
use crate::sender::Sender;

/// The time from one reply to the end of the next request's headers. It is longer than load
/// balancers keep a connection, so that they never reuse one that is being closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The same, until a request has shown a good key.
pub(super) const STRANGER_TIMEOUT: Duration = Duration::from_secs(20);

/// Which connections are to close.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Sweep {
    /// These finish the request in hand first.
    pub(super) opened_before: Instant,
    pub(super) idle_before: Instant,
    /// This spares idle connections that have shown a key.
    pub(super) keyless_before: Instant,
}

impl Sweep {
    pub(super) fn closes_stranger_from(self, since: Instant) -> bool {
        since < self.idle_before.max(self.keyless_before)
    }
}

pub(super) struct Connection {
    /// The earliest that the client can have connected.
    pub(super) opened: Instant,
    pub(super) sender: Sender,
    /// It is to take no request after the one in hand.
    pub(super) is_ending: AtomicBool,
    lookout: Lookout,
    state: Mutex<State>,
}

struct State {
    /// `None` while a request is being answered.
    lull: Option<Lull>,
    /// When it was accepted or last answered. A client sends its next request after that.
    ready_since: Instant,
    /// `None` once a request has shown a good key.
    stranger_since: Option<Instant>,
    /// Against the key of its last request, and among the port's connections that have shown one.
    counted: Option<(CountedConnection, Arc<()>)>,
    /// The key of its last request, while it is counted.
    key: Option<KeyId>,
    is_over_limit: bool,
}

/// The time between two requests, in which the reply to the first goes out.
struct Lull {
    began: Instant,
    written_before: u64,
    /// When the reply was last seen to move, and how many bytes had been written by then.
    moved: (Instant, u64),
    was_writing: bool,
}

impl Lull {
    fn new(began: Instant, written_before: u64) -> Self {
        Self { began, written_before, moved: (began, written_before), was_writing: false }
    }

    /// Since when a client with a key has kept the connection for nothing. A reply that is still going
    /// out earns time as a body does, so that a slow reader gets all of it, and cannot hold its memory for ever.
    fn idle_since(&mut self, now: Instant, written_bytes: u64, is_writing: bool) -> Instant {
        let was_writing = std::mem::replace(&mut self.was_writing, is_writing);
        if written_bytes > self.moved.1 && (is_writing || was_writing) {
            self.moved = (now, written_bytes);
        }
        if !is_writing {
            return self.moved.0;
        }
        let earned = (written_bytes - self.written_before) / SLOWEST_BYTES_PER_SECOND;
        (self.began + Duration::from_secs(earned)).min(self.moved.0) + GRACE
    }
}

impl Connection {
    pub(super) fn new(opened: Instant, lookout: Lookout, sender: Sender, now: Instant) -> Self {
        let state = State {
            lull: Some(Lull::new(now, 0)),
            ready_since: now,
            stranger_since: Some(now),
            counted: None,
            key: None,
            is_over_limit: false,
        };
        Self {
            opened,
            sender,
            is_ending: AtomicBool::new(false),
            lookout,
            state: Mutex::new(state),
        }
    }

    /// Makes the next read ask the kernel.
    pub(super) fn recheck(&self) {
        self.lookout.recheck();
    }

    /// `None` while a request is being answered.
    pub(super) fn set_idle_since(&self, time: Option<Instant>) {
        let mut state = self.state.lock();
        state.lull = time.map(|time| Lull::new(time, self.lookout.written_bytes()));
        state.ready_since = time.unwrap_or(state.ready_since);
    }

    /// The earliest that the request in hand can have begun.
    pub(super) fn ready_since(&self) -> Instant {
        self.state.lock().ready_since
    }

    /// Notes that a request has shown a key of `tenant`. If it is the first to, `count` may refuse.
    pub(super) fn trust(
        &self,
        &Grant { tenant, id, .. }: &Grant,
        count: impl FnOnce() -> Result<CountedConnection, Error>,
        trusted: &Arc<()>,
    ) -> Result<(), Error> {
        let mut state = self.state.lock();
        if state.counted.as_ref().is_none_or(|(counted, _)| counted.tenant != tenant) {
            take_turns_as(tenant);
            let counted = count();
            state.is_over_limit = counted.is_err();
            state.counted = Some((counted?, trusted.clone()));
            state.stranger_since = None;
        }
        state.key = id;
        Ok(())
    }

    /// Makes it a stranger again once its key is no longer in force, which frees its tenant's place.
    pub(super) fn review_trust(&self, now: Instant, is_in_force: impl FnOnce(KeyId) -> bool) {
        let mut state = self.state.lock();
        if state.key.take_if(|key| !is_in_force(*key)).is_some() {
            (state.counted, state.stranger_since) = (None, Some(now));
        }
    }

    /// Whether it takes one of a tenant's places.
    pub(super) fn is_counted(&self) -> bool {
        self.state.lock().counted.is_some()
    }

    /// Whether its key has no place for it, so that it should be closed.
    pub(super) fn is_over_limit(&self) -> bool {
        self.state.lock().is_over_limit
    }

    pub(super) fn has_overstayed(&self, now: Instant, sweep: Sweep) -> bool {
        let State { lull: Some(lull), stranger_since, .. } = &mut *self.state.lock() else {
            return false;
        };
        // Requests that need no key must not keep a place in a full port, or anyone could fill it.
        if let Some(stranger_since) = *stranger_since {
            return now - lull.began > STRANGER_TIMEOUT
                || sweep.closes_stranger_from(stranger_since);
        }
        let idle_since =
            lull.idle_since(now, self.lookout.written_bytes(), self.lookout.is_writing());
        idle_since + IDLE_TIMEOUT < now || idle_since < sweep.idle_before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second in which a connection is closed whose reply of `total` bytes is read at `pace`.
    fn closed_at(total: u64, pace: impl Fn(u64) -> u64) -> u64 {
        let at = |second| Instant::after_boot(Duration::from_secs(second));
        let mut lull = Lull::new(at(0), 1000);
        let is_closed = |second: &u64| {
            let (now, read) = (at(*second), pace(*second).min(total));
            lull.idle_since(now, 1000 + read, read < total) + IDLE_TIMEOUT < now
        };
        (1..).find(is_closed).unwrap()
    }

    #[test]
    fn a_reply_may_take_as_long_as_it_keeps_its_pace() {
        assert_eq!(closed_at(100, |_| 100), 121, "at once");
        assert_eq!(closed_at(40_000_000, |second| second * 200_000), 200 + 121, "slowly");
        assert_eq!(closed_at(40_000_000, |second| second * 100), 136, "a trickle");
        assert_eq!(closed_at(40_000_000, |_| 39_000_000), 137, "a stall");
    }
}
