//! The writer's handle, and a write's own task.
//!
//! The sequencer is the one step that writes cannot take side by side. So each write does all that
//! it can here first: it is bound, and the blocks that it will read are fetched.

use std::sync::Arc;
use std::time::Duration;

use freshet_governor::Pool;
use freshet_host::{Elapsed, Instant, Share};
use freshet_model::request::{WriteRequest, format_datetime};
use freshet_model::{Batch, Error, WriteOutcome, refuse};
use freshet_search::Snapshot;
use freshet_storage::errors::unavailable;
use freshet_storage::head::{Aspect, Head};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{Mutex as AsyncMutex, mpsc, oneshot};

use super::bind::{FirstBinding, bind};
use super::commit::{self, MAX_ENTRIES_IN_FLIGHT};
use super::group_commit::{self, GroupCommit, PausedWrites};
use super::lookups::{Fetched, Lookups};
use super::queue::{
    Content, MAX_WAITING_BATCHES, Reading, Reply, Submission, Target, Ticket, Write,
};
use super::resolve::{Resolution, may_be_partial, reads_documents};
use super::sequenced::Sequenced;
use super::sequencer::Sequencer;
use crate::call::Call;
use crate::failure::{Failure, no_longer_owner, unsettled};
use crate::owner::collect::Collector;
use crate::owner::digests::find_earlier;
use crate::owner::fence::Saved;
use crate::owner::overdue;
use crate::owner::tenure::Tenure;
use crate::receipts::duplicates::{self, Answer, Verdict};
use crate::receipts::identity::Identity;
use crate::receipts::ledger::{Issued, Ledger};
use crate::state::{State, backlog_bytes};

/// A write whose rows keep moving to new segments must still get its turn.
const MAX_HAND_BACKS: usize = 2;

/// With so many [cuts](Fetched::cuts), a partial write is down to a few hundred rows on a small node.
const MAX_CUTS: u32 = 5;

/// A write that waits for room stops this long before its deadline, so that it gets a definite answer.
const TIME_TO_COMMIT: Duration = Duration::from_secs(5);

/// A refusal should be prompt, so it waits only this long for a look at the receipts.
const MAX_REFUSAL_DELAY: Duration = Duration::from_millis(100);

/// A receipt leaves the bucket within this time, even if its namespace must wait for sweeps.
const RECEIPTS_GO_WITHIN: Duration = Duration::from_secs(3600);

/// A client's clock may be this far ahead of the owner's. A copy as of its present then waits for as long.
const MAX_CLOCK_LEAD_MS: i64 = 5_000;

/// The only way to add to a namespace's log.
pub(crate) struct Writer {
    pub(super) tenure: Arc<Tenure>,
    pub(super) collector: Arc<Collector>,
    queue: mpsc::Sender<(Submission, Reply)>,
    lookups: Lookups,
    group_commit: Arc<AsyncMutex<GroupCommit>>,
}

impl Writer {
    /// Starts the task that sequences and commits. The tenure begins with `state`, under `head`.
    pub fn start(
        tenure: Arc<Tenure>,
        collector: Arc<Collector>,
        state: &State,
        head: &Head,
    ) -> Self {
        let mut ledger = Ledger::new(tenure.context.settings.idempotency_window);
        ledger.encrypts_answers = tenure.context.settings.purge_within < RECEIPTS_GO_WITHIN;
        let mut sequencer = Sequencer::new(state, ledger);
        sequencer.updated_at = sequencer.updated_at.max(head.stamp());
        sequencer.closed_stamp = head.closed_stamp.unwrap_or(0);
        let group_commit = GroupCommit::new(tenure.clone(), collector.clone(), sequencer);
        let group_commit = Arc::new(AsyncMutex::new(group_commit));
        let (queue, submissions) = mpsc::channel(MAX_WAITING_BATCHES);
        let writer = Self {
            tenure: tenure.clone(),
            collector: collector.clone(),
            queue,
            lookups: Lookups::default(),
            group_commit: group_commit.clone(),
        };
        writer.tenure.run_until_ended(async move {
            let (sender, receiver) = mpsc::channel(MAX_ENTRIES_IN_FLIGHT);
            let forget_applied = || group_commit::forget_applied(&tenure, &group_commit);
            tokio::select! {
                biased;
                Err(error) = commit::run(&tenure, &collector, receiver, forget_applied) => error,
                Err(error) = group_commit::run(&tenure, &group_commit, submissions, sender) => error,
                error = tenure.floor.await_damage() => error,
            }
        });
        writer
    }

