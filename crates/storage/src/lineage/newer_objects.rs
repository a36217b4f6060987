//! Noticing from a listing that a head has gone back together with its floor, or has started anew.
//!
//! An object that no head names is normally an orphan, such as the output of a job that was never
//! published. But its id [shows](crate::head::claims) who made it, and how far the log had come by then. A true
//! orphan's entries are still in the log, or the head has passed them. If neither is so, the head is not
//! the latest, and the object may be all that is left of acknowledged writes. The same goes for the log
//! of an epoch that the head has not reached, or that another claim began, and for an entry in a slot that
//! one of the head's claims sealed. Contents that came without the log are shown by their [note](super::arrival).
//!
//! A slot that the head's own history has filled is different. No forgotten owner's entry can have been
//! there, so another claim's has taken the place of garbage, unless the head and its floor are both
//! another cluster's. So it is excused only if the epoch's first entry fits the head, if the namespace
//! is shown to have been deleted in this very store, or if the owner that deleted it had
//! [met such an entry](has_foreign_entry) in its own log.

use std::collections::BTreeMap;

use freshet_bucket::{Bucket, Listed};
use freshet_cluster::{ROSTER_KEY, Roster};
use freshet_format::envelope;
use freshet_host::Host;
use freshet_model::{Error, Name};
use futures::future::try_join_all;

use crate::errors::{damaged, report_damage, unavailable, unreachable};
use crate::head::claims::{Claims, Provenance};
use crate::head::old_entries::OldEntries;
use crate::head::{Deletion, Head, SavedHead};
use crate::lineage::floor::{Floor, SavedFloor};
use crate::log::{
    Entry, Record, Room, SEAL_BYTES, Slots, may_be_of_other_claim, read_record, read_record_within,
};
use crate::paths::{self, Part};
use crate::position::{Arrival, Epoch, Position, Slot};

/// An entry up to this size fits any node, however well it is compressed. Of a larger one the end is read first.
const SMALL_ENTRY_BYTES: u64 = 64 << 10;

/// Fails if any of the namespace's `listed` objects cannot have been made under `head`, under an earlier
/// one, or under one that has been saved since. An entry that `is_replayed` is checked when it is read,
/// and if it is wrong, it is the entry that is damaged. Others may be read whole, within `room`.
pub async fn check_none_is_newer(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    (head, listed): (&Head, &[Listed]),
    is_replayed: impl Fn(Position) -> bool,
    room: &Room,
) -> Result<(), Error> {
    let mut parts = parse_listing(name, listed);
    parts.retain(|part, _| !matches!(*part, Part::Log(position) if is_replayed(position)));
    let Some(part) = find_newer(host, bucket, name, head, &parts, room).await? else {
        return Ok(());
    };
    // The verdict lasts, so a name that was damaged on its way in one reply must not bring it about.
    for key in part.keys(name) {
        let again = bucket.list(&key, None, 1).await.map_err(unreachable)?;
        if again.iter().any(|it| it.key == key) {
            return Err(rules_out(name, part));
        }
    }
    Err(unavailable("an object that the bucket listed is not there"))
}

/// Fails if the epoch that `head` is to begin has been begun before, so that the claim rests on an old
/// head. It needs no listing. `claim` saves that head meanwhile, and nothing else may be written yet.
pub async fn check_epoch_is_new<T>(
    host: &Host,
    bucket: &Bucket,
    (name, head): (&Name, &Head),
    claim: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let first = head.epoch.start();
    let (claimed, record) = futures::join!(claim, read_record(host, bucket, name, first));
    let claimed = claimed?;
    match record {
        Ok(Some(_)) => {}
        Ok(None) | Err(Error::Damaged(_) | Error::KeyRefused(_)) => return Ok(claimed),
        Err(error) => return Err(error),
    }
    // If we were slow, it is a successor's seal. A second read rules out a single wrong reply.
    let is_there = read_record(host, bucket, name, first).await?.is_some();
    let latest = SavedHead::read(bucket, name).await?;
    if !is_there || latest.is_none_or(|latest| latest.head.token != head.token) {
        return Ok(claimed);
    }
    let error = rules_out(name, Part::Log(first));
    refuse_every_head(bucket, name, &error).await?;
    Err(error)
}

