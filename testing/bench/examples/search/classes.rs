//! Recall, warm time and cold reads, for each class of filter.

use std::sync::Arc;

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
use crate::tiers::{Memory, Reads};
use crate::{Options, kept, timed};

/// A class's queries, and the exact answer to each.
struct Trial {
    name: &'static str,
    queries: Vec<Query>,
    /// The distances of the nearest rows.
    truths: Vec<Vec<f32>>,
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

pub fn measure(table: &Table, options: &Options, top_k: usize) -> Result<()> {
    let wanted = |class: &&Class| options.has_class(class);
    let trials =
        CLASSES.iter().filter(wanted).map(|class| Trial::new(table, class, options, top_k));
    let mut trials: Vec<Trial> = trials.collect::<Result<_>>()?;
    for _ in 0..options.turns {
        for trial in &mut trials {
            let answer_all =
                || trial.queries.iter().try_for_each(|query| warm(table, query).map(drop));
            let (outcome, seconds) = timed(ClockId::ThreadCPUTime, answer_all);
            outcome?;
            trial.seconds = trial.seconds.min(seconds);
        }
    }
    println!("top {top_k:<9} recall  poor %  warm us | cold: recall  rounds (most)     MB  ranges");
    trials.iter().try_for_each(|trial| trial.report(table))?;
    let seconds: f64 = trials.iter().map(|trial| trial.seconds).sum();
    println!("{:28} {:8.1}", "mean", 1e6 * seconds / (trials.len() * options.samples) as f64);
    for &state in &options.states {
        let state_name = format!("{state:?}");
        println!("{state_name:13} recall  rounds   reads      KB (4 KiB sectors)      us");
        let memory = Memory::new(table, state);
        trials.iter().try_for_each(|trial| trial.report_reads(table, &memory, options.turns))?;
    }
    Ok(())
}

impl Trial {
    fn new(table: &Table, class: &Class, options: &Options, top_k: usize) -> Result<Self> {
        let samples = (0..options.samples as u64).into_par_iter().map(|sample| {
            let mut random = SmallRng::seed_from_u64(options.seed << 32 | sample);
            let (mut vector, topic) = table.data.query(0, &mut random);
            options.distortions.place(&mut vector, topic);
            if options.own_vectors {
                let hundreds = (options.segments.iter().sum::<u32>() + options.tail) / 100;
                let id = 100 * (hundreds - 1 - sample as u32 % hundreds);
                vector = options.distortions.row(&table.data, 0, id).0;
            }
            let filter = class.draw(&table.data, 0, topic, &mut random);
            let query = |kind| table.query(kind, &vector, &filter, top_k);
            Ok((query("ANN")?, query("kNN")?))
        });
        let (queries, exact): (Vec<_>, Vec<_>) = samples.collect::<Result<_>>()?;
        let name = format!("{}-{top_k}-{}-{}", class.name, options.samples, options.query_source());
        let truths = kept::truths(options, &name, || {
            exact.par_iter().map(|query| distances(answer(table, query)?)).collect()
        })?;
        Ok(Self { name: class.name, queries, truths, seconds: f64::INFINITY })
    }

    /// The mean recall, and the share of queries that get less than half.
    fn recall(&self, mut search: impl FnMut(&Query) -> Result<Answer>) -> Result<(f64, f64)> {
        let (mut total, mut poor) = (0.0, 0.0);
        for (query, truth) in self.queries.iter().zip(&self.truths) {
            let answer = distances(search(query)?)?;
            ensure!(answer.len() == truth.len(), "{} rows of {}", answer.len(), truth.len());
            total += recall(&answer, truth);
            poor += f64::from(recall(&answer, truth) < 0.5);
        }
        Ok((total / self.queries.len() as f64, poor / self.queries.len() as f64))
    }

    fn report_reads(&self, table: &Table, memory: &Arc<Memory>, turns: usize) -> Result<()> {
        let (mut reads, mut recall, mut seconds) = (Reads::default(), 0.0, f64::INFINITY);
        for _ in 0..turns {
            reads = Reads::default();
            let answer_all = || self.recall(|query| memory.answer(table, query, &mut reads));
            let (outcome, spent) = timed(ClockId::ThreadCPUTime, answer_all);
            (recall, seconds) = (outcome?.0, seconds.min(spent));
        }
        let each = |total: f64| total / self.queries.len() as f64;
        println!(
            "{:13} {recall:6.3} {:7.2} {:7.1} {:7.0} {:15.0} {:7.1}",
            self.name,
            each(reads.rounds as f64),
            each(reads.requests as f64),
            each(reads.small_sector_bytes as f64 / 1e3),
            each(reads.large_sector_bytes as f64 / 1e3),
            each(1e6 * seconds),
        );
        Ok(())
    }

    fn report(&self, table: &Table) -> Result<()> {
        let mut fetched = Fetched::default();
        let (warm_recall, poor) = self.recall(|query| answer(table, query))?;
        let (cold_recall, _) = self.recall(|query| cold(table, query, &mut fetched))?;
        let each = |total: f64| total / self.queries.len() as f64;
        println!(
            "{:13} {warm_recall:6.3} {:7.1} {:8.1} | {cold_recall:12.3} {:7.2} {:6} {:6.1} {:7.0}",
            self.name,
            100.0 * poor,
            each(1e6 * self.seconds),
            each(fetched.rounds as f64),
            fetched.most_rounds,
            each(fetched.bytes as f64 / 1e6),
            each(fetched.ranges as f64),
        );
        Ok(())
    }
}

/// The share of `answer` that is no further than the last of the exact answer.
pub fn recall(answer: &[f32], truth: &[f32]) -> f64 {
    let right = answer.iter().filter(|&distance| Some(distance) <= truth.last()).count();
    if truth.is_empty() { 1.0 } else { right as f64 / truth.len() as f64 }
}

pub fn ids(answer: Answer) -> Result<Vec<Id>> {
    let Answer::Rows(rows) = answer else { bail!("not rows") };
    Ok(rows.into_iter().map(|row| row.document.id).collect())
}

pub fn distances(answer: Answer) -> Result<Vec<f32>> {
    let Answer::Rows(rows) = answer else { bail!("not rows") };
    Ok(rows.into_iter().filter_map(|row| Some(row.distance?.to_f32())).collect())
}

pub fn warm(table: &Table, query: &Query) -> Result<Vec<Id>> {
    ids(answer(table, query)?)
}

pub fn answer(table: &Table, query: &Query) -> Result<Answer> {
    let reader = Reader::new(table.block_maps.clone());
    Ok(Search::new(table.snapshot.clone(), query.clone()).run(&reader)?)
}

fn cold(table: &Table, query: &Query, fetched: &mut Fetched) -> Result<Answer> {
    let reader = Reader::new(table.fronts.clone());
    let mut search = Search::new(table.snapshot.clone(), query.clone());
    let mut rounds = 0;
    loop {
        match search.run(&reader) {
            Err(ReadError::Missing) => rounds += 1,
            answer => return Ok(answer?),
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
