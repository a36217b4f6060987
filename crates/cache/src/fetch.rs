//! Loading what a waiting request lacks: everything at once, from the fastest tier that has it.
//!
//! All that is on disk is read in one batch, across segments. Everything read is verified, from
//! disk as from the bucket, and what the disk fails to supply comes from the bucket instead.
//!
//! Records are not admitted to memory: the next query will want others, and they would only push
//! out the index blocks that every query reads. The exception is a [dry run](dry_run).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use freshet_format::{Block, BlockKey, BlockRef, Damaged, ObjectId, RecordRef, Tier};
use futures::future::{BoxFuture, try_join, try_join_all};
use tokio::sync::oneshot;

use crate::budget::Loan;
use crate::entry::Entry;
use crate::fetched::{Blocks, FetchError, Fetched};
use crate::part::{FileName, Part, length};
use crate::read::{Accepted, Read, verify};
use crate::runs::{BUCKET_GAP_BYTES, DISK_GAP_BYTES, runs, span};
use crate::single_flight::{Load, Offer, Wanted};
use crate::tiers::{ReadFor, count_loaded};

/// The gaps between records take memory only while their reply arrives, which is a small part of a
/// round trip. So they count for this many times less against the bytes in flight.
const GAP_DISCOUNT: u64 = 4;

/// Blocks or records of one part of one segment, in order.
struct Group {
    segment: ObjectId,
    part: Part,
    /// Where to read them, if not in the bucket.
    file: Option<Arc<FileName>>,
    are_records: bool,
    pieces: Vec<BlockRef>,
}

/// The blocks and records, both sorted, in one parallel round.
pub(crate) async fn fetch(
    entry: &Arc<Entry>,
    blocks: &[(ObjectId, BlockRef)],
    records: &[(ObjectId, RecordRef)],
) -> Result<Fetched, FetchError> {
    let mut fetched = Fetched::default();
    let mut filled = entry.filled.subscribe();
    let mut groups = locate(entry, blocks, records, &mut fetched.blocks);
    let in_bucket = |groups: &[Group]| Cost::of(groups.iter().filter(|it| it.file.is_none()));
    let (mut turn, mut loan) = (Box::pin(in_bucket(&groups).borrow(entry)), None);
    // On a node that has just taken over, the wait can be longer than the namespace's download.
    while loan.is_none() && in_bucket(&groups).requests > 0 {
        tokio::select! {
            biased;
            taken = &mut turn => loan = Some(taken),
            _ = filled.changed() => {}
        }
        fetched.blocks.clear();
        groups = locate(entry, blocks, records, &mut fetched.blocks);
    }
    drop(turn);
    read(entry, groups, loan, fetched).await
}

/// As [`fetch`], from memory and the disk alone.
pub(crate) async fn fetch_cached(
    entry: &Arc<Entry>,
    blocks: &[(ObjectId, BlockRef)],
    records: &[(ObjectId, RecordRef)],
) -> Result<Fetched, FetchError> {
    let mut fetched = Fetched::default();
    let groups = locate(entry, blocks, records, &mut fetched.blocks);
    if groups.iter().any(|group| group.file.is_none()) {
        return Err(FetchError::not_cached());
    }
    let (found, lost) = read_disk(entry, groups).await;
    fetched.blocks.extend(found);
    if lost.is_empty() { Ok(fetched) } else { Err(FetchError::not_cached()) }
}

/// Adds the groups to `fetched`.
async fn read(
    entry: &Arc<Entry>,
    groups: Vec<Group>,
    loan: Option<[Loan; 2]>,
    mut fetched: Fetched,
) -> Result<Fetched, FetchError> {
    let (on_disk, in_bucket): (Vec<_>, _) = groups.into_iter().partition(|it| it.file.is_some());
    let from_disk = async {
        let (found, lost) = read_disk(entry, on_disk).await;
        Ok((found, read_bucket(entry, lost, None).await?))
    };
    let ((found, replaced), from_bucket) =
        try_join(from_disk, read_bucket(entry, in_bucket, loan)).await?;
    fetched.blocks.extend(found);
    fetched.add_from_bucket(replaced);
    fetched.add_from_bucket(from_bucket);
    Ok(fetched)
}

/// As [`fetch`], for a query that is about to be run again. What it reads from the bucket is shared
/// and kept, records included, or the second run would pay the same round trip.
pub(crate) async fn dry_run(
    entry: &Arc<Entry>,
    blocks: &[(ObjectId, BlockRef)],
    records: &[(ObjectId, RecordRef)],
) -> Result<Fetched, FetchError> {
    let mut fetched = Fetched::default();
    let groups = locate(entry, blocks, records, &mut fetched.blocks);
    let as_blocks =
        |group: Group| Group { are_records: group.are_records && group.file.is_some(), ..group };
    read(entry, groups.into_iter().map(as_blocks).collect(), None, fetched).await
}

