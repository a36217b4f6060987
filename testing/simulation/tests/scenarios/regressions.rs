//! Bugs that random seeds found, each reduced to its story. See `journal/bugs.md`.

use std::collections::BTreeSet;

use freshet_storage::head::HeadSummary;
use serde_json::{Value, json};

use super::*;

/// Waits until no key contains any of `parts`.
async fn await_none_of(client: &Client, parts: &[&str], limit: Duration) {
    let world = &client.fleet.world;
    let give_up = world.now() + limit;
    let is_unwanted = |key: &String| parts.iter().any(|part| key.contains(part));
    while let Some(key) = world.storage.objects.contents().into_keys().find(is_unwanted) {
        assert!(world.now() < give_up, "{key} is still there");
        sleep(ms(1_000)).await;
    }
}

fn built_segments(client: &Client) -> Vec<String> {
    let keys = client.fleet.world.storage.objects.contents().into_keys();
    keys.filter(|key| key.contains("tenant/segments/")).collect()
}

/// Each opening leaves an epoch that every later one replays.
#[test]
fn a_damaged_namespace_is_opened_afresh_less_and_less_often() {
    let told = world::run(0, async |world| {
        let client = Client::new(Fleet::launch(&world, Plan::default()));
        client.fleet.settle().await;
        create(&client).await;
        client.await_index(NAME).await;
        world.storage.overwrite(&built_segments(&client)[0], None);
        client.fleet.replace_all().await;
        let (host, node) =
            (client.fleet.computer(0).unwrap().host(), client.fleet.node(0).unwrap());
        for _ in 0..600 {
            let request = http::Request::get("/v1/namespaces/tenant/metadata");
            let (node, request) = (node.clone(), request.body(Default::default()).unwrap());
            assert_eq!(host.spawn(async move { node.handle(request).await }).await.status(), 500);
            sleep(ms(2_000)).await;
        }
        let head = HeadSummary::decode(&world.storage.read("heads/tenant").unwrap()).unwrap();
        assert!((5..25).contains(&head.epoch), "{head:?}");
    });
    told.unwrap();
}

#[test]
fn receipts_expire_though_no_owner_stays_for_their_window() {
    tell(
        |plan| {
            (plan.settings.idempotency_window, plan.settings.purge_within) = (ms(20_000), ms(8_000))
        },
        async |client| {
            create(client).await;
            client.fleet.replace_all().await;
            await_none_of(client, &["chores/", "/receipts/"], ms(60_000)).await;
        },
    );
}

#[test]
fn a_resent_change_gets_its_first_answer_after_its_namespace_is_deleted() {
    tell(
        |plan| plan.settings.idle_release = ms(2_000),
        async |client| {
            create(client).await;
            let patch = Operation::Write(Batch { patches: vec![1], ..Batch::default() });
            let changes = [(1_001, patch), (1_002, Operation::Delete)];
            let mut answers = Vec::new();
            for (key, change) in &changes {
                answers.push(client.perform_under(*key, NAME, change.clone()).await);
            }
            // While the deleted namespace is still owned, and after it is released.
            for wait in [ms(0), ms(10_000)] {
                for ((key, change), answer) in changes.iter().zip(&answers) {
                    sleep(wait).await;
                    assert_eq!(client.insist(*key, NAME, change).await.0, *answer);
                }
            }
        },
    );
}

#[test]
fn a_change_that_affected_no_row_is_remembered_too() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let late = Operation::Write(Batch { delete_where: Some(1), ..Batch::default() });
            let answer = client.perform_under(1_001, NAME, late.clone()).await;
            client.perform(NAME, upsert(client, 0..5, 1)).await;
            assert_eq!(client.insist(1_001, NAME, &late).await.0, answer);
            client.fleet.replace_all().await;
            assert_eq!(client.insist(1_001, NAME, &late).await.0, answer);
        },
    );
}

#[test]
fn a_node_that_is_full_of_namespaces_in_use_still_sweeps() {
    let adjust = |plan: &mut Plan| {
        (plan.nodes, plan.settings.max_open_namespaces) = (1, 2);
        (plan.settings.idempotency_window, plan.settings.purge_within) = (ms(20_000), ms(8_000));
    };
    tell(adjust, async |client| {
        client.perform(NAME, upsert(client, 0..20, 0)).await;
        client.fleet.replace_all().await;
        for name in ["busy-1", "busy-2"] {
            client.perform(name, upsert(client, [0], 0)).await;
        }
        await_none_of(
            client,
            &["chores/tenant/", "tenant/log/0000000001/000000000000"],
            ms(60_000),
        )
        .await;
    });
}

