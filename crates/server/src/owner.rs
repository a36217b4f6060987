//! One attempt at a request on the node thought to own or follow its namespace: parse, call, render.

use std::sync::Arc;

use freshet_api as api;
use freshet_cluster::Cluster;
use freshet_host::{Host, Instant, Machine, planted_cost};
use freshet_model::{Answer, CopyRequest, Error, PurgeChange, QueryOutcome};
use freshet_namespace::{Call, Failure, Identity};
use freshet_ownership::{Namespaces, ReplicaSet};
use futures::FutureExt;

use crate::admission::{Admission, Admitted};
use crate::endpoint::Operation;
use crate::forward::{Attempt, Outcome, Request};
use crate::keys::Access;
use crate::limits::{BodyMemory, Reservation, SMALL_BODY_BYTES, sized};
use crate::reply::{News, Reply};
use crate::{gzip, identity};

pub(crate) struct Owner {
    pub(crate) host: Host,
    pub(crate) cluster: Cluster,
    pub(crate) namespaces: Namespaces,
    pub(crate) admission: Arc<Admission>,
    pub(crate) body_memory: Arc<BodyMemory>,
}

/// A request, and where it stands in this process.
struct Work<'a> {
    request: &'a Request,
    call: Call,
    attempt: Attempt,
    began: Instant,
    as_follower: bool,
}

impl Owner {
    /// `arrived` is the earliest that this process can have held the request.
    pub(crate) async fn attempt(
        &self,
        request: &Request,
        attempt: Attempt,
        arrived: Instant,
    ) -> Outcome {
        let may_follow = attempt.known_replicas.is_some();
        let as_follower = may_follow && self.namespaces.is_ready_follower(&request.name);
        let is_guess = attempt.from_memory && !attempt.may_claim;
        if is_guess && !as_follower && !self.namespaces.holds(&request.name) {
            return if may_follow { Outcome::NotAReplica } else { Outcome::Elsewhere(None) };
        }
        let began = self.host.now();
        let call = Call {
            name: request.name.clone(),
            arrived,
            deadline: began + attempt.time_left,
            may_claim: attempt.may_claim,
        };
        let work = Work { request, call, attempt, began, as_follower };
        // Boxed, the rarer operations do not swell the future that every query moves about.
        let reply = match request.operation {
            Operation::Query => self.query(&work).await,
            Operation::Write => self.write(&work).boxed().await,
            _ => self.manage(&work).boxed().await,
        };
        let mut outcome = match reply {
            Ok(reply) => Outcome::Replied(compress(&self.host, reply, request.accepts_gzip).await),
            Err(failure) => failure.into(),
        };
        // Refusals carry it too, since an overloaded owner may send little else.
        if let (Operation::Query, Outcome::Replied(reply)) = (request.operation, &mut outcome) {
            reply.news = self.news(&work);
        }
        outcome
    }

    /// `None` if the namespace has no followers, and the router does not think so either.
    fn news(&self, work: &Work<'_>) -> Option<News> {
        let known = work.attempt.known_replicas;
        let replicas = match self.namespaces.replica_set(&work.call.name) {
            Some(set) => (Some(set.digest()) != known).then_some(set),
            None if known.is_none() => return None,
            None if work.as_follower => None,
            None => Some(Arc::new(ReplicaSet::alone(self.cluster.view().me?))),
        };
        Some(News { search_delay: self.admission.search_delay(), replicas })
    }

    fn identity(&self, work: &Work<'_>) -> Identity {
        identity::of(&self.host, work.request)
    }

    fn admit(&self, work: &Work<'_>) -> Result<Admitted, Failure> {
        let Request { tenant, name, .. } = work.request;
        self.admission.admit(*tenant, name, work.began).map_err(Failure::Error)
    }

    async fn query(&self, work: &Work<'_>) -> Result<Reply, Failure> {
        let admitted = self.admit(work)?;
        let ((query, options), _memory) = self.parse(work, api::parse_query).await?;
        let outcome = if work.as_follower {
            admitted.run(self.namespaces.query_follower(&work.call, &query).boxed()).await?
        } else {
            admitted.run(self.namespaces.query(&work.call, &query)).await?
        };
        let outcome = if planted_cost("copy-each-row") { outcome.clone() } else { outcome };
        let execution = self.host.now() - work.began;
        if work.as_follower { freshet_host::probe!("follower", execution) } else { freshet_host::probe!("owner", execution) }
        let timing = api::Timing { execution, total: work.attempt.waited + execution };
        let size = rendered_bytes(&outcome);
        let render = move || api::render_query(&outcome, options, timing);
        Ok(Reply::ok(sized(&self.host, size, render).await))
    }

    async fn write(&self, work: &Work<'_>) -> Result<Reply, Failure> {
        let (write, mut memory) = self.parse(work, api::parse_write).await?;
        self.check_writable(work)?;
        let batch = match write {
            api::Write::Batch(batch) => batch,
            api::Write::Copy(request) => return self.copy(work, &request).boxed().await,
        };
        memory.cover_parsed(batch.memory_bytes()).map_err(Failure::Error)?;
        let outcome = self.namespaces.write(&work.call, batch, self.identity(work)).await?;
        let total = work.attempt.waited + (self.host.now() - work.began);
        let kinds = [&outcome.upserted, &outcome.patched, &outcome.deleted];
        let ids: usize = kinds.into_iter().flatten().map(|affected| affected.ids.len()).sum();
        let changed_nothing = kinds.into_iter().flatten().all(|affected| affected.rows == 0);
        let render = move || api::render_write(&outcome, total);
        Ok(Reply {
            changed_nothing,
            ..Reply::ok(sized(&self.host, ids * VALUE_BYTES, render).await)
        })
    }

