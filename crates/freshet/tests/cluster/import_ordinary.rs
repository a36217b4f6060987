//! Files as people and their programs save them are read rightly, or refused with the cause.

use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::fixture::{Cluster, Folder};
use crate::import_export::{exported, save};
use crate::tool::tool;

/// Each line is the file's extension, the flags, the file, and its last row as it is exported.
const READ: &str = r#"
    csv   |                 | id,a,b¶1,True,FALSE¶             | {"id":1,"a":true,"b":false}
    csv   |                 | id;a;b¶1;x, y;2.5¶               | {"id":1,"a":"x, y","b":2.5}
    tsv   |                 | id→a, b¶1→2¶                     | {"id":1,"a, b":2}
    tsv   | --quotes text   | id→a¶1→"x¶2→"y" z"¶              | {"id":2,"a":"\"y\" z\""}
    tsv   | --quotes csv    | id→a¶1→"x¶2→y"¶                  | {"id":1,"a":"x\n2\ty"}
    tsv   |                 | id→a→b¶1→"x¶y"→"5"" nail"¶       | {"id":1,"a":"x\ny","b":"5\" nail"}
    tsv   |                 | "id"→"a"¶1→"x"¶                  | {"id":1,"a":"x"}
    csv   | --delimiter :   | id:a¶1:2¶                        | {"id":1,"a":2}
    csv   | --trim          | id, a, b¶1, 2, x¶                | {"id":1,"a":2,"b":"x"}
    csv   | --null n/a      | id,a,b¶1,n/a,3¶2,2,n/a¶          | {"id":2,"a":2}
    csv   |                 | ,id,a,,¶0,1,2,,¶,,,,¶            | {"id":1,"index":0,"a":2}
    csv   |                 | id,a¶1,Emma¶2,Dune¶3,1984¶       | {"id":3,"a":"1984"}
    csv   |                 | id,a¶1,[]¶2,"['x', 'y']"¶        | {"id":2,"a":["x","y"]}
    csv   | --schema {"a":"bool","b":"[]int"} | id,a,b¶1,t,"{1,2}"¶ | {"id":1,"a":true,"b":[1,2]}
    csv   |                 | id,a,b,c¶1,f,{},f¶2,t,"{x,7}",m¶ | {"id":2,"a":true,"b":["x","7"],"c":"m"}
    json  |                 | [¶ {"id": 1},¶ {"id": 2, "a": [¶1¶]}¶]¶ | {"id":2,"a":[1]}
    jsonl | --flatten --drop-column a.c | {"id":1,"a":{"b":{"d":2},"c":3}} | {"id":1,"a.b.d":2}"#;

/// The same, with a part of the message in the place of the row.
const REFUSED: &str = r#"
    csv   |                          | id,a¶1,2¶2,n/a¶3,N/A¶4,-¶    | line 3: `a` has "n/a"
    csv   |                          | id,a¶1,true¶2,false¶3,maybe¶ | line 4: `a` has "maybe"
    csv   |                          | id,a¶1, 2¶2, 3¶              | --trim
    csv   |                          | id, a¶1, x¶                  | --trim
    csv   | --trim                   | id, a¶1, "x"¶                | a space comes before
    csv   |                          | id;a¶1;2,5¶                  | `a` has "2,5"
    csv   |                          | id,a¶x,y¶id,a¶               | line 3 repeats the header
    tsv   |                          | id→a¶1→"x¶2→y¶3→z"¶          | --quotes text
    tsv   |                          | id→a¶1→"Whole quote."        | --quotes text
    tsv   | --first-id 0             | a¶"x¶y"¶                     | --quotes text
    csv   |                          | id,a¶1,"{1.10,1.1}"¶         | as it is written
    csv   | --first-id 0             | Leases,¶id,a¶1,2¶            | column 2 has no name
    csv   |                          | ID,a¶1,2¶                    | `ID`
    csv   | --metric cosine_distance | id,vector¶1,[0.1 ... 0.9]¶   | [0.1 ... 0.9]
    csv   | --metric cosine_distance --vector-column nope | id,vector¶1,[0.5]¶ | `nope`
    jsonl | --metric cosine_distance | {"id":1,"a":"[0.5]"}         | --vector-column
    jsonl | --metric cosine_distance | {"id":1,"a":[0.5],"b":[0.5]} | any of `a`, `b`
    jsonl | --drop-column a.b        | {"id":1,"a":{"b":1}}         | --flatten
    jsonl | --schema {"a":"datetime"} | {"id":1,"a":1709251200000}  | milliseconds
    json  |                          | [{"id":1}                    | ends before its array"#;

/// The name of a namespace, the command that imports into it, and what is expected.
fn cases<'a>(table: &'a str, folder: &Folder) -> Vec<(String, String, &'a str)> {
    let case = |(index, line): (usize, &'a str)| {
        let cells = Vec::from_iter(line.split('|').map(str::trim));
        let text = cells[2].replace('¶', "\n").replace('→', "\t");
        let path = save(folder, &format!("{index}.{}", cells[0]), text);
        (
            format!("n{index}"),
            format!("import n{index} {path} {}", cells[1]).trim().into(),
            cells[3],
        )
    };
    table.lines().skip(1).enumerate().map(case).collect()
}

#[tokio::test]
async fn what_is_plainly_meant_is_read_so() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    join_all(cases(READ, &folder).into_iter().map(async |(name, line, row)| {
        tool(&cluster, &line).await.ok();
        assert_eq!(exported(&cluster, &name).await.1.pop(), row.parse::<Value>().ok(), "{line}");
    }))
    .await;
}