#[test]
fn a_copy_whose_output_is_collected_tries_again() {
    tell(
        |_| {},
        async |client| {
            let world = &client.fleet.world;
            client.perform("source", upsert(client, 0..20, 0)).await;
            // What a successor's sweep does to the output of the epoch before it.
            let stall = async {
                world.wait_for(ms(10_000), || !built_segments(client).is_empty()).await.unwrap();
                built_segments(client).iter().for_each(|key| world.storage.overwrite(key, None));
            };
            let copy = Operation::Copy("source".into(), Default::default());
            let ((answer, _), ()) = tokio::join!(client.insist(1_001, NAME, &copy), stall);
            assert_eq!(answer, Answer::Yes);
            client.insist(1_002, NAME, &Operation::Delete).await;
        },
    );
}

#[test]
fn a_resent_copy_is_not_refused_for_the_documents_of_its_own_first_attempt() {
    tell(
        |_| {},
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            client.perform("origin", upsert(client, 0..20, 0)).await;
            let copy = Operation::Copy("origin".into(), Default::default());
            // The second attempt waits for the source's owner while the first finishes.
            let resend = async {
                world.wait_for(ms(10_000), || !built_segments(client).is_empty()).await.unwrap();
                let [from, to] =
                    [NAME, "origin"].map(|name| Place::Process(fleet.holders(name)[0]));
                assert_ne!(from, to);
                let cut = world.cut(from, to);
                let heal = async { (sleep(ms(1_500)).await, drop(cut)) };
                tokio::join!(join_all((0..8).map(|_| client.insist(1_001, NAME, &copy))), heal).0
            };
            let (first, resent) = tokio::join!(client.insist(1_001, NAME, &copy), resend);
            assert!(resent.iter().chain([&first]).all(|(answer, _)| *answer == Answer::Yes));
            client.insist(1_002, NAME, &Operation::Delete).await;
        },
    );
}

#[test]
fn receipts_that_have_yet_to_expire_hold_up_no_other_namespaces_sweep() {
    let adjust = |plan: &mut Plan| {
        (plan.nodes, plan.settings.max_open_namespaces, plan.settings.purge_within) =
            (1, 2, ms(8_000));
    };
    tell(adjust, async |client| {
        for name in ["a", "b", "c", "d", NAME] {
            client.perform(name, upsert(client, [0], 0)).await;
        }
        client.fleet.replace_all().await;
        await_none_of(client, &["tenant/log/0000000001/000000000000"], ms(60_000)).await;
    });
}

#[test]
fn a_write_that_outlasts_the_segments_it_reads_tries_again() {
    let adjust = |plan: &mut Plan| {
        (plan.cache_bytes, plan.has_disks, plan.settings.grace) = (1, false, ms(0));
        (plan.settings.purge_within, plan.settings.backlog_limit_bytes) = (ms(100), 8 << 10);
    };
    tell(adjust, async |client| {
        create(client).await;
        client.fleet.world.storage.set_weather(Weather { slow: 0.3, ..Weather::fair(1..=5) });
        for _ in 0..60 {
            let (stamp, upserts) = (client.unique(), (0..20).collect());
            let batch = Batch { stamp, upserts, only_below: Some(1), ..Batch::default() };
            client.perform(NAME, Operation::Write(batch)).await;
        }
    });
}

#[test]
fn an_owner_that_may_be_stale_refuses_a_write_rather_than_report_damage() {
    tell(
        |_| {},
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            create(client).await;
            client.await_index(NAME).await;
            // A slow successor finds objects gone like this, once its own successor has collected them.
            let key = built_segments(client).remove(0);
            let segment = world.storage.read(&key);
            world.storage.overwrite(&key, None);
            fleet.replace_all().await;
            fleet.await_fences().await;
            world.wait_for(ms(10_000), || !fleet.holders(NAME).is_empty()).await.unwrap();
            sleep(ms(3_000)).await;
            // With its peers' word it would know that it is not stale.
            let outage =
                [Place::Bucket, Place::Processes].map(|it| world.sever(Place::Processes, it));
            sleep(ms(1_200)).await;
            let attempt =
                client.try_once(fleet.holders(NAME)[0], NAME, remove(0), CALM_PATIENCE).await;
            assert_eq!(attempt, Attempt::Refused(503));
            world.storage.overwrite(&key, segment);
            drop(outage);
        },
    );
}

