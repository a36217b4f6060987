//! Restoring namespaces into a cluster, which may be serving others.
//!
//! A namespace appears whole or not at all, and one that exists is never replaced. Its head remembers the image that
//! it came from, so a restore that is run again passes over what it has finished. What another restore brought
//! back counts only while it has not changed.

mod head;
mod intent;
pub(crate) mod job;
mod noting;
mod upload;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::{Bucket, Doubt, Swapped};
use freshet_cluster::{Transport, read_roster};
use freshet_format::{Feature, ObjectId};
use freshet_model::{Changes, Error, LifeId, Name, Properties, refuse};
use freshet_ownership::ask_for_release;
use freshet_storage::errors::unavailable;
use freshet_storage::features::{BASELINE, FORMAT_8, FORMAT_9};
use freshet_storage::head::restores::Restore;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::key_trial::fingerprint;
use freshet_storage::lineage::current_head::note_used;
use freshet_storage::lineage::floor::{Floor, SavedFloor};
use freshet_storage::list::live_keys;
use freshet_storage::log::read_entries;
use freshet_storage::paths;
use freshet_storage::position::Epoch;
use freshet_storage::retention::marker::{put_marker, put_reminder};
use parking_lot::Mutex;

use self::noting::Noting;
use self::upload::{Upload, delete_leftovers, may_have_leftovers};
use crate::archive::Archive;
use crate::capture::{Captured, capture, list_log, read_head};
use crate::catalog::Line;
use crate::image::Image;
use crate::inventory::Folder;
use crate::passes;
use crate::rekeying::{Rekey, TriedKeys, rekey};
use crate::transfer::Transfers;

/// A swap is lost to a node that claims the name for a request. It must then be asked to release it again.
const MAX_SWAPS: usize = 16;
const RELEASE_LIMIT: Duration = Duration::from_secs(20);

/// A sweep visits a restored namespace after this time, or sooner if its rows are to be purged sooner.
const VISIT_AFTER: Duration = Duration::from_secs(3600);

/// How the restoring of one namespace ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restored {
    /// It is there now.
    Now,
    /// An earlier run of this restore brought it back. Or another restore did, and it has not changed since.
    Earlier,
    /// Another restore, such as a drill, brought back this very image. It has changed since, and was left alone.
    ChangedSince,
    /// This restore brought it back, and a client has deleted it since.
    DeletedSince,
    /// Another namespace has the name, and was left alone.
    NameInUse,
}

/// Restores from an archive into the cluster in `bucket`.
pub struct Restorer<'a> {
    /// Only read from.
    pub archive: &'a Archive,
    /// The cluster's.
    pub bucket: &'a Bucket,
    /// Reaches the cluster's nodes. It is used only for a name that one of them has open.
    pub transport: &'a dyn Transport,
    /// Moves the objects.
    pub transfers: &'a Transfers,
    /// The keys that namespaces get in place of their own.
    pub rekeys: &'a [Rekey],
}

/// What the passes of one run share.
struct Run<'a> {
    keys: TriedKeys,
    noting: Noting<'a>,
    /// The names that it has tried to fill. A later pass that finds one filled has found its own work.
    tried: Mutex<BTreeSet<Name>>,
}

/// Whether this `restore` may fill the name. Its swap may have been saved unheard, and the namespace been deleted since.
fn is_free(head: &Head, restore: u64) -> bool {
    head.contents.is_none() && !head.restores.contains(restore)
}

/// Whether the name has just the rows and settings that a restore of the `image` with this `id` gives it.
fn is_as_restored(found: Captured, id: ObjectId, image: &Image) -> bool {
    let Some((head, present)) = found.head.zip(found.image) else { return false };
    let settings = |it: &Image| {
        let Properties { read_only, retention, .. } = it.properties;
        (
            read_only,
            retention,
            it.pinned_replicas,
            it.purging.within,
            it.contents.schema.encryption.clone(),
        )
    };
    let is_unwritten = match head.restores.last() {
        // With no stamp on record, the restore has dated the namespace's creation.
        Some(Restore { stamp, .. }) => present
            .is_unwritten_since(stamp.unwrap_or(present.contents.created_at.saturating_add(1))),
        // An earlier build left no record. What it uploaded shows its epoch, or else any entry counts.
        None => {
            let uploaded = head.segments().iter().find(|it| it.object != it.contents);
            let epoch = uploaded.map_or(Epoch(0), |it| Epoch::of(it.object));
            present.log.is_empty() && head.log_ends.all().all(|end| end.epoch < epoch)
        }
    };
    head.restored_from == Some(id) && is_unwritten && settings(&present) == settings(image)
}

