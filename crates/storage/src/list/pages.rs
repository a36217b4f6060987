//! Listing a range of keys, a page at a time. A listing is whole, or else it is an error.

use freshet_bucket::{Bucket, Listed};
use freshet_model::Error;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use crate::errors::{unavailable, unreachable};

/// The most that a bucket lists in one request.
pub const PAGE_KEYS: usize = 1000;

/// The objects under `prefix` that come after `after`, up to and including `until`. Only the last page is short.
pub fn pages<'a>(
    bucket: &'a Bucket,
    prefix: &'a str,
    after: Option<String>,
    until: Option<String>,
) -> BoxStream<'a, Result<Vec<Listed>, Error>> {
    let next = move |rest: Option<(Option<String>, Option<String>)>| async move {
        let Some((after, until)) = rest else { return Ok(None) };
        let mut page =
            bucket.list(prefix, after.as_deref(), PAGE_KEYS).await.map_err(unreachable)?;
        page.retain(|it| until.as_ref().is_none_or(|until| it.key <= *until));
        let rest = page.get(PAGE_KEYS - 1).map(|last| (Some(last.key.clone()), until));
        if rest.as_ref().is_some_and(|(last, _)| *last <= after) {
            return Err(unavailable("the bucket's listing does not advance"));
        }
        Ok(Some((page, rest)))
    };
    stream::try_unfold(Some((after, until)), next).boxed()
}

/// Every object under `prefix`.
pub async fn list_all(bucket: &Bucket, prefix: &str) -> Result<Vec<Listed>, Error> {
    list_between(bucket, prefix, None, None).await
}

/// Those of them that are `wanted`. The others take no memory beyond their page.
pub async fn list_where(
    bucket: &Bucket,
    prefix: &str,
    wanted: impl Fn(&Listed) -> bool,
) -> Result<Vec<Listed>, Error> {
    let (mut pages, mut listed) = (pages(bucket, prefix, None, None), Vec::new());
    while let Some(page) = pages.try_next().await? {
        listed.extend(page.into_iter().filter(&wanted));
    }
    Ok(listed)
}

/// Those of them whose keys come `after` one key and are no later than the `last`.
pub async fn list_between(
    bucket: &Bucket,
    prefix: &str,
    after: Option<&str>,
    last: Option<&str>,
) -> Result<Vec<Listed>, Error> {
    let [after, last] = [after, last].map(|key| key.map(String::from));
    pages(bucket, prefix, after, last).try_concat().await
}
