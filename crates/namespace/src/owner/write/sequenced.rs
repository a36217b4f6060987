//! What a batch is resolved against, and how that can fail.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_format::ReadError;
use freshet_model::{Derivations, Document, Error, Id, Schema};
use freshet_search::Snapshot;

/// Each id's new document, or `None` for a delete.
pub(super) type Writes = BTreeMap<Id, Option<Document>>;

/// The documents as the next batch finds them.
#[derive(Clone)]
pub(super) struct Sequenced {
    /// `None` if the namespace is not created yet.
    pub committed: Option<Snapshot>,
    /// What is sequenced after the snapshot, oldest first.
    pub pending: Vec<Arc<Writes>>,
}

impl Sequenced {
    /// The derived attributes that these documents may lack, under the `schema` of the next batch.
    pub fn lacking<'a>(&self, schema: &'a Schema) -> Derivations<'a> {
        schema.derivations(self.committed.as_ref().map_or(0, |it| it.schema().attributes.len()))
    }
}

/// Why a batch was not resolved.
pub(super) enum Unresolved {
    Read(ReadError),
    Refused(Error),
}

impl From<ReadError> for Unresolved {
    fn from(error: ReadError) -> Self {
        Self::Read(error)
    }
}

impl From<Error> for Unresolved {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}
