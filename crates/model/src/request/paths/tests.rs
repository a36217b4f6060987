use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use serde_json::Value as Tree;

use super::*;
use crate::{ScalarType, Source, ValueType};

fn path(keys: &str, element: ScalarType, array: bool) -> Attribute {
    let plain = Attribute::new(format!("m.{keys}"), ValueType { element, array });
    Attribute { source: Some(Source::Path("m".into())), ..plain }
}

/// The plain way, which stored rows have been read in.
fn value_in(tree: &Tree, path: &Attribute) -> Option<Value> {
    let mut keys = path.as_path()?.1.split('.');
    if !path.array {
        return scalar(keys.try_fold(tree, |tree, key| tree.get(key))?, path.element)
            .map(Value::Scalar);
    }
    let mut elements = None;
    gather(tree, keys, path.element, &mut elements);
    elements.map(|it| Value::Array(it.into()))
}

/// Adds all that fits `element` at the end of `keys`, going into every array on the way. Whatever it
/// `found` stays `None` until it meets such a value there, or an array.
fn gather<'a>(
    tree: &Tree,
    mut keys: impl Iterator<Item = &'a str> + Clone,
    element: ScalarType,
    found: &mut Option<Vec<Scalar>>,
) {
    if let Tree::Array(all) = tree {
        if keys.clone().next().is_none() {
            found.get_or_insert_default();
        }
        return all.iter().for_each(|inner| gather(inner, keys.clone(), element, found));
    }
    match keys.next().map(|key| tree.get(key)) {
        Some(Some(inner)) => gather(inner, keys, element, found),
        Some(None) => {}
        None => {
            scalar(tree, element).into_iter().for_each(|it| found.get_or_insert_default().push(it))
        }
    }
}

fn scalar(tree: &Tree, element: ScalarType) -> Option<Scalar> {
    let literal = match tree {
        Tree::Bool(value) => Literal::Bool(*value),
        Tree::String(text) => Literal::String(text.as_str().into()),
        // The parser gives `-0` as a float.
        Tree::Number(number)
            if number.as_f64().is_some_and(|it| it == 0.0 && it.is_sign_negative()) =>
        {
            Literal::Negative(0)
        }
        Tree::Number(number) => (number.as_u64().map(Literal::Unsigned))
            .or(number.as_i64().map(Literal::Negative))
            .or(number.as_f64().map(Literal::Float))?,
        Tree::Null | Tree::Array(_) | Tree::Object(_) => return None,
    };
    literal.to_scalar(element)
}

/// It has keys that repeat, that begin alike, and that have dots or escapes.
fn random_text(draw: &mut impl FnMut(usize) -> usize, depth: usize) -> String {
    let keys = ["a", "a", "b", "a-", "ab", "a.b", "", "\\u0061", "é"];
    let leaves = [
        "1",
        "-2",
        "-0",
        "0.5",
        "1e3",
        "18446744073709551615",
        "true",
        "null",
        r#""x""#,
        r#""\\n""#,
    ];
    let (kind, count) = (if depth == 0 { 0 } else { draw(4) }, draw(5));
    let mut member = |_| match kind {
        1 => random_text(draw, depth - 1),
        _ => format!(r#""{}":{}"#, keys[draw(keys.len())], random_text(draw, depth - 1)),
    };
    match kind {
        0 => leaves[draw(leaves.len())].into(),
        1 => format!("[{}]", Vec::from_iter((0..count).map(&mut member)).join(",")),
        _ => format!("{{{}}}", Vec::from_iter((0..count).map(&mut member)).join(",")),
    }
}

#[test]
fn paths_have_the_values_that_a_tree_of_the_text_gives() {
    let mut draws = 0u64;
    let mut draw = |among: usize| {
        draws += 1;
        BuildHasherDefault::<DefaultHasher>::default().hash_one(draws) as usize % among
    };
    let keys = ["b.a", "a", "a.b", "a-", "a.a", "ab", "a.a.a", "b", "é", "a-.b"];
    let types = [
        ScalarType::Int,
        ScalarType::Uint,
        ScalarType::Float,
        ScalarType::String,
        ScalarType::Bool,
    ];
    let mut found = 0;
    for _ in 0..20_000 {
        let paths = keys.map(|keys| path(keys, types[draw(types.len())], draw(2) == 0));
        let text = random_text(&mut draw, 4);
        let tree = serde_json::from_str(&text).unwrap();
        let values = values_at(&text, paths.iter());
        assert_eq!(values, paths.each_ref().map(|it| value_in(&tree, it)), "{text}");
        found += values.iter().flatten().count();
    }
    assert!(found > 5_000, "{found}");
}

#[test]
fn reading_a_path_takes_memory_only_for_what_is_found() {
    let text = format!(r#"{{"marks":[{}{{"a":0}}],"page":7}}"#, r#"{"a":0},"#.repeat(100_000));
    let read = |path| {
        freshet_governor::within(Duration::from_secs(9), 1 << 10, || {
            values_at(&text, [&path].into_iter())
        })
    };
    let page = Value::Scalar(Scalar::Int(7));
    assert_eq!(read(path("page", ScalarType::Int, false)), Some(vec![Some(page)]));
    assert_eq!(read(path("marks.a", ScalarType::Int, true)), None);
}
