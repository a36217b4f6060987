//! Loading what a waiting request lacks: everything at once, from the fastest tier that has it.
//!
//! All that is on disk is read in one batch, across segments. Everything read is verified, from
//! disk as from the bucket, and what the disk fails to supply comes from the bucket instead.
//!
//! A request first waits for its turn in the devices' [queues](freshet_bucket::queue). Whenever a part of its
//! namespace reaches a faster tier meanwhile, it looks again, and may then need no turn at all.
//! A query's wait is [limited](crate::patience).
//!
//! Records are not admitted to memory: the next query will want others, and they would only push
//! out the index blocks that every query reads. The exception is a [dry run](dry_run).

use std::collections::BTreeMap;
use std::ops::{Add, Range};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::queue::{Cost, Permit, Priority, Ticket};
use freshet_bucket::read_cost;
use freshet_format::{Block, BlockKey, BlockRef, Damaged, ObjectId, RecordRef};
use freshet_host::Instant;
use futures::future::{BoxFuture, try_join, try_join_all};
use tokio::sync::oneshot;

use crate::entry::Entry;
use crate::fetched::{Blocks, FetchError, Fetched};
use crate::holdings::Arrival;
use crate::part::{FileName, Part, length};
use crate::patience::{Patience, Unbegun};
use crate::read::{Accepted, Read, Run, verify};
use crate::runs::{BUCKET_GAP_BYTES, disk_runs, runs, span};
use crate::single_flight::{Load, Offer, Wanted};
use crate::tiers::count_loaded;
use crate::view::SegmentView;

/// A drive that cannot keep up leaves its excess to the bucket, which answers sooner than this.
const MAX_DISK_QUEUEING: Duration = Duration::from_millis(500);
/// A dry run only saves time, which it no longer does after this long.
const DRY_RUN_PATIENCE: Duration = Duration::from_secs(1);
/// An audit wants thousands of rows. Sent at once, they would be ahead of every query in the drive.
const UNHURRIED_RECORDS: usize = 16;
/// Whole blocks of rows are sixty times as large, and the drive takes a query's time over this many.
const UNHURRIED_BLOCKS: usize = 2;

/// How often one read follows a segment to a new key.
const MAX_NEWER_COPIES: usize = 4;

/// Blocks or records of one part of one segment, in order.
struct Group {
    segment: ObjectId,
    part: Part,
    /// Where to read them, if not in the bucket.
    file: Option<Arc<FileName>>,
    are_records: bool,
    /// Set if a fill is bringing the whole part to a faster tier.
    arrival: Option<Arc<Arrival>>,
    pieces: Vec<BlockRef>,
}

/// A request's leave to read its groups. Blocks in the bucket are left out, since their
/// [loads](load) are shared and queue by themselves.
struct Permits {
    /// Without this, what is on disk is read from the bucket.
    disk: Option<Permit>,
    bucket: Option<Permit>,
}

/// The blocks and records, both sorted, in one parallel round.
pub(crate) async fn fetch(
    entry: &Arc<Entry>,
    blocks: &[(ObjectId, BlockRef)],
    records: &[(ObjectId, RecordRef)],
    patience: Option<Duration>,
) -> Result<Fetched, FetchError> {
    read_in_turn(entry, patience, |at_hand| locate(entry, blocks, records, at_hand)).await
}

/// As [`fetch`], from memory and the disk alone. No client waits for it, so it hurries no fill, and
/// reads a little at a time.
pub(crate) async fn fetch_cached(
    entry: &Arc<Entry>,
    blocks: &[(ObjectId, BlockRef)],
    records: &[(ObjectId, RecordRef)],
) -> Result<Fetched, FetchError> {
    let mut fetched = Fetched::default();
    let of_blocks = blocks.chunks(UNHURRIED_BLOCKS).map(|blocks| (blocks, &[][..]));
    let of_records = records.chunks(UNHURRIED_RECORDS).map(|records| (&[][..], records));
    let batches: Vec<_> = of_blocks.chain(of_records).collect();
    for (blocks, records) in batches {
        let groups = locate(entry, blocks, records, &mut fetched.blocks);
        if groups.iter().any(|group| group.file.is_none()) {
            return Err(FetchError::not_cached());
        }
        let Some(cost) = disk_cost(groups.iter()) else { continue };
        let queue = &entry.tiers.disk_queue;
        let _permit = queue.enter(Priority::Deferrable, queue.ticket(0), cost).await;
        let (found, lost) = read_disk(entry, groups).await;
        if !lost.is_empty() {
            return Err(FetchError::not_cached());
        }
        fetched.blocks.extend(found);
    }
    Ok(fetched)
}

