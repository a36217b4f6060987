//! The operands and options of `BM25` and of the token filters.

use freshet_model::request::limits::{MAX_NEAR_ALTERNATIVES, MAX_NEAR_PHRASES};
use freshet_model::request::{Keywords, NearPhrase, Reach, TokenRequest};
use freshet_model::text::Fragmenting;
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

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct FilterOptions {
    last_as_prefix: Option<bool>,
    allow_joined: Option<bool>,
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
    allow_joined: Option<bool>,
}

pub fn parse_keywords(
    field: &str,
    text: &RawValue,
    options: Option<&RawValue>,
) -> Result<Keywords, Error> {
    let options =
        options.map(|raw| parse_part::<Object<KeywordOptions>>(field, raw)).transpose()?;
    let last_as_prefix = options.is_some_and(|Object(given)| given.last_as_prefix == Some(true));
    Ok(Keywords { text: literal(field, text)?, last_as_prefix })
}

pub fn parse_token_filter(
    name: &str,
    operator: TokenOperator,
    operand: &RawValue,
    options: Option<&RawValue>,
) -> Result<TokenRequest, Error> {
    let request: fn(Keywords) -> TokenRequest = match operator {
        TokenOperator::ContainsAllTokens => TokenRequest::All,
        TokenOperator::ContainsAnyToken => TokenRequest::Any,
        TokenOperator::ContainsTokenSequence => |it| TokenRequest::Sequence(it.text),
        TokenOperator::ContainsNear => return parse_near(name, operand, options),
    };
    let options = options.map(|raw| parse_part(name, raw)).transpose()?;
    let FilterOptions { last_as_prefix, allow_joined } =
        options.map(|Object(it)| it).unwrap_or_default();
    if matches!(operator, TokenOperator::ContainsTokenSequence) && last_as_prefix.is_some() {
        refuse!("`ContainsTokenSequence` takes no options but `allow_joined`");
    }
    let (text, last_as_prefix) = (literal(name, operand)?, last_as_prefix == Some(true));
    Ok(allowing(request(Keywords { text, last_as_prefix }), allow_joined))
}

fn allowing(request: TokenRequest, allow_joined: Option<bool>) -> TokenRequest {
    if allow_joined == Some(true) { TokenRequest::AllowingJoined(request.into()) } else { request }
}

fn parse_near(
    name: &str,
    operands: &RawValue,
    options: Option<&RawValue>,
) -> Result<TokenRequest, Error> {
    let options = options.map(|raw| parse_part(name, raw)).transpose()?;
    let NearOptions { within, same, ordered, allow_joined } =
        options.map(|Object(it)| it).unwrap_or_default();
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
    let near = TokenRequest::Near { operands, reach, ordered: ordered == Some(true) };
    Ok(allowing(near, allow_joined))
}

fn parse_phrase(name: &str, raw: &RawValue) -> Result<NearPhrase, Error> {
    if !is_object(raw) {
        return literal(name, raw).map(NearPhrase::Words);
    }
    match parse_part(name, raw)? {
        NearForm::Prefix(word) => literal(name, word).map(NearPhrase::Prefix),
        NearForm::Any(_) => refuse!("one `any` cannot stand inside another"),
    }
}
