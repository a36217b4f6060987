//! Moving many namespaces: `export --to`, `import --all` and `import --namespace-column`.

use std::path::Path;
use std::time::Duration;

use serde_json::{Value, json};

use crate::fixture::{BINARY, Cluster, Folder};
use crate::import_export::{exported, save};
use crate::proxy::{Forgery, Proxy};
use crate::table::Table;
use crate::tool::{tool, tool_with_input};

const REFUSAL: Forgery = Forgery { status: 403, headers: "", body: r#"{"error":"not you"}"# };

async fn write(cluster: &Cluster, name: &str, body: Value) {
    Table::new(name, 0).write(&cluster.client(0), &body).await;
}

async fn fill(cluster: &Cluster, name: &str, rows: u64) {
    write(cluster, name, Table::new(name, 4).batch(0..rows, rows)).await;
}

/// All that a move must keep of a namespace.
async fn contents(cluster: &Cluster, name: &str) -> (String, Value) {
    let it = Table::new(name, 0).metadata(&cluster.client(0)).await;
    let settings = json!([
        it["read_only"],
        it["sharding"],
        it["pinning"]["replicas"],
        it["awaits_first_upsert"]
    ]);
    (tool(cluster, &format!("export {name}")).await.ok().stdout, settings)
}

/// Runs the tool again and again, and kills it whenever its `journal` has grown by a few lines.
async fn kill_until_finished(cluster: &Cluster, line: &str, journal: &Path) {
    let text = || std::fs::read_to_string(journal).unwrap_or_default();
    for _ in 0..100 {
        let enough = text().lines().count() + 3;
        let mut command = tokio::process::Command::new(BINARY);
        command.args(line.split(' ')).args(["--url", &cluster.node(0).url()]);
        let mut child =
            command.env("FRESHET_API_KEY", cluster.api_key()).kill_on_drop(true).spawn().unwrap();
        while text().lines().count() < enough {
            if let Some(status) = child.try_wait().unwrap() {
                return assert!(status.success());
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        child.kill().await.unwrap();
        if !journal.exists() || text().ends_with("\"finished\"\n") {
            return;
        }
    }
    panic!("`{line}` does not go on where it was");
}

#[tokio::test]
async fn namespaces_move_whole_with_their_settings_however_often_the_tools_are_killed() {
    let (old, new) = tokio::join!(Cluster::start(1, &[]), Cluster::start(1, &[]));
    let names = ["m-large", "m-held", "m-Held", "m-pinned", "m-sharded", "m-empty"];
    for (name, rows) in names.into_iter().zip([3000, 700, 100, 1]).chain([("other", 1)]) {
        fill(&old, name, rows).await;
    }
    let rows = [json!({"id": "a\n\"", "tags": []})];
    write(&old, "m-sharded", json!({"upsert_rows": rows, "sharding": {"num_shards": 4}})).await;
    write(&old, "m-empty", json!({"schema": {"signed": "datetime"}})).await;
    for (name, setting) in
        [("m-held", r#"{"read_only":true}"#), ("m-pinned", r#"{"pinning":true}"#)]
    {
        let path = format!("/v1/namespaces/{name}/metadata");
        old.client(0).send("PATCH", &path, setting).await.unwrap().ok().unwrap();
    }

    let folder = Folder::new();
    let path = folder.0.path().join("moved");
    let export = format!("export --prefix m- --jobs 2 --to {}", path.display());
    kill_until_finished(&old, &export, &path.join("_export.jsonl")).await;
    let large = std::fs::read_to_string(path.join("m-large.ndjson")).unwrap();
    assert_eq!(large, contents(&old, "m-large").await.0, "no row is written twice");
    assert!(path.join("m-Held@4.ndjson").exists(), "file names differ in more than case");
    let import = format!("import --jobs 2 --batch-bytes 10000 --all {}", path.display());
    kill_until_finished(&new, &import, &path.join("_import.jsonl")).await;
    for name in names {
        assert_eq!(contents(&new, name).await, contents(&old, name).await, "{name}");
    }
    assert_eq!(new.client(0).metadata("other").await.unwrap().status, 404);
}

#[tokio::test]
async fn a_folder_that_is_not_whole_or_not_new_is_refused_and_a_failure_spares_the_others() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let proxy = Proxy::start(&cluster.node(0).url()).await;
    for name in ["m-1", "m-2", "m-3"] {
        fill(&cluster, name, 2).await;
    }
    let (before, path) = (contents(&cluster, "m-1").await, folder.0.path().display());
    let run =
        async |line: &str| tool(&cluster, &format!("{line} {path} --url {}", proxy.url)).await;
    let (export, import) = ("export --prefix m- --to", "import --into-existing --all");
    run("export --prefix misspelt --to").await.failed("there is no namespace misspelt*");
    run(import).await.failed("has no _export.jsonl");

    proxy.forge("m-3/query", REFUSAL);
    run(export).await.failed("m-3: not you").failed("1 of 3 namespaces failed");
    run(import).await.failed("has not finished");
    run("export m-1 --to").await.failed("part of an export of m-*");
    cluster.client(0).delete("m-3").await.unwrap().ok().unwrap();
    proxy.forge("/query", REFUSAL);
    run(export).await.ok();
    run(export).await.failed("holds a finished export");

    proxy.forge("POST /v2/namespaces/m-2", REFUSAL);
    run(import).await.failed("1 of 2 namespaces failed");
    // What the progress says of a namespace holds only for that very one.
    cluster.client(0).delete("m-1").await.unwrap().ok().unwrap();
    proxy.heal();
    run(import).await.ok();
    assert_eq!(contents(&cluster, "m-1").await, before);

    save(&folder, "m-1.ndjson", before.0.split_inclusive('\n').next().unwrap());
    run(import).await.failed("m-1.ndjson has");
}

#[tokio::test]
async fn a_column_names_each_rows_namespace() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    // Each namespace has more rows than are held in memory, and a later row replaces its first.
    let row = |n: u64| json!({"id": n % 297, "matter": n % 3, "text": n.to_string().repeat(6000)});
    let text = String::from_iter((0..300).map(|n| format!("{}\n", row(n))));
    let line = "import m- - --namespace-column matter";
    for (last, reason) in [
        (r#"{"id":1}"#, "it has no `matter`"),
        (r#"{"id":1,"matter":1.5}"#, "`matter` is 1.5"),
        (r#"{"id":1,"matter":"a b"}"#, "`matter` gives the name `m-a b`"),
    ] {
        tool_with_input(&cluster, line, &format!("{text}{last}"))
            .await
            .failed("row 301")
            .failed(reason);
    }
    let tried = tool_with_input(&cluster, &format!("{line} --dry-run"), &text).await.ok();
    assert_eq!(tried.stdout.matches(r#""rows":100"#).count(), 3);
    assert_eq!(cluster.client(0).metadata("m-0").await.unwrap().status, 404);

    tool_with_input(&cluster, line, &text).await.ok();
    for matter in 0..3 {
        let numbers = [matter + 297].into_iter().chain((matter + 3..297).step_by(3));
        assert!(
            exported(&cluster, &format!("m-{matter}")).await.1.into_iter().eq(numbers.map(row))
        );
    }

    let table = save(&folder, "a.csv", "client;embedding\n007;[1.5,2]\n12;[3,4]\n007;[5,6]\n");
    let flags = "--namespace-column client --first-id 1 --metric cosine_distance";
    tool(&cluster, &format!("import c {table} {flags}")).await.ok();
    let (schema, rows) = exported(&cluster, "c007").await;
    assert_eq!((&schema["embedding"]["type"], &rows[1]["id"]), (&json!("[2]f32"), &json!(3)));
}

#[tokio::test]
async fn an_empty_array_needs_no_type_and_gets_one_from_a_later_batch_or_file() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let rows = [
        json!({"id": 1, "a": [], "b": []}),
        json!({"id": 2, "a": [1]}),
        json!({"id": 3, "b": [0.5], "c": []}),
    ];
    let text = format!("{}\n{}\n", rows[0], rows[1]);
    tool_with_input(&cluster, "import arrays - --batch-bytes 1", &text).await.ok();
    tool(&cluster, &format!("import arrays {}", save(&folder, "a.csv", "id,b,c\n3,[0.5],[]\n")))
        .await
        .ok();
    let (schema, found) = exported(&cluster, "arrays").await;
    assert_eq!(found, rows);
    assert_eq!(
        ["a", "b", "c"].map(|name| &schema[name]["type"]),
        ["[]int", "[]float", "[]unknown"]
    );
}
