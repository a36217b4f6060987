//! The vectors that models make for writes and queries.
//!
//! Binding does no I/O, and only a schema says what is to be embedded. So binding fails with a list of what it lacks,
//! and is tried again once a node has asked the models. A request that needs none never comes this way, and a change
//! of schema in between only makes it ask again. No row with a text can reach the log without its vectors.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_governor::hold;

use super::limits::MAX_EMBEDDED_TEXTS;
use super::table::{Column, vector_from_literal};
use super::{Literal, Table, excerpt};
use crate::{
    AttributeId, Batch, Error, Id, MadeOf, Patch, Scalar, Schema, Value, Vector, VectorAttribute,
    VectorId, Wanted, embeddings_of, refuse,
};

/// Begins `["Embed", text]`, which stands in the place of a vector.
pub const EMBED: &str = "Embed";

/// Ends `["Embed", text, "if_stored"]`, by which a patch sets the vector only if its row has that text.
pub const IF_STORED: &str = "if_stored";

/// Ends the refusal of a request whose model took too long. Nothing was written, and fewer rows may fit.
pub const MODEL_IS_LATE: &str = "did not answer in time: send fewer rows, or try later";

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

    /// What the model of `vector` has given for `text`.
    pub(super) fn get(&self, vector: &VectorAttribute, text: &str) -> Option<&Vector> {
        let is_its = |(model, length): &(String, u32)| {
            vector.model() == Some(model) && *length == vector.dimensions
        };
        self.vectors.iter().find(|(key, _)| is_its(key))?.1.get(text)
    }

    /// Gives `batch` the embedded vectors that its rows did not bring. Those came from the `tables` of
    /// upserts, of patches and of the patch by filter. It returns those that they did bring.
    pub(super) fn fill(
        &self,
        batch: &mut Batch,
        tables: [Option<&Table>; 3],
    ) -> Result<BTreeSet<(Id, VectorId)>, Error> {
        let Batch { schema, upserts, patches, patch_by_filter, .. } = batch;
        let (mut wanted, mut brought) = (Vec::new(), BTreeSet::new());
        for (id, vector) in schema.live_vectors() {
            let Some(embedding) = &vector.embedding else { continue };
            let Some((text, _)) = schema.attribute(&embedding.text) else { continue };
            let (stored, missing) = Default::default();
            let mut filler = Filler { id, vector, text, supplied: self, stored, missing };
            let [for_upserts, for_patches, for_filter] = tables.map(|it| asked_texts(it, vector));
            for (row, document) in upserts.iter_mut().enumerate() {
                let source = match for_upserts.get(&row) {
                    _ if document.vectors.get(id).is_some() => {
                        brought.insert((document.id.clone(), id));
                        continue;
                    }
                    Some(Asked::IfStored(_)) => refuse!("`{IF_STORED}` is only for a patch"),
                    Some(asked) => asked.text(),
                    None => as_text(document.get(text)),
                };
                document.set_vector(schema, id, filler.vector_of(source)?);
            }
            for (row, (row_id, patch)) in patches.iter_mut().enumerate() {
                brought.extend(filler.has_own(patch).then(|| (row_id.clone(), id)));
                filler.patch(patch, for_patches.get(&row).copied())?;
            }
            if let Some((_, patch)) = patch_by_filter {
                filler.patch(patch, for_filter.get(&0).copied())?;
            }
            wanted.extend(want(vector, filler.missing)?);
        }
        if wanted.is_empty() { Ok(brought) } else { Err(Error::Unembedded(wanted.into())) }
    }
}

/// What to ask the model of `vector` for, if there are any `texts`.
pub(super) fn want(
    vector: &VectorAttribute,
    texts: BTreeSet<Arc<str>>,
) -> Result<Option<Wanted>, Error> {
    check_text_count(vector, texts.len())?;
    Ok(vector.model().filter(|_| !texts.is_empty()).map(|model| Wanted::Vectors {
        model: model.into(),
        dimensions: vector.dimensions,
        texts: texts.into_iter().collect(),
    }))
}

fn check_text_count(vector: &VectorAttribute, texts: usize) -> Result<(), Error> {
    if texts > MAX_EMBEDDED_TEXTS {
        let name = &vector.name;
        return Err(Error::TooLarge(format!(
            "a write may embed at most {MAX_EMBEDDED_TEXTS} texts for `{name}`: send fewer rows"
        )));
    }
    Ok(())
}

