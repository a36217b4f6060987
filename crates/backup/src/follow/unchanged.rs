//! Showing without a listing that a namespace is still as the archive has it.
//!
//! When a node falls silent, every namespace that has a marker is visited, and hardly any has changed. A listing takes
//! ten times as long as a read, and a store allows fewer at once.

use freshet_bucket::Bucket;
use freshet_model::Name;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::paths::Part;
use freshet_storage::position::Position;
use futures::future::try_join_all;

use super::follower::Follower;
use crate::capture::read_head;
use crate::catalog::Line;
use crate::image::Image;
use crate::inventory::Folder;
use crate::rekeying::rekey;
use crate::succession::Succession;

/// The previous line of `name`, if that still holds. Any doubt or failure gives `None`.
pub(super) async fn unchanged_line(
    Follower { source, archive, rekeys, .. }: &Follower<'_>,
    (name, folder): (&Name, Option<&Folder>),
    succession: &Succession<'_>,
) -> Option<Line> {
    let line = succession.previous.namespaces.get(name)?;
    let head = read_head(source, name).await.ok()??.head;
    let mut log = Vec::new();
    if head.has_open_log() {
        let archived = archive.image(name, folder.filter(|_| !line.is_unsettled)?, line.image);
        log.extend(archived.await.ok()?.log.iter().map(|it| (it.position, it.bytes)));
    }
    let mut image = Image::new(name, &head, head.contents.clone()?, &log);
    image.stored_under = rekey(rekeys, &image.stored_under);
    let end = log.last().map_or(head.position, |(last, _)| last.next());
    let holds = image.encode().0 == line.image
        && succession.is_same_cluster(name, &head, true)
        && log.first().is_none_or(|(first, _)| *first >= head.position)
        && (!head.has_open_log() || log_ends_at(source, (name, &head), end).await?);
    holds.then_some(Line { carried_from: None, ..*line })
}

/// Whether the log after `head` had nothing from that slot on, at some moment during the call.
async fn log_ends_at(bucket: &Bucket, (name, head): (&Name, &Head), end: Position) -> Option<bool> {
    if end.epoch != head.epoch || end < head.stored_end() {
        return Some(false);
    }
    let keys = Part::Log(end).keys(name);
    let found = try_join_all(keys.iter().map(|key| bucket.get_range(key, 0..1))).await.ok()?;
    // The slot may also be empty because it has been folded and collected.
    let is_same = |later: SavedHead| later.head.revision == head.revision;
    Some(found.iter().all(Option::is_none) && is_same(SavedHead::read(bucket, name).await.ok()??))
}
