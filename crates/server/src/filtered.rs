//! Tokens that carry a filter: making one, and answering a query that comes with one.
//!
//! Only the node that has the client knows of the token. It passes the query on in an envelope, which has the filter.

use bytes::Bytes;
use freshet_api::{self as api, EnvelopeText, Reach};
use freshet_governor::Pool;
use freshet_host::Lane;
use freshet_model::{Error, Name, TenantId, refuse};
use http::request::Parts as Head;

use crate::asking::Scope;
use crate::authorized::Authorized;
use crate::endpoint::{Endpoint, Operation};
use crate::fanout;
use crate::forward::Request;
use crate::handler::{Owner, compress};
use crate::keys::Claims;
use crate::keys::quotas::Usage;
use crate::limits::sized;
use crate::model_query;
use crate::reply::{Reply, forbidden};
use crate::routing::{Arrival, Router};

/// While a reply is changed.
const COPIES_OF_REPLY: u64 = 3;

/// Answers a request for a token.
pub(crate) async fn make_token(
    owner: &Owner,
    authorized: &Authorized,
    (head, body): (&Head, Bytes),
) -> Result<Reply, Error> {
    let grant = &authorized.grant;
    let Some(key) = grant.id else {
        refuse!("this node needs no key, so it would not hold anyone to a token");
    };
    let request = authorized.describe(0, (&fanout::placeholder(), Operation::Query), head, body)?;
    let (asked, _memory) = owner.parse(&request, api::parse_token_request).await?;
    let reach = match asked.reach {
        Reach::Name(name) if grant.covers(&grant.resolve(&name)) => {
            Reach::Name(grant.resolve(&name))
        }
        Reach::Name(_) => return Err(forbidden()),
        Reach::Prefix(prefix) => {
            TenantId::check_whole(&prefix)?;
            Reach::Prefix(TenantId::join(grant.tenant_id, &prefix))
        }
    };
    let expires_ms = owner.host.wall_time() + asked.lifetime.as_millis() as i64;
    let expires_ms = grant.expires.map_or(expires_ms, |it| it.as_millisecond().min(expires_ms));
    let claims =
        Claims { key: key.0, tenant_id: grant.tenant_id, reach, filter: asked.filter, expires_ms };
    let token = claims.seal(&owner.host, &owner.cluster.view().roster.secret);
    Ok(Reply::ok(api::render_token(&token, expires_ms)))
}

/// Answers the query that has this `id`, and a token with these `claims`. See [`fanout::query`] for `named`.
pub(crate) async fn query(
    (router, usage): (&Router, &Usage),
    (authorized, claims): (&Authorized, &Claims),
    (id, head, body): (u64, &Head, Bytes),
    (arrival, named): (Arrival, &mut Vec<Name>),
) -> Result<Reply, Error> {
    let (owner, placeholder) = (&router.owner, fanout::placeholder());
    let (target, mut scope, shown_name) = match &authorized.endpoint {
        Endpoint::Namespace(name, Operation::Query) => {
            ((name, Operation::Query), Scope::One, Some(authorized.grant.show(name)))
        }
        Endpoint::QueryAcross => {
            let scope = Scope::Across((&authorized.grant, usage), named);
            ((&placeholder, Operation::Part), scope, None)
        }
        _ => return Err(forbidden()),
    };
    let sent = authorized.describe_unfiltered(id, target, head, body)?;
    let envelope = EnvelopeText::of_token(&claims.filter, shown_name, claims.skips_holds());
    let request = Request { accepts_gzip: false, ..sent.clone() };
    let mut reply = scope.ask(router, (request.clone(), &envelope), arrival).await;
    if reply.wants.is_some() {
        let origin = (arrival.received, Some(&envelope));
        reply = model_query::answer(router, &request, origin, (scope, reply)).await;
    }
    if reply.status != 200 {
        return Ok(reply);
    }
    let memory = owner.namespaces.memory().reserve(Pool::Requests, sent.tenant);
    let (memory, whole) = (memory.beside(sent.body.len() as u64), reply.body.clone());
    memory.grow(COPIES_OF_REPLY * whole.len() as u64)?;
    let body =
        sized(&owner.host, Lane::Query, whole.len(), move || api::without_sizes(&whole)).await;
    let reply = Reply { body: body.into(), is_covered: false, ..reply };
    Ok(compress(&owner.host, reply, sent.accepts_gzip).await)
}
