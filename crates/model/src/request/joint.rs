//! The schema under which one query reads several namespaces, as if their rows were in one.
//!
//! It has every attribute that any of them has, and the rows of the others are null there. Where two
//! namespaces disagree about an attribute, a query is refused only if the difference matters to it.

use super::by_text::{add_stand_in, vectors_of};
use super::limits::MAX_ATTRIBUTES_EVER;
use super::{OutputRequest, QueryRequest, excerpt};
use crate::{
    Attribute, Computation, Error, Name, Output, Query, ScalarType, Schema, Score, VectorAttribute,
    refuse,
};

/// Together with one namespace's own, they must still have a [`VectorId`](crate::VectorId) each.
const MAX_JOINT_VECTORS: usize = 128;

/// The union of some namespaces' schemas.
pub struct JointSchema<'a> {
    members: Vec<(&'a Name, &'a Schema)>,
    /// It allows all that any of them does.
    schema: Schema,
    clashes: Vec<Clash>,
}

/// The first namespace to differ from those before it in one respect of one attribute.
struct Clash {
    attribute: String,
    respect: Respect,
    namespace: Name,
}

#[derive(Clone, Copy, PartialEq)]
enum Respect {
    Type,
    /// It is `int` in some, and has widened to `float` in others.
    Width,
    /// It cuts times to milliseconds in only some.
    Precision,
    /// The name may lead into a `json` value there, but is no path of it.
    Nesting,
    Metric,
    Model,
    FullTextSearch,
    /// Only some normalise its Chinese, Japanese or Korean.
    Normalization,
    Filterable,
    Glob,
    Regex,
    Fuzzy,
}

impl<'a> JointSchema<'a> {
    /// Joins the schemas of at least one namespace. It refuses ids of different types.
    pub fn new(mut schemas: Vec<(&'a Name, &'a Schema)>) -> Result<Self, Error> {
        // What an unsettled schema says of ids and metrics may be a stand-in.
        schemas.sort_by_key(|(name, schema)| (schema.unsettled, schema.untyped_id, *name));
        let (first, schema) = schemas[0];
        let mut joint = Self { members: Vec::new(), schema: schema.clone(), clashes: Vec::new() };
        let dropped = schema.attributes.iter().filter(|it| it.dropped).count();
        for &(name, other) in &schemas[1..] {
            if other.id != schema.id && !other.untyped_id {
                let (ours, theirs) = (schema.id, other.id);
                refuse!("the schemas clash: `id` is {ours} in '{first}', but {theirs} in '{name}'");
            }
            other.live_attributes().for_each(|(_, it)| joint.add_attribute(name, it));
            let has_metric = other.metric().is_some();
            other.live_vectors().for_each(|(_, it)| joint.add_vector(name, it, has_metric));
            if joint.schema.attributes.len() - dropped > MAX_ATTRIBUTES_EVER
                || joint.schema.vectors.len() > MAX_JOINT_VECTORS
            {
                refuse!(
                    "the namespaces of one query may have at most {MAX_ATTRIBUTES_EVER} different \
                     attributes, and {MAX_JOINT_VECTORS} different vectors"
                );
            }
        }
        schemas.iter().for_each(|(name, member)| joint.check_nesting(name, member));
        Ok(Self { members: schemas, ..joint })
    }

    /// What `member` lacks is null in its rows, unless they may have it inside a `json` value. Only a path of that
    /// very value can read it there.
    fn check_nesting(&mut self, namespace: &Name, member: &Schema) {
        for (_, whole) in member.live_attributes().filter(|(_, it)| it.element == ScalarType::Json)
        {
            freshet_governor::spend(self.schema.attributes.len() as u64);
            let prefix = format!("{}.", whole.name);
            let inside = self.schema.live_attributes().map(|(_, it)| it).filter(|it| {
                it.name.starts_with(&prefix) && it.as_path().is_none_or(|(of, _)| of != whole.name)
            });
            for name in Vec::from_iter(inside.map(|it| it.name.clone())) {
                freshet_governor::spend((member.attributes.len() + self.clashes.len()) as u64);
                if member.attribute(&name).is_none() {
                    self.note(namespace, &name, Respect::Nesting);
                }
            }
        }
    }

