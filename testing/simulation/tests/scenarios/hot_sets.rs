//! Nodes whose one core can be filled: hot namespaces that need replicas, and machines that turn slow.

use std::cell::Cell;
use std::collections::BTreeSet;

use super::*;

/// So a node can answer 125 queries a second.
const SEARCH_TIME: Duration = ms(8);

/// What became of one query.
struct Asked {
    sent: Duration,
    /// `None` if it was not answered.
    took: Option<Duration>,
}

fn names(count: usize) -> Vec<String> {
    Vec::from_iter((0..count).map(|number| format!("tenant-{number}")))
}

/// Creates and indexes the namespaces, and then gives each node its core.
async fn prepare(client: &Client, names: &[String], rows: u64) {
    join_all(names.iter().map(|name| client.perform(name, upsert(client, 0..rows, 0)))).await;
    join_all(names.iter().map(|name| client.await_index(name))).await;
    client.fleet.node_addresses().into_iter().for_each(|node| give_share(client, node, 1.0));
}

fn give_share(client: &Client, node: usize, share: f64) {
    client.fleet.computer(node).unwrap().limit_searches(SEARCH_TIME, share);
}

/// Keeps so many `cores` busy for a while, with queries through any node to the namespaces that `choose` gives.
async fn offer<'a>(
    client: &Client,
    (cores, seconds): (f64, u32),
    choose: impl Fn() -> &'a String,
) -> Vec<Asked> {
    let (world, gap) = (&client.fleet.world, SEARCH_TIME.div_f64(cores));
    let ask = async |index| {
        let sent = gap * index + world.dice.span(gap);
        sleep(sent).await;
        let began = world.now();
        let attempt = client.try_once(client.any_node(), choose(), READ, ms(5_000)).await;
        Asked { sent, took: matches!(attempt, Attempt::Answered(_)).then(|| world.now() - began) }
    };
    join_all((0..(f64::from(seconds) / gap.as_secs_f64()) as u32).map(ask)).await
}

fn evenly<'a>(client: &Client, names: &'a [String]) -> &'a String {
    &names[client.fleet.world.dice.within(0..=names.len() as u64 - 1) as usize]
}

/// By Zipf's law, with `first` the busiest.
fn skewed<'a>(client: &Client, names: &'a [String], first: usize) -> &'a String {
    let weights = (1..=names.len() as u64).map(|rank| 1_000_000 / rank);
    let mut left = client.fleet.world.dice.within(0..=weights.clone().sum::<u64>() - 1);
    let rank = weights.take_while(|it| left.checked_sub(*it).map(|rest| left = rest).is_some());
    &names[(first + rank.count()) % names.len()]
}

/// When the last query was sent that was refused.
fn last_refusal(asked: &[Asked]) -> Duration {
    asked.iter().filter(|it| it.took.is_none()).map(|it| it.sent).max().unwrap_or_default()
}

/// Of the queries that were sent from `start` on, none was refused, and under one in fifty took 150 ms.
#[track_caller]
fn assert_relieved_by(asked: &[Asked], start: Duration) {
    let later = Vec::from_iter(asked.iter().filter(|it| it.sent >= start));
    let slow = later.iter().filter(|it| it.took > Some(ms(150))).count();
    let (refused, last) =
        (asked.iter().filter(|it| it.took.is_none()).count(), last_refusal(asked));
    let summary =
        format!("{refused} of {} refused, the last at {last:?}; {slow} slow later", asked.len());
    println!("{summary}");
    assert!(last < start && 50 * slow < later.len(), "{summary}");
}

fn unready(client: &Client) -> Vec<usize> {
    let mut nodes = client.fleet.node_addresses();
    nodes.retain(|node| !client.fleet.node(*node).unwrap().is_ready());
    nodes
}

/// Memory is too small for any node's namespaces. The disks hold those, but not a standby of each as well.
fn beyond_memory(plan: &mut Plan) {
    (plan.nodes, plan.cache_bytes, plan.disk_bytes) = (6, 4 << 10, Some(256 << 10));
    plan.settings.steady_requests_per_second = 0.5;
}

#[test]
fn a_hot_namespace_that_ingests_gets_replicas_though_every_cache_is_full() {
    tell(beyond_memory, async |client| {
        let (fleet, names) = (&client.fleet, names(36));
        prepare(client, &names, 20).await;
        let (hot, others) = names.split_first().unwrap();
        let background = |seconds| offer(client, (1.0, seconds), || evenly(client, others));
        background(15).await;
        let is_over = Cell::new(false);
        let ingest = async {
            while !is_over.get() {
                client.perform(hot, upsert(client, [1], 0)).await;
            }
        };
        let queries = async {
            let asked = tokio::join!(biased; offer(client, (2.0, 10), || hot), background(10));
            is_over.set(true);
            asked
        };
        let ((asked, bystanders), ()) = tokio::join!(biased; queries, ingest);
        assert_relieved_by(&asked, ms(4_000));
        assert!(fleet.followers(hot).len() >= 3, "{:?}", fleet.followers(hot));
        assert!(last_refusal(&bystanders) < ms(4_000));
        sleep(ms(60_000)).await;
        assert!(fleet.followers(hot).is_empty());
    });
}

