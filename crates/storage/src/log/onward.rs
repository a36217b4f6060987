//! Reading the log as a bystander: onward from a position, across seals, and sealing nothing.
//!
//! An empty slot may be the end of the log, or one that was collected. Only a head can tell which.

use freshet_bucket::Bucket;
use freshet_host::{Host, planted};
use freshet_model::{Error, Name};
use futures::future::try_join_all;

use super::{Entry, Record, read_record};
use crate::errors::unavailable;
use crate::position::Position;

/// Slots read at once. Each window that is full is followed by a larger one.
const MIN_WINDOW: usize = 2;
const MAX_WINDOW: usize = 256;
const WINDOW_GROWTH: usize = 8;
/// A reader that is further behind should start from a newer head.
const MAX_ROUNDS: usize = 16;

/// A stretch of the log.
pub struct Onward {
    /// In order.
    pub entries: Vec<Entry>,
    /// The slot after them.
    pub end: Position,
}

/// Reads from `from` to the first empty slot, or to `until`, which is the start of an epoch.
/// It takes one round trip if there are about the `expected` number of entries.
pub async fn read_onward(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    from: Position,
    until: Option<Position>,
    expected: usize,
) -> Result<Onward, Error> {
    let mut log = Onward { entries: Vec::new(), end: from };
    let mut window = MAX_WINDOW.min(MIN_WINDOW + expected + expected / 2);
    for _ in 0..MAX_ROUNDS {
        // The next epoch's first slot is read too, so that meeting a seal costs no round trip.
        let slots = (0..window as u64).map(|index| log.end.advance(index));
        let slots = slots.chain([log.end.epoch.next().start()]).filter(|slot| Some(*slot) != until);
        let read = |slot| async move {
            read_record(host, bucket, name, slot).await.map(|record| (slot, record))
        };
        for (slot, record) in try_join_all(slots.map(read)).await? {
            match record {
                // It lies beyond a seal, or this epoch goes on beyond the window.
                _ if slot != log.end => {}
                Some(Record::Entry(entry)) => {
                    log.entries.push(entry);
                    log.end = slot.next();
                }
                Some(Record::Seal(_)) if planted("seal-is-the-end") && until.is_none() => {
                    return Ok(log);
                }
                Some(Record::Seal(_)) => log.end = slot.epoch.next().start(),
                None => return Ok(log),
            }
        }
        if Some(log.end) == until {
            return Ok(log);
        }
        window = MAX_WINDOW.min(window * WINDOW_GROWTH);
    }
    Err(unavailable("the log is too long to read to its end"))
}
