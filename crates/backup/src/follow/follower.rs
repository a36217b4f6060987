//! What a following backup is given, and what it tells.

use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_model::{Error, Name};

use crate::archive::Archive;
use crate::rekeying::Rekey;
use crate::take::Taken;
use crate::transfer::Transfers;

/// What a [`Follower`] tells as it goes.
#[derive(Debug)]
pub enum Event<'a> {
    /// It has begun with an ordinary backup.
    Began(&'a Taken),
    /// A catalog has been saved.
    Saved {
        /// Its time.
        time: i64,
        /// It has every write that was acknowledged before this.
        complete_until: i64,
        /// How many namespaces it holds.
        namespaces: usize,
        /// How many of those are not as in the backup before.
        changed: usize,
        /// How many could not be backed up when they were last tried.
        failing: usize,
    },
    /// A namespace could not be backed up, and not only by bad luck. It will be tried again.
    Failed(&'a Name, &'a Error),
    /// Something else has failed, and will be tried again.
    Trouble(&'a Error),
}

/// Keeps an archive up to date with the cluster in `source`.
pub struct Follower<'a> {
    /// The cluster's bucket.
    pub source: &'a Bucket,
    /// Where the backups go.
    pub archive: &'a Archive,
    /// What moves the objects.
    pub transfers: &'a Transfers,
    /// See [`Options::keep`](crate::Options::keep).
    pub keep: Option<Duration>,
    /// See [`Options::rekeys`](crate::Options::rekeys).
    pub rekeys: &'a [Rekey],
    /// Hears of each event.
    pub report: &'a (dyn Fn(Event<'_>) + Sync),
}
