//! One segment as one approximate search sees it: the query in its frame, and its candidates.

use std::borrow::Cow;
use std::cell::OnceCell;

use freshet_format::{Block, Damaged, ReadError, Reader, Record, Round, Tier};

use crate::candidates::{Candidates, has_any, list_if_cheap};
use crate::codes::RoundedQuery;
use crate::index::Index;
use crate::kernels::floats::LANES;
use crate::kernels::{Batch, CodeRows, list_bits, prefetch, runs};
use crate::leeway::Leeway;
use crate::lookups::prefetch_lookups;
use crate::recycled::Recycled;
use crate::sieve::{Sifter, SignSpace};
use crate::top_k::TopK;

/// What was loaded to find more blocks of one kind than this would leave the cache before its turn.
const MAX_PREFETCHED_LOOKUPS: usize = 256;
/// Placing a listed row in its cluster takes as long as counting the bits of this many words.
const WORDS_PER_PLACED_ROW: usize = 4;

pub struct Target<'a> {
    pub segment: u32,
    pub index: &'a Index,
    pub candidates: &'a dyn Candidates,
    /// Roughly how many those are.
    pub matches: usize,
    pub query: RoundedQuery,
    pub leeway: Leeway,
    words: &'a Words,
    sifter: OnceCell<Box<Sifter>>,
    /// Each block of codes is looked up at most once.
    blocks: Vec<OnceCell<CodeBlock<'a>>>,
    pub reader: &'a Reader,
}

/// The bitmap of a target's candidates. It outlasts the target, so that each round need not evaluate the filter.
pub type Words = OnceCell<Recycled<u64>>;

