//! The threads that read. A batch of reads is verified where it was read, and has one reply.
//!
//! With io_uring, one thread submits a whole batch. Without, a thread can only wait for one read
//! at a time, so a batch is cut up among many.
//!
//! A thread that searches can also [read in place](read_in_place), through a ring of its own. That
//! covers only the usual case, and leaves whatever is large, slow or in doubt to these threads.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use freshet_host::vital;
use metrics::counter;
use rustix::io::Errno;
use tokio::sync::oneshot;

use super::directory::{Aligned, Directory};
use super::ring::{self, Filled, Ring, Transfer};
use crate::part::{FileName, PAGE_BYTES};
use crate::read::{Accepted, Read, accept_in_place};
use crate::runs::MAX_DISK_RUN_BYTES;

/// With a few dozen reads each, these fill a drive's queue.
const RING_THREADS: usize = 16;
/// With one read each, these nearly do.
const PLAIN_THREADS: usize = 64;
/// More would save wake-ups, and lengthen each batch by the drive's latency.
const READS_PER_PLAIN_JOB: usize = 4;
/// Callers bound what they have in flight, so only a drive that hangs can fill the queue.
const MAX_QUEUED_JOBS: usize = 16 << 10;

/// Each thread keeps a buffer of this size, which holds a wave of rows. A larger read gets its own, whose
/// pages cost more to fault in and clear than the read does.
const KEPT_BUFFER_BYTES: usize = 512 << 10;
const _: () = assert!(MAX_DISK_RUN_BYTES + 2 * PAGE_BYTES <= KEPT_BUFFER_BYTES as u64);
/// A thread that searches has a second buffer, in which its query's first wave of rows stays.
const LENDABLE_BYTES: usize = 384 << 10;
/// Several times what a busy drive takes over a wave of rows.
const MAX_WAIT_IN_PLACE: Duration = Duration::from_millis(20);

thread_local! {
    static OWN_RING: RefCell<Option<Ring>> = RefCell::new(Ring::new(LENDABLE_BYTES, KEPT_BUFFER_BYTES));
}

type Found = Vec<Option<Accepted>>;

struct Job {
    reads: Vec<Read>,
    reply: oneshot::Sender<io::Result<Found>>,
}

pub(super) struct Readers {
    jobs: Sender<Job>,
    has_rings: bool,
    alignment: usize,
}

impl Readers {
    pub(super) fn start(directory: &Arc<Directory>, may_use_rings: bool) -> io::Result<Self> {
        let has_rings = may_use_rings && directory.is_direct() && Ring::new(0, 0).is_some();
        let (jobs, queue) = crossbeam_channel::bounded(MAX_QUEUED_JOBS);
        for _ in 0..if has_rings { RING_THREADS } else { PLAIN_THREADS } {
            let (directory, queue) = (directory.clone(), queue.clone());
            let run = move || serve(&directory, &queue, has_rings);
            vital::thread("disk-read", run)?;
        }
        Ok(Self { jobs, has_rings, alignment: directory.alignment() })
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
            let length = batch_length(reads.as_slice(), reads_per_job, self.alignment);
            let job = Job { reads: reads.by_ref().take(length).collect(), reply };
            self.jobs.try_send(job).map_err(|_| io::Error::other("the drive is not keeping up"))?;
            replies.push(receiver);
        }
        for reply in replies {
            found.extend(reply.await.map_err(io::Error::other)??);
        }
        Ok(found)
    }
}

fn serve(directory: &Directory, queue: &Receiver<Job>, has_ring: bool) {
    let mut ring = has_ring.then(|| Ring::new(0, KEPT_BUFFER_BYTES)).flatten();
    let mut kept = Aligned::new(0);
    let open = |name: &FileName| match directory.for_reading(name) {
        Err(error) if is_shortage(&error) => Err(error),
        opened => Ok(opened.ok()),
    };
    for Job { reads, reply } in queue.iter().filter(|job| !job.reply.is_closed()) {
        let found = Batch::plan(&reads, directory.alignment(), open).map(|mut batch| {
            batch.count();
            if let Some(buffer) = ring.as_mut().and_then(|ring| batch.read_through(ring, None)) {
                return batch.accept(&reads, buffer);
            }
            // No file is blamed for a ring's failure, so each read is tried once more by itself.
            if kept.as_ref().len() < batch.buffer_bytes {
                kept = Aligned::new(batch.buffer_bytes);
            }
            batch.read_one_by_one(kept.as_mut());
            batch.accept(&reads, Filled::Plain(kept.as_ref()))
        });
        let _ = reply.send(found);
        if kept.as_ref().len() > KEPT_BUFFER_BYTES {
            kept = Aligned::new(0);
        }
        ring.iter_mut().for_each(|ring| ring.trim(KEPT_BUFFER_BYTES));
    }
}

