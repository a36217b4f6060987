//! Keeps tenants apart whose prefixes are nested: the longest decides, unless the overlap is meant.
//!
//! `acme-` covers `acme-labs-deals`, though both prefixes end with a separator. Keys of one name are
//! one tenant's. Equal prefixes, and keys to all namespaces, say in so many words what they share.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use super::file;
use super::grant::{Access, Grant, KeyError, beginnings};

/// The prefixes of some grants, each with the keys that have it.
#[derive(Default)]
pub(super) struct Prefixes(BTreeMap<String, BTreeSet<Holder>>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Holder {
    name: String,
    allow_overlap: bool,
}

impl Prefixes {
    pub fn of<'a>(grants: impl IntoIterator<Item = &'a Grant>) -> Self {
        let mut prefixes = Self::default();
        grants.into_iter().for_each(|grant| prefixes.add(grant));
        prefixes
    }

    pub fn add(&mut self, grant: &Grant) {
        for prefix in grant.prefixes.iter().chain(&grant.inner_prefixes) {
            let holder = Holder { name: grant.name.clone(), allow_overlap: grant.allow_overlap };
            self.0.entry(prefix.clone()).or_default().insert(holder);
        }
    }

    /// Forgets on what terms the tenant of `grant` has had its prefixes.
    pub fn forget(&mut self, grant: &Grant) {
        for prefix in grant.prefixes.iter().chain(&grant.inner_prefixes) {
            if let Some(holders) = self.0.get_mut(prefix) {
                holders.retain(|holder| holder.name != grant.name);
            }
        }
    }

    /// The [exceptions](Grant::exceptions) that these make to the prefixes of `outer`. Only its own
    /// entry can open names: another key of its tenant may have less access, or none.
    pub fn exceptions_to(&self, outer: &Grant) -> BTreeMap<String, bool> {
        let mut exceptions = BTreeMap::new();
        for short in outer.prefixes.iter().filter(|it| !it.is_empty() && !outer.allow_overlap) {
            let later = self.0.range::<String, _>((Bound::Excluded(short), Bound::Unbounded));
            for (long, holders) in later.take_while(|(long, _)| long.starts_with(short)) {
                let is_own = outer.inner_prefixes.contains(long);
                if is_own || holders.iter().any(|it| it.name != outer.name && !it.allow_overlap) {
                    exceptions.insert(long.clone(), is_own);
                }
            }
        }
        exceptions
    }

    /// One of another tenant that is around one of `inner`.
    fn around(&self, inner: &Grant) -> Option<KeyError> {
        inner.prefixes.iter().find_map(|long| {
            beginnings(long).skip(1).find_map(|short| {
                let outer = &self.0.get(short)?.iter().find(|it| it.name != inner.name)?.name;
                Some(KeyError(format!(
                    "the prefix `{short}` of key `{outer}` overlaps the prefix `{long}` of key `{}`",
                    inner.name
                )))
            })
        })
    }
}

impl Grant {
    /// Fails if one of its prefixes lies within one of another tenant's in `key_file`, or around one,
    /// or would pass to its tenant from another whose key is revoked.
    pub fn check_apart_from(&self, key_file: &str) -> Result<(), KeyError> {
        let others = Vec::from_iter(file::parse(key_file).into_iter().flatten().map(|it| it.1));
        let own = Prefixes::of([self]);
        let reached = || others.iter().find_map(|other| own.around(other));
        let overlap = Prefixes::of(&others).around(self).or_else(reached);
        overlap.or_else(|| self.inherited_from(&others)).map_or(Ok(()), Err)
    }

    fn inherited_from(&self, others: &[Self]) -> Option<KeyError> {
        self.prefixes.iter().filter(|it| !it.is_empty()).find_map(|prefix| {
            let holders = || others.iter().filter(|it| it.prefixes.contains(prefix));
            let last = &holders().find(|it| it.access == Access::None)?.name;
            let message = format!("the prefix `{prefix}` belongs to the revoked key `{last}`");
            holders().all(|it| it.name != self.name).then_some(KeyError(message))
        })
    }
}