/// As [`fetch`], for a query that is about to be run again. What it reads from the bucket is shared
/// and kept, records included, or the second run would pay the same round trip.
pub(crate) async fn dry_run(
    entry: &Arc<Entry>,
    blocks: &[(ObjectId, BlockRef)],
    records: &[(ObjectId, RecordRef)],
) -> Result<Fetched, FetchError> {
    let locate_as_blocks = |at_hand: &mut Blocks| {
        let mut groups = locate(entry, blocks, records, at_hand);
        groups.iter_mut().for_each(|group| group.are_records &= group.file.is_some());
        groups
    };
    read_in_turn(entry, Some(DRY_RUN_PATIENCE), locate_as_blocks).await
}

/// As [`fetch`], on this thread, if that takes only one batch of reads which can start at once.
pub(crate) fn fetch_in_place(
    entry: &Entry,
    blocks: &[(ObjectId, BlockRef)],
    records: &[(ObjectId, RecordRef)],
    max_waiting: usize,
) -> Option<Fetched> {
    let mut fetched = Fetched::default();
    let groups = locate(entry, blocks, records, &mut fetched.blocks);
    if groups.iter().any(|group| group.file.is_none()) {
        return None;
    }
    note_misses(&groups);
    let Some(cost) = disk_cost(groups.iter()) else { return Some(fetched) };
    let _permit = entry.tiers.disk_queue.try_enter(priority(groups.iter()), cost)?;
    let found = entry.tiers.disk.read_in_place(&disk_reads(&groups), max_waiting)?;
    count_loaded("disk", cost.bytes);
    entry.disk_reads.fetch_add(found.len() as u64, Ordering::Relaxed);
    let (found, lost) = sort_out(entry, groups, found);
    fetched.blocks.extend(found);
    lost.is_empty().then_some(fetched)
}

async fn read_in_turn(
    entry: &Arc<Entry>,
    patience: Option<Duration>,
    locate: impl Fn(&mut Blocks) -> Vec<Group>,
) -> Result<Fetched, FetchError> {
    let patience = Patience::new(&entry.tiers.host, patience);
    let mut filled = entry.filled.subscribe();
    let disk_ticket = entry.tiers.disk_queue.ticket(0);
    let bucket_ticket = entry.tiers.bucket_queue.ticket(0);
    let disk_deadline = entry.tiers.host.now() + MAX_DISK_QUEUEING;
    loop {
        let mut fetched = Fetched::default();
        let groups = locate(&mut fetched.blocks);
        note_misses(&groups);
        let turn = async {
            // In this order, so that no turn at the disk is held while waiting for the bucket.
            let bucket = enter_bucket(entry, bucket_ticket, patience, &groups).await?;
            let entering = enter_disk(entry, disk_ticket, disk_deadline, patience, &groups);
            Ok::<_, FetchError>(Permits { disk: entering.await?, bucket })
        };
        let permits = tokio::select! {
            biased;
            permits = turn => permits?,
            _ = filled.changed() => continue,
        };
        return read(entry, groups, permits, patience.renewed(), fetched).await;
    }
}

fn note_misses(groups: &[Group]) {
    groups.iter().flat_map(|group| &group.arrival).for_each(|arrival| arrival.note_miss());
}

