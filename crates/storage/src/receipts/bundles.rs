//! Stores [digests](super::digest). A node's small ones share an object, which is called a *bundle*.
//!
//! Most have a few dozen bytes, and all stay for a day. With an object for each, every brief namespace and every
//! few minutes of a quiet one would add another to the bucket.
//!
//! Only its node writes a bundle, and only by appending. So a digest has the same place in every later version.

use std::sync::Arc;

use bytes::Bytes;
use freshet_bucket::{Bucket, Swapped, Tag};
use freshet_format::ObjectId;
use freshet_model::Error;
use parking_lot::Mutex;

use crate::errors::{unavailable, unreachable};
use crate::head::digests::{DigestInfo, PlaceInBundle};
use crate::paths;

const MAX_SMALL_BYTES: usize = 8 << 10;
/// All of it is sent again with each addition.
const MAX_BUNDLE_BYTES: usize = 256 << 10;
/// A bundle outlasts its digests by so long at most.
const MAX_EXCESS_MS: i64 = 3_600_000;

/// The bundle to which one node is adding.
#[derive(Default)]
pub struct Bundles(Mutex<Option<Arc<Bundle>>>);

struct Bundle {
    id: ObjectId,
    until: i64,
    body: Mutex<Vec<u8>>,
    saved: tokio::sync::Mutex<Saved>,
}

#[derive(Default)]
struct Saved {
    bytes: usize,
    tag: Option<Tag>,
    is_in_doubt: bool,
}

impl Bundles {
    /// Stores the `body` of a digest, and gives what a head should say of it.
    pub async fn store(
        &self,
        bucket: &Bucket,
        info: DigestInfo,
        body: Vec<u8>,
    ) -> Result<DigestInfo, Error> {
        if body.len() > MAX_SMALL_BYTES {
            bucket.put(&info.key(), body.into()).await.map_err(unreachable)?;
            return Ok(info);
        }
        let (bundle, offset) = self.append(&info, &body);
        bundle.save_through(bucket, offset + body.len()).await?;
        let place = PlaceInBundle { id: bundle.id, until: bundle.until, offset: offset as u64 };
        Ok(DigestInfo { bundle: Some(place), ..info })
    }

    fn append(&self, info: &DigestInfo, digest: &[u8]) -> (Arc<Bundle>, usize) {
        let mut current = self.0.lock();
        current.take_if(|bundle| {
            !(0..=MAX_EXCESS_MS).contains(&(bundle.until - info.until))
                || bundle.body.lock().len() + digest.len() > MAX_BUNDLE_BYTES
        });
        let bundle = current.get_or_insert_with(|| {
            let (body, saved) = Default::default();
            Arc::new(Bundle { id: info.id, until: info.until + MAX_EXCESS_MS, body, saved })
        });
        let mut body = bundle.body.lock();
        body.extend_from_slice(digest);
        (bundle.clone(), body.len() - digest.len())
    }
}

impl Bundle {
    /// One swap serves all who wait. A plain PUT that landed late would undo later additions.
    async fn save_through(&self, bucket: &Bucket, end: usize) -> Result<(), Error> {
        let (mut saved, key) = (self.saved.lock().await, paths::digest(self.until, self.id));
        if saved.bytes >= end {
            return Ok(());
        }
        if std::mem::replace(&mut saved.is_in_doubt, true) {
            saved.tag = bucket.get(&key).await.map_err(unreachable)?.map(|it| it.tag);
        }
        let body = Bytes::copy_from_slice(&self.body.lock());
        let tag = match bucket.swap(&key, saved.tag.as_ref(), body.clone()).await {
            Swapped::Saved(tag) => Some(tag),
            Swapped::NotSaved => return Err(unavailable("an earlier attempt landed late")),
            Swapped::Unknown(error) => return Err(unreachable(error)),
        };
        *saved = Saved { bytes: body.len(), tag, is_in_doubt: false };
        Ok(())
    }
}
