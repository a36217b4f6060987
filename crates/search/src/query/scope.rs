//! What all stages of a query share: its snapshot, its filter, and each segment's matching rows.

use freshet_format::{Damaged, ReadError, Reader};
use freshet_model::{Field, Filter, ScalarType, Schema};

use crate::Snapshot;
use crate::filter::{Matches, SegmentFilter};
use crate::key::Key;
use crate::predicate::Prepared;
use crate::row::StoredRow;
use crate::scan::Window;
use crate::segment::LiveSegment;

/// The documents that a query is about.
pub(super) struct Scope {
    pub snapshot: Snapshot,
    pub filter: Option<Prepared>,
    /// One for each segment.
    pub selections: Vec<SegmentFilter>,
    pub window: Window,
}

/// What a stage needs to work on one segment.
pub(super) struct SegmentScope<'a> {
    pub schema: &'a Schema,
    pub live: &'a LiveSegment,
    pub filter: Option<&'a Prepared>,
    pub selection: &'a mut SegmentFilter,
    pub window: &'a mut Window,
    pub reader: &'a Reader,
}

impl Scope {
    pub fn new(snapshot: Snapshot, filter: Option<Filter>) -> Self {
        let segments = snapshot.live_segments().len();
        Self {
            filter: filter.map(|filter| Prepared::new(snapshot.schema(), filter)),
            selections: (0..segments).map(|_| SegmentFilter::NEW).collect(),
            window: Window::shared_by(segments),
            snapshot,
        }
    }

    pub fn segment<'a>(&'a mut self, index: usize, reader: &'a Reader) -> SegmentScope<'a> {
        SegmentScope {
            schema: self.snapshot.schema(),
            live: &self.snapshot.live_segments()[index],
            filter: self.filter.as_ref(),
            selection: &mut self.selections[index],
            window: &mut self.window,
            reader,
        }
    }
}

impl SegmentScope<'_> {
    pub fn matches(&mut self) -> Result<Matches<'_>, ReadError> {
        self.selection.prepare(self.filter, self.schema, self.live, self.reader, self.window)?;
        self.selection.matches(self.live)
    }
}

pub(super) fn type_of_field(schema: &Schema, field: Field) -> Option<ScalarType> {
    match field {
        Field::Id => Some(schema.id),
        Field::Attribute(id) => schema.attribute_at(id).map(|it| it.element),
    }
}

/// The key of the scalar `field` in `row`, unless it is null.
pub(super) fn key_in_row<'a>(
    schema: &Schema,
    row: StoredRow<'a>,
    field: Field,
) -> Result<Option<Key<'a>>, Damaged> {
    let Field::Attribute(attribute) = field else { return row.id_key(schema).map(Some) };
    let typed = row.cell(attribute)?.zip(type_of_field(schema, field));
    typed.map(|(cell, expected)| cell.scalar()?.key(expected)).transpose()
}
