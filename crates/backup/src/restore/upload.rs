//! Bringing an image's rows into the cluster's bucket, all of them as segments.
//!
//! The log is folded here, since an entry belongs to one slot of one history, and a segment to none.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_bucket::Bucket;
use freshet_format::ObjectId;
use freshet_host::Lane;
use freshet_model::{Changes, Error, Name, Schema};
use freshet_search::{Built, SegmentInfo};
use freshet_storage::errors::{damaged, unavailable};
use freshet_storage::head::claims::Claims;
use freshet_storage::head::{Contents, Head};
use freshet_storage::list::list_all;
use freshet_storage::log::Entry;
use freshet_storage::paths::{self, Part};
use freshet_storage::position::Epoch;
use futures::{StreamExt, TryStreamExt, stream};

use crate::archive::Archive;
use crate::image::{Image, LogEntry};
use crate::inventory::Folder;
use crate::passes::CONCURRENT_OBJECTS;
use crate::transfer::Transfers;
use crate::verify::{stored_entry, stored_segment};

/// No more of the stored log than this is folded at once, unless a single entry is larger.
const FOLD_BYTES: u64 = 32 << 20;
/// An entry may be compressed, and a fold holds its rows several times.
const FOLD_BYTES_PER_STORED_BYTE: u64 = 4;
/// So small an excess is not worth reading a run again.
const UNCHARGED_BYTES: u64 = 64 << 10;

/// The upload of one namespace.
pub(super) struct Upload<'a> {
    pub archive: &'a Archive,
    /// What that holds of the namespace.
    pub folder: &'a Folder,
    pub transfers: &'a Transfers,
    /// The cluster's bucket, and the name that the namespace gets there.
    pub bucket: &'a Bucket,
    pub name: &'a Name,
    /// The reserved epoch, and the head's claims.
    pub epoch: Epoch,
    pub claims: &'a Claims,
    /// That of the customer's key that it goes under, or zero.
    pub key_fingerprint: u128,
    /// Whether an earlier run may have uploaded some of it.
    pub is_resumed: bool,
}

