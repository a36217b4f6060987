//! Copies whose source is deleted while they run, is damaged, or is their own destination.

use super::copies::{KEY, STALL, Stalled, adjust, choose_destination, copy, segments, with_mark};
use super::*;

#[test]
fn a_resend_without_a_key_finishes_the_copy_of_a_source_that_was_deleted() {
    tell(adjust, async |client| {
        let (copy, stall) = Stalled::begin(client, None).await;
        client.perform(NAME, Operation::Delete).await;
        sleep(STALL).await;
        drop(stall);
        // Another key shows another request, which came too late. It must not cost the first its copy.
        let late = copy.attempt(Some(KEY), CALM_PATIENCE).await;
        assert_eq!(late, Attempt::Answered(Answer::Absent));
        assert_eq!(copy.finish(None).await, copy.rows);
        copy.leave_nothing().await;
    });
}

#[test]
fn a_copy_whose_fold_fails_keeps_its_snapshot_of_a_source_that_was_deleted() {
    for (key, is_created_again) in [(None, false), (Some(KEY), false), (Some(KEY), true)] {
        tell(adjust, async |client| {
            create(client).await;
            client.await_index(NAME).await;
            client.perform(NAME, upsert(client, 15..25, 1)).await;
            let rows = client.perform(NAME, READ).await;
            let (name, node) = choose_destination(client);
            let attempt =
                async |patience| client.attempt(node, &name, &copy(), key, patience).await;
            let stall = client.fleet.world.hold_uploads(INDEXER);
            assert_eq!(attempt(ms(2_000)).await, Attempt::Unknown);
            client.perform(NAME, Operation::Delete).await;
            client.fleet.kill(INDEXER);
            drop(stall);
            client.fleet.start(INDEXER);
            if is_created_again {
                client.perform(NAME, upsert(client, [99], 0)).await;
            }
            // Longer than a hold that nobody renews.
            sleep(ms(25_000)).await;
            assert_eq!(attempt(CALM_PATIENCE).await, Attempt::Answered(Answer::Yes));
            assert_eq!(client.insist(0, &name, &READ).await.0, rows);
        });
    }
}

#[test]
fn a_namespace_that_is_copied_onto_itself_gets_no_deleted_row_back() {
    tell(
        |_| {},
        async |client| {
            for delay_ms in (0..200).step_by(10) {
                client.perform(NAME, upsert(client, [1], 0)).await;
                let owner = client.fleet.holders(NAME)[0];
                let path = format!("/v2/namespaces/{NAME}");
                let body = serde_json::json!({"copy_from_namespace": NAME});
                let deletion = async {
                    sleep(ms(delay_ms)).await;
                    client.perform(NAME, remove(1)).await
                };
                let (status, _) =
                    tokio::join!(client.status_of(owner, "POST", path, body), deletion);
                assert_eq!((client.perform(NAME, READ).await, status), (Answer::Rows(vec![]), 400));
            }
        },
    );
}

#[test]
fn a_damaged_source_gets_no_copy_until_it_is_repaired() {
    tell(
        |_| {},
        async |client| {
            let storage = &client.fleet.world.storage;
            client.perform(NAME, upsert(client, (0..20).chain([BALLAST_ID]), 0)).await;
            client.await_index(NAME).await;
            let rows = client.perform(NAME, READ).await;
            let [key] = &segments(client, NAME)[..] else { panic!("not one segment") };
            let exact = storage.read(key).unwrap();
            let flipped = |place: usize| {
                let mut bytes = exact.to_vec();
                bytes[place] ^= 1;
                Some(bytes.into())
            };
            let (middle, last) = (exact.len() / 2, exact.len() - 1);
            let damages = [flipped(middle), flipped(0), flipped(last), Some(exact.slice(..middle))];
            for damaged in damages.into_iter().chain([None]) {
                storage.overwrite(key, damaged);
                let body = serde_json::json!({"copy_from_namespace": NAME});
                let status = client.status_of(0, "POST", "/v2/namespaces/copy".into(), body).await;
                assert_eq!(status, 500);
            }
            storage.overwrite(key, Some(exact));
            assert_eq!(client.insist(KEY, "copy", &copy()).await.0, Answer::Yes);
            assert_eq!(client.insist(0, "copy", &READ).await.0, rows);
        },
    );
}

