//! Requests as bytes and answers as values. It shares no code with the server's side of the API.

use std::fmt::Arguments;
use std::io::Write;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Deserialize;

use crate::check::keywords::FUSION_WEIGHTS;
use crate::check::ledger::Change;
use crate::check::{Hit, Query, Wrong};
use crate::data::filter::Filter;
use crate::data::metric::Metric;
use crate::data::{Dataset, RowKey};

/// Room for a request's head, or for all of a row or query but its vector.
const OVERHEAD_BYTES: usize = 320;

/// How vectors are written in JSON.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Encoding {
    Base64,
    Numbers,
}

/// What every request of a run has in common.
pub struct Wire {
    pub api_key: String,
    /// Namespace `n` is named this and then `n`.
    pub prefix: String,
    pub metric: Metric,
    pub encoding: Encoding,
    /// Whether queries ask for each row's text.
    pub returns_text: bool,
    /// Whether that text has `full_text_search`.
    pub indexes_text: bool,
}

impl Wire {
    pub fn name(&self, namespace: usize) -> String {
        format!("{}{namespace}", self.prefix)
    }

    pub fn query(&self, query: &Query) -> Vec<u8> {
        self.page(query, 0)
    }

    /// A query for the rows that follow the first `offset`.
    pub fn page(&self, query: &Query, offset: usize) -> Vec<u8> {
        let mut body = Vec::with_capacity(OVERHEAD_BYTES + 6 * query.vector.len());
        self.put_query(&mut body, query, None, offset);
        self.request("POST /v2", query.namespace, "/query", &body)
    }

    /// The same query ranked by `words`, in place of its vector.
    pub fn keywords(&self, query: &Query, words: &str) -> Vec<u8> {
        let mut body = Vec::with_capacity(OVERHEAD_BYTES);
        self.put_query(&mut body, query, Some(words), 0);
        self.request("POST /v2", query.namespace, "/query", &body)
    }

