//! Noticing from a listing that a head has gone back together with its floor, or has started anew.
//!
//! An object that no head names is normally an orphan, such as the output of a job that was never
//! published. But its id [shows](crate::claims) who made it, and how far the log had come by then. A true
//! orphan's entries are still in the log, or the head has passed them. If neither is so, the head is not
//! the latest, and the object may be all that is left of acknowledged writes.

use std::collections::BTreeMap;

use freshet_bucket::{Bucket, Listed};
use freshet_host::Host;
use freshet_model::{Error, Name};

use crate::claims::Provenance;
use crate::errors::damaged;
use crate::head::{Head, SavedHead};
use crate::log::{Record, read_record};
use crate::paths::{self, Part};
use crate::position::{Epoch, Position, Slot};

/// Fails if any of the namespace's `listed` objects cannot have been made under `head`, under an earlier
/// one, or under one that has been saved since.
pub async fn check_none_is_newer(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    head: &Head,
    listed: &[Listed],
) -> Result<(), Error> {
    let newer = |part: Part| {
        let reason = format!("it is not the latest head, since it rules out {}", part.key(name));
        Err(damaged(&paths::head(name), reason))
    };
    // The furthest of each epoch speaks for the others.
    let mut suspects = BTreeMap::<Epoch, (Position, Part)>::new();
    for part in listed.iter().filter_map(|object| Part::parse(name, &object.key)) {
        // An epoch's log is written only once a head has claimed that epoch.
        if let Part::Log(Position { epoch, .. }) = part
            && epoch > head.epoch
        {
            suspects.entry(epoch).or_insert((epoch.start(), part));
        }
        let (Part::Segment(id) | Part::Receipts(id) | Part::Checkpoint(id)) = part else {
            continue;
        };
        let made_after = match head.claims.examine(id) {
            Some(Provenance::OtherClaim) => return newer(part),
            Some(Provenance::After(end)) if head.claims.rule_out(end) => return newer(part),
            Some(Provenance::After(end)) if end.slot.0 > 0 && end > head.confirmed_end() => end,
            None if Epoch::of(id) > head.epoch => Epoch::of(id).start(),
            Some(Provenance::After(_)) | None => continue,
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
        if end.epoch > head.epoch || end.slot.0 > 0 && end > head.confirmed_end() {
            return newer(part);
        }
    }
    Ok(())
}
