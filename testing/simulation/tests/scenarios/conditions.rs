//! Filters and conditions of writes that cannot be carried out as they were meant.

use serde_json::{Value, json};

use super::*;

/// The rows affected, or else the status.
async fn write(client: &Client, name: &str, body: Value) -> Result<u64, u16> {
    match client.try_to_manage("POST", format!("/v2/namespaces/{name}"), body).await {
        (200, reply) => Ok(reply["rows_affected"].as_u64().unwrap()),
        (status, _) => Err(status),
    }
}

#[test]
fn a_time_in_a_write_is_cut_as_it_is_in_a_row() {
    let at = |fraction: &str| format!("2027-01-05T09:30:00.{fraction}Z");
    let delete = |filter: Value| json!({"delete_by_filter": filter});
    let newer = json!(["at", "Lt", {"$ref_new": "at"}]);
    let upsert = |it| json!({"upsert_rows": [{"id": 1, "at": at(it)}], "upsert_condition": newer});
    let cases = [
        (delete(json!(["at", "Gte", at("0019")])), Ok(1)),
        (delete(json!(["at", "Lt", at("0015")])), Ok(0)),
        (delete(json!(["Not", ["at", "Lt", at("0019")]])), Ok(1)),
        (delete(json!(["at", "NotIn", [at("0019"), at("5")]])), Ok(0)),
        (delete(json!(["all", "AnyGte", at("0019")])), Ok(1)),
        (
            json!({"patch_by_filter": {"filters": ["at", "Eq", at("0019")], "patch": {"n": 1}}}),
            Ok(1),
        ),
        (json!({"deletes": [1], "delete_condition": ["at", "Lte", at("0011")]}), Ok(1)),
        (
            json!({"patch_rows": [{"id": 1, "at": at("0019")}], "patch_condition": ["Not", newer]}),
            Ok(1),
        ),
        (upsert("0019"), Ok(0)),
        (upsert("0015"), Ok(0)),
        (upsert("0021"), Ok(1)),
        (upsert("0009"), Ok(0)),
        (delete(json!(["at", "Lt", at("0021")])), Ok(1)),
        (delete(json!(["at", "Lte", at("0009")])), Ok(0)),
        (delete(json!(["at", "Eq", at("001000")])), Ok(1)),
        (delete(json!(["And", [["id", "Eq", 2], ["at", "Lt", at("0019")]]])), Ok(0)),
        (delete(json!(["Or", [["id", "Eq", 1], ["at", "Lt", at("0019")]]])), Ok(1)),
    ];
    tell(
        |_| {},
        async |client| {
            let row = json!({"id": 1, "at": at("0015"), "all": [at("0015")]});
            let schema = json!({
                "at": {"type": "datetime", "precision": "ms"},
                "all": {"type": "[]datetime", "precision": "ms"},
            });
            for is_indexed in [false, true] {
                for (number, (body, expected)) in cases.iter().enumerate() {
                    let name = &format!("{is_indexed}-{number}");
                    write(client, name, json!({"schema": schema, "upsert_rows": [row]}))
                        .await
                        .unwrap();
                    if is_indexed {
                        client.await_index(name).await;
                    }
                    assert_eq!(write(client, name, body.clone()).await, *expected, "{body}");
                }
            }
        },
    );
}

#[test]
fn no_patch_keeps_a_row_from_a_delete_that_takes_several_writes() {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.nodes, plan.settings.request_memory_bytes) = (1, 4 << 20);
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        for ids in Vec::from_iter(0..20_000).chunks(2_000) {
            let columns = json!({"id": ids, "reader": vec!["bo"; ids.len()]});
            write(&client, NAME, json!({"upsert_columns": columns})).await.unwrap();
        }
        let hand_over = |first: u64| {
            json!({
                "delete_by_filter": ["And", [["reader", "Eq", "bo"], ["id", "Gte", first]]],
                "delete_by_filter_allow_partial": true,
                "patch_by_filter": {"filters": ["id", "In", [0, 19_999]], "patch": {"reader": "cy"}},
            })
        };
        assert_eq!(write(&client, NAME, hand_over(1)).await, Err(400));
        let empty_and_refill_the_bin = json!({
            "delete_by_filter": ["reader", "Eq", "nobody"],
            "patch_by_filter": {"filters": ["reader", "Eq", "bo"], "patch": {"reader": "nobody"}},
            "patch_by_filter_allow_partial": true,
        });
        assert_eq!(write(&client, NAME, empty_and_refill_the_bin).await, Err(400));
        assert_eq!(write(&client, NAME, hand_over(19_990)).await, Ok(11));
    });
    told.unwrap();
}

