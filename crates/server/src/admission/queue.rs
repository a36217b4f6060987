//! A queue that shares threads fairly, and says when a newcomer would wait too long.
//!
//! A [`Round`] gives each of its members a turn (deficit round robin). Its members are queues
//! themselves: a round of keys, each a round of namespaces, each a [`Line`] of searches. A search's
//! cost is known only afterwards, so a costly one is paid for with later turns.

use std::collections::VecDeque;
use std::hash::Hash;
use std::time::Duration;

use foldhash::HashMap;
use freshet_host::Instant;

/// What a turn is worth. Cheaper searches count as this much.
const TURN: Duration = Duration::from_micros(100);
/// A wait up to this long is taken for a burst, or for clients that slow down by themselves.
pub(super) const TOLERATED_WAIT: Duration = Duration::from_millis(200);
/// Once the wait has been longer, the overload is real, and a long queue only adds latency.
pub(super) const OVERLOADED_WAIT: Duration = Duration::from_millis(25);
/// How long after its last refusal a queue still counts as overloaded.
pub(super) const OVERLOAD_MEMORY: Duration = Duration::from_secs(1);

pub(super) trait Queue: Default {
    /// Says which member, and which member of that, an item belongs to.
    type Path;
    type Item;

    fn push(&mut self, path: &Self::Path, item: Self::Item, now: Instant);
    fn pop(&mut self, now: Instant) -> Option<(Self::Path, Self::Item)>;
    /// Must follow each `pop`, once the item is done.
    fn charge(&mut self, path: &Self::Path, cost: Duration);
    /// Whether to refuse a newcomer. Only the queues on its own path count.
    fn refuses(&mut self, path: &Self::Path, now: Instant) -> bool;
}

/// Judges a queue by how long its first item has waited.
#[derive(Default)]
pub(super) struct Gate {
    overloaded_until: Instant,
}

impl Gate {
    pub(super) fn refuses(&mut self, waiting_since: Option<Instant>, now: Instant) -> bool {
        let limit = if now < self.overloaded_until { OVERLOADED_WAIT } else { TOLERATED_WAIT };
        let refuses = waiting_since.is_some_and(|since| now - since > limit);
        if refuses {
            self.overloaded_until = now + OVERLOAD_MEMORY;
        }
        refuses
    }
}

/// First come, first served.
pub(super) struct Line<T> {
    items: VecDeque<(T, Instant)>,
    gate: Gate,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), gate: Gate::default() }
    }
}

impl<T> Queue for Line<T> {
    type Path = ();
    type Item = T;

    fn push(&mut self, (): &(), item: T, now: Instant) {
        self.items.push_back((item, now));
    }

    fn pop(&mut self, _: Instant) -> Option<((), T)> {
        self.items.pop_front().map(|(item, _)| ((), item))
    }

    fn charge(&mut self, (): &(), _: Duration) {}

    fn refuses(&mut self, (): &(), now: Instant) -> bool {
        self.gate.refuses(self.items.front().map(|(_, since)| *since), now)
    }
}

/// Members take turns. One with nothing queued or running costs no memory.
pub(super) struct Round<K, Q> {
    members: HashMap<K, Member<Q>>,
    /// The members with something queued, and since when each has waited for its turn.
    turns: VecDeque<(K, Instant)>,
    gate: Gate,
}

#[derive(Default)]
struct Member<Q> {
    queue: Q,
    queued: usize,
    running: usize,
    debt: Duration,
}

impl<K, Q> Default for Round<K, Q> {
    fn default() -> Self {
        Self { members: HashMap::default(), turns: VecDeque::new(), gate: Gate::default() }
    }
}

impl<K: Clone + Eq + Hash, Q: Queue> Queue for Round<K, Q> {
    type Path = (K, Q::Path);
    type Item = Q::Item;

    fn push(&mut self, (key, path): &Self::Path, item: Q::Item, now: Instant) {
        let member = self.members.entry(key.clone()).or_default();
        member.queue.push(path, item, now);
        member.queued += 1;
        if member.queued == 1 {
            self.turns.push_back((key.clone(), now));
        }
    }

    fn pop(&mut self, now: Instant) -> Option<(Self::Path, Q::Item)> {
        loop {
            let (key, _) = self.turns.pop_front()?;
            let member = self.members.get_mut(&key).expect("whoever has a turn is a member");
            if self.turns.is_empty() {
                // Time that nobody else wanted is free.
                member.debt = Duration::ZERO;
            } else if member.debt >= TURN {
                member.debt -= TURN;
                self.turns.push_back((key, now));
                continue;
            }
            let (path, item) = member.queue.pop(now).expect("whoever has a turn has an item");
            (member.queued, member.running) = (member.queued - 1, member.running + 1);
            if member.queued > 0 {
                self.turns.push_back((key.clone(), now));
            }
            return Some(((key, path), item));
        }
    }

    fn charge(&mut self, (key, path): &Self::Path, cost: Duration) {
        let member = self.members.get_mut(key).expect("whoever is running is a member");
        member.queue.charge(path, cost);
        member.debt += cost.saturating_sub(TURN);
        member.running -= 1;
        if member.queued + member.running == 0 {
            self.members.remove(key);
        }
    }

    fn refuses(&mut self, (key, path): &Self::Path, now: Instant) -> bool {
        self.gate.refuses(self.turns.front().map(|(_, since)| *since), now)
            || self.members.get_mut(key).is_some_and(|member| member.queue.refuses(path, now))
    }
}
