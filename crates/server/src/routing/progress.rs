//! What the attempts at one request have shown, and whether to make another.

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_host::{Backoff, Instant};
use freshet_model::Error;
use parking_lot::Mutex;

use crate::forward::{Outcome, Request};
use crate::reply::{Reply, Resend};

/// How long a read is held: several takeovers' worth.
const READ_DEADLINE: Duration = Duration::from_secs(10);
/// How often a query gets that time anew, after an attempt was cut short through no fault.
const MAX_FRESH_STARTS: u32 = 3;
/// How long past its deadline a query may still be answered, if the owner has begun on it. One that
/// advances then gets overtime.
pub(super) const QUERY_OVERRUN: Duration = Duration::from_secs(2);
/// From its arrival, however well it advances and however often it begins again.
pub(super) const MAX_QUERY_TIME: Duration = Duration::from_secs(312);
/// No change starts later than this. SDKs give up and resend after 60 s.
const CHANGE_DEADLINE: Duration = Duration::from_secs(25);
/// Redirections followed without a pause: remembered owner, then preferred node, then true owner.
const PROMPT_REDIRECTIONS: u32 = 2;
/// A roster change ends a back-off at once, so this bounds only waits that it does not explain.
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(200));

/// When a request came, by this node's clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    /// When its connection may have been opened. A change is dropped if the node has slept since.
    pub(crate) connected: Instant,
    /// When its body was complete.
    pub(crate) received: Instant,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Next {
    Reply(Reply),
    Retry,
    BackOff(Duration),
}

/// What the attempts at one request have shown so far.
pub(super) struct Progress {
    pub connected: Instant,
    pub received: Instant,
    pub deadline: Instant,
    changes_state: bool,
    has_key: bool,
    /// The last redirection, which outranks what this node thinks.
    pub told: Option<Option<Incarnation>>,
    redirections: u32,
    backoff: Backoff,
    /// An attempt at a change may have been applied.
    unsettled: bool,
    /// The nodes that took an attempt, and did not say how it ended.
    pub silent: Mutex<Vec<Incarnation>>,
    /// Two attempts have run at once.
    pub is_hedged: AtomicBool,
    /// An attempt at a query lost its snapshot, or its node stopped in good order.
    pub is_cut_short: AtomicBool,
    fresh_starts: u32,
}

impl Progress {
    pub(super) fn new(request: &Request, Arrival { connected, received }: Arrival) -> Self {
        let changes_state = request.operation.changes_state();
        Self {
            connected,
            received,
            deadline: received + if changes_state { CHANGE_DEADLINE } else { READ_DEADLINE },
            changes_state,
            has_key: request.idempotency_key.is_some(),
            told: None,
            redirections: 0,
            backoff: BACKOFF,
            unsettled: false,
            silent: Mutex::default(),
            is_hedged: AtomicBool::new(false),
            is_cut_short: AtomicBool::new(false),
            fresh_starts: 0,
        }
    }

    /// The time that a query's last attempt took is not held against it, if that was cut short.
    pub(super) fn start_afresh_if_cut_short(&mut self, now: Instant) {
        let is_in_time = now + READ_DEADLINE + QUERY_OVERRUN <= self.received + MAX_QUERY_TIME;
        let is_cut_short = std::mem::take(self.is_cut_short.get_mut());
        if is_cut_short && is_in_time && self.fresh_starts < MAX_FRESH_STARTS {
            self.fresh_starts += 1;
            self.deadline = now + READ_DEADLINE;
        }
    }

    pub(super) fn note_silence(&self, node: Incarnation, outcome: &Outcome) {
        if matches!(outcome, Outcome::Unsettled(_)) && !self.silent.lock().contains(&node) {
            self.silent.lock().push(node);
        }
    }

    pub(super) fn after(
        &mut self,
        outcome: Outcome,
        now: Instant,
        is_hopeless: impl Fn() -> bool,
    ) -> Next {
        self.start_afresh_if_cut_short(now);
        let reason = match outcome {
            // That is no refusal yet. Whoever probes must remember the doubt.
            Outcome::Replied(reply @ Reply { resend: Resend::AfterProbe(_), .. }) => {
                return Next::Reply(Reply { follows_doubt: self.unsettled, ..reply });
            }
            // A 4xx promises that nothing was applied, which is no longer known.
            Outcome::Replied(reply) if self.unsettled && reply.status != 200 && !reply.is_final => {
                return Next::Reply(self.give_up("the write was refused when resent".into()));
            }
            Outcome::Replied(reply) => return Next::Reply(reply),
            Outcome::Elsewhere(owner) => {
                self.told = Some(owner);
                self.redirections += 1;
                if self.redirections <= PROMPT_REDIRECTIONS && now < self.deadline {
                    return Next::Retry;
                }
                "the namespace is changing owners".into()
            }
            Outcome::Unavailable(reason) => reason,
            Outcome::SnapshotLost => Error::SnapshotLost.to_string(),
            Outcome::NotAReplica => "the node does not have the namespace".into(),
            Outcome::Unsettled(reason) => {
                self.unsettled = self.changes_state;
                let may_resend = self.has_key || !self.changes_state;
                if !may_resend {
                    return Next::Reply(self.give_up(reason));
                }
                reason
            }
        };
        let pause = self.backoff.next_pause();
        // Jitter may lengthen the pause by half.
        if now + pause * 2 >= self.deadline || is_hopeless() {
            return Next::Reply(self.give_up(reason));
        }
        Next::BackOff(pause)
    }

    pub(super) fn give_up(&self, reason: String) -> Reply {
        if self.unsettled {
            tracing::debug!(reason, "a change ended with an unknown outcome");
            return in_doubt();
        }
        Error::Unavailable(reason).into()
    }
}

/// What a change is told if an attempt at it may have been applied, and no later one has found out.
pub(crate) fn in_doubt() -> Reply {
    Error::Unsettled("the write may or may not have been applied".into()).into()
}

#[cfg(test)]
mod tests {
    use freshet_governor::Tenant;
    use freshet_model::Name;
    use freshet_namespace::ClockReading;
    use freshet_storage::receipts::RequestHash;

    use super::*;
    use crate::endpoint::Operation;

    #[test]
    fn a_request_for_a_probe_is_no_refusal_but_keeps_the_doubt() {
        let (now, name) = (Instant::default(), Name::new("a").unwrap());
        let request = Request {
            operation: Operation::Delete,
            idempotency_key: Some(RequestHash(1)),
            ..Request::query(name, Tenant(1), Default::default())
        };
        let mut progress = Progress::new(&request, Arrival { connected: now, received: now });
        progress.after(Outcome::Unsettled("it is moving".into()), now, || false);
        let resend = Resend::AfterProbe(ClockReading { process_id: 1, elapsed: Duration::ZERO });
        let asks = Reply { resend, ..Error::MayBeAbandoned.into() };
        let next = progress.after(Outcome::Replied(asks.clone()), now, || false);
        assert_eq!(next, Next::Reply(Reply { follows_doubt: true, ..asks }));
    }
}
