//! Checking the log, without sealing it.
//!
//! Entries are PUT side by side, so an empty slot with entries beyond it is normally just the end.
//! It is a loss if something later, or the head, says that it was committed.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_format::Damaged;
use freshet_host::Lane;
use freshet_model::{Error, Schema};
use freshet_search::Chunk;
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::Round;
use crate::errors::{damaged, missing};
use crate::log::{Entry, Reading, Record, Room, ends_too_soon, lost_entry};
use crate::paths::{Part, Side};
use crate::position::{Epoch, Position, Slot};

/// Entries held at once.
const CONCURRENT_READS: usize = 64;

/// What a slot was found to hold, with the documents checked and let go.
enum Found {
    Entry { committed: Slot, checked: Result<(), Error> },
    Seal,
}

impl Round<'_> {
    /// Gives the first empty slot of the first epoch that has no seal.
    pub(super) async fn check_log(&mut self) -> Result<Option<Position>, Error> {
        let head = self.head;
        let mut schema = head.contents.as_ref().map(|contents| contents.schema.clone());
        let mut open_end = None;
        for epoch in (head.position.epoch.0..=head.epoch.0).map(Epoch) {
            let end = self.check_epoch(head.position.max(epoch.start()), &mut schema).await?;
            open_end = open_end.or(end);
        }
        Ok(open_end)
    }

    async fn check_epoch(
        &mut self,
        start: Position,
        schema: &mut Option<Arc<Schema>>,
    ) -> Result<Option<Position>, Error> {
        let listed = self.sizes.range(Part::Log(start)..Part::Log(start.epoch.next().start()));
        let listed =
            listed.filter_map(|(part, _)| if let Part::Log(at) = part { Some(*at) } else { None });
        let (verifier, name) = (self.verifier, self.name);
        let (head, room) = (self.head, &Room::default());
        let (slots, ends) = (verifier.slots(name, head, room), head.recorded_ends());
        let read = async |at: Position| match at {
            _ if ends.is_end(at) => Ok(Reading::whole(Some(Record::Seal(at)))),
            _ if head.mirrors(at.epoch) => {
                let mut reading = Box::pin(slots.check_both(at)).await?;
                if reading.has_seal && !reading.has_entry() && ends.of(at.epoch) > Some(at) {
                    let spare = Box::pin(slots.read_spare(at)).await?;
                    reading.record = spare.map(Record::Entry).or(reading.record);
                }
                Ok(reading)
            }
            _ => slots.read(at).await.map(Reading::whole),
        };
        let read = async |at| (at, read(at).await);
        let listed = BTreeSet::from_iter(listed.chain(ends.of(start.epoch)));
        // Entries from before its owner began to mirror have one key.
        let mut expects_mirror = head.mirroring.is_some_and(|it| it.since < start.epoch);
        // No read is left in flight while a gap is examined, or it would run out of time unattended.
        let batches = stream::iter(listed).chunks(CONCURRENT_READS);
        let batches = batches.then(|batch| join_all(batch.into_iter().map(read)));
        let mut records = Box::pin(batches.flat_map(stream::iter));
        let (mut next, mut beyond_gap) = (start, Vec::new());
        while let Some((at, record)) = records.next().await {
            if let Ok(reading) = &record {
                expects_mirror |= reading.empty != Some(Side::Mirror);
                self.check_redundancy(at, reading, expects_mirror);
            }
            let Some(found) = self.examine(record, at == next, schema).await? else { continue };
            let committed = match found {
                Found::Entry { committed, .. } => committed.min(at.slot),
                // A seal goes into the first empty slot.
                Found::Seal => at.slot,
            };
            beyond_gap.push(at);
            let mut in_hand = Some(found).filter(|_| at == next);
            while in_hand.is_some() || next.slot < committed || beyond_gap.contains(&next) {
                // A slot that the listing missed may have been filled since.
                let found = match in_hand.take() {
                    Some(found) => Some(found),
                    None => self.examine(read(next).await.1, true, schema).await?,
                };
                let part = Part::Log(next);
                match found {
                    Some(Found::Seal) => {
                        let confirmed = records.fold(start, furthest_confirmed).await;
                        let confirmed = confirmed.max(ends.of(start.epoch).unwrap_or(start));
                        return self.check_end(next, true, confirmed).map(|()| None);
                    }
                    Some(Found::Entry { checked, .. }) => self.note(part, checked)?,
                    None if next < verifier.read_head(name).await?.position => {
                        return Ok(Some(next));
                    }
                    None => self.note(part, Err(missing(&part.key(name))))?,
                }
                next = next.next();
                beyond_gap.retain(|at| *at >= next);
            }
        }
        self.check_end(next, false, start)?;
        Ok(Some(next))
    }

    /// Notes an entry that is left with one sound key. Until it is confirmed, the other may be on its way.
    fn check_redundancy(&mut self, at: Position, reading: &Reading, expects_both: bool) {
        let lost = reading.empty.filter(|_| expects_both && at < self.head.stored_end());
        let flaw = reading.damage.clone().or(lost.map(|side| missing(&side.key(self.name, at))));
        if let (true, Some(Error::Damaged(reason))) = (reading.has_entry(), flaw) {
            self.single_copies.insert(at, reason);
        }
    }

    /// Reads the entries that restore points keep.
    pub(super) async fn check_kept_entries(&mut self) -> Result<(), Error> {
        let (name, head, room) = (self.name, self.head, &Room::default());
        let slots = self.verifier.slots(name, head, room);
        let check = async |at: Position| slots.read_committed(at).await.map(drop);
        let kept = head.restore_points.all().iter().flat_map(|point| point.past.log.iter());
        let is_unread = |at: &Position| !self.sound.contains(&Part::Log(*at));
        let entries = Vec::from_iter(kept.filter(|at| *at < head.position).filter(is_unread));
        for batch in entries.chunks(CONCURRENT_READS) {
            for (at, checked) in batch.iter().zip(join_all(batch.iter().map(|at| check(*at))).await)
            {
                self.note(Part::Log(*at), checked)?;
            }
        }
        Ok(())
    }

    /// The head was read before the listing, so whatever it confirms was listed, or else collected.
    fn check_end(&mut self, end: Position, is_sealed: bool, shown: Position) -> Result<(), Error> {
        let is_too_soon = |confirmed| ends_too_soon(end, is_sealed, confirmed);
        if !is_too_soon(self.head.stored_end()) && !is_too_soon(shown) {
            return Ok(());
        }
        self.note(Part::Log(end), Err(lost_entry(self.name, end, is_sealed)))
    }

    /// Only an entry that is read `in_turn` can be held against the schema, or change it.
    async fn examine(
        &self,
        record: Result<Reading, Error>,
        in_turn: bool,
        schema: &mut Option<Arc<Schema>>,
    ) -> Result<Option<Found>, Error> {
        Ok(Some(match record.and_then(Reading::into_record) {
            Ok(None) => return Ok(None),
            Ok(Some(Record::Seal(_))) => Found::Seal,
            Ok(Some(Record::Entry(entry))) => {
                let committed = entry.committed;
                // An entry that could not be read may have changed the schema.
                let comparable = in_turn && self.faults.is_empty();
                let checked = if comparable { self.check_fit(entry, schema).await } else { Ok(()) };
                Found::Entry { committed, checked }
            }
            Err(error @ Error::Damaged(_)) => {
                Found::Entry { committed: Slot(0), checked: Err(error) }
            }
            Err(error) => return Err(error),
        }))
    }

    async fn check_fit(&self, entry: Entry, schema: &mut Option<Arc<Schema>>) -> Result<(), Error> {
        *schema = entry.schema.or(schema.take());
        let (schema, changes) = (schema.clone(), entry.changes);
        let fit = move || {
            Chunk::new(&*schema.ok_or_else(|| Damaged::new("no schema"))?, changes).map(drop)
        };
        let fits = self.verifier.host.compute(Lane::Write, fit).await;
        fits.map_err(|error| damaged(&Part::Log(entry.position).key(self.name), error))
    }
}

/// An entry beyond a seal does not count, but it may show that the seal is not the true end.
async fn furthest_confirmed(
    so_far: Position,
    (_, record): (Position, Result<Reading, Error>),
) -> Position {
    match record.map(|it| it.record) {
        Ok(Some(entry @ Record::Entry(_))) => so_far.max(entry.confirms()),
        _ => so_far,
    }
}
