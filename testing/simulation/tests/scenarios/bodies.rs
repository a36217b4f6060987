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
            let path = "/v2/namespaces/drafts".into();
            assert_eq!(client.status_of(0, "DELETE", path, json!({})).await, 200);
        },
    );
}