#[test]
fn with_sponsors_a_namespace_is_taken_over_within_ten_seconds_of_replacing_every_process() {
    tell(
        |plan| plan.sponsors = 3,
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            create(client).await;
            client.await_index(NAME).await;
            fleet.replace_all().await;
            let took =
                world.wait_for(ms(60_000), || !fleet.holders(NAME).is_empty()).await.unwrap();
            assert!(took <= ms(10_000), "it took {took:?}");
        },
    );
}

#[test]
fn a_namespace_is_not_released_as_idle_while_a_copy_into_it_runs() {
    tell(
        |plan| plan.settings.idle_release = ms(100),
        async |client| {
            let world = &client.fleet.world;
            client.perform("source", upsert(client, 0..20, 0)).await;
            client.await_index("source").await;
            // The job takes several of the controller's ticks, as a large one does.
            world.storage.set_weather(Weather::fair(600..=700));
            let copy = Operation::Copy("source".into(), Default::default());
            assert_eq!(client.insist(1_001, NAME, &copy).await.0, Answer::Yes);
            client.insist(1_002, NAME, &Operation::Delete).await;
        },
    );
}

#[test]
fn a_namespace_is_not_released_as_idle_while_a_search_of_it_runs() {
    let adjust = |plan: &mut Plan| {
        (plan.nodes, plan.cache_bytes, plan.has_disks) = (1, 1, false);
        plan.settings.idle_release = ms(100);
    };
    tell(adjust, async |client| {
        let storage = &client.fleet.world.storage;
        let epoch = || HeadSummary::decode(&storage.read("heads/tenant").unwrap()).unwrap().epoch;
        create(client).await;
        client.await_index(NAME).await;
        client.perform(NAME, READ).await;
        let first_epoch = epoch();
        // Nothing is cached, so a request now outlasts a few ticks of housekeeping.
        storage.set_weather(Weather::fair(600..=700));
        for _ in 0..2 {
            succeed(client, 0, Operation::Read(Query::Halves(5))).await;
        }
        assert_eq!(epoch(), first_epoch, "it was claimed again");
    });
}

/// A tiny indexer makes many segments, and a slow bucket makes copying them outlast the first attempt.
#[test]
fn a_copy_that_takes_longer_than_its_client_waits_is_finished_by_resends() {
    tell(
        |plan| (plan.indexer_memory_bytes, plan.settings.idle_release) = (12 << 10, ms(900_000)),
        async |client| {
            for first in (0..120).step_by(20) {
                client.perform("source", upsert(client, first..first + 20, 0)).await;
                client.await_index("source").await;
            }
            sleep(ms(120_000)).await;
            client.fleet.world.storage.set_weather(Weather::fair(600..=700));
            let copy = Operation::Copy("source".into(), Default::default());
            let (answer, had_to_resend) = client.insist(1_001, NAME, &copy).await;
            assert!(answer == Answer::Yes && had_to_resend);
            client.insist(1_002, NAME, &Operation::Delete).await;
        },
    );
}

/// With no indexer to go by, the owner plans one job for all the segments that a tiny one has made.
#[test]
fn a_merge_that_was_planned_before_a_small_indexer_joined_is_not_sent_to_it_whole() {
    let (node, indexer) = (0, 1);
    tell(
        |plan| (plan.nodes, plan.indexer_memory_bytes) = (1, 12 << 10),
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            for first in (0..120).step_by(20) {
                client.perform(NAME, upsert(client, first..first + 20, 0)).await;
                client.await_index(NAME).await;
            }
            sleep(ms(60_000)).await;
            let largest_segment = || {
                let keys = built_segments(client).into_iter();
                keys.map(|key| world.storage.read(&key).unwrap().len()).max().unwrap()
            };
            let usual_bytes = largest_segment();
            fleet.stop(node).await;
            fleet.stop(indexer).await;

            let held = world.hold_markers(node);
            fleet.start(node);
            client.perform(NAME, READ).await;
            sleep(ms(2_000)).await;
            fleet.start(indexer);
            fleet.settle().await;
            drop(held);
            let too_large = world.wait_for(ms(20_000), || largest_segment() > 2 * usual_bytes);
            assert_eq!(too_large.await, None, "one job merged more than the indexer can hold");
        },
    );
}

