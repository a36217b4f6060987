//! A bucket that limits its rate of requests. The load stays on, and no fault may outlast its cause.

use std::cell::{Cell, RefCell};

use super::*;

const NAMESPACES: u64 = 150;
const WRITTEN: u64 = 3;
/// Queries and writes take turns.
const GAP: Duration = ms(20);
const RECOVERY: Duration = ms(20_000);

fn name(number: u64) -> String {
    format!("tenant-{number}")
}

/// Sends queries and writes through `nodes` until `end`, none of them twice. Gives when the last that failed or was
/// slow had been sent.
async fn keep_busy(client: &Client, nodes: &[usize], end: Duration) -> Duration {
    let (world, last_bad) = (&client.fleet.world, Cell::new(Duration::ZERO));
    let send = async |number: u64, operation, limit| {
        let (sent, node) = (world.now(), world.dice.pick(nodes));
        let attempt = client.attempt(node, &name(number), &operation, None, limit).await;
        if !matches!(attempt, Attempt::Answered(_)) {
            last_bad.set(last_bad.get().max(sent));
        }
    };
    let tick = async |tick: u64| {
        sleep(GAP * tick as u32).await;
        match tick % 2 {
            0 => send(tick / 2 % NAMESPACES, READ, ms(700)).await,
            _ => send(tick % WRITTEN, upsert(client, [tick % 20], 0), ms(2_500)).await,
        }
    };
    join_all((0..(end - world.now()).div_duration_f64(GAP) as u64).map(tick)).await;
    last_bad.get()
}

/// Limits the bucket to twice the usual rate, which `fault` is told, for good. The fault may stop the first node.
/// Gives how long after its end service was whole.
fn recover(
    seed: u64,
    queues: bool,
    may_evict: usize,
    fault: impl AsyncFn(&Client, u32),
) -> Duration {
    plant_named_bug();
    let told = world::run(seed, async |world| {
        let client = Client::new(Fleet::launch(&world, Plan::default()));
        let (fleet, storage) = (&client.fleet, &world.storage);
        fleet.settle().await;
        fleet.await_sponsors().await;
        let names = Vec::from_iter((0..NAMESPACES).map(name));
        join_all(names.iter().map(|it| client.perform(it, upsert(&client, 0..20, 0)))).await;
        keep_busy(&client, &[1, 2], world.now() + ms(30_000)).await;
        storage.take_requests();
        keep_busy(&client, &[1, 2], world.now() + ms(10_000)).await;
        let usual = storage.take_requests().len() as u32 / 10;
        let before = storage.roster().unwrap().members;

        storage.limit_rate(2 * usual, queues);
        let (ended, asked) = (Cell::new(Duration::ZERO), RefCell::new((0, 0)));
        let fault = async {
            fault(&client, usual).await;
            storage.limit_rate(2 * usual, queues);
            ended.set(world.now());
            sleep(ms(5_000)).await;
            asked.replace((storage.take_requests().len(), storage.take_excess_requests()));
        };
        let load = keep_busy(&client, &[1, 2], world.now() + ms(50_000));
        let (last_bad, ()) = tokio::join!(biased; load, fault);
        let (took, (asked, refused)) = (last_bad.saturating_sub(ended.get()), asked.take());
        println!("usually {usual} a second; whole after {took:?}; refused {refused} of {asked}");
        // After a full restart, the takeovers wait for evidence.
        let is_met_later = may_evict == before.len() && storage.take_excess_requests() > 0;
        assert!(queues || refused > 0 || is_met_later, "the limit was never met");
        assert!(asked * 10 <= (asked - refused) * 12, "{refused} of {asked} requests were refused");
        let after = storage.roster().unwrap().members;
        let is_gone = |old| after.iter().all(|it| it.incarnation != old);
        let evicted = before.iter().filter(|it| is_gone(it.incarnation)).count();
        assert_eq!((evicted, after.len()), (may_evict, before.len()));
        took
    });
    told.unwrap()
}

#[test]
fn service_is_whole_soon_after_a_node_is_killed_under_a_limit() {
    for queues in [false, true] {
        let took = recover(0, queues, 1, async |client, _| {
            client.fleet.kill(0);
            sleep(ms(10_000)).await;
            client.fleet.start(0);
        });
        assert!(took < RECOVERY, "it took {took:?}");
    }
}

#[test]
fn service_is_whole_soon_after_a_dip_of_the_limit_and_nobody_is_evicted() {
    for queues in [false, true] {
        let took = recover(0, queues, 0, async |client, usual| {
            client.fleet.world.storage.limit_rate(usual / 2, queues);
            sleep(ms(10_000)).await;
        });
        assert!(took < RECOVERY, "it took {took:?}");
    }
}

#[test]
fn service_is_whole_soon_after_every_process_is_killed_under_a_limit() {
    let restart = async |client: &Client, _| {
        client.fleet.addresses().for_each(|it| client.fleet.kill(it));
        sleep(ms(2_000)).await;
        client.fleet.addresses().for_each(|it| client.fleet.start(it));
    };
    let times = Vec::from_iter((0..4).map(|seed| recover(seed, false, 4, restart)));
    assert!(times.iter().all(|took| *took < RECOVERY), "it took {times:?}");
}

#[test]
fn nobody_is_evicted_though_most_reads_of_the_roster_are_refused() {
    tell(
        |_| {},
        async |client| {
            let storage = &client.fleet.world.storage;
            create(client).await;
            let members = || storage.roster().unwrap().members.into_iter().map(|it| it.incarnation);
            let before = Vec::from_iter(members());
            storage.limit_rate(15, false);
            sleep(ms(60_000)).await;
            storage.limit_rate(0, false);
            assert_eq!(Vec::from_iter(members()), before);
        },
    );
}

#[test]
fn a_follower_probes_no_bucket_that_throttles() {
    tell(
        |_| {},
        async |client| {
            let world = &client.fleet.world;
            let (owner, follower) = create(client).await;
            client.fleet.follow(follower, NAME, owner);
            sleep(ms(2_000)).await;
            let _deaf = world.hold_feed(follower);
            let probes = async || {
                world.storage.take_requests();
                client.try_follower(follower, NAME, READ, ms(3_000)).await;
                let requests = world.storage.take_requests();
                requests.iter().any(|it| it.from == follower && it.key.contains("/log/"))
            };
            assert!(probes().await);
            world.storage.limit_rate(15, false);
            sleep(ms(10_000)).await;
            assert!(!probes().await);
            world.storage.limit_rate(0, false);
            sleep(ms(10_000)).await;
            assert!(probes().await);
        },
    );
}

#[test]
fn a_process_waits_to_join_for_as_long_as_it_is_told_to_slow_down() {
    let told = world::run(0, async |world| {
        let fleet = Fleet::launch(&world, Plan::default());
        fleet.settle().await;
        fleet.kill(0);
        world.storage.limit_rate(1, false);
        fleet.start(0);
        sleep(ms(200_000)).await;
        world.storage.limit_rate(0, false);
        assert!(fleet.settle().await < RECOVERY);
    });
    told.unwrap();
}
