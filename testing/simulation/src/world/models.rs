//! A stand-in for the servers of models, whose results a checker can work out.
//!
//! A text of numbers embeds as those numbers, and a row's mark as that row's vector. The model `mirror` negates
//! them. The reranker scores a text by how many of the query's words it has.

use std::ops::RangeInclusive;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_server::{ModelEndpoint, Models, NoReply};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::World;

const FILE: &str = "
[embedding.plain]
max_batch = 4
max_calls = 6
max_calls_per_key = 3
[embedding.mirror]
[reranking.words]
max_batch = 4
";
const DIMENSIONS: usize = 4;

type Decoder = fn(&str) -> Option<Vec<f64>>;

/// The conduct and the record of all models.
pub struct ModelServers {
    /// How long a call takes.
    pub latency_ms: Mutex<RangeInclusive<u64>>,
    /// The chance that one fails, in any of several ways.
    pub failure_chance: Mutex<f64>,
    /// This is added to a vector's second number, and in every other call taken from it.
    pub noise: Mutex<f64>,
    /// The body of every call so far.
    pub calls: Mutex<Vec<Value>>,
    /// What a text that is not made of numbers embeds as, if anything.
    pub(crate) decoder: Mutex<Decoder>,
}

impl Default for ModelServers {
    fn default() -> Self {
        let (failure_chance, noise, calls) = Default::default();
        Self {
            latency_ms: Mutex::new(5..=20),
            failure_chance,
            noise,
            calls,
            decoder: Mutex::new(|_| None),
        }
    }
}

impl World {
    /// What a node is given.
    pub(crate) fn models(self: &Arc<Self>) -> Models {
        Models::new(FILE, |_| Ok(Arc::new(Endpoint(self.clone())))).expect("the file is sound")
    }
}

struct Endpoint(Arc<World>);

#[async_trait]
impl ModelEndpoint for Endpoint {
    async fn post(&self, body: Bytes) -> Result<(u16, Bytes), NoReply> {
        let World { dice, model_servers: servers, .. } = &*self.0;
        let request: Value = serde_json::from_slice(&body).expect("a call is JSON");
        servers.calls.lock().push(request.clone());
        let latency = dice.millis(servers.latency_ms.lock().clone());
        tokio::time::sleep(latency).await;
        let mut results = servers.results(&request);
        let failure_chance = *servers.failure_chance.lock();
        match dice.chance(failure_chance).then(|| dice.within(0..=3)) {
            Some(0) => return Err(NoReply("the connection was reset".into())),
            Some(1) => return Ok((dice.pick(&[401, 429, 500, 503]), "a secret".into())),
            Some(2) => return Ok((200, "<html>a secret".into())),
            Some(_) => drop(results.pop()),
            None => results.reverse(),
        }
        let usage = json!({"total_tokens": results.len()});
        Ok((200, json!({"data": results, "usage": usage}).to_string().into()))
    }
}

impl ModelServers {
    fn results(&self, request: &Value) -> Vec<Value> {
        let texts = request.get("input").unwrap_or(&request["documents"]).as_array();
        let texts = texts.into_iter().flatten().filter_map(Value::as_str);
        let result = |(index, text): (usize, &str)| match request["query"].as_str() {
            Some(query) => {
                let shared = query.split(' ').filter(|word| text.split(' ').any(|it| it == *word));
                json!({"index": index, "relevance_score": shared.count()})
            }
            None => json!({"index": index, "embedding": self.vector(request, text)}),
        };
        texts.enumerate().map(result).collect()
    }

    fn vector(&self, request: &Value, text: &str) -> Vec<f64> {
        let numbers = || text.split(' ').filter_map(|word| word.parse().ok()).collect();
        let mut vector = self.decoder.lock()(text).unwrap_or_else(numbers);
        vector.resize(request["dimensions"].as_u64().map_or(DIMENSIONS, |it| it as usize), 0.0);
        if request["model"] == "mirror" {
            vector.iter_mut().for_each(|it| *it = 0.0 - *it);
        }
        let sign = if self.calls.lock().len().is_multiple_of(2) { 1.0 } else { -1.0 };
        vector.iter_mut().skip(1).take(1).for_each(|it| *it += sign * *self.noise.lock());
        vector
    }
}