#[test]
fn idle_pinned_namespaces_stay_open_but_do_not_push_a_busy_one_out() {
    let adjust = |plan: &mut Plan| {
        (plan.nodes, plan.settings.max_open_namespaces) = (1, 2);
        plan.settings.idle_release = ms(2_000);
    };
    tell(adjust, async |client| {
        let fleet = &client.fleet;
        for name in ["a", "b"] {
            client.perform(name, upsert(client, [0], 0)).await;
            let path = format!("/v1/namespaces/{name}/metadata");
            client.manage("PATCH", path, json!({"pinning": true})).await;
        }
        sleep(ms(20_000)).await;
        assert_eq!([fleet.holders("a"), fleet.holders("b")], [[0], [0]]);
        client.perform(NAME, upsert(client, [0], 0)).await;
        for _ in 0..50 {
            client.perform(NAME, READ).await;
            sleep(ms(200)).await;
        }
        let head = fleet.world.storage.read("heads/tenant").unwrap();
        assert_eq!(HeadSummary::decode(&head).unwrap().epoch, 1, "it was claimed again");
    });
}

#[test]
fn nodes_that_all_stop_at_once_do_not_wait_for_requests_that_nobody_can_take() {
    tell(
        |_| {},
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            create(client).await;
            let began = world.now();
            let stop = async |address| {
                fleet.stop(address).await;
                world.now() - began
            };
            let write = async |index: u64| {
                sleep(ms(100 * index)).await;
                let write = upsert(client, [index], 0);
                client.try_once(index as usize % 3, NAME, write, CALM_PATIENCE).await
            };
            let (times, _) =
                tokio::join!(join_all(fleet.addresses().map(stop)), join_all((0..30).map(write)));
            // Held requests must not keep them for all of the 15 s that a node gives those.
            assert!(times.iter().all(|time| *time < ms(10_000)), "{times:?}");
        },
    );
}

/// A claimant's seal can land so late that its slot has been filled, folded and collected under a later
/// owner. What then seems to lie beyond the seal is an acknowledged write, which that owner needs.
#[test]
fn an_owner_that_has_been_replaced_deletes_nothing_beyond_its_seals() {
    use freshet_cluster::{Incarnation, RosterVersion};
    use freshet_storage::head::Head;
    use freshet_storage::paths::{self, Part};

    for is_replaced in [false, true] {
        let told = world::run(0, async |world| {
            let mut plan = Plan::default();
            plan.indexers = 0;
            (plan.settings.grace, plan.settings.purge_within) = (ms(200), ms(8_000));
            let client = Client::new(Fleet::launch(&world, plan));
            let (first, _) = create(&client).await;
            client.fleet.kill(first);
            client.perform(NAME, Operation::Read(Query::Size)).await;

            let name = NAME.to_owned().try_into().unwrap();
            let head = Head::decode(&world.storage.read(&paths::head(&name)).unwrap()).unwrap();
            let beyond_seal = Part::Log(head.position.advance(5)).key(&name);
            world.storage.overwrite(&beyond_seal, Some("an entry".into()));
            if is_replaced {
                let successor = Incarnation { admitted: RosterVersion(1_000), token: 1 };
                let claimed = head.revised(1).claimed_by(successor);
                world.storage.overwrite(&paths::head(&name), Some(claimed.encode()));
            }
            sleep(ms(60_000)).await;
            assert_eq!(world.storage.read(&beyond_seal).is_some(), is_replaced);
        });
        told.unwrap();
    }
}

/// A tiny indexer runs one merge at a time, so many namespaces wait for it for seconds.
#[test]
fn a_merge_that_has_waited_holds_up_the_next_for_only_two_round_trips() {
    let adjust = |plan: &mut Plan| {
        (plan.indexer_memory_bytes, plan.settings.purge_within) = (12 << 10, ms(40_000));
    };
    tell(adjust, async |client| {
        let storage = &client.fleet.world.storage;
        storage.set_weather(Weather::fair(200..=200));
        let names = Vec::from_iter((0..16).map(|number| format!("tenant-{number}")));
        for first in (0..80).step_by(20) {
            let write = |name| client.perform(name, upsert(client, first..first + 20, 0));
            join_all(names.iter().map(|name| write(name))).await;
            sleep(ms(8_000)).await;
        }
        storage.take_requests();
        sleep(ms(12_000)).await;
        let requests = storage.take_requests().into_iter();
        let uploads = requests.filter(|it| it.verb == Verb::Put && it.key.contains("/segments/"));
        let count = BTreeSet::from_iter(uploads.map(|it| it.key)).len();
        // There is time for 30 merges of two round trips, or 20 of three.
        assert!(count >= 27, "only {count} segments were built");
    });
}

