//! The head: the one mutable object of a namespace, changed only by compare-and-swap.
//!
//! A namespace's state is the head's contents followed by the log from the head's position.
//! Heads are never deleted, so epochs never restart.

pub mod checkpoint;
pub mod claims;
pub mod contents;
pub mod digests;
pub mod failed_opens;
pub mod hints;
pub mod life;
pub mod loads;
pub mod mirroring;
pub mod needs;
pub mod old_entries;
pub mod past;
pub mod restore_points;
pub mod restores;
mod spares;

use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{Bucket, Tag};
use freshet_cluster::{Incarnation, PulseMark};
use freshet_format::envelope::{self, Stored};
use freshet_format::{Damaged, DecodeError, Feature, ObjectId, Unknown, lossless};
use freshet_model::{Encryption, Error, MetadataUpdate, Name, Overview, Properties};
use freshet_search::SegmentInfo;
use serde::{Deserialize, Serialize};

use crate::age::Age;
use crate::errors::{damaged, read_twice_if_damaged, unreachable, unreadable};
use crate::features::{self, CORRECTIONS, FORMAT_6, FORMAT_7};
use crate::head::checkpoint::CheckpointInfo;
use crate::head::claims::{Claims, LogEnds};
pub use crate::head::contents::Contents;
use crate::head::digests::Digests;
use crate::head::failed_opens::FailedOpens;
use crate::head::hints::{Erasure, SizeHint};
use crate::head::loads::UnfinishedLoads;
use crate::head::mirroring::{Mirroring, RecordedEnds};
use crate::head::old_entries::OldEntries;
use crate::head::restore_points::{RestorePoint, RestorePoints};
use crate::head::restores::Restores;
use crate::paths::{self};
pub use crate::position::Generation;
use crate::position::{Arrival, Epoch, Position};
use crate::retention::copies::{Copies, FinishedCopy};
use crate::retention::loan::Loan;
use crate::retention::purging::Purging;

/// Each open epoch costs a takeover one seal. A head with more than this is not one of ours.
const MAX_OPEN_EPOCHS: u32 = 1 << 20;

