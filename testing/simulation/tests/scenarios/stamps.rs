//! A time names one state, for ever.

use serde_json::json;

use super::undo::{look, rewind};
use super::*;

fn time_of_day(client: &Client) -> i64 {
    client.fleet.computer(client.fleet.holders(NAME)[0]).unwrap().host().wall_time()
}

fn keep_the_past(plan: &mut Plan) {
    plan.settings.retention = Some(ms(3_600_000));
}

#[test]
fn a_copy_as_of_a_time_waits_for_the_writes_that_fall_before_it() {
    tell(keep_the_past, async |client| {
        create(client).await;
        let stall = client.fleet.world.hold_appends(client.fleet.holders(NAME)[0]);
        let branch = async {
            sleep(ms(300)).await;
            rewind(client, time_of_day(client)).await
        };
        let release = async {
            sleep(ms(1_500)).await;
            drop(stall);
        };
        let (_, first, ()) = tokio::join!(client.perform(NAME, remove(3)), branch, release);
        assert_eq!(first, client.perform(NAME, READ).await);
    });
}

#[test]
fn no_later_write_falls_before_a_time_that_has_been_copied() {
    for is_moved in [false, true] {
        tell(keep_the_past, async |client| {
            create(client).await;
            // As from a client whose clock is ahead of the nodes'.
            let as_of = time_of_day(client) + 4_500;
            let first = rewind(client, as_of).await;
            let (fleet, owner) = (&client.fleet, client.fleet.holders(NAME)[0]);
            (0..3).for_each(|node| fleet.computer(node).unwrap().set_wall_error(-60_000));
            if is_moved {
                fleet.stop(owner).await;
            }
            client.perform(NAME, remove(3)).await;
            assert!(time_of_day(client) < as_of, "the write came too late to show anything");
            assert_eq!(rewind(client, as_of).await, first);
        });
    }
}

#[test]
fn a_copy_by_a_clock_that_is_ahead_hides_no_later_write_from_a_right_one() {
    tell(keep_the_past, async |client| {
        create(client).await;
        rewind(client, time_of_day(client) + 4_900).await;
        client.perform(NAME, remove(3)).await;
        assert_eq!(rewind(client, time_of_day(client)).await, client.perform(NAME, READ).await);
    });
}

#[test]
fn no_copy_is_made_as_of_the_future() {
    tell(keep_the_past, async |client| {
        create(client).await;
        let body =
            json!({"copy_from_namespace": {"source_namespace": NAME, "as_of": "2200-01-01"}});
        assert_eq!(client.status_of(0, "POST", "/v2/namespaces/copy".into(), body).await, 400);
    });
}

#[test]
fn a_query_across_namespaces_gives_the_stamp_of_each() {
    tell(keep_the_past, async |client| {
        create(client).await;
        client.insist(client.unique(), "later", &upsert(client, [1], 0)).await;
        let query = json!({"namespaces": [NAME, "later"], "top_k": 1});
        let reply = client.manage("POST", "/v2/query".into(), query).await;
        let stamp = reply["performance"]["last_included_writes"][NAME].as_str();
        assert_eq!(
            stamp.and_then(freshet_model::request::parse_datetime),
            Some(look(client).await.0)
        );
        assert!(reply["performance"].get("last_included_write_at").is_none());
    });
}

#[test]
fn an_owner_whose_clock_is_slow_copies_as_of_a_moment_ago() {
    tell(keep_the_past, async |client| {
        create(client).await;
        sleep(ms(20_000)).await;
        let as_of =
            freshet_model::request::format_datetime(time_of_day(client) - 1_000).to_string();
        client.fleet.computer(client.fleet.holders(NAME)[0]).unwrap().set_wall_error(-60_000);
        let body = json!({"copy_from_namespace": {"source_namespace": NAME, "as_of": as_of}});
        let status = client.status_of(0, "POST", "/v2/namespaces/copy".into(), body).await;
        assert_eq!(status, 200);
    });
}
