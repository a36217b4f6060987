//! Approximate search of the segments: scores the candidates of the nearest clusters by their codes.
//!
//! The budget counts matching rows, so a selective filter probes more clusters, and a search with
//! few matches scores them all. The filter is evaluated only on the clusters that are probed.

use std::ops::Range;

use freshet_format::{Block, ReadError, Reader};

use super::best::Best;
use super::candidates::{Candidates, attempt, list_range, ones};
use super::codes::{NEGLIGIBLE_LENGTH, RoundedQuery};
use super::index::Index;
use super::kernels::floats;
use super::ranking::Ranking;
use super::rotation::rotate;
use super::shortlist::{Entry, ROUNDING, Shortlist};

/// Clusters are gathered until they hold this many candidates, so that their loads overlap.
const WAVE_ROWS: usize = 128;
/// A set with up to this many rows for each cluster is listed, to skip the clusters that it misses.
const SPARSE_ROWS_PER_CLUSTER: u32 = 2;
/// The deviations by which an estimate may exceed the answer's and still be checked.
const DEVIATIONS: f32 = 2.0;
/// Up to this many candidates, a search is cheap enough to leave nothing to chance.
const FEW_CANDIDATES: usize = 1000;
const DEVIATIONS_AMONG_FEW: f32 = 6.0;

/// The candidates of a sparse set, by cluster.
#[derive(Default)]
struct Listed {
    rows: Vec<u32>,
    /// The clusters that hold any.
    clusters: Vec<u32>,
    /// Where each of those starts in `rows`, and then the end.
    starts: Vec<u32>,
}

impl Listed {
    fn new(index: &Index, candidates: &dyn Candidates) -> Result<Self, ReadError> {
        let mut listed = Self::default();
        if !candidates.list(&mut listed.rows)? {
            list_range(candidates, 0..index.directory.rows(), &mut listed.rows)?;
        }
        let (mut cluster, mut end) = (0, 0);
        for (position, &row) in listed.rows.iter().enumerate() {
            if row >= end {
                index.codes.block_of(row)?;
                while index.rows_of(cluster).end <= row {
                    cluster += 1;
                }
                end = index.rows_of(cluster).end;
                listed.clusters.push(cluster);
                listed.starts.push(position as u32);
            }
        }
        listed.starts.push(listed.rows.len() as u32);
        Ok(listed)
    }
}

/// One segment, as this query sees it.
struct Target<'a> {
    segment: u32,
    index: &'a Index,
    candidates: &'a dyn Candidates,
    listed: Option<Listed>,
    query: RoundedQuery,
    /// The ranking's number for its first cluster.
    first_number: u32,
}

impl Target<'_> {
    fn rank(&self, ranking: &mut Ranking, reader: &Reader) -> Result<(), ReadError> {
        let all: Vec<u32>;
        let clusters = match &self.listed {
            Some(listed) => &listed.clusters,
            None => {
                all = (0..self.index.directory.clusters()).collect();
                &all
            }
        };
        let mut scores = Vec::new();
        let mut complete = true;
        for run in self.index.centroids.runs(clusters) {
            let block = self.index.block(&self.index.centroids, run[0], reader);
            if let Some(block) = attempt(block, &mut complete)? {
                scores.resize(run.len(), 0.0);
                let centroids = self.index.centroid_rows(run[0], &block);
                centroids.prefetch(run);
                centroids.score(self.query.weights(0.0), run, &mut scores);
                ranking.extend(&scores, self.query.squared_length);
            }
        }
        if complete { Ok(()) } else { Err(ReadError::Missing) }
    }

    /// Appends the candidates of the cluster that the ranking knows as `number`.
    fn list(&self, number: u32, rows: &mut Vec<u32>) -> Result<(), ReadError> {
        let place = number - self.first_number;
        let Some(Listed { rows: listed, starts, .. }) = &self.listed else {
            return list_range(self.candidates, self.index.rows_of(place), rows);
        };
        let place = place as usize;
        rows.extend_from_slice(&listed[starts[place] as usize..starts[place + 1] as usize]);
        Ok(())
    }
}

/// Candidates that share a cluster and a block.
struct Run {
    target: usize,
    block: Block,
    /// Their place in [`Probe::rows`].
    rows: Range<usize>,
    centroid_distance: f32,
}

struct Probe<'a> {
    targets: Vec<Target<'a>>,
    ranking: Ranking,
    shortlist: Shortlist,
    deviations: f32,
    /// The current wave.
    runs: Vec<Run>,
    rows: Vec<u32>,
    scores: Vec<f32>,
    /// Whether every block so far was in memory.
    complete: bool,
}

