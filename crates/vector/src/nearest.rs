//! One search over segments and the tail, as a sequence of stages that can each wait for blocks.

use std::time::Duration;

use freshet_format::{Damaged, ReadError, Reader, Tier};
use freshet_governor::release;
use freshet_model::{Effort, Metric, Vector, VectorAttribute};

use crate::exact::ExactScan;
use crate::frame::MAX_COORDINATE;
use crate::home::Start;
use crate::index::Index;
use crate::kernels::{floats, prefetch};
use crate::leeway::Leeway;
use crate::mapping::Reordered;
use crate::probe::{self, Probe, Probed};
use crate::rerank::Rerank;
use crate::shortlist::{self, Cutoff};
use crate::tail::{Chunk, TailScan};
use crate::target::{Target, Words};
use crate::top_k::{Bound, TopK};
use crate::{Candidates, Chunks, Neighbor, NoRows, Part, Parts};

enum Stage {
    /// Scanning the full vectors of the segments that codes will not do for.
    Exact(ExactScan),
    Probe(Probe),
    /// With the cutoff within which the probe took the answer to lie.
    Rerank(Rerank, Cutoff),
    /// Last, so that the segments' answer lets it skip nearly every row.
    Tail,
    Done(Result<(), Damaged>),
}

/// One nearest-neighbour search in progress. It keeps its place between rounds.
pub struct Nearest {
    best: TopK,
    exact: bool,
    is_approximate: bool,
    stage: Stage,
    /// Those of each segment.
    words: Vec<Words>,
}

impl Nearest {
    /// A search for the `count` rows nearest to `query`.
    pub fn new(attribute: &VectorAttribute, query: Vector, count: usize, effort: Effort) -> Self {
        let clamped = attribute.metric == Metric::EuclideanSquared
            && floats::largest(&query.0) >= MAX_COORDINATE;
        let mut best = TopK::new(attribute.metric, query, count.max(1), Leeway::of(effort));
        if let Effort::NearestClusters(share) = effort {
            best.cluster_share = Some(share);
        }
        Self {
            best,
            exact: effort == Effort::Exact || clamped,
            is_approximate: false,
            words: Vec::new(),
            stage: if count == 0 {
                Stage::Done(Ok(()))
            } else {
                Stage::Exact(ExactScan::default())
            },
        }
    }

    /// Searches only beyond the distance `start`. Every row at that very distance is returned too, and
    /// does not count, since only their ids can tell which of them an earlier page had.
    #[must_use]
    pub fn starting_at(mut self, start: Option<f64>) -> Self {
        self.best.start = start;
        if start.is_some() {
            self.best.leeway = Leeway::Certain;
        }
        self
    }

    /// Leaves out the rows that would lose to those of another search, which has ended with `bound`.
    /// Call it before the search begins.
    pub fn keep_within(&mut self, bound: Bound) {
        self.best.keep_within(bound);
    }

