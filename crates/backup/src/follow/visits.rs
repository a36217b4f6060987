//! The namespaces that a following backup has yet to visit, and the visits that are under way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_host::Instant;
use freshet_model::{Error, Name};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use super::follower::{Event, Follower};
use crate::catalog::{Catalog, Line};
use crate::inventory::{Folder, Inventory};
use crate::lock::Lock;
use crate::passes::CONCURRENT_NAMESPACES;
use crate::rekeying::{TriedKeys, UnmatchedKeys};
use crate::removal::Inherited;
use crate::succession::Succession;
use crate::take::Backup;

/// Each failure in a row doubles the pause before the next visit, up to a minute. The first needs none, since an
/// object may only have been collected.
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// What all visits under one lock share.
pub(super) struct Visitor<'a> {
    pub follower: &'a Follower<'a>,
    pub lock: Arc<Lock>,
    pub inherited: Inherited,
    pub is_original: bool,
    pub keys: TriedKeys,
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

    /// The `previous` catalog has only this name.
    async fn visit(&self, name: Name, previous: Catalog, folder: Option<Folder>) -> Visited {
        let Follower { source, archive, transfers, rekeys, .. } = *self.follower;
        let listed = match folder {
            Some(folder) => Ok(folder),
            None => self.list(&name).await,
        };
        let folder = match listed {
            Ok(folder) => folder,
            Err(error) => {
                return Visited { name, line: Err(error), folder: None, may_expire: false };
            }
        };
        let backup = Backup {
            source,
            lock: &self.lock,
            succession: Succession { archive, previous: &previous, is_original: self.is_original },
            transfers,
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
    count: u32,
    retry_at: Instant,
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
}

impl<'a> Visits<'a> {
    pub fn new(visitor: &'a Visitor<'a>, latest: &Catalog, waiting: BTreeMap<Name, i64>) -> Self {
        let (lines, last_time) = (latest.namespaces.clone(), latest.time);
        let (changed, begun, ready, running, failures, withheld, folders) = Default::default();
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
        }
    }

    /// Has each visited afresh, for what has changed `since` that time.
    pub fn add(&mut self, names: impl IntoIterator<Item = Name>, since: i64) {
        for name in names {
            self.wait(name, since);
        }
    }

    fn wait(&mut self, name: Name, since: i64) {
        let time = self.waiting.entry(name).or_insert(since);
        *time = since.min(*time);
    }

    /// Lets all that are waiting begin in their turn, unless they have just failed.
    pub fn release(&mut self) {
        let now = self.visitor.lock.archive.host.now();
        let is_due = |name: &Name| self.failures.get(name).is_none_or(|it| it.retry_at <= now);
        let mut due = Vec::from_iter(self.waiting.iter().filter(|(name, _)| is_due(name)));
        due.sort_by_key(|(_, since)| std::cmp::Reverse(**since));
        self.ready = due.into_iter().map(|(name, _)| name.clone()).collect();
        self.begin_more();
    }

    fn begin_more(&mut self) {
        while self.running.len() < CONCURRENT_NAMESPACES
            && let Some(name) = self.ready.pop()
        {
            if self.is_running(&name) || self.withheld.contains(&name) {
                continue;
            }
            let Some(since) = self.waiting.remove(&name) else { continue };
            self.begun.insert(name.clone(), since);
            let namespaces =
                self.lines.get(&name).map(|it| (name.clone(), *it)).into_iter().collect();
            let previous = Catalog { time: self.last_time, namespaces, ..Catalog::default() };
            let folder = self.folders.remove(&name);
            self.running.push(self.visitor.visit(name, previous, folder).boxed());
        }
    }

    /// Waits for one visit to end, and begins others. With none under way, it waits for ever.
    pub async fn advance(&mut self) {
        let Some(Visited { name, line, folder, may_expire }) = self.running.next().await else {
            return std::future::pending().await;
        };
        let since = self.begun.remove(&name).expect("a visit has begun");
        self.folders.extend(folder.map(|it| (name.clone(), it)));
        match line {
            Ok(line) => {
                let old = match line {
                    Some(line) => self.lines.insert(name.clone(), line),
                    None => self.lines.remove(&name),
                };
                self.failures.remove(&name);
                if line.is_some_and(|it| it.is_unsettled) {
                    // Its last entry may yet turn out not to count, which no note would say.
                    self.wait(name.clone(), i64::MAX);
                }
                if old.map(|it| it.image) != line.map(|it| it.image) {
                    self.changed.insert(name);
                }
            }
            Err(error) => self.note_failure(name, since, &error, may_expire),
        }
        self.begin_more();
    }

    fn note_failure(&mut self, name: Name, since: i64, error: &Error, may_expire: bool) {
        let count = self.failures.get(&name).map_or(1, |it| it.count.saturating_add(1));
        let pause = Duration::from_secs((1 << count.min(8)) - 2).min(MAX_PAUSE);
        let retry_at = self.visitor.lock.archive.host.now() + pause;
        if count == 1 {
            self.ready.push(name.clone());
        } else {
            (self.visitor.follower.report)(Event::Failed(&name, error));
        }
        self.failures.insert(name.clone(), Failure { count, retry_at, may_expire });
        self.wait(name, since);
    }

    pub fn is_running(&self, name: &Name) -> bool {
        self.begun.contains_key(name)
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    /// How many have failed twice or more in a row.
    pub fn failing(&self) -> usize {
        self.failures.values().filter(|it| it.count > 1).count()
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
