//! Bringing one part of a segment into memory or onto the disk, from wherever it is.
//!
//! A fill reserves its space first, streams the part in order and verifies every block, so a tier
//! never exceeds its limit and never gets a damaged copy from the bucket. Each piece takes a turn in
//! its device's [queue](freshet_bucket::queue): behind queries at first, and ahead of them once one has missed
//! the part. All work on the bytes is done off the async threads.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::PART_BYTES;
use freshet_bucket::queue::{Cost, Permit, Priority, Queue, Ticket};
use freshet_format::{Block, HEADER_BYTES, ObjectId};
use freshet_host::{Lane, Task};
use futures::FutureExt;
use tokio::sync::{mpsc, oneshot};

use crate::disk::NewFile;
use crate::entry::Entry;
use crate::fetch::take_at_hand;
use crate::fetched::{Blocks, FetchError};
use crate::holdings::{Arrival, CachedPart, Filling, InMemory, OnDisk};
use crate::part::{FileName, Part, length};
use crate::read::{Accepted, Read};
use crate::runs::BUCKET_GAP_BYTES;
use crate::space::Reservation;
use crate::splitter::Splitter;
use crate::tiers::{Keys, Tiers, count_loaded, latest};

/// A file is read back this much at a time, so that queries' reads get in between.
const DISK_PIECE_BYTES: u64 = 1 << 20;
/// The calls to the bucket for one piece. Each retries for 15 s by itself, so a download
/// keeps what it has through an outage of two minutes.
const CALLS_PER_PIECE: usize = 8;
/// The pauses before a part is tried again, after the bucket gave no answer or a bad one.
const UNREACHABLE_BACK_OFF: Duration = Duration::from_secs(2);
const DAMAGED_BACK_OFF: Duration = Duration::from_secs(600);

/// A part, and the space reserved for it in the tier that it is to go to.
pub(crate) struct Fill {
    pub segment: ObjectId,
    pub part: Part,
    /// Among fills of the same priority, the lowest goes first.
    pub rank: u64,
    /// See [`Arrival::is_soon`].
    pub is_soon: bool,
    pub memory: Option<InMemory>,
    pub disk: Option<Reservation>,
    /// Its turn among the fills that the keeper starts.
    pub turn: Option<Reservation>,
}

/// Runs the fill in a task of its own, unless it has nowhere to go. Gives the end of whichever fill
/// is now under way for `cached`, which is the fill's part.
pub(crate) fn start(entry: &Arc<Entry>, cached: &mut CachedPart, fill: Fill) -> Option<Filling> {
    if cached.filling.is_none() && (fill.memory.is_some() || fill.disk.is_some()) {
        let (sender, receiver) = oneshot::channel();
        let ended = receiver.map(|ended| ended.unwrap_or_else(|_| Err(FetchError::stopping())));
        let arrival = Arc::new(Arrival::new(fill.is_soon));
        cached.filling = Some((ended.boxed().shared(), arrival.clone()));
        let name = FileName {
            segment: fill.segment,
            part: fill.part,
            start: cached.range.start,
            bytes: cached.bytes(),
            namespace: entry.name.clone(),
        };
        let job = Job { entry: entry.clone(), name: Arc::new(name), rank: fill.rank, arrival };
        let source = cached.file_name().cloned();
        entry.tiers.host.detach(async move {
            // Queries that are waiting for a turn may now wait for this instead.
            job.entry.filled.send_replace(());
            let _ = sender.send(run(&job, fill, source).await);
            job.entry.filled.send_replace(());
        });
    }
    cached.filling.as_ref().map(|(ended, _)| ended.clone())
}

async fn run(job: &Job, fill: Fill, source: Option<Arc<FileName>>) -> Result<(), FetchError> {
    let disk = &job.entry.tiers.disk;
    let draft = if fill.disk.is_some() { disk.create(&job.name).await } else { None };
    let mut copy = Copy { job, keeps_blocks: fill.memory.is_some(), draft };
    let copied = copy.run(source).await;
    let is_on_disk = match (&copied, copy.draft) {
        (Ok(Some(_)), Some(draft)) => disk.finish(draft, &job.name).await,
        _ => false,
    };
    job.compute(move |job| job.conclude(fill, copied, is_on_disk)).await
}

