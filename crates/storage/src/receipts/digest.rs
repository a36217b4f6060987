//! Digests: what stays of changes for a day, once their receipts have gone.
//!
//! A call can be stuck for longer than a receipt lasts. So before receipts are dropped, 64 bits of each one's hash go
//! into a digest, by which a resend is still recognised. Of a key's answer it keeps only
//! [the status and the counts](super::brief_answer), and so no id or value.
//!
//! It is a hash table whose blocks have one size, so a look-up reads one block. Its key begins with the time when it
//! ends, so it is collected with no regard to any head, and keeps no namespace open.

use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_format::{Block, BlockKey, BlockWriter, HEADER_BYTES, ObjectId};
use freshet_model::Error;

use super::receipt::{Effect, Kind, Receipt, RequestHash};
use crate::errors::{damaged, missing, unreachable};
use crate::head::digests::DigestInfo;
use crate::paths;

/// For how long a digest keeps a change.
pub const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);
const MINUTE_MS: i64 = 60_000;
/// The size of a trace, stored or in memory.
pub const TRACE_BYTES: usize = 16;
/// On average.
const TRACES_PER_BLOCK: u32 = 512;

/// The hash under which a [gap](Receipt::gap) is traced.
pub const GAP: RequestHash = RequestHash(u128::MAX);

/// What a digest has of one change.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Trace {
    hash: u64,
    effect: Effect,
    /// In minutes since 1970. Padding has 0.
    until_minute: u32,
}

impl Trace {
    /// Those of a receipt which was issued by the time of day `now`.
    pub fn of(receipt: &Receipt, now: i64) -> impl Iterator<Item = Self> {
        let gap = matches!(receipt.kind, Kind::Gap(_)).then_some((GAP, Effect::UNKNOWN));
        let until_minute = ((now + KEPT_FOR.as_millis() as i64) / MINUTE_MS + 1) as u32;
        let trace =
            move |(RequestHash(hash), effect)| Self { hash: hash as u64, effect, until_minute };
        gap.into_iter().chain(receipt.changes()).map(trace)
    }

    fn until(self) -> i64 {
        i64::from(self.until_minute) * MINUTE_MS
    }

    fn encode(self) -> [u8; TRACE_BYTES] {
        let rest = u64::from(self.until_minute) << 32 | u64::from(self.effect.0);
        (u128::from(rest) << 64 | u128::from(self.hash)).to_le_bytes()
    }

    fn decode(bytes: &[u8; TRACE_BYTES]) -> Self {
        let bits = u128::from_le_bytes(*bytes);
        Self {
            hash: bits as u64,
            effect: Effect((bits >> 64) as u32),
            until_minute: (bits >> 96) as u32,
        }
    }
}

/// Traces in the order of their hashes, with one for each.
#[derive(Debug, Default)]
pub struct Traces(Vec<Trace>);

impl Traces {
    /// Those of `all` that have not ended by `now`.
    pub fn new(mut all: Vec<Trace>, now: i64) -> Self {
        all.retain(|trace| now < trace.until());
        all.sort_unstable_by_key(|trace| trace.hash);
        all.dedup_by(|next, kept| {
            let is_same = next.hash == kept.hash;
            if is_same {
                kept.effect = kept.effect.or(next.effect);
                kept.until_minute = kept.until_minute.max(next.until_minute);
            }
            is_same
        });
        Self(all)
    }

    /// What the change with this hash did, if there was one.
    pub fn effect_of(&self, hash: RequestHash) -> Option<Effect> {
        self.find(hash).map(|trace| trace.effect)
    }

    /// The time of day until which the traces that are missing from these would have lasted.
    pub fn gap_until(&self) -> Option<i64> {
        self.find(GAP).map(Trace::until)
    }

    fn find(&self, RequestHash(hash): RequestHash) -> Option<Trace> {
        let index = self.0.binary_search_by_key(&(hash as u64), |trace| trace.hash).ok()?;
        Some(self.0[index])
    }

    /// The digest `id`, and what a head should say of it. `None` if it would be empty.
    pub fn encode(self, id: ObjectId) -> Option<(DigestInfo, Vec<u8>)> {
        let Self(mut traces) = self;
        let until = traces.iter().map(|trace| trace.until()).max()?;
        let info =
            DigestInfo { id, until, traces: traces.len() as u32, block_traces: 0, bundle: None };
        traces.sort_unstable_by_key(|trace| info.block_of(trace.hash));
        let start = |block| traces.partition_point(|trace| info.block_of(trace.hash) < block);
        let blocks = (0..info.blocks()).map(|block| &traces[start(block)..start(block + 1)]);
        let block_traces = blocks.clone().map(<[_]>::len).max()?;
        let mut writer = BlockWriter::new(id);
        for block in blocks {
            let mut payload = Vec::from_iter(block.iter().flat_map(|trace| trace.encode()));
            payload.resize(block_traces * TRACE_BYTES, 0);
            writer.push(&payload);
        }
        Some((DigestInfo { block_traces: block_traces as u32, ..info }, writer.finish()))
    }
}

