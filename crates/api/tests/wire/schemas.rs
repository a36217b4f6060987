//! Inference, declarations and updates.

use std::sync::Arc;

use freshet_api::parse_schema_update;
use freshet_model::{Error, Name};
use serde_json::json;

use crate::fixture::{LIBRARY, Namespace, assert_refusals};

#[test]
fn types_are_inferred_from_the_whole_request() {
    let namespace = Namespace::with(
        r#"{"upsert_rows": [{"id": "a", "n": 1, "f": 1, "e": 1, "l": [], "never": null, "empty": []},
                            {"id": "b", "n": -2, "f": 1.0, "l": [1], "s": "2024-01-01"}],
            "patch_rows": [{"id": "c", "e": 1e3, "l": [0.5], "b": [true]}]}"#,
    );
    let described = namespace.described();
    let types = described.as_object().unwrap().iter();
    let types: Vec<_> = types.map(|(name, entry)| format!("{name} {}", entry["type"])).collect();
    assert_eq!(
        types.join(", ").replace('"', ""),
        "b []bool, e float, empty []unknown, f float, id string, l []float, n int, s string"
    );
    assert!(
        namespace.rows().starts_with(r#"[{"id":"a","n":1,"f":1.0,"e":1.0,"l":[],"empty":[]},"#)
    );
}

#[test]
fn a_write_that_adds_nothing_keeps_the_same_schema() {
    let mut namespace = Namespace::with(LIBRARY);
    let before = namespace.schema().clone();
    assert!(Arc::ptr_eq(&before, &namespace.write(LIBRARY).schema));
    let repeated = json!({"schema": namespace.described()}).to_string();
    assert!(Arc::ptr_eq(&before, &namespace.write(&repeated).schema));
}

