//! Opens the place where a cluster keeps its objects.

use std::sync::Arc;

use anyhow::Result;
use freshet_bucket::{CloudStore, FolderStore, Store};

/// `location` is a bucket's URL, or a folder as `file://PATH`, `/PATH` or `./PATH`. A bare name is
/// refused, since it is more likely a bucket's than a folder's.
pub fn open(location: &str) -> Result<Arc<dyn Store>> {
    let path = location.starts_with(['/', '.']).then_some(location);
    Ok(match location.strip_prefix("file://").or(path) {
        Some(folder) => Arc::new(FolderStore::for_cluster(folder.as_ref())?),
        None => CloudStore::from_env(location)?,
    })
}
