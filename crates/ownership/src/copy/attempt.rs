//! One attempt at a copy: choosing its snapshot, staging that, and swapping it in.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::Cluster;
use freshet_host::Instant;
use freshet_model::{
    Affected, CopyKind, CopyRequest, Error, LifeId, Properties, Schema, WriteOutcome,
};
use freshet_namespace::state::{Documents, State};
use freshet_namespace::{
    Asker, Call, Failure, Freshness, Identity, KeyOrigin, MAX_RESEND_WAIT, SnapshotId, Source,
    no_longer_owner,
};
use freshet_storage::errors::unavailable;
use freshet_storage::indexer::Indexer;
use freshet_storage::receipts::{Refusal, RequestHash};
use freshet_storage::retention::copies::{CopyId, FinishedCopy};
use tokio::sync::oneshot;

use super::source::{DESCRIBE_LIMIT, ask_owner, borrow, call_off, renew};
use crate::registry::Registry;
use crate::registry::incoming_copy::{HeldSnapshot, Progress, Turn};
use crate::registry::intent::{Creation, Intent};
use crate::registry::owned::Owned;

/// How long past an ordinary write's deadline a request waits for staging, and then for the swap.
/// Together they are less than the router's patience, so that the client is told what happened.
const STAGING_OVERRUN: Duration = Duration::from_secs(20);
const SWAP_LIMIT: Duration = Duration::from_secs(8);

/// A snapshot may fail for a reason that a new one would not have. So after this many failures of one
/// snapshot a resend asks for a new one, and after the second number the old one is given up.
const FAILURES_BEFORE_NEW_SNAPSHOT: u32 = 3;
const MAX_FAILURES: u32 = 20;

/// The destination's side. With no indexer in the cluster, `local` folds the source's tail.
pub(crate) async fn copy(
    registry: &Arc<Registry>,
    local: &Indexer,
    call: &Call,
    request: &CopyRequest,
    identity: Identity,
    refusal: Option<Error>,
) -> Result<WriteOutcome, Failure> {
    let mut attempt = Attempt::begin(registry, local, (call, request), identity).await?;
    attempt.refusal = refusal;
    attempt.renew_token().await?;
    attempt.run().await
}

/// One attempt at a copy, on the destination's owner.
pub(super) struct Attempt<'a> {
    registry: &'a Arc<Registry>,
    pub owned: Arc<Owned>,
    local: &'a Indexer,
    call: &'a Call,
    request: &'a CopyRequest,
    identity: Identity,
    /// Whether it may take a first snapshot, and not only go on from an earlier attempt.
    pub may_begin: bool,
    /// What it gets, unless the copy has ended already.
    pub refusal: Option<Error>,
    /// The only snapshot that it may take, as far as its client has been told of one.
    pub promised: SnapshotId,
}

pub(super) enum Staging {
    /// An earlier attempt with this key has finished the copy.
    Repeat(WriteOutcome),
    /// A snapshot that this attempt may use is staged.
    Complete(Turn),
    /// It is being staged, by a task that gives the turn back.
    Begun(oneshot::Receiver<(Turn, Result<(), Error>)>, SnapshotId),
}

impl<'a> Attempt<'a> {
    /// Opens the destination.
    pub async fn begin(
        registry: &'a Arc<Registry>,
        local: &'a Indexer,
        (call, request): (&'a Call, &'a CopyRequest),
        identity: Identity,
    ) -> Result<Self, Failure> {
        let mut creation = Creation::Always;
        if request.kind == CopyKind::Undelete {
            creation = Creation::Never.or_for_receipt(identity);
        } else if request.source == call.name {
            // Its snapshot would be taken before the destination is found empty, and undo what came between.
            return Err(Error::Invalid("a namespace cannot be copied onto itself".into()).into());
        }
        let intent = Intent { may_claim: call.may_claim, creation, ..Intent::default() };
        let owned = registry.open(&call.name, intent, call.deadline).await?;
        let (may_begin, refusal, promised) = (true, None, SnapshotId::default());
        Ok(Self { registry, owned, local, call, request, identity, may_begin, refusal, promised })
    }

