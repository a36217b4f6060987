//! Notices when this process itself stalled, so that it does not blame others for the silence.

use std::time::Duration;

use freshet_host::Instant;

use crate::pause::LastPause;

/// A running process looks at its pulse at least this often.
pub(crate) const TICK: Duration = Duration::from_millis(50);
/// After a stall this long, clients may have given up on the requests we hold and resent them.
const LONG_PAUSE: Duration = Duration::from_secs(1);
/// Peers on a starved machine stall as we do, and a ping needs several turns on both sides.
const ALLOWANCE_PER_DELAY: u32 = 3;
const MAX_ALLOWANCE: Duration = Duration::from_secs(3);
const ALLOWANCE_HALF_LIFE: Duration = Duration::from_secs(3);

/// Extra patience, earned by recent delays and fading with time.
#[derive(Default)]
pub(crate) struct Allowance {
    granted: Duration,
    at: Instant,
}

impl Allowance {
    pub(crate) fn note_delay(&mut self, delay: Duration, now: Instant) {
        let earned = delay.saturating_mul(ALLOWANCE_PER_DELAY).min(MAX_ALLOWANCE);
        if earned > self.left(now) {
            *self = Self { granted: earned, at: now };
        }
    }

    pub(crate) fn left(&self, now: Instant) -> Duration {
        let halvings = (now - self.at).as_millis() / ALLOWANCE_HALF_LIFE.as_millis();
        self.granted / (1 << halvings.min(31))
    }
}

pub(crate) struct Pulse {
    last_beat: Instant,
    pub(crate) last_pause: LastPause,
    pub(crate) allowance: Allowance,
}

impl Pulse {
    pub(crate) fn new(now: Instant) -> Self {
        Self { last_beat: now, last_pause: LastPause::default(), allowance: Allowance::default() }
    }

    /// The process is running at `now`. Returns for how long it was not.
    pub(crate) fn beat(&mut self, now: Instant) -> Duration {
        let gap = now - self.last_beat;
        self.last_beat = self.last_beat.max(now);
        if gap >= LONG_PAUSE {
            self.last_pause = LastPause { ended: now };
        }
        let stall = gap.saturating_sub(TICK);
        self.allowance.note_delay(stall, now);
        stall
    }
}
