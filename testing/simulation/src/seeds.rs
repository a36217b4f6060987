//! One seed from start to verdict, and many seeds side by side.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use freshet_host::planting;
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;

use crate::plan::spread;
use crate::tally::{Counters, Tally};
use crate::workload::{Action, Workload};
use crate::world::{self, Weather};
use crate::{Plan, aftermath, embedding, faults, following, upgrade};

/// Deep futures are built on the stack before they are boxed.
const STACK_BYTES: usize = 16 << 20;
/// In real time. A seed takes about a fifth of a second.
const HANG_LIMIT: Duration = Duration::from_secs(300);
/// A seed has long faults if it is a multiple of this.
pub const LONG_FAULTS_PERIOD: u64 = 20;
/// From this seed on, clients also send queries across namespaces.
pub const FIRST_SEED_ACROSS: u64 = 10u64.pow(18);
/// From this seed on, stewards take the place of the operator. They mix every kind of change with duplicates and revoked keys.
const FIRST_SEED_WITH_STEWARDS: u64 = 10u64.pow(19);
const STEWARDS: usize = 3;
/// They go on for this long after the faults, since one revocation can outlast those.
const STEWARDS_OVERTIME: Duration = Duration::from_secs(30);
/// From this seed up to those with backups, a run is only about a backup that follows a quiet cluster.
pub const FIRST_SEED_FOLLOWED: u64 = 8 * 10u64.pow(18);
/// From this seed on, an operator also takes backups and restores from them.
pub const FIRST_SEED_WITH_BACKUPS: u64 = 9 * 10u64.pow(18);
/// One seed in so many has takeovers that keep failing. It is none of those, which take long enough.
const FAILED_TAKEOVERS_PERIOD: u64 = 200;
const FIRST_FAILED_TAKEOVERS: u64 = 110;
/// One seed in so many begins with the newest feature off.
const UPGRADES_PERIOD: u64 = 8;
const FIRST_UPGRADE: u64 = 7;
/// In one seed of so many, from that one on, a model makes the vectors.
const EMBEDDING_PERIOD: u64 = 3;
const FIRST_EMBEDDING: u64 = 1_000_000;
/// In another, rows have JSON and numbers that widen, and requests have guards and subqueries.
const METADATA_PERIOD: u64 = 3;
const FIRST_METADATA: u64 = 1_000_000;
/// In these two seeds of every seven, from that one on, writers also make bulk loads.
const LOADS_PERIOD: u64 = 7;
const WITH_LOADS: [u64; 2] = [5, 6];
const FIRST_LOADS: u64 = 1_000_000;
/// In yet another, a client polls for what is new, and any backup follows the cluster.
const POLLING_PERIOD: u64 = 3;
const FIRST_POLLING: u64 = 1_000_000;
const FIRST_FOLLOWING: u64 = FIRST_SEED_WITH_BACKUPS + 1_000_000;
/// In one seed of so many, namespaces are spread over several nodes.
pub const SPREADING_PERIOD: u64 = 5;
/// The first of those seeds.
pub const FIRST_SPREADING: u64 = 3;

/// A run that passed.
#[derive(Debug, PartialEq, Eq)]
pub struct Summary {
    /// Of every bucket request and every reply to a client, with their times.
    pub digest: u64,
    /// What happened.
    pub tally: Tally,
}

/// A run that did not.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Failure {
    /// Replays it, on the same code.
    pub seed: u64,
    /// The first thing that went wrong.
    pub reason: String,
}

fn with_metadata(mut plan: Plan) -> Plan {
    plan.shape.has_metadata = plan.has_room_for_filters();
    // An attribute that is an int in one namespace and a float in another cannot be queried across them.
    plan.shape.has_weight = plan.shape.has_metadata && !plan.has_queries_across;
    plan
}

/// Only a lull in the other writes lets a load commit, so all writers keep to one action for a while.
fn with_loads(mut plan: Plan) -> Plan {
    plan.actions.extend(vec![Action::Load; plan.actions.len().div_ceil(2)]);
    Plan { longest_streak: plan.longest_streak.max(Duration::from_secs(4)), ..plan }
}

