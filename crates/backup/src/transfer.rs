//! Moving whole objects through this process, in bounded memory. Each is checked on its way, so that damage is never
//! copied, and a backup is known to have been sound.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use freshet_bucket::{
    Bucket, CONCURRENT_LARGE_PUTS, LARGE_PUT_BYTES, PART_BYTES, Precondition, Unreachable,
};
use freshet_host::{Host, Lane};
use freshet_model::Error;
use freshet_storage::errors::{damaged, missing, unavailable, unreachable};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::pacing::Pacer;
use crate::pieces::{Pieces, checksum_bytes, is_sound};

/// Memory is shared out in units of this, and every object takes at least one.
const UNIT_BYTES: u64 = 1 << 20;
/// Of one object. At 150 ms a round trip, these carry about 400 MB a second.
const PARTS_IN_FLIGHT: usize = 32;
/// Fewer than a bucket's queue lets through, since a PUT that waits there for long fails.
const MAX_OBJECTS: usize = 512;

/// How far a command has come.
#[derive(Debug, Default)]
pub struct Progress {
    /// The namespaces that it has to do.
    pub namespaces: AtomicU64,
    /// Those that it is done with.
    pub namespaces_done: AtomicU64,
    /// The bytes that it has so far found to need moving.
    pub bytes: AtomicU64,
    /// Those that it has moved.
    pub bytes_done: AtomicU64,
}

/// What all of one command's transfers share. Cheap to clone.
#[derive(Clone)]
pub struct Transfers {
    pub(crate) host: Host,
    /// For a progress bar.
    pub progress: Arc<Progress>,
    units: u64,
    memory: Arc<Semaphore>,
    objects: Arc<Semaphore>,
    large_puts: Arc<Semaphore>,
    pub(crate) uploads: Arc<Pacer>,
    downloads: Arc<Pacer>,
}

/// An object that is to be read and checked.
pub(crate) struct Original<Check> {
    pub bucket: Bucket,
    /// Any of these may hold it. The first that is sound is used.
    pub copies: Vec<Pieces>,
    pub bytes: u64,
    /// Given a copy and its body.
    pub check: Check,
}

/// Unlike a client, the operator is told why the store cannot be reached.
pub(crate) fn failure(error: Unreachable) -> Error {
    if error.is_key_refused { unreachable(error) } else { unavailable(error) }
}

/// The bytes of the `pieces`. Each part is let go once it has been appended, so none is held twice for long.
async fn download(pacer: &Pacer, bucket: &Bucket, pieces: &Pieces) -> Result<Bytes, Error> {
    let mut reads = Vec::new();
    for (key, bytes) in pieces {
        reads.extend((0..*bytes).step_by(PART_BYTES as usize).map(move |start| async move {
            let end = (start + PART_BYTES).min(*bytes);
            let more = if end == *bytes { checksum_bytes(pieces) } else { 0 };
            let part =
                pacer.get(bucket, key, start..end + more).await?.ok_or_else(|| missing(key))?;
            if part.len() as u64 >= end - start {
                Ok(part)
            } else {
                Err(damaged(key, "it is cut short"))
            }
        }));
    }
    let mut parts = stream::iter(reads).buffered(PARTS_IN_FLIGHT);
    let size: u64 = pieces.iter().map(|(_, bytes)| bytes).sum();
    let mut body = Vec::with_capacity((size + checksum_bytes(pieces)) as usize);
    for (key, bytes) in pieces {
        let piece = body.len()..body.len() + *bytes as usize;
        while body.len() < piece.end
            && let Some(part) = parts.try_next().await?
        {
            body.extend_from_slice(&part);
        }
        if !is_sound(&body[piece.clone()], &body[piece.end..]) {
            return Err(damaged(key, "checksum mismatch"));
        }
        body.truncate(piece.end);
    }
    Ok(body.into())
}

async fn acquire(semaphore: &Arc<Semaphore>, permits: u64) -> OwnedSemaphorePermit {
    semaphore.clone().acquire_many_owned(permits as u32).await.expect("it is never closed")
}

impl Transfers {
    /// They hold about `memory_bytes` at most, unless one object alone needs more.
    pub fn new(host: Host, memory_bytes: u64) -> Self {
        let units = (memory_bytes / UNIT_BYTES).clamp(1, 1 << 24);
        let [memory, objects, large_puts] = [units as usize, MAX_OBJECTS, CONCURRENT_LARGE_PUTS]
            .map(|permits| Arc::new(Semaphore::new(permits)));
        let [uploads, downloads] = [(); 2].map(|()| Arc::new(Pacer::new(host.clone())));
        Self {
            host,
            progress: Arc::default(),
            units,
            memory,
            objects,
            large_puts,
            uploads,
            downloads,
        }
    }

    /// Waits for room to hold so many bytes.
    pub(crate) async fn reserve(&self, bytes: u64) -> impl Sized + use<> {
        let charged = bytes + bytes.min(PARTS_IN_FLIGHT as u64 * PART_BYTES);
        acquire(&self.memory, (charged / UNIT_BYTES).clamp(1, self.units)).await
    }

    /// Reads and checks `original`, and gives its bytes to `store`.
    pub(crate) async fn copy<Storing: Future<Output = Result<(), Error>> + Send>(
        &self,
        original: Original<impl Fn(&Pieces, &[u8]) -> Result<(), Error> + Send + Sync + 'static>,
        store: impl FnOnce(Bytes) -> Storing + Send + 'static,
    ) -> Result<(), Error> {
        let room = (self.reserve(original.bytes).await, acquire(&self.objects, 1).await);
        let (this, bytes) = (self.clone(), original.bytes);
        // In a task of its own, since receiving and sending take a core for every few hundred MB a second.
        let copy = async move {
            let (body, ()) = this.read(original).await?;
            store(body).await?;
            this.progress.bytes_done.fetch_add(bytes, Relaxed);
            drop(room);
            Ok(())
        };
        self.host.spawn(copy).await
    }

    /// The object, and what its check gave. The caller has [reserved](Self::reserve) room for it.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        original: Original<impl Fn(&Pieces, &[u8]) -> Result<T, Error> + Send + Sync + 'static>,
    ) -> Result<(Bytes, T), Error> {
        let Original { bucket, copies, check, .. } = original;
        let (check, mut damage) = (Arc::new(check), None);
        // Bytes can be damaged on their way too, so each key gets two tries.
        for pieces in [copies.clone(), copies].concat() {
            let (body, check) = (download(&self.downloads, &bucket, &pieces).await, check.clone());
            let checked = move || {
                let body = body?;
                check(&pieces, &body).map(|found| (body, found))
            };
            match self.host.compute(Lane::Write, checked).await {
                Err(error @ Error::Damaged(_)) => drop(damage.get_or_insert(error)),
                other => return other,
            }
        }
        Err(damage.expect("an object has a key"))
    }

    pub(crate) async fn put(&self, bucket: &Bucket, key: &str, body: Bytes) -> Result<(), Error> {
        if body.len() < LARGE_PUT_BYTES {
            return self
                .uploads
                .put(bucket, key, || body.clone(), &Precondition::None)
                .await
                .map(drop);
        }
        let _turn = acquire(&self.large_puts, 1).await;
        self.uploads.put_large(bucket, key, &body).await
    }
}
