//! Lists keys whose names are alike, a page at a time, as the list call and sweeps do.
//!
//! Only within one folder does Freshet rely on the order. A store that is built on folders may put
//! `a/key` before `a-b/key`, unlike S3. That is harmless as long as paging still finds every key.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;

use super::subject::{Finding, Subject, require};
use crate::Precondition;

/// In the order of their bytes. Some stores take the first two for one name.
const NAMES: [&str; 6] = ["A", "a", "a-b", "a.b", "a_b", "ab"];
/// Each try at a key to delete may fail, since its write is not repeated.
const MAX_TRIES: usize = 5;

pub(super) async fn check(subject: &Subject) -> Result<(), Finding> {
    let files = async {
        let (keys, listed) = store_and_list(subject, "files/", "").await?;
        require(listed == keys, "a folder's keys were not all listed, once each and in order")
    };
    let folders = async {
        let (mut keys, mut listed) = store_and_list(subject, "folders/", "/key").await?;
        keys.sort();
        listed.sort();
        require(listed == keys, "paging through several folders missed a key, or repeated one")
    };
    tokio::try_join!(biased; files, folders, list_deleted_key(subject)).map(drop)
}

/// Gives the keys that were stored, and those that paging found. Each page holds one key, so that a listing
/// must resume at every place. Listings are slow, so all pages are asked for at once.
async fn store_and_list(
    subject: &Subject,
    folder: &str,
    suffix: &str,
) -> Result<(Vec<String>, Vec<String>), Finding> {
    let keys = NAMES.map(|name| subject.key_named(&format!("{folder}{name}{suffix}")));
    try_join_all(keys.iter().map(|key| subject.bucket.put(key, Bytes::new()))).await?;
    let prefix = format!("{}{folder}", subject.prefix);
    let places = Vec::from_iter(keys.iter().map(|key| Some(key.as_str())).chain([None]));
    let pages = try_join_all(places.iter().map(|after| subject.bucket.list(&prefix, *after, 1)));
    let pages = pages.await?;
    let mut pages = BTreeMap::from_iter(places.iter().map(|it| it.map(String::from)).zip(pages));
    let mut listed: Vec<String> = Vec::new();
    while let Some(page) = pages.remove(&listed.last().cloned()) {
        listed.extend(page.into_iter().map(|line| line.key));
    }
    Ok((keys.into(), listed))
}

async fn list_deleted_key(subject: &Subject) -> Result<(), Finding> {
    let mut outcome = Ok(());
    for key in (0..MAX_TRIES).map(|number| subject.key("deleted", number)) {
        outcome = subject.write_once(&key, "deleted".into(), Precondition::None).await.map(drop);
        if outcome.is_ok() {
            subject.bucket.delete(std::slice::from_ref(&key)).await?;
            let listed = subject.bucket.list(&key, None, 1).await?;
            return require(listed.is_empty(), "a key was listed after it was deleted");
        }
    }
    outcome
}
