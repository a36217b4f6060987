//! An upload in parts. If it is dropped incomplete, its parts are discarded: no listing shows them,
//! but they are billed. On Azure that is left to whoever deletes the upload's note.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{BoxStream, FuturesUnordered};
use object_store::MultipartId;
use object_store::multipart::PartId;
use object_store::path::Path;
use tokio::time::Instant;

use super::errors::{failed, failed_request};
use super::provider::Client;
use crate::attempts::NO_REPLY;
use crate::{Progress, StoreError};

/// S3 allows 10,000 parts, so objects may reach 78 GiB.
pub(super) const PART_BYTES: usize = 8 << 20;
/// One for each try at a part. Parts are safe to resend, and one bad one should not cost the rest.
/// The last lets the first parts share a link of 128 KiB/s.
const PART_LIMITS: [Duration; 3] =
    [Duration::from_secs(4), Duration::from_secs(10), Duration::from_secs(300)];
/// Parts share the link, so more of them make each slower. As many are kept in flight as would take
/// about this long, which is well within the first limit.
const TARGET_PART_TIME: Duration = Duration::from_millis(1500);
/// A link of 10 MB/s carries this many within that limit.
const FIRST_IN_FLIGHT: usize = 4;
const ABORT_LIMIT: Duration = Duration::from_secs(15);

pub(super) struct Upload {
    client: Arc<dyn Client>,
    path: Path,
    pub id: MultipartId,
    complete: bool,
}

impl Upload {
    pub(super) async fn begin(client: &Arc<dyn Client>, path: Path) -> Result<Self, StoreError> {
        let id = client.create_multipart(&path).await.map_err(failed_request)?;
        Ok(Self { client: Arc::clone(client), path, id, complete: false })
    }

    /// Sends the parts, at most `max_in_flight` at a time, and joins them into the object.
    pub(super) async fn finish(
        mut self,
        parts: BoxStream<'_, Result<Bytes, StoreError>>,
        max_in_flight: usize,
        progress: &Progress,
    ) -> Result<(), StoreError> {
        let sent = self.put_parts(parts, max_in_flight, progress).await?;
        self.client.complete_multipart(&self.path, &self.id, sent).await.map_err(failed_request)?;
        self.complete = true;
        Ok(())
    }

    async fn put_parts(
        &self,
        parts: BoxStream<'_, Result<Bytes, StoreError>>,
        max_in_flight: usize,
        progress: &Progress,
    ) -> Result<Vec<PartId>, StoreError> {
        // A try that is given up goes on filling the link.
        let limits = if progress.is_paced { [PART_LIMITS[2]; 3] } else { PART_LIMITS };
        let send = |index, part: Bytes, among: usize| async move {
            let (began, bytes) = (Instant::now(), part.len() as u64);
            let id = self.put_part(index, part, limits).await?;
            progress.advance(bytes);
            let affordable = among as f64 * TARGET_PART_TIME.div_duration_f64(began.elapsed());
            Ok::<_, StoreError>((index, id, affordable as usize))
        };
        let mut parts = parts.enumerate().fuse();
        let (mut sending, mut sent) = (FuturesUnordered::new(), Vec::new());
        let mut in_flight = FIRST_IN_FLIGHT.min(max_in_flight);
        loop {
            while sending.len() < in_flight
                && let Some((index, part)) = parts.next().await
            {
                sending.push(send(index, part?, in_flight));
            }
            let Some(ended) = sending.next().await else { break };
            let (index, id, affordable) = ended?;
            sent.push((index, id));
            in_flight = affordable.clamp(1, max_in_flight);
        }
        sent.sort_by_key(|(index, _)| *index);
        Ok(sent.into_iter().map(|(_, id)| id).collect())
    }

    async fn put_part(
        &self,
        index: usize,
        part: Bytes,
        limits: [Duration; 3],
    ) -> Result<PartId, StoreError> {
        let mut failure = failed(NO_REPLY);
        for limit in limits {
            let put = self.client.put_part(&self.path, &self.id, index, part.clone().into());
            match tokio::time::timeout(limit, put).await {
                Ok(Ok(part)) => return Ok(part),
                Ok(Err(error)) => failure = failed_request(error),
                Err(_) => {}
            }
        }
        Err(failure)
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if !self.complete
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let (client, path, id) = (Arc::clone(&self.client), self.path.clone(), self.id.clone());
            runtime.spawn(async move {
                tokio::time::timeout(ABORT_LIMIT, client.abort_multipart(&path, &id)).await
            });
        }
    }
}
