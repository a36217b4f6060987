//! The rows and requests. They come from fixed seeds and plain arithmetic, so they are the same everywhere.

use std::ops::Range;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{Method, Request};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

pub const NAMESPACE: &str = "cases";
pub const API_KEY: &str = "a-key-for-counting-costs-only";

const TOPICS: u64 = 64;
const COURTS: u64 = 10;
const FILING_TIMES: u64 = 1_000_000;
const WORDS: u64 = 5_000;
/// The seeds of topics, rows and queries start at these, so that none is used twice.
const TOPIC_SEEDS: u64 = 1 << 40;
const QUERY_SEEDS: u64 = 2 << 40;

/// The contents of a namespace.
#[derive(Clone, Copy)]
pub struct Dataset {
    pub rows: u64,
    pub dimensions: usize,
    /// The words of text in each row, which queries ask to have returned.
    pub words: usize,
}

/// What a query asks for. It is always ten rows.
#[derive(Clone, Copy)]
pub enum Question {
    Nearest,
    /// The nearest among those that match a filter, whose shape changes from query to query.
    NearestFiltered,
    Keywords,
}

impl Dataset {
    /// A write of the rows with these ids.
    pub fn write(&self, ids: Range<u64>) -> Request<Bytes> {
        let rows: Vec<_> = ids.map(|id| self.row(id)).collect();
        let mut body = json!({"distance_metric": "cosine_distance", "upsert_rows": rows});
        if self.words > 0 {
            body["schema"] = json!({"text": {"type": "string", "full_text_search": true}});
        }
        request(Method::POST, "", &body)
    }

    fn row(&self, id: u64) -> Value {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(id);
        let topic = random.random_range(0..TOPICS);
        let mut row = json!({
            "id": id,
            "vector": self.vector(topic, &mut random),
            "topic": topic,
            "court": format!("court-{}", random.random_range(0..COURTS)),
            "filed": random.random_range(0..FILING_TIMES),
            "tags": [format!("area-{}", id % 10), format!("issue-{}", id % 97)],
        });
        if self.words > 0 {
            row["text"] = text(self.words, &mut random).into();
        }
        row
    }

    /// The query of this number.
    pub fn query(&self, question: Question, number: u64) -> Request<Bytes> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(QUERY_SEEDS + number);
        let topic = random.random_range(0..TOPICS);
        let ranking = match question {
            Question::Keywords => json!(["text", "BM25", text(3, &mut random)]),
            _ => json!(["vector", "ANN", self.vector(topic, &mut random)]),
        };
        let returned = if self.words > 0 { "text" } else { "filed" };
        let mut body = json!({"rank_by": ranking, "top_k": 10, "include_attributes": [returned]});
        if let Question::NearestFiltered = question {
            body["filters"] = filter(number, topic, &mut random);
        }
        request(Method::POST, "/query", &body)
    }

    /// A point near the centre of `topic`, in base64.
    fn vector(&self, topic: u64, random: &mut Xoshiro256PlusPlus) -> String {
        let mut centre = Xoshiro256PlusPlus::seed_from_u64(TOPIC_SEEDS + topic);
        // As in real embeddings, a few directions carry most of the variance.
        let coordinate = |place: usize| {
            let spread = 1.0 / (4.0 + place as f32).sqrt();
            spread * (centre.random_range(-1.0..1.0_f32) + random.random_range(-0.7..0.7_f32))
        };
        let bytes = (0..self.dimensions).map(coordinate).flat_map(f32::to_le_bytes);
        STANDARD.encode(bytes.collect::<Vec<_>>())
    }
}

fn filter(number: u64, topic: u64, random: &mut Xoshiro256PlusPlus) -> Value {
    let court = json!(["court", "Eq", format!("court-{}", random.random_range(0..COURTS))]);
    let start = random.random_range(0..FILING_TIMES / 2);
    let filed =
        |width: u64| json!(["And", [["filed", "Gte", start], ["filed", "Lt", start + width]]]);
    match number % 6 {
        0 => court,
        1 => filed(FILING_TIMES / 2),
        2 => filed(FILING_TIMES / 100),
        3 => json!(["tags", "Contains", format!("area-{}", random.random_range(0..10))]),
        4 => json!(["And", [court, filed(FILING_TIMES / 2)]]),
        // This excludes the rows around the query, which is the hardest kind.
        _ => {
            json!(["topic", "In", Vec::from_iter((1..TOPICS / 2).map(|it| (topic + it) % TOPICS))])
        }
    }
}

/// Words of which a few are common and most are rare.
fn text(words: usize, random: &mut Xoshiro256PlusPlus) -> String {
    let word = |_| {
        let commonest = random.random_range(1..=WORDS);
        format!("word{}", random.random_range(0..commonest))
    };
    (0..words).map(word).collect::<Vec<_>>().join(" ")
}

pub fn pin(replicas: usize) -> Request<Bytes> {
    request(Method::PATCH, "/metadata", &json!({"pinning": {"replicas": replicas}}))
}

pub fn metadata() -> Request<Bytes> {
    request(Method::GET, "/metadata", &Value::Null)
}

fn request(method: Method, suffix: &str, body: &Value) -> Request<Bytes> {
    let version = if method == Method::POST { 2 } else { 1 };
    let body = if body.is_null() { String::new() } else { body.to_string() };
    Request::builder()
        .method(method)
        .uri(format!("/v{version}/namespaces/{NAMESPACE}{suffix}"))
        .header(AUTHORIZATION, format!("Bearer {API_KEY}"))
        .header(CONTENT_TYPE, "application/json")
        .body(body.into())
        .expect("the request is well formed")
}
