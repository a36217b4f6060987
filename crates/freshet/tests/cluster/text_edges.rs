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
async fn spaced_initials_are_found_after_many_others() {
    let text = |runs| "A. B. C. D. E. F. G. H. ".repeat(runs) + "see 15 U. S. C. 78j";
    let query = json!({"top_k": 1, "filters": ["text", "ContainsAllTokens", "USC"]});
    let rows = search(&text(8_900), json!({"tokenizer": "legal"}), query).await;
    assert_eq!(rows.as_array().unwrap().len(), 1);
    // Even without that tokenizer, since it could be chosen later.
    let cluster = Cluster::start(1, &[]).await;
    let write = json!({"upsert_rows": [{"id": 1, "text": text(10_000)}]});
    assert_eq!(cluster.client(0).write("m", &write).await.unwrap().status, 413);
}

#[tokio::test]
async fn a_match_in_two_sentences_is_highlighted() {
    let (text, options) =
        ("The lease has ended. The deposit is\ndue.", json!({"include_offsets": "utf-8"}));
    for (operator, words, ranges) in [
        ("ContainsAllTokens", "lease deposit", json!([[[4, 9]], [[25, 32]]])),
        ("ContainsTokenSequence", "deposit is due", json!([[[25, 35]], [[36, 39]]])),
    ] {
        let found = fragments(text, json!(["text", operator, words]), options.clone()).await;
        assert_eq!(Value::from_iter(found.iter().map(|it| it["match_ranges"].clone())), ranges);
    }
}

#[tokio::test]
async fn a_crop_counts_the_spellings_of_a_word_once() {
    let filler = " and so on".repeat(12);
    let text = format!("RENT: Rent means base rent{filler} until rent is in arrears{filler}");
    let found =
        fragments(&text, json!(["text", "BM25", "rent arrears"]), json!({"max_chars": 40})).await;
    assert!(found[0]["text"].as_str().unwrap().contains("arrears"));
}

#[tokio::test]
async fn no_row_is_deleted_for_letters_that_may_only_be_neighbours() {
    let cluster = Cluster::start(1, &[]).await;
    let schema = json!({"text": {"type": "string", "full_text_search": {"tokenizer": "legal"}}});
    for (text, words, is_sure) in [
        ("sold to B. C sued", "B.C.", false),
        ("15 U. S. C. 78j", "U.S.", false),
        ("15 U. S. C. 78j", "S.C.", false),
        ("sold to B. C's lawyer", "BC's", false),
        ("sold to Ｂ． Ｃ sued", "B.C.", false),
        ("sold to B.\n\nC. Damages", "B.C.", false),
        ("plan B I think", "BI", false),
        ("15 U. S. C. 78j", "USC", true),
        ("U. S. v. Nixon", "U.S.", false),
        ("B.C. sold to B. C sued", "B.C.", true),
        ("an-\nte", "ante", true),
    ] {
        let write = json!({"upsert_rows": [{"id": 1, "text": text}], "schema": schema});
        Table::new("m", 0).write(&cluster.client(0), &write).await;
        let delete = json!({"delete_by_filter": ["text", "ContainsAllTokens", words]});
        let reply = cluster.client(0).write("m", &delete).await.unwrap();
        assert_eq!(reply.status, if is_sure { 200 } else { 400 }, "{words} in {text}");
        assert!(!is_sure || reply.ok().unwrap()["rows_deleted"] == 1);
    }
}

#[tokio::test]
async fn filters_that_match_only_in_several_sentences_are_highlighted() {
    let word = |it| json!(["text", "ContainsAllTokens", it]);
    let near = json!(["text", "ContainsNear", ["rent", "notice"], {"same": "paragraph"}]);
    for rank_by in [near, json!(["And", [word("rent"), word("notice")]])] {
        assert_eq!(
            fragments("Rent is due. So. Notice was given.", rank_by, json!({})).await.len(),
            2
        );
    }
}

#[tokio::test]
async fn a_sure_name_in_another_sentence_removes_no_doubt() {
    let (cluster, table) = (Cluster::start(1, &[]).await, Table::new("m", 0));
    let schema = json!({"text": {"type": "string", "full_text_search": {"tokenizer": "legal"}}});
    let rows =
        json!([{"id": 1, "text": "It was sold to B. C sued him later. Courts of BC agreed."}]);
    table.write(&cluster.client(0), &json!({"upsert_rows": rows, "schema": schema})).await;
    let delete = json!({"delete_by_filter": ["text", "ContainsNear", ["B.C.", "sued"], {"same": "sentence"}]});
    assert_eq!(cluster.client(0).write("m", &delete).await.unwrap().status, 400);
    table.until_indexed(&cluster.client(0)).await;
    let delete = json!({"delete_by_filter": ["text", "ContainsTokenSequence", "B.C. sued"]});
    assert_eq!(cluster.client(0).write("m", &delete).await.unwrap().status, 400);
}

#[tokio::test]
async fn a_write_relies_on_joined_letters_only_in_a_citation_or_if_it_asks_to() {
    let (cluster, table) = (Cluster::start(1, &[]).await, Table::new("m", 0));
    let schema = json!({"text": {"type": "string", "full_text_search": {"tokenizer": "legal"}}});
    let deleted = async |filter: Value| {
        let reply =
            cluster.client(0).write("m", &json!({"delete_by_filter": filter})).await.unwrap();
        (reply.status != 400).then(|| reply.ok().unwrap()["rows_deleted"].as_u64().unwrap())
    };
    for (text, words, is_sure) in [
        ("sold to B. C. Smith sued", "B.C.", false),
        ("sold to B.\nC. Smith sued", "BC", false),
        ("choose A. B. O. U. T. or none", "about", false),
        ("plans A B C D E F", "abcdef", false),
        ("sold to B. C. 12 days later", "BC", false),
        ("option 2 B. C.\n\n3 Damages", "BC", false),
        ("sold to B. C. Smith sued", "B. C.", true),
        ("sold to B.C. Smith sued", "B. C.", true),
        ("see 42 U. S. C. § 1983", "U.S.C.", true),
        ("410 U. S. 113", "US", true),
        ("sold to B. C. Smith sued", "Smith sued", true),
    ] {
        for operator in ["ContainsAllTokens", "ContainsAnyToken", "ContainsTokenSequence"] {
            let write = json!({"upsert_rows": [{"id": 1, "text": text}], "schema": schema});
            table.write(&cluster.client(0), &write).await;
            let count = deleted(json!(["text", operator, words])).await;
            assert_eq!(count, is_sure.then_some(1), "{operator} {words} in {text}");
            if !is_sure {
                let asking = json!(["text", operator, words, {"allow_joined": true}]);
                assert_eq!(deleted(asking).await, Some(1), "{operator} {words} in {text}");
            }
        }
    }
    table
        .write(&cluster.client(0), &json!({"upsert_rows": [{"id": 1, "text": "to B. C. Smith"}]}))
        .await;
    table.until_indexed(&cluster.client(0)).await;
    let near = |options| json!(["text", "ContainsNear", ["BC", "Smith"], options]);
    assert_eq!(deleted(near(json!({"within": 1}))).await, None);
    assert_eq!(deleted(json!(["Not", near(json!({"within": 1}))])).await, None);
    assert_eq!(deleted(near(json!({"within": 1, "allow_joined": true}))).await, Some(1));
}
