//! Writes. Binding one either refuses all of it or gives a [`Batch`] that no rule can refuse later,
//! other than its guards and the row limit of a by-filter operation.

use std::sync::Arc;

use super::binder::{Binder, Purpose};
use super::brought::Brought;
use super::deriving::{add_paths_to, guards_of_widening};
use super::format_9::{check_precisions, use_format_9};
use super::limits::{MAX_DELETE_BY_FILTER_ROWS, MAX_PATCH_BY_FILTER_ROWS, MAX_SHORT_ID_BYTES};
use super::packed::to_packed;
use super::row_text::check_row;
use super::table::{check_distinct, check_value_count};
use super::{Declaration, DeclaredType, Expression, Literal, Supplied, Table, VECTOR, embedding};
use crate::{
    Affected, ArrayEdit, Attribute, AttributeId, Batch, Condition, Document, Encryption, Error,
    Filter, Guard, Id, Metric, Name, Patch, ScalarType, Schema, Selection, Value, Vector,
    VectorAttribute, Vectors, WriteOutcome, refuse, too_close_to_tell,
};

/// The parts of a write, as the client gave them.
#[derive(Clone, Debug, Default)]
pub struct Operations {
    /// `schema`
    pub schema: Option<Vec<Declaration>>,
    /// `distance_metric`
    pub metric: Option<Metric>,
    /// `sharding.num_shards`
    pub shards: Option<u16>,
    /// `encryption`
    pub encryption: Option<Encryption>,
    /// Whether a missing namespace is created (`true`) or an error (`false`). Left out, it is
    /// created by upserts, or by a schema or a key that would otherwise be lost.
    pub create_namespace: Option<bool>,
    /// The `none_match` of `write_condition`
    pub none_match: Option<Expression>,
    /// `delete_by_filter`
    pub delete_by_filter: Option<ByFilter>,
    /// `patch_by_filter`. The table has the patch as its row 0, and no ids.
    pub patch_by_filter: Option<(ByFilter, Table)>,
    /// `upsert_rows` and `upsert_columns`
    pub upserts: Option<Table>,
    /// `patch_rows` and `patch_columns`
    pub patches: Option<Table>,
    /// `deletes`. The table has only ids.
    pub deletes: Option<Table>,
    /// `upsert_condition`
    pub upsert_condition: Option<Expression>,
    /// `patch_condition`
    pub patch_condition: Option<Expression>,
    /// `delete_condition`
    pub delete_condition: Option<Expression>,
    /// `return_affected_ids`
    pub return_affected_ids: bool,
    /// Whether the reply is the schema, as it is for an update of that alone.
    pub returns_schema: bool,
}

/// The documents that a by-filter operation asks for.
#[derive(Clone, Debug)]
pub struct ByFilter {
    /// Which.
    pub filter: Expression,
    /// Whether to do a part if there are too many.
    pub allow_partial: bool,
}

/// A write or a schema update that has passed every check that needs no schema.
#[derive(Clone, Debug)]
pub struct WriteRequest(Operations, Supplied);

impl WriteRequest {
    /// Checks the parts, and does the work that [`Self::bind`] need not repeat.
    pub fn new(operations: Operations) -> Result<Self, Error> {
        if operations.tables().next().is_none()
            && operations.delete_by_filter.is_none()
            && operations.schema.is_none()
            && operations.create_namespace.is_none()
        {
            refuse!("the write is empty: give it upserts, patches, deletes or a schema");
        }
        operations.check_conditions()?;
        operations.schema.iter().flatten().try_for_each(Declaration::check)?;
        check_distinct(operations.tables().flat_map(|table| &table.ids))?;
        operations.upserts.iter().chain(&operations.patches).for_each(Table::prepare_vectors);
        Ok(Self(operations, Supplied::default()))
    }

    /// Where to put what [`Error::Unembedded`] has asked for.
    pub fn supplied(&mut self) -> &mut Supplied {
        &mut self.1
    }

    /// Whether applying it takes more than the ids of the rows that are already there.
    pub fn reads_rows(&self) -> bool {
        let operations = &self.0;
        operations.patches.is_some()
            || operations.none_match.is_some()
            || operations.patch_by_filter.is_some()
            || operations.delete_by_filter.is_some()
            || operations.upsert_condition.is_some()
            || operations.delete_condition.is_some()
    }

