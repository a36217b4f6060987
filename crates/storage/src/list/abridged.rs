//! Listing a namespace's objects in bounded memory, although a retention keeps millions of log entries a day.
//!
//! Only entries that the saved head has passed are ever left out. Of those, it keeps what could
//! [rule that head out](crate::lineage::newer_objects): any in a sealed slot, and the ends of each epoch.

use std::collections::BTreeMap;

use freshet_bucket::{Bucket, Listed};
use freshet_model::{Error, Name};
use futures::{StreamExt, TryStreamExt};

use super::pages::{PAGE_KEYS, pages};
use crate::head::{Head, SavedHead};
use crate::log::SEAL_BYTES;
use crate::paths::{self, Part, Side};
use crate::position::Position;

/// Nothing is left out of so many pages.
const WHOLE_PAGES: usize = 20;
/// Of the later keys, so many are kept for being orphans.
const MAX_ORPHANS: usize = 50_000;

/// Most of the time, all of a namespace's objects.
pub struct Abridged {
    /// In no order.
    pub listed: Vec<Listed>,
    /// Some entries were left out that nothing needs any more.
    pub lacks_orphans: bool,
}

/// Lists the objects of `name`, but skips to the slot `from` wherever a page ends in the log before that.
/// So it takes a few requests, however long a log is retained.
pub async fn list_from(bucket: &Bucket, name: &Name, from: Position) -> Result<Vec<Listed>, Error> {
    let (prefix, mut listed) = (paths::prefix(name), Vec::new());
    let mut rest = pages(bucket, &prefix, None, None);
    while let Some(page) = rest.try_next().await? {
        let last = page.get(PAGE_KEYS - 1).and_then(|last| Side::parse(name, &last.key));
        if let Some((side, _)) = last.filter(|(_, slot)| *slot < from) {
            rest = pages(bucket, &prefix, Some(side.key(name, from)), None);
        }
        listed.extend(page);
    }
    Ok(listed)
}

/// Lists the objects of `name`.
pub async fn list_abridged(bucket: &Bucket, name: &Name) -> Result<Abridged, Error> {
    let prefix = paths::prefix(name);
    let mut pages = pages(bucket, &prefix, None, None);
    let mut listed = pages.by_ref().take(WHOLE_PAGES).try_concat().await?;
    if listed.len() < WHOLE_PAGES * PAGE_KEYS {
        return Ok(Abridged { listed, lacks_orphans: false });
    }
    let head = SavedHead::read(bucket, name).await?.map_or_else(Head::unwritten, |it| it.head);
    let (mut ends, mut orphans) = (BTreeMap::new(), 0);
    while let Some(page) = pages.try_next().await? {
        for object in page {
            let is_passed = |slot: &_| *slot < head.position && !head.claims.have_sealed(*slot);
            let slot = Side::parse(name, &object.key).map(|(_, slot)| slot).filter(is_passed);
            let Some(slot) = slot.filter(|_| object.bytes != SEAL_BYTES) else {
                listed.push(object);
                continue;
            };
            if head.is_done_with(Part::Log(slot)) {
                orphans += 1;
                listed.extend((orphans <= MAX_ORPHANS).then(|| object.clone()));
            }
            // Each of these stretches is judged apart.
            let stretch = (slot.epoch, head.has_filled(slot), Some(slot) < head.foreign_log_before);
            let end = (slot, object);
            match ends.entry(stretch).or_insert_with(|| [end.clone(), end.clone()]) {
                [first, _] if slot < first.0 => *first = end,
                [_, last] if slot > last.0 => *last = end,
                _ => {}
            }
        }
    }
    listed.extend(ends.into_values().flatten().map(|(_, object)| object));
    Ok(Abridged { listed, lacks_orphans: orphans > MAX_ORPHANS })
}