    /// Applies a write. Dropping the future before the write is sequenced withdraws it.
    pub async fn write(
        &self,
        call: &Call,
        request: Arc<WriteRequest>,
        identity: Identity,
        first: Option<FirstBinding>,
    ) -> Result<WriteOutcome, Failure> {
        let tenure = &self.tenure;
        overdue::before_write(tenure).await?;
        // A write that reaches the log need not wait for a silence to end, so this counts only below.
        let may_reply = tenure.check_not_silent();
        let committed = self.committed_snapshot(call.deadline).await?;
        let bound_to = committed.map(|snapshot| snapshot.schema().clone());
        let bound = match first.filter(|_| bound_to.is_none()) {
            Some(first) => first.into_batch().await,
            None => bind(&tenure.context, &tenure.name, &request, &bound_to, call.held_bytes).await,
        };
        if let Ok(Some(bound)) = &bound
            && bound.batch.schema.encryption.is_some()
        {
            // Its conditions, patches and filters may read cached rows.
            tenure.replica.check_lease(&tenure.encryption()?, call.deadline).await?;
            Box::pin(tenure.check_may_encrypt(&bound.batch.schema.encryption)).await?;
        }
        let answer = match bound {
            Ok(Some(bound)) => match self.check_room(&bound.batch, identity) {
                room @ (Ok(()) | Err(Error::Overloaded { .. })) => {
                    let write = Write {
                        request,
                        batch: bound.batch.clone(),
                        bound_to,
                        held_bytes: call.held_bytes,
                        reading: None,
                    };
                    return Ok(self.sequence_with_room(call, identity, &write, room).await?);
                }
                Err(refusal @ Error::TooLarge(_)) => Err(refusal),
                Err(error) => return Err(error.into()),
            },
            unbound => unbound.map(|_| request.empty_outcome()),
        };
        // This reply is drawn from the state, like a query's.
        may_reply?;
        let target = Target::Log { names_a_key: request.names_a_key() };
        Box::pin(self.answer_unchanged_at(target, call, identity, answer)).await
    }

    /// After a 429, an older SDK's resend of a write that repeats another byte for byte could not be told from a
    /// duplicate of that one. So such a write waits here for `room`, while that leaves it time to be committed.
    async fn sequence_with_room(
        &self,
        call: &Call,
        identity: Identity,
        write: &Write,
        mut room: Result<(), Error>,
    ) -> Answer {
        let host = &self.tenure.context.host;
        loop {
            let answer = match room {
                Ok(()) => self.sequence(call, identity, write).await,
                Err(error) => Err(error),
            };
            let Err(Error::Overloaded { retry_after, .. }) = answer else { return answer };
            let has_time = host.now() + retry_after + TIME_TO_COMMIT < call.deadline;
            if !has_time || !Box::pin(self.is_repeated(identity, &write.batch)).await {
                return answer;
            }
            host.sleep(retry_after).await;
            room = Ok(());
        }
    }

    /// Whether an SDK has sent this write, and it may repeat one that was applied lately. A partial write by
    /// filter counts without a look, since it is meant to be repeated until no rows remain.
    async fn is_repeated(&self, identity: Identity, batch: &Batch) -> bool {
        let Identity::Numbered { request, .. } = identity else { return false };
        if may_be_partial(batch) {
            return true;
        }
        let turn = self.tenure.context.host.timeout(MAX_REFUSAL_DELAY, self.group_commit.lock());
        turn.await.is_ok_and(|turn| turn.may_have_applied(request))
    }

