//! `$written_at`, `changed_since`, and the backup that follows.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use freshet_backup::{Archive, Event, Follower, Selection, Transfers};
use freshet_bucket::{Bucket, MemoryStore};
use freshet_model::Name;
use freshet_model::request::format_datetime;
use freshet_storage::list::list_all;
use freshet_storage::position::Epoch;
use freshet_storage::retention::marker::put_marker;
use futures::FutureExt;
use serde_json::{Value, json};

use super::backup_stores::Operator;
use super::*;

/// The ids of the rows of `name` that were written after `cursor`, and the next cursor.
async fn new_rows(client: &Client, name: &str, cursor: &Value) -> (Vec<u64>, Value) {
    let mut query = json!({"rank_by": ["$written_at", "asc"], "top_k": 100});
    if !cursor.is_null() {
        query["filters"] = json!(["$written_at", "Gt", cursor]);
    }
    let reply = client.manage("POST", format!("/v2/namespaces/{name}/query"), query).await;
    let ids = reply["rows"].as_array().unwrap().iter().map(|it| it["id"].as_u64().unwrap());
    (ids.collect(), reply["performance"]["last_included_write_at"].clone())
}

pub(super) async fn changed(client: &Client, since: &str, more: &str) -> (Vec<String>, Value) {
    let path = format!("/v1/namespaces?changed_since={since}{more}");
    let reply = client.manage("GET", path, Value::Null).await;
    let names = reply["namespaces"].as_array().unwrap().iter();
    (names.map(|it| it["id"].as_str().unwrap().into()).collect(), reply.clone())
}

pub(super) fn now(client: &Client) -> String {
    format_datetime(world::WALL_TIME_AT_START_MS + client.fleet.world.now().as_millis() as i64)
        .to_string()
}

async fn create_many(client: &Client, count: usize) {
    let names = Vec::from_iter((0..count).map(|it| format!("n{it:02}")));
    join_all(names.iter().map(|name| client.perform(name, upsert(client, 0..2, 0)))).await;
}

#[test]
fn a_poll_finds_each_write_once_across_folds_takeovers_and_a_clock_that_goes_back() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, _)) = (&client.fleet, create(client).await);
            let (ids, cursor) = new_rows(client, NAME, &Value::Null).await;
            assert_eq!(ids.len(), 20);
            client.perform(NAME, upsert(client, [7], 1)).await;
            client.await_index(NAME).await;
            (0..3).for_each(|node| fleet.computer(node).unwrap().set_wall_error(-3_600_000));
            fleet.kill(owner);
            let patch = Batch { stamp: client.unique(), patches: vec![3], ..Batch::default() };
            client.perform(NAME, Operation::Write(patch)).await;
            fleet.start(owner);
            fleet.settle().await;
            for _ in 0..2 {
                let (ids, next) = new_rows(client, NAME, &cursor).await;
                assert_eq!(ids, [7, 3]);
                assert_eq!(new_rows(client, NAME, &next).await, (vec![], next.clone()));
                client.await_index(NAME).await;
            }
        },
    );
}

#[test]
fn the_rows_of_a_copy_or_a_restore_are_new_to_whoever_polled_that_name_even_after_a_merge() {
    for is_restore in [false, true] {
        tell(
            |_| {},
            async |client| {
                let (_, other) = create(client).await;
                client.await_index(NAME).await;
                let path = || "/v2/namespaces/restored".to_owned();
                client.manage("POST", path(), json!({"upsert_rows": [{"id": 99}]})).await;
                let (_, cursor) = new_rows(client, "restored", &Value::Null).await;
                client.manage("DELETE", path(), Value::Null).await;
                if is_restore {
                    backups::back_up_and_restore(client, other).await;
                } else {
                    client.manage("POST", path(), json!({"copy_from_namespace": NAME})).await;
                }
                let (ids, next) = new_rows(client, "restored", &cursor).await;
                assert_eq!(ids, Vec::from_iter(0..20));

                // A purge rewrites the segment.
                let segments = || client.fleet.world.storage.named_segments("restored");
                let before = segments();
                client.manage("POST", path(), json!({"deletes": [0]})).await;
                client.manage("POST", "/v1/namespaces/restored/purge".into(), Value::Null).await;
                let is_merged = || segments().iter().all(|it| !before.contains(it));
                client.fleet.world.wait_for(ms(60_000), is_merged).await.unwrap();
                assert_eq!(new_rows(client, "restored", &cursor).await.0, Vec::from_iter(1..20));
                assert_eq!(new_rows(client, "restored", &next).await.0, [0; 0]);
            },
        );
    }
}

