//! Ranking by distance: hands every part's live, matching rows to the vector search.
//!
//! A cold query would spend one round on its filter, and only then learn which compressed vectors it
//! needs. To save that round, it also runs a trial search over guessed matches while it waits. The
//! guess decides only what is fetched early, never the answer.

use std::time::Duration;

use freshet_format::{Damaged, ReadError, Reader, Tier};
use freshet_model::{Effort, Measure, Projection, Schema, Vector, VectorId};
use smallvec::SmallVec;

use super::forks::Forks;
use super::parallel;
use super::rows::{Place, Ranked, rank};
use super::scope::Scope;
use crate::filter::{Matches, SegmentFilter};
use crate::predicate::Prepared;
use crate::segment::LiveSegment;
use crate::tail::TailMatches;
use crate::{Chunk, Round, Snapshot, bitmap};
use freshet_vector::{Bound, Candidates, Index, Nearest, Part, Parts, TailVectors};

/// For this many matches, fetching each one's full vector costs less than fetching codes would.
const FEW_ROWS: u64 = 64;

/// Roughly what an approximate search takes for each row of a large segment, or for each match if those are few.
const SIFTED_ROW_NANOS: u64 = 2;
const LISTED_ROW_NANOS: u64 = 20;

/// Something for each segment. Few namespaces have more than this many.
type BySegment<T> = SmallVec<[T; 8]>;

pub(super) struct ByDistance {
    nearest: Nearest,
    attribute: VectorId,
    exact: bool,
    waited_for_filter: bool,
    has_counted_matches: bool,
    tail: Option<TailMatches>,
    /// Set while the search is divided.
    forks: Option<Box<Forks>>,
}

impl ByDistance {
    /// `None` if the namespace has no such vector. For `start`, see [`Nearest::starting_at`].
    pub fn new(
        schema: &Schema,
        attribute: VectorId,
        query: Vector,
        count: usize,
        effort: Effort,
        start: Option<f64>,
    ) -> Option<Self> {
        let nearest = Nearest::new(schema.vector(attribute)?, query, count, effort);
        Some(Self {
            nearest: nearest.starting_at(start),
            attribute,
            exact: effort == Effort::Exact,
            waited_for_filter: false,
            has_counted_matches: false,
            tail: None,
            forks: None,
        })
    }

    /// As [`Nearest::bound`].
    pub fn bound(&self) -> Bound {
        self.nearest.bound()
    }

    /// As [`Nearest::keep_within`].
    pub fn keep_within(&mut self, bound: Bound) {
        self.nearest.keep_within(bound);
    }

    pub fn is_approximate(&self) -> bool {
        self.nearest.is_approximate()
    }

    pub fn cost(&self, segment_rows: u64, tail_rows: u64) -> Duration {
        self.nearest.cost(segment_rows, tail_rows)
    }

    /// The segments' rows for [`Self::cost`]. Those that pass through a sieve count for less.
    pub fn equivalent_rows(&self, snapshot: &Snapshot) -> u64 {
        let segments = snapshot.live_segments().iter();
        let indexes = segments.flat_map(|live| live.segment.indexes().vectors.get(self.attribute));
        indexes.map(|index| self.nearest.equivalent_rows(index)).sum()
    }

