//! Followers that come and go by themselves, and the routers that use them.

use bytes::Bytes;
use serde_json::{Value, json};

use super::*;

/// Several times the rate at which a namespace gets a follower.
const BUSY_PAUSE: Duration = ms(20);

fn followers(client: &Client) -> Vec<usize> {
    let (fleet, name) = (&client.fleet, NAME.to_owned().try_into().unwrap());
    let follows = |address: &usize| {
        fleet.node(*address).is_some_and(|node| node.namespaces().is_ready_follower(&name))
    };
    fleet.addresses().filter(follows).collect()
}

async fn keep_busy(client: &Client, seconds: u64) {
    let (world, began) = (&client.fleet.world, client.fleet.world.now());
    while world.now() - began < ms(seconds * 1_000) {
        client.perform(NAME, READ).await;
        sleep(BUSY_PAUSE).await;
    }
}

/// Sends an update of the metadata to some node, and gives the reply.
async fn update_metadata(client: &Client, node: usize, body: Value) -> (u16, Value) {
    let request = http::Request::patch(format!("/v1/namespaces/{NAME}/metadata"));
    let request = request.body(Bytes::from(body.to_string())).unwrap();
    let (host, node) = (client.fleet.computer(node).unwrap().host(), client.fleet.node(node));
    let reply = host.spawn(async move { node.unwrap().handle(request).await }).await;
    (reply.status().as_u16(), serde_json::from_slice(reply.body()).unwrap())
}

/// Pins `NAME` to all three nodes, and lets every router learn of that. Gives its owner and another node.
pub(super) async fn create_pinned(client: &Client) -> (usize, usize) {
    let (owner, other) = create(client).await;
    assert_eq!(update_metadata(client, owner, json!({"pinning": {"replicas": 3}})).await.0, 200);
    keep_busy(client, 10).await;
    assert_eq!(followers(client).len(), 2);
    (owner, other)
}

#[test]
fn followers_answer_for_as_long_as_a_takeover_lasts() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, other)) = (&client.fleet, create_pinned(client).await);
            client.await_index(NAME).await;
            // With no eviction, nobody takes the namespace over.
            let _stuck =
                Vec::from_iter(fleet.addresses().map(|it| fleet.world.refuse_roster_swaps(it)));
            fleet.kill(owner);
            for _ in 0..40 {
                sleep(ms(1_000)).await;
                succeed(client, other, READ).await;
            }
        },
    );
}

#[test]
fn a_follower_answers_its_nodes_first_query_while_the_owner_is_away() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, _)) = (&client.fleet, create(client).await);
            let pinning = json!({"pinning": {"replicas": 3}});
            assert_eq!(update_metadata(client, owner, pinning).await.0, 200);
            sleep(ms(10_000)).await;
            let [used, unused] = followers(client).try_into().unwrap();
            succeed(client, used, READ).await;
            let _pause = fleet.computer(owner).unwrap().pause();
            let ask = |node| client.try_once(node, NAME, READ, ms(1_000));
            let (control, first) = tokio::join!(ask(used), ask(unused));
            assert!(matches!(control, Attempt::Answered(_)), "{control:?}");
            assert!(matches!(first, Attempt::Answered(_)), "{first:?}");
        },
    );
}

#[test]
fn followers_outlast_the_wait_for_an_old_lease_in_which_no_query_comes() {
    tell(
        |_| {},
        async |client| {
            let (owner, other) = create_pinned(client).await;
            super::followers::edit_roster(client, |roster| {
                roster.lease = ms(30_000);
                roster.members.iter_mut().for_each(|it| it.lease = None);
            });
            client.fleet.kill(owner);
            sleep(ms(25_000)).await;
            succeed(client, other, READ).await;
        },
    );
}

