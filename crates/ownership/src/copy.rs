//! Copying a namespace, which two different nodes may own.
//!
//! The source's owner describes one fresh snapshot. The destination's owner *stages* it: it has the
//! objects copied under its own names, while the source's owner [holds](freshet_namespace::Holds)
//! them. It then swaps them all in at once. So a copy is of one instant, and nobody sees part of it.
//!
//! Staging may take longer than any client waits, so it goes on when its request has ended. The swap
//! does not: only a request that is still waiting makes it, so a copy that was given up never appears.
//!
//! A snapshot must have every write that was acknowledged before its request was first sent. Only an
//! idempotency key shows that an attempt is a resend, which may use the snapshot of an earlier one.
//! Any other attempt may be a new request. It takes a snapshot of its own, and copies only the
//! segments that are new in it. If it finds the source deleted, the earlier snapshot may be the last
//! of that data, so a request that is like the earlier one in every way finishes that.
//! If the destination has lost that snapshot, the request gets the [spare](freshet_storage::retention::copies) that
//! the deletion left.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Incarnation, Standing};
use freshet_host::planted;
use freshet_model::{CopyRequest, Error, Name, WriteOutcome};
use freshet_namespace::state::{Documents, State};
use freshet_namespace::{
    Asker, Call, Description, Failure, Freshness, HOLD_TIME, Identity, no_longer_owner,
};
use freshet_storage::errors::{not_found, unavailable};
use freshet_storage::head::SavedHead;
use freshet_storage::indexer::Indexer;
use freshet_storage::paths::Part;
use freshet_storage::receipts::{Refusal, RequestHash};
use freshet_storage::retention::copies::CopyId;
use futures::future::join_all;
use tokio::sync::oneshot;

use crate::peer::{self, Message, Reply};
use crate::registry::Registry;
use crate::registry::incoming_copy::{HeldSnapshot, Progress, Turn};
use crate::registry::intent::{Creation, Intent};
use crate::registry::owned::Owned;

/// How long the source's owner may take to open it.
const DESCRIBE_LIMIT: Duration = Duration::from_secs(10);

/// How long past an ordinary write's deadline a request waits for staging, and then for the swap.
/// Together they are less than the router's patience, so that the client is told what happened.
const STAGING_OVERRUN: Duration = Duration::from_secs(20);
const SWAP_LIMIT: Duration = Duration::from_secs(8);

/// The pause between renewals of a hold, and the limit for each of a renewal's two steps.
const RENEWAL_STEP: Duration = Duration::from_secs(2);
const _: () = assert!(2 * 3 * RENEWAL_STEP.as_secs() < HOLD_TIME.as_secs(), "one renewal may fail");

/// A snapshot may fail for a reason that a new one would not have. So after this many failures of one
/// snapshot a resend asks for a new one, and after the second number the old one is given up.
const FAILURES_BEFORE_NEW_SNAPSHOT: u32 = 3;
const MAX_FAILURES: u32 = 20;

/// The source's side.
pub(crate) async fn describe(
    registry: &Arc<Registry>,
    name: &Name,
    may_claim: bool,
    asker: Asker,
) -> Reply {
    let deadline = registry.context.host.now() + DESCRIBE_LIMIT;
    let described = async {
        // The destination, or the node that its client asked, may trust no clock.
        registry.prove_without_lease(name, deadline).await?;
        let owned = registry.open(name, Intent::existing(may_claim), deadline).await?;
        owned.for_request().describe(asker, deadline).await
    };
    match described.await {
        Ok(description) => Reply::Described(description),
        Err(Failure::Elsewhere(owner)) => Reply::Elsewhere(owner),
        Err(Failure::Error(Error::NotFound(_))) => Reply::NotFound,
        Err(Failure::Error(Error::Damaged(reason))) => Reply::Damaged(reason),
        Err(Failure::Error(error)) => Reply::Failed(error.to_string()),
    }
}

/// Keeps the snapshot that is made of `parts` for a while longer, as far as this node has any of it.
pub(crate) fn renew_here(registry: &Registry, source: &Name, parts: &[Part], id: Option<&CopyId>) {
    registry.context.holds.extend(source, parts, registry.context.host.now());
    if let Some((owned, id)) = registry.serving(source).zip(id) {
        owned.owner.renew_copy(id);
    }
}

