//! Lists keys whose names are alike, a page at a time, as the list call and sweeps do.
//!
//! Only within one folder does Freshet rely on the order. A store that is built on folders may put
//! `a/key` before `a-b/key`, unlike S3. That is harmless as long as paging still finds every key.

use bytes::Bytes;
use futures::future::try_join_all;

use super::subject::{Finding, Subject, require};

/// In the order of their bytes. Some stores take the first two for one name.
const NAMES: [&str; 6] = ["A", "a", "a-b", "a.b", "a_b", "ab"];

pub(super) async fn check(subject: &Subject) -> Result<(), Finding> {
    let files = format!("{}files/", subject.prefix);
    let keys = NAMES.map(|name| format!("{files}{name}"));
    let listed = store_and_list(subject, &files, &keys).await?;
    require(listed == keys, "a folder's keys were not all listed, once each and in order")?;

    let folders = format!("{}folders/", subject.prefix);
    let mut keys = NAMES.map(|name| format!("{folders}{name}/key"));
    let mut listed = store_and_list(subject, &folders, &keys).await?;
    keys.sort();
    listed.sort();
    require(listed == keys, "paging through several folders missed a key, or repeated one")
}

/// Each page holds one key, so that a listing must resume at every place.
async fn store_and_list(
    subject: &Subject,
    prefix: &str,
    keys: &[String],
) -> Result<Vec<String>, Finding> {
    try_join_all(keys.iter().map(|key| subject.bucket.put(key, Bytes::new()))).await?;
    let mut listed: Vec<String> = Vec::new();
    while listed.len() <= keys.len() {
        let page = subject.bucket.list(prefix, listed.last().map(String::as_str), 1).await?;
        if page.is_empty() {
            break;
        }
        listed.extend(page.into_iter().map(|line| line.key));
    }
    Ok(listed)
}
