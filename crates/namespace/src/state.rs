//! A replica's picture of its namespace: the snapshot, and the log entries in its tail.
//!
//! Both change together, so a job planned from one agrees with the other.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use freshet_format::{Damaged, ObjectId};
use freshet_governor::StepCost;
use freshet_host::{Instant, Lane};
use freshet_model::{Document, Encryption, Error, Id, LifeId, Name, Properties, Schema};
use freshet_search::{Checkpoint, Chunk, Purpose, Segment, SegmentInfo, Snapshot};
use freshet_storage::errors::{damaged, not_found};
use freshet_storage::head::checkpoint::read_checkpoint;
use freshet_storage::head::old_entries::OldEntries;
use freshet_storage::head::{Contents, Generation, Head};
use freshet_storage::log::{Entry, Logged, Room};
use freshet_storage::paths::Part;
use freshet_storage::position::Position;
use freshet_storage::receipts::Receipt;
use freshet_storage::retention::purging::{AT_ONCE, Purging};
use futures::future::try_join_all;

use crate::context::Context;
use crate::loader::Loader;
use crate::purge_times::purge_times;
use crate::settings::RESIDENT_PER_BACKLOG_BYTE;
use crate::warming::load_built;

/// Tiny rows still cost time and memory. Counting each as at least this bounds their number.
const MIN_UPSERT_BYTES: u64 = 128;
pub(crate) const MIN_DELETE_BYTES: u64 = 32;
/// The same goes for tiny values. With its postings, each takes three times this on a node or an indexer.
const MIN_VALUE_BYTES: u64 = 40;
/// The least that a row counts for covers this many of them.
const COVERED_VALUES: u64 = 4;

/// About what an attribute of a schema takes in memory, beside its name and its options.
const ATTRIBUTE_BYTES: u64 = 128;
/// The limit on a backlog's entries covers schemas of up to this size.
const COVERED_SCHEMA_BYTES: u64 = 4 << 10;

/// What a change of the schema to `schema` adds to the backlog. However small the change is, its entry
/// holds the whole schema, and a replay or a fold holds many entries at once.
pub(crate) fn schema_backlog_bytes(schema: &Schema) -> u64 {
    let texts =
        schema.attributes.iter().flat_map(|it| [Some(&it.name), it.full_text_search.as_ref()]);
    let text_bytes: usize = texts.flatten().map(String::len).sum();
    let bytes = schema.attributes.len() as u64 * ATTRIBUTE_BYTES + text_bytes as u64;
    bytes.saturating_sub(COVERED_SCHEMA_BYTES)
}

/// What an upsert of `document`, or with `None` a delete, adds to the backlog.
pub(crate) fn backlog_bytes(id: &Id, document: Option<&Document>) -> u64 {
    match document {
        Some(document) => {
            let values = document.value_count().saturating_sub(COVERED_VALUES);
            let least_bytes = MIN_UPSERT_BYTES.max(values * MIN_VALUE_BYTES);
            document.logical_bytes().max(least_bytes)
        }
        None => id.0.logical_bytes().max(MIN_DELETE_BYTES),
    }
}

/// What a request finds. Cheap to clone.
#[derive(Clone)]
pub enum Documents {
    /// The namespace does not exist.
    Absent,
    /// It exists.
    Live(Live),
    /// Something that the head needs cannot be read, or the namespace is set aside. Only deletion works.
    Damaged(Error),
}

/// The documents of a namespace that exists.
#[derive(Clone)]
pub struct Live {
    /// What queries search.
    pub snapshot: Snapshot,
    /// When it was created, in milliseconds since 1970.
    pub created_at: i64,
    /// The commit stamp of its last change, likewise.
    pub updated_at: i64,
    /// See [`Contents::given_life`].
    pub(crate) given_life: Option<LifeId>,
}

/// Gets a lease on `segments` that are about to be opened, if they are under a customer's key.
pub(crate) async fn check_key(
    context: &Context,
    name: &Name,
    encryption: &Encryption,
    segments: &[SegmentInfo],
) -> Result<(), Error> {
    let Some(key) = encryption else { return Ok(()) };
    let objects = segments.iter().map(|info| freshet_storage::paths::segment(name, info));
    Box::pin(context.keys.renew(name, key, objects.collect())).await
}

