//! The request that sets how soon a namespace is purged, and the reply that says how purging stands.

use std::time::Duration;

use freshet_model::request::format_datetime;
use freshet_model::{Error, PurgeChange, PurgeStatus};
use serde::Deserialize;
use serde_json::json;

use crate::json::parse_body;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PurgeSettingsBody {
    /// Naming the function makes the field required, though it may be null.
    #[serde(deserialize_with = "Option::deserialize")]
    within_seconds: Option<u64>,
}

/// Parses the body of a change to a namespace's time to purge.
pub fn parse_purge_settings(body: &[u8]) -> Result<PurgeChange, Error> {
    let PurgeSettingsBody { within_seconds } = parse_body(body)?;
    Ok(PurgeChange::Within(within_seconds.map(Duration::from_secs)))
}

/// The reply to any request about purging.
pub fn render_purge(&PurgeStatus { within, deadline, is_purging }: &PurgeStatus) -> Vec<u8> {
    let deadline = deadline.map(|time| format_datetime(time).to_string());
    let reply =
        json!({"within_seconds": within.as_secs(), "deadline": deadline, "is_purging": is_purging});
    reply.to_string().into_bytes()
}
