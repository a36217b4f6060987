//! The OpenAPI description agrees with the parser, and its copy in `docs/` with the code.

use std::collections::BTreeSet;

use freshet_api::{openapi, parse_query, parse_recall, parse_schema_update, parse_write};
use freshet_model::Error;

use crate::fixture::json;

/// The names that serde lists when it refuses an unknown one.
fn listed<T>(refusal: Result<T, Error>) -> BTreeSet<String> {
    let message = refusal.err().expect("a refusal").to_string();
    let (_, names) = message.split_once("expected one of").expect("a list of names");
    names.split('`').skip(1).step_by(2).map(Into::into).collect()
}

#[test]
fn each_request_is_described_with_exactly_the_fields_that_the_parser_takes() {
    let schemas = &json(&openapi())["components"]["schemas"];
    let described = |names: &[&str]| -> BTreeSet<String> {
        let properties = |name: &&str| schemas[name]["properties"].as_object().unwrap().keys();
        names.iter().flat_map(properties).cloned().collect()
    };
    let unknown = br#"{"unknown": {"unknown": 1}}"#;
    assert_eq!(described(&["Batch", "Copy", "Branch"]), listed(parse_write(unknown)));
    assert_eq!(described(&["Query", "MultiQuery"]), listed(parse_query(unknown)));
    assert_eq!(described(&["Declaration"]), listed(parse_schema_update(unknown)));
    assert_eq!(described(&["RecallTest"]), listed(parse_recall(unknown)));

    let operators = schemas["Filter"]["anyOf"][0]["prefixItems"][1]["enum"].clone();
    let operators: BTreeSet<String> = serde_json::from_value(operators).unwrap();
    assert_eq!(operators, listed(parse_query(br#"{"filters": ["a", "unknown", 1]}"#)));
}

#[test]
fn the_copy_in_the_documentation_is_current() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");
    if std::env::var_os("FRESHET_REGENERATE").is_some() {
        std::fs::write(path, openapi()).unwrap();
    }
    let current = std::fs::read(path).unwrap() == openapi();
    assert!(current, "run `FRESHET_REGENERATE=1 cargo test -p freshet-api openapi`");
}
