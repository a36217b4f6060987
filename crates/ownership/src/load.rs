//! The steps of a bulk load, each on its namespace's owner.

use std::sync::Arc;

use freshet_model::request::{LoadId, LoadPart, LoadRefusal, LoadStatus, LoadTerms};
use freshet_model::{Error, WriteOutcome};
use freshet_namespace::{Call, Failure, Identity};

use crate::Namespaces;
use crate::registry::intent::{Creation, Intent};
use crate::registry::owned::Owned;

impl Namespaces {
    /// Begins a load, or takes up one that was left.
    pub async fn begin_load(
        &self,
        call: &Call,
        terms: LoadTerms,
        identity: Identity,
    ) -> Result<LoadStatus, Failure> {
        let intent = Intent { creation: Creation::Always, ..Intent::existing(call.may_claim) };
        let owned = self.registry.open(&call.name, intent, call.deadline).await?;
        owned
            .for_request()
            .loads()
            .begin(call, (terms, identity.stored_key()), &self.local_indexer)
            .await
    }

    /// Stores a part, unless `admit` refuses it, given the logical size of the load so far.
    pub async fn stage_load(
        &self,
        call: &Call,
        part: (LoadId, &LoadPart),
        admit: impl Fn(u64) -> Result<(), Error>,
    ) -> Result<LoadStatus, Failure> {
        Ok(self.open_load(call).await?.for_request().loads().stage(call, part, admit).await?)
    }

    /// Says that a load's parts reach to `end`, and waits a little for them to be indexed.
    pub async fn finish_load(
        &self,
        call: &Call,
        id: LoadId,
        end: u64,
    ) -> Result<LoadStatus, Failure> {
        Ok(self.open_load(call).await?.for_request().loads().finish(id, end).await?)
    }

    /// Swaps a finished load in. If it is a replacement, that needs `may_replace`.
    pub async fn commit_load(
        &self,
        call: &Call,
        (id, identity): (LoadId, Identity),
        may_replace: Result<(), Error>,
    ) -> Result<WriteOutcome, Failure> {
        let owned = self.open_to_change(call, identity).await.map_err(unknown_if_absent)?;
        Box::pin(owned.for_request().commit_load(call, (id, identity), may_replace)).await
    }

    /// Gives a load up. It is no error if that has ended already.
    pub async fn abort_load(&self, call: &Call, id: LoadId) -> Result<(), Failure> {
        match self.open(call).await {
            Err(Failure::Error(Error::NotFound(_))) => Ok(()),
            opened => Ok(opened?.for_request().loads().abort(call, id).await?),
        }
    }

    async fn open_load(&self, call: &Call) -> Result<Arc<Owned>, Failure> {
        self.open(call).await.map_err(unknown_if_absent)
    }
}

/// A namespace that does not exist stays open while it is being loaded.
fn unknown_if_absent(failure: Failure) -> Failure {
    match failure {
        Failure::Error(Error::NotFound(_)) => Error::from(LoadRefusal::Unknown).into(),
        failure => failure,
    }
}