    /// What it uses that could leave something which a build from before `format-8` cannot deal with.
    /// `schema` is the one after it.
    pub fn use_of_format_8(&self, schema: &Schema) -> Option<String> {
        let is_long = |id: &Id| id.0.as_text().is_some_and(|it| it.len() > MAX_SHORT_ID_BYTES);
        if self.0.none_match.is_some() {
            Some("a `write_condition`".into())
        } else if self.ids().any(is_long) {
            Some(format!("an id of more than {MAX_SHORT_ID_BYTES} bytes"))
        } else if schema.has_newer_tokenizer() {
            Some("the tokenizer `kuromoji`, `smartcn` or `nori`".into())
        } else {
            schema.has_newer_types().then(|| "a sparse vector, a multi-vector, a `json` attribute, or a fraction in an `int`,".into())
        }
    }

    /// See [`Operations::returns_schema`].
    pub fn returns_schema(&self) -> bool {
        self.0.returns_schema
    }

    /// Whether it could make its namespace larger.
    pub fn may_add(&self) -> bool {
        let Operations { upserts, patches, patch_by_filter, .. } = &self.0;
        upserts.iter().chain(patches).any(|table| table.rows() > 0) || patch_by_filter.is_some()
    }

    /// Whether all that it does is to upsert rows and add to the schema, whatever is there.
    pub fn only_upserts(&self) -> bool {
        let Operations { deletes, return_affected_ids, .. } = &self.0;
        !self.reads_rows() && !self.removes() && deletes.is_none() && !return_affected_ids
    }

    /// Whether it asks for a customer's key.
    pub fn names_a_key(&self) -> bool {
        matches!(self.0.encryption, Some(Some(_)))
    }

    /// Whether it asks to delete rows, or to drop an attribute.
    pub fn removes(&self) -> bool {
        self.0.deletes.as_ref().is_some_and(|table| table.rows() > 0)
            || self.0.delete_by_filter.is_some()
            || self.drops_an_attribute()
    }

    /// Whether its schema drops an attribute or a vector.
    fn drops_an_attribute(&self) -> bool {
        self.0.declarations().any(|declaration| declaration.drop)
    }

    /// The ids that it lists. Those of its by-filter operations are not known.
    pub fn ids(&self) -> impl Iterator<Item = &Id> {
        self.0.tables().flat_map(|table| &table.ids)
    }

    /// Whether it would create a namespace that does not exist.
    pub fn creates(&self) -> bool {
        self.0.create_namespace.unwrap_or_else(|| self.0.has_upserts() || self.0.declares())
    }

    /// Checks the write against `schema` (`None`: the namespace does not exist) and infers what it
    /// adds. `Ok(None)` means that it neither creates the namespace nor fails: the reply is then
    /// [`Self::empty_outcome`]. Borrowed, because a write is bound again if its owner changes.
    pub fn bind(&self, name: &Name, schema: Option<&Arc<Schema>>) -> Result<Option<Batch>, Error> {
        self.bind_in(name, schema, false)
    }

    /// As [`Self::bind`], in a cluster that may have `format-9` on.
    pub fn bind_in(
        &self,
        name: &Name,
        schema: Option<&Arc<Schema>>,
        has_format_9: bool,
    ) -> Result<Option<Batch>, Error> {
        let operations = &self.0;
        let exists_after = schema.is_some() || self.creates();
        let before = match schema {
            Some(schema) => schema.clone(),
            None if operations.create_namespace == Some(false) => {
                return Err(Error::NotFound(name.to_string()));
            }
            None if exists_after && !operations.has_upserts() && !operations.declares() => {
                refuse!(
                    "creating a namespace with no rows needs a `schema`, such as the type of `id`"
                );
            }
            None => Arc::new(operations.blank_schema()),
        };
        let mut schema = operations.declare_all(before.clone())?;
        if has_format_9 && let Some(declarations) = &operations.schema {
            use_format_9(declarations, &mut schema, &before);
        }
        check_precisions(operations.declarations(), &schema, has_format_9)?;
        self.1.declare(operations, &before, &mut schema)?;
        if schema.unsettled {
            // There is no row to patch or delete, so those are only checked, and imply no type. Its
            // filters may name attributes that the first rows will bring, which is no error.
            operations.bind_rows(operations.infer_all(&before, schema.clone())?)?;
            return exists_after.then(|| Operations::default().bind_rows(schema)).transpose();
        }
        let mut batch = operations.bind_rows(operations.infer_all(&before, schema)?)?;
        operations.bind_filters(&mut batch)?;
        batch.guards.extend(guards_of_widening(&batch.schema, before.attributes.len()));
        // Last, so that no model is called for a write that is refused anyway.
        let brought = self.1.fill(&mut batch, operations.row_tables())?;
        batch.brought = Brought::new(brought, &self.1);
        Ok(Some(batch))
    }

