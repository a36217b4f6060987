//! A request whose key allows it, and whose body is therefore worth reading.

use std::sync::Arc;

use bytes::Bytes;
use freshet_model::{Error, Name};
use http::request::Parts as Head;

use crate::deferral::Token;
use crate::endpoint::{Endpoint, Operation};
use crate::forward::Request;
use crate::keys::{BilledKey, Grant, Tenant};
use crate::reply::forbidden;
use crate::{gzip, identity};

pub(crate) struct Authorized {
    pub(crate) endpoint: Endpoint,
    pub(crate) grant: Arc<Grant>,
    /// Set if the request fetches a deferred change. The endpoint is then that of the change.
    pub(crate) token: Option<Box<Token>>,
    /// Whether its record is to list the ids of its rows.
    pub(crate) lists_ids: bool,
}

impl Authorized {
    pub(crate) fn tenant(&self) -> Tenant {
        self.grant.tenant
    }

    /// Its operation, if that changes state.
    pub(crate) fn change(&self) -> Option<Operation> {
        match self.endpoint {
            Endpoint::Namespace(_, operation) if operation.changes_state() => Some(operation),
            _ => None,
        }
    }

    pub(crate) fn changes_state(&self) -> bool {
        self.change().is_some()
    }

    /// What an owner needs to know of any request. [`Changes`](crate::changes::Changes) adds the rest.
    /// It refuses a token's, so that no path can pass one on without its filter.
    pub(crate) fn describe(
        &self,
        id: u64,
        target: (&Name, Operation),
        head: &Head,
        body: Bytes,
    ) -> Result<Request, Error> {
        match self.grant.claims {
            None => self.describe_unfiltered(id, target, head, body),
            Some(_) => Err(forbidden()),
        }
    }

    /// The same, for a caller that [joins](crate::filtered) a token's filter to the body.
    pub(crate) fn describe_unfiltered(
        &self,
        id: u64,
        (name, operation): (&Name, Operation),
        head: &Head,
        body: Bytes,
    ) -> Result<Request, Error> {
        Ok(Request {
            id,
            name: name.clone(),
            operation,
            tenant: self.tenant(),
            api_key: self.grant.id,
            grant: (operation.is_write()
                || matches!(
                    operation,
                    Operation::UpdateSchema | Operation::UpdateMetadata | Operation::Metadata
                ))
            .then(|| self.grant.clone()),
            billed_key: operation.is_write().then(|| BilledKey::of(&self.grant)),
            idempotency_key: identity::idempotency_key(&head.headers),
            is_key_random: identity::is_key_random(&head.headers),
            retry_count: identity::retry_count(&head.headers),
            was_deferred: false,
            is_token_old: false,
            starts: None,
            snapshot: None,
            held: None,
            probes: None,
            step: None,
            lists_ids: self.lists_ids,
            gzipped: gzip::is_used(&head.headers)? && !body.is_empty(),
            accepts_gzip: gzip::is_accepted(&head.headers),
            body,
        })
    }
}
