//! Binding a write: checking it against a schema, and converting its values to that schema's types.
//!
//! That takes time in proportion to the request, so a large one is bound off the async threads, and
//! a write is bound a second time only if the schema changes while it waits.
//!
//! The parser has charged only for what the client sent, and a schema can make much more of that. So every
//! binding runs under a meter.

use std::sync::Arc;
use std::time::Duration;

use freshet_governor::{Pool, Reservation, UNCHARGED_REQUEST_BYTES, within};
use freshet_host::{Host, Lane, Share};
use freshet_model::request::WriteRequest;
use freshet_model::{Batch, Error, Name, Schema};
use freshet_storage::features::FORMAT_9;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};

use crate::call::Call;
use crate::context::Context;
use crate::inline_budget::InlineBudget;

/// Binding less than this takes less time than handing it to another thread.
const INLINE_BIND_BYTES: u64 = 256 << 10;
/// It is less than any pattern counts for.
const INLINE_BIND_TIME: Duration = Duration::from_micros(800);

/// `None` if the namespace does not exist, and the write would not create it.
type Outcome = Result<Option<Bound>, Error>;

/// A write that is bound. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Bound {
    pub batch: Arc<Batch>,
    /// Covers what binding has made, if that is much: compiled filters, paths' values and vectors.
    _memory: Option<Arc<Reservation>>,
}

pub(crate) async fn bind(
    context: &Context,
    name: &Name,
    request: &Arc<WriteRequest>,
    schema: &Option<Arc<Schema>>,
    held_bytes: u64,
) -> Outcome {
    let memory = reserve(context, held_bytes);
    let means = (&context.host, &context.inline_writes, has_format_9(context));
    bind_within(means, name, request, schema, memory).await
}

fn has_format_9(context: &Context) -> bool {
    context.cluster.view().roster.is_on(FORMAT_9)
}

/// The memory counts against the key of the current task, whose request has `held_bytes` already.
fn reserve(context: &Context, held_bytes: u64) -> Reservation {
    context.memory.reserve(Pool::Requests, Share::current().tenant).beside(held_bytes)
}

async fn bind_within(
    (host, budget, has_format_9): (&Host, &InlineBudget, bool),
    name: &Name,
    request: &Arc<WriteRequest>,
    schema: &Option<Arc<Schema>>,
    memory: Reservation,
) -> Outcome {
    // The size leaves out filters, and a short one can take long to compile.
    let bind = || request.bind_in(name, schema.as_ref(), has_format_9);
    let inline = || within(INLINE_BIND_TIME, UNCHARGED_REQUEST_BYTES, bind);
    let is_brief = request.logical_bytes() < INLINE_BIND_BYTES && budget.has_room(host);
    if let Some(batch) = is_brief.then(|| budget.spend(host, inline)).flatten() {
        return Ok(batch?.map(|batch| Bound { batch: Arc::new(batch), _memory: None }));
    }
    let (request, name, schema) = (request.clone(), name.clone(), schema.clone());
    let metered = move || {
        let batch = memory.cover(|| request.bind_in(&name, schema.as_ref(), has_format_9))??;
        Ok(batch.map(|batch| Bound { batch: Arc::new(batch), _memory: Some(Arc::new(memory)) }))
    };
    host.compute(Lane::Write, metered).await
}

/// A write bound as its namespace's first. That is done only if the namespace turns out not to
/// exist, and then once, both to learn whether to claim it and to apply the write. Cheap to clone.
#[derive(Clone)]
pub struct FirstBinding(Shared<BoxFuture<'static, Outcome>>);

impl FirstBinding {
    /// Binds nothing yet.
    pub fn new(context: &Context, call: &Call, request: Arc<WriteRequest>) -> Self {
        let (host, name) = (context.host.clone(), call.name.clone());
        let (memory, budget) = (reserve(context, call.held_bytes), context.inline_writes.clone());
        let has_format_9 = has_format_9(context);
        let bound = async move {
            bind_within((&host, &budget, has_format_9), &name, &request, &None, memory).await
        };
        Self(bound.boxed().shared())
    }

    /// Whether the write would create the namespace, or why it would be refused.
    pub async fn creates(&self) -> Result<bool, Error> {
        Ok(self.0.clone().await?.is_some())
    }

    pub(super) async fn into_batch(self) -> Outcome {
        self.0.await
    }
}
