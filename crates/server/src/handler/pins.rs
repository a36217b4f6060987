//! The limit on the replicas that one key may pin.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use freshet_model::Name;
use freshet_ownership::Namespaces;
use parking_lot::Mutex;

use crate::keys::Grant;

/// The replicas that one key may pin, over the namespaces of one owner. That leaves most of each node's
/// places for followers, and for open namespaces, to other keys.
pub(super) const MAX_PINS: usize = 256;

/// The pins that have been allowed and may not be saved yet. Each lasts until its request drops it.
#[derive(Default)]
pub(crate) struct NewPins(Mutex<Vec<Weak<(Name, u16)>>>);

impl NewPins {
    /// Counts the pins of all the namespaces here that the key reaches, whoever made them. If it allows
    /// `pin`, that counts too from now on, so that requests which come together cannot all pass.
    pub(super) fn allow(
        &self,
        pin: &Arc<(Name, u16)>,
        grant: Option<&Grant>,
        namespaces: &Namespaces,
    ) -> bool {
        let (name, replicas) = &**pin;
        if *replicas == 0 {
            return true;
        }
        let is_reached = |other: &Name| grant.is_some_and(|grant| grant.covers(other));
        let counts = |other: &Name| other != name && is_reached(other);
        let mut new_pins = self.0.lock();
        new_pins.retain(|pin| pin.strong_count() > 0);
        // These are taken first, since one that ends meanwhile is saved by then.
        let unsaved = new_pins.iter().filter_map(Weak::upgrade).filter(|pin| counts(&pin.0));
        let mut most = BTreeMap::<Name, usize>::new();
        for (other, replicas) in unsaved.map(|pin| (*pin).clone()) {
            let known = most.entry(other).or_default();
            *known = usize::from(replicas).max(*known);
        }
        let mut others = 0;
        for (other, saved) in namespaces.pins(counts) {
            others += saved.max(most.remove(&other).unwrap_or(0));
        }
        others += most.values().sum::<usize>();
        let is_allowed = others + usize::from(*replicas) <= MAX_PINS;
        new_pins.extend(is_allowed.then(|| Arc::downgrade(pin)));
        is_allowed
    }
}
