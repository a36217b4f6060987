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
    /// If given, the [interim](crate::Followed::is_interim) backups from before this have expired too.
    pub oldest_interim: Option<i64>,
    interim: BTreeSet<i64>,
    damage: Option<String>,
}

/// What the catalogs say of one namespace.
#[derive(Clone, Default)]
pub(crate) struct Archived {
    /// Each with the time of the last lasting backup that names it, and of the last interim one.
    images: BTreeMap<ObjectId, [Option<i64>; 2]>,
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
        let is_interim = catalog.followed.as_ref().is_some_and(|it| it.is_interim);
        self.interim.extend(is_interim.then_some(catalog.time));
        for (name, line) in &catalog.namespaces {
            let archived = self.namespaces.entry(name.clone()).or_default();
            archived.images.entry(line.image).or_default()[usize::from(is_interim)] =
                Some(catalog.time);
            archived.is_held = line.is_held;
        }
        self.times.push(catalog.time);
        self.latest = catalog;
    }

    /// The images of `name` in the backups from `oldest` on.
    pub fn images_since(&self, name: &Name, oldest: i64) -> BTreeSet<ObjectId> {
        let images = self.namespaces.get(name).into_iter().flat_map(|it| &it.images);
        let oldest = [oldest, self.interims_since(oldest)].map(Some);
        let is_kept = |last: &[Option<i64>; 2]| last[0] >= oldest[0] || last[1] >= oldest[1];
        images.filter(|(_, last)| is_kept(last)).map(|(id, _)| *id).collect()
    }

    /// Which of those `images` of `name` will be the first to expire.
    pub fn oldest_of(&self, name: &Name, images: &BTreeSet<ObjectId>) -> Option<ObjectId> {
        let all = self.namespaces.get(name)?.images.iter().filter(|(id, _)| images.contains(id));
        all.min_by_key(|(_, last)| last.iter().max()).map(|(id, _)| *id)
    }

    fn interims_since(&self, oldest: i64) -> i64 {
        self.oldest_interim.map_or(oldest, |it| it.max(oldest))
    }

    /// Whether `name` has an image that none of those backups names.
    pub fn has_expired(&self, name: &Name, oldest: i64) -> bool {
        self.namespaces
            .get(name)
            .is_some_and(|it| it.images.len() > self.images_since(name, oldest).len())
    }

    /// The times of all the other backups.
    pub fn expired(&self, oldest: i64) -> impl Iterator<Item = i64> {
        let limit = move |time| {
            if self.interim.contains(&time) { self.interims_since(oldest) } else { oldest }
        };
        self.times.iter().copied().filter(move |time| *time < limit(*time))
    }

    /// That of the newest backup that is no interim one.
    pub fn last_lasting(&self) -> Option<i64> {
        self.times.iter().copied().rfind(|time| !self.interim.contains(time))
    }

    /// All that it takes to prune just `names`.
    pub fn part(&self, names: &BTreeSet<Name>) -> Self {
        let of = |name: &Name| Some((name.clone(), self.namespaces.get(name)?.clone()));
        Self {
            times: self.times.clone(),
            latest: Catalog { time: self.latest.time, ..Catalog::default() },
            namespaces: names.iter().filter_map(of).collect(),
            interim: self.interim.clone(),
            damage: self.damage.clone(),
            ..*self
        }
    }

    /// `names` have been pruned, and of the backups that had expired, only some are `left`.
    pub fn forget(&mut self, names: &BTreeSet<Name>, oldest: i64, left: &[i64]) {
        for name in names {
            let kept = self.images_since(name, oldest);
            if kept.is_empty() {
                self.namespaces.remove(name);
            } else if let Some(archived) = self.namespaces.get_mut(name) {
                archived.images.retain(|id, _| kept.contains(id));
            }
        }
        let gone = BTreeSet::from_iter(self.expired(oldest).filter(|it| !left.contains(it)));
        self.times.retain(|time| !gone.contains(time));
        self.interim.retain(|time| !gone.contains(time));
    }

    /// Fails if a catalog is damaged. It may be the only one to name a namespace, so nothing may then be removed.
    pub fn check_is_sound(&self) -> Result<(), Error> {
        let Some(reason) = &self.damage else { return Ok(()) };
        let advice = "Take a backup of every namespace, and then delete that object";
        Err(Error::Damaged(format!("{reason}. Nothing is removed while it is there. {advice}")))
    }
}