/// A committed entry that no segment covers yet.
#[derive(Clone)]
pub struct TailEntry {
    /// Its place in the log.
    pub position: Position,
    pub(crate) backlog_bytes: u64,
    /// That of all its strings, since any may be searchable by the time that it is folded.
    pub(crate) text_bytes: u64,
    pub(crate) upserts: usize,
    /// If so, earlier entries were not counted for that vector, and are not folded together with it.
    pub(crate) may_add_vector: bool,
    /// How many vectors its schema has, if it has one.
    pub(crate) vectors: Option<usize>,
    pub(crate) committed_at: Instant,
    /// Its commit stamp.
    pub(crate) written_at: i64,
    pub(crate) receipts: Arc<[Receipt]>,
    /// See [`Entry::old_checksum`].
    pub(crate) old_checksum: Option<u32>,
}

/// A namespace at one place in its log.
#[derive(Clone)]
pub struct State {
    /// What a request finds.
    pub documents: Documents,
    /// One for each of the snapshot's chunks.
    pub tail: VecDeque<TailEntry>,
    /// Those of the last head that it followed. They change only with the generation.
    pub properties: Properties,
    /// Likewise, so that a reply shows both as of one head. Only an owner keeps it current.
    pub(crate) pinned_replicas: u16,
    /// Likewise. See [`Head::has_remains`].
    pub(crate) has_remains: bool,
    /// Likewise: whether the name has ever been deleted, so that garbage of it may be left.
    pub(crate) was_deleted: bool,
    /// Likewise: how often the name has been deleted or purged.
    pub(crate) erasures: u64,
    /// The first slot of the current epoch that is not applied.
    pub(crate) end: Position,
    /// The generation and the revision of the last head that it followed.
    pub(crate) generation: Generation,
    pub(crate) revision: u64,
}

impl Documents {
    /// `None` if the namespace does not exist.
    pub fn existing(&self) -> Result<Option<&Live>, Error> {
        match self {
            Self::Absent => Ok(None),
            Self::Live(live) => Ok(Some(live)),
            Self::Damaged(error) => Err(error.clone()),
        }
    }

    /// The documents, or the error to give a request that needs some.
    pub fn into_live(self, name: &Name) -> Result<Live, Error> {
        match self {
            Self::Absent => Err(not_found(name)),
            Self::Live(live) => Ok(live),
            Self::Damaged(error) => Err(error),
        }
    }

    /// `None` if the namespace does not exist or is damaged.
    pub fn snapshot(&self) -> Option<&Snapshot> {
        Some(&self.existing().ok()??.snapshot)
    }

    /// `None` also if the namespace does not exist or is damaged.
    pub fn encryption(&self) -> Encryption {
        self.snapshot()?.schema().encryption.clone()
    }

    /// If not, a segment of `older` that has left the bucket was collected, which is no damage.
    pub(crate) fn has_segments_of(&self, older: &Snapshot) -> bool {
        let current = self.segments();
        older.segments().all(|(old, _)| current.iter().any(|segment| segment.info() == old.info()))
    }

    /// The segments of `head`. Those that are not among these documents' are opened.
    pub(crate) async fn open_segments(
        &self,
        context: &Context,
        name: &Name,
        head: &Head,
    ) -> Result<Vec<Arc<Segment>>, Error> {
        let held = self.segments();
        let open = |info: &SegmentInfo| {
            let (held, info) = (held.iter().find(|it| it.info() == info).cloned(), info.clone());
            async move {
                match held {
                    Some(segment) => Ok(segment),
                    None => load_built(context, name, info).await,
                }
            }
        };
        try_join_all(head.segments().iter().map(open)).await
    }

    /// The segments that hold deleted or overwritten rows, oldest first.
    pub(crate) fn with_hidden_rows(&self) -> Vec<ObjectId> {
        let segments = self.snapshot().into_iter().flat_map(Snapshot::segments);
        segments.filter(|(_, hidden)| *hidden > 0).map(|(it, _)| it.info().object).collect()
    }

    /// The segments that it has yet to copy from their lender.
    pub(crate) fn borrowed_segments(&self) -> Vec<SegmentInfo> {
        let infos = self.snapshot().into_iter().flat_map(Snapshot::segments).map(|it| it.0.info());
        infos.filter(|info| info.lender.is_some()).cloned().collect()
    }

    /// Whether a segment lacks a text index, or holds the values of an attribute that was dropped.
    fn lags_behind_schema(&self) -> bool {
        let Some(snapshot) = self.snapshot() else { return false };
        snapshot.segments().any(|(segment, _)| segment.needs_text_index(snapshot.schema()))
    }

    /// Oldest first.
    pub fn segments(&self) -> Vec<Arc<Segment>> {
        let segments = self.snapshot().into_iter().flat_map(Snapshot::segments);
        segments.map(|(segment, _)| segment.clone()).collect()
    }
}

