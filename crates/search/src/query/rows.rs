//! The last stage of a ranking: break ties by id, cut out the page, and read its documents.
//!
//! Segments rank rows without knowing their ids, but an answer must not depend on how the documents
//! are divided among segments. So where the page's edge cuts through equal ranks, the ids are read first.

use std::ops::Range;

use freshet_format::{Damaged, ReadError, Reader, RowRecord};
use freshet_governor::{hold, release, spend};
use freshet_model::{Cursor, Document, Measure, Projection, Row, Schema, VectorId, Vectors};

use super::scope::Scope;
use crate::row::StoredRow;
use crate::scan::Window;
use crate::segment::Segment;
use crate::tail::Lag;
use crate::{Round, Snapshot};
use freshet_vector::Part;

const COPIED_BYTES_PER_NANO: u64 = 4;
/// So many rows of a page are fetched beside the ids that settle its ties.
const MAX_READ_AHEAD_ROWS: usize = 128;

/// Where a row is in a snapshot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub part: Part,
    pub row: u32,
}

impl Place {
    pub fn in_segment(segment: u32, row: u32) -> Self {
        Self { part: Part::Segment(segment), row }
    }

    /// The row's document, cut down to `projection`. All that is missing of it is noted at once.
    pub fn document(
        self,
        snapshot: &Snapshot,
        projection: &Projection,
        reader: &Reader,
    ) -> Result<Document, ReadError> {
        let document = match self.part {
            Part::Segment(index) => {
                let segment = &snapshot.live_segments()[index as usize].segment;
                let vectors =
                    read_vectors(snapshot.schema(), segment, self.row, &projection.vectors, reader);
                let record = segment.table().get(self.row, RowRecord::Attributes, reader)?;
                let stored = StoredRow(&record);
                let vectors = without_stand_ins(vectors?, stored, snapshot.schema())?;
                Document {
                    vectors,
                    ..segment.decode(stored, snapshot.schema(), &projection.attributes)?
                }
            }
            Part::Chunk(index) => {
                let chunk = &snapshot.tail().chunks()[index as usize].chunk;
                let whole = &chunk.documents()[self.row as usize];
                let lag = chunk.lag(snapshot.schema(), &projection.attributes);
                let view = Lag::view(lag.as_ref(), whole);
                let attributes = projection.attributes.iter();
                let attributes = attributes.filter_map(|id| Some((*id, view.get(*id)?.clone())));
                Document {
                    id: whole.id.clone(),
                    vectors: whole.vectors.only(&projection.vectors),
                    attributes: attributes.collect(),
                }
            }
        };
        count_kept(&document);
        Ok(document)
    }
}

/// Counts a copy of a document, which stays in memory until its request ends.
pub(super) fn count_kept(document: &Document) {
    let bytes = document.resident_bytes();
    spend(bytes / COPIED_BYTES_PER_NANO);
    hold(bytes);
}

/// Those of the `vectors` that `row` really has.
#[inline]
fn without_stand_ins(
    mut vectors: Vectors,
    row: StoredRow<'_>,
    schema: &Schema,
) -> Result<Vectors, Damaged> {
    for (id, attribute) in VectorId::all().zip(&schema.vectors) {
        if let Some(presence) = attribute.presence
            && row.cell(presence)?.is_none()
        {
            vectors.remove(id);
        }
    }
    Ok(vectors)
}

/// What is stored for `attributes` in `row`, even a stand-in for a null.
/// All that are missing are noted at once.
fn read_vectors(
    schema: &Schema,
    segment: &Segment,
    row: u32,
    attributes: &[VectorId],
    reader: &Reader,
) -> Result<Vectors, ReadError> {
    let (mut round, mut vectors) = (Round::default(), Vectors::NONE);
    for &attribute in attributes {
        let Some(index) = segment.vector_index(schema, attribute)? else { continue };
        if let Some(vector) = round.attempt(index.vector(row, reader))? {
            vectors.set(attribute, vector);
        }
    }
    round.finish().map(|()| vectors)
}

/// Reads the documents of some ranked rows, a window at a time: a page of an export lies all over
/// its segments, and may be far larger than memory.
pub(super) struct Documents {
    /// Those still to read, in order of place, each with its index in the ranking.
    pending: Vec<(Place, usize)>,
    /// Each is as large as a [`Row`], so the answer can take over this allocation.
    read: Vec<(Ranked, Document)>,
    /// Whether an earlier round pinned blocks for it.
    waited: bool,
}

impl Documents {
    pub fn new(ranked: &[Ranked], indexes: impl Iterator<Item = usize>) -> Self {
        let mut pending: Vec<_> = indexes.map(|index| (ranked[index].place, index)).collect();
        pending.sort_unstable();
        Self { read: Vec::with_capacity(pending.len()), pending, waited: false }
    }

