//! What a following backup, and the commands beside it, make of faults and of the passing of time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_backup::{
    Archive, Event, Follower, Job, Options, Request, Restorer, Selection, Transfers,
};
use freshet_bucket::{Bucket, MemoryStore, StoreError};
use freshet_model::Name;
use freshet_model::request::format_datetime;
use freshet_storage::list::list_all;
use futures::FutureExt;
use serde_json::{Value, json};

use super::backup_stores::Operator;
use super::whats_new::{archive_on, changed, check_latest, now};
use super::*;

type Site = (Archive, Bucket, Transfers);

/// Tells a long `story` under one seed.
pub(super) fn tell_once(adjust: impl Fn(&mut Plan), story: impl AsyncFnOnce(&Client)) {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        adjust(&mut plan);
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        Box::pin(story(&client)).await;
    });
    told.unwrap();
}

/// Runs `story` while a backup follows, whatever that reports.
pub(super) async fn follow<T>(
    site: &Site,
    keep: Option<Duration>,
    story: impl Future<Output = T>,
) -> T {
    let ((archive, source, transfers), report) = (site, &|_: Event<'_>| {});
    let follower = Follower { source, archive, transfers, keep, rekeys: &[], report };
    tokio::select! {
        biased;
        ended = Box::pin(follower.run()) => panic!("{ended:?}"),
        result = Box::pin(story) => result,
    }
}

/// Restores all of a backup under its own names, or its one namespace under a new one.
async fn restore(
    client: &Client,
    (archive, bucket, transfers): &Site,
    request: Request,
) -> Result<(), String> {
    let transport = &*client.fleet.world.transport(INDEXER);
    let restorer = &Restorer { archive, bucket, transport, transfers, rekeys: &[] };
    let job = Job::begin(restorer, request).await.map_err(|error| error.to_string())?;
    assert!(job.run(restorer).await.unwrap().iter().all(Result::is_ok));
    Ok(())
}

fn keys(client: &Client, prefix: &str) -> Vec<String> {
    let all = client.fleet.world.storage.objects.contents().into_keys();
    all.filter(|it| it.starts_with(prefix)).collect()
}

async fn count(archive: &Archive, prefix: &str) -> usize {
    list_all(&archive.bucket, prefix).await.unwrap().len()
}

#[test]
fn a_write_whose_note_is_late_is_in_the_backup() {
    tell(
        |_| {},
        async |client| {
            let (storage, (_, other)) = (&client.fleet.world.storage, create(client).await);
            let site = archive_on(client, INDEXER);
            follow(&site, None, async {
                sleep(ms(20_000)).await;
                storage.refuse_writes_under(Some("changes/"));
                let end = sleep(ms(18_000)).map(|()| storage.refuse_writes_under(None));
                futures::join!(client.perform(NAME, remove(1)), end);
                sleep(ms(15_000)).await;
            })
            .await;
            check_latest(client, other, site).await;
        },
    );
}

#[test]
fn a_name_whose_markers_the_store_hides_is_polled_and_backed_up_after_a_kill() {
    tell_once(
        |plan| plan.nodes = 1,
        async |client| {
            let (fleet, name) = (&client.fleet, "docs.versions");
            fleet.world.storage.hide_folders();
            create(client).await;
            client.perform(name, upsert(client, [0], 0)).await;
            let site = archive_on(client, 1);
            let since = follow(&site, None, async {
                sleep(ms(100_000)).await;
                client.perform(NAME, remove(1)).await;
                client.perform(name, upsert(client, [1], 0)).await;
                sleep(ms(2_000)).await;
                let since = now(client);
                client.perform(name, upsert(client, [2], 0)).await;
                fleet.kill(0);
                sleep(ms(45_000)).await;
                since
            })
            .await;
            fleet.start(0);
            fleet.settle().await;
            assert_eq!(changed(client, &since, "&prefix=docs").await.0, [name]);
            let selection = Selection { prefix: Some("docs".into()), ..Selection::default() };
            let request = Request { selection, new_name: Name::new("back").ok(), at: None };
            restore(client, &site, request).await.unwrap();
            assert_eq!(client.insist(0, "back", &READ).await.0, client.perform(name, READ).await);
        },
    );
}

#[test]
fn a_restore_that_is_killed_at_its_swap_is_found_by_a_poll() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let operator = Operator::new(client);
            let lines = operator.back_up().await;
            sleep(ms(20_000)).await;
            let (since, world) = (now(client), &client.fleet.world);
            let killed = world::Computer::new(world, "restore", Default::default());
            let archive = Archive { host: killed.host(), ..operator.archive.clone() };
            let operator = Operator {
                cluster: world.bucket(INDEXER, &archive.host),
                host: killed.host(),
                archive,
            };
            let is_filled =
                || world.storage.read("heads/restored").is_some_and(|it| it.len() % 2 == 0);
            tokio::select! {
                biased;
                () = async { while !is_filled() { sleep(ms(1)).await } } => killed.kill(),
                _ = operator.restore(client, &lines) => panic!("it was not killed"),
            }
            assert_eq!(changed(client, &since, "&prefix=restored").await.0, ["restored"]);
        },
    );
}

