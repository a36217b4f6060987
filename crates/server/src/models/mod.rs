//! The models that embed and rerank. They run outside the node, behind endpoints that only the operator names.
//!
//! A request names a model, and never an address. Nothing that an endpoint says, beyond its status and its numbers,
//! reaches a client or the log, since an error may quote its key or another tenant's text. A failed call is not
//! repeated here, unless [a long text](fitting) may be to blame: that is for the client, which backs off.

mod file;
mod fitting;
mod turns;
mod wire;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_governor::{Governor, Pool, Tenant};
use freshet_host::{Host, Instant, Lane};
use freshet_model::request::{MODEL_IS_LATE, excerpt};
use freshet_model::{Error, Vector, refuse};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use self::file::Settings;
pub use self::file::{ModelAddress, ModelsError};
use self::fitting::{Calls, Fault, SAMPLE};
use self::turns::Turns;
use crate::limits::sized;

/// About what a number takes in a reply, and once it is parsed.
const BYTES_PER_NUMBER: u64 = 32;
const BUSY_WAIT: Duration = Duration::from_secs(1);

/// The way to one model's server.
#[async_trait]
pub trait ModelEndpoint: Send + Sync {
    /// Posts JSON, and gives the status and the body of the reply. Dropping the future hangs up.
    async fn post(&self, body: Bytes) -> Result<(u16, Bytes), NoReply>;
}

/// Why no whole reply came. It is logged, so it must hold neither the address nor the key.
#[derive(Debug)]
pub struct NoReply(pub String);

/// A node's models, by name. By default it has none.
#[derive(Default)]
pub struct Models {
    embedding: BTreeMap<String, Model>,
    reranking: BTreeMap<String, Model>,
    pub(crate) steady: crate::steady_vectors::SteadyVectors,
}

pub(crate) struct Model {
    name: String,
    settings: Settings,
    endpoint: Arc<dyn ModelEndpoint>,
    /// The length of its vectors unless another is asked for, once that is known.
    dimensions: OnceLock<u32>,
    /// Apart, so that a bulk load holds up no query.
    for_queries: Turns,
    for_writes: Turns,
}

/// The request that a model is called for.
#[derive(Clone, Copy)]
pub(crate) struct Caller<'a> {
    pub host: &'a Host,
    pub memory: &'a Governor,
    pub tenant: Tenant,
    pub is_write: bool,
    pub deadline: Instant,
}

impl Models {
    /// Reads the text of a file of models. `connect` makes the way to each.
    pub fn new(
        text: &str,
        mut connect: impl FnMut(ModelAddress<'_>) -> Result<Arc<dyn ModelEndpoint>, String>,
    ) -> Result<Self, ModelsError> {
        let file = file::parse(text)?;
        let mut open = |(name, settings): (String, Settings)| {
            let endpoint = connect(settings.address());
            let endpoint = endpoint.map_err(|it| ModelsError::Unusable(name.clone(), it))?;
            let [for_queries, for_writes] =
                [(); 2].map(|()| Turns::new(settings.max_calls, settings.max_calls_per_key));
            let dimensions = OnceLock::new();
            Ok((
                name.clone(),
                Model { name, settings, endpoint, dimensions, for_queries, for_writes },
            ))
        };
        Ok(Self {
            embedding: file.embedding.into_iter().map(&mut open).collect::<Result<_, _>>()?,
            reranking: file.reranking.into_iter().map(&mut open).collect::<Result<_, _>>()?,
            steady: Default::default(),
        })
    }

    pub(crate) fn embedding(&self, name: &str) -> Result<&Model, Error> {
        find(&self.embedding, "embedding", name)
    }

    pub(crate) fn reranking(&self, name: &str) -> Result<&Model, Error> {
        find(&self.reranking, "reranking", name)
    }
}

fn find<'a>(all: &'a BTreeMap<String, Model>, kind: &str, name: &str) -> Result<&'a Model, Error> {
    if let Some(model) = all.get(name) {
        return Ok(model);
    }
    let (name, known) =
        (excerpt(name), Vec::from_iter(all.keys().map(String::as_str)).join("`, `"));
    if all.is_empty() {
        refuse!("there is no {kind} model `{name}`: the operator names models with --models");
    }
    refuse!("there is no {kind} model `{name}`, only `{known}`")
}

impl Model {
    /// The length of its vectors, unless a shorter one is asked for.
    pub(crate) async fn dimensions(&self, caller: Caller<'_>) -> Result<u32, Error> {
        if let Some(known) = self.dimensions.get() {
            return Ok(*known);
        }
        let body = |texts: &[&str]| wire::embedding_request(self.id(), "", texts, None);
        let (sample, _) =
            self.call_in_batches(caller, &[SAMPLE], 0, body, wire::read_vectors).await?;
        Ok(*self.dimensions.get_or_init(|| sample[0].0.len() as u32))
    }

    /// A vector of so many `dimensions` for each of the `texts`, and the tokens that they came to.
    pub(crate) async fn embed(
        &self,
        caller: Caller<'_>,
        texts: &[&str],
        dimensions: u32,
    ) -> Result<(Vec<Vector>, u64), Error> {
        let (name, usual) = (&self.name, self.dimensions(caller).await?);
        // Servers refuse the parameter for a model whose vectors cannot be shortened, whatever its value.
        let asked = Some(dimensions).filter(|it| *it != usual);
        let Settings { query_prefix, document_prefix, .. } = &self.settings;
        let prefix = if caller.is_write { document_prefix } else { query_prefix };
        let body = |texts: &[&str]| wire::embedding_request(self.id(), prefix, texts, asked);
        let (vectors, tokens) =
            self.call_in_batches(caller, texts, dimensions, body, wire::read_vectors).await?;
        if vectors.iter().all(|it| it.0.len() == dimensions as usize) {
            metrics::counter!("freshet_model_tokens_total", "model" => name.clone())
                .increment(tokens);
            return Ok((vectors, tokens));
        }
        match asked {
            Some(_) => refuse!("the model `{name}` gives {usual} dimensions, not {dimensions}"),
            None => Err(self.failure("gave vectors of another length than before", "")),
        }
    }

