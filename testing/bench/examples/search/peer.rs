//! Our side of a comparison with another engine, which a script in `benchmarks/` directs.
//!
//! The rows are written to a folder unless they are there already, and the script is told so with
//! the line `exported`. After that, each line of input names a class of filter, and may add
//! `exact`. Its queries are answered, and one line of JSON gives them, their answers and
//! the CPU time that they took.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, bail};
use freshet_bench::data::Dataset;
use freshet_bench::data::filter::CLASSES;
use freshet_format::Reader;
use freshet_model::{Id, Query, Scalar};
use freshet_search::Search;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rayon::prelude::*;
use rustix::time::ClockId;
use serde_json::{Value, json};

use crate::classes::ids;
use crate::table::Table;
use crate::{Options, timed};

pub fn take_turns(data: Dataset, options: &Options, folder: &Path) -> Result<()> {
    export(&data, options, folder)?;
    println!("exported");
    let table = Table::load(data.into(), &options.shape(), options)?;
    for class in std::io::stdin().lines() {
        println!("{}", turn(&table, options, &class?)?);
    }
    Ok(())
}

/// Writes `vectors.f32`, in little-endian order, and `attributes.jsonl`, with a line for each row.
fn export(data: &Dataset, options: &Options, folder: &Path) -> Result<()> {
    let (finished, unfinished) = (folder.join("attributes.jsonl"), folder.join("attributes.tmp"));
    if finished.exists() {
        return Ok(());
    }
    let mut vectors = BufWriter::new(File::create(folder.join("vectors.f32"))?);
    let mut attributes = BufWriter::new(File::create(&unfinished)?);
    for id in 0..data.sizes()[0] {
        let (vector, members) = options.distortions.row(data, 0, id);
        vector.iter().try_for_each(|value| vectors.write_all(&value.to_le_bytes()))?;
        writeln!(attributes, "{{{members}}}")?;
    }
    vectors.flush()?;
    attributes.flush()?;
    Ok(fs::rename(unfinished, finished)?)
}

/// A class has the same queries in every turn.
fn turn(table: &Table, options: &Options, line: &str) -> Result<Value> {
    let (name, kind) = line.strip_suffix(" exact").map_or((line, "ANN"), |name| (name, "kNN"));
    let class = CLASSES.iter().find(|class| class.name == name).context("no such class")?;
    let mut random = SmallRng::seed_from_u64(options.seed);
    let (mut queries, mut described) = (Vec::new(), Vec::new());
    for _ in 0..options.samples {
        let (mut vector, topic) = table.data.query(0, &mut random);
        options.distortions.place(&mut vector, topic);
        let filter = class.draw(&table.data, 0, topic, &mut random);
        queries.push(table.query(kind, &vector, &filter, options.top_k[0])?);
        let filter: Value = serde_json::from_str(&filter.to_string())?;
        described.push(json!({"vector": vector, "filter": filter}));
    }
    let answer = |query: &Query| {
        let mut search = Search::new(table.snapshot.clone(), query.clone());
        ids(search.run(&Reader::new(table.block_maps.clone()))?)
    };
    let answer_all = || match kind {
        "kNN" => queries.par_iter().map(answer).collect::<Result<Vec<_>>>(),
        _ => queries.iter().map(answer).collect(),
    };
    let (answers, seconds) = timed(ClockId::ProcessCPUTime, answer_all);
    let numbers = |ids: Vec<Id>| ids.into_iter().map(number).collect::<Result<Vec<_>>>();
    let answers = answers?.into_iter().map(numbers).collect::<Result<Vec<_>>>()?;
    Ok(json!({"queries": described, "answers": answers, "seconds": seconds}))
}

fn number(id: Id) -> Result<u64> {
    let Id(Scalar::Uint(number)) = id else { bail!("an id is not a number") };
    Ok(number)
}