#[test]
fn a_restore_that_ends_leaves_no_marker_and_no_open_note() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let operator = Operator::new(client);
            let lines = operator.back_up().await;
            sleep(ms(20_000)).await;
            let since = now(client);
            operator.restore(client, &lines).await;
            assert!(keys(client, "chores/restored/").iter().all(|it| it.contains(".due-")));
            client.fleet.world.storage.take_requests();
            assert_eq!(changed(client, &since, "").await.0, ["restored"]);
            assert!(
                client.fleet.world.storage.take_requests().iter().all(|it| it.key != "chores/")
            );
        },
    );
}

#[test]
fn a_key_that_was_refused_is_tried_again() {
    tell_once(
        |_| {},
        async |client| {
            let keys = &client.fleet.world.storage;
            let write = async |id: u64| {
                let encryption = json!({"mode": "customer-managed", "key_name": "acme"});
                let body = json!({"upsert_rows": [{"id": id}], "encryption": encryption});
                client.manage("POST", "/v2/namespaces/keyed".into(), body).await
            };
            // Only the simulated store knows of keys, so it serves as the archive's too.
            let mut site = archive_on(client, 0);
            keys.lead_to(INDEXER + 1, Arc::default());
            site.0.bucket = client.fleet.world.bucket(INDEXER + 1, &site.0.host);
            let is_behind = async || {
                !site.0.catalog_at(None).await.unwrap().followed.unwrap().behind.is_empty()
            };
            follow(&site, None, async {
                sleep(ms(30_000)).await;
                write(1).await;
                keys.set_revoked("acme", true);
                sleep(ms(40_000)).await;
                assert!(is_behind().await);
                keys.set_revoked("acme", false);
                sleep(ms(150_000)).await;
                assert_eq!(site.0.catalog_at(None).await.unwrap().namespaces.len(), 1);
            })
            .await;
        },
    );
}

#[test]
fn a_time_whose_interim_backup_has_expired_is_refused() {
    tell_once(
        |_| {},
        async |client| {
            create(client).await;
            let site @ (archive, ..) = &archive_on(client, INDEXER);
            let interim = follow(site, None, async {
                sleep(ms(20_000)).await;
                client.perform(NAME, remove(1)).await;
                sleep(ms(30_000)).await;
                let interim = archive.catalog_at(None).await.unwrap().time;
                sleep(ms(800_000)).await;
                interim
            })
            .await;
            let times = archive.times().await.unwrap();
            let refusal = archive.catalog_at(Some(interim)).await.unwrap_err().to_string();
            assert!(refusal.contains(&format_datetime(times[0]).to_string()), "{refusal}");
            for time in [times[0], times[1], times[1] + 1] {
                assert!(time - archive.catalog_at(Some(time)).await.unwrap().time <= 1);
            }

            // As the first build that could follow would have saved it.
            let mut old = archive.catalog(times[1]).await.unwrap();
            (old.follows, old.began) = (Some(times[0]), old.followed.as_ref().unwrap().until);
            let key = list_all(&archive.bucket, "catalogs/").await.unwrap().remove(1).key;
            archive.bucket.put(&key, freshet_format::envelope::encode(&old)).await.unwrap();
            assert!(archive.catalog_at(Some(interim)).await.is_err());
        },
    );
}

