//! A namespace's schema. It only grows: an attribute keeps its number and its type for ever, even
//! once it is dropped. An array gets the type of its elements with the first of them. A type that widens
//! is a new attribute, which is [derived](crate::Source) from the old.
//!
//! So a segment or log entry that was written under an older schema reads the same under every later
//! one, and changing the schema rewrites nothing. The id and the vectors' numbers can change only while the schema
//! is [unsettled](Schema::unsettled), when nothing is stored under it.

use std::fmt;
use std::ops::Index;
use std::sync::LazyLock;

use freshet_format::{Unknown, lossless};
use serde::{Deserialize, Serialize};

use crate::text::TextOptions;
use crate::{Document, Filter, Packing, RecallTarget, Scalar, Source};

/// Begins the name of a hidden attribute. No client's name may.
const HIDDEN: char = '$';

/// An attribute's place in [`Schema::attributes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttributeId(pub u16);

impl AttributeId {
    /// That of [`WRITTEN_AT`], which is the same under every schema, and is in none's list.
    pub const WRITTEN_AT: Self = Self(u16::MAX);
}

/// Names the commit stamp of the change that last wrote a row. The server gives it, so it counts in no size.
pub const WRITTEN_AT: &str = "$written_at";

static WRITTEN_AT_ATTRIBUTE: LazyLock<Attribute> = LazyLock::new(|| {
    Attribute::new(WRITTEN_AT, ValueType { element: ScalarType::Datetime, array: false })
});

/// A vector attribute's place in [`Schema::vectors`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VectorId(pub u8);

impl VectorId {
    /// The vector that most namespaces have alone.
    pub const FIRST: Self = Self(0);

    /// Every id there can be, in ascending order, to number a list with.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..=u8::MAX).map(Self)
    }
}

/// Something that can be filtered or ordered on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Field {
    /// The document's id.
    Id,
    /// An attribute other than a vector.
    Attribute(AttributeId),
}

impl Field {
    /// The attribute, unless it is the id.
    pub fn attribute(self) -> Option<AttributeId> {
        if let Self::Attribute(attribute) = self { Some(attribute) } else { None }
    }
}

/// The type of a [`Scalar`](crate::Scalar).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "named as in the API")]
pub enum ScalarType {
    Bool,
    Int,
    Uint,
    Float,
    String,
    Uuid,
    Datetime,
    Bytes,
    Json,
    /// A `datetime` that keeps more than milliseconds.
    FineTime,
}

impl ScalarType {
    /// Every one that can be [declared](Self::declared).
    pub const ALL: [Self; 9] = [
        Self::Bool,
        Self::Int,
        Self::Uint,
        Self::Float,
        Self::String,
        Self::Uuid,
        Self::Datetime,
        Self::Bytes,
        Self::Json,
    ];

    /// What clients know it as.
    #[must_use]
    pub fn declared(self) -> Self {
        if self == Self::FineTime { Self::Datetime } else { self }
    }

    /// Whether it is a `datetime`, of either precision.
    pub fn is_time(self) -> bool {
        self.declared() == Self::Datetime
    }

    /// Whether its values can be filtered, ordered and grouped, and be the elements of an array.
    pub fn is_comparable(self) -> bool {
        !matches!(self, Self::Bytes | Self::Json)
    }

    /// Its name in the API.
    pub fn name(self) -> &'static str {
        match self {
            Self::Bool => "bool",
            Self::Int => "int",
            Self::Uint => "uint",
            Self::Float => "float",
            Self::String => "string",
            Self::Uuid => "uuid",
            Self::Datetime | Self::FineTime => "datetime",
            Self::Bytes => "bytes",
            Self::Json => "json",
        }
    }
}

impl fmt::Display for ScalarType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

/// The type of a [`Value`](crate::Value).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValueType {
    /// The type of the value, or of its elements.
    pub element: ScalarType,
    /// Whether it is an array.
    pub array: bool,
}

