//! A list in one cell, as JSON, Python, NumPy or PostgreSQL writes it.

use std::str::Chars;

use serde_json::{Number, Value};

/// `[1, 2]`, `['a', "b"]` or `[0.5 1. ]`.
pub(super) fn in_brackets(cell: &str) -> Option<Vec<Value>> {
    let mut rest = cell.strip_prefix('[')?.strip_suffix(']')?.trim();
    if let Ok(json) = serde_json::from_str(cell) {
        return Some(json);
    }
    let (mut elements, mut commas) = (Vec::new(), 0);
    while !rest.is_empty() {
        let (element, after) = if rest.starts_with(['"', '\'']) {
            quoted(rest, python_escape)?
        } else {
            let end = rest.find(|it: char| it == ',' || it.is_whitespace()).unwrap_or(rest.len());
            (python_word(&rest[..end])?, &rest[end..])
        };
        elements.push(element);
        let next = after.trim_start().strip_prefix(',').inspect(|_| commas += 1);
        rest = next.unwrap_or(after).trim_start();
    }
    // In `[0,5 0,25]` the commas are decimal points.
    (commas == 0 || commas + 1 == elements.len()).then_some(elements)
}

/// `{a,"b c"}`. Every element is given as text, since PostgreSQL's own form shows no type.
pub(super) fn in_braces(cell: &str) -> Option<Vec<Value>> {
    let mut rest = cell.strip_prefix('{')?.strip_suffix('}')?;
    let mut elements = Vec::new();
    while !rest.is_empty() {
        let (element, after) = if rest.starts_with('"') {
            quoted(rest, |letters| letters.next())?
        } else {
            let (word, after) = rest.split_at(rest.find(',').unwrap_or(rest.len()));
            // PostgreSQL would have quoted these. In single quotes is an element of Python's sets.
            let is_odd = word.contains([' ', '{', '}', '"', '\\']) || word.starts_with('\'');
            (Some(word).filter(|_| !is_odd && !matches!(word, "" | "NULL"))?.into(), after)
        };
        elements.push(element);
        rest = if after.is_empty() { after } else { after.strip_prefix(',')? };
    }
    Some(elements)
}

/// The string that `text` starts with, and what follows its closing quote.
fn quoted(text: &str, escape: fn(&mut Chars<'_>) -> Option<char>) -> Option<(Value, &str)> {
    let (mut letters, mut string) = (text.chars(), String::new());
    let quote = letters.next()?;
    loop {
        match letters.next()? {
            '\\' => string.push(escape(&mut letters)?),
            letter if letter == quote => return Some((string.into(), letters.as_str())),
            letter => string.push(letter),
        }
    }
}

fn python_escape(letters: &mut Chars<'_>) -> Option<char> {
    let digits = match letters.next()? {
        'n' => return Some('\n'),
        'r' => return Some('\r'),
        't' => return Some('\t'),
        letter @ ('\\' | '\'' | '"') => return Some(letter),
        'x' => 2,
        'u' => 4,
        'U' => 8,
        _ => return None,
    };
    char::from_u32(u32::from_str_radix(&String::from_iter(letters.take(digits)), 16).ok()?)
}

fn python_word(word: &str) -> Option<Value> {
    match word {
        "True" | "False" => Some((word == "True").into()),
        // NumPy writes `1.` and `1.e-05`, which JSON does not allow.
        _ if word.contains('.') => Number::from_f64(word.parse().ok()?).map(Value::from),
        _ => word.parse::<Number>().ok().map(Value::from),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_list_is_read_whole_or_not_at_all() {
        let read = |cell| in_brackets(cell).or_else(|| in_braces(cell)).map(Value::from);
        assert_eq!(
            read(r#"['a, b', "it's", '\xa0\n']"#),
            Some(json!(["a, b", "it's", "\u{a0}\n"]))
        );
        assert_eq!(read("[ 1.   -0.5\n  1.e-05]"), Some(json!([1.0, -0.5, 1e-5])));
        assert_eq!(read("[True, False]"), Some(json!([true, false])));
        assert_eq!(read(r#"{a,"b \"c\"",7}"#), Some(json!(["a", "b \"c\"", "7"])));
        for cell in
            ["[0.1 ... 0.9]", "[0,1 0,9]", "[nan 1.]", "['a]", "[draft]", "{a,NULL}", "{'a'}"]
        {
            assert_eq!(read(cell), None, "{cell}");
        }
    }
}
