//! Running jobs. An indexer keeps nothing between them.
//!
//! Folds, small merges and large merges each have their own memory and threads, so one namespace's
//! large merge never holds up another's fresh log. But a fold cannot be split: one that is far too large
//! for its class goes ahead of the large merges in theirs, and a job that is too large for that runs alone.
//! While large merges leave their memory unused, the other jobs borrow it rather than wait.
//!
//! A job keeps others waiting for as long as it holds its memory. So that time has as few round trips
//! to the bucket as can be: one to read its rows, and one to upload its segment.

#[cfg(test)]
mod damage_tests;
pub mod job;
pub(crate) mod job_queue;
mod progress;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshet_bucket::{Bucket, Doubt};
use freshet_format::envelope::Stored;
use freshet_format::{Block, BlockKey, BlockRef, ObjectId, ReadError, Reader, envelope};
use freshet_host::{Host, Lane};
use freshet_model::{Changes, Error, Name};
use freshet_search::{Built, Rotation, SegmentInfo, TextSource, merge_with};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub use self::progress::call_again;
use self::progress::{Jobs, Progress};
use crate::errors::{damaged, missing, unavailable, unreachable, unreadable};
use crate::indexer::job::{
    Done, FOLD_MEMORY_PER_INPUT_BYTE, IdleTime, Inputs, Job, JobError, JobFailure, JobInquiry,
    JobReply, Work,
};
use crate::indexer::job_queue::JobQueue;
use crate::log::{CONCURRENT_ENTRY_READS, Lineage, Room, Slots};
use crate::paths::{self, Part};
use crate::position::{Epoch, Position};
use crate::retention::marker::{last_time_to_put, put_marker, put_while_watched};
use crate::staged::read_staged;

/// Memory is shared out in units of this, and every job takes at least one.
const MEMORY_UNIT_BYTES: u64 = 1 << 20;

/// The eighths of an indexer's memory that are for folds, small merges and large merges. The rest is
/// for bytes on their way from the bucket, and for what the allocator has not yet given back.
const FOLD_EIGHTHS: u64 = 1;
const SMALL_MERGE_EIGHTHS: u64 = 1;
const LARGE_MERGE_EIGHTHS: u64 = 4;

/// Merges that take up to this much memory keep the number of segments down, and must not wait for
/// larger ones.
const SMALL_MERGE_BYTES: u64 = 512 << 20;

/// However large the indexers, this bounds the time of a merge and the size of a segment.
const MAX_MERGE_BYTES: u64 = 5 << 30;

/// An indexer that has less than this cannot keep to its memory whatever is written, and refuses nothing for it.
const MIN_MEMORY_BYTES: u64 = 512 << 20;

/// Neighbouring blocks are read together up to this size, and so many such reads are in flight.
const MAX_READ_BYTES: u64 = 4 << 20;
const CONCURRENT_READS: usize = 32;

/// Merges that wait for memory may hold this much of their inputs' directories between them.
const READ_AHEAD_BYTES: usize = 16 << 20;

/// A merge reads directories, and then rows. Only damage could make it ask for much more.
const MAX_READ_ROUNDS: usize = 8;

/// The most memory that one merge may take, on an indexer that has `memory_bytes` in all.
pub fn merge_limit_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes / 8 * LARGE_MERGE_EIGHTHS).clamp(1, MAX_MERGE_BYTES)
}

/// The most that one write may add to the backlog, so that an indexer of `memory_bytes` can fold it.
/// Some rows take twice what a fold is forecast to.
pub fn write_limit_bytes(memory_bytes: u64) -> u64 {
    memory_bytes.max(MIN_MEMORY_BYTES) / (2 * FOLD_MEMORY_PER_INPUT_BYTE + 2)
}

/// Runs jobs for owners. Cheap to clone.
#[derive(Clone)]
pub struct Indexer {
    host: Host,
    bucket: Bucket,
    memory_bytes: u64,
    /// For folds, small merges and large merges.
    classes: Arc<[Class; 3]>,
    /// What is left of [`READ_AHEAD_BYTES`].
    read_ahead: Arc<Semaphore>,
    jobs: Arc<Jobs>,
}

struct Class {
    lane: Lane,
    memory: JobQueue,
    units: u32,
}

impl Class {
    fn units_for(&self, work: &Work) -> u32 {
        units(work).min(self.units.into()) as u32
    }
}

/// A job's part of one class's memory, or of each.
type Memory = Vec<OwnedSemaphorePermit>;

