//! The one queue in front of a device, which is the cache disk or the bucket. No I/O.
//!
//! A query that misses memory reads a few dozen records and keeps none, so the next query misses
//! too. Served in order of arrival, enough such queries starve the very reads that would end their
//! misses, and the node never recovers. So work is let through in order of [priority](Priority).
//!
//! A device has a *window*: the bytes that may be on their way at once. Priority alone would let one
//! large download shut out every query, so each priority is [assured](Limits::assured) a share of the
//! window, and one that has nothing on its way never waits for it. Nor does work that counts no bytes.

use std::collections::BTreeMap;
use std::ops::{Add, Sub};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use freshet_host::Share;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

/// What a read or a write is for, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Writing the roster, a head, the log or another small object.
    Commit,
    /// Reading one of those.
    Lookup,
    /// Reading a run of log entries, without which a namespace cannot be served or indexed.
    Replay,
    /// A fill of a part that queries have missed meanwhile.
    AwaitedFill,
    /// A range of an object, for a caller that has no priority of its own.
    Range,
    /// Blocks that a request lacks, and that are kept for the next one.
    Blocks,
    /// Records that only one query will use.
    Records,
    /// A fill that no query has missed yet.
    Fill,
    /// Records that no client waits for, or whose part is about to arrive. A few such reads go ahead,
    /// so that a quiet namespace need not wait for its fill. The rest wait until that has ended.
    /// While the device is full they get only a small share of its bytes, however large each is.
    Deferrable,
    /// Writing a segment.
    Write,
    /// Listing, copying, deleting, and reading ahead of any need.
    Upkeep,
}

const PRIORITIES: usize = 11;
/// For each deferrable byte that a full device carries, it carries this many others.
const BYTES_PER_DEFERRABLE_BYTE: u64 = 32;
/// A key that holds less than one part in this many of a priority's requests is *modest*.
const MODEST_ONE_IN: u64 = 4;
/// A request costs both ends about as much as receiving this does, so no read counts for less.
pub(crate) const MIN_READ_BYTES: u64 = 32 << 10;

/// What some work asks of a device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// At least one.
    pub requests: u64,
    /// They count against the window while they travel, and take memory until the work ends.
    pub bytes: u64,
}

/// What the work of one priority may have.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    /// The most that it may hold, which bounds its connections and its memory.
    pub most: Cost,
    /// It may have this many windows' worth on the way, whatever else waits.
    pub assured: f64,
}

/// Within one priority, keys take turns. This is the order of each one's work: the lowest rank first, and then the earliest to arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    tenant: u64,
    rank: u64,
    arrival: u64,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Queue(Arc<Shared>);

struct Shared {
    arrivals: AtomicU64,
    state: Mutex<State>,
}

struct State {
    window_bytes: u64,
    travelling_bytes: u64,
    /// What other work is to carry before deferrable work may exceed the window again.
    owed_bytes: u64,
    classes: [Class; PRIORITIES],
}

/// The work of one priority. Each waiter has a caller, whose number other limits bound.
#[derive(Default)]
struct Class {
    limits: Limits,
    held: Cost,
    requests_by_tenant: BTreeMap<u64, u64>,
    travelling_bytes: u64,
    waiting: BTreeMap<Ticket, (Cost, oneshot::Sender<Permit>)>,
    /// Whose waiter went last.
    last_tenant: u64,
}

impl Class {
    /// Whether `tenant` may go beyond the limit, by half of it at most. Calls that fail keep their places while
    /// they are retried, so one key whose objects the store throttles could otherwise shut out all others.
    fn spares(&self, tenant: u64, cost: Cost) -> bool {
        let (own, most) =
            (self.requests_by_tenant.get(&tenant).unwrap_or(&0), self.limits.most.requests);
        cost.bytes <= MIN_READ_BYTES
            && own + cost.requests <= most / MODEST_ONE_IN
            && (most..most + most / 2).contains(&self.held.requests)
    }

    /// The first waiter of `tenant`, if it is spared.
    fn spared_waiter(&self, tenant: u64) -> Option<Ticket> {
        let (ticket, (cost, _)) =
            self.waiting.range(Ticket { tenant, rank: 0, arrival: 0 }..).next()?;
        self.spares(ticket.tenant, *cost).then_some(*ticket).filter(|it| it.tenant == tenant)
    }

