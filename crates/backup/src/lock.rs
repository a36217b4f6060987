//! The archive's lock. Without it, one command could delete an object that another has found there and counts on.
//!
//! Its holder keeps rewriting it. One that stays the same for a while is taken over, so a killed command leaves
//! nothing to clear up. A holder that was only paused finds that out, since it renews the lock before it saves a
//! catalog or deletes anything.

use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::{Object, Swapped, is_partial_file};
use freshet_format::envelope::{self, Stored};
use freshet_model::{Error, refuse};
use freshet_storage::errors::unavailable;
use serde::{Deserialize, Serialize};

use crate::archive::Archive;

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
    archive: Archive,
    token: u64,
    turn: tokio::sync::Mutex<()>,
}

/// Runs `work` under the lock. It fails if another command holds that.
pub(crate) async fn locked<T, Work: Future<Output = Result<T, Error>>>(
    archive: &Archive,
    work: impl FnOnce(Arc<Lock>) -> Work,
) -> Result<T, Error> {
    let (token, turn) = (archive.host.random(), Default::default());
    let lock = Arc::new(Lock { archive: archive.clone(), token, turn });
    lock.acquire().await?;
    let renewals = archive.host.spawn(lock.clone().keep_renewing());
    let result = work(lock.clone()).await;
    // If this fails, the next command only waits a little.
    let _ = lock.rewrite(None).await;
    drop(renewals);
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

impl Lock {
    /// Fails unless the lock is still ours, and will be for some seconds.
    pub async fn renew(&self) -> Result<(), Error> {
        self.rewrite(Some(self.token)).await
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

    async fn keep_renewing(self: Arc<Self>) {
        loop {
            self.archive.host.sleep(RENEWAL_INTERVAL).await;
            let _ = self.renew().await;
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
