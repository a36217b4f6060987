//! Looking at a namespace's log, and harming it, behind the cluster's back.

use bytes::Bytes;
use freshet_model::Name;
use freshet_storage::head::Head;
use freshet_storage::log::SEAL_BYTES;
use freshet_storage::paths::{self, Side};
use freshet_storage::position::Position;

use super::store::Storage;

/// A damaged object consists of this.
const RUBBISH: u8 = 0xdb;

/// The mirror of `key`, if that is the first key of a slot.
pub fn mirror_of(key: &str) -> Option<String> {
    let name = paths::namespace_of(key)?;
    let (side, slot) = Side::parse(&name, key)?;
    (side == Side::Primary).then(|| Side::Mirror.key(&name, slot))
}

/// Whether [`Storage::spoil`] wrote it, so that it holds no row.
pub(super) fn is_rubbish(body: &[u8]) -> bool {
    !body.is_empty() && body.iter().all(|byte| *byte == RUBBISH)
}

impl Storage {
    /// Replaces or removes an object. Given the first key of a log slot, it does that to both.
    pub fn overwrite(&self, key: &str, body: Option<Bytes>) {
        if let Some(mirror) = mirror_of(key) {
            self.overwrite_one(&mirror, body.clone());
        }
        self.overwrite_one(key, body);
    }

    /// Replaces one object with so many `bytes` of rubbish, or removes it.
    pub fn spoil(&self, key: &str, bytes: Option<usize>) {
        self.overwrite_one(key, bytes.map(|bytes| vec![RUBBISH; bytes].into()));
    }

    /// True once for each slot.
    pub(crate) fn may_spoil(&self, name: &Name, slot: Position) -> bool {
        self.spoilt_slots.lock().insert(Side::Primary.key(name, slot))
    }

    pub(crate) fn is_sealed(&self, key: &str) -> bool {
        self.read(key).is_some_and(|body| body.len() as u64 == SEAL_BYTES)
    }

    /// The slots whose two keys hold the same bytes, in order.
    pub(crate) fn whole_slots(&self, name: &Name) -> Vec<Position> {
        let objects = self.objects.contents();
        let whole = |(key, body): (&String, _)| {
            let (_, slot) = Side::parse(name, key)?;
            (objects.get(&mirror_of(key)?) == Some(body)).then_some(slot)
        };
        objects.iter().filter_map(whole).collect()
    }

    /// The slot after the last that the latest owner has begun to fill, if that will have two keys.
    pub(crate) fn next_mirrored_slot(&self, name: &Name) -> Option<Position> {
        let head = Head::decode(&self.read(&paths::head(name))?).ok()?;
        let keys = self.objects.contents().into_keys();
        let ends = keys.filter_map(|key| Side::parse(name, &key)).map(|(_, slot)| slot.next());
        let next = ends.fold(head.confirmed_end().max(head.epoch.start()), Ord::max);
        // A head may say so before its owner has heard that it was saved.
        self.whole_slots(name).last().filter(|slot| head.mirrors(slot.epoch)).map(|_| next)
    }
}