impl Live {
    /// The documents in a head's segments.
    pub async fn open(
        context: &Context,
        name: &Name,
        contents: &Contents,
        purpose: Purpose,
    ) -> Result<Self, Error> {
        let Contents { schema, segments, created_at, updated_at, given_life } = contents.clone();
        check_directories_fit(context, &segments)?;
        let leased = check_key(context, name, &contents.schema.encryption, &segments);
        let (mut loader, mut lookups) = Loader::for_ids(context, name);
        let opened = loader.open(&segments, purpose, move |opened, reader| {
            Snapshot::open(&Checkpoint::default(), schema.clone(), &opened, &mut lookups, reader)
        });
        let ((), snapshot) = futures::try_join!(leased, opened)?;
        Ok(Self { snapshot, created_at, updated_at, given_life })
    }

    /// The same, with the help of a `checkpoint`, which is fetched beside the segments.
    pub(crate) async fn open_from(
        checkpoint: impl Future<Output = Checkpoint>,
        context: &Context,
        name: &Name,
        contents: &Contents,
        purpose: Purpose,
    ) -> Result<Self, Error> {
        let Contents { schema, segments, created_at, updated_at, given_life } = contents.clone();
        check_directories_fit(context, &segments)?;
        let leased = check_key(context, name, &contents.schema.encryption, &segments);
        let (mut loader, mut lookups) = Loader::for_ids(context, name);
        let (opened, checkpoint) = futures::join!(
            futures::future::try_join(
                leased,
                loader.open(&segments, purpose, |opened, _| Ok(opened))
            ),
            checkpoint
        );
        let ((), opened) = opened?;
        let snapshot = loader.run(Some(Lane::Write), move |reader| {
            Snapshot::open(&checkpoint, schema.clone(), &opened, &mut lookups, reader)
        });
        Ok(Self { snapshot: snapshot.await?, created_at, updated_at, given_life })
    }

    /// The life that they belong to.
    pub fn life(&self) -> LifeId {
        LifeId::of(self.given_life, self.created_at)
    }

    /// What a head says of these documents, once it covers the segments of `self`.
    pub(crate) fn contents(&self) -> Contents {
        Contents {
            schema: self.snapshot.schema().clone(),
            segments: self.snapshot.segments().map(|(segment, _)| segment.info().clone()).collect(),
            created_at: self.created_at,
            updated_at: self.updated_at,
            given_life: self.given_life,
        }
    }

    /// `before`, or a new namespace, after more entries, which have those commit `stamps`.
    pub(crate) async fn append(
        context: &Context,
        name: &Name,
        before: Option<Self>,
        schema: Arc<Schema>,
        chunks: Vec<Chunk>,
        stamps: RangeInclusive<i64>,
    ) -> Result<Self, Error> {
        if before.is_none() {
            context.keys.note(name, &schema.encryption, []);
        }
        let created_at = before.as_ref().map_or(*stamps.start(), |live| live.created_at);
        let given_life = before.as_ref().and_then(|live| live.given_life);
        let before = before.map_or_else(|| Snapshot::empty(schema.clone()), |live| live.snapshot);
        let (mut loader, mut lookups) = Loader::for_ids(context, name);
        let appended = loader.run(Some(Lane::Write), move |reader| {
            before.append(schema.clone(), &chunks, &mut lookups, reader)
        });
        Ok(Self {
            snapshot: appended.await?,
            created_at,
            updated_at: created_at.max(*stamps.end()),
            given_life,
        })
    }
}

/// Earlier builds could write directories as large as the rows, and opening one takes twice its size.
/// This refuses only what would pass `--memory` beside a full cache. By default, the cache and the
/// requests each have a quarter of that.
fn check_directories_fit(context: &Context, segments: &[SegmentInfo]) -> Result<(), Error> {
    let bytes: u64 = segments.iter().map(|it| u64::from(it.directory.payload_bytes)).sum();
    if bytes / 3 <= context.settings.request_memory_bytes / 2 {
        return Ok(());
    }
    let reason = format!(
        "the namespace is set aside, because opening it needs a node whose --memory is about \
         {} MiB more than its --cache-memory. It can be deleted meanwhile",
        (2 * bytes).div_ceil(1 << 20)
    );
    Err(Error::SetAside { reason, lacks_memory: true })
}

impl TailEntry {
    /// What a fold needs to know of it.
    pub fn position_and_bytes(&self) -> (Position, u64) {
        (self.position, self.backlog_bytes)
    }

