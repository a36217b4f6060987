//! What must have happened, besides its PUT, before a change is acknowledged.

use freshet_storage::head::HeadSummary;
use freshet_storage::lineage::floor::{Floor, SavedFloor};

use super::*;

const FLOOR: &str = "floors/tenant";

fn is_answered(attempt: &Attempt<Answer>) -> bool {
    matches!(attempt, Attempt::Answered(_))
}

/// Tells `story` of an owner that has just been evicted, and cannot learn of that.
/// It is also given another node, which seals the log at once, but waits five seconds for an older build's lease.
fn tell_of_a_deposed_owner(story: impl AsyncFnOnce(&Client, usize, usize)) {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.indexers, plan.sponsors) = (0, 0);
        plan.settings.retention = Some(Duration::ZERO);
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        crate::followers::edit_roster(&client, |roster| {
            roster.lease = ms(4_000);
            roster.members.iter_mut().for_each(|it| it.lease = None);
        });
        let (owner, other) = create(&client).await;
        let _unaware = world.cut(Place::Roster, Place::Process(owner));
        let _alone = world.sever(Place::Process(owner), Place::Processes);
        let _kept_out = world.refuse_roster_swaps(owner);
        world.evict(owner);
        story(&client, owner, other).await;
    });
    told.unwrap();
}

#[test]
fn a_recent_roster_does_not_make_up_for_a_lost_seal() {
    tell_of_a_deposed_owner(async |client, owner, other| {
        let world = &client.fleet.world;
        let (seal, removal) = (slot(NAME, 1, 1), remove(2));
        let late_write = async {
            world.wait_for(ms(5_000), || world.storage.read(&seal).is_some()).await.unwrap();
            world.storage.overwrite(&seal, None);
            let attempt = client.attempt(owner, NAME, &removal, None, ms(5_000)).await;
            assert!(world.storage.read(&seal).is_some(), "the entry took the seal's place");
            attempt
        };
        let (attempt, ()) = tokio::join!(late_write, succeed(client, other, READ));
        assert!(!is_answered(&attempt), "its successor never reads that entry");
        // Nor does the listing before its first collection hold the entry against its head.
        succeed(client, other, Operation::Delete).await;
        sleep(SWEEPING_TIME * 3).await;
        assert!(world.storage.read(&slot(NAME, 1, 0)).is_none(), "the log was not collected");
        succeed(client, other, READ).await;
    });
}

/// Its successor records an earlier end, so the two would pass for objects of different clusters.
#[test]
fn a_deposed_owner_does_not_raise_the_floor_for_an_entry_in_place_of_lost_seals() {
    tell_of_a_deposed_owner(async |client, owner, other| {
        let (world, seals) = (&client.fleet.world, both_keys(1, 1));
        let is_filled = || seals.iter().all(|key| world.storage.read(key).is_some());
        let late_write = async {
            world.wait_for(ms(5_000), is_filled).await.unwrap();
            world.storage.overwrite(&seals[0], None);
            let floor = world.storage.read(FLOOR);
            client.attempt(owner, NAME, &remove(2), None, FLOOR_LAG).await;
            assert!(is_filled(), "the entry took the seals' place");
            assert_eq!(world.storage.read(FLOOR), floor);
        };
        tokio::join!(late_write, succeed(client, other, READ));
    });
}

/// The successor reads the floor before the owner's swap lands, and the log after the entry is lost.
fn lose_an_entry_amid_a_takeover(is_owners_floor_first: bool, sponsors: usize) {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.indexers, plan.sponsors) = (0, sponsors);
        let client = &Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        let (owner, other) = create(client).await;
        sleep(ms(5_000)).await;
        let mut held = [owner, other].map(|it| world.hold_floor_swaps(it, FLOOR));
        held.rotate_left(usize::from(!is_owners_floor_first));
        let takeover = async {
            sleep(ms(700)).await;
            let _unaware = world.cut(Place::Roster, Place::Process(owner));
            let _alone = world.sever(Place::Process(owner), Place::Processes);
            let _kept_out = world.refuse_roster_swaps(owner);
            assert!(world.storage.read(&slot(NAME, 1, 1)).is_some());
            world.storage.overwrite(&slot(NAME, 1, 1), None);
            world.evict(owner);
            sleep(ms(500)).await;
            let path = format!("/v2/namespaces/{NAME}/query");
            let query = || client.status_of(other, "POST", path.clone(), json!({"top_k": 1}));
            if sponsors == 0 {
                let before = client.attempt(other, NAME, &READ, None, ms(5_000)).await;
                assert!(is_answered(&before), "{before:?}");
            } else {
                assert_eq!(query().await, 500, "sponsors show the loss before the floor does");
            }
            for hold in held {
                drop(hold);
                sleep(ms(3_000)).await;
            }
            query().await
        };
        let removal = remove(2);
        let write = client.attempt(owner, NAME, &removal, None, ms(20_000));
        let (attempt, status) = tokio::join!(write, takeover);
        assert!(!is_answered(&attempt) || status == 500, "an acknowledged write is gone");
    });
    told.unwrap();
}

