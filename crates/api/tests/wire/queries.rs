//! Queries, recall measurements and listings.

use freshet_api::{ListRequest, ReplyOptions, parse_list, parse_query, parse_recall};
use freshet_model::{
    Aggregate, Effort, Field, Output, Projection, Query, Ranking, RecallTarget, Vector, VectorId,
};

use crate::fixture::{LIBRARY, Namespace, assert_refusals};

fn output(body: &str) -> Output {
    Namespace::with(LIBRARY).query(body).expect("a valid query").remove(0).output
}

#[test]
fn the_limit_has_three_spellings_and_the_default_order_is_by_id() {
    let ranking = Ranking::Field { field: Field::Id, descending: false };
    let expected =
        Output::Rows { ranking, offset: 9_995, limit: 5, projection: Projection::default() };
    for limit in [r#""top_k": 5"#, r#""limit": 5"#, r#""limit": {"total": 5}, "filters": null"#] {
        assert_eq!(output(&format!(r#"{{{limit}, "offset": 9995}}"#)), expected);
    }
}

#[test]
fn a_query_vector_is_numbers_or_base64() {
    for (rank_by, effort) in
        [(r#""ANN", [1, 0.5]"#, Effort::USUAL), (r#""kNN", "AACAPwAAAD8=""#, Effort::Exact)]
    {
        let expected = Ranking::Nearest {
            attribute: VectorId::FIRST,
            vector: Vector([1.0, 0.5].into()),
            effort,
            after: None,
        };
        let output = output(&format!(r#"{{"top_k": 1, "rank_by": ["vector", {rank_by}]}}"#));
        assert!(matches!(output, Output::Rows { ranking, .. } if ranking == expected));
    }
}

/// Only a vector under `rank_by` takes the short way, so `order_by` shows what the parser would say.
#[test]
fn numbers_that_are_read_in_one_pass_mean_what_they_do_to_the_parser() {
    let pieces = ["", "0", "7", "-", "+", ".", "e", "E9", "e99", ",", " ", "\x0c", "]", "[", "inf"];
    for choice in 0..pieces.len().pow(4) {
        let piece = |place| pieces[choice / pieces.len().pow(place) % pieces.len()];
        let numbers = String::from_iter((0..4).map(piece));
        let [short, long] = [r#" "rank_by""#, r#""order_by""#].map(|field| {
            let body = format!(r#"{{{field}: ["v", "ANN", [{numbers}]], "top_k": 1}}"#);
            format!("{:?}", parse_query(body.as_bytes()))
        });
        assert_eq!(short, long, "{numbers}");
    }
}

#[test]
fn any_mention_of_after_or_offset_makes_a_page_and_otherwise_the_target_decides() {
    let efforts = |body: String| {
        let effort = |query: Query| match query.output {
            Output::Rows { ranking: Ranking::Nearest { effort, .. }, .. } => effort,
            other => panic!("{other:?}"),
        };
        Vec::from_iter(Namespace::with(LIBRARY).query(&body).unwrap().into_iter().map(effort))
    };
    let nearest = r#""top_k": 1, "rank_by": ["vector", "ANN", [1, 0]]"#;
    for (more, effort) in [
        (r#""offset": 0"#, Effort::Page),
        (r#""offset": null"#, Effort::Page),
        (r#""after": null, "recall_target": 0.9"#, Effort::Page),
        (r#""recall_target": 0.9"#, Effort::Target(RecallTarget::LOWEST)),
    ] {
        assert_eq!(efforts(format!("{{{nearest}, {more}}}")), [effort], "{more}");
    }
    let fused =
        format!(r#""queries": [{{{nearest}}}, {{{nearest}}}], "rerank_by": ["RRF"], "limit": 1"#);
    assert_eq!(efforts(format!("{{{fused}}}")), [Effort::USUAL; 2]);
    assert_eq!(efforts(format!(r#"{{{fused}, "offset": 0}}"#)), [Effort::Page; 2]);
}

#[test]
fn only_an_approximate_query_that_promises_no_recall_takes_a_share_of_the_clusters() {
    let nearest = r#""top_k": 1, "rank_by": ["vector", "ANN", [1, 0]]"#;
    let effort = |more: &str| {
        let body = format!(r#"{{{nearest}, "cluster_share": 0.05{more}}}"#);
        match Namespace::with(LIBRARY).query(&body).unwrap().remove(0).output {
            Output::Rows { ranking: Ranking::Nearest { effort, .. }, .. } => effort,
            other => panic!("{other:?}"),
        }
    };
    assert!(matches!(effort(""), Effort::NearestClusters(share) if share.of(1001) == 51));
    assert_eq!(effort(r#", "offset": 0"#), Effort::Page);
    let table = r#"
        400 | `cluster_share` must be | {NEAREST, "cluster_share": 0}
        400 | `cluster_share` must be | {NEAREST, "cluster_share": 5}
        400 | `cluster_share` must be | {NEAREST, "cluster_share": "0.5"}
        400 | `cluster_share` promises no recall | {NEAREST, "cluster_share": 0.5, "recall_target": 0.9}
        400 | `cluster_share` is only | {"top_k": 1, "rank_by": ["vector", "kNN", [1, 0]], "cluster_share": 0.5}
        400 | `cluster_share` cannot stand beside | {"queries": [{NEAREST}], "cluster_share": 0.5}"#;
    assert_refusals(table, |body| parse_query(body.replace("NEAREST", nearest).as_bytes()));
}

#[test]
fn only_an_approximate_query_takes_a_recall_target() {
    let nearest = r#""top_k": 1, "rank_by": ["vector", "ANN", [1, 0]]"#;
    let body = format!(r#"{{{nearest}, "recall_target": 0.97}}"#);
    let (request, _) = parse_query(body.as_bytes()).unwrap();
    assert_eq!(request.0[0].recall_target.map(|target| target.share()), Some(0.97));
    let table = r#"
        400 | `recall_target` must be | {NEAREST, "recall_target": 0.991}
        400 | `recall_target` must be | {NEAREST, "recall_target": 95}
        400 | `recall_target` must be | {NEAREST, "recall_target": true}
        400 | `recall_target` is only | {"top_k": 1, "recall_target": 0.9}
        400 | `recall_target` is only | {"top_k": 1, "rank_by": ["vector", "kNN", [1, 0]], "recall_target": 0.9}
        400 | `recall_target` cannot stand beside | {"queries": [{NEAREST}], "recall_target": 0.9}"#;
    assert_refusals(table, |body| parse_query(body.replace("NEAREST", nearest).as_bytes()));
}

#[test]
fn attributes_are_included_or_excluded_by_name() {
    let namespace = Namespace::with(
        r#"{"distance_metric": "cosine_distance", "upsert_rows": [{"id": 1, "vector": [1], "a": 1, "b": 2}]}"#,
    );
    for (field, vector, attributes) in [
        (r#""include_attributes": true"#, true, vec![0, 1]),
        (r#""include_attributes": false"#, false, vec![]),
        (r#""include_attributes": ["b", "id", "a", "b"]"#, false, vec![0, 1]),
        (r#""include_attributes": ["vector"]"#, true, vec![]),
        (r#""exclude_attributes": ["vector", "a", "unknown"]"#, false, vec![1]),
    ] {
        let query = namespace.query(format!(r#"{{"top_k": 1, {field}}}"#)).unwrap().remove(0);
        let Output::Rows { projection, .. } = query.output else { panic!("{field}") };
        let ids: Vec<_> = projection.attributes.iter().map(|id| id.0).collect();
        assert_eq!((!projection.vectors.is_empty(), ids), (vector, attributes), "{field}");
    }
}

#[test]
fn a_multi_query_keeps_its_order_and_its_options() {
    let body = r#"{"queries": [{"aggregate_by": {"z": ["Count", "id"], "a": ["Sum", "id"]}}, {"top_k": 1}],
        "vector_encoding": "base64", "consistency": {"level": "eventual", "max_staleness_seconds": 5}}"#;
    let (request, options) = parse_query(body.as_bytes()).unwrap();
    assert_eq!(
        (request.0.len(), options),
        (2, ReplyOptions { base64_vectors: true, multi: true, fusion: None })
    );
    let aggregates =
        vec![("z".into(), Aggregate::Count), ("a".into(), Aggregate::Sum(Field::Id.into()))];
    assert_eq!(output(body), Output::Aggregates(aggregates));
}

#[test]
fn bad_queries_are_refused() {
    let table = r#"
        400 | needs `top_k` or `limit` | {}
        400 | from 1 to 10000 | {"top_k": 0}
        400 | from 1 to 10000 | {"limit": {"total": 10001}}
        400 | give only one | {"top_k": 1, "limit": 1}
        400 | at most 10000 | {"top_k": 2, "offset": 9999}
        400 | at most 10000 | {"top_k": 2, "offset": 18446744073709551615}
        422 | top_k: invalid value | {"top_k": -1}
        422 | limit: invalid type | {"limit": "1"}
        422 | unknown field `vector` | {"top_k": 1, "vector": [1, 1]}
        422 | invalid type: string "eventual", expected struct Consistency | {"top_k": 1, "consistency": "eventual"}
        422 | unknown variant `weak`, expected `strong` or `eventual` | {"top_k": 1, "consistency": {"level": "weak"}}
        422 | unknown variant `hex` | {"top_k": 1, "vector_encoding": "hex"}
        400 | only for the `eventual` | {"top_k": 1, "consistency": {"level": "strong", "max_staleness_seconds": 1}}
        400 | the namespace's | {"top_k": 1, "distance_metric": "euclidean_squared"}
        400 | must have 2 dimensions | {"top_k": 1, "rank_by": ["vector", "ANN", [1]]}
        400 | finite | {"top_k": 1, "rank_by": ["vector", "ANN", [1, null]]}
        400 | not a vector | {"top_k": 1, "rank_by": ["year", "ANN", [1, 1]]}
        400 | attribute not found | {"top_k": 1, "rank_by": ["nope", "asc"]}
        400 | not filterable | {"top_k": 1, "rank_by": ["body", "asc"]}
        400 | array | {"top_k": 1, "rank_by": ["tags", "desc"]}
        400 | vector | {"top_k": 1, "rank_by": ["vector", "desc"]}
        422 | rank_by: expected | {"top_k": 1, "rank_by": ["year", "up"]}
        400 | attribute not found | {"top_k": 1, "include_attributes": ["nope"]}
        400 | exclude_attributes | {"top_k": 1, "include_attributes": true, "exclude_attributes": []}
        400 | with `rank_by` | {"aggregate_by": {"n": ["Count"]}, "rank_by": ["id", "asc"]}
        400 | with `include_attributes` | {"aggregate_by": {"n": ["Count"]}, "include_attributes": true}
        400 | not a number | {"aggregate_by": {"n": ["Sum", "pages"]}}
        400 | 1 to 8 | {"aggregate_by": {}}
        400 | at most 8 | {"aggregate_by": {"1":[],"2":[],"3":[],"4":[],"5":[],"6":[],"7":[],"8":[],"9":[]}}
        422 | aggregate_by.n | {"aggregate_by": {"n": ["Mean", "year"]}}
        400 | 1 to 16 | {"queries": []}
        400 | at most 16 | {"queries": [{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}]}
        400 | `top_k` cannot stand beside | {"queries": [{"top_k": 1}], "top_k": 1}
        400 | belongs to the whole request | {"queries": [{"queries": [{"top_k": 1}]}]}
        400 | attribute not found | {"queries": [{"top_k": 1}, {"top_k": 1, "rank_by": ["nope", "asc"]}]}
        400 | is not enabled | {"top_k": 1, "rank_by": ["title", "BM25", "text"]}
        400 | expecting string | {"top_k": 1, "rank_by": ["body", "BM25", ["text"]]}
        422 | unknown field | {"top_k": 1, "rank_by": ["body", "BM25", "text", {"prefix": true}]}
        400 | no such attribute of the type | {"top_k": 1, "rank_by": ["v", "SparseKNN", {"a": 1}]}
        400 | must not be negative | {"top_k": 1, "rank_by": ["Product", -1, ["body", "BM25", "a"]]}
        400 | cannot stand inside | {"top_k": 1, "rank_by": ["Sum", [["vector", "ANN", [1, 2]]]]}
        400 | must not be negative | {"top_k": 1, "rank_by": ["Sum", [["Attribute", "year"], 5]]}
        400 | under `Dist` | {"top_k": 1, "rank_by": ["Max", [0, ["Attribute", "at"]]]}
        400 | not a number | {"top_k": 1, "rank_by": ["Attribute", "title"]}
        400 | origin of type datetime | {"top_k": 1, "rank_by": ["Dist", ["Attribute", "at"], 5]}
        400 | above 0 | {"top_k": 1, "rank_by": ["Decay", ["Attribute", "year"], {"midpoint": "6y"}]}
        422 | missing field `midpoint` | {"top_k": 1, "rank_by": ["Saturate", ["Attribute", "year"], {}]}
        400 | array | {"top_k": 1, "rank_by": [["year", "asc"], ["tags", "desc"]]}
        422 | unknown variant `up` | {"top_k": 1, "rank_by": [["year", "up"]]}
        400 | it is an array | {"limit": {"total": 1, "per": {"attributes": ["tags"], "limit": 1}}}
        400 | `limit.per.limit` must be | {"limit": {"total": 1, "per": {"attributes": ["year"], "limit": 0}}}
        400 | it is an array | {"aggregate_by": {"n": ["Min", "pages"]}}
        400 | needs `aggregate_by` | {"top_k": 1, "group_by": ["year"]}
        400 | repeats the label | {"aggregate_by": {"year": ["Count"]}, "group_by": ["year"]}
        400 | needs an array | {"aggregate_by": {"n": ["Count"]}, "group_by": [{"y": ["ForEachUnique", "year"]}]}
        400 | at most one | {"aggregate_by": {"n": ["Count"]}, "group_by": [{"a": ["ForEachUnique", "tags"]}, {"b": ["ForEachUnique", "pages"]}]}
        400 | a returned attribute | {"top_k": 1, "include_attributes": true, "compute_attributes": {"year": ["id", "Eq", 1]}}
        400 | must not start with `$` | {"top_k": 1, "compute_attributes": {"$dist": ["id", "Eq", 1]}}
        400 | must have 2 dimensions | {"top_k": 1, "compute_attributes": {"d": ["vector", "VectorDist", [1]]}}
        400 | `rank_fragments_by` | {"top_k": 1, "compute_attributes": {"h": ["Highlight", "body"]}}
        400 | is not enabled | {"top_k": 1, "compute_attributes": {"h": ["Highlight", "title"]}}
        400 | attribute not found | {"top_k": 1, "rank_by": ["$fragment", "BM25", "a"]}
        400 | two or more | {"queries": [{"top_k": 1}], "limit": 1, "rerank_by": ["RRF"]}
        400 | must stand beside | {"top_k": 1, "rerank_by": ["RRF"]}
        400 | needs a `limit` | {"queries": [{"top_k": 1}, {"top_k": 1}], "offset": 1, "rerank_by": ["RRF"]}
        400 | one positive number | {"queries": [{"top_k": 1}, {"top_k": 1}], "rerank_by": ["RRF", {"weights": [1]}]}
        400 | one positive number | {"queries": [{"top_k": 1}, {"top_k": 1}], "rerank_by": ["RRF", {"weights": [1, 1e308]}]}
        400 | rank_constant | {"queries": [{"top_k": 1}, {"top_k": 1}], "rerank_by": ["RRF", {"rank_constant": 1000000001}]}"#;
    let library = Namespace::with(LIBRARY);
    assert_refusals(table, |body| library.query(body));
}

#[test]
fn recall_has_defaults_and_needs_vectors() {
    for body in ["", "{}"] {
        let request = parse_recall(body.as_bytes()).unwrap();
        assert_eq!((request.samples, request.top_k), (25, 10));
    }
    let table = r#"
        400 | without vectors | {}
        400 | `num` must be | {"num": 0}
        400 | `num` must be 1 or absent | {"num": 2, "rank_by": ["vector", "ANN", [1]]}
        400 | may be at most 100000 | {"num": 11, "top_k": 10000, "include_ground_truth": true}"#;
    let plain = Namespace::with(r#"{"upsert_rows": [{"id": 1}]}"#);
    assert_refusals(table, |body| parse_recall(body.as_bytes())?.bind(plain.schema()));
}

#[test]
fn list_parameters_are_decoded_and_checked() {
    let default = ListRequest { prefix: String::new(), after: None, limit: 100 };
    assert_eq!(parse_list("cursor=&stainless_overload=x"), Ok(default));
    let given = ListRequest { prefix: "a-".into(), after: Some("a-1".into()), limit: 1000 };
    assert_eq!(parse_list("prefix=a%2D&cursor=a-1&page_size=1000"), Ok(given));
    let table = "
        400 | page_size | page_size=0
        400 | page_size | page_size=1001
        400 | page_size | page_size=ten
        400 | cursor | cursor=a%2Fb";
    assert_refusals(table, parse_list);
}

#[test]
fn top_k_cuts_a_fusion_as_limit_does() {
    let options = |cut: &str| {
        let queries = r#""queries": [{"top_k": 5}, {"top_k": 5}], "rerank_by": ["RRF"]"#;
        freshet_api::parse_query(format!("{{{queries}{cut}}}").as_bytes()).map(|it| it.1)
    };
    assert_eq!(options(r#", "top_k": 2"#).unwrap(), options(r#", "limit": 2"#).unwrap());
    assert_refusals(r#"400 | give only one | , "top_k": 2, "limit": 3"#, options);
}

#[test]
fn a_fusion_cannot_give_one_name_to_an_attribute_and_to_a_computed_value() {
    let namespace = Namespace::with(r#"{"upsert_rows": [{"id": 1, "a": 5}]}"#);
    let queries = r#""queries": [{"top_k": 1, "compute_attributes": {"a": ["id", "Eq", 1]}},
        {"top_k": 1, "include_attributes": true}]"#;
    let ask = |more: &str| namespace.query(format!("{{{queries}{more}}}"));
    assert!(ask("").is_ok());
    assert_refusals(r#"400 | which is a returned attribute | , "rerank_by": ["RRF"]"#, ask);
}

#[test]
fn a_fusion_cannot_give_one_name_to_two_computed_values() {
    let namespace = Namespace::with(r#"{"upsert_rows": [{"id": 1}]}"#);
    let query =
        |id: &str| format!(r#"{{"top_k": 1, "compute_attributes": {{"a": ["id", "Eq", {id}]}}}}"#);
    assert_refusals("400 | two different | 2 \n accepted | | 1", |id| {
        namespace.query(format!(
            r#"{{"queries": [{}, {}], "rerank_by": ["RRF"]}}"#,
            query("1"),
            query(id)
        ))
    });
}

#[test]
fn a_given_token_may_be_stored_at_any_length_but_searched_for_only_up_to_the_limit() {
    let schema =
        r#"{"type": "[]string", "full_text_search": {"tokenizer": "pre_tokenized_array"}}"#;
    let row = format!(r#"{{"id": 1, "a": ["{}"]}}"#, "x".repeat(5000));
    let namespace =
        Namespace::with(&format!(r#"{{"schema": {{"a": {schema}}}, "upsert_rows": [{row}]}}"#));
    let ask =
        |bytes| format!(r#"{{"top_k": 1, "rank_by": ["a", "BM25", ["{}"]]}}"#, "x".repeat(bytes));
    assert!(namespace.query(ask(1024)).is_ok());
    assert!(namespace.query(ask(1025)).unwrap_err().to_string().contains("at most 1024 bytes"));
}
