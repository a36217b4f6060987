//! Keeps a process's keys in step with its key file. No key works for long that cannot be read there.
//!
//! The file is read again each second rather than watched, which also follows the symbolic links
//! that secret stores swap.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Duration;

use anyhow::{Context, Result};
use freshet_host::vital;
use freshet_server::Keys;

const READ_INTERVAL: Duration = Duration::from_secs(1);
/// A read that takes longer, as on a mount that hangs, counts as failed.
const READ_LIMIT: Duration = Duration::from_secs(3);
/// After so many in a row, the file counts as empty. One may only have met its replacement.
const MAX_FAILED_READS: u32 = 3;

/// Loads the file now, and fails if anything is wrong with it. Later, an unsound entry loses its
/// key, and so does every entry of a file that stays unreadable.
pub fn follow(path: PathBuf, keys: Keys) -> Result<()> {
    let about = || format!("cannot use the key file {}", path.display());
    let text = read(&path).with_context(about)?;
    if let Some(problem) = keys.load(&text).into_iter().next() {
        return Err(problem).with_context(about);
    }
    let (sender, reads) = sync_channel(0);
    vital::thread("key-file", move || {
        while sender.send(read(&path)).is_ok() {
            std::thread::sleep(READ_INTERVAL);
        }
    })?;
    vital::thread("keys", move || apply(&reads, &keys, text))?;
    Ok(())
}

/// A byte that is not UTF-8 spoils at most the entry that it is in.
fn read(path: &Path) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&std::fs::read(path)?).into_owned())
}

fn apply(reads: &Receiver<io::Result<String>>, keys: &Keys, mut in_force: String) {
    let (mut unsound_entries, mut failed_reads) = (0, 0u32);
    loop {
        let problems = unsound_entries + usize::from(failed_reads > 0);
        metrics::gauge!("freshet_key_file_problems").set(problems as f64);
        let read = reads.recv_timeout(READ_LIMIT).map_err(io::Error::other).flatten();
        failed_reads = if read.is_ok() { 0 } else { failed_reads.saturating_add(1) };
        let text = match read {
            Ok(text) => text,
            Err(error) if failed_reads == MAX_FAILED_READS => {
                tracing::error!(%error, "the key file cannot be read; all its keys are refused");
                String::new()
            }
            Err(_) => continue,
        };
        if text != in_force {
            unsound_entries = reload(keys, &text);
            in_force = text;
        }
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