    /// Those of the consecutive `entries` that an earlier build wrote, which come first.
    pub(crate) fn old_among<'a>(entries: impl IntoIterator<Item = &'a Self>) -> OldEntries {
        entries.into_iter().map_while(|it| Some((it.position, it.old_checksum?))).collect()
    }

    /// What building its chunk takes, beside its rows.
    fn chunk_cost(&self, schema: &Schema) -> StepCost {
        let is_searchable = schema.attributes.iter().any(|it| it.full_text_search.is_some());
        let for_text =
            if is_searchable { freshet_search::text_room_bytes(self.text_bytes) } else { 0 };
        StepCost {
            likely_bytes: (self.backlog_bytes + for_text) / 2,
            most_bytes: self.backlog_bytes * RESIDENT_PER_BACKLOG_BYTE + for_text,
        }
    }

    pub(crate) fn of(entry: &Entry, committed_at: Instant) -> Self {
        let Entry { position, changes, receipts, null_bytes, schema, .. } = entry;
        let upserts =
            changes.upserts.iter().map(|document| backlog_bytes(&document.id, Some(document)));
        let deletes = changes.deletes.iter().map(|id| backlog_bytes(id, None));
        let others = receipts.iter().map(Receipt::backlog_bytes).chain(null_bytes.map(u64::from));
        let schema_bytes = schema.as_deref().map(schema_backlog_bytes);
        let backlog_bytes = upserts.chain(deletes).chain(others).chain(schema_bytes).sum();
        Self {
            position: *position,
            backlog_bytes,
            text_bytes: freshet_search::text_bytes(&changes.upserts, |_| true),
            upserts: changes.upserts.len(),
            may_add_vector: schema
                .iter()
                .flat_map(|it| &it.vectors)
                .any(|it| it.presence.is_some()),
            vectors: schema.as_ref().map(|it| it.vectors.len()),
            committed_at,
            written_at: entry.written_at,
            receipts: receipts[..].into(),
            old_checksum: entry.old_checksum,
        }
    }
}

impl State {
    /// The state of a namespace of which something that `head` needs cannot be read.
    pub fn damaged(head: &Head, error: Error) -> Self {
        Self::under(head, Documents::Damaged(error), VecDeque::new())
    }

    /// The state at the start of `head`'s epoch.
    pub(crate) fn under(head: &Head, documents: Documents, tail: VecDeque<TailEntry>) -> Self {
        let Head { generation, revision, epoch, pinned_replicas, .. } = *head;
        let properties = head.properties.clone();
        Self {
            documents,
            tail,
            properties,
            pinned_replicas,
            has_remains: head.has_remains(),
            was_deleted: head.is_deleted(),
            erasures: head.loads.erasures(),
            end: epoch.start(),
            generation,
            revision,
        }
    }

    /// About the memory that its tail takes.
    pub fn tail_resident_bytes(&self) -> u64 {
        let backlog_bytes: u64 = self.tail.iter().map(|entry| entry.backlog_bytes).sum();
        backlog_bytes * RESIDENT_PER_BACKLOG_BYTE + self.excess_tail_bytes()
    }

    /// The part of that which could not be foreseen when its entries were admitted.
    pub(crate) fn excess_tail_bytes(&self) -> u64 {
        self.documents.snapshot().map_or(0, Snapshot::excess_tail_bytes)
    }

    /// The first slot that is not applied.
    pub fn end(&self) -> Position {
        self.end
    }

    /// The indexed part of `head`, which [`Self::replay`] completes.
    pub async fn load_segments(
        context: &Context,
        name: &Name,
        head: &Head,
        purpose: Purpose,
    ) -> Result<Option<Live>, Error> {
        let Some(contents) = &head.contents else { return Ok(None) };
        let Some(info) = &head.checkpoint else {
            return Live::open(context, name, contents, purpose).await.map(Some);
        };
        let checkpoint = async {
            read_checkpoint(&context.bucket, name, info.object).await.unwrap_or_else(|error| {
                tracing::debug!(namespace = %name, %error, "opening without the checkpoint");
                Checkpoint::default()
            })
        };
        Live::open_from(checkpoint, context, name, contents, purpose).await.map(Some)
    }

