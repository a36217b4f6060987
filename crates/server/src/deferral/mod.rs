//! Gives an SDK's call the idempotency key that it lacks.
//!
//! Retry counts do not say which attempts belong to one call, so an owner must refuse whatever might be
//! a duplicate. But the SDKs send `Prefer: respond-async`: after a 202 they fetch its `Location`, retry
//! that fetch as they would the request, and never send the request itself again. So a node can *defer*
//! a call's first attempt. It applies nothing, and answers 202 with a [`token`] that holds a new key.
//! Fetching the token applies the change under that key. An attempt that was abandoned, or that a
//! transport has sent again, has nobody to fetch its token.
//!
//! That costs a round trip, so only these first attempts are deferred:
//! - any from a JavaScript runtime that may send it twice;
//! - one that repeats a recent request, since it may be a late copy of that;
//! - a deletion, since HTTP lets transports and proxies send a DELETE twice;
//! - any that fits a token and comes through a proxy, which may be set to send it twice;
//! - a copy, whose resend must go on with that very copy, and not with one that was abandoned;
//! - one that would be refused, since its resend could pass for a duplicate of an earlier call.
//!
//! A later attempt is never deferred, since an earlier one may have been applied.

mod held;
mod token;

use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_cluster::{Cluster, Role, Service, Standing, Wire};
use freshet_governor::{Governor, Tenant};
use freshet_host::{Host, Instant};
use freshet_model::{Error, Name};
use freshet_storage::receipts::RequestHash;
use http::HeaderMap;
use http::request::Parts as Head;

use self::held::HeldBodies;
use self::token::Body;
pub(crate) use self::token::Token;
use crate::audit_headers::recorded_headers;
use crate::endpoint::Operation;
use crate::forward::{Message, Request};
use crate::identity;
use crate::reply::Reply;

/// A token carries a body of up to this size. Its address then stays near 2 KB, which proxies allow.
pub(crate) const MAX_CARRIED_BYTES: usize = 1024;

/// Why an attempt is deferred.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cause {
    /// All of its kind are.
    Operation,
    /// It would get a 429 or a 503.
    Refusal,
    /// Another copy of it may be applied.
    MayBeDuplicate,
}

/// One node's means to defer changes, and to take up those that any node has deferred.
pub(crate) struct Deferrals {
    host: Host,
    bucket: Bucket,
    cluster: Cluster,
    pub(crate) held: HeldBodies,
}

impl Deferrals {
    pub(crate) fn new(host: Host, bucket: Bucket, cluster: Cluster, memory: Governor) -> Self {
        Self { held: HeldBodies::new(host.clone(), memory), host, bucket, cluster }
    }

    /// Whether some other node is serving, and not stopping.
    pub(crate) fn has_other_node(&self) -> bool {
        let view = self.cluster.view();
        let mut members = view.roster.members.iter();
        members.any(|it| it.role == Role::Node && it.weight > 0 && Some(it.incarnation) != view.me)
    }

    /// Whether a change with these headers may be deferred.
    pub(crate) fn is_allowed(&self, headers: &HeaderMap) -> bool {
        identity::is_first_without_key(headers) && identity::fetches_answers(headers)
    }

