//! A queue that shares threads fairly, and says when a newcomer would wait too long.
//!
//! A [`Round`] gives each of its members a turn (deficit round robin). Its members are queues
//! themselves: a round of keys, each a round of namespaces, each a [`Fifo`] of searches. A search's
//! cost is known only afterwards, so a costly one is paid for with later turns. A round also limits
//! how many items run at once, and keeps some [`Places`] for members that have none running.

use std::hash::Hash;
use std::time::Duration;

use foldhash::HashMap;
use freshet_host::Instant;

use super::fifo::{Fifo, LONG_QUEUE, OVERLOADED_AFTER, Outlook};

/// What a turn is worth. Cheaper searches count as this much.
const TURN: Duration = Duration::from_micros(100);

/// A debt is worked off a turn at a time, under the lock, so it must be bounded.
const MAX_DEBT: Duration = Duration::from_millis(100);

/// Hundreds of lines can hold seconds of work between them without any one being long. While they
/// do, each keeps this many places, so a namespace that asks for little is still served.
const PLACES_IN_A_CROWD: usize = 2;
/// Fewer lines than this are no crowd: the long one among them is refused by its own rule.
const LINES_IN_A_CROWD: usize = 48;

/// How many of a round's items may run at once.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Places {
    pub usual: usize,
    /// The places between the two are only for members that have nothing running.
    pub most: usize,
}

impl Places {
    pub const UNLIMITED: Self = Self { usual: usize::MAX, most: usize::MAX };
}

pub(super) trait Queue: Default {
    /// Says which member, and which member of that, an item belongs to.
    type Path;
    type Item;

    fn push(&mut self, path: &Self::Path, item: Self::Item, now: Instant);
    /// Whether some item has a place. `places` are those of this queue and then of its members.
    fn can_start(&self, places: &[Places]) -> bool;
    /// The next of the items that have a place.
    fn pop(&mut self, places: &[Places], now: Instant) -> Option<(Self::Path, Self::Item)>;
    /// Must follow each `pop`, once the item is done.
    fn charge(&mut self, path: &Self::Path, cost: Duration, now: Instant);
    /// Whether to refuse a newcomer. Only the queues on its own path count.
    fn refuses(
        &mut self,
        path: &Self::Path,
        places: &[Places],
        outlook: Outlook,
        now: Instant,
    ) -> bool;
    /// After a refusal: the items on `path` that are not worth waiting for any more.
    fn shed(&mut self, path: &Self::Path, now: Instant) -> Vec<Self::Item>;
    /// Whether this is a queue that gives way when the round that it is in is crowded.
    fn adds_to_a_crowd(&self) -> bool {
        false
    }
    /// Of an empty queue: whether it has nothing to remember either.
    fn is_forgettable(&mut self, now: Instant) -> bool;
    /// Makes a forgettable queue like a new one, except that it keeps its memory.
    fn reset(&mut self);
}

impl<T> Queue for Fifo<T> {
    type Path = ();
    type Item = T;

    fn push(&mut self, (): &(), item: T, now: Instant) {
        self.join(item, now);
    }

    fn can_start(&self, _: &[Places]) -> bool {
        !self.is_empty()
    }

    fn pop(&mut self, _: &[Places], now: Instant) -> Option<((), T)> {
        self.serve(now).map(|item| ((), item))
    }

    fn charge(&mut self, (): &(), _: Duration, _: Instant) {}

    fn refuses(&mut self, (): &(), _: &[Places], outlook: Outlook, now: Instant) -> bool {
        self.is_full(outlook, now)
    }

    fn adds_to_a_crowd(&self) -> bool {
        self.len() >= PLACES_IN_A_CROWD
    }

    fn shed(&mut self, (): &(), now: Instant) -> Vec<T> {
        Fifo::shed(self, now)
    }

    fn is_forgettable(&mut self, now: Instant) -> bool {
        !self.is_overloaded(now)
    }

    fn reset(&mut self) {
        Fifo::reset(self);
    }
}

/// Members take turns. An idle one costs no memory, unless it was overloaded a moment ago.
pub(super) struct Round<K, Q> {
    members: HashMap<K, Member<Q>>,
    /// The queue of the last member to leave, for the next to come. On a calm node every search is
    /// a new member, and would otherwise allocate its queues afresh.
    spare: Option<Q>,
    /// The members with something queued.
    turns: Fifo<K>,
    next_tidying: Instant,
    /// A member has been refused lately, so the others count as overloaded sooner.
    hurried_until: Instant,
    /// What all the members have queued, and since when that has been a long queue's worth.
    queued: usize,
    crowded_since: Option<Instant>,
    running: usize,
}

#[derive(Default)]
struct Member<Q> {
    queue: Q,
    queued: usize,
    running: usize,
    debt: Duration,
}

impl<Q: Queue> Member<Q> {
    /// `running` is the count for its whole round, whose places come first in `places`.
    fn can_start(&self, running: usize, places: &[Places]) -> bool {
        (running < places[0].usual || self.running == 0) && self.queue.can_start(&places[1..])
    }

