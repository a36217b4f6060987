//! Listing namespaces. A head's size says whether its namespace exists, and creation and deletion
//! swap the head before they are acknowledged, so the bucket's listing alone is the answer.
//!
//! A damaged head may have any size, or be missing. So a name is left out only if its floor agrees, by a
//! size that no other floor can be cut to, or else once the floor or the head has been read. One that has
//! lost both is still among the used names.
//!
//! If the floor disagrees because it lags, it is raised first, or an older head could undo what was listed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_bucket::{Bucket, Listed};
use freshet_host::Host;
use freshet_model::{Error, Name, NamePage};
use futures::{StreamExt, TryStreamExt, future, stream};

use crate::errors::{unavailable, unreachable};
use crate::head::{Aspect, Head, SavedHead};
use crate::lineage::current_head::{look_for_head, read_current_head};
use crate::lineage::floor::{DELETED_FLOOR_BYTES, Floor, SavedFloor};
use crate::paths;

/// The most that a bucket lists in one request.
pub const PAGE_KEYS: usize = 1000;

/// Heads that a listing reads at once.
const CONCURRENT_READS: usize = 128;

/// Reads are held for 10 s, and this leaves time for the reply. It also bounds the wait for one page of keys.
const SHORT_PAGE_TIME: Duration = Duration::from_secs(9);

/// Clients give up after a minute. The SDKs take a page with no names for the last, whatever its cursor,
/// so this is an error.
const MAX_LISTING_TIME: Duration = Duration::from_secs(45);

/// A namespace's log and segments are bounded far below this many keys, seals included.
const MAX_PAGES: usize = 10_000;

/// The names that a listing is of.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    /// Each starts with one of these. They are in order, and none starts with another.
    pub prefixes: &'a [&'a str],
    /// And each passes this.
    pub filter: &'a (dyn Fn(&Name) -> bool + Sync),
}

impl<'a, const N: usize> From<&'a [&'a str; N]> for Wanted<'a> {
    fn from(prefixes: &'a [&'a str; N]) -> Self {
        Self { prefixes, filter: &|_| true }
    }
}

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
    Wanted { prefixes, filter }: Wanted<'_>,
    after: Option<&str>,
    limit: usize,
    patience: Duration,
) -> Result<NamePage, Error> {
    let (began, mut names) = (host.now(), Vec::new());
    for prefix in prefixes {
        let mut after = after.map(String::from);
        // Deleted namespaces keep their heads, so a page of keys may hold few names.
        loop {
            let deadline = began + if names.is_empty() { MAX_LISTING_TIME } else { patience };
            let page =
                read_page(host, bucket, prefix, filter, after.as_deref(), limit + 1 - names.len());
            let (existing, last) = match host.until(deadline, page).await {
                Ok(page) => page?,
                Err(_) if names.is_empty() => return Err(too_slow()),
                Err(_) => return Ok(NamePage { names, more: true }),
            };
            names.extend(existing);
            if names.len() > limit {
                names.truncate(limit);
                return Ok(NamePage { names, more: true });
            }
            after = last;
            if after.is_none() {
                break;
            }
        }
    }
    Ok(NamePage { names, more: false })
}

fn too_slow() -> Error {
    unavailable("too many deleted namespaces to list: give a longer prefix")
}

