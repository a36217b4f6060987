//! Probing the bucket: finding all that a follower may lack, without the owner.
//!
//! 1. Read the log onward from the confirmed position to its first empty slot. Every write that was
//!    acknowledged before then is confirmed, or is among the entries found, which are *in doubt*.
//! 2. Read the head. An empty slot may also be one that was collected, and a deletion is not in the
//!    log at all. So the head must have our generation, and must still need our *first* slot.
//!    The process's pulse is read beside it, in case all this was read from a copy of the bucket.
//!
//! The log must reach as far as the floor, the marks of the owner's sponsors, and any
//! [later entries](super::lookahead) show it to go.
//! And it must leave each epoch just where the head records that to end.
//!
//! In that order it assumes nothing about clocks, and takes two round trips.
//!
//! Probes overlap, and the entries in doubt may be large. So a probe only peeks at each slot, and all
//! probes share one copy of each entry: the one that was fed, or else one download. That begins only
//! once the head has shown the entry to be unindexed, so the backlog's limit bounds those copies.
//! That limit may be a larger node's, so a download also waits for memory, and fails if there is none.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Incarnation, LogEnd};
use freshet_host::{Lane, Task};
use freshet_model::{Error, Schema};
use freshet_search::{Chunk, Doubt};
use freshet_storage::errors::unavailable;
use freshet_storage::head::{Aspect, Head};
use freshet_storage::lineage::marks::marked_end;
use freshet_storage::log::{MAX_PEEKED_ENTRIES, Onward, Peeked, Record};
use freshet_storage::position::Position;
use futures::FutureExt;
use futures::future::{OptionFuture, Shared, try_join_all};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::budget::ProbeBudget;
use super::knowledge::Knowledge;
use super::lookahead::Lookahead;
use super::rounds::{Pace, Rounds};
use crate::feed::Applied;
use crate::replica::Committed;
use crate::state::{Live, State, TailEntry};

/// Each makes about 40 reads, and the store's limit on requests must be left to the writes.
/// Enough are in flight to keep that spacing when each takes two round trips.
const PACE: Pace =
    Pace { spacing: Duration::from_millis(110), back_off: Duration::ZERO, max_in_flight: 8 };
/// With more in doubt, a follower should catch up rather than judge them all for each query.
/// So no answer rests on a peek that was cut short.
const MAX_ENTRIES_IN_DOUBT: usize = MAX_PEEKED_ENTRIES;

/// What the bucket held after a query came.
pub(super) struct Probe {
    /// The confirmed state that it started from.
    pub from: Applied,
    /// The whole log after that.
    pub in_doubt: Vec<InDoubt>,
    /// Every state that may be the true one, once a query has needed them.
    pub possible: OnceCell<Vec<Live>>,
}

/// An entry that is in the bucket.
#[derive(Clone)]
pub(super) struct InDoubt {
    pub committed: Committed,
    /// `None` if it changes the schema, which may change any answer.
    pub doubt: Option<Doubt>,
    /// Its owner had applied the log up to here when it sent it. `None` if the feed has said so.
    confirms: Option<Position>,
}

/// An entry on its way into memory. It is given up once nobody holds it.
#[derive(Clone)]
struct Loading {
    position: Position,
    result: Shared<Task<Result<InDoubt, Error>>>,
}

/// The log from a confirmed state to the first slot that a probe found empty, or had no room for.
#[derive(Clone)]
struct Stretch {
    from: Applied,
    entries: Vec<Loading>,
    end: Position,
    /// How many of the entries that probe was the first to find.
    newly_found: usize,
}

/// Runs one follower's probes.
pub(super) struct Prober {
    knowledge: Arc<Knowledge>,
    /// What a slot holds never changes, so the next probe need read only from the end of this.
    furthest: Mutex<Option<Stretch>>,
    lookahead: Lookahead,
}

impl Stretch {
    /// What is left of it after `from`, if it reaches that far.
    fn after(mut self, from: Applied) -> Option<Self> {
        let reaches = (self.from.end..=self.end).contains(&from.end);
        self.entries.retain(|entry| entry.position >= from.end);
        (self.from.generation == from.generation && reaches).then_some(Self { from, ..self })
    }

