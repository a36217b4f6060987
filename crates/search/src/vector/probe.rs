//! Approximate search of the segments: scores the candidates of the nearest clusters by their codes.
//!
//! It counts matching rows, so a selective filter probes more clusters, and a search with few
//! matches scores them all. A dense filter is evaluated only on the clusters that are probed.

use std::ops::Range;

use freshet_format::ReadError;

use super::candidates::list_range;
use super::codes::NEGLIGIBLE_LENGTH;
use super::effort::Effort;
use super::kernels::{Batch, floats, select};
use super::ranking::Ranking;
use super::shortlist::{Entry, ROUNDING, Shortlist};
use super::target::Target;
use crate::Round;

/// Rows are scored when about this many are gathered: enough for their loads to overlap, and few
/// enough for the work arrays to stay in the fastest cache.
const BATCH_ROWS: usize = 1024;
const FIRST_BATCH_ROWS: usize = 48;

/// Up to this many candidates in a segment are all scored.
const FEW_CANDIDATES: usize = 1024;
const SMALL_SEGMENT_ROWS: u32 = 4096;
/// The most entries in a shortlist, beyond a few for each row of the answer.
const SHORTLIST_ROWS: usize = 1024;

/// The rows of `targets` that are likely to be nearest: at least `count`, or all there are.
///
/// If blocks are missing it asks for all that it could wait for, and must be started afresh.
pub fn probe(targets: &[Target<'_>], count: usize) -> Result<Vec<Entry>, ReadError> {
    let Some(first) = targets.first() else { return Ok(Vec::new()) };

    let mut probe = Probe {
        effort: Effort::new(count),
        shortlist: Shortlist::new(count, SHORTLIST_ROWS + 4 * count),
        deviations: deviations(targets),
        rows: Vec::with_capacity(2 * BATCH_ROWS),
        scores: Vec::with_capacity(2 * BATCH_ROWS),
        batch: Batch::new(first.index.directory.code_shape()),
        places: Vec::new(),
        scored: 0,
        round: Round::default(),
    };
    let mut dense = Vec::new();
    for target in targets {
        if !probe.score_if_sparse(target)? {
            dense.push(target);
        }
    }
    probe.score_nearest(&dense)?;
    probe.round.finish().map(|()| probe.shortlist.finish())
}

/// The deviations by which an estimate may exceed the answer's and still be checked. A search of few
/// candidates can afford so many that its answer is exact; less so if each is a block to fetch.
fn deviations(targets: &[Target<'_>]) -> f32 {
    let matches: usize = targets.iter().map(|target| target.candidates.estimate() as usize).sum();
    let small = targets.iter().all(|target| target.index.directory.rows() <= SMALL_SEGMENT_ROWS);
    match matches {
        ..=FEW_CANDIDATES if small => 6.0,
        ..=256 => 3.2,
        _ => 1.6,
    }
}

struct Probe<'a> {
    effort: Effort,
    shortlist: Shortlist,
    deviations: f32,
    /// Candidates of one segment that wait to be scored.
    rows: Vec<u32>,
    /// For each of those, its centroid's distance and then its score.
    scores: Vec<f32>,
    batch: Batch<'a>,
    places: Vec<u32>,
    /// How many rows have been scored.
    scored: usize,
    round: Round,
}

impl<'a> Probe<'a> {
    /// Scores all of a segment's candidates, if that costs less than ranking its clusters would.
    fn score_if_sparse(&mut self, target: &'a Target<'_>) -> Result<bool, ReadError> {
        let most = FEW_CANDIDATES.max(target.index.directory.clusters() as usize);
        if target.candidates.estimate() as usize > most {
            return Ok(false);
        }
        let listed = self.round.attempt(target.list_all(&mut self.rows))?;
        // The estimate may have been far too low.
        if listed.is_none() || self.rows.len() / 4 > most {
            self.rows.clear();
            return Ok(false);
        }
        target.clusters_of(&self.rows, &mut self.places);
        self.round.attempt(target.measure(&self.places, &mut self.scores))?;
        self.flush(target).map(|()| true)
    }

    fn score_nearest(&mut self, targets: &[&'a Target<'_>]) -> Result<(), ReadError> {
        let (mut distances, mut clusters) = (Vec::new(), Vec::new());
        let mut centroids = Round::default();
        for target in targets {
            let directory = &target.index.directory;
            self.effort.include(directory, target.candidates.estimate());
            clusters.clear();
            clusters.extend(0..directory.clusters());
            centroids.attempt(target.measure(&clusters, &mut distances))?;
        }
        if self.round.attempt(centroids.finish())?.is_none() || targets.is_empty() {
            return Ok(());
        }
        let mut ranking = Ranking::new(distances);
        self.effort.survey(&ranking);
        while !ranking.is_empty()
            && let Some(count) = self.effort.next_band(ranking.taken(), self.round.is_complete())
        {
            let optional = self.round.is_complete() && self.effort.suffices();
            ranking.take(count, &mut clusters);
            self.visit(targets, &clusters, &ranking)?;
            if optional && !self.round.is_complete() {
                // A search that has done enough does not wait for more blocks.
                self.round = Round::default();
                break;
            }
        }
        Ok(())
    }

    /// Scores the candidates of a band, whose clusters are numbered on through `targets`.
    fn visit(
        &mut self,
        targets: &[&'a Target<'_>],
        mut band: &[u32],
        ranking: &Ranking,
    ) -> Result<(), ReadError> {
        let mut first = 0;
        for target in targets {
            let end = first + target.index.directory.clusters();
            let own;
            (own, band) = band.split_at(band.partition_point(|&cluster| cluster < end));
            for &cluster in own {
                let (range, before) = (target.index.rows_of(cluster - first), self.rows.len());
                let listed = list_range(target.candidates, range.clone(), &mut self.rows);
                self.round.attempt(listed)?;
                self.scores.resize(self.rows.len(), ranking.distance(cluster));
                self.effort.count(range.len(), self.rows.len() - before);
                if self.rows.len() >= BATCH_ROWS {
                    self.flush(target)?;
                }
            }
            self.flush(target)?;
            first = end;
        }
        Ok(())
    }

    fn flush(&mut self, target: &'a Target<'_>) -> Result<(), ReadError> {
        let mut start = 0;
        while start < self.rows.len() {
            // Every row of the first batch is a contender, so batches start small.
            let rest = self.rows.len() - start;
            let size = (2 * self.scored).max(FIRST_BATCH_ROWS);
            let part = start..start + if rest < 2 * size { rest } else { size };
            (start, self.scored) = (part.end, self.scored + part.len());
            let gathered = target.gather(&self.rows[part.clone()], &mut self.batch);
            self.round.attempt(gathered)?;
            if self.round.is_complete() {
                self.score(target, part);
            }
        }
        self.rows.clear();
        self.scores.clear();
        Ok(())
    }

    fn score(&mut self, Target { segment, index, query, .. }: &Target<'_>, part: Range<usize>) {
        let (rows, scores) = (&self.rows[part.clone()], &mut self.scores[part]);

        // An error of unit length moves an estimate by this much for each unit of distance.
        let reach = 2.0 * self.deviations / (index.directory.error_dimensions() as f32).sqrt();
        let (code_doubt, query_doubt) = (reach * index.directory.code_error, reach * query.error);
        let radius = self.shortlist.radius();
        let reserve = if radius.is_finite() { radius + query.error } else { 0.0 };
        let margin = reserve * code_doubt;
        let largest_terms = query.squared_length + floats::largest(scores) + reserve * reserve;
        let slack = (query.error + NEGLIGIBLE_LENGTH).powi(2) + ROUNDING * largest_terms;
        self.batch.score(query.weights(margin), scores);
        let limit = (radius * (radius + query_doubt) + slack).max(self.effort.limit());
        select(scores, (f32::NEG_INFINITY, limit), &mut self.places);
        self.shortlist.extend(self.places.iter().map(|&place| {
            let place = place as usize;
            let scale = self.batch.factors(place).scale;
            let estimate = scores[place] + margin * scale;
            self.effort.note(estimate);
            Entry {
                segment: *segment,
                row: rows[place],
                estimate,
                doubt: code_doubt * scale + query_doubt,
                slack: slack + code_doubt * scale * query.error,
            }
        }));
    }
}
