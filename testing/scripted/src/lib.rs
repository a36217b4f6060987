//! A store in memory whose requests each meet the fate that a test gives them.
#![allow(missing_docs, clippy::unwrap_used, reason = "only tests use it")]

use std::collections::VecDeque;
use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_bucket::{
    Bucket, Listed, MemoryStore, Object, Precondition, Progress, Store, StoreError, Tag,
};
use freshet_host::{Host, Instant};
use parking_lot::Mutex;

pub const ROUND_TRIP: Duration = ms(150);
const BYTES_PER_SECOND: f64 = (95 << 20) as f64;
const PROGRESS_BYTES: usize = 8 << 20;

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

#[derive(Clone, Copy)]
pub enum Fate {
    /// Applied half-way through this time, and answered at its end.
    Takes(Duration),
    /// Applied at once, and answered after this time.
    SlowReply(Duration),
    /// Applied, but the client gets an error.
    ReplyLost,
    /// The client gets an error, and the PUT is applied after this time.
    AppliedLate(Duration),
    /// A 409: refused, whatever the key holds.
    Conflict,
    /// Applied without regard to its precondition.
    Unconditional,
    Fails,
    /// Told at once to slow down.
    Throttled,
    Hangs,
}

type Weather = Box<dyn Fn(&Host) -> Fate + Send>;
type Pages = Box<dyn Fn(Option<&str>) -> Vec<Listed> + Send>;

pub struct Scripted {
    pub host: Host,
    pub objects: Arc<MemoryStore>,
    pub gets: AtomicU64,
    pub puts: AtomicU64,
    pub bytes_read: AtomicU64,
    /// A deletion takes this many more milliseconds for each key.
    pub ms_per_deleted_key: AtomicU64,
    rewrite_interval: Duration,
    next_puts: Mutex<VecDeque<Fate>>,
    weather: Mutex<Weather>,
    link: Mutex<Option<Link>>,
    pages: Mutex<Option<Pages>>,
    throttled_prefix: Mutex<Option<&'static str>>,
}

/// Carries one body after another, even if nobody waits for it any more.
struct Link {
    bytes_per_second: f64,
    free_at: Instant,
}

impl Scripted {
    pub fn on(host: Host) -> (Arc<Self>, Bucket) {
        Self::asking_for(Duration::ZERO, host)
    }

    /// A store that wants this long between two writes of one key.
    pub fn asking_for(rewrite_interval: Duration, host: Host) -> (Arc<Self>, Bucket) {
        let store = Arc::new(Self {
            host: host.clone(),
            objects: Arc::default(),
            gets: 0.into(),
            puts: 0.into(),
            bytes_read: 0.into(),
            ms_per_deleted_key: 0.into(),
            rewrite_interval,
            next_puts: Mutex::default(),
            link: Mutex::default(),
            pages: Mutex::default(),
            throttled_prefix: Mutex::default(),
            weather: Mutex::new(Box::new(|_| Fate::Takes(ROUND_TRIP))),
        });
        (store.clone(), Bucket::new(host, store))
    }

    pub fn new() -> (Arc<Self>, Bucket) {
        Self::on(Host::virtual_time(1))
    }

    pub fn next_puts(&self, fates: impl IntoIterator<Item = Fate>) {
        self.next_puts.lock().extend(fates);
    }

    /// Decides the fate of every other request.
    pub fn weather(&self, fate: impl Fn(&Host) -> Fate + Send + 'static) {
        *self.weather.lock() = Box::new(fate);
    }

    /// Tells every read under `prefix` to slow down.
    pub fn throttle_under(&self, prefix: &'static str) {
        *self.throttled_prefix.lock() = Some(prefix);
    }

    /// Answers every listing with the page that is made from its cursor, whatever is stored.
    pub fn make_up_pages(&self, page: impl Fn(Option<&str>) -> Vec<Listed> + Send + 'static) {
        *self.pages.lock() = Some(Box::new(page));
    }

    /// Makes all requests share one link.
    pub fn limit_link(&self, bytes_per_second: f64) {
        *self.link.lock() = Some(Link { bytes_per_second, free_at: self.host.now() });
    }

    /// Another client's write, made at once.
    pub async fn plant(&self, key: &str, body: impl Into<Bytes>) -> Tag {
        self.objects.put(key, body.into(), Precondition::None).await.unwrap()
    }

    pub fn holds(&self, key: &str) -> Option<Bytes> {
        self.objects.contents().remove(key)
    }

