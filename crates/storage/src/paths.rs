//! Where things are in the bucket. No namespace's prefix is a prefix of another's.
//!
//! A key is parsed only if it is spelled just as we write it. Any other is a stranger's, and to take it
//! for ours would send reads and deletions to a key that does not exist.

use freshet_bucket::parse_upload_note;
use freshet_format::ObjectId;
use freshet_model::Name;
use freshet_search::SegmentInfo;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::position::{Arrival, Epoch, Position, Slot};

/// Holds every head.
pub const HEADS: &str = freshet_cluster::HEADS_PREFIX;
/// Holds every floor.
pub const FLOORS: &str = "floors/";
/// Holds a tiny object for every name that has been claimed.
pub const NAMES: &str = "names/";
/// Holds every [`Part`] of every namespace.
pub const NAMESPACES: &str = freshet_bucket::NAMESPACES;
/// Holds every marker.
pub const MARKERS: &str = "chores/";
/// Holds every [digest](crate::receipts::digest).
pub const DIGESTS: &str = "digests/";
/// Holds every [change note](crate::changes).
pub const CHANGES: &str = "changes/";
/// Holds the audit log, if it is kept in the bucket.
pub const AUDIT: &str = "audit/";
/// Holds the nodes' totals of requests.
pub const USAGE: &str = "usage/";
/// Holds a tiny object under each customer's key.
pub const KEY_TRIALS: &str = freshet_bucket::KEY_TRIALS;
/// Holds an empty object for each prefix that a customer has had to itself in the shared space.
pub const PREFIXES: &str = "prefixes/";
/// Holds an empty object for each name that a tenant's keys have had.
pub const TENANTS: &str = "tenants/";
/// Holds a note of each place that the cluster has been backed up to.
pub const BACKUP_NOTES: &str = "backed-up-to/";
/// The [note](crate::retention::kept_versions) that the bucket has kept old versions.
pub const KEPT_VERSIONS: &str = "kept-versions";
/// Holds a record of each restore from a backup, by which its command goes on if it is run again.
pub const RESTORES: &str = "restores/";
/// Within a log, holds the second key of each slot.
const MIRROR: &str = "mirror/";
/// Within a log, holds the third key of the few slots that have one.
const SPARE: &str = "spare/";
/// Precedes the time in a reminder's key.
const DUE: &str = ".due-";

/// The namespace's head.
pub fn head(name: &Name) -> String {
    format!("{HEADS}{name}")
}

/// The namespace's floor.
pub fn floor(name: &Name) -> String {
    format!("{FLOORS}{name}")
}

/// Says that the name has been claimed.
pub fn used_name(name: &Name) -> String {
    format!("{NAMES}{name}")
}

/// An object of [`AUDIT`] or [`USAGE`]. They sort by `time`, and `token` tells those of one time apart.
pub fn records(folder: &str, time: i64, token: u64) -> String {
    let time = Timestamp::from_millisecond(time).unwrap_or_default().strftime("%F/%H%M%S%.3f");
    format!("{folder}{time}-{token:016x}.jsonl.gz")
}

/// The time in such a key.
pub fn time_of_records(key: &str) -> Option<i64> {
    let (time, _token) = key.strip_suffix(".jsonl.gz")?.split_once('/')?.1.rsplit_once('-')?;
    let time: Timestamp = format!("{}Z", time.replace('-', "").replace('/', "T")).parse().ok()?;
    Some(time.as_millisecond())
}

/// A digest that ends at the time `until`. They sort by that.
pub fn digest(until: i64, ObjectId(id): ObjectId) -> String {
    format!("{DIGESTS}{until:015}-{id:032x}")
}

/// Whether `key` is that of a [`digest`].
pub fn is_digest(key: &str) -> bool {
    let respelled = || {
        let (until, id) = key.strip_prefix(DIGESTS)?.split_once('-')?;
        Some(digest(until.parse().ok()?, ObjectId(u128::from_str_radix(id, 16).ok()?)))
    };
    respelled().is_some_and(|it| it == key)
}

/// One of the namespace's markers.
pub fn marker(name: &Name, id: ObjectId) -> String {
    format!("{MARKERS}{name}/{}", file_name(id))
}

/// What the key of a marker says, besides its namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    /// No other marker has it, except a reminder that takes its place.
    pub id: ObjectId,
    /// Makes it a *reminder*: nothing is left to do before this time, in milliseconds since 1970.
    pub due: Option<i64>,
}

impl Marker {
    /// Where it is in the bucket.
    pub fn key(self, name: &Name) -> String {
        match self.due {
            Some(due) => format!("{}{DUE}{due}", marker(name, self.id)),
            None => marker(name, self.id),
        }
    }

