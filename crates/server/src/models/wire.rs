//! What is said to a model's server: OpenAI's form for embeddings, and the usual `/rerank` for scores.

use freshet_model::Vector;
use freshet_model::request::vector_from_numbers;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;

/// Reads a reply about so many texts into their results, in order, and their tokens. `None` if it is anything else.
pub(super) type Reader<T> = fn(&[u8], usize) -> Option<(Vec<T>, u64)>;

#[derive(Deserialize)]
struct Reply<T> {
    #[serde(alias = "results")]
    data: Vec<T>,
    usage: Option<Usage>,
}

#[derive(Deserialize)]
struct Usage {
    total_tokens: Option<u64>,
}

#[derive(Deserialize)]
struct Embedded<'a> {
    index: usize,
    #[serde(borrow)]
    embedding: &'a RawValue,
}

#[derive(Deserialize)]
struct Scored {
    index: usize,
    relevance_score: f64,
}

/// Some servers refuse an empty text.
fn input((prefix, text): (&str, &str)) -> String {
    [prefix, if text.is_empty() { " " } else { text }].concat()
}

pub(super) fn embedding_request(
    model: &str,
    prefix: &str,
    texts: &[&str],
    dimensions: Option<u32>,
) -> Vec<u8> {
    let texts = Vec::from_iter(texts.iter().map(|text| input((prefix, text))));
    let mut request = json!({"model": model, "input": texts, "encoding_format": "float"});
    if let Some(dimensions) = dimensions {
        request["dimensions"] = dimensions.into();
    }
    request.to_string().into()
}

/// The `query` is a prefix and a text.
pub(super) fn reranking_request(
    model: &str,
    query: (&str, &str),
    prefix: &str,
    texts: &[&str],
) -> Vec<u8> {
    let texts = Vec::from_iter(texts.iter().map(|text| input((prefix, text))));
    json!({"model": model, "query": input(query), "documents": texts}).to_string().into()
}

/// Whether the reply to a failed call blames the length of a text, as llama.cpp's and Ollama's do.
pub(super) fn says_too_long(reply: &[u8]) -> bool {
    const READ_BYTES: usize = 4096;
    let start = String::from_utf8_lossy(&reply[..reply.len().min(READ_BYTES)]);
    ["too large to process", "context length", "context size"].iter().any(|it| start.contains(it))
}

pub(super) fn read_vectors(reply: &[u8], texts: usize) -> Option<(Vec<Vector>, u64)> {
    read(reply, texts, |Embedded { index, embedding }| {
        let numbers = embedding.get().strip_prefix('[')?.strip_suffix(']')?;
        Some((index, vector_from_numbers("", numbers).ok()?))
    })
}

pub(super) fn read_scores(reply: &[u8], texts: usize) -> Option<(Vec<f64>, u64)> {
    read(reply, texts, |Scored { index, relevance_score }| Some((index, relevance_score)))
}

/// Results may come in any order, and a mistake here would give a row another's vector.
fn read<'a, E: Deserialize<'a>, T>(
    reply: &'a [u8],
    texts: usize,
    numbered: impl Fn(E) -> Option<(usize, T)>,
) -> Option<(Vec<T>, u64)> {
    let Reply { data, usage } = serde_json::from_slice(reply).ok()?;
    let mut results = data.into_iter().map(numbered).collect::<Option<Vec<_>>>()?;
    results.sort_by_key(|(index, _)| *index);
    let is_whole = results.iter().map(|(index, _)| *index).eq(0..texts);
    let tokens = usage.and_then(|it| it.total_tokens).unwrap_or(0);
    is_whole.then(|| (results.into_iter().map(|(_, it)| it).collect(), tokens))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_are_put_in_order_and_any_other_reply_is_refused() {
        let read = |first: &str| {
            let reply = format!(r#"{{"data": [{first}{{"index": 0, "embedding": [1, 2]}}]}}"#);
            read_vectors(reply.as_bytes(), 2).map(|it| it.0)
        };
        let expected = [[1.0, 2.0], [3.0, 4.0]].map(|it| Vector(it.into()));
        assert_eq!(read(r#"{"index": 1, "embedding": [3, 4]},"#), Some(expected.into()));
        assert_eq!(read(""), None);
        for (index, embedding) in [
            (0, "[3]"),
            (2, "[3]"),
            (1, "[]"),
            (1, "[null]"),
            (1, "[1e99]"),
            (1, "[[3]]"),
            (1, "3"),
        ] {
            assert_eq!(read(&format!(r#"{{"index": {index}, "embedding": {embedding}}},"#)), None);
        }
    }
}
