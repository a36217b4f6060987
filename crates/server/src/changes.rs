//! What a node does around the routing of a change, so that its owner can tell a new call from a duplicate.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use freshet_model::Error;
use freshet_namespace::{LATE_AFTER, MAX_PROBES, Probes};
use freshet_storage::errors::unavailable;
use http::header::CACHE_CONTROL;
use http::request::Parts as Head;
use http::{HeaderValue, Response};

use crate::authorized::Authorized;
use crate::deferral::{Deferrals, Token, TokenAge, fail_as_operation, finished};
use crate::endpoint::Operation;
use crate::forward::Request;
use crate::holders::MAX_CARRIED_BYTES;
use crate::keys::Grant;
use crate::keys::quotas::Usage;
use crate::reply::{Reply, Resend};
use crate::routing::{Arrival, Router, in_doubt};
use crate::sender::Sender;
use crate::{identity, origin};

/// Time for TCP to send a lost probe again several times.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a fetch waits for room to be applied. Some SDKs retry a fetch less often than they would the change.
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
    pub(crate) async fn count_request(
        self,
        authorized: &Authorized,
        head: &Head,
    ) -> Result<(), Error> {
        let (grant, host) = (&authorized.grant, &self.router.owner.host);
        let Some(rate) = grant.quotas.max_requests_per_second else { return Ok(()) };
        let usage = match &authorized.token {
            // A 429 would leave its body in memory for longer.
            Some(token) if token.has_held_body() => &self.deferrals.fetches,
            Some(token) if !token.is_polled() => {
                return self.deferrals.fetches.count_request(grant.tenant, rate, host.now());
            }
            // After a 429, an older SDK's resend could pass for a duplicate of an earlier call.
            None if authorized.changes_state() && identity::is_first_by_count(&head.headers) => {
                self.usage
            }
            _ => return self.usage.count_request(grant.tenant, rate, host.now()),
        };
        Box::pin(usage.wait_to_count_request(host, grant.tenant, rate)).await
    }

    /// Answers a change, or the fetch of a deferred one.
    pub(crate) async fn make(
        self,
        mut request: Request,
        (authorized, head): (&Authorized, &Head),
        (arrival, sender): (Arrival, Option<&Sender>),
    ) -> Reply {
        if let Some(token) = &authorized.token {
            return Box::pin(self.fetch(request, (token, head), (arrival, sender))).await;
        }
        if self.deferrals.applies_to(&request, &head.headers) {
            let deferred = Box::pin(self.defer(&request, head, &authorized.grant));
            return deferred.await.unwrap_or_else(|refusal| refusal);
        }
        let mut known = Probes::default();
        if request.idempotency_key.is_none() && self.deferrals.do_all_seal_calls() {
            let is_deletion = request.operation == Operation::Delete;
            match request.retry_count {
                Some(_) => known.mark = origin::mark(&head.headers, is_deletion),
                None => known.redirects = origin::redirects(head).map(Box::new),
            }
        }
        self.route(&mut request, &known, (arrival, sender)).await
    }

    /// The response to a change that has got this `reply`, in the form that its client needs. `id` is random.
    pub(crate) fn respond(
        self,
        reply: Reply,
        (authorized, head): (&Authorized, &Head),
        id: u64,
    ) -> Response<Bytes> {
        let (status, is_final) = (reply.status, reply.is_final);
        let mut response = reply.into_response();
        match &authorized.token {
            Some(token) => {
                response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
                if status >= 400
                    && !token.is_polled()
                    && identity::reads_only_operations(&head.headers)
                {
                    fail_as_operation(&mut response, is_final);
                }
            }
            // A change with a cookie must have left its mark, which an earlier build would not see to.
            None if identity::goes_by_count(&head.headers)
                && self.deferrals.do_all_seal_calls() =>
            {
                origin::renew_cookie(&mut response, id)
            }
            None => {}
        }
        response
    }

    async fn defer(self, request: &Request, head: &Head, grant: &Grant) -> Result<Reply, Reply> {
        // Once this node has closed its port, only another could take the fetch.
        if request.body.len() > MAX_CARRIED_BYTES
            && self.router.is_stopping.load(Relaxed)
            && !self.deferrals.has_other_node()
        {
            return Err(unavailable("the only node is stopping").into());
        }
        // An SDK retries a refusal as often as its call allows, which may be more often than a fetch.
        self.router.owner.cluster.check_no_outage()?;
        let mut held = None;
        if self.deferrals.are_all_upgraded() {
            let owner = self.router.likely_owner(&request.name);
            held = self.router.owner.bodies.prepare_to_defer(request, owner).await?;
        }
        Ok(self.deferrals.accept((request, head, grant), held))
    }

    /// Makes the change that `token` stands for.
    async fn fetch(
        self,
        mut request: Request,
        (token, head): (&Token, &Head),
        (arrival, sender): (Arrival, Option<&Sender>),
    ) -> Reply {
        let (owner, host) = (&self.router.owner, &self.router.owner.host);
        let age = self.deferrals.take_up(&mut request, token).await;
        let known = describe_fetch(age, host.now() - arrival.received, head);
        if let Some((id, key)) = token.spooled_body()
            && let Err(error) = owner.bodies.held.recover((request.tenant, id), key).await
        {
            return error.into();
        }
        // An owner without `format-8` must be sent the body.
        if let Some(holders) = request.held.take_if(|_| !self.deferrals.are_all_upgraded()) {
            let deadline = arrival.received + WAIT_FOR_ROOM;
            match owner.bodies.collect_body(request.tenant, *holders, deadline).await {
                Ok(Some(body)) => request.body = body,
                missing => return missing.err().unwrap_or(Error::BodyLost).into(),
            }
        }
        loop {
            let reply = self.route(&mut request, &known, (arrival, sender)).await;
            let pause = reply.retry_after.unwrap_or_default().max(LEAST_PAUSE);
            let has_time = host.now() + pause < arrival.received + WAIT_FOR_ROOM;
            if reply.status != 429 || reply.is_lasting || !has_time {
                return finished(reply);
            }
            host.sleep(host.jitter(pause)).await;
        }
    }

    /// Routes a change, and probes its connection whenever the owner asks for that.
    async fn route(
        self,
        request: &mut Request,
        known: &Probes,
        (arrival, sender): (Arrival, Option<&Sender>),
    ) -> Reply {
        let mut is_in_doubt = false;
        for passed in 0..=MAX_PROBES {
            request.probes = match sender {
                Some(it) => Some(Probes { readings: it.readings(), passed, ..known.clone() }),
                // There is no connection to probe.
                None => (*known != Probes::default())
                    .then(|| Probes { passed: MAX_PROBES, ..known.clone() }),
            };
            let reply = self.router.route(request, arrival).await;
            let Resend::AfterProbe(reading) = reply.resend else {
                // A refusal promises that nothing was applied.
                let is_settled = !is_in_doubt || reply.status == 200 || reply.is_final;
                return if is_settled { reply } else { in_doubt() };
            };
            is_in_doubt |= reply.follows_doubt;
            let sender = match (sender, known.redirects.as_deref()) {
                (Some(sender), None) => sender,
                // The proxy's own connection may be all that the owner doubts.
                (Some(sender), Some(_)) if passed == 0 => sender,
                (_, Some(redirects)) => return origin::redirect(*redirects, reading),
                (None, None) => break,
            };
            metrics::counter!("freshet_connection_probes_total").increment(1);
            let probe =
                self.router.owner.host.timeout(PROBE_TIMEOUT, sender.is_there_after(reading));
            if !probe.await.unwrap_or(false) {
                break;
            }
        }
        if is_in_doubt { in_doubt() } else { Error::MayBeAbandoned.into() }
    }
}

/// What an owner is to know of a `fetch` that arrived `elapsed` ago, and whose token has this `age` by now.
fn describe_fetch(age: TokenAge, elapsed: Duration, fetch: &Head) -> Probes {
    let known = Probes { token_age: Some(age.about), ..Probes::default() };
    let at_arrival = age.about.saturating_sub(age.error + elapsed);
    // TypeScript's SDK rounds its timeout down to whole seconds.
    let patience = identity::timeout(&fetch.headers).unwrap_or(LATE_AFTER).max(LEAST_PAUSE);
    if at_arrival <= patience.min(LATE_AFTER) {
        return known;
    }
    Probes {
        late_by: Some(at_arrival),
        patience_ms: Some(patience.as_millis().try_into().unwrap_or(u16::MAX)),
        ..known
    }
}
