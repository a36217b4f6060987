//! What the text of one cell can stand for.

use std::sync::LazyLock;

use regex::Regex;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Number, Value};

use super::list;

/// What people and programs write for a value that is missing.
const MISSING: [&str; 13] =
    ["", "-", "--", "\u{2013}", "\u{2014}", "?", "#n/a", "n/a", "na", "nan", "none", "null", r"\n"];
/// A number as people write it: `1,250.75`, `1.250,75 €`, `(12)`, `+.5`, `7%`. A telephone's is none.
static FOR_PEOPLE: LazyLock<Regex> = LazyLock::new(|| {
    let grouped = r"\d{1,3}([,.'’\s]\d{3}|,\d{2})+";
    let number = format!(r"(\+?({grouped}|\d{{1,6}})|\d+)([.,]\d+)?|\+?[.,]\d+");
    Regex::new(&format!(r"^[-−(]?(\p{{Sc}}\s?-?)?({number})\s?[-%\p{{Sc}}]?\)?$"))
        .expect("it is valid")
});

/// Only what JSON takes for a number is one, so `007` keeps its zeros. An empty list has the type `[]`.
pub(super) fn type_of(cell: &str) -> &'static str {
    if let Some(elements) = list::in_brackets(cell).or_else(|| typed_array(cell)) {
        let types = elements.iter().map(|element| match element {
            Value::String(_) => "[]string",
            Value::Bool(_) => "[]bool",
            Value::Number(number) if number.is_i64() => "[]int",
            Value::Number(number) if number.is_f64() && cell.contains(['.', 'e', 'E']) => "[]float",
            _ => "string",
        });
        return types.fold("[]", |so_far, next| widen(Some(so_far), next));
    }
    match cell.parse::<Number>() {
        Ok(number) if number.is_i64() => "int",
        Ok(number) if number.is_u64() => "uint",
        Ok(_) if cell.contains(['.', 'e', 'E']) => "float",
        _ if matches!(cell, "true" | "false" | "True" | "False" | "TRUE" | "FALSE") => "bool",
        _ => "string",
    }
}

/// The elements of PostgreSQL's array: numbers if all are written as such, and otherwise strings.
fn typed_array(cell: &str) -> Option<Vec<Value>> {
    let texts = list::in_braces(cell)?;
    let numbers = texts.iter().map(|text| text.as_str()?.parse::<Number>().ok().map(Value::from));
    Some(numbers.collect::<Option<_>>().unwrap_or(texts))
}

pub(super) fn widen(so_far: Option<&'static str>, next: &'static str) -> &'static str {
    match (so_far.unwrap_or(next), next) {
        (so_far, next) if so_far == next => next,
        ("int", "uint") | ("uint", "int") => "uint",
        ("int" | "uint" | "float", "int" | "uint" | "float") => "float",
        ("[]int" | "[]float", "[]int" | "[]float") => "[]float",
        ("[]", list) | (list, "[]") if list.starts_with("[]") => list,
        _ => "string",
    }
}

/// `1.10` may be a section and `12E3` a code, so neither is taken for a number unasked.
pub(super) fn is_spelt_as_a_float(cell: &str) -> bool {
    let digits = cell.strip_suffix(".0").unwrap_or(cell);
    cell.parse::<f64>().is_ok_and(|number| number.to_string() == digits)
}

/// DuckDB writes a list of such codes without quotes: `[1.10, 3.20]`. Floats lose their last zeros,
/// unless they are printed with a fixed number of digits, which is mostly greater.
pub(super) fn may_list_codes(cell: &str) -> bool {
    static CODE: LazyLock<Regex> = LazyLock::new(|| {
        let code = r"-?\d*\.\d0|(-?0\d|\+)[\d.]*|\d+(E|\de)\d+";
        Regex::new(&format!(r"[\[,]\s*({code})\s*[,\]]")).expect("it is valid")
    });
    CODE.is_match(cell)
}

pub(super) fn may_mean_missing(cell: &str) -> bool {
    MISSING.iter().any(|word| cell.trim().eq_ignore_ascii_case(word))
}

/// Whether a reader would take this text for a number, a truth value or a list.
pub(super) fn resembles_a_value(text: &str) -> bool {
    type_of(text.trim()) != "string" || FOR_PEOPLE.is_match(text.trim())
}

/// The cell as JSON, if it can be read as `type_name`.
pub(super) fn to_json(cell: &str, type_name: &str) -> Option<Box<RawValue>> {
    // Numbers are passed on as they are written, so that one which would be rounded is noticed.
    let as_written = || RawValue::from_string(cell.trim().into()).ok();
    let value: Value = match type_name {
        "string" | "uuid" | "datetime" | "bytes" => cell.into(),
        "bool" => match &*cell.trim().to_lowercase() {
            "true" | "t" | "yes" | "y" | "1" => true.into(),
            "false" | "f" | "no" | "n" | "0" => false.into(),
            _ => return as_written(),
        },
        _ if type_name.starts_with('[') && cell.starts_with('{') => {
            let element_type = type_name.strip_prefix("[]").unwrap_or("float");
            let elements = list::in_braces(cell)?;
            let elements = elements.iter().map(|text| to_json(text.as_str()?, element_type));
            return to_raw_value(&elements.collect::<Option<Vec<_>>>()?).ok();
        }
        _ if type_name.starts_with('[') => {
            return as_written().or_else(|| to_raw_value(&list::in_brackets(cell.trim())?).ok());
        }
        _ => return as_written(),
    };
    to_raw_value(&value).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_column_gets_the_narrowest_type_that_loses_nothing() {
        let column = |cells: &[&str]| {
            cells.iter().fold(None, |so_far, cell| Some(widen(so_far, type_of(cell))))
        };
        assert_eq!(column(&["1", "-2"]), Some("int"));
        assert_eq!(column(&["1", "18446744073709551615"]), Some("uint"));
        assert_eq!(column(&["1", "2.5", "3"]), Some("float"));
        assert_eq!(column(&["true", "false"]), Some("bool"));
        for text in ["007", "true", "1 ", "123456789012345678901234567890"] {
            assert_eq!(column(&["1", text]), Some("string"), "{text}");
        }
    }

    #[test]
    fn numbers_for_people_are_told_from_other_text() {
        for text in
            ["1,250.75", "1.250,75 €", "$12", "(12)", "7%", "+5", ".5", "1 250", "−3", " 12"]
        {
            assert!(resembles_a_value(text), "{text}");
        }
        for text in
            ["+442071234567", "1.2.3", "01.03.2024", "2024-03-01", "12 Main St", "1,2,3", "$"]
        {
            assert!(!resembles_a_value(text), "{text}");
        }
    }
}
