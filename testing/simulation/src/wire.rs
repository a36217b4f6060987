//! Operations as the HTTP API spells them, and replies as answers.
//!
//! A reply that no state could explain, such as a row whose vector belongs to another write,
//! fails the run here.

use std::collections::BTreeSet;

use bytes::Bytes;
use http::{Method, Request};
use serde_json::{Value, json};

use crate::reference::{
    Answer, Batch, MAX_DIST, MIN_DIST, Operation, Options, Query, Related, Relevance, Row, Shape,
    Shaped, Space, TextSearch, TokenFilter, Vector, distance, half_weights, page, text,
};

/// Begins every row's mark, by which the row can be found in the bucket's raw bytes.
const MARK: &str = "<mark:";
pub const MARK_BYTES: usize = MARK.len() + 11;
const ROW_LIMIT: u64 = 10_000;
/// As the last of a batch's upserts, a row with this id or a higher one is so large that small merges leave its segment out.
pub const BALLAST_ID: u64 = 9_900;
/// From this id on, that ballast cannot be compressed, so the stored entry is as large.
pub const NOISY_BALLAST_ID: u64 = 9_950;
const BALLAST_BYTES: usize = 1_200_000;

/// The header by which an attempt is matched with others.
pub type Header = (&'static str, u64);

/// One HTTP request.
#[derive(Clone, Debug)]
pub struct Call {
    pub method: Method,
    pub path: String,
    pub body: Option<Value>,
}

impl Call {
    pub fn get(path: String) -> Self {
        Self { method: Method::GET, path, body: None }
    }

    pub fn post(path: String, body: Value) -> Self {
        Self { method: Method::POST, path, body: Some(body) }
    }

    pub fn metadata(namespace: &str) -> Self {
        Self::get(format!("/v1/namespaces/{namespace}/metadata"))
    }

    pub fn into_request(self, header: Option<Header>) -> Request<Bytes> {
        let mut request = Request::builder().method(self.method).uri(self.path);
        if let Some((name, value)) = header {
            request = request.header(name, value);
        }
        let body = self.body.map_or_else(Bytes::new, |body| body.to_string().into());
        request.body(body).expect("the request is well formed")
    }

    pub fn of(namespace: &str, operation: &Operation) -> Self {
        let path = format!("/v2/namespaces/{namespace}");
        match operation {
            Operation::Write(batch) => Self::post(path, write_body(batch)),
            Operation::Delete => Self { method: Method::DELETE, path, body: None },
            Operation::Copy(source, _) => Self::post(path, json!({"copy_from_namespace": source})),
            Operation::Branch { source, as_of, is_hold } => {
                let as_of = freshet_model::request::format_datetime(*as_of).to_string();
                let source = json!({"source_namespace": source, "as_of": as_of});
                let read_only = is_hold.then_some(true);
                Self::post(path, json!({"branch_from_namespace": source, "read_only": read_only}))
            }
            Operation::Undelete => {
                Self::post(format!("/v1/namespaces/{namespace}/undelete"), json!({}))
            }
            Operation::Purge => Self::post(format!("/v1/namespaces/{namespace}/purge"), json!({})),
            Operation::SetReadOnly(value) => {
                let body = Some(json!({"read_only": value}));
                Self { method: Method::PATCH, body, ..Self::metadata(namespace) }
            }
            Operation::Read(query) => match query_body(query) {
                Some(body) => Self::post(path + "/query", body),
                None => Self::metadata(namespace),
            },
            Operation::Exists => Self::metadata(namespace),
            Operation::Listed => Self::get(format!("/v1/namespaces?prefix={namespace}")),
        }
    }
}

pub fn document(id: u64, row @ Row { born, stamp, score, shape }: Row) -> Value {
    let vector = coordinates(Space::First, Space::First.vector(born, id));
    let mark = format!("{MARK}{born:06}/{id:04}");
    let mut document =
        json!({"id": id, "vector": vector, "mark": mark, "stamp": stamp, "score": score});
    // Now and then a write adds an attribute, so that changes of schema race everything else.
    if born.is_multiple_of(5) {
        document[format!("extra_{}", born % 7)] = born.into();
    }
    if row.has_vector(id, Space::Second) {
        document["second"] = coordinates(Space::Second, Space::Second.vector(born, id));
    }
    if shape.has_metadata {
        let page = page(born, id).map_or(json!("none"), |it| below_zero(it).into());
        document["meta"] = json!({"at": {"page": page}, "by": [{"born": born}, null]});
        document["terms"] = json!({page.to_string(): 1.0, "any": 0.5});
        document["tokens"] = json!([vector, vector]);
    }
    if shape.has_weight {
        let halves = half_weights(born, id);
        document["weight"] = if halves.is_multiple_of(2) {
            below_zero(halves / 2).into()
        } else {
            (below_zero(halves / 2) as f64 + 0.5).into()
        };
    }
    if shape.has_text {
        // It tells a row whose text or second vector is null from one of another shape.
        document[if shape.has_second_vector { "has_both" } else { "has_text" }] = true.into();
        if let Some(text) = text(born, id) {
            document["text"] = text.into();
        }
    }
    document
}

fn coordinates(space: Space, vector: Vector) -> Value {
    let dimensions = if space == Space::First { 4 } else { 3 };
    vector[..dimensions].iter().map(|coordinate| *coordinate as f64).collect()
}

fn declare(schema: &mut Value, Options { text_search, is_stamp_unfilterable, .. }: Options) {
    let setting = text_search.map_or(json!(false), |search| {
        let (k1, b) = search.parameters();
        // A tokenizer that is left out would stay as it was.
        let tokenizer = if search == TextSearch::Whitespace { "whitespace" } else { "word_v4" };
        let case_sensitive = search == TextSearch::CaseSensitive;
        json!({"tokenizer": tokenizer, "case_sensitive": case_sensitive, "k1": k1, "b": b})
    });
    let is_on = text_search.is_some();
    schema["text"] =
        json!({"type": "string", "full_text_search": setting, "regex": is_on, "fuzzy": is_on});
    schema["stamp"] = json!({"type": "int", "filterable": !is_stamp_unfilterable});
}

fn token_filter(TokenFilter(rule, words): &TokenFilter) -> Value {
    json!(["text", format!("{rule:?}"), words])
}

/// The `(born, id)` of every row whose mark is among the bytes.
pub fn marks(bytes: &[u8]) -> impl Iterator<Item = (u64, u64)> {
    placed_marks(bytes).map(|(_, mark)| mark)
}

/// The same, each after the place at which it begins.
pub fn placed_marks(bytes: &[u8]) -> impl Iterator<Item = (usize, (u64, u64))> {
    let starts = bytes.iter().enumerate().filter(|(_, byte)| **byte == MARK.as_bytes()[0]);
    starts.filter_map(|(start, _)| {
        let mark = bytes.get(start..start + MARK_BYTES)?.strip_prefix(MARK.as_bytes())?;
        let (born, id) = str::from_utf8(mark).ok()?.split_once('/')?;
        Some((start, (born.parse().ok()?, id.parse().ok()?)))
    })
}

fn write_body(batch: &Batch) -> Value {
    let Batch { stamp, score, shape, .. } = *batch;
    let mut body = json!({"return_affected_ids": true});
    let upsert = |&id| document(id, Row { born: stamp, stamp, score, shape });
    let patch = |id| json!({"id": id, "stamp": stamp, "score": score});
    let lists: [(_, _, Vec<Value>); 3] = [
        ("upsert_rows", "upsert_condition", batch.upserts.iter().map(upsert).collect()),
        ("patch_rows", "patch_condition", batch.patches.iter().map(patch).collect()),
        ("deletes", "delete_condition", batch.deletes.iter().map(|&id| id.into()).collect()),
    ];
    for (field, condition, rows) in lists.into_iter().filter(|(.., rows)| !rows.is_empty()) {
        body[field] = rows.into();
        if let Some(limit) = batch.only_below {
            body[condition] = score_below(limit);
        }
    }
    if !batch.upserts.is_empty() {
        body["distance_metric"] = "euclidean_squared".into();
        if shape.has_metadata {
            let sparse_knn = json!({"distance_metric": "dot_product"});
            body["schema"]["terms"] = json!({"type": "{}f16", "sparse_knn": sparse_knn});
            body["schema"]["tokens"] = "[][4]f16".into();
        }
        if shape.has_second_vector {
            body["schema"]["second"] =
                json!({"type": "[3]f16", "ann": true, "nullable": shape.has_text});
        }
    }
    if let Some(options) = batch.options {
        declare(&mut body["schema"], options);
        if shape.has_metadata {
            let paths = json!({"at.page": options.has_path.then_some("int")});
            body["schema"]["meta"] = json!({"type": "json", "paths": paths});
        }
    }
    if let Some((id, score)) = batch.unless {
        let filter = json!(["And", [["id", "Eq", id], ["score", "Eq", score]]]);
        body["write_condition"] = json!({"none_match": filter});
    }
    if let Some(id) = batch.delete_peers_of {
        body["delete_by_filter"] = peers_of(&[id]);
    }
    if batch.upserts.last() >= Some(&BALLAST_ID) {
        body["schema"]["ballast"] = json!({"type": "string", "filterable": false});
        let is_noisy = batch.upserts.last() >= Some(&NOISY_BALLAST_ID);
        let ballast = if is_noisy { noise(BALLAST_BYTES) } else { "-".repeat(BALLAST_BYTES) };
        body["upsert_rows"][batch.upserts.len() - 1]["ballast"] = ballast.into();
    }
    if let Some(doomed) = batch.delete_where {
        body["delete_by_filter"] = json!(["score", "Eq", doomed]);
    }
    if let Some(filter) = &batch.delete_containing {
        body["delete_by_filter"] = token_filter(filter);
    }
    if let Some(chosen) = batch.patch_where {
        let patch = json!({"stamp": stamp, "score": score});
        body["patch_by_filter"] = json!({"filters": ["score", "Eq", chosen], "patch": patch});
    }
    body
}

/// `None` if it is asked of the metadata.
fn query_body(query: &Query) -> Option<Value> {
    let rows_where = |filter: Value| json!({"top_k": ROW_LIMIT, "exclude_attributes": ["ballast"], "filters": filter});
    let ranked = |rank_by: Value, limit: usize, below: Option<u64>| {
        let mut body =
            json!({"rank_by": rank_by, "top_k": limit, "exclude_attributes": ["ballast"]});
        if let Some(limit) = below {
            body["filters"] = score_below(limit);
        }
        body
    };
    Some(match *query {
        Query::Size => return None,
        Query::Halves(id) => {
            json!({"queries": (["Lt", "Gte"].map(|test| rows_where(json!(["id", test, id]))))})
        }
        Query::Among(ref ids) => rows_where(json!(["id", "In", ids])),
        Query::Containing(ref filter) => rows_where(token_filter(filter)),
        Query::Shaped(ref shaped) => shaped_body(shaped),
        Query::Related(Related::OnPage(page)) => {
            rows_where(json!(["meta.at.page", "Eq", below_zero(page)]))
        }
        Query::Related(Related::Weighing(page)) => {
            let mut body = rows_where(Value::Null);
            body["rank_by"] = json!(["terms", "SparseKNN", {below_zero(page).to_string(): 2}]);
            body
        }
        Query::Related(Related::Heavier(least)) => {
            leniently(rows_where(json!(["weight", "Gt", below_zero(least)])))
        }
        Query::Related(Related::PeersOf(ref ids)) => leniently(rows_where(peers_of(ids))),
        Query::Latest(limit) => ranked(json!(["stamp", "desc"]), limit, None),
        Query::Keywords { ref words, limit, below } => {
            ranked(json!(["text", "BM25", words]), limit, below)
        }
        Query::All => json!({"top_k": ROW_LIMIT, "exclude_attributes": ["ballast"]}),
        Query::Count(limit) => {
            json!({"aggregate_by": {"n": ["Count"]}, "filters": score_below(limit)})
        }
        Query::Nearest { space, to, limit, below, is_exact } => {
            let name = if space == Space::First { "vector" } else { "second" };
            let method = if is_exact { "kNN" } else { "ANN" };
            let mut body = ranked(json!([name, method, coordinates(space, to)]), limit, below);
            // So few rows are all scored whatever the share, so it must change no answer.
            if !is_exact && limit % 2 == 1 {
                body["cluster_share"] = json!(0.1);
            }
            body
        }
    })
}

fn shaped_body(shaped: &Shaped) -> Value {
    let with_rows = |mut body: Value| {
        body["exclude_attributes"] = json!(["ballast"]);
        body
    };
    let rows_where = |filter: Value| with_rows(json!({"top_k": ROW_LIMIT, "filters": filter}));
    match *shaped {
        Shaped::Glob(digit) => rows_where(json!(["mark", "Glob", format!("{MARK}*{digit}/*")])),
        Shaped::Regex(word) => rows_where(json!(["text", "Regex", format!("^{word}")])),
        Shaped::Fuzzy => {
            let options = json!({"max_edit_distance": [{"min_query_chars": 6, "distance": 1}]});
            rows_where(json!(["text", "Fuzzy", "xort w", options]))
        }
        Shaped::Sorted { limit, per_score } => {
            let per = per_score.map(|limit| json!({"attributes": ["score"], "limit": limit}));
            let keys = json!([["score", "desc"], ["id", "desc"]]);
            with_rows(json!({"rank_by": keys, "limit": {"total": limit, "per": per}}))
        }
        Shaped::Groups => {
            json!({"aggregate_by": {"n": ["Count"], "last": ["Max", "id"]}, "group_by": ["score"]})
        }
        Shaped::Largest(limit) => {
            let mut body = shaped_body(&Shaped::Groups);
            (body["order_by"], body["limit"]) = (json!(["n", "desc"]), limit.into());
            body
        }
        Shaped::Different { to, limit } => {
            let rank_by = json!(["vector", "kNN", coordinates(Space::First, to)]);
            let distinct =
                json!({"vector": "vector", "min_dist": MIN_DIST, "candidates": ROW_LIMIT});
            let limit = json!({"total": limit, "distinct": distinct});
            with_rows(
                json!({"rank_by": rank_by, "limit": limit, "max_dist": MAX_DIST, "profile": true}),
            )
        }
        Shaped::Highlights(word) => {
            let rank_by = json!(["$fragment", "BM25", word]);
            let options =
                json!({"fragment_by": "word", "fragment_limit": 9, "rank_fragments_by": rank_by});
            let mut body = rows_where(json!(["text", "ContainsAnyToken", word]));
            body["compute_attributes"] = json!({"found": ["Highlight", "text", options]});
            body
        }
        Shaped::Hybrid { to, word, limit } => {
            let rankings = [
                json!(["vector", "kNN", coordinates(Space::First, to)]),
                json!(["text", "BM25", word]),
            ];
            let queries =
                rankings.map(|rank_by| with_rows(json!({"rank_by": rank_by, "top_k": limit})));
            json!({"queries": queries, "rerank_by": ["RRF"]})
        }
    }
}

/// A page or a weight as it is sent. Only numbers from zero up tell [versions](crate::versions) apart, and
/// whether a record holds these as integers depends on the schema.
fn below_zero(number: u64) -> i64 {
    number as i64 - 10
}

fn peers_of(ids: &[u64]) -> Value {
    json!(["score", "In", {"$select": "score", "filters": ["id", "In", ids]}])
}

/// So it can be asked before the first upsert.
fn leniently(mut body: Value) -> Value {
    body["unknown_attributes"] = "null".into();
    body
}

fn score_below(limit: u64) -> Value {
    json!(["score", "Lt", limit])
}

/// What a final reply says; `None` if it makes no sense.
pub fn answer(
    namespace: &str,
    operation: &Operation,
    status: u16,
    reply: &Value,
) -> Option<Answer> {
    Some(match (operation, status) {
        (Operation::Write(batch), 200) => {
            let ids = |field| {
                let ids = reply[field].as_array().into_iter().flatten();
                ids.map(Value::as_u64).collect::<Option<BTreeSet<_>>>()
            };
            batch.answer([ids("upserted_ids")?, ids("patched_ids")?, ids("deleted_ids")?])
        }
        (Operation::Read(Query::Count(_)), 200) => {
            Answer::Count(reply["aggregations"]["n"].as_u64()?)
        }
        (Operation::Read(Query::Size), 200) => Answer::Count(reply["approx_row_count"].as_u64()?),
        (Operation::Read(query @ Query::Halves(_)), 200) => {
            let half = |index: usize| reply["results"][index]["rows"].as_array();
            let rows = half(0)?.iter().chain(half(1)?).map(|row| parse_row(query, row));
            Answer::Rows(rows.collect::<Option<_>>()?)
        }
        (Operation::Read(query @ Query::Keywords { .. }), 200) => parse_ranking(query, reply)?,
        (Operation::Read(query @ Query::Shaped(shaped)), 200) => {
            parse_shaped(query, shaped, reply)?
        }
        (
            Operation::Read(
                Query::Keywords { .. }
                | Query::Containing(_)
                | Query::Latest(_)
                | Query::Shaped(_)
                | Query::Related(Related::OnPage(_)),
            ),
            400,
        ) => Answer::Disallowed,
        (Operation::Read(query), 200) => {
            let rows = reply["rows"].as_array()?.iter().map(|row| parse_row(query, row));
            Answer::Rows(rows.collect::<Option<_>>()?)
        }
        (Operation::Listed, 200) => {
            let is_listed =
                reply["namespaces"].as_array()?.iter().any(|line| line["id"] == namespace);
            if is_listed { Answer::Yes } else { Answer::Absent }
        }
        (Operation::Exists, 200) if reply["read_only"] == true => Answer::ReadOnly,
        (_, 200) => Answer::Yes,
        (_, 400) if reply["error"].as_str()?.contains("is read-only") => Answer::ReadOnly,
        (Operation::Read(query), 400) if query.needs_an_upsert() => Answer::Disallowed,
        (Operation::Write(Batch { unless: Some(_), .. }), 409) => Answer::Occupied,
        (Operation::Copy(..), 400) | (Operation::Undelete, 409) => Answer::Occupied,
        (Operation::Branch { .. }, 400) if reply["error"].as_str()?.contains("too early") => {
            Answer::TooEarly
        }
        (_, 404) => Answer::Absent,
        _ => return None,
    })
}

/// The rows must be distinct, and in order of the scores that they show, and then of id.
fn parse_ranking(query: &Query, reply: &Value) -> Option<Answer> {
    let mut ranked = Vec::new();
    for value in reply["rows"].as_array()? {
        let (id, row) = parse_row(query, value)?;
        ranked.push((id, row, Relevance(value["$dist"].as_f64()?)));
    }
    let is_ordered = ranked.is_sorted_by_key(|(id, _, relevance)| (-relevance.0, *id));
    let ids = BTreeSet::from_iter(ranked.iter().map(|(id, ..)| *id));
    (is_ordered && ids.len() == ranked.len()).then_some(Answer::Ranked(ranked))
}

fn parse_shaped(query: &Query, shaped: &Shaped, reply: &Value) -> Option<Answer> {
    if matches!(shaped, Shaped::Groups | Shaped::Largest(_)) {
        let group =
            |it: &Value| Some([it["score"].as_u64()?, it["n"].as_u64()?, it["last"].as_u64()?]);
        let groups = reply["aggregation_groups"].as_array()?.iter().map(group);
        return groups.collect::<Option<_>>().map(Answer::Groups);
    }
    let is_fused = matches!(shaped, Shaped::Hybrid { .. });
    let rows = (if is_fused { &reply["results"][0] } else { reply })["rows"].as_array()?.iter();
    let Shaped::Highlights(_) = shaped else {
        return rows.map(|row| parse_row(query, row)).collect::<Option<_>>().map(Answer::Rows);
    };
    let highlighted = |value: &Value| {
        let (id, row) = parse_row(query, value)?;
        let words =
            value["found"].as_array()?.iter().map(|it| it["text"].as_str().map(String::from));
        Some((id, row, words.collect::<Option<_>>()?))
    };
    rows.map(highlighted).collect::<Option<_>>().map(Answer::Highlighted)
}

fn parse_row(query: &Query, value: &Value) -> Option<(u64, Row)> {
    let (born, id) = marks(value["mark"].as_str()?.as_bytes()).next()?;
    let shape = Shape {
        has_text: value["has_text"] == true || value["has_both"] == true,
        has_second_vector: value["second"].is_array() || value["has_both"] == true,
        has_metadata: value["meta"].is_object(),
        has_weight: value["weight"].is_number(),
    };
    let row = Row { born, stamp: value["stamp"].as_u64()?, score: value["score"].as_u64()?, shape };
    let mut expected = document(id, row);
    if value["weight"].is_f64() {
        expected["weight"] = expected["weight"].as_f64().into();
    }
    match *query {
        Query::Nearest { space, to, .. } => {
            expected["$dist"] = (distance(to, space.vector(born, id)) as f64).into();
        }
        Query::Shaped(Shaped::Different { to, .. }) => {
            expected["$dist"] = (distance(to, Space::First.vector(born, id)) as f64).into();
        }
        Query::Related(Related::Weighing(_)) => expected["$dist"] = 2.0.into(),
        // It depends on every other row, so the checker judges it.
        Query::Keywords { .. } | Query::Shaped(Shaped::Hybrid { .. }) => {
            expected["$dist"] = value["$dist"].clone()
        }
        Query::Shaped(Shaped::Highlights(_)) => expected["found"] = value["found"].clone(),
        _ => {}
    }
    (*value == expected).then_some((id, row))
}

/// So many letters, in which a log entry's compression finds nothing to save.
pub fn noise(bytes: usize) -> String {
    let next = |state: &u64| Some(state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1));
    let letter =
        |state: u64| char::from(b"AaAa"[(state >> 62) as usize] + (state >> 32) as u8 % 26);
    std::iter::successors(Some(1), next).take(bytes).map(letter).collect()
}
