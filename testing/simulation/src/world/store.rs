//! The bucket, with every misbehaviour that a strongly consistent store is allowed.
//!
//! A write, once sent, has a life of its own: it may be applied after its sender was told that it
//! failed, gave up, or died.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_bucket::{
    Bucket, Listed, MemoryStore, Object, Precondition, Progress, Store, StoreError, Tag,
};
use freshet_cluster::{Member, PULSES_PREFIX, ROSTER_FLOOR_KEY, ROSTER_KEY, Roster};
use freshet_emulator::{RateLimit, Turns};
use freshet_format::{Block, BlockKey, ObjectId, envelope};
use freshet_host::Host;
use freshet_model::{CustomerKey, Encryption, Name};
use freshet_storage::head::{Head, HeadSummary};
use freshet_storage::log::Record;
use freshet_storage::paths::{self, Part};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::customer_keys::{CustomerKeys, ReadFailure};
use super::deletions::{STORE_CLOCK_TOLERANCE, check_deletion_is_kept};
use super::log::is_rubbish;
use super::steps::{Passage, check_generation};
use super::{Phase, Place, World, ms};
use crate::versions::{self, Versions};

const LISTING_SLOWNESS: u32 = 10;
const LONGEST_SLOW_LEG: Duration = ms(3_000);
const LATEST_LANDING: Duration = ms(15_000);

/// How the bucket behaves. The numbers are chances for each request.
#[derive(Clone, Debug)]
pub struct Weather {
    /// The usual round trip, in milliseconds.
    pub latency_ms: RangeInclusive<u64>,
    /// The request or its reply takes up to seconds.
    pub slow: f64,
    /// A 503, with nothing done.
    pub unavailable: f64,
    /// A conditional write gets a 409, with nothing done.
    pub conflict: f64,
    /// A write is applied, and its reply lost.
    pub lost_reply: f64,
    /// A write fails, and is applied later.
    pub late_landing: f64,
    /// What each process can send and receive in all, if there is a limit.
    pub bytes_per_second: Option<u64>,
    /// The same for the store, with all processes together.
    pub total_bytes_per_second: Option<u64>,
}

impl Weather {
    /// No faults, at this latency.
    pub fn fair(latency_ms: RangeInclusive<u64>) -> Self {
        let none = 0.0;
        Self {
            latency_ms,
            slow: none,
            unavailable: none,
            conflict: none,
            lost_reply: none,
            late_landing: none,
            bytes_per_second: None,
            total_bytes_per_second: None,
        }
    }
}

/// A kind of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "they are S3's")]
pub enum Verb {
    Get,
    Put,
    Delete,
    List,
}

/// A request, as it was sent.
#[derive(Clone, Debug)]
pub struct Request {
    /// When.
    pub at: Duration,
    /// The address of the process that sent it.
    pub from: usize,
    /// Its kind.
    pub verb: Verb,
    /// Its key or prefix; the first key of a delete.
    pub key: String,
}

impl Request {
    /// Whether it is one of those that each process makes at a fixed rate, whatever it serves.
    pub fn is_for_membership(&self) -> bool {
        [ROSTER_KEY, ROSTER_FLOOR_KEY].contains(&&*self.key)
            || self.verb == Verb::Put && self.key.starts_with(PULSES_PREFIX)
    }
}

/// The bucket's contents and conduct.
pub struct Storage {
    /// The objects. Using them directly takes no time and meets no fault.
    pub objects: Arc<MemoryStore>,
    /// The addresses whose endpoints lead to another store.
    elsewhere: Mutex<BTreeMap<usize, Arc<MemoryStore>>>,
    weather: Mutex<Weather>,
    requests: Mutex<Vec<Request>>,
    /// By the address of the process that read them.
    downloaded_bytes: Mutex<BTreeMap<usize, usize>>,
    /// Each time that a head was about to be swapped, with the segments that it named.
    past_heads: Mutex<Vec<(Duration, Vec<String>)>>,
    /// Each segment that was ever uploaded, by its key.
    uploads: Mutex<BTreeMap<String, Upload>>,
    /// What the next read of each key is told, in place of the truth.
    lies: Mutex<BTreeMap<String, Option<Bytes>>>,
    locked: Mutex<BTreeSet<String>>,
    refused_prefix: Mutex<Option<&'static str>>,
    hides_folders: Mutex<bool>,
    throttle: Mutex<Throttle>,
    rate_limit: Mutex<Option<(RateLimit, Turns)>>,
    /// How many requests that limit has refused.
    excess_requests: AtomicUsize,
    /// Which keys it refuses.
    pub customer_keys: CustomerKeys,
    /// The first keys of the log slots that a fault has harmed.
    pub(super) spoilt_slots: Mutex<BTreeSet<String>>,
}

