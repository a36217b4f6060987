//! Clusters with more names than one page of a listing, or than a node has places for.

use futures::future::join_all;
use serde_json::{Value, json};

use super::*;

/// The first and the last lie before and behind the deleted names, and the others next to the census's cuts.
const AMONG_DELETED: [&str; 5] = ["a", "gone-0995", "gone-0995-x", "gone-1993.x", "z"];

fn path(name: &str) -> String {
    format!("/v2/namespaces/{name}")
}

async fn write(client: &Client, name: &str) {
    client.manage("POST", path(name), json!({"upsert_rows": [{"id": 1}]})).await;
}

/// Only the sizes of their objects are those of deleted namespaces.
fn plant_deleted_names(client: &Client) {
    for name in (0..3_000).map(|number| format!("gone-{number:04}-a")) {
        for (folder, bytes) in [("heads", 1), ("floors", 511)] {
            let body = Some(vec![0; bytes].into());
            client.fleet.world.storage.overwrite(&format!("{folder}/{name}"), body);
        }
    }
}

fn keys_with(client: &Client, part: &str) -> Vec<String> {
    client.fleet.world.storage.plain_contents().into_keys().filter(|it| it.contains(part)).collect()
}

#[test]
fn a_listing_by_live_keys_shows_each_creation_and_deletion_though_requests_land_late() {
    tell(
        |_| {},
        async |client| {
            let storage = &client.fleet.world.storage;
            let listed = async || {
                client.manage("GET", "/v1/namespaces".into(), Value::Null).await["namespaces"]
                    .take()
            };
            plant_deleted_names(client);
            write(client, "y").await;
            client.manage("POST", path("z"), json!({"copy_from_namespace": "y"})).await;
            assert_eq!(listed().await, json!([{"id": "y"}, {"id": "z"}]));

            let first_keys = keys_with(client, "live/");
            for name in ["y", "z"] {
                client.manage("DELETE", path(name), Value::Null).await;
            }
            sleep(ms(5_000)).await;
            assert_eq!((first_keys.len(), keys_with(client, "live/").len()), (4, 0));
            first_keys.iter().for_each(|key| storage.overwrite(key, Some("".into())));
            assert_eq!(listed().await, json!([]));

            write(client, "y").await;
            client.manage("POST", "/v1/namespaces/z/undelete".into(), json!({})).await;
            first_keys.iter().for_each(|key| storage.overwrite(key, None));
            assert_eq!(listed().await, json!([{"id": "y"}, {"id": "z"}]));
        },
    );
}

#[test]
fn the_census_finds_a_stray_in_every_span() {
    let adjust = |plan: &mut Plan| {
        (plan.settings.purge_within, plan.settings.idle_release) = (ms(20_000), ms(2_000));
        plan.settings.idempotency_window = ms(10_000);
    };
    tell(adjust, async |client| {
        let mut strays = Vec::new();
        for name in AMONG_DELETED {
            write(client, name).await;
            client.await_index(name).await;
            strays.extend(keys_with(client, &format!("/{name}/segments/")));
            client.manage("DELETE", path(name), Value::Null).await;
        }
        while !keys_with(client, "chores/").is_empty() {
            sleep(ms(5_000)).await;
        }
        plant_deleted_names(client);
        assert!(strays.len() >= AMONG_DELETED.len());
        strays.iter().for_each(|key| client.fleet.world.storage.overwrite(key, Some("x".into())));
        sleep(ms(120_000)).await;
        assert_eq!(keys_with(client, "/segments/"), [""; 0]);
    });
}

#[test]
fn steady_openings_never_take_a_node_past_its_limit() {
    tell(
        |plan| (plan.nodes, plan.settings.max_open_namespaces) = (1, 64),
        async |client| {
            let names = Vec::from_iter((0..120).map(|number| format!("tenant-{number}")));
            for name in &names {
                write(client, name).await;
                let open = names.iter().filter(|it| !client.fleet.holders(it).is_empty()).count();
                assert!(open <= 64, "{open} are open after {name}");
            }
        },
    );
}

#[test]
fn a_burst_of_openings_waits_for_places_and_is_served() {
    tell(
        |plan| (plan.nodes, plan.settings.max_open_namespaces) = (1, 80),
        async |client| {
            let names = Vec::from_iter((0..130).map(|number| format!("tenant-{number}")));
            let watch = async {
                loop {
                    let open = names.iter().filter(|it| !client.fleet.holders(it).is_empty());
                    assert!(open.count() <= 80);
                    sleep(ms(50)).await;
                }
            };
            let write_once = async |name| {
                let body = json!({"upsert_rows": [{"id": 1}]});
                client.manage("POST", path(String::as_str(name)), body).await
            };
            tokio::select! {
                biased;
                _ = join_all(names.iter().map(write_once)) => {}
                () = watch => {}
            }
        },
    );
}