/// Who owns a namespace, and what has been indexed of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Head {
    /// Goes up by one with every swap.
    pub revision: u64,
    /// Tells this body from another writer's attempt at the same revision.
    pub token: u64,
    /// `None` after a release.
    pub owner: Option<Incarnation>,
    /// The epoch of the latest claim.
    pub epoch: Epoch,
    /// Counts the changes that a request can observe but that are not in the log: creation,
    /// deletion, copying and `read_only`. A reader that follows the log must reload when it changes.
    pub generation: Generation,
    /// How many of those changes are known to have left the contents alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settings_changes: Option<u64>,
    /// The log before this is in `contents`.
    pub position: Position,
    /// How far the owner had applied the log when it last revised the head. The schema in
    /// `contents` may be that recent, so a follower answers nothing until it has come this far.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub applied: Option<Position>,
    /// How far the [floor](crate::lineage::floor) showed the log to be stored when this was read. No owner
    /// need have applied that much, so it only serves to notice a loss.
    #[serde(skip)]
    pub stored: Option<Position>,
    /// What it may say that its floor had not reached when it was read.
    #[serde(skip)]
    pub ahead_of_floor: Option<Aspect>,
    /// `None` before the namespace is created and after it is deleted.
    pub contents: Option<Contents>,
    /// The objects holding the receipts of the log before `position`, oldest first.
    pub receipts: Vec<ReceiptsInfo>,
    /// What stays of earlier receipts. A deletion keeps it.
    #[serde(default, skip_serializing_if = "Digests::is_empty")]
    pub digests: Digests,
    /// The hidden rows of some of the segments, if working them out would slow an open.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<CheckpointInfo>,
    /// When deleted and overwritten rows are to leave the segments.
    #[serde(default, skip_serializing_if = "Purging::is_empty")]
    pub purging: Purging,
    /// The namespace's age when an owner last revised the head.
    pub age: Age,
    /// The least number of replicas to keep warm, or zero if the namespace is not pinned.
    #[serde(default)]
    pub pinned_replicas: u16,
    /// The efforts that earlier versions learned. It is ignored, and dropped at the next revision.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub effort_hint: Option<Bytes>,
    /// Whether the namespace is read-only, and where it came from.
    #[serde(default, skip_serializing_if = "Properties::is_default")]
    pub properties: Properties,
    /// The takeovers in a row that no node is known to have survived.
    #[serde(default, skip_serializing_if = "FailedOpens::is_none")]
    pub failed_opens: FailedOpens,
    /// Whose head it is. Every claim sets it, but earlier builds did not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<Name>,
    /// Tells it from the head of another cluster's namespace of the same name. It is the token of the
    /// first claim that set `name`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<u64>,
    /// The latest claims, by which this head's own entries, floors and objects are known.
    #[serde(default, skip_serializing_if = "Claims::is_empty")]
    pub claims: Claims,
    /// Tells a slot that this history has filled from one that only another history can have.
    #[serde(default, skip_serializing_if = "LogEnds::is_empty")]
    pub log_ends: LogEnds,
    /// Which of the log has two keys for each slot, and where its epochs end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mirroring: Option<Mirroring>,
    /// The log before this has been deleted, and was known to hold another claim's entries.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub foreign_log_before: Option<Position>,
    /// The latest deletion of the namespace.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deletion: Option<Deletion>,
    /// Since when the namespace has been damaged or set aside, if it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unloaded: Option<Unloaded>,
    /// The unindexed entries of earlier builds, as the first owner to read them found them.
    #[serde(default, skip_serializing_if = "OldEntries::is_empty")]
    pub old_entries: OldEntries,
    /// A revision that the floor is known to have reached.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floor_revision: Option<u64>,
    /// The unfinished copies of the namespace.
    #[serde(default, skip_serializing_if = "Copies::is_empty")]
    pub copies: Copies,
    /// What is kept of its past, for those and for undoing.
    #[serde(default, skip_serializing_if = "RestorePoints::is_empty")]
    pub restore_points: RestorePoints,
    /// The commit stamp of its latest deletion.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted_at: Option<i64>,
    /// That stamp with the generation that it began, while a build may come that deletes without a stamp.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted_in: Option<(i64, Generation)>,
    /// The latest purge of a deleted namespace.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub erasure: Option<Erasure>,
    /// For the list call.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub size: Option<SizeHint>,
    /// A copy has been made as of this time, so no further change may get so early a commit stamp.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closed_stamp: Option<i64>,
    /// The generation that the latest copy into it began.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_copy: Option<Generation>,
    /// The latest copy into it that ran in the background.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filled_by: Option<FinishedCopy>,
    /// Whether a copy or a restore has begun to store objects under the name before it ever was a namespace.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_staged: bool,
    /// The image in a backup that its contents were restored from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_from: Option<ObjectId>,
    /// The latest restores that filled the name.
    #[serde(default, skip_serializing_if = "Restores::is_empty")]
    pub restores: Restores,
    /// The swap that brought its contents, if that has left a [note](crate::lineage::arrival). It needs `format-9`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub arrival: Option<Arrival>,
    /// The bulk loads that have begun and not ended.
    #[serde(default, skip_serializing_if = "UnfinishedLoads::is_empty")]
    pub loads: UnfinishedLoads,
    /// The [date](Purging::asked_at) of a purge since whose request the name has had rows, which it need not remove.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outdated_purge: Option<i64>,
    /// What a newer version added, to be written back as it was.
    #[serde(flatten)]
    pub unknown: Unknown,
}

/// What a client can be shown that only a head records. An older head would undo it unnoticed, so it
/// is not shown until the [floor](crate::lineage::floor) has reached it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aspect {
    /// A creation, a deletion or the arrival of a copy. Every answer depends on those.
    Contents,
    /// `read_only`, pinning or purging. No query depends on those.
    Settings,
}