    /// The rows in order of distance.
    pub fn run(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Vec<Ranked>, ReadError> {
        let rows = self.with_parts(scope, reader, Nearest::run)?.into_iter().map(|it| {
            let part = place_among_all(it.part, self.attribute, &scope.snapshot);
            (it.distance, Place { part, row: it.row }, Some(Measure::of_distance(it.distance)))
        });
        Ok(rank(rows).collect())
    }

    /// The part of [`Self::run`] that comes before the tail.
    pub fn search_segments(&mut self, scope: &mut Scope, reader: &Reader) -> Result<(), ReadError> {
        self.with_parts(scope, reader, Nearest::search_segments)
    }

    /// The dimensions of all the tail's rows that it must test.
    pub fn tail_numbers(&mut self, scope: &Scope) -> Result<u64, Damaged> {
        let Scope { snapshot, filter, .. } = scope;
        let rows = selected(&mut self.tail, snapshot, filter.as_ref())?.count();
        let dimensions = snapshot.schema().vector(self.attribute).map_or(0, |it| it.dimensions);
        Ok(u64::from(rows) * u64::from(dimensions))
    }

    /// Scans the tails of searches that are through their segments, in one pass.
    pub fn share_tails(searches: Vec<(&mut Self, &Snapshot)>) {
        let ready =
            searches.into_iter().filter_map(|(Self { nearest, attribute, tail, .. }, snapshot)| {
                Some((nearest, masks(tail.as_ref()?, *attribute, snapshot)))
            });
        let (searches, masks): (Vec<_>, Vec<_>) = ready.unzip();
        let tails: Vec<_> = masks.iter().map(|masks| as_candidates(masks)).collect();
        Nearest::share_tails(&mut Vec::from_iter(
            searches.into_iter().zip(tails.iter().map(Vec::as_slice)),
        ));
    }

    /// Selects every part's candidates, and takes a `step` of the vector search over them.
    fn with_parts<T>(
        &mut self,
        scope: &mut Scope,
        reader: &Reader,
        step: impl FnOnce(&mut Nearest, &Parts<'_>, &Reader) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        if let Some(filter) = scope.filter.as_ref().filter(|_| !self.has_counted_matches) {
            SegmentFilter::prefetch(filter, scope.snapshot.live_segments(), reader);
        }
        let mut round = Round::default();
        for index in 0..scope.selections.len() {
            round.attempt(scope.segment(index, reader).matches().map(drop))?;
        }
        round.finish().inspect_err(|_| {
            // From disk a round costs less than the reads that it would take to spare one.
            if has_codes_in_bucket(&scope.snapshot, self.attribute, reader) {
                self.waited_for_filter = true;
                self.read_ahead(scope, reader);
            }
        })?;

        let Scope { snapshot, filter, selections, .. } = scope;
        let live = snapshot.live_segments();
        let matches = selections.iter().zip(live).map(|(selection, live)| selection.matches(live));
        let matches: BySegment<Matches<'_>> = matches.collect::<Result<_, _>>()?;
        if !std::mem::replace(&mut self.has_counted_matches, true) {
            self.skip_codes(snapshot, &matches, reader);
            if let Some(helpers) =
                parallel::helpers(snapshot, reader, || self.nanos(live, &matches))
            {
                let segments = with_indexes(snapshot, self.attribute, &matches)?;
                self.forks =
                    Forks::start(helpers, &mut self.nearest, &segments, reader)?.map(Box::new);
            }
        }
        if let Some(forks) = &mut self.forks {
            forks.finish(
                &mut self.nearest,
                &with_indexes(snapshot, self.attribute, &matches)?,
                reader,
            )?;
            self.forks = None;
        }
        let segments = with_indexes(snapshot, self.attribute, of_any_kind(&matches))?;
        let tail = selected(&mut self.tail, snapshot, filter.as_ref())?;
        let masks = masks(tail, self.attribute, snapshot);
        let parts = Parts { segments: &segments, tail: &as_candidates(&masks) };
        step(&mut self.nearest, &parts, reader)
    }

    /// A closer forecast than [`Self::cost`], for the segments, once their `matches` are known.
    fn nanos(&self, live: &[LiveSegment], matches: &[Matches<'_>]) -> u64 {
        let nanos = |(live, matches): (&LiveSegment, &Matches<'_>)| {
            let (rows, matches) = (u64::from(live.segment.rows()), u64::from(matches.estimate()));
            if self.exact {
                return self.cost(matches, 0).as_nanos() as u64;
            }
            (rows * SIFTED_ROW_NANOS).min(matches * LISTED_ROW_NANOS)
        };
        live.iter().zip(matches).map(nanos).sum()
    }

    /// While filter data is missing, lets a throwaway search over made-up candidates note the
    /// codes that the real one is likely to read, so that they come in the same round.
    fn read_ahead(&mut self, scope: &Scope, reader: &Reader) -> Option<()> {
        let live = scope.snapshot.live_segments();
        let estimates = scope.selections.iter().zip(live).map(|(it, live)| it.estimate(live));
        let estimates: Vec<u32> = estimates.collect::<Option<_>>()?;
        if self.exact || estimates.iter().copied().map(u64::from).sum::<u64>() <= FEW_ROWS {
            return None;
        }
        let guess =
            |(live, estimate): (&LiveSegment, u32)| Guess::new(live.segment.rows(), estimate);
        let guesses: Vec<_> = live.iter().zip(estimates).map(guess).collect();
        let segments = with_indexes(&scope.snapshot, self.attribute, of_any_kind(&guesses)).ok()?;
        self.nearest.want_codes(&Parts { segments: &segments, tail: &[] }, reader);
        Some(())
    }

    /// Makes the search exact if so few rows match that all their full vectors can be fetched, which
    /// spares a cold one the round of codes.
    fn skip_codes(&mut self, snapshot: &Snapshot, matches: &[Matches<'_>], reader: &Reader) {
        let total = |count: fn(&Matches<'_>) -> u32| {
            matches.iter().map(|matches| u64::from(count(matches))).sum::<u64>()
        };
        if total(|it| it.estimate()) > 4 * FEW_ROWS {
            return;
        }
        let (count, attribute) = (total(|it| it.count()), self.attribute);
        let with_matches = snapshot.live_segments().iter().zip(matches);
        let indexes = with_matches
            .filter(|(_, matches)| matches.estimate() > 0)
            .flat_map(|(live, _)| live.segment.indexes().vectors.get(attribute));
        if count <= FEW_ROWS
            && self.nearest.make_exact(count, indexes, reader)
            && self.waited_for_filter
        {
            let vector = Projection { vectors: vec![self.attribute], ..Projection::default() };
            for (matches, segment) in matches.iter().zip(0..) {
                for row in matches.to_list() {
                    // Only for the note of what is missing; damage shows again when it is read.
                    let _ = Place::in_segment(segment, row).document(snapshot, &vector, reader);
                }
            }
        }
    }
}

/// The tail's rows that pass `filter`, which are `kept` from the first call on.
fn selected<'a>(
    kept: &'a mut Option<TailMatches>,
    snapshot: &Snapshot,
    filter: Option<&Prepared>,
) -> Result<&'a TailMatches, Damaged> {
    Ok(match kept {
        Some(tail) => tail,
        unset => unset.insert(snapshot.select_in_tail(filter)?),
    })
}

fn has_codes_in_bucket(snapshot: &Snapshot, attribute: VectorId, reader: &Reader) -> bool {
    let segments = snapshot.live_segments().iter();
    let mut indexes = segments.flat_map(|live| live.segment.indexes().vectors.get(attribute));
    indexes.any(|index| index.code_tier(reader) == Tier::Bucket)
}

/// The segments that have the vector. All do, unless it is nullable.
fn with_indexes<C>(
    snapshot: &Snapshot,
    attribute: VectorId,
    candidates: impl IntoIterator<Item = C>,
) -> Result<Vec<(&Index, C)>, Damaged> {
    let mut indexed = Vec::new();
    for (live, rows) in snapshot.live_segments().iter().zip(candidates) {
        let index = live.segment.vector_index(snapshot.schema(), attribute)?;
        indexed.extend(index.map(|index| (index, rows)));
    }
    Ok(indexed)
}

fn of_any_kind(candidates: &[impl Candidates]) -> impl Iterator<Item = &dyn Candidates> {
    candidates.iter().map(|rows| rows as &dyn Candidates)
}

/// How many chunks come before the first that has a row. A search skips them, since those from before
/// the namespace's first upsert may have been made for other vectors than it has now.
fn leading_empty_chunks(snapshot: &Snapshot) -> usize {
    snapshot.searched_chunks().take_while(|chunk| chunk.documents().is_empty()).count()
}

/// The chunks that have the vector, after the leading empty ones.
fn masks<'a>(
    matches: &'a TailMatches,
    attribute: VectorId,
    snapshot: &'a Snapshot,
) -> Vec<(&'a TailVectors, Mask<'a>)> {
    let mask =
        |(chunk, mask): (&'a Chunk, _)| Some((chunk.indexes().vectors.get(attribute)?, Mask(mask)));
    matches
        .by_chunk(snapshot.tail())
        .skip(leading_empty_chunks(snapshot))
        .filter_map(mask)
        .collect()
}

/// The search numbers only the parts that have the vector. This gives a `part`'s number among all.
fn place_among_all(part: Part, attribute: VectorId, snapshot: &Snapshot) -> Part {
    fn nth(have_it: impl Iterator<Item = bool>, index: u32) -> u32 {
        let mut places = have_it.zip(0..).filter_map(|(has_it, place)| has_it.then_some(place));
        places.nth(index as usize).expect("the search was given that part")
    }
    let presence = snapshot.schema().vector(attribute).and_then(|it| it.presence);
    match (part, presence) {
        (Part::Segment(_), None) => part,
        (Part::Segment(index), Some(presence)) => {
            Part::Segment(nth(snapshot.segments().map(|(it, _)| it.holds(presence)), index))
        }
        (Part::Chunk(index), _) => {
            let skipped = leading_empty_chunks(snapshot);
            let has_it = |chunk: &Chunk| chunk.indexes().vectors.get(attribute).is_some();
            let among_rest = presence.map_or(index, |_| {
                nth(snapshot.searched_chunks().skip(skipped).map(has_it), index)
            });
            Part::Chunk(skipped as u32 + among_rest)
        }
    }
}

fn as_candidates<'a>(
    masks: &'a [(&'a TailVectors, Mask<'a>)],
) -> Vec<(&'a TailVectors, &'a dyn Candidates)> {
    masks.iter().map(|(vectors, mask)| (*vectors, mask as &dyn Candidates)).collect()
}

/// A chunk's candidates.
struct Mask<'a>(&'a [u64]);

impl Candidates for Mask<'_> {
    fn estimate(&self) -> u32 {
        bitmap::count(self.0)
    }

    fn fill(&self, first_word: usize, words: &mut [u64]) -> Result<(), ReadError> {
        words.copy_from_slice(&self.0[first_word..][..words.len()]);
        Ok(())
    }
}

/// Every row, of a segment whose matches are thought to be so many that most blocks of codes have one.
struct Guess {
    estimate: u32,
}

impl Guess {
    /// A block of codes has a few thousand rows.
    const MAX_ROWS_PER_MATCH: u32 = 2048;

    fn new(rows: u32, estimate: u32) -> Self {
        let needs_most_codes = estimate > 0 && estimate >= rows / Self::MAX_ROWS_PER_MATCH;
        Self { estimate: if needs_most_codes { rows } else { 0 } }
    }
}

impl Candidates for Guess {
    fn estimate(&self) -> u32 {
        self.estimate
    }

    fn fill(&self, _first_word: usize, words: &mut [u64]) -> Result<(), ReadError> {
        words.fill(u64::MAX);
        Ok(())
    }
}
