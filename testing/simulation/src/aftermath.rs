//! What must come about once the faults have stopped: progress, purging by the documented deadline, and
//! the same answers from the bucket alone.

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
use crate::reference::{Answer, Batch, Operation, Query};
use crate::workload::Workload;
use crate::world::ms;
use crate::{Plan, wire};

/// How much longer than `purge_within` markers and receipts, which hold no row, may take to go.
const CHORES_LIMIT: Duration = ms(1_200_000);

/// The bucket's contents at one moment.
type Objects = BTreeMap<String, Bytes>;

/// Each namespace's rows, as `(born, id)`.
type Marks = BTreeMap<String, BTreeSet<(u64, u64)>>;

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
        assert!(is_needed || is_stray(client, key), "garbage: no head names {key}");
    }
}

/// The deadline in `docs/guarantees.md`, counted from the deletion or from the end of the last fault.
pub fn purge_deadline(settings: &Settings) -> Duration {
    settings.purge_within + settings.grace * 3 + ms(60_000)
}

/// Where processes have different settings, a row may be left to the one that takes longest.
fn latest_purge_deadline(plan: &Plan) -> Duration {
    let purge_within = plan.greatest(|settings| settings.purge_within);
    let grace = plan.greatest(|settings| settings.grace);
    purge_deadline(&Settings { purge_within, grace, ..Settings::default() })
}

/// Sends nothing until the deadline, and only then asks which rows should have been in the bucket.
async fn check_unprompted_purge(workload: &Workload) {
    let client = &workload.client;
    sleep(latest_purge_deadline(&client.fleet.plan)).await;
    let objects = client.fleet.world.storage.plain_contents();
    // A process that was started without a disk cannot clean up after one that had it.
    let has_disk = |node: Node| node.namespaces().cache_load().disk.capacity_bytes > 0;
    let running =
        client.fleet.addresses().filter(|it| client.fleet.node(*it).is_some_and(has_disk));
    let dead_files = Vec::from_iter(running.flat_map(|it| dead_cache_files(&client.fleet, it)));
    let live = read_everything(workload).await;
    if let Some(garbage) = find_stale_rows(client, &objects, &live) {
        panic!("garbage: at the deadline, with no request since the faults, {garbage}");
    }
    assert!(dead_files.is_empty(), "garbage: at the deadline, cache disks hold {dead_files:?}");
    metrics::counter!("unprompted purges").increment(1);
}

/// Call it once receipts have expired. Nothing but the row that it deletes then brings a sweep back to a
/// namespace that is released.
async fn check_purge_of_a_last_row(workload: &Workload, live: &Marks) {
    let client = &workload.client;
    for namespace in &workload.namespaces {
        let Some(&(_, id)) = live[namespace].first() else { continue };
        let delete = Operation::Write(Batch { deletes: vec![id], ..workload.empty_batch() });
        // With no key, it leaves no receipt.
        client.try_once(client.any_node(), namespace, delete, CALM_PATIENCE).await;
    }
    check_unprompted_purge(workload).await;
}

async fn read_everything(workload: &Workload) -> Marks {
    let (client, read) = (&workload.client, Operation::Read(Query::All));
    let mut marks = Marks::new();
    for namespace in &workload.namespaces {
        client.perform(namespace, Operation::Listed).await;
        let live = marks.entry(namespace.clone()).or_default();
        if let Answer::Rows(rows) = client.perform(namespace, read.clone()).await {
            live.extend(rows.iter().map(|(id, row)| (row.born, *id)));
        }
    }
    let frozen = workload.frozen.lock().clone();
    for (namespace, contents) in frozen {
        let (answer, _) = client.insist(0, &namespace, &read).await;
        assert_eq!(answer, read.apply(&mut Some(contents.clone())), "`{namespace}` changed");
        marks.insert(namespace, contents.rows.iter().map(|(id, row)| (row.born, *id)).collect());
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
        let is_chore = |key: &&String| {
            key.starts_with("chores/") || key.contains("/receipts/") && !is_stray(client, key)
        };
        let chore = objects.keys().find(is_chore).filter(|_| is_thorough);
        let (garbage, limit) = match (find_stale_rows(client, &objects, live), chore) {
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
fn find_stale_rows(client: &Client, objects: &Objects, live: &Marks) -> Option<String> {
    let (mut unseen, mut findings) = (live.clone(), Vec::new());
    let mut objects: Vec<_> = objects.iter().collect();
    // Strays come last, so that a copy in one is not held against the segment in use.
    objects.sort_by_key(|(key, _)| is_stray(client, key));
    for (key, body) in objects {
        let Some(unseen) = unseen.get_mut(owner(key)) else { continue };
        let mut marks = BTreeSet::from_iter(wire::marks(body));
        marks.retain(|mark| !(key.contains("/segments/") && unseen.remove(mark)));
        if is_stray(client, key) {
            continue;
        }
        let (copies, dead): (Vec<_>, Vec<_>) =
            marks.into_iter().partition(|mark| live[owner(key)].contains(mark));
        if !dead.is_empty() {
            findings.push(format!("{key} still holds the dead rows {dead:?}"));
        }
        if !copies.is_empty() {
            findings.push(format!("{key} holds spare copies of the live rows {copies:?}"));
        }
    }
    for (namespace, marks) in unseen.iter().filter(|(_, marks)| !marks.is_empty()) {
        findings.push(format!("no segment of `{namespace}` holds rows {marks:?}"));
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

/// Collection assumes that a PUT lands within a documented time or never. Runs break that on
/// purpose, to show that it costs no answer; what it may cost is that one object's space.
fn is_stray(client: &Client, key: &str) -> bool {
    let limit = (client.fleet.plan.settings.purge_within / 4).max(ms(10_000));
    client.fleet.world.storage.is_stray(key, limit)
}

/// The namespace that an object belongs to.
fn owner(key: &str) -> &str {
    key.strip_prefix("namespaces/").and_then(|rest| rest.split('/').next()).unwrap_or("")
}
