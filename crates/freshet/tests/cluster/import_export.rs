//! `freshet import` and `freshet export`.

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::fixture::{Cluster, Folder, until_true};
use crate::proxy::{Forgery, Proxy};
use crate::table::Table;
use crate::tool::{tool, tool_with_input};

const PARQUET: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/files/types.parquet");

/// The rows as NDJSON, noted in `table` as if they had been written.
fn lines(table: &mut Table, ids: impl IntoIterator<Item = u64> + Clone, version: u64) -> String {
    table.expect(ids.clone(), version);
    let batch = table.batch(ids, version);
    batch["upsert_rows"].as_array().unwrap().iter().map(|row| format!("{row}\n")).collect()
}

/// The schema and the rows.
pub async fn exported(cluster: &Cluster, namespace: &str) -> (Value, Vec<Value>) {
    let text = tool(cluster, &format!("export {namespace}")).await.ok().stdout;
    let mut lines = text.lines().map(|line| line.parse::<Value>().unwrap());
    let (schema, last) = (lines.next().unwrap()["$schema"].take(), lines.next_back().unwrap());
    let rows = Vec::from_iter(lines);
    assert_eq!(last, json!({"$schema": schema, "$export": {"rows": rows.len()}}));
    (schema, rows)
}

pub fn save(folder: &Folder, name: &str, bytes: impl AsRef<[u8]>) -> String {
    let path = folder.0.path().join(name);
    std::fs::write(&path, bytes).unwrap();
    path.display().to_string()
}

