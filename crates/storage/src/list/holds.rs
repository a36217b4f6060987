//! Leaving legal holds out of a listing whose names are about to be searched.

use freshet_bucket::Bucket;
use freshet_model::{Error, Name};
use futures::{StreamExt, TryStreamExt, stream};

use super::MAX_CONCURRENT_READS;
use crate::head::{Head, SavedHead};

/// Those of `names` that are no [holds](freshet_model::Properties::is_hold), by their heads. One whose head cannot
/// be understood stays, so that whoever searches it gets its error.
pub async fn without_holds(bucket: &Bucket, names: Vec<Name>) -> Result<Vec<Name>, Error> {
    let bucket = &bucket.sparing();
    let judge = |name: Name| async move {
        match SavedHead::read(bucket, &name).await {
            Err(Error::Damaged(_) | Error::Unsupported(_)) => Ok(Some(name)),
            saved => Ok::<_, Error>(saved?.is_none_or(|it| !is_hold(&it.head)).then_some(name)),
        }
    };
    let judged = stream::iter(names).map(judge).buffered(MAX_CONCURRENT_READS);
    Ok(judged.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

/// Locking saves the head, so that of a read-only namespace has the stamp of its last change.
fn is_hold(head: &Head) -> bool {
    head.contents.as_ref().is_some_and(|it| head.properties.is_hold(it.stamps()))
}
