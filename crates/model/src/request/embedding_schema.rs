//! What `embed` does to a schema.
//!
//! A vector keeps its model, even after `"embed": null`, since two models' vectors cannot be compared. So a change
//! of model adds a second vector to the text. Writers that declare only the old one then fill both.

use std::sync::Arc;

use super::limits::MAX_EMBEDDED_VECTORS;
use super::{Declaration, DeclaredType, EmbedDeclaration, Operations, Supplied, excerpt};
use crate::{
    Embedding, Error, Metric, Precision, ScalarType, Schema, ValueType, VectorAttribute, refuse,
};

const DEFAULT_PRECISION: Precision = Precision::F16;
const STRING: ValueType = ValueType { element: ScalarType::String, array: false };

impl Supplied {
    /// Gives `schema`, which has the write's other declarations, its embeddings. The write found the schema `before`.
    pub(super) fn declare(
        &self,
        operations: &Operations,
        before: &Schema,
        schema: &mut Arc<Schema>,
    ) -> Result<(), Error> {
        for declaration in operations.declarations() {
            let (text, Some(embeds)) = (&declaration.name, &declaration.embed) else { continue };
            if embeds.is_empty() && schema.vectors.iter().any(|it| it.embeds(text)) {
                Arc::make_mut(schema).stop_embedding(text);
            }
            for embed in embeds {
                Declaring { operations, supplied: self, before, text, embed }.apply(schema)?;
            }
        }
        Ok(())
    }
}

impl Declaration {
    /// Notes which model has made its vectors, in a `schema` that has its attribute.
    pub(super) fn declare_model(&self, schema: &mut Arc<Schema>) -> Result<(), Error> {
        let (name, Some(model)) = (&self.name, &self.model) else { return Ok(()) };
        let Some((id, vector)) = schema.vector_named(name) else {
            refuse!("`model` is only for a vector of a known type: to embed `{name}`, use `embed`");
        };
        check_same_model(vector, model)?;
        if vector.made_by().is_none() {
            Arc::make_mut(schema).vectors[usize::from(id.0)].earlier_model = Some(model.clone());
        }
        Ok(())
    }
}

fn check_same_model(vector: &VectorAttribute, model: &str) -> Result<(), Error> {
    match vector.made_by().filter(|it| *it != model) {
        Some(own) => refuse!(
            "`{}` may hold vectors of `{own}`, which cannot be compared with those of `{}`: use \
             another vector, or drop this one first",
            vector.name,
            excerpt(model)
        ),
        None => Ok(()),
    }
}

struct Declaring<'a> {
    operations: &'a Operations,
    supplied: &'a Supplied,
    before: &'a Schema,
    text: &'a str,
    embed: &'a EmbedDeclaration,
}

impl Declaring<'_> {
    fn apply(&self, schema: &mut Arc<Schema>) -> Result<(), Error> {
        let Self { text, embed, .. } = *self;
        if schema.attribute(text).is_none_or(|(_, it)| it.value_type() != STRING) {
            refuse!("`embed` needs the type string, which `{text}` does not have");
        }
        let name = self.vector_name(schema)?;
        let existing = schema.vector_named(&name).map(|(_, vector)| vector);
        existing.map(|vector| self.check_type(vector)).transpose()?;
        match existing.and_then(|it| it.embedding.as_ref()) {
            Some(present) if present.text == text && present.model == embed.model => return Ok(()),
            Some(Embedding { text, model, .. }) => refuse!(
                "`{name}` holds `{text}` as embedded by `{model}`, which cannot be changed: name \
                 another vector in `embed.attribute`"
            ),
            None => {}
        }
        existing.map(|vector| check_same_model(vector, &embed.model)).transpose()?;
        if schema.vectors.iter().filter(|it| it.model().is_some()).count() >= MAX_EMBEDDED_VECTORS {
            refuse!("a namespace may have at most {MAX_EMBEDDED_VECTORS} embedded vectors");
        }
        let most = self.supplied.dimensions_of(&embed.model)?;
        let dimensions = existing.map(|it| it.dimensions).or(embed.dimensions).unwrap_or(most);
        if dimensions > most {
            refuse!("the model `{}` gives {most} dimensions, not {dimensions}", embed.model);
        }
        if existing.is_none() {
            self.add_vector(schema, &name, dimensions)?;
        }
        let (id, _) = schema.vector_named(&name).expect("it was there, or has been added");
        let ranks = schema.vectors.iter().filter_map(|it| Some(it.embedding.as_ref()?.rank));
        let rank = ranks.max().map_or(0, |last| last.saturating_add(1));
        let embedding = Embedding { text: text.into(), model: embed.model.clone(), rank };
        Arc::make_mut(schema).vectors[usize::from(id.0)].embedding = Some(embedding);
        Ok(())
    }

    fn vector_name(&self, schema: &Schema) -> Result<String, Error> {
        let Self { text, embed, before, .. } = *self;
        let is_alike = |it: &&VectorAttribute| it.embeds(text) && it.model() == Some(&embed.model);
        let alike = schema.vectors.iter().find(is_alike).map(|it| &it.name);
        if let Some(name) = embed.attribute.as_ref().or(alike) {
            return Ok(name.clone());
        }
        // Its rows would silently be missing from searches.
        if !before.unsettled && before.attribute(text).is_some() {
            refuse!(
                "rows may already have `{text}`, and `{}` would not embed those: name a vector in \
                 `embed.attribute`, and fill it with `freshet embed`",
                excerpt(&embed.model)
            );
        }
        Ok(embed.vector_name(text))
    }

    fn check_type(&self, vector: &VectorAttribute) -> Result<(), Error> {
        let (name, shown) = (&vector.name, DeclaredType::from(vector));
        if self.embed.dimensions.is_some_and(|it| it != vector.dimensions)
            || self.embed.precision.is_some_and(|it| it != vector.precision)
        {
            refuse!("`embed.dims` and `embed.dtype` must agree with `{name}`, which is {shown}");
        }
        if vector.precision == Precision::I8 {
            refuse!("`{name}` is {shown}, but a model's vectors need f16 or f32");
        }
        Ok(())
    }

    /// It is nullable, as its text is.
    fn add_vector(&self, schema: &mut Arc<Schema>, name: &str, length: u32) -> Result<(), Error> {
        let precision = self.embed.precision.unwrap_or(DEFAULT_PRECISION);
        let given = schema.metric_for_new(None);
        let metric = Some(given.unwrap_or(Metric::DEFAULT));
        let declaration = Declaration {
            name: name.into(),
            declared_type: Some(DeclaredType::Vector(length, precision)),
            ann: Some(true),
            nullable: Some(true),
            metric,
            ..Declaration::default()
        };
        declaration.check()?;
        if schema.unsettled && given.is_none() {
            let schema = Arc::make_mut(schema);
            (schema.given_metric, schema.is_metric_assumed) = (metric, true);
        }
        self.operations.add_vector(schema, &declaration)
    }
}
