//! Ranking by distance: hands every part's live, matching rows to the vector search.

use std::time::Duration;

use freshet_format::{Damaged, ReadError, Reader};
use freshet_model::{Vector, VectorAttribute};

use super::Scope;
use super::rows::{Place, Ranked};
use crate::filter::Matches;
use crate::tail::TailMatches;
use crate::vector::{Candidates, Nearest, Neighbor, Parts};
use crate::{Round, bitmap};

pub(super) struct ByDistance {
    nearest: Nearest,
    query: Vector,
    count: usize,
    exact: bool,
    tail: Option<TailMatches>,
}

impl ByDistance {
    pub fn new(attribute: &VectorAttribute, query: Vector, count: usize, exact: bool) -> Self {
        let nearest = Nearest::new(attribute, query.clone(), count, exact);
        Self { nearest, query, count, exact, tail: None }
    }

    pub fn cost(&self, segment_rows: u64, tail_rows: u64) -> Duration {
        self.nearest.cost(segment_rows, tail_rows)
    }

    pub fn run(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Vec<Ranked>, ReadError> {
        let mut round = Round::default();
        for index in 0..scope.selections.len() {
            round.attempt(scope.segment(index, reader).matches().map(drop))?;
        }
        round.finish().inspect_err(|_| self.foresee(scope, reader))?;

        let Scope { snapshot, filter, selections, .. } = scope;
        let tail = match &mut self.tail {
            Some(tail) => tail,
            unset => unset.insert(snapshot.tail().select(filter.as_ref())?),
        };
        let live = snapshot.live_segments();
        let matches = selections.iter().zip(live).map(|(selection, live)| selection.matches(live));
        let matches: Vec<Matches<'_>> = matches.collect::<Result<_, _>>()?;
        let mut segments = Vec::with_capacity(live.len());
        for (live, matches) in live.iter().zip(&matches) {
            segments.push((live.segment.vectors()?, matches as &dyn Candidates));
        }
        let masks: Vec<_> =
            tail.by_chunk(snapshot.tail()).map(|(it, mask)| (it, Mask(mask))).collect();
        let mut chunks = Vec::with_capacity(masks.len());
        for (chunk, mask) in &masks {
            chunks.push((chunk.vectors()?, mask as &dyn Candidates));
        }

        let found = self.nearest.run(&Parts { segments: &segments, tail: &chunks }, reader);
        if found == Err(ReadError::Missing) {
            // The documents come in the same round as the full vectors.
            for (index, row) in self.nearest.shortlist() {
                let segment = &live[index as usize].segment;
                let store = segment.store();
                segment.through(reader).want([store.blocks[store.block_of(row)]]);
            }
        }
        Ok(rank(&found?))
    }

    /// While filter data is missing, lets a throwaway search note the codes that it would read,
    /// so that they come in the same round.
    fn foresee(&self, scope: &Scope, reader: &Reader) {
        let live = scope.snapshot.live_segments();
        let estimates = scope.selections.iter().zip(live).map(|(it, live)| it.estimate(live));
        let Some(pending) = estimates.map(|it| it.map(Pending)).collect::<Option<Vec<_>>>() else {
            return;
        };
        let segments: Result<Vec<_>, Damaged> = live
            .iter()
            .zip(&pending)
            .map(|(live, pending)| Ok((live.segment.vectors()?, pending as &dyn Candidates)))
            .collect();
        // An exact search lets go of pinned blocks, which only the real one may do.
        if let (Ok(segments), Some(attribute), false) =
            (segments, &scope.snapshot.schema().vector, self.exact)
        {
            let mut trial = Nearest::new(attribute, self.query.clone(), self.count, false);
            let _ = trial.run(&Parts { segments: &segments, tail: &[] }, reader);
        }
    }
}

fn rank(neighbors: &[Neighbor]) -> Vec<Ranked> {
    let shown = |neighbor: &Neighbor| (neighbor.distance as f32).min(f32::MAX);
    let mut previous = None;
    let ranked = neighbors.iter().map(|neighbor| Ranked {
        place: Place { part: neighbor.part, row: neighbor.row },
        distance: Some(shown(neighbor)),
        tied: previous.replace(neighbor.distance) == Some(neighbor.distance),
    });
    ranked.collect()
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

/// Candidates of which only the rough number is known yet.
struct Pending(u32);

impl Candidates for Pending {
    fn estimate(&self) -> u32 {
        self.0
    }

    fn fill(&self, _first_word: usize, _words: &mut [u64]) -> Result<(), ReadError> {
        Err(ReadError::Missing)
    }
}
