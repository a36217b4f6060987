//! A namespace without its log or head: a snapshot, the objects behind it, and the plain map that
//! it must agree with. Every read starts with an empty memory and fetches what it is told to.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use foldhash::HashMap;
use freshet_format::{
    Block, BlockKey, BlockSource, Damaged, HEADER_BYTES, ObjectId, ReadError, Reader, RecordRef,
    Tier, encoding,
};
use freshet_model::{Answer, Changes, Document, Id, Query, Schema};
use freshet_search::{
    Built, Checkpoint, Chunk, IdLookups, Purpose, Search, Segment, SegmentInfo, Snapshot, fold,
    merge, ranges_to_open,
};

/// More than any test needs: a computation that goes on longer makes no progress.
const MAX_ROUNDS: usize = 200;

pub type Memory = HashMap<BlockKey, Block>;

/// Nothing in memory, and everything on disk.
struct OnDisk;

impl BlockSource for OnDisk {
    fn get(&self, _key: BlockKey) -> Option<Block> {
        None
    }

    fn tier(&self, _object: ObjectId, _offset: u64) -> Tier {
        Tier::Disk
    }
}

/// What a computation fetched.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fetches {
    pub rounds: usize,
    pub bytes: usize,
    pub largest_round_bytes: usize,
}

#[derive(Default)]
pub struct Objects {
    pub blocks: Memory,
    made: u128,
    /// Reads come from disk and from the bucket in turn.
    is_on_disk: AtomicBool,
}

impl Objects {
    pub fn fresh_id(&mut self) -> ObjectId {
        self.made += 1;
        ObjectId(self.made)
    }

    pub fn put(&mut self, built: &Built) {
        let start = BlockKey { object: built.info.contents, offset: 0 };
        self.blocks.extend(Block::split(start, &built.bytes).unwrap());
    }

    /// Runs `compute` to its end, with only `memory` at hand to begin with.
    pub fn try_read_from<T>(
        &self,
        memory: Arc<dyn BlockSource>,
        mut compute: impl FnMut(&Reader) -> Result<T, ReadError>,
    ) -> Result<(T, Fetches), Damaged> {
        let reader = Reader::new(memory);
        let mut fetches = Fetches::default();
        loop {
            match compute(&reader) {
                Ok(value) => return Ok((value, fetches)),
                Err(ReadError::Damaged(damaged)) => return Err(damaged),
                Err(ReadError::Unsupported(error)) => return Err(Damaged::new(error)),
                Err(ReadError::Undefined(reason)) => panic!("{reason}"),
                Err(ReadError::Missing) => {}
            }
            let (records, missing) = (reader.take_missing_records(), reader.take_missing());
            assert!(records.len() + missing.len() > 0, "stopped without saying what is missing");
            assert!(fetches.rounds < MAX_ROUNDS, "no progress");
            let mut bytes = 0;
            for (object, RecordRef { block, record }) in records {
                let found = self.blocks.get(&block.key(object));
                let start = (record.offset - block.offset) as usize;
                let found =
                    found.and_then(|it| it.get(start..start + record.payload_bytes as usize));
                let found = found.ok_or_else(|| Damaged::new("no such record"))?;
                bytes += found.len();
                reader.pin([(record.key(object), Block::copy_of(found))]);
            }
            for (object, block) in missing {
                let key = block.key(object);
                let found = self.blocks.get(&key).ok_or_else(|| Damaged::new("no such block"))?;
                bytes += found.len();
                reader.pin([(key, found.clone())]);
            }
            fetches.rounds += 1;
            fetches.bytes += bytes;
            fetches.largest_round_bytes = fetches.largest_round_bytes.max(bytes);
        }
    }

    pub fn try_read<T>(
        &self,
        compute: impl FnMut(&Reader) -> Result<T, ReadError>,
    ) -> Result<T, Damaged> {
        let is_on_disk = self.is_on_disk.fetch_not(Ordering::Relaxed);
        let source: Arc<dyn BlockSource> =
            if is_on_disk { Arc::new(OnDisk) } else { Arc::new(Memory::default()) };
        self.try_read_from(source, compute).map(|(value, _)| value)
    }

    pub fn read<T>(&self, compute: impl FnMut(&Reader) -> Result<T, ReadError>) -> T {
        self.try_read(compute).unwrap()
    }

    /// Changes a snapshot, through a window so small that large tables pass through several.
    pub fn look_up<T>(
        &self,
        mut change: impl FnMut(&mut IdLookups, &Reader) -> Result<T, ReadError>,
    ) -> T {
        let mut lookups = IdLookups::within(256 << 10);
        self.read(|reader| change(&mut lookups, reader))
    }

    pub fn open(&self, info: &SegmentInfo) -> Arc<Segment> {
        self.read(|reader| Segment::open(info, reader))
    }
}

/// A merge that has been built, and may be published later.
pub struct Merged {
    inputs: Range<usize>,
    outputs: Vec<Arc<Segment>>,
    known: Vec<ObjectId>,
}

pub struct Table {
    pub schema: Arc<Schema>,
    pub snapshot: Snapshot,
    pub objects: Objects,
    pub documents: BTreeMap<Id, Document>,
    pub log: Vec<Changes>,
    /// What [`Self::reopen`] starts from.
    pub checkpoint: Checkpoint,
}

impl Table {
    pub fn new(schema: Schema) -> Self {
        let (schema, objects) = (Arc::new(schema), Objects::default());
        let snapshot = Snapshot::empty(schema.clone());
        Self {
            schema,
            snapshot,
            objects,
            documents: BTreeMap::new(),
            log: Vec::new(),
            checkpoint: Checkpoint::default(),
        }
    }

