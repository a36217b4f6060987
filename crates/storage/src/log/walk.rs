//! Finding where a listed log ends without sealing it, as backups and `verify` do.
//!
//! Entries are PUT side by side, so an empty slot or a seal with entries beyond it is normally just the end of its
//! epoch. It is a loss if one of those, the head or its floor says that the slot was committed.

use std::collections::BTreeSet;

use freshet_bucket::Bucket;
use freshet_host::Host;
use freshet_model::{Error, Name};

use super::{Record, Room, Slots, ends_too_soon, lost_entry};
use crate::head::Head;
use crate::position::{Epoch, Position};

/// What counts in a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    /// Perhaps a damaged one.
    Entry,
    /// With no entry beside it.
    Seal,
    /// Neither.
    Nothing,
}

/// Whoever is led along the log. It reads as much of each slot as it needs.
pub trait Visitor {
    /// Says what the slot holds. An entry there is the next that counts. A second call must read the slot again.
    fn visit(&mut self, slot: Position) -> impl Future<Output = Result<Holding, Error>>;

    /// Notes the `loss` of the slot's entry, and says whether to go on.
    fn lose(&mut self, slot: Position, loss: Error) -> impl Future<Output = Result<bool, Error>>;
}

/// Where a walk met no entry.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ends {
    /// The first such slot that the head does not record as an end. If a later head's position has passed it,
    /// it may only have been collected.
    pub first: Option<Position>,
    /// Where the walk stopped, unless every epoch is sealed.
    pub open: Option<Position>,
}

/// How far an epoch is known to reach.
#[derive(Clone, Copy)]
struct Evidence {
    /// All slots before this one were committed.
    committed: Position,
    /// These were at least filled, since a seal goes into the first empty slot.
    filled: Position,
}

/// Leads the `visitor` from the position of `head` to the end of its epoch. The slots were `listed` after the head
/// was read, so whatever that confirms is among them, or else was collected.
pub async fn walk(
    (host, bucket): (&Host, &Bucket),
    (name, head): (&Name, &Head),
    listed: &BTreeSet<Position>,
    visitor: &mut impl Visitor,
) -> Result<Ends, Error> {
    let lineage = Some((&head.claims, &head.old_entries));
    let slots = Slots { host, bucket, name, room: &Room::default(), lineage };
    let (mut ends, recorded) = (Ends::default(), head.recorded_ends());
    for epoch in (head.position.epoch.0..=head.epoch.0).map(Epoch) {
        // An owner seals all earlier epochs before it writes, so this one has a seal, or has lost it.
        let is_over =
            listed.range(epoch.next().start()..head.epoch.next().start()).next().is_some();
        let (mut next, mut known) = (head.position.max(epoch.start()), None);
        loop {
            let mut look = async |is_worth_it: bool| match recorded.is_end(next) {
                true => Ok(Holding::Seal),
                false if is_worth_it => visitor.visit(next).await,
                false => Ok(Holding::Nothing),
            };
            let mut holding = look(listed.contains(&next)).await?;
            if holding == Holding::Entry {
                next = next.next();
                continue;
            }
            let Evidence { committed, filled } = match known {
                Some(evidence) => evidence,
                None => *known.insert(read_beyond(slots, listed, next, recorded.of(epoch)).await?),
            };
            let is_too_soon = |holding| {
                let is_sealed = holding == Holding::Seal;
                let shown = [head.stored_end(), if is_sealed { committed } else { filled }];
                shown.into_iter().any(|end| ends_too_soon(next, is_sealed, end))
            };
            // It may have been filled since it was listed or read.
            if is_too_soon(holding) || is_over && holding == Holding::Nothing {
                holding = look(true).await?;
            }
            if holding != Holding::Entry {
                ends.first = ends.first.or(Some(next).filter(|it| !recorded.is_end(*it)));
                let is_sealed = holding == Holding::Seal;
                let goes_on = match is_too_soon(holding) {
                    true => visitor.lose(next, lost_entry(name, next, is_sealed)).await?,
                    false => is_sealed || is_over,
                };
                if !goes_on {
                    return Ok(Ends { open: Some(next), ..ends });
                } else if is_sealed || filled <= next {
                    break;
                }
            }
            next = next.next();
        }
    }
    Ok(ends)
}

/// Reads the `listed` slots beyond `end` in its epoch from the last back, until one holds a sound entry.
async fn read_beyond(
    slots: Slots<'_>,
    listed: &BTreeSet<Position>,
    end: Position,
    recorded_end: Option<Position>,
) -> Result<Evidence, Error> {
    let committed = recorded_end.unwrap_or(end);
    let mut filled = committed;
    for &slot in listed.range(end.next()..end.epoch.next().start()).rev() {
        match Box::pin(slots.read(slot)).await {
            Ok(Some(record)) => {
                filled = filled.max(record.confirms());
                if let Record::Entry(_) = record {
                    return Ok(Evidence { committed: committed.max(record.confirms()), filled });
                }
            }
            Ok(None) | Err(Error::Damaged(_) | Error::KeyRefused(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(Evidence { committed, filled })
}