impl ValueType {
    /// What clients know it as.
    #[must_use]
    pub fn declared(self) -> Self {
        Self { element: self.element.declared(), ..self }
    }
}

impl fmt::Display for ValueType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", if self.array { "[]" } else { "" }, self.element)
    }
}

/// An attribute other than the id and the vectors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attribute {
    /// Its name in the API.
    pub name: String,
    /// The type of its value, or of its elements.
    pub element: ScalarType,
    /// Whether it holds arrays.
    pub array: bool,
    /// Whether queries may filter and order on it. This can change, with effect at once, so a
    /// segment may lack the index for an attribute that is filterable now.
    pub filterable: bool,
    /// The `full_text_search` setting as JSON text; see [`Self::text_options`]. This too can change.
    pub full_text_search: Option<String>,
    /// Whether the tokenizers for Chinese, Japanese and Korean normalise its text. It needs `format-9`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub normalizes: bool,
    /// Whether it takes `Glob` and `IGlob`, even if it is not filterable.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub glob: bool,
    /// Whether it takes `Regex`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub regex: bool,
    /// Whether it takes `Fuzzy`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub fuzzy: bool,
    /// A dropped attribute keeps its number, so that its old values are never taken for another's.
    /// No request can name it, and every new segment leaves its values out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dropped: bool,
    /// Set while all its values are empty arrays. Those are stored and indexed alike under every type,
    /// so `element` is only a stand-in, which the first real element or a declaration replaces.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub untyped: bool,
    /// Set if it is a path, or has replaced a narrower attribute. It needs `format-8`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<Source>,
    /// Set if it is a sparse vector or a multi-vector, which `element` and `array` then only store.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub packing: Option<Packing>,
    /// What a newer version added, to be written back as it was.
    #[serde(flatten)]
    pub unknown: Unknown,
}

impl Attribute {
    /// A filterable attribute with no other settings.
    pub fn new(name: impl Into<String>, ValueType { element, array }: ValueType) -> Self {
        Self {
            name: name.into(),
            element,
            array,
            filterable: true,
            full_text_search: None,
            normalizes: false,
            glob: false,
            regex: false,
            fuzzy: false,
            dropped: false,
            untyped: false,
            source: None,
            packing: None,
            unknown: Unknown::NONE,
        }
    }

    /// How its text is searched, unless it is not or this build cannot read the setting.
    pub fn text_options(&self) -> Option<TextOptions> {
        let mut options = TextOptions::parse(self.full_text_search.as_ref()?, None).ok()?;
        options.normalizes = self.normalizes;
        Some(options)
    }

    /// The type of its values.
    pub fn value_type(&self) -> ValueType {
        ValueType { element: self.element, array: self.array }
    }

    /// Its copy of the [schema's](Schema::metric), if it is a multi-vector.
    pub fn metric(&self) -> Option<Metric> {
        if let Some(Packing::Multi(stored)) = self.packing { Some(stored.metric) } else { None }
    }
}

/// How distance is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Metric {
    /// `1 - cos`, and 1 if either vector is zero.
    Cosine,
    /// The sum of squared differences.
    EuclideanSquared,
}

impl Metric {
    /// The stand-in, and what a multi-vector or an embedding gets if none is given. Most models are trained for it.
    pub(crate) const DEFAULT: Self = Self::Cosine;

    /// Its name in the API.
    pub fn name(self) -> &'static str {
        match self {
            Self::Cosine => "cosine_distance",
            Self::EuclideanSquared => "euclidean_squared",
        }
    }
}

/// The precision to which a vector's elements are rounded when written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "named as in the API")]
pub enum Precision {
    F32,
    F16,
    /// Whole numbers from -128 to 127. They are stored as `f16`, which holds each exactly.
    I8,
}

