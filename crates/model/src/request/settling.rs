//! What a namespace's first upsert fixes for good: the type of the id, the vectors that every row has,
//! and their metric.
//!
//! Writes before that one may declare any of them. What they leave unsaid has a stand-in, which is safe
//! only because an [unsettled](Schema::unsettled) namespace stores no row and no delete.

use std::sync::Arc;

use super::limits::MAX_VECTORS;
use super::{DeclaredType, Operations, VECTOR};
use crate::{
    Error, Id, Metric, Packing, ScalarType, Schema, Vector, VectorAttribute, VectorId, refuse,
};

impl Operations {
    /// The schema that a missing namespace starts from.
    pub(super) fn blank_schema(&self) -> Schema {
        let blank = Schema::new(ScalarType::Uint, Vec::new(), Vec::new());
        let encryption = self.encryption.clone().flatten();
        Schema { shards: self.shards, encryption, unsettled: true, untyped_id: true, ..blank }
    }

    /// Adds to an unsettled schema what this write says of the id, the metric and the vectors.
    pub(super) fn fill_in(&self, schema: &mut Arc<Schema>) -> Result<(), Error> {
        if schema.untyped_id
            && let Some(id) = self.id_type()
        {
            let schema = Arc::make_mut(schema);
            (schema.id, schema.untyped_id) = (id, false);
        }
        for metric in self.declarations().filter_map(|it| it.metric) {
            give_metric(schema, metric)?;
        }
        self.add_required_vectors(schema)
    }

    /// The type that the id is declared with, or else that of the first upsert.
    fn id_type(&self) -> Option<ScalarType> {
        match self.declaration("id").and_then(|declaration| declaration.declared_type) {
            Some(DeclaredType::Value(declared)) => Some(declared.element),
            _ => self.upserts.as_ref()?.ids.first().map(|Id(id)| id.scalar_type()),
        }
    }

    /// Adds the vectors that are declared, and the attribute `vector` if rows have it. Nullable ones are
    /// added along with the other declarations, as they would be in any later write.
    fn add_required_vectors(&self, schema: &mut Arc<Schema>) -> Result<(), Error> {
        let declared = self.declarations().filter(|declaration| declaration.is_vector());
        for name in declared.map(|it| it.name.as_str()).chain([VECTOR]) {
            let is_taken = schema.vector_named(name).is_some() || schema.attribute(name).is_some();
            if is_taken || self.declaration(name).is_some_and(|it| it.nullable == Some(true)) {
                continue;
            }
            let Some((dimensions, precision)) = self.vector_type(name)? else { continue };
            if schema.vectors.len() == MAX_VECTORS {
                refuse!("cannot add `{name}`: a namespace may have at most {MAX_VECTORS} vectors");
            }
            let metric = schema.given_metric.unwrap_or(Metric::DEFAULT);
            // `vector` comes first and the others follow by name, since the order of a JSON object's
            // keys means nothing.
            let place = schema.vectors.partition_point(|it| {
                it.presence.is_none() && (it.name != VECTOR, &*it.name) < (name != VECTOR, name)
            });
            let vector = VectorAttribute::new(name, dimensions, precision, metric);
            Arc::make_mut(schema).vectors.insert(place, vector);
        }
        Ok(())
    }
}

impl Schema {
    /// Fixes an unsettled schema as it is, or refuses if it still has a stand-in.
    pub fn settle(&mut self) -> Result<(), Error> {
        if self.untyped_id {
            refuse!(
                "creating a namespace with no rows needs the type of `id` in `schema`: declare it, \
                 or send the schema with the first rows"
            );
        }
        if self.metric().is_none() && !self.vectors.is_empty() {
            refuse!("the first write with vectors needs `distance_metric`");
        }
        (self.unsettled, self.is_metric_assumed) = (false, false);
        self.given_metric = self.given_metric.filter(|_| self.metric().is_none());
        Ok(())
    }

    /// That of a vector of any kind that is added now, and is `declared` with this one.
    pub(super) fn metric_for_new(&self, declared: Option<Metric>) -> Option<Metric> {
        self.metric().or(declared).or(self.given_metric)
    }

    /// Whether `name` is the vector that the first upsert may yet bring.
    pub(super) fn awaits_vector(&self, name: &str) -> bool {
        self.unsettled && name == VECTOR && self.vector_named(name).is_none()
    }

    /// The vector attribute `name`, which `query` must fit. One that is awaited gets the first unused
    /// id, in which a search finds nothing.
    pub(super) fn vector_for(&self, name: &str, query: &Vector) -> Result<Option<VectorId>, Error> {
        match self.vector_named(name) {
            Some((id, declared)) => declared.check(query).map(|()| Some(id)),
            None => Ok(self.awaits_vector(name).then_some(VectorId(self.vectors.len() as u8))),
        }
    }

    pub(super) fn check_metric(&self, given: Option<Metric>) -> Result<(), Error> {
        check_same_metric(self.metric(), given)
    }
}

/// Takes in a metric that a write names. A settled namespace that has never had a vector is bound by none, and
/// only keeps the latest for its first.
pub(super) fn give_metric(schema: &mut Arc<Schema>, metric: Metric) -> Result<(), Error> {
    let is_assumed = schema.unsettled && schema.is_metric_assumed;
    if schema.metric().is_some() && !is_assumed {
        return schema.check_metric(Some(metric));
    }
    if schema.given_metric != Some(metric) || is_assumed {
        let schema = Arc::make_mut(schema);
        (schema.given_metric, schema.is_metric_assumed) = (Some(metric), false);
        schema.vectors.iter_mut().for_each(|vector| vector.metric = metric);
        for attribute in &mut schema.attributes {
            if let Some(Packing::Multi(stored)) = &mut attribute.packing {
                stored.metric = metric;
            }
        }
    }
    Ok(())
}

pub(super) fn check_same_metric(own: Option<Metric>, given: Option<Metric>) -> Result<(), Error> {
    match own.zip(given) {
        Some((own, given)) if own != given => {
            refuse!("`distance_metric` must be the namespace's, which is {}", own.name())
        }
        _ => Ok(()),
    }
}
