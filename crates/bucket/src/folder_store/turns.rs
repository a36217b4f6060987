//! How writers and removers of one file take turns.
//!
//! In an archive they lock its folder. A cluster cannot, since a process may be paused for any time, and all heads lie
//! in one folder. There a file is created by a rename that fails if it exists, which needs no lock. To replace it, a
//! writer moves its partial file among the *claims*, removes all other claims on that key, tests its precondition, and
//! renames its claim. Of two that overlap, one has lost its claim before the other tests, or else has finished. The
//! file's lock only keeps them from getting in each other's way, so one that a paused process holds is passed over.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use md5::{Digest, Md5};
use tempfile::NamedTempFile;

use super::files::{create_folder, unless_absent};
use super::layout::Layout;
use crate::Precondition;

/// A lock is held only for a moment, unless its holder is paused.
const MAX_LOCK_TRIES: usize = 2000;
const TRIES_BEFORE_PASSING_OVER: usize = 250;
const LOCK_PAUSE: Duration = Duration::from_millis(1);
/// How often a file may turn out to have been replaced while its lock was awaited.
const MAX_ROUNDS: usize = 64;

/// In the root. No key has a name that starts with a dot and has no checksum.
const CLAIMS: &str = ".claims";
/// Any claim may be removed at any time. One of this age is, since its writer is likely to have died.
const STALE_CLAIM_AGE: Duration = Duration::from_secs(60);

/// One file of a store.
pub(super) struct Target<'a> {
    pub layout: Layout,
    pub root: &'a Path,
    pub path: &'a Path,
}

