//! The cache on real disks, in every mode of I/O: restarted, damaged, overfull and unusable.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use freshet_bucket::Bucket;
use freshet_cache::{Cache, IoMode, LocalDisk, State};
use freshet_host::Host;
use freshet_scripted::{Fate, Scripted, ms};
use rustix::process::{Resource, Rlimit, Signal, setrlimit};
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

use crate::segment::{MIB, Segment};

/// Where the system refuses one, the disk uses the next, which must work as well.
const MODES: [IoMode; 3] = [IoMode::Uring, IoMode::Threads, IoMode::Buffered];

struct Machine {
    store: Arc<Scripted>,
    bucket: Bucket,
    directory: TempDir,
    mode: IoMode,
}

impl Machine {
    fn new(mode: IoMode) -> Self {
        let (store, bucket) = Scripted::on(Host::system(2));
        store.weather(|_| Fate::Takes(ms(0)));
        Self { store, bucket, directory: TempDir::new().unwrap(), mode }
    }

    /// Starts a cache once the last one, whose threads may linger, has let go of the directory.
    async fn start(&self, disk_bytes: u64) -> Cache {
        File::create(self.directory.path().join("lock")).unwrap().lock().unwrap();
        let disk = LocalDisk::open(self.directory.path(), disk_bytes, self.mode).unwrap();
        let (host, bucket) = (self.store.host.clone(), self.bucket.clone());
        let cache = Cache::start(host, bucket, 4 * MIB, Some(Arc::new(disk))).await;
        self.until("the disk is listed", async || cache.load().disk.capacity_bytes > 0).await;
        cache
    }

    fn paths(&self) -> Vec<PathBuf> {
        let files = fs::read_dir(self.directory.path().join("segments")).unwrap();
        files.map(|file| file.unwrap().path()).collect()
    }

    fn disk_bytes(&self) -> u64 {
        self.paths().iter().filter_map(|path| path.metadata().ok()).map(|file| file.len()).sum()
    }

    async fn until(&self, what: &str, is_so: impl AsyncFn() -> bool) {
        let host = &self.store.host;
        let waiting = async {
            while !is_so().await {
                host.sleep(ms(50)).await;
            }
        };
        host.timeout(ms(120_000), waiting).await.expect(what);
    }

    /// Reads all of the segment until none of it comes from the bucket. A busy machine can stall the
    /// disk for long enough that some does. What was read may also stay in memory, so the state is
    /// checked too. A test that allows no download checks it before any reading.
    async fn until_served_from_disk(&self, cache: &Cache, segment: &Segment) {
        let is_served = async || segment.scan(cache).await == 0 && segment.is_wholly_on_disk(cache);
        self.until("the disk serves everything", is_served).await;
    }

    /// Ten times the memory, in blocks of every size, on the disk of a stopped cache.
    async fn warmed(&self) -> Segment {
        let awkward = [0, 1, 4088, 4096, (512 << 10) - 8, 1 << 20, 20 << 20];
        let sizes = awkward.into_iter().chain((0..400).map(|index| 100 + index * 97));
        let segment = Segment::plant(&self.store, "a", 1, 10_000_000, sizes).await;
        segment.warm(&self.start(256 * MIB).await).await;
        segment
    }
}