/// Makes the reads on this thread, unless they are large, need a file opened, fail or take long.
pub(super) fn read_in_place(directory: &Directory, mut reads: &[Read]) -> Option<Found> {
    let open = |name: &FileName| directory.if_open(name).map(Some).ok_or(());
    let mut found = Vec::new();
    while !reads.is_empty() {
        let first =
            reads.split_off(..batch_length(reads, ring::MAX_READS, directory.alignment()))?;
        let mut batch = Batch::plan(first, directory.alignment(), open).ok()?;
        if batch.buffer_bytes > KEPT_BUFFER_BYTES {
            return None;
        }
        OWN_RING.with_borrow_mut(|ring| {
            let buffer = batch.read_through(ring.as_mut()?, Some(MAX_WAIT_IN_PLACE))?;
            batch.count();
            match batch.accept(first, buffer) {
                accepted if found.is_empty() => found = accepted,
                accepted => found.extend(accepted),
            }
            Some(())
        })?;
    }
    Some(found)
}

/// How many of the first `reads` fit a kept buffer, but at least one and at `most` so many.
fn batch_length(reads: &[Read], most: usize, alignment: usize) -> usize {
    let mut bytes = 0;
    let fits = |Read { range, .. }: &&Read| {
        let start = range.start as usize / alignment * alignment;
        bytes += (range.end as usize).next_multiple_of(alignment) - start;
        bytes <= KEPT_BUFFER_BYTES
    };
    reads.iter().take(most).take_while(fits).count().max(1)
}

/// Reads that share one buffer.
struct Batch {
    transfers: Vec<Transfer>,
    /// For each read whose file could be opened: its transfer, and its own bytes in the buffer.
    wanted: Vec<Option<(usize, Range<usize>)>>,
    buffer_bytes: usize,
}

impl Batch {
    /// `open` gives no file for one that is missing.
    fn plan<E>(
        reads: &[Read],
        alignment: usize,
        open: impl Fn(&FileName) -> Result<Option<Arc<File>>, E>,
    ) -> Result<Self, E> {
        let mut batch = Self {
            transfers: Vec::with_capacity(reads.len()),
            wanted: Vec::with_capacity(reads.len()),
            buffer_bytes: 0,
        };
        for of_one_file in reads.chunk_by(|left, right| Arc::ptr_eq(&left.file, &right.file)) {
            let file = open(&of_one_file[0].file)?;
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

    fn count(&self) {
        counter!("freshet_cache_disk_reads_total").increment(self.transfers.len() as u64);
        counter!("freshet_cache_disk_read_bytes_total").increment(self.buffer_bytes as u64);
    }

    /// The ring's buffer, if every transfer succeeded within the limit.
    fn read_through<'a>(
        &mut self,
        ring: &'a mut Ring,
        limit: Option<Duration>,
    ) -> Option<Filled<'a>> {
        let buffer = ring.read(&self.transfers, self.buffer_bytes, limit)?;
        self.transfers.iter_mut().for_each(|transfer| transfer.is_done = true);
        Some(buffer)
    }

    fn read_one_by_one(&mut self, buffer: &mut [u8]) {
        for transfer in &mut self.transfers {
            let target = &mut buffer[transfer.target.clone()];
            transfer.is_done = transfer.file.read_exact_at(target, transfer.offset).is_ok();
        }
    }

    fn accept(&self, reads: &[Read], filled: Filled<'_>) -> Found {
        let done = reads.iter().zip(&self.wanted).map(|(read, wanted)| {
            let (transfer, place) = wanted.as_ref()?;
            self.transfers[*transfer].is_done.then(|| (read, place.clone()))
        });
        match filled {
            Filled::Plain(buffer) => {
                done.map(|it| it.and_then(|(read, place)| read.accept(&buffer[place]))).collect()
            }
            Filled::Lendable(buffer) => {
                let (bytes, start) = buffer.for_lending();
                let shift =
                    |(read, it): (_, Range<usize>)| (read, start + it.start..start + it.end);
                accept_in_place(done.map(|it| it.map(shift)), bytes)
            }
        }
    }
}

/// Whether the process lacked descriptors or memory, which is no fault of the file's.
fn is_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}
