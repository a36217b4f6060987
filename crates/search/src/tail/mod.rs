//! The tail: the log entries that no segment holds yet, in immutable chunks.
//!
//! Each entry comes as a chunk of its own. Queries see runs of small ones [as one](compaction).
//! Of all the rows that carry one id, at most the newest is live. A commit costs time in
//! proportion to its own rows, on average, plus one pointer for each chunk.

mod chunk;
mod compaction;
mod lagging;
mod latest;

use std::borrow::Cow;
use std::ops::Range;

use freshet_format::Damaged;
use freshet_model::{AttributeId, Changes, Derivations, Document, Field, Id, Schema, Size};

pub use self::chunk::Chunk;
use self::compaction::Extent;
pub(crate) use self::lagging::Lag;
use self::latest::{Change, LatestChanges};
use crate::index::column::TailColumns;
use crate::predicate::Prepared;
use crate::{Hidden, bitmap};

/// A filter starts to load the columns of so many chunks together.
const PREFETCHED_CHUNKS: usize = 16;
/// A compacted chunk's rows and indexes take up to about this many times the size of its rows.
const RESIDENT_PER_COPIED_BYTE: u64 = 3;

/// A chunk, and which of its rows later chunks hide.
#[derive(Clone)]
pub(crate) struct LiveChunk {
    pub chunk: Chunk,
    pub hidden: Hidden,
    /// The sequence numbers of the entries whose live rows it has.
    entries: Range<u64>,
    /// Whether it is a copy of those rows, and not an entry's own chunk.
    is_compacted: bool,
}

impl LiveChunk {
    /// The live rows of a `run` of chunks, in one. `None` if they do not fit `schema`.
    fn compacted(run: &[Self], schema: &Schema) -> Option<Self> {
        let live_rows = run.iter().flat_map(|Self { chunk, hidden, .. }| {
            chunk.documents().iter().zip(0..).filter(|(_, row)| !hidden.contains(*row))
        });
        let upserts = live_rows.map(|(document, _)| document.clone()).collect();
        Some(Self {
            chunk: Chunk::new(schema, Changes { upserts, deletes: Vec::new() }).ok()?,
            hidden: Hidden::default(),
            entries: run.first()?.entries.start..run.last()?.entries.end,
            is_compacted: true,
        })
    }

    /// Hides the row that has `id`, if there is one.
    fn hide(&mut self, id: &Id) {
        if let Ok(row) = self.chunk.documents().binary_search_by(|it| it.id.cmp(id)) {
            self.hidden.hide(row as u32);
        }
    }
}

/// An entry's own chunk, and how many of its rows no later entry has changed.
#[derive(Clone)]
struct Entry {
    chunk: Chunk,
    live_rows: u32,
    /// The logical bytes of those.
    live_bytes: u64,
    /// Whether it deleted or overwrote a row of an earlier entry.
    hides_rows: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Tail {
    /// Oldest first.
    entries: Vec<Entry>,
    /// What queries search. Each has the live rows of one entry, or of a run of them.
    chunks: Vec<LiveChunk>,
    first_sequence: u64,
    /// Every row has what is derived among this many of the schema's attributes. `None` without entries.
    known_attributes: Option<usize>,
    latest: LatestChanges,
}

impl Tail {
    pub fn chunks(&self) -> &[LiveChunk] {
        &self.chunks
    }

    pub fn entries(&self) -> impl Iterator<Item = &Chunk> {
        self.entries.iter().map(|entry| &entry.chunk)
    }

    pub fn first_hiding_entry(&self) -> Option<usize> {
        self.entries.iter().position(|entry| entry.hides_rows)
    }

