//! The one budget for sending a request again. No clock, no I/O.
//!
//! A store that is slow because it is overloaded must get fewer requests, not more. So second
//! attempts are earned by answered calls, in requests and in bytes. One that turns out to have been
//! needed is paid back, so the budget limits only those that are in vain.

use std::time::Duration;

use freshet_host::Instant;

/// One resend is earned by this many calls, and one byte of it by this many bytes.
const CALLS_PER_RESEND: f64 = 20.0;
/// The most that can be saved up.
const MAX_SAVED_REQUESTS: f64 = 40.0;
const MAX_SAVED_BYTES: f64 = (8 << 20) as f64;
/// This many are kept for the roster, heads and the log, and as many for attempts that are overdue.
const RESERVED_REQUESTS: f64 = 8.0;
/// Twice its cost, so that after an outage the retries double with each round trip.
const REFUND: f64 = 2.0;
/// With nothing saved, retries still go at this rate, or nobody would see an outage end.
const TRICKLE_INTERVAL: Duration = Duration::from_millis(20);
const TRICKLE_BYTES_PER_SECOND: f64 = (2 << 20) as f64;
/// The bytes of a body this small are not worth counting.
const SMALL_BYTES: u64 = 128 << 10;

/// Why a request is sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    /// The last attempt is slower than most. It is overdue once it has been refused a hedge.
    Hedge { is_overdue: bool },
    /// It shows no progress.
    Hang,
    /// It failed.
    Retry,
}

pub(crate) struct Resends {
    requests: f64,
    /// Negative after a body that was larger than the savings.
    bytes: f64,
    next_trickle: Instant,
}

impl Cause {
    pub(crate) fn label(self) -> &'static str {
        match self {
            Self::Hedge { .. } => "hedge",
            Self::Hang => "hang",
            Self::Retry => "retry",
        }
    }
}

impl Resends {
    pub(crate) fn new() -> Self {
        Self {
            requests: MAX_SAVED_REQUESTS,
            bytes: MAX_SAVED_BYTES,
            next_trickle: Instant::default(),
        }
    }

    /// Notes that a call was answered, by an attempt that was sent for `cause` if not by the first.
    pub(crate) fn note_answer(&mut self, cause: Option<Cause>, is_vital: bool, bytes: u64) {
        // Those of vital calls were free.
        let was_needed = !is_vital && matches!(cause, Some(Cause::Hang | Cause::Retry));
        let earned = if was_needed { REFUND } else { 1.0 / CALLS_PER_RESEND };
        self.requests = (self.requests + earned).min(MAX_SAVED_REQUESTS);
        self.bytes = (self.bytes + earned * bytes as f64).min(MAX_SAVED_BYTES);
    }

    /// Pays for another attempt, if it may go. `is_vital` is for the roster, heads and the log.
    pub(crate) fn take(&mut self, cause: Cause, is_vital: bool, bytes: u64, now: Instant) -> bool {
        let bytes = if bytes <= SMALL_BYTES { 0.0 } else { bytes as f64 };
        // An outage drains the budget just when the cluster's recovery depends on these calls.
        if is_vital && (cause == Cause::Retry || (cause == Cause::Hang && bytes == 0.0)) {
            return true;
        }
        let mut kept_requests = 0.0;
        if !is_vital {
            kept_requests += RESERVED_REQUESTS;
        }
        if cause == (Cause::Hedge { is_overdue: false }) {
            kept_requests += RESERVED_REQUESTS;
        }
        if self.requests >= kept_requests + 1.0 && (bytes == 0.0 || self.bytes > 0.0) {
            self.requests -= 1.0;
            self.bytes -= bytes.min(MAX_SAVED_BYTES);
            return true;
        }
        if matches!(cause, Cause::Hedge { .. }) || now < self.next_trickle {
            return false;
        }
        let transfer = bytes.min(MAX_SAVED_BYTES) / TRICKLE_BYTES_PER_SECOND;
        self.next_trickle = now + TRICKLE_INTERVAL + Duration::from_secs_f64(transfer);
        true
    }
}
