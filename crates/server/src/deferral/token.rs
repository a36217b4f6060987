//! What the address of a deferred change says.
//!
//! It is encrypted under the cluster's secret, and bound to one namespace and one tenant. So any node
//! can read it, a proxy's log shows no rows, and nobody can make a GET change anything unless they
//! have first sent the change itself. It seals the whole call, so a fetch adds nothing to that: the fetch's own key
//! and headers decide only whether it may.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_cluster::{Cluster, Incarnation, Secret, Standing};
use freshet_governor::Tenant;
use freshet_host::Host;
use freshet_model::{Name, TenantId};
use freshet_namespace::{CopyStart, SnapshotId};
use freshet_storage::receipts::RequestHash;
use http::request::Parts as Head;
use http::{HeaderName, HeaderValue};
use serde::{Deserialize, Serialize};

use crate::audit_headers::REQUEST_ID;
use crate::bodies::spool::FileKey;
use crate::endpoint::Operation;
use crate::keys::{BilledKey, Grant, Quotas};
use crate::sealing;

/// An old token gets the answer that it had, if that is remembered, but begins nothing. This leaves an SDK time
/// to fetch again after one timeout of a minute, and soon settles a call that it has given up.
const OLD_AFTER: Duration = Duration::from_secs(75);
/// Nodes go on with a copy in the background by themselves, until a minute before the receipt of its key can end.
const POLLED_OLD_AFTER: Duration = Duration::from_secs(240);

/// A store tells its time in whole seconds.
const TIME_OF_DAY_ERROR: Duration = Duration::from_secs(1);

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
    /// Whose names the change has. Earlier builds did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) space: Option<Space>,
    /// Set for a copy in the background, which other keys may poll. Earlier builds did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) started: Option<Box<Started>>,
    pub(super) gzipped: bool,
    pub(super) body: Body,
}

/// A tenant's names, or with none the full ones.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Space {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) tenant_id: Option<TenantId>,
}

/// What every attempt at a copy in the background goes by, whoever polls it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Started {
    pub(super) grant: Arc<Grant>,
    pub(super) billed_key: BilledKey,
    pub(super) snapshot: SnapshotId,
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
        /// The key to its file, if it was [spooled](crate::bodies::spool). Only the token has it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        file_key: Option<FileKey>,
    },
}

/// Who may fetch a token, and where.
type Audience<'a> = (&'a Name, Tenant);

impl Token {
    /// Makes it stand for the copy of `source`, which `grant` covers, that has had this `start`.
    pub(crate) fn note_start(&mut self, grant: &Grant, source: &Name, start: CopyStart) {
        // A key may have any number of prefixes, but an address must stay short. The start has met the quotas.
        let (prefixes, exceptions) = (vec![source.to_string()], Default::default());
        let confined = Grant { prefixes, exceptions, quotas: Quotas::default(), ..grant.clone() };
        let (billed_key, snapshot) = (BilledKey::of(grant), start.snapshot);
        self.started = Some(Started { grant: confined.into(), billed_key, snapshot }.into());
        if start.is_repeat {
            // It is as old as its copy, or it could begin that again once the copy's receipt has expired.
            (self.issuer, self.dated_ms) = (None, Some(start.started_ms));
        }
    }

    /// Whether a key of its tenant may fetch it. A copy in the background may outlast the rotation of a key.
    pub(crate) fn serves(&self, grant: &Grant) -> bool {
        self.is_polled()
            || self.api_key.is_none()
            || self.api_key == grant.id.map(|id| id.to_string())
    }

    /// The `grant` of a fetch, within the tenant that its change picked. An SDK does not repeat that header.
    /// `None` if the fetch is in another.
    pub(crate) fn narrow(&self, grant: Arc<Grant>) -> Option<Arc<Grant>> {
        match self.space {
            Some(Space { tenant_id }) if tenant_id != grant.tenant_id => {
                grant.within(tenant_id?).map(Arc::new)
            }
            _ => Some(grant),
        }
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

    /// The id of its body and the key to that, if that was spooled.
    pub(crate) fn spooled_body(&self) -> Option<(u64, FileKey)> {
        if let Body::Held { id, file_key, .. } = self.body { Some((id, file_key?)) } else { None }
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
    pub(super) async fn age(&self, bucket: &Bucket, cluster: &Cluster) -> TokenAge {
        // One that was evicted may have been frozen with its clock, while the token's receipt expired elsewhere.
        if let Some((node, issued)) = self.issuer
            && cluster.view().standing(node) != Standing::Evicted
            && let Some(uptime) = cluster.uptime_of(node).await
        {
            return TokenAge { about: uptime.saturating_sub(issued), error: Duration::ZERO };
        }
        let issued_ms = self.dated_ms.unwrap_or(self.issued_ms);
        let age_ms = bucket.time_of_day().saturating_sub(issued_ms).max(0);
        TokenAge { about: Duration::from_millis(age_ms as u64), error: TIME_OF_DAY_ERROR }
    }
}

/// How long ago a token was issued.
#[derive(Clone, Copy)]
pub(crate) struct TokenAge {
    pub(crate) about: Duration,
    /// By how much that may be too great.
    pub(crate) error: Duration,
}

fn purpose((name, Tenant(tenant)): Audience<'_>) -> String {
    format!("token\0{name}\0{tenant}\0")
}