/// An attribute that holds a vector in every document, unless it is nullable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VectorAttribute {
    /// Its name in the API.
    pub name: String,
    /// The length of every vector.
    pub dimensions: u32,
    /// The type of the elements.
    pub precision: Precision,
    /// How distance is measured.
    pub metric: Metric,
    /// `None` until the user sets one. It can change, with effect at once.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recall_target: Option<RecallTarget>,
    /// Set if it is nullable: the hidden attribute that is `true` in just the documents that have the
    /// vector. Indexes hold stand-ins for the others, and a search is filtered by this attribute.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub presence: Option<AttributeId>,
    /// Set if a model makes it from a text, for each row that does not bring its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub embedding: Option<Embedding>,
    /// The model of an `embedding` that has ended, here or where its rows were exported. See [`Self::made_by`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_model: Option<String>,
    /// As [`Attribute::dropped`]. Its `presence` is dropped with it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dropped: bool,
    /// What a newer version added, to be written back as it was.
    #[serde(flatten)]
    pub unknown: Unknown,
}

/// How a vector is made. One text may have several, as it does during a change of model.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Embedding {
    /// The name of a `string` attribute.
    pub text: String,
    /// The operator's name for the model.
    pub model: String,
    /// Higher than that of the text's earlier embeddings. The order of the vectors does not survive an export.
    pub rank: u32,
}

/// Those of `vectors` that a model makes of the attribute `text`, in the order in which that was declared.
pub fn embeddings_of<'a>(vectors: &'a [VectorAttribute], text: &str) -> Vec<&'a VectorAttribute> {
    let mut embedded = Vec::from_iter(vectors.iter().filter(|it| it.embeds(text)));
    embedded.sort_by_key(|it| it.embedding.as_ref().map(|it| it.rank));
    embedded
}

impl VectorAttribute {
    /// The model that makes it, if one does.
    pub fn model(&self) -> Option<&str> {
        self.embedding.as_ref().map(|it| it.model.as_str())
    }

    /// The model whose vectors its rows may hold, whether or not that still makes it. No other may fill it.
    pub fn made_by(&self) -> Option<&str> {
        self.model().or(self.earlier_model.as_deref())
    }

    /// Whether a model makes it from the attribute `text`.
    pub fn embeds(&self, text: &str) -> bool {
        self.embedding.as_ref().is_some_and(|it| it.text == text)
    }

    /// What a row that lacks it takes in an index.
    pub fn stand_in_bytes(&self) -> u64 {
        u64::from(self.dimensions) * size_of::<f32>() as u64
    }

    /// An attribute that no newer version has added to.
    pub fn new(
        name: impl Into<String>,
        dimensions: u32,
        precision: Precision,
        metric: Metric,
    ) -> Self {
        let (name, unknown) = (name.into(), Unknown::NONE);
        Self {
            name,
            dimensions,
            precision,
            metric,
            recall_target: None,
            presence: None,
            embedding: None,
            earlier_model: None,
            dropped: false,
            unknown,
        }
    }

    /// The filter that a document has it, unless every document does.
    pub fn filter_for_presence(&self) -> Option<Filter> {
        Some(Filter::In(Field::Attribute(self.presence?), vec![Scalar::Bool(true)]))
    }

    /// The target for queries that have none of their own.
    pub fn target(&self) -> RecallTarget {
        self.recall_target.unwrap_or(RecallTarget::DEFAULT)
    }
}

/// The shape of a namespace's documents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// `Uint`, `String` or `Uuid`.
    pub id: ScalarType,
    /// Indexed by [`VectorId`]. They all have one metric. After the first upsert, only nullable ones are added.
    #[serde(deserialize_with = "lossless")]
    pub vectors: Vec<VectorAttribute>,
    /// Indexed by [`AttributeId`].
    #[serde(deserialize_with = "lossless")]
    pub attributes: Vec<Attribute>,
    /// The number of shards that the first write asked for. It is only echoed: nothing depends on it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shards: Option<u16>,
    /// The key that the first write asked for. It is here so that it reaches whatever stores the namespace's rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encryption: crate::Encryption,
    /// Set until the first upsert. No row or delete has been stored, so any vector can still be added.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unsettled: bool,
    /// Set while it is unsettled and the id has not been declared. `id` is then only a stand-in.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub untyped_id: bool,
    /// The metric that a write has given, until a settled schema has a vector to hold it. See [`Self::metric`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub given_metric: Option<Metric>,
    /// While it is unsettled: whether that is only an embedding's default, which a write may yet replace.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_metric_assumed: bool,
    /// Whether rows get a [`WRITTEN_AT`]. The first upsert under `format-8` sets it, and older rows have none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stamps_rows: bool,
    /// What a newer version added, to be written back as it was.
    #[serde(flatten)]
    pub unknown: Unknown,
}

