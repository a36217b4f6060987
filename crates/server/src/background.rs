//! Copies that go on with no client waiting, as turbopuffer's `start_copy_from` begins them.
//!
//! Such a copy is a [deferred](crate::deferral) change that a node fetches for its client, again and again until it
//! has an answer. The node that issues the token begins at once, and so does any other that is polled. All their
//! attempts have one key, so the copy is made once, and it outlives any of those nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_api as api;
use freshet_cluster::FORMAT_6;
use freshet_governor::Tenant;
use freshet_model::{CopyRequest, Error};
use freshet_storage::errors::unavailable;
use freshet_storage::receipts::RequestHash;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::deferral::{Deferrals, MAX_CARRIED_BYTES, Token};
use crate::forward::Request;
use crate::gzip;
use crate::records::LateRecord;
use crate::reply::Reply;
use crate::routing::{Arrival, Router};

/// For each tenant, on each node.
const MAX_COPIES: usize = 1024;
/// A poll waits this long for the end, so that a small copy needs only one.
const POLL_WAIT: Duration = Duration::from_secs(2);
/// An ending is kept this long for the next poll. A later one asks the owner again.
const ENDING_TIME: Duration = Duration::from_secs(60);
const RESEND_PAUSE: Duration = Duration::from_secs(1);
/// An attempt at a copy that is running lasts 45 s, so these last for a day.
const MAX_ATTEMPTS: usize = 2000;

/// `None` while the copy is running.
type Ending = watch::Receiver<Option<Bytes>>;

/// The copies that one node is seeing through.
pub(crate) struct BackgroundCopies {
    router: Arc<Router>,
    deferrals: Arc<Deferrals>,
    copies: Mutex<BTreeMap<(Tenant, u128), Ending>>,
}

impl BackgroundCopies {
    pub(crate) fn new(router: Arc<Router>, deferrals: Arc<Deferrals>) -> Arc<Self> {
        Arc::new(Self { router, deferrals, copies: Mutex::default() })
    }

    /// Answers a request to start a copy, or with its `token` a poll of it. If it starts one, `record` gets
    /// the reply with which that ends.
    pub(crate) async fn answer(
        self: &Arc<Self>,
        request: Request,
        token: Option<&Token>,
        record: LateRecord,
    ) -> Result<Reply, Reply> {
        let Some(token) = token else {
            let copy = self.parse(&request)?;
            let mut reply = Reply::forbidden();
            if request.grant.as_ref().is_some_and(|grant| grant.covers(&copy.source)) {
                let (token, text) = self.deferrals.issue_carrying(&request);
                self.see_through(request, token, Some(record))?;
                reply = Reply::ok(api::render_started(&text));
            }
            reply.facts.details().note_copy(&copy);
            return Ok(reply);
        };
        let mut ending = self.see_through(request, token.clone(), None)?;
        let ended = async { ending.wait_for(Option::is_some).await.ok()?.clone() };
        let ending = self.router.owner.host.timeout(POLL_WAIT, ended).await.ok().flatten();
        Ok(Reply::ok(api::render_poll(token.issued_ms, ending.as_deref())))
    }

    /// Refuses at once what no owner would accept.
    fn parse(&self, request: &Request) -> Result<CopyRequest, Reply> {
        let owner = &self.router.owner;
        if !owner.cluster.view().roster.all_have(FORMAT_6) {
            return Err(
                unavailable("no copy runs in the background until every node is upgraded").into()
            );
        }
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

    /// Starts resending the copy, unless this node is doing so already.
    fn see_through(
        self: &Arc<Self>,
        request: Request,
        token: Token,
        record: Option<LateRecord>,
    ) -> Result<Ending, Error> {
        let (tenant, RequestHash(key)) = (request.tenant, token.key);
        let mut copies = self.copies.lock();
        if let Some(ending) = copies.get(&(tenant, key)) {
            return Ok(ending.clone());
        }
        let own = (tenant, 0)..=(tenant, u128::MAX);
        if copies.range(own.clone()).count() >= MAX_COPIES
            && copies.extract_if(own, |_, ending| ending.borrow().is_some()).next().is_none()
        {
            let reason = "this key has too many copies running".into();
            return Err(Error::Overloaded { reason, retry_after: RESEND_PAUSE });
        }
        let (this, (end, ending)) = (self.clone(), watch::channel(None));
        copies.insert((tenant, key), ending.clone());
        drop(copies);
        self.router.owner.host.detach(async move {
            let reply = this.resend_until_answered(request, &token).await;
            if let Some(record) = record {
                record.close(&reply);
            }
            let now = this.router.owner.host.wall_time();
            end.send_replace(Some(match reply.status {
                // Only the owner knows when it ended.
                200 => reply.body,
                status => api::render_ending(status, &reply.body, now).into(),
            }));
            // If it has been pushed out meanwhile, its place may be another's.
            if this.router.owner.host.timeout(ENDING_TIME, end.closed()).await.is_err() {
                this.copies.lock().remove(&(tenant, key));
            }
        });
        Ok(ending)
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
        if let Err(refusal) = Box::pin(self.deferrals.take_up(request, token)).await {
            return refusal;
        }
        // Unlike the key of an SDK's deferred attempt, this one is that of the whole call.
        (request.id, request.was_deferred, request.retry_count) = (host.random(), false, None);
        Box::pin(self.router.route(request, arrival)).await
    }
}
