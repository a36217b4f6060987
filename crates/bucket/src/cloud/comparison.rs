//! Recognising the refusal of a customer's key by what the store does, whatever words it has for it.
//!
//! The store refuses a key if it keeps rejecting a request that needs the key, while it serves a like one that does
//! not. Wrong credentials, a policy on a prefix and an outage fail both.

use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use futures::future::join_all;
use http::StatusCode;
use object_store::{Error, GetOptions, GetRange, PutOptions};

use super::CloudStore;
use super::errors::{failed_request, failed_write, find_rejection};
use crate::encryption::{KEY_TRIALS, NAMESPACES, Rejection, under};
use crate::genuine::Call;
use crate::{Store, StoreError};

/// With so many more pairs of requests, failures at random pass for a refusal less than once in 5,000 times.
const PAIRS: usize = 6;
/// A store also withholds an object that a lifecycle rule has archived.
const ARCHIVED: [&str; 3] = ["InvalidObjectState", "BlobArchived", "BlobBeingRehydrated"];

impl CloudStore {
    /// What it means that a GET of `key` has ended with `error`.
    pub(super) async fn explain_read(&self, key: &str, error: Error) -> StoreError {
        let may_have_key = key.starts_with(KEY_TRIALS) || key.starts_with(NAMESPACES);
        match suspect(&error) {
            Some(rejection) if may_have_key && self.withholds(key).await => {
                StoreError::KeyRefused(rejection.to_string())
            }
            _ => failed_request(error),
        }
    }

    /// The same for a PUT.
    pub(super) async fn explain_write(&self, error: Error) -> StoreError {
        match suspect(&error).filter(|_| self.encryption.is_some()) {
            Some(rejection) if self.takes_only_plain_writes().await => {
                StoreError::KeyRefused(rejection.to_string())
            }
            _ => failed_write(error),
        }
    }

    /// Whether the store has `key` and will not give it out, though it answers for the name beside it.
    async fn withholds(&self, key: &str) -> bool {
        let failure = async |key: &str| {
            let (range, extensions) = (Some(GetRange::Bounded(0..1)), Call::Get.mark());
            let options = GetOptions { range, extensions, ..GetOptions::default() };
            self.client.get_opts(&self.path(key).ok()?, options).await.err()
        };
        let beside = format!("{key}~");
        let answers = async || matches!(failure(&beside).await, Some(Error::NotFound { .. }));
        // In an outage, this is the only request that is added.
        if !answers().await {
            return false;
        }
        let differs = async |_| {
            let (failure, answers) = futures::join!(failure(key), answers());
            answers && failure.is_some_and(|error| suspect(&error).is_some())
        };
        let has_any =
            async |prefix| self.list(prefix, None, 1).await.is_ok_and(|it| !it.is_empty());
        let (pairs, exists, has_customers_keys) =
            futures::join!(join_all((0..PAIRS).map(differs)), has_any(key), has_any(KEY_TRIALS));
        exists && has_customers_keys && !pairs.contains(&false)
    }

    /// Whether the store saves empty objects under its own key, and none under ours.
    async fn takes_only_plain_writes(&self) -> bool {
        // Each has a name of its own, since a store may limit the writes to one.
        let nonce = RandomState::new().hash_one(0);
        let keys =
            Vec::from_iter((0..2 * PAIRS).map(|it| format!("{KEY_TRIALS}~{nonce:016x}-{it}")));
        let put = async |key: &str, encryption| {
            let options = PutOptions { extensions: Call::Put.mark(), ..PutOptions::default() };
            let path = self.path(key).ok()?;
            Some(under(encryption, self.client.put_opts(&path, Bytes::new().into(), options)).await)
        };
        let differs = async |pair: usize| {
            let (ours, plain) = (&keys[2 * pair], &keys[2 * pair + 1]);
            let outcomes = futures::join!(put(ours, &self.encryption), put(plain, &None));
            matches!(outcomes, (Some(Err(error)), Some(Ok(_))) if suspect(&error).is_some())
        };
        // In an outage, only the first pair is sent.
        let goes_on = differs(0).await;
        let pairs = if goes_on { PAIRS } else { 1 };
        let others = join_all((1..pairs).map(differs)).await;
        let _ = self.delete_objects(&keys[..2 * pairs]).await;
        goes_on && !others.contains(&false)
    }
}

/// The rejection in `error`, if it may be a refusal. The store's own failure never is.
fn suspect(error: &Error) -> Option<Rejection> {
    find_rejection(error).filter(|rejection| match rejection.status {
        _ if ARCHIVED.contains(&rejection.code.as_str()) => false,
        StatusCode::NOT_IMPLEMENTED => true,
        StatusCode::NOT_FOUND if matches!(error, Error::NotFound { .. }) => false,
        status => {
            matches!(status.as_u16(), 400..=407 | 409 | 410 | 422..=424) && !rejection.will_pass()
        }
    })
}
