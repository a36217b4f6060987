//! Sending an [enclosed](crate::envelope) query while the cluster has nodes from before envelopes.

use freshet_model::Error;
use serde_json::value::RawValue;

use crate::fields::{Fields, raw_json};
use crate::{EnvelopeText, parse_query, parse_query_across};

impl EnvelopeText {
    /// As [`Self::around`], while a node may get it that knows no envelope. Where `among` means just what the token's filter
    /// does, it takes the envelope's place. Any other query with a token is left for such a node to refuse.
    pub fn around_in_upgrade(&self, body: &[u8], is_across: bool) -> Result<Vec<u8>, Error> {
        let Some(filter) = self.filter() else { return Ok(body.into()) };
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
            Some(own) => fields.set("among", &("And", [filter, &*own])),
            None => fields.set("among", &filter),
        }
        Ok(raw_json(&fields.0).get().into())
    }

    /// Whether `refusal` is the body with which an older build answers an envelope.
    pub fn is_unknown_to_sender_of(refusal: &[u8]) -> bool {
        str::from_utf8(refusal).is_ok_and(|it| it.contains("unknown field `$envelope`"))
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
