//! What the clients do while the faults strike.

mod across;
mod backups;
mod epilogue;
mod followers;
mod loads;
mod operator;
mod outage;
mod polls;
mod probes;
mod read_only;
mod recovery;
mod searches;
mod steward;
mod undo;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_namespace::Settings;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::Plan;
use crate::client::{Attempt, CALM_PATIENCE, Client, RESEND_LIMIT};
use crate::fleet::Fleet;
use crate::reference::{Answer, Batch, Contents, Operation, Query, State, TEMPLATE_STAMP};
use crate::tally::Counters;
use crate::wire::{BALLAST_ID, Call};
use crate::world::{Dice, World};

const TEMPLATE: &str = "template";
const SCORES: u64 = 4;
/// Each write left in doubt doubles the checker's work; past this many in one namespace,
/// writers resend under a key.
const MAX_IN_DOUBT: usize = 4;

/// Something that a writer does.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Action {
    Upsert,
    Remove,
    Mixed,
    Conditional,
    ByFilter,
    /// Changes how the text is searched, or whether the stamp is filterable.
    Alter,
    /// Sends an acknowledged write again, under its key.
    Duplicate,
    DeleteNamespace,
    /// Deletes the namespace and copies the template into it.
    Restore,
    /// Copies the namespace to a new one.
    BackUp,
    /// Makes the namespace read-only, and soon writable again.
    MakeReadOnly,
    /// Branches the namespace as an earlier query saw it.
    Rewind,
    /// Deletes the namespace, and asks for it back.
    Undelete,
    Purge,
    /// Fills or replaces the namespace by a bulk load.
    Load,
}

impl Action {
    pub(crate) const ALL: [Self; 10] = [
        Self::Remove,
        Self::Mixed,
        Self::Conditional,
        Self::ByFilter,
        Self::Alter,
        Self::Duplicate,
        Self::DeleteNamespace,
        Self::Restore,
        Self::BackUp,
        Self::MakeReadOnly,
    ];
}

struct Acknowledged {
    key: u64,
    sent: Duration,
    namespace: String,
    operation: Operation,
    answer: Answer,
}

impl Acknowledged {
    async fn resend(self, client: &Client) {
        let Self { key, namespace, operation, answer, .. } = self;
        let (again, _) = client.insist(key, &namespace, &operation).await;
        assert_eq!(again, answer, "`{namespace}` answered a duplicate of {operation:?} anew");
        metrics::counter!("duplicates answered").increment(1);
    }
}

pub(crate) struct Workload {
    pub(crate) client: Client,
    /// Some names are prefixes of others.
    pub(crate) namespaces: Vec<String>,
    /// The template and the backups, which must hold these rows for ever.
    pub(crate) frozen: Mutex<Vec<(String, Arc<Contents>)>>,
    acknowledged: Mutex<Vec<Acknowledged>>,
    pasts: Mutex<undo::Pasts>,
    /// Those of the whole run.
    pub(crate) counters: Counters,
    /// What writers are doing, and until when.
    streak: Mutex<(Action, Duration)>,
    /// When the clients began.
    began: Duration,
    /// For each namespace.
    probe_places: BTreeMap<String, probes::Places>,
    /// Requests that follow an acknowledgment, which their writer does not wait for.
    follow_ups: Mutex<JoinSet<()>>,
}

