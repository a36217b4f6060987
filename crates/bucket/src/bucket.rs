//! Calls that are safe to repeat: reads, listings, deletes and writes under fresh names.
//!
//! Every call ends in bounded time. Conditional writes are in [`crate::settle`].

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_host::{Host, Instant, Lane};
use freshet_model::{Encryption, Error};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use metrics::counter;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::attempts::{self, Attempts, Kind, NO_REPLY, Unreachable};
use crate::health::{Access, Health};
use crate::link::{Link, read_cost};
use crate::queue::{Cost, MIN_READ_BYTES, Permit, Priority, Queue};
use crate::rewrites::RecentSwaps;
use crate::sparing::Room;
use crate::store::KEYS_PER_REQUEST;
use crate::throttle::EVERYWHERE;
use crate::{Doubt, Listed, Object, Precondition, Progress, Store, StoreError, Tag, Trial};

const RETRY_WHEN_FULL_AFTER: Duration = Duration::from_secs(5);

/// A connection carries this in about 20 ms, which is small beside a round trip.
pub const PART_BYTES: u64 = 2 << 20;
/// A download has many parts in flight, so larger ones make it no slower, and halve its requests.
const MAX_DOWNLOAD_PART_BYTES: u64 = 4 << 20;
/// They are smaller unless this many fit.
const MIN_DOWNLOAD_PARTS_IN_FLIGHT: u64 = 8;
/// Parts of one range in flight: enough to fill a network card, and to leave turns for others.
const PARTS_IN_FLIGHT: usize = 64;
/// An upload in parts takes two more round trips, in which one connection carries about this much.
pub const LARGE_PUT_BYTES: usize = 32 << 20;
/// Copies that may pass through a process at once. Each holds a part of 8 MiB for each of its attempts.
const MAX_RELAYED_COPIES: usize = 8;
pub(crate) const SINGLE_REQUEST_LIMIT: Duration = Duration::from_secs(5);
/// Where a path in doubt is tried. No namespace has this name, and nothing is ever stored there.
const CHECKED_KEY: &str = "namespaces/~check";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A busy store may need longer for a full batch than any request gets. It is then sent this many at a time.
const KEYS_PER_SLOW_DELETION: usize = 32;
/// After so many failed calls a deletion stops. Finding one key in a full batch takes up to twenty.
const MAX_FAILED_DELETIONS: usize = 32;
/// Work that has not begun is refused if its first request would wait longer for the throttle.
const MAX_WAIT_TO_BEGIN: Duration = Duration::from_secs(1);
/// One call that counts no bytes against the window.
pub(crate) const NO_BYTES: Cost = Cost { requests: 1, bytes: 0 };

pub(crate) struct Kinds {
    get: Kind,
    background: Kind,
    replay: Kind,
    range: Kind,
    deferrable: Kind,
    download: Kind,
    pub conditional: Kind,
    put: Kind,
    large_put: Kind,
    copy: Kind,
    delete: Kind,
    list: Kind,
}

/// Objects that are asked for in order, and that have about the same size until one is absent.
#[derive(Default)]
struct Run {
    /// Held by the read that is next in the queue. The rest wait here, and learn of sizes meanwhile.
    front: tokio::sync::Mutex<()>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    objects: u64,
    bytes: u64,
    has_ended: bool,
}

impl Seen {
    fn next_cost(&self) -> Cost {
        if self.has_ended { NO_BYTES } else { read_cost(self.bytes / self.objects.max(1)) }
    }

    fn note(&mut self, found: Option<&Object>) {
        let Some(object) = found else { return self.has_ended = true };
        self.objects += 1;
        self.bytes += object.body.len() as u64;
    }
}

/// A store with retries, hedging, time limits and metrics. Cheap to clone.
#[derive(Clone)]
pub struct Bucket {
    pub(crate) host: Host,
    pub(crate) store: Arc<dyn Store>,
    pub(crate) kinds: Arc<Kinds>,
    pub(crate) link: Arc<Link>,
    run: Option<Arc<Run>>,
    is_sparing: bool,
    is_in_background: bool,
    room: Arc<Room>,
    relays: Arc<Semaphore>,
    pub(crate) doubt: Doubt,
    pub(crate) recent_swaps: Arc<Mutex<RecentSwaps>>,
}

