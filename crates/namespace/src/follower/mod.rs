//! A follower: a replica that answers strongly consistent queries on a node that is not the owner.
//!
//! Its state is *confirmed*: it holds only what a head shows, or what some owner says that it has
//! applied. An entry that is merely in the bucket is *in doubt*. It may have been acknowledged, so
//! it cannot be ignored; and the owner may still be answering without it, so it cannot be shown.
//!
//! A confirmed state may be stale. Each query therefore needs one of two proofs, begun after it came:
//!
//! - Usually the follower [asks](questions) the owner how far it has applied, and catches up to there.
//!   It [searches meanwhile](head_start), and keeps that result if its state had come so far already.
//! - If the owner is silent or gone, it [probes](probe) the bucket for the entries in doubt, within
//!   its node's [budget], and answers if [none of them matters](doubt).
//!
//! If neither works, the query goes to the owner. No write ever waits for a follower.
//! `model/replicas.pml` checks these rules. Change them only together with it.

mod budget;
mod catch_up;
mod doubt;
mod head_start;
mod knowledge;
mod listen;
mod lookahead;
mod probe;
mod questions;
mod relay;
mod rounds;

use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_cluster::Incarnation;
use freshet_governor::Stage;
use freshet_host::{Account, Instant, Task, apart};
use freshet_model::request::QueryRequest;
use freshet_model::{Error, QueryOutcome};
use freshet_storage::errors::unavailable;
use freshet_storage::head::Head;
use freshet_storage::log::Room;
use freshet_storage::position::Position;
use futures::FutureExt;
use futures::future::{Either, OptionFuture, select};
use parking_lot::Mutex;

use self::budget::ProbeBudget;
use self::head_start::HeadStarts;
use self::knowledge::Knowledge;
pub use self::listen::Upstream;
use self::probe::{Probe, Prober};
use self::questions::{JointQuestions, Questions};
use self::rounds::Rounds;
use crate::call::Call;
use crate::context::Context;
use crate::failure::Failure;
use crate::feed::Applied;
use crate::parts;
use crate::replica::{Freshness, Replica};
use crate::state::State;

/// If the owner answers no question for this long, the bucket is probed as well. It is far more than a
/// round trip between peers, and far less than one to the bucket.
const PROBE_AFTER: Duration = Duration::from_millis(40);
/// The same for an owner that may be reading the bucket first, as one with no sponsors does.
const MAX_PATIENCE: Duration = Duration::from_millis(300);
/// A query that waits for a probe repeats a failed question this often, in case there is a new owner.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// If the owner has answered and we cannot catch up in this time, it had better answer the query. It is
/// enough to read the bucket: a feed is late when its owner is overloaded, which more queries would keep it.
const MAX_CATCH_UP_WAIT: Duration = Duration::from_secs(1);

/// A follower that lacks more of the newest head's segments than a fold or two is not warm.
const MAX_LACKING_BYTES: u64 = 32 << 20;

/// What all of a node's followers share.
pub struct Followers {
    upstream: Arc<dyn Upstream>,
    joint_questions: Arc<JointQuestions>,
    probe_budget: Arc<ProbeBudget>,
}

impl Followers {
    /// For a node that follows nothing yet.
    pub fn new(context: &Context, upstream: Arc<dyn Upstream>) -> Self {
        let (host, bucket) = (context.host.clone(), context.bucket.clone());
        let probe_budget =
            Arc::new(ProbeBudget::new(host, bucket, context.settings.search_threads));
        Self { upstream, joint_questions: Arc::default(), probe_budget }
    }
}

/// This node's following of one namespace. Dropping it stops its tasks.
pub struct Follower {
    knowledge: Arc<Knowledge>,
    questions: Questions,
    probes: Arc<Rounds<Arc<Probe>>>,
    last_probed: Mutex<Instant>,
    /// The owner's latest answer, with a time before its question was sent.
    last_answer: Mutex<Option<(Instant, Applied)>>,
    head_starts: HeadStarts,
    /// The usual outcome of a query, whose labels are not worth looking up each time.
    confirmed_answers: metrics::Counter,
    _tasks: [Task<()>; 4],
}

