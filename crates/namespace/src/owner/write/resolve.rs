//! Turns a batch into plain upserts and deletes, by testing its conditions and filters and applying
//! its patches. It sees every batch sequenced before it, committed or not, so writes are serializable.

use std::sync::Arc;
use std::time::Duration;

use freshet_format::{ReadError, Reader};
use freshet_governor::{Governor, Pool, Reservation, Scratch, Tenant, hold, spend, within};
use freshet_host::{Lane, Share};
use freshet_model::request::Doubts;
use freshet_model::request::check_row;
use freshet_model::{
    Affected, Batch, Condition, Derivations, Document, Error, Filter, Guard, Id, Patch, ScalarType,
    Selection, WriteOutcome, too_close_to_tell,
};
use freshet_search::{IdLookups, Snapshot, TestedRows};
use freshet_storage::errors::{unavailable, unreadable};
use freshet_storage::indexer::write_limit_bytes;
use freshet_storage::paths;
use parking_lot::Mutex;

use super::lookups::{Fetched, Tested};
use super::partial;
use super::sequenced::{Sequenced, Unresolved, Writes};
use super::subqueries::Filters;
use crate::loader::Loader;
use crate::owner::backlog::{too_large, too_large_to_fold};
use crate::owner::tenure::Tenure;
use crate::state::{MIN_DELETE_BYTES, backlog_bytes};

/// Resolving this little by id takes less time than handing it to another thread.
const INLINE_ROWS: usize = 256;
const INLINE_TIME: Duration = Duration::from_micros(400);
const INLINE_BYTES: u64 = 1 << 20;

/// What an entry of [`Writes`] takes beside its document's contents.
const WRITE_BYTES: u64 = size_of::<(Id, Option<Document>)>() as u64;

/// A row that a partial write selects takes up to this much while it is listed, with its share of the
/// blocks of ids. One that it patches takes this many times its size, as read and as written.
const SELECTED_ROW_BYTES: u64 = 256;
const SELECTED_STRING_ID_BYTES: u64 = 768;
const RESIDENT_PER_PATCHED_BYTE: u64 = 8;

pub(super) struct Resolved {
    pub writes: Writes,
    pub outcome: WriteOutcome,
}

impl Resolved {
    /// Its size, unless it only deletes.
    pub fn added_bytes(&self) -> Option<u64> {
        self.writes.values().any(Option::is_some).then_some(self.outcome.logical_bytes)
    }
}

/// Whether the batch's effect depends on the stored documents.
pub(super) fn reads_documents(batch: &Batch) -> bool {
    batch.delete_by_filter.is_some()
        || batch.patch_by_filter.is_some()
        || !batch.guards.is_empty()
        || !batch.patches.is_empty()
        || !batch.brought.is_empty()
        || batch.upsert_condition.is_some()
        || batch.delete_condition.is_some()
}

/// Whether the batch may leave out some of the rows that a filter of its matches.
pub(super) fn may_be_partial(batch: &Batch) -> bool {
    let patched = batch.patch_by_filter.iter().map(|(selection, _)| selection);
    patched.chain(&batch.delete_by_filter).any(|it| it.allow_partial)
}

/// A batch, and the documents to resolve it against.
pub(super) struct Resolution {
    batch: Arc<Batch>,
    /// The request's empty outcome.
    outcome: WriteOutcome,
    before: Sequenced,
    /// The size in the backlog past which a batch is refused.
    limit_bytes: u64,
    /// A partial write does no more rows than are likely to fit in this.
    partial_memory_bytes: u64,
    /// The error beyond the limit, given the batch's size and the limit.
    too_large: fn(u64, u64) -> Error,
    governor: Governor,
    tenant: Tenant,
    /// `None` for a write that reads no rows.
    tested: Option<Arc<Tested>>,
    /// Likewise. It covers the blocks that the write has fetched.
    blocks_memory: Option<Arc<Reservation>>,
    /// What a write that reads no rows holds already.
    held_bytes: u64,
    is_comparing: bool,
}

/// An error outside is about reading, and one inside is the batch's own refusal.
type Attempted = Result<Result<Resolved, Error>, ReadError>;

