//! Whether what a cluster has under a name may take the place of what the archive has.
//!
//! A new cluster lacks every namespace, and its clients may create some anew. If a backup took that for deletions and
//! replacements, `--keep` would then remove the only copy of what was lost. So it takes evidence that this cluster
//! once had the archive's namespace. A head is never deleted, so a true deletion always leaves that.

use freshet_model::{Error, Name, refuse};
use freshet_storage::head::Head;

use crate::archive::Archive;
use crate::catalog::{HeadMark, Line};
use crate::image::{File, Image};
use crate::inventory::Folder;

/// Fails unless `head` comes after the archive's `line`. It has the `present` image, if the namespace exists.
pub(crate) async fn check(
    archive: &Archive,
    (name, line, folder): (&Name, &Line, &Folder),
    head: Option<&Head>,
    present: Option<&Image>,
) -> Result<(), Error> {
    if head.is_some_and(|head| follows(head, present.is_some(), line, folder)) {
        return Ok(());
    }
    let advice = "Restore it, or give it up with `freshet backups erase`";
    let Some(present) = present else {
        refuse!("the cluster lacks it, and has no record of its deletion. {advice}");
    };
    // An earlier build left no mark in a line, and no record of a restore in a head.
    let archived = archive.image(name, folder, line.image).await?;
    if archived.contents.created_at != present.contents.created_at {
        refuse!(
            "the cluster never had the namespace that the backups hold under this name. {advice}"
        );
    }
    Ok(())
}

fn follows(head: &Head, exists: bool, line: &Line, folder: &Folder) -> bool {
    let mut restored = head.restores.images().chain(head.restored_from);
    let was_restored = restored.any(|image| folder.files.contains_key(&File::Image(image)));
    match line.head {
        // An old copy of the cluster has the same origin, and may be from before the namespace's creation.
        Some(HeadMark { origin: origin @ Some(_), generation }) if origin == head.origin => {
            exists || head.generation > generation
        }
        Some(HeadMark { origin: Some(_), .. }) => was_restored,
        // Nothing says whose the line is. A name that has only ever been created cannot have succeeded anything.
        _ => was_restored || head.deleted_at.is_some() || head.replacements() > 1,
    }
}
