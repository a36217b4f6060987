//! A request is charged for what its body is parsed into, and for the blocks that it leads to.

use serde_json::json;

use super::*;

#[test]
fn small_bodies_that_parse_into_much_memory_take_turns() {
    const POOL_BYTES: usize = 8 << 20;
    tell(
        |plan| (plan.nodes, plan.settings.request_memory_bytes) = (1, POOL_BYTES as u64),
        async |client| {
            let mut body = json!({"upsert_columns": {"id": Vec::from_iter(0..150)}});
            (0..200)
                .for_each(|name| body["upsert_columns"][format!("c{name}")] = json!(vec![0; 150]));
            let write = || client.status_of(0, "POST", "/v2/namespaces/wide".into(), body.clone());
            // All the bodies together are a small part of the pool.
            assert!(12 * body.to_string().len() < POOL_BYTES / 10);

            // While the namespace cannot be opened, a write holds only its body and what that was parsed into.
            let world = &client.fleet.world;
            let (cut, healed) = (world.cut(Place::Processes, Place::Bucket), world.now() + ms(500));
            let heal = async {
                sleep(ms(500)).await;
                drop(cut);
            };
            let timed = async |_| (write().await, world.now() < healed);
            let (replies, ()) = tokio::join!(biased; join_all((0..12).map(timed)), heal);
            let refused_at_once = replies.iter().filter(|it| **it == (429, true)).count();
            assert!((4..12).contains(&refused_at_once), "{replies:?}");
            assert!(replies.iter().all(|(status, _)| matches!(status, 200 | 429)), "{replies:?}");
            assert_eq!(write().await, 200);
        },
    );
}

#[test]
fn a_small_filter_is_charged_for_the_blocks_that_it_pins() {
    const ROWS: usize = 220;
    tell(
        |plan| (plan.nodes, plan.cache_bytes, plan.settings.request_memory_bytes) = (1, 1, 8 << 20),
        async |client| {
            // Each value has a page of the column to itself.
            for id in 0..ROWS {
                let row = json!({"id": id, "draft": format!("{id:03}{}", "x".repeat(200_000))});
                let (path, body) = ("/v2/namespaces/drafts".into(), json!({"upsert_rows": [row]}));
                assert_eq!(client.status_of(0, "POST", path, body).await, 200);
            }
            client.await_index("drafts").await;
            let memory = client.fleet.node(0).unwrap().namespaces().memory().clone();
            // While memory is tight, its turn allows it next to nothing uncharged.
            let cases = [
                (ROWS / 2, false, 200),
                (ROWS, false, 413),
                (ROWS, true, 413),
                (ROWS / 2, true, 429),
                (5, true, 200),
            ];
            for (pages, is_tight, status) in cases {
                memory.set_tight(is_tight);
                let drafts = Vec::from_iter((0..pages).map(|id| format!("{id:03}w")));
                let query = json!({"top_k": 1, "filters": ["draft", "In", drafts]});
                let path = "/v2/namespaces/drafts/query".into();
                assert_eq!(client.status_of(0, "POST", path, query).await, status);
                // A key that has had a 429 is refused at once for a moment.
                sleep(ms(2_000)).await;
            }
            memory.set_tight(false);
            // The blocks fit, and so do the rows, but waiting could never make room for both.
            let drafts = (0..180).map(|id| format!("{id:03}w"));
            let filter = json!(["Not", ["draft", "In", Vec::from_iter(drafts)]]);
            let mut statuses = Vec::new();
            for top_k in 1..=12 {
                let query = json!({"top_k": top_k, "filters": filter, "include_attributes": true});
                let path = "/v2/namespaces/drafts/query".into();
                statuses.push(client.status_of(0, "POST", path, query).await);
            }
            statuses.dedup();
            assert_eq!(statuses, [200, 413]);
            let path = "/v2/namespaces/drafts".into();
            assert_eq!(client.status_of(0, "DELETE", path, json!({})).await, 200);
        },
    );
}

#[test]
fn only_the_legal_tokenizer_charges_for_the_other_readings_of_initials() {
    tell(
        |plan| (plan.nodes, plan.settings.request_memory_bytes) = (1, 8 << 20),
        async |client| {
            let send = async |end: &str, body| {
                client.status_of(0, "POST", format!("/v2/namespaces/texts{end}"), body).await
            };
            let text = |search| json!({"type": "string", "full_text_search": search});
            let schema =
                json!({"plain": text(json!(true)), "legal": text(json!({"tokenizer": "legal"}))});
            assert_eq!(send("", json!({"schema": schema, "upsert_rows": [{"id": 1}]})).await, 200);
            let phrase = format!("{} {}", "N. Y. ".repeat(125), ";".repeat(7250));
            for (name, status) in [("plain", 200), ("legal", 413)] {
                let filter =
                    json!(["Or", vec![json!([name, "ContainsTokenSequence", phrase]); 16]]);
                assert_eq!(send("/query", json!({"top_k": 1, "filters": filter})).await, status);
                assert_eq!(send("", json!({"delete_by_filter": filter})).await, status);
            }
        },
    );
}

#[test]
fn a_partial_write_by_filter_does_as_many_rows_as_its_memory_allows() {
    const BATCH: usize = 3000;
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.nodes, plan.cache_bytes, plan.settings.request_memory_bytes) = (1, 1, 4 << 20);
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        let write = |body| client.manage("POST", "/v2/namespaces/long-ids".into(), body);
        for batch in 0..20 {
            let numbers = batch * BATCH..(batch + 1) * BATCH;
            let ids = numbers.clone().map(|it| format!("{it:05}{}", "-".repeat(59)));
            let kinds = Vec::from_iter(numbers.map(|it| it % 16));
            write(json!({"upsert_columns": {"id": Vec::from_iter(ids), "kind": kinds}})).await;
        }
        // The second filter's rows are far apart, so that even a few lead to every block of ids.
        for operator in ["Gt", "Eq"] {
            client.await_index("long-ids").await;
            let filter = json!(["kind", operator, 0]);
            let body = json!({"delete_by_filter": filter, "delete_by_filter_allow_partial": true});
            let reply = write(body).await;
            assert!(
                reply["rows_affected"].as_u64() > Some(50) && reply["rows_remaining"] == true,
                "{reply}"
            );
        }
    });
    told.unwrap();
}

#[test]
fn no_request_but_a_write_may_be_longer_than_a_query() {
    let told = world::run(0, async |world| {
        let client = Client::new(Fleet::launch(&world, Plan::default()));
        client.fleet.settle().await;
        create(&client).await;
        let body = json!({"filters": ["id", "Eq", "x".repeat(17 << 20)]});
        let path = format!("/v1/namespaces/{NAME}/_debug/recall");
        assert_eq!(client.status_of(0, "POST", path, body).await, 413);
    });
    told.unwrap();
}
