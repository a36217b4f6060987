//! Whole clusters in staged stories. Every story ends with a check of its whole history.
#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "these are tests")]

mod absences;
mod across;
mod background_copies;
mod backup_histories;
mod backup_purges;
mod backup_races;
mod backup_stores;
mod backups;
mod bodies;
mod brownouts;
mod caches;
mod cheap_openings;
mod clocks;
mod cold_opens;
mod commits;
mod conditions;
mod containment;
mod copies;
mod copy_lives;
mod copy_sources;
mod crowding;
mod cut_links;
mod damage;
mod deadly_requests;
mod deferrals;
mod digests;
mod dotted_names;
mod erasure;
mod failing_versions;
mod fencing;
mod first_requests;
mod followers;
mod following;
mod given_up;
mod health;
mod held_bodies;
mod hot_sets;
mod ingestion;
mod keys;
mod late_calls;
mod late_folds;
mod late_owners;
mod links;
mod load_conditions;
mod load_jobs;
mod loads;
mod lone_nodes;
mod long_queries;
mod many_chores;
mod many_names;
mod marooned;

mod lookups;
mod metadata;
mod models;
mod moves;
mod old_rosters;
mod other_stores;
mod outages;
mod overloads;
mod pages;
mod partial_writes;
mod parts;
mod past;
mod pools;
mod purging;
mod put_budget;
mod read_only;
mod receipts;
mod regressions;
mod relays;
mod repeats;
mod replacements;
mod resends;
mod revoked_deletions;
mod revoked_twins;
mod roll_calls;
mod same_bytes;
mod spreading;
mod stamps;
mod standby_copies;
mod thorough_purging;
mod throttled_keys;
mod throttled_store;
mod traps;
mod undeletion;
mod undo;
mod unions;
mod whats_new;

use std::time::Duration;

use freshet_simulation::client::{Attempt, CALM_PATIENCE, Client};
use freshet_simulation::fleet::Fleet;
use freshet_simulation::reference::{Answer, Batch, Operation, Query, Space, vector};
use freshet_simulation::world::{self, Place, Verb, Weather, ms};
use freshet_simulation::{BALLAST_ID, Plan};
use freshet_storage::features;
use futures::future::join_all;
use tokio::time::sleep;

const NAME: &str = "tenant";
const READ: Operation = Operation::Read(Query::All);
/// In the first key of a log slot, and not in its mirror's. Overwriting the first harms both.
const FIRST_KEY: &str = "/log/0";
/// Ample for the floor to follow the last entry.
const FLOOR_LAG: Duration = ms(1_500);
/// In the default plan.
const INDEXER: usize = 3;

fn plant_named_bug() {
    let bug = std::env::var("FRESHET_PLANTED").ok();
    freshet_host::planting::plant(bug.map(|it| freshet_simulation::planted::find(&it).unwrap()));
}

/// Tells `story` under several seeds, and then reads `NAME` from the bucket alone.
fn tell(adjust: impl Fn(&mut Plan), story: impl AsyncFn(&Client)) {
    plant_named_bug();
    for seed in 0..8 {
        let told = world::run(seed, async |world| {
            let mut plan = Plan::default();
            plan.settings.grace = ms(200);
            adjust(&mut plan);
            let client = Client::new(Fleet::launch(&world, plan));
            client.fleet.settle().await;
            client.fleet.await_sponsors().await;
            story(&client).await;
            client.fleet.replace_all().await;
            client.perform(NAME, READ).await;
            client.check();
        });
        told.unwrap_or_else(|reason| panic!("seed {seed}: {reason}"));
    }
}

/// For a cluster that collects a deleted namespace at once.
fn without_undo(plan: &mut Plan) {
    plan.settings.retention = Some(Duration::ZERO);
}

/// What is kept for `undelete` would hide whether anything else keeps it, or collects it.
const WITHOUT_AND_WITH_UNDO: [fn(&mut Plan); 2] = [without_undo, |_| {}];

fn upsert(client: &Client, ids: impl IntoIterator<Item = u64>, score: u64) -> Operation {
    let upserts = ids.into_iter().collect();
    Operation::Write(Batch { stamp: client.unique(), score, upserts, ..Batch::default() })
}

fn remove(id: u64) -> Operation {
    Operation::Write(Batch { deletes: vec![id], ..Batch::default() })
}

/// Creates `NAME`, and gives its owner and another node.
async fn create(client: &Client) -> (usize, usize) {
    client.perform(NAME, upsert(client, 0..20, 0)).await;
    let owner = client.fleet.holders(NAME)[0];
    (owner, (owner + 1) % 3)
}

/// Through `node`, and with no resending.
async fn succeed(client: &Client, node: usize, operation: Operation) {
    let attempt = client.try_once(node, NAME, operation, CALM_PATIENCE).await;
    assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
}

#[test]
fn a_cluster_of_256_starts_together_and_survives_losing_a_quarter() {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.nodes, plan.indexers) = (256, 8);
        let client = Client::new(Fleet::launch(&world, plan));
        let joined = client.fleet.settle().await;
        let names: Vec<_> = (0..256).map(|number| format!("tenant-{number}")).collect();
        let write_all =
            || join_all(names.iter().map(|name| client.perform(name, upsert(&client, 0..3, 0))));
        write_all().await;
        sleep(ms(3_000)).await;

        // They lose power, so that no connection is even refused.
        let lost = world.now();
        let _cuts: Vec<_> =
            (0..64).map(|it| world.sever(Place::Process(it), Place::Processes)).collect();
        (0..64).for_each(|address| client.fleet.kill(address));
        let read = |name| client.try_once(100, name, READ, CALM_PATIENCE);
        let reads = join_all(names.iter().map(|name| read(name))).await;
        assert!(reads.iter().all(|read| matches!(read, Attempt::Answered(_))));
        client.fleet.settle().await;
        let repaired: Duration = world.now() - lost;
        println!(
            "all joined in {joined:.2?}; every namespace answered {repaired:.2?} after the loss"
        );
        assert!(joined < ms(15_000) && repaired < ms(10_000));
        write_all().await;
        client.check();
    });
    told.unwrap();
}

#[test]
fn the_follower_of_a_busy_namespace_takes_it_over_without_reading_its_large_segment() {
    let told = world::run(0, async |world| {
        let client = Client::new(Fleet::launch(&world, Plan::default()));
        for id in BALLAST_ID..BALLAST_ID + 28 {
            client.perform(NAME, upsert(&client, [id], 0)).await;
        }
        client.await_index(NAME).await;
        for _ in 0..600 {
            client.perform(NAME, READ).await;
            sleep(ms(50)).await;
        }
        world.storage.take_requests();
        client.fleet.kill(client.fleet.holders(NAME)[0]);
        client.perform(NAME, READ).await;
        // The follower can answer that by a probe. Only an owner gives the metadata.
        client.perform(NAME, Operation::Read(Query::Size)).await;
        assert_eq!(client.fleet.holders(NAME).len(), 1);
        client.perform(NAME, READ).await;
        assert!(world.storage.take_requests().iter().all(|it| !it.key.contains("/segments/")));
        client.check();
    });
    told.unwrap();
}
