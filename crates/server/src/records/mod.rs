//! One record for each request, made by the node that the client called, when the request ends.
//!
//! It serves the metrics, the process's log, the [`usage`] totals and the [audit log](audit_log),
//! which also has the slow queries. It holds no key, and nothing from a body but names, ids and counts.

mod audit_log;
mod record;
mod settings;
mod sink;
mod slow_queries;
mod usage;

use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_cluster::{Cluster, read_roster};
use freshet_host::{Host, Instant, vital};
use freshet_model::{Error, Name};
use freshet_namespace::Payer;
use http::HeaderMap;

use self::audit_log::{AuditLog, Priority, Unsecured};
use self::record::{Occasion, Record, UNANSWERED};
pub use self::settings::{AuditDestination, AuditLevel, RecordSettings};
pub(crate) use self::slow_queries::SlowQuery;
use self::slow_queries::{DEFAULT_SLOW, SlowQueries};
use self::usage::{Account, SAVE_INTERVAL, UsageTables};
pub use self::usage::{UsageLine, UsageTotals};
use crate::audit_headers::recorded_headers;
pub(crate) use crate::audit_headers::{REQUEST_ID, given_request_id};
use crate::authorized::Authorized;
use crate::deferral::Token;
use crate::endpoint::{Endpoint, Operation};
use crate::facts::Facts;
use crate::forward::Request;
use crate::keys::Grant;
use crate::meters::{self, Meter};
use crate::reply::{Reply, Resend};

/// An outage fails thousands of requests a second. One in each such interval is logged as a warning.
const WARNING_INTERVAL_MS: u64 = 100;
/// How long a stopping node waits for its last records to be saved.
const LAST_SAVE_TIMEOUT: Duration = Duration::from_secs(3);

/// Takes one node's records.
pub(crate) struct Records {
    host: Host,
    pub(crate) queries: Meter,
    pub(crate) writes: Meter,
    pub(crate) slow_queries: SlowQueries,
    next_warning_ms: AtomicU64,
    usage: Arc<UsageTables>,
    /// Unset until the node is told where to keep them, which under simulation it never is.
    kept: OnceLock<Kept>,
}

struct Kept {
    settings: RecordSettings,
    audit_log: AuditLog,
    bucket: Bucket,
    cluster: Cluster,
}

/// A client, as its request's head and its connection show it.
#[derive(Clone, Copy)]
pub(crate) struct Caller<'a> {
    pub(crate) headers: &'a HeaderMap,
    pub(crate) address: Option<IpAddr>,
}

/// A request that is being served. If its client hangs up, it is recorded as this is dropped, since a
/// change may be applied all the same.
pub(crate) struct OpenRecord<'a> {
    records: &'a Records,
    caller: Caller<'a>,
    authorized: &'a Authorized,
    id: u64,
    received: Instant,
    is_closed: bool,
    /// Those of a query across namespaces, as soon as they are known.
    pub(crate) namespaces: Vec<Name>,
}

/// The record of how a copy in the background ends, which the reply that starts it cannot say.
pub(crate) struct LateRecord {
    records: Arc<Records>,
    headers: HeaderMap,
    address: Option<IpAddr>,
    grant: Arc<Grant>,
    endpoint: Endpoint,
    id: u64,
    received: Instant,
}

impl Records {
    pub(crate) fn new(host: Host) -> Arc<Self> {
        Arc::new(Self {
            host,
            queries: Meter::new(Operation::Query.label()),
            writes: Meter::new(Operation::Write.label()),
            slow_queries: SlowQueries::default(),
            next_warning_ms: AtomicU64::new(0),
            usage: Arc::default(),
            kept: OnceLock::new(),
        })
    }

    /// Starts the audit log, and the saving of usage.
    pub(crate) fn keep(
        self: &Arc<Self>,
        settings: RecordSettings,
        bucket: Bucket,
        cluster: Cluster,
    ) {
        let (node, destination) = (settings.node.clone(), settings.destination.clone());
        let audit_log = AuditLog::new(self.host.clone(), node, bucket.clone(), destination);
        let is_first = self.kept.set(Kept { settings, audit_log, bucket, cluster }).is_ok();
        assert!(is_first, "a node is told only once where to keep its records");
        let this = self.clone();
        self.host.detach(vital::task("records", async move {
            let kept = this.kept.get().expect("it has been set");
            let save_usage = async {
                loop {
                    let _ = this.host.timeout(SAVE_INTERVAL, this.usage.closed.notified()).await;
                    this.save_usage(kept).await;
                }
            };
            futures::join!(kept.audit_log.run(), save_usage);
        }));
    }

