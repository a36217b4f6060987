//! The cache on real disks: restarted, damaged, overfull and unusable.

use std::fs::{self, File};
use std::iter::repeat_n;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use freshet_bucket::Bucket;
use freshet_cache::Cache;
use freshet_host::Host;
use rustix::process::{Resource, Rlimit, Signal, setrlimit};
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

use crate::segment::{MIB, Segment};
use freshet_scripted::{Fate, Scripted, ms};

struct Machine {
    store: Arc<Scripted>,
    bucket: Bucket,
    directory: TempDir,
}

impl Machine {
    fn new() -> Self {
        let (store, bucket) = Scripted::on(Host::system(2));
        store.weather(|_| Fate::Takes(ms(0)));
        Self { store, bucket, directory: TempDir::new().unwrap() }
    }

    async fn start_in(&self, directory: &Path, disk_bytes: u64) -> Cache {
        Cache::open(self.store.host.clone(), self.bucket.clone(), 16 * MIB, directory, disk_bytes)
            .await
    }

    /// Starts a cache once the last one, whose tasks may linger, has let go of the directory.
    async fn start(&self, disk_bytes: u64) -> Cache {
        File::create(self.directory.path().join("lock")).unwrap().lock().unwrap();
        self.start_in(self.directory.path(), disk_bytes).await
    }

    fn regions(&self) -> impl Iterator<Item = File> {
        let files = fs::read_dir(self.directory.path().join("regions")).unwrap();
        files.map(|file| File::options().write(true).open(file.unwrap().path()).unwrap())
    }

    fn disk_bytes(&self) -> u64 {
        self.regions().map(|region| region.metadata().unwrap().len()).sum()
    }

