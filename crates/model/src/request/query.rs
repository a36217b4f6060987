//! Queries as clients send them, and their binding.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::aggregate::bind_aggregates;
use super::binder::{Binder, Purpose, filterable_field, find_field};
use super::packed::bind_multi;
use super::settling::check_same_metric;
use super::{
    AggregateRequest, Collapse, ComputeRequest, Confinement, Envelope, Expression, GroupRequest,
    Literal, PerGroup, ScoreRequest, VectorSource, excerpt,
};
use crate::{
    ClusterShare, Cursor, Effort, Error, Field, Filter, Id, Metric, Output, Projection, Query,
    Ranking, RecallQuery, RecallTarget, ScalarType, Schema, ValueType, Vector, VectorAttribute,
    embeddings_of, refuse,
};

/// One query or several, not yet bound.
#[derive(Clone, Debug)]
pub struct QueryRequest(pub Vec<Subquery>);

/// One query, not yet bound.
#[derive(Clone, Debug)]
pub struct Subquery {
    /// `filters`
    pub filter: Option<Expression>,
    /// Whether its request has `among`. That is then the first part of its filter, which is an `And`.
    pub has_among: bool,
    /// The metric that the client takes the namespace to have.
    pub metric: Option<Metric>,
    /// For this query alone, in place of its vector attribute's.
    pub recall_target: Option<RecallTarget>,
    /// Set if it is to search only the nearest clusters.
    pub cluster_share: Option<ClusterShare>,
    /// Whether it, or its fusion, has `after` or `offset`, even null or 0.
    pub is_page: bool,
    /// Whether its fusion has an `offset` above 0.
    pub is_in_later_fusion: bool,
    /// Whether its rows are to come with their `$written_at`, for a [`Reordering`](super::Reordering).
    pub reads_stamps: bool,
    /// What to return.
    pub output: OutputRequest,
    /// Whether its rows go into a fusion, which keeps their ranks but not their scores.
    pub is_fused: bool,
    /// Whether it only [guards another](QueryRequest::with_probes), and is no part of the reply.
    pub is_probe: bool,
    /// Whether an attribute that the schema lacks is null in every row, and not an error.
    pub unknown_is_null: bool,
    /// Whether its request has `"profile": true`.
    pub is_profiled: bool,
    /// What is taken out of its rows once they are found, if anything.
    pub trim: Option<Box<Trim>>,
    /// That of its request, if that has one.
    pub envelope: Option<Arc<Envelope>>,
}

/// See [`Subquery::trim`].
#[derive(Clone, Debug)]
pub struct Trim {
    /// `max_dist`
    pub max_distance: Option<f64>,
    /// `limit.distinct`
    pub collapse: Option<Collapse>,
}

/// An [`Output`] that names its attributes.
#[derive(Clone, Debug)]
pub enum OutputRequest {
    /// Documents in order.
    Rows {
        /// The order.
        rank_by: RankBy,
        /// How many to skip.
        offset: usize,
        /// How many to return after those.
        limit: usize,
        /// Which parts of each.
        attributes: Attributes,
        /// `limit.per`
        per: Option<PerGroup>,
        /// `after`
        after: Option<Box<CursorRequest>>,
        /// `compute_attributes`
        computed: Vec<(String, ComputeRequest)>,
    },
    /// Labelled numbers, perhaps for each of some groups.
    Aggregates(Vec<(String, AggregateRequest)>, Option<GroupRequest>),
}

/// A [`Ranking`] that names its attribute.
#[derive(Clone, Debug)]
pub enum RankBy {
    /// By ascending distance.
    Nearest {
        /// The vector attribute.
        name: String,
        /// From this.
        vector: Vector,
        /// kNN rather than ANN.
        exact: bool,
        /// Who made the vector.
        source: VectorSource,
    },
    /// By the ascending distance of this multi-vector from these.
    Multi(String, Arc<[Vector]>),
    /// By a scalar field.
    Field {
        /// The field.
        name: String,
        /// Highest first.
        descending: bool,
    },
    /// By several scalar fields. `true` is descending.
    Fields(Vec<(String, bool)>),
    /// By descending score.
    Score(ScoreRequest),
}

/// A [`Projection`] that names its attributes.
#[derive(Clone, Debug)]
pub enum Attributes {
    /// These, which must be in the schema.
    Only(Vec<String>),
    /// All but these, which need not be.
    Except(Vec<String>),
}

