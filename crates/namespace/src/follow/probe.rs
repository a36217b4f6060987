//! Probing the bucket: finding all that a follower may lack, without the owner and without a lease.
//!
//! 1. Read the log onward from the confirmed position to its first empty slot. Every write that was
//!    acknowledged before then is confirmed, or is among the entries found, which are *in doubt*.
//! 2. Read the head. An empty slot may also be one that was collected, and a deletion is not in the
//!    log at all. So the head must have our generation, and must still need our *first* slot.
//!
//! In that order it assumes nothing about clocks, and takes two round trips. Nothing is collected
//! until a grace period after the head has passed it, so the reads may also go side by side, if
//! they end well within that period. A process that trusts no clock keeps the order.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Lane, planted};
use freshet_model::{Error, Schema};
use freshet_search::{Chunk, Doubt};
use freshet_storage::errors::unavailable;
use freshet_storage::head::Head;
use freshet_storage::log::{Entry, Onward, read_onward};
use freshet_storage::position::Position;
use parking_lot::Mutex;

use super::knowledge::Knowledge;
use super::rounds::{Pace, Rounds};
use crate::feed::Applied;
use crate::replica::Committed;
use crate::state::{State, TailEntry};

/// Enough in flight to keep that spacing when each takes two round trips.
const PACE: Pace = Pace { spacing: Duration::from_millis(25), max_in_flight: 16 };
/// With more in doubt, a follower should catch up rather than judge them all for each query.
const MAX_ENTRIES_IN_DOUBT: usize = 256;

/// What the bucket held after a query came.
pub(super) struct Probe {
    /// The confirmed state that it started from.
    pub from: Applied,
    /// The whole log after that.
    pub in_doubt: Vec<InDoubt>,
    /// The first empty slot.
    end: Position,
}

/// An entry that is in the bucket.
#[derive(Clone)]
pub(super) struct InDoubt {
    pub committed: Committed,
    /// `None` if it changes the schema, which may change any answer.
    pub doubt: Option<Doubt>,
    /// Its owner had applied the log up to here when it sent it.
    confirms: Position,
}

/// Runs one follower's probes.
pub(super) struct Prober {
    knowledge: Arc<Knowledge>,
    /// The probe that got furthest, and how many new entries it found. What a slot holds never
    /// changes, so the next probe need read only from where that one ended.
    last: Mutex<Option<(Arc<Probe>, usize)>>,
}

impl Prober {
    pub fn new(knowledge: Arc<Knowledge>) -> Self {
        Self { knowledge, last: Mutex::default() }
    }

    pub async fn run(self, rounds: Arc<Rounds<Arc<Probe>>>) {
        rounds.run(PACE, || self.probe()).await;
    }

    async fn probe(&self) -> Result<Arc<Probe>, Error> {
        metrics::counter!("freshet_follower_probes_total").increment(1);
        let look = |state: &State| {
            (Applied::of(state), state.documents.snapshot().map(|it| it.schema().clone()))
        };
        let (from, schema) = self.knowledge.replica.read(look)?;
        let (mut in_doubt, next, expected) = self.known_after(from);
        let (log, head) = self.read(next, expected).await?;
        let first_slot = if planted("probe-head-against-last-slot") { log.end } else { from.end };
        let is_ours = head.generation == from.generation || planted("probe-no-generation");
        if !(is_ours && head.position <= first_slot || planted("probe-no-head")) {
            return Err(unavailable("the head has moved on"));
        }
        // Only these were read before the head was, and so are known to be of our generation.
        self.confirm(from, &in_doubt);
        let found = log.entries.len();
        if in_doubt.len() + found > MAX_ENTRIES_IN_DOUBT {
            return Err(unavailable("too many entries are in doubt"));
        }
        let schema = in_doubt.last().map(|last| last.committed.schema.clone()).or(schema);
        in_doubt.extend(self.prepare(log.entries, schema).await?);
        let probe = Arc::new(Probe { from, in_doubt, end: log.end });
        let mut last = self.last.lock();
        let progress = |probe: &Probe| (probe.from.generation, probe.end);
        if last.as_ref().is_none_or(|(last, _)| progress(last) <= progress(&probe)) {
            *last = Some((probe.clone(), found));
        }
        Ok(probe)
    }

    /// The entries after `from` that earlier probes found, the slot after them, and about how many
    /// more there will be.
    fn known_after(&self, from: Applied) -> (Vec<InDoubt>, Position, usize) {
        let last = self.last.lock().clone().filter(|(last, _)| {
            last.from.generation == from.generation
                && (last.from.end..=last.end).contains(&from.end)
        });
        let (mut known, next, found) = match last {
            Some((last, found)) => (last.in_doubt.clone(), last.end, found),
            None => (Vec::new(), from.end, 0),
        };
        known.retain(|it| it.committed.entry.position >= from.end);
        let fed = self.knowledge.waiting.borrow().range(next..next.epoch.next().start()).count();
        (known, next, found.max(fed))
    }

    /// The log from `next`, and a head that would show it if any of that had been collected.
    async fn read(&self, next: Position, expected: usize) -> Result<(Onward, Arc<Head>), Error> {
        let (context, name) = (self.knowledge.replica.context(), self.knowledge.replica.name());
        let (host, limit) = (&context.host, context.cluster.trusted_grace() / 2);
        let log = read_onward(host, &context.bucket, name, next, None, expected);
        if limit.is_zero() && !planted("probe-no-grace") {
            return Ok((log.await?, self.knowledge.read_head().await?));
        }
        let began = host.now();
        let (log, head) = futures::try_join!(log, self.knowledge.read_head())?;
        if host.now() - began < limit || planted("probe-no-grace") {
            return Ok((log, head));
        }
        metrics::counter!("freshet_follower_slow_probes_total").increment(1);
        Ok((log, self.knowledge.read_head().await?))
    }

    /// Lets the replica follow an owner that writes but cannot be reached.
    fn confirm(&self, from: Applied, entries: &[InDoubt]) {
        let Some(end) = entries.iter().map(|entry| entry.confirms).max() else { return };
        for InDoubt { committed, .. } in entries {
            if committed.entry.position < end {
                self.knowledge.keep_entry(committed.clone());
            }
        }
        self.knowledge.hear_applied(Applied { end, ..from });
    }

    async fn prepare(
        &self,
        entries: Vec<Entry>,
        mut schema: Option<Arc<Schema>>,
    ) -> Result<Vec<InDoubt>, Error> {
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        let host = &self.knowledge.replica.context().host;
        let now = host.now();
        let prepare = move |logged: Entry| {
            let (entry, keeps_schema) = (TailEntry::of(&logged, now), logged.schema.is_none());
            let Entry { position, committed, written_at, changes, .. } = logged;
            schema = logged.schema.or(schema.take());
            let schema = schema.clone()?;
            let chunk = Chunk::new(&schema, changes).ok()?;
            Some(InDoubt {
                doubt: keeps_schema.then(|| Doubt::new(schema.clone(), &chunk)),
                confirms: Position { slot: committed.min(position.slot), ..position },
                committed: Committed { entry, schema, chunk, written_at },
            })
        };
        let prepared = move || entries.into_iter().map(prepare).collect::<Option<_>>();
        let prepared = host.compute(Lane::Write, prepared).await;
        prepared.ok_or_else(|| unavailable("the log does not fit our schema"))
    }
}
