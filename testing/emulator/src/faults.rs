//! The faults that can be injected, and the draw that decides one request's fate.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::quirks::Quirk;
use crate::rate_limit::RateLimit;

/// In a list of clients, stands for all of them.
pub const EVERYONE: &str = "*";

/// How many times longer than other requests a listing takes.
const LIST_FACTOR: u32 = 10;
/// What one connection to S3 carries. It applies whenever there is latency.
const BANDWIDTH_MIB_S: u32 = 95;
/// The extra time that a very slow request takes.
const SLOW_MS: Latency = Latency { min_ms: 400, max_ms: 1000 };
/// How long after its connection closed a late PUT is applied.
const LATE_PUT_MS: Latency = Latency { min_ms: 200, max_ms: 3000 };

/// A delay drawn uniformly from a range, written `MIN-MAX` in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Latency {
    min_ms: u32,
    max_ms: u32,
}

impl Latency {
    /// No delay.
    pub const NONE: Self = Self::between(0, 0);
    /// A round trip to a real bucket, which the targets assume.
    pub const REFERENCE: Self = Self::between(100, 200);

    /// From `min_ms` to `max_ms`, which must be in order.
    pub const fn between(min_ms: u32, max_ms: u32) -> Self {
        assert!(min_ms <= max_ms);
        Self { min_ms, max_ms }
    }

    fn draw(self) -> Duration {
        let micros = |ms| u64::from(ms) * 1000;
        Duration::from_micros(rand::random_range(micros(self.min_ms)..=micros(self.max_ms)))
    }
}

impl FromStr for Latency {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (min, max) = text.split_once('-').unwrap_or((text, text));
        match (min.parse(), max.parse()) {
            (Ok(min_ms), Ok(max_ms)) if min_ms <= max_ms => Ok(Self { min_ms, max_ms }),
            _ => Err(format!("`{text}` is not MIN-MAX in milliseconds, such as 100-200")),
        }
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.min_ms, self.max_ms)
    }
}

impl TryFrom<String> for Latency {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Latency> for String {
    fn from(latency: Latency) -> Self {
        latency.to_string()
    }
}

/// The faults in force. The default is none beyond the latency the emulator was started with.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Clients whose requests and replies hang. Those still wanted go on once the cut heals.
    pub cut: Vec<String>,
    /// Clients whose requests take effect, but whose replies hang.
    pub cut_replies: Vec<String>,
    /// How the bucket treats clients that have no profile of their own.
    pub all: Profile,
    /// Profiles by client, each in place of `all`.
    pub clients: BTreeMap<String, Profile>,
    /// The cap on all clients together, in megabytes a second each way.
    pub total_mb_s: Option<f64>,
    /// The cap on their requests together.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rate_limit: Option<RateLimit>,
    /// The habits of other stores that it imitates.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub quirks: Vec<Quirk>,
    /// The customers' keys under which nothing can be read or written. Any other key exists.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub revoked_keys: Vec<String>,
}

/// How the bucket treats a client. A share is a probability from 0 to 1.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Profile {
    /// Confines the profile to keys that contain this text.
    pub key_contains: String,
    /// Replaces the latency that the emulator was started with.
    pub latency: Option<Latency>,
    /// How many times longer a listing takes; 10 by default.
    pub list_factor: Option<u32>,
    /// The cap on each connection, 0 for none; 95 by default if there is latency.
    pub bandwidth_mib_s: Option<u32>,
    /// The cap on all of a client's connections together, in megabytes a second each way.
    pub link_mb_s: Option<f64>,
    /// Requests that take `slow_ms` longer.
    pub slow_share: f64,
    /// 400-1000 by default.
    pub slow_ms: Option<Latency>,
    /// Requests refused with 503.
    pub unavailable_share: f64,
    /// Conditional PUTs refused with 409, nothing being stored.
    pub conflict_share: f64,
    /// PUTs that are applied, and whose connection then closes without a reply.
    pub dropped_reply_share: f64,
    /// PUTs whose connection closes without a reply, and that are applied `late_put_ms` later.
    pub late_put_share: f64,
    /// 200-3000 by default.
    pub late_put_ms: Option<Latency>,
    /// PUTs in whose body a bit is flipped on the way.
    pub damaged_put_share: f64,
    /// A defect, and the share of requests that meet it.
    pub defect: Option<(Defect, f64)>,
}

