//! A purge is done only once nothing remains, and nothing can still land.

use serde_json::{Value, json};

use super::copies::with_mark;
use super::undo::{HOUR, MINUTE, path};
use super::*;

pub(super) async fn purge_status(client: &Client, name: &str) -> Value {
    client.manage("GET", path(name, "purge"), Value::Null).await
}

/// The first status which says that the purge is done.
pub(super) async fn await_purge(client: &Client, name: &str) -> Value {
    loop {
        let status = purge_status(client, name).await;
        if status["is_purging"] == false {
            return status;
        }
        assert!(client.fleet.world.now() < HOUR, "the purge does not end");
        sleep(ms(1_000)).await;
    }
}

async fn hold(client: &Client) {
    let body = json!({"branch_from_namespace": NAME, "read_only": true});
    client.manage("POST", "/v2/namespaces/held".into(), body).await;
}

/// With no keys, whose receipts would be held back like any upload.
async fn change(client: &Client, name: &str, changes: &[Operation]) {
    for change in changes {
        let attempt = client.attempt(0, name, change, None, CALM_PATIENCE).await;
        assert_eq!(attempt, Attempt::Answered(Answer::Yes));
    }
}

#[test]
fn the_purge_of_a_lifted_hold_waits_for_the_segments_that_it_was_copying() {
    tell(
        |_| {},
        async |client| {
            let fleet = &client.fleet;
            client.perform(NAME, upsert(client, (0..20).chain([BALLAST_ID]), 0)).await;
            client.await_index(NAME).await;
            let stalls = Vec::from_iter(fleet.addresses().map(|it| fleet.world.hold_segments(it)));
            hold(client).await;
            let erase = [Operation::SetReadOnly(false), Operation::Delete, Operation::Purge];
            change(client, "held", &erase).await;
            sleep(ms(5_000)).await;
            assert_eq!(purge_status(client, "held").await["purged_at"], Value::Null);
            drop(stalls);
            assert!(await_purge(client, "held").await["purged_at"].is_string());
            assert_eq!(with_mark(client, "namespaces/held/", b""), [""; 0]);
        },
    );
}

#[test]
fn a_purge_waits_for_a_loan_that_is_made_after_it_began() {
    tell(
        |_| {},
        async |client| {
            let fleet = &client.fleet;
            succeed(client, 0, upsert(client, (0..20).chain([BALLAST_ID]), 0)).await;
            client.await_index(NAME).await;
            let _copies = Vec::from_iter((0..INDEXER).map(|it| fleet.world.hold_segments(it)));
            let fold = fleet.world.hold_uploads(INDEXER);
            succeed(client, 0, upsert(client, [30], 0)).await;
            tokio::join!(hold(client), async {
                sleep(ms(3_000)).await;
                succeed(client, 0, Operation::Delete).await;
                succeed(client, 0, Operation::Purge).await;
                sleep(ms(2_000)).await;
                drop(fold);
            });
            sleep(MINUTE).await;
            assert_ne!(with_mark(client, "namespaces/tenant/", b""), [""; 0]);
            assert_eq!(purge_status(client, NAME).await["is_purging"], true);
        },
    );
}

#[test]
fn no_put_that_timed_out_brings_a_row_back_into_the_bucket_after_its_purge() {
    tell(
        |_| {},
        async |client| {
            let storage = &client.fleet.world.storage;
            succeed(client, 0, upsert(client, 0..5, 0)).await;
            storage.set_weather(Weather { late_landing: 0.5, ..Weather::fair(20..=40) });
            for _ in 0..4 {
                client.try_once(0, NAME, upsert(client, [7], 0), CALM_PATIENCE).await;
            }
            storage.set_weather(Weather::fair(20..=40));
            succeed(client, 0, remove(7)).await;
            succeed(client, 0, Operation::Purge).await;
            await_purge(client, NAME).await;
            for _ in 0..40 {
                let holding = super::undo::holding_row_7(client);
                assert_eq!(holding, [""; 0]);
                sleep(ms(500)).await;
            }
        },
    );
}

