//! What must come about once the faults have stopped: progress, purging by the documented deadline, and
//! the same answers from the bucket alone.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use freshet_cache::FileName;
use freshet_namespace::Settings;
use freshet_server::Node;
use freshet_storage::head::Head;
use freshet_storage::paths;
use tokio::time::sleep;

use crate::client::{CALM_PATIENCE, Client};
use crate::fleet::Fleet;
use crate::reference::{Answer, Batch, Operation, Query, Row};
use crate::versions::{self, Mark, Version, Versions};
use crate::workload::Workload;
use crate::world::ms;
use crate::{Plan, wire};

/// How much longer than `purge_within` markers and receipts, which hold no row, may take to go.
const CHORES_LIMIT: Duration = ms(1_200_000);

/// Merges that are running at the deadline must all have ended this long after it.
const MERGING_LIMIT: Duration = ms(180_000);
/// Merging has ended once it has left no trace for this long.
const PAUSE_BETWEEN_MERGES: Duration = ms(10_000);
/// Ample for the request that deletes a replaced segment.
const DELETION_LIMIT: Duration = ms(1_000);

/// The bucket's contents at one moment.
type Objects = BTreeMap<String, Bytes>;

/// Each namespace's rows.
type Marks = BTreeMap<String, BTreeMap<Mark, Version>>;

pub(crate) async fn check(workload: &Workload) {
    let client = &workload.client;
    let (fleet, world) = (&client.fleet, &client.fleet.world);
    fleet.settle().await;
    // A request would open its namespace, and so do the sweep's work. The other runs show instead that
    // requests succeed straight after the faults.
    if world.dice.chance(0.5) {
        check_unprompted_purge(workload).await;
    }
    for namespace in &workload.namespaces {
        if world.dice.chance(0.5) {
            let batch = Batch { upserts: vec![0], ..workload.empty_batch() };
            client.perform(namespace, Operation::Write(batch)).await;
        }
        if world.dice.chance(0.5) {
            client.await_index(namespace).await;
        }
    }
    let mut marks = read_everything(workload).await;
    client.check();
    // Receipts, and so chores, last for minutes, which only some runs sit through.
    let is_thorough = world.dice.chance(0.1);
    while let Err(garbage) = await_collection(client, &marks, is_thorough).await {
        // A write of unknown outcome may have taken effect after the read. Nothing else excuses it,
        // and the history, which gets this read too, must explain the difference.
        let earlier = std::mem::replace(&mut marks, read_everything(workload).await);
        assert!(marks != earlier, "garbage: {garbage}");
    }

    if is_thorough {
        check_purge_of_a_last_row(workload, &marks).await;
    }

    // A namespace ages only while it has an owner.
    let settings = &fleet.plan.settings;
    let stays_open = settings.idle_release > settings.idempotency_window;
    if !is_thorough && world.dice.chance(if stays_open { 0.8 } else { 0.05 }) {
        workload.check_receipts_at_the_end_of_their_window().await;
    }
    fleet.replace_all().await;
    world.storage.take_requests();
    read_everything(workload).await;
    workload.search_every_index().await;
    client.check();
    if is_thorough {
        check_that_heads_and_segments_agree(client, &marks);
    }
}

/// Call it after a cold read of every row, which opens the segments of each head at that moment.
fn check_that_heads_and_segments_agree(client: &Client, namespaces: &Marks) {
    let storage = &client.fleet.world.storage;
    let read = BTreeSet::from_iter(storage.take_requests().into_iter().map(|it| it.key));
    // A copy of a segment shares cached blocks with its original, and so may not have been read.
    let named = BTreeSet::from_iter(namespaces.keys().flat_map(|it| storage.named_segments(it)));
    let objects = storage.objects.contents();
    if let Some(lost) = named.iter().find(|key| !objects.contains_key(*key)) {
        panic!("a head names {lost}, which is not in the bucket");
    }
    let is_segment = |key: &&String| key.contains("/segments/");
    for key in objects.keys().filter(is_segment).filter(|key| namespaces.contains_key(owner(key))) {
        let is_needed = read.contains(key) || named.contains(key);
        assert!(is_needed, "garbage: no head names {key}");
    }
}

/// The deadline in `docs/operating/deleted-data.md`, counted from the deletion or from the end of the last fault.
pub fn purge_deadline(settings: &Settings) -> Duration {
    let retained = settings.retention.filter(|it| !it.is_zero());
    let retained = retained.map(|it| it + it / 16 + settings.collect_within() / 4);
    settings.purge_within + settings.grace * 3 + ms(60_000) + retained.unwrap_or_default()
}

/// Where processes have different settings, a row may be left to the one that takes longest.
fn latest_purge_deadline(plan: &Plan) -> Duration {
    let purge_within = plan.greatest(|settings| settings.purge_within);
    let grace = plan.greatest(|settings| settings.grace);
    purge_deadline(&Settings { purge_within, grace, ..plan.settings.clone() })
}

