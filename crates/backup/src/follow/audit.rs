//! Looks for objects that have gone from the archive. No note tells of those, and visits trust their earlier listings.

use std::collections::BTreeMap;

use freshet_format::ObjectId;
use freshet_model::{Error, Name};
use freshet_storage::errors::missing;
use futures::{StreamExt, TryStreamExt, stream};

use super::visits::Visitor;
use crate::catalog::Line;
use crate::image::File;
use crate::inventory::{self, Folder};
use crate::layout;
use crate::passes::CONCURRENT_OBJECTS;

/// The files of some images, with their sizes. So only the first audit reads every image.
pub(super) type Needs = BTreeMap<ObjectId, Vec<(File, u64)>>;

#[derive(Default)]
pub(super) struct Audited {
    /// Those of the lines that are whole.
    pub needs: Needs,
    /// The others, each with its image and what it lacks.
    pub broken: Vec<(Name, ObjectId, Error)>,
}

/// Holds a catalog's `lines` against a listing of the archive. `known` is from the audit before.
pub(super) async fn audit(
    Visitor { lock, inherited, .. }: &Visitor<'_>,
    lines: BTreeMap<Name, Line>,
    mut known: Needs,
) -> Result<Audited, Error> {
    let archive = &lock.archive;
    let mut folders = inventory::list(&archive.bucket, lines.keys(), &inherited.doomed).await?;
    let check = |(name, Line { image, .. }): (Name, Line)| {
        let (folder, known) = (folders.remove(&name).unwrap_or_default(), known.remove(&image));
        async move {
            let files = match known {
                Some(files) => Ok(files),
                None => archive.image(&name, &folder, image).await.map(|it| it.files().collect()),
            };
            let files = files.and_then(|it| check_has(&name, &folder, image, &it).map(|()| it));
            Ok((name, image, files))
        }
    };
    let take_in = |mut audited: Audited, (name, image, files)| async move {
        match files {
            Ok(files) => drop(audited.needs.insert(image, files)),
            Err(damage @ Error::Damaged(_)) => audited.broken.push((name, image, damage)),
            Err(error) => return Err(error),
        }
        Ok(audited)
    };
    let checks = stream::iter(lines).map(check).buffered(CONCURRENT_OBJECTS);
    checks.try_fold(Audited::default(), take_in).await
}

fn check_has(
    name: &Name,
    folder: &Folder,
    image: ObjectId,
    files: &[(File, u64)],
) -> Result<(), Error> {
    let mut all =
        files.iter().map(|(file, bytes)| (*file, Some(*bytes))).chain([(File::Image(image), None)]);
    match all.find(|(file, bytes)| folder.whole_copies(name, *file, *bytes).is_empty()) {
        Some((file, _)) => Err(missing(&format!("{}{file}", layout::folder(name)))),
        None => Ok(()),
    }
}
