//! The vectors that models make for writes and queries.
//!
//! Binding does no I/O, and only a schema says what is to be embedded. So binding fails with a list of what it lacks,
//! and is tried again once a node has asked the models. A request that needs none never comes this way, and a change
//! of schema in between only makes it ask again. No row with a text can reach the log without its vectors.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::limits::MAX_EMBEDDED_TEXTS;
use super::table::{Column, vector_from_literal};
use super::{Literal, Table, excerpt};
use crate::{
    AttributeId, Batch, Error, Patch, Scalar, Schema, Value, Vector, VectorAttribute, VectorId,
    Wanted, embeddings_of, refuse,
};

/// Begins `["Embed", text]`, which stands in the place of a vector.
pub const EMBED: &str = "Embed";

type VectorsByText = BTreeMap<Arc<str>, Vector>;

/// What models have given for one write.
#[derive(Clone, Debug, Default)]
pub struct Supplied {
    dimensions: BTreeMap<String, u32>,
    /// By model and length.
    vectors: BTreeMap<(String, u32), VectorsByText>,
    bytes: u64,
}

impl Supplied {
    /// Answers [`Wanted::Dimensions`].
    pub fn add_dimensions(&mut self, model: &str, dimensions: u32) {
        self.dimensions.insert(model.into(), dimensions);
    }

    /// Answers [`Wanted::Vectors`], with a vector for each of the `texts`.
    pub fn add_vectors(&mut self, model: &str, texts: &[Arc<str>], vectors: Vec<Vector>) {
        let Some(dimensions) = vectors.first().map(|it| it.0.len()) else { return };
        self.bytes += (vectors.len() * dimensions * size_of::<f32>()) as u64;
        let known = self.vectors.entry((model.into(), dimensions as u32)).or_default();
        known.extend(texts.iter().cloned().zip(vectors));
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn dimensions_of(&self, model: &str) -> Result<u32, Error> {
        let lacking = || Error::Unembedded([Wanted::Dimensions { model: model.into() }].into());
        self.dimensions.get(model).copied().ok_or_else(lacking)
    }

    /// Gives `batch` the embedded vectors that its rows did not bring. Those came from the `tables` of
    /// upserts, of patches and of the patch by filter.
    pub(super) fn fill(&self, batch: &mut Batch, tables: [Option<&Table>; 3]) -> Result<(), Error> {
        let Batch { schema, upserts, patches, patch_by_filter, .. } = batch;
        let mut wanted = Vec::new();
        for (id, vector) in schema.live_vectors() {
            let Some(embedding) = &vector.embedding else { continue };
            let Some((text, _)) = schema.attribute(&embedding.text) else { continue };
            let (model, dimensions) = (embedding.model.clone(), vector.dimensions);
            let known = self.vectors.get(&(model.clone(), dimensions));
            let mut filler = Filler { id, vector, text, known, missing: BTreeSet::new() };
            let [for_upserts, for_patches, for_filter] = tables.map(|it| asked_texts(it, vector));
            for (row, document) in upserts.iter_mut().enumerate() {
                if document.vectors.get(id).is_none() {
                    let source = for_upserts.get(&row).copied().or(as_text(document.get(text)));
                    document.set_vector(schema, id, filler.vector_of(source)?);
                }
            }
            for (row, (_, patch)) in patches.iter_mut().enumerate() {
                filler.patch(patch, for_patches.get(&row).copied())?;
            }
            if let Some((_, patch)) = patch_by_filter {
                filler.patch(patch, for_filter.get(&0).copied())?;
            }
            if !filler.missing.is_empty() {
                let texts = filler.missing.into_iter().collect();
                wanted.push(Wanted::Vectors { model, dimensions, texts });
            }
        }
        if wanted.is_empty() { Ok(()) } else { Err(Error::Unembedded(wanted.into())) }
    }
}

/// Fills one vector attribute, and notes the texts that it has no vector for.
struct Filler<'a> {
    id: VectorId,
    vector: &'a VectorAttribute,
    text: AttributeId,
    known: Option<&'a VectorsByText>,
    missing: BTreeSet<Arc<str>>,
}

