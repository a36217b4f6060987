//! The directory of files: its lock, what kind of I/O it allows, and a bounded set of descriptors.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Resource, getrlimit};

use crate::part::{FileName, PAGE_BYTES};

const PAGE: usize = PAGE_BYTES as usize;
/// The units of direct I/O that drives have, smallest first.
const ALIGNMENTS: [usize; 2] = [512, PAGE];
/// Files kept open for reading. Opening another costs a few microseconds.
const MAX_OPEN_FILES: u64 = 16 << 10;
/// The rest of the process's descriptors are for connections.
const DESCRIPTOR_FRACTION: u64 = 8;

pub(super) struct Directory {
    path: PathBuf,
    /// The unit of direct I/O, if that is allowed.
    direct_alignment: Option<usize>,
    open_files: quick_cache::sync::Cache<FileName, Arc<File>>,
    was_read: AtomicBool,
    _lock: File,
}

impl Directory {
    pub(super) fn open(root: &Path, may_be_direct: bool) -> io::Result<Self> {
        let path = root.join("segments");
        fs::create_dir_all(&path)?;
        // The folder may be shared, so no file is emptied or written whose name could be another's.
        let _lock = File::options().append(true).create(true).open(root.join("lock"))?;
        _lock.try_lock().map_err(|_| io::Error::other("another process is using the directory"))?;
        let direct_alignment = may_be_direct.then(|| probe(&root.join("freshet-probe"))).flatten();
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let open_files = (descriptors / DESCRIPTOR_FRACTION).clamp(1, MAX_OPEN_FILES);
        let open_files = quick_cache::sync::Cache::new(open_files as usize);
        Ok(Self { path, direct_alignment, open_files, was_read: false.into(), _lock })
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }

    pub(super) fn path_of(&self, file: &FileName) -> PathBuf {
        self.path.join(file.to_string())
    }

    pub(super) fn usage_path(&self) -> PathBuf {
        self.path.with_file_name("freshet-usage")
    }

    pub(super) fn is_direct(&self) -> bool {
        self.direct_alignment.is_some()
    }

    /// What the offset, length and address of a read must be multiples of.
    pub(super) fn alignment(&self) -> usize {
        self.direct_alignment.unwrap_or(1)
    }

    pub(super) fn options(&self) -> OpenOptions {
        options(self.is_direct())
    }

    pub(super) fn for_reading(&self, name: &FileName) -> io::Result<Arc<File>> {
        if let Some(file) = self.if_open(name) {
            return Ok(file);
        }
        let file = Arc::new(self.options().read(true).open(self.path_of(name))?);
        self.open_files.insert(name.clone(), file.clone());
        Ok(file)
    }

    /// As `for_reading`, for a thread that must not wait for the drive without a time limit.
    pub(super) fn if_open(&self, name: &FileName) -> Option<Arc<File>> {
        self.was_read.store(true, Ordering::Relaxed);
        self.open_files.get(name)
    }

    /// Closes a file whose name is about to mean another file, or none.
    pub(super) fn close(&self, name: &FileName) {
        self.open_files.remove(name);
    }

    /// Whether anything has been read since the last call.
    pub(super) fn take_was_read(&self) -> bool {
        self.was_read.swap(false, Ordering::Relaxed)
    }
}

/// Zeroed bytes with a stretch that starts on a page boundary, as direct I/O requires.
pub(super) struct Aligned {
    bytes: Arc<[u8]>,
    stretch: Range<usize>,
}

impl Aligned {
    #[allow(unsafe_code, reason = "pages that are never used must not be touched")]
    pub(super) fn new(length: usize) -> Self {
        // SAFETY: zeros are bytes.
        let bytes = unsafe { Arc::<[u8]>::new_zeroed_slice(length + PAGE).assume_init() };
        let start = bytes.as_ptr().addr().next_multiple_of(PAGE) - bytes.as_ptr().addr();
        Self { bytes, stretch: start..start + length }
    }

    /// Whether any block still lies in it.
    pub(super) fn is_lent(&self) -> bool {
        Arc::strong_count(&self.bytes) > 1
    }

    /// All of its bytes, and where the stretch starts.
    pub(super) fn for_lending(&mut self) -> (&mut Arc<[u8]>, usize) {
        (&mut self.bytes, self.stretch.start)
    }

    pub(super) fn as_ref(&self) -> &[u8] {
        &self.bytes[self.stretch.clone()]
    }

    pub(super) fn as_mut(&mut self) -> &mut [u8] {
        &mut Arc::get_mut(&mut self.bytes).expect("it is not lent")[self.stretch.clone()]
    }
}

fn options(is_direct: bool) -> OpenOptions {
    let mut options = File::options();
    #[cfg(target_os = "linux")]
    if is_direct {
        use std::os::unix::fs::OpenOptionsExt;
        options.custom_flags(rustix::fs::OFlags::DIRECT.bits() as i32);
    }
    options
}

/// The smallest unit in which a file here can be read directly. Trying is the one way to find out
/// that works on every kernel and file system.
fn probe(path: &Path) -> Option<usize> {
    if !cfg!(target_os = "linux") {
        return None;
    }
    let file = options(true).read(true).write(true).create(true).truncate(false).open(path).ok()?;
    let mut buffer = Aligned::new(2 * PAGE);
    // The file is kept, so that a later start can probe a disk that has filled up.
    let _ = file.write_all_at(buffer.as_ref(), 0);
    ALIGNMENTS
        .into_iter()
        .find(|&unit| file.read_exact_at(&mut buffer.as_mut()[unit..2 * unit], unit as u64).is_ok())
}
