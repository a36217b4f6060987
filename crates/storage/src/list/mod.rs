//! Listing namespaces. A head's size says whether its namespace exists, and creation and deletion
//! swap the head before they are acknowledged, so the bucket's listing alone is the answer. Only a
//! name's very first [creation] is acknowledged sooner, which its floor warns of.
//!
//! A damaged head may have any size, or be missing. So a name is left out only if its floor agrees, by a
//! size that no other floor can be cut to, or else once the floor or the head has been read. One that has
//! lost both is still among the used names, and one whose floor is from an earlier life has a live key.
//!
//! If the floor disagrees because it lags, it is raised first, or an older head could undo what was listed.
//!
//! Where most names are deleted ones, it goes by the [`live_keys`] instead, and reads the heads that they lead to.

mod abridged;
mod cuts;
mod holds;
pub mod live_keys;
pub mod markers;
mod mending;
mod pages;
mod scan;
#[cfg(test)]
mod tests;
mod walk;

use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_host::Host;
use freshet_model::{Error, Name, NamePage};
use futures::{StreamExt, TryStreamExt, future, stream};

pub use self::abridged::{Abridged, list_abridged, list_from};
pub use self::holds::without_holds;
pub use self::mending::mend_live_keys;
pub use self::pages::{PAGE_KEYS, cut_before, list_all, list_between, list_where, pages};
pub use self::scan::Wanted;
use self::scan::{Candidate, SHORT_PAGE_TIME, Scan};
pub use self::walk::Walk;
use crate::errors::{unavailable, unreachable};
use crate::head::{Aspect, Head, SavedHead};
use crate::lineage::creation;
use crate::lineage::current_head::{is_foreign, look_for_head, read_current_head};
use crate::lineage::floor::{Floor, SavedFloor};
use crate::paths;

/// Heads that a listing reads at once.
pub(crate) const CONCURRENT_READS: usize = 128;
/// For a long page, which leaves a quarter of the process's turns to those that replay logs.
const MAX_CONCURRENT_READS: usize = 768;

/// Clients give up after a minute. The SDKs take a page with no names for the last, whatever its cursor,
/// so this is an error.
const MAX_LISTING_TIME: Duration = Duration::from_secs(45);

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

