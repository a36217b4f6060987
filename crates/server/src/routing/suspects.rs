//! Keeps a request that kills its node from being resent until it has killed them all.
//!
//! A router knows which nodes took a request from it and never replied. But an SDK's resend may come to
//! another router, and the router may itself be the node that dies. So before a resend goes to a node,
//! a few *witnesses* note that, and they forget it once that node has replied. A note that outlives its
//! node shows that a resend was running there when it died.
//!
//! A request is given up once two nodes have [died](super::losses) with it, and waits while that is in doubt.
//! For an SDK's resend the first of those may have left no note, so a node that could have had it, and
//! that died just before, stands in. A first attempt is never refused for what another request did, and
//! costs nothing here unless it is hedged.
//!
//! A death does not count if there is evidence against it: the request has been served, or the process
//! [outlived](super::survivors) the incarnation that had it. A witness may miss the news that a request
//! was served, so it keeps asking the node that it has noted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Ack, Cluster, Incarnation, Member, Role};
use freshet_host::{Backoff, Host, Instant, Task, vital};
use futures::future::join_all;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;

use super::losses::{CALL_LIMIT, Fate, earlier_victims, fate_of_lost, loss_of};
use super::survivors::Survivors;
use super::witness::{REMEMBERED_FOR, Witness};
use crate::forward::{Message, Note, Recalled, Request, Stage};

/// The namespace's best-ranked nodes. Enough that some outlive the request's two victims.
const WITNESSES: usize = 4;
/// So many are told that a request was served, since nodes that have joined may have displaced some witnesses.
const ACQUITTAL_HEARERS: usize = 2 * WITNESSES;
/// The pauses before a witness that did not answer is told again that a note is void, and for how many notes at once.
const REPEAT_PAUSES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(8));
const MAX_REPEATING: usize = 1_000;
/// A witness asks this often about notes that are at least as old, and about so many at most.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REVIEWED: usize = 256;
/// After its first refusal, so many more resends of a request are refused, in case replies were lost.
/// That is all that an SDK sends. A client that still insists is held until the notes expire.
const REFUSED_RESENDS: u8 = 4;
/// Most hedges are answered sooner, and so need no note.
const NOTE_HEDGE_AFTER: Duration = Duration::from_millis(50);
/// How much of each end of a body tells it from others.
const SAMPLE_BYTES: usize = 4 << 10;

/// A node's part in this, as a router and as a witness.
pub(crate) struct Suspects {
    shared: Arc<Shared>,
    _reviewing: Task<()>,
}

struct Shared {
    host: Host,
    cluster: Cluster,
    witness: Mutex<Witness>,
    survivors: Survivors,
    repeating: Semaphore,
}

/// Whether an attempt may go to a node.
pub(super) enum Verdict {
    /// It may. The witnesses forget it when this is dropped.
    Send(Option<Noted>),
    /// Not before it is known whether the nodes that had it are dead, or their notes have expired.
    Wait,
    /// It has cost two nodes.
    GiveUp,
}

/// A note that the witnesses hold.
pub(super) struct Noted {
    shared: Arc<Shared>,
    witnesses: Vec<Incarnation>,
    note: Note,
}

impl Suspects {
    pub(super) fn new(host: Host, cluster: Cluster) -> Self {
        let survivors = Survivors::new(host.clone(), cluster.clone());
        let (witness, repeating) = (Mutex::default(), Semaphore::new(MAX_REPEATING));
        let shared = Arc::new(Shared { host, cluster, witness, survivors, repeating });
        Self {
            _reviewing: shared.host.spawn(vital::task("suspects", shared.clone().review_notes())),
            shared,
        }
    }

    pub(crate) fn survivors(&self) -> &Survivors {
        &self.shared.survivors
    }

    /// The witness's side.
    pub(crate) fn witness(&self, note: Note) -> Recalled {
        self.shared.witness(note)
    }

    /// Whether `node` is a member, and shows that it is alive.
    pub(super) async fn answers_probe(&self, node: Incarnation) -> bool {
        let (cluster, view) = (&self.shared.cluster, self.shared.cluster.view());
        if view.own_incarnations.contains(&node) {
            return true;
        }
        view.member(node).is_some() && cluster.ask::<Ack, _>(node, Message::Probe).await.is_ok()
    }