    /// An old token applies nothing, since its receipt may have ended. But one whose copy is under way has had none.
    async fn renew_token(&mut self) -> Result<(), Error> {
        let identity = self.identity;
        if let Identity::Keyed {
            origin: KeyOrigin::Deferral { is_old: is_old @ true, .. }, ..
        } = &mut self.identity
        {
            let (cluster, turn) =
                (&self.registry.context.cluster, self.owned.incoming_copy.take_turn());
            let turn = in_time(cluster, self.call.deadline + STAGING_OVERRUN, turn).await?;
            let id = self.owned.owner.copy_id(self.request, identity).await;
            *is_old = turn.life.as_ref().is_none_or(|(_, begun)| Some(begun) != id.as_ref());
        }
        Ok(())
    }

    pub async fn run(&self) -> Result<WriteOutcome, Failure> {
        let deadline = self.call.deadline + STAGING_OVERRUN;
        // Staging is of no use without that floor, so it is not waited for either.
        let first_floor = self.owned.owner.tenure().await_first_floor(deadline);
        let staged =
            in_time(&self.registry.context.cluster, deadline, Box::pin(self.await_staging()));
        match futures::try_join!(first_floor, staged)?.1 {
            Ok(ControlFlow::Break(outcome)) => Ok(outcome.repeated()),
            Ok(ControlFlow::Continue(turn)) => self.swap_in(turn).await,
            Err(failure) => self.fail(failure).await,
        }
    }

    /// The turn once a snapshot is staged, or else the outcome of an earlier attempt.
    async fn await_staging(&self) -> Result<ControlFlow<WriteOutcome, Turn>, Failure> {
        match self.begin_staging().await? {
            Staging::Repeat(outcome) => Ok(ControlFlow::Break(outcome)),
            Staging::Complete(turn) => Ok(ControlFlow::Continue(turn)),
            Staging::Begun(staged, _) => {
                let (mut turn, staged) = staged.await.map_err(|_| no_longer_owner())?;
                self.or_call_off(&mut turn, staged).await.map(|()| ControlFlow::Continue(turn))
            }
        }
    }

    /// Stops the other attempts if the failure is final. The source may yet be created, or the destination emptied.
    pub async fn fail(&self, failure: Failure) -> Result<WriteOutcome, Failure> {
        let Failure::Error(mut error) = failure else { return Err(failure) };
        if self.request.kind == CopyKind::Background
            && matches!(error, Error::KeyRefused(_) | Error::Damaged(_))
        {
            error = Error::CopyFailed(error.into());
        }
        if Refusal::of(&error).is_none() {
            return Err(error.into());
        }
        self.owned.owner.refuse(&self.renewed_call(), self.identity, error).await
    }

    /// What the head remembers of this very copy.
    pub async fn recorded_end(&self) -> Result<Option<FinishedCopy>, Error> {
        if self.request.kind != CopyKind::Background {
            return Ok(None);
        }
        let finished = self.owned.owner.filled_by(self.renewed_call().deadline).await?;
        Ok(finished.filter(|finished| Some(finished.key) == self.identity.stored_key()))
    }

