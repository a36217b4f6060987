//! Gives an SDK's call the idempotency key that it lacks.
//!
//! Retry counts do not say which attempts belong to one call, and a proxy or a runtime may copy an attempt unknown to
//! the SDK. But current SDKs send `Prefer: respond-async`: after a 202 they fetch its `Location`, retry that fetch as
//! they would the request, and never send the request itself again. So a node *defers* every such attempt. It applies
//! nothing, and answers 202 with a [`token`] that holds a new key. Fetching the token applies the change under that key.
//!
//! A call sees only one 202, so it has only one key. Its other attempts and their copies have nobody to fetch their
//! tokens, and none of them needs to be recognised.

mod token;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_cluster::{Cluster, FORMAT_8, FORMAT_9, Role};
use freshet_governor::Tenant;
use freshet_host::{Host, Instant};
use freshet_model::{Error, Name};
use freshet_storage::receipts::RequestHash;
use http::request::Parts as Head;
use http::{HeaderMap, Response, StatusCode};

use self::token::{Body, Space, Started};
pub(crate) use self::token::{Token, TokenAge};
use crate::audit_headers::recorded_headers;
use crate::bodies::spool::FileKey;
use crate::endpoint::Operation;
use crate::forward::Request;
use crate::holders::{Holders, MAX_CARRIED_BYTES};
use crate::identity;
use crate::keys::Grant;
use crate::keys::quotas::Usage;
use crate::reply::Reply;

/// The body of a 202, which is no JSON. An SDK takes any 2xx for success, and may never fetch, as when a proxy hides
/// `Preference-Applied`. It then fails to parse this. One that fetches does not look at it.
const NOT_APPLIED: &str =
    "Nothing has been applied yet. To apply the change, fetch the `Location` of this reply.\n";

/// One node's means to defer changes, and to take up those that any node has deferred.
pub(crate) struct Deferrals {
    host: Host,
    bucket: Bucket,
    cluster: Cluster,
    /// A call counts once against its key's rate, so its fetch has a count of its own.
    pub(crate) fetches: Usage,
}

impl Deferrals {
    pub(crate) fn new(host: Host, bucket: Bucket, cluster: Cluster) -> Self {
        Self { host, bucket, cluster, fetches: Usage::default() }
    }

    /// Whether every node defers every attempt, and can hold a body for another.
    pub(crate) fn are_all_upgraded(&self) -> bool {
        self.cluster.view().roster.all_have(FORMAT_8)
    }

    /// Whether every node takes a fetch's tenant from its token, and knows [redirects and cookies](crate::origin).
    pub(crate) fn do_all_seal_calls(&self) -> bool {
        self.cluster.view().roster.all_have(FORMAT_9)
    }

    /// Whether some other node is serving, and not stopping.
    pub(crate) fn has_other_node(&self) -> bool {
        let view = self.cluster.view();
        let mut members = view.roster.members.iter();
        members.any(|it| it.role == Role::Node && it.weight > 0 && Some(it.incarnation) != view.me)
    }

    /// Whether this attempt at a change is to be deferred.
    pub(crate) fn applies_to(&self, request: &Request, headers: &HeaderMap) -> bool {
        // An older node may have applied an earlier attempt, and holds no body for us. The others go by their counts.
        let suits_older_nodes =
            request.retry_count == Some(0) && request.body.len() <= MAX_CARRIED_BYTES;
        identity::asks_to_be_deferred(headers) && (suits_older_nodes || self.are_all_upgraded())
    }

    /// The 202 for a change. Its token carries the body, unless that is `held`.
    pub(crate) fn accept(
        &self,
        (request, head, grant): (&Request, &Head, &Grant),
        held: Option<(Holders, Option<FileKey>)>,
    ) -> Reply {
        let body = match held {
            Some((Holders { node, id, spare }, file_key)) => {
                Body::Held { node, id, spare, file_key }
            }
            None => Body::Carried(request.body.clone()),
        };
        let token = Token {
            is_start: request.operation == Operation::StartCopy,
            was_resend: request.retry_count > Some(0),
            space: Some(Space { tenant_id: grant.tenant_id }),
            ..self.issue(request, body, &recorded_headers(&head.headers))
        };
        let token = self.seal(request, &token);
        // A relative address also works behind a proxy that serves the API under a prefix.
        let depth = head.uri.path().matches('/').count() - 1;
        let root =
            "../".repeat(if identity::resolves_from_base(&head.headers) { 0 } else { depth });
        // A header that was given with the call is not repeated with its fetch, so that needs the full name.
        let is_full = grant.own_tenant_id().is_none() && self.do_all_seal_calls();
        let name = if is_full { request.name.clone() } else { grant.show(&request.name) };
        let location = format!("{root}v1/namespaces/{name}/operations/{token}");
        metrics::counter!("freshet_deferred_changes_total").increment(1);
        Reply { status: 202, location: Some(location.into()), ..Reply::ok(NOT_APPLIED) }
    }

