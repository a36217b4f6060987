//! Lists the namespaces that a key may see. Neither the names nor the cursor tell of any other.
//!
//! Each listing is charged to its key, and waits for a while unless that leaves room for the key's writes.

use std::time::Duration;

use freshet_api::{self as api, Include, ListRequest};
use freshet_governor::{Pool, Refusal, Reservation};
use freshet_model::request::limits::MAX_PAGE_SIZE;
use freshet_model::{Error, Name, NamePage, TenantId};
use freshet_ownership::Namespaces;
use freshet_storage::backup_notes;
use freshet_storage::list::{Wanted, without_holds};

use crate::keys::{Access, Grant, may_begin_a_name};
use crate::reply::Reply;

/// For a round of the bucket's pages, as text and parsed. The bucket's queue bounds wider rounds.
const PAGES_BYTES: u64 = 1 << 20;
/// For the read of a name's head, while that waits for its turn. At most a page of them do so at once.
const READ_BYTES: u64 = 4 << 10;
const NAME_BYTES: u64 = 512;
/// A count is charged as a short page, since its limit is a quota that most keys are far below.
const COUNTED_AS_NAMES: usize = 100;
/// No listing is charged more than one part in this many of what a key may hold, so none is too large.
const LARGEST_ONE_IN: u64 = 2;
/// Half of the time that the SDKs allow.
const MAX_WAIT: Duration = Duration::from_secs(30);
const WAIT_INTERVAL: Duration = Duration::from_millis(50);

/// A listing of what has changed.
#[derive(Clone, Copy)]
struct Poll {
    since: i64,
    with_holds: bool,
}

/// Answers the list call that has this `query` string.
pub(crate) async fn answer(
    namespaces: &Namespaces,
    grant: &Grant,
    query: &str,
) -> Result<Reply, Error> {
    let (mut request, include) = (api::parse_list(query)?, api::parse_include(query)?);
    let poll = api::parse_changed_since(query)?;
    let since = poll.map(|since| Poll { since, with_holds: api::includes_holds(query) });
    if include == Include::Nothing {
        let _memory = reserve(namespaces, grant, request.limit).await?;
        let (page, next) = find(namespaces, grant, (&request, since), false).await?;
        return Ok(Reply::ok(api::render_changed(&shown(grant, page), next)));
    }
    let with_deleted = include == Include::Deleted;
    if with_deleted && grant.access != Access::Admin {
        return Ok(Reply::forbidden());
    }
    request.limit = request.limit.min(MAX_PAGE_SIZE);
    let _memory = reserve(namespaces, grant, request.limit).await?;
    let (page, next) = find(namespaces, grant, (&request, since), with_deleted).await?;
    let mut overviews = namespaces.overviews(&page.names).await?;
    if with_deleted && namespaces.context().may_keep_deleted().await? {
        overviews.iter_mut().flatten().for_each(|overview| overview.purged_at = None);
    }
    overviews.iter_mut().flatten().for_each(|it| grant.show_parent(&mut it.properties));
    Ok(Reply::ok(api::render_overviews(&shown(grant, page), &overviews, next)))
}

fn shown(grant: &Grant, page: NamePage) -> NamePage {
    NamePage { names: page.names.iter().map(|name| grant.show(name)).collect(), ..page }
}

/// Says where the cluster has been backed up to.
pub(crate) async fn backups(namespaces: &Namespaces) -> Result<Reply, Error> {
    let context = namespaces.context();
    let locations =
        context.cluster.unless_outage(backup_notes::locations(&context.bucket)).await??;
    Ok(Reply::ok(api::render_backups(&locations)))
}

/// The `request` is in the key's own names, and the page has full names.
pub(crate) async fn list(
    namespaces: &Namespaces,
    grant: &Grant,
    request: &ListRequest,
) -> Result<NamePage, Error> {
    let _memory = reserve(namespaces, grant, request.limit).await?;
    Ok(find(namespaces, grant, (request, None), false).await?.0)
}