#[test]
fn a_restored_namespace_is_listed_among_deleted_names() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            super::backups::back_up_and_restore(client, 0).await;
            plant_deleted_names(client);
            let listed = client.manage("GET", "/v1/namespaces".into(), Value::Null).await;
            assert_eq!(listed["namespaces"], json!([{"id": "restored"}, {"id": NAME}]));
        },
    );
}

/// Creates and deletes 40 namespaces a second on one node. Of their 3,000 objects with rows, it counts those that
/// outlast the deadline.
fn count_overdue_after_a_churn() -> usize {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.nodes, plan.settings.grace) = (1, ms(200));
        (plan.settings.purge_within, plan.settings.idle_release) = (ms(60_000), ms(1_000));
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        let live_briefly = async |number: u64| {
            sleep(ms(25 * number)).await;
            write(&client, &format!("brief-{number}")).await;
            client.manage("DELETE", path(&format!("brief-{number}")), Value::Null).await;
        };
        join_all((0..1_500).map(live_briefly)).await;
        sleep(ms(120_600)).await;
        let objects = world.storage.objects.contents();
        let has_rows =
            |key: &str, bytes| key.contains("/segments/") || key.contains("/log/") && bytes > 128;
        objects.iter().filter(|(key, body)| has_rows(key, body.len())).count()
    });
    told.unwrap()
}

#[test]
fn sweeps_hurry_when_much_work_is_due() {
    assert!(count_overdue_after_a_churn() < 750);
}

#[test]
fn the_rows_of_a_fast_churn_of_names_leave_the_bucket_by_their_deadline() {
    assert_eq!(count_overdue_after_a_churn(), 0);
}

fn sweep_often(plan: &mut Plan) {
    (plan.nodes, plan.settings.grace) = (1, ms(5_000));
    (plan.settings.purge_within, plan.settings.idle_release) = (ms(120_000), ms(10_000));
}

#[test]
fn the_receipts_of_a_released_name_go_on_time_though_no_node_lasts_for_their_window() {
    tell(sweep_often, async |client| {
        write(client, NAME).await;
        client.manage("DELETE", path(NAME), Value::Null).await;
        sleep(ms(280_000)).await;
        client.fleet.replace_all().await;
        assert_ne!(keys_with(client, "/receipts/"), [""; 0]);
        sleep(ms(150_000)).await;
        assert_eq!(keys_with(client, "/receipts/"), [""; 0]);
    });
}

#[test]
fn a_name_that_has_only_receipts_left_is_not_opened_until_they_expire() {
    let adjust = |plan: &mut Plan| {
        sweep_often(plan);
        (plan.settings.purge_within, plan.settings.retention) = (ms(600_000), Some(Duration::ZERO));
    };
    tell(adjust, async |client| {
        let head =
            || client.fleet.world.storage.objects.contents().remove(&format!("heads/{NAME}"));
        write(client, NAME).await;
        client.manage("DELETE", path(NAME), Value::Null).await;
        sleep(ms(30_000)).await;
        let released = head().unwrap();
        sleep(ms(260_000)).await;
        assert!(head().unwrap() == released, "it was opened in vain");
        sleep(ms(200_000)).await;
        assert_eq!(
            [keys_with(client, "/receipts/"), keys_with(client, "chores/")].concat(),
            [""; 0]
        );
    });
}

#[test]
fn reminders_that_a_wrong_clock_has_dated_hold_up_no_purge() {
    for restarts in [true, false] {
        let told = world::run(0, async |world| {
            let mut plan = Plan::default();
            (plan.nodes, plan.settings.grace) = (1, ms(2_000));
            (plan.settings.purge_within, plan.settings.idle_release) = (ms(20_000), ms(3_000));
            let client = Client::new(Fleet::launch(&world, plan));
            client.fleet.settle().await;
            client.fleet.computer(0).unwrap().set_wall_error(700_000);
            let live_briefly = async |name: &str| {
                write(&client, name).await;
                client.manage("DELETE", path(name), Value::Null).await;
            };
            let names = Vec::from_iter((0..900).map(|number| format!("brief-{number}")));
            join_all(names.iter().map(|name| live_briefly(name))).await;
            write(&client, "cases").await;
            client.await_index("cases").await;
            client.manage("DELETE", path("cases"), Value::Null).await;
            sleep(ms(4_000)).await;
            if restarts {
                client.fleet.kill(0);
                client.fleet.start(0);
            }
            client.fleet.computer(0).unwrap().set_wall_error(0);
            assert_eq!(keys_with(&client, "/cases/segments/").len(), 1);
            sleep(2 * freshet_simulation::purge_deadline(&client.fleet.plan.settings)).await;
            assert_eq!(keys_with(&client, "/cases/segments/"), [""; 0], "{restarts}");
        });
        told.unwrap();
    }
}