impl Index<AttributeId> for Schema {
    type Output = Attribute;

    #[inline]
    fn index(&self, id: AttributeId) -> &Attribute {
        self.attribute_at(id).expect("an id is of its schema")
    }
}

impl Schema {
    /// The names of its attributes and vectors that are not dropped.
    pub fn names_in_use(&self) -> impl Iterator<Item = &str> {
        let attributes = self.live_attributes().map(|(_, it)| it.name.as_str());
        attributes.chain(self.live_vectors().map(|(_, it)| it.name.as_str()))
    }

    /// A schema that no newer version has added to.
    pub fn new(id: ScalarType, vectors: Vec<VectorAttribute>, attributes: Vec<Attribute>) -> Self {
        Self {
            id,
            vectors,
            attributes,
            shards: None,
            encryption: None,
            unsettled: false,
            untyped_id: false,
            given_metric: None,
            is_metric_assumed: false,
            stamps_rows: false,
            unknown: Unknown::NONE,
        }
    }

    /// How distance is measured, if that has been decided: for vectors of every kind, even after all are dropped.
    /// Each of them holds a copy, which in an unsettled schema with no metric is a stand-in.
    pub fn metric(&self) -> Option<Metric> {
        if self.unsettled {
            return self.given_metric;
        }
        let of_vectors = self.vectors.first().map(|it| it.metric);
        of_vectors.or_else(|| self.attributes.iter().find_map(Attribute::metric))
    }

    /// The attribute of that name, other than the id and the vectors.
    pub fn attribute(&self, name: &str) -> Option<(AttributeId, &Attribute)> {
        if name == WRITTEN_AT {
            return Some((AttributeId::WRITTEN_AT, &WRITTEN_AT_ATTRIBUTE));
        }
        self.live_attributes().find(|(_, attribute)| attribute.name == name)
    }

    /// The attribute with that id, even if it is dropped or hidden.
    #[inline]
    pub fn attribute_at(&self, id: AttributeId) -> Option<&Attribute> {
        let written_at = || (id == AttributeId::WRITTEN_AT).then(|| &*WRITTEN_AT_ATTRIBUTE);
        self.attributes.get(usize::from(id.0)).or_else(written_at)
    }

    /// The attributes that clients can name, in ascending order.
    pub fn live_attributes(&self) -> impl Iterator<Item = (AttributeId, &Attribute)> {
        let numbered = self
            .attributes
            .iter()
            .enumerate()
            .filter(|(_, it)| !it.dropped && !it.name.starts_with(HIDDEN));
        numbered.map(|(index, attribute)| (AttributeId(index as u16), attribute))
    }

    /// Those, and the hidden ones: all that a whole document may hold before it is stamped.
    pub fn stored_attributes(&self) -> impl Iterator<Item = AttributeId> {
        (0..self.attributes.len() as u16).map(AttributeId).filter(|id| !self.is_dropped(*id))
    }

    /// The size of the vectors that `document` lacks. Their stand-ins take that much in an index.
    pub fn null_bytes(&self, document: &Document) -> u64 {
        let nulls = self.live_vectors().filter(|it| document.vectors.get(it.0).is_none());
        nulls.map(|(_, vector)| vector.stand_in_bytes()).sum()
    }