    async fn copy(&self, work: &Work<'_>, request: &CopyRequest) -> Result<Reply, Failure> {
        if !work.request.grant.as_ref().is_some_and(|grant| grant.covers(&request.source)) {
            return Ok(Reply::forbidden());
        }
        let outcome = self.namespaces.copy(&work.call, request, self.identity(work)).await?;
        let total = work.attempt.waited + (self.host.now() - work.began);
        let render = if request.is_branch { api::render_branch } else { api::render_write };
        Ok(Reply::ok(render(&outcome, total)))
    }

    async fn manage(&self, work: &Work<'_>) -> Result<Reply, Failure> {
        let (namespaces, call) = (&self.namespaces, &work.call);
        let body = match work.request.operation {
            Operation::Delete => {
                self.check_writable(work)?;
                namespaces.delete(call, self.identity(work)).await?;
                api::render_delete()
            }
            Operation::UpdateSchema => {
                let (update, _memory) = self.parse(work, api::parse_schema_update).await?;
                self.check_writable(work)?;
                namespaces.write(call, Arc::new(update), self.identity(work)).await?;
                // The update is done, so no failure from here on may say that nothing was.
                let unread = |_| Error::Unsettled("the new schema could not be read back".into());
                let metadata = namespaces.metadata(call).await.map_err(unread);
                api::render_schema(&metadata.map_err(Failure::Error)?.schema)
            }
            Operation::UpdateMetadata => {
                let (update, _memory) = self.parse(work, api::parse_metadata_update).await?;
                // A legal hold must stand against the keys that it keeps from writing.
                let is_admin =
                    work.request.grant.as_ref().is_some_and(|it| it.access == Access::Admin);
                if update.read_only == Some(false) && !is_admin {
                    return Ok(Reply::forbidden());
                }
                self.check_writable(work)?;
                let metadata =
                    namespaces.update_metadata(call, update, self.identity(work)).await?;
                api::render_metadata(&metadata)
            }
            Operation::PurgeStatus => api::render_purge(&namespaces.purge_status(call).await?),
            Operation::PurgeNow => {
                self.check_writable(work)?;
                let asked = namespaces.change_purging(call, PurgeChange::Now, self.identity(work));
                api::render_purge(&asked.await?)
            }
            Operation::SetPurge => {
                let (change, _memory) = self.parse(work, api::parse_purge_settings).await?;
                self.check_writable(work)?;
                api::render_purge(
                    &namespaces.change_purging(call, change, self.identity(work)).await?,
                )
            }
            Operation::Schema => api::render_schema(&namespaces.metadata(call).await?.schema),
            Operation::Metadata => api::render_metadata(&namespaces.metadata(call).await?),
            Operation::Warm => namespaces.warm(call).await.map(|()| api::render_warm())?,
            Operation::Explain => {
                let ((request, _), _memory) = self.parse(work, api::parse_query).await?;
                let metadata = namespaces.metadata(call).await?;
                let explain = move || api::render_explanation(&request, &metadata);
                sized(&self.host, work.request.body.len(), explain).await.map_err(Failure::Error)?
            }
            Operation::Recall => {
                let admitted = self.admit(work)?;
                let (request, _memory) = self.parse(work, api::parse_recall).await?;
                api::render_recall(&admitted.run(namespaces.recall(call, &request)).await?)
            }
            Operation::Query | Operation::Write => unreachable!("`attempt` does these itself"),
        };
        Ok(Reply::ok(body))
    }

    /// The parsed body, and the memory that stands for it while it is in use.
    async fn parse<T: Send + 'static>(
        &self,
        work: &Work<'_>,
        parser: fn(&[u8]) -> Result<T, Error>,
    ) -> Result<(T, Reservation), Failure> {
        let (body, gzipped) = (work.request.body.clone(), work.request.gzipped);
        let mut memory = self.body_memory.reserve(work.request.tenant);
        // A small gzipped body can inflate a thousandfold.
        let size = if gzipped { SMALL_BODY_BYTES + 1 } else { body.len() };
        let parse = move || {
            let parsed = if gzipped {
                parser(&gzip::inflate(&body, &mut memory)?)
            } else {
                memory.grow_to(body.len()).and_then(|()| parser(&body))
            };
            Ok((parsed?, memory))
        };
        sized(&self.host, size, parse).await.map_err(Failure::Error)
    }

    /// A write held across a pause may have been resent elsewhere since, and then overwritten.
    /// One let in during an outage would only wait, and end with its outcome unknown.
    fn check_writable(&self, work: &Work<'_>) -> Result<(), Failure> {
        self.cluster.last_pause().check_change_held_since(work.call.arrived)?;
        if self.cluster.is_in_outage() {
            return Err(Failure::Error(Error::Unavailable("the bucket is unreachable".into())));
        }
        Ok(())
    }
}

pub(crate) async fn compress(host: &Host, reply: Reply, accepts_gzip: bool) -> Reply {
    if !accepts_gzip || reply.body.len() <= gzip::MIN_BYTES {
        return reply;
    }
    let size = reply.body.len();
    let deflate = move || Reply { gzipped: true, body: gzip::deflate(&reply.body).into(), ..reply };
    sized(host, size, deflate).await
}

/// About what an id or a number takes in JSON.
const VALUE_BYTES: usize = 12;

fn rendered_bytes(outcome: &QueryOutcome) -> usize {
    let bytes = |answer: &Answer| match answer {
        Answer::Groups(groups) => groups.iter().map(|group| 2 * VALUE_BYTES * group.len()).sum(),
        // A number's text is about three times as long as its four bytes.
        _ => answer
            .rows()
            .iter()
            .map(|row| VALUE_BYTES + 3 * row.logical_bytes() as usize)
            .sum::<usize>(),
    };
    outcome.answers.iter().map(bytes).sum()
}
