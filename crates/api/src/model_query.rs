//! A query that needs models, as the node that has its client sees it.
//!
//! That node puts vectors in the place of texts and examples, and asks for the rows that are to be reranked. So
//! followers, holders of segments and the parts of a query across namespaces all get an ordinary query.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use freshet_model::request::limits::{MAX_QUERY_TEXT_CHARS, MAX_SUBQUERIES};
use freshet_model::request::{EMBED, EmbedTarget, excerpt};
use freshet_model::{Error, Name, Vector, VectorAttribute, embeddings_of, refuse};
use serde_json::json;
use serde_json::value::RawValue;
use zerocopy::IntoBytes;

use crate::embed::{Embed, MADE_VECTOR, Options, is_embed};
use crate::fields::{Fields, raw_json, with_changed};
use crate::json::{Elements, as_text, is_object, parse_part};
use crate::like::{Like, Lookup, Source};
use crate::rerank::Reranking;
use crate::target::Target;

/// The body of a query of any kind, taken apart.
pub struct ModelQuery {
    /// All but the `queries`.
    outer: Fields,
    queries: Option<Vec<Fields>>,
    /// What each `Embed` asks for.
    pub texts: Vec<TextToEmbed>,
    /// Each `like`.
    pub examples: Vec<Examples>,
    /// What `rerank_by` asks for, if it names a model.
    pub reranking: Option<Reranking>,
    /// Whether the queries' rows make one list.
    is_one_list: bool,
}

/// Where a vector is awaited: the number of its query, and the field and the method there.
type Place = (usize, &'static str, &'static str);

/// One `["Embed", text, {"model": model}]`.
#[derive(Clone, Debug)]
pub struct TextToEmbed {
    /// A text or a vector.
    pub attribute: String,
    /// What to search for.
    pub text: String,
    /// The model, if the client named one.
    pub model: Option<String>,
    place: Place,
    /// Its number among the examples there, if it is one.
    example: Option<usize>,
}

/// One `[attribute, method, {"like": ...}]`.
#[derive(Clone, Debug)]
pub struct Examples {
    /// A text or a vector.
    attribute: String,
    like: Like,
    place: Place,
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
        let is_one_list = outer.get::<&RawValue>("rerank_by")?.is_some();
        let reranking = Reranking::take_from(&mut outer, queries.as_deref_mut())?;
        let (texts, examples) = Default::default();
        let mut parsed = Self { outer, queries, texts, examples, reranking, is_one_list };
        for number in 0..parsed.queries_mut().len() {
            parsed.find_awaited(number, "rank_by")?;
            parsed.find_awaited(number, "order_by")?;
        }
        if parsed.texts.iter().any(|it| it.text.chars().count() > MAX_QUERY_TEXT_CHARS) {
            refuse!("the text of `Embed` may have at most {MAX_QUERY_TEXT_CHARS} characters");
        }
        let is_across = ["namespaces", "prefix"].iter().any(|it| parsed.outer.0.contains_key(*it));
        parsed.examples.iter().try_for_each(|it| it.like.check_scope(is_across))?;
        Ok(parsed)
    }

    fn queries_mut(&mut self) -> &mut [Fields] {
        self.queries.as_deref_mut().unwrap_or(std::slice::from_mut(&mut self.outer))
    }

    fn find_awaited(&mut self, number: usize, field: &'static str) -> Result<(), Error> {
        let query = self.queries.as_ref().map_or(&self.outer, |all| &all[number]);
        let ranking = query.0.get(field).map(|raw| parse_part(field, raw));
        let Some(Ok::<[&RawValue; 3], _>([attribute, method, vector])) = ranking else {
            return Ok(());
        };
        // A list of tokens may begin with the word `Embed` too.
        let method = ["ANN", "kNN"].into_iter().find(|it| as_text(method).as_deref() == Some(it));
        let (Some(attribute), Some(method)) = (as_text(attribute), method) else { return Ok(()) };
        let (attribute, place) = (String::from(attribute), (number, field, method));
        if is_embed(vector) {
            let Embed { text, options: Options { model, .. } } = Embed::parse(vector)?;
            self.texts.push(TextToEmbed { attribute, text, model, place, example: None });
        } else if is_object(vector) {
            let like = Like::parse(&attribute, vector)?;
            for (index, example) in like.0.iter().enumerate() {
                if let Source::Text { text, model } = example.source.clone() {
                    let (attribute, example) = (attribute.clone(), Some(index));
                    self.texts.push(TextToEmbed { attribute, text, model, place, example });
                }
            }
            self.examples.push(Examples { attribute, like, place });
        }
        Ok(())
    }

    /// Leaves out the examples that lie in the `searched` namespaces, since the others' ids may have another type.
    /// Where the queries make one list, another of them would bring an example back. So all leave it out.
    pub fn leave_examples_out(&mut self, searched: &[Name]) -> Result<(), Error> {
        let is_one_list = self.is_one_list;
        let all =
            self.examples.iter().filter_map(|it| Some((it.place.0, it.like.filter(searched)?)));
        let all = Vec::from_iter(all);
        for (number, query) in self.queries_mut().iter_mut().enumerate() {
            let relevant = all.iter().filter(|it| is_one_list || it.0 == number);
            let mut filters = Vec::from_iter(relevant.map(|it| raw_json(&("Not", &it.1))));
            if !filters.is_empty() {
                filters.extend(query.take::<Option<Box<RawValue>>>("filters")?.flatten());
                query.set("filters", &("And", filters));
            }
        }
        Ok(())
    }

    /// Gives the text with that `index` its `vector`, which is for `target`.
    pub fn fill(&mut self, index: usize, target: &Target, vector: &Vector) {
        let TextToEmbed { place, example, ref model, ref attribute, .. } = self.texts[index];
        // A client may use any model on a vector that it names.
        let is_by_schema = model.is_none() || *attribute != target.vector.name;
        match example.zip(self.examples.iter_mut().find(|it| it.place == place)) {
            Some((number, examples)) => examples.like.0[number].vector = Some(vector.clone()),
            None => {
                self.rank_by(place, target, target.vector.model().filter(|_| is_by_schema), vector)
            }
        }
    }

    /// Has the query of these `examples` search `target`, which is among the `vectors`, for their `mean`.
    pub fn fill_mean(
        &mut self,
        examples: &Examples,
        (target, vectors): (&Target, &[VectorAttribute]),
        mean: &Vector,
    ) -> Result<(), Error> {
        let of_texts = target.vector.model().filter(|_| examples.like.leaves_model_to_schema());
        self.rank_by(examples.place, target, target.model_of_rows(vectors)?.or(of_texts), mean);
        Ok(())
    }

    /// Each namespace's binder checks that it still has the model that the vector was `made_by`.
    fn rank_by(
        &mut self,
        (number, field, method): Place,
        target: &Target,
        made_by: Option<&str>,
        vector: &Vector,
    ) {
        let mut made = json!(STANDARD.encode(vector.0.as_bytes()));
        if let Some(model) = made_by {
            made = json!([EMBED, "", {"model": model, MADE_VECTOR: made}]);
        }
        self.queries_mut()[number].set(field, &json!([target.name(), method, made]));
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
    /// Which of the `vectors` it searches, and the model to ask.
    pub fn target(&self, vectors: &[VectorAttribute]) -> Result<(Target, String), Error> {
        let (name, model) = (&*self.attribute, self.model.as_deref());
        let chosen = EmbedTarget::choose(vectors, name, model)?;
        Ok((Target::new(vectors, (name, model), chosen.vector)?, chosen.model.into()))
    }
}

