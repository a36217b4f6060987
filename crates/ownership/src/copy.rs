//! Copying a namespace, which two different nodes may own.
//!
//! The source's owner describes one fresh snapshot as jobs. The destination's owner has them built
//! under its own names, and swaps them all in at once. So a copy is of one instant, nobody sees part
//! of it, and the two namespaces share no object.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use freshet_host::planted;
use freshet_model::{Affected, Error, Name, WriteOutcome};
use freshet_namespace::state::{Documents, Live, State, TailEntry};
use freshet_namespace::{
    Call, Failure, Freshness, Identity, Product, Replacement, no_longer_owner,
};
use freshet_search::{Purpose, SegmentInfo};
use freshet_storage::errors::{not_found, unavailable};
use freshet_storage::head::Contents;
use freshet_storage::indexer::Indexer;
use freshet_storage::job::Work;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::oneshot;

use crate::copy_progress::{JobKey, Progress};
use crate::intent::{Creation, Intent};
use crate::owned::Owned;
use crate::peer::{self, Description, Message, Reply};
use crate::registry::Registry;

/// How long the source's owner may take to open it.
const DESCRIBE_LIMIT: Duration = Duration::from_secs(10);

/// From the preferred node to the owner, and perhaps back after a release.
const MAX_REDIRECTS: usize = 3;

/// Segments copied at once.
const CONCURRENT_JOBS: usize = 8;

/// How long an attempt's segments are kept for a resend. The SDKs wait for at most 8 s.
const MAX_RESEND_WAIT: Duration = Duration::from_secs(10);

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

    let replacement = build(&owned, local, source, description).await?;
    // A large copy outlasts an ordinary write's deadline; it goes on while its client waits.
    let call =
        Call { deadline: call.deadline.max(context.host.now() + DESCRIBE_LIMIT), ..call.clone() };
    let allowed = |now: &Documents| if planted("copy-no-recheck") { Ok(()) } else { is_empty(now) };
    owner.replace(&call, &identity, allowed, replacement).await
}

/// Has the segments built under the destination's names, and opens them.
async fn build(
    owned: &Arc<Owned>,
    local: &Indexer,
    source: &Name,
    Description { schema, size, works }: Description,
) -> Result<Replacement, Error> {
    let (context, name) = (owned.owner.replica().context(), owned.owner.replica().name());
    // Neither the source's owner nor our successor keeps objects for a copy that outlasts them.
    let overtaken = |error| match error {
        Error::Damaged(reason) => {
            unavailable(format!("the copy lost one of its objects: {reason}"))
        }
        error => error,
    };
    let products = run_jobs(owned, local, source, works).await.map_err(overtaken)?;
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

/// The product of each of `works`, in order. If this is cancelled or fails, those that are done are
/// kept for a while, for the next attempt.
async fn run_jobs(
    owned: &Arc<Owned>,
    local: &Indexer,
    source: &Name,
    works: Vec<Work>,
) -> Result<Vec<Product>, Error> {
    let keys = Vec::from_iter(works.iter().map(|work| JobKey::new(source, work)));
    let progress = owned.copies.begin(&keys);
    let (_running, ended) = oneshot::channel();
    owned.owner.replica().context().host.detach(keep(owned.clone(), progress.clone(), ended));

    let products = &progress.products;
    let mut jobs = Vec::from_iter(keys.iter().cloned().zip(works));
    jobs.retain(|(key, _)| !products.lock().contains_key(key));
    let builds = stream::iter(jobs).map(|(key, work)| async move {
        let product = owned.owner.build(source, work, local).await?;
        products.lock().insert(key, product);
        Ok::<(), Error>(())
    });
    builds.buffer_unordered(CONCURRENT_JOBS).try_collect::<()>().await?;
    let mut products = products.lock();
    Ok(keys.iter().map(|key| products.remove(key).expect("every job is done")).collect())
}

/// Holds what an attempt leaves unused, and the namespace too: a later owner could not use it.
async fn keep(owned: Arc<Owned>, progress: Arc<Progress>, ended: oneshot::Receiver<Infallible>) {
    let replica = owned.owner.replica();
    let _in_use = replica.usage().begin_long_request();
    let _ = ended.await;
    progress.has_ended.store(true, Ordering::Release);
    if !progress.products.lock().is_empty() {
        let _ = replica.context().host.timeout(MAX_RESEND_WAIT, owned.owner.tenure().ended()).await;
    }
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
