//! An import or an export that succeeds has lost and changed nothing. One that cannot do that fails.

use std::process::Stdio;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};

use crate::fixture::{BINARY, Cluster, Folder, until_true};
use crate::import_export::{exported, save};
use crate::proxy::{Forgery, Proxy};
use crate::table::Table;
use crate::tool::{Ran, tool, tool_with_input};

const FILES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/files");

/// Each line is the file's extension, the flags, a part of the message, and the file.
const REFUSED: &str = r#"
    csv    |                   | line 3, column 2: the quote is never closed | id,a¶1,Lease¶2,"Merger¶3,Will¶
    csv    |                   | line 3, column 2: text follows              | id,a¶1,"Merger¶2,"Will¶
    csv    |                   | two columns are named `party`               | id,party,party¶1,Smith,Jones¶
    csv    |                   | row 1: `n` has 9007199254740993             | id,n¶1,9007199254740993¶2,0.5¶
    csv    |                   | line 3: `n` has 1.10                        | id,n¶1,1.1¶2,1.10¶
    csv    |                   | line 2: `n` has 12E3                        | id,n¶1,12E3¶
    tsv    | --first-id 1      | the header has `,` and no tab               | a,b¶1,2¶
    ndjson |                   | from "NaN}"                                 | {"id":1,"n":NaN}
    json   |                   | JSON has no NaN                             | [{"id":1,"n":NaN}]
    csv    | --drop-column SSN | no column `SSN`                             | id,ssn¶1,078-05-1120¶
    ndjson | --drop-column SSN | no column `SSN`                             | {"id":1,"ssn":"078-05-1120"}
    ndjson | --drop-column sn  | no column `sn`                              | {"id":1,"ssn":"078-05-1120"}
    ndjson |                   | two columns are named `a`                   | {"id":1,"a":1,"a":2}
    ndjson |                   | row 2: `n` has -9007199254740993            | {"id":1,"n":[0.5]}¶{"id":2,"n":[1, -9007199254740993]}
    ndjson | --schema {"n":"float"}       | row 1: `n` has 9007199254740993  | {"id":1,"n":9007199254740993}
    ndjson | --schema {"n":{"drop":true}} | drop `n` before                  | {"id":1,"n":1}
    ndjson |                   | drop `n` before                             | {"$schema":{"n":{"drop":true}}}¶{"id":1,"n":1}"#;

/// A `.npy` file of two vectors.
pub fn vectors(folder: &Folder) -> String {
    let header = "{'descr': '<f4', 'fortran_order': False, 'shape': (2, 1), }\n";
    let start = [b"\x93NUMPY\x01\x00", &[header.len() as u8, 0][..], header.as_bytes()].concat();
    let path = save(folder, "v.npy", [start, vec![0; 8]].concat());
    format!("{path} --metric euclidean_squared")
}