struct Upload {
    landed: Duration,
    /// Only its checksum shows the id of the segment's contents.
    first_block: Vec<u8>,
    versions: Versions,
}

impl Upload {
    fn of(body: &[u8], landed: Duration) -> Self {
        let first_block = Block::stored_bytes(body).and_then(|end| body.get(..end));
        let first_block = first_block.unwrap_or_default().to_vec();
        Self { landed, first_block, versions: versions::in_segment(body) }
    }
}

/// A limit on how often one key is written.
#[derive(Default)]
struct Throttle {
    prefix: &'static str,
    interval: Duration,
    /// When each key under the prefix last took a write.
    written: BTreeMap<String, Duration>,
}

impl Throttle {
    fn admits(&mut self, key: &str, now: Duration) -> bool {
        if self.interval.is_zero() || !key.starts_with(self.prefix) {
            return true;
        }
        let is_rested = self.written.get(key).is_none_or(|then| now >= *then + self.interval);
        if is_rested {
            self.written.insert(key.to_owned(), now);
        }
        is_rested
    }
}

impl Default for Storage {
    fn default() -> Self {
        let weather = Mutex::new(Weather::fair(100..=200));
        Self {
            objects: Arc::default(),
            elsewhere: Mutex::default(),
            weather,
            requests: Mutex::default(),
            downloaded_bytes: Mutex::default(),
            past_heads: Mutex::default(),
            uploads: Mutex::default(),
            lies: Mutex::default(),
            locked: Mutex::default(),
            refused_prefix: Mutex::default(),
            hides_folders: Mutex::default(),
            throttle: Mutex::default(),
            rate_limit: Mutex::default(),
            excess_requests: AtomicUsize::new(0),
            customer_keys: CustomerKeys::default(),
            spoilt_slots: Mutex::default(),
        }
    }
}

impl Storage {
    /// Disables a customer's key, or enables it again.
    pub fn set_revoked(&self, key: &str, is_revoked: bool) {
        self.customer_keys.set_revoked(key, is_revoked);
    }

    /// Lets each key under `prefix` take one write in `interval`, and fails the rest. Processes that
    /// start under a limit on all keys know of it, as they do on Google's store.
    pub fn throttle(&self, prefix: &'static str, interval: Duration) {
        *self.throttle.lock() = Throttle { prefix, interval, written: BTreeMap::new() };
    }

    /// From now on it serves so many requests a second, or with 0 any number. It refuses the rest, unless it `queues`.
    pub fn limit_rate(&self, per_second: u32, queues: bool) {
        let limit = per_second.try_into().ok().map(|per_second| RateLimit { per_second, queues });
        let mut in_force = self.rate_limit.lock();
        let turns = in_force.take().map(|(_, turns)| turns).unwrap_or_default();
        *in_force = limit.map(|limit| (limit, turns));
    }

    /// How many requests were told to slow down since this was last called.
    pub fn take_excess_requests(&self) -> usize {
        self.excess_requests.swap(0, Ordering::Relaxed)
    }

    /// False if the request is refused.
    async fn await_turn(&self, now: Duration) -> bool {
        let booked = self.rate_limit.lock().as_mut().map(|(limit, turns)| turns.book(*limit, now));
        match booked {
            Some(Some(wait)) if !wait.is_zero() => sleep(wait).await,
            Some(None) => _ = self.excess_requests.fetch_add(1, Ordering::Relaxed),
            _ => {}
        }
        booked != Some(None)
    }

