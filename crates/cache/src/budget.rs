//! How the memory limit is divided, and the bounds on bytes in transit between tiers.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MIB: u64 = 1 << 20;

/// The parts of a memory limit, in bytes.
pub(crate) struct Shares {
    limit: u64,
    pub bucket_reads: u64,
    pub disk_reads: u64,
    pub disk_writes: u64,
    pub warming: u64,
    /// New objects that are being kept off the disk.
    pub young: u64,
    /// The size of each of the disk's two write buffers.
    pub disk_buffer: u64,
}

impl Shares {
    pub(crate) fn of(limit: u64) -> Self {
        Self {
            limit,
            // The floor lets one cold query take one round trip; the ceiling fills a network card.
            bucket_reads: (limit / 8).clamp(32 * MIB, 512 * MIB),
            disk_reads: (limit / 64).clamp(4 * MIB, 64 * MIB),
            disk_writes: (limit / 16).clamp(16 * MIB, 256 * MIB),
            // At 150 ms a round trip the ceiling is about 500 MB/s, and leaves the rest to queries.
            warming: (limit / 8).clamp(16 * MIB, 96 * MIB),
            young: (limit / 16).min(512 * MIB),
            disk_buffer: (limit / 64).clamp(2 * MIB, 16 * MIB),
        }
    }

    /// What is left for blocks. Under a small limit the floors above would leave nothing, so no
    /// more than three eighths are set aside: they are seldom all in use at once.
    pub(crate) fn blocks(&self, with_disk: bool) -> u64 {
        let for_disk = self.disk_reads + self.disk_writes + self.young + 3 * self.disk_buffer;
        let transit = self.bucket_reads + self.warming + if with_disk { for_disk } else { 0 };
        self.limit - transit.min(self.limit / 8 * 3)
    }
}

/// A number of bytes, lent out in order of asking. Who asks for more than all of it gets all of it.
pub(crate) struct Budget {
    free: Arc<Semaphore>,
    bytes: u32,
}

/// Bytes on loan until this is dropped.
pub(crate) type Loan = OwnedSemaphorePermit;

impl Budget {
    pub(crate) fn new(bytes: u64) -> Self {
        let bytes = u32::try_from(bytes).expect("shares have ceilings below 4 GiB");
        Self { free: Arc::new(Semaphore::new(bytes as usize)), bytes }
    }

    pub(crate) async fn take(&self, bytes: u64) -> Loan {
        self.free.clone().acquire_many_owned(self.capped(bytes)).await.expect("never closed")
    }

    /// Lends at once or not at all. A large request is charged only three quarters of the budget,
    /// or any small loan would shut it out.
    pub(crate) fn try_take(&self, bytes: u64) -> Option<Loan> {
        self.free.clone().try_acquire_many_owned(self.capped(bytes).min(self.bytes / 4 * 3)).ok()
    }

    fn capped(&self, bytes: u64) -> u32 {
        bytes.min(self.bytes.into()) as u32
    }
}
