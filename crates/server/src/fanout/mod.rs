//! `POST /v2/query`: one query over many namespaces, answered as if all their rows were in one.
//!
//! The node that gets the request *coordinates* it. Each namespace is a *part*, whose owner takes a fresh
//! snapshot and keeps it for up to three [steps](crate::step): count the keywords, search, and read the
//! rows that have won. The coordinator [merges](merging) what they return as it comes.
//!
//! A part's first step is routed like any query, so it waits out a change of owner. If a later one finds its
//! snapshot gone, the whole [run] begins again. A step that gets a 429 is sent again, with fewer beside it.
//! Any other failure of a part fails the query.

mod merging;
mod narrowing;
mod run;

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_api::{self as api, ListRequest, QueryAcross, Selection};
use freshet_cluster::Role;
use freshet_governor::Pool;
use freshet_host::{Lane, Share};
use freshet_model::request::limits::MAX_QUERIED_NAMESPACES;
use freshet_model::request::{Collapsing, QueryRequest, excerpt, put_namespace};
use freshet_model::{Error, Name};
use http::StatusCode;

use self::run::{Plan, Run, Setback};
use crate::facts::{Facts, IdLabels};
use crate::first_pages::Fitted;
use crate::forward::Request;
use crate::handler::{Owner, compress};
use crate::keys::Grant;
use crate::keys::quotas::Usage;
use crate::limits::{SMALL_BODY_BYTES, sized};
use crate::listing;
use crate::reply::Reply;
use crate::routing::{Arrival, Router};

/// A query that has lost a snapshot so often is left for its client to send again.
const MAX_RUNS: usize = 3;

/// Stands for all of a query's namespaces, where the coordinator's own work needs a name.
pub(crate) fn placeholder() -> Name {
    Name::new("_").expect("it is a valid name")
}

/// Answers `request`, whose name is the [`placeholder`]. Adds to `named` the namespaces that the query is of,
/// even if it fails or is dropped. Those that a request has `named` already count against its key's rate no more.
pub(crate) async fn query(
    router: &Router,
    (grant, usage): (&Grant, &Usage),
    request: Request,
    arrival: Arrival,
    named: &mut Vec<Name>,
) -> Reply {
    if let Some(refusal) = router.refusal_at_once(&request, arrival.received) {
        return refusal;
    }
    let share = Share::new(request.tenant, request.name.as_str());
    let (Ok(reply) | Err(reply)) =
        share.scope(answer(router, (grant, usage), request, arrival, named)).await;
    reply
}

