//! Keys and TLS: a caller can do only what its key allows, and learns nothing of other tenants.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use freshet_local::{Client, Reply};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use crate::fixture::{BINARY, Cluster, Folder, settled, until, until_true};

const ROWS: &str =
    r#"{"distance_metric":"cosine_distance","upsert_rows":[{"id":1,"vector":[1,2]}]}"#;
const QUERY: &str = r#"{"rank_by":["vector","ANN",[1,2]],"top_k":1}"#;

/// Every endpoint of a namespace: the method, the path, a body, and whether a reader may call it.
pub const ENDPOINTS: [(&str, &str, &str, bool); 9] = [
    ("POST", "/v2/namespaces/{}", ROWS, false),
    ("POST", "/v2/namespaces/{}/query", QUERY, true),
    ("GET", "/v1/namespaces/{}/metadata", "", true),
    ("GET", "/v2/namespaces/{}/metadata", "", true),
    ("GET", "/v1/namespaces/{}/schema", "", true),
    ("POST", "/v1/namespaces/{}/schema", r#"{"title":"string"}"#, false),
    ("GET", "/v1/namespaces/{}/hint_cache_warm", "", true),
    ("POST", "/v1/namespaces/{}/_debug/recall", "{}", true),
    ("DELETE", "/v2/namespaces/{}", "", false),
];

/// Two nodes, with a key file.
pub struct Tenants {
    pub cluster: Cluster,
    folder: Folder,
}

impl Tenants {
    pub async fn start() -> Self {
        let folder = Folder::new();
        let file = folder.0.path().join("keys.toml");
        std::fs::write(&file, "").unwrap();
        let flags = ["--keys-file", file.to_str().unwrap(), "--log=freshet=trace"];
        Self { cluster: Cluster::start(2, &flags).await, folder }
    }

    /// Makes a key whose prefixes are in the shared space, where [`Self::create`] puts namespaces.
    pub async fn mint(&self, flags: &str) -> String {
        let needs_flag = flags.contains("--prefix") && !flags.contains("--allow-overlap");
        self.mint_as_given(&format!("{flags}{}", if needs_flag { " --shared" } else { "" })).await
    }

    /// Makes a key whose entry is as a release before tenants' ids would have made it.
    pub async fn mint_earlier(&self, flags: &str) -> String {
        let own_file = self.folder.0.path().join("earlier.toml");
        let key = crate::key_lifecycle::run(&own_file, &format!("key {flags} --shared")).unwrap();
        let entry = std::fs::read_to_string(&own_file).unwrap();
        std::fs::remove_file(own_file).unwrap();
        let is_kept =
            |line: &&str| !line.starts_with("checksum") && !line.starts_with("allow_overlap");
        let entry = String::from_iter(entry.split_inclusive('\n').filter(is_kept));
        let mut file = std::fs::File::options().append(true).open(self.file()).unwrap();
        std::io::Write::write_all(&mut file, entry.as_bytes()).unwrap();
        self.until_status(key.trim(), 404).await;
        key.trim().into()
    }

    /// Leaves the note that such a release made of the prefix `acme-labs-`, which the keys named `labs` have.
    pub async fn note_labs(&self, ending: &str) {
        crate::verify::plant(
            &self.cluster,
            &format!("freshet/prefixes/acme-labs--e93bef231394cb26{ending}"),
            Some(vec![]),
        )
        .await;
    }

    /// The same for the prefix `acme-` of the keys named `acme`.
    pub async fn note_acme(&self) {
        crate::verify::plant(
            &self.cluster,
            "freshet/prefixes/acme--a048c187ad332b82",
            Some(vec![]),
        )
        .await;
    }

    /// Makes a key as an operator would, and waits until both nodes know it.
    pub async fn mint_as_given(&self, flags: &str) -> String {
        let mut command = Command::new(BINARY);
        command.arg("key").args(flags.split(' ')).arg("--keys-file").arg(self.file());
        let key = String::from_utf8(command.output().unwrap().stdout).unwrap().trim().to_owned();
        self.until_status(&key, 404).await;
        key
    }

    pub async fn until_status(&self, key: &str, status: u16) {
        for node in 0..2 {
            let client = self.client(node, key);
            until_true("the key file is read", async || {
                client.get("/nothing").await.is_ok_and(|reply| reply.status == status)
            })
            .await;
        }
    }

    pub fn file(&self) -> std::path::PathBuf {
        self.folder.0.path().join("keys.toml")
    }

    pub fn client(&self, node: usize, key: &str) -> Client {
        Client::new(&self.cluster.urls()[node])
            .with_header("authorization", &format!("Bearer {key}"))
    }

    pub async fn create(&self, names: &[&str]) {
        let admin = self.cluster.client(0);
        let create =
            async |name| send(&admin, "POST", &format!("/v2/namespaces/{name}"), ROWS).await;
        for reply in futures::future::join_all(names.iter().map(create)).await {
            reply.ok().unwrap();
        }
    }
}

pub async fn send(client: &Client, method: &str, path: &str, body: &str) -> Reply {
    let reply = settled(async || client.send(method, path, body.to_owned()).await).await;
    if reply.status != 200 {
        assert_eq!(serde_json::from_slice::<Value>(&reply.body).unwrap()["status"], "error");
    }
    reply
}

#[test]
#[cfg(target_os = "linux")]
fn a_key_that_cannot_be_printed_is_an_error_and_no_panic() {
    let folder = Folder::new();
    let full = std::fs::File::create("/dev/full").unwrap();
    let mut command = Command::new(BINARY);
    command.args(["key", "acme", "--access", "read", "--prefix", "acme-", "--keys-file"]);
    let output = command.arg(folder.0.path().join("keys.toml")).stdout(full).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains("cannot print"), "{said}");
}

