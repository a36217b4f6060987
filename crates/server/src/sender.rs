//! The connection that a change came on, as far as owners need to [know of it](freshet_namespace::Presence).

use std::net::IpAddr;

use async_trait::async_trait;
use freshet_namespace::ClockReading;
use parking_lot::Mutex;

/// A connection that writes through more owners than this may be probed again for one of them.
const MAX_READINGS: usize = 4;

/// A way to find out whether a client still waits for its reply.
#[async_trait]
pub trait Probe: Send + Sync {
    /// True only if the client's end of the connection was open at some time after this was called.
    /// A hang-up that has not arrived is not enough, since the network may be holding it.
    async fn is_client_there(&self) -> bool;
}

/// A connection, and what its probes have shown.
pub struct Sender {
    probe: Box<dyn Probe>,
    /// That of its other end, for the audit log.
    pub(crate) address: Option<IpAddr>,
    /// It was open after each of these. The newest comes first.
    readings: Mutex<Vec<ClockReading>>,
}

impl Sender {
    /// One that has not been probed yet.
    pub fn new(probe: impl Probe + 'static) -> Self {
        Self { probe: Box::new(probe), address: None, readings: Mutex::default() }
    }

    pub(crate) fn readings(&self) -> Vec<ClockReading> {
        self.readings.lock().clone()
    }

    /// Whether the client is still there, now that an owner has sent this `reading`.
    pub(crate) async fn is_there_after(&self, reading: ClockReading) -> bool {
        let is_there = self.probe.is_client_there().await;
        if is_there {
            let mut readings = self.readings.lock();
            readings.retain(|older| older.process_id != reading.process_id);
            readings.truncate(MAX_READINGS - 1);
            readings.insert(0, reading);
        }
        is_there
    }
}
