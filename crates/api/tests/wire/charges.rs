//! What a small request can lead to is counted before it is done, so that it can be refused or stopped.

use std::time::Duration;

use freshet_api::{parse_query, parse_write};
use freshet_governor::within;
use freshet_model::{Error, Field, Filter, Scalar};
use serde_json::{Value, json};

use crate::fixture::{LIBRARY, Namespace};

const MIB: usize = 1 << 20;
const NO_HURRY: Duration = Duration::from_secs(600);

#[test]
fn a_long_string_is_charged_for_the_error_that_may_quote_it() {
    let parse = |room_bytes: usize, body: Value| {
        within(NO_HURRY, room_bytes as u64, || parse_write(body.to_string().as_bytes()).err())
    };
    let [plain, unprintable] = ["x", "\x7f"].map(|it| it.repeat(MIB));
    assert!(parse(8 * MIB, json!({"create_namespace": unprintable})).is_none());
    assert!(parse(MIB, json!({&plain: 1})).is_none());
    let error = parse(16 * MIB, json!({"create_namespace": unprintable})).flatten();
    assert!(matches!(error, Some(Error::WrongShape(message)) if message.len() < 4096));
    let valid = parse(4 * MIB, json!({"upsert_rows": [{"id": 1, "text": plain}]}));
    assert!(matches!(valid, Some(None)));
}

#[test]
fn each_highlight_is_charged_for_its_copy_of_the_score() {
    let library = Namespace::with(LIBRARY);
    let words = String::from_iter(('\u{4e00}'..).take(8000));
    let fits = |highlights: usize| {
        let named = (0..highlights).map(|it| (format!("h{it}"), json!(["Highlight", "body"])));
        let computed = Value::from_iter(named);
        let query =
            json!({"top_k": 1, "rank_by": ["body", "BM25", words], "compute_attributes": computed});
        within(NO_HURRY, 4 * MIB as u64, || library.query(query.to_string()).unwrap()).is_some()
    };
    assert!(fits(1) && !fits(8));
}

#[test]
fn comparing_long_strings_counts_as_work() {
    let (mut namespace, long) = (Namespace::default(), "x".repeat(MIB));
    let schema = json!({"long": {"type": "[]string", "filterable": false}});
    let row = json!({"id": 1, "short": "x", "long": [format!("{long}a"), format!("{long}b")]});
    let condition = json!(["Or", vec![json!(["short", "In", {"$ref_new": "long"}]); 10]]);
    let write = json!({"schema": schema, "upsert_rows": [row], "upsert_condition": condition});
    let batch = namespace.write(&write.to_string());
    let (row, condition) = (&batch.upserts[0], batch.upsert_condition.as_ref().unwrap());
    let brief = Duration::from_micros(400);
    assert_eq!(within(brief, 0, || condition.holds(row, Some(row))), None);

    let operand = row.attributes.iter().find(|(_, value)| value.texts().count() == 2).unwrap();
    let filter = Filter::In(Field::Attribute(operand.0), vec![Scalar::String(long.into())]);
    assert_eq!(within(brief, 0, || Filter::Or(vec![filter; 10]).matches(row)), None);
}

#[test]
fn reading_each_level_of_a_score_counts_as_work() {
    let padding = " ".repeat(MIB);
    let score = format!("{}{padding}1{}", r#"["Sum",["#.repeat(10), "]]".repeat(10));
    let query = format!(r#"{{"top_k": 1, "rank_by": {score}}}"#);
    let parse = || parse_query(query.as_bytes()).is_ok();
    assert_eq!(within(Duration::from_millis(10), u64::MAX, parse), None);
}
