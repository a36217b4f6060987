//! Reading earlier epochs' logs to their ends, and sealing them. Nothing here lists the bucket.
//!
//! After [`Replay::seal_all`] no earlier owner can commit anything, and the replay holds every entry
//! that any of them did commit.
//!
//! An empty slot is normally the end of its epoch. But if a later entry, a seal or the head shows that
//! it was filled, the bucket has lost something. That is reported as damage, and the slot is left
//! unsealed so that the object can be put back.
//!
//! The floor says how far the log goes, but for the entries in flight. So a replay reads up to there, and a few slots
//! more. It looks far beyond the end only if the floor is missing, or if those slots or a listing show something there.
//!
//! Where slots have two keys, that takes the loss of both. An entry that has only one is given a second,
//! since the new owner is about to show it.

use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::{Bucket, Listed};
use freshet_host::Host;
use freshet_model::{Encryption, Error, Name};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::slot::{Reading, Slots, lost_entry, read_seals, seal};
use super::{Entry, Record, Room, short_of_memory};
use crate::head::Head;
use crate::head::claims::Claims;
use crate::head::old_entries::OldEntries;
use crate::paths::Side;
use crate::position::{Epoch, Position};

/// Slots read at once beyond those that are known to be filled, round by round.
const WINDOWS: [u64; 5] = [1, 16, 64, 256, MAX_WINDOW];
const MAX_WINDOW: u64 = 1024;
const MAX_EXPECTED_IN_FLIGHT: u64 = 8;

/// The look beyond an empty slot that the floor agrees with. If the floor has gone back, these still show any loss
/// of as many entries in a row. A longer run is left to listings. An epoch that an earlier claim has left open may have
/// been found damaged, so it gets the full look.
const GLANCE_SLOTS: u64 = 2;

/// More than an owner has entries in flight, so an entry this far beyond a slot says that it was filled.
pub const LOOKAHEAD_SLOTS: u64 = 26;

/// How a replay that has read some entries waits for a bucket that answers nothing.
const PAUSE: Duration = Duration::from_secs(3);
const MAX_PAUSES: usize = 4;

/// Epochs replayed at once. There is more than one only after takeovers that did not finish.
const CONCURRENT_EPOCHS: usize = 16;

/// Entries that are given their second key at once. That is all that an owner has in flight.
const CONCURRENT_REPAIRS: usize = LOOKAHEAD_SLOTS as usize;

/// A committed entry, or why it cannot be had. Neither damage nor a revoked key stops a replay, so that
/// such a namespace can still be fenced and deleted.
pub type Logged = Result<Entry, Error>;

/// The logs of a run of epochs.
pub struct Replay(Vec<EpochLog>);

struct EpochLog {
    entries: Vec<Logged>,
    /// The first slot not in `entries`.
    next: Position,
    /// Every slot before this is known to have been filled, up to its epoch's seal.
    confirmed: Position,
    /// How far this epoch's own entries, or the head, show it to go. Seals are left out: one may have
    /// been put behind a seal that could not be read, so it is no evidence against that seal.
    applied: Position,
    sealed: bool,
    is_mirrored: bool,
    /// Where an earlier owner found it to end.
    recorded_end: Option<Position>,
    /// Those of `entries` that have only one key.
    lone_entries: Vec<Position>,
    /// `None` if its entries are not to be loaded.
    room: Option<Arc<Room>>,
    /// Only the last epoch is likely to lack a seal, and so to need a look beyond its end.
    is_last: bool,
    /// How many slots are read beyond an empty one, before that is taken for the end.
    lookahead: u64,
    claims: Claims,
    old_entries: OldEntries,
    /// That of the copies that repair its entries.
    encryption: Encryption,
}

impl Replay {
    /// Reads from `from` up to the first empty slot or seal of each epoch before `head`'s.
    /// It writes nothing, so it can run beside the claim.
    pub async fn read(
        host: &Host,
        bucket: &Bucket,
        name: &Name,
        from: Position,
        head: &Head,
    ) -> Result<Self, Error> {
        Self::read_within(host, bucket, name, (from, head), Arc::default()).await
    }

    /// The same, within `room`. If that [runs out](Room::has_run_out), it still finds the ends, so that
    /// they can be sealed. The entries that it has not loaded then count as damaged.
    pub async fn read_within(
        host: &Host,
        bucket: &Bucket,
        name: &Name,
        (from, head): (Position, &Head),
        room: Arc<Room>,
    ) -> Result<Self, Error> {
        Self::find_ends(host, bucket, name, (from, head), Some(&room)).await
    }

