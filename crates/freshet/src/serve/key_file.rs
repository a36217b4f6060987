//! Keeps a process's keys in step with its key file.
//!
//! The file is read again each second rather than watched, which also follows the symbolic links
//! that secret stores swap.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use freshet_server::Keys;

const READ_INTERVAL: Duration = Duration::from_secs(1);

/// Loads the file now, and fails if anything is wrong with it. Later, an unsound entry loses its
/// key, and a file that cannot be read at all leaves the last keys in force.
pub fn follow(path: PathBuf, keys: Keys) -> Result<()> {
    let about = || format!("cannot use the key file {}", path.display());
    let text = std::fs::read_to_string(&path).with_context(about)?;
    if let Some(problem) = keys.load(&text).with_context(about)?.into_iter().next() {
        return Err(problem).with_context(about);
    }
    let mut last = Ok(text);
    let mut problems = 0;
    std::thread::Builder::new().name("keys".into()).spawn(move || {
        loop {
            metrics::gauge!("freshet_key_file_problems").set(problems as f64);
            std::thread::sleep(READ_INTERVAL);
            let read = std::fs::read_to_string(&path).map_err(|error| error.to_string());
            if read != last {
                problems = reload(&keys, read.clone());
                last = read;
            }
        }
    })?;
    Ok(())
}

/// Applies what was read, logs each problem with it, and counts them.
fn reload(keys: &Keys, read: Result<String, String>) -> usize {
    match read.and_then(|text| keys.load(&text).map_err(|error| error.to_string())) {
        Ok(problems) => {
            for error in &problems {
                tracing::error!(%error, "an entry of the key file is unsound; its key is refused");
            }
            tracing::info!("loaded the changed key file");
            problems.len()
        }
        Err(error) => {
            tracing::error!(error, "the key file is unusable; keeping the old keys");
            1
        }
    }
}
