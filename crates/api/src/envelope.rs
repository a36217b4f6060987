//! How a query's [`Envelope`] travels: around the body, which stays as its client wrote it.
//!
//! The two are one text, `{"$envelope":…,"$query":…}`. So whoever is passed the query, be it an owner, a follower, a
//! part or a holder, cannot parse one without the other, and an older build refuses the unknown field. The text is
//! cut where the envelope ends, so nothing in a body can pass for a part of its envelope.

use freshet_model::request::{Confinement, Envelope};
use freshet_model::{Error, Name, refuse};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::fields::raw_json;
use crate::token::parse_token_filter;

const OPENING: &[u8] = br#"{"$envelope":"#;
const MIDDLE: &[u8] = br#","$query":"#;
const CLOSING: &[u8] = b"}";

/// An [`Envelope`] whose filter is still JSON. A field that a later build adds may restrict, so none is skipped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EnvelopeText {
    token: Option<TokenTerms>,
    reranked: Option<String>,
}

/// See [`Confinement`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenTerms {
    filter: Box<RawValue>,
    namespace: Option<Name>,
    skips_hold: bool,
}

impl EnvelopeText {
    /// For a query with a token that has this `filter`. See [`Confinement`] for the rest.
    pub fn of_token(filter: &str, namespace: Option<Name>, skips_hold: bool) -> Self {
        let filter = serde_json::from_str(filter).expect("a token's filter has been parsed");
        Self { token: Some(TokenTerms { filter, namespace, skips_hold }), reranked: None }
    }

    /// The same for a query whose rows are to be reranked by `attribute`, if by any.
    #[must_use]
    pub fn reranking(&self, attribute: Option<&str>) -> Self {
        Self { reranked: attribute.map(String::from), ..self.clone() }
    }

    /// Whether it says nothing.
    pub fn is_empty(&self) -> bool {
        self.token.is_none() && self.reranked.is_none()
    }

    /// The query `body` in this envelope.
    pub fn around(&self, body: &[u8]) -> Vec<u8> {
        [OPENING, raw_json(self).get().as_bytes(), MIDDLE, body, CLOSING].concat()
    }

    /// Its token's filter, if it has a token.
    pub(crate) fn filter(&self) -> Option<&RawValue> {
        self.token.as_ref().map(|it| &*it.filter)
    }

    /// The envelope of `text` if it has one, and the body.
    pub(crate) fn open(text: &[u8]) -> Result<(Option<Self>, &[u8]), Error> {
        let Some(rest) = text.strip_prefix(OPENING) else { return Ok((None, text)) };
        let mut values = serde_json::Deserializer::from_slice(rest).into_iter();
        let envelope = values.next().and_then(Result::ok);
        let body = rest[values.byte_offset()..].strip_prefix(MIDDLE);
        match envelope.zip(body.and_then(|it| it.strip_suffix(CLOSING))) {
            Some((envelope, body)) => Ok((Some(envelope), body)),
            None => refuse!("`$envelope` cannot be read: only nodes send it"),
        }
    }

    pub(crate) fn parse(self) -> Result<Envelope, Error> {
        let confine = |TokenTerms { filter, namespace, skips_hold }| {
            parse_token_filter(&filter).map(|filter| Confinement { filter, namespace, skips_hold })
        };
        Ok(Envelope { confinement: self.token.map(confine).transpose()?, reranked: self.reranked })
    }
}
