//! What nodes record of requests: the audit log, usage, and where a query's time went.

use std::io::Write;

use freshet_emulator::{Faults, Profile};
use freshet_local::{Client, Latency};
use serde_json::{Value, json};

use crate::access::{Tenants, send};
use crate::fixture::{Cluster, Folder, gauge, until, until_true};
use crate::tool::tool;

const CASE: &str = "/v2/namespaces/a-case";
const QUERY: &str = "/v2/namespaces/a-case/query";
const METADATA: &str = "/v1/namespaces/a-case/metadata";
const ROWS: &str = r#"{"upsert_rows":[{"id":"x\"}\n\u2028","text":"privileged"},{"id":"y"}]}"#;
const SEARCH: &str =
    r#"{"top_k":5,"filters":["text","Eq","privileged"],"include_attributes":true}"#;

fn records(log: &str) -> Vec<Value> {
    let lines = log.split_inclusive('\n').filter(|it| it.starts_with('{') && it.ends_with('\n'));
    lines.map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Those that have all the `fields`.
fn having(records: &[Value], fields: Value) -> Vec<Value> {
    let fields = fields.as_object().unwrap();
    let matches = |record: &&Value| fields.iter().all(|(name, value)| record[name] == *value);
    records.iter().filter(matches).cloned().collect()
}

/// The records in `file`, once one has all the `fields`.
async fn once_logged(file: &std::path::Path, fields: Value) -> Vec<Value> {
    until(&format!("{fields} is logged"), async || {
        let records = records(&std::fs::read_to_string(file).ok()?);
        (!having(&records, fields.clone()).is_empty()).then_some(records)
    })
    .await
}

async fn post(client: &Client, path: &str, body: &str) -> Value {
    send(client, "POST", path, body).await.ok().unwrap()
}

#[tokio::test]
async fn deletions_holds_and_denials_are_logged_by_default_without_a_secret_or_a_text() {
    let tenants = Tenants::start().await;
    let key = tenants.mint("acme --access write --prefix a-").await;
    // One of the two nodes is not the owner, and parses no body.
    for node in 0..2 {
        let admin = tenants.cluster.client(node);
        let ann = tenants.client(node, &key).with_header("x-freshet-actor", r#"ann","key":"admin"#);
        let stranger = tenants.client(node, "a-mistyped-secret").with_header("x-request-id", "r-1");
        for (client, method, path, body, status) in [
            (&ann, "POST", CASE, ROWS, 200),
            (&ann, "POST", QUERY, SEARCH, 200),
            (&ann, "POST", CASE, r#"{"delete_by_filter":["text","Eq","privileged"]}"#, 200),
            (&ann, "PATCH", METADATA, r#"{"read_only":true}"#, 200),
            (&ann, "PATCH", METADATA, r#"{"read_only":false}"#, 403),
            (&ann, "DELETE", CASE, "", 400),
            (&ann, "POST", "/v2/query", r#"{"namespaces":["a-case","b"],"top_k":1}"#, 403),
            (&stranger, "POST", QUERY, SEARCH, 401),
            (&admin, "PATCH", METADATA, r#"{"read_only":false}"#, 200),
            (&ann, "DELETE", CASE, "", 200),
        ] {
            assert_eq!(send(client, method, path, body).await.status, status, "{method} {body}");
        }
        let last =
            json!({"operation": "delete", "status": 200, "key": "acme", "address": "127.0.0.1"});
        let log = once_logged(tenants.cluster.node(node).log(), last).await;
        for fields in [
            json!({"operation": "write", "status": 200}),
            json!({"rows_deleted": 1, "key": "acme", "actor": r#"ann","key":"admin"#}),
            json!({"read_only": true, "status": 200, "namespace": "a-case"}),
            json!({"read_only": false, "status": 403, "key": "acme"}),
            json!({"operation": "delete", "status": 400}),
            json!({"namespaces": ["a-case", "b"], "status": 403}),
            json!({"operation": "query"}),
            json!({"request_id": "r-1", "status": 401, "key_id": null, "namespace": "a-case"}),
            json!({"read_only": false, "status": 200, "key": "admin"}),
        ] {
            assert_eq!(having(&log, fields.clone()).len(), 1, "{fields} in {log:#?}");
        }
        let key_id = &having(&log, json!({"key": "acme"}))[0]["key_id"];
        assert!(
            std::fs::read_to_string(tenants.file()).unwrap().contains(key_id.as_str().unwrap())
        );
        for secret in [&key, tenants.cluster.api_key(), "mistyped", "privileged"] {
            assert!(!json!(log).to_string().contains(secret), "{secret}");
        }
    }
}

#[tokio::test]
async fn the_log_says_how_a_copy_in_the_background_ended() {
    let tenants = Tenants::start().await;
    let key = tenants.mint("acme --access write --prefix a-").await;
    post(&tenants.client(0, &key), CASE, ROWS).await;
    // Only an admin key may ask for a copy that is not read-only, and the last finds the name in use.
    for (read_only, status) in [(false, 403), (true, 200), (true, 400)] {
        let id = status.to_string();
        let ann = tenants.client(0, &key).with_header("x-request-id", &id);
        let body = json!({"copy_from_namespace": "a-case", "read_only": read_only});
        post(&ann, "/v2/namespaces/a-hold/async", &body.to_string()).await;
        let end = json!({"operation": "background_copy_end", "request_id": id});
        let log = having(&once_logged(tenants.cluster.node(0).log(), end.clone()).await, end);
        let fields =
            json!({"status": status, "key": "acme", "source": "a-case", "read_only": read_only});
        assert_eq!(having(&log, fields).len(), 1, "{log:#?}");
    }
}

#[tokio::test]
async fn the_log_in_the_bucket_says_who_read_which_rows_and_usage_adds_up_what_replies_billed() {
    let cluster = Cluster::start(2, &["--audit=rows", "--audit-log=bucket"]).await;
    let written = post(&cluster.client(0), CASE, ROWS).await;
    let mut found = Value::Null;
    for client in cluster.clients() {
        found = post(&client.with_header("x-freshet-actor", "ann"), QUERY, SEARCH).await;
    }
    post(&cluster.client(0), "/v2/query", r#"{"prefix":"a-","top_k":1}"#).await;
    send(&cluster.client(0), "POST", "/v2/namespaces/absent/query", SEARCH).await;
    futures::future::join_all(cluster.nodes().iter().map(|node| node.terminate())).await;

    let printed = tool(&cluster, "audit --from 1h --namespace a-case").await.ok().stdout;
    assert!(printed.is_ascii() && !printed.contains("privileged") && !printed.contains("absent"));
    let (log, id) = (records(&printed), &found["rows"][0]["id"]);
    let stamp = &found["performance"]["last_included_write_at"];
    let read = json!({"actor": "ann", "ids": [id], "last_included_write_at": stamp});
    assert_eq!(having(&log, read).len(), 2, "{printed}");
    assert_eq!(having(&log, json!({"ids": [id, "y"], "status": 200})).len(), 1, "{printed}");
    assert_eq!(having(&log, json!({"ids": [["a-case", id]]})).len(), 1, "{printed}");
    assert_eq!(tool(&cluster, "audit --from 2d --to 1d").await.ok().stdout, "");

    let usage = records(&tool(&cluster, "usage --by key,namespace --json").await.ok().stdout);
    let twice = |name: &str| found["billing"][name].as_u64().unwrap() * 2;
    let billed = json!({
        "key": "admin", "namespace": "a-case", "queries": 2, "writes": 1,
        "bytes_queried": twice("billable_logical_bytes_queried"),
        "bytes_returned": twice("billable_logical_bytes_returned"),
        "bytes_written": written["billing"]["billable_logical_bytes_written"],
    });
    assert_eq!((usage.len(), having(&usage, billed).len()), (2, 1), "{usage:#?}");
    assert!(tool(&cluster, "usage").await.ok().stdout.starts_with("KEY    REQUESTS"));
    tool(&cluster, "usage --from 1d --to 2d").await.failed("--to must be later");
}

#[tokio::test]
async fn a_slow_query_is_logged_with_the_times_of_its_reply_also_after_the_file_is_rotated() {
    let folder = Folder::new();
    let file = folder.0.path().join("audit.jsonl");
    let flags = ["--slow-query=0", &format!("--audit-log={}", file.display())];
    let cluster = Cluster::start(1, &flags).await;
    let client = cluster.client(0);
    post(&client, CASE, ROWS).await;
    std::fs::rename(&file, file.with_extension("old")).unwrap();
    cluster.restart_nodes(|node| node.wipe().unwrap()).await;
    let times = post(&client, QUERY, SEARCH).await["performance"].take();
    // A sweep may have opened it first.
    assert!(times["cache_temperature"] != "cold" || times["bucket_ms"].as_f64() > Some(0.0));
    let log = once_logged(&file, json!({"slow": true, "status": 200})).await;
    let record = log.last().unwrap();
    assert!(record["cpu_ms"].as_f64() > Some(0.0), "{record}");
    let status = client.get("/admin/status").await.unwrap().ok().unwrap();
    let shown = status["slow_queries"].as_array().unwrap().last().unwrap();
    assert_eq!(
        [&shown["namespace"], &shown["total_ms"]],
        [&record["namespace"], &record["total_ms"]]
    );
    assert_eq!(shown["stages"]["cpu_ms"], record["cpu_ms"]);
    for stage in ["freshness_wait_ms", "queue_ms", "cpu_ms", "disk_ms", "bucket_ms", "restarts"] {
        assert_eq!(times[stage], record[stage].as_f64().unwrap().round() as u64, "{stage}");
    }
}

/// Sends a request that the bucket holds up, and hangs up in the middle of it.
async fn abandon(cluster: &Cluster, client: &Client, path: &str, body: &'static str) {
    let latency = Some(Latency::between(4000, 4000));
    let all = Profile { key_contains: "a-case".into(), latency, ..Profile::default() };
    cluster.set_faults(&Faults { all, ..Faults::default() }).await.unwrap();
    tokio::select! {
        _ = client.send("POST", path, body) => panic!("it was not held up"),
        () = crate::fixture::pause(2000) => {}
    }
    cluster.set_faults(&Faults::default()).await.unwrap();
}

#[tokio::test]
async fn a_query_across_namespaces_is_logged_with_their_names_though_its_client_hangs_up() {
    let cluster = Cluster::start(1, &["--audit=reads"]).await;
    let query = r#"{"namespaces":["a-case","b"],"ignore_missing":true,"top_k":1}"#;
    abandon(&cluster, &cluster.client(0), "/v2/query", query).await;
    let log = once_logged(cluster.node(0).log(), json!({"status": 499})).await;
    assert_eq!(having(&log, json!({"namespaces": ["a-case", "b"]})).len(), 1, "{log:#?}");
}

#[tokio::test]
async fn a_deletion_is_logged_though_its_client_hangs_up() {
    let cluster = Cluster::start(1, &[]).await;
    let (node, client, key) = (cluster.node(0), cluster.client(0), cluster.api_key());
    let unanswered = json!({"operation": "delete", "status": 499, "may_be_applied": true});
    until_true("a client has hung up before its answer", async || {
        post(&client, CASE, ROWS).await;
        let mut socket = std::net::TcpStream::connect(node.url().replace("http://", "")).unwrap();
        let head =
            format!("DELETE {CASE} HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {key}\r\n\r\n");
        socket.write_all(head.as_bytes()).unwrap();
        gauge(&client, "freshet_requests_in_flight").await;
        drop(socket);
        let log = records(&std::fs::read_to_string(node.log()).unwrap());
        !having(&log, unanswered.clone()).is_empty()
    })
    .await;
}

#[tokio::test]
async fn a_deferred_deletion_serves_only_its_own_key_and_is_logged_with_its_actor() {
    let tenants = Tenants::start().await;
    let own = tenants.mint("acme --access write --prefix a-").await;
    let other = tenants.mint("acme --access write --prefix a-").await;
    post(&tenants.client(0, &own), CASE, ROWS).await;
    let headers = "Prefer: respond-async\r\nX-Stainless-Lang: python\r\nX-Stainless-Retry-Count: 0\r\n\
                   X-Freshet-Actor: ann\r\nX-Request-Id: r-1\r\nConnection: close\r\n";
    let mut stream =
        std::net::TcpStream::connect(tenants.cluster.urls()[0].replace("http://", "")).unwrap();
    stream
        .write_all(crate::raw::head(&format!("DELETE {CASE}"), &own, 0, headers).as_bytes())
        .unwrap();
    let reply = std::io::read_to_string(stream).unwrap();
    let path = reply.lines().find_map(|it| it.strip_prefix("location: ../..")).unwrap();
    assert_eq!(send(&tenants.client(0, &other), "GET", path, "").await.status, 403);
    assert_eq!(send(&tenants.client(0, &own), "GET", path, "").await.status, 200);
    let record = json!({"operation": "delete", "status": 200});
    let log = once_logged(tenants.cluster.node(0).log(), record).await;
    assert_eq!(having(&log, json!({"status": 200, "actor": "ann", "request_id": "r-1"})).len(), 1);
}

#[tokio::test]
async fn a_denied_fetch_is_logged_as_its_change_and_with_its_actor_only_for_its_own_key() {
    let tenants = Tenants::start().await;
    let own = tenants.mint("acme --access write --prefix a-").await;
    let other = tenants.mint("acme --access write --prefix a-").await;
    let sdk = tenants
        .client(0, &own)
        .with_header("prefer", "respond-async")
        .with_header("x-stainless-lang", "python")
        .with_header("x-stainless-retry-count", "0")
        .with_header("x-freshet-actor", "ann")
        .with_header("x-request-id", "r-1");
    let deferred = sdk.delete("a-case").await.unwrap();
    let path = deferred.headers["location"].to_str().unwrap().strip_prefix("../..").unwrap();
    assert_eq!(send(&tenants.client(0, &other), "GET", path, "").await.status, 403);
    let entries = std::fs::read_to_string(tenants.file()).unwrap();
    let expired = entries.replace("checksum", "expires = \"2001-01-01T00:00:00Z\" #");
    std::fs::write(tenants.file(), expired).unwrap();
    tenants.until_status(&own, 401).await;
    let fetcher = tenants.client(0, &own).with_header("x-forwarded-for", "last");
    assert_eq!(send(&fetcher, "GET", path, "").await.status, 401);
    let log = once_logged(tenants.cluster.node(0).log(), json!({"forwarded_for": "last"})).await;
    let deletions = having(&log, json!({"operation": "delete", "namespace": "a-case"}));
    for fields in [
        json!({"status": 403, "actor": null}),
        json!({"status": 401, "actor": "ann", "request_id": "r-1"}),
    ] {
        assert_eq!(having(&deletions, fields).len(), 1, "{log:#?}");
    }
}

#[tokio::test]
async fn the_ids_in_groups_aggregates_and_ground_truth_are_logged() {
    let cluster = Cluster::start(1, &["--audit=rows"]).await;
    let rows =
        r#"{"distance_metric":"cosine_distance","upsert_rows":[{"id":7,"vector":[1,2],"n":1}]}"#;
    post(&cluster.client(0), CASE, rows).await;
    let recall = "/v1/namespaces/a-case/_debug/recall";
    for (path, body, mut fields) in [
        (
            QUERY,
            r#"{"aggregate_by":{"rows":["Count"]},"group_by":["n","id"],"top_k":5}"#,
            json!({"request_id": "groups", "rows_returned": 1, "billable_logical_bytes_returned": 16}),
        ),
        (
            QUERY,
            r#"{"aggregate_by":{"all":["Distinct","id"],"id":["Max","n"]}}"#,
            json!({"request_id": "aggregates", "billable_logical_bytes_returned": 16}),
        ),
        (
            recall,
            r#"{"rank_by":["vector","ANN",[1,0]],"include_ground_truth":true}"#,
            json!({"request_id": "recall", "rows_returned": 1}),
        ),
    ] {
        let id = fields["request_id"].as_str().unwrap();
        post(&cluster.client(0).with_header("x-request-id", id), path, body).await;
        let log = once_logged(cluster.node(0).log(), json!({"request_id": id})).await;
        fields["ids"] = json!([7]);
        assert_eq!(having(&log, fields).len(), 1, "{log:#?}");
    }
}

#[tokio::test]
async fn a_kill_loses_no_record_of_an_acknowledged_deletion_or_of_a_lifted_hold() {
    let cluster = Cluster::start(1, &["--audit-log=bucket"]).await;
    let client = cluster.client(0);
    post(&client, CASE, ROWS).await;
    for body in [r#"{"read_only":true}"#, r#"{"read_only":false}"#] {
        send(&client, "PATCH", METADATA, body).await.ok().unwrap();
    }
    send(&client, "DELETE", CASE, "").await.ok().unwrap();
    cluster.node(0).kill().await;
    let log = records(&tool(&cluster, "audit --from 1h").await.ok().stdout);
    for fields in [json!({"read_only": false}), json!({"operation": "delete"})] {
        assert_eq!(having(&log, fields).len(), 1, "{log:#?}");
    }
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_record_that_a_full_disk_cut_off_is_written_whole() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    let folder = Folder::new();
    let file = folder.0.path().join("audit.jsonl");
    for flags in [&[&*format!("--audit-log={}", file.display())][..], &[]] {
        let cluster = Cluster::start(1, flags).await;
        let (node, client) = (cluster.node(0), cluster.client(0));
        crate::key_lifecycle::restart_after(&node, "trap '' XFSZ").await;
        post(&client, CASE, ROWS).await;
        let log = if flags.is_empty() { node.log() } else { &file };
        let pid = Pid::from_raw(node.pid().unwrap() as i32);
        let limit = |current| prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None });
        limit(Some(log.metadata().unwrap().len() + 30)).unwrap();
        post(&client, CASE, r#"{"deletes":["y"]}"#).await;
        if flags.is_empty() {
            let mut shared = std::fs::File::options().append(true).open(log).unwrap();
            shared.write_all(b"half of another line").unwrap();
        } else {
            std::fs::rename(log, log.with_extension("old")).unwrap();
        }
        limit(None).unwrap();
        let is_whole = |line: &str| line.parse::<Value>().is_ok_and(|it| it["rows_deleted"] == 1);
        let is_logged =
            async || std::fs::read_to_string(log).is_ok_and(|it| it.lines().any(is_whole));
        until_true("the record is whole", is_logged).await;
    }
}

#[tokio::test]
async fn a_node_whose_successor_started_first_saves_its_usage() {
    let cluster = Cluster::start(1, &[]).await;
    let (node, client) = (cluster.node(0), cluster.client(0));
    post(&client, CASE, ROWS).await;
    let bucket = cluster.bucket_for("successor");
    let mut successor = tokio::process::Command::new(crate::fixture::BINARY);
    successor.args(["node", "--listen=127.0.0.1:0", "--api-key=any", "--log=off"]);
    successor.args(["--name", node.name(), "--bucket", &bucket.location]);
    successor.envs(bucket.variables()).env("AWS_ALLOW_HTTP", "true").env("NO_PROXY", "127.0.0.1");
    let _successor = successor.kill_on_drop(true).spawn().unwrap();
    until_true("it is replaced", async || client.get("/readyz").await.unwrap().status != 200).await;
    node.terminate().await;
    let usage = records(&tool(&cluster, "usage --json").await.ok().stdout);
    assert_eq!(having(&usage, json!({"writes": 1})).len(), 1, "{usage:#?}");
}

#[tokio::test]
async fn a_kill_loses_no_record_of_a_deletion_that_was_acknowledged_while_the_log_failed() {
    let folder = Folder::new();
    let file = folder.0.path().join("audit.jsonl");
    let flags = [&*format!("--audit-log={}", file.display()), "--audit=rows"];
    let cluster = Cluster::start(1, &flags).await;
    post(&cluster.client(0), CASE, ROWS).await;
    once_logged(&file, json!({"rows_upserted": 2})).await;
    std::fs::remove_file(&file).and_then(|()| std::fs::create_dir(&file)).unwrap();
    post(&cluster.client(0), CASE, r#"{"deletes":["y"]}"#).await;
    send(&cluster.client(0), "DELETE", CASE, "").await.ok().unwrap();
    cluster.node(0).kill().await;
    let log = records(&tool(&cluster, "audit --from 1h").await.ok().stdout);
    for fields in [json!({"rows_deleted": 1, "ids": null}), json!({"operation": "delete"})] {
        assert_eq!(having(&log, fields).len(), 1, "{log:#?}");
    }
}

#[tokio::test]
async fn no_deletion_is_acknowledged_while_its_record_cannot_be_written() {
    let cluster = Cluster::start(1, &["--audit-log=bucket"]).await;
    post(&cluster.client(0), CASE, ROWS).await;
    let all =
        Profile { key_contains: "audit/".into(), unavailable_share: 1.0, ..Profile::default() };
    cluster.set_faults(&Faults { all, ..Faults::default() }).await.unwrap();
    let client = cluster.client(0).with_header("idempotency-key", "deletion-1");
    assert_eq!(client.send("DELETE", CASE, "").await.unwrap().status, 503);
    cluster.set_faults(&Faults::default()).await.unwrap();
    send(&client, "DELETE", CASE, "").await.ok().unwrap();
}

#[tokio::test]
async fn a_damaged_object_of_the_log_hides_no_other_and_fails_the_command() {
    let cluster = Cluster::start(1, &["--audit-log=bucket"]).await;
    post(&cluster.client(0), CASE, ROWS).await;
    post(&cluster.client(0), CASE, r#"{"deletes":["y"]}"#).await;
    send(&cluster.client(0), "DELETE", CASE, "").await.ok().unwrap();
    let first = cluster.objects("audit/").await.unwrap().pop_first().unwrap().0;
    let path = format!("/_control/objects/{first}");
    cluster.control().send("PUT", &path, "no gzip").await.unwrap().ok().unwrap();
    let run = tool(&cluster, "audit --from 1h").await.failed(first.rsplit('/').next().unwrap());
    assert_eq!(having(&records(&run.stdout), json!({"operation": "delete"})).len(), 1);
}

#[tokio::test]
async fn usage_counts_the_bytes_of_a_resent_write_once() {
    let cluster = Cluster::start(1, &[]).await;
    let mut billed = 0;
    for (name, values) in [("idempotency-key", ["k", "k"]), ("x-stainless-retry-count", ["0", "1"])]
    {
        let [first, resend] = values.map(|value| cluster.client(0).with_header(name, value));
        let written = post(&first, CASE, ROWS).await;
        billed += written["billing"]["billable_logical_bytes_written"].as_u64().unwrap();
        post(&resend, CASE, ROWS).await;
    }
    cluster.node(0).terminate().await;
    let usage = records(&tool(&cluster, "usage --json").await.ok().stdout);
    let expected = json!({"writes": 4, "bytes_written": billed});
    assert_eq!(having(&usage, expected).len(), 1, "{usage:#?}");
}

#[tokio::test]
async fn usage_counts_the_bytes_of_a_write_whose_resend_alone_is_answered() {
    let cluster = Cluster::start(1, &[]).await;
    let billed =
        |reply: Value| reply["billing"]["billable_logical_bytes_written"].as_u64().unwrap();
    let mut total = billed(post(&cluster.client(0), CASE, ROWS).await);
    let client = cluster.client(0).with_header("idempotency-key", "k");
    let row = r#"{"upsert_rows":[{"id":"z","text":"late"}]}"#;
    abandon(&cluster, &client, CASE, row).await;
    total += billed(post(&client, CASE, row).await);
    cluster.node(0).terminate().await;
    let usage = records(&tool(&cluster, "usage --json").await.ok().stdout);
    assert_eq!(usage[0]["bytes_written"], total);
}

#[tokio::test]
async fn usage_counts_each_write_and_copy_once_whichever_node_is_called() {
    let cluster = Cluster::start(2, &[]).await;
    let mut total = 0;
    let copy = json!({"copy_from_namespace": CASE.rsplit('/').next()}).to_string();
    for (key, path, body) in [("write", CASE, ROWS), ("copy", "/v2/namespaces/copy", &copy)] {
        let mut billed = Value::Null;
        for node in 0..2 {
            let client = cluster.client(node).with_header("idempotency-key", key);
            billed = post(&client, path, body).await["billing"].take();
        }
        total += billed["billable_logical_bytes_written"].as_u64().unwrap();
    }
    for node in cluster.nodes() {
        node.terminate().await;
    }
    let usage = records(&tool(&cluster, "usage --json --by key").await.ok().stdout);
    assert_eq!((usage.len(), &usage[0]["bytes_written"]), (1, &json!(total)));
}
