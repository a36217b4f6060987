//! The async shell around synchronous work on segments: run it, fetch what it lacked, run it again.

use std::sync::Arc;
use std::time::Duration;

use freshet_cache::{FetchError, Fetched, NamespaceCache, SegmentRef};
use freshet_format::{ReadError, Reader, Tier};
use freshet_governor::{Pool, Refusal, Reservation, Stage, UNCHARGED_REQUEST_BYTES};
use freshet_host::{Account, Lane, Share};
use freshet_model::{Error, Name};
use freshet_search::{IdLookups, Purpose, Segment, SegmentInfo, ranges_to_open};
use freshet_storage::errors::{damaged, unreadable};
use freshet_storage::paths;
use futures::future::join_all;

use crate::context::Context;
use crate::failure::fetch_failed;
use crate::pins::{Charge, MAX_UNCHARGED_BYTES};
use crate::spread::blocks::{Holders, Missing};

/// Every round fetches something new, so only a scan of terabytes could come near this.
const MAX_ROUNDS: usize = 1 << 20;
/// A usual query reads the disk two or three times. One that goes on must queue for a thread again.
const MAX_ROUNDS_IN_PLACE: usize = 6;
/// It may pin this much meanwhile. That needs no turn, since the threads bound how many do.
const MAX_BYTES_IN_PLACE: u64 = 2 * MAX_UNCHARGED_BYTES;
/// Searches that wait this long for a thread lack threads.
const CROWDED_DELAY: Duration = Duration::from_millis(2);
/// A hybrid query has two searches. A request with more than this would take too much memory at once.
pub(crate) const MAX_SIDE_BY_SIDE: usize = 4;
/// A query waits this long for a turn at the bucket, and is then refused. Longer queues would leave it
/// too little time for its other rounds.
const BUCKET_PATIENCE: Duration = Duration::from_secs(2);
/// One that has read the bucket already waits longer, since to refuse it would waste those reads.
const LATER_BUCKET_PATIENCE: Duration = Duration::from_secs(4);
/// It waits this long for a turn to pin much memory. Those who have one keep it for all their rounds.
const MEMORY_PATIENCE: Duration = Duration::from_secs(4);
/// A query may pin this many times what its turn counts for, before its key is charged for the rest.
const UNCHARGED_TURNS: u64 = 2;
/// What each block or record takes while it is being fetched, in the lists that it passes through.
const LISTED_PIECE_BYTES: u64 = 256;
/// Roughly the blocks that a query reads, to turn a count of misses into a ratio.
const TYPICAL_BLOCKS: usize = 16;
/// With this much memory for reads, which a node of 2 GiB has, the usual windows hardly pass those turns.
const FULL_WINDOWS_FROM_BYTES: u64 = 384 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Task {
    Query,
    DryRun,
    Audit,
    Ids,
    Other,
}

/// What a query is charged for its blocks, until this is dropped.
struct Excess {
    /// Together with all else that it holds, so that it is told if that can never fit.
    on_account: Option<(Arc<Account>, u64)>,
    apart: Reservation,
}

impl Drop for Excess {
    fn drop(&mut self) {
        self.on_account.iter().for_each(|(account, bytes)| account.memory.shrink(*bytes));
    }
}

/// Reads one namespace's blocks for one task.
pub(crate) struct Loader<'a> {
    context: &'a Context,
    name: &'a Name,
    cache: NamespaceCache,
    task: Task,
    /// Whether it turns to the holders of a spread namespace before the bucket.
    asks_holders: bool,
    /// Covers what it pins, if it is for a write.
    memory: Option<Arc<Reservation>>,
    /// Blocks and records that were not in memory.
    pub fetched: usize,
    /// The size of those that this node's own disk or the bucket supplied.
    pub read_bytes: u64,
    /// Those that were not on disk either.
    pub from_bucket: usize,
}

impl<'a> Loader<'a> {
    pub fn new(context: &'a Context, name: &'a Name) -> Self {
        Self { task: Task::Other, ..Self::for_query(context, name, context.cache.namespace(name)) }
    }

    /// The same loader, reading only this node's caches and the bucket.
    pub fn without_holders(self) -> Self {
        Self { asks_holders: false, ..self }
    }

