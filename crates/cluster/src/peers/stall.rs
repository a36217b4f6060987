//! Notices when this process itself stalled, so that it does not blame others for the silence.

use std::time::Duration;

use freshet_host::Instant;

use crate::peers::pause::LastPause;

/// A running process checks for a stall at least this often.
pub(crate) const TICK: Duration = Duration::from_millis(50);
/// After a stall this long, clients may have given up on the requests we hold and resent them.
const LONG_PAUSE: Duration = Duration::from_secs(1);
/// Peers on a starved machine stall as we do, and a ping needs several turns on both sides.
const EXTRA_TIMEOUT_PER_DELAY: u32 = 3;
const MAX_EXTRA_TIMEOUT: Duration = Duration::from_secs(3);
const EXTRA_TIMEOUT_HALF_LIFE: Duration = Duration::from_secs(3);
/// Stalls are averaged over about this long. One counts for a third of it at most, so it is soon forgotten.
const AVERAGED_TIME: Duration = Duration::from_millis(300);

/// An addition to a timeout. It grows when there have been delays, so that slowness is not taken for a
/// failure, and then decays.
#[derive(Default)]
pub(crate) struct AdaptiveTimeout {
    granted: Duration,
    at: Instant,
}

impl AdaptiveTimeout {
    pub(crate) fn note_delay(&mut self, delay: Duration, now: Instant) {
        let earned = delay.saturating_mul(EXTRA_TIMEOUT_PER_DELAY).min(MAX_EXTRA_TIMEOUT);
        if earned > self.left(now) {
            *self = Self { granted: earned, at: now };
        }
    }

    pub(crate) fn left(&self, now: Instant) -> Duration {
        let halvings = (now - self.at).as_millis() / EXTRA_TIMEOUT_HALF_LIFE.as_millis();
        self.granted / (1 << halvings.min(31))
    }
}

pub(crate) struct StallDetector {
    last_check: Instant,
    pub(crate) last_pause: LastPause,
    pub(crate) extra_timeout: AdaptiveTimeout,
    /// The length of the stall, if any, that a recent moment fell in, on average.
    pub(crate) mean_stall: Duration,
}

impl StallDetector {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            last_check: now,
            last_pause: LastPause::default(),
            extra_timeout: AdaptiveTimeout::default(),
            mean_stall: Duration::ZERO,
        }
    }

    /// The process is running at `now`. Returns for how long it was not.
    pub(crate) fn check(&mut self, now: Instant) -> Duration {
        let gap = now - self.last_check;
        self.last_check = self.last_check.max(now);
        if gap >= LONG_PAUSE {
            self.last_pause = LastPause { ended: now };
        }
        let stall = gap.saturating_sub(TICK);
        self.extra_timeout.note_delay(stall, now);
        let weight = gap.min(AVERAGED_TIME / 3).div_duration_f64(AVERAGED_TIME);
        self.mean_stall =
            self.mean_stall.mul_f64(1.0 - weight) + stall.min(AVERAGED_TIME / 3).mul_f64(weight);
        stall
    }
}
