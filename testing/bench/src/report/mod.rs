//! Results: summed up from observations, merged across shards, and written as JSON, plots and text.

mod plot;
pub mod recall;
mod summary;
pub mod tally;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::check::Answered;
use crate::check::keywords::missing_rows;
use crate::check::recall::recalls;
use crate::clock::{self, SECOND};
use crate::data::filter::CLASSES;
use crate::load::Work;
use crate::load::observations::{Descriptions, Observations, Purpose, Record, Stratum};
use crate::target::Target;
pub use plot::{Chart, Line};
use tally::{Histogram, Tally};

const PROBES: &str = "freshness probes";

pub const WARM_UP_WORST_MS: &str = "query p99 ms in the warm-up's worst second";
pub const WARM_UP_MISSES: &str = "queries missed in the warm-up";

/// Named numbers, in the order they are shown. A quantile that fell among misses has no value.
pub type Figures = Vec<(String, Option<f64>)>;

/// All that one command measured.
#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub plan: String,
    /// Of each family of namespaces that was loaded.
    pub seeds: Vec<u32>,
    pub runs: Vec<Run>,
    /// What the `recall` scenario found, in place of runs.
    #[serde(default)]
    pub recall: Vec<recall::RecallRow>,
    /// What concerns no single run.
    pub figures: Figures,
    /// Plots that the scenario has made up of its runs.
    #[serde(default)]
    pub charts: Vec<Chart>,
    /// Whether the text gives a line to each run, because the figures say what matters.
    #[serde(default)]
    pub is_brief: bool,
}

/// One stretch of load.
#[derive(Serialize, Deserialize)]
pub struct Run {
    pub name: String,
    pub seconds: f64,
    pub series: Vec<Series>,
    pub classes: Vec<Class>,
    /// The queries answered before the run's end. Those that a queue held past it are not throughput.
    pub queries_in_time: u64,
    /// How late the generator itself was in sending.
    pub lateness: Histogram,
    pub misses: Descriptions,
    pub wrong_answers: Descriptions,
    pub figures: Figures,
}

/// A set of requests, in all and by the second in which each was due.
#[derive(Serialize, Deserialize)]
pub struct Series {
    pub name: String,
    /// Derived from `total`, for those who read the JSON.
    quantiles_ms: BTreeMap<String, Option<f64>>,
    pub total: Tally,
    pub by_second: Vec<Tally>,
}

/// The queries with one class of filter.
#[derive(Serialize, Deserialize)]
pub struct Class {
    pub name: String,
    pub queries: Tally,
    /// Apart, because most other namespaces are small enough to be searched exactly.
    pub hot_recall: Mean,
    pub other_recall: Mean,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Mean {
    pub mean: f64,
    pub samples: u64,
}

impl Mean {
    fn absorb(&mut self, other: Self) {
        self.samples += other.samples;
        self.mean += (other.mean - self.mean) * other.samples as f64 / self.samples.max(1) as f64;
    }

