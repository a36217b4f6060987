//! Sending on a query that the node which has its client has put in an envelope, or made for it.

use freshet_api::EnvelopeText;
use freshet_model::{Error, Name};
use freshet_storage::features::FORMAT_9;

use crate::endpoint::Operation;
use crate::fanout;
use crate::forward::Request;
use crate::keys::Grant;
use crate::keys::quotas::Usage;
use crate::reply::Reply;
use crate::routing::{Arrival, Router};

/// Where the ordinary query goes.
pub(crate) enum Scope<'a> {
    One,
    /// The arguments of [`fanout::query`].
    Across((&'a Grant, &'a Usage), &'a mut Vec<Name>),
}

impl Scope<'_> {
    /// Sends `request` in its `envelope`, unless that is empty.
    pub(crate) async fn ask(
        &mut self,
        router: &Router,
        (request, envelope): (Request, &EnvelopeText),
        arrival: Arrival,
    ) -> Reply {
        if envelope.is_empty() {
            return self.send(router, request, arrival).await;
        }
        let is_in_upgrade = || !router.owner.cluster.view().roster.all_have(FORMAT_9);
        let (envelope, was_in_upgrade) = (envelope.clone(), is_in_upgrade());
        let is_across = matches!(self, Self::Across(..));
        let enclose = move |body: &[u8]| match was_in_upgrade {
            true => envelope.around_in_upgrade(body, is_across),
            false => Ok(envelope.around(body)),
        };
        let (body, memory) = match router.owner.parse(&request, enclose).await {
            Ok(enclosed) => enclosed,
            Err(error) => return error.into(),
        };
        // Only the text is kept. Whoever parses it is charged for that, and may be this node.
        memory.shrink(memory.bytes().saturating_sub(body.len() as u64));
        let request = Request { body: body.into(), gzipped: false, ..request };
        let reply = self.send(router, request, arrival).await;
        if reply.status == 422
            && (was_in_upgrade || is_in_upgrade())
            && EnvelopeText::is_unknown_to_sender_of(&reply.body)
        {
            let reason = "with a token, this query needs a node that has yet to be upgraded";
            return Error::Unavailable(reason.into()).into();
        }
        reply
    }

    async fn send(&mut self, router: &Router, request: Request, arrival: Arrival) -> Reply {
        match self {
            Self::One => router.route(&request, arrival).await,
            Self::Across(rights, named) => {
                Box::pin(fanout::query(router, *rights, request, arrival, named)).await
            }
        }
    }
}

/// Sends the ordinary queries that one request leads to.
#[derive(Clone, Copy)]
pub(crate) struct Asker<'a> {
    pub(crate) router: &'a Router,
    pub(crate) request: &'a Request,
    pub(crate) envelope: &'a EnvelopeText,
}

impl Asker<'_> {
    pub(crate) async fn ask(
        self,
        scope: &mut Scope<'_>,
        operation: Operation,
        body: Vec<u8>,
    ) -> Reply {
        let request = Request {
            operation,
            body: body.into(),
            gzipped: false,
            accepts_gzip: false,
            ..self.request.clone()
        };
        // The model's time is not taken from the search's.
        let now = self.router.owner.host.now();
        let arrival = Arrival { connected: now, received: now };
        scope.ask(self.router, (request, self.envelope), arrival).await
    }
}
