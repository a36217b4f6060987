//! The threads that read. A batch of reads is verified where it was read, and has one reply.
//!
//! With io_uring, one thread submits a whole batch. Without, a thread can only wait for one read
//! at a time, so a batch is cut up among many.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender};
use metrics::counter;
use rustix::io::Errno;
use tokio::sync::oneshot;

use super::directory::{Aligned, Directory};
use super::ring::{self, Ring, Transfer};
use crate::read::{Accepted, Read};

/// With a few dozen reads each, these fill a drive's queue.
const RING_THREADS: usize = 16;
/// With one read each, these nearly do.
const PLAIN_THREADS: usize = 64;
/// More would save wake-ups, and lengthen each batch by the drive's latency.
const READS_PER_PLAIN_JOB: usize = 4;
/// Callers bound what they have in flight, so only a drive that hangs can fill the queue.
const MAX_QUEUED_JOBS: usize = 16 << 10;

/// Each thread keeps a buffer of this size, which holds a wave of rows. A larger batch gets its own.
const KEPT_BUFFER_BYTES: usize = 256 << 10;

type Found = Vec<Option<Accepted>>;

struct Job {
    reads: Vec<Read>,
    reply: oneshot::Sender<io::Result<Found>>,
}

pub(super) struct Readers {
    jobs: Sender<Job>,
    has_rings: bool,
}

impl Readers {
    pub(super) fn start(directory: &Arc<Directory>, may_use_rings: bool) -> io::Result<Self> {
        let has_rings = may_use_rings && directory.is_direct() && Ring::new().is_some();
        let (jobs, queue) = crossbeam_channel::bounded(MAX_QUEUED_JOBS);
        for _ in 0..if has_rings { RING_THREADS } else { PLAIN_THREADS } {
            let (directory, queue) = (directory.clone(), queue.clone());
            let run = move || serve(&directory, &queue, has_rings.then(Ring::new).flatten());
            std::thread::Builder::new().name("disk-read".into()).spawn(run)?;
        }
        Ok(Self { jobs, has_rings })
    }

    pub(super) fn has_rings(&self) -> bool {
        self.has_rings
    }

    pub(super) async fn read(&self, reads: Vec<Read>) -> io::Result<Found> {
        let reads_per_job = if self.has_rings { ring::MAX_READS } else { READS_PER_PLAIN_JOB };
        let mut found = Vec::with_capacity(reads.len());
        let (mut reads, mut replies) = (reads.into_iter(), Vec::new());
        while reads.len() > 0 {
            let (reply, receiver) = oneshot::channel();
            let job = Job { reads: reads.by_ref().take(reads_per_job).collect(), reply };
            self.jobs.try_send(job).map_err(|_| io::Error::other("the drive is not keeping up"))?;
            replies.push(receiver);
        }
        for reply in replies {
            found.extend(reply.await.map_err(io::Error::other)??);
        }
        Ok(found)
    }
}

fn serve(directory: &Directory, queue: &Receiver<Job>, mut ring: Option<Ring>) {
    let read_count = counter!("freshet_cache_disk_reads_total");
    let read_bytes = counter!("freshet_cache_disk_read_bytes_total");
    let mut kept = Aligned::new(KEPT_BUFFER_BYTES);
    for Job { reads, reply } in queue.iter().filter(|job| !job.reply.is_closed()) {
        let found = Batch::plan(directory, &reads).map(|batch| {
            read_count.increment(batch.transfers.len() as u64);
            read_bytes.increment(batch.buffer_bytes as u64);
            let mut own =
                (batch.buffer_bytes > KEPT_BUFFER_BYTES).then(|| Aligned::new(batch.buffer_bytes));
            batch.read(&reads, &mut ring, own.as_mut().unwrap_or(&mut kept))
        });
        let _ = reply.send(found);
    }
}

/// Reads that share one buffer.
#[derive(Default)]
struct Batch {
    transfers: Vec<Transfer>,
    /// For each read whose file could be opened: its transfer, and its own bytes in the buffer.
    wanted: Vec<Option<(usize, Range<usize>)>>,
    buffer_bytes: usize,
}

impl Batch {
    fn plan(directory: &Directory, reads: &[Read]) -> io::Result<Self> {
        let (mut batch, alignment) = (Self::default(), directory.alignment());
        for of_one_file in reads.chunk_by(|left, right| Arc::ptr_eq(&left.file, &right.file)) {
            let file = match directory.for_reading(&of_one_file[0].file) {
                Err(error) if is_shortage(&error) => return Err(error),
                opened => opened.ok(),
            };
            for Read { range, .. } in of_one_file {
                let wanted = file.clone().map(|file| {
                    let (start, lead) = (batch.buffer_bytes, range.start as usize % alignment);
                    let wanted = start + lead..start + lead + (range.end - range.start) as usize;
                    batch.buffer_bytes = wanted.end.next_multiple_of(alignment);
                    let (offset, target) = (range.start - lead as u64, start..batch.buffer_bytes);
                    batch.transfers.push(Transfer { file, offset, target, is_done: false });
                    (batch.transfers.len() - 1, wanted)
                });
                batch.wanted.push(wanted);
            }
        }
        Ok(batch)
    }

    fn read(mut self, reads: &[Read], ring: &mut Option<Ring>, buffer: &mut Aligned) -> Found {
        *ring = ring.take().and_then(|ring| ring.read(&mut self.transfers, buffer));
        // A read that failed in the ring is tried again too, so that no file is blamed for the ring.
        for transfer in self.transfers.iter_mut().filter(|transfer| !transfer.is_done) {
            let target = &mut buffer.as_mut()[transfer.target.clone()];
            transfer.is_done = transfer.file.read_exact_at(target, transfer.offset).is_ok();
        }
        let accept = |(read, wanted): (&Read, Option<(usize, Range<usize>)>)| {
            let (_, bytes) = wanted.filter(|(transfer, _)| self.transfers[*transfer].is_done)?;
            read.accept(&buffer.as_ref()[bytes])
        };
        reads.iter().zip(self.wanted).map(accept).collect()
    }
}

/// Whether the process lacked descriptors or memory, which is no fault of the file's.
fn is_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}
