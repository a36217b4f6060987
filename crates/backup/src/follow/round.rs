//! The rounds of a following backup. Visits, pruning and audits go on beside every step.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_format::envelope;
use freshet_host::Instant;
use freshet_model::{Error, Name};
use freshet_storage::changes::{self, CLOCK_MARGIN_MS, Cursor};
use freshet_storage::features::FORMAT_9;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, try_join_all};

use super::audit::{Audited, Needs, audit};
use super::follower::{Event, Follower};
use super::scan::Step;
use super::visits::{LACKS_NO_WRITE, Visitor, Visits};
use crate::carried::{self, AtStake};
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
/// From the end of one audit to the start of the next.
const AUDIT_INTERVAL: Duration = Duration::from_secs(600);
/// No visit to these can begin while they are pruned.
const PRUNED_AT_ONCE: usize = 128;
/// Once `--keep` has been held back for a damaged backup, that is read again after this time.
const DAMAGE_PAUSE: Duration = Duration::from_secs(3600);

/// What a pass of pruning has done.
struct Pruning {
    /// The backups before this have expired.
    oldest: i64,
    left: Vec<i64>,
    /// Whether a [carried] namespace has kept any from expiring.
    is_held_back: bool,
}

pub(super) struct Rounds<'a> {
    visitor: &'a Visitor<'a>,
    history: History,
    visits: Visits<'a>,
    /// All that it has found is among the visits.
    cursor: Cursor,
    /// How far the daily visit and the pruning have come through the names, and when each goes on.
    scan: (Option<Name>, Instant),
    pruned: (Option<Name>, Instant),
    pruning: Option<BoxFuture<'a, Result<Pruning, Error>>>,
    /// No lasting backup expires before this.
    expires_from: Instant,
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
            cursor: Cursor::new(start.until, names),
            visitor,
            history,
            pruning: None,
            expires_from: host.now(),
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
                        self.audit = Some(
                            audit((&visitor.lock.archive, &visitor.inherited), lines, needs)
                                .boxed(),
                        );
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
            Ok(Pruning { oldest, left, is_held_back }) => {
                if is_held_back {
                    self.expires_from = self.visitor.lock.archive.host.now() + DAMAGE_PAUSE;
                }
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
        self.visits.add_doubted(broken, self.cursor.until());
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
        let visitor = self.visitor;
        let Follower { source, archive, .. } = *visitor.follower;
        let (cursor, since) = (self.cursor.clone(), self.cursor.until());
        let poll = async {
            // A bucket that has been emptied must not pass for one in which nothing changes.
            let roster = read_known_roster(source).await?;
            visitor.marks_places.store(roster.is_on(FORMAT_9), Relaxed);
            cursor.step(&archive.host, source).await
        };
        let (found, cursor) = self.beside(poll).await?;
        if let Some(since) = found.anything_since {
            // The nodes of an idle cluster may have stored no note yet. Reading is all that a backup needs, though.
            let _ = self.beside(changes::note_once(&archive.host, source, &[])).await;
            let latest = self.history.latest.clone();
            let names = self.beside(list_names(source, &Selection::default(), &latest)).await?;
            self.visits.add(names, since);
        }
        self.visits.add(found.changed, since);
        self.visits.add(found.rewritten, LACKS_NO_WRITE);
        self.cursor = cursor;
        if archive.host.now() >= self.scan.1 {
            self.scan.1 = archive.host.now() + CHORE_INTERVAL;
            let step = Step::list(source, self.scan.0.clone(), self.visits.lines.len());
            let step = self.beside(step).await?;
            self.scan.0.clone_from(&step.last);
            let names = step.names(&self.visits.lines);
            self.visits.unpruned.extend(names.iter().cloned());
            self.visits.add_doubted(names, self.cursor.until());
        }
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
        let followed = Followed { until: self.cursor.until(), behind, is_interim };
        let saved = Event::Saved {
            time,
            complete_until: followed.complete_until(|_| true),
            namespaces: self.visits.lines.len(),
            changed: std::mem::take(&mut self.visits.changed).len(),
            failing: self.visits.failing().count(),
        };
        let catalog = Catalog {
            time,
            began: followed.until + CLOCK_MARGIN_MS,
            follows: self.history.last_time,
            source: follower.source.location(),
            namespaces: self.visits.lines.clone(),
            followed: Some(followed),
        };
        let (key, body) = (catalog_key(time), envelope::encode(&catalog));
        self.visitor.saved.expect(&catalog);
        self.beside(lock.create(&lock.archive.bucket, &key, body)).await?;
        self.visitor.saved.add(&catalog);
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
        let may_expire =
            now >= self.expires_from && self.visits.allow_expiry(time - INTERIM_LIFE_MS);
        let keep = visitor.follower.keep.filter(|_| may_expire);
        let age_ms = keep.and_then(|keep| i64::try_from(keep.as_millis()).ok());
        let oldest = age_ms.map_or(i64::MIN, |age| time.saturating_sub(age));
        self.history.oldest_interim = Some(time - INTERIM_LIFE_MS);

        let Self { history, visits, .. } = self;
        let after = self.pruned.0.take().map_or(Unbounded, Excluded);
        let expired = history.namespaces.range((after, Unbounded)).map(|(name, _)| name);
        let expired = expired.filter(|name| history.has_expired(name, oldest));
        // What a visit has stored is named by no catalog yet.
        let is_free = |name: &Name| !visits.is_running(name) && !visits.changed.contains(name);
        let expired =
            Vec::from_iter(expired.filter(|it| is_free(it)).take(PRUNED_AT_ONCE).cloned());
        let last = expired.get(PRUNED_AT_ONCE - 1).cloned();
        let unpruned = visits.unpruned.iter().filter(|it| is_free(it)).take(PRUNED_AT_ONCE);
        let names = BTreeSet::from_iter(unpruned.cloned().chain(expired));
        visits.unpruned.retain(|name| !names.contains(name));
        self.pruned = (last.clone(), if last.is_some() { now } else { now + CHORE_INTERVAL });

        let (part, chosen) = (history.part(&names), names.clone());
        let at_stake = AtStake::among(visits.failing(), history, oldest);
        visits.folders.retain(|name, _| !names.contains(name));
        visits.withheld = names;
        self.pruning = Some(prune_part(visitor, part, chosen, (oldest, at_stake)).boxed());
    }
}

async fn prune_part(
    visitor: &Visitor<'_>,
    part: History,
    names: BTreeSet<Name>,
    (oldest, at_stake): (i64, Vec<AtStake>),
) -> Result<Pruning, Error> {
    let Visitor { follower, lock, inherited, .. } = visitor;
    let checked = carried::check(&lock.archive, follower.transfers, at_stake).await;
    let is_held_back = checked.inspect_err(|it| (follower.report)(Event::Trouble(it))).is_err();
    let oldest = if is_held_back { i64::MIN } else { oldest };
    let list = async |name: Name| visitor.list(&name).await.map(|folder| (name, folder));
    let inventory = try_join_all(names.into_iter().map(list)).await?.into_iter().collect();
    inherited.finish(lock).await?;
    let now = Some(follower.source.time_of_day());
    match prune(lock, &part, inventory, oldest, now, &BTreeSet::new()).await {
        // That leaves nothing in doubt.
        Err(damage @ Error::Damaged(_)) => (follower.report)(Event::Trouble(&damage)),
        pruned => drop(pruned?),
    }
    Ok(Pruning { oldest, left: lock.archive.times().await?, is_held_back })
}