    pub(super) async fn is_alive(&self, node: Incarnation) -> bool {
        self.shared.host.timeout(CALL_LIMIT, self.answers_probe(node)).await.unwrap_or(false)
    }

    /// Judges an attempt at `target`, after the `silent` nodes took this request and gave no answer.
    pub(super) async fn judge(
        &self,
        request: &Request,
        silent: &[Incarnation],
        target: Incarnation,
    ) -> Verdict {
        if silent.contains(&target) {
            return Verdict::Send(None);
        }
        // Without a retry count, a client's resend could not be told from a new request anyway.
        let (noted, mut recalled) = match request.retry_count {
            Some(_) => self.note(request, silent, target).await,
            None => (None, Recalled::default()),
        };
        if request.retry_count == Some(0) {
            recalled = Recalled::default();
        }
        recalled.holders.retain(|(node, _)| *node != target && !recalled.acquitted.contains(node));
        let silent = silent.iter().copied().filter(|node| !recalled.acquitted.contains(node));
        let silent = &Vec::from_iter(silent);
        if silent.len() < 2 && recalled.holders.is_empty() {
            return Verdict::Send(noted);
        }
        self.shared.add_losses(&mut recalled);
        let victims = self.victims(request, silent, &recalled).await;
        let dead = || victims.iter().filter(|(_, fate)| **fate == Fate::Dead);
        let insists = |first: u8| request.retry_count > Some(first.saturating_add(REFUSED_RESENDS));
        if victims.len() < 2 {
            Verdict::Send(noted)
        } else if dead().count() < 2 || recalled.given_up_at.is_some_and(insists) {
            Verdict::Wait
        } else {
            noted.inspect(|noted| dead().for_each(|(node, _)| noted.send(*node, Stage::GivenUp)));
            Verdict::GiveUp
        }
    }

    /// The nodes that the request may have killed, and that have not shown themselves alive.
    async fn victims(
        &self,
        request: &Request,
        silent: &[Incarnation],
        recalled: &Recalled,
    ) -> BTreeMap<Incarnation, Fate> {
        let holders = recalled.holders.iter().map(|(node, _)| node);
        let mut victims =
            self.fates(silent.iter().chain(holders).copied().collect(), recalled).await;
        if let [&holder] = Vec::from_iter(victims.keys())[..] {
            let view = self.shared.cluster.view();
            let line = view.member(holder).or(loss_of(recalled, holder).map(|(line, _)| line));
            let earlier = line.map(|holder| earlier_victims(request, recalled, holder));
            let mut earlier = earlier.unwrap_or_default();
            earlier.remove(&holder);
            victims.extend(self.fates(earlier, recalled).await);
        }
        victims
    }

    /// The fates of those of `nodes` that are not alive.
    async fn fates(
        &self,
        nodes: BTreeSet<Incarnation>,
        recalled: &Recalled,
    ) -> BTreeMap<Incarnation, Fate> {
        let Shared { host, cluster, .. } = &*self.shared;
        let fate = |node| async move {
            let view = cluster.view();
            let fate = if view.member(node).is_some() || view.own_incarnations.contains(&node) {
                if self.is_alive(node).await { Fate::Alive } else { Fate::Unknown }
            } else {
                fate_of_lost(host, cluster, loss_of(recalled, node)?).await
            };
            (fate != Fate::Alive).then_some((node, fate))
        };
        let nodes = nodes.into_iter().filter(|node| !recalled.survivors.contains(node));
        join_all(nodes.map(fate)).await.into_iter().flatten().collect()
    }

    /// Awaits the `race` of a first attempt on two nodes. If this is one of them, the request may kill
    /// both and leave no router that knows, so the witnesses are told meanwhile.
    pub(super) async fn watch_hedge<T>(
        &self,
        request: &Request,
        nodes: [Incarnation; 2],
        race: impl Future<Output = T>,
    ) -> T {
        let runs_here = self.shared.cluster.view().me.is_some_and(|me| nodes.contains(&me));
        if !runs_here || request.retry_count != Some(0) {
            return race.await;
        }
        let keep_notes = async {
            self.shared.host.sleep(NOTE_HEDGE_AFTER).await;
            let _notes = join_all(nodes.map(|node| self.note(request, &[], node))).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            outcome = race => outcome,
            never = keep_notes => never,
        }
    }

