//! Where things are in an archive, and reading them.
//!
//! Each namespace has a folder of its own and shares nothing with another, so it can be erased alone.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use freshet_bucket::{Bucket, Listed, is_partial_file, parse_upload_note};
use freshet_format::ObjectId;
use freshet_format::envelope;
use freshet_host::Host;
use freshet_model::request::format_datetime;
use freshet_model::{Error, Name, refuse};
use freshet_storage::errors::{damaged, missing, read_twice_if_damaged, unavailable, unreadable};
use freshet_storage::list::{list_all, list_between};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::catalog::Catalog;
use crate::image::{File, Image, digest};

const CATALOGS: &str = "catalogs/";
const DATA: &str = "data/";

/// In a folder's name, stands before a letter that is a capital in the namespace's, since some file systems
/// ignore case. It also follows a final dot, which Azure would drop.
const ESCAPE: char = '~';

/// A listing is split at every so many namespaces, and so many of its parts are read at once.
const NAMES_PER_RANGE: usize = 500;
const CONCURRENT_RANGES: usize = 32;

/// A bucket or a folder that holds backups.
#[derive(Clone)]
pub struct Archive {
    /// Time and threads.
    pub host: Host,
    /// Its objects.
    pub bucket: Bucket,
}

/// What an archive holds of each namespace.
pub(crate) type Inventory = BTreeMap<Name, Folder>;

/// What is in one namespace's folder. A stranger's objects are left out, and so are never deleted.
#[derive(Default)]
pub(crate) struct Folder {
    /// With their sizes.
    pub files: BTreeMap<File, u64>,
    /// The keys of what interrupted uploads have left.
    pub unfinished: Vec<String>,
}

fn folder(name: &Name) -> String {
    let mut folder = String::from(DATA);
    for letter in name.as_str().chars() {
        folder.extend(letter.is_ascii_uppercase().then_some(ESCAPE));
        folder.push(letter.to_ascii_lowercase());
    }
    folder.extend(folder.ends_with('.').then_some(ESCAPE));
    folder + "/"
}

/// The namespace in whose folder `key` lies, and the rest of the key.
fn parse_folder(key: &str) -> Option<(Name, &str)> {
    let mut pieces = key.strip_prefix(DATA)?.split_once('/')?.0.split(ESCAPE);
    let mut name = String::from(pieces.next()?);
    for mut letters in pieces.map(str::chars) {
        name.extend(letters.next().map(|first| first.to_ascii_uppercase()));
        name.extend(letters);
    }
    let name = Name::new(&name).ok()?;
    let rest = key.strip_prefix(&folder(&name))?;
    Some((name, rest))
}

/// Where one of a namespace's objects is.
pub(crate) fn key(name: &Name, file: File) -> String {
    format!("{}{file}", folder(name))
}

pub(crate) fn catalog_key(time: i64) -> String {
    format!("{CATALOGS}{time:015}")
}

impl Archive {
    /// The time of each backup, oldest first.
    pub async fn times(&self) -> Result<Vec<i64>, Error> {
        // Unlike the listing, this says why the store cannot be reached.
        self.bucket.list(CATALOGS, None, 1).await.map_err(unavailable)?;
        let time = |Listed { key, .. }: &Listed| {
            key.strip_prefix(CATALOGS)?.parse().ok().filter(|time| catalog_key(*time) == *key)
        };
        Ok(list_all(&self.bucket, CATALOGS).await?.iter().filter_map(time).collect())
    }

    /// The last backup that was finished by `time`, or with `None` the latest.
    pub async fn catalog_at(&self, time: Option<i64>) -> Result<Catalog, Error> {
        let times = self.times().await?;
        match (times.iter().rfind(|it| time.is_none_or(|time| **it <= time)), times.first()) {
            (Some(found), _) => self.catalog(*found).await,
            (None, Some(first)) => {
                refuse!("no backup is that old: the earliest is of {}", format_datetime(*first))
            }
            (None, None) => refuse!("there is no backup at {}", self.bucket.location()),
        }
    }

