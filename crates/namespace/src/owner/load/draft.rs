//! What a load has been sent: its schema, and its parts in their order. It does no I/O.
//!
//! Parts arrive in any order, and perhaps twice. Only those that adjoin from the start are cut into *runs*, each of
//! which becomes one segment. So segments are in the order of the parts, and the last row with an id wins.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use freshet_format::ObjectId;
use freshet_model::request::LoadRefusal;
use freshet_model::{
    AttributeId, Batch, Document, Error, Id, Scalar, Schema, Value, Vectors, refuse,
};
use freshet_storage::indexer::job::Work;

use crate::state::backlog_bytes;

/// So many parts may wait for an earlier one.
const MAX_WAITING_PARTS: usize = 1024;
/// Bounds the size of a job's message, and its number of reads.
const MAX_RUN_PARTS: usize = 1024;
/// A run is this share of the load so far. So a small load has many indexers at work and a short wait for its last
/// segment, while a large one needs few merges afterwards.
const RUN_DIVISOR: u64 = 16;

/// The size of some rows.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Measure {
    pub rows: u64,
    pub logical_bytes: u64,
    /// As a backlog would count them.
    pub bytes: u64,
    pub text_bytes: u64,
    /// How many vectors their schema had. They were not counted for later ones.
    pub vectors: usize,
}

impl Measure {
    fn add(&mut self, other: Self) {
        self.rows += other.rows;
        self.logical_bytes += other.logical_bytes;
        self.bytes += other.bytes;
        self.text_bytes += other.text_bytes;
        self.vectors = self.vectors.max(other.vectors);
    }

    /// The job that builds them from `parts`.
    pub fn work(&self, schema: &Arc<Schema>, parts: Vec<ObjectId>) -> Work {
        Work::load(schema.clone(), parts, self.bytes, self.text_bytes)
    }
}

/// For each attribute of integers, the value that has the one furthest from zero.
pub(super) type Extremes = BTreeMap<AttributeId, (u64, Value)>;

/// Goes through the rows of a part.
pub(super) fn survey(batch: &Batch) -> (Measure, Extremes) {
    let text_bytes = freshet_search::text_bytes(&batch.upserts, |_| true);
    let vectors = batch.schema.vectors.len();
    let (mut measure, mut extremes) =
        (Measure { text_bytes, vectors, ..Measure::default() }, Extremes::new());
    let magnitude = |scalar: &Scalar| match *scalar {
        Scalar::Int(number) => number.unsigned_abs(),
        Scalar::Uint(number) => number,
        _ => 0,
    };
    for row in &batch.upserts {
        let bytes = backlog_bytes(&row.id, Some(row)) + batch.schema.null_bytes(row);
        let logical_bytes = row.logical_bytes();
        measure.add(Measure { rows: 1, logical_bytes, bytes, ..Measure::default() });
        for (id, value) in &row.attributes {
            let most = value.elements().iter().map(magnitude).max().unwrap_or(0);
            if most > extremes.get(id).map_or(0, |(so_far, _)| *so_far) {
                extremes.insert(*id, (most, value.clone()));
            }
        }
    }
    (measure, extremes)
}

/// A part that is in the bucket.
pub(super) struct Staged<O> {
    pub object: O,
    pub measure: Measure,
}

/// Adjoining parts, for one segment.
pub(super) struct Run<O> {
    pub parts: Vec<O>,
    /// One for each of those.
    measures: Vec<Measure>,
    /// Describes them all, since a schema only grows.
    pub schema: Arc<Schema>,
}

impl<O> Run<O> {
    /// As many of its parts from `start` on as one job can build within `most_memory_bytes`, but at least one.
    /// That is all of them, unless the indexers that it was cut for have gone.
    pub fn piece(&self, start: usize, most_memory_bytes: u64) -> (&[O], Measure) {
        let (mut end, mut measure) = (start + 1, self.measures[start]);
        for next in &self.measures[end..] {
            let mut with_next = measure;
            with_next.add(*next);
            if with_next.work(&self.schema, Vec::new()).memory_bytes > most_memory_bytes {
                break;
            }
            (end, measure) = (end + 1, with_next);
        }
        (&self.parts[start..end], measure)
    }
}

/// The bounds on a run, which one part may pass by itself.
#[derive(Clone, Copy)]
pub(super) struct RunLimits {
    pub least_bytes: u64,
    pub most_memory_bytes: u64,
}

struct Waiting<O> {
    end: u64,
    digest: Option<String>,
    staged: Staged<O>,
}

pub(super) struct Draft<O> {
    schema: Option<Arc<Schema>>,
    /// The furthest end of a part that has changed the schema.
    schema_set_before: u64,
    /// They stand for all its rows when a change of schema has to be tested against those.
    extremes: Extremes,
    /// Every part before this is here.
    end: u64,
    digest: Option<String>,
    /// Of those parts.
    total: Measure,
    /// Those of them that are in no run yet.
    loose: VecDeque<Staged<O>>,
    /// The parts beyond a gap, by their start.
    waiting: BTreeMap<u64, Waiting<O>>,
    is_closed: bool,
}