impl Workload {
    /// Writes the template, and starts the cluster.
    pub(crate) async fn prepare(world: &Arc<World>, plan: Plan) -> Self {
        let (ids, has_ballast) = (plan.ids, plan.has_ballast);
        let upserts = (ids / 2..ids).chain(has_ballast.then_some(BALLAST_ID)).collect();
        let write = Operation::Write(Batch {
            stamp: TEMPLATE_STAMP,
            score: SCORES,
            upserts,
            shape: plan.shape,
            options: plan.shape.has_text.then_some(searches::USUAL_OPTIONS),
            ..Batch::default()
        });
        let mut template = State::None;
        write.apply(&mut template);
        let template = template.unwrap_or_default();
        if has_ballast {
            // The plan's backlog limit may be too small for it. The founder fixes the grace period.
            let settings = Settings { grace: plan.settings.grace, ..Settings::default() };
            let founder =
                Plan { nodes: 1, indexers: 0, settings, other_setups: Vec::new(), ..plan.clone() };
            let founder = Client::new(Fleet::launch(world, founder));
            founder.perform(TEMPLATE, write.clone()).await;
            founder.fleet.kill(0);
        }
        let count = plan.namespaces + plan.later_namespaces;
        let namespaces: Vec<_> = (1..=count).map(|length| "a".repeat(length)).collect();
        let client = Client::new(Fleet::launch(world, plan));
        if has_ballast {
            for namespace in &namespaces {
                client.perform(namespace, Operation::Copy(TEMPLATE.into(), template.clone())).await;
            }
        } else {
            client.perform(TEMPLATE, write).await;
        }
        Self {
            client,
            probe_places: namespaces
                .iter()
                .map(|name| (name.clone(), Default::default()))
                .collect(),
            namespaces,
            frozen: Mutex::new(vec![(TEMPLATE.into(), template)]),
            acknowledged: Mutex::default(),
            counters: Counters::default(),
            pasts: Mutex::default(),
            streak: Mutex::new((Action::Upsert, Duration::ZERO)),
            began: world.now(),
            follow_ups: Mutex::default(),
        }
    }

    /// Works until `end`, and then finishes what is under way.
    pub(crate) async fn run(self: &Arc<Self>, end: Duration) {
        let (world, plan) = (&self.client.fleet.world, self.plan());
        let writer = async |_| {
            while world.now() < end {
                self.write(&self.choose_namespace(), None).await;
                sleep(world.dice.span(plan.write_gap * 4)).await;
            }
        };
        // Reads do not wait for one another, so a node that hangs does not draw them all in.
        let readers = async {
            let mut reads = JoinSet::new();
            while world.now() < end {
                reads.spawn(self.clone().read_anywhere());
                sleep(world.dice.millis(0..=plan.read_gap.as_millis() as u64 * 2)).await;
            }
            while reads.join_next().await.is_some() {}
        };
        tokio::join!(biased; join_all((0..plan.writers).map(writer)), readers, self.shuffle_followers(end));
    }

    /// One of the namespaces now in use. They give way to the later ones at an even pace.
    pub(crate) fn choose_namespace(&self) -> String {
        let Plan { namespaces, later_namespaces, length, .. } = *self.plan();
        let progress = (self.client.fleet.world.now() - self.began).div_duration_f64(length);
        let first = later_namespaces.min((progress * (later_namespaces + 1) as f64) as usize);
        self.dice().pick(&self.namespaces[first..first + namespaces])
    }

    async fn read_anywhere(self: Arc<Self>) {
        let dice = self.dice();
        let is_stray = dice.chance(self.plan().stray_read_chance);
        let namespace =
            if is_stray { dice.pick(&self.namespaces) } else { self.choose_namespace() };
        let mut nodes = self.client.fleet.followers(&namespace);
        nodes.push(self.choose_node(&namespace));
        let node = if nodes.len() > 1 { dice.pick(&nodes) } else { nodes[0] };
        if self.plan().goes_back() && dice.chance(0.3) {
            return self.read_with_stamp(node, &namespace).await;
        }
        self.read(node, &namespace).await;
    }

    /// Asks the follower on `node` for every row.
    pub(crate) async fn query(&self, node: usize, namespace: &str) {
        self.read_follower(node, namespace, Operation::Read(Query::All), CALM_PATIENCE).await;
    }

    async fn read(&self, node: usize, namespace: &str) {
        let (client, dice) = (&self.client, self.dice());
        let patience = dice.millis(500..=12_000);
        let operation = match dice.within(0..=24) {
            _ if self.plan().shape.has_text && dice.chance(0.3) => {
                Operation::Read(self.text_query())
            }
            _ if self.plan().shape.has_metadata && dice.chance(0.3) => {
                Operation::Read(self.related_query())
            }
            0 => Operation::Listed,
            1 => return self.hint(node, namespace, patience).await,
            2 => Operation::Exists,
            3 | 4 => Operation::Read(Query::Count(dice.within(1..=SCORES))),
            5..=11 => Operation::Read(self.vector_query()),
            12 => Operation::Read(Query::Size),
            13 => Operation::Read(Query::Halves(dice.within(0..=self.plan().ids))),
            14 => Operation::Read(Query::Among(self.ids())),
            15 => Operation::Read(Query::Latest(dice.within(1..=6) as usize)),
            16 => return self.check_backlog(node, namespace, patience).await,
            _ => Operation::Read(Query::All),
        };
        let is_query = matches!(&operation, Operation::Read(query) if *query != Query::Size);
        if let Operation::Read(query) = &operation
            && is_query
            && self.plan().has_queries_across
            && dice.chance(0.6)
        {
            return self.read_across(node, namespace, query.clone(), patience).await;
        }
        if is_query && client.fleet.followers(namespace).contains(&node) && dice.chance(0.9) {
            return self.read_follower(node, namespace, operation, patience).await;
        }
        client.try_once(node, namespace, operation, patience).await;
    }

