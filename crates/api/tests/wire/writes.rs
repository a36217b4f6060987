//! The parts of a write, and how a namespace comes to be.

use freshet_api::{Write, parse_write};
use freshet_model::Patch;

use crate::fixture::{LIBRARY, Namespace, assert_refusals};

#[test]
fn rows_and_columns_mean_the_same_and_may_be_mixed() {
    let expected = r#"[{"id":1,"a":1},{"id":2,"b":"x"},{"id":3,"a":3,"b":"y"}]"#;
    for body in [
        r#"{"upsert_rows": [{"a": 1, "id": 1}, {"id": 2, "a": null, "b": "x"}, {"b": "y", "a": 3, "id": 3}]}"#,
        r#"{"upsert_columns": {"a": [1, null, 3], "id": [1, 2, 3], "b": [null, "x", "y"], "vector": null}}"#,
        r#"{"upsert_columns": {"id": [2, 3], "b": ["x", "y"], "a": [null, 3]}, "upsert_rows": [{"id": 1, "a": 1}]}"#,
    ] {
        assert_eq!(Namespace::with(body).rows(), expected);
    }
}

#[test]
fn a_patch_sets_and_clears_only_what_it_names() {
    let mut namespace = Namespace::with(r#"{"upsert_rows": [{"id": 1, "a": 1, "b": 2, "c": 3}]}"#);
    let stored = namespace.documents[0].clone();
    for body in [
        r#"{"patch_rows": [{"id": 1, "d": 4, "b": null, "a": 0}]}"#,
        r#"{"patch_columns": {"id": [1], "d": [4], "b": [null], "a": [0]}}"#,
        r#"{"patch_by_filter": {"filters": ["a", "Eq", 1], "patch": {"d": 4, "b": null, "a": 0}}}"#,
    ] {
        let batch = namespace.write(body);
        let by_filter = batch.patch_by_filter.map(|(_, patch)| patch);
        let patch: Patch = by_filter.unwrap_or_else(|| batch.patches[0].1.clone());
        namespace.documents = vec![patch.apply(stored.clone(), namespace.schema())];
        assert_eq!(namespace.rows(), r#"[{"id":1,"a":0,"c":3,"d":4}]"#);
    }
}

#[test]
fn only_upserts_a_schema_or_the_flag_create_a_namespace() {
    for body in [
        r#"{"deletes": [1]}"#,
        r#"{"upsert_rows": []}"#,
        r#"{"patch_rows": [{"id": "a", "b": 1}], "patch_condition": ["c", "Eq", 1]}"#,
        r#"{"delete_by_filter": ["a", "Eq", 1]}"#,
        r#"{"schema": {"a": {"drop": true}}}"#,
    ] {
        assert!(Namespace::default().bind(body).unwrap().is_none(), "{body}");
    }
    let empty = Namespace::with(r#"{"create_namespace": true, "schema": {"id": "uuid"}}"#);
    assert_eq!(empty.described()["id"]["type"], "uuid");
    assert_eq!(Namespace::with(r#"{"schema": {"id": "uuid"}}"#).schema, empty.schema);
}

#[test]
fn a_bad_first_write_is_refused() {
    let table = r#"
        404 | not found | {"create_namespace": false, "upsert_rows": [{"id": 1}]}
        400 | type of `id` | {"create_namespace": true}
        400 | needs `distance_metric` | {"upsert_rows": [{"id": 1, "vector": [1]}]}
        400 | needs `distance_metric` | {"schema": {"v": {"type": "[1]f32", "ann": true}}, "upsert_rows": [{"id": 1, "v": [1]}]}
        400 | needs `distance_metric` | {"schema": {"v": {"type": "[1]f32", "ann": true, "nullable": true}}, "upsert_rows": [{"id": 1}]}
        400 | must have the vector | {"distance_metric": "cosine_distance", "upsert_rows": [{"id": 1}, {"id": 2, "vector": [1]}]}
        400 | id type is uint | {"upsert_rows": [{"id": 1}, {"id": "a"}]}
        400 | id type is uuid | {"schema": {"id": "uuid"}, "upsert_rows": [{"id": "a"}]}
        400 | duplicate id | {"schema": {"id": "uuid"}, "upsert_rows": [{"id": "0000000000000000000000000000000a"}], "deletes": ["0000000000000000000000000000000A"]}
        400 | `a` has type int | {"upsert_rows": [{"id": 1, "a": 1}, {"id": 2, "a": "x"}]}
        400 | `a` has type int | {"upsert_rows": [{"id": 1, "a": 18446744073709551616}]}
        400 | `a` has type int | {"upsert_rows": [{"id": 1, "a": []}, {"id": 2, "a": 1}]}
        400 | array without nulls | {"upsert_rows": [{"id": 1, "a": [null]}]}"#;
    assert_refusals(table, |body| Namespace::default().bind(body));
}

#[test]
fn a_namespace_without_vectors_never_gains_them() {
    let plain = Namespace::with(r#"{"upsert_rows": [{"id": 1, "vector": null}]}"#);
    let table = r#"
        400 | cannot add the vector | {"upsert_rows": [{"id": 1, "vector": [1]}]}
        400 | cannot add the vector | {"schema": {"v": {"type": "[1]f32", "ann": true}}}"#;
    assert_refusals(table, |body| plain.bind(body));
}

#[test]
fn a_bad_write_is_refused_with_the_field_named() {
    let table = r#"
        400 | not valid JSON | {"upsert_rows": [
        400 | not valid JSON | {"upsert_rows": 5, oops}
        400 | not valid JSON | {"deletes": [1]} trailing
        400 | not valid JSON | {"upsert_rows": [{"id": 1, "vector": [NaN, 1]}]}
        400 | not valid JSON |
        400 | empty | {}
        422 | invalid type: sequence | []
        422 | unknown field `upserts` | {"upserts": []}
        422 | upsert_rows: invalid type: map, expected a sequence | {"upsert_rows": {"id": 1}}
        422 | distance_metric: unknown variant `dot` | {"deletes": [], "distance_metric": "dot"}
        422 | missing field `patch` | {"patch_by_filter": {"filters": ["id", "Eq", 1]}}
        400 | distance_metric | {"deletes": [1], "distance_metric": "euclidean_squared"}
        400 | upsert_rows[1]: every row must have exactly one `id` | {"upsert_rows": [{"id": 1}, {}]}
        400 | exactly one `id` | {"patch_rows": [{"id": 1, "id": 2}]}
        400 | exactly one `id` | {"patch_columns": {"year": [1]}}
        400 | `year` is given twice | {"patch_rows": [{"id": 1, "year": 1, "year": 2}]}
        400 | column `year` has 1 values | {"patch_columns": {"id": [1, 2], "year": [1]}}
        400 | an id must be | {"deletes": [-1]}
        400 | an id must be | {"deletes": [1.0]}
        400 | an id must be | {"deletes": [""]}
        400 | an id must be | {"deletes": [null]}
        400 | an id must be | {"deletes": [18446744073709551616]}
        400 | id type is uint | {"deletes": ["1"]}
        400 | duplicate id 1 | {"deletes": [1, 2, 1]}
        400 | duplicate id 1 | {"deletes": [1], "patch_columns": {"id": [1]}}
        400 | must have the vector | {"upsert_rows": [{"id": 1}]}
        400 | cannot change the vector | {"patch_rows": [{"id": 1, "vector": [1, 1]}]}
        400 | cannot change the vector | {"patch_by_filter": {"filters": ["And", []], "patch": {"vector": null}}}
        400 | cannot change `id` | {"patch_by_filter": {"filters": ["And", []], "patch": {"id": 1}}}
        400 | must not start with `$` | {"patch_rows": [{"id": 1, "$dist": null}]}
        400 | 1 to 128 bytes | {"patch_rows": [{"id": 1, "": 1}]}
        400 | attribute not found | {"delete_by_filter": ["missing", "Eq", 1]}
        400 | only for the conditions | {"delete_by_filter": ["year", "Eq", {"$ref_new": "year"}]}
        400 | only field | {"copy_from_namespace": "source", "deletes": []}
        400 | invalid namespace name | {"copy_from_namespace": "a/b"}
        400 | `source_region` is not supported | {"copy_from_namespace": {"source_namespace": "a", "source_region": "r"}}
        400 | `sharding` is given too | {"branch_from_namespace": "a", "sharding": {"num_shards": 2}}
        400 | only field | {"branch_from_namespace": "a", "copy_from_namespace": "a"}
        400 | `encryption` is fixed | {"deletes": [1], "encryption": {"mode": "customer-managed", "key_name": "k"}}
        400 | `encryption` must be | {"deletes": [1], "encryption": {"mode": "default", "key_name": "k"}}
        400 | `encryption` is fixed | {"deletes": [1], "encryption": {"cmek": {"key_name": "k"}}}
        400 | `encryption` must be | {"copy_from_namespace": {"source_namespace": "a", "dest_encryption": {}}}
        400 | from 1 to 256 | {"deletes": [1], "sharding": {"num_shards": 257}}
        400 | from 1 to 256 | {"deletes": [1], "sharding": {"num_shards": 0}}
        400 | cannot be changed | {"deletes": [1], "sharding": {"num_shards": 2}}"#;
    let library = Namespace::with(LIBRARY);
    assert_refusals(table, |body| library.bind(body));
    let long_id = format!(r#"400 | an id must be | {{"deletes": ["{}a"]}}"#, "é".repeat(256));
    assert_refusals(&long_id, |body| library.bind(body));
}

#[test]
fn a_copy_names_its_source_in_either_form() {
    for source in [r#""from""#, r#"{"source_namespace": "from"}"#] {
        let write = parse_write(format!(r#"{{"copy_from_namespace": {source}}}"#).as_bytes());
        assert!(matches!(write, Ok(Write::Copy(request)) if request.source.as_str() == "from"));
    }
}

#[test]
fn by_filter_operations_carry_their_limits() {
    let batch = Namespace::with(LIBRARY).write(
        r#"{"delete_by_filter": ["new", "Eq", 1], "delete_by_filter_allow_partial": true,
            "patch_by_filter": {"filters": ["And", []], "patch": {"new": 2}}}"#,
    );
    let (delete, patch) = (batch.delete_by_filter.unwrap(), batch.patch_by_filter.unwrap().0);
    assert_eq!((delete.row_limit, delete.allow_partial), (5_000_000, true));
    assert_eq!((patch.row_limit, patch.allow_partial), (50_000, false));
}

#[test]
fn a_condition_that_a_filter_beside_it_would_ignore_is_refused() {
    let table = r#"
        400 | `delete_condition` | "delete_by_filter": F, "delete_condition": F
        400 | `delete_condition` | "delete_by_filter": F, "delete_condition": F, "deletes": []
        400 | `delete_condition` | "delete_by_filter": F, "delete_condition": F, "patch_rows": [{"id": 1}]
        400 | `delete_condition` | "delete_by_filter": F, "delete_condition": F, "deletes": [9]
        400 | `patch_condition` | "patch_by_filter": P, "patch_condition": F, "patch_rows": [{"id": 9}]
        400 | `delete_condition` | "patch_by_filter": P, "delete_condition": F
        400 | `patch_condition` | "patch_by_filter": P, "patch_condition": F
        400 | `patch_condition` | "patch_by_filter": P, "patch_condition": F, "patch_columns": {"id": []}
        400 | `patch_condition` | "delete_by_filter": F, "patch_condition": F, "deletes": [1]
        400 | `upsert_condition` | "patch_by_filter": P, "upsert_condition": F"#;
    let write = |fields: &str| {
        let fields = fields.replace('P', r#"{"filters": F, "patch": {"year": 1}}"#);
        parse_write(format!("{{{}}}", fields.replace('F', r#"["open", "Eq", true]"#)).as_bytes())
    };
    assert_refusals(table, write);
    write(r#""deletes": [], "delete_condition": F"#).unwrap();
    write(r#""delete_by_filter": F, "patch_rows": [{"id": 1}], "patch_condition": F"#).unwrap();
}
