//! Measures the true distances of a shortlist's rows, best estimate first.
//!
//! Each row that is measured tightens the bound that the others must meet. So rows on disk are read
//! in *waves*: a few more than the answer has, and then those that the bound still allows. That is
//! usually two waves. A round trip to the bucket costs more than any rows that it could spare, so
//! there they are read at once.
//!
//! The estimates of long vectors are good enough to foresee the bound. So their first wave has the rows that
//! it is likely to allow: in two searches of three from disk, and in nearly all from the bucket.
//!
//! No row is left out for want of room. Thousands of copies make a shortlist of thousands, whose
//! missing rows are then asked for a window at a time. After the first window they are taken in the order
//! in which they are stored. Otherwise each window would read scattered rows, and the gaps between
//! them, from all over a segment, and the windows together would read it many times.

use freshet_format::{ReadError, Reader, Round, Tier};

use crate::Part;
use crate::index::Index;
use crate::loading::{BATCH_ROWS, load_vectors};
use crate::shortlist::{Cutoff, Entry, Forecast};
use crate::top_k::TopK;

/// The first wave has this many rows for every two of the answer, and at least this many.
const FIRST_WAVE_HALVES: usize = 3;
const MIN_FIRST_WAVE_ROWS: usize = 3;
/// Each later wave goes this many times as far down the shortlist, and at least this far.
const WAVE_GROWTH: usize = 4;
const MIN_LATER_WAVE_END: usize = 60;
/// One round's [cost](Reader::missing_cost) is at most about this. The first window has this much more
/// for each row of the answer, up to twice as much in all, so that deep searches fit a small node too.
const MAX_WINDOW_BYTES: u64 = 48 << 20;
const MAX_BYTES_PER_ROW: u64 = 128 << 10;
/// Rows that must wait to be located cost little until they are, so their number is bounded too.
const MAX_WINDOW_ROWS: usize = 1 << 16;

/// The progress of re-ranking.
pub struct Rerank {
    entries: Vec<Entry>,
    /// So many of the first were measured early.
    measured: usize,
    /// The first entry that has not been tried.
    next: usize,
    /// Entries before that, whose vectors were missing.
    waiting: Vec<Pending>,
    /// Once a window has filled up, all that are left to try. They are taken in stored order.
    rest: Vec<Pending>,
}

/// An entry that has yet to be measured.
#[derive(Clone, Copy)]
struct Pending {
    /// Its place in the shortlist.
    at: u32,
    /// Its row, once that is known. The entry has the position of its code, which is another number
    /// if the index has a [mapping](crate::mapping).
    row: Option<u32>,
}

impl Pending {
    fn new(at: usize) -> Self {
        Self { at: at as u32, row: None }
    }

    fn entry(self, entries: &[Entry]) -> &Entry {
        &entries[self.at as usize]
    }
}

impl Rerank {
    pub fn new(entries: Vec<Entry>, measured: usize) -> Self {
        Self { entries, measured, next: 0, waiting: Vec::new(), rest: Vec::new() }
    }

    /// The shortlist.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Offers `best` every entry that may be in the answer, each once however many rounds it takes.
    pub fn run<'a>(
        &mut self,
        index_of: impl Fn(u32) -> &'a Index + Copy,
        best: &mut TopK,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        let Self { entries, measured, next, waiting, rest } = self;
        let entries = &mut entries[*measured..];
        let first = entries.first().filter(|_| *next == 0 && best.start.is_none());
        let forecast = first.and_then(|it| forecast_for(index_of(it.segment), reader));
        let (wave_end, bucket_wave_end) = match forecast {
            Some(forecast) => [put_likely_first(entries, best.count, forecast); 2].into(),
            None => (wave_end(*next, best.count), entries.len()),
        };
        let entries = &*entries;
        let extra = if rest.is_empty() { MAX_BYTES_PER_ROW * best.count as u64 } else { 0 };
        let window = reader.window(MAX_WINDOW_BYTES + extra.min(MAX_WINDOW_BYTES));
        let has_room = |waiting: &[Pending]| {
            waiting.is_empty() || reader.missing_cost() < window && waiting.len() < MAX_WINDOW_ROWS
        };
        // Rows that have only been located ask for their vectors now, and may overflow the window.
        let resumed = std::mem::take(waiting);
        for batch in resumed.chunks(BATCH_ROWS) {
            if has_room(waiting) {
                offer(batch.iter().copied(), entries, index_of, best, reader, waiting)?;
            } else {
                rest.extend(batch);
            }
        }
        if waiting.is_empty() {
            let cutoff = Cutoff::of_measured(best);
            rest.retain(|it| cutoff.admits(it.entry(entries)));
            sort_by_row(rest, entries, index_of, reader)?;
        }
        // The attributes that came with the vectors will be needed, so they stay if there is room.
        let cutoff = Cutoff::of_measured(best);
        let has_more = !rest.is_empty()
            || !resumed.is_empty() && entries[*next..].iter().any(|entry| cutoff.admits(entry));
        let is_between_windows = waiting.is_empty() && has_more;
        if is_between_windows && reader.pinned_bytes() > window / 2 {
            reader.unpin_all();
        }
        // A window must end before the next begins, or its blocks would never be let go of.
        if waiting.is_empty() {
            while !rest.is_empty() && has_room(waiting) {
                let start = rest.len().saturating_sub(BATCH_ROWS);
                offer(rest.drain(start..), entries, index_of, best, reader, waiting)?;
            }
        }