/// What the steps of one fill share. Cheap to clone.
#[derive(Clone)]
struct Job {
    entry: Arc<Entry>,
    name: Arc<FileName>,
    rank: u64,
    arrival: Arc<Arrival>,
}

/// Whole blocks that are to be downloaded, and those after them that need not be.
struct Stretch {
    lacking: Range<u64>,
    at_hand: Blocks,
}

/// The pieces of a part, in order. Each is being read, and counts as memory until its permit is dropped.
struct Pieces<T> {
    /// The device's queue bounds this one.
    started: mpsc::UnboundedReceiver<Task<(T, Permit)>>,
    _starting: Task<()>,
}

impl Job {
    /// Once queries wait for the fill, its work must not wait for a core behind theirs.
    async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let lane = if self.arrival.is_awaited() { Lane::Write } else { Lane::Background };
        let job = self.clone();
        self.entry.tiers.host.compute(lane, move || work(&job)).await
    }

    /// Starts reading `ranges`, each when its turn comes. A fill waits for one turn at a time, so its
    /// earliest piece is always under way, whatever else it holds.
    fn read_ahead<T: Send + 'static, F: Future<Output = (T, Permit)> + Send + 'static>(
        &self,
        queue: &Queue,
        ranges: impl Iterator<Item = Range<u64>> + Send + 'static,
        read: impl Fn(Range<u64>, Permit) -> F + Send + 'static,
    ) -> Pieces<T> {
        let (sender, started) = mpsc::unbounded_channel();
        let (job, queue) = (self.clone(), queue.clone());
        let _starting = self.entry.tiers.host.spawn(async move {
            let ticket = queue.ticket(job.rank);
            for range in ranges {
                let permit = job.enter(&queue, ticket, Cost::of_bytes(length(&range))).await;
                let _ = sender.send(job.entry.tiers.host.spawn(read(range, permit)));
            }
        });
        Pieces { started, _starting }
    }

    async fn enter(&self, queue: &Queue, ticket: Ticket, cost: Cost) -> Permit {
        self.keep_pace(cost.bytes).await;
        if !self.arrival.is_awaited() {
            tokio::select! {
                biased;
                permit = queue.enter(Priority::Fill, ticket, cost) => return permit,
                () = self.arrival.until_awaited() => {}
            }
        }
        queue.enter(Priority::AwaitedFill, ticket, cost).await
    }

    /// Holds a piece back while its segment is only a standby copy here.
    async fn keep_pace(&self, bytes: u64) {
        let Tiers { host, disk, standby_pace, .. } = &*self.entry.tiers;
        let is_standby = || self.entry.holdings().is_on_standby(self.name.segment);
        while is_standby()
            && self.is_wanted()
            && let Err(turn) = standby_pace.take(bytes, disk.space.capacity_bytes(), host.now())
        {
            host.sleep_until(turn).await;
        }
    }

    /// Divides `range` by what opening and queries have left of it in the block cache. Among rows that may be
    /// single records, which could not be told from blocks.
    fn find_stretches(&self, mut range: Range<u64>) -> Vec<Stretch> {
        let holdings = self.entry.holdings();
        let segment =
            holdings.segments.get(&self.name.segment).filter(|_| self.name.part != Part::Rows);
        let loose = segment.into_iter().flat_map(|it| it.loose_blocks.range(..range.end));
        let (loose, mut stretches) = (Vec::from_iter(loose.copied()), Vec::new());
        drop(holdings);
        let mut rest = range.clone();
        for offset in loose {
            if offset < rest.start {
                continue;
            }
            rest.start = offset;
            let at_hand = take_at_hand(&self.entry, self.name.segment, &mut rest);
            if rest.start - offset > BUCKET_GAP_BYTES || rest.is_empty() {
                stretches.push(Stretch { lacking: range.start..offset, at_hand });
                range.start = rest.start;
            }
        }
        stretches.push(Stretch { lacking: range, at_hand: Vec::new() });
        stretches
    }

    /// Whether the rest is worth its cost. The segment may have died, or its namespace been evicted.
    fn is_wanted(&self) -> bool {
        self.entry.holdings().wants(self.name.segment, self.name.part)
    }

    /// Records what the fill has achieved.
    fn conclude(
        &self,
        fill: Fill,
        copied: Result<Option<Blocks>, FetchError>,
        is_on_disk: bool,
    ) -> Result<(), FetchError> {
        let (tiers, Fill { segment, part, memory, disk, .. }) = (&self.entry.tiers, fill);
        let mut holdings = self.entry.holdings_mut();
        let cached = holdings.segments.get_mut(&segment).expect("a segment outlasts its fills");
        cached.part_mut(part).filling = None;
        let blocks = copied.inspect_err(|error| {
            tracing::debug!(%error, "could not cache a segment");
            let is_brief = matches!(error, FetchError::Unreachable(_));
            let back_off = if is_brief { UNREACHABLE_BACK_OFF } else { DAMAGED_BACK_OFF };
            cached.part_mut(part).retry_at = tiers.host.now() + back_off;
        })?;
        if let Some(_reservation) = disk.filter(|_| is_on_disk) {
            cached.part_mut(part).file = Some(OnDisk { name: self.name.clone(), _reservation });
        }
        let Some((memory, blocks)) = memory.zip(blocks) else { return Ok(()) };
        cached.add_to_memory(part, blocks, memory);
        let loose = cached.take_loose(segment, self.name.range());
        // Queries must see the whole part before its blocks leave the block cache.
        drop(holdings);
        self.entry.remove_loose(&loose);
        Ok(())
    }
}

