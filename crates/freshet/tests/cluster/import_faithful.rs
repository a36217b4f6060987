//! An import stores what the file says, where it was meant to go, or stops.

use serde_json::{Value, json};

use crate::fixture::{Cluster, Folder};
use crate::import_export::{exported, save};
use crate::proxy::{Forgery, Proxy};
use crate::table::Table;
use crate::tool::tool;

/// The values of one attribute, in order of id.
async fn column(cluster: &Cluster, namespace: &str, name: &str) -> Value {
    exported(cluster, namespace).await.1.iter().map(|row| row[name].clone()).collect()
}

#[tokio::test]
async fn a_move_that_wrote_nothing_has_claimed_no_namespace() {
    let (old, new) = tokio::join!(Cluster::start(1, &[]), Cluster::start(1, &[]));
    let (folder, proxy) = (Folder::new(), Proxy::start(&new.node(0).url()).await);
    Table::new("m", 2).upsert(&old.client(0), 0..3, 1).await;
    let path = folder.0.path().display();
    tool(&old, &format!("export --prefix= --to {path}")).await.ok();
    proxy.forge("POST /v2/namespaces/m", Forgery { status: 403, headers: "", body: "" });
    tool(&new, &format!("import --all {path} --url {}", proxy.url)).await.failed("403");
    tool(&old, &format!("import --all {path}")).await.failed("m: it exists");
    tool(&new, &format!("import --all {path}")).await.ok();
    assert_eq!(exported(&new, "m").await, exported(&old, "m").await);
}

#[tokio::test]
async fn quotes_swallow_no_rows_whatever_the_line_ends_separator_or_header() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    for text in [
        "id\ta\r1\t\"x\r2\ty\"\r",
        "id|a\n1|\"x\n2|y\"\n",
        "id\t\"a\"\n1\t\"x\n2\ty\"\n",
        "\n\"id\"\ta\r\n1\t\"x\r\n2\ty\"\r\n",
    ] {
        let line = format!("import m {}", save(&folder, "a.csv", text));
        tool(&cluster, &line).await.failed("--quotes text");
        tool(&cluster, &format!("{line} --quotes csv")).await.ok();
    }
}

#[tokio::test]
async fn quotes_tell_a_text_from_null_unless_every_cell_has_them() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    // Longer than the reader's buffer.
    let long = ",\"\"\n".repeat(9000);
    for (text, expected) in [
        (format!("id,b,a\r\n1,\"{long}\",\"\"\r\n2,5\" nail,\r\n"), json!(["", null])),
        ("\"id\",\"a\"\n1,\"NA\"\n2,NA".into(), json!(["NA", null])),
        ("a,id\n\n\"\",1\nx,2\n".into(), json!(["", "x"])),
        ("\"id\",\"a\"\n\"1\",\"\"\n\"2\",\"x\"\n".into(), json!([null, "x"])),
    ] {
        tool(&cluster, &format!("import m {} --null NA", save(&folder, "a.csv", text))).await.ok();
        assert_eq!(column(&cluster, "m", "a").await, expected);
    }
}

#[tokio::test]
async fn a_partition_or_a_table_is_found_through_a_link_or_a_plain_folder() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let path = |name: &str| folder.0.path().join(name);
    std::fs::create_dir_all(path("t/a=1/sub")).unwrap();
    std::os::unix::fs::symlink(path("t/a=1"), path("link")).unwrap();
    let file = save(&folder, "t/a=1/sub/0.parquet", include_bytes!("files/close.parquet"));
    let linked = format!("import m {} --first-id 0 --lossy", path("link").display());
    tool(&cluster, &linked).await.ok();
    assert_eq!(column(&cluster, "m", "a").await, json!(["1", "1"]));

    let named = format!("import m {file} --first-id 0 --lossy");
    tool(&cluster, &named).await.failed("may give its rows `a`");
    tool(&cluster, &format!("{named} --drop-column a")).await.ok();
    std::fs::create_dir(path("t/_delta_log")).unwrap();
    tool(&cluster, &linked).await.failed("deleted and replaced rows");
}

#[tokio::test]
async fn an_export_gains_nothing_from_the_folder_that_it_is_kept_in() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    Table::new("m", 2).upsert(&cluster.client(0), 0..3, 1).await;
    std::fs::create_dir(folder.0.path().join("day=9")).unwrap();
    let file = save(&folder, "day=9/m.ndjson", tool(&cluster, "export m").await.ok().stdout);
    tool(&cluster, &format!("import copy {file}")).await.ok();
    assert_eq!(exported(&cluster, "copy").await, exported(&cluster, "m").await);
}
