//! Derived attributes, conditions on whole writes and subqueries, wherever rows are kept or served.

use serde_json::{Value, json};

use super::*;

async fn post(client: &Client, path: &str, body: Value) -> (u16, Value) {
    client.try_to_manage("POST", format!("/v2/namespaces/{path}"), body).await
}

async fn write(client: &Client, name: &str, body: Value) {
    let (status, reply) = post(client, name, body).await;
    assert_eq!(status, 200, "{reply}");
}

async fn rows(client: &Client, name: &str, filters: Value) -> Value {
    let query = json!({"filters": filters, "top_k": 1_000, "include_attributes": true});
    let (status, mut reply) = post(client, &format!("{name}/query"), query).await;
    assert_eq!(status, 200, "{reply}");
    reply["rows"].take()
}

async fn ids(client: &Client, name: &str, filters: Value) -> Vec<u64> {
    let rows = rows(client, name, filters).await;
    rows.as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap()).collect()
}

fn row(id: u64, n: impl Into<Value>) -> Value {
    json!({"id": id, "n": n.into(), "source": {"page": id % 3}})
}

/// The rows 0 to 5 are in a segment and 6 to 8 in the log, all from before the schema changed.
async fn create_lagging(client: &Client, name: &str) {
    let upsert = |ids: std::ops::Range<u64>| json!({"upsert_rows": Vec::from_iter(ids.map(|id| row(id, id)))});
    write(client, name, upsert(0..6)).await;
    client.await_index(name).await;
    client.fleet.kill(INDEXER);
    write(client, name, upsert(6..9)).await;
    let schema = json!({"source": {"paths": {"page": "int"}}});
    write(client, name, json!({"schema": schema, "upsert_rows": [row(9, 0.5)]})).await;
}

async fn assert_derived(client: &Client, name: &str) {
    let filter = json!(["And", [["source.page", "Eq", 0], ["n", "Gt", 0.25]]]);
    assert_eq!(rows(client, name, filter).await, json!([row(3, 3.0), row(6, 6.0), row(9, 0.5)]));
}

#[test]
fn old_rows_have_derived_values_in_copies_under_new_owners_and_after_merges() {
    tell(
        |_| {},
        async |client| {
            create_lagging(client, "a").await;
            assert_derived(client, "a").await;
            client.fleet.replace_all().await;
            write(client, "copy", json!({"copy_from_namespace": "a"})).await;
            write(client, "branch", json!({"branch_from_namespace": "a"})).await;
            for name in ["copy", "branch", "a"] {
                assert_derived(client, name).await;
                client.await_index(name).await;
                assert_derived(client, name).await;
            }
        },
    );
}

#[test]
fn a_backup_has_derived_values() {
    tell(
        |_| {},
        async |client| {
            create_lagging(client, "a").await;
            backups::restore(client, 0, backups::back_up(client, 0).await).await;
            assert_derived(client, "restored").await;
        },
    );
}

#[test]
fn an_earlier_state_has_its_integers_and_an_undeleted_one_its_derived_values() {
    tell(
        |_| {},
        async |client| {
            write(client, "a", json!({"upsert_rows": [row(0, 0)]})).await;
            let retention = json!({"retention_seconds": 3_600});
            client.try_to_manage("PATCH", "/v1/namespaces/a/metadata".into(), retention).await;
            write(client, "a", json!({"upsert_rows": [row(1, 1)]})).await;
            let (_, reply) = post(client, "a/query", json!({"top_k": 1})).await;
            let then = &reply["performance"]["last_included_write_at"];
            create_lagging(client, "a").await;
            client.fleet.replace_all().await;
            let source = json!({"source_namespace": "a", "as_of": then});
            write(client, "then", json!({"copy_from_namespace": source})).await;
            assert_eq!(rows(client, "then", Value::Null).await, json!([row(0, 0), row(1, 1)]));
            for (method, path) in
                [("DELETE", "v2/namespaces/a"), ("POST", "v1/namespaces/a/undelete")]
            {
                assert_eq!(
                    client.try_to_manage(method, format!("/{path}"), Value::Null).await.0,
                    200
                );
            }
            assert_derived(client, "a").await;
        },
    );
}

