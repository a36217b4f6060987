//! Reading an archive's catalogs and images.

use freshet_bucket::{Bucket, Listed, Object, Tag};
use freshet_format::ObjectId;
use freshet_format::envelope::{self, Stored};
use freshet_host::Host;
use freshet_model::request::format_datetime;
use freshet_model::{Error, Name, refuse};
use freshet_storage::errors::{damaged, missing, read_twice_if_damaged, unavailable, unreadable};
use freshet_storage::list::list_all;

use crate::catalog::Catalog;
use crate::image::{File, Image, digest};
use crate::inventory::Folder;
use crate::layout::{self, CATALOGS, catalog_key, parse_catalog_key};
use crate::placeholder;

/// A bucket or a folder that holds backups.
#[derive(Clone)]
pub struct Archive {
    /// Time and threads.
    pub host: Host,
    /// Its objects.
    pub bucket: Bucket,
}

impl Archive {
    /// The time of each backup, oldest first.
    pub async fn times(&self) -> Result<Vec<i64>, Error> {
        // Unlike the listing, this says why the store cannot be reached.
        self.bucket.list(CATALOGS, None, 1).await.map_err(unavailable)?;
        let mut times = Vec::new();
        for Listed { key, bytes } in list_all(&self.bucket, CATALOGS).await? {
            if bytes != placeholder::BYTES || self.get(&key).await?.is_some() {
                times.extend(parse_catalog_key(&key));
            }
        }
        Ok(times)
    }

    /// That of the last backup that was finished by `time`, or with `None` of the latest.
    pub(crate) async fn time_at(&self, time: Option<i64>) -> Result<i64, Error> {
        let (found, next) = self.last_time_by(time).await?;
        if let Some(next) = next.filter(|_| time != Some(found)) {
            self.check_none_was_between(found, next).await?;
        }
        Ok(found)
    }

    /// The same among the backups that are left, and the time of the next.
    pub(crate) async fn last_time_by(
        &self,
        time: Option<i64>,
    ) -> Result<(i64, Option<i64>), Error> {
        let times = self.times().await?;
        match (times.iter().rfind(|it| time.is_none_or(|time| **it <= time)), times.first()) {
            (Some(&found), _) => Ok((found, times.iter().copied().find(|it| *it > found))),
            (None, Some(first)) => {
                refuse!("no backup is that old: the earliest is of {}", format_datetime(*first))
            }
            (None, None) => refuse!("there is no backup at {}", self.bucket.location()),
        }
    }

    /// `--keep` leaves a gap after a backup that it spares for a restore, or when it is interrupted. A following backup
    /// leaves one after each that lasts.
    async fn check_none_was_between(&self, earlier: i64, next: i64) -> Result<(), Error> {
        match self.catalog(next).await {
            Ok(catalog) if catalog.may_follow_another_than(earlier) => refuse!(
                "the backups between {} and {} have been removed. Give one of those two times",
                format_datetime(earlier),
                format_datetime(next)
            ),
            Ok(_) => Ok(()),
            Err(Error::Damaged(_)) => refuse!(
                "{} is damaged or has just expired, and backups before it may have been removed. The last that is left is of {}. \
                 To use it, give exactly that time",
                catalog_key(next),
                format_datetime(earlier)
            ),
            Err(error) => Err(error),
        }
    }

    /// The last backup that was finished by `time`, or with `None` the latest.
    pub async fn catalog_at(&self, time: Option<i64>) -> Result<Catalog, Error> {
        self.catalog(self.time_at(time).await?).await
    }

    /// The backup of exactly this `time`.
    pub async fn catalog(&self, time: i64) -> Result<Catalog, Error> {
        self.catalog_if_kept(time).await?.ok_or_else(|| missing(&catalog_key(time)))
    }

    /// The same, or `None` if it is not there. One that was listed may have expired since.
    pub async fn catalog_if_kept(&self, time: i64) -> Result<Option<Catalog>, Error> {
        let key = &catalog_key(time);
        match self.read::<Catalog>(key).await? {
            Some((catalog, _)) if catalog.time != time => Err(damaged(key, "it is misplaced")),
            found => Ok(found.map(|(catalog, _)| catalog)),
        }
    }

    /// From the first sound copy in the namespace's `folder`.
    pub(crate) async fn image(
        &self,
        name: &Name,
        folder: &Folder,
        id: ObjectId,
    ) -> Result<Image, Error> {
        let mut damage = None;
        for copy in folder.sources(name, File::Image(id), None) {
            let key = &layout::key(name, File::Image(id), copy, 0);
            let read = || async move {
                let Object { body, .. } = self.get(key).await?.ok_or_else(|| missing(key))?;
                if digest(&body) != id {
                    return Err(damaged(key, "its bytes do not match its name"));
                }
                envelope::decode(&body).map_err(|error| unreadable(key, error))
            };
            match read_twice_if_damaged(read).await {
                Err(error @ Error::Damaged(_)) => damage = damage.or(Some(error)),
                other => return other,
            }
        }
        Err(damage.expect("a file has a source"))
    }

    /// The value under `key`, and its tag.
    pub(crate) async fn read<T: Stored>(&self, key: &str) -> Result<Option<(T, Tag)>, Error> {
        read_twice_if_damaged(|| async move {
            let Some(Object { body, tag }) = self.get(key).await? else { return Ok(None) };
            Ok(Some((envelope::decode(&body).map_err(|error| unreadable(key, error))?, tag)))
        })
        .await
    }

    /// A placeholder counts as nothing.
    async fn get(&self, key: &str) -> Result<Option<Object>, Error> {
        let found = self.bucket.get(key).await.map_err(unavailable)?;
        Ok(found.filter(|object| placeholder::token_in(&object.body).is_none()))
    }
}