/// A [`Cursor`] whose id has no type yet.
#[derive(Clone, Debug)]
pub struct CursorRequest {
    /// `$dist`
    pub distance: f64,
    /// `id`
    pub id: Literal,
}

/// A request to measure recall, not yet bound.
#[derive(Clone, Debug)]
pub struct RecallRequest {
    /// How many stored vectors to use as queries.
    pub samples: usize,
    /// The caller's own query, to use in place of those.
    pub rank_by: Option<RankBy>,
    /// Whether to return each query with its exact answer.
    pub include_ground_truth: bool,
    /// How many rows each query asks for.
    pub top_k: usize,
    /// `filters`
    pub filter: Option<Expression>,
}

impl QueryRequest {
    /// Whether any of its queries ranks by a score, which nearly always has keywords.
    pub fn ranks_by_score(&self) -> bool {
        let mut outputs = self.0.iter().map(|query| &query.output);
        outputs.any(|it| matches!(it, OutputRequest::Rows { rank_by: RankBy::Score(_), .. }))
    }

    /// Whether its reply is to have a [`Profile`](crate::Profile).
    pub fn is_profiled(&self) -> bool {
        self.0.iter().any(|query| query.is_profiled)
    }

    pub(super) fn confinement(&self) -> Option<&Confinement> {
        self.0.first()?.confinement()
    }

    /// Whether a legal hold counts as missing to it.
    pub fn skips_hold(&self) -> bool {
        self.confinement().is_some_and(|it| it.skips_hold)
    }

    /// Its queries' filters, and its token's.
    pub fn filters(&self) -> impl Iterator<Item = &Expression> {
        self.0.iter().flat_map(|it| &it.filter).chain(self.confinement().map(|it| &it.filter))
    }

    /// Checks every query against `schema`.
    pub fn bind(&self, schema: &Schema) -> Result<Vec<Query>, Error> {
        // Probes only repeat the others' patterns, and so are counted apart.
        let [own, of_probes] = [(); 2].map(|()| Binder::for_query(schema, self.confinement()));
        let bind = |query: &Subquery| {
            let bound = query.bind_with(if query.is_probe { &of_probes } else { &own })?;
            if let Some(envelope) = query.envelope.as_ref().filter(|_| !query.is_probe) {
                envelope
                    .check_reranked(&bound, schema, |name| query.takes_for_null(schema, name))?;
            }
            Ok::<_, Error>(bound)
        };
        let queries = self.0.iter().map(bind).collect::<Result<Vec<_>, _>>()?;
        if self.0.iter().any(|subquery| subquery.is_fused) {
            check_fused_names(&queries, schema)?;
        }
        Ok(queries)
    }
}

impl RecallRequest {
    /// Checks that the namespace has vectors, and that the request fits them.
    pub fn bind(&self, schema: &Schema) -> Result<RecallQuery, Error> {
        if schema.live_vectors().next().is_none() {
            refuse!("recall cannot be measured in a namespace without vectors");
        }
        let binder = &Binder::new(schema, Purpose::Query);
        let own_query =
            match self.rank_by.as_ref().map(|rank_by| rank_by.bind(binder)).transpose()? {
                None => None,
                Some(Ranking::Nearest { attribute, vector, effort: Effort::Target(_), .. }) => {
                    Some((attribute, vector))
                }
                Some(_) => refuse!("recall can only be measured for a `rank_by` with `ANN`"),
            };
        let filter = self.filter.as_ref().map(|filter| filter.bind(binder)).transpose()?;
        Ok(RecallQuery { filter, own_query })
    }
}

impl Subquery {
    /// Checks it against `schema`.
    pub fn bind(&self, schema: &Schema) -> Result<Query, Error> {
        self.bind_with(&Binder::for_query(schema, self.confinement()))
    }

    pub(super) fn confinement(&self) -> Option<&Confinement> {
        self.envelope.as_ref()?.confinement.as_ref()
    }

    /// Only the vectors of a [joint](super::JointSchema) schema can differ in their metrics.
    fn check_metric(&self, schema: &Schema) -> Result<(), Error> {
        let searched = match &self.output {
            OutputRequest::Rows { rank_by: RankBy::Nearest { name, .. }, .. } => {
                schema.vector_named(name)
            }
            _ => schema.live_vectors().find(|(_, it)| Some(it.metric) == self.metric),
        };
        let own = schema.metric().map(|usual| searched.map_or(usual, |(_, it)| it.metric));
        check_same_metric(own, self.metric)
    }