    /// Has `write` sequenced, and fetches beforehand whatever rows that needs.
    async fn sequence(&self, call: &Call, identity: Identity, write: &Write) -> Answer {
        let (tenure, host) = (&self.tenure, &self.tenure.context.host);
        let submit = |reading| {
            let (request, batch) = (write.request.clone(), write.batch.clone());
            let write =
                Write { request, batch, bound_to: write.bound_to.clone(), reading, ..*write };
            self.submit(call, identity, Content::Write(write))
        };
        // An ambiguous resend is compared with the stored rows, and is handed back if it lacks them.
        let may_compare = identity.may_be_resend();
        if !reads_documents(&write.batch) {
            match submit(None).await? {
                Some(outcome) => return Ok(outcome),
                None if may_compare => {}
                None => return Err(no_longer_owner()),
            }
        }
        let place = Arc::new(self.lookups.join(host.now())?);
        let memory = tenure.context.memory.reserve(Pool::Requests, Share::current().tenant);
        let memory = memory.beside(call.held_bytes);
        let mut fetched = Fetched {
            blocks: Vec::new(),
            memory: Arc::new(memory),
            tested: Arc::default(),
            cuts: 0,
        };
        for hand_backs in 0..=MAX_HAND_BACKS {
            let is_comparing = may_compare && (hand_backs > 0 || !reads_documents(&write.batch));
            let look_up = self.look_up(call, &write.batch, is_comparing, &mut fetched);
            let is_fetched = Box::pin(look_up).await?;
            let reading = Reading {
                fetched: fetched.clone(),
                may_hand_back: is_fetched && hand_backs < MAX_HAND_BACKS,
                queued_at: host.now(),
                place: place.clone(),
            };
            if let Some(outcome) = submit(Some(reading)).await? {
                return Ok(outcome);
            }
        }
        Err(no_longer_owner())
    }

    /// Ends an attempt that changes nothing, and that by the state that was read would get `answer`.
    /// If another attempt at it has been answered, it gets what the receipts say instead.
    pub async fn answer_unchanged(
        &self,
        call: &Call,
        identity: Identity,
        answer: Answer,
    ) -> Result<WriteOutcome, Failure> {
        self.answer_unchanged_at(Target::Log { names_a_key: false }, call, identity, answer).await
    }

    /// See [`Self::answer_unchanged`].
    pub(super) async fn answer_unchanged_at(
        &self,
        target: Target,
        call: &Call,
        identity: Identity,
        answer: Answer,
    ) -> Result<WriteOutcome, Failure> {
        let is_final = answer.as_ref().err().is_none_or(duplicates::is_final);
        if is_final && identity.may_be_resend() {
            // The receipt is saved beside the writes under way, and that proves the answer fresh.
            let outcome = self.submit(call, identity, Content::Unchanged(answer, target)).await?;
            return Ok(outcome.ok_or_else(no_longer_owner)?);
        }
        // A client takes either of these to mean that what it asked for has been done.
        if matches!(answer, Ok(_) | Err(Error::NotFound(_))) {
            self.tenure
                .fence
                .before_acknowledging(Saved::Earlier { deadline: call.deadline })
                .await?;
        } else {
            self.tenure.before_reply(Aspect::Settings, call.deadline).await?;
        }
        Ok(answer?)
    }

    /// See [`Owner::recall_answer`](crate::Owner::recall_answer).
    pub async fn recall_answer(&self, call: &Call, identity: Identity) -> Answer {
        let unknown = Content::Unchanged(Err(Error::Ambiguous), Target::Log { names_a_key: false });
        self.submit(call, identity, unknown).await?.ok_or_else(no_longer_owner)
    }

    /// See [`Owner::note_start`](crate::Owner::note_start).
    pub async fn note_start(
        &self,
        call: &Call,
        identity: Identity,
        outcome: WriteOutcome,
    ) -> Answer {
        self.submit(call, identity, Content::Start(outcome)).await?.ok_or_else(no_longer_owner)
    }