/// The stream of a part's bytes, and where they go.
struct Copy<'a> {
    job: &'a Job,
    keeps_blocks: bool,
    /// Given up if a write fails.
    draft: Option<Box<dyn NewFile>>,
}

impl Copy<'_> {
    /// Gives the blocks if they are to be kept, or `None` if the copy was abandoned.
    async fn run(&mut self, source: Option<Arc<FileName>>) -> Result<Option<Blocks>, FetchError> {
        let begin = |Job { entry, name, .. }: &Job| {
            entry.tiers.memory.resize_block_cache();
            let mut rest = name.range();
            (take_at_hand(entry, name.segment, &mut rest), rest)
        };
        let (mut blocks, range) = self.job.compute(begin).await;
        self.write_blocks(&blocks).await;
        let rest = match source {
            Some(file) => self.read_file(&file, range.clone(), self.splitter(range)).await,
            None => self.download(range).await?,
        };
        Ok(rest.map(|rest| {
            blocks.extend(rest);
            blocks
        }))
    }

    fn splitter(&self, range: Range<u64>) -> Splitter {
        Splitter::new(self.job.name.segment, range, self.keeps_blocks)
    }

    async fn write(&mut self, bytes: Bytes) {
        if let Some(draft) = self.draft.take() {
            self.draft = self.job.entry.tiers.disk.append(draft, bytes).await;
        }
    }

    async fn write_blocks(&mut self, blocks: &Blocks) {
        let queue = &self.job.entry.tiers.disk_queue;
        let ticket = queue.ticket(self.job.rank);
        let mut blocks = blocks.iter().peekable();
        while self.draft.is_some() && blocks.peek().is_some() {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while let Some((key, block)) = blocks.next_if(|_| bytes < PART_BYTES) {
                bytes += block.len() as u64;
                batch.push((*key, block.clone()));
            }
            let store = move |_: &Job| {
                let mut stored = Vec::with_capacity(bytes as usize + batch.len() * HEADER_BYTES);
                batch.iter().for_each(|(key, block)| Block::store(*key, block, &mut stored));
                Bytes::from(stored)
            };
            let _permit = queue.enter(Priority::Write, ticket, Cost::of_bytes(bytes)).await;
            self.write(self.job.compute(store).await).await;
        }
    }

    async fn read_file(
        &mut self,
        file: &Arc<FileName>,
        range: Range<u64>,
        mut splitter: Splitter,
    ) -> Option<Blocks> {
        let Job { entry, name, .. } = self.job;
        if file.range() != name.range() {
            entry.lose(file);
            return None;
        }
        let (tiers, source) = (entry.tiers.clone(), file.clone());
        let read = move |piece, permit| read_piece(tiers.clone(), source.clone(), piece, permit);
        let ranges = pieces(range, || DISK_PIECE_BYTES);
        let mut reads = self.job.read_ahead(&entry.tiers.disk_queue, ranges, read);
        while let Some(read) = reads.started.recv().await {
            let (found, _permit) = read.await;
            let found = found?;
            let push = move |job: &Job| {
                let is_sound = found.is_some_and(|body| splitter.push(&body).is_ok());
                (is_sound, job.is_wanted(), splitter)
            };
            let (is_sound, is_wanted);
            (is_sound, is_wanted, splitter) = self.job.compute(push).await;
            if !is_sound {
                entry.lose(file);
            }
            if !is_sound || !is_wanted {
                return None;
            }
        }
        splitter.finish().inspect_err(|_| entry.lose(file)).ok()
    }

    async fn download(&mut self, range: Range<u64>) -> Result<Option<Blocks>, FetchError> {
        let Job { entry, name, .. } = self.job;
        let stretches = self.job.compute(|job| job.find_stretches(range)).await;
        let keys = entry.keys(name.segment);
        let damaged = |error| FetchError::Damaged(latest(&keys), error);
        let (job, source) = (self.job.clone(), keys.clone());
        let read = move |piece, permit| download_piece(job.clone(), source.clone(), piece, permit);
        let tiers = entry.tiers.clone();
        let piece_bytes = move || tiers.download_part_bytes();
        let lacking = Vec::from_iter(stretches.iter().map(|it| it.lacking.clone()));
        let ranges = lacking.into_iter().flat_map(move |it| pieces(it, piece_bytes.clone()));
        let mut reads = self.job.read_ahead(&entry.tiers.bucket_queue, ranges, read);
        let mut blocks = Vec::new();
        for Stretch { mut lacking, at_hand } in stretches {
            let mut splitter = self.splitter(lacking.clone());
            while !lacking.is_empty() {
                let read = reads.started.recv().await.ok_or_else(FetchError::stopping)?;
                let (body, _permit) = read.await;
                let body = body?;
                lacking.start += body.len() as u64;
                let piece = body.clone();
                let push = move |job: &Job| (splitter.push(&piece), job.is_wanted(), splitter);
                let (pushed, is_wanted);
                (pushed, is_wanted, splitter) = self.job.compute(push).await;
                pushed.map_err(damaged)?;
                self.write(body).await;
                if !is_wanted || (!self.keeps_blocks && self.draft.is_none()) {
                    return Ok(None);
                }
            }
            blocks.extend(splitter.finish().map_err(damaged)?);
            self.write_blocks(&at_hand).await;
            blocks.extend(at_hand);
        }
        Ok(Some(blocks))
    }
}

