//! The tail: the log entries that no segment holds yet, one immutable chunk each.
//!
//! Of all the rows that carry one id, at most the newest is live. A commit costs time in
//! proportion to its own rows, plus one pointer for each chunk.

mod chunk;

use freshet_format::Damaged;
use freshet_model::{Document, Field, Id, Size};

pub use self::chunk::Chunk;
use crate::index::column::TailColumns;
use crate::predicate::Prepared;
use crate::{Hidden, bitmap};

/// A filter starts to load the columns of so many chunks together, for at most so many attributes.
const PREFETCHED_CHUNKS: usize = 16;
const MAX_PREFETCHED_ATTRIBUTES: usize = 4;

/// A chunk, and which of its rows later chunks hide.
#[derive(Clone)]
pub(crate) struct LiveChunk {
    pub chunk: Chunk,
    pub hidden: Hidden,
}

/// The latest change to an id.
#[derive(Clone, Copy)]
struct Latest {
    /// Counts chunks from the first that this tail ever held, so that folding renumbers nothing.
    sequence: u64,
    /// `None` for a delete.
    row: Option<u32>,
}

#[derive(Clone, Default)]
pub(crate) struct Tail {
    chunks: Vec<LiveChunk>,
    first_sequence: u64,
    /// Shares its nodes with earlier snapshots. The nodes of a hash trie would be mostly empty, and
    /// take several times what the backlog charges for a delete or a small row.
    latest: imbl::OrdMap<Id, Latest>,
}

impl Tail {
    pub fn chunks(&self) -> &[LiveChunk] {
        &self.chunks
    }

    /// Adds `chunk`, and appends to `new_ids` those of its ids that the tail did not yet know.
    pub fn push<'a>(&mut self, chunk: &'a Chunk, new_ids: &mut Vec<&'a Id>) {
        let sequence = self.first_sequence + self.chunks.len() as u64;
        for (id, row) in chunk.ids() {
            match self.latest.insert(id.clone(), Latest { sequence, row }) {
                None => new_ids.push(id),
                Some(Latest { sequence, row: Some(row) }) => {
                    self.chunks[(sequence - self.first_sequence) as usize].hidden.hide(row);
                }
                Some(_) => {}
            }
        }
        self.chunks.push(LiveChunk { chunk: chunk.clone(), hidden: Hidden::default() });
    }

    /// The tail without its oldest `entries`, and those of their ids that the rest changes again.
    pub fn without_oldest(&self, entries: usize) -> (Self, Vec<&Id>) {
        assert!(entries <= self.chunks.len(), "only entries in the tail can have been folded");
        let (folded, kept) = self.chunks.split_at(entries);
        let first_sequence = self.first_sequence + entries as u64;
        let mut rest = Self { chunks: kept.to_vec(), first_sequence, latest: self.latest.clone() };
        let mut changed_again = Vec::new();
        if kept.is_empty() {
            rest.latest.clear();
            return (rest, changed_again);
        }
        for (id, _) in folded.iter().flat_map(|live| live.chunk.ids()) {
            if rest.latest.get(id).is_some_and(|latest| latest.sequence >= first_sequence) {
                changed_again.push(id);
            } else {
                rest.latest.remove(id);
            }
        }
        (rest, changed_again)
    }

    /// `None` if the tail says nothing of `id`; otherwise its document, unless it is deleted.
    pub fn get(&self, id: &Id) -> Option<Option<&Document>> {
        let latest = self.latest.get(id)?;
        let chunk = &self.chunks[(latest.sequence - self.first_sequence) as usize].chunk;
        Some(latest.row.map(|row| &chunk.documents()[row as usize]))
    }

    pub fn size(&self) -> Size {
        let mut size = Size::default();
        for LiveChunk { chunk, hidden } in &self.chunks {
            let live_rows = chunk.rows() - hidden.count();
            let (rows, bytes) = chunk.backlog();
            size.rows += u64::from(live_rows);
            size.logical_bytes += crate::prorate(chunk.document_bytes(), live_rows, chunk.rows());
            size.unindexed_rows += rows;
            size.unindexed_bytes += bytes;
        }
        size
    }

    /// The live rows that pass `filter`.
    pub fn select(&self, filter: Option<&Prepared>) -> Result<TailMatches, Damaged> {
        let word_counts = self.chunks.iter().map(|live| bitmap::words_for(live.chunk.rows()));
        let mut words = vec![0; word_counts.sum()];
        let mut rest = words.as_mut_slice();
        let compared = filter.map_or(&[][..], |filter| &filter.compared);
        for chunks in self.chunks.chunks(PREFETCHED_CHUNKS) {
            for &attribute in compared.iter().take(MAX_PREFETCHED_ATTRIBUTES) {
                let columns = chunks.iter().map(|live| &live.chunk.indexes().columns);
                TailColumns::prefetch(columns, Field::Attribute(attribute));
            }
            for LiveChunk { chunk, hidden } in chunks {
                let mask;
                (mask, rest) = rest.split_at_mut(bitmap::words_for(chunk.rows()));
                hidden.fill_live(chunk.rows(), 0, mask);
                if let Some(filter) = filter {
                    chunk.refine(filter, mask)?;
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

    pub fn documents<'a>(&'a self, tail: &'a Tail) -> impl Iterator<Item = &'a Document> {
        self.by_chunk(tail).flat_map(|(chunk, mask)| {
            bitmap::ones(mask).map(|row| &chunk.documents()[row as usize])
        })
    }
}
