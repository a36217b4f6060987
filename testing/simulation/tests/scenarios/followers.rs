//! What followers cost, and what they answer while the owner is away.

use super::*;

/// Has the other two nodes follow `NAME`. Gives its owner and those two.
async fn create_followed(client: &Client) -> (usize, [usize; 2]) {
    let (fleet, (owner, _)) = (&client.fleet, create(client).await);
    let followers = [(owner + 1) % 3, (owner + 2) % 3];
    followers.iter().for_each(|&follower| fleet.follow(follower, NAME, owner));
    let name = NAME.to_owned().try_into().unwrap();
    let are_ready = || fleet.node(owner).unwrap().namespaces().followers(&name).len() == 2;
    fleet.world.wait_for(ms(5_000), are_ready).await.expect("the followers get ready");
    (owner, followers)
}

async fn is_answered(client: &Client, follower: usize, query: Query) -> bool {
    let attempt = client.try_follower(follower, NAME, Operation::Read(query), CALM_PATIENCE).await;
    matches!(attempt, Attempt::Answered(_))
}

/// The keys of the log that `node` has read since this was last asked of any node.
fn log_reads(client: &Client, node: usize) -> Vec<String> {
    let requests = client.fleet.world.storage.take_requests().into_iter();
    let reads = requests.filter(|it| it.from == node && it.verb == Verb::Get);
    reads.map(|it| it.key).filter(|key| key.contains("/log/") || key.contains("heads/")).collect()
}

#[test]
fn a_follower_sees_each_write_at_once_and_reads_neither_the_log_nor_the_head() {
    tell(
        |plan| plan.settings.backlog_limit_bytes = 64 << 10,
        async |client| {
            let (owner, [follower, _]) = create_followed(client).await;
            log_reads(client, follower);
            for round in 0..60 {
                succeed(client, owner, upsert(client, round % 7..round % 7 + 30, round % 4)).await;
                assert!(is_answered(client, follower, Query::All).await);
            }
            client.await_index(NAME).await;
            assert!(is_answered(client, follower, Query::All).await);
            assert_eq!(log_reads(client, follower), [""; 0]);
        },
    );
}

#[test]
fn a_paused_follower_holds_up_no_write_and_catches_up_after_the_log_is_collected() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, [follower, _])) = (&client.fleet, create_followed(client).await);
            let pause = fleet.computer(follower).unwrap().pause();
            for round in 0..20 {
                let write = upsert(client, round..round + 5, 1);
                let attempt = client.try_once(owner, NAME, write, ms(500)).await;
                assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
            }
            sleep(ms(20_000)).await;
            drop(pause);
            is_answered(client, follower, Query::All).await;
            sleep(ms(15_000)).await;
            assert!(is_answered(client, follower, Query::All).await);
        },
    );
}

#[test]
fn a_follower_whose_segments_were_collected_before_it_could_catch_up_starts_afresh() {
    tell(
        |plan| {
            (plan.cache_bytes, plan.has_disks, plan.settings.grace) = (1, false, ms(0));
            plan.settings.purge_within = ms(2_000);
        },
        async |client| {
            let (fleet, (owner, [follower, other])) =
                (&client.fleet, create_followed(client).await);
            client.await_index(NAME).await;
            succeed(client, owner, upsert(client, 0..15, 1)).await;
            // With nothing cached, it reads the bucket to apply that.
            sleep(ms(600)).await;
            assert!(is_answered(client, follower, Query::All).await);
            let pause = fleet.computer(follower).unwrap().pause();
            // Its segment is merged away, under heads whose position it has reached.
            sleep(ms(15_000)).await;
            fleet.kill(INDEXER);
            succeed(client, owner, upsert(client, 15..20, 2)).await;
            // The handover's head shows that entry to be applied, and it needs the old segment's ids.
            fleet.stop(owner).await;
            succeed(client, other, READ).await;
            // It must not be given the namespace, which would load it afresh in any case.
            let _unheard = fleet.world.sever(Place::Process(follower), Place::Processes);
            drop(pause);
            sleep(ms(5_000)).await;
            assert!(is_answered(client, follower, Query::All).await);
        },
    );
}