/// Up to `limit` of the namespaces in one page of keys, and the page's last name if more may follow.
async fn read_page(
    host: &Host,
    bucket: &Bucket,
    prefix: &str,
    filter: &(dyn Fn(&Name) -> bool + Sync),
    after: Option<&str>,
    limit: usize,
) -> Result<(Vec<Name>, Option<String>), Error> {
    let list = |folder| list_sizes(bucket, folder, prefix, after);
    let lists = future::try_join3(list(paths::HEADS), list(paths::FLOORS), list(paths::NAMES));
    let stalled = |_| unavailable("the bucket is too slow to list");
    let (heads, floors, used) = host.timeout(SHORT_PAGE_TIME, lists).await.map_err(stalled)??;
    let full_pages = [&heads, &floors, &used].into_iter().filter(|page| page.len() == PAGE_KEYS);
    let last = full_pages.filter_map(|page| page.keys().next_back()).min().cloned();
    let listed = BTreeSet::from_iter(heads.keys().chain(floors.keys()).chain(used.keys()));
    let listed = listed.into_iter().filter(|name| last.as_ref().is_none_or(|last| *name <= last));
    let says =
        |sizes: &Sizes, name: &Name| sizes.get(name.as_str()).map(|it| Head::exists_by_size(*it));
    let mut candidates = Vec::new();
    for name in listed.filter_map(|name| Name::new(name).ok()).filter(filter) {
        let said = (says(&heads, &name), says(&floors, &name));
        if said.0 != Some(false) || floors.get(name.as_str()) != Some(&DELETED_FLOOR_BYTES) {
            candidates.push((name, said));
        }
    }
    let judge = |(name, said): (Name, (Option<bool>, Option<bool>))| async move {
        let is_listed = match said {
            (Some(true), Some(true) | None) => true,
            (Some(false), Some(false)) if Floor::confirms_deletion(bucket, &name).await? => false,
            _ => may_exist(bucket, &name).await?,
        };
        Ok(is_listed.then_some(name))
    };
    let judged = stream::iter(candidates).map(judge).buffered(CONCURRENT_READS);
    let existing = judged.try_filter_map(|name| future::ready(Ok::<_, Error>(name)));
    Ok((existing.take(limit).try_collect().await?, last))
}

/// The sizes of one page of the objects in `folder`, by name.
type Sizes = BTreeMap<String, u64>;

