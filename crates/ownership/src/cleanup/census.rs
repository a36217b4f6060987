//! Finding the objects that no marker leads to.
//!
//! Markers cover a PUT that lands within a bounded time. But a request can be held up for any time, and a
//! process can be frozen after any check. So once in each watch period, the node that has been a member
//! for longest lists all namespaces, and leaves a reminder wherever it finds an object that may be a
//! *stray*. A [sweep](crate::cleanup::sweep) then has the owner judge it. It does the same for a log with no
//! marker, whose owner died while the two were on their way side by side.
//!
//! The census itself deletes nothing. If a head is missing, or older than its objects, its reminder
//! only leads a sweep to report that. It leaves a namespace alone if nothing shows its head to be the latest.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use freshet_bucket::{Listed, may_be_hidden, parse_upload_note};
use freshet_cluster::{Role, View};
use freshet_model::{Error, Name};
use freshet_namespace::Context;
use freshet_storage::head::Head;
use freshet_storage::lineage::current_head::read_current_head;
use freshet_storage::lineage::floor::Floor;
use freshet_storage::list::markers::list_markers;
use freshet_storage::list::{PAGE_KEYS, cut_before, list_all, pages};
use freshet_storage::log::SEAL_BYTES;
use freshet_storage::paths::{self, Part};
use freshet_storage::position::Epoch;
use freshet_storage::retention::marker::{put_reminder, watch_period};
use freshet_storage::retention::purging::AT_ONCE;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::cleanup::sweep::Sweeper;

/// Each page of heads marks out a span of the namespaces. This many list 20,000 objects a second.
const CONCURRENT_SPANS: usize = 32;
/// Heads that are read at once, for one span and for all. The second keeps up with the listing of heads.
const READS_PER_SPAN: usize = 32;
/// Past so many of one namespace's objects, only the last entry of each epoch is kept.
const MAX_PARTS: usize = 50_000;
const CONCURRENT_READS: usize = 128;

/// A node looks this often in a period whether the census has fallen to it, or a failed one can be repeated.
const LOOKS_PER_PERIOD: u32 = 8;

/// What a listing shows of one namespace, apart from its seals.
#[derive(Default)]
struct Objects {
    parts: Vec<Part>,
    has_upload: bool,
    /// Some entries are left out, so only its owner can tell whether it has a stray.
    is_abridged: bool,
}

/// What was found in one span.
#[derive(Default)]
struct Findings {
    seen: u32,
    clean: Vec<u64>,
    has_failures: bool,
    /// The names that have markers, and whose folder the store has left out.
    hidden: Vec<Name>,
}

struct Census {
    reads: Semaphore,
    context: Arc<Context>,
    sweeper: Arc<Sweeper>,
    /// A hash of each namespace that had no stray at the last census. While its objects and the size of
    /// its head stay the same, the head is not read again.
    clean: BTreeSet<u64>,
}

pub(crate) async fn run(context: Arc<Context>, sweeper: Arc<Sweeper>) {
    let (host, settings) = (&context.host, &context.settings);
    let period = watch_period(settings.collect_within());
    let mut census = Census {
        reads: Semaphore::new(CONCURRENT_READS),
        context: context.clone(),
        sweeper,
        clean: BTreeSet::new(),
    };
    let (mut due, mut forgotten_at) = (host.now() + period, host.now());
    loop {
        host.sleep_until(due).await;
        let began = host.now();
        // A head can change and keep its size, so that is not trusted for ever.
        if began >= forgotten_at + settings.purge_within / 2 {
            (census.clean, forgotten_at) = (BTreeSet::new(), began);
        }
        let is_done = is_oldest_node(&context.cluster.view()) && census.take().await == Ok(true);
        due = if is_done { began + period } else { host.now() + period / LOOKS_PER_PERIOD };
    }
}

pub(crate) fn is_oldest_node(view: &View) -> bool {
    let nodes = view.roster.members.iter().filter(|member| member.role == Role::Node);
    view.me.is_some() && nodes.map(|node| node.incarnation).min() == view.me
}

impl Census {
    /// Whether every namespace was judged.
    async fn take(&mut self) -> Result<bool, Error> {
        let (began, mut after) = (self.context.host.now(), None);
        let take_span = |heads: Vec<Listed>| {
            let cut =
                |last: &Listed| cut_before(paths::NAMESPACES, &last.key[paths::HEADS.len()..]);
            let until = heads.get(PAGE_KEYS - 1).map(cut);
            self.take_span(heads, std::mem::replace(&mut after, until.clone()), until)
        };
        let spans = pages(&self.context.bucket, paths::HEADS, None, None).map_ok(take_span);
        let found: Vec<Findings> =
            spans.try_buffer_unordered(CONCURRENT_SPANS).try_collect().await?;
        let took = self.context.host.now() - began;
        metrics::gauge!("freshet_census_milliseconds").set(took.as_millis() as f64);
        metrics::gauge!("freshet_census_namespaces")
            .set(found.iter().map(|it| it.seen).sum::<u32>());
        self.sweeper.take_on_hidden(found.iter().flat_map(|it| &it.hidden).cloned().collect());
        let is_complete = found.iter().all(|it| !it.has_failures);
        self.clean = found.into_iter().flat_map(|it| it.clean).collect();
        Ok(is_complete)
    }

