//! The heads of idle namespaces that this node remembers. It can [claim](super::early_claim) any of them without
//! reading it first, and [answer](freshet_namespace::Released) without a claim from one that it has released itself.
//!
//! Each is only a guess at what the bucket holds, so to forget one costs only time. A claim and its release
//! take four PUTs, which a single query is not worth. A second within the time of an idle release is.
//!
//! A head that this process has not opened before is always claimed. That is how the deaths of nodes
//! come to be [counted](freshet_storage::head::failed_opens) against a namespace.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::Tag;
use freshet_host::Instant;
use freshet_model::Name;
use freshet_namespace::Context;
use freshet_storage::head::{Head, SavedHead};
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
    tag: Tag,
    /// This process has released it, and not just read it.
    is_ours: bool,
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

    /// Keeps the last head of a tenure.
    pub fn note(&self, name: &Name, saved: &SavedHead) {
        if let Some(remembered) = Remembered::of(saved, true) {
            self.table.lock().insert(name, remembered, self.limit_bytes);
        }
    }

    /// Whether a head of this size would be new, and displace none.
    pub fn would_add(&self, name: &Name, bytes: u64) -> bool {
        let table = self.table.lock();
        !table.heads.contains_key(name) && table.bytes + bytes + OVERHEAD_BYTES <= self.limit_bytes
    }

    /// Keeps a head that was read before anybody asked for it, if there is room.
    pub fn note_found(&self, name: &Name, saved: &SavedHead) {
        let found = Remembered::of(saved, false);
        if let Some(found) = found.filter(|it| self.would_add(name, it.head.len() as u64)) {
            self.table.lock().insert(name, found, self.limit_bytes);
        }
    }

    pub fn has_released(&self, name: &Name) -> bool {
        self.table.lock().heads.get(name).is_some_and(|it| it.is_ours)
    }

    /// Whether `head` is the one that this node last released.
    pub fn has(&self, name: &Name, head: &Head) -> bool {
        self.has_released(name) && self.get(name).is_some_and(|it| it.head.token == head.token)
    }

    /// The head as a read would give it, if its floor has reached it.
    pub fn get(&self, name: &Name) -> Option<SavedHead> {
        let (head, tag) =
            self.table.lock().heads.get(name).map(|it| (it.head.clone(), it.tag.clone()))?;
        let head = Head::decode(&head).ok()?;
        Some(SavedHead { head: Head { stored: Some(head.position), ..head }, tag })
    }

    pub fn forget(&self, name: &Name) {
        self.table.lock().remove(name);
    }

    /// A head that this node has released, for a query, and whether that is the only one for a long time.
    pub fn recall(&self, name: &Name, now: Instant) -> Option<(Head, bool)> {
        let mut table = self.table.lock();
        table.heads.get(name).filter(|it| it.is_ours)?;
        let mut remembered = table.remove(name)?;
        let (head, last_query) = (remembered.head.clone(), remembered.last_query.replace(now));
        table.insert(name, remembered, self.limit_bytes);
        drop(table);
        let is_single = last_query.is_none_or(|last| now - last >= self.idle_release);
        Some((Head::decode(&head).ok()?, is_single))
    }
}

impl Remembered {
    /// `None` if a request would need anything else of an owner than to claim it.
    fn of(SavedHead { head, tag }: &SavedHead, is_ours: bool) -> Option<Self> {
        let was_served = head.contents.is_some() && head.unloaded.is_none();
        let is_plain = head.pinned_replicas == 0 && head.failed_opens.is_none();
        (head.is_closed() && was_served && is_plain && head.name.is_some()).then(|| {
            let (head, tag) = (Bytes::copy_from_slice(&head.encode()), tag.clone());
            Self { head, tag, is_ours, last_use: 0, last_query: None }
        })
    }
}

impl Table {
    fn insert(&mut self, name: &Name, remembered: Remembered, limit_bytes: u64) {
        self.remove(name);
        let last_use = self.by_use.last_key_value().map_or(0, |(latest, _)| latest + 1);
        self.bytes += remembered.head.len() as u64 + OVERHEAD_BYTES;
        self.by_use.insert(last_use, name.clone());
        self.heads.insert(name.clone(), Remembered { last_use, ..remembered });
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
            let (head, tag) = (Bytes::new(), Tag("tag".into()));
            let remembered = Remembered { head, tag, is_ours: true, last_use: 0, last_query: None };
            table.insert(&Name::new(name).unwrap(), remembered, 2 * OVERHEAD_BYTES);
        }
        assert_eq!(Vec::from_iter(table.heads.keys().map(Name::as_str)), ["a", "c"]);
        assert_eq!((table.by_use.len(), table.bytes), (2, 2 * OVERHEAD_BYTES));
    }
}
