//! What stays the same about a cluster from one run to the next: its secrets and its ports.
//!
//! Only the user who runs the cluster can read them.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Port;

#[derive(Serialize, Deserialize)]
struct Saved {
    api_key: String,
    #[serde(default = "new_secret")]
    bucket_secret: String,
    ports: BTreeMap<String, u16>,
}

/// While it exists, no other cluster can use the folder.
pub(crate) struct Identity {
    saved: Saved,
    path: PathBuf,
    _lock: File,
}

impl Identity {
    pub fn open(data: &Path) -> Result<Self> {
        let lock = File::options().append(true).create(true).open(data.join("lock"))?;
        lock.try_lock().with_context(|| format!("another cluster is using {}", data.display()))?;
        let path = data.join("identity.json");
        // In a shared place such as /tmp, someone could have left secrets of their own choosing.
        let me = rustix::process::geteuid().as_raw();
        let is_foreign = std::fs::symlink_metadata(&path).is_ok_and(|file| file.uid() != me);
        ensure!(!is_foreign, "{} belongs to another user", path.display());
        let saved = read_own_json(&path)?.unwrap_or_else(|| Saved {
            api_key: new_secret(),
            bucket_secret: new_secret(),
            ports: BTreeMap::new(),
        });
        Ok(Self { saved, path, _lock: lock })
    }

    pub fn api_key(&self) -> &str {
        &self.saved.api_key
    }

    pub fn bucket_secret(&self) -> &str {
        &self.saved.bucket_secret
    }

    /// The `required` port; without one, the port `name` had last time if that is free, or any.
    pub fn reserve(&mut self, name: &str, required: Option<u16>) -> Result<Port> {
        let port = match (required, self.saved.ports.get(name)) {
            (Some(number), _) => Port::exactly(number)
                .with_context(|| format!("{name} needs port {number}; choose another --port"))?,
            (None, Some(&last)) => Port::preferably(last)?,
            (None, None) => Port::any()?,
        };
        self.saved.ports.insert(name.to_owned(), port.address.port());
        write_json(&self.path, &self.saved)?;
        Ok(port)
    }
}

fn new_secret() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// Creates a folder that only its owner can enter, unless it exists.
pub(crate) fn create_private_folder(path: &Path) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(path);
    created.with_context(|| format!("creating {}", path.display()))
}

/// Closes a folder to other users, if it exists.
pub(crate) fn close_folder(path: &Path) -> Result<()> {
    match std::fs::set_permissions(path, Permissions::from_mode(0o700)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        closed => closed.with_context(|| format!("closing {} to other users", path.display())),
    }
}

/// `None` if there is no such file. One that is no `T` may be another program's, so it must not be replaced.
pub(crate) fn read_own_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let foreign =
        || format!("{} is not a cluster's: move it, or use another folder", path.display());
    match std::fs::read(path) {
        // A loss of power can leave one of ours empty, and nobody loses anything with it.
        Ok(text) if text.is_empty() => Ok(None),
        Ok(text) => serde_json::from_slice(&text).map(Some).ok().with_context(foreign),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error).with_context(|| format!("reading {}", path.display())),
    }
}

/// Replaces a file in one step. Only its owner may read it, since it holds secrets.
pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let draft = path.with_extension("freshet-draft");
    // A draft that was left behind would keep its own owner and mode.
    let _ = std::fs::remove_file(&draft);
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    file.write_all(&serde_json::to_vec_pretty(value)?)?;
    Ok(std::fs::rename(draft, path)?)
}
