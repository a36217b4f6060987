//! Decides whether to suspect a peer, and whether to evict it. It may always be wrong.
//!
//! Members form a ring, and each pings the next two. A peer that is silent, or refuses connections,
//! is declared failed once a witness cannot reach it either, or after a longer wait if no witness
//! answers. A peer that says it is cut off from the bucket is declared failed by those whose own path is [sound](Soundness).
//! Indexers relay no requests, so a node also pings the next node, and no indexer clears one for it.
//! Nor can they serve in a node's place, so an indexer takes a node for failed only if another node agrees.
//! Time during which we were stalled or cut off ourselves counts against nobody.

use std::time::Duration;

use freshet_bucket::Soundness;
use freshet_host::Instant;

use crate::freshness::schedule::Reach;
use crate::peers::stall::AdaptiveTimeout;

pub(crate) const WITNESSES: usize = 3;
const SUSPECT_AFTER: Duration = Duration::from_millis(500);
/// How long a witness waits for the suspect.
pub(crate) const WITNESS_WAIT: Duration = Duration::from_millis(250);
/// Long enough for a side that has witnesses to evict a lone member first.
const ALONE_AFTER: Duration = Duration::from_secs(2);
/// The later to join waits longer, so that a member returning to a split cannot unseat the rest.
const JUNIOR_DELAY: Duration = Duration::from_secs(1);
/// A process that may itself be the trouble waits this much longer, unless a witness agrees.
const AILING_DELAY: Duration = Duration::from_secs(10);
/// A process answers only once it has read the roster that admits it.
const NEWCOMER_GRACE: Duration = Duration::from_secs(2);
/// Unless all other paths are flawless, a peer must stay cut off while ours is sound for this long. It answers queries meanwhile.
const CUT_OFF_PATIENCE: Duration = Duration::from_secs(2);
/// A read of ours sent this long after a peer's trouble began shows that we do not share it.
const OUTAGE_SKEW: Duration = Duration::from_millis(200);
/// A peer is cut off alone only if the bucket has left it waiting for this many of our own round trips.
/// When it turns slow for everybody, the first reply reaches some processes before others.
const SILENT_ROUND_TRIPS: u32 = 3;

/// What we know of ourselves at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Health {
    pub(crate) now: Instant,
    pub(crate) reach: Reach,
    /// See [`freshet_bucket::Bucket::soundness`].
    pub(crate) soundness: Soundness,
    pub(crate) sound_time: Duration,
    /// Added to timeouts, for our own recent stalls.
    pub(crate) extra_timeout: Duration,
    /// Our own network or our path to the bucket looks worse than our peers'.
    pub(crate) is_ailing: bool,
}

/// The detector's part of a peer's row in the [table](super::table).
#[derive(Default)]
pub(super) struct Liveness {
    /// Unless it has answered, it is not suspected before this.
    grace_ends: Instant,
    /// Added to timeouts, for its own slow replies.
    extra_timeout: AdaptiveTimeout,
    /// Our own failure to reach it is not enough to evict it, however long that lasts.
    needs_witness: bool,
    watch: Option<Watch>,
}

/// The evidence against a peer since it last answered.
#[derive(Default)]
pub(super) struct Watch {
    silent_since: Instant,
    pub(super) next_indirect_ping: Instant,
    /// A call to it failed, so it is watched wherever it is in the ring.
    is_doubted: bool,
    has_refused: bool,
    pub(super) is_confirmed: bool,
    cut_off_since: Option<Instant>,
    /// Our [`Health::sound_time`] when we first heard of that.
    cut_off_heard_at: Option<Duration>,
}

impl Watch {
    fn new(now: Instant) -> Self {
        Self { silent_since: now, ..Self::default() }
    }
}

impl Liveness {
    /// For a peer that is new to us, perhaps because we `have_just_joined`.
    pub(super) fn new(needs_witness: bool, have_just_joined: bool, now: Instant) -> Self {
        let delay = if have_just_joined { JUNIOR_DELAY } else { Duration::ZERO };
        Self { grace_ends: now + NEWCOMER_GRACE + delay, needs_witness, ..Self::default() }
    }

    /// Begins or ends the watch. A peer is watched while it `is_neighbour` in the ring, or in doubt.
    pub(super) fn keep_watch(&mut self, is_neighbour: bool, health: Health) -> Option<&mut Watch> {
        let is_doubted = self.watch.as_ref().is_some_and(|watch| watch.is_doubted);
        if !is_neighbour && !is_doubted && !self.is_suspect(health) {
            self.watch = None;
        } else if self.watch.is_none() || health.reach.cut_off_for.is_some() {
            self.watch = Some(Watch::new(health.now));
        }
        let watch = self.watch.as_mut()?;
        let heard_at = watch.cut_off_heard_at.unwrap_or(health.sound_time);
        watch.cut_off_heard_at = watch.cut_off_since.and(Some(heard_at));
        Some(watch)
    }

