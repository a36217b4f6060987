//! Bringing the [live keys](super::live_keys) in line with the heads: after an upgrade, a crash amid a
//! deletion, a loss, or an operator's repair. It holds about a page of names at a time.

use std::collections::BTreeMap;

use freshet_bucket::Bucket;
use freshet_format::envelope::{self, Stored};
use freshet_host::Host;
use freshet_model::{Error, Name};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::live_keys::{self, COMPLETE, FOLDERS, end_of, life_of};
use super::pages::{PAGE_KEYS, pages};
use super::scan::Scan;
use crate::errors::unreachable;
use crate::head::Aspect;
use crate::lineage::current_head::read_current_head;
use crate::lineage::floor::Floor;

const CONCURRENT_NAMES: usize = 128;

/// Only its existence counts.
#[derive(Serialize, Deserialize)]
struct Complete {}

impl Stored for Complete {
    const MAGIC: [u8; 4] = *b"FRLC";
}

#[derive(Default)]
struct Seen {
    has_live_head: bool,
    /// One for each key.
    lives: Vec<u64>,
}

/// Goes through all names, and then notes that every namespace has its keys. Call it only once no build that
/// stores none can be a member.
pub async fn mend_live_keys(host: &Host, bucket: &Bucket) -> Result<(), Error> {
    let mut scan = Scan::of_heads(host, bucket);
    let mut after: Option<Name> = None;
    while !scan.has_ended() {
        let candidates = scan.next(PAGE_KEYS).await?;
        let last = candidates.last().filter(|_| !scan.has_ended()).map(|it| it.name.clone());
        if last.is_none() && !scan.has_ended() {
            continue;
        }
        let mut names = BTreeMap::<Name, Seen>::new();
        for candidate in candidates {
            names.entry(candidate.name).or_default().has_live_head =
                candidate.head_says == Some(true);
        }
        let list = |folder: &'static str| {
            let [after, until] =
                [&after, &last].map(|it| Some(end_of(folder, it.as_ref()?.as_str())));
            pages(bucket, folder, after, until).try_concat()
        };
        let listed = try_join_all(FOLDERS.map(list)).await?.into_iter().flatten();
        for (name, life) in listed.filter_map(|it| live_keys::parse(&it.key)) {
            names.entry(name).or_default().lives.push(life);
        }
        names.retain(|_, it| !(it.has_live_head && matches!(it.lives[..], [a, b] if a == b)));
        let mended = stream::iter(names).map(|(name, seen)| mend(bucket, name, seen.lives));
        mended.buffer_unordered(CONCURRENT_NAMES).try_collect::<()>().await?;
        after = last;
    }
    bucket.put(COMPLETE, envelope::encode(&Complete {})).await.map_err(unreachable)
}

async fn mend(bucket: &Bucket, name: Name, lives: Vec<u64>) -> Result<(), Error> {
    let head = match read_current_head(&bucket.sparing(), &name).await {
        Ok(Some(saved)) => saved.head,
        Ok(None) | Err(Error::Damaged(_) | Error::Unsupported(_)) => {
            if !lives.is_empty() || Floor::confirms_deletion(bucket, &name).await? {
                return Ok(());
            }
            // Whether it is listed is for the list call to judge. No life has the number zero.
            return live_keys::store(bucket, &name, 0).await;
        }
        Err(error) => return Err(error),
    };
    if let Some(life) = life_of(&head) {
        live_keys::store(bucket, &name, life).await?;
    }
    let has_ended = |life: &u64| *life <= head.replacements() && Some(*life) != life_of(&head);
    let ended = lives.into_iter().filter(has_ended).flat_map(|life| live_keys::keys(&name, life));
    match Vec::from_iter(ended) {
        keys if keys.is_empty() || head.ahead_of_floor == Some(Aspect::Contents) => Ok(()),
        keys => bucket.delete(&keys).await.map_err(unreachable),
    }
}