/// Why a query may be answered.
enum Proof {
    Confirmed(Applied),
    Probed(Arc<Probe>),
}

impl Follower {
    /// Starts loading `replica`, which holds nothing, and listening to `owner` and its successors.
    pub fn start(replica: Replica, owner: Incarnation, followers: &Followers) -> Self {
        Self::run(Knowledge::new(replica, owner), followers)
    }

    /// Carries on from the last state of an owner that has handed the namespace over with `head`.
    pub fn after_handover(replica: Replica, head: Head, followers: &Followers) -> Self {
        let end_of_log = replica.read(State::end).expect("it has the owner's last state");
        let knowledge = Knowledge::new(replica, head.owner.expect("it names the successor"));
        knowledge.hear_of_handover(Some(end_of_log));
        knowledge.hear_head(Arc::new(head));
        knowledge.note_caught_up();
        Self::run(knowledge, followers)
    }

    fn run(knowledge: Knowledge, followers: &Followers) -> Self {
        let host = knowledge.replica.context().host.clone();
        let knowledge = Arc::new(knowledge);
        let Followers { upstream, joint_questions, probe_budget } = followers;
        let questions =
            Questions::start(knowledge.clone(), upstream.clone(), joint_questions.clone());
        let probes = Rounds::new(host.clone());
        let tasks = [
            host.spawn(listen::read_feed(knowledge.clone(), upstream.clone())),
            host.spawn(catch_up::follow_log(knowledge.clone())),
            host.spawn(catch_up::follow_heads(knowledge.clone())),
            host.spawn(Prober::new(knowledge.clone()).run(probes.clone(), probe_budget.clone())),
        ];
        Self {
            knowledge,
            questions,
            probes,
            last_probed: Mutex::default(),
            last_answer: Mutex::default(),
            head_starts: HeadStarts::default(),
            confirmed_answers: queries("owner", "answered"),
            _tasks: tasks,
        }
    }

    /// Its copy of the namespace.
    pub fn replica(&self) -> &Arc<Replica> {
        &self.knowledge.replica
    }

    /// Who it last heard to be the owner.
    pub fn owner(&self) -> Option<Incarnation> {
        self.knowledge.owner()
    }

    /// When a query last had to rely on a probe, since no owner answered.
    pub fn last_probed(&self) -> Instant {
        *self.last_probed.lock()
    }

    /// When the head last named an owner that did not serve its feed.
    pub fn last_missed_owner(&self) -> Instant {
        *self.knowledge.last_missed_owner.lock()
    }

    /// Whether it has warmed its caches and caught up, at least once.
    pub fn is_ready(&self) -> bool {
        self.knowledge.is_ready()
    }

    /// Whether it could become the owner now, and no query would wait for the bucket: it is ready, has
    /// not fallen behind on a large merge since, and its node is not about to get sponsors.
    pub fn is_warm(&self) -> bool {
        let head = self.knowledge.heard.borrow().head.clone();
        let (Some(head), Ok(documents)) = (head, self.replica().documents()) else { return false };
        let held = documents.segments();
        let lacking =
            head.segments().iter().filter(|info| held.iter().all(|it| it.info() != *info));
        self.is_ready()
            && !self.replica().context().cluster.awaits_sponsors()
            && lacking.map(|info| info.bytes).sum::<u64>() <= MAX_LACKING_BYTES
    }

    /// The stored form of a large entry, for a follower that the owner has sent here for it. Waiting
    /// for that does not keep this follower alive.
    pub fn pass_on(
        &self,
        position: Position,
    ) -> impl Future<Output = Result<Bytes, Error>> + use<> {
        self.knowledge.relay.give(self.replica().context().host.clone(), position)
    }

