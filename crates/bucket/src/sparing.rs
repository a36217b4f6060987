//! Reading many objects of unknown size in bounded memory.
//!
//! Nearly all are small, so a read first asks for only a few bytes. An object that fills them is read again from
//! its start with a higher limit, once the process has room for that much. So each result comes from one request.

use tokio::sync::Semaphore;

use crate::{Object, Unreachable};

/// The queue's limit on requests bounds the sum of these.
const FIRST_LIMIT_BYTES: u32 = 32 << 10;
const LATER_LIMITS_BYTES: [u32; 3] = [256 << 10, 2 << 20, 16 << 20];
/// What all the later reads may take together. An object beyond their limits is read alone.
const ROOM_BYTES: u32 = 64 << 20;

/// The room that one process has for such reads.
pub(crate) struct Room(Semaphore);

impl Room {
    pub fn new() -> Self {
        Self(Semaphore::new(ROOM_BYTES as usize))
    }

    /// The whole of an object, which `read` gets up to a limit of bytes, or with none.
    pub async fn get<F: Future<Output = Result<Option<Object>, Unreachable>>>(
        &self,
        read: impl Fn(Option<u64>) -> F,
    ) -> Result<Option<Object>, Unreachable> {
        for limit in [FIRST_LIMIT_BYTES].into_iter().chain(LATER_LIMITS_BYTES) {
            let _room = match limit {
                FIRST_LIMIT_BYTES => None,
                _ => Some(self.0.acquire_many(limit).await),
            };
            match read(Some(limit.into())).await? {
                // A range of an empty object may come without its tag.
                Some(object) if object.body.is_empty() => break,
                Some(object) if object.body.len() >= limit as usize => {}
                whole => return Ok(whole),
            }
        }
        let _room = self.0.acquire_many(ROOM_BYTES).await;
        read(None).await
    }
}
