//! This node's claims that failed before it could serve under them.
//!
//! Nothing was written in such a claim's epoch, so the next attempt goes on with it. If each began another, a store
//! in trouble would be asked for more with every failure, since all of those epochs must be read and sealed.

use std::collections::BTreeMap;

use freshet_model::Name;
use freshet_storage::head::Head;
use freshet_storage::head::claims::Stamp;
use freshet_storage::position::Epoch;
use parking_lot::Mutex;

/// A claim that is forgotten costs only a further epoch.
const MAX_REMEMBERED: usize = 4096;

/// The latest for each name.
#[derive(Default)]
pub(crate) struct UnservedClaims(Mutex<BTreeMap<Name, (Epoch, Option<Stamp>)>>);

impl UnservedClaims {
    /// We are about to claim `name` with `head`.
    pub fn note(&self, name: &Name, head: &Head) {
        let mut claims = self.0.lock();
        if claims.len() >= MAX_REMEMBERED {
            claims.pop_first();
        }
        claims.insert(name.clone(), (head.epoch, head.claims.stamp()));
    }

    /// Whether the latest claim in `head` is one of them.
    pub fn has(&self, name: &Name, head: &Head) -> bool {
        self.0.lock().get(name) == Some(&(head.epoch, head.claims.stamp()))
    }

    /// Call it before anything can be written in the claim's epoch.
    pub fn forget(&self, name: &Name) {
        self.0.lock().remove(name);
    }
}