#[test]
fn a_stamp_is_returned_only_on_request_and_no_write_may_name_it() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let query = async |body| {
                client.manage("POST", format!("/v2/namespaces/{NAME}/query"), body).await
            };
            let all = query(json!({"top_k": 1, "include_attributes": true})).await;
            assert!(!all["rows"].to_string().contains("written_at"));
            let asked = query(json!({"top_k": 1, "include_attributes": ["$written_at"]})).await;
            let stamp = &asked["performance"]["last_included_write_at"];
            assert_eq!(&asked["rows"][0]["$written_at"], stamp);
            let latest = query(json!({"aggregate_by": {"at": ["Max", "$written_at"]}})).await;
            assert_eq!(&latest["aggregations"]["at"], stamp);
            let across = json!({"namespaces": [NAME], "top_k": 1, "include_attributes": ["$written_at"],
            "filters": ["$written_at", "Eq", stamp]});
            let across = client.manage("POST", "/v2/query".into(), across).await;
            assert_eq!(&across["rows"][0]["$written_at"], stamp);

            let old = json!(["$written_at", "Lt", stamp]);
            for write in [
                json!({"delete_by_filter": old}),
                json!({"delete_by_filter": ["id", "In", {"$select": "id", "filters": old}]}),
                json!({"deletes": [1], "delete_condition": old}),
                json!({"patch_rows": [{"id": 1, "$written_at": stamp}]}),
                json!({"schema": {"$written_at": {"filterable": false}}}),
                json!({"schema": {"$written_at": {"drop": true}}}),
            ] {
                let status =
                    client.status_of(0, "POST", format!("/v2/namespaces/{NAME}"), write.clone());
                assert_eq!(status.await, 400, "{write}");
            }
        },
    );
}

#[test]
fn a_list_of_changes_has_just_those_and_reads_no_other_head() {
    tell(
        |_| {},
        async |client| {
            create_many(client, 30).await;
            sleep(ms(20_000)).await;
            let since = &now(client);
            client.perform("n03", remove(1)).await;
            client.perform("n05", Operation::Delete).await;
            client.perform("n06", READ).await;
            client
                .manage("PATCH", "/v1/namespaces/n07/metadata".into(), json!({"read_only": true}))
                .await;
            create(client).await;
            client.fleet.world.storage.take_requests();
            assert_eq!(changed(client, since, "").await.0, ["n03", "n07", NAME]);
            let requests = client.fleet.world.storage.take_requests();
            assert!(
                requests.iter().all(|it| it.key != "heads/" && !it.key.starts_with("heads/n2"))
            );

            let (names, first) =
                changed(client, since, "&include=deleted&prefix=n&page_size=2").await;
            assert_eq!(
                (names, &first["namespaces"][1]["deleted"]),
                (vec!["n03".into(), "n05".into()], &json!(true))
            );
            let (names, last) = changed(client, since, "&prefix=n&cursor=n05").await;
            assert_eq!((names, last.get("next_changed_since")), (vec!["n07".into()], None));

            sleep(ms(20_000)).await;
            let (_, reply) =
                changed(client, first["next_changed_since"].as_str().unwrap(), "").await;
            assert_eq!(
                changed(client, reply["next_changed_since"].as_str().unwrap(), "").await.0,
                [""; 0]
            );
            assert_eq!(changed(client, "2001-01-01T00:00:00Z", "").await.0.len(), 30);
        },
    );
}

