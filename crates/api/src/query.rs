//! The bodies of queries, multi-queries and recall measurements.

use freshet_governor::{hold, release};
use freshet_model::request::limits::{
    MAX_ATTRIBUTES, MAX_GROUND_TRUTH_ROWS, MAX_KEYS, MAX_QUERY_BYTES, MAX_QUERY_ROWS,
    MAX_QUERY_VECTORS, MAX_RECALL_SAMPLES, MAX_SUBQUERIES, RESIDENT_PER_QUERY_BYTE,
};
use freshet_model::request::{
    Attributes, CursorRequest, Expression, OutputRequest, PerGroup, QueryRequest, RankBy,
    RecallRequest, Subquery, Trim, VectorSource, enclose,
};
use freshet_model::{ClusterShare, Error, Measure, Metric, Vector, refuse};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::aggregate::{AggregateBody, parse_aggregates};
use crate::computed::parse_computed;
use crate::embed::parse_query_vector;
use crate::envelope::EnvelopeText;
use crate::filter::optional_filter;
use crate::fusion::Fusion;
use crate::json::{
    self, Elements, Object, as_text, count, first_given, inside_array, is_object, parse_body,
    parse_part,
};
use crate::like::Like;
use crate::limit::Limit;
use crate::packed_vectors::pack_vectors;
use crate::schema::{DistanceMetric, parse_recall_target};
use crate::score::parse_score;

const DEFAULT_RECALL_SAMPLES: u64 = 25;
const DEFAULT_RECALL_TOP_K: u64 = 10;
/// Enough for any ranking that is built, and to name those that are not.
const MAX_RANK_BY_PARTS: usize = 64;

/// Names may repeat, and those to exclude need not exist.
type Names = Elements<String, { 4 * MAX_ATTRIBUTES }>;

/// How a query's reply is to be written.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ReplyOptions {
    /// Vectors as base64 rather than as numbers.
    pub base64_vectors: bool,
    /// The request had `queries`, so the reply has `results`.
    pub multi: bool,
    /// The request had `rerank_by`, so there is only one result.
    pub fusion: Option<Fusion>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct QueryBody<'a> {
    rank_by: Option<&'a RawValue>,
    order_by: Option<&'a RawValue>,
    top_k: Option<u64>,
    limit: Option<&'a RawValue>,
    /// Even as null, either of these marks a page.
    #[serde(default, deserialize_with = "present")]
    offset: Option<Option<u64>>,
    #[serde(default, deserialize_with = "present")]
    after: Option<Option<&'a RawValue>>,
    max_dist: Option<&'a RawValue>,
    filters: Option<&'a RawValue>,
    include_attributes: Option<&'a RawValue>,
    exclude_attributes: Option<Names>,
    distance_metric: Option<DistanceMetric>,
    recall_target: Option<&'a RawValue>,
    cluster_share: Option<&'a RawValue>,
    aggregate_by: Option<AggregateBody<'a>>,
    vector_encoding: Option<VectorEncoding>,
    consistency: Option<Object<Consistency>>,
    unknown_attributes: Option<UnknownAttributes>,
    profile: Option<bool>,
    among: Option<&'a RawValue>,
    /// Put aside rather than parsed in place, so that nesting them cannot recurse.
    queries: Option<Elements<&'a RawValue, MAX_SUBQUERIES>>,
    group_by: Option<&'a RawValue>,
    compute_attributes: Option<&'a RawValue>,
    rerank_by: Option<&'a RawValue>,
}

/// What a request says once, for all of its queries.
#[derive(Clone, Copy)]
struct Common<'a> {
    unknown_is_null: bool,
    is_profiled: bool,
    among: Option<&'a RawValue>,
}

