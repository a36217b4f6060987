//! The steps by which a following backup comes to every namespace once a day, whether or not it has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::RangeBounds;

use freshet_bucket::Bucket;
use freshet_model::{Error, Name};
use freshet_storage::head::Head;
use freshet_storage::list::{PAGE_KEYS, pages};
use freshet_storage::paths::{self, HEADS};
use futures::TryStreamExt;

use crate::catalog::Line;

/// A step is taken each minute.
const STEPS_A_DAY: usize = 24 * 60;
/// Heads are never deleted, so most may be of names that are gone. A step passes over so many pages of those.
const MAX_PAGES: usize = 4;

/// The names of one step.
pub(super) struct Step {
    after: Option<Name>,
    /// Where the next goes on. `None` at the end.
    pub last: Option<Name>,
    existing: BTreeSet<Name>,
}

impl Step {
    /// The one `after` a name, in a cluster that has about so many `namespaces`.
    pub async fn list(
        source: &Bucket,
        after: Option<Name>,
        namespaces: usize,
    ) -> Result<Self, Error> {
        let count = namespaces / STEPS_A_DAY + 1;
        let mut pages = pages(source, HEADS, after.as_ref().map(paths::head), None);
        let mut step = Self { after, last: None, existing: BTreeSet::new() };
        for _ in 0..MAX_PAGES {
            let page = pages.try_next().await?.unwrap_or_default();
            for head in &page {
                let Ok(name) = Name::new(&head.key[HEADS.len()..]) else { continue };
                step.existing.extend(Head::exists_by_size(head.bytes).then(|| name.clone()));
                step.last = Some(name);
                if step.existing.len() == count {
                    return Ok(step);
                }
            }
            if page.len() < PAGE_KEYS {
                return Ok(Self { last: None, ..step });
            }
        }
        Ok(step)
    }

    /// Those that exist, and those that the archive has `lines` for.
    pub fn names(self, lines: &BTreeMap<Name, Line>) -> BTreeSet<Name> {
        let range = (self.after.map_or(Unbounded, Excluded), self.last.map_or(Unbounded, Included));
        let is_in_range = |name: &&Name| range.contains(*name);
        self.existing.into_iter().chain(lines.keys().filter(is_in_range).cloned()).collect()
    }
}