    /// A loader for looking up the ids that change a snapshot, and their progress. That cannot be refused,
    /// so it goes a window at a time, and waits for its turn if it needs much.
    pub fn for_ids(context: &'a Context, name: &'a Name) -> (Self, IdLookups) {
        let lookups = IdLookups::within(context.id_pins.turn_bytes());
        (Self { task: Task::Ids, ..Self::new(context, name) }, lookups)
    }

    /// A loader that fails rather than pin more than `memory` can grow to.
    pub fn for_write(context: &'a Context, name: &'a Name, memory: Arc<Reservation>) -> Self {
        Self { memory: Some(memory), ..Self::new(context, name) }
    }

    /// A loader that waits its turn for much memory, since nothing else bounds what queries take.
    pub fn for_query(context: &'a Context, name: &'a Name, cache: NamespaceCache) -> Self {
        Self {
            context,
            name,
            cache,
            task: Task::Query,
            asks_holders: true,
            memory: None,
            fetched: 0,
            read_bytes: 0,
            from_bucket: 0,
        }
    }

    /// The same for a query that is about to be run again, for which it keeps the rows that it reads.
    pub fn for_dry_run(context: &'a Context, name: &'a Name, cache: NamespaceCache) -> Self {
        Self { task: Task::DryRun, ..Self::for_query(context, name, cache) }
    }

    /// The same for an audit, which fails rather than read the bucket.
    pub fn for_audit(context: &'a Context, name: &'a Name, cache: NamespaceCache) -> Self {
        Self { task: Task::Audit, ..Self::for_query(context, name, cache).without_holders() }
    }

    /// Roughly the share of the blocks needed so far that did not have to come from the bucket.
    pub fn cache_hit_ratio(&self) -> f64 {
        1.0 - self.from_bucket as f64 / (self.fetched + TYPICAL_BLOCKS) as f64
    }

    /// A reader over what is in memory, for [`Self::run_rounds`].
    pub fn reader(&self) -> Reader {
        let divisor = FULL_WINDOWS_FROM_BYTES.div_ceil(self.context.settings.read_memory_bytes);
        self.cache.reader().with_windows_divided_by(divisor as u32)
    }

    /// Runs `step` until it lacks no block: on `lane`, or with `None` on this thread.
    pub async fn run<T: Send + 'static>(
        &mut self,
        lane: Option<Lane>,
        step: impl FnMut(&Reader) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Error> {
        // Handing each round of reads to another thread and back would cost more than the search.
        if let Some(lane) = lane
            && self.task == Task::Query
            && self.cache.is_read_in_place()
        {
            let step = reading_in_place(self.cache.clone(), self.max_waiting(), step);
            // The threads that serve connections must never wait for the drive. Nor may the medium lane's wait
            // long, since other searches wait for those rather than wake another.
            let is_quick = lane != Lane::Query && self.cache.is_read_promptly();
            let lane = if is_quick { Lane::Medium } else { Lane::Query };
            return Box::pin(self.run_with(self.reader(), Some(lane), step)).await;
        }
        // Listing what it lacks can take a search ten times its forecast, and a flood of those would fill the network threads.
        let is_in_cold_flood = self.task == Task::Query
            && self.cache.lacks_rows()
            && self.context.pins.is_flooded_by(Share::current().tenant);
        let lane = lane.map(|lane| if is_in_cold_flood { Lane::Query } else { lane });
        self.run_with(self.reader(), lane, step).await
    }

    /// How many threads may wait for the drive at once. That takes no core, so any may, unless searches lack threads.
    fn max_waiting(&self) -> usize {
        match self.context.host.search_delay() < CROWDED_DELAY {
            true => usize::MAX,
            false => self.context.settings.search_threads.div_ceil(2),
        }
    }