/// What a job has when its turn has come.
struct Turn {
    lane: Lane,
    memory: Memory,
    /// Those of a merge's inputs.
    directories: Vec<(BlockKey, Block)>,
    progress: Arc<Progress>,
}

fn units(work: &Work) -> u64 {
    work.memory_bytes / MEMORY_UNIT_BYTES + 1
}

/// What a fold takes without its text indexes.
fn bytes_for_rows(work: &Work) -> u64 {
    let (Inputs::Log { bytes, .. } | Inputs::Staged { bytes, .. }) = work.inputs else { return 0 };
    bytes.saturating_mul(FOLD_MEMORY_PER_INPUT_BYTE)
}

impl Indexer {
    /// `memory_bytes` bounds the jobs that run at once. Owners keep each merge within
    /// [`merge_limit_bytes`]; a job that is too large all the same runs alone.
    pub fn new(host: Host, bucket: Bucket, memory_bytes: u64) -> Self {
        let class = |lane, eighths: u64| {
            let units = (memory_bytes / 8 * eighths / MEMORY_UNIT_BYTES).clamp(1, 1 << 24) as u32;
            Class { lane, memory: JobQueue::new(units), units }
        };
        let classes = [
            class(Lane::Write, FOLD_EIGHTHS),
            class(Lane::Query, SMALL_MERGE_EIGHTHS),
            class(Lane::Background, LARGE_MERGE_EIGHTHS),
        ];
        let read_ahead = Arc::new(Semaphore::new(READ_AHEAD_BYTES));
        let (classes, jobs) = (Arc::new(classes), Arc::default());
        Self { host, bucket, memory_bytes, classes, read_ahead, jobs }
    }

    /// Answers a `Service::Job` call.
    pub async fn handle(&self, body: Bytes) -> Bytes {
        if body.starts_with(&JobInquiry::MAGIC)
            && let Ok(JobInquiry(output)) = envelope::decode(&body)
        {
            return envelope::encode(&IdleTime(self.jobs.idle_time(output)));
        }
        let result = match envelope::decode(&body) {
            Ok(job) => self.run_if_possible(job).await,
            Err(error) => Err(unavailable(error).into()),
        };
        envelope::encode(&JobReply(result.map_err(JobFailure::from)))
    }

    /// Rows that cannot fit were written while the cluster had no indexer this small. Trying to fold them
    /// would kill everyone else's jobs too.
    async fn run_if_possible(&self, job: Job) -> Result<Done, JobError> {
        let needed_bytes = bytes_for_rows(&job.work);
        if needed_bytes > self.memory_bytes.max(MIN_MEMORY_BYTES) {
            let problem =
                format!("the fold takes {needed_bytes} bytes, more than the indexer's --memory");
            return Err(unavailable(problem).into());
        }
        self.run(job).await
    }

    /// Runs `job` in its turn. A slow merge is given up if a purge is waiting for its memory.
    pub async fn run(&self, job: Job) -> Result<Done, JobError> {
        let (class, is_urgent) = (self.class_of(&job.work), self.is_urgent(&job.work));
        let shortfall = class.memory.shortfall(class.units_for(&job.work));
        if job.work.is_impatient && shortfall > 0 {
            return Err(JobError::Busy(1000 * shortfall / u64::from(class.units)));
        }
        // A marker that was saved before a long wait would have to be renewed before the upload.
        let turn = self.await_turn(&job).await?;
        let patience = job.time_before_giving_way();
        let wanted = async {
            self.host.sleep(patience).await;
            class.memory.wanted().await;
        };
        tokio::select! {
            biased;
            done = self.build_and_store(job, turn) => Ok(done?),
            () = wanted, if !is_urgent => Err(JobError::GaveWay),
        }
    }

