//! Which node each busy namespace's requests come in by, behind a load balancer that hashes its name.
//!
//! That node is its *entrance*, and ranks first for it, which saves every request a hop. An owner counts the
//! requests that it answers, and a router those that it passes on, so an heir knows why it is given a namespace.
//! A move downloads the namespace, so it takes many requests, and nearly all by one node. This is told the time.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_host::Instant;
use freshet_model::Name;

/// A node becomes the entrance once it leads by so many requests, and stays so until it has lost that lead.
const LEAD: u16 = 256;
/// What a request by any other node takes off the lead. So it takes over four fifths of them to gain one.
const PENALTY: u16 = 4;
/// Further namespaces have no entrance, and stay where their names put them.
const MAX_NAMES: usize = 65_536;

pub(crate) struct Entrances {
    tallies: BTreeMap<Name, Tally>,
    /// A namespace that has been unused for so long begins afresh.
    memory: Duration,
    next_pruning: Instant,
}

struct Tally {
    node: Incarnation,
    lead: u16,
    is_entrance: bool,
    last_used: Instant,
}

impl Entrances {
    pub fn new(memory: Duration) -> Self {
        Self { tallies: BTreeMap::new(), memory, next_pruning: Instant::default() }
    }

    /// Counts a request to `name` that a client sent to `node`.
    pub fn note(&mut self, name: &Name, node: Incarnation, now: Instant) {
        let first = Tally { node, lead: 1, is_entrance: false, last_used: now };
        let Some(tally) = self.tallies.get_mut(name) else { return self.insert(name, first) };
        let lead =
            if tally.node == node { tally.lead + 1 } else { tally.lead.saturating_sub(PENALTY) };
        if lead == 0 || now - tally.last_used >= self.memory {
            *tally = first;
        } else {
            (tally.lead, tally.last_used) = (lead.min(LEAD), now);
            tally.is_entrance |= lead == LEAD;
        }
    }

    fn insert(&mut self, name: &Name, tally: Tally) {
        let now = tally.last_used;
        if now >= self.next_pruning {
            self.tallies.retain(|_, it| now - it.last_used < self.memory);
            self.next_pruning = now + self.memory / 8;
        }
        if self.tallies.len() < MAX_NAMES {
            self.tallies.insert(name.clone(), tally);
        }
    }

    pub fn of(&self, name: &Name, now: Instant) -> Option<Incarnation> {
        let tally = self.tallies.get(name)?;
        (tally.is_entrance && now - tally.last_used < self.memory).then_some(tally.node)
    }
}

#[cfg(test)]
mod tests {
    use freshet_cluster::RosterVersion;

    use super::*;

    const MEMORY: Duration = Duration::from_secs(600);

    /// The entrance after requests by these `nodes`, which all come `now`.
    fn after(entrances: &mut Entrances, nodes: &[u64], now: Instant) -> Option<u64> {
        let name = Name::new("cases").unwrap();
        for &token in nodes {
            entrances.note(&name, Incarnation { admitted: RosterVersion(1), token }, now);
        }
        entrances.of(&name, now).map(|it| it.token)
    }

    #[test]
    fn it_takes_many_requests_to_gain_an_entrance_and_more_than_strays_to_lose_it() {
        let (entrances, now) = (&mut Entrances::new(MEMORY), Instant::default());
        assert_eq!(after(entrances, &[1, 1, 1, 2].repeat(10_000), now), None);
        assert_eq!(after(entrances, &[3; 200], now), None);
        assert_eq!(after(entrances, &[3; 100], now), Some(3));
        assert_eq!(after(entrances, &[3, 3, 3, 3, 3, 1].repeat(10_000), now), Some(3));
        assert_eq!(after(entrances, &[2; 100], now), None);
        assert_eq!(after(entrances, &[2; 256], now), Some(2));
    }

    #[test]
    fn one_request_after_a_long_rest_moves_nothing() {
        let (entrances, now) = (&mut Entrances::new(MEMORY), Instant::default());
        assert_eq!(after(entrances, &[1; 256], now), Some(1));
        assert_eq!([&[][..], &[1]].map(|it| after(entrances, it, now + MEMORY)), [None; 2]);
    }
}
