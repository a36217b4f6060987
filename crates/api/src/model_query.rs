//! A query that needs models, as the node that has its client sees it.
//!
//! That node puts vectors in the place of the texts, and asks for the rows that are to be reranked. So
//! followers, holders of segments and the parts of a query across namespaces all get an ordinary query.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use freshet_model::request::limits::{MAX_QUERY_TEXT_CHARS, MAX_SUBQUERIES};
use freshet_model::request::{EMBED, EmbedTarget};
use freshet_model::{Error, Vector, refuse};
use serde_json::json;
use serde_json::value::RawValue;
use zerocopy::IntoBytes;

use crate::embed::{Embed, MADE_VECTOR, is_embed};
use crate::fields::{Fields, raw_json, with_changed};
use crate::json::{Elements, as_text, parse_part};
use crate::rerank::Reranking;

/// The body of a query of any kind, taken apart.
pub struct ModelQuery {
    /// All but the `queries`.
    outer: Fields,
    queries: Option<Vec<Fields>>,
    /// What each `Embed` asks for.
    pub texts: Vec<TextToEmbed>,
    /// What `rerank_by` asks for, if it names a model.
    pub reranking: Option<Reranking>,
}

/// One `[attribute, method, ["Embed", text, {"model": model}]]`.
#[derive(Clone, Debug)]
pub struct TextToEmbed {
    /// A text or a vector.
    pub attribute: String,
    /// What to search for.
    pub text: String,
    /// The model, if the client named one.
    pub model: Option<String>,
    method: String,
    /// The number of its query, and the field there.
    place: (usize, &'static str),
}

impl ModelQuery {
    /// Reads what is meant for models. All else is checked when [`Self::body`] is parsed.
    pub fn parse(body: &[u8]) -> Result<Self, Error> {
        let mut outer = Fields::parse_body(body)?;
        let listed = outer.take::<Elements<Box<RawValue>, MAX_SUBQUERIES>>("queries")?;
        let parse = |Elements(all): Elements<Box<RawValue>, _>| {
            all.iter().map(|raw| Fields::parse("queries", raw)).collect::<Result<Vec<_>, _>>()
        };
        let mut queries = listed.map(parse).transpose()?;
        let reranking = Reranking::take_from(&mut outer, queries.as_deref_mut())?;
        let mut texts = Vec::new();
        for (number, query) in
            queries.as_deref().unwrap_or(std::slice::from_ref(&outer)).iter().enumerate()
        {
            for field in ["rank_by", "order_by"] {
                texts.extend(TextToEmbed::find(query, (number, field))?);
            }
        }
        Ok(Self { outer, queries, texts, reranking })
    }

    /// Has the query of the text with that `index` search `target` for `vector`.
    pub fn fill(&mut self, index: usize, target: EmbedTarget<'_>, vector: &Vector) {
        let TextToEmbed { method, place: (number, field), .. } = &self.texts[index];
        let mut made = json!(STANDARD.encode(vector.0.as_bytes()));
        if target.is_by_schema {
            made = json!([EMBED, "", {"model": target.model, MADE_VECTOR: made}]);
        }
        let query = self.queries.as_mut().map_or(&mut self.outer, |all| &mut all[*number]);
        query.set(field, &json!([target.vector.name, method, made]));
    }

    /// The query as it is by now. It asks for no reranking.
    pub fn body(&mut self) -> Vec<u8> {
        if let Some(queries) = &self.queries {
            self.outer.set("queries", &Vec::from_iter(queries.iter().map(|it| &it.0)));
        }
        raw_json(&self.outer.0).get().into()
    }
}

impl TextToEmbed {
    fn find(query: &Fields, place: (usize, &'static str)) -> Result<Option<Self>, Error> {
        let ranking = query.0.get(place.1).map(|raw| parse_part(place.1, raw));
        let Some(Ok::<[&RawValue; 3], _>([attribute, method, vector])) = ranking else {
            return Ok(None);
        };
        let (Some(attribute), Some(method)) = (as_text(attribute), as_text(method)) else {
            return Ok(None);
        };
        // A list of tokens may begin with that word too.
        if !["ANN", "kNN"].contains(&&*method) || !is_embed(vector) {
            return Ok(None);
        }
        let Embed { text, options } = Embed::parse(vector)?;
        if text.chars().count() > MAX_QUERY_TEXT_CHARS {
            refuse!("the text of `Embed` may have at most {MAX_QUERY_TEXT_CHARS} characters");
        }
        let (attribute, method) = (attribute.into(), method.into());
        Ok(Some(Self { attribute, text, model: options.model, method, place }))
    }
}

/// What models did for one request.
#[derive(Clone, Copy, Debug, Default)]
pub struct ModelUsage {
    /// The time and the tokens of embedding, if there was any.
    pub embedding: Option<(Duration, u64)>,
    /// The time of reranking, likewise.
    pub reranking: Option<Duration>,
}

impl ModelUsage {
    /// Adds to the embedding.
    pub fn note_embedding(&mut self, time: Duration, tokens: u64) {
        let (all_time, all_tokens) = self.embedding.get_or_insert_default();
        *all_time += time;
        *all_tokens = all_tokens.saturating_add(tokens);
    }

    /// `reply` with this in its `performance`, if it has that. The whole request has taken `total`.
    pub fn added_to(self, reply: &[u8], total: Duration) -> Vec<u8> {
        with_changed(reply, "performance", |performance| {
            performance.set("server_total_ms", &total.as_millis());
            if let Some((time, tokens)) = self.embedding {
                performance.set("embedding_ms", &time.as_millis());
                performance.set("embedding_tokens", &tokens);
            }
            if let Some(time) = self.reranking {
                performance.set("reranking_ms", &time.as_millis());
            }
        })
    }
}