    /// The owner may be gone by the time of the upload, and we may die straight after it. So a marker
    /// of our own goes first, which leads a sweep to the segment unless the owner hears of it.
    async fn build_and_store(&self, job: Job, turn: Turn) -> Result<Done, Error> {
        let Job { source, target, output, work, watch_period } = job;
        let Self { host, bucket, .. } = self;
        let (markers, encrypting) =
            (Mutex::new(Vec::new()), bucket.encrypting(&work.schema.encryption)?);
        let progress = turn.progress.clone();
        let try_to_mark = || async {
            let sent = host.now();
            let marker = put_marker(host, bucket, &target, Epoch::of(output)).await?;
            markers.lock().push(marker);
            Ok(last_time_to_put(sent, watch_period))
        };
        // It is no step, or a job whose upload hangs would seem to go on for as long as it renews its marker.
        let mark = || call_again(host, || progress.has_met_bucket(), try_to_mark);
        let ((built, _memory), allowed_until) =
            futures::try_join!(self.build(&source, output, work, turn), mark())?;
        let (doubt, segment) = (Doubt::default(), built.as_ref().map(|built| built.info.clone()));
        if let Some(Built { bytes, .. }) = built {
            let (bucket, key) =
                (encrypting.reporting_to(&doubt), Part::Segment(output).key(&target));
            let body = Bytes::from(bytes);
            let put = || async { bucket.put(&key, body.clone()).await.map_err(unreachable) };
            progress.note_step();
            put_while_watched(host, allowed_until, mark, progress.call(put)).await?;
        }
        let markers = if doubt.take() { Vec::new() } else { markers.into_inner() };
        Ok(Done { segment, markers })
    }

    fn class_of(&self, work: &Work) -> &Class {
        let is_small =
            work.memory_bytes <= SMALL_MERGE_BYTES && units(work) <= self.classes[1].units.into();
        &self.classes[match work.inputs {
            Inputs::Log { .. } if self.is_large_fold(work) => 2,
            Inputs::Log { .. } => 0,
            Inputs::Segments(_) if is_small => 1,
            Inputs::Segments(_) | Inputs::Staged { .. } => 2,
        }]
    }

    fn is_large_fold(&self, work: &Work) -> bool {
        matches!(work.inputs, Inputs::Log { .. })
            && units(work) > u64::from(self.classes[0].units) * 3 / 2
    }

    fn is_urgent(&self, work: &Work) -> bool {
        work.is_urgent || self.is_large_fold(work)
    }

    /// What a fold's rows leave for its text indexes, when it runs alone. With their columns, rows may
    /// take twice what they usually do.
    fn spare_bytes(&self, work: &Work) -> u64 {
        (self.memory_bytes.max(MIN_MEMORY_BYTES) / 4 * 3)
            .saturating_sub(bytes_for_rows(work).saturating_mul(2))
    }

    /// A job that needs more than one class takes the large one first, so none waits for another in a circle.
    async fn reserve(&self, source: &Name, work: &Work) -> Memory {
        let (class, [folds, small, large]) = (self.class_of(work), &*self.classes);
        let (units_here, whose) = (class.units_for(work), (work.tenant, source));
        if !std::ptr::eq(class, large)
            && class.memory.shortfall(units_here) > 0
            && let Some(borrowed) = large.memory.lend(large.units_for(work))
        {
            return vec![borrowed];
        }
        let mut memory =
            vec![class.memory.reserve(&self.host, units_here, whose, self.is_urgent(work)).await];
        if std::ptr::eq(class, large) && units(work) > u64::from(large.units) * 5 / 4 {
            for other in [small, folds] {
                memory.push(other.memory.reserve(&self.host, other.units, whose, false).await);
            }
        }
        memory
    }

    /// Waits for the memory that `work` needs, and reads its inputs' directories meanwhile.
    async fn await_turn(&self, Job { source, work, output, .. }: &Job) -> Result<Turn, Error> {
        let progress = self.jobs.add(&self.host, *output);
        let lane = if self.is_large_fold(work) { Lane::Write } else { self.class_of(work).lane };
        let reserve = async { Ok::<_, Error>(self.reserve(source, work).await) };
        let infos = match &work.inputs {
            Inputs::Log { .. } | Inputs::Staged { .. } => Vec::new(),
            Inputs::Segments(inputs) => Vec::from_iter(inputs.iter().map(|(it, _)| it.clone())),
        };
        let wanted = Vec::from_iter(infos.iter().map(|info| (info.contents, info.directory)));
        let sizes = wanted.iter().map(|(_, directory)| directory.payload_bytes);
        let room = self.read_ahead.try_acquire_many(sizes.fold(0, u32::saturating_add));
        let read = self.read_blocks(source, &infos, wanted, (lane, &progress));
        let (memory, directories) = match room {
            Ok(_room) => futures::try_join!(reserve, read)?,
            Err(_) => (reserve.await?, read.await?),
        };
        progress.note_step();
        Ok(Turn { lane, memory, directories, progress })
    }

