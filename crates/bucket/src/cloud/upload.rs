//! An upload in parts. If it is dropped incomplete, its parts are discarded: no listing shows them,
//! but they are billed. Azure has no way to ask for that, and discards them itself after a week.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::MultipartId;
use object_store::multipart::PartId;
use object_store::path::Path;

use super::provider::{Client, failed};
use crate::StoreError;
use crate::attempts::NO_REPLY;

/// S3 allows 10,000 parts, so objects may reach 78 GiB.
pub(super) const PART_BYTES: usize = 8 << 20;
/// One for each try at a part. Parts are safe to resend, and one bad one should not cost the rest.
const PART_LIMITS: [Duration; 3] =
    [Duration::from_secs(4), Duration::from_secs(10), Duration::from_secs(30)];
const ABORT_LIMIT: Duration = Duration::from_secs(15);

pub(super) struct Upload {
    client: Arc<dyn Client>,
    path: Path,
    pub id: MultipartId,
    complete: bool,
}

impl Upload {
    pub(super) async fn begin(client: &Arc<dyn Client>, path: Path) -> Result<Self, StoreError> {
        let id = client.create_multipart(&path).await.map_err(failed)?;
        Ok(Self { client: Arc::clone(client), path, id, complete: false })
    }

    /// Sends the parts, `in_flight` at a time, and joins them into the object.
    pub(super) async fn finish(
        mut self,
        parts: BoxStream<'_, Result<Bytes, StoreError>>,
        in_flight: usize,
    ) -> Result<(), StoreError> {
        let sending = parts.enumerate().map(|(index, part)| self.put_part(index, part));
        let sent = sending.buffered(in_flight).boxed().try_collect().await?;
        self.client.complete_multipart(&self.path, &self.id, sent).await.map_err(failed)?;
        self.complete = true;
        Ok(())
    }

    async fn put_part(
        &self,
        index: usize,
        part: Result<Bytes, StoreError>,
    ) -> Result<PartId, StoreError> {
        let part = part?;
        let mut failure = failed(NO_REPLY);
        for limit in PART_LIMITS {
            let put = self.client.put_part(&self.path, &self.id, index, part.clone().into());
            match tokio::time::timeout(limit, put).await {
                Ok(Ok(part)) => return Ok(part),
                Ok(Err(error)) => failure = failed(error),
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