    fn find(&self, position: Position) -> Option<&Loading> {
        let index = self.entries.binary_search_by_key(&position, |entry| entry.position).ok()?;
        Some(&self.entries[index])
    }
}

impl Prober {
    pub fn new(knowledge: Arc<Knowledge>) -> Self {
        Self { knowledge, furthest: Mutex::default(), lookahead: Lookahead::default() }
    }

    pub async fn run(self, rounds: Arc<Rounds<Arc<Probe>>>, budget: Arc<ProbeBudget>) {
        futures::join!(rounds.run(PACE, Some(&budget), |()| self.probe()), self.forget_confirmed());
    }

    /// Lets go of entries as the replica passes them, since there may never be another probe.
    async fn forget_confirmed(&self) {
        let replica = &self.knowledge.replica;
        let mut updates = replica.watch();
        while updates.changed().await.is_ok() {
            let mut furthest = self.furthest.lock();
            *furthest = furthest.take().and_then(|it| it.after(replica.read(Applied::of).ok()?));
        }
    }

    async fn probe(&self) -> Result<Arc<Probe>, Error> {
        metrics::counter!("freshet_follower_probes_total").increment(1);
        let look = |state: &State| {
            (Applied::of(state), state.documents.snapshot().map(|it| it.schema().clone()))
        };
        let (from, schema) = self.knowledge.replica.read(look)?;
        let known = self.furthest.lock().clone().and_then(|furthest| furthest.after(from));
        let known =
            known.unwrap_or(Stretch { from, entries: Vec::new(), end: from.end, newly_found: 0 });
        let rest_of_epoch = known.end..known.end.epoch.next().start();
        let fed = self.knowledge.waiting.borrow().range(rest_of_epoch).count();
        let expected = known.newly_found.max(fed);
        let (mut log, head, filled) = self.read(known.end, expected).await?;
        check_head(&head, from)?;
        // Its seals were lost, or came after we looked.
        let next_epoch = head.recorded_ends().is_end(log.end).then(|| log.end.epoch.next().start());
        self.check_end(&mut log, next_epoch.max(Some(filled))).await?;
        self.check_recorded_ends(&head, &known, &log)?;
        // Only these were found before the head was read, and so are known to be of our generation.
        self.confirm(&known);
        // Of too many, the first are loaded all the same, so that the next probe can confirm most of those.
        let room = MAX_ENTRIES_IN_DOUBT.saturating_sub(known.entries.len());
        let left_out = log.entries.get(room).map(|entry| entry.position);
        log.entries.truncate(room);
        log.end = left_out.unwrap_or(log.end);
        let entries = self.extend(known, log, schema);
        let in_doubt = try_join_all(entries.into_iter().map(|entry| entry.result)).await;
        // Otherwise every later probe would share the failure.
        let in_doubt = in_doubt.inspect_err(|_| *self.furthest.lock() = None)?;
        if left_out.is_some() {
            return Err(unavailable("too many entries are in doubt"));
        }
        Ok(Arc::new(Probe { from, in_doubt, possible: OnceCell::new() }))
    }

    /// The log from `from`, and a head that would show it if any of that had been collected.
    /// Also how far the floor and later entries showed the log to go. Those are read beside the log, since later they would
    /// count entries that came too late to matter.
    async fn read(
        &self,
        from: Position,
        expected: usize,
    ) -> Result<(Onward<Peeked>, Arc<Head>, Position), Error> {
        let look = |epoch| self.lookahead.look(&self.knowledge, from, expected, epoch);
        let heard = self.knowledge.heard.borrow().head.as_ref().map(|head| head.epoch);
        let (epoch, log) = (heard.unwrap_or(from.epoch), self.knowledge.peek(from, expected, None));
        let owner = self.knowledge.owner();
        let (log, head, filled, mark) =
            futures::try_join!(log, self.read_head(), look(epoch), self.ask_for_mark(owner))?;
        let other_owner = head.owner.filter(|it| Some(*it) != owner);
        let look_again =
            async { if head.epoch > epoch { Box::pin(look(head.epoch)).await } else { Ok(None) } };
        let (later_head, filled_later, other_mark) =
            futures::try_join!(self.read_head(), look_again, self.ask_for_mark(other_owner))?;
        let marked = other_mark.or(mark).and_then(|(node, end)| marked_end(&head, node, end));
        let filled = [filled, filled_later, marked].into_iter().flatten();
        Ok((log, later_head, filled.fold(head.stored_end(), Position::max)))
    }

