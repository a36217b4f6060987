//! Finds prefixes by which one tenant would reach another's namespaces.
//!
//! `acme-` covers `acme-labs-deals`, though both prefixes end with a separator. Keys of one name are
//! one tenant's. Equal prefixes, and keys to all namespaces, say in so many words what they share.

use std::collections::BTreeMap;

use super::file;
use super::grant::{Grant, KeyError};

/// The prefixes of some grants, each with the names of the keys that have it.
pub(super) struct Prefixes<'a>(BTreeMap<&'a str, Vec<&'a str>>);

impl<'a> Prefixes<'a> {
    pub fn of(grants: impl IntoIterator<Item = &'a Grant>) -> Self {
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for grant in grants {
            for prefix in grant.prefixes.iter().filter(|prefix| !prefix.is_empty()) {
                names.entry(prefix.as_str()).or_default().push(grant.name.as_str());
            }
        }
        Self(names)
    }

    /// One by which another tenant reaches some of the namespaces of `inner`.
    pub fn around(&self, inner: &Grant) -> Option<KeyError> {
        inner.prefixes.iter().find_map(|long| {
            long.char_indices().map(|(end, _)| &long[..end]).find_map(|short| {
                let outer = self.0.get(short)?.iter().find(|name| **name != inner.name)?;
                Some(KeyError(format!(
                    "by its prefix `{short}`, key `{outer}` reaches the namespaces of key `{}` under `{long}`",
                    inner.name
                )))
            })
        })
    }
}

impl Grant {
    /// Fails if one of its prefixes lies within one of another tenant's in `key_file`, or around one.
    pub fn check_apart_from(&self, key_file: &str) -> Result<(), KeyError> {
        let others = Vec::from_iter(file::parse(key_file).into_iter().flatten().map(|it| it.1));
        let own = Prefixes::of([self]);
        let reached = || others.iter().find_map(|other| own.around(other));
        Prefixes::of(&others).around(self).or_else(reached).map_or(Ok(()), Err)
    }
}