    /// Does the `work` for each of a request's `items`, which gets a loader and the item's index. If a few would each wait
    /// for the bucket, they go side by side, and so share their round trips. The first error in their order counts.
    pub async fn run_each<I, T, E, F: Future<Output = Result<(T, Self), E>>>(
        &mut self,
        items: Vec<I>,
        work: impl Fn(Self, usize, I) -> F,
    ) -> Result<Vec<T>, E> {
        let is_side_by_side =
            (2..=MAX_SIDE_BY_SIDE).contains(&items.len()) && self.cache.lacks_rows();
        let (mut outputs, mut begun) = (Vec::new(), Vec::new());
        for (index, item) in items.into_iter().enumerate() {
            if is_side_by_side {
                begun.push(work(self.sibling(), index, item));
            } else {
                let done = work(self.sibling(), index, item).await?;
                outputs.push(self.absorb(done));
            }
        }
        for done in join_all(begun).await {
            outputs.push(self.absorb(done?));
        }
        Ok(outputs)
    }

    fn sibling(&self) -> Self {
        let (cache, memory) = (self.cache.clone(), self.memory.clone());
        Self { cache, memory, fetched: 0, read_bytes: 0, from_bucket: 0, ..*self }
    }

    fn absorb<T>(&mut self, (output, sibling): (T, Self)) -> T {
        self.fetched += sibling.fetched;
        self.read_bytes += sibling.read_bytes;
        self.from_bucket += sibling.from_bucket;
        output
    }

    /// Opens segments in one round trip, then runs `step` on them with their fronts at hand.
    pub async fn open<T: Send + 'static>(
        &mut self,
        segments: &[SegmentInfo],
        purpose: Purpose,
        mut step: impl FnMut(Vec<Arc<Segment>>, &Reader) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Error> {
        let (cache, opening) = (self.cache.clone(), Arc::new(()));
        let refs: Vec<_> = segments.iter().map(|info| segment_ref(self.name, info)).collect();
        refs.iter().for_each(|segment| cache.hold(segment, Arc::<()>::downgrade(&opening)));
        let allowance_bytes = self.context.cache.memory_bytes() / 8;
        let (mut reader, ranges) =
            (self.reader(), ranges_to_open(segments, purpose, allowance_bytes));
        self.fetch_round(&mut reader, cache.read_ahead(ranges)).await?;
        let segments = segments.to_vec();
        self.run_with(reader, Some(Lane::Write), move |reader| {
            let opened: Vec<_> = segments.iter().map(|info| Segment::open(info, reader)).collect();
            let opened: Vec<_> = opened.into_iter().collect::<Result<_, _>>()?;
            for (segment, holder) in refs.iter().zip(&opened) {
                cache.hold(segment, Arc::<Segment>::downgrade(holder));
            }
            step(opened, reader)
        })
        .await
    }