    pub fn value(self) -> Option<f64> {
        (self.samples > 0).then_some(self.mean)
    }
}

/// The p99 of the requests that were due in each whole second of a run. A miss counts as endless.
pub fn p99_ms_by_second(seen: &Observations, includes: impl Fn(&Record) -> bool) -> Vec<f64> {
    let second =
        |time: clock::Micros| (time.saturating_sub(seen.span.start) / clock::SECOND) as usize;
    let mut tallies = vec![Tally::default(); second(seen.span.end)];
    for record in seen.records.iter().filter(|it| it.due >= seen.span.start && includes(it)) {
        tallies.get_mut(second(record.due)).into_iter().for_each(|tally| tally.add(record));
    }
    let p99 = |tally: &Tally| match tally.answered() + tally.missed() {
        0 => 0.0,
        _ => tally.quantile_ms(0.99).unwrap_or(f64::INFINITY),
    };
    tallies.iter().map(p99).collect()
}

/// Those that were noticed at once, and the sampled answers to keyword queries that lack a row.
fn wrong_answers(seen: &Observations, target: &Target) -> Descriptions {
    let mut wrong_answers = seen.wrong_answers.clone();
    let mut by_namespace = BTreeMap::<usize, Vec<_>>::new();
    for ranked in &seen.ranked.answers {
        by_namespace.entry(ranked.answer.query.namespace).or_default().push(ranked);
    }
    for (namespace, samples) in by_namespace {
        for wrong in missing_rows(&target.data, &target.ledgers[namespace].read(), &samples) {
            wrong_answers.add(format!("{wrong} in {}", target.wire.name(namespace)), 1);
        }
    }
    wrong_answers
}

/// What a warm-up would otherwise hide: how the cluster took the first seconds of its load.
fn warm_up_figures(seen: &Observations) -> Figures {
    let mut by_second = BTreeMap::<clock::Micros, Tally>::new();
    for record in seen.warm_up.iter().filter(|record| record.is_query()) {
        by_second.entry((seen.span.start - record.due - 1) / SECOND).or_default().add(record);
    }
    if by_second.is_empty() {
        return Vec::new();
    }
    let mut p99s = by_second.values().map(|tally| tally.quantile_ms(0.99));
    let worst = p99s.try_fold(0.0, |worst, p99| Some(f64::max(worst, p99?)));
    let missed: u64 = by_second.values().map(Tally::missed).sum();
    vec![(WARM_UP_WORST_MS.into(), worst), (WARM_UP_MISSES.into(), Some(missed as f64))]
}

impl Series {
    pub fn new(name: &str, seen: &Observations, includes: impl Fn(&Record) -> bool) -> Self {
        // A sliver at the end joins the last whole second.
        let seconds = ((seen.span.end - seen.span.start) / SECOND).max(1);
        let mut by_second = vec![Tally::default(); seconds as usize];
        for record in seen.records.iter().filter(|record| includes(record)) {
            let second = ((record.due - seen.span.start) / SECOND).min(seconds - 1);
            by_second[second as usize].add(record);
        }
        let (name, total) = (name.to_owned(), Tally::default());
        let mut series = Self { name, quantiles_ms: BTreeMap::new(), total, by_second: Vec::new() };
        series.absorb(&by_second);
        series
    }

    fn absorb(&mut self, by_second: &[Tally]) {
        self.by_second.resize(self.by_second.len().max(by_second.len()), Tally::default());
        for (own, other) in self.by_second.iter_mut().zip(by_second) {
            own.absorb(other);
            self.total.absorb(other);
        }
        let quantile =
            |(name, quantile): (&str, f64)| (name.into(), self.total.quantile_ms(quantile));
        self.quantiles_ms = summary::QUANTILES.map(quantile).into();
    }
}

impl Run {
    /// Sums up a run, and computes the recall of its samples by brute force.
    pub fn new(name: &str, seen: &Observations, target: &Target, recall_samples: usize) -> Self {
        let mut series = Vec::new();
        let is_queries = |(_, work): &&(_, Work)| !matches!(work, Work::Writes { .. });
        if seen.streams.iter().filter(is_queries).count() > 1 {
            series.push(Series::new("all queries", seen, Record::is_query));
        }
        for (index, (name, _)) in seen.streams.iter().enumerate() {
            series.push(Series::new(name, seen, |record| {
                usize::from(record.stream) == index && record.purpose != Purpose::Probe
            }));
        }
        series.push(Series::new(PROBES, seen, |it| it.purpose == Purpose::Probe));
        let mut lateness = Histogram::default();
        seen.records.iter().for_each(|record| lateness.add(record.lateness));
        let in_time =
            |it: &&Record| it.is_query() && it.is_answered() && it.ended() < seen.span.end;
        Self {
            queries_in_time: seen.records.iter().filter(in_time).count() as u64,
            name: name.to_owned(),
            seconds: clock::seconds(seen.span.end - seen.span.start),
            series,
            classes: classes(seen, target, recall_samples),
            lateness,
            misses: seen.misses.clone(),
            wrong_answers: wrong_answers(seen, target),
            figures: warm_up_figures(seen),
        }
    }

    pub fn note(&mut self, name: impl Into<String>, value: impl Into<Option<f64>>) {
        self.figures.push((name.into(), value.into()));
    }

    /// The value of the figure that was noted under this name.
    pub fn figure(&self, name: &str) -> Option<f64> {
        self.figures.iter().find(|figure| figure.0 == name)?.1
    }

    /// The mean recall of each class of filter that was sampled, over all namespaces.
    pub fn recalls(&self) -> impl Iterator<Item = f64> {
        self.classes.iter().filter_map(|class| {
            let mut recall = class.hot_recall;
            recall.absorb(class.other_recall);
            recall.value()
        })
    }

    pub fn probes_answered(&self) -> u64 {
        self.series.iter().filter(|it| it.name == PROBES).map(|it| it.total.answered()).sum()
    }

    /// Every scheduled query.
    pub fn queries(&self) -> Tally {
        let mut all = Tally::default();
        self.classes.iter().for_each(|class| all.absorb(&class.queries));
        all
    }