    /// From now on, every PUT under that prefix fails, and no other does.
    pub fn refuse_writes_under(&self, prefix: Option<&'static str>) {
        *self.refused_prefix.lock() = prefix;
    }

    /// From now on, the listing of all markers leaves out the folders that SeaweedFS does.
    pub fn hide_folders(&self) {
        *self.hides_folders.lock() = true;
    }

    /// From now on, a request to delete any of `keys` fails as a whole, and no other does.
    pub fn lock_against_deletion(&self, keys: BTreeSet<String>) {
        *self.locked.lock() = keys;
    }

    /// Changes the bucket's conduct from now on.
    pub fn set_weather(&self, weather: Weather) {
        *self.weather.lock() = weather;
    }

    /// Another store, which holds what this one does at this moment.
    pub fn copy(&self) -> Arc<MemoryStore> {
        let copy = MemoryStore::new();
        for (key, body) in self.objects.contents() {
            drop(copy.put(&key, body, Precondition::None).now_or_never());
        }
        Arc::new(copy)
    }

    /// From now on the endpoint of the processes at `address` leads to `store`.
    pub fn lead_to(&self, address: usize, store: Arc<MemoryStore>) {
        self.elsewhere.lock().insert(address, store);
    }

    fn objects_for(&self, address: usize) -> Arc<MemoryStore> {
        self.elsewhere.lock().get(&address).unwrap_or(&self.objects).clone()
    }

    /// The limits on each process's link and on the store's.
    pub(super) fn bandwidths(&self) -> [Option<u64>; 2] {
        let weather = self.weather.lock();
        [weather.bytes_per_second, weather.total_bytes_per_second]
    }

    /// The requests sent since this was last called.
    pub fn take_requests(&self) -> Vec<Request> {
        std::mem::take(&mut self.requests.lock())
    }

    /// How much the processes at `address` have read from the bucket so far.
    pub fn downloaded_bytes(&self, address: usize) -> usize {
        self.downloaded_bytes.lock().get(&address).copied().unwrap_or(0)
    }

    /// An object's body at this moment.
    pub fn read(&self, key: &str) -> Option<Bytes> {
        Some(self.objects.get(key, None).now_or_never()?.ok()??.body)
    }

    /// Replaces or removes just one object, behind the cluster's back.
    pub fn overwrite_one(&self, key: &str, body: Option<Bytes>) {
        match body {
            Some(body) => drop(self.objects.put(key, body, Precondition::None).now_or_never()),
            None => drop(self.objects.delete(&[key.into()]).now_or_never()),
        }
    }

    /// Answers the next read of `key` with `body`, which no store is allowed to do.
    pub fn lie_once(&self, key: &str, body: Option<Bytes>) {
        self.lies.lock().insert(key.into(), body);
    }

    /// Every object, with log entries uncompressed, so that a search of the bytes finds every row.
    pub fn plain_contents(&self) -> BTreeMap<String, Bytes> {
        let plain = |key: &str, body: &[u8]| {
            let name = Name::new(key.split('/').nth(1)?).ok()?;
            let Part::Log(position) = Part::parse(&name, key)? else { return None };
            if is_rubbish(body) {
                return None;
            }
            // Passing over an entry would hide the rows that it holds compressed.
            Some(Record::decode(body, position).expect("log entries are sound").encode())
        };
        let mut objects = self.objects.contents();
        for (key, body) in &mut objects {
            *body = plain(key, body).unwrap_or_else(|| body.clone());
        }
        objects
    }

    /// The keys of the segments that the namespace's head names at this moment.
    pub fn named_segments(&self, namespace: &str) -> Vec<String> {
        self.try_named_segments(namespace).expect("heads are sound")
    }

    /// `None` if a story has damaged the head.
    fn try_named_segments(&self, namespace: &str) -> Option<Vec<String>> {
        let name = Name::new(namespace).expect("the name is valid");
        let Some(body) = self.read(&paths::head(&name)) else { return Some(Vec::new()) };
        let head = Head::decode(&body).ok()?;
        Some(head.segments().iter().map(|info| Part::Segment(info.object).key(&name)).collect())
    }

