//! A query that has been checked against the schema.
//!
//! It names attributes by number, and its values have their types, so running it cannot fail for
//! anything that the client did.

use std::sync::Arc;

use crate::{
    AttributeId, Bm25, Computation, Document, Effort, Field, Filter, Highlight, Id, MultiQuery,
    Schema, Score, Term, Vector, VectorId,
};

/// One query. A multi-query is several of these on one snapshot.
#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    /// Which documents count.
    pub filter: Option<Filter>,
    /// What to make of them.
    pub output: Output,
}

impl Query {
    /// Every score that it works out: to rank rows by, and for their computed attributes.
    pub fn scores(&self) -> impl Iterator<Item = &Score> {
        let (ranking, computed) = match &self.output {
            Output::Rows { ranking, projection, .. } => {
                (Some(ranking.ungrouped()), &projection.computed[..])
            }
            _ => (None, &[][..]),
        };
        let ranked = if let Some(Ranking::Score(score)) = ranking { Some(score) } else { None };
        ranked.into_iter().chain(computed.iter().filter_map(|(_, it)| it.score()))
    }

    /// Has `change` see each keyword query of those scores.
    pub(crate) fn change_keyword_queries(&mut self, mut change: impl FnMut(&mut Bm25)) {
        let Output::Rows { ranking, projection, .. } = &mut self.output else { return };
        let ranking =
            if let Ranking::PerGroup { ranking, .. } = ranking { ranking } else { ranking };
        if let Ranking::Score(score) = ranking {
            score.change_keyword_queries(&mut change);
        }
        for (_, computation) in &mut projection.computed {
            if let Computation::Score(score) | Computation::Highlight(Highlight { score, .. }) =
                computation
            {
                score.change_keyword_queries(&mut change);
            }
        }
    }

    /// Whether `part`, one of the schemas that `joint` unites, has every vector and text that it ranks by.
    pub fn can_rank(&self, joint: &Schema, part: &Schema) -> bool {
        let Output::Rows { ranking, .. } = &self.output else { return true };
        let has =
            |id: AttributeId| part.attribute(&joint.attributes[usize::from(id.0)].name).is_some();
        let has_text = |leaf: &Score| match leaf {
            Score::Bm25(it) => has(it.attribute),
            Score::Sparse(it) => has(it.attribute),
            _ => true,
        };
        match ranking.ungrouped() {
            Ranking::Nearest { attribute, .. } => {
                joint.vector(*attribute).is_some_and(|it| part.vector_named(&it.name).is_some())
            }
            Ranking::Multi(query) => has(query.attribute),
            Ranking::Score(score) => score.leaves().into_iter().all(has_text),
            _ => true,
        }
    }

    /// The vector attribute that it ranks by, if it may miss some of the nearest rows.
    pub fn approximated(&self) -> Option<VectorId> {
        let Output::Rows { ranking, .. } = &self.output else { return None };
        match ranking.ungrouped() {
            Ranking::Nearest { attribute, effort, .. } if effort.may_miss() => Some(*attribute),
            _ => None,
        }
    }
}

/// What a query returns.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// Documents in order, ties broken by ascending id.
    Rows {
        /// The order.
        ranking: Ranking,
        /// How many to skip.
        offset: usize,
        /// How many to return after those.
        limit: usize,
        /// Which parts of each.
        projection: Projection,
    },
    /// Labelled numbers.
    Aggregates(Vec<(String, Aggregate)>),
    /// Labelled numbers for each combination of some values.
    Groups(Grouping),
}

/// Aggregates of the documents that have the same values.
#[derive(Clone, Debug, PartialEq)]
pub struct Grouping {
    /// Labelled values. At most one is an array, and a document counts under each of its elements.
    pub keys: Vec<(String, Term)>,
    /// What to work out for each group.
    pub aggregates: Vec<(String, Aggregate)>,
    /// How many groups to keep, of those with the lowest keys.
    pub limit: usize,
    /// Which of those to return, unless that is all, by their keys.
    pub order: Option<Box<GroupOrder>>,
}

/// An order of groups. It is of no use unless all have been kept, so with any more the answer has none.
#[derive(Clone, Debug, PartialEq)]
pub struct GroupOrder {
    /// Places among the keys and then the aggregates. `true` is descending. Ties go by the keys.
    pub by: Vec<(usize, bool)>,
    /// How many groups to return.
    pub limit: usize,
}

impl Grouping {
    /// All that its keys and aggregates take the values of.
    pub fn terms(&self) -> impl Iterator<Item = &Term> {
        let aggregated = self.aggregates.iter().filter_map(|(_, aggregate)| aggregate.term());
        self.keys.iter().map(|(_, term)| term).chain(aggregated)
    }
}

