//! A node, without its sockets: everything between a request and its response.

mod peers;
mod rights;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_cache::Cache;
use freshet_cluster::{Cluster, ClusterConfig, JoinError, Transport};
use freshet_governor::Pool;
use freshet_host::{Host, Instant, apart};
use freshet_model::{Error, Name};
use freshet_namespace::Settings;
use freshet_ownership::Namespaces;
use freshet_storage::lineage::marks::BucketFloors;
use http::Response;
use http::request::Parts as Head;

use crate::admission::Admission;
use crate::asking::Scope;
use crate::authorized::Authorized;
use crate::background::BackgroundCopies;
use crate::bodies::Bodies;
use crate::changes::Changes;
use crate::deferral::Deferrals;
use crate::endpoint::{Endpoint, Operation};
use crate::first_pages::FirstPages;
use crate::handler::running::Running;
use crate::handler::{Owner, compress};
use crate::keys::quotas::Usage;
use crate::keys::{Grant, Keys};
use crate::limits::{BodyMemory, Limits, SMALL_BODY_BYTES, covered};
use crate::models::Models;
use crate::records::{Caller, LateRecord, REQUEST_ID, RecordSettings, Records, given_request_id};
use crate::reply::Reply;
use crate::routing::{Arrival, Router};
use crate::sender::Sender;
use crate::{fanout, filtered, gzip, listing, meters, model_query, status};

/// How long a node that owns nothing goes on routing, so that peers and load balancers notice.
const LINGER: Duration = Duration::from_secs(1);
/// How long a stopping node waits for the requests that it holds.
const LAST_REQUESTS_TIMEOUT: Duration = Duration::from_secs(15);
const LAST_REQUESTS_POLL: Duration = Duration::from_millis(20);

/// What a node reaches the world through.
pub struct Parts {
    /// Time, randomness, tasks and threads.
    pub host: Host,
    /// The only durable state.
    pub bucket: Bucket,
    /// Blocks of segments.
    pub cache: Cache,
    /// Calls to peers.
    pub transport: Arc<dyn Transport>,
    /// What embeds and reranks.
    pub models: Models,
}

/// How a node behaves.
pub struct NodeSettings {
    /// Its place in the cluster.
    pub cluster: ClusterConfig,
    /// How it runs the namespaces that it owns.
    pub namespaces: Settings,
    /// Who may call it.
    pub keys: Keys,
    /// What callers may use.
    pub limits: Limits,
}

/// A running node. Cheap to clone.
#[derive(Clone)]
pub struct Node(Arc<Shared>);

struct Shared {
    router: Arc<Router>,
    deferrals: Arc<Deferrals>,
    background: Arc<BackgroundCopies>,
    keys: Keys,
    usage: Usage,
    records: Arc<Records>,
    /// Clients' requests and those that peers forwarded.
    in_flight: AtomicUsize,
}

impl Node {
    /// Joins the cluster and starts taking namespaces.
    pub async fn start(parts: Parts, settings: NodeSettings) -> Result<Self, JoinError> {
        let Parts { host, bucket, cache, transport, models } = parts;
        let has_prompt_proofs = settings.cluster.wanted_sponsors() > 0;
        let cluster =
            Cluster::join(host.clone(), bucket.clone(), transport, settings.cluster).await?;
        cluster.raise_floors_with(BucketFloors(bucket.clone()));
        let admission =
            Admission::new(&host, settings.namespaces.search_threads, has_prompt_proofs);
        let host = Host::new(admission.clone());
        let namespaces =
            Namespaces::start(host.clone(), bucket, cache, cluster.clone(), settings.namespaces);
        let limits = settings.limits;
        let deferrals = Arc::new(Deferrals::new(
            host.clone(),
            namespaces.context().bucket.clone(),
            cluster.clone(),
        ));
        let records = Records::new(host.clone());
        let router = Arc::new(Router::new(Owner {
            records: records.clone(),
            first_pages: FirstPages::new(namespaces.context().settings.search_threads),
            bodies: Bodies::new(host.clone(), cluster.clone(), namespaces.clone()),
            host,
            cluster,
            namespaces,
            admission,
            limits,
            models,
            running: Running::default(),
            parts: Default::default(),
            new_pins: Default::default(),
        }));
        Ok(Self(Arc::new(Shared {
            background: BackgroundCopies::new(router.clone(), deferrals.clone()),
            records,
            router,
            deferrals,
            keys: settings.keys,
            usage: Usage::default(),
            in_flight: AtomicUsize::new(0),
        })))
    }