impl Resolution {
    /// Its memory counts against the key of the current task.
    pub fn new(
        tenure: &Tenure,
        batch: Arc<Batch>,
        outcome: WriteOutcome,
        before: Sequenced,
    ) -> Self {
        let backlog_bytes = tenure.backlog.lock().batch_limit_bytes();
        let indexer_bytes = tenure.context.cluster.view().indexer_memory_bytes();
        let foldable_bytes = indexer_bytes.map_or(u64::MAX, write_limit_bytes);
        let limit_bytes = backlog_bytes.min(foldable_bytes);
        let governor = tenure.context.memory.clone();
        let tenant = Share::current().tenant;
        Self {
            batch,
            outcome,
            before,
            limit_bytes,
            partial_memory_bytes: governor.largest_bytes(Pool::Requests),
            too_large: if foldable_bytes < backlog_bytes { too_large_to_fold } else { too_large },
            governor,
            tenant,
            tested: None,
            blocks_memory: None,
            held_bytes: 0,
            is_comparing: false,
        }
    }

    /// Says what its request holds, which waiting cannot free. Fetched blocks say so themselves.
    pub fn beside(self, held_bytes: u64) -> Self {
        Self { held_bytes, ..self }
    }

    /// If so, it also reads the rows that it writes, and leaves out those that would stay the same.
    pub fn comparing(self, is_comparing: bool) -> Self {
        Self { is_comparing, ..self }
    }

    /// Resolves the batch from what is in memory or was `fetched`. `None` if that is not enough.
    pub async fn without_fetching(
        mut self,
        tenure: &Tenure,
        fetched: Option<&Fetched>,
    ) -> Result<Option<Resolved>, Error> {
        let reader = Loader::new(&tenure.context, &tenure.name).reader();
        reader.pin(fetched.into_iter().flat_map(|fetched| fetched.blocks.iter().cloned()));
        self.partial_memory_bytes >>= 2 * fetched.map_or(0, |fetched| fetched.cuts);
        self.tested = fetched.map(|fetched| fetched.tested.clone());
        self.blocks_memory = fetched.map(|fetched| fetched.memory.clone());
        let Batch { upserts, patches, deletes, .. } = &*self.batch;
        let is_small = upserts.len() + patches.len() + deletes.len() <= INLINE_ROWS
            && self.batch.guards.is_empty()
            && self.batch.delete_by_filter.is_none()
            && self.batch.patch_by_filter.is_none();
        let inline = || within(INLINE_TIME, INLINE_BYTES, || self.resolve(&reader));
        let attempted = match is_small.then(inline).flatten() {
            Some(attempted) => attempted,
            None => tenure.context.host.compute(Lane::Write, move || self.metered(&reader)).await,
        };
        match attempted {
            Ok(resolved) => resolved.map(Some),
            Err(ReadError::Missing) => Ok(None),
            Err(error) => Err(unreadable(&paths::prefix(&tenure.name), error)),
        }
    }

