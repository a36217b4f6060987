//! Keeps a process's keys in step with its key file. No key works for long that cannot be read there.
//!
//! The file is read again each second rather than watched, which also follows the symbolic links
//! that secret stores swap.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use freshet_host::vital;
use freshet_server::Keys;
use rustix::io::Errno;

const READ_INTERVAL: Duration = Duration::from_secs(1);
/// A read that takes longer, as on a mount that hangs, counts as failed.
const READ_LIMIT: Duration = Duration::from_secs(3);
/// After so many in a row, the file counts as empty. One may only have met its replacement.
const MAX_FAILED_READS: u32 = 3;
/// A revocation holds within this time. Requests wait while the last read is older.
const MAX_AGE_MS: u64 = 2_000;

/// When the read began whose keys are in force. A pause may hold either clock still, so both count.
struct LastRead {
    start: Instant,
    at: [AtomicI64; 2],
}

impl LastRead {
    /// In milliseconds, by the steady clock and as a time of day.
    fn now(&self) -> [i64; 2] {
        [self.start.elapsed().as_millis() as i64, jiff::Timestamp::now().as_millisecond()]
    }

    fn set(&self, times: [i64; 2]) {
        self.at.iter().zip(times).for_each(|(at, time)| at.store(time, Ordering::Release));
    }

    fn is_overdue(&self) -> bool {
        let mut times = self.at.iter().zip(self.now());
        times.any(|(at, now)| now.abs_diff(at.load(Ordering::Acquire)) > MAX_AGE_MS)
    }
}

/// Loads the file now, and fails if anything is wrong with it. Later, an unsound entry loses its
/// key, and so does every entry of a file that stays unreadable.
pub fn follow(path: PathBuf, keys: Keys) -> Result<()> {
    let about = || format!("cannot use the key file {}", path.display());
    let mut reader = Reader::default();
    let last_read = Arc::new(LastRead { start: Instant::now(), at: Default::default() });
    last_read.set(last_read.now());
    let text = reader.read(&path).with_context(about)?;
    if let Some(problem) = keys.load(&text).into_iter().next() {
        return Err(problem).with_context(about);
    }
    let ((sender, reads), clock, age) = (sync_channel(0), last_read.clone(), last_read.clone());
    keys.hold_requests_while(move || age.is_overdue());
    vital::thread("key-file", move || {
        while sender.send((clock.now(), reader.read(&path))).is_ok() {
            std::thread::sleep(READ_INTERVAL);
        }
    })?;
    vital::thread("keys", move || apply(&reads, &keys, &last_read, text))?;
    Ok(())
}

/// What was last read, with the file's inode and time of change just before.
#[derive(Default)]
struct Reader {
    last: Option<((u64, i64, i64), String)>,
    /// Some file systems count no links.
    has_had_links: bool,
}

impl Reader {
    /// Any client can use up the file descriptors. It takes none to see that the file is unchanged.
    fn read(&mut self, path: &Path) -> io::Result<String> {
        let file = path.metadata()?;
        self.has_had_links |= file.nlink() > 0;
        if self.has_had_links && file.nlink() == 0 {
            let reason = "it was mounted by itself, and has been replaced: mount its folder";
            return Err(io::Error::other(reason));
        }
        let version = (file.ino(), file.ctime(), file.ctime_nsec());
        let lacks_descriptor =
            |it: &_| matches!(Errno::from_io_error(it), Some(Errno::MFILE | Errno::NFILE));
        match (std::fs::read(path), &self.last) {
            // A byte that is not UTF-8 spoils at most the entry that it is in.
            (Ok(bytes), _) => {
                Ok(self.last.insert((version, String::from_utf8_lossy(&bytes).into())).1.clone())
            }
            (Err(ref error), Some((last, text))) if lacks_descriptor(error) && *last == version => {
                Ok(text.clone())
            }
            (Err(error), _) => Err(error),
        }
    }
}

/// When a read began, and what it gave.
type Read = ([i64; 2], io::Result<String>);

fn apply(reads: &Receiver<Read>, keys: &Keys, last_read: &LastRead, mut in_force: String) {
    let (mut unsound_entries, mut failed_reads) = (0, 0u32);
    loop {
        let problems = unsound_entries + usize::from(failed_reads > 0);
        metrics::gauge!("freshet_key_file_problems").set(problems as f64);
        // Once the file is given up, no request need wait for it.
        let limit = if failed_reads < MAX_FAILED_READS { READ_LIMIT } else { READ_INTERVAL };
        let timed_out = |error| (last_read.now(), Err(io::Error::other(error)));
        let (began, read) = reads.recv_timeout(limit).unwrap_or_else(timed_out);
        failed_reads = if read.is_ok() { 0 } else { failed_reads.saturating_add(1) };
        let text = match read {
            Ok(text) => text,
            Err(_) if failed_reads < MAX_FAILED_READS => continue,
            Err(error) => {
                if failed_reads == MAX_FAILED_READS {
                    tracing::error!(%error, "the key file cannot be read; all its keys are refused");
                }
                String::new()
            }
        };
        if text != in_force {
            unsound_entries = reload(keys, &text);
            in_force = text;
        }
        last_read.set(began);
    }
}

/// Applies what was read, logs each problem with it, and counts them.
fn reload(keys: &Keys, text: &str) -> usize {
    let problems = keys.load(text);
    for error in &problems {
        tracing::error!(%error, "an entry of the key file is unsound; its key is refused");
    }
    tracing::info!("loaded the changed key file");
    problems.len()
}
