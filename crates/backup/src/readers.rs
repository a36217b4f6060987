//! Notes by which a restore, or a check, keeps `--keep` from removing the backup that it reads.
//!
//! A restore stores its note, and then sees that its catalog is still there. A backup reads the notes, deletes the
//! other expired catalogs, and reads the notes again. So a note that comes too late to keep its catalog still keeps
//! its images, or else the restore fails before it has begun.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_bucket::Listed;
use freshet_format::ObjectId;
use freshet_format::envelope::{self, Stored};
use freshet_model::{Error, Name};
use freshet_storage::list::list_all;
use serde::{Deserialize, Serialize};

use crate::archive::Archive;
use crate::catalog::Line;
use crate::layout::READERS;
use crate::transfer::Transfers;

/// The note of a restore that was killed counts for so long, by the time of day of a cluster's store.
pub(crate) const LIFETIME: Duration = Duration::from_secs(12 * 3600);
pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Serialize, Deserialize)]
struct Note {
    until: i64,
    backup: i64,
    images: BTreeSet<ObjectId>,
}

impl Stored for Note {
    const MAGIC: [u8; 4] = *b"FRBU";
}

fn key(restore: u64) -> String {
    format!("{READERS}{restore:016x}")
}

/// Stores or renews the note of this `restore`.
pub(crate) async fn announce(
    archive: &Archive,
    transfers: &Transfers,
    restore: u64,
    (backup, lines): (i64, &[(Name, Line)]),
    until: i64,
) -> Result<(), Error> {
    let images = lines.iter().map(|(_, line)| line.image).collect();
    transfers
        .put(&archive.bucket, &key(restore), envelope::encode(&Note { until, backup, images }))
        .await
}

/// If this fails, the note expires.
pub(crate) async fn withdraw(archive: &Archive, restore: u64) {
    let _ = archive.bucket.delete(&[key(restore)]).await;
}

/// What the notes say together.
#[derive(Default)]
pub(crate) struct InUse {
    pub backups: BTreeSet<i64>,
    pub images: BTreeSet<ObjectId>,
    /// The keys of the notes that no longer count.
    pub expired: Vec<String>,
}

/// No note expires unless a store has said what time it is `now`.
pub(crate) async fn in_use(archive: &Archive, now: Option<i64>) -> Result<InUse, Error> {
    let mut in_use = InUse::default();
    let is_note = |it: &Listed| u64::from_str_radix(&it.key[READERS.len()..], 16).is_ok();
    for Listed { key, .. } in list_all(&archive.bucket, READERS).await?.into_iter().filter(is_note)
    {
        match archive.read::<Note>(&key).await {
            Ok(Some((note, _))) if now.is_none_or(|now| now < note.until) => {
                in_use.backups.insert(note.backup);
                in_use.images.extend(note.images);
            }
            // A damaged one would never expire. A restore that is still running stores its own again.
            Ok(Some(_)) | Err(Error::Damaged(_)) => in_use.expired.push(key),
            Ok(None) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(in_use)
}