    /// The state at the start of `head`'s epoch: its segments followed by the whole log.
    pub async fn replay(
        context: &Context,
        name: &Name,
        head: &Head,
        indexed: Option<Live>,
        (log, room): (Vec<Logged>, &Room),
    ) -> Result<Self, Error> {
        let entries = log.into_iter().collect::<Result<Vec<Entry>, Error>>()?;
        let now = context.host.now();
        let tail = VecDeque::from_iter(entries.iter().map(|entry| TailEntry::of(entry, now)));
        let Some(last) = entries.last() else {
            return Ok(Self::under(head, indexed.map_or(Documents::Absent, Documents::Live), tail));
        };
        // A schema only grows, so the last one describes every entry.
        let logged_schema = entries.iter().rev().find_map(|entry| entry.schema.clone());
        let schema = logged_schema.or_else(|| Some(indexed.as_ref()?.snapshot.schema().clone()));
        let stamps = entries[0].written_at..=last.written_at;
        let invalid = |position, error: Damaged| damaged(&Part::Log(position).key(name), error);
        let schema = schema.ok_or_else(|| invalid(last.position, Damaged::new("no schema")))?;
        let costs = Vec::from_iter(tail.iter().map(|entry| entry.chunk_cost(&schema)));
        let chunks =
            entries.into_iter().zip(costs).map(|(Entry { position, changes, .. }, cost)| {
                let schema = schema.clone();
                async move {
                    let step = room.step(cost).await?;
                    let build = move || (Chunk::new(&schema, changes), drop(step)).0;
                    context
                        .host
                        .compute(Lane::Write, build)
                        .await
                        .map_err(|error| invalid(position, error))
                }
            });
        let chunks = try_join_all(chunks).await?;
        let live = Live::append(context, name, indexed, schema, chunks, stamps).await?;
        Ok(Self::under(head, Documents::Live(live), tail))
    }

    /// Whether a node that holds this state as a follower can [resume](Self::resume) it under
    /// `head`, or under the claim that follows `head`.
    pub fn can_resume(&self, head: &Head) -> bool {
        self.revision <= head.revision
            && self.generation == head.generation
            && (head.position..=head.epoch.next().start()).contains(&self.end)
    }

    /// As [`Self::replay`], for a follower that becomes the owner. `log` starts at its end.
    pub async fn resume(
        self,
        context: &Context,
        name: &Name,
        head: &Head,
        log: (Vec<Logged>, &Room),
    ) -> Result<Self, Error> {
        let segments = self.documents.open_segments(context, name, head).await?;
        let before = self.documents.existing()?.cloned();
        let rest = Self::replay(context, name, head, before, log).await?;
        let tail = self.tail.into_iter().chain(rest.tail).collect();
        metrics::counter!("freshet_followers_promoted_total").increment(1);
        Self { tail, ..rest }.rebase(context, name, head, segments).await
    }

    /// The same documents, held by the `segments` of `head` and the log that follows them.
    pub(crate) async fn rebase(
        mut self,
        context: &Context,
        name: &Name,
        head: &Head,
        segments: Vec<Arc<Segment>>,
    ) -> Result<Self, Error> {
        assert!(self.generation == head.generation && self.end >= head.position);
        let folded = self.tail.partition_point(|entry| entry.position < head.position);
        self.tail.drain(..folded);
        self.revision = head.revision;
        if let Documents::Live(live) = &mut self.documents {
            let snapshot = live.snapshot.clone();
            let (mut loader, mut lookups) = Loader::for_ids(context, name);
            let rebase = move |reader: &_| snapshot.rebase(folded, &segments, &mut lookups, reader);
            live.snapshot = loader.run(Some(Lane::Write), rebase).await?;
        }
        Ok(self)
    }

    /// Where the log continues once the tail's oldest `entries` are indexed.
    pub(crate) fn position_after(&self, entries: usize) -> Position {
        self.tail.get(entries).map_or(self.end, |entry| entry.position)
    }

    pub(crate) fn tail_receipts(&self) -> impl Iterator<Item = &Receipt> {
        self.tail.iter().flat_map(|entry| entry.receipts.iter())
    }

    /// When a row was first deleted or overwritten that only the log held, as far as the tail shows.
    pub(crate) fn hidden_in_log_since(&self) -> Option<i64> {
        Some(self.tail.get(self.documents.snapshot()?.first_hiding_entry()?)?.written_at)
    }

    /// When a segment next has to be rewritten or copied, as a time of day. `None` if none holds anything that
    /// was deleted or overwritten. Whatever `purging` has no date for is due at once.
    pub(crate) fn purge_due(&self, purging: &Purging, ceiling: Duration, now: i64) -> Option<i64> {
        let borrows = !self.documents.borrowed_segments().is_empty();
        if purging.request.is_some() || self.documents.lags_behind_schema() || borrows {
            return Some(AT_ONCE);
        }
        let is_undated = |segment: &ObjectId| purging.since(*segment, now).is_none();
        if self.documents.with_hidden_rows().iter().any(is_undated) {
            return Some(AT_ONCE);
        }
        let times = purge_times(self.documents.snapshot()?, purging, ceiling, now);
        times.into_iter().map(|(_, due)| due).min()
    }
}
