//! To whom this node has just handed its namespaces.
//!
//! Routers go on sending here for a moment, and this lets them be redirected without a read of the
//! head. It is only a hint, so a wrong one costs a further redirection.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_cluster::{Incarnation, View};
use freshet_host::Instant;
use freshet_model::Name;
use parking_lot::Mutex;

const REMEMBERED_FOR: Duration = Duration::from_secs(10);
const MAX_REMEMBERED: usize = 4096;

#[derive(Default)]
pub(crate) struct Successors(Mutex<BTreeMap<Name, (Incarnation, Instant)>>);

impl Successors {
    pub fn note(&self, name: &Name, successor: Incarnation, now: Instant) {
        let mut successors = self.0.lock();
        if successors.len() < MAX_REMEMBERED {
            successors.insert(name.clone(), (successor, now + REMEMBERED_FOR));
        }
    }

    pub fn get(&self, name: &Name, view: &View) -> Option<Incarnation> {
        let (successor, _) = *self.0.lock().get(name)?;
        // A successor that is draining or gone may have passed the namespace on, even back to us.
        view.member(successor).filter(|member| member.weight > 0).map(|_| successor)
    }

    pub fn forget(&self, name: &Name) {
        self.0.lock().remove(name);
    }

    pub fn expire(&self, now: Instant) {
        self.0.lock().retain(|_, (_, until)| *until > now);
    }
}