    /// Resolves the batch, and adds the blocks that it needs to `fetched`. `keep` makes of the
    /// result whatever the caller wants, so that the rest is freed off the async threads.
    pub async fn fetching<T: Send + 'static>(
        mut self,
        tenure: &Tenure,
        fetched: &mut Fetched,
        keep: fn(Result<Resolved, Error>) -> T,
    ) -> Result<T, Error> {
        let mut loader = Loader::for_write(&tenure.context, &tenure.name, fetched.memory.clone());
        let (reader, committed) = (loader.reader(), self.before.committed.clone());
        reader.pin(std::mem::take(&mut fetched.blocks));
        self.partial_memory_bytes >>= 2 * fetched.cuts;
        self.tested = Some(fetched.tested.clone());
        self.blocks_memory = Some(fetched.memory.clone());
        let step = move |reader: &Reader| Ok((keep(self.metered(reader)?), reader.pinned()));
        match (loader.run_with(reader, Some(Lane::Write), step).await, committed) {
            (Err(Error::Damaged(_)), Some(old))
                if !tenure.replica.documents()?.has_segments_of(&old) =>
            {
                Err(unavailable("the write outlasted its snapshot"))
            }
            (ended, _) => {
                let (kept, blocks) = ended?;
                fetched.blocks = blocks;
                Ok(kept)
            }
        }
    }

    /// The rows that it reads and makes are charged until it returns. From then on the backlog
    /// stands for them, or they are dropped.
    fn metered(&self, reader: &Reader) -> Attempted {
        let held_bytes =
            self.blocks_memory.as_ref().map_or(self.held_bytes, |memory| memory.request_bytes());
        let memory = self.governor.reserve(Pool::Requests, self.tenant).beside(held_bytes);
        memory.cover(|| self.resolve(reader)).unwrap_or_else(|refusal| Ok(Err(refusal.into())))
    }

    fn resolve(&self, reader: &Reader) -> Attempted {
        let mut resolver = Resolver {
            batch: &self.batch,
            before: &self.before,
            lacking: self.before.lacking(&self.batch.schema),
            reader,
            writes: Writes::new(),
            written_bytes: 0,
            limit_bytes: self.limit_bytes,
            partial_memory_bytes: self.partial_memory_bytes,
            too_large: self.too_large,
            outcome: self.outcome.clone(),
        };
        match resolver.resolve(self.tested.as_deref().unwrap_or(&Tested::default())) {
            Ok(()) => {}
            Err(Unresolved::Refused(error)) => return Ok(Err(error)),
            Err(Unresolved::Read(error)) => return Err(error),
        }
        let mut writes = std::mem::take(&mut resolver.writes);
        let mut outcome = std::mem::take(&mut resolver.outcome);
        let size = |(id, document): (&Id, &Option<Document>)| {
            document.as_ref().map_or(id.0.logical_bytes(), Document::logical_bytes)
        };
        outcome.logical_bytes = writes.iter().map(size).sum();
        if self.is_comparing {
            let mut stored =
                resolver.documents(&Vec::from_iter(writes.keys().cloned()))?.into_iter();
            writes.retain(|_, document| stored.next().as_ref() != Some(document));
        }
        Ok(Ok(Resolved { writes, outcome }))
    }
}

struct Resolver<'a> {
    batch: &'a Batch,
    before: &'a Sequenced,
    lacking: Derivations<'a>,
    reader: &'a Reader,
    /// The batch's own effect so far, which its later steps see.
    writes: Writes,
    /// What that comes to in the backlog, and the most that it may.
    written_bytes: u64,
    limit_bytes: u64,
    partial_memory_bytes: u64,
    too_large: fn(u64, u64) -> Error,
    outcome: WriteOutcome,
}

#[derive(Clone, Copy)]
enum Kind {
    Upsert,
    Patch,
    Delete,
}

