//! Stops a late attempt that no receipt can recognise, by asking whether its client is still there.
//!
//! A client that times out closes its connection, sends its change again, and goes on to delete the same
//! rows. The network may then deliver the first attempt, and hold back the hang-up behind it. With no
//! key, that attempt looks like a new call of the same bytes. But only a new call has an open connection.
//!
//! So if another attempt at a change may have been answered, the owner sends the router a reading of its
//! clock. The router probes the connection, and if that is open sends the change again with the reading.
//! Only one clock is compared with itself, so this holds for a router that was frozen too.
//!
//! A proxy answers a probe in its client's place. So a change that shows a sign of one must also bring such a reading
//! back in the address of a redirect, if it would undo anything and its client follows those. Otherwise a proxy that
//! hides a hang-up defeats this.

use std::time::Duration;

use freshet_host::Instant;
use freshet_model::Error;
use serde::{Deserialize, Serialize};

/// A probe is out of date once its namespace has moved. A change whose client has passed this many goes through.
pub const MAX_PROBES: u8 = 2;

/// No SDK gives up a call so soon after its 202, unless it has a shorter timeout or no retries.
pub const LATE_AFTER: Duration = Duration::from_secs(5);

/// A time by one process's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    /// Whose clock it is.
    pub process_id: u64,
    /// Since that clock began.
    pub elapsed: Duration,
}

/// What a router knows of the connection that a change came on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Probes {
    /// The connection was open after each of these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub readings: Vec<ClockReading>,
    /// How many of them it has passed for this change.
    #[serde(default)]
    pub passed: u8,
    /// If it is a fetch: how long before that its call was deferred.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_age: Option<Duration>,
    /// The least that this can be, if the call may have been given up by then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub late_by: Option<Duration>,
    /// For such a one, its SDK's timeout. An earlier build does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patience_ms: Option<u16>,
    /// Set if it has neither a key nor a count, and came through a proxy from a client that follows redirects.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub redirects: Option<Box<Redirects>>,
    /// See [`Identity::Numbered`](crate::Identity::Numbered).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mark: Option<u64>,
}

/// What a client has shown through a proxy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Redirects {
    /// It has followed one that was made after this.
    pub reading: Option<ClockReading>,
    /// How many it has followed.
    pub followed: u8,
}

/// The same, by this node's clock.
#[derive(Clone, Copy, Debug)]
pub struct Presence {
    open_after: Option<Instant>,
    probes_passed: u8,
    /// If it is a fetch: when it arrived, and how old its call was by then.
    call_age: Option<(Instant, Duration)>,
    /// Set if that is late, as it was by then.
    late: Option<Late>,
    /// Behind a proxy: after when the client itself has been there, and how many redirects it has followed.
    redirected: Option<(Option<Instant>, u8)>,
}

/// A fetch whose call may have been given up.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Late {
    /// The least time since that call's 202.
    pub age: Duration,
    /// The likely time. It is greater by the error of the time of day, if the token's issuer is gone.
    pub likely_age: Duration,
    /// For so long after that its SDK waited, unless every fetch failed sooner.
    pub patience: Duration,
}

impl Late {
    /// The same, allowing for fetches that failed sooner. That is for rare changes that can undo much. A burst of writes,
    /// whose fetches all come late, would not outlast an orderly stop.
    pub fn at_worst(self) -> Self {
        Self { patience: self.patience.min(LATE_AFTER), ..self }
    }

    /// Whether the call can have been given up before an earlier owner's change, which was made so long `ago`. One that
    /// came sooner raced with it, so the loss of the owner that had the first fetch does not fail the call.
    pub fn was_given_up_before(self, ago: Duration) -> bool {
        ago + self.patience < self.likely_age
    }
}

impl Presence {
    /// What `probes` show to the process that has this id, at which a change `arrived` after its router had `waited`.
    pub fn new(probes: &Probes, process_id: u64, (arrived, waited): (Instant, Duration)) -> Self {
        let if_ours = |reading: &ClockReading| {
            (reading.process_id == process_id).then(|| Instant::after_boot(reading.elapsed))
        };
        let redirects = probes.redirects.as_deref();
        let patience = probes.patience_ms.map_or(LATE_AFTER, |it| Duration::from_millis(it.into()));
        Self {
            open_after: probes.readings.iter().find_map(if_ours),
            late: probes.late_by.map(|age| {
                let likely_age = probes.token_age.unwrap_or(age) + waited;
                Late { age: age + waited, likely_age, patience }
            }),
            redirected: redirects.map(|it| (it.reading.as_ref().and_then(if_ours), it.followed)),
            probes_passed: probes.passed,
            call_age: probes.token_age.map(|age| (arrived, age + waited)),
        }
    }

    /// Whether the client has been shown to be there in the `span` before `now`.
    pub fn was_there_within(self, span: Duration, now: Instant) -> bool {
        self.open_after.is_some_and(|it| it + span >= now) || self.probes_passed >= MAX_PROBES
    }

    /// Refuses a fetch unless its call began within the `span` before `now`.
    pub(crate) fn check_call_is_newer(self, span: Duration, now: Instant) -> Result<(), Error> {
        let is_older = self.call_age.is_some_and(|(arrived, age)| age + (now - arrived) >= span);
        if is_older { Err(Error::Ambiguous) } else { Ok(()) }
    }

    /// How late it is by `now`, if it is a fetch that arrived late.
    pub(crate) fn lateness(self, now: Instant) -> Option<Late> {
        let (late, (arrived, _)) = self.late.zip(self.call_age)?;
        let held = now - arrived;
        Some(Late { age: late.age + held, likely_age: late.likely_age + held, ..late })
    }

    /// Whether it came through a proxy, and its client has followed no redirect since another may have been `answered`.
    pub(crate) fn needs_redirect(self, answered: impl FnOnce() -> Option<Instant>) -> bool {
        let Some((there_after, followed)) = self.redirected else { return false };
        followed < MAX_PROBES && answered().is_some_and(|it| there_after <= Some(it))
    }

    /// Refuses the attempt unless its client was there after another may have been `answered`.
    pub(crate) fn check_after(self, answered: Instant) -> Result<(), Error> {
        let was_there = self.open_after > Some(answered) || self.probes_passed >= MAX_PROBES;
        was_there.then_some(()).ok_or(Error::MayBeAbandoned)
    }
}
