//! One attempt at a request on the node thought to own or follow its namespace: parse, call, render.

mod embedding;
mod held;
pub(crate) mod holder;
mod load;
mod part;
mod pins;
pub(crate) mod running;
mod write;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_api as api;
use freshet_cluster::{Cluster, Incarnation, Standing};
use freshet_governor::{Pool, Reservation, Stages, Tenant, hold};
use freshet_host::{Account, Host, Instant, Lane, Share, Stop, apart};
use freshet_model::request::limits::RESIDENT_PER_QUERY_BYTE;
use freshet_model::request::{Collapsing, QueryRequest};
use freshet_model::{Error, PurgeChange};
use freshet_namespace::{Call, Failure, Identity, Presence};
use freshet_ownership::{Namespaces, ReplicaSet};
use freshet_storage::receipts::Refusal;
use futures::FutureExt;

use crate::admission::{Admission, too_many_queries};
use crate::bodies::Bodies;
use crate::endpoint::Operation;
use crate::facts::{Facts, IdLabels};
use crate::first_pages::{FirstPages, Fitted};
use crate::forward::{Attempt, Outcome, Request};
use crate::handler::running::Running;
use crate::keys::Access;
use crate::keys::quotas::exceeded;
use crate::limits::{BodyMemory, Limits, SMALL_BODY_BYTES, covered, sized};
use crate::models::Models;
use crate::records::Records;
use crate::reply::{News, Reply, Resend};
use crate::{gzip, identity};

/// A query that is started again on a slower lane has at least this long to find its snapshot.
const TIME_TO_RESTART: Duration = Duration::from_secs(2);
/// A probe that is no older than this is never out of date. It is shorter than any pause that counts.
const TIME_TO_PROBE: Duration = Duration::from_millis(500);

pub(crate) struct Owner {
    /// Its lanes are those of `admission`.
    pub(crate) host: Host,
    pub(crate) cluster: Cluster,
    pub(crate) namespaces: Namespaces,
    pub(crate) admission: Arc<Admission>,
    pub(crate) limits: Limits,
    pub(crate) models: Models,
    pub(crate) records: Arc<Records>,
    pub(crate) running: Running,
    pub(crate) parts: held::HeldParts,
    pub(crate) bodies: Bodies,
    pub(crate) first_pages: FirstPages,
    pub(crate) new_pins: pins::NewPins,
}

/// A request, and where it stands in this process.
struct Work<'a> {
    request: &'a Request,
    call: Call,
    attempt: Attempt,
    began: Instant,
    as_follower: bool,
    share: Share,
}

/// What a query's second run begins with.
struct Restart {
    call: Call,
    stages: Stages,
}