#[tokio::test]
async fn each_endpoint_answers_each_kind_of_key_as_it_should() {
    let tenants = Tenants::start().await;
    let writer = tenants.mint("acme --access write --prefix acme-").await;
    let reader = tenants.mint("acme --access read --prefix acme-").await;
    let rival = tenants.mint("rival --access write --prefix rival-").await;
    for node in 0..2 {
        tenants.create(&["acme-a"]).await;
        let (keyless, with) =
            (Client::new(&tenants.cluster.urls()[node]), |key| tenants.client(node, key));
        for (method, template, body, is_read) in ENDPOINTS {
            let (path, absent) =
                (template.replace("{}", "acme-a"), template.replace("{}", "acme-z"));
            let status = async |client| send(&client, method, &path, body).await.status;
            let refused = [status(keyless.clone()).await, status(with("wrong")).await];
            assert_eq!(refused, [401, 401], "{method} {path}");
            let (there, not_there) = (
                send(&with(&rival), method, &path, body).await,
                send(&with(&rival), method, &absent, body).await,
            );
            assert_eq!((there.status, &there.body), (403, &not_there.body), "{method} {path}");
            assert_eq!(
                status(with(&reader)).await,
                if is_read { 200 } else { 403 },
                "{method} {path}"
            );
            assert_eq!(status(with(&writer)).await, 200, "{method} {path}");
        }
        for method in ["GET", "POST", "PATCH"] {
            let reply = send(&with(&writer), method, "/v1/namespaces/acme-a/purge", "{}").await;
            assert_eq!(reply.status, 403, "only an admin may ask about purging");
        }
        let callers =
            [keyless, with("wrong"), with(&reader), with(&rival), tenants.cluster.client(node)];
        for (path, expected) in [
            ("/v1/namespaces", [401, 401, 200, 200, 200]),
            ("/admin/status", [401, 401, 403, 403, 200]),
            ("/metrics", [401, 401, 403, 403, 200]),
            ("/nothing", [401, 401, 404, 404, 404]),
            ("/_peer", [401; 5]),
            ("/livez", [200; 5]),
            ("/readyz", [200; 5]),
            ("/openapi.json", [200; 5]),
        ] {
            for (client, expected) in callers.iter().zip(expected) {
                assert_eq!(send(client, "GET", path, "").await.status, expected, "{path}");
            }
        }
    }
    let logs = tenants.cluster.nodes().into_iter().map(|node| std::fs::read_to_string(node.log()));
    for text in logs.chain([std::fs::read_to_string(tenants.file())]).map(Result::unwrap) {
        assert!(text.contains("rival") || text.contains("acme"));
        assert!(
            [&writer, &reader, &rival, tenants.cluster.api_key()]
                .iter()
                .all(|key| !text.contains(key))
        );
    }
}

