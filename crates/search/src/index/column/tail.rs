//! The index of one field in one chunk, and the evaluation of predicates over such indexes.
//!
//! It works as a [stored column](super::stored) does, but is small and in memory, so a test is
//! evaluated at once for all of the chunk's rows.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;

use freshet_format::Damaged;
use freshet_model::{AttributeId, Document, Field, Schema};
use freshet_vector::prefetch;
use smallvec::{SmallVec, smallvec};
use zerocopy::IntoBytes;

use crate::bitmap;
use crate::key::{Cut, Key, Side};
use crate::postings::{Postings, PostingsBuilder};
use crate::predicate::{Predicate, Test};

/// A set of a chunk's rows, on the stack for a chunk of ordinary size.
type Mask = SmallVec<[u64; 16]>;

/// Clears from a mask the rows that fail a test of tokens or of a value, which columns cannot answer.
type RefineOtherwise<'a> = &'a dyn Fn(&Predicate, &mut [u64]) -> Result<(), Damaged>;

/// A column has up to this many steps, so a test reads about one posting in 32 at most.
const STEPS: usize = 16;
const MIN_STRIDE: usize = 32;
/// A field that fewer than one row in this many have gets no bitmaps.
const RARE_ONE_IN: usize = 16;
/// What a column of one row takes, with its lists.
const LEAST_COLUMN_BYTES: usize = 320;
/// Loading all of an array this long takes about as long as one wait for memory.
const MAX_PREFETCHED_BYTES: usize = 4 << 10;
/// Roughly what it takes to find a key.
const LOOKUP_NANOS: u64 = 50;

/// A chunk's columns.
pub(crate) struct TailColumns {
    /// Ascending. A field that is null throughout is left out.
    fields: SmallVec<[Field; 12]>,
    /// One for each of those.
    columns: Vec<Column>,
    /// The attributes that were not filterable then, and so have no column. Ascending.
    unindexed: Vec<AttributeId>,
}

struct Column {
    postings: Postings,
    present: Present,
    /// For each multiple of `stride`, the rows of the postings below it, end to end. Empty if some
    /// row has several postings, or few rows have any.
    steps: Vec<u64>,
    stride: usize,
}

/// The rows in which a field is not null. Bitmaps for each of a thousand rare attributes would take
/// many times what their values do.
enum Present {
    Bitmap(Vec<u64>),
    Few(Vec<u32>),
}

impl TailColumns {
    /// Indexes the id and the filterable attributes of `documents`, which ascend by id.
    pub fn new(schema: &Schema, documents: &[Document]) -> Self {
        let unindexed = schema.attributes.iter().zip(0..=u16::MAX).filter(|(it, _)| !it.filterable);
        let unindexed: Vec<_> = unindexed.map(|(_, index)| AttributeId(index)).collect();
        // For each attribute that some row has: those rows, and their keys.
        let mut found = BTreeMap::<AttributeId, (Vec<u32>, PostingsBuilder<'_>)>::new();
        for (document, row) in documents.iter().zip(0u32..) {
            let attributes = document.attributes.iter();
            for (id, value) in attributes.filter(|(id, _)| unindexed.binary_search(id).is_err()) {
                let (rows, postings) = found.entry(*id).or_default();
                rows.push(row);
                let keys = value.elements().iter().map(|it| Ok::<_, Infallible>(Key::of(it)));
                let Ok(()) = postings.push_all(keys, row);
            }
        }
        let column = |rows: Vec<u32>, postings| {
            if rows.len() < documents.len() / RARE_ONE_IN {
                return Column::new(postings, Present::Few(rows));
            }
            let mut words = vec![0; bitmap::words_for(documents.len() as u32)];
            bitmap::set_each(&mut words, &rows);
            Column::new(postings, Present::Bitmap(words))
        };
        let ids = (!documents.is_empty()).then(|| {
            let ids = Postings::of_sorted(documents.iter().map(|it| Key::of(&it.id.0)).zip(0..));
            (Field::Id, column(ids.rows.clone(), ids))
        });
        let attributes = found.into_iter();
        let attributes = attributes
            .map(|(id, (rows, postings))| (Field::Attribute(id), column(rows, postings.finish())));
        let columns = ids.into_iter().chain(attributes);
        let (fields, mut columns): (_, Vec<_>) = columns.unzip();
        columns.shrink_to_fit();
        Self { fields, columns, unindexed }
    }

    /// What they take however few rows they have. In an entry of one wide row, that is nearly all.
    pub fn least_bytes(&self) -> u64 {
        (self.columns.len() * LEAST_COLUMN_BYTES + size_of_val(&self.unindexed[..])) as u64
    }

    /// Whether a filter on the ascending `attributes` can be answered from these columns.
    pub fn cover(&self, attributes: &[AttributeId]) -> bool {
        self.unindexed.iter().all(|id| attributes.binary_search(id).is_err())
    }

    fn get(&self, field: Field) -> Option<&Column> {
        self.fields.binary_search(&field).ok().map(|index| &self.columns[index])
    }

    /// Starts to load the columns that several chunks have for `field`. A test of a small chunk is mostly
    /// a chain of waits for memory, and this takes each link for all the chunks at once.
    pub fn prefetch<'a>(chunks: impl Iterator<Item = &'a Self> + Clone, field: Field) {
        chunks.clone().for_each(prefetch);
        let columns = chunks.filter_map(|columns| columns.get(field));
        columns.clone().for_each(prefetch);
        for Column { postings: Postings { keys, starts, rows }, .. } in columns {
            let [keys, key_bytes] = keys.view().arrays();
            let arrays = [keys, key_bytes, starts.as_bytes(), rows.as_bytes()];
            arrays.into_iter().filter(|it| it.len() <= MAX_PREFETCHED_BYTES).for_each(prefetch);
        }
    }