    /// Adds an entry's `chunk`, and appends to `new_ids` those of its ids that the tail did not yet know.
    pub fn push<'a>(&mut self, chunk: &'a Chunk, new_ids: &mut Vec<&'a Id>) {
        let sequence = self.first_sequence + self.entries.len() as u64;
        let mut hides_rows = false;
        self.known_attributes =
            self.known_attributes.into_iter().chain([chunk.known_attributes()]).min();
        for (id, _) in chunk.ids() {
            match self.latest.get(id) {
                None => new_ids.push(id),
                Some(Change { sequence, row: Some(row) }) => {
                    let entry = &mut self.entries[(sequence - self.first_sequence) as usize];
                    entry.live_rows -= 1;
                    entry.live_bytes -= entry.chunk.documents()[row as usize].logical_bytes();
                    let holder = self.chunks.partition_point(|it| it.entries.end <= sequence);
                    self.chunks[holder].hide(id);
                    hides_rows = true;
                }
                Some(_) => {}
            }
        }
        self.latest.add(chunk, sequence);
        let (live_rows, live_bytes) = (chunk.rows(), chunk.document_bytes());
        self.entries.push(Entry { chunk: chunk.clone(), live_rows, live_bytes, hides_rows });
        self.chunks.push(LiveChunk {
            chunk: chunk.clone(),
            hidden: Hidden::default(),
            entries: sequence..sequence + 1,
            is_compacted: false,
        });
    }

    /// What some of its rows may lack under `schema`.
    pub fn lacking<'a>(&self, schema: &'a Schema) -> Derivations<'a> {
        schema.derivations(self.known_attributes.unwrap_or(usize::MAX))
    }

    /// Rebuilds runs of small chunks as one each. A schema only grows, so the last describes them all.
    pub fn compact(&mut self, schema: &Schema) {
        // Once a chunk has one value of a vector, each of its other rows gets a stand-in of that size.
        let is_used =
            |id| self.chunks.iter().any(|it| it.chunk.indexes().vectors.get(id).is_some());
        let used = schema.live_vectors().filter(|(id, it)| it.presence.is_some() && is_used(*id));
        let vector_bytes: u64 = used.map(|(_, vector)| vector.stand_in_bytes()).sum();
        let extent = |LiveChunk { chunk, entries, .. }: &LiveChunk| Extent {
            entries: (entries.end - entries.start) as usize,
            bytes: chunk.document_bytes().max(u64::from(chunk.rows()) * vector_bytes),
        };
        let runs = compaction::runs(&Vec::from_iter(self.chunks.iter().map(extent)));
        for run in runs.into_iter().rev().filter(|run| run.len() > 1) {
            if let Some(compacted) = LiveChunk::compacted(&self.chunks[run.clone()], schema) {
                self.chunks.splice(run, [compacted]);
            }
        }
    }

    /// The tail without its oldest `entries`, and those of their ids that the rest changes again.
    pub fn without_oldest(&self, entries: usize) -> (Self, Vec<&Id>) {
        assert!(entries <= self.entries.len(), "only entries in the tail can have been folded");
        let (folded, kept) = self.entries.split_at(entries);
        let first_sequence = self.first_sequence + entries as u64;
        let chunks = self.chunks.iter().filter(|it| it.entries.end > first_sequence);
        let (chunks, latest) = (chunks.cloned().collect(), self.latest.since(first_sequence));
        let known_attributes = kept.iter().map(|entry| entry.chunk.known_attributes()).min();
        let mut rest =
            Self { entries: kept.to_vec(), chunks, first_sequence, known_attributes, latest };
        let mut changed_again = Vec::new();
        if kept.is_empty() {
            return (rest, changed_again);
        }
        // A compacted chunk may have rows from both sides of the cut.
        let oldest = &mut rest.chunks[0];
        let is_cut = std::mem::replace(&mut oldest.entries.start, first_sequence) < first_sequence;
        for (id, _) in folded.iter().flat_map(|entry| entry.chunk.ids()) {
            if rest.latest.get(id).is_some() {
                changed_again.push(id);
            } else if is_cut {
                oldest.hide(id);
            }
        }
        (rest, changed_again)
    }

    /// `None` if the tail says nothing of `id`; otherwise its document as it was logged, unless it is deleted.
    pub fn get(&self, id: &Id) -> Option<Option<&Document>> {
        let latest = self.latest.get(id)?;
        let chunk = &self.entries[(latest.sequence - self.first_sequence) as usize].chunk;
        Some(latest.row.map(|row| &chunk.documents()[row as usize]))
    }

    pub fn size(&self) -> Size {
        let mut size = Size::default();
        for &Entry { ref chunk, live_rows, live_bytes, .. } in &self.entries {
            let (rows, bytes) = chunk.backlog();
            size.rows += u64::from(live_rows);
            size.logical_bytes += live_bytes;
            size.unindexed_rows += rows;
            size.unindexed_bytes += bytes;
        }
        size
    }

    /// The memory that it takes beyond what the size of its entries would suggest.
    pub fn excess_bytes(&self) -> u64 {
        let copies = self.chunks.iter().filter(|it| it.is_compacted).map(|it| &it.chunk);
        let copy_bytes =
            |it: &Chunk| it.excess_bytes() + RESIDENT_PER_COPIED_BYTE * it.document_bytes();
        self.entries().map(Chunk::excess_bytes).chain(copies.map(copy_bytes)).sum()
    }

    /// The live rows that pass `filter`.
    pub fn select(
        &self,
        schema: &Schema,
        filter: Option<&Prepared>,
    ) -> Result<TailMatches, Damaged> {
        let word_counts = self.chunks.iter().map(|live| bitmap::words_for(live.chunk.rows()));
        let mut words = vec![0; word_counts.sum()];
        let mut rest = words.as_mut_slice();
        for chunks in self.chunks.chunks(PREFETCHED_CHUNKS) {
            chunks.iter().for_each(|live| live.hidden.prefetch(live.chunk.rows()));
            for &attribute in filter.map_or(&[][..], Prepared::prefetched) {
                let columns = chunks.iter().map(|live| &live.chunk.indexes().columns);
                TailColumns::prefetch(columns, Field::Attribute(attribute));
            }
            for LiveChunk { chunk, hidden, .. } in chunks {
                let mask;
                (mask, rest) = rest.split_at_mut(bitmap::words_for(chunk.rows()));
                hidden.fill_live(chunk.rows(), 0, mask);
                if let Some(filter) = filter {
                    chunk.refine(schema, filter, mask)?;
                }
            }
        }
        Ok(TailMatches(words))
    }
}

