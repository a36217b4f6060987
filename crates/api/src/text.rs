//! The operands and options of `BM25` and of the token filters.

use freshet_governor::hold;
use freshet_model::request::limits::{
    MAX_NEAR_ALTERNATIVES, MAX_NEAR_PHRASES, MAX_QUERY_TEXT_CHARS, RESIDENT_PER_QUERY_BYTE,
};
use freshet_model::request::{Keywords, Literal, NearPhrase, Reach, TokenRequest};
use freshet_model::text::{Fragmenting, other_readings};
use freshet_model::{Error, refuse};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::json::{Elements, Object, is_object, literal, parse_part};

/// A filter operator that needs `full_text_search`.
#[derive(Clone, Copy, Deserialize)]
#[allow(clippy::enum_variant_names, reason = "named as in the API")]
pub enum TokenOperator {
    ContainsAllTokens,
    ContainsAnyToken,
    ContainsTokenSequence,
    ContainsNear,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeywordOptions {
    last_as_prefix: Option<bool>,
}

/// What may stand in the place of a phrase.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase", bound(deserialize = "'de: 'a"))]
enum NearForm<'a> {
    Any(Elements<&'a RawValue, MAX_NEAR_ALTERNATIVES>),
    Prefix(&'a RawValue),
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct NearOptions {
    within: Option<u64>,
    same: Option<Fragmenting>,
    ordered: Option<bool>,
}

/// Parses a text to search for, and charges for its other readings. Only the schema says whether it
/// will have those, but a write is bound where nothing can be charged.
fn parse_text(field: &str, raw: &RawValue) -> Result<Literal, Error> {
    /// What a reading takes however short it is, as a length of text.
    const CLAUSE_BYTES: usize = 32;
    /// A reading is bound and planned, but not parsed.
    const RESIDENT_PER_BYTE: u64 = RESIDENT_PER_QUERY_BYTE / 2;
    let parsed = literal(field, raw)?;
    // A longer one will be refused.
    if let Literal::String(text) = &parsed
        && text.chars().count() <= MAX_QUERY_TEXT_CHARS
    {
        let bytes = other_readings(text).len() * (text.len() + CLAUSE_BYTES);
        hold(bytes as u64 * RESIDENT_PER_BYTE);
    }
    Ok(parsed)
}

pub fn parse_keywords(
    field: &str,
    text: &RawValue,
    options: Option<&RawValue>,
) -> Result<Keywords, Error> {
    let options =
        options.map(|raw| parse_part::<Object<KeywordOptions>>(field, raw)).transpose()?;
    let last_as_prefix = options.is_some_and(|Object(given)| given.last_as_prefix == Some(true));
    Ok(Keywords { text: parse_text(field, text)?, last_as_prefix })
}

pub fn parse_token_filter(
    name: &str,
    operator: TokenOperator,
    operand: &RawValue,
    options: Option<&RawValue>,
) -> Result<TokenRequest, Error> {
    let keywords = || parse_keywords(name, operand, options);
    match operator {
        TokenOperator::ContainsAllTokens => keywords().map(TokenRequest::All),
        TokenOperator::ContainsAnyToken => keywords().map(TokenRequest::Any),
        TokenOperator::ContainsTokenSequence if options.is_some() => {
            refuse!("`ContainsTokenSequence` takes no options")
        }
        TokenOperator::ContainsTokenSequence => {
            parse_text(name, operand).map(TokenRequest::Sequence)
        }
        TokenOperator::ContainsNear => parse_near(name, operand, options),
    }
}

fn parse_near(
    name: &str,
    operands: &RawValue,
    options: Option<&RawValue>,
) -> Result<TokenRequest, Error> {
    let options = options.map(|raw| parse_part(name, raw)).transpose()?;
    let NearOptions { within, same, ordered } = options.map(|Object(it)| it).unwrap_or_default();
    let reach = match (within, same) {
        (Some(within), None) => Reach::Within(within),
        (None, Some(unit @ (Fragmenting::Sentence | Fragmenting::Paragraph))) => Reach::Same(unit),
        _ => refuse!(
            "`ContainsNear` needs the option `within`, or else `same` as `sentence` or `paragraph`"
        ),
    };
    let Elements::<&RawValue, MAX_NEAR_PHRASES>(operands) = parse_part(name, operands)?;
    let parse_operand = |raw: &RawValue| {
        let form: Option<NearForm> = is_object(raw).then(|| parse_part(name, raw)).transpose()?;
        match form {
            Some(NearForm::Any(Elements(phrases))) => {
                phrases.into_iter().map(|raw| parse_phrase(name, raw)).collect()
            }
            _ => parse_phrase(name, raw).map(|phrase| vec![phrase]),
        }
    };
    let operands = operands.into_iter().map(parse_operand).collect::<Result<_, _>>()?;
    Ok(TokenRequest::Near { operands, reach, ordered: ordered == Some(true) })
}

fn parse_phrase(name: &str, raw: &RawValue) -> Result<NearPhrase, Error> {
    if !is_object(raw) {
        return parse_text(name, raw).map(NearPhrase::Words);
    }
    match parse_part(name, raw)? {
        NearForm::Prefix(word) => literal(name, word).map(NearPhrase::Prefix),
        NearForm::Any(_) => refuse!("one `any` cannot stand inside another"),
    }
}