/// As [`list`], for only some `names`, which are all wanted but may not exist.
pub async fn list_among(
    host: &Host,
    bucket: &Bucket,
    wanted: Wanted<'_>,
    names: Vec<Name>,
    limit: usize,
) -> Result<NamePage, Error> {
    let judge = |name: Name| async move {
        Ok::<_, Error>(is_wanted(host, bucket, wanted, &name).await?.then_some(name))
    };
    let (began, mut found, mut unjudged) = (host.now(), Vec::new(), names.len());
    let mut judged = stream::iter(names).map(judge).buffered(limit.min(CONCURRENT_READS));
    while found.len() < limit && unjudged > 0 {
        let deadline = began + if found.is_empty() { MAX_LISTING_TIME } else { SHORT_PAGE_TIME };
        match host.until(deadline, judged.try_next()).await {
            Ok(name) => found.extend(name?.flatten()),
            Err(_) if found.is_empty() => return Err(too_slow()),
            Err(_) => break,
        }
        unjudged -= 1;
    }
    Ok(NamePage { names: found, more: unjudged > 0 })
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
    wanted: Wanted<'_>,
    after: Option<&str>,
    limit: usize,
    patience: Duration,
) -> Result<NamePage, Error> {
    let (began, mut names) = (host.now(), Vec::new());
    for prefix in wanted.prefixes {
        let (mut scan, mut candidates) =
            (Scan::new(host, bucket, prefix, wanted, after), Vec::new());
        let mut has_ended = false;
        while !has_ended {
            let deadline = began + if names.is_empty() { MAX_LISTING_TIME } else { patience };
            // The next round is listed while this one is judged, unless this one may fill the page.
            let lacking = limit.saturating_sub(names.len() + candidates.len());
            let may_suffice = scan.has_ended() || lacking == 0 && !candidates.is_empty();
            let listing =
                async { if may_suffice { Ok(Vec::new()) } else { scan.next(lacking + 1).await } };
            let judging = add_existing(host, bucket, wanted, candidates, &mut names, limit + 1);
            match host.until(deadline, future::try_join(listing, judging)).await {
                Ok(round) => (candidates, ()) = round?,
                Err(_) if names.is_empty() => return Err(too_slow()),
                Err(_) => return Ok(NamePage { names, more: true }),
            }
            has_ended = scan.has_ended() && candidates.is_empty();
            // To learn whether another name follows a whole page of keys would take as long again.
            if names.len() > limit || names.len() == limit && !has_ended {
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

/// Adds those of the `candidates` that are `wanted` to `names`, until that has `limit`.
async fn add_existing(
    host: &Host,
    bucket: &Bucket,
    wanted: Wanted<'_>,
    candidates: Vec<Candidate>,
    names: &mut Vec<Name>,
    limit: usize,
) -> Result<(), Error> {
    let (room, reads) = (limit - names.len(), &bucket.sparing());
    let judge = |Candidate { name, head_says, floor_says, is_noted, has_live_key, life }| async move {
        let is_listed = match (head_says, floor_says) {
            (Some(true), Some(true) | None) => true,
            _ if has_live_key && has_live_head(reads, &name).await? => true,
            _ if outlives_its_floor(reads, &name, life).await? => true,
            (Some(false), _) if wanted.with_deleted && was_ever_used(bucket, &name).await? => true,
            (Some(false), Some(false)) if Floor::confirms_deletion(bucket, &name).await? => false,
            _ => is_wanted(host, bucket, wanted, &name).await?,
        };
        let is_listed = is_listed && (is_noted || !is_foreign(bucket, &name).await?);
        Ok::<_, Error>(is_listed.then_some(name))
    };
    // Those that look deleted will hardly fill the page, so none of their reads is in vain.
    let deleted = candidates.iter().filter(|it| it.head_says == Some(false)).count();
    let at_once = (room + deleted).clamp(CONCURRENT_READS, MAX_CONCURRENT_READS);
    let mut judged = stream::iter(candidates).map(judge).buffered(at_once);
    while names.len() < limit
        && let Some(name) = judged.try_next().await?
    {
        names.extend(name);
    }
    Ok(())
}

/// What a listing of heads would have shown.
async fn has_live_head(bucket: &Bucket, name: &Name) -> Result<bool, Error> {
    let head = bucket.get(&paths::head(name)).await.map_err(unreachable)?;
    Ok(head.is_some_and(|it| Head::exists_by_size(it.body.len() as u64)))
}

/// Whether the head is damaged, and a live key names a `life` that began after the floor was saved.
async fn outlives_its_floor(
    bucket: &Bucket,
    name: &Name,
    life: Option<u64>,
) -> Result<bool, Error> {
    if life.is_none() {
        return Ok(false);
    }
    match SavedHead::read(bucket, name).await {
        Ok(None) | Err(Error::Damaged(_)) => {}
        Ok(Some(_)) | Err(Error::Unsupported(_)) => return Ok(false),
        Err(error) => return Err(error),
    }
    match Floor::read(bucket, name).await {
        Err(Error::Damaged(_) | Error::Unsupported(_)) => Ok(true),
        floor => Ok(floor?.is_some_and(|it| it.replacements.is_some() && it.replacements < life)),
    }
}

/// In this order, since it may be deleted or created between the two, and the second stays true once it is.
async fn is_wanted(
    host: &Host,
    bucket: &Bucket,
    wanted: Wanted<'_>,
    name: &Name,
) -> Result<bool, Error> {
    Ok(may_exist(host, bucket, name).await?
        || wanted.with_deleted && was_ever_used(bucket, name).await?)
}

/// False for a name that has been claimed, but never was a namespace, unless a restore has begun to fill it.
async fn was_ever_used(bucket: &Bucket, name: &Name) -> Result<bool, Error> {
    match SavedHead::read(&bucket.sparing(), name).await {
        Err(Error::Damaged(_) | Error::Unsupported(_)) => Ok(true),
        saved => Ok(saved?.is_some_and(|SavedHead { head, .. }| {
            // An earlier build's restore has not marked the name.
            head.contents.is_some() || head.is_deleted() || head.has_remains()
        })),
    }
}

/// A namespace whose head cannot be believed is listed unless its floor says that it was deleted, so
/// that whoever goes through all gets its error.
async fn may_exist(host: &Host, bucket: &Bucket, name: &Name) -> Result<bool, Error> {
    let bucket = &bucket.sparing();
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
            Floor::read(bucket, name).await.map(|it| it.is_none_or(Floor::may_exist))
        }
        Ok(Some(SavedHead { head, .. })) => creation::exists(host, bucket, name, &head).await,
        saved => saved.map(|_| false),
    };
    match exists {
        Err(Error::Damaged(_) | Error::Unsupported(_)) => Ok(true),
        exists => exists,
    }
}
