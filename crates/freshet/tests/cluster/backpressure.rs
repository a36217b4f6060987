//! With no indexer the backlog stops at its limit, and with one it drains unaided.

use freshet_local::{Client, Faults, KeyKind};
use futures::future::join_all;
use serde_json::json;

use crate::fixture::{Cluster, owner_of, pause, settled, until, until_true};
use crate::table::Table;

const LIMIT_BYTES: u64 = 1 << 20;
const BATCH_ROWS: u64 = 100;

async fn cluster_without_indexer() -> Cluster {
    let cluster = Cluster::start(3, &[&format!("--backlog-limit={LIMIT_BYTES}")]).await;
    cluster.indexer(0).kill().await;
    cluster
}

/// Sends a batch of new rows until it is accepted (true) or refused for the backlog (false).
async fn offer(table: &Table, client: &Client, batch: u64) -> bool {
    let client = client.clone().with_header("idempotency-key", &format!("{}-{batch}", table.name));
    let body = table.batch(batch * BATCH_ROWS..(batch + 1) * BATCH_ROWS, 1);
    let answered =
        async || client.write(&table.name, &body).await.ok().filter(|reply| reply.status < 500);
    let reply = until("the write is answered", answered).await;
    let is_refusal = reply.status == 429 && reply.headers.contains_key("retry-after");
    assert!(reply.status == 200 || is_refusal, "{reply:?}");
    !is_refusal
}

/// Offers three times the limit, all at once and through every node.
async fn flood(cluster: &Cluster) -> Table {
    let (clients, mut table) = (cluster.clients(), Table::new("flooded", 64));
    let offers =
        (0..120).zip(clients.iter().cycle()).map(|(batch, client)| offer(&table, client, batch));
    for (batch, accepted) in (0..).zip(join_all(offers).await) {
        if accepted {
            table.expect(batch * BATCH_ROWS..(batch + 1) * BATCH_ROWS, 1);
        }
    }
    table
}

#[tokio::test]
async fn the_backlog_limit_holds_across_a_takeover_until_an_indexer_returns() {
    let cluster = cluster_without_indexer().await;
    let mut table = flood(&cluster).await;
    let cast = cluster.cast(&table.name).await;
    let backlog =
        table.metadata(&cast.through_other).await["index"]["unindexed_bytes"].as_u64().unwrap();
    assert!((LIMIT_BYTES * 9 / 10..=LIMIT_BYTES).contains(&backlog), "{backlog}");
    assert!(table.rows.len() as u64 * 64 * 4 <= LIMIT_BYTES);
    table.check(&cast.through_other).await;

    let log_puts = async || cluster.traffic("flooded").await.unwrap().of(KeyKind::Log).put;
    let before = log_puts().await;
    assert!(!offer(&table, &cast.through_other, 200).await);
    assert_eq!(log_puts().await, before, "a refused write was sequenced");
    assert!(offer(&Table::new("neighbour", 64), &cast.through_owner, 0).await);

    cast.owner.kill().await;
    table.check(&cast.through_other).await;
    assert!(!offer(&table, &cast.through_other, 201).await);

    cluster.indexer(0).start().await.unwrap();
    table.until_indexed(&cast.through_other).await;
    assert!(offer(&table, &cast.through_other, 0x100).await);
    table.expect(0x100 * BATCH_ROWS..0x101 * BATCH_ROWS, 1);
    table.check(&cast.through_other).await;
}

#[tokio::test]
async fn writers_at_the_limit_are_answered_when_their_owner_is_fenced() {
    let cluster = cluster_without_indexer().await;
    let table = flood(&cluster).await;
    let cast = cluster.cast(&table.name).await;
    cluster.set_faults(&Faults::cut(&[cast.owner.name()])).await.unwrap();
    let writers = (200..210).map(async |batch| {
        pause((batch - 200) * 400).await;
        let body = table.batch(batch * BATCH_ROWS..(batch + 1) * BATCH_ROWS, 1);
        let reply = cast.through_owner.write(&table.name, &body).await.unwrap();
        assert!(matches!(reply.status, 429 | 503), "{reply:?}");
    });
    let takeover = async {
        let owner = async || owner_of(&table.name, &cast.through_other).await != cast.owner.name();
        until_true("another node owns it", owner).await;
        cluster.set_faults(&Faults::default()).await.unwrap();
    };
    tokio::join!(join_all(writers), takeover);
    table.check(&cast.through_owner).await;
}

#[tokio::test]
async fn a_batch_that_could_never_fit_is_too_large() {
    let cluster = Cluster::start(1, &["--backlog-limit=100000"]).await;
    let (client, mut table) = (cluster.client(0), Table::new("narrow", 64));
    table.upsert(&client, 0..10, 1).await;
    let reply = settled(async || client.write("narrow", &table.batch(0..1000, 2)).await).await;
    assert_eq!(reply.status, 413);
    table.check(&client).await;
}

#[tokio::test]
async fn an_idle_namespace_is_indexed_after_its_owner_died() {
    let cluster = cluster_without_indexer().await;
    let mut table = Table::new("orphan", 8);
    table.upsert(&cluster.client(0), 0..300, 1).await;
    let cast = cluster.cast(&table.name).await;
    cast.owner.kill().await;
    cluster.indexer(0).start().await.unwrap();
    table.until_indexed(&cast.through_other).await;
    table.check(&cast.through_other).await;
}

