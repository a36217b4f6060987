//! Random rows of every type. An import gives what writing them one by one gives, and so does an import of its export.

use rand::rngs::Xoshiro256PlusPlus as Dice;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Map, Value, json};

use crate::fixture::{Cluster, Folder};
use crate::import_export::save;
use crate::model_server::{ModelServer, write};
use crate::tool::{tool, tool_with_input};

const SEEDS: u64 = 12;
const ROWS: u64 = 14;

/// `name | declaration | values`. Without a declaration the type is inferred, and may widen or settle late.
const COLUMNS: &str = r#"
    flag | null | [true, false]
    count | null | [0, -7, 9007199254740993]
    weight | null | [1, 2, 3, 0.5, 1e-7]
    title | null | ["", "é\n\"", "12"]
    tags | null | [[], ["a", "a"], ["b"]]
    fees | null | [[], [], [100], [100], [99.5, 1]]
    checks | null | [[], [true]]
    source | null | [{"page": 4, "box": [[1], []]}, {}, [{"a": null}], []]
    hash | "uint" | [0, 18446744073709551615]
    hashes | "[]uint" | [[], [1, 18446744073709551615]]
    key | "uuid" | ["ABCDEF00-0000-0000-0000-00000000000A"]
    keys | "[]uuid" | [[], ["abcdef00-0000-0000-0000-00000000000a"]]
    at | "datetime" | ["2024-03-02", "2024-03-02T10:20:30.456+01:00"]
    times | "[]datetime" | [[], ["1969-12-31T23:59:59.999Z"]]
    blob | "bytes" | ["", "AAE="]
    meta | {"type": "json", "paths": {"page": "int", "who": "[]string"}} | [{"page": 1, "who": ["a"]}, "x", [[0.5]]]
    body | {"type": "string", "full_text_search": {"stemming": true}} | ["rents are due"]
    terms | {"type": "{}f16", "sparse_knn": {"distance_metric": "dot_product"}} | [{}, {"rent": 0.1, "é": 2}]
    tokens | "[][2]f16" | [[[0.1, 2]], [[1, 0], [0, -1]]]
    full | {"type": "[2]f32", "ann": true, "nullable": true} | [[0.1, -0.0], "AACAPwAAAEA="]
    half | {"type": "[2]f16", "ann": true, "nullable": true} | [[0.1, 6e-8]]
    tiny | {"type": "[2]i8", "ann": true, "nullable": true} | [[-128, 127]]
    text | {"type": "string", "embed": "old"} | ["a", "bc", ""]"#;

/// A schema, and rows with distinct ids.
fn draw(rng: &mut Dice) -> (Value, Vec<Value>) {
    let mut schema = Map::new();
    let has_text_ids = rng.random_bool(0.5);
    let id = |n: u64| if has_text_ids { json!(format!("row {n}")) } else { json!(n) };
    let mut rows = Vec::from_iter((0..ROWS).map(|n| json!({"id": id(n), "matter": "x"})));
    for line in COLUMNS.trim().lines() {
        let [name, declaration, values] =
            Vec::from_iter(line.split('|').map(str::trim)).try_into().unwrap();
        let [declaration, values]: [Value; 2] = [declaration, values].map(|it| it.parse().unwrap());
        let share = *[0.0, 0.2, 0.6, 1.0].choose(rng).unwrap();
        schema.extend((share > 0.0 && !declaration.is_null()).then(|| (name.into(), declaration)));
        for row in &mut rows {
            if rng.random_bool(share) {
                row[name] = values.as_array().unwrap().choose(rng).unwrap().clone();
            } else if rng.random_bool(0.2) {
                row[name] = Value::Null;
            }
        }
    }
    schema.insert("anchor".into(), json!({"type": "[1]f32", "ann": true, "nullable": true}));
    (schema.into(), rows)
}

async fn export(cluster: &Cluster, name: &str, flags: &str) -> String {
    tool(cluster, format!("export {name} {flags}").trim()).await.ok().stdout
}

async fn check(cluster: &Cluster, folder: &Folder, seed: u64) {
    let rng = &mut Dice::seed_from_u64(seed);
    let ((schema, rows), name) = (draw(rng), format!("seed{seed}"));
    let metric = ["cosine_distance", "euclidean_squared"].choose(rng).unwrap();
    for row in &rows {
        let body = json!({"schema": schema, "distance_metric": metric, "upsert_rows": [row]});
        write(cluster, &name, body).await;
    }
    let expected = export(cluster, &name, "").await;
    let packed = export(cluster, &name, "--base64").await;
    let lines = String::from_iter(rows.iter().map(|row| format!("{row}\n")));
    let given = format!("--metric {metric} --schema {}", save(folder, &name, schema.to_string()));
    let inputs = [(&lines, &*given), (&expected, "--flatten"), (&packed, "--concurrency 1")];
    for (n, (input, flags)) in inputs.into_iter().enumerate() {
        let ways = [("--via log", ""), ("--via load", ""), ("--namespace-column matter", "x")];
        let (way, suffix) = ways[(seed as usize + n) % ways.len()];
        let bytes = [1, 700, 1 << 20].choose(rng).unwrap();
        let line = format!("import {name}-{n} - {way} --batch-bytes {bytes} {flags}");
        tool_with_input(cluster, &line, input).await.ok();
        let found = export(cluster, &format!("{name}-{n}{suffix}"), "").await;
        assert_eq!(found, expected, "seed {seed}: {line}");
    }
}

#[tokio::test]
async fn an_import_gives_what_the_same_rows_give_as_writes() {
    let folder = Folder::new();
    let (_, cluster) = ModelServer::with_cluster(&folder, &[]).await;
    for first in (0..SEEDS).step_by(4) {
        futures::future::join_all((first..first + 4).map(|it| check(&cluster, &folder, it))).await;
    }
}

#[tokio::test]
async fn lists_that_come_late_are_kept_whatever_came_before_them() {
    let cluster = Cluster::start(1, &[]).await;
    let rows = r#"{"id":1,"fees":[100]}
        {"corners":[],"fees":[],"id":2}
        {"corners":[[72,90],[540,310]],"fees":[99.5],"id":3}"#;
    for bytes in [1, 1 << 20] {
        tool_with_input(&cluster, &format!("import a{bytes} - --batch-bytes {bytes}"), rows)
            .await
            .ok();
        let export = export(&cluster, &format!("a{bytes}"), "").await;
        assert!(rows.lines().skip(1).all(|row| export.contains(row.trim())), "{export}");
    }
}
