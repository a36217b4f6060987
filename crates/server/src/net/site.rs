//! What the port answers: probes and metrics in every process, the API and the console in a node.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use freshet_cluster::LastPause;
use freshet_host::{Host, Instant, apart};
use freshet_model::Error;
use http::header::CONTENT_TYPE;
use http::request::Parts as Head;
use http::{HeaderValue, Method, Response, StatusCode};
use parking_lot::Mutex;

use super::connection_state::Connection;
use super::http::Http;
use super::tls::Tls;
use super::{NetworkThreads, body, peer};
use crate::authorized::Authorized;
use crate::console;
use crate::keys::{Access, Keys, Tenant};
use crate::node::{Node, refuse};
use crate::reply::Reply;

/// How a port behaves.
pub struct ServerSettings {
    /// Where its connections are served.
    pub threads: NetworkThreads,
    /// With it, the port speaks only TLS.
    pub tls: Option<Tls>,
    /// Who may read the metrics.
    pub keys: Keys,
    /// The most connections from clients. Peers' do not count.
    pub max_connections: u32,
    /// The most of those that have shown no key. It bounds them all while memory is tight.
    pub max_strangers: u32,
    /// The metrics, as Prometheus text.
    pub render_metrics: Box<dyn Fn() -> String + Send + Sync>,
}

/// Joining takes about a second if the bucket is well.
const MAX_WAIT_FOR_JOINING: Duration = Duration::from_secs(3);
const JOINING_POLL: Duration = Duration::from_millis(10);
/// A request whose body has come within this time is not checked against its key again.
const KEY_CHECK_LASTS: Duration = Duration::from_micros(100);
const OVER_LIMIT_FOR: Duration = Duration::from_millis(100);

/// Built once, since that takes milliseconds and anyone may ask for it.
static OPENAPI: LazyLock<Vec<u8>> = LazyLock::new(freshet_api::openapi);

/// What all of a port's connections share.
pub(super) struct Site {
    pub(super) host: Host,
    pub(super) settings: ServerSettings,
    opened: Instant,
    /// Unset until the process has joined the cluster.
    pub(super) process: OnceLock<Process>,
    /// Clients are to go elsewhere.
    pub(super) closing: AtomicBool,
    /// A request has been answered since then, and since this was last cleared.
    pub(super) has_late_request: AtomicBool,
    /// The port is full, so each reply ends its connection.
    pub(super) wants_room: AtomicBool,
    /// Each connection that has shown a key holds a clone, which counts it.
    trusted: Arc<()>,
    /// When each key last had a connection too many.
    over_limit: Mutex<BTreeMap<Tenant, Instant>>,
}

pub(super) struct Process {
    pub(super) called: peer::Called,
    pub(super) is_ready: Box<dyn Fn() -> bool + Send + Sync>,
    /// `None` in an indexer.
    pub(super) node: Option<Node>,
}

impl Site {
    pub(super) fn new(host: Host, settings: ServerSettings) -> Self {
        let (closing, has_late_request, wants_room) = Default::default();
        Self {
            opened: host.now(),
            host,
            settings,
            process: OnceLock::new(),
            closing,
            has_late_request,
            wants_room,
            trusted: Arc::default(),
            over_limit: Mutex::default(),
        }
    }

    /// How many connections have shown a key.
    pub(super) fn trusted_connections(&self) -> usize {
        Arc::strong_count(&self.trusted) - 1
    }

    /// Whether a further connection of `tenant` would most likely be refused.
    pub(super) fn is_over_limit(&self, tenant: Tenant, now: Instant) -> bool {
        self.over_limit.lock().get(&tenant).is_some_and(|then| now - *then < OVER_LIMIT_FOR)
    }

    pub(super) fn is_memory_tight(&self) -> bool {
        let node = self.process.get().and_then(|process| process.node.as_ref());
        node.is_some_and(|node| node.namespaces().memory().is_tight())
    }

    pub(super) fn last_pause(&self) -> LastPause {
        self.process.get().map(|process| (process.called.last_pause)()).unwrap_or_default()
    }

    /// Answers the request that `http` has in hand, unless its client hangs up.
    pub(super) async fn answer(
        &self,
        head: &Head,
        http: &mut Http,
        connection: &Connection,
    ) -> Option<Response<Bytes>> {
        Some(match self.answer_at_once(head) {
            Some(denial) if denial.status().is_client_error() => {
                self.record_refusal(head, connection, denial)
            }
            Some(response) => response,
            None if head.uri.path() == peer::PATH => match apart(|| self.joined()).await {
                Some(_) => peer::switch_protocols(head),
                None => not_ready().into_response(),
            },
            None => match self.answer_api(head, http, connection).await {
                Ok(response) => response?,
                Err(refusal) => self.record_refusal(head, connection, refuse(refusal)),
            },
        })
    }

    /// Whether a reply with this `status` is to end its connection.
    pub(super) fn is_last_reply(&self, status: StatusCode, connection: &Connection) -> bool {
        let is_spent = status.is_server_error() && self.last_pause().has_held(connection.opened);
        let is_closing = self.closing.load(Relaxed);
        if is_closing {
            self.has_late_request.store(true, Relaxed);
        }
        let is_unwanted = match status.as_u16() {
            202 | 429 => connection.is_over_limit(),
            // A revoked key's clients must not keep its tenant's places.
            401 => connection.is_counted(),
            _ => false,
        };
        is_spent || is_unwanted || is_closing || self.wants_room.load(Relaxed)
    }

