//! The JSON wire format of the HTTP API: bytes to requests, outcomes and errors to bytes.
#![allow(unused_variables)]

use std::time::Duration;

use freshet_model::request::{QueryRequest, RecallRequest, WriteRequest};
use freshet_model::{Error, Metadata, Name, NamePage, QueryOutcome, Recall, Schema, WriteOutcome};

/// What a body sent to the write endpoint asks for.
#[derive(Clone, Debug)]
pub enum Write {
    /// A batch of changes.
    Batch(std::sync::Arc<WriteRequest>),
    /// A copy of this namespace.
    Copy(Name),
}

/// How a query's reply is to be written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplyOptions {
    /// Vectors as base64 rather than as numbers.
    pub base64_vectors: bool,
    /// The request had `queries`, so the reply has `results`.
    pub multi: bool,
}

/// The parameters of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListRequest {
    /// Only names that start with this.
    pub prefix: String,
    /// Only names after this.
    pub after: Option<String>,
    /// At most this many.
    pub limit: usize,
}

/// How long a query took.
#[derive(Clone, Copy, Debug, Default)]
pub struct Timing {
    /// In the namespace.
    pub execution: Duration,
    /// From the request's arrival.
    pub total: Duration,
}

/// Parses the body of a write or a copy.
pub fn parse_write(body: &[u8]) -> Result<Write, Error> {
    todo!()
}
/// Parses a bare schema map into a write that needs the namespace to exist.
pub fn parse_schema_update(body: &[u8]) -> Result<WriteRequest, Error> {
    todo!()
}
/// Parses the body of a query or a multi-query.
pub fn parse_query(body: &[u8]) -> Result<(QueryRequest, ReplyOptions), Error> {
    todo!()
}
/// Parses the body, which may be empty, of a request to measure recall.
pub fn parse_recall(body: &[u8]) -> Result<RecallRequest, Error> {
    todo!()
}
/// Parses a listing's query string, still percent-encoded and without its `?`.
pub fn parse_list(query_string: &str) -> Result<ListRequest, Error> {
    todo!()
}
/// The reply to a write or a copy.
pub fn render_write(outcome: &WriteOutcome, total: Duration) -> Vec<u8> {
    todo!()
}
/// The reply to a query.
pub fn render_query(outcome: &QueryOutcome, options: ReplyOptions, timing: Timing) -> Vec<u8> {
    todo!()
}
/// The reply to a request for metadata.
pub fn render_metadata(metadata: &Metadata) -> Vec<u8> {
    todo!()
}
/// The reply to reading or updating a schema.
pub fn render_schema(schema: &Schema) -> Vec<u8> {
    todo!()
}
/// The reply to a listing.
pub fn render_list(page: &NamePage) -> Vec<u8> {
    todo!()
}
/// The reply to a warm hint.
pub fn render_warm() -> Vec<u8> {
    todo!()
}
/// The reply to a request to measure recall.
pub fn render_recall(recall: &Recall) -> Vec<u8> {
    todo!()
}
/// The reply to deleting a namespace.
pub fn render_delete() -> Vec<u8> {
    todo!()
}
/// The body of every reply that is not a success.
pub fn render_error(message: &dyn std::fmt::Display) -> Vec<u8> {
    todo!()
}
/// The HTTP status for an error.
pub fn status(error: &Error) -> u16 {
    todo!()
}
/// How long the client should wait before sending the request again, if it should.
pub fn retry_after(error: &Error) -> Option<Duration> {
    todo!()
}
/// The refusal of a feature or endpoint of turbopuffer's that is not built.
pub fn unsupported(feature: &str) -> Error {
    todo!()
}
/// The OpenAPI description of the API, as JSON.
pub fn openapi() -> Vec<u8> {
    b"{}".to_vec()
}