    /// The state in which to become the owner under `head`. The present owner has paused its writes,
    /// and has applied its log up to `end`.
    pub async fn state_for_handover(&self, head: &Head, end: Position) -> Result<State, Error> {
        let replica = self.replica();
        let last = Applied { generation: head.generation, end };
        self.knowledge.hear_applied(last);
        let has_caught_up = |_: &()| replica.read(Applied::of).is_ok_and(|ours| ours >= last);
        let _ = replica.watch().wait_for(has_caught_up).await;
        let state = replica.read(State::clone)?;
        if Applied::of(&state) != last || state.revision >= head.revision {
            return Err(unavailable("the namespace has moved on since that handover"));
        }
        state.resume(replica.context(), replica.name(), head, (Vec::new(), &Room::default())).await
    }

    /// Answers one query or several, or says with [`Failure::Elsewhere`] or [`Error::SnapshotLost`] that the owner must.
    pub async fn query(
        &self,
        call: &Call,
        request: &QueryRequest,
    ) -> Result<QueryOutcome, Failure> {
        self.replica().usage().note_request();
        let (proof, answer) = self.prove_and_search(call, request).await;
        let (outcome, answer) = match answer {
            Err(Failure::Error(Error::Damaged(error))) => {
                // Most likely our segments were collected, and a newer head names others.
                self.knowledge.suspect_head();
                tracing::debug!(namespace = %self.replica().name(), %error, "a follower forwards");
                ("forwarded", Err(Error::SnapshotLost.into()))
            }
            Err(Failure::Error(Error::SnapshotLost)) => ("forwarded", answer),
            // The owner decides which version of a text index is built, and its build may not be ours.
            Err(Failure::Error(error @ (Error::Unavailable(_) | Error::Indexing(_)))) => {
                tracing::debug!(namespace = %self.replica().name(), %error, "a follower forwards");
                ("forwarded", Err(Failure::Elsewhere(self.owner())))
            }
            answer => ("answered", answer),
        };
        match (proof, outcome) {
            ("owner", "answered") => self.confirmed_answers.increment(1),
            _ => queries(proof, outcome).increment(1),
        }
        answer
    }

    /// Also names the kind of proof.
    async fn prove_and_search(
        &self,
        call: &Call,
        request: &QueryRequest,
    ) -> (&'static str, Result<QueryOutcome, Failure>) {
        let search = async |applied| {
            let freshness = CatchUp { follower: self, applied };
            parts::query(self.replica(), &freshness, call, request, false).await
        };
        let heard = self.knowledge.heard.borrow().applied;
        let held = self.replica().read(Applied::of).ok().filter(|held| Some(*held) >= heard);
        let early = held.filter(|_| self.head_starts.are_of_use());
        let early = OptionFuture::from(early.map(|held| apart(|| search(held))));
        let (proof, early) = match select(pin!(self.prove_once(call)), early).await {
            Either::Left((proof, early)) => (proof, Either::Left(early)),
            Either::Right((early, proving)) => (proving.await, Either::Right(ready(early))),
        };
        let is_fresh =
            |held: Applied| matches!(proof, Ok(Proof::Confirmed(it)) if held.includes(it));
        let is_fresh = held.map(is_fresh).inspect(|it| self.head_starts.note(*it)) == Some(true);
        // A stale search is dropped here, which stops it.
        let early = OptionFuture::from(is_fresh.then_some(early));
        if let Some(answer) = early.await.flatten() {
            return ("owner", answer);
        }
        match proof {
            Ok(Proof::Confirmed(applied)) => ("owner", apart(|| search(applied)).await),
            Ok(Proof::Probed(probe)) => {
                *self.last_probed.lock() = self.replica().context().host.now();
                ("probe", Box::pin(doubt::answer(self.replica(), &probe, call, request)).await)
            }
            Err(error) => ("none", Err(error.into())),
        }
    }

    /// Any question that was sent after a query came serves it. So one that is restarted asks no second.
    async fn prove_once(&self, call: &Call) -> Result<Proof, Error> {
        if !self.replica().is_serving() {
            return Err(unavailable("the follower is still loading"));
        }
        let last_answer = *self.last_answer.lock();
        if let Some((_, applied)) = last_answer.filter(|(asked, _)| call.arrived < *asked) {
            return Ok(Proof::Confirmed(applied));
        }
        let asked = self.replica().context().host.now();
        let proof = self.prove(call.deadline).await?;
        Account::note_beyond_work(Stage::Freshness, asked, self.replica().context().host.now());
        if let Proof::Confirmed(applied) = proof {
            let mut last_answer = self.last_answer.lock();
            *last_answer = last_answer.filter(|(last, _)| *last > asked).or(Some((asked, applied)));
        }
        Ok(proof)
    }