    fn record_refusal(
        &self,
        head: &Head,
        connection: &Connection,
        refusal: Response<Bytes>,
    ) -> Response<Bytes> {
        match self.process.get().and_then(|process| process.node.as_ref()) {
            Some(node) => node.record_refusal(head, Some(&connection.sender), refusal),
            None => refusal,
        }
    }

    pub(super) fn answer_at_once(&self, head: &Head) -> Option<Response<Bytes>> {
        if head.method != Method::GET && head.method != Method::HEAD {
            return None;
        }
        let ok = Reply::ok(&br#"{"status":"OK"}"#[..]);
        let reply = match head.uri.path() {
            "/livez" => ok,
            "/readyz" if self.is_ready() => ok,
            "/readyz" => not_ready(),
            "/openapi.json" => Reply::ok(&OPENAPI[..]),
            console::PATH if self.process.get()?.node.is_some() => return Some(console::page()),
            "/metrics" => return Some(self.metrics(head).unwrap_or_else(refuse)),
            _ => return None,
        };
        Some(reply.into_response())
    }

    fn is_ready(&self) -> bool {
        self.process.get().is_some_and(|process| (process.is_ready)())
    }

    fn metrics(&self, head: &Head) -> Result<Response<Bytes>, Reply> {
        let grant = self.settings.keys.authenticate(&head.headers, || self.host.wall_time())?;
        if !grant.access.includes(Access::Metrics) {
            return Err(Reply::forbidden());
        }
        self.process
            .get()
            .and_then(|process| process.node.as_ref())
            .inspect(|node| node.sample_gauges());
        metrics::gauge!("freshet_ready").set(u8::from(self.is_ready()));
        let mut response = Response::new((self.settings.render_metrics)().into());
        let text = HeaderValue::from_static("text/plain; version=0.0.4");
        response.headers_mut().insert(CONTENT_TYPE, text);
        Ok(response)
    }

    /// The process, once it has joined. Requests that come a moment early are held, not refused.
    async fn joined(&self) -> Option<&Process> {
        let joining = async {
            while self.process.get().is_none() {
                self.host.sleep(JOINING_POLL).await;
            }
        };
        let _ = self.host.timeout(MAX_WAIT_FOR_JOINING, joining).await;
        self.process.get()
    }

    /// `None` if the client has hung up.
    async fn answer_api(
        &self,
        head: &Head,
        http: &mut Http,
        connection: &Connection,
    ) -> Result<Option<Response<Bytes>>, Reply> {
        let (process, is_early) = match self.process.get() {
            Some(process) => (process, false),
            // One that has been joining for so long is probably waiting for the bucket, as would the request.
            None if self.host.now() - self.opened > MAX_WAIT_FOR_JOINING => return Err(not_ready()),
            None => (apart(|| self.joined()).await.ok_or_else(not_ready)?, true),
        };
        let node = process.node.as_ref().ok_or_else(not_a_node)?;
        let keys = &self.settings.keys;
        let await_keys = || apart(|| keys.await_read(&self.host, &head.headers));
        if keys.are_overdue_for(&head.headers) {
            await_keys().await?;
        }
        let (checked, mut authorized) = (self.host.now(), node.authorize(head)?);
        match http
            .unless_hung_up(pin!(self.admit(node, &authorized, head, connection, is_early)))
            .await
        {
            Some(admitted) => admitted?,
            None => return Ok(None),
        }
        let mut memory = node.reserve_body(&authorized, head)?;
        let elapsed =
            authorized.changes_state().then(|| self.host.now() - connection.ready_since());
        let body = body::receive(http, &mut memory, elapsed).await?;
        // A body can take hours, in which its key may have been revoked or narrowed.
        if self.host.now() - checked > KEY_CHECK_LASTS {
            await_keys().await?;
            authorized = node.check_key(head)?;
        }
        // A client that has hung up may have moved on, and its change must not follow its next.
        if authorized.changes_state() && http.has_hung_up().await {
            return Ok(None);
        }
        let serve =
            pin!(node.serve(authorized, head, body, (connection.opened, Some(&connection.sender))));
        Ok(http.unless_hung_up(serve).await)
    }

    /// Holds a request to its key's limits. It `is_early` if it came before the node had joined.
    async fn admit(
        &self,
        node: &Node,
        authorized: &Authorized,
        head: &Head,
        connection: &Connection,
        is_early: bool,
    ) -> Result<(), Error> {
        // Nobody watches a process until it has joined, so it may have been frozen with this in hand.
        if is_early && authorized.changes_state() {
            let reason = "this node had not joined yet when the request came; send it again";
            return Err(Error::Unavailable(reason.into()));
        }
        // This comes first, since it bounds the requests that wait for their key's rate.
        let count = || node.count_connection(authorized, self.settings.max_connections);
        let tenant = authorized.tenant();
        connection
            .trust(&authorized.grant, count, &self.trusted)
            .inspect_err(|_| _ = self.over_limit.lock().insert(tenant, self.host.now()))?;
        node.changes().count_request(authorized, head).await
    }
}

/// An indexer may have taken over a node's address, so the client is to try again.
fn not_a_node() -> Reply {
    Error::Unavailable("this process is an indexer: send requests to a node".into()).into()
}

fn not_ready() -> Reply {
    Error::Unavailable("this process is not ready".into()).into()
}