async fn answer(
    router: &Router,
    (grant, usage): (&Grant, &Usage),
    request: Request,
    arrival: Arrival,
    named: &mut Vec<Name>,
) -> Result<Reply, Reply> {
    let (owner, host, accepts_gzip) = (&router.owner, &router.owner.host, request.accepts_gzip);
    let (QueryAcross { namespaces, ignore_missing, mut cursors, query }, _) =
        owner.parse(&request, api::parse_query_across).await?;
    let template = Request { body: query.into(), gzipped: false, accepts_gzip: false, ..request };
    let parse = |body: &[u8]| {
        let (mut request, options) = api::parse_query(body)?;
        Ok((put_namespace(&mut request, &placeholder())?, request, options))
    };
    let ((namespace_keys, request, options), parsed) = owner.parse(&template, parse).await?;
    // A probe has none.
    cursors.resize(request.0.len(), None);
    cursors.iter_mut().flatten().for_each(|name| *name = grant.resolve(name));
    let names = select(router, grant, &namespaces).await?;
    let counted = named.len().max(1);
    named.extend_from_slice(&names);
    named.sort_unstable();
    named.dedup();
    if !names.iter().all(|name| grant.covers(name)) {
        return Err(Reply::forbidden());
    }
    if let Some(rate) = grant.quotas.max_requests_per_second {
        usage.count_more(grant.tenant, rate, named.len().saturating_sub(counted) as u32);
    }

    let is_by_prefix = matches!(namespaces, Selection::Prefix(_));
    let (mut fitted, asked) = (fit(owner, &names, &request).await, Arc::new(request));
    let mut plan = Plan {
        template,
        request: fitted.as_ref().map_or_else(|| asked.clone(), |it| Arc::new(it.request.clone())),
        namespace_keys,
        shown_names: names.iter().map(|name| grant.show(name)).collect(),
        names,
        cursors,
        // One that has been deleted since it was listed no longer has the prefix.
        skips_missing: ignore_missing || is_by_prefix,
        skips_holds: is_by_prefix || grant.claims.as_ref().is_some_and(|it| it.skips_holds()),
        stages: Default::default(),
    };
    let reserve = || {
        let memory = owner.namespaces.memory().reserve(Pool::Requests, grant.tenant);
        Arc::new(memory.beside(parsed.request_bytes()))
    };
    let (began, mut runs, mut crowded) = (host.now(), 1..=MAX_RUNS, 0);
    let (outcome, memory) = loop {
        runs.next().ok_or_else(|| Error::Unavailable("the query kept losing its nodes".into()))?;
        let memory = reserve();
        let answer = Run::new(router, &plan, memory.clone(), crowded).answer().await;
        match answer {
            Ok(outcome) => break (outcome, memory),
            // The page may fit without the rows before it.
            Err(Setback::Refused(Reply { status: 413, .. }) | Setback::Crowded(_))
                if fitted.is_some() =>
            {
                (fitted, plan.request) = (None, asked.clone());
                plan.stages.lock().restart();
            }
            Err(Setback::Refused(reply)) => return Err(reply),
            Err(Setback::Crowded(error)) if runs.is_empty() => return Err(error.into()),
            Err(Setback::Crowded(_)) => {
                crowded += 1;
                plan.stages.lock().restart();
            }
            Err(Setback::Lost) => {
                metrics::counter!("freshet_fanout_restarts_total").increment(1);
                plan.stages.lock().restart();
            }
        }
    };
    let mut outcome = match (outcome, namespaces) {
        (Some(outcome), _) => outcome,
        (None, Selection::Prefix(prefix)) if !ignore_missing => {
            let message =
                format!("no namespace starts with '{}', legal holds aside", excerpt(&prefix));
            return Err(Reply::refusal(StatusCode::NOT_FOUND, &message));
        }
        (None, _) => merging::outcome_of_nothing(&plan.request),
    };
    fitted.into_iter().for_each(|it| it.apply(&mut outcome));
    owner.first_pages.note(&plan.names, &asked, &outcome, began);
    asked.finish(&mut outcome.answers)?;
    if let Some(collapsing) = Collapsing::of(&asked) {
        let (memory, clock) = (memory.clone(), host.stopwatch());
        let collapse = move || memory.cover(|| collapsing.apply(outcome, clock));
        outcome = host.compute(Lane::Query, collapse).await.map_err(Error::from)?;
    }

    let stages = *plan.stages.lock();
    let id_labels = plan.template.lists_ids.then(|| IdLabels::of(&plan.request));
    let timing =
        api::Timing { execution: host.now() - began, total: host.now() - arrival.received, stages };
    let bytes = if api::is_brief_reply(&outcome, SMALL_BODY_BYTES) { 0 } else { usize::MAX };
    let (clock, form) = (host.clone(), (options, timing));
    let render = move || memory.cover(|| Facts::render_query(&clock, &outcome, form, id_labels));
    let (body, facts) = sized(host, Lane::Query, bytes, render).await.map_err(Error::from)?;
    Ok(compress(host, Reply { facts, ..Reply::ok(body) }, accepts_gzip).await)
}

/// Any node may have coordinated the first page that a later one follows.
async fn fit(owner: &Owner, names: &[Name], request: &QueryRequest) -> Option<Box<Fitted>> {
    if !Fitted::concerns(request) {
        return None;
    }
    let Owner { host, cluster, first_pages, .. } = owner;
    let nodes =
        cluster.view().ranked(&placeholder(), Role::Node).iter().map(|it| it.incarnation).collect();
    Box::pin(Fitted::new((host, cluster, first_pages), names, request, nodes)).await
}

/// The full names, in ascending order. A prefix selects just those that a listing would show the key.
async fn select(router: &Router, grant: &Grant, selection: &Selection) -> Result<Vec<Name>, Reply> {
    let prefix = match selection {
        Selection::Names(names) => {
            let full = BTreeSet::from_iter(names.iter().map(|name| grant.resolve(name)));
            return Ok(full.into_iter().collect());
        }
        Selection::Prefix(prefix) => prefix.clone(),
    };
    let request = ListRequest { prefix, after: None, limit: MAX_QUERIED_NAMESPACES + 1 };
    let page = listing::list(&router.owner.namespaces, grant, &request).await?;
    if page.names.len() > MAX_QUERIED_NAMESPACES {
        return Err(Reply::from(Error::Invalid(format!(
            "more than {MAX_QUERIED_NAMESPACES} namespaces start with '{}': give a longer `prefix`",
            excerpt(&request.prefix)
        ))));
    }
    if page.more {
        let reason = "listing the namespaces took too long: give a longer `prefix`, or their names";
        return Err(Error::Unavailable(reason.into()).into());
    }
    Ok(page.names)
}