#[test]
fn a_namespace_that_is_repaired_from_a_following_backup_is_backed_up_again() {
    // A name whose visits have failed is tried again after a growing pause.
    for (holds_back, is_restarted, wait_ms) in
        [(false, false, 60_000), (true, false, 120_000), (true, true, 0)]
    {
        tell_once(
            |_| {},
            async |client| {
                let (fleet, (_, other)) = (&client.fleet, create(client).await);
                let (mut site, is_done) = (archive_on(client, INDEXER), AtomicBool::new(false));
                // The backup is kept from that name between its removal and the write.
                let (direct, is_held) = (site.1.clone(), Arc::new(AtomicBool::new(false)));
                let holds = is_held.clone();
                let hold = move |_, key: &str, _| {
                    let fails = holds.load(Relaxed) && key == "namespaces/tenant/";
                    async move { if fails { Err(StoreError::Failed("503".into())) } else { Ok(()) } }.boxed()
                };
                site.1 = Operator::new(client).front(&direct, Box::new(hold));
                let keep_busy = async {
                    while !is_done.load(Relaxed) {
                        client.perform("busy", upsert(client, [0], 0)).await;
                        sleep(ms(1_000)).await;
                    }
                };
                let repair = async {
                    sleep(ms(30_000)).await;
                    (0..3).for_each(|node| fleet.kill(node));
                    sleep(ms(60_000)).await;
                    is_held.store(holds_back, Relaxed);
                    for prefix in
                        ["heads/tenant", "floors/tenant", "namespaces/tenant/", "chores/tenant/"]
                    {
                        keys(client, prefix)
                            .iter()
                            .for_each(|it| fleet.world.storage.overwrite_one(it, None));
                    }
                    (0..3).for_each(|node| fleet.start(node));
                    fleet.settle().await;
                    // So that catalogs are saved while the restore runs.
                    let slowly = |_, key: &str, _| {
                        let is_slow =
                            ["namespaces/", "live/", "names/"].iter().any(|it| key.starts_with(it));
                        sleep(ms(if is_slow { 2_500 } else { 0 })).map(Ok).boxed()
                    };
                    let slow = Operator::new(client).front(&direct, Box::new(slowly));
                    let selection = Selection { prefix: Some(NAME.into()), ..Selection::default() };
                    let request = Request { selection, ..Request::default() };
                    restore(client, &(site.0.clone(), slow, site.2.clone()), request)
                        .await
                        .unwrap();
                    client.perform(NAME, remove(1)).await;
                    is_done.store(true, Relaxed);
                    is_held.store(false, Relaxed);
                    sleep(ms(wait_ms)).await;
                };
                follow(&site, None, futures::future::join(repair, keep_busy)).await;
                if is_restarted {
                    follow(&site, None, sleep(ms(60_000))).await;
                }
                check_latest(client, other, site).await;
            },
        );
    }
}

#[test]
fn a_check_keeps_its_backup_or_else_says_that_it_has_expired() {
    for may_write in [true, false] {
        tell_once(
            |_| {},
            async |client| {
                create(client).await;
                let site @ (archive, _, transfers) = &archive_on(client, INDEXER);
                let (has_begun, has_expired) =
                    (Arc::new(tokio::sync::Notify::new()), Arc::new(AtomicBool::new(false)));
                let (begins, is_over) = (has_begun.clone(), has_expired.clone());
                let hook = move |verb, key: &str, _| {
                    let (is_denied, is_held) =
                        (verb == Verb::Put && !may_write, key.starts_with("data/"));
                    let (begins, is_over) = (begins.clone(), is_over.clone());
                    async move {
                        while is_held && !is_over.load(Relaxed) {
                            begins.notify_one();
                            sleep(ms(100)).await;
                        }
                        if is_denied { Err(StoreError::Failed("403".into())) } else { Ok(()) }
                    }
                    .boxed()
                };
                let bucket = Operator::new(client).front(&archive.bucket, Box::new(hook));
                let (slow, all) = (Archive { bucket, ..archive.clone() }, Selection::default());
                let options = Options { keep: Some(Duration::ZERO), ..Options::default() };
                let take = || freshet_backup::take(&site.1, archive, transfers, &options);
                take().await.unwrap();
                let replace = async {
                    has_begun.notified().await;
                    client.perform(NAME, remove(1)).await;
                    take().await.unwrap().pruned.unwrap();
                    has_expired.store(true, Relaxed);
                };
                let checking = freshet_backup::verify_backup(&slow, transfers, None, &all);
                match futures::join!(checking, replace).0 {
                    Ok(verified) => assert!(may_write && verified.results == [Ok(Vec::new())]),
                    Err(error) => {
                        assert!(!may_write && error.to_string().contains("expired"), "{error}")
                    }
                }
                assert_eq!(count(archive, "readers/").await, 0);
            },
        );
    }
}

