//! What a command sends to a store that takes one PUT at a time, at a megabyte a second.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_bucket::{Bucket, Listed, MemoryStore, Object, Precondition, Store, StoreError, Tag};
use freshet_format::ObjectId;
use freshet_host::Host;
use freshet_model::{CustomerKey, Name};

use crate::image::File;
use crate::pieces::Pieces;
use crate::rekeying::TriedKeys;
use crate::transfer::Original;
use crate::{Archive, Transfers, layout, lock, take};

#[derive(Clone)]
struct SlowDisk {
    host: Host,
    objects: Arc<MemoryStore>,
    /// The size of each PUT.
    puts: Arc<tokio::sync::Mutex<Vec<usize>>>,
}

#[async_trait]
impl Store for SlowDisk {
    fn encrypting(&self, _: &Arc<CustomerKey>) -> Option<Arc<dyn Store>> {
        Some(Arc::new(self.clone()))
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, StoreError> {
        self.objects.get(key, range).await
    }

    async fn put(&self, key: &str, body: Bytes, when: Precondition) -> Result<Tag, StoreError> {
        let mut puts = self.puts.lock().await;
        puts.push(body.len());
        self.host.sleep(Duration::from_micros(body.len() as u64)).await;
        self.objects.put(key, body, when).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.objects.delete(keys).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Listed>, StoreError> {
        self.objects.list(prefix, after, limit).await
    }
}

fn archive() -> (Archive, SlowDisk) {
    let host = Host::virtual_time(0);
    let disk = SlowDisk { host: host.clone(), objects: Arc::default(), puts: Arc::default() };
    (Archive { bucket: Bucket::new(host.clone(), Arc::new(disk.clone())), host }, disk)
}

#[tokio::test(start_paused = true)]
async fn a_large_file_is_written_to_a_slow_disk_once_and_read_back_whole() {
    let ((archive, disk), bytes) = (archive(), 55_000_000);
    let body = Bytes::from_iter((0..bytes).map(|index| (index % 251) as u8));
    let pieces =
        layout::pieces(&Name::new("a").unwrap(), File::Segment(ObjectId(1)), Some(1), bytes);
    let transfers = Transfers::new(archive.host.clone(), 1 << 30);
    let store = |lock| take::store(lock, archive.bucket.clone(), pieces.clone(), body.clone());
    lock::locked(&archive, transfers.uploads.clone(), store).await.unwrap();
    assert!(disk.puts.lock().await.iter().sum::<usize>() < body.len() + 10_000);

    let check = |_: &Pieces, _: &[u8]| Ok(());
    let original = Original { bucket: archive.bucket, copies: vec![pieces], bytes, check };
    assert!(transfers.read(original).await.unwrap().0 == body);
}

#[tokio::test(start_paused = true)]
async fn a_command_tries_each_key_once() {
    let ((archive, disk), tried) = (archive(), TriedKeys::default());
    let keys = ["a", "b", "a", "a"].map(|name| Some(CustomerKey::new(name.into(), None).unwrap()));
    let tries = keys.iter().map(|key| tried.encrypting(&archive.bucket, key));
    futures::future::try_join_all(tries).await.unwrap();
    assert_eq!(disk.puts.lock().await.len(), 2);
}