    /// Zero rows for each kind of operation that the request uses, and `None` for the others.
    pub fn empty_outcome(&self) -> WriteOutcome {
        let Operations { upserts, patches, deletes, patch_by_filter, delete_by_filter, .. } =
            &self.0;
        WriteOutcome {
            upserted: upserts.is_some().then(Affected::default),
            patched: (patches.is_some() || patch_by_filter.is_some()).then(Affected::default),
            deleted: (deletes.is_some() || delete_by_filter.is_some()).then(Affected::default),
            ..WriteOutcome::default()
        }
    }

    /// Roughly the size of the rows that the request holds.
    pub fn logical_bytes(&self) -> u64 {
        self.0.tables().map(|table| table.logical_bytes).sum::<u64>() + self.1.bytes()
    }
}

impl Operations {
    pub(super) fn tables(&self) -> impl Iterator<Item = &Table> {
        let by_filter = self.patch_by_filter.iter().map(|(_, patch)| patch);
        self.upserts.iter().chain(&self.patches).chain(by_filter).chain(&self.deletes)
    }

    /// The upserts, the patches and the patch by filter.
    fn row_tables(&self) -> [Option<&Table>; 3] {
        let by_filter = self.patch_by_filter.as_ref().map(|(_, patch)| patch);
        [self.upserts.as_ref(), self.patches.as_ref(), by_filter]
    }

    pub(super) fn has_upserts(&self) -> bool {
        has_rows(&self.upserts)
    }

    /// Whether it says anything that later writes count on. If a key were dropped, their rows would be stored without it.
    fn declares(&self) -> bool {
        self.declarations().any(|declaration| !declaration.drop)
            || matches!(self.encryption, Some(Some(_)))
    }

    /// A condition governs only its own list of rows. Beside a by-filter operation of its kind, or with
    /// no such list, it would seem to protect rows that the rest of the write then changes.
    fn check_conditions(&self) -> Result<(), Error> {
        let (deletes, patches) = (self.delete_by_filter.is_some(), self.patch_by_filter.is_some());
        let kinds = [
            ("upsert_condition", &self.upsert_condition, &self.upserts, false),
            ("patch_condition", &self.patch_condition, &self.patches, patches),
            ("delete_condition", &self.delete_condition, &self.deletes, deletes),
        ];
        let has_unguarded_rows =
            kinds.iter().any(|(_, condition, list, _)| condition.is_none() && has_rows(list));
        for (name, condition, list, has_own_filter) in kinds {
            let is_idle = !has_rows(list);
            if condition.is_some() && (has_own_filter || is_idle && (deletes || patches)) {
                refuse!(
                    "`{name}` applies only to rows that are listed by id, not to this by-filter \
                     operation: join it to the filter with `And`, or send two writes"
                );
            }
            if condition.is_some() && list.is_none() && has_unguarded_rows {
                refuse!(
                    "`{name}` does not apply to any of this write's rows, which would be changed \
                     unconditionally: use the condition of their own kind"
                );
            }
        }
        Ok(())
    }