    fn bind_with(&self, binder: &Binder) -> Result<Query, Error> {
        let schema = binder.schema;
        if self.unknown_is_null {
            return self.without_unknown(schema).bind_with(binder);
        }
        if self.metric.is_some() && schema.metric().is_none() && !schema.unsettled {
            refuse!("`distance_metric`: the namespace has no vectors");
        }
        self.check_metric(schema)?;
        let output = match &self.output {
            OutputRequest::Rows { rank_by, offset, limit, attributes, per, after, computed } => {
                let mut ranking = rank_by.bind(binder)?;
                if let Ranking::Nearest { effort: effort @ Effort::Target(_), .. } = &mut ranking {
                    let own = self.recall_target.map_or(*effort, Effort::Target);
                    let own = self.cluster_share.map_or(own, Effort::NearestClusters);
                    *effort = if self.is_page { Effort::Page } else { own };
                }
                if let Some(cursor) = after {
                    cursor.bind(&mut ranking, schema)?;
                }
                let mut projection = attributes.bind(schema)?;
                if self.reads_stamps {
                    projection.widen([Field::Attribute(crate::AttributeId::WRITTEN_AT)]);
                }
                for (name, request) in computed {
                    if !matches!(request, ComputeRequest::Group(_) | ComputeRequest::Point(_)) {
                        super::check_attribute_name(name)?;
                    }
                    check_computed_name(name, &projection, schema)?;
                    projection
                        .computed
                        .push((name.as_str().into(), request.bind(binder, &ranking)?));
                }
                if let Some(per) = per {
                    ranking = per.bind(ranking, schema)?;
                }
                Output::Rows { ranking, offset: *offset, limit: *limit, projection }
            }
            OutputRequest::Aggregates(aggregates, groups) => {
                bind_aggregates(aggregates, groups.as_ref(), schema)?
            }
        };
        self.add_filter(output, binder)
    }

    fn add_filter(&self, output: Output, binder: &Binder) -> Result<Query, Error> {
        let bind = |filter: &Expression| binder.with_subqueries(|| filter.bind(binder));
        let own = self.filter.as_ref().map(bind).transpose()?;
        let among = match &own {
            Some(Filter::And(parts)) if self.has_among => parts.first().cloned(),
            _ => None,
        };
        let mut query = Query { filter: binder.confine(own)?, output };
        // If a token's words were counted in all rows, a score would tell how many of the hidden ones have a word.
        if query.scores().next().is_some()
            && let Some(among) = binder.confine(among)?.map(Arc::new)
        {
            query.change_keyword_queries(|it| it.among = Some(among.clone()));
        }
        Ok(query)
    }
}

impl RankBy {
    fn bind(&self, binder: &Binder) -> Result<Ranking, Error> {
        let schema = binder.schema;
        match self {
            Self::Nearest { name, vector, exact, source } => {
                let name = searched_vector(schema, name, source, vector);
                source.check(schema, name, vector)?;
                let Some(attribute) = schema.vector_for(name, vector)? else {
                    let problem = find_field(schema, name).err().unwrap_or("not a vector");
                    refuse!("cannot rank by distance on `{}`: {problem}", excerpt(name));
                };
                let target =
                    schema.vector(attribute).map_or(RecallTarget::DEFAULT, |it| it.target());
                let effort = if *exact { Effort::Exact } else { Effort::Target(target) };
                Ok(Ranking::Nearest { attribute, vector: vector.clone(), effort, after: None })
            }
            Self::Multi(name, vectors) => bind_multi(schema, name, vectors).map(Ranking::Multi),
            Self::Score(score) => score.bind(binder).map(Ranking::Score),
            Self::Field { name, descending } => {
                Ok(Ranking::Field { field: sort_key(schema, name)?, descending: *descending })
            }
            Self::Fields(keys) => {
                let bind = |(name, descending): &(String, bool)| {
                    Ok((sort_key(schema, name)?, *descending))
                };
                keys.iter().map(bind).collect::<Result<_, _>>().map(Ranking::Fields)
            }
        }
    }
}

