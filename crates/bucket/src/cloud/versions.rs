//! Noticing that a bucket keeps the old versions of its objects, so that a deletion erases nothing.
//!
//! Asking for the bucket's settings would take a permission that nodes need for nothing else. But S3 and
//! Azure name a version in their reply to a PUT only if they keep it. Google always names one, so there
//! we look for a version that has been replaced. A process makes a PUT every second, and so soon learns of a change.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use object_store::path::Path;
use object_store::{Error, GetOptions, PutResult};
use parking_lot::Mutex;

use super::errors::failed;
use super::provider::{Client, Provider};
use crate::genuine::Call;
use crate::{Precondition, StoreError, Tag};

/// S3's name for the version of an object that has only one.
const NO_VERSION: &str = "null";

#[derive(Default)]
pub(super) struct Versions {
    /// Never lowered, since turning versioning off deletes no version.
    are_kept: AtomicBool,
    /// On Google, the object that was last swapped, and the generation that it had.
    replaced: Mutex<Option<(Path, String)>>,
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
            let names_one =
                reply.version.as_ref().is_some_and(|it| !it.is_empty() && it != NO_VERSION);
            self.are_kept.fetch_or(names_one, Relaxed);
        } else if let Precondition::Matches(Tag(generation)) = when {
            *self.replaced.lock() = Some((path, generation));
        }
    }

    pub(super) async fn are_kept(&self, client: &dyn Client) -> Result<bool, StoreError> {
        let replaced = self.replaced.lock().clone();
        if let Some((path, generation)) = replaced {
            let (version, extensions) = (Some(generation), Call::Get.mark());
            let options =
                GetOptions { version: version.clone(), extensions, ..GetOptions::default() };
            let is_kept = match client.get_opts(&path, options).await {
                Ok(found) => found.meta.version == version,
                Err(Error::NotFound { .. }) => false,
                Err(error) => return Err(failed(error)),
            };
            self.are_kept.fetch_or(is_kept, Relaxed);
        }
        Ok(self.are_kept.load(Relaxed))
    }
}
