//! A name that leads into a `json` attribute means that part of its value, and nothing else.

use serde_json::{Value, json};

use super::across::{across, assert_refused, query, write};
use super::*;

async fn try_write(client: &Client, name: &str, body: Value) -> (u16, Value) {
    client.try_to_manage("POST", format!("/v2/namespaces/{name}"), body).await
}

#[test]
fn no_write_makes_an_attribute_whose_name_leads_into_json() {
    tell(
        |_| {},
        async |client| {
            let row =
                json!({"id": 1, "meta": {"sealed": true}, "flat.x": 1, "list": [], "list.x": 1});
            write(client, "a", json!({"upsert_rows": [row]})).await;
            let vector = json!({"type": "[2]f32", "ann": true, "nullable": true});
            for body in [
                json!({"patch_rows": [{"id": 1, "meta.sealed": true}]}),
                json!({"patch_rows": [{"id": 1, "meta.sealed": null}]}),
                json!({"patch_by_filter": {"filters": ["id", "Eq", 1], "patch": {"meta.to": {"$remove": ["bo"]}}}}),
                json!({"upsert_rows": [{"id": 2, "meta.a.b": 1}]}),
                json!({"upsert_rows": [{"id": 2, "flat": {"x": 2}}]}),
                json!({"upsert_rows": [{"id": 2, "list": [{"x": 2}]}]}),
                json!({"upsert_rows": [{"id": 2, "new": {"x": 2}, "new.x": 1}]}),
                json!({"schema": {"meta.sealed": "bool"}}),
                json!({"schema": {"meta": "json", "meta.v": vector}, "distance_metric": "cosine_distance"}),
                json!({"schema": {"flat": "json"}}),
            ] {
                assert_refused(try_write(client, "a", body).await, "leads into");
            }
            let ordinary = json!({"id": 1, "flat.x": 2, "flat.y": 3, "metal.x": 4});
            write(client, "a", json!({"patch_rows": [ordinary]})).await;
        },
    );
}

#[test]
fn a_namespace_that_has_such_a_name_keeps_its_values_but_tests_none() {
    tell(
        |_| {},
        async |client| {
            // As an export of an earlier release's namespace declares them.
            let text = json!({"type": "string", "full_text_search": true});
            let schema = json!({"meta": "json", "meta.sealed": "bool", "meta.note": text});
            let rows = json!([{"id": 1, "meta": {"sealed": true}}, {"id": 2, "meta.sealed": true}]);
            for _ in 0..2 {
                write(client, "a", json!({"schema": schema, "upsert_rows": rows})).await;
            }
            let all = json!({"limit": 9, "include_attributes": true});
            assert_eq!(query(client, "a", all).await.1["rows"], rows);

            let is_open = json!(["meta.sealed", "NotEq", true]);
            for mut asked in [
                json!({"filters": is_open}),
                json!({"filters": is_open, "unknown_attributes": "null"}),
                json!({"filters": ["Not", ["meta.note", "ContainsAnyToken", "sealed"]]}),
                json!({"filters": ["id", "NotIn", {"$select": "id", "filters": is_open}]}),
                json!({"rank_by": ["meta.sealed", "asc"]}),
                json!({"aggregate_by": {"n": ["Count"]}, "group_by": ["meta.sealed"]}),
            ] {
                asked["limit"] = 9.into();
                assert_refused(query(client, "a", asked.clone()).await, "ambiguous");
                assert_refused(across(client, &["a"], asked).await, "ambiguous");
            }
            assert_refused(
                try_write(client, "a", json!({"delete_by_filter": is_open})).await,
                "ambiguous",
            );

            write(client, "a", json!({"schema": {"meta.sealed": {"drop": true}}})).await;
            let path = json!({"meta": {"type": "json", "paths": {"sealed": "bool"}}});
            write(client, "a", json!({"schema": path})).await;
            let found = query(client, "a", json!({"filters": is_open, "limit": 9})).await;
            assert_eq!(found.1["rows"], json!([{"id": 2}]));
        },
    );
}

#[test]
fn an_excluded_path_is_gone_at_every_depth() {
    tell(
        |_| {},
        async |client| {
            let party = |name| json!({"name": name, "tax": {"id": "secret", "land": "NZ"}});
            let whole = json!({"pin": "secret", "pins": 2, "parties": [party("Ann"), [party("Bo")], 7], "parties.tax.id": "secret"});
            let schema = json!({"client": {"type": "json", "paths": {"pin": "string"}}});
            write(
                client,
                "a",
                json!({"schema": schema, "upsert_rows": [{"id": 1, "client": whole}]}),
            )
            .await;
            write(client, "b", json!({"upsert_rows": [{"id": 1, "client": [whole]}]})).await;
            let party = |name| json!({"name": name, "tax": {"land": "NZ"}});
            let left = json!({"pins": 2, "parties": [party("Ann"), [party("Bo")], 7]});

            let asked =
                json!({"limit": 9, "exclude_attributes": ["client.pin", "client.parties.tax.id"]});
            assert_eq!(
                query(client, "a", asked.clone()).await.1["rows"],
                json!([{"id": 1, "client": left}])
            );
            let (_, both) = across(client, &["a", "b"], asked.clone()).await;
            assert_eq!([&both["rows"][0]["client"], &both["rows"][1]["client"][0]], [&left; 2]);
            let (_, fused) =
                query(client, "a", json!({"queries": [asked, asked], "rerank_by": ["RRF"]})).await;
            assert_eq!(fused["results"][0]["rows"][0]["client"], left);
        },
    );
}

#[test]
#[should_panic(expected = "known bug small_misreadings")]
fn a_path_of_integers_takes_both_zeros_or_neither() {
    tell(
        |_| {},
        async |client| {
            let schema = json!({"source": {"type": "json", "paths": {"page": "int"}}});
            let rows =
                [(1, 0.0), (2, -0.0)].map(|(id, it)| json!({"id": id, "source": {"page": it}}));
            let body = json!({"schema": schema, "upsert_rows": rows});
            assert_eq!(try_write(client, "zeros", body).await.0, 200);
            let body = json!({"filters": ["source.page", "Eq", 0], "top_k": 9});
            let reply = client.manage("POST", "/v2/namespaces/zeros/query".into(), body).await;
            assert_ne!(reply["rows"].as_array().unwrap().len(), 1, "known bug small_misreadings");
        },
    );
}
