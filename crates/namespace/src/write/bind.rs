//! Binding a write: checking it against a schema, and converting its values to that schema's types.
//!
//! That takes time in proportion to the request, so a large one is bound off the async threads, and
//! a write is bound a second time only if the schema changes while it waits.

use std::sync::Arc;
use std::time::Duration;

use freshet_governor::within;
use freshet_host::{Host, Lane};
use freshet_model::request::WriteRequest;
use freshet_model::{Batch, Error, Name, Schema};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};

/// Binding less than this takes less time than handing it to another thread.
const INLINE_BIND_BYTES: u64 = 256 << 10;
/// It is less than any pattern counts for.
const INLINE_BIND_TIME: Duration = Duration::from_micros(800);

/// `None` if the namespace does not exist, and the write would not create it.
type Bound = Result<Option<Arc<Batch>>, Error>;

pub(super) async fn bind(
    host: &Host,
    name: &Name,
    request: &Arc<WriteRequest>,
    schema: &Option<Arc<Schema>>,
) -> Bound {
    // The size leaves out filters, and a short one can take long to compile.
    let inline = || within(INLINE_BIND_TIME, u64::MAX, || request.bind(name, schema.as_ref()));
    let inline = (request.logical_bytes() < INLINE_BIND_BYTES).then(inline).flatten();
    let batch = if let Some(batch) = inline {
        batch
    } else {
        let (request, name, schema) = (request.clone(), name.clone(), schema.clone());
        host.compute(Lane::Write, move || request.bind(&name, schema.as_ref())).await
    };
    Ok(batch?.map(Arc::new))
}

/// A write bound as its namespace's first. That is done only if the namespace turns out not to
/// exist, and then once, both to learn whether to claim it and to apply the write. Cheap to clone.
#[derive(Clone)]
pub struct FirstBinding(Shared<BoxFuture<'static, Bound>>);

impl FirstBinding {
    /// Binds nothing yet.
    pub fn new(host: Host, name: Name, request: Arc<WriteRequest>) -> Self {
        Self(async move { bind(&host, &name, &request, &None).await }.boxed().shared())
    }

    /// Whether the write would create the namespace, or why it would be refused.
    pub async fn creates(&self) -> Result<bool, Error> {
        Ok(self.0.clone().await?.is_some())
    }

    pub(super) async fn into_batch(self) -> Bound {
        self.0.await
    }
}
