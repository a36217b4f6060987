//! The archive's lock. Without it, one command could delete an object that another has found there and counts on.
//!
//! Its holder keeps rewriting it. One that stays the same for a while is taken over, so a killed command leaves
//! nothing to clear up. But its holder may only have been paused, and any of its requests may land at any later time.
//! So looking at the lock before a write is not enough, and the store itself must refuse the write. Each has three steps:
//!
//! 1. Store a [placeholder] under a new key.
//! 2. See that the lock is still ours. Any successor therefore finds that placeholder in its listings.
//! 3. Replace it, on the condition that it is still there.
//!
//! A successor stops the third step by changing or deleting the placeholder. It does so for every catalog and
//! [removal](crate::removal) as it takes over, and for a namespace's files when it erases them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{Bucket, Listed, Object, Precondition, Swapped, Tag, is_partial_file};
use freshet_format::envelope::{self, Stored};
use freshet_model::{Error, refuse};
use freshet_storage::errors::unavailable;
use serde::{Deserialize, Serialize};

use crate::archive::Archive;
use crate::pacing::Pacer;
use crate::placeholder;
use crate::transfer::failure;

/// It is never deleted, and so also marks the place as an archive.
const KEY: &str = "freshet-backups";

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A holder that misses so many renewals has lost the lock.
const MAX_MISSED_RENEWALS: usize = 10;
const MAX_SWAPS: usize = 4;

#[derive(Serialize, Deserialize)]
struct Holder {
    /// `None` once it is released.
    token: Option<u64>,
    nonce: u64,
}

impl Stored for Holder {
    const MAGIC: [u8; 4] = *b"FRBL";
}

/// The sole right to change an archive.
pub(crate) struct Lock {
    pub archive: Archive,
    uploads: Arc<Pacer>,
    token: u64,
    turn: tokio::sync::Mutex<()>,
    /// How many confirmations have been asked for.
    asked: AtomicU64,
    /// How many of those the last read answered, and its failure.
    confirmed: tokio::sync::Mutex<(u64, Option<Error>)>,
}

/// Runs `work` under the lock. It fails if another command holds that, or takes it.
pub(crate) async fn locked<T, Work: Future<Output = Result<T, Error>>>(
    archive: &Archive,
    uploads: Arc<Pacer>,
    work: impl FnOnce(Arc<Lock>) -> Work,
) -> Result<T, Error> {
    let (token, (turn, asked, confirmed)) = (archive.host.random(), Default::default());
    let lock = Arc::new(Lock { archive: archive.clone(), uploads, token, turn, asked, confirmed });
    lock.acquire().await?;
    let mut renewals = archive.host.spawn(lock.clone().renew_until_lost());
    let result = tokio::select! {
        biased;
        result = work(lock.clone()) => result,
        loss = &mut renewals => return Err(loss),
    };
    // If this fails, the next command only waits a little.
    let _ = lock.rewrite(None).await;
    result
}

/// Whether a backup has ever been begun there.
pub(crate) async fn is_archive(archive: &Archive) -> Result<bool, Error> {
    let has_lock = archive.bucket.get(KEY).await.map_err(unavailable)?.is_some();
    Ok(has_lock || !archive.times().await?.is_empty())
}

fn token_in(object: Option<&Object>) -> Option<u64> {
    envelope::decode::<Holder>(&object?.body).ok()?.token
}

fn keeps_refusing(key: &str) -> Error {
    unavailable(format!("the store keeps refusing {key}"))
}

impl Lock {
    /// Stores `body` under a `key` that has never been used. `bucket` is the archive's, perhaps with a customer's key.
    pub async fn create(&self, bucket: &Bucket, key: &str, body: Bytes) -> Result<(), Error> {
        let tag = self.put_placeholder(bucket, key).await?;
        self.confirm().await?;
        self.replace(bucket, key, tag, body).await
    }

    /// Stores `body` in the place of what has this `tag`. It fails if another command has changed that.
    pub async fn replace(
        &self,
        bucket: &Bucket,
        key: &str,
        tag: Tag,
        body: Bytes,
    ) -> Result<(), Error> {
        let when = Precondition::Matches(tag);
        for _ in 0..MAX_SWAPS {
            if self.uploads.put(bucket, key, || body.clone(), &when).await?.is_some() {
                return Ok(());
            }
            match bucket.get(key).await.map_err(failure)? {
                Some(found) if found.body == body => return Ok(()),
                // It met another request, and nothing was stored.
                found if when.holds_for(found.as_ref()) => {}
                _ => return Err(self.busy()),
            }
        }
        Err(keeps_refusing(key))
    }

