//! Recall, warm time and cold reads, for each class of filter.

use anyhow::{Result, bail, ensure};
use freshet_bench::data::filter::{CLASSES, Class};
use freshet_format::{ReadError, Reader};
use freshet_model::{Answer, Id, Query};
use freshet_search::Search;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rayon::prelude::*;
use rustix::time::ClockId;

use crate::table::Table;
use crate::{Options, timed};

/// The classes take turns this many times, and the fastest turn of each counts.
const TURNS: usize = 3;

/// A class's queries, and the exact answer to each.
struct Trial {
    name: &'static str,
    queries: Vec<Query>,
    truths: Vec<Vec<Id>>,
    seconds: f64,
}

/// What cold searches fetched after the segments' fronts.
#[derive(Default)]
struct Fetched {
    rounds: usize,
    most_rounds: usize,
    bytes: u64,
    ranges: usize,
}

pub fn measure(table: &Table, options: &Options) -> Result<()> {
    let wanted = |class: &&Class| {
        options.classes.is_empty() || options.classes.iter().any(|name| name == class.name)
    };
    let trials = CLASSES.iter().filter(wanted).map(|class| Trial::new(table, class, options));
    let mut trials: Vec<Trial> = trials.collect::<Result<_>>()?;
    for _ in 0..TURNS {
        for trial in &mut trials {
            let answer_all =
                || trial.queries.iter().try_for_each(|query| warm(table, query).map(drop));
            let (outcome, seconds) = timed(ClockId::ThreadCPUTime, answer_all);
            outcome?;
            trial.seconds = trial.seconds.min(seconds);
        }
    }
    println!("class         recall  warm us | cold: recall  rounds (most)     MB  ranges");
    trials.iter().try_for_each(|trial| trial.report(table))?;
    let seconds: f64 = trials.iter().map(|trial| trial.seconds).sum();
    println!("{:20} {:8.1}", "mean", 1e6 * seconds / (trials.len() * options.samples) as f64);
    Ok(())
}

impl Trial {
    fn new(table: &Table, class: &Class, options: &Options) -> Result<Self> {
        let samples = (0..options.samples as u64).into_par_iter().map(|sample| {
            let mut random = SmallRng::seed_from_u64(options.seed << 32 | sample);
            let (vector, topic) = table.data.query(0, &mut random);
            let filter = class.draw(&table.data, 0, topic, &mut random);
            let query = |kind| table.query(kind, &vector, &filter, options.top_k);
            Ok((query("ANN")?, warm(table, &query("kNN")?)?))
        });
        let (queries, truths) = samples.collect::<Result<_>>()?;
        Ok(Self { name: class.name, queries, truths, seconds: f64::INFINITY })
    }

    fn recall(&self, mut search: impl FnMut(&Query) -> Result<Vec<Id>>) -> Result<f64> {
        let mut found = 0;
        for (query, truth) in self.queries.iter().zip(&self.truths) {
            let answer = search(query)?;
            ensure!(answer.len() == truth.len(), "{} rows of {}", answer.len(), truth.len());
            found += answer.iter().filter(|id| truth.contains(id)).count();
        }
        Ok(found as f64 / self.truths.iter().map(Vec::len).sum::<usize>() as f64)
    }

    fn report(&self, table: &Table) -> Result<()> {
        let mut fetched = Fetched::default();
        let warm_recall = self.recall(|query| warm(table, query))?;
        let cold_recall = self.recall(|query| cold(table, query, &mut fetched))?;
        let each = |total: f64| total / self.queries.len() as f64;
        println!(
            "{:13} {warm_recall:6.3} {:8.1} | {cold_recall:12.3} {:7.2} {:6} {:6.1} {:7.0}",
            self.name,
            each(1e6 * self.seconds),
            each(fetched.rounds as f64),
            fetched.most_rounds,
            each(fetched.bytes as f64 / 1e6),
            each(fetched.ranges as f64),
        );
        Ok(())
    }
}

pub fn ids(answer: Answer) -> Result<Vec<Id>> {
    let Answer::Rows(rows) = answer else { bail!("not rows") };
    Ok(rows.into_iter().map(|row| row.document.id).collect())
}

pub fn warm(table: &Table, query: &Query) -> Result<Vec<Id>> {
    let reader = Reader::new(table.blocks.clone());
    ids(Search::new(table.snapshot.clone(), query.clone()).run(&reader)?)
}

fn cold(table: &Table, query: &Query, fetched: &mut Fetched) -> Result<Vec<Id>> {
    let reader = Reader::new(table.fronts.clone());
    let mut search = Search::new(table.snapshot.clone(), query.clone());
    let mut rounds = 0;
    loop {
        match search.run(&reader) {
            Err(ReadError::Missing) => rounds += 1,
            answer => return ids(answer?),
        }
        let missing = reader.take_missing();
        fetched.rounds += 1;
        fetched.most_rounds = fetched.most_rounds.max(rounds);
        fetched.bytes +=
            missing.iter().map(|(_, block)| u64::from(block.payload_bytes)).sum::<u64>();
        fetched.ranges +=
            missing.chunk_by(|a, b| a.0 == b.0 && a.1.range().end == b.1.offset).count();
        let keys = missing.into_iter().map(|(object, block)| block.key(object));
        reader.pin(keys.map(|key| (key, table.blocks[&key].clone())));
    }
}
