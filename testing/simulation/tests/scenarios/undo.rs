//! Retention, copies as of a time, undoing deletions, legal holds and copies in the background.

use freshet_simulation::purge_deadline;
use serde_json::{Value, json};

use super::copies::{KEY, adjust, choose_destination, segments, with_mark};
use super::*;

pub(super) const MINUTE: Duration = ms(60_000);
pub(super) const HOUR: Duration = ms(3_600_000);

pub(super) fn path(name: &str, what: &str) -> String {
    format!("/v1/namespaces/{name}/{what}")
}

pub(super) async fn metadata(client: &Client) -> Value {
    client.manage("GET", path(NAME, "metadata"), Value::Null).await
}

pub(super) async fn retain(client: &Client, time: Duration) {
    let body = json!({"retention_seconds": time.as_secs()});
    client.manage("PATCH", path(NAME, "metadata"), body).await;
}

/// The present rows, and their commit stamp.
pub(super) async fn look(client: &Client) -> (i64, Answer) {
    let rows = client.perform(NAME, READ).await;
    let time = metadata(client).await["last_write_at"].clone();
    (freshet_model::request::parse_datetime(time.as_str().unwrap()).unwrap(), rows)
}

/// The rows of a branch as of that stamp, or its refusal.
pub(super) async fn rewind(client: &Client, as_of: i64) -> Answer {
    let name = format!("rewound-{}", client.unique());
    let branch = Operation::Branch { source: NAME.into(), as_of, is_hold: false };
    match client.insist(KEY, &name, &branch).await.0 {
        Answer::Yes => client.insist(0, &name, &READ).await.0,
        refusal => refusal,
    }
}

pub(super) fn holding_row_7(client: &Client) -> Vec<String> {
    with_mark(client, "namespaces/tenant/", b"/0007")
}

#[test]
fn every_retained_state_can_be_had_through_failures_and_none_outlives_its_retention() {
    tell(
        |plan| plan.settings.purge_within = 5 * MINUTE,
        async |client| {
            create(client).await;
            retain(client, HOUR / 2).await;
            let mut states = vec![look(client).await];
            for id in 0..12 {
                client.perform(NAME, remove(id)).await;
                states.push(look(client).await);
                client.perform(NAME, upsert(client, [15, 20 + id], id)).await;
                states.push(look(client).await);
                match id % 4 {
                    0 => client.fleet.replace_all().await,
                    1 => sleep(4 * MINUTE).await,
                    _ => {}
                }
            }
            for pair in states.windows(2) {
                assert_eq!(rewind(client, pair[0].0).await, pair[0].1);
                assert_eq!(rewind(client, pair[1].0 - 1).await, pair[0].1);
            }
            assert_eq!(rewind(client, states[0].0 - 1).await, Answer::TooEarly);

            let mut settings = client.fleet.plan.settings.clone();
            settings.retention = Some(HOUR / 2);
            sleep(purge_deadline(&settings)).await;
            assert_eq!(holding_row_7(client), [""; 0]);
            let [.., before_last, last] = &states[..] else { unreachable!() };
            assert_eq!(rewind(client, before_last.0).await, Answer::TooEarly);
            assert_eq!(rewind(client, last.0).await, last.1);
        },
    );
}

#[test]
fn a_name_that_is_deleted_a_hundred_times_keeps_every_retained_state_and_no_longer() {
    // In the second, only the first namespace of the name has a retention.
    for retention in [Some(5 * MINUTE), None] {
        tell(
            |plan| (plan.settings.retention, plan.settings.purge_within) = (retention, 8 * MINUTE),
            async |client| {
                let mut states = Vec::new();
                for life in 0..100 {
                    client.insist(client.unique(), NAME, &upsert(client, [7, 8 + life], 0)).await;
                    if life == 0 {
                        retain(client, 5 * MINUTE).await;
                    }
                    if life == 0 || retention.is_some() && life % 33 == 0 {
                        let time = metadata(client).await["last_write_at"].clone();
                        let stamp = freshet_model::request::parse_datetime(time.as_str().unwrap());
                        states.push((stamp.unwrap(), client.insist(0, NAME, &READ).await.0));
                    }
                    client.insist(client.unique(), NAME, &Operation::Delete).await;
                }
                for (stamp, rows) in states {
                    assert_eq!(rewind(client, stamp).await, rows);
                }
                let mut settings = client.fleet.plan.settings.clone();
                settings.retention = Some(5 * MINUTE);
                sleep(purge_deadline(&settings)).await;
                assert_eq!(holding_row_7(client), [""; 0]);
            },
        );
    }
}

