//! Reading blocks from their holders' caches in place of the bucket.
//!
//! Queries go to the segments. All other work stays with the replica, and the blocks come to it: the ids that
//! a commit looks up, and the rows that a patch, a condition or a filter reads. So none of that code knows
//! that the namespace is spread. What a holder does not supply promptly is read from the bucket.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_cache::{NamespaceCache, State};
use freshet_cluster::{Cluster, Incarnation};
use freshet_format::{Block, BlockKey, BlockRef, ObjectId, RecordRef};
use freshet_host::Host;
use freshet_model::Name;
use futures::future::join_all;

use super::layout::Layout;
use super::messages::{Blocks, CacheCall, Piece};

/// About two round trips to the bucket.
const READ_TIMEOUT: Duration = Duration::from_millis(400);
/// One call asks for no further pieces once it has this much.
const CALL_BYTES: u64 = 2 << 20;

/// What a round of work lacks. Each list is sorted.
#[derive(Default)]
pub(crate) struct Missing {
    pub blocks: Vec<(ObjectId, BlockRef)>,
    pub records: Vec<(ObjectId, RecordRef)>,
}

impl Missing {
    fn of(mut pieces: Vec<Piece>) -> Self {
        pieces.sort_unstable();
        let mut missing = Self::default();
        for (segment, block, record) in pieces {
            match record {
                Some(record) => missing.records.push((segment, RecordRef { block, record })),
                None => missing.blocks.push((segment, block)),
            }
        }
        missing
    }

    fn into_pieces(self) -> impl Iterator<Item = Piece> {
        let records = self.records.into_iter().map(|(id, it)| (id, it.block, Some(it.record)));
        self.blocks.into_iter().map(|(id, block)| (id, block, None)).chain(records)
    }
}

/// The holders of one namespace.
pub(crate) struct Holders<'a> {
    pub host: &'a Host,
    pub cluster: &'a Cluster,
    pub name: &'a Name,
    pub layout: &'a Layout,
}

impl Holders<'_> {
    /// Gives what they have supplied, and what is still missing. Blocks of indexes are also left in `cache`.
    pub(crate) async fn read(
        &self,
        cache: &NamespaceCache,
        missing: Missing,
    ) -> (Vec<(BlockKey, Block)>, Missing) {
        let view = self.cluster.view();
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        for piece in missing.into_pieces() {
            let holder = self.warm_holder(&piece).filter(|it| Some(*it) != view.me);
            by_holder.entry(holder).or_default().push(piece);
        }
        let (mut found, mut left) = (Vec::new(), by_holder.remove(&None).unwrap_or_default());
        let reads =
            by_holder.iter().filter_map(|(it, pieces)| Some(self.read_from((*it)?, pieces)));
        for (blocks, unread) in join_all(Vec::from_iter(reads)).await {
            found.extend(blocks);
            left.extend(unread);
        }
        let pieces = by_holder.values().flatten();
        let kept = pieces.filter(|it| it.2.is_none() && self.is_of_index(it));
        let mut kept = Vec::from_iter(kept.map(|(segment, block, _)| block.key(*segment)));
        kept.sort_unstable();
        let kept = found.iter().filter(|(key, _)| kept.binary_search(key).is_ok());
        cache.keep_blocks(&Vec::from_iter(kept.cloned()));
        (found, Missing::of(left))
    }

    fn is_of_index(&self, (segment, block, _): &Piece) -> bool {
        self.layout.get(*segment).is_some_and(|it| block.offset >= it.info.index_offset)
    }

    fn warm_holder(&self, piece: &Piece) -> Option<Incarnation> {
        let least = if self.is_of_index(piece) { State::Index } else { State::Disk };
        self.layout.get(piece.0)?.nodes_with(least).next()
    }

    /// Also gives the pieces that were left when a call failed.
    async fn read_from<'p>(
        &self,
        holder: Incarnation,
        mut pieces: &'p [Piece],
    ) -> (Vec<(BlockKey, Block)>, &'p [Piece]) {
        let mut found = Vec::new();
        while !pieces.is_empty() {
            let mut bytes = 0;
            let has_room = |(_, block, record): &&Piece| {
                let has_room = bytes < CALL_BYTES;
                bytes += u64::from(record.unwrap_or(*block).payload_bytes);
                has_room
            };
            let (asked, rest) = pieces.split_at(pieces.iter().take_while(has_room).count());
            let call = self.cluster.ask(holder, CacheCall::Read(self.name.clone(), asked.to_vec()));
            let reply = self.host.timeout(READ_TIMEOUT, call).await.ok().and_then(Result::ok);
            let Some(blocks) = reply.and_then(unpack) else { break };
            found.extend(blocks);
            pieces = rest;
        }
        (found, pieces)
    }
}

fn unpack(Blocks { keys, payloads }: Blocks) -> Option<Vec<(BlockKey, Block)>> {
    metrics::counter!("freshet_spread_read_bytes_total").increment(payloads.len() as u64);
    let mut rest = &payloads[..];
    let block = |(key, length)| Some((key, Block::copy_of(rest.split_off(..length)?)));
    keys.into_iter().map(block).collect::<Option<Vec<_>>>().filter(|blocks| !blocks.is_empty())
}

/// The holder's end.
pub(crate) async fn supply(cache: &NamespaceCache, pieces: Vec<Piece>) -> Option<Blocks> {
    let Missing { blocks, records } = Missing::of(pieces.clone());
    let fetched = cache.fetch_within(&blocks, &records, READ_TIMEOUT).await.ok()?;
    let fetched = BTreeMap::from_iter(fetched.blocks);
    let (mut keys, mut payloads) = (Vec::new(), Vec::new());
    for (segment, block, record) in pieces {
        let key = record.unwrap_or(block).key(segment);
        let payload = match fetched.get(&key) {
            Some(payload) => payload,
            // A block that is in memory has stood in for its record, which is far smaller.
            None => fetched
                .get(&block.key(segment))?
                .get(RecordRef { block, record: record? }.bytes())?,
        };
        keys.push((key, payload.len()));
        payloads.extend_from_slice(payload);
    }
    Some(Blocks { keys, payloads: payloads.into() })
}
