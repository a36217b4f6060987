//! Which followers a node has room for. No I/O.
//!
//! The node's own namespaces come first, with those that it is about to inherit. Then come the followers
//! that share a load, and last those that are kept in case of a failure. None is declined for the sake
//! of a later kind, and none may push an earlier kind out to the bucket.
//!
//! A follower that shares a load needs room only on the disk. With more data than memory that is always
//! full, and goes to whatever is busiest for its size.

use freshet_cache::{Load, OwnLoad};

use super::messages::{Assignment, Duty, NodeLoad};

/// A new follower may fill the caches to this share of the point at which it would be given up.
const ACCEPTED_SHARE: f64 = 0.9;
/// Warming takes cores and the link from queries. So a busy node takes on no standby while this much is warming.
const MAX_WARMING_BYTES_IF_BUSY: u64 = 64 << 20;
/// Up to this [strain](NodeLoad::strain) a node has cores to spare. Beyond, it helps only nodes that have more.
const LIGHT_STRAIN: f64 = 0.15;

/// Why an offer is declined.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lack {
    /// The node is stopping, unhealthy, or only routes.
    Closed,
    /// Of room for rows, which a node without a disk keeps in memory.
    Disk,
    /// Of room in the memory cache for what searches scan.
    Memory,
    Cores,
    /// Of memory for its tail.
    Tail,
}

impl Lack {
    pub fn label(self) -> &'static str {
        match self {
            Self::Closed => "closed",
            Self::Disk => "disk",
            Self::Memory => "memory",
            Self::Cores => "cores",
            Self::Tail => "tail",
        }
    }
}

/// The demand on a node's caches, with each further kind of replica.
#[derive(Clone, Copy)]
pub(crate) struct Caches {
    own: Load,
    with_load: Load,
    with_standbys: Load,
    /// Of any one namespace but the standbys, which leave room for it to be rewritten whole.
    largest_bytes: u64,
}

impl Caches {
    pub fn new(OwnLoad { load, largest_bytes }: OwnLoad) -> Self {
        Self { own: load, with_load: load, with_standbys: load, largest_bytes }
    }

    /// With this follower too.
    pub fn with(mut self, Assignment { duty, residency, .. }: &Assignment) -> Self {
        // A namespace that is hardly used makes no demand on the caches of whoever owns it.
        if duty.is_heir() && !residency.is_in_use() {
            return self;
        }
        self.with_standbys.add(residency);
        if *duty != Duty::Standby {
            self.with_load.add(residency);
            self.largest_bytes = self.largest_bytes.max(residency.bytes());
        }
        if duty.is_heir() {
            self.own.add(residency);
        }
        self
    }

    /// Whether a follower that has been counted may stay.
    pub fn can_keep(&self, follower: &Assignment) -> bool {
        self.lack(follower, 1.0).is_none()
    }

    /// What is lacking for a follower that has been counted, if it may go to this `share` of its limit.
    fn lack(&self, follower: &Assignment, share: f64) -> Option<Lack> {
        let (rows, memory, limit) = match follower.duty {
            Duty::Load => (self.with_load.row_fullness(), 0.0, 1.0),
            Duty::Standby => {
                let mut load = self.with_standbys;
                load.disk.demand_bytes = load.disk.demand_bytes.saturating_add(self.largest_bytes);
                (load.row_fullness(), load.fullness(), 1.0)
            }
            // It is never moved for lack of room, and this node may be sharing its load already.
            Duty::Heir if follower.for_load > 1 => (self.with_load.row_fullness(), 0.0, 1.0),
            // Where every node overflows, a move must leave its heir less full than its owner was. So no
            // series of moves leads back to where it began.
            Duty::Heir => (
                self.with_load.row_fullness(),
                self.own.fullness(),
                follower.owner_fullness.max(1.0),
            ),
            Duty::LastResort => return None,
        };
        let tiers = [(rows, Lack::Disk), (memory, Lack::Memory)];
        tiers.into_iter().find(|(fullness, _)| *fullness > share * limit).map(|(_, lack)| lack)
    }
}

/// What this node has to spare.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    pub caches: Caches,
    /// The memory for followers' tails. `None` while the node's memory is tight.
    pub tail_bytes: Option<u64>,
    /// What is left of the memory for the node's backlogs, which heirs' tails are about to be.
    pub backlog_bytes: u64,
    /// With the work that the followers which are not ready yet will bring.
    pub load: NodeLoad,
    /// The node is stopping, unhealthy, or only routes.
    pub is_closed: bool,
    /// The size of the followers that are not ready yet.
    pub warming_bytes: u64,
}

