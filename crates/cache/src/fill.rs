//! Bringing one part of a segment into memory, onto the disk, or both, from wherever it is.
//!
//! A fill reserves its space first, streams the part in order and verifies every block, so a tier
//! never exceeds its limit and never gets a damaged copy from the bucket. No query waits for a fill:
//! one that needs bytes which are still on their way reads them itself.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::PART_BYTES;
use freshet_format::{Block, ObjectId};
use futures::FutureExt;
use tokio::sync::{mpsc, oneshot};

use crate::budget::Reservation;
use crate::disk::NewFile;
use crate::entry::Entry;
use crate::fetch::take_at_hand;
use crate::fetched::{Blocks, FetchError};
use crate::holdings::{CachedPart, Filling, InMemory, OnDisk};
use crate::part::{FileName, Part, length};
use crate::read::{Accepted, Read};
use crate::splitter::Splitter;
use crate::tiers::{ReadFor, count_loaded, latest};

/// A small read is charged as this much, so that the budget bounds requests as well as bytes.
const MIN_CHARGE_BYTES: u64 = 256 << 10;
/// A file is read back this much at a time, so that queries' reads get in between.
const DISK_PIECE_BYTES: u64 = 1 << 20;
/// The pauses before a part is tried again, after the bucket gave no answer or a bad one.
const UNREACHABLE_BACK_OFF: Duration = Duration::from_secs(2);
const DAMAGED_BACK_OFF: Duration = Duration::from_secs(600);

/// A part, and the space reserved for it in the tiers that it is to go to.
pub(crate) struct Fill {
    pub segment: ObjectId,
    pub part: Part,
    pub memory: Option<InMemory>,
    pub disk: Option<Reservation>,
    /// Its turn among the fills that nobody is waiting for.
    pub turn: Option<Reservation>,
}

/// Runs the fill in a task of its own, unless it has nowhere to go. Gives the end of whichever fill
/// is now under way for `cached`, which is the fill's part.
pub(crate) fn start(entry: &Arc<Entry>, cached: &mut CachedPart, fill: Fill) -> Option<Filling> {
    if cached.filling.is_none() && (fill.memory.is_some() || fill.disk.is_some()) {
        let (sender, receiver) = oneshot::channel();
        let ended = receiver.map(|ended| ended.unwrap_or_else(|_| Err(FetchError::stopping())));
        cached.filling = Some(ended.boxed().shared());
        let (entry, range) = (entry.clone(), cached.range.clone());
        let file = cached.file.as_ref().map(|file| file.name.clone());
        entry.tiers.host.clone().detach(async move {
            let _ = sender.send(run(&entry, fill, range, file).await);
            entry.filled.send_replace(());
        });
    }
    cached.filling.clone()
}

async fn run(
    entry: &Arc<Entry>,
    fill: Fill,
    range: Range<u64>,
    source: Option<Arc<FileName>>,
) -> Result<(), FetchError> {
    let (tiers, Fill { segment, part, memory, disk, turn: _turn }) = (&entry.tiers, fill);
    tiers.memory.resize_block_cache();
    let (start, bytes, namespace) = (range.start, length(&range), entry.name.clone());
    let name = Arc::new(FileName { segment, part, start, bytes, namespace });
    let draft = if disk.is_some() { tiers.disk.create(&name).await } else { None };
    let mut copy = Copy { entry, name: &name, keeps_blocks: memory.is_some(), draft };
    let copied = copy.run(range.clone(), source).await;
    let is_on_disk = match (&copied, copy.draft) {
        (Ok(Some(_)), Some(draft)) => tiers.disk.finish(draft, &name).await,
        _ => false,
    };

    let mut holdings = entry.holdings.write();
    let cached = holdings.segments.get_mut(&segment).expect("a segment outlasts its fills");
    cached.part_mut(part).filling = None;
    let blocks = copied.inspect_err(|error| {
        tracing::debug!(%error, "could not cache a segment");
        let is_brief = matches!(error, FetchError::Unreachable(_));
        let back_off = if is_brief { UNREACHABLE_BACK_OFF } else { DAMAGED_BACK_OFF };
        cached.part_mut(part).retry_at = tiers.host.now() + back_off;
    })?;
    if let Some(_reservation) = disk.filter(|_| is_on_disk) {
        cached.part_mut(part).file = Some(OnDisk { name, _reservation });
    }
    if let Some((memory, blocks)) = memory.zip(blocks) {
        cached.add_to_memory(part, blocks, memory);
        cached
            .take_loose(segment, range)
            .iter()
            .for_each(|key| drop(tiers.memory.blocks.remove(key)));
    }
    Ok(())
}

/// The stream of a part's bytes, and where they go.
struct Copy<'a> {
    entry: &'a Arc<Entry>,
    name: &'a FileName,
    keeps_blocks: bool,
    /// Given up if a write fails.
    draft: Option<Box<dyn NewFile>>,
}

