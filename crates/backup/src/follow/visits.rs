//! The namespaces that a following backup has yet to visit, and the visits that are under way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_host::{Backoff, Instant};
use freshet_model::{Error, Name};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use super::audit::whole_files;
use super::follower::{Event, Follower};
use super::saved::Saved;
use super::unchanged::unchanged_line;
use crate::catalog::{Catalog, Line};
use crate::inventory::{Folder, Inventory};
use crate::lock::Lock;
use crate::passes::{MAX_PASSES, may_be_collected};
use crate::rekeying::{TriedKeys, UnmatchedKeys};
use crate::removal::Inherited;
use crate::succession::Succession;
use crate::take::Backup;

/// Enough to keep as many listings under way as a bucket's queue allows, since a visit mostly waits for those.
const CONCURRENT_VISITS: usize = 512;
/// Between the visits to a namespace that keeps failing.
const PAUSES: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(60));
/// The time for a namespace that is visited for another reason than a write. It comes last, and adds no lag.
pub(super) const LACKS_NO_WRITE: i64 = i64::MAX;

/// What all visits under one lock share.
pub(super) struct Visitor<'a> {
    pub follower: &'a Follower<'a>,
    pub lock: Arc<Lock>,
    pub inherited: Inherited,
    pub is_original: bool,
    /// See [`Backup::marks_places`]. It is as the last roster said.
    pub marks_places: AtomicBool,
    pub keys: TriedKeys,
    pub saved: &'a Saved,
}

struct Visited {
    name: Name,
    line: Result<Option<Line>, Error>,
    /// `None` if it could not be listed.
    folder: Option<Folder>,
    /// Whether the archive's older states of it may expire even if it has failed.
    may_expire: bool,
}

impl Visitor<'_> {
    pub async fn list(&self, name: &Name) -> Result<Folder, Error> {
        Folder::list_without(&self.lock.archive.bucket, name, &self.inherited.doomed).await
    }

    /// The `previous` catalog has only this name. If it `is_doubted`, nothing is taken on trust.
    async fn visit(
        &self,
        name: Name,
        (previous, followed_until): (Catalog, Option<i64>),
        folder: Option<Folder>,
        is_doubted: bool,
    ) -> Visited {
        let Follower { source, archive, transfers, rekeys, .. } = *self.follower;
        let is_original = self.is_original;
        let succession = Succession { archive, previous: &previous, is_original, followed_until };
        if !is_doubted
            && let Some(line) =
                unchanged_line(self.follower, (&name, folder.as_ref()), &succession).await
        {
            return Visited { name, line: Ok(Some(line)), folder, may_expire: true };
        }
        let listed = match folder.filter(|_| !is_doubted) {
            Some(folder) => Ok(folder),
            None => self.list(&name).await,
        };
        let folder = match listed {
            Ok(folder) => folder,
            Err(error) => {
                return Visited { name, line: Err(error), folder: None, may_expire: false };
            }
        };
        // This is about to mend whatever the archive has lost, so no audit would find that.
        if let Some(line) = previous.namespaces.get(&name).filter(|_| is_doubted)
            && let Err(loss @ Error::Damaged(_)) =
                whole_files(archive, (&name, &folder), line.image, None).await
        {
            (self.follower.report)(Event::Trouble(&loss));
        }
        let backup = Backup {
            source,
            lock: &self.lock,
            succession,
            transfers,
            marks_places: self.marks_places.load(Relaxed),
            rekeys,
            unmatched: &Mutex::new(UnmatchedKeys::of(&[])),
            keys: &self.keys,
            inventory: Mutex::new(Inventory::from([(name.clone(), folder)])),
            findings: Mutex::default(),
        };
        let line = backup.back_up(&name).await;
        let folder = backup.inventory.into_inner().remove(&name).unwrap_or_default();
        let may_expire = match previous.namespaces.get(&name).filter(|_| line.is_err()) {
            Some(carried) => {
                backup.findings.into_inner().succeeding.contains(&name)
                    && archive.image(&name, &folder, carried.image).await.is_ok()
            }
            None => true,
        };
        Visited { name, line, folder: Some(folder), may_expire }
    }
}

