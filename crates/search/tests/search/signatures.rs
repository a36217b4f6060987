//! Patterns find the same rows through signatures as by trying every row, and read far fewer.

use std::sync::Arc;

use freshet_model::{Attribute, Query, Scalar, ScalarType, Schema, Value};
use rand::prelude::*;
use serde_json::{Value as Json, json};

use crate::generate::attribute;
use crate::memory::{document, text};
use crate::table::Table;

/// With a string `one` and an array `many`, which take patterns and have no columns.
fn table() -> Table {
    let declare = |(name, array): (&str, bool)| Attribute {
        name: name.into(),
        glob: true,
        regex: true,
        fuzzy: true,
        ..attribute(ScalarType::String, array, false)
    };
    let attributes = [("one", false), ("many", true)].map(declare);
    Table::new(Schema::new(ScalarType::Uint, vec![], attributes.into()))
}

fn selecting(table: &Table, filter: &Json) -> Query {
    let body = json!({"top_k": 1_000, "filters": filter}).to_string();
    freshet_api::parse_query(body.as_bytes()).unwrap().0.bind(&table.schema).unwrap().remove(0)
}

fn word(random: &mut StdRng, length: usize) -> String {
    let letters = Vec::from_iter("abcABkK\u{212a}sSſiIİıéÉσςΣ法律 ".chars());
    (0..length).map(|_| letters.choose(random).unwrap()).collect()
}

/// One that often matches the text that it is made from, after a few changes.
fn filter_like(random: &mut StdRng, source: &str) -> Json {
    let mut letters = Vec::from_iter(source.chars().skip(random.random_range(0..3)).take(11));
    for _ in 0..random.random_range(0..3) {
        let at = random.random_range(0..letters.len());
        match random.random_range(0..4) {
            0 => drop(letters.remove(at)),
            1 => letters.insert(at, 'x'),
            2 => letters[at] = 'x',
            _ => letters[at] = letters[at].to_uppercase().next().unwrap(),
        }
    }
    let whole = String::from_iter(&letters);
    let (start, end) = (String::from_iter(&letters[..4]), String::from_iter(&letters[5..]));
    let (name, flags) = (["one", "many"].choose(random), ["", "(?i)"].choose(random).unwrap());
    let edits = json!([{"min_query_chars": 9, "distance": random.random_range(0..3)}]);
    let options = json!({"max_edit_distance": edits, "case_sensitive": random.random_bool(0.5)});
    match random.random_range(0..7) {
        0 => json!([name, "Glob", format!("*{start}?{end}*")]),
        1 => json!([name, "NotIGlob", format!("*{{{whole},{end}x}}*")]),
        2 => json!([name, "Regex", format!("{flags}({start})+.(xyz)?{end}")]),
        3 => json!([name, "Regex", format!(r"{flags}xyz|{start}\B.(?:{end}|x)")]),
        _ => json!([name, "Fuzzy", whole, options]),
    }
}

#[test]
fn no_matching_row_is_ruled_out() {
    let (mut table, mut random) = (table(), StdRng::seed_from_u64(0));
    let texts = Vec::from_iter((0..700).map(|_| word(&mut random, 14)));
    let row = |id: usize| {
        let many = [id / 2, id / 3].map(|it| Scalar::String(texts[it].as_str().into()));
        document(id as u64, [text(&texts[id]), Value::Array(many.into())])
    };
    let documents = Vec::from_iter((0..texts.len()).map(row));
    for part in [0..1, 1..70, 70..400, 400..700] {
        table.write(documents[part].to_vec(), vec![]);
        table.fold_all();
    }
    table.merge(2..4);
    let mut fruitful = 0;
    for source in texts.iter().cycle().take(1_500) {
        let filter = filter_like(&mut random, source);
        let query = selecting(&table, &filter);
        let expected = documents.iter().filter(|it| query.filter.as_ref().unwrap().matches(it));
        let found = table.query(&query).into_rows();
        assert!(found.iter().map(|it| &it.document.id).eq(expected.map(|it| &it.id)), "{filter}");
        fruitful += usize::from(!found.is_empty());
    }
    assert!(fruitful > 700, "{fruitful}");
}

#[test]
fn a_rare_match_is_found_in_every_zone_by_reading_a_small_part_of_the_segment() {
    let (mut table, mut random) = (table(), StdRng::seed_from_u64(1));
    let title = |id| document(id, [text(&format!("{} no. {id}:", word(&mut random, 40)))]);
    table.write((0..140_000).map(title).collect(), vec![]);
    table.fold_all();
    let fronts = table.fronts();
    let search = |filter: Json| {
        let (answer, fetches) = table.query_from(Arc::clone(&fronts), &selecting(&table, &filter));
        (answer.into_rows().len(), fetches.bytes)
    };
    let (_, all_bytes) = search(json!(["one", "Regex", r"\d{7}"]));
    for id in [10_234, 131_071, 131_072, 139_876] {
        let (rows, bytes) = search(json!(["one", "Glob", format!("*no. {id}:")]));
        assert!(rows == 1 && bytes < all_bytes / 2, "{rows} rows, {bytes} of {all_bytes} bytes");
    }
}