impl Copy<'_> {
    /// Gives the blocks if they are to be kept, or `None` if the copy was abandoned.
    async fn run(
        &mut self,
        mut range: Range<u64>,
        source: Option<Arc<FileName>>,
    ) -> Result<Option<Blocks>, FetchError> {
        let mut blocks = take_at_hand(self.entry, self.name.segment, &mut range);
        self.write_blocks(&blocks).await;
        let splitter = Splitter::new(self.name.segment, range.clone(), self.keeps_blocks);
        let rest = match source {
            Some(file) => self.read_file(&file, range, splitter).await,
            None => self.download(range, splitter).await?,
        };
        Ok(rest.map(|rest| {
            blocks.extend(rest);
            blocks
        }))
    }

    /// Whether the rest is worth its cost. The segment may have died, or its namespace been evicted.
    fn is_wanted(&self) -> bool {
        let holdings = self.entry.holdings.read();
        (self.keeps_blocks || self.draft.is_some())
            && holdings.wants(self.name.part)
            && holdings.segments.get(&self.name.segment).is_some_and(|it| it.is_live())
    }

    async fn write(&mut self, bytes: Bytes) {
        if let Some(draft) = self.draft.take() {
            self.draft = self.entry.tiers.disk.append(draft, bytes).await;
        }
    }

    async fn write_blocks(&mut self, blocks: &Blocks) {
        let mut blocks = blocks.iter().peekable();
        while self.draft.is_some() && blocks.peek().is_some() {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while let Some((key, block)) = blocks.next_if(|_| bytes < PART_BYTES) {
                bytes += block.len() as u64;
                batch.push((*key, block.clone()));
            }
            let store = move || {
                let mut stored = Vec::new();
                batch.iter().for_each(|(key, block)| Block::store(*key, block, &mut stored));
                Bytes::from(stored)
            };
            let _loan = self.entry.tiers.filling.take(bytes).await;
            self.write(self.entry.tiers.process_in_background(bytes, store).await).await;
        }
    }

    async fn read_file(
        &mut self,
        file: &Arc<FileName>,
        range: Range<u64>,
        mut splitter: Splitter,
    ) -> Option<Blocks> {
        let (entry, tiers) = (self.entry, &self.entry.tiers);
        let or_lose = |is_sound: bool| {
            is_sound.then_some(()).or_else(|| {
                entry.lose(file);
                None
            })
        };
        or_lose(file.range() == self.name.range())?;
        for piece in pieces(range, DISK_PIECE_BYTES) {
            let (bytes, range) = (length(&piece), piece.start - file.start..piece.end - file.start);
            let found = tiers.disk.read(vec![Read::of_bytes(file.clone(), range)]).await?.pop()?;
            let found = found.and_then(Accepted::into_bytes);
            count_loaded("disk", bytes);
            let push = move || (found.is_some_and(|body| splitter.push(&body).is_ok()), splitter);
            let is_sound;
            (is_sound, splitter) = tiers.process_in_background(bytes, push).await;
            or_lose(is_sound)?;
            self.is_wanted().then_some(())?;
        }
        splitter.finish().inspect_err(|_| self.entry.lose(file)).ok()
    }

    async fn download(
        &mut self,
        range: Range<u64>,
        mut splitter: Splitter,
    ) -> Result<Option<Blocks>, FetchError> {
        let (tiers, keys) = (self.entry.tiers.clone(), self.entry.keys(self.name.segment));
        let damaged = |error| FetchError::Damaged(latest(&keys), error);
        // The budget bounds this queue. A fill asks for one loan at a time, so fills take turns,
        // and each has its earliest piece under way whatever else it holds.
        let (sender, mut requests) = mpsc::unbounded_channel();
        let (requester, segment_keys) = (tiers.clone(), keys.clone());
        let _requesting = tiers.host.spawn(async move {
            for piece in pieces(range, PART_BYTES) {
                let loan = requester.filling.take(length(&piece).max(MIN_CHARGE_BYTES)).await;
                let (tiers, keys) = (requester.clone(), segment_keys.clone());
                let request = async move { tiers.read_bucket(ReadFor::Fill, &keys, piece).await };
                let _ = sender.send((requester.host.spawn(request), loan));
            }
        });
        while let Some((request, _loan)) = requests.recv().await {
            let (_, body) = request.await?;
            let piece = body.clone();
            let pushed;
            let push = move || (splitter.push(&piece), splitter);
            (pushed, splitter) = tiers.process_in_background(body.len() as u64, push).await;
            pushed.map_err(damaged)?;
            self.write(body).await;
            if !self.is_wanted() {
                return Ok(None);
            }
        }
        splitter.finish().map(Some).map_err(damaged)
    }
}

fn pieces(range: Range<u64>, piece_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range.step_by(piece_bytes as usize).map(move |start| start..end.min(start + piece_bytes))
}
