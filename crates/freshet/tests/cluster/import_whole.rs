//! An import that succeeds has all the rows that were meant, and has replaced or kept no others.

use serde_json::json;

use crate::fixture::{Cluster, Folder};
use crate::import_export::{exported, save};
use crate::import_refusals::{export_around, vectors};
use crate::proxy::{Forgery, Proxy};
use crate::table::Table;
use crate::tool::{tool, tool_with_input};

/// Makes `m`, with more than an export's first page.
async fn fill(cluster: &Cluster) {
    let row = |id| json!({"id": id, "vector": [1, id], "text": "x".repeat(30_000)});
    let write = json!({"upsert_rows": Vec::from_iter((0..110).map(row)), "distance_metric": "cosine_distance"});
    Table::new("m", 0).write(&cluster.client(0), &write).await;
}

async fn replace_by_restore(cluster: &Cluster) {
    let folder = Folder::new();
    let path = folder.0.path().display();
    tool(cluster, &format!("backup --to {path}")).await.ok();
    cluster.client(0).delete("m").await.unwrap().ok().unwrap();
    tool(cluster, &format!("restore --from {path} --prefix m")).await.ok();
}

#[tokio::test]
async fn an_export_that_lacks_any_line_is_refused_and_an_older_one_is_not() {
    let cluster = Cluster::start(1, &[]).await;
    Table::new("m", 2).upsert(&cluster.client(0), 0..3, 1).await;
    let text = tool(&cluster, "export m").await.ok().stdout;
    let lines = Vec::from_iter(text.split_inclusive('\n'));
    let import = async |text: String| tool_with_input(&cluster, "import copy -", &text).await;
    import(String::new()).await.failed("it is empty");
    for end in 1..lines.len() {
        import(lines[..end].concat()).await.failed("incomplete");
        import(lines[..end].concat() + &text).await.failed("incomplete");
        import(lines[..end - 1].concat() + &lines[end..].concat()).await.failed("the 3 rows");
    }
    import(text.repeat(2)).await.ok();

    let original = exported(&cluster, "m").await;
    let older = format!("{}\n{}", json!({"$schema": original.0}), lines[1..4].concat());
    tool_with_input(&cluster, "import older -", &older).await.ok();
    assert_eq!(exported(&cluster, "older").await, original);
}

#[tokio::test]
async fn an_export_fails_across_a_restore_or_the_drop_of_a_vector() {
    let cluster = Cluster::start(1, &[]).await;
    fill(&cluster).await;
    let ran = export_around(&cluster, "m", replace_by_restore(&cluster)).await;
    assert!(!ran.succeeded && ran.stderr.contains("replaced"), "{}", ran.stderr);
    let write = json!({"schema": {"vector": {"drop": true}}});
    let change = async { drop(Table::new("m", 0).write(&cluster.client(0), &write).await) };
    let ran = export_around(&cluster, "m", change).await;
    assert!(!ran.succeeded && ran.stderr.contains("was dropped"), "{}", ran.stderr);
}

#[tokio::test]
async fn a_move_goes_only_into_the_namespaces_that_it_has_made() {
    let (old, new) = tokio::join!(Cluster::start(1, &[]), Cluster::start(1, &[]));
    let (folder, proxy) = (Folder::new(), Proxy::start(&new.node(0).url()).await);
    for name in ["m", "n"] {
        Table::new(name, 2).upsert(&old.client(0), 0..3, 1).await;
    }
    let path = folder.0.path().display();
    tool(&old, &format!("export --prefix= --to {path}")).await.ok();
    tool(&old, &format!("import --all {path}")).await.failed("m: it exists");

    let import = format!("import --all {path} --url {}", proxy.url);
    proxy.forge("POST /v2/namespaces/n", Forgery { status: 403, headers: "", body: "" });
    tool(&new, &import).await.failed("1 of 2 namespaces failed");
    proxy.heal();
    // The progress says that `m` is done, and what is restored lacks a row.
    Table::new("m", 0).write(&new.client(0), &json!({"deletes": [2]})).await;
    replace_by_restore(&new).await;
    tool(&new, &import).await.failed("m: it exists").failed("1 of 2 namespaces failed");
    tool(&new, &format!("{import} --into-existing")).await.ok();
    assert_eq!(exported(&new, "m").await, exported(&old, "m").await);
}

