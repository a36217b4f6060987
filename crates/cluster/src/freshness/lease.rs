//! When to read the roster, and for how long such a read proves that a node has not been replaced.
//!
//! By default the *lease* is zero: a request needs a read that was sent after it came, or a roll call.
//! A node that trusts its clock to keep running reads the roster five times in each lease, and answers for
//! one lease after each read that shows it. A successor waits for longer, so the two never answer at once.
//!
//! A proof counts from when its read was *sent*. Counted from the reply, it could be renewed by a
//! reply that was delayed until after the eviction. Reads overlap, so one slow reply costs nothing.
//!
//! The slower the store, the further apart the reads. Requests that wait for a slow store would otherwise
//! hurry so many reads that it stayed slow.

use std::time::Duration;

use freshet_host::Instant;

const READS_PER_LEASE: u32 = 5;
const MAX_PERIOD: Duration = Duration::from_secs(1);
/// Under lease 0 an idle process reads only to follow membership.
const IDLE_PERIOD: Duration = Duration::from_millis(200);
/// Roll calls need no clearance, but their sponsors rely on the roster's floor, whose loss must be noticed.
const FLOOR_PERIOD: Duration = Duration::from_millis(600);
/// Between reads that someone waits for. With the bucket's time limit it bounds those in flight.
const MIN_SPACING: Duration = Duration::from_millis(10);
/// A store serves only a few thousand reads of one key a second. With this much between one process's
/// reads for each member, all of them together make 2,000 at most.
const SPACING_PER_MEMBER: Duration = Duration::from_micros(500);
/// A read that someone still waits for is repeated, since the quickest of several comes much sooner.
/// Likewise, a cluster makes 500 of those a second at most.
const REPEAT_SPACING_PER_MEMBER: Duration = Duration::from_millis(2);
/// Reads are at least the square of their delay apart, divided by this: 10 ms if they take 200, and a
/// whole period if they take a second. So the longer a store's queue, the fewer of them are in it.
const DELAY_SCALE: Duration = Duration::from_secs(4);
/// We are cut off once this many periods, and at least `MIN_CUT_OFF`, have passed with no reply.
const CUT_OFF_PERIODS: u32 = 4;
const MIN_CUT_OFF: Duration = Duration::from_millis(800);
/// While other bytes arrive from the bucket, the link is full and not cut, and replies get this much longer.
const FULL_LINK_ALLOWANCE: Duration = Duration::from_secs(8);

/// How well this process reaches the bucket.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reach {
    /// For how long there has been no reply, once that is too long.
    pub(crate) cut_off_for: Option<Duration>,
    /// When the latest read to be answered was sent.
    pub(crate) answered: Instant,
    /// When replies last resumed after we were cut off.
    pub(crate) recovered: Option<Instant>,
}

pub(crate) struct Lease {
    trusted: Duration,
    period: Duration,
    members: u32,
    last_sent: Instant,
    last_sent_with_floor: Option<Instant>,
    /// Whether a proof is wanted that no read so far can give.
    lacks_read: bool,
    silent_since: Instant,
    /// When other bytes were last seen to arrive.
    receiving_at: Instant,
    answered: Instant,
    /// How long the latest read to be answered took.
    delay: Duration,
    recovered: Option<Instant>,
    /// Someone has asked for one early read.
    pub(crate) wanted: bool,
    /// Callers waiting for a proof.
    pub(crate) waiting: usize,
}

impl Lease {
    /// Successors wait out the roster's lease, which any roster that shows us has raised to `trusted`.
    pub(crate) fn new(trusted: Duration, now: Instant) -> Self {
        let period = match trusted {
            Duration::ZERO => IDLE_PERIOD,
            _ => (trusted / READS_PER_LEASE).clamp(MIN_SPACING, MAX_PERIOD),
        };
        Self {
            trusted,
            period,
            members: 0,
            last_sent: now,
            lacks_read: false,
            last_sent_with_floor: None,
            silent_since: now,
            receiving_at: now,
            answered: Instant::default(),
            delay: Duration::ZERO,
            recovered: None,
            wanted: false,
            waiting: 0,
        }
    }