/// Pauses the owner with an overwrite of row 3 in the bucket, which it has not applied.
fn a_probe_answers_only_what_the_entry_in_doubt_cannot_change(lease: Duration, limit: Duration) {
    tell(
        |plan| (plan.lease, plan.settings.grace, plan.indexers) = (lease, ms(30_000), 0),
        async |client| {
            let (fleet, (owner, [follower, _])) = (&client.fleet, create_followed(client).await);
            let entries = || {
                let objects = fleet.world.storage.plain_contents();
                objects.keys().filter(|key| key.contains("/log/")).count()
            };
            let before = entries();
            let write = Operation::Write(Batch { stamp: 1, upserts: vec![3], ..Batch::default() });
            let meanwhile = async {
                let replies = fleet.world.cut(Place::Bucket, Place::Process(owner));
                fleet.world.wait_for(ms(500), || entries() > before).await.unwrap();
                let _pause = fleet.computer(owner).unwrap().pause();
                drop(replies);
                let (began, ask) = (fleet.world.now(), |it| is_answered(client, follower, it));
                let queries = [Query::Among(vec![1, 2]), Query::Among(vec![3]), Query::Count(9)];
                assert_eq!(join_all(queries.map(ask)).await, [true, false, false]);
                assert!(fleet.world.now() - began < limit);
            };
            tokio::join!(client.try_once(owner, NAME, write, CALM_PATIENCE), meanwhile);
        },
    );
}

#[test]
fn under_a_lease_a_probe_takes_one_round_trip() {
    a_probe_answers_only_what_the_entry_in_doubt_cannot_change(ms(1_000), ms(260));
}

#[test]
fn without_a_lease_a_probe_takes_two_round_trips() {
    // The owner gets 300 ms first, since it too has to read the bucket.
    a_probe_answers_only_what_the_entry_in_doubt_cannot_change(ms(0), ms(720));
}

#[test]
fn followers_answer_every_query_through_a_takeover_and_the_successor_reads_no_entry_again() {
    tell(
        // With no indexer, all of the namespace is in the log.
        |plan| (plan.settings.grace, plan.indexers) = (ms(30_000), 0),
        async |client| {
            let (fleet, (owner, followers)) = (&client.fleet, create_followed(client).await);
            fleet.world.storage.take_requests();
            fleet.kill(owner);
            let query = async |index: u64| {
                sleep(ms(index * 20)).await;
                let node = followers[index as usize % 2];
                let read = Operation::Read(Query::Latest(3));
                let began = fleet.world.now();
                if !is_answered(client, node, Query::Latest(3)).await {
                    assert!(!fleet.holders(NAME).is_empty(), "it forwards only to a new owner");
                    succeed(client, node, read).await;
                }
                fleet.world.now() - began
            };
            let longest = join_all((0..200).map(query)).await.into_iter().max().unwrap();
            assert!(longest < ms(500), "a query took {longest:?}");
            // No write came, so it was the followers' questions that prompted the takeover.
            let [successor] = fleet.holders(NAME)[..] else { panic!("nobody took over") };
            let first_entry = "/0000000001/000000000000";
            assert!(!log_reads(client, successor).iter().any(|key| key.ends_with(first_entry)));
            succeed(client, successor, remove(1)).await;
            let other = followers.into_iter().find(|node| *node != successor).unwrap();
            assert!(is_answered(client, other, Query::All).await);
        },
    );
}

/// Offers a follower 500 queries a second for four seconds, while an entry that does not concern them
/// is written every 50 ms. Prints how long they took, and gives its reads of the bucket a second.
fn measure(lease: Duration, is_probing: bool) -> usize {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        plan.lease = lease;
        let client = &Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        let (owner, [follower, _]) = create_followed(client).await;
        let _refused = is_probing.then(|| world.refuse_questions(follower));
        let write = async |index: u64| {
            sleep(ms(index * 50)).await;
            let batch = Batch { deletes: vec![100 + index], ..Batch::default() };
            succeed(client, owner, Operation::Write(batch)).await;
        };
        let query = async |index: u64| {
            sleep(ms(index * 2)).await;
            let began = world.now();
            assert!(is_answered(client, follower, Query::Among(vec![1, 2])).await);
            world.now() - began
        };
        log_reads(client, follower);
        let (_, mut times) =
            tokio::join!(join_all((0..80).map(write)), join_all((0..2_000).map(query)));
        times.sort();
        let (reads, [p50, p90]) =
            (log_reads(client, follower).len() / 4, [times[1_000], times[1_800]]);
        println!(
            "lease {lease:?}, probing {is_probing}: p50 {p50:?}, p90 {p90:?}, {reads} reads/s"
        );
        reads
    });
    told.unwrap()
}

#[test]
fn only_probing_reads_the_bucket_and_queries_share_those_reads() {
    for lease in [ms(1_000), ms(0)] {
        assert_eq!(measure(lease, false), 0);
        assert!((1..1_000).contains(&measure(lease, true)));
    }
}