/// Whether the caller should go on: limits bind a whole process, so a test that sets one runs itself
/// again in a process of its own.
fn is_alone(test: &str) -> bool {
    const ALONE: &str = "FRESHET_TEST_ALONE";
    let is_alone = std::env::var_os(ALONE).is_some();
    if !is_alone {
        let mut alone = Command::new(std::env::current_exe().unwrap());
        let output = alone.arg(test).env(ALONE, "1").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
    }
    is_alone
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_of_any_size_reach_the_disk_whole_and_survive_a_restart_in_another_mode() {
    for (written, read) in MODES.into_iter().zip(MODES.into_iter().cycle().skip(1)) {
        let mut machine = Machine::new(written);
        let segment = machine.warmed().await;
        machine.mode = read;
        let cache = machine.start(256 * MIB).await;
        // Nothing is queried, so nothing that was lost would be downloaded again.
        assert_eq!(segment.open(&cache).residency().state, State::Disk);
        machine.until_served_from_disk(&cache, &segment).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_young_segment_is_on_disk_after_closing() {
    let machine = Machine::new(IoMode::Uring);
    let young = Segment::typical(&machine.store, "a", 1, 1).await;
    let cache = machine.start(64 * MIB).await;
    young.hold(&cache);
    cache.namespace(&young.namespace).prepare(&young.place).await.unwrap();
    young.open(&cache);
    cache.close().await;
    drop(cache);
    let cache = machine.start(64 * MIB).await;
    young.open(&cache);
    assert!(young.is_wholly_on_disk(&cache));
    machine.until_served_from_disk(&cache, &young).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_disk_costs_only_reads_from_the_bucket() {
    let scatter =
        |file: &File| (0..90).for_each(|step| file.write_all_at(b"????", step * 100_003).unwrap());
    let page_starts = |file: &File| {
        (0..800).for_each(|step| file.write_all_at(&[0xff; 8], step * 3 * 4096).unwrap())
    };
    let truncate = |file: &File| file.set_len(5 * MIB + 17).unwrap();
    let lose_power = |file: &File| file.write_all_at(&vec![0; 1 << 20], 8 * MIB).unwrap();
    let damages: [&dyn Fn(&File); 4] = [&scatter, &page_starts, &truncate, &lose_power];
    let cases = damages.into_iter().flat_map(|damage| [(damage, false), (damage, true)]);
    for ((damage, while_running), mode) in cases.zip(MODES.into_iter().cycle()) {
        let machine = Machine::new(mode);
        let segment = machine.warmed().await;
        let running = if while_running { Some(machine.start(256 * MIB).await) } else { None };
        machine
            .paths()
            .iter()
            .for_each(|it| damage(&File::options().write(true).open(it).unwrap()));
        let cache = match running {
            Some(cache) => cache,
            None => machine.start(256 * MIB).await,
        };
        segment.hold(&cache);
        segment.open(&cache);
        assert!(segment.scan(&cache).await > 0, "the damage must have been met");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_is_emptied_while_in_use_is_filled_again() {
    let machine = Machine::new(IoMode::Uring);
    let segment = machine.warmed().await;
    let cache = machine.start(256 * MIB).await;
    fs::remove_dir_all(machine.directory.path().join("segments")).unwrap();
    segment.open(&cache).expect_queries();
    assert!(segment.scan(&cache).await > 0, "the loss must have been met");
    machine.until_served_from_disk(&cache, &segment).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_written_under_another_limit_shrinks_to_the_new_one_and_loses_its_strays() {
    let machine = Machine::new(IoMode::Uring);
    let segment = machine.warmed().await;
    let stray = machine.directory.path().join("segments/partial-0");
    fs::write(&stray, "left by a crash").unwrap();
    let cache = machine.start(36 * MIB).await;
    segment.hold(&cache);
    segment.scan(&cache).await;
    machine.until("the disk shrinks", async || machine.disk_bytes() <= 36 * MIB).await;
    assert!(!stray.exists() && machine.paths().len() == 1, "the index alone fits");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_stays_within_its_limit_and_keeps_the_busiest() {
    let machine = Machine::new(IoMode::Uring);
    let cache = machine.start(32 * MIB).await;
    let mut segments = Vec::new();
    for id in 0..8 {
        let segment = Segment::typical(&machine.store, &format!("n{id}"), id, 10).await;
        let namespace = segment.open(&cache);
        (0..3 << (2 * id)).for_each(|_| namespace.note_query());
        segment.warm(&cache).await;
        assert!(machine.disk_bytes() <= 32 * MIB);
        segments.push(segment);
    }
    machine.until_served_from_disk(&cache, &segments[7]).await;
    assert!(segments[0].state(&cache) < State::Disk);
}

/// Writes are made to fail by a limit on file sizes.
#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_runs_out_of_space_costs_only_time_and_is_used_again_once_there_is_some() {
    if !is_alone("runs_out_of_space") {
        return;
    }
    let machine = Machine::new(IoMode::Uring);
    let segment = Segment::typical(&machine.store, "a", 1, 70).await;
    let cache = machine.start(256 * MIB).await;
    let _not_fatal = signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).unwrap();
    setrlimit(Resource::Fsize, Rlimit { current: Some(4 * MIB), maximum: None }).unwrap();
    segment.warm(&cache).await;
    assert!(segment.scan(&cache).await > 0, "writes must have failed");

    setrlimit(Resource::Fsize, Rlimit { current: None, maximum: None }).unwrap();
    machine.until_served_from_disk(&cache, &segment).await;
    assert_eq!(machine.paths().len(), 2, "the failed writes left something behind");
    // A file that is unlinked but still open keeps its space.
    let descriptors = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let open = descriptors.flat_map(|descriptor| fs::read_link(descriptor.path()));
    let leaked = open.filter(|path| path.starts_with(machine.directory.path()) && !path.exists());
    assert_eq!(leaked.count(), 0, "the files of failed writes stay open");
}

#[tokio::test(flavor = "multi_thread")]
async fn more_files_than_descriptors_are_all_read() {
    if !is_alone("than_descriptors") {
        return;
    }
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), maximum: Some(128) }).unwrap();
    let machine = Machine::new(IoMode::Uring);
    let cache = machine.start(256 * MIB).await;
    let mut segments = Vec::new();
    for id in 0..200 {
        segments.push(Segment::plant(&machine.store, &format!("n{id}"), id, 200_000, [9]).await);
        segments[id as usize].warm(&cache).await;
    }
    drop(cache);
    let cache = machine.start(256 * MIB).await;
    for segment in &segments {
        segment.open(&cache);
        assert!(segment.is_wholly_on_disk(&cache));
        machine.until_served_from_disk(&cache, segment).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_the_cache_did_not_make_are_left_as_they_are() {
    let machine = Machine::new(IoMode::Uring);
    let root = machine.directory.path();
    let names =
        ["lock", "probe", "usage", "usage.partial", "segments/_0.cfs", "segments/partial-a"];
    fs::create_dir(root.join("segments")).unwrap();
    names.iter().for_each(|name| fs::write(root.join(name), "the only copy").unwrap());
    let disk = LocalDisk::open(root, 32 * MIB, machine.mode).unwrap();
    freshet_cache::Disk::list(&disk).await;
    freshet_cache::Disk::save_usage(&disk, "usage".into()).await;
    let is_intact = |name: &&str| fs::read(root.join(name)).is_ok_and(|it| it == b"the only copy");
    assert_eq!(Vec::from_iter(names.into_iter().filter(is_intact)), names);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_directory_that_is_in_use_or_under_a_file_is_refused() {
    let machine = Machine::new(IoMode::Uring);
    let (root, _holder) = (machine.directory.path(), machine.start(32 * MIB).await);
    for directory in [root.into(), root.join("lock/below")] {
        assert!(LocalDisk::open(&directory, 32 * MIB, IoMode::Uring).is_err());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_in_place_gives_the_same_rows_as_the_readers_and_never_damaged_ones() {
    let machine = Machine::new(IoMode::Uring);
    let segment = machine.warmed().await;
    let cache = machine.start(256 * MIB).await;
    let namespace = segment.open(&cache);
    let rows =
        Vec::from_iter(segment.records.iter().step_by(100).map(|it| (segment.place.id, *it)));
    assert!(namespace.fetch_in_place(&[], &rows, 1).is_none(), "it must not open files");
    // The readers do open them. A busy drive can make any one attempt give up, and so does a system
    // without io_uring.
    let agree = async || {
        let expected = namespace.fetch(&[], &rows).await.unwrap().blocks;
        let Some(found) = namespace.fetch_in_place(&[], &rows, 1) else {
            return !namespace.is_read_in_place();
        };
        assert_eq!(found.blocks.len(), rows.len());
        for (key, block) in &found.blocks {
            assert!(expected.iter().any(|(other, it)| other == key && **it == **block));
        }
        true
    };
    machine.until("rows are read in place", agree).await;
    assert!(namespace.fetch_in_place(&[], &rows, 0).is_none(), "too many threads are waiting");

    for path in machine.paths() {
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(b"????", 100).unwrap();
    }
    assert!(namespace.fetch_in_place(&[], &rows, 1).is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_are_read_in_place_are_aligned_and_outlast_the_next_read() {
    let machine = Machine::new(IoMode::Uring);
    // Odd sizes put these records at every alignment.
    let segment = Segment::with_records_of(&machine.store, "uneven", 1, 8 * MIB, 3001, [9]).await;
    let cache = machine.start(256 * MIB).await;
    segment.warm(&cache).await;
    let namespace = segment.open(&cache);
    let waves = [&segment.records[..20], &segment.records[500..520]];
    let wanted = waves.map(|wave| Vec::from_iter(wave.iter().map(|it| (segment.place.id, *it))));
    let both_are_read = async || {
        namespace.fetch(&[], &wanted[0]).await.unwrap();
        let [Some(first), Some(second)] =
            [0, 1].map(|at| namespace.fetch_in_place(&[], &wanted[at], 1))
        else {
            return !namespace.is_read_in_place();
        };
        for (found, wave) in [first, second].into_iter().zip(waves) {
            assert!(
                found.blocks.iter().all(|(_, block)| block.as_ptr().cast::<f32>().is_aligned())
            );
            segment.check(found, &[], wave);
        }
        true
    };
    machine.until("both waves are read in place", both_are_read).await;
}