    /// Seals the epochs before `head`'s without loading any of their entries. Says whether they have any.
    pub async fn seal_unread(
        host: &Host,
        bucket: &Bucket,
        name: &Name,
        head: &Head,
    ) -> Result<bool, Error> {
        let ends = Self::find_ends(host, bucket, name, (head.position, head), None).await?;
        ends.seal_all(host, bucket, name).await.map(|log| !log.is_empty())
    }

    /// The places of the entries in the sealed epochs before `head`'s, those that are lost included. It loads none.
    pub async fn positions_unread(
        host: &Host,
        bucket: &Bucket,
        name: &Name,
        head: &Head,
    ) -> Result<Vec<Position>, Error> {
        let Self(logs) = Self::find_ends(host, bucket, name, (head.position, head), None).await?;
        let places = |(epoch, log): (u32, EpochLog)| {
            let start = head.position.max(Epoch(epoch).start());
            let reached = Some(log.next).filter(|it| it.epoch == start.epoch);
            let counted = start.advance(log.entries.len() as u64);
            let end = log.recorded_end.max(reached).map_or(counted, |it| it.max(counted));
            (0..end.slot.0 - start.slot.0).map(move |index| start.advance(index))
        };
        Ok((head.position.epoch.0..).zip(logs).flat_map(places).collect())
    }

    async fn find_ends(
        host: &Host,
        bucket: &Bucket,
        name: &Name,
        (from, head): (Position, &Head),
        room: Option<&Arc<Room>>,
    ) -> Result<Self, Error> {
        let starts = (from.epoch.0..head.epoch.0).map(|epoch| from.max(Epoch(epoch).start()));
        let ends = &head.recorded_ends();
        let read = |next: Position| async move {
            let (entries, is_last) = (Vec::new(), next.epoch.next() == head.epoch);
            let recorded_end = ends.of(next.epoch);
            let (least, stored) = (recorded_end.unwrap_or(next), head.stored_end());
            let applied = if stored.epoch == next.epoch { stored.max(least) } else { least };
            let mut log = EpochLog {
                entries,
                next,
                confirmed: stored.max(least),
                applied,
                sealed: false,
                is_mirrored: head.mirrors(next.epoch),
                recorded_end,
                lone_entries: Vec::new(),
                room: room.cloned(),
                is_last,
                lookahead: if is_last && head.stored.is_some() {
                    GLANCE_SLOTS
                } else {
                    LOOKAHEAD_SLOTS
                },
                claims: head.claims.clone(),
                old_entries: head.old_entries.clone(),
                encryption: head.encryption(),
            };
            log.read_on(host, bucket, name).await.map(|()| log)
        };
        stream::iter(starts).map(read).buffered(CONCURRENT_EPOCHS).try_collect().await.map(Self)
    }

    /// Whether only an empty slot says where some epoch ends.
    pub fn has_open_end(&self) -> bool {
        self.0.iter().any(|log| !log.sealed && log.recorded_end.is_none())
    }

    /// Reads as far beyond each end as it would without a floor.
    pub async fn look_far(
        &mut self,
        host: &Host,
        bucket: &Bucket,
        name: &Name,
    ) -> Result<(), Error> {
        for log in self.0.iter_mut().filter(|log| !log.sealed && log.lookahead < LOOKAHEAD_SLOTS) {
            log.lookahead = LOOKAHEAD_SLOTS;
            log.read_on(host, bucket, name).await?;
        }
        Ok(())
    }

    /// Reads on, wherever the `listed` objects of the namespace go further than it has looked.
    pub async fn look_as_far_as(
        &mut self,
        host: &Host,
        bucket: &Bucket,
        name: &Name,
        listed: &[Listed],
    ) -> Result<(), Error> {
        for log in self.0.iter_mut().filter(|log| !log.sealed) {
            let slots = listed.iter().filter_map(|it| Some(Side::parse(name, &it.key)?.1));
            let last = slots.filter(|slot| slot.epoch == log.next.epoch).max();
            if let Some(last) = last.filter(|last| *last > log.next.advance(log.lookahead)) {
                log.lookahead = MAX_WINDOW.min(last.slot.0 - log.next.slot.0);
                log.read_on(host, bucket, name).await?;
            }
        }
        Ok(())
    }

    /// Seals each epoch at its first empty slot, and gives the whole log in order.
    pub async fn seal_all(
        self,
        host: &Host,
        bucket: &Bucket,
        name: &Name,
    ) -> Result<Vec<Logged>, Error> {
        let sealed = stream::iter(self.0).map(|log| log.finish(host, bucket, name));
        sealed.buffered(CONCURRENT_EPOCHS).try_concat().await
    }
}

