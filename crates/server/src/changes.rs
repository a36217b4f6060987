//! What a node does around the routing of a change, so that its owner can tell a new call from a duplicate.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_model::Error;
use freshet_namespace::{MAX_PROBES, Probes};
use freshet_storage::errors::unavailable;
use http::request::Parts as Head;

use crate::authorized::Authorized;
use crate::deferral::{Deferrals, Token, finished};
use crate::forward::Request;
use crate::holders::MAX_CARRIED_BYTES;
use crate::identity;
use crate::keys::quotas::Usage;
use crate::reply::{Reply, Resend};
use crate::routing::{Arrival, Router};
use crate::sender::Sender;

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

    /// Answers a change, or the fetch of the deferred one that has this `token`.
    pub(crate) async fn make(
        self,
        mut request: Request,
        head: &Head,
        token: Option<&Token>,
        (arrival, sender): (Arrival, Option<&Sender>),
    ) -> Reply {
        if let Some(token) = token {
            return Box::pin(self.fetch(request, token, (arrival, sender))).await;
        }
        if self.deferrals.applies_to(&request, &head.headers) {
            return Box::pin(self.defer(&request, head)).await.unwrap_or_else(|refusal| refusal);
        }
        self.route(&mut request, Probes::default(), (arrival, sender)).await
    }

    async fn defer(self, request: &Request, head: &Head) -> Result<Reply, Reply> {
        // Once this node has closed its port, only another could take the fetch.
        if request.body.len() > MAX_CARRIED_BYTES
            && self.router.is_stopping.load(Relaxed)
            && !self.deferrals.has_other_node()
        {
            return Err(unavailable("the only node is stopping").into());
        }
        // An SDK retries a refusal as often as its call allows, which may be more often than a fetch.
        self.router.owner.cluster.check_no_outage()?;
        let mut holders = None;
        if self.deferrals.are_all_upgraded() {
            let owner = self.router.likely_owner(&request.name);
            holders = self.router.owner.bodies.prepare_to_defer(request, owner).await?;
        }
        Ok(self.deferrals.accept(request, head, holders))
    }

    /// Makes the change that `token` stands for.
    async fn fetch(
        self,
        mut request: Request,
        token: &Token,
        (arrival, sender): (Arrival, Option<&Sender>),
    ) -> Reply {
        let owner = &self.router.owner;
        let token_age = Some(self.deferrals.take_up(&mut request, token).await);
        // An owner without `format-8` must be sent the body.
        if let Some(holders) = request.held.take_if(|_| !self.deferrals.are_all_upgraded()) {
            let deadline = arrival.received + WAIT_FOR_ROOM;
            match owner.bodies.collect_body(request.tenant, *holders, deadline).await {
                Ok(Some(body)) => request.body = body,
                missing => return missing.err().unwrap_or(Error::BodyLost).into(),
            }
        }
        let (host, known) = (&owner.host, Probes { token_age, ..Probes::default() });
        loop {
            let reply = self.route(&mut request, known.clone(), (arrival, sender)).await;
            let pause = reply.retry_after.unwrap_or_default().max(LEAST_PAUSE);
            if reply.status != 429 || host.now() + pause >= arrival.received + WAIT_FOR_ROOM {
                return finished(reply);
            }
            host.sleep(host.jitter(pause)).await;
        }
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
}
