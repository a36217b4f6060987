//! A chunk: one log entry's changes in memory, with an index of each kind.
//!
//! A query must see a write as soon as it is acknowledged, long before a segment holds it. So each
//! entry is indexed on its own, once, and never changed. Snapshots can then share it without locks.

use std::sync::Arc;

use freshet_format::Damaged;
use freshet_model::text::TokenTest;
use freshet_model::{AttributeId, Changes, Document, Id, Schema};

use super::lagging::{Lag, known_attributes};
use crate::blocks::ensure;
use crate::index::text::matching;
use crate::index::{Indexes, Kind, TailIndexes};
use crate::predicate::{Predicate, Prepared};
use crate::{bitmap, validate};

/// An id's entry in the tail's map of latest changes.
const LATEST_BYTES: u64 = 48;

/// One entry's changes, prepared for scanning. Built once, while the entry's PUT is in flight.
#[derive(Clone)]
pub struct Chunk(Arc<Contents>);

struct Contents {
    /// Ascending by id.
    documents: Vec<Document>,
    /// Ascending.
    deletes: Vec<Id>,
    indexes: TailIndexes,
    document_bytes: u64,
    delete_bytes: u64,
    excess_bytes: u64,
    /// Its documents have all that is derived among so many attributes, and [lag](Lag) for the rest.
    known_attributes: usize,
}

impl Chunk {
    /// Encodes `changes`, or finds that they do not fit `schema`.
    pub fn new(schema: &Schema, changes: Changes) -> Result<Self, Damaged> {
        validate::check_changes(schema, &changes)?;
        let Changes { upserts: mut documents, mut deletes } = changes;
        documents.sort_unstable_by(|left, right| left.id.cmp(&right.id));
        deletes.sort_unstable();
        let distinct = documents.is_sorted_by(|left, right| left.id < right.id)
            && deletes.is_sorted_by(|left, right| left < right)
            && documents.iter().all(|document| deletes.binary_search(&document.id).is_err());
        ensure(distinct, "an entry changes an id twice")?;

        let indexes = Indexes::tail(schema, &documents)?;
        let document_bytes = documents.iter().map(Document::logical_bytes).sum();
        Ok(Self(Arc::new(Contents {
            excess_bytes: indexes.texts.resident_bytes().saturating_sub(document_bytes)
                + indexes.columns.least_bytes()
                + (documents.len() + deletes.len()) as u64 * LATEST_BYTES,
            indexes,
            known_attributes: known_attributes(schema, &documents),
            document_bytes,
            delete_bytes: deletes.iter().map(|id| id.0.logical_bytes()).sum(),
            documents,
            deletes,
        })))
    }

    pub(super) fn known_attributes(&self) -> usize {
        self.0.known_attributes
    }

    /// `None` if its rows have all the attributes of `schema` that are `read`.
    #[inline]
    pub(crate) fn lag<'a>(&self, schema: &'a Schema, read: &'a [AttributeId]) -> Option<Lag<'a>> {
        Lag::new(self.0.known_attributes, schema, read)
    }

    /// Its rows as they were logged, ascending by id. Read attributes that may be derived through [`Self::lag`].
    pub(crate) fn documents(&self) -> &[Document] {
        &self.0.documents
    }

    pub(crate) fn rows(&self) -> u32 {
        self.0.documents.len() as u32
    }

    /// Every id that it changes, with its row unless it is deleted.
    pub(crate) fn ids(&self) -> impl Iterator<Item = (&Id, Option<u32>)> {
        let upserts = self.0.documents.iter().zip(0..).map(|(it, row)| (&it.id, Some(row)));
        upserts.chain(self.0.deletes.iter().map(|id| (id, None)))
    }

    pub(crate) fn indexes(&self) -> &TailIndexes {
        &self.0.indexes
    }

    /// What it takes beyond a few times its rows: for each id and column, and for text whose words hardly repeat.
    pub(crate) fn excess_bytes(&self) -> u64 {
        self.0.excess_bytes
    }

    pub(crate) fn document_bytes(&self) -> u64 {
        self.0.document_bytes
    }

    /// How many upserts and deletes it holds, and their size.
    pub(super) fn backlog(&self) -> (u64, u64) {
        let Contents { documents, deletes, document_bytes, delete_bytes, .. } = &*self.0;
        ((documents.len() + deletes.len()) as u64, document_bytes + delete_bytes)
    }

    /// Clears from `mask` the rows that fail the filter.
    pub(super) fn refine(
        &self,
        schema: &Schema,
        prepared: &Prepared,
        mask: &mut [u64],
    ) -> Result<(), Damaged> {
        let (columns, lag) = (&self.0.indexes.columns, self.lag(schema, &prepared.attributes));
        if lag.is_none() && columns.cover(&prepared.compared) {
            let otherwise = |test: &Predicate, mask: &mut [u64]| self.refine_otherwise(test, mask);
            return columns.refine(&prepared.predicate, &otherwise, mask);
        }
        self.retain(mask, |document| prepared.filter.matches(&Lag::view(lag.as_ref(), document)));
        Ok(())
    }

    fn refine_otherwise(&self, test: &Predicate, mask: &mut [u64]) -> Result<(), Damaged> {
        match test {
            Predicate::Tokens(attribute, test) => self.refine_by_tokens(*attribute, test, mask)?,
            Predicate::Value(field, test) => {
                self.retain(mask, |row| row.field(*field).is_some_and(|value| test.matches(value)));
            }
            _ => unreachable!("columns answer every other kind of test"),
        }
        Ok(())
    }

    fn refine_by_tokens(
        &self,
        attribute: AttributeId,
        test: &TokenTest,
        mask: &mut [u64],
    ) -> Result<(), Damaged> {
        match self.0.indexes.texts.get(attribute, &test.analysis) {
            // An index in memory cannot lack blocks.
            Some(index) => bitmap::intersect(mask, &matching(index, test).map_err(Damaged::new)?),
            None => self.retain(mask, |document| {
                document.get(attribute).is_some_and(|value| test.matches(value.texts()))
            }),
        }
        Ok(())
    }

    /// Clears from `mask` the rows whose documents fail, for want of an index.
    fn retain(&self, mask: &mut [u64], passes: impl Fn(&Document) -> bool) {
        let mut matched = vec![0; mask.len()];
        bitmap::ones(mask)
            .filter(|row| passes(&self.0.documents[*row as usize]))
            .for_each(|row| bitmap::set(&mut matched, row));
        mask.copy_from_slice(&matched);
    }
}
