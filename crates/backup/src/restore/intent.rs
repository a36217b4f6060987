//! Checks that a restore is the one that its operator means. They come first, since what it fills is never replaced.

use std::collections::BTreeMap;

use freshet_model::request::format_datetime;
use freshet_model::{Error, Name, refuse};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Restorer, is_free};
use crate::capture::read_head;
use crate::catalog::{Line, Selection};
use crate::inventory::Folder;
use crate::rekeying::UnmatchedKeys;

const CONCURRENT_READS: usize = 256;

/// An unfinished restore that the same command would go on with.
pub(super) struct Resumed<'a> {
    pub id: u64,
    pub backup: i64,
    /// In the order of their names.
    pub lines: &'a [(Name, Line)],
    pub selection: &'a Selection,
    pub new_name: Option<&'a Name>,
}

impl Resumed<'_> {
    /// Fails if a later backup, up to the `newest`, has another state of a namespace that is still to be restored.
    pub async fn check_is_not_outdated(
        &self,
        restorer: &Restorer<'_>,
        newest: i64,
    ) -> Result<(), Error> {
        let mut changed = BTreeMap::new();
        let times = restorer.archive.times().await?;
        for time in times.into_iter().filter(|time| self.backup < *time && *time <= newest) {
            let Some(later) = restorer.archive.catalog_if_kept(time).await? else { continue };
            let lines = later.namespaces.into_iter();
            let lines = lines.filter(|(name, line)| self.differs_from(name, line));
            changed.extend(lines.map(|(name, _)| (name, time)));
        }
        let check = |(name, time): (Name, i64)| async move {
            if self.is_still_to_restore(restorer, &name).await? {
                refuse!(
                    "a restore from the backup {} is unfinished, but the backup {} has a later state of \
                     '{name}'. Choose one with --at",
                    format_datetime(self.backup),
                    format_datetime(time)
                );
            }
            Ok(())
        };
        stream::iter(changed).map(check).buffered(CONCURRENT_READS).try_collect().await
    }

    fn differs_from(&self, name: &Name, later: &Line) -> bool {
        let own = self.lines.binary_search_by(|(it, _)| it.cmp(name));
        self.selection.includes(name) && !own.is_ok_and(|at| self.lines[at].1.image == later.image)
    }

    async fn is_still_to_restore(
        &self,
        restorer: &Restorer<'_>,
        name: &Name,
    ) -> Result<bool, Error> {
        let head = match read_head(restorer.bucket, self.new_name.unwrap_or(name)).await {
            // The restore itself reports that, and goes on with the others.
            Err(Error::Damaged(_)) => return Ok(false),
            found => found?.map(|saved| saved.head),
        };
        Ok(head.is_none_or(|it| is_free(&it, self.id)))
    }
}

/// Fails if a `--rekey` matches none of the `lines`.
pub(super) async fn check_rekeys(
    restorer: &Restorer<'_>,
    lines: &[(Name, Line)],
) -> Result<(), Error> {
    let (archive, mut unmatched) = (restorer.archive, UnmatchedKeys::of(restorer.rekeys));
    let read = |(name, line): (Name, Line)| async move {
        archive.image(&name, &Folder::list(&archive.bucket, &name).await?, line.image).await
    };
    let mut images = stream::iter(lines.to_vec()).map(read).buffer_unordered(CONCURRENT_READS);
    let mut failure = None;
    while let Err(error) = unmatched.check() {
        match images.next().await {
            Some(Ok(image)) => unmatched.note(&image.contents.schema.encryption),
            Some(Err(unread)) => failure = Some(unread),
            None => return Err(failure.unwrap_or(error)),
        }
    }
    Ok(())
}
