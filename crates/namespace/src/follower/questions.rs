//! Asking owners how far they have applied the log, with one question for each pair of nodes.
//!
//! A node may follow hundreds of one owner's namespaces. So a *joint* question names all of those that
//! have a query waiting, and the owner proves its answers fresh together. The later that an owner
//! answers, the more each question holds, and the work for both nodes does not grow.
//!
//! The owner leaves out a namespace that would hold the others up, or that it does not serve. That says
//! nothing about its log. It is then asked about *alone*, which can also find its owner, or get it one.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_host::{Host, Instant, Task};
use freshet_model::{Error, Name};
use freshet_storage::errors::unavailable;
use parking_lot::Mutex;

use super::knowledge::Knowledge;
use super::listen::Upstream;
use super::rounds::{Pace, Rounds};
use crate::feed::{Applied, Confirmation};

/// A question to an owner that is paused gives its place up after this long.
const QUESTION_LIMIT: Duration = Duration::from_secs(1);
/// Questions overlap only when they are slow, as they all are if the owner must read the bucket.
/// It may also be slow because dozens of followers are asking, so they then ask less often.
const PACE: Pace = Pace {
    spacing: Duration::from_millis(10),
    back_off: Duration::from_millis(10),
    max_in_flight: 32,
};

/// In order of name.
type Answers = Arc<[(Name, Option<Confirmation>)]>;

/// A node's joint questions to each owner. They last for as long as some follower uses them.
#[derive(Default)]
pub(super) struct JointQuestions(Mutex<BTreeMap<Incarnation, Weak<Joint>>>);

struct Joint {
    owner: Incarnation,
    /// Each batch is sorted, and no longer than the list of namespaces that this node follows.
    rounds: Arc<Rounds<Answers, Vec<Name>>>,
    _task: Task<()>,
}

/// One follower's questions.
pub(super) struct Questions {
    knowledge: Arc<Knowledge>,
    upstream: Arc<dyn Upstream>,
    all_joint: Arc<JointQuestions>,
    joint: Mutex<Option<Arc<Joint>>>,
    alone: Arc<Rounds<Applied>>,
    _task: Task<()>,
}

impl Questions {
    pub fn start(
        knowledge: Arc<Knowledge>,
        upstream: Arc<dyn Upstream>,
        all_joint: Arc<JointQuestions>,
    ) -> Self {
        let host = &knowledge.replica.context().host;
        let alone = Rounds::new(host.clone());
        let task = host.spawn(ask_alone(knowledge.clone(), upstream.clone(), alone.clone()));
        Self { knowledge, upstream, all_joint, joint: Mutex::default(), alone, _task: task }
    }

    /// An owner's answer to a question that is sent after the call.
    pub async fn ask(&self) -> Result<Applied, Error> {
        if let Some(joint) = self.joint()
            && let Some(answer) = joint.ask(self.knowledge.replica.name()).await?
        {
            self.alone.note_answer();
            return Ok(self.knowledge.hear_answer(joint.owner, answer));
        }
        self.alone.join().await
    }

    /// Since when the owner has answered nothing, for a query that `arrived` then. One that answers earlier
    /// questions, about whichever namespaces, is only late.
    pub fn silent_since(&self, arrived: Instant) -> Instant {
        let joint = self.joint.lock().as_ref().map(|joint| joint.rounds.silent_since(arrived));
        let since = joint.unwrap_or(arrived);
        self.alone.silent_since(since)
    }

    /// The questions to the last known owner, unless a new one must be found.
    fn joint(&self) -> Option<Arc<Joint>> {
        let context = self.knowledge.replica.context();
        let view = context.cluster.view();
        let is_peer = |it: &Incarnation| view.member(*it).is_some() && view.me != Some(*it);
        let owner = self.knowledge.owner().filter(is_peer);
        let mut joint = self.joint.lock();
        if joint.as_ref().map(|joint| joint.owner) != owner {
            *joint = owner.map(|owner| self.find_or_start(owner));
        }
        joint.clone()
    }

    fn find_or_start(&self, owner: Incarnation) -> Arc<Joint> {
        let mut all = self.all_joint.0.lock();
        if let Some(joint) = all.get(&owner).and_then(Weak::upgrade) {
            return joint;
        }
        let context = self.knowledge.replica.context();
        let rounds = Rounds::new(context.host.clone());
        let asking =
            ask_jointly(context.host.clone(), self.upstream.clone(), owner, rounds.clone());
        let joint =
            Arc::new(Joint { owner, rounds, _task: context.cluster.spawn_near_links(asking) });
        all.retain(|_, joint| joint.strong_count() > 0);
        all.insert(owner, Arc::downgrade(&joint));
        joint
    }
}

impl Joint {
    /// `None` if the owner has left `name` out.
    async fn ask(&self, name: &Name) -> Result<Option<Confirmation>, Error> {
        let find =
            |answers: Answers| answers[answers.binary_search_by(|it| it.0.cmp(name)).ok()?].1;
        let add = |names: &mut Vec<Name>| {
            if let Err(place) = names.binary_search(name) {
                names.insert(place, name.clone());
            }
        };
        self.rounds.join_with(add).await.map(find)
    }
}

async fn ask_jointly(
    host: Host,
    upstream: Arc<dyn Upstream>,
    owner: Incarnation,
    rounds: Arc<Rounds<Answers, Vec<Name>>>,
) {
    let sent = metrics::counter!("freshet_follower_questions_total");
    let ask = |names: Vec<Name>| async {
        sent.increment(1);
        let answers = in_time(&host, upstream.ask_jointly(owner, names.clone())).await?;
        Ok(names.into_iter().zip(answers).collect())
    };
    rounds.run(PACE, None, ask).await;
}

async fn ask_alone(
    knowledge: Arc<Knowledge>,
    upstream: Arc<dyn Upstream>,
    rounds: Arc<Rounds<Applied>>,
) {
    let (host, name) = (&knowledge.replica.context().host, knowledge.replica.name());
    let ask = |()| async {
        metrics::counter!("freshet_follower_questions_total").increment(1);
        let (owner, answer) = in_time(host, upstream.ask(name, knowledge.owner())).await?;
        Ok(knowledge.hear_answer(owner, answer))
    };
    rounds.run(PACE, None, ask).await;
}

async fn in_time<T>(host: &Host, call: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let answer = host.timeout(QUESTION_LIMIT, call).await;
    answer.map_err(|_| unavailable("the owner did not answer"))?
}
