//! One restore, across all the runs of its command.
//!
//! A record in the cluster's bucket, under a hash of what was asked for, has the backup that the first run chose and
//! a random id. Until the restore has ended, the same command goes on with that backup, though a newer one may exist.
//! Each head that it fills remembers the id, so it fills none twice.
//!
//! The same command may also be meant for a later accident. Where it could be either, the operator must choose.

use freshet_bucket::{Bucket, Swapped, Tag};
use freshet_format::envelope::{self, Stored};
use freshet_model::request::format_datetime;
use freshet_model::{Error, Name};
use freshet_storage::errors::unavailable;
use freshet_storage::features::BASELINE;
use freshet_storage::paths::RESTORES;
use serde::{Deserialize, Serialize};

use super::intent::{Resumed, check_rekeys};
use super::{Restored, Restorer};
use crate::catalog::{Extent, Line, Selection};
use crate::image::digest;
use crate::readers::{self, LIFETIME, RENEWAL_INTERVAL};

/// What an operator has asked to be restored.
#[derive(Debug, Default)]
pub struct Request {
    /// The last backup that was finished by then. `None` is the latest.
    pub at: Option<i64>,
    /// These of its namespaces.
    pub selection: Selection,
    /// The name that the only one is to get.
    pub new_name: Option<Name>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Record {
    id: u64,
    /// The time of the backup.
    backup: i64,
    /// See [`Request::at`].
    at: Option<i64>,
    /// A run after this time of day is another restore. It is zero once this one has ended.
    until: i64,
}

impl Stored for Record {
    const MAGIC: [u8; 4] = *b"FRRJ";
}

/// A restore that has been begun.
pub struct Job {
    /// The time of its backup.
    pub backup: i64,
    /// What it restores.
    pub lines: Vec<(Name, Line)>,
    /// How far they go.
    pub extent: Extent,
    /// Whether an earlier run began it.
    pub is_resumed: bool,
    /// False if the archive took no note of it, so that `--keep` may remove what it reads.
    pub is_announced: bool,
    new_name: Option<Name>,
    key: String,
    record: Record,
}

/// A damaged record holds no data, and counts as none.
async fn read(bucket: &Bucket, key: &str) -> Result<(Option<Record>, Option<Tag>), Error> {
    let found = bucket.get(key).await.map_err(unavailable)?;
    Ok((found.as_ref().and_then(|it| envelope::decode(&it.body).ok()), found.map(|it| it.tag)))
}

async fn save(bucket: &Bucket, key: &str, tag: Option<Tag>, record: &Record) -> Result<(), Error> {
    match bucket.swap(key, tag.as_ref(), envelope::encode(record)).await {
        // If the same command runs twice at once, either's record will do.
        Swapped::Saved(_) | Swapped::NotSaved => Ok(()),
        Swapped::Unknown(error) => Err(unavailable(error)),
    }
}

impl Job {
    /// Chooses the backup, or finds the one that an unfinished run of the same `request` chose.
    pub async fn begin(restorer: &Restorer<'_>, request: Request) -> Result<Self, Error> {
        let (Restorer { archive, bucket, .. }, Request { at, selection, new_name }) =
            (restorer, request);
        restorer.check_features(BASELINE).await?;
        let mut asked = Vec::new();
        let identity = (archive.bucket.location(), &selection.names, &selection.prefix, &new_name);
        freshet_format::encoding::write(&identity, &[], &mut asked);
        let key = format!("{RESTORES}{:032x}", digest(&asked).0);

        let ((found, tag), now) = (read(bucket, &key).await?, bucket.time_of_day());
        let found = found.filter(|it| now < it.until);
        let chosen = match &found {
            // The backups after its own may have been removed since.
            Some(record) if at.is_some() && record.at == at => archive.last_time_by(at).await?.0,
            _ => archive.time_at(at).await?,
        };
        let unfinished = found.filter(|it| it.at == at || at.is_some() && it.backup == chosen);
        let (id, backup) = unfinished
            .as_ref()
            .map_or_else(|| (archive.host.random(), chosen), |it| (it.id, it.backup));
        let select = async || {
            let lines = archive
                .catalog(backup)
                .await
                .and_then(|it| Ok((it.select(&selection)?, Extent::of(it, &selection))));
            lines.map_err(|error| match error {
                Error::Unavailable(_) => error,
                _ => Error::Invalid(format!(
                    "the backup of {} cannot be used: {error}. `freshet backups list` shows the \
                     others, and --at chooses one",
                    format_datetime(backup)
                )),
            })
        };
        let ((lines, extent), is_resumed) = (select().await?, unfinished.is_some());
        if is_resumed {
            let resumed = Resumed {
                backup,
                lines: &lines,
                selection: &selection,
                new_name: new_name.as_ref(),
                id,
            };
            resumed.check_is_not_outdated(restorer, chosen).await?;
        }
        check_rekeys(restorer, &lines).await?;
        let until = now.saturating_add(LIFETIME.as_millis() as i64);
        let record = Record { id, backup, at, until };
        let mut job =
            Self { backup, lines, extent, is_resumed, is_announced: false, new_name, key, record };
        job.is_announced = job.announce(restorer, until).await.is_ok();
        // The backup may have expired before the note was stored.
        select().await?;
        save(bucket, &job.key, tag, &job.record).await?;
        Ok(job)
    }

    /// Restores each of its lines, and says how each ended. The job stays unfinished if any may yet succeed.
    pub async fn run(
        &self,
        restorer: &Restorer<'_>,
    ) -> Result<Vec<Result<Restored, Error>>, Error> {
        let host = &restorer.archive.host;
        let rename = |name: &Name| self.new_name.as_ref().unwrap_or(name).clone();
        let keep_renewing = async {
            loop {
                host.sleep(RENEWAL_INTERVAL).await;
                let until =
                    restorer.bucket.time_of_day().saturating_add(LIFETIME.as_millis() as i64);
                let _ = futures::join!(
                    self.announce(restorer, until),
                    self.edit(restorer.bucket, |it| it.until = until)
                );
            }
        };
        let results = tokio::select! {
            biased;
            results = restorer.restore(self.record.id, &self.lines, rename) => results?,
            never = keep_renewing => never,
        };
        if !results.iter().any(|it| matches!(it, Err(Error::Unavailable(_) | Error::KeyRefused(_))))
        {
            self.edit(restorer.bucket, |it| it.until = 0).await?;
            if self.is_announced {
                readers::withdraw(restorer.archive, self.record.id).await;
            }
        }
        Ok(results)
    }

    async fn announce(&self, restorer: &Restorer<'_>, until: i64) -> Result<(), Error> {
        let Restorer { archive, transfers, .. } = restorer;
        readers::announce(archive, transfers, self.record.id, (self.backup, &self.lines), until)
            .await
    }

    /// The record is swapped and never deleted, so that no late PUT can bring an ended restore back.
    async fn edit(&self, bucket: &Bucket, change: impl FnOnce(&mut Record)) -> Result<(), Error> {
        match read(bucket, &self.key).await? {
            (Some(mut found), tag) if found.id == self.record.id && found.until != 0 => {
                change(&mut found);
                save(bucket, &self.key, tag, &found).await
            }
            _ => Ok(()),
        }
    }
}