    /// Stale answers come from nodes that believe they are the owner, so those get extra traffic.
    fn choose_node(&self, namespace: &str) -> usize {
        let mut nodes = self.client.fleet.holders(namespace);
        nodes.extend([self.client.any_node(), self.client.any_node()]);
        self.dice().pick(&nodes)
    }

    async fn hint(&self, node: usize, namespace: &str, patience: Duration) {
        let call = Call::get(format!("/v1/namespaces/{namespace}/hint_cache_warm"));
        if let Attempt::Answered((status, reply)) =
            self.client.send(node, call, None, patience).await
        {
            assert!(matches!(status, 200 | 404), "a warm hint got {status} {reply}");
        }
    }

    async fn check_backlog(&self, node: usize, namespace: &str, patience: Duration) {
        let reply = self.client.send(node, Call::metadata(namespace), None, patience).await;
        let Attempt::Answered((200, metadata)) = reply else { return };
        let backlog_bytes = metadata["index"]["unindexed_bytes"].as_u64().unwrap_or(0);
        let limit_bytes = self.plan().greatest(|settings| settings.backlog_limit_bytes);
        assert!(backlog_bytes <= limit_bytes, "`{namespace}` has a backlog of {backlog_bytes}");
    }

    /// Does one of the plan's actions, through the node `via` if that is given and can be done.
    async fn write(self: &Arc<Self>, namespace: &str, via: Option<usize>) {
        let dice = self.dice();
        let plain = self.empty_batch();
        let batch = match self.choose_action() {
            Action::Upsert | Action::Mixed
                if self.plan().shape.has_metadata && dice.chance(0.3) =>
            {
                let options = dice.chance(0.2).then(|| self.any_options());
                self.with_guard_or_subquery(Batch { options, ..self.mixed(plain) })
            }
            Action::Upsert => {
                Batch { upserts: self.ids(), options: self.incidental_options(), ..plain }
            }
            Action::Remove => Batch { deletes: self.ids(), ..plain },
            Action::Mixed => self.mixed(plain),
            Action::Conditional => Batch { only_below: Some(self.score()), ..self.mixed(plain) },
            Action::ByFilter if !self.plan().has_room_for_filters() => self.mixed(plain),
            Action::ByFilter if self.plan().shape.has_text && dice.chance(0.3) => {
                self.with_delete_by_tokens(self.mixed(plain))
            }
            Action::ByFilter => {
                let maybe = || dice.chance(0.6).then(|| self.score());
                Batch { delete_where: maybe(), patch_where: maybe(), ..self.mixed(plain) }
            }
            Action::Alter => {
                let batch = if dice.chance(0.5) { self.mixed(plain) } else { plain };
                Batch { options: Some(self.any_options()), ..batch }
            }
            Action::Duplicate => return self.duplicate().await,
            Action::Rewind => return self.rewind(namespace).await,
            Action::Load => return Box::pin(self.load(namespace)).await,
            // These are rarer, to leave a namespace time to grow.
            _ if !dice.chance(self.plan().replacement_chance) => return,
            Action::DeleteNamespace => return self.submit(namespace, Operation::Delete, via).await,
            Action::Restore => {
                self.submit(namespace, Operation::Delete, via).await;
                let (template, contents) = self.frozen.lock()[0].clone();
                return self.submit(namespace, Operation::Copy(template, contents), via).await;
            }
            Action::Undelete => return self.delete_and_undo(namespace).await,
            Action::Purge => return self.purge(namespace).await,
            Action::BackUp => return self.back_up(namespace).await,
            Action::MakeReadOnly => return self.make_read_only_for_a_while(namespace).await,
        };
        self.submit(namespace, Operation::Write(batch), via).await;
    }

