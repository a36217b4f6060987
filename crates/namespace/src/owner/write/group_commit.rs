//! Group commit: once per commit interval, the waiting batches are put in order and become one entry.
//!
//! This is the async shell around the [`Sequencer`]: it fetches what a decision needs, asks for the
//! decision, and sends the entry. Whoever holds its lock decides what is written next, so a deletion,
//! a copy and a release each [pause](PausedWrites) writes by taking it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshet_governor::{Pool, Reservation, Tenant};
use freshet_host::{Instant, Share};
use freshet_model::{Error, Schema, WriteOutcome};
use freshet_storage::age::Age;
use freshet_storage::errors::unavailable;
use freshet_storage::features::FORMAT_8;
use freshet_storage::position::Position;
use freshet_storage::receipts::{Refusal, RequestHash, listed_id_bytes};
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard, RwLock, mpsc};

use super::bind::bind;
use super::commit::{Charges, Commit, Replies};
use super::lookups::too_many_lookups;
use super::queue::{Content, MAX_WAITING_BATCHES, Queue, Reply, Submission, Target, Write};
use super::resolve::{Resolution, Resolved};
use super::sequencer::{Candidate, Sequencer};
use crate::failure::no_longer_owner;
use crate::owner::backlog::check_drive;
use crate::owner::collect::Collector;
use crate::owner::saved_receipts::{Salvage, load_receipts, save_receipts};
use crate::owner::tenure::Tenure;
use crate::put_budget::{Hold, Pace};
use crate::receipts::descriptions;
use crate::receipts::duplicates::{Answer, Earlier, Verdict};
use crate::receipts::identity::Identity;
use crate::receipts::ledger::{Issued, Place};
use crate::receipts::recent::{RecentChanges, Scope};
use crate::receipts::table::{self as receipt_table, SPANS_PER_WINDOW};

/// A batch that reads rows may be costly. Those that have waited this long behind one another are
/// refused, so that the queue drains however slow they are.
const MAX_WAIT_TO_READ: Duration = Duration::from_secs(5);

pub(super) struct GroupCommit {
    pub tenure: Arc<Tenure>,
    pub collector: Arc<Collector>,
    pub sequencer: Sequencer,
    pub recent: RecentChanges,
    /// When an earlier owner last answered a change. Nothing else dates its changes of settings.
    pub last_inherited: Option<Age>,
    /// Each group holds a read guard until it has replied, so a pause can wait for them all.
    unsettled: Arc<RwLock<()>>,
    /// Earlier owners' receipts are read when first needed, so that queries never wait for them.
    has_inherited_receipts: bool,
    /// Stands for the table of receipts, and counts against the key that last added to it.
    receipt_memory: Reservation,
    /// For the batches of the open group.
    charges: Charges,
}

/// What a write would do.
enum Prepared {
    /// Not known yet: it must first fetch more, or its client has gone.
    Later,
    Unchanged(WriteOutcome),
    /// With the schema after it.
    Change(Arc<Schema>, Resolved),
}

/// While this is held, all that was sequenced is applied, and nothing more is sequenced.
pub(crate) struct PausedWrites {
    pub(super) group_commit: OwnedMutexGuard<GroupCommit>,
    /// The first empty slot of the log.
    pub end: Position,
}

impl PausedWrites {
    pub(super) async fn begin(group_commit: Arc<AsyncMutex<GroupCommit>>) -> Result<Self, Error> {
        let mut group_commit = group_commit.lock_owned().await;
        drop(group_commit.unsettled.write().await);
        let end = group_commit.tenure.replica.read(|state| state.end)?;
        if !group_commit.sequencer.is_settled(end) {
            return Err(no_longer_owner());
        }
        Ok(Self { group_commit, end })
    }
}