#[tokio::test]
async fn a_second_npy_file_must_say_where_its_ids_start() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let attributes = save(&folder, "a.csv", "matter\n1\n1\n");
    let file = format!("{} --attributes {attributes}", vectors(&folder));
    tool(&cluster, &format!("import m1 {file}")).await.ok();
    tool(&cluster, &format!("import m1 {file}")).await.failed("--first-id");
    tool(&cluster, &format!("import m {file} --namespace-column matter"))
        .await
        .failed("--first-id");
    tool(&cluster, &format!("import m1 {file} --first-id 2")).await.ok();
    assert_eq!(exported(&cluster, "m1").await.1.len(), 4);
}

#[tokio::test]
async fn a_partition_keeps_its_column_however_it_is_named() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    std::fs::create_dir_all(folder.0.path().join("a=1/b=2")).unwrap();
    let file = save(&folder, "a=1/b=2/0.csv", "id\n1\n");
    for path in std::path::Path::new(&file).ancestors().take(4) {
        tool(&cluster, &format!("import m {}", path.display())).await.ok();
        assert_eq!(exported(&cluster, "m").await.1, [json!({"id": 1, "a": "1", "b": "2"})]);
    }
}

#[tokio::test]
async fn a_folder_fills_no_empty_cell_of_a_column_that_the_file_has() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    std::fs::create_dir_all(folder.0.path().join("year=1/plain/status=raw")).unwrap();
    let file = save(&folder, "year=1/plain/status=raw/0.csv", "id,status,year\n1,signed,7\n2,,\n");
    for path in std::path::Path::new(&file).ancestors().take(5) {
        tool(&cluster, &format!("import m {}", path.display())).await.ok();
        let rows = [json!({"id": 1, "status": "signed", "year": 7}), json!({"id": 2})];
        assert_eq!(exported(&cluster, "m").await.1, rows);
    }
}

#[tokio::test]
async fn a_row_of_empty_cells_in_a_partition_is_passed_over_unless_rows_are_numbered() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    std::fs::create_dir(folder.0.path().join("m=1")).unwrap();
    let file = save(&folder, "m=1/0.csv", "n,text\n,\n7,x\n");
    tool(&cluster, &format!("import a {file} --id-column n")).await.ok();
    assert_eq!(exported(&cluster, "a").await.1, [json!({"id": 7, "m": "1", "text": "x"})]);
    tool(&cluster, &format!("import b {file} --first-id 0")).await.ok();
    assert_eq!(exported(&cluster, "b").await.1[0], json!({"id": 0, "m": "1"}));
}

#[tokio::test]
async fn a_row_is_blank_if_it_has_only_dropped_cells_and_its_folder_gives_no_id() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    for name in ["id=b", "m=1"] {
        std::fs::create_dir(folder.0.path().join(name)).unwrap();
    }
    tool(&cluster, &format!("import a {}", save(&folder, "id=b/0.csv", "x,y\n,\n"))).await.ok();
    assert_eq!(exported(&cluster, "a").await.1, [json!({"id": "b"})]);
    let file = save(&folder, "m=1/0.csv", "id,m\n7,1\n,1\n");
    tool(&cluster, &format!("import b {file} --drop-column m")).await.ok();
    assert_eq!(exported(&cluster, "b").await.1, [json!({"id": 7})]);
}

#[tokio::test]
async fn a_dropped_column_of_both_a_folder_and_a_file_is_not_declared() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    for (name, text) in [("m=1", "id,m\n1,1\n"), ("m=2", "id\n2\n"), ("old", "id\n3\n")] {
        std::fs::create_dir(folder.0.path().join(name)).unwrap();
        save(&folder, &format!("{name}/0.csv"), text);
    }
    let path = folder.0.path().display();
    tool(&cluster, &format!("import a {path}/m=1 {path}/old --drop-column m")).await.ok();
    tool(&cluster, &format!("import a {path} --drop-column m")).await.ok();
    assert_eq!(exported(&cluster, "a").await.1, [1, 2, 3].map(|id| json!({"id": id})));
    let metadata = cluster.client(0).metadata("a").await.unwrap().ok().unwrap();
    assert!(metadata["schema"]["id"].is_object() && metadata["schema"]["m"].is_null());
}

#[tokio::test]
async fn the_files_of_a_delta_table_are_refused() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    std::fs::create_dir(folder.0.path().join("_delta_log")).unwrap();
    let file = save(&folder, "0.parquet", include_bytes!("files/close.parquet"));
    for path in std::path::Path::new(&file).ancestors().take(2) {
        let line = format!("import m {} --first-id 0 --lossy", path.display());
        tool(&cluster, &line).await.failed("deleted and replaced rows");
    }
}