/// The destination's side. With no indexer in the cluster, `local` folds the source's tail.
pub(crate) async fn copy(
    registry: &Arc<Registry>,
    local: &Indexer,
    call: &Call,
    request: &CopyRequest,
    identity: Identity,
) -> Result<WriteOutcome, Failure> {
    // Its snapshot would be taken before the destination is found empty, and undo what came between.
    if request.source == call.name {
        return Err(Error::Invalid("a namespace cannot be copied onto itself".into()).into());
    }
    let host = &registry.context.host;
    let intent =
        Intent { may_claim: call.may_claim, creation: Creation::Always, ..Intent::default() };
    let owned = registry.open(&call.name, intent, call.deadline).await?;
    let attempt = Attempt { registry, owned, local, call, request, identity };
    let staged = host.until(call.deadline + STAGING_OVERRUN, attempt.await_staging()).await;
    let is_running = |_| unavailable("the copy is still running; send it again to finish it");
    match staged.map_err(is_running)? {
        Ok(Staging::Repeat(outcome)) => Ok(outcome),
        Ok(Staging::Complete(turn)) => attempt.swap_in(turn).await,
        // The source may yet be created, or the destination emptied.
        Err(Failure::Error(error)) if Refusal::of(&error).is_some() => {
            attempt.owned.owner.refuse(&attempt.renewed_call(), identity, error).await
        }
        Err(failure) => Err(failure),
    }
}

/// One attempt at a copy, on the destination's owner.
struct Attempt<'a> {
    registry: &'a Arc<Registry>,
    owned: Arc<Owned>,
    local: &'a Indexer,
    call: &'a Call,
    request: &'a CopyRequest,
    identity: Identity,
}

enum Staging {
    /// An earlier attempt with this key has finished the copy.
    Repeat(WriteOutcome),
    /// A snapshot that this attempt may use is staged.
    Complete(Turn),
}

impl Attempt<'_> {
    async fn await_staging(&self) -> Result<Staging, Failure> {
        let owner = self.owned.for_request();
        let mut turn = self.owned.incoming_copy.take_turn().await;
        // Asked only now, since another attempt may have finished the copy while this one waited.
        if let Some(outcome) = owner.earlier_outcome(&self.renewed_call(), self.identity).await? {
            return Ok(Staging::Repeat(outcome));
        }
        let new = self.choose_snapshot(&turn).await?;
        if new.is_none() && turn.staged.is_complete() {
            return Ok(Staging::Complete(turn));
        }
        // The swap checks this too, but by then the work would be wasted.
        let look =
            |state: &State| state.properties.check_writable().map(|()| state.documents.clone());
        let deadline = self.renewed_call().deadline;
        self.check_empty(&owner.tenure().read(owner.replica(), deadline, look).await??)?;
        if new.is_some() {
            (turn.taken_for, turn.unstaged) = (Some(self.signature()), new);
        }
        // In its own task, which keeps the turn until it is done even if this attempt has gone.
        let (done, finished) = oneshot::channel();
        let (owned, local) = (self.owned.clone(), self.local.clone());
        let request = self.request.clone();
        self.registry.context.host.detach(async move {
            let staged = stage(&owned, &mut turn, &request, &local).await;
            let _ = done.send(staged.map(|()| turn));
        });
        Ok(Staging::Complete(finished.await.map_err(|_| no_longer_owner())??))
    }

    /// What this attempt has in common with the others at its request.
    fn signature(&self) -> (CopyRequest, Option<RequestHash>) {
        (self.request.clone(), self.identity.key_of_whole_call())
    }

    /// A new snapshot, or `None` if this attempt is to finish the one in `progress`.
    async fn choose_snapshot(&self, progress: &Progress) -> Result<Option<HeldSnapshot>, Error> {
        let signature = self.signature();
        let is_alike = progress.has_snapshot() && progress.taken_for.as_ref() == Some(&signature);
        let mut is_resend = is_alike && signature.1.is_some();
        if planted("copy-joins-any-snapshot") && signature.1.is_none() {
            is_resend = progress.has_snapshot();
        }
        let failures = progress.unstaged.as_ref().map_or(0, |snapshot| snapshot.failures);
        if is_resend && failures < FAILURES_BEFORE_NEW_SNAPSHOT {
            return Ok(None);
        }
        let (registry, source) = (self.registry.clone(), self.request.source.clone());
        let host = &self.registry.context.host;
        let id = self.owned.owner.copy_id(self.identity);
        let asker = Asker {
            copy: id.clone(),
            takes_spare: !is_alike || failures >= FAILURES_BEFORE_NEW_SNAPSHOT,
            may_be_resend: self.identity.may_be_resend(),
        };
        let asked = host.timeout(DESCRIBE_LIMIT, ask_owner(self.registry, &source, asker)).await;
        let (describer, description) =
            match asked.map_err(|_| unavailable("the source is not open"))? {
                Err(Error::NotFound(_)) if is_alike => return Ok(None),
                asked => asked?,
            };
        let parts = description.parts();
        let renewals = async move { renew_holds(&registry, &source, describer, parts, id).await };
        Ok(Some(HeldSnapshot { description, failures: 0, _renewals: host.spawn(renewals) }))
    }

    async fn swap_in(&self, mut turn: Turn) -> Result<WriteOutcome, Failure> {
        let allowed = |documents: &Documents| {
            if planted("copy-no-recheck") {
                return Ok(());
            }
            self.check_empty(documents)
        };
        let (owner, call) = (&self.owned.owner, self.renewed_call());
        let result = owner.finish_copy(&call, self.identity, allowed, &mut turn.staged).await;
        // After a final answer the key may come again for a new request, which needs a new snapshot.
        if matches!(result, Ok(_) | Err(Failure::Error(Error::Invalid(_)))) {
            *turn = Progress::default();
        }
        result
    }

    fn check_empty(&self, documents: &Documents) -> Result<(), Error> {
        if documents.existing()?.is_some_and(|live| live.snapshot.size().rows > 0) {
            let name = &self.call.name;
            return Err(Error::Invalid(format!("the destination '{name}' already has documents")));
        }
        Ok(())
    }

    /// The call, with time for one more step. A large copy outlasts an ordinary write's deadline.
    fn renewed_call(&self) -> Call {
        let deadline = self.call.deadline.max(self.registry.context.host.now() + SWAP_LIMIT);
        Call { deadline, ..self.call.clone() }
    }
}

