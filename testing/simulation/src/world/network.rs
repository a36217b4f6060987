//! The network, as TCP shows it: what is sent over a cut link arrives when the cut heals, even if
//! its sender has given up or died, and a hang-up takes as long to arrive as anything else.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_cluster::{CallError, Callee, Member, Secret, Service, Transport};
use freshet_format::envelope;
use freshet_host::Host;
use freshet_ownership::{Subject, subject};
use freshet_storage::indexer::job::Job;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;

use super::steps::Passage;
use super::{Phase, Step, World, ms};

/// The longest that an unlucky message is held up.
const LONGEST_HOLD_UP: Duration = ms(4_000);
/// The longest after its call has failed that a write is delivered.
const MAX_LATENESS_MS: u64 = 2_000;
/// The most that gets through a path which drops large packets.
const SMALL_PACKET_BYTES: usize = 1_400;

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Place {
    /// The process at this address.
    Process(usize),
    /// In a cut, every process.
    Processes,
    /// The bucket.
    Bucket,
    /// In a cut, the bucket's replies to reads of the roster alone, as when one key is throttled.
    Roster,
    /// Every client.
    Client,
}

type Listener = (Host, Arc<dyn Callee>);

/// Which calls between processes are slow.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Delays {
    /// The chance that a forwarded write fails for its caller, and is delivered later all the same.
    pub(crate) late_write_chance: f64,
    /// Jobs of a few rows take no time, whereas the backlog fills during a real fold,
    pub(crate) longest_fold_ms: u64,
    /// and a real merge sees many folds come and go.
    pub(crate) longest_merge_ms: u64,
}

/// The links, and who listens where.
#[derive(Default)]
pub struct Network {
    cuts: Mutex<Vec<(Place, Place)>>,
    healed: Notify,
    listeners: Mutex<BTreeMap<usize, Listener>>,
    /// The chance that a message is held up, and that a connection is reset.
    trouble: Mutex<f64>,
    delays: Mutex<Delays>,
    /// Callers and callees between which no connection can be made.
    broken_links: Mutex<Vec<(usize, usize)>>,
    /// The processes that can exchange only small packets with their peers.
    black_holes: Mutex<Vec<usize>>,
    /// How much later than usual each follower gets the answers to its questions.
    answer_delays: Mutex<BTreeMap<usize, Duration>>,
    /// The questions that each follower has sent.
    questions: Mutex<BTreeMap<usize, usize>>,
    /// The last call that had a successor prepare for a handover.
    last_preparation: Mutex<Option<(Member, Secret, Bytes)>>,
}

/// Keeps a link cut in one direction.
pub struct Cut(Arc<World>, (Place, Place));

impl Drop for Cut {
    fn drop(&mut self) {
        let mut cuts = self.0.network.cuts.lock();
        if let Some(index) = cuts.iter().position(|&cut| cut == self.1) {
            cuts.remove(index);
        }
        self.0.network.healed.notify_waiters();
    }
}

/// Keeps one process from connecting to another.
pub struct BrokenLink(Arc<World>, (usize, usize));

impl Drop for BrokenLink {
    fn drop(&mut self) {
        let mut links = self.0.network.broken_links.lock();
        if let Some(index) = links.iter().position(|&link| link == self.1) {
            links.remove(index);
        }
    }
}

/// Keeps the answers to one follower's questions late.
pub struct LateAnswers(Arc<World>, usize);

impl Drop for LateAnswers {
    fn drop(&mut self) {
        self.0.network.answer_delays.lock().remove(&self.1);
    }
}

impl Network {
    /// How many questions the process at `follower` has sent since this was last asked.
    pub fn take_questions(&self, follower: usize) -> usize {
        self.questions.lock().remove(&follower).unwrap_or(0)
    }

    /// Hands calls for `address` to `callee`, on its host.
    pub fn listen(&self, address: usize, host: Host, callee: Arc<dyn Callee>) {
        self.listeners.lock().insert(address, (host, callee));
    }

    /// Refuses calls for `address`.
    pub fn close(&self, address: usize) {
        self.listeners.lock().remove(&address);
    }

    pub(super) fn close_all(&self) {
        self.listeners.lock().clear();
    }

    /// Sets the chance that a message is held up for long, and that a connection is reset.
    pub fn set_trouble(&self, chance: f64) {
        *self.trouble.lock() = chance;
    }

    /// From now on no large call or reply passes between `address` and its peers, as with a wrong MTU.
    pub fn drop_large_packets(&self, address: usize) {
        self.black_holes.lock().push(address);
    }

    /// Ends that for all processes. What was dropped stays lost.
    pub fn pass_large_packets(&self) {
        self.black_holes.lock().clear();
    }

