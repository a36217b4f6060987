//! A snapshot: segments and exactly the log they lack, as one immutable value.
//!
//! Invariant: a row is hidden exactly when a newer segment or chunk holds, or held, a row or a
//! tombstone with its id. So each id has at most one live row, and queries never compare ids to
//! find it. Hidden rows are derived from ids. A [`Checkpoint`] only saves doing that again.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use crate::filter::SegmentFilter;
use freshet_format::{Damaged, ObjectId, ReadError, Reader};
use freshet_model::{Field, Id, Schema, Size, Vector, VectorId};

use crate::corpus::Corpus;
use crate::key::Key;
use crate::predicate::Prepared;
use crate::segment::Split;
use crate::segment::{IdLookups, LiveSegment, Lookup, Segment, SegmentInfo};
use crate::tail::{Chunk, Tail, TailMatches};
use crate::{Checkpoint, Hidden, Round, bitmap};

/// Segments and exactly the log they lack, as one immutable value. Cheap to clone.
#[derive(Clone)]
pub struct Snapshot(Arc<Contents>);

#[derive(Clone)]
struct Contents {
    schema: Arc<Schema>,
    /// Oldest first.
    segments: Vec<LiveSegment>,
    tail: Tail,
    size: Size,
    /// Set for one query, if its keywords are scored as in more rows than these.
    corpus: Option<Arc<Corpus>>,
}

impl Snapshot {
    fn new(schema: Arc<Schema>, segments: Vec<LiveSegment>, tail: Tail) -> Self {
        let mut size = tail.size();
        for live in &segments {
            size.rows += u64::from(live.live_rows());
            size.logical_bytes = size.logical_bytes.saturating_add(live.logical_bytes());
        }
        Self(Arc::new(Contents { schema, segments, tail, size, corpus: None }))
    }

    /// No documents.
    pub fn empty(schema: Arc<Schema>) -> Self {
        Self::new(schema, Vec::new(), Tail::default())
    }

    /// Segments, oldest first, with an empty tail. Works out which rows newer segments hide, for the
    /// pairs of segments that `checkpoint` does not cover. Whatever was in the checkpoint's tail must
    /// be in these segments, or be appended before any search.
    pub fn open(
        checkpoint: &Checkpoint,
        schema: Arc<Schema>,
        segments: &[Arc<Segment>],
        lookups: &mut IdLookups,
        reader: &Reader,
    ) -> Result<Self, ReadError> {
        let known =
            &Vec::from_iter(segments.iter().map(|it| checkpoint.get(it.info().object, it.rows())));
        let mut live = Vec::from_iter(segments.iter().zip(known).map(|(segment, known)| {
            LiveSegment::hiding(segment.clone(), known.cloned().unwrap_or_default())
        }));
        let wanted = (0..segments.len()).flat_map(|older| {
            let newer = (older + 1..segments.len())
                .filter(move |newer| known[older].is_none() || known[*newer].is_none());
            newer.flat_map(|newer| Lookup::under(&segments[newer])).map(move |it| (older, it))
        });
        lookups.run(&mut live, wanted, reader)?;
        Ok(Self::new(schema, live, Tail::default()))
    }

    /// The same documents, under a schema that has grown from its own.
    pub fn with_schema(&self, schema: Arc<Schema>) -> Self {
        Self(Arc::new(Contents { schema, corpus: None, ..Contents::clone(&self.0) }))
    }

    pub(crate) fn of_segments(schema: Arc<Schema>, segments: Vec<LiveSegment>) -> Self {
        Self::new(schema, segments, Tail::default())
    }

