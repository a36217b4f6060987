//! The rounds of a following backup. Visits, pruning and audits go on beside every step.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::pin::pin;
use std::time::Duration;

use freshet_format::envelope;
use freshet_host::Instant;
use freshet_model::{Error, Name};
use freshet_storage::changes::{self, Change, Changed, Witnesses};
use freshet_storage::errors::unavailable;
use freshet_storage::paths::HEADS;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, try_join_all};

use super::audit::{Audited, Needs, audit};
use super::follower::{Event, Follower};
use super::visits::{Visitor, Visits};
use crate::catalog::{Catalog, Followed, Selection};
use crate::history::History;
use crate::layout::catalog_key;
use crate::prune::prune;
use crate::take::{list_names, read_known_roster};

/// Between the starts of two rounds. Nodes store their notes as often.
const INTERVAL: Duration = Duration::from_secs(5);
/// A round waits this long for its visits. The rest go into a later catalog.
const VISITING_TIME: Duration = Duration::from_secs(6);
/// A catalog that would differ only in how far it goes is saved this seldom.
const IDLE_INTERVAL_MS: i64 = 20_000;
/// Between two catalogs that last, and how long the others stay, so that a restore can begin to read one.
const LASTING_INTERVAL_MS: i64 = 3_600_000;
const INTERIM_LIFE_MS: i64 = 600_000;
/// A step of the daily visit to every namespace, and a pass of pruning, come this often.
const CHORE_INTERVAL: Duration = Duration::from_secs(60);
const CHORES_A_DAY: usize = 24 * 60;
/// From the end of one audit to the start of the next.
const AUDIT_INTERVAL: Duration = Duration::from_secs(600);
/// No visit to these can begin while they are pruned.
const PRUNED_AT_ONCE: usize = 128;

/// The time before which backups have expired, and the backups that are left.
type Pruning = Result<(i64, Vec<i64>), Error>;

pub(super) struct Rounds<'a> {
    visitor: &'a Visitor<'a>,
    history: History,
    visits: Visits<'a>,
    /// Every change that was acknowledged before this has been found.
    until: i64,
    /// What the last poll found. The next overlaps it.
    found: BTreeSet<Change>,
    /// How far the daily visit and the pruning have come through the names, and when each goes on.
    scan: (Option<Name>, Instant),
    pruned: (Option<Name>, Instant),
    /// Those of the daily visit, whose folders may hold what no catalog ever named.
    unpruned: BTreeSet<Name>,
    pruning: Option<BoxFuture<'a, Pruning>>,
    pruning_error: Option<Error>,
    /// What the last audit has learnt and when the next is due, unless that is under way.
    audited: Option<(Needs, Instant)>,
    audit: Option<BoxFuture<'a, Result<Audited, Error>>>,
}

impl<'a> Rounds<'a> {
    pub fn new(
        visitor: &'a Visitor<'a>,
        history: History,
        start: Followed,
        prunes_from: Instant,
    ) -> Self {
        let (host, names) = (&visitor.lock.archive.host, history.latest.namespaces.keys());
        // One that is restarted every day must still come to every name.
        let place = host.random() as usize % (names.len() + 1);
        Self {
            scan: (names.clone().nth(place).cloned(), host.now() + CHORE_INTERVAL),
            pruned: (None, prunes_from),
            visits: Visits::new(visitor, &history.latest, start.behind),
            until: start.until,
            visitor,
            history,
            found: BTreeSet::new(),
            unpruned: BTreeSet::new(),
            pruning: None,
            pruning_error: None,
            audited: Some((Needs::new(), host.now() + AUDIT_INTERVAL)),
            audit: None,
        }
    }

    /// Ends when a change to the archive may have failed. If that was pruning's, the error is its result.
    pub async fn run(mut self) -> Result<Error, Error> {
        let (visitor, host) = (self.visitor, &self.visitor.lock.archive.host);
        loop {
            let began = host.now();
            match self.find_changes().await {
                // With its source gone, the archive stays just as it is.
                Err(error) => (visitor.follower.report)(Event::Trouble(&error)),
                Ok(()) => {
                    self.visits.release();
                    let deadline = host.now() + VISITING_TIME;
                    while !self.visits.is_idle() && host.until(deadline, self.step()).await.is_ok()
                    {
                    }
                    self.save().await?;
                    self.begin_pruning();
                    if let Some((needs, _)) = self.audited.take_if(|it| it.1 <= host.now()) {
                        let lines = self.history.latest.namespaces.clone();
                        self.audit = Some(audit(visitor, lines, needs).boxed());
                    }
                }
            }
            self.beside(host.sleep_until(began + INTERVAL)).await;
            if let Some(error) = self.pruning_error {
                return Ok(error);
            }
        }
    }