    /// Tells the witnesses that the request is going to `node`, and gathers what they recall.
    async fn note(
        &self,
        request: &Request,
        silent: &[Incarnation],
        node: Incarnation,
    ) -> (Option<Noted>, Recalled) {
        let witnesses = self.shared.best_ranked(request, silent, WITNESSES);
        // A node that is dead already must not be noted even for a moment, in which it would count.
        let stage = if self.is_alive(node).await { Stage::Sent } else { Stage::NotSent };
        let note = note_of(request, node, stage);
        // Made first, so that the note is taken back even if the client hangs up meanwhile.
        let noted = Noted { shared: self.shared.clone(), witnesses, note };
        let recalled = self.shared.tell(&noted.witnesses, note).await;
        (Some(noted), recalled)
    }
}

impl Noted {
    /// Leaves the note with the witnesses, since its node gave no answer.
    pub(super) fn keep(mut self) {
        self.witnesses.clear();
    }

    /// Has the witnesses forget all the request's notes, since it has been served.
    pub(super) fn acquit(self, request: &Request) {
        self.send(self.note.node, Stage::Served);
        let mut others = self.shared.best_ranked(request, &[], ACQUITTAL_HEARERS);
        others.retain(|node| !self.witnesses.contains(node));
        self.send_to(others, Note { stage: Stage::Served, is_for_bystander: true, ..self.note });
        self.keep();
    }

    /// Tells the witnesses more of the same request, without waiting for them.
    fn send(&self, node: Incarnation, stage: Stage) {
        self.send_to(self.witnesses.clone(), Note { node, stage, ..self.note });
    }

    fn send_to(&self, nodes: Vec<Incarnation>, note: Note) {
        let shared = self.shared.clone();
        if !nodes.is_empty() {
            self.shared.host.detach(async move { shared.inform(nodes, note).await });
        }
    }
}

impl Drop for Noted {
    fn drop(&mut self) {
        if matches!(self.note.stage, Stage::Sent) {
            self.send(self.note.node, Stage::Back);
        }
    }
}

impl Shared {
    fn witness(&self, note: Note) -> Recalled {
        let mut recalled = self.witness.lock().hear(note, self.host.now());
        if recalled.holders.iter().any(|(holder, _)| *holder != note.node) {
            self.add_losses(&mut recalled);
        }
        recalled
    }

    async fn review_notes(self: Arc<Self>) {
        loop {
            let last_round = self.host.now();
            self.host.sleep(REVIEW_INTERVAL).await;
            let old = {
                let (mut witness, view) = (self.witness.lock(), self.cluster.view());
                witness.prune(self.host.now());
                let old = witness.held_since(last_round);
                Vec::from_iter(
                    old.filter(|((_, node), _)| view.member(*node).is_some()).take(MAX_REVIEWED),
                )
            };
            join_all(old.into_iter().map(|(key, sent)| self.review(key, sent))).await;
        }
    }

    /// If `node` knows that it has served the request, forgets the note from when that was `sent`, and older ones.
    async fn review(&self, (fingerprint, node): (u64, Incarnation), sent: Instant) {
        let (stage, age) = (Stage::NotSent, Duration::ZERO);
        let question =
            Note { fingerprint, node, stage, retry_count: 0, age, is_for_bystander: true };
        if self.tell_one(node, question).await.is_some_and(|it| it.acquitted.contains(&node)) {
            self.witness(Note { stage: Stage::Served, age: self.host.now() - sent, ..question });
        }
    }

    /// Adds what this node knows of those that have left the roster.
    fn add_losses(&self, recalled: &mut Recalled) {
        let (view, now) = (self.cluster.view(), self.host.now());
        recalled
            .lost
            .extend(view.lost_nodes.iter().map(|(node, seen)| (node.clone(), now - *seen)));
        recalled.survivors.extend(self.survivors.known());
    }

    fn best_ranked(
        &self,
        request: &Request,
        silent: &[Incarnation],
        count: usize,
    ) -> Vec<Incarnation> {
        let view = self.cluster.view();
        let ranked = view.ranked(&request.name, Role::Node).into_iter().map(|it| it.incarnation);
        ranked.filter(|it| !silent.contains(it)).take(count).collect()
    }

