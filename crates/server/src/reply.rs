//! A finished answer to a client, in a form that an owner can send to a router.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_model::{Error, VectorAttribute};
use freshet_namespace::ClockReading;
use freshet_ownership::ReplicaSet;
use http::header::{CONTENT_ENCODING, CONTENT_TYPE, LOCATION, RETRY_AFTER, WWW_AUTHENTICATE};
use http::{HeaderName, HeaderValue, Response, StatusCode};
use serde::{Deserialize, Serialize};

use crate::facts::Facts;

/// The SDKs prefer this to `Retry-After`, which counts whole seconds.
const RETRY_AFTER_MS: HeaderName = HeaderName::from_static("retry-after-ms");
/// The SDKs obey this rather than the status.
const SHOULD_RETRY: HeaderName = HeaderName::from_static("x-should-retry");
const PREFERENCE_APPLIED: HeaderName = HeaderName::from_static("preference-applied");
/// By this preference of RFC 7240, a client offers to fetch its answer from another address.
pub(crate) const RESPOND_ASYNC: &str = "respond-async";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reply {
    pub(crate) status: u16,
    pub(crate) retry_after: Option<Duration>,
    pub(crate) gzipped: bool,
    /// For the router, if this answers a query to a namespace that has followers or just had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) news: Option<News>,
    /// Whatever the status says, the SDKs must not send the request again by themselves.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_final: bool,
    /// Only the client may send the request again, since each attempt may cost a model's calls.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_lasting: bool,
    /// It asks for a probe, and an earlier attempt of the router's may have been applied.
    #[serde(skip)]
    pub(crate) follows_doubt: bool,
    #[serde(default, skip_serializing_if = "Resend::is_unstated")]
    pub(crate) resend: Resend,
    /// Set if it refuses a query only for want of a model, to what [`Error::NeedsModels`] holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) wants: Option<Arc<[VectorAttribute]>>,
    /// For the router's record of the request.
    #[serde(default, skip_serializing_if = "Facts::is_empty")]
    pub(crate) facts: Facts,
    /// Where the client is to fetch its answer, if its change was [deferred](crate::deferral), or to send that again.
    #[serde(skip)]
    pub(crate) location: Option<Box<str>>,
    /// The body counts against its key's memory on this node, for as long as it lives.
    #[serde(skip)]
    pub(crate) is_covered: bool,
    /// JSON. Between nodes it follows the encoded fields, so that reading it takes no copy.
    #[serde(skip)]
    pub(crate) body: Bytes,
}

/// What a refusal says about sending the request again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Resend {
    /// It is no refusal, it is final, or the attempt may have been applied.
    #[default]
    Unstated,
    /// The attempt applied nothing, and a later one may succeed.
    Safe,
    /// The same. Only builds without `format-8` tell the two apart.
    Overtaken,
    /// The attempt applied nothing. The router may send it again once it has probed the connection.
    AfterProbe(ClockReading),
}

impl Resend {
    fn is_unstated(&self) -> bool {
        *self == Self::Unstated
    }
}

/// What a replica tells a router.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct News {
    /// How long the node's searches have lately waited for a thread, and for the disk.
    pub(crate) search_delay: Duration,
    /// The namespace's replicas, unless the router knows them already.
    pub(crate) replicas: Option<Arc<ReplicaSet>>,
}

impl Reply {
    pub(crate) fn ok(body: impl Into<Bytes>) -> Self {
        Self {
            status: 200,
            retry_after: None,
            gzipped: false,
            news: None,
            is_final: false,
            is_lasting: false,
            follows_doubt: false,
            resend: Resend::Unstated,
            wants: None,
            facts: Facts::default(),
            location: None,
            is_covered: false,
            body: body.into(),
        }
    }

    pub(crate) fn refusal(status: StatusCode, message: &str) -> Self {
        Self { status: status.as_u16(), ..Self::ok(freshet_api::render_error(&message)) }
    }

    pub(crate) fn unauthorized() -> Self {
        Self::refusal(StatusCode::UNAUTHORIZED, "the API key is missing or wrong")
    }

    /// The same whether or not the namespace exists.
    pub(crate) fn forbidden() -> Self {
        forbidden().into()
    }

    pub(crate) fn may_not_delete() -> Self {
        may_not_delete().into()
    }

    pub(crate) fn into_response(self) -> Response<Bytes> {
        let mut response = Response::new(self.body);
        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::BAD_GATEWAY);
        *response.status_mut() = status;
        let headers = response.headers_mut();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if self.gzipped {
            headers.insert(CONTENT_ENCODING, HeaderValue::from_static("gzip"));
        }
        if let Some(wait) = self.retry_after {
            let milliseconds = (wait.as_millis() as u64).max(1);
            headers.insert(RETRY_AFTER, milliseconds.div_ceil(1000).into());
            headers.insert(RETRY_AFTER_MS, milliseconds.into());
        }
        if self.is_final {
            headers.insert(SHOULD_RETRY, HeaderValue::from_static("false"));
        }
        if let Some(location) = self.location.and_then(|it| HeaderValue::from_str(&it).ok()) {
            headers.insert(LOCATION, location);
        }
        if status == StatusCode::ACCEPTED {
            headers.insert(PREFERENCE_APPLIED, HeaderValue::from_static(RESPOND_ASYNC));
        }
        if status == StatusCode::UNAUTHORIZED {
            headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

pub(crate) fn forbidden() -> Error {
    Error::Forbidden("this API key does not allow that".into())
}

pub(crate) fn may_not_delete() -> Error {
    Error::Forbidden("this API key may not delete a namespace, a row or an attribute".into())
}

impl From<Error> for Reply {
    fn from(error: Error) -> Self {
        Self {
            status: freshet_api::status(&error),
            retry_after: freshet_api::retry_after(&error),
            is_final: matches!(
                error,
                Error::Ambiguous
                    | Error::BodyLost
                    | Error::NameInUse(_)
                    | Error::ConditionFailed
                    | Error::Load(_)
                    | Error::CopyFailed(_)
            ),
            resend: match error {
                Error::Overloaded { .. } | Error::Unavailable(_) | Error::Overtaken => Resend::Safe,
                _ => Resend::Unstated,
            },
            wants: if let Error::NeedsModels(it) = &error { Some(it.clone()) } else { None },
            ..Self::ok(freshet_api::render_error(&error))
        }
    }
}
