//! What stays the same about a cluster from one run to the next: its API key and its ports.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::net::TcpSocket;

/// A loopback port that is bound but not listened on. The kernel gives it to nobody else, yet a
/// child can listen on it, so a restarted child always finds its address free.
pub(crate) struct Port {
    pub address: SocketAddr,
    _reservation: TcpSocket,
}

impl Port {
    fn reserve(number: u16) -> io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, number).into())?;
        Ok(Self { address: socket.local_addr()?, _reservation: socket })
    }
}

#[derive(Serialize, Deserialize)]
struct Saved {
    api_key: String,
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
        let lock = File::create(data.join("lock"))?;
        lock.try_lock().with_context(|| format!("another cluster is using {}", data.display()))?;
        let path = data.join("identity.json");
        let saved = std::fs::read(&path).ok().and_then(|text| serde_json::from_slice(&text).ok());
        let saved = saved.unwrap_or_else(|| Saved {
            api_key: format!("{:032x}", rand::random::<u128>()),
            ports: BTreeMap::new(),
        });
        Ok(Self { saved, path, _lock: lock })
    }

    pub fn api_key(&self) -> &str {
        &self.saved.api_key
    }

    /// The `required` port; without one, the port `name` had last time if that is free, or any.
    pub fn reserve(&mut self, name: &str, required: Option<u16>) -> Result<Port> {
        let port = match (required, self.saved.ports.get(name)) {
            (Some(number), _) => Port::reserve(number)
                .with_context(|| format!("{name} needs port {number}; choose another --port"))?,
            (None, Some(&last)) => Port::reserve(last).or_else(|_| Port::reserve(0))?,
            (None, None) => Port::reserve(0)?,
        };
        self.saved.ports.insert(name.to_owned(), port.address.port());
        write_json(&self.path, &self.saved)?;
        Ok(port)
    }
}

/// Replaces a file in one step. Only its owner may read it, since it holds the API key.
pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let draft = path.with_extension("draft");
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(&serde_json::to_vec_pretty(value)?)?;
    Ok(std::fs::rename(draft, path)?)
}
