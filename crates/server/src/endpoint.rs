//! What a method and a path ask for, and the access that it takes.

use freshet_model::{Error, Name, TenantId};
use http::{Method, StatusCode};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

use crate::keys::Access;
use crate::reply::Reply;

const OPERATIONS: &str = "/operations/";

/// Something done by a namespace's owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Operation {
    Query,
    /// A batch or a copy: only the body tells which.
    Write,
    Delete,
    UpdateSchema,
    Schema,
    Metadata,
    Warm,
    Recall,
    UpdateMetadata,
    Explain,
    PurgeStatus,
    PurgeNow,
    SetPurge,
    PurgeCache,
    /// One [step](crate::step) of a query across namespaces. No client asks for it by itself.
    Part,
    /// A copy that runs in the [background](crate::background).
    StartCopy,
    Undelete,
}

impl Operation {
    /// Whether doing it twice, or late, could do harm.
    pub(crate) fn changes_state(self) -> bool {
        matches!(
            self,
            Self::Write
                | Self::Delete
                | Self::UpdateSchema
                | Self::UpdateMetadata
                | Self::PurgeNow
                | Self::SetPurge
                | Self::StartCopy
                | Self::Undelete
        )
    }

    /// Whether it is a query, or a step of one.
    pub(crate) fn searches(self) -> bool {
        matches!(self, Self::Query | Self::Part)
    }

    /// Whether it brings documents, and so counts against a key's quotas.
    pub(crate) fn is_write(self) -> bool {
        matches!(self, Self::Write | Self::StartCopy | Self::Undelete)
    }

    /// Purging costs a rewrite of the namespace, so it is not for every key that can write.
    fn is_about_purging(self) -> bool {
        matches!(self, Self::PurgeStatus | Self::PurgeNow | Self::SetPurge)
    }

    pub(crate) fn label(self) -> &'static str {
        match self {
            Self::Query => "query",
            Self::Part => "part",
            Self::Write => "write",
            Self::Delete => "delete",
            Self::StartCopy => "background_copy",
            Self::Undelete => "undelete",
            Self::UpdateSchema => "update_schema",
            Self::UpdateMetadata => "update_metadata",
            Self::Schema => "schema",
            Self::Metadata => "metadata",
            Self::Warm => "warm",
            Self::PurgeCache => "purge_cache",
            Self::Recall => "recall",
            Self::Explain => "explain",
            Self::PurgeStatus | Self::PurgeNow | Self::SetPurge => "purge",
        }
    }
}

/// Something that needs a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Endpoint {
    Namespace(Name, Operation),
    QueryAcross,
    List,
    Status,
    Backups,
    Prefixes,
    /// Makes a token that carries a filter.
    Tokens,
    /// Lists the copies into a namespace that were started in the background.
    Operations(Name),
}

impl Endpoint {
    /// The path has the names of `tenant`.
    pub(crate) fn parse(
        method: &Method,
        path: &str,
        tenant: Option<TenantId>,
    ) -> Result<Self, Reply> {
        let Some((version, rest)) = path.split_once("/namespaces/") else {
            return match (path, method.as_str()) {
                ("/v1/namespaces", "GET") => Ok(Self::List),
                ("/v2/query", "POST") => Ok(Self::QueryAcross),
                ("/v1/tokens", "POST") => Ok(Self::Tokens),
                ("/admin/status", "GET") => Ok(Self::Status),
                ("/admin/backups", "GET") => Ok(Self::Backups),
                ("/admin/prefixes", "GET") => Ok(Self::Prefixes),
                (
                    "/v1/namespaces" | "/v2/query" | "/v1/tokens" | "/admin/status"
                    | "/admin/backups" | "/admin/prefixes",
                    _,
                ) => Err(wrong_method()),
                // The first SDKs had this word for a namespace.
                _ if path.contains("/vectors/") || path.ends_with("/query") => Err(no_such_call()),
                _ => Err(Reply::refusal(StatusCode::NOT_FOUND, "no such path")),
            };
        };
        let (name, action) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
        let name = || Name::within(tenant, &percent_decode_str(name).decode_utf8_lossy());
        if (version, action) == ("/v1", "/operations") {
            return if method == Method::GET {
                Ok(Self::Operations(name()?))
            } else {
                Err(wrong_method())
            };
        }
        let operation = operation(version, action, method)?;
        Ok(Self::Namespace(name()?, operation))
    }