    fn bind_rows(&self, schema: Arc<Schema>) -> Result<Batch, Error> {
        let none = Table::default();
        let first_id = self.tables().flat_map(|table| &table.ids).next();
        let id_type =
            first_id.filter(|_| schema.untyped_id).map_or(schema.id, |Id(id)| id.scalar_type());
        let patch_table = self.patches.as_ref().unwrap_or(&none);
        let patch_ids = patch_table.typed_ids(id_type)?;
        let patches = bind_patches(patch_table, patch_ids.len(), &schema)?;
        let upserts = bind_upserts(self.upserts.as_ref().unwrap_or(&none), &schema)?;
        let deletes = self.deletes.as_ref().unwrap_or(&none).typed_ids(id_type)?;
        if schema.id == ScalarType::Uuid {
            // Two different strings can be one uuid.
            let upsert_ids = upserts.iter().map(|document| &document.id);
            check_distinct(upsert_ids.chain(&patch_ids).chain(&deletes))?;
        }
        Ok(Batch {
            schema,
            guards: Vec::new(),
            delete_by_filter: None,
            patch_by_filter: None,
            upserts,
            patches: patch_ids.into_iter().zip(patches).collect(),
            deletes,
            upsert_condition: None,
            patch_condition: None,
            delete_condition: None,
            brought: Brought::default(),
            return_affected_ids: self.return_affected_ids,
        })
    }

    fn bind_filters(&self, batch: &mut Batch) -> Result<(), Error> {
        let schema = &*batch.schema;
        let binder = &Binder::new(schema, Purpose::Write);
        if let Some(filter) = &self.none_match {
            let (surely, possibly) = bind_for_all_rows(filter, binder)?;
            batch.guards.push(Guard { filter: surely, refusal: Error::ConditionFailed });
            batch
                .guards
                .extend(possibly.map(|filter| Guard { filter, refusal: too_close_to_tell() }));
        }
        if let Some(by_filter) = &self.delete_by_filter {
            batch.delete_by_filter = Some(by_filter.bind(binder, MAX_DELETE_BY_FILTER_ROWS)?);
        }
        if let Some((by_filter, table)) = &self.patch_by_filter {
            let selection = by_filter.bind(binder, MAX_PATCH_BY_FILTER_ROWS)?;
            let patch = bind_patches(table, 1, schema)?.pop().unwrap_or_default();
            batch.patch_by_filter = Some((selection, patch));
        }
        let condition = |expression: &Option<Expression>| {
            let Some(expression) = expression else { return Ok::<_, Error>(None) };
            let bind = || expression.bind_condition(binder).map(Box::new);
            Ok(Some(match binder.surely_and_possibly(bind)? {
                (surely, None) => *surely,
                (surely, Some(possibly)) => Condition::Uncertain { surely, possibly },
            }))
        };
        batch.upsert_condition = condition(&self.upsert_condition)?;
        batch.patch_condition = condition(&self.patch_condition)?;
        batch.delete_condition = condition(&self.delete_condition)?;
        Ok(())
    }
}

impl ByFilter {
    fn bind(&self, binder: &Binder, row_limit: usize) -> Result<Selection, Error> {
        let (filter, possibly) = bind_for_all_rows(&self.filter, binder)?;
        let undecidable =
            possibly.map(|it| Filter::And(vec![it, Filter::Not(Box::new(filter.clone()))]));
        Ok(Selection { filter, undecidable, row_limit, allow_partial: self.allow_partial })
    }
}

/// The rows that surely match, and if that may be too close to tell, those that possibly do.
fn bind_for_all_rows(
    filter: &Expression,
    binder: &Binder,
) -> Result<(Filter, Option<Filter>), Error> {
    binder.with_subqueries(|| binder.surely_and_possibly(|| filter.bind(binder)))
}

fn has_rows(list: &Option<Table>) -> bool {
    list.as_ref().is_some_and(|table| table.rows() > 0)
}

fn bind_upserts(table: &Table, schema: &Schema) -> Result<Vec<Document>, Error> {
    let blank = |id| Document { id, vectors: Vectors::NONE, attributes: Vec::new() };
    let mut documents: Vec<_> = table.typed_ids(schema.id)?.into_iter().map(blank).collect();
    for_each_cell(table, schema, |row, (id, attribute), literal| {
        documents[row].attributes.extend(typed(literal, attribute, row)?.map(|value| (id, value)));
        Ok(())
    })?;
    for (id, attribute) in schema.live_vectors() {
        let mut count = 0;
        for_each_vector(table, attribute, |row, vector| {
            count += usize::from(vector.is_some());
            documents[row].set_vector(schema, id, vector);
        })?;
        if count != documents.len() && attribute.presence.is_none() && attribute.model().is_none() {
            refuse!("every upserted row must have the vector `{}`", attribute.name);
        }
    }
    let derivations = schema.derivations(0);
    documents.iter_mut().for_each(|document| derivations.complete(document));
    documents.iter().try_for_each(check_row)?;
    Ok(documents)
}

