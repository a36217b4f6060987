//! Looks for objects that have gone from the archive. No note tells of those, and visits trust their earlier listings.

use std::collections::{BTreeMap, BTreeSet};

use freshet_format::ObjectId;
use freshet_model::{Error, Name};
use freshet_storage::errors::missing;
use futures::{StreamExt, TryStreamExt, stream};

use crate::archive::Archive;
use crate::catalog::Line;
use crate::image::File;
use crate::inventory::{self, Folder};
use crate::layout;
use crate::passes::CONCURRENT_OBJECTS;
use crate::removal::Inherited;

/// The files of some images, with their sizes. So only the first audit reads every image.
pub(super) type Needs = BTreeMap<ObjectId, Vec<(File, u64)>>;

#[derive(Default)]
pub(super) struct Audited {
    /// Those of the lines that are whole.
    pub needs: Needs,
    /// The names of the others. Their visits tell what they lack.
    pub broken: BTreeSet<Name>,
}

/// Holds a catalog's `lines` against a listing of the archive. `known` is from the audit before.
pub(super) async fn audit(
    (archive, inherited): (&Archive, &Inherited),
    lines: BTreeMap<Name, Line>,
    mut known: Needs,
) -> Result<Audited, Error> {
    let mut folders = inventory::list(&archive.bucket, lines.keys(), &inherited.doomed).await?;
    let check = |(name, Line { image, .. }): (Name, Line)| {
        let (folder, known) = (folders.remove(&name).unwrap_or_default(), known.remove(&image));
        async move {
            let files = whole_files(archive, (&name, &folder), image, known).await;
            Ok((name, image, files))
        }
    };
    let take_in = |mut audited: Audited, (name, image, files)| async move {
        match files {
            Ok(files) => drop(audited.needs.insert(image, files)),
            Err(Error::Damaged(_)) => drop(audited.broken.insert(name)),
            Err(error) => return Err(error),
        }
        Ok(audited)
    };
    let checks = stream::iter(lines).map(check).buffered(CONCURRENT_OBJECTS);
    checks.try_fold(Audited::default(), take_in).await
}

/// The files of an `image`, unless the folder lacks any. It is read only if they are not `known`.
pub(super) async fn whole_files(
    archive: &Archive,
    (name, folder): (&Name, &Folder),
    image: ObjectId,
    known: Option<Vec<(File, u64)>>,
) -> Result<Vec<(File, u64)>, Error> {
    let files = match known {
        Some(files) => files,
        None => archive.image(name, folder, image).await?.files().collect(),
    };
    let mut all =
        files.iter().map(|(file, bytes)| (*file, Some(*bytes))).chain([(File::Image(image), None)]);
    match all.find(|(file, bytes)| folder.whole_copies(name, *file, *bytes).is_empty()) {
        Some((file, _)) => Err(missing(&format!("{}{file}", layout::folder(name)))),
        None => Ok(files),
    }
}
