//! `rerank_by` with a model: which rows to ask for, and the reply once the model has scored them.
//!
//! It works on the JSON of an ordinary reply, so it is the same for one namespace and for many.

use std::collections::BTreeMap;

use freshet_model::request::excerpt;
use freshet_model::request::limits::{MAX_QUERY_ROWS, MAX_QUERY_TEXT_CHARS, MAX_RERANKED_ROWS};
use freshet_model::{Error, refuse};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::fields::{Fields, raw_json};
use crate::json::{Object, as_text, count, is_object};

/// An object of a reply. It borrows its values, which may be long.
type Members<'a> = BTreeMap<String, &'a RawValue>;

/// What a `rerank_by` asks of a model.
#[derive(Clone, Debug)]
pub struct Reranking {
    /// The operator's name for the model.
    pub model: String,
    /// What it scores each row against.
    pub query: String,
    /// The text to score.
    pub attribute: String,
    offset: usize,
    limit: usize,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RerankBody {
    model: String,
    attribute: String,
    query: String,
}

#[derive(Deserialize)]
struct Limit<'a> {
    total: u64,
    #[serde(borrow)]
    per: Option<&'a RawValue>,
    #[serde(borrow)]
    distinct: Option<&'a RawValue>,
}

impl Reranking {
    /// Leaves in `outer` a request for the candidates, as one list.
    pub(crate) fn take_from(
        outer: &mut Fields,
        mut queries: Option<&mut [Fields]>,
    ) -> Result<Option<Self>, Error> {
        if !outer.0.get("rerank_by").is_some_and(|raw| is_object(raw)) {
            return Ok(None);
        }
        let Some(Object(RerankBody { model, attribute, query })) = outer.take("rerank_by")? else {
            return Ok(None);
        };
        if query.chars().count() > MAX_QUERY_TEXT_CHARS {
            refuse!("`rerank_by.query` may have at most {MAX_QUERY_TEXT_CHARS} characters");
        }
        let mut reranking = Self { model, query, attribute, offset: 0, limit: usize::MAX };
        // As beside a fusion, the rows are the first result, and aggregates follow.
        let aggregates =
            |query: &Fields| query.0.get("aggregate_by").is_some_and(|it| is_object(it));
        queries.iter_mut().for_each(|all| all.sort_by_key(aggregates));
        let queries = queries.map(|all| &all[..all.partition_point(|it| !aggregates(it))]);
        reranking.check(queries.unwrap_or(std::slice::from_ref(outer)))?;
        let Some(queries) = queries else { return Ok(Some(reranking)) };
        let offset = outer.take::<u64>("offset")?;
        match row_limit(outer)? {
            Some(Limit { per: Some(_), .. }) => {
                refuse!("beside a model's `rerank_by`, put `limit.per` in each of the `queries`")
            }
            Some(Limit { distinct: Some(_), .. }) => {
                refuse!(
                    "beside a model's `rerank_by`, put `limit.distinct` in each of the `queries`"
                )
            }
            Some(Limit { total, .. }) => reranking.limit = count("limit", total, MAX_QUERY_ROWS)?,
            None if offset.is_some() => refuse!("an `offset` beside `rerank_by` needs a `limit`"),
            None => {}
        }
        reranking.offset = usize::try_from(offset.unwrap_or(0)).unwrap_or(usize::MAX);
        outer.0.retain(|name, _| name != "limit" && name != "top_k");
        // A fusion has each row once, with all that any query returned of it. Its order breaks the model's ties.
        if queries.len() > 1 {
            outer.set("rerank_by", &["RRF"]);
        }
        Ok(Some(reranking))
    }

