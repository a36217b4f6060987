//! Noticing Azure's soft delete, of which the library passes nothing on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};

/// Deletions go in batches, so each one's headers are in the body of the reply.
const SOFTLY_DELETED: &str = "x-ms-delete-type-permanent: false";

/// Wraps a connector, and then each of its clients.
#[derive(Debug)]
pub(super) struct SoftDeleteWatch<T> {
    pub inner: T,
    /// Raised by a reply which says that a deleted blob can be brought back.
    pub keeps_deleted: Arc<AtomicBool>,
}

impl<T: HttpConnector> HttpConnector for SoftDeleteWatch<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (inner, keeps_deleted) = (self.inner.connect(options)?, self.keeps_deleted.clone());
        Ok(HttpClient::new(SoftDeleteWatch { inner, keeps_deleted }))
    }
}

#[async_trait]
impl HttpService for SoftDeleteWatch<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if !request.uri().query().is_some_and(|query| query.contains("comp=batch")) {
            return self.inner.execute(request).await;
        }
        let (head, body) = self.inner.execute(request).await?.into_parts();
        let body = body.bytes().await?;
        if String::from_utf8_lossy(&body).to_ascii_lowercase().contains(SOFTLY_DELETED) {
            self.keeps_deleted.store(true, Relaxed);
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}
