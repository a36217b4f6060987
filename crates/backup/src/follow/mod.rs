//! A backup that follows its cluster.
//!
//! Every few seconds, a *round* reads what the [change notes](freshet_storage::changes::Cursor) have gained, visits only those
//! namespaces, and saves a catalog. Each catalog is a whole backup, which [says](crate::Followed) how far it goes. One
//! in each hour lasts, and the others are *interim* ones, which are removed after a few minutes.
//!
//! It keeps the archive's lock, and so can keep in memory what an ordinary backup reads afresh. If a change to the
//! archive may have failed, it takes the lock anew, which settles that as it would for another command.
//!
//! A slow or failing namespace holds up no other. All are also visited once a day, in case several notes were lost, and the
//! archive is [audited](audit) every ten minutes, in case an object was.

mod audit;
mod follower;
mod round;
mod saved;
mod scan;
mod unchanged;
mod visits;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshet_model::{Error, refuse};
use freshet_storage::changes::CLOCK_MARGIN_MS;
use freshet_storage::features::FORMAT_8;

pub use self::follower::{Event, Follower};
use self::round::Rounds;
use self::saved::Saved;
use self::visits::Visitor;
use crate::catalog::Followed;
use crate::inventory;
use crate::lock::{Lock, locked};
use crate::prune::take_over;
use crate::succession::is_original;
use crate::take::{Options, read_known_roster, take};

/// After the archive has failed.
const RESTART_PAUSE: Duration = Duration::from_secs(2);
/// A store that refuses deletions must not make it begin again and again.
const PRUNING_PAUSE: Duration = Duration::from_secs(600);

impl Follower<'_> {
    /// Ends only if it cannot begin, or another command has taken the archive.
    pub async fn run(&self) -> Result<Infallible, Error> {
        let (host, saved) = (&self.archive.host, &Saved::default());
        let (mut start, mut prunes_from) = (Some(self.begin(saved).await?), host.now());
        loop {
            let ended = async {
                let begun = match start.take() {
                    Some(begun) => begun,
                    None => self.begin(saved).await?,
                };
                let begun = start.insert(begun);
                let work = |lock| self.follow(lock, (begun, saved), prunes_from);
                locked(self.archive, self.transfers.uploads.clone(), work).await
            };
            match ended.await {
                Ok(None) => start = None,
                Ok(Some(pruning_error)) => {
                    (self.report)(Event::Trouble(&pruning_error));
                    prunes_from = host.now() + PRUNING_PAUSE;
                }
                Err(error @ Error::Unavailable(_)) => (self.report)(Event::Trouble(&error)),
                Err(error) => return Err(error),
            }
            host.sleep(RESTART_PAUSE).await;
        }
    }

    /// How far an earlier run had come, if the latest backup is one of its own. An ordinary one may have left names out.
    pub async fn earlier_complete_until(&self) -> Option<i64> {
        // This also has the store tell its time, against which the answer will be held.
        read_known_roster(self.source).await.ok()?;
        let latest = self.archive.catalog_at(None).await.ok()?;
        let followed = latest.followed.filter(|_| latest.source == self.source.location())?;
        Some(followed.complete_until(|_| true))
    }

    /// Takes an ordinary backup, since no note tells of what was erased or deleted from the archive. Says how far that goes.
    async fn begin(&self, saved: &Saved) -> Result<Followed, Error> {
        let Self { source, archive, transfers, keep, rekeys, report } = *self;
        if !read_known_roster(source).await?.is_on(FORMAT_8) {
            refuse!("following needs `freshet features --enable {}`", FORMAT_8.name);
        }
        let options = Options { keep, rekeys: rekeys.to_vec(), ..Options::default() };
        let taken = take(source, archive, transfers, &options).await?;
        saved.add(&taken.catalog);
        report(Event::Began(&taken));
        taken.rekeyed?;
        let behind = taken.failures.iter().map(|(name, _)| (name.clone(), Followed::UNKNOWN));
        let until = taken.catalog.began - CLOCK_MARGIN_MS;
        Ok(Followed { until, behind: BTreeMap::from_iter(behind), is_interim: false })
    }

    /// Goes on for as long as it can count on what it knows of the archive. It gives the error if pruning ends that, and
    /// `None` at once if another command has changed the archive.
    async fn follow(
        &self,
        lock: Arc<Lock>,
        (start, saved): (&Followed, &Saved),
        prunes_from: freshet_host::Instant,
    ) -> Result<Option<Error>, Error> {
        let (inherited, history) = take_over(&lock).await?;
        let latest = &history.latest;
        if !saved.confirm(latest) {
            return Ok(None);
        }
        let is_original = latest.namespaces.values().any(|it| it.origin().is_none()) && {
            let names = latest.namespaces.keys();
            let inventory = inventory::list(&self.archive.bucket, names, &BTreeSet::new()).await?;
            is_original(self.source, self.archive, latest, &inventory).await
        };
        let is_ours = latest.source == self.source.location();
        let start = latest.followed.as_ref().filter(|_| is_ours).unwrap_or(start).clone();
        let (keys, marks_places) = Default::default();
        let visitor =
            Visitor { follower: self, lock, inherited, is_original, marks_places, keys, saved };
        Rounds::new(&visitor, history, start, prunes_from).run().await.map(Some)
    }
}