#[test]
fn a_source_with_a_damaged_tail_gets_no_copy_until_it_is_repaired() {
    tell(
        |_| {},
        async |client| {
            let (world, storage) = (&client.fleet.world, &client.fleet.world.storage);
            create(client).await;
            client.await_index(NAME).await;
            let stall = world.hold_log_reads(INDEXER);
            client.perform(NAME, upsert(client, 15..25, 1)).await;
            let rows = client.perform(NAME, READ).await;
            let stored = storage.objects.contents().into_keys();
            let key = stored.filter(|key| key.contains(FIRST_KEY)).max().unwrap();
            let exact = storage.read(&key).unwrap();
            storage.overwrite(&key, Some(exact.slice(..exact.len() - 1)));
            drop(stall);
            let body = serde_json::json!({"copy_from_namespace": NAME});
            assert_eq!(client.status_of(0, "POST", "/v2/namespaces/copy".into(), body).await, 500);
            storage.overwrite(&key, Some(exact));
            assert_eq!(client.insist(KEY, "copy", &copy()).await.0, Answer::Yes);
            assert_eq!(client.insist(0, "copy", &READ).await.0, rows);
        },
    );
}

#[test]
fn a_copy_of_a_source_that_cannot_be_opened_gets_a_500() {
    for lost in ["heads/", FIRST_KEY] {
        tell(
            |_| {},
            async |client| {
                let (world, storage) = (&client.fleet.world, &client.fleet.world.storage);
                let _stall = world.hold_log_reads(INDEXER);
                create(client).await;
                let stored = storage.objects.contents().into_keys();
                let key = stored.filter(|key| key.contains(lost)).max().unwrap();
                client.fleet.kill(client.fleet.holders(NAME)[0]);
                let exact = storage.read(&key);
                storage.overwrite(&key, None);
                client.fleet.settle().await;
                // Some of these have the source's owner, and some another.
                for number in 0..6 {
                    let path = format!("/v2/namespaces/copy-{number}");
                    let body = serde_json::json!({"copy_from_namespace": NAME});
                    assert_eq!(client.status_of(0, "POST", path, body).await, 500, "{lost}");
                }
                storage.overwrite(&key, exact);
                client.fleet.holders(NAME).into_iter().for_each(|node| client.fleet.kill(node));
                client.fleet.settle().await;
            },
        );
    }
}

#[test]
fn a_copy_of_a_source_that_was_deleted_outlives_the_destinations_node() {
    for (key, is_killed) in [(Some(KEY), true), (Some(KEY), false), (None, true)] {
        tell(adjust, async |client| {
            create(client).await;
            client.await_index(NAME).await;
            client.perform(NAME, remove(3)).await;
            let rows = client.perform(NAME, READ).await;
            let (name, node) = choose_destination(client);
            let send = async |node, count, patience| match key {
                Some(_) => client.attempt(node, &name, &copy(), key, patience).await,
                None => client.send_numbered(node, &name, &copy(), count, patience).await,
            };
            let stall = client.fleet.world.hold_uploads(node);
            assert_eq!(send(node, 0, ms(2_000)).await, Attempt::Unknown);
            client.perform(NAME, Operation::Delete).await;
            sleep(ms(20_000)).await;
            if is_killed {
                client.fleet.kill(node);
            } else {
                client.fleet.stop(node).await;
            }
            drop(stall);
            sleep(ms(3_000)).await;
            let door = (node + 1) % 3;
            assert_eq!(send(door, 1, CALM_PATIENCE).await, Attempt::Answered(Answer::Yes));
            assert_eq!(client.insist(0, &name, &READ).await.0, rows);

            // Once that copy is finished, nothing can bring the source's rows back again.
            client.insist(KEY + 1, &name, &Operation::Delete).await;
            client.send_numbered(door, &name, &copy(), 2, CALM_PATIENCE).await;
            assert_eq!(client.insist(0, &name, &READ).await.0, Answer::Absent);
        });
    }
}

#[test]
fn a_copy_of_a_source_that_was_deleted_outlives_the_nodes_of_both() {
    tell(adjust, async |client| {
        let (stalled, stall) = Stalled::begin(client, Some(KEY)).await;
        let source_node = client.fleet.holders(NAME)[0];
        client.perform(NAME, Operation::Delete).await;
        client.fleet.kill(stalled.node);
        client.fleet.kill(source_node);
        drop(stall);
        let (answer, _) = client.insist(KEY, &stalled.name, &copy()).await;
        assert_eq!(answer, Answer::Yes);
        assert_eq!(client.insist(0, &stalled.name, &READ).await.0, stalled.rows);
    });
}

