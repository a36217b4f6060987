//! A query that needs models, or the vectors of some rows, on the node that has its client.
//!
//! It is first sent on like any query, so that others pay nothing for it. Its namespace refuses it, and says what
//! vectors it has. This node then calls the models around an ordinary query. So no replica waits for a model, and
//! no query that is hedged, sent again or divided among nodes calls one twice.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_api::{ModelQuery, ModelUsage, Reranking};
use freshet_governor::Pool;
use freshet_host::{Instant, Lane, Share};
use freshet_model::request::EmbedTarget;
use freshet_model::{Error, Name, VectorAttribute};

use crate::endpoint::Operation;
use crate::fanout;
use crate::forward::Request;
use crate::handler::{Owner, compress};
use crate::keys::Grant;
use crate::keys::quotas::Usage;
use crate::limits::sized;
use crate::models::Caller;
use crate::reply::Reply;
use crate::routing::{Arrival, Router};

/// For the embedding, and again for the reranking. With the search, that stays under the SDKs' 60 s.
const TIME_FOR_MODEL: Duration = Duration::from_secs(20);
/// It is embedded again if its namespace was replaced meanwhile by one with another model.
const MAX_EMBEDDINGS: usize = 2;
/// A reply as text, its rows' texts, and the reply that replaces it.
const COPIES_OF_REPLY: u64 = 3;

/// Where the ordinary query goes.
pub(crate) enum Scope<'a> {
    One,
    /// The arguments of [`fanout::query`].
    Across((&'a Grant, &'a Usage), &'a mut Vec<Name>),
}

impl Scope<'_> {
    pub(crate) async fn ask(
        &mut self,
        router: &Router,
        request: &Request,
        arrival: Arrival,
    ) -> Reply {
        match self {
            Self::One => router.route(request, arrival).await,
            Self::Across(rights, named) => {
                Box::pin(fanout::query(router, *rights, request.clone(), arrival, named)).await
            }
        }
    }
}

