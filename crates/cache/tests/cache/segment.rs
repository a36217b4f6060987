//! A segment made of blocks and records, to fetch and check.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_cache::{Cache, Fetched, NamespaceCache, SegmentRef, State};
use freshet_format::{Block, BlockKey, BlockRef, BlockWriter, HEADER_BYTES, ObjectId, RecordRef};
use freshet_model::Name;
use freshet_scripted::Scripted;

pub const MIB: u64 = 1 << 20;
const RECORD_BYTES: usize = 4000;
const RECORDS_PER_BLOCK: usize = 25;
/// A block of rows, roughly.
const ROW_BLOCK_BYTES: u64 = 100_000;

pub struct Segment {
    pub namespace: Name,
    pub place: SegmentRef,
    pub records: Vec<RecordRef>,
    pub index_blocks: Vec<BlockRef>,
    pub bytes: u64,
    holder: Arc<()>,
}

impl Segment {
    /// Stores about `row_bytes` of rows and an index of blocks of the given sizes. The contents
    /// depend on `id`.
    pub async fn plant(
        store: &Scripted,
        namespace: &str,
        id: u128,
        row_bytes: u64,
        index_sizes: impl IntoIterator<Item = usize>,
    ) -> Self {
        Self::with_records_of(store, namespace, id, row_bytes, RECORD_BYTES, index_sizes).await
    }

    /// The same, with records of another size.
    pub async fn with_records_of(
        store: &Scripted,
        namespace: &str,
        id: u128,
        row_bytes: u64,
        record_bytes: usize,
        index_sizes: impl IntoIterator<Item = usize>,
    ) -> Self {
        let (id, mut records) = (ObjectId(id), Vec::new());
        let mut writer = BlockWriter::new(id);
        for _ in 0..row_bytes / ROW_BLOCK_BYTES {
            let (mut stored, mut places) = (Vec::new(), Vec::new());
            for _ in 0..RECORDS_PER_BLOCK {
                let offset = writer.offset() + (HEADER_BYTES + stored.len()) as u64;
                let key = BlockKey { object: id, offset };
                Block::store(key, &payload(key, record_bytes), &mut stored);
                places.push(stored.len() - record_bytes..stored.len());
            }
            let block = writer.push(&stored);
            records
                .extend(places.into_iter().map(|place| RecordRef::within(block, place).unwrap()));
        }
        let rows = 0..writer.offset();
        let push =
            |size| writer.push(&payload(BlockKey { object: id, offset: writer.offset() }, size));
        let index_blocks = index_sizes.into_iter().map(push).collect();
        let (bytes, key) = (writer.offset(), format!("{namespace}/{}", id.0));
        store.plant(&key, writer.finish()).await;
        let place = SegmentRef {
            id,
            key: key.into(),
            index: rows.end..bytes,
            codes: rows.end..rows.end,
            detail: rows.end..rows.end,
            rows,
        };
        let namespace = Name::new(namespace).unwrap();
        Self { namespace, place, records, index_blocks, bytes, holder: Arc::default() }
    }

    /// About `megabytes` of rows, with an index of a twentieth of that.
    pub async fn typical(store: &Scripted, namespace: &str, id: u128, megabytes: u64) -> Self {
        let index = std::iter::repeat_n(10_000, 5 * megabytes as usize);
        Self::plant(store, namespace, id, megabytes * 1_000_000, index).await
    }

    /// The same segment, with the first `blocks` of its rows as its rows, and the others as detail.
    pub fn with_detail_after(mut self, blocks: usize) -> Self {
        let start = self.records[blocks * RECORDS_PER_BLOCK].block.offset;
        self.place.detail = start..self.place.rows.end;
        self.place.rows.end = start;
        self
    }

    /// The same segment, with the first `blocks` of its index as its codes.
    pub fn with_codes(mut self, blocks: usize) -> Self {
        self.place.codes.end = self.index_blocks[blocks].offset;
        self.place.index.start = self.place.codes.end;
        self
    }