    /// Starts its audit log, and the saving of its usage totals. Call it once, before any request.
    pub fn keep_records(&self, settings: RecordSettings) {
        let bucket = self.namespaces().context().bucket.clone();
        self.0.records.keep(settings, bucket, self.cluster().clone());
    }

    /// Has it keep in `folder` the bodies that no other node can hold, so that they outlast this process.
    pub fn spool_bodies_in(&self, folder: PathBuf) {
        self.owner().bodies.held.spool_in(folder);
    }

    /// Its membership.
    pub fn cluster(&self) -> &Cluster {
        &self.owner().cluster
    }

    /// The namespaces that it owns.
    pub fn namespaces(&self) -> &Namespaces {
        &self.owner().namespaces
    }

    /// Whether clients should be sent here.
    pub fn is_ready(&self) -> bool {
        !self.0.router.is_stopping.load(Relaxed)
            && self.cluster().is_ready()
            && !self.cluster().is_withdrawn()
    }

    /// Answers a client. Dropping the future is the client hanging up.
    pub async fn handle(&self, request: http::Request<Bytes>) -> Response<Bytes> {
        self.handle_from(None, request).await
    }

    /// The same for a client whose hang-up may be late, if it has a connection that can be probed.
    pub async fn handle_from(
        &self,
        sender: Option<&Sender>,
        request: http::Request<Bytes>,
    ) -> Response<Bytes> {
        let (head, body) = request.into_parts();
        let connected = self.owner().host.now();
        let refuse = |refusal| self.record_refusal(&head, sender, refuse(refusal));
        let authorized = match self.authorize(&head) {
            Ok(authorized) => authorized,
            Err(refusal) => return refuse(refusal),
        };
        match self.changes().count_request(&authorized, &head).await {
            Ok(()) => self.serve(authorized, &head, body, (connected, sender)).await,
            Err(error) => refuse(error.into()),
        }
    }

    /// Records a request that was turned away before it was served.
    pub(crate) fn record_refusal(
        &self,
        head: &Head,
        sender: Option<&Sender>,
        mut refusal: Response<Bytes>,
    ) -> Response<Bytes> {
        let grant = self.0.keys.find(&head.headers).or_else(|| self.find_token(head));
        let grant = grant.map(|it| it.clone().narrowed_by(&head.headers).unwrap_or(it));
        let tenant = grant.as_ref().and_then(|it| it.tenant_id);
        let fetched = grant.as_deref().and_then(|grant| self.fetched_change(head, grant));
        let (change, token) = fetched.unzip();
        // What another key tries must not be put down to the change's actor.
        let own = token.as_ref().filter(|it| grant.as_deref().is_some_and(|by| it.serves(by)));
        let completed = own.and_then(|token| token.complete(head));
        let head = completed.as_deref().unwrap_or(head);
        let endpoint =
            change.or_else(|| Endpoint::parse(&head.method, head.uri.path(), tenant).ok());
        let asked = (grant.as_deref(), endpoint.as_ref(), token.as_ref());
        let id = self.owner().host.random();
        self.0.records.note_refusal(caller(head, sender), asked, (id, refusal.status().as_u16()));
        add_request_id(&mut refusal, head, id);
        refusal
    }

    /// Hands every namespace over, finishes the requests in hand and leaves the cluster.
    pub async fn stop(&self) {
        self.hand_over().await;
        self.leave().await;
    }

    /// The first half of stopping, after which the node only routes.
    pub(crate) async fn hand_over(&self) {
        self.0.router.is_stopping.store(true, Relaxed);
        let (host, deferrals) = (&self.owner().host, &self.0.deferrals);
        let (began, held) = (host.now(), &self.owner().bodies.held);
        // With no other node, a change that is still at its model could be made nowhere else.
        let is_needed = |waited| {
            waited < LINGER && held.is_any_awaited()
                || waited < LAST_REQUESTS_TIMEOUT && held.is_any_in_use()
        };
        while !deferrals.has_other_node() && is_needed(host.now() - began) {
            host.sleep(LAST_REQUESTS_POLL).await;
        }
        self.cluster().set_weight(0).await;
        self.namespaces().drain().await;
        self.owner().host.sleep(LINGER).await;
    }

    /// The second half. Peers give up on their calls to a node once it is out of the roster.
    pub(crate) async fn leave(&self) {
        let host = &self.owner().host;
        let deadline = host.now() + LAST_REQUESTS_TIMEOUT;
        let is_awaited =
            || self.0.deferrals.has_other_node() && self.owner().bodies.held.is_any_awaited();
        let is_needed = || self.0.in_flight.load(Relaxed) > 0 || is_awaited();
        while is_needed() && host.now() < deadline {
            host.sleep(LAST_REQUESTS_POLL).await;
        }
        self.0.records.flush().await;
        self.cluster().leave().await;
    }

