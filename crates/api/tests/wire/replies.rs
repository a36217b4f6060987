//! Every field of every reply.

use std::time::Duration;

use freshet_api::{
    ReplyOptions, Timing, Write, parse_write, render_error, render_list, render_metadata,
    render_query, render_write,
};
use freshet_model::{
    Affected, Aggregated, Answer, Document, Id, MeasuredRecall, Metadata, Name, NamePage,
    RecallTarget, Row, Scalar,
};
use serde_json::json;

use crate::fixture::{Namespace, json};

const ONE_ROW: &str = r#"{"distance_metric": "cosine_distance",
    "upsert_rows": [{"id": 1, "vector": [1, 0.5], "a\"b": "x"}]}"#;

#[test]
fn a_write_reply_counts_only_the_kinds_that_were_used() {
    let Ok(Write::Batch(request)) = parse_write(br#"{"upsert_rows": [], "deletes": []}"#) else {
        panic!("a valid write");
    };
    let mut outcome = request.empty_outcome();
    outcome.upserted = Some(Affected { rows: 1, ids: vec![Id(Scalar::Uint(u64::MAX))] });
    outcome.rows_remaining = true;
    outcome.logical_bytes = 8;
    let expected = json!({
        "status": "OK", "message": "documents committed successfully",
        "rows_affected": 1, "rows_upserted": 1, "rows_deleted": 0, "rows_remaining": true,
        "upserted_ids": [u64::MAX],
        "billing": {"billable_logical_bytes_written": 8}, "performance": {"server_total_ms": 2},
    });
    assert_eq!(json(&render_write(&outcome, Duration::from_micros(1001))), expected);
}

#[test]
fn a_multi_query_reply_has_results_in_order_and_only_finite_numbers() {
    let namespace = Namespace::with(ONE_ROW);
    let row = |distance| Row::new(namespace.documents[0].clone(), Some(distance));
    let sums = [("n", Aggregated::Integer(-3)), ("f", Aggregated::Float(f64::INFINITY))];
    let outcome = namespace.outcome(vec![
        Answer::Rows(vec![row(0.25), row(f32::INFINITY)]),
        Answer::Aggregates(sums.map(|(label, number)| (label.into(), number)).into()),
    ]);
    let options = ReplyOptions { base64_vectors: true, multi: true, fusion: None };
    let row = |distance| json!({"id": 1, "$dist": distance, "vector": "AACAPwAAAD8=", "a\"b": "x"});
    let expected = json!({
        "results": [{"rows": [row(0.25), row(3.4028235e38)]}, {"aggregations": {"n": -3, "f": f64::MAX}}],
        "billing": {"billable_logical_bytes_queried": 700, "billable_logical_bytes_returned": 42},
        "performance": {
            "approx_namespace_size": 7, "exhaustive_search_count": 2, "query_execution_ms": 1,
            "server_total_ms": 1, "cache_hit_ratio": 1.0, "cache_temperature": "hot",
            "freshness_wait_ms": 0, "queue_ms": 0, "cpu_ms": 0, "disk_ms": 0,
            "bucket_ms": 0, "restarts": 0,
            "last_included_write_at": "1970-01-01T00:00:01.500000000Z",
        },
    });
    assert_eq!(json(&render_query(&outcome, options, Timing::default())), expected);
}

#[test]
fn base64_packs_a_vectors_own_element_type() {
    let namespace = Namespace::with(
        r#"{"distance_metric": "cosine_distance", "upsert_rows": [{"id": 1, "vector": [1, 0.5]}],
            "schema": {"vector": {"type": "[2]f16", "ann": true}}}"#,
    );
    let row = Row::new(namespace.documents[0].clone(), None);
    let outcome = namespace.outcome(vec![Answer::Rows(vec![row])]);
    let options = ReplyOptions { base64_vectors: true, ..ReplyOptions::default() };
    let reply = json(&render_query(&outcome, options, Timing::default()));
    assert_eq!(reply["rows"][0]["vector"], "ADwAOA==");
}