/// Sends nothing until the deadline, and only then asks which rows should have been in the bucket.
async fn check_unprompted_purge(workload: &Workload) {
    let client = &workload.client;
    sleep(latest_purge_deadline(&client.fleet.plan)).await;
    let objects = client.fleet.world.storage.plain_contents();
    let files = unnamed_cache_files(&client.fleet);
    let in_merges = await_running_merges(client, &objects).await;
    let live = read_everything(workload).await;
    if let Some(garbage) = find_stale_rows(&objects, &live, &in_merges) {
        panic!("garbage: at the deadline, with no request since the faults, {garbage}");
    }
    if let Some(garbage) = find_stale_files(&client.fleet, &files, &live) {
        panic!("garbage: at the deadline, {garbage}");
    }
    metrics::counter!("unprompted purges").increment(1);
}

/// The files of running nodes whose segments no head names.
fn unnamed_cache_files(fleet: &Fleet) -> Vec<FileName> {
    // A process that was started without a disk cannot clean up after one that had it.
    let has_disk = |node: Node| node.namespaces().cache_load().disk.capacity_bytes > 0;
    let running = fleet.addresses().filter(|it| fleet.node(*it).is_some_and(has_disk));
    running.flat_map(|address| dead_cache_files(fleet, address)).collect()
}

/// A merge may just have replaced the segment of one of the `files`. That excuses the file only if
/// every row of the segment is live, in that very version. The whole segment is judged, since an index's
/// file holds the values of rows without their records.
fn find_stale_files(fleet: &Fleet, files: &[FileName], live: &Marks) -> Option<String> {
    files.iter().find_map(|file| {
        let live = live.get(file.namespace.as_str())?;
        let Some(held) = fleet.world.storage.versions_in(file.segment) else {
            return Some(format!("the cached {file:?} is of no segment that was uploaded"));
        };
        let stale = stale_versions(&held, live);
        (!stale.is_empty()).then(|| format!("the cached {file:?} is of a segment with {stale:?}"))
    })
}

/// The rows among those `held` that have been deleted or overwritten.
fn stale_versions(held: &Versions, live: &BTreeMap<Mark, Version>) -> Vec<Mark> {
    let is_live =
        |mark, version: &Option<Version>| version.is_some() && live.get(mark) == version.as_ref();
    held.iter().filter(|(mark, version)| !is_live(mark, version)).map(|(mark, _)| *mark).collect()
}

/// The segments among `objects`, the bucket's contents at this moment, that only a merge keeps there:
/// outputs that go on to be published, inputs whose grace period has yet to end, and outputs that are
/// abandoned and then deleted, if they landed too lately for their own deadline to have come.
///
/// A merge holds live rows twice, and with a tiny indexer merges that only save later queries some work
/// can follow one another past any deadline. So this waits for them to end, and sends nothing.
async fn await_running_merges(client: &Client, objects: &Objects) -> BTreeSet<String> {
    let (world, storage) = (&client.fleet.world, &client.fleet.world.storage);
    let unnamed = |objects: &Objects| {
        let segments = objects.keys().filter(|it| it.contains("/segments/"));
        let unnamed = segments.filter(|key| !storage.named_segments(owner(key)).contains(key));
        BTreeSet::from_iter(unnamed.cloned())
    };
    let grace = client.fleet.plan.greatest(|settings| settings.grace);
    let (began, mut suspects) = (world.now(), unnamed(objects));
    let mut last_seen = began;
    while !suspects.is_empty() && world.now() < last_seen + PAUSE_BETWEEN_MERGES {
        if world.now() > began + MERGING_LIMIT {
            // Something has leaked, or the merges go in circles. Nothing is excused.
            return BTreeSet::new();
        }
        sleep(ms(100)).await;
        if !unnamed(&storage.objects.contents()).is_empty() {
            last_seen = world.now();
        }
    }
    let replaced_since = began.saturating_sub(grace * 9 / 8 + DELETION_LIMIT);
    let landed_since = began.saturating_sub(latest_purge_deadline(&client.fleet.plan));
    suspects.retain(|key| {
        storage.was_named_since(owner(key), key, replaced_since)
            || storage.is_unpublished_since(owner(key), key, landed_since)
    });
    metrics::counter!("segments in merges at the deadline").increment(suspects.len() as u64);
    suspects
}

/// Call it once receipts have expired. Nothing but the row that it deletes then brings a sweep back to a
/// namespace that is released.
async fn check_purge_of_a_last_row(workload: &Workload, live: &Marks) {
    let client = &workload.client;
    for namespace in &workload.namespaces {
        let Some(&(_, id)) = live[namespace].keys().next() else { continue };
        let delete = Operation::Write(Batch { deletes: vec![id], ..workload.empty_batch() });
        client.try_once(client.any_node(), namespace, delete, CALM_PATIENCE).await;
    }
    check_unprompted_purge(workload).await;
}

