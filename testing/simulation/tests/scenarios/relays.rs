//! Followers that pass large entries on to one another, over links that can be filled.

use std::cell::Cell;

use freshet_simulation::NOISY_BALLAST_ID;

use super::*;

const NODES: usize = 10;
/// About what each write stores.
const ENTRY_BYTES: usize = 1_200_000;
const WRITE_INTERVAL: Duration = ms(100);
/// Five times the rate of writes, so an owner that fed all nine followers would fall behind.
const LINK_BYTES_PER_SECOND: u64 = 60_000_000;
/// A query may wait this long for a follower to read an entry from the bucket.
const BUCKET_WAIT: Duration = ms(1_000);

fn narrow_links(plan: &mut Plan) {
    (plan.nodes, plan.settings.backlog_limit_bytes) = (NODES, 256 << 20);
}

/// Has all the other nodes follow `NAME`. Gives its owner and those.
async fn create_followed(client: &Client) -> (usize, Vec<usize>) {
    let (fleet, (owner, _)) = (&client.fleet, create(client).await);
    let followers = Vec::from_iter((0..NODES).filter(|node| *node != owner));
    followers.iter().for_each(|&follower| fleet.follow(follower, NAME, owner));
    let name = NAME.to_owned().try_into().unwrap();
    let is_ready = |node: &usize| fleet.node(*node).unwrap().namespaces().is_ready_follower(&name);
    let are_ready = || followers.iter().all(is_ready);
    fleet.world.wait_for(ms(5_000), are_ready).await.expect("the followers get ready");
    (0..NODES).for_each(|node| fleet.world.limit_link(node, LINK_BYTES_PER_SECOND));
    (owner, followers)
}

/// Makes so many large `writes` at a steady rate, and after each asks all of `followers` for it.
/// Gives the time that the slowest query took.
async fn ingest(client: &Client, owner: usize, followers: &[usize], writes: u32) -> Duration {
    let (world, slowest) = (&client.fleet.world, Cell::new(Duration::ZERO));
    let ask = async |follower: &usize| {
        let began = world.now();
        let attempt = client.try_follower(*follower, NAME, READ, CALM_PATIENCE).await;
        assert!(matches!(attempt, Attempt::Answered(_)), "{follower}: {attempt:?}");
        slowest.set(slowest.get().max(world.now() - began));
    };
    let write = async |index: u32| {
        sleep(WRITE_INTERVAL * index).await;
        succeed(client, owner, upsert(client, [index.into(), NOISY_BALLAST_ID], 0)).await;
        join_all(followers.iter().map(ask)).await;
    };
    join_all((0..writes).map(write)).await;
    slowest.get()
}

/// How many entries `followers` have read from the bucket since this was last asked.
fn log_reads(client: &Client, followers: &[usize]) -> usize {
    let requests = client.fleet.world.storage.take_requests().into_iter();
    let reads = requests.filter(|it| followers.contains(&it.from) && it.verb == Verb::Get);
    reads.filter(|it| it.key.contains("/log/")).count()
}

#[test]
fn nine_followers_keep_up_with_an_owner_whose_link_carries_its_writes_five_times() {
    const WRITES: usize = 12;
    tell(narrow_links, async |client| {
        let (world, (owner, followers)) = (&client.fleet.world, create_followed(client).await);
        log_reads(client, &followers);
        let slowest = ingest(client, owner, &followers, WRITES as u32).await;
        let (reads, sent) = (log_reads(client, &followers), world.bytes_sent(owner));
        println!("slowest {slowest:?}; {reads} reads; the owner sent {sent}");
        assert_eq!(reads, 0);
        assert!(sent < WRITES * ENTRY_BYTES * 21 / 10, "{sent}");
        assert!(slowest < ms(150), "{slowest:?}");
    });
}

/// Brings a `fault` on each of two followers while entries are on their way. It lasts while its result lives.
fn outlast<T>(fault: impl Fn(&Client, usize) -> T) {
    let reads = Cell::new(0);
    tell(narrow_links, async |client| {
        let (world, (owner, mut others)) = (&client.fleet.world, create_followed(client).await);
        let mut draw = || others.remove(world.dice.within(0..=others.len() as u64 - 1) as usize);
        let victims = [draw(), draw()];
        log_reads(client, &others);
        let strike = async |victim| {
            sleep(world.dice.span(4 * WRITE_INTERVAL)).await;
            fault(client, victim)
        };
        let (slowest, faults) = tokio::join!(
            biased;
            ingest(client, owner, &others, 8),
            join_all(victims.map(strike)),
        );
        reads.set(reads.get() + log_reads(client, &others));
        println!("slowest {slowest:?}");
        assert!(slowest < BUCKET_WAIT, "{slowest:?}");
        drop(faults);
        (0..NODES).for_each(|node| world.limit_link(node, u64::MAX));
    });
    assert!(reads.get() > 0, "no fault met a relay");
}

#[test]
fn relays_that_are_killed_cost_only_a_read_of_the_bucket() {
    outlast(|client, relay| {
        // It loses power, so its owner does not see it hang up.
        let cuts = client.fleet.world.sever(Place::Process(relay), Place::Processes);
        client.fleet.kill(relay);
        cuts
    });
}

#[test]
fn relays_that_are_paused_cost_only_a_read_of_the_bucket() {
    outlast(|client, relay| client.fleet.computer(relay).unwrap().pause());
}

#[test]
fn relays_with_slow_links_cost_only_reads_of_the_bucket() {
    outlast(|client, relay| client.fleet.world.limit_link(relay, LINK_BYTES_PER_SECOND / 50));
}

#[test]
fn a_follower_that_has_stopped_is_soon_left_out_of_relaying() {
    tell(narrow_links, async |client| {
        let (owner, mut others) = create_followed(client).await;
        let _pauses = [(); 3].map(|()| client.fleet.computer(others.remove(0)).unwrap().pause());
        // Their last pulls are answered with this entry.
        ingest(client, owner, &others, 1).await;
        let slowest = ingest(client, owner, &others, 4).await;
        println!("slowest {slowest:?}");
        assert!(slowest < ms(100), "{slowest:?}");
    });
}
