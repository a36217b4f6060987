//! `top_k` and `limit`, with the rules that thin the rows.

use freshet_model::request::limits::{MAX_CANDIDATES, MAX_KEYS, MAX_QUERY_ROWS};
use freshet_model::request::{Collapse, ComputeRequest, OWN_POINT, OutputRequest, PerGroup};
use freshet_model::{Error, refuse};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::json::{Elements, Object, count, is_object, parse_part};

/// What a query or a fusion says of how many rows it wants.
#[derive(Default)]
pub struct Limit {
    pub total: Option<usize>,
    pub per: Option<PerGroup>,
    pub distinct: Option<Distinct>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LimitBody {
    total: Option<u64>,
    per: Option<Object<Per>>,
    distinct: Option<Object<Distinct>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Per {
    attributes: Elements<String, MAX_KEYS>,
    limit: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Distinct {
    pub vector: String,
    pub min_dist: f64,
    pub candidates: Option<u64>,
}

impl Limit {
    pub fn parse(top_k: Option<u64>, limit: Option<&RawValue>) -> Result<Self, Error> {
        let mut parsed = Self::default();
        let (field, total) = match (top_k, limit) {
            (Some(_), Some(_)) => refuse!("`top_k` and `limit` mean the same: give only one"),
            (None, Some(raw)) if is_object(raw) => {
                let LimitBody { total, per, distinct } = parse_part("limit", raw)?;
                parsed.per = per.map(|Object(per)| per.check()).transpose()?;
                parsed.distinct = distinct.map(|Object(it)| it);
                ("limit.total", total.unwrap_or(0))
            }
            (None, Some(raw)) => ("limit", parse_part("limit", raw)?),
            (Some(top_k), None) => ("top_k", top_k),
            (None, None) => return Ok(parsed),
        };
        if parsed.distinct.as_ref().is_some_and(|it| it.min_dist <= 0.0) {
            refuse!("`limit.distinct.min_dist` must be over 0");
        }
        Ok(Self { total: Some(count(field, total, MAX_QUERY_ROWS)?), ..parsed })
    }
}

impl Per {
    fn check(self) -> Result<PerGroup, Error> {
        let Elements(attributes) = self.attributes;
        if attributes.is_empty() {
            refuse!("`limit.per.attributes` must hold 1 to {MAX_KEYS} attributes");
        }
        Ok(PerGroup { attributes, limit: count("limit.per.limit", self.limit, MAX_QUERY_ROWS)? })
    }
}

impl Distinct {
    /// Has `output` ask for the candidates, and gives what then makes the page of them.
    pub fn widen(self, output: &mut OutputRequest) -> Result<Collapse, Error> {
        let OutputRequest::Rows { offset, limit, after, computed, .. } = output else {
            refuse!("`aggregate_by` cannot be used with `limit.distinct`");
        };
        if after.is_some() {
            refuse!(
                "`after` cannot be used with `limit.distinct`, which must see the earlier rows: use `offset`"
            );
        }
        let collapse =
            Collapse { min_distance: self.min_dist, offset: *offset, limit: *limit }.checked()?;
        let candidates = match self.candidates {
            Some(given) => count("limit.distinct.candidates", given, MAX_CANDIDATES)?,
            None => collapse.usual_candidates(),
        };
        if *offset + *limit > candidates {
            refuse!(
                "with `limit.distinct`, `offset` plus the limit may be at most its {candidates} candidates"
            );
        }
        (*offset, *limit) = (0, candidates);
        computed.push((format!("{OWN_POINT}{}", self.vector), ComputeRequest::Point(self.vector)));
        Ok(collapse)
    }
}