    /// The first waiter of the key whose turn it is.
    fn next_waiter(&self) -> Option<(Ticket, &Cost)> {
        let from = Ticket { tenant: self.last_tenant.wrapping_add(1), rank: 0, arrival: 0 };
        let next = self.waiting.range(from..).next().or(self.waiting.first_key_value());
        next.map(|(ticket, (cost, _))| (*ticket, cost))
    }
}

/// Leave to use the device, until this is dropped.
pub struct Permit {
    queue: Queue,
    priority: Priority,
    tenant: u64,
    cost: Cost,
    travelling_bytes: u64,
}

/// A place in the queue, which is given up when this is dropped.
struct Waiting<'a> {
    queue: &'a Queue,
    priority: Priority,
    ticket: Ticket,
}

impl Priority {
    const ALL: [Self; PRIORITIES] = [
        Self::Commit,
        Self::Lookup,
        Self::Replay,
        Self::AwaitedFill,
        Self::Range,
        Self::Blocks,
        Self::Records,
        Self::Fill,
        Self::Deferrable,
        Self::Write,
        Self::Upkeep,
    ];

    /// A range is how a commit or a replay sees that an entry is there.
    fn is_for_logs(self) -> bool {
        matches!(self, Self::Commit | Self::Lookup | Self::Replay | Self::Range)
    }
}