    /// The inverse of [`Self::key`].
    pub fn parse(key: &str) -> Option<(Name, Self)> {
        let (name, file) = key.strip_prefix(MARKERS)?.split_once('/')?;
        let (file, due) = match file.split_once(DUE) {
            Some((file, due)) => (file, Some(due.parse().ok()?)),
            None => (file, None),
        };
        let (name, marker) = (Name::new(name).ok()?, Self { id: parse_file_name(file)?, due });
        (marker.key(&name) == key).then_some((name, marker))
    }
}

/// Holds every marker of the namespace.
pub fn markers_of(name: &Name) -> String {
    format!("{MARKERS}{name}/")
}

/// Holds every [`Part`] of the namespace.
pub fn prefix(name: &Name) -> String {
    format!("{NAMESPACES}{name}/")
}

/// Holds every [`Part::Outline`] of the namespace.
pub fn outlines_of(name: &Name) -> String {
    format!("{NAMESPACES}{name}/outlines/")
}

/// Where one of the namespace's segments is, which may be under its lender's prefix.
pub fn segment(name: &Name, info: &SegmentInfo) -> String {
    Part::Segment(info.object).key(info.lender.as_ref().unwrap_or(name))
}

/// The namespace under whose [`prefix`] `key` lies.
pub fn namespace_of(key: &str) -> Option<Name> {
    Name::new(key.strip_prefix(NAMESPACES)?.split_once('/')?.0).ok()
}

/// One of the keys of a log slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    /// The key that every slot has.
    Primary,
    /// The key that a [mirrored](crate::head::mirroring) slot has besides.
    Mirror,
    /// Where a successor copies an entry that has a seal under its other key.
    Spare,
}

impl Side {
    /// Those that an owner writes and a successor seals, in the order of a listing.
    pub const BOTH: [Self; 2] = [Self::Primary, Self::Mirror];
    const ALL: [Self; 3] = [Self::Primary, Self::Mirror, Self::Spare];

    /// The keys that a slot has.
    pub fn of_slot(is_mirrored: bool) -> &'static [Self] {
        if is_mirrored { &Self::BOTH } else { &[Self::Primary] }
    }

    /// The slot's other key.
    pub fn other(self) -> Self {
        if self == Self::Primary { Self::Mirror } else { Self::Primary }
    }

    /// Where it is in the bucket.
    pub fn key(self, name: &Name, slot: Position) -> String {
        let folder = match self {
            Self::Primary => "",
            Self::Mirror => MIRROR,
            Self::Spare => SPARE,
        };
        format!("{NAMESPACES}{name}/log/{folder}{:010}/{:012}", slot.epoch.0, slot.slot.0)
    }

    /// The inverse of [`Self::key`].
    pub fn parse(name: &Name, key: &str) -> Option<(Self, Position)> {
        let place = key.strip_prefix(&prefix(name))?.strip_prefix("log/")?;
        let (side, place) = match (place.strip_prefix(MIRROR), place.strip_prefix(SPARE)) {
            (Some(place), _) => (Self::Mirror, place),
            (_, Some(place)) => (Self::Spare, place),
            _ => (Self::Primary, place),
        };
        let slot = parse_place(place)?;
        (side.key(name, slot) == key).then_some((side, slot))
    }
}

/// An immutable object of a namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    /// An entry or a seal, under any key of its slot.
    Log(Position),
    /// A segment.
    Segment(ObjectId),
    /// The receipts of entries that have been indexed.
    Receipts(ObjectId),
    /// The hidden rows of some segments.
    Checkpoint(ObjectId),
    /// Rows of a bulk load that wait for an indexer.
    Staged(ObjectId),
    /// The [receipts](crate::log::put_outline) of an unindexed entry that is under a customer's key.
    Outline(Position),
    /// The [note](crate::lineage::arrival) that contents have arrived without the log.
    Arrival(Arrival),
}

impl Part {
    /// The epoch that it was made for.
    pub fn epoch(self) -> Epoch {
        match self {
            Self::Log(position) | Self::Outline(position) => position.epoch,
            Self::Arrival(arrival) => arrival.epoch,
            Self::Segment(id) | Self::Receipts(id) | Self::Checkpoint(id) | Self::Staged(id) => {
                Epoch::of(id)
            }
        }
    }