/// An order of documents.
#[derive(Clone, Debug, PartialEq)]
pub enum Ranking {
    /// By ascending distance.
    Nearest {
        /// Of this attribute.
        attribute: VectorId,
        /// From this.
        vector: Vector,
        /// How sure it is to find them.
        effort: Effort,
        /// Only the rows that come after this place.
        after: Option<Box<Cursor>>,
    },
    /// By the ascending distance of a multi-vector, exactly. Documents that lack it are left out.
    Multi(MultiQuery),
    /// By a scalar field. Null ranks below every value.
    Field {
        /// The field.
        field: Field,
        /// Highest first.
        descending: bool,
    },
    /// By several scalar fields, each of which breaks the ties of those before it. `true` is descending.
    Fields(Vec<(Field, bool)>),
    /// By descending score. Documents that score 0 are left out, unless it reads an attribute.
    Score(Score),
    /// Another order, with only the first few documents that have the same values.
    PerGroup {
        /// That order.
        ranking: Box<Ranking>,
        /// Scalar fields. Null counts as a value.
        fields: Vec<Field>,
        /// The most documents for each combination of their values.
        limit: usize,
    },
}

/// A place in a ranking by distance: that of the last row of a page. The row need not exist any more.
#[derive(Clone, Debug, PartialEq)]
pub struct Cursor {
    /// [As it was shown](crate::Measure::of_distance).
    pub distance: f64,
    /// It breaks ties.
    pub id: Id,
}

impl Ranking {
    /// The same ranking, with `kNN` in place of `ANN`.
    #[must_use]
    pub fn made_exact(mut self) -> Self {
        let ranking = match &mut self {
            Self::PerGroup { ranking, .. } => &mut **ranking,
            ranking => ranking,
        };
        if let Self::Nearest { effort, .. } = ranking {
            *effort = Effort::Exact;
        }
        self
    }

    /// The order, before any limit on groups thins it.
    pub fn ungrouped(&self) -> &Self {
        if let Self::PerGroup { ranking, .. } = self { ranking } else { self }
    }
}

/// The parts of a document to return beside its id.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Projection {
    /// These vectors, in ascending order.
    pub vectors: Vec<VectorId>,
    /// These attributes, in ascending order.
    pub attributes: Vec<AttributeId>,
    /// And these, by name.
    pub computed: Vec<(Arc<str>, Computation)>,
}

impl Projection {
    /// Also returns `fields`.
    pub fn widen(&mut self, fields: impl IntoIterator<Item = Field>) {
        self.attributes.extend(fields.into_iter().filter_map(Field::attribute));
        self.attributes.sort_unstable();
        self.attributes.dedup();
    }

    /// Takes out of `document` what only a wider projection asked for.
    pub fn trim(&self, document: &mut Document) {
        document.attributes.retain(|(id, _)| self.attributes.binary_search(id).is_ok());
        document.vectors = document.vectors.only(&self.vectors);
    }
}

/// A value computed over the matching documents.
#[derive(Clone, Debug, PartialEq)]
pub enum Aggregate {
    /// How many there are.
    Count,
    /// The sum of numbers, skipping nulls.
    Sum(Term),
    /// How many have a value for the field.
    Present(Field),
    /// The least of some scalars, if there is any.
    Min(Term),
    /// The greatest.
    Max(Term),
    /// The mean of numbers, if there are any.
    Mean(Term),
    /// An estimate of their value at a quantile from 0 to 1, which is exact at both ends.
    Percentile(Term, f64),
    /// The different values of some scalars, in order.
    Distinct(Term),
    /// How many those are.
    CountDistinct(Term),
}

impl Aggregate {
    /// What it takes the values of. A count takes none.
    pub fn term(&self) -> Option<&Term> {
        match self {
            Self::Count | Self::Present(_) => None,
            Self::Sum(term)
            | Self::Min(term)
            | Self::Max(term)
            | Self::Mean(term)
            | Self::Percentile(term, _)
            | Self::Distinct(term)
            | Self::CountDistinct(term) => Some(term),
        }
    }

    /// The field that it reads, if it reads one as it is stored.
    pub fn field(&self) -> Option<Field> {
        if let Self::Present(field) = self { Some(*field) } else { self.term()?.as_field() }
    }

    /// Whether its values must be worked out from a row's fields.
    pub fn has_expression(&self) -> bool {
        self.term().is_some_and(|term| term.as_field().is_none())
    }
}

/// What a measurement of recall searches for.
#[derive(Clone, Debug, PartialEq)]
pub struct RecallQuery {
    /// Which documents count.
    pub filter: Option<Filter>,
    /// The caller's own vector, with its attribute. Without one, stored vectors are sampled.
    pub own_query: Option<(VectorId, Vector)>,
}