    fn add_attribute(&mut self, namespace: &Name, theirs: &Attribute) {
        freshet_governor::spend(self.schema.attributes.len() as u64);
        let Some((id, _)) = self.schema.attribute(&theirs.name) else {
            return match self.schema.vector_named(&theirs.name) {
                Some(_) => self.note(namespace, &theirs.name, Respect::Type),
                None => self.schema.attributes.push(theirs.for_another_schema()),
            };
        };
        let ours = &mut self.schema.attributes[usize::from(id.0)];
        // The joint one must be `json` too, or its undeclared paths would pass for unknown attributes.
        if theirs.element == ScalarType::Json && ours.element != ScalarType::Json {
            if !std::mem::replace(ours, theirs.for_another_schema()).untyped {
                self.note(namespace, &theirs.name, Respect::Type);
            }
            return;
        }
        // As in a write, an empty array is `json` too.
        if theirs.untyped && ours.element == ScalarType::Json {
            return;
        }
        if ours.untyped && theirs.array && theirs.packing.is_none() {
            (ours.element, ours.untyped) = (theirs.element, theirs.untyped);
        }
        let is_widened = widens_to(ours, theirs) || widens_to(theirs, ours);
        if is_widened {
            ours.element = ScalarType::Float;
        }
        let is_refined =
            ours.element != theirs.element && ours.element.is_time() && theirs.element.is_time();
        if is_refined {
            ours.element = ScalarType::FineTime;
        }
        let searching = |it: &Attribute| {
            let mut options = it.text_options()?;
            options.normalizes = false;
            Some((options.analysis(), options.parameters))
        };
        let differences = [
            (
                Respect::Type,
                ours.array != theirs.array
                    || ours.packing != theirs.packing
                    || ours.as_path() != theirs.as_path()
                    || ours.element != theirs.element
                        && !theirs.untyped
                        && !is_widened
                        && !is_refined,
            ),
            (Respect::Width, is_widened),
            (Respect::Precision, is_refined),
            (Respect::FullTextSearch, searching(ours) != searching(theirs)),
            (Respect::Normalization, ours.normalizes != theirs.normalizes),
            (Respect::Filterable, ours.filterable != theirs.filterable),
            (Respect::Glob, ours.glob != theirs.glob),
            (Respect::Regex, ours.regex != theirs.regex),
            (Respect::Fuzzy, ours.fuzzy != theirs.fuzzy),
        ];
        if ours.full_text_search.is_none() {
            ours.full_text_search.clone_from(&theirs.full_text_search);
        }
        ours.normalizes |= theirs.normalizes;
        ours.filterable |= theirs.filterable;
        ours.glob |= theirs.glob;
        ours.regex |= theirs.regex;
        ours.fuzzy |= theirs.fuzzy;
        for (respect, _) in differences.into_iter().filter(|(_, differs)| *differs) {
            self.note(namespace, &theirs.name, respect);
        }
    }

    fn add_vector(&mut self, namespace: &Name, theirs: &VectorAttribute, has_metric: bool) {
        let type_of = |it: &VectorAttribute| (it.dimensions, it.precision);
        let respect = match self.schema.vector_named(&theirs.name) {
            Some((_, ours)) if type_of(ours) != type_of(theirs) => Respect::Type,
            Some((_, ours)) if ours.metric != theirs.metric && has_metric => Respect::Metric,
            Some((id, ours)) if ours.model() != theirs.model() => {
                let ours = &mut self.schema.vectors[usize::from(id.0)].embedding;
                *ours = ours.take().or_else(|| theirs.embedding.clone());
                Respect::Model
            }
            Some(_) => return,
            None if self.schema.attribute(&theirs.name).is_some() => Respect::Type,
            None => return self.schema.add_nullable_vector(theirs.clone()),
        };
        self.note(namespace, &theirs.name, respect);
    }

    fn note(&mut self, namespace: &Name, attribute: &str, respect: Respect) {
        if !self.clashes.iter().any(|it| it.attribute == attribute && it.respect == respect) {
            let (attribute, namespace) = (attribute.into(), namespace.clone());
            self.clashes.push(Clash { attribute, respect, namespace });
        }
    }

    /// Lets integers count as floats where another namespace has those, as they would in one namespace. Says whether
    /// `request` reads any such, which every part must then do under the joint schema.
    ///
    /// Times of two precisions are alike, except that rows with those can be merged as they are.
    pub fn widen(&mut self, request: &QueryRequest) -> bool {
        let is_width = |it: &mut Clash| matches!(it.respect, Respect::Width | Respect::Precision);
        let mut widened = Vec::from_iter(self.clashes.extract_if(.., is_width));
        let aggregates =
            request.0.iter().any(|it| matches!(it.output, OutputRequest::Aggregates(..)));
        widened.retain(|it| aggregates || it.respect == Respect::Width);
        if widened.is_empty() {
            return false;
        }
        let mut narrowed = self.schema.clone();
        widened.iter().for_each(|clash| clash.withdraw(&mut narrowed));
        request.bind(&narrowed).is_err()
    }