    /// Gives `reply` once no crash can lose its `record`, and otherwise withholds that acknowledgment.
    pub(crate) async fn secure(&self, record: Unsecured, reply: Reply) -> Reply {
        let kept = self.kept.get().expect("only the audit log makes such a record");
        if kept.audit_log.secure(record).await {
            return reply;
        }
        let reason = "the change was applied, but its audit record could not be saved yet";
        Error::Unsettled(reason.into()).into()
    }

    /// Saves what is left, before the node stops.
    pub(crate) async fn flush(&self) {
        let Some(kept) = self.kept.get() else { return };
        let both = futures::future::join(kept.audit_log.flush(), self.save_usage(kept));
        if self.host.timeout(LAST_SAVE_TIMEOUT, both).await.is_err() {
            tracing::warn!("stopping before the last records of requests are saved");
        }
    }

    async fn save_usage(&self, Kept { bucket, cluster, .. }: &Kept) {
        // A process that is no member may have reached another cluster's bucket.
        let (is_member, ours) = (cluster.view().me.is_some(), cluster.view().roster.cluster_id());
        if !is_member && !read_roster(bucket).await.is_ok_and(|(it, _)| it.cluster_id() == ours) {
            tracing::warn!(
                "the usage totals are not saved, since the bucket may not be this cluster's"
            );
        } else if let Err(error) = self.usage.save(&self.host, bucket).await {
            tracing::warn!(%error, "cannot save the usage totals");
        }
    }

    pub(crate) fn open<'a>(
        &'a self,
        caller: Caller<'a>,
        authorized: &'a Authorized,
        (id, received): (u64, Instant),
    ) -> OpenRecord<'a> {
        let namespaces = Vec::new();
        OpenRecord { records: self, caller, authorized, id, received, is_closed: false, namespaces }
    }

    /// Records a request that was turned away before it was served.
    pub(crate) fn note_refusal(
        &self,
        Caller { headers, address }: Caller<'_>,
        (grant, endpoint, token): (Option<&Grant>, Option<&Endpoint>, Option<&Token>),
        (id, status): (u64, u16),
    ) {
        let record = Record {
            headers,
            address,
            id,
            grant,
            endpoint,
            occasion: occasion(token),
            status,
            is_unsettled: false,
            took: Duration::ZERO,
            facts: Facts::default(),
        };
        self.file(record, self.host.now());
    }

    /// Adds `record` to the usage, and to the audit log if it belongs there. It is given back if it
    /// acknowledges a deletion or the like.
    fn file(&self, mut record: Record<'_>, now: Instant) -> Option<Unsecured> {
        let time = self.host.wall_time();
        if record.occasion != Occasion::EndOfCopy {
            self.usage.count(&record, time);
        }
        let Kept { settings, audit_log, .. } = self.kept.get()?;
        let is_slow = record.is_query() && settings.slow_query.is_some_and(|it| record.took >= it);
        if record.took >= settings.slow_query.unwrap_or(DEFAULT_SLOW)
            && let Some(namespace) = record.namespace().filter(|_| record.is_query()).cloned()
        {
            let Record { status, took, .. } = record;
            let stages = record.facts.search.map(|it| it.0);
            self.slow_queries.add(SlowQuery { namespace, time, status, took, stages });
        }
        let priority = match record.level() {
            level if level > settings.level && !is_slow => return None,
            _ if record.grant.is_none() || record.status == 401 => Priority::Stranger,
            _ if record.is_denial() => Priority::Denial,
            AuditLevel::Deletions => Priority::Deletion,
            _ => Priority::Usual,
        };
        let batch =
            audit_log.append(&record.take_line(&settings.node, time, is_slow), priority, now);
        (priority == Priority::Deletion && record.status == 200)
            .then(|| Unsecured { batch, line: record.take_line(&settings.node, time, is_slow) })
    }

    /// What this node charges if it commits `request`.
    pub(crate) fn payer(&self, request: &Request) -> Option<Arc<dyn Payer>> {
        Some(Arc::new(Account {
            host: self.host.clone(),
            tables: self.usage.clone(),
            grant: request.grant.clone()?,
            key: request.billed_key?,
            namespace: request.name.clone(),
        }))
    }

    /// Whether owners are to say which rows a request returned or named.
    pub(crate) fn lists_ids(&self) -> bool {
        self.kept.get().is_some_and(|kept| kept.settings.level == AuditLevel::Rows)
    }

    fn meter(&self, endpoint: &Endpoint, &Record { status, took, .. }: &Record<'_>, now: Instant) {
        match endpoint {
            Endpoint::Namespace(_, Operation::Query) => self.queries.record(status, took, now),
            Endpoint::Namespace(_, Operation::Write) => self.writes.record(status, took, now),
            _ => meters::record(endpoint.label(), status, took),
        }
    }

    fn log(&self, record: &Record<'_>, body: &[u8], now: Instant) {
        let Record { id: request, status, took, .. } = *record;
        let client_request = given_request_id(record.headers).and_then(|id| id.to_str().ok());
        let (key, operation) = (record.grant.map(|it| it.name.as_str()), record.operation());
        let namespace = record.namespace().map(|name| name.as_str());
        if status >= 500 && self.may_warn(now) {
            let error = String::from_utf8_lossy(body);
            tracing::warn!(request, client_request, key, operation, namespace, status, ?took, %error, "request failed");
        } else {
            tracing::debug!(
                request,
                client_request,
                key,
                operation,
                namespace,
                status,
                ?took,
                "request answered"
            );
        }
    }

    fn may_warn(&self, now: Instant) -> bool {
        let now_ms = (now - Instant::default()).as_millis() as u64;
        let claim = |next_ms| (now_ms >= next_ms).then_some(now_ms + WARNING_INTERVAL_MS);
        self.next_warning_ms.fetch_update(Relaxed, Relaxed, claim).is_ok()
    }
}