/// Every block in some whole-block ranges, whose boundaries are not yet known, in one round trip.
/// A segment whose index is cached is skipped: there is no round trip to save.
pub(crate) async fn read_ahead(
    entry: &Arc<Entry>,
    ranges: Vec<(ObjectId, Range<u64>)>,
) -> Result<Fetched, FetchError> {
    let (mut fetched, mut loads) = (Fetched::default(), Vec::new());
    for (object, mut range) in ranges {
        let index =
            entry.holdings.read().segments.get(&object).map(|it| it.part(Part::Index).tier());
        if index.is_some_and(|tier| tier != Tier::Bucket) {
            continue;
        }
        fetched.blocks.extend(take_at_hand(entry, object, &mut range));
        if !range.is_empty() {
            let (wanted, start) = (Wanted::Range(object, range.clone()), range.start);
            let split = move |body: &[u8]| Block::split(BlockKey { object, offset: start }, body);
            let load = |offer| load(entry, object, range, offer, split);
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
    let holdings = entry.holdings.read();
    let blocks = blocks.iter().map(|(object, block)| (*object, *block, None));
    let records = records.iter().map(|(object, it)| (*object, it.block, Some(it.record)));
    let mut groups = BTreeMap::new();
    for (object, block, record) in blocks.chain(records) {
        let (key, segment) = (block.key(object), holdings.segments.get(&object));
        let mapped = segment.and_then(|segment| segment.mapped_block(block.offset));
        if let Some(found) = mapped.or_else(|| entry.tiers.memory.blocks.peek(&key)) {
            at_hand.push((key, found));
            continue;
        }
        let part = segment.map_or(Part::Index, |segment| segment.part_at(block.offset));
        let file = segment.and_then(|segment| segment.part(part).file.as_ref());
        let is_within =
            |file: Range<u64>| file.start <= block.offset && block.range().end <= file.end;
        let file = file.map(|file| &file.name).filter(|file| is_within(file.range()));
        // From the bucket, a block of the index costs no more requests than its records would,
        // and can be kept for the next query.
        let record = record.filter(|_| part == Part::Rows || file.is_some());
        let prefetched = record.filter(|_| file.is_none()).map(|record| record.key(object));
        if let Some(found) =
            prefetched.and_then(|key| Some((key, entry.tiers.memory.blocks.peek(&key)?)))
        {
            at_hand.push(found);
            continue;
        }
        let are_records = record.is_some();
        let new =
            || Group { segment: object, part, file: file.cloned(), are_records, pieces: vec![] };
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

/// What the disk holds intact, and the groups that it failed to supply.
async fn read_disk(entry: &Entry, groups: Vec<Group>) -> (Blocks, Vec<Group>) {
    let mut reads = Vec::new();
    for Group { file, pieces, .. } in &groups {
        let file = file.as_ref().expect("these groups are on disk");
        reads.extend(runs(pieces, DISK_GAP_BYTES).map(|run| Read::of_run(file.clone(), run)));
    }
    if reads.is_empty() {
        return Default::default();
    }
    let (tiers, bytes) = (&entry.tiers, reads.iter().map(|read| length(&read.range)).sum());
    let _loan = tiers.disk_reads.take(bytes).await;
    let Some(found) = tiers.disk.read(reads).await else { return (Vec::new(), groups) };
    count_loaded("disk", bytes);
    sort_out(entry, groups, found)
}

/// Tells the groups that were `found` whole from those whose file must be given up.
fn sort_out(
    entry: &Entry,
    groups: Vec<Group>,
    found: Vec<Option<Accepted>>,
) -> (Blocks, Vec<Group>) {
    let (mut found, mut intact, mut lost) = (found.into_iter(), Vec::new(), Vec::new());
    for group in groups {
        let of_group = found.by_ref().take(runs(&group.pieces, DISK_GAP_BYTES).count());
        let mut blocks: Blocks = of_group.filter_map(|it| it?.into_blocks()).flatten().collect();
        let wanted = group.pieces.iter().map(|piece| piece.key(group.segment));
        if !blocks.iter().map(|(key, _)| *key).eq(wanted) {
            group.file.iter().for_each(|file| entry.lose(file));
            lost.push(group);
            continue;
        }
        // Whole blocks of rows are read by scans, which the disk serves well enough.
        if group.part == Part::Index && !group.are_records {
            entry.admit(&blocks);
        }
        intact.append(&mut blocks);
    }
    (intact, lost)
}

/// `loan` is for the records, if it has been taken already.
async fn read_bucket(
    entry: &Arc<Entry>,
    groups: Vec<Group>,
    loan: Option<[Loan; 2]>,
) -> Result<Blocks, FetchError> {
    let (mut loads, mut of_records) = (Vec::new(), Vec::new());
    for mut group in groups {
        loads.extend(share_loads(entry, &mut group));
        of_records.extend(group.are_records.then_some(group));
    }
    let (blocks, records) =
        try_join(try_join_all(loads), read_records(entry, &of_records, loan)).await?;
    Ok(blocks.into_iter().chain(records).flatten().collect())
}

async fn read_records(
    entry: &Entry,
    groups: &[Group],
    loan: Option<[Loan; 2]>,
) -> Result<Vec<Blocks>, FetchError> {
    if groups.is_empty() {
        return Ok(Vec::new());
    }
    let _loan = match loan {
        Some(taken) => taken,
        None => Cost::of(groups.iter()).borrow(entry).await,
    };
    let mut reads = Vec::new();
    for &Group { segment, ref pieces, .. } in groups {
        let read = |run| read_verified(entry, segment, span(run), verifier(segment, run.to_vec()));
        reads.extend(runs(pieces, BUCKET_GAP_BYTES).map(read));
    }
    try_join_all(reads).await
}

/// What it takes to read some records from the bucket.
#[derive(Default)]
struct Cost {
    requests: u64,
    bytes: u64,
}

impl Cost {
    fn of<'a>(groups: impl Iterator<Item = &'a Group>) -> Self {
        let mut cost = Self::default();
        let of_records = groups.filter(|group| group.are_records);
        for run in of_records.flat_map(|group| runs(&group.pieces, BUCKET_GAP_BYTES)) {
            let kept_bytes: u64 = run.iter().map(|record| length(&record.range())).sum();
            cost.requests += 1;
            cost.bytes += kept_bytes.max(length(&span(run)) / GAP_DISCOUNT);
        }
        cost
    }

    async fn borrow(self, entry: &Entry) -> [Loan; 2] {
        let tiers = &entry.tiers;
        [tiers.record_requests.take(self.requests).await, tiers.bucket_reads.take(self.bytes).await]
    }
}

/// Joins the loads under way that will bring any of the group's pieces, and takes those pieces out of
/// it. If the rest are blocks, it starts loads for them too.
fn share_loads(entry: &Arc<Entry>, group: &mut Group) -> Vec<Load> {
    let (segment, mut awaited) = (group.segment, BTreeMap::new());
    let wanted = |block: &BlockRef| Wanted::Block(segment, block.offset);
    let mut table = entry.loads.lock();
    // An insertion replaces only another handle on the same load, so it never drops the last.
    let mut join =
        |piece: &BlockRef| table.join(&wanted(piece)).map(|(id, it)| awaited.insert(id, it));
    group.pieces.retain(|piece| join(piece).is_none());
    for run in runs(&group.pieces, BUCKET_GAP_BYTES).filter(|_| !group.are_records) {
        let load = |offer| load(entry, segment, span(run), offer, verifier(segment, run.to_vec()));
        awaited.extend([table.start(run.iter().map(wanted).collect(), load)]);
    }
    drop(table);
    awaited.into_values().collect()
}

/// Waits for memory to read into, then reads in a task of its own: once a read is paid for, it
/// ends in the block cache even if its callers have gone.
fn load(
    entry: &Arc<Entry>,
    segment: ObjectId,
    range: Range<u64>,
    offer: Offer,
    split: impl FnOnce(&[u8]) -> Result<Blocks, Damaged> + Send + 'static,
) -> BoxFuture<'static, Result<Blocks, FetchError>> {
    let entry = entry.clone();
    Box::pin(async move {
        let loan = entry.tiers.bucket_reads.take(length(&range)).await;
        let (sender, receiver) = oneshot::channel();
        entry.tiers.host.clone().detach(async move {
            let loaded = read_verified(&entry, segment, range, split).await;
            loaded.iter().for_each(|blocks| entry.admit(blocks));
            // Only now, so that a later caller finds either the load or its blocks.
            drop((offer, loan));
            let _ = sender.send(loaded);
        });
        receiver.await.unwrap_or_else(|_| Err(FetchError::stopping()))
    })
}

/// The blocks that `split` finds in a range of the bucket's copy.
async fn read_verified(
    entry: &Entry,
    segment: ObjectId,
    range: Range<u64>,
    split: impl FnOnce(&[u8]) -> Result<Blocks, Damaged> + Send + 'static,
) -> Result<Blocks, FetchError> {
    let (key, body) =
        entry.tiers.read_bucket(ReadFor::Request, &entry.keys(segment), range).await?;
    let blocks = entry.tiers.process(body.len() as u64, move || split(&body)).await;
    blocks.map_err(|error| FetchError::Damaged(key, error))
}

fn verifier(
    segment: ObjectId,
    run: Vec<BlockRef>,
) -> impl FnOnce(&[u8]) -> Result<Blocks, Damaged> {
    move |body| verify(segment, &run, body)
}