    pub(crate) fn next_read(&self) -> Instant {
        let silence = self.last_sent - self.silent_since;
        let spacing = if silence > self.cut_off_after() {
            self.period // Hurrying would only pile up connections.
        } else if self.wanted {
            MIN_SPACING
        } else if self.lacks_read {
            self.spacing(SPACING_PER_MEMBER)
        } else if self.waiting > 0 {
            self.spacing(REPEAT_SPACING_PER_MEMBER)
        } else if silence > self.period * 2 {
            MIN_SPACING.max(self.period / 4) // Reads are failing: try to save the lease.
        } else {
            self.period
        };
        // An idle process hears nothing for a period, however quick the store is.
        let delay = self.delay.max(silence.saturating_sub(self.period)).min(DELAY_SCALE);
        let bearable = delay.mul_f64(delay.div_duration_f64(DELAY_SCALE));
        self.last_sent + spacing.max(bearable.min(self.period))
    }

    pub(super) fn on_members(&mut self, members: usize) {
        self.members = members as u32;
    }

    fn spacing(&self, per_member: Duration) -> Duration {
        (per_member * self.members).clamp(MIN_SPACING, self.period)
    }

    /// Asks for one read whose proof covers `asked`.
    pub(crate) fn want_proof_at(&mut self, asked: Instant) {
        let is_sent = self.last_sent_with_floor.is_some_and(|sent| self.covers(sent, asked));
        self.lacks_read |= !is_sent;
    }

    /// A read is being sent. Says whether the roster's floor must be read beside it.
    pub(crate) fn on_send(&mut self, has_lapsed: bool, has_sponsors: bool, now: Instant) -> bool {
        let is_due =
            has_sponsors && self.last_sent_with_floor.is_none_or(|it| now >= it + FLOOR_PERIOD);
        let needs_floor = self.lacks_read || self.waiting > 0 || has_lapsed || is_due;
        self.last_sent = now;
        self.last_sent_with_floor = needs_floor.then_some(now).or(self.last_sent_with_floor);
        (self.wanted, self.lacks_read) = (false, false);
        needs_floor
    }

    /// A read sent at `sent` brought a sound roster.
    pub(crate) fn on_reply(&mut self, sent: Instant, now: Instant) {
        if now - self.silent_since > self.cut_off_after() {
            self.recovered = Some(now);
        }
        self.silent_since = now;
        if sent >= self.answered {
            (self.answered, self.delay) = (sent, now - sent);
        }
    }

    /// Whether a read that was `sent`, and is answered `now`, is so long after the last one to be answered
    /// that a successor could have come, and acknowledged a write, in between. The replies count too,
    /// since a network may hold reads that were sent on time, and then deliver them all.
    pub(crate) fn follows_gap(&self, sent: Instant, now: Instant) -> bool {
        let longest = self.cut_off_after().max(self.trusted);
        sent > self.answered + longest || now > self.silent_since + longest
    }

    pub(crate) fn on_receiving(&mut self, now: Instant) {
        self.receiving_at = now;
    }

    /// Time for which we did not run says nothing of the bucket. The lease runs out regardless.
    pub(crate) fn on_stall(&mut self, stall: Duration, now: Instant) {
        self.silent_since = now.min(self.silent_since + stall);
    }

    /// Whether a read that was `sent` then proves anything for the time `asked`. It must be strictly
    /// before the lease's end, so that under lease 0 a clock that stands still proves nothing.
    pub(super) fn covers(&self, sent: Instant, asked: Instant) -> bool {
        asked < sent + self.trusted
    }

    /// Whether a query would be answered without unusual delay, if the last proof was `sent` then.
    pub(super) fn is_current(&self, sent: Instant, now: Instant) -> bool {
        let is_renewed_ahead = self.trusted >= MIN_CUT_OFF;
        now < sent + self.trusted
            || !is_renewed_ahead && now - self.silent_since <= self.cut_off_after()
    }

    /// Whether replies are overdue, and none has come for `time`. Other bytes are no excuse, since they
    /// prove nothing to a request that waits.
    pub(crate) fn is_silent_for(&self, time: Duration, now: Instant) -> bool {
        now - self.silent_since > time.max(self.cut_off_after())
    }

    pub(crate) fn reach(&self, extra_timeout: Duration, now: Instant) -> Reach {
        let latest = self.silent_since + FULL_LINK_ALLOWANCE;
        let silence = now - self.receiving_at.clamp(self.silent_since, latest);
        let cut_off_for = (silence > self.cut_off_after() + extra_timeout).then_some(silence);
        Reach { cut_off_for, answered: self.answered, recovered: self.recovered }
    }

    fn cut_off_after(&self) -> Duration {
        MIN_CUT_OFF.max(self.period * CUT_OFF_PERIODS)
    }
}