fn present<'de, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<Option<T>, D::Error> {
    T::deserialize(from).map(Some)
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum VectorEncoding {
    Float,
    Base64,
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum UnknownAttributes {
    Error,
    Null,
}

/// Checked and then dropped, since every query is served as `strong`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Consistency {
    level: Option<Level>,
    max_staleness_seconds: Option<u64>,
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Level {
    Strong,
    Eventual,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct RecallBody<'a> {
    num: Option<u64>,
    top_k: Option<u64>,
    #[serde(borrow)]
    filters: Option<&'a RawValue>,
    #[serde(borrow)]
    rank_by: Option<&'a RawValue>,
    include_ground_truth: Option<bool>,
}

/// Refuses the body of a query, or of any other request but a write, if it is too long.
pub fn check_length(body: &[u8]) -> Result<(), Error> {
    if body.len() > MAX_QUERY_BYTES {
        return Err(Error::TooLarge(format!(
            "a query may be at most {MAX_QUERY_BYTES} bytes long, like any request but a write"
        )));
    }
    Ok(())
}

/// Parses the body of a query or a multi-query, with its envelope if it has one.
pub fn parse_query(text: &[u8]) -> Result<(QueryRequest, ReplyOptions), Error> {
    check_length(text)?;
    let (envelope, body) = EnvelopeText::open(text)?;
    let (mut request, options) = parse_client_body(body)?;
    if let Some(envelope) = envelope {
        enclose(&mut request, envelope.parse()?)?;
    }
    Ok((request, options))
}

fn parse_client_body(body: &[u8]) -> Result<(QueryRequest, ReplyOptions), Error> {
    // Errors come from the body as it was sent, since they quote it and name places in it.
    if let Some(packed) = pack_vectors(body)
        && let Ok((request, options)) = parse_queries(&packed.body)
        && request.0.iter().filter(|query| is_by_vector(query)).count() == packed.vectors
    {
        release(body.len().saturating_sub(packed.body.len()) as u64 * RESIDENT_PER_QUERY_BYTE);
        return Ok((request, options));
    }
    parse_queries(body)
}

fn is_by_vector(query: &Subquery) -> bool {
    matches!(query.output, OutputRequest::Rows { rank_by: RankBy::Nearest { .. }, .. })
}

fn parse_queries(body: &[u8]) -> Result<(QueryRequest, ReplyOptions), Error> {
    let mut query: QueryBody = parse_body(body)?;
    if let Some(Object(Consistency { level, max_staleness_seconds })) = query.consistency.take()
        && max_staleness_seconds.is_some()
        && level != Some(Level::Eventual)
    {
        refuse!("`max_staleness_seconds` is only for the `eventual` level of `consistency`");
    }
    if query.rerank_by.is_some_and(is_object) {
        return Err(Error::NeedsModels([].into()));
    }
    let base64_vectors = query.vector_encoding.take() == Some(VectorEncoding::Base64);
    let options = ReplyOptions { base64_vectors, multi: query.queries.is_some(), fusion: None };
    let common = Common {
        unknown_is_null: query.unknown_attributes.take() == Some(UnknownAttributes::Null),
        is_profiled: query.profile.take() == Some(true),
        among: query.among.take(),
    };
    let Some(Elements(queries)) = query.queries.take() else {
        return Ok((QueryRequest(vec![query.into_subquery(common)?]).with_probes(), options));
    };
    let (mut fusing, is_page) = (None, query.rerank_by.is_some() && query.offset.is_some());
    if let Some(raw) = query.rerank_by {
        fusing =
            Some((raw, query.offset.take().flatten(), Limit::parse(query.top_k, query.limit)?));
        (query.top_k, query.limit) = (None, None);
    }
    if let Some(field) = query.first_field() {
        refuse!("`{field}` cannot stand beside `queries`: put it in each query");
    }
    if queries.is_empty() {
        refuse!("`queries` must hold 1 to {MAX_SUBQUERIES} queries");
    }
    // Each query of a fusion gets a copy of what the others compute.
    let copies = if fusing.is_some() { queries.len() as u64 } else { 0 };
    let parse = |raw| {
        let Object::<QueryBody>(query) = parse_part("queries", raw)?;
        let computed_bytes = query.compute_attributes.map_or(0, |it| it.get().len() as u64);
        let among_bytes = common.among.map_or(0, |it| it.get().len() as u64);
        hold((copies * computed_bytes + among_bytes) * RESIDENT_PER_QUERY_BYTE);
        query.into_subquery(common)
    };
    let mut queries: Vec<Subquery> = queries.into_iter().map(parse).collect::<Result<_, _>>()?;
    for query in &mut queries {
        query.is_page |= is_page;
        query.is_in_later_fusion = matches!(fusing, Some((_, Some(1..), _)));
    }
    let fusion = fusing.map(|(raw, offset, limit)| Fusion::parse(raw, &mut queries, offset, limit));
    Ok((
        QueryRequest(queries).with_probes(),
        ReplyOptions { fusion: fusion.transpose()?, ..options },
    ))
}

/// Parses the body, which may be empty, of a request to measure recall.
pub fn parse_recall(body: &[u8]) -> Result<RecallRequest, Error> {
    let recall: RecallBody =
        if body.is_empty() { RecallBody::default() } else { parse_body(body)? };
    let rank_by = recall.rank_by.map(parse_rank_by).transpose()?;
    let samples = match (&rank_by, recall.num) {
        (None, num) => count("num", num.unwrap_or(DEFAULT_RECALL_SAMPLES), MAX_RECALL_SAMPLES)?,
        (Some(_), None | Some(1)) => 1,
        (Some(_), Some(_)) => refuse!("`num` must be 1 or absent when `rank_by` is given"),
    };
    let top_k = count("top_k", recall.top_k.unwrap_or(DEFAULT_RECALL_TOP_K), MAX_QUERY_ROWS)?;
    let include_ground_truth = recall.include_ground_truth == Some(true);
    if include_ground_truth && samples * top_k > MAX_GROUND_TRUTH_ROWS {
        refuse!(
            "with `include_ground_truth`, `num` times `top_k` may be at most {MAX_GROUND_TRUTH_ROWS}"
        );
    }
    Ok(RecallRequest {
        samples,
        rank_by,
        include_ground_truth,
        top_k,
        filter: optional_filter("filters", recall.filters)?,
    })
}

impl QueryBody<'_> {
    /// The first field given of those that only a query for rows has.
    fn first_row_field(&self) -> Option<&'static str> {
        first_given([
            ("rank_by", self.rank_by.is_some()),
            ("order_by", self.order_by.is_some()),
            ("offset", self.offset.flatten().is_some()),
            ("after", self.after.flatten().is_some()),
            ("include_attributes", self.include_attributes.is_some()),
            ("exclude_attributes", self.exclude_attributes.is_some()),
            ("compute_attributes", self.compute_attributes.is_some()),
        ])
    }

    /// The first field given of those that belong to a single query.
    fn first_field(&self) -> Option<&'static str> {
        self.first_row_field().or(first_given([
            ("top_k", self.top_k.is_some()),
            ("limit", self.limit.is_some()),
            ("max_dist", self.max_dist.is_some()),
            ("filters", self.filters.is_some()),
            ("distance_metric", self.distance_metric.is_some()),
            ("recall_target", self.recall_target.is_some()),
            ("cluster_share", self.cluster_share.is_some()),
            ("aggregate_by", self.aggregate_by.is_some()),
            ("group_by", self.group_by.is_some()),
        ]))
    }

    fn into_subquery(
        mut self,
        Common { unknown_is_null, is_profiled, among }: Common<'_>,
    ) -> Result<Subquery, Error> {
        if self.rerank_by.is_some() {
            refuse!("`rerank_by` must stand beside `queries`");
        }
        if let Some(field) = first_given([
            ("queries", self.queries.is_some()),
            ("consistency", self.consistency.is_some()),
            ("vector_encoding", self.vector_encoding.is_some()),
            ("unknown_attributes", self.unknown_attributes.is_some()),
            ("profile", self.profile.is_some()),
            ("among", self.among.is_some()),
        ]) {
            refuse!("`{field}` belongs to the whole request, not to one of its `queries`");
        }
        let mut filter = optional_filter("filters", self.filters)?;
        let among = optional_filter("among", among)?;
        let has_among = among.is_some();
        if has_among {
            filter = Some(Expression::And(among.into_iter().chain(filter).collect()));
        }
        let metric = self.distance_metric.map(Metric::from);
        let recall_target = parse_recall_target(self.recall_target)?;
        let parse_share = |raw: &RawValue| ClusterShare::parse(raw.get().parse().ok());
        let cluster_share = self.cluster_share.map(parse_share).transpose()?;
        let Limit { total: limit, per, distinct } = Limit::parse(self.top_k, self.limit)?;
        let max_distance = self.max_dist.map(|raw| parse_distance("max_dist", raw)).transpose()?;
        let is_page = self.offset.is_some() || self.after.is_some();
        let skipped_groups = self.group_by.and_then(|_| self.offset.take()?).unwrap_or(0);
        let order =
            self.group_by.and_then(|_| self.order_by.take().or_else(|| self.rank_by.take()));
        let mut output = match (self.aggregate_by.take(), self.first_row_field()) {
            (Some(_), Some(field)) => refuse!("`aggregate_by` cannot be used with `{field}`"),
            (Some(_), None) if per.is_some() => {
                refuse!("`aggregate_by` cannot be used with `limit.per`")
            }
            (Some(aggregates), None) => {
                let order = order.map(parse_group_order).transpose()?.unwrap_or_default();
                parse_aggregates(aggregates, self.group_by, &order, skipped_groups, limit)?
            }
            (None, _) if self.group_by.is_some() => refuse!("`group_by` needs `aggregate_by`"),
            (None, _) => self.into_rows(limit, per)?,
        };
        let is_approximate = matches!(
            output,
            OutputRequest::Rows { rank_by: RankBy::Nearest { exact: false, .. }, .. }
        );
        if recall_target.is_some() && !is_approximate {
            refuse!("`recall_target` is only for a `rank_by` with `ANN`");
        }
        if cluster_share.is_some() && !is_approximate {
            refuse!("`cluster_share` is only for a `rank_by` with `ANN`");
        }
        if cluster_share.is_some() && recall_target.is_some() {
            refuse!("`cluster_share` promises no recall, so it cannot have a `recall_target`");
        }
        let is_by_distance = matches!(
            output,
            OutputRequest::Rows { rank_by: RankBy::Nearest { .. } | RankBy::Multi(..), .. }
        );
        if max_distance.is_some() && !is_by_distance {
            refuse!("`max_dist` is only for a `rank_by` with `ANN` or `kNN`");
        }
        let collapse = distinct.map(|it| it.widen(&mut output)).transpose()?;
        let is_trimmed = max_distance.is_some() || collapse.is_some();
        Ok(Subquery {
            trim: is_trimmed.then(|| Box::new(Trim { max_distance, collapse })),
            filter,
            has_among,
            metric,
            recall_target,
            cluster_share,
            is_page,
            is_in_later_fusion: false,
            reads_stamps: false,
            output,
            is_fused: false,
            is_probe: false,
            unknown_is_null,
            is_profiled,
            envelope: None,
        })
    }

    fn into_rows(
        self,
        limit: Option<usize>,
        per: Option<PerGroup>,
    ) -> Result<OutputRequest, Error> {
        let rank_by = match (self.rank_by, self.order_by) {
            (Some(_), Some(_)) => refuse!("`rank_by` and `order_by` mean the same: give only one"),
            (Some(raw), None) | (None, Some(raw)) => parse_rank_by(raw)?,
            (None, None) => RankBy::Field { name: "id".into(), descending: false },
        };
        let Some(limit) = limit else {
            refuse!("a query needs `top_k` or `limit`, unless it has `aggregate_by`");
        };
        let offset = match usize::try_from(self.offset.flatten().unwrap_or(0)) {
            Ok(offset) if offset <= MAX_QUERY_ROWS - limit => offset,
            _ => refuse!("`offset` plus the limit may be at most {MAX_QUERY_ROWS}"),
        };
        let attributes = match (self.include_attributes, self.exclude_attributes) {
            (Some(_), Some(_)) => {
                refuse!("`include_attributes` cannot be used with `exclude_attributes`")
            }
            (Some(raw), None) => match raw.get() {
                "true" => Attributes::Except(Vec::new()),
                "false" => Attributes::Only(Vec::new()),
                _ => Attributes::Only(parse_part::<Names>("include_attributes", raw)?.0),
            },
            (None, Some(Elements(names))) => Attributes::Except(names),
            (None, None) => Attributes::Only(Vec::new()),
        };
        let computed = self.compute_attributes.map(parse_computed).transpose()?.unwrap_or_default();
        if self.after.flatten().is_some() && per.is_some() {
            refuse!(
                "`after` cannot be used with `limit.per`, which must count the earlier rows: use `offset`"
            );
        }
        let after = self.after.flatten().map(parse_cursor).transpose()?.map(Box::new);
        Ok(OutputRequest::Rows { rank_by, offset, limit, attributes, per, after, computed })
    }
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Direction {
    Asc,
    Desc,
}