    /// The 202 for a first attempt that was refused, or that was not even tried. `None` if it cannot be deferred.
    pub(crate) fn defer(&self, request: &Request, head: &Head, cause: Cause) -> Option<Reply> {
        let is_start = request.operation == Operation::StartCopy;
        let body = match cause {
            _ if request.body.len() <= MAX_CARRIED_BYTES => Body::Carried(request.body.clone()),
            // A held body is lost with this node. Only what may be a duplicate has more to gain than to lose.
            Cause::MayBeDuplicate => {
                Body::Held { node: self.cluster.view().me?, id: self.held.hold(request)? }
            }
            Cause::Operation | Cause::Refusal => return None,
        };
        let token = self.seal(
            request,
            &Token {
                is_start,
                waits: cause == Cause::MayBeDuplicate,
                ..self.issue(request, body, &recorded_headers(&head.headers))
            },
        );
        // A relative address also works behind a proxy that serves the API under a prefix.
        let depth = head.uri.path().matches('/').count() - 1;
        let root =
            "../".repeat(if identity::resolves_from_base(&head.headers) { 0 } else { depth });
        let location = format!("{root}v1/namespaces/{}/operations/{token}", request.name);
        metrics::counter!("freshet_deferred_changes_total").increment(1);
        let running = Reply::ok(&br#"{"status":"running"}"#[..]);
        Some(Reply { status: 202, location: Some(location.into()), ..running })
    }

    /// A token that carries the body of `request`, which must be small, and that token's text.
    pub(crate) fn issue_carrying(&self, request: &Request) -> (Token, String) {
        let token = self.issue(request, Body::Carried(request.body.clone()), &HeaderMap::new());
        let text = self.seal(request, &token);
        (token, text)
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
            waits: false,
            gzipped: request.gzipped,
            api_key: request.api_key.map(|id| id.to_string()),
            headers: headers
                .iter()
                .map(|(name, it)| (name.to_string(), it.as_bytes().to_vec().into()))
                .collect(),
            body,
        }
    }

    fn seal(&self, request: &Request, token: &Token) -> String {
        token.seal(&self.host, &self.cluster.view().roster.secret, (&request.name, request.tenant))
    }

    /// Reads a token that was issued for `name` to the same `tenant`.
    pub(crate) fn open(&self, token: &str, name: &Name, tenant: Tenant) -> Result<Token, Reply> {
        let token = Token::open(token, &self.cluster.view().roster.secret, (name, tenant));
        token.ok_or_else(|| Error::Invalid("there is no such operation".into()).into())
    }

    /// Tells the node that holds a change's body, if any does, that the change has its answer.
    pub(crate) fn note_answered(&self, tenant: Tenant, token: &Token) {
        let Body::Held { node, id } = token.body else { return };
        if self.cluster.view().own_incarnations.contains(&node) {
            return self.held.note_answered(tenant, id);
        }
        let (host, cluster) = (self.host.clone(), self.cluster.clone());
        self.host.detach(async move {
            let call = cluster.call(node, Service::Forward, Message::Answered(tenant, id).encode());
            // If this is lost, the body expires.
            let _ = host.timeout(held::HOLD_TIME, call).await;
        });
    }

    /// Makes `fetch` the change that its `token` stands for, and says how old that is.
    pub(crate) async fn take_up(
        &self,
        fetch: &mut Request,
        token: &Token,
    ) -> Result<Duration, Reply> {
        let age = token.age(&self.bucket, &self.cluster).await;
        fetch.is_token_old = age > token::OLD_AFTER;
        fetch.body = match &token.body {
            Body::Carried(body) => body.clone(),
            Body::Held { node, id } => {
                let view = self.cluster.view();
                let is_evicted = matches!(view.standing(*node), Standing::Evicted);
                let body = if view.own_incarnations.contains(node) || is_evicted {
                    self.held.get(fetch.tenant, *id)
                } else {
                    let message = Message::HeldBody(fetch.tenant, *id).encode();
                    let call = self.cluster.call(*node, Service::Forward, message);
                    let body = self.host.timeout(held::HOLD_TIME / 2, call).await.ok();
                    let silent = "the node that holds the request's body did not reply, so the \
                                  write may or may not have been applied";
                    body.and_then(Result::ok).ok_or_else(|| Error::Unsettled(silent.into()))?
                };
                Some(body)
                    .filter(|it| !it.is_empty())
                    .ok_or_else(|| given_up("its body is gone"))?
            }
        };
        (fetch.idempotency_key, fetch.is_key_random) = (Some(token.key), true);
        fetch.was_deferred = true;
        // The answer is wrapped, which takes its plain text.
        (fetch.gzipped, fetch.accepts_gzip) = (token.gzipped, false);
        Ok(age)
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

fn given_up(reason: &str) -> Reply {
    let text = format!("the write may or may not have been applied, and {reason}: call it again");
    Reply { is_final: true, ..Error::Unsettled(text).into() }
}
