//! Copying a namespace. The source's owner describes one fresh snapshot as jobs; the destination's
//! owner has them built under its own names, and publishes them all in one swap.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::planted;
use freshet_model::{Affected, Error, Name, Schema, Size, WriteOutcome};
use freshet_namespace::Call;
use freshet_namespace::failure::{Failure, no_longer_owner};
use freshet_namespace::state::{Documents, Live, State, TailEntry};
use freshet_namespace::write::{Identity, Replacement};
use freshet_search::{SegmentInfo, Snapshot};
use freshet_storage::errors::{not_found, unavailable};
use freshet_storage::head::Contents;
use freshet_storage::indexer::Indexer;
use freshet_storage::job::Work;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::claim::Intent;
use crate::peer::{self, Message, Reply};
use crate::registry::Registry;

/// How long the source's owner may take to open it.
const DESCRIBE_LIMIT: Duration = Duration::from_secs(10);

/// From the preferred node to the owner, and perhaps back after a release.
const MAX_REDIRECTS: usize = 3;

/// Segments copied at once.
const CONCURRENT_JOBS: usize = 8;

/// A namespace at one instant, as jobs whose segments hold each live document once.
#[derive(Serialize, Deserialize)]
pub(crate) struct Description {
    schema: Arc<Schema>,
    size: Size,
    works: Vec<Work>,
}

impl Description {
    fn of(snapshot: &Snapshot, state: &State) -> Self {
        let schema = snapshot.schema().clone();
        let merges = (0..snapshot.segments().count())
            .map(|index| Work::merge(snapshot, index..index + 1, false));
        let fold = (!state.tail.is_empty()).then(|| {
            Work::fold(schema.clone(), state.tail.iter().map(TailEntry::position_and_bytes), false)
        });
        Self { schema, size: snapshot.size(), works: merges.chain(fold).collect() }
    }
}

/// The source's side.
pub(crate) async fn describe(
    registry: &Arc<Registry>,
    name: &Name,
    may_claim: bool,
) -> Result<Description, Failure> {
    let deadline = registry.context.host.now() + DESCRIBE_LIMIT;
    let namespace = registry.open(name, Intent { may_claim, may_create: false }, deadline).await?;
    namespace.usage.note_request();
    let state = namespace.read(State::clone)?;
    namespace.prove(deadline).await?;
    Ok(Description::of(&state.documents.clone().into_live(name)?.snapshot, &state))
}

/// The destination's side. With no indexer in the cluster, `local` does the jobs.
pub(crate) async fn copy(
    registry: &Arc<Registry>,
    local: &Indexer,
    call: &Call,
    source: &Name,
    identity: Identity,
) -> Result<WriteOutcome, Failure> {
    let (context, name) = (&registry.context, &call.name);
    let namespace = registry
        .open(name, Intent { may_claim: call.may_claim, may_create: true }, call.deadline)
        .await?;
    let _in_use = namespace.usage.begin_long_request();
    if let Some(outcome) = namespace.committed_receipt(call, &identity).await? {
        return Ok(outcome);
    }
    let is_empty = |documents: &Documents| match documents.existing()? {
        Some(live) if live.snapshot.size().rows > 0 => Err(Error::Invalid(format!(
            "`copy_from_namespace`: the destination '{name}' already has documents"
        ))),
        _ => Ok(()),
    };
    let described = async {
        let description = ask_owner(registry, source).await?;
        is_empty(&namespace.fresh_documents(call.deadline).await?)?;
        Ok::<_, Failure>(description)
    };
    let Description { schema, size, works } = match described.await {
        Ok(description) => description,
        // Another attempt at this copy may have finished meanwhile.
        Err(failure) => return namespace.committed_receipt(call, &identity).await?.ok_or(failure),
    };

    let builds = stream::iter(works).map(|work| namespace.build(source, work, Some(local)));
    // Neither the source's owner nor our successor keeps objects for a copy that outlasts them.
    let overtaken = |error| match error {
        Error::Damaged(reason) => {
            unavailable(format!("the copy lost one of its objects: {reason}"))
        }
        error => error,
    };
    let products: Vec<_> =
        builds.buffered(CONCURRENT_JOBS).try_collect().await.map_err(overtaken)?;
    let built = products.iter().filter_map(|product| product.segment.as_ref());
    let segments: Vec<SegmentInfo> = built.map(|segment| segment.info().clone()).collect();
    let now = context.host.wall_time();
    let live =
        Live::open(context, name, &Contents { schema, segments, created_at: now, updated_at: now })
            .await
            .map_err(overtaken)?;
    let upserted = Some(Affected { rows: size.rows, ids: Vec::new() });
    let replacement = Replacement {
        documents: Documents::Live(live),
        outputs: products.into_iter().map(|product| product.output).collect(),
        outcome: WriteOutcome {
            upserted,
            logical_bytes: size.logical_bytes,
            ..WriteOutcome::default()
        },
    };
    // A large copy outlasts an ordinary write's deadline; its client's patience is the limit.
    let call =
        Call { deadline: call.deadline.max(context.host.now() + DESCRIBE_LIMIT), ..call.clone() };
    let allowed = |now: &Documents| if planted("copy-no-recheck") { Ok(()) } else { is_empty(now) };
    namespace.replace(&call, &identity, allowed, replacement).await
}

async fn ask_owner(registry: &Arc<Registry>, source: &Name) -> Result<Description, Error> {
    let context = &registry.context;
    let mut owner = None;
    for _ in 0..MAX_REDIRECTS {
        let view = context.cluster.view();
        let preferred = view.preferred(source).map(|node| node.incarnation);
        let node = owner.or(preferred).ok_or_else(no_longer_owner)?;
        let message =
            Message::Describe { name: source.clone(), may_claim: Some(node) == preferred };
        let reply = if Some(node) == view.me {
            peer::reply_to(registry, message).await
        } else {
            peer::ask(context, node, message).await?
        };
        match reply {
            Reply::Described(description) => return Ok(description),
            Reply::NotFound => return Err(not_found(source)),
            Reply::Elsewhere(other) => owner = other,
            Reply::Done | Reply::Room(_) | Reply::Failed(_) => break,
        }
    }
    Err(no_longer_owner())
}