/// A set of the tail's rows: each chunk's bitmap, end to end.
pub(crate) struct TailMatches(Vec<u64>);

impl TailMatches {
    pub fn count(&self) -> u32 {
        bitmap::count(&self.0)
    }

    /// Each chunk of `tail`, from which this set was selected, with its bitmap.
    pub fn by_chunk<'a>(&self, tail: &'a Tail) -> impl Iterator<Item = (&'a Chunk, &[u64])> {
        let mut rest = self.0.as_slice();
        tail.chunks.iter().map(move |LiveChunk { chunk, .. }| {
            let mask;
            (mask, rest) = rest.split_at(bitmap::words_for(chunk.rows()));
            (chunk, mask)
        })
    }

    /// Its rows, each with at least its id and the attributes that are `read`.
    pub fn views<'a>(
        &'a self,
        tail: &'a Tail,
        schema: &'a Schema,
        read: &'a [AttributeId],
    ) -> impl Iterator<Item = Cow<'a, Document>> {
        self.by_chunk(tail).flat_map(move |(chunk, mask)| {
            let (lag, documents) = (chunk.lag(schema, read), chunk.documents());
            bitmap::ones(mask).map(move |row| Lag::view(lag.as_ref(), &documents[row as usize]))
        })
    }

    /// Its rows as they were logged.
    pub fn documents<'a>(&'a self, tail: &'a Tail) -> impl Iterator<Item = &'a Document> {
        self.by_chunk(tail).flat_map(|(chunk, mask)| {
            bitmap::ones(mask).map(|row| &chunk.documents()[row as usize])
        })
    }
}
