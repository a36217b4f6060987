//! What the address of a deferred change says.
//!
//! It is encrypted under the cluster's secret, and bound to one namespace and one tenant. So any node
//! can read it, a proxy's log shows no rows, and nobody can make a GET change anything unless they
//! have first sent the change itself.

use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_cluster::{Cluster, Incarnation, Secret};
use freshet_governor::Tenant;
use freshet_host::Host;
use freshet_model::Name;
use freshet_storage::receipts::RequestHash;
use http::request::Parts as Head;
use http::{HeaderName, HeaderValue};
use serde::{Deserialize, Serialize};

use crate::audit_headers::REQUEST_ID;
use crate::endpoint::Operation;
use crate::keys::Grant;
use crate::sealing;

/// An old token gets the answer that it had, if that is remembered, but begins nothing. This leaves an SDK time
/// to fetch again after one timeout of a minute, and soon settles a call that it has given up.
const OLD_AFTER: Duration = Duration::from_secs(75);
/// Nodes go on with a copy in the background by themselves, until a minute before the receipt of its key can end.
const POLLED_OLD_AFTER: Duration = Duration::from_secs(240);

/// A change that waits to be fetched.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Token {
    /// Stands for the hash of an idempotency key.
    pub(crate) key: RequestHash,
    pub(crate) operation: Operation,
    /// Since 1970.
    pub(crate) issued_ms: i64,
    /// The same, by the bucket's time of day. Earlier builds did not say.
    #[serde(default)]
    pub(super) dated_ms: Option<i64>,
    /// The node that issued it, and that node's uptime then.
    #[serde(default)]
    pub(super) issuer: Option<(Incarnation, Duration)>,
    /// Whether it stands for the deferred start of a copy in the background, and not for that copy.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_start: bool,
    /// Whether the attempt that was deferred had a count above 0.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) was_resend: bool,
    /// The id of the API key that sent the change, which alone may fetch it.
    #[serde(default)]
    pub(super) api_key: Option<String>,
    /// The change's headers for the audit log, which an SDK does not repeat in its fetch.
    #[serde(default)]
    pub(super) headers: Vec<(String, Bytes)>,
    pub(super) gzipped: bool,
    pub(super) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    Carried(Bytes),
    /// The fields of its [`Holders`](crate::holders::Holders).
    Held {
        node: Incarnation,
        id: u64,
        #[serde(default)]
        spare: Option<Incarnation>,
    },
}

/// Who may fetch a token, and where.
type Audience<'a> = (&'a Name, Tenant);

impl Token {
    /// Whether a key of its tenant may fetch it. A copy in the background may outlast the rotation of a key.
    pub(crate) fn serves(&self, grant: &Grant) -> bool {
        self.is_polled()
            || self.api_key.is_none()
            || self.api_key == grant.id.map(|id| id.to_string())
    }

    /// The `head` of a fetch, with the headers that its change had, but for an id of its own.
    /// `None` if there were none.
    pub(crate) fn complete(&self, head: &Head) -> Option<Box<Head>> {
        let mut head = Box::new((!self.headers.is_empty()).then(|| head.clone())?);
        let has_id = head.headers.contains_key(REQUEST_ID);
        for (name, value) in self.headers.iter().filter(|it| !has_id || REQUEST_ID != *it.0) {
            head.headers
                .insert(name.parse::<HeaderName>().ok()?, HeaderValue::from_bytes(value).ok()?);
        }
        Some(head)
    }

    pub(crate) fn has_held_body(&self) -> bool {
        matches!(self.body, Body::Held { .. })
    }

    /// Whether fetching it polls a copy in the background.
    pub(crate) fn is_polled(&self) -> bool {
        self.operation == Operation::StartCopy && !self.is_start
    }

    /// Whether it may no longer begin its change at this `age`.
    pub(super) fn is_old_at(&self, age: Duration) -> bool {
        age > if self.is_polled() { POLLED_OLD_AFTER } else { OLD_AFTER }
    }

    pub(super) fn seal(&self, host: &Host, secret: &Secret, audience: Audience<'_>) -> String {
        sealing::seal(self, host, secret, &purpose(audience))
    }

    pub(super) fn open(text: &str, secret: &Secret, audience: Audience<'_>) -> Option<Self> {
        sealing::open(text, secret, &purpose(audience))
    }

    /// By its issuer's own monotonic clock. Only if that cannot be read does the bucket's time of day count.
    pub(super) async fn age(&self, bucket: &Bucket, cluster: &Cluster) -> Duration {
        if let Some((node, issued)) = self.issuer
            && let Some(uptime) = cluster.uptime_of(node).await
        {
            return uptime.saturating_sub(issued);
        }
        let issued_ms = self.dated_ms.unwrap_or(self.issued_ms);
        Duration::from_millis(bucket.time_of_day().saturating_sub(issued_ms).max(0) as u64)
    }
}

fn purpose((name, Tenant(tenant)): Audience<'_>) -> String {
    format!("token\0{name}\0{tenant}\0")
}
