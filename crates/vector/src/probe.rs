//! Approximate search of the segments: which clusters to visit, and when to stop.
//!
//! Each small segment has a *walk* through its clusters, and all the large segments share one, so
//! that those far from the query cost next to nothing. The nearest clusters of each are visited
//! first, so a row is found by its own vector whatever the other segments hold. Then the search
//! visits *bands* of clusters in whichever walks have the most [risk](super::frontier) for their
//! cost, until the risk that is left is tolerable.
//!
//! Where it stops does not depend on what is in memory, so a cold search goes as far as a warm one.
//! A band whose codes are missing waits for them, and the search then goes on from there.
//! A segment with few matches has them all scored, and a dense filter is evaluated only on the
//! clusters that are visited.

use std::ops::Range;

use freshet_format::{ReadError, Round};

use crate::copies::distinct_rows;
use crate::frontier::Frontier;
use crate::groups::stray_radius;
use crate::scorer::{Scorer, Sparse, Tally};
use crate::shortlist::Entry;
use crate::target::Target;

/// A search of up to this many candidates, in segments of up to this many rows, is exact.
const FEW_CANDIDATES: usize = 1024;
const SMALL_SEGMENT_ROWS: u32 = 4096;
/// Scoring fewer matches than this costs less than choosing among their clusters would.
const MIN_WALKED_MATCHES: usize = 2048;
/// So it does if each cluster has this few, since a visit costs as much as a dozen rows. That stops
/// at so many matches in all, beyond which a walk gains by leaving whole regions alone.
const THIN_MATCHES_PER_CLUSTER: usize = 6;
const MAX_THIN_MATCHES: usize = 8192;
/// A walk's first band has at least this many clusters, and about this many matches.
const MIN_FIRST_CLUSTERS: usize = 16;
const MIN_FIRST_MATCHES: usize = 64;
/// In each large segment, so many of the nearest clusters are added if the query lies in them, and
/// as many as a first band has if it lies among their strays.
const ENCLOSING_CLUSTERS: usize = 4;
const MIN_BAND_CLUSTERS: usize = 4;
/// A band adds between these shares to the clusters visited: more while the risk is far too high.
const MIN_GROWTH: f32 = 0.15;
const MAX_GROWTH: f32 = 1.0;
/// The share for each factor of `e` by which it is too high.
const GROWTH_RATE: f32 = 0.2;
/// Choosing a band costs about as much as scoring this many rows.
const BAND_OVERHEAD_ROWS: f32 = 200.0;
/// A segment gets a band if its risk for its cost is at least this share of the greatest.
const MIN_URGENCY: f32 = 0.3;

/// The tolerable risk for an answer of one row. It grows as the square of an answer's distinct rows.
const SINGLE_ROW_RISK: f32 = 0.01;
/// The most that is tolerable for each distinct row.
const MAX_RISK_PER_ROW: f32 = 0.035;
/// An answer with copies, and with fewer distinct rows than this, tolerates far less.
const VARIED_ROWS: f32 = 6.0;

/// The chances of clusters were fitted to segments of about this many. Real tails are heavier, and
/// the more clusters lie far out in them, the more that adds up to. So the risk of a walk through
/// `n` times as many is multiplied by this power of `n` (journal/large-namespaces.md).
const CALIBRATED_CLUSTERS: f32 = 2000.0;
const CAUTION_EXPONENT: f32 = 0.5;

/// A search that lacks codes from the bucket asks for those of this many times the square root of a
/// segment's clusters, or of this many times the clusters that it has visited. Bytes cost less than
/// a round there. From disk it asks for one band at a time.
const READ_AHEAD_ROOTS: usize = 24;
const READ_AHEAD_GROWTH: usize = 4;

/// An approximate search, which keeps its place while it waits for codes.
#[derive(Default)]
pub struct Probe(Option<Progress>);

struct Progress {
    tally: Tally,
    /// The targets that wait to have all their candidates scored, and the most that each may have.
    sparse: Vec<(u32, usize)>,
    walks: Vec<Walk>,
}