    /// The backup of exactly this `time`.
    pub async fn catalog(&self, time: i64) -> Result<Catalog, Error> {
        let key = &catalog_key(time);
        read_twice_if_damaged(|| async move {
            let catalog = envelope::decode::<Catalog>(&self.read(key).await?);
            let catalog = catalog.map_err(|error| unreadable(key, error))?;
            if catalog.time == time { Ok(catalog) } else { Err(damaged(key, "it is misplaced")) }
        })
        .await
    }

    pub(crate) async fn save_catalog(&self, catalog: &Catalog) -> Result<(), Error> {
        let saved = self.bucket.put(&catalog_key(catalog.time), envelope::encode(catalog)).await;
        saved.map_err(unavailable)
    }

    /// What interrupted uploads of catalogs have left.
    pub(crate) async fn unfinished_catalogs(&self) -> Result<Vec<String>, Error> {
        let keys = list_all(&self.bucket, CATALOGS).await?.into_iter().map(|it| it.key);
        Ok(keys.filter(|key| is_unfinished(key)).collect())
    }

    pub(crate) async fn image(&self, name: &Name, id: ObjectId) -> Result<Image, Error> {
        let key = &key(name, File::Image(id));
        read_twice_if_damaged(|| async move {
            let body = self.read(key).await?;
            if digest(&body) != id {
                return Err(damaged(key, "its bytes do not match its name"));
            }
            envelope::decode(&body).map_err(|error| unreadable(key, error))
        })
        .await
    }

    async fn read(&self, key: &str) -> Result<Bytes, Error> {
        Ok(self.bucket.get(key).await.map_err(unavailable)?.ok_or_else(|| missing(key))?.body)
    }

    /// Lists every folder. The `likely` names only serve to split that work.
    pub(crate) async fn inventory(
        &self,
        likely: impl Iterator<Item = &Name>,
    ) -> Result<Inventory, Error> {
        let mut ranges = list_in_ranges(&self.bucket, DATA, likely.map(folder));
        let mut inventory = Inventory::new();
        while let Some(listed) = ranges.try_next().await? {
            for Listed { key, bytes } in listed {
                let Some((name, rest)) = parse_folder(&key) else { continue };
                if let Some(file) = File::parse(rest) {
                    inventory.entry(name).or_default().files.insert(file, bytes);
                } else if is_unfinished(&key) {
                    inventory.entry(name).or_default().unfinished.push(key);
                }
            }
        }
        Ok(inventory)
    }
}

/// Lists all under `prefix`, in ranges side by side. The `likely` keys only serve to choose those.
pub(crate) fn list_in_ranges<'a, Keys: Iterator<Item = String>>(
    bucket: &'a Bucket,
    prefix: &'a str,
    likely: Keys,
) -> impl Stream<Item = Result<Vec<Listed>, Error>> + use<'a, Keys> {
    let cuts = BTreeSet::from_iter(likely.step_by(NAMES_PER_RANGE).skip(1)).into_iter().map(Some);
    let cuts = Vec::from_iter(cuts);
    let ranges = [None].into_iter().chain(cuts.clone()).zip(cuts.into_iter().chain([None]));
    let list = move |(after, last): (Option<String>, Option<String>)| async move {
        list_between(bucket, prefix, after.as_deref(), last.as_deref()).await
    };
    stream::iter(ranges).map(list).buffer_unordered(CONCURRENT_RANGES)
}

fn is_unfinished(key: &str) -> bool {
    is_partial_file(key) || parse_upload_note(key).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_differ_only_in_case_or_a_final_dot_have_folders_of_their_own() {
        let names = ["ab", "Ab", "aB", "AB", "ab.", "aB.."].map(|it| Name::new(it).unwrap());
        for name in names {
            let key = key(&name, File::Image(ObjectId(7)));
            assert!(key == key.to_lowercase() && !key.contains("./"), "{key}");
            let (parsed, file) = parse_folder(&key).unwrap();
            assert_eq!((parsed, File::parse(file)), (name, Some(File::Image(ObjectId(7)))));
        }
        assert_eq!(parse_folder("data/Ab/x"), None);
        assert_eq!(File::parse("image-7"), None);
    }
}