#[test]
fn a_deleted_state_is_kept_for_its_whole_retention_after_the_deletion_was_saved() {
    tell(
        |plan| plan.settings.retention = Some(2 * MINUTE),
        async |client| {
            create(client).await;
            let (stamp, rows) = look(client).await;
            client.perform(NAME, Operation::Delete).await;
            sleep(2 * MINUTE).await;
            assert_eq!(rewind(client, stamp).await, rows);
        },
    );
}

#[test]
fn stamps_rise_through_a_deletion_and_a_takeover_although_every_clock_goes_back() {
    tell(
        |plan| plan.settings.retention = Some(HOUR),
        async |client| {
            let mut states = Vec::new();
            for round in 1..5 {
                client.perform(NAME, upsert(client, [round], 0)).await;
                states.push(look(client).await);
                if round == 2 {
                    client.perform(NAME, Operation::Delete).await;
                }
                client.fleet.replace_all().await;
                for computer in client.fleet.addresses().filter_map(|it| client.fleet.computer(it))
                {
                    computer.set_wall_error(round as i64 * -86_400_000);
                }
            }
            assert!(states.is_sorted_by(|earlier, later| earlier.0 < later.0), "{states:?}");
            assert_eq!(rewind(client, states[2].0 - 1).await, Answer::Absent);
            for (stamp, rows) in states {
                assert_eq!(rewind(client, stamp).await, rows);
            }
        },
    );
}

#[test]
fn by_default_a_deletion_can_be_undone_for_a_quarter_of_an_hour_and_copies_no_segment() {
    tell(
        |_| {},
        async |client| {
            client.perform(NAME, upsert(client, (0..20).chain([BALLAST_ID]), 0)).await;
            client.await_index(NAME).await;
            let indexed = segments(client, NAME);
            client.perform(NAME, upsert(client, [30], 0)).await;
            let created_at = metadata(client).await["created_at"].clone();
            assert_eq!(client.perform(NAME, Operation::Undelete).await, Answer::Occupied);
            client.perform(NAME, Operation::Delete).await;
            client.fleet.replace_all().await;
            sleep(14 * MINUTE).await;
            assert_eq!(client.perform(NAME, Operation::Listed).await, Answer::Absent);
            assert_eq!(client.perform(NAME, Operation::Undelete).await, Answer::Yes);
            assert_eq!(client.perform(NAME, Operation::Read(Query::Size)).await, Answer::Count(22));
            assert!(client.fleet.world.storage.named_segments(NAME).starts_with(&indexed));
            assert_eq!(metadata(client).await["created_at"], created_at);

            client.perform(NAME, Operation::Delete).await;
            sleep(16 * MINUTE).await;
            assert_eq!(client.perform(NAME, Operation::Undelete).await, Answer::Absent);
        },
    );
}

#[test]
fn a_purge_ends_the_history_of_a_namespace_whether_or_not_it_has_been_deleted() {
    tell(
        |plan| plan.settings.retention = Some(100 * HOUR),
        async |client| {
            create(client).await;
            let (stamp, _) = look(client).await;
            client.perform(NAME, remove(7)).await;
            client.await_index(NAME).await;
            client.perform(NAME, Operation::Purge).await;
            assert_eq!(rewind(client, stamp).await, Answer::TooEarly);
            while client.manage("GET", path(NAME, "purge"), Value::Null).await["is_purging"] == true
            {
                sleep(ms(5_000)).await;
            }
            assert_eq!(holding_row_7(client), [""; 0]);

            let (stamp, rows) = look(client).await;
            client.perform(NAME, Operation::Delete).await;
            assert_eq!(rewind(client, stamp).await, rows);
            assert_eq!(client.perform(NAME, Operation::Purge).await, Answer::Yes);
            assert_eq!(client.perform(NAME, Operation::Undelete).await, Answer::Absent);
            while client.manage("GET", path(NAME, "purge"), Value::Null).await["purged_at"]
                .is_null()
            {
                assert!(client.fleet.world.now() < HOUR, "the purge does not end");
                sleep(ms(5_000)).await;
            }
            assert_eq!(with_mark(client, "namespaces/tenant/", b""), [""; 0]);
        },
    );
}

#[test]
fn a_purge_overtakes_an_undelete_that_is_under_way() {
    tell(
        |_| {},
        async |client| {
            let (owner, _) = create(client).await;
            client.await_index(NAME).await;
            let stall = client.fleet.world.hold_uploads(INDEXER);
            client.perform(NAME, upsert(client, [30], 0)).await;
            client.perform(NAME, Operation::Delete).await;
            let undelete = Operation::Undelete;
            let attempt = client.attempt(owner, NAME, &undelete, Some(KEY), ms(3_000)).await;
            assert_eq!(attempt, Attempt::Unknown);
            client.perform(NAME, Operation::Purge).await;
            drop(stall);
            assert_eq!(client.perform_under(KEY, NAME, undelete).await, Answer::Absent);
        },
    );
}

