//! A bucket that half works does no more harm than one that is gone, and a node that alone is refused gives way.

use freshet_cluster::Incarnation;
use freshet_simulation::world::{Brownout, Harm, Traffic};

use super::other_stores::is_answered;
use super::*;

/// Less than any request to the bucket takes.
const BETWEEN_PEERS: Duration = ms(99);

fn with_sponsors(plan: &mut Plan) {
    plan.sponsors = 3;
}

/// Each member, with its weight.
fn members(client: &Client) -> Vec<(Incarnation, u32)> {
    let roster = client.fleet.world.storage.roster().unwrap();
    roster.members.iter().map(|it| (it.incarnation, it.weight)).collect()
}

/// Has `brownout` begin under a write, and last for so many `seconds`. Every node must go on answering quickly,
/// and the roster must stay as it is, also afterwards.
async fn outlast(client: &Client, brownout: Brownout, seconds: u64) {
    let (fleet, world, before) = (&client.fleet, &client.fleet.world, members(client));
    let ask_for = async |time| {
        let end = world.now() + time;
        for node in (0..3).cycle().take_while(|_| world.now() < end) {
            let attempt = client.try_once(node, NAME, READ, BETWEEN_PEERS).await;
            assert!(is_answered(&attempt), "{brownout:?}: {attempt:?}");
            assert!(fleet.node(node).unwrap().is_ready(), "{brownout:?}: {node} is not ready");
            assert_eq!(members(client), before, "{brownout:?}");
            sleep(ms(500)).await;
        }
    };
    world.storage.set_brownout(Some(brownout));
    tokio::join!(client.try_once(0, NAME, remove(1), ms(1_000)), ask_for(ms(seconds * 1_000)));
    world.storage.set_brownout(None);
    tokio::join!(client.perform(NAME, remove(2)), ask_for(ms(25_000)));
}

fn outlast_each(brownouts: &[Brownout], seconds: u64) {
    tell(with_sponsors, async |client| {
        create(client).await;
        sleep(ms(8_000)).await;
        for brownout in brownouts {
            outlast(client, *brownout, seconds).await;
        }
    });
}

#[test]
fn nobody_is_evicted_while_a_share_of_all_requests_fails() {
    outlast_each(&[0.5, 0.7, 0.85, 0.95].map(|share| Brownout::of(Harm::Fails, share)), 60);
}

#[test]
fn nobody_is_evicted_while_a_share_of_all_requests_hangs() {
    outlast_each(&[0.5, 0.7, 0.85, 0.95].map(|share| Brownout::of(Harm::Hangs, share)), 60);
}

#[test]
fn nobody_withdraws_while_a_share_of_all_requests_lags() {
    outlast_each(&[0.4, 0.55, 0.7].map(|share| Brownout::of(Harm::Lags, share)), 150);
}

#[test]
fn warm_queries_go_on_for_minutes_in_which_only_writes_or_only_reads_fail() {
    let only = |traffic| Brownout { traffic, ..Brownout::of(Harm::Fails, 1.0) };
    outlast_each(&[Traffic::Writes, Traffic::Reads].map(only), 200);
}

/// The roster can be changed meanwhile, and the idle nodes meet no trouble unless they look for it.
#[test]
fn nobody_resigns_while_the_namespaces_of_all_are_refused() {
    let kinds = [(Harm::Fails, 1.0), (Harm::IsRefused, 1.0), (Harm::Fails, 0.9)];
    let of_namespaces =
        |(harm, share)| Brownout { prefix: "namespaces/", ..Brownout::of(harm, share) };
    outlast_each(&kinds.map(of_namespaces), 150);
}

#[test]
fn a_namespace_is_not_closed_for_idleness_while_it_could_hardly_be_opened_again() {
    let adjust = |plan: &mut Plan| (plan.sponsors, plan.settings.idle_release) = (3, ms(20_000));
    tell(adjust, async |client| {
        let (storage, (_, other)) = (&client.fleet.world.storage, create(client).await);
        client.await_index(NAME).await;
        succeed(client, other, READ).await;
        storage.set_brownout(Some(Brownout::of(Harm::Fails, 0.7)));
        sleep(ms(120_000)).await;
        assert!(is_answered(&client.try_once(other, NAME, READ, BETWEEN_PEERS).await));
        storage.set_brownout(None);
    });
}

/// Writes through `node` until one is acknowledged, which must be within `limit`.
async fn expect_write_within(client: &Client, node: usize, limit: Duration) {
    let (world, began) = (&client.fleet.world, client.fleet.world.now());
    while !is_answered(&client.try_once(node, NAME, upsert(client, [1], 1), ms(2_000)).await) {
        assert!(world.now() < began + limit, "no write was taken in {limit:?}");
        sleep(ms(100)).await;
    }
}

/// Its writes of floors and notes pass, and so do its reads of them.
#[test]
fn a_node_that_alone_is_refused_its_namespaces_is_replaced_within_seconds() {
    for harm in [Harm::IsRefused, Harm::Fails] {
        tell(with_sponsors, async |client| {
            let (storage, (owner, other)) = (&client.fleet.world.storage, create(client).await);
            succeed(client, other, remove(1)).await;
            let sender = Some(owner);
            storage.set_brownout(Some(Brownout {
                prefix: "namespaces/",
                sender,
                ..Brownout::of(harm, 1.0)
            }));
            expect_write_within(client, other, ms(10_000)).await;
            storage.set_brownout(None);
        });
    }
}

#[test]
fn a_node_that_is_cut_off_is_replaced_though_some_requests_of_the_others_fail() {
    tell(with_sponsors, async |client| {
        let (world, (owner, other)) = (&client.fleet.world, create(client).await);
        world.storage.set_brownout(Some(Brownout::of(Harm::Fails, 0.05)));
        sleep(ms(8_000)).await;
        let _cut = world.sever(Place::Process(owner), Place::Bucket);
        expect_write_within(client, other, ms(10_000)).await;
    });
}

/// It could not serve in their place.
#[test]
fn an_indexer_that_alone_reaches_the_bucket_evicts_no_node() {
    tell(with_sponsors, async |client| {
        let (world, (_, other)) = (&client.fleet.world, create(client).await);
        sleep(ms(8_000)).await;
        let before = members(client);
        let _cuts = [0, 1, 2].map(|node| world.sever(Place::Process(node), Place::Bucket));
        sleep(ms(30_000)).await;
        assert_eq!(members(client), before);
        succeed(client, other, READ).await;
    });
}
