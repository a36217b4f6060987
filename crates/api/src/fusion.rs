//! Reciprocal rank fusion: one list of rows from those of several queries.
//!
//! It needs only their answers, which come from one snapshot, so it is done as the reply is written.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use freshet_model::request::limits::{MAX_COMPUTED, MAX_SUBQUERIES};
use freshet_model::request::{Collapse, ComputeRequest, OutputRequest, Subquery};
use freshet_model::{Answer, Computed, Error, Id, Measure, NAMESPACE, Name, Row, Tally, refuse};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::json::{Elements, Object, as_text, parse_part};
use crate::limit::{Distinct, Limit};

const DEFAULT_RANK_CONSTANT: u64 = 60;
/// Up to here, the terms of neighbouring ranks differ by far more than [`ROUNDING`].
const MAX_RANK_CONSTANT: u64 = 1_000_000_000;
/// Within these, no sum overflows and no term comes to nothing.
const WEIGHTS: RangeInclusive<f64> = 1e-300..=1e300;
/// The share by which two equal sums can differ as floats, since their terms or their orders do.
const ROUNDING: f64 = 2.0 * MAX_SUBQUERIES as f64 * f64::EPSILON;
/// Each query computes its rows' groups under this name, which no client can use.
const GROUP: &str = "$group";
/// And their vectors under this one.
const POINT: &str = "$fused_point";

/// How the rows of a request's queries are fused, and which of them are returned.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fusion {
    rank_constant: f64,
    weights: [f64; MAX_SUBQUERIES],
    /// Without `limit.distinct`, no row has a vector to compare, and this only cuts the list.
    page: Collapse,
    /// The most rows of one group.
    group_limit: usize,
    is_grouped_by_namespace: bool,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Options {
    rank_constant: Option<u64>,
    weights: Option<Elements<f64, MAX_SUBQUERIES>>,
}

impl Fusion {
    /// Reads `rerank_by`, beside which stood `offset` and `limit`, and prepares the `queries` for it.
    pub(crate) fn parse(
        raw: &RawValue,
        queries: &mut [Subquery],
        offset: Option<u64>,
        Limit { total: limit, per, distinct }: Limit,
    ) -> Result<Self, Error> {
        let Elements::<&RawValue, 2>(parts) = parse_part("rerank_by", raw)?;
        if parts.first().and_then(|method| as_text(method)).as_deref() != Some("RRF") {
            return Err(Error::WrongShape(
                r#"rerank_by: expected ["RRF"] or ["RRF", options]"#.into(),
            ));
        }
        let options = parts.get(1).map(|raw| parse_part("rerank_by", raw)).transpose()?;
        let Options { rank_constant, weights } = options.map(|Object(it)| it).unwrap_or_default();
        let is_ranking = |query: &Subquery| matches!(query.output, OutputRequest::Rows { .. });
        let rankings = queries.iter().filter(|query| is_ranking(query)).count();
        if rankings < 2 {
            refuse!("`rerank_by` needs two or more `queries` for rows");
        }
        if distinct.as_ref().is_some_and(|it| it.candidates.is_some()) {
            refuse!(
                "beside `rerank_by`, `limit.distinct` has no `candidates`: they are the rows of the `queries`"
            );
        }
        if rank_constant.is_some_and(|it| !(1..=MAX_RANK_CONSTANT).contains(&it)) {
            refuse!("`rank_constant` must be at least 1, and at most {MAX_RANK_CONSTANT}");
        }
        if offset.is_some() && limit.is_none() {
            refuse!("an `offset` beside `rerank_by` needs a `limit`");
        }
        let page = Collapse {
            min_distance: distinct.as_ref().map_or(0.0, |it| it.min_dist),
            offset: usize::try_from(offset.unwrap_or(0)).unwrap_or(usize::MAX),
            limit: limit.unwrap_or(usize::MAX),
        };
        let mut fusion = Self {
            rank_constant: rank_constant.unwrap_or(DEFAULT_RANK_CONSTANT) as f64,
            weights: [1.0; MAX_SUBQUERIES],
            page: if distinct.is_some() { page.checked()? } else { page },
            group_limit: per.as_ref().map_or(usize::MAX, |per| per.limit),
            is_grouped_by_namespace: per
                .iter()
                .flat_map(|it| &it.attributes)
                .any(|it| it == NAMESPACE),
        };
        if let Some(Elements(weights)) = weights {
            if weights.len() != rankings || weights.iter().any(|it| !WEIGHTS.contains(it)) {
                refuse!(
                    "`weights` must hold one positive number for each of the `queries` for rows, within {WEIGHTS:?}"
                );
            }
            fusion.weights[..weights.len()].copy_from_slice(&weights);
        }
        share_computed_scores(queries)?;
        for query in queries {
            let OutputRequest::Rows { computed, .. } = &mut query.output else { continue };
            query.is_fused = true;
            computed.extend(per.clone().map(|per| (GROUP.into(), ComputeRequest::Group(per))));
            let point = |it: &Distinct| (POINT.into(), ComputeRequest::Point(it.vector.clone()));
            computed.extend(distinct.as_ref().map(point));
        }
        Ok(fusion)
    }