/// The memory for a listing of so many `names`.
async fn reserve(
    namespaces: &Namespaces,
    grant: &Grant,
    names: usize,
) -> Result<Reservation, Error> {
    let (host, governor) = (&namespaces.context().host, namespaces.memory());
    let bytes = PAGES_BYTES + names.min(MAX_PAGE_SIZE) as u64 * READ_BYTES;
    let bytes = bytes.saturating_add(NAME_BYTES.saturating_mul(names as u64));
    let bytes = bytes.min(governor.largest_bytes(Pool::Requests) / LARGEST_ONE_IN);
    let (memory, deadline) =
        (governor.reserve(Pool::Requests, grant.tenant), host.now() + MAX_WAIT);
    while !governor.has_ample_room(Pool::Requests, grant.tenant, bytes)
        || memory.grow(bytes).is_err()
    {
        if host.now() >= deadline {
            return Err(Refusal::NotNow.into());
        }
        host.sleep(WAIT_INTERVAL).await;
    }
    Ok(memory)
}

/// If it is only of what has changed `since` some time, the first page comes with the time for the next poll.
async fn find(
    namespaces: &Namespaces,
    grant: &Grant,
    (request, since): (&ListRequest, Option<Poll>),
    with_deleted: bool,
) -> Result<(NamePage, Option<i64>), Error> {
    let full = |text: &str| TenantId::join(grant.tenant_id, text);
    let (prefix, after) = (full(&request.prefix), request.after.as_deref().map(full));
    let after = after.as_deref();
    let is_passed =
        |prefix: &str| after.is_some_and(|after| after > prefix && !after.starts_with(prefix));
    let prefixes = Vec::from_iter(prefixes(grant, &prefix).filter(|it| !is_passed(it)));
    let filter = |name: &Name| grant.covers(name);
    let wanted = Wanted { with_deleted, ..Wanted::new(&prefixes, &filter) };
    let Some(since) = since else {
        return Ok((namespaces.list(wanted, after, request.limit).await?, None));
    };
    let (page, until) = list_changed(namespaces, (wanted, since), after, request.limit).await?;
    // A later page's time would pass over the changes to names before its cursor.
    Ok((page, after.is_none().then_some(until)))
}

/// Whoever polls goes on to search what has changed, and all of a new legal hold's rows would pass for new ones.
/// So holds are left out unless they are asked for.
async fn list_changed(
    namespaces: &Namespaces,
    (wanted, Poll { since, with_holds }): (Wanted<'_>, Poll),
    after: Option<&str>,
    limit: usize,
) -> Result<(NamePage, i64), Error> {
    let context = namespaces.context();
    let deadline = context.host.now() + MAX_WAIT;
    let (mut page, until) = namespaces.list_changed((wanted, since), after, limit).await?;
    if with_holds {
        return Ok((page, until));
    }
    loop {
        let last = page.names.last().cloned();
        let judging = Box::pin(without_holds(&context.bucket, page.names));
        page.names = context.cluster.unless_outage(judging).await??;
        // The SDKs take a page with no names for the last.
        let Some(last) = last.filter(|_| page.more && page.names.is_empty()) else {
            return Ok((page, until));
        };
        if context.host.now() >= deadline {
            return Err(Error::Unavailable(
                "too many legal holds to list: ask for longer pages".into(),
            ));
        }
        page = namespaces.list_changed((wanted, since), Some(last.as_str()), limit).await?.0;
    }
}

/// How many namespaces the key may see, up to `limit`.
pub(crate) async fn count(
    namespaces: &Namespaces,
    grant: &Grant,
    limit: usize,
) -> Result<usize, Error> {
    let _memory = reserve(namespaces, grant, limit.min(COUNTED_AS_NAMES)).await?;
    let prefixes = Vec::from_iter(prefixes(grant, ""));
    namespaces.count(Wanted::new(&prefixes, &|name| grant.covers(name)), limit).await
}

/// The prefixes of the names that the key may see and that start with `wanted`, in order.
fn prefixes<'a>(grant: &'a Grant, wanted: &'a str) -> impl Iterator<Item = &'a str> {
    let narrowed = grant.prefixes.iter().filter_map(|allowed| narrower(allowed, wanted));
    narrowed.filter(|prefix| may_begin_a_name(prefix))
}

/// The prefix of the names that have both.
fn narrower<'a>(one: &'a str, other: &'a str) -> Option<&'a str> {
    let (short, long) = if one.len() <= other.len() { (one, other) } else { (other, one) };
    long.starts_with(short).then_some(long)
}