    /// What `future` gives, and how long it took.
    pub async fn timed<T>(&self, future: impl Future<Output = T>) -> (T, Duration) {
        let start = self.host.now();
        (future.await, self.host.now() - start)
    }

    async fn meet<T>(
        &self,
        fate: Option<Fate>,
        apply: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let fate = fate.unwrap_or_else(|| self.weather.lock()(&self.host));
        let (before, after) = match fate {
            Fate::Takes(time) => (time / 2, time / 2),
            Fate::SlowReply(time) => (Duration::ZERO, time),
            Fate::Throttled => (ms(1), ms(1)),
            _ => (ROUND_TRIP / 2, ROUND_TRIP / 2),
        };
        self.host.sleep(before).await;
        let failure = || Err(StoreError::Failed("scripted".into()));
        let reply = match fate {
            Fate::Takes(_) | Fate::SlowReply(_) | Fate::Unconditional => apply.await,
            Fate::ReplyLost => apply.await.map_or_else(|_| failure(), |_| failure()),
            Fate::AppliedLate(_) | Fate::Fails => failure(),
            Fate::Throttled => Err(StoreError::Throttled("scripted".into())),
            Fate::Conflict => Err(StoreError::Refused),
            Fate::Hangs => pending().await,
        };
        self.host.sleep(after).await;
        reply
    }

    async fn transfer(&self, bytes: usize) {
        let carried_at = self.link.lock().as_mut().map(|link| {
            let start = link.free_at.max(self.host.now());
            link.free_at = start + Duration::from_secs_f64(bytes as f64 / link.bytes_per_second);
            link.free_at
        });
        if let Some(carried_at) = carried_at {
            return self.host.sleep_until(carried_at).await;
        }
        self.host.sleep(ms((bytes as f64 / BYTES_PER_SECOND * 1000.0) as u64)).await;
    }

    async fn read(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: &Progress,
    ) -> Result<Option<Object>, StoreError> {
        self.gets.fetch_add(1, Ordering::Relaxed);
        let prefix = self.throttled_prefix.lock().filter(|it| key.starts_with(it));
        let found =
            self.meet(prefix.map(|_| Fate::Throttled), self.objects.get(key, range)).await?;
        let bytes = found.as_ref().map_or(0, |object| object.body.len());
        progress.announce(bytes as u64);
        self.bytes_read.fetch_add(bytes as u64, Ordering::Relaxed);
        if self.link.lock().is_some() {
            self.transfer(bytes).await;
            return Ok(found);
        }
        for start in (0..bytes).step_by(PROGRESS_BYTES) {
            let piece = PROGRESS_BYTES.min(bytes - start);
            self.transfer(piece).await;
            progress.advance(piece as u64);
        }
        Ok(found)
    }
}

/// A counter's value since it was last taken.
pub fn take(counter: &AtomicU64) -> u64 {
    counter.swap(0, Ordering::Relaxed)
}

#[async_trait]
impl Store for Scripted {
    fn rewrite_interval(&self) -> Duration {
        self.rewrite_interval
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, StoreError> {
        self.read(key, range, &Progress::default()).await
    }

    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: &Progress,
    ) -> Result<Option<Object>, StoreError> {
        self.read(key, range, progress).await
    }

    async fn put(&self, key: &str, body: Bytes, mut when: Precondition) -> Result<Tag, StoreError> {
        self.puts.fetch_add(1, Ordering::Relaxed);
        let scripted = self.next_puts.lock().pop_front();
        let fate = scripted.unwrap_or_else(|| self.weather.lock()(&self.host));
        if let Fate::Unconditional = fate {
            when = Precondition::None;
        }
        self.transfer(body.len()).await;
        let (objects, key) = (self.objects.clone(), key.to_owned());
        let apply = async move { objects.put(&key, body, when).await };
        if let Fate::AppliedLate(delay) = fate {
            let delay = self.host.sleep(delay);
            self.host.detach(async move {
                delay.await;
                let _ = apply.await;
            });
            return self.meet(Some(fate), pending()).await;
        }
        self.meet(Some(fate), apply).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let time = ms(self.ms_per_deleted_key.load(Ordering::SeqCst) * keys.len() as u64);
        if !time.is_zero() {
            self.host.sleep(time).await;
        }
        self.meet(None, self.objects.delete(keys)).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Listed>, StoreError> {
        if let Some(page) = &*self.pages.lock() {
            return Ok(page(after));
        }
        self.meet(None, self.objects.list(prefix, after, limit)).await
    }
}