/// Runs one seed on this thread.
pub fn run_seed(seed: u64) -> Result<Summary, Failure> {
    let counters = Counters::default();
    let _recording = metrics::set_default_local_recorder(&counters);
    let outcome = world::run(seed, async |world| {
        if (FIRST_SEED_FOLLOWED..FIRST_SEED_WITH_BACKUPS).contains(&seed) {
            Box::pin(following::run(&world)).await;
            return Summary { digest: world.digest(), tally: counters.tally() };
        }
        let plan =
            Plan { has_queries_across: seed >= FIRST_SEED_ACROSS, ..Plan::draw(&world.dice) };
        let is_spread = seed % SPREADING_PERIOD == FIRST_SPREADING;
        let plan = if is_spread { spread(plan, &world.dice) } else { plan };
        let is_upgraded = seed % UPGRADES_PERIOD == FIRST_UPGRADE;
        let embeds = seed >= FIRST_EMBEDDING && seed % EMBEDDING_PERIOD == 1 && !is_upgraded;
        let plan = Plan { embeds, ..plan };
        let has_metadata = seed >= FIRST_METADATA && seed % METADATA_PERIOD == 2 && !is_upgraded;
        let plan = if has_metadata { with_metadata(plan) } else { plan };
        let has_loads = seed >= FIRST_LOADS && WITH_LOADS.contains(&(seed % LOADS_PERIOD));
        let plan = if has_loads { with_loads(plan) } else { plan };
        tracing::info!(?plan, "drawn");
        if is_upgraded {
            upgrade::found_without_newest_feature(&world, &plan).await;
        }
        if embeds {
            embedding::begin(&world);
        }
        let mut workload = Workload::prepare(&world, plan).await;
        workload.counters = counters.clone();
        let workload = Arc::new(workload);
        let plan = &workload.client.fleet.plan;
        let end = world.now() + plan.length;
        let faults = async {
            faults::run(&workload, end).await;
            world.storage.set_weather(Weather::fair(plan.weather.latency_ms.clone()));
            *world.model_servers.failure_chance.lock() = 0.0;
            tracing::info!("the faults are over");
        };
        let upgrade = is_upgraded.then(|| upgrade::turn_newest_feature_on(&world, plan.length));
        let has_backups =
            (FIRST_SEED_WITH_BACKUPS..FIRST_SEED_WITH_STEWARDS).contains(&seed) && !is_upgraded;
        let polls = seed >= FIRST_POLLING && seed.is_multiple_of(POLLING_PERIOD) && !is_upgraded;
        let poller = OptionFuture::from(polls.then(|| Box::pin(workload.poll(end))));
        let operator = OptionFuture::from(has_backups.then(|| {
            Box::pin(workload.back_up_and_restore(end, polls && seed >= FIRST_FOLLOWING))
        }));
        let stewards = if seed >= FIRST_SEED_WITH_STEWARDS && !is_upgraded { STEWARDS } else { 0 };
        let stewards =
            join_all((0..stewards).map(|_| workload.act_as_steward(end + STEWARDS_OVERTIME)));
        tokio::join!(biased; faults, OptionFuture::from(upgrade), workload.run(end), operator, stewards, poller);
        workload.finish_follow_ups().await;
        workload.run_epilogue().await;
        if seed.is_multiple_of(LONG_FAULTS_PERIOD) {
            faults::long::run(&workload).await;
        }
        if seed % FAILED_TAKEOVERS_PERIOD == FIRST_FAILED_TAKEOVERS {
            faults::long::fail_takeovers(&workload).await;
        }
        aftermath::check(&workload).await;
        metrics::counter!("simulated seconds").increment(world.now().as_secs());
        Summary { digest: world.digest(), tally: counters.tally() }
    });
    outcome.map_err(|reason| Failure { seed, reason })
}

/// Runs seeds in order on `threads` threads, and gives each outcome as soon as it is known.
/// Dropping the iterator stops the threads after their current seeds. They run with whatever bug is
/// planted on this thread.
pub fn run_seeds(
    seeds: impl Iterator<Item = u64> + Send + 'static,
    threads: usize,
) -> impl Iterator<Item = Result<Summary, Failure>> {
    // The seeds not yet started, and those that are running.
    let progress = Arc::new(Mutex::new((seeds, BTreeSet::new())));
    let (sender, outcomes) = mpsc::sync_channel(0);
    for _ in 0..threads {
        let (progress, sender) = (progress.clone(), sender.clone());
        let bug = planting::current();
        let work = move || loop {
            planting::plant(bug);
            let Some(seed) = progress.lock().0.next() else { return };
            progress.lock().1.insert(seed);
            let outcome = run_seed(seed);
            progress.lock().1.remove(&seed);
            let Ok(()) = sender.send(outcome) else { return };
        };
        std::thread::Builder::new().stack_size(STACK_BYTES).spawn(work).expect("threads can start");
    }
    std::iter::from_fn(move || match outcomes.recv_timeout(HANG_LIMIT) {
        Ok(outcome) => Some(outcome),
        Err(RecvTimeoutError::Disconnected) => None,
        Err(RecvTimeoutError::Timeout) => {
            Some(Err(Failure { seed: progress.lock().1.pop_first()?, reason: "it hangs".into() }))
        }
    })
}