#[test]
fn in_an_outage_new_requests_are_refused_at_once_whatever_they_would_wait_for() {
    for sponsors in [0, 3] {
        tell(
            |plan| plan.sponsors = sponsors,
            async |client| {
                create_pinned(client).await;
                let _outage = client.fleet.world.sever(Place::Processes, Place::Bucket);
                sleep(ms(4_500)).await;
                let requests =
                    [(NAME, Query::All), ("unopened", Query::All), ("unopened", Query::Size)];
                for (node, (name, query)) in
                    (0..3).flat_map(|node| requests.clone().map(|it| (node, it)))
                {
                    let attempt =
                        client.try_once(node, name, Operation::Read(query), ms(500)).await;
                    if sponsors > 0 && name == NAME {
                        assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
                    } else {
                        assert_eq!(attempt, Attempt::Refused(503), "`{name}` through {node}");
                    }
                }
            },
        );
    }
}

/// What a read that is under way as an outage begins may be waiting for.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Awaited {
    Opening,
    Rows,
    Listing,
    SilentOwner,
    Probe,
}

#[test]
fn a_read_that_is_under_way_when_an_outage_begins_is_refused_once_that_is_noticed() {
    use Awaited::*;
    let cases = [Opening, Rows, Listing, SilentOwner, Probe];
    let mut late = Vec::new();
    for (sponsors, awaited) in
        [0, 3].into_iter().flat_map(|sponsors| cases.map(|it| (sponsors, it)))
    {
        let told = world::run(0, async |world| {
            let mut plan = Plan::default();
            plan.sponsors = sponsors;
            if awaited == Rows {
                (plan.cache_bytes, plan.has_disks) = (1, false);
            }
            let client = &Client::new(Fleet::launch(&world, plan));
            client.fleet.settle().await;
            let (owner, other) =
                if awaited == Probe { create_pinned(client).await } else { create(client).await };
            client.await_index(NAME).await;
            if awaited == Opening {
                client.fleet.replace_all().await;
            }
            let _outage = world.sever(Place::Processes, Place::Bucket);
            let is_owner_silent = matches!(awaited, SilentOwner | Probe);
            let _pause = is_owner_silent.then(|| client.fleet.computer(owner).unwrap().pause());
            let began = world.now();
            if awaited == Listing {
                let path = "/v1/namespaces".into();
                assert_eq!(client.status_of(other, "GET", path, Value::Null).await, 503);
            } else {
                let attempt = client.try_once(other, NAME, READ, ms(20_000)).await;
                assert_eq!(attempt, Attempt::Refused(503), "{awaited:?}");
            }
            world.now() - began
        });
        late.extend(Some((sponsors, awaited, told.unwrap())).filter(|it| it.2 > ms(4_300)));
    }
    assert_eq!(late, []);
}

#[test]
fn in_an_outage_no_read_waits_for_a_deletion_that_was_under_way_when_it_began() {
    let reads = [
        ("POST", format!("/v2/namespaces/{NAME}/query"), json!({"limit": 1})),
        ("GET", format!("/v1/namespaces/{NAME}/metadata"), Value::Null),
        ("GET", format!("/v1/namespaces/{NAME}/purge"), Value::Null),
    ];
    for (sponsors, head_start) in [(0, 50), (0, 250), (0, 450), (3, 50), (3, 250), (3, 450)] {
        tell(
            |plan| plan.sponsors = sponsors,
            async |client| {
                let (world, (owner, _)) = (&client.fleet.world, create(client).await);
                let outage = async {
                    sleep(ms(head_start)).await;
                    let _outage = world.sever(Place::Processes, Place::Bucket);
                    sleep(ms(4_500)).await;
                    for (node, (method, path, body)) in
                        (0..3).flat_map(|node| reads.clone().map(|it| (node, it)))
                    {
                        let (read, sent) =
                            (http::Request::builder().method(method).uri(&path), world.now());
                        let status = keys::send(client, node, read, body).await;
                        let is_answer = sponsors > 0
                            && !path.ends_with("/purge")
                            && matches!(status, 200 | 404);
                        assert!(status == 503 || is_answer, "{path} got {status}");
                        assert!(world.now() - sent < ms(500), "{path} waited");
                    }
                    // The check of the history judges such answers.
                    for node in 0..3 {
                        client.try_once(node, NAME, READ, ms(500)).await;
                    }
                };
                let deletion = client.try_once(owner, NAME, Operation::Delete, ms(40_000));
                tokio::join!(biased; deletion, outage);
            },
        );
    }
}

