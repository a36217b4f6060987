//! A query that needs models, or the vectors of some rows, on the node that has its client.
//!
//! It is first sent on like any query, so that others pay nothing for it. Its namespace refuses it, and says what
//! vectors it has. This node then calls the models around an ordinary query. So no replica waits for a model, and
//! no query that is hedged, sent again or divided among nodes calls one twice.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_api::{EnvelopeText, ModelQuery, ModelUsage, Reranking};
use freshet_governor::Pool;
use freshet_host::{Instant, Lane, Share};
use freshet_model::{Error, Name, Vector, VectorAttribute};
use freshet_storage::features::FORMAT_9;
use futures::future::join_all;

use crate::asking::{Asker, Scope};
use crate::endpoint::Operation;
use crate::examples::read_examples;
use crate::forward::{Message, Request};
use crate::handler::{Owner, compress};
use crate::limits::sized;
use crate::models::Caller;
use crate::reply::Reply;
use crate::routing::Router;
use crate::steady_vectors::MadeVector;

/// For the embedding, and again for the reranking. With the search, that stays under the SDKs' 60 s.
const TIME_FOR_MODEL: Duration = Duration::from_secs(20);
/// For the node that remembers a text's vector. After this, a query goes on with its own.
const TIME_TO_STEADY: Duration = Duration::from_millis(250);
/// It is embedded again if its namespace was replaced meanwhile by one with another model.
const MAX_EMBEDDINGS: usize = 2;
/// A reply as text, its rows' texts, and the reply that replaces it.
const COPIES_OF_REPLY: u64 = 3;

/// Answers `request`, which was `received` then, and whose `refusal` [wants](Reply::wants) models.
/// `envelope` is its token's, if it has one.
pub(crate) async fn answer(
    router: &Router,
    request: &Request,
    (received, envelope): (Instant, Option<&EnvelopeText>),
    (scope, refusal): (Scope<'_>, Reply),
) -> Reply {
    let (none, usage) = Default::default();
    let asker = Asker { router, request, envelope: envelope.unwrap_or(&none) };
    let mut answering = Answering { router, request, asker, scope, usage };
    let share = Share::new(request.tenant, request.name.as_str());
    share.scope(answering.answer(refusal, received)).await.unwrap_or_else(Reply::from)
}

struct Answering<'a, 's> {
    router: &'a Router,
    request: &'a Request,
    asker: Asker<'a>,
    scope: Scope<'s>,
    usage: ModelUsage,
}

impl<'a> Answering<'a, '_> {
    async fn answer(&mut self, mut reply: Reply, received: Instant) -> Result<Reply, Error> {
        let Owner { host, models, namespaces, .. } = &self.router.owner;
        let (mut query, parsed) = self.router.owner.parse(self.request, ModelQuery::parse).await?;
        // A parser refused it for this, and has seen no schema.
        if let Some(reranking) = &query.reranking {
            models.reranking(&reranking.model)?;
            reply = self.ask(&mut query).await;
        }
        let searched = match &self.scope {
            Scope::Across((grant, _), named) => named.iter().map(|name| grant.show(name)).collect(),
            Scope::One => Vec::new(),
        };
        query.leave_examples_out(&searched)?;
        for _ in 0..MAX_EMBEDDINGS {
            let Some(vectors) = reply.wants.take() else { break };
            self.embed(&mut query, &vectors).await?;
            if let Err(refusal) = self.average(&mut query, &vectors, &searched).await {
                return Ok(refusal);
            }
            reply = self.ask(&mut query).await;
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

    async fn ask(&mut self, query: &mut ModelQuery) -> Reply {
        let envelope =
            &self.asker.envelope.reranking(query.reranking.as_ref().map(|it| &*it.attribute));
        let asker = Asker { envelope, ..self.asker };
        asker.ask(&mut self.scope, self.request.operation, query.body()).await
    }

    /// Puts the mean of each query's examples in their place. The `searched` namespaces have these `vectors`.
    async fn average(
        &mut self,
        query: &mut ModelQuery,
        vectors: &[VectorAttribute],
        searched: &[Name],
    ) -> Result<(), Reply> {
        let host = &self.router.owner.host;
        for examples in query.examples.clone() {
            let (target, began) = (examples.target(vectors)?, host.now());
            let replies =
                read_examples(self.asker, &mut self.scope, (&examples, &target), searched).await?;
            if !replies.is_empty() {
                *self.usage.lookups.get_or_insert_default() += host.now() - began;
            }
            let bytes =
                self.request.body.len() + replies.iter().map(|it| it.1.len()).sum::<usize>();
            let (theirs, their_target) = (examples.clone(), target.clone());
            let mean = move || theirs.mean(&their_target, &replies);
            let mean = sized(host, Lane::Query, bytes, mean).await?;
            query.fill_mean(&examples, (&target, vectors), &mean)?;
        }
        Ok(())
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
            let (target, model) = text.target(vectors)?;
            groups.entry((model, target.vector.dimensions)).or_default().push((index, target));
        }
        for ((model, dimensions), members) in groups {
            let mut texts = Vec::from_iter(members.iter().map(|it| asked[it.0].text.as_str()));
            texts.sort_unstable();
            texts.dedup();
            let (owner, began) = (&self.router.owner, caller.host.now());
            let (made, tokens) =
                owner.models.embedding(&model)?.embed(caller, &texts, dimensions).await?;
            let settle =
                |(text, it)| steady(owner, MadeVector::new((caller.tenant, &model, text), it));
            let made = join_all(texts.iter().copied().zip(made).map(settle)).await;
            self.usage.note_embedding(caller.host.now() - began, tokens);
            for (index, target) in members {
                let place = texts.partition_point(|it| *it < asked[index].text.as_str());
                query.fill(index, &target, &made[place]);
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

/// The vector that [all pages](crate::steady_vectors) of a search use in place of the one that has just been `made`.
async fn steady(Owner { host, cluster, models, .. }: &Owner, made: MadeVector) -> Vector {
    let (view, own) = (cluster.view(), made.vector.clone());
    let keeper = view.preferred(&made.place()).map(|it| it.incarnation);
    let Some(node) = keeper.filter(|it| Some(*it) != view.me && view.roster.all_have(FORMAT_9))
    else {
        return models.steady.settle(made).vector;
    };
    match host.timeout(TIME_TO_STEADY, cluster.ask(node, Message::MadeVector(made))).await {
        Ok(Ok(MadeVector { vector, .. })) => vector,
        _ => own,
    }
}
