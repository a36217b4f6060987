//! What a node does around the routing of a change, so that its owner can tell a new call from a duplicate.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use freshet_api as api;
use freshet_model::Error;
use freshet_namespace::{MAX_PROBES, Probes};
use http::request::Parts as Head;

use crate::authorized::Authorized;
use crate::deferral::{Cause, Deferrals, MAX_CARRIED_BYTES, Token, finished};
use crate::endpoint::{Endpoint, Operation};
use crate::forward::Request;
use crate::identity;
use crate::keys::quotas::Usage;
use crate::reply::{Reply, Resend};
use crate::routing::{Arrival, Router};
use crate::sender::Sender;

/// Time for TCP to send a lost probe again several times.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a body waits for room to be held, and a token that [waits](Token::waits) for room to be applied.
const WAIT_FOR_ROOM: Duration = Duration::from_secs(10);
const LEAST_PAUSE: Duration = Duration::from_millis(250);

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
        let waits = match &authorized.token {
            Some(token) => token.waits,
            None => !can_defer && identity::is_first_without_key(&head.headers),
        };
        let is_deferred_untried = |change| match cause_to_defer_untried(change, head) {
            _ if authorized.token.is_some() => false,
            Some(Cause::MayBeDuplicate) => self.deferrals.is_allowed(&head.headers),
            cause => cause.is_some() && can_defer,
        };
        match authorized.change() {
            // The fetch is counted instead.
            Some(change) if is_deferred_untried(change) => Ok(()),
            Some(_) if waits => {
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
        body_bytes.is_some_and(|bytes| bytes <= MAX_CARRIED_BYTES as u64)
            && authorized.changes_state()
            && authorized.token.is_none()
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
        if let Some(token) = token {
            request.may_be_copied = identity::may_have_been_copied(operation, headers);
            return Box::pin(self.fetch(request, token, (arrival, sender))).await;
        }
        request.may_be_copied = identity::may_be_copied(operation, head);
        let can_defer = deferrals.is_allowed(headers);
        if can_defer && let Some(cause) = Box::pin(self.cause_to_defer(&request, head)).await {
            match self.defer_with_room(&request, head, cause, arrival).await {
                Some(accepted) => return accepted,
                // Its copy may be deferred, so this must not be applied.
                None if cause == Cause::MayBeDuplicate => return no_room_to_hold().into(),
                None => {}
            }
        }
        let known =
            Probes { can_defer, is_proxied: identity::is_proxied(head), ..Probes::default() };
        let mut reply = self.route(&mut request, known.clone(), (arrival, sender)).await;
        if can_defer && reply.resend == Resend::Overtaken {
            if let Some(accepted) =
                self.defer_with_room(&request, head, Cause::MayBeDuplicate, arrival).await
            {
                // Its fetch is counted instead. Only the room for held bodies bounds such free attempts.
                let rate = request.grant.as_ref().and_then(|it| it.quotas.max_requests_per_second);
                if let Some(rate) = rate.filter(|_| request.body.len() > MAX_CARRIED_BYTES) {
                    self.usage.uncount(request.tenant, rate);
                }
                return accepted;
            }
            // After a refusal its resend would be ambiguous, so it goes by its count.
            let known = Probes { can_defer: false, ..known };
            reply = self.route(&mut request, known, (arrival, sender)).await;
        }
        self.defer_refusal(&request, head, reply)
    }

    /// Defers a change, and waits a while if there is no room for its body.
    async fn defer_with_room(
        self,
        request: &Request,
        head: &Head,
        cause: Cause,
        arrival: Arrival,
    ) -> Option<Reply> {
        let host = &self.router.owner.host;
        loop {
            // Once this node has closed its port, only another could take a fetch.
            if self.router.is_stopping.load(Relaxed) && !self.deferrals.has_other_node() {
                return self.deferrals.defer(request, head, Cause::Refusal);
            }
            let accepted = self.deferrals.defer(request, head, cause);
            let has_time = host.now() < arrival.received + WAIT_FOR_ROOM;
            if accepted.is_some() || cause != Cause::MayBeDuplicate || !has_time {
                return accepted;
            }
            host.sleep(host.jitter(LEAST_PAUSE)).await;
        }
    }

    /// As [`cause_to_defer_untried`], with a look at the body.
    async fn cause_to_defer(self, request: &Request, head: &Head) -> Option<Cause> {
        const SUFFIX: &[u8] = b"_from_namespace";
        let may_be_copy = request.operation == Operation::Write
            && request.body.len() <= MAX_CARRIED_BYTES
            && (request.gzipped || request.body.windows(SUFFIX.len()).any(|it| it == SUFFIX));
        if may_be_copy
            && let Ok((api::Write::Copy(_), _)) =
                self.router.owner.parse(request, api::parse_write).await
        {
            return Some(Cause::Operation);
        }
        cause_to_defer_untried(request.operation, head)
    }

    /// Makes the change that `token` stands for.
    async fn fetch(
        self,
        mut request: Request,
        token: &Token,
        (arrival, sender): (Arrival, Option<&Sender>),
    ) -> Reply {
        let known = match self.deferrals.take_up(&mut request, token).await {
            Ok(age) => Probes { token_age: Some(age), ..Probes::default() },
            Err(refusal) => return refusal,
        };
        let host = &self.router.owner.host;
        let reply = loop {
            let reply = self.route(&mut request, known.clone(), (arrival, sender)).await;
            let pause = reply.retry_after.unwrap_or_default().max(LEAST_PAUSE);
            let has_time = host.now() + pause < arrival.received + WAIT_FOR_ROOM;
            if reply.status != 429 || !token.waits || !has_time {
                break reply;
            }
            host.sleep(host.jitter(pause)).await;
        };
        if reply.is_final || !matches!(reply.status, 429 | 500..) {
            self.deferrals.note_answered(request.tenant, token);
        }
        finished(reply)
    }

    /// Routes a change, and probes its connection whenever the owner asks for that.
    async fn route(
        self,
        request: &mut Request,
        known: Probes,
        (arrival, sender): (Arrival, Option<&Sender>),
    ) -> Reply {
        for passed in 0..=MAX_PROBES {
            request.probes = match sender {
                Some(sender) => Some(Probes { readings: sender.readings(), passed, ..known }),
                // There is no connection to probe.
                None => (known != Probes::default())
                    .then(|| Probes { passed: MAX_PROBES, ..known.clone() }),
            };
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
        let invites_resend =
            matches!(reply.resend, Resend::Safe | Resend::Overtaken) && !reply.is_final;
        if !invites_resend || !self.deferrals.is_allowed(&head.headers) {
            return reply;
        }
        self.deferrals.defer(request, head, Cause::Refusal).unwrap_or(reply)
    }
}

/// Why a first attempt that may be deferred is so without being tried, if it is.
fn cause_to_defer_untried(operation: Operation, head: &Head) -> Option<Cause> {
    match operation {
        Operation::Delete | Operation::StartCopy => Some(Cause::Operation),
        _ if identity::runtime_copies(&head.headers) => Some(Cause::MayBeDuplicate),
        _ => identity::is_proxied(head).then_some(Cause::Operation),
    }
}

fn no_room_to_hold() -> Error {
    let reason = "this node cannot hold the change's body just now".into();
    Error::Overloaded { reason, retry_after: Duration::from_secs(1) }
}
