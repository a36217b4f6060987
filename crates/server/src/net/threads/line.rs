//! A line of tasks in which keys take turns once it is long, so that a flood delays only its own key.

use std::collections::VecDeque;

use foldhash::HashMap;
use freshet_governor::Tenant;

/// So many tasks wait in order of arrival, whoever they are for. A calm node needs nothing else.
const FRONT: usize = 8;

pub(super) struct Line<T> {
    /// It is full whenever any task waits behind it.
    front: VecDeque<T>,
    /// There is an entry for each key's name that has ever had to wait here.
    behind: HashMap<Tenant, VecDeque<T>>,
    /// The keys that have tasks there now.
    turns: VecDeque<Tenant>,
    len: usize,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        let (front, behind, turns, len) = Default::default();
        Self { front, behind, turns, len }
    }
}

impl<T> Line<T> {
    pub fn push(&mut self, task: T, tenant: Tenant) {
        self.len += 1;
        if self.len <= FRONT {
            return self.front.push_back(task);
        }
        let own = self.behind.entry(tenant).or_default();
        self.turns.extend(own.is_empty().then_some(tenant));
        own.push_back(task);
    }

    pub fn pop(&mut self) -> Option<T> {
        let first = self.front.pop_front()?;
        self.len -= 1;
        if let Some(tenant) = self.turns.pop_front() {
            let own = self.behind.get_mut(&tenant).expect("whoever has a turn has tasks");
            self.front.extend(own.pop_front());
            self.turns.extend((!own.is_empty()).then_some(tenant));
        }
        Some(first)
    }

    /// How many tasks of `tenant` wait for its turns.
    pub fn waiting(&self, tenant: Tenant) -> usize {
        self.behind.get(&tenant).map_or(0, VecDeque::len)
    }

    /// Whether it is long, and only because of other keys.
    pub fn is_flooded_by_others(&self, tenant: Tenant) -> bool {
        self.len > FRONT && tenant != Tenant::NOBODY && self.waiting(tenant) == 0
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_keys_tasks_keep_their_order_and_pass_another_keys_flood() {
        let mut line = Line::default();
        (0..1_000).for_each(|task| line.push(task, Tenant(1)));
        (1_000..1_002).for_each(|task| line.push(task, Tenant(2)));
        let expected = (0..=FRONT).chain([1_000, FRONT + 1, 1_001]).chain(FRONT + 2..1_000);
        assert!(std::iter::from_fn(|| line.pop()).eq(expected));
        assert!(line.is_empty());
    }
}
