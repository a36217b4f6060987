//! The tasks that are ready to run, and in which order they do. No threads, clock or I/O.
//!
//! In one line, a ping or a peer's reply would wait behind every request that clients had sent. In an
//! overload that took seconds, so sound nodes were evicted, and queries were half done and then given up.
//! So membership goes first, and work that has been begun goes before new requests. An excess of those
//! then gathers in one place, where it can be seen and refused.
//!
//! New connections come last. One costs many refusals, and clients open more while their open ones wait. See `journal/overload.md`.

use freshet_governor::Tenant;

use super::line::Line;

/// A line gives those after it one turn after so many of its own, so that neither peers nor a flood shut clients out.
const MAX_TURNS_IN_A_ROW: usize = 16;
/// The later lines move slowly in a flood. A key that has no part in it may have this many tasks pass them.
const MAX_PROMOTED: usize = 4;

/// Which line a task waits in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::net) enum Priority {
    /// Pings, roll calls and their links. They are brief, and few are in flight.
    Membership,
    /// Other calls between peers, and the further steps of clients' requests.
    Begun,
    /// A client's connection whose socket has become ready, or a link that has calls to send.
    Arrival,
    /// A connection that has just been accepted.
    Newcomer,
}

impl Priority {
    /// For a link between peers, or a call on it.
    pub(in crate::net) fn of_peer(is_membership: bool) -> Self {
        if is_membership { Self::Membership } else { Self::Begun }
    }
}

/// A line, and the key in whose turn a task leaves it.
pub(super) struct Place(pub Priority, pub Tenant);

impl From<Priority> for Place {
    fn from(priority: Priority) -> Self {
        Self(priority, Tenant::NOBODY)
    }
}

pub(super) struct Ready<T> {
    lines: [Line<T>; 4],
    /// For each line, its turns since a later one that is waiting had one.
    turns_in_a_row: [usize; 4],
}

impl<T> Ready<T> {
    pub fn new() -> Self {
        Self { lines: Default::default(), turns_in_a_row: [0; 4] }
    }

    pub fn push(&mut self, task: T, place: impl Into<Place>) {
        let Place(mut priority, tenant) = place.into();
        if self.lines[priority as usize].is_flooded_by_others(tenant)
            && self.lines[Priority::Begun as usize].waiting(tenant) < MAX_PROMOTED
        {
            priority = Priority::Begun;
        }
        self.lines[priority as usize].push(task, tenant);
    }

    pub fn pop(&mut self) -> Option<T> {
        if let Some(task) = self.lines[Priority::Membership as usize].pop() {
            return Some(task);
        }
        let last = self.lines.iter().rposition(|line| !line.is_empty())?;
        for (line, turns) in self.lines[..last].iter_mut().zip(&mut self.turns_in_a_row) {
            if !line.is_empty() && *turns < MAX_TURNS_IN_A_ROW {
                *turns += 1;
                return line.pop();
            }
            *turns = 0;
        }
        self.lines[last].pop()
    }

    pub fn is_flooded_by_others(&self, tenant: Tenant) -> bool {
        self.lines[Priority::Arrival as usize].is_flooded_by_others(tenant)
    }

    pub fn count(&self, priority: Priority) -> usize {
        self.lines[priority as usize].len()
    }

    pub fn len(&self) -> usize {
        self.lines.iter().map(Line::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

#[cfg(test)]
mod tests {
    use super::Priority::{Arrival, Begun, Membership, Newcomer};
    use super::*;

    #[test]
    fn a_ping_waits_for_nothing_and_new_requests_wait_for_begun_work_but_not_for_ever() {
        let mut ready = Ready::new();
        let pushed = [vec![Arrival; 3], vec![Begun; 20], vec![Membership]];
        pushed.concat().into_iter().for_each(|priority| ready.push(priority, priority));
        let order =
            [vec![Membership], vec![Begun; 16], vec![Arrival], vec![Begun; 4], vec![Arrival; 2]];
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| ready.pop())), order.concat());
    }

    #[test]
    fn a_request_passes_another_keys_flood_but_a_second_flood_does_not() {
        let mut ready = Ready::new();
        for key in [1, 2] {
            (0..100).for_each(|_| ready.push(key, Place(Arrival, Tenant(key))));
        }
        assert!(ready.count(Begun) < 16);
        assert_eq!(ready.pop(), Some(2));
    }

    #[test]
    fn new_connections_wait_for_open_ones_but_not_for_ever() {
        let mut ready = Ready::new();
        let pushed = [vec![Newcomer; 2], vec![Arrival; 20]];
        pushed.concat().into_iter().for_each(|priority| ready.push(priority, priority));
        let order = [vec![Arrival; 16], vec![Newcomer], vec![Arrival; 4], vec![Newcomer]];
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| ready.pop())), order.concat());
    }
}