#[test]
fn an_entry_is_not_acknowledged_on_the_floor_of_a_successor_that_missed_it() {
    for sponsors in [0, 3] {
        lose_an_entry_amid_a_takeover(false, sponsors);
    }
}

#[test]
fn a_successor_reports_a_lost_entry_that_the_floor_came_to_mention_after_its_claim() {
    for sponsors in [0, 3] {
        lose_an_entry_amid_a_takeover(true, sponsors);
    }
}

#[test]
fn while_the_floor_cannot_be_raised_changes_have_unknown_outcomes_and_queries_go_on() {
    // The longer one outlasts the owner's patience.
    for outage in [ms(0), ms(150_000)] {
        tell(
            |_| {},
            async |client| {
                let (owner, _) = create(client).await;
                let refused = client.fleet.world.refuse_floors(owner);
                for change in
                    [Operation::SetReadOnly(true), Operation::SetReadOnly(false), remove(1)]
                {
                    let attempt = client.try_once(owner, NAME, change, ms(60_000)).await;
                    assert!(matches!(attempt, Attempt::Unknown), "{attempt:?}");
                    succeed(client, owner, READ).await;
                }
                sleep(outage).await;
                drop(refused);
                succeed(client, owner, remove(2)).await;
            },
        );
    }
}

#[test]
fn writes_are_not_acknowledged_for_long_while_the_floor_cannot_follow_them() {
    tell(
        |plan| plan.indexers = 0,
        async |client| {
            let (owner, _) = create(client).await;
            sleep(FLOOR_LAG * 2).await;
            let refused = client.fleet.world.hold_floor_swaps(owner, FLOOR);
            client.try_once(owner, NAME, remove(1), ms(5_000)).await;
            sleep(FLOOR_LAG).await;
            let attempt = client.try_once(owner, NAME, remove(2), ms(5_000)).await;
            assert!(!is_answered(&attempt), "{attempt:?}");
            drop(refused);
            succeed(client, owner, remove(0)).await;
        },
    );
}

#[test]
fn nothing_is_acknowledged_once_the_bucket_has_gone_back_to_before_the_creation() {
    tell_afresh(async |rig| {
        rig.append(NAME, 0..3).await;
        rig.index(NAME).await;
        for key in rig.objects().keys().filter(|key| key.contains(NAME)) {
            rig.replace(key, None);
        }
        assert_ne!(rig.try_write(NAME, &[3], &[], None).await, 200);
    });
}

#[test]
fn a_floor_that_has_gone_back_is_reported_before_it_is_repaired() {
    tell_afresh(async |rig| {
        let host = rig.fleet.computer(NODE).unwrap().host();
        let (bucket, name) = (&rig.world.bucket(NODE, &host), &Name::new(NAME).unwrap());
        let (mut saved, at) =
            (SavedFloor::default(), |revision| Floor { revision, ..Floor::LOWEST });
        saved.raise(bucket, name, at(1)).await.unwrap();
        let older = rig.world.storage.read(FLOOR);
        saved.raise(bucket, name, at(2)).await.unwrap();
        rig.replace(FLOOR, older.clone());
        let when_reported = std::sync::OnceLock::new();
        let report = || _ = when_reported.set(rig.world.storage.read(FLOOR));
        saved.raise_watching(bucket, name, at(3), report).await.unwrap();
        assert_eq!(when_reported.get(), Some(&older));
    });
}

#[test]
fn a_write_outlasts_lost_replies_about_its_floor() {
    tell(
        |_| {},
        async |client| {
            let (owner, _) = create(client).await;
            let lost = client.fleet.world.lose_floor_replies(owner);
            let recovery = async {
                sleep(ms(5_000)).await;
                drop(lost);
            };
            tokio::join!(succeed(client, owner, remove(1)), recovery);
        },
    );
}