#[tokio::test]
async fn a_file_that_cannot_be_kept_as_it_is_is_refused() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let mut cases = Vec::new();
    for (index, line) in REFUSED.lines().skip(1).enumerate() {
        let cells = Vec::from_iter(line.split('|').map(str::trim));
        let path = save(&folder, &format!("{index}.{}", cells[0]), cells[3].replace('¶', "\n"));
        cases.push((format!("{path} {}", cells[1]), cells[2]));
    }
    let twin = save(&folder, "twin.csv", "vector\n[1]\n[2]\n");
    let others = [
        ("/dev/stdin --format csv".into(), "cannot be a pipe"),
        (format!("{} --attributes -", vectors(&folder)), "cannot be a pipe"),
        (format!("{} --attributes {twin}", vectors(&folder)), "two columns are named `vector`"),
        (format!("{} --drop-column a", vectors(&folder)), "no column `a`"),
        (format!("{FILES}/close96.parquet --id-column at"), "`at` has INT96 times"),
        (format!(r#"{FILES}/close96.parquet --schema {{"at":"string"}}"#), "`at` has INT96 times"),
        (format!("{FILES}/close96.parquet --first-id 0"), "allow that with --lossy"),
        (
            format!("{FILES}/types.parquet --id-column key --drop-column nested"),
            "row 2: column `score`",
        ),
        (format!("{FILES}/twins.parquet"), "two columns are named `a`"),
        (format!("{FILES}/twins.parquet --drop-column a --drop-column A"), "no column `A`"),
    ];
    let lossy =
        [("late", "row 2: column `late`"), ("long", "column `long`"), ("inf", "column `inf`")];
    for (kept, reason) in lossy {
        let dropped =
            lossy.iter().filter(|it| it.0 != kept).map(|it| format!(" --drop-column {}", it.0));
        cases.push((format!("{FILES}/lossy.parquet{}", String::from_iter(dropped)), reason));
    }
    let mut wrong = Vec::new();
    for (index, (arguments, reason)) in cases.into_iter().chain(others).enumerate() {
        let input = if arguments.contains("csv") { "id\n1\n" } else { "{}\n{}\n" };
        let line = format!("import n{index} {}", arguments.trim());
        let ran = tool_with_input(&cluster, &line, input).await;
        let status = cluster.client(0).metadata(&format!("n{index}")).await.unwrap().status;
        if ran.succeeded || !ran.stderr.replace("\n", " ").contains(reason) || status != 404 {
            wrong.push(format!("{line}: {status} {ran:?}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[tokio::test]
async fn what_is_declared_is_imported_as_declared() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let csv = save(&folder, "a.csv", "\u{feff}\"id\",fee,code,seal\r\n1,1.10,\"1.10\",AAE=\r\n");
    let schema = r#"{"fee":"float","code":"string","seal":"bytes"}"#;
    tool(&cluster, &format!("import csv {csv} --schema {schema}")).await.ok();
    let expected = json!({"id": 1, "fee": 1.1, "code": "1.10", "seal": "AAE="});
    assert_eq!(exported(&cluster, "csv").await.1, [expected]);

    let line = format!(
        r#"import list {FILES}/twins.parquet --drop-column a --schema {{"list":"[]float"}}"#
    );
    tool(&cluster, &line).await.ok();
    assert_eq!(exported(&cluster, "list").await.1, [json!({"id": 1, "list": [0.5]})]);

    let rows = save(&folder, "a.ndjson", "{\"$schema\":{\"n\":\"[]uint\"}}\n{\"n\":[]}\n{}\n");
    tool(&cluster, &format!("import npy {} --attributes {rows}", vectors(&folder))).await.ok();
    let expected = [json!({"id": 0, "n": [], "vector": [0.0]}), json!({"id": 1, "vector": [0.0]})];
    assert_eq!(exported(&cluster, "npy").await.1, expected);
}

#[tokio::test]
async fn a_parquet_time_keeps_every_digit_as_an_id_or_a_string() {
    let cluster = Cluster::start(1, &[]).await;
    let flags = r#"--id-column at --schema {"nanos":"string"}"#;
    tool(&cluster, &format!("import close {FILES}/close.parquet {flags}")).await.ok();
    let expected = [
        json!({"id": "1969-12-31T23:59:59.999998000Z", "nanos": "1970-01-01T00:00:00.000000001Z"}),
        json!({"id": "1969-12-31T23:59:59.999999000Z", "nanos": "1970-01-01T00:00:00.000000002Z"}),
    ];
    assert_eq!(exported(&cluster, "close").await.1, expected);
}

#[tokio::test]
async fn an_empty_array_is_kept_though_the_row_that_showed_its_type_is_replaced() {
    let cluster = Cluster::start(1, &[]).await;
    let rows = [
        json!({"id": 1, "a": ["x"], "b": [], "c": [1, 0.5]}),
        json!({"id": 1, "b": [true], "d": [1]}),
        json!({"id": 1, "a": [], "b": [], "c": [], "d": []}),
    ];
    let text = String::from_iter(rows.iter().map(|row| format!("{row}\n")));
    tool_with_input(&cluster, "import arrays -", &text).await.ok();
    let (schema, found) = exported(&cluster, "arrays").await;
    assert_eq!(found, rows[2..]);
    let types = ["a", "b", "c", "d"].map(|name| &schema[name]["type"]);
    assert_eq!(types, ["[]string", "[]bool", "[]float", "[]int"]);
}

#[tokio::test]
async fn a_column_to_drop_is_looked_for_before_any_row_of_ndjson_is_sent() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let text = "{\"$schema\":{\"id\":\"uint\",\"unused\":\"int\"}}\n{\"id\":1}\n{\"id\":2,\"ssn\":\"078\"}\n";
    for (name, path) in [("file", save(&folder, "a.ndjson", text)), ("pipe", "-".into())] {
        let (line, input) =
            (format!("import {name} {path} --batch-bytes 1"), if path == "-" { text } else { "" });
        let misspelt = format!("{line} --drop-column sn");
        tool_with_input(&cluster, &misspelt, input).await.failed("no column `sn`");
        assert_eq!(cluster.client(0).metadata(name).await.unwrap().status, 404);
        let right = format!("{line} --drop-column ssn --drop-column unused");
        tool_with_input(&cluster, &right, input).await.ok();
        assert_eq!(exported(&cluster, name).await.1, [json!({"id": 1}), json!({"id": 2})]);
    }
}

#[tokio::test]
async fn the_last_row_of_a_uuid_wins_however_it_is_spelled() {
    let cluster = Cluster::start(1, &[]).await;
    let id = "abcdef00-0000-0000-0000-00000000000a";
    let rows = [id.to_owned(), id.to_uppercase(), id.replace('-', "")].into_iter().zip(1..);
    let text = String::from_iter(rows.map(|(id, n)| format!("{}\n", json!({"id": id, "n": n}))));
    tool_with_input(&cluster, r#"import ids - --schema {"id":"uuid"}"#, &text).await.ok();
    assert_eq!(exported(&cluster, "ids").await.1, [json!({"id": id, "n": 3})]);
}

/// Makes a `change` after the export's first page. That must be more than a pipe holds, so that the
/// export waits until it is read.
pub async fn export_around(cluster: &Cluster, name: &str, change: impl Future<Output = ()>) -> Ran {
    let mut export = tokio::process::Command::new(BINARY);
    export.args(["export", name, "--url", &cluster.node(0).url()]).kill_on_drop(true);
    export.env("FRESHET_API_KEY", cluster.api_key()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut export = export.spawn().unwrap();
    let (mut output, mut stdout) = (BufReader::new(export.stdout.take().unwrap()), String::new());
    output.read_line(&mut stdout).await.unwrap();
    change.await;
    output.read_to_string(&mut stdout).await.unwrap();
    let ended = export.wait_with_output().await.unwrap();
    let stderr = String::from_utf8(ended.stderr).unwrap();
    Ran { succeeded: ended.status.success(), stdout, stderr }
}

#[tokio::test]
async fn an_export_beside_writes_has_each_unchanged_row_once_and_no_row_twice() {
    let cluster = Cluster::start(1, &[]).await;
    let (client, table) = (cluster.client(0), Table::new("moving", 0));
    let row = |id: u64| json!({"id": id, "text": "x".repeat(30_000)});
    let rows = Vec::from_iter((0..220).step_by(2).map(row));
    table.write(&client, &json!({"upsert_rows": rows})).await;

    // Rows come and go on both sides of the first page's end, in numbers that would shift an offset.
    let (deletes, upserts) = ([0, 2, 4, 198, 210], [1, 6, 199, 204]);
    let change = json!({"deletes": deletes, "upsert_rows": upserts.map(row)});
    let change = async { drop(table.write(&client, &change).await) };
    let ran = export_around(&cluster, &table.name, change).await;
    assert!(ran.succeeded, "{}", ran.stderr);
    let id = |line: &str| line.parse::<Value>().unwrap()["id"].as_u64();
    let ids = Vec::from_iter(ran.stdout.lines().filter_map(id));
    assert!(ids.is_sorted_by(|one, next| one < next), "{ids:?}");
    let mut kept = (0..220).step_by(2).filter(|id| !deletes.contains(id));
    assert!(kept.all(|id| ids.contains(&id)), "{ids:?}");
}

#[tokio::test]
async fn an_export_fails_if_an_attribute_gets_a_new_type_and_its_file_is_then_refused() {
    let cluster = Cluster::start(1, &[]).await;
    let (client, table) = (cluster.client(0), Table::new("retyped", 0));
    let row = |id| json!({"id": id, "signed": "2020-01-01", "text": "x".repeat(30_000)});
    let rows = Vec::from_iter((0..110).map(row));
    table.write(&client, &json!({"upsert_rows": rows, "schema": {"signed": "datetime"}})).await;

    let retype = async {
        table.write(&client, &json!({"schema": {"signed": {"drop": true}}})).await;
        table.write(&client, &json!({"patch_rows": [{"id": 109, "signed": true}]})).await;
    };
    let ran = export_around(&cluster, &table.name, retype).await;
    assert!(!ran.succeeded && ran.stderr.contains("`signed` got another type"), "{}", ran.stderr);
    tool_with_input(&cluster, "import copy -", &ran.stdout).await.failed("export failed");
}

#[tokio::test]
async fn the_file_of_an_export_that_never_reached_a_node_is_refused() {
    let cluster = Cluster::start(1, &[]).await;
    let ran = tool(&cluster, "export leases --url http://127.0.0.1:9").await.failed("cannot reach");
    tool_with_input(&cluster, "import copy -", &ran.stdout).await.failed("export failed");
}

#[tokio::test]
async fn an_import_takes_no_page_of_a_load_balancer_for_a_nodes_answer() {
    let cluster = Cluster::start(1, &[]).await;
    let balancer = Proxy::start(&cluster.node(0).url()).await;
    let line = format!("import leases - --url {}", balancer.url);
    for body in ["<html>Down for maintenance</html>", r#"{"status":"OK"}"#, ""] {
        let forged = balancer.forged();
        balancer.forge("POST", Forgery { status: 200, headers: "", body });
        let heal = async {
            for _ in (0..6000).take_while(|_| balancer.forged() == forged) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            balancer.heal();
        };
        let row = json!({"id": body.len()}).to_string();
        tokio::join!(tool_with_input(&cluster, &line, &row), heal).0.ok();
    }
    assert_eq!(exported(&cluster, "leases").await.1.len(), 3);

    balancer.forge("/metadata", Forgery { status: 404, headers: "", body: "No such page" });
    tool_with_input(&cluster, &line, r#"{"id":1}"#).await.failed("HTTP 404");
}

#[tokio::test]
async fn an_import_takes_no_json_of_a_gateway_for_a_namespaces_metadata() {
    let cluster = Cluster::start(1, &[]).await;
    let gateway = Proxy::start(&cluster.node(0).url()).await;
    let line = format!("import leases - --url {}", gateway.url);
    for (status, body) in [(200, r#"{"status":"OK"}"#), (404, r#"{"error":"No","status":404}"#)] {
        gateway.forge("/metadata", Forgery { status, headers: "", body });
        tool_with_input(&cluster, &line, r#"{"id":1}"#).await.failed(&format!("HTTP {status}"));
    }
    assert_eq!(cluster.client(0).metadata("leases").await.unwrap().status, 404);
}

/// Each half would have a new key, and so be applied on top of whatever has followed the whole.
#[tokio::test]
async fn a_batch_is_split_only_if_no_attempt_at_it_may_have_been_applied() {
    let cluster = Cluster::start(1, &[]).await;
    for (first_status, may_split) in [(429, true), (504, false)] {
        let balancer = Proxy::start(&cluster.node(0).url()).await;
        let line = format!("import leases - --url {}", balancer.url);
        let forgery = |status| Forgery { status, headers: "retry-after-ms: 10\r\n", body: "" };
        balancer.forge("POST", forgery(first_status));
        let last_key = || {
            let request = balancer.last_forged_request().to_lowercase();
            request.lines().find(|line| line.starts_with("idempotency-key:")).unwrap().to_owned()
        };
        let refuse = async {
            until_true("the batch was sent", async || balancer.forged() > 0).await;
            let first_key = last_key();
            balancer.forge("POST", forgery(413));
            first_key
        };
        let import = tool_with_input(&cluster, &line, "{\"id\":1}\n{\"id\":2}\n");
        let (ran, first_key) = tokio::join!(import, refuse);
        ran.failed("HTTP 413");
        assert_eq!(last_key() != first_key, may_split, "after a {first_status}");
    }
}

/// The namespace's type may be only what an earlier import guessed.
#[tokio::test]
async fn a_second_csv_file_must_declare_its_respelt_numbers_too() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let import = async |rows: &str, flags: &str| {
        let path = save(&folder, "part.csv", format!("id,n,whole,text\n{rows}\n"));
        tool(&cluster, &format!("import parts {path}{flags}")).await
    };
    import("1,1.1,1,a", "").await.ok();
    import("2,12.50,2,b", "").await.failed("12.50");
    import("2,12.50,2,b", r#" --schema {"n":{"filterable":true}}"#).await.failed("12.50");
    import("2,1.5,12E3,b", "").await.failed("12E3");
    for padded in ["1.10 ", " 1.10", "\t12E3", "null"] {
        import(&format!("2,{padded},2,b"), "").await.failed("`n` has text");
    }
    assert_eq!(exported(&cluster, "parts").await.1.len(), 1);

    import("2,12.50,2,1.10", r#" --schema {"n":"float"}"#).await.ok();
    let expected = json!({"id": 2, "n": 12.5, "whole": 2, "text": "1.10"});
    assert_eq!(exported(&cluster, "parts").await.1[1], expected);
}

#[tokio::test]
async fn the_flag_for_the_metric_leaves_the_recall_target_alone() {
    let cluster = Cluster::start(1, &[]).await;
    let schema = |metric: &str| {
        let ann = json!({"distance_metric": metric, "recall_target": 0.98});
        json!({"type": "[2]f32", "ann": ann})
    };
    let line = json!({"$schema": {"vector": schema("euclidean_squared")}});
    let file = format!("{line}\n{}\n", json!({"id": 1, "vector": [1, 2]}));
    tool_with_input(&cluster, "import kept - --metric cosine_distance", &file).await.ok();
    let (found, _) = exported(&cluster, "kept").await;
    assert_eq!(found["vector"]["ann"], schema("cosine_distance")["ann"]);
}
