//! Opens the place where a cluster keeps its objects.

use std::sync::Arc;

use anyhow::Result;
use freshet_bucket::{CloudStore, FolderStore, Store};

/// `location` is a bucket's URL, or a folder as `file://PATH`, `/PATH` or `./PATH`. A bare name is
/// refused, since it is more likely a bucket's than a folder's.
pub fn open(location: &str) -> Result<Arc<dyn Store>> {
    Ok(match folder_of(location) {
        Some(folder) => Arc::new(FolderStore::for_cluster(folder.as_ref())?),
        None => CloudStore::from_env(location)?,
    })
}

/// The path of a `location` that is a folder.
pub fn folder_of(location: &str) -> Option<&str> {
    location.strip_prefix("file://").or(location.starts_with(['/', '.']).then_some(location))
}
