//! The parts of requests and replies that speak of models.

use freshet_model::NAMESPACE;
use freshet_model::request::EMBED;
use freshet_model::request::limits::{
    MAX_DIMENSIONS, MAX_EMBEDDED_VECTORS, MAX_EXAMPLES, MAX_QUERY_VECTORS,
};
use serde_json::Value;

use super::shapes::*;

fn model() -> Property {
    ("model", string(), "A name that the operator has given.")
}

/// `embed`, in a schema.
#[rustfmt::skip]
pub fn declaration() -> Value {
    let full = object(&["model"], [
        model(),
        ("attribute", string(), "The vector to fill. By default, a new `embed_<name>`."),
        ("dims", integer_up_to(MAX_DIMENSIONS), "By default, the vector's or the model's."),
        ("dtype", one_of(&["f16", "f32"]), "By default, the vector's or `f16`."),
    ]);
    let one = either(&[string(), full]);
    either(&[one.clone(), with(array(one), "maxItems", MAX_EMBEDDED_VECTORS), null()])
}

/// What a query ranks by distance from.
pub fn query_vector() -> Value {
    let embed = [one_of(&[EMBED]), string(), object(&[], [model()])];
    let text = either(&[tuple(&embed[..2]), tuple(&embed)]);
    let home = (NAMESPACE, named("Name"), "Across namespaces, and only there.");
    let row = object(&["id"], [("id", named("Id"), "The row's."), home]);
    let example = either(&[named("Id"), row, array(number()), text.clone()]);
    let examples = with(array(example), "maxItems", MAX_EXAMPLES);
    let like = (
        "like",
        with(examples.clone(), "minItems", 1),
        "Searches for their mean, and leaves out those that are rows.",
    );
    let unlike = ("unlike", examples, "Moves the search away from these, and leaves them out too.");
    let several = with(with(array(array(number())), "minItems", 1), "maxItems", MAX_QUERY_VECTORS);
    either(&[named("Vector"), several, text, object(&["like"], [like, unlike])])
}

#[rustfmt::skip]
pub fn reranking() -> Value {
    record([
        model(),
        ("attribute", string(), "The string to score, which every query must return."),
        ("query", string(), "What to score it against."),
    ])
}

/// The fields of `performance`.
pub fn embedding_usage() -> [Property; 2] {
    [
        ("embedding_ms", unsigned(), "Waiting for models to embed, if any did."),
        ("embedding_tokens", unsigned(), "The tokens that they counted."),
    ]
}