    /// See [`Owner::note_unserved`](crate::Owner::note_unserved).
    pub async fn note_unserved(&self, call: &Call, identity: Identity) -> Result<(), Error> {
        if !Issued::for_refused_key(identity, self.tenure.age()).is_empty() {
            let noted = self.submit(call, identity, Content::KeyRefused).await;
            // Nothing but a receipt can be in doubt.
            noted
                .map_err(|it| if it == unsettled() { no_turn() } else { it })?
                .ok_or_else(no_longer_owner)?;
        }
        Ok(())
    }

    /// `None` if the namespace does not exist.
    async fn committed_snapshot(&self, deadline: Instant) -> Result<Option<Snapshot>, Failure> {
        let mut documents = self.tenure.replica.documents()?;
        if documents.existing().is_err() {
            // If we have been superseded, what looks like damage may be a successor's collection.
            documents = self.tenure.fresh_documents(deadline).await?;
        }
        Ok(documents.existing()?.map(|live| live.snapshot.clone()))
    }

    /// Under a surge, refuses a batch at once rather than hold it until its turn.
    fn check_room(&self, batch: &Batch, identity: Identity) -> Result<(), Error> {
        // One with a key may be a repeat, which needs no room and is owed its first outcome.
        if reads_documents(batch) || matches!(identity, Identity::Keyed { .. }) {
            return Ok(());
        }
        let bytes = batch.upserts.iter().map(|row| backlog_bytes(&row.id, Some(row))).sum();
        let mut backlog = self.tenure.backlog.lock();
        backlog.set_tenant(Share::current().tenant);
        backlog.check(bytes, self.tenure.context.host.now())
    }

    /// Fetches what `batch` reads, by a dry run. False if that ran into something that only the
    /// sequencer can judge, since it has the current state.
    async fn look_up(
        &self,
        call: &Call,
        batch: &Arc<Batch>,
        is_comparing: bool,
        fetched: &mut Fetched,
    ) -> Result<bool, Error> {
        let tenure = &self.tenure;
        loop {
            let committed = tenure.replica.documents()?.snapshot().cloned();
            let before = Sequenced { committed, pending: Vec::new() };
            let dry_run = Resolution::new(tenure, batch.clone(), WriteOutcome::default(), before);
            let dry_run = dry_run.comparing(is_comparing).fetching(tenure, fetched, Result::err);
            match tenure.context.host.until(call.deadline, dry_run).await.map_err(|_| no_turn())? {
                // Rows that are far apart, or larger than most, take more than was forecast.
                Ok(Some(Error::TooLarge(_))) | Err(Error::TooLarge(_))
                    if may_be_partial(batch) && fetched.cuts < MAX_CUTS => {}
                Ok(Some(error @ Error::Overloaded { .. })) => return Err(error),
                Ok(_) => return Ok(true),
                Err(error @ (Error::Overloaded { .. } | Error::Unavailable(_))) => {
                    return Err(error);
                }
                Err(_) => return Ok(false),
            }
            fetched.cuts += 1;
            fetched.blocks.clear();
            fetched.memory.shrink(u64::MAX);
        }
    }

    /// Waits for the write's outcome. `None` if it was never sequenced, and may be submitted again.
    async fn submit(
        &self,
        call: &Call,
        identity: Identity,
        content: Content,
    ) -> Result<Option<WriteOutcome>, Error> {
        let earlier = find_earlier(&self.tenure, identity, call.deadline).await;
        let (ticket, share) = (Ticket::default(), Share::current());
        let submission = Submission {
            content,
            identity,
            earlier,
            presence: call.presence,
            arrived: call.arrived,
            share,
            payer: call.payer.clone(),
            ticket: ticket.clone(),
        };
        let (reply, mut replied) = oneshot::channel();
        self.enqueue(submission, reply)?;
        let context = &self.tenure.context;
        let reply = async {
            if matches!(identity, Identity::Plain { .. }) {
                match context.cluster.unless_outage(&mut replied).await {
                    Ok(reply) => return reply,
                    // Its receipt alone is not worth waiting out an outage for.
                    Err(outage) if ticket.changes_nothing() => return Ok(Err(outage)),
                    Err(_) => {}
                }
            }
            (&mut replied).await
        };
        match context.host.until(call.deadline, reply).await {
            Ok(Ok(result)) => result.map(Some),
            _ if !ticket.take() => Err(unsettled()),
            Ok(Err(_)) => Ok(None),
            Err(Elapsed) => Err(no_turn()),
        }
    }

