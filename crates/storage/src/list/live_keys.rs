//! Live keys: an index of the names that may be namespaces, for listing where most have been deleted.
//!
//! Heads stay for ever, but these empty objects go with their namespace. A head says that a namespace
//! exists, and a first write is acknowledged, only once they are stored. The reverse does not hold, so a
//! name that has one is still judged by its head. Each is stored in two folders, so one's loss hides nothing.
//!
//! A key names one *life*: the head's count of replacements when it got its contents. Only the keys of lives
//! that have ended are ever deleted, so however late a deletion lands, it cannot hide a later namespace.

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_model::{Error, Name};
use futures::future::try_join_all;

use crate::errors::unreachable;
use crate::head::{Head, SavedHead};

pub(super) const FOLDERS: [&str; 2] = ["live/a/", "live/b/"];
/// It sorts before every letter of a name, so keys sort as their names do.
pub(super) const SEPARATOR: char = '!';
/// Says that the namespaces of earlier builds have been given their keys.
pub(super) const COMPLETE: &str = "live/complete";

/// The life of `head`'s contents, if it has any.
pub fn life_of(head: &Head) -> Option<u64> {
    head.contents.as_ref().map(|_| head.replacements())
}

/// Both keys of one life.
pub fn keys(name: &Name, life: u64) -> [String; 2] {
    FOLDERS.map(|folder| format!("{folder}{name}{SEPARATOR}{life}"))
}

pub(super) fn parse(key: &str) -> Option<(Name, u64)> {
    let (name, life) = key.rsplit_once('/')?.1.split_once(SEPARATOR)?;
    let (name, life) = (Name::new(name).ok()?, life.parse().ok()?);
    keys(&name, life).iter().any(|it| it == key).then_some((name, life))
}

/// Sorts after all the keys of `name` in `folder`, and before those of the next name.
pub(super) fn end_of(folder: &str, name: &str) -> String {
    format!("{folder}{name}{SEPARATOR}z")
}

/// Stores both keys of one life.
pub async fn store(bucket: &Bucket, name: &Name, life: u64) -> Result<(), Error> {
    let keys = keys(name, life);
    let puts = Vec::from_iter(keys.iter().map(|key| bucket.put(key, Bytes::new())));
    try_join_all(puts).await.map(drop).map_err(unreachable)
}

/// Whether every namespace has its keys, in a cluster that an earlier build created.
pub async fn are_complete(bucket: &Bucket) -> Result<bool, Error> {
    Ok(bucket.get(COMPLETE).await.map_err(unreachable)?.is_some())
}

/// The keys of the namespace that has this `head`, if it has none at all and listings count on them.
pub(crate) async fn find_lost(
    bucket: &Bucket,
    name: &Name,
    head: &Head,
) -> Result<Vec<String>, Error> {
    // A restore from before `format-7` stored none, and left that to the mending.
    let is_old_restore =
        head.restored_from.is_some() && head.restores.last().is_none_or(|it| it.stamp.is_none());
    let Some(life) = life_of(head).filter(|_| !is_old_restore) else { return Ok(Vec::new()) };
    let keys = keys(name, life);
    if bucket.get(&keys[0]).await.map_err(unreachable)?.is_some() {
        return Ok(Vec::new());
    }
    let roster = freshet_cluster::read_roster(bucket).await;
    let mut is_lost = roster.is_ok_and(|it| it.0.has_live_keys) || are_complete(bucket).await?;
    // That of any life has it listed.
    for prefix in FOLDERS.map(|folder| format!("{folder}{name}{SEPARATOR}")) {
        is_lost = is_lost && bucket.list(&prefix, None, 1).await.map_err(unreachable)?.is_empty();
    }
    // They go once the namespace has been deleted.
    let is_same = |it: SavedHead| life_of(&it.head) == Some(life);
    is_lost = is_lost && SavedHead::read(bucket, name).await?.is_some_and(is_same);
    Ok(if is_lost { keys.into() } else { Vec::new() })
}