#[test]
fn in_an_outage_no_request_waits_for_an_owner_that_is_silent_too() {
    for (sponsors, is_pinned) in [(0, false), (0, true), (3, false), (3, true)] {
        tell(
            |plan| plan.sponsors = sponsors,
            async |client| {
                let fleet = &client.fleet;
                create(client).await;
                if is_pinned {
                    create_pinned(client).await;
                }
                let owner = fleet.holders(NAME)[0];
                let _outage = fleet.world.sever(Place::Processes, Place::Bucket);
                sleep(ms(4_500)).await;
                // Nobody can evict it while the roster is out of reach.
                let _pause = fleet.computer(owner).unwrap().pause();
                for node in (0..3).filter(|node| *node != owner) {
                    for request in [READ, upsert(client, [1], 0)] {
                        let attempt = client.try_once(node, NAME, request, ms(1_900)).await;
                        assert_eq!(attempt, Attempt::Refused(503), "through {node}");
                    }
                }
            },
        );
    }
}

#[test]
fn a_busy_namespace_gains_followers_in_another_zone_and_loses_them_when_it_is_idle() {
    tell(
        |_| {},
        async |client| {
            let (owner, _) = create(client).await;
            sleep(ms(10_000)).await;
            assert!(followers(client).is_empty());
            keep_busy(client, 30).await;
            let chosen = followers(client);
            assert!(chosen.iter().any(|node| node % 2 != owner % 2), "{owner}, {chosen:?}");
            keep_busy(client, 20).await;
            assert_eq!(followers(client), chosen);
            client.await_index(NAME).await;
            keep_busy(client, 10).await;
            let storage = &client.fleet.world.storage;
            storage.take_requests();
            keep_busy(client, 10).await;
            assert!(storage.take_requests().iter().all(|request| request.is_for_membership()));
            sleep(ms(60_000)).await;
            assert!(followers(client).is_empty());
        },
    );
}

#[test]
fn queries_are_answered_before_anyone_replaces_a_silent_owner() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, _)) = (&client.fleet, create(client).await);
            keep_busy(client, 30).await;
            let chosen = followers(client);
            let _paused = fleet.computer(owner).unwrap().pause();
            let others = (0..3).filter(|node| *node != owner);
            join_all(others.map(|node| succeed(client, node, READ))).await;
            let roster = &fleet.cluster(chosen[0]).unwrap().view().roster;
            assert!(!roster.has_lost_nodes && fleet.holders(NAME) == [owner]);

            sleep(ms(5_000)).await;
            succeed(client, chosen[0], upsert(client, [1], 1)).await;
            assert!(fleet.holders(NAME).iter().any(|heir| chosen.contains(heir)));
        },
    );
}

#[test]
fn pinning_keeps_replicas_without_any_load_and_outlasts_the_owner_but_not_a_deletion() {
    tell(
        |plan| (plan.nodes, plan.settings.idle_release) = (4, ms(2_000)),
        async |client| {
            let pin = json!({"pinning": {"replicas": 3}});
            assert_eq!(update_metadata(client, 0, pin.clone()).await.0, 404);
            let (owner, other) = create(client).await;
            assert_eq!(update_metadata(client, other, pin).await.1["pinning"]["replicas"], 3);
            sleep(ms(60_000)).await;
            assert_eq!(followers(client).len(), 2);

            client.fleet.kill(owner);
            sleep(ms(60_000)).await;
            assert_eq!(followers(client).len(), 2);
            let (_, metadata) = update_metadata(client, other, json!({})).await;
            assert_eq!(metadata["pinning"]["status"]["ready_replicas"], 3);

            client.perform(NAME, Operation::Delete).await;
            create(client).await;
            let (status, metadata) = update_metadata(client, other, json!({})).await;
            assert_eq!((status, metadata.get("pinning")), (200, None));
            sleep(ms(60_000)).await;
            assert!(followers(client).is_empty());
        },
    );
}