struct Failure {
    error: Error,
    /// In a row.
    count: u32,
    pauses: Backoff,
    /// `None` while it may be only bad luck. It is then tried again at once, and not reported.
    retry_at: Option<Instant>,
    may_expire: bool,
}

/// Each of its tables has at most a row for each namespace.
pub(super) struct Visits<'a> {
    visitor: &'a Visitor<'a>,
    /// What the next catalog is to hold, and the time of the last.
    pub lines: BTreeMap<Name, Line>,
    pub last_time: i64,
    /// Those whose line is not as in the last catalog.
    pub changed: BTreeSet<Name>,
    /// Each with the time from which its line may lack writes.
    waiting: BTreeMap<Name, i64>,
    begun: BTreeMap<Name, i64>,
    /// Those of the waiting that may begin, the most urgent last.
    ready: Vec<Name>,
    running: FuturesUnordered<BoxFuture<'a, Visited>>,
    failures: BTreeMap<Name, Failure>,
    /// No visit may count on their files, since those are being pruned.
    pub withheld: BTreeSet<Name>,
    /// The folders that have been listed, with what has been added since.
    pub folders: Inventory,
    /// Those whose next visit is to check everything, as it does after a failure.
    doubted: BTreeSet<Name>,
    /// When each line was taken, if that is known to have been from this cluster.
    taken_at: BTreeMap<Name, i64>,
    /// Those whose folders may hold what no catalog ever named.
    pub unpruned: BTreeSet<Name>,
}

impl<'a> Visits<'a> {
    pub fn new(visitor: &'a Visitor<'a>, latest: &Catalog, waiting: BTreeMap<Name, i64>) -> Self {
        let (lines, last_time) = (latest.namespaces.clone(), latest.time);
        let (changed, begun, ready, running, failures, withheld, folders) = Default::default();
        let doubted = waiting.keys().cloned().collect();
        let is_ours = latest.source == visitor.follower.source.location();
        let own = lines.iter().filter(|(_, line)| is_ours && line.carried_from.is_none());
        let time = latest.followed.as_ref().map_or(latest.time, |it| it.until);
        let taken_at = own.map(|(name, _)| (name.clone(), time)).collect();
        Self {
            visitor,
            lines,
            last_time,
            changed,
            waiting,
            begun,
            ready,
            running,
            failures,
            withheld,
            folders,
            doubted,
            taken_at,
            unpruned: BTreeSet::new(),
        }
    }

    /// Has each visited afresh, for what has changed `since` that time.
    pub fn add(&mut self, names: impl IntoIterator<Item = Name>, since: i64) {
        for name in names {
            self.wait(name, since);
        }
    }

    /// The same, and without trusting what is known of their folders, even to a visit that is under way.
    pub fn add_doubted(&mut self, names: BTreeSet<Name>, since: i64) {
        self.doubted.extend(names.iter().cloned());
        self.add(names, since);
    }

    fn wait(&mut self, name: Name, since: i64) {
        let time = self.waiting.entry(name).or_insert(since);
        *time = since.min(*time);
    }

    /// Lets all that are waiting begin in their turn, unless they have just failed.
    pub fn release(&mut self) {
        self.visitor.keys.forget_refusals();
        let now = self.visitor.lock.archive.host.now();
        let is_due =
            |name: &Name| self.failures.get(name).is_none_or(|it| it.retry_at <= Some(now));
        let mut due = Vec::from_iter(self.waiting.iter().filter(|(name, _)| is_due(name)));
        due.sort_by_key(|(_, since)| std::cmp::Reverse(**since));
        self.ready = due.into_iter().map(|(name, _)| name.clone()).collect();
        self.begin_more();
    }