#[test]
fn nothing_that_a_killed_process_had_sent_lands_after_a_purge_is_done() {
    for is_indexer in [false, true] {
        tell(
            |_| {},
            async |client| {
                let (fleet, world) = (&client.fleet, &client.fleet.world);
                let segments = world.hold_segments(INDEXER);
                succeed(client, 0, upsert(client, [1], 0)).await;
                let owner = fleet.holders(NAME)[0];
                let entries = (!is_indexer).then(|| world.hold_appends(owner));
                for _ in 0..3 {
                    client.try_once(owner, NAME, upsert(client, [7, BALLAST_ID], 0), ms(500)).await;
                }
                sleep(ms(2_000)).await;
                fleet.kill(if is_indexer { INDEXER } else { owner });
                fleet.start(owner);
                fleet.settle().await;
                succeed(client, (owner + 1) % 3, Operation::Delete).await;
                succeed(client, (owner + 1) % 3, Operation::Purge).await;
                let land = async {
                    sleep(ms(40_000)).await;
                    drop((segments, entries));
                    let has_landed = || !super::undo::holding_row_7(client).is_empty();
                    world.wait_for(ms(1_000), has_landed).await.expect("nothing was on its way");
                };
                let watch = async {
                    await_purge(client, NAME).await;
                    for _ in 0..120 {
                        assert_eq!(super::undo::holding_row_7(client), [""; 0]);
                        sleep(ms(500)).await;
                    }
                };
                tokio::join!(land, watch);
            },
        );
    }
}

#[test]
fn the_deadline_covers_a_row_that_was_written_and_deleted_in_the_log() {
    tell(
        |plan| (plan.indexers, plan.settings.purge_within) = (0, HOUR),
        async |client| {
            create(client).await;
            sleep(ms(5_000)).await;
            client.perform(NAME, remove(99)).await;
            assert_eq!(purge_status(client, NAME).await["deadline"], Value::Null);
            client.perform(NAME, remove(7)).await;
            let deadline = super::undo::look(client).await.0 + HOUR.as_millis() as i64;
            sleep(ms(5_000)).await;
            client.perform(NAME, remove(8)).await;
            assert_eq!(
                purge_status(client, NAME).await["deadline"],
                freshet_model::request::format_datetime(deadline).to_string()
            );
        },
    );
}

#[test]
fn a_purge_ends_and_leaves_no_row_though_an_indexers_uploads_are_held_up() {
    tell(
        |plan| plan.indexers = 2,
        async |client| {
            // Each job whose upload is held up is given to the other indexer in the end.
            let _uploads = client.fleet.world.hold_segments(INDEXER);
            for change in
                [upsert(client, [7, BALLAST_ID], 0), upsert(client, [7, BALLAST_ID], 1), remove(7)]
            {
                client.perform(NAME, change).await;
                client.perform(NAME, Operation::Purge).await;
                await_purge(client, NAME).await;
            }
            assert_eq!(super::undo::holding_row_7(client), [""; 0]);
        },
    );
}

#[test]
fn a_hold_that_is_erased_with_its_source_while_it_copies_is_not_called_damaged() {
    let counters = freshet_simulation::Counters::default();
    let _counting = metrics::set_default_local_recorder(&counters);
    tell(without_undo, async |client| {
        let fleet = &client.fleet;
        client.perform(NAME, upsert(client, (0..20).chain([BALLAST_ID]), 0)).await;
        client.await_index(NAME).await;
        let stalls = Vec::from_iter(fleet.addresses().map(|it| fleet.world.hold_segments(it)));
        hold(client).await;
        change(client, "held", &[Operation::SetReadOnly(false), Operation::Delete]).await;
        client.perform(NAME, Operation::Delete).await;
        let is_gone = || with_mark(client, "namespaces/tenant/", b"").is_empty();
        fleet.world.wait_for(MINUTE, is_gone).await.unwrap();
        drop(stalls);
        sleep(MINUTE).await;
    });
    assert!(!counters.tally().contains_key("freshet_damaged_namespaces_total"));
}