impl Upload<'_> {
    /// Gives the image as it is in the cluster: with the names that its segments have there, and no log.
    pub async fn run(&self, mut image: Image) -> Result<Image, Error> {
        self.copy_segments(&image).await?;
        for info in &mut image.contents.segments {
            info.object = self.object_for(info.contents);
            image.purging.rename(info.contents, info.object);
        }
        let (log, mut run_bytes) = (std::mem::take(&mut image.log), 0);
        let runs = log.chunk_by(|entry, next| {
            run_bytes += entry.bytes;
            let fits = run_bytes + next.bytes <= FOLD_BYTES;
            run_bytes = if fits { run_bytes } else { 0 };
            fits
        });
        for run in Vec::from_iter(runs) {
            self.fold_run(&mut image, run).await?;
        }
        Ok(image)
    }

    /// A segment gets the same name each time, so a restore that is run again finds what it has uploaded.
    /// The same bytes under another key are another object.
    fn object_for(&self, contents: ObjectId) -> ObjectId {
        self.claims.object_id(self.epoch.start(), contents.0 ^ self.key_fingerprint)
    }

    fn key_for(&self, contents: ObjectId) -> String {
        Part::Segment(self.object_for(contents)).key(self.name)
    }

    async fn copy_segments(&self, image: &Image) -> Result<(), Error> {
        let folder = format!("{}segments/", paths::prefix(self.name));
        let listed =
            if self.is_resumed { list_all(self.bucket, &folder).await? } else { Vec::new() };
        let present = BTreeSet::from_iter(listed.into_iter().map(|it| (it.key, it.bytes)));
        let mut copies = Vec::new();
        let mut bytes: u64 = image.log.iter().map(|entry| entry.bytes).sum();
        for info in &image.contents.segments {
            let key = self.key_for(info.contents);
            if !present.contains(&(key.clone(), info.bytes)) {
                let original = stored_segment(self.archive, self.folder, image, info);
                let (transfers, bucket) = (self.transfers.clone(), self.bucket.clone());
                let store = move |body| async move { transfers.put(&bucket, &key, body).await };
                copies.push(self.transfers.copy(original, store));
                bytes += info.bytes;
            }
        }
        self.transfers.progress.bytes.fetch_add(bytes, Relaxed);
        stream::iter(copies).buffered(CONCURRENT_OBJECTS).try_collect().await
    }

    /// Applies a `run` of entries to the image's contents.
    async fn fold_run(&self, image: &mut Image, run: &[LogEntry]) -> Result<(), Error> {
        let bytes: u64 = run.iter().map(|entry| entry.bytes).sum();
        let mut _room = self.transfers.reserve(bytes * FOLD_BYTES_PER_STORED_BYTE).await;
        let mut entries = self.read_run(image, run).await?;
        let needed = fold_bytes(&image.contents.schema, &entries);
        if needed > UNCHARGED_BYTES + bytes * FOLD_BYTES_PER_STORED_BYTE {
            // Whoever waited for more with some in hand could wait for ever.
            drop((entries, _room));
            _room = self.transfers.reserve(needed).await;
            entries = self.read_run(image, run).await?;
        }

        let (contents, mut changes) = (&mut image.contents, Vec::new());
        for entry in entries {
            // A fold that reached across the adding of a vector would give each earlier row a stand-in.
            if entry
                .schema
                .as_ref()
                .is_some_and(|it| it.vectors.len() != contents.schema.vectors.len())
            {
                self.fold(contents, std::mem::take(&mut changes)).await?;
            }
            if let Some(mut schema) = entry.schema {
                // The operator may have chosen another key.
                Arc::make_mut(&mut schema).encryption.clone_from(&contents.schema.encryption);
                contents.schema = schema;
            }
            contents.updated_at = contents.updated_at.max(entry.written_at);
            changes.push(entry.changes);
        }
        self.fold(contents, changes).await?;
        self.transfers.progress.bytes_done.fetch_add(bytes, Relaxed);
        Ok(())
    }

    async fn read_run(&self, image: &Image, run: &[LogEntry]) -> Result<Vec<Entry>, Error> {
        let read = |entry| {
            self.transfers.read(stored_entry(self.archive, self.folder, image, entry, |it| it))
        };
        let entries = stream::iter(run.to_vec()).map(read).buffered(CONCURRENT_OBJECTS);
        entries.map_ok(|(_, entry)| entry).try_collect().await
    }

    /// Adds a segment to `contents`, unless the `changes` come to nothing.
    async fn fold(&self, contents: &mut Contents, changes: Vec<Changes>) -> Result<(), Error> {
        let (host, schema) = (&self.transfers.host, contents.schema.clone());
        let (id, keep_tombstones) = (ObjectId(host.token()), !contents.segments.is_empty());
        let fold = move || freshet_search::fold(id, &schema, changes, keep_tombstones);
        let built = host.compute(Lane::Write, fold).await;
        let built = built.map_err(|error| damaged(self.name.as_str(), error))?;
        let Some(Built { info, bytes }) = built else { return Ok(()) };
        self.transfers.put(self.bucket, &self.key_for(id), bytes.into()).await?;
        contents.segments.push(SegmentInfo { object: self.object_for(id), ..info });
        Ok(())
    }
}

/// About what folding the `entries` takes: their rows and the stand-ins for absent vectors, and a segment of those.
fn fold_bytes<'a>(mut schema: &'a Schema, entries: &'a [Entry]) -> u64 {
    let mut bytes = 0;
    for entry in entries {
        schema = entry.schema.as_deref().unwrap_or(schema);
        let rows = entry.changes.upserts.iter();
        bytes += rows.map(|row| row.resident_bytes() + schema.null_bytes(row)).sum::<u64>();
    }
    2 * bytes
}

/// Whether a run that has `uploaded` these contents for the reserved `epoch`, and then saved or found `head`, clears up.
pub(super) fn may_have_leftovers(head: &Head, epoch: Epoch, uploaded: &Contents) -> bool {
    let Some(contents) = &head.contents else { return false };
    // Each run that shares a reservation adds an epoch.
    let was_alone = head.epoch == epoch.next();
    let objects = |it: &Contents| Vec::from_iter(it.segments.iter().map(|info| info.object));
    let has_won = objects(contents) == objects(uploaded);
    // Under the winner's key, a loser's segments are the winner's too, and a query may still be reading them.
    has_won && !was_alone || contents.schema.encryption != uploaded.schema.encryption
}

/// Deletes what was uploaded in vain for the reserved `epoch`, perhaps under another key. `head` has been filled, so
/// nobody can come to need that.
pub(super) async fn delete_leftovers(
    bucket: &Bucket,
    name: &Name,
    epoch: Epoch,
    head: &Head,
) -> Result<(), Error> {
    let is_left = |key: &String| matches!(Part::parse(name, key), Some(part @ Part::Segment(id)) if Epoch::of(id) == epoch && !head.needs(part));
    let listed = list_all(bucket, &paths::prefix(name)).await?;
    let keys = Vec::from_iter(listed.into_iter().map(|it| it.key).filter(is_left));
    bucket.delete(&keys).await.map_err(unavailable)
}
