//! Several calls of an SDK that have the very same bytes.

use serde_json::{Value, json};

use super::keys::{METADATA, NAMESPACE, call, send, write};
use super::*;

/// An SDK's attempt, made on the node itself.
async fn attempt(client: &Client, retry_count: u64, body: &Value) -> u16 {
    let request = http::Request::post(NAMESPACE).header("x-stainless-retry-count", retry_count);
    send(client, 0, request, body.clone()).await
}

async fn row_count(client: &Client) -> u64 {
    client.manage("GET", METADATA.into(), Value::Null).await["approx_row_count"].as_u64().unwrap()
}

fn with_a_small_backlog(plan: &mut Plan) {
    plan.settings.backlog_limit_bytes = 8_192;
}

/// Loads many more rows than such a backlog can delete at once, and gives the write that deletes some.
async fn load_for_partial_deletes(client: &Client) -> Value {
    for batch in 0..40 {
        let rows = Vec::from_iter((batch * 20..batch * 20 + 20).map(|id| json!({"id": id})));
        let load = ("POST", NAMESPACE, json!({"upsert_rows": rows}));
        while call(client, 0, batch, load.clone()).await != 200 {
            sleep(ms(500)).await;
        }
    }
    json!({"delete_by_filter": ["id", "Gte", 0], "delete_by_filter_allow_partial": true})
}

#[test]
fn an_sdks_loop_of_partial_deletes_goes_on_through_backpressure() {
    tell(with_a_small_backlog, async |client| {
        let delete = load_for_partial_deletes(client).await;
        let mut calls = 0;
        while row_count(client).await != 0 {
            assert_eq!(attempt(client, 0, &delete).await, 200);
            calls += 1;
        }
        assert!(calls > 2, "the backlog never filled");
        // The resend of one that was applied is still not applied again.
        client.await_index("keyed").await;
        assert_eq!(call(client, 0, 100, write(1)).await, 200);
        assert_eq!(attempt(client, 1, &delete).await, 503);
    });
}

#[test]
fn an_sdks_repeat_of_a_write_waits_for_room_where_a_new_write_gets_a_429() {
    tell(with_a_small_backlog, async |client| {
        let write = |id: u64| json!({"upsert_rows": [{"id": id, "text": "x".repeat(200)}]});
        assert_eq!(attempt(client, 0, &write(0)).await, 200);
        assert_eq!(attempt(client, 0, &json!({"deletes": [0]})).await, 200);
        let indexer = client.fleet.computer(client.fleet.plan.nodes).unwrap().pause();
        let mut rows = 0;
        while attempt(client, 0, &write(rows + 1)).await != 429 {
            rows += 1;
        }
        let resume = async {
            sleep(ms(3_000)).await;
            drop(indexer);
        };
        let repeat = write(0);
        assert_eq!(tokio::join!(attempt(client, 0, &repeat), resume).0, 200);
        assert_eq!(row_count(client).await, rows + 1);
    });
}

#[test]
fn another_calls_429_does_not_let_a_resend_take_effect_again() {
    tell(with_a_small_backlog, async |client| {
        let delete = load_for_partial_deletes(client).await;
        client.await_index("keyed").await;
        let indexer = client.fleet.computer(client.fleet.plan.nodes).unwrap().freeze();
        // This call loses its reply. The others are another client's, which gives up at its 429.
        assert_eq!(attempt(client, 0, &delete).await, 200);
        while attempt(client, 0, &delete).await != 429 {
            assert!(row_count(client).await > 0, "the backlog never filled");
        }
        drop(indexer);
        client.await_index("keyed").await;
        let rows = row_count(client).await;
        assert_eq!(attempt(client, 1, &delete).await, 503);
        assert_eq!(row_count(client).await, rows);
    });
}
