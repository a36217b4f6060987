//! Whether what a cluster has under a name may take the place of what the archive has.
//!
//! A new cluster lacks every namespace, and its clients may create some anew. If a backup took that for deletions and
//! replacements, `--keep` would then remove the only copy of what was lost. So it takes evidence that this cluster
//! once had the archive's namespace. A head is never deleted, so a true deletion always leaves that.
//!
//! A restore may have been a drill. So it hands a namespace to another cluster only while the copy is still there, and
//! either the original has not been backed up since, or neither has changed. Only that cluster's first backup makes its
//! deletions count.
//!
//! A head that has not been claimed since before `format-7` has no origin, so its line does not say whose it is. A new
//! cluster's clients may delete a name too. So there a deletion counts only in a cluster that [is the original](is_original).

use freshet_bucket::Bucket;
use freshet_model::{Error, Name, refuse};
use freshet_storage::head::Head;
use futures::{StreamExt, stream};

use crate::archive::Archive;
use crate::capture::{Captured, capture};
use crate::catalog::{Catalog, Followed, HeadMark, Line};
use crate::descent::image_rules_out;
use crate::image::{File, Image};
use crate::inventory::{Folder, Inventory};

const CONCURRENT_NAMESPACES: usize = 64;

/// Refuses to add to an archive whose lines say nothing of their heads, as those of builds before `format-7` do.
pub(crate) fn check_is_marked(previous: &Catalog) -> Result<(), Error> {
    if previous.namespaces.values().any(|line| line.head.is_none()) {
        refuse!(
            "a build before `format-7` made backups here, which do not say what cluster they are of. They can \
             still be restored, verified and erased from, but not added to: back up to a new place"
        );
    }
    Ok(())
}

/// Whether the `previous` backup's lines without an origin are of the cluster in `source`. It shows that by having one
/// of those very namespaces, and not from a restore. What cannot be read shows nothing.
pub(crate) async fn is_original(
    source: &Bucket,
    archive: &Archive,
    previous: &Catalog,
    inventory: &Inventory,
) -> bool {
    let shows_it = async |(name, line): (&Name, &Line)| {
        let Captured { head, image, .. } = capture(&archive.host, source, name).await.ok()?;
        // An undeletion would have hidden an earlier build's restore.
        let is_own = head.is_some_and(|it| {
            it.restored_from.is_none() && it.restores.is_empty() && it.replacements() <= 1
        });
        let created_at = image.filter(|_| is_own)?.contents.created_at;
        let folder = inventory.get(name).cloned().unwrap_or_default();
        Some(archive.image(name, &folder, line.image).await.ok()?.contents.created_at == created_at)
    };
    let unmarked = previous.namespaces.iter().filter(|(_, line)| line.origin().is_none());
    let shown = stream::iter(unmarked).map(shows_it).buffer_unordered(CONCURRENT_NAMESPACES);
    shown.any(async |it| it == Some(true)).await
}

/// What a cluster's names are held against.
pub(crate) struct Succession<'a> {
    pub archive: &'a Archive,
    pub previous: &'a Catalog,
    /// See [`is_original`].
    pub is_original: bool,
    /// Set if the previous backup followed this very cluster, and speaks for its lines only up to this time. It repeats
    /// them without looking, so they say nothing against a restore that was made later.
    pub followed_until: Option<i64>,
}