    /// Never completes if `message` is too large for either of its `ends`.
    async fn fit_through(&self, ends: [usize; 2], message: &[u8]) {
        let is_narrow = ends.iter().any(|end| self.black_holes.lock().contains(end));
        if is_narrow && message.len() > SMALL_PACKET_BYTES {
            std::future::pending().await
        }
    }

    /// The address of the node that was last asked to prepare for a handover.
    pub fn last_successor(&self) -> Option<usize> {
        self.last_preparation.lock().as_ref()?.0.address.parse().ok()
    }

    pub(crate) fn set_delays(&self, delays: Delays) {
        *self.delays.lock() = delays;
    }

    /// Completes once the link is whole.
    pub(super) async fn cross(&self, from: Place, to: Place) {
        let covers = |end: Place, place: Place| {
            end == place || end == Place::Processes && matches!(place, Place::Process(_))
        };
        loop {
            let healed = self.healed.notified();
            let is_cut = |cut: &(Place, Place)| covers(cut.0, from) && covers(cut.1, to);
            if from == to || !self.cuts.lock().iter().any(is_cut) {
                return;
            }
            healed.await;
        }
    }
}

impl World {
    /// Holds back everything from `from` to `to`.
    pub fn cut(self: &Arc<Self>, from: Place, to: Place) -> Cut {
        self.network.cuts.lock().push((from, to));
        Cut(self.clone(), (from, to))
    }

    /// Cuts both directions.
    pub fn sever(self: &Arc<Self>, one: Place, other: Place) -> [Cut; 2] {
        [self.cut(one, other), self.cut(other, one)]
    }

    /// Makes calls from one process to another fail at once, where a cut would make them hang.
    pub fn break_link(self: &Arc<Self>, from: usize, to: usize) -> BrokenLink {
        self.network.broken_links.lock().push((from, to));
        BrokenLink(self.clone(), (from, to))
    }

    /// Has every answer to a question of `follower` come late, as those of overloaded owners do.
    pub fn delay_answers(self: &Arc<Self>, follower: usize, delay: Duration) -> LateAnswers {
        self.network.answer_delays.lock().insert(follower, delay);
        LateAnswers(self.clone(), follower)
    }

    /// How the process at `address` calls its peers, whose addresses are numbers too.
    pub fn transport(self: &Arc<Self>, address: usize) -> Arc<dyn Transport> {
        Arc::new(Dialer { world: self.clone(), address })
    }

    /// Delivers the last handover's `Prepare` once more, as a transport that resends would.
    pub async fn repeat_last_preparation(
        self: &Arc<Self>,
        from: usize,
    ) -> Result<Bytes, CallError> {
        let last = self.network.last_preparation.lock().clone();
        let (to, secret, body) = last.expect("there has been a handover");
        self.transport(from).call(&to, &secret, Service::Namespace, body).await
    }

    /// One request and its reply. `accept` runs on arrival, and gives the callee's host and work,
    /// or `None` if nothing listens. Dropping the future hangs up.
    pub async fn exchange<T: Send + 'static>(
        self: &Arc<Self>,
        from: Place,
        to: Place,
        accept: impl FnOnce() -> Option<(Host, BoxFuture<'static, T>)> + Send + 'static,
    ) -> Result<T, CallError> {
        let (world, (mut caller, reply)) = (self.clone(), oneshot::channel());
        tokio::spawn(async move {
            world.travel(from, to).await;
            let outcome = match accept() {
                None => Err(CallError::NotDelivered("connection refused".into())),
                Some((host, work)) => tokio::select! {
                    biased;
                    output = serve(&host, work) => output,
                    () = async { caller.closed().await; world.travel(from, to).await } => return,
                },
            };
            world.travel(to, from).await;
            let _ = caller.send(outcome);
        });
        let reset = || CallError::NoReply("connection reset".into());
        if self.is_troubled() {
            sleep(self.dice.span(ms(500))).await;
            return Err(reset());
        }
        reply.await.unwrap_or_else(|_| Err(reset()))
    }

    pub(crate) async fn travel(&self, from: Place, to: Place) {
        let longest = if self.is_troubled() { LONGEST_HOLD_UP } else { ms(3) };
        sleep(self.dice.span(longest)).await;
        self.network.cross(from, to).await;
    }

    fn is_troubled(&self) -> bool {
        self.dice.chance(*self.network.trouble.lock())
    }
}

/// Runs `work` as one of the host's tasks. It starts before it can learn of a hang-up.
async fn serve<T: Send + 'static>(
    host: &Host,
    work: BoxFuture<'static, T>,
) -> Result<T, CallError> {
    let (mut sender, receiver) = oneshot::channel();
    host.detach(async move {
        tokio::select! {
            biased;
            output = work => drop(sender.send(output)),
            () = sender.closed() => {}
        }
    });
    receiver.await.map_err(|_| CallError::NoReply("the process died".into()))
}