impl Cost {
    /// One request.
    pub fn of_bytes(bytes: u64) -> Self {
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
    /// A queue with a window of `window_bytes`.
    pub fn new(window_bytes: u64, limits_of: impl Fn(Priority) -> Limits) -> Self {
        let classes = Priority::ALL.map(|it| Class { limits: limits_of(it), ..Class::default() });
        let state = State { window_bytes, travelling_bytes: 0, owed_bytes: 0, classes };
        Self(Arc::new(Shared { arrivals: AtomicU64::new(0), state: Mutex::new(state) }))
    }

    /// A ticket may be used again, to keep its place, but not for two waits at once.
    pub fn ticket(&self, rank: u64) -> Ticket {
        let tenant = Share::current().tenant.0;
        Ticket { tenant, rank, arrival: self.0.arrivals.fetch_add(1, Ordering::Relaxed) }
    }

    /// Waits for a turn. Work that exceeds its priority's limit has that limit to itself.
    pub async fn enter(&self, priority: Priority, ticket: Ticket, cost: Cost) -> Permit {
        assert!(cost.requests > 0, "work that costs nothing could not be seen to be in flight");
        let granted = {
            let mut state = self.0.state.lock();
            let cost = cost.at_most(state.classes[priority as usize].limits.most);
            let is_spared = || state.classes[priority as usize].spares(ticket.tenant, cost);
            if state.is_unopposed(priority, cost) || priority.is_for_logs() && is_spared() {
                return state.grant(self, (priority, ticket.tenant), cost);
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
    pub fn try_enter(&self, priority: Priority, cost: Cost) -> Option<Permit> {
        let mut state = self.0.state.lock();
        state
            .is_unopposed(priority, cost)
            .then(|| state.grant(self, (priority, Share::current().tenant.0), cost))
    }

    /// Changes the bytes that one priority may hold.
    pub fn set_most_bytes(&self, priority: Priority, bytes: u64) {
        let mut state = self.0.state.lock();
        state.classes[priority as usize].limits.most.bytes = bytes;
        self.let_through(state);
    }

    /// Lowers the requests that one priority may hold, if they are more than `requests`.
    pub fn limit_requests(&self, priority: Priority, requests: u64) {
        let mut state = self.0.state.lock();
        let most = &mut state.classes[priority as usize].limits.most;
        most.requests = most.requests.min(requests);
    }

    /// Lowers the bytes that one priority may hold, if they are more than `bytes`.
    pub(crate) fn limit_bytes(&self, priority: Priority, bytes: u64) {
        let mut state = self.0.state.lock();
        let most = &mut state.classes[priority as usize].limits.most;
        most.bytes = most.bytes.min(bytes);
    }

    /// How much the work of one priority could have on its way, if there were no other.
    pub(crate) fn capacity_bytes(&self, priority: Priority) -> u64 {
        let state = self.0.state.lock();
        state.window_bytes.min(state.classes[priority as usize].limits.most.bytes)
    }

    /// Whether over half of the window is in use.
    pub(crate) fn is_busy(&self) -> bool {
        let state = self.0.state.lock();
        2 * state.travelling_bytes > state.window_bytes
    }

    /// Replaces the window by what `resize` makes of the bytes that are on their way.
    pub(crate) fn resize(&self, resize: impl FnOnce(u64) -> u64) {
        let mut state = self.0.state.lock();
        state.window_bytes = resize(state.travelling_bytes);
        self.let_through(state);
    }

    fn let_through(&self, mut state: MutexGuard<'_, State>) {
        let mut grants = Vec::new();
        while let Some(priority) = state.next_to_go() {
            let class = &mut state.classes[priority as usize];
            let (ticket, _) = class.next_waiter().expect("it was chosen for its waiter");
            let (cost, sender) = class.waiting.remove(&ticket).expect("it has just been found");
            class.last_tenant = ticket.tenant;
            grants.push((sender, state.grant(self, (priority, ticket.tenant), cost)));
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
            && (class.held + cost).fits(class.limits.most)
            && self.travelling_bytes + cost.bytes <= self.window_bytes
    }

    /// The priority whose first waiter may go now.
    fn next_to_go(&self) -> Option<Priority> {
        let mut is_room_claimed = false;
        for (priority, class) in Priority::ALL.into_iter().zip(&self.classes) {
            let Some((_, cost)) = class.next_waiter() else { continue };
            // The limit may have been lowered beneath the waiter's own cost.
            let is_idle = class.held == Cost::default();
            if !is_idle && !(class.held + *cost).fits(class.limits.most) {
                continue;
            }
            let assured_bytes = (class.limits.assured * self.window_bytes as f64) as u64;
            let is_in_debt = priority == Priority::Deferrable
                && self.owed_bytes > 0
                && self.travelling_bytes > 0;
            let is_assured = cost.bytes == 0
                || (class.travelling_bytes == 0 && !is_in_debt)
                || class.travelling_bytes + cost.bytes <= assured_bytes;
            let has_room = self.travelling_bytes + cost.bytes <= self.window_bytes;
            if is_assured || (has_room && !is_room_claimed) {
                return Some(priority);
            }
            // Smaller work of a lower priority must not take the room as it comes free.
            is_room_claimed = true;
        }
        None
    }

    fn grant(&mut self, queue: &Queue, (priority, tenant): (Priority, u64), cost: Cost) -> Permit {
        if priority != Priority::Deferrable {
            self.owed_bytes = self.owed_bytes.saturating_sub(cost.bytes);
        } else if self.travelling_bytes + cost.bytes > self.window_bytes {
            self.owed_bytes = cost.bytes * BYTES_PER_DEFERRABLE_BYTE;
        }
        let class = &mut self.classes[priority as usize];
        class.held = class.held + cost;
        if priority.is_for_logs() {
            *class.requests_by_tenant.entry(tenant).or_default() += cost.requests;
        }
        class.travelling_bytes += cost.bytes;
        self.travelling_bytes += cost.bytes;
        Permit { queue: queue.clone(), priority, tenant, cost, travelling_bytes: cost.bytes }
    }

    fn release(&mut self, priority: Priority, held: Cost, travelling_bytes: u64) {
        let class = &mut self.classes[priority as usize];
        class.held = class.held - held;
        class.travelling_bytes -= travelling_bytes;
        self.travelling_bytes -= travelling_bytes;
    }
}

impl Permit {
    pub(crate) fn priority(&self) -> Priority {
        self.priority
    }

    /// Whether its work may have `cost` under way at once. It has less than it asked for if that was over the limit.
    pub fn covers(&self, cost: Cost) -> bool {
        cost.fits(self.cost)
    }

    /// Leaves the window, but goes on counting as memory. So bytes that have arrived and now wait
    /// for a core, or for a slow disk, keep nobody from using the device.
    pub fn note_arrival(&mut self) {
        let mut state = self.queue.0.state.lock();
        state.release(self.priority, Cost::default(), std::mem::take(&mut self.travelling_bytes));
        self.queue.let_through(state);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.queue.0.state.lock();
        state.release(self.priority, self.cost, self.travelling_bytes);
        let held = &mut state.classes[self.priority as usize].requests_by_tenant;
        if let Some(own) = held.remove(&self.tenant).filter(|own| *own > self.cost.requests) {
            held.insert(self.tenant, own - self.cost.requests);
        }
        // A spare place passes to the same key's next call.
        let class = &mut state.classes[self.priority as usize];
        let heir = self.priority.is_for_logs().then(|| class.spared_waiter(self.tenant)).flatten();
        let heir = heir.and_then(|ticket| class.waiting.remove(&ticket));
        let place = (self.priority, self.tenant);
        let passed = heir.map(|(cost, sender)| (sender, state.grant(&self.queue, place, cost)));
        self.queue.let_through(state);
        if let Some((sender, permit)) = passed {
            let _ = sender.send(permit);
        }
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

    use super::Priority::{AwaitedFill, Commit, Deferrable, Fill, Records};
    use super::*;

    /// Room for 8 bytes, of which fills may have half.
    fn queue() -> Queue {
        let limits = |bytes| Limits { most: Cost { requests: 100, bytes }, assured: 0.0 };
        Queue::new(8, |priority| limits(if priority == Records { 8 } else { 4 }))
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
    fn a_key_that_holds_every_place_for_commits_leaves_a_few_to_others() {
        let queue = queue();
        let fill = |tenant| {
            let enter =
                || queue.enter(Commit, Ticket { tenant, ..queue.ticket(0) }, Cost::of_bytes(0));
            Vec::from_iter(std::iter::from_fn(|| enter().now_or_never()))
        };
        for _ in 0..2 {
            assert_eq!([1, 2, 3, 4].map(fill).each_ref().map(Vec::len), [100, 25, 25, 0]);
        }
    }

    #[test]
    fn a_key_whose_small_ranges_are_stuck_holds_up_none_of_another() {
        let limits = Limits { most: Cost { requests: 4, bytes: 100 }, assured: 1.0 };
        let (queue, range) = (Queue::new(100, |_| limits), Priority::Range);
        let _stuck = Vec::from_iter(std::iter::from_fn(|| at_once(&queue, range, 1)));
        let enter =
            || queue.enter(range, Ticket { tenant: 7, ..queue.ticket(0) }, Cost::of_bytes(1));
        let (first, mut second) = (enter().now_or_never().unwrap(), enter().boxed());
        assert!((&mut second).now_or_never().is_none());
        drop(first);
        assert!(second.now_or_never().is_some());
    }

    #[test]
    fn a_key_waits_for_one_read_of_a_flood_and_not_for_all() {
        let queue = queue();
        let first = at_once(&queue, Records, 8).unwrap();
        let mut flood = [(); 9].map(|()| waiting(&queue, Records, 0, 8));
        drop(first);
        let second = (&mut flood[0]).now_or_never().unwrap();
        let ticket = Ticket { tenant: 7, ..queue.ticket(0) };
        let mut other = queue.enter(Records, ticket, Cost::of_bytes(8)).boxed();
        assert!((&mut other).now_or_never().is_none());
        drop(second);
        assert!(other.now_or_never().is_some());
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
    fn a_full_device_gives_deferrable_work_a_small_share_of_its_bytes() {
        let queue = queue();
        let _scan = at_once(&queue, Records, 8).unwrap();
        drop(at_once(&queue, Deferrable, 4).unwrap());
        for _ in 0..BYTES_PER_DEFERRABLE_BYTE {
            assert!(at_once(&queue, Deferrable, 1).is_none());
            drop(at_once(&queue, AwaitedFill, 4).unwrap());
        }
        assert!(at_once(&queue, Deferrable, 1).is_some());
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
        assert_eq!(queue.0.state.lock().travelling_bytes, 8);
        drop((granted_but_never_polled, running));
        assert_eq!(queue.0.state.lock().classes[Records as usize].held, Cost::default());
    }

    #[test]
    fn a_full_window_leaves_each_priority_its_share_and_holds_up_no_commit() {
        let limits = Limits { most: Cost { requests: 100, bytes: 100 }, assured: 0.25 };
        let queue = Queue::new(8, |_| limits);
        let fill = |priority| Vec::from_iter(std::iter::from_fn(|| at_once(&queue, priority, 1)));
        let pieces = fill(AwaitedFill);
        let _next_piece = waiting(&queue, AwaitedFill, 0, 1);
        assert_eq!((pieces.len(), fill(Records).len()), (8, 2));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| at_once(&queue, Commit, 0))).len(), 100);
    }

    #[test]
    fn bytes_that_have_arrived_free_the_window_but_not_their_memory() {
        let queue = queue();
        let mut piece = at_once(&queue, Fill, 4).unwrap();
        piece.note_arrival();
        assert!(at_once(&queue, Fill, 1).is_none());
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| at_once(&queue, Records, 1))).len(), 8);
    }
}