/// Sequences the queue's batches until the tenure ends.
pub(super) async fn run(
    tenure: &Tenure,
    group_commit: &AsyncMutex<GroupCommit>,
    queue: mpsc::Receiver<(Submission, Reply)>,
    commits: mpsc::Sender<Commit>,
) -> Result<Infallible, Error> {
    let (host, interval) = (&tenure.context.host, tenure.context.settings.commit_interval);
    let (mut queue, mut next_turn) = (Queue::new(queue), Instant::default());
    let (mut pace, mut hold, mut was_shared) = (Pace::default(), Hold::default(), false);
    let unsettled = group_commit.lock().await.unsettled.clone();
    loop {
        wait_for_work(tenure, group_commit, &mut queue).await?;
        // A client that is alone sends its next batch only once this one is answered.
        if was_shared || unsettled.try_write().is_err() {
            queue.gather(host, hold).await;
        }
        if host.now() < next_turn {
            host.sleep_until(next_turn).await;
        }
        // An entry costs the same requests however many batches it holds.
        if tenure.context.bucket.is_throttled() {
            drop(unsettled.write().await);
        }
        // Taken first, so that nothing is sequenced and then has to wait to be sent.
        let place = commits.reserve().await.map_err(|_| no_longer_owner())?;
        let mut turn = group_commit.lock().await;
        let (started, mut replies, mut bytes) = (host.now(), Replies::new(), 0);
        turn.expire();
        for (submission, mut reply) in std::iter::from_fn(|| queue.pop()).take(MAX_WAITING_BATCHES)
        {
            if reply.is_closed() {
                continue;
            }
            match submission.share.scope(turn.sequence(&submission, &mut reply)).await {
                None => {}
                // These say nothing about the documents, so they need not wait for any commit.
                Some(Err(
                    error @ (Error::Overloaded { .. }
                    | Error::Unavailable(_)
                    | Error::Overtaken
                    | Error::MayBeAbandoned),
                )) => {
                    let _ = reply.send(Err(error));
                }
                Some(answer) => {
                    if let Content::Write(Write { reading: Some(reading), .. }) =
                        &submission.content
                    {
                        reading.place.leave();
                    }
                    bytes += submission.held_bytes();
                    replies.push((reply, answer));
                }
            }
            // Slow batches must not hold back the replies of those before them.
            if turn.sequencer.is_full() || host.now() > started + interval {
                break;
            }
        }
        turn.charge_receipts();
        let is_full = turn.sequencer.is_full();
        let batches = replies.len();
        was_shared = batches > 1;
        let commit = turn.close(replies).await?;
        if commit.has_entry() && !is_full {
            next_turn = started + interval;
        }
        if commit.has_entry() {
            let bytes = if is_full { u64::MAX } else { bytes };
            hold = pace.note_entry(&tenure.context.put_budget, batches, bytes, started);
        }
        place.send(commit);
    }
}

/// Frees the rows of the entries that the replica has. The next write would too, but none may come.
/// Whoever has the lock is making another commit, after which this is called again, or is pausing
/// writes, which frees them as well.
pub(super) fn forget_applied(tenure: &Tenure, group_commit: &AsyncMutex<GroupCommit>) {
    if let Ok(mut turn) = group_commit.try_lock()
        && let Ok(applied) = tenure.replica.read(|state| state.end)
    {
        turn.sequencer.is_settled(applied);
    }
}

/// Meanwhile frees the receipts that expire, since other namespaces may need their memory.
async fn wait_for_work(
    tenure: &Tenure,
    group_commit: &AsyncMutex<GroupCommit>,
    queue: &mut Queue,
) -> Result<(), Error> {
    let host = &tenure.context.host;
    let span = tenure.context.settings.idempotency_window / SPANS_PER_WINDOW;
    loop {
        if let Ok(has_any) = host.until(host.now() + span, queue.await_any()).await {
            return has_any.then_some(()).ok_or_else(no_longer_owner);
        }
        if let Ok(mut turn) = group_commit.try_lock() {
            turn.expire();
            turn.charge_receipts();
        }
    }
}

impl GroupCommit {
    pub fn new(tenure: Arc<Tenure>, collector: Arc<Collector>, sequencer: Sequencer) -> Self {
        let unsettled = Arc::default();
        let receipt_memory = tenure.context.memory.reserve(Pool::Receipts, Tenant::NOBODY);
        let has_inherited_receipts = false;
        let host = &tenure.context.host;
        let unchanged_ms = host.wall_time().saturating_sub(sequencer.updated_at).max(0);
        Self {
            last_inherited: None,
            recent: RecentChanges::new(host.now(), Duration::from_millis(unchanged_ms as u64)),
            tenure,
            collector,
            sequencer,
            unsettled,
            has_inherited_receipts,
            receipt_memory,
            charges: Charges::new(),
        }
    }

    fn expire(&mut self) {
        self.sequencer.ledger.table.expire(self.tenure.age());
        self.recent.expire(self.tenure.context.host.now());
    }

    /// Brings the charge for the receipts up to date. None may be forgotten, so it cannot be refused.
    pub fn charge_receipts(&mut self) {
        let bytes = self.sequencer.ledger.table.bytes() + self.recent.bytes();
        let charged = self.receipt_memory.bytes();
        if bytes > charged {
            self.receipt_memory.force(bytes - charged);
        } else if bytes < charged {
            self.receipt_memory.shrink(charged - bytes);
        }
    }