    /// In a streak all writers do the same, so that whole segments hold only deletes, for example.
    fn choose_action(&self) -> Action {
        let (now, mut streak) = (self.client.fleet.world.now(), self.streak.lock());
        if now >= streak.1 {
            let length = self.dice().millis(0..=self.plan().longest_streak.as_millis() as u64);
            *streak = (self.dice().pick(&self.plan().actions), now + length);
        }
        streak.0
    }

    async fn submit(self: &Arc<Self>, namespace: &str, operation: Operation, via: Option<usize>) {
        if self.send_change(namespace, operation, via).await {
            self.follow_up(namespace);
        }
    }

    /// True if it was answered.
    async fn send_change(&self, namespace: &str, operation: Operation, via: Option<usize>) -> bool {
        let (client, dice) = (&self.client, self.dice());
        let may_be_left_in_doubt = self.may_be_left_in_doubt(namespace);
        if may_be_left_in_doubt && (via.is_some() || dice.chance(0.5)) {
            let (node, patience) = match via {
                Some(node) => (node, CALM_PATIENCE),
                None => (self.choose_node(namespace), dice.millis(200..=8_000)),
            };
            let key = dice.chance(0.4).then(|| client.unique());
            let attempt = client.try_once_under(key, node, namespace, operation, patience).await;
            return matches!(attempt, Attempt::Answered(_));
        }
        if may_be_left_in_doubt && dice.chance(0.4) {
            client.perform_as_sdk(namespace, operation).await;
            return true;
        }
        if may_be_left_in_doubt && dice.chance(0.1) {
            client.perform_with_late_twin(namespace, operation).await;
            return true;
        }
        let (key, sent) = (client.unique(), client.fleet.world.now());
        let answer = if dice.chance(self.plan().belief_chance) {
            client.perform_unless_refused(key, namespace, operation.clone()).await
        } else {
            Some(client.perform_under(key, namespace, operation.clone()).await)
        };
        let Some(answer) = answer else { return false };
        let namespace = namespace.into();
        self.acknowledged.lock().push(Acknowledged { key, sent, namespace, operation, answer });
        true
    }

    fn may_be_left_in_doubt(&self, namespace: &str) -> bool {
        self.client.writes_in_doubt(namespace) < MAX_IN_DOUBT
    }

    /// It is not recorded, so any effect that it has is a violation.
    async fn duplicate(&self) {
        let write = {
            let mut acknowledged = self.acknowledged.lock();
            let Some(last) = acknowledged.len().checked_sub(1) else { return };
            acknowledged.swap_remove(self.dice().within(0..=last as u64) as usize)
        };
        if self.client.fleet.world.now() - write.sent < RESEND_LIMIT / 2 {
            write.resend(&self.client).await;
        }
    }

    /// A write that is sure to change its namespace.
    pub(crate) fn upsert(&self) -> Operation {
        Operation::Write(Batch { upserts: self.ids(), ..self.empty_batch() })
    }

    pub(crate) fn empty_batch(&self) -> Batch {
        let shape = self.plan().shape;
        Batch { stamp: self.client.unique(), score: self.score(), shape, ..Batch::default() }
    }

    fn mixed(&self, mut batch: Batch) -> Batch {
        for id in self.ids() {
            match self.dice().within(0..=2) {
                0 => batch.upserts.push(id),
                1 => batch.patches.push(id),
                _ => batch.deletes.push(id),
            }
        }
        batch
    }

    fn ids(&self) -> Vec<u64> {
        let (dice, highest) = (self.dice(), self.plan().ids - 1);
        let mut ids: Vec<_> = (0..dice.within(1..=5)).map(|_| dice.within(0..=highest)).collect();
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    fn score(&self) -> u64 {
        self.dice().within(0..=SCORES - 1)
    }

    fn dice(&self) -> &Dice {
        &self.client.fleet.world.dice
    }

    fn plan(&self) -> &Plan {
        &self.client.fleet.plan
    }
}