fn bind_patches(table: &Table, rows: usize, schema: &Schema) -> Result<Vec<Patch>, Error> {
    let is_nullable = |name| schema.vector_named(name).is_some_and(|(_, it)| it.presence.is_some());
    let mut vectors = schema.live_vectors().map(|(_, vector)| vector.name.as_str()).chain([VECTOR]);
    if let Some(vector) = vectors.find(|name| table.find(name).is_some() && !is_nullable(name)) {
        refuse!(
            "a patch cannot change the vector `{vector}`, which is not `nullable`: upsert the whole document"
        );
    }
    let mut patches = vec![Patch::default(); rows];
    for_each_cell(table, schema, |row, (id, attribute), literal| {
        match literal {
            Literal::Edit(arrays) if attribute.array && attribute.packing.is_none() => {
                let [added, removed] = arrays.each_ref().map(|it| typed(it, attribute, row));
                let elements =
                    |value: Option<Value>| value.map_or(Vec::new(), |it| it.elements().into());
                patches[row].edits.push((id, ArrayEdit::new(elements(added?), elements(removed?))));
            }
            _ => patches[row].attributes.push((id, typed(literal, attribute, row)?)),
        }
        Ok(())
    })?;
    for (id, attribute) in schema.live_vectors() {
        for_each_vector(table, attribute, |row, vector| patches[row].vectors.push((id, vector)))?;
    }
    add_paths_to(&mut patches, schema);
    Ok(patches)
}

/// Gives `visit` each row that has a cell for `attribute`, with its vector unless that is null.
fn for_each_vector(
    table: &Table,
    attribute: &VectorAttribute,
    mut visit: impl FnMut(usize, Option<Vector>),
) -> Result<(), Error> {
    let Some(column) = table.find(&attribute.name) else { return Ok(()) };
    if attribute.model().is_some() && column.vectors().is_err() {
        return embedding::for_each_own_vector(column, attribute, visit);
    }
    let mut vectors = column.vectors()?.iter();
    for (row, literal) in &column.cells {
        let vector = if matches!(literal, Literal::Null) { None } else { vectors.next() };
        visit(*row, vector.map(|vector| attribute.stored(vector)).transpose()?);
    }
    Ok(())
}

/// Gives `visit` each cell with its row, in ascending order of attribute. A column that is not in
/// the schema is a vector, or has only nulls.
fn for_each_cell(
    table: &Table,
    schema: &Schema,
    mut visit: impl FnMut(usize, (AttributeId, &Attribute), &Literal) -> Result<(), Error>,
) -> Result<(), Error> {
    let columns = table.columns.iter();
    let mut columns: Vec<_> =
        columns.filter_map(|column| Some((schema.attribute(&column.name)?, column))).collect();
    columns.sort_unstable_by_key(|((id, _), _)| *id);
    let arrays = columns.iter().filter(|((_, attribute), _)| attribute.array);
    let arrays = arrays.flat_map(|(_, column)| column.values()).flat_map(Literal::parts);
    check_value_count(arrays.filter_map(Literal::array_length).sum())?;

    for (attribute, column) in columns {
        column.cells.iter().try_for_each(|(row, literal)| visit(*row, attribute, literal))?;
    }
    Ok(())
}

/// The cell of that `row` as a value of `attribute`, unless it is null.
fn typed(literal: &Literal, attribute: &Attribute, row: usize) -> Result<Option<Value>, Error> {
    let value = match attribute.packing {
        Some(packing) => to_packed(literal, &attribute.name, packing)?,
        None => literal.to_value(attribute.value_type()),
    };
    if value.is_none() && !matches!(literal, Literal::Null) {
        let (name, shown) = (&attribute.name, DeclaredType::from(attribute));
        let hint = literal.hint(attribute.element);
        refuse!("attribute `{name}` has type {shown}, but row {row} has {literal}{hint}");
    }
    Ok(value)
}