/// `None` if the disk gave no answer, and `Some(None)` if the file lacks these bytes of its segment.
async fn read_piece(
    tiers: Arc<Tiers>,
    file: Arc<FileName>,
    piece: Range<u64>,
    mut permit: Permit,
) -> (Option<Option<Vec<u8>>>, Permit) {
    let in_file = piece.start - file.start..piece.end - file.start;
    let found = tiers.disk.read(vec![Read::of_bytes(file, in_file)]).await;
    permit.note_arrival();
    let found = found.and_then(|mut found| found.pop());
    if found.is_some() {
        count_loaded("disk", length(&piece));
    }
    (found.map(|found| found.and_then(Accepted::into_bytes)), permit)
}

async fn download_piece(
    job: Job,
    keys: Keys,
    piece: Range<u64>,
    mut permit: Permit,
) -> (Result<Bytes, FetchError>, Permit) {
    let mut calls = 0;
    loop {
        let read = job.entry.tiers.read_bucket(&permit, &keys, piece.clone()).await;
        calls += 1;
        let may_pass = matches!(read, Err(FetchError::Unreachable(_)));
        if !may_pass || calls == CALLS_PER_PIECE || !job.is_wanted() {
            permit.note_arrival();
            return (read.map(|(_, body)| body), permit);
        }
    }
}

/// Cuts up `range`, and asks for the size of each piece only when that is due.
fn pieces(
    mut range: Range<u64>,
    piece_bytes: impl Fn() -> u64,
) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let piece = range.start..range.end.min(range.start + piece_bytes());
        range.start = piece.end;
        (!piece.is_empty()).then_some(piece)
    })
}