impl Room {
    /// Counts a new follower, for the sake of the next offer, or says why it does not fit.
    pub(super) fn take(&mut self, offer: &Assignment) -> Result<(), Lack> {
        if self.is_closed {
            return Err(Lack::Closed);
        }
        self.caches.with(offer).lack(offer, ACCEPTED_SHARE).map_or(Ok(()), Err)?;
        let lacks_cores = match offer.duty {
            Duty::Load => self.load.strain() > offer.strain.max(LIGHT_STRAIN),
            Duty::Standby => self.load.is_busy() && self.warming_bytes >= MAX_WARMING_BYTES_IF_BUSY,
            Duty::Heir | Duty::LastResort => false,
        };
        if lacks_cores {
            return Err(Lack::Cores);
        }
        let tail_bytes = self.tail_bytes.and_then(|bytes| bytes.checked_sub(offer.tail_bytes));
        let backlog_bytes = self.tail_bytes.and(self.backlog_bytes.checked_sub(offer.tail_bytes));
        // An owner that finds no heir releases its namespace, and the claim that follows waits for memory.
        let lacks_memory = match offer.duty {
            Duty::Load | Duty::Standby => tail_bytes.is_none(),
            Duty::Heir => backlog_bytes.is_none(),
            Duty::LastResort => backlog_bytes.is_none() && offer.tail_bytes > 0,
        };
        if lacks_memory {
            return Err(Lack::Tail);
        }
        self.tail_bytes = self.tail_bytes.map(|_| tail_bytes.unwrap_or(0));
        if offer.duty.is_heir() {
            self.backlog_bytes -= offer.tail_bytes;
        }
        self.count(offer, false);
        Ok(())
    }

