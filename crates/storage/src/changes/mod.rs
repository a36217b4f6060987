//! Which namespaces have changed since some time, at a cost that follows the changes.
//!
//! Each node [keeps](ChangeLog) the names that it changes in memory, and stores them every few seconds in a *change
//! note*. So no write has a request of its own. What a node has not stored yet is found in one of two ways:
//!
//! - A client's [`Reader`] asks the node. A backup's [`Cursor`] stops at the time up to which its note goes.
//! - The node may be dead. So while it may have such names, its note is *open*, and it acknowledges nothing without a
//!   recent open note. A reader that finds one from a silent node takes every namespace that has a
//!   [marker](crate::retention::marker). Every change has one, which stays until its name is in a note.
//!
//! Each note names the last version of the one before it, and a process's last note has no names. So the loss of any one
//! shows.
//!
//! Times are the bucket's [time of day](Bucket::time_of_day), which a wrong clock moves by only a few seconds.
//! Where the notes cannot tell, the answer is that any namespace may have changed.

mod cursor;
#[cfg(test)]
mod fault_tests;
mod ledger;
mod log;
mod marked;
mod reading;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_format::envelope::{self, Stored};
use freshet_host::Host;
use freshet_model::{Error, Name};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

pub use self::cursor::{Cursor, Found};
pub use self::log::{ChangeLog, Unstored};
pub use self::reading::{Changed, Reader, Witnesses};
use crate::errors::unreachable;
use crate::list::{PAGE_KEYS, list_between, pages};
use crate::paths::CHANGES;

/// More than any two processes' times of day differ, once the store's has corrected both.
pub const CLOCK_MARGIN_MS: i64 = 8_000;
/// A node rewrites one note for this long, and then begins another.
const NOTE_SPAN_MS: i64 = 60_000;
/// An open note lets its node acknowledge changes for this long.
const COVER_MS: i64 = 30_000;
/// How far back the notes are relied on. They are deleted an hour later.
const KEPT_MS: i64 = 24 * 3_600_000;
const CONCURRENT_READS: usize = 64;

#[derive(Default, Serialize, Deserialize)]
struct Note {
    process: u64,
    /// Each of the process's changes up to this time is in this note or an earlier one. It rises with each version,
    /// whatever the clock does, and any later change has a later time. So these times also serve as numbers.
    through: i64,
    /// Whether the process may make further changes before it stores another.
    is_open: bool,
    /// Each with the time of its latest change.
    names: Vec<(Name, i64)>,
    /// The same for [rewrites](ChangeLog::note_rewrite), which no poll lists.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rewritten: Vec<(Name, i64)>,
    /// The names that it may change while this is open, and whose markers a store may
    /// [hide](freshet_bucket::is_hidden_folder). They count as marked.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    hidden: Vec<Name>,
    /// The last that the process stored under another key. Earlier builds do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    previous: Option<Version>,
}

/// One version of a note.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Version {
    key: String,
    through: i64,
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

/// The keys of the notes that were begun `from` that time on, in order. `None` if there are over `most`.
async fn list_notes(bucket: &Bucket, from: i64, most: usize) -> Result<Option<Vec<String>>, Error> {
    let pages = pages(bucket, CHANGES, Some(key(from, 0)), None).take(most / PAGE_KEYS + 1);
    let listed = pages.try_concat().await?;
    let is_all = listed.len() <= most;
    let keys = listed.into_iter().map(|it| it.key).filter(|it| parse_key(it).is_some());
    Ok(is_all.then(|| keys.collect()))
}

/// `None` for each that is lost or damaged.
async fn read_notes(
    bucket: &Bucket,
    keys: Vec<String>,
) -> Result<BTreeMap<String, Option<Note>>, Error> {
    let read = |key: String| async move {
        let object = bucket.get(&key).await.map_err(unreachable)?;
        Ok((key, object.and_then(|it| envelope::decode(&it.body).ok())))
    };
    stream::iter(keys).map(read).buffered(CONCURRENT_READS).try_collect().await
}

/// Whether nodes had begun to store notes by that `time`.
async fn were_kept_by(bucket: &Bucket, time: i64) -> Result<bool, Error> {
    /// Leaves room for a stranger's objects.
    const FIRST_KEYS: usize = 16;
    let listed = bucket.list(CHANGES, None, FIRST_KEYS).await.map_err(unreachable)?;
    Ok(listed.iter().find_map(|it| parse_key(&it.key)).is_some_and(|first| first <= time))
}

/// Stores a closed note of `names`. One with none shows that notes are kept by now.
pub async fn note_once(host: &Host, bucket: &Bucket, names: &[Name]) -> Result<(), Error> {
    let (process, through) = (host.random(), bucket.time_of_day());
    let names = names.iter().map(|name| (name.clone(), through)).collect();
    let note = Note { process, through, names, ..Note::default() };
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
