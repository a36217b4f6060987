//! Reads a whole segment and checks the checksum of every block, keeping none of it.
//!
//! All of a process's scrubs together hold a bounded amount of memory, however large the segments are.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use freshet_bucket::Bucket;
use freshet_format::{Block, BlockKey, Reader};
use freshet_host::{Host, Lane};
use freshet_model::Error;
use freshet_search::{Segment, SegmentInfo};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::errors::{damaged, missing, unreachable, unreadable};

const PIECE_BYTES: u64 = 1 << 20;
/// How much is being read at once. At 150 ms a round trip, this carries about 200 MB a second.
const MAX_BYTES_IN_FLIGHT: u32 = 32 << 20;
/// Of one segment, so that a small one's turn soon comes.
const CONCURRENT_PIECES: usize = 16;

/// One for each process.
pub struct Scrubber {
    host: Host,
    bucket: Bucket,
    room_bytes: Semaphore,
}

impl Scrubber {
    /// A scrubber with all its room free.
    pub fn new(host: Host, bucket: Bucket) -> Self {
        Self { host, bucket, room_bytes: Semaphore::new(MAX_BYTES_IN_FLIGHT as usize) }
    }

    /// Checks that `key` holds the segment that `info` describes. Damage is reported as that of `origin`.
    pub async fn scrub(&self, key: &str, info: &SegmentInfo, origin: &str) -> Result<(), Error> {
        let read = |range| self.read_blocks(key, info, range, origin);
        let pieces = {
            let directory = read(info.directory.range()).await?;
            let reader = Reader::new(Arc::new(HashMap::<BlockKey, Block>::default()));
            reader.pin(directory);
            let segment =
                Segment::open(info, &reader).map_err(|error| unreadable(origin, error))?;
            pieces(&segment, PIECE_BYTES)
        };
        let reads = stream::iter(pieces).map(read).buffer_unordered(CONCURRENT_PIECES);
        reads.try_for_each(|_| std::future::ready(Ok(()))).await
    }

    async fn read_blocks(
        &self,
        key: &str,
        info: &SegmentInfo,
        range: Range<u64>,
        origin: &str,
    ) -> Result<Vec<(BlockKey, Block)>, Error> {
        let start = BlockKey { object: info.contents, offset: range.start };
        let wanted_bytes = range.end - range.start;
        let room_bytes = wanted_bytes.min(MAX_BYTES_IN_FLIGHT.into()) as u32;
        let _room = self.room_bytes.acquire_many(room_bytes).await;
        let bytes = self.bucket.get_range(key, range).await.map_err(unreachable)?;
        let bytes = bytes.ok_or_else(|| missing(key))?;
        if bytes.len() as u64 != wanted_bytes {
            return Err(damaged(origin, "it is cut short"));
        }
        let split = self.host.compute(Lane::Write, move || Block::split(start, &bytes));
        split.await.map_err(|error| damaged(origin, error))
    }
}

/// Ranges of whole blocks that cover all of the segment before its directory.
pub(crate) fn pieces(segment: &Segment, piece_bytes: u64) -> Vec<Range<u64>> {
    let mut starts: Vec<u64> = segment.blocks().iter().map(|block| block.offset).collect();
    starts.sort_unstable();
    let (mut pieces, mut start) = (Vec::new(), 0);
    for end in starts {
        if end - start >= piece_bytes || end == segment.info().directory.offset {
            pieces.push(std::mem::replace(&mut start, end)..end);
        }
    }
    pieces
}
