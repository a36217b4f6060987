//! Several clients write one key at once, all on the same condition. At most one may be applied.
//!
//! That is what keeps two nodes from owning one namespace, or from filling one place in its log.

use bytes::Bytes;
use futures::future::join_all;

use super::subject::{Finding, Subject, require};
use crate::{Object, Precondition, StoreError, Tag, test_body};

/// Large enough that a store which writes in place can be caught half-way.
const BODY_BYTES: usize = 16 << 10;

struct Write {
    body: Bytes,
    reply: Result<Tag, StoreError>,
}

/// A race to create `key`, and then one to replace it.
pub(super) async fn round(subject: &Subject, key: String) -> Result<(), Finding> {
    let created = race(subject, &key, None).await?;
    subject.bucket.host.sleep(subject.pause).await;
    race(subject, &key, Some(&created)).await.map(drop)
}

/// Gives the object that took the place of `before`.
async fn race(subject: &Subject, key: &str, before: Option<&Object>) -> Result<Object, Finding> {
    let bucket = &subject.bucket;
    let when = before.map_or(Precondition::Absent, |old| Precondition::Matches(old.tag.clone()));
    let write = async |_| {
        let token = bucket.host.token().to_le_bytes();
        let body = test_body(&token.repeat(BODY_BYTES / token.len()));
        let reply = subject.once(bucket.store.put(key, body.clone(), when.clone())).await;
        Write { body, reply }
    };
    let writes = join_all((0..subject.clients).map(write));
    let (writes, during) = tokio::join!(biased; writes, subject.once(bucket.store.get(key, None)));
    let after = bucket.get(key).await?;
    judge(before, &writes, during.ok().flatten(), after)
}

/// `during` was read while the writes raced, and `after` once all had ended.
fn judge(
    before: Option<&Object>,
    writes: &[Write],
    during: Option<Object>,
    after: Option<Object>,
) -> Result<Object, Finding> {
    let winners: Vec<&Write> = writes.iter().filter(|write| write.reply.is_ok()).collect();
    if winners.len() > 1 {
        let header = if before.is_some() { "If-Match" } else { "If-None-Match" };
        return Err(Finding::Unsafe(format!(
            "{} writes with the same {header} won",
            winners.len()
        )));
    }
    let is_new = |read: &Object| before.is_none_or(|old| old.body != read.body);
    let (during, after) = (during.filter(is_new), after.filter(is_new));
    for read in during.iter().chain(&after) {
        // A write that failed may have been applied all the same. One that was refused may not.
        let writer = writes.iter().find(|write| write.body == read.body);
        require(writer.is_some(), "a read returned bytes that nobody wrote")?;
        let is_refused = writer.is_some_and(|it| matches!(it.reply, Err(StoreError::Refused)));
        require(!is_refused, "a write that was refused could be read")?;
    }
    let is_stored = |body: &Bytes| after.as_ref().is_some_and(|after| after.body == body);
    if let Some(during) = &during {
        require(is_stored(&during.body), "a write was read, and then gone")?;
    }
    if let [Write { body, reply: Ok(tag) }] = winners[..] {
        require(is_stored(body), "the write that won could not be read afterwards")?;
        let has_tag = after.as_ref().is_some_and(|after| after.tag == *tag);
        require(has_tag, "a write was read with another ETag than it was given")?;
    }
    let Some(after) = after else {
        let failure = writes.iter().find_map(|write| match &write.reply {
            Err(StoreError::Failed(reason) | StoreError::Throttled(reason)) => {
                Some(reason.as_str())
            }
            _ => None,
        });
        return Err(Finding::Unknown(failure.unwrap_or("every write was refused").into()));
    };
    require(before.is_none_or(|old| old.tag != after.tag), "different bytes had the same ETag")?;
    Ok(after)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn object(body: &'static str) -> Object {
        Object { body: body.into(), tag: Tag(body.into()) }
    }

    /// Replaces "old" by writes that were saved, refused and failed, if `bodies` names them.
    fn outcome(bodies: &[&'static str], during: &'static str, after: Object) -> String {
        let write = |&body: &&'static str| {
            let reply = match body {
                "refused" => Err(StoreError::Refused),
                "failed" => Err(StoreError::Failed("no reply".into())),
                _ => Ok(Tag(body.into())),
            };
            Write { body: body.into(), reply }
        };
        let writes: Vec<Write> = bodies.iter().map(write).collect();
        match judge(Some(&object("old")), &writes, Some(object(during)), Some(after)) {
            Ok(_) => "sound".into(),
            Err(Finding::Unknown(_)) => "unknown".into(),
            Err(Finding::Unsafe(fault)) => fault,
        }
    }

    #[test]
    fn a_write_that_failed_may_have_won_or_not() {
        assert_eq!(outcome(&["saved", "refused", "failed"], "old", object("saved")), "sound");
        assert_eq!(outcome(&["refused", "failed"], "failed", object("failed")), "sound");
        assert_eq!(outcome(&["refused", "failed"], "old", object("old")), "unknown");
    }

    #[test]
    fn each_impossible_outcome_is_named() {
        let all = ["saved", "refused", "failed"];
        let tagged = |body, tag: &str| Object { tag: Tag(tag.into()), ..object(body) };
        for (outcome, expected) in [
            (outcome(&["saved", "also saved"], "old", object("saved")), "2 writes"),
            (outcome(&all, "half of each", object("saved")), "nobody wrote"),
            (outcome(&all, "refused", object("saved")), "refused could be read"),
            (outcome(&all, "failed", object("saved")), "then gone"),
            (outcome(&all, "old", object("failed")), "could not be read"),
            (outcome(&all, "old", object("old")), "could not be read"),
            (outcome(&all, "old", tagged("saved", "other")), "another ETag"),
            (outcome(&["failed"], "old", tagged("failed", "old")), "same ETag"),
        ] {
            assert!(outcome.contains(expected), "expected {expected:?}, not {outcome:?}");
        }
    }
}