    /// How far the sponsors of `owner` know the log to go. The floor may be a second behind that.
    async fn ask_for_mark(
        &self,
        owner: Option<Incarnation>,
    ) -> Result<Option<(Incarnation, LogEnd)>, Error> {
        let (Some(owner), replica) = (owner, &self.knowledge.replica) else { return Ok(None) };
        let end =
            Box::pin(replica.context().cluster.marks().ask_sponsors(owner, replica.name())).await;
        Ok(end.map(|end| (owner, end)))
    }

    /// The head, unless our endpoint has come to lead to a copy of the bucket, whose log ends too soon.
    async fn read_head(&self) -> Result<Arc<Head>, Error> {
        let store = self.knowledge.replica.context().check_store();
        Ok(futures::try_join!(self.knowledge.read_head(), store)?.0)
    }

    /// Looks again at the slot that ends `log`, if the log is known to have been `filled` further, or its
    /// later slots show that. It probably has been since, but the reply may have been wrong, so what is
    /// found is in doubt too. If that still falls short, the bucket has lost something.
    async fn check_end(
        &self,
        log: &mut Onward<Peeked>,
        filled: Option<Position>,
    ) -> Result<(), Error> {
        let (context, name) = (self.knowledge.replica.context(), self.knowledge.replica.name());
        let filled = filled.max(log.take_evidence(&context.host, name).await?);
        if Some(log.end) < filled && !log.is_cut_short() {
            let rest = self.knowledge.peek(log.end, log.entries.len(), None).await?;
            if Some(rest.end) < filled {
                return Err(unavailable("the log ends before a slot that was filled"));
            }
            log.entries.extend(rest.entries);
            log.end = rest.end;
        }
        Ok(())
    }

    /// Fails if an owner found an epoch to end elsewhere than we did. An entry has then landed beside a seal
    /// that we crossed, or in place of one, or has been lost while it had only one key.
    fn check_recorded_ends(
        &self,
        head: &Head,
        known: &Stretch,
        log: &Onward<Peeked>,
    ) -> Result<(), Error> {
        let found = known.entries.iter().map(|entry| entry.position);
        let found = Vec::from_iter(found.chain(log.entries.iter().map(|entry| entry.position)));
        if head.recorded_ends().agree_with(known.from.end, &found, log.end) {
            return Ok(());
        }
        *self.furthest.lock() = None;
        Err(unavailable("an epoch has ended elsewhere than it seemed to"))
    }

    /// Lets the replica follow an owner that writes but cannot be reached.
    fn confirm(&self, known: &Stretch) {
        let loaded = known.entries.iter().filter_map(|entry| entry.result.peek()?.as_ref().ok());
        let Some(end) = loaded.clone().filter_map(|entry| entry.confirms).max() else { return };
        for InDoubt { committed, .. } in loaded {
            if committed.entry.position < end {
                self.knowledge.keep_entry(committed.clone());
            }
        }
        self.knowledge.hear_applied(Applied { end, ..known.from });
    }

    /// The entries of `known` and of `log`, which follows it. It starts loading those that no other
    /// probe has. `schema` is that before them all.
    fn extend(
        &self,
        known: Stretch,
        log: Onward<Peeked>,
        schema: Option<Arc<Schema>>,
    ) -> Vec<Loading> {
        let Stretch { from, mut entries, .. } = known;
        let newly_found = log.entries.len();
        let mut furthest = self.furthest.lock();
        let others = furthest.as_ref().filter(|it| it.from.generation == from.generation);
        for peeked in log.entries {
            let shared = others.and_then(|others| others.find(peeked.position)).cloned();
            let start = || self.start_loading(peeked, entries.last().cloned(), schema.clone());
            let entry = shared.unwrap_or_else(start);
            entries.push(entry);
        }
        let stretch = Stretch { from, entries: entries.clone(), end: log.end, newly_found };
        let progress = |stretch: &Stretch| (stretch.from.generation, stretch.end);
        if furthest.as_ref().is_none_or(|furthest| progress(furthest) <= progress(&stretch)) {
            // The replica may have moved on meanwhile, and may not move again.
            let now = self.knowledge.replica.read(Applied::of);
            *furthest = now.ok().and_then(|now| stretch.after(now));
        }
        entries
    }