/// Stages the snapshot in `progress`, and keeps it for another try if that may succeed.
async fn stage(
    owned: &Owned,
    progress: &mut Progress,
    request: &CopyRequest,
    local: &Indexer,
) -> Result<(), Error> {
    let owner = &owned.owner;
    let mut snapshot = progress.unstaged.take().expect("a snapshot was chosen");
    progress.unchanged_since = None;
    let description = snapshot.description.clone();
    let staged = tokio::select! {
        biased;
        // A later owner could publish none of it, since the names are of this epoch.
        _ = owner.tenure().ended() => Err(no_longer_owner()),
        staged = owner.stage_copy(&mut progress.staged, request, description, local) => staged,
    };
    let outcome = if staged.is_ok() { "done" } else { "failed" };
    metrics::counter!("freshet_copy_stagings_total", "outcome" => outcome).increment(1);
    snapshot.failures += 1;
    let may_succeed_later = !matches!(staged, Ok(()) | Err(Error::Damaged(_)));
    if may_succeed_later && snapshot.failures < MAX_FAILURES {
        progress.unstaged = Some(snapshot);
    }
    match staged {
        // A hold was lost, or a successor has swept our output. Neither is damage. The next attempt
        // takes a new snapshot, and if that meets the very same, the source is damaged.
        Err(Error::Damaged(reason)) if progress.damage.as_ref() != Some(&reason) => {
            progress.damage = Some(reason.clone());
            Err(unavailable(format!("the copy lost one of its objects: {reason}")))
        }
        staged => staged,
    }
}

/// Renews the hold on `parts` with every node that has owned `source` since it was described, since
/// each may have some of them among its garbage. A new owner is found within its grace period.
async fn renew_holds(
    registry: &Registry,
    source: &Name,
    describer: Incarnation,
    parts: Vec<Part>,
    id: Option<CopyId>,
) -> Infallible {
    let context = &*registry.context;
    let (host, mut owners) = (&context.host, BTreeSet::from([describer]));
    loop {
        host.sleep(RENEWAL_STEP).await;
        let head = host.timeout(RENEWAL_STEP, SavedHead::read(&context.bucket, source)).await;
        if let Ok(Ok(Some(saved))) = head {
            owners.extend(saved.head.owner);
        }
        let view = context.cluster.view();
        owners.retain(|owner| !matches!(view.standing(*owner), Standing::Evicted { .. }));
        // Harmless if this node has never owned the source.
        renew_here(registry, source, &parts, id.as_ref());
        let peers = owners.iter().filter(|owner| Some(**owner) != view.me);
        let hold = || Message::Hold(source.clone(), parts.clone(), id.clone());
        let renewals = join_all(peers.map(|owner| peer::tell(context, *owner, hold())));
        let _ = host.timeout(RENEWAL_STEP, renewals).await;
    }
}

/// The source's owner, and its description.
async fn ask_owner(
    registry: &Arc<Registry>,
    source: &Name,
    asker: Asker,
) -> Result<(Incarnation, Description), Error> {
    let message =
        |may_claim| Message::Describe { name: source.clone(), may_claim, asker: asker.clone() };
    let here = |may_claim| describe(registry, source, may_claim, asker.clone());
    match peer::ask_owner(&registry.context, source, None, message, here).await? {
        (owner, Reply::Described(description)) => Ok((owner, description)),
        (_, Reply::NotFound) => Err(not_found(source)),
        (_, Reply::Damaged(reason)) => Err(Error::Damaged(reason)),
        (_, Reply::Failed(reason)) => Err(unavailable(reason)),
        _ => Err(no_longer_owner()),
    }
}