#[test]
fn a_shorter_retention_applies_to_the_past_that_is_already_kept() {
    tell(adjust, async |client| {
        create(client).await;
        retain(client, 100 * HOUR).await;
        client.perform(NAME, remove(7)).await;
        sleep(2 * MINUTE).await;
        assert_ne!(holding_row_7(client), [""; 0]);
        retain(client, Duration::ZERO).await;
        sleep(purge_deadline(&client.fleet.plan.settings)).await;
        assert_eq!(holding_row_7(client), [""; 0]);
        client.perform(NAME, Operation::Delete).await;
        assert_eq!(client.perform(NAME, Operation::Undelete).await, Answer::Absent);
    });
}

#[test]
fn a_legal_hold_waits_for_no_segment_and_outlives_its_source_and_every_process() {
    tell(adjust, async |client| {
        let fleet = &client.fleet;
        client.perform(NAME, upsert(client, (0..20).chain([BALLAST_ID]), 0)).await;
        client.await_index(NAME).await;
        let rows = client.perform(NAME, READ).await;
        let stalls = Vec::from_iter(fleet.addresses().map(|it| fleet.world.hold_segments(it)));
        for (name, source) in [("held", NAME), ("held-again", "held")] {
            let hold = json!({"branch_from_namespace": source, "read_only": true});
            client.manage("POST", format!("/v2/namespaces/{name}"), hold).await;
            // No change has a key, since a deletion stores the log's receipts, and that is held back too.
            let attempt = client.attempt(0, name, &Operation::Delete, None, CALM_PATIENCE).await;
            assert_eq!(attempt, Attempt::Answered(Answer::ReadOnly));
        }
        for change in [Operation::SetReadOnly(false), Operation::Delete] {
            let attempt = client.attempt(0, "held", &change, None, CALM_PATIENCE).await;
            assert_eq!(attempt, Attempt::Answered(Answer::Yes));
        }
        succeed(client, 0, Operation::Delete).await;
        succeed(client, 0, Operation::Purge).await;
        for _ in 0..2 {
            sleep(6 * MINUTE).await;
            fleet.replace_all().await;
        }
        assert_eq!(client.insist(0, "held-again", &READ).await.0, rows);
        let purge = client.manage("GET", path(NAME, "purge"), Value::Null).await;
        assert_eq!(purge["is_purging"], true);

        fleet.replace_all().await;
        drop(stalls);
        sleep(purge_deadline(&fleet.plan.settings) * 2).await;
        assert_eq!(with_mark(client, "", b""), segments(client, "held-again"));
        fleet.replace_all().await;
        assert_eq!(client.insist(0, "held-again", &READ).await.0, rows);
    });
}

#[test]
fn a_legal_hold_that_is_given_up_at_any_step_keeps_nothing_from_being_purged() {
    tell(adjust, async |client| {
        create(client).await;
        client.await_index(NAME).await;
        let (as_of, rows) = look(client).await;
        let hold = Operation::Branch { source: NAME.into(), as_of, is_hold: true };
        let names = Vec::from_iter((1..30).map(|step| (format!("held-{step}"), ms(step * 120))));
        for (name, patience) in &names {
            client.attempt(0, name, &hold, None, *patience).await;
        }
        client.perform(NAME, Operation::Delete).await;
        sleep(purge_deadline(&client.fleet.plan.settings)).await;
        assert_eq!(with_mark(client, "namespaces/tenant/", b""), [""; 0]);
        client.fleet.replace_all().await;
        for (name, _) in &names {
            let (found, _) = client.insist(0, name, &READ).await;
            assert!(found == rows || found == Answer::Absent, "{name}: {found:?}");
        }
    });
}

#[test]
fn a_background_copy_ends_with_nobody_polling_and_no_late_poll_makes_it_again() {
    tell(adjust, async |client| {
        create(client).await;
        client.await_index(NAME).await;
        let (rows, (name, node)) = (client.perform(NAME, READ).await, choose_destination(client));
        let stall = client.fleet.world.hold_segments(node);
        let body = json!({"copy_from_namespace": NAME});
        let started = client.manage("POST", format!("/v2/namespaces/{name}/async"), body).await;
        let operation = path(&name, &format!("operations/{}", started["token"].as_str().unwrap()));
        let poll = || client.manage("GET", operation.clone(), Value::Null);
        // Longer than a token lets a change begin.
        sleep(5 * MINUTE).await;
        assert_eq!(poll().await["status"], "running");
        drop(stall);
        sleep(MINUTE).await;
        assert_eq!(client.insist(0, &name, &READ).await.0, rows);
        let finished = poll().await;
        assert_eq!(finished["result"]["success"]["rows_affected"], 20);

        client.insist(KEY, &name, &Operation::Delete).await;
        sleep(12 * MINUTE).await;
        client.fleet.replace_all().await;
        assert_eq!(client.insist(0, &name, &READ).await.0, Answer::Absent);
        let mut late = poll().await;
        while late["status"] == "running" {
            late = poll().await;
        }
        assert_eq!(late["finish_time"], finished["finish_time"]);
        assert_eq!(client.insist(0, &name, &READ).await.0, Answer::Absent);
    });
}