    /// Whether the node has room for another receipt from the current request's key.
    fn check_receipt_memory(&mut self) -> Result<(), Error> {
        self.receipt_memory.transfer(Share::current().tenant);
        self.charge_receipts();
        self.receipt_memory.check(0).map_err(|_| receipt_table::full())
    }

    /// Decides by the receipts whether an attempt may be applied. The verdict holds for as long as
    /// the lock is held.
    pub async fn judge(&mut self, identity: Identity, earlier: &Earlier) -> Result<Verdict, Error> {
        self.judge_with(&Salvage::default(), identity, earlier).await
    }

    /// The same, by what could be had of a damaged namespace's receipts.
    pub async fn judge_with(
        &mut self,
        Salvage { lost, receipts }: &Salvage,
        identity: Identity,
        earlier: &Earlier,
    ) -> Result<Verdict, Error> {
        if !self.has_inherited_receipts {
            self.sequencer.ledger.table = Box::pin(load_receipts(&self.tenure, lost)).await?;
            self.has_inherited_receipts = lost.is_empty();
            self.last_inherited = self.sequencer.ledger.table.last_issued;
            self.receipt_memory.shrink(u64::MAX);
            self.receipt_memory.transfer(Share::current().tenant);
            self.receipt_memory.inherit(self.sequencer.ledger.table.bytes());
        }
        receipts.iter().for_each(|receipt| self.sequencer.ledger.table.remember(receipt.clone()));
        let verdict = self.sequencer.ledger.judge(identity, earlier, self.tenure.age())?;
        if !matches!(verdict, Verdict::Repeat(_)) {
            self.check_receipt_memory()?;
        }
        Ok(verdict)
    }

    /// Whether by the receipts at hand an SDK's `request` has been applied, or could have been.
    pub fn may_have_applied(&self, request: RequestHash) -> bool {
        let (receipts, now) = (&self.sequencer.ledger.table, self.tenure.age());
        receipts.has_gap(now) || receipts.numbered(request, now).any(|(_, effect)| effect.is_some())
    }

    /// `None` if the write is to be handed back, or its client has gone.
    async fn sequence(&mut self, submission: &Submission, reply: &mut Reply) -> Option<Answer> {
        let identity = self.recent.renewed(submission.identity, self.tenure.context.host.now());
        let verdict = match self.judge(identity, &submission.earlier).await {
            Ok(Verdict::Repeat(answer)) => return Some(answer.map(WriteOutcome::repeated)),
            Ok(verdict) => verdict,
            Err(error) => return Some(Err(error)),
        };
        let answer = self.sequence_judged(submission, &verdict, reply).await;
        // A write that could not be embedded comes only to ask for an earlier answer.
        let only_asks = matches!(submission.content, Content::Unchanged(Err(Error::Ambiguous), _));
        let lacks_room = matches!(answer, Some(Err(Error::Overloaded { .. })));
        if verdict == Verdict::Apply && (only_asks || lacks_room) {
            self.recent.note_put_off(identity, self.tenure.context.host.now());
        }
        answer
    }