/// Without sponsors, the floor mentions the entry before its owner has applied it, so a read could go backwards.
#[test]
fn a_follower_shows_no_entry_that_only_the_floor_mentions() {
    tell(
        |plan| (plan.indexers, plan.sponsors) = (0, 0),
        async |client| {
            let world = &client.fleet.world;
            let (owner, follower) = create_with_follower(client).await;
            let _lost = world.lose_floor_replies(owner);
            let _must_probe = world.refuse_questions(follower);
            let before = world.storage.read(FLOOR);
            client.try_once(owner, NAME, remove(1), ms(1_000)).await;
            assert_ne!(world.storage.read(FLOOR), before);
            for _ in 0..2 {
                client.try_follower(follower, NAME, READ, ms(1_000)).await;
            }
            succeed(client, owner, READ).await;
        },
    );
}

#[test]
fn an_owner_that_finds_its_log_and_floor_rolled_back_acknowledges_no_more() {
    tell_afresh(async |rig| {
        rig.kill_indexer();
        rig.append(NAME, 0..1).await;
        let older_floor = rig.world.storage.read(FLOOR);
        rig.append(NAME, 1..2).await;
        rig.replace(&slot(NAME, 1, 1), None);
        rig.replace(FLOOR, older_floor);
        assert_eq!(rig.try_write(NAME, &[2], &[], None).await, 500);
    });
}

/// Loses all entries but the first, and puts the floor back, when the owner has nothing new to tell the floor.
async fn roll_back_a_quiet_namespace(rig: &Rig) {
    rig.kill_indexer();
    rig.append(NAME, 0..1).await;
    let older_floor = rig.world.storage.read(FLOOR);
    rig.append(NAME, 1..200).await;
    sleep(FLOOR_LAG * 2).await;
    (1..200).for_each(|place| drop(rig.replace(&slot(NAME, 1, place), None)));
    rig.replace(FLOOR, older_floor);
}

#[test]
fn it_leaves_the_next_owner_a_floor_that_shows_the_loss_however_long_it_was_quiet() {
    tell_afresh(async |rig| {
        roll_back_a_quiet_namespace(rig).await;
        let status = rig.try_write(NAME, &[200], &[], None).await;
        assert_eq!((status, rig.rows(NAME).await), (500, Err(500)));
    });
}

#[test]
fn a_rollback_is_recorded_though_the_floor_cannot_be_written_for_a_minute() {
    tell_afresh(async |rig| {
        roll_back_a_quiet_namespace(rig).await;
        // One write starts the minute.
        rig.world.storage.throttle("floors/", ms(60_000));
        let bucket = rig.world.bucket(NODE, &rig.fleet.computer(NODE).unwrap().host());
        bucket.put(FLOOR, rig.world.storage.read(FLOOR).unwrap()).await.unwrap();
        let status = rig.try_write(NAME, &[200], &[], None).await;
        assert_eq!((status, rig.rows(NAME).await), (500, Err(500)));
    });
}

#[test]
fn a_rollback_is_recorded_though_the_bucket_refuses_the_floor_for_a_minute() {
    tell_afresh(async |rig| {
        roll_back_a_quiet_namespace(rig).await;
        let refused = Vec::from_iter(rig.fleet.addresses().map(|it| rig.world.refuse_floors(it)));
        let mend = async {
            sleep(ms(60_000)).await;
            drop(refused);
        };
        let watch = async {
            let end = rig.world.now() + ms(90_000);
            while rig.world.now() < end {
                let count = rig.rows(NAME).await.map(|rows| rows.as_array().unwrap().len());
                assert!(matches!(count, Ok(200..) | Err(_)), "{count:?}");
                sleep(ms(200)).await;
            }
        };
        let (status, ..) = tokio::join!(rig.try_write(NAME, &[200], &[], None), mend, watch);
        assert_ne!(status, 200);
        assert_eq!(rig.rows(NAME).await, Err(500));
    });
}

#[test]
fn a_floor_that_is_lost_or_damaged_under_its_owner_fails_no_write() {
    let story = async |client: &Client, lag| {
        let (storage, (owner, _)) = (&client.fleet.world.storage, create(client).await);
        for body in [None, Some(Bytes::from("damaged"))] {
            storage.overwrite(FLOOR, body.clone());
            succeed(client, owner, upsert(client, [1], 0)).await;
            sleep(lag).await;
            assert_ne!(storage.read(FLOOR), body);
        }
    };
    tell(|plan| plan.sponsors = 0, async |client| story(client, Duration::ZERO).await);
    tell(|_| {}, async |client| story(client, FLOOR_LAG).await);
    tell(|_| {}, async |client| story(client, FLOOR_LAG * 2).await);
}