    /// As [`Self::run`], with a reader that may have blocks pinned already.
    pub async fn run_with<T: Send + 'static, S>(
        &mut self,
        reader: Reader,
        lane: Option<Lane>,
        step: S,
    ) -> Result<T, Error>
    where
        S: FnMut(&Reader) -> Result<T, ReadError> + Send + 'static,
    {
        let host = &self.context.host;
        let round = |mut step: S, reader: Reader| async move {
            match lane {
                None => (step(&reader), step, reader),
                Some(lane) => host.compute(lane, move || (step(&reader), step, reader)).await,
            }
        };
        self.run_rounds(reader, step, round).await
    }

    /// Passes `work` and `reader` through `round`, which gives them back, until no block is lacking.
    pub async fn run_rounds<T, W, F: Future<Output = (Result<T, ReadError>, W, Reader)>>(
        &mut self,
        mut reader: Reader,
        mut work: W,
        round: impl Fn(W, Reader) -> F,
    ) -> Result<T, Error> {
        let pins = if self.task == Task::Ids { &self.context.id_pins } else { &self.context.pins };
        let (mut charge, mut excess) = (pins.charge(Share::current().tenant), None);
        for _ in 0..MAX_ROUNDS {
            let result;
            (result, work, reader) = round(work, reader).await;
            match result {
                Ok(output) => return Ok(output),
                // Boxed, so that the warm path's future stays small.
                Err(ReadError::Missing) => {
                    reader = Box::pin(self.fetch_missing(reader, &mut charge, &mut excess)).await?
                }
                Err(error) => return Err(unreadable(&paths::prefix(self.name), error)),
            }
        }
        Err(damaged(&paths::prefix(self.name), "a read made no progress"))
    }

    async fn fetch_missing(
        &mut self,
        mut reader: Reader,
        charge: &mut Charge<'a>,
        excess: &mut Option<Box<Excess>>,
    ) -> Result<Reader, Error> {
        let (records, blocks) = (reader.take_missing_records(), reader.take_missing());
        reader.release_block_maps();
        let wanted = || blocks.iter().copied().chain(records.iter().map(|it| (it.0, it.1.record)));
        let wanted_bytes = wanted().map(|(_, block)| u64::from(block.payload_bytes)).sum();
        if let Some(memory) = &self.memory {
            memory.resize(reader.pinned_bytes() + wanted_bytes)?;
        }
        if self.task != Task::Other {
            let listed_bytes = (blocks.len() + records.len()) as u64 * LISTED_PIECE_BYTES;
            // It waits with its lists, but pins nothing more until it has its turn.
            self.cover(excess, listed_bytes, reader.pinned_bytes())?;
            let needs_bucket =
                || wanted().any(|(id, it)| reader.tier(id, it.offset) == Tier::Bucket);
            if !charge.try_raise(reader.pinned_bytes(), wanted_bytes, needs_bucket) {
                reader.unpin_all();
                let (host, turn) = (&self.context.host, charge.wait_for_turn(wanted_bytes));
                if self.task == Task::Ids {
                    turn.await;
                } else {
                    let line = &self.context.pins.line;
                    line.wait_for(host, host.now(), MEMORY_PATIENCE, turn)
                        .await
                        .map_err(fetch_failed)?;
                }
            }
            self.cover(excess, listed_bytes, reader.pinned_bytes() + wanted_bytes)?;
        }
        let Missing { blocks, records } =
            self.ask_holders(&mut reader, Missing { blocks, records }).await;
        let cache = self.cache.clone();
        match self.task {
            Task::DryRun => self.fetch_round(&mut reader, cache.dry_run(&blocks, &records)).await?,
            Task::Audit => {
                self.fetch_round(&mut reader, cache.fetch_cached(&blocks, &records)).await?
            }
            Task::Query => {
                // It would hold a place that warm queries need, and leave reads that all go out at the outage's end.
                let mut wanted =
                    blocks.iter().copied().chain(records.iter().map(|it| (it.0, it.1.record)));
                if self.context.cluster.is_in_outage()
                    && wanted.any(|(id, it)| reader.tier(id, it.offset) == Tier::Bucket)
                {
                    return Err(Error::Unavailable("the bucket is unreachable".into()));
                }
                let patience =
                    if self.from_bucket == 0 { BUCKET_PATIENCE } else { LATER_BUCKET_PATIENCE };
                let (cluster, fetch) =
                    (&self.context.cluster, cache.fetch_within(&blocks, &records, patience));
                cluster.unless_outage(self.fetch_round(&mut reader, fetch)).await??
            }
            Task::Ids | Task::Other => {
                self.fetch_round(&mut reader, cache.fetch(&blocks, &records)).await?
            }
        }
        Ok(reader)
    }

    /// Pins what other nodes supply of a spread namespace, and gives the rest.
    async fn ask_holders(&mut self, reader: &mut Reader, missing: Missing) -> Missing {
        let Self { context: Context { host, cluster, spreads, .. }, name, .. } = *self;
        let Some(layout) = spreads.layout(name).filter(|_| self.asks_holders) else {
            return missing;
        };
        let holders = Holders { host, cluster, name, layout: &layout };
        let (found, missing) = Box::pin(holders.read(&self.cache, missing)).await;
        self.fetched += found.len();
        reader.pin(found);
        missing
    }

    /// Makes `excess` cover a query's lists of what it lacks, and what it pins beyond what its turn allows.
    fn cover(
        &self,
        excess: &mut Option<Box<Excess>>,
        listed_bytes: u64,
        pinned_bytes: u64,
    ) -> Result<(), Error> {
        *excess = None;
        let beyond = |allowed_bytes| listed_bytes + pinned_bytes.saturating_sub(allowed_bytes);
        let usual_bytes = beyond(UNCHARGED_TURNS * self.context.pins.turn_bytes());
        // Turns come out of the node's slack, which is nearly gone once memory is tight.
        let is_tight = self.context.memory.is_tight() || self.context.pins.is_overdrawn();
        let bytes = if is_tight { beyond(MAX_UNCHARGED_BYTES) } else { usual_bytes };
        if self.task != Task::Ids && bytes > UNCHARGED_REQUEST_BYTES {
            let apart = self.context.memory.reserve(Pool::Requests, Share::current().tenant);
            let excess = excess.insert(Box::new(Excess { on_account: None, apart }));
            match Account::current() {
                Some(account) => {
                    account.memory.grow(usual_bytes)?;
                    excess.on_account = Some((account, usual_bytes));
                }
                None => excess.apart.grow(usual_bytes)?,
            }
            if bytes > usual_bytes {
                // The query fits at other times, so it must not be told that it never will.
                excess.apart.grow(bytes - usual_bytes).map_err(|_| Refusal::NotNow)?;
            }
        }
        Ok(())
    }

    /// Pins what `fetch` brings.
    async fn fetch_round(
        &mut self,
        reader: &mut Reader,
        fetch: impl Future<Output = Result<Fetched, FetchError>>,
    ) -> Result<(), Error> {
        Account::note_step();
        let began = self.context.host.now();
        let fetched = fetch.await.map_err(fetch_failed);
        if let Err(Error::KeyRefused(_)) = fetched {
            // Once one request has been told that, none is answered from the caches.
            self.context.keys.end_lease(self.name);
        }
        let Fetched { blocks, from_bucket } = fetched?;
        let took = self.context.host.now() - began;
        // A dry run's reads go on beside the opening, whose time is counted already.
        if self.task == Task::Query {
            Account::note(if from_bucket > 0 { Stage::Bucket } else { Stage::Disk }, took);
        }
        let bytes: u64 = blocks.iter().map(|(_, block)| block.len() as u64).sum();
        tracing::debug!(
            namespace = %self.name,
            task = ?self.task,
            blocks = blocks.len(),
            from_bucket,
            bytes,
            ?took,
            "fetched a round"
        );
        self.fetched += blocks.len();
        self.read_bytes += bytes;
        self.from_bucket += from_bucket;
        reader.pin(blocks);
        Ok(())
    }
}