    /// Waits for a visit, the pruning or the audit to end. It may be dropped at any time.
    async fn step(&mut self) {
        let pruning = tokio::select! {
            biased;
            Some(pruning) = OptionFuture::from(self.pruning.as_mut()) => pruning,
            Some(audited) = OptionFuture::from(self.audit.as_mut()) => return self.end_audit(audited),
            () = self.visits.advance() => return,
        };
        self.pruning = None;
        match pruning {
            Ok((oldest, left)) => {
                self.history.forget(&std::mem::take(&mut self.visits.withheld), oldest, &left);
            }
            Err(error) => self.pruning_error = Some(error),
        }
    }

    /// Has whatever the archive has lost copied again.
    fn end_audit(&mut self, audited: Result<Audited, Error>) {
        let Follower { archive, report, .. } = self.visitor.follower;
        let Audited { needs, broken } =
            audited.inspect_err(|error| report(Event::Trouble(error))).unwrap_or_default();
        (self.audit, self.audited) = (None, Some((needs, archive.host.now() + AUDIT_INTERVAL)));
        // One that has been replaced meanwhile may have been pruned.
        let is_latest =
            |name: &Name, image| self.visits.lines.get(name).is_some_and(|it| it.image == image);
        broken
            .iter()
            .filter(|it| is_latest(&it.0, it.1))
            .for_each(|it| report(Event::Trouble(&it.2)));
        self.visits.add_doubted(broken.into_iter().map(|it| it.0).collect(), self.until);
    }

