//! Works out a large body's MD5 only once for all the PUTs that send it side by side.
//!
//! Each log entry goes under two keys, and in a bulk load hashing is the dearest step of a PUT.
#![allow(clippy::disallowed_methods, reason = "real sockets never run under simulation")]

use std::sync::{Arc, Weak};

use bytes::Bytes;
use md5::{Digest, Md5};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::task::{JoinError, spawn_blocking};

/// At most one for each PUT that is waiting for its digest.
static UNDER_WAY: Mutex<Vec<Weak<Hashing>>> = Mutex::new(Vec::new());

/// One body. It is known by its addresses, which no other can have while this holds its parts.
pub(crate) struct Hashing {
    parts: Vec<Bytes>,
    md5: OnceCell<[u8; 16]>,
}

impl Hashing {
    /// That which is under way for these very `parts`, or else a new one.
    pub(crate) fn of(parts: Vec<Bytes>) -> Arc<Self> {
        let mut under_way = UNDER_WAY.lock();
        under_way.retain(|it| it.strong_count() > 0);
        let place = |part: &Bytes| part.as_ptr_range();
        let is_same = |it: &Arc<Self>| it.parts.iter().map(place).eq(parts.iter().map(place));
        let found = under_way.iter().filter_map(Weak::upgrade).find(is_same);
        found.unwrap_or_else(|| {
            let hashing = Arc::new(Self { parts, md5: OnceCell::new() });
            under_way.push(Arc::downgrade(&hashing));
            hashing
        })
    }

    pub(crate) async fn md5(self: Arc<Self>) -> Result<[u8; 16], JoinError> {
        let body = self.clone();
        self.md5.get_or_try_init(|| spawn_blocking(move || hash(&body.parts))).await.copied()
    }
}

pub(crate) fn hash(parts: &[Bytes]) -> [u8; 16] {
    parts.iter().fold(Md5::new(), Md5::chain_update).finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_very_same_bytes_share_a_digest() {
        let (body, other) = (Bytes::from(vec![1; 99]), Bytes::from(vec![2; 99]));
        let bodies = [body.clone(), body.clone(), body.slice(..98), other];
        let hashings = bodies.clone().map(|it| Hashing::of(vec![it]));
        assert!(Arc::ptr_eq(&hashings[0], &hashings[1]));
        for (hashing, body) in hashings.iter().zip(bodies) {
            assert_eq!(hashing.clone().md5().await.unwrap(), <[u8; 16]>::from(Md5::digest(body)));
        }
    }
}