    /// How well each of the `texts` answers `query`.
    pub(crate) async fn rerank(
        &self,
        caller: Caller<'_>,
        query: &str,
        texts: &[&str],
    ) -> Result<Vec<f64>, Error> {
        let Settings { query_prefix, document_prefix, .. } = &self.settings;
        let query = (&**query_prefix, self.cut(query));
        let body =
            |texts: &[&str]| wire::reranking_request(self.id(), query, document_prefix, texts);
        Ok(self.call_in_batches(caller, texts, 1, body, wire::read_scores).await?.0)
    }

    fn id(&self) -> &str {
        self.settings.id.as_deref().unwrap_or(&self.name)
    }

    fn cut<'a>(&self, text: &'a str) -> &'a str {
        &text[..text.floor_char_boundary(self.settings.max_text_bytes.get())]
    }

    /// One result for each of the `texts`, of about so many `numbers`, and the tokens of them all.
    async fn call_in_batches<T: Send + 'static>(
        &self,
        caller: Caller<'_>,
        texts: &[&str],
        numbers: u32,
        body: impl Fn(&[&str]) -> Vec<u8> + Sync,
        read: wire::Reader<T>,
    ) -> Result<(Vec<T>, u64), Error> {
        if texts.is_empty() {
            return Ok((Vec::new(), 0));
        }
        let texts = Vec::from_iter(texts.iter().map(|text| self.cut(text)));
        let batch_texts = self.settings.max_batch.get();
        let turns = if caller.is_write { &self.for_writes } else { &self.for_queries };
        let turns = turns.take(caller.host, caller.tenant, texts.len().div_ceil(batch_texts)).await;
        let turns =
            turns.ok_or_else(|| self.busy("has too many calls from this key, or from all"))?;
        let memory = caller.memory.reserve(Pool::Requests, caller.tenant);
        let in_flight = texts.len().min(turns.len() * batch_texts) as u64;
        let text_bytes: usize = texts.iter().map(|it| it.len()).sum();
        memory.grow(in_flight * u64::from(numbers) * BYTES_PER_NUMBER + text_bytes as u64)?;

        let call = |batch: &[&str]| self.call(caller, body(batch), batch.len(), read).boxed();
        let calls = Calls { model: &self.name, call: &call };
        let calls = Vec::from_iter(texts.chunks(batch_texts).map(|it| calls.fit(it).boxed()));
        let replies = stream::iter(calls).buffered(turns.len()).try_collect::<Vec<_>>();
        let late = |_| self.failure(MODEL_IS_LATE, "");
        let replies = caller.host.until(caller.deadline, replies).await.map_err(late)??;
        let tokens = replies.iter().fold(0, |sum: u64, (_, it)| sum.saturating_add(*it));
        Ok((replies.into_iter().flat_map(|(results, _)| results).collect(), tokens))
    }

    async fn call<T: Send + 'static>(
        &self,
        Caller { host, is_write, .. }: Caller<'_>,
        body: Vec<u8>,
        texts: usize,
        read: wire::Reader<T>,
    ) -> Result<(Vec<T>, u64), Fault> {
        let (name, began) = (&self.name, host.now());
        let reply = self.endpoint.post(body.into()).await;
        let seconds = (host.now() - began).as_secs_f64();
        metrics::histogram!("freshet_model_call_seconds", "model" => name.clone()).record(seconds);
        let reply = match reply {
            Ok((200, reply)) => reply,
            Ok((status, reply)) => return Err(self.fault(status, &reply)),
            Err(NoReply(cause)) => return Err(self.failure("could not be reached", &cause).into()),
        };
        let lane = if is_write { Lane::Write } else { Lane::Query };
        let results = sized(host, lane, reply.len(), move || read(&reply, texts)).await;
        let misshapen = || self.failure("gave a reply that is not one result for each text", "");
        Ok(results.ok_or_else(misshapen)?)
    }

    fn fault(&self, status: u16, reply: &[u8]) -> Fault {
        let failure = || self.failure(&format!("failed (HTTP {status})"), "");
        match status {
            429 => self.busy("has reached its provider's limit").into(),
            400 | 413 | 422 => {
                self.note_failure("refused its input", &status.to_string());
                let name = &self.name;
                Fault::Other(Error::Invalid(format!(
                    "the model `{name}` refused a text, or the vectors' length (HTTP {status})"
                )))
            }
            500 if wire::says_too_long(reply) => Fault::TooLong,
            500 => Fault::Unexplained(failure()),
            _ => failure().into(),
        }
    }

    fn busy(&self, problem: &str) -> Error {
        metrics::counter!("freshet_model_refusals_total", "model" => self.name.clone())
            .increment(1);
        let reason = format!("the model `{}` {problem}", self.name);
        Error::Overloaded { reason, retry_after: BUSY_WAIT }
    }

    fn failure(&self, problem: &str, cause: &str) -> Error {
        self.note_failure(problem, cause);
        Error::Unavailable(format!("the model `{}` {problem}", self.name))
    }

    fn note_failure(&self, problem: &str, cause: &str) {
        metrics::counter!("freshet_model_failures_total", "model" => self.name.clone())
            .increment(1);
        tracing::warn!(model = self.name, problem, cause, "a call to a model failed");
    }
}