    /// The segment, and the share of memory that it still takes up.
    async fn build(
        &self,
        source: &Name,
        output: ObjectId,
        work: Work,
        turn: Turn,
    ) -> Result<(Option<Built>, Memory), Error> {
        let (kind, spare_bytes, memory_bytes) =
            (work.kind(), self.spare_bytes(&work), work.memory_bytes);
        // A copied segment's contents have an id that is not its name. So do these, so that code
        // which confuses the two fails at once, and not only after a copy. It is all random, since
        // it must differ from those of every other namespace.
        let contents = ObjectId(self.host.token());
        let rotation = Rotation::drawn_for(contents);
        let Work {
            schema,
            inputs,
            claims,
            old_entries,
            keep_tombstones,
            needless_tombstones,
            family,
            ..
        } = work;
        // The memory goes with the computation, which outlasts a caller that hangs up.
        let (built, memory) = match inputs {
            Inputs::Log { positions, .. } => {
                let Turn { lane, memory, progress, .. } = turn;
                let lineage = (&claims, &old_entries);
                let changes = self.read_changes(source, positions, lineage, &progress).await?;
                let fold = move || {
                    (
                        freshet_search::fold_within(
                            contents,
                            rotation,
                            &schema,
                            changes,
                            keep_tombstones,
                            spare_bytes,
                        )
                        .map_err(ReadError::from),
                        memory,
                    )
                };
                self.host.compute(lane, fold).await
            }
            Inputs::Staged { parts, .. } => {
                let Turn { lane, memory, progress, .. } = turn;
                let (bucket, progress) = (&self.bucket, &progress);
                let get = |key: String| async move {
                    progress.call(|| async { bucket.get(&key).await.map_err(unreachable) }).await
                };
                let changes = read_staged((&self.host, lane), get, source, parts).await?;
                let fold = move || {
                    let built = freshet_search::fold_within(
                        contents,
                        rotation,
                        &schema,
                        changes,
                        false,
                        spare_bytes,
                    );
                    (built.map_err(ReadError::from), memory)
                };
                self.host.compute(lane, fold).await
            }
            Inputs::Segments(inputs) => {
                let infos = Vec::from_iter(inputs.iter().map(|(info, _)| info.clone()));
                let merge = move |reader: &Reader, has_met_damage| {
                    let needless = keep_tombstones.then_some(&needless_tombstones[..]);
                    let text = if has_met_damage { TextSource::Rows } else { TextSource::Indexes };
                    let output = (contents, rotation);
                    merge_with(text, output, &schema, &inputs, needless, memory_bytes, reader)
                };
                self.run_rounds(source, &infos, turn, merge).await?
            }
        };
        let built = built.map_err(|error: ReadError| unreadable(&paths::prefix(source), error))?;
        let built = built.map(|Built { info, bytes }| Built {
            info: SegmentInfo { object: output, family, ..info },
            bytes,
        });
        let built_bytes = built.as_ref().map_or(0, |built| built.bytes.len() as u64);
        metrics::counter!("freshet_segment_bytes_total", "work" => kind).increment(built_bytes);
        Ok((built, memory))
    }

    /// Runs `merge` until it lacks no block of `inputs`. It holds the turn's memory while it runs.
    /// It is told if it has met damage before, since it can do without its inputs' text indexes.
    async fn run_rounds<T: Send + 'static>(
        &self,
        name: &Name,
        inputs: &[SegmentInfo],
        turn: Turn,
        merge: impl Fn(&Reader, bool) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<(Result<T, ReadError>, Memory), Error> {
        let reader = Reader::new(Arc::new(foldhash::HashMap::<BlockKey, Block>::default()));
        let Turn { lane, memory, directories, progress } = turn;
        let (mut held, mut wanted) = ((merge, reader, memory), Vec::new());
        held.1.pin(directories);
        let mut has_met_damage = false;
        for _ in 0..MAX_READ_ROUNDS {
            match self.read_blocks(name, inputs, wanted, (lane, &progress)).await {
                Err(Error::Damaged(_)) if !has_met_damage => has_met_damage = true,
                blocks => held.1.pin(blocks?),
            }
            let result;
            (result, held) =
                self.host.compute(lane, move || (held.0(&held.1, has_met_damage), held)).await;
            wanted = held.1.take_missing();
            match result {
                Err(ReadError::Missing) => {}
                Err(ReadError::Damaged(_)) if !has_met_damage => has_met_damage = true,
                result => return Ok((result, held.2)),
            }
        }
        Ok((Err(ReadError::Missing), held.2))
    }