impl<O> Draft<O> {
    pub fn new(schema: Option<Arc<Schema>>) -> Self {
        Self {
            schema,
            schema_set_before: 0,
            extremes: Extremes::new(),
            end: 0,
            digest: None,
            total: Measure::default(),
            loose: VecDeque::new(),
            waiting: BTreeMap::new(),
            is_closed: false,
        }
    }

    pub fn schema(&self) -> &Option<Arc<Schema>> {
        &self.schema
    }

    pub fn total(&self) -> Measure {
        self.total
    }

    /// Of all its parts, even those that wait for an earlier one.
    pub fn logical_bytes(&self) -> u64 {
        let waiting = self.waiting.values().map(|it| it.staged.measure.logical_bytes);
        self.total.logical_bytes + waiting.sum::<u64>()
    }

    /// Where its adjoining parts end, and the last one's digest.
    pub fn frontier(&self) -> (u64, Option<String>) {
        (self.end, self.digest.clone())
    }

    /// Whether the part at `span` has yet to be stored.
    pub fn lacks(&self, span: &Range<u64>) -> Result<bool, Error> {
        if span.end <= self.end
            || self.waiting.get(&span.start).is_some_and(|it| it.end == span.end)
        {
            return Ok(false);
        }
        let before = self.waiting.range(..span.end).next_back();
        if span.start < before.map_or(self.end, |(_, it)| it.end) {
            refuse!("the part from {} to {} overlaps another", span.start, span.end);
        }
        if self.is_closed {
            // The input has grown since a run that had finished.
            return Err(LoadRefusal::Unknown.into());
        }
        if span.start > self.end && self.waiting.len() >= MAX_WAITING_PARTS {
            let reason = format!("too many parts are waiting for the one from {}", self.end);
            return Err(Error::Overloaded { reason, retry_after: Duration::from_secs(1) });
        }
        Ok(true)
    }

    /// Takes on the schema of `batch`, whose part has this `end`. False if it was bound to one, `before`, that is no
    /// longer the load's.
    pub fn adopt(
        &mut self,
        before: &Option<Arc<Schema>>,
        batch: &Batch,
        extremes: Extremes,
        end: u64,
    ) -> Result<bool, Error> {
        let present = self.schema.as_ref().map(Arc::as_ptr);
        if present != before.as_ref().map(Arc::as_ptr) {
            return Ok(false);
        }
        if present != Some(Arc::as_ptr(&batch.schema)) {
            self.check_guards(batch)?;
            self.schema = Some(batch.schema.clone());
            self.schema_set_before = self.schema_set_before.max(end);
        }
        for (id, extreme) in extremes {
            if self.extremes.get(&id).is_none_or(|(most, _)| *most < extreme.0) {
                self.extremes.insert(id, extreme);
            }
        }
        Ok(true)
    }

    /// A part has no condition, so its only guards are those of widening an integer, which ask about the largest.
    fn check_guards(&self, batch: &Batch) -> Result<(), Error> {
        let attributes =
            self.extremes.iter().map(|(id, (_, value))| (*id, value.clone())).collect();
        let mut row = Document { id: Id(Scalar::Uint(0)), vectors: Vectors::NONE, attributes };
        batch.schema.derivations(0).complete(&mut row);
        let broken = batch.guards.iter().find(|guard| guard.filter.matches(&row));
        broken.map_or(Ok(()), |guard| Err(guard.refusal.clone()))
    }

    /// Takes in a part, unless a duplicate has come first.
    pub fn add(
        &mut self,
        span: Range<u64>,
        digest: Option<String>,
        staged: Staged<O>,
    ) -> Result<(), Error> {
        if self.lacks(&span)? {
            self.waiting.insert(span.start, Waiting { end: span.end, digest, staged });
        }
        while let Some(Waiting { end, digest, staged }) = self.waiting.remove(&self.end) {
            (self.end, self.digest) = (end, digest);
            self.total.add(staged.measure);
            self.loose.push_back(staged);
        }
        Ok(())
    }

    /// The next run, once enough has come for it.
    pub fn take_run(&mut self, limits: RunLimits) -> Option<Run<O>> {
        let schema = self.schema.clone()?;
        let wanted_bytes = limits.least_bytes.max(self.total.bytes / RUN_DIVISOR);
        let mut measure = Measure::default();
        for (count, part) in self.loose.iter().enumerate() {
            // In one segment, the rows from before a vector would each get a stand-in for it.
            let differs = part.measure.vectors != measure.vectors;
            measure.add(part.measure);
            let memory_bytes = measure.work(&schema, Vec::new()).memory_bytes;
            if count > 0 && (differs || memory_bytes > limits.most_memory_bytes) {
                return self.cut(count);
            }
            if measure.bytes >= wanted_bytes || count + 1 == MAX_RUN_PARTS {
                return self.cut(count + 1);
            }
        }
        None
    }