    pub async fn begin_staging(&self) -> Result<Staging, Failure> {
        let owner = self.owned.for_request();
        let waits = self.owned.incoming_copy.is_busy() && self.request.kind != CopyKind::Undelete;
        if waits && self.begins_call() {
            // Its turn may come only for its resend, which the source must not take for that of an abandoned call.
            self.ask_source(None).await?;
            self.owned.incoming_copy.note_new_call(self.request);
        }
        // While this is held, the source would keep its last state for the copy if it were deleted.
        let announced = match self.identity {
            Identity::Keyed { origin: KeyOrigin::Deferral { .. }, .. } if waits => {
                self.ask_source(None).await.ok()
            }
            _ => None,
        };
        let mut turn = self.owned.incoming_copy.take_turn().await;
        drop(announced);
        // Asked only now, since another attempt may have finished the copy while this one waited.
        if let Some(FinishedCopy { rows, logical_bytes, .. }) = self.recorded_end().await? {
            let upserted = Some(Affected { rows, ids: Vec::new() });
            let outcome = WriteOutcome { upserted, logical_bytes, ..WriteOutcome::default() };
            return Ok(Staging::Repeat(outcome));
        }
        if let Some(outcome) = owner.earlier_outcome(&self.renewed_call(), self.identity).await? {
            return Ok(Staging::Repeat(outcome));
        }
        if let Some(outcome) = self.forgotten_success(&turn).await {
            return Ok(Staging::Repeat(outcome));
        }
        self.or_call_off(&mut turn, self.refusal.clone().map_or(Ok(()), Err)).await?;
        let new = match self.choose_snapshot(&turn).await {
            shut @ Err(Error::KeyRefused(_)) => self.or_call_off(&mut turn, shut).await?,
            // Its other refusals may be of a request that came too late, which must not cost the first its copy.
            chosen => chosen?,
        };
        if new.is_none() && turn.staged.is_complete() {
            return Ok(Staging::Complete(turn));
        }
        // The swap checks this too, but by then the work would be wasted.
        let look = |state: &State| (state.documents.clone(), state.properties.clone());
        let deadline = self.renewed_call().deadline;
        let (documents, properties) = owner.tenure().read(owner.replica(), deadline, look).await?;
        self.or_call_off(&mut turn, self.check_destination(&documents, &properties)).await?;
        if let Some(snapshot) = &new {
            turn.life = snapshot.source.life().zip(snapshot.copy.clone());
            turn.snapshot = if self.is_promised() { self.promised } else { snapshot.source.id() };
            (turn.taken_for, turn.unstaged) = (Some(self.signature()), new);
        }
        let snapshot = turn.snapshot;
        // In its own task, which keeps the turn until it is done even if this attempt has gone.
        let (done, finished) = oneshot::channel();
        let (owned, local) = (self.owned.clone(), self.local.clone());
        let request = self.request.clone();
        self.registry.context.host.detach(async move {
            let staged = stage(&owned, &mut turn, &request, &local).await;
            let _ = done.send((turn, staged));
        });
        Ok(Staging::Begun(finished, snapshot))
    }

    /// For a copy that is too old to begin, and is not running: its success, if a digest still has that.
    async fn forgotten_success(&self, progress: &Progress) -> Option<WriteOutcome> {
        let mut identity = self.identity;
        let Identity::Keyed { origin, .. } = &mut identity else { return None };
        if self.may_begin || progress.taken_for == Some(self.signature()) {
            return None;
        }
        // Only a client's key is looked up there, since a gap in the digests must not stop a new copy.
        *origin = KeyOrigin::Client;
        self.owned.owner.earlier_outcome(&self.renewed_call(), identity).await.ok()?
    }

    /// What this attempt has in common with the others at its request.
    fn signature(&self) -> (CopyRequest, Option<RequestHash>) {
        (self.request.clone(), self.identity.key_of_whole_call())
    }

    /// A new snapshot, or `None` if this attempt is to finish the one in `progress`.
    async fn choose_snapshot(&self, progress: &Progress) -> Result<Option<HeldSnapshot>, Error> {
        let signature = self.signature();
        let is_alike = progress.has_snapshot()
            && progress.taken_for.as_ref() == Some(&signature)
            && (!self.is_promised() || progress.snapshot == self.promised);
        let is_resend = is_alike && signature.1.is_some();
        let failures = progress.unstaged.as_ref().map_or(0, |snapshot| snapshot.failures);
        if is_resend && failures < FAILURES_BEFORE_NEW_SNAPSHOT {
            return Ok(None);
        }
        if !self.may_begin && progress.taken_for.as_ref() != Some(&signature) {
            let reason = "this copy is not running, and its outcome is no longer known: \
                          unless the destination has documents, start it again";
            return Err(Error::Invalid(reason.into()));
        }
        if self.request.kind == CopyKind::Undelete {
            let source = self.owned.owner.describe_deleted(self.renewed_call().deadline).await?;
            return Ok(Some(HeldSnapshot { source, copy: None, failures: 0, _renewals: None }));
        }
        let may_finish = is_alike && !self.begins_call();
        let is_anonymous = !self.identity.shows_resend();
        // Until then the source knows of the copy, and would have given its last state if it still had that.
        let now = self.registry.context.host.now();
        let is_prompt =
            progress.unchanged_since.is_none_or(|it| now + DESCRIBE_LIMIT < it + MAX_RESEND_WAIT);
        let life = progress.life.as_ref().filter(|_| {
            may_finish || !is_anonymous && progress.taken_for.as_ref() == Some(&signature)
        });
        let is_past = self.request.as_of.is_some() || self.is_promised();
        match self.ask_source(life).await {
            Err(Error::NotFound(_)) if may_finish && (!is_anonymous || is_prompt) => Ok(None),
            // The past does not change, so what has since become too early is still right.
            Err(Error::Invalid(_)) if may_finish && is_past => Ok(None),
            Err(Error::Invalid(_)) if self.is_promised() => Err(snapshot_is_gone()),
            Ok(held) if self.promised.life.zip(held.source.life()).is_some_and(|(a, b)| a != b) => {
                Err(snapshot_is_gone())
            }
            asked => asked.map(Some),
        }
    }