#[test]
fn waiting_entries_share_swaps_of_the_floor_and_the_log_stays_pipelined() {
    tell_afresh(async |rig| {
        rig.kill_indexer();
        rig.append(NAME, 0..1).await;
        rig.world.storage.take_requests();
        let write = async |id: u64| {
            sleep(ms(5 * id)).await;
            let began = rig.world.now();
            rig.write(NAME, &[id], &[]).await;
            rig.world.now() - began
        };
        let slowest = join_all((0..900).map(write)).await.into_iter().max().unwrap();
        let requests = rig.world.storage.take_requests();
        let puts = |part| {
            requests.iter().filter(|it| it.verb == Verb::Put && it.key.contains(part)).count()
        };
        // A lone process has no sponsors, so it reads the roster before it raises the floor.
        assert!(slowest < ms(860), "a turn and four round trips: {slowest:?}");
        assert!(puts(FIRST_KEY) >= 90 && puts(FLOOR) <= 45, "{} swaps", puts(FLOOR));
    });
}

/// The first attempt saved its head, and could not raise the floor.
#[test]
fn a_change_that_finds_itself_made_is_not_acknowledged_ahead_of_the_floor() {
    tell_afresh(async |rig| {
        rig.append(NAME, 0..1).await;
        let refused = rig.world.refuse_floors(NODE);
        assert_eq!(rig.set_read_only(NAME, true).await, 503);
        drop(refused);
        assert_eq!(rig.set_read_only(NAME, true).await, 200);
    });
}

#[test]
fn the_resend_of_a_copy_is_not_acknowledged_ahead_of_the_floor() {
    tell_afresh(async |rig| {
        rig.append("source", 0..1).await;
        rig.append(NAME, 0..1).await;
        rig.delete(NAME).await;
        rig.rows("source").await.unwrap();
        let (path, copy) = ("/v2/namespaces/tenant", json!({"copy_from_namespace": "source"}));
        let refused = rig.world.refuse_floor(NODE, FLOOR);
        for _ in 0..2 {
            let attempt = rig.call("POST", path, copy.clone(), Some("key"));
            tokio::time::timeout(ms(8_000), attempt).await.unwrap_err();
            let head = HeadSummary::decode(&rig.world.storage.read("heads/tenant").unwrap());
            assert!(head.unwrap().exists, "the first attempt saved its head");
        }
        drop(refused);
        assert_eq!(rig.call("POST", path, copy, Some("key")).await.0, 200);
        assert_eq!(rig.rows(NAME).await, Ok(json!([{"id": 0, "tenant": "source"}])));
    });
}

/// The outage begins when the copy has nothing left to wait for but the new name's first floor.
#[test]
fn a_copy_stops_waiting_for_its_first_floor_in_an_outage() {
    tell_afresh(async |rig| {
        rig.append("source", 0..1).await;
        rig.index("source").await;
        let _held = rig.world.hold_floor_swaps(NODE, FLOOR);
        let body = json!({"branch_from_namespace": "source"}).to_string();
        let request = http::Request::post("/v2/namespaces/tenant").body(body.into()).unwrap();
        let (node, computer) = (rig.fleet.node(NODE).unwrap(), rig.fleet.computer(NODE).unwrap());
        let reply = computer.host().spawn(async move { node.handle(request).await });
        let mut reply = std::pin::pin!(reply);
        tokio::time::timeout(ms(1_500), &mut reply).await.unwrap_err();
        let _outage = rig.world.sever(Place::Processes, Place::Bucket);
        let began = rig.world.now();
        let reply = reply.await;
        let waited = rig.world.now() - began;
        assert!(reply.status() == 503 && String::from_utf8_lossy(reply.body()).contains("floor"));
        // An outage is three seconds of silence, and a waiting request looks twice a second.
        assert!(waited <= ms(3_500), "{waited:?}");
    });
}