    /// The writes of every stream.
    pub fn writes(&self) -> Tally {
        let mut all = Tally::default();
        let streams = self.series.iter().filter(|series| series.name.ends_with("writes"));
        streams.for_each(|series| all.absorb(&series.total));
        all
    }

    /// The class with the lowest mean of the given recall, and that mean.
    pub fn lowest_recall(&self, recall: fn(&Class) -> Mean) -> Option<(&Class, f64)> {
        let sampled = self.classes.iter().filter_map(|class| Some((class, recall(class).value()?)));
        sampled.min_by(|a, b| a.1.total_cmp(&b.1))
    }

    pub fn per_second(&self, count: u64) -> f64 {
        count as f64 / self.seconds
    }

    /// Adds another shard's part of the same run. Figures cannot be added, and are dropped.
    pub fn absorb(&mut self, other: Self) {
        for (own, other) in self.series.iter_mut().zip(&other.series) {
            own.absorb(&other.by_second);
        }
        for (own, other) in self.classes.iter_mut().zip(&other.classes) {
            own.queries.absorb(&other.queries);
            own.hot_recall.absorb(other.hot_recall);
            own.other_recall.absorb(other.other_recall);
        }
        self.queries_in_time += other.queries_in_time;
        self.lateness.absorb(&other.lateness);
        self.misses.absorb(other.misses);
        self.wrong_answers.absorb(other.wrong_answers);
        self.figures.clear();
    }
}

fn classes(seen: &Observations, target: &Target, recall_samples: usize) -> Vec<Class> {
    let class = |name: &str| Class {
        name: name.to_owned(),
        queries: Tally::default(),
        hot_recall: Mean::default(),
        other_recall: Mean::default(),
    };
    let mut classes: Vec<Class> = CLASSES.iter().map(|it| class(it.name)).collect();
    for record in &seen.records {
        if let Purpose::Query { class } = record.purpose {
            classes[usize::from(class)].queries.add(record);
        }
    }
    for (stratum, mean) in sampled_recalls(seen, target, recall_samples) {
        let class = &mut classes[usize::from(stratum.class)];
        let recall = if stratum.is_hot { &mut class.hot_recall } else { &mut class.other_recall };
        recall.absorb(Mean { mean, samples: 1 });
    }
    classes
}

fn sampled_recalls(seen: &Observations, target: &Target, limit: usize) -> Vec<(Stratum, f64)> {
    let mut by_namespace: BTreeMap<usize, (Vec<Stratum>, Vec<&Answered>)> = BTreeMap::new();
    for (stratum, sample) in &seen.samples {
        for answer in sample.answers.iter().take(limit) {
            by_namespace.entry(answer.query.namespace).or_default().extend([(*stratum, answer)]);
        }
    }
    let judge = |(namespace, (strata, answers)): (usize, (Vec<Stratum>, Vec<&Answered>))| {
        let ledger = target.ledgers[namespace].read();
        let recalls = recalls(&target.data, target.wire.metric, &ledger, &answers);
        strata.into_iter().zip(recalls).filter_map(|(stratum, recall)| Some((stratum, recall?)))
    };
    by_namespace.into_par_iter().flat_map_iter(judge).collect()
}

impl Report {
    pub fn read(path: &Path) -> Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("reading {}", path.display()))?;
        Ok(serde_json::from_slice(&bytes)?)
    }

    pub fn note(&mut self, name: impl Into<String>, value: impl Into<Option<f64>>) {
        self.figures.push((name.into(), value.into()));
    }

    /// Adds another shard's report of the same command.
    pub fn absorb(&mut self, other: Self) -> Result<()> {
        let names =
            |report: &Self| report.runs.iter().map(|run| run.name.clone()).collect::<Vec<_>>();
        ensure!(names(self) == names(&other), "the reports are of different runs");
        self.runs.iter_mut().zip(other.runs).for_each(|(own, other)| own.absorb(other));
        self.seeds.extend(other.seeds);
        self.figures.clear();
        Ok(())
    }

    /// Writes the JSON and the plots, prints the summary, and fails if any answer was wrong.
    pub fn publish(&self, directory: &Path) -> Result<()> {
        fs::create_dir_all(directory)?;
        fs::write(directory.join("report.json"), serde_json::to_vec(self)?)?;
        plot::draw_all(self, directory)?;
        eprintln!("wrote report.json and plots to {}", directory.display());
        print!("{self}");
        let wrong: u64 = self.runs.iter().map(|run| run.wrong_answers.total()).sum();
        ensure!(wrong == 0, "{wrong} wrong answers");
        Ok(())
    }
}