#[test]
fn options_change_in_place_and_those_left_out_stay() {
    let mut namespace = Namespace::with(LIBRARY);
    let defaults = json!({
        "tokenizer": "word_v4", "language": "english", "stemming": false, "remove_stopwords": false,
        "case_sensitive": false, "ascii_folding": false, "max_token_length": 39,
        "k1": 1.2, "b": 0.75, "k3": 8.0,
    });
    let text = json!({"type": "string", "filterable": false, "full_text_search": defaults});
    assert_eq!(namespace.described()["body"], text);

    namespace.write(r#"{"schema": {"year": {"filterable": false}, "body": {"filterable": true}}}"#);
    namespace.write(r#"{"schema": {"year": "int", "title": {"full_text_search": {"k1": 1.5}}}}"#);
    let described = namespace.described();
    assert_eq!(described["year"]["filterable"], false);
    assert_eq!(described["body"]["filterable"], true);
    assert_eq!(described["body"]["full_text_search"], defaults);
    assert_eq!(described["title"]["filterable"], true);
    assert_eq!(described["title"]["full_text_search"]["k1"], 1.5);

    namespace
        .write(r#"{"schema": {"title": {"full_text_search": {"tokenizer": "word_v3", "b": 0}}}}"#);
    namespace.write(r#"{"schema": {"title": {"full_text_search": {"stemming": true}}}}"#);
    let mut replaced = defaults;
    (replaced["tokenizer"], replaced["stemming"]) = (json!("word_v3"), json!(true));
    assert_eq!(namespace.described()["title"]["full_text_search"], replaced);
}

/// It compares text, since to parse the reply would round it again.
#[test]
fn a_text_option_keeps_its_last_digit() {
    let comes_back = |k1: f64| {
        let mut namespace = Namespace::with(LIBRARY);
        let schema = json!({"title": {"full_text_search": {"k1": k1}}});
        namespace.write(&json!({"schema": schema}).to_string());
        let described = freshet_api::render_schema(namespace.schema());
        String::from_utf8_lossy(&described).contains(&format!(r#""k1":{k1},"#))
    };
    assert!(comes_back(1.25));
    assert!(comes_back(1.208_899_598_058_064_1));
}

#[test]
fn a_recall_target_is_rounded_up_to_a_hundredth_and_stays_until_it_is_changed() {
    let mut namespace = Namespace::with(LIBRARY);
    for (ann, shown) in [
        (json!({"recall_target": 0.9}), 0.9),
        (json!(true), 0.9),
        (json!({"recall_target": 0.951}), 0.96),
        (json!({"distance_metric": "cosine_distance"}), 0.96),
        (json!({"recall_target": f64::from(0.99_f32)}), 0.99),
    ] {
        namespace.write(&json!({"schema": {"vector": {"ann": ann}}}).to_string());
        assert_eq!(namespace.described()["vector"]["ann"], json!({"recall_target": shown}));
    }
}

#[test]
fn a_schema_update_needs_its_namespace() {
    let request = parse_schema_update(br#"{"new": "uuid"}"#).unwrap();
    let name = Name::new("test").unwrap();
    assert_eq!(request.bind(&name, None).unwrap_err(), Error::NotFound("test".into()));
    let batch = request.bind(&name, Some(Namespace::with(LIBRARY).schema())).unwrap().unwrap();
    assert!(batch.schema.attribute("new").is_some());
}

#[test]
fn bad_declarations_are_refused() {
    let table = r#"
        400 | type of `year` from int to uint | "year": "uint"
        400 | type of `score` from float to int | "score": "int"
        400 | type of `id` | "id": "string"
        400 | uint, string or uuid | "id": "int"
        400 | `id` is always filterable | "id": {"filterable": false}
        400 | type of `vector` | "vector": {"type": "[3]f32", "ann": true}
        400 | type of `vector` | "vector": {"type": "[2]f16", "ann": true}
        400 | "ann": true | "vector": "[2]f32"
        400 | "ann": true | "vector": {"type": "[2]f32", "ann": false}
        400 | distance_metric | "vector": {"ann": {"distance_metric": "euclidean_squared"}}
        400 | `recall_target` | "vector": {"ann": {"recall_target": 0.899}}
        400 | `recall_target` | "vector": {"ann": {"recall_target": 1}}
        400 | `recall_target` | "vector": {"ann": {"recall_target": "0.95"}}
        400 | vector type | "vector": "string"
        400 | vector type | "new": {"type": "string", "ann": true}
        400 | dimensions | "new": {"type": "[0]f32", "ann": true}
        400 | cannot add the vector `new` | "new": {"type": "[2]f32", "ann": true}
        400 | needs a `type` | "new": {"filterable": false}
        400 | not a string | "year": {"full_text_search": true}
        400 | unknown field `stem` | "title": {"full_text_search": {"stem": true}}
        400 | unknown variant `latin` | "title": {"full_text_search": {"language": "latin"}}
        400 | `word_v2` is not supported | "title": {"full_text_search": {"tokenizer": "word_v2"}}
        400 | from 1 to 254 | "title": {"full_text_search": {"max_token_length": 255}}
        400 | above 0 | "title": {"full_text_search": {"k1": 0}}
        400 | from 0 to 1 | "title": {"full_text_search": {"b": 1.1}}
        400 | `case_sensitive` | "title": {"full_text_search": {"case_sensitive": true, "stemming": true}}
        400 | no stop words | "title": {"full_text_search": {"language": "tamil", "remove_stopwords": true}}
        400 | []string | "title": {"full_text_search": {"tokenizer": "pre_tokenized_array"}}
        400 | must not start with `$` | "$new": "int"
        400 | given twice | "new": "int", "new": "int"
        400 | 1 to 10752 dimensions | "new": "[][0]f32"
        422 | unknown type | "new": "{}f32"
        400 | `[]bytes` is not supported | "new": "[]bytes"
        400 | cannot be `filterable` | "new": {"type": "bytes", "filterable": true}
        400 | not a string | "year": {"regex": true}
        400 | option for text | "id": {"glob": true}
        400 | no other option | "title": {"drop": true, "type": "string"}
        400 | must be true | "title": {"drop": false}
        400 | cannot drop `id` | "id": {"drop": true}
        422 | unknown type `text` | "new": "text"
        422 | unknown field `indexed` | "new": {"type": "int", "indexed": true}
        422 | schema.new | "new": 5
        422 | boolean or an object | "title": {"full_text_search": "yes"}"#;
    let library = Namespace::with(LIBRARY);
    assert_refusals(table, |entries| library.bind(format!(r#"{{"schema": {{{entries}}}}}"#)));
}

#[test]
fn a_namespace_holds_1024_attributes_and_no_more() {
    let attributes: String = (0..1024).map(|index| format!(r#","a{index}":1"#)).collect();
    let full = Namespace::with(&format!(
        r#"{{"distance_metric":"cosine_distance","upsert_rows":[{{"id":1,"vector":[1]{attributes}}}]}}"#
    ));
    let table = r#"400 | at most 1024 attributes | {"patch_rows": [{"id": 1, "more": 1}]}"#;
    assert_refusals(table, |body| full.bind(body));
}

#[test]
fn a_schema_may_be_at_both_its_limits() {
    let vectors = (0..8).map(|n| format!(r#""v{n}": {{"type": "[2]f32", "ann": true}}"#));
    let declarations = vectors.chain((0..1024).map(|n| format!(r#""a{n}": "int""#)));
    let write = format!(
        r#"{{"create_namespace": true, "distance_metric": "cosine_distance",
             "schema": {{"id": "uint", {}}}}}"#,
        Vec::from_iter(declarations).join(",")
    );
    Namespace::with(&write).write(&write);
}

#[test]
fn an_object_in_any_row_makes_a_new_attribute_json() {
    for other in [r#""unknown""#, "1", "0.5", "[]", "[true]", "[[1]]"] {
        for [first, second] in [[other, r#"{"a": 1}"#], [r#"[{"a": 1}]"#, other]] {
            let rows = format!(r#"[{{"id": 1, "c": {first}}}, {{"id": 2, "c": {second}}}]"#);
            let namespace = Namespace::with(&format!(r#"{{"upsert_rows": {rows}}}"#));
            assert_eq!(namespace.described()["c"]["type"], "json", "{rows}");
        }
    }
}
