//! The one queue in front of a device, which is the cache disk or the bucket. No I/O.
//!
//! A query that misses memory reads a few dozen records and keeps none, so the next query misses
//! too. Served in order of arrival, enough such queries starve the very reads that would end their
//! misses, and the node never recovers. So work is let through in order of [priority](Priority).
//!
//! Priority alone would let one large download shut out every query. So each priority also has a
//! limit on what it may have in flight, and one that has nothing in flight never waits.

use std::collections::BTreeMap;
use std::ops::{Add, Sub};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

/// What a read or a write is for, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// A fill of a part that queries have missed meanwhile.
    AwaitedFill,
    /// Blocks that a request lacks, and that are kept for the next one.
    Blocks,
    /// Records that only one query will use.
    Records,
    /// A fill that no query has missed yet.
    Fill,
    /// Records that no client waits for, or whose part is about to arrive. A few such reads go ahead,
    /// so that a quiet namespace need not wait for its fill. The rest wait until that has ended.
    Deferrable,
    /// Copying from memory to the disk.
    WriteBack,
}

const PRIORITIES: usize = 6;

/// What some work asks of a device. Bytes in flight also take memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cost {
    pub requests: u64,
    pub bytes: u64,
}

/// The order within one priority: the lowest rank first, and then the earliest to arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    rank: u64,
    arrival: u64,
}

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Queue(Arc<Shared>);

struct Shared {
    arrivals: AtomicU64,
    state: Mutex<State>,
}

struct State {
    limit: Cost,
    in_flight: Cost,
    classes: [Class; PRIORITIES],
}

/// The work of one priority. Each waiter has a caller, whose number other limits bound.
#[derive(Default)]
struct Class {
    limit: Cost,
    in_flight: Cost,
    waiting: BTreeMap<Ticket, (Cost, oneshot::Sender<Permit>)>,
}

/// Leave to use the device, until this is dropped.
pub(crate) struct Permit {
    queue: Queue,
    priority: Priority,
    cost: Cost,
}

/// A place in the queue, which is given up when this is dropped.
struct Waiting<'a> {
    queue: &'a Queue,
    priority: Priority,
    ticket: Ticket,
}

impl Priority {
    const ALL: [Self; PRIORITIES] = [
        Self::AwaitedFill,
        Self::Blocks,
        Self::Records,
        Self::Fill,
        Self::Deferrable,
        Self::WriteBack,
    ];
}

impl Cost {
    /// One request.
    pub(crate) fn of_bytes(bytes: u64) -> Self {
        Self { requests: 1, bytes }
    }

    fn fits(self, limit: Self) -> bool {
        self.requests <= limit.requests && self.bytes <= limit.bytes
    }

    fn at_most(self, limit: Self) -> Self {
        Self { requests: self.requests.min(limit.requests), bytes: self.bytes.min(limit.bytes) }
    }
}

impl Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { requests: self.requests + other.requests, bytes: self.bytes + other.bytes }
    }
}

impl Sub for Cost {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { requests: self.requests - other.requests, bytes: self.bytes - other.bytes }
    }
}

impl Queue {
    /// A queue that lets through `limit` in all, and `limit_of` each priority.
    pub(crate) fn new(limit: Cost, limit_of: impl Fn(Priority) -> Cost) -> Self {
        let classes = Priority::ALL.map(|it| Class { limit: limit_of(it), ..Class::default() });
        let state = State { limit, in_flight: Cost::default(), classes };
        Self(Arc::new(Shared { arrivals: AtomicU64::new(0), state: Mutex::new(state) }))
    }

    /// A ticket may be used again, to keep its place, but not for two waits at once.
    pub(crate) fn ticket(&self, rank: u64) -> Ticket {
        Ticket { rank, arrival: self.0.arrivals.fetch_add(1, Ordering::Relaxed) }
    }

    /// Waits for a turn. Work that exceeds its priority's limit has that limit to itself.
    pub(crate) async fn enter(&self, priority: Priority, ticket: Ticket, cost: Cost) -> Permit {
        assert!(cost.requests > 0, "work that costs nothing could not be seen to be in flight");
        let granted = {
            let mut state = self.0.state.lock();
            let cost = cost.at_most(state.classes[priority as usize].limit);
            if state.is_unopposed(priority, cost) {
                return state.grant(self, priority, cost);
            }
            let (sender, granted) = oneshot::channel();
            state.classes[priority as usize].waiting.insert(ticket, (cost, sender));
            self.let_through(state);
            granted
        };
        let _waiting = Waiting { queue: self, priority, ticket };
        granted.await.expect("a waiter is removed only by its caller, or to be given a permit")
    }

    /// A turn, if there is no need to wait for it.
    pub(crate) fn try_enter(&self, priority: Priority, cost: Cost) -> Option<Permit> {
        let mut state = self.0.state.lock();
        state.is_unopposed(priority, cost).then(|| state.grant(self, priority, cost))
    }

    /// Changes the bytes that one priority may have in flight.
    pub(crate) fn set_bytes_limit(&self, priority: Priority, bytes: u64) {
        let mut state = self.0.state.lock();
        state.classes[priority as usize].limit.bytes = bytes;
        self.let_through(state);
    }

    pub(crate) fn in_flight(&self, priority: Priority) -> Cost {
        self.0.state.lock().classes[priority as usize].in_flight
    }