    /// Reads the committed entries at `positions`.
    async fn read_changes(
        &self,
        name: &Name,
        positions: Vec<Position>,
        lineage: Lineage<'_>,
        progress: &Progress,
    ) -> Result<Vec<Changes>, Error> {
        let (bucket, room) = (&self.bucket.replaying(), &Room::default());
        let slots = Slots { host: &self.host, bucket, name, room, lineage: Some(lineage) };
        let read = |position| progress.call(move || slots.read_committed(position));
        let entries = stream::iter(positions).map(read).buffered(CONCURRENT_ENTRY_READS);
        entries.map_ok(|entry| entry.changes).try_collect().await
    }

    /// Reads the `wanted` blocks of `inputs`, of which neighbours are listed in order.
    async fn read_blocks(
        &self,
        name: &Name,
        inputs: &[SegmentInfo],
        wanted: Vec<(ObjectId, BlockRef)>,
        (lane, progress): (Lane, &Progress),
    ) -> Result<Vec<(BlockKey, Block)>, Error> {
        let mut ranges = Vec::from_iter(wanted.into_iter().map(|(id, block)| (id, block.range())));
        ranges.dedup_by(|(next_id, next), (id, range)| {
            let joins = next_id == id
                && next.start == range.end
                && next.end - range.start <= MAX_READ_BYTES;
            range.end = if joins { next.end } else { range.end };
            joins
        });
        let read = |(contents, range): (ObjectId, Range<u64>)| async move {
            let info = inputs.iter().find(|info| info.contents == contents);
            let key = paths::segment(name, info.expect("a merge reads only its inputs"));
            let start = BlockKey { object: contents, offset: range.start };
            let get =
                || async { self.bucket.get_range(&key, range.clone()).await.map_err(unreachable) };
            let bytes = progress.call(get).await?.ok_or_else(|| missing(&key))?;
            let split = compute_on(&self.host, lane, bytes, move |it| Block::split(start, it));
            split.await.map_err(|error| damaged(&key, error))
        };
        stream::iter(ranges).map(read).buffer_unordered(CONCURRENT_READS).try_concat().await
    }
}

/// Runs `work` on `input`, which is freed as soon as the caller has gone. An abandoned job gives up its
/// memory at once, so what it has read must not stay in the lane's queue while the next job reads more.
async fn compute_on<I: Send + Sync + 'static, T: Send + 'static>(
    host: &Host,
    lane: Lane,
    input: I,
    work: impl FnOnce(&I) -> T + Send + 'static,
) -> T {
    let input = Arc::new(input);
    let lent = Arc::downgrade(&input);
    let output = host.compute(lane, move || lent.upgrade().map(|input| work(&input))).await;
    output.expect("the caller has kept the input")
}

#[cfg(test)]
mod tests {
    use freshet_model::{ScalarType, Schema};
    use freshet_scripted::{Fate, Scripted, ms};

    use super::*;

    #[tokio::test]
    async fn what_an_abandoned_job_has_read_does_not_wait_for_a_busy_thread() {
        let (host, (finish, finished)) = (Host::system(1), std::sync::mpsc::channel::<()>());
        let mut busy = Box::pin(host.compute(Lane::Background, move || finished.recv()));
        assert!(futures::poll!(&mut busy).is_pending());
        let read = Arc::new(());
        let mut abandoned = Box::pin(compute_on(&host, Lane::Background, read.clone(), |_| ()));
        assert!(futures::poll!(&mut abandoned).is_pending());
        drop(abandoned);
        assert_eq!(Arc::strong_count(&read), 1);
        drop(finish);
    }

    /// It takes all of its class's memory, and fails once it has read that its input is missing.
    fn job(is_urgent: bool, timeout_factor: u32) -> Job {
        let schema = Arc::new(Schema::new(ScalarType::Uint, vec![], vec![]));
        let work = Work::fold(schema, [(Epoch(1).start(), 1)].into_iter(), false);
        let (source, output) = (Name::new("a").unwrap(), Epoch(1).object_id(0));
        let work = Work { is_urgent, timeout_factor, ..work };
        Job { target: source.clone(), source, output, work, watch_period: ms(400) }
    }