/// Answers `request`, which was `received` then, and whose `refusal` [wants](Reply::wants) models.
/// `token_filter` is the one that has been joined to it, if any has.
pub(crate) async fn answer(
    router: &Router,
    request: &Request,
    (received, token_filter): (Instant, Option<&str>),
    (scope, refusal): (Scope<'_>, Reply),
) -> Reply {
    let (usage, looked_up) = Default::default();
    let mut answering = Answering { router, request, scope, token_filter, usage, looked_up };
    let share = Share::new(request.tenant, request.name.as_str());
    let reply = share.scope(answering.answer(refusal, received)).await;
    if let Scope::Across(_, named) = answering.scope {
        named.extend(answering.looked_up);
        named.sort_unstable();
        named.dedup();
    }
    reply.unwrap_or_else(Reply::from)
}

struct Answering<'a, 's> {
    router: &'a Router,
    request: &'a Request,
    scope: Scope<'s>,
    token_filter: Option<&'a str>,
    usage: ModelUsage,
    /// The namespaces in which it has read examples, for its record.
    looked_up: Vec<Name>,
}

impl<'a> Answering<'a, '_> {
    async fn answer(&mut self, mut reply: Reply, received: Instant) -> Result<Reply, Error> {
        let Owner { host, models, namespaces, .. } = &self.router.owner;
        let (mut query, parsed) = self.router.owner.parse(self.request, ModelQuery::parse).await?;
        // A parser refused it for this, and has seen no schema.
        if let Some(reranking) = &query.reranking {
            models.reranking(&reranking.model)?;
            reply = self.ask(query.body()).await;
        }
        for _ in 0..MAX_EMBEDDINGS {
            let Some(vectors) = reply.wants.take() else { break };
            self.embed(&mut query, &vectors).await?;
            if let Err(refusal) = self.average(&mut query, &vectors).await {
                return Ok(refusal);
            }
            reply = self.ask(query.body()).await;
        }
        if reply.wants.is_some() {
            return Err(Error::Unavailable("the namespace's model keeps changing".into()));
        }
        if reply.status != 200 {
            return Ok(reply);
        }
        let memory = namespaces.memory().reserve(Pool::Requests, self.request.tenant);
        let memory = memory.beside(parsed.request_bytes());
        memory.grow(COPIES_OF_REPLY * reply.body.len() as u64)?;
        let is_for_rows = matches!(self.request.operation, Operation::Query | Operation::Part);
        let mut scored = None;
        if let Some(reranking) = query.reranking.filter(|_| is_for_rows).map(Arc::new) {
            scored = Some((self.score(&reranking, &reply).await?, reranking));
        }
        let (body, usage, total) = (reply.body.clone(), self.usage, host.now() - received);
        let render = move || {
            let reordered = scored.map(|(scores, it)| it.reorder(&body, &scores)).transpose()?;
            Ok::<_, Error>(usage.added_to(reordered.as_deref().unwrap_or(&body), total))
        };
        let body = sized(host, Lane::Query, reply.body.len(), render).await?.into();
        reply.facts.details().embedding_tokens = usage.embedding.map(|(_, tokens)| tokens);
        let reply = Reply { body, is_covered: false, ..reply };
        Ok(compress(host, reply, self.request.accepts_gzip).await)
    }

    async fn ask(&mut self, body: Vec<u8>) -> Reply {
        self.ask_to(self.request.operation, body).await
    }

    async fn ask_to(&mut self, operation: Operation, body: Vec<u8>) -> Reply {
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
        self.scope.ask(self.router, &request, arrival).await
    }

    /// Puts the mean of each query's examples in their place.
    async fn average(
        &mut self,
        query: &mut ModelQuery,
        vectors: &[VectorAttribute],
    ) -> Result<(), Reply> {
        let queried = match (&self.scope, self.token_filter) {
            (Scope::Across((grant, _), named), Some(_)) => {
                named.iter().map(|name| grant.show(name)).collect()
            }
            _ => Vec::new(),
        };
        for examples in query.examples.clone() {
            let target = examples.target(vectors)?;
            let rows = match self.look_up(examples.lookup(target, &[])).await {
                // A token's filter may name an attribute that only the other namespaces have. It is then null here.
                Err(refusal) if refusal.status == 400 && !queried.is_empty() => {
                    self.look_up(examples.lookup(target, &queried)).await?
                }
                rows => rows?,
            };
            let bytes = self.request.body.len() + rows.as_ref().map_or(0, |it| it.body.len());
            let (theirs, vector) = (examples.clone(), target.clone());
            let mean = move || theirs.mean(&vector, rows.as_ref().map(|it| &*it.body));
            let mean = sized(&self.router.owner.host, Lane::Query, bytes, mean).await?;
            query.fill_mean(&examples, target, &mean);
        }
        Ok(())
    }

    /// The query's own filters do not hold for its examples, but a token's does.
    async fn look_up(&mut self, body: Option<Vec<u8>>) -> Result<Option<Reply>, Reply> {
        let Some(mut body) = body else { return Ok(None) };
        if let Some(filter) = self.token_filter {
            body = freshet_api::with_filter(&body, filter)?;
        }
        let (host, is_across) = (&self.router.owner.host, matches!(self.scope, Scope::Across(..)));
        let began = host.now();
        let reply =
            self.ask_to(if is_across { Operation::Part } else { Operation::Query }, body).await;
        *self.usage.lookups.get_or_insert_default() += host.now() - began;
        if let Scope::Across(_, named) = &self.scope {
            self.looked_up.extend_from_slice(named);
        }
        if reply.status == 200 { Ok(Some(reply)) } else { Err(reply) }
    }

    fn caller(&self) -> Caller<'a> {
        let Owner { host, namespaces, .. } = &self.router.owner;
        let (tenant, deadline) = (self.request.tenant, host.now() + TIME_FOR_MODEL);
        Caller { host, memory: namespaces.memory(), tenant, is_write: false, deadline }
    }

    /// The texts of one model and length go together, each once.
    async fn embed(
        &mut self,
        query: &mut ModelQuery,
        vectors: &[VectorAttribute],
    ) -> Result<(), Error> {
        let (caller, asked) = (self.caller(), query.texts.clone());
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (index, text) in asked.iter().enumerate() {
            let target = EmbedTarget::choose(vectors, &text.attribute, text.model.as_deref())?;
            groups
                .entry((target.model, target.vector.dimensions))
                .or_default()
                .push((index, target));
        }
        for ((model, dimensions), members) in groups {
            let mut texts = Vec::from_iter(members.iter().map(|it| asked[it.0].text.as_str()));
            texts.sort_unstable();
            texts.dedup();
            let (model, began) = (self.router.owner.models.embedding(model)?, caller.host.now());
            let (made, tokens) = model.embed(caller, &texts, dimensions).await?;
            self.usage.note_embedding(caller.host.now() - began, tokens);
            for (index, target) in members {
                let place = texts.partition_point(|it| *it < asked[index].text.as_str());
                query.fill(index, target, &made[place]);
            }
        }
        Ok(())
    }

    /// The score of each of the rows in `reply` that has a text.
    async fn score(
        &mut self,
        reranking: &Arc<Reranking>,
        reply: &Reply,
    ) -> Result<Vec<Option<f64>>, Error> {
        let (caller, body, reader) = (self.caller(), reply.body.clone(), reranking.clone());
        let texts =
            sized(caller.host, Lane::Query, body.len(), move || reader.texts(&body)).await?;
        let present = Vec::from_iter(texts.iter().flatten().map(String::as_str));
        let (model, began) =
            (self.router.owner.models.reranking(&reranking.model)?, caller.host.now());
        let mut scores = model.rerank(caller, &reranking.query, &present).await?.into_iter();
        self.usage.reranking = Some(caller.host.now() - began);
        Ok(texts.iter().map(|text| text.as_ref().and_then(|_| scores.next())).collect())
    }
}