    fn enqueue(&self, submission: Submission, reply: Reply) -> Result<(), Error> {
        self.queue.try_send((submission, reply)).map_err(|error| match error {
            TrySendError::Closed(_) => no_longer_owner(),
            TrySendError::Full(_) => Error::Overloaded {
                reason: "too many writes are waiting for this namespace".into(),
                retry_after: Duration::from_secs(1),
            },
        })
    }

    /// Waits until every change whose commit stamp is no later than `stamp` is applied, and allows no more of them.
    pub async fn close_stamp(&self, stamp: i64, deadline: Instant) -> Result<(), Error> {
        let documents = self.tenure.replica.documents()?;
        if documents.existing().is_ok_and(|live| live.is_some_and(|it| stamp <= it.updated_at)) {
            return Ok(());
        }
        let host = &self.tenure.context.host;
        // A time has come if either clock says so: ours may be slow, and it dates the writes if it is fast.
        let now = host.wall_time().max(self.tenure.context.bucket.time_of_day());
        // Closing a future time would date later writes in the future, and hide them from a copy as of the present.
        if let lead_ms @ 0..=MAX_CLOCK_LEAD_MS = stamp.saturating_sub(now) {
            let passed =
                host.until(deadline, host.sleep(Duration::from_millis(lead_ms as u64 + 1)));
            passed.await.map_err(|_| unavailable("the time of `as_of` has yet to come"))?;
        }
        let sequencer = &mut self.pause(deadline).await?.group_commit.sequencer;
        if stamp > sequencer.updated_at.max(sequencer.closed_stamp).max(now + MAX_CLOCK_LEAD_MS) {
            let now = format_datetime(now);
            refuse!(
                "`as_of` is in the future, since it is now {now}: leave it out to copy the present"
            );
        }
        sequencer.closed_stamp = sequencer.closed_stamp.max(stamp);
        Ok(())
    }

    /// Holds back new writes, and waits until those in flight are applied.
    pub async fn pause(&self, deadline: Instant) -> Result<PausedWrites, Error> {
        let paused = PausedWrites::begin(self.group_commit.clone());
        let paused = self.tenure.context.host.until(deadline, paused).await;
        paused.map_err(|_| unavailable("earlier writes are not settled yet"))?
    }

    /// The answer to an earlier change with this key, once that is committed. An attempt that may
    /// not be applied is refused.
    pub async fn earlier_outcome(
        &self,
        call: &Call,
        identity: Identity,
    ) -> Result<Option<WriteOutcome>, Failure> {
        let earlier = find_earlier(&self.tenure, identity, call.deadline).await;
        let verdict = self.pause(call.deadline).await?.group_commit.judge(identity, &earlier).await;
        // Writes go on during the proof. Without it, receipts that a successor has collected would
        // pass for damage.
        if matches!(verdict, Ok(Verdict::Repeat(_))) {
            self.tenure
                .fence
                .before_acknowledging(Saved::Earlier { deadline: call.deadline })
                .await?;
        } else {
            self.tenure.before_reply(Aspect::Settings, call.deadline).await?;
        }
        match verdict? {
            Verdict::Repeat(answer) => Ok(Some(answer?)),
            verdict => Ok(verdict.check_applies().map(|()| None)?),
        }
    }
}

fn no_turn() -> Error {
    unavailable("the write did not get its turn")
}
