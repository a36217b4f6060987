//! What each operator matches among the three documents of [`LIBRARY`].

use freshet_model::{Error, Filter};

use crate::fixture::{LIBRARY, Namespace, assert_refusals};

pub fn bind(namespace: &Namespace, filter: &str) -> Result<Filter, Error> {
    let queries = namespace.query(format!(r#"{{"top_k": 1, "filters": {filter}}}"#))?;
    Ok(queries[0].filter.clone().expect("a filter"))
}

#[test]
fn operators_match_as_documented_and_not_is_their_complement() {
    let table = r#"
        1   | ["year", "Eq", 1990]
        3   | ["year", "Eq", null]
        23  | ["year", "NotEq", 1990]
        12  | ["year", "NotEq", null]
        3   | ["tags", "Eq", null]
        12  | ["year", "In", [2020, 1990, 2020]]
            | ["year", "In", []]
        123 | ["year", "NotIn", []]
        13  | ["year", "NotIn", [2020]]
        13  | ["year", "Lt", 2020]
        123 | ["year", "Lte", 2020]
            | ["year", "Lt", null]
        3   | ["year", "Lte", null]
        2   | ["year", "Gt", 1990]
        12  | ["year", "Gte", 1990]
        12  | ["year", "Gt", null]
        123 | ["year", "Gte", null]
        2   | ["score", "Eq", 2]
        2   | ["title", "Gt", "z"]
        13  | ["open", "Lt", true]
        2   | ["copies", "Gt", 9223372036854775808]
        2   | ["at", "Eq", "2024-03-02"]
        1   | ["key", "Eq", "00000000-0000-0000-0000-00000000000A"]
        12  | ["id", "Lt", 3]
            | ["id", "Eq", null]
        1   | ["tags", "Contains", "x"]
        23  | ["tags", "NotContains", "x"]
        1   | ["tags", "ContainsAny", ["y", "z"]]
        123 | ["tags", "NotContainsAny", []]
        1   | ["tags", "In", "x"]
        23  | ["tags", "NotIn", ["x"]]
        1   | ["pages", "AnyLt", 9]
        12  | ["pages", "AnyLte", 9]
        2   | ["pages", "AnyGt", 5]
        12  | ["pages", "AnyGte", 5]
        1   | ["tags", "AnyGte", ""]
            | ["body", "ContainsAnyToken", " "]
            | ["body", "ContainsAllTokens", " "]
        1   | ["tags", "Eq", ["x", "y"]]
            | ["tags", "Eq", ["y", "x"]]
        2   | ["tags", "Eq", []]
        13  | ["pages", "NotEq", [9]]
        1   | ["title", "Glob", "a*"]
        2   | ["title", "Glob", "é"]
        23  | ["title", "NotIGlob", "A"]
        1   | ["tags", "Glob", "{y,z}"]
        123 | ["And", []]
            | ["Or", []]
        1   | ["And", [["year", "Gt", 0], ["year", "Lt", 2000]]]
        1   | ["And", [["pages", "AnyGt", 4], ["pages", "AnyLt", 2]]]
        23  | ["Or", [["id", "Eq", 3], ["open", "Eq", true]]]"#;
    let library = Namespace::with(LIBRARY);
    for (expected, text) in table.lines().filter_map(|line| line.split_once('|')) {
        let filter = bind(&library, text).unwrap();
        let complement = bind(&library, &format!(r#"["Not", {text}]"#)).unwrap();
        for (id, document) in "123".chars().zip(&library.documents) {
            assert_eq!(filter.matches(document), expected.contains(id), "{text} on {id}");
            assert_eq!(complement.matches(document), !expected.contains(id), "not {text} on {id}");
        }
    }
    for operator in ["ContainsAnyToken", "ContainsAllTokens"] {
        let text = format!(r#"["body", "{operator}", "§"]"#);
        let filter = bind(&library, &text).unwrap();
        assert!(!library.documents.iter().any(|document| filter.matches(document)), "{text}");
        assert!(bind(&library, &format!(r#"["Not", {text}]"#)).is_err(), "not {text}");
    }
}

#[test]
fn bad_filters_are_refused() {
    let table = r#"
        400 | filter error in key `tags`: type mismatch, ContainsAny expects []string, but got 'x' | ["tags", "ContainsAny", "x"]
        400 | type mismatch, NotContains expects string, but got ['x'] | ["tags", "NotContains", ["x"]]
        400 | key `nope`: attribute not found | ["nope", "Eq", null]
        400 | not filterable | ["body", "Eq", "text"]
        400 | vector | ["vector", "Eq", [1]]
        400 | vector | ["vector", "Lt", null]
        400 | expects int | ["year", "Gt", 1.5]
        400 | expects int | ["year", "Eq", "1990"]
        400 | expects uint | ["id", "Gt", -1]
        400 | expects []int | ["year", "In", 1990]
        400 | expects []int | ["year", "In", null]
        400 | expects []int | ["year", "In", [1, null]]
        400 | expects string | ["tags", "Contains", null]
        400 | expects a literal []string or null | ["tags", "Eq", "x"]
        400 | expects datetime | ["at", "Lt", "yesterday"]
        400 | does not apply | ["title", "Contains", "a"]
        400 | does not apply | ["pages", "Lt", 1]
        400 | invalid pattern | ["title", "Glob", "[a"]
        400 | only to strings | ["year", "Glob", "1*"]
        400 | neither `glob` nor `filterable` | ["body", "IGlob", "a*"]
        400 | `regex` is not enabled | ["title", "Regex", "a"]
        400 | `fuzzy` is not enabled | ["title", "Fuzzy", "abc", {"max_edit_distance": [{"min_query_chars": 3, "distance": 0}]}]
        400 | at least 3 x | ["title", "Fuzzy", "abc", {"max_edit_distance": [{"min_query_chars": 5, "distance": 1}]}]
        400 | one word | ["body", "ContainsNear", ["a", {"prefix": "b c"}], {"within": 1}]
        400 | each with a token | ["body", "ContainsNear", ["a", {"any": []}], {"within": 1}]
        400 | inside another | ["body", "ContainsNear", ["a", {"any": [{"any": ["b"]}]}], {"within": 1}]
        400 | or else `same` | ["body", "ContainsNear", ["a", "b"], {"within": 1, "same": "sentence"}]
        400 | is not enabled | ["title", "ContainsAllTokens", "a", {"last_as_prefix": true}]
        400 | takes no options | ["body", "ContainsTokenSequence", "a", {"last_as_prefix": true}]
        400 | needs the option `within` | ["body", "ContainsNear", ["a", "b"]]
        400 | 2 to 8 phrases | ["body", "ContainsNear", ["a"], {"within": 1}]
        400 | each with a token | ["body", "ContainsNear", ["a", "?"], {"within": 1}]
        400 | may be at most | ["body", "ContainsNear", ["a", "b"], {"within": 4294967296}]
        422 | unknown variant `eq` | ["year", "eq", 1]
        422 | expected [attribute | ["year", "Eq"]
        422 | expected [attribute | ["year", "Eq", 1, 2]
        422 | expected a string | [["year", "Eq", 1]]
        422 | expected [attribute | []
        422 | expected [attribute | ["Not", ["And", []], 1]
        422 | expected [attribute | ["Xor", []]
        422 | expected [attribute | ["And", ["year", "Eq", 1]]
        422 | expected [attribute | {"year": 1}
        422 | unknown field | ["year", "Eq", {"a": 1}]"#;
    let library = Namespace::with(LIBRARY);
    assert_refusals(table, |filter| bind(&library, filter));
}

#[test]
fn nesting_stops_at_32_whatever_the_depth() {
    let library = Namespace::with(LIBRARY);
    for (open, close) in [(r#"["Not","#, "]"), (r#"["And",["#, "]]")] {
        let nested =
            |depth| format!(r#"{}["id","Eq",1]{}"#, open.repeat(depth), close.repeat(depth));
        assert!(bind(&library, &nested(32)).is_ok());
        let table = "400 | at most 32 deep | 33 \n 400 | at most 32 deep | 100000";
        assert_refusals(table, |depth| bind(&library, &nested(depth.parse().unwrap())));
    }
}

#[test]
fn an_attribute_may_be_named_like_a_connective() {
    let namespace = Namespace::with(r#"{"upsert_rows": [{"id": 1, "And": 5}]}"#);
    assert!(bind(&namespace, r#"["And", "Eq", 5]"#).unwrap().matches(&namespace.documents[0]));
}

#[test]
fn conditions_compare_the_stored_document_with_the_incoming_row() {
    // Stored is document 1. The columns: with document 1 incoming, with 2, with 3, for a delete.
    let table = r#"
        -y-- | ["year", "Lt", {"$ref_new": "year"}]
        yy-- | ["year", "Lte", {"$ref_new": "year"}]
        --yy | ["year", "Gt", {"$ref_new": "year"}]
        y--- | ["id", "Eq", {"$ref_new": "id"}]
        y--- | ["tags", "ContainsAny", {"$ref_new": "tags"}]
        -yyy | ["Not", ["And", [["open", "Eq", false], ["title", "Eq", {"$ref_new": "title"}]]]]
        ---- | ["Or", [["id", "Eq", null], ["title", "In", {"$ref_new": "tags"}]]]"#;
    let library = Namespace::with(LIBRARY);
    let condition =
        |text: &str| library.bind(format!(r#"{{"deletes":[],"delete_condition":{text}}}"#));
    for (expected, text) in table.lines().filter_map(|line| line.split_once('|')) {
        let bound = condition(text).unwrap().unwrap().delete_condition.unwrap();
        let incoming = library.documents.iter().map(Some).chain([None]);
        let held =
            incoming.map(|row| if bound.holds(&library.documents[0], row) { 'y' } else { '-' });
        assert_eq!(held.collect::<String>(), expected.trim(), "{text}");
    }
    let table = r#"
        400 | key `nope`: attribute not found | ["year", "Lt", {"$ref_new": "nope"}]
        400 | expects int, but got `title` | ["year", "Lt", {"$ref_new": "title"}]
        400 | expects int, but got `pages` | ["year", "Lt", {"$ref_new": "pages"}]"#;
    assert_refusals(table, condition);
}

#[test]
fn patterns_are_bounded_in_size_and_in_number() {
    let namespace = Namespace::with(
        r#"{"upsert_rows": [{"id": 1, "a": "x"}], "schema": {"a": {"regex": true, "glob": true}}}"#,
    );
    let many = |count| format!(r#"["Or", [{}]]"#, vec![r#"["a", "Regex", "x"]"#; count].join(","));
    assert!(bind(&namespace, &many(32)).is_ok());
    let table = format!(
        r#"400 | at most 32 | {}
        400 | size limit | ["a", "Regex", "(\\w{{100}}){{100}}"]
        400 | look-around | ["a", "Regex", "(?=a)"]
        400 | invalid pattern | ["a", "Glob", "{}a{}"]
        400 | at most 8192 | ["a", "Glob", "{}"]"#,
        many(33),
        "{a,".repeat(2000),
        "}".repeat(2000),
        "*".repeat(8193),
    );
    assert_refusals(&table, |filter| bind(&namespace, filter));
}

#[test]
fn the_size_of_a_filter_is_bounded() {
    let library = Namespace::with(LIBRARY);
    let clauses = |count| format!(r#"["Or",[{}]]"#, vec![r#"["id","Eq",1]"#; count].join(","));
    assert!(bind(&library, &clauses(16_383)).is_ok());
    assert_refusals("400 | at most 16384 clauses |", |_| bind(&library, &clauses(16_384)));
    let list = |count: &str| format!(r#"["id","In",[{}1]]"#, "1,".repeat(count.parse().unwrap()));
    let table = "400 | at most 2097152 entries | 2097152 \n 413 | at most 16777216 bytes | 9000000";
    assert_refusals(table, |count| bind(&library, &list(count)));
}

#[test]
fn a_write_cannot_order_against_null() {
    let table = r#"
        400 | infinity | {"delete_by_filter": ["score", "Gte", null]}
        400 | infinity | {"delete_by_filter": ["Not", ["score", "Lt", null]]}
        400 | infinity | {"patch_by_filter": {"filters": ["score", "Gt", null], "patch": {"year": 1}}}
        400 | infinity | {"deletes": [1], "delete_condition": ["score", "Lte", null]}
        accepted | | {"delete_by_filter": ["score", "NotEq", null]}"#;
    let library = Namespace::with(LIBRARY);
    assert_refusals(table, |body| library.bind(body));
}