    /// Deals its documents out to parts, which can only be searched. There is one for each key that
    /// `key_of` gives a segment. The first has the other segments, and the tail.
    pub fn divide<K: Ord>(
        &self,
        mut key_of: impl FnMut(&SegmentInfo) -> Option<K>,
    ) -> (Self, Vec<(K, Self)>) {
        let (mut rest, mut by_key) = (Vec::new(), BTreeMap::<K, Vec<_>>::new());
        for live in &self.0.segments {
            let key = key_of(live.segment.info());
            key.map_or(&mut rest, |key| by_key.entry(key).or_default()).push(live.clone());
        }
        let part = |(key, segments)| (key, Self::of_segments(self.0.schema.clone(), segments));
        let rest = Self::new(self.0.schema.clone(), rest, self.0.tail.clone());
        (rest, by_key.into_iter().map(part).collect())
    }

    /// The same documents, as a part of `corpus`.
    pub(crate) fn within(&self, corpus: Arc<Corpus>) -> Self {
        Self(Arc::new(Contents { corpus: Some(corpus), ..Contents::clone(&self.0) }))
    }

    pub(crate) fn corpus(&self) -> Option<&Corpus> {
        self.0.corpus.as_deref()
    }

    /// Its hidden rows, for a later [`Self::open`].
    pub fn checkpoint(&self) -> Checkpoint {
        let segments = self.0.segments.iter();
        Checkpoint(segments.map(|live| (live.segment.info().object, live.hidden.clone())).collect())
    }

    /// With more entries in the tail (one chunk each, oldest first), under the schema after them.
    pub fn append(
        &self,
        schema: Arc<Schema>,
        chunks: &[Chunk],
        lookups: &mut IdLookups,
        reader: &Reader,
    ) -> Result<Self, ReadError> {
        let mut tail = self.0.tail.clone();
        // An id that the tail already knew is already hidden in the segments.
        let mut new_ids = Vec::new();
        chunks.iter().for_each(|chunk| tail.push(chunk, &mut new_ids));
        let ids = sorted_keys(new_ids);
        let mut segments = self.0.segments.clone();
        let wanted = (0..segments.len()).map(|index| (index, Lookup::Listed(&ids)));
        lookups.run(&mut segments, wanted, reader)?;
        tail.compact(&schema);
        Ok(Self::new(schema, segments, tail))
    }

    /// With the tail's oldest `entries` replaced by the segment folded from them.
    pub fn publish_fold(
        &self,
        entries: usize,
        segment: Option<Arc<Segment>>,
        lookups: &mut IdLookups,
        reader: &Reader,
    ) -> Result<Self, ReadError> {
        let (tail, changed_again) = self.0.tail.without_oldest(entries);
        let mut segments = self.0.segments.clone();
        if let Some(mut live) = segment.map(LiveSegment::new) {
            let ids = sorted_keys(changed_again);
            let wanted = [(0, Lookup::Listed(&ids))].into_iter();
            lookups.run(std::slice::from_mut(&mut live), wanted, reader)?;
            segments.push(live);
        }
        Ok(Self::new(self.0.schema.clone(), segments, tail))
    }

    /// The merge of the segments at `inputs`, as one share.
    pub fn merge_of(&self, inputs: Range<usize>) -> Split {
        Split::whole(&self.0.schema, &self.0.segments[inputs])
    }

    /// For each of the segments at `inputs`, the ordinals of the tombstones that their merge can leave out.
    ///
    /// A tombstone holds the id of a deleted row, which must leave the bucket as the row does. It is needed
    /// just while an older segment holds a row with that id. Merges only take rows away from those
    /// segments, so one that is needless in any snapshot is needless for good.
    pub fn needless_tombstones(
        &self,
        inputs: Range<usize>,
        lookups: &mut IdLookups,
        reader: &Reader,
    ) -> Result<Vec<Hidden>, ReadError> {
        // A row that a tombstone names is hidden.
        let older = self.0.segments[..inputs.start].iter().filter(|live| live.hidden.count() > 0);
        let unmarked = |live: &LiveSegment| LiveSegment::new(live.segment.clone());
        let mut held = Vec::from_iter(self.0.segments[inputs].iter().map(unmarked));
        let count = held.len();
        let wanted = older.flat_map(|older| {
            (0..count).map(|input| (input, Lookup::TombstonesHeldBy(&older.segment)))
        });
        lookups.run(&mut held, wanted, reader)?;
        let others = |LiveSegment { segment, hidden: held, .. }| {
            let mut needless = Hidden::default();
            let unheld = held.live(segment.tombstones().end().ordinal);
            bitmap::ones(&unheld).for_each(|ordinal| needless.hide(ordinal));
            needless
        };
        Ok(held.into_iter().map(others).collect())
    }