    pub(crate) fn access(&self) -> Access {
        match self {
            Self::Namespace(_, operation) if operation.is_about_purging() => Access::Admin,
            Self::Namespace(_, operation) if operation.changes_state() => Access::Write,
            // It changes no data, but it slows every reader down.
            Self::Namespace(_, Operation::PurgeCache) => Access::Write,
            Self::Namespace(..) | Self::QueryAcross | Self::List | Self::Tokens => Access::Read,
            // As a poll does.
            Self::Operations(_) => Access::Write,
            Self::Status => Access::Monitor,
            Self::Backups | Self::Prefixes => Access::Admin,
        }
    }

    pub(crate) fn label(&self) -> &'static str {
        match self {
            Self::Namespace(_, operation) => operation.label(),
            Self::QueryAcross => "query_across",
            Self::List => "list",
            Self::Status => "status",
            Self::Backups => "backups",
            Self::Prefixes => "prefixes",
            Self::Tokens => "token",
            Self::Operations(_) => "list_operations",
        }
    }

    pub(crate) fn is_query(&self) -> bool {
        matches!(self, Self::Namespace(_, Operation::Query) | Self::QueryAcross)
    }
}

/// The namespace and the token, if this fetches a [deferred](crate::deferral) change.
pub(crate) fn fetched_token<'a>(
    method: &Method,
    path: &'a str,
    tenant: Option<TenantId>,
) -> Option<Result<(Name, &'a str), Error>> {
    let rest = path.strip_prefix("/v1/namespaces/").filter(|_| method == Method::GET)?;
    let (name, token) = rest.split_once(OPERATIONS)?;
    Some(
        Name::within(tenant, &percent_decode_str(name).decode_utf8_lossy())
            .map(|name| (name, token)),
    )
}

fn operation(version: &str, action: &str, method: &Method) -> Result<Operation, Reply> {
    let (allowed, operation) = match (version, action, method.as_str()) {
        ("/v2", "/query", _) => (Method::POST, Operation::Query),
        ("/v2", "", "DELETE") => (Method::DELETE, Operation::Delete),
        ("/v2", "", _) => (Method::POST, Operation::Write),
        ("/v1" | "/v2", "/metadata", "PATCH") => (Method::PATCH, Operation::UpdateMetadata),
        ("/v1" | "/v2", "/metadata", _) => (Method::GET, Operation::Metadata),
        ("/v1", "/schema", "POST") => (Method::POST, Operation::UpdateSchema),
        ("/v1", "/schema", _) => (Method::GET, Operation::Schema),
        ("/v1", "/hint_cache_warm" | "/_debug/warm_cache", _) => (Method::GET, Operation::Warm),
        ("/v1", "/purge", "POST") => (Method::POST, Operation::PurgeNow),
        ("/v1", "/purge", "PATCH") => (Method::PATCH, Operation::SetPurge),
        ("/v1", "/purge", _) => (Method::GET, Operation::PurgeStatus),
        ("/v1", "/_debug/recall", _) => (Method::POST, Operation::Recall),
        ("/v2", "/explain_query", _) => (Method::POST, Operation::Explain),
        ("/v1", "/_debug/purge_cache", _) => (Method::GET, Operation::PurgeCache),
        ("/v2", "/async", _) => (Method::POST, Operation::StartCopy),
        ("/v1", "/undelete", _) => (Method::POST, Operation::Undelete),
        ("/v1", _, _) if action.starts_with(OPERATIONS) => return Err(wrong_method()),
        _ => return Err(no_such_call()),
    };
    if *method == allowed { Ok(operation) } else { Err(wrong_method()) }
}

/// Not a 404, which every SDK takes to mean that the namespace does not exist.
fn no_such_call() -> Reply {
    let problem = "this path is not supported: check the base URL, and use a current SDK";
    Reply::refusal(StatusCode::BAD_REQUEST, problem)
}

fn wrong_method() -> Reply {
    Reply::refusal(StatusCode::METHOD_NOT_ALLOWED, "this path does not take that method")
}
