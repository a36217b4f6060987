//! A namespace that this node owns, with the record from which its future here is decided.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::RosterVersion;
use freshet_host::Instant;
use freshet_model::Name;
use freshet_namespace::{Activity, Owner};
use parking_lot::{Mutex, RwLock};

use crate::placement::{Assignment, Duty, Plan, ReplicaSet, Told, Usage};
use crate::registry::incoming_copy::IncomingCopy;

pub(crate) struct Owned {
    pub owner: Owner,
    pub record: Mutex<Record>,
    pub plan: Mutex<Plan>,
    pub incoming_copy: IncomingCopy,
    /// Taken from the plan, for every query's reply to read.
    replica_set: RwLock<Option<Arc<ReplicaSet>>>,
}

/// How the namespace has been used here, and what is being done to it.
#[derive(Clone, Default)]
pub(crate) struct Record {
    pub first_seen: Option<Instant>,
    pub last_seen: Option<Instant>,
    /// `None` if only a sweep has wanted it.
    pub last_used: Option<Instant>,
    /// It is never idle or cold, however little it is used.
    pub is_pinned: bool,
    pub usage: Usage,
    /// A release or a handover is under way.
    pub is_leaving: bool,
    /// Neither starts before this, because the last one failed.
    pub next_try: Instant,
    /// The ticks in which it has had requests, added up.
    pub time_in_use: Duration,
    /// What the holders of its standby copies know.
    pub standby: Told,
    /// Set while the controller need not look at it.
    pub rest: Option<Rest>,
    /// The visits by sweeps that are under way.
    visits: u32,
    is_receiving_copy: bool,
}

/// An unused namespace needed nothing. That stays so for a while, unless it is used or the roster changes.
#[derive(Clone, Copy)]
pub(crate) struct Rest {
    pub until: Instant,
    pub roster: RosterVersion,
}

/// Keeps the controller from giving a namespace up while a sweep visits it.
pub(crate) struct Visiting<'a>(&'a Owned);

impl Drop for Visiting<'_> {
    fn drop(&mut self) {
        self.0.record.lock().visits -= 1;
    }
}

impl Owned {
    /// `inherited` is what the last owner said of the namespace's followers.
    pub fn new(owner: Owner, inherited: Option<Assignment>) -> Self {
        let (me, now) = (owner.tenure().incarnation, owner.replica().context().host.now());
        let usage = inherited.as_ref().map_or_else(Usage::default, |last| last.usage);
        // The followers report their own shares of that, which would otherwise count twice.
        let usage = Usage { offered: Default::default(), ..usage };
        let record = Mutex::new(Record { usage, ..Record::default() });
        let owned = Self {
            owner,
            record,
            plan: Mutex::default(),
            incoming_copy: IncomingCopy::default(),
            replica_set: RwLock::default(),
        };
        if let Some(last) = inherited {
            owned.change_plan(|plan| *plan = Plan::inherit(&last, me, now));
            let followers = last.set.followers.iter().filter(|node| **node != me);
            followers.for_each(|node| owned.owner.expect_follower(*node));
        }
        owned
    }

    /// For a change that may affect which followers are ready.
    pub fn change_plan<T>(&self, change: impl FnOnce(&mut Plan) -> T) -> T {
        let mut plan = self.plan.lock();
        let output = change(&mut plan);
        let set = plan.set(self.owner.tenure().incarnation);
        *self.replica_set.write() = (!set.followers.is_empty()).then(|| Arc::new(set));
        output
    }

    /// `None` if no follower is ready.
    pub fn replica_set(&self) -> Option<Arc<ReplicaSet>> {
        self.replica_set.read().clone()
    }

    /// What its followers, and its next owner, are told.
    pub fn assignment(&self, duty: Duty) -> Assignment {
        let (tenure, plan) = (self.owner.tenure(), self.plan.lock());
        Assignment {
            name: self.name().clone(),
            epoch: tenure.epoch.0,
            set: Arc::new(plan.set(tenure.incarnation)),
            demanded: plan.demanded(),
            for_load: plan.for_load(),
            residency: self.owner.replica().residency(),
            usage: plan.usage(),
            duty,
            owner_fullness: self.owner.replica().context().cache.own_load().load.fullness(),
            strain: plan.strain(),
            tail_bytes: self.owner.replica().read(|state| state.tail_resident_bytes()).unwrap_or(0),
        }
    }

    pub fn name(&self) -> &Name {
        self.owner.replica().name()
    }

    pub fn is_serving(&self) -> bool {
        self.owner.replica().is_serving()
    }

    /// The owner, for a client's request, which counts as use of the namespace.
    pub fn for_request(&self) -> &Owner {
        self.owner.replica().usage().note_request();
        &self.owner
    }

    pub fn begin_visit(&self) -> Visiting<'_> {
        self.record.lock().visits += 1;
        Visiting(self)
    }

    /// Whether it is still at [`Rest`]. If so, its record needs no other update.
    pub fn goes_on_resting(&self, roster: RosterVersion, now: Instant) -> bool {
        let mut record = self.record.lock();
        let rests = record.is_at_rest(roster, now) && self.owner.replica().usage().is_quiet();
        if rests {
            record.add(Activity::default(), now);
        }
        rests
    }

    /// Brings the record up to date, and gives a copy.
    pub fn update_record(&self, now: Instant) -> Record {
        let activity = self.owner.replica().take_activity();
        let mut record = self.record.lock();
        record.add(activity, now);
        let context = self.owner.replica().context();
        record.is_receiving_copy = self.incoming_copy.expire_or_is_under_way(now, context)
            | self.owner.loads().expire_or_are_under_way(now);
        if record.is_receiving_copy {
            record.last_used = Some(now);
        }
        record.is_pinned = self.owner.tenure().pinned_replicas() > 0;
        if record.is_pinned {
            // It is wanted even if a sweep opened it, but for a place it competes by its real use.
            record.last_used.get_or_insert(now);
        }
        record.clone()
    }
}

impl Record {
    fn add(&mut self, activity: Activity, now: Instant) {
        self.first_seen.get_or_insert(now);
        if activity.requests > 0 || activity.is_searching {
            (self.last_used, self.rest) = (Some(now), None);
        }
        let elapsed = now - self.last_seen.replace(now).unwrap_or(now);
        if activity.requests > 0 {
            self.time_in_use += elapsed.min(Duration::from_secs(1));
        }
        self.usage.add(activity, elapsed);
    }

    pub fn is_at_rest(&self, roster: RosterVersion, now: Instant) -> bool {
        self.rest.is_some_and(|it| now < it.until && it.roster == roster)
    }

    /// `None` if it has never been used here.
    pub fn is_unused_for(&self, period: Duration, now: Instant) -> Option<bool> {
        Some(now - self.last_used? >= period)
    }

    /// Whether a change of owner would make a sweep's visit, a copy or a bulk load start again.
    pub fn would_lose_work(&self) -> bool {
        self.visits > 0 || self.is_receiving_copy
    }

    pub fn owned_for(&self, now: Instant) -> Duration {
        now - self.first_seen.unwrap_or(now)
    }
}
