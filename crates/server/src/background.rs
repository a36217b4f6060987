//! Copies that go on with no client waiting, as turbopuffer's `start_copy_from` begins them.
//!
//! Such a copy is a [deferred](crate::deferral) change that a node fetches for its client, again and again until it
//! has an answer. The owner first judges the start, and takes the snapshot. The node that issues the token then begins,
//! and so does any other that is polled. All their attempts have one key, so the copy is made once, it outlives any of
//! those nodes, and they all learn the one ending that the owner has recorded. The token also has the starter's rights
//! and the snapshot, so the copy is the same whoever polls it, and whatever was lost meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_api as api;
use freshet_governor::Tenant;
use freshet_model::{CopyRequest, Error};
use freshet_storage::receipts::RequestHash;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::deferral::{Deferrals, Token, finished};
use crate::forward::Request;
use crate::holders::MAX_CARRIED_BYTES;
use crate::operations::Operations;
use crate::records::LateRecord;
use crate::reply::Reply;
use crate::routing::{Arrival, Router};
use crate::{copy_start, gzip};

/// For each tenant, on each node.
const MAX_COPIES: usize = 1024;
/// A poll waits this long for the end, so that a small copy needs only one.
const POLL_WAIT: Duration = Duration::from_secs(2);
/// An ending is kept this long for the next poll. A later one asks the owner again.
const ENDING_TIME: Duration = Duration::from_secs(60);
const RESEND_PAUSE: Duration = Duration::from_secs(1);
/// An attempt at a copy that is running lasts 45 s, so these last for a day.
const MAX_ATTEMPTS: usize = 2000;

/// `None` while the copy is running. An error is a failure to find out, which says nothing of the copy.
type Ending = watch::Receiver<Option<Result<Bytes, Reply>>>;

/// The copies that one node is seeing through.
pub(crate) struct BackgroundCopies {
    router: Arc<Router>,
    deferrals: Arc<Deferrals>,
    copies: Mutex<BTreeMap<(Tenant, u128), Ending>>,
    pub(crate) operations: Operations,
}

impl BackgroundCopies {
    pub(crate) fn new(router: Arc<Router>, deferrals: Arc<Deferrals>) -> Arc<Self> {
        Arc::new(Self {
            router,
            deferrals,
            copies: Mutex::default(),
            operations: Operations::default(),
        })
    }

    /// Answers a request to start a copy, or the fetch of one that was `deferred`. `make` takes it to the owner
    /// as it would any change. If the copy starts, `record` gets the reply with which it ends.
    pub(crate) async fn start<F: Future<Output = Reply>>(
        self: &Arc<Self>,
        mut request: Request,
        deferred: Option<&Token>,
        make: impl FnOnce(Request) -> F,
        record: LateRecord,
    ) -> Result<Reply, Reply> {
        if let Some(deferred) = deferred {
            self.deferrals.take_up(&mut request, deferred).await;
        }
        let mut copy = self.parse(&request)?;
        request.resolve_source(&mut copy);
        let mut reply = Reply::forbidden();
        if let Some(grant) = request.grant.clone().filter(|grant| grant.covers(&copy.source)) {
            let mut token = self.deferrals.issue_carrying(&request);
            self.make_room(request.tenant, &token)?;
            let starts = Some(Box::new(token.key));
            reply = make(Request { starts, accepts_gzip: false, ..request.clone() }).await;
            if reply.status == 200 {
                let start = copy_start::parse(&reply.body, deferred.is_some()).unwrap_or_default();
                token.note_start(&grant, &copy.source, start);
                let text = self.deferrals.seal(&request, &token);
                self.see_through(request, (token, &text), Some(record));
                let started = Reply::ok(api::render_started(&text));
                reply = if deferred.is_some() { finished(started) } else { started };
            }
        }
        reply.facts.details().note_copy(&copy);
        Ok(reply)
    }

    /// Says how the copy that has this `token` stands. It was polled at `path`.
    pub(crate) async fn poll(
        self: &Arc<Self>,
        request: Request,
        token: &Token,
        path: &str,
    ) -> Result<Reply, Reply> {
        self.make_room(request.tenant, token)?;
        let text = path.rsplit('/').next().unwrap_or_default();
        let mut ending = self.see_through(request, (token.clone(), text), None);
        let ended = async { ending.wait_for(Option::is_some).await.ok()?.clone() };
        let ending = self.router.owner.host.timeout(POLL_WAIT, ended).await.ok().flatten();
        Ok(Reply::ok(api::render_poll(text, token.issued_ms, ending.transpose()?.as_deref())))
    }