    /// The fused rows, and then the aggregates among the `answers`. If it leaves out near-copies, `clock` times that.
    pub(crate) fn apply(
        &self,
        answers: &[Answer],
        clock: impl Fn() -> Duration,
    ) -> (Vec<Answer>, Option<Tally>) {
        let is_ranking = |answer: &&Answer| matches!(answer, Answer::Rows(_));
        let fused = self.fuse(answers.iter().filter(is_ranking));
        let began = (self.page.min_distance > 0.0).then(&clock);
        let rows = self.page.cut(fused, POINT);
        let collapsing = began.map(|began| Tally::of_run(rows.len(), clock() - began));
        let aggregates = answers.iter().filter(|it| !is_ranking(it)).cloned();
        ([Answer::Rows(rows)].into_iter().chain(aggregates).collect(), collapsing)
    }

    /// Best first, and then by id. Each row has all that any query returned of it.
    fn fuse<'a>(&self, answers: impl Iterator<Item = &'a Answer>) -> impl Iterator<Item = Row> {
        let mut found: BTreeMap<_, (Row, f64)> = BTreeMap::new();
        for (answer, weight) in answers.zip(self.weights) {
            for (row, rank) in answer.rows().iter().zip(1u32..) {
                let entry = found.entry(identity(row)).and_modify(|(whole, _)| join(whole, row));
                let (_, score) = entry.or_insert_with(|| (row.clone(), 0.0));
                *score += weight / (self.rank_constant + f64::from(rank));
            }
        }
        let mut scored = Vec::from_iter(found.into_values());
        scored.sort_by(|left, right| right.1.total_cmp(&left.1));
        for tied in scored.chunk_by_mut(|better, worse| better.1 - worse.1 <= better.1 * ROUNDING) {
            let score = tied[0].1;
            tied.iter_mut().for_each(|it| it.1 = score);
            tied.sort_by(|left, right| identity(&left.0).cmp(&identity(&right.0)));
        }
        let mut counts = BTreeMap::new();
        scored.retain_mut(|(row, _)| {
            let group = row.computed.extract_if(.., |(name, _)| **name == *GROUP).next();
            let Some((_, Computed::Group(group))) = group else { return true };
            let group = (group, row.namespace().filter(|_| self.is_grouped_by_namespace).cloned());
            *counts.entry(group).and_modify(|count| *count += 1).or_insert(1) <= self.group_limit
        });
        let shown = |(row, score)| Row { distance: Some(Measure::Double(score)), ..row };
        scored.into_iter().map(shown)
    }
}

/// Has every query compute the scores and distances that any does, so that no fused row lacks one. A highlight stays
/// with its query, since it shows why that found the row.
fn share_computed_scores(queries: &mut [Subquery]) -> Result<(), Error> {
    let mut shared = BTreeMap::new();
    for query in &*queries {
        let OutputRequest::Rows { computed, .. } = &query.output else { continue };
        let scores = computed
            .iter()
            .filter(|it| matches!(it.1, ComputeRequest::Score(_) | ComputeRequest::Distance(..)));
        shared.extend(scores.cloned());
    }
    if shared.len() > MAX_COMPUTED {
        refuse!("fused queries may together compute at most {MAX_COMPUTED} scores and distances");
    }
    for query in queries {
        let OutputRequest::Rows { computed, .. } = &mut query.output else { continue };
        let lacking = shared.iter().filter(|(name, _)| computed.iter().all(|it| it.0 != **name));
        let lacking = Vec::from_iter(lacking.map(|(name, it)| (name.clone(), it.clone())));
        computed.extend(lacking);
        computed.sort_by(|left, right| left.0.cmp(&right.0));
    }
    Ok(())
}

/// Rows of different namespaces are different rows, even if they have one id.
fn identity(row: &Row) -> (&Id, Option<&Name>) {
    (&row.document.id, row.namespace())
}

/// Adds to `whole` the parts of the same row that only `other` has.
fn join(Row { document: whole, computed, .. }: &mut Row, other: &Row) {
    other.document.vectors.iter().for_each(|(id, vector)| whole.vectors.set(id, vector.clone()));
    whole.attributes.extend_from_slice(&other.document.attributes);
    whole.attributes.sort_by_key(|(id, _)| *id);
    whole.attributes.dedup_by_key(|(id, _)| *id);
    computed.extend_from_slice(&other.computed);
    computed.sort_by(|left, right| left.0.cmp(&right.0));
    computed.dedup_by(|later, earlier| later.0 == earlier.0);
}