    /// Keeps it readable for as long as it exists, as a snapshot would.
    pub fn hold(&self, cache: &Cache) {
        cache.namespace(&self.namespace).hold(&self.place, Arc::<()>::downgrade(&self.holder));
    }

    /// Makes it the only segment of its namespace.
    pub fn open(&self, cache: &Cache) -> NamespaceCache {
        let namespace = cache.namespace(&self.namespace);
        namespace.set_segments(std::slice::from_ref(&self.place));
        namespace
    }

    /// Opens it, says that queries are coming, and waits until it is cached as far as it will be.
    pub async fn warm(&self, cache: &Cache) {
        let namespace = self.open(cache);
        namespace.expect_queries();
        cache.settle(&namespace).await.unwrap();
    }

    pub fn state(&self, cache: &Cache) -> State {
        cache.namespace(&self.namespace).residency().state
    }

    pub fn is_wholly_on_disk(&self, cache: &Cache) -> bool {
        cache.namespace(&self.namespace).residency().disk_bytes == self.bytes
    }

    /// Fetches and checks blocks and records, and says how many came from the bucket.
    pub async fn fetch(&self, cache: &Cache, blocks: &[BlockRef], records: &[RecordRef]) -> usize {
        let (id, namespace) = (self.place.id, cache.namespace(&self.namespace));
        let wanted_blocks: Vec<_> = blocks.iter().map(|block| (id, *block)).collect();
        let wanted_records: Vec<_> = records.iter().map(|record| (id, *record)).collect();
        self.check(namespace.fetch(&wanted_blocks, &wanted_records).await.unwrap(), blocks, records)
    }

    /// Reads what a query does: the start of the index, and twenty scattered rows.
    pub async fn query(&self, cache: &Cache) -> usize {
        cache.namespace(&self.namespace).note_query();
        let rows: Vec<_> = self.records.iter().copied().step_by(self.records.len() / 20).collect();
        self.fetch(cache, &self.index_blocks[..2], &rows[..20]).await
    }

    /// As `fetch`, of everything, a little at a time.
    pub async fn scan(&self, cache: &Cache) -> usize {
        let mut from_bucket = 0;
        for blocks in self.index_blocks.chunks(16) {
            from_bucket += self.fetch(cache, blocks, &[]).await;
        }
        for records in self.records.chunks(300) {
            from_bucket += self.fetch(cache, &[], records).await;
        }
        from_bucket
    }

    /// As `fetch`, of the whole index, by range.
    pub async fn read_ahead(&self, cache: &Cache) -> usize {
        let ranges = vec![(self.place.id, self.place.index.clone())];
        let fetched = cache.namespace(&self.namespace).read_ahead(ranges).await.unwrap();
        self.check(fetched, &self.index_blocks, &[])
    }

    /// How many index blocks a query finds in memory.
    pub fn in_memory(&self, cache: &Cache) -> usize {
        let reader = cache.namespace(&self.namespace).reader();
        self.index_blocks.iter().filter(|block| reader.get(self.place.id, **block).is_ok()).count()
    }

    /// Looks for what was wanted as a search would.
    pub fn check(&self, fetched: Fetched, blocks: &[BlockRef], records: &[RecordRef]) -> usize {
        let (id, found): (_, BTreeMap<_, _>) =
            (self.place.id, fetched.blocks.into_iter().collect());
        let expected = |block: BlockRef| payload(block.key(id), block.payload_bytes as usize);
        for &block in blocks {
            assert!(*found[&block.key(id)] == expected(block), "wrong bytes in {block:?}");
        }
        for &RecordRef { block, record } in records {
            let start = (record.offset - block.offset) as usize;
            let in_block = || &found[&block.key(id)][start..start + RECORD_BYTES];
            let bytes = found.get(&record.key(id)).map_or_else(in_block, |record| &**record);
            assert!(bytes == expected(record), "wrong bytes in {record:?}");
        }
        fetched.from_bucket
    }
}

fn payload(key: BlockKey, size: usize) -> Vec<u8> {
    let pattern = format!("{}:{};", key.object.0, key.offset);
    let mut payload = pattern.repeat(size / pattern.len() + 1).into_bytes();
    payload.truncate(size);
    payload
}