async fn read_everything(workload: &Workload) -> Marks {
    let (client, read) = (&workload.client, Operation::Read(Query::All));
    let mut marks = Marks::new();
    let entry = |id: &u64, row: &Row| ((row.born, *id), Version::of(row));
    for namespace in &workload.namespaces {
        client.perform(namespace, Operation::Listed).await;
        let live = marks.entry(namespace.clone()).or_default();
        if let Answer::Rows(rows) = client.perform(namespace, read.clone()).await {
            live.extend(rows.iter().map(|(id, row)| entry(id, row)));
        }
    }
    let frozen = workload.frozen.lock().clone();
    for (namespace, contents) in frozen {
        let (answer, _) = client.insist(0, &namespace, &read).await;
        assert_eq!(answer, read.apply(&mut Some(contents.clone())), "`{namespace}` changed");
        marks.insert(namespace, contents.rows.iter().map(|(id, row)| entry(id, row)).collect());
    }
    marks
}

/// With no further request, the rows must be right by the deadline, and stay so while chores end.
async fn await_collection(client: &Client, live: &Marks, is_thorough: bool) -> Result<(), String> {
    let (world, plan) = (&client.fleet.world, &client.fleet.plan);
    let deadline = world.now() + latest_purge_deadline(plan);
    let chores_end = world.now() + plan.greatest(|settings| settings.purge_within) + CHORES_LIMIT;
    loop {
        let objects = world.storage.plain_contents();
        let is_chore = |key: &&String| key.starts_with("chores/") || key.contains("/receipts/");
        let chore = objects.keys().find(is_chore).filter(|_| is_thorough);
        let mut in_merges = BTreeSet::new();
        if world.now() >= deadline {
            in_merges = await_running_merges(client, &objects).await;
        }
        let (garbage, limit) = match (find_stale_rows(&objects, live, &in_merges), chore) {
            (Some(garbage), _) => (garbage, deadline),
            (None, Some(key)) => (format!("{key} is still there"), chores_end),
            (None, None) => return Ok(()),
        };
        if world.now() >= limit {
            return Err(garbage);
        }
        sleep(ms(2_000).min(limit - world.now())).await;
    }
}

/// The bucket must hold each live row once, in a segment, and no trace of any other row. Gives every
/// way in which it does not, a line each, so that a harmless finding cannot hide a deleted row.
/// The segments that are `in_merges` may hold the live versions of rows again, but nothing else.
fn find_stale_rows(
    objects: &Objects,
    live: &Marks,
    in_merges: &BTreeSet<String>,
) -> Option<String> {
    let (mut unseen, mut findings) = (live.clone(), Vec::new());
    let mut objects: Vec<_> = objects.iter().collect();
    // Those that may hold copies come last, so that none is held against the segment in use.
    objects.sort_by_key(|(key, _)| in_merges.contains(*key));
    for (key, body) in objects {
        let Some(unseen) = unseen.get_mut(owner(key)) else { continue };
        let mut marks = BTreeSet::from_iter(wire::marks(body));
        if key.contains("/segments/") {
            let mut overwritten = stale_versions(&versions::in_segment(body), &live[owner(key)]);
            overwritten.retain(|mark| live[owner(key)].contains_key(mark));
            if !overwritten.is_empty() {
                findings.push(format!("{key} still holds old versions of {overwritten:?}"));
            }
            marks.retain(|mark| unseen.remove(mark).is_none());
        }
        let (copies, dead): (Vec<_>, Vec<_>) =
            marks.into_iter().partition(|mark| live[owner(key)].contains_key(mark));
        if !dead.is_empty() {
            findings.push(format!("{key} still holds the dead rows {dead:?}"));
        }
        if !copies.is_empty() && !in_merges.contains(key) {
            findings.push(format!("{key} holds spare copies of the live rows {copies:?}"));
        }
    }
    for (namespace, marks) in unseen.iter().filter(|(_, marks)| !marks.is_empty()) {
        findings.push(format!("no segment of `{namespace}` holds rows {:?}", marks.keys()));
    }
    (!findings.is_empty()).then(|| findings.join("\n"))
}

/// The files on the cache disk at `address` whose segments no head names.
pub fn dead_cache_files(fleet: &Fleet, address: usize) -> Vec<FileName> {
    let is_named = |file: &FileName| {
        let head = fleet.world.storage.read(&paths::head(&file.namespace));
        let head = head.map(|body| Head::decode(&body).expect("heads are sound"));
        head.iter().flat_map(Head::segments).any(|segment| segment.contents == file.segment)
    };
    fleet.disk(address).files().into_iter().filter(|file| !is_named(file)).collect()
}

/// The namespace that an object belongs to.
fn owner(key: &str) -> &str {
    key.strip_prefix("namespaces/").and_then(|rest| rest.split('/').next()).unwrap_or("")
}