fn parse_sort_keys(raw: &RawValue) -> Result<RankBy, Error> {
    let Elements::<(String, Direction), MAX_KEYS>(keys) = parse_part("rank_by", raw)?;
    Ok(RankBy::Fields(keys.into_iter().map(|(name, way)| (name, way == Direction::Desc)).collect()))
}

fn parse_cursor(raw: &RawValue) -> Result<CursorRequest, Error> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct After<'a> {
        #[serde(borrow, rename = "$dist")]
        distance: &'a RawValue,
        id: &'a RawValue,
    }
    let Object(After { distance, id }) = parse_part("after", raw)?;
    let distance = parse_distance("after.$dist", distance)?;
    Ok(CursorRequest { distance, id: json::literal("after.id", id)? })
}

/// A distance that a reply has shown comes back as just that.
fn parse_distance(field: &str, raw: &RawValue) -> Result<f64, Error> {
    // The digits are read as 32 bits at once, since to round them twice can give the next number.
    Ok(match (parse_part(field, raw)?, raw.get().parse::<f32>()) {
        (..0.0, _) => refuse!("`{field}` cannot be negative"),
        (_, Ok(narrow)) if narrow.is_normal() => narrow.into(),
        (wide, _) => Measure::of_distance(wide).to_f64(),
    })
}

