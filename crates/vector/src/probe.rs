//! Approximate search of the segments: it scores codes, and gives a shortlist.
//!
//! A segment with few matches has them all scored. The others share one *walk* through their
//! clusters, which starts with the [home](crate::home) of the query in each. It then visits *bands* of
//! the [most promising](crate::frontier) clusters until it is [confident](crate::stopping) enough
//! for the least [effort](crate::effort). That shows the query's class, and the walk goes on for as
//! long as that class's effort asks.
//!
//! Where it stops does not depend on which codes are in memory, so a cold search makes the same effort
//! as a warm one. A band whose codes are missing waits for them, and the search then goes on from there.

use std::cell::Cell;

use freshet_format::{ReadError, Round};

use crate::effort::{Density, Depth, Effort, Efforts, FIRST_DEVIATIONS, QueryClass};
use crate::frontier::Frontier;
use crate::refine::refine;
use crate::scorer::{Scorer, Sparse, Tally};
use crate::shortlist::Entry;
use crate::stopping::{Evidence, MIN_EVIDENCE};
use crate::target::Target;

/// A search of up to this many candidates, in segments of up to this many rows, is exact: it can
/// afford to measure every row whose estimate is within so many deviations of the answer's.
const FEW_CANDIDATES: usize = 1024;
const SMALL_SEGMENT_ROWS: u32 = 4096;
const EXACT_DEVIATIONS: f32 = 6.0;
/// Among a handful in larger segments it is nearly exact. Each row that it measures may be a read.
const HANDFUL_OF_CANDIDATES: usize = 256;
const HANDFUL_DEVIATIONS: f32 = 2.4;
/// Scoring fewer matches than this costs less than choosing among their clusters would.
const MIN_WALKED_MATCHES: usize = 2048;
/// So it does if each cluster has this few, since a visit costs as much as a dozen rows. That stops
/// at so many matches in all, beyond which a walk gains by leaving whole regions alone.
const THIN_MATCHES_PER_CLUSTER: usize = 6;
const MAX_THIN_MATCHES: usize = 8192;
/// A band adds at most one cluster for every so many that have been taken.
const MAX_GROWTH_DIVISOR: usize = 2;
/// It aims at this much more confidence than is needed, or the last bands would be many and tiny.
const OVERSHOOT: f32 = 0.15;

/// A walk looks for all of a segment's empty clusters once it has met one in this many. That is before
/// it has lost as much to them as looking costs, but a filter that starts so goes on so.
const EMPTY_CLUSTERS_DIVISOR: usize = 128;

/// The most rows of a [`Depth::Single`] answer, and of an ordinary one.
const SINGLE_ROWS: usize = 2;
const ORDINARY_ROWS: usize = 32;
/// The least shares of the visited rows that match for [`Density::Most`] and [`Density::Some`].
const MOST_SHARE: f32 = 0.35;
const SOME_SHARE: f32 = 0.035;

/// A search that lacks codes from the bucket asks for those of this many times the square root of
/// the clusters, or of this many times the clusters that it has visited. Bytes cost less than a
/// round there. From disk it asks for one band at a time.
const READ_AHEAD_ROOTS: usize = 24;
const READ_AHEAD_GROWTH: usize = 4;

/// A thread keeps a search's buffers for the next, unless one has grown beyond so many items.
const MAX_KEPT_ITEMS: usize = 1 << 15;

thread_local! {
    static SPARE: Cell<Option<Box<Progress>>> = const { Cell::new(None) };
}

/// An approximate search, which keeps its place while it waits for codes.
#[derive(Default)]
pub struct Probe(Option<Box<Progress>>);

#[derive(Default)]
struct Progress {
    tally: Tally,
    walk: Walk,
    /// The targets that wait to have all their candidates scored.
    sparse: Vec<u32>,
    class: Option<QueryClass>,
    /// The shortlist, while it waits to be refined.
    listed: Option<Vec<Entry>>,
}

/// How a round of a search ended.
enum Outcome {
    Done,
    Waiting,
    /// Its class calls for a longer shortlist than it has been keeping.
    StartAgain,
}

