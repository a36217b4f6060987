//! Telling whether another command has changed the archive while its lock was given up.

use parking_lot::Mutex;

use crate::catalog::Catalog;

/// The time and the count of lines of the last catalog that was stored, and of one that may have been. An erasure
/// changes the count, and another backup the time.
#[derive(Default)]
pub(super) struct Saved(Mutex<[Option<(i64, usize)>; 2]>);

impl Saved {
    pub fn expect(&self, catalog: &Catalog) {
        self.0.lock()[1] = Some((catalog.time, catalog.namespaces.len()));
    }

    pub fn add(&self, catalog: &Catalog) {
        *self.0.lock() = [Some((catalog.time, catalog.namespaces.len())), None];
    }

    /// Whether the archive's latest `catalog` is one of the two. It is then known to be the last.
    pub fn confirm(&self, catalog: &Catalog) -> bool {
        let is_ours = self.0.lock().contains(&Some((catalog.time, catalog.namespaces.len())));
        if is_ours {
            self.add(catalog);
        }
        is_ours
    }
}