/// Waits until those of the groups that are on disk may be read, if there are any, or until `deadline`.
async fn enter_disk(
    entry: &Entry,
    ticket: Ticket,
    deadline: Instant,
    patience: Patience<'_>,
    groups: &[Group],
) -> Result<Option<Permit>, FetchError> {
    let groups = groups.iter().filter(|group| group.file.is_some());
    let Some(cost) = disk_cost(groups.clone()) else { return Ok(None) };
    let priority = priority(groups);
    let entering = entry.tiers.disk_queue.enter(priority, ticket, cost);
    // Such reads wait on purpose, for a fill.
    if priority == Priority::Deferrable {
        return patience
            .deferred()
            .wait_for(&entry.tiers.lines.deferred_at_disk, entering)
            .await
            .map(Some);
    }
    Ok(entry.tiers.host.until(deadline, entering).await.ok())
}

/// Waits until the records that are only in the bucket may be read, if there are any. Only this refuses
/// them: if their line is too long, or a throttle would hold them up.
async fn enter_bucket(
    entry: &Entry,
    ticket: Ticket,
    patience: Patience<'_>,
    groups: &[Group],
) -> Result<Option<Permit>, FetchError> {
    let groups = groups.iter().filter(|group| group.file.is_none() && group.are_records);
    let runs = groups.clone().flat_map(|group| runs(&group.pieces, BUCKET_GAP_BYTES));
    let Some(cost) = runs.map(|run| read_cost(length(&span(run)))).reduce(Cost::add) else {
        return Ok(None);
    };
    let priority = priority(groups);
    let (patience, line) = match priority {
        Priority::Deferrable => (patience.deferred(), &entry.tiers.lines.deferred_at_bucket),
        _ => (patience, &entry.tiers.lines.records),
    };
    let permit = patience.wait_for(line, entry.tiers.bucket_queue.enter(priority, ticket, cost));
    let permit = permit.await?;
    // A query's records are admitted together, or its own reads would get it refused.
    if priority == Priority::Records {
        entry.tiers.bucket.admit(priority).map_err(|_| FetchError::Crowded)?;
    }
    Ok(Some(permit))
}

fn disk_cost<'a>(groups: impl Iterator<Item = &'a Group>) -> Option<Cost> {
    let runs = groups.flat_map(|group| disk_runs(&group.pieces));
    runs.map(|run| Cost::of_bytes(length(&span(run)))).reduce(Cost::add)
}

fn priority<'a>(mut groups: impl Iterator<Item = &'a Group> + Clone) -> Priority {
    if groups.clone().all(Group::is_kept) {
        Priority::Blocks
    } else if groups.all(|group| group.arrival.as_ref().is_some_and(|it| it.is_soon)) {
        Priority::Deferrable
    } else {
        Priority::Records
    }
}

impl Group {
    /// Whether it goes into the block cache when it is read from disk. Whole blocks of rows are read
    /// by scans, which the disk serves well enough.
    fn is_kept(&self) -> bool {
        self.part != Part::Rows && !self.are_records
    }
}

/// Adds the groups to `fetched`.
async fn read(
    entry: &Arc<Entry>,
    groups: Vec<Group>,
    permits: Permits,
    patience: Patience<'_>,
    mut fetched: Fetched,
) -> Result<Fetched, FetchError> {
    let (on_disk, in_bucket): (Vec<_>, _) = groups.into_iter().partition(|it| it.file.is_some());
    let from_disk = async {
        let (found, mut lost) = match permits.disk {
            Some(_permit) => read_disk(entry, on_disk).await,
            None => (Vec::new(), on_disk),
        };
        lost.iter_mut().for_each(|group| group.file = None);
        let permit =
            enter_bucket(entry, entry.tiers.bucket_queue.ticket(0), patience, &lost).await?;
        Ok((found, read_bucket(entry, lost, permit, patience).await?))
    };
    let ((found, replaced), from_bucket) =
        try_join(from_disk, read_bucket(entry, in_bucket, permits.bucket, patience)).await?;
    fetched.blocks.extend(found);
    fetched.add_from_bucket(replaced);
    fetched.add_from_bucket(from_bucket);
    Ok(fetched)
}