    /// With the segments at `inputs` replaced by the `outputs` merged from them, perhaps long ago.
    /// The segments that are `known` to have been there when the merge started hide nothing in them.
    pub fn publish_merge(
        &self,
        inputs: Range<usize>,
        outputs: &[Arc<Segment>],
        known: &[ObjectId],
        lookups: &mut IdLookups,
        reader: &Reader,
    ) -> Result<Self, ReadError> {
        let mut outputs = Vec::from_iter(outputs.iter().cloned().map(LiveSegment::new));
        let changed = self.chunks().flat_map(Chunk::ids);
        let changed = sorted_keys(changed.map(|(id, _)| id));
        let newer = self.0.segments[inputs.end..].iter().map(|live| &live.segment);
        let newer = newer.filter(|segment| !known.contains(&segment.info().object));
        let each = newer.flat_map(|it| Lookup::under(it)).chain([Lookup::Listed(&changed)]);
        let wanted = (0..outputs.len()).flat_map(|output| each.clone().map(move |it| (output, it)));
        lookups.run(&mut outputs, wanted, reader)?;
        let mut segments = self.0.segments.clone();
        segments.splice(inputs, outputs);
        Ok(Self::new(self.0.schema.clone(), segments, self.0.tail.clone()))
    }

    /// The same documents, held by `segments` and the tail without its oldest `entries`. Unlike
    /// a publish it need not know which jobs made them. Segments that it has already cost nothing.
    pub fn rebase(
        &self,
        entries: usize,
        segments: &[Arc<Segment>],
        lookups: &mut IdLookups,
        reader: &Reader,
    ) -> Result<Self, ReadError> {
        let (tail, _) = self.0.tail.without_oldest(entries);
        let changed = tail.entries().flat_map(Chunk::ids);
        let changed = sorted_keys(changed.map(|(id, _)| id));
        let (mut rebased, mut wanted) = (Vec::new(), Vec::new());
        for (index, segment) in segments.iter().enumerate() {
            let kept = self.0.segments.iter().find(|live| live.segment.info() == segment.info());
            rebased.push(kept.cloned().unwrap_or_else(|| LiveSegment::new(segment.clone())));
            if kept.is_none() {
                let newer = segments[index + 1..].iter().flat_map(|it| Lookup::under(it));
                wanted.extend(newer.chain([Lookup::Listed(&changed)]).map(|it| (index, it)));
            }
        }
        lookups.run(&mut rebased, wanted.into_iter(), reader)?;
        Ok(Self::new(self.0.schema.clone(), rebased, tail))
    }

