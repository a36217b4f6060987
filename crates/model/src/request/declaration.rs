//! What a client says of an attribute in `schema`, and the checks that need no namespace.

use std::fmt;

use super::limits::MAX_ATTRIBUTE_NAME_BYTES;
use super::vector::check_dimensions;
use super::{VECTOR, check_attribute_name, excerpt, unsupported};
use crate::{
    Attribute, Error, Metric, Packing, Precision, RecallTarget, ScalarType, TimePrecision,
    ValueType, VectorAttribute, refuse,
};

/// One entry of `schema`. What it leaves out stays as it is, or for a new attribute is the default.
#[derive(Clone, Debug, Default)]
pub struct Declaration {
    /// The attribute.
    pub name: String,
    /// Its type.
    pub declared_type: Option<DeclaredType>,
    /// Whether it may be filtered and ordered on.
    pub filterable: Option<bool>,
    /// Whether it is a vector to index.
    pub ann: Option<bool>,
    /// Whether `ann` asked for that, which only a multi-vector takes.
    pub late_interaction: bool,
    /// Whether it is a sparse vector to index.
    pub sparse_knn: Option<bool>,
    /// Whether it is a vector that documents may lack.
    pub nullable: Option<bool>,
    /// The metric, if `ann` was an object that gave one.
    pub metric: Option<Metric>,
    /// The target, likewise.
    pub recall_target: Option<RecallTarget>,
    /// For a vector: the model that has made its values.
    pub model: Option<String>,
    /// The setting as JSON text, or `Some(None)` to turn it off.
    pub full_text_search: Option<Option<String>>,
    /// Whether it takes globs even if it is not filterable.
    pub glob: Option<bool>,
    /// Whether it takes regular expressions.
    pub regex: Option<bool>,
    /// Whether it takes fuzzy filters.
    pub fuzzy: Option<bool>,
    /// The embeddings that its text is to have, beside any others. An empty list turns them all off.
    pub embed: Option<Vec<EmbedDeclaration>>,
    /// For a `json`: the keys of each path with dots between them, and its type, or `None` to drop it.
    pub paths: Vec<(String, Option<ValueType>)>,
    /// For a `datetime`: that of a new one, and the least that an existing one must have.
    pub precision: Option<TimePrecision>,
    /// Whether to drop the attribute. Nothing else is then set.
    pub drop: bool,
    /// For the id: whether to [settle](crate::Schema::settle) the schema, as a first upsert would.
    pub settles: bool,
}

/// One value of `embed`.
#[derive(Clone, Debug, Default)]
pub struct EmbedDeclaration {
    /// The operator's name for the model.
    pub model: String,
    /// The vector to fill.
    pub attribute: Option<String>,
    /// Its length.
    pub dimensions: Option<u32>,
    /// The type of its elements.
    pub precision: Option<Precision>,
}

/// A type as the API spells it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeclaredType {
    /// Such as `uuid` or `[]string`.
    Value(ValueType),
    /// Such as `[768]f32`.
    Vector(u32, Precision),
    /// Such as `[][128]f16`.
    Multi(u32, Precision),
    /// `{}f16`
    Sparse,
    /// `[]unknown`, for an array that has had no element. As a declaration it fits any array.
    UntypedArray,
}

impl EmbedDeclaration {
    /// The vector that it fills, unless its `text` has one of this model already.
    pub fn vector_name(&self, text: &str) -> String {
        self.attribute.clone().unwrap_or_else(|| format!("embed_{text}"))
    }
}

impl DeclaredType {
    /// Whether it is that of a sparse vector or a multi-vector.
    pub fn is_packed(self) -> bool {
        matches!(self, Self::Sparse | Self::Multi(..))
    }

    /// Reads the type of the attribute `name`.
    pub fn parse(name: &str, text: &str) -> Result<Self, Error> {
        let (array, element) = text.strip_prefix("[]").map_or((false, text), |rest| (true, rest));
        if let Some(element) = ScalarType::ALL.into_iter().find(|each| each.name() == element) {
            if array && element == ScalarType::Bytes {
                return Err(unsupported("type `[]bytes`"));
            }
            if array && element == ScalarType::Json {
                refuse!(
                    "declare `{}` as json, not []json: that type holds arrays too",
                    excerpt(name)
                );
            }
            return Ok(Self::Value(ValueType { element, array }));
        }
        let vector = element.strip_prefix('[').and_then(|rest| rest.split_once(']'));
        let vector = vector.filter(|(digits, _)| digits.bytes().all(|byte| byte.is_ascii_digit()));
        let vector = vector.and_then(|(digits, element)| Some((digits.parse().ok()?, element)));
        let (name, text) = (excerpt(name), excerpt(text));
        let of_vectors = if array { Self::Multi } else { Self::Vector };
        match (array, vector, element) {
            (_, Some((dimensions, "f32")), _) => Ok(of_vectors(dimensions, Precision::F32)),
            (_, Some((dimensions, "f16")), _) => Ok(of_vectors(dimensions, Precision::F16)),
            (_, Some((dimensions, "i8")), _) => Ok(of_vectors(dimensions, Precision::I8)),
            (true, _, "unknown") => Ok(Self::UntypedArray),
            (false, _, "{}f16") => Ok(Self::Sparse),
            _ => Err(Error::WrongShape(format!("attribute `{name}` has unknown type `{text}`"))),
        }
    }
}

