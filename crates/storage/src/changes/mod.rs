//! Which namespaces have changed since some time, at a cost that follows the changes.
//!
//! Each node [keeps](ChangeLog) the names that it changes in memory, and stores them every few seconds in a *change
//! note*. So no write has a request of its own. What a node has not stored yet is found in one of two ways:
//!
//! - A [`Reader`] asks the node, or stops at the time up to which its note goes.
//! - The node may be dead. So while it may have such names, its note is *open*, and it acknowledges nothing without a
//!   recent open note. A reader that finds one from a silent node takes every namespace that has a
//!   [marker](crate::retention::marker). Every change has one, which stays until its name is in a note.
//!
//! Times are the bucket's [time of day](Bucket::time_of_day), which a wrong clock moves by only a few seconds.
//! Where the notes cannot tell, the answer is that any namespace may have changed.

mod log;
mod reading;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_format::envelope::{self, Stored};
use freshet_host::Host;
use freshet_model::{Error, Name};
use serde::{Deserialize, Serialize};

pub use self::log::{ChangeLog, Unstored};
pub use self::reading::{Change, Changed, Reader, Witnesses};
use crate::errors::unreachable;
use crate::list::{PAGE_KEYS, list_between};
use crate::paths::CHANGES;

/// More than any two processes' times of day differ, once the store's has corrected both.
pub const CLOCK_MARGIN_MS: i64 = 8_000;
/// A node rewrites one note for this long, and then begins another.
const NOTE_SPAN_MS: i64 = 60_000;
/// An open note lets its node acknowledge changes for this long.
const COVER_MS: i64 = 30_000;
/// How far back the notes are relied on. They are deleted an hour later.
const KEPT_MS: i64 = 24 * 3_600_000;

#[derive(Serialize, Deserialize)]
struct Note {
    process: u64,
    /// Each of the process's changes up to this time is in this note or an earlier one.
    through: i64,
    /// Whether the process may make further changes before it stores another.
    is_open: bool,
    /// Each with the time of its latest change.
    names: Vec<(Name, i64)>,
}

impl Stored for Note {
    const MAGIC: [u8; 4] = *b"FRCN";
}

impl Note {
    fn encode(&self) -> Bytes {
        envelope::encode(self)
    }
}

/// Notes sort by the time at which they were begun.
fn key(began: i64, token: u64) -> String {
    format!("{CHANGES}{:015}-{token:016x}", began.max(0))
}

/// The time in a [`key`].
fn parse_key(text: &str) -> Option<i64> {
    let (began, token) = text.strip_prefix(CHANGES)?.split_once('-')?;
    let (began, token) = (began.parse().ok()?, u64::from_str_radix(token, 16).ok()?);
    (key(began, token) == text).then_some(began)
}

/// For a command that has changed `names` with no node.
pub async fn note_once(host: &Host, bucket: &Bucket, names: &[Name]) -> Result<(), Error> {
    let (process, through) = (host.random(), bucket.time_of_day());
    let names = names.iter().map(|name| (name.clone(), through)).collect();
    let note = Note { process, through, is_open: false, names };
    bucket.put(&key(through, process), note.encode()).await.map_err(unreachable)
}

/// Deletes the notes that no reader needs. The latest of them stays, to show that notes were kept by then.
pub async fn delete_old_notes(bucket: &Bucket) -> Result<(), Error> {
    let last = key(bucket.time_of_day() - KEPT_MS - 3_600_000, 0);
    let listed = list_between(bucket, CHANGES, None, Some(&last)).await?.into_iter();
    let mut keys = Vec::from_iter(listed.map(|it| it.key).filter(|it| parse_key(it).is_some()));
    keys.pop();
    for keys in keys.chunks(PAGE_KEYS) {
        bucket.delete(keys).await.map_err(unreachable)?;
    }
    Ok(())
}