#[test]
fn keep_spares_the_last_sound_backup_of_a_namespace_whose_carried_one_is_damaged() {
    for (follows, is_damaged) in [(false, true), (true, true), (false, false), (true, false)] {
        tell_once(
            |plan| plan.indexers = 0,
            async |client| {
                create(client).await;
                let site @ (archive, source, transfers) = &archive_on(client, 0);
                let take = async |keep| {
                    let options = Options { keep, ..Options::default() };
                    freshet_backup::take(source, archive, transfers, &options).await.unwrap()
                };
                let entries =
                    async || list_all(&archive.bucket, "data/tenant/entry").await.unwrap();
                let (first, sound) = (take(None).await.catalog.time, entries().await);
                client.perform(NAME, remove(1)).await;
                take(None).await;
                for entry in entries().await.iter().filter(|it| is_damaged && !sound.contains(it)) {
                    archive
                        .bucket
                        .put(&entry.key, vec![0; entry.bytes as usize].into())
                        .await
                        .unwrap();
                }
                client.perform(NAME, remove(2)).await;
                sleep(ms(5_000)).await;
                for key in
                    keys(client, "namespaces/tenant/log/").iter().filter(|it| it.ends_with("002"))
                {
                    client.fleet.world.storage.overwrite_one(key, None);
                }
                if follows {
                    follow(site, Some(ms(200_000)), sleep(ms(400_000))).await;
                } else {
                    assert_eq!(take(Some(Duration::ZERO)).await.pruned.is_err(), is_damaged);
                }
                assert_eq!(
                    archive.times().await.unwrap().contains(&first),
                    is_damaged,
                    "{follows}"
                );
            },
        );
    }
}

#[test]
fn a_row_that_is_purged_unprompted_leaves_a_following_backup() {
    const SECRET: &[u8] = b"privileged-7f3a91c2";
    tell_once(
        |plan| (plan.settings.purge_within, plan.settings.grace) = (ms(240_000), ms(200)),
        async |client| {
            let write = async |name: &str, body: Value| {
                client.manage("POST", format!("/v2/namespaces/{name}"), body).await
            };
            // The daily visit comes to one name a minute.
            let others = Vec::from_iter((0..60).map(|it| format!("other-{it}")));
            join_all(others.iter().map(|it| write(it, json!({"upsert_rows": [{"id": 0}]})))).await;
            let text = |id| {
                if id == 1 { str::from_utf8(SECRET).unwrap().into() } else { incompressible(id) }
            };
            let rows = Vec::from_iter((0..1500).map(|id| json!({"id": id, "text": text(id)})));
            write("cases", json!({"upsert_rows": rows})).await;
            client.await_index("cases").await;
            let site @ (archive, source, _) = &archive_on(client, INDEXER);
            let holds = async |bucket: &Bucket, prefix| {
                for it in list_all(bucket, prefix).await.unwrap() {
                    let body =
                        bucket.get(&it.key).await.unwrap().map(|it| it.body).unwrap_or_default();
                    if body.windows(SECRET.len()).any(|it| it == SECRET) {
                        return true;
                    }
                }
                false
            };
            follow(site, Some(ms(5_000)), async {
                sleep(ms(30_000)).await;
                write("cases", json!({"deletes": [1]})).await;
                sleep(ms(60_000)).await;
                assert!(
                    holds(&archive.bucket, "data/cases/").await,
                    "it was purged too soon to show anything"
                );
                let since = now(client);
                while holds(source, "namespaces/cases/").await {
                    client.manage("GET", "/v1/namespaces/cases/metadata".into(), Value::Null).await;
                    sleep(ms(5_000)).await;
                }
                assert_eq!(changed(client, &since, "&prefix=cases").await.0, [""; 0]);
                sleep(ms(130_000)).await;
                assert!(!holds(&archive.bucket, "data/cases/").await);
            })
            .await;
        },
    );
}

