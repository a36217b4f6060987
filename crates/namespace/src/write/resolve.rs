//! Turns a batch into plain upserts and deletes, by testing its conditions and filters and applying
//! its patches. It sees every batch sequenced before it, committed or not, so writes are serializable.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_format::{ReadError, Reader};
use freshet_host::Lane;
use freshet_model::{Affected, Batch, Condition, Document, Error, Id, Selection, WriteOutcome};
use freshet_search::Snapshot;
use freshet_storage::errors::unavailable;

use crate::loader::Loader;
use crate::state::backlog_bytes;
use crate::tenure::Tenure;

/// Resolving this few rows by id takes less time than handing them to another thread.
const INLINE_RESOLVE_ROWS: usize = 256;

/// Each id's new document, or `None` for a delete.
pub(super) type Writes = BTreeMap<Id, Option<Document>>;

/// The documents as the next batch finds them.
#[derive(Clone)]
pub(super) struct Sequenced {
    /// `None` if the namespace is not created yet.
    pub committed: Option<Snapshot>,
    /// What is sequenced after the snapshot, oldest first.
    pub pending: Vec<Arc<Writes>>,
}

pub(super) struct Resolved {
    pub writes: Writes,
    pub outcome: WriteOutcome,
}

/// Why a batch was not resolved.
enum Unresolved {
    Read(ReadError),
    Refused(Error),
}

impl From<ReadError> for Unresolved {
    fn from(error: ReadError) -> Self {
        Self::Read(error)
    }
}

/// Whether the batch's effect depends on the stored documents.
pub(super) fn reads_documents(batch: &Batch) -> bool {
    batch.delete_by_filter.is_some()
        || batch.patch_by_filter.is_some()
        || !batch.patches.is_empty()
        || batch.upsert_condition.is_some()
        || batch.delete_condition.is_some()
}

/// Resolves `batch`, fetching the blocks that it needs. `outcome` is the request's empty outcome.
pub(super) async fn fetch_and_resolve(
    tenure: &Tenure,
    batch: Arc<Batch>,
    outcome: WriteOutcome,
    before: Sequenced,
) -> Result<Resolved, Error> {
    let rows = batch.upserts.len() + batch.deletes.len();
    let lane = (reads_documents(&batch) || rows > INLINE_RESOLVE_ROWS).then_some(Lane::Write);
    let room_bytes = tenure.backlog.lock().limit_bytes() / 2;
    let mut loader = Loader::new(&tenure.context, &tenure.name);
    let committed = before.committed.clone();
    let resolved = loader.run(lane, move |reader| {
        match resolve(&batch, outcome.clone(), &before, room_bytes, reader) {
            Ok(resolved) => Ok(Ok(resolved)),
            Err(Unresolved::Refused(error)) => Ok(Err(error)),
            Err(Unresolved::Read(error)) => Err(error),
        }
    });
    match (resolved.await, committed) {
        (Err(Error::Damaged(_)), Some(old))
            if !tenure.replica.documents()?.has_segments_of(&old) =>
        {
            Err(unavailable("the write outlasted its snapshot"))
        }
        (resolved, _) => resolved?,
    }
}

/// `outcome` is the request's empty outcome. A partial patch stops before `room_bytes`.
fn resolve(
    batch: &Batch,
    outcome: WriteOutcome,
    before: &Sequenced,
    room_bytes: u64,
    reader: &Reader,
) -> Result<Resolved, Unresolved> {
    let mut resolver = Resolver { batch, before, reader, writes: Writes::new(), outcome };
    resolver.by_filter(room_bytes)?;
    resolver.by_id()?;
    let Resolver { writes, mut outcome, .. } = resolver;
    let size = |(id, document): (&Id, &Option<Document>)| {
        document.as_ref().map_or(id.0.logical_bytes(), Document::logical_bytes)
    };
    outcome.logical_bytes = writes.iter().map(size).sum();
    Ok(Resolved { writes, outcome })
}

struct Resolver<'a> {
    batch: &'a Batch,
    before: &'a Sequenced,
    reader: &'a Reader,
    /// The batch's own effect so far, which its later steps see.
    writes: Writes,
    outcome: WriteOutcome,
}

#[derive(Clone, Copy)]
enum Kind {
    Upsert,
    Patch,
    Delete,
}

