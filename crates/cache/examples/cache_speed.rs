//! Measures the caches against a real S3 endpoint, given by the `AWS_*` variables.
//!
//! `cache_speed s3://BUCKET DIRECTORY MEMORY_MIB`: the first run stores four times that much and
//! measures cold reads and warming. A second, finding the objects there, serves random reads from
//! the disk it left, and reports the process's peak memory.

use std::path::Path;
use std::time::Duration;

use freshet_bucket::{Bucket, S3Store};
use freshet_cache::Cache;
use freshet_format::{BlockRef, BlockWriter, ObjectId};
use freshet_host::Host;
use futures::future::try_join_all;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCK_BYTES: u32 = 24_000;
/// About 130 MB.
const BLOCKS: u64 = 5600;
const READERS: u64 = 16;

type Outcome<T = ()> = Result<T, Box<dyn std::error::Error>>;

struct Run {
    host: Host,
    cache: Cache,
    objects: u64,
    blocks: Vec<BlockRef>,
}

#[tokio::main]
async fn main() -> Outcome {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [url, directory, memory_mib] = &arguments[..] else {
        return Err("expected three arguments".into());
    };
    let memory_bytes = memory_mib.parse::<u64>()? << 20;
    let host = Host::system(4);
    let bucket = Bucket::new(host.clone(), S3Store::from_env(url)?);
    let start = host.now();
    let cache = Cache::open(
        host.clone(),
        bucket.clone(),
        memory_bytes,
        Path::new(directory),
        memory_bytes * 8,
    )
    .await;
    println!("opened in {:?}", host.now() - start);
    let stride = BlockRef { offset: 0, payload_bytes: BLOCK_BYTES }.range().end;
    let blocks = (0..BLOCKS)
        .map(|index| BlockRef { offset: index * stride, payload_bytes: BLOCK_BYTES })
        .collect();
    let run = Run { host, cache, objects: (memory_bytes * 4).div_ceil(BLOCKS * stride), blocks };
    if bucket.get_range("0", 0..1).await?.is_none() {
        run.store(&bucket).await?;
        run.cold().await
    } else {
        run.restarted().await
    }
}

impl Run {
    async fn store(&self, bucket: &Bucket) -> Outcome {
        for object in 0..self.objects {
            let mut writer = BlockWriter::new(ObjectId(object.into()));
            for _ in 0..BLOCKS {
                writer.push(&[object as u8; BLOCK_BYTES as usize]);
            }
            bucket.put(&object.to_string(), writer.finish().into()).await?;
        }
        Ok(())
    }

    async fn timed<T, E: std::error::Error + 'static>(
        &self,
        what: &str,
        work: impl Future<Output = Result<T, E>>,
    ) -> Outcome {
        let start = self.host.now();
        work.await?;
        println!("{what}: {:?}", self.host.now() - start);
        Ok(())
    }

    async fn query(&self, tier: &str, object: u64) -> Outcome {
        let (key, id) = (object.to_string(), ObjectId(object.into()));
        let scattered: Vec<_> = self.blocks[1500..].iter().copied().step_by(8).take(500).collect();
        self.timed(&format!("500 blocks, {tier}"), self.cache.fetch(&key, id, &scattered)).await?;
        let range = self.cache.fetch_range(&key, id, 0..self.blocks[1250].offset);
        self.timed(&format!("30 MB range, {tier}"), range).await
    }

    async fn cold(&self) -> Outcome {
        for object in 0..self.objects.min(4) {
            self.query("bucket", object).await?;
        }
        let warm = async |object: u64| {
            self.cache.warm(&object.to_string(), ObjectId(object.into()), &self.blocks, 0).await
        };
        let megabytes = self.objects * BLOCKS * u64::from(BLOCK_BYTES) / 1_000_000;
        self.timed(&format!("warming {megabytes} MB"), try_join_all((0..self.objects).map(warm)))
            .await
    }

    async fn restarted(&self) -> Outcome {
        for object in 0..self.objects.min(4) {
            self.query("disk", object).await?;
        }
        self.lookups();
        let deadline = self.host.now() + Duration::from_secs(5);
        let counts = try_join_all((0..READERS).map(|_| self.read_at_random(deadline))).await?;
        let [blocks, from_bucket] =
            [0, 1].map(|column| counts.iter().map(|row| row[column]).sum::<usize>());
        println!("at random: {} blocks/s, {from_bucket} from the bucket", blocks / 5);
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
        Ok(())
    }

    async fn read_at_random(&self, deadline: freshet_host::Instant) -> Outcome<[usize; 2]> {
        let mut counts = [0, 0];
        while self.host.now() < deadline {
            let object = self.host.random() % self.objects;
            let first = (self.host.random() % BLOCKS) as usize % 140;
            let blocks: Vec<_> = self.blocks[first..].iter().copied().step_by(140).collect();
            let fetched =
                self.cache.fetch(&object.to_string(), ObjectId(object.into()), &blocks).await?;
            counts = [counts[0] + blocks.len(), counts[1] + fetched.from_bucket];
        }
        Ok(counts)
    }

    /// Threads that all read the same thousand blocks in memory.
    fn lookups(&self) {
        let object = ObjectId((self.objects.min(4) - 1).into());
        let look = || {
            let reader = self.cache.reader();
            let hot = self.blocks[..1000].iter().cycle().skip(self.host.random() as usize % 1000);
            assert!(hot.take(2_000_000).all(|block| reader.get(object, *block).is_ok()));
        };
        for threads in [1, 8] {
            let start = self.host.now();
            std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(look))));
            println!(
                "a lookup on each of {threads} threads: {:?}",
                (self.host.now() - start) / 2_000_000
            );
        }
    }
}
