//! Notices when this process's endpoint has come to lead to a copy of the bucket.
//!
//! A quiet roster never changes, so an old copy of it looks current. The process would go on proving
//! itself there, and would acknowledge writes that its cluster never sees. So it keeps a count in a
//! small object of its own, its *pulse*, and raises that once a second by compare-and-swap.
//!
//! The guarantee: a process stops for good within about a second on a store that holds an older pulse
//! than it has saved. It also [reads](check) the pulse before it acknowledges a change, so it acknowledges
//! none in that second. No request can tell a copy that is exactly current from the original.
//!
//! A pulse that is missing or damaged shows nothing, since it is deleted once its process seems dead. It is
//! written anew as soon as the roster is found sound, which that of a copy from before our start is not.
//!
//! The object also shows which store the process runs on. See [`super::locality`].

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{Bucket, Precondition, Tag, Unreachable};
use freshet_format::envelope::{self, Stored};
use freshet_host::{Host, Instant};
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use super::reader;
use super::state::Shared;
use crate::{PULSES_PREFIX, RosterVersion};

/// Google Cloud Storage takes one write a second to a key.
const PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Stopping is final, so one bad read must not bring it about.
const READS_BEFORE_STOPPING: usize = 2;
/// A stopping process leaves its pulse behind, rather than wait for longer.
const DELETE_LIMIT: Duration = Duration::from_secs(2);
/// Between the reads that changes wait for. With the bucket's time limit it bounds those in flight.
const CHECK_SPACING: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
pub(super) struct Beat {
    pub count: u64,
    /// The latest that the process had seen. Earlier builds do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub roster: Option<RosterVersion>,
    /// Always zero. A build without `format-8` cannot read a pulse that lacks it.
    lease: Duration,
}

impl Stored for Beat {
    const MAGIC: [u8; 4] = *b"FPUL";
}

pub(super) fn key(token: u64) -> String {
    format!("{PULSES_PREFIX}{token:016x}")
}

/// Whether `listed` is spelled as the key of a pulse is.
pub fn is_pulse_key(listed: &str) -> bool {
    let token = listed.strip_prefix(PULSES_PREFIX).and_then(|it| u64::from_str_radix(it, 16).ok());
    token.is_some_and(|token| key(token) == listed)
}

pub(super) fn body(count: u64, roster: Option<RosterVersion>) -> Bytes {
    envelope::encode(&Beat { count, roster, lease: Duration::ZERO })
}

/// How far one process's pulse had come: its token and its count. Unlike the roster's secret, it tells
/// the store on which that process ran from a copy that was made earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PulseMark(u64, u64);

impl PulseMark {
    pub(super) fn latest(shared: &Shared) -> Self {
        Self(shared.first_token, shared.lock().0.pulse.saved)
    }

    /// Whether `bucket` shows that the pulse came this far there. It does until an hour after the process has ended.
    pub async fn is_in(self, bucket: &Bucket) -> Result<bool, Unreachable> {
        let Self(token, count) = self;
        let beat = bucket.get(&key(token)).await?.map(|it| envelope::decode::<Beat>(&it.body));
        Ok(beat.is_some_and(|it| it.is_ok_and(|it| it.count >= count)))
    }
}

/// What a process knows of its own object.
#[derive(Default)]
pub(super) struct Pulse {
    /// Raised for each attempt, so that no two have the same bytes.
    sent: u64,
    tag: Option<Tag>,
    /// Whether it may be written anew. Until it is, new members take our store for another.
    is_to_be_replaced: bool,
}

/// The store holds an older count than it did.
struct WentBack;

impl Pulse {
    /// Writes the first. The caller limits the time.
    pub(super) async fn begin(shared: &Arc<Shared>) -> Self {
        let mut pulse = Self::default();
        while pulse.beat(shared).await.is_ok() && pulse.tag.is_none() {
            tracing::warn!("could not write to the bucket");
            shared.host.sleep(shared.host.jitter(RETRY_PAUSE)).await;
        }
        pulse
    }

    pub(super) async fn run(mut self, shared: Arc<Shared>) {
        loop {
            let pause =
                if std::mem::take(&mut self.is_to_be_replaced) { RETRY_PAUSE } else { PERIOD };
            shared.host.sleep(pause).await;
            if self.beat(&shared).await.is_err() {
                return shared.stop_for_good();
            }
        }
    }

    async fn beat(&mut self, shared: &Arc<Shared>) -> Result<(), WentBack> {
        let key = key(shared.first_token);
        self.sent += 1;
        let when = self.tag.clone().map_or(Precondition::Absent, Precondition::Matches);
        let body = body(self.sent, Some(shared.view.load().roster.version));
        if let Ok(tag) = shared.bucket.put_once(&key, body, when).await {
            self.go_on_from(shared, self.sent, Some(tag));
            return Ok(());
        }
        // Most likely an attempt of ours was saved, and its reply was lost. A replica may refuse all writes.
        let saved = shared.lock().0.pulse.saved;
        for _ in 0..READS_BEFORE_STOPPING {
            let Ok(found) = shared.bucket.get_once(&key).await else { return Ok(()) };
            let beat = found.as_ref().and_then(|it| envelope::decode::<Beat>(&it.body).ok());
            let is_missing = beat.is_none();
            let count = match beat {
                Some(beat) if beat.count >= saved => beat.count,
                Some(_) => continue,
                None if self.tag.is_none() => saved,
                None if reader::read(shared).await => saved,
                None => return Ok(()),
            };
            self.is_to_be_replaced = is_missing;
            self.go_on_from(shared, count, found.map(|object| object.tag));
            return Ok(());
        }
        Err(WentBack)
    }

    fn go_on_from(&mut self, shared: &Shared, count: u64, tag: Option<Tag>) {
        (shared.lock().0.pulse.saved, self.tag) = (count, tag);
    }
}

/// Whether a read that is sent after the call finds the latest pulse. Callers share reads, which overlap.
pub(super) async fn check(shared: &Arc<Shared>) -> Result<bool, Unreachable> {
    let read = {
        let checks = &mut shared.lock().0.pulse;
        let start = || shared.host.spawn(read_at(shared.clone(), checks.next_due)).shared();
        checks.next.get_or_insert_with(start).clone()
    };
    read.await
}

async fn read_at(shared: Arc<Shared>, due: Instant) -> Result<bool, Unreachable> {
    if shared.host.now() < due {
        shared.host.sleep_until(due).await;
    }
    let saved = {
        let (mut state, now) = shared.lock();
        (state.pulse.next, state.pulse.next_due) = (None, now + CHECK_SPACING);
        state.pulse.saved
    };
    let found = shared.bucket.get(&key(shared.first_token)).await?;
    let beat = found.and_then(|it| envelope::decode::<Beat>(&it.body).ok());
    Ok(beat.is_some_and(|beat| beat.count >= saved))
}

pub(super) async fn delete(host: &Host, bucket: &Bucket, token: u64) {
    let keys = [key(token)];
    if !matches!(host.timeout(DELETE_LIMIT, bucket.delete(&keys)).await, Ok(Ok(()))) {
        tracing::debug!("could not delete the pulse");
    }
}