#[test]
fn a_change_is_listed_before_and_after_a_sweep_though_its_owner_died_with_the_name_unstored() {
    let sweeps_soon = |plan: &mut Plan| {
        (plan.settings.purge_within, plan.settings.grace) = (ms(40_000), ms(20_000))
    };
    tell(sweeps_soon, async |client| {
        let (fleet, (owner, _)) = (&client.fleet, create(client).await);
        sleep(ms(20_000)).await;
        let since = &now(client);
        // This opens the owner's note, which is next stored five seconds later.
        let neighbours = Vec::from_iter((0..12).map(|it| format!("n{it:02}")));
        join_all(neighbours.iter().map(|name| client.perform(name, upsert(client, [0], 0)))).await;
        (0..3).for_each(|node| fleet.computer(node).unwrap().set_wall_error(-3_600_000));
        client.perform(NAME, remove(1)).await;
        fleet.kill(owner);
        fleet.start(owner);
        fleet.settle().await;
        for _ in 0..2 {
            assert_eq!(changed(client, since, &format!("&prefix={NAME}")).await.0, [NAME]);
            sleep(ms(120_000)).await;
        }
    });
}

pub(super) fn archive_on(client: &Client, node: usize) -> (Archive, Bucket, Transfers) {
    let host = client.fleet.computer(node).unwrap().host();
    let (source, transfers) =
        (client.fleet.world.bucket(node, &host), Transfers::new(host.clone(), 4 << 20));
    (
        Archive { bucket: Bucket::new(host.clone(), Arc::new(MemoryStore::new())), host },
        source,
        transfers,
    )
}

/// Runs `story` while a backup follows.
async fn while_following<T>(
    (archive, source, transfers): &(Archive, Bucket, Transfers),
    keep: Option<Duration>,
    story: impl Future<Output = T>,
) -> T {
    let report = &|event: Event<'_>| {
        assert!(!matches!(event, Event::Failed(..) | Event::Trouble(_)), "{event:?}")
    };
    let follower = Follower { source, archive, transfers, keep, rekeys: &[], report };
    tokio::select! {
        biased;
        ended = Box::pin(follower.run()) => panic!("{ended:?}"),
        result = Box::pin(story) => result,
    }
}

#[test]
fn a_following_backup_visits_only_what_changed_and_goes_on_after_it_was_killed() {
    tell(
        |_| {},
        async |client| {
            let (world, (_, other)) = (&client.fleet.world, create(client).await);
            create_many(client, 30).await;
            sleep(ms(15_000)).await;
            let site = archive_on(client, other);
            while_following(&site, None, sleep(ms(40_000))).await;
            client.perform("n05", Operation::Delete).await;
            // Nothing notes this, since the cluster has not changed.
            let erased =
                Selection { names: [Name::new("n07").unwrap()].into(), ..Selection::default() };
            freshet_backup::erase(&site.0, &erased, false).await.unwrap();
            while_following(&site, None, async {
                sleep(ms(15_000)).await;
                world.storage.take_requests();
                client.perform(NAME, remove(1)).await;
                sleep(ms(30_000)).await;
            })
            .await;
            let requests = world.storage.take_requests();
            assert!(
                requests.iter().all(|it| it.key != "namespaces/n20/"),
                "it has looked at an idle one"
            );

            let mut catalog = site.0.catalog_at(None).await.unwrap();
            assert_eq!(
                catalog.namespaces.len(),
                30,
                "the deleted one has gone, and the erased one is back"
            );
            let lag = site.1.time_of_day() - catalog.followed.unwrap().complete_until(|_| true);
            assert!(lag < 45_000, "{lag}");
            let line = catalog.namespaces.remove_entry(&Name::new(NAME).unwrap()).unwrap();
            backups::restore(client, other, (site.0, vec![line])).await;
            assert_eq!(
                client.insist(0, "restored", &READ).await.0,
                client.perform(NAME, READ).await
            );
        },
    );
}

