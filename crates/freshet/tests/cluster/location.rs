//! A cluster belongs to one location. A copy of its objects is another cluster, once adopted.

use std::time::Duration;

use freshet_bucket::Precondition;
use freshet_cluster::ROSTER_KEY;
use freshet_local::ExternalBucket;
use futures::future::join_all;
use serde_json::json;

use crate::fixture::{BINARY, Cluster, until_true};
use crate::proxy::Proxy;
use crate::server::{Server, store};
use crate::table::Table;

const ORIGINAL: &str = "s3://freshet/production";
const KEY: &str = "a-key-for-processes-started-by-hand";
/// A process that was to be refused, and still runs after this long, was not.
const MAX_RUN: Duration = Duration::from_secs(60);

fn command(bucket: &ExternalBucket, line: &str) -> tokio::process::Command {
    let mut command = tokio::process::Command::new(BINARY);
    command.args(line.split(' ')).args(["--bucket", &bucket.location]);
    command.env_clear().envs(bucket.variables()).env("FRESHET_THREADS", "2").kill_on_drop(true);
    command.env("FRESHET_LISTEN", "127.0.0.1:0").env("FRESHET_API_KEY", KEY);
    command
}

/// Runs `freshet` on `bucket` to its end. An error holds what it said.
async fn run(bucket: &ExternalBucket, line: &str) -> Result<(), String> {
    let output = tokio::time::timeout(MAX_RUN, command(bucket, line).output()).await;
    let output = output.unwrap_or_else(|_| panic!("`{line}` was not refused")).unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

async fn assert_refused(bucket: &ExternalBucket, line: &str, advice: &str) {
    let said = run(bucket, line).await.unwrap_err();
    assert!(said.contains(advice), "{said}");
}

async fn roster(bucket: &ExternalBucket) -> Option<Vec<u8>> {
    store(bucket).get(ROSTER_KEY, None).await.unwrap().map(|object| object.body.into())
}

async fn roster_names(bucket: &ExternalBucket, member: &str) -> bool {
    String::from_utf8_lossy(&roster(bucket).await.unwrap()).contains(member)
}

async fn copy(from: &ExternalBucket, to: &ExternalBucket) {
    let (from, to) = (store(from), store(to));
    for listed in from.list("", None, 1000).await.unwrap() {
        if let Some(object) = from.get(&listed.key, None).await.unwrap() {
            to.put(&listed.key, object.body, Precondition::None).await.unwrap();
        }
    }
}

/// A live cluster with indexed rows, and further rows that are only in its log.
async fn production(bucket: &ExternalBucket) -> (Cluster, Table) {
    let cluster = Cluster::start_on(Some(bucket.clone()), 1, &[]).await;
    let (client, mut table) = (cluster.client(0), Table::new("orders", 8));
    table.upsert(&client, 0..200, 1).await;
    table.until_indexed(&client).await;
    cluster.indexer(0).terminate().await;
    table.upsert(&client, 150..250, 2).await;
    (cluster, table)
}

async fn restore_drill(original: ExternalBucket, restored: ExternalBucket) {
    let (production, mut table) = production(&original).await;
    copy(&original, &restored).await;
    for line in ["node --name drill", "node --create-cluster", "indexer"] {
        assert_refused(&restored, line, "freshet adopt --bucket").await;
    }
    assert!(!roster_names(&original, "drill").await);

    run(&restored, "adopt").await.unwrap();
    let drill = Cluster::start_on(Some(restored), 2, &[]).await;
    let mut restored_table = table.clone();
    restored_table.check(&drill.client(0)).await;

    table.upsert(&production.client(0), 300..310, 3).await;
    restored_table.upsert(&drill.client(1), 400..410, 4).await;
    restored_table.until_indexed(&drill.client(0)).await;
    restored_table.check(&drill.client(0)).await;
    restored_table.delete_namespace(&drill.client(1)).await;
    production.restart_nodes(|node| node.wipe().unwrap()).await;
    table.check(&production.client(0)).await;
}

#[tokio::test]
async fn a_copy_under_another_prefix_is_refused_until_adopted() {
    let server = Server::start().await;
    restore_drill(server.at(ORIGINAL), server.at("s3://freshet/drill")).await;
}

#[tokio::test]
async fn a_copy_in_another_bucket_is_refused_until_adopted() {
    let server = Server::start().await;
    restore_drill(server.at(ORIGINAL), server.at("s3://backup/production")).await;
}

#[tokio::test]
async fn a_copy_of_the_same_name_on_another_server_is_refused_until_adopted() {
    let (first, second) = (Server::start().await, Server::start().await);
    restore_drill(first.at(ORIGINAL), second.at(ORIGINAL)).await;
}

#[tokio::test]
async fn a_copy_is_refused_by_its_name_when_the_original_is_gone() {
    let server = Server::start().await;
    let (original, restored) = (server.at(ORIGINAL), server.at("s3://freshet/drill"));
    let (production, table) = production(&original).await;
    production.node(0).kill().await;
    copy(&original, &restored).await;
    assert_refused(&restored, "node", &format!("was made for {ORIGINAL}")).await;
    run(&restored, "adopt").await.unwrap();
    table.check(&Cluster::start_on(Some(restored), 1, &[]).await.client(0)).await;
}

/// Nothing can tell this node that it is on a copy until the original wakes.
#[tokio::test]
async fn a_node_that_started_on_a_copy_while_the_original_was_silent_never_reaches_it() {
    let (first, second) = (Server::start().await, Server::start().await);
    let (original, restored) = (first.at(ORIGINAL), second.at(ORIGINAL));
    let (production, table) = production(&original).await;
    copy(&original, &restored).await;

    production.node(0).pause();
    let reserved = freshet_local::Port::any().unwrap();
    let port = reserved.address;
    let _node = command(&restored, &format!("node --name drill --listen {port}")).spawn().unwrap();
    until_true("it has joined the copy", async || roster_names(&restored, "drill").await).await;
    production.node(0).resume();

    let client = freshet_local::Client::new(&format!("http://{port}"))
        .with_header("authorization", &format!("Bearer {KEY}"));
    table.write(&client, &json!({"deletes": [1]})).await;
    table.check(&production.client(0)).await;
    assert!(!roster_names(&original, "drill").await);
}

#[tokio::test]
async fn one_store_behind_two_endpoints_is_one_cluster_and_cannot_be_adopted() {
    let server = Server::start().await;
    let direct = server.at(ORIGINAL);
    let proxy = Proxy::start(&direct.endpoint).await;
    let proxied = ExternalBucket { endpoint: proxy.url.clone(), ..direct.clone() };
    let (production, mut table) = production(&direct).await;

    // With no weight, it can only answer by calling the other node.
    let others = Cluster::start_on(Some(proxied.clone()), 0, &[]).await;
    others.add_node(&["--name=proxied", "--weight=0"]).await.unwrap();
    table.upsert(&others.client(0), 300..310, 3).await;
    table.check(&production.client(0)).await;

    assert_refused(&proxied, "adopt --force", "is running on it").await;
    table.check(&others.client(0)).await;
    let no_challenge_is_left =
        async || store(&direct).list("probes/", None, 1).await.unwrap().is_empty();
    until_true("the challenges are deleted", no_challenge_is_left).await;
}

#[tokio::test]
async fn adopting_where_silent_members_may_be_live_takes_force_and_loses_nothing() {
    let server = Server::start().await;
    let bucket = server.at(ORIGINAL);
    let (production, mut table) = production(&bucket).await;
    production.node(0).pause();
    assert_refused(&bucket, "adopt", "--force").await;
    run(&bucket, "adopt --force").await.unwrap();
    production.node(0).resume();

    let successor = Cluster::start_on(Some(bucket), 1, &[]).await;
    table.upsert(&successor.client(0), 0..10, 3).await;
    table.check(&successor.client(0)).await;
    let stale = production.client(0).query(&table.name, &json!({"top_k": 1})).await.unwrap();
    assert_eq!(stale.status, 503);
}

#[tokio::test]
async fn a_roster_that_is_lost_damaged_or_old_is_reported_and_adopting_by_force_mends_it() {
    let server = Server::start().await;
    let (bucket, key) = (server.at(ORIGINAL), [ROSTER_KEY.to_owned()]);
    let (mut cluster, mut table) = production(&bucket).await;
    let first = roster(&bucket).await.unwrap();
    let put_back = async |body: Vec<u8>| {
        store(&bucket).put(ROSTER_KEY, body.into(), Precondition::None).await.unwrap();
    };
    // The last is from before two adoptions, so its own version says nothing of the heads' owners.
    for (version, body) in (3..).zip([None, Some(b"damaged".to_vec()), Some(first.clone())]) {
        join_all(cluster.processes().iter().map(|process| process.kill())).await;
        match body.clone() {
            Some(body) => put_back(body).await,
            None => store(&bucket).delete(&key).await.unwrap(),
        }
        if body.as_ref() == Some(&first) {
            let misled = Cluster::start_on(Some(bucket.clone()), 1, &[]).await;
            let client = misled.client(0);
            let reply = client.query(&table.name, &json!({"top_k": 1})).await.unwrap();
            assert_eq!(reply.status, 503);
            let metrics = client.get("/metrics").await.unwrap().body;
            let metrics = String::from_utf8_lossy(&metrics).into_owned();
            let count =
                metrics.lines().find_map(|it| it.strip_prefix("freshet_roster_distrusted_total "));
            assert!(count.is_some_and(|count| count != "0"), "{count:?}");
            join_all(misled.processes().iter().map(|process| process.kill())).await;
        } else {
            assert_refused(&bucket, "node", "freshet adopt --force").await;
        }
        assert_refused(&bucket, "adopt", "--force").await;
        run(&bucket, "adopt --force").await.unwrap();
        cluster = Cluster::start_on(Some(bucket.clone()), 1, &[]).await;
        table.check(&cluster.client(0)).await;
        table.upsert(&cluster.client(0), 0..10, version).await;
    }
}

/// No head names an owner, so only the roster's floor can tell.
#[tokio::test]
async fn verify_reports_a_roster_from_before_an_adoption_and_none_that_was_just_adopted() {
    let server = Server::start().await;
    let bucket = server.at(ORIGINAL);
    let write_and_stop = async || {
        let cluster = Cluster::start_on(Some(bucket.clone()), 1, &[]).await;
        Table::new("released", 4).upsert(&cluster.client(0), [1], 1).await;
        cluster.node(0).terminate().await;
        join_all(cluster.processes().iter().map(|process| process.kill())).await;
    };
    write_and_stop().await;
    let first = roster(&bucket).await.unwrap();
    for _ in 0..2 {
        run(&bucket, "adopt --force").await.unwrap();
        run(&bucket, "verify").await.unwrap();
        write_and_stop().await;
    }
    store(&bucket).put(ROSTER_KEY, first.into(), Precondition::None).await.unwrap();
    assert_refused(&bucket, "verify", "the roster is not sound").await;
    run(&bucket, "adopt --force").await.unwrap();
    run(&bucket, "verify").await.unwrap();
}

#[tokio::test]
async fn a_mistyped_prefix_is_an_error_that_says_what_to_run() {
    let server = Server::start().await;
    let mistyped = server.at("s3://freshet/prodcution");
    for role in ["node", "indexer"] {
        assert_refused(&mistyped, role, "--create-cluster").await;
    }
    assert_refused(&mistyped, "adopt", "no readable `roster`").await;
    assert!(roster(&mistyped).await.is_none());

    let _node = command(&mistyped, "node --create-cluster").spawn().unwrap();
    until_true("the cluster exists", async || roster(&mistyped).await.is_some()).await;
}

/// Each join would bring it a version closer to its floor, until it passed for the latest.
#[tokio::test]
async fn no_process_joins_a_roster_that_is_older_than_its_floor() {
    let server = Server::start().await;
    let bucket = server.at(ORIGINAL);
    let (cluster, mut table) = production(&bucket).await;
    let older = roster(&bucket).await.unwrap();
    cluster.restart_nodes(|_| {}).await;
    table.upsert(&cluster.client(0), 0..10, 3).await;
    join_all(cluster.processes().iter().map(|process| process.kill())).await;
    store(&bucket).put(ROSTER_KEY, older.into(), Precondition::None).await.unwrap();
    for command in ["node", "indexer"] {
        assert_refused(&bucket, command, "freshet adopt --force").await;
    }
    assert_refused(&bucket, "verify", "the roster is not sound").await;
    run(&bucket, "adopt --force").await.unwrap();
    table.check(&Cluster::start_on(Some(bucket.clone()), 1, &[]).await.client(0)).await;
}
