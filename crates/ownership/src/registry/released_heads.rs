//! The heads that this node has released, from which it can [answer](freshet_namespace::Released) without a claim.
//!
//! Each is only a guess at what the bucket holds, so to forget one costs only time. A claim and its release
//! take four PUTs, which a single query is not worth. A second within the time of an idle release is.
//!
//! A head that this process has not opened before is always claimed. That is how the deaths of nodes
//! come to be [counted](freshet_storage::head::failed_opens) against a namespace.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use freshet_host::Instant;
use freshet_model::Name;
use freshet_namespace::Context;
use freshet_storage::head::Head;
use parking_lot::Mutex;

/// They may take this fraction of the memory cache, on top of it. That is about 4,000 heads for each GiB.
const CACHE_FRACTION: u64 = 128;
/// A name, and its places in the two tables.
const OVERHEAD_BYTES: u64 = 256;

pub(crate) struct ReleasedHeads {
    limit_bytes: u64,
    idle_release: Duration,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    heads: BTreeMap<Name, Remembered>,
    /// The least recently used comes first.
    by_use: BTreeMap<u64, Name>,
    bytes: u64,
}

struct Remembered {
    /// Encoded, it takes least room, and its size is known.
    head: Bytes,
    last_use: u64,
    last_query: Option<Instant>,
}

impl ReleasedHeads {
    pub fn new(context: &Context) -> Self {
        Self {
            limit_bytes: context.cache.memory_bytes() / CACHE_FRACTION,
            idle_release: context.settings.idle_release,
            table: Mutex::default(),
        }
    }

    /// Keeps the last head of a tenure, if a query would need nothing else of an owner.
    pub fn note(&self, name: &Name, head: &Head) {
        let was_served = head.contents.is_some() && head.unloaded.is_none();
        if head.is_closed() && was_served && head.pinned_replicas == 0 {
            let head = Bytes::copy_from_slice(&head.encode());
            self.table.lock().insert(name, head, None, self.limit_bytes);
        }
    }

    /// Whether `head` is the one that this node last released.
    pub fn has(&self, name: &Name, head: &Head) -> bool {
        let ours = self.table.lock().heads.get(name).map(|it| it.head.clone());
        ours.is_some_and(|ours| Head::decode(&ours).is_ok_and(|ours| ours.token == head.token))
    }

    pub fn forget(&self, name: &Name) {
        self.table.lock().remove(name);
    }

    /// The head for a query, and whether that is the only one for a long time.
    pub fn recall(&self, name: &Name, now: Instant) -> Option<(Head, bool)> {
        let mut table = self.table.lock();
        let Remembered { head, last_query, .. } = table.remove(name)?;
        table.insert(name, head.clone(), Some(now), self.limit_bytes);
        drop(table);
        let is_single = last_query.is_none_or(|last| now - last >= self.idle_release);
        Some((Head::decode(&head).ok()?, is_single))
    }
}

impl Table {
    fn insert(&mut self, name: &Name, head: Bytes, last_query: Option<Instant>, limit_bytes: u64) {
        self.remove(name);
        let last_use = self.by_use.last_key_value().map_or(0, |(latest, _)| latest + 1);
        self.bytes += head.len() as u64 + OVERHEAD_BYTES;
        self.by_use.insert(last_use, name.clone());
        self.heads.insert(name.clone(), Remembered { head, last_use, last_query });
        while self.bytes > limit_bytes
            && let Some((_, oldest)) = self.by_use.pop_first()
        {
            self.remove(&oldest);
        }
    }

    fn remove(&mut self, name: &Name) -> Option<Remembered> {
        let removed = self.heads.remove(name)?;
        self.by_use.remove(&removed.last_use);
        self.bytes -= removed.head.len() as u64 + OVERHEAD_BYTES;
        Some(removed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_recently_used_head_makes_room() {
        let mut table = Table::default();
        for name in ["a", "b", "a", "c"] {
            table.insert(&Name::new(name).unwrap(), Bytes::new(), None, 2 * OVERHEAD_BYTES);
        }
        assert_eq!(Vec::from_iter(table.heads.keys().map(Name::as_str)), ["a", "c"]);
        assert_eq!((table.by_use.len(), table.bytes), (2, 2 * OVERHEAD_BYTES));
    }
}
