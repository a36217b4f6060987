//! Reading earlier epochs' logs to their ends, and sealing them. Nothing here lists the bucket.
//!
//! After [`Replay::seal_all`] no earlier owner can commit anything, and the replay holds every entry
//! that any of them did commit.
//!
//! An empty slot is normally the end of its epoch. But if a later entry, a seal or the head shows that
//! it was filled, the bucket has lost something. That is reported as damage, and the slot is left
//! unsealed so that the object can be put back.

use freshet_bucket::{Bucket, Created};
use freshet_host::{Host, planted};
use freshet_model::{Error, Name};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::entry::read_seal;
use super::{Entry, Record, read_record};
use crate::errors::{missing, unreachable};
use crate::head::Head;
use crate::paths::Part;
use crate::position::{Epoch, Position};

/// Slots read at once. Most logs are empty, so the first window is small; a full backlog then
/// takes a handful of round trips.
const WINDOWS: [u64; 4] = [4, 64, 256, 1024];

/// Epochs replayed at once. There is more than one only after takeovers that did not finish.
const CONCURRENT_EPOCHS: usize = 16;

/// A committed entry, or why it cannot be had. Damage does not stop a replay, so that a damaged
/// namespace can still be fenced and deleted.
pub type Logged = Result<Entry, Error>;

/// The logs of a run of epochs.
pub struct Replay(Vec<EpochLog>);

struct EpochLog {
    entries: Vec<Logged>,
    /// The first slot not in `entries`.
    next: Position,
    /// Every slot before this is known to have been filled, up to its epoch's seal.
    confirmed: Position,
    sealed: bool,
    skips_entries: bool,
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
        Self::find_ends(host, bucket, name, (from, head), false).await
    }

    /// Seals the epochs before `head`'s without loading any of their entries.
    pub async fn seal_unread(
        host: &Host,
        bucket: &Bucket,
        name: &Name,
        head: &Head,
    ) -> Result<(), Error> {
        let ends = Self::find_ends(host, bucket, name, (head.position, head), true).await?;
        ends.seal_all(host, bucket, name).await.map(drop)
    }

    async fn find_ends(
        host: &Host,
        bucket: &Bucket,
        name: &Name,
        (from, head): (Position, &Head),
        skips_entries: bool,
    ) -> Result<Self, Error> {
        let starts = (from.epoch.0..head.epoch.0).map(|epoch| from.max(Epoch(epoch).start()));
        let confirmed = head.confirmed_end();
        let read = |next| async move {
            let mut log =
                EpochLog { entries: Vec::new(), next, confirmed, sealed: false, skips_entries };
            log.read_on(host, bucket, name).await.map(|()| log)
        };
        stream::iter(starts).map(read).buffered(CONCURRENT_EPOCHS).try_collect().await.map(Self)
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
        if planted("no-seal") {
            return Ok(self.entries);
        }
        // The old owner stops appending when it meets its backlog limit or learns of its eviction.
        while !self.sealed {
            self.sealed = seal(bucket, name, self.next).await?;
            if !self.sealed {
                self.read_on(host, bucket, name).await?;
                if planted("seal-tried-once") {
                    break;
                }
            }
        }
        Ok(self.entries)
    }

    async fn read_on(&mut self, host: &Host, bucket: &Bucket, name: &Name) -> Result<(), Error> {
        let bucket = &bucket.replaying();
        let skips_entries = self.skips_entries;
        let read = |position| async move {
            match skips_entries {
                true => read_seal(bucket, name, position).await,
                false => read_record(host, bucket, name, position).await,
            }
        };
        let mut round = 0;
        loop {
            let start = self.next;
            let window = 0..WINDOWS[round.min(WINDOWS.len() - 1)];
            round += 1;
            let slots = Vec::from_iter(window.map(|index| start.advance(index)));
            let records = read_slots(&slots, read).await;
            let sound = records.iter().flatten().flatten();
            self.confirmed = sound.map(Record::confirms).fold(self.confirmed, Ord::max);
            for mut record in records {
                if matches!(record, Ok(None)) && self.next < self.confirmed {
                    // It may have landed between the two reads.
                    record = read(self.next).await;
                }
                match record {
                    Ok(Some(Record::Entry(entry))) => self.entries.push(Ok(entry)),
                    Err(error @ Error::Damaged(_)) => self.entries.push(Err(error)),
                    Err(error) => return Err(error),
                    Ok(end) => {
                        self.sealed = end.is_some();
                        if !ends_too_soon(self.next, self.sealed, self.confirmed) {
                            return Ok(());
                        }
                        self.skip_loss(name);
                        break;
                    }
                }
                self.next = self.next.next();
            }
            if self.sealed {
                return Ok(());
            }
        }
    }

    /// Records that the next slot is lost. The documents cannot be served, so all that is left to do is
    /// to find where the old owner could still write.
    fn skip_loss(&mut self, name: &Name) {
        self.entries.push(Err(missing(&Part::Log(self.next).key(name))));
        // Whoever confirmed a later epoch had fenced this one.
        self.sealed |= self.confirmed.epoch > self.next.epoch;
        self.next = self.confirmed;
    }
}

/// Reads the slots side by side. Those that got no answer are asked for again, for as long as each
/// pass gets some, so a few failures do not waste all that has been read.
async fn read_slots<Read: Future<Output = Result<Option<Record>, Error>>>(
    slots: &[Position],
    read: impl Fn(Position) -> Read,
) -> Vec<Result<Option<Record>, Error>> {
    let mut records = join_all(slots.iter().map(|slot| read(*slot))).await;
    let mut asked = slots.len();
    loop {
        let is_unanswered = |index: &usize| {
            records[*index].as_ref().is_err_and(|error| !matches!(error, Error::Damaged(_)))
        };
        let unanswered = Vec::from_iter((0..slots.len()).filter(is_unanswered));
        if unanswered.is_empty() || unanswered.len() == asked {
            return records;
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
pub(crate) fn ends_too_soon(end: Position, is_sealed: bool, confirmed: Position) -> bool {
    end < confirmed && (!is_sealed || end.epoch == confirmed.epoch)
}

/// Puts a seal at `position`. False if an entry got there first.
pub async fn seal(bucket: &Bucket, name: &Name, position: Position) -> Result<bool, Error> {
    match bucket.create(&Part::Log(position).key(name), Record::Seal(position).encode()).await {
        Created::Ours(_) => Ok(true),
        Created::Theirs(_) => Ok(false),
        Created::Unknown(error) => Err(unreachable(error)),
    }
}
