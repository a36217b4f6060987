//! A first-come queue that knows when it is overloaded, and how short to keep itself then.
//!
//! A long queue is not yet an overload. It may be a burst, such as the queries held during a
//! takeover, or come from a few clients that each wait for an answer and so slow down by themselves.
//! Only one that *stays* long is. From then on, length adds nothing but latency.
//!
//! Without sponsors all queries come in bursts, since one read of the roster releases many. Each burst
//! would then pass for the last overload going on. So there a queue that has been short lately refuses nothing.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_host::Instant;

/// A queue is long if its first item has waited for longer than this,
pub(super) const LONG_WAIT: Duration = Duration::from_millis(200);
/// or if it has more items than any one client has connections.
pub(super) const LONG_QUEUE: usize = 512;
/// It is overloaded once it has been long for this time, and until it has refused nothing for as long.
pub(super) const OVERLOADED_AFTER: Duration = Duration::from_secs(1);
/// An overloaded queue takes only what it can serve in this time.
pub(super) const OVERLOADED_WAIT: Duration = Duration::from_millis(20);
/// Beside one that is overloaded, a queue is too as soon as it holds more than it can serve in this time.
const HURRIED_WAIT: Duration = Duration::from_millis(60);
/// For each item served, a queue's pace falls by one part in this many at most.
const PACE_FADES_IN: u32 = 8;

/// Longer than the time between two proofs, so that a thread which has room catches up within it.
pub(super) const LONGEST_BURST: Duration = Duration::from_millis(200);

/// What a queue cannot see for itself.
#[derive(Clone, Copy, Default)]
pub(super) struct Outlook {
    /// The threads are known to be overloaded, so a long queue has no hope of draining.
    pub is_hurried: bool,
    /// A queue may hold too much for this long, only because of how its items come.
    pub longest_burst: Duration,
}

pub(super) struct Fifo<T> {
    waiting: VecDeque<Waiting<T>>,
    /// How long the last item served had waited, for each place in front of it and its own. It falls only
    /// gradually, since one lucky turn would otherwise let in a crowd that is then shed.
    pace: Duration,
    /// When it last held no more than an overloaded queue may.
    last_short: Instant,
    long_since: Option<Instant>,
    overloaded_until: Instant,
}

struct Waiting<T> {
    item: T,
    since: Instant,
    place: u32,
}

impl<T> Default for Fifo<T> {
    fn default() -> Self {
        let (pace, last_short, overloaded_until) = Default::default();
        Self { waiting: VecDeque::new(), pace, last_short, long_since: None, overloaded_until }
    }
}

impl<T> Fifo<T> {
    pub(super) fn join(&mut self, item: T, now: Instant) {
        if self.is_empty() {
            self.last_short = now;
        }
        let place = self.waiting.len() as u32 + 1;
        self.waiting.push_back(Waiting { item, since: now, place });
    }

    pub(super) fn serve(&mut self, now: Instant) -> Option<T> {
        let Waiting { item, since, place } = self.waiting.pop_front()?;
        self.pace = ((now - since) / place).max(self.pace - self.pace / PACE_FADES_IN);
        if !self.is_long(now) {
            self.long_since = None;
        }
        if self.is_short(now) {
            self.last_short = now;
        }
        Some(item)
    }

    /// Forgets all that an empty queue has learned.
    pub(super) fn reset(&mut self) {
        *self = Self { waiting: std::mem::take(&mut self.waiting), ..Self::default() };
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &T> {
        self.waiting.iter().map(|waiting| &waiting.item)
    }

    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until
    }

    /// Whether a newcomer should be refused.
    pub(super) fn is_full(&mut self, outlook: Outlook, now: Instant) -> bool {
        let holds_too_much = if self.is_overloaded(now) {
            !self.is_short(now)
        } else if outlook.is_hurried {
            // A queue that has served nothing yet has no pace to go by.
            !self.is_served_within(HURRIED_WAIT, now) || self.has_waited(HURRIED_WAIT, now)
        } else {
            self.is_long(now) && now - *self.long_since.get_or_insert(now) >= OVERLOADED_AFTER
        };
        let is_full = holds_too_much && now - self.last_short >= outlook.longest_burst;
        if is_full {
            self.overloaded_until = now + OVERLOADED_AFTER;
        }
        is_full
    }

    /// Takes out of an overloaded queue what it gathered before it counted as overloaded. Served at a fair
    /// share, that could take many seconds. The first item always stays.
    pub(super) fn shed(&mut self, now: Instant) -> Vec<T> {
        if !self.is_overloaded(now) || !self.is_long(now) {
            return Vec::new();
        }
        self.waiting.drain(1..).map(|waiting| waiting.item).collect()
    }

    fn is_short(&self, now: Instant) -> bool {
        self.is_served_within(OVERLOADED_WAIT, now)
    }

    fn is_served_within(&self, time: Duration, now: Instant) -> bool {
        !self.is_long(now) && self.pace * self.waiting.len() as u32 <= time
    }

    fn is_long(&self, now: Instant) -> bool {
        self.waiting.len() > LONG_QUEUE || self.has_waited(LONG_WAIT, now)
    }

    fn has_waited(&self, time: Duration, now: Instant) -> bool {
        self.waiting.front().is_some_and(|first| now - first.since > time)
    }
}
