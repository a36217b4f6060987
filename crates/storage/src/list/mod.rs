//! Listing namespaces. A head's size says whether its namespace exists, and creation and deletion
//! swap the head before they are acknowledged, so the bucket's listing alone is the answer.
//!
//! A damaged head may have any size, or be missing. So a name is left out only if its floor agrees, by a
//! size that no other floor can be cut to, or else once the floor or the head has been read. One that has
//! lost both is still among the used names.
//!
//! If the floor disagrees because it lags, it is raised first, or an older head could undo what was listed.

mod cuts;
mod scan;
#[cfg(test)]
mod tests;

use std::time::Duration;

use freshet_bucket::{Bucket, Listed};
use freshet_host::Host;
use freshet_model::{Error, Name, NamePage};
use futures::{StreamExt, TryStreamExt, future, stream};

use self::scan::{Candidate, SHORT_PAGE_TIME, Scan};
pub use self::scan::{PAGE_KEYS, Wanted};
use crate::errors::{unavailable, unreachable};
use crate::head::{Aspect, SavedHead};
use crate::lineage::current_head::{is_foreign, look_for_head, read_current_head};
use crate::lineage::floor::{Floor, SavedFloor};

/// Heads that a listing reads at once.
pub(crate) const CONCURRENT_READS: usize = 128;

/// Clients give up after a minute. The SDKs take a page with no names for the last, whatever its cursor,
/// so this is an error.
const MAX_LISTING_TIME: Duration = Duration::from_secs(45);

/// A namespace's log and segments are bounded far below this many keys, seals included.
const MAX_PAGES: usize = 10_000;

/// Up to `limit` of the `wanted` names that come after `after`. A listing that is slow gives the names
/// that it has found so far.
pub async fn list(
    host: &Host,
    bucket: &Bucket,
    wanted: impl Into<Wanted<'_>>,
    after: Option<&str>,
    limit: usize,
) -> Result<NamePage, Error> {
    find_names(host, bucket, wanted.into(), after, limit, SHORT_PAGE_TIME).await
}

/// How many `wanted` names there are, up to `limit`. It never gives too few.
pub async fn count(
    host: &Host,
    bucket: &Bucket,
    wanted: impl Into<Wanted<'_>>,
    limit: usize,
) -> Result<usize, Error> {
    match find_names(host, bucket, wanted.into(), None, limit, MAX_LISTING_TIME).await? {
        NamePage { names, more: true } if names.len() < limit => Err(too_slow()),
        NamePage { names, .. } => Ok(names.len()),
    }
}

/// After `patience`, it stops as soon as it has a name.
async fn find_names(
    host: &Host,
    bucket: &Bucket,
    names_wanted: Wanted<'_>,
    after: Option<&str>,
    limit: usize,
    patience: Duration,
) -> Result<NamePage, Error> {
    let (began, mut names) = (host.now(), Vec::new());
    for prefix in names_wanted.prefixes {
        let mut scan = Scan::new(host, bucket, prefix, names_wanted, after);
        while !scan.has_ended() {
            let deadline = began + if names.is_empty() { MAX_LISTING_TIME } else { patience };
            let wanted = limit + 1 - names.len();
            let next = async {
                find_existing(bucket, scan.next(wanted).await?, wanted, names_wanted.with_deleted)
                    .await
            };
            match host.until(deadline, next).await {
                Ok(existing) => names.extend(existing?),
                Err(_) if names.is_empty() => return Err(too_slow()),
                Err(_) => return Ok(NamePage { names, more: true }),
            }
            // To learn whether another name follows a whole page of keys would take as long again.
            if names.len() > limit || names.len() == limit && !scan.has_ended() {
                names.truncate(limit);
                return Ok(NamePage { names, more: true });
            }
        }
    }
    Ok(NamePage { names, more: false })
}

fn too_slow() -> Error {
    unavailable("too many deleted namespaces to list: give a longer prefix")
}

/// The first `limit` of the `candidates` that are namespaces.
async fn find_existing(
    bucket: &Bucket,
    candidates: Vec<Candidate>,
    limit: usize,
    with_deleted: bool,
) -> Result<Vec<Name>, Error> {
    let judge = |Candidate { name, head_says, floor_says, is_noted }| async move {
        let is_listed = match (head_says, floor_says) {
            (Some(true), Some(true) | None) => true,
            (Some(false), _) if with_deleted && was_deleted(bucket, &name).await? => true,
            (Some(false), Some(false)) if Floor::confirms_deletion(bucket, &name).await? => false,
            _ => may_exist(bucket, &name).await?,
        };
        let is_listed = is_listed && (is_noted || !is_foreign(bucket, &name).await?);
        Ok(is_listed.then_some(name))
    };
    let judged = stream::iter(candidates).map(judge).buffered(CONCURRENT_READS);
    let existing = judged.try_filter_map(|name| future::ready(Ok::<_, Error>(name)));
    existing.take(limit).try_collect().await
}

/// False for a name that has been claimed, but never was a namespace.
async fn was_deleted(bucket: &Bucket, name: &Name) -> Result<bool, Error> {
    match SavedHead::read(&bucket.replaying(), name).await {
        Err(Error::Damaged(_) | Error::Unsupported(_)) => Ok(true),
        saved => Ok(saved?.is_some_and(|saved| saved.head.is_deleted())),
    }
}

/// A namespace whose head cannot be believed is listed unless its floor says that it was deleted, so
/// that whoever goes through all gets its error.
async fn may_exist(bucket: &Bucket, name: &Name) -> Result<bool, Error> {
    let bucket = &bucket.replaying();
    let saved = match read_current_head(bucket, name).await {
        Ok(None) => look_for_head(bucket, name).await,
        found => found,
    };
    // A floor that is lost stays so, since that makes the next claim look at the namespace's objects.
    if let Ok(Some(SavedHead { head, .. })) = &saved
        && head.ahead_of_floor == Some(Aspect::Contents)
        && head.stored.is_some()
    {
        SavedFloor::default().raise(bucket, name, Floor::of(head)).await?;
    }
    let exists = match saved {
        Err(Error::Damaged(_)) => {
            Floor::read(bucket, name).await.map(|it| it.is_none_or(|it| it.exists))
        }
        saved => saved.map(|it| it.is_some_and(|saved| saved.head.contents.is_some())),
    };
    match exists {
        Err(Error::Damaged(_) | Error::Unsupported(_)) => Ok(true),
        exists => exists,
    }
}

/// Every object under `prefix`.
pub async fn list_all(bucket: &Bucket, prefix: &str) -> Result<Vec<Listed>, Error> {
    list_between(bucket, prefix, None, None).await
}

/// Those of them whose keys come `after` one key and are no later than the `last`.
pub async fn list_between(
    bucket: &Bucket,
    prefix: &str,
    after: Option<&str>,
    last: Option<&str>,
) -> Result<Vec<Listed>, Error> {
    let mut all: Vec<Listed> = Vec::new();
    for _ in 0..MAX_PAGES {
        let after = all.last().map(|last| last.key.as_str()).or(after);
        let mut page = bucket.list(prefix, after, PAGE_KEYS).await.map_err(unreachable)?;
        page.retain(|object| last.is_none_or(|last| *object.key <= *last));
        let is_last = page.len() < PAGE_KEYS;
        all.extend(page);
        if is_last {
            break;
        }
    }
    Ok(all)
}