    /// Adds a vector that documents may lack.
    pub fn add_nullable_vector(&mut self, vector: VectorAttribute) {
        let presence = Some(AttributeId(self.attributes.len() as u16));
        let value_type = ValueType { element: ScalarType::Bool, array: false };
        self.attributes.push(Attribute::new(format!("{HIDDEN}{}", vector.name), value_type));
        self.vectors.push(VectorAttribute { presence, ..vector });
    }

    /// Takes away its name and its options. With those it loses its indexes too, and its paths.
    pub fn drop_attribute(&mut self, id: AttributeId) {
        let paths = self.paths_of(&self.attributes[usize::from(id.0)].name).map(|(path, ..)| path);
        Vec::from_iter(paths).into_iter().for_each(|path| self.drop_attribute(path));
        self.stop_embedding(&self.attributes[usize::from(id.0)].name.clone());
        let attribute = &mut self.attributes[usize::from(id.0)];
        let nameless = Attribute::new("", attribute.value_type());
        // Nothing else may hold the namespace's metric.
        let packing = attribute.packing.filter(|_| attribute.metric().is_some() && !self.unsettled);
        *attribute = Attribute { dropped: true, filterable: false, packing, ..nameless };
    }

    /// Has no model make vectors of the attribute `text` any more.
    pub(crate) fn stop_embedding(&mut self, text: &str) {
        for vector in self.vectors.iter_mut().filter(|it| it.embeds(text)) {
            let model = vector.embedding.take().map(|it| it.model);
            vector.earlier_model = model.filter(|_| !self.unsettled);
        }
    }

    /// A vector keeps its name, so that writers who still send it can be told. Until the first upsert,
    /// none of it need be kept.
    pub fn drop_vector(&mut self, id: VectorId) {
        let vector = &mut self.vectors[usize::from(id.0)];
        (vector.recall_target, vector.embedding, vector.dropped) = (None, None, true);
        // Earlier releases count on no request naming a dropped vector.
        vector.name.insert(0, HIDDEN);
        if let Some(presence) = vector.presence {
            self.drop_attribute(presence);
        }
        self.vectors.retain(|vector| !(vector.dropped && self.unsettled));
    }

    /// How many vectors of that name have been dropped.
    pub(crate) fn times_dropped(&self, name: &str) -> usize {
        self.vectors.iter().filter(|it| it.name.strip_prefix(HIDDEN) == Some(name)).count()
    }

    /// Whether the attribute has been dropped.
    pub fn is_dropped(&self, id: AttributeId) -> bool {
        self.attributes.get(usize::from(id.0)).is_some_and(|attribute| attribute.dropped)
    }

    /// Whether `field` is an [untyped id](Self::untyped_id), or has had [only empty arrays](Attribute::untyped).
    pub fn is_untyped(&self, field: Field) -> bool {
        field.attribute().map_or(self.untyped_id, |id| self[id].untyped)
    }

    /// The vector attribute with that id.
    pub fn vector(&self, id: VectorId) -> Option<&VectorAttribute> {
        self.vectors.get(usize::from(id.0))
    }

    /// The vector attribute of that name.
    pub fn vector_named(&self, name: &str) -> Option<(VectorId, &VectorAttribute)> {
        self.live_vectors().find(|(_, vector)| vector.name == name)
    }

    /// The vector attributes that have not been dropped, in ascending order.
    pub fn live_vectors(&self) -> impl Iterator<Item = (VectorId, &VectorAttribute)> {
        VectorId::all().zip(&self.vectors).filter(|(_, vector)| !vector.dropped)
    }

    /// The id of each of those.
    pub fn vector_ids(&self) -> impl Iterator<Item = VectorId> {
        self.live_vectors().map(|(id, _)| id)
    }

    /// How many numbers all of a document's vectors have together.
    pub fn total_dimensions(&self) -> usize {
        self.live_vectors().map(|(_, vector)| vector.dimensions as usize).sum()
    }
}
