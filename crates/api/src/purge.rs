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
pub fn render_purge(status: &PurgeStatus) -> Vec<u8> {
    let reply = json!({
        "within_seconds": status.within.as_secs(),
        "deadline": time_or_null(status.deadline),
        "is_purging": status.is_purging,
        "deleted_at": time_or_null(status.deleted_at),
        "purged_at": time_or_null(status.purged_at),
    });
    reply.to_string().into_bytes()
}

/// The reply that says where the cluster has been backed up to, which no purge reaches.
pub fn render_backups(locations: &[String]) -> Vec<u8> {
    json!({"locations": locations}).to_string().into_bytes()
}

/// A tenant that has had a prefix since that was last handed over.
#[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct PrefixHolder {
    /// That prefix.
    pub prefix: String,
    /// A number for the tenant.
    pub tenant: u64,
    /// Whether it shares names with the tenants that have shorter or longer prefixes.
    pub allows_overlap: bool,
}

/// The reply by which erasing one tenant spares another.
pub fn render_prefixes(holders: &[PrefixHolder]) -> Vec<u8> {
    json!({"prefixes": holders}).to_string().into_bytes()
}

pub(crate) fn time_or_null(time: Option<i64>) -> serde_json::Value {
    time.map(|time| format_datetime(time).to_string()).into()
}
