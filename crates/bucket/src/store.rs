//! The narrow interface to object storage: one call is one request, with no retry.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_model::CustomerKey;

/// S3's limit on the keys in one deletion or one page of a listing.
pub(crate) const KEYS_PER_REQUEST: usize = 1000;

/// An object's ETag, or on Google its generation. Equal bodies may have equal tags, so every swapped body must be unique.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Tag(pub String);

/// An object, or the part of it that was asked for.
#[derive(Clone, Debug)]
pub struct Object {
    /// The bytes.
    pub body: Bytes,
    /// The whole object's tag.
    pub tag: Tag,
}

/// One line of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The object's key.
    pub key: String,
    /// Its size.
    pub bytes: u64,
}

/// When a PUT is to be applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Precondition {
    /// Always.
    None,
    /// If the key is absent.
    Absent,
    /// If the object has this tag.
    Matches(Tag),
}

impl Precondition {
    /// Whether a PUT would be applied to a key that holds `current`.
    pub fn holds_for(&self, current: Option<&Object>) -> bool {
        match self {
            Self::None => true,
            Self::Absent => current.is_none(),
            Self::Matches(tag) => current.is_some_and(|object| object.tag == *tag),
        }
    }
}

/// Why a request failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// This attempt was not applied: its precondition was false, or it met another (a 409).
    #[error("the precondition failed")]
    Refused,
    /// The store will never take this write, because of its name or its size.
    #[error("{0}")]
    Unacceptable(String),
    /// The store will not use the customer's key that the object is under, or was to be.
    #[error("{0}")]
    KeyRefused(String),
    /// The store asks for fewer requests. It does not promise that a write was not applied.
    #[error("{0}")]
    Throttled(String),
    /// Anything else. A write may have been applied, or may yet be.
    #[error("{0}")]
    Failed(String),
}

/// How far a call has got. It lets the caller tell a slow transfer from a request that hangs.
#[derive(Debug, Default)]
pub struct Progress {
    size_bytes: AtomicU64,
    received_bytes: AtomicU64,
    /// Whether the caller paces its transfers, so that a slow part of one is not to be sent again.
    pub(crate) is_paced: bool,
}

impl Progress {
    /// For a body that is expected to have this size.
    pub fn of_size(bytes: u64) -> Self {
        Self { size_bytes: bytes.into(), ..Self::default() }
    }

    pub(crate) fn paced() -> Self {
        Self { is_paced: true, ..Self::default() }
    }

    /// Notes the size of the reply's body.
    pub fn announce(&self, bytes: u64) {
        self.size_bytes.store(bytes, Ordering::Relaxed);
    }

    /// Notes that more of the body has arrived.
    pub fn advance(&self, bytes: u64) {
        self.received_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    /// Zero until it is known.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Ordering::Relaxed)
    }

    /// By all of the call's attempts together.
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes.load(Ordering::Relaxed)
    }
}

/// What a store's replies have shown of its keeping what is replaced or deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldVersions {
    /// Nothing.
    Unseen,
    /// One named a version. [`Store::keeps_versions`] tries to read that.
    Named,
    /// That it does.
    Kept,
}

/// Object storage with strongly consistent reads, listings and conditional writes.
#[async_trait]
pub trait Store: Send + Sync + 'static {
    /// The bucket's name and prefix as a URL, without the endpoint. Empty for a store with no name.
    fn location(&self) -> String {
        String::new()
    }
    /// The same store, but it has every object that it writes encrypted under `key`. `None` if it cannot.
    fn encrypting(&self, _key: &Arc<CustomerKey>) -> Option<Arc<dyn Store>> {
        None
    }
    /// How long the store wants between two writes of one key.
    fn rewrite_interval(&self) -> Duration {
        Duration::ZERO
    }
    /// The most keys that one request deletes. A call for more would share one time limit among several.
    fn keys_per_deletion(&self) -> usize {
        KEYS_PER_REQUEST
    }
    /// The room for new rows. Whatever else is left should go to deletions and upkeep.
    fn spare_bytes(&self) -> u64 {
        u64::MAX
    }
    /// Whether [`copy`](Self::copy) passes the bytes through this process, a part at a time.
    fn relays_copies(&self) -> bool {
        false
    }
    /// The object, or a range of it that is cut short at its end; `None` if the key is absent. A range
    /// that starts beyond the end is empty, and may have no tag.
    async fn get(&self, key: &str, range: Option<Range<u64>>)
    -> Result<Option<Object>, StoreError>;
    /// As `get`, reporting the body's size as soon as it is known, and its bytes as they arrive.
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        _progress: &Progress,
    ) -> Result<Option<Object>, StoreError> {
        self.get(key, range).await
    }
    /// Stores an object atomically. It succeeds only on evidence that the store has these very bytes.
    async fn put(&self, key: &str, body: Bytes, when: Precondition) -> Result<Tag, StoreError>;
    /// What the store's own clock may show now, in milliseconds since 1970, if its replies have told.
    fn time_of_day(&self) -> Option<RangeInclusive<i64>> {
        None
    }
    /// Whether the replies so far show that the store keeps what is replaced or deleted.
    async fn keeps_versions(&self) -> Result<bool, StoreError> {
        Ok(false)
    }
    /// What is known of that with no further request.
    fn old_versions(&self) -> OldVersions {
        OldVersions::Unseen
    }
    /// What the store says, if it does not accept our credentials for writing `key`. Stores nothing.
    async fn denies_writing(&self, _key: &str) -> Option<String> {
        None
    }
    /// Sends a PUT to a fresh key as if it had been damaged on its way, and says whether the store
    /// refused it for that. A store in this process has no way on which that could happen.
    async fn refuses_damage(&self, _key: &str, _body: Bytes) -> Result<bool, StoreError> {
        Ok(true)
    }
    /// Stores a large object unconditionally, in parallel parts where the store has them, and
    /// reports each part that is saved.
    async fn put_large(
        &self,
        key: &str,
        body: Bytes,
        _progress: &Progress,
    ) -> Result<(), StoreError> {
        self.put(key, body, Precondition::None).await.map(drop)
    }
    /// Copies an object of up to 5 GiB to the key `to`, atomically. False if `from` is absent.
    /// A store that can do so without sending the bytes to us should.
    async fn copy(&self, from: &str, to: &str) -> Result<bool, StoreError> {
        let Some(object) = self.get(from, None).await? else { return Ok(false) };
        self.put_large(to, object.body, &Progress::default()).await.map(|()| true)
    }
    /// Deletes up to 1,000 keys; absent ones are no error. Deleting an upload note aborts its upload.
    async fn delete(&self, keys: &[String]) -> Result<(), StoreError>;
    /// Up to `limit` keys with `prefix` after `after`, in byte order; fewer only at the end.
    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Listed>, StoreError>;
}