    /// Whether a head has named the segment at `key` of `namespace`, at any time `since` then.
    pub(crate) fn was_named_since(&self, namespace: &str, key: &str, since: Duration) -> bool {
        let names = |named: &[String]| named.iter().any(|it| it == key);
        self.past_heads.lock().iter().any(|(time, named)| *time >= since && names(named))
            || names(&self.named_segments(namespace))
    }

    /// Whether the segment at `key` was uploaded `since` then, and no head has ever named it.
    pub(crate) fn is_unpublished_since(&self, namespace: &str, key: &str, since: Duration) -> bool {
        let landed = self.uploads.lock().get(key).map(|upload| upload.landed);
        landed >= Some(since) && !self.was_named_since(namespace, key, Duration::ZERO)
    }

    /// What the segment with these contents held, even if it has been deleted since.
    pub(crate) fn versions_in(&self, contents: ObjectId) -> Option<Versions> {
        let (uploads, start) = (self.uploads.lock(), BlockKey { object: contents, offset: 0 });
        let upload = uploads.values().find(|it| Block::verify(start, &it.first_block).is_ok());
        upload.map(|upload| upload.versions.clone())
    }

    /// The roster at this moment.
    pub fn roster(&self) -> Option<Roster> {
        envelope::decode(&self.read(ROSTER_KEY)?).ok()
    }
}

impl World {
    /// The bucket as the process at `address` reaches it.
    pub fn bucket(self: &Arc<Self>, address: usize, host: &Host) -> Bucket {
        let connection = Connection { world: self.clone(), address, encryption: None };
        Bucket::new(host.clone(), Arc::new(connection))
    }

    /// Evicts the process at `address` for no reason, as a failure detector is allowed to.
    pub fn evict(&self, address: usize) {
        self.change_roster(|roster| {
            let is_there = |member: &mut Member| member.address == address.to_string();
            roster.former_members.extend(roster.members.extract_if(.., is_there));
            roster.forget_fenced();
            roster.has_lost_nodes = true;
        });
    }

    /// Saves the next version of the roster, if there is one.
    pub fn change_roster(&self, change: impl FnOnce(&mut Roster)) {
        let Some(mut roster) = self.storage.roster() else { return };
        change(&mut roster);
        roster.version.0 += 1;
        roster.nonce = self.dice.bits();
        self.storage.overwrite(ROSTER_KEY, Some(envelope::encode(&roster)));
    }
}

/// One request's way to the bucket and back.
struct Trip {
    passage: Passage,
    body_bytes: usize,
    legs: [Duration; 2],
}

#[derive(Clone)]
struct Connection {
    world: Arc<World>,
    address: usize,
    /// That of the objects which it writes.
    encryption: Encryption,
}

impl Connection {
    fn happens(&self, chance: impl Fn(&Weather) -> f64) -> bool {
        self.world.dice.chance(chance(&self.world.storage.weather.lock()))
    }

    fn place(&self) -> Place {
        Place::Process(self.address)
    }

    /// Records a request, and decides how long it and its reply will travel.
    fn send(&self, verb: Verb, key: &str, body: &[u8]) -> Trip {
        let (world, dice) = (&self.world, &self.world.dice);
        world.note((self.place(), verb, key));
        world.storage.requests.lock().push(Request {
            at: world.now(),
            from: self.address,
            verb,
            key: key.into(),
        });
        let latency = dice.millis(world.storage.weather.lock().latency_ms.clone());
        let latency = latency * if verb == Verb::List { LISTING_SLOWNESS } else { 1 };
        let outward = dice.millis(0..=latency.as_millis() as u64);
        let mut legs = [outward, latency - outward];
        if self.happens(|weather| weather.slow) {
            legs[dice.pick(&[0, 1])] += dice.millis(0..=LONGEST_SLOW_LEG.as_millis() as u64);
        }
        Trip {
            passage: world.classify(self.address, verb, key, body),
            body_bytes: body.len(),
            legs,
        }
    }