fn incompressible(id: u64) -> String {
    (1..50u64)
        .map(|it| format!("{:016x}", (id * 50 + it).wrapping_mul(0x9e37_79b9_7f4a_7c15)))
        .collect()
}

#[test]
fn the_daily_visit_passes_over_deleted_names() {
    tell_once(
        |_| {},
        async |client| {
            create(client).await;
            let names = Vec::from_iter((0..20).map(|it| format!("gone-{it}")));
            join_all(names.iter().map(|name| client.perform(name, upsert(client, [0], 0)))).await;
            join_all(names.iter().map(|name| client.perform(name, Operation::Delete))).await;
            let storage = &client.fleet.world.storage;
            follow(&archive_on(client, INDEXER), None, async {
                sleep(ms(40_000)).await;
                (0..3).for_each(|node| client.fleet.kill(node));
                storage.take_requests();
                sleep(ms(240_000)).await;
            })
            .await;
            let read = Vec::from_iter(storage.take_requests().into_iter().map(|it| it.key));
            assert!(
                read.contains(&"heads/tenant".into())
                    && !read.iter().any(|it| it.contains("gone-"))
            );
        },
    );
}

#[test]
fn after_a_loss_an_open_namespace_that_has_not_changed_is_not_listed() {
    tell_once(
        |plan| (plan.nodes, plan.indexers) = (1, 0),
        async |client| {
            let fleet = &client.fleet;
            let host = world::Computer::new(&fleet.world, "backup", Default::default()).host();
            let archive = Archive {
                host: host.clone(),
                bucket: Bucket::new(host.clone(), Arc::new(MemoryStore::new())),
            };
            let site = (archive, fleet.world.bucket(INDEXER, &host), Transfers::new(host, 4 << 20));
            follow(&site, None, async {
                // All this ends before the daily visit begins, after a minute.
                sleep(ms(5_000)).await;
                client.perform("open", upsert(client, [0], 0)).await;
                create(client).await;
                sleep(ms(20_000)).await;
                client.perform(NAME, remove(1)).await;
                sleep(ms(1_500)).await;
                client.perform(NAME, remove(2)).await;
                fleet.kill(0);
                fleet.world.storage.take_requests();
                sleep(ms(34_000)).await;
            })
            .await;
            let read =
                Vec::from_iter(fleet.world.storage.take_requests().into_iter().map(|it| it.key));
            assert!(read.contains(&"heads/open".into()), "it was not visited");
            assert!(!read.contains(&"namespaces/open/".into()));
            fleet.start(0);
            fleet.settle().await;
            check_latest(client, 0, site).await;
        },
    );
}

#[test]
fn a_rule_for_a_key_stays_right_when_the_last_namespace_under_it_is_deleted() {
    tell_once(
        |_| {},
        async |client| {
            let encryption = json!({"mode": "customer-managed", "key_name": "acme"});
            let body = json!({"upsert_rows": [{"id": 1}], "encryption": encryption});
            client.manage("POST", "/v2/namespaces/keyed".into(), body).await;
            client.manage("DELETE", "/v2/namespaces/keyed".into(), Value::Null).await;
            let (archive, source, transfers) = &archive_on(client, 0);
            for (rule, is_right) in [("acme=default", true), ("amce=default", false)] {
                let options = Options { rekeys: vec![rule.parse().unwrap()], ..Options::default() };
                let taken = freshet_backup::take(source, archive, transfers, &options).await;
                assert_eq!(taken.unwrap().rekeyed.is_ok(), is_right);
            }
        },
    );
}

#[test]
fn a_restore_that_needs_a_second_pass_does_not_take_its_own_work_for_an_earlier_ones() {
    tell_once(
        |_| {},
        async |client| {
            create(client).await;
            let (operator, storage) = (Operator::new(client), &client.fleet.world.storage);
            let lines = operator.back_up().await;
            // The floor comes after the swap.
            storage.refuse_writes_under(Some("floors/restored"));
            let end = sleep(ms(25_000)).map(|()| storage.refuse_writes_under(None));
            let (restored, ()) = futures::join!(operator.restore(client, &lines), end);
            assert_eq!(restored, freshet_backup::Restored::Now);
        },
    );
}
