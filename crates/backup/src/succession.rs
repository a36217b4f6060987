//! Whether what a cluster has under a name may take the place of what the archive has.
//!
//! A new cluster lacks every namespace, and its clients may create some anew. If a backup took that for deletions and
//! replacements, `--keep` would then remove the only copy of what was lost. So it takes evidence that this cluster
//! once had the archive's namespace. A head is never deleted, so a true deletion always leaves that.
//!
//! A restore may have been a drill. So it hands a namespace to another cluster only while the copy is still there, and
//! either the original has not been backed up since, or neither has changed. Only that cluster's first backup makes its
//! deletions count.

use freshet_model::{Error, Name, refuse};
use freshet_storage::head::Head;

use crate::archive::Archive;
use crate::catalog::{Catalog, HeadMark, Line};
use crate::image::{File, Image};
use crate::inventory::Folder;

/// Fails unless `head` comes after the `previous` backup's line, if that has one. It has the `present` image, if the
/// namespace exists.
pub(crate) async fn check(
    archive: &Archive,
    (name, previous, folder): (&Name, &Catalog, &Folder),
    head: Option<&Head>,
    present: Option<&Image>,
) -> Result<(), Error> {
    let Some(line) = previous.namespaces.get(name) else { return Ok(()) };
    if head.is_some_and(|head| is_same_cluster(head, present.is_some(), line)) {
        return Ok(());
    }
    let advice = "Restore it, or give it up with `freshet backups erase`";
    let Some((head, present)) = head.zip(present) else {
        refuse!(
            "the cluster lacks it, and is not known to have deleted the one that was backed up. {advice}"
        );
    };
    let taken = line.carried_from.unwrap_or(previous.time);
    let is_up_to_date = match head.restores.last() {
        Some(restore) => {
            let is_as_of = |stamp| present.is_unwritten_since(stamp);
            restore.newest_backup >= taken
                || restore.image == line.image && restore.stamp.is_none_or(is_as_of)
        }
        // An earlier build left no mark in a line, and no record of a restore in a head.
        None => line.origin().is_none(),
    };
    let is_restored =
        head.restored_from.is_some_and(|it| folder.files.contains_key(&File::Image(it)));
    if !is_restored
        && archive.image(name, folder, line.image).await?.contents.created_at
            != present.contents.created_at
    {
        refuse!(
            "the cluster never had the namespace that the backups hold under this name. {advice}"
        );
    }
    if !is_up_to_date {
        refuse!(
            "another cluster has backed it up since this one got it. {advice}, or back up to another place"
        );
    }
    Ok(())
}

fn is_same_cluster(head: &Head, exists: bool, line: &Line) -> bool {
    match line.head {
        // An old copy of the cluster has the same origin, and may be from before the namespace's creation.
        Some(HeadMark { origin: origin @ Some(_), generation }) => {
            origin == head.origin && (exists || head.generation > generation)
        }
        // Nothing says whose the line is. A name that has only ever been created cannot have succeeded anything.
        _ => head.restores.is_empty() && (head.deleted_at.is_some() || head.replacements() > 1),
    }
}
