//! How a query's [`Envelope`] travels: around the body, which stays as its client wrote it.
//!
//! The two are one text, `{"$envelope":…,"$query":…}`. So whoever is passed the query, be it an owner, a follower, a
//! part or a holder, cannot parse one without the other, and an older build refuses the unknown field. The text is
//! cut where the envelope ends, so nothing in a body can pass for a part of its envelope.

use freshet_model::request::{Confinement, Envelope};
use freshet_model::{Error, Name, refuse};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::fields::{Fields, raw_json};
use crate::token::parse_token_filter;
use crate::{parse_query, parse_query_across};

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

    /// The same, while a node may get it that knows no envelope. Where `among` means just what the token's filter
    /// does, it takes the envelope's place. Any other query with a token is left for such a node to refuse.
    pub fn around_in_upgrade(&self, body: &[u8], is_across: bool) -> Result<Vec<u8>, Error> {
        let Some(TokenTerms { filter, .. }) = &self.token else { return Ok(body.into()) };
        let enclosed = self.around(body);
        let (request, _) = match is_across {
            true => parse_query(&parse_query_across(&enclosed)?.query)?,
            false => parse_query(&enclosed)?,
        };
        // `among` does not hold in a subquery, and `unknown_attributes` holds in `among`.
        if request.0.iter().any(|it| it.unknown_is_null || it.filter.iter().any(|it| it.selects()))
        {
            return Ok(enclosed);
        }
        let mut fields = Fields::parse_body(body)?;
        match fields.take::<Box<RawValue>>("among")? {
            Some(own) => fields.set("among", &("And", [filter, &own])),
            None => fields.set("among", filter),
        }
        Ok(raw_json(&fields.0).get().into())
    }

    /// Whether `refusal` is the body with which an older build answers an envelope.
    pub fn is_unknown_to_sender_of(refusal: &[u8]) -> bool {
        str::from_utf8(refusal).is_ok_and(|it| it.contains("unknown field `$envelope`"))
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

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn envelope() -> EnvelopeText {
        EnvelopeText::of_token(r#"["a", "Eq", 1]"#, None, false)
    }

    #[test]
    fn a_body_can_neither_replace_its_envelope_nor_bring_its_own() {
        let parse = |body: &[u8]| parse_query(&envelope().around(body)).map(|it| it.0);
        assert_eq!(parse(br#"{"limit": 1}"#).unwrap().filters().count(), 1);
        let own = EnvelopeText::default().around(br#"{"limit": 1}"#);
        for body in [&own[..], br#"{"limit": 1},"$envelope":{}"#, br#"{"limit": 1}} "#, b""] {
            assert!(parse(body).is_err());
        }
    }

    #[test]
    fn in_an_upgrade_the_envelope_gives_way_only_where_among_means_the_same() {
        let sent = |body: &Value| {
            let is_across = body.get("prefix").is_some();
            let sent = envelope().around_in_upgrade(body.to_string().as_bytes(), is_across);
            serde_json::from_slice::<Value>(&sent.unwrap()).unwrap()
        };
        let (filter, own) = (json!(["a", "Eq", 1]), json!(["b", "Eq", 2]));
        assert_eq!(sent(&json!({"limit": 1})), json!({"limit": 1, "among": filter}));
        let both = sent(&json!({"limit": 1, "prefix": "", "among": own}));
        assert_eq!(both["among"], json!(["And", [filter, own]]));
        let select = json!(["Not", ["b", "In", {"$select": "b"}]]);
        for body in [
            json!({"limit": 1, "filters": select}),
            json!({"limit": 1, "among": select, "prefix": ""}),
            json!({"queries": [{"limit": 1}, {"limit": 1, "filters": select}]}),
            json!({"limit": 1, "unknown_attributes": "null"}),
        ] {
            assert_eq!(sent(&body)["$query"], body);
        }
    }
}