impl Examples {
    /// Which of the `vectors` they are for. A text stands for its embedding.
    pub fn target(&self, vectors: &[VectorAttribute]) -> Result<Target, Error> {
        let (name, model) = (&self.attribute, self.like.model());
        let suits = |it: &&VectorAttribute| model.is_none() || it.model() == model;
        let embedded = || embeddings_of(vectors, name).into_iter().find(suits);
        match vectors.iter().find(|it| it.name == *name).or_else(embedded) {
            Some(vector) => Target::new(vectors, (name, model), vector),
            None => {
                refuse!("`like` needs a vector, or a text with `embed`, not `{}`", excerpt(name))
            }
        }
    }

    /// The namespaces that those which are rows name.
    pub fn namespaces(&self) -> impl Iterator<Item = &Name> {
        self.like.namespaces().into_iter()
    }

    /// The body of the query for `lookup`, if that has any rows. It is bound to the schemas of the `other`
    /// namespaces too.
    pub fn query(&self, lookup: &Lookup, others: &[Name]) -> Option<Vec<u8>> {
        self.like.query(lookup, others)
    }

    /// Their weighted mean, given the `replies` to those queries. Their texts must have been [filled](ModelQuery::fill).
    pub fn mean(
        mut self,
        target: &Target,
        replies: &[(Lookup, impl AsRef<[u8]>)],
    ) -> Result<Vector, Error> {
        replies
            .iter()
            .try_for_each(|(lookup, reply)| self.like.take_rows(lookup, reply.as_ref()))?;
        self.like.mean(&target.vector)
    }
}

/// What models did for one request.
#[derive(Clone, Copy, Debug, Default)]
pub struct ModelUsage {
    /// The time and the tokens of embedding, if there was any.
    pub embedding: Option<(Duration, u64)>,
    /// The time of reranking, likewise.
    pub reranking: Option<Duration>,
    /// And that of reading the rows of `like`.
    pub lookups: Option<Duration>,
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
            if let Some(time) = self.lookups {
                performance.set("like_ms", &time.as_millis());
            }
            if let Some(time) = self.reranking {
                performance.set("reranking_ms", &time.as_millis());
            }
        })
    }
}