    fn let_through(&self, mut state: MutexGuard<'_, State>) {
        let mut grants = Vec::new();
        while let Some(priority) = state.next_to_go() {
            let waiting = &mut state.classes[priority as usize].waiting;
            let (_, (cost, sender)) = waiting.pop_first().expect("it was chosen for its waiter");
            grants.push((sender, state.grant(self, priority, cost)));
        }
        // A permit whose caller has just left is dropped here, and that takes the lock.
        drop(state);
        for (sender, permit) in grants {
            let _ = sender.send(permit);
        }
    }
}

impl State {
    /// Whether the work fits, and nothing waits that it could overtake.
    fn is_unopposed(&self, priority: Priority, cost: Cost) -> bool {
        let class = &self.classes[priority as usize];
        self.classes[..=priority as usize].iter().all(|it| it.waiting.is_empty())
            && (class.in_flight + cost).fits(class.limit)
            && (self.in_flight + cost).fits(self.limit)
    }

    /// The priority whose first waiter may go now.
    fn next_to_go(&self) -> Option<Priority> {
        let mut is_room_claimed = false;
        for (priority, class) in Priority::ALL.into_iter().zip(&self.classes) {
            let Some((_, (cost, _))) = class.waiting.first_key_value() else { continue };
            if class.in_flight == Cost::default() {
                return Some(priority);
            }
            if is_room_claimed || !(class.in_flight + *cost).fits(class.limit) {
                continue;
            }
            if (self.in_flight + *cost).fits(self.limit) {
                return Some(priority);
            }
            // Smaller work of a lower priority must not take the room as it comes free.
            is_room_claimed = true;
        }
        None
    }

    fn grant(&mut self, queue: &Queue, priority: Priority, cost: Cost) -> Permit {
        let class = &mut self.classes[priority as usize];
        class.in_flight = class.in_flight + cost;
        self.in_flight = self.in_flight + cost;
        Permit { queue: queue.clone(), priority, cost }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.queue.0.state.lock();
        let class = &mut state.classes[self.priority as usize];
        class.in_flight = class.in_flight - self.cost;
        state.in_flight = state.in_flight - self.cost;
        self.queue.let_through(state);
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.0.state.lock();
        if state.classes[self.priority as usize].waiting.remove(&self.ticket).is_some() {
            self.queue.let_through(state);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;

    use super::Priority::{AwaitedFill, Deferrable, Fill, Records};
    use super::*;

    /// Room for 8 bytes, of which fills may have half.
    fn queue() -> Queue {
        let limit = |bytes| Cost { requests: 100, bytes };
        Queue::new(limit(8), |priority| limit(if priority == Records { 8 } else { 4 }))
    }

    fn at_once(queue: &Queue, priority: Priority, bytes: u64) -> Option<Permit> {
        queue.enter(priority, queue.ticket(0), Cost::of_bytes(bytes)).now_or_never()
    }

    fn waiting(queue: &Queue, priority: Priority, rank: u64, bytes: u64) -> BoxFuture<'_, Permit> {
        let mut entering = queue.enter(priority, queue.ticket(rank), Cost::of_bytes(bytes)).boxed();
        assert!((&mut entering).now_or_never().is_none());
        entering
    }

    #[test]
    fn an_awaited_fill_overtakes_queries_but_only_up_to_its_limit() {
        let queue = queue();
        let _first_piece = at_once(&queue, AwaitedFill, 2).unwrap();
        let mut reads: Vec<_> = std::iter::from_fn(|| at_once(&queue, Records, 1)).collect();
        let mut query = waiting(&queue, Records, 0, 1);
        let mut second_piece = waiting(&queue, AwaitedFill, 0, 2);
        let mut third_piece = waiting(&queue, AwaitedFill, 0, 2);

        reads.pop();
        assert!((&mut query).now_or_never().is_none(), "the room is kept for the fill");
        reads.pop();
        let _second_piece = (&mut second_piece).now_or_never().unwrap();
        reads.clear();
        assert!((&mut third_piece).now_or_never().is_none());
        assert!(query.now_or_never().is_some());
    }

    #[test]
    fn a_full_device_starves_no_priority_and_refuses_no_size() {
        let queue = queue();
        let _scan = at_once(&queue, Records, 1000).unwrap();
        let _behind_it = waiting(&queue, Records, 0, 1);
        let one_each = [Fill, Deferrable].map(|priority| at_once(&queue, priority, 1));
        assert!(one_each.iter().all(Option::is_some));
        assert!(at_once(&queue, Fill, 1).is_none());
    }

    #[test]
    fn the_lowest_rank_goes_first() {
        let queue = queue();
        let running = at_once(&queue, Fill, 4).unwrap();
        let mut idle = waiting(&queue, Fill, 9, 4);
        let mut busy = waiting(&queue, Fill, 1, 4);
        drop(running);
        assert!((&mut idle).now_or_never().is_none());
        drop((&mut busy).now_or_never().unwrap());
        assert!(idle.now_or_never().is_some());
    }

    #[test]
    fn callers_that_leave_keep_nothing_and_block_nobody() {
        let queue = queue();
        let running = at_once(&queue, Records, 6).unwrap();
        let large = waiting(&queue, Records, 0, 8);
        let granted_but_never_polled = waiting(&queue, Records, 0, 2);
        drop(large);
        assert_eq!(queue.in_flight(Records).bytes, 8);
        drop((granted_but_never_polled, running));
        assert_eq!(queue.0.state.lock().in_flight, Cost::default());
    }
}
