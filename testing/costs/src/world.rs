//! A machine, a bucket, a disk and a network that take no time, never fail, and count their use.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_bucket::{Listed, MemoryStore, Object, Precondition, Store, StoreError, Tag};
use freshet_cache::{Accepted, Disk, FileName, NewFile, Read};
use freshet_cluster::{CallError, Callee, Member, Role, Secret, Service, Transport};
use freshet_host::{Instant, Lane, Machine, Share};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::meter::Meter;

pub struct CountingMachine {
    pub machine: Arc<dyn Machine>,
    pub role: Role,
    /// Otherwise a node's first audit of recall never ends, and so no other begins.
    pub has_audits: bool,
    pub meter: Arc<Meter>,
}

impl Machine for CountingMachine {
    fn now(&self) -> Instant {
        self.machine.now()
    }

    fn wall_time(&self) -> i64 {
        self.machine.wall_time()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.machine.sleep(duration)
    }

    fn random(&self) -> u64 {
        self.machine.random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.meter.add("tasks", 1);
        self.machine.spawn(task);
    }

    fn compute(&self, lane: Lane, work: Box<dyn FnOnce() + Send>) {
        if self.role == Role::Indexer {
            // Only this thread is counted, and building segments is no part of a node's costs.
            return std::thread::scope(|scope| drop(scope.spawn(work)));
        }
        self.meter.add("thread_changes", usize::from(lane != Lane::Brief));
        if !self.has_audits && Share::current() == Share::new(Share::current().tenant, "") {
            // Only audits run under the empty name.
            return self.machine.spawn(Box::pin(std::future::pending().map(|()| work())));
        }
        if lane == Lane::Query {
            // An audit of recall begins there. If it took no time, one would fit into each roll call.
            let pause = self.machine.sleep(Duration::from_millis(1));
            return self.machine.spawn(Box::pin(async move {
                pause.await;
                work();
            }));
        }
        work();
    }
}

pub struct CountingStore {
    pub store: Arc<MemoryStore>,
    pub meter: Arc<Meter>,
}

#[async_trait]
impl Store for CountingStore {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, StoreError> {
        let object = self.store.get(key, range).await?;
        self.meter.add("bucket_gets", 1);
        self.meter.add("bucket_read_bytes", object.as_ref().map_or(0, |it| it.body.len()));
        Ok(object)
    }

    async fn put(&self, key: &str, body: Bytes, when: Precondition) -> Result<Tag, StoreError> {
        self.meter.add("bucket_puts", 1);
        self.meter.add("bucket_written_bytes", body.len());
        self.store.put(key, body, when).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.meter.add("bucket_deletes", 1);
        self.store.delete(keys).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Listed>, StoreError> {
        self.meter.add("bucket_lists", 1);
        self.store.list(prefix, after, limit).await
    }
}

#[derive(Clone)]
pub struct CountingDisk {
    pub files: Arc<Mutex<BTreeMap<FileName, Vec<u8>>>>,
    pub meter: Arc<Meter>,
}

#[async_trait]
impl Disk for CountingDisk {
    fn capacity_bytes(&self) -> u64 {
        1 << 30
    }

    async fn list(&self) -> Vec<FileName> {
        self.files.lock().keys().cloned().collect()
    }

    async fn read(&self, reads: Vec<Read>) -> io::Result<Vec<Option<Accepted>>> {
        Ok(self.read_in_place(&reads).expect("it never declines"))
    }

    fn can_read_in_place(&self) -> bool {
        true
    }

    fn read_in_place(&self, reads: &[Read]) -> Option<Vec<Option<Accepted>>> {
        self.meter.add("disk_rounds", 1);
        self.meter.add("disk_reads", reads.len());
        let files = self.files.lock();
        let read = |read: &Read| {
            let range = read.range.start as usize..read.range.end as usize;
            self.meter.add("disk_read_bytes", range.len());
            read.accept(files.get(&read.file)?.get(range)?)
        };
        Some(reads.iter().map(read).collect())
    }

    async fn create(&self, file: &FileName) -> io::Result<Box<dyn NewFile>> {
        Ok(Box::new(Draft { disk: self.clone(), name: file.clone(), bytes: Vec::new() }))
    }

    fn remove(&self, file: &FileName) {
        self.files.lock().remove(file);
    }

    async fn save_usage(&self, _: Bytes) {}

    async fn load_usage(&self) -> Bytes {
        Bytes::new()
    }
}

struct Draft {
    disk: CountingDisk,
    name: FileName,
    bytes: Vec<u8>,
}

#[async_trait]
impl NewFile for Draft {
    async fn append(&mut self, bytes: Bytes) -> io::Result<()> {
        self.disk.meter.add("disk_written_bytes", bytes.len());
        allocation_counter::opt_out(|| self.bytes.extend_from_slice(&bytes));
        Ok(())
    }

    async fn finish(self: Box<Self>) -> io::Result<()> {
        self.disk.files.lock().insert(self.name, self.bytes);
        Ok(())
    }
}

pub struct CountingNetwork {
    /// By address.
    pub callees: Mutex<BTreeMap<String, Arc<dyn Callee>>>,
    pub meter: Arc<Meter>,
}

impl CountingNetwork {
    fn count(&self, message: &Bytes) {
        self.meter.add("peer_messages", 1);
        self.meter.add("peer_bytes", message.len());
    }
}

#[async_trait]
impl Transport for CountingNetwork {
    async fn call(
        &self,
        to: &Member,
        _: &Secret,
        service: Service,
        body: Bytes,
    ) -> Result<Bytes, CallError> {
        let absent = || CallError::NotDelivered("nobody listens there".into());
        let callee = self.callees.lock().get(&to.address).cloned().ok_or_else(absent)?;
        self.count(&body);
        let reply = callee.answer(to.incarnation, service, body).await.ok_or_else(absent)?;
        self.count(&reply);
        Ok(reply)
    }
}
