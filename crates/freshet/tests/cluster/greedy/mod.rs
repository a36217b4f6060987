//! Requests that are small, or just within the limits, and that would take far more memory or time than
//! their size suggests. Each may be refused. None may take a process past its `--memory`, or keep
//! another namespace from being answered. Memory is read from `/proc`.
#![cfg(target_os = "linux")]

mod generated;
mod lasting;
mod multiplied;
mod newer_types;
mod ordinary;
mod peers;
mod site;
mod small;

use std::time::Duration;

use freshet_emulator::{Faults, Profile};
use freshet_local::Latency;
use futures::future::join_all;
use serde_json::{Value, json};

use self::site::{MIB, NAME, Site};
use crate::fixture::{pause, settled, until_true};
use crate::raw::{Raw, head};

/// On a busy machine, any of these requests may also run out of time. Its memory is watched all the same.
#[track_caller]
fn assert_answered(statuses: Vec<u16>, expected: &[u16]) {
    assert!(statuses.iter().all(|it| expected.contains(it) || *it == 503), "{statuses:?}");
}

/// A 503 would not do here, since that is what a request gets which keeps a thread past its deadline.
async fn assert_malformed(site: &Site, path: &str, body: impl ToString) {
    let body = body.to_string();
    assert_eq!(site.watched(settled(async || Ok(site.send(path, &body).await))).await.status, 400);
}

fn searchable(names: impl Iterator<Item = String>) -> Value {
    let text = json!({"type": "string", "filterable": true, "full_text_search": true});
    Value::from_iter(names.map(|name| (name, text.clone())))
}