impl Work<'_> {
    fn begin_run<'a>(
        &'a self,
        memory: Reservation,
        restart: Option<&'a Restart>,
    ) -> (&'a Call, Arc<Account>) {
        let account = Account::new(memory, restart.is_some());
        let restart = restart.inspect(|it| account.follow(it.stages));
        (restart.map_or(&self.call, |it| &it.call), account)
    }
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
        // A snapshot that is kept for a later step stays here, whoever owns its namespace by then.
        let needs_owner =
            !as_follower && request.step.as_ref().is_none_or(|it| it.handle.is_none());
        if attempt.from_memory && needs_owner && !self.namespaces.is_likely_owner(&request.name) {
            if may_follow {
                return Outcome::NotAReplica;
            }
            // An heir is the preferred node before it is the owner, and need not read the head to
            // say so. The router's next attempt is not from memory, so hints cannot lead in a circle.
            let hint = self.namespaces.followed_owner(&request.name);
            if hint.is_some() || !attempt.may_claim {
                return Outcome::Elsewhere(hint);
            }
        }
        let began = self.host.now();
        let is_owners_query = request.operation == Operation::Query && !as_follower;
        let call = Call {
            name: request.name.clone(),
            arrived,
            ticket: is_owners_query.then(|| self.cluster.draw_ticket()),
            deadline: began + attempt.time_left,
            may_claim: attempt.may_claim,
            held_bytes: 0,
            presence: None,
            text: request.query_text(),
            payer: None,
        };
        let share = Share::new(request.tenant, request.name.as_str());
        let mut work = Work { request, call, attempt, began, as_follower, share };
        // Boxed, they do not swell the future of every call between peers, pings and roll calls included.
        let reply = match request.operation {
            Operation::Query => apart(|| self.query(&work)).await,
            Operation::Part => apart(|| self.part(&work)).await,
            _ if let Some(holders) = request.held.as_deref() => {
                apart(|| share.scope(self.change_with_held_body(&work, *holders))).await
            }
            operation if operation.changes_state() => {
                apart(|| share.scope(self.change(&mut work))).await
            }
            _ => apart(|| share.scope(self.inspect(&work))).await,
        };
        let mut outcome = match reply {
            Ok(reply) if request.accepts_gzip && reply.body.len() > gzip::MIN_BYTES => {
                Outcome::Replied(apart(|| share.scope(compress(&self.host, reply, true))).await)
            }
            Ok(reply) => Outcome::Replied(reply),
            Err(failure) => failure.into(),
        };
        let mut refusals = attempt.refusals.map_or(0, |count| u64::from(count.get()));
        // Refusals carry it too, since an overloaded owner may send little else.
        if let (Operation::Query, Outcome::Replied(reply)) = (request.operation, &mut outcome) {
            reply.news = self.news(&work);
            refusals += u64::from(reply.status == 429);
        }
        if refusals > 0 {
            self.namespaces.note_refusals(&request.name, refusals);
        }
        outcome
    }

    /// Notes which `node` a client had sent a `request` to that got this `reply`.
    pub(crate) fn note_entrance(
        &self,
        request: &Request,
        reply: &Reply,
        node: impl FnOnce() -> Option<Incarnation>,
    ) {
        // Names that do not exist would fill the table, and no load balancer knows the parts of a query.
        if self.limits.follows_load_balancer
            && reply.status == 200
            && matches!(request.operation, Operation::Query | Operation::Write)
            && let Some(node) = node()
        {
            self.namespaces.note_entrance(&request.name, node);
        }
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
        Some(News { search_delay: self.namespaces.query_delay(), replicas })
    }

    async fn identity(&self, work: &Work<'_>) -> Identity {
        identity::of(&self.host, &self.cluster, work.request).await
    }

    pub(crate) fn body_memory(&self, tenant: Tenant) -> BodyMemory {
        BodyMemory::new(self.namespaces.memory(), self.limits, tenant)
    }

    fn reserve(&self, work: &Work<'_>) -> Reservation {
        self.namespaces.memory().reserve(Pool::Requests, work.share.tenant)
    }

    async fn query(&self, work: &Work<'_>) -> Result<Reply, Failure> {
        self.admission.admit_held(work.share, work.attempt.waited, work.began)?;
        let ((query, options), parsed) = self.parse(work.request, api::parse_query).await?;
        let (mut restart, mut fits_pages) = (None, Fitted::concerns(&query));
        loop {
            let memory = self.reserve(work).beside(parsed.request_bytes());
            let (call, account) = work.begin_run(memory, restart.as_deref());
            account.note_arrival(work.attempt.waited, work.began);
            let _listed = self.running.list(work.request.id, &account);
            match account
                .run(
                    work.share,
                    pin!(self.answer(work, call, (&query, fits_pages), &options, &account)),
                )
                .await
            {
                Err(Stop::TooLong) if !account.is_long => {}
                ended => match ended.unwrap_or_else(|stop| Err(refusal(stop).into())) {
                    // A later page may fit without the rows before it.
                    Err(Failure::Error(Error::TooLarge(_))) if fits_pages => fits_pages = false,
                    ended => return ended,
                },
            }
            restart = Some(self.restart(work, &account));
        }
    }

    /// Prepares to run a query again in a slower lane. It may be past its deadline by now.
    fn restart(&self, work: &Work<'_>, stopped: &Account) -> Box<Restart> {
        metrics::counter!("freshet_restarted_queries_total").increment(1);
        let now = self.host.now();
        let deadline = work.call.deadline.max(now + TIME_TO_RESTART);
        Box::new(Restart {
            call: Call { deadline, ..work.call.clone() },
            stages: stopped.stages(now),
        })
    }

    async fn answer(
        &self,
        work: &Work<'_>,
        call: &Call,
        (query, fits_pages): (&QueryRequest, bool),
        options: &api::ReplyOptions,
        account: &Arc<Account>,
    ) -> Result<Reply, Failure> {
        let mut fitted = None;
        if fits_pages {
            let replicas = self.namespaces.replica_set(&call.name);
            let replicas = Vec::from_iter(replicas.iter().flat_map(|it| it.nodes()));
            let node = (&self.host, &self.cluster, &self.first_pages);
            fitted = apart(|| Fitted::new(node, call.name.as_str(), query, replicas)).await;
        }
        let searched = fitted.as_ref().map_or(query, |it| &it.request);
        let mut outcome = if work.as_follower {
            apart(|| self.namespaces.query_follower(call, searched)).await?
        } else {
            self.namespaces.query(call, searched).await?
        };
        fitted.into_iter().for_each(|it| it.apply(&mut outcome));
        self.first_pages.note(call.name.as_str(), query, &outcome, work.began);
        query.finish(&mut outcome.answers)?;
        if let Some(collapsing) = Collapsing::of(query) {
            let clock = self.host.stopwatch();
            outcome =
                apart(|| self.host.compute(Lane::Query, move || collapsing.apply(outcome, clock)))
                    .await;
        }
        let (now, id_labels) =
            (self.host.now(), work.request.lists_ids.then(|| IdLabels::of(query)));
        let (execution, stages) = (now - work.began, account.stages(now));
        let form =
            (*options, api::Timing { execution, total: work.attempt.waited + execution, stages });
        if api::is_brief_reply(&outcome, SMALL_BODY_BYTES) {
            let (body, facts) = Facts::render_query(&self.host, &outcome, form, id_labels);
            return Ok(Reply { facts, ..Reply::ok(body) });
        }
        // The text is charged to the account as it is written.
        let host = self.host.clone();
        let render = move || Facts::render_query(&host, &outcome, form, id_labels);
        let (body, facts) = apart(|| self.host.compute(Lane::Query, render)).await;
        // The rows are gone by now, and only their text is left.
        account.memory.resize(body.len() as u64).map_err(Error::from)?;
        Ok(Reply { is_covered: true, facts, ..Reply::ok(covered(body.into(), account.clone())) })
    }

    /// Makes a change, unless its router must first show the [`Presence`] of its client.
    async fn change(&self, work: &mut Work<'_>) -> Result<Reply, Failure> {
        let (context, request) = (self.namespaces.context(), work.request);
        // Not from its arrival, since for our own router `waited` has that time already.
        let held = (work.began, work.attempt.waited);
        let presence = |probes| Presence::new(probes, context.process_id, held);
        work.call.presence = request.probes.as_ref().map(presence);
        let mut facts = Facts::default();
        let may_be_abandoned = work.call.presence.zip(work.attempt.unwatched_until).is_some_and(
            |(presence, until)| !presence.was_there_within(until.max(TIME_TO_PROBE), work.began),
        );
        let reply = match request.operation {
            _ if may_be_abandoned => Err(Error::MayBeAbandoned.into()),
            operation if operation.is_write() => self.write(work, &mut facts).await,
            _ => apart(|| self.manage(work, &mut facts)).await,
        };
        if matches!(reply, Err(Failure::Error(Error::KeyRefused(_)))) {
            let note = async {
                self.namespaces.note_unserved(&work.call, self.identity(work).await).await
            };
            Box::pin(note).await?;
        }
        let is_final = match &reply {
            Err(Failure::Error(error @ Error::MayBeAbandoned)) => {
                let resend = Resend::AfterProbe(context.read_clock());
                return Ok(Reply { resend, ..error.clone().into() });
            }
            Err(Failure::Error(error)) => Refusal::of(error).is_some(),
            reply => reply.is_ok(),
        };
        match reply {
            Ok(reply) => Ok(Reply { facts, ..reply }),
            Err(Failure::Error(refusal)) if is_final => Ok(Reply { facts, ..refusal.into() }),
            Err(failure) => Err(failure),
        }
    }

    async fn inspect(&self, work: &Work<'_>) -> Result<Reply, Failure> {
        let mut facts = Facts::default();
        let reply = self.manage(work, &mut facts).await?;
        Ok(Reply { facts, ..reply })
    }

    async fn manage(&self, work: &Work<'_>, facts: &mut Facts) -> Result<Reply, Failure> {
        let (namespaces, call) = (&self.namespaces, &work.call);
        let body = match work.request.operation {
            Operation::Delete => {
                if !work.request.body.is_empty() {
                    self.parse(work.request, api::check_deletion).await?;
                }
                self.check_writable(work)?;
                namespaces.delete(call, self.identity(work).await).await?;
                api::render_delete()
            }
            Operation::UpdateSchema => {
                let (update, _memory) = self.parse(work.request, api::parse_schema_update).await?;
                facts.details().note_batch(&update, false);
                if !work.request.may_delete() && update.removes() {
                    return Ok(Reply::may_not_delete());
                }
                self.check_writable(work)?;
                let identity = self.identity(work).await;
                api::render_schema(&*self.update_schema(work, identity, update).await?)
            }
            Operation::UpdateMetadata => {
                let (update, _memory) =
                    self.parse(work.request, api::parse_metadata_update).await?;
                facts.details().note_update(update);
                // A legal hold must stand against the keys that it keeps from writing.
                let is_admin =
                    work.request.grant.as_ref().is_some_and(|it| it.access == Access::Admin);
                // A short retention would defeat undoing, and a long one purging.
                if (update.read_only == Some(false) || update.retention.is_some()) && !is_admin {
                    return Ok(Reply::forbidden());
                }
                let identity = self.identity(work).await;
                self.check_writable(work)?;
                let pin =
                    Arc::new((work.request.name.clone(), update.pinned_replicas.unwrap_or(0)));
                let grant = work.request.grant.as_deref();
                if !is_admin && !self.new_pins.allow(&pin, grant, namespaces) {
                    let advice = "unpin some namespaces, or pin fewer replicas";
                    let refusal =
                        exceeded("pinned replicas for each node", pins::MAX_PINS as u64, advice);
                    // If an earlier attempt was applied, the update below only repeats its answer.
                    namespaces.refuse(call, identity, refusal).await?;
                }
                let metadata = namespaces.update_metadata(call, update, identity).await?;
                work.request.render_metadata(metadata)
            }
            Operation::PurgeStatus => api::render_purge(&namespaces.purge_status(call).await?),
            Operation::PurgeNow => {
                self.check_writable(work)?;
                let asked =
                    namespaces.change_purging(call, PurgeChange::Now, self.identity(work).await);
                api::render_purge(&asked.await?)
            }
            Operation::SetPurge => {
                let (change, _memory) = self.parse(work.request, api::parse_purge_settings).await?;
                self.check_writable(work)?;
                api::render_purge(
                    &namespaces.change_purging(call, change, self.identity(work).await).await?,
                )
            }
            Operation::Schema => api::render_schema(&namespaces.metadata(call).await?.schema),
            Operation::Metadata => work.request.render_metadata(namespaces.metadata(call).await?),
            Operation::Warm => namespaces.warm(call).await.map(|()| api::render_warm())?,
            Operation::PurgeCache => {
                namespaces.purge_cache(call).await.map(|()| api::render_purged_cache())?
            }
            Operation::Explain => {
                let ((request, _), parsed) = self.parse(work.request, api::parse_query).await?;
                let metadata = namespaces.metadata(call).await?;
                let explain = move || api::render_explanation(&request, &metadata);
                // A few bytes of patterns can take long to compile, so the body's size says nothing.
                let account = Account::new(self.reserve(work).beside(parsed.request_bytes()), true);
                let explained = self.host.compute(Lane::Query, explain).boxed();
                account.run(work.share, explained).await.map_err(refusal)??
            }
            Operation::Recall => {
                self.admission.admit(work.share, work.began)?;
                let (request, parsed) = self.parse(work.request, api::parse_recall).await?;
                let account = Account::new(self.reserve(work).beside(parsed.request_bytes()), true);
                let measure = async {
                    let recall = namespaces.recall(call, &request).await?;
                    facts.note_recall(&recall, work.request.lists_ids);
                    let render = move || api::render_recall(&recall);
                    Ok::<_, Failure>(self.host.compute(Lane::Query, render).await)
                };
                account.run(work.share, measure.boxed()).await.map_err(refusal)??
            }
            Operation::Query
            | Operation::Part
            | Operation::Write
            | Operation::StartCopy
            | Operation::Undelete => {
                unreachable!("`attempt` does these itself")
            }
        };
        Ok(Reply::ok(body))
    }

    /// The parsed body, and the memory that stands for it while it is in use.
    pub(crate) async fn parse<T: Send + 'static>(
        &self,
        request: &Request,
        parser: impl Fn(&[u8]) -> Result<T, Error> + Send + 'static,
    ) -> Result<(T, Reservation), Error> {
        let Request { body, gzipped, operation, tenant, name, .. } = request;
        let memory = self.namespaces.memory().reserve(Pool::Requests, *tenant);
        let is_write = *operation == Operation::Write;
        // Even a small body is charged, since thousands may be waiting for a proof or a thread.
        let body_bytes = body.len() as u64;
        let metered = move |body: &[u8], inflated_bytes: u64| {
            let memory = memory.beside(body_bytes + inflated_bytes);
            let parse = || {
                // A write's parser counts for itself.
                if !is_write {
                    api::check_length(body)?;
                    hold(body.len() as u64 * RESIDENT_PER_QUERY_BYTE);
                }
                parser(body)
            };
            let parsed = memory.cover(parse)??;
            // An inflated body is dropped once it is parsed.
            Ok((parsed, memory.beside(body_bytes)))
        };
        // A small gzipped body can inflate a thousandfold.
        if body.len() <= SMALL_BODY_BYTES && !gzipped {
            let budget = &self.namespaces.context().inline_writes;
            if !is_write {
                return metered(body, 0);
            } else if budget.has_room(&self.host) {
                return budget.spend(&self.host, || metered(body, 0));
            }
        }
        let (body, gzipped) = (body.clone(), *gzipped);
        let mut inflated_memory = self.body_memory(*tenant).beside(body_bytes);
        let parse = move || {
            let body =
                if gzipped { gzip::inflate(&body, &mut inflated_memory)?.into() } else { body };
            metered(&body, if gzipped { body.len() as u64 } else { 0 })
        };
        let lane = if is_write { Lane::Write } else { Lane::Query };
        apart(|| Share::new(*tenant, name.as_str()).scope(self.host.compute(lane, parse))).await
    }

    /// A write held across a pause may have been resent elsewhere since, and then overwritten.
    /// One let in during an outage would only wait, and end with its outcome unknown.
    fn check_writable(&self, work: &Work<'_>) -> Result<(), Failure> {
        self.cluster.last_pause().check_change_held_since(work.call.arrived)?;
        // A node whose clock stood still knows of no pause, but it was evicted for its silence.
        let view = self.cluster.view();
        let mut holders = work.attempt.holders.into_iter().flatten();
        if holders.any(|node| matches!(view.standing(node), Standing::Evicted)) {
            let reason = "the node that held the request is out of the roster; send it again";
            return Err(Failure::Error(Error::Unavailable(reason.into())));
        }
        Ok(self.cluster.check_no_outage()?)
    }
}

pub(crate) async fn compress(host: &Host, reply: Reply, accepts_gzip: bool) -> Reply {
    if !accepts_gzip || reply.body.len() <= gzip::MIN_BYTES {
        return reply;
    }
    let size = reply.body.len();
    let deflate = move || {
        let body = gzip::deflate(&reply.body).into();
        Reply { gzipped: true, is_covered: false, body, ..reply }
    };
    sized(host, Lane::Query, size, deflate).await
}

fn refusal(stop: Stop) -> Error {
    match stop {
        Stop::Memory(refusal) => refusal.into(),
        Stop::Shed | Stop::TooLong => too_many_queries(),
    }
}