    fn cut(&mut self, count: usize) -> Option<Run<O>> {
        let (parts, measures) = self.loose.drain(..count).map(|it| (it.object, it.measure)).unzip();
        Some(Run { parts, measures, schema: self.schema.clone()? }).filter(|_| count > 0)
    }

    /// The parts that are too few for a full run.
    pub fn take_last_run(&mut self) -> Option<Run<O>> {
        self.cut(self.loose.len())
    }

    /// Allows no parts beyond `end`. The first time, it gives the final schema.
    pub fn close(&mut self, end: u64) -> Result<Option<Arc<Schema>>, Error> {
        if end != self.end || !self.waiting.is_empty() {
            refuse!("the load's parts adjoin up to {}, and do not end at {end}", self.end);
        }
        let Some(schema) = self.schema.clone().filter(|_| end > 0) else {
            refuse!("a load needs at least one part");
        };
        Ok((!std::mem::replace(&mut self.is_closed, true)).then_some(schema))
    }

    /// Forgets all beyond the adjoining parts. False if another client cannot go on from there, since it could not tell
    /// what they hold, or the schema has been changed by what is forgotten.
    pub fn rewind(&mut self) -> bool {
        self.waiting.clear();
        self.digest.is_some() && self.schema_set_before <= self.end
    }
}

#[cfg(test)]
mod tests {
    use freshet_model::ScalarType;

    use super::*;

    const LIMITS: RunLimits = RunLimits { least_bytes: 30, most_memory_bytes: u64::MAX };

    fn draft() -> Draft<u64> {
        Draft::new(Some(Arc::new(Schema::new(ScalarType::Uint, vec![], vec![]))))
    }

    /// A part of ten bytes, which is known by its start.
    fn add(draft: &mut Draft<u64>, span: Range<u64>) -> Result<(), Error> {
        let measure = Measure { rows: 1, bytes: 10, ..Measure::default() };
        let (digest, object) = (Some(span.end.to_string()), span.start);
        draft.add(span, digest, Staged { object, measure })
    }

    #[test]
    fn runs_follow_the_order_of_the_parts_however_those_arrive() {
        let mut draft = draft();
        for span in [5..6, 1..3, 3..5, 1..3] {
            add(&mut draft, span).unwrap();
            assert!(draft.take_run(LIMITS).is_none());
        }
        assert!(draft.close(6).is_err());
        add(&mut draft, 0..1).unwrap();
        add(&mut draft, 3..5).unwrap();
        assert_eq!(draft.take_run(LIMITS).unwrap().parts, [0, 1, 3]);
        assert!(draft.close(6).unwrap().is_some());
        assert_eq!(draft.take_last_run().unwrap().parts, [5]);
        assert!(draft.close(6).unwrap().is_none());
        assert_eq!(draft.total().rows, 4);
    }

    #[test]
    fn parts_that_overlap_are_refused() {
        let mut draft = draft();
        add(&mut draft, 0..2).and_then(|()| add(&mut draft, 4..8)).unwrap();
        for span in [1..3, 2..5, 4..6, 5..6, 7..9, 3..9] {
            assert!(matches!(add(&mut draft, span), Err(Error::Invalid(_))));
        }
        assert!(draft.rewind());
        add(&mut draft, 2..5).unwrap();
        assert_eq!(draft.frontier(), (5, Some("5".into())));
    }

    #[test]
    fn a_run_stays_within_an_indexers_memory() {
        let mut draft = draft();
        (0..3).try_for_each(|start| add(&mut draft, start..start + 1)).unwrap();
        let limits = RunLimits { least_bytes: 1000, most_memory_bytes: 70 };
        assert_eq!(draft.take_run(limits).unwrap().parts, [0, 1]);
        assert!(draft.take_run(limits).is_none());
    }

    #[test]
    fn a_run_is_built_in_pieces_by_a_smaller_indexer_than_it_was_cut_for() {
        let mut draft = draft();
        (0..3).try_for_each(|start| add(&mut draft, start..start + 1)).unwrap();
        let run = draft.take_run(LIMITS).unwrap();
        assert_eq!(run.piece(0, u64::MAX).0, [0, 1, 2]);
        assert_eq!([run.piece(0, 70).0, run.piece(2, 70).0], [&[0, 1][..], &[2]]);
        assert_eq!(run.piece(1, 0).0, [1]);
    }

    #[test]
    fn no_run_reaches_across_the_adding_of_a_vector() {
        let mut draft = draft();
        add(&mut draft, 0..1).unwrap();
        let measure = Measure { rows: 1, bytes: 10, vectors: 1, ..Measure::default() };
        draft.add(1..2, None, Staged { object: 1, measure }).unwrap();
        assert_eq!(draft.take_run(LIMITS).unwrap().parts, [0]);
        assert_eq!(draft.take_last_run().unwrap().parts, [1]);
    }
}