#[test]
fn small_changes_of_a_wide_schema_fill_the_backlog_before_and_after_a_takeover() {
    let adjust =
        |plan: &mut Plan| (plan.indexers, plan.settings.backlog_limit_bytes) = (0, 1 << 20);
    tell(adjust, async |client| {
        let name = |number: usize| format!("{number:0128}");
        let change = |node, schema: Value| {
            client.status_of(node, "POST", "/v2/namespaces/wide".into(), json!({"schema": schema}))
        };
        let toggle =
            |node, turn: usize| change(node, json!({name(0): {"filterable": turn % 2 == 1}}));
        client.insist(client.unique(), "wide", &upsert(client, [0], 0)).await;
        let owner = client.fleet.holders("wide")[0];
        let other = (owner + 1) % 3;
        let wide = Value::from_iter((0..500).map(|it| (name(it), json!("string"))));
        assert_eq!(change(other, wide).await, 200);

        // The names alone take 64 KB in each entry.
        let mut turn = 0;
        while toggle(other, turn).await == 200 {
            turn += 1;
            assert!(turn < 16, "the log holds more schemas than fit the backlog");
        }
        assert!(turn > 0);
        client.fleet.kill(owner);
        client.fleet.settle().await;
        assert_eq!(toggle(other, turn).await, 429);
    });
}

/// Its successor has collected the log by the time that it reads it.
#[test]
fn a_node_that_is_deposed_while_it_opens_a_namespace_reports_no_damage() {
    let counters = freshet_simulation::Counters::default();
    let _recording = metrics::set_default_local_recorder(&counters);
    tell(
        |plan| {
            (plan.indexers, plan.weather) = (0, Weather::fair(1..=5));
            // The claimant is paused together with any sponsor, so no true evidence could fence it.
            plan.presumes_death = true;
            plan.settings.retention = Some(Duration::ZERO);
        },
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            let (owner, other) = create(client).await;
            let claimants = [other, 3 - owner - other];
            let held = claimants.map(|node| world.hold_log_reads(node));
            fleet.kill(owner);
            let head = world.storage.read("heads/tenant");
            let succession = async {
                let is_claimed = || world.storage.read("heads/tenant") != head;
                world.wait_for(ms(10_000), is_claimed).await.unwrap();
                let _paused = claimants.map(|node| fleet.computer(node).unwrap().pause());
                claimants.into_iter().for_each(|node| world.evict(node));
                fleet.start(owner);
                world.wait_for(ms(10_000), || fleet.node(owner).is_some()).await.unwrap();
                succeed(client, owner, Operation::Delete).await;
                let entry = "namespaces/tenant/log/0000000001/000000000000";
                let is_collected = || world.storage.read(entry).is_none();
                world.wait_for(ms(10_000), is_collected).await.unwrap();
                drop(held);
            };
            tokio::join!(client.try_once(other, NAME, READ, CALM_PATIENCE), succession);
            sleep(ms(10_000)).await;
        },
    );
    let is_reported = counters.tally().contains_key("freshet_damaged_namespaces_total");
    assert!(!is_reported);
}

#[test]
fn a_query_across_namespaces_whose_coordinator_dies_keeps_no_deleted_row_past_the_deadline() {
    let adjust = |plan: &mut Plan| {
        (plan.settings.purge_within, plan.settings.grace) = (ms(2_000), ms(0));
        (plan.clock_rates, plan.has_disks) = (vec![0.9], true);
    };
    for lifetime in [1, 2, 4] {
        tell(adjust, async |client| {
            let (fleet, (owner, other)) = (&client.fleet, create(client).await);
            client.perform("second", upsert(client, 0..3, 0)).await;
            client.await_index(NAME).await;
            for _ in 0..60 {
                succeed(client, owner, READ).await;
                sleep(ms(500)).await;
            }
            let query = json!({"namespaces": [NAME, "second"], "rank_by": ["id", "asc"], "top_k": 5, "include_attributes": true});
            let ask = keys::send(client, other, http::Request::post("/v2/query"), query);
            let mut ask = Box::pin(ask);
            let _ = tokio::time::timeout(ms(lifetime), &mut ask).await;
            fleet.kill(other);
            succeed(client, owner, remove(1)).await;
            sleep(freshet_simulation::purge_deadline(&fleet.plan.settings)).await;
            assert_eq!(freshet_simulation::dead_cache_files(fleet, owner), []);
        });
    }
}
