//! Keeps a process's keys in step with its key file.
//!
//! The file is read again each second rather than watched, which also follows the symbolic links
//! that secret stores swap.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use freshet_server::Keys;

const READ_INTERVAL: Duration = Duration::from_secs(1);

/// Loads the file now, or fails. Later, a file that cannot be used leaves the last keys in force.
pub fn follow(path: PathBuf, keys: Keys) -> Result<()> {
    let about = || format!("cannot use the key file {}", path.display());
    let text = std::fs::read_to_string(&path).with_context(about)?;
    keys.load(&text).with_context(about)?;
    let mut last = Ok(text);
    std::thread::Builder::new().name("keys".into()).spawn(move || {
        loop {
            std::thread::sleep(READ_INTERVAL);
            let read = std::fs::read_to_string(&path).map_err(|error| error.to_string());
            if read == last {
                continue;
            }
            match read.clone().and_then(|text| keys.load(&text).map_err(|error| error.to_string()))
            {
                Ok(()) => tracing::info!("loaded the changed key file"),
                Err(error) => {
                    tracing::error!(error, "the key file is unusable; keeping the old keys")
                }
            }
            last = read;
        }
    })?;
    Ok(())
}
