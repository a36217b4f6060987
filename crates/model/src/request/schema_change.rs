//! The schema that a write leaves behind: the old one, plus what it declares, plus what its values
//! imply. No attribute ever changes its number, or the type of any value, and a write that adds nothing
//! gets the old `Arc` back.

use std::sync::Arc;

use super::limits::{MAX_ATTRIBUTES, MAX_ATTRIBUTES_EVER, MAX_VECTORS};
use super::table::Column;
use super::{Declaration, DeclaredType, Literal, Operations, VECTOR};
use crate::text::TextOptions;
use crate::{
    Attribute, Error, Id, Metric, Precision, Scalar, ScalarType, Schema, ValueType,
    VectorAttribute, refuse,
};

const STRINGS: ValueType = ValueType { element: ScalarType::String, array: true };

impl Operations {
    /// The id and the vectors, which a namespace's first write fixes. If the write does not
    /// `create` the namespace, what it leaves unsaid does not matter.
    pub(super) fn first_schema(&self, create: bool) -> Result<Schema, Error> {
        let declared = self.declaration("id").and_then(|declaration| declaration.declared_type);
        let id = match (declared, self.tables().flat_map(|table| &table.ids).next()) {
            (Some(DeclaredType::Value(value_type)), _) => value_type.element,
            (_, Some(Id(Scalar::String(_)))) => ScalarType::String,
            (_, None) if create => return Err(untyped_id()),
            _ => ScalarType::Uint,
        };
        Ok(Schema {
            shards: self.shards,
            ..Schema::new(id, self.first_vectors(create)?, Vec::new())
        })
    }

    /// Refuses to create a namespace by its `schema` alone, if that leaves open what only a first write
    /// can settle. Such a client expects its first rows to do that.
    pub(super) fn check_schema_suffices(&self, schema: &Schema) -> Result<(), Error> {
        if self.declaration("id").is_none_or(|it| it.declared_type.is_none()) {
            return Err(untyped_id());
        }
        if self.metric.is_some() && schema.vectors.is_empty() {
            refuse!(
                "creating a namespace with no rows and a `distance_metric` needs its vector in \
                 `schema`: declare it, or send the schema with the first rows"
            );
        }
        Ok(())
    }

    /// The vectors that are declared, and the attribute `vector` if rows have it. That one comes
    /// first and the others follow by name, since the order of a JSON object's keys means nothing.
    fn first_vectors(&self, create: bool) -> Result<Vec<VectorAttribute>, Error> {
        let declared = || self.declarations().filter(|declaration| declaration.is_vector());
        let mut names: Vec<&str> = declared().map(|it| it.name.as_str()).chain([VECTOR]).collect();
        names.sort_unstable_by_key(|name| (*name != VECTOR, *name));
        names.dedup();
        // These are added along with the other declarations, as they would be in any later write.
        names.retain(|name| self.declaration(name).is_none_or(|it| it.nullable != Some(true)));
        let metric = self.metric.or_else(|| declared().find_map(|declaration| declaration.metric));
        let mut vectors = Vec::new();
        for name in names {
            let Some((dimensions, precision)) = self.vector_type(name)? else { continue };
            if vectors.len() == MAX_VECTORS {
                refuse!("cannot add `{name}`: a namespace may have at most {MAX_VECTORS} vectors");
            }
            let metric = match metric {
                Some(metric) => metric,
                None if create => refuse!("the first write with vectors needs `distance_metric`"),
                None => Metric::Cosine,
            };
            vectors.push(VectorAttribute::new(name, dimensions, precision, metric));
        }
        Ok(vectors)
    }

    /// The type that the vector `name` is declared with, or else that of its first value.
    fn vector_type(&self, name: &str) -> Result<Option<(u32, Precision)>, Error> {
        let column = self.upserts.as_ref().and_then(|upserts| upserts.find(name));
        let first = column.map(Column::vectors).transpose()?.and_then(<[_]>::first);
        Ok(match self.declaration(name).and_then(|declaration| declaration.declared_type) {
            Some(DeclaredType::Vector(dimensions, precision)) => Some((dimensions, precision)),
            _ => first.map(|vector| (vector.0.len() as u32, Precision::F32)),
        })
    }

    /// `schema` with this write's declarations and inferences.
    pub(super) fn extend_schema(&self, mut schema: Arc<Schema>) -> Result<Arc<Schema>, Error> {
        if let Some(vector) = schema.vectors.first() {
            vector.check_metric(self.metric)?;
        }
        if self.shards.is_some() && self.shards != schema.shards {
            refuse!("`sharding` is fixed by a namespace's first write, and cannot be changed");
        }
        for declaration in self.declarations() {
            self.declare(&mut schema, declaration)?;
        }
        for column in self.tables().flat_map(|table| &table.columns) {
            let name = &*column.name;
            if schema.vector_named(name).is_some() || schema.attribute(name).is_some() {
                settle_type(&mut schema, name, || self.infer(name));
                continue;
            }
            if name == VECTOR && column.values().next().is_some() {
                return Err(late_vector(name));
            }
            if let Some(value_type) = self.infer(name) {
                add_attribute(&mut schema, name, value_type)?;
            } else if column.values().any(|value| value.array_length() != Some(0)) {
                refuse!("attribute `{name}` must be a scalar or an array without nulls");
            } else if column.values().next().is_some() {
                add_untyped_array(&mut schema, name)?;
            }
        }
        Ok(schema)
    }