/// Fills one vector attribute, and notes the texts that it has no vector for.
struct Filler<'a> {
    id: VectorId,
    vector: &'a VectorAttribute,
    text: AttributeId,
    supplied: &'a Supplied,
    /// Each is rounded once, so that the rows of one text share it.
    stored: VectorsByText,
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
        if let Some(vector) = self.stored.get(text) {
            return Ok(Some(vector.clone()));
        }
        if let Some(vector) = self.supplied.get(self.vector, text) {
            hold(size_of::<(Arc<str>, Vector)>() as u64);
            let vector = self.vector.stored(vector)?;
            self.stored.insert(text.clone(), vector.clone());
            return Ok(Some(vector));
        }
        self.missing.insert(text.clone());
        check_text_count(self.vector, self.missing.len()).map(|()| None)
    }

    fn has_own(&self, patch: &Patch) -> bool {
        patch.vectors.iter().any(|(id, vector)| *id == self.id && vector.is_some())
    }

    /// A patch that sets or clears the text does the same to the vector, unless it has its own.
    fn patch(&mut self, patch: &mut Patch, asked: Option<Asked<'_>>) -> Result<(), Error> {
        let changed = patch.attributes.iter().find(|(id, _)| *id == self.text);
        let (text, made_of) = match (asked, changed) {
            _ if self.has_own(patch) => return Ok(()),
            (None, None) => return Ok(()),
            (None | Some(Asked::IfStored(_)), Some((_, text))) => {
                (as_text(text.as_ref()), Some(MadeOf::NewText))
            }
            (Some(Asked::IfStored(text)), None) => {
                let read = Value::Scalar(Scalar::String(text.clone()));
                (Some(text), Some(MadeOf::StoredText(self.text, read)))
            }
            (Some(asked), _) => (asked.text(), None),
        };
        let vector = self.vector_of(text)?;
        patch.made.extend(made_of.map(|it| (self.id, it)));
        patch.vectors.retain(|(id, _)| *id != self.id);
        patch.vectors.push((self.id, vector));
        patch.vectors.sort_unstable_by_key(|(id, _)| *id);
        Ok(())
    }
}

pub(super) fn as_text(value: Option<&Value>) -> Option<&Arc<str>> {
    if let Some(Value::Scalar(Scalar::String(text))) = value { Some(text) } else { None }
}

/// A cell that has a model make its vector.
#[derive(Clone, Copy)]
enum Asked<'a> {
    /// `["Embed", text]`
    Text(&'a Arc<str>),
    /// `["Embed", text, "if_stored"]`
    IfStored(&'a Arc<str>),
    /// `["Embed", null]`. A plain null cannot say so, since writers by columns send that for each row to embed.
    Nothing,
}

impl<'a> Asked<'a> {
    fn of(cell: &'a Literal) -> Option<Self> {
        let Literal::List(parts) = cell else { return None };
        let is = |part: &Literal, word: &str| matches!(part, Literal::String(it) if **it == *word);
        match parts.split_first().filter(|(verb, _)| is(verb, EMBED))?.1 {
            [Literal::Null] => Some(Self::Nothing),
            [Literal::String(text)] => Some(Self::Text(text)),
            [Literal::String(text), last] if is(last, IF_STORED) => Some(Self::IfStored(text)),
            _ => None,
        }
    }

    fn text(self) -> Option<&'a Arc<str>> {
        match self {
            Self::Text(text) | Self::IfStored(text) => Some(text),
            Self::Nothing => None,
        }
    }
}

/// Those of the column of `vector`, by row.
fn asked_texts<'a>(
    table: Option<&'a Table>,
    vector: &VectorAttribute,
) -> BTreeMap<usize, Asked<'a>> {
    let cells = table.and_then(|it| it.find(&vector.name)).into_iter().flat_map(|it| &it.cells);
    cells.filter_map(|(row, cell)| Some((*row, Asked::of(cell)?))).collect()
}

/// Those cells of `column` that are vectors as they stand, without asking a model for any.
pub(super) fn own_cells(column: &Column) -> impl Iterator<Item = &(usize, Literal)> {
    column.cells.iter().filter(|(_, cell)| Asked::of(cell).is_none())
}

/// Gives `visit` each of those, with its row.
pub(super) fn for_each_own_vector(
    column: &Column,
    attribute: &VectorAttribute,
    mut visit: impl FnMut(usize, Option<Vector>),
) -> Result<(), Error> {
    for (row, cell) in own_cells(column) {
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