/// Makes `step` read what it lacks from the disk by itself, and go on. Its thread waits for the drive
/// meanwhile, which at most `max_waiting` threads do at once, so that the others can still search.
fn reading_in_place<T>(
    cache: NamespaceCache,
    max_waiting: usize,
    mut step: impl FnMut(&Reader) -> Result<T, ReadError>,
) -> impl FnMut(&Reader) -> Result<T, ReadError> {
    let read_missing = move |reader: &Reader| {
        let (records, blocks) = (reader.take_missing_records(), reader.take_missing());
        let wanted = blocks.iter().map(|it| it.1).chain(records.iter().map(|it| it.1.record));
        let wanted_bytes: u64 = wanted.map(|block| u64::from(block.payload_bytes)).sum();
        let fits = reader.pinned_bytes() + wanted_bytes <= MAX_BYTES_IN_PLACE;
        let fetch = || cache.fetch_in_place(&blocks, &records, max_waiting);
        let Some(fetched) = fits.then(fetch).flatten() else {
            reader.restore_missing(blocks, records);
            return false;
        };
        reader.pin(fetched.blocks);
        true
    };
    move |reader| {
        for _ in 0..MAX_ROUNDS_IN_PLACE {
            match step(reader) {
                Err(ReadError::Missing) if read_missing(reader) => {}
                Ok(output) => {
                    // Freed on this thread, their memory is at hand for its next query's rows.
                    reader.unpin_all();
                    return Ok(output);
                }
                ended => return ended,
            }
        }
        step(reader)
    }
}

/// A segment of the namespace `name`, as the cache knows it.
pub(crate) fn segment_ref(name: &Name, info: &SegmentInfo) -> SegmentRef {
    let key = paths::segment(name, info).into();
    let (codes, rows) = (info.code_part(), info.row_part());
    SegmentRef {
        id: info.contents,
        key,
        index: codes.end..info.bytes,
        codes,
        detail: info.detail_part(),
        rows,
    }
}
