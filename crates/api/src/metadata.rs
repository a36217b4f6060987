//! The body of an update to a namespace's metadata.

use std::time::Duration;

use freshet_model::{Error, MetadataUpdate, refuse};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::json::{Object, even_if_null, parse_body, parse_part};

/// The most replicas that pinning can ask for.
pub(crate) const MAX_PINNED_REPLICAS: u16 = 256;

/// A year and a day.
pub(crate) const MAX_RETENTION_SECONDS: u64 = 366 * 24 * 3600;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct MetadataBody<'a> {
    #[serde(default, deserialize_with = "even_if_null")]
    pinning: Option<&'a RawValue>,
    read_only: Option<bool>,
    hold: Option<bool>,
    #[serde(default, deserialize_with = "even_if_null")]
    retention_seconds: Option<&'a RawValue>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PinningBody {
    replicas: Option<u64>,
}

/// Parses the body of an update to a namespace's metadata.
pub fn parse_metadata_update(body: &[u8]) -> Result<MetadataUpdate, Error> {
    let MetadataBody { pinning, read_only, hold, retention_seconds } = parse_body(body)?;
    if hold.is_some() && (hold, read_only) != (Some(true), Some(true)) {
        refuse!(
            "`hold` can only be true, beside `\"read_only\": true`: to lift a hold, turn `read_only` off"
        );
    }
    Ok(MetadataUpdate {
        pinned_replicas: pinning.map(parse_pinning).transpose()?,
        read_only,
        makes_hold: hold.is_some(),
        retention: retention_seconds.map(parse_retention).transpose()?,
    })
}

fn parse_retention(seconds: &RawValue) -> Result<Option<Duration>, Error> {
    let seconds: Option<u64> = parse_part("retention_seconds", seconds)?;
    if seconds > Some(MAX_RETENTION_SECONDS) {
        refuse!("`retention_seconds` must be from 0 to {MAX_RETENTION_SECONDS}");
    }
    Ok(seconds.map(Duration::from_secs))
}

fn parse_pinning(pinning: &RawValue) -> Result<u16, Error> {
    let replicas = match pinning.get() {
        "null" | "false" => return Ok(0),
        "true" => None,
        _ => parse_part::<Object<PinningBody>>("pinning", pinning)?.0.replicas,
    };
    match u16::try_from(replicas.unwrap_or(1)) {
        Ok(replicas @ 1..=MAX_PINNED_REPLICAS) => Ok(replicas),
        _ => refuse!("`pinning.replicas` must be from 1 to {MAX_PINNED_REPLICAS}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pinning_is_set_removed_or_left_alone() {
        let parse =
            |body: &str| parse_metadata_update(body.as_bytes()).map(|it| it.pinned_replicas);
        let pinning = |value: &str| parse(&format!(r#"{{"pinning": {value} }}"#));
        assert_eq!(parse("{}"), Ok(None));
        for (value, replicas) in [("null", 0), ("false", 0), ("true", 1), (r#"{"replicas":3}"#, 3)]
        {
            assert_eq!(pinning(value), Ok(Some(replicas)));
        }
        for value in ["3", "[3]", r#"{"replicas":0}"#, r#"{"replicas":65537}"#, r#"{"copies":1}"#] {
            assert!(pinning(value).is_err(), "{value}");
        }
    }
}
