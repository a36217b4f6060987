//! A schema that writes extend, and the documents of the last write.

use std::sync::Arc;

use freshet_api::{ReplyOptions, Timing, Write, parse_query, parse_write, render_query};
use freshet_model::{Answer, Batch, Document, Error, Name, Query, QueryOutcome, Row, Schema, Size};
use serde_json::Value;

/// Has every type. Document 1 has low values, 2 has high ones, 3 has none.
pub const LIBRARY: &str = r#"{
    "distance_metric": "cosine_distance",
    "schema": {"copies": "uint", "key": "uuid", "at": "datetime",
               "body": {"type": "string", "full_text_search": true}},
    "upsert_rows": [
        {"id": 1, "vector": [1, 0], "year": 1990, "score": 0.5, "title": "a", "open": false,
         "tags": ["x", "y"], "pages": [1, 5], "copies": 0, "at": "2020-01-01", "body": "text",
         "key": "00000000-0000-0000-0000-00000000000a"},
        {"id": 2, "vector": [0, 1], "year": 2020, "score": 2, "title": "é", "open": true,
         "tags": [], "pages": [9], "copies": 18446744073709551615, "at": "2024-03-02T01:00+01:00"},
        {"id": 3, "vector": [1, 1]}
    ]
}"#;

#[derive(Clone, Default)]
pub struct Namespace {
    pub schema: Option<Arc<Schema>>,
    pub documents: Vec<Document>,
}

impl Namespace {
    #[track_caller]
    pub fn with(body: &str) -> Self {
        let mut namespace = Self::default();
        namespace.write(body);
        namespace
    }

    pub fn bind(&self, body: impl AsRef<[u8]>) -> Result<Option<Batch>, Error> {
        match parse_write(body.as_ref())? {
            Write::Batch(request) => request.bind(&Name::new("test")?, self.schema.as_ref()),
            Write::Copy(_) => Ok(None),
        }
    }

    #[track_caller]
    pub fn write(&mut self, body: &str) -> Batch {
        let batch = self.bind(body).expect("a valid write").expect("a namespace");
        self.schema = Some(batch.schema.clone());
        self.documents.clone_from(&batch.upserts);
        batch
    }

    pub fn schema(&self) -> &Arc<Schema> {
        self.schema.as_ref().expect("a namespace")
    }

    pub fn query(&self, body: impl AsRef<[u8]>) -> Result<Vec<Query>, Error> {
        parse_query(body.as_ref())?.0.bind(self.schema())
    }

    pub fn described(&self) -> Value {
        json(&freshet_api::render_schema(self.schema()))
    }

    pub fn outcome(&self, answers: Vec<Answer>) -> QueryOutcome {
        let size = Size { rows: 7, logical_bytes: 700, unindexed_rows: 2, unindexed_bytes: 200 };
        QueryOutcome {
            schema: self.schema().clone(),
            answers,
            size,
            cache_hit_ratio: 1.0,
            stamps: freshet_model::Stamps::One(1500),
            lacking: Vec::new(),
            notes: None,
        }
    }

    /// The text of the documents, as a query that asked for every attribute returns them.
    pub fn rows(&self) -> String {
        let rows = self.documents.iter().cloned().map(|document| Row::new(document, None));
        let outcome = self.outcome(vec![Answer::Rows(rows.collect())]);
        let reply = render_query(&outcome, ReplyOptions::default(), Timing::default());
        let reply = String::from_utf8(reply).expect("a reply in UTF-8");
        reply[r#"{"rows":"#.len()..reply.rfind(r#","billing""#).expect("billing")].into()
    }
}

#[track_caller]
pub fn json(reply: &[u8]) -> Value {
    serde_json::from_slice(reply).expect("a reply in JSON")
}

/// Each line of `table` is `status | a part of the message | input`.
#[track_caller]
pub fn assert_refusals<T>(table: &str, attempt: impl Fn(&str) -> Result<T, Error>) {
    let mut wrong = Vec::new();
    for line in table.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let cells: Vec<_> = line.splitn(3, '|').map(str::trim).collect();
        let got = match attempt(cells[2]) {
            Ok(_) => "accepted".into(),
            Err(error) => format!("{} {error}", freshet_api::status(&error)),
        };
        if !got.starts_with(cells[0]) || !got.contains(cells[1]) {
            wrong.push(format!("{line}\n    got: {got}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}