impl Bucket {
    /// Wraps `store`.
    pub fn new(host: Host, store: Arc<dyn Store>) -> Self {
        let (read, write) = (Some(Access::Read), Some(Access::Write));
        let kinds = Kinds {
            get: Kind::new("get", Priority::Lookup, read, 1),
            background: Kind::new("background_get", Priority::Upkeep, None, 2),
            replay: Kind::new("replay", Priority::Replay, read, 1),
            range: Kind::new("range", Priority::Range, read, 1),
            deferrable: Kind::new("range", Priority::Deferrable, read, 1),
            download: Kind::new("download", Priority::Fill, read, 3),
            conditional: Kind::new("conditional_put", Priority::Commit, write, 1),
            put: Kind::new("put", Priority::Commit, write, 1),
            large_put: Kind::new("large_put", Priority::Write, None, 10),
            copy: Kind::new("copy", Priority::Upkeep, None, 10),
            delete: Kind::new("delete", Priority::Upkeep, None, 2),
            list: Kind::new("list", Priority::Upkeep, None, 4),
        };
        let recent_swaps = Arc::new(Mutex::new(RecentSwaps::new(store.rewrite_interval())));
        Self {
            host,
            store,
            kinds: Arc::new(kinds),
            link: Arc::new(Link::new()),
            run: None,
            is_sparing: false,
            is_in_background: false,
            room: Arc::new(Room::new()),
            relays: Arc::new(Semaphore::new(MAX_RELAYED_COPIES)),
            doubt: Doubt::default(),
            recent_swaps,
        }
    }

    /// The same bucket, for [getting](Self::get) one run of log entries in order. They may be many
    /// and large, so each counts against the window with the mean size of those before it.
    pub fn replaying(&self) -> Self {
        Self { run: Some(Arc::default()), ..self.clone() }
    }

    /// As [`Self::replaying`], for objects whose memory nobody has made room for. Large ones take turns, and
    /// each costs a few more requests. The caller must not keep their bytes.
    pub fn sparing(&self) -> Self {
        Self { is_sparing: true, ..self.replaying() }
    }

    /// The same bucket, for [getting](Self::get) small objects that nobody waits for. Those reads give way to all others.
    pub fn in_background(&self) -> Self {
        Self { is_in_background: true, ..self.clone() }
    }

    /// The queue in which every call takes its turn. A caller that has a priority of its own, or may
    /// change its mind while it waits, enters by itself. Reads cost what [`read_cost`] says.
    pub fn queue(&self) -> &Queue {
        &self.link.queue
    }

    /// Lowers the limits on reads of segments, so that their bodies and their connections' buffers take
    /// about `memory_bytes` at most.
    pub fn limit_reads(&self, memory_bytes: u64) {
        self.link.limit_reads(memory_bytes);
    }

    /// How well this process reaches the bucket. While there is trouble, asking also tries the path
    /// once a second, so that a process which has been relieved of all work is seen to recover.
    pub fn health(&self) -> Health {
        let mut monitor = self.link.monitor.lock();
        let health = monitor.health();
        if !monitor.is_checking && monitor.is_in_doubt(self.host.now()) {
            monitor.is_checking = true;
            drop(monitor);
            self.host.detach(self.clone().check_path());
        }
        health
    }

    /// The trial for the last request that has failed since this was last called.
    pub fn take_trial(&self) -> Option<Trial> {
        self.link.monitor.lock().trial.take()
    }

    /// Passes a call's `outcome` on, and keeps its `trial` if it has failed.
    pub(crate) fn note_outcome<T>(
        &self,
        outcome: Result<T, Unreachable>,
        trial: impl FnOnce() -> Option<Trial>,
    ) -> Result<T, Unreachable> {
        let has_failed = outcome.as_ref().is_err_and(|error| !error.is_key_refused);
        if let Some(trial) = has_failed.then(trial).flatten() {
            self.link.monitor.lock().trial = Some(trial);
        }
        outcome
    }