impl Resolver<'_> {
    fn by_filter(&mut self, mut room_bytes: u64) -> Result<(), Unresolved> {
        if let Some(selection) = &self.batch.delete_by_filter {
            for id in self.select(selection, "delete_by_filter")? {
                if !self.fits(selection, backlog_bytes(&id, None), &mut room_bytes) {
                    break;
                }
                self.write(Kind::Delete, id, None);
            }
        }
        if let Some((selection, patch)) = &self.batch.patch_by_filter {
            let ids = self.select(selection, "patch_by_filter")?;
            for document in self.documents(&ids)?.into_iter().flatten() {
                let patched = patch.apply(document, &self.batch.schema);
                if !self.fits(
                    selection,
                    backlog_bytes(&patched.id, Some(&patched)),
                    &mut room_bytes,
                ) {
                    break;
                }
                self.write(Kind::Patch, patched.id.clone(), Some(patched));
            }
        }
        Ok(())
    }

    /// A selection that may be partial stops short of being too large for the backlog.
    fn fits(&mut self, selection: &Selection, bytes: u64, room_bytes: &mut u64) -> bool {
        let stop = selection.allow_partial && bytes > *room_bytes && !self.writes.is_empty();
        *room_bytes = room_bytes.saturating_sub(bytes);
        self.outcome.rows_remaining |= stop;
        !stop
    }

    fn by_id(&mut self) -> Result<(), ReadError> {
        let Batch { upserts, patches, deletes, .. } = self.batch;
        let Batch { upsert_condition, patch_condition, delete_condition, .. } = self.batch;
        // One look-up for all three lists, so that a cold batch fetches its blocks together.
        let upsert_ids = upserts.iter().map(|row| &row.id).filter(|_| upsert_condition.is_some());
        let delete_ids = deletes.iter().filter(|_| delete_condition.is_some());
        let ids = upsert_ids.chain(patches.iter().map(|(id, _)| id)).chain(delete_ids);
        let mut found = self.documents(&ids.cloned().collect::<Vec<_>>())?.into_iter();
        let mut stored = || found.next().expect("one answer for each id");

        for row in upserts {
            let holds =
                |condition: &Condition| stored().is_none_or(|old| condition.holds(&old, Some(row)));
            if upsert_condition.as_ref().is_none_or(holds) {
                self.write(Kind::Upsert, row.id.clone(), Some(row.clone()));
            }
        }
        for (id, patch) in patches {
            let Some(old) = stored() else { continue };
            let holds =
                |condition: &Condition| condition.holds(&old, Some(&patch.as_row(id.clone())));
            if patch_condition.as_ref().is_none_or(holds) {
                self.write(Kind::Patch, id.clone(), Some(patch.apply(old, &self.batch.schema)));
            }
        }
        for id in deletes {
            let holds =
                |condition: &Condition| stored().is_some_and(|old| condition.holds(&old, None));
            if delete_condition.as_ref().is_none_or(holds) {
                self.write(Kind::Delete, id.clone(), None);
            }
        }
        Ok(())
    }

    fn write(&mut self, kind: Kind, id: Id, document: Option<Document>) {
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
                document.clone_from(newer);
            }
        }
        Ok(documents)
    }

    /// The ids that match, up to the selection's limit.
    fn select(&mut self, selection: &Selection, field: &str) -> Result<Vec<Id>, Unresolved> {
        let Selection { filter, row_limit, allow_partial } = selection;
        let mut ids = Vec::new();
        if let Some(snapshot) = &self.before.committed {
            // The filter may name attributes that this batch or a pending one adds.
            let snapshot = snapshot.append(self.batch.schema.clone(), &[], self.reader)?;
            let superseded: usize = self.layers().map(Writes::len).sum();
            ids = snapshot.matching_ids(filter, row_limit + superseded + 1, self.reader)?;
            ids.retain(|id| self.uncommitted(id).is_none());
        }
        let newest =
            self.layers().flat_map(Writes::keys).filter_map(|id| self.uncommitted(id)?.as_ref());
        ids.extend(
            newest.filter(|document| filter.matches(document)).map(|document| document.id.clone()),
        );
        ids.sort_unstable();
        ids.dedup();
        if ids.len() > *row_limit {
            if !allow_partial {
                return Err(Unresolved::Refused(Error::Invalid(format!(
                    "`{field}` matches more than {row_limit} rows: set `{field}_allow_partial`"
                ))));
            }
            ids.truncate(*row_limit);
            self.outcome.rows_remaining = true;
        }
        Ok(ids)
    }
}