/// Writes that are sent at one instant share log entries, and each must see those that are ahead of it.
#[test]
fn versions_that_share_a_log_entry_leave_only_the_newest() {
    tell(
        |_| {},
        async |client| {
            let replace = |(doc, version): (u64, u64)| {
                let chunks =
                    (0..9 - version).map(|n| json!({"id": doc * 10 + n, "doc": doc, "v": version}));
                let newer = json!({"$select": "doc", "filters": ["v", "Gt", version]});
                let body = json!({
                    "write_condition": {"none_match": ["And", [["doc", "Eq", doc], ["doc", "In", newer]]]},
                    "delete_by_filter": ["doc", "Eq", doc],
                    "upsert_rows": Vec::from_iter(chunks),
                });
                post(client, "a", body)
            };
            replace((0, 0)).await;
            client.await_index("a").await;
            client.fleet.world.storage.take_requests();
            let writes = (0..4).flat_map(|doc| [3, 7, 1, 6, 2, 5].map(|version| (doc, version)));
            let statuses =
                Vec::from_iter(join_all(writes.map(replace)).await.iter().map(|it| it.0));
            assert!(statuses.contains(&409) && statuses.iter().all(|it| [200, 409].contains(it)));
            let requests = client.fleet.world.storage.take_requests();
            let entries =
                requests.iter().filter(|it| it.verb != Verb::Get && it.key.contains(FIRST_KEY));
            assert!(entries.count() < statuses.iter().filter(|it| **it == 200).count());
            assert_eq!(ids(client, "a", Value::Null).await, [0, 1, 10, 11, 20, 21, 30, 31]);
            assert_eq!(ids(client, "a", json!(["v", "NotEq", 7])).await, [0; 0]);
        },
    );
}

#[test]
fn a_widening_that_races_a_large_integer_never_rounds_it() {
    const LARGE: u64 = (1 << 53) + 1;
    tell(
        |_| {},
        async |client| {
            write(client, "a", json!({"upsert_rows": [row(0, 0)]})).await;
            let upsert = |row| post(client, "a", json!({"upsert_rows": [row]}));
            let (large, fraction) = tokio::join!(upsert(row(1, LARGE)), upsert(row(2, 0.5)));
            let expected = match (large.0, fraction.0) {
                (200, 400) => json!([row(0, 0), row(1, LARGE)]),
                (400, 200) => json!([row(0, 0.0), row(2, 0.5)]),
                other => panic!("{other:?}"),
            };
            assert_eq!(rows(client, "a", Value::Null).await, expected);
        },
    );
}

/// The rows whose score is that of the row `id`.
fn peers_of(id: u64) -> Value {
    json!(["score", "In", {"$select": "score", "filters": ["id", "Eq", id]}])
}

/// Moves the row 0 from one group to another. No query may see it in one and find the other's rows.
async fn assert_one_snapshot(client: &Client) {
    client.perform(NAME, upsert(client, [1, 2], 1)).await;
    client.perform(NAME, upsert(client, [0, 3], 2)).await;
    let moving = async {
        for score in [1, 2].repeat(10) {
            client.perform(NAME, upsert(client, [0], score)).await;
        }
    };
    let reading = async {
        for _ in 0..100 {
            let found = ids(client, NAME, peers_of(0)).await;
            assert!(found == [0, 1, 2] || found == [0, 3], "{found:?}");
            sleep(ms(7)).await;
        }
    };
    tokio::join!(moving, reading);
    assert_eq!(ids(client, NAME, peers_of(3)).await, [0, 3]);
}

#[test]
fn a_subquery_shares_the_snapshot_of_its_query_on_followers() {
    tell(
        |_| {},
        async |client| {
            spreading::create_pinned(client).await;
            assert_one_snapshot(client).await;
        },
    );
}

#[test]
fn a_subquery_of_a_spread_namespace_sees_every_part_and_reads_no_bucket() {
    tell(parts::with_small_nodes, async |client| {
        parts::create_spread(client).await;
        client.fleet.kill(parts::NODES);
        assert_one_snapshot(client).await;
        assert_eq!(ids(client, NAME, peers_of(77)).await, Vec::from_iter(4..parts::ROWS));
        assert_eq!(parts::segment_reads(client), 0);
    });
}

#[test]
fn nothing_that_an_older_build_would_misread_is_written_until_the_feature_is_on() {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        plan.features = freshet_cluster::BASELINE;
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        write(&client, "a", json!({"upsert_rows": [{"id": "x".repeat(64), "n": 1}]})).await;
        for body in [
            json!({"upsert_rows": [{"id": "x".repeat(65)}]}),
            json!({"upsert_rows": [{"id": "y", "n": 0.5}]}),
            json!({"upsert_rows": [{"id": "y", "source": {}}]}),
            json!({"schema": {"source": "json"}}),
            json!({"schema": {"terms": "{}f16"}}),
            json!({"schema": {"tokens": "[][2]f32"}}),
            json!({"schema": {"n": "float"}}),
            json!({"deletes": ["y"], "write_condition": {"none_match": ["n", "Eq", 2]}}),
        ] {
            let (status, reply) = post(&client, "a", body).await;
            assert!(status == 400 && reply.to_string().contains("format-8"), "{reply}");
        }
        let all = json!(["n", "In", {"$select": "n"}]);
        write(&client, "a", json!({"delete_by_filter": all})).await;
        assert_eq!(rows(&client, "a", all).await, json!([]));
    });
    told.unwrap();
}