impl Probe {
    /// The rows of `targets` that are likely to be nearest: at least `count`, or all there are.
    ///
    /// Call it again with the same targets after [`ReadError::Missing`]. Only if it lacked
    /// centroids does it start afresh.
    pub fn run<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        count: usize,
    ) -> Result<Vec<Entry>, ReadError> {
        let Some(first) = targets.first() else { return Ok(Vec::new()) };
        let (mut scorer, mut sparse, mut walks);
        if let Some(progress) = self.0.take() {
            (scorer, sparse, walks) =
                (Scorer::new(first, progress.tally), Vec::new(), progress.walks);
            for (number, most) in progress.sparse {
                match scorer.score_if_sparse(&targets[number as usize], most)? {
                    Sparse::Scored => {}
                    Sparse::Deferred => sparse.push((number, most)),
                    // Its filter's blocks have come, and show that it needs a walk after all.
                    Sparse::TooMany => return self.run(targets, count),
                }
            }
            walks.iter_mut().try_for_each(|walk| walk.resume(targets, &mut scorer))?;
        } else {
            (scorer, sparse) =
                (Scorer::new(first, Tally::new(count, deviations(targets))), Vec::new());
            walks = start_walks(targets, &mut scorer, &mut sparse)?;
            walks.iter_mut().try_for_each(|walk| walk.begin(targets, &mut scorer))?;
        }
        search(targets, &mut walks, &mut scorer, count)?;
        if scorer.round.is_complete() {
            return Ok(scorer.tally.shortlist.finish());
        }
        for walk in walks.iter().filter(|walk| walk.is_in_bucket(targets)) {
            let foreseen = walk.clone().read_ahead(targets, &mut scorer);
            scorer.round.attempt(foreseen)?;
        }
        self.0 = Some(Progress { tally: scorer.tally, sparse, walks });
        Err(ReadError::Missing)
    }
}

/// Scores the segments that have fewer candidates than ranking their clusters would be worth, or
/// adds them to `sparse` if they must wait. Gives the walks through the others.
fn start_walks<'a>(
    targets: &'a [Target<'a>],
    scorer: &mut Scorer<'a>,
    sparse: &mut Vec<(u32, usize)>,
) -> Result<Vec<Walk>, ReadError> {
    let is_large = |target: &Target<'_>| target.index.directory.groups.count() > 0;
    let all_matches = estimated_matches(targets);
    let (mut members, mut large) = (Vec::new(), Vec::new());
    for (target, number) in targets.iter().zip(0..) {
        let most = most_scored_outright(target, all_matches);
        match scorer.score_if_sparse(target, most)? {
            Sparse::Scored => {}
            Sparse::Deferred => sparse.push((number, most)),
            Sparse::TooMany if is_large(target) => large.push(number),
            Sparse::TooMany => members.push(vec![number]),
        }
    }
    // The large ones go first: what they find spares the others most of their contenders.
    let members = [large].into_iter().chain(members).filter(|members| !members.is_empty());
    let (mut walks, mut centroids) = (Vec::new(), Round::default());
    for members in members {
        walks.extend(centroids.attempt(Walk::new(targets, &members))?);
    }
    centroids.finish().map(|()| walks)
}

/// How many candidates a segment may have for scoring them all to cost less than a walk.
fn most_scored_outright(target: &Target<'_>, all_matches: usize) -> usize {
    let per_cluster = if all_matches <= MAX_THIN_MATCHES { THIN_MATCHES_PER_CLUSTER } else { 1 };
    MIN_WALKED_MATCHES.max(per_cluster * target.index.directory.clusters() as usize)
}

