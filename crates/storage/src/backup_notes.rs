//! Notes of where a cluster has been backed up to. No purge reaches a backup, so whoever erases data needs to know.

use bytes::Bytes;
use freshet_bucket::{Bucket, Listed};
use freshet_format::envelope::{self, Stored};
use freshet_model::Error;
use serde::{Deserialize, Serialize};

use crate::errors::{unreachable, unreadable};
use crate::list::list_all;
use crate::paths::BACKUP_NOTES;

#[derive(Serialize, Deserialize)]
struct Note {
    location: String,
}

impl Stored for Note {
    const MAGIC: [u8; 4] = *b"FRBN";
}

fn key(checksum: u32) -> String {
    format!("{BACKUP_NOTES}{checksum:08x}")
}

/// Notes that backups go to `location`. If that is known already it writes nothing, and so needs no right to.
pub async fn note_location(bucket: &Bucket, location: &str) -> Result<(), Error> {
    let note: Bytes = envelope::encode(&Note { location: location.into() });
    let key = key(crc32fast::hash(location.as_bytes()));
    if bucket.get(&key).await.map_err(unreachable)?.is_some_and(|found| found.body == note) {
        return Ok(());
    }
    bucket.put(&key, note).await.map_err(unreachable)
}

/// Every URL or folder that the cluster has been backed up to, in order.
pub async fn locations(bucket: &Bucket) -> Result<Vec<String>, Error> {
    let is_ours = |it: &Listed| {
        u32::from_str_radix(&it.key[BACKUP_NOTES.len()..], 16).is_ok_and(|sum| key(sum) == it.key)
    };
    let mut locations = Vec::new();
    for Listed { key, .. } in list_all(bucket, BACKUP_NOTES).await?.into_iter().filter(is_ours) {
        if let Some(object) = bucket.get(&key).await.map_err(unreachable)? {
            let note = envelope::decode::<Note>(&object.body);
            locations.push(note.map_err(|error| unreadable(&key, error))?.location);
        }
    }
    locations.sort();
    Ok(locations)
}
