//! The last stage of a ranking: break ties by id, cut out the page, and read its documents.

use freshet_format::{ReadError, Reader};
use freshet_model::{Document, Projection, Row};

use crate::vector::Part;
use crate::{Round, Snapshot};

/// Where a row is in a snapshot.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub part: Part,
    pub row: u32,
}

impl Place {
    pub fn in_segment(segment: u32, row: u32) -> Self {
        Self { part: Part::Segment(segment), row }
    }

    /// The row's document, cut down to `projection`. All its missing blocks are noted at once.
    pub fn document(
        self,
        snapshot: &Snapshot,
        projection: &Projection,
        reader: &Reader,
    ) -> Result<Document, ReadError> {
        let with_vector = projection.vector && snapshot.schema().vector.is_some();
        match self.part {
            Part::Segment(index) => {
                let segment = &snapshot.live_segments()[index as usize].segment;
                let (store, index) = (segment.store(), segment.store().block_of(self.row));
                let block = segment.through(reader).get(store.blocks[index]);
                let vector = with_vector.then(|| segment.vector(self.row, reader)).transpose()?;
                let block = block?;
                let stored = store.row(index, &block, self.row)?;
                Ok(Document { vector, ..stored.decode(snapshot.schema(), &projection.attributes)? })
            }
            Part::Chunk(index) => {
                let chunk = &snapshot.tail().chunks()[index as usize].chunk;
                let whole = &chunk.documents()[self.row as usize];
                let attributes = projection.attributes.iter();
                let attributes = attributes.filter_map(|id| Some((*id, whole.get(*id)?.clone())));
                Ok(Document {
                    id: whole.id.clone(),
                    vector: whole.vector.as_ref().filter(|_| with_vector).cloned(),
                    attributes: attributes.collect(),
                })
            }
        }
    }
}

/// One row of a ranking whose ties are not yet broken.
#[derive(Clone, Copy)]
pub(super) struct Ranked {
    pub place: Place,
    pub distance: Option<f32>,
    /// Whether it ranks equal to the row before it.
    pub tied: bool,
}

/// The part of a ranking that a query returns.
#[derive(Default)]
pub(super) struct Page {
    pub offset: usize,
    pub limit: usize,
    pub projection: Projection,
}

impl Page {
    pub fn end(&self) -> usize {
        self.offset.saturating_add(self.limit)
    }

    /// The page's rows out of `ranked`, which holds every row that ties with the page's last.
    pub fn read(
        &self,
        ranked: &[Ranked],
        snapshot: &Snapshot,
        reader: &Reader,
    ) -> Result<Vec<Row>, ReadError> {
        let mut round = Round::default();
        let mut rows = Vec::with_capacity(self.limit.min(ranked.len()));
        let mut passed = 0;
        for tie in ranked.chunk_by(|_, next| next.tied) {
            let start = self.offset.saturating_sub(passed);
            let end = self.end().saturating_sub(passed).min(tie.len());
            passed += tie.len();
            if start >= end {
                continue;
            }
            let sorted;
            let mut wanted = tie;
            if end - start < tie.len() {
                let Some(by_id) = round.attempt(sort_by_id(tie, snapshot, reader))? else {
                    continue;
                };
                sorted = by_id;
                wanted = &sorted[start..end];
            }
            let first = rows.len();
            for ranked in wanted {
                let document = ranked.place.document(snapshot, &self.projection, reader);
                let row = |document| Row { document, distance: ranked.distance };
                rows.extend(round.attempt(document)?.map(row));
            }
            rows[first..].sort_unstable_by(|left, right| left.document.id.cmp(&right.document.id));
        }
        round.finish().map(|()| rows)
    }
}

fn sort_by_id(
    tie: &[Ranked],
    snapshot: &Snapshot,
    reader: &Reader,
) -> Result<Vec<Ranked>, ReadError> {
    let mut round = Round::default();
    let mut by_id = Vec::with_capacity(tie.len());
    for ranked in tie {
        let document = ranked.place.document(snapshot, &Projection::default(), reader);
        by_id.extend(round.attempt(document)?.map(|document| (document.id, *ranked)));
    }
    round.finish()?;
    by_id.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    Ok(by_id.into_iter().map(|(_, ranked)| ranked).collect())
}
