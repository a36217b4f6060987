//! Fills the [inventory](crate::registry::inventory) when the node starts, and again when it has inherited names for good.
//!
//! It lists the heads, and remembers those of its own idle namespaces. After a full stop it also lists all objects,
//! a thousand to a request, and holds its own namespaces' against their heads. It reports nothing and writes nothing:
//! where anything is amiss, the first request waits for a listing, and finds that out.
//!
//! Its requests have the lowest priority, and none is sent while the bucket is congested.

use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::{Bucket, Listed};
use freshet_cluster::{Incarnation, Standing, View};
use freshet_host::Backoff;
use freshet_model::{Error, Name};
use freshet_namespace::Context;
use freshet_search::Purpose;
use freshet_storage::attempts::Attempts;
use freshet_storage::errors::unreachable;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::lineage::newer_objects::check_none_is_newer;
use freshet_storage::list::{PAGE_KEYS, Walk, list_from};
use freshet_storage::log::Room;
use freshet_storage::paths;
use futures::future::{OptionFuture, join_all};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::registry::Registry;
use crate::registry::intent::Intent;
use crate::registry::inventory::Finding;

const HEADS: Walk = Walk { folder: paths::HEADS, width: 4, keeps_namespaces_whole: false };
const FOLDERS: Walk = Walk { folder: paths::NAMESPACES, width: 16, keeps_namespaces_whole: true };
/// About 200 heads a second.
const CONCURRENT_READS: usize = 32;
/// A larger head is not worth remembering.
const MAX_HEAD_BYTES: u64 = 256 << 10;

/// A node that is only restarting is back by then.
const MIN_PAUSE: Duration = Duration::from_secs(300);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(60);
/// A node spends at most one part in this many of its time on taking stock again.
const BUSY_ONE_IN: u32 = 10;
const CONGESTION_PAUSE: Duration = Duration::from_secs(5);
/// So that one failure does not waste a long walk.
const ATTEMPTS_AT_A_PAGE: Attempts =
    Attempts { most: 4, pauses: Backoff::new(CONGESTION_PAUSE, CONGESTION_PAUSE) };

/// Until then, the takeovers that clients wait for have the bucket to themselves.
const TAKE_OVER_AFTER: Duration = Duration::from_secs(120);
const CONCURRENT_TAKEOVERS: usize = 32;
const OPEN_LIMIT: Duration = Duration::from_secs(30);

pub(crate) async fn run(registry: Arc<Registry>) {
    let (cluster, inventory) = (&registry.context.cluster, &registry.inventory);
    let follow_placement = async {
        let mut roster = cluster.watch();
        while roster.changed().await.is_ok() {
            inventory.narrow_to(cluster.view());
        }
    };
    futures::join!(follow_placement, take_stock_when_due(&registry));
}

async fn take_stock_when_due(registry: &Arc<Registry>) {
    let Context { host, cluster, .. } = &*registry.context;
    let mut roster = cluster.watch();
    let takes_names =
        |view: &Arc<View>| view.me.and_then(|me| view.member(me)).is_some_and(|me| me.weight > 0);
    while roster.wait_for(takes_names).await.is_ok() {
        let (began, lists_folders) = (host.now(), registry.lister.suspects_full_stop());
        let taken = Box::pin(Stocktaking::new(registry, lists_folders).run()).await;
        let rest = (host.now() - began) * BUSY_ONE_IN;
        if taken.is_err() {
            host.sleep(PAUSE_AFTER_FAILURE).await;
            continue;
        }
        // A full stop shows only once its dead have been evicted.
        while lists_folders || !registry.lister.suspects_full_stop() {
            if !registry.inventory.narrow_to(cluster.view()) {
                host.sleep(MIN_PAUSE.max(rest)).await;
                if !registry.inventory.narrow_to(cluster.view()) {
                    break;
                }
            } else if roster.changed().await.is_err() {
                return;
            }
        }
    }
}

struct Stocktaking<'a> {
    registry: &'a Arc<Registry>,
    bucket: Bucket,
    lists_folders: bool,
    reads: Semaphore,
    /// The namespaces that were open, with their owners.
    unreleased: Mutex<Vec<(Name, Incarnation)>>,
}

impl<'a> Stocktaking<'a> {
    fn new(registry: &'a Arc<Registry>, lists_folders: bool) -> Self {
        let (bucket, reads) =
            (registry.context.bucket.in_background(), Semaphore::new(CONCURRENT_READS));
        Self { registry, bucket, lists_folders, reads, unreleased: Mutex::default() }
    }

    async fn run(self) -> Result<(), Error> {
        let Registry { context, inventory, .. } = &**self.registry;
        let began = context.host.now();
        inventory.begin(context.cluster.view());
        let heads = HEADS.run(|after| self.list(HEADS, after), |page| self.visit_heads(page));
        let folders = OptionFuture::from(self.lists_folders.then(|| {
            FOLDERS.run(|after| self.list(FOLDERS, after), |page| self.visit_folders(page))
        }));
        futures::try_join!(heads, async { folders.await.transpose() })?;
        inventory.finish(self.lists_folders);
        tracing::info!(took = ?context.host.now() - began, "this node has read its idle namespaces");
        let unreleased = self.unreleased.into_inner();
        if !unreleased.is_empty() {
            context.host.detach(take_over(self.registry.clone(), unreleased));
        }
        Ok(())
    }

