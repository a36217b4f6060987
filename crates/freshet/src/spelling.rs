//! Notices a plain copy between a bucket and a folder, which spell some names differently.
//!
//! A folder adds a checksum to a name that has a capital or an outer dot. Each side takes the other's spelling for a
//! stranger's object, so those namespaces would silently be missing.

use std::sync::Arc;

use anyhow::{Result, ensure};
use freshet_bucket::{Bucket, FolderStore};
use freshet_host::Host;
use freshet_model::Name;
use freshet_storage::head::Head;
use freshet_storage::list::list_all;
use freshet_storage::paths::{self, HEADS};

/// Fails if the `bucket` at `location` has a head that it cannot find by its name.
pub async fn check(host: &Host, location: &str, bucket: &Bucket) -> Result<()> {
    let folder = crate::store::folder_of(location);
    let as_spelled = match folder {
        Some(folder) => Bucket::new(host.clone(), Arc::new(FolderStore::new(folder.as_ref())?)),
        None => bucket.clone(),
    };
    let (found, spelled) =
        futures::try_join!(list_all(bucket, HEADS), list_all(&as_spelled, HEADS))?;
    let found = std::collections::BTreeSet::from_iter(found.into_iter().map(|it| it.key));
    for object in spelled {
        let stem = object.key[HEADS.len()..].split(['^', '%']).next().unwrap_or_default();
        let Ok(name) = Name::new(stem) else { continue };
        if found.contains(&paths::head(&name)) || freshet_bucket::is_partial_file(&object.key) {
            continue;
        }
        let is_head =
            as_spelled.get(&object.key).await?.is_some_and(|it| Head::decode(&it.body).is_ok());
        ensure!(
            !is_head || bucket.get(&paths::head(&name)).await?.is_some(),
            "{} is the head of '{name}' as a {} spells it, so that namespace would be missing. Copy the objects back, \
             and move between a bucket and a folder by `freshet backup` and `freshet restore`",
            object.key,
            if folder.is_some() { "bucket" } else { "folder" }
        );
    }
    Ok(())
}
