//! The namespaces that this node follows. Losing a follower costs only time.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_model::Name;
use freshet_namespace::Follower;
use freshet_namespace::state::State;
use freshet_storage::head::Head;
use parking_lot::RwLock;

/// Beyond this many, no more namespaces are followed.
const MAX_FOLLOWERS: usize = 1024;

#[derive(Default)]
pub(crate) struct Followers(RwLock<BTreeMap<Name, Arc<Follower>>>);

impl Followers {
    pub fn get(&self, name: &Name) -> Option<Arc<Follower>> {
        self.0.read().get(name).cloned()
    }

    pub fn all(&self) -> Vec<Arc<Follower>> {
        self.0.read().values().cloned().collect()
    }

    /// Keeps the follower that `start` makes, unless there is one already or there is no room.
    pub fn insert(&self, name: &Name, start: impl FnOnce() -> Follower) {
        let mut followers = self.0.write();
        if followers.len() < MAX_FOLLOWERS && !followers.contains_key(name) {
            followers.insert(name.clone(), Arc::new(start()));
        }
    }

    /// The follower stops once the queries that it holds are answered.
    pub fn remove(&self, name: &Name) {
        let _follower = self.0.write().remove(name);
    }

    /// What the follower of `name` holds, if a node that becomes the owner after `head` can start
    /// from that. The follower carries on meanwhile, so it can answer during the quarantine.
    pub fn state_to_resume(&self, name: &Name, head: &Head) -> Option<State> {
        let follower = self.get(name)?;
        follower.replica().read(|state| state.can_resume(head).then(|| state.clone())).ok()?
    }
}