    /// Asks the owner, and if that fails or the owner is silent, probes the bucket too.
    async fn prove(&self, deadline: Instant) -> Result<Proof, Error> {
        let Context { host, cluster, .. } = &**self.replica().context();
        let mut question = pin!(self.questions.ask());
        let has_failed = tokio::select! {
            biased;
            answer = &mut question => match answer {
                Ok(applied) => return Ok(Proof::Confirmed(applied)),
                Err(_) => true,
            },
            () = self.await_silence(deadline) => false,
        };
        cluster.check_no_outage()?;
        let keep_asking = async {
            let mut answer = if has_failed { None } else { question.await.ok() };
            loop {
                if let Some(applied) = answer {
                    return applied;
                }
                host.sleep(ASK_AGAIN_AFTER).await;
                answer = self.questions.ask().await.ok();
            }
        };
        let either = async {
            tokio::select! {
                biased;
                applied = keep_asking => Ok(Proof::Confirmed(applied)),
                probe = self.probes.join() => probe.map(Proof::Probed),
            }
        };
        let timed_out = || Err(unavailable("neither the owner nor the bucket answered"));
        Box::pin(cluster.wait_for_bucket(deadline, either.boxed())).await.unwrap_or_else(timed_out)
    }

    /// Ends when the owner has been silent for so long that it is time to probe.
    async fn await_silence(&self, deadline: Instant) {
        let Context { host, cluster, .. } = &**self.replica().context();
        let has_sponsors = |owner| {
            cluster.view().roster.sponsorship(owner).is_some_and(|it| !it.sponsors.is_empty())
        };
        let is_proof_quick = self.owner().is_some_and(has_sponsors);
        let patience = if is_proof_quick { PROBE_AFTER } else { MAX_PATIENCE };
        let arrived = host.now();
        loop {
            // An owner that answers our other calls is only late, until the question fails.
            let silent_since = self.questions.silent_since(arrived);
            let heard = self.owner().map(|owner| cluster.last_heard(owner)).unwrap_or_default();
            let limit = (silent_since.max(heard) + patience).min(deadline);
            if limit <= host.now() {
                return;
            }
            host.sleep_until(limit).await;
        }
    }
}

fn queries(proof: &'static str, outcome: &'static str) -> metrics::Counter {
    metrics::counter!("freshet_follower_queries_total", "proof" => proof, "outcome" => outcome)
}

/// Gives a state that has come as far as `applied`. It is fresh if that includes an owner's answer to a
/// question that was sent after the query came.
struct CatchUp<'a> {
    follower: &'a Follower,
    applied: Applied,
}

impl Freshness for CatchUp<'_> {
    async fn read<T: Send>(
        &self,
        replica: &Replica,
        deadline: Instant,
        look: fn(&State) -> T,
    ) -> Result<T, Failure> {
        assert!(std::ptr::eq(replica, &**self.follower.replica()), "the answer was for this one");
        let end = self.applied.end;
        let look_if_caught_up = |state: &State| {
            let is_caught_up = Applied::of(state).includes(self.applied);
            is_caught_up.then(|| look(state))
        };
        let (host, mut updates) = (&replica.context().host, replica.watch());
        let deadline = deadline.min(host.now() + MAX_CATCH_UP_WAIT);
        loop {
            if let Some(seen) = replica.read(look_if_caught_up)? {
                return Ok(seen);
            }
            // After a takeover only the bucket can take us on, which is slower than forwarding.
            let ours = replica.read(State::end)?;
            let is_in_reach = ours.epoch >= end.epoch
                || self.follower.knowledge.handover_between(ours, end).is_some();
            if !is_in_reach || host.until(deadline, updates.changed()).await.is_err() {
                return Err(unavailable("the follower is behind").into());
            }
        }
    }
}
