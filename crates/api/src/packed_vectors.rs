//! Reads the vectors that a query has as numbers in one pass, before the rest of it is parsed.
//!
//! They are nearly all of its text, and the parser would check them again at each level that they are nested
//! in. So it gets a copy of the query that has them as base64, which means the same.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use freshet_model::request::limits::{MAX_DIMENSIONS, MAX_NUMBER_CHARS, MAX_SUBQUERIES};
use zerocopy::IntoBytes;

const RANK_BY: &[u8] = br#""rank_by""#;

/// A copy of a query's body.
#[derive(Default)]
pub struct Packed {
    pub body: Vec<u8>,
    /// How many arrays of numbers became base64.
    pub vectors: usize,
}

/// `None` if `body` ranks by no well-formed array of numbers. Anything unusual is left to the parser.
pub fn pack_vectors(body: &[u8]) -> Option<Packed> {
    let (mut packed, mut copied) = (Packed::default(), 0);
    for place in memchr::memmem::find_iter(body, RANK_BY).take(MAX_SUBQUERIES) {
        let Some(array) = skip_to_vector(&body[place + RANK_BY.len()..]) else { continue };
        let (numbers, rest) = read_numbers(array)?;
        let before = body.get(copied..body.len() - array.len())?;
        let base64 = STANDARD.encode(numbers.as_bytes());
        packed.body.reserve(before.len() + base64.len() + 2 + rest.len());
        for part in [before, b"\"", base64.as_bytes(), b"\""] {
            packed.body.extend_from_slice(part);
        }
        (packed.vectors, copied) = (packed.vectors + 1, body.len() - rest.len());
    }
    (packed.vectors > 0).then(|| {
        packed.body.extend_from_slice(&body[copied..]);
        packed
    })
}

/// What follows `: ["attribute", "ANN",` if that is an array.
fn skip_to_vector(text: &[u8]) -> Option<&[u8]> {
    let name = [":", "[", "\""].into_iter().try_fold(text, skip)?;
    let method = skip(name[memchr::memchr2(b'"', b'\\', name)?..].strip_prefix(b"\"")?, ",")?;
    let vector = skip(skip(method, r#""ANN""#).or_else(|| skip(method, r#""kNN""#))?, ",")?;
    skip(vector, "[").map(|_| vector)
}

fn skip<'a>(text: &'a [u8], token: &str) -> Option<&'a [u8]> {
    skip_space(text).strip_prefix(token.as_bytes())
}

/// Unlike `trim_ascii_start`, this leaves a form feed, which JSON does not allow.
fn skip_space(mut text: &[u8]) -> &[u8] {
    while let [b' ' | b'\n' | b'\r' | b'\t', rest @ ..] = text {
        text = rest;
    }
    text
}

/// The numbers of the array at the start of `text`, and what follows it.
fn read_numbers(text: &[u8]) -> Option<(Vec<f32>, &[u8])> {
    /// Few clients write a number in less.
    const USUAL_NUMBER_BYTES: usize = 8;
    let mut numbers = Vec::with_capacity(MAX_DIMENSIONS.min(text.len() / USUAL_NUMBER_BYTES));
    let mut text = skip(text, "[")?;
    while numbers.len() < MAX_DIMENSIONS {
        text = skip_space(text);
        let (number, length) = fast_float2::parse_partial(text).ok()?;
        if length > MAX_NUMBER_CHARS || !is_json(&text[..length]) {
            return None;
        }
        numbers.push(number);
        match skip_space(&text[length..]) {
            [b',', rest @ ..] => text = rest,
            [b']', rest @ ..] => return Some((numbers, rest)),
            _ => return None,
        }
    }
    None
}

/// Whether JSON allows a `number` that Rust does. It has no `inf`, `+1`, `01`, `.5` or `5.`.
fn is_json(number: &[u8]) -> bool {
    let after_whole_part = match number.strip_prefix(b"-").unwrap_or(number) {
        [b'0', rest @ ..] => rest,
        [b'1'..=b'9', rest @ ..] => {
            &rest[rest.iter().take_while(|it| it.is_ascii_digit()).count()..]
        }
        _ => return false,
    };
    matches!(after_whole_part, [] | [b'.', b'0'..=b'9', ..] | [b'e' | b'E', ..])
}