    /// Judges the namespaces between two keys. It holds one page of objects at a time.
    async fn take_span(
        &self,
        heads: Vec<Listed>,
        after: Option<String>,
        until: Option<String>,
    ) -> Result<Findings, Error> {
        let head_sizes = BTreeMap::from_iter(heads.into_iter().map(|head| (head.key, head.bytes)));
        let mut pages = pages(&self.context.bucket, paths::NAMESPACES, after, until);
        let (mut listed, mut found) = (BTreeMap::new(), Findings::default());
        let names =
            head_sizes.keys().filter_map(|it| Name::new(it.strip_prefix(paths::HEADS)?).ok());
        let mut unseen = BTreeSet::from_iter(names.filter(|it| may_be_hidden(&paths::prefix(it))));
        while let Some(page) = pages.try_next().await? {
            let shown = page.iter().filter(|it| may_be_hidden(&it.key));
            shown
                .filter_map(|it| paths::namespace_of(&it.key))
                .for_each(|it| _ = unseen.remove(&it));
            page.iter().for_each(|object| add(&mut listed, object));
            // The next page may have more of the last namespace.
            let unfinished = page.get(PAGE_KEYS - 1).and_then(|it| paths::namespace_of(&it.key));
            let whole = listed.extract_if(.., |name, _| Some(name) != unfinished.as_ref());
            let judge = |(name, objects)| {
                let head_bytes = head_sizes.get(&paths::head(&name)).copied();
                self.judge(name, objects, head_bytes)
            };
            let judged = stream::iter(Vec::from_iter(whole)).map(judge);
            for verdict in judged.buffer_unordered(READS_PER_SPAN).collect::<Vec<_>>().await {
                found.seen += 1;
                match verdict {
                    Ok(hash) => found.clean.extend(hash),
                    Err(Error::Damaged(_) | Error::Unsupported(_)) => {}
                    Err(_) => found.has_failures = true,
                }
            }
        }
        let marked = stream::iter(unseen).map(|name| self.if_marked(name));
        let marked: Vec<_> = marked.buffer_unordered(READS_PER_SPAN).try_collect().await?;
        Ok(Findings { hidden: marked.into_iter().flatten().collect(), ..found })
    }

    async fn if_marked(&self, name: Name) -> Result<Option<Name>, Error> {
        let _turn = self.reads.acquire().await;
        let markers = list_all(&self.context.bucket, &paths::markers_of(&name)).await?;
        Ok((!markers.is_empty()).then_some(name))
    }

    /// Leaves a reminder if the namespace may have a stray, and gives its hash if it has none.
    async fn judge(
        &self,
        name: Name,
        objects: Objects,
        head_bytes: Option<u64>,
    ) -> Result<Option<u64>, Error> {
        let mut hasher = DefaultHasher::new();
        let keys = Vec::from_iter(objects.parts.iter().map(|part| part.key(&name)));
        (keys, objects.has_upload, head_bytes).hash(&mut hasher);
        // A name next to a cut may have its head in another span.
        if head_bytes.is_some() && self.clean.contains(&hasher.finish()) {
            return Ok(Some(hasher.finish()));
        }
        let _turn = self.reads.acquire().await;
        let bucket = &self.context.bucket.sparing();
        let Some(saved) = read_current_head(bucket, &name).await? else {
            return self.remind(&name).await.map(|()| None);
        };
        let head = &saved.head;
        let strays = Vec::from_iter(objects.parts.iter().filter(|part| may_be_stray(head, **part)));
        let unseen = objects.is_abridged.then_some(head.epoch);
        let Some(newest) = strays.iter().map(|part| part.epoch()).max().or(unseen) else {
            if objects.has_upload {
                return self.remind(&name).await.map(|()| None);
            }
            if !objects.parts.iter().any(|it| matches!(it, Part::Log(at) if *at >= head.position)) {
                return Ok(Some(hasher.finish()));
            }
            // With none, no sweep would visit the namespace if its owner died now.
            if list_markers(&self.context.bucket, &name).await?.is_empty() {
                self.remind(&name).await?;
            }
            return Ok(None);
        };
        // The objects were listed before the head was read, so none is of a later epoch. Within an
        // epoch that has not ended, only a floor shows that the head is the latest.
        let is_open = newest == head.epoch && head.owner.is_some();
        let is_old = objects.parts.iter().any(|part| part.epoch() > head.epoch);
        // An owner can tell that from the objects' ids, unless an earlier build wrote the head.
        if is_old && head.claims.is_empty()
            || is_open && Floor::read(bucket, &name).await?.is_none()
        {
            return Ok(None);
        }
        self.remind(&name).await.map(|()| None)
    }

    /// Its key is always the same, so that a namespace which cannot be visited gathers no more.
    async fn remind(&self, name: &Name) -> Result<(), Error> {
        put_reminder(&self.context.bucket, name, Epoch(0).object_id(0), AT_ONCE).await
    }
}

fn add(listed: &mut BTreeMap<Name, Objects>, Listed { key, bytes }: &Listed) {
    let Some(name) = paths::namespace_of(key) else { return };
    match Part::parse_with_uploads(&name, key) {
        None => {}
        Some(Part::Log(_)) if *bytes == SEAL_BYTES => {}
        Some(part) => {
            let objects = listed.entry(name).or_default();
            if let (Some(Part::Log(last)), Part::Log(next)) = (objects.parts.last(), part)
                && last.epoch == next.epoch
                && objects.parts.len() >= MAX_PARTS
            {
                objects.parts.pop();
                objects.is_abridged = true;
            }
            objects.parts.push(part);
            objects.has_upload |= parse_upload_note(key).is_some();
        }
    }
}

/// An entry of an earlier epoch may lie beyond its seal.
fn may_be_stray(head: &Head, part: Part) -> bool {
    let is_of_earlier_log =
        matches!(part, Part::Log(at) | Part::Outline(at) if at.epoch != head.epoch);
    !head.needs(part) || is_of_earlier_log && !head.restore_points.keeps(part)
}