    /// The schema before the entry is that after the `previous` one, or with none, `first_schema`.
    fn start_loading(
        &self,
        peeked: Peeked,
        previous: Option<Loading>,
        first_schema: Option<Arc<Schema>>,
    ) -> Loading {
        let schema_before = async move {
            match previous {
                Some(previous) => Ok(Some(previous.result.await?.committed.schema)),
                None => Ok(first_schema),
            }
        };
        let (knowledge, position) = (self.knowledge.clone(), peeked.position);
        let load = async move { load(&knowledge, peeked, schema_before).await };
        Loading { position, result: self.knowledge.replica.context().host.spawn(load).shared() }
    }
}

/// Fails unless `head` shows that the log after `from` is all that we lack.
fn check_head(head: &Head, from: Applied) -> Result<(), Error> {
    if head.generation != from.generation || head.position > from.end {
        return Err(unavailable("the head has moved on"));
    }
    if head.ahead_of_floor == Some(Aspect::Contents) {
        return Err(unavailable("the floor has yet to reach the head"));
    }
    Ok(())
}

async fn load(
    knowledge: &Knowledge,
    Peeked { position, body }: Peeked,
    schema_before: impl Future<Output = Result<Option<Arc<Schema>>, Error>>,
) -> Result<InDoubt, Error> {
    let (context, name) = (knowledge.replica.context(), knowledge.replica.name());
    let (host, now) = (&context.host, context.host.now());
    // A slot only ever holds one entry, so if one was fed for it, that is the one in the bucket.
    let fed = knowledge.waiting.borrow().get(&position).cloned();
    if let Some(committed) = fed {
        let before = schema_before.await?;
        return Ok(host.compute(Lane::Write, move || InDoubt::new(committed, before, None)).await);
    }
    let decoded = OptionFuture::from(body.map(|body| {
        let name = name.clone();
        host.compute(Lane::Write, move || Record::decode_stored(&body, &name, position).ok())
    }));
    let record = match decoded.await.flatten() {
        // It is large, or else damaged under the key that was peeked at.
        None => knowledge.download(position).await?,
        decoded => decoded,
    };
    let confirms = record.as_ref().map(Record::confirms);
    let Some(Record::Entry(logged)) = record else {
        return Err(unavailable("an entry in doubt cannot be read"));
    };
    knowledge.check_claim(&logged).await.map_err(unavailable)?;
    let before = schema_before.await?;
    let prepare = move || {
        let (entry, written_at) = (TailEntry::of(&logged, now), logged.written_at);
        let schema = logged.schema.or(before.clone())?;
        let chunk = Chunk::new(&schema, logged.changes).ok()?;
        Some(InDoubt::new(Committed { entry, schema, chunk, written_at }, before, confirms))
    };
    let prepared = host.compute(Lane::Write, prepare).await;
    prepared.ok_or_else(|| unavailable("the log does not fit our schema"))
}

impl InDoubt {
    fn new(
        committed: Committed,
        schema_before: Option<Arc<Schema>>,
        confirms: Option<Position>,
    ) -> Self {
        let Committed { schema, chunk, .. } = &committed;
        let keeps_schema = schema_before.as_ref() == Some(schema);
        let doubt = keeps_schema.then(|| Doubt::new(schema.clone(), chunk));
        Self { committed, doubt, confirms }
    }
}

#[cfg(test)]
mod tests {
    use freshet_storage::position::Epoch;

    use super::*;

    /// Recorded ends would often refuse it too, but a head from before `format-6` has none.
    #[test]
    fn a_head_beyond_our_position_is_refused_however_far_the_log_was_read() {
        let head = Head { position: Epoch(1).start().advance(2), ..Head::unwritten() };
        let from =
            |slot| Applied { generation: head.generation, end: Epoch(1).start().advance(slot) };
        assert!(check_head(&head, from(1)).is_err());
        assert!(check_head(&head, from(2)).is_ok());
    }
}