        let is_in_bucket =
            |it: &Pending| index_of(it.entry(entries).segment).rows.tier(reader) == Tier::Bucket;
        while *next < entries.len() && has_room(waiting) {
            let goes_on = || *next < bucket_wave_end && waiting.iter().any(is_in_bucket);
            if *next >= wave_end && !waiting.is_empty() && !goes_on() {
                break;
            }
            let ends = [wave_end, bucket_wave_end].into_iter().filter(|end| *end > *next);
            let end = ends.fold(entries.len(), usize::min);
            let batch = *next..end.min(*next + BATCH_ROWS);
            *next = batch.end;
            offer(batch.map(Pending::new), entries, index_of, best, reader, waiting)?;
        }
        if !has_room(waiting) {
            rest.extend((std::mem::replace(next, entries.len())..entries.len()).map(Pending::new));
        }
        if waiting.is_empty() { Ok(()) } else { Err(ReadError::Missing) }
    }
}

/// Offers `best` those `entries` of one index whose full vectors are in memory. It returns the ascending
/// places of the others.
pub fn measure_at_hand(
    entries: &[Entry],
    index: &Index,
    best: &mut TopK,
    reader: &Reader,
) -> Result<Vec<usize>, ReadError> {
    let mut waiting = Vec::new();
    for start in (0..entries.len()).step_by(BATCH_ROWS) {
        let batch = (start..entries.len().min(start + BATCH_ROWS)).map(Pending::new);
        offer(batch, entries, |_| index, best, reader, &mut waiting)?;
    }
    let mut missing = Vec::from_iter(waiting.iter().map(|it| it.at as usize));
    missing.sort_unstable();
    Ok(missing)
}

/// How to choose the first wave of the rows of `index`, if its estimates allow that.
fn forecast_for(index: &Index, reader: &Reader) -> Option<Forecast> {
    match index.directory.refinements.map(|_| index.rows.tier(reader))? {
        Tier::Memory => None,
        Tier::Disk => Some(Forecast::FOR_DISK),
        Tier::Bucket => Some(Forecast::FOR_BUCKET),
    }
}

/// Moves to the front those `entries` that an answer of `count` rows is likely to need, and says how many.
fn put_likely_first(entries: &mut [Entry], count: usize, forecast: Forecast) -> usize {
    let likely = Cutoff::likely(entries, count, forecast);
    entries.sort_by_key(|entry| !likely.admits(entry));
    entries.partition_point(|entry| likely.admits(entry))
}

/// How far down the shortlist a wave goes that starts at `start`, for an answer of `count` rows.
fn wave_end(start: usize, count: usize) -> usize {
    match start {
        0 => (count.saturating_mul(FIRST_WAVE_HALVES) / 2).max(MIN_FIRST_WAVE_ROWS),
        _ => start.saturating_mul(WAVE_GROWTH).max(MIN_LATER_WAVE_END),
    }
}

/// Puts `rest` in the order in which its rows are stored. Mappings are read a window at a time too.
fn sort_by_row<'a>(
    rest: &mut [Pending],
    entries: &[Entry],
    index_of: impl Fn(u32) -> &'a Index,
    reader: &Reader,
) -> Result<(), ReadError> {
    if rest.iter().any(|it| it.row.is_none()) {
        rest.sort_by_key(|it| (it.entry(entries).segment, it.entry(entries).row));
    }
    let (mut round, window) = (Round::default(), reader.window(MAX_WINDOW_BYTES));
    for pending in rest.iter_mut().filter(|it| it.row.is_none()) {
        let (entry, was_complete) = (pending.entry(entries), round.is_complete());
        pending.row = round.attempt(index_of(entry.segment).row_at(entry.row, reader))?;
        // The pages that the last round fetched come before the first that is missing.
        if was_complete && pending.row.is_none() && reader.pinned_bytes() > window / 2 {
            reader.unpin_all();
        }
        if !round.is_complete() && reader.missing_cost() >= window {
            reader.forget_repeated_blocks();
            if reader.missing_cost() >= window / 2 {
                break;
            }
        }
    }
    round.finish()?;
    rest.sort_by_key(|it| (it.entry(entries).segment, it.row));
    Ok(())
}

/// Offers `best` those of a `batch` of at most [`BATCH_ROWS`] that its bound allows. Those that are
/// missing join `waiting`.
fn offer<'a>(
    batch: impl Iterator<Item = Pending>,
    entries: &[Entry],
    index_of: impl Fn(u32) -> &'a Index,
    best: &mut TopK,
    reader: &Reader,
    waiting: &mut Vec<Pending>,
) -> Result<(), ReadError> {
    let (cutoff, mut widened) = (Cutoff::of_measured(best), Vec::new());
    let (mut located, mut rows, mut count) = ([Pending::new(0); BATCH_ROWS], [None; BATCH_ROWS], 0);
    for mut pending in batch.filter(|it| cutoff.admits(it.entry(entries))) {
        let entry = pending.entry(entries);
        let index = index_of(entry.segment);
        if pending.row.is_none() {
            pending.row = Round::default().attempt(index.row_at(entry.row, reader))?;
        }
        if let Some(row) = pending.row {
            (located[count], rows[count]) = (pending, Some((index, row)));
            count += 1;
        } else {
            waiting.push(pending);
        }
    }
    if count == 0 {
        return Ok(());
    }
    let mut records = load_vectors(&rows[..count], reader)?;
    for (place, (pending, (index, row))) in located.iter().zip(rows.iter().flatten()).enumerate() {
        let entry = pending.entry(entries);
        let Some(record) = records.get(place) else {
            waiting.push(*pending);
            continue;
        };
        // The rows before it may have tightened the bound.
        if Cutoff::of_measured(best).admits(entry) {
            best.offer(Part::Segment(entry.segment), *row, index.floats(record, &mut widened))?;
        }
    }
    Ok(())
}
