//! The drive under the nodes' disk caches: what it has read, how fast it can read, and keeping the
//! page cache from standing in for it. This works only on Linux.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use rand::Rng;

/// The kernel counts a device's traffic in sectors of this size, whatever its real one.
const SECTOR_BYTES: u64 = 512;

/// The drive's limits are measured on a file of this size, by this many blocking readers.
const TRIAL_FILE_BYTES: usize = 1 << 30;
const TRIAL_THREADS: usize = 64;
const TRIAL_TIME: Duration = Duration::from_secs(2);
/// Small reads are about one row, and are also the alignment that direct reads need.
const SMALL_READ_BYTES: usize = 4 << 10;
const LARGE_READ_BYTES: usize = 64 << 10;

const EVICTION_INTERVAL: Duration = Duration::from_millis(100);

/// What all processes have read from one device since the machine started.
#[derive(Clone, Copy)]
pub struct DeviceReads {
    pub reads: u64,
    pub bytes: u64,
}

impl DeviceReads {
    /// `None` unless `path` is on a block device.
    pub fn under(path: &Path) -> Option<Self> {
        let device = fs::metadata(path).ok()?.dev();
        let (major, minor) = (rustix::fs::major(device as _), rustix::fs::minor(device as _));
        let text = fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).ok()?;
        let field = |index: usize| text.split_whitespace().nth(index)?.parse::<u64>().ok();
        Some(Self { reads: field(0)?, bytes: field(2)? * SECTOR_BYTES })
    }
}

/// The most that a drive gives to random, direct reads.
#[derive(Clone, Copy)]
pub struct Limits {
    pub reads_per_second: f64,
    pub bytes_per_second: f64,
}

impl Limits {
    /// Measures the drive that holds `folder`. It blocks for several seconds.
    pub fn measure(folder: &Path) -> Result<Self> {
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        let mut noise = vec![0; 1 << 20];
        for _ in 0..TRIAL_FILE_BYTES / noise.len() {
            rand::rng().fill_bytes(&mut noise);
            file.write_all(&noise)?;
        }
        file.as_file().sync_all()?;
        let file = open_direct(file.path()).context("the drive does not allow direct reads")?;
        Ok(Self {
            reads_per_second: read_rate(&file, SMALL_READ_BYTES)?,
            bytes_per_second: read_rate(&file, LARGE_READ_BYTES)? * LARGE_READ_BYTES as f64,
        })
    }

    /// The rate at which queries that each make these reads reach either limit.
    pub fn queries_per_second(self, reads: f64, bytes: f64) -> f64 {
        (self.reads_per_second / reads).min(self.bytes_per_second / bytes)
    }
}

fn read_rate(file: &File, read_bytes: usize) -> Result<f64> {
    let started = Instant::now();
    let read_until_the_end = || {
        let mut memory = vec![0; read_bytes + SMALL_READ_BYTES];
        let start = memory.as_ptr().align_offset(SMALL_READ_BYTES);
        let mut reads = 0_u64;
        while started.elapsed() < TRIAL_TIME {
            let offset = rand::random_range(0..TRIAL_FILE_BYTES / read_bytes) * read_bytes;
            file.read_exact_at(&mut memory[start..start + read_bytes], offset as u64)?;
            reads += 1;
        }
        anyhow::Ok(reads)
    };
    let reads = std::thread::scope(|scope| {
        let readers: Vec<_> = (0..TRIAL_THREADS).map(|_| scope.spawn(read_until_the_end)).collect();
        let counts = readers.into_iter().map(|reader| reader.join());
        counts.map(|count| count.map_err(|_| anyhow!("a reader panicked"))?).sum::<Result<u64>>()
    })?;
    Ok(reads as f64 / started.elapsed().as_secs_f64())
}

/// While this lives, the files under some folders are dropped from the page cache ten times a
/// second. Otherwise a node that makes buffered reads would have the whole machine's memory.
pub struct PageEvictor {
    _stops_when_dropped: mpsc::Sender<()>,
}

impl PageEvictor {
    pub fn start(folders: Vec<PathBuf>) -> Self {
        let (sender, dropped) = mpsc::channel();
        std::thread::spawn(move || {
            while dropped.recv_timeout(EVICTION_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                folders.iter().for_each(|folder| evict_under(folder));
            }
        });
        Self { _stops_when_dropped: sender }
    }
}

/// Errors are ignored, because files come and go meanwhile.
fn evict_under(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            evict_under(&entry.path());
        } else if let Ok(file) = File::open(entry.path()) {
            evict(&file);
        }
    }
}

#[cfg(target_os = "linux")]
fn evict(file: &File) {
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}

#[cfg(target_os = "linux")]
fn open_direct(path: &Path) -> Result<File> {
    use rustix::fs::{Mode, OFlags};
    Ok(rustix::fs::open(path, OFlags::RDONLY | OFlags::DIRECT, Mode::empty())?.into())
}

#[cfg(not(target_os = "linux"))]
fn evict(_: &File) {}

#[cfg(not(target_os = "linux"))]
fn open_direct(_: &Path) -> Result<File> {
    Err(anyhow!("direct reads are made only on Linux"))
}