impl Probe {
    /// The rows of `targets` that are likely to be nearest: at least `count`, or all there are.
    /// Also the query's class, unless those rows are sure to include the nearest.
    ///
    /// Call it again with the same targets after [`ReadError::Missing`]. Only if it lacked
    /// centroids does it start afresh.
    pub fn run<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        count: usize,
        efforts: &Efforts,
    ) -> Result<(Vec<Entry>, Option<QueryClass>), ReadError> {
        if targets.is_empty() {
            return Ok((Vec::new(), None));
        }
        let is_exact = is_exact(targets);
        let least_deviations = match estimated_matches(targets) {
            _ if is_exact => EXACT_DEVIATIONS,
            ..=HANDFUL_OF_CANDIDATES => HANDFUL_DEVIATIONS,
            _ => 0.0,
        };
        let deviations = |class: Option<QueryClass>| {
            class.map_or(FIRST_DEVIATIONS, |it| efforts[it].deviations()).max(least_deviations)
        };
        let mut is_new = self.0.is_none();
        let mut progress = self.0.take().unwrap_or_else(|| {
            let mut progress = SPARE.take().unwrap_or_default();
            progress.class = None;
            progress
        });
        // It starts again at most once, when it learns its class.
        while progress.listed.is_none() {
            if is_new {
                progress.tally.reset(count, deviations(progress.class));
            }
            match progress.advance(targets, efforts, is_new)? {
                Outcome::Done => {
                    let narrowing = deviations(progress.class) / progress.tally.deviations;
                    progress.listed = Some(progress.tally.shortlist.finish(narrowing));
                }
                Outcome::StartAgain => is_new = true,
                Outcome::Waiting => {
                    self.0 = Some(progress);
                    return Err(ReadError::Missing);
                }
            }
        }
        let mut entries = progress.listed.take().expect("the loop has ended");
        match refine(targets, &mut entries, deviations(progress.class)) {
            Ok(false) => {}
            Ok(true) => {
                let shortlist = &mut progress.tally.shortlist;
                shortlist.reset(count);
                shortlist.extend(entries.into_iter());
                entries = shortlist.finish(1.0);
            }
            Err(error) => {
                progress.listed = Some(entries);
                self.0 = Some(progress);
                return Err(error);
            }
        }
        let found = (entries, progress.class.filter(|_| !is_exact));
        if progress.tally.capacity().max(progress.walk.frontier.capacity()) <= MAX_KEPT_ITEMS {
            SPARE.set(Some(progress));
        }
        Ok(found)
    }
}

impl Progress {
    /// Goes as far as the blocks in memory allow.
    fn advance<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        efforts: &Efforts,
        is_new: bool,
    ) -> Result<Outcome, ReadError> {
        let Self { tally, walk, sparse, class, .. } = self;
        let mut scorer = Scorer::new(&targets[0], tally);
        let all_matches = estimated_matches(targets);
        if is_new {
            walk.begin(targets, &mut scorer, sparse)?;
        } else {
            walk.resume(targets, &mut scorer)?;
        }
        // The walk's first band goes before these, since what it finds spares them most contenders.
        for number in std::mem::take(sparse) {
            let target = &targets[number as usize];
            match scorer.score_if_sparse(target, most_scored_outright(target, all_matches))? {
                Sparse::Scored => {}
                Sparse::Deferred => sparse.push(number),
                Sparse::TooMany => walk.join(targets, number, &mut scorer)?,
            }
        }
        if class.is_none() {
            walk.go_on(targets, &mut scorer, Effort::LEAST)?;
            if scorer.round.is_complete() {
                let found = *class.insert(walk.class(targets, scorer.tally));
                if efforts[found].deviations() > scorer.tally.deviations {
                    return Ok(Outcome::StartAgain);
                }
            }
        }
        if let Some(class) = *class {
            walk.go_on(targets, &mut scorer, efforts[class])?;
        }
        if scorer.round.is_complete() {
            return Ok(Outcome::Done);
        }
        if targets.iter().any(Target::has_codes_in_bucket) {
            let needs_all = class.is_some_and(|class| efforts[class].confidence().is_infinite());
            let foreseen = walk.read_ahead(targets, &mut scorer, needs_all);
            scorer.round.attempt(foreseen)?;
        }
        Ok(Outcome::Waiting)
    }
}

/// How many candidates a segment may have for scoring them all to cost less than a walk.
fn most_scored_outright(target: &Target<'_>, all_matches: usize) -> usize {
    let per_cluster = if all_matches <= MAX_THIN_MATCHES { THIN_MATCHES_PER_CLUSTER } else { 1 };
    MIN_WALKED_MATCHES.max(per_cluster * target.index.directory.clusters() as usize)
}

