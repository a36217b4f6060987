//! Images: one namespace as of one instant, and the objects that hold its rows.

use std::fmt;

use bytes::Bytes;
use freshet_format::envelope::{self, Stored};
use freshet_format::{Block, BlockKey, Damaged, Feature, ObjectId};
use freshet_model::{Encryption, Error, Name, Properties};
use freshet_search::SegmentInfo;
use freshet_storage::errors::{damaged, unreadable};
use freshet_storage::features;
use freshet_storage::head::{Contents, Head};
use freshet_storage::key_trial::fingerprint;
use freshet_storage::log::{Entry, Record};
use freshet_storage::position::Position;
use freshet_storage::retention::purging::{AT_ONCE, Purging};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::pieces::{Pieces, keys_of};

/// All that is needed to rebuild a namespace. It says nothing of owners, so it changes only when the namespace does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Image {
    pub name: Name,
    /// Each segment goes by the id of its contents.
    pub contents: Contents,
    /// The entries after those segments, in order.
    pub log: Vec<LogEntry>,
    pub properties: Properties,
    pub pinned_replicas: u16,
    pub purging: Purging,
    /// That of its segments and entries in the archive.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stored_under: Encryption,
}

impl Stored for Image {
    const MAGIC: [u8; 4] = *b"FRBI";
    /// A restore that skipped a newer build's setting would lose it.
    const IS_REWRITTEN: bool = true;
    const FEATURES: &[Feature] = features::ALL;

    /// Its segments and entries may use any of them. The last release must still be able to restore it.
    fn required_features(&self) -> Vec<Feature> {
        let newer = self.contents.schema.needs_format_8().then_some(features::FORMAT_8);
        let newest = self.contents.schema.needs_format_9().then_some(features::FORMAT_9);
        features::BASELINE.iter().copied().chain(newer).chain(newest).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    /// Tells it from the entry that any other history has in the same slot.
    pub id: ObjectId,
    pub position: Position,
    pub bytes: u64,
}

/// An object in a namespace's folder of the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum File {
    Image(ObjectId),
    Entry(ObjectId),
    Segment(ObjectId),
}

impl fmt::Display for File {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, id) = match self {
            Self::Image(id) => ("image", id),
            Self::Entry(id) => ("entry", id),
            Self::Segment(id) => ("segment", id),
        };
        write!(formatter, "{kind}-{:032x}", id.0)
    }
}

impl File {
    pub fn image_id(self) -> Option<ObjectId> {
        if let Self::Image(id) = self { Some(id) } else { None }
    }

    /// `None` unless it is spelled just as we write it.
    pub fn parse(text: &str) -> Option<Self> {
        let id = ObjectId(u128::from_str_radix(text.split_once('-')?.1, 16).ok()?);
        [Self::Image(id), Self::Entry(id), Self::Segment(id)]
            .into_iter()
            .find(|file| file.to_string() == text)
    }
}

/// The first 128 bits of a SHA-256.
pub(crate) fn digest(bytes: &[u8]) -> ObjectId {
    ObjectId(u128::from_be_bytes(*Sha256::digest(bytes).first_chunk().expect("it has 32 bytes")))
}

impl Image {
    /// That of `head`, which has these `contents`, and of the `log` after it, with the size of each entry.
    pub fn new(name: &Name, head: &Head, mut contents: Contents, log: &[(Position, u64)]) -> Self {
        // A restore begins a life of its own.
        contents.given_life = None;
        let mut purging = head.purging.clone();
        for info in &mut contents.segments {
            purging.rename(info.object, info.contents);
            (info.object, info.lender) = (info.contents, None);
        }
        if purging.request.take().is_some() {
            let dates = purging.hidden_since.iter_mut().chain(&mut purging.tombstones_since);
            dates.for_each(|(_, since)| *since = AT_ONCE);
        }
        let entry = |&(position, bytes): &(Position, u64)| {
            // A claim writes each slot once. Where it is not known, only this very head vouches for the entry.
            let claim = head.claims.stamp_of(position.epoch);
            let history = (head.origin, claim, claim.is_none().then_some(head.token));
            let mut identity = Vec::new();
            freshet_format::encoding::write(&(history, position), &[], &mut identity);
            LogEntry { id: digest(&identity), position, bytes }
        };
        Self {
            name: name.clone(),
            log: log.iter().map(entry).collect(),
            properties: head.properties.clone(),
            pinned_replicas: head.pinned_replicas,
            stored_under: contents.schema.encryption.clone(),
            contents,
            purging,
        }
    }

    /// Whether it has no change with a later commit `stamp`.
    pub fn is_unwritten_since(&self, stamp: i64) -> bool {
        self.log.is_empty() && self.contents.updated_at <= stamp
    }

    /// Its stored form, and the id of that.
    pub fn encode(&self) -> (ObjectId, Bytes) {
        let body = envelope::encode(self);
        (digest(&body), body)
    }

    pub fn entry_file(&self, entry: &LogEntry) -> File {
        File::Entry(self.file_id(entry.id))
    }

    pub fn segment_file(&self, info: &SegmentInfo) -> File {
        File::Segment(self.file_id(info.contents))
    }

    /// The same bytes under another key are another object.
    fn file_id(&self, id: ObjectId) -> ObjectId {
        ObjectId(id.0 ^ self.stored_under.as_deref().map_or(0, fingerprint))
    }

    /// The objects that it names, with their sizes.
    pub fn files(&self) -> impl Iterator<Item = (File, u64)> {
        let segments = self.contents.segments.iter();
        let entries = self.log.iter().map(|entry| (self.entry_file(entry), entry.bytes));
        entries.chain(segments.map(|info| (self.segment_file(info), info.bytes)))
    }
}

/// Checks that `body`, which was read from the `pieces`, is the whole of this segment.
pub(crate) fn check_segment(pieces: &Pieces, info: &SegmentInfo, body: &[u8]) -> Result<(), Error> {
    if body.len() as u64 != info.bytes {
        return Err(damaged(&keys_of(pieces, 0..u64::MAX), "it is cut short"));
    }
    let (mut block, mut rest) = (BlockKey { object: info.contents, offset: 0 }, body);
    while !rest.is_empty() {
        let keys =
            move |bytes: &[u8]| keys_of(pieces, block.offset..block.offset + bytes.len() as u64);
        let split = Block::stored_bytes(rest).and_then(|bytes| rest.split_at_checked(bytes));
        let stored;
        // A block begins with its size.
        (stored, rest) =
            split.ok_or_else(|| damaged(&keys(&rest[..1]), Damaged::new("truncated block")))?;
        Block::verify(block, stored).map_err(|error| damaged(&keys(stored), error))?;
        block.offset += stored.len() as u64;
    }
    Ok(())
}

/// The entry in `body`, which was read from the `pieces`, if it was written for this slot of this namespace.
pub(crate) fn decode_entry(
    pieces: &Pieces,
    (name, position): (&Name, Position),
    body: &[u8],
) -> Result<Entry, Error> {
    let key = &keys_of(pieces, 0..u64::MAX);
    match Record::decode_stored(body, name, position).map_err(|error| unreadable(key, error))? {
        Record::Entry(entry) => {
            let old_checksum = envelope::checksum(body).filter(|_| entry.namespace.is_none());
            Ok(Entry { old_checksum, ..entry })
        }
        Record::Seal(_) => Err(damaged(key, "a seal has taken the place of an entry")),
    }
}
