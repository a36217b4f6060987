//! Catalogs. A backup exists once its catalog does, which is written last.

use std::collections::{BTreeMap, BTreeSet};

use freshet_format::envelope::Stored;
use freshet_format::{Feature, ObjectId};
use freshet_model::{Error, Name, refuse};
use freshet_storage::changes::CLOCK_MARGIN_MS;
use freshet_storage::features::{FORMAT_8, FORMAT_9};
use freshet_storage::head::Generation;
use serde::{Deserialize, Serialize};

use crate::descent::Place;

/// One backup. Times are in milliseconds since 1970, as far as the cluster's store can tell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    /// When it was finished, but later than any earlier backup. This is also its name.
    pub time: i64,
    /// When it was begun.
    pub began: i64,
    /// The time of the backup before it, which may have been removed since. Earlier builds did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<i64>,
    /// The cluster's bucket.
    pub source: String,
    /// What it holds.
    pub namespaces: BTreeMap<Name, Line>,
    /// Set if it was saved by a backup that follows the cluster. It needs `format-8`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub followed: Option<Followed>,
}

/// How far a catalog of a [following](crate::Follower) backup goes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Followed {
    /// It has every change that was acknowledged before this,
    pub until: i64,
    /// except in these namespaces, which it has only up to the time of each.
    pub behind: BTreeMap<Name, i64>,
    /// Whether it is removed soon after the next.
    pub is_interim: bool,
}

impl Followed {
    /// The time of a namespace that has failed ever since the following began.
    pub const UNKNOWN: i64 = 0;

    /// It has every change to the `wanted` namespaces that was acknowledged before this time.
    pub fn complete_until(&self, wanted: impl Fn(&Name) -> bool) -> i64 {
        self.behind
            .iter()
            .filter(|(name, _)| wanted(name))
            .fold(self.until, |least, (_, it)| least.min(*it))
    }
}

impl Stored for Catalog {
    const MAGIC: [u8; 4] = *b"FRBC";
    const IS_REWRITTEN: bool = true;
    const FEATURES: &[Feature] = &[FORMAT_8, FORMAT_9];

    /// An older build would take a tenant's full name for damage, and might remove the catalog.
    fn required_features(&self) -> Vec<Feature> {
        let has_tenants = self.namespaces.keys().any(|it| it.tenant().is_some());
        let has_places =
            self.namespaces.values().any(|it| it.head.is_some_and(|it| it.place.is_some()));
        let format_8 = (has_tenants || self.followed.is_some()).then_some(FORMAT_8);
        format_8.into_iter().chain(has_places.then_some(FORMAT_9)).collect()
    }
}

/// What a catalog says of one namespace.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    /// The id of its image.
    pub image: ObjectId,
    /// The size of that image's objects.
    pub bytes: u64,
    /// Whether it is read-only, as a legal hold is.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_held: bool,
    /// The earlier backup from which the line was taken over, because this one left the namespace out or failed on it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub carried_from: Option<i64>,
    /// Whether it has a write that was stored only once. The cluster would never show that if it lost that object.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unsettled: bool,
    /// The head that the image was taken from. Earlier builds did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) head: Option<HeadMark>,
}

impl Line {
    /// That of the head which the image was taken from, if it is known.
    pub(crate) fn origin(&self) -> Option<u64> {
        self.head?.origin
    }
}

/// What tells a head's successors from the heads of other clusters.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct HeadMark {
    pub origin: Option<u64>,
    pub generation: Generation,
    /// Tells them from an old copy's heads too. It needs `format-9`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub place: Option<Place>,
}

/// The namespaces that a command is about. With neither names nor a prefix, that is all of them.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// These,
    pub names: BTreeSet<Name>,
    /// and those that start with this,
    pub prefix: Option<String>,
    /// but with none of these.
    pub excepted: Vec<String>,
}

impl Selection {
    /// Whether `name` is among them.
    pub fn includes(&self, name: &Name) -> bool {
        let has = |prefix: &String| name.as_str().starts_with(prefix);
        match &self.prefix {
            Some(prefix) if has(prefix) && !self.excepted.iter().any(has) => true,
            None if self.names.is_empty() => true,
            _ => self.names.contains(name),
        }
    }

    /// One of its names, or else its prefix with a star, that matches none of those that are `present`.
    pub fn unmatched<'a>(&self, present: impl IntoIterator<Item = &'a Name>) -> Option<String> {
        let present = BTreeSet::from_iter(present);
        let is_unused =
            |prefix: &&String| !present.iter().any(|it| it.as_str().starts_with(*prefix));
        let name = self.names.iter().find(|name| !present.contains(name)).map(Name::to_string);
        name.or(self.prefix.as_ref().filter(is_unused).map(|prefix| format!("{prefix}*")))
    }
}

impl Catalog {
    /// Whether a backup may have been taken between the one of that `earlier` time and this.
    pub(crate) fn may_follow_another_than(&self, earlier: i64) -> bool {
        /// A following backup that works saves more often than this.
        const LONGEST_PAUSE_MS: i64 = 30_000;
        // The first build that could follow left interim backups out of `follows`. Only it gave these two the same time.
        let omits_interim = self.followed.as_ref().is_some_and(|it| it.until == self.began);
        self.follows > Some(earlier) || omits_interim && self.time - earlier > LONGEST_PAUSE_MS
    }

    /// The lines of the `selection`. It is an error if one of its names has none, or there are none at all.
    pub fn select(&self, selection: &Selection) -> Result<Vec<(Name, Line)>, Error> {
        if let Some(name) = selection.unmatched(self.namespaces.keys()) {
            refuse!("the backup does not hold '{name}'");
        }
        let lines = self.namespaces.iter().filter(|(name, _)| selection.includes(name));
        let lines = Vec::from_iter(lines.map(|(name, line)| (name.clone(), *line)));
        if lines.is_empty() {
            refuse!("the backup holds no such namespace");
        }
        Ok(lines)
    }
}

/// Up to when a backup has some namespaces.
#[derive(Clone, Debug, PartialEq)]
pub struct Extent {
    /// It has every change that was acknowledged before this time, but in the `stragglers`.
    pub complete_until: i64,
    /// Each with the time up to which it goes, or else with `None`.
    pub stragglers: BTreeMap<Name, Option<i64>>,
}

impl Extent {
    /// A namespace that is further behind than this is named, and does not count.
    const USUAL_DELAY_MS: i64 = 60_000;

    /// That of the `selection`.
    pub fn of(catalog: Catalog, selection: &Selection) -> Self {
        let Some(mut followed) = catalog.followed else {
            let carried = catalog
                .namespaces
                .into_iter()
                .filter(|(name, it)| it.carried_from.is_some() && selection.includes(name));
            let stragglers = carried.map(|(name, _)| (name, None)).collect();
            return Self { complete_until: catalog.began - CLOCK_MARGIN_MS, stragglers };
        };
        followed.behind.retain(|name, _| selection.includes(name));
        let usual = followed.until - Self::USUAL_DELAY_MS;
        let stragglers = followed.behind.extract_if(.., |_, time| *time < usual);
        let known = |time| (time != Followed::UNKNOWN).then_some(time);
        let stragglers = stragglers.map(|(name, time)| (name, known(time))).collect();
        Self { complete_until: followed.complete_until(|_| true), stragglers }
    }
}