#[test]
#[should_panic(expected = "known bug hot_set_is_relieved_late")]
fn a_hot_set_that_moves_is_relieved_within_three_seconds() {
    tell(
        |plan| plan.nodes = 12,
        async |client| {
            let names = names(100);
            prepare(client, &names, 3).await;
            let mut latest = Duration::ZERO;
            for first in [0, 37] {
                let asked = offer(client, (12.0 * 0.6, 6), || skewed(client, &names, first)).await;
                assert_relieved_by(&asked, ms(5_000));
                latest = latest.max(last_refusal(&asked));
            }
            assert!(unready(client).is_empty());
            assert!(latest < ms(3_000), "known bug hot_set_is_relieved_late");
        },
    );
}

/// Offers a third of the capacity, evenly, before and after a `fault`. Gives the later queries.
async fn offer_around(client: &Client, fault: impl FnOnce()) -> Vec<Asked> {
    let names = names(48);
    prepare(client, &names, 20).await;
    offer(client, (2.0, 5), || evenly(client, &names)).await;
    fault();
    let asked = offer(client, (2.0, 12), || evenly(client, &names)).await;
    let owners = BTreeSet::from_iter(names.iter().flat_map(|name| client.fleet.holders(name)));
    assert_eq!(owners.len() + unready(client).len(), client.fleet.plan.nodes);
    asked
}

#[test]
fn a_node_with_a_tenth_of_its_core_is_relieved_within_five_seconds() {
    tell(
        |plan| plan.nodes = 6,
        async |client| {
            let asked = offer_around(client, || give_share(client, 0, 0.1)).await;
            assert_eq!(unready(client), [0]);
            assert_relieved_by(&asked, ms(5_000));
        },
    );
}

#[test]
fn a_node_with_a_slow_disk_gives_its_namespaces_up() {
    tell(
        |plan| (plan.nodes, plan.cache_bytes, plan.disk_bytes) = (6, 1, Some(1 << 30)),
        async |client| {
            let slow_disk = || client.fleet.disk(0).slow_down(ms(200));
            let withdrawal = async {
                let world = &client.fleet.world;
                world.wait_for(ms(60_000), || client.fleet.disk(0).is_slow()).await.unwrap();
                world.wait_for(ms(5_000), || unready(client) == [0]).await.unwrap()
            };
            let (asked, took) = tokio::join!(biased; offer_around(client, slow_disk), withdrawal);
            println!("it withdrew after {took:?}");
            assert!(unready(client) == [0] && last_refusal(&asked) < ms(5_000));
        },
    );
}

#[test]
fn a_node_that_keeps_stalling_withdraws_even_when_it_is_idle() {
    tell(
        |_| {},
        async |client| {
            let computer = client.fleet.computer(0).unwrap();
            for _ in 0..40 {
                let pause = computer.pause();
                sleep(ms(90)).await;
                drop(pause);
                sleep(ms(10)).await;
            }
            assert_eq!(unready(client), [0]);
        },
    );
}

#[test]
fn nothing_moves_when_every_node_is_slow() {
    tell(
        |plan| plan.nodes = 6,
        async |client| {
            offer_around(client, || (0..6).for_each(|node| give_share(client, node, 0.1))).await;
            assert!(unready(client).is_empty());
            assert!(names(48).iter().all(|name| client.fleet.followers(name).is_empty()));
        },
    );
}

#[test]
fn a_node_that_is_only_busy_keeps_its_namespaces() {
    tell(
        |plan| plan.nodes = 6,
        async |client| {
            let (fleet, names) = (&client.fleet, names(120));
            prepare(client, &names, 3).await;
            let (own, others): (Vec<_>, Vec<_>) =
                names.into_iter().partition(|name| fleet.holders(name) == [0]);
            let overload = offer(client, (1.5, 8), || evenly(client, &own));
            let calm = offer(client, (2.0, 8), || evenly(client, &others));
            let (asked, _) = tokio::join!(biased; overload, calm);
            assert!(asked.iter().any(|it| it.took.is_none()));
            assert!(
                unready(client).is_empty() && own.iter().all(|name| fleet.holders(name) == [0])
            );
        },
    );
}
