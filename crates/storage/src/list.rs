//! Listing namespaces. A head's size says whether its namespace exists, and creation and deletion
//! swap the head before they are acknowledged, so the bucket's listing alone is the answer.

use freshet_bucket::{Bucket, Listed};
use freshet_model::{Error, Name, NamePage};

use crate::errors::unreachable;
use crate::head::Head;
use crate::paths;

/// The most that a bucket lists in one request.
const PAGE_KEYS: usize = 1000;

/// A namespace's log and segments are bounded far below this many keys, seals included.
const MAX_PAGES: usize = 10_000;

/// Up to `limit` names that start with `prefix` and come after `after`.
pub async fn list(
    bucket: &Bucket,
    prefix: &str,
    after: Option<&str>,
    limit: usize,
) -> Result<NamePage, Error> {
    let prefix = format!("{}{prefix}", paths::HEADS);
    let mut after = after.map(|name| format!("{}{name}", paths::HEADS));
    let mut names = Vec::new();
    // Deleted namespaces keep their heads, so a page of keys may hold few names.
    while names.len() <= limit {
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