struct Dialer {
    world: Arc<World>,
    address: usize,
}

impl Dialer {
    /// Takes a call past any trap or obstruction. The failure detector's calls meet none.
    async fn pass(&self, service: Service, body: &[u8], phase: Phase) -> Result<(), CallError> {
        let step = match service {
            Service::Cluster | Service::Echo => return Ok(()),
            Service::Forward => Step::Forward,
            Service::Namespace => match subject(body) {
                Subject::Preparation => Step::Prepare,
                Subject::Question => Step::Question,
                Subject::Feed => Step::Feed,
                Subject::Other => Step::PeerCall,
            },
            Service::Job => Step::Job,
        };
        if step == Step::Question {
            self.pass_question(phase).await;
        }
        let passage = Passage {
            sender: self.address,
            step,
            key: String::new(),
            sent: self.world.now(),
            is_put: false,
        };
        let passed = self.world.pass(&passage, phase).await;
        if passed { Ok(()) } else { Err(CallError::NoReply("connection reset".into())) }
    }

    async fn pass_question(&self, phase: Phase) {
        let network = &self.world.network;
        let delay = network.answer_delays.lock().get(&self.address).copied();
        match (phase, delay) {
            (Phase::Before, _) => *network.questions.lock().entry(self.address).or_default() += 1,
            (Phase::After, Some(delay)) => sleep(delay).await,
            (Phase::After, None) => {}
        }
    }

    fn extra_job_time(&self, body: &[u8]) -> Duration {
        let Delays { longest_fold_ms, longest_merge_ms, .. } = *self.world.network.delays.lock();
        let is_merge = envelope::decode(body).is_ok_and(|job: Job| job.work.kind() == "merge");
        self.world.dice.millis(0..=if is_merge { longest_merge_ms } else { longest_fold_ms })
    }

    /// Any change may be late, since every final answer to its resend leaves a receipt.
    fn is_late(&self, service: Service, body: &[u8]) -> bool {
        const CHANGES: [&[u8]; 3] = [b"Write", b"Delete", b"UpdateMetadata"];
        service == Service::Forward
            && self.world.dice.chance(self.world.network.delays.lock().late_write_chance)
            && CHANGES.iter().any(|name| body.windows(name.len()).any(|window| window == *name))
    }
}

#[async_trait]
impl Transport for Dialer {
    async fn call(
        &self,
        to: &Member,
        secret: &Secret,
        service: Service,
        body: Bytes,
    ) -> Result<Bytes, CallError> {
        let address =
            to.address.parse().map_err(|_| CallError::NotDelivered("no such address".into()))?;
        let (world, incarnation, sent) = (self.world.clone(), to.incarnation, body.clone());
        if service == Service::Namespace && subject(&body) == Subject::Preparation {
            *world.network.last_preparation.lock() =
                Some((to.clone(), secret.clone(), body.clone()));
        }
        let accept = move || {
            let (host, callee) = world.network.listeners.lock().get(&address).cloned()?;
            let work = async move { callee.answer(incarnation, service, body).await };
            Some((host, Box::pin(work) as BoxFuture<Option<Bytes>>))
        };
        if self.world.network.broken_links.lock().contains(&(self.address, address)) {
            sleep(self.world.dice.span(ms(3))).await;
            return Err(CallError::NotDelivered("no route".into()));
        }
        self.pass(service, &sent, Phase::Before).await?;
        let (from, to) = (Place::Process(self.address), Place::Process(address));
        if self.is_late(service, &sent) {
            let (world, delay) = (self.world.clone(), self.world.dice.millis(0..=MAX_LATENESS_MS));
            metrics::counter!("calls delivered late").increment(1);
            tokio::spawn(async move {
                sleep(delay).await;
                world.exchange(from, to, accept).await
            });
            return Err(CallError::NoReply("connection reset".into()));
        }
        let (network, ends) = (&self.world.network, [self.address, address]);
        network.fit_through(ends, &sent).await;
        let reply = self.world.exchange(from, to, accept).await?;
        network.fit_through(ends, reply.as_deref().unwrap_or_default()).await;
        self.world.send_reply(address, reply.as_ref().map_or(0, Bytes::len)).await;
        if service == Service::Job {
            sleep(self.extra_job_time(&sent)).await;
        }
        self.pass(service, &sent, Phase::After).await?;
        reply.ok_or_else(|| CallError::NotDelivered("another incarnation listens there".into()))
    }
}