/// Reports the `damage` that shows a head to be old, and makes the floor refuse every head from now on.
pub async fn refuse_every_head(bucket: &Bucket, name: &Name, damage: &Error) -> Result<(), Error> {
    report_damage(name, damage);
    SavedFloor::default().raise(bucket, name, Floor::HIGHEST).await
}

/// The size of each part that is `listed`. A slot with a seal under either key has that size: an entry
/// beside a seal was never acknowledged, so it says nothing against any head.
pub(crate) fn parse_listing(name: &Name, listed: &[Listed]) -> BTreeMap<Part, u64> {
    let mut sizes = BTreeMap::new();
    for Listed { key, bytes } in listed {
        let Some(part) = Part::parse(name, key) else { continue };
        let size = sizes.entry(part).or_insert(*bytes);
        if *bytes == SEAL_BYTES {
            *size = SEAL_BYTES;
        }
    }
    sizes
}

pub(crate) fn rules_out(name: &Name, part: Part) -> Error {
    let reason = format!("it is not the latest head, since it rules out {}", part.key(name));
    damaged(&paths::head(name), reason)
}

/// One of the `parts` that `head` rules out, if any.
pub(crate) async fn find_newer(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    head: &Head,
    parts: &BTreeMap<Part, u64>,
    room: &Room,
) -> Result<Option<Part>, Error> {
    // The furthest of each epoch speaks for the others.
    let mut suspects = BTreeMap::<Epoch, (Position, Part)>::new();
    let mut entries = Vec::new();
    for (&part, &bytes) in parts {
        let made_after = match part {
            // Its entry says all that it could.
            Part::Outline(_) => continue,
            Part::Arrival(arrival) if lacks_arrival(bucket, name, head, arrival).await? => {
                return Ok(Some(part));
            }
            Part::Arrival(_) => continue,
            Part::Log(position) if position.epoch > head.epoch => position.epoch.start(),
            Part::Log(position) => {
                let is_judged = head.claims.stamp_of(position.epoch).is_some()
                    && head.foreign_log_before.is_none_or(|end| end <= position);
                if bytes != SEAL_BYTES && is_judged {
                    entries.push((position, bytes));
                }
                continue;
            }
            Part::Segment(id) | Part::Receipts(id) | Part::Checkpoint(id) | Part::Staged(id) => {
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
            match read_record_within(host, bucket, name, last, room).await {
                Ok(Some(Record::Entry(_))) | Err(Error::Damaged(_) | Error::KeyRefused(_)) => {
                    continue;
                }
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
    judge_entries(host, bucket, name, head, &entries, room).await
}

/// Whether neither `head` nor one that has been saved since descends from the swap of that `arrival`.
async fn lacks_arrival(
    bucket: &Bucket,
    name: &Name,
    head: &Head,
    Arrival { epoch, revision }: Arrival,
) -> Result<bool, Error> {
    let lacks =
        |head: &Head| head.revision < revision || head.claims.rule_out_revision(epoch, revision);
    Ok(lacks(head) && SavedHead::read(bucket, name).await?.is_none_or(|latest| lacks(&latest.head)))
}

/// Holds some of the `entries`, which are in order and have their sizes, against the claims of `head`: each
/// epoch's last, and any in the place of a seal.
async fn judge_entries(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    head: &Head,
    entries: &[(Position, u64)],
    room: &Room,
) -> Result<Option<Part>, Error> {
    for &(sealed, _) in entries.iter().filter(|(slot, _)| head.claims.have_sealed(*slot)) {
        if holds_entry(host, bucket, name, sealed, room, |_| true).await? {
            return Ok(Some(Part::Log(sealed)));
        }
    }
    let is_foreign = |(position, bytes): (Position, u64)| async move {
        // A larger node may have written more than this one can hold, which must not stop collection.
        if let Some(stamp) = head.claims.stamp_of(position.epoch)
            && bytes > SMALL_ENTRY_BYTES
            && !may_be_of_other_claim(bucket, name, (position, bytes), stamp).await?
        {
            return Ok(false);
        }
        is_foreign(host, bucket, name, (position, &head.claims), room).await
    };
    for epoch in entries.chunk_by(|(earlier, _), (later, _)| earlier.epoch == later.epoch) {
        let (first, last @ (position, _)) = (epoch[0], epoch[epoch.len() - 1]);
        // One that cannot be read matters only if nothing would excuse it.
        let is_last_foreign = is_foreign(last).await;
        if is_last_foreign == Ok(false) || was_deleted_here(bucket, head, position).await? {
            continue;
        }
        // Without a floor, the head is as likely to be foreign as the entry.
        let is_explained = head.stored.is_some() && head.has_filled(position);
        if !is_explained || first == last || is_foreign(first).await? {
            return is_last_foreign.map(|_| Some(Part::Log(position)));
        }
    }
    Ok(None)
}

/// Whether `head` has filled the slot, and has then been deleted in this very cluster, and not in a copy.
async fn was_deleted_here(bucket: &Bucket, head: &Head, slot: Position) -> Result<bool, Error> {
    let deletion = head.deletion.filter(|it| slot < it.end && head.has_filled(slot));
    let Some(Deletion { cluster, pulse: Some(pulse), .. }) = deletion else { return Ok(false) };
    let roster = bucket.get(ROSTER_KEY).await.map_err(unreachable)?;
    let roster = roster.and_then(|it| envelope::decode::<Roster>(&it.body).ok());
    Ok(roster.is_some_and(|roster| roster.cluster_id() == cluster)
        && pulse.is_in(bucket).await.map_err(unreachable)?)
}

/// Whether a listing would hold any of an owner's own `entries`, which are in order, against its `claims`.
/// After a deletion and an adoption, nothing could tell that from a head that is another cluster's.
pub async fn has_foreign_entry(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    (entries, claims): (&[Position], &Claims),
    room: &Room,
) -> Result<bool, Error> {
    let epochs = entries.chunk_by(|earlier, later| earlier.epoch == later.epoch);
    let judged = epochs.filter_map(<[_]>::last).filter(|it| claims.stamp_of(it.epoch).is_some());
    let reads = judged.map(|last| is_foreign(host, bucket, name, (*last, claims), room));
    Ok(try_join_all(reads).await?.contains(&true))
}

/// Whether the slot holds an entry that another claim wrote.
async fn is_foreign(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    (position, claims): (Position, &Claims),
    room: &Room,
) -> Result<bool, Error> {
    // A misplaced entry of an earlier build says nothing against the head.
    let old = &OldEntries::default();
    let is_other = |entry: &Entry| entry.check_claim(name, claims, old).is_err();
    if !holds_entry(host, bucket, name, position, room, is_other).await? {
        return Ok(false);
    }
    // Nor does one that has our own entry under its other key.
    match (Slots { host, bucket, name, room, lineage: Some((claims, old)) }).read(position).await {
        Ok(Some(Record::Entry(_))) | Err(Error::KeyRefused(_)) => Ok(false),
        Ok(_) | Err(Error::Damaged(_)) => Ok(true),
        Err(error) => Err(error),
    }
}

/// Whether the slot holds an entry that `is_meant`.
async fn holds_entry(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    position: Position,
    room: &Room,
    is_meant: impl Fn(&Entry) -> bool + Copy,
) -> Result<bool, Error> {
    let read = || async move {
        match read_record_within(host, bucket, name, position, room).await {
            Ok(Some(Record::Entry(entry))) => Ok(is_meant(&entry)),
            Ok(_) | Err(Error::Damaged(_) | Error::KeyRefused(_)) => Ok(false),
            Err(error) => Err(error),
        }
    };
    // A head that is ruled out stays so, which one wrong reply must not bring about.
    Ok(read().await? && read().await?)
}

/// Whether a log that ends at `end` has an entry that `head` does not confirm.
fn is_beyond(head: &Head, end: Position) -> bool {
    end.slot.0 > 0 && end > head.confirmed_end()
}

#[cfg(test)]
mod tests {
    use freshet_scripted::Scripted;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_name_that_only_one_listing_has_rules_out_no_head() {
        let ((store, bucket), name) = (Scripted::new(), Name::new("a").unwrap());
        let head = Head { epoch: Epoch(1), ..Head::unwritten() };
        store.plant(&paths::head(&name), head.encode()).await;
        let listed = [Listed { key: Part::Log(Epoch(5).start()).key(&name), bytes: SEAL_BYTES }];
        let check = async || {
            let (seen, room) = ((&head, &listed[..]), Room::default());
            check_none_is_newer(&store.host, &bucket, &name, seen, |_| false, &room).await
        };
        assert!(matches!(check().await, Err(Error::Unavailable(_))));
        store.plant(&listed[0].key, "seal").await;
        assert_eq!(check().await, Err(rules_out(&name, Part::Log(Epoch(5).start()))));
    }
}
