//! What only a head records is shown to nobody until an older head would be noticed.

use super::*;

const HEAD: &str = "heads/tenant";
const FLOOR: &str = "floors/tenant";
const METADATA: &str = "/v1/namespaces/tenant/metadata";
const PURGE: &str = "/v1/namespaces/tenant/purge";

/// A deletion is saved in the head, and is never acknowledged. Says whether a query gets a 404, and a
/// later one gets the rows once the earlier head is put back.
async fn is_deletion_shown_and_undone(rig: &Rig, is_released: bool) -> bool {
    rig.kill_indexer();
    rig.append(NAME, 0..1).await;
    let older = rig.world.storage.read("heads/tenant");
    let refused = rig.world.refuse_floors(NODE);
    tokio::time::timeout(ms(1_000), rig.delete(NAME)).await.unwrap_err();
    let _unswept = rig.world.refuse_listings(NODE);
    let mut refused = Some(refused);
    if is_released {
        rig.fleet.stop(NODE).await;
        refused = None;
        rig.restart_node().await;
    }
    assert_eq!(rig.fleet.holders(NAME).is_empty(), is_released);
    let is_shown = rig.rows(NAME).await == Err(404);
    rig.kill_all_and_let_requests_land().await;
    drop(refused);
    rig.replace("heads/tenant", older);
    rig.restart_node().await;
    is_shown && rig.rows(NAME).await.is_ok()
}

#[test]
fn a_deletion_that_its_owner_has_shown_to_a_query_is_not_undone_by_an_older_head() {
    let is_undone = tell_afresh(async |rig| is_deletion_shown_and_undone(rig, false).await);
    assert!(!is_undone);
}

#[test]
fn a_deletion_that_was_shown_from_the_head_alone_is_not_undone_by_an_older_head() {
    let is_undone = tell_afresh(async |rig| is_deletion_shown_and_undone(rig, true).await);
    assert!(!is_undone);
}

/// The ways in which a client can see a change.
#[derive(Clone, Copy, Debug)]
enum Look {
    Query,
    List,
    Get(&'static str, &'static str),
    /// Takes a branch, and reads that.
    Branch,
}

/// `None` if it is refused.
async fn look(rig: &Rig, look: Look, branch: &str) -> Option<Value> {
    let get = async |path| rig.call("GET", path, Value::Null, None).await;
    let (status, seen) = match look {
        Look::Query => rig.rows(NAME).await.map_or_else(|it| (it, Value::Null), |it| (200, it)),
        Look::List => get("/v1/namespaces?prefix=tenant").await,
        Look::Get(path, field) => {
            let (status, reply) = get(path).await;
            (status, reply.pointer(field).cloned().unwrap_or_default())
        }
        Look::Branch => {
            let (path, body) =
                (format!("/v2/namespaces/{branch}"), json!({"copy_from_namespace": NAME}));
            (rig.call("POST", &path, body, None).await.0, Value::Null)
        }
    };
    (status < 500).then(|| json!([status, seen]))
}

/// The change is saved in the head while the floor cannot be raised. Whatever its owner or the next one
/// shows of it must not be undone by the earlier head. Once the floor can be raised, it must be shown.
fn check_never_undone((method, path, body): (&str, &str, Value), way: Look) {
    for (has_new_owner, is_floor_back) in [(false, false), (true, false), (true, true)] {
        tell_afresh(async |rig| {
            rig.append(NAME, 0..1).await;
            if body.get("copy_from_namespace").is_some() {
                assert_eq!(rig.delete(NAME).await, 200);
                rig.append("source", 1..2).await;
                rig.index("source").await;
            }
            sleep(ms(3_000)).await;
            let (before, older) = (look(rig, way, "first").await, rig.world.storage.read(HEAD));
            let mut refused = Some(rig.world.refuse_floor_swaps(NODE, FLOOR));
            let change = rig.call(method, path, body.clone(), None);
            tokio::time::timeout(ms(3_000), change).await.unwrap_err();
            if has_new_owner {
                rig.kill_all_and_let_requests_land().await;
                refused.take_if(|_| is_floor_back);
                rig.restart_node().await;
            }
            let shown = look(rig, way, "second").await;
            assert!(!is_floor_back || shown.is_some() && shown != before, "{way:?}: {shown:?}");
            rig.kill_all_and_let_requests_land().await;
            drop(refused);
            rig.replace(HEAD, older);
            rig.restart_node().await;
            let after = look(rig, way, "third").await;
            assert!(shown.is_none() || after.is_none() || shown == after, "{shown:?}, {after:?}");
        });
    }
}

