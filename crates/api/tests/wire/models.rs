//! What `embed`, `Embed` and a model's `rerank_by` mean, and what they refuse.

use std::sync::Arc;

use freshet_api::{ModelQuery, Write, parse_write};
use freshet_model::request::EmbedTarget;
use freshet_model::{Batch, Document, Error, Metric, Name, Vector, VectorId, Wanted};
use serde_json::json;

use crate::fixture::{LIBRARY, Namespace, assert_refusals};

/// Binds as a node does, with models that give two ones for every text.
fn bind(namespace: &Namespace, body: &str) -> Result<Batch, Error> {
    let Write::Batch(mut write) = parse_write(body.as_bytes())? else { panic!("a copy") };
    loop {
        let wanted = match write.bind(&Name::new("test")?, namespace.schema.as_ref()) {
            Err(Error::Unembedded(wanted)) => wanted,
            bound => return Ok(bound?.expect("a namespace")),
        };
        let supplied = Arc::make_mut(&mut write).supplied();
        for wanted in &*wanted {
            match wanted {
                Wanted::Dimensions { model } => supplied.add_dimensions(model, 2),
                Wanted::Vectors { model, dimensions, texts } => {
                    let ones = Vector(vec![1.0; *dimensions as usize].into());
                    supplied.add_vectors(model, texts, vec![ones; texts.len()]);
                }
            }
        }
    }
}