    /// Has it miss none of a few `matches` in these `indexes`. Call it before the search begins.
    ///
    /// It reads them all in full, and then says so, unless codes that are in memory can spare it most of
    /// those reads. They then have the margins of a page.
    pub fn make_exact<'a>(
        &mut self,
        matches: u64,
        mut indexes: impl Iterator<Item = &'a Index> + Clone,
        reader: &Reader,
    ) -> bool {
        let do_codes_help = matches / 2 > self.best.count as u64
            && indexes.clone().all(|index| index.code_tier(reader) == Tier::Memory)
            && indexes.any(|index| index.rows.tier(reader) != Tier::Memory);
        (self.best.leeway, self.best.cluster_share) = (Leeway::Certain, None);
        self.exact |= !do_codes_help;
        self.exact
    }

    /// What other searches may [keep within](Self::keep_within), once it has run.
    pub fn bound(&self) -> Bound {
        self.best.bound()
    }

    /// The squared distance from the query to the centroid at which a search of `index` would start.
    pub fn home_distance(&self, index: &Index, reader: &Reader) -> Result<f32, ReadError> {
        let (directory, mut start) = (&index.directory, Start::default());
        if index.dimensions() == self.best.query.0.len() && !directory.is_better_scanned() {
            let words = Words::default();
            let target = Target::new(0, index, (&NoRows, &words), &self.best, reader);
            start
                .find(&directory.groups, directory.clusters(), |it, out| target.measure(it, out))?;
        }
        Ok(start.home().map_or(f32::INFINITY, |(_, distance)| distance))
    }

    /// A search for the same query that takes over some of its segments, before either has begun.
    #[must_use]
    pub fn fork(&mut self) -> Self {
        let stage = Stage::Exact(ExactScan::default());
        Self {
            best: self.best.fork(),
            exact: self.exact,
            is_approximate: false,
            stage,
            words: Vec::new(),
        }
    }

    /// Whether a segment with these `candidates` should have a [fork](Self::fork). None should if
    /// the nearest clusters are to be chosen among all the segments.
    pub fn is_worth_fork(&self, index: &Index, candidates: &dyn Candidates) -> bool {
        self.best.cluster_share.is_none()
            && index.directory.rows() > probe::SMALL_SEGMENT_ROWS
            && !index.directory.is_better_scanned()
            && candidates.estimate() > 0
    }

    /// Takes in what a `fork` has found, once both are [through their segments](Self::search_segments).
    pub fn absorb(&mut self, fork: Self) {
        self.is_approximate |= fork.is_approximate;
        self.best.absorb(fork.best);
    }

    /// Whether it may have missed a row, once it has run.
    pub fn is_approximate(&self) -> bool {
        self.is_approximate
    }

    /// A rough forecast of the CPU time of a warm search over so many rows.
    pub fn cost(&self, segment_rows: u64, tail_rows: u64) -> Duration {
        const BYTES_PER_NANOSECOND: u64 = 10;
        let (dimensions, count) = (self.best.query.0.len() as u64, self.best.count as u64);
        let (scored_rows, full_rows) = if self.exact {
            (0, segment_rows)
        } else {
            (segment_rows, (4 * count).min(segment_rows + tail_rows))
        };
        let code_bytes = scored_rows * self.code_bytes();
        let bytes = code_bytes + (tail_rows + 4 * full_rows) * (dimensions + 16);
        Duration::from_nanos(bytes / BYTES_PER_NANOSECOND)
    }

    /// How many rows without a sieve would [cost](Self::cost) as much as those of `index` do.
    pub fn equivalent_rows(&self, index: &Index) -> u64 {
        /// A sieve leaves about so many bytes to read for each row, of signs and of codes.
        const SIFTED_ROW_BYTES: u64 = 8;
        let (rows, code_bytes) = (u64::from(index.directory.rows()), self.code_bytes());
        let is_sifted = !self.exact && index.sieve().is_some();
        // A larger answer has a wider radius, and a page wider margins.
        let margins = if self.best.leeway == Leeway::Certain { 3 } else { 1 };
        let bytes = SIFTED_ROW_BYTES * margins * u64::from(self.best.count.ilog(8).max(1));
        if is_sifted { rows * bytes.min(code_bytes) / code_bytes } else { rows }
    }

    /// Roughly those of one row's code.
    fn code_bytes(&self) -> u64 {
        self.best.query.0.len() as u64 / 4 + 8
    }

    /// The `count` nearest candidates, and any that tie with the last. They come by ascending distance.
    ///
    /// Call it again after [`ReadError::Missing`], but not after it has succeeded.
    /// A search that reads many full vectors calls [`Reader::unpin_all`] as it goes.
    pub fn run(&mut self, parts: &Parts<'_>, reader: &Reader) -> Result<Vec<Neighbor>, ReadError> {
        self.search_segments(parts, reader)?;
        if matches!(self.stage, Stage::Tail) {
            parts.tail.iter().for_each(|&(vectors, _)| prefetch(vectors));
            TailScan::scan_all(chunks(parts.tail), &mut self.best)?;
        }
        Ok(self.best.take())
    }

    /// Scans the tails of those `searches` that are [through their segments](Self::search_segments),
    /// reading each chunk from memory once for all that have it. Each is then [run](Self::run).
    pub fn share_tails(searches: &mut [(&mut Self, &Chunks<'_>)]) {
        let mut visits = Vec::new();
        for (search, (nearest, tail)) in searches.iter_mut().enumerate() {
            if matches!(nearest.stage, Stage::Tail) {
                nearest.stage = Stage::Done(Ok(()));
                visits.extend(chunks(tail).map(|chunk| (search, chunk)));
            }
        }
        // The order of the chunks changes no answer, so their addresses will do to group them.
        visits.sort_by_key(|(_, (_, vectors, _))| std::ptr::from_ref(*vectors));
        let mut scans: Vec<_> = searches.iter().map(|_| TailScan::new()).collect();
        for group in visits.chunk_by(|(_, left), (_, right)| std::ptr::eq(left.1, right.1)) {
            let (_, (_, vectors, _)) = group[0];
            for window in vectors.windows() {
                for &(search, chunk) in group {
                    let Self { best, stage, .. } = &mut *searches[search].0;
                    if let Err(damaged) = scans[search].scan(chunk, window.clone(), best) {
                        *stage = Stage::Done(Err(damaged));
                    }
                }
            }
        }
    }

    /// Only notes the codes that an approximate search of `parts` would find missing.
    pub fn want_codes(&mut self, parts: &Parts<'_>, reader: &Reader) {
        let is_probed = |(_, (index, rows)): &(u32, &(&Index, &dyn Candidates))| {
            index.dimensions() == self.best.query.0.len()
                && !index.directory.is_better_scanned()
                && rows.estimate() > 0
        };
        let words = vec![Words::new(); parts.segments.len()];
        let targets: Vec<_> = (0..)
            .zip(parts.segments)
            .filter(is_probed)
            .map(|(segment, &(index, rows))| {
                Target::new(segment, index, (rows, &words[segment as usize]), &self.best, reader)
            })
            .collect();
        // Damage shows again when the real search meets it.
        let _ = Probe::trial().run(&targets, &mut self.best);
    }

    /// The part of [`Self::run`] that may wait for blocks.
    pub fn search_segments(&mut self, parts: &Parts<'_>, reader: &Reader) -> Result<(), ReadError> {
        let Self { best, stage, exact, is_approximate, words } = self;
        parts.segments.iter().for_each(|&(index, _)| prefetch(index));
        if parts.segments.iter().any(|(index, _)| index.dimensions() != best.query.0.len()) {
            return Err(Damaged::new("segment differs from the schema in its dimensions").into());
        }
        let cursor = best.start.map(|start| (best.query.clone(), start));
        let is_exact = |Index { directory, .. }: &Index| {
            let would_skip_rows =
                |(query, start): &(Vector, f64)| !directory.frame.keeps_distances(&query.0, *start);
            *exact || directory.is_better_scanned() || cursor.as_ref().is_some_and(would_skip_rows)
        };
        loop {
            *stage = match stage {
                Stage::Exact(scan) => {
                    scan.run(parts.segments, is_exact, best, reader)?;
                    Stage::Probe(Probe::default())
                }
                Stage::Probe(probe) => {
                    let reordered = reorder(parts, reader);
                    words.resize_with(parts.segments.len(), Words::new);
                    let segments = (0..).zip(parts.segments);
                    let targets: Vec<_> = segments
                        .filter(|(_, (index, rows))| !is_exact(index) && rows.estimate() > 0)
                        .map(|(segment, &(index, candidates))| {
                            let candidates = match reordered.get(segment as usize) {
                                Some(Some(positions)) => positions,
                                _ => candidates,
                            };
                            Target::new(
                                segment,
                                index,
                                (candidates, &words[segment as usize]),
                                best,
                                reader,
                            )
                        })
                        .collect();
                    *is_approximate = probe::leeway_for(&targets, best) < Leeway::Ample;
                    match probe.run(&targets, best)? {
                        Probed::Shortlist { entries, measured, assumed } => {
                            words.clear();
                            Stage::Rerank(Rerank::new(entries, measured), assumed)
                        }
                        Probed::WindowOver => continue,
                    }
                }
                Stage::Rerank(rerank, assumed) => {
                    rerank.run(|segment| parts.segments[segment as usize].0, best, reader)?;
                    let cutoff = Cutoff::of_measured(best);
                    if assumed.covers(cutoff) {
                        release(shortlist::charged_bytes(rerank.entries().len()));
                        Stage::Tail
                    } else {
                        Stage::Probe(Probe::again(cutoff, rerank.entries(), reader))
                    }
                }
                Stage::Tail => return Ok(()),
                Stage::Done(outcome) => return Ok(outcome.clone()?),
            };
        }
    }
}

/// Each segment's candidates in the order of its codes, if that is not the order of its rows.
/// Usually no segment has a mapping, and then the list is empty.
fn reorder<'a>(parts: &Parts<'a>, reader: &'a Reader) -> Vec<Option<Reordered<'a>>> {
    let reordered = || {
        let segments = parts.segments.iter();
        segments.map(|&(index, rows)| Some(Reordered::new(index.mapping(reader)?, rows)))
    };
    if reordered().any(|it| it.is_some()) { reordered().collect() } else { Vec::new() }
}

/// The chunks that have candidates.
fn chunks<'a>(tail: &Chunks<'a>) -> impl Iterator<Item = Chunk<'a>> {
    let numbered =
        tail.iter().zip(0..).map(|(&(vectors, rows), at)| (Part::Chunk(at), vectors, rows));
    numbered.filter(|(_, _, candidates)| candidates.estimate() > 0)
}