    /// The documents with their ranks, in the ranking's order with ties broken by id.
    pub fn run(
        &mut self,
        ranked: &[Ranked],
        projection: &Projection,
        scope: &mut Scope,
        reader: &Reader,
    ) -> Result<Vec<(Ranked, Document)>, ReadError> {
        let Scope { snapshot, window, .. } = scope;
        let mut round = Round::default();
        for (place, index) in std::mem::take(&mut self.pending) {
            if !round.is_complete() && reader.missing_cost() >= reader.window(Window::MAX_BYTES) {
                self.pending.push((place, index));
            } else if let Some(document) =
                round.attempt(place.document(snapshot, projection, reader))?
            {
                self.read.push((ranked[index], document));
                if self.waited {
                    window.note_rows_read();
                }
            } else {
                self.pending.push((place, index));
            }
        }
        round.finish().inspect_err(|_| self.waited = true)?;
        self.read.sort_unstable_by(|(ranked, document), (other_ranked, other)| {
            ranked.rank.cmp(&other_ranked.rank).then_with(|| document.id.cmp(&other.id))
        });
        Ok(std::mem::take(&mut self.read))
    }
}

/// One row of a ranking whose ties are not yet broken.
#[derive(Clone, Copy)]
pub(super) struct Ranked {
    pub place: Place,
    pub distance: Option<Measure>,
    /// How many rows rank strictly before it.
    pub rank: usize,
}

/// Numbers `rows`, which are in order of their first part.
pub(super) fn rank<T: PartialEq>(
    rows: impl Iterator<Item = (T, Place, Option<Measure>)>,
) -> impl Iterator<Item = Ranked> {
    let (mut previous, mut rank) = (None, 0);
    rows.enumerate().map(move |(index, (value, place, distance))| {
        if previous.as_ref() != Some(&value) {
            (previous, rank) = (Some(value), index);
        }
        Ranked { place, distance, rank }
    })
}

/// The part of a ranking that a query returns.
#[derive(Default)]
pub(super) struct ResultPage {
    /// The offset counts from here. The ranking has no row that is nearer.
    pub after: Option<Box<Cursor>>,
    pub offset: usize,
    pub limit: usize,
    pub projection: Projection,
    /// Whether a row that has the cursor's own distance and id counts as after it.
    pub includes_cursor: bool,
}

impl ResultPage {
    pub fn end(&self) -> usize {
        self.offset.saturating_add(self.limit)
    }
}

/// Reads one page of a ranking.
pub(super) struct Reading {
    ranked: Vec<Ranked>,
    /// The page's indexes in `ranked`.
    wanted: Range<usize>,
    projection: Projection,
    /// The ties that the page's ends cut through, whose ids decide which rows are on it.
    cut_ties: Option<Documents>,
    page: Option<Documents>,
    /// For the rows beyond the page that tie with its last. They may be all that there are.
    surplus_bytes: u64,
}

impl Reading {
    /// `ranked` holds every row that ties with the page's last.
    pub fn new(ranked: Vec<Ranked>, page: ResultPage) -> Self {
        let wanted = page.offset.min(ranked.len())..page.end().min(ranked.len());
        let row_bytes = size_of::<Ranked>() + size_of::<(Place, usize)>();
        let surplus_bytes = ((ranked.len() - wanted.end) * row_bytes) as u64;
        hold(surplus_bytes);
        let cut = [wanted.start, wanted.end]
            .map(|index| ranked.get(index).map(|it| it.rank).filter(|rank| *rank < index));
        let tied = (0..ranked.len()).filter(|index| cut.contains(&Some(ranked[*index].rank)));
        let cut_ties = Some(Documents::new(&ranked, tied));
        let projection = page.projection;
        Self { ranked, wanted, projection, cut_ties, page: None, surplus_bytes }
    }

    /// Once it has run, a reading of only some `rows` of its page.
    pub fn narrowed(&self, rows: Range<usize>, projection: Projection) -> Self {
        let (offset, limit) = (self.wanted.start + rows.start, rows.len());
        Self::new(
            self.ranked.clone(),
            ResultPage { offset, limit, projection, ..ResultPage::default() },
        )
    }

    pub fn run(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Vec<Row>, ReadError> {
        let Self { ranked, wanted, projection, cut_ties, page, surplus_bytes } = self;
        if let Some(ties) = cut_ties {
            let by_id =
                ties.run(ranked, &Projection::default(), scope, reader).inspect_err(|_| {
                    // Only for the note of what is missing, so that the page comes in the same round.
                    for Ranked { place, .. } in
                        ranked[wanted.clone()].iter().take(MAX_READ_AHEAD_ROWS)
                    {
                        let _ = place.document(&scope.snapshot, projection, reader);
                    }
                })?;
            release(by_id.iter().map(|(_, document)| document.resident_bytes()).sum());
            let settled: Vec<_> = by_id.iter().map(|(ranked, _)| *ranked).collect();
            for tie in settled.chunk_by(|left, right| left.rank == right.rank) {
                ranked[tie[0].rank..][..tie.len()].copy_from_slice(tie);
            }
            *cut_ties = None;
            if *surplus_bytes > 0 {
                ranked.truncate(wanted.end);
                ranked.shrink_to_fit();
                release(*surplus_bytes);
            }
        }
        let page = page.get_or_insert_with(|| Documents::new(ranked, wanted.clone()));
        let documents = page.run(ranked, projection, scope, reader)?;
        ranked[wanted.clone()].iter_mut().zip(&documents).for_each(|(it, read)| *it = read.0);
        let row =
            |(Ranked { distance, .. }, document)| Row { distance, ..Row::new(document, None) };
        Ok(documents.into_iter().map(row).collect())
    }
}