#[tokio::test]
async fn an_export_imports_back_exactly() {
    let cluster = Cluster::start(2, &[]).await;
    let (client, table) = (cluster.client(1), Table::new("original", 0));
    let row = |n: u64| {
        json!({
            "id": format!("{n:032x}"), "embedding": [0.1 * n as f64, -0.0, 6e-8], "big": u64::MAX - n, "whole": n,
            "tiny": f64::from_bits(n * 0x0001_2345_6789_abcd), "when": "2024-03-02T10:20:30.456Z",
            "text": format!("line\n\"{n}\" \u{2028} 😀"), "tags": vec![n; n as usize % 3], "rare": (n == 777).then_some(true),
        })
    };
    let schema = json!({
        "id": "uuid", "embedding": {"type": "[3]f16", "ann": true}, "big": "uint", "whole": "float", "when": "datetime",
        "text": {"type": "string", "full_text_search": {"stemming": true}}, "unused": {"type": "[]uuid", "filterable": false},
    });
    let rows: Value = (0..1500).map(row).collect();
    let write =
        json!({"upsert_rows": rows, "schema": schema, "distance_metric": "euclidean_squared"});
    table.write(&client, &write).await;

    let original = tool(&cluster, "export original").await.ok().stdout;
    assert_eq!(original.lines().count(), 1502);
    let packed = tool(&cluster, "export original --base64").await.ok().stdout;
    let (first, last) = (original.lines().next().unwrap(), original.lines().last().unwrap());
    let header = &format!("{first}\n{}", last.replace(r#""rows":1500"#, r#""rows":0"#));
    for (name, text, expected) in [
        ("copy", &*original, &*original),
        ("unpacked", &packed, &original),
        ("empty", header, header),
    ] {
        tool_with_input(&cluster, &format!("import {name} - --batch-bytes 40000"), text).await.ok();
        let again = tool(&cluster, &format!("export {name}")).await.ok().stdout;
        assert!(again.trim_end() == expected.trim_end(), "{name} differs");
        let described = Table::new(name, 0).metadata(&client).await;
        assert_eq!(described["schema"], table.metadata(&client).await["schema"]);
    }
    tool(&cluster, "export absent").await.failed("no namespace");
}

#[tokio::test]
async fn the_last_row_of_an_id_wins_however_batches_race() {
    let cluster = Cluster::start(2, &[]).await;
    let mut table = Table::new("repeated", 16);
    let text: String = (1..=12)
        .map(|version| lines(&mut table, (0..3).chain(version * 50..version * 50 + 99), version))
        .collect();
    let line = "import repeated - --metric euclidean_squared --batch-bytes 20000 --concurrency 32";
    tool_with_input(&cluster, line, &text).await.ok();
    table.check(&cluster.client(1)).await;
}

#[tokio::test]
async fn an_import_waits_out_a_full_backlog_and_the_death_of_the_owner() {
    let cluster = Cluster::start(2, &["--backlog-limit=300000"]).await;
    let mut table = Table::new("pressed", 64);
    table.upsert(&cluster.client(0), 0..1, 1).await;
    let cast = cluster.cast(&table.name).await;
    let survivor =
        cluster.nodes().into_iter().find(|node| node.name() != cast.owner.name()).unwrap();
    cluster.indexer(0).kill().await;
    // Each batch is over the limit, and has to be split.
    let line = format!("import pressed - --batch-bytes 1000000 --url {}", survivor.url());
    let text = lines(&mut table, 0..4000, 2);
    let trouble = async {
        until_true("a write is refused", async || {
            let metrics = cast.through_other.get("/metrics").await.unwrap().body;
            let refusals = r#"freshet_requests_total{operation="write",status="429"}"#;
            String::from_utf8_lossy(&metrics)
                .lines()
                .any(|it| it.starts_with(refusals) && !it.ends_with(" 0"))
        })
        .await;
        cast.owner.kill().await;
        cluster.indexer(0).start().await.unwrap();
    };
    let ran = tokio::join!(tool_with_input(&cluster, &line, &text), trouble).0.ok();
    assert!(ran.stderr.contains("4,000 rows") && !ran.stderr.contains(" 0 requests"), "{ran:?}");
    table.check(&cast.through_other).await;
}

/// Passes one connection on to `node`, and cuts it in place of acknowledging a write.
async fn relay_until_acknowledged(client: TcpStream, node: &str) -> std::io::Result<bool> {
    let (mut requests, mut to_client) = client.into_split();
    let (mut replies, mut to_node) = TcpStream::connect(node).await?.into_split();
    let answer = async {
        loop {
            let mut reply = Vec::with_capacity(1 << 16);
            let ended = replies.read_buf(&mut reply).await? == 0;
            if ended || String::from_utf8_lossy(&reply).contains("rows_upserted") {
                return Ok(!ended);
            }
            to_client.write_all(&reply).await?;
        }
    };
    tokio::select! {
        copied = tokio::io::copy(&mut requests, &mut to_node) => copied.map(|_| false),
        acknowledged = answer => acknowledged,
    }
}

#[tokio::test]
async fn a_batch_whose_reply_was_lost_does_not_undo_a_later_write() {
    let cluster = Cluster::start(1, &[]).await;
    let mut table = Table::new("resent", 4);
    let text = lines(&mut table, 0..10, 1);
    let (proxy, node) = (
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
        cluster.node(0).url().replace("http://", ""),
    );
    let line = format!(
        "import resent - --metric euclidean_squared --url http://{}",
        proxy.local_addr().unwrap()
    );
    let meddle = async {
        while !relay_until_acknowledged(proxy.accept().await.unwrap().0, &node).await.unwrap() {}
        table.upsert(&cluster.client(0), 0..5, 2).await;
        loop {
            let (mut client, mut node) =
                (proxy.accept().await.unwrap().0, TcpStream::connect(&node).await.unwrap());
            let _ = tokio::io::copy_bidirectional(&mut client, &mut node).await;
        }
    };
    let ran = tokio::select! {
        ran = tool_with_input(&cluster, &line, &text) => ran.ok(),
        never = meddle => never,
    };
    assert!(!ran.stderr.contains(" 0 requests"), "{ran:?}");
    table.check(&cluster.client(0)).await;
}

/// After a repair that lost receipts, only its count keeps a resend from creating the namespace again.
#[tokio::test]
async fn an_import_numbers_its_resends_and_stops_when_it_is_told_to() {
    let cluster = Cluster::start(1, &[]).await;
    let proxy = Proxy::start(&cluster.node(0).url()).await;
    let line = format!("import counted - --patience 20 --url {}", proxy.url);
    proxy.forge("POST", Forgery { status: 503, headers: "retry-after-ms: 1\r\n", body: "" });
    let refuse = async {
        until_true("it has resent", async || proxy.forged() >= 2).await;
        proxy
            .forge("POST", Forgery { status: 503, headers: "x-should-retry: false\r\n", body: "" });
    };
    let ran = tokio::join!(tool_with_input(&cluster, &line, r#"{"id":1}"#), refuse).0;
    let head = proxy.last_forged_request().to_lowercase();
    assert!(
        head.contains(&format!("x-stainless-retry-count: {}\r\n", proxy.forged() - 1)),
        "{head}"
    );
    assert!(!ran.failed("HTTP 503").stderr.contains("gave up"));
}

#[tokio::test]
async fn a_failed_import_says_where_to_go_on() {
    let cluster = Cluster::start(1, &[]).await;
    let mut table = Table::new("resumed", 4);
    let (before, after) = (lines(&mut table, 0..300, 1), lines(&mut table, 300..400, 1));
    let line = "import resumed - --metric euclidean_squared --batch-bytes 3000";
    let broken = format!("{before}{{\"id\": 1}}]\n{after}");
    let ran = tool_with_input(&cluster, line, &broken).await.failed("line 301");
    let done: usize =
        ran.stderr.split("--skip ").nth(1).unwrap().lines().next().unwrap().parse().unwrap();
    assert_eq!(table.export(&cluster.client(0)).await.len(), done);

    let mended = before + &after;
    let ran = tool_with_input(&cluster, &format!("{line} --skip {done}"), &mended).await.ok();
    assert!(ran.stderr.contains(&format!("imported {} rows", 400 - done)), "{ran:?}");
    table.check(&cluster.client(0)).await;
    tool_with_input(&cluster, line, r#"{"id": 1, "vector": [1]}"#).await.failed("HTTP 400");
    tool_with_input(&cluster, &format!("{line} --api-key wrong"), &mended).await.failed("HTTP 401");
}

#[tokio::test]
async fn parquet_columns_keep_their_types() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let mut bytes = std::fs::read(PARQUET).unwrap();
    let line = format!(
        "import typed {} --id-column key --metric cosine_distance",
        save(&folder, "a.parquet", &bytes)
    );
    tool(&cluster, &line).await.failed("`score`");
    let line = format!("{line} --drop-column nested --lossy");
    tool(&cluster, &line).await.ok();
    let (schema, rows) = exported(&cluster, "typed").await;
    let types =
        ["id", "embedding", "tags", "hash", "score", "nanos"].map(|name| &schema[name]["type"]);
    assert_eq!(types, ["uuid", "[2]f32", "[]string", "uint", "float", "datetime"]);
    let (id, moment) =
        (|n| format!("00000000-0000-0000-0000-00000000000{n}"), "2024-03-02T10:20:30.456789000Z");
    let expected = [
        json!({"id": id(1), "embedding": [0.1, -2.0], "title": "Bail \"à\" loyer", "tags": ["a", "b"], "pages": -7,
            "hash": u64::MAX, "score": 2.0, "price": -12.5, "signed": true, "day": "2024-03-02T00:00:00.000000000Z",
            "micros": moment, "nanos": moment}),
        json!({"id": id(2), "embedding": [3.0, 4.0]}),
        json!({"id": id(3), "embedding": [5.0, 6.0], "title": "", "tags": [], "pages": 1, "hash": 0, "score": 0.1,
            "price": 0.05, "signed": false, "day": "1969-12-31T00:00:00.000000000Z"}),
    ];
    assert_eq!(rows, expected);

    bytes[30..60].fill(0xff);
    save(&folder, "a.parquet", &bytes);
    tool(&cluster, &line).await.failed("Error");
}

#[tokio::test]
async fn vectors_from_npy_join_their_attributes() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let header = "{'descr': '<f4', 'fortran_order': False, 'shape': (2, 2), }\n";
    let mut bytes =
        [b"\x93NUMPY\x01\x00", &[header.len() as u8, 0][..], header.as_bytes()].concat();
    bytes.extend([0.7f32, 1e-40, 3.0, 4.0].into_iter().flat_map(f32::to_le_bytes));
    let vectors = format!("{} --metric cosine_distance", save(&folder, "v.npy", bytes));
    let with = |name, text| format!("{vectors} --attributes {}", save(&folder, name, text));

    tool(&cluster, &format!(r#"import bare {vectors} --schema {{"vector":"[2]f16"}}"#)).await.ok();
    let (schema, rows) = exported(&cluster, "bare").await;
    assert_eq!(
        (&schema["vector"]["type"], &rows[1]),
        (&json!("[2]f16"), &json!({"id": 1, "vector": [3.0, 4.0]}))
    );

    let csv = with("a.csv", "zip,fee,code,note\n007,1,5,\"a,\nb\"\n10,2.5,6,\n");
    tool(&cluster, &format!(r#"import csv {csv} --first-id 8 --schema {{"code":"string"}}"#))
        .await
        .ok();
    let expected = [
        json!({"id": 8, "vector": [0.7, 1e-40], "zip": "007", "fee": 1.0, "code": "5", "note": "a,\nb"}),
        json!({"id": 9, "vector": [3.0, 4.0], "zip": "10", "fee": 2.5, "code": "6"}),
    ];
    assert_eq!(exported(&cluster, "csv").await.1, expected);

    let named = with("a.ndjson", "{\"id\":\"b\"}\n\n{\"id\":\"a\",\"n\":1}");
    tool(&cluster, &format!("import named {named} --vector-column e")).await.ok();
    assert_eq!(exported(&cluster, "named").await.1[0], json!({"id": "a", "n": 1, "e": [3.0, 4.0]}));

    tool(&cluster, &format!("import short {}", with("b.csv", "n\n1\n")))
        .await
        .failed("1 rows of attributes");
    assert_eq!(cluster.client(0).metadata("short").await.unwrap().status, 404);
}

#[tokio::test]
async fn several_vectors_are_imported_and_survive_an_export() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let csv = save(
        &folder,
        "a.csv",
        "id,title,body\n1,\"[1,2]\",\"[3,4,5]\"\n2,\"[6,7]\",\"[8,9,0.5]\"\n",
    );
    let flags = "--metric cosine_distance --vector-column title --vector-column body";
    tool(&cluster, &format!(r#"import first {csv} {flags} --schema {{"body":"[3]f16"}}"#))
        .await
        .ok();
    let (schema, rows) = exported(&cluster, "first").await;
    assert_eq!([&schema["title"]["type"], &schema["body"]["type"]], ["[2]f32", "[3]f16"]);
    assert_eq!(rows[1], json!({"id": 2, "title": [6.0, 7.0], "body": [8.0, 9.0, 0.5]}));

    for (name, encoding) in [("plain", ""), ("packed", " --base64")] {
        let text = tool(&cluster, &format!("export first{encoding}")).await.ok().stdout;
        let file = save(&folder, "export.ndjson", text);
        tool(&cluster, &format!("import {name} {file}")).await.ok();
        assert_eq!(exported(&cluster, name).await, (schema.clone(), rows.clone()));
    }
}

#[tokio::test]
async fn https_works_only_with_a_trusted_certificate() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let certificate = save(&folder, "certificate", made.cert.pem());
    let key = save(&folder, "key", made.signing_key.serialize_pem());
    let secure =
        cluster.define_node(&["--tls-certificate", &certificate, "--tls-key", &key]).unwrap();
    secure.spawn().unwrap();
    let url = secure.url().replace("http:", "https:");
    let client = freshet_local::Client::trusting(&url, Some(certificate.as_ref())).unwrap();
    until_true("the node is ready", async || {
        client.get("/readyz").await.is_ok_and(|it| it.status == 200)
    })
    .await;

    let (line, row) = (format!("import secure - --url {url}"), r#"{"id":1,"n":2}"#);
    tool_with_input(&cluster, &line, row).await.failed("certificate is not accepted");
    tool_with_input(&cluster, &format!("{line} --ca-certificate {certificate}"), row).await.ok();
    assert_eq!(exported(&cluster, "secure").await.1, [json!({"id": 1, "n": 2})]);
}
