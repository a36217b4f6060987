//! Spare descriptions of the snapshots that are being copied, which the source's owner keeps.
//!
//! If the source is deleted and the destination's node then fails, nobody else knows which objects make
//! up the copy. A spare lets the destination's next owner finish it. It lasts as long as the
//! [holds](crate::Holds) on those objects, and like them is kept in memory alone.

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_host::Instant;
use freshet_model::Name;
use freshet_storage::head::Generation;
use freshet_storage::paths::Part;
use freshet_storage::receipts::RequestHash;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::holds::HOLD_TIME;

/// Further copies get no spare until one has run out.
const MAX_SPARES: usize = 64;

/// What all the attempts at one copy have in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyId {
    /// The namespace that is to be filled.
    pub destination: Name,
    /// The destination's. A finished copy raises it, so no later request can get that copy's spare.
    pub generation: Generation,
    /// The hash of the whole request.
    pub request: RequestHash,
    /// The hash of its idempotency key.
    pub key: Option<RequestHash>,
}

/// A node's spares, by their source and their copy.
#[derive(Default)]
pub struct Spares(Mutex<BTreeMap<(Name, CopyId), Spare>>);

struct Spare {
    parts: Vec<Part>,
    /// The encoded reply that described them.
    reply: Bytes,
    expiry: Instant,
}

impl Spares {
    /// Keeps `reply` for [`HOLD_TIME`], in place of any earlier one of that copy.
    pub fn keep(&self, source: &Name, copy: CopyId, parts: Vec<Part>, reply: Bytes, now: Instant) {
        let (mut spares, id) = (self.0.lock(), (source.clone(), copy));
        spares.retain(|other, spare| spare.expiry > now && *other != id);
        if spares.len() < MAX_SPARES {
            spares.insert(id, Spare { parts, reply, expiry: now + HOLD_TIME });
        }
    }

    /// Renews the spares of the snapshot that is made of `parts`.
    pub fn renew(&self, source: &Name, parts: &[Part], now: Instant) {
        let mut spares = self.0.lock();
        spares.retain(|_, spare| spare.expiry > now);
        for ((name, _), spare) in spares.iter_mut() {
            if name == source && spare.parts == parts {
                spare.expiry = now + HOLD_TIME;
            }
        }
    }

    /// The parts and the reply that were kept for `copy`, unless they have run out.
    pub fn get(&self, source: &Name, copy: CopyId, now: Instant) -> Option<(Vec<Part>, Bytes)> {
        let spares = self.0.lock();
        let spare = spares.get(&(source.clone(), copy)).filter(|spare| spare.expiry > now)?;
        Some((spare.parts.clone(), spare.reply.clone()))
    }
}
