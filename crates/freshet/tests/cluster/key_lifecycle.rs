//! Keys are listed, limited, revoked and expire, and certificates are renewed, while nodes serve.

use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::access::{ENDPOINTS, Tenants, send};
use crate::fixture::{BINARY, Cluster, Folder, settled, until_true};
use crate::probes::secure;

/// The output of a command about the key `file`, or its complaint.
pub fn run(file: &Path, line: &str) -> Result<String, String> {
    let mut command = Command::new(BINARY);
    let output = command.args(line.split(' ')).arg("--keys-file").arg(file).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

pub fn ids(listing: &str) -> Vec<String> {
    listing.lines().filter(|it| it.contains(" active")).map(|it| it[..12].into()).collect()
}

#[tokio::test]
async fn revoking_one_of_a_tenants_keys_spares_the_other_and_the_rest_of_the_file() {
    let tenants = Tenants::start().await;
    let file = &tenants.file();
    std::fs::write(file, "# Ask Ann first.\n").unwrap();
    let old = tenants.mint("acme --access write --prefix acme-").await;
    let new = tenants.mint("acme --access write --prefix acme- --expires 2099-01-31").await;
    let text = std::fs::read_to_string(file).unwrap();
    std::fs::write(file, text + "\n[[key]]\nname = oops\n").unwrap();
    let listing = run(file, "keys list").unwrap_err();
    assert!(listing.contains("acme-*      2099-01-31T00:00:00Z  active"), "{listing}");
    assert!(!run(file, &format!("keys revoke {old}")).unwrap_err().contains(&old));
    run(file, &format!("keys revoke {}", ids(&listing)[0])).unwrap();
    tenants.until_status(&old, 401).await;
    tenants.until_status(&new, 404).await;
    let text = std::fs::read_to_string(file).unwrap();
    assert!(text.starts_with("# Ask Ann first.") && text.ends_with("name = oops\n"), "{text}");
}

#[tokio::test]
async fn a_key_is_revoked_though_the_reader_of_the_log_has_gone() {
    let tenants = Tenants::start().await;
    let (node, file) = (tenants.cluster.node(0), &tenants.file());
    std::fs::remove_file(node.log()).unwrap();
    assert!(Command::new("mkfifo").arg(node.log()).status().unwrap().success());
    let reader = std::fs::File::options().read(true).write(true).open(node.log()).unwrap();
    node.terminate().await;
    node.spawn().unwrap();
    std::fs::remove_file(node.log()).unwrap();
    std::fs::write(node.log(), "").unwrap();
    drop(reader);

    // Loading this key is logged.
    let key = tenants.mint("acme --access write --prefix acme-").await;
    run(file, &format!("keys revoke {}", ids(&run(file, "keys list").unwrap())[0])).unwrap();
    tenants.until_status(&key, 401).await;
}

#[test]
fn commands_that_change_a_key_file_together_lose_no_change() {
    let folder = Folder::new();
    let file = &folder.0.path().join("keys.toml");
    for access in ["admin", "metrics", "monitor", "read --all-namespaces"].repeat(3) {
        run(file, &format!("key old --access {access}")).unwrap();
    }
    std::thread::scope(|scope| {
        for id in ids(&run(file, "keys list").unwrap()) {
            scope.spawn(move || run(file, &format!("keys revoke {id}")).unwrap());
            scope.spawn(|| run(file, "key new --access monitor").unwrap());
        }
    });
    let listing = run(file, "keys list").unwrap();
    assert_eq!((listing.matches("revoked").count(), ids(&listing).len()), (12, 12), "{listing}");
}

#[tokio::test]
async fn a_key_stops_working_when_it_expires() {
    let tenants = Tenants::start().await;
    let make = |when| run(&tenants.file(), &format!("key brief --access admin --expires {when}"));
    for wrong in ["2001-01-01", "90", "soon", "2099-01-31T17:00"] {
        assert!(make(wrong).unwrap_err().contains("--expires"), "{wrong}");
    }
    let brief = tenants.client(0, make("2s").unwrap().trim());
    tenants.mint("lasting --access admin --expires 90d").await;
    for path in ["/v1/namespaces", "/metrics"] {
        until_true("the key has expired", async || {
            let reply = brief.get(path).await.unwrap();
            reply.status == 401 && String::from_utf8_lossy(&reply.body).contains("expired")
        })
        .await;
    }
}

#[tokio::test]
async fn a_key_with_no_delete_writes_but_removes_nothing() {
    const ROWS: &str = "/v2/namespaces/a-1";
    const SCHEMA: &str = "/v1/namespaces/a-1/schema";
    let tenants = Tenants::start().await;
    let key = tenants.mint("loader --access write --prefix a- --no-delete").await;
    for client in [0, 1].map(|node| tenants.client(node, &key)) {
        for (method, path, body, status) in [
            ("POST", ROWS, r#"{"upsert_rows":[{"id":1,"n":1}],"deletes":[]}"#, 200),
            ("POST", ROWS, r#"{"patch_rows":[{"id":1,"n":2}]}"#, 200),
            ("POST", SCHEMA, r#"{"title":"string"}"#, 200),
            ("POST", ROWS, r#"{"upsert_rows":[{"id":2}],"deletes":[1]}"#, 403),
            ("POST", ROWS, r#"{"delete_by_filter":["n","Eq",2]}"#, 403),
            ("POST", ROWS, r#"{"schema":{"n":{"drop":true}}}"#, 403),
            ("POST", SCHEMA, r#"{"n":{"drop":true}}"#, 403),
            ("DELETE", ROWS, "", 403),
        ] {
            assert_eq!(send(&client, method, path, body).await.status, status, "{method} {body}");
        }
        let all = r#"{"top_k":9,"include_attributes":["n"]}"#;
        let found = send(&client, "POST", &format!("{ROWS}/query"), all).await.ok().unwrap();
        assert_eq!(found["rows"], serde_json::json!([{"id": 1, "n": 2}]));
    }
}

#[tokio::test]
async fn a_monitor_key_sees_the_status_and_described_metrics_but_no_rows() {
    let tenants = Tenants::start().await;
    tenants.create(&["a-1"]).await;
    let client = tenants.client(0, &tenants.mint("on-call --access monitor").await);
    assert!(send(&client, "GET", "/admin/status", "").await.ok().unwrap()["nodes"].is_array());
    let metrics = String::from_utf8(client.get("/metrics").await.unwrap().body.into()).unwrap();
    assert!(metrics.contains("# HELP freshet_ready 1 while"));
    assert_eq!(metrics.matches("# HELP").count(), metrics.matches("# TYPE").count());
    for (method, path, body, _) in ENDPOINTS {
        assert_eq!(send(&client, method, &path.replace("{}", "a-1"), body).await.status, 403);
    }
    assert_eq!(send(&client, "GET", "/v1/namespaces", "").await.status, 403);
}

#[tokio::test]
async fn a_renewed_certificate_is_used_without_a_restart_and_a_broken_one_is_not() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let (flags, first) = secure(&folder);
    let node = cluster.define_node(&[&flags[0], &flags[1]]).unwrap();
    node.spawn().unwrap();
    let is_trusted_by = async |client: &tokio_rustls::TlsConnector| {
        let socket = tokio::net::TcpStream::connect(node.url().replace("http://", "")).await;
        let Ok(socket) = socket else { return false };
        client.connect("localhost".try_into().unwrap(), socket).await.is_ok()
    };
    until_true("it has the first certificate", async || is_trusted_by(&first).await).await;
    std::fs::write(flags[1].split_once('=').unwrap().1, "half a key").unwrap();
    until_true("it has read that", async || {
        std::fs::read_to_string(node.log()).unwrap().contains("stays in use")
    })
    .await;
    assert!(is_trusted_by(&first).await);
    let (_, second) = secure(&folder);
    until_true("it has the second", async || is_trusted_by(&second).await).await;
}

#[test]
fn a_clients_key_in_the_environment_does_not_become_the_admins() {
    let folder = Folder::new();
    std::fs::write(folder.0.path().join("keys.toml"), "").unwrap();
    // A process that accepts its keys goes on to refuse this address.
    let flags = ["--bucket=s3://none", "--listen=0.0.0.0:0", "--keys-file=keys.toml"];
    let refusal = |role: &str, variables: &[(&str, &str)]| {
        let mut command = Command::new(BINARY);
        command.arg(role).args(flags).current_dir(folder.0.path()).envs(variables.iter().copied());
        String::from_utf8(command.output().unwrap().stderr).unwrap()
    };
    let (clients, admins) = (("FRESHET_API_KEY", "a reader's"), ("FRESHET_ADMIN_KEY", "ours"));
    for role in ["node", "indexer"] {
        let said = refusal(role, &[clients]);
        assert!(said.contains("may hold a client's key") && !said.contains(clients.1), "{said}");
        assert!(refusal(role, &[clients, admins]).contains("--advertise"));
    }
}

#[tokio::test]
async fn a_deleted_entrys_prefix_passes_to_another_tenant_only_on_purpose_even_after_a_restart() {
    let tenants = Tenants::start().await;
    tenants.note_labs("").await;
    tenants.create(&["acme-1", "acme-labs-1"]).await;
    let status = async |key: &str, name: &str| {
        let client = tenants.client(0, key);
        settled(async || client.metadata(name).await).await.status
    };
    let heir = tenants.mint_earlier("heir --access write --prefix acme-labs-").await;
    let acme = tenants.mint_earlier("acme --access write --prefix acme-").await;

    tenants.cluster.node(0).terminate().await;
    tenants.cluster.node(0).start().await.unwrap();
    assert_eq!(status(&acme, "acme-1").await, 200);
    assert_eq!(status(&acme, "acme-labs-1").await, 403);
    assert_eq!(status(&heir, "acme-labs-1").await, 403);
    let meant = tenants.mint("heir --access write --prefix acme-labs- --allow-overlap").await;
    assert_eq!(status(&meant, "acme-labs-1").await, 200);
}

#[test]
fn no_key_is_made_for_a_prefix_that_no_name_can_have() {
    let folder = Folder::new();
    for prefix in ["acme-*", "acme-,birch-"] {
        let line = format!("key acme --access read --prefix {prefix}");
        let refusal = run(&folder.0.path().join("keys.toml"), &line).unwrap_err();
        assert!(refusal.contains("no namespace can start with"), "{refusal}");
    }
}

#[tokio::test]
async fn a_deletion_is_refused_if_its_key_loses_that_right_before_the_body_comes() {
    let tenants = Tenants::start().await;
    let key = tenants.mint("acme --access write --prefix a-").await;
    tenants.create(&["a-1"]).await;
    let address = tenants.cluster.urls()[0].replace("http://", "");
    let mut socket = TcpStream::connect(address).await.unwrap();
    let head = format!(
        "DELETE /v2/namespaces/a-1 HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {key}\r\n\
         Content-Length: 2\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n"
    );
    socket.write_all(head.as_bytes()).await.unwrap();
    socket.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();

    let entry = std::fs::read_to_string(tenants.file()).unwrap();
    std::fs::write(tenants.file(), entry.replace("checksum", "no_delete = true #")).unwrap();
    let client = tenants.client(0, &key);
    until_true("it is narrowed", async || client.delete("a-2").await.unwrap().status == 403).await;
    let mut reply = String::new();
    socket.write_all(b"{}").await.unwrap();
    socket.read_to_string(&mut reply).await.unwrap();
    assert!(reply.starts_with("HTTP/1.1 403"), "{reply}");
}

#[tokio::test]
async fn a_revoked_keys_clients_give_up_their_tenants_connections() {
    let tenants = Tenants::start().await;
    let flags = "acme --access read --prefix a- --max-connections 1";
    let old = tenants.mint(flags).await;
    let leaked = tenants.client(0, &old);
    let list =
        async |client: &freshet_local::Client| client.get("/v1/namespaces").await.unwrap().status;
    assert_eq!(list(&leaked).await, 200);
    std::fs::write(tenants.file(), "").unwrap();
    let new = tenants.client(0, &tenants.mint(flags).await);
    let is_served = async || [list(&leaked).await, list(&new).await] == [401, 200];
    until_true("the new key has the place", is_served).await;
}

#[tokio::test]
async fn a_fetch_that_is_turned_away_gets_no_second_token() {
    let tenants = Tenants::start().await;
    let key = tenants.mint("acme --access write --prefix a- --max-requests-per-second 1").await;
    let sdk = tenants
        .client(0, &key)
        .with_header("prefer", "respond-async")
        .with_header("x-stainless-lang", "python")
        .with_header("x-stainless-retry-count", "0");
    let deferred = sdk.delete("a-1").await.unwrap();
    let address = deferred.headers["location"].to_str().unwrap().strip_prefix("../..").unwrap();
    let fetch = async |_| sdk.get(address).await.unwrap().status;
    let statuses = futures::future::join_all((0..20).map(fetch)).await;
    assert!(statuses.contains(&429) && !statuses.contains(&202), "{statuses:?}");
}

#[tokio::test]
async fn a_slow_key_does_not_use_up_its_tenants_faster_one() {
    let tenants = Tenants::start().await;
    let mint = async |rate: u32| {
        let flags = format!("acme --access read --prefix a- --max-requests-per-second {rate}");
        tenants.client(0, &tenants.mint(&flags).await)
    };
    let (slow, fast) = (mint(1).await, mint(5000).await);
    let names = Vec::from_iter((0..300).map(|it| format!("a-{it}")));
    let query = serde_json::json!({"namespaces": names, "ignore_missing": true, "top_k": 1});
    send(&slow, "POST", "/v2/query", &query.to_string()).await;
    assert_eq!(slow.get("/v1/namespaces").await.unwrap().status, 429);
    assert_eq!(fast.get("/v1/namespaces").await.unwrap().status, 200);
}

#[tokio::test]
async fn an_early_refusal_has_a_request_id() {
    let tenants = Tenants::start().await;
    let client = tenants.client(0, &tenants.mint("acme --access read --prefix a-").await);
    let refusal = client.metadata("b-1").await.unwrap();
    assert!(refusal.status == 403 && refusal.headers.contains_key("x-request-id"));
}

/// Restarts `node` from a shell that runs `setup` first.
pub async fn restart_after(node: &freshet_local::Process, setup: &str) {
    let script = node.log().with_extension("sh");
    std::fs::write(&script, format!("#!/bin/sh\n{setup}\nexec '{BINARY}' \"$@\"\n")).unwrap();
    assert!(Command::new("chmod").arg("+x").arg(&script).status().unwrap().success());
    node.set_binary(script);
    node.restart().await.unwrap();
}

#[tokio::test]
async fn one_tenants_uploads_cannot_use_up_the_file_descriptors() {
    let tenants = Tenants::start().await;
    let node = tenants.cluster.node(0);
    restart_after(&node, "ulimit -n 300").await;
    let key = tenants.mint("loader --access write --prefix a-").await;
    let head = format!(
        "POST /v2/namespaces/a-1 HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {key}\r\n\
         Content-Length: 99\r\n\r\n{{"
    );
    let quiet = tenants.client(0, &tenants.mint("quiet --access read --prefix b-").await);
    assert_eq!(quiet.get("/nothing").await.unwrap().status, 404);
    let mut uploads = Vec::new();
    for _ in 0..320 {
        let mut socket = TcpStream::connect(node.url().replace("http://", "")).await.unwrap();
        socket.write_all(head.as_bytes()).await.unwrap();
        uploads.push(socket);
    }
    // The key file is read each second, and counts as empty after three failures.
    for _ in 0..60 {
        assert_eq!(quiet.get("/nothing").await.unwrap().status, 404);
        crate::fixture::pause(100).await;
    }
}

async fn index_one_large_row_among_small_ones(client: &freshet_local::Client) -> Vec<Value> {
    let row = |id| json!({"id": id, "text": "x".repeat(if id == 0 { 500_000 } else { 1 })});
    let schema = json!({"text": {"type": "string", "filterable": false}});
    let rows = Vec::from_iter((0..1000).map(row));
    let body = json!({"upsert_rows": rows, "schema": schema});
    settled(async || client.write("a-1", &body).await).await.ok().unwrap();
    crate::table::Table::new("a-1", 1).until_indexed(client).await;
    rows
}

#[tokio::test]
async fn deleting_the_largest_rows_makes_room_under_a_quota() {
    let tenants = Tenants::start().await;
    let key = tenants.mint("acme --access write --prefix a- --max-namespace-bytes 400000").await;
    let client = tenants.client(0, &key);
    let write = async |body| settled(async || client.write("a-1", &body).await).await.status;
    let rows = index_one_large_row_among_small_ones(&client).await;
    assert_eq!(write(json!({"deletes": [1]})).await, 200);
    assert_eq!(write(json!({"upsert_rows": rows[1..2]})).await, 403);
    tenants.cluster.indexer(0).terminate().await;
    // The second time, the large row is not indexed.
    for _ in 0..2 {
        assert_eq!(write(json!({"deletes": [0]})).await, 200);
        assert_eq!(write(json!({"upsert_rows": rows[..100]})).await, 200);
        assert_eq!(write(json!({"upsert_rows": rows[1..2]})).await, 403);
    }
    assert_eq!(write(json!({"deletes": Vec::from_iter(1..1000)})).await, 200);
    assert_eq!(write(json!({"upsert_rows": rows[1..2]})).await, 403, "small rows make no room");
}

#[tokio::test]
async fn a_row_that_is_deleted_before_it_is_indexed_is_not_billed() {
    let cluster = Cluster::start(1, &[]).await;
    cluster.indexer(0).terminate().await;
    let client = cluster.client(0);
    let post = async |path: String, body: Value| {
        let path = format!("/v2/namespaces/{path}");
        send(&client, "POST", &path, &body.to_string()).await.ok().unwrap()
    };
    let rows = [json!({"id": 1, "text": "x"}), json!({"id": 2, "text": "x".repeat(2_000)})];
    let mut bills = Vec::new();
    for (name, rows) in [("small", &rows[..1]), ("both", &rows[..])] {
        post(name.into(), json!({"upsert_rows": rows})).await;
        post(name.into(), json!({"deletes": [2]})).await;
        bills.push(post(format!("{name}/query"), json!({"top_k": 1})).await["billing"].take());
    }
    assert_eq!(bills[0], bills[1]);
}

#[tokio::test]
async fn a_large_row_that_is_deleted_is_not_billed() {
    let tenants = Tenants::start().await;
    let client = tenants.cluster.client(0);
    index_one_large_row_among_small_ones(&client).await;
    let post = async |path, body| send(&client, "POST", path, body).await.ok().unwrap();
    post("/v2/namespaces/a-1", r#"{"deletes":[0]}"#).await;
    for _ in 0..2 {
        let all = r#"{"top_k":1000,"include_attributes":true}"#;
        let billing = post("/v2/namespaces/a-1/query", all).await["billing"].take();
        let billed = billing["billable_logical_bytes_queried"].as_u64().unwrap();
        assert!(
            billed < 100_000 && billed == billing["billable_logical_bytes_returned"],
            "{billing}"
        );
        tenants.cluster.restart_nodes(|node| node.wipe().unwrap()).await;
    }
}

#[tokio::test]
async fn a_key_that_may_not_delete_changes_no_type_by_a_copy() {
    let tenants = Tenants::start().await;
    let client =
        tenants.client(0, &tenants.mint("loader --access write --prefix a- --no-delete").await);
    let post = async |name: &str, body: Value| {
        send(&client, "POST", &format!("/v2/namespaces/{name}"), &body.to_string()).await.status
    };
    assert_eq!(post("a-source", json!({"upsert_rows": [{"id": 1, "x": "text"}]})).await, 200);
    let vector = json!({"schema": {"x": {"type": "[2]f32", "ann": true}}, "distance_metric": "cosine_distance"});
    for (name, schema, status) in [
        ("a-1", vector, 403),
        ("a-2", json!({"schema": {"x": "int"}}), 403),
        ("a-3", json!({"schema": {"x": "string"}}), 200),
    ] {
        assert_eq!(post(name, schema).await, 200);
        assert_eq!(post(name, json!({"copy_from_namespace": "a-source"})).await, status, "{name}");
    }
    let (schema, rows) =
        (json!({"x": {"type": "[2]f16", "ann": true}}), json!([{"id": 1, "x": [1, 2]}]));
    let halves =
        json!({"schema": schema, "upsert_rows": rows, "distance_metric": "cosine_distance"});
    assert_eq!(post("a-halves", halves).await, 200);
    assert_eq!(post("a-1", json!({"copy_from_namespace": "a-halves"})).await, 403);
}

#[tokio::test]
async fn a_key_that_may_not_delete_drops_no_attribute_by_a_copy() {
    const COPY: &str = r#"{"copy_from_namespace":"a-source"}"#;
    let tenants = Tenants::start().await;
    let key = tenants.mint("loader --access write --prefix a- --no-delete").await;
    for (name, body, status) in [
        ("a-copy", r#"{"schema":{"filed":"datetime"}}"#, 200),
        ("a-source", r#"{"upsert_rows":[{"id":1}]}"#, 200),
        ("a-copy", COPY, 403),
        ("a-new", COPY, 200),
        ("a-source", r#"{"schema":{"filed":"datetime"}}"#, 200),
        ("a-copy", r#"{"branch_from_namespace":"a-source"}"#, 200),
    ] {
        let reply =
            send(&tenants.client(0, &key), "POST", &format!("/v2/namespaces/{name}"), body).await;
        assert_eq!(reply.status, status, "{name} {body}");
    }
}

#[tokio::test]
async fn a_departed_tenants_prefix_stays_closed_after_a_restore_into_a_new_bucket() {
    let ((old, new), folder) = (futures::join!(Tenants::start(), Tenants::start()), Folder::new());
    old.note_labs("").await;
    old.create(&["acme-labs-1"]).await;
    let acme = new.client(0, &new.mint_earlier("acme --access write --prefix acme-").await);
    let archive = folder.0.path().display();
    crate::tool::tool(&old.cluster, &format!("backup --to {archive}")).await.ok();
    crate::tool::tool(&new.cluster, &format!("restore --from {archive}")).await.ok();
    assert_eq!(acme.metadata("acme-labs-1").await.unwrap().status, 403);
}

#[tokio::test]
async fn a_prefix_leaves_out_a_copy_of_a_hold_that_has_no_mark() {
    let tenants = Tenants::start().await;
    tenants.create(&["matter"]).await;
    for (method, path, body, status) in [
        ("POST", "/v2/namespaces/hold", r#"{"branch_from_namespace":"matter"}"#, 200),
        ("PATCH", "/v1/namespaces/hold/metadata", r#"{"read_only":true}"#, 200),
        ("POST", "/v2/namespaces/hold-2", r#"{"copy_from_namespace":"hold"}"#, 200),
        ("POST", "/v2/query", r#"{"prefix":"hold","top_k":1}"#, 404),
    ] {
        assert_eq!(
            send(&tenants.cluster.client(0), method, path, body).await.status,
            status,
            "{body}"
        );
    }
}
