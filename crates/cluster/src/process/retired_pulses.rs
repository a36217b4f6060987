//! The last counts of the pulses that were deleted because their processes seemed dead.
//!
//! Such a process may only have been paused or cut off, and may find no peer left to vouch for the store.
//! A store that has its latest count here is as current as one that still has its pulse, so it goes on.
//!
//! A process that stops in good order records its own count, if a head has a [mark](super::pulse::PulseMark) of it.

use std::time::Duration;

use freshet_bucket::{Bucket, Swapped, Unreachable};
use freshet_format::envelope::{self, Stored};
use serde::{Deserialize, Serialize};

use super::state::Shared;
use crate::roster::RETIRED_PULSES_KEY;

/// Beyond these the oldest are forgotten. It takes the end of as many processes to push one out.
const MAX_RETIRED: usize = 1024;
/// A stopping process leaves its pulse behind, rather than wait for longer.
const RECORD_LIMIT: Duration = Duration::from_secs(2);

#[derive(Default, Serialize, Deserialize)]
struct RetiredPulses {
    /// The key and the count of each, oldest first.
    counts: Vec<(String, u64)>,
}

impl Stored for RetiredPulses {
    const MAGIC: [u8; 4] = *b"FRPU";
}

/// Adds the `pulses`, which are given by key and count.
pub(super) async fn add(bucket: &Bucket, pulses: Vec<(String, u64)>) -> Result<(), Unreachable> {
    let found = bucket.get(RETIRED_PULSES_KEY).await?;
    let known = found.as_ref().and_then(|it| envelope::decode(&it.body).ok());
    let mut retired: RetiredPulses = known.unwrap_or_default();
    let counts = &mut retired.counts;
    counts.extend(pulses);
    counts.drain(..counts.len().saturating_sub(MAX_RETIRED));
    let (tag, body) = (found.map(|it| it.tag), envelope::encode(&retired));
    match bucket.swap(RETIRED_PULSES_KEY, tag.as_ref(), body).await {
        Swapped::Saved(_) => Ok(()),
        _ => Err(Unreachable::new("the dead pulses could not be recorded".into())),
    }
}

/// Adds this process's pulse, at `key`. If that fails, as when several stop together, the pulse must stay. It is
/// then retired like a dead one.
pub(super) async fn add_own(shared: &Shared, key: String) -> bool {
    let own = vec![(key, shared.lock().0.pulse.saved)];
    matches!(shared.host.timeout(RECORD_LIMIT, add(&shared.bucket, own)).await, Ok(Ok(())))
}

/// Whether the pulse at `key` was deleted with a count of at least `saved`.
pub(super) async fn has(bucket: &Bucket, key: &str, saved: u64) -> Result<bool, Unreachable> {
    let Some(found) = bucket.get_once(RETIRED_PULSES_KEY).await? else { return Ok(false) };
    Ok(envelope::decode::<RetiredPulses>(&found.body)
        .is_ok_and(|it| it.counts.iter().any(|(retired, count)| retired == key && *count >= saved)))
}
