//! The schema that a write leaves behind: the old one, plus what it declares, plus what its values
//! imply. No attribute ever changes its number, or the type of any value, and a write that adds nothing
//! gets the old `Arc` back.

use std::sync::Arc;

use super::deriving::{check_is_no_path, was_widened_from, widen_if};
use super::embedding::own_cells;
use super::limits::{MAX_VECTORS, MAX_VECTORS_EVER, MAX_VECTORS_OF_ONE_NAME};
use super::nesting::check_nesting;
use super::new_attribute::add_attribute;
use super::packed::declare_packed;
use super::settling::give_metric;
use super::table::{Column, vector_from_literal};
use super::{Declaration, DeclaredType, Literal, Operations, VECTOR, unsupported};
use crate::text::TextOptions;
use crate::{
    Attribute, Error, Metric, Precision, ScalarType, Schema, ValueType, VectorAttribute, refuse,
};

const STRINGS: ValueType = ValueType { element: ScalarType::String, array: true };

impl Operations {
    /// The type that the vector `name` is declared with, or else that of its first value.
    pub(super) fn vector_type(&self, name: &str) -> Result<Option<(u32, Precision)>, Error> {
        let column = self.upserts.as_ref().and_then(|upserts| upserts.find(name));
        let mut cells = column.into_iter().flat_map(own_cells).map(|(_, cell)| cell);
        let first = cells.find(|it| **it != Literal::Null).map(|it| vector_from_literal(name, it));
        let first = first.transpose()?;
        Ok(match self.declaration(name).and_then(|declaration| declaration.declared_type) {
            Some(DeclaredType::Vector(dimensions, precision)) => Some((dimensions, precision)),
            _ => first.map(|vector| (vector.0.len() as u32, Precision::F32)),
        })
    }

    /// `schema` with this write's declarations. If the write has upserts, the result is settled.
    pub(super) fn declare_all(&self, mut schema: Arc<Schema>) -> Result<Arc<Schema>, Error> {
        self.metric.map(|metric| give_metric(&mut schema, metric)).transpose()?;
        if schema.unsettled {
            self.fill_in(&mut schema)?;
        }
        if self.shards.is_some() && self.shards != schema.shards {
            refuse!("`sharding` is fixed by a namespace's first write, and cannot be changed");
        }
        if self.encryption.as_ref().is_some_and(|asked| *asked != schema.encryption) {
            refuse!(
                "`encryption` is fixed by a namespace's first write: to change it, copy the namespace"
            );
        }
        for declaration in self.declarations() {
            self.declare(&mut schema, declaration)?;
            declaration.declare_model(&mut schema)?;
        }
        // A vector that is declared with its own may have come after the write's was noted.
        schema.check_metric(self.metric)?;
        if schema.unsettled && (self.has_upserts() || self.declarations().any(|it| it.settles)) {
            Arc::make_mut(&mut schema).settle()?;
        }
        Ok(schema)
    }

    /// The `declared` schema with what this write's values imply. The write found the schema `before`.
    pub(super) fn infer_all(
        &self,
        before: &Schema,
        declared: Arc<Schema>,
    ) -> Result<Arc<Schema>, Error> {
        let mut schema = declared.clone();
        for column in self.tables().flat_map(|table| &table.columns) {
            let name = &*column.name;
            if schema.vector_named(name).is_some() || schema.attribute(name).is_some() {
                check_is_no_path(&schema, name)?;
                settle_type(&mut schema, name, || self.infer(name));
                self.widen_for_values(&mut schema, name)?;
                continue;
            }
            if name == VECTOR && column.values().next().is_some() {
                return Err(late_vector(name));
            }
            if schema.times_dropped(name) > 0 && column.values().next().is_some() {
                refuse!("the vector `{name}` was dropped: leave it out, or declare it in `schema`");
            }
            if let Some(value_type) = self.infer(name) {
                add_attribute(&mut schema, name, value_type)?;
            } else if column.values().any(|value| matches!(value, Literal::Json(_))) {
                let what = format!("an array of arrays, or multi-vector, in `{name}`");
                refuse!("{}, unless its type is declared, such as json", unsupported(&what));
            } else if column.values().any(|value| value.array_length() != Some(0)) {
                refuse!("attribute `{name}` must be a scalar or an array without nulls");
            } else if column.values().next().is_some() {
                add_untyped_array(&mut schema, name)?;
            }
        }
        let patches = self.patches.iter().chain(self.patch_by_filter.iter().map(|it| &it.1));
        let patched = patches.flat_map(|table| &table.columns).map(|column| &*column.name);
        check_nesting([before, &declared, &schema], patched)?;
        Ok(schema)
    }