#[tokio::test]
async fn a_query_across_namespaces_is_checked_and_counted_for_each() {
    let tenants = Tenants::start().await;
    let reader = tenants.client(0, &tenants.mint("acme --access read --prefix acme-").await);
    tenants.create(&["acme-a", "acme-b", "acorn-a"]).await;
    let ask = async |client, mut body: Value| {
        (body["top_k"], body["ignore_missing"]) = (9.into(), true.into());
        send(client, "POST", "/v2/query", &body.to_string()).await
    };
    let own = json!([{"id": 1, "$namespace": "acme-a"}, {"id": 1, "$namespace": "acme-b"}]);
    for allowed in [json!({"namespaces": ["acme-a", "acme-b"]}), json!({"prefix": "ac"})] {
        assert_eq!(ask(&reader, allowed).await.ok().unwrap()["rows"], own);
    }
    assert_eq!(ask(&reader, json!({"prefix": "acorn"})).await.ok().unwrap()["rows"], json!([]));
    let there = ask(&reader, json!({"namespaces": ["acme-a", "acorn-a"]})).await;
    let not_there = ask(&reader, json!({"namespaces": ["acme-a", "acorn-z"]})).await;
    assert_eq!((there.status, &there.body), (403, &not_there.body));
    let stranger = tenants.client(0, "wrong");
    assert_eq!(ask(&stranger, json!({"prefix": ""})).await.status, 401);

    let key = tenants.mint("slow --access read --prefix slow- --max-requests-per-second 2").await;
    let (slow, names) =
        (tenants.client(0, &key), Vec::from_iter((0..400).map(|it| format!("slow-{it}"))));
    ask(&slow, json!({"namespaces": names})).await.ok().unwrap();
    // One request would have been paid for by now.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert_eq!(slow.get("/v1/namespaces").await.unwrap().status, 429);
}

#[tokio::test]
async fn listing_and_copying_show_nothing_of_other_tenants() {
    let tenants = Tenants::start().await;
    let key =
        tenants.mint("acme --access write --prefix d- --prefix b- --prefix b-1 --prefix f-").await;
    tenants.create(&["a-1", "b-1", "b-2", "c-1", "d-1", "e-1", "g-1"]).await;
    let client = tenants.client(1, &key);
    let pages = async |parameters: &str| {
        let (mut pages, mut cursor) = (Vec::new(), String::new());
        loop {
            let path = format!("/v1/namespaces?{parameters}&cursor={cursor}");
            let page = send(&client, "GET", &path, "").await.ok().unwrap();
            let names = page["namespaces"].as_array().unwrap().iter();
            pages
                .push(names.map(|name| name["id"].as_str().unwrap()).collect::<Vec<_>>().join(" "));
            let Some(next) = page["next_cursor"].as_str() else { return pages };
            cursor = next.to_owned();
        }
    };
    let listed = tokio::join!(
        pages("page_size=2"),
        pages("page_size=3"),
        pages("prefix=d"),
        pages("prefix=c-")
    );
    assert_eq!(
        (listed.0, listed.1),
        (vec!["b-1 b-2".into(), "d-1".into()], vec!["b-1 b-2 d-1".into()])
    );
    assert_eq!((listed.2, listed.3), (vec!["d-1".into()], vec![String::new()]));

    for node in 0..2 {
        let client = tenants.client(node, &key);
        let copy = async |source| {
            let body = json!({"copy_from_namespace": source}).to_string();
            send(&client, "POST", &format!("/v2/namespaces/f-{node}"), &body).await
        };
        let (there, not_there) = (copy("c-1").await, copy("c-2").await);
        assert_eq!((there.status, there.body), (403, not_there.body));
        assert_eq!(copy("b-1").await.status, 200);
    }
    let metrics = send(&tenants.cluster.client(1), "GET", "/metrics", "").await.body;
    let metrics = String::from_utf8_lossy(&metrics);
    assert!(
        metrics.contains("freshet_requests_total{operation=\"list\"") && !metrics.contains("b-1")
    );
}

