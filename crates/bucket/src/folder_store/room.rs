//! The room that a cluster keeps on its drive. Deleting anything begins with a write, so a drive that
//! had filled could never be emptied through the API.

use std::io::{self, ErrorKind};
use std::path::Path;

/// The reserve is one part in so many of the drive, and at most so many bytes.
const RESERVE_ONE_IN: u64 = 20;
const MAX_RESERVE_BYTES: u64 = 512 << 20;
/// Of the reserve, one part in so many is for small objects alone: the roster, heads, floors and seals.
const LAST_ONE_IN: u64 = 2;
pub(super) const SMALL_OBJECT_BYTES: u64 = 64 << 10;
/// The reserve of inodes is the same part, within these bounds. Each namespace that has just been written goes on to
/// make a few files, so a tiny drive keeps up to half.
const MIN_RESERVE_INODES: u64 = 8 << 10;
const MAX_RESERVE_INODES: u64 = 128 << 10;

pub(super) struct Room {
    free_bytes: u64,
    reserve_bytes: u64,
    lacks_inodes: bool,
}

impl Room {
    /// A drive that does not tell has no reserve.
    pub(super) fn around(folder: &Path) -> Self {
        match rustix::fs::statvfs(folder) {
            Ok(drive) if drive.f_blocks > 0 => Self {
                free_bytes: drive.f_bavail.saturating_mul(drive.f_frsize),
                reserve_bytes: (drive.f_blocks.saturating_mul(drive.f_frsize) / RESERVE_ONE_IN)
                    .min(MAX_RESERVE_BYTES),
                lacks_inodes: drive.f_favail < reserve_inodes(drive.f_files),
            },
            _ => Self { free_bytes: u64::MAX, reserve_bytes: 0, lacks_inodes: false },
        }
    }

    pub(super) fn reserve_bytes(&self) -> u64 {
        self.reserve_bytes
    }

    /// What is free beside the reserve.
    pub(super) fn spare_bytes(&self) -> u64 {
        if self.lacks_inodes { 0 } else { self.free_bytes.saturating_sub(self.reserve_bytes) }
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

/// None on a file system that has no fixed number of them, and so reports 0.
fn reserve_inodes(inodes: u64) -> u64 {
    (inodes / RESERVE_ONE_IN).clamp(MIN_RESERVE_INODES, MAX_RESERVE_INODES).min(inodes / 2)
}