/// What a search has of one block of codes.
#[derive(Clone)]
enum CodeBlock<'a> {
    Whole(Cow<'a, Block>),
    /// It is on disk, and its pieces are looked up as they are needed. `None` has been asked for.
    InPieces(Box<[OnceCell<Option<Record<'a>>>]>),
    /// It has been asked for.
    Missing,
}

impl<'a> Target<'a> {
    pub fn new(
        segment: u32,
        index: &'a Index,
        (candidates, words): (&'a dyn Candidates, &'a Words),
        best: &TopK,
        reader: &'a Reader,
    ) -> Self {
        let blocks = vec![OnceCell::new(); index.codes.block_count()];
        let matches = candidates.estimate() as usize;
        prefetch(&index.directory.starts[..]);
        let most = matches.min(MAX_PREFETCHED_LOOKUPS);
        prefetch_lookups(reader, index.object, index.centroids.blocks().take(most));
        prefetch_lookups(reader, index.object, index.codes.blocks().take(most));
        let (query, sifter) = (best.query_in(index), OnceCell::new());
        Self {
            segment,
            index,
            candidates,
            matches,
            query,
            leeway: best.leeway,
            words,
            sifter,
            blocks,
            reader,
        }
    }

    /// Whether its codes seem to be in memory, and not only for this search.
    pub fn has_codes_at_hand(&self) -> bool {
        self.index.code_tier(self.reader) == Tier::Memory
    }

    /// Whether it has many codes, which seem not to be.
    pub fn lacks_bulk(&self) -> bool {
        self.index.directory.has_bulk() && !self.has_codes_at_hand()
    }

    /// The bitmap of all its candidates.
    pub fn words(&self) -> Result<&[u64], ReadError> {
        if let Some(words) = self.words.get() {
            return Ok(words);
        }
        let (mut words, rows) = (Recycled::<u64>::default(), self.index.directory.rows());
        words.resize(rows.div_ceil(64) as usize, 0);
        self.candidates.fill(0, &mut words)?;
        if let Some(last) = words.last_mut() {
            *last &= u64::MAX >> (rows.wrapping_neg() % 64);
        }
        Ok(self.words.get_or_init(|| words))
    }

    /// A tile of its sieve, if there is one in memory.
    pub fn tile(&self, number: u32) -> Result<Option<Cow<'a, Block>>, Damaged> {
        let Some((sieve, _)) = self.index.sieve() else { return Ok(None) };
        let next = sieve.tiles.get(number as usize + 1).copied();
        prefetch_lookups(self.reader, self.index.object, next);
        self.reader.find(self.index.object, sieve.tiles[number as usize])
    }

    pub fn sifter(&self, space: SignSpace) -> &Sifter {
        self.sifter.get_or_init(|| {
            Sifter::new(&self.query, self.index.directory.code_shape(), space, self.leeway).into()
        })
    }

    /// Appends the distance of the centroid of each of `clusters`, which never descend.
    pub fn measure(&self, clusters: &[u32], distances: &mut Vec<f32>) -> Result<(), ReadError> {
        let (array, shape) = (&self.index.centroids, self.index.directory.centroid_shape());
        let mut round = Round::default();
        for run in array.runs(clusters) {
            let start = distances.len();
            distances.resize(start + run.len(), 0.0);
            if let Some(block) = round.attempt(self.index.block(array, run[0], self.reader))? {
                let centroids = array.view(shape, run[0], &block);
                self.query.measure(centroids, run, &mut distances[start..]);
            }
        }
        // Which others will be needed depends on these, so all are fetched in one round.
        round.finish().inspect_err(|_| self.want_centroids())
    }

    pub fn want_centroids(&self) {
        self.index.centroids.blocks().for_each(|block| self.reader.want(self.index.object, block));
    }

    /// Appends every candidate.
    pub fn list_all(&self, rows: &mut Vec<u32>) -> Result<(), ReadError> {
        if !list_if_cheap(self.candidates, self.index.directory.rows(), rows)? {
            list_bits(self.words()?, 0, rows);
        }
        Ok(())
    }

    /// Sets `clusters` to those that have a candidate.
    pub fn list_occupied_clusters(&self, clusters: &mut Vec<u32>) -> Result<(), ReadError> {
        let (words, starts) = (self.words()?, &self.index.directory.starts);
        clusters.resize(starts.len() - 1, 0);
        let mut kept = 0;
        for (ends, cluster) in starts.windows(2).zip(0..) {
            clusters[kept] = cluster;
            kept += usize::from(has_any(words, ends[0] as usize..ends[1] as usize));
        }
        clusters.truncate(kept);
        Ok(())
    }

    /// Appends the distance of the centroid of each candidate, given them all as ascending `rows`. It measures each centroid once.
    pub fn measure_for_rows(
        &self,
        rows: &[u32],
        distances: &mut Vec<f32>,
    ) -> Result<(), ReadError> {
        // The clusters that have any of the rows, and how many rows come before the end of each.
        let (clusters, ends) = match self.words.get() {
            Some(words) if words.len() < WORDS_PER_PLACED_ROW * rows.len() => {
                self.runs_of_words(words)
            }
            _ => self.runs_of_rows(rows),
        };
        let (mut measured, start) = (Recycled::default(), distances.len());
        self.measure(&clusters, &mut measured)?;
        distances.resize(start + rows.len() + LANES, 0.0);
        runs::fill(&mut distances[start..], 0..rows.len() as u32, &ends, &measured);
        distances.truncate(start + rows.len());
        Ok(())
    }

    fn runs_of_words(&self, words: &[u64]) -> (Recycled<u32>, Recycled<u32>) {
        let [mut clusters, mut ends, mut before] = <[Recycled<u32>; 3]>::default();
        ends.extend_from_slice(&self.index.directory.starts[1..]);
        before.resize(words.len() + 1, 0);
        runs::rank_bits(words, &mut ends, &mut before);
        clusters.resize(ends.len(), 0);
        let (mut kept, mut start) = (0, 0);
        for cluster in 0..ends.len() {
            let end = ends[cluster];
            (clusters[kept], ends[kept]) = (cluster as u32, end);
            (kept, start) = (kept + usize::from(end > start), end);
        }
        clusters.truncate(kept);
        ends.truncate(kept);
        (clusters, ends)
    }

    fn runs_of_rows(&self, rows: &[u32]) -> (Recycled<u32>, Recycled<u32>) {
        let limits = &self.index.directory.starts[1..];
        let [mut clusters, mut ends] = <[Recycled<u32>; 2]>::default();
        clusters.resize(rows.len().min(limits.len()), 0);
        ends.resize(clusters.len(), 0);
        let (mut cluster, mut found) = (0, 0);
        for (&row, end) in rows.iter().zip(1..) {
            found += usize::from(found == 0 || limits[cluster] <= row);
            // One step without a branch is usually enough. Counting several at once saves others.
            cluster += usize::from(limits[cluster] <= row);
            while limits[cluster] <= row {
                let next = limits[cluster..].first_chunk::<8>();
                cluster += next.map_or(1, |next| next.iter().filter(|&&it| it <= row).count());
            }
            (clusters[found - 1], ends[found - 1]) = (cluster as u32, end);
        }
        clusters.truncate(found);
        ends.truncate(found);
        (clusters, ends)
    }

    /// Appends to `batch` the codes of a `run` of ascending rows that share a block.
    pub fn gather<'t>(&'t self, run: &[u32], batch: &mut Batch<'t>) -> Result<(), ReadError> {
        let (array, shape) = (&self.index.codes, self.index.directory.code_shape());
        let cell = &self.blocks[array.block_number(run[0])];
        let block = match cell.get() {
            Some(block) => block,
            None => self.look_up(run).map(|block| cell.get_or_init(|| block))?,
        };
        match block {
            CodeBlock::Whole(block) => {
                batch.push_with_gaps(array.view(shape, run[0], block), array.gaps(), run);
                Ok(())
            }
            CodeBlock::InPieces(_) if array.is_cheaper_whole(run) => {
                self.reader.want_once(self.index.object, array.block_of(run[0])?);
                Err(ReadError::Missing)
            }
            CodeBlock::InPieces(pieces) => self.gather_pieces(pieces, run, batch),
            CodeBlock::Missing => Err(ReadError::Missing),
        }
    }

    /// Finds the block that holds the codes of a `run` of rows, or decides how to ask for it.
    fn look_up(&self, run: &[u32]) -> Result<CodeBlock<'a>, ReadError> {
        let (Self { index, reader, .. }, row) = (self, run[0]);
        let place = index.codes.block_of(row)?;
        if let Some(block) = reader.find(index.object, place)? {
            return Ok(CodeBlock::Whole(block));
        }
        // Many codes would only push out of the cache what it does well to keep.
        let is_worth_keeping = !index.directory.has_bulk() && index.codes.is_cheaper_whole(run);
        if reader.tier(index.object, place.offset) == Tier::Disk && !is_worth_keeping {
            return Ok(CodeBlock::InPieces(
                vec![OnceCell::new(); index.codes.pieces_in_block()].into(),
            ));
        }
        // It may have arrived since it was looked for, so this can succeed.
        let Some(block) = Round::default().attempt(reader.borrow(index.object, place))? else {
            index.want_locations(index.codes.rows_around(row), reader);
            return Ok(CodeBlock::Missing);
        };
        Ok(CodeBlock::Whole(block))
    }

    /// Appends the codes of ascending `rows`, which lie in the block that has these `pieces`.
    fn gather_pieces<'t>(
        &self,
        pieces: &'t [OnceCell<Option<Record<'a>>>],
        mut rows: &[u32],
        batch: &mut Batch<'t>,
    ) -> Result<(), ReadError> {
        let (shape, mut outcome) = (self.index.directory.code_shape(), Ok(()));
        while let Some(&row) = rows.first() {
            let piece = self.index.codes.piece_of(row)?;
            let run;
            (run, rows) = rows.split_at(rows.partition_point(|&row| row < piece.rows.end));
            let cell = &pieces[piece.number];
            if cell.get().is_none() {
                let record = self.reader.record_alone(self.index.object, piece.place);
                let _ = cell.set(Round::default().attempt(record)?);
            }
            match cell.get() {
                Some(Some(bytes)) => {
                    batch.push(CodeRows { shape, first_row: piece.rows.start, bytes }, run);
                }
                _ => outcome = Err(ReadError::Missing),
            }
        }
        outcome
    }
}