impl EpochLog {
    async fn finish(
        mut self,
        host: &Host,
        bucket: &Bucket,
        name: &Name,
    ) -> Result<Vec<Logged>, Error> {
        // The old owner stops appending when it meets its backlog limit or learns of its eviction.
        while !self.sealed {
            // A seal says that every slot before it was filled, so none of those may rest on one key.
            Box::pin(self.repair(host, bucket, name)).await?;
            self.sealed = seal(bucket, name, self.next, self.is_mirrored).await?
                || self.recorded_end == Some(self.next);
            if !self.sealed {
                self.read_on(host, bucket, name).await?;
            }
        }
        Box::pin(self.repair(host, bucket, name)).await?;
        Ok(self.entries)
    }

    /// Gives each entry its second key, unless the log cannot be served anyway.
    async fn repair(&mut self, host: &Host, bucket: &Bucket, name: &Name) -> Result<(), Error> {
        let room = self.room.as_deref().filter(|_| self.entries.iter().all(Result::is_ok));
        let Some(room) = room else { return Ok(()) };
        // Until the head says that the namespace exists, only its first entry names the key.
        let logged =
            self.entries.iter().flatten().find_map(|it| it.schema.as_ref()?.encryption.clone());
        let bucket = &bucket.encrypting(&logged.or(self.encryption.clone()))?;
        let slots = Slots { host, bucket, name, room, lineage: None };
        let lone_entries = stream::iter(std::mem::take(&mut self.lone_entries));
        let repairs = lone_entries.map(|position| slots.repair(position));
        match repairs.buffer_unordered(CONCURRENT_REPAIRS).try_collect().await {
            Err(refusal @ Error::KeyRefused(_)) => self.entries[0] = Err(refusal),
            repaired => return repaired,
        }
        Ok(())
    }

    async fn read_on(&mut self, host: &Host, bucket: &Bucket, name: &Name) -> Result<(), Error> {
        let bucket = &bucket.replaying();
        let (room, claims, old) =
            (self.room.clone(), &self.claims.clone(), &self.old_entries.clone());
        let (room, is_mirrored) = (room.as_deref(), self.is_mirrored);
        let reader = move || {
            let room = room.filter(|room| !room.has_run_out())?;
            Some(Slots { host, bucket, name, room, lineage: Some((claims, old)) })
        };
        let read = |position| async move {
            if let Some(slots) = reader() {
                let reading = match is_mirrored {
                    true => Box::pin(slots.read_both(position)).await,
                    false => slots.read_key(position, Side::Primary).await.map(Reading::whole),
                };
                if reading.is_ok() || !slots.room.has_run_out() {
                    return reading;
                }
            }
            Box::pin(read_seals(bucket, name, position, is_mirrored)).await
        };
        for round in 0.. {
            let slots = Vec::from_iter((0..self.window(round)).map(|it| self.next.advance(it)));
            let records = read_slots(host, &slots, read, !self.entries.is_empty()).await?;
            self.take_evidence(&records);
            let window_end = self.next.advance(slots.len() as u64);
            for mut record in records {
                if self.is_worth_reading_again(&record) {
                    record = read_slots(host, &[self.next], read, true).await?.remove(0);
                }
                if self.recorded_end == Some(self.next) && !self.is_too_soon(true) {
                    // A seal that has been lost is put back.
                    self.sealed = !record.is_ok_and(|it| it.empty.is_some());
                    return Ok(());
                }
                if record.as_ref().is_ok_and(|it| it.has_seal && !it.has_entry())
                    && self.is_too_soon(true)
                    && let Some(slots) = reader()
                    && let Some(entry) = Box::pin(slots.read_spare(self.next)).await?
                {
                    record = Ok(Reading::whole(Some(Record::Entry(entry))));
                }
                match record {
                    Ok(Reading { record: Some(Record::Entry(entry)), empty, has_seal, .. }) => {
                        self.lone_entries
                            .extend((empty.is_some() || has_seal).then_some(self.next));
                        self.entries.push(Ok(entry));
                    }
                    Err(error @ (Error::Damaged(_) | Error::KeyRefused(_))) => {
                        self.entries.push(Err(error))
                    }
                    Err(error) => return Err(error),
                    Ok(end) if self.is_too_soon(end.record.is_some()) => {
                        self.skip_loss(name, end);
                        break;
                    }
                    // The next window starts here, and shows what lies beyond. Whoever put a seal has looked.
                    Ok(Reading { record: None, .. })
                        if self.next.advance(self.lookahead) >= window_end =>
                    {
                        break;
                    }
                    // A damaged key takes no entry, and with no entry beside it, held none that was acknowledged.
                    Ok(end) => {
                        self.sealed = end.record.is_some() && end.empty.is_none();
                        return Ok(());
                    }
                }
                self.next = self.next.next();
            }
            if self.sealed {
                break;
            }
        }
        Ok(())
    }