    async fn round_trip<T>(
        &self,
        Trip { passage, body_bytes, legs: [outward, homeward] }: Trip,
        apply: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        self.world.transfer(self.address, body_bytes, drop).await;
        sleep(outward).await;
        self.world.network.cross(self.place(), Place::Bucket).await;
        if !self.world.storage.await_turn(self.world.now()).await {
            self.world.network.cross(Place::Bucket, self.place()).await;
            return Err(StoreError::Throttled("503 SlowDown".into()));
        }
        let is_unavailable = !self.world.pass(&passage, Phase::Before).await
            || self.happens(|weather| weather.unavailable);
        let outcome = if is_unavailable { Err(failed("503")) } else { apply.await };
        let is_heard = self.world.pass(&passage, Phase::After).await;
        sleep(homeward).await;
        self.world.network.cross(Place::Bucket, self.place()).await;
        if is_heard { outcome } else { Err(failed("reset")) }
    }

    async fn write<T: Send + 'static>(
        &self,
        mut trip: Trip,
        apply: impl Future<Output = Result<T, StoreError>> + Send + 'static,
    ) -> Result<T, StoreError> {
        let (this, usual) = (self.clone(), trip.legs[0] + trip.legs[1]);
        let is_late = self.happens(|weather| weather.late_landing);
        if is_late {
            trip.legs[0] += usual + self.world.dice.span(LATEST_LANDING);
        }
        let request = tokio::spawn(async move { this.round_trip(trip, apply).await });
        if is_late {
            sleep(usual).await;
            return Err(failed("timed out"));
        }
        let outcome = request.await.unwrap_or_else(|_| Err(failed("the world ended")));
        if self.happens(|weather| weather.lost_reply) { Err(failed("reset")) } else { outcome }
    }
}

fn true_time(world: &World) -> i64 {
    super::machine::WALL_TIME_AT_START_MS + world.now().as_millis() as i64
}

fn failed(reason: &str) -> StoreError {
    StoreError::Failed(reason.into())
}

#[async_trait]
impl Store for Connection {
    fn time_of_day(&self) -> Option<RangeInclusive<i64>> {
        let (time, tolerance) = (true_time(&self.world), STORE_CLOCK_TOLERANCE.as_millis() as i64);
        Some(time - tolerance..=time + tolerance)
    }

    fn encrypting(&self, key: &Arc<CustomerKey>) -> Option<Arc<dyn Store>> {
        Some(Arc::new(Self { encryption: Some(key.clone()), ..self.clone() }))
    }

    fn rewrite_interval(&self) -> Duration {
        let throttle = self.world.storage.throttle.lock();
        if throttle.prefix.is_empty() { throttle.interval } else { Duration::ZERO }
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, StoreError> {
        self.get_watched(key, range, &Progress::default()).await
    }

    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: &Progress,
    ) -> Result<Option<Object>, StoreError> {
        let get = async {
            self.world.storage.customer_keys.check_read(key)?;
            match self.world.storage.customer_keys.failure_of(key) {
                Some(ReadFailure::Unavailable(chance)) if self.world.dice.chance(chance) => {
                    return Err(failed("503"));
                }
                Some(ReadFailure::Hang) => std::future::pending().await,
                _ => {}
            }
            self.world.storage.objects_for(self.address).get(key, range).await
        };
        let mut outcome = self.round_trip(self.send(Verb::Get, key, &[]), get).await;
        if let Ok(Some(object)) = &outcome
            && let Some(lie) = self.world.storage.lies.lock().remove(key)
        {
            outcome = Ok(lie.map(|body| Object { body, tag: object.tag.clone() }));
        }
        if let Ok(Some(object)) = &outcome {
            *self.world.storage.downloaded_bytes.lock().entry(self.address).or_default() +=
                object.body.len();
            progress.announce(object.body.len() as u64);
            let moved = |bytes| progress.advance(bytes as u64);
            self.world.transfer(self.address, object.body.len(), moved).await;
        }
        if key == ROSTER_KEY || key == ROSTER_FLOOR_KEY {
            self.world.network.cross(Place::Roster, self.place()).await;
        }
        outcome
    }

