//! Times parsing, binding and rendering, beside plain serde for comparison:
//! `cargo bench -p freshet-api`. Each figure is the best of several rounds, to see past other load.
#![allow(clippy::disallowed_methods, reason = "this times real work")]

use std::hint::black_box;
use std::time::{Duration, Instant};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use freshet_api::{ReplyOptions, Timing, Write, parse_query, parse_write, render_query};
use freshet_model::{Answer, Name, QueryOutcome, Row, Size};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use zerocopy::IntoBytes;

const ROUNDS: usize = 15;
const ROUND: Duration = Duration::from_millis(20);
const ROWS: usize = 10;

type Encode = fn(Vec<f32>) -> Value;

fn time<T>(label: &str, mut work: impl FnMut() -> T) {
    let round = |_| {
        let (start, mut runs) = (Instant::now(), 0);
        while start.elapsed() < ROUND {
            (0..10).for_each(|_| drop(black_box(work())));
            runs += 10;
        }
        start.elapsed() / runs
    };
    let best = (0..ROUNDS).map(round).min().unwrap_or_default();
    println!("  {label:<44}{:>9.2} us", best.as_secs_f64() * 1e6);
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    // JavaScript sends an f32 with the 17 digits of an f64, which is the slow case.
    let forms: [(&str, Encode); 2] =
        [("numbers", Value::from), ("base64", |vector| STANDARD.encode(vector.as_bytes()).into())];
    for dimensions in [128, 768] {
        for (form, encode) in forms {
            println!("{dimensions} dimensions as {form}");
            run(dimensions, encode)?;
        }
    }
    Ok(())
}

fn run(dimensions: usize, encode: Encode) -> Result<(), Box<dyn std::error::Error>> {
    let mut rng = StdRng::seed_from_u64(0);
    let mut vector = || encode((0..dimensions).map(|_| rng.random_range(-0.2..0.2)).collect());
    let row = |id| json!({"id": id, "vector": vector(), "court": "appeals", "year": 2020, "tags": ["a", "b"]});
    let rows: Vec<_> = (0..ROWS).map(row).collect();
    let write = json!({"upsert_rows": rows, "distance_metric": "cosine_distance"}).to_string();
    let filters = json!(["And", [["court", "Eq", "appeals"], ["year", "Gte", 2000]]]);
    let alone = vector();
    let query = json!({"rank_by": ["vector", "ANN", alone], "top_k": 10, "filters": filters});
    let query = query.to_string();

    let name = Name::new("bench")?;
    let Write::Batch(request) = parse_write(write.as_bytes())? else { Err("not a batch")? };
    let batch = request.bind(&name, None)?.ok_or("no namespace")?;
    let schema = batch.schema;
    time("query: parse and bind", || parse_query(query.as_bytes())?.0.bind(&schema));
    time("query: as a serde_json::Value", || serde_json::from_str::<Value>(&query));
    if alone.is_array() {
        let alone = alone.to_string();
        time("query: the vector alone as a Vec<f32>", || serde_json::from_str::<Vec<f32>>(&alone));
    }
    time("write of 10 rows: parse", || parse_write(write.as_bytes()));
    time("write of 10 rows: as a serde_json::Value", || serde_json::from_str::<Value>(&write));
    time("write of 10 rows: bind", || request.bind(&name, Some(&schema)));

    let rows = batch.upserts.into_iter().map(|mut document| {
        document.vectors = Default::default();
        Row::new(document, Some(0.123_456_7))
    });
    let answers = vec![Answer::Rows(rows.collect())];
    let outcome = QueryOutcome {
        schema,
        answers,
        size: Size::default(),
        cache_hit_ratio: 1.0,
        stamps: freshet_model::Stamps::One(0),
        lacking: Vec::new(),
        notes: None,
    };
    let reply = || render_query(&outcome, ReplyOptions::default(), Timing::default());
    time("reply of 10 rows, 3 attributes: render", reply);
    Ok(())
}