#[test]
fn a_following_backup_thins_its_catalogs_and_frees_what_only_those_had() {
    for keep in [None, Some(ms(120_000))] {
        let told = world::run(0, async |world| {
            let client = &Client::new(Fleet::launch(&world, Plan::default()));
            let (_, other) = create(client).await;
            let site @ (archive, _, transfers) = &archive_on(client, other);
            let count = async |prefix| list_all(&archive.bucket, prefix).await.unwrap().len();
            let images = while_following(site, keep, async {
                for score in 0..40 {
                    client.perform(NAME, upsert(client, [score % 20], score)).await;
                    sleep(ms(7_000)).await;
                }
                let images = count("data/tenant/image").await;
                sleep(ms(800_000)).await;
                images
            })
            .await;
            assert!(images > 10);
            // The first backup lasts, unless it has expired.
            assert_eq!(count("data/tenant/image").await, if keep.is_some() { 1 } else { 2 });
            assert!(count("catalogs/").await < 40);
            for time in archive.times().await.unwrap() {
                let lines = Vec::from_iter(archive.catalog(time).await.unwrap().namespaces);
                assert_eq!(
                    freshet_backup::verify(archive, transfers, &lines).await,
                    [Ok(Vec::new())]
                );
            }
        });
        told.unwrap();
    }
}

#[test]
fn no_poll_is_answered_before_rows_get_stamps_and_older_rows_then_have_none() {
    tell(
        |_| {},
        async |client| {
            let (world, newest) = (&client.fleet.world, features::FORMAT_8.name);
            world.change_roster(|roster| _ = roster.features.remove(newest));
            sleep(ms(10_000)).await;
            create(client).await;
            let status = async |filter| {
                let query = json!({"top_k": 1, "filters": filter});
                client.status_of(0, "POST", format!("/v2/namespaces/{NAME}/query"), query).await
            };
            assert_eq!(status(json!(["$written_at", "Gt", "2001-01-01"])).await, 400);
            assert_eq!(status(json!(["mark", "Eq", "$written_at"])).await, 200);
            let list = "/v1/namespaces?changed_since=2001-01-01".into();
            assert_eq!(client.status_of(0, "GET", list, Value::Null).await, 400);

            world.change_roster(|roster| _ = roster.features.insert(newest.into()));
            sleep(ms(10_000)).await;
            let (ids, cursor) = new_rows(client, NAME, &Value::Null).await;
            assert_eq!((ids.len(), new_rows(client, NAME, &cursor).await.0), (20, vec![]));
            client.perform(NAME, upsert(client, [4], 1)).await;
            client.await_index(NAME).await;
            assert_eq!(new_rows(client, NAME, &json!("2001-01-01")).await.0, [4]);
        },
    );
}

/// Checks that the latest backup is whole, and has `NAME` as it is now.
pub(super) async fn check_latest(
    client: &Client,
    other: usize,
    (archive, _, transfers): (Archive, Bucket, Transfers),
) {
    let mut lines = Vec::from_iter(archive.catalog_at(None).await.unwrap().namespaces);
    lines.retain(|(name, _)| name.as_str() == NAME);
    assert_eq!(freshet_backup::verify(&archive, &transfers, &lines).await, [Ok(Vec::new())]);
    backups::restore(client, other, (archive, lines)).await;
    assert_eq!(client.insist(0, "restored", &READ).await.0, client.perform(NAME, READ).await);
}

#[test]
fn a_following_backup_that_keeps_losing_the_race_with_collection_reports_no_failure() {
    tell(
        |_| {},
        async |client| {
            let (_, other) = create(client).await;
            let mut site = archive_on(client, other);
            // An image is stored before its entries are read, which are folded and collected meanwhile.
            let store_slowly = |verb, key: &str, _| {
                let is_slow = verb == Verb::Put && key.contains("/image-");
                sleep(ms(if is_slow { 2_500 } else { 0 })).map(Ok).boxed()
            };
            site.0.bucket = Operator::new(client).front(&site.0.bucket, Box::new(store_slowly));
            while_following(&site, None, async {
                sleep(ms(20_000)).await;
                for score in 0..100 {
                    client.perform(NAME, upsert(client, 0..20, score)).await;
                    sleep(ms(300)).await;
                }
                sleep(ms(40_000)).await;
            })
            .await;
            check_latest(client, other, site).await;
        },
    );
}