    /// All that those of the witnesses recall who answer in time.
    async fn tell(&self, witnesses: &[Incarnation], note: Note) -> Recalled {
        let answers = join_all(witnesses.iter().map(|it| self.tell_one(*it, note))).await;
        let mut all = Recalled::default();
        answers.into_iter().flatten().for_each(|recalled| all.merge(recalled));
        all
    }

    async fn tell_one(&self, witness: Incarnation, note: Note) -> Option<Recalled> {
        if Some(witness) == self.cluster.view().me {
            return Some(self.witness(note));
        }
        let call = self.cluster.ask(witness, Message::Note(note));
        self.host.timeout(CALL_LIMIT, call).await.ok()?.ok()
    }

    /// Tells the witnesses news. If that speaks for the request, it is repeated to those that miss it,
    /// for as long as they may keep the note. One that is evicted keeps it too, and is told on its return.
    async fn inform(&self, witnesses: Vec<Incarnation>, note: Note) {
        let began = self.host.now();
        let unaware = self.find_unaware(witnesses, note).await;
        if unaware.is_empty() || !matches!(note.stage, Stage::Back | Stage::Served) {
            return;
        }
        let Ok(_place) = self.repeating.try_acquire() else { return };
        let mut unaware = {
            let view = self.cluster.view();
            let all = view.roster.members.iter().chain(view.lost_nodes.iter().map(|(it, _)| it));
            Vec::from_iter(all.filter(|it| unaware.contains(&it.incarnation)).cloned())
        };
        let mut pauses = REPEAT_PAUSES;
        while !unaware.is_empty() && self.host.now() < began + REMEMBERED_FOR {
            self.host.sleep(pauses.next_pause()).await;
            let note = Note { age: self.host.now() - began, ..note };
            let repeats = unaware.into_iter().map(|witness| self.repeat(witness, note));
            unaware = join_all(repeats).await.into_iter().flatten().collect();
        }
    }

    /// Tells whoever now has the address of `witness`, and gives that back if nobody answered.
    async fn repeat(&self, witness: Member, mut note: Note) -> Option<Member> {
        let view = self.cluster.view();
        let there = view.roster.members.iter().rfind(|it| it.address == witness.address);
        let Some(node) = there.map(|it| it.incarnation) else { return Some(witness) };
        // It may have missed a later attempt while it was out, so it must not vouch for any node.
        note.is_for_bystander |= node != witness.incarnation;
        self.tell_one(node, note).await.is_none().then_some(witness)
    }

    /// Tells the witnesses, and gives those that did not answer.
    async fn find_unaware(&self, witnesses: Vec<Incarnation>, note: Note) -> Vec<Incarnation> {
        let tell = async |witness| self.tell_one(witness, note).await.is_none().then_some(witness);
        join_all(witnesses.into_iter().map(tell)).await.into_iter().flatten().collect()
    }
}

fn note_of(request: &Request, node: Incarnation, stage: Stage) -> Note {
    let (fingerprint, retry_count) = (fingerprint(request), request.retry_count.unwrap_or(0));
    Note { fingerprint, node, stage, retry_count, age: Duration::ZERO, is_for_bystander: false }
}

/// The same for every attempt at a request, and cheap however large that is. A wrong match costs at
/// most a refusal, and only of a resend of the same tenant's after two nodes have died.
fn fingerprint(request: &Request) -> u64 {
    let Request { name, operation, tenant, idempotency_key, body, .. } = request;
    let (operation, tenant, key) = (operation.label(), tenant.0, idempotency_key.map(|key| key.0));
    let mut hasher = Sha256::new_with_prefix(format!("{operation} {name} {tenant} {key:?}"));
    let end = |bytes: usize| &body[body.len().saturating_sub(bytes)..];
    if request.gzipped {
        // Each attempt is compressed anew, but ends with the checksum and the size of the same text.
        hasher.update(end(8));
    } else {
        hasher.update(body.len().to_le_bytes());
        hasher.update(&body[..body.len().min(SAMPLE_BYTES)]);
        hasher.update(end(SAMPLE_BYTES));
    }
    let digest = hasher.finalize();
    u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
}
