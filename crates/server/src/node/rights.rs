//! Whether a request may be made: its key, and what the cluster requires of a change.

use std::num::NonZeroU32;
use std::sync::Arc;

use freshet_model::{Error, refuse};
use freshet_storage::features::FORMAT_8;
use http::StatusCode;
use http::request::Parts as Head;

use super::Node;
use crate::authorized::Authorized;
use crate::deferral::Token;
use crate::endpoint::{Endpoint, Operation, fetched_token};
use crate::keys::quotas::CountedConnection;
use crate::keys::{Access, Grant};
use crate::reply::Reply;
use crate::{identity, origin};

impl Node {
    /// Checks all that can be checked before the body is read, the key first.
    pub(crate) fn authorize(&self, head: &Head) -> Result<Authorized, Reply> {
        let authorized = self.check_key(head)?;
        let parameters = origin::own_parameters(head);
        if authorized.change() == Some(Operation::Delete) && !parameters.is_empty() {
            let rule = "DELETE removes the whole namespace, and takes no parameters: \
                        to delete some rows, send a write with `deletes` or `delete_by_filter`";
            return Err(Error::Invalid(rule.into()).into());
        }
        if authorized.change().is_some() {
            freshet_api::check_no_parameters(parameters)?;
        }
        if self.owner().limits.requires_idempotency_key
            && authorized.changes_state()
            && authorized.token.is_none()
            && identity::idempotency_key(&head.headers).is_none()
            && !(identity::asks_to_be_deferred(&head.headers)
                && self.0.deferrals.are_all_upgraded())
        {
            let rule = "this cluster requires an `Idempotency-Key` header with every change, unless that comes from a \
                        current SDK: make a new random one for each, and repeat it with each resend";
            return Err(Error::Invalid(rule.into()).into());
        }
        Ok(authorized)
    }

    /// Whether the request's key allows it now.
    pub(crate) fn check_key(&self, head: &Head) -> Result<Authorized, Reply> {
        let now = || self.owner().host.wall_time();
        let grant = self.0.keys.authenticate(&head.headers, now).or_else(|refusal| {
            match self.find_token(head).filter(|it| it.access != Access::None).ok_or(refusal)? {
                grant if grant.has_expired(now) => {
                    Err(Reply::refusal(StatusCode::UNAUTHORIZED, "the token has expired"))
                }
                grant => Ok(grant),
            }
        })?;
        let mut grant = grant.narrowed_by(&head.headers)?;
        let (method, path) = (&head.method, head.uri.path());
        let (endpoint, token) = match fetched_token(method, path, grant.tenant_id).transpose()? {
            Some((name, _)) if !grant.covers(&name) => return Err(Reply::forbidden()),
            Some((name, token)) => {
                let token = self.0.deferrals.open(token, &name, grant.tenant)?;
                if !token.serves(&grant) {
                    return Err(Reply::forbidden());
                }
                grant = token.narrow(grant).ok_or_else(Reply::forbidden)?;
                (Endpoint::Namespace(name, token.operation), Some(Box::new(token)))
            }
            None => (Endpoint::parse(method, path, grant.tenant_id)?, None),
        };
        let foreign = matches!(&endpoint, Endpoint::Namespace(name, _) | Endpoint::Operations(name) if !grant.covers(name));
        // Any other call would tell of rows that no filter has passed.
        let is_beyond_token = grant.claims.is_some() && !endpoint.is_query();
        if foreign || is_beyond_token || !grant.access.includes(endpoint.access()) {
            return Err(Reply::forbidden());
        }
        self.check_tenants_are_on(&endpoint, &grant)?;
        let authorized =
            Authorized { endpoint, grant, token, lists_ids: self.0.records.lists_ids() };
        self.check_no_delete(&authorized).map(|()| authorized)
    }

    pub(super) fn find_token(&self, head: &Head) -> Option<Arc<Grant>> {
        self.0.keys.find_token(&head.headers, &self.cluster().view().roster.secret)
    }

    /// The deferred change that the request fetches, if that is one of the key's tenant. It checks no right.
    pub(super) fn fetched_change(&self, head: &Head, grant: &Grant) -> Option<(Endpoint, Token)> {
        let (name, token) = fetched_token(&head.method, head.uri.path(), grant.tenant_id)?.ok()?;
        let token = self.0.deferrals.open(token, &name, grant.tenant).ok()?;
        Some((Endpoint::Namespace(name, token.operation), token))
    }

    /// An older process can neither read a full name in a message, nor find its namespace in the bucket.
    fn check_tenants_are_on(&self, endpoint: &Endpoint, grant: &Grant) -> Result<(), Error> {
        let is_tenants = grant.tenant_id.is_some()
            || matches!(endpoint, Endpoint::Namespace(name, _) if name.tenant().is_some());
        if is_tenants && !self.cluster().view().roster.is_on(FORMAT_8) {
            let name = FORMAT_8.name;
            refuse!("a tenant needs a feature that is off: run `freshet features --enable {name}`");
        }
        Ok(())
    }

    fn check_no_delete(&self, authorized: &Authorized) -> Result<(), Reply> {
        if authorized.grant.no_delete && authorized.change() == Some(Operation::Delete) {
            return Err(Reply::may_not_delete());
        }
        Ok(())
    }

    /// Counts a connection against its key. Unless the key says otherwise, it may have half of the
    /// port's `places`, and an admin key all of them.
    pub(crate) fn count_connection(
        &self,
        Authorized { grant, .. }: &Authorized,
        places: u32,
    ) -> Result<CountedConnection, Error> {
        let half = NonZeroU32::new(places / 2).filter(|_| grant.access != Access::Admin);
        let limit = grant.quotas.max_connections.or(half).unwrap_or(NonZeroU32::MAX);
        self.0.usage.count_connection(grant.tenant, limit)
    }
}
