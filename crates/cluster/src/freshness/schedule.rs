//! When to read the roster, and what its replies say of the way to the bucket.
//!
//! A process reads it five times a second, and more often while requests wait for a read as their proof.
//! Reads overlap, so one slow reply costs nothing.
//!
//! The slower the store, the further apart the reads. Requests that wait for a slow store would otherwise
//! hurry so many reads that it stayed slow.

use std::time::Duration;

use freshet_host::Instant;

/// Between the reads that nobody waits for, by which a process follows membership.
const PERIOD: Duration = Duration::from_millis(200);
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
/// We are cut off once this long has passed with no reply.
const CUT_OFF_AFTER: Duration = Duration::from_millis(800);
/// While other bytes arrive from the bucket, the link is full and not cut, and replies get this much longer.
const FULL_LINK_ALLOWANCE: Duration = Duration::from_secs(8);

/// How well this process reaches the bucket.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reach {
    /// For how long there has been no reply, once that is too long.
    pub(crate) cut_off_for: Option<Duration>,
    /// When the latest read to be answered was sent.
    pub(crate) answered: Instant,
}

pub(crate) struct Schedule {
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
    /// Someone has asked for one early read.
    pub(crate) wanted: bool,
    /// Callers waiting for a proof.
    pub(crate) waiting: usize,
}

impl Schedule {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            members: 0,
            last_sent: now,
            lacks_read: false,
            last_sent_with_floor: None,
            silent_since: now,
            receiving_at: now,
            answered: Instant::default(),
            delay: Duration::ZERO,
            wanted: false,
            waiting: 0,
        }
    }

    pub(crate) fn next_read(&self) -> Instant {
        let silence = self.last_sent - self.silent_since;
        let spacing = if silence > CUT_OFF_AFTER {
            PERIOD // Hurrying would only pile up connections.
        } else if self.wanted {
            MIN_SPACING
        } else if self.lacks_read {
            self.spacing(SPACING_PER_MEMBER)
        } else if self.waiting > 0 {
            self.spacing(REPEAT_SPACING_PER_MEMBER)
        } else if silence > PERIOD * 2 {
            PERIOD / 4 // Reads are failing, and roll calls need a recent one.
        } else {
            PERIOD
        };
        // An idle process hears nothing for a period, however quick the store is.
        let delay = self.delay.max(silence.saturating_sub(PERIOD)).min(DELAY_SCALE);
        let bearable = delay.mul_f64(delay.div_duration_f64(DELAY_SCALE));
        self.last_sent + spacing.max(bearable.min(PERIOD))
    }

    pub(super) fn on_members(&mut self, members: usize) {
        self.members = members as u32;
    }

    fn spacing(&self, per_member: Duration) -> Duration {
        (per_member * self.members).clamp(MIN_SPACING, PERIOD)
    }

    /// Asks for one read whose proof covers `asked`.
    pub(crate) fn want_proof_at(&mut self, asked: Instant) {
        let is_sent = self.last_sent_with_floor.is_some_and(|sent| asked < sent);
        self.lacks_read |= !is_sent;
    }

    /// A read is being sent. Says whether the roster's floor must be read beside it.
    pub(crate) fn on_send(&mut self, has_sponsors: bool, now: Instant) -> bool {
        let is_due =
            has_sponsors && self.last_sent_with_floor.is_none_or(|it| now >= it + FLOOR_PERIOD);
        let needs_floor = self.lacks_read || self.waiting > 0 || is_due;
        self.last_sent = now;
        self.last_sent_with_floor = needs_floor.then_some(now).or(self.last_sent_with_floor);
        (self.wanted, self.lacks_read) = (false, false);
        needs_floor
    }

    /// A read sent at `sent` brought a sound roster.
    pub(crate) fn on_reply(&mut self, sent: Instant, now: Instant) {
        self.silent_since = now;
        if sent >= self.answered {
            (self.answered, self.delay) = (sent, now - sent);
        }
    }

    /// Whether a read that was `sent`, and is answered `now`, is so long after the last one to be answered
    /// that a successor could have come, and acknowledged a write, in between. The replies count too,
    /// since a network may hold reads that were sent on time, and then deliver them all.
    pub(crate) fn follows_gap(&self, sent: Instant, now: Instant) -> bool {
        sent > self.answered + CUT_OFF_AFTER || now > self.silent_since + CUT_OFF_AFTER
    }

    pub(crate) fn on_receiving(&mut self, now: Instant) {
        self.receiving_at = now;
    }

    /// Time for which we did not run says nothing of the bucket.
    pub(crate) fn on_stall(&mut self, stall: Duration, now: Instant) {
        self.silent_since = now.min(self.silent_since + stall);
    }

    /// Whether replies come as they should.
    pub(super) fn is_answered(&self, now: Instant) -> bool {
        now - self.silent_since <= CUT_OFF_AFTER
    }

    /// Whether replies are overdue, and none has come for `time`. Other bytes are no excuse, since they
    /// prove nothing to a request that waits.
    pub(crate) fn is_silent_for(&self, time: Duration, now: Instant) -> bool {
        now - self.silent_since > time.max(CUT_OFF_AFTER)
    }

    pub(crate) fn reach(&self, extra_timeout: Duration, now: Instant) -> Reach {
        let latest = self.silent_since + FULL_LINK_ALLOWANCE;
        let silence = now - self.receiving_at.clamp(self.silent_since, latest);
        let cut_off_for = (silence > CUT_OFF_AFTER + extra_timeout).then_some(silence);
        Reach { cut_off_for, answered: self.answered }
    }
}
