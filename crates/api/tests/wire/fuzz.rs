//! Mutates valid requests, by their structure and by their bytes. Each result must be refused with
//! a short 4xx, or bind to something that the layers below can trust.
//!
//! `FRESHET_FUZZ_CASES` and `FRESHET_FUZZ_SEED` make the run longer or different.

use freshet_api::{parse_recall, parse_schema_update};
use freshet_model::{AttributeId, Batch, Document, Error, Name, Output, Query, Ranking, Source};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use crate::fixture::{LIBRARY, Namespace, json};

const REQUESTS: [&str; 12] = [
    LIBRARY,
    r#"{"upsert_columns": {"id": ["a", "b"], "v": ["AACAPwAAAD8=", [1, 2]], "n": [1, null]},
        "schema": {"id": "string", "v": {"type": "[2]f16", "ann": {"distance_metric": "cosine_distance"}}}}"#,
    r#"{"patch_rows": [{"id": 1, "year": 1, "tags": null}], "patch_columns": {"id": [7], "score": [1]},
        "deletes": [2], "patch_condition": ["year", "Lt", {"$ref_new": "year"}],
        "delete_condition": ["Not", ["tags", "In", {"$ref_new": "tags"}]]}"#,
    r#"{"delete_by_filter": ["Or", [["at", "Gte", "2020-01-01T00:00Z"], ["pages", "AnyLt", 3]]],
        "patch_by_filter": {"filters": ["id", "NotIn", [1, 2]], "patch": {"new": [1.5]}}}"#,
    r#"{"copy_from_namespace": {"source_namespace": "a"}}"#,
    r#"{"rank_by": ["vector", "ANN", [1, 0]], "limit": {"total": 3}, "offset": 1, "include_attributes": ["year"],
        "filters": ["And", [["tags", "ContainsAny", ["x"]], ["score", "Lte", 1], ["score", "Gt", 0]]]}"#,
    r#"{"queries": [{"aggregate_by": {"n": ["Sum", "year"]}}, {"rank_by": ["title", "desc"], "top_k": 1,
        "exclude_attributes": ["a"]}], "consistency": {"level": "eventual"}, "vector_encoding": "base64"}"#,
    r#"{"year": {"type": "int", "filterable": false}, "text": {"type": "[]string", "full_text_search": {}}}"#,
    r#"{"num": 5, "top_k": 3, "filters": ["key", "NotEq", null]}"#,
    r#"{"rank_by": ["Sum", [["body", "BM25", "a b"], ["Decay", ["Dist", ["Attribute", "at"], "2020-01-01"], {"midpoint": "6h"}]]],
        "limit": {"total": 3, "per": {"attributes": ["year"], "limit": 1}},
        "compute_attributes": {"h": ["Highlight", "body", {"fragment_by": "word"}], "d": ["vector", "VectorDist", [1, 0]]}}"#,
    r#"{"aggregate_by": {"n": ["Min", "at"]}, "group_by": ["year", {"t": ["ForEachUnique", "tags"]}], "filters": ["title", "Glob", "a*"]}"#,
    r#"{"rank_by": [["year", "asc"], ["id", "desc"]], "top_k": 1,
        "filters": ["body", "ContainsNear", ["a b", {"any": ["c", {"prefix": "d"}]}], {"same": "sentence"}]}"#,
];

/// Spliced in as text, since a tree cannot hold most of them.
const AWKWARD: &str = r#"null [] {} [[]] [null] "" "=" "====" "\ud800" "\u0000" "é" -0 -1 0.5 1e39 1e999 1e-999
    18446744073709551616 -9223372036854775809 "[4294967296]f32" "[]" "[][]" "-009999-01-01T00:00+25:59"
    "9999-12-31T23:59:60.9Z" "id" "vector" {"$ref_new":"id"} {"$ref_new":"vector"}"#;
const PLACEHOLDER: &str = "awkward";

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

/// A test that fails shows what it printed, and so its seed.
fn seeded_rng() -> StdRng {
    let seed = setting("FRESHET_FUZZ_SEED", 0);
    println!("FRESHET_FUZZ_SEED={seed}");
    StdRng::seed_from_u64(seed)
}

fn random_part<'a>(value: &'a mut Value, rng: &mut StdRng) -> &'a mut Value {
    let length = value.as_array().map(Vec::len).or(value.as_object().map(|map| map.len()));
    let Some(length) = length.filter(|length| *length > 0 && rng.random_bool(0.85)) else {
        return value;
    };
    let index = rng.random_range(0..length);
    let child = match value {
        Value::Object(members) => members.values_mut().nth(index),
        array => array.get_mut(index),
    };
    random_part(child.expect("an index within the length"), rng)
}

fn mutate(requests: &[Value], rng: &mut StdRng) -> Vec<u8> {
    let pick = |rng: &mut StdRng| requests.choose(rng).expect("requests").clone();
    let mut request = pick(rng);
    for _ in 0..rng.random_range(1..3) {
        let donor = random_part(&mut pick(rng), rng).take();
        match (rng.random_range(0..4), random_part(&mut request, rng), donor) {
            (0, Value::Array(elements), _) => drop(elements.pop()),
            (0, Value::Object(members), _) => members.retain(|_, _| rng.random_bool(0.7)),
            (1, Value::Array(elements), donor) => elements.push(donor),
            (1, Value::Object(members), Value::Object(more)) => members.extend(more),
            (2, part, _) => *part = PLACEHOLDER.into(),
            (_, part, donor) => *part = donor,
        }
    }
    let awkward: Vec<_> = AWKWARD.split_whitespace().collect();
    let awkward = awkward.choose(rng).expect("values");
    let mut body = request.to_string().replace(&format!("\"{PLACEHOLDER}\""), awkward).into_bytes();
    let place = rng.random_range(0..body.len());
    match rng.random_range(0..20) {
        0 => body[place] = rng.random(),
        1 => body.truncate(place),
        2 => body.insert(place, *b" ,\"\\[]{}-.e0".choose(rng).expect("bytes")),
        _ => {}
    }
    body
}