/// Its first owner stored the entry, and died before it could raise the floor.
#[test]
fn the_floor_mentions_an_inherited_entry_before_its_resend_is_acknowledged() {
    tell_afresh(async |rig| {
        rig.kill_indexer();
        rig.append(NAME, 0..1).await;
        sleep(FLOOR_LAG).await;
        let refused = rig.world.refuse_floors(NODE);
        let write = || rig.try_write(NAME, &[], &[0], Some("key"));
        tokio::time::timeout(ms(1_000), write()).await.unwrap_err();
        rig.kill_all_and_let_requests_land().await;
        drop(refused);
        rig.restart_node().await;
        assert_eq!(write().await, 200);
        rig.kill_all_and_let_requests_land().await;
        let (entry, seal) = (slot(NAME, 1, 1), slot(NAME, 1, 2));
        assert!(rig.replace(&entry, None).is_some() && rig.replace(&seal, None).is_some());
        rig.restart_node().await;
        assert_eq!(rig.rows(NAME).await, Err(500));
    });
}

/// Its swap succeeds, and the floor is ahead of it already. Its successor goes on without the change.
#[test]
fn a_deposed_owner_acknowledges_no_deletion_although_its_head_is_put_back() {
    tell_of_a_deposed_owner(async |client, owner, other| {
        let world = &client.fleet.world;
        let (head, seal) = ("heads/tenant", slot(NAME, 1, 1));
        let older = world.storage.read(head);
        let deletion = async {
            world.wait_for(ms(5_000), || world.storage.read(&seal).is_some()).await.unwrap();
            world.storage.overwrite(head, older.clone());
            let attempt = client.attempt(owner, NAME, &Operation::Delete, None, ms(5_000)).await;
            assert_ne!(world.storage.read(head), older, "the swap was saved");
            attempt
        };
        let (attempt, ()) = tokio::join!(deletion, succeed(client, other, READ));
        assert!(!is_answered(&attempt), "its successor still returns the rows");
    });
}

/// The first attempt waits for a read of the roster. The second finds the change made.
#[test]
fn a_deposed_owner_acknowledges_no_resend_although_its_head_is_put_back() {
    for (change, key) in [
        (Operation::Delete, Some(1)),
        (Operation::Delete, None),
        (Operation::SetReadOnly(true), None),
    ] {
        tell_of_a_deposed_owner(async |client, owner, other| {
            let world = &client.fleet.world;
            let (head, seal) = ("heads/tenant", slot(NAME, 1, 1));
            let older = world.storage.read(head);
            let resend = async {
                world.wait_for(ms(5_000), || world.storage.read(&seal).is_some()).await.unwrap();
                world.storage.overwrite(head, older.clone());
                client.attempt(owner, NAME, &change, key, ms(800)).await;
                assert_ne!(world.storage.read(head), older, "the swap was saved");
                client.attempt(owner, NAME, &change, key, ms(5_000)).await
            };
            let (attempt, ()) = tokio::join!(resend, succeed(client, other, READ));
            assert!(!is_answered(&attempt), "its successor goes on without {change:?}");
        });
    }
}

/// It would otherwise be held for as long as a proof may take.
#[test]
fn a_write_that_changes_nothing_is_refused_as_soon_as_the_bucket_counts_as_unreachable() {
    change_nothing_in_an_outage(Some(0));
}

#[test]
fn so_is_one_with_neither_a_key_nor_a_count() {
    change_nothing_in_an_outage(None);
}

fn change_nothing_in_an_outage(retry_count: Option<u64>) {
    tell(
        |_| {},
        async |client| {
            let (world, (owner, _)) = (&client.fleet.world, create(client).await);
            let nothing = Operation::Write(Batch { patches: vec![99], ..Batch::default() });
            succeed(client, owner, nothing.clone()).await;
            let cuts =
                client.fleet.addresses().map(|it| world.sever(Place::Process(it), Place::Bucket));
            let (cuts, began) = (Vec::from_iter(cuts), world.now());
            let attempt = match retry_count {
                Some(count) => client.send_numbered(owner, NAME, &nothing, count, ms(30_000)).await,
                None => client.attempt(owner, NAME, &nothing, None, ms(30_000)).await,
            };
            assert!(!is_answered(&attempt) && world.now() - began < ms(6_000));
            drop(cuts);
            sleep(ms(10_000)).await;
            succeed(client, owner, nothing).await;
        },
    );
}