    /// Only the binder knows all that a query returns. This refuses what is plain without it, before a model is called.
    fn check(&self, queries: &[Fields]) -> Result<(), Error> {
        let (mut rows, name) = (0, &self.attribute);
        for query in queries {
            let excluded = query.get::<Vec<String>>("exclude_attributes")?;
            let is_returned = match query.get::<&RawValue>("include_attributes")?.map(RawValue::get)
            {
                Some("true") => true,
                Some("false") | None => excluded.is_some_and(|it| !it.contains(name)),
                _ => query
                    .get::<Vec<String>>("include_attributes")?
                    .is_some_and(|it| it.contains(name)),
            };
            if !is_returned && name != "id" {
                refuse!("`rerank_by` needs `{}` in every `include_attributes`", excerpt(name));
            }
            rows = row_limit(query)?.map_or(rows, |it| it.total.saturating_add(rows));
        }
        if rows > MAX_RERANKED_ROWS as u64 {
            refuse!("a model may rerank at most {MAX_RERANKED_ROWS} rows: lower the limits");
        }
        Ok(())
    }

    /// The text of each row in the `reply` to the request for candidates, unless it is null.
    pub fn texts(&self, reply: &[u8]) -> Result<Vec<Option<String>>, Error> {
        let text = |row: &Members| {
            let value = row.get(&self.attribute).filter(|raw| raw.get() != "null");
            match value.map(|raw| as_text(raw)) {
                Some(None) => {
                    refuse!("`rerank_by` needs a string, not `{}`", excerpt(&self.attribute))
                }
                text => Ok(text.flatten().map(String::from)),
            }
        };
        rows_of(&parse(reply)?)?.iter().map(text).collect()
    }

    /// That `reply` with its rows in the order of their `scores`. Those that have none come last.
    pub fn reorder(&self, reply: &[u8], scores: &[Option<f64>]) -> Result<Vec<u8>, Error> {
        let mut reply = parse(reply)?;
        let mut scored = Vec::from_iter(rows_of(&reply)?.into_iter().zip(scores));
        scored.sort_by(|left, right| right.1.partial_cmp(left.1).expect("JSON has no NaN"));
        let page = scored.into_iter().skip(self.offset).take(self.limit).map(|(mut row, score)| {
            let score = score.map(|it| raw_json(&it));
            row.remove("$dist");
            row.extend(score.as_deref().map(|it| ("$dist".into(), it)));
            raw_json(&row)
        });
        let rows = Vec::from_iter(page);
        let (name, value) = match reply.get("results") {
            Some(results) => {
                let first = raw_json(&BTreeMap::from([("rows", rows)]));
                let others = results_in(results)?.into_iter().skip(1);
                ("results", raw_json(&Vec::from_iter([&*first].into_iter().chain(others))))
            }
            None => ("rows", raw_json(&rows)),
        };
        reply.insert(name.into(), &value);
        Ok(serde_json::to_vec(&reply).expect("it is made of JSON"))
    }
}

fn row_limit(query: &Fields) -> Result<Option<Limit<'_>>, Error> {
    let (top_k, limit) = (query.get::<u64>("top_k")?, query.get::<&RawValue>("limit")?);
    let total = match (top_k, limit) {
        (Some(_), Some(_)) => refuse!("`top_k` and `limit` mean the same: give only one"),
        (None, Some(raw)) if is_object(raw) => return query.get("limit"),
        (None, _) => query.get("limit")?,
        (top_k, None) => top_k,
    };
    Ok(total.map(|total| Limit { total, per: None, distinct: None }))
}

fn parse(reply: &[u8]) -> Result<Members<'_>, Error> {
    serde_json::from_slice(reply).map_err(|_| no_rows())
}

fn rows_of<'a>(reply: &Members<'a>) -> Result<Vec<Members<'a>>, Error> {
    let rows = match reply.get("results") {
        Some(results) => {
            let first = *results_in(results)?.first().ok_or_else(no_rows)?;
            parse(first.get().as_bytes())?.get("rows").copied()
        }
        None => reply.get("rows").copied(),
    };
    rows.and_then(|raw| serde_json::from_str(raw.get()).ok()).ok_or_else(no_rows)
}

fn results_in(results: &RawValue) -> Result<Vec<&RawValue>, Error> {
    serde_json::from_str(results.get()).map_err(|_| no_rows())
}

fn no_rows() -> Error {
    Error::Invalid("`rerank_by` needs a query for rows".into())
}