    fn is_promised(&self) -> bool {
        self.promised != SnapshotId::default()
    }

    /// Whether it says that no attempt came before it.
    fn begins_call(&self) -> bool {
        matches!(self.identity, Identity::Numbered { retry_count: 0, .. })
    }

    /// Has the source's owner record the copy, and describe a snapshot for it.
    async fn ask_source(&self, life: Option<&(LifeId, CopyId)>) -> Result<HeldSnapshot, Error> {
        let (registry, source) = (self.registry.clone(), self.request.source.clone());
        let host = &self.registry.context.host;
        let id = self.owned.owner.copy_id(self.request, self.identity).await;
        let asker = Asker {
            copy: id.clone(),
            takes_fallback: !self.begins_call(),
            may_be_resend: self.identity.shows_resend(),
            as_of: self.promised.stamp.or(self.request.as_of),
            resumes: self.promised.stamp.is_some(),
            life: life.filter(|(_, copy)| Some(copy) == id.as_ref()).map(|(life, _)| *life),
        };
        let (describer, described) = ask_owner(self.registry, &source, asker).await?;
        let parts = if let Source::Present(it) = &described { it.parts() } else { Vec::new() };
        let copy = id.clone();
        let renewals = async move { renew(&registry, &source, describer, parts, id).await };
        let renewals = Some(host.spawn(renewals));
        Ok(HeldSnapshot { source: described, copy, failures: 0, _renewals: renewals })
    }

    async fn swap_in(&self, mut turn: Turn) -> Result<WriteOutcome, Failure> {
        let allowed = |state: &State| self.check_destination(&state.documents, &state.properties);
        self.registry.context.cluster.unless_outage(Box::pin(self.take_loan(&mut turn))).await??;
        let (owner, call) = (&self.owned.owner, self.renewed_call());
        let schema = turn.staged.schema();
        let allowed = |state: &State| {
            allowed(state).and_then(|()| self.check_drops(&state.documents, schema.as_deref()))
        };
        let result = owner.finish_copy(&call, self.identity, allowed, &mut turn.staged).await;
        let result = self.or_call_off(&mut turn, result).await;
        // After a final answer the key may come again for a new request, which needs a new snapshot.
        if matches!(
            result,
            Ok(_)
                | Err(Failure::Error(
                    Error::Invalid(_) | Error::NameInUse(_) | Error::Forbidden(_)
                ))
        ) {
            *turn = Progress::default();
        }
        result
    }

    /// Before a final refusal, has the source forget a copy that has no key. It would take the next for its resend.
    async fn or_call_off<T>(
        &self,
        progress: &mut Progress,
        result: Result<T, impl Into<Failure>>,
    ) -> Result<T, Failure> {
        let result = result.map_err(Into::into);
        if matches!(&result, Err(Failure::Error(error)) if Refusal::of(error).is_some() || matches!(error, Error::KeyRefused(_)))
            && self.identity.stored_key().is_none()
            && self.request.kind != CopyKind::Undelete
        {
            let copy = self.owned.owner.any_copy_id(self.request, self.identity).await;
            call_off(self.registry, &self.request.source, copy).await?;
            if progress.taken_for == Some(self.signature()) {
                *progress = Progress::default();
            }
        }
        result
    }

    /// Has the source lend whatever segments the staged copy has not copied.
    async fn take_loan(&self, progress: &mut Progress) -> Result<(), Error> {
        let segments = progress.staged.to_borrow();
        if segments.is_empty() {
            return Ok(());
        }
        let loan = self.owned.owner.terms_of_loan().await?;
        if !borrow(self.registry, &self.request.source, segments, &loan).await? {
            progress.staged = Default::default();
            return Err(unavailable(
                "the source has let go of the snapshot; send the request again",
            ));
        }
        progress.staged.note_loan(loan);
        Ok(())
    }