#[tokio::test]
async fn short_rows_meet_a_limit_on_their_number() {
    let cluster = Cluster::start(1, &[]).await;
    cluster.indexer(0).kill().await;
    let (client, table) = (cluster.client(0), Table::new("short", 1));
    for first in [0, 70_000, 140_000] {
        let ids: Vec<u64> = (first..first + 70_000).collect();
        table.write(&client, &json!({"upsert_columns": {"id": ids}})).await;
    }
    let one_more = json!({"upsert_rows": [{"id": 210_000}]});
    let answered =
        async || client.write(&table.name, &one_more).await.ok().filter(|reply| reply.status < 500);
    assert_eq!(until("the write is answered", answered).await.status, 429);

    cluster.indexer(0).start().await.unwrap();
    table.write(&client, &one_more).await;
    assert_eq!(table.metadata(&client).await["approx_row_count"], 210_001);
}

#[tokio::test]
async fn queries_that_share_a_pass_over_a_large_tail_each_get_their_own_answer() {
    let cluster = Cluster::start(1, &[]).await;
    cluster.indexer(0).kill().await;
    let (client, mut table) = (cluster.client(0), Table::new("long", 1024));
    // Overwritten rows count towards the tail's size, and spare the brute-force check.
    let body = table.batch(0..200, 1);
    for _ in 0..82 {
        table.write(&client, &body).await;
    }
    table.upsert(&client, 0..200, 2).await;

    let targets: Vec<_> = (0..64).map(|seed| table.vector(seed, 0)).collect();
    let searches = targets.iter().zip(0..).map(|(target, number)| {
        table.check_search(&client, "kNN", target, (number % 2 == 0).then_some(number % 10))
    });
    join_all(searches).await;
    let metrics = client.get("/metrics").await.unwrap().body;
    let metrics = String::from_utf8_lossy(&metrics);
    let shared =
        metrics.lines().find_map(|line| line.strip_prefix("freshet_shared_searches_total "));
    assert!(shared.unwrap().parse::<u64>().unwrap() >= 64, "{shared:?}");
}

#[tokio::test]
async fn beside_segments_a_query_joins_a_pass_only_if_much_of_the_tail_matches() {
    let cluster = Cluster::start(1, &[]).await;
    let (client, mut table) = (cluster.client(0), Table::new("long", 1024));
    table.upsert(&client, 100_000..100_020, 1).await;
    table.until_indexed(&client).await;
    cluster.indexer(0).kill().await;
    // Each of the tail's vectors has nine copies, whose ids are 2,000 apart.
    let mut body = table.batch(0..2_000, 1);
    for first in (0..18_000).step_by(2_000) {
        (0..2_000).for_each(|row| body["upsert_rows"][row]["id"] = json!(first + row));
        table.write(&client, &body).await;
    }

    let shared_so_far = async || {
        let metrics = client.get("/metrics").await.unwrap().body;
        let metrics = String::from_utf8_lossy(&metrics);
        let shared =
            metrics.lines().find_map(|it| it.strip_prefix("freshet_shared_searches_total "));
        shared.map_or(0, |count| count.parse::<u64>().unwrap())
    };
    for (filter, is_shared) in [(json!(["group", "Eq", 7]), false), (json!(["And", []]), true)] {
        for id in [7, 100_017] {
            let rank_by = json!(["vector", "kNN", table.vector(id, 1)]);
            let query = json!({"rank_by": rank_by, "top_k": 1, "filters": filter});
            assert_eq!(table.query(&client, &query).await["rows"][0]["id"], id);
        }
        assert_eq!(shared_so_far().await > 0, is_shared, "under {filter}");
    }
}

#[tokio::test]
async fn queries_that_wait_for_one_stuck_namespace_leave_turns_to_their_keys_others() {
    assert_eq!(status_beside_queries_of_stuck_namespaces(1).await, 200);
}

#[tokio::test]
async fn queries_that_wait_for_many_stuck_namespaces_leave_turns_too() {
    let status = status_beside_queries_of_stuck_namespaces(130).await;
    assert_eq!(status, 200);
}

async fn status_beside_queries_of_stuck_namespaces(stuck: usize) -> u16 {
    use freshet_emulator::{Faults, Profile};
    use futures::future::join_all;
    let cluster = Cluster::start(1, &[]).await;
    let client = cluster.client(0);
    let mut names = Vec::from_iter((0..130).map(|it| format!("n-{it}")));
    let row = serde_json::json!({"upsert_rows": [{"id": 1}]});
    for written in join_all(names.iter().map(|name| client.write(name, &row))).await {
        written.unwrap().ok().unwrap();
    }
    names.extend((0..stuck).map(|it| format!("stuck-{it}")));
    let all =
        Profile { key_contains: "stuck".into(), unavailable_share: 1.0, ..Profile::default() };
    cluster.set_faults(&Faults { all, ..Faults::default() }).await.unwrap();
    let search = async |names: &[String]| {
        let query = serde_json::json!({"namespaces": names, "top_k": 1}).to_string();
        client.send("POST", "/v2/query", query).await.unwrap().status
    };
    let narrow = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        search(&names[..2]).await
    };
    tokio::join!(join_all((0..8).map(|_| search(&names))), narrow).1
}