    async fn beside<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            tokio::select! {
                biased;
                result = &mut work => return result,
                () = self.step() => {}
            }
        }
    }

    async fn find_changes(&mut self) -> Result<(), Error> {
        let (Visitor { follower, reader, .. }, since) = (self.visitor, self.until);
        let Follower { source, archive, .. } = **follower;
        let poll = async {
            // A bucket that has been emptied must not pass for one in which nothing changes.
            read_known_roster(source).await?;
            reader.since(source, since, Witnesses::None, &|_| true).await
        };
        let Changed { changes, until } = self.beside(poll).await?;
        let names = match &changes {
            Some(changes) => changes.difference(&self.found).map(|it| it.name.clone()).collect(),
            None => {
                // The nodes of an idle cluster may have stored no note yet. Reading is all that a backup needs, though.
                let _ = self.beside(changes::note_once(&archive.host, source, &[])).await;
                let latest = self.history.latest.clone();
                self.beside(list_names(source, &Selection::default(), &latest)).await?
            }
        };
        self.visits.add(names, since);
        (self.found, self.until) = (changes.unwrap_or_default(), until);
        if archive.host.now() >= self.scan.1 {
            self.scan.1 = archive.host.now() + CHORE_INTERVAL;
            self.scan_further().await?;
        }
        Ok(())
    }

    /// Takes the next few names of the cluster and of the archive, whether or not they have changed.
    async fn scan_further(&mut self) -> Result<(), Error> {
        let (source, after) = (self.visitor.follower.source, self.scan.0.clone());
        let count = (self.visits.lines.len() / CHORES_A_DAY + 1).min(1_000);
        let after_key = after.as_ref().map(freshet_storage::paths::head);
        let listed = self.beside(source.list(HEADS, after_key.as_deref(), count)).await;
        let listed = listed.map_err(unavailable)?;
        let names = listed.iter().filter_map(|it| Name::new(it.key.strip_prefix(HEADS)?).ok());
        let mut names = BTreeSet::from_iter(names);
        let last =
            names.last().filter(|it| listed.len() == count && Some(*it) > after.as_ref()).cloned();
        let range = (after.map_or(Unbounded, Excluded), last.clone().map_or(Unbounded, Included));
        names.extend(self.visits.lines.range(range).map(|(name, _)| name.clone()));
        self.visits.add_doubted(names.clone(), self.until);
        self.unpruned.extend(names);
        self.scan.0 = last;
        Ok(())
    }

    async fn save(&mut self) -> Result<(), Error> {
        let (Visitor { follower, lock, .. }, latest) = (self.visitor, &self.history.latest);
        let time = follower.source.time_of_day().max(self.history.last_time.unwrap_or(0) + 1);
        let is_current = latest.followed.as_ref().is_some_and(|it| it.behind.is_empty());
        if self.visits.changed.is_empty() && is_current && time < latest.time + IDLE_INTERVAL_MS {
            return Ok(());
        }
        let (behind, lasting) = (self.visits.behind(), self.history.last_lasting());
        for name in behind.keys() {
            if let Some(line) = self.visits.lines.get_mut(name) {
                line.carried_from.get_or_insert(latest.time);
            }
        }
        let is_interim = lasting.is_some_and(|it| time < it + LASTING_INTERVAL_MS);
        let followed = Followed { until: self.until, behind, is_interim };
        let saved = Event::Saved {
            time,
            complete_until: followed.complete_until(|_| true),
            namespaces: self.visits.lines.len(),
            changed: std::mem::take(&mut self.visits.changed).len(),
            failing: self.visits.failing(),
        };
        let catalog = Catalog {
            time,
            began: self.until,
            follows: lasting,
            source: follower.source.location(),
            namespaces: self.visits.lines.clone(),
            followed: Some(followed),
        };
        let (key, body) = (catalog_key(time), envelope::encode(&catalog));
        self.beside(lock.create(&lock.archive.bucket, &key, body)).await?;
        self.history.add(catalog);
        (self.history.last_time, self.visits.last_time) = (Some(time), time);
        (follower.report)(saved);
        Ok(())
    }

    /// Removes the catalogs that have expired, and prunes the next few folders that need it.
    fn begin_pruning(&mut self) {
        let (visitor, now) = (self.visitor, self.visitor.lock.archive.host.now());
        if self.pruning.is_some() || self.pruning_error.is_some() || now < self.pruned.1 {
            return;
        }
        let time = visitor.follower.source.time_of_day().min(self.history.latest.time);
        let keep =
            visitor.follower.keep.filter(|_| self.visits.allow_expiry(time - INTERIM_LIFE_MS));
        let age_ms = keep.and_then(|keep| i64::try_from(keep.as_millis()).ok());
        let oldest = age_ms.map_or(i64::MIN, |age| time.saturating_sub(age));
        self.history.oldest_interim = Some(time - INTERIM_LIFE_MS);

        let Self { history, visits, unpruned, .. } = self;
        let after = self.pruned.0.take().map_or(Unbounded, Excluded);
        let expired = history.namespaces.range((after, Unbounded)).map(|(name, _)| name);
        let expired = expired.filter(|name| history.has_expired(name, oldest));
        // What a visit has stored is named by no catalog yet.
        let is_free = |name: &Name| !visits.is_running(name) && !visits.changed.contains(name);
        let expired =
            Vec::from_iter(expired.filter(|it| is_free(it)).take(PRUNED_AT_ONCE).cloned());
        let last = expired.get(PRUNED_AT_ONCE - 1).cloned();
        let mut names = BTreeSet::from_iter(unpruned.extract_if(.., is_free).take(PRUNED_AT_ONCE));
        names.extend(expired);
        self.pruned = (last.clone(), if last.is_some() { now } else { now + CHORE_INTERVAL });

        let (part, chosen) = (history.part(&names), names.clone());
        visits.folders.retain(|name, _| !names.contains(name));
        visits.withheld = names;
        self.pruning = Some(prune_part(visitor, part, chosen, oldest).boxed());
    }
}

async fn prune_part(
    visitor: &Visitor<'_>,
    part: History,
    names: BTreeSet<Name>,
    oldest: i64,
) -> Pruning {
    let Visitor { follower, lock, inherited, .. } = visitor;
    let list = async |name: Name| visitor.list(&name).await.map(|folder| (name, folder));
    let inventory = try_join_all(names.into_iter().map(list)).await?.into_iter().collect();
    inherited.finish(lock).await?;
    let now = Some(follower.source.time_of_day());
    match prune(lock, &part, inventory, oldest, now, &BTreeSet::new()).await {
        // That leaves nothing in doubt.
        Err(damage @ Error::Damaged(_)) => (follower.report)(Event::Trouble(&damage)),
        pruned => drop(pruned?),
    }
    Ok((oldest, lock.archive.times().await?))
}
