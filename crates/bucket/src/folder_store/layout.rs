//! How keys become the names of files.

use std::borrow::Cow;
use std::path::{Path, PathBuf};

use md5::{Digest, Md5};

/// Sets a name's checksum apart. A part of a key that holds one gets a checksum too.
const SEPARATOR: char = '^';
const CHECKSUM_BYTES: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Layout {
    /// Each part of a key is a name as it stands. An archive chooses keys that any file system keeps apart.
    Archive,
    /// A cluster's keys hold its users' names. So a part that a file system might confuse with another, by
    /// ignoring case or a last dot, is followed by its checksum. So is one that looks like a partial file.
    Cluster,
}

impl Layout {
    pub(super) fn path(self, root: &Path, key: &str) -> PathBuf {
        let mut path = root.to_owned();
        key.split('/').for_each(|part| path.push(&*self.name(part)));
        path
    }

    fn name(self, part: &str) -> Cow<'_, str> {
        let is_plain = !part.contains(|it: char| it.is_ascii_uppercase() || it == SEPARATOR)
            && !part.starts_with('.')
            && !part.ends_with('.');
        if self == Self::Archive || is_plain {
            return part.into();
        }
        format!("{part}{SEPARATOR}{}", hex::encode(&Md5::digest(part)[..CHECKSUM_BYTES])).into()
    }

    /// The part of a key that a name stands for. `None` for a file that is no object, such as `.DS_Store`.
    pub(super) fn part(self, name: &str) -> Option<&str> {
        let part = match name.rsplit_once(SEPARATOR) {
            Some((part, _)) if self == Self::Cluster => part,
            _ => name,
        };
        (self.name(part) == name).then_some(part)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn names_differ_by_more_than_case_and_lead_back_to_their_keys() {
        let parts = ["cases", "Cases", "CASES", "cases.", "..", ".tmp1.partial", "a^b"];
        let names = parts.map(|part| Layout::Cluster.name(part));
        assert_eq!(names.each_ref().map(|name| Layout::Cluster.part(name)), parts.map(Some));
        let folded = names.iter().map(|name| name.to_lowercase().trim_end_matches('.').to_owned());
        assert_eq!(BTreeSet::from_iter(folded).len(), parts.len());
        assert_eq!(Layout::Cluster.part(".tmp1.partial"), None);
    }
}