    /// The chunk of each of the tail's entries, oldest first.
    pub fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.0.tail.entries()
    }

    /// The chunks that a query searches and numbers, in which small entries are compacted.
    pub(crate) fn searched_chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.0.tail.chunks().iter().map(|live| &live.chunk)
    }

    /// The place of the tail's first entry that deleted or overwrote a row which no segment held yet.
    pub fn first_hiding_entry(&self) -> Option<usize> {
        self.0.tail.first_hiding_entry()
    }

    /// The schema.
    pub fn schema(&self) -> &Arc<Schema> {
        &self.0.schema
    }

    /// Each segment, oldest first, with how many of its rows are hidden.
    pub fn segments(&self) -> impl Iterator<Item = (&Arc<Segment>, u32)> {
        self.0.segments.iter().map(|live| (&live.segment, live.hidden.count()))
    }

    /// The rows of the segment at `index` that newer segments or the tail hide.
    pub fn hidden(&self, index: usize) -> Hidden {
        self.0.segments[index].hidden.clone()
    }

    /// How much it holds. Constant time.
    pub fn size(&self) -> Size {
        self.0.size
    }

    /// The memory that the tail's indexes take beyond what the size of its rows would suggest.
    pub fn excess_tail_bytes(&self) -> u64 {
        self.0.tail.excess_bytes()
    }

    /// The vectors that up to `count` live documents have for `attribute`, chosen by `seed`.
    pub fn sample_vectors(
        &self,
        attribute: VectorId,
        count: usize,
        seed: u64,
        reader: &Reader,
    ) -> Result<Vec<Vector>, ReadError> {
        let Some(declared) = self.0.schema.vector(attribute) else { return Ok(Vec::new()) };
        let (mut round, mut holding) = (Round::default(), Vec::new());
        for LiveSegment { segment, hidden, .. } in &self.0.segments {
            let Some(index) = segment.vector_index(&self.0.schema, attribute)? else { continue };
            let mut rows = hidden.live(segment.rows());
            if let Some(presence) = declared.presence {
                let nulls = SegmentFilter::nulls(
                    Field::Attribute(presence),
                    &self.0.schema,
                    segment,
                    reader,
                );
                bitmap::subtract(&mut rows, &round.attempt(nulls)?.unwrap_or_default());
            }
            holding.push((index, rows));
        }
        round.finish()?;
        let live = self.select_in_tail(None)?;
        let in_tail = || live.documents(&self.0.tail).filter_map(|it| it.vectors.get(attribute));
        let in_segments: u64 = holding.iter().map(|(_, rows)| u64::from(bitmap::count(rows))).sum();
        let total = in_segments + in_tail().count() as u64;

        let mut chosen = choose(count as u64, total, seed).into_iter().peekable();
        let mut ordinals = 0u64..;
        let mut is_chosen = || ordinals.next().and_then(|it| chosen.next_if_eq(&it)).is_some();
        let (mut round, mut vectors) = (Round::default(), Vec::new());
        for (index, rows) in &holding {
            for row in bitmap::ones(rows).filter(|_| is_chosen()) {
                vectors.extend(round.attempt(index.vector(row, reader))?);
            }
        }
        vectors.extend(in_tail().filter(|_| is_chosen()).cloned());
        round.finish().map(|()| vectors)
    }

    pub(crate) fn live_segments(&self) -> &[LiveSegment] {
        &self.0.segments
    }

    /// The tail's live rows that pass `filter`.
    pub(crate) fn select_in_tail(&self, filter: Option<&Prepared>) -> Result<TailMatches, Damaged> {
        self.0.tail.select(&self.0.schema, filter)
    }

    pub(crate) fn tail(&self) -> &Tail {
        &self.0.tail
    }
}

/// In ascending order, ids that share a page of a dictionary are looked up together.
fn sorted_keys<'a>(ids: impl IntoIterator<Item = &'a Id>) -> Vec<Key<'a>> {
    let mut keys: Vec<_> = ids.into_iter().map(|id| Key::of(&id.0)).collect();
    freshet_governor::sort(&mut keys);
    keys.dedup();
    keys
}

/// Up to `count` distinct numbers below `total`, by Floyd's method.
fn choose(count: u64, total: u64, seed: u64) -> BTreeSet<u64> {
    let random = foldhash::quality::FixedState::with_seed(seed);
    let mut chosen = BTreeSet::new();
    for greatest in total.saturating_sub(count)..total {
        if !chosen.insert(random.hash_one(greatest) % (greatest + 1)) {
            chosen.insert(greatest);
        }
    }
    chosen
}