#[test]
fn one_bad_read_does_not_cost_the_copy_of_a_source_that_was_deleted() {
    tell(adjust, async |client| {
        let storage = &client.fleet.world.storage;
        let (copy, stall) = Stalled::begin(client, Some(KEY)).await;
        client.perform(NAME, Operation::Delete).await;
        let mut sent = storage.take_requests().into_iter();
        let prefix = format!("namespaces/{}/segments/", copy.name);
        let copied = sent.find(|it| it.from == copy.node && it.key.starts_with(&prefix)).unwrap();
        storage.lie_once(&copied.key, None);
        drop(stall);
        assert_eq!(copy.finish(Some(KEY)).await, copy.rows);
    });
}

/// The copy is recorded in the bucket, so it does not matter who has the deletion, or who is left.
#[test]
fn a_copy_of_a_source_that_was_deleted_outlives_every_process_and_a_long_outage() {
    for (key, is_deleted_first) in [(Some(KEY), true), (Some(KEY), false), (None, true)] {
        tell(adjust, async |client| {
            let fleet = &client.fleet;
            let (stalled, stall) = Stalled::begin(client, key).await;
            if is_deleted_first {
                client.perform(NAME, Operation::Delete).await;
                sleep(STALL).await;
            }
            fleet.addresses().for_each(|address| fleet.kill(address));
            drop(stall);
            sleep(ms(600_000)).await;
            fleet.addresses().for_each(|address| fleet.start(address));
            fleet.settle().await;
            if !is_deleted_first {
                client.perform(NAME, Operation::Delete).await;
            }
            // Longer than a hold, and than a sweep and its grace period.
            sleep(ms(17_000)).await;
            assert_eq!(client.perform(NAME, READ).await, Answer::Absent);
            assert_eq!(stalled.attempt(key, CALM_PATIENCE).await, Attempt::Answered(Answer::Yes));
            assert_eq!(stalled.read().await, stalled.rows);
            stalled.leave_nothing().await;
        });
    }
}

