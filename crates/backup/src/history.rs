//! What all of an archive's catalogs say together.

use std::collections::{BTreeMap, BTreeSet};

use freshet_format::ObjectId;
use freshet_model::{Error, Name};
use futures::{StreamExt, stream};

use crate::archive::Archive;
use crate::catalog::Catalog;
use crate::layout::catalog_key;

/// Each has a line for every namespace.
const CONCURRENT_CATALOGS: usize = 8;

#[derive(Default)]
pub(crate) struct History {
    /// Those of the backups, oldest first.
    pub times: Vec<i64>,
    /// That of the newest backup that was found, even if its catalog is damaged.
    pub last_time: Option<i64>,
    /// The newest catalog that can be read.
    pub latest: Catalog,
    pub namespaces: BTreeMap<Name, Archived>,
    damage: Option<String>,
}

/// What the catalogs say of one namespace.
#[derive(Default)]
pub(crate) struct Archived {
    /// Each with the time of the last backup that names it.
    pub images: BTreeMap<ObjectId, i64>,
    /// Whether it was read-only when it was last backed up.
    pub is_held: bool,
}

impl History {
    /// Reads every catalog that is not among the `doomed` keys.
    pub async fn read(archive: &Archive, doomed: &BTreeSet<String>) -> Result<Self, Error> {
        let mut times = archive.times().await?;
        times.retain(|time| !doomed.contains(&catalog_key(*time)));
        let mut history = Self { last_time: times.last().copied(), ..Self::default() };
        let catalogs = stream::iter(times).map(|time| archive.catalog(time));
        let mut catalogs = catalogs.buffered(CONCURRENT_CATALOGS);
        while let Some(catalog) = catalogs.next().await {
            match catalog {
                // That must not stop all later backups.
                Err(Error::Damaged(reason)) => history.damage = Some(reason),
                catalog => history.add(catalog?),
            }
        }
        Ok(history)
    }

    /// Adds a backup that is later than all the others.
    pub fn add(&mut self, catalog: Catalog) {
        for (name, line) in &catalog.namespaces {
            let archived = self.namespaces.entry(name.clone()).or_default();
            archived.images.insert(line.image, catalog.time);
            archived.is_held = line.is_held;
        }
        self.times.push(catalog.time);
        self.latest = catalog;
    }

    /// The images of `name` in the backups from `oldest` on.
    pub fn images_since(&self, name: &Name, oldest: i64) -> BTreeSet<ObjectId> {
        let images = self.namespaces.get(name).into_iter().flat_map(|it| &it.images);
        images.filter(|(_, last)| **last >= oldest).map(|(id, _)| *id).collect()
    }

    /// Fails if a catalog is damaged. It may be the only one to name a namespace, so nothing may then be removed.
    pub fn check_is_sound(&self) -> Result<(), Error> {
        let Some(reason) = &self.damage else { return Ok(()) };
        let advice = "Take a backup of every namespace, and then delete that object";
        Err(Error::Damaged(format!("{reason}. Nothing is removed while it is there. {advice}")))
    }
}