#[tokio::test]
async fn a_prefix_that_no_name_can_have_lists_nothing_and_is_no_outage() {
    let cluster = Cluster::start(1, &[]).await;
    let client = cluster.client(0);
    send(&client, "POST", "/v2/namespaces/..a", ROWS).await.ok().unwrap();
    for (prefix, count) in [("!".repeat(30_000), 0), ("%00".into(), 0), ("..".into(), 1)] {
        let page = send(&client, "GET", &format!("/v1/namespaces?prefix={prefix}"), "").await;
        assert_eq!(page.ok().unwrap()["namespaces"].as_array().unwrap().len(), count);
    }
}

#[tokio::test]
async fn a_metrics_key_reads_the_metrics_and_nothing_else() {
    let tenants = Tenants::start().await;
    let from_file = tenants.mint("prometheus --access metrics").await;
    let node = tenants.cluster.add_node(&["--metrics-key=from-setting"]).await.unwrap();
    tenants.create(&["acme-a"]).await;
    for key in [from_file.as_str(), "from-setting"] {
        let client =
            Client::new(&node.url()).with_header("authorization", &format!("Bearer {key}"));
        let metrics = send(&client, "GET", "/metrics", "").await;
        assert!(String::from_utf8_lossy(&metrics.body).contains("freshet_ready 1"));
        let others = [("GET", "/v1/namespaces", "", true), ("GET", "/admin/status", "", false)];
        for (method, template, body, _) in ENDPOINTS.into_iter().chain(others) {
            let path = template.replace("{}", "acme-a");
            assert_eq!(send(&client, method, &path, body).await.status, 403, "{method} {path}");
        }
    }
}

#[test]
fn a_key_to_every_namespace_is_made_only_when_asked_for() {
    let folder = Folder::new();
    let makes = |flags: &str| {
        let mut command = Command::new(BINARY);
        command.args(["key", "acme", "--keys-file"]).arg(folder.0.path().join("keys.toml"));
        command.args(flags.split(' ')).output().unwrap().status.success()
    };
    assert!(!makes("--access read --shared") && !makes("--access write --shared"));
    assert!(!makes("--access metrics --all-namespaces"));
    assert!(makes("--access write --all-namespaces"));
}

#[tokio::test]
async fn a_key_is_revoked_without_a_restart() {
    let tenants = Tenants::start().await;
    let key = tenants.mint("acme --access read --all-namespaces").await;
    std::fs::write(tenants.file(), "").unwrap();
    tenants.until_status(&key, 401).await;
}