    /// Whether the bytes of several reads keep arriving. A small read that is late is then only behind them.
    pub fn is_receiving(&self) -> bool {
        self.link.transfers.are_arriving(self.host.now())
    }

    /// Whether the store as a whole limits this process's rate of requests, or did a few seconds ago. It is not
    /// while the store serves none at all. Work that can do with fewer requests should then make fewer.
    pub fn is_throttled(&self) -> bool {
        self.link.throttle.is_on(self.host.now())
    }

    /// Whether the store throttles, or its answers have just become late. A burst of requests would make that worse.
    pub fn is_congested(&self) -> bool {
        self.is_throttled() || self.link.throttle.is_late()
    }

    /// Whether the store has just refused or queued a request, and served one in the last few seconds. A read of
    /// the roster that brings nothing then says little of this process's path.
    pub fn is_objecting(&self) -> bool {
        self.link.throttle.is_objecting(self.host.now())
    }

    /// When a process that `began` to wait for the bucket then should give up, if its `patience` is for a store that
    /// is silent or fails. One that throttles would only be asked for more by a process that exits and starts again.
    pub fn gives_up_at(&self, began: Instant, patience: Duration) -> Instant {
        began.max(self.link.throttle.last_objection()) + patience
    }

    /// Refuses work of this `priority` before it begins, if the throttle holds up so much that it could not end soon.
    pub fn admit(&self, priority: Priority) -> Result<(), Unreachable> {
        if self.would_admit(priority) { Ok(()) } else { Err(Unreachable::shed()) }
    }

    /// The same question, for work that will ask again.
    pub fn would_admit(&self, priority: Priority) -> bool {
        self.link.throttle.wait(priority, self.host.now()) <= MAX_WAIT_TO_BEGIN
    }

    /// The calls' outcomes are noted like those of any others.
    async fn check_path(self) {
        let never = Precondition::Matches(Tag("1".into()));
        let write = self.expect_refusal(CHECKED_KEY, never, "If-Match accepted an absent key");
        let _ = futures::join!(self.get(CHECKED_KEY), write);
        self.host.sleep(CHECK_INTERVAL).await;
        self.link.monitor.lock().is_checking = false;
    }

    /// The same bucket, raising `doubt` whenever one of its PUTs may yet land unobserved.
    pub fn reporting_to(&self, doubt: &Doubt) -> Self {
        Self { doubt: doubt.clone(), ..self.clone() }
    }

    /// The same bucket, but what it writes or copies is under this `encryption`. It fails if the store has no such keys.
    pub fn encrypting(&self, encryption: &Encryption) -> Result<Self, Error> {
        let Some(key) = encryption else { return Ok(self.clone()) };
        let refusal = || Error::KeyRefused("this kind of store takes no such key".into());
        Ok(Self { store: self.store.encrypting(key).ok_or_else(refusal)?, ..self.clone() })
    }

    /// The refusal of new rows that would take so many `bytes`, if the store has no [room](Store::spare_bytes) for them.
    pub fn check_room(&self, bytes: u64) -> Result<(), Error> {
        (self.store.spare_bytes() > bytes).then_some(()).ok_or_else(|| Error::Overloaded {
            reason: "the server's drive is nearly full: make room, or delete a namespace".into(),
            retry_after: RETRY_WHEN_FULL_AFTER,
        })
    }

    /// See [`Store::location`].
    pub fn location(&self) -> String {
        self.store.location()
    }

    /// This machine's time of day, corrected as far as [the store's](Store::time_of_day) shows it to be wrong.
    pub fn time_of_day(&self) -> i64 {
        let own = self.host.wall_time();
        self.store.time_of_day().map_or(own, |it| own.clamp(*it.start(), *it.end()))
    }

    /// See [`Store::old_versions`].
    pub fn old_versions(&self) -> crate::OldVersions {
        self.store.old_versions()
    }

    /// See [`Store::keeps_versions`].
    pub async fn keeps_versions(&self) -> Result<bool, Unreachable> {
        self.once(self.store.keeps_versions()).await
    }

