//! Deleting the objects that a process wrote to test the store, and was killed or cut off before it deleted.
//!
//! Each has a random name, and is needed for a few minutes at most. So one that two looks have found is dead.

use std::collections::BTreeSet;

use freshet_bucket::Bucket;
use freshet_model::Error;
use freshet_storage::errors::unreachable;
use freshet_storage::list::list_where;

const PROBES: &str = "probes/";
/// Such a name begins with at least so many hex digits, and a dash. The doctor's verdict has none.
const RANDOM_DIGITS: usize = 16;

/// Deletes those that the `last` look found too, and gives the others.
pub(super) async fn delete_old(
    bucket: &Bucket,
    last: &BTreeSet<String>,
) -> Result<BTreeSet<String>, Error> {
    let listed = list_where(bucket, PROBES, |it| has_random_name(&it.key)).await?;
    let (old, new): (Vec<_>, Vec<_>) =
        listed.into_iter().map(|it| it.key).partition(|key| last.contains(key));
    if !old.is_empty() {
        bucket.delete(&old).await.map_err(unreachable)?;
    }
    Ok(new.into_iter().collect())
}

fn has_random_name(key: &str) -> bool {
    key.strip_prefix(PROBES).and_then(|name| name.split_once('-')).is_some_and(|(token, _)| {
        token.len() >= RANDOM_DIGITS && token.bytes().all(|it| it.is_ascii_hexdigit())
    })
}