impl Succession<'_> {
    /// Fails unless `head` comes after the previous backup's line, if that has one. It has the `present` image, if the
    /// namespace exists.
    pub async fn check(
        &self,
        (name, folder): (&Name, &Folder),
        head: Option<&Head>,
        present: Option<&Image>,
    ) -> Result<(), Error> {
        let Some(line) = self.previous.namespaces.get(name) else { return Ok(()) };
        let ours = head.filter(|head| self.is_same_cluster(name, head, present.is_some()));
        if let Some(head) = ours
            && !self.is_from_old_copy((name, folder), line, head, present).await?
        {
            return Ok(());
        }
        let advice = "Restore it, or give it up with `freshet backups erase`";
        let Some((head, present)) = head.zip(present) else {
            refuse!(
                "the cluster lacks it, and is not known to have deleted the one that was backed up. {advice}"
            );
        };
        let taken = line.carried_from.unwrap_or(self.previous.time);
        let is_up_to_date = match head.restores.last() {
            Some(restore) => {
                let is_as_of = |stamp| present.is_unwritten_since(stamp);
                let followed_until = self.followed_until(name, line);
                restore.newest_backup >= taken
                    || followed_until.is_some_and(|until| Some(until) <= restore.stamp)
                    || restore.image == line.image && restore.stamp.is_none_or(is_as_of)
            }
            // An earlier build left no mark in a line, and no record of a restore in a head.
            None => line.origin().is_none(),
        };
        if ours.is_some() && !is_up_to_date {
            refuse!(
                "the backups have a later state of it, as if this bucket were an old copy. {advice}"
            );
        }
        if !self.is_same_namespace((name, folder), line, head, present).await? {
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

    /// Up to when the `line` speaks for `name`, if it was taken by following this very cluster. One that is from another
    /// has been behind ever since the following began.
    fn followed_until(&self, name: &Name, line: &Line) -> Option<i64> {
        let until = self.followed_until?;
        match self.previous.followed.as_ref().and_then(|it| it.behind.get(name)) {
            Some(&since) => (since != Followed::UNKNOWN).then_some(until.min(since)),
            None => line.carried_from.is_none().then_some(until),
        }
    }

    /// Whether `head`, which has the origin of the `line`, lacks something of that.
    async fn is_from_old_copy(
        &self,
        (name, folder): (&Name, &Folder),
        line: &Line,
        head: &Head,
        present: Option<&Image>,
    ) -> Result<bool, Error> {
        let is_as_archived = present.is_some_and(|it| it.encode().0 == line.image);
        let Some(mark) = line.head.filter(|it| it.origin.is_some() && !is_as_archived) else {
            return Ok(false);
        };
        match (mark.place, present) {
            (Some(place), _) => Ok(place.rules_out(head, present, line.is_unsettled)),
            (None, Some(present)) if head.generation == mark.generation => {
                match self.archive.image(name, folder, line.image).await {
                    Err(Error::Damaged(_)) => Ok(false),
                    archived => Ok(image_rules_out(&archived?, head, present, line.is_unsettled)),
                }
            }
            (None, _) => Ok(head.generation < mark.generation),
        }
    }

    /// Whether the `head` alone shows that it comes after the one that was backed up.
    pub fn is_same_cluster(&self, name: &Name, head: &Head, exists: bool) -> bool {
        match self.previous.namespaces.get(name).and_then(|line| line.head) {
            // An old copy of the cluster has the same origin, and may be from before the namespace's creation.
            Some(HeadMark { origin: origin @ Some(_), generation, .. }) => {
                origin == head.origin && (exists || head.generation > generation)
            }
            // A name that has only ever been created cannot have succeeded anything.
            _ => {
                let has_ended_one = head.deleted_at.is_some() || head.replacements() > 1;
                self.is_original && head.restores.is_empty() && has_ended_one
            }
        }
    }

    /// Whether the `present` namespace is that of the `line`, or was restored from one of its backups.
    async fn is_same_namespace(
        &self,
        (name, folder): (&Name, &Folder),
        line: &Line,
        head: &Head,
        present: &Image,
    ) -> Result<bool, Error> {
        let is_archived = |file| folder.files.contains_key(&file);
        if head.restored_from.is_some_and(|it| it == line.image || is_archived(File::Image(it))) {
            return Ok(true);
        }
        // An entry's id has its head's origin. A segment shows nothing, since copies and branches keep its id.
        let shares_entry = present.log.iter().any(|it| is_archived(present.entry_file(it)));
        match self.archive.image(name, folder, line.image).await {
            Ok(image) => Ok(image.contents.created_at == present.contents.created_at),
            Err(Error::Damaged(_)) if shares_entry => Ok(true),
            Err(Error::Damaged(_)) if self.is_original && line.origin().is_none() => Ok(true),
            Err(Error::Damaged(reason)) => Err(Error::Damaged(format!(
                "{reason}. Nothing else shows that the cluster has the namespace that was backed up. \
                 Restore it from an earlier backup, or give up its backups with `freshet backups erase`"
            ))),
            Err(error) => Err(error),
        }
    }
}