#[test]
fn every_kind_of_update_repeats_its_first_reply_under_a_new_owner_and_after_a_deletion() {
    let updates = [
        ("POST", "schema", json!({"extra": {"type": "string", "full_text_search": true}})),
        ("PATCH", "metadata", json!({"pinning": {"replicas": 1}})),
        ("PATCH", "metadata", json!({"read_only": true})),
        ("PATCH", "metadata", json!({"read_only": false})),
        ("PATCH", "metadata", json!({})),
        ("PATCH", "purge", json!({"within_seconds": 7200})),
        ("POST", "purge", Value::Null),
    ];
    tell_afresh(async |rig| {
        rig.append(NAME, 0..1).await;
        // Each is made under two keys, and changes nothing the second time.
        let send_all = async || {
            let mut replies = Vec::new();
            for (number, (method, path, body)) in updates.iter().flat_map(|it| [it, it]).enumerate()
            {
                let (path, key) = (format!("/v1/namespaces/{NAME}/{path}"), number.to_string());
                let (status, reply) = rig.call(method, &path, body.clone(), Some(&key)).await;
                assert_eq!(status, 200, "{path}: {reply}");
                replies.push(reply);
            }
            replies
        };
        let first = send_all().await;
        assert_eq!(first[0]["extra"]["type"], "string");
        assert_eq!(first[2]["pinning"]["replicas"], 1);
        assert_eq!((&first[4]["read_only"], &first[6]["read_only"]), (&json!(true), &Value::Null));
        assert_eq!(
            (&first[10]["within_seconds"], &first[12]["is_purging"]),
            (&json!(7200), &json!(true))
        );

        rig.call("POST", "/v1/namespaces/tenant/schema", json!({"later": "int"}), None).await;
        rig.append(NAME, 1..5).await;
        assert_eq!(send_all().await, first);
        rig.restart_node().await;
        assert_eq!(send_all().await, first);
        rig.delete(NAME).await;
        assert_eq!(send_all().await, first);
        rig.restart_node().await;
        assert_eq!(send_all().await, first);
        assert_eq!(rig.rows(NAME).await, Err(404));
    });
}

#[test]
fn the_kept_replies_to_updates_count_against_the_backlog() {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.nodes, plan.indexers, plan.settings.backlog_limit_bytes) = (1, 0, 1 << 20);
        let rig = Rig { fleet: Fleet::launch(&world, plan), world };
        rig.fleet.settle().await;
        rig.append(NAME, 0..1).await;
        let wide = Value::from_iter((0..1000).map(|it| (format!("{it:a>100}"), "int")));
        assert_eq!(rig.call("POST", "/v1/namespaces/tenant/schema", wide, None).await.0, 200);
        for key in 0..20 {
            let (path, key) = ("/v1/namespaces/tenant/metadata", key.to_string());
            if rig.call("PATCH", path, json!({"read_only": false}), Some(&key)).await.0 == 429 {
                return;
            }
        }
        panic!("the tail holds 20 descriptions of over 100 KB");
    });
    told.unwrap();
}

#[test]
fn an_update_without_a_key_that_races_a_deletion_gets_a_definite_answer() {
    tell_afresh(async |rig| {
        let client = Client::new(rig.fleet.clone());
        let updates = [
            ("POST", "schema", json!({"extra": "int"})),
            ("PATCH", "metadata", json!({"pinning": {"replicas": 1}})),
            ("PATCH", "purge", json!({"within_seconds": 7200})),
        ];
        for (method, path, body) in updates.iter().cycle().take(9) {
            rig.append(NAME, 0..1).await;
            let path = format!("/v1/namespaces/{NAME}/{path}");
            let update = client.status_of(NODE, method, path, body.clone());
            // So that the deletion can be applied while the update waits for its confirmation.
            let deletion = async {
                sleep(ms(10)).await;
                let _slow = rig.world.cut(Place::Roster, Place::Process(NODE));
                tokio::time::timeout(ms(700), rig.delete(NAME)).await.ok();
            };
            let (status, ()) = tokio::join!(update, deletion);
            assert!([200, 404].contains(&status), "{status}");
            rig.delete(NAME).await;
        }
    });
}

#[test]
fn of_two_changes_of_purging_that_race_the_later_ones_reply_shows_both() {
    tell_afresh(async |rig| {
        rig.append(NAME, 0..2).await;
        rig.index(NAME).await;
        // With no indexer, the purge cannot end between the two.
        rig.fleet.stop(NODE + 1).await;
        rig.write(NAME, &[], &[0]).await;
        let path = format!("/v1/namespaces/{NAME}/purge");
        let ((_, purged), (_, hastened)) = tokio::join!(
            rig.call("POST", &path, Value::Null, None),
            rig.call("PATCH", &path, json!({"within_seconds": 7200}), None),
        );
        let shows_both = |it: &Value| it["is_purging"] == true && it["within_seconds"] == 7200;
        assert!(shows_both(&purged) || shows_both(&hastened), "{purged} and {hastened}");
    });
}