    async fn sequence_judged(
        &mut self,
        submission: &Submission,
        verdict: &Verdict,
        reply: &mut Reply,
    ) -> Option<Answer> {
        let unchanged = match &submission.content {
            Content::Unchanged(answer, _) => answer.clone(),
            Content::KeyRefused => {
                let issued = Issued::for_refused_key(submission.identity, self.tenure.age());
                self.sequencer.ledger.record(issued, Place::Head);
                return Some(Ok(WriteOutcome::default()));
            }
            Content::Start(outcome) => {
                return Some(self.record_start(submission, outcome, verdict));
            }
            Content::Write(write) => {
                match self.prepare_any(submission, write, verdict, reply).await {
                    Ok(Prepared::Later) => return None,
                    Ok(Prepared::Unchanged(outcome)) => Ok(outcome),
                    Ok(Prepared::Change(schema, resolved)) => {
                        if resolved.writes.is_empty() && self.sequencer.has_schema(Some(&schema)) {
                            submission.ticket.note_unchanged();
                        }
                        let candidate =
                            Candidate { schema, resolved, identity: submission.identity };
                        let checked = self.check_write(submission.presence, &candidate);
                        let admit = |()| {
                            self.note_write(&candidate);
                            self.admit(candidate, submission, reply)
                                .inspect_err(|_| self.forget_write())
                        };
                        match checked.and_then(admit) {
                            Ok(outcome) => return Some(Ok(outcome)),
                            refusal => refusal,
                        }
                    }
                    Err(error) => Err(error),
                }
            }
        };
        submission.ticket.note_unchanged();
        let is_deletion =
            matches!(submission.identity, Identity::Numbered { may_be_copied: true, .. });
        let answer = match unchanged {
            // That is true whichever attempt deleted it. Any other change would be told that it had applied nothing.
            Err(Error::NotFound(name)) if name == self.tenure.name.as_str() && is_deletion => {
                Err(Error::NotFound(name))
            }
            answer => verdict.qualify(answer),
        };
        let (tenure, now) = (&self.tenure, self.tenure.context.host.now());
        let time = (now, tenure.clock.age_at(now));
        let identity = submission.identity;
        // A hold can be lifted and deleted while its customer's key is revoked, and so without its log.
        if matches!(submission.content, Content::Unchanged(_, Target::Head))
            && self.sequencer.schema().as_ref().is_some_and(|it| it.encryption.is_some())
        {
            let issued = Issued::new(identity, answer.as_ref(), false, time.1);
            self.sequencer.ledger.record(issued, Place::Head);
            return Some(answer);
        }
        let backlog = &mut tenure.backlog.lock();
        // A refusal may quote a value, and a namespace that does not exist has no key to store it under.
        if self.sequencer.schema().is_none()
            && submission.content.names_a_key()
            && let Some(unquoted) = answer.as_ref().err().and_then(Refusal::without_values)
        {
            let _unquoted = self.sequencer.record(identity, Err(unquoted), backlog, time);
            return Some(answer);
        }
        Some(self.sequencer.record(identity, answer, backlog, time))
    }

    /// Records the start of a copy in the background, which counts as a change.
    fn record_start(
        &mut self,
        submission: &Submission,
        outcome: &WriteOutcome,
        verdict: &Verdict,
    ) -> Answer {
        verdict.check_applies()?;
        self.check_undoes_nothing(submission.presence, submission.identity, Scope::Rows)?;
        let issued = Issued::new(submission.identity, Ok(outcome), true, self.tenure.age());
        self.sequencer.ledger.record(issued, Place::Log);
        Ok(outcome.clone())
    }

    /// As [`Self::prepare`], but a repeat that needs a redirect is refused if any row would differ after it.
    async fn prepare_any(
        &mut self,
        submission: &Submission,
        write: &Write,
        verdict: &Verdict,
        reply: &mut Reply,
    ) -> Result<Prepared, Error> {
        if self.needs_redirect(submission.presence, submission.identity) {
            match Box::pin(self.prepare(write, &Verdict::MayBeLate, reply)).await {
                Err(Error::Overtaken) => return Err(Error::MayBeAbandoned),
                Ok(Prepared::Unchanged(_)) => {}
                prepared => return prepared,
            }
        }
        self.prepare(write, verdict, reply).await
    }

    /// Works out what a write would do if it came next.
    async fn prepare(
        &mut self,
        write: &Write,
        verdict: &Verdict,
        reply: &mut Reply,
    ) -> Result<Prepared, Error> {
        let (Self { tenure, sequencer, .. }, Write { request, bound_to, .. }) = (self, write);
        // Only a holder of our lock changes this, so it still stands when the batch gets its place.
        tenure.replica.read(|state| state.properties.check_writable())??;
        let bound_again;
        let batch = if sequencer.has_schema(bound_to.as_ref()) {
            Some(write.batch.clone())
        } else {
            let (name, schema) = (&tenure.name, sequencer.schema());
            bound_again = bind(&tenure.context, name, request, schema, write.held_bytes).await?;
            bound_again.as_ref().map(|bound| bound.batch.clone())
        };
        let Some(batch) = batch else { return Ok(Prepared::Unchanged(request.empty_outcome())) };
        if !tenure.context.cluster.view().roster.is_on(FORMAT_8)
            && let Some(what) = request.use_of_format_8(&batch.schema)
        {
            let command = format!("freshet features --enable {}", FORMAT_8.name);
            return Err(Error::Invalid(format!("{what} needs the operator to run `{command}`")));
        }
        let is_ambiguous = *verdict != Verdict::Apply;
        let keeps_schema = sequencer.has_schema(Some(&batch.schema));
        if !keeps_schema {
            verdict.check_applies()?;
        }
        let (committed, applied) =
            tenure.replica.read(|state| (state.documents.snapshot().cloned(), state.end))?;
        let (schema, before) = (batch.schema.clone(), sequencer.view(committed, applied));
        let resolution = Resolution::new(tenure, batch, request.empty_outcome(), before);
        let mut resolved = tokio::select! {
            biased;
            resolved = resolve(tenure, resolution.comparing(is_ambiguous), write) => resolved?,
            () = reply.closed() => None,
        };
        if let Some(resolved) = resolved.as_mut().filter(|_| request.returns_schema()) {
            resolved.outcome.description = Some(descriptions::encode(&schema));
        }
        match resolved {
            None => Ok(Prepared::Later),
            Some(resolved) if is_ambiguous && keeps_schema && resolved.writes.is_empty() => {
                Ok(Prepared::Unchanged(resolved.outcome.repeated()))
            }
            Some(resolved) => {
                verdict.check_applies()?;
                let mut schema = schema;
                let has_rows = || resolved.writes.values().any(Option::is_some);
                if !schema.stamps_rows && tenure.context.tracks_changes() && has_rows() {
                    Arc::make_mut(&mut schema).stamps_rows = true;
                }
                Ok(Prepared::Change(schema, resolved))
            }
        }
    }