#[tokio::test]
async fn no_body_is_parsed_into_more_than_the_node_has() {
    let site = Site::start(&[]).await;
    site.load(NAME, &json!({"upsert_rows": [{"id": 1, "text": "x"}]})).await;
    let trees = r#"{"":0},"#.repeat(3_000_000);
    let beside_drop = format!(r#"{{"schema":{{"text":{{"drop":true,"ann":[{trees}0]}}}}}}"#);
    assert_malformed(&site, "", beside_drop).await;

    let values = format!(r#"["text","In",[{}""]]"#, r#""","#.repeat(1_350_000));
    let filter = format!(r#"["Or",[{}]]"#, [values.as_str(); 4].join(","));
    let conditions =
        ["upsert", "patch", "delete"].map(|it| format!(r#""{it}_condition":{filter}"#));
    let rows = r#""upsert_rows":[{"id":1}],"patch_rows":[{"id":2}],"deletes":[3]"#;
    site.attack("", format!("{{{rows},{}}}", conditions.join(",")), 2).await;
    site.check_bystander().await;
}

#[tokio::test]
async fn unfinished_requests_are_charged_for_their_heads_and_their_bodies() {
    let site = Site::start(&[]).await;
    let (target, padding) = (format!("POST /v2/namespaces/{NAME}"), "x".repeat(30_000));
    let head = head(&target, site.cluster.api_key(), 30_001, &format!("padding: {padding}\r\n"));
    let mut uploads = Vec::new();
    for _ in 0..100 {
        let mut upload = Raw::connect(&site.cluster.urls()[0]).await;
        upload.send(format!("{head}{padding}")).await;
        uploads.push(upload);
    }
    let charged_bytes = || site.gauge(r#"freshet_reserved_memory_bytes{pool="requests"}"#);
    until_true("they are charged", async || charged_bytes().await >= Some(6_000_000.0)).await;
}

#[tokio::test]
async fn small_queries_are_charged_while_they_wait() {
    let site = Site::start(&["--sponsors=0"]).await;
    site.load(NAME, &json!({"upsert_rows": [{"id": 1, "kind": "a"}]})).await;
    let charged_bytes = || site.gauge(r#"freshet_reserved_memory_bytes{pool="requests"}"#);
    // Each waits for a read of the bucket, with its 8,000 values parsed.
    let query = json!({"top_k": 1, "filters": ["kind", "In", vec!["a"; 8000]]});
    let queries = async {
        loop {
            site.attack("/query", &query, 32).await;
        }
    };
    let is_charged = async || charged_bytes().await.is_some_and(|bytes| bytes > 900_000.0);
    tokio::select! {
        biased;
        () = until_true("a waiting query is charged", is_charged) => {}
        () = queries => {}
    }
}

#[tokio::test]
async fn no_query_copies_one_value_until_the_node_is_full() {
    let site = Site::start(&[]).await;
    let row = json!({"id": 1, "long": "x".repeat(MIB), "pages": Vec::from_iter(0..10_000), "text": "a ".repeat(2 * MIB)});
    let schema = json!({"text": {"type": "string", "full_text_search": true}});
    site.load(NAME, &json!({"schema": schema, "upsert_rows": [row]})).await;
    let page = json!({"page": ["ForEachUnique", "pages"]});
    let alternatives = |it| json!({"any": ["a", "a a", "a a a", "a a a a", format!("b{it}")]});
    let every_word = vec![json!(["$fragment", "ContainsAnyToken", "a"]); 200];
    let highlight = json!({"fragment_by": "none", "include_offsets": "utf-16", "rank_fragments_by": ["Or", every_word]});
    let queries = [
        json!({"aggregate_by": {"count": ["Count"]}, "group_by": ["long", page]}),
        json!({"aggregate_by": {"most": ["Max", "long"]}, "group_by": [page]}),
        json!({"top_k": 1, "filters": ["text", "ContainsNear", Vec::from_iter((0..8).map(alternatives)), {"within": 1}]}),
        json!({"top_k": 1, "compute_attributes": {"why": ["Highlight", "text", highlight]}}),
    ];
    for query in queries {
        assert_answered(site.attack("/query", &query, 1).await, &[413, 429]);
    }
    site.check_bystander().await;
}

#[tokio::test]
async fn a_reply_is_charged_for_the_names_in_its_rows() {
    let site = Site::start(&[]).await;
    site.load(NAME, &json!({"upsert_columns": {"id": Vec::from_iter(0..10_000)}})).await;
    let names = (0..200).map(|number| (format!("{}{number:03}", "\u{1}".repeat(125)), 1));
    let query = json!({"top_k": 10_000, "compute_attributes": Value::from_iter(names)});
    assert_answered(site.attack("/query", query, 1).await, &[413, 429]);
    // A node that only stopped the query on running short would have come near its limit.
    assert!(site.cluster.node(0).usage().unwrap().peak_resident_bytes < 600 * MIB as u64);
}

#[tokio::test]
async fn no_pattern_keeps_a_thread_from_other_requests() {
    let site = Site::start(&[]).await;
    let letter = |at: u64| if (at * at % 1_000_003).is_multiple_of(2) { 'a' } else { 'b' };
    let row = json!({"id": 1, "vector": [1], "text": String::from_iter((0..2 << 20).map(letter))});
    let schema = json!({"text": {"type": "string", "regex": true, "glob": true}});
    let metric = "cosine_distance";
    site.load(NAME, &json!({"schema": schema, "distance_metric": metric, "upsert_rows": [row]}))
        .await;

    let slow_to_match = json!(["text", "Regex", "a[ab]{9000}c"]);
    let (query, write) =
        (json!({"top_k": 1, "filters": slow_to_match}), json!({"delete_by_filter": slow_to_match}));
    let impatient = site.client.clone().with_timeout(Duration::from_secs(1));
    let replies = join_all((0..4).map(|_| impatient.query(NAME, &query))).await;
    assert!(replies.iter().flatten().all(|reply| reply.status != 400));
    let _ = impatient.write(NAME, &write).await;
    site.check_bystander().await;
    // Their clients have gone, and each would take minutes.
    until_true("the node is idle", async || {
        let before = site.cluster.node(0).usage().unwrap().cpu;
        pause(2000).await;
        site.cluster.node(0).usage().unwrap().cpu - before < Duration::from_millis(200)
    })
    .await;

    let slow_to_compile = format!("(?i)(?:{}){{0}}x", "[\0-\u{10ffff}]".repeat(1600));
    let filter = json!(["Or", vec![json!(["text", "Regex", slow_to_compile]); 32]]);
    assert_malformed(&site, "", json!({"delete_by_filter": filter})).await;
    let query = json!({"top_k": 1, "filters": filter});
    assert_malformed(&site, "/explain_query", query).await;
}

#[tokio::test]
async fn many_rows_beside_many_rare_attributes_are_written_replayed_and_indexed() {
    const ROWS: usize = 300_000;
    let site = Site::start(&[]).await;
    site.stop_indexer().await;
    let name = |number: usize| format!("a{}", number % 1000);
    let rows = Vec::from_iter((0..ROWS).map(|id| json!({"id": id, name(id): "x"})));
    site.load(NAME, &json!({"schema": searchable((0..1000).map(name)), "upsert_rows": rows})).await;
    let check = async || {
        for (filter, count) in [
            (json!(["a999", "ContainsAllTokens", "x"]), ROWS / 1000),
            (json!(["a999", "Eq", "x"]), ROWS / 1000),
            (json!(["a999", "Eq", null]), ROWS - ROWS / 1000),
        ] {
            let query = json!({"aggregate_by": {"rows": ["Count"]}, "filters": filter});
            let answer =
                site.watched(settled(async || site.client.query(NAME, &query).await)).await;
            assert_eq!(answer.ok().unwrap()["aggregations"]["rows"], count, "{filter}");
        }
    };
    check().await;
    site.cluster.node(0).kill().await;
    site.cluster.node(0).start().await.unwrap();
    check().await;
    site.start_indexer().await;
    site.await_index(NAME).await;
    check().await;
}

#[tokio::test]
async fn no_text_is_analysed_into_more_than_the_node_has() {
    let site = Site::start(&[]).await;
    let options = json!({"tokenizer": "legal", "language": "greek", "stemming": true});
    let schema = json!({"text": {"type": "string", "full_text_search": options}});
    let write = |text: String| json!({"schema": schema, "upsert_rows": [{"id": 1, "text": text}]});
    assert_malformed(&site, "", write("\u{fdfa}".repeat(8_000_000))).await;
    // Greek words were all listed before the first was stemmed.
    assert_answered(site.attack("", write("α ".repeat(10_000_000)), 1).await, &[200]);
    site.check_bystander().await;
}

#[tokio::test]
async fn a_branch_gives_no_stand_ins_to_the_rows_from_before_a_vector_was_added() {
    let site = Site::start(&[]).await;
    // The tail then stays as it is, and the node folds the branch's itself.
    site.stop_indexer().await;
    site.load(NAME, &json!({"upsert_columns": {"id": Vec::from_iter(0..150_000)}})).await;
    let schema = json!({"later": {"type": "[10752]f32", "ann": true, "nullable": true}});
    let (row, metric) = (json!({"id": 1, "later": vec![1; 10_752]}), "cosine_distance");
    let write =
        json!({"schema": schema, "distance_metric": metric, "upsert_rows": [row], "deletes": [0]});
    site.load(NAME, &write).await;
    site.load("branch", &json!({"branch_from_namespace": NAME})).await;
    let first = settled(async || site.client.query("branch", &json!({"top_k": 2})).await).await;
    assert_eq!(first.ok().unwrap()["rows"], json!([{"id": 1}, {"id": 2}]));
}

#[tokio::test]
async fn a_score_is_charged_for_each_of_its_terms_in_each_entry_of_the_tail() {
    let site = Site::start(&[]).await;
    site.stop_indexer().await;
    let schema = json!({"text": {"type": "string", "full_text_search": true}});
    for id in 0..50 {
        site.load(NAME, &json!({"schema": schema, "upsert_rows": [{"id": id, "text": "a"}]})).await;
    }
    let words = Vec::from_iter((0..2000).map(|number| format!("{number:x}"))).join(" ");
    let query = json!({"top_k": 1, "rank_by": ["Sum", vec![json!(["text", "BM25", words]); 255]]});
    assert_answered(site.attack("/query", query, 1).await, &[413, 429]);
}

#[tokio::test]
async fn words_that_never_repeat_are_indexed_or_refused() {
    let site = Site::start(&[]).await;
    let schema = json!({"text": {"type": "string", "full_text_search": true}});
    let row = |id: usize, words: usize| {
        let words = Vec::from_iter((id * words..(id + 1) * words).map(|it| format!("{it:x}")));
        json!({"id": id, "text": words.join(" ")})
    };
    let write = json!({"schema": schema, "upsert_rows": [row(0, 2_200_000)]});
    assert_answered(site.attack("", write, 1).await, &[413]);
    let rows = Vec::from_iter((0..8).map(|id| row(id, 1_150_000)));
    site.load(NAME, &json!({"schema": schema, "upsert_rows": rows})).await;
    site.await_index(NAME).await;
    let query = json!({"top_k": 9, "filters": ["text", "ContainsAllTokens", "7fffff"]});
    let answer = site.watched(settled(async || site.client.query(NAME, &query).await)).await;
    assert_eq!(answer.ok().unwrap()["rows"], json!([{"id": 7}]));
}

#[tokio::test]
async fn a_large_node_takes_no_write_that_its_small_indexer_could_not_fold() {
    let site = Site::start(&[]).await;
    site.cluster.indexer(0).set_variable("FRESHET_MEMORY", "512MiB");
    site.cluster.indexer(0).restart().await.unwrap();
    site.cluster.node(0).set_variable("FRESHET_MEMORY", "4GiB");
    site.cluster.node(0).restart().await.unwrap();
    let rows = Vec::from_iter((0..2).map(|id| json!({"id": id, "pages": vec![0; 1_000_000]})));
    let body = json!({"upsert_rows": rows}).to_string();
    let reply = settled(async || Ok(site.send("", &body).await)).await;
    assert_eq!(reply.status, 413);
    assert!(String::from_utf8_lossy(&reply.body).contains("indexer's --memory"));
}

#[tokio::test]
async fn listings_are_charged_while_they_wait_for_the_bucket() {
    let site = Site::start(&[]).await;
    let all = Profile { latency: Some(Latency::between(100, 200)), ..Profile::default() };
    site.cluster.set_faults(&Faults { all, ..Faults::default() }).await.unwrap();
    let list = |_| site.client.send("GET", "/v1/namespaces?page_size=1000&include=usage", "");
    let listings = async {
        loop {
            let replies = site.watched(join_all((0..16).map(list))).await;
            assert_answered(replies.into_iter().map(|it| it.unwrap().status).collect(), &[200]);
        }
    };
    let charged_bytes = || site.gauge(r#"freshet_reserved_memory_bytes{pool="requests"}"#);
    let are_charged = async || charged_bytes().await >= Some(16.0 * MIB as f64);
    tokio::select! {
        biased;
        () = until_true("the listings are charged", are_charged) => {}
        () = listings => {}
    }
}

#[tokio::test]
async fn listings_leave_memory_for_their_keys_writes() {
    let site = Site::start(&[]).await;
    let all = Profile { latency: Some(Latency::between(100, 200)), ..Profile::default() };
    site.cluster.set_faults(&Faults { all, ..Faults::default() }).await.unwrap();
    let keep_listing = async |_| {
        loop {
            site.client.send("GET", "/v1/namespaces?page_size=100", "").await.unwrap();
        }
    };
    let row = serde_json::json!({"id": 1, "text": "x".repeat(2 << 20)});
    let schema = serde_json::json!({"text": {"type": "string", "filterable": false}});
    let body = serde_json::json!({"upsert_rows": [row], "schema": schema});
    let writes = async {
        for _ in 0..8 {
            site.client.write("docs", &body).await.unwrap().ok().unwrap();
        }
    };
    tokio::select! {
        biased;
        _ = join_all((0..200).map(keep_listing)) => {}
        () = writes => {}
    }
}
