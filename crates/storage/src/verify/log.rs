//! Checking the log, without sealing it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_format::Damaged;
use freshet_host::Lane;
use freshet_model::{Error, Schema};
use freshet_search::Chunk;
use futures::future::join_all;

use super::Round;
use crate::errors::{damaged, missing};
use crate::log::{Entry, Holding, Reading, Record, Room, Visitor, walk};
use crate::paths::{Part, Side};
use crate::position::{Epoch, Position};

/// Entries held at once.
const CONCURRENT_READS: usize = 64;

/// Checks each entry that counts.
struct Checker<'r, 'a> {
    round: &'r mut Round<'a>,
    /// The listed slots that have yet to be read, and those that have been read ahead.
    unread: BTreeSet<Position>,
    ahead: BTreeMap<Position, Result<Reading, Error>>,
    schema: Option<Arc<Schema>>,
    /// The last epoch in which a mirror was seen. Entries from before its owner began to mirror have one key.
    mirrored: Option<Epoch>,
}

impl Visitor for Checker<'_, '_> {
    async fn visit(&mut self, at: Position) -> Result<Holding, Error> {
        let Self { round, unread, ahead, schema, mirrored } = self;
        // No read is left in flight while an entry is examined, or it would run out of time unattended.
        if unread.contains(&at) {
            let batch = Vec::from_iter(unread.extract_if(at.., |_| true).take(CONCURRENT_READS));
            let readings = join_all(batch.iter().map(|at| round.read_slot(*at))).await;
            *ahead = batch.into_iter().zip(readings).collect();
        }
        let reading = match ahead.remove(&at) {
            Some(reading) => reading,
            None => round.read_slot(at).await,
        };
        if let Ok(reading) = &reading {
            if reading.empty != Some(Side::Mirror)
                || round.head.mirroring.is_some_and(|it| it.since < at.epoch)
            {
                *mirrored = Some(at.epoch);
            }
            round.check_redundancy(at, reading, *mirrored == Some(at.epoch));
        }
        let checked = match reading.and_then(Reading::into_record) {
            Ok(None) => return Ok(Holding::Nothing),
            Ok(Some(Record::Seal(_))) => return Ok(Holding::Seal),
            // An entry that could not be read may have changed the schema.
            Ok(Some(Record::Entry(_))) if !round.faults.is_empty() => Ok(()),
            Ok(Some(Record::Entry(entry))) => round.check_fit(entry, schema).await,
            Err(error) => Err(error),
        };
        round.note(Part::Log(at), checked).map(|()| Holding::Entry)
    }

    async fn lose(&mut self, at: Position, loss: Error) -> Result<bool, Error> {
        self.round.note(Part::Log(at), Err(loss))?;
        // If it has only been collected, the next round goes by a later head.
        Ok(self.round.verifier.read_head(self.round.name).await?.position <= at)
    }
}

impl Round<'_> {
    /// Gives the [first](crate::log::Ends::first) slot that it took for an end.
    pub(super) async fn check_log(&mut self) -> Result<Option<Position>, Error> {
        let Self { verifier, name, head, .. } = *self;
        let slot = |part: &Part| if let Part::Log(at) = part { Some(*at) } else { None };
        let listed = BTreeSet::from_iter(self.sizes.keys().filter_map(slot));
        let schema = head.contents.as_ref().map(|contents| contents.schema.clone());
        let (unread, ahead) = (listed.clone(), BTreeMap::new());
        let mut checker = Checker { round: self, unread, ahead, schema, mirrored: None };
        Ok(walk((verifier.host, verifier.bucket), (name, head), &listed, &mut checker).await?.first)
    }

    async fn read_slot(&self, at: Position) -> Result<Reading, Error> {
        let (head, room) = (self.head, &Room::default());
        let slots = self.verifier.slots(self.name, head, room);
        if !head.mirrors(at.epoch) {
            return slots.read(at).await.map(Reading::whole);
        }
        let mut reading = Box::pin(slots.check_both(at)).await?;
        if reading.has_seal && !reading.has_entry() && head.recorded_ends().of(at.epoch) > Some(at)
        {
            let spare = Box::pin(slots.read_spare(at)).await?;
            reading.record = spare.map(Record::Entry).or(reading.record);
        }
        Ok(reading)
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