/// Where a namespace was deleted. In that cluster, the log that it ended is garbage, whatever it holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deletion {
    /// See [`freshet_cluster::Roster::cluster_id`].
    pub cluster: u64,
    /// That of the process which deleted it. A copy that was never adopted has the same id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pulse: Option<PulseMark>,
    /// The end of the log.
    pub end: Position,
    /// The namespace's age then, and the bucket's time of day. It needs `format-8`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dated: Option<(Age, i64)>,
}

/// A run of owners, none of which could load the namespace, and so none of which added to its log.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unloaded {
    /// When the first began.
    pub since: Age,
    /// The epoch of the last. Any later owner may have served the namespace without saying so.
    pub epoch: Epoch,
}

/// What a head says of an object that holds receipts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReceiptsInfo {
    /// The object.
    pub object: ObjectId,
    /// When the last of them was issued. The object is needed for one window from then.
    pub last_issued: Age,
    /// Unused. It stays because builds without `format-5` refuse a head that lacks it.
    pub has_resends: bool,
    /// None lists the ids of rows, or holds a refusal that may quote one. If any may, a purge that is
    /// asked for waits until the object has gone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub holds_no_ids: bool,
    /// To be added to the ages that the object holds. `last_issued` includes it. See [`Head::skip_to_age`].
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub skipped: Duration,
}

/// A head as the bucket held it at some moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedHead {
    /// What it said.
    #[serde(deserialize_with = "lossless")]
    pub head: Head,
    /// What a swap that replaces it must name.
    pub tag: Tag,
}

/// What an observer of the bucket, such as the simulation, can tell from a stored head.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HeadSummary {
    /// Who owns the namespace.
    pub owner: Option<Incarnation>,
    /// How often it has been claimed.
    pub epoch: u32,
    /// Whether it has been created, and not deleted since.
    pub exists: bool,
    /// How often the head has been swapped.
    pub revision: u64,
    /// See [`Head::generation`].
    pub generation: Generation,
}

impl HeadSummary {
    /// `None` if the bytes are not a head.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let head = Head::decode(bytes).ok()?;
        let Head { owner, epoch, revision, generation, contents, .. } = head;
        Some(Self { owner, epoch: epoch.0, exists: contents.is_some(), revision, generation })
    }
}

impl Stored for Head {
    const MAGIC: [u8; 4] = *b"FRHD";
    const IS_REWRITTEN: bool = true;
    const FEATURES: &[Feature] = features::ALL;

    /// An older build's tools do not read the roster, and would misread what this head names.
    fn required_features(&self) -> Vec<Feature> {
        let borrows = self.segments().iter().any(|info| info.lender.is_some());
        let kept = self.restore_points.all().iter().map(|point| &*point.past.contents);
        let has_newer_types =
            kept.clone().chain(&self.contents).any(|it| it.schema.needs_format_8());
        let has_fine_times =
            kept.clone().chain(&self.contents).any(|it| it.schema.needs_format_9());
        let has_given_life = kept.chain(&self.contents).any(|it| it.given_life.is_some());
        let is_marked = self.properties.made_as_hold || self.properties.held_stamp.is_some();
        let needs = [
            (CORRECTIONS, self.name.is_some()),
            (FORMAT_6, self.mirroring.is_some() || borrows),
            (FORMAT_7, has_given_life || is_marked),
            (features::FORMAT_8, has_newer_types),
            (features::FORMAT_9, has_fine_times),
        ];
        needs.into_iter().filter_map(|(feature, is_needed)| is_needed.then_some(feature)).collect()
    }
}

