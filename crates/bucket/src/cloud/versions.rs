//! Noticing that a bucket keeps the old versions of its objects, so that a deletion erases nothing.
//!
//! Asking for the bucket's settings would take a permission that nodes need for nothing else. But S3 and
//! Azure name a version in their reply to a PUT only if they keep it. Google always names one, so there
//! we look for a version that has been replaced. A process makes a PUT every second, and so soon learns of a change.
//!
//! R2 names versions too, but has none. It is believed only once it says that it does not implement reading one.
//!
//! Soft delete counts as keeping versions. Only Azure tells of it, in its reply to a deletion.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, PutResult};
use parking_lot::Mutex;

use super::errors::{failed, has_code};
use super::provider::{Client, Provider};
use crate::genuine::Call;
use crate::{OldVersions, Precondition, StoreError, Tag};

/// S3's name for the version of an object that has only one.
const NO_VERSION: &str = "null";

#[derive(Default)]
pub(super) struct Versions {
    /// Never lowered, since turning versioning off deletes no version.
    pub(super) are_kept: Arc<AtomicBool>,
    /// On Google, the object that was last swapped, and the generation that it had.
    replaced: Mutex<Option<(Path, String)>>,
    /// Elsewhere, the object whose PUT last named a version, and that version.
    named: Mutex<Option<(Path, String)>>,
}

impl Versions {
    /// Takes in the reply to a PUT that was saved.
    pub(super) fn note(
        &self,
        provider: Provider,
        path: Path,
        when: Precondition,
        reply: &PutResult,
    ) {
        if provider != Provider::Google {
            if let Some(version) =
                reply.version.clone().filter(|it| !it.is_empty() && it != NO_VERSION)
            {
                *self.named.lock() = Some((path, version));
            }
        } else if let Precondition::Matches(Tag(generation)) = when {
            *self.replaced.lock() = Some((path, generation));
        }
    }

    pub(super) fn seen(&self) -> OldVersions {
        if self.are_kept.load(Relaxed) {
            return OldVersions::Kept;
        }
        if self.named.lock().is_some() { OldVersions::Named } else { OldVersions::Unseen }
    }

    pub(super) async fn are_kept(&self, client: &dyn Client) -> Result<bool, StoreError> {
        let named = self.named.lock().clone();
        if let Some((path, version)) = named.filter(|_| !self.are_kept.load(Relaxed)) {
            match read(client, &path, &version).await {
                Err(error) if has_code(&error, &["NotImplemented"]) => {}
                // Nodes need no permission to read versions.
                Ok(_) | Err(Error::PermissionDenied { .. }) => self.are_kept.store(true, Relaxed),
                Err(_) => return Ok(true),
            }
        }
        let replaced = self.replaced.lock().clone();
        if let Some((path, generation)) = replaced {
            let is_kept = match read(client, &path, &generation).await {
                Ok(found) => found.meta.version == Some(generation),
                Err(Error::NotFound { .. }) => false,
                Err(error) => return Err(failed(error)),
            };
            self.are_kept.fetch_or(is_kept, Relaxed);
        }
        Ok(self.are_kept.load(Relaxed))
    }
}

async fn read(client: &dyn Client, path: &Path, version: &str) -> Result<GetResult, Error> {
    let (version, extensions) = (Some(version.into()), Call::Get.mark());
    client.get_opts(path, GetOptions { version, extensions, ..GetOptions::default() }).await
}
