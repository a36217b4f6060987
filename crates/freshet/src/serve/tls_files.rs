//! Keeps a process's certificate in step with its files, so that a renewal needs no restart.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use freshet_host::vital;
use freshet_server::net::Tls;

const READ_INTERVAL: Duration = Duration::from_secs(1);

/// Loads the files now, and again whenever they change. They are replaced one at a time, so the last
/// pair stays in use until they make another.
pub fn follow(certificate: &Path, key: &Path) -> Result<Tls> {
    let paths = [certificate, key].map(Path::to_owned);
    let read = |path: &_| std::fs::read(Path::new(path)).ok();
    let mut seen = paths.each_ref().map(read);
    let tls = Tls::load(certificate, key)?;
    let in_use = tls.clone();
    vital::thread("tls-files", move || {
        loop {
            std::thread::sleep(READ_INTERVAL);
            if std::mem::replace(&mut seen, paths.each_ref().map(read)) == seen {
                continue;
            }
            match Tls::load(&paths[0], &paths[1]).map(|newer| in_use.replace(&newer)) {
                Ok(()) => tracing::info!("loaded the changed certificate"),
                Err(error) => tracing::warn!(%error, "the last certificate stays in use"),
            }
        }
    })?;
    Ok(tls)
}