    /// A token that carries the body of `request`, which must be small.
    pub(crate) fn issue_carrying(&self, request: &Request) -> Token {
        self.issue(request, Body::Carried(request.body.clone()), &HeaderMap::new())
    }

    fn issue(&self, request: &Request, body: Body, headers: &HeaderMap) -> Token {
        let random =
            || RequestHash(u128::from(self.host.random()) << 64 | u128::from(self.host.random()));
        Token {
            key: identity::key_of_call(request).unwrap_or_else(random),
            operation: request.operation,
            issued_ms: self.host.wall_time(),
            dated_ms: Some(self.bucket.time_of_day()),
            issuer: self.cluster.view().latest_me.zip(Some(self.host.now() - Instant::default())),
            is_start: false,
            was_resend: false,
            space: None,
            started: None,
            gzipped: request.gzipped,
            api_key: request.api_key.map(|id| id.to_string()),
            headers: headers
                .iter()
                .map(|(name, it)| (name.to_string(), it.as_bytes().to_vec().into()))
                .collect(),
            body,
        }
    }

    /// The text of the `token` of `request`.
    pub(crate) fn seal(&self, request: &Request, token: &Token) -> String {
        token.seal(&self.host, &self.cluster.view().roster.secret, (&request.name, request.tenant))
    }

    /// Reads a token that was issued for `name` to the same `tenant`.
    pub(crate) fn open(&self, token: &str, name: &Name, tenant: Tenant) -> Result<Token, Reply> {
        let token = Token::open(token, &self.cluster.view().roster.secret, (name, tenant));
        token.ok_or_else(|| Error::Invalid("there is no such operation".into()).into())
    }

    /// Makes `fetch` the change that its `token` stands for, and says how old that is.
    pub(crate) async fn take_up(&self, fetch: &mut Request, token: &Token) -> TokenAge {
        let age = token.age(&self.bucket, &self.cluster).await;
        fetch.is_token_old = token.is_old_at(age.about);
        (fetch.body, fetch.held) = match token.body {
            Body::Carried(ref body) => (body.clone(), None),
            Body::Held { node, id, spare, .. } => {
                (Bytes::new(), Some(Holders { node, id, spare }.into()))
            }
        };
        fetch.retry_count = Some(token.was_resend.into());
        (fetch.idempotency_key, fetch.is_key_random) = (Some(token.key), true);
        fetch.was_deferred = true;
        if let Some(Started { grant, billed_key, snapshot }) = token.started.as_deref() {
            (fetch.grant, fetch.billed_key) = (Some(grant.clone()), Some(*billed_key));
            fetch.snapshot = Some(Box::new(*snapshot));
        }
        // The answer is wrapped, which takes its plain text.
        (fetch.gzipped, fetch.accepts_gzip) = (token.gzipped, false);
        age
    }
}

/// What the fetch of a token says of the change's `reply`. A failure keeps its status, so that the SDK
/// retries the fetch, or raises the error, just as it would have for the request.
pub(crate) fn finished(reply: Reply) -> Reply {
    if reply.status != 200 {
        return reply;
    }
    let parts = [&br#"{"status":"finished","result":{"success":"#[..], &reply.body, b"}}"];
    Reply { body: parts.concat().into(), ..reply }
}

/// Puts a fetch's `failure` in the form of an operation that has failed. Java's SDK knows no other.
/// A failure that it should retry keeps its status as well, and it reads the last of those.
pub(crate) fn fail_as_operation(failure: &mut Response<Bytes>, is_final: bool) {
    let status = failure.status();
    let start = format!(
        r#"{{"status":"finished","result":{{"error":{{"status_code":{},"detail":"#,
        status.as_u16()
    );
    *failure.body_mut() = [start.as_bytes(), failure.body(), b"}}}"].concat().into();
    if is_final || !matches!(status.as_u16(), 408 | 409 | 429 | 500..) {
        *failure.status_mut() = StatusCode::OK;
    }
}