    /// Clears from `mask` the rows that fail `predicate`.
    pub fn refine(
        &self,
        predicate: &Predicate,
        otherwise: RefineOtherwise<'_>,
        mask: &mut [u64],
    ) -> Result<(), Damaged> {
        if bitmap::is_empty(mask) {
            return Ok(());
        }
        match predicate {
            Predicate::And(parts) => {
                parts.iter().try_for_each(|part| self.refine(part, otherwise, mask))?
            }
            Predicate::Or(parts) => {
                let mut unmatched = Mask::from_slice(mask);
                parts.iter().try_for_each(|part| self.remove(part, otherwise, &mut unmatched))?;
                bitmap::subtract(mask, &unmatched);
            }
            Predicate::Not(inner) => self.remove(inner, otherwise, mask)?,
            Predicate::Tokens(..) | Predicate::Value(..) => otherwise(predicate, mask)?,
            Predicate::Test(test) => match self.get(test.field) {
                Some(column) => column.refine(test, mask)?,
                None if test.null => {}
                None => mask.fill(0),
            },
        }
        Ok(())
    }

    /// Clears the rows that pass.
    fn remove(
        &self,
        predicate: &Predicate,
        otherwise: RefineOtherwise<'_>,
        mask: &mut [u64],
    ) -> Result<(), Damaged> {
        let mut matched = Mask::from_slice(mask);
        self.refine(predicate, otherwise, &mut matched)?;
        bitmap::subtract(mask, &matched);
        Ok(())
    }
}

impl Column {
    fn new(postings: Postings, present: Present) -> Self {
        let stride = postings.rows.len().div_ceil(STEPS).max(MIN_STRIDE);
        let Present::Bitmap(words) = &present else {
            return Self { postings, present, steps: Vec::new(), stride };
        };
        let mut below = vec![0; words.len()];
        let mut steps = below.clone();
        for rows in postings.rows.chunks(stride) {
            bitmap::set_each(&mut below, rows);
            steps.extend(&below);
        }
        if (bitmap::count(&below) as usize) < postings.rows.len() {
            steps = Vec::new();
        }
        Self { postings, present, steps, stride }
    }

    /// Adds the rows of `ordinals` to `matched`, which holds none but those of other ordinals.
    fn mark(&self, ordinals: Range<usize>, matched: &mut [u64]) {
        let Postings { starts, rows, .. } = &self.postings;
        let (start, end) = (starts[ordinals.start] as usize, starts[ordinals.end] as usize);
        if end - start <= self.stride || self.steps.is_empty() {
            return bitmap::set_each(matched, &rows[start..end]);
        }
        for posting in [start, end] {
            let step = (posting + self.stride / 2) / self.stride;
            let stop = rows.len().min(step * self.stride);
            bitmap::flip_all(matched, &self.steps[step * matched.len()..]);
            bitmap::flip_each(matched, &rows[posting.min(stop)..posting.max(stop)]);
        }
    }

    fn refine(&self, test: &Test, mask: &mut [u64]) -> Result<(), Damaged> {
        let lookups = test.intervals.len().min(self.postings.rows.len()) + 1;
        freshet_governor::spend(lookups as u64 * LOOKUP_NANOS + mask.len() as u64);
        let mut matched: Mask = smallvec![0; mask.len()];
        let matched = matched.as_mut_slice();
        match &self.present {
            _ if !test.null => {}
            Present::Bitmap(words) => matched.iter_mut().zip(words).for_each(|(to, it)| *to = !it),
            Present::Few(rows) => {
                matched.fill(u64::MAX);
                bitmap::flip_each(matched, rows);
            }
        }
        let keys = self.postings.keys.view();
        let mut mark = |ordinals| self.mark(ordinals, matched);
        if test.intervals.len() <= keys.len() {
            for interval in &test.intervals {
                mark(keys.rank_of_cut(&interval.start)?..keys.rank_of_cut(&interval.end)?);
            }
        } else {
            // A long list meets many small chunks: look the keys up in it instead.
            for ordinal in 0..keys.len() {
                let key = keys.get(ordinal)?;
                let next = test.intervals.partition_point(|interval| is_below(&interval.end, key));
                if test.intervals.get(next).is_some_and(|interval| is_below(&interval.start, key)) {
                    mark(ordinal..ordinal + 1);
                }
            }
        }
        bitmap::intersect(mask, matched);
        Ok(())
    }
}

fn is_below(cut: &Cut, key: Key<'_>) -> bool {
    match cut {
        Cut::Bottom => true,
        Cut::At(at, side) => (at.as_key(), *side) <= (key, Side::Before),
        Cut::Top => false,
    }
}