impl DigestInfo {
    /// Where it is in the bucket.
    pub fn key(&self) -> String {
        let (until, id) = self.bundle.map_or((self.until, self.id), |it| (it.until, it.id));
        paths::digest(until, id)
    }

    fn blocks(&self) -> u64 {
        self.traces.div_ceil(TRACES_PER_BLOCK).into()
    }

    /// The random id takes part, so that no client can choose keys which crowd one block.
    fn block_of(&self, hash: u64) -> u64 {
        ((hash.wrapping_mul(self.id.0 as u64 | 1) >> 32) * self.blocks()) >> 32
    }

    fn block_bytes(&self) -> u64 {
        (HEADER_BYTES + self.block_traces as usize * TRACE_BYTES) as u64
    }

    /// The block that would have this hash.
    pub fn block_for(&self, RequestHash(hash): RequestHash) -> BlockKey {
        BlockKey { object: self.id, offset: self.block_of(hash as u64) * self.block_bytes() }
    }

    /// The block that it begins with.
    pub fn first_block(&self) -> BlockKey {
        BlockKey { object: self.id, offset: 0 }
    }

    /// All its traces, and its padding.
    pub async fn read(&self, bucket: &Bucket) -> Result<Vec<Trace>, Error> {
        let blocks = self.read_blocks(bucket, self.first_block(), self.blocks()).await?;
        Ok(blocks.into_iter().flat_map(|(_, block)| Vec::from_iter(traces_in(&block))).collect())
    }

    /// All of its blocks, or none if they cannot be read or take more than `max_bytes`.
    pub async fn read_if_small(&self, bucket: &Bucket, max_bytes: u64) -> Vec<(BlockKey, Block)> {
        if self.blocks() * self.block_bytes() > max_bytes {
            return Vec::new();
        }
        self.read_blocks(bucket, self.first_block(), self.blocks()).await.unwrap_or_default()
    }

    /// One of its blocks.
    pub async fn read_block(&self, bucket: &Bucket, block: BlockKey) -> Result<Block, Error> {
        Ok(self.read_blocks(bucket, block, 1).await?.swap_remove(0).1)
    }

    async fn read_blocks(
        &self,
        bucket: &Bucket,
        first: BlockKey,
        count: u64,
    ) -> Result<Vec<(BlockKey, Block)>, Error> {
        let (key, length) = (self.key(), count * self.block_bytes());
        let start = self.bundle.map_or(0, |it| it.offset) + first.offset;
        let bytes = bucket.get_range(&key, start..start + length).await;
        let bytes = bytes.map_err(unreachable)?.ok_or_else(|| missing(&key))?;
        if bytes.len() as u64 != length {
            return Err(damaged(&key, "it is cut short"));
        }
        Block::split(first, &bytes).map_err(|error| damaged(&key, error))
    }
}

fn traces_in(block: &Block) -> impl Iterator<Item = Trace> {
    block.as_chunks().0.iter().map(Trace::decode)
}

/// What the change with this hash did, if a digest's `block` still keeps it at the time of day `now`.
pub fn effect_in(block: &Block, RequestHash(hash): RequestHash, now: i64) -> Option<Effect> {
    traces_in(block).find(|it| it.hash == hash as u64 && now < it.until()).map(|it| it.effect)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::age::Age;

    const NOW: i64 = 1_800_000_000_000;
    const DAY_MS: i64 = KEPT_FOR.as_millis() as i64;

    fn trace(hash: u128, effect: u32, now: i64) -> Trace {
        let (request, effect) = (RequestHash(hash), Some(Effect(effect)));
        let kind = Kind::Numbered { request, retry_count: 0, effect };
        Trace::of(&Receipt { issued: Age::default(), kind }, now).next().unwrap()
    }

    #[test]
    fn a_change_is_kept_for_a_day_after_it_was_last_made() {
        let all = vec![trace(1, 7, NOW), trace(2, 7, NOW), trace(2, 8, NOW + DAY_MS)];
        let at = |now| [1, 2, 3].map(|it| Traces::new(all.clone(), now).effect_of(RequestHash(it)));
        assert_eq!(at(NOW + DAY_MS), [Some(Effect(7)), Some(Effect::UNKNOWN), None]);
        assert_eq!(at(NOW + DAY_MS + MINUTE_MS), [None, Some(Effect(8)), None]);
    }

    #[test]
    fn a_trace_is_stored_as_its_hash_its_effect_and_its_end() {
        let (_, bytes) = Traces::new(vec![trace(9, 7, 0)], 0).encode(ObjectId(5)).unwrap();
        assert_eq!(bytes[HEADER_BYTES..], [9, 0, 0, 0, 0, 0, 0, 0, 7, 0, 0, 0, 0xa1, 5, 0, 0]);
    }
}