    fn declare(&self, schema: &mut Arc<Schema>, declaration: &Declaration) -> Result<(), Error> {
        let name = declaration.name.as_str();
        check_is_no_path(schema, name)?;
        if declaration.drop {
            return drop_attribute(schema, name);
        }
        if name == "id" {
            let id_type = ValueType { element: schema.id, array: false };
            return check_same_type(declaration, DeclaredType::Value(id_type));
        }
        if declare_packed(schema, declaration)? {
            return Ok(());
        }
        if let Some((id, vector)) = schema.vector_named(name) {
            schema.check_metric(declaration.metric)?;
            check_same_type(declaration, vector.into())?;
            if !declaration.is_vector() {
                refuse!("vector attribute `{name}` must be declared with `\"ann\": true`");
            }
            if declaration.nullable.is_some_and(|nullable| nullable != vector.presence.is_some()) {
                refuse!("cannot change whether the vector `{name}` is `nullable`");
            }
            let target = declaration.recall_target.or(vector.recall_target);
            if target != vector.recall_target {
                Arc::make_mut(schema).vectors[usize::from(id.0)].recall_target = target;
            }
            return Ok(());
        }
        if declaration.is_vector() {
            return self.add_vector(schema, declaration);
        }
        let is_new = schema.attribute(name).is_none();
        if is_new && declaration.declared_type == Some(DeclaredType::UntypedArray) {
            add_untyped_array(schema, name)?;
        }
        settle_type(schema, name, || match declaration.declared_type {
            Some(DeclaredType::Value(declared)) => Some(declared),
            _ => declaration.searches_text().then_some(STRINGS),
        });
        widen_if(schema, name, |wide| {
            declaration.declared_type == Some(DeclaredType::Value(wide))
        })?;
        let index = match (schema.attribute(name), declaration.declared_type) {
            (Some((id, it)), Some(declared)) if was_widened_from(schema, it, declared) => {
                usize::from(id.0)
            }
            (Some((id, attribute)), _) => {
                check_same_type(declaration, attribute.into())?;
                usize::from(id.0)
            }
            (None, Some(DeclaredType::Value(declared))) => add_attribute(schema, name, declared)?,
            (None, _) => match self.infer(name) {
                Some(inferred) => add_attribute(schema, name, inferred)?,
                None => refuse!("new attribute `{name}` needs a `type` in `schema`"),
            },
        };
        let attribute = with_options(&schema.attributes[index], declaration, is_new)?;
        if attribute != schema.attributes[index] {
            Arc::make_mut(schema).attributes[index] = attribute;
        }
        declaration.declare_paths(schema)
    }

    /// Adds a vector to a schema whose documents, if it has any, lack it.
    pub(super) fn add_vector(
        &self,
        schema: &mut Arc<Schema>,
        declaration: &Declaration,
    ) -> Result<(), Error> {
        let name = declaration.name.as_str();
        let is_nullable = declaration.nullable == Some(true);
        if !is_nullable && !schema.unsettled {
            return Err(late_vector(name));
        }
        // `fill_in` has added each required vector that it could. This one says only what the first
        // upsert will imply.
        let has_options = is_nullable || declaration.recall_target.is_some();
        if schema.awaits_vector(name) && !has_options && !self.has_upserts() {
            return Ok(());
        }
        if let Some((_, attribute)) = schema.attribute(name) {
            refuse!(
                "cannot change the type of `{name}` from {} to a vector",
                DeclaredType::from(attribute)
            );
        }
        if schema.vectors.len() == MAX_VECTORS_EVER {
            refuse!("cannot add `{name}`: with dropped ones, there are {MAX_VECTORS_EVER} vectors");
        }
        if schema.times_dropped(name) >= MAX_VECTORS_OF_ONE_NAME {
            refuse!("cannot add `{name}`: it was dropped {MAX_VECTORS_OF_ONE_NAME} times");
        }
        if schema.live_vectors().count() == MAX_VECTORS {
            refuse!("cannot add `{name}`: a namespace may have at most {MAX_VECTORS} vectors");
        }
        let (dimensions, precision) = match declaration.declared_type {
            Some(DeclaredType::Vector(dimensions, precision)) => (dimensions, precision),
            _ if let Some(implied) = self.vector_type(name)? => implied,
            _ => refuse!("new attribute `{name}` needs a `type` in `schema`"),
        };
        let given = schema.metric_for_new(declaration.metric);
        let Some(metric) = given.or(schema.unsettled.then_some(Metric::DEFAULT)) else {
            refuse!("the first write with vectors needs `distance_metric`");
        };
        let vector = VectorAttribute::new(name, dimensions, precision, metric);
        let vector = VectorAttribute { recall_target: declaration.recall_target, ..vector };
        Arc::make_mut(schema).add_nullable_vector(vector);
        schema.check_metric(declaration.metric)
    }

    /// Widens the attribute `name` if a value needs that, unless this very write declares its type.
    fn widen_for_values(&self, schema: &mut Arc<Schema>, name: &str) -> Result<(), Error> {
        widen_if(schema, name, |wide| {
            let columns = self.tables().filter_map(|table| table.find(name));
            let mut values = columns.flat_map(|column| column.values());
            let declared = || self.declaration(name).and_then(|it| it.declared_type);
            values.any(|it| it.inferred_type() == Some(wide))
                && !matches!(declared(), Some(DeclaredType::Value(_)))
        })
    }