#[test]
fn a_node_refuses_to_start_unsafely_or_misconfigured() {
    let folder = Folder::new();
    let config = folder.0.path().join("freshet.toml");
    let refusal = |settings: &str| {
        std::fs::write(&config, format!("bucket = 's3://b'\n{settings}")).unwrap();
        let output = Command::new(BINARY)
            .env_clear()
            .args(["node", "--config"])
            .arg(&config)
            .output()
            .unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(refusal("listen = '0.0.0.0:0'").contains("without keys"));
    assert!(refusal("listen = '0.0.0.0:0'\nallow-keyless = true").contains("without keys"));
    assert!(refusal("listen = '127.0.0.1:0'").contains("--allow-keyless"));
    assert!(refusal("listen = '0.0.0.0:0'\napi-key = ''").contains("is empty"));
    assert!(refusal("listen = '0.0.0.0:0'\napi-key = 'k'").contains("--advertise"));
    assert!(refusal("memory = '128MiB'").contains("needs at least 200 MiB"));
    assert!(refusal("lisen = '0.0.0.0:0'").contains("unknown setting `lisen`"));
}

#[tokio::test]
async fn nodes_serve_clients_and_each_other_over_tls() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let made = rcgen::generate_simple_self_signed(["search.example".into()]).unwrap();
    let write = |name, text| {
        std::fs::write(folder.0.path().join(name), text).unwrap();
        format!("--tls-{name}={}", Path::display(&folder.0.path().join(name)))
    };
    let flags =
        [write("certificate", made.cert.pem()), write("key", made.signing_key.serialize_pem())];
    let secure = cluster.define_node(&[&flags[0], &flags[1]]).unwrap();
    secure.spawn().unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let config =
        ClientConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()));
    let config =
        config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config.with_no_client_auth()));

    let address = secure.url().replace("http://", "");
    until("a client is answered over TLS", async || {
        let socket = tokio::net::TcpStream::connect(&address).await.ok()?;
        let mut session =
            connector.connect("search.example".try_into().unwrap(), socket).await.ok()?;
        session.write_all(b"GET /readyz HTTP/1.1\r\nConnection: close\r\n\r\n").await.ok()?;
        let mut reply = String::new();
        session.read_to_string(&mut reply).await.ok()?;
        reply.starts_with("HTTP/1.1 200").then_some(())
    })
    .await;
    assert!(Client::new(&secure.url()).get("/livez").await.is_err());
    until("the other node gets its report", async || {
        let status = cluster.client(0).get("/admin/status").await.ok()?.ok().ok()?;
        let mut nodes = status["nodes"].as_array()?.iter();
        let line = nodes.find(|node| node["address"] == format!("https://{address}"))?;
        line["load"]["ready"].as_bool()
    })
    .await;
}

#[tokio::test]
async fn any_key_that_writes_can_place_a_hold_and_only_an_admin_can_lift_it() {
    let tenants = Tenants::start().await;
    let key = tenants.mint("acme --access write --prefix a-").await;
    tenants.create(&["a-1", "b-1"]).await;
    // One of the two nodes forwards the request, and must send on what its key allows.
    for node in 0..2 {
        let (writer, admin) = (tenants.client(node, &key), tenants.cluster.client(node));
        let set = async |client, read_only: bool| {
            let body = json!({"read_only": read_only}).to_string();
            send(client, "PATCH", "/v1/namespaces/a-1/metadata", &body).await.status
        };
        assert_eq!(set(&writer, true).await, 200);
        assert_eq!(set(&writer, false).await, 403);
        assert_eq!(send(&admin, "DELETE", "/v2/namespaces/a-1", "").await.status, 400);
        assert_eq!(set(&admin, false).await, 200);
        let branch = json!({"branch_from_namespace": "b-1"}).to_string();
        assert_eq!(send(&writer, "POST", "/v2/namespaces/a-2", &branch).await.status, 403);
    }
}

#[tokio::test]
async fn only_an_admin_sets_a_retention_or_frees_a_copy_of_a_hold_and_no_key_copies_anothers_past()
{
    let tenants = Tenants::start().await;
    let key = tenants.mint("acme --access write --prefix a-").await;
    tenants.create(&["a-1", "b-1"]).await;
    let past = json!({"source_namespace": "b-1", "as_of": "2001-01-01"});
    for (method, path, body) in [
        ("PATCH", "/v1/namespaces/a-1/metadata", json!({"retention_seconds": 0})),
        ("POST", "/v2/namespaces/a-2", json!({"copy_from_namespace": "a-1", "read_only": false})),
        ("POST", "/v2/namespaces/a-2", json!({"copy_from_namespace": past})),
        ("POST", "/v2/namespaces/a-2/async", past),
        ("POST", "/v1/namespaces/b-1/undelete", json!({})),
    ] {
        for node in 0..2 {
            let reply = send(&tenants.client(node, &key), method, path, &body.to_string()).await;
            assert_eq!(reply.status, 403, "{path} {body}");
        }
    }
}