/// Every block in some whole-block ranges, whose boundaries are not yet known, in one round trip.
/// A segment whose index is cached is skipped: there is no round trip to save.
pub(crate) async fn read_ahead(
    entry: &Arc<Entry>,
    ranges: Vec<(ObjectId, Range<u64>)>,
) -> Result<Fetched, FetchError> {
    let (mut fetched, mut loads) = (Fetched::default(), Vec::new());
    for (object, mut range) in ranges {
        if entry.view().segments.get(&object).is_some_and(SegmentView::is_searchable) {
            continue;
        }
        fetched.blocks.extend(take_at_hand(entry, object, &mut range));
        if !range.is_empty() {
            let (wanted, start) = (Wanted::Range(object, range.clone()), range.start);
            let split = move |body: &[u8]| Block::split(BlockKey { object, offset: start }, body);
            let load = |offer| load(entry, object, range, offer, Unbegun::default(), split);
            let mut table = entry.loads.lock();
            loads.push(table.join(&wanted).unwrap_or_else(|| table.start(vec![wanted], load)).1);
        }
    }
    try_join_all(loads).await?.into_iter().for_each(|blocks| fetched.add_from_bucket(blocks));
    Ok(fetched)
}

/// Takes from the front of `range` the blocks that are in memory.
pub(crate) fn take_at_hand(entry: &Entry, object: ObjectId, range: &mut Range<u64>) -> Blocks {
    let mut blocks = Vec::new();
    while !range.is_empty() {
        let key = BlockKey { object, offset: range.start };
        let Some(block) = entry.peek(key) else { break };
        range.start =
            BlockRef { offset: key.offset, payload_bytes: block.len() as u32 }.range().end;
        blocks.push((key, block));
    }
    blocks
}

/// Groups what is wanted by where it is. What has come into memory meanwhile goes to `at_hand`.
fn locate(
    entry: &Entry,
    blocks: &[(ObjectId, BlockRef)],
    records: &[(ObjectId, RecordRef)],
    at_hand: &mut Blocks,
) -> Vec<Group> {
    let view = entry.view();
    let blocks = blocks.iter().map(|(object, block)| (*object, *block, None));
    let records = records.iter().map(|(object, it)| (*object, it.block, Some(it.record)));
    let mut groups = BTreeMap::new();
    // Without the disk, rows come from the bucket, and their whole blocks are then kept like any others.
    let is_disk_readable = entry.tiers.disk.is_readable();
    for (object, block, record) in blocks.chain(records) {
        let (key, segment) = (block.key(object), view.segments.get(&object));
        let is_unkept =
            is_disk_readable && segment.is_some_and(|it| it.unkept().contains(&key.offset));
        let mapped = || segment.and_then(|segment| segment.mapped_block(block.offset));
        if !is_unkept && let Some(found) = mapped().or_else(|| entry.peek_loose(key)) {
            at_hand.push((key, found));
            continue;
        }
        let part = segment.map_or(Part::Index, |segment| segment.part_at(block.offset));
        let file = segment.and_then(|segment| segment.part(part).file.as_ref());
        let is_within =
            |file: Range<u64>| file.start <= block.offset && block.range().end <= file.end;
        let file = file.filter(|file| is_within(file.range()));
        // From the bucket, a block of the index costs no more requests than its records would,
        // and can be kept for the next query.
        let record = record.filter(|_| part == Part::Rows || file.is_some());
        let prefetched = record.filter(|_| file.is_none()).map(|record| record.key(object));
        if let Some(found) = prefetched.and_then(|key| Some((key, entry.peek_loose(key)?))) {
            at_hand.push(found);
            continue;
        }
        let are_records = record.is_some();
        let new = || Group {
            segment: object,
            part,
            file: file.cloned(),
            are_records,
            arrival: segment.and_then(|segment| segment.part(part).arrival.clone()),
            pieces: Vec::new(),
        };
        let group = groups.entry((object, part, are_records, file.is_some())).or_insert_with(new);
        group.pieces.push(record.unwrap_or(block));
    }
    let mut groups: Vec<Group> = groups.into_values().collect();
    for Group { pieces, .. } in &mut groups {
        pieces.sort_unstable();
        pieces.dedup();
    }
    groups
}

