//! What a node does around the routing of a change, so that its owner can tell a new call from a duplicate.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_model::Error;
use freshet_namespace::{MAX_PROBES, Probes};
use http::request::Parts as Head;

use crate::deferral::{Deferrals, Token, finished, is_always_deferred};
use crate::forward::Request;
use crate::identity;
use crate::reply::{Reply, Resend};
use crate::routing::{Arrival, Router};
use crate::sender::Sender;

/// Time for TCP to send a lost probe again several times.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(crate) struct Changes<'a> {
    pub(crate) router: &'a Router,
    pub(crate) deferrals: &'a Deferrals,
}

impl Changes<'_> {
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
    pub(crate) fn defer_refusal(self, request: &Request, head: &Head, reply: Reply) -> Reply {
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
