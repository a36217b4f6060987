//! The room that a cluster keeps on its drive. Deleting anything begins with a write, so a drive that
//! had filled could never be emptied through the API.

use std::io::{self, ErrorKind};
use std::path::Path;

/// The reserve is one part in so many of the drive, and at most so many bytes.
const RESERVE_ONE_IN: u64 = 20;
const MAX_RESERVE_BYTES: u64 = 512 << 20;
/// Of the reserve, one part in so many is for small objects alone: the roster, heads, floors and seals.
const LAST_ONE_IN: u64 = 2;
const SMALL_OBJECT_BYTES: u64 = 64 << 10;

pub(super) struct Room {
    free_bytes: u64,
    reserve_bytes: u64,
}

impl Room {
    /// A drive that does not tell has no reserve.
    pub(super) fn around(folder: &Path) -> Self {
        match rustix::fs::statvfs(folder) {
            Ok(drive) if drive.f_blocks > 0 => Self {
                free_bytes: drive.f_bavail.saturating_mul(drive.f_frsize),
                reserve_bytes: (drive.f_blocks.saturating_mul(drive.f_frsize) / RESERVE_ONE_IN)
                    .min(MAX_RESERVE_BYTES),
            },
            _ => Self { free_bytes: u64::MAX, reserve_bytes: 0 },
        }
    }

    pub(super) fn is_in_reserve(&self) -> bool {
        self.free_bytes < self.reserve_bytes
    }

    /// Fails as a full drive would, unless an object of so many bytes may be stored.
    pub(super) fn check(&self, bytes: u64) -> io::Result<()> {
        let left_bytes = self.free_bytes.saturating_sub(bytes);
        if bytes > SMALL_OBJECT_BYTES && left_bytes < self.reserve_bytes / LAST_ONE_IN {
            return Err(ErrorKind::StorageFull.into());
        }
        Ok(())
    }
}
