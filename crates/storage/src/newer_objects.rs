//! Noticing from a listing that a head has gone back together with its floor, or has started anew.
//!
//! An object that no head names is normally an orphan, such as the output of a job that was never
//! published. But its id [shows](crate::claims) who made it, and how far the log had come by then. A true
//! orphan's entries are still in the log, or the head has passed them. If neither is so, the head is not
//! the latest, and the object may be all that is left of acknowledged writes. The same goes for the log
//! of an epoch that the head has not reached, or that another claim began.

use std::collections::BTreeMap;

use freshet_bucket::{Bucket, Listed};
use freshet_host::Host;
use freshet_model::{Error, Name};

use crate::claims::Provenance;
use crate::errors::damaged;
use crate::head::{Head, SavedHead};
use crate::log::{Record, SEAL_BYTES, read_record};
use crate::paths::{self, Part};
use crate::position::{Epoch, Position, Slot};

/// Fails if any of the namespace's `listed` objects cannot have been made under `head`, under an earlier
/// one, or under one that has been saved since. An entry that `is_replayed` is checked when it is read,
/// and if it is wrong, it is the entry that is damaged.
pub async fn check_none_is_newer(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    (head, listed): (&Head, &[Listed]),
    is_replayed: impl Fn(Position) -> bool,
) -> Result<(), Error> {
    let mut parts = parse_listing(name, listed);
    parts.retain(|part, _| !matches!(*part, Part::Log(position) if is_replayed(position)));
    let newer = find_newer(host, bucket, name, head, &parts).await?;
    newer.map_or(Ok(()), |part| Err(rules_out(name, part)))
}

/// The size of each part that is `listed`.
pub(crate) fn parse_listing(name: &Name, listed: &[Listed]) -> BTreeMap<Part, u64> {
    listed.iter().filter_map(|it| Some((Part::parse(name, &it.key)?, it.bytes))).collect()
}

pub(crate) fn rules_out(name: &Name, part: Part) -> Error {
    let reason = format!("it is not the latest head, since it rules out {}", part.key(name));
    damaged(&paths::head(name), reason)
}

/// One of `parts` that `head` rules out, if there is any.
pub(crate) async fn find_newer(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    head: &Head,
    parts: &BTreeMap<Part, u64>,
) -> Result<Option<Part>, Error> {
    // The furthest of each epoch speaks for the others.
    let mut suspects = BTreeMap::<Epoch, (Position, Part)>::new();
    let mut last_entries = BTreeMap::<Epoch, Position>::new();
    for (&part, &bytes) in parts {
        let made_after = match part {
            Part::Log(position) if position.epoch > head.epoch => position.epoch.start(),
            Part::Log(position) => {
                if bytes != SEAL_BYTES && head.claims.stamp_of(position.epoch).is_some() {
                    last_entries.insert(position.epoch, position);
                }
                continue;
            }
            Part::Segment(id) | Part::Receipts(id) | Part::Checkpoint(id) => {
                match head.claims.examine(id) {
                    Some(Provenance::OtherClaim) => return Ok(Some(part)),
                    Some(Provenance::After(end)) if head.claims.rule_out(end) => {
                        return Ok(Some(part));
                    }
                    Some(Provenance::After(end)) if is_beyond(head, end) => end,
                    None if Epoch::of(id) > head.epoch => Epoch::of(id).start(),
                    Some(Provenance::After(_)) | None => continue,
                }
            }
        };
        let furthest = suspects.entry(made_after.epoch).or_insert((made_after, part));
        *furthest = (made_after, part).max(*furthest);
    }
    for (end, part) in suspects.into_values() {
        if let Some(slot) = end.slot.0.checked_sub(1) {
            let last = Position { slot: Slot(slot), ..end };
            match read_record(host, bucket, name, last).await {
                Ok(Some(Record::Entry(_))) | Err(Error::Damaged(_)) => continue,
                Ok(Some(Record::Seal(_)) | None) => {}
                Err(error) => return Err(error),
            }
        }
        // The entry may have been collected meanwhile, or the next epoch begun. A later head shows that.
        let Some(SavedHead { head, .. }) = SavedHead::read(bucket, name).await? else { continue };
        if end.epoch > head.epoch || is_beyond(&head, end) {
            return Ok(Some(part));
        }
    }
    for last in last_entries.into_values() {
        match read_record(host, bucket, name, last).await {
            Ok(Some(Record::Entry(entry))) if entry.check_claim(name, &head.claims).is_err() => {
                return Ok(Some(Part::Log(last)));
            }
            Ok(_) | Err(Error::Damaged(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(None)
}

/// Whether a log that ends at `end` has an entry that `head` does not confirm.
fn is_beyond(head: &Head, end: Position) -> bool {
    end.slot.0 > 0 && end > head.confirmed_end()
}
