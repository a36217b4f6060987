//! Values come back as they were written, or are refused.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use proptest::prelude::*;

use crate::fixture::{Namespace, assert_refusals};

fn typed(type_name: &str, value: &str) -> String {
    format!(r#"{{"schema":{{"a":"{type_name}"}},"upsert_rows":[{{"id":1,"a":{value}}}]}}"#)
}

fn with_vector(name: &str, type_name: &str, vector: &str) -> String {
    format!(
        r#"{{"upsert_rows":[{{"id":1,"{name}":{vector}}}],"distance_metric":"euclidean_squared",
            "schema":{{"{name}":{{"type":"{type_name}","ann":true}}}}}}"#
    )
}

#[test]
fn each_type_returns_its_canonical_form() {
    let table = r#"
        int | -9223372036854775808 | -9223372036854775808
        int | -0 | 0
        uint | 18446744073709551615 | 18446744073709551615
        float | 3 | 3.0
        float | 2.2250738585072011e-308 | 2.225073858507201e-308
        float | 100000000000000000000 | 1e+20
        string | "a\"\u00e9\ud83d\ude00\n" | "a\"é😀\n"
        uuid | "0B1E5C7A-0000-4000-8000-00000000ABCD" | "0b1e5c7a-0000-4000-8000-00000000abcd"
        uuid | "0b1e5c7a00004000800000000000abcd" | "0b1e5c7a-0000-4000-8000-00000000abcd"
        datetime | "2024-03-02" | "2024-03-02T00:00:00.000000000Z"
        datetime | "2024-03-02T10:30" | "2024-03-02T10:30:00.000000000Z"
        datetime | "2024-03-02 10:30:01.123999+02:00" | "2024-03-02T08:30:01.123000000Z"
        datetime | "1969-12-31T23:59:59.9995Z" | "1969-12-31T23:59:59.999000000Z"
        datetime | "9999-12-31T23:59:59Z" | "9999-12-31T23:59:59.000000000Z"
        datetime | "0001-01-01T00:00:00-0130" | "0001-01-01T01:30:00.000000000Z"
        []bool | [true, false] | [true,false]
        []float | [ 1 , 2.5 ] | [1.0,2.5]
        []uint | [18446744073709551615] | [18446744073709551615]
        []string | [ ] | []"#;
    for line in table.trim().lines() {
        let cells: Vec<_> = line.split('|').map(str::trim).collect();
        let rows = Namespace::with(&typed(cells[0], cells[1])).rows();
        assert_eq!(rows, format!(r#"[{{"id":1,"a":{}}}]"#, cells[2]));
    }
}

#[test]
fn a_value_that_does_not_fit_its_type_is_refused() {
    let table = r#"
        400 | `a` has type int | int 1.0
        400 | `a` has type int | int 9223372036854775808
        400 | `a` has type int | int "1"
        400 | `a` has type int | int []
        400 | `a` has type uint | uint -1
        400 | `a` has type uint | uint 18446744073709551616
        400 | `a` has type float | float 1e999
        400 | `a` has type bool | bool 1
        400 | `a` has type uuid | uuid "{0b1e5c7a-0000-4000-8000-00000000abcd}"
        400 | `a` has type datetime | datetime "2023-02-29"
        400 | `a` has type datetime | datetime 1700000000000
        400 | `a` has type datetime | datetime "9999-12-31T23:59:59-01:00"
        400 | `a` has type datetime | datetime "2024-03-02T10:30:00+24:00"
        400 | `a` has type datetime | datetime "2024-03-02T10:30:00-25:59"
        400 | `a` has type []int | []int 1
        400 | `a` has type []int | []int [1, null]
        400 | `a` has type []string | []string ["a", 1]
        400 | `a` has type string | string {"b": 1}
        400 | `a` has type []string | []string [{}]
        400 | `a` has type []int | []int [[1]]
        400 | not valid Unicode | string "\ud800""#;
    assert_refusals(table, |input| {
        let (type_name, value) = input.split_once(' ').unwrap();
        Namespace::default().bind(typed(type_name, value))
    });
}

#[test]
fn vectors_are_rounded_once_and_printed_short() {
    // The last is just above the midpoint of two f32s, and an f64 would land on the midpoint.
    let written = "[0.7, -0, 7.038531e-26, 3, 1.000000059604644775390625001]";
    for name in ["vector", "embedding"] {
        assert_eq!(
            Namespace::with(&with_vector(name, "[5]f32", written)).rows(),
            format!(r#"[{{"id":1,"{name}":[0.7,-0.0,7.038531e-26,3.0,1.0000001]}}]"#)
        );
    }
    let halves = Namespace::with(&with_vector("vector", "[2]f16", "[0.1, 65504]"));
    assert_eq!(halves.rows(), r#"[{"id":1,"vector":[0.099975586,65504.0]}]"#);
}

#[test]
fn a_bad_vector_is_refused_under_any_name() {
    let table = r#"
        400 | must have 2 dimensions | f32 [1, 2, 3]
        400 | vector | f32 []
        400 | vector | f32 ""
        400 | vector | f32 [1, null]
        400 | vector | f32 [1, "2"]
        400 | vector | f32 ["1,2"]
        400 | vector | f32 1
        400 | vector | f32 null
        400 | finite | f32 [1, 1e39]
        400 | finite | f32 "AACAPwAAwH8="
        400 | finite | f32 "AACAPwAAgH8="
        400 | base64 | f32 "AACAPw!AgD8="
        400 | base64 | f32 "AACAPwAAgD8"
        400 | multiple of 4 | f32 "AACAPwAAgA=="
        400 | range of f16 | f16 [1, 70000]"#;
    for name in ["vector", "embedding"] {
        assert_refusals(table, |input| {
            let (element, vector) = input.split_once(' ').unwrap();
            Namespace::default().bind(with_vector(name, &format!("[2]{element}"), vector))
        });
    }
}

proptest! {
    #[test]
    fn any_finite_vector_survives_both_encodings_bit_for_bit(
        bits in prop::collection::vec(any::<u32>(), 1..70),
        name in prop::sample::select(vec!["vector", "embedding"]),
    ) {
        let finite = |bits| Some(f32::from_bits(bits)).filter(|it| it.is_finite()).unwrap_or(0.0);
        let floats: Vec<f32> = bits.into_iter().map(finite).collect();
        let bytes: Vec<u8> = floats.iter().flat_map(|float| float.to_le_bytes()).collect();
        let doubles: Vec<f64> = floats.iter().copied().map(f64::from).collect();
        let forms = [format!("{floats:?}"), format!("{doubles:?}"), format!("{:?}", STANDARD.encode(&bytes))];
        for form in forms {
            let namespace = Namespace::with(&with_vector(name, &format!("[{}]f32", floats.len()), &form));
            let stored = namespace.documents[0].vectors.get(freshet_model::VectorId::FIRST).unwrap().0.clone();
            let stored: Vec<u8> = stored.iter().flat_map(|float| float.to_le_bytes()).collect();
            prop_assert_eq!(&stored, &bytes);
        }
    }
}

#[test]
fn only_a_string_longer_than_any_supported_value_is_refused_for_its_length() {
    let half = "x".repeat(25 << 20);
    let body = |between| typed("[]string", &format!(r#"["{half}{between}{half}"]"#));
    assert!(Namespace::default().bind(body(r#"\\",""#)).is_ok());
    assert_refusals("400 | a string may be at most |", |_| {
        Namespace::default().bind(body(r#"\""#))
    });
}

#[test]
fn a_number_too_long_to_be_read_exactly_is_refused() {
    let zeros = "0".repeat(700_000);
    let library = Namespace::with(crate::fixture::LIBRARY);
    for one in [format!("1{zeros}e-700000"), format!("0.{zeros}1e700001")] {
        let table = r#"
            400 | `score` | {"patch_rows": [{"id": 1, "score": ONE}]}
            400 | `new` | {"patch_rows": [{"id": 1, "new": [ONE]}]}
            400 | `vector` | {"upsert_rows": [{"id": 1, "vector": [ONE, 1]}]}
            400 | `score` | {"delete_by_filter": ["score", "Eq", ONE]}"#;
        assert_refusals(table, |body| library.bind(body.replace("ONE", &one)));
    }
}

#[test]
fn a_time_in_a_filter_is_cut_as_it_is_in_a_row() {
    let time = r#""2024-03-02T00:00:00.0005Z""#;
    let namespace = Namespace::with(&format!(
        r#"{{"schema": {{"at": "datetime"}}, "upsert_rows": [{{"id": 1, "at": {time}}}]}}"#
    ));
    for (operator, expected) in
        [("Eq", true), ("Gte", true), ("Lte", true), ("Lt", false), ("Gt", false)]
    {
        let query = format!(r#"{{"top_k": 1, "filters": ["at", "{operator}", {time}]}}"#);
        let filter = namespace.query(query).unwrap().remove(0).filter.unwrap();
        assert_eq!(filter.matches(&namespace.documents[0]), expected, "{operator}");
    }
}

#[test]
fn a_json_number_comes_back_as_written_wherever_it_stands() {
    let numbers =
        "0.1234567890123456789012 1.50 1e2 1E-400 0.00001 0.0001 -0.0 2.5 100.0 9007199254740993.0";
    for number in numbers.split(' ') {
        for value in [number.into(), format!(r#"["a",{number},null]"#)] {
            let row = format!(r#"[{{"id":1,"a":{value}}}]"#);
            let body = format!(r#"{{"schema": {{"a": "json"}}, "upsert_rows": {row}}}"#);
            assert_eq!(Namespace::with(&body).rows(), row);
        }
    }
    let floats = Namespace::with(r#"{"upsert_rows": [{"id": 1, "a": 0.1234567890123456789012}]}"#);
    assert_eq!(floats.rows(), r#"[{"id":1,"a":0.12345678901234568}]"#);
}
