//! The rows that have changed since a request with neither a key nor a count was refused.
//!
//! Its client may mend the cause, as by deleting other rows to get under a quota, and send it again. That undoes
//! nothing unless it writes one of these rows. Nothing is stored, and forgetting only refuses such a repeat.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use freshet_model::Id;
use freshet_storage::age::Age;
use freshet_storage::receipts::RequestHash;

const MAX_REQUESTS: usize = 1024;
const MAX_ROWS: usize = 100_000;
/// About what one of either takes in a B-tree.
const ENTRY_BYTES: u64 = 48;

#[derive(Default)]
pub(crate) struct Refusals {
    /// When each was first and last refused. None has had any other answer since the first.
    requests: BTreeMap<RequestHash, (Age, Age)>,
    /// When each row last changed, by a hash of its id.
    rows: BTreeMap<u64, Age>,
}

fn hash(id: &Id) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(id)
}

impl Refusals {
    /// Notes a refusal. It `is_first` if no earlier attempt at the request could undo anything.
    pub fn note(&mut self, request: RequestHash, is_first: bool, now: Age) {
        if let Some((_, last)) = self.requests.get_mut(&request) {
            *last = now;
        } else if is_first && self.requests.len() < MAX_REQUESTS {
            self.requests.insert(request, (now, now));
        }
    }

    /// Notes that the request has succeeded.
    pub fn forget(&mut self, request: RequestHash) {
        self.requests.remove(&request);
    }

    pub fn note_rows<'a>(&mut self, ids: impl ExactSizeIterator<Item = &'a Id>, now: Age) {
        if self.requests.is_empty() || self.rows.len() + ids.len() > MAX_ROWS {
            *self = Self::default();
        } else {
            self.rows.extend(ids.map(|id| (hash(id), now)));
        }
    }

    /// Whether the request has only been refused, and none of these rows has changed since.
    pub fn may_write<'a>(
        &self,
        request: RequestHash,
        mut ids: impl Iterator<Item = &'a Id>,
    ) -> bool {
        let Some((first, _)) = self.requests.get(&request) else { return false };
        ids.all(|id| self.rows.get(&hash(id)) < Some(first))
    }

    pub fn expire(&mut self, is_expired: impl Fn(Age) -> bool) {
        self.requests.retain(|_, (_, last)| !is_expired(*last));
        if self.requests.is_empty() {
            self.rows.clear();
        }
    }

    pub fn bytes(&self) -> u64 {
        (self.requests.len() + self.rows.len()) as u64 * ENTRY_BYTES
    }
}