impl Filler<'_> {
    fn vector_of(&mut self, text: Option<&Arc<str>>) -> Result<Option<Vector>, Error> {
        let name = &self.vector.name;
        let Some(text) = text else {
            if self.vector.presence.is_none() {
                refuse!("every row must have the vector `{name}`, or the text that it is made of");
            }
            return Ok(None);
        };
        if let Some(vector) = self.known.and_then(|it| it.get(text)) {
            return self.vector.stored(vector).map(Some);
        }
        self.missing.insert(text.clone());
        if self.missing.len() > MAX_EMBEDDED_TEXTS {
            return Err(Error::TooLarge(format!(
                "a write may embed at most {MAX_EMBEDDED_TEXTS} texts for `{name}`: send fewer rows"
            )));
        }
        Ok(None)
    }

    /// A patch that sets or clears the text does the same to the vector, unless it has its own.
    fn patch(&mut self, patch: &mut Patch, asked: Option<&Arc<str>>) -> Result<(), Error> {
        let has_own = patch.vectors.iter().any(|(id, vector)| *id == self.id && vector.is_some());
        let changed = patch.attributes.iter().find(|(id, _)| *id == self.text);
        if has_own || asked.is_none() && changed.is_none() {
            return Ok(());
        }
        let vector = self.vector_of(asked.or(changed.and_then(|(_, it)| as_text(it.as_ref()))))?;
        patch.vectors.retain(|(id, _)| *id != self.id);
        patch.vectors.push((self.id, vector));
        patch.vectors.sort_unstable_by_key(|(id, _)| *id);
        Ok(())
    }
}

fn as_text(value: Option<&Value>) -> Option<&Arc<str>> {
    if let Some(Value::Scalar(Scalar::String(text))) = value { Some(text) } else { None }
}

/// The text of a cell that is `["Embed", text]`.
fn asked_text(cell: &Literal) -> Option<&Arc<str>> {
    let Literal::List(parts) = cell else { return None };
    let [Literal::String(verb), Literal::String(text)] = &**parts else { return None };
    (**verb == *EMBED).then_some(text)
}

/// Those of the column of `vector`, by row.
fn asked_texts<'a>(
    table: Option<&'a Table>,
    vector: &VectorAttribute,
) -> BTreeMap<usize, &'a Arc<str>> {
    let cells = table.and_then(|it| it.find(&vector.name)).into_iter().flat_map(|it| &it.cells);
    cells.filter_map(|(row, cell)| Some((*row, asked_text(cell)?))).collect()
}

/// Gives `visit` the other cells of such a column.
pub(super) fn for_each_own_vector(
    column: &Column,
    attribute: &VectorAttribute,
    mut visit: impl FnMut(usize, Option<Vector>),
) -> Result<(), Error> {
    for (row, cell) in column.cells.iter().filter(|(_, cell)| asked_text(cell).is_none()) {
        let read = || attribute.stored(&vector_from_literal(&column.name, cell)?);
        visit(*row, (*cell != Literal::Null).then(read).transpose()?);
    }
    Ok(())
}

/// Who made a query's vector.
#[derive(Clone, Debug, PartialEq)]
pub enum VectorSource {
    /// Its client, or a model that its client chose for a vector that it named.
    Client,
    /// Nobody yet: the query has only a text, or examples.
    Awaited,
    /// The model that the schema named. The namespace may have been replaced since, or be another one.
    Model(Box<str>),
}

impl VectorSource {
    /// Whether `vector` can be compared with those of the attribute `name`.
    pub(super) fn check(&self, schema: &Schema, name: &str, vector: &Vector) -> Result<(), Error> {
        let fits = |model: &str| {
            schema.vector_named(name).is_some_and(|(_, it)| {
                it.model() == Some(model) && it.dimensions as usize == vector.0.len()
            })
        };
        match self {
            Self::Client => Ok(()),
            Self::Model(model) if fits(model) => Ok(()),
            _ => Err(Error::NeedsModels(schema.live_vectors().map(|(_, it)| it.clone()).collect())),
        }
    }
}

/// What a query's text is to become.
#[derive(Clone, Copy, Debug)]
pub struct EmbedTarget<'a> {
    /// The vector to search.
    pub vector: &'a VectorAttribute,
    /// The model to ask.
    pub model: &'a str,
    /// Whether the schema chose the vector or the model, and so must still agree.
    pub is_by_schema: bool,
}

impl<'a> EmbedTarget<'a> {
    /// For a query on `name`, which is a text or one of the `vectors`. A text stands for the
    /// first of its vectors that has `model`, or for the first of all.
    pub fn choose(
        vectors: &'a [VectorAttribute],
        name: &str,
        model: Option<&'a str>,
    ) -> Result<Self, Error> {
        let named = vectors.iter().find(|it| it.name == name);
        if let (Some(vector), Some(model)) = (named, model) {
            return Ok(Self { vector, model, is_by_schema: false });
        }
        let suits = |it: &&VectorAttribute| model.is_none() || it.model() == model;
        let chosen = named.or_else(|| embeddings_of(vectors, name).into_iter().find(suits));
        if let Some((vector, model)) = chosen.and_then(|it| Some((it, it.model()?))) {
            return Ok(Self { vector, model, is_by_schema: true });
        }
        let name = excerpt(name);
        match (named, model) {
            (Some(_), _) => refuse!("no model makes `{name}`: give `Embed` a `model`"),
            (None, None) => refuse!("`Embed` needs a vector, or a text with `embed`, not `{name}`"),
            (None, Some(model)) => refuse!(
                "the model `{}` does not embed `{name}`: to use it anyway, name the vector",
                excerpt(model)
            ),
        }
    }
}