fn estimated_matches(targets: &[Target<'_>]) -> usize {
    targets.iter().map(|target| target.matches).sum()
}

fn is_exact(targets: &[Target<'_>]) -> bool {
    estimated_matches(targets) <= FEW_CANDIDATES
        && targets.iter().all(|target| target.index.directory.rows() <= SMALL_SEGMENT_ROWS)
}

/// The search of the clusters of all the segments that have many matches.
#[derive(Default)]
struct Walk {
    frontier: Frontier,
    evidence: Evidence,
    /// How many rows the clusters visited have, and how many of those clusters had a candidate.
    rows: usize,
    occupied: usize,
    /// For each target, by how many its visited clusters without a candidate outnumber the others.
    emptiness: Vec<isize>,
    band: Vec<u32>,
    /// What is left of the band that waits for blocks.
    deferred: Vec<u32>,
}

impl Walk {
    /// Visits the nearest clusters of the targets that have many matches. Lists the others in `sparse`.
    fn begin<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        scorer: &mut Scorer<'a, '_>,
        sparse: &mut Vec<u32>,
    ) -> Result<(), ReadError> {
        self.frontier.clear();
        self.evidence.clear();
        self.rows = 0;
        self.occupied = 0;
        self.emptiness.clear();
        self.emptiness.resize(targets.len(), 0);
        self.band.clear();
        self.deferred.clear();
        sparse.clear();
        scorer.tally.may_sift = false;
        let (all_matches, mut centroids) = (estimated_matches(targets), Round::default());
        for (target, number) in targets.iter().zip(0..) {
            if target.matches <= most_scored_outright(target, all_matches) {
                sparse.push(number);
            } else {
                centroids.attempt(self.frontier.add(targets, number, &mut self.band))?;
            }
        }
        if let Err(missing) = centroids.finish() {
            // The sparse ones note what they lack too, so that it all comes in one round.
            scorer.round.attempt(Err::<(), _>(missing.clone()))?;
            for target in sparse.iter().map(|&number| &targets[number as usize]) {
                scorer.score_if_sparse(target, most_scored_outright(target, all_matches))?;
            }
            return Err(missing);
        }
        self.advance(targets, MIN_EVIDENCE / 2, scorer)
    }

    /// Takes in a target that has turned out to have many matches after all.
    fn join<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        target: u32,
        scorer: &mut Scorer<'a, '_>,
    ) -> Result<(), ReadError> {
        self.frontier.add(targets, target, &mut self.band)?;
        scorer.tally.may_sift = false;
        self.advance(targets, 0, scorer)
    }

    /// Visits the clusters that were waiting for blocks.
    fn resume<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        scorer: &mut Scorer<'a, '_>,
    ) -> Result<(), ReadError> {
        std::mem::swap(&mut self.band, &mut self.deferred);
        self.visit_band(targets, scorer).map(drop)
    }

    /// Visits clusters until it has made `effort`, or a block is missing.
    fn go_on<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        scorer: &mut Scorer<'a, '_>,
        effort: Effort,
    ) -> Result<(), ReadError> {
        while scorer.round.is_complete() && self.frontier.remaining() > 0 {
            // Nothing is deferred, so every home has been visited.
            scorer.tally.may_sift = true;
            self.evidence.end_band();
            if scorer.round.attempt(self.drop_empty_clusters(targets))?.is_none() {
                break;
            }
            // A likelier radius would rule out tight clusters for the sake of a lucky estimate.
            let radius = scorer.tally.shortlist.cutoff().radius;
            let taken = self.frontier.taken();
            if effort.confidence().is_infinite() {
                self.advance(targets, self.frontier.remaining(), scorer)?;
            } else if radius.is_infinite() {
                self.advance(targets, taken.max(MIN_EVIDENCE), scorer)?;
            } else {
                self.frontier.order_by(radius * radius);
                let confidences = [effort.confidence(), effort.confidence() + OVERSHOOT];
                let [needed, aimed] = self.evidence.reach(confidences);
                if self.frontier.count_within(needed) == 0 {
                    break;
                }
                let most = (taken / MAX_GROWTH_DIVISOR).max(MIN_EVIDENCE);
                self.frontier.take_within(targets, aimed, most, &mut self.band)?;
                self.visit_new_band(targets, scorer)?;
            }
        }
        Ok(())
    }

    /// Drops all the clusters without a candidate from the segments in which it has met mostly those.
    fn drop_empty_clusters(&mut self, targets: &[Target<'_>]) -> Result<(), ReadError> {
        for (number, (target, &emptiness)) in targets.iter().zip(&self.emptiness).enumerate() {
            let most = target.index.directory.clusters() as usize / EMPTY_CLUSTERS_DIVISOR;
            if emptiness > most as isize && !self.frontier.knows_occupied(number) {
                self.frontier.keep_only(targets, number, target.occupied_clusters()?);
            }
        }
        Ok(())
    }

    /// The class of the query, once the walk has made the least effort.
    fn class(&self, targets: &[Target<'_>], tally: &mut Tally) -> QueryClass {
        let cluster_of = |entry: &Entry| {
            let target = targets.partition_point(|target| target.segment < entry.segment);
            targets[target].index.cluster_of(entry.row)
        };
        let count = tally.shortlist.count();
        let depth = if count <= SINGLE_ROWS {
            Depth::Single
        } else if 2 * tally.shortlist.most_in_one_cluster(cluster_of) > count {
            Depth::Concentrated
        } else if count <= ORDINARY_ROWS {
            Depth::Ordinary
        } else {
            Depth::Deep
        };
        let density = match self.evidence.matches as f32 / self.rows.max(1) as f32 {
            MOST_SHARE.. => Density::Most,
            SOME_SHARE.. => Density::Some,
            _ => Density::Few,
        };
        QueryClass { depth, density, guidance: self.evidence.guidance() }
    }

    /// Visits its next `clusters`, with any that are in its band already.
    fn advance<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        clusters: usize,
        scorer: &mut Scorer<'a, '_>,
    ) -> Result<(), ReadError> {
        self.frontier.take(targets, clusters, &mut self.band)?;
        self.visit_new_band(targets, scorer)
    }

    fn visit_new_band<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        scorer: &mut Scorer<'a, '_>,
    ) -> Result<(), ReadError> {
        let rows = |&entry: &u32| {
            targets[self.frontier.target(entry)].index.rows_of(self.frontier.cluster(entry)).len()
        };
        self.rows += self.band.iter().map(rows).sum::<usize>();
        self.occupied += self.visit_band(targets, scorer)?;
        Ok(())
    }

    /// Empties the band. Returns how many of its clusters had a candidate.
    fn visit_band<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        scorer: &mut Scorer<'a, '_>,
    ) -> Result<usize, ReadError> {
        let Self { frontier, evidence, band, deferred, emptiness, .. } = self;
        frontier.sort(band);
        let target_of = |entry: &u32| frontier.target(*entry);
        let mut occupied = 0;
        for entries in band.chunk_by(|left, right| target_of(left) == target_of(right)) {
            let (target, waiting) = (target_of(&entries[0]), deferred.len());
            let seen = evidence.clusters();
            occupied += scorer.visit(&targets[target], frontier, entries, evidence, deferred)?;
            // Those that wait are counted when they are scored, so that a cold search counts alike.
            let visited = entries.len() - (deferred.len() - waiting);
            emptiness[target] += visited as isize - 2 * (evidence.clusters() - seen) as isize;
        }
        band.clear();
        Ok(occupied)
    }

    /// Notes the missing codes of as many clusters as the search is at all likely to visit.
    fn read_ahead<'a>(
        &self,
        targets: &'a [Target<'a>],
        scorer: &mut Scorer<'a, '_>,
        needs_all: bool,
    ) -> Result<(), ReadError> {
        let clusters = self.frontier.taken() + self.frontier.remaining();
        // The fewer of a cluster's rows match, the more clusters a search visits.
        let rows: usize = targets.iter().map(|it| it.index.directory.rows() as usize).sum();
        let thinning = rows / estimated_matches(targets).max(1);
        let usual = READ_AHEAD_ROOTS * (clusters * thinning.max(1)).isqrt();
        let wanted =
            if needs_all { clusters } else { usual.max(READ_AHEAD_GROWTH * self.occupied) };
        let (frontier, emptiness) = (self.frontier.clone(), self.emptiness.clone());
        let mut ahead = Self { frontier, occupied: self.occupied, emptiness, ..Self::default() };
        while ahead.occupied < wanted && ahead.frontier.remaining() > 0 {
            let clusters = (wanted - ahead.occupied).max(ahead.frontier.taken() / 4);
            ahead.advance(targets, clusters, scorer)?;
        }
        Ok(())
    }
}
