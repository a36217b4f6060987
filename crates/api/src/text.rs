//! The operands and options of `BM25` and of the token filters.

use freshet_model::request::limits::MAX_NEAR_PHRASES;
use freshet_model::request::{Keywords, TokenRequest};
use freshet_model::{Error, refuse};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::json::{Elements, Object, literal, parse_part};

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

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NearOptions {
    within: Option<u64>,
    ordered: Option<bool>,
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
    let keywords = || parse_keywords(name, operand, options);
    match operator {
        TokenOperator::ContainsAllTokens => keywords().map(TokenRequest::All),
        TokenOperator::ContainsAnyToken => keywords().map(TokenRequest::Any),
        TokenOperator::ContainsTokenSequence if options.is_some() => {
            refuse!("`ContainsTokenSequence` takes no options")
        }
        TokenOperator::ContainsTokenSequence => literal(name, operand).map(TokenRequest::Sequence),
        TokenOperator::ContainsNear => {
            let options = options.map(|raw| parse_part(name, raw)).transpose()?;
            let Some(Object(NearOptions { within: Some(within), ordered })) = options else {
                refuse!("`ContainsNear` needs the option `within`");
            };
            let Elements::<&RawValue, MAX_NEAR_PHRASES>(phrases) = parse_part(name, operand)?;
            let phrases = phrases.iter().map(|raw| literal(name, raw)).collect::<Result<_, _>>()?;
            Ok(TokenRequest::Near { phrases, within, ordered: ordered == Some(true) })
        }
    }
}
