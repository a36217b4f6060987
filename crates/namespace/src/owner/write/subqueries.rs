//! The subqueries in a write's filters. All see the documents as the batch finds them, before any of its own changes.

use std::borrow::Cow;
use std::collections::BTreeMap;

use freshet_format::Reader;
use freshet_governor::{sort, spend};
use freshet_model::{Batch, Changes, Document, Filter, Guard, Scalar, Select, Selected, Selection};
use freshet_search::{Chunk, IdLookups, TestedRows};

use super::sequenced::{Sequenced, Unresolved};

/// Roughly what it takes to note an uncommitted id.
const PENDING_ID_NANOS: u64 = 100;

/// The parts of a batch that test all the documents.
#[derive(Clone)]
pub(super) struct Filters<'a> {
    pub guards: Cow<'a, [Guard]>,
    pub deleting: Option<Cow<'a, Selection>>,
    pub patching: Option<Cow<'a, Selection>>,
    pub had_subqueries: bool,
}

impl<'a> Filters<'a> {
    /// Those of `batch`, with each subquery replaced by its values.
    pub fn of(
        batch: &'a Batch,
        before: &Sequenced,
        tested: &mut Vec<TestedRows>,
        reader: &Reader,
    ) -> Result<Self, Unresolved> {
        let mut filters = Self {
            guards: batch.guards.as_slice().into(),
            deleting: batch.delete_by_filter.as_ref().map(Cow::Borrowed),
            patching: batch.patch_by_filter.as_ref().map(|(it, _)| Cow::Borrowed(it)),
            had_subqueries: false,
        };
        if !filters.all().any(Filter::has_subqueries) {
            return Ok(filters);
        }
        filters.had_subqueries = true;
        let (documents, mut selected) =
            (Documents::new(batch, before, reader)?, Selected::default());
        let mut answered = 0;
        // Each turn takes away one level of nesting.
        while let selects @ [_, ..] = &Select::innermost(filters.all())[..] {
            tested.resize_with(tested.len().max(answered + selects.len()), TestedRows::default);
            let each = selects.iter().zip(&mut tested[answered..]);
            let values = each.map(|(select, tested)| documents.values(select, tested, reader));
            let values = selected.extend(values.collect::<Result<_, _>>()?)?;
            filters.all_mut().for_each(|filter| filter.fill(selects, values));
            answered += selects.len();
        }
        Ok(filters)
    }

    fn all(&self) -> impl Iterator<Item = &Filter> {
        let selections = self.deleting.iter().chain(&self.patching);
        let selections = selections.flat_map(|it| it.undecidable.iter().chain([&it.filter]));
        self.guards.iter().map(|guard| &guard.filter).chain(selections)
    }

    fn all_mut(&mut self) -> impl Iterator<Item = &mut Filter> {
        let selections = self.deleting.iter_mut().chain(&mut self.patching).map(Cow::to_mut);
        let selections =
            selections.flat_map(|it| it.undecidable.iter_mut().chain([&mut it.filter]));
        self.guards.to_mut().iter_mut().map(|guard| &mut guard.filter).chain(selections)
    }
}

/// Each live document once: in the snapshot, or else among the uncommitted ones.
struct Documents<'a> {
    committed: Option<freshet_search::Snapshot>,
    uncommitted: Vec<Cow<'a, Document>>,
}

impl<'a> Documents<'a> {
    fn new(batch: &Batch, before: &'a Sequenced, reader: &Reader) -> Result<Self, Unresolved> {
        let writes = before.pending.iter().flat_map(|writes| writes.iter());
        let mut newest = BTreeMap::new();
        newest.extend(writes.inspect(|_| spend(PENDING_ID_NANOS)));
        // Unlike an id, a value does not tell which row it came from, so the replaced rows are hidden first.
        let deletes = newest.keys().copied().cloned().collect();
        let hiding = Chunk::new(&batch.schema, Changes { upserts: Vec::new(), deletes });
        let hiding = [hiding.map_err(freshet_format::ReadError::from)?];
        let committed = before.committed.as_ref().map(|snapshot| {
            snapshot.append(batch.schema.clone(), &hiding, &mut IdLookups::unbounded(), reader)
        });
        let lacking = before.lacking(&batch.schema);
        let uncommitted = newest.into_values().flatten().map(|it| lacking.completed(it)).collect();
        Ok(Self { committed: committed.transpose()?, uncommitted })
    }

    fn values(
        &self,
        Select { field, filter }: &Select,
        tested: &mut TestedRows,
        reader: &Reader,
    ) -> Result<Vec<Scalar>, Unresolved> {
        let stored =
            self.committed.as_ref().map(|it| it.matching_values(*field, filter, tested, reader));
        let mut values = stored.transpose()?.unwrap_or_default();
        let matching = self.uncommitted.iter().filter(|document| filter.matches(document));
        values.extend(matching.flat_map(|document| document.field(*field)).flatten().cloned());
        sort(&mut values);
        values.dedup();
        Ok(values)
    }
}
