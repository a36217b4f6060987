//! A cache disk, which outlives its process and may lose, mix up or damage any file, fill up or stall.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_cache::{Accepted, Disk, FileName, NewFile, Read};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::{World, ms};

/// The smaller ones hold only some of a workload's segments.
const CAPACITIES_BYTES: [u64; 4] = [32 << 10, 256 << 10, 1 << 30, 1 << 30];
/// Longer than the cache waits for a read, or for a write.
const MAX_TROUBLE: Duration = Duration::from_secs(30);

/// Files in a map. Cheap to clone.
#[derive(Clone)]
pub struct CacheDisk {
    world: Arc<World>,
    capacity_bytes: u64,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    files: BTreeMap<FileName, Bytes>,
    usage: Bytes,
    stalled_until: Option<Instant>,
    failing_until: Option<Instant>,
    /// If it is slow: the least time between two calls, and when it is free for the next.
    pace: Option<(Duration, Instant)>,
}

impl CacheDisk {
    /// An empty disk.
    pub fn new(world: &Arc<World>) -> Arc<Self> {
        Self::with_capacity(world, world.dice.pick(&CAPACITIES_BYTES))
    }

    /// The same, of a given size.
    pub fn with_capacity(world: &Arc<World>, capacity_bytes: u64) -> Arc<Self> {
        Arc::new(Self { world: world.clone(), capacity_bytes, state: Arc::default() })
    }

    /// Loses everything.
    pub fn wipe(&self) {
        self.state.lock().files.clear();
    }

    /// From now on it serves one call at a time, each of which takes `time`.
    pub fn slow_down(&self, time: Duration) {
        self.state.lock().pace = Some((time, Instant::now()));
    }

    /// Whether it has been [slowed down](Self::slow_down).
    pub fn is_slow(&self) -> bool {
        self.state.lock().pace.is_some()
    }

    /// The files that it holds.
    pub fn files(&self) -> Vec<FileName> {
        self.state.lock().files.keys().cloned().collect()
    }

    /// Spoils about half of the files: a flipped bit, a lost end, zeroes as after a loss of power, or
    /// another file's bytes. It may also stall, or fail every call, for a while.
    pub fn damage(&self) {
        let (dice, mut neighbour) = (&self.world.dice, Bytes::new());
        let mut state = self.state.lock();
        for file in state.files.values_mut().filter(|file| !file.is_empty()) {
            let (mut bytes, place) =
                (file.to_vec(), dice.within(0..=file.len() as u64 - 1) as usize);
            match dice.within(0..=7) {
                0 => bytes.truncate(place),
                1 => bytes = neighbour.to_vec(),
                2 => bytes[place] ^= 1,
                3 => bytes[place..].fill(0),
                _ => {}
            }
            neighbour = std::mem::replace(file, bytes.into());
        }
        let until = Some(Instant::now() + dice.span(MAX_TROUBLE));
        match dice.within(0..=3) {
            0 => state.stalled_until = until,
            1 => state.failing_until = until,
            _ => {}
        }
    }

    fn contents(&self, reads: &[Read]) -> Vec<Option<Accepted>> {
        let state = self.state.lock();
        let read = |read: &Read| {
            let range = read.range.start as usize..read.range.end as usize;
            read.accept(state.files.get(&read.file)?.get(range)?)
        };
        reads.iter().map(read).collect()
    }

    /// Takes as long as one call does, and says whether the call works.
    async fn call(&self) -> io::Result<()> {
        sleep(self.world.dice.span(ms(10))).await;
        let turn = self.state.lock().pace.as_mut().map(|(time, free_at)| {
            *free_at = Instant::now().max(*free_at) + *time;
            *free_at
        });
        let stalled_until = self.state.lock().stalled_until.max(turn);
        sleep_until(stalled_until.unwrap_or_else(Instant::now)).await;
        match self.state.lock().failing_until {
            Some(until) if Instant::now() < until => Err(io::Error::other("the disk is failing")),
            _ => Ok(()),
        }
    }
}

#[async_trait]
impl Disk for CacheDisk {
    fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    async fn list(&self) -> Vec<FileName> {
        let _ = self.call().await;
        self.files()
    }

    async fn read(&self, reads: Vec<Read>) -> io::Result<Vec<Option<Accepted>>> {
        self.call().await?;
        Ok(self.contents(&reads))
    }

    fn can_read_in_place(&self) -> bool {
        true
    }

    fn read_in_place(&self, reads: &[Read]) -> Option<Vec<Option<Accepted>>> {
        // Half of the time it gives up, as a real disk does when the drive is slow.
        (self.world.dice.within(0..=1) == 0 && !self.is_slow()).then(|| self.contents(reads))
    }

    async fn create(&self, file: &FileName) -> io::Result<Box<dyn NewFile>> {
        self.call().await?;
        Ok(Box::new(Draft { disk: self.clone(), name: file.clone(), bytes: Vec::new() }))
    }

    fn remove(&self, file: &FileName) {
        self.state.lock().files.remove(file);
    }

    async fn save_usage(&self, usage: Bytes) {
        self.state.lock().usage = usage;
    }

    async fn load_usage(&self) -> Bytes {
        self.state.lock().usage.clone()
    }
}

struct Draft {
    disk: CacheDisk,
    name: FileName,
    bytes: Vec<u8>,
}

#[async_trait]
impl NewFile for Draft {
    async fn append(&mut self, bytes: Bytes) -> io::Result<()> {
        self.disk.call().await.map(|()| self.bytes.extend_from_slice(&bytes))
    }

    async fn finish(self: Box<Self>) -> io::Result<()> {
        let Self { disk, name, bytes } = *self;
        disk.call().await?;
        assert_eq!(bytes.len() as u64, name.bytes, "a file is finished only once it is whole");
        let mut state = disk.state.lock();
        state.files.insert(name, bytes.into());
        let used_bytes: u64 = state.files.keys().map(FileName::stored_bytes).sum();
        assert!(used_bytes <= disk.capacity_bytes, "the cache keeps within the disk's capacity");
        Ok(())
    }
}