    #[tokio::test(start_paused = true)]
    async fn a_fold_that_is_too_large_for_its_class_takes_the_memory_of_the_others() {
        let (store, bucket) = Scripted::new();
        let indexer = Indexer::new(store.host.clone(), bucket, 1 << 30);
        let units_taken = async |mebibytes: u64| {
            let Job { source, work, .. } = job(false, 1);
            let work = Work { memory_bytes: mebibytes << 20, ..work };
            Vec::from_iter(indexer.reserve(&source, &work).await.iter().map(|it| it.num_permits()))
        };
        assert_eq!(units_taken(150).await, [128]);
        assert_eq!(units_taken(400).await, [401]);
        assert_eq!(units_taken(700).await, [512, 128, 128]);
    }

    #[tokio::test(start_paused = true)]
    async fn folds_borrow_the_memory_of_large_merges_but_leave_some_and_give_way_to_those() {
        let (store, bucket) = Scripted::new();
        let indexer = Indexer::new(store.host.clone(), bucket, 1 << 30);
        let Job { source, work, .. } = job(false, 1);
        let [fold, large] = [99, 450].map(|it| Work { memory_bytes: it << 20, ..work.clone() });
        let start_fold = || futures::FutureExt::now_or_never(indexer.reserve(&source, &fold));
        let mut running = Vec::from_iter(std::iter::from_fn(start_fold));
        assert_eq!(running.len(), 1 + 4);
        let mut waiting = Box::pin(indexer.reserve(&source, &large));
        assert!(futures::poll!(&mut waiting).is_pending());
        running.truncate(2);
        assert!(start_fold().is_none());
        running.clear();
        assert!(futures::poll!(&mut waiting).is_ready());
    }

    #[tokio::test(start_paused = true)]
    async fn a_keys_job_waits_for_at_most_one_of_the_many_that_another_has_queued() {
        let (store, bucket) = Scripted::new();
        store.weather(|_| Fate::Takes(ms(200)));
        let (indexer, ended) =
            (Indexer::new(store.host.clone(), bucket, 1 << 20), Mutex::new(vec![]));
        let run = async |key| {
            let mut job = job(false, 1);
            job.work.tenant = Some(freshet_governor::Tenant(key));
            let _ = indexer.run(job).await;
            ended.lock().push(key);
        };
        futures::future::join_all([1, 1, 1, 1, 1, 2].map(run)).await;
        assert_eq!(*ended.lock(), [1, 1, 2, 1, 1, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_namespaces_job_does_not_wait_for_all_that_another_of_its_key_has_queued() {
        let (store, bucket) = Scripted::new();
        store.weather(|_| Fate::Takes(ms(200)));
        let (indexer, ended) =
            (Indexer::new(store.host.clone(), bucket, 1 << 20), Mutex::new(String::new()));
        let run = async |name| {
            let _ = indexer.run(Job { source: Name::new(name).unwrap(), ..job(false, 1) }).await;
            ended.lock().push_str(name);
        };
        futures::future::join_all(["a", "a", "a", "a", "a", "b"].map(run)).await;
        assert_eq!(*ended.lock(), "aabaaa");
    }

    #[tokio::test(start_paused = true)]
    async fn an_impatient_job_is_told_how_long_the_line_is_unless_it_can_start() {
        let (store, bucket) = Scripted::new();
        store.weather(|_| Fate::Takes(ms(200)));
        let indexer = Indexer::new(store.host.clone(), bucket, 1 << 20);
        let run = async |is_impatient| {
            let job = job(false, 1);
            match indexer.run(Job { work: Work { is_impatient, ..job.work }, ..job }).await {
                Err(JobError::Busy(wait)) => Some(wait),
                _ => None,
            }
        };
        let told = futures::future::join_all([true, true, false, true].map(run)).await;
        assert_eq!(told, [None, Some(1000), None, Some(2000)]);
        assert_eq!(run(true).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_job_gives_way_to_an_urgent_one_but_not_for_ever() {
        let (store, bucket) = Scripted::new();
        store.weather(|_| Fate::Takes(ms(200)));
        let indexer = Indexer::new(store.host.clone(), bucket, 1 << 20);
        let gives_way = async |slow, next| {
            let (slow, next) = futures::join!(indexer.run(slow), indexer.run(next));
            assert!(matches!(next.err(), Some(JobError::Failed(Error::Damaged(_)))));
            matches!(slow, Err(JobError::GaveWay))
        };
        assert!(gives_way(job(false, 1), job(true, 1)).await);
        assert!(!gives_way(job(false, 1), job(false, 1)).await);
        assert!(!gives_way(job(true, 1), job(true, 1)).await);
        assert!(!gives_way(job(false, 32), job(true, 1)).await);
    }
}