impl Head {
    /// Stands for a head that was never written.
    pub fn unwritten() -> Self {
        let (epoch, position) = (Epoch(0), Epoch(1).start());
        Self {
            revision: 0,
            token: 0,
            owner: None,
            epoch,
            generation: Generation::default(),
            settings_changes: None,
            position,
            applied: None,
            stored: None,
            ahead_of_floor: None,
            contents: None,
            receipts: vec![],
            digests: Digests::default(),
            checkpoint: None,
            purging: Purging::default(),
            age: Age::default(),
            pinned_replicas: 0,
            effort_hint: None,
            properties: Properties::default(),
            failed_opens: FailedOpens::default(),
            name: None,
            origin: None,
            floor_revision: None,
            claims: Claims::default(),
            log_ends: LogEnds::default(),
            mirroring: None,
            foreign_log_before: None,
            deletion: None,
            unloaded: None,
            old_entries: OldEntries::default(),
            copies: Copies::default(),
            restore_points: RestorePoints::default(),
            deleted_at: None,
            deleted_in: None,
            erasure: None,
            size: None,
            closed_stamp: None,
            last_copy: None,
            filled_by: None,
            was_staged: false,
            restored_from: None,
            restores: Restores::default(),
            arrival: None,
            loads: UnfinishedLoads::default(),
            outdated_purge: None,
            unknown: Unknown::NONE,
        }
    }

    /// The next revision, so far unchanged.
    pub fn revised(&self, token: u64) -> Self {
        Self { revision: self.revision.wrapping_add(1), token, ..self.clone() }
    }

    /// Says whether that changed anything.
    pub fn update_metadata(&mut self, update: MetadataUpdate) -> bool {
        let before = self.clone();
        self.pinned_replicas = update.pinned_replicas.unwrap_or(self.pinned_replicas);
        if let Some(read_only) = update.read_only {
            self.properties.set_read_only(read_only, before.stamp());
        }
        self.properties.made_as_hold |= update.makes_hold;
        self.properties.retention = update.retention.unwrap_or(self.properties.retention);
        if self.properties != before.properties {
            self.raise_generation();
            self.settings_changes = Some(self.settings_changes.unwrap_or(0).wrapping_add(1));
        }
        *self != before
    }

    /// Goes up whenever the contents are replaced, and when an earlier build changes `read_only`.
    pub fn replacements(&self) -> u64 {
        self.generation.0.wrapping_sub(self.settings_changes.unwrap_or(0))
    }

    /// How a client could tell this head from an `earlier` one with its log.
    pub fn change_since(&self, earlier: &Self) -> Option<Aspect> {
        let settings = |it: &Self| {
            (it.generation, it.pinned_replicas, it.purging.within, it.purging.request.is_some())
        };
        if self.replacements() != earlier.replacements() {
            return Some(Aspect::Contents);
        }
        (settings(self) != settings(earlier)).then_some(Aspect::Settings)
    }

    fn raise_generation(&mut self) {
        self.generation = Generation(self.generation.0.wrapping_add(1));
    }

    /// Names `owner`, with the next epoch. Call it on a new [revision](Self::revised).
    pub fn claimed_by(mut self, owner: Incarnation) -> Self {
        self.claims.add(self.epoch.next(), self.revision, self.token);
        Self { owner: Some(owner), epoch: self.epoch.next(), ..self }
    }

    /// Names nobody. If the log, which ends at `end`, is all indexed, the epoch closes unsealed.
    pub fn released(mut self, end: Position) -> Self {
        // An owner that leaves has settled every entry, so its successor has no end to record.
        if self.mirroring.is_some_and(|it| it.recorded_before == self.epoch) {
            self.log_ends.note(end);
            self.record_ends_before(self.epoch.next());
        }
        let is_indexed = self.position == end;
        let position = if is_indexed { self.epoch.next().start() } else { self.position };
        Self { owner: None, position, ..self }
    }

    /// Gives the slots of this head's epoch two keys, and those of all later ones.
    pub fn begin_mirroring(&mut self) {
        self.mirroring.get_or_insert(Mirroring { since: self.epoch, recorded_before: self.epoch });
    }

    /// Whether the slots of `epoch` have two keys.
    pub fn mirrors(&self, epoch: Epoch) -> bool {
        self.mirroring.is_some_and(|it| it.since <= epoch)
    }

    /// Makes `log_ends` final for the epochs before `epoch`.
    pub fn record_ends_before(&mut self, epoch: Epoch) {
        if let Some(mirroring) = &mut self.mirroring {
            mirroring.recorded_before = epoch;
        }
    }

