//! A key is created, replaced and deleted, and after each step every kind of read must agree.
//!
//! Freshet finds the end of a log by reading until a key is absent, and a node learns that it was
//! evicted by reading the member list. One stale answer to either loses writes or serves old data.

use futures::future::try_join_all;

use super::subject::{Finding, Subject, require};
use crate::{Listed, Precondition, test_body};

/// They differ in length, which is all that a listing shows of them.
const FIRST: &[u8] = b"first version";
const SECOND: &[u8] = b"the second version";
/// Past the start that both bodies share.
const RANGE_BYTES: usize = 10;

pub(super) async fn round(subject: &Subject, key: String) -> Result<(), Finding> {
    let bucket = &subject.bucket;
    let write = async |text, when| subject.write_once(&key, test_body(text), when).await;
    // This also gives a cache the chance to remember that the key is absent.
    expect(subject, &key, None, "before it was written").await?;

    let first_tag = write(FIRST, Precondition::Absent).await?;
    expect(subject, &key, Some(FIRST), "after it was created").await?;

    bucket.host.sleep(subject.pause).await;
    let second_tag = write(SECOND, Precondition::Matches(first_tag)).await?;
    expect(subject, &key, Some(SECOND), "after it was replaced").await?;

    bucket.host.sleep(subject.pause).await;
    bucket.delete(std::slice::from_ref(&key)).await?;
    expect(subject, &key, None, "after it was deleted").await?;

    let revived = write(FIRST, Precondition::Matches(second_tag)).await;
    require(revived.is_err(), "If-Match accepted a key that was deleted")
}

/// Reads `key` whole and by range, over several connections at once, and lists its folder.
async fn expect(
    subject: &Subject,
    key: &str,
    text: Option<&[u8]>,
    when: &str,
) -> Result<(), Finding> {
    let (bucket, body) = (&subject.bucket, text.map(test_body));
    let stale = |read| format!("{read} of a key was wrong {when}");
    let whole = async {
        let reads = try_join_all((0..subject.clients).map(|_| bucket.get(key))).await?;
        let all_agree = reads.into_iter().all(|read| read.map(|object| object.body) == body);
        require(all_agree, &stale("a read"))
    };
    let by_range = async {
        let read = bucket.get_range(key, 0..RANGE_BYTES as u64).await?;
        let expected = body.as_ref().map(|body| body.slice(..RANGE_BYTES));
        require(read == expected, &stale("a ranged read"))
    };
    let listing = async {
        if !subject.is_thorough {
            return Ok(());
        }
        let folder = key.trim_end_matches(|letter| letter != '/');
        let listed = bucket.list(folder, None, 2).await?;
        let expected = body.iter().map(|body| Listed { key: key.into(), bytes: body.len() as u64 });
        require(listed.into_iter().eq(expected), &stale("a listing"))
    };
    tokio::try_join!(biased; whole, by_range, listing).map(drop)
}