    /// Nothing waits here, so the client is still there when its batch gets its place.
    fn admit(&mut self, candidate: Candidate, submission: &Submission, reply: &Reply) -> Answer {
        let (tenure, context) = (&self.tenure, &self.tenure.context);
        let confirm = || {
            context.cluster.last_pause().check_change_held_since(submission.arrived)?;
            let is_awaited = !reply.is_closed() && submission.ticket.take();
            is_awaited.then_some(()).ok_or_else(|| unavailable("the write was held for too long"))
        };
        let added_bytes = candidate.resolved.added_bytes();
        let confirm =
            || added_bytes.map_or(Ok(()), |it| check_drive(context, it)).and_then(|()| confirm());
        // A receipt that lists ids may be larger than the whole pool, so it is reserved before it exists.
        let id_bytes = listed_id_bytes(&candidate.resolved.outcome) as u64;
        if id_bytes > 0 && matches!(candidate.identity, Identity::Keyed { .. }) {
            self.receipt_memory.grow(id_bytes).map_err(|_| {
                receipt_table::no_room_for(id_bytes, context.memory.largest_bytes(Pool::Receipts))
            })?;
        }
        let (now, mut backlog) = (context.host.now(), tenure.backlog.lock());
        backlog.set_tenant(submission.share.tenant);
        let time = (now, tenure.clock.age_at(now));
        let answer = self.sequencer.admit(candidate, &mut backlog, time, confirm);
        drop(backlog);
        if let (Ok(outcome), Some(payer)) = (&answer, &submission.payer) {
            self.charges.push((payer.clone(), outcome.logical_bytes));
        }
        if id_bytes > 0 {
            self.charge_receipts();
        }
        answer
    }

    /// Closes the group, and sends its entry if it has one.
    async fn close(&mut self, replies: Replies) -> Result<Commit, Error> {
        let unsettled = self.unsettled.clone().read_owned().await;
        let Self { tenure, collector, sequencer, charges, .. } = self;
        let unlogged = sequencer.take_unlogged_receipts();
        if !unlogged.is_empty() {
            Box::pin(save_receipts(tenure, collector, unlogged)).await?;
        }
        let committed = tenure.replica.read(|state| state.end.slot)?;
        let time = (tenure.context.host.now(), tenure.context.host.wall_time());
        let draft = sequencer.close(committed, &mut tenure.backlog.lock(), time);
        Ok(Commit::send(tenure, collector, draft, replies, std::mem::take(charges), unsettled))
    }
}

/// `None` if the write must first fetch more.
async fn resolve(
    tenure: &Tenure,
    resolution: Resolution,
    write: &Write,
) -> Result<Option<Resolved>, Error> {
    let Some(reading) = &write.reading else {
        return resolution.beside(write.held_bytes).without_fetching(tenure, None).await;
    };
    if tenure.context.host.now() - reading.queued_at > MAX_WAIT_TO_READ {
        return Err(too_many_lookups());
    }
    if reading.may_hand_back {
        return resolution.without_fetching(tenure, Some(&reading.fetched)).await;
    }
    let mut fetched = reading.fetched.clone();
    Box::pin(resolution.fetching(tenure, &mut fetched, |resolved| resolved)).await?.map(Some)
}