    pub(crate) fn reserve_body(
        &self,
        authorized: &Authorized,
        head: &Head,
    ) -> Result<BodyMemory, Error> {
        let headers = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
        let target_bytes = head.uri.path_and_query().map_or(0, |it| it.as_str().len());
        self.owner()
            .body_memory(authorized.grant.tenant)
            .after_head(target_bytes + headers.sum::<usize>())
    }

    /// Answers a request that came on a connection opened no earlier than `connected`.
    pub(crate) async fn serve(
        &self,
        authorized: Authorized,
        head: &Head,
        body: Bytes,
        (connected, sender): (Instant, Option<&Sender>),
    ) -> Response<Bytes> {
        let _in_flight = InFlight::new(&self.0.in_flight);
        let host = &self.owner().host;
        let (id, received) = (host.random(), host.now());
        let completed = authorized.token.as_ref().and_then(|token| token.complete(head));
        let head = completed.as_deref().unwrap_or(head);
        let mut record = self.0.records.open(caller(head, sender), &authorized, (id, received));
        let Authorized { endpoint, grant, token, .. } = &authorized;
        let mut reply = match endpoint {
            _ if let Some(claims) = grant.claims.as_deref() => {
                let (node, arrival) =
                    ((&*self.0.router, &self.0.usage), Arrival { connected, received });
                let (asked, named) = ((id, head, body), (arrival, &mut record.namespaces));
                let answer = apart(|| filtered::query(node, (&authorized, claims), asked, named));
                answer.await.unwrap_or_else(Reply::from)
            }
            Endpoint::Tokens => {
                let answer =
                    apart(|| filtered::make_token(self.owner(), &authorized, (head, body)));
                answer.await.unwrap_or_else(Reply::from)
            }
            Endpoint::Namespace(name, operation) => {
                let arrival = Arrival { connected, received };
                match authorized.describe(id, (name, *operation), head, body) {
                    Ok(request) if *operation == Operation::StartCopy => {
                        let end = LateRecord::new(&self.0.records, &record);
                        let answer = || async {
                            match token.as_deref() {
                                Some(token) if token.is_polled() => {
                                    self.0.background.poll(request, token, head.uri.path()).await
                                }
                                token => {
                                    let asked = (&authorized, head);
                                    let make =
                                        |it| self.changes().make(it, asked, (arrival, sender));
                                    self.0.background.start(request, token, make, end).await
                                }
                            }
                        };
                        apart(answer).await.unwrap_or_else(|refusal| refusal)
                    }
                    Ok(request) if operation.changes_state() => {
                        apart(|| {
                            self.changes().make(request, (&authorized, head), (arrival, sender))
                        })
                        .await
                    }
                    Ok(ref request) => match self.0.router.route(request, arrival).await {
                        refusal if refusal.wants.is_some() => {
                            let (router, asked) = (&self.0.router, (Scope::One, refusal));
                            apart(|| model_query::answer(router, request, (received, None), asked))
                                .await
                        }
                        reply => reply,
                    },
                    Err(error) => error.into(),
                }
            }
            Endpoint::QueryAcross => {
                let arrival = Arrival { connected, received };
                let named = &mut record.namespaces;
                apart(|| self.query_across(id, &authorized, (head, body), arrival, named)).await
            }
            Endpoint::List => apart(|| self.list(grant, head)).await.unwrap_or_else(Reply::from),
            Endpoint::Operations(name) => {
                let (node, query) = ((host, self.cluster()), head.uri.query().unwrap_or_default());
                let list = || self.0.background.operations.list(node, (grant, name), query);
                apart(list).await.unwrap_or_else(Reply::from)
            }
            Endpoint::Prefixes => {
                Reply::ok(freshet_api::render_prefixes(&self.0.keys.prefix_holders()))
            }
            Endpoint::Backups => {
                apart(|| listing::backups(self.namespaces())).await.unwrap_or_else(Reply::from)
            }
            Endpoint::Status => Reply::ok(apart(|| status::gather(host, self.cluster())).await),
        };
        // A reply that there is no room for was still made, and may have been slow.
        let facts = std::mem::take(&mut reply.facts);
        let mut reply = self.cover(reply, &authorized).unwrap_or_else(Reply::from);
        if let Some(record) = record.close(&reply, facts) {
            reply = apart(|| self.0.records.secure(record, reply)).await;
        }
        let mut response = match authorized.changes_state() {
            true => self.changes().respond(reply, (&authorized, head), id),
            false => reply.into_response(),
        };
        add_request_id(&mut response, head, id);
        response
    }

