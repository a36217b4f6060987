//! Checking segments. One is held in memory at a time.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use freshet_format::{Block, BlockKey, Reader};
use freshet_host::Lane;
use freshet_model::{Error, Schema};
use freshet_search::{Segment, SegmentInfo};
use futures::{StreamExt, TryStreamExt, stream};

use super::Round;
use crate::errors::{damaged, missing, unreachable, unreadable};
use crate::paths::{self, Part};
use crate::verify::scrub::pieces;

/// A segment is read in pieces of about this size, so that it is never held twice.
const PIECE_BYTES: u64 = 16 << 20;
const CONCURRENT_PIECES: usize = 8;

impl Round<'_> {
    /// Those of the contents, and those that restore points keep.
    pub(super) async fn check_segments(&mut self) -> Result<(), Error> {
        let kept = self.head.restore_points.all().iter().map(|point| &*point.past.contents);
        let states = kept.chain(&self.head.contents).map(|it| (&it.schema, &it.segments));
        let segments =
            Vec::from_iter(states.flat_map(|(schema, all)| all.iter().map(move |it| (schema, it))));
        let total_bytes = segments.iter().map(|(_, info)| info.bytes).fold(0, u64::saturating_add);
        let (progress, mut done_bytes) = (self.verifier.progress, 0u64);
        // Newest first, since those are merged away soonest.
        for (schema, info) in segments.into_iter().rev() {
            let part = Part::Segment(info.object);
            if !self.sound.contains(&part) {
                let reached = |bytes| progress(done_bytes.saturating_add(bytes), total_bytes);
                let checked = self.check_segment(schema, info, reached).await;
                self.note(part, checked)?;
            }
            done_bytes = done_bytes.saturating_add(info.bytes);
        }
        Ok(())
    }

    async fn check_segment(
        &self,
        schema: &Arc<Schema>,
        info: &SegmentInfo,
        reached: impl Fn(u64),
    ) -> Result<(), Error> {
        let part = Part::Segment(info.object);
        let key = paths::segment(self.name, info);
        // A borrowed one is not in this namespace's listing. Its lender's check covers its size.
        let listed = if info.lender.is_some() { Some(&info.bytes) } else { self.sizes.get(&part) };
        let bytes = *listed.ok_or_else(|| missing(&key))?;
        if bytes != info.bytes {
            return Err(damaged(&key, format!("it has {bytes} bytes, not {}", info.bytes)));
        }
        let reader = Reader::new(Arc::new(HashMap::<BlockKey, Block>::default()));
        reader.pin(self.read_blocks(info, info.directory.range()).await?);
        let segment = Segment::open(info, &reader).map_err(|error| unreadable(&key, error))?;
        let read = async |piece: Range<u64>| {
            Ok::<_, Error>((piece.end, self.read_blocks(info, piece).await?))
        };
        let mut pieces =
            stream::iter(pieces(&segment, PIECE_BYTES)).map(read).buffered(CONCURRENT_PIECES);
        while let Some((end, blocks)) = pieces.try_next().await? {
            reader.pin(blocks);
            reached(end);
        }
        let (schema, info) = (schema.clone(), info.clone());
        let check = move || freshet_search::check(&schema, &info, &reader);
        self.verifier.host.compute(Lane::Write, check).await.map_err(|error| damaged(&key, error))
    }

    async fn read_blocks(
        &self,
        info: &SegmentInfo,
        range: Range<u64>,
    ) -> Result<Vec<(BlockKey, Block)>, Error> {
        let key = paths::segment(self.name, info);
        let start = BlockKey { object: info.contents, offset: range.start };
        let bytes = self.verifier.bucket.get_range(&key, range).await.map_err(unreachable)?;
        let bytes = bytes.ok_or_else(|| missing(&key))?;
        let split = self.verifier.host.compute(Lane::Write, move || Block::split(start, &bytes));
        split.await.map_err(|error| damaged(&key, error))
    }
}