fn estimated_matches(targets: &[Target<'_>]) -> usize {
    targets.iter().map(|target| target.candidates.estimate() as usize).sum()
}

/// The deviations by which an estimate may exceed the answer's and still be checked. A search of few
/// candidates can afford so many that its answer is exact; less so if each is a block to fetch.
fn deviations(targets: &[Target<'_>]) -> f32 {
    let small = targets.iter().all(|target| target.index.directory.rows() <= SMALL_SEGMENT_ROWS);
    match estimated_matches(targets) {
        ..=FEW_CANDIDATES if small => 6.0,
        ..=256 => 2.4,
        _ => 1.45,
    }
}

/// Visits clusters until the risk is tolerable, or a block is missing.
fn search<'a>(
    targets: &'a [Target<'a>],
    walks: &mut [Walk],
    scorer: &mut Scorer<'a>,
    count: usize,
) -> Result<(), ReadError> {
    while scorer.round.is_complete() && !walks.is_empty() {
        let shortlist = &mut scorer.tally.shortlist;
        let (radius, mut risk) = (shortlist.likely_radius(), 0.0);
        for walk in walks.iter_mut() {
            walk.risk = walk.caution * walk.frontier.risk(targets, radius * radius)?;
            risk += walk.risk;
        }
        let unvisited = if radius.is_finite() { unvisited_share(walks).powi(2) } else { 0.0 };
        // Copies can only lower the tolerance, so they are not looked for until that matters.
        let mut tolerance = unvisited * tolerance_for(count as f32, count);
        if risk <= tolerance {
            tolerance = unvisited * tolerance_for(distinct_rows(&shortlist.answer()), count);
        }
        if risk <= tolerance {
            break;
        }
        let growth = (GROWTH_RATE * (risk / tolerance).ln()).clamp(MIN_GROWTH, MAX_GROWTH);
        let threshold = MIN_URGENCY * walks.iter().map(Walk::urgency).fold(0.0, f32::max);
        for walk in walks.iter_mut().filter(|walk| walk.urgency() >= threshold) {
            let clusters = (growth * walk.frontier.taken() as f32) as usize;
            walk.advance(targets, clusters.max(MIN_BAND_CLUSTERS), scorer)?;
        }
    }
    Ok(())
}

/// How many clusters with a better row a search may expect to leave out, when so many of its
/// answer's `count` rows are [`distinct`](distinct_rows).
///
/// The more there are, the less of the answer one missed cluster can be. If the answer is copies of
/// one passage, to miss a better passage is to get every row wrong.
fn tolerance_for(distinct: f32, count: usize) -> f32 {
    let distinct = distinct.clamp(1.0, count as f32);
    let variety = (distinct / VARIED_ROWS.min(count as f32)).min(1.0);
    distinct * (SINGLE_ROW_RISK * distinct).min(MAX_RISK_PER_ROW) * variety.powi(6)
}

/// The share of the clusters that have not been visited. The tolerance falls with it: a search that
/// has had to go far is one that centroids guide badly, and going on adds less to its cost.
fn unvisited_share(walks: &[Walk]) -> f32 {
    let rows = |clusters: fn(&Frontier) -> usize| -> f32 {
        walks.iter().map(|walk| clusters(&walk.frontier) as f32 * walk.matches_per_cluster).sum()
    };
    let remaining = rows(|frontier| frontier.remaining());
    remaining / (remaining + rows(|frontier| frontier.taken()))
}

/// The search of one small segment's clusters, or of all the large segments'.
#[derive(Clone, Default)]
struct Walk {
    /// Its segments' places among the targets.
    members: Vec<u32>,
    frontier: Frontier,
    /// For each large segment, the frontier's entries for its nearest clusters.
    nearest: Vec<Range<usize>>,
    rows_per_cluster: usize,
    /// An estimate.
    matches_per_cluster: f32,
    /// How many of the clusters visited had a candidate.
    occupied: usize,
    /// How many candidates they had.
    matches: usize,
    /// What the frontier's risk is multiplied by.
    caution: f32,
    /// The product, when it was last worked out.
    risk: f32,
    band: Vec<u32>,
    /// What is left of the bands that wait for blocks.
    deferred: Vec<Vec<u32>>,
}