    /// If the object is an earlier holder's placeholder, sees to it that this is replaced by now, or never.
    pub async fn void(&self, Listed { key, bytes }: &Listed) -> Result<(), Error> {
        if *bytes != placeholder::BYTES || is_partial_file(key) {
            return Ok(());
        }
        let bucket = &self.archive.bucket;
        for _ in 0..MAX_SWAPS {
            let found = bucket.get(key).await.map_err(unavailable)?;
            let is_theirs =
                |it: &Object| placeholder::token_in(&it.body).is_some_and(|it| it != self.token);
            let Some(Object { tag, .. }) = found.filter(is_theirs) else { return Ok(()) };
            // Otherwise it might be a later holder's.
            self.confirm().await?;
            self.uploads
                .put(bucket, key, || self.placeholder(), &Precondition::Matches(tag))
                .await?;
        }
        Err(keeps_refusing(key))
    }

    /// Fails unless the lock was still ours when this was called. Callers share their reads.
    pub async fn confirm(&self) -> Result<(), Error> {
        let number = self.asked.fetch_add(1, SeqCst) + 1;
        let (answered, refusal) = &mut *self.confirmed.lock().await;
        if *answered < number {
            let asked = self.asked.load(SeqCst);
            let holder = self.read().await.map(|found| token_in(found.as_ref()));
            let check = |holder| if holder == Some(self.token) { Ok(()) } else { Err(self.busy()) };
            (*answered, *refusal) = (asked, holder.and_then(check).err());
        }
        refusal.clone().map_or(Ok(()), Err)
    }

    fn placeholder(&self) -> Bytes {
        placeholder::encode(self.token, self.archive.host.random())
    }

    async fn put_placeholder(&self, bucket: &Bucket, key: &str) -> Result<Tag, Error> {
        for _ in 0..MAX_SWAPS {
            let put = self.uploads.put(bucket, key, || self.placeholder(), &Precondition::Absent);
            if let Some(tag) = put.await? {
                return Ok(tag);
            }
            if let Some(Object { body, tag }) = bucket.get(key).await.map_err(failure)? {
                let is_ours = placeholder::token_in(&body) == Some(self.token);
                return if is_ours { Ok(tag) } else { Err(self.busy()) };
            }
        }
        Err(keeps_refusing(key))
    }

    async fn acquire(&self) -> Result<(), Error> {
        let found = self.read().await?;
        if found.is_none() {
            self.check_is_unused().await?;
        }
        for _ in (0..MAX_MISSED_RENEWALS).filter(|_| token_in(found.as_ref()).is_some()) {
            self.archive.host.sleep(RENEWAL_INTERVAL).await;
            if self.read().await?.map(|it| it.tag) != found.clone().map(|it| it.tag) {
                return Err(self.busy());
            }
        }
        match self.swap(found, Some(self.token)).await {
            Swapped::Saved(_) => Ok(()),
            Swapped::NotSaved => Err(self.busy()),
            Swapped::Unknown(error) => Err(unavailable(error)),
        }
    }

    /// A mistyped URL must not mix backups with a cluster, or with anything else.
    async fn check_is_unused(&self) -> Result<(), Error> {
        const MAX_LISTED: usize = 100;
        let Archive { bucket, .. } = &self.archive;
        let listed = bucket.list("", None, MAX_LISTED).await.map_err(unavailable)?;
        let stranger = listed.iter().find(|it| it.key != KEY && !is_partial_file(&it.key));
        if let Some(object) = stranger
            && self.archive.times().await?.is_empty()
        {
            let (location, key) = (bucket.location(), &object.key);
            refuse!("{location} holds `{key}`, and no backups: choose a place that is empty");
        }
        Ok(())
    }

    async fn renew_until_lost(self: Arc<Self>) -> Error {
        loop {
            self.archive.host.sleep(RENEWAL_INTERVAL).await;
            if let Err(loss @ Error::Invalid(_)) = self.rewrite(Some(self.token)).await {
                return loss;
            }
        }
    }

    async fn rewrite(&self, token: Option<u64>) -> Result<(), Error> {
        let _turn = self.turn.lock().await;
        // An earlier renewal whose outcome was unknown may land at any time.
        for _ in 0..MAX_SWAPS {
            let found = self.read().await?;
            if token_in(found.as_ref()) != Some(self.token) {
                return Err(self.busy());
            }
            if let Swapped::Saved(_) = self.swap(found, token).await {
                return Ok(());
            }
        }
        Err(unavailable("the lock on the backups could not be renewed"))
    }

    async fn read(&self) -> Result<Option<Object>, Error> {
        self.archive.bucket.get(KEY).await.map_err(unavailable)
    }

    async fn swap(&self, found: Option<Object>, token: Option<u64>) -> Swapped {
        let body = envelope::encode(&Holder { token, nonce: self.archive.host.random() });
        self.archive.bucket.swap(KEY, found.map(|it| it.tag).as_ref(), body).await
    }

    fn busy(&self) -> Error {
        let location = self.archive.bucket.location();
        Error::Invalid(format!("another command is changing the backups at {location}"))
    }
}
