//! Copying a namespace, which two different nodes may own.
//!
//! The source's owner describes one fresh snapshot as jobs. The destination's owner has them built
//! under its own names, and swaps them all in at once. So a copy is of one instant, nobody sees part
//! of it, and the two namespaces share no object.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::planted;
use freshet_model::{Affected, Error, Name, WriteOutcome};
use freshet_namespace::state::{Documents, Live, State, TailEntry};
use freshet_namespace::{Call, Failure, Freshness, Identity, Owner, Replacement, no_longer_owner};
use freshet_search::{Purpose, SegmentInfo};
use freshet_storage::errors::{not_found, unavailable};
use freshet_storage::head::Contents;
use freshet_storage::indexer::Indexer;
use freshet_storage::job::Work;
use futures::{StreamExt, TryStreamExt, stream};

use crate::intent::{Creation, Intent};
use crate::peer::{self, Description, Message, Reply};
use crate::registry::Registry;

/// How long the source's owner may take to open it.
const DESCRIBE_LIMIT: Duration = Duration::from_secs(10);

/// From the preferred node to the owner, and perhaps back after a release.
const MAX_REDIRECTS: usize = 3;

/// Segments copied at once.
const CONCURRENT_JOBS: usize = 8;

/// The source's side.
pub(crate) async fn describe(registry: &Arc<Registry>, name: &Name, may_claim: bool) -> Reply {
    match describe_fresh(registry, name, may_claim).await {
        Ok(description) => Reply::Described(description),
        Err(Failure::Elsewhere(owner)) => Reply::Elsewhere(owner),
        Err(Failure::Error(Error::NotFound(_))) => Reply::NotFound,
        Err(Failure::Error(error)) => Reply::Failed(error.to_string()),
    }
}

async fn describe_fresh(
    registry: &Arc<Registry>,
    name: &Name,
    may_claim: bool,
) -> Result<Description, Failure> {
    let deadline = registry.context.host.now() + DESCRIBE_LIMIT;
    let owned = registry.open(name, Intent::existing(may_claim), deadline).await?;
    let owner = owned.for_request();
    let State { documents, tail, .. } =
        owner.tenure().read(owner.replica(), deadline, State::clone).await?;
    let snapshot = documents.into_live(name)?.snapshot;
    let schema = snapshot.schema().clone();
    let merges = (0..snapshot.segments().count()).map(|index| {
        Work::merge(schema.clone(), snapshot.merge_of(index..index + 1).share(0), false)
    });
    let entries = tail.iter().map(TailEntry::position_and_bytes);
    let fold = (!tail.is_empty()).then(|| Work::fold(schema.clone(), entries, false));
    let works = merges.chain(fold).collect();
    Ok(Description { schema, size: snapshot.size(), works })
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
    let intent =
        Intent { may_claim: call.may_claim, creation: Creation::Always, ..Intent::default() };
    let owned = registry.open(name, intent, call.deadline).await?;
    let owner = &owned.owner;
    let _in_use = owner.replica().usage().begin_long_request();
    if let Some(outcome) = owner.earlier_outcome(call, &identity).await? {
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
        is_empty(&owner.tenure().fresh_documents(call.deadline).await?)?;
        Ok::<_, Failure>(description)
    };
    let description = match described.await {
        Ok(description) => description,
        // Another attempt at this copy may have finished meanwhile.
        Err(failure) => return owner.earlier_outcome(call, &identity).await?.ok_or(failure),
    };

    let replacement = build(owner, local, source, description).await?;
    // A large copy outlasts an ordinary write's deadline; it goes on while its client waits.
    let call =
        Call { deadline: call.deadline.max(context.host.now() + DESCRIBE_LIMIT), ..call.clone() };
    let allowed = |now: &Documents| if planted("copy-no-recheck") { Ok(()) } else { is_empty(now) };
    owner.replace(&call, &identity, allowed, replacement).await
}

/// Has the segments built under the names of `owner`, and opens them.
async fn build(
    owner: &Owner,
    local: &Indexer,
    source: &Name,
    Description { schema, size, works }: Description,
) -> Result<Replacement, Error> {
    let (context, name) = (owner.replica().context(), owner.replica().name());
    let builds = stream::iter(works).map(|work| owner.build(source, work, local));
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
    let contents = Contents { schema, segments, created_at: now, updated_at: now };
    let live = Live::open(context, name, &contents, Purpose::Write).await.map_err(overtaken)?;
    let upserted = Some(Affected { rows: size.rows, ids: Vec::new() });
    Ok(Replacement {
        documents: Documents::Live(live),
        outputs: products.into_iter().map(|product| product.output).collect(),
        outcome: WriteOutcome {
            upserted,
            logical_bytes: size.logical_bytes,
            ..WriteOutcome::default()
        },
    })
}

async fn ask_owner(registry: &Arc<Registry>, source: &Name) -> Result<Description, Error> {
    let context = &registry.context;
    let mut owner = None;
    for _ in 0..MAX_REDIRECTS {
        let view = context.cluster.view();
        let preferred = view.preferred(source).map(|node| node.incarnation);
        let node = owner.or(preferred).ok_or_else(no_longer_owner)?;
        let may_claim = Some(node) == preferred;
        let reply = if Some(node) == view.me {
            describe(registry, source, may_claim).await
        } else {
            peer::ask(context, node, Message::Describe { name: source.clone(), may_claim }).await?
        };
        match reply {
            Reply::Described(description) => return Ok(description),
            Reply::NotFound => return Err(not_found(source)),
            Reply::Elsewhere(other) => owner = other,
            _ => break,
        }
    }
    Err(no_longer_owner())
}