/// A way in which some stores break S3's guarantees. No cluster is safe under one: they are here to
/// test `freshet doctor`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Defect {
    /// A conditional PUT is applied whatever the key holds.
    IgnoresCondition,
    /// A PUT with `If-Match` is applied if the key is absent.
    MatchesAbsentKey,
    /// A PUT's condition is checked when it arrives, and not again when it is applied.
    ChecksThenWrites,
    /// A PUT is applied although its body does not match its digest.
    IgnoresDigest,
    /// A PUT is acknowledged, but not applied.
    LosesWrite,
    /// A GET finds no object, as if from before the key was written.
    StaleRead,
    /// A listing is empty, in the same way.
    StaleListing,
}

/// The classes of request that faults and counters distinguish.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operation {
    Get,
    Put { conditional: bool },
    List,
    Delete,
}

/// What goes wrong with one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mishap {
    Unavailable,
    Conflict,
    DroppedReply,
    LatePut,
    DamagedPut,
}

/// All that is left to chance about one request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fate {
    pub effect_after: Duration,
    pub reply_after: Duration,
    pub bandwidth_mib_s: u32,
    pub mishap: Option<Mishap>,
    pub defect: Option<Defect>,
}

impl Faults {
    /// Cuts these clients off and does nothing else.
    pub fn cut(clients: &[&str]) -> Self {
        Self { cut: clients.iter().map(ToString::to_string).collect(), ..Self::default() }
    }

    pub(crate) fn holds_requests(&self, client: &str) -> bool {
        includes(&self.cut, client)
    }

    pub(crate) fn holds_replies(&self, client: &str) -> bool {
        includes(&self.cut, client) || includes(&self.cut_replies, client)
    }

    /// The caps on a client's link and on the store's.
    pub(crate) fn caps_mb_s(&self, client: &str) -> [Option<f64>; 2] {
        [self.clients.get(client).unwrap_or(&self.all).link_mb_s, self.total_mb_s]
    }

    pub(crate) fn draw(&self, usual: Latency, client: &str, call: Operation, key: &str) -> Fate {
        let profile = self.clients.get(client).unwrap_or(&self.all);
        if key.contains(&profile.key_contains) {
            profile.draw(usual, call)
        } else {
            Profile::default().draw(usual, call)
        }
    }
}

impl Profile {
    fn draw(&self, usual: Latency, operation: Operation) -> Fate {
        let latency = self.latency.unwrap_or(usual);
        let mut reply_after = latency.draw();
        if operation == Operation::List {
            reply_after *= self.list_factor.unwrap_or(LIST_FACTOR);
        }
        if happens(self.slow_share) {
            reply_after += self.slow_ms.unwrap_or(SLOW_MS).draw();
        }
        let mishap = self.draw_mishap(operation);
        let effect_after = match mishap {
            Some(Mishap::LatePut) => reply_after + self.late_put_ms.unwrap_or(LATE_PUT_MS).draw(),
            _ => reply_after.mul_f64(rand::random()),
        };
        let usual_bandwidth = if latency == Latency::NONE { 0 } else { BANDWIDTH_MIB_S };
        let bandwidth_mib_s = self.bandwidth_mib_s.unwrap_or(usual_bandwidth);
        let defect = self.defect.and_then(|(defect, share)| happens(share).then_some(defect));
        Fate { effect_after, reply_after, bandwidth_mib_s, mishap, defect }
    }

    fn draw_mishap(&self, operation: Operation) -> Option<Mishap> {
        let is_put = matches!(operation, Operation::Put { .. });
        let is_conditional = operation == Operation::Put { conditional: true };
        [
            (true, self.unavailable_share, Mishap::Unavailable),
            (is_conditional, self.conflict_share, Mishap::Conflict),
            (is_put, self.dropped_reply_share, Mishap::DroppedReply),
            (is_put, self.late_put_share, Mishap::LatePut),
            (is_put, self.damaged_put_share, Mishap::DamagedPut),
        ]
        .into_iter()
        .find_map(|(applies, share, mishap)| (applies && happens(share)).then_some(mishap))
    }
}

fn includes(clients: &[String], client: &str) -> bool {
    clients.iter().any(|name| name == client || name == EVERYONE)
}

fn happens(share: f64) -> bool {
    share > 0.0 && rand::random::<f64>() < share
}