    pub fn write(&mut self, upserts: Vec<Document>, deletes: Vec<Id>) {
        self.documents.extend(upserts.iter().map(|it| (it.id.clone(), it.clone())));
        deletes.iter().for_each(|id| drop(self.documents.remove(id)));
        let changes = Changes { upserts, deletes };
        let chunks = [Chunk::new(&self.schema, changes.clone()).unwrap()];
        self.snapshot = self
            .objects
            .look_up(|ids, it| self.snapshot.append(self.schema.clone(), &chunks, ids, it));
        self.log.push(changes);
    }

    pub fn segment_count(&self) -> usize {
        self.snapshot.segments().count()
    }

    /// Folds and publishes the oldest `entries` of the log.
    pub fn fold(&mut self, entries: usize) {
        let (object, changes) = (self.objects.fresh_id(), self.log.drain(..entries).collect());
        let built = fold(object, &self.schema, changes, self.segment_count() > 0).unwrap();
        let segment = self.store(built);
        self.snapshot = self
            .objects
            .look_up(|ids, it| self.snapshot.publish_fold(entries, segment.clone(), ids, it));
    }

    pub fn fold_all(&mut self) {
        self.fold(self.log.len());
    }

    pub fn build_merge(&mut self, inputs: Range<usize>) -> Merged {
        self.build_split_merge(inputs, 1)
    }

    /// Builds a merge with jobs that have one part in `divisor` of the memory that it needs.
    pub fn build_split_merge(&mut self, inputs: Range<usize>, divisor: u64) -> Merged {
        let whole = self.snapshot.merge_of(inputs.clone());
        let job_bytes = whole.share(0).memory_bytes / divisor;
        let split = self.objects.read(|reader| whole.within(job_bytes, 1, reader));
        let outputs = (0..split.count()).filter_map(|number| {
            // As it travels to an indexer.
            let mut sent = Vec::new();
            encoding::write(&split.share(number).inputs, &[], &mut sent);
            let job: Vec<_> = encoding::read(&sent, &[]).unwrap();
            let (object, keep) = (self.objects.fresh_id(), inputs.start > 0 && number == 0);
            let built = self.objects.read(|it| merge(object, &self.schema, &job, keep, it));
            self.store(built)
        });
        let outputs = outputs.collect();
        let known = self.snapshot.segments().map(|(it, _)| it.info().object).collect();
        Merged { inputs, outputs, known }
    }

    pub fn publish_merge(&mut self, Merged { inputs, outputs, known }: Merged) {
        self.snapshot = self.objects.look_up(|ids, it| {
            self.snapshot.publish_merge(inputs.clone(), &outputs, &known, ids, it)
        });
    }

    pub fn merge(&mut self, inputs: Range<usize>) {
        let merged = self.build_merge(inputs);
        self.publish_merge(merged);
    }

    /// Opens the segments and replays the log, as a new owner would.
    pub fn reopen(&mut self) {
        let segments = self.snapshot.segments().map(|(it, _)| self.objects.open(it.info()));
        let segments: Vec<_> = segments.collect();
        let opened = self.objects.look_up(|ids, it| {
            Snapshot::open(&self.checkpoint, self.schema.clone(), &segments, ids, it)
        });
        let chunk = |changes: &Changes| Chunk::new(&self.schema, changes.clone()).unwrap();
        let chunks: Vec<_> = self.log.iter().map(chunk).collect();
        self.snapshot =
            self.objects.look_up(|ids, it| opened.append(self.schema.clone(), &chunks, ids, it));
    }

    /// The blocks of the segments' fronts, without the codes of large ones.
    pub fn fronts(&self) -> Arc<Memory> {
        let infos = self.snapshot.segments().map(|(segment, _)| segment.info());
        self.read(
            infos.flat_map(|it| {
                it.front.for_queries.iter().map(|range| (it.contents, range.clone()))
            }),
        )
    }

    /// The blocks that opening it for `purpose` reads, and their size.
    pub fn opened(&self, purpose: Purpose, allowance_bytes: u64) -> (Arc<Memory>, usize) {
        let infos = Vec::from_iter(self.snapshot.segments().map(|(it, _)| it.info().clone()));
        let blocks = self.read(ranges_to_open(&infos, purpose, allowance_bytes).into_iter());
        let bytes = blocks.values().map(|block| block.len()).sum();
        (blocks, bytes)
    }

    /// The blocks of `ranges`, each of which must start and end with one.
    fn read(&self, ranges: impl Iterator<Item = (ObjectId, Range<u64>)>) -> Arc<Memory> {
        let mut blocks = Memory::default();
        for (object, Range { start: mut offset, end }) in ranges {
            while offset != end {
                let key = BlockKey { object, offset };
                let block = self.objects.blocks[&key].clone();
                offset += (HEADER_BYTES + block.len()) as u64;
                assert!(blocks.insert(key, block).is_none(), "a block is read twice");
            }
        }
        Arc::new(blocks)
    }

    pub fn query_from(&self, memory: Arc<Memory>, query: &Query) -> (Answer, Fetches) {
        let mut search = Search::new(self.snapshot.clone(), query.clone());
        self.objects.try_read_from(memory, |reader| search.run(reader)).unwrap()
    }

    pub fn query(&self, query: &Query) -> Answer {
        let mut search = Search::new(self.snapshot.clone(), query.clone());
        self.objects.read(|reader| search.run(reader))
    }

    pub fn store(&mut self, built: Option<Built>) -> Option<Arc<Segment>> {
        let built = built?;
        self.objects.put(&built);
        let segment = self.objects.open(&built.info);
        let listed: u64 = segment.blocks().iter().map(|it| it.range().end - it.offset).sum();
        assert_eq!(listed, built.bytes.len() as u64, "the segment lists every block");
        Some(segment)
    }
}
