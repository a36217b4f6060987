//! The nodes that requests go to, chosen at random as a load balancer would.

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result};
use parking_lot::RwLock;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

/// The addresses in rotation, which a scenario may change under load. Never empty.
pub struct Nodes(RwLock<Vec<SocketAddr>>);

impl Nodes {
    pub fn new(urls: &[String]) -> Result<Self> {
        let addresses = urls.iter().map(|url| resolve(url)).collect::<Result<Vec<_>>>()?;
        anyhow::ensure!(!addresses.is_empty(), "there is no node to send requests to");
        Ok(Self(RwLock::new(addresses)))
    }

    pub fn count(&self) -> usize {
        self.0.read().len()
    }

    pub fn first(&self) -> SocketAddr {
        self.0.read()[0]
    }

    /// Any node, and one other than `avoided` if there is one.
    pub fn choose(&self, avoided: Option<SocketAddr>, rng: &mut SmallRng) -> SocketAddr {
        let addresses = self.0.read();
        let others = addresses.iter().copied().filter(|address| Some(*address) != avoided);
        others.choose(rng).unwrap_or(addresses[0])
    }

    pub fn add(&self, address: SocketAddr) {
        let mut addresses = self.0.write();
        if !addresses.contains(&address) {
            addresses.push(address);
        }
    }

    pub fn remove(&self, address: SocketAddr) {
        let mut addresses = self.0.write();
        if addresses.len() > 1 {
            addresses.retain(|other| *other != address);
        }
    }
}

/// The address in `http://host:port`.
pub fn resolve(url: &str) -> Result<SocketAddr> {
    let host = url.strip_prefix("http://").with_context(|| format!("{url} is not http://"))?;
    let addresses = host.trim_end_matches('/').to_socket_addrs();
    let addresses = addresses.with_context(|| format!("resolving {url}, which needs a port"))?;
    addresses.min_by_key(SocketAddr::is_ipv6).with_context(|| format!("{url} has no address"))
}