#[test]
fn a_copy_of_a_source_that_was_deleted_outlives_a_swap_that_fails() {
    tell(adjust, async |client| {
        let (stalled, stall) = Stalled::begin(client, Some(KEY)).await;
        client.perform(NAME, Operation::Delete).await;
        drop(stall);
        sleep(ms(5_000)).await;
        // All is staged, and the node is evicted while it tries to swap that in.
        let cut = client.fleet.world.cut(Place::Process(stalled.node), Place::Bucket);
        let attempt = stalled.attempt(Some(KEY), ms(12_000)).await;
        assert!(!matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
        drop(cut);
        assert_eq!(client.insist(KEY, &stalled.name, &copy()).await.0, Answer::Yes);
        assert_eq!(stalled.read().await, stalled.rows);
        stalled.leave_nothing().await;
    });
}

#[test]
fn a_key_finishes_its_own_copy_though_the_source_was_created_again_and_a_node_has_died() {
    tell(adjust, async |client| {
        let (stalled, stall) = Stalled::begin(client, Some(KEY)).await;
        client.perform(NAME, Operation::Delete).await;
        client.perform(NAME, upsert(client, [99], 0)).await;
        client.fleet.kill(stalled.node);
        drop(stall);
        assert_eq!(client.insist(KEY, &stalled.name, &copy()).await.0, Answer::Yes);
        assert_eq!(stalled.read().await, stalled.rows);
        stalled.leave_nothing().await;
    });
}

#[test]
fn a_deleted_source_is_purged_in_time_if_nobody_comes_back_for_its_copy() {
    tell(adjust, async |client| {
        let fleet = &client.fleet;
        let (stalled, stall) = Stalled::begin(client, Some(KEY)).await;
        client.perform(NAME, Operation::Delete).await;
        fleet.addresses().for_each(|address| fleet.kill(address));
        drop(stall);
        fleet.addresses().for_each(|address| fleet.start(address));
        sleep(freshet_simulation::purge_deadline(&fleet.plan.settings)).await;
        assert_eq!(with_mark(client, "", b""), [""; 0]);
        assert_eq!(client.insist(KEY, &stalled.name, &copy()).await.0, Answer::Absent);
    });
}

#[test]
fn copies_that_are_refused_keep_no_deleted_source_from_being_purged() {
    tell(adjust, async |client| {
        create(client).await;
        let call = async |method: &str, path: &str, body| {
            super::keys::send(client, 0, http::Request::builder().method(method).uri(path), body)
                .await
        };
        let (path, metadata) = ("/v2/namespaces/held", "/v1/namespaces/held/metadata");
        assert_eq!(call("POST", path, serde_json::json!({"upsert_rows": [{"id": 1}]})).await, 200);
        assert_eq!(call("POST", path, serde_json::json!({"deletes": [1]})).await, 200);
        assert_eq!(call("PATCH", metadata, serde_json::json!({"read_only": true})).await, 200);
        let copy = || call("POST", path, serde_json::json!({"copy_from_namespace": NAME}));
        assert_eq!(copy().await, 400);
        client.perform(NAME, Operation::Delete).await;
        let world = &client.fleet.world;
        let deadline =
            world.now() + freshet_simulation::purge_deadline(&client.fleet.plan.settings);
        while world.now() < deadline {
            assert!(matches!(copy().await, 400 | 404));
            sleep(ms(10_000)).await;
        }
        assert_eq!(with_mark(client, "", b""), [""; 0]);
    });
}

/// Each attempt comes after the destination has discarded the last, and before the source has forgotten it.
#[test]
fn copies_that_are_abandoned_again_and_again_keep_no_deleted_source_from_being_purged() {
    tell(
        |plan| plan.settings.purge_within = ms(900_000),
        async |client| {
            let (stalled, stall) = Stalled::begin(client, Some(KEY)).await;
            client.perform(NAME, Operation::Delete).await;
            drop(stall);
            let world = &client.fleet.world;
            let deadline =
                world.now() + freshet_simulation::purge_deadline(&client.fleet.plan.settings);
            while world.now() < deadline {
                sleep(ms(50_000)).await;
                stalled.attempt(Some(KEY), ms(300)).await;
            }
            assert_eq!(stalled.read().await, Answer::Absent, "no attempt was waited for");
            let kept = with_mark(client, "namespaces/tenant/", b"");
            assert!(kept.is_empty(), "{kept:?}");
            // Its key was refused over five minutes ago.
            let late = client.attempt(0, &stalled.name, &copy(), Some(KEY), CALM_PATIENCE).await;
            assert_eq!(
                (late, stalled.read().await),
                (Attempt::Answered(Answer::Absent), Answer::Absent)
            );
            assert_eq!(client.insist(KEY + 1, &stalled.name, &copy()).await.0, Answer::Absent);
        },
    );
}

/// Each attempt comes before the destination would discard what it has staged, and is too brief to swap that in.
#[test]
fn abandoned_copies_keep_no_deleted_sources_rows_among_the_destinations_objects() {
    tell(
        |plan| {
            plan.settings.purge_within = ms(300_000);
            // An attempt is too brief only if it must wait for the roster.
            plan.sponsors = 0;
        },
        async |client| {
            let (stalled, stall) = Stalled::begin(client, Some(KEY)).await;
            client.perform(NAME, Operation::Delete).await;
            drop(stall);
            let world = &client.fleet.world;
            let deadline =
                world.now() + freshet_simulation::purge_deadline(&client.fleet.plan.settings);
            while world.now() < deadline {
                sleep(ms(20_000)).await;
                stalled.attempt(Some(KEY), ms(50)).await;
            }
            assert_eq!(stalled.read().await, Answer::Absent, "no attempt was waited for");
            assert_eq!(with_mark(client, "", b""), [""; 0]);
        },
    );
}

/// The same where an attempt waits for sponsors, and not for the roster.
#[test]
fn abandoned_copies_keep_no_deleted_sources_rows_on_a_node_that_has_sponsors() {
    tell(
        |plan| {
            plan.settings.purge_within = ms(300_000);
            plan.sponsors = 3;
        },
        async |client| {
            let (stalled, stall) = Stalled::begin(client, Some(KEY)).await;
            client.perform(NAME, Operation::Delete).await;
            drop(stall);
            let world = &client.fleet.world;
            let deadline =
                world.now() + freshet_simulation::purge_deadline(&client.fleet.plan.settings);
            while world.now() < deadline {
                sleep(ms(20_000)).await;
                let _delay = world.sever(Place::Process(stalled.node), Place::Processes);
                stalled.attempt(Some(KEY), ms(50)).await;
            }
            assert!(client.fleet.cluster(stalled.node).unwrap().has_sponsors());
            assert_eq!(stalled.read().await, Answer::Absent, "no attempt was waited for");
            assert_eq!(with_mark(client, "", b""), [""; 0]);
        },
    );
}

/// They are more than the source's head can record at once.
#[test]
fn a_burst_of_branches_of_one_source_all_succeed_and_share_the_looks_at_their_heads() {
    const BRANCHES: usize = 1_200;
    let told = world::run(0, async |world| {
        let client = &Client::new(Fleet::launch(&world, Plan::default()));
        client.fleet.settle().await;
        create(client).await;
        client.await_index(NAME).await;
        world.storage.take_requests();
        let branch = |number: usize| {
            let request = http::Request::post(format!("/v2/namespaces/branch-{number}"));
            let body = serde_json::json!({"branch_from_namespace": NAME});
            super::keys::send(client, number % 3, request, body)
        };
        let statuses = join_all((0..BRANCHES).map(branch)).await;
        assert_eq!(statuses.iter().filter(|status| **status != 200).count(), 0);
        let sent = world.storage.take_requests();
        let reads = sent.iter().filter(|it| it.verb == Verb::Get && it.key.starts_with("heads/"));
        let reads = reads.count();
        assert!(reads < 20 * BRANCHES, "{reads} reads of heads");
    });
    told.unwrap();
}

/// The spare ends after two minutes, and only the copy's holds then keep the objects.
#[test]
fn a_copy_that_is_still_running_outlasts_its_deleted_sources_spare() {
    for is_source_moved in [false, true] {
        tell(adjust, async |client| {
            let (stalled, stall) = Stalled::begin(client, Some(KEY)).await;
            let source_node = client.fleet.holders(NAME)[0];
            client.perform(NAME, Operation::Delete).await;
            for round in 0..6 {
                stalled.attempt(Some(KEY), ms(10_000)).await;
                sleep(ms(20_000)).await;
                if is_source_moved && round == 4 {
                    client.fleet.kill(source_node);
                }
            }
            drop(stall);
            assert_eq!(stalled.finish(Some(KEY)).await, stalled.rows);
        });
    }
}

#[test]
fn a_copy_that_its_destination_has_refused_leaves_no_deleted_source_for_the_next() {
    for is_refused_at_swap in [false, true] {
        tell(adjust, async |client| {
            create(client).await;
            client.await_index(NAME).await;
            let (name, node) = choose_destination(client);
            let stall = client.fleet.world.hold_segments(node);
            let attempt =
                async |patience| client.attempt(node, &name, &copy(), None, patience).await;
            let call = async {
                if !is_refused_at_swap {
                    assert_eq!(attempt(ms(3_000)).await, Attempt::Unknown);
                }
                attempt(CALM_PATIENCE).await
            };
            let stray = async {
                sleep(ms(4_000)).await;
                client.insist(KEY + 1, &name, &upsert(client, [1], 0)).await;
                drop(stall);
            };
            assert_eq!(tokio::join!(call, stray).0, Attempt::Answered(Answer::Occupied));
            client.insist(KEY + 2, &name, &Operation::Delete).await;
            client.perform(NAME, Operation::Delete).await;
            let hold = serde_json::json!({"branch_from_namespace": NAME, "read_only": true});
            assert_eq!(
                client.status_of(node, "POST", format!("/v2/namespaces/{name}"), hold).await,
                404
            );
        });
    }
}

#[test]
fn a_refused_resend_leaves_no_staged_snapshot_for_the_next_copy() {
    tell(adjust, async |client| {
        let (copy, stall) = Stalled::begin(client, None).await;
        drop(stall);
        sleep(ms(3_000)).await;
        client.insist(KEY + 1, &copy.name, &upsert(client, [1], 0)).await;
        assert_eq!(copy.attempt(None, CALM_PATIENCE).await, Attempt::Answered(Answer::Occupied));
        client.insist(KEY + 2, &copy.name, &remove(1)).await;
        client.perform(NAME, Operation::Delete).await;
        let next = serde_json::json!({"copy_from_namespace": {"source_namespace": NAME}});
        assert_eq!(
            client
                .status_of(copy.node, "POST", format!("/v2/namespaces/{}", copy.name), next)
                .await,
            404
        );
    });
}

#[test]
fn the_refusal_of_another_request_costs_an_interrupted_copy_nothing() {
    tell(adjust, async |client| {
        let (copy, stall) = Stalled::begin(client, None).await;
        drop(stall);
        client.insist(KEY + 1, &copy.name, &upsert(client, [1], 0)).await;
        let branch = serde_json::json!({"branch_from_namespace": NAME});
        assert_eq!(
            client
                .status_of(copy.node, "POST", format!("/v2/namespaces/{}", copy.name), branch)
                .await,
            400
        );
        client.insist(KEY + 2, &copy.name, &remove(1)).await;
        client.perform(NAME, Operation::Delete).await;
        client.fleet.kill(copy.node);
        client.fleet.start(copy.node);
        sleep(ms(8_000)).await;
        assert_eq!(copy.attempt(None, CALM_PATIENCE).await, Attempt::Answered(Answer::Yes));
        assert_eq!(copy.read().await, copy.rows);
    });
}

#[test]
fn a_copy_that_ends_with_a_424_leaves_no_deleted_source_for_the_next() {
    tell(adjust, async |client| {
        let (name, node) = choose_destination(client);
        let post = async |name: &str, body| {
            client.status_of(node, "POST", format!("/v2/namespaces/{name}"), body).await
        };
        let key = serde_json::json!({"mode": "customer-managed", "key_name": "k"});
        assert_eq!(
            post(NAME, serde_json::json!({"upsert_rows": [{"id": 1}], "encryption": key})).await,
            200
        );
        let stall = client.fleet.world.hold_uploads(INDEXER);
        assert_eq!(client.attempt(node, &name, &copy(), None, ms(2_000)).await, Attempt::Unknown);
        client.fleet.world.storage.set_revoked("k", true);
        drop(stall);
        sleep(ms(12_000)).await;
        assert_eq!(post(&name, serde_json::json!({"copy_from_namespace": NAME})).await, 424);
        client.fleet.world.storage.set_revoked("k", false);
        sleep(ms(12_000)).await;
        assert_eq!(
            client
                .status_of(node, "DELETE", format!("/v2/namespaces/{NAME}"), serde_json::json!({}))
                .await,
            200
        );
        assert_eq!(post(&name, serde_json::json!({"branch_from_namespace": NAME})).await, 404);
    });
}

#[test]
fn two_different_copies_that_are_both_refused_leave_no_deleted_source_for_the_next() {
    tell(adjust, async |client| {
        let (copy, stall) = Stalled::begin(client, None).await;
        let post = |body| {
            client.status_of(copy.node, "POST", format!("/v2/namespaces/{}", copy.name), body)
        };
        drop(stall);
        client.insist(KEY + 1, &copy.name, &upsert(client, [1], 0)).await;
        assert_eq!(post(serde_json::json!({"branch_from_namespace": NAME})).await, 400);
        assert_eq!(copy.attempt(None, CALM_PATIENCE).await, Attempt::Answered(Answer::Occupied));
        client.insist(KEY + 2, &copy.name, &remove(1)).await;
        client.perform(NAME, Operation::Delete).await;
        // It asks for what the first did, in other bytes.
        let next = serde_json::json!({"copy_from_namespace": {"source_namespace": NAME}});
        assert_eq!(post(next).await, 404);
    });
}

#[test]
#[should_panic(expected = "known bug hold_of_damaged_source")]
fn a_legal_hold_of_a_damaged_source_is_refused_as_a_copy_is() {
    tell(
        |_| {},
        async |client| {
            let storage = &client.fleet.world.storage;
            client.perform(NAME, upsert(client, (0..20).chain([BALLAST_ID]), 0)).await;
            client.await_index(NAME).await;
            let [key] = &segments(client, NAME)[..] else { panic!("not one segment") };
            let exact = storage.read(key).unwrap();
            let mut damaged = exact.to_vec();
            damaged[exact.len() / 2] ^= 1;
            storage.overwrite(key, Some(damaged.into()));
            let body = serde_json::json!({"branch_from_namespace": NAME, "read_only": true});
            let status = client.status_of(0, "POST", "/v2/namespaces/hold".into(), body).await;
            assert_eq!(status, 500, "known bug hold_of_damaged_source: {status}");
            storage.overwrite(key, Some(exact));
        },
    );
}
