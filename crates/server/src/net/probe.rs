//! Finds out whether a client is still there, by sending the first byte of its reply early.
//!
//! An open socket acknowledges the byte, and a closed one answers with a reset. Every reply begins with
//! the same bytes, so the client notices nothing. Behind a proxy, only the proxy's socket is tested.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use tokio::time::{Instant, sleep};

use super::threads::Lookout;
use crate::sender::Probe;

/// How every reply begins, in either version of the protocol.
const PREFIX: &[u8] = b"HTTP/1.";
/// The kernel has no event for an acknowledgment, so it is asked: this often at first, and then so as
/// to add a quarter to the wait at most.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// How many bytes of the prefix go ahead of the next reply. Only the connection's task uses it.
#[derive(Default)]
pub(super) struct Lead {
    wanted: AtomicUsize,
    /// These are with the kernel.
    flushed: AtomicUsize,
}

impl Lead {
    /// What the connection is to have sent, which it then leaves out of the reply.
    pub(super) fn wanted(&self) -> &'static [u8] {
        PREFIX.get(..self.wanted.load(Relaxed)).unwrap_or_default()
    }

    pub(super) fn note_flushed(&self, bytes: usize) {
        self.flushed.store(bytes, Relaxed);
    }
}

pub(super) struct SocketProbe {
    lead: Arc<Lead>,
    lookout: Lookout,
}

impl SocketProbe {
    pub(super) fn new(lead: Arc<Lead>, lookout: Lookout) -> Self {
        Self { lead, lookout }
    }
}

/// A byte that has not gone out by the end of its probe must not follow the reply.
struct Wanting<'a>(&'a Lead);

impl Drop for Wanting<'_> {
    fn drop(&mut self) {
        self.0.wanted.store(0, Relaxed);
    }
}

#[async_trait]
impl Probe for SocketProbe {
    async fn is_client_there(&self) -> bool {
        let began = Instant::now();
        let wanted = self.lead.flushed.load(Relaxed) + 1;
        self.lead.wanted.store(wanted, Relaxed);
        let _wanting = Wanting(&self.lead);
        while wanted <= PREFIX.len() && !self.lookout.has_hung_up() {
            if self.lead.flushed.load(Relaxed) >= wanted && self.lookout.is_all_acknowledged() {
                return true;
            }
            sleep(MIN_POLL_INTERVAL.max(began.elapsed() / 4)).await;
        }
        false
    }
}