#[test]
fn an_attribute_from_before_finer_times_goes_on_cutting_them_beside_a_new_one() {
    let at = |fraction: &str| format!("2027-01-05T09:30:00.{fraction}Z");
    tell(
        |_| {},
        async |client| {
            let (world, feature) = (&client.fleet.world, features::FORMAT_9.name);
            world.change_roster(|roster| _ = roster.features.remove(feature));
            sleep(ms(10_000)).await;
            let exact = json!({"schema": {"new": {"type": "datetime", "precision": "ns"}}});
            let rows = json!([{"id": 1, "old": at("0015")}]);
            let first = json!({"schema": {"old": "datetime"}, "upsert_rows": rows});
            assert_eq!(write(client, "m", first).await, Ok(1));
            assert_eq!(write(client, "m", exact).await, Err(400));

            world.change_roster(|roster| _ = roster.features.insert(feature.into()));
            sleep(ms(10_000)).await;
            let schema = json!({"old": "datetime", "new": "datetime"});
            let rows = json!([{"id": 1, "new": at("0015")}]);
            assert_eq!(
                write(client, "m", json!({"schema": schema, "patch_rows": rows})).await,
                Ok(1)
            );
            for (filter, count) in [
                (json!(["old", "Lt", at("0015")]), 0),
                (json!(["old", "Eq", at("0019")]), 1),
                (json!(["old", "In", {"$select": "new", "filters": ["id", "Eq", 1]}]), 1),
                (json!(["new", "Eq", at("0019")]), 0),
                (json!(["new", "Lt", at("0019")]), 1),
            ] {
                let patch = json!({"patch_by_filter": {"filters": filter, "patch": {"n": 1}}});
                assert_eq!(write(client, "m", patch).await, Ok(count), "{filter}");
            }
            let is_older = json!(["old", "Lt", {"$ref_new": "new"}]);
            let replay = json!({"patch_rows": rows, "patch_condition": is_older});
            assert_eq!(write(client, "m", replay).await, Ok(0));
        },
    );
}

#[test]
fn east_asian_text_is_normalised_once_that_is_declared_and_before_it_is_indexed_again() {
    let texts = [
        "ＡＰＩの仕様",
        "APIの仕様",
        "ﾃﾞｰﾀﾍﾞｰｽ",
        "\u{1107}\u{1165}\u{11b8}\u{110b}\u{1173}\u{11af}",
        "契約",
    ];
    tell(
        |_| {},
        async |client| {
            let (world, feature) = (&client.fleet.world, features::FORMAT_9.name);
            let ask =
                async |path: &str, body| client.try_to_manage("POST", path.into(), body).await;
            let found = async |word: &str| {
                let why = json!({"why": ["Highlight", "text", {"include_offsets": "codepoints"}]});
                let query = json!({"rank_by": ["text", "BM25", word], "top_k": 9, "compute_attributes": why});
                let rows = ask("/v2/namespaces/m/query", query).await.1["rows"].take();
                let found = |row: &Value| json!([row["id"], row["why"][0]["match_ranges"][0]]);
                Value::from_iter(rows.as_array().unwrap().iter().map(found))
            };
            world.change_roster(|roster| _ = roster.features.remove(feature));
            sleep(ms(10_000)).await;
            let schema =
                json!({"text": {"type": "string", "full_text_search": {"tokenizer": "nori"}}});
            let rows =
                json!({"schema": schema, "upsert_columns": {"id": [0, 1, 2, 3, 4], "text": texts}});
            for name in ["m", "old"] {
                write(client, name, rows.clone()).await.unwrap();
                client.await_index(name).await;
            }
            world.change_roster(|roster| _ = roster.features.insert(feature.into()));
            sleep(ms(10_000)).await;
            assert_eq!(found("api").await, json!([[1, [0, 3]]]));

            write(client, "m", json!({"schema": {"text": {"full_text_search": true}}}))
                .await
                .unwrap();
            for _ in 0..2 {
                for (word, expected) in [
                    ("api", json!([[0, [0, 3]], [1, [0, 3]]])),
                    ("ＡＰＩ", json!([[0, [0, 3]], [1, [0, 3]]])),
                    ("データベース", json!([[2, [0, 8]]])),
                    ("법", json!([[3, [0, 3]]])),
                    ("契約", json!([[4, [0, 2]]])),
                ] {
                    assert_eq!(found(word).await, expected, "{word}");
                }
                client.await_index("m").await;
            }
            for (word, status) in [("契約，api", 200), ("ＡＰＩ", 400)] {
                let query = json!({"namespaces": ["m", "old"], "rank_by": ["text", "BM25", word], "top_k": 9});
                assert_eq!(ask("/v2/query", query).await.0, status, "{word}");
            }
        },
    );
}