    /// The type of the first value that suggests one, widened if a fraction follows integers, or an object anything.
    fn infer(&self, name: &str) -> Option<ValueType> {
        let columns = self.tables().filter_map(|table| table.find(name));
        let mut types = columns.flat_map(Column::values).filter_map(Literal::inferred_type);
        let first = types.next()?;
        Some(types.fold(first, |so_far, next| match (so_far.element, next.element) {
            (_, ScalarType::Json) => next,
            (ScalarType::Int, ScalarType::Float) => ValueType { element: next.element, ..so_far },
            _ => so_far,
        }))
    }

    pub(super) fn declarations(&self) -> impl Iterator<Item = &Declaration> {
        self.schema.iter().flatten()
    }

    pub(super) fn declaration(&self, name: &str) -> Option<&Declaration> {
        self.declarations().find(|declaration| declaration.name == name)
    }
}

/// An attribute that `is_new` and has its text searched is not filterable unless that is asked for.
fn with_options(
    attribute: &Attribute,
    declaration: &Declaration,
    is_new: bool,
) -> Result<Attribute, Error> {
    let full_text_search = match &declaration.full_text_search {
        Some(Some(setting)) => Some(text_options(attribute, setting)?.to_setting()),
        Some(None) => None,
        None => attribute.full_text_search.clone(),
    };
    let glob = declaration.glob.unwrap_or(attribute.glob);
    let regex = declaration.regex.unwrap_or(attribute.regex);
    let fuzzy = declaration.fuzzy.unwrap_or(attribute.fuzzy);
    let has_patterns = glob || regex || fuzzy;
    if has_patterns && attribute.element != ScalarType::String {
        refuse!("`glob`, `regex` and `fuzzy` need text, but `{}` is not a string", attribute.name);
    }
    let is_searched = has_patterns || full_text_search.is_some();
    let is_opaque = !attribute.element.is_comparable();
    let by_default = if is_new { !is_searched && !is_opaque } else { attribute.filterable };
    let filterable = declaration.filterable.unwrap_or(by_default);
    if filterable && is_opaque {
        let Attribute { name, element, .. } = attribute;
        refuse!("`{name}` has the type {element}, which cannot be `filterable`");
    }
    Ok(Attribute { filterable, full_text_search, glob, regex, fuzzy, ..attribute.clone() })
}

fn text_options(attribute: &Attribute, setting: &str) -> Result<TextOptions, Error> {
    let name = &attribute.name;
    if attribute.element != ScalarType::String {
        refuse!("`full_text_search` needs text, but `{name}` is not a string");
    }
    match TextOptions::parse(setting, attribute.text_options()) {
        Ok(options) if options.analysis().is_pre_tokenized() && !attribute.array => {
            refuse!("`pre_tokenized_array` needs the type []string, but `{name}` is a string")
        }
        Ok(options) => Ok(options),
        Err(problem) => refuse!("`full_text_search` of `{name}`: {problem}"),
    }
}

fn check_same_type(declaration: &Declaration, current: DeclaredType) -> Result<(), Error> {
    match declaration.declared_type {
        Some(DeclaredType::UntypedArray) if matches!(current, DeclaredType::Value(it) if it.array || it.element == ScalarType::Json) => {
            Ok(())
        }
        Some(declared) if declared != current => {
            refuse!("cannot change the type of `{}` from {current} to {declared}", declaration.name)
        }
        _ => Ok(()),
    }
}

fn add_untyped_array(schema: &mut Arc<Schema>, name: &str) -> Result<(), Error> {
    let index = add_attribute(schema, name, STRINGS)?;
    Arc::make_mut(schema).attributes[index].untyped = true;
    Ok(())
}

/// Gives an untyped array the type that is now `known`, provided that it is an array's.
fn settle_type(schema: &mut Arc<Schema>, name: &str, known: impl FnOnce() -> Option<ValueType>) {
    if let Some((id, Attribute { untyped: true, .. })) = schema.attribute(name)
        && let Some(ValueType { element, array: true }) = known()
    {
        let attribute = &mut Arc::make_mut(schema).attributes[usize::from(id.0)];
        (attribute.element, attribute.untyped) = (element, false);
    }
}

fn drop_attribute(schema: &mut Arc<Schema>, name: &str) -> Result<(), Error> {
    if name == "id" {
        refuse!("cannot drop `id`: every row needs one");
    }
    if let Some((id, _)) = schema.attribute(name) {
        Arc::make_mut(schema).drop_attribute(id);
    } else if let Some((id, _)) = schema.vector_named(name) {
        Arc::make_mut(schema).drop_vector(id);
    }
    Ok(())
}

fn late_vector(name: &str) -> Error {
    Error::Invalid(format!(
        "cannot add the vector `{name}`: after a namespace's first write, it must be declared \
         with `\"nullable\": true`"
    ))
}