#[test]
fn legal_holds_that_were_made_of_each_other_can_both_be_purged() {
    tell(adjust, async |client| {
        let fleet = &client.fleet;
        client.perform(NAME, upsert(client, (0..20).chain([BALLAST_ID]), 0)).await;
        client.await_index(NAME).await;
        let hold = |name, source| {
            let body = json!({"branch_from_namespace": source, "read_only": true});
            client.manage("POST", format!("/v2/namespaces/{name}"), body)
        };
        let remove = async |name| {
            let (lift, key) = (Operation::SetReadOnly(false), Some(client.unique()));
            let lifted = client.send_numbered(0, name, &lift, 0, CALM_PATIENCE).await;
            assert_eq!(lifted, Attempt::Answered(Answer::Yes));
            let deleted = client.attempt(0, name, &Operation::Delete, key, CALM_PATIENCE).await;
            assert_eq!(deleted, Attempt::Answered(Answer::Yes));
        };
        let stalls = Vec::from_iter(fleet.addresses().map(|it| fleet.world.hold_segments(it)));
        hold("first", NAME).await;
        hold("second", "first").await;
        remove("first").await;
        tokio::join!(hold("first", "second"), async {
            sleep(ms(3_000)).await;
            drop(stalls);
        });
        sleep(MINUTE).await;
        remove("first").await;
        remove("second").await;
        client.perform(NAME, Operation::Delete).await;
        sleep(purge_deadline(&fleet.plan.settings)).await;
        assert_eq!(with_mark(client, "", b""), [""; 0]);
    });
}

#[test]
fn a_forgotten_time_after_an_undelete_is_too_early_and_not_one_of_absence() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            client.perform(NAME, Operation::Delete).await;
            assert_eq!(client.perform(NAME, Operation::Undelete).await, Answer::Yes);
            let (stamp, _) = look(client).await;
            client.perform(NAME, remove(7)).await;
            client.await_index(NAME).await;
            assert_eq!(rewind(client, stamp - 1).await, Answer::Absent);
            assert_eq!(rewind(client, stamp).await, Answer::TooEarly);
        },
    );
}

#[test]
fn a_deleted_namespace_that_keeps_no_past_is_purged_before_it_is_said_to_be_gone() {
    for is_released in [false, true] {
        let adjust = |plan: &mut Plan| {
            (plan.settings.retention, plan.settings.grace) = (Some(Duration::ZERO), 10 * MINUTE);
            plan.settings.idle_release = if is_released { ms(1_000) } else { HOUR };
        };
        tell(adjust, async |client| {
            create(client).await;
            client.perform(NAME, Operation::Delete).await;
            sleep(8 * MINUTE).await;
            let purge = |method| client.status_of(0, method, path(NAME, "purge"), Value::Null);
            purge("POST").await;
            while client.manage("GET", path(NAME, "purge"), Value::Null).await["purged_at"]
                .is_null()
            {
                assert!(client.fleet.world.now() < HOUR, "the purge does not end");
                sleep(ms(5_000)).await;
            }
            assert_eq!(with_mark(client, "namespaces/tenant/", b""), [""; 0]);
        });
    }
}

#[test]
fn the_first_states_are_kept_though_their_owner_dies_before_the_head_says_that_they_exist() {
    tell(
        |plan| (plan.sponsors, plan.settings.retention) = (3, Some(HOUR)),
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            let held = Vec::from_iter(fleet.addresses().map(|it| world.hold_creations(it)));
            // A resend would wait for the head that is held.
            succeed(client, client.any_node(), upsert(client, 0..3, 0)).await;
            let (owner, created_at) =
                (fleet.holders(NAME)[0], metadata(client).await["created_at"].clone());
            let (stamp, rows) = look(client).await;
            // Its entry is stored, and waits for the head.
            client.try_once(owner, NAME, upsert(client, 3..5, 0), ms(1_000)).await;
            fleet.kill(owner);
            client.try_once((owner + 1) % 3, NAME, READ, ms(3_000)).await;
            drop(held);
            fleet.replace_all().await;
            assert_ne!(client.perform(NAME, READ).await, rows);
            assert_eq!(metadata(client).await["created_at"], created_at);
            assert_eq!(rewind(client, stamp).await, rows);
        },
    );
}
