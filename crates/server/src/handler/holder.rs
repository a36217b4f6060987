//! One task of a query on a spread namespace, on a node that holds some of its segments.
//!
//! It is admitted, metered and charged to its key like a query that a router has passed on.

use bytes::Bytes;
use freshet_api as api;
use freshet_cluster::Wire;
use freshet_governor::Pool;
use freshet_host::{Account, Lane, Share, Stop};
use freshet_model::Error;
use freshet_namespace::{HeldPart, PartCall, PartReply};
use futures::FutureExt;

use super::{Owner, refusal};
use crate::forward::Request;
use crate::limits::{covered, sized};

/// The encoded reply to `call`, whose text is the body of `request`.
pub(crate) async fn answer(
    owner: &Owner,
    request: &Request,
    call: PartCall,
) -> Result<Bytes, PartReply> {
    let (context, share) =
        (owner.namespaces.context(), Share::new(call.tenant, call.name.as_str()));
    if call.may_be_refused() {
        owner.admission.admit(share, owner.host.now())?;
    }
    let ((query, _), parsed) = match owner.parse(request, api::parse_query).await {
        // The replica has parsed it, so this is only a difference between two builds.
        Err(Error::Invalid(_)) => return Err(PartReply::Failed),
        parsed => parsed?,
    };
    let part = share.scope(HeldPart::open(context, call)).await?;
    let mut is_long = false;
    loop {
        let memory = context.memory.reserve(Pool::Requests, share.tenant);
        let account = Account::new(memory.beside(parsed.request_bytes()), is_long);
        let work = async {
            let (found, ratio) = part.run(context, &query).await?;
            let reply = PartReply::Found(found, ratio, account.stages(owner.host.now()));
            let held_bytes = account.memory.bytes() as usize;
            let body = sized(&owner.host, Lane::Query, held_bytes, || reply.encode()).await;
            account.memory.resize(body.len() as u64)?;
            Ok::<_, Error>(covered(body, account.clone()))
        };
        match account.run(share, work.boxed()).await {
            Err(Stop::TooLong) if !is_long => is_long = true,
            ended => return Ok(ended.map_err(refusal)??),
        }
    }
}
