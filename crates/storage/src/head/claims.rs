//! A head's record of its latest claims, which tells its own history from any other.
//!
//! Epochs and revisions are only counts. Another cluster has the same ones, and so does a restored copy
//! of this one, or a head that has gone back and been claimed again. So each claim has a random *stamp*,
//! which its log entries, its floors and the ids of its objects repeat. Whatever has another stamp, or
//! speaks of entries that the next owner did not find, belongs to another history.

use freshet_format::ObjectId;
use serde::{Deserialize, Serialize};

use crate::position::{Epoch, Position, Slot};

/// Of earlier epochs nothing is known, so nothing is refused for them.
pub const MAX_CLAIMS: usize = 32;

/// After its epoch, a stamped id has this tag, the stamp's low bits, a slot, and 48 random bits.
/// The tag tells it from an id that is all random, as those of earlier builds are.
const ID_TAG: u128 = 0xf5e;
const SLOT_BITS: u32 = 24;
const STAMP_BITS: u32 = 12;
const RANDOM_BITS: u32 = 48;

/// Tells one claim from all others of the same epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp(u32);

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claims(Vec<Claim>);

/// Stored without the names of its fields, which would be most of a small head.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredClaim", into = "StoredClaim")]
struct Claim {
    epoch: Epoch,
    /// That of the head which made it.
    revision: u64,
    stamp: Stamp,
    /// The end of the log that its owner inherited, once that has revised the head.
    inherited_end: Option<Position>,
}

#[derive(Serialize, Deserialize)]
struct StoredClaim(Epoch, u64, Stamp, Option<(Epoch, Slot)>);

/// How far the logs of the latest epochs that have entries were applied, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogEnds(Vec<(Epoch, Slot)>);

impl LogEnds {
    /// Whether nothing is recorded, as in the heads of earlier builds.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Notes that the log of `end`'s epoch was applied up to there.
    pub fn note(&mut self, end: Position) {
        match self.0.binary_search_by_key(&end.epoch, |(epoch, _)| *epoch) {
            Ok(index) => self.0[index].1 = self.0[index].1.max(end.slot),
            Err(index) if end.slot.0 > 0 => self.0.insert(index, (end.epoch, end.slot)),
            Err(_) => {}
        }
        self.0.drain(..self.0.len().saturating_sub(MAX_CLAIMS));
    }

    /// That of `epoch`, unless it may have been forgotten.
    pub(super) fn of(&self, epoch: Epoch) -> Option<Position> {
        let is_forgotten = self.0.len() >= MAX_CLAIMS && epoch < self.0[0].0;
        (!is_forgotten).then(|| self.all().find(|end| end.epoch == epoch).unwrap_or(epoch.start()))
    }

    /// Each as a position.
    pub fn all(&self) -> impl Iterator<Item = Position> {
        self.0.iter().map(|&(epoch, slot)| Position { epoch, slot })
    }
}

impl From<StoredClaim> for Claim {
    fn from(StoredClaim(epoch, revision, stamp, end): StoredClaim) -> Self {
        let inherited_end = end.map(|(epoch, slot)| Position { epoch, slot });
        Self { epoch, revision, stamp, inherited_end }
    }
}

impl From<Claim> for StoredClaim {
    fn from(Claim { epoch, revision, stamp, inherited_end }: Claim) -> Self {
        Self(epoch, revision, stamp, inherited_end.map(|end| (end.epoch, end.slot)))
    }
}