#[test]
fn a_deletion_is_shown_in_no_way_ahead_of_the_floor() {
    for way in [Look::Query, Look::List, Look::Get(METADATA, "/schema"), Look::Branch] {
        check_never_undone(("DELETE", "/v2/namespaces/tenant", Value::Null), way);
    }
}

#[test]
fn the_arrival_of_a_copy_is_shown_in_no_way_ahead_of_the_floor() {
    let copy = json!({"copy_from_namespace": "source"});
    for way in [Look::Query, Look::Branch] {
        check_never_undone(("POST", "/v2/namespaces/tenant", copy.clone()), way);
    }
}

#[test]
fn a_change_of_settings_is_shown_in_no_way_ahead_of_the_floor() {
    let read_only = ("PATCH", METADATA, json!({"read_only": true}));
    check_never_undone(read_only, Look::Get(METADATA, "/read_only"));
    let purging = ("PATCH", PURGE, json!({"within_seconds": 7200}));
    check_never_undone(purging, Look::Get(PURGE, "/within_seconds"));
    let pinning = ("PATCH", METADATA, json!({"pinning": {"replicas": 1}}));
    check_never_undone(pinning, Look::Get(METADATA, "/pinning/replicas"));
}

#[test]
fn a_follower_shows_no_deletion_ahead_of_the_floor() {
    for must_probe in [false, true] {
        tell(
            |plan| plan.indexers = 0,
            async |client| {
                let world = &client.fleet.world;
                let (owner, follower) = create_with_follower(client).await;
                let _refused = world.refuse_floors(owner);
                let _unasked = must_probe.then(|| world.refuse_questions(follower));
                client.try_once(owner, NAME, Operation::Delete, ms(2_000)).await;
                let attempt = client.try_follower(follower, NAME, READ, ms(2_000)).await;
                assert!(!matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
            },
        );
    }
}

/// The follower cannot tell what a floor that is gone had reached, so it must leave the query to the owner.
#[test]
fn a_floor_that_is_lost_or_spoilt_fails_no_query_that_reaches_a_follower() {
    for harm in [None, Some(Bytes::from("spoilt"))] {
        tell(
            |plan| plan.indexers = 0,
            async |client| {
                let (fleet, world) = (&client.fleet, &client.fleet.world);
                let (owner, follower) = create_with_follower(client).await;
                world.storage.overwrite(FLOOR, harm.clone());
                let unasked = world.refuse_questions(follower);
                succeed(client, follower, READ).await;
                drop(unasked);
                fleet.kill(owner);
                succeed(client, follower, READ).await;
            },
        );
    }
}

#[test]
fn an_owner_that_stops_while_its_floor_is_stuck_passes_on_no_deletion_that_could_be_undone() {
    tell(
        |plan| plan.indexers = 0,
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            let (owner, follower) = create(client).await;
            for _ in 0..200 {
                client.perform(NAME, READ).await;
                sleep(ms(50)).await;
            }
            fleet.follow(follower, NAME, owner);
            sleep(ms(2_000)).await;
            let refused = [0, 1, 2].map(|node| world.refuse_floor_swaps(node, FLOOR));
            client.try_once(owner, NAME, Operation::Delete, ms(1_000)).await;
            fleet.stop(owner).await;
            let attempt = client.try_once(follower, NAME, READ, ms(8_000)).await;
            assert!(!matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
            drop(refused);
            fleet.start(owner);
            assert_eq!(client.perform(NAME, READ).await, Answer::Absent);
        },
    );
}
