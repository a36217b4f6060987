//! Keeps `--keep` from removing the last sound backup of a namespace that is carried forward.
//!
//! No new copy of such a namespace is made, so before an older image of it expires, one that stays is read. Only its
//! files that an expiring image does without can make the difference, and so each file is read about once.

use std::collections::BTreeSet;

use freshet_format::ObjectId;
use freshet_model::{Error, Name};
use futures::{StreamExt, TryStreamExt, stream};

use crate::archive::Archive;
use crate::history::History;
use crate::image::File;
use crate::inventory::Folder;
use crate::transfer::Transfers;
use crate::verify::find_damage;

const CONCURRENT_NAMESPACES: usize = 64;

/// A carried namespace of which some image is about to expire.
pub(crate) struct AtStake {
    name: Name,
    expiring: Vec<ObjectId>,
    /// The oldest image that stays, and the carried one.
    staying: [ObjectId; 2],
}

impl AtStake {
    /// Those of the `carried` that would lose an image with the backups from before `oldest`.
    pub fn among<'a>(
        carried: impl Iterator<Item = &'a Name>,
        history: &History,
        oldest: i64,
    ) -> Vec<Self> {
        let of = |name: &Name| {
            let latest = history.latest.namespaces.get(name)?.image;
            let kept = history.images_since(name, oldest);
            let expiring = Vec::from_iter(&history.images_since(name, i64::MIN) - &kept);
            let staying = [history.oldest_of(name, &kept)?, latest];
            (!expiring.is_empty()).then(|| Self { name: name.clone(), expiring, staying })
        };
        carried.filter_map(of).collect()
    }

    async fn check(self, archive: &Archive, transfers: &Transfers) -> Result<(), Error> {
        let (name, [first, latest]) = (&self.name, self.staying);
        let folder = &Folder::list(&archive.bucket, name).await?;
        archive.image(name, folder, latest).await?;
        let Some(shared) = self.files_in_every_expiring(archive, folder).await? else {
            return Ok(());
        };
        let check = async |id| {
            let image = archive.image(name, folder, id).await?;
            let is_wanted = |file| !shared.contains(&file);
            match find_damage(archive, transfers, (folder, &image), is_wanted).await {
                // Its customer has made it unreadable on purpose, which must not keep everyone's deleted rows.
                Err(Error::KeyRefused(_)) => Ok(()),
                damage => damage?.into_iter().next().map_or(Ok(()), |it| Err(Error::Damaged(it))),
            }
        };
        match check(first).await {
            Err(Error::Damaged(_)) if first != latest => check(latest).await,
            checked => checked,
        }
    }

    /// `None` if no expiring image can be read, so that none is of use.
    async fn files_in_every_expiring(
        &self,
        archive: &Archive,
        folder: &Folder,
    ) -> Result<Option<BTreeSet<File>>, Error> {
        let mut shared = None;
        for id in &self.expiring {
            let files = match archive.image(&self.name, folder, *id).await {
                Err(Error::Damaged(_)) => continue,
                image => BTreeSet::from_iter(image?.files().map(|(file, _)| file)),
            };
            shared = Some(shared.map_or_else(|| files.clone(), |it| &it & &files));
        }
        Ok(shared)
    }
}

/// Fails if an expiring image may be the only one of its namespace that can be restored.
pub(crate) async fn check(
    archive: &Archive,
    transfers: &Transfers,
    at_stake: Vec<AtStake>,
) -> Result<(), Error> {
    let check = |it: AtStake| async move {
        let name = it.name.clone();
        it.check(archive, transfers).await.map_err(|error| match error {
            Error::Damaged(reason) => Error::Damaged(format!(
                "{reason}. No backup is removed until '{name}' is backed up again, or erased"
            )),
            other => other,
        })
    };
    stream::iter(at_stake).map(check).buffered(CONCURRENT_NAMESPACES).try_collect().await
}