#[test]
fn a_listing_counts_the_rows_that_are_folded_or_released_after_it_has_read_their_head() {
    for idle_release in [ms(60_000), ms(1_000)] {
        let adjust = |plan: &mut Plan| {
            (plan.nodes, plan.weather) = (1, Weather::fair(1..=100));
            plan.settings.idle_release = idle_release;
        };
        tell(adjust, async |client| {
            client.perform(NAME, upsert(client, 0..20, 0)).await;
            let list = async |index: u64| {
                sleep(ms(500 + 5 * index)).await;
                let page = client.manage("GET", "/v1/namespaces?include=usage".into(), Value::Null);
                let line = page.await["namespaces"][0].take();
                assert!(line["approx_row_count"] == 20 && line["stored_bytes"] != 0, "{line}");
            };
            join_all((0..500).map(list)).await;
        });
    }
}

#[test]
fn a_purge_ends_though_its_owner_keeps_being_restarted() {
    tell(
        |plan| (plan.nodes, plan.settings.purge_within) = (1, 24 * HOUR),
        async |client| {
            create(client).await;
            client.await_index(NAME).await;
            // A purge would wait for the write's receipt.
            sleep(10 * MINUTE).await;
            for round in 0..6 {
                client.fleet.kill(0);
                client.fleet.start(0);
                client.fleet.settle().await;
                if round == 0 {
                    succeed(client, 0, Operation::Delete).await;
                    succeed(client, 0, Operation::Purge).await;
                }
                purge_status(client, NAME).await;
                sleep(ms(20_000)).await;
            }
            assert_eq!(purge_status(client, NAME).await["is_purging"], false);
        },
    );
}

#[test]
fn a_purge_ends_under_restarts_though_its_name_is_deleted_and_used_again() {
    tell(
        |plan| (plan.nodes, plan.settings.retention) = (1, Some(Duration::ZERO)),
        async |client| {
            create(client).await;
            // A purge would wait for the write's receipt.
            sleep(10 * MINUTE).await;
            for round in 0..6 {
                client.fleet.kill(0);
                client.fleet.start(0);
                client.fleet.settle().await;
                if round == 0 {
                    succeed(client, 0, Operation::Purge).await;
                    succeed(client, 0, Operation::Delete).await;
                    succeed(client, 0, upsert(client, [1], 0)).await;
                }
                purge_status(client, NAME).await;
                sleep(ms(20_000)).await;
            }
            assert_eq!(purge_status(client, NAME).await["is_purging"], false);
        },
    );
}

#[test]
#[should_panic(expected = "known bug restarts_stop_sweeps")]
fn a_deleted_namespace_leaves_the_bucket_though_no_node_lasts_for_a_grace_period() {
    let adjust =
        |plan: &mut Plan| (plan.settings.purge_within, plan.settings.grace) = (MINUTE, ms(30_000));
    tell(adjust, async |client| {
        let fleet = &client.fleet;
        create(client).await;
        client.perform(NAME, Operation::Delete).await;
        let deadline = fleet.world.now() + freshet_simulation::purge_deadline(&fleet.plan.settings);
        while fleet.world.now() < deadline {
            fleet.replace_all().await;
            sleep(ms(15_000)).await;
        }
        assert!(super::undo::holding_row_7(client).is_empty(), "known bug restarts_stop_sweeps");
    });
}

#[test]
#[should_panic(expected = "known bug purge_done_before_late_put")]
fn no_segment_that_lands_late_brings_a_row_back_into_the_bucket_after_its_purge() {
    tell(
        |plan| plan.indexers = 2,
        async |client| {
            // Each job whose upload is held up is given to the other indexer in the end.
            let uploads = client.fleet.world.hold_segments(INDEXER);
            for change in
                [upsert(client, [7, BALLAST_ID], 0), upsert(client, [7, BALLAST_ID], 1), remove(7)]
            {
                client.perform(NAME, change).await;
                client.perform(NAME, Operation::Purge).await;
                await_purge(client, NAME).await;
            }
            assert_eq!(super::undo::holding_row_7(client), [""; 0]);
            drop(uploads);
            sleep(ms(1_000)).await;
            let holding = super::undo::holding_row_7(client);
            assert_eq!(holding, [""; 0], "known bug purge_done_before_late_put");
        },
    );
}