#[test]
fn metadata_shows_the_schema_without_its_nulls() {
    let namespace = Namespace::with(ONE_ROW);
    let vector =
        json!({"type": "[2]f32", "filterable": null, "full_text_search": null, "ann": true});
    assert_eq!(namespace.described()["vector"], vector);
    let outcome = namespace.outcome(Vec::new());
    let (schema, size) = (outcome.schema, outcome.size);
    let metadata = Metadata {
        schema,
        size,
        up_to_date: false,
        life: None,
        created_at: 0,
        updated_at: 1500,
        pinning: None,
        recall: vec![MeasuredRecall {
            attribute: "vector".into(),
            target: RecallTarget::DEFAULT,
            recall: Some(0.961),
            audits: 40,
            with_cluster_share: None,
        }],
        properties: Default::default(),
    };
    let expected = json!({
        "schema": {
            "id": {"type": "uint"},
            "vector": {"type": "[2]f32", "ann": {"distance_metric": "cosine_distance"}},
            "a\"b": {"type": "string", "filterable": true},
        },
        "approx_row_count": 7, "approx_logical_bytes": 700,
        "created_at": "1970-01-01T00:00:00.000000000Z",
        "updated_at": "1970-01-01T00:00:01.500000000Z",
        "last_write_at": "1970-01-01T00:00:01.500000000Z",
        "encryption": {"mode": "default"},
        "index": {"status": "updating", "unindexed_bytes": 200, "unindexed_rows": 2},
        "recall": {"vector": {"target": 0.95, "measured": 0.961, "audits": 40}},
    });
    assert_eq!(json(&render_metadata(&metadata)), expected);
}

#[test]
fn a_page_has_a_cursor_only_while_more_remain() {
    let page = |more| json(&render_list(&NamePage { names: vec![Name::new("a").unwrap()], more }));
    assert_eq!(page(true), json!({"namespaces": [{"id": "a"}], "next_cursor": "a"}));
    assert_eq!(page(false), json!({"namespaces": [{"id": "a"}]}));
}

#[test]
fn an_error_message_is_escaped() {
    assert_eq!(json(&render_error(&"a \"b\"\n")), json!({"status": "error", "error": "a \"b\"\n"}));
}

/// The ids and scores of a fusion of `lists` of ids.
fn fused(options: &str, lists: &[&[u64]]) -> Vec<(u64, f64)> {
    let queries = vec![r#"{"top_k": 1000}"#; lists.len()].join(",");
    let body = format!(r#"{{"queries": [{queries}], "rerank_by": ["RRF", {options}]}}"#);
    let (_, options) = freshet_api::parse_query(body.as_bytes()).expect("a valid fusion");
    let namespace = Namespace::with(r#"{"upsert_rows": [{"id": 1}]}"#);
    let row = |id: &u64| {
        Row::new(Document { id: Id(Scalar::Uint(*id)), ..namespace.documents[0].clone() }, None)
    };
    let answers = lists.iter().map(|ids| Answer::Rows(ids.iter().map(row).collect())).collect();
    let reply = json(&render_query(&namespace.outcome(answers), options, Timing::default()));
    let rows = reply["results"][0]["rows"].as_array().expect("it has rows").iter();
    rows.filter_map(|row| row["id"].as_u64().zip(row["$dist"].as_f64())).collect()
}

#[test]
fn a_fusion_orders_rows_by_their_sums_whatever_its_constant_and_weights() {
    for options in [
        r#"{"rank_constant": 1000000000}"#,
        r#"{"weights": [1e300, 1e300]}"#,
        r#"{"weights": [1e-300, 1e-300], "rank_constant": 1000000000}"#,
    ] {
        let rows = fused(options, &[&[3, 2, 1], &[3, 2, 1]]);
        assert_eq!(Vec::from_iter(rows.iter().map(|it| it.0)), [3, 2, 1], "{options}");
        assert!(rows.is_sorted_by(|better, worse| better.1 > worse.1), "{options}");
    }
}

#[test]
fn equal_sums_of_a_fusion_tie_although_floats_would_part_them() {
    // Row `n` has the ranks 1 to 16 in turn, and so adds the same terms in another order.
    let lists = Vec::from_iter((0..16).map(|n| Vec::from_iter((0..16).map(|at| (at + n) % 16))));
    let rows = fused("{}", &Vec::from_iter(lists.iter().map(Vec::as_slice)));
    assert_eq!(rows, Vec::from_iter((0..16).map(|id| (id, rows[0].1))));
}