async fn list_sizes(
    bucket: &Bucket,
    folder: &str,
    prefix: &str,
    after: Option<&str>,
) -> Result<Sizes, Error> {
    let (prefix, after) = (format!("{folder}{prefix}"), after.map(|it| format!("{folder}{it}")));
    let page = bucket.list(&prefix, after.as_deref(), PAGE_KEYS).await.map_err(unreachable)?;
    let size = |it: Listed| Some((it.key.strip_prefix(folder)?.to_owned(), it.bytes));
    Ok(page.into_iter().filter_map(size).collect())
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
    let mut all: Vec<Listed> = Vec::new();
    for _ in 0..MAX_PAGES {
        let after = all.last().map(|last| last.key.as_str());
        let page = bucket.list(prefix, after, PAGE_KEYS).await.map_err(unreachable)?;
        let is_last = page.len() < PAGE_KEYS;
        all.extend(page);
        if is_last {
            break;
        }
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::Ordering;

    use freshet_scripted::{Fate, Scripted, ms, take};

    use super::*;

    const DELETED: Floor = Floor { exists: false, ..Floor::LOWEST };

    /// A store that is as slow to list as the reference bucket.
    async fn with_deleted_names(count: usize) -> (Arc<Scripted>, Bucket) {
        let (store, bucket) = Scripted::new();
        for number in 0..count {
            let name = Name::new(&format!("gone-{number}")).unwrap();
            store.plant(&paths::head(&name), "odd").await;
            store.plant(&paths::floor(&name), DELETED.encode(&name)).await;
        }
        store.weather(|_| Fate::Takes(ms(1500)));
        (store, bucket)
    }

    #[tokio::test(start_paused = true)]
    async fn names_that_an_earlier_build_deleted_are_passed_over_without_a_write() {
        let (store, bucket) = Scripted::new();
        let name = Name::new("gone").unwrap();
        store.plant(&paths::head(&name), "odd").await;
        store.plant(&paths::floor(&name), DELETED.encode_by_parity(&name)).await;
        let listed = list(&store.host, &bucket, &[""], None, 10).await;
        assert_eq!(listed.unwrap().names, []);
        assert_eq!(store.puts.load(Ordering::SeqCst), 0);
    }

    /// Each of their floors must be read, which here takes 150 ms.
    #[tokio::test(start_paused = true)]
    async fn a_listing_passes_fewer_names_if_an_earlier_build_deleted_them() {
        for (deleted, found) in [(15_000, Ok(1)), (17_000, Err(too_slow()))] {
            let (store, bucket) = Scripted::new();
            for number in 0..deleted {
                let name = Name::new(&format!("gone-{number}")).unwrap();
                store.plant(&paths::head(&name), "odd").await;
                store.plant(&paths::floor(&name), DELETED.encode_by_parity(&name)).await;
            }
            store.plant(&format!("{}live", paths::HEADS), "even").await;
            // A read is counted just before its fate is decided, which tells it from a listing.
            let counter = Arc::downgrade(&store);
            store.weather(move |_| {
                let is_read = take(&counter.upgrade().unwrap().gets) > 0;
                Fate::Takes(ms(if is_read { 150 } else { 1500 }))
            });
            let (listed, took) = store.timed(list(&store.host, &bucket, &[""], None, 10)).await;
            assert_eq!(listed.map(|page| page.names.len()), found, "{deleted} in {took:?}");
            assert!(took <= ms(46_000));
            assert_eq!(take(&store.puts), 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_listing_of_very_many_deleted_namespaces_ends_with_an_error() {
        let (store, bucket) = with_deleted_names(40_000).await;
        let listed = list(&store.host, &bucket, &[""], None, 10).await;
        assert!(matches!(listed, Err(Error::Unavailable(_))));
        assert!(list(&store.host, &bucket, &["gone-1"], None, 10).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn names_among_very_many_deleted_ones_are_listed_in_short_pages_and_in_time() {
        let (store, bucket) = with_deleted_names(40_000).await;
        let mut live = Vec::from_iter((0..40).map(|number| format!("gone-{number}000-not")));
        live.sort();
        for name in &live {
            store.plant(&format!("{}{name}", paths::HEADS), "even").await;
        }
        let (mut listed, mut more) = (Vec::<String>::new(), true);
        while more {
            let after = listed.last().map(String::as_str);
            let (page, took) = store.timed(list(&store.host, &bucket, &[""], after, 100)).await;
            let page = page.unwrap();
            assert!(took <= ms(10_000) && !(page.more && page.names.is_empty()));
            listed.extend(page.names.iter().map(Name::to_string));
            more = page.more;
        }
        assert_eq!(listed, live);
    }

    #[tokio::test(start_paused = true)]
    async fn a_count_is_never_cut_short() {
        for (deleted, counted) in [(10_000, Ok(2)), (40_000, Err(too_slow()))] {
            let (store, bucket) = with_deleted_names(deleted).await;
            for name in ["early", "late"] {
                store.plant(&format!("{}{name}", paths::HEADS), "even").await;
            }
            assert_eq!(count(&store.host, &bucket, &[""], 10).await, counted);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn all_of_a_keys_prefixes_share_one_time_limit() {
        let (store, bucket) = with_deleted_names(10_000).await;
        store.plant(&format!("{}early", paths::HEADS), "even").await;
        let (page, took) = store.timed(list(&store.host, &bucket, &["e", "g"], None, 10)).await;
        assert_eq!(page, Ok(NamePage { names: vec![Name::new("early").unwrap()], more: true }));
        assert!(took <= ms(10_000));
    }

    #[tokio::test(start_paused = true)]
    async fn a_listing_that_the_bucket_ignores_is_held_no_longer_than_any_other_read() {
        let (store, bucket) = Scripted::new();
        store.weather(|_| Fate::Hangs);
        let (listed, took) = store.timed(list(&store.host, &bucket, &[""], None, 10)).await;
        assert!(matches!(listed, Err(Error::Unavailable(_))) && took <= ms(10_000));
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known bug listing_takes_too_long")]
    async fn a_namespace_is_listed_behind_any_number_of_deleted_ones() {
        let (store, bucket) = with_deleted_names(40_000).await;
        store.plant(&format!("{}live", paths::HEADS), "even").await;
        assert_eq!(list(&store.host, &bucket, &["l"], None, 10).await.unwrap().names.len(), 1);
        let listed = list(&store.host, &bucket, &[""], None, 10).await;
        assert!(listed.is_ok_and(|it| it.names.len() == 1), "known bug listing_takes_too_long");
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known bug listing_takes_too_long")]
    async fn a_listing_is_held_no_longer_than_any_other_read() {
        let (store, bucket) = with_deleted_names(10_000).await;
        let (_, took) = store.timed(list(&store.host, &bucket, &[""], None, 10)).await;
        assert!(took <= ms(12_000), "known bug listing_takes_too_long");
    }
}