    fn begin_more(&mut self) {
        while self.running.len() < CONCURRENT_VISITS
            && let Some(name) = self.ready.pop()
        {
            if self.is_running(&name) || self.withheld.contains(&name) {
                continue;
            }
            let Some(since) = self.waiting.remove(&name) else { continue };
            self.begun.insert(name.clone(), since);
            // Our own catalogs call a line carried whenever it is behind.
            let taken_at = self.taken_at.get(&name).copied();
            let line = self.lines.get(&name).map(|line| Line {
                carried_from: line.carried_from.filter(|_| taken_at.is_none()),
                ..*line
            });
            let namespaces = line.map(|it| (name.clone(), it)).into_iter().collect();
            let previous = Catalog { time: self.last_time, namespaces, ..Catalog::default() };
            let is_doubted = self.doubted.remove(&name) || self.failures.contains_key(&name);
            let folder = self.folders.remove(&name);
            self.running
                .push(self.visitor.visit(name, (previous, taken_at), folder, is_doubted).boxed());
        }
    }

    /// Waits for one visit to end, and begins others. With none under way, it waits for ever.
    pub async fn advance(&mut self) {
        let Some(Visited { name, line, folder, may_expire }) = self.running.next().await else {
            return std::future::pending().await;
        };
        let since = self.begun.remove(&name).expect("a visit has begun");
        if line == Ok(None) && folder.as_ref().is_some_and(|it| !it.files.is_empty()) {
            self.unpruned.insert(name.clone());
        }
        self.folders.extend(folder.map(|it| (name.clone(), it)));
        match line {
            Ok(line) => {
                let old = match line {
                    Some(line) => self.lines.insert(name.clone(), line),
                    None => self.lines.remove(&name),
                };
                self.failures.remove(&name);
                self.taken_at.remove(&name);
                let now = self.visitor.follower.source.time_of_day();
                self.taken_at.extend(line.map(|_| (name.clone(), now)));
                if line.is_some_and(|it| it.is_unsettled) {
                    // Its last entry may yet turn out not to count, which no note would say.
                    self.wait(name.clone(), LACKS_NO_WRITE);
                }
                if old.map(|it| it.image) != line.map(|it| it.image) {
                    self.changed.insert(name);
                }
            }
            Err(error) => self.note_failure(name, since, error, may_expire),
        }
        self.begin_more();
    }

    fn note_failure(&mut self, name: Name, since: i64, error: Error, may_expire: bool) {
        let previous = self.failures.remove(&name);
        let (count, mut pauses) = previous
            .as_ref()
            .map_or((1, PAUSES), |it| (it.count.saturating_add(1), it.pauses.clone()));
        // A busy namespace can lose the race with collection many times, each time for another object.
        let is_luck = previous
            .is_none_or(|it| count <= MAX_PASSES && may_be_collected(&error, Some(&it.error)));
        let retry_at =
            (!is_luck).then(|| self.visitor.lock.archive.host.now() + pauses.next_pause());
        if is_luck {
            self.ready.push(name.clone());
        } else {
            (self.visitor.follower.report)(Event::Failed(&name, &error));
        }
        self.failures.insert(name.clone(), Failure { error, count, pauses, retry_at, may_expire });
        self.wait(name, since);
    }

    pub fn is_running(&self, name: &Name) -> bool {
        self.begun.contains_key(name)
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    /// Those that have been reported for their last failure.
    pub fn failing(&self) -> impl Iterator<Item = &Name> {
        self.failures.iter().filter(|(_, it)| it.retry_at.is_some()).map(|(name, _)| name)
    }

    /// Those whose lines may lack writes, each with the time from which.
    pub fn behind(&self) -> BTreeMap<Name, i64> {
        let mut behind = self.waiting.clone();
        for (name, since) in &self.begun {
            behind.entry(name.clone()).and_modify(|it| *it = *since.min(it)).or_insert(*since);
        }
        behind
    }

    /// Whether old backups may go: nothing hints that they hold the only copy of something. One that has been behind
    /// since before the time `recent` might.
    pub fn allow_expiry(&self, recent: i64) -> bool {
        let allows = |(name, since): (&Name, &i64)| {
            self.failures.get(name).map_or(*since >= recent, |it| it.may_expire)
        };
        self.waiting.iter().chain(&self.begun).all(allows)
    }
}
