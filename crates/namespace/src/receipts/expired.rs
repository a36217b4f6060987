//! What a node remembers of changes once their receipts have expired.
//!
//! A call can be stuck for longer than a receipt lasts. So a short hash of each change stays for a day, by which a
//! resend that says it is one is refused. A wrong match only refuses a resend. Nothing is stored, and a node whose
//! table is full forgets sooner.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use freshet_host::Instant;
use freshet_model::Name;
use freshet_storage::receipts::{Effect, RequestHash};
use parking_lot::Mutex;

const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);
/// Enough for a day at 20 changes a second.
const MAX_BYTES: u64 = 160 << 20;

/// When its receipt expires, and what it did.
type Change = (Instant, Effect);
/// A B-tree's nodes are about two thirds full.
const CHANGE_BYTES: u64 = size_of::<(u64, Change)>() as u64 * 3 / 2;

pub(crate) struct ExpiredReceipts {
    max_span_changes: usize,
    spans: Mutex<Spans>,
}

#[derive(Default)]
struct Spans {
    /// It takes the place of `older` when it is full, or a day after it `began`.
    newer: BTreeMap<u64, Change>,
    older: BTreeMap<u64, Change>,
    began: Instant,
}

fn fingerprint(name: &Name, RequestHash(hash): RequestHash) -> u64 {
    hash as u64 ^ BuildHasherDefault::<DefaultHasher>::new().hash_one(name.as_str())
}

impl ExpiredReceipts {
    pub fn new(room_bytes: u64) -> Self {
        let max_span_changes = (room_bytes.min(MAX_BYTES) / CHANGE_BYTES / 2) as usize;
        Self { max_span_changes, spans: Mutex::default() }
    }

    pub fn remember(&self, name: &Name, hash: RequestHash, change: Change, now: Instant) {
        // A whole span takes milliseconds to free, so that is done after the lock is given up.
        let _forgotten;
        let Spans { newer, older, began } = &mut *self.spans.lock();
        if now >= *began + KEPT_FOR || newer.len() >= self.max_span_changes {
            _forgotten = std::mem::replace(older, std::mem::take(newer));
            *began = now;
        }
        let known = newer.entry(fingerprint(name, hash)).or_insert(change);
        *known = (known.0.min(change.0), known.1.or(change.1));
    }

    /// Until a receipt has expired, only the receipt shows that its change was committed.
    pub fn effect_of(&self, name: &Name, hash: RequestHash, now: Instant) -> Option<Effect> {
        let spans = self.spans.lock();
        let found = [&spans.newer, &spans.older].map(|span| span.get(&fingerprint(name, hash)));
        found.into_iter().flatten().filter(|it| it.0 <= now).map(|it| it.1).reduce(Effect::or)
    }
}