    /// Checks `request`, and refuses it if it relies on anything in which the namespaces differ.
    pub fn bind(mut self, request: &QueryRequest) -> Result<(Schema, Vec<Query>), Error> {
        request.0.iter().try_for_each(|it| add_stand_in(&mut self.schema, &self.members, it))?;
        let queries = request.bind(&self.schema).map_err(|error| match error {
            Error::NeedsModels(_) => Error::NeedsModels(vectors_of(&self.members)),
            other => other,
        })?;
        let does_without = |count: &usize| {
            let mut narrowed = self.schema.clone();
            self.clashes[..*count].iter().for_each(|clash| clash.withdraw(&mut narrowed));
            request.bind(&narrowed).is_ok()
        };
        let harmless = Vec::from_iter(1..=self.clashes.len()).partition_point(does_without);
        let is_returned = |it: &&Clash| {
            self.shows_in_rows(&queries, it) || self.changes_terms(request, &queries, it)
        };
        if let Some(clash) = self.clashes.get(harmless).or(self.clashes.iter().find(is_returned)) {
            refuse!(
                "the schemas clash: '{}' differs from another namespace in the {} of `{}`",
                clash.namespace,
                clash.respect.name(),
                excerpt(&clash.attribute)
            );
        }
        Ok((self.schema, queries))
    }

    /// Whether the namespaces would count different words for the keywords of `request`, which is `bound`.
    fn changes_terms(&self, request: &QueryRequest, bound: &[Query], clash: &Clash) -> bool {
        let terms = |queries: &[Query]| {
            let leaves = queries.iter().flat_map(Query::scores).flat_map(Score::leaves);
            Vec::from_iter(leaves.filter_map(|leaf| match leaf {
                Score::Bm25(query) => Some(query.terms.clone()),
                _ => None,
            }))
        };
        clash.respect == Respect::Normalization && {
            let mut narrowed = self.schema.clone();
            clash.withdraw(&mut narrowed);
            request.bind(&narrowed).is_ok_and(|other| terms(&other) != terms(bound))
        }
    }

    fn shows_in_rows(
        &self,
        queries: &[Query],
        Clash { attribute: name, respect, .. }: &Clash,
    ) -> bool {
        let (attribute, vector) = (self.schema.attribute(name), self.schema.vector_named(name));
        queries.iter().any(|query| {
            let Output::Rows { projection, .. } = &query.output else { return false };
            match respect {
                Respect::Type | Respect::Width => {
                    attribute.is_some_and(|(id, _)| projection.attributes.contains(&id))
                        || vector.is_some_and(|(id, _)| projection.vectors.contains(&id))
                }
                // A `fuzzy` attribute can be highlighted without that option too, but differently.
                Respect::FullTextSearch => projection.computed.iter().any(|(_, computation)| {
                    matches!((computation, attribute), (Computation::Highlight(it), Some((id, _))) if it.attribute == id)
                }),
                _ => false,
            }
        })
    }
}

/// Whether a namespace whose attribute is `narrow` could come to have `wide` in its place.
pub(super) fn widens_to(narrow: &Attribute, wide: &Attribute) -> bool {
    (narrow.element, wide.element) == (ScalarType::Int, ScalarType::Float)
        && narrow.array == wide.array
        && [narrow, wide].iter().all(|it| it.packing.is_none() && it.as_path().is_none())
}

impl Clash {
    /// Takes out of `schema` what not all of the namespaces have.
    fn withdraw(&self, schema: &mut Schema) {
        if let Some((id, _)) = schema.vector_named(&self.attribute) {
            match self.respect {
                Respect::Model => schema.vectors[usize::from(id.0)].embedding = None,
                _ => schema.drop_vector(id),
            }
        }
        let Some((id, _)) = schema.attribute(&self.attribute) else { return };
        let attribute = &mut schema.attributes[usize::from(id.0)];
        match self.respect {
            Respect::Type
            | Respect::Width
            | Respect::Precision
            | Respect::Nesting
            | Respect::Metric
            | Respect::Model => attribute.dropped = true,
            Respect::FullTextSearch => attribute.full_text_search = None,
            Respect::Normalization => attribute.normalizes = false,
            Respect::Filterable => attribute.filterable = false,
            Respect::Glob => attribute.glob = false,
            Respect::Regex => attribute.regex = false,
            Respect::Fuzzy => attribute.fuzzy = false,
        }
    }
}

impl Respect {
    fn name(self) -> &'static str {
        match self {
            Self::Type | Self::Width => "type",
            Self::Precision => "`precision`",
            Self::Nesting => "nesting",
            Self::Metric => "`distance_metric`",
            Self::Model => "model",
            Self::FullTextSearch => "`full_text_search` setting",
            Self::Normalization => {
                "normalisation, which declaring `full_text_search` again turns on,"
            }
            Self::Filterable => "`filterable` setting",
            Self::Glob => "`glob` setting",
            Self::Regex => "`regex` setting",
            Self::Fuzzy => "`fuzzy` setting",
        }
    }
}