    fn declare(&self, schema: &mut Arc<Schema>, declaration: &Declaration) -> Result<(), Error> {
        let name = declaration.name.as_str();
        if declaration.drop {
            return drop_attribute(schema, name);
        }
        if name == "id" {
            let id_type = ValueType { element: schema.id, array: false };
            return check_same_type(declaration, DeclaredType::Value(id_type));
        }
        if let Some((id, vector)) = schema.vector_named(name) {
            vector.check_metric(declaration.metric)?;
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
        let index = match (schema.attribute(name), declaration.declared_type) {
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
        Ok(())
    }

    /// Adds a vector to a schema whose documents, if it has any, lack it.
    fn add_vector(&self, schema: &mut Arc<Schema>, declaration: &Declaration) -> Result<(), Error> {
        let name = declaration.name.as_str();
        if declaration.nullable != Some(true) {
            return Err(late_vector(name));
        }
        if let Some((_, attribute)) = schema.attribute(name) {
            refuse!(
                "cannot change the type of `{name}` from {} to a vector",
                DeclaredType::from(attribute)
            );
        }
        if schema.vectors.len() == MAX_VECTORS {
            refuse!("cannot add `{name}`: a namespace may have at most {MAX_VECTORS} vectors");
        }
        let Some((dimensions, precision)) = self.vector_type(name)? else {
            refuse!("new attribute `{name}` needs a `type` in `schema`");
        };
        let existing = schema.vectors.first().map(|vector| vector.metric);
        let Some(metric) = existing.or(self.metric).or(declaration.metric) else {
            refuse!("the first write with vectors needs `distance_metric`");
        };
        let vector = VectorAttribute::new(name, dimensions, precision, metric);
        vector.check_metric(declaration.metric)?;
        let vector = VectorAttribute { recall_target: declaration.recall_target, ..vector };
        Arc::make_mut(schema).add_nullable_vector(vector);
        Ok(())
    }

    /// The type of the first value that suggests one, widened if a fraction follows integers.
    fn infer(&self, name: &str) -> Option<ValueType> {
        let columns = self.tables().filter_map(|table| table.find(name));
        let mut types = columns.flat_map(Column::values).filter_map(Literal::inferred_type);
        let first = types.next()?;
        let widen =
            first.element == ScalarType::Int && types.any(|it| it.element == ScalarType::Float);
        Some(if widen { ValueType { element: ScalarType::Float, ..first } } else { first })
    }

    fn declarations(&self) -> impl Iterator<Item = &Declaration> {
        self.schema.iter().flatten()
    }

    fn declaration(&self, name: &str) -> Option<&Declaration> {
        self.declarations().find(|declaration| declaration.name == name)
    }
}

impl VectorAttribute {
    pub(super) fn check_metric(&self, metric: Option<Metric>) -> Result<(), Error> {
        if metric.is_some_and(|metric| metric != self.metric) {
            refuse!("`distance_metric` must be the namespace's, which is {}", self.metric.name());
        }
        Ok(())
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
    let is_bytes = attribute.element == ScalarType::Bytes;
    let by_default = if is_new { !is_searched && !is_bytes } else { attribute.filterable };
    let filterable = declaration.filterable.unwrap_or(by_default);
    if filterable && is_bytes {
        refuse!("`{}` has the type bytes, which cannot be `filterable`", attribute.name);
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
        Some(DeclaredType::UntypedArray) if matches!(current, DeclaredType::Value(it) if it.array) => {
            Ok(())
        }
        Some(declared) if declared != current => {
            refuse!("cannot change the type of `{}` from {current} to {declared}", declaration.name)
        }
        _ => Ok(()),
    }
}

fn add_attribute(
    schema: &mut Arc<Schema>,
    name: &str,
    value_type: ValueType,
) -> Result<usize, Error> {
    let index = schema.attributes.len();
    if index >= MAX_ATTRIBUTES_EVER {
        refuse!(
            "cannot add `{name}`: with dropped ones, there are {MAX_ATTRIBUTES_EVER} attributes"
        );
    }
    if index >= MAX_ATTRIBUTES && schema.live_attributes().count() >= MAX_ATTRIBUTES {
        refuse!("cannot add `{name}`: a namespace may have at most {MAX_ATTRIBUTES} attributes");
    }
    Arc::make_mut(schema).attributes.push(Attribute::new(name, value_type));
    Ok(index)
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
    if name == "id" || schema.vector_named(name).is_some() {
        refuse!("cannot drop `{name}`: the id and the vectors stay for ever");
    }
    if let Some((id, attribute)) = schema.attribute(name) {
        // With no name and no options, it has no index either.
        let nameless = Attribute::new("", attribute.value_type());
        let dropped = Attribute { dropped: true, filterable: false, ..nameless };
        Arc::make_mut(schema).attributes[usize::from(id.0)] = dropped;
    }
    Ok(())
}

fn late_vector(name: &str) -> Error {
    Error::Invalid(format!(
        "cannot add the vector `{name}`: after a namespace's first write, it must be declared \
         with `\"nullable\": true`"
    ))
}

fn untyped_id() -> Error {
    Error::Invalid(
        "creating a namespace with no rows needs the type of `id` in `schema`: declare it, or send \
         the schema with the first rows"
            .into(),
    )
}