    /// About 70 MB, four times the memory, in blocks of every size, on the disk of a stopped cache.
    async fn warmed(&self) -> Segment {
        let awkward = [0, 1, 4096, (512 << 10) - 137, (512 << 10) - 136, 1 << 20, 20 << 20];
        let sizes = awkward.into_iter().chain((0..1000).map(|index| 100 + index * 97));
        let segment = Segment::plant(&self.store, "a", 1, sizes).await;
        segment.warm(&self.start(256 * MIB).await).await;
        segment
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_burst_of_blocks_of_any_size_reaches_the_disk_whole_and_survives_a_restart() {
    let machine = Machine::new();
    let segment = machine.warmed().await;
    assert_eq!(segment.scan(&machine.start(256 * MIB).await).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_query_fetched_is_on_disk_after_closing() {
    let machine = Machine::new();
    let segment = Segment::plant(&machine.store, "a", 1, repeat_n(30_000, 200)).await;
    let young = Segment::plant(&machine.store, "b", 2, repeat_n(30_000, 10)).await;
    let cache = machine.start(64 * MIB).await;
    cache.hold_back(young.object, young.bytes);
    assert_eq!((segment.fetch_range(&cache).await, young.scan(&cache).await), (200, 10));
    cache.close().await;
    drop(cache);
    let cache = machine.start(64 * MIB).await;
    assert_eq!((segment.scan(&cache).await, young.scan(&cache).await), (0, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_disk_costs_only_reads_from_the_bucket() {
    let scatter =
        |file: &File| (0..160).for_each(|step| file.write_all_at(b"????", step * 100_003).unwrap());
    let page_starts = |file: &File| {
        (0..1300).for_each(|step| file.write_all_at(&[0xff; 8], step * 3 * 4096).unwrap())
    };
    let truncate = |file: &File| file.set_len(10 * MIB + 17).unwrap();
    let damages: [&dyn Fn(&File); 3] = [&scatter, &page_starts, &truncate];
    for (damage, while_running) in
        damages.into_iter().flat_map(|damage| [(damage, false), (damage, true)])
    {
        let machine = Machine::new();
        let segment = machine.warmed().await;
        let running = if while_running { Some(machine.start(256 * MIB).await) } else { None };
        machine.regions().for_each(|region| damage(&region));
        let cache = match running {
            Some(cache) => cache,
            None => machine.start(256 * MIB).await,
        };
        assert!(segment.scan(&cache).await > 0, "the damage must have been met");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_written_under_another_limit_is_harmless_and_shrinks_to_the_new_one() {
    let machine = Machine::new();
    let segment = machine.warmed().await;
    segment.scan(&machine.start(32 * MIB).await).await;
    assert!(machine.disk_bytes() <= 32 * MIB);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_cache_stays_within_its_limit_and_keeps_the_newest() {
    let machine = Machine::new();
    let cache = machine.start(32 * MIB).await;
    let mut segments = Vec::new();
    for id in 0..10 {
        let segment =
            Segment::plant(&machine.store, &id.to_string(), id, repeat_n(50_000, 200)).await;
        segment.warm(&cache).await;
        segments.push(segment);
    }
    drop(cache);
    let cache = machine.start(32 * MIB).await;
    assert_eq!(segments[9].scan(&cache).await, 0);
    assert_eq!(segments[0].scan(&cache).await, 200);
    assert!(machine.disk_bytes() <= 32 * MIB);
}

#[tokio::test(flavor = "multi_thread")]
async fn forgotten_objects_make_way_before_older_ones_that_are_still_wanted() {
    let machine = Machine::new();
    let cache = machine.start(64 * MIB).await;
    let old = Segment::plant(&machine.store, "old", 0, repeat_n(50_000, 600)).await;
    old.warm(&cache).await;
    for id in 1..15 {
        let brief =
            Segment::plant(&machine.store, &id.to_string(), id, repeat_n(50_000, 200)).await;
        brief.warm(&cache).await;
        cache.forget(brief.object, &brief.blocks);
    }
    let lost = old.scan(&cache).await;
    assert!(lost < 80, "{lost} lost: more than share a region with forgotten blocks");
}

/// Writes are made to fail by a limit on file sizes. That binds a whole process, so the test runs
/// itself again in one of its own.
#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_runs_out_of_space_costs_only_time_and_is_used_again_once_there_is_some() {
    const ALONE: &str = "FRESHET_TEST_ALONE";
    if std::env::var_os(ALONE).is_none() {
        let mut alone = Command::new(std::env::current_exe().unwrap());
        let output = alone.arg("runs_out_of_space").env(ALONE, "1").output().unwrap();
        return assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
    }
    let machine = Machine::new();
    let segment = Segment::plant(&machine.store, "a", 1, repeat_n(50_000, 1400)).await;
    let cache = machine.start(256 * MIB).await;
    let _not_fatal = signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).unwrap();
    setrlimit(Resource::Fsize, Rlimit { current: Some(4 * MIB), maximum: None }).unwrap();
    segment.warm(&cache).await;
    assert!(segment.scan(&cache).await > 0, "writes must have failed");

    setrlimit(Resource::Fsize, Rlimit { current: None, maximum: None }).unwrap();
    let host = &machine.store.host;
    let refill = async {
        while segment.scan(&cache).await > 0 {
            host.sleep(ms(500)).await;
            segment.warm(&cache).await;
        }
    };
    host.timeout(ms(120_000), refill).await.expect("the disk is never written again");
    if let Ok(files) = fs::read_dir("/proc/self/fd") {
        let is_region =
            |path: &std::path::PathBuf| path.starts_with(machine.directory.path().join("regions"));
        let open = files.flatten().flat_map(|file| fs::read_link(file.path())).filter(is_region);
        assert_eq!(open.count(), machine.regions().count(), "the failed engine's files stay open");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_usable_directory_or_a_limit_the_cache_runs_on_memory_alone() {
    let machine = Machine::new();
    let root = machine.directory.path();
    let segment = Segment::plant(&machine.store, "a", 1, repeat_n(1000, 10)).await;
    let holder = machine.start(32 * MIB).await;
    segment.warm(&holder).await;
    // In use by another cache, under a file, and turned off.
    for (directory, limit) in
        [(root.into(), 32 * MIB), (root.join("lock/below"), 32 * MIB), (root.join("off"), 0)]
    {
        let cache = machine.start_in(&directory, limit).await;
        assert_eq!((segment.scan(&cache).await, segment.scan(&cache).await), (10, 0));
    }
    assert!(!root.join("off").exists());
}