    /// It answered a ping sent at `sent`, saying whether it is cut off from the bucket.
    pub(super) fn on_pong(&mut self, cut_off_for: Option<Duration>, sent: Instant, now: Instant) {
        self.grace_ends = now;
        self.extra_timeout.note_delay(now - sent, now);
        if let Some(watch) = &mut self.watch {
            let began =
                |silence| Instant::after_boot((now - Instant::default()).saturating_sub(silence));
            let cut_off_heard_at = cut_off_for.and(watch.cut_off_heard_at);
            *watch = Watch {
                cut_off_since: cut_off_for.map(began),
                cut_off_heard_at,
                ..Watch::new(now)
            };
        }
    }

    pub(super) fn on_failure(&mut self, has_refused: bool, now: Instant) {
        let watch = self.watch.get_or_insert(Watch::new(now));
        watch.is_doubted = true;
        watch.has_refused |= has_refused;
    }

    pub(super) fn on_indirect_pong(&mut self, was_reached: bool, asked: Instant, now: Instant) {
        let Some(watch) = &mut self.watch else { return };
        if was_reached {
            // The fault is on the link between us, which evicting either end would not mend.
            *watch = Watch { next_indirect_ping: watch.next_indirect_ping, ..Watch::new(now) };
        } else if asked >= watch.silent_since {
            watch.is_confirmed = true;
        }
    }

    pub(super) fn on_stall(&mut self, stall: Duration, now: Instant) {
        if let Some(watch) = &mut self.watch {
            watch.silent_since = now.min(watch.silent_since + stall);
            (watch.cut_off_since, watch.cut_off_heard_at) = (None, None);
        }
    }

    /// Whether it should be evicted for its silence. It is one of so many `peers`, and `is_senior` if it joined before us.
    pub(super) fn has_failed(&self, peers: usize, is_senior: bool, health: Health) -> bool {
        // With nobody who could be a witness, there is no side to give way to.
        let alone_after = if peers == 1 { ALONE_AFTER / 2 } else { ALONE_AFTER };
        let seniority = if is_senior { JUNIOR_DELAY } else { Duration::ZERO };
        let modesty = if health.is_ailing { AILING_DELAY } else { Duration::ZERO };
        self.is_unreachable(alone_after + seniority + modesty, health)
    }

    fn is_silent_for(&self, limit: Duration, health: Health) -> bool {
        let Some(watch) = &self.watch else { return false };
        let extra_timeout = health.extra_timeout.max(self.extra_timeout.left(health.now));
        health.now - watch.silent_since >= limit + extra_timeout
    }

    pub(super) fn is_suspect(&self, health: Health) -> bool {
        let Some(watch) = &self.watch else { return false };
        health.now >= self.grace_ends
            && (watch.has_refused || self.is_silent_for(SUSPECT_AFTER, health))
    }

    fn is_unreachable(&self, alone_after: Duration, health: Health) -> bool {
        let Some(watch) = &self.watch else { return false };
        // When the whole network fails, a swap sent into it might land as it recovers.
        let is_ours_sound = health.reach.answered >= watch.silent_since + OUTAGE_SKEW;
        self.is_suspect(health)
            && (watch.has_refused || is_ours_sound)
            && (watch.is_confirmed
                || !self.needs_witness && self.is_silent_for(alone_after, health))
    }

    /// Whether it should be evicted for lacking the bucket. As a brownout begins, one process can have a second of
    /// good luck while another has bad, but hardly ever do the `others_agree`.
    pub(super) fn is_cut_off_alone(
        &self,
        health: Health,
        others_agree: impl FnOnce() -> bool,
    ) -> bool {
        let Health { now, reach, soundness, sound_time, .. } = health;
        let Some(Watch { cut_off_since: Some(since), cut_off_heard_at, .. }) = self.watch else {
            return false;
        };
        let has_lasted = cut_off_heard_at.is_some_and(|then| sound_time >= then + CUT_OFF_PATIENCE);
        !self.needs_witness
            && reach.answered >= since + OUTAGE_SKEW * 2
            && now - since >= (now - reach.answered) * SILENT_ROUND_TRIPS
            && (has_lasted || soundness == Soundness::Flawless && others_agree())
    }
}
