//! Many reads in one system call, through io_uring. The thread sleeps once, until all are done.
#![allow(unsafe_code, reason = "the kernel writes to a buffer that it is given by address")]

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

/// The reads that a ring takes at once.
pub(super) const MAX_READS: usize = 128;

/// One read, aligned as its file requires.
pub(super) struct Transfer {
    pub file: Arc<File>,
    pub offset: u64,
    /// Where in the batch's buffer it goes.
    pub target: Range<usize>,
    pub is_done: bool,
}

#[cfg(target_os = "linux")]
pub(super) use linux::Ring;

#[cfg(target_os = "linux")]
mod linux {
    use std::io;
    use std::os::fd::AsRawFd;

    use io_uring::{IoUring, opcode, types};
    use rustix::io::Errno;

    use crate::local::directory::Aligned;
    use crate::local::ring::{MAX_READS, Transfer};

    pub(crate) struct Ring(IoUring);

    impl Ring {
        /// A ring for the calling thread alone, if the system allows one.
        pub(crate) fn new() -> Option<Self> {
            // From Linux 6.1, these flags spare the thread a wake-up for each read that completes.
            let mut quiet = IoUring::builder();
            quiet.setup_single_issuer().setup_defer_taskrun();
            let entries = MAX_READS as u32;
            quiet.build(entries).or_else(|_| IoUring::new(entries)).ok().map(Self)
        }

        /// Makes the reads, and marks those that succeeded in full. Gives the ring back unless it
        /// has failed, in which case no read is done.
        pub(crate) fn read(
            mut self,
            transfers: &mut [Transfer],
            buffer: &mut Aligned,
        ) -> Option<Self> {
            assert!(transfers.len() <= MAX_READS);
            let (length, start) = (buffer.as_ref().len(), buffer.as_mut().as_mut_ptr());
            let mut queue = self.0.submission();
            for (index, Transfer { file, offset, target, .. }) in transfers.iter().enumerate() {
                assert!(target.start <= target.end && target.end <= length);
                let (file, address) =
                    (types::Fd(file.as_raw_fd()), start.wrapping_add(target.start));
                let read = opcode::Read::new(file, address, target.len() as u32).offset(*offset);
                // SAFETY: the target lies within the buffer. The buffer and the file are borrowed
                // until every read has completed, and if we cannot wait for that, it is leaked.
                unsafe { queue.push(&read.build().user_data(index as u64)) }
                    .expect("the queue was empty, and holds a whole batch");
            }
            drop(queue);
            if let Err(error) = self.complete(transfers) {
                tracing::warn!(%error, "io_uring failed, and is no longer used by this thread");
                std::mem::forget(std::mem::replace(buffer, Aligned::new(length)));
                transfers.iter_mut().for_each(|transfer| transfer.is_done = false);
                return None;
            }
            Some(self)
        }

        fn complete(&mut self, transfers: &mut [Transfer]) -> io::Result<()> {
            let mut outstanding = transfers.len();
            while outstanding > 0 {
                if let Err(error) = self.0.submit_and_wait(outstanding)
                    && !matches!(Errno::from_io_error(&error), Some(Errno::INTR | Errno::AGAIN))
                {
                    return Err(error);
                }
                for completion in self.0.completion() {
                    let transfer = &mut transfers[completion.user_data() as usize];
                    transfer.is_done = completion.result().try_into() == Ok(transfer.target.len());
                    outstanding -= 1;
                }
            }
            Ok(())
        }
    }
}

/// Only Linux has io_uring.
#[cfg(not(target_os = "linux"))]
pub(super) enum Ring {}

#[cfg(not(target_os = "linux"))]
impl Ring {
    pub(super) fn new() -> Option<Self> {
        None
    }

    pub(super) fn read(
        self,
        _: &mut [Transfer],
        _: &mut super::directory::Aligned,
    ) -> Option<Self> {
        match self {}
    }
}
