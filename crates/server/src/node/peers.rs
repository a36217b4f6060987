//! What a node answers when another process calls it.

use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_cluster::{Callee, Detour, Incarnation, Service, Wire};
use freshet_host::{Instant, Machine, apart};
use freshet_model::Error;
use freshet_namespace::{PartCall, PartReply};

use super::{InFlight, Node};
use crate::forward::{Message, Outcome, Request, Steps};
use crate::handler::holder;
use crate::packed;
use crate::status::{Report, Traffic};

/// No limit on connections bounds the requests that peers pass on. So once this many requests are in
/// flight, a further one gets no memory for free.
const MOST_FREE_FORWARDED: usize = 256;

#[async_trait]
impl Callee for Node {
    async fn answer(&self, to: Incarnation, service: Service, body: Bytes) -> Option<Bytes> {
        let view = self.cluster().view();
        if view.me != Some(to) {
            let was_ours = service == Service::Forward && view.own_incarnations.contains(&to);
            return was_ours.then(|| self.answer_as_evicted(&body)).flatten();
        }
        drop(view);
        if let Some(detour) = Detour::asked_by(&body) {
            return apart(|| self.pass_on(service, detour)).await;
        }
        match service {
            Service::Forward => self.answer_router(body).await,
            Service::Cluster => Some(apart(|| self.cluster().handle(body)).await),
            Service::Namespace if body.starts_with(PartCall::PREFIX) => {
                Some(apart(|| self.answer_replica(body)).await.unwrap_or_else(PartReply::encode))
            }
            Service::Namespace => Some(apart(|| self.namespaces().handle(body)).await),
            Service::Echo => Some(body),
            Service::Job => None,
        }
    }
}

impl Node {
    /// A process that was only evicted shows that it did not die, and still has the bodies that it held.
    fn answer_as_evicted(&self, message: &Bytes) -> Option<Bytes> {
        match packed::read_message(message).ok()? {
            Message::Probe => Some(Bytes::new()),
            Message::HeldBody(tenant, id) => {
                Some(self.owner().bodies.held.get(tenant, id).unwrap_or_default())
            }
            _ => None,
        }
    }

    pub(super) async fn answer_router(&self, body: Bytes) -> Option<Bytes> {
        let now = self.owner().host.now();
        let (request, attempt) = match packed::read_message(&body) {
            Ok(Message::Request { request, attempt }) => (request, attempt),
            Ok(Message::Probe) => return Some(Bytes::new()),
            Ok(Message::Steps { request }) => {
                return Some(Steps { taken: self.owner().running.steps_of(request) }.encode());
            }
            Ok(Message::HeldBody(tenant, id)) => {
                return Some(self.owner().bodies.held.get(tenant, id).unwrap_or_default());
            }
            Ok(Message::Answered(tenant, id)) => {
                self.owner().bodies.held.release(tenant, id);
                return Some(Bytes::new());
            }
            Ok(Message::Offer(offer)) => {
                return Some(self.owner().bodies.take_offer(&offer).encode());
            }
            Ok(Message::AllAnswered(bodies)) => {
                bodies
                    .into_iter()
                    .for_each(|(tenant, id)| self.owner().bodies.held.release(tenant, id));
                return Some(Bytes::new());
            }
            Ok(Message::FirstPages(keys)) => {
                return Some(self.owner().first_pages.recall(&keys, now).encode());
            }
            Ok(Message::Release(tenant, run)) => {
                self.owner().parts.release((tenant, run));
                return Some(Bytes::new());
            }
            Ok(Message::Operations(question)) => {
                return Some(self.0.background.operations.answer(&question, now).encode());
            }
            Ok(Message::MadeVector(made)) => {
                return Some(self.owner().models.steady.settle(made).encode());
            }
            Ok(Message::Report) => return Some(self.report(now).encode()),
            Err(error) => {
                let reason = format!("the owner could not read the request: {error}");
                return Some(Outcome::Unavailable(reason).encode());
            }
        };
        let _held = match self.hold_forwarded(&request) {
            Ok(held) => held,
            Err(error) => return Some(Outcome::from(error).encode()),
        };
        let outcome = self.owner().attempt(&request, attempt, now).await;
        if let Outcome::Replied(reply) = &outcome {
            self.owner().note_entrance(&request, reply, || attempt.holders[0]);
        }
        let packed = packed::is_query(&body).then(|| packed::pack_answer(&outcome)).flatten();
        Some(packed.unwrap_or_else(|| outcome.encode()))
    }

    /// Searches some segments of a spread namespace, for one of its replicas.
    async fn answer_replica(&self, body: Bytes) -> Result<Bytes, PartReply> {
        let call = PartCall::decode(&body).map_err(|_| PartReply::Failed)?;
        let request = Request::behind(&call);
        let _held = self.hold_forwarded(&request)?;
        holder::answer(self.owner(), &request, call).await
    }

    /// Makes a call for a peer that cannot reach its callee. It declines a request that it has no room for.
    async fn pass_on(&self, service: Service, detour: Detour) -> Option<Bytes> {
        let arrived = self.owner().host.now();
        let _held = match (service, packed::read_message(&detour.body)) {
            (Service::Forward, Ok(Message::Request { request, .. })) => {
                Some(self.hold_forwarded(&request).ok()?)
            }
            _ => None,
        };
        Some(self.cluster().pass_on(service, detour, arrived).await)
    }

    /// Counts a request that came from another node, and charges its key, until the result is dropped.
    fn hold_forwarded<'a>(&'a self, request: &Request) -> Result<impl Sized + use<'a>, Error> {
        let in_flight = InFlight::new(&self.0.in_flight);
        let mut memory = self.owner().body_memory(request.tenant);
        let is_crowded = self.0.in_flight.load(Relaxed) > MOST_FREE_FORWARDED;
        memory.cover_forwarded(request.body.len(), is_crowded)?;
        Ok((in_flight, memory))
    }

    fn report(&self, now: Instant) -> Report {
        let traffic = Traffic {
            ready: self.is_ready(),
            bucket_outage: self.cluster().is_in_outage(),
            requests_in_flight: self.0.in_flight.load(Relaxed),
            queued_searches: self.owner().admission.queued(),
            search_seconds_total: self.owner().admission.busy().as_secs_f64(),
            queries: self.0.records.queries.recent(now),
            writes: self.0.records.writes.recent(now),
            cache: self.namespaces().cache_load(),
            search_delay_ms: self.owner().admission.search_delay().as_secs_f64() * 1e3,
            followed_namespaces: self.namespaces().following().len(),
        };
        Report::new(traffic, self.namespaces().status(), self.0.records.slow_queries.list())
    }
}