    /// Refuses at once what no owner would accept.
    fn parse(&self, request: &Request) -> Result<CopyRequest, Reply> {
        let owner = &self.router.owner;
        if request.body.len() > MAX_CARRIED_BYTES {
            let reason = format!("a request to start a copy may have {MAX_CARRIED_BYTES} bytes");
            return Err(Error::TooLarge(reason).into());
        }
        let body = match request.gzipped {
            true => gzip::inflate(&request.body, &mut owner.body_memory(request.tenant))?.into(),
            false => request.body.clone(),
        };
        Ok(api::parse_background_copy(&body)?)
    }

    /// Refuses a further copy if the tenant has its share. Starts that are under way are bounded as requests are.
    fn make_room(&self, tenant: Tenant, token: &Token) -> Result<(), Error> {
        let (mut copies, own) = (self.copies.lock(), (tenant, 0)..=(tenant, u128::MAX));
        if !copies.contains_key(&(tenant, token.key.0))
            && copies.range(own.clone()).count() >= MAX_COPIES
            && copies.extract_if(own, |_, ending| ending.borrow().is_some()).next().is_none()
        {
            let reason = "this key has too many copies running".into();
            return Err(Error::Overloaded { reason, retry_after: RESEND_PAUSE });
        }
        Ok(())
    }

    /// Starts resending the copy, unless this node is doing so already.
    fn see_through(
        self: &Arc<Self>,
        request: Request,
        (token, text): (Token, &str),
        record: Option<LateRecord>,
    ) -> Ending {
        let (tenant, RequestHash(key)) = (request.tenant, token.key);
        let mut copies = self.copies.lock();
        if let Some(ending) = copies.get(&(tenant, key)) {
            return ending.clone();
        }
        let (this, (end, ending)) = (self.clone(), watch::channel(None));
        copies.insert((tenant, key), ending.clone());
        drop(copies);
        let id = (tenant, api::OperationCursor::new(token.issued_ms, key));
        self.operations.begin(id, request.name.clone(), text);
        self.router.owner.host.detach(async move {
            let reply = this.resend_until_answered(request, &token).await;
            if let Some(record) = record {
                record.close(&reply);
            }
            let body = match reply.status {
                // Only the owner knows when it ended.
                200 => reply.body,
                status if is_ending(&reply) => {
                    api::render_ending(status, &reply.body, this.router.owner.host.wall_time())
                        .into()
                }
                _ => {
                    this.copies.lock().remove(&(tenant, key));
                    this.operations.end(id, None, this.router.owner.host.now());
                    end.send_replace(Some(Err(reply)));
                    return;
                }
            };
            this.operations.end(id, Some(body.clone()), this.router.owner.host.now());
            end.send_replace(Some(Ok(body)));
            // If it has been pushed out meanwhile, its place may be another's.
            if this.router.owner.host.timeout(ENDING_TIME, end.closed()).await.is_err() {
                this.copies.lock().remove(&(tenant, key));
            }
        });
        ending
    }

    async fn resend_until_answered(&self, mut request: Request, token: &Token) -> Reply {
        let host = &self.router.owner.host;
        let mut reply = self.attempt(&mut request, token).await;
        for _ in 1..MAX_ATTEMPTS {
            if reply.is_final || !matches!(reply.status, 429 | 503) {
                break;
            }
            host.sleep(host.jitter(RESEND_PAUSE)).await;
            reply = self.attempt(&mut request, token).await;
        }
        reply
    }

    async fn attempt(&self, request: &mut Request, token: &Token) -> Reply {
        let host = &self.router.owner.host;
        let arrival = Arrival { connected: host.now(), received: host.now() };
        Box::pin(self.deferrals.take_up(request, token)).await;
        request.id = host.random();
        Box::pin(self.router.route(&request.of_copy(token.key), arrival)).await
    }
}

/// Whether the copy's own failure is what `refusal` tells, and not that of an attempt to find out.
fn is_ending(refusal: &Reply) -> bool {
    match refusal.status {
        424 | 500 => refusal.is_final,
        status => status < 500 && status != 429,
    }
}
