//! Listing a range of keys, a page at a time. A listing is whole, or else it is an error.
//!
//! Most stores order keys by their bytes. SeaweedFS goes folder by folder, and so has `t1/` before `t1-hold/`. It also takes
//! a folder's bare name for a place *after* that folder. The rules that hold on both kinds are here, and nowhere else.

use freshet_bucket::{Bucket, Listed};
use freshet_model::Error;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use crate::errors::{unavailable, unreachable};

/// The most that a bucket lists in one request.
pub const PAGE_KEYS: usize = 1000;

/// Whether `key` comes after `place` on every store.
pub(super) fn is_past(key: &str, place: &str) -> bool {
    key > place && key.split('/').gt(place.split('/'))
}

/// Leaves out what is past `until`. So ranges that meet there miss nothing, though both may have a key that stores
/// order differently.
pub(super) fn end_at(page: &mut Vec<Listed>, until: Option<&str>) {
    let end = until.and_then(|until| page.iter().position(|it| is_past(&it.key, until)));
    page.truncate(end.unwrap_or(page.len()));
}

/// Fails if a page that was to follow a key has ended at `last`, which no store puts after that.
pub(super) fn check_advances(after: Option<&str>, last: &str) -> Result<(), Error> {
    if after.is_some_and(|after| after == last || is_past(after, last)) {
        return Err(unavailable("the bucket's listing does not advance"));
    }
    Ok(())
}

/// A place in `folder` just before the names that begin with `stem`, at which a listing can be cut. It is no name, and
/// has no slash, so all of any namespace's keys lie on one side of it.
pub fn cut_before(folder: &str, stem: &str) -> String {
    let stem = stem.split('/').next().unwrap_or_default();
    match stem.char_indices().last() {
        Some((end, last @ '"'..='}')) => {
            let before = if last == '0' { '.' } else { char::from(last as u8 - 1) };
            format!("{folder}{}{before}~", &stem[..end])
        }
        _ => format!("{folder}{stem}"),
    }
}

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
        end_at(&mut page, until.as_deref());
        let rest = page.get(PAGE_KEYS - 1).map(|last| (Some(last.key.clone()), until));
        if let Some((Some(last), _)) = &rest {
            check_advances(after.as_deref(), last)?;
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
