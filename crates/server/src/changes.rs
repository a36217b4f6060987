//! What a node does around the routing of a change, so that its owner can tell a new call from a duplicate.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use freshet_model::Error;
use freshet_namespace::{MAX_PROBES, Probes};
use http::request::Parts as Head;

use crate::authorized::Authorized;
use crate::deferral::{Deferrals, MAX_CARRIED_BYTES, Token, finished, is_always_deferred};
use crate::endpoint::Endpoint;
use crate::forward::Request;
use crate::identity;
use crate::keys::quotas::Usage;
use crate::reply::{Reply, Resend};
use crate::routing::{Arrival, Router};
use crate::sender::Sender;

/// Time for TCP to send a lost probe again several times.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(crate) struct Changes<'a> {
    pub(crate) router: &'a Router,
    pub(crate) deferrals: &'a Deferrals,
    pub(crate) usage: &'a Usage,
}

impl Changes<'_> {
    /// Counts a request against its key's rate.
    ///
    /// After a 429, an SDK's resend of a change could pass for a duplicate of an earlier call. So its
    /// first attempt waits for its turn, unless its refusal can be deferred.
    pub(crate) async fn count_request(
        self,
        authorized: &Authorized,
        head: &Head,
        body_bytes: Option<u64>,
    ) -> Result<(), Error> {
        let (grant, usage, host) = (&authorized.grant, self.usage, &self.router.owner.host);
        let Some(rate) = grant.quotas.max_requests_per_second else { return Ok(()) };
        let can_defer = self.can_defer_refusal(authorized, head, body_bytes);
        match authorized.change() {
            // The fetch is counted instead.
            Some(change) if can_defer && is_always_deferred(change) => Ok(()),
            Some(_)
                if !can_defer
                    && identity::is_first_without_key(&head.headers)
                    && authorized.token.is_none() =>
            {
                Box::pin(usage.wait_to_count_request(host, grant.tenant, rate)).await
            }
            _ => usage.count_request(grant.tenant, rate, host.now()),
        }
    }

    /// Whether the body of a request that is turned away is worth reading, for [`Self::turn_away`].
    pub(crate) fn can_defer_refusal(
        self,
        authorized: &Authorized,
        head: &Head,
        body_bytes: Option<u64>,
    ) -> bool {
        authorized.changes_state()
            && body_bytes.is_some_and(|bytes| bytes <= MAX_CARRIED_BYTES as u64)
            && self.deferrals.is_allowed(&head.headers)
    }

    /// What to tell a request that was turned away before it was served.
    pub(crate) fn turn_away(
        self,
        authorized: &Authorized,
        head: &Head,
        body: Bytes,
        refusal: Reply,
    ) -> Reply {
        let Endpoint::Namespace(name, operation) = &authorized.endpoint else { return refusal };
        match authorized.describe(self.router.owner.host.random(), (name, *operation), head, body) {
            Ok(request) if operation.changes_state() => self.defer_refusal(&request, head, refusal),
            _ => refusal,
        }
    }

    /// Answers a change, or the fetch of the deferred one that has this `token`.
    pub(crate) async fn make(
        self,
        mut request: Request,
        head: &Head,
        token: Option<&Token>,
        (arrival, sender): (Arrival, Option<&Sender>),
    ) -> Reply {
        let (deferrals, operation, headers) = (self.deferrals, request.operation, &head.headers);
        let is_rare = token.is_none() && identity::fetches_answers(headers) && deferrals.is_on();
        request.may_be_copied = identity::may_be_copied(operation, headers, is_rare);
        if let Some(token) = token {
            if let Err(refusal) = Box::pin(deferrals.take_up(&mut request, token)).await {
                return refusal;
            }
        } else if is_always_deferred(operation)
            && deferrals.is_allowed(headers)
            && let Some(accepted) = deferrals.defer(&request, head, Resend::Safe)
        {
            return accepted;
        }
        let reply = self.route(&mut request, arrival, sender).await;
        if let Some(token) = token.filter(|_| matches!(reply.status, 429 | 500..)) {
            deferrals.keep_body(request.tenant, token);
        }
        if token.is_some() { finished(reply) } else { self.defer_refusal(&request, head, reply) }
    }

    /// Routes a change, and probes its connection whenever the owner asks for that.
    async fn route(
        self,
        request: &mut Request,
        arrival: Arrival,
        sender: Option<&Sender>,
    ) -> Reply {
        for passed in 0..=MAX_PROBES {
            request.probes = sender.map(|it| Probes { readings: it.readings(), passed });
            let reply = self.router.route(request, arrival).await;
            let (Resend::AfterProbe(reading), Some(sender)) = (reply.resend, sender) else {
                return reply;
            };
            metrics::counter!("freshet_connection_probes_total").increment(1);
            let probe =
                self.router.owner.host.timeout(PROBE_TIMEOUT, sender.is_there_after(reading));
            if !probe.await.unwrap_or(false) {
                break;
            }
        }
        Error::MayBeAbandoned.into()
    }

    /// Defers the change instead, if `reply` invites a resend and the client allows that.
    fn defer_refusal(self, request: &Request, head: &Head, reply: Reply) -> Reply {
        let resend = match reply.resend {
            Resend::Unstated => return reply,
            _ if reply.is_final || !self.deferrals.is_allowed(&head.headers) => return reply,
            // A node that is about to stop must hold no body.
            _ if self.router.is_stopping.load(Relaxed) => Resend::Safe,
            resend => resend,
        };
        self.deferrals.defer(request, head, resend).unwrap_or(reply)
    }
}
