//! An object made of blocks, to fetch and check.

use freshet_cache::{Cache, Fetched};
use freshet_format::{BlockRef, BlockWriter, ObjectId};

use freshet_scripted::Scripted;

pub const MIB: u64 = 1 << 20;

pub struct Segment {
    pub key: String,
    pub object: ObjectId,
    pub blocks: Vec<BlockRef>,
    pub bytes: u64,
}

impl Segment {
    /// Stores blocks of the given sizes under `key`, with contents that depend on `id`.
    pub async fn plant(
        store: &Scripted,
        key: &str,
        id: u128,
        sizes: impl IntoIterator<Item = usize>,
    ) -> Self {
        let object = ObjectId(id);
        let mut writer = BlockWriter::new(object);
        let push = |size| writer.push(&payload(object, writer.offset(), size));
        let blocks = sizes.into_iter().map(push).collect();
        let bytes = writer.offset();
        store.plant(key, writer.finish()).await;
        Self { key: key.into(), object, blocks, bytes }
    }

    /// Fetches and checks `blocks`, and says how many came from the bucket.
    pub async fn fetch(&self, cache: &Cache, blocks: &[BlockRef]) -> usize {
        self.check(cache.fetch(&self.key, self.object, blocks).await.unwrap(), blocks)
    }

    /// As `fetch`, of everything, a few blocks at a time.
    pub async fn scan(&self, cache: &Cache) -> usize {
        let mut from_bucket = 0;
        for blocks in self.blocks.chunks(16) {
            from_bucket += self.fetch(cache, blocks).await;
        }
        from_bucket
    }

    /// As `fetch`, of everything, by range.
    pub async fn fetch_range(&self, cache: &Cache) -> usize {
        self.check(
            cache.fetch_range(&self.key, self.object, 0..self.bytes).await.unwrap(),
            &self.blocks,
        )
    }

    pub async fn warm(&self, cache: &Cache) {
        cache.warm(&self.key, self.object, &self.blocks, 0).await.unwrap();
    }

    /// How many blocks a query finds in memory.
    pub fn in_memory(&self, cache: &Cache) -> usize {
        let reader = cache.reader();
        self.blocks.iter().filter(|block| reader.get(self.object, **block).is_ok()).count()
    }

    fn check(&self, fetched: Fetched, wanted: &[BlockRef]) -> usize {
        let found: std::collections::BTreeMap<_, _> = fetched.blocks.into_iter().collect();
        for block in wanted {
            let expected = payload(self.object, block.offset, block.payload_bytes as usize);
            assert!(*found[&block.key(self.object)] == expected[..], "wrong bytes in {block:?}");
        }
        fetched.from_bucket
    }
}

fn payload(object: ObjectId, offset: u64, size: usize) -> Vec<u8> {
    let mut payload = format!("{}:{offset};", object.0).repeat(size / 4 + 1).into_bytes();
    payload.truncate(size);
    payload
}