    fn is_forgettable(&mut self, now: Instant) -> bool {
        self.queued + self.running == 0 && self.queue.is_forgettable(now)
    }
}

impl<K, Q> Default for Round<K, Q> {
    fn default() -> Self {
        Self {
            members: HashMap::default(),
            spare: None,
            turns: Fifo::default(),
            next_tidying: Instant::default(),
            hurried_until: Instant::default(),
            queued: 0,
            crowded_since: None,
            running: 0,
        }
    }
}

impl<K, Q: Queue> Round<K, Q> {
    /// What all the members have queued.
    pub(super) fn queued(&self) -> usize {
        self.queued
    }

    fn tidy(&mut self, now: Instant) {
        if now >= self.next_tidying {
            self.members.retain(|_, member| !member.is_forgettable(now));
            self.next_tidying = now + OVERLOADED_AFTER;
        }
    }
}

impl<K: Clone + Eq + Hash, Q: Queue> Queue for Round<K, Q> {
    type Path = (K, Q::Path);
    type Item = Q::Item;

    fn push(&mut self, (key, path): &Self::Path, item: Q::Item, now: Instant) {
        let newcomer =
            || Member { queue: self.spare.take().unwrap_or_default(), ..Member::default() };
        let member = self.members.entry(key.clone()).or_insert_with(newcomer);
        member.queue.push(path, item, now);
        member.queued += 1;
        self.queued += 1;
        if member.queued == 1 {
            self.turns.join(key.clone(), now);
        }
    }

    fn can_start(&self, places: &[Places]) -> bool {
        // Only members that have something running can be passed over, so the search is short.
        let can_start = |key| self.members[key].can_start(self.running, places);
        self.running < places[0].most && self.turns.iter().any(can_start)
    }

    fn pop(&mut self, places: &[Places], now: Instant) -> Option<(Self::Path, Q::Item)> {
        if !self.can_start(places) {
            return None;
        }
        loop {
            let key = self.turns.serve(now)?;
            let member = self.members.get_mut(&key).expect("whoever has a turn is a member");
            if !member.can_start(self.running, places) {
                self.turns.join(key, now);
                continue;
            }
            if self.turns.is_empty() {
                // Time that nobody else wanted is free.
                member.debt = Duration::ZERO;
            } else if member.debt >= TURN {
                member.debt -= TURN;
                self.turns.join(key, now);
                continue;
            }
            let (path, item) = member.queue.pop(&places[1..], now).expect("it can start");
            member.queued -= 1;
            member.running += 1;
            self.running += 1;
            if member.queued > 0 {
                self.turns.join(key.clone(), now);
            }
            self.queued -= 1;
            self.crowded_since.take_if(|_| self.queued <= LONG_QUEUE);
            return Some(((key, path), item));
        }
    }

    fn charge(&mut self, (key, path): &Self::Path, cost: Duration, now: Instant) {
        let member = self.members.get_mut(key).expect("whoever is running is a member");
        member.queue.charge(path, cost, now);
        member.debt = (member.debt + cost.saturating_sub(TURN)).min(MAX_DEBT);
        member.running -= 1;
        self.running -= 1;
        if member.is_forgettable(now) {
            self.spare = self.members.remove(key).map(|member| member.queue);
            self.spare.iter_mut().for_each(Q::reset);
        }
        self.tidy(now);
    }

    fn refuses(
        &mut self,
        (key, path): &Self::Path,
        places: &[Places],
        outlook: Outlook,
        now: Instant,
    ) -> bool {
        let is_hurried = outlook.is_hurried || now < self.hurried_until;
        let outlook = Outlook { is_hurried, ..outlook };
        let patience = if is_hurried { outlook.longest_burst } else { OVERLOADED_AFTER };
        let is_crowded = self.queued > LONG_QUEUE
            && self.turns.len() > LINES_IN_A_CROWD
            && now - *self.crowded_since.get_or_insert(now) >= patience;
        let by_member = |member: &mut Member<Q>| {
            member.queue.refuses(path, &places[1..], outlook, now)
                || is_crowded && member.queue.adds_to_a_crowd()
        };
        // While places are spare, members wait only for their own, which says nothing of a newcomer's wait.
        let has_spare_places = places[0] != Places::UNLIMITED && self.running < places[0].most;
        // Both are asked, since asking is how a queue learns that it is overloaded.
        let refuses = (!has_spare_places && self.turns.is_full(outlook, now))
            | self.members.get_mut(key).is_some_and(by_member);
        if refuses {
            self.hurried_until = now + OVERLOADED_AFTER;
        }
        refuses
    }

    fn shed(&mut self, (key, path): &Self::Path, now: Instant) -> Vec<Q::Item> {
        let Some(member) = self.members.get_mut(key) else { return Vec::new() };
        let shed = member.queue.shed(path, now);
        member.queued -= shed.len();
        self.queued -= shed.len();
        shed
    }

    fn is_forgettable(&mut self, now: Instant) -> bool {
        self.tidy(now);
        self.members.is_empty() && !self.turns.is_overloaded(now)
    }

    fn reset(&mut self) {
        self.turns.reset();
        self.hurried_until = Instant::default();
        self.crowded_since = None;
    }
}