    /// The whole object, as of some moment during the call. Hedged.
    pub async fn get(&self, key: &str) -> Result<Option<Object>, Unreachable> {
        self.get_watched(key, &Progress::default()).await
    }

    /// As `get`, noting the object's size in `progress` as soon as that is known.
    pub async fn get_watched(
        &self,
        key: &str,
        progress: &Progress,
    ) -> Result<Option<Object>, Unreachable> {
        let Some(run) = &self.run else {
            let attempt = || self.store.get_watched(key, None, progress);
            let kind = if self.is_in_background { &self.kinds.background } else { &self.kinds.get };
            return self.call(kind, key, progress, attempt).await;
        };
        let read = |limit: Option<u64>| self.get_in_run(run, key, limit.map(|it| 0..it), progress);
        if self.is_sparing { self.room.get(read).boxed().await } else { read(None).await }
    }

    async fn get_in_run(
        &self,
        run: &Run,
        key: &str,
        range: Option<Range<u64>>,
        progress: &Progress,
    ) -> Result<Option<Object>, Unreachable> {
        let front = run.front.lock().await;
        let cost = run.seen.lock().next_cost();
        let _permit = self.turn(&self.kinds.replay, cost).await?;
        drop(front);
        let found = self.transfer(&self.kinds.replay, key, range, progress).await?;
        run.seen.lock().note(found.as_ref());
        Ok(found)
    }

    /// As `get`, but exactly one request, with a time limit. It never queues, nor waits for the throttle.
    pub async fn get_once(&self, key: &str) -> Result<Option<Object>, Unreachable> {
        self.get_range_once(key, None).await
    }