    /// Charges a large reply to its key. Replies to writes are exempt, since the write is already applied.
    fn cover(&self, reply: Reply, authorized: &Authorized) -> Result<Reply, Error> {
        if reply.body.len() <= SMALL_BODY_BYTES || reply.is_covered || authorized.changes_state() {
            return Ok(reply);
        }
        let memory = self.namespaces().memory().reserve(Pool::Requests, authorized.grant.tenant);
        memory.grow(reply.body.len() as u64)?;
        Ok(Reply { body: covered(reply.body, memory), ..reply })
    }

    /// Sets the gauges that would cost too much to keep current.
    pub(crate) fn sample_gauges(&self) {
        metrics::gauge!("freshet_requests_in_flight").set(self.0.in_flight.load(Relaxed) as f64);
        metrics::gauge!("freshet_queued_searches").set(self.owner().admission.queued() as f64);
        metrics::gauge!("freshet_fanout_snapshots").set(self.owner().parts.count() as f64);
        let pools = [
            (Pool::Requests, "requests"),
            (Pool::Backlogs, "backlogs"),
            (Pool::Receipts, "receipts"),
        ];
        for (pool, label) in pools {
            let bytes = self.namespaces().memory().held_bytes(pool);
            metrics::gauge!("freshet_reserved_memory_bytes", "pool" => label).set(bytes as f64);
        }
    }

    async fn query_across(
        &self,
        id: u64,
        authorized: &Authorized,
        (head, body): (&Head, Bytes),
        arrival: Arrival,
        named: &mut Vec<Name>,
    ) -> Reply {
        let Shared { router, usage, .. } = &*self.0;
        match authorized.describe(id, (&fanout::placeholder(), Operation::Part), head, body) {
            Ok(request) => {
                let rights = (&*authorized.grant, usage);
                match fanout::query(router, rights, request.clone(), arrival, named).await {
                    refusal if refusal.wants.is_some() => {
                        let asked = (Scope::Across(rights, named), refusal);
                        Box::pin(model_query::answer(
                            router,
                            &request,
                            (arrival.received, None),
                            asked,
                        ))
                        .await
                    }
                    reply => reply,
                }
            }
            Err(error) => error.into(),
        }
    }

    async fn list(&self, grant: &Grant, head: &Head) -> Result<Reply, Error> {
        let reply =
            listing::answer(self.namespaces(), grant, head.uri.query().unwrap_or("")).await?;
        Ok(compress(&self.owner().host, reply, gzip::is_accepted(&head.headers)).await)
    }

    pub(crate) fn changes(&self) -> Changes<'_> {
        Changes { router: &self.0.router, deferrals: &self.0.deferrals, usage: &self.0.usage }
    }

    fn owner(&self) -> &Owner {
        &self.0.router.owner
    }
}

/// The response to a request that was turned away before it was served.
pub(crate) fn refuse(refusal: Reply) -> Response<Bytes> {
    tracing::debug!(status = refusal.status, "request rejected");
    meters::record("rejected", refusal.status, Duration::ZERO);
    refusal.into_response()
}

fn add_request_id(response: &mut Response<Bytes>, head: &Head, own_id: u64) {
    let id = given_request_id(&head.headers).cloned().unwrap_or_else(|| own_id.into());
    response.headers_mut().insert(REQUEST_ID, id);
}

fn caller<'a>(head: &'a Head, sender: Option<&Sender>) -> Caller<'a> {
    Caller { headers: &head.headers, address: sender.and_then(|it| it.address) }
}

/// Counts one request for as long as it lives.
struct InFlight<'a>(&'a AtomicUsize);

impl<'a> InFlight<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A future is copied whole whenever it is boxed or passed on, several times for each query.
    /// At 37 KB, that emptied the processor's first-level cache.
    const MAX_FUTURE_BYTES: usize = 4 << 10;

    fn size_of_result<T>(_never_called: impl FnOnce() -> T) -> usize {
        size_of::<T>()
    }

    fn any<T>() -> T {
        unreachable!("only its type is wanted")
    }

    #[test]
    fn the_futures_that_every_query_passes_through_are_small() {
        let sizes = [
            size_of_result(|| Node::serve(any(), any(), any(), any(), any())),
            size_of_result(|| Node::answer_router(any(), any())),
            size_of_result(|| Owner::attempt(any(), any(), any(), any())),
        ];
        assert!(sizes.iter().all(|size| *size <= MAX_FUTURE_BYTES), "{sizes:?}");
    }
}