impl Restorer<'_> {
    /// Restores each of a catalog's `lines` under the name that `rename` gives it, and says how each ended.
    /// All calls with one random `id` fill each name at most once between them.
    pub async fn restore(
        &self,
        id: u64,
        lines: &[(Name, Line)],
        rename: impl Fn(&Name) -> Name,
    ) -> Result<Vec<Result<Restored, Error>>, Error> {
        self.check_features(BASELINE).await?;
        let newest_backup = self.archive.time_at(None).await?;
        let noting = Noting::new(&self.archive.host, self.bucket);
        let run = Run { keys: TriedKeys::default(), noting, tried: Mutex::default() };
        let restore = |name, image| {
            self.restore_one(
                Restore { id, image, newest_backup, stamp: None },
                &run,
                name,
                rename(name),
            )
        };
        let results =
            passes::run(self.transfers, lines, |(name, it)| restore(name, it.image)).await;
        run.noting.finish().await;
        Ok(results.into_iter().map(|(_, result)| result).collect())
    }

    /// Even the [`BASELINE`] may be off, in a cluster that no process of this build has joined.
    async fn check_features(&self, needed: &[Feature]) -> Result<(), Error> {
        let (roster, _) = read_roster(self.bucket).await.map_err(unavailable)?;
        if let Some(feature) = needed.iter().rfind(|it| !roster.is_on(**it)) {
            refuse!("first run `freshet features --enable {}`", feature.name);
        }
        Ok(())
    }

    /// Whether `format-8` is on by now. A tenant's `name` needs it.
    async fn tracks_changes(&self, name: &Name) -> Result<bool, Error> {
        match self.check_features(&[FORMAT_8]).await {
            Err(Error::Invalid(_)) if name.tenant().is_none() => Ok(false),
            checked => checked.map(|()| true),
        }
    }

    async fn restore_one(
        &self,
        record @ Restore { id: restore, image: id, .. }: Restore,
        Run { keys, noting, tried }: &Run<'_>,
        from: &Name,
        name: Name,
    ) -> Result<Restored, Error> {
        let (Self { archive, bucket, transfers, .. }, name) = (self, &name);
        let host = &archive.host;
        // Read first, so that an image which cannot be restored leaves no trace.
        let (folder, tracks_changes) =
            futures::join!(Folder::list(&archive.bucket, from), self.tracks_changes(name));
        let (mut tracks_changes, folder) = (tracks_changes?, &folder?);
        let mut image = archive.image(from, folder, id).await?;
        let schema = Arc::make_mut(&mut image.contents.schema);
        schema.encryption = rekey(self.rekeys, &schema.encryption);
        let doubt = Doubt::default();
        let encrypting = &keys.encrypting(bucket, &schema.encryption).await?.reporting_to(&doubt);
        let key_fingerprint = schema.encryption.as_deref().map_or(0, fingerprint);
        let reserve = |head: &mut Head| {
            head::reserve(head, bucket.time_of_day());
            Ok(())
        };
        let mut head = self.change_if_free(name, restore, reserve).await?;
        if let Some(epoch) =
            head.restore_points.reserved_epoch().filter(|_| is_free(&head, restore))
        {
            // Its visit dates the rows that are to be purged, or ends the reservation if we never finish.
            let wait = image.purging.within.map_or(VISIT_AFTER, |it| VISIT_AFTER.min(it / 4));
            let (wait_ms, due) = (wait.as_millis() as i64, &mut 0);
            futures::try_join!(self.remind(name, epoch, wait_ms, due), note_used(bucket, name))?;
            let (claims, is_resumed) = (&head.claims, epoch < head.epoch);
            let upload = Upload {
                archive,
                folder,
                transfers,
                bucket: encrypting,
                name,
                epoch,
                claims,
                key_fingerprint,
                is_resumed,
            };
            let restored = upload.run(image.clone()).await?;
            // The feature may have been turned on during the upload.
            tracks_changes = tracks_changes || self.tracks_changes(name).await?;
            // Only now is the last schema known, since it may be in the log.
            if !tracks_changes && restored.contents.schema.needs_format_8() {
                self.check_features(&[FORMAT_8]).await?;
            }
            if restored.contents.schema.needs_format_9() {
                self.check_features(&[FORMAT_9]).await?;
            }
            // A PUT of this run, or of the one that it resumes, may yet land. A purge must wait for that.
            if is_resumed || doubt.is_raised() {
                put_marker(host, bucket, name, epoch).await?;
            }
            self.remind(name, epoch, wait_ms, due).await?;
            let life = LifeId(host.random());
            let fill = |head: &mut Head| {
                if head.restore_points.reserved_epoch() != Some(epoch) {
                    return Err(unavailable("its upload was purged, or took too long"));
                }
                head::fill(head, &restored, id, life, bucket.time_of_day());
                if let Some(contents) = head.contents.as_mut().filter(|_| tracks_changes) {
                    contents.stamp_rows(contents.updated_at);
                }
                head.restores.add(Restore { stamp: Some(head.stamp()), ..record });
                Ok(())
            };
            tried.lock().insert(name.clone());
            let filling = Box::pin(self.change_if_free(name, restore, fill));
            head = match tracks_changes {
                true => noting.around((name, epoch), filling).await?,
                false => filling.await?,
            };
            // The swap itself may have outlasted the reminder.
            self.remind(name, epoch, wait_ms, due).await?;
            if may_have_leftovers(&head, epoch, &restored.contents) {
                // A run that has joined ours may have been killed before it left its own marker.
                put_marker(host, bucket, name, epoch).await?;
                delete_leftovers(bucket, name, epoch, &head).await?;
            }
        }
        if head.restored_from != Some(id) {
            let was_ours = head.restores.contains(restore);
            return Ok(if was_ours { Restored::DeletedSince } else { Restored::NameInUse });
        }
        if tracks_changes || self.tracks_changes(name).await? {
            noting.note(name).await?;
        }
        // Until the floor shows the head, its loss would go unnoticed.
        SavedFloor::default().raise(bucket, name, Floor::of(&head)).await?;
        if !head.restores.contains(restore)
            && !is_as_restored(self.capture_changes(name).await?, id, &image)
        {
            return Ok(Restored::ChangedSince);
        }
        if head.contents.is_some_and(|it| it.schema.encryption != image.contents.schema.encryption)
        {
            refuse!(
                "an earlier run restored it under another key. Delete it, and restore it again"
            );
        }
        Ok(if tried.lock().contains(name) { Restored::Now } else { Restored::Earlier })
    }

    /// The name as it is, without the last entries of its log if they hold only receipts, as of refused writes.
    async fn capture_changes(&self, name: &Name) -> Result<Captured, Error> {
        let (host, bucket) = (&self.archive.host, self.bucket);
        let mut found = capture(host, bucket, name).await?;
        while let Some(Image { log, .. }) = &mut found.image
            && let Some(last) = log.last()
        {
            // It may have been collected meanwhile, so a failure is worth another pass.
            let read = read_entries(host, bucket, name, vec![last.position], None).await;
            if read
                .map_err(unavailable)?
                .iter()
                .any(|it| it.schema.is_some() || it.changes != Changes::default())
            {
                break;
            }
            log.pop();
        }
        Ok(found)
    }

    /// Has a sweep visit the name after `wait_ms`, unless the reminder that is `due` is still well ahead.
    async fn remind(
        &self,
        name: &Name,
        epoch: Epoch,
        wait_ms: i64,
        due: &mut i64,
    ) -> Result<(), Error> {
        let now = self.bucket.time_of_day();
        if *due <= now.saturating_add(wait_ms / 2) {
            *due = now.saturating_add(wait_ms);
            let id = epoch.object_id(self.archive.host.token());
            put_reminder(self.bucket, name, id, *due).await?;
        }
        Ok(())
    }

    /// Swaps the head for one with the `change`, if it is free for this `restore`. Gives the head that it saved or found.
    async fn change_if_free(
        &self,
        name: &Name,
        restore: u64,
        change: impl Fn(&mut Head) -> Result<(), Error>,
    ) -> Result<Head, Error> {
        for _ in 0..MAX_SWAPS {
            let (found, tag) = match self.read_released(name, restore).await? {
                Some(SavedHead { head, .. }) if !is_free(&head, restore) => return Ok(head),
                Some(SavedHead { head, tag }) => (head, Some(tag)),
                None => (Head::unwritten(), None),
            };
            // A namespace's first write is in its log before its head says that it exists.
            if !list_log(&self.archive.host, self.bucket, name, &found).await?.entries.is_empty() {
                return Err(unavailable("a write is creating a namespace of that name"));
            }
            let mut head = head::claimed_and_released(&found, name, self.archive.host.random());
            change(&mut head)?;
            if let Some(life) = live_keys::life_of(&head) {
                live_keys::store(self.bucket, name, life).await?;
            }
            let swapped = self.bucket.swap(&paths::head(name), tag.as_ref(), head.encode()).await;
            if let Swapped::Saved(_) = swapped {
                return Ok(head);
            } else if let Swapped::Unknown(error) = swapped {
                return Err(unavailable(error));
            }
        }
        Err(unavailable("nodes keep claiming the name"))
    }

    /// A head that is not free, or else names no owner.
    async fn read_released(&self, name: &Name, restore: u64) -> Result<Option<SavedHead>, Error> {
        let found = read_head(self.bucket, name).await?;
        let deleted = found.as_ref().filter(|saved| is_free(&saved.head, restore));
        let Some(owner) = deleted.and_then(|saved| saved.head.owner) else { return Ok(found) };
        let (roster, _) = read_roster(self.bucket).await.map_err(unavailable)?;
        let asked = ask_for_release(self.transport, &roster, name, owner);
        let asked = self.archive.host.timeout(RELEASE_LIMIT, asked).await;
        asked.map_err(|_| unavailable("the node that has the name open did not answer"))?.map(Some)
    }
}