    /// Where it is in the bucket.
    pub fn key(self, name: &Name) -> String {
        let prefix = prefix(name);
        match self {
            Self::Log(at) => Side::Primary.key(name, at),
            Self::Segment(id) => format!("{prefix}segments/{}", file_name(id)),
            Self::Receipts(id) => format!("{prefix}receipts/{}", file_name(id)),
            Self::Checkpoint(id) => format!("{prefix}checkpoints/{}", file_name(id)),
            Self::Staged(id) => format!("{prefix}staged/{}", file_name(id)),
            Self::Outline(at) => format!("{prefix}outlines/{:010}/{:012}", at.epoch.0, at.slot.0),
            Self::Arrival(it) => format!("{prefix}arrivals/{}-{}", it.epoch.0, it.revision),
        }
    }

    /// Every key that may hold it, all of which must go when it is deleted.
    pub fn keys(self, name: &Name) -> Vec<String> {
        match self {
            Self::Log(at) => Side::ALL.map(|side| side.key(name, at)).into(),
            _ => vec![self.key(name)],
        }
    }

    /// The inverse of [`Self::keys`].
    pub fn parse(name: &Name, key: &str) -> Option<Self> {
        let part = match key.strip_prefix(&prefix(name))?.split_once('/')? {
            ("log", _) => return Side::parse(name, key).map(|(_, slot)| Self::Log(slot)),
            ("segments", file) => parse_file_name(file).map(Self::Segment),
            ("receipts", file) => parse_file_name(file).map(Self::Receipts),
            ("checkpoints", file) => parse_file_name(file).map(Self::Checkpoint),
            ("staged", file) => parse_file_name(file).map(Self::Staged),
            ("outlines", place) => parse_place(place).map(Self::Outline),
            ("arrivals", file) => parse_arrival(file).map(Self::Arrival),
            _ => None,
        };
        part.filter(|part| part.key(name) == key)
    }

    /// The part that `key` holds, or whose unfinished upload it notes.
    pub fn parse_with_uploads(name: &Name, key: &str) -> Option<Self> {
        Self::parse(name, parse_upload_note(key).map_or(key, |(object, _)| object))
    }
}

fn parse_place(place: &str) -> Option<Position> {
    let (epoch, slot) = place.split_once('/')?;
    Some(Position { epoch: Epoch(epoch.parse().ok()?), slot: Slot(slot.parse().ok()?) })
}

fn parse_arrival(file: &str) -> Option<Arrival> {
    let (epoch, revision) = file.split_once('-')?;
    Some(Arrival { epoch: Epoch(epoch.parse().ok()?), revision: revision.parse().ok()? })
}

fn file_name(id: ObjectId) -> String {
    format!("{}-{:024x}", Epoch::of(id).0, id.0 << 32 >> 32)
}

fn parse_file_name(file: &str) -> Option<ObjectId> {
    let (epoch, token) = file.split_once('-')?;
    Some(Epoch(epoch.parse().ok()?).object_id(u128::from_str_radix(token, 16).ok()? << 32))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_parse_back_only_under_their_own_namespace() {
        let (name, longer) = (Name::new("a").unwrap(), Name::new("a.b").unwrap());
        let id = Epoch(7).object_id(u128::MAX - 5);
        for part in [
            Part::Log(Epoch(3).start().next()),
            Part::Segment(id),
            Part::Receipts(id),
            Part::Checkpoint(id),
            Part::Arrival(Arrival { epoch: Epoch(7), revision: 12 }),
        ] {
            assert_eq!(Part::parse(&name, &part.key(&name)), Some(part));
            assert_eq!(Part::parse(&name, &part.key(&longer)), None);
        }
        for marker in [None, Some(1_800_000_000_000), Some(-1)].map(|due| Marker { id, due }) {
            assert_eq!(Marker::parse(&marker.key(&name)), Some((name.clone(), marker)));
        }
    }

    #[test]
    fn a_key_that_is_spelled_otherwise_is_not_ours() {
        let (name, token) = (Name::new("a").unwrap(), "0".repeat(23));
        let files = [
            "2027-01".into(),
            format!("01-{token}a"),
            format!("+1-{token}a"),
            format!("1-{token}A"),
            format!("1-1{token}a"),
        ];
        for file in files {
            for folder in ["segments", "receipts", "checkpoints"] {
                assert_eq!(Part::parse(&name, &format!("namespaces/a/{folder}/{file}")), None);
            }
            assert_eq!(Marker::parse(&format!("chores/a/{file}")), None);
        }
        for place in ["2027/01", "0000000001/0", "+000000001/000000000000"] {
            assert_eq!(Part::parse(&name, &format!("namespaces/a/log/{place}")), None);
        }
        assert_eq!(Marker::parse(&format!("chores/a/1-{token}a.due-01")), None);
    }
}