impl Claims {
    /// Whether no claim is recorded, as in the heads of earlier builds.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn add(&mut self, epoch: Epoch, revision: u64, random: u64) {
        self.0.drain(..self.0.len().saturating_sub(MAX_CLAIMS - 1));
        self.0.push(Claim { epoch, revision, stamp: Stamp(random as u32), inherited_end: None });
    }

    /// Notes where the log ended that the latest claim inherited.
    pub fn note_inherited_end(&mut self, end: Option<Position>) {
        if let Some(latest) = self.0.last_mut() {
            latest.inherited_end = end;
        }
    }

    /// Gives up all that the earlier claims could be held against.
    pub fn forget_earlier(&mut self) {
        self.0.drain(..self.0.len().saturating_sub(1));
    }

    /// That of the latest claim.
    pub fn stamp(&self) -> Option<Stamp> {
        self.0.last().map(|claim| claim.stamp)
    }

    /// Whether the head of this `revision` made the latest claim.
    pub fn began_at(&self, revision: u64) -> bool {
        self.0.last().is_some_and(|claim| claim.revision == revision)
    }

    /// That of the claim of `epoch`, if it is known.
    pub fn stamp_of(&self, epoch: Epoch) -> Option<Stamp> {
        self.0.iter().find(|claim| claim.epoch == epoch).map(|claim| claim.stamp)
    }

    /// That of the claim under which `revision` was saved, if it is known.
    pub(crate) fn stamp_at(&self, revision: u64) -> Option<Stamp> {
        self.0.iter().rfind(|claim| claim.revision <= revision).map(|claim| claim.stamp)
    }

    /// Whether `revision` is known to have been saved in another epoch than this one.
    pub(crate) fn rule_out_revision(&self, epoch: Epoch, revision: u64) -> bool {
        self.0.iter().rfind(|claim| claim.revision <= revision).is_some_and(|it| it.epoch != epoch)
    }

    /// Where each claim found the log to end.
    pub(crate) fn inherited_ends(&self) -> impl Iterator<Item = Position> {
        self.0.iter().filter_map(|claim| claim.inherited_end)
    }

    /// Whether a later owner found the log to end before `end`.
    pub fn rule_out(&self, end: Position) -> bool {
        let mut later = self.0.iter().filter(|claim| claim.epoch > end.epoch);
        end.slot.0 > 0 && later.find_map(|it| it.inherited_end).is_some_and(|found| found < end)
    }

    /// Whether a later owner found the log of the slot's epoch to end just there, and so left a seal.
    pub(crate) fn have_sealed(&self, slot: Position) -> bool {
        self.rule_out(slot.next()) && !self.rule_out(slot)
    }

    /// A fresh id for an object of the owner of `applied`'s epoch, which has applied the log up to there.
    pub fn object_id(&self, applied: Position, token: u128) -> ObjectId {
        let Some(stamp) = self.stamp_of(applied.epoch) else {
            return applied.epoch.object_id(token);
        };
        let slot = u128::from(applied.slot.0).min(mask(SLOT_BITS));
        let fields = (ID_TAG << STAMP_BITS | u128::from(stamp.0) & mask(STAMP_BITS)) << SLOT_BITS;
        applied.epoch.object_id(((fields | slot) << RANDOM_BITS | token & mask(RANDOM_BITS)) << 32)
    }

    /// What `id` shows of the history in which it was made. `None` if it cannot be compared with ours.
    pub(crate) fn examine(&self, id: ObjectId) -> Option<Provenance> {
        let (epoch, fields) = (Epoch::of(id), (id.0 & mask(96)) >> RANDOM_BITS);
        let stamp =
            self.stamp_of(epoch).filter(|_| fields >> (SLOT_BITS + STAMP_BITS) == ID_TAG)?;
        if (fields >> SLOT_BITS ^ u128::from(stamp.0)) & mask(STAMP_BITS) != 0 {
            return Some(Provenance::OtherClaim);
        }
        Some(Provenance::After(Position { epoch, slot: Slot((fields & mask(SLOT_BITS)) as u64) }))
    }
}

/// When an object was made.
#[derive(Debug, PartialEq)]
pub(crate) enum Provenance {
    OtherClaim,
    /// Under one of our claims, once the log had been applied up to here.
    After(Position),
}

const fn mask(bits: u32) -> u128 {
    (1 << bits) - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claimed(random: u64) -> Claims {
        let mut claims = Claims::default();
        claims.add(Epoch(3), 10, random);
        claims
    }

    #[test]
    fn an_id_shows_its_claim_and_how_far_the_log_had_come() {
        let applied = Epoch(3).start().advance(77);
        let id = claimed(1).object_id(applied, u128::MAX);
        assert_eq!(claimed(1).examine(id), Some(Provenance::After(applied)));
        assert_eq!(claimed(2).examine(id), Some(Provenance::OtherClaim));
        assert_eq!(claimed(1).examine(Epoch(3).object_id(u128::MAX)), None);
        let far = Epoch(3).start().advance(u64::MAX);
        let shown = claimed(1).examine(claimed(1).object_id(far, 0));
        assert!(matches!(shown, Some(Provenance::After(end)) if applied < end && end < far));
    }
}