#[test]
fn a_following_backup_warns_of_an_object_that_has_gone_from_its_archive_and_copies_it_again() {
    for kind in ["data/tenant/segment", "data/tenant/image"] {
        let told = world::run(0, async |world| {
            let client = &Client::new(Fleet::launch(&world, Plan::default()));
            let (_, other) = create(client).await;
            client.await_index(NAME).await;
            let site @ (archive, source, transfers) = &archive_on(client, other);
            let warnings = &AtomicUsize::new(0);
            let report = &|event: Event<'_>| {
                warnings.fetch_add(matches!(event, Event::Trouble(_)).into(), Relaxed);
            };
            let follower = Follower { source, archive, transfers, keep: None, rekeys: &[], report };
            let story = async {
                // The audits come at about 600, 1,200 and 1,800 s, and the second reads the image for the third.
                for (wait_ms, losses) in [(595_000, 1), (1_160_000, 2)] {
                    sleep(ms(wait_ms)).await;
                    let keys = list_all(&archive.bucket, kind).await.unwrap().into_iter();
                    archive.bucket.delete(&Vec::from_iter(keys.map(|it| it.key))).await.unwrap();
                    sleep(ms(45_000)).await;
                    assert_eq!(warnings.load(Relaxed), losses);
                }
            };
            tokio::select! {
                biased;
                ended = Box::pin(follower.run()) => panic!("{ended:?}"),
                () = story => {}
            }
            check_latest(client, other, site.clone()).await;
        });
        told.unwrap();
    }
}

fn notes_that_name(client: &Client, name: &str) -> Vec<String> {
    let names = |body: &[u8]| body.windows(name.len()).any(|it| it == name.as_bytes());
    let objects = client.fleet.world.storage.objects.contents().into_iter();
    objects
        .filter(|(key, body)| key.starts_with("changes/") && names(body))
        .map(|it| it.0)
        .collect()
}

#[test]
fn after_a_loss_a_following_backup_finds_the_unnoted_write_and_lists_no_resting_namespace_that_has_a_marker()
 {
    for are_all_lost in [true, false] {
        tell(
            |plan| plan.settings.idle_release = ms(5_000),
            async |client| {
                let (fleet, (owner, other)) = (&client.fleet, create(client).await);
                client.perform("resting", upsert(client, 0..2, 0)).await;
                sleep(ms(30_000)).await;
                let lost = if are_all_lost { fleet.node_addresses() } else { vec![owner] };
                let notes = || notes_that_name(client, "resting");
                let notes_before = notes();
                let site @ (archive, source, _) = &archive_on(client, INDEXER);
                while_following(site, None, async {
                    sleep(ms(15_000)).await;
                    let resting = &Name::new("resting").unwrap();
                    put_marker(&archive.host, source, resting, Epoch(1)).await.unwrap();
                    // The first opens the owner's note, which the second then misses.
                    client.perform(NAME, remove(1)).await;
                    sleep(ms(1_500)).await;
                    client.perform(NAME, remove(2)).await;
                    lost.iter().for_each(|node| fleet.kill(*node));
                    fleet.world.storage.take_requests();
                    sleep(ms(35_000)).await;
                })
                .await;
                let mut requests = fleet.world.storage.take_requests();
                requests.retain(|it| it.from == INDEXER);
                assert!(requests.iter().any(|it| it.key == "heads/resting"));
                // A node that is left may sweep the marker, and then notes its name as changed.
                let is_noted = !are_all_lost && notes() != notes_before;
                assert!(is_noted || requests.iter().all(|it| it.key != "namespaces/resting/"));
                lost.iter().for_each(|node| fleet.start(*node));
                fleet.settle().await;
                check_latest(client, other, site.clone()).await;
            },
        );
    }
}