fn disk_reads(groups: &[Group]) -> Vec<Read> {
    let mut reads = Vec::with_capacity(groups.iter().map(|group| group.pieces.len()).sum());
    for Group { file, pieces, .. } in groups {
        let file = file.as_ref().expect("these groups are on disk");
        reads.extend(disk_runs(pieces).map(|run| Read::of_run(file.clone(), run)));
    }
    reads
}

/// What the disk holds intact, and the groups that it failed to supply.
async fn read_disk(entry: &Entry, groups: Vec<Group>) -> (Blocks, Vec<Group>) {
    let reads = disk_reads(&groups);
    if reads.is_empty() {
        return Default::default();
    }
    let (tiers, bytes) = (&entry.tiers, reads.iter().map(|read| length(&read.range)).sum());
    let Some(found) = tiers.disk.read(reads).await else { return (Vec::new(), groups) };
    count_loaded("disk", bytes);
    entry.disk_reads.fetch_add(found.len() as u64, Ordering::Relaxed);
    sort_out(entry, groups, found)
}

/// Tells the groups that were `found` whole from those whose file must be given up.
fn sort_out(
    entry: &Entry,
    groups: Vec<Group>,
    found: Vec<Option<Accepted>>,
) -> (Blocks, Vec<Group>) {
    let mut intact = Vec::with_capacity(groups.iter().map(|group| group.pieces.len()).sum());
    let mut lost = Vec::new();
    let mut found = found.into_iter();
    for group in groups {
        let start = intact.len();
        let of_group = found.by_ref().take(disk_runs(&group.pieces).count());
        intact.extend(of_group.filter_map(|it| it?.into_blocks()).flatten());
        let wanted = group.pieces.iter().map(|piece| piece.key(group.segment));
        if !intact[start..].iter().map(|(key, _)| *key).eq(wanted) {
            intact.truncate(start);
            group.file.iter().for_each(|file| entry.lose(file));
            lost.push(group);
        } else if group.is_kept() {
            entry.admit(&intact[start..]);
        }
    }
    (intact, lost)
}

/// `permit` is for the records.
async fn read_bucket(
    entry: &Arc<Entry>,
    groups: Vec<Group>,
    permit: Option<Permit>,
    patience: Patience<'_>,
) -> Result<Blocks, FetchError> {
    let unbegun = Unbegun::default();
    let (mut loads, mut of_records) = (Vec::new(), Vec::new());
    for mut group in groups {
        loads.extend(share_loads(entry, &mut group, &unbegun));
        of_records.extend(group.are_records.then_some(group));
    }
    let loads = patience.wait_for_loads(&entry.tiers.lines.blocks, try_join_all(loads), &unbegun);
    let (blocks, records) = try_join(loads, read_records(entry, &of_records, permit)).await?;
    Ok(blocks.into_iter().chain(records).flatten().collect())
}

async fn read_records(
    entry: &Entry,
    groups: &[Group],
    permit: Option<Permit>,
) -> Result<Vec<Blocks>, FetchError> {
    let Some(permit) = &permit else {
        assert!(groups.is_empty(), "records are read from the bucket only in turn");
        return Ok(Vec::new());
    };
    let (mut found, mut reads, mut reading) = (Vec::new(), Vec::new(), Cost::default());
    for &Group { segment, ref pieces, .. } in groups {
        for run in runs(pieces, BUCKET_GAP_BYTES) {
            let (range, split) = (span(run), verifier(segment, run.to_vec()));
            let cost = Cost::of_bytes(length(&range));
            // With their gaps, a few megabytes of records can span gigabytes, and no permit is that large.
            if !permit.covers(reading + cost) {
                found.extend(try_join_all(reads.drain(..)).await?);
                reading = Cost::default();
            }
            reading = reading + cost;
            entry.new_requests.fetch_add(1, Ordering::Relaxed);
            reads.push(read_verified(entry, permit, segment, range, split));
        }
    }
    let mut last = try_join_all(reads).await?;
    last.append(&mut found);
    Ok(last)
}

