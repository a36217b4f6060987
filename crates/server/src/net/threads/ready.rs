//! The tasks that are ready to run, and in which order they do. No threads, clock or I/O.
//!
//! In one line, a ping or a peer's reply would wait behind every request that clients had sent. In an
//! overload that took seconds, so sound nodes were evicted, and queries were half done and then given up.
//! So membership goes first, and work that has been begun goes before new requests. An excess of those
//! then gathers in one place, where it can be seen and refused. See `journal/overload.md`.

use std::collections::VecDeque;

/// New requests get one turn after so many others, so that peers cannot shut a node's own clients out.
const MAX_TASKS_BETWEEN_ARRIVALS: usize = 16;

/// Which line a task waits in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::net) enum Priority {
    /// Pings, roll calls and their links. They are brief, and few are in flight.
    Membership,
    /// Other calls between peers, and the further steps of clients' requests.
    Begun,
    /// A client's connection that is new, or whose socket has become ready.
    Arrival,
}

impl Priority {
    /// For a link between peers, or a call on it.
    pub(in crate::net) fn of_peer(is_membership: bool) -> Self {
        if is_membership { Self::Membership } else { Self::Begun }
    }
}

pub(super) struct Ready<T> {
    lines: [VecDeque<T>; 3],
    tasks_since_arrival: usize,
}

impl<T> Ready<T> {
    pub fn new() -> Self {
        Self { lines: Default::default(), tasks_since_arrival: 0 }
    }

    pub fn push(&mut self, task: T, priority: Priority) {
        self.lines[priority as usize].push_back(task);
    }

    pub fn pop(&mut self) -> Option<T> {
        let [membership, begun, arrivals] = &mut self.lines;
        if !membership.is_empty() {
            return membership.pop_front();
        }
        let is_overdue = self.tasks_since_arrival >= MAX_TASKS_BETWEEN_ARRIVALS;
        if begun.is_empty() || is_overdue {
            self.tasks_since_arrival = 0;
            return arrivals.pop_front();
        }
        self.tasks_since_arrival += usize::from(!arrivals.is_empty());
        begun.pop_front()
    }

    pub fn count(&self, priority: Priority) -> usize {
        self.lines[priority as usize].len()
    }

    pub fn len(&self) -> usize {
        self.lines.iter().map(VecDeque::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

#[cfg(test)]
mod tests {
    use super::Priority::{Arrival, Begun, Membership};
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
}