impl From<&VectorAttribute> for DeclaredType {
    fn from(vector: &VectorAttribute) -> Self {
        Self::Vector(vector.dimensions, vector.precision)
    }
}

impl From<&Attribute> for DeclaredType {
    fn from(attribute: &Attribute) -> Self {
        match attribute.packing {
            Some(Packing::Sparse) => Self::Sparse,
            Some(Packing::Multi(stored)) => Self::Multi(stored.dimensions, stored.precision),
            None if attribute.untyped => Self::UntypedArray,
            None => Self::Value(attribute.value_type().declared()),
        }
    }
}

impl fmt::Display for DeclaredType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Value(value_type) => value_type.fmt(formatter),
            Self::Sparse => formatter.write_str("{}f16"),
            Self::Multi(dimensions, it) => {
                write!(formatter, "[]{}", Self::Vector(*dimensions, *it))
            }
            Self::UntypedArray => formatter.write_str("[]unknown"),
            Self::Vector(dimensions, Precision::F32) => write!(formatter, "[{dimensions}]f32"),
            Self::Vector(dimensions, Precision::F16) => write!(formatter, "[{dimensions}]f16"),
            Self::Vector(dimensions, Precision::I8) => write!(formatter, "[{dimensions}]i8"),
        }
    }
}

impl Declaration {
    /// Whether this speaks of anything that has the namespace's metric: a vector, a multi-vector or an embedding.
    pub fn uses_metric(&self) -> bool {
        self.is_vector()
            || self.late_interaction
            || matches!(self.declared_type, Some(DeclaredType::Multi(..)))
            || self.embed.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Whether this speaks of a vector.
    pub fn is_vector(&self) -> bool {
        let is_packed = self.declared_type.is_some_and(DeclaredType::is_packed);
        matches!(self.declared_type, Some(DeclaredType::Vector(..)))
            || (self.ann == Some(true) && !is_packed && !self.late_interaction)
            || (self.name == VECTOR && !self.drop)
    }

    /// Whether it turns on any way of searching text.
    pub(super) fn searches_text(&self) -> bool {
        matches!(self.full_text_search, Some(Some(_)))
            || [self.glob, self.regex, self.fuzzy].contains(&Some(true))
    }

    pub(super) fn check(&self) -> Result<(), Error> {
        let name = &self.name;
        check_attribute_name(name)?;
        self.check_paths()?;
        if self.model.as_ref().is_some_and(|it| it.is_empty() || excerpt(it) != it) {
            refuse!("the `model` of `{name}` must be 1 to {MAX_ATTRIBUTE_NAME_BYTES} bytes long");
        }
        match name.as_str() {
            _ if self.drop => Ok(()),
            _ if !self.paths.is_empty() && (name == "id" || self.is_vector()) => {
                refuse!("`paths` is only for the type json, which `{name}` does not have")
            }
            _ if self.nullable.is_some() && !self.is_vector() => {
                refuse!("`nullable` is only for vectors, but `{name}` is not one")
            }
            "id" => self.check_id(),
            _ if self.settles => refuse!("`settled` is only for `id`, not for `{name}`"),
            _ if self.is_vector() => self.check_vector(),
            _ => Ok(()),
        }
    }

    fn check_id(&self) -> Result<(), Error> {
        use ScalarType::{String, Uint, Uuid};
        match self.declared_type {
            Some(DeclaredType::Value(ValueType {
                element: Uint | String | Uuid,
                array: false,
            }))
            | None => {}
            Some(other) => refuse!("`id` must have type uint, string or uuid, not {other}"),
        }
        if self.filterable == Some(false) || self.is_vector() || self.searches_text() {
            refuse!(
                "`id` is always filterable, and takes neither `ann` nor an option for text such as `full_text_search`"
            );
        }
        Ok(())
    }

    fn check_vector(&self) -> Result<(), Error> {
        let name = &self.name;
        match self.declared_type {
            Some(DeclaredType::Vector(dimensions, _)) => {
                check_dimensions(name, dimensions as usize)?;
            }
            Some(other) => {
                refuse!("`{name}` must have a vector type such as [768]f32, not {other}")
            }
            None => {}
        }
        if self.ann != Some(true) {
            refuse!("vector attribute `{name}` must be declared with `\"ann\": true`");
        }
        if self.filterable == Some(true) || self.searches_text() {
            refuse!(
                "vector attribute `{name}` takes neither `filterable` nor an option for text such as `full_text_search`"
            );
        }
        Ok(())
    }
}
