//! Binding and planning a query, and choosing its lane, without holding up an async thread.

use std::borrow::Cow;
use std::time::Duration;

use freshet_governor::{UNCHARGED_REQUEST_BYTES, within};
use freshet_host::Lane;
use freshet_model::request::{Expression, QueryRequest, put_namespace};
use freshet_model::{Error, Name, Query, WRITTEN_AT, refuse};
use freshet_search::{Search, Snapshot};

use crate::context::Context;

/// A search that is forecast to take longer than this leaves the threads that serve connections.
const BRIEF_SEARCH: Duration = Duration::from_micros(150);
/// Beyond this it runs at a low priority, on the query lane.
const MEDIUM_SEARCH: Duration = Duration::from_millis(2);
const _: () = assert!(Search::UNFORESEEN_COST.as_nanos() > MEDIUM_SEARCH.as_nanos());
/// Planning that takes longer than this is done there too, and not within the request's task.
const BRIEF_PLANNING: Duration = Duration::from_micros(500);

/// Binds `request` where it is, unless that turns out to take long, or memory that must be charged.
pub(crate) async fn bind(
    context: &Context,
    request: &QueryRequest,
    snapshot: &Snapshot,
) -> Result<Vec<Query>, Error> {
    if !snapshot.schema().stamps_rows
        && !context.tracks_changes()
        && request.filters().any(Expression::compares_stamps)
    {
        // New rows get none either, so a poll would silently find nothing.
        refuse!(
            "a filter by `{WRITTEN_AT}` needs the operator to run `freshet features --enable format-8`"
        );
    }
    let in_place = || request.bind(snapshot.schema());
    if let Some(bound) = within(BRIEF_PLANNING, UNCHARGED_REQUEST_BYTES, in_place) {
        return bound;
    }
    let (request, schema) = (request.clone(), snapshot.schema().clone());
    Box::pin(context.host.compute(Lane::Query, move || request.bind(&schema))).await
}

/// `request` as it is for the part of a query across namespaces whose `$namespace` is `name`, if it speaks of that.
pub(crate) async fn named<'a>(
    context: &Context,
    request: &'a QueryRequest,
    name: Option<&Name>,
) -> Result<Cow<'a, QueryRequest>, Error> {
    let Some(name) = name.cloned() else { return Ok(Cow::Borrowed(request)) };
    let mut request = request.clone();
    // It may have patterns to compile.
    let put = move || put_namespace(&mut request, &name).map(|_| request);
    Box::pin(context.host.compute(Lane::Query, put)).await.map(Cow::Owned)
}

/// Planning a very long filter where it is would hold up every task on that async thread.
/// The plan is boxed so that the futures which pass it along stay small.
pub(crate) async fn plan<T: Send + 'static>(
    context: &Context,
    snapshot: Snapshot,
    query: Query,
    new: impl FnOnce(Snapshot, Query) -> T + Send + 'static,
) -> Box<T> {
    if Search::planning_cost(&query) <= BRIEF_PLANNING {
        return Box::new(new(snapshot, query));
    }
    Box::pin(context.host.compute(Lane::Query, move || Box::new(new(snapshot, query)))).await
}

/// Where a search runs that is forecast to take `cost`.
pub(crate) fn lane_for(cost: Duration) -> Lane {
    match cost {
        _ if cost > MEDIUM_SEARCH => Lane::Query,
        _ if cost > BRIEF_SEARCH => Lane::Medium,
        _ => Lane::Brief,
    }
}
