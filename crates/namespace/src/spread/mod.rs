//! Where the segments of a namespace are, once it has outgrown one node.
//!
//! Such a namespace is *spread*. It still has one log and one owner, and each replica's snapshot has
//! every segment. But a large segment is cached and searched by just one node, its *holder*. The owner
//! [plans](plan) which, and sends that [`Layout`] to every node once a second.
//!
//! A layout is only a hint. A replica divides its own fresh snapshot, and tells each holder exactly which
//! segments to search and which of their rows are hidden. So a holder needs no log, no proof and no
//! agreement with anybody, and a layout that is old or wrong costs time, but never changes an answer.

pub(crate) mod blocks;
pub(crate) mod layout;
pub(crate) mod messages;
pub(crate) mod plan;
pub(crate) mod versions;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_host::Instant;
use freshet_model::Name;
use parking_lot::{Mutex, RwLock};

use self::layout::Layout;
use self::versions::{Received, Sent};

/// The spread namespaces that this node has heard of lately.
#[derive(Default)]
pub(crate) struct Spreads {
    /// Spares queries the lock in a cluster that has none.
    has_any: AtomicBool,
    by_name: RwLock<BTreeMap<Name, Arc<Spread>>>,
}

/// What this node knows of one of them.
#[derive(Default)]
pub(crate) struct Spread {
    /// With the time at which it came.
    pub layout: Mutex<(Arc<Layout>, Instant)>,
    pub sent: Mutex<Sent>,
    pub received: Mutex<Received>,
}

impl Spreads {
    pub(crate) fn get(&self, name: &Name) -> Option<Arc<Spread>> {
        self.has_any.load(Relaxed).then(|| self.by_name.read().get(name).cloned()).flatten()
    }

    /// Also says whether it is new.
    pub(crate) fn get_or_insert(&self, name: &Name) -> (Arc<Spread>, bool) {
        let mut by_name = self.by_name.write();
        let is_new = !by_name.contains_key(name);
        self.has_any.store(true, Relaxed);
        (by_name.entry(name.clone()).or_default().clone(), is_new)
    }

    pub(crate) fn remove(&self, name: &Name) {
        let mut by_name = self.by_name.write();
        by_name.remove(name);
        self.has_any.store(!by_name.is_empty(), Relaxed);
    }

    pub(crate) fn all(&self) -> Vec<Arc<Spread>> {
        self.by_name.read().values().cloned().collect()
    }

    /// The layout of `name`, if that gives any segment a holder.
    pub(crate) fn layout(&self, name: &Name) -> Option<Arc<Layout>> {
        Some(self.get(name)?.layout()).filter(|layout| layout.has_holders())
    }
}

impl Spread {
    pub(crate) fn layout(&self) -> Arc<Layout> {
        self.layout.lock().0.clone()
    }
}