/// Joins the loads under way that will bring any of the group's pieces, and takes those pieces out of
/// it. If the rest are blocks, it starts loads for them too.
fn share_loads(entry: &Arc<Entry>, group: &mut Group, unbegun: &Unbegun) -> Vec<Load> {
    let (segment, mut awaited) = (group.segment, BTreeMap::new());
    let wanted = |block: &BlockRef| Wanted::Block(segment, block.offset);
    let mut table = entry.loads.lock();
    // An insertion replaces only another handle on the same load, so it never drops the last.
    let mut join =
        |piece: &BlockRef| table.join(&wanted(piece)).map(|(id, it)| awaited.insert(id, it));
    group.pieces.retain(|piece| join(piece).is_none());
    for run in runs(&group.pieces, BUCKET_GAP_BYTES).filter(|_| !group.are_records) {
        unbegun.set(true);
        let split = verifier(segment, run.to_vec());
        let load = |offer| load(entry, segment, span(run), offer, unbegun.clone(), split);
        awaited.extend([table.start(run.iter().map(wanted).collect(), load)]);
    }
    drop(table);
    awaited.into_values().collect()
}

/// Waits for its turn, then reads in a task of its own: once a read is paid for, it
/// ends in the block cache even if its callers have gone.
fn load(
    entry: &Arc<Entry>,
    segment: ObjectId,
    range: Range<u64>,
    offer: Offer,
    unbegun: Unbegun,
    split: impl FnOnce(&[u8]) -> Result<Blocks, Damaged> + Send + 'static,
) -> BoxFuture<'static, Result<Blocks, FetchError>> {
    let entry = entry.clone();
    Box::pin(async move {
        let queue = &entry.tiers.bucket_queue;
        let permit =
            queue.enter(Priority::Blocks, queue.ticket(0), read_cost(length(&range))).await;
        unbegun.set(false);
        let (sender, receiver) = oneshot::channel();
        entry.tiers.host.clone().detach(async move {
            let loaded = read_verified(&entry, &permit, segment, range, split).await;
            loaded.iter().for_each(|blocks| entry.admit(blocks));
            // Only now, so that a later caller finds either the load or its blocks.
            drop((offer, permit));
            let _ = sender.send(loaded);
        });
        receiver.await.unwrap_or_else(|_| Err(FetchError::stopping()))
    })
}

/// The blocks that `split` finds in a range of the bucket's copy.
async fn read_verified(
    entry: &Entry,
    permit: &Permit,
    segment: ObjectId,
    range: Range<u64>,
    split: impl FnOnce(&[u8]) -> Result<Blocks, Damaged> + Send + 'static,
) -> Result<Blocks, FetchError> {
    let (key, body) = read_any_copy(entry, permit, segment, range).await?;
    let blocks = entry.tiers.process(body.len() as u64, move || split(&body)).await;
    blocks.map_err(|error| FetchError::Damaged(key, error))
}

/// A read is shared by all who want the same contents. While it is under way, the namespace may be
/// deleted and copied again from the same source, so those who join it may know of a newer key.
async fn read_any_copy(
    entry: &Entry,
    permit: &Permit,
    segment: ObjectId,
    range: Range<u64>,
) -> Result<(Arc<str>, Bytes), FetchError> {
    let mut keys = entry.keys(segment);
    for _ in 0..MAX_NEWER_COPIES {
        match entry.tiers.read_bucket(permit, &keys, range.clone()).await {
            Err(FetchError::Gone(_)) if entry.keys(segment) != keys => keys = entry.keys(segment),
            read => return read,
        }
    }
    entry.tiers.read_bucket(permit, &keys, range).await
}

fn verifier(
    segment: ObjectId,
    run: Vec<BlockRef>,
) -> impl FnOnce(&[u8]) -> Result<Blocks, Damaged> {
    move |body| verify(segment, &run, body).map(Run::into_vec)
}