/// Labels, each with whether it descends.
fn parse_group_order(raw: &RawValue) -> Result<Vec<(String, bool)>, Error> {
    match parse_rank_by(raw)? {
        RankBy::Field { name, descending } => Ok(vec![(name, descending)]),
        RankBy::Fields(keys) => Ok(keys),
        _ => refuse!(
            "with `group_by`, `order_by` is [label, \"asc\" or \"desc\"], or a list of those"
        ),
    }
}

fn parse_rank_by(raw: &RawValue) -> Result<RankBy, Error> {
    let Elements::<&RawValue, MAX_RANK_BY_PARTS>(parts) = parse_part("rank_by", raw)?;
    let text = |index: usize| parts.get(index).and_then(|part| as_text(part));
    let (first, second) = (text(0), text(1));
    match (first.as_deref(), second.as_deref(), &parts[..]) {
        (Some(name), Some(order @ ("asc" | "desc")), [_, _]) => {
            Ok(RankBy::Field { name: name.into(), descending: order == "desc" })
        }
        (Some(name), Some("ANN" | "kNN"), [_, _, vectors])
            if inside_array(vectors).is_some_and(|it| it.trim_ascii_start().starts_with('[')) =>
        {
            let Elements::<&RawValue, MAX_QUERY_VECTORS>(vectors) = parse_part("rank_by", vectors)?;
            let vectors = vectors.into_iter().map(|raw| json::query_vector(name, raw));
            Ok(RankBy::Multi(name.into(), vectors.collect::<Result<_, _>>()?))
        }
        (Some(name), Some(method @ ("ANN" | "kNN")), [_, _, vector]) => {
            let (vector, source) = match is_object(vector) {
                true => {
                    Like::parse(name, vector).map(|_| (Vector([].into()), VectorSource::Awaited))?
                }
                false => parse_query_vector(name, vector)?,
            };
            Ok(RankBy::Nearest { name: name.into(), vector, exact: method == "kNN", source })
        }
        (None, _, [key, ..]) if inside_array(key).is_some() => parse_sort_keys(raw),
        (Some(_), None, [_, _, ..]) | (Some("Attribute"), _, [_, _]) => {
            parse_score(raw).map(RankBy::Score)
        }
        (Some(_), Some(method), [_, _, _, ..])
            if !["ANN", "kNN", "asc", "desc"].contains(&method) =>
        {
            parse_score(raw).map(RankBy::Score)
        }
        _ => Err(Error::WrongShape(
            "rank_by: expected [attribute, \"ANN\" or \"kNN\", vector], \
                 [attribute, \"asc\" or \"desc\"] or a score expression"
                .into(),
        )),
    }
}