fn check_batch(batch: Batch, before: &Namespace) {
    let schema = &batch.schema;
    let blank =
        |id| freshet_model::Document { id, vectors: Default::default(), attributes: vec![] };
    let patches = batch.patches.iter().map(|(id, patch)| patch.as_row(&blank(id.clone())));
    let rows: Vec<Document> = batch.upserts.iter().cloned().chain(patches).collect();
    for row in &rows {
        assert_eq!(row.id.0.scalar_type(), schema.id);
        assert!(row.attributes.is_sorted_by(|left, right| left.0 < right.0));
        for (id, value) in &row.attributes {
            let attribute = &schema.attributes[usize::from(id.0)];
            assert_eq!(matches!(value, freshet_model::Value::Array(_)), attribute.array);
            assert!(
                value.elements().iter().all(|scalar| scalar.scalar_type() == attribute.element)
            );
        }
        for (condition, stored) in batch.patch_condition.iter().zip(&before.documents) {
            condition.holds(stored, Some(row));
        }
    }
    for Document { vectors, .. } in &batch.upserts {
        let lengths = vectors.iter().map(|(_, vector)| vector.0.len() as u32);
        assert!(lengths.eq(schema.vectors.iter().map(|vector| vector.dimensions)));
        assert!(
            vectors.iter().flat_map(|(_, vector)| &*vector.0).all(|element| element.is_finite())
        );
    }
    if let Some(old) = &before.schema {
        assert_eq!((old.id, &old.vectors), (schema.id, &schema.vectors));
        for (index, old) in old.attributes.iter().enumerate() {
            let new = &schema.attributes[index];
            assert_eq!(old.value_type(), new.value_type());
            let source = Some(Source::Widened(AttributeId(index as u16)));
            let widened = schema.attributes.iter().find(|it| it.source == source);
            assert_eq!(old.name, widened.unwrap_or(new).name);
        }
    }
    let after = Namespace { schema: Some(batch.schema), documents: batch.upserts };
    json(after.rows().as_bytes());
    after.described();
}

fn check_query(query: Query) {
    if let Output::Rows { ranking, offset, limit, projection } = query.output {
        assert!(limit > 0 && offset + limit <= 10_000 && projection.attributes.is_sorted());
        assert!(!matches!(ranking, Ranking::Nearest { vector, .. } if vector.0.len() != 2));
    }
}

/// Sends `body` to every parser, and says whether any took it.
fn try_everywhere(body: &[u8], library: &Namespace) -> bool {
    let write = |namespace: &Namespace, bound: Result<Option<Batch>, Error>| {
        bound.map(|batch| batch.into_iter().for_each(|batch| check_batch(batch, namespace)))
    };
    let update = |request: freshet_model::request::WriteRequest| {
        request.bind(&Name::new("test")?, Some(library.schema()))
    };
    let results = [
        write(library, library.bind(body)),
        write(&Namespace::default(), Namespace::default().bind(body)),
        write(library, parse_schema_update(body).and_then(update)),
        library.query(body).map(|queries| queries.into_iter().for_each(check_query)),
        parse_recall(body).and_then(|request| request.bind(library.schema())).map(drop),
    ];
    for error in results.iter().filter_map(|result| result.as_ref().err()) {
        assert!((400..500).contains(&freshet_api::status(error)));
        assert!((1..4096).contains(&error.to_string().len()), "a message of a sensible length");
    }
    results.iter().any(Result::is_ok)
}

#[test]
fn mutated_requests_are_refused_or_bind_soundly() {
    let library = Namespace::with(LIBRARY);
    assert!(REQUESTS.iter().all(|request| try_everywhere(request.as_bytes(), &library)));
    let requests = REQUESTS.map(|request| json(request.as_bytes()));
    let mut rng = seeded_rng();
    let cases = setting("FRESHET_FUZZ_CASES", 40_000);
    let mut accepted = 0;
    for _ in 0..cases {
        let body = mutate(&requests, &mut rng);
        let attempt = std::panic::catch_unwind(|| try_everywhere(&body, &library));
        let taken = attempt.unwrap_or_else(|_| panic!("on {}", String::from_utf8_lossy(&body)));
        accepted += u64::from(taken);
    }
    println!("{accepted} of {cases} were accepted");
    assert!(accepted > cases / 20, "too few mutants get past the parser to test binding");
}

#[test]
fn deep_or_long_values_anywhere_neither_overflow_the_stack_nor_come_back_in_the_error() {
    const SIZE: usize = 50_000;
    let library = Namespace::with(LIBRARY);
    let extremes = [
        format!("{}{}", "[".repeat(SIZE), "]".repeat(SIZE)),
        format!("{}1{}", r#"{"queries":["#.repeat(SIZE), "]}".repeat(SIZE)),
        format!(r#"{{"{}":1}}"#, "é".repeat(SIZE)),
        format!(r#""{}""#, "é".repeat(SIZE)),
        format!("[{}1]", "1,".repeat(SIZE)),
        "9".repeat(SIZE),
    ];
    let mut rng = seeded_rng();
    for request in REQUESTS.iter().cycle().take(20 * REQUESTS.len()) {
        let mut request = json(request.as_bytes());
        *random_part(&mut request, &mut rng) = PLACEHOLDER.into();
        for extreme in &extremes {
            let body = request.to_string().replace(&format!("\"{PLACEHOLDER}\""), extreme);
            try_everywhere(body.as_bytes(), &library);
        }
    }
}
