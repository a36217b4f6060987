//! Checks that the store refuses a write that was damaged on its way, whatever its size.
//!
//! Some stores take a large body by another path, which may skip its digest or its condition. An entry of
//! the log is one conditional PUT, however large it is.

use futures::FutureExt;

use super::subject::{Finding, Subject, require};
use crate::bucket::LARGE_PUT_BYTES;
use crate::{Created, Precondition, Progress, test_body};

pub(super) async fn check(subject: &Subject) -> Result<(), Finding> {
    let bucket = &subject.bucket;
    for bytes in [1000].into_iter().chain(subject.is_thorough.then_some(LARGE_PUT_BYTES + 1000)) {
        let filled_with = |byte| test_body(&vec![byte; bytes]).slice(..bytes);
        let (key, body) = (subject.key("digests", bytes), filled_with(1));
        let damaged = || bucket.store.refuses_damage(&key, body.clone()).boxed();
        let size = Progress::of_size(bytes as u64);
        let is_refused = bucket.call(&bucket.kinds.conditional, &key, &size, damaged).await?;
        let is_absent = bucket.get_range(&key, 0..1).await?.is_none();
        require(is_refused && is_absent, &format!("it took {bytes} bytes with a wrong digest"))?;

        let creates = async |body| match bucket.create(&key, body).await {
            Created::Ours(_) => Ok(true),
            Created::Theirs(_) => Ok(false),
            Created::Unknown(error) => Err(error),
        };
        require(creates(body.clone()).await?, "it refused a write to an absent key")?;
        let other = filled_with(2);
        // A slow `create` may find the key taken, and give up before the store has had to judge it.
        let insist = || subject.write_once(&key, other.clone(), Precondition::Absent);
        let overwrites =
            bytes > LARGE_PUT_BYTES && insist().await.is_ok() || creates(other).await?;
        require(!overwrites, &format!("If-None-Match let {bytes} bytes overwrite an object"))?;
        let found = bucket.get(&key).await?.map(|object| object.body);
        require(found == Some(body), &format!("a write of {bytes} bytes did not read back"))?;
    }
    Ok(())
}