#[tokio::test]
async fn what_would_be_misread_is_refused_with_its_cause() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    for (name, line, cause) in cases(REFUSED, &folder) {
        tool(&cluster, &line).await.failed(cause);
        assert_eq!(cluster.client(0).metadata(&name).await.unwrap().status, 404);
    }
    let latin = save(&folder, "latin.csv", b"id,a\n1,Soci\xe9t\xe9\n");
    tool(&cluster, &format!("import latin {latin}")).await.failed("line 2 is not UTF-8");
    let long = save(&folder, "long.jsonl", json!({"id": 1, "e": vec![0.5; 64]}).to_string());
    tool(&cluster, &format!("import long {long}")).await.failed("`e` looks like a vector");
}

#[tokio::test]
async fn the_only_list_of_floats_is_the_vector_whatever_its_name() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    for (name, text) in [
        ("a.csv", "id,pages,embedding\n1,[7],\"[0.5,1]\"\n"),
        ("b.csv", "id,embedding\n1,[0.5 1. ]\n"),
        ("c.jsonl", r#"{"id":1,"pages":[7],"embedding":[0.5,1]}"#),
    ] {
        let path = save(&folder, name, text);
        tool(&cluster, &format!("import {name} {path} --metric cosine_distance")).await.ok();
        let (schema, rows) = exported(&cluster, name).await;
        assert_eq!(schema["embedding"]["type"], "[2]f32");
        assert_eq!(rows[0]["embedding"], json!([0.5, 1.0]));
    }
}

#[tokio::test]
async fn all_the_files_of_a_folder_are_surveyed_before_any_is_sent() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    for partition in ["matter=a%2Fb", "matter=c"] {
        std::fs::create_dir(folder.0.path().join(partition)).unwrap();
    }
    let mut packed = GzEncoder::new(Vec::new(), Compression::fast());
    packed.write_all(b"fee,id\n2.5,2\n").unwrap();
    let packed = packed.finish().unwrap();
    save(&folder, "_SUCCESS", "");
    save(&folder, "matter=a%2Fb/0.csv", "id,fee\n1,1\n");
    save(&folder, "matter=c/0.csv.gz", &packed[..packed.len() - 4]);
    let line = format!("import fees {}", folder.0.path().display());
    tool(&cluster, &line).await.failed("0.csv.gz");
    assert_eq!(cluster.client(0).metadata("fees").await.unwrap().status, 404);

    save(&folder, "matter=c/0.csv.gz", packed);
    tool(&cluster, &line).await.ok();
    let expected = [
        json!({"id": 1, "fee": 1.0, "matter": "a/b"}),
        json!({"id": 2, "fee": 2.5, "matter": "c"}),
    ];
    assert_eq!(exported(&cluster, "fees").await.1, expected);

    save(&folder, "more.xlsx", "");
    tool(&cluster, &line).await.failed("more.xlsx");
}

#[tokio::test]
async fn the_fields_of_a_parquet_struct_become_attributes() {
    let cluster = Cluster::start(1, &[]).await;
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/files/types.parquet");
    let line =
        format!("import flat {path} --id-column key --metric cosine_distance --lossy --flatten");
    tool(&cluster, &line).await.ok();
    assert_eq!(exported(&cluster, "flat").await.1[0]["nested.a"], 1);
}

#[tokio::test]
async fn a_dry_run_writes_nothing_and_foretells_the_schema_or_the_failure() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    for (number, row) in
        [json!({"id": 1, "e": [0.5], "n": 1}), json!({"id": 2, "e": [1], "t": ["a"]})]
            .iter()
            .enumerate()
    {
        let line = format!(
            "import dry {} --metric cosine_distance",
            save(&folder, "a.jsonl", row.to_string())
        );
        let foretold = tool(&cluster, &format!("{line} --dry-run")).await.ok().stdout;
        assert_eq!(tool(&cluster, "export dry").await.stdout.matches(r#""e":["#).count(), number);
        tool(&cluster, &line).await.ok();
        assert_eq!(foretold.parse::<Value>().unwrap(), exported(&cluster, "dry").await.0);
    }
    let wrong = save(&folder, "b.jsonl", r#"{"id":3,"e":[1],"n":"many"}"#);
    tool(&cluster, &format!("import dry {wrong} --dry-run")).await.failed("`n`");
}

#[tokio::test]
async fn one_word_in_braces_is_not_taken_for_an_array_unasked() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let path = save(&folder, "guids.csv", "id,a\n1,{6F9619FF-8B86}\n2,{}\n");
    tool(&cluster, &format!("import guids {path}")).await.failed("may be text or an array");
    for (name, declared, value) in [
        ("text", "string", json!("{6F9619FF-8B86}")),
        ("array", "[]string", json!(["6F9619FF-8B86"])),
    ] {
        let schema = json!({"a": declared});
        tool(&cluster, &format!("import {name} {path} --schema {schema}")).await.ok();
        tool(&cluster, &format!("import {name} {path}")).await.ok();
        assert_eq!(exported(&cluster, name).await.1[0]["a"], value);
    }
}

#[tokio::test]
async fn an_import_says_how_many_of_its_rows_replace_others() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let first = save(&folder, "a.csv", "id,a\n0,x\n1,y\n");
    let second = save(&folder, "b.csv", "id,a\n0,z\n1,z\n2,z\n2,z\n");
    for flags in ["--dry-run", "--batch-bytes 1", "--batch-bytes 1000"] {
        let ran = tool(&cluster, &format!("import both {first} {second} {flags}")).await.ok();
        assert!(ran.stderr.contains("at least 3 of them repeat"), "{}", ran.stderr);
    }
    assert!(!tool(&cluster, &format!("import both {first}")).await.ok().stderr.contains("repeat"));
}