    fn check_destination(
        &self,
        documents: &Documents,
        properties: &Properties,
    ) -> Result<(), Error> {
        if self.request.kind == CopyKind::Undelete && documents.existing()?.is_some() {
            return Err(Error::NameInUse(self.call.name.to_string()));
        }
        properties.check_writable()?;
        if documents.existing()?.is_some_and(|live| live.snapshot.size().rows > 0) {
            let name = &self.call.name;
            return Err(Error::Invalid(format!("the destination '{name}' already has documents")));
        }
        Ok(())
    }

    /// Refuses to lose attributes of the empty `destination` to the `new` schema, unless the request may drop them.
    fn check_drops(&self, destination: &Documents, new: Option<&Schema>) -> Result<(), Error> {
        let Some((old, new)) = destination.existing()?.zip(new).filter(|_| !self.request.may_drop)
        else {
            return Ok(());
        };
        let kept = BTreeSet::from_iter(new.names_in_use());
        let old = old.snapshot.schema();
        let is_lost = |name: &&str| !kept.contains(name) || changes_type(name, old, new);
        match old.names_in_use().find(is_lost) {
            Some(name) => Err(Error::Forbidden(format!(
                "this API key may not drop the destination's attribute `{name}`, which the source lacks, or has with another type"
            ))),
            None => Ok(()),
        }
    }

    /// The call, with time for one more step. A large copy outlasts an ordinary write's deadline.
    pub fn renewed_call(&self) -> Call {
        let deadline = self.call.deadline.max(self.registry.context.host.now() + SWAP_LIMIT);
        Call { deadline, ..self.call.clone() }
    }
}

fn snapshot_is_gone() -> Error {
    let reason = "the copy was interrupted, and its source no longer keeps the state that it began \
                  with: nothing was copied. Starting it again would copy the source as it is now";
    Error::Invalid(reason.into())
}

/// Stops waiting for `step` at the deadline, or in an outage. Staging goes on in its own task.
async fn in_time<F: Future>(
    cluster: &Cluster,
    deadline: Instant,
    step: F,
) -> Result<F::Output, Error> {
    let done = cluster.wait_for_bucket(deadline, step).await;
    done.ok_or_else(|| unavailable("the copy is still running; send it again to finish it"))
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
    let source = snapshot.source.clone();
    let staged = tokio::select! {
        biased;
        // A later owner could publish none of it, since the names are of this epoch.
        _ = owner.tenure().ended() => Err(no_longer_owner()),
        staged = owner.stage_copy(&mut progress.staged, request, source, local) => staged,
    };
    let outcome = if staged.is_ok() { "done" } else { "failed" };
    metrics::counter!("freshet_copy_stagings_total", "outcome" => outcome).increment(1);
    snapshot.failures += 1;
    let may_succeed_later =
        !matches!(staged, Ok(()) | Err(Error::Damaged(_) | Error::KeyRefused(_)));
    if may_succeed_later && snapshot.failures < MAX_FAILURES {
        progress.unstaged = Some(snapshot);
    }
    match staged {
        // A restore point has ended, or a successor has swept our output. Neither is damage. The next attempt
        // takes a new snapshot, and if that meets the very same, the source is damaged.
        Err(Error::Damaged(reason)) if progress.damage.as_ref() != Some(&reason) => {
            progress.damage = Some(reason.clone());
            Err(unavailable(format!("the copy lost one of its objects: {reason}")))
        }
        staged => staged,
    }
}

/// Whether `name` has a type in `old`, and another in `new`.
fn changes_type(name: &str, old: &Schema, new: &Schema) -> bool {
    let type_in = |schema: &Schema| {
        let vector = schema.vector_named(name).map(|(_, it)| (it.dimensions, it.precision));
        let attribute = schema.attribute(name).filter(|(_, it)| !it.untyped);
        (vector, attribute.map(|(_, it)| it.value_type()))
    };
    type_in(old) != (None, None) && type_in(old) != type_in(new)
}
