//! Requests as clients send them, and their binding to a schema.

use std::sync::Arc;

use crate::{Batch, Error, Filter, Query, Schema, WriteOutcome};

/// A write or a schema update, not yet bound.
#[derive(Clone, Debug)]
pub struct WriteRequest {}

impl WriteRequest {
    /// Checks the write against `schema` (`None`: the namespace does not exist) and infers what it
    /// adds. `Ok(None)` means that it neither creates the namespace nor fails: the reply is then
    /// [`Self::empty_outcome`]. Borrowed, because a write is bound again if its owner changes.
    pub fn bind(
        &self,
        _name: &crate::Name,
        _schema: Option<&Arc<Schema>>,
    ) -> Result<Option<Batch>, Error> {
        todo!()
    }

    /// Zero rows for each kind of operation that the request uses, and `None` for the others.
    pub fn empty_outcome(&self) -> WriteOutcome {
        todo!()
    }

    /// Roughly the memory that the request holds.
    pub fn logical_bytes(&self) -> u64 {
        todo!()
    }
}

/// One query or several, not yet bound.
#[derive(Clone, Debug)]
pub struct QueryRequest {}

impl QueryRequest {
    /// Checks every query against `schema`.
    pub fn bind(&self, _schema: &Schema) -> Result<Vec<Query>, Error> {
        todo!()
    }
}

/// A request to measure recall, not yet bound.
#[derive(Clone, Debug)]
pub struct RecallRequest {
    /// How many stored vectors to use as queries.
    pub samples: usize,
    /// How many rows each query asks for.
    pub top_k: usize,
}

impl RecallRequest {
    /// Checks that the namespace has vectors, and gives the filter.
    pub fn bind(&self, _schema: &Schema) -> Result<Option<Filter>, Error> {
        todo!()
    }
}