    /// Whether only seals say where some earlier, mirrored epoch ends.
    pub fn has_unrecorded_ends(&self) -> bool {
        self.mirroring.is_some_and(|it| it.recorded_before.max(self.position.epoch) < self.epoch)
    }

    /// Where the earlier epochs end, whatever their seals come to say.
    pub fn recorded_ends(&self) -> RecordedEnds {
        RecordedEnds::new(self.mirroring, self.position, &self.log_ends)
    }

    /// The end of the log that this head shows to be applied.
    pub fn confirmed_end(&self) -> Position {
        self.applied.map_or(self.position, |applied| applied.max(self.position))
    }

    /// A log that ends before this has lost something.
    pub fn stored_end(&self) -> Position {
        self.confirmed_end().max(self.stored.unwrap_or(self.position))
    }

    /// Whether an owner of this head's own history is known to have applied an entry at `position`.
    pub fn has_filled(&self, position: Position) -> bool {
        let ends = self.log_ends.all().chain(self.claims.inherited_ends());
        ends.chain([self.confirmed_end()]).any(|end| end.epoch == position.epoch && position < end)
    }

    /// Whether some epoch's log may hold, or may yet get, entries beyond the position.
    pub fn has_open_log(&self) -> bool {
        self.position.epoch <= self.epoch
    }

    /// Whether the name has never been a namespace, so that its [first entry](crate::lineage::creation) creates it.
    pub fn is_new(&self) -> bool {
        self.generation == Generation::default()
            && self.contents.is_none()
            && self.mirroring.is_some()
    }

    /// Whether it alone holds the whole namespace, to which nobody can add without replacing it.
    pub fn is_closed(&self) -> bool {
        self.owner.is_none() && !self.has_open_log()
    }

    /// Whether an owner would find nothing: no documents, no past, no load, and nothing for a resent change.
    pub fn is_blank(&self) -> bool {
        self.contents.is_none()
            && !self.has_open_log()
            && self.receipts.is_empty()
            && !self.has_remains()
            && !self.loads.are_under_way()
    }

    /// Whether it keeps any of the namespace's past, or a purge of that is not done.
    pub fn has_remains(&self) -> bool {
        !self.restore_points.is_empty() || self.purging.request.is_some()
    }

    /// The commit stamp of the latest change that it knows of. The log may have later ones.
    pub fn stamp(&self) -> i64 {
        self.contents.as_ref().map(|it| it.updated_at).or(self.deleted_at).unwrap_or(0)
    }

    /// Whether it has been a namespace or has had the rows of an unfinished copy or restore, and is no namespace now.
    pub fn is_deleted(&self) -> bool {
        self.contents.is_none() && (self.generation != Generation::default() || self.was_staged)
    }

    /// What it says to those who list it, or ask about its purging.
    pub fn overview(&self) -> Overview {
        let erasure = self
            .erasure
            .filter(|it| it.generation == self.generation && self.restore_points.is_empty());
        let is_outdated = |stamp| {
            self.deleted_in.is_some_and(|(at, began)| at == stamp && began != self.generation)
        };
        let mut properties = self.properties.clone();
        if self.is_deleted() {
            // A deleted branch has its parent's rows for as long as its past is kept.
            let mut points = self.restore_points.all().iter().rev();
            properties.branching = points.find_map(|it| it.past.properties.branching.clone());
        }
        Overview {
            properties,
            is_deleted: self.is_deleted(),
            deleted_at: self.deleted_at.filter(|it| self.is_deleted() && !is_outdated(*it)),
            purged_at: erasure.map(|it| it.purged_at),
            ..self.contents.as_ref().map(|it| hints::measure(it, self.size)).unwrap_or_default()
        }
    }

    /// The restore point from which a deleted namespace can be brought back at this time of day.
    pub fn undeletable(&self, now: i64) -> Option<&RestorePoint> {
        let stamp = self.deleted_at.filter(|_| self.contents.is_none())?;
        self.restore_points.before_deletion(stamp, now)
    }

