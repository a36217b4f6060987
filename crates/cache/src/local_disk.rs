//! The real cache disk: [`Regions`] behind time limits, and opened anew after a failure.
//!
//! A disk that stalls is not read for a while. One that fails a write, most likely for lack of
//! space, serves reads only, until it has been reopened at the size that then fits.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_format::BlockKey;
use freshet_host::{Host, Instant, Lane};
use metrics::counter;
use parking_lot::RwLock;

use crate::Disk;
use crate::regions::{Layout, Regions};

/// A process starts after this long even if its old cache is still being indexed.
const LONGEST_START: Duration = Duration::from_secs(2);
/// The bucket would have answered several times over.
const LONGEST_READ: Duration = Duration::from_secs(2);
const LONGEST_WRITE: Duration = Duration::from_secs(20);
/// The rest before reopening doubles each time, since reopening reads every region's index.
const FIRST_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(600);

struct State {
    /// Absent until the old contents are indexed.
    regions: Option<Arc<Regions>>,
    writable: bool,
    reads_resume: Instant,
    rest: Duration,
}

pub(crate) struct LocalDisk {
    host: Host,
    this: Weak<Self>,
    directory: PathBuf,
    limit_bytes: u64,
    buffer_bytes: u64,
    state: RwLock<State>,
    _lock: File,
}

impl LocalDisk {
    pub(crate) async fn open(
        host: Host,
        directory: &Path,
        limit_bytes: u64,
        buffer_bytes: u64,
    ) -> io::Result<Arc<Self>> {
        std::fs::create_dir_all(directory)?;
        let _lock = File::create(directory.join("lock"))?;
        _lock.try_lock().map_err(|_| io::Error::other("another process is using the directory"))?;
        let state =
            State { regions: None, writable: false, reads_resume: host.now(), rest: FIRST_REST };
        let disk = Arc::new_cyclic(|this| Self {
            host: host.clone(),
            this: this.clone(),
            directory: directory.join("regions"),
            limit_bytes,
            buffer_bytes,
            state: RwLock::new(state),
            _lock,
        });
        let mut opening = host.spawn(disk.clone().open_regions());
        if host.timeout(LONGEST_START, &mut opening).await.is_err() {
            opening.forget();
        }
        Ok(disk)
    }

    async fn open_regions(self: Arc<Self>) {
        let (directory, limit, buffer) =
            (self.directory.clone(), self.limit_bytes, self.buffer_bytes);
        let layout =
            self.host.compute(Lane::Background, move || Layout::prepare(directory, limit, buffer));
        match async { Regions::open(layout.await?).await }.await {
            Ok(regions) => {
                let mut state = self.state.write();
                (state.regions, state.writable) = (Some(Arc::new(regions)), true);
            }
            Err(error) => {
                tracing::warn!(%error, "could not open the disk cache");
                self.reopen_later();
            }
        }
    }

    fn reopen_later(&self) {
        let mut state = self.state.write();
        let (rest, this) = (self.host.sleep(state.rest), self.this.clone());
        state.rest = LONGEST_REST.min(state.rest * 2);
        self.host.detach(async move {
            rest.await;
            if let Some(disk) = this.upgrade() {
                disk.open_regions().await;
            }
        });
    }

    fn for_reading(&self) -> Option<Arc<Regions>> {
        let state = self.state.read();
        state.regions.clone().filter(|_| self.host.now() >= state.reads_resume)
    }

    fn for_writing(&self) -> Option<Arc<Regions>> {
        let state = self.state.read();
        state.regions.clone().filter(|_| state.writable)
    }

    /// Whether this is the first failure of the regions now in use.
    fn stop_writing(&self, failed: &Arc<Regions>) -> bool {
        let mut state = self.state.write();
        let current = state.regions.as_ref().is_some_and(|regions| Arc::ptr_eq(regions, failed));
        current && std::mem::take(&mut state.writable)
    }
}

#[async_trait]
impl Disk for LocalDisk {
    fn writable_bytes(&self) -> u64 {
        self.for_writing().map_or(0, |regions| regions.useful_bytes())
    }

    fn may_hold(&self, key: BlockKey) -> bool {
        self.for_reading().is_some_and(|regions| regions.may_hold(key))
    }

    async fn read(&self, keys: Vec<BlockKey>) -> Vec<Option<Bytes>> {
        let nothing = vec![None; keys.len()];
        let Some(regions) = self.for_reading() else { return nothing };
        if let Ok(Some(found)) = self.host.timeout(LONGEST_READ, regions.read(keys)).await {
            return found;
        }
        counter!("freshet_cache_disk_failures_total", "operation" => "read").increment(1);
        self.state.write().reads_resume = self.host.now() + FIRST_REST;
        nothing
    }

    async fn write(&self, blocks: Vec<(BlockKey, Bytes)>) {
        let Some(regions) = self.for_writing() else { return };
        let written = self.host.timeout(LONGEST_WRITE, regions.write(blocks)).await == Ok(true);
        if !written && self.stop_writing(&regions) {
            tracing::warn!("the cache disk is full, failing or stalled");
            counter!("freshet_cache_disk_failures_total", "operation" => "write").increment(1);
            self.reopen_later();
        }
    }

    fn discard(&self, keys: Vec<BlockKey>) {
        if let Some(regions) = self.for_writing() {
            keys.into_iter().for_each(|key| regions.discard(key));
        }
    }
}
