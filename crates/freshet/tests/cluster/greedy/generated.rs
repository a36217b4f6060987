//! Requests that are drawn from a seed, and whose sizes lie at the documented limits.
//!
//! A cost that multiplies needs a shape of rows and a shape of query that suit each other, so each kind
//! of namespace meets each kind of query. The seed chooses the sizes and the options.

use std::time::Duration;

use futures::future::join;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::site::{MIB, NAME, Site};
use crate::fixture::pause;

/// A request that takes longer has its client hang up, and must then stop.
const PATIENCE: Duration = Duration::from_secs(2);

struct Dice(StdRng);

impl Dice {
    /// Usually the limit itself, and otherwise something less.
    fn up_to(&mut self, limit: usize) -> usize {
        if self.0.random_bool(0.75) { limit } else { self.0.random_range(limit / 4..=limit).max(1) }
    }

    fn pick(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(&mut self.0).unwrap()
    }

    fn copies(&mut self, part: Value, limit: usize) -> Vec<Value> {
        vec![part; self.up_to(limit)]
    }

    fn schema(&mut self) -> Value {
        let options = json!({"tokenizer": self.pick(&["word_v4", "legal"]), "stemming": true});
        let text = |type_name| json!({"type": type_name, "full_text_search": options, "filterable": true, "regex": true, "fuzzy": true});
        json!({"text": text("string"), "tags": text("[]string"), "pages": "[]uint", "rank": "uint"})
    }

    /// One long text, long arrays, many bare rows, and many rows with a little of everything.
    fn writes(&mut self) -> [Value; 4] {
        let words = |count: usize| (0..count).map(|it| format!("a{it:x}"));
        let text = self.pick(&["a ", "a. ", "a\n", "a é "]).repeat(self.up_to(2 * MIB));
        let (tags, pages) = (Vec::from_iter(words(self.up_to(400_000))), 0..self.up_to(400_000));
        let small = |id| json!({"id": id, "text": "a b. ".repeat(100), "tags": ["a"], "pages": [id], "rank": id});
        [
            json!([{"id": 1, "text": text, "pages": Vec::from_iter(0..10_000), "rank": 1}]),
            json!([{"id": 1, "text": "a", "tags": tags, "pages": Vec::from_iter(pages)}]),
            Value::from_iter((0..self.up_to(300_000)).map(|id| json!({"id": id}))),
            Value::from_iter((0..self.up_to(20_000)).map(small)),
        ]
        .map(|rows| json!({"schema": self.schema(), "upsert_rows": rows}))
    }

    fn filters(&mut self, name: &str) -> Vec<Value> {
        let near = (0..8).map(|it| json!({"any": ["a", "a a", "a b", format!("a{it}")]}));
        let edits = json!({"max_edit_distance": [{"min_query_chars": 9, "distance": 2}]});
        let within = json!({"within": self.up_to(1_000_000)});
        let phrase = "a ".repeat(self.up_to(256));
        vec![
            json!([name, "In", self.copies(json!("a"), 1_000_000)]),
            json!([
                "Or",
                self.copies(
                    json!([name, "ContainsAnyToken", "a", {"last_as_prefix": true}]),
                    16_383
                )
            ]),
            json!([
                "Or",
                Vec::from_iter((0..self.up_to(16_383)).map(|it| json!([
                    "pages",
                    "ContainsAny",
                    [it]
                ])))
            ]),
            json!(["Or", self.copies(json!([name, "Regex", r"a[\w ]{40}\bz"]), 32)]),
            json!(["Or", self.copies(json!([name, "Fuzzy", "a ".repeat(127) + "zz", edits]), 32)]),
            json!([name, "ContainsNear", Vec::from_iter(near), within]),
            json!([name, "ContainsTokenSequence", phrase]),
        ]
    }

    fn queries(&mut self) -> Vec<Value> {
        let name = self.pick(&["text", "tags"]);
        let scores = json!(["Sum", self.copies(json!([name, "BM25", "a b"]), 255)]);
        let fragments = self.pick(&["word", "sentence", "paragraph", "none"]);
        let options =
            json!({"fragment_by": fragments, "include_offsets": "utf-16", "fragment_limit": 1024});
        let highlights = (0..8).map(|it| (format!("h{it}"), json!(["Highlight", name, options])));
        let computed = (0..256).map(|it| (format!("{it:0128}"), json!([name, "BM25", "a"])));
        let extremes =
            Value::from_iter((0..8).map(|it| (format!("m{it}"), json!(["Max", "text"]))));
        let each = json!({"each": ["ForEachUnique", self.pick(&["pages", "tags"])]});
        let everything = json!({"top_k": 10_000, "include_attributes": true});
        let mut queries = vec![
            json!({"queries": self.copies(everything, 16)}),
            json!({"top_k": 10_000, "rank_by": scores}),
            json!({"top_k": 10_000, "rank_by": [name, "BM25", "a"], "compute_attributes": Value::from_iter(highlights)}),
            json!({"top_k": 10_000, "compute_attributes": Value::from_iter(computed)}),
            json!({"aggregate_by": extremes, "group_by": ["text", each]}),
            json!({"top_k": 10_000, "rank_by": [["text", "asc"], ["rank", "desc"]]}),
            json!({"rank_by": ["id", "asc"], "limit": {"total": 10_000, "per": {"attributes": ["text"], "limit": 1}}}),
        ];
        queries
            .extend(self.filters(name).into_iter().map(|it| json!({"top_k": 10, "filters": it})));
        queries
    }
}

