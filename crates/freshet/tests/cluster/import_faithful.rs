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

fn parquet(name: &str) -> String {
    format!("{}/tests/cluster/files/{name}.parquet", env!("CARGO_MANIFEST_DIR"))
}

#[tokio::test]
async fn a_list_beside_a_declared_vector_stays_a_list() {
    let cluster = Cluster::start(1, &[]).await;
    let schema = json!({"embedding": {"type": "[2]i8", "ann": true}});
    let flags = format!("--drop-column id --first-id 0 --metric cosine_distance --schema {schema}");
    tool(&cluster, &format!("import m {} {flags}", parquet("whole"))).await.ok();
    assert_eq!(column(&cluster, "m", "sums").await, json!([[20_000_000.01], [0.5]]));
}

#[tokio::test]
async fn whole_numbers_in_parquet_take_the_types_that_hold_them_exactly() {
    let cluster = Cluster::start(1, &[]).await;
    let flags =
        format!("--drop-column sums --schema {}", json!({"year": "int", "docket": "string"}));
    tool(&cluster, &format!("import m {} {flags}", parquet("whole"))).await.ok();
    assert_eq!(column(&cluster, "m", "id").await, json!([0, (1u64 << 53) + 1]));
    assert_eq!(column(&cluster, "m", "year").await, json!([2020, null]));
    assert_eq!(column(&cluster, "m", "docket").await, json!(["12", "14"]));
}

/// These two files were made by hand, since pyarrow writes neither layout.
#[tokio::test]
async fn empty_pages_and_two_level_lists_are_read() {
    let cluster = Cluster::start(1, &[]).await;
    tool(&cluster, &format!("import m {}", parquet("empty_page"))).await.ok();
    assert_eq!(column(&cluster, "m", "id").await, json!([5, 6, 7]));
    tool(&cluster, &format!("import n {} --first-id 0", parquet("two_level"))).await.ok();
    assert_eq!(column(&cluster, "n", "a").await, json!([[1, 2], [], null, [3]]));
}

#[tokio::test]
async fn mixed_units_a_table_as_one_object_and_a_late_embedding_are_refused() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let late = json!({"id": 2, "e": vec![0.5; 32]});
    for (files, cause) in [
        (format!("{} {}", parquet("seconds"), parquet("milliseconds")), "but seconds before"),
        (
            save(&folder, "a.json", r#"{"a":{"0":"x","1":"y"}}"#) + " --flatten --first-id 0",
            "whole table",
        ),
        (
            save(&folder, "b.csv", format!("id,e\n1,\n2,\"{}\"\n", late["e"])) + " --batch-bytes 1",
            "looks like a vector",
        ),
        (save(&folder, "c.json", format!("{{\"id\":1}}\n{late}")), "looks like a vector"),
    ] {
        tool(&cluster, &format!("import m {files}")).await.failed(cause);
        assert_eq!(cluster.client(0).metadata("m").await.unwrap().status, 404);
    }
}

#[tokio::test]
async fn a_column_gets_one_type_in_all_the_namespaces_of_an_import() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    for (name, text) in [
        ("a.json", r#"[{"id":1,"to":"a","fee":100,"docket":"A-1"},{"id":1,"to":"b","fee":99.5}]"#),
        ("b.csv", "id,to,docket\n1,a,1.10\n1,c,77\n"),
        ("c.json", r#"[{"id":1,"to":"b","fee":1},{"id":1,"to":"d","fee":2}]"#),
    ] {
        let file = save(&folder, name, text);
        tool(&cluster, &format!("import m {file} --namespace-column to")).await.ok();
    }
    for name in ["ma", "mb", "md"] {
        assert_eq!(exported(&cluster, name).await.0["fee"]["type"], "float");
    }
    assert_eq!(column(&cluster, "ma", "docket").await, json!(["1.10"]));
    assert_eq!(column(&cluster, "mc", "docket").await, json!(["77"]));
}

#[tokio::test]
async fn an_emptied_namespace_comes_back_settled() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    for write in [json!({"upsert_rows": [{"id": 1}]}), json!({"deletes": [1]})] {
        Table::new("m", 0).write(&cluster.client(0), &write).await;
    }
    let file = save(&folder, "m.ndjson", tool(&cluster, "export m").await.ok().stdout);
    tool(&cluster, &format!("import copy {file}")).await.ok();
    let row = save(&folder, "row.json", r#"{"id":1,"vector":[0.5]}"#);
    let add =
        async |name| tool(&cluster, &format!("import {name} {row} --metric cosine_distance")).await;
    add("m").await.failed("HTTP 400");
    add("copy").await.failed("HTTP 400");
}

#[tokio::test]
async fn a_move_keeps_the_metric_of_a_dropped_vector() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let write = async |body| drop(Table::new("m", 0).write(&cluster.client(0), &body).await);
    write(
        json!({"upsert_rows": [{"id": 1, "vector": [1]}], "distance_metric": "euclidean_squared"}),
    )
    .await;
    write(json!({"schema": {"vector": {"drop": true}}})).await;
    let (path, original) = (folder.0.path().display(), exported(&cluster, "m").await);
    tool(&cluster, &format!("export --prefix= --to {path}")).await.ok();
    cluster.client(0).delete("m").await.unwrap().ok().unwrap();
    tool(&cluster, &format!("import --all {path}")).await.ok();
    assert_eq!(exported(&cluster, "m").await, original);
    write(json!({"schema": {"next": {"type": "[2]f32", "ann": true, "nullable": true}}})).await;
    assert_eq!(
        exported(&cluster, "m").await.0["next"]["ann"]["distance_metric"],
        "euclidean_squared"
    );
}