    /// The head as it would be if it kept nothing for undoing.
    pub fn without_history(&self) -> Self {
        let mut head = self.clone();
        head.restore_points.edit(|point| point.retained = None);
        head
    }

    /// Whether this head, or a later one, may yet come to name the segments of `loan`.
    pub fn may_take_up(&self, loan: &Loan) -> bool {
        let is_in_time =
            self.owner.is_some() && self.generation <= loan.generation && self.age < loan.until;
        self.epoch < loan.epoch || self.epoch == loan.epoch && is_in_time
    }

    /// Makes restore points of what an earlier build has kept for copies.
    pub fn convert_spares(&mut self) {
        spares::convert(&mut self.copies, &mut self.restore_points, self.revision, self.age);
    }

    /// That of the namespace, if it exists.
    pub fn encryption(&self) -> Encryption {
        self.contents.as_ref()?.schema.encryption.clone()
    }

    /// Oldest first.
    pub fn segments(&self) -> &[SegmentInfo] {
        self.contents.as_ref().map_or(&[], |contents| &contents.segments)
    }

    /// Whether `object` is among the head's objects of receipts.
    pub fn names_receipts(&self, object: ObjectId) -> bool {
        self.receipts.iter().any(|info| info.object == object)
    }

    /// Moves on to the `age` of its log, if it was saved by an owner that could not read that. Such an owner's
    /// clock lags, so its receipts move on too, or they could expire at once.
    pub fn skip_to_age(&mut self, age: Age) {
        if self.unloaded.is_none() || age <= self.age {
            return;
        }
        let lag = age.0.saturating_sub(std::mem::replace(&mut self.age, age).0);
        for info in &mut self.receipts {
            (info.last_issued, info.skipped) = (info.last_issued + lag, info.skipped + lag);
        }
    }

    /// The objects of receipts for which no digest is known to stand.
    pub fn undigested_receipts(&self) -> &[ReceiptsInfo] {
        let last = self.receipts.iter().position(|info| Some(info.object) == self.digests.through);
        &self.receipts[last.map_or(0, |index| index + 1)..]
    }

    /// The stored size is even exactly when the namespace exists, so listing reads no heads.
    pub fn encode(&self) -> Bytes {
        let parity = usize::from(self.contents.is_none());
        envelope::encode_padded(self, |bytes| (bytes + parity) % 2)
    }

    /// Whether a stored head of this size is of a namespace that exists.
    pub fn exists_by_size(stored_bytes: u64) -> bool {
        stored_bytes.is_multiple_of(2)
    }

    /// Checks the bytes, and that their numbers are in range.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut head: Self = envelope::decode(bytes)?;
        head.convert_spares();
        let sound = head.epoch.0 < u32::MAX - 2
            && head.confirmed_end() <= head.epoch.next().start()
            && head.epoch.next().0 - head.position.epoch.0 <= MAX_OPEN_EPOCHS;
        if sound {
            Ok(head)
        } else {
            Err(Damaged::new("the head's position is out of range").into())
        }
    }
}

impl SavedHead {
    /// Whatever head the bucket holds, which may be none or an old one if it has gone wrong. To act
    /// on it, use [`read_current_head`](crate::lineage::current_head::read_current_head).
    pub async fn read(bucket: &Bucket, name: &Name) -> Result<Option<Self>, Error> {
        read_twice_if_damaged(|| Self::read_once(bucket, name)).await
    }

    async fn read_once(bucket: &Bucket, name: &Name) -> Result<Option<Self>, Error> {
        let key = paths::head(name);
        let Some(object) = bucket.get(&key).await.map_err(unreachable)? else { return Ok(None) };
        let head = Head::decode(&object.body).map_err(|error| unreadable(&key, error))?;
        if head.name.as_ref().is_some_and(|its| its != name) {
            return Err(damaged(&key, "it is the head of another namespace"));
        }
        Ok(Some(Self { head, tag: object.tag }))
    }
}