fn declared(namespace: Namespace, schema: &str) -> Namespace {
    let schema = Some(
        bind(&namespace, &format!(r#"{{"schema": {{{schema}}}}}"#)).expect("a valid schema").schema,
    );
    Namespace { schema, ..namespace }
}

/// `title` fills `vector`, which every row must have.
fn library() -> Namespace {
    declared(
        Namespace::with(LIBRARY),
        r#""title": {"embed": {"model": "m", "attribute": "vector"}}"#,
    )
}

#[test]
fn a_schema_shows_its_embeddings_in_a_form_that_declares_them_again() {
    let one = declared(Namespace::default(), r#""text": {"type": "string", "embed": "m"}"#);
    let embed = json!({"model": "m", "attribute": "embed_text", "dims": 2, "dtype": "f16"});
    assert_eq!(one.described()["text"]["embed"], embed);
    assert_eq!(one.schema().metric().unwrap().name(), "cosine_distance");
    let second =
        r#""text": {"embed": {"model": "n", "attribute": "a", "dims": 1, "dtype": "f32"}}"#;
    let two = declared(one, second);
    let again = bind(&two, r#"{"schema": {"text": {"embed": "m"}}}"#).unwrap();
    assert!(Arc::ptr_eq(&again.schema, two.schema()), "an old writer changes nothing");

    let shown = serde_json::Value::from(freshet_api::summarise_schema(two.schema())).to_string();
    let copy = declared(Namespace::default(), &shown[1..shown.len() - 1]);
    assert_eq!(copy.described(), two.described());
    let vectors = &copy.schema().vectors;
    assert_eq!(
        EmbedTarget::choose(vectors, "text", None).unwrap().model,
        "m",
        "the first stays so"
    );

    let dropped = declared(two, r#""text": {"drop": true}"#);
    let reused = declared(dropped, r#""text": "string""#);
    assert_eq!(reused.described()["text"].get("embed"), None);
}

#[test]
fn a_declaration_that_would_mix_models_or_hide_rows_is_refused() {
    let table = r#"
        400 | needs the type string | "year": {"embed": "m"}
        400 | needs the type string | "tags": {"embed": "m"}
        400 | needs the type string | "id": {"embed": "m"}
        400 | `freshet embed` | "body": {"embed": "m"}
        400 | `freshet embed` | "title": {"embed": "other"}
        400 | cannot be changed | "title": {"embed": {"model": "other", "attribute": "vector"}}
        400 | cannot be changed | "body": {"embed": {"model": "m", "attribute": "vector"}}
        400 | must agree | "title": {"embed": {"model": "m", "dims": 1}}
        400 | must agree | "title": {"embed": {"model": "m", "dtype": "f16"}}
        400 | gives 2 dimensions | "body": {"embed": {"model": "m", "attribute": "v", "dims": 3}}
        400 | from 1 to | "body": {"embed": {"model": "m", "attribute": "v", "dims": 0}}
        400 | to a vector | "body": {"embed": {"model": "m", "attribute": "year"}}
        400 | `id` must have type | "body": {"embed": {"model": "m", "attribute": "id"}}
        400 | must not start with `$` | "body": {"embed": {"model": "m", "attribute": "$v"}}
        400 | need f16 or f32 | "v": {"type": "[2]i8", "ann": true, "nullable": true}, "body": {"embed": {"model": "m", "attribute": "v"}}
        400 | at most 4 embedded | "new": {"type": "string", "embed": ["a", {"model": "b", "attribute": "b"}, {"model": "c", "attribute": "c"}, {"model": "d", "attribute": "d"}]}
        400 | no other option | "title": {"drop": true, "embed": "m"}
        422 | unknown field `url` | "body": {"embed": {"model": "m", "url": "http://127.0.0.1:9"}}
        422 | schema.body.embed | "body": {"embed": true}"#;
    assert_refusals(table, |entries| bind(&library(), &format!(r#"{{"schema": {{{entries}}}}}"#)));
}

#[test]
fn a_vector_that_every_row_must_have_needs_the_text_and_follows_its_patches() {
    let batch =
        bind(&library(), r#"{"patch_rows": [{"id": 1, "title": "b"}, {"id": 2, "year": 1}]}"#);
    let changed = batch.unwrap().patches.into_iter().map(|(_, patch)| patch.vectors.len());
    assert_eq!(Vec::from_iter(changed), [1, 0]);
    let many = Vec::from_iter((0..1025).map(|id| json!({"id": id, "title": id.to_string()})));
    let table = format!(
        r#"400 | or the text | {{"upsert_rows": [{{"id": 1, "title": "a"}}, {{"id": 2}}]}}
        400 | or the text | {{"patch_rows": [{{"id": 1, "title": null}}]}}
        400 | must have 2 dimensions | {{"upsert_rows": [{{"id": 1, "vector": ["Embed", "a"]}}, {{"id": 2, "vector": [1]}}]}}
        413 | at most 1024 texts | {}"#,
        json!({"upsert_rows": many})
    );
    assert_refusals(&table, |body| bind(&library(), body));
    let plain = r#"400 | must be an array of numbers | {"upsert_rows": [{"id": 1, "vector": ["Embed", "a"]}]}"#;
    assert_refusals(plain, |body| bind(&Namespace::with(LIBRARY), body));
}

#[test]
fn a_query_that_no_model_could_answer_is_refused_before_one_is_called() {
    let rerank = r#""rerank_by": {"model": "m", "attribute": "title", "query": "q"}"#;
    let query = r#"{"limit": 600, "include_attributes": true}"#;
    let table = format!(
        r#"422 | expected ["Embed", text] | {{"rank_by": ["title", "ANN", ["Embed", 1]]}}
        422 | unknown field `url` | {{"rank_by": ["title", "ANN", ["Embed", "a", {{"url": "u"}}]]}}
        400 | 8192 characters | {{"rank_by": ["title", "ANN", ["Embed", "{long}"]]}}
        400 | a text with `embed` | {{"rank_by": ["body", "ANN", ["Embed", "a"]]}}
        400 | does not embed `title` | {{"order_by": ["title", "kNN", ["Embed", "a", {{"model": "n"}}]]}}
        422 | missing field `attribute` | {{"limit": 1, "rerank_by": {{"model": "m"}}}}
        400 | in every `include_attributes` | {{"limit": 1, {rerank}}}
        400 | in every `include_attributes` | {{"limit": 1, "exclude_attributes": ["title"], {rerank}}}
        400 | in every `include_attributes` | {{"queries": [{query}, {{"limit": 1, "include_attributes": ["year"]}}], {rerank}}}
        400 | at most 1000 rows | {{"queries": [{query}, {query}], {rerank}}}
        400 | needs a `limit` | {{"queries": [{query}], "offset": 1, {rerank}}}
        400 | `limit.per` | {{"queries": [{query}], "limit": {{"total": 1, "per": {{}}}}, {rerank}}}"#,
        long = "a".repeat(8193)
    );
    assert_refusals(&table, |body| {
        let (query, library) = (ModelQuery::parse(body.as_bytes())?, library());
        query.texts.iter().try_for_each(|it| {
            EmbedTarget::choose(&library.schema().vectors, &it.attribute, it.model.as_deref())
                .map(drop)
        })
    });
}

#[test]
fn a_vector_takes_no_other_model_after_its_embedding_has_ended() {
    let again =
        |model| format!(r#""body": {{"embed": {{"model": "{model}", "attribute": "vector"}}}}"#);
    for ending in [r#""title": {"embed": null}"#, r#""title": {"drop": true}"#] {
        let ended = declared(library(), ending);
        let refusal =
            bind(&ended, &format!(r#"{{"schema": {{{}}}}}"#, again("other"))).unwrap_err();
        assert!(refusal.to_string().contains("may hold vectors of `m`"), "{refusal}");
        assert_eq!(declared(ended, &again("m")).described()["body"]["embed"]["model"], "m");
    }
    // Before the first row there is nothing to mix.
    let empty = declared(
        Namespace::default(),
        r#""body": {"type": "string", "embed": {"model": "m", "attribute": "vector"}}"#,
    );
    declared(declared(empty, r#""body": {"embed": null}"#), &again("other"));
}

const TOKENS: &str = r#""tokens": {"type": "[][2]f32"}"#;
const EMBEDDED: &str = r#""text": {"type": "string", "embed": "m"}"#;

fn written(namespace: Namespace, body: &str) -> Namespace {
    let batch = bind(&namespace, body).expect("a valid write");
    Namespace { schema: Some(batch.schema), documents: batch.upserts }
}

#[test]
fn every_kind_of_vector_has_the_one_metric_whenever_that_was_given() {
    const FIRST: &str = r#"{"distance_metric": "euclidean_squared", "upsert_rows": [{"id": 1}]}"#;
    let late = r#""late": {"type": "[2]f32", "ann": true, "nullable": true}"#;
    let drop_all = r#""tokens": {"drop": true}, "embed_text": {"drop": true}, "text": {"drop": true},
        "late": {"drop": true}"#;
    let check = |namespace: &Namespace| {
        let schema = namespace.schema();
        let copies = schema.attributes.iter().filter_map(|it| it.metric());
        let mut copies = copies.chain(schema.vectors.iter().map(|it| it.metric));
        assert_eq!(schema.metric(), Some(Metric::EuclideanSquared), "{schema:?}");
        assert!(copies.all(|it| it == Metric::EuclideanSquared), "{schema:?}");
        let cosine = r#"{"distance_metric": "cosine_distance", "upsert_rows": [{"id": 1}]}"#;
        assert!(bind(namespace, cosine).is_err());
    };
    for kind in [TOKENS, EMBEDDED, late] {
        let before_rows = written(declared(Namespace::default(), kind), FIRST);
        let after_rows = declared(written(Namespace::default(), FIRST), kind);
        for namespace in [before_rows, after_rows] {
            check(&namespace);
            let dropped = declared(namespace, drop_all);
            check(&dropped);
            for next in [TOKENS, EMBEDDED, late] {
                check(&declared(dropped.clone(), next));
            }
        }
    }
}

#[test]
fn a_namespace_that_never_had_a_vector_is_bound_by_no_metric() {
    let plain =
        Namespace::with(r#"{"distance_metric": "cosine_distance", "upsert_rows": [{"id": 1}]}"#);
    let body = format!(r#"{{"distance_metric": "euclidean_squared", "schema": {{{TOKENS}}}}}"#);
    assert_eq!(written(plain, &body).schema().metric(), Some(Metric::EuclideanSquared));
}

#[test]
fn a_schema_that_is_shown_and_declared_elsewhere_keeps_a_vectors_model() {
    let ended = declared(library(), r#""title": {"embed": null}"#);
    let shown = serde_json::Value::from(freshet_api::summarise_schema(ended.schema())).to_string();
    let copy = declared(Namespace::default(), &shown[1..shown.len() - 1]);
    let table = r#"
        400 | may hold vectors of `m` | "body": {"embed": {"model": "other", "attribute": "vector"}}
        400 | may hold vectors of `m` | "vector": {"ann": true, "model": "other"}
        400 | only for a vector | "body": {"model": "m"}
        400 | bytes long | "vector": {"ann": true, "model": ""}"#;
    assert_refusals(table, |entries| bind(&copy, &format!(r#"{{"schema": {{{entries}}}}}"#)));
}

#[test]
fn rows_of_one_text_share_its_vector_and_a_row_may_ask_for_none() {
    let rows = r#"{"upsert_rows": [{"id": 1, "text": "a"}, {"id": 2, "text": "a", "embed_text": null},
        {"id": 3, "text": "a", "embed_text": ["Embed", null]}]}"#;
    let rows = written(declared(Namespace::default(), EMBEDDED), rows).documents;
    let [Some(first), Some(second), None] =
        [0, 1, 2].map(|it| rows[it].vectors.get(VectorId::FIRST))
    else {
        panic!("{rows:?}");
    };
    assert!(Arc::ptr_eq(&first.0, &second.0));
}

#[test]
fn a_first_write_may_have_the_vector_named_vector_made_of_another_text() {
    let body = r#"{"schema": {"text": {"embed": {"model": "m", "attribute": "vector"}}},
        "upsert_rows": [{"id": 1, "text": "a", "vector": ["Embed", "b"]}]}"#;
    assert!(
        written(Namespace::default(), body).documents[0].vectors.get(VectorId::FIRST).is_some()
    );
}

#[test]
fn a_patch_that_embeds_a_stored_text_leaves_a_row_with_another_alone() {
    let rows = r#"{"upsert_rows": [{"id": 1, "text": "a", "embed_text": ["Embed", null]},
        {"id": 2, "text": "b", "embed_text": ["Embed", null]}]}"#;
    let namespace = written(declared(Namespace::default(), EMBEDDED), rows);
    let patch = r#"{"patch_rows": [{"id": 1, "embed_text": ["Embed", "a", "if_stored"]}]}"#;
    let batch = bind(&namespace, patch).unwrap();
    let patched =
        namespace.documents.into_iter().map(|it| batch.patches[0].1.apply(it, &batch.schema));
    let has_vector = patched.map(|it| it.vectors.get(VectorId::FIRST).is_some());
    assert_eq!(Vec::from_iter(has_vector), [true, false]);
}

#[test]
fn a_partial_patch_of_an_embedded_text_passes_over_the_rows_that_it_has_done() {
    let rows = r#"{"upsert_rows": [{"id": 1, "text": "a"}, {"id": 2, "text": "b", "embed_text": [1, 0.999]},
        {"id": 3, "text": "b", "embed_text": ["Embed", null]}]}"#;
    let namespace = written(declared(Namespace::default(), EMBEDDED), rows);
    let patch = r#"{"patch_by_filter": {"filters": ["id", "Gt", 0], "patch": {"text": "b"}}}"#;
    let batch = bind(&namespace, patch).unwrap();
    let (patch, schema) = (&batch.patch_by_filter.as_ref().unwrap().1, &batch.schema);
    let passes = namespace.documents.iter().map(|it| patch.may_change(schema).matches(it));
    assert_eq!(Vec::from_iter(passes), [true, false, true]);
    let changes = |it: &Document| patch.apply(it.clone(), schema).differs_from(it, schema);
    assert_eq!(Vec::from_iter(namespace.documents.iter().map(changes)), [true, false, true]);
}