#[tokio::test]
async fn the_progress_of_one_export_is_not_taken_for_anothers() {
    let (old, new) = tokio::join!(Cluster::start(1, &[]), Cluster::start(1, &[]));
    let folder = Folder::new();
    let path = folder.0.path().display();
    // It makes the first move fail, which leaves the progress behind.
    Table::new("n", 2).upsert(&new.client(0), 0..1, 1).await;
    let import = async |version, flag| {
        for name in ["m", "n"] {
            Table::new(name, 2).upsert(&old.client(0), 0..3, version).await;
        }
        tool(&old, &format!("export --prefix= --to {path}/{version}")).await.ok();
        tool(&new, &format!("import --all {path}/{version} --progress-file {path}/p{flag}")).await
    };
    import(1, "").await.failed("n: it exists");
    import(2, "").await.failed("m: it exists");
    import(3, " --into-existing").await.ok();
    assert_eq!(exported(&new, "m").await, exported(&old, "m").await);
}

#[tokio::test]
async fn a_duration_is_not_added_to_numbers_of_an_unknown_unit() {
    let cluster = Cluster::start(1, &[]).await;
    let import = format!("import m {}", parquet("seconds"));
    tool(&cluster, &import).await.failed("counts seconds");
    tool(&cluster, &format!(r#"{import} --schema {{"billed":"int"}}"#)).await.ok();
    tool(&cluster, &format!("import m {}", parquet("milliseconds"))).await.failed("unknown unit");
}

#[tokio::test]
async fn an_older_export_of_no_rows_is_imported() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let file = save(&folder, "m.ndjson", r#"{"$schema":{"id":{"type":"uint"}}}"#);
    tool(&cluster, &format!("import m {file}")).await.ok();
    assert_eq!(cluster.client(0).metadata("m").await.unwrap().status, 200);
}

#[tokio::test]
async fn new_namespaces_get_the_others_type_of_id_and_no_other_type_of_vector_unasked() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let row = |to| json!({"id": "abcdef00-0000-0000-0000-00000000000a", "vector": [0.5], "to": to});
    let schema = json!({"id": "uuid", "vector": {"type": "[1]f16", "ann": true}});
    let write =
        json!({"upsert_rows": [row("a")], "schema": schema, "distance_metric": "cosine_distance"});
    Table::new("ma", 0).write(&cluster.client(0), &write).await;
    let other =
        json!({"id": "ABCDEF00-0000-0000-0000-00000000000A", "vector": [0.5, 1.5], "to": "c"});
    let file = save(&folder, "m.json", json!([row("a"), row("b"), other]).to_string());
    let line = |file| format!("import m {file} --namespace-column to --metric cosine_distance");
    tool(&cluster, &line(file)).await.failed("would round");
    assert_eq!(cluster.client(0).query("mb", &json!({"top_k": 1})).await.unwrap().status, 404);
    let file = save(&folder, "b.json", json!([row("a"), row("b")]).to_string());
    tool(&cluster, &(line(file) + r#" --schema {"vector":"[1]f16"}"#)).await.ok();
    assert_eq!(exported(&cluster, "mb").await.0, exported(&cluster, "ma").await.0);
    assert_eq!(exported(&cluster, "mc").await.1, [other]);
}

#[tokio::test]
async fn a_list_of_codes_without_quotes_is_not_taken_for_floats() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let file = |list| save(&folder, "m.csv", format!("id,sections\n1,\"{list}\"\n"));
    tool(&cluster, &format!("import m {}", file("[1.10, 3.2]"))).await.failed("as it is written");
    tool(&cluster, &format!("import m {}", file("[1.0, 10, 1e-10, 0.123450]"))).await.ok();
}

#[tokio::test]
async fn a_split_import_mixes_no_units_either() {
    let cluster = Cluster::start(1, &[]).await;
    let import = async |unit, flags| {
        tool(&cluster, &format!("import m {} --namespace-column id{flags}", parquet(unit))).await
    };
    import("seconds", r#" --schema {"billed":"int"}"#).await.ok();
    import("milliseconds", "").await.failed("unknown unit");
}

#[tokio::test]
async fn an_index_that_pandas_stores_as_a_range_is_a_column() {
    let cluster = Cluster::start(1, &[]).await;
    let file = parquet("range_index");
    tool(&cluster, &format!("import m {file}")).await.ok();
    assert_eq!(column(&cluster, "m", "id").await, json!([4101, 4103]));
    tool(&cluster, &format!("import n {file} --drop-column id --first-id 1")).await.ok();
    assert_eq!(column(&cluster, "n", "id").await, json!([1, 2]));
}

#[tokio::test]
async fn a_range_is_a_column_at_any_level_of_an_index() {
    let cluster = Cluster::start(1, &[]).await;
    tool(&cluster, &format!("import m {}", parquet("range_levels"))).await.ok();
    assert_eq!(column(&cluster, "m", "page").await, json!([10, 11]));
    assert_eq!(column(&cluster, "m", "line").await, json!([1, 3]));
}

#[tokio::test]
async fn a_range_is_a_column_though_its_name_is_a_number_or_another_columns() {
    let cluster = Cluster::start(1, &[]).await;
    tool(&cluster, &format!("import m {}", parquet("range_names"))).await.ok();
    assert_eq!(column(&cluster, "m", "0").await, json!([10, 11]));
    assert_eq!(column(&cluster, "m", "page").await, json!([9, 8]));
    assert_eq!(column(&cluster, "m", "__index_level_1__").await, json!([1, 3]));
}

#[tokio::test]
async fn a_dropped_column_does_not_come_back_as_the_range_of_its_name() {
    let cluster = Cluster::start(1, &[]).await;
    tool(&cluster, &format!("import m {} --drop-column page", parquet("range_names"))).await.ok();
    assert_eq!(exported(&cluster, "m").await.1[0], json!({"id": 1, "0": 10}));
}

#[tokio::test]
async fn a_period_of_pandas_is_no_number_unless_it_is_declared() {
    let cluster = Cluster::start(1, &[]).await;
    let line = format!("import m {}", parquet("periods"));
    tool(&cluster, &line).await.failed("period[M]");
    tool(&cluster, &format!(r#"{line} --schema {{"month":"string"}}"#)).await.failed("period[M]");
    tool(&cluster, &format!("{line} --drop-column month")).await.ok();
    tool(&cluster, &format!(r#"{line} --schema {{"month":"int"}}"#)).await.ok();
}

#[tokio::test]
async fn a_long_decimal_is_refused_unless_it_has_a_floats_own_digits() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    for (name, form) in [("m.json", r#"{"id":1,"a":N}"#), ("m.csv", "id,b\n1,[N]\n")] {
        let line = |number| format!("import m {}", save(&folder, name, form.replace('N', number)));
        for number in ["1.000000000000000001", "-12345678901234567.89", "1e-400"] {
            tool(&cluster, &line(number)).await.failed("would round");
        }
        for number in [
            "7666.729999999999564",
            "1.000000000000000056e-01",
            "0.10000000000000001",
            "0.1000000000000000000",
        ] {
            tool(&cluster, &line(number)).await.ok();
        }
    }
}

#[tokio::test]
async fn a_list_of_codes_with_zeros_signs_or_letters_is_not_taken_for_floats() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let line =
        |list| format!("import m {}", save(&folder, "m.csv", format!("id,a\n1,\"{list}\"\n")));
    for list in ["[1.5, 008.45]", "[12E3]", "[12e3]", "[+44.2]"] {
        tool(&cluster, &line(list)).await.failed("as it is written");
    }
    tool(&cluster, &line("[0.05, 1.0E10, 1e21, 1.5e+07, 100.001]")).await.ok();
}

#[tokio::test]
async fn a_blank_line_in_a_lone_column_shifts_no_numbers() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    for end in ["\n", "\r\n", "\r"] {
        let line =
            |text: &str| format!("import m {}", save(&folder, "m.csv", text.replace('/', end)));
        for text in ["a/x//z/", "a//z/"] {
            tool(&cluster, &(line(text) + " --first-id 1")).await.failed("blank line");
        }
        tool(&cluster, &(line("/a/x/\"\"/z//") + " --first-id 1")).await.ok();
        assert_eq!(column(&cluster, "m", "a").await, json!(["x", null, "z"]));
        tool(&cluster, &line("id/1//3/")).await.ok();
    }
}