/// Sends `body` from two clients. The bystander must be answered meanwhile. Says whether it was well formed.
async fn endure(site: &Site, path: &str, body: &Value) -> bool {
    let client = site.client.clone().with_timeout(PATIENCE);
    let send = || client.send("POST", path, body.to_string());
    let meanwhile = async {
        pause(20).await;
        site.check_bystander().await;
    };
    let ((reply, _), ()) = site.watched(join(join(send(), send()), meanwhile)).await;
    let Ok(reply) = reply else { return true };
    assert_ne!(reply.status, 500, "{reply:?}");
    let is_malformed = matches!(reply.status, 400 | 422);
    if is_malformed {
        eprintln!("{}", String::from_utf8_lossy(&reply.body));
    }
    !is_malformed
}

/// `GREEDY_SEED` tries another.
async fn meet_every_query(shape: usize) {
    let seed = std::env::var("GREEDY_SEED").map_or(1, |seed| seed.parse().unwrap());
    let (site, mut dice) =
        (Site::start(&[]).await, Dice(StdRng::seed_from_u64(seed * 4 + shape as u64)));
    site.stop_indexer().await;
    site.load("shaped", &dice.writes()[shape]).await;
    for is_indexed in [false, true] {
        if is_indexed {
            site.start_indexer().await;
            site.await_index("shaped").await;
        }
        for (number, query) in dice.queries().iter().enumerate() {
            eprintln!("query {number}; indexed: {is_indexed}");
            assert!(endure(&site, "/v2/namespaces/shaped/query", query).await);
        }
    }
    for filter in dice.filters("text") {
        let write = json!({"patch_by_filter": {"filters": filter, "patch": {"rank": 0}}});
        endure(&site, "/v2/namespaces/shaped", &write).await;
    }
    site.check_bystander().await;
}

#[tokio::test]
async fn no_request_at_the_limits_is_deadly_beside_one_long_text() {
    meet_every_query(0).await;
}

#[tokio::test]
async fn no_request_at_the_limits_is_deadly_beside_long_arrays() {
    meet_every_query(1).await;
}

#[tokio::test]
async fn no_request_at_the_limits_is_deadly_beside_many_bare_rows() {
    meet_every_query(2).await;
}

#[tokio::test]
async fn no_request_at_the_limits_is_deadly_beside_many_small_rows() {
    meet_every_query(3).await;
}

impl Dice {
    /// Rows that come to nearly all of the 64 MiB which a node of 1 GiB takes in one write.
    fn heavy_rows(&mut self, shape: usize) -> Vec<Value> {
        let (bytes, first) = (self.up_to(62 * MIB), self.0.random_range(0..1 << 20));
        let word = |number: usize| format!("{:06x}", first + number);
        let words =
            |row: usize, count: usize| Vec::from_iter((row * count..(row + 1) * count).map(word));
        let rows = |row_bytes: usize, row: &dyn Fn(usize) -> Value| {
            Vec::from_iter((0..bytes / row_bytes).map(row))
        };
        let wide = |id: usize| {
            let values =
                (0..1000).map(|it| (format!("a{it}"), words(id * 1000 + it, 9).join(" ").into()));
            Value::from_iter(values.chain([("id".into(), Value::from(id))]))
        };
        match shape {
            0 => rows(1064, &|id| json!({"id": id, "text": words(id, 150).join(" ")})),
            1 => rows(40 * 1001, &|id| json!({"id": id, "tags": words(id, 1000)})),
            _ => rows(66_100, &wide),
        }
    }
}

/// All its strings are made searchable afterwards, and then it is replayed and indexed.
async fn outlive_a_heavy_write(shape: usize) {
    let seed = std::env::var("GREEDY_SEED").map_or(1, |seed| seed.parse().unwrap());
    let (site, mut dice) =
        (Site::start(&[]).await, Dice(StdRng::seed_from_u64(seed * 4 + shape as u64)));
    let mut rows = dice.heavy_rows(shape);
    let searchable = |(name, value): (&String, &Value)| {
        let type_name = if value.is_array() { "[]string" } else { "string" };
        (name.clone(), json!({"type": type_name, "full_text_search": true}))
    };
    let attributes = rows[0].as_object().unwrap().iter().filter(|(name, _)| *name != "id");
    let schema = Value::from_iter(attributes.map(searchable));
    site.stop_indexer().await;
    // The memory for one request may be the lower limit. On an idle node, that is never a reason to retry.
    loop {
        match site.attack("", json!({"upsert_rows": rows}), 1).await[0] {
            200 => break,
            413 => rows.truncate(rows.len() * 7 / 8),
            // A busy machine may run out of time, and the write may then still be applied.
            503 => break site.load(NAME, &json!({"upsert_rows": rows[..1]})).await,
            status => panic!("{status}"),
        }
    }
    site.load(NAME, &json!({"schema": schema})).await;
    site.cluster.node(0).kill().await;
    site.cluster.node(0).start().await.unwrap();
    site.check_bystander().await;
    site.start_indexer().await;
    site.await_index(NAME).await;
    site.check_bystander().await;
}

#[tokio::test]
async fn no_write_at_the_limits_is_deadly_if_its_words_never_repeat() {
    outlive_a_heavy_write(0).await;
}

#[tokio::test]
async fn no_write_at_the_limits_is_deadly_if_its_elements_never_repeat() {
    outlive_a_heavy_write(1).await;
}

#[tokio::test]
async fn no_write_at_the_limits_is_deadly_if_its_rows_are_wide() {
    outlive_a_heavy_write(2).await;
}