impl Resolver<'_> {
    fn resolve(&mut self, tested: &Tested) -> Result<(), Unresolved> {
        let filters =
            Filters::of(self.batch, self.before, &mut tested.for_subqueries.lock(), self.reader)?;
        self.check_guards(&filters.guards, &mut tested.for_guards.lock())?;
        if let Some(selection) = &filters.deleting {
            self.check_is_decidable(selection, &tested.for_undecidable_delete)?;
            self.delete_by_filter(selection, tested)?;
        }
        let patch = self.batch.patch_by_filter.as_ref().filter(|_| !self.outcome.rows_remaining);
        if let (Some(selection), Some((_, patch))) = (&filters.patching, patch) {
            self.check_is_decidable(selection, &tested.for_undecidable_patch)?;
            self.patch_by_filter(selection, patch, tested)?;
        }
        if !self.outcome.rows_remaining {
            return self.by_id();
        }
        partial::check_repeatable(self.batch, &filters, self.writes.len())?;
        self.by_id()?;
        Ok(partial::check_keeps_its_condition(&filters, self.writes.values().flatten())?)
    }

    fn delete_by_filter(
        &mut self,
        selection: &Selection,
        tested: &Tested,
    ) -> Result<(), Unresolved> {
        let ids = self.select(selection, &tested.for_delete, "delete_by_filter")?;
        self.check_voids_no_comparison(&ids)?;
        for id in ids {
            if !self.fits(selection, backlog_bytes(&id, None)) {
                break;
            }
            self.write(Kind::Delete, id, None)?;
        }
        Ok(())
    }

    /// A row that is deleted first is new to its upsert. So a condition such as "only if newer" would protect nothing.
    fn check_voids_no_comparison(&self, deleted: &[Id]) -> Result<(), Unresolved> {
        let condition = self.batch.upsert_condition.as_ref();
        let Some(condition) = condition.filter(|it| it.reads_incoming()) else { return Ok(()) };
        let upserts = self.batch.upserts.iter();
        let rows = Vec::from_iter(upserts.filter(|row| deleted.binary_search(&row.id).is_ok()));
        let stored = self.documents(&Vec::from_iter(rows.iter().map(|row| row.id.clone())))?;
        for (row, old) in rows.into_iter().zip(stored) {
            if !old.map_or(Ok(true), |old| condition.decide(&old, Some(row)))? {
                let problem = "`upsert_condition` fails for a row that `delete_by_filter` would take \
                               first: to guard the whole write, use `write_condition`";
                return Err(Error::Invalid(problem.into()).into());
            }
        }
        Ok(())
    }

    fn check_guards(
        &self,
        guards: &[Guard],
        tested: &mut Vec<TestedRows>,
    ) -> Result<(), Unresolved> {
        tested.resize_with(guards.len(), TestedRows::default);
        for (Guard { filter, refusal }, tested) in guards.iter().zip(tested) {
            if !self.matching_ids(filter, 0, tested)?.is_empty() {
                return Err(refusal.clone().into());
            }
        }
        Ok(())
    }

    fn patch_by_filter(
        &mut self,
        selection: &Selection,
        patch: &Patch,
        tested: &Tested,
    ) -> Result<(), Unresolved> {
        let ids = self.select(selection, &tested.for_patch, "patch_by_filter")?;
        if selection.allow_partial
            && (self.outcome.rows_remaining || ids.len() > self.rows_worth_reading())
        {
            return self.patch_some(selection, patch, tested);
        }
        let schema = &self.batch.schema;
        let mut rows =
            self.documents(&ids)?.into_iter().flatten().map(|it| patch.apply(it, schema));
        if !selection.allow_partial {
            return rows.try_for_each(|it| self.write(Kind::Patch, it.id.clone(), Some(it)));
        }
        // Each row gets its own copy of the patch, so each is counted before the next is made.
        let (mut patched, mut bytes, mut memory) = (Vec::new(), 0, Scratch::default());
        while let Some(row) = rows.next() {
            let row_bytes = self.size(&row.id, Some(&row));
            spend(row_bytes);
            memory.grow(row.resident_bytes());
            bytes += row_bytes;
            if self.is_too_much_for_a_part(bytes) {
                drop((rows, patched, memory));
                return self.patch_some(selection, patch, tested);
            }
            patched.push(row);
        }
        drop(memory);
        patched.into_iter().try_for_each(|it| self.write(Kind::Patch, it.id.clone(), Some(it)))
    }

    /// Does a part of a patch that matches too many rows. They may match again once they are patched,
    /// so it takes only those that it would change. Otherwise every repeat would take the same ones.
    fn patch_some(
        &mut self,
        selection: &Selection,
        patch: &Patch,
        tested: &Tested,
    ) -> Result<(), Unresolved> {
        self.outcome.rows_remaining = false;
        let filter =
            Filter::And(vec![selection.filter.clone(), patch.may_change(&self.batch.schema)]);
        let unpatched = Selection { filter, undecidable: None, ..*selection };
        let mut ids = self.select(&unpatched, &tested.for_unpatched, "patch_by_filter")?;
        self.outcome.rows_remaining |= ids.len() > self.rows_worth_reading();
        ids.truncate(self.rows_worth_reading());
        let mut has_advanced = !self.writes.is_empty();
        for document in self.documents(&ids)?.into_iter().flatten() {
            let patched = patch.apply(document.clone(), &self.batch.schema);
            if !self.fits(selection, self.size(&patched.id, Some(&patched))) {
                break;
            }
            has_advanced |= patched.differs_from(&document, &self.batch.schema);
            self.write(Kind::Patch, patched.id.clone(), Some(patched))?;
        }
        if self.outcome.rows_remaining && !has_advanced {
            let problem = "`patch_by_filter` would never get past the rows that it has already \
                           patched: leave those out in its filter";
            return Err(Unresolved::Refused(Error::Invalid(problem.into())));
        }
        Ok(())
    }

    /// A selection that may be partial stops at half of the backlog's limit.
    fn is_too_much_for_a_part(&self, further_bytes: u64) -> bool {
        self.written_bytes + further_bytes > self.limit_bytes / 2
    }

    fn fits(&mut self, selection: &Selection, bytes: u64) -> bool {
        let stop = selection.allow_partial
            && self.is_too_much_for_a_part(bytes)
            && !self.writes.is_empty();
        self.outcome.rows_remaining |= stop;
        !stop
    }

    /// More rows of the usual size than a partial patch has room for. Reading all that match could
    /// take so much memory that the patch would never get anywhere.
    fn rows_worth_reading(&self) -> usize {
        let size = self.before.committed.as_ref().map(Snapshot::size).unwrap_or_default();
        let row_bytes = size.logical_bytes / size.rows.max(1);
        let room_bytes =
            (self.limit_bytes / 2).min(self.partial_memory_bytes / RESIDENT_PER_PATCHED_BYTE);
        (room_bytes / row_bytes.max(1)) as usize + 1
    }

    fn by_id(&mut self) -> Result<(), Unresolved> {
        let Batch { upserts, patches, deletes, .. } = self.batch;
        let Batch { upsert_condition, patch_condition, delete_condition, .. } = self.batch;
        // One look-up for all three lists, so that a cold batch fetches its blocks together.
        let reads_upserted = upsert_condition.is_some() || !self.batch.brought.is_empty();
        let upsert_ids = upserts.iter().map(|row| &row.id).filter(|_| reads_upserted);
        let delete_ids = deletes.iter().filter(|_| delete_condition.is_some());
        let ids = upsert_ids.chain(patches.iter().map(|(id, _)| id)).chain(delete_ids);
        let mut found = self.documents(&ids.cloned().collect::<Vec<_>>())?.into_iter();
        let mut stored = || found.next().expect("one answer for each id");

        let holds = |condition: &Condition, old: &Document, new: Option<&Document>| {
            condition.decide(old, new).map_err(Unresolved::Refused)
        };
        let mut doubts = Doubts::about(self.batch);
        for row in upserts {
            if let Some(old) = reads_upserted.then(&mut stored).flatten() {
                if !upsert_condition.as_ref().map_or(Ok(true), |it| holds(it, &old, Some(row)))? {
                    continue;
                }
                doubts.compare(&old, row)?;
            }
            self.write(Kind::Upsert, row.id.clone(), Some(row.clone()))?;
        }
        for (id, patch) in patches {
            let Some(old) = stored() else { continue };
            if let Some(condition) = patch_condition
                && !holds(condition, &old, Some(&patch.as_row(&old)))?
            {
                continue;
            }
            let before = (!self.batch.brought.is_empty()).then(|| old.clone());
            let patched = patch.apply(old, &self.batch.schema);
            before.map(|old| doubts.compare(&old, &patched)).transpose()?;
            self.write(Kind::Patch, id.clone(), Some(patched))?;
        }
        doubts.settle()?;
        for id in deletes {
            if let Some(condition) = delete_condition
                && !stored().map_or(Ok(false), |old| holds(condition, &old, None))?
            {
                continue;
            }
            self.write(Kind::Delete, id.clone(), None)?;
        }
        Ok(())
    }

    /// What a write adds to the backlog, with the vectors that it lacks.
    fn size(&self, id: &Id, document: Option<&Document>) -> u64 {
        backlog_bytes(id, document) + document.map_or(0, |it| self.batch.schema.null_bytes(it))
    }

    fn write(&mut self, kind: Kind, id: Id, document: Option<Document>) -> Result<(), Unresolved> {
        let bytes = self.size(&id, document.as_ref());
        spend(bytes);
        hold(WRITE_BYTES + document.as_ref().map_or(0, Document::resident_bytes));
        // A later step of the batch may overwrite what an earlier one wrote.
        let replaced_bytes = self.writes.get(&id).map_or(0, |old| self.size(&id, old.as_ref()));
        self.written_bytes = self.written_bytes + bytes - replaced_bytes;
        if self.written_bytes > self.limit_bytes {
            return Err(Unresolved::Refused((self.too_large)(
                self.written_bytes,
                self.limit_bytes,
            )));
        }
        if matches!(kind, Kind::Patch) {
            document.iter().try_for_each(check_row)?;
        }
        let affected = match kind {
            Kind::Upsert => &mut self.outcome.upserted,
            Kind::Patch => &mut self.outcome.patched,
            Kind::Delete => &mut self.outcome.deleted,
        };
        let Affected { rows, ids } = affected.get_or_insert_default();
        *rows += 1;
        if self.batch.return_affected_ids {
            ids.push(id.clone());
        }
        self.writes.insert(id, document);
        Ok(())
    }

    /// Uncommitted writes, newest first.
    fn layers(&self) -> impl Iterator<Item = &Writes> {
        std::iter::once(&self.writes).chain(self.before.pending.iter().rev().map(Arc::as_ref))
    }

    fn uncommitted(&self, id: &Id) -> Option<&Option<Document>> {
        self.layers().find_map(|layer| layer.get(id))
    }

    fn documents(&self, ids: &[Id]) -> Result<Vec<Option<Document>>, ReadError> {
        let mut documents = match &self.before.committed {
            Some(snapshot) if !ids.is_empty() => snapshot.documents(ids, self.reader)?,
            _ => vec![None; ids.len()],
        };
        for (id, document) in ids.iter().zip(&mut documents) {
            if let Some(newer) = self.uncommitted(id) {
                hold(newer.as_ref().map_or(0, Document::resident_bytes));
                document.clone_from(newer);
            }
            if let Some(document) = document {
                // A write compares and patches rows as they are before they are stamped.
                document.attributes.truncate(document.own_attributes().len());
                self.lacking.complete(document);
            }
        }
        Ok(documents)
    }

    fn check_is_decidable(
        &self,
        selection: &Selection,
        tested: &Mutex<TestedRows>,
    ) -> Result<(), Unresolved> {
        let Some(filter) = &selection.undecidable else { return Ok(()) };
        match self.matching_ids(filter, 0, &mut tested.lock())?.is_empty() {
            true => Ok(()),
            false => Err(Unresolved::Refused(too_close_to_tell())),
        }
    }

    /// All that match in ascending order, or else more than `most_rows` of them.
    fn matching_ids(
        &self,
        filter: &Filter,
        most_rows: usize,
        tested: &mut TestedRows,
    ) -> Result<Vec<Id>, ReadError> {
        let mut ids = Vec::new();
        if let Some(snapshot) = &self.before.committed {
            // The filter may name attributes that this batch or a pending one adds.
            let snapshot = snapshot.append(
                self.batch.schema.clone(),
                &[],
                &mut IdLookups::unbounded(),
                self.reader,
            )?;
            let superseded: usize = self.layers().map(Writes::len).sum();
            let limit = most_rows + superseded + 1;
            ids = snapshot.matching_ids(filter, limit, tested, self.reader)?;
            ids.retain(|id| self.uncommitted(id).is_none());
        }
        let newest =
            self.layers().flat_map(Writes::keys).filter_map(|id| self.uncommitted(id)?.as_ref());
        ids.extend(
            newest
                .filter(|document| filter.matches(&self.lacking.completed(document)))
                .map(|document| document.id.clone()),
        );
        ids.sort_unstable();
        ids.dedup();
        Ok(ids)
    }

    /// The ids that match, up to the selection's limit.
    fn select(
        &mut self,
        selection: &Selection,
        tested: &Mutex<TestedRows>,
        field: &str,
    ) -> Result<Vec<Id>, Unresolved> {
        let Selection { filter, row_limit, allow_partial, .. } = selection;
        // No more than this can be written, so listing more would only take memory.
        let room_bytes = if *allow_partial { self.limit_bytes / 2 } else { self.limit_bytes };
        let rows_in_memory = match self.batch.schema.id {
            _ if !allow_partial => u64::MAX,
            ScalarType::String => self.partial_memory_bytes / SELECTED_STRING_ID_BYTES,
            _ => self.partial_memory_bytes / SELECTED_ROW_BYTES,
        };
        let most_rows = (room_bytes / MIN_DELETE_BYTES).min(rows_in_memory).max(1) as usize;
        let most_rows = most_rows.min(*row_limit);
        let mut ids = self.matching_ids(filter, most_rows, &mut tested.lock())?;
        if ids.len() > most_rows {
            if !allow_partial && ids.len() <= *row_limit {
                let bytes = ids.len() as u64 * MIN_DELETE_BYTES;
                return Err(Unresolved::Refused((self.too_large)(bytes, self.limit_bytes)));
            }
            if !allow_partial {
                return Err(Unresolved::Refused(Error::Invalid(format!(
                    "`{field}` matches more than {row_limit} rows: set `{field}_allow_partial`"
                ))));
            }
            ids.truncate(most_rows);
            self.outcome.rows_remaining = true;
        }
        Ok(ids)
    }
}
