//! A file that holds some of the [reserve](super::room), so that other programs cannot take all of it.
//!
//! On a drive that has no byte left, even the roster cannot be written. A process could then not start, nor delete
//! anything. So a small object that finds no room gets a slice of this file, which grows again once there is room.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::fs::{FallocateFlags, fallocate};

use super::files::{SYNCED_MODE, give_to_folders_owner};
use super::room::{Room, SMALL_OBJECT_BYTES};

/// In the root. No key has a name that starts with a dot and has no checksum.
const NAME: &str = ".ballast";
const MAX_BYTES: u64 = 8 << 20;
/// It takes no more than one part in this many of the reserve.
const RESERVE_ONE_IN: u64 = 2;
/// A program that is still filling the drive takes whatever is freed, so little is freed at a time.
const SLICE_BYTES: u64 = 2 * SMALL_OBJECT_BYTES;

#[derive(Default)]
pub(super) struct Ballast {
    /// Whether this process has filled it, or tried to, since it last took from it.
    is_tended: AtomicBool,
}

impl Ballast {
    /// Makes it whole if the drive has `room`. A file system that cannot allocate ahead goes without.
    pub fn tend(&self, root: &Path, room: &Room) {
        let bytes = (room.reserve_bytes() / RESERVE_ONE_IN).min(MAX_BYTES);
        if room.spare_bytes() > bytes && bytes > 0 && !self.is_tended.swap(true, Relaxed) {
            let fill = |file: File| Ok(fallocate(file, FallocateFlags::empty(), 0, bytes)?);
            let _: io::Result<()> = open(root, true).and_then(fill);
            give_to_folders_owner(&root.join(NAME));
        }
    }

    /// Frees a slice. False if nothing is left.
    pub fn shed(&self, root: &Path) -> bool {
        self.is_tended.store(false, Relaxed);
        let shed = |file: File| {
            let bytes = file.metadata()?.len();
            file.set_len(bytes.saturating_sub(SLICE_BYTES)).map(|()| bytes > 0)
        };
        open(root, false).and_then(shed).unwrap_or(false)
    }
}

fn open(root: &Path, creates: bool) -> io::Result<File> {
    File::options()
        .write(true)
        .create(creates)
        .truncate(false)
        .mode(SYNCED_MODE)
        .open(root.join(NAME))
}