impl Target<'_> {
    pub fn folder(&self) -> &Path {
        self.path.parent().unwrap_or(self.root)
    }

    /// Makes `partial` the file, provided that `when` still `holds`. It is locked until the result is unlocked.
    pub fn replace(
        &self,
        mut partial: NamedTempFile,
        when: &Precondition,
        holds: impl Fn() -> io::Result<bool>,
    ) -> io::Result<Option<File>> {
        let _folder = self.lock_folder()?;
        if self.layout == Layout::Archive {
            let _file = self.lock_for_other_machines()?;
            return Ok(holds()?.then(|| partial.persist(self.path)).transpose()?);
        }
        for _ in 0..MAX_ROUNDS {
            match (unless_absent(File::open(self.path))?, when) {
                (Some(_), Precondition::Absent) | (None, Precondition::Matches(_)) => {
                    return Ok(None);
                }
                (None, _) => match partial.persist_noclobber(self.path) {
                    Err(lost) if lost.error.kind() == ErrorKind::AlreadyExists => {
                        partial = lost.file
                    }
                    created => return Ok(Some(created?)),
                },
                (Some(old), _) => {
                    let is_ours = wait_for(|| old.try_lock(), TRIES_BEFORE_PASSING_OVER)?;
                    if self.is(&old)? {
                        return self.replace_by_claim(partial, (&old, is_ours), holds);
                    }
                }
            }
        }
        Err(self.busy())
    }

    fn replace_by_claim(
        &self,
        partial: NamedTempFile,
        (old, has_lock): (&File, bool),
        holds: impl Fn() -> io::Result<bool>,
    ) -> io::Result<Option<File>> {
        let claim = self.new_claim(partial.path())?;
        let file = partial.persist(&claim)?;
        let finish = || {
            // A remover has no claim to lose, so it is never passed over. It is known by its shared lock.
            let may_meet_remover = !has_lock && wait_for(|| old.try_lock_shared(), 1)?;
            if may_meet_remover || !self.is(old)? {
                return Err(self.busy());
            }
            self.remove_claims_but(Some(&claim))?;
            holds()?.then(|| fs::rename(&claim, self.path)).transpose()
        };
        let renamed = finish();
        if !matches!(renamed, Ok(Some(()))) {
            let _ = fs::remove_file(&claim);
        }
        Ok(renamed?.map(|()| file))
    }

    /// Removes the file, and runs `tidy` in the same turn.
    pub fn remove(&self, tidy: impl FnOnce()) -> io::Result<()> {
        let _folder = unless_absent(self.lock_folder())?;
        let _file = match self.layout {
            Layout::Archive => self.lock_for_other_machines()?,
            Layout::Cluster => self.stop_writers()?,
        };
        unless_absent(fs::remove_file(self.path))?;
        tidy();
        Ok(())
    }

    /// No writer replaces the file for as long as the result is kept.
    fn stop_writers(&self) -> io::Result<Option<File>> {
        for _ in 0..MAX_ROUNDS {
            let Some(file) = unless_absent(File::open(self.path))? else { return Ok(None) };
            if !wait_for(|| file.try_lock_shared(), MAX_LOCK_TRIES)? {
                break;
            }
            self.remove_claims_but(None)?;
            if self.is(&file)? {
                return Ok(Some(file));
            }
        }
        Err(self.busy())
    }

    /// A cluster's processes share this lock. It keeps out only those of earlier builds, which make no claims.
    fn lock_folder(&self) -> io::Result<File> {
        let folder = File::open(self.folder())?;
        let try_lock = || match self.layout {
            Layout::Archive => folder.try_lock(),
            Layout::Cluster => folder.try_lock_shared(),
        };
        wait_for(try_lock, MAX_LOCK_TRIES)?.then_some(folder).ok_or_else(|| self.busy())
    }

    /// NFS shows other machines only the lock of a file, which must be open for writing.
    fn lock_for_other_machines(&self) -> io::Result<Option<File>> {
        use ErrorKind::{NotFound, PermissionDenied};
        let file = match File::options().write(true).open(self.path) {
            Err(error) if matches!(error.kind(), NotFound | PermissionDenied) => return Ok(None),
            file => file?,
        };
        let is_locked = wait_for(|| file.try_lock(), MAX_LOCK_TRIES)?;
        is_locked.then_some(Some(file)).ok_or_else(|| self.busy())
    }

    /// Whether its name still leads to `file`.
    fn is(&self, file: &File) -> io::Result<bool> {
        let (ours, named) = (file.metadata()?, unless_absent(fs::metadata(self.path))?);
        Ok(named.is_some_and(|it| (it.dev(), it.ino()) == (ours.dev(), ours.ino())))
    }

    /// How the names of the claims on this file begin.
    fn claim_prefix(&self) -> String {
        let key = self.path.strip_prefix(self.root).unwrap_or(self.path);
        hex::encode(Md5::digest(key.as_os_str().as_bytes()))
    }

    /// The name of the claim that the file at `partial` is to become.
    fn new_claim(&self, partial: &Path) -> io::Result<PathBuf> {
        let claims = self.root.join(CLAIMS);
        create_folder(&claims)?;
        let unique = partial.file_name().unwrap_or_default().display();
        Ok(claims.join(format!("{}{unique}", self.claim_prefix())))
    }

    fn remove_claims_but(&self, own: Option<&Path>) -> io::Result<()> {
        let prefix = self.claim_prefix();
        for entry in unless_absent(fs::read_dir(self.root.join(CLAIMS)))?.into_iter().flatten() {
            let (entry, age) = (entry?, |it: fs::Metadata| it.modified().ok()?.elapsed().ok());
            let is_rival = entry.file_name().as_bytes().starts_with(prefix.as_bytes());
            let is_stale = || entry.metadata().ok().and_then(age) > Some(STALE_CLAIM_AGE);
            if own != Some(&entry.path()) && (is_rival || is_stale()) {
                unless_absent(fs::remove_file(entry.path()))?;
            }
        }
        Ok(())
    }

    fn busy(&self) -> io::Error {
        io::Error::other(format!("another process has locked {}", self.path.display()))
    }
}

/// Whether one of so many `tries` has got the lock.
fn wait_for(try_lock: impl Fn() -> Result<(), TryLockError>, tries: usize) -> io::Result<bool> {
    for _ in 0..tries {
        match try_lock() {
            Ok(()) => return Ok(true),
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_PAUSE),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    Ok(false)
}