    async fn put(&self, key: &str, body: Bytes, when: Precondition) -> Result<Tag, StoreError> {
        let (trip, key) = (self.send(Verb::Put, key, &body), key.to_owned());
        let conflicts = when != Precondition::None && self.happens(|weather| weather.conflict);
        let Self { world, address: from, encryption } = self.clone();
        world.note(&body);
        let apply = async move {
            if !world.storage.throttle.lock().admits(&key, world.now()) {
                return Err(StoreError::Throttled("429".into()));
            }
            if world.storage.refused_prefix.lock().is_some_and(|it| key.starts_with(it)) {
                return Err(failed("503"));
            }
            world.storage.customer_keys.check(&encryption)?;
            let namespace = key.strip_prefix(paths::HEADS);
            let named = namespace.and_then(|it| world.storage.try_named_segments(it));
            world.storage.past_heads.lock().extend(named.map(|named| (world.now(), named)));
            if key.contains("/segments/") {
                world.storage.uploads.lock().insert(key.clone(), Upload::of(&body, world.now()));
            }
            let objects = world.storage.objects_for(from);
            let heads = namespace.and_then(|_| {
                let old = objects.get(&key, None).now_or_never()?.ok()??;
                Some((old.body, body.clone()))
            });
            let put = objects.put(&key, body, when);
            let outcome = if conflicts { Err(StoreError::Refused) } else { put.await };
            if let (Ok(_), Some((old, new))) = (&outcome, heads) {
                check_deletion_is_kept(&old, &new, true_time(&world));
                if let Some((old, new)) = HeadSummary::decode(&old).zip(HeadSummary::decode(&new)) {
                    check_generation(&old, &new);
                }
            }
            if outcome.is_ok() {
                world.storage.customer_keys.note_written(&key, encryption);
            }
            tracing::debug!(from, key, is_saved = outcome.is_ok(), "put");
            outcome
        };
        self.write(trip, apply).await
    }

    /// The original is read at the last moment, so it must stay for as long as the request travels.
    async fn copy(&self, original: &str, key: &str) -> Result<bool, StoreError> {
        let mut trip = self.send(Verb::Put, key, &[]);
        let Self { world, address: from, encryption } = self.clone();
        // The bytes stay within the store, so they take time but do not share the process's link.
        if let Some(bytes_per_second) = world.storage.weather.lock().bytes_per_second {
            let bytes = world.storage.read(original).map_or(0, |body| body.len() as u64);
            trip.legs[0] += ms(bytes * 1_000 / bytes_per_second);
        }
        let (original, name) = (original.to_owned(), key.to_owned());
        let apply = async move {
            let keys = &world.storage.customer_keys;
            keys.check_read(&original).and(keys.check(&encryption))?;
            let is_saved = world.storage.objects_for(from).copy(&original, &name).await?;
            keys.note_written(&name, encryption.filter(|_| is_saved));
            tracing::debug!(from, original, key = name, is_saved, "copy");
            Ok(is_saved)
        };
        self.write(trip, apply).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let trip = self.send(Verb::Delete, keys.first().map_or("", String::as_str), &[]);
        let (Self { world, address: from, .. }, keys) = (self.clone(), keys.to_vec());
        let apply = async move {
            tracing::debug!(from, ?keys, "delete");
            if keys.iter().any(|key| world.storage.locked.lock().contains(key)) {
                return Err(StoreError::Failed("an object is locked".into()));
            }
            keys.iter().for_each(|key| world.storage.customer_keys.note_written(key, None));
            world.storage.objects_for(from).delete(&keys).await
        };
        self.write(trip, apply).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Listed>, StoreError> {
        let list =
            async { self.world.storage.objects_for(self.address).list(prefix, after, limit).await };
        let mut listed = self.round_trip(self.send(Verb::List, prefix, &[]), list).await?;
        if prefix == paths::MARKERS && *self.world.storage.hides_folders.lock() {
            listed.retain(|it| !freshet_bucket::may_be_hidden(&it.key));
        }
        Ok(listed)
    }
}
