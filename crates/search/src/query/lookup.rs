//! The reads that a write makes before it is logged: for conditions, patches and filters.

use std::sync::Arc;

use freshet_format::{ReadError, Reader, Round};
use freshet_model::{Aggregate, Document, Field, Filter, Id, Projection, Scalar};

use super::aggregate::Aggregates;
use super::ordered::ByField;
use super::rows::{Place, count_kept};
use super::scope::Scope;
use crate::Snapshot;
use crate::filter::SegmentFilter;
use crate::key::Key;
use crate::predicate::Prepared;
use crate::scan::Window;
use crate::segment::{LiveSegment, Segment};

/// How far one filter has got in the segments whose rows it has to test, as a pattern does.
///
/// A write is resolved afresh in every round, and again on a later snapshot. With this it tests each
/// row once, a window at a time. Segments never change and their hidden rows only grow, so what it
/// knows of one holds for every later snapshot.
#[derive(Default)]
pub struct TestedRows {
    filter: Option<Filter>,
    segments: Vec<(Arc<Segment>, SegmentFilter)>,
}

impl TestedRows {
    fn place_of(&self, live: &LiveSegment) -> Option<usize> {
        self.segments.iter().position(|(segment, _)| Arc::ptr_eq(segment, &live.segment))
    }
}

impl Snapshot {
    /// The whole live document of each id.
    pub fn documents(
        &self,
        ids: &[Id],
        reader: &Reader,
    ) -> Result<Vec<Option<Document>>, ReadError> {
        let mut documents = vec![None; ids.len()];
        let (mut sought, lacking) = (Vec::new(), self.tail().lacking(self.schema()));
        let copy = |logged: &Document| {
            count_kept(logged);
            let mut document = logged.clone();
            lacking.complete(&mut document);
            document
        };
        for (index, id) in ids.iter().enumerate() {
            match self.tail().get(id) {
                Some(document) => documents[index] = document.map(copy),
                None => sought.push((Key::of(&id.0), index)),
            }
        }
        freshet_governor::sort(&mut sought);
        let keys: Vec<_> = sought.iter().map(|(key, _)| *key).collect();
        let mut round = Round::default();
        let mut found = Vec::new();
        for (live, segment) in self.live_segments().iter().zip(0..) {
            let blocks = live.segment.through(reader);
            round.attempt(live.segment.ids().find_ids(&keys, blocks, |index, row| {
                if !live.hidden.contains(row) {
                    found.push((sought[index].1, Place::in_segment(segment, row)));
                }
            }))?;
        }
        let whole = Projection {
            vectors: self.schema().vector_ids().collect(),
            attributes: self.schema().stored_attributes().collect(),
            computed: Vec::new(),
        };
        for (index, place) in found {
            documents[index] = round.attempt(place.document(self, &whole, reader))?;
        }
        round.finish().map(|()| documents)
    }

    /// Tests the rows that no index can judge, and notes the results in `tested`. It lets go of what
    /// `reader` has pinned, but only after progress that is kept, so the caller's work still ends.
    fn test_rows(
        &self,
        prepared: &Prepared,
        filter: &Filter,
        tested: &mut TestedRows,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        // A change of schema can bind the same request to another filter.
        if tested.filter.as_ref() != Some(filter) {
            *tested = TestedRows { filter: Some(filter.clone()), segments: Vec::new() };
        }
        let (mut round, mut window) =
            (Round::default(), Window::shared_by(self.live_segments().len()));
        for live in self.live_segments() {
            if SegmentFilter::tests_rows(prepared, self.schema(), &live.segment) {
                let place = tested.place_of(live).unwrap_or_else(|| {
                    tested.segments.push((live.segment.clone(), SegmentFilter::NEW));
                    tested.segments.len() - 1
                });
                let selection = &mut tested.segments[place].1;
                round.attempt(selection.prepare(
                    Some(prepared),
                    self.schema(),
                    live,
                    reader,
                    &mut window,
                ))?;
            }
        }
        let ended = round.finish();
        // Also at the end, or the last window of one filter would stay beside the first of the next.
        window.slide(reader);
        ended
    }

    /// The ids of up to `limit` live documents that match: the lowest, in ascending order. The caller
    /// keeps `tested` from one round to the next.
    pub fn matching_ids(
        &self,
        filter: &Filter,
        limit: usize,
        tested: &mut TestedRows,
        reader: &Reader,
    ) -> Result<Vec<Id>, ReadError> {
        let mut scope = self.tested_scope(filter, tested, reader)?;
        let mut ids = ByField::lowest_ids(limit.max(1), &mut scope, reader)?;
        ids.truncate(limit);
        Ok(ids)
    }

    /// The different values or elements that the matching documents have for `field`, in ascending order.
    pub fn matching_values(
        &self,
        field: Field,
        filter: &Filter,
        tested: &mut TestedRows,
        reader: &Reader,
    ) -> Result<Vec<Scalar>, ReadError> {
        let mut scope = self.tested_scope(filter, tested, reader)?;
        let distinct = vec![(String::new(), Aggregate::Distinct(field.into()))];
        Ok(Aggregates::new(distinct, self).run(&mut scope, reader)?.into_values())
    }

    fn tested_scope(
        &self,
        filter: &Filter,
        tested: &mut TestedRows,
        reader: &Reader,
    ) -> Result<Scope, ReadError> {
        let mut scope = Scope::new(self.clone(), Some(filter.clone()));
        if let Some(prepared) = &scope.filter {
            self.test_rows(prepared, filter, tested, reader)?;
        }
        for (selection, live) in scope.selections.iter_mut().zip(self.live_segments()) {
            if let Some(place) = tested.place_of(live) {
                *selection = tested.segments[place].1.copy(live)?;
            }
        }
        // From here on it keeps no place between rounds, so no block may be let go of.
        scope.window = Window::UNBOUNDED;
        Ok(scope)
    }
}