/// The name of the vector that `name` stands for: itself, or the embedding of that text which `query` belongs with.
fn searched_vector<'a>(
    schema: &'a Schema,
    name: &'a str,
    source: &'a VectorSource,
    query: &Vector,
) -> &'a str {
    let VectorSource::Model(model) = source else { return name };
    let own = embedded_by(schema, name, model).find(|it| it.dimensions as usize == query.0.len());
    own.map_or(name, |it| &it.name)
}

/// The vectors that `model` makes of `text`, with the one that the text stands for first.
pub(super) fn embedded_by<'a>(
    schema: &'a Schema,
    text: &str,
    model: &'a str,
) -> impl Iterator<Item = &'a VectorAttribute> + use<'a> {
    embeddings_of(&schema.vectors, text).into_iter().filter(move |it| it.model() == Some(model))
}

fn sort_key(schema: &Schema, name: &str) -> Result<Field, Error> {
    match filterable_field(schema, name) {
        Ok((_, ValueType { array: true, .. })) => {
            refuse!("cannot rank by `{name}`: an array has no order")
        }
        Ok((field, _)) => Ok(field),
        Err(problem) => refuse!("cannot rank by `{}`: {problem}", excerpt(name)),
    }
}

impl CursorRequest {
    fn bind(&self, ranking: &mut Ranking, schema: &Schema) -> Result<(), Error> {
        let Ranking::Nearest { after, .. } = ranking else {
            refuse!(
                "`after` is only for a `rank_by` with `ANN` or `kNN` of one vector: use `offset`, or a filter"
            );
        };
        let as_string = || self.id.to_scalar(ScalarType::String).filter(|_| schema.untyped_id);
        let Some(id) = self.id.to_scalar(schema.id).or_else(as_string).map(Id) else {
            refuse!("`after.id`: the namespace's id type is {}, but got {}", schema.id, self.id);
        };
        *after = Some(Box::new(Cursor { distance: self.distance, id }));
        Ok(())
    }
}

/// A fused row has what any of the `queries` returns, so a name must mean one thing in all of them.
fn check_fused_names(queries: &[Query], schema: &Schema) -> Result<(), Error> {
    let projections = queries.iter().filter_map(|query| match &query.output {
        Output::Rows { projection, .. } => Some(projection),
        _ => None,
    });
    let mut meanings = BTreeMap::new();
    for (name, computation) in projections.clone().flat_map(|projection| &projection.computed) {
        if *meanings.entry(name).or_insert(computation) != computation {
            refuse!(
                "fused queries compute two different values as `{name}`: give each its own name"
            );
        }
        projections.clone().try_for_each(|other| check_computed_name(name, other, schema))?;
    }
    Ok(())
}

fn check_computed_name(name: &str, projection: &Projection, schema: &Schema) -> Result<(), Error> {
    let is_returned = name == "id"
        || schema.attribute(name).is_some_and(|(id, _)| projection.attributes.contains(&id))
        || schema.vector_named(name).is_some_and(|(id, _)| projection.vectors.contains(&id));
    if is_returned {
        refuse!("`compute_attributes` cannot have `{name}`, which is a returned attribute");
    }
    Ok(())
}

impl Attributes {
    fn bind(&self, schema: &Schema) -> Result<Projection, Error> {
        let (Self::Only(names) | Self::Except(names)) = self;
        let mut named = Projection::default();
        for name in names.iter().filter(|name| *name != "id") {
            match (schema.attribute(name), schema.vector_named(name)) {
                (Some((id, _)), _) => named.attributes.push(id),
                (_, Some((id, _))) => named.vectors.push(id),
                _ if matches!(self, Self::Except(_)) || schema.awaits_vector(name) => {}
                _ => refuse!(
                    "cannot include `{}` in `include_attributes`: attribute not found in schema",
                    excerpt(name)
                ),
            }
        }
        named.vectors.sort_unstable();
        named.vectors.dedup();
        named.attributes.sort_unstable();
        named.attributes.dedup();
        if matches!(self, Self::Only(_)) {
            return Ok(named);
        }
        // A path would only repeat a part of its `json`.
        let all =
            schema.live_attributes().filter(|(_, it)| it.as_path().is_none()).map(|(id, _)| id);
        Ok(Projection {
            vectors: schema.vector_ids().filter(|id| !named.vectors.contains(id)).collect(),
            attributes: all.filter(|id| named.attributes.binary_search(id).is_err()).collect(),
            computed: Vec::new(),
        })
    }
}