    /// Both rankings, fused.
    pub fn hybrid(&self, query: &Query, words: &str) -> Vec<u8> {
        let mut body = Vec::with_capacity(2 * OVERHEAD_BYTES + 6 * query.vector.len());
        put(&mut body, format_args!(r#"{{"rerank_by":["RRF",{{"weights":{FUSION_WEIGHTS:?}}}],"#));
        body.extend_from_slice(br#""queries":["#);
        self.put_query(&mut body, query, None, 0);
        body.push(b',');
        self.put_query(&mut body, query, Some(words), 0);
        body.extend_from_slice(b"]}");
        self.request("POST /v2", query.namespace, "/query", &body)
    }

    fn put_query(&self, body: &mut Vec<u8>, query: &Query, words: Option<&str>, offset: usize) {
        let text = if self.returns_text { r#","text""# } else { "" };
        put(body, format_args!(r#"{{"include_attributes":["version"{text}],"#));
        if let Some(words) = words {
            put(body, format_args!(r#""rank_by":["text","BM25","{words}""#));
        } else {
            body.extend_from_slice(br#""rank_by":["vector","ANN","#);
            self.put_vector(body, &query.vector);
        }
        put(body, format_args!(r#"],"top_k":{}"#, query.top_k));
        if offset > 0 {
            put(body, format_args!(r#","offset":{offset}"#));
        }
        if !matches!(query.filter, Filter::All) {
            put(body, format_args!(r#","filters":{}"#, query.filter));
        }
        body.push(b'}');
    }

    pub fn write(&self, data: &Dataset, namespace: usize, changes: &[Change]) -> Vec<u8> {
        let mut body = Vec::with_capacity(changes.len() * (OVERHEAD_BYTES + 6 * data.dimensions()));
        put(&mut body, format_args!(r#"{{"distance_metric":"{}""#, self.metric.wire_name()));
        let indexed = if self.indexes_text { r#","full_text_search":true"# } else { "" };
        let text = || format!(r#""text":{{"type":"string","filterable":false{indexed}}}"#);
        let text = data.has_text().then(text);
        let narrow = || format!(r#""vector":{{"type":"[{}]f16","ann":true}}"#, data.dimensions());
        let declared = Vec::from_iter(text.into_iter().chain(data.is_narrow().then(narrow)));
        if !declared.is_empty() {
            put(&mut body, format_args!(r#","schema":{{{}}}"#, declared.join(",")));
        }
        let mut vector = Vec::new();
        let mut opening = r#","upsert_rows":["#;
        for &Change { id, version, .. } in changes.iter().filter(|change| !change.deletes) {
            let key = RowKey { namespace, id, version };
            put(&mut body, format_args!(r#"{opening}{{"id":{id},"version":{version},"#));
            if let Some(text) = data.text(key) {
                put(&mut body, format_args!(r#""text":"{text}","#));
            }
            put(&mut body, format_args!(r#"{},"vector":"#, data.attributes(key)));
            data.vector(key, &mut vector);
            self.put_vector(&mut body, &vector);
            body.push(b'}');
            opening = ",";
        }
        if !vector.is_empty() {
            body.push(b']');
        }
        let deletes: Vec<u32> = changes.iter().filter(|it| it.deletes).map(|it| it.id).collect();
        if !deletes.is_empty() {
            put(&mut body, format_args!(r#","deletes":{deletes:?}"#));
        }
        body.push(b'}');
        self.request("POST /v2", namespace, "", &body)
    }

    pub fn metadata(&self, namespace: usize) -> Vec<u8> {
        self.request("GET /v2", namespace, "/metadata", &[])
    }

    pub fn metrics(&self) -> Vec<u8> {
        let authorization = format!("Authorization: Bearer {}", self.api_key);
        format!("GET /metrics HTTP/1.1\r\nHost: freshet\r\n{authorization}\r\n\r\n").into_bytes()
    }

    /// Asks the server to measure its own recall at 10, with so many stored rows as queries.
    pub fn recall(&self, namespace: usize, samples: usize) -> Vec<u8> {
        let body = format!(r#"{{"num":{samples}}}"#);
        self.request("POST /v1", namespace, "/_debug/recall", body.as_bytes())
    }

    /// `opening` is the method and the version of the API.
    fn request(&self, opening: &str, namespace: usize, suffix: &str, body: &[u8]) -> Vec<u8> {
        let Self { api_key, prefix, .. } = self;
        let mut request = Vec::with_capacity(OVERHEAD_BYTES + body.len());
        let head = format_args!(
            "{opening}/namespaces/{prefix}{namespace}{suffix} HTTP/1.1\r\nHost: freshet\r\n\
             Authorization: Bearer {api_key}\r\nContent-Type: application/json\r\n\
             Content-Length: {}\r\n\r\n",
            body.len()
        );
        put(&mut request, head);
        request.extend_from_slice(body);
        request
    }

    fn put_vector(&self, body: &mut Vec<u8>, vector: &[f32]) {
        match self.encoding {
            Encoding::Numbers => {
                serde_json::to_writer(body, vector).expect("a Vec takes any bytes")
            }
            Encoding::Base64 => {
                let bytes: Vec<[u8; 4]> = vector.iter().map(|value| value.to_le_bytes()).collect();
                put(body, format_args!(r#""{}""#, STANDARD.encode(bytes.as_flattened())));
            }
        }
    }
}

/// `request` with the header by which the SDKs number their attempts, and if it `defers`, that by which they accept a 202.
pub fn with_retry_count(request: &[u8], count: u8, defers: bool) -> Vec<u8> {
    let first_line = request.iter().position(|byte| *byte == b'\n').map_or(0, |end| end + 1);
    let preference = if defers { "Prefer: respond-async\r\n" } else { "" };
    let header = format!("X-Stainless-Retry-Count: {count}\r\n{preference}");
    [&request[..first_line], header.as_bytes(), &request[first_line..]].concat()
}

fn put(body: &mut Vec<u8>, text: Arguments) {
    body.write_fmt(text).expect("a Vec takes any bytes");
}

#[derive(Deserialize)]
struct Answer {
    rows: Vec<Hit>,
}

pub fn parse_hits(body: &[u8]) -> Result<Vec<Hit>, Wrong> {
    let answer = serde_json::from_slice::<Answer>(body);
    answer.map(|answer| answer.rows).map_err(|error| Wrong::Unreadable(error.to_string()))
}

/// The one list of a hybrid query's reply.
pub fn parse_fused_hits(body: &[u8]) -> Result<Vec<Hit>, Wrong> {
    #[derive(Deserialize)]
    struct Fused {
        results: [Answer; 1],
    }
    let fused = serde_json::from_slice(body).map_err(|error| Wrong::Unreadable(error.to_string()));
    fused.map(|Fused { results: [answer] }| answer.rows)
}

/// What a reply says of how its query was served.
#[derive(Deserialize)]
pub struct Performance {
    pub cache_hit_ratio: f64,
    /// The namespace's unindexed rows.
    pub exhaustive_search_count: u64,
}

pub fn parse_hits_and_performance(body: &[u8]) -> serde_json::Result<(Vec<Hit>, Performance)> {
    #[derive(Deserialize)]
    struct Answer {
        rows: Vec<Hit>,
        performance: Performance,
    }
    serde_json::from_slice(body).map(|Answer { rows, performance }| (rows, performance))
}

/// The bytes that a metadata reply says are not indexed yet; `None` once it is up to date.
pub fn parse_backlog(body: &[u8]) -> serde_json::Result<Option<u64>> {
    let index = &serde_json::from_slice::<serde_json::Value>(body)?["index"];
    Ok((index["status"] != "up-to-date").then(|| index["unindexed_bytes"].as_u64().unwrap_or(0)))
}
