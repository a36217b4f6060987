//! Many reads in one system call, through io_uring. The thread sleeps once, until all are done.
#![allow(unsafe_code, reason = "the kernel writes to a buffer that it is given by address")]

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use super::directory::Aligned;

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

/// The buffer that a batch has been read into.
#[cfg_attr(not(target_os = "linux"), expect(dead_code, reason = "there is no ring to fill one"))]
pub(super) enum Filled<'a> {
    /// Blocks may stay in it. The ring does without it until they have gone.
    Lendable(&'a mut Aligned),
    /// What is wanted must be copied out.
    Plain(&'a [u8]),
}

#[cfg(target_os = "linux")]
pub(super) use linux::Ring;

#[cfg(target_os = "linux")]
mod linux {
    use std::io;
    use std::os::fd::AsRawFd;
    use std::time::Duration;

    use io_uring::{IoUring, opcode, types};
    use rustix::io::Errno;

    use crate::local::directory::Aligned;
    use crate::local::ring::{Filled, MAX_READS, Transfer};

    /// A ring, and the buffers that its reads go to.
    pub(crate) struct Ring {
        ring: IoUring,
        /// While any read is outstanding, these are the kernel's: they are neither read nor freed.
        /// Reads go to the first unless it is lent or too small. The second is never lent.
        buffers: [Aligned; 2],
        outstanding: usize,
    }

    impl Ring {
        /// A ring for the calling thread alone, if the system allows one.
        pub(crate) fn new(lendable_bytes: usize, buffer_bytes: usize) -> Option<Self> {
            // From Linux 6.1, these flags spare the thread a wake-up for each read that completes.
            let mut quiet = IoUring::builder();
            quiet.setup_single_issuer().setup_defer_taskrun();
            let entries = MAX_READS as u32;
            let ring = quiet.build(entries).or_else(|_| IoUring::new(entries)).ok()?;
            let buffers = [lendable_bytes, buffer_bytes].map(Aligned::new);
            Some(Self { ring, buffers, outstanding: 0 })
        }

        /// Makes the reads, and gives the buffer if all of them succeeded in full within `limit`.
        /// After a call that ran out of time, the ring declines until those reads have ended.
        pub(crate) fn read(
            &mut self,
            transfers: &[Transfer],
            buffer_bytes: usize,
            limit: Option<Duration>,
        ) -> Option<Filled<'_>> {
            assert!(transfers.len() <= MAX_READS);
            // A time limit needs Linux 5.11.
            if limit.is_some() && !self.ring.params().is_feature_ext_arg() {
                return None;
            }
            // Reads that a failed call never submitted name descriptors that may have been closed
            // since. They must never be, so such a ring is of no more use.
            if !self.ring.submission().is_empty() {
                return None;
            }
            if self.outstanding > 0 {
                self.wait(Some(Duration::ZERO))?;
            }
            let [lendable, plain] = &mut self.buffers;
            let is_plain = lendable.is_lent() || lendable.as_ref().len() < buffer_bytes;
            if is_plain && plain.as_ref().len() < buffer_bytes {
                *plain = Aligned::new(buffer_bytes);
            }
            self.push(transfers, usize::from(is_plain));
            let is_whole = self.wait(limit)?;
            let [lendable, plain] = &mut self.buffers;
            is_whole.then(|| match is_plain {
                true => Filled::Plain(plain.as_ref()),
                false => Filled::Lendable(lendable),
            })
        }

        /// Frees a buffer that has grown beyond `bytes`.
        pub(crate) fn trim(&mut self, bytes: usize) {
            if self.outstanding == 0 && self.buffers[1].as_ref().len() > bytes {
                self.buffers[1] = Aligned::new(bytes);
            }
        }

        fn push(&mut self, transfers: &[Transfer], buffer: usize) {
            assert_eq!(self.outstanding, 0);
            let buffer = self.buffers[buffer].as_mut();
            let (start, length) = (buffer.as_mut_ptr(), buffer.len());
            let mut queue = self.ring.submission();
            for Transfer { file, offset, target, .. } in transfers {
                assert!(target.start <= target.end && target.end <= length);
                let file = types::Fd(file.as_raw_fd());
                let address = start.wrapping_add(target.start);
                let read = opcode::Read::new(file, address, target.len() as u32).offset(*offset);
                self.outstanding += 1;
                // SAFETY: the target lies within the buffer, which nothing touches or frees until
                // `outstanding` is zero again. The kernel holds the file from submission on.
                unsafe { queue.push(&read.build().user_data(target.len() as u64)) }
                    .expect("the queue was empty, and holds a whole batch");
            }
        }

        /// Submits what has been pushed, and waits for every read to end. Says whether each had all
        /// of its bytes, or gives `None` if some are still outstanding.
        fn wait(&mut self, limit: Option<Duration>) -> Option<bool> {
            let mut is_whole = true;
            while self.outstanding > 0 {
                let entered = self.enter(limit);
                for completion in self.ring.completion() {
                    is_whole &= completion.result().try_into() == Ok(completion.user_data());
                    self.outstanding -= 1;
                }
                let errno = entered.as_ref().err().and_then(Errno::from_io_error);
                let may_go_on =
                    entered.is_ok() || matches!(errno, Some(Errno::INTR | Errno::AGAIN));
                if self.outstanding > 0 && (limit.is_some() || !may_go_on) {
                    return None;
                }
            }
            Some(is_whole)
        }

        fn enter(&mut self, limit: Option<Duration>) -> io::Result<usize> {
            let Some(limit) = limit else { return self.ring.submit_and_wait(self.outstanding) };
            let limit = types::Timespec::from(limit);
            let arguments = types::SubmitArgs::new().timespec(&limit);
            self.ring.submitter().submit_with_args(self.outstanding, &arguments)
        }
    }

    impl Drop for Ring {
        fn drop(&mut self) {
            if self.outstanding > 0 {
                std::mem::forget(std::mem::replace(&mut self.buffers, [0; 2].map(Aligned::new)));
            }
        }
    }
}

/// Only Linux has io_uring.
#[cfg(not(target_os = "linux"))]
pub(super) enum Ring {}

#[cfg(not(target_os = "linux"))]
impl Ring {
    pub(super) fn new(_: usize, _: usize) -> Option<Self> {
        None
    }

    pub(super) fn read(
        &mut self,
        _: &[Transfer],
        _: usize,
        _: Option<std::time::Duration>,
    ) -> Option<Filled<'_>> {
        match *self {}
    }

    pub(super) fn trim(&mut self, _: usize) {}
}