    async fn list(&self, walk: Walk, after: Option<String>) -> Result<Vec<Listed>, Error> {
        let list = |_| async {
            await_calm(self.registry).await;
            self.bucket.list(walk.folder, after.as_deref(), PAGE_KEYS).await.map_err(unreachable)
        };
        ATTEMPTS_AT_A_PAGE.run(&self.registry.context.host, |_, _| true, list).await
    }

    async fn turn_to_read(&self) -> Option<SemaphorePermit<'_>> {
        let turn = self.reads.acquire().await.ok();
        await_calm(self.registry).await;
        turn
    }

    async fn visit_heads(&self, page: Vec<Listed>) -> Result<(), Error> {
        let (inventory, mut reads) = (&self.registry.inventory, Vec::new());
        for Listed { key, bytes } in page {
            let Some(name) = HEADS.name_of(&key).filter(|it| inventory.counts(it)) else {
                continue;
            };
            inventory.note(&name, Finding::Used);
            if Head::exists_by_size(bytes) && bytes <= MAX_HEAD_BYTES {
                reads.push(self.remember(name, bytes));
            }
        }
        join_all(reads).await;
        Ok(())
    }

    async fn remember(&self, name: Name, bytes: u64) {
        let (_turn, heads) = (self.turn_to_read().await, &self.registry.released_heads);
        if self.registry.holds(&name) || !heads.would_add(&name, bytes) {
            return;
        }
        let Ok(Some(saved)) = SavedHead::read(&self.bucket, &name).await else { return };
        let mut unreleased = self.unreleased.lock();
        match saved.head.owner {
            None => heads.note_found(&name, &saved),
            Some(owner) if self.lists_folders && unreleased.len() < self.registry.places.all => {
                unreleased.push((name, owner));
            }
            Some(_) => {}
        }
    }

    async fn visit_folders(&self, page: Vec<Listed>) -> Result<(), Error> {
        let inventory = &self.registry.inventory;
        let is_alike =
            |one: &Listed, next: &Listed| FOLDERS.name_of(&one.key) == FOLDERS.name_of(&next.key);
        let mut checks = Vec::new();
        for listed in page.chunk_by(is_alike) {
            let name = FOLDERS.name_of(&listed[0].key);
            let Some(name) = name.filter(|it| inventory.counts(it)) else { continue };
            inventory.note(&name, Finding::Doubted);
            checks.push(self.clear_if_sound(name, listed));
        }
        join_all(checks).await;
        Ok(())
    }

    async fn clear_if_sound(&self, name: Name, listed: &[Listed]) {
        let (_turn, Registry { inventory, .. }) = (self.turn_to_read().await, &**self.registry);
        let is_wanted = !inventory.is_cleared(&name) && !self.registry.holds(&name);
        if is_wanted && Box::pin(self.is_sound(&name, listed)).await == Ok(true) {
            inventory.note(&name, Finding::Cleared);
        }
    }

    /// The takeover of an open log needs a listing of its own, to know how far to read.
    async fn is_sound(&self, name: &Name, listed: &[Listed]) -> Result<bool, Error> {
        let (Context { host, memory, .. }, bucket) = (&*self.registry.context, &self.bucket);
        let head = SavedHead::read(bucket, name).await?.map(|it| it.head);
        let Some(head) = head.filter(Head::is_closed) else { return Ok(false) };
        let is_cut_short = listed.len() == PAGE_KEYS;
        let whole =
            OptionFuture::from(is_cut_short.then(|| list_from(bucket, name, head.position)));
        let whole = whole.await.transpose()?;
        let seen = (&head, whole.as_deref().unwrap_or(listed));
        check_none_is_newer(host, bucket, name, seen, |_| false, &Room::new(host, memory)).await?;
        Ok(true)
    }
}

async fn await_calm(registry: &Registry) {
    let Context { host, bucket, cluster, .. } = &*registry.context;
    while bucket.is_congested() || cluster.is_in_outage() || !registry.wanted.is_empty() {
        host.sleep(CONGESTION_PAUSE).await;
    }
}

/// Opens what was open at the full stop, and has not been asked for since. Unused, it is soon released and remembered.
async fn take_over(registry: Arc<Registry>, unreleased: Vec<(Name, Incarnation)>) {
    let (registry, context) = (&registry, &*registry.context);
    context.host.sleep_until(context.started + TAKE_OVER_AFTER).await;
    let open = |(name, owner): (Name, Incarnation)| async move {
        await_calm(registry).await;
        registry.wait_for_room_to_sweep(&name).await;
        let view = context.cluster.view();
        let is_ours = view.preferred(&name).is_some_and(|it| Some(it.incarnation) == view.me);
        let is_abandoned = view.standing(owner) == Standing::Evicted;
        if is_ours && is_abandoned && !registry.released_heads.has_released(&name) {
            let intent = Intent { purpose: Purpose::Write, ..Intent::existing(true) };
            let _ = registry.open(&name, intent, context.host.now() + OPEN_LIMIT).await;
        }
    };
    stream::iter(unreleased).for_each_concurrent(CONCURRENT_TAKEOVERS, open).await;
}