#[tokio::test]
async fn a_key_file_with_nested_prefixes_keeps_the_tenants_apart() {
    let tenants = Tenants::start().await;
    let labs = tenants.mint_earlier("labs --access write --prefix acme-labs-").await;
    let acme = tenants.mint_earlier("acme --access write --prefix acme- --max-namespaces 3").await;
    let auditor = tenants.mint("auditor --access read --prefix acme- --allow-overlap").await;
    tenants.create(&["acme-a", "acme-labs-1", "acme-labs-2", "acme-z"]).await;
    for node in 0..2 {
        let client = tenants.client(node, &acme);
        for (method, path, body, _) in ENDPOINTS {
            let reply = send(&client, method, &path.replace("{}", "acme-labs-1"), body).await;
            assert_eq!(reply.status, 403, "{method} {path}");
        }
        for field in ["copy_from_namespace", "branch_from_namespace"] {
            let copy = json!({field: "acme-labs-1"}).to_string();
            assert_eq!(send(&client, "POST", "/v2/namespaces/acme-b", &copy).await.status, 403);
        }
        for (cursor, name, next) in [("", "acme-a", Some("acme-a")), ("acme-a", "acme-z", None)] {
            let path = format!("/v1/namespaces?page_size=1&cursor={cursor}");
            let page = send(&client, "GET", &path, "").await.ok().unwrap();
            assert_eq!(
                (&page["namespaces"], page["next_cursor"].as_str()),
                (&json!([{"id": name}]), next)
            );
        }
        for key in [&labs, &auditor] {
            let path = "/v2/namespaces/acme-labs-1/query";
            send(&tenants.client(node, key), "POST", path, QUERY).await.ok().unwrap();
        }
    }
    send(&tenants.client(0, &acme), "POST", "/v2/namespaces/acme-b", ROWS).await.ok().unwrap();
}

#[tokio::test]
async fn a_prefix_leaves_out_legal_holds_but_not_what_is_merely_read_only() {
    let tenants = Tenants::start().await;
    let admin = tenants.cluster.client(0);
    let call = async |method, path: &str, body: Value| {
        settled(async || Ok(send(&admin, method, path, &body.to_string()).await))
            .await
            .ok()
            .unwrap()
    };
    let write = async |name, body| call("POST", &format!("/v2/namespaces/{name}"), body).await;
    let lock = async |name, is_locked: bool| {
        let path = format!("/v1/namespaces/{name}/metadata");
        call("PATCH", &path, json!({"read_only": is_locked})).await
    };
    let searched = async |mut query: Value| {
        query["top_k"] = 9.into();
        let rows = call("POST", "/v2/query", query).await["rows"].take();
        Vec::from_iter(rows.as_array().unwrap().iter().map(|row| row["$namespace"].clone()))
    };
    tenants.create(&["a-matter"]).await;
    write("a-hold", json!({"branch_from_namespace": "a-matter", "read_only": true})).await;
    write("a-copied", json!({"copy_from_namespace": "a-matter", "read_only": true})).await;
    write("a-moved", json!({"copy_from_namespace": "a-hold"})).await;
    for name in ["a-appeal", "a-locked-later"] {
        write(name, json!({"branch_from_namespace": "a-matter"})).await;
    }
    write("a-appeal", serde_json::from_str(ROWS).unwrap()).await;
    for name in ["a-appeal", "a-locked-later", "a-matter"] {
        lock(name, true).await;
    }
    assert_eq!(searched(json!({"prefix": "a-"})).await, ["a-appeal", "a-matter"]);
    assert_eq!(searched(json!({"namespaces": ["a-hold"]})).await, ["a-hold"]);
    lock("a-hold", false).await;
    assert_eq!(searched(json!({"prefix": "a-"})).await, ["a-appeal", "a-hold", "a-matter"]);
}
