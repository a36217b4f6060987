//! The steps of a bulk load, which share the address, the rights and the quotas of writes.
//!
//! Only the commit changes the namespace, so only it has a receipt. Every other step is safe to repeat.

use freshet_api as api;
use freshet_model::request::{LoadId, LoadPart, LoadStatus, LoadStep};
use freshet_model::{Error, WriteOutcome};
use freshet_namespace::{Call, Failure};

use super::embedding::Embedder;
use super::{Owner, Work};
use crate::facts::Facts;
use crate::keys::quotas::exceeded;
use crate::reply::{Reply, may_not_delete};

/// One request of a load.
pub(super) struct Loading<'a> {
    pub owner: &'a Owner,
    pub work: &'a Work<'a>,
    pub call: &'a Call,
}

impl Loading<'_> {
    pub async fn answer(self, step: LoadStep, facts: &mut Facts) -> Result<Reply, Failure> {
        let Self { owner, work, call } = self;
        owner.check_writable(work)?;
        let namespaces = &owner.namespaces;
        let total = || work.attempt.waited + (owner.host.now() - work.began);
        let status = match step {
            LoadStep::Begin(terms) => {
                if terms.replaces {
                    self.check_may_replace()?;
                }
                self.check_may_create().await?.map_or(Ok(()), Err)?;
                Some(namespaces.begin_load(call, terms, owner.identity(work).await).await?)
            }
            LoadStep::Stage(id, part) => Some(self.stage(id, part, facts).await?),
            LoadStep::Finish(id, end) => Some(namespaces.finish_load(call, id, end).await?),
            LoadStep::Abort(id) => namespaces.abort_load(call, id).await.map(|()| None)?,
            LoadStep::Commit(id) => {
                let outcome = self.commit(id).await?;
                facts.details().note_load(&outcome);
                return Ok(Reply::ok(api::render_write(&outcome, total())));
            }
        };
        Ok(Reply::ok(api::render_load(status.as_ref(), total())))
    }

    /// A commit needs this as well as a beginning, since another key may have begun its load.
    fn check_may_replace(&self) -> Result<(), Error> {
        self.work.request.may_delete().then_some(()).ok_or_else(may_not_delete)
    }

    /// The namespace's present size does not count, since a load takes the place of all that it has.
    async fn check_may_create(&self) -> Result<Option<Error>, Failure> {
        let (may_add, creates) = (false, true);
        self.owner.check_limits(self.work, (may_add, creates)).await
    }

    async fn stage(
        &self,
        id: LoadId,
        mut part: LoadPart,
        facts: &mut Facts,
    ) -> Result<LoadStatus, Failure> {
        let Self { owner, work, call } = *self;
        facts.details().note_batch(&part.rows, work.request.lists_ids);
        owner.check_drive().map_or(Ok(()), Err)?;
        let limit = work.request.grant.as_ref().and_then(|it| it.quotas.max_namespace_bytes);
        let admit = |bytes: u64| match limit.filter(|limit| bytes >= limit.get()) {
            Some(limit) => Err(exceeded("max_namespace_bytes", limit.get(), "load fewer rows")),
            None => Ok(()),
        };
        let mut embedder = Embedder::new(owner, work);
        loop {
            let staged = owner.namespaces.stage_load(call, (id, &part), admit).await;
            let Err(Failure::Error(Error::Unembedded(wanted))) = staged else { return staged };
            let supplied = embedder.supply(&mut part.rows, &wanted).await;
            facts.details().embedding_tokens = embedder.usage.embedding.map(|it| it.1);
            // Otherwise the router would try again at once, and keep a struggling model down.
            supplied.map_err(Failure::Lasting)?;
        }
    }

    async fn commit(&self, id: LoadId) -> Result<WriteOutcome, Failure> {
        let Self { owner, work, call } = *self;
        let identity = owner.identity(work).await;
        match self.check_may_create().await? {
            // It may be an earlier attempt at this very commit that reached the limit.
            Some(refusal) => owner.namespaces.refuse(call, identity, refusal).await,
            None => {
                owner.namespaces.commit_load(call, (id, identity), self.check_may_replace()).await
            }
        }
    }
}