impl Walk {
    /// A walk through the `members` of `targets`.
    fn new(targets: &[Target<'_>], members: &[u32]) -> Result<Self, ReadError> {
        let (mut walk, mut round) = (Self::default(), Round::default());
        let (mut rows, mut matches) = (0, 0.0);
        for &member in members {
            let target = &targets[member as usize];
            rows += target.index.directory.rows() as usize;
            matches += target.candidates.estimate() as f32;
            if round.is_complete() {
                let nearest = round.attempt(walk.frontier.add(targets, member))?;
                walk.nearest.extend(nearest.filter(|_| target.index.directory.groups.count() > 0));
            } else {
                target.want_centroids();
            }
        }
        round.finish()?;
        let clusters = walk.frontier.remaining();
        Ok(Self {
            members: members.to_vec(),
            caution: (clusters as f32 / CALIBRATED_CLUSTERS).max(1.0).powf(CAUTION_EXPONENT),
            rows_per_cluster: rows / clusters,
            matches_per_cluster: matches / clusters as f32,
            ..walk
        })
    }

    /// Its risk, for each row that its next band is likely to cost.
    fn urgency(&self) -> f32 {
        self.risk / (self.frontier.taken() as f32 * self.matches_per_cluster + BAND_OVERHEAD_ROWS)
    }

    /// Visits its nearest clusters.
    fn begin<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        scorer: &mut Scorer<'a>,
    ) -> Result<(), ReadError> {
        let clusters = (MIN_FIRST_MATCHES as f32 / self.matches_per_cluster) as usize;
        self.advance(targets, clusters.max(MIN_FIRST_CLUSTERS), scorer)?;
        for entries in std::mem::take(&mut self.nearest) {
            let outer_radius = |_, outer| outer;
            self.frontier.take_enclosing(
                entries.clone(),
                outer_radius,
                ENCLOSING_CLUSTERS,
                &mut self.band,
            );
            self.visit_band(targets, scorer)?;
            self.frontier.take_enclosing(entries, stray_radius, MIN_FIRST_CLUSTERS, &mut self.band);
            self.visit_band(targets, scorer)?;
        }
        self.frontier.take_blurred(targets, &mut self.band);
        self.visit_band(targets, scorer)
    }

    /// Visits the bands that were waiting for blocks.
    fn resume<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        scorer: &mut Scorer<'a>,
    ) -> Result<(), ReadError> {
        let counted = (self.occupied, self.matches);
        for band in std::mem::take(&mut self.deferred) {
            self.band = band;
            self.visit_band(targets, scorer)?;
        }
        (self.occupied, self.matches) = counted;
        Ok(())
    }

    fn is_in_bucket(&self, targets: &[Target<'_>]) -> bool {
        self.members.iter().any(|&member| targets[member as usize].has_codes_in_bucket())
    }

    /// Visits its next `clusters`.
    fn advance<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        clusters: usize,
        scorer: &mut Scorer<'a>,
    ) -> Result<(), ReadError> {
        self.frontier.take(targets, clusters, &mut self.band)?;
        self.visit_band(targets, scorer)
    }

    fn visit_band<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        scorer: &mut Scorer<'a>,
    ) -> Result<(), ReadError> {
        let (before, mut rest, mut deferred) = (scorer.listed, &self.band[..], Vec::new());
        while let Some(&first) = rest.first() {
            let target = self.frontier.place(first).target;
            let length = rest.partition_point(|&entry| self.frontier.place(entry).target == target);
            let entries = rest.split_off(..length).expect("it is within the band");
            self.occupied += scorer.visit(
                &targets[target as usize],
                &mut self.frontier,
                entries,
                &mut deferred,
            )?;
        }
        self.matches += scorer.listed - before;
        self.deferred.extend(Some(deferred).filter(|band| !band.is_empty()));
        Ok(())
    }

    /// Notes the missing codes of as many clusters as a search is at all likely to visit.
    fn read_ahead<'a>(
        &mut self,
        targets: &'a [Target<'a>],
        scorer: &mut Scorer<'a>,
    ) -> Result<(), ReadError> {
        let clusters = self.frontier.taken() + self.frontier.remaining();
        // The fewer of a cluster's rows match, the more clusters a search visits.
        let thinning = (self.occupied * self.rows_per_cluster / self.matches.max(1)).max(1);
        let usual = READ_AHEAD_ROOTS * (clusters * thinning).isqrt();
        let wanted = usual.max(READ_AHEAD_GROWTH * self.occupied);
        while self.occupied < wanted && self.frontier.remaining() > 0 {
            let clusters = (wanted - self.occupied).max(self.frontier.taken() / 4);
            self.advance(targets, clusters, scorer)?;
        }
        Ok(())
    }
}
