//! Which segments of a spread namespace belong in this node's caches. No I/O.
//!
//! A replica lists all of its namespace's segments, and a node without a replica lists none. What is
//! said here overrides that list, so each node ranks, fills and reports just its own part.

use std::time::Duration;

use freshet_host::Instant;

/// A segment that has gone to another node stays for this long, for queries that were routed before.
const LINGER: Duration = Duration::from_secs(2);

/// Where one segment is to be cached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Whereabouts {
    /// On each node that lists it.
    #[default]
    WithReplicas,
    /// On this node.
    Here,
    /// On another node, and as a standby copy on this one's disk.
    OnStandby,
    /// Not on this node.
    Elsewhere,
}

/// What was last said of a segment, and since when.
#[derive(Clone, Copy, Default)]
pub(crate) struct Placed {
    pub whereabouts: Whereabouts,
    since: Instant,
}

impl Placed {
    pub(crate) fn set(&mut self, whereabouts: Whereabouts, now: Instant) {
        if whereabouts != self.whereabouts {
            *self = Self { whereabouts, since: now };
        }
    }

    pub(crate) fn is_wanted(self, is_listed: bool) -> bool {
        match self.whereabouts {
            Whereabouts::WithReplicas => is_listed,
            Whereabouts::Here => true,
            Whereabouts::OnStandby | Whereabouts::Elsewhere => false,
        }
    }

    pub(crate) fn is_on_standby(self) -> bool {
        self.whereabouts == Whereabouts::OnStandby
    }

    /// Whether it must leave the tiers, although snapshots here may still hold it.
    pub(crate) fn has_left(self, now: impl FnOnce() -> Instant) -> bool {
        self.whereabouts == Whereabouts::Elsewhere && now() >= self.since + LINGER
    }
}