    /// As [`Self::get_once`], for the `range` if there is one.
    pub async fn get_range_once(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, Unreachable> {
        counter!("freshet_bucket_requests_total", "kind" => "get_once", "cause" => "first")
            .increment(1);
        let sent = self.host.now();
        self.link.throttle.charge(EVERYWHERE, sent);
        let numbered = self.link.throttle.number(sent);
        let (mut read, limit) = (self.store.get(key, range), sent + SINGLE_REQUEST_LIMIT);
        let late_at = limit.min(sent + self.link.transfers.late_after());
        let mut reply = self.host.until(late_at, &mut read).await;
        if reply.is_err() {
            self.link.note_late(sent, self.host.now());
            reply = self.host.until(limit, read).await;
        }
        self.link.transfers.note_end(sent, matches!(reply, Ok(Ok(_))), self.host.now());
        let reply = reply.unwrap_or_else(|_| Err(StoreError::Failed(NO_REPLY.into())));
        // A refusal comes at once, so it would make the store seem quick.
        if !matches!(reply, Err(StoreError::Throttled(_))) {
            self.link.monitor.lock().note_delay(self.host.now() - sent);
        }
        self.link.throttle.note(EVERYWHERE, &reply, true, numbered, self.host.now());
        reply.map_err(|error| {
            counter!("freshet_bucket_calls_failed_total", "kind" => "get_once").increment(1);
            Unreachable::new(error.to_string())
        })
    }

    /// Exactly one PUT of a small object, with a time limit. If it fails, it may be applied all the same.
    /// It never queues, and does not count towards [`Self::health`].
    pub async fn put_once(
        &self,
        key: &str,
        body: Bytes,
        when: Precondition,
    ) -> Result<Tag, Unreachable> {
        counter!("freshet_bucket_requests_total", "kind" => "put_once", "cause" => "first")
            .increment(1);
        self.link.throttle.charge(key, self.host.now());
        self.once(self.store.put(key, body, when)).await
    }

    async fn once<T>(
        &self,
        request: BoxFuture<'_, Result<T, StoreError>>,
    ) -> Result<T, Unreachable> {
        let reply = self.host.timeout(SINGLE_REQUEST_LIMIT, request).await;
        let reply = reply.unwrap_or_else(|_| Err(StoreError::Failed(NO_REPLY.into())));
        reply.map_err(|error| Unreachable::new(error.to_string()))
    }

    /// Part of an immutable object, cut short at its end. Hedged; a large range is read as
    /// parallel parts.
    pub async fn get_range(
        &self,
        key: &str,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Unreachable> {
        // A replay peeks at each slot's mirror. A small node has few places for ranges, since their bodies can be large.
        if self.run.is_some() && (1..=MIN_READ_BYTES).contains(&range.end) {
            let (kind, progress) = (&self.kinds.replay, &Progress::default());
            let _permit = self.turn(kind, NO_BYTES).await?;
            return Ok(self.transfer(kind, key, Some(range), progress).await?.map(|it| it.body));
        }
        self.get_parts((&self.kinds.range, PART_BYTES), None, key, range).await
    }

    /// As `get_range`, in a turn that the caller has got from the [queue](Self::queue). Only the first
    /// part goes in that turn, and any others queue by themselves.
    pub async fn get_range_in_turn(
        &self,
        permit: &Permit,
        key: &str,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Unreachable> {
        let parts = match permit.priority() {
            Priority::Fill | Priority::AwaitedFill => {
                (&self.kinds.download, MAX_DOWNLOAD_PART_BYTES)
            }
            Priority::Deferrable => (&self.kinds.deferrable, PART_BYTES),
            _ => (&self.kinds.range, PART_BYTES),
        };
        self.get_parts(parts, Some(permit), key, range).await
    }

    /// How much a fill should ask for in its next turn. It is less on a slow link, or with little memory.
    pub fn download_part_bytes(&self) -> u64 {
        let share = self.link.queue.capacity_bytes(Priority::Fill) / MIN_DOWNLOAD_PARTS_IN_FLIGHT;
        if share >= MAX_DOWNLOAD_PART_BYTES { MAX_DOWNLOAD_PART_BYTES } else { PART_BYTES }
    }

    async fn get_parts(
        &self,
        (kind, part_bytes): (&Kind, u64),
        first_turn: Option<&Permit>,
        key: &str,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Unreachable> {
        // One part waits at a time, so a small read is never behind all of a large one.
        let front = &tokio::sync::Mutex::new(());
        let read = |start: u64| async move {
            let end = range.end.min(start.saturating_add(part_bytes));
            let mut _own_turn = None;
            if start > range.start || first_turn.is_none() {
                let _front = front.lock().await;
                _own_turn = Some(self.turn(&self.kinds.range, read_cost(end - start)).await?);
            }
            let progress = Progress::of_size(end - start);
            Ok((end - start, self.transfer(kind, key, Some(start..end), &progress).await?))
        };
        let starts = (range.start..range.end).step_by(part_bytes as usize);
        let mut reads = stream::iter(starts).map(read).buffered(PARTS_IN_FLIGHT);
        let mut parts = Vec::new();
        while let Some((asked_bytes, part)) = reads.try_next().await? {
            let Some(Object { body, .. }) = part else { return Ok(None) };
            let at_end = (body.len() as u64) < asked_bytes;
            parts.push(body);
            if at_end {
                break;
            }
        }
        if parts.len() <= 1 {
            return Ok(Some(parts.pop().unwrap_or_default()));
        }
        Ok(Some(self.host.compute(Lane::Write, move || parts.concat().into()).await))
    }

    /// Stores an object under a fresh name; a large one in parallel parts.
    pub async fn put(&self, key: &str, body: Bytes) -> Result<(), Unreachable> {
        let size = Progress::of_size(body.len() as u64);
        let stored = if body.len() >= LARGE_PUT_BYTES {
            let attempt = || self.doubt.watch(self.store.put_large(key, body.clone(), &size));
            self.call(&self.kinds.large_put, key, &size, attempt).await
        } else {
            let attempt =
                || self.doubt.watch(self.store.put(key, body.clone(), Precondition::None));
            self.call(&self.kinds.put, key, &size, attempt).await.map(drop)
        };
        self.note_outcome(stored, || Trial::of_write(key, body.len()))
    }

    /// Has the store copy an immutable object of `bytes` to a fresh name. False if it is absent.
    pub async fn copy(&self, from: &str, to: &str, bytes: u64) -> Result<bool, Unreachable> {
        let _relay =
            if self.store.relays_copies() { self.relays.acquire().await.ok() } else { None };
        let attempt = || self.doubt.watch(self.store.copy(from, to));
        self.call(&self.kinds.copy, to, &Progress::of_size(bytes), attempt).await
    }

    /// Deletes the keys; absent ones are no error.
    pub async fn delete(&self, keys: &[String]) -> Result<(), Unreachable> {
        let (mut keys, mut size) = (keys, self.store.keys_per_deletion());
        while !keys.is_empty() {
            let (batch, rest) = keys.split_at(size.min(keys.len()));
            let attempt = || self.store.delete(batch);
            match self.call(&self.kinds.delete, &batch[0], &Progress::default(), attempt).await {
                Ok(()) => keys = rest,
                Err(error) if error.reason == NO_REPLY && batch.len() > KEYS_PER_SLOW_DELETION => {
                    size = KEYS_PER_SLOW_DELETION;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Deletes as many of the keys as it can, and gives the indexes of those that may remain.
    ///
    /// A store may refuse one key for good, and with it the whole request. So a batch that fails is
    /// halved until that key is alone. It starts at random, or many such keys could hide the rest.
    pub async fn delete_where_possible(&self, keys: &[String]) -> Vec<usize> {
        if self.delete(keys).await.is_ok() {
            return Vec::new();
        }
        let mut untried = Vec::from_iter(0..keys.len());
        untried.rotate_left((self.host.random() % keys.len() as u64) as usize);
        let (mut untried, mut refused, mut failures) = (&untried[..], Vec::new(), 1);
        let most = self.store.keys_per_deletion();
        let mut size = most.min(keys.len().div_ceil(2));
        while !untried.is_empty() && failures < MAX_FAILED_DELETIONS {
            let (batch, rest) = untried.split_at(size.min(untried.len()));
            let batch_keys = Vec::from_iter(batch.iter().map(|index| keys[*index].clone()));
            let is_deleted = self.delete(&batch_keys).await.is_ok();
            failures += usize::from(!is_deleted);
            match (is_deleted, batch) {
                (true, _) => (untried, size) = (rest, most.min(size * 2)),
                (false, [index]) => {
                    refused.push(*index);
                    untried = rest;
                }
                (false, _) => size = batch.len() / 2,
            }
        }
        [&refused, untried].concat()
    }

    /// Up to `limit` (at most 1,000) keys with `prefix` after `after`, in byte order; fewer only
    /// at the end.
    pub async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Listed>, Unreachable> {
        let attempt = || self.store.list(prefix, after, limit.min(KEYS_PER_REQUEST));
        self.call(&self.kinds.list, prefix, &Progress::default(), attempt).await
    }

    pub(crate) async fn turn(&self, kind: &Kind, cost: Cost) -> Result<Permit, Unreachable> {
        attempts::turn(&self.host, &self.link, kind, cost).await
    }

    /// Takes a turn that counts no bytes, and repeats `attempt` until one succeeds.
    pub(crate) async fn call<'a, T>(
        &self,
        kind: &Kind,
        key: &str,
        progress: &Progress,
        attempt: impl Fn() -> BoxFuture<'a, Result<T, StoreError>>,
    ) -> Result<T, Unreachable> {
        let _permit = self.turn(kind, NO_BYTES).await?;
        Attempts::start(&self.host, &self.link, kind, key, progress, |_| attempt()).success().await
    }

    /// It is boxed, or its callers' futures would be nested too deeply for the compiler.
    fn transfer<'a>(
        &'a self,
        kind: &'a Kind,
        key: &'a str,
        range: Option<Range<u64>>,
        progress: &'a Progress,
    ) -> BoxFuture<'a, Result<Option<Object>, Unreachable>> {
        let attempt = move || self.store.get_watched(key, range.clone(), progress);
        let transfer = attempts::transfer(&self.host, &self.link, kind, key, progress, attempt);
        transfer.map(|read| self.note_outcome(read, || Trial::of_read(key))).boxed()
    }
}
