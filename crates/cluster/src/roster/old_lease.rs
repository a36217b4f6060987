//! Waits out the lease that a process of an older build may hold.
//!
//! Such a process may answer for one *lease* after each read of the roster, even once it is evicted. The
//! roster records the longest. While that is not zero, whoever takes a namespace from an owner that did
//! not step down waits for longer. Once no member has a lease, it is waited out once more, and set to zero.

use std::time::Duration;

use freshet_host::Instant;

use crate::View;
use crate::roster::Change;

impl View {
    /// How long it takes to outlast a lease. It is zero except in an upgrade from a cluster that ran
    /// with `--lease`.
    pub fn wait_for_lease(&self) -> Duration {
        // Covers a clock 10% slow on the old owner and one 10% fast on its successor: 1.1 / 0.9 < 1.25.
        self.roster.lease.saturating_add(self.roster.lease / 4)
    }

    /// When the leases of all who are evicted in this roster have run out.
    pub fn leases_end(&self) -> Instant {
        self.seen + self.wait_for_lease()
    }

    /// The change that sheds a lease which no member has, once every evicted holder's has run out.
    /// It is left to the oldest member, so that they do not all try.
    pub(crate) fn end_of_lease(&self, now: Instant) -> Option<Change> {
        let is_oldest = Some(self.roster.members.first()?.incarnation) == self.me;
        let is_due = is_oldest && self.leases_end() <= now;
        let lease = is_due.then(|| self.roster.longest_lease_of_members())?;
        (lease < self.roster.lease)
            .then_some(Change::ShortenLease { seen: self.roster.version, lease })
    }
}
