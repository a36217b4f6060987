//! Searches and highlights of texts that are long, or whose matches lie far apart.

use serde_json::{Value, json};

use crate::fixture::Cluster;
use crate::table::Table;

/// The rows that `query` finds among one that has this `text`.
async fn search(text: &str, options: Value, query: Value) -> Value {
    let cluster = Cluster::start(1, &[]).await;
    let schema = json!({"text": {"type": "string", "full_text_search": options}});
    let write = json!({"upsert_rows": [{"id": 1, "text": text}], "schema": schema});
    Table::new("m", 0).write(&cluster.client(0), &write).await;
    cluster.client(0).query("m", &query).await.unwrap().ok().unwrap()["rows"].take()
}

async fn fragments(text: &str, rank_by: Value, options: Value) -> Vec<Value> {
    let why = json!({"why": ["Highlight", "text", options]});
    let query = json!({"rank_by": rank_by, "top_k": 1, "compute_attributes": why});
    search(text, true.into(), query).await[0]["why"].as_array().unwrap().clone()
}

#[tokio::test]
#[should_panic(expected = "known bug readings_stop_silently")]
async fn spaced_initials_are_found_after_many_others() {
    let text = "A. B. C. D. E. F. G. H. ".repeat(10_000) + "see 15 U. S. C. 78j";
    let query = json!({"top_k": 1, "filters": ["text", "ContainsAllTokens", "USC"]});
    let rows = search(&text, json!({"tokenizer": "legal"}), query).await;
    assert_eq!(rows.as_array().unwrap().len(), 1, "known bug readings_stop_silently");
}

#[tokio::test]
#[should_panic(expected = "known bug match_across_fragments_has_no_highlight")]
async fn a_match_in_two_sentences_is_highlighted() {
    let rank_by = json!(["text", "ContainsAllTokens", "lease deposit"]);
    let found = fragments("The lease has ended. The deposit is due.", rank_by, json!({})).await;
    assert!(!found.is_empty(), "known bug match_across_fragments_has_no_highlight");
}

#[tokio::test]
#[should_panic(expected = "known bug crop_counts_spellings")]
async fn a_crop_counts_the_spellings_of_a_word_once() {
    let filler = " and so on".repeat(12);
    let text = format!("RENT: Rent means base rent{filler} until rent is in arrears{filler}");
    let found =
        fragments(&text, json!(["text", "BM25", "rent arrears"]), json!({"max_chars": 40})).await;
    assert!(
        found[0]["text"].as_str().unwrap().contains("arrears"),
        "known bug crop_counts_spellings"
    );
}