    /// How many slots to read in this `round`.
    fn window(&self, round: usize) -> u64 {
        let is_ahead = self.applied.epoch == self.next.epoch && self.applied > self.next;
        let known = if is_ahead { self.applied.slot.0 - self.next.slot.0 } else { 0 };
        // A log that was being written has a few more entries than its floor says.
        let unknown = WINDOWS[round.min(WINDOWS.len() - 1)] + known.min(MAX_EXPECTED_IN_FLIGHT);
        MAX_WINDOW.min(known + unknown) + if self.is_last || round > 0 { self.lookahead } else { 0 }
    }

    fn take_evidence(&mut self, records: &[Result<Reading, Error>]) {
        let is_empty = |it: &&Result<Reading, _>| it.as_ref().is_ok_and(|it| it.record.is_none());
        // An entry beyond a gap may have overtaken the one before. Only later ones can tell.
        if records.iter().skip_while(|it| !is_empty(it)).any(|it| !is_empty(&it)) {
            self.lookahead = self.lookahead.max(LOOKAHEAD_SLOTS);
        }
        for record in records.iter().flatten().flat_map(|it| &it.record) {
            self.confirmed = self.confirmed.max(record.confirms());
            if let Record::Entry(_) = record {
                self.applied = self.applied.max(record.confirms());
            }
        }
    }

    fn is_worth_reading_again(&self, record: &Result<Reading, Error>) -> bool {
        match record {
            Ok(reading @ Reading { damage: Some(_), .. }) => !reading.has_entry(),
            // It may have landed between the reads of two slots.
            Ok(Reading { record: Some(Record::Seal(_)), empty: Some(_), .. }) => {
                self.next < self.applied
            }
            Ok(Reading { record: None, .. }) => self.next < self.confirmed,
            // It may have been damaged on its way. Once one is damaged for certain, that is of no use.
            Err(Error::Damaged(_) | Error::KeyRefused(_)) => self.entries.iter().all(Result::is_ok),
            _ => false,
        }
    }

    fn is_too_soon(&self, is_sealed: bool) -> bool {
        ends_too_soon(self.next, is_sealed, if is_sealed { self.applied } else { self.confirmed })
    }

    /// Records that the next slot is lost. The documents cannot be served, so all that is left to do is
    /// to find where the old owner could still write.
    fn skip_loss(&mut self, name: &Name, found: Reading) {
        let is_sealed = found.record.is_some();
        self.entries
            .push(Err(found.damage.unwrap_or_else(|| lost_entry(name, self.next, is_sealed))));
        self.sealed = is_sealed;
        // Whoever confirmed a later epoch had fenced this one.
        self.sealed |= self.confirmed.epoch > self.next.epoch;
        self.next = self.confirmed;
    }
}

/// Reads the slots side by side. Any of them may hold the evidence of a loss, so none may stay
/// unanswered. They are asked for again, so that a few failures do not waste all that has been read:
/// for as long as each pass gets some, and if earlier windows were read, through a short outage.
async fn read_slots<Read: Future<Output = Result<Reading, Error>>>(
    host: &Host,
    slots: &[Position],
    read: impl Fn(Position) -> Read,
    has_read_some: bool,
) -> Result<Vec<Result<Reading, Error>>, Error> {
    let mut records = join_all(slots.iter().map(|slot| read(*slot))).await;
    let (mut asked, mut pauses) = (slots.len(), 0);
    loop {
        let is_unanswered = |index: &usize| {
            records[*index]
                .as_ref()
                .is_err_and(|error| !matches!(error, Error::Damaged(_) | Error::KeyRefused(_)))
        };
        let unanswered = Vec::from_iter((0..slots.len()).filter(is_unanswered));
        let Some(&first) = unanswered.first() else { return Ok(records) };
        if records.iter().any(|record| record.as_ref().is_err_and(|it| *it == short_of_memory())) {
            return Err(short_of_memory());
        }
        if unanswered.len() == asked {
            let may_pass = matches!(records[first], Err(Error::Unavailable(_)));
            if !(has_read_some && may_pass && pauses < MAX_PAUSES) {
                return Err(records.swap_remove(first).expect_err("it was not answered"));
            }
            pauses += 1;
            host.sleep(PAUSE).await;
        }
        asked = unanswered.len();
        let again = join_all(unanswered.iter().map(|index| read(slots[*index]))).await;
        for (index, record) in unanswered.into_iter().zip(again) {
            records[index] = record;
        }
    }
}

/// Whether an epoch that ends at `end`, with a seal or an empty slot, has lost some of the log that
/// was applied up to `confirmed`. An owner seals all earlier epochs before it applies anything.
pub fn ends_too_soon(end: Position, is_sealed: bool, confirmed: Position) -> bool {
    end < confirmed && (!is_sealed || end.epoch == confirmed.epoch)
}
