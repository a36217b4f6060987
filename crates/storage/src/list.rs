//! Listing namespaces. A head's size says whether its namespace exists, and creation and deletion
//! swap the head before they are acknowledged, so the bucket's listing alone is the answer.

use std::time::Duration;

use freshet_bucket::{Bucket, Listed};
use freshet_host::Host;
use freshet_model::{Error, Name, NamePage};

use crate::errors::{unavailable, unreachable};
use crate::head::Head;
use crate::paths;

/// The most that a bucket lists in one request.
const PAGE_KEYS: usize = 1000;

/// Clients give up after a minute. A page with no names would pass for the last, so this is an error.
const MAX_LISTING_TIME: Duration = Duration::from_secs(45);

/// A namespace's log and segments are bounded far below this many keys, seals included.
const MAX_PAGES: usize = 10_000;

/// Up to `limit` names that start with `prefix` and come after `after`.
pub async fn list(
    host: &Host,
    bucket: &Bucket,
    prefix: &str,
    after: Option<&str>,
    limit: usize,
) -> Result<NamePage, Error> {
    let prefix = format!("{}{prefix}", paths::HEADS);
    let mut after = after.map(|name| format!("{}{name}", paths::HEADS));
    let mut names = Vec::new();
    let deadline = host.now() + MAX_LISTING_TIME;
    // Deleted namespaces keep their heads, so a page of keys may hold few names.
    while names.len() <= limit {
        if host.now() >= deadline {
            return Err(unavailable("too many deleted namespaces to list: give a longer prefix"));
        }
        let mut page =
            bucket.list(&prefix, after.as_deref(), PAGE_KEYS).await.map_err(unreachable)?;
        let existing = page.iter().filter(|listed| Head::exists_by_size(listed.bytes));
        names.extend(
            existing.filter_map(|listed| Name::new(listed.key.strip_prefix(paths::HEADS)?).ok()),
        );
        if page.len() < PAGE_KEYS {
            break;
        }
        after = page.pop().map(|last| last.key);
    }
    let more = names.len() > limit;
    names.truncate(limit);
    Ok(NamePage { names, more })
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
    use freshet_scripted::{Fate, Scripted, ms};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_listing_of_very_many_deleted_namespaces_ends_with_an_error() {
        let (store, bucket) = Scripted::new();
        for number in 0..40_000 {
            store.plant(&format!("{}gone-{number}", paths::HEADS), "odd").await;
        }
        store.weather(|_| Fate::Takes(ms(1500)));
        let listed = list(&store.host, &bucket, "", None, 10).await;
        assert!(matches!(listed, Err(Error::Unavailable(_))));
        assert!(list(&store.host, &bucket, "gone-1", None, 10).await.is_ok());
    }
}
