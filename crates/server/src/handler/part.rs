//! One step of a query across namespaces, on the node that has one of its parts.

use std::sync::Arc;

use freshet_api as api;
use freshet_cluster::Wire;
use freshet_host::{Account, Lane};
use freshet_model::Error;
use freshet_namespace::{Call, Failure, Part, no_longer_owner};
use freshet_storage::errors::not_found;
use futures::FutureExt;

use super::held::Visit;
use super::{Owner, Work};
use crate::facts::Facts;
use crate::limits::{covered, sized};
use crate::reply::Reply;
use crate::step::{Done, Handle, Opened, OwnSchema, Step};

impl Owner {
    pub(super) async fn part(&self, work: &Work<'_>) -> Result<Reply, Failure> {
        let no_step = || Error::Invalid("a request to a part must say its step".into());
        let step = work.request.step.as_deref().ok_or_else(no_step)?;
        self.admission.admit(work.share, work.began)?;
        let id = (work.request.tenant, step.run);
        let visit = match (self.parts.visit(&self.host, id), step.handle) {
            (Some(visit), _) => visit,
            (None, Some(_)) => return Err(Error::SnapshotLost.into()),
            (None, None) => {
                let ((request, _), memory) = self.parse(work.request, api::parse_query).await?;
                self.parts.begin(&self.host, id, request, memory)?
            }
        };
        let mut restart = None;
        loop {
            let (call, account) = work.begin_run(self.reserve(work), restart.as_deref());
            let _listed = self.running.list(work.request.id, &account);
            let taken = self.take_step(call, step, &visit, &account).boxed();
            match account.run(work.share, taken).await {
                Err(freshet_host::Stop::TooLong) if !account.is_long => {}
                ended => return ended.map_err(super::refusal)?,
            }
            restart = Some(self.restart(work, &account));
        }
    }

    async fn take_step(
        &self,
        call: &Call,
        step: &Step,
        visit: &Visit<'_>,
        account: &Arc<Account>,
    ) -> Result<Reply, Failure> {
        let done = match step.handle {
            Some(Handle { token, .. }) => {
                run(visit.part(token).ok_or(Error::SnapshotLost)?, token, step, visit).await?
            }
            None => {
                let first = self.first_step(call, step, visit);
                self.namespaces.beside_dry_run(&call.name, &visit.request, first).await?
            }
        };
        let held_bytes = account.memory.bytes() as usize;
        let body = sized(&self.host, Lane::Query, held_bytes, || done.encode()).await;
        account.memory.resize(body.len() as u64).map_err(Error::from)?;
        let facts = Facts::of_step(account.stages(self.host.now()));
        Ok(Reply { is_covered: true, facts, ..Reply::ok(covered(body, account.clone())) })
    }

    async fn first_step(
        &self,
        call: &Call,
        step: &Step,
        visit: &Visit<'_>,
    ) -> Result<Done, Failure> {
        let (part, was_cold) = match self.namespaces.part(call, &visit.request).await {
            Err(Failure::Error(
                Error::KeyRefused(_) | Error::Damaged(_) | Error::SetAside { .. },
            )) if step.skips_hold && self.namespaces.is_marked_as_hold(call).boxed().await? => {
                return Err(not_found(&call.name).into());
            }
            opened => opened?,
        };
        if step.skips_hold && part.is_hold()? {
            return Err(not_found(&call.name).into());
        }
        let node = self.cluster.view().me.ok_or_else(no_longer_owner)?;
        let (live, token) = (part.live(), self.host.random());
        let opened = Opened {
            handle: Handle { node, token },
            schema: OwnSchema(live.snapshot.schema().clone()).encode(),
            size: live.snapshot.size(),
            updated_at: live.updated_at,
        };
        let done = run(Arc::new(part), token, step, visit).await?;
        let cache_hit_ratio = if was_cold { 0.0 } else { done.cache_hit_ratio };
        Ok(Done { opened: Some(opened), cache_hit_ratio, ..done })
    }
}

async fn run(part: Arc<Part>, token: u64, step: &Step, visit: &Visit<'_>) -> Result<Done, Error> {
    let (found, cache_hit_ratio) =
        part.run(&visit.request, step.joint.as_deref(), &step.task).await?;
    visit.keep(token, part)?;
    Ok(Done { found, cache_hit_ratio, opened: None })
}
