//! Measures batches of row-sized reads from the real cache disk, in each mode of I/O, alone and
//! while a file is being written.
//!
//!     cargo run --release -p freshet-cache --example disk_reads -- DIRECTORY [BATCHES_A_SECOND]
//!
//! Batches are offered at a fixed rate, whether or not earlier ones have finished.
#![allow(clippy::disallowed_methods, reason = "this measures the real machine")]

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use freshet_cache::{Accepted, Disk, FileName, IoMode, LocalDisk, Part, Read};
use freshet_format::ObjectId;
use freshet_host::Host;
use freshet_model::Name;
use rustix::time::{ClockId, clock_gettime};

const FILE_BYTES: u64 = 2 << 30;
/// One wave of a top-10 query over 768 dimensions.
const READS_PER_BATCH: usize = 15;
const RECORD_BYTES: u64 = 3080;
const RUN: Duration = Duration::from_secs(3);
const ROUNDS: usize = 3;

fn file(id: u128) -> FileName {
    let namespace = Name::new("example").expect("a valid name");
    FileName { segment: ObjectId(id), part: Part::Rows, start: 0, bytes: FILE_BYTES, namespace }
}

/// Writes a file, or as much of it as there is time for. Gives the bytes written.
async fn write(disk: &LocalDisk, name: &FileName, until: Option<Instant>) -> std::io::Result<u64> {
    let (piece, mut written) = (Bytes::from(vec![7; 2 << 20]), 0);
    let mut draft = disk.create(name).await?;
    while written < name.bytes {
        if until.is_some_and(|until| Instant::now() > until) {
            return Ok(written);
        }
        draft.append(piece.clone()).await?;
        written += piece.len() as u64;
    }
    draft.finish().await.map(|()| written)
}

/// The time that each batch took, sorted.
async fn offer(disk: &Arc<LocalDisk>, rate: u32) -> Vec<Duration> {
    let (host, name, began) = (Host::system(1), Arc::new(file(0)), Instant::now());
    let mut batches = Vec::new();
    for index in 0..rate * RUN.as_secs() as u32 {
        tokio::time::sleep_until((began + Duration::from_secs(1) * index / rate).into()).await;
        let read = |_| {
            let start = host.random() % (FILE_BYTES - RECORD_BYTES);
            Read::of_bytes(name.clone(), start..start + RECORD_BYTES)
        };
        let (disk, reads) = (disk.clone(), (0..READS_PER_BATCH).map(read).collect());
        batches.push(host.spawn(async move {
            let sent = Instant::now();
            let found = disk.read(reads).await.expect("the disk answers");
            assert!(
                found
                    .into_iter()
                    .all(|it| it.and_then(Accepted::into_bytes).is_some_and(|it| it[0] == 7))
            );
            sent.elapsed()
        }));
    }
    let mut times = futures::future::join_all(batches).await;
    times.sort();
    times
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

async fn open(directory: &Path, mode: IoMode) -> std::io::Result<Arc<LocalDisk>> {
    // The threads of the last one let go of the directory a moment after it is dropped.
    tokio::time::sleep(Duration::from_millis(200)).await;
    let disk = LocalDisk::open(directory, u64::MAX, mode)?;
    if !disk.list().await.contains(&file(0)) {
        write(&disk, &file(0), None).await?;
    }
    Ok(Arc::new(disk))
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let directory = arguments.next().ok_or("usage: disk_reads DIRECTORY [BATCHES_A_SECOND]")?;
    let rate: u32 = arguments.next().map_or(Ok(2000), |rate| rate.parse())?;
    let cases = [(IoMode::Uring, false), (IoMode::Threads, false), (IoMode::Uring, true)];
    println!("mode     written MB/s  CPU us a batch  p50 ms  p99 ms");
    for (mode, while_writing) in cases.into_iter().cycle().take(ROUNDS * cases.len()) {
        let disk = open(directory.as_ref(), mode).await?;
        let (cpu_before, other) = (cpu_seconds(), file(1));
        let until = Instant::now() + if while_writing { RUN } else { Duration::ZERO };
        let (times, written) = tokio::join!(offer(&disk, rate), write(&disk, &other, Some(until)));
        let cpu_micros = 1e6 * (cpu_seconds() - cpu_before) / times.len() as f64;
        let millis = |percent: usize| 1e3 * times[times.len() * percent / 100].as_secs_f64();
        let (mode, megabytes) =
            (format!("{:?}", disk.mode()), written? / 1_000_000 / RUN.as_secs());
        println!("{mode:8} {megabytes:12} {cpu_micros:15.0} {:7.2} {:7.2}", millis(50), millis(99));
        disk.remove(&other);
    }
    Ok(())
}