    /// Counts a follower that the node has, but for its tail.
    pub(super) fn count(&mut self, follower: &Assignment, is_ready: bool) {
        self.caches = self.caches.with(follower);
        if !is_ready {
            self.warming_bytes = self.warming_bytes.saturating_add(follower.residency.bytes());
            if follower.duty == Duty::Load {
                let cores = follower.usage.offered.cores;
                self.load.offered_cores += cores / follower.for_load.max(1) as f64;
            }
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use freshet_cache::Residency;
    use freshet_cluster::{Incarnation, RosterVersion};
    use freshet_model::Name;

    use super::super::{BUSY_SEARCH_DELAY, ReplicaSet, Usage};
    use super::*;

    pub fn offer(duty: Duty, row_bytes: u64, owner_fullness: f64) -> Assignment {
        Assignment {
            name: Name::new("a").unwrap(),
            epoch: 1,
            set: ReplicaSet::alone(Incarnation { admitted: RosterVersion(1), token: 0 }).into(),
            demanded: 2,
            for_load: 1,
            usage: Usage::default(),
            residency: Residency { row_bytes, heat: 100.0, ..Residency::default() },
            duty,
            owner_fullness,
            strain: 0.0,
            tail_bytes: 10,
        }
    }

    /// With a disk of 100 bytes, and a memory of 10.
    pub fn own_load(used_bytes: u64) -> OwnLoad {
        let mut own = OwnLoad::default();
        (own.load.disk.capacity_bytes, own.load.memory.capacity_bytes) = (100, 10);
        own.load.disk.demand_bytes = used_bytes;
        own
    }

    fn room(used_bytes: u64) -> Room {
        Room {
            caches: Caches::new(own_load(used_bytes)),
            tail_bytes: Some(100),
            backlog_bytes: 200,
            load: NodeLoad { threads: 1, ..NodeLoad::default() },
            is_closed: false,
            warming_bytes: 0,
        }
    }

    fn busy(offered_cores: f64) -> Room {
        let load = NodeLoad { search_delay: BUSY_SEARCH_DELAY, offered_cores, ..room(0).load };
        Room { load, ..room(0) }
    }

    #[test]
    fn an_offer_is_accepted_only_within_the_room_that_its_duty_allows() {
        let closed = Room { is_closed: true, ..room(0) };
        let table = [
            (room(50), offer(Duty::Standby, 40, 0.0), Ok(())),
            (room(50), offer(Duty::Standby, 41, 3.0), Err(Lack::Disk)),
            (room(50), offer(Duty::Load, 41, 3.0), Err(Lack::Disk)),
            (room(50), offer(Duty::Heir, 41, 1.0), Err(Lack::Disk)),
            (room(50), offer(Duty::Heir, 100, 2.0), Ok(())),
            (room(100), offer(Duty::Heir, 100, 2.0), Err(Lack::Disk)),
            (room(500), offer(Duty::LastResort, 100, 0.0), Ok(())),
            (closed, offer(Duty::LastResort, 1, 0.0), Err(Lack::Closed)),
            (busy(0.9), offer(Duty::Load, 1, 0.0), Err(Lack::Cores)),
            (busy(0.9), Assignment { strain: 1.0, ..offer(Duty::Load, 1, 0.0) }, Ok(())),
            (busy(0.1), offer(Duty::Load, 1, 0.0), Ok(())),
            (busy(0.9), offer(Duty::Standby, 1, 0.0), Ok(())),
        ];
        for (mut room, offer, verdict) in table {
            assert_eq!(room.take(&offer), verdict, "{offer:?}");
        }
    }

    #[test]
    fn standbys_and_a_full_memory_do_not_keep_out_a_follower_for_load() {
        let mut full = own_load(30);
        full.load.memory.demand_bytes = 20;
        let mut room = Room { caches: Caches::new(full), ..room(0) };
        assert_eq!(room.take(&offer(Duty::Standby, 1, 0.0)), Err(Lack::Memory));
        room.count(&offer(Duty::Standby, 60, 0.0), true);
        let heir = |for_load| Assignment { for_load, ..offer(Duty::Heir, 1, 0.0) };
        assert_eq!([1, 2].map(|it| room.take(&heir(it))), [Err(Lack::Memory), Ok(())]);
        assert_eq!(room.take(&offer(Duty::Load, 50, 0.0)), Ok(()));
    }

    #[test]
    fn standbys_leave_room_for_the_largest_namespace_to_be_rewritten() {
        let caches = Caches::new(OwnLoad { largest_bytes: 30, ..own_load(40) });
        let take = |bytes| Room { caches, ..room(0) }.take(&offer(Duty::Standby, bytes, 0.0));
        assert_eq!([20, 21].map(take), [Ok(()), Err(Lack::Disk)]);
    }

    #[test]
    fn a_follower_whose_tail_does_not_fit_is_declined_unless_a_move_needs_it() {
        let accepted = |tail_bytes| {
            let duties = [Duty::Standby, Duty::Heir, Duty::LastResort];
            duties.map(|duty| Room { tail_bytes, ..room(0) }.take(&offer(duty, 1, 0.0)).is_ok())
        };
        assert_eq!(accepted(Some(10)), [true, true, true]);
        assert_eq!(accepted(Some(9)), [false, true, true]);
        assert_eq!(accepted(None), [false, false, false]);
        let mut small = Room { backlog_bytes: 9, ..room(0) };
        assert_eq!(small.take(&offer(Duty::Heir, 1, 0.0)), Err(Lack::Tail));
    }

    #[test]
    fn heirs_are_accepted_only_while_all_their_tails_fit_the_memory_for_backlogs() {
        let mut room = room(0);
        let mut take = |(duty, tail_bytes)| {
            room.take(&Assignment { tail_bytes, ..offer(duty, 1, 0.0) }).is_ok()
        };
        let (heir, last) = (Duty::Heir, Duty::LastResort);
        let offers = [(heir, 150), (heir, 60), (last, 60), (last, 50), (last, 1), (last, 0)];
        assert_eq!(offers.map(&mut take), [true, false, false, true, false, true]);
    }

    #[test]
    fn a_busy_node_warms_one_large_follower_at_a_time() {
        let accepted = |room: Room, duty| {
            let mut own = own_load(0);
            own.load.disk.capacity_bytes = 1 << 40;
            let mut room = Room { caches: Caches::new(own), ..room };
            [(); 3].map(|()| room.take(&offer(duty, 100 << 20, 0.0)).is_ok())
        };
        assert_eq!(accepted(busy(0.9), Duty::Standby), [true, false, false]);
        assert_eq!(accepted(busy(0.9), Duty::Load), [false; 3]);
        assert_eq!(accepted(room(0), Duty::Standby), [true; 3]);
        // Moves are paced by the node that they leave, and must be able to end.
        assert_eq!(accepted(busy(0.9), Duty::Heir), [true; 3]);
    }

    #[test]
    fn the_same_room_is_not_given_twice() {
        let twice = |mut room: Room, offer| [(); 2].map(|()| room.take(&offer));
        assert_eq!(twice(room(50), offer(Duty::Standby, 30, 0.0)), [Ok(()), Err(Lack::Disk)]);
        let mut heavy = offer(Duty::Load, 1, 0.0);
        heavy.usage.offered.cores = 1.0;
        assert_eq!(twice(room(0), heavy), [Ok(()), Err(Lack::Cores)]);
    }
}