impl<'a> OpenRecord<'a> {
    /// Records the request. If that gives a record back, the reply must [wait](Records::secure) for it.
    pub(crate) fn close(mut self, reply: &Reply, facts: Facts) -> Option<Unsecured> {
        self.is_closed = true;
        let (records, now) = (self.records, self.records.host.now());
        let record = Record {
            status: reply.status,
            is_unsettled: is_unsettled(reply),
            ..self.unanswered(facts, now)
        };
        records.meter(&self.authorized.endpoint, &record, now);
        records.log(&record, &reply.body, now);
        records.file(record, now)
    }

    fn unanswered(&mut self, mut facts: Facts, now: Instant) -> Record<'a> {
        if !self.namespaces.is_empty() {
            facts.details().namespaces = std::mem::take(&mut self.namespaces);
        }
        Record {
            headers: self.caller.headers,
            address: self.caller.address,
            id: self.id,
            grant: Some(&self.authorized.grant),
            endpoint: Some(&self.authorized.endpoint),
            occasion: occasion(self.authorized.token.as_deref()),
            status: UNANSWERED,
            is_unsettled: true,
            took: now - self.received,
            facts,
        }
    }
}

impl Drop for OpenRecord<'_> {
    fn drop(&mut self) {
        if !self.is_closed {
            let now = self.records.host.now();
            self.records.file(self.unanswered(Facts::default(), now), now);
        }
    }
}

impl LateRecord {
    /// For the copy that the request of `start` begins.
    pub(crate) fn new(records: &Arc<Records>, start: &OpenRecord<'_>) -> Self {
        Self {
            records: records.clone(),
            headers: recorded_headers(start.caller.headers),
            address: start.caller.address,
            grant: start.authorized.grant.clone(),
            endpoint: start.authorized.endpoint.clone(),
            id: start.id,
            received: start.received,
        }
    }

    /// Records that the copy has ended with `reply`.
    pub(crate) fn close(self, reply: &Reply) {
        let now = self.records.host.now();
        let record = Record {
            headers: &self.headers,
            address: self.address,
            id: self.id,
            grant: Some(&self.grant),
            endpoint: Some(&self.endpoint),
            occasion: Occasion::EndOfCopy,
            status: reply.status,
            is_unsettled: is_unsettled(reply),
            took: now - self.received,
            facts: reply.facts.clone(),
        };
        self.records.file(record, now);
    }
}

fn occasion(token: Option<&Token>) -> Occasion {
    match token {
        Some(token) if token.is_polled() => Occasion::Poll,
        Some(_) => Occasion::Fetch,
        None => Occasion::Request,
    }
}

fn is_unsettled(reply: &Reply) -> bool {
    reply.status >= 500 && reply.resend == Resend::Unstated
}