/// The rows of `segments` that are likely to be nearest: at least `best.count`, or all there are.
///
/// If blocks are missing it asks for all that the budget could reach, and must be started afresh.
pub fn probe<'a>(
    segments: impl Iterator<Item = (u32, &'a Index, &'a dyn Candidates)>,
    best: &Best,
    reader: &Reader,
) -> Result<Vec<Entry>, ReadError> {
    let (mut targets, mut ranking) = (Vec::new(), Ranking::default());
    let (mut budget, mut estimate) = (0, 0);
    let mut complete = true;
    let mut point = Vec::new();
    for (segment, index, candidates) in segments {
        let directory = &index.directory;
        point.resize(directory.padded_dimensions(), 0.0);
        directory.frame.place_scaled(&best.query.0, best.query_scale, &mut point);
        rotate(&mut point);
        let (query, first_number) = (RoundedQuery::new(&point), ranking.next_number());
        let mut target = Target { segment, index, candidates, listed: None, query, first_number };
        let matches = candidates.estimate();
        if matches / SPARSE_ROWS_PER_CLUSTER < directory.clusters() {
            target.listed = attempt(Listed::new(index, candidates), &mut complete)?;
        }
        attempt(target.rank(&mut ranking, reader), &mut complete)?;
        budget += directory.budget.rows(best.count);
        estimate += matches as usize;
        targets.push(target);
    }
    if !complete {
        return Err(ReadError::Missing);
    }
    let probe = Probe {
        targets,
        ranking,
        shortlist: Shortlist::new(best.count, FEW_CANDIDATES + 4 * best.count),
        deviations: if estimate <= FEW_CANDIDATES { DEVIATIONS_AMONG_FEW } else { DEVIATIONS },
        runs: Vec::new(),
        rows: Vec::new(),
        scores: Vec::new(),
        complete,
    };
    probe.run(budget, reader)
}

impl Probe<'_> {
    fn run(mut self, budget: usize, reader: &Reader) -> Result<Vec<Entry>, ReadError> {
        let mut scored = 0;
        while scored < budget {
            self.gather(reader)?;
            if self.rows.is_empty() {
                break;
            }
            scored += self.rows.len();
            if self.complete {
                self.score();
            }
        }
        if self.complete { Ok(self.shortlist.finish()) } else { Err(ReadError::Missing) }
    }

    /// Takes the next wave of clusters, and starts to load their codes.
    fn gather(&mut self, reader: &Reader) -> Result<(), ReadError> {
        self.runs.clear();
        self.rows.clear();
        while self.rows.len() < WAVE_ROWS
            && let Some((number, centroid_distance)) = self.ranking.pop()
        {
            let target = self.targets.partition_point(|target| target.first_number <= number) - 1;
            let index = self.targets[target].index;
            let mut start = self.rows.len();
            attempt(self.targets[target].list(number, &mut self.rows), &mut self.complete)?;
            for run in index.codes.runs(&self.rows[start..]) {
                let rows = start..start + run.len();
                start = rows.end;
                let block = index.block(&index.codes, run[0], reader);
                if let Some(block) = attempt(block, &mut self.complete)? {
                    index.code_rows(run[0], &block).prefetch(run);
                    self.runs.push(Run { target, block, rows, centroid_distance });
                }
            }
        }
        Ok(())
    }

    fn score(&mut self) {
        self.scores.resize(self.rows.len(), 0.0);
        for run in &self.runs {
            let Target { segment, index, query, .. } = &self.targets[run.target];
            let (rows, scores) = (&self.rows[run.rows.clone()], &mut self.scores[run.rows.clone()]);
            let codes = index.code_rows(rows[0], &run.block);
            // An error of unit length moves an estimate by this much for each unit of distance.
            let reach = 2.0 * self.deviations / (index.directory.padded_dimensions() as f32).sqrt();
            let (code_doubt, query_doubt) =
                (reach * index.directory.code_error, reach * query.error);
            let radius = self.shortlist.radius();
            let margin = if radius.is_finite() { radius * code_doubt } else { 0.0 };
            let slack = (query.error + NEGLIGIBLE_LENGTH).powi(2) + ROUNDING * query.squared_length;
            let limit = radius * (radius + query_doubt) + slack - run.centroid_distance;
            codes.score(query.weights(margin), rows, scores);
            for (rows, scores) in rows.chunks(64).zip(scores.chunks(64)) {
                for at in ones(floats::not_above(scores, limit)) {
                    let scale = codes.factors(rows[at]).scale;
                    self.shortlist.offer(Entry {
                        segment: *segment,
                        row: rows[at],
                        estimate: run.centroid_distance + scores[at] + margin * scale,
                        doubt: code_doubt * scale + query_doubt,
                        slack: slack + code_doubt * scale * query.error,
                    });
                }
            }
        }
    }
}
