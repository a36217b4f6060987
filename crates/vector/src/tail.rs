//! The exact scan of the tail.
//!
//! A row is skipped only if a lower bound on its distance, worked out from a code, is beyond the
//! answer so far. Every other row is measured in full, so the result is that of brute force. The
//! scan is bound by memory, so rows pass through a coarse prefilter first and a fine one after it.
//!
//! Let `t` be the answer's radius plus the error of rounding the query. A row within the radius is
//! within `t` of the rounded query, so its estimate is at most `t^2 + 2 t * error` (see `codes`).

use std::ops::Range;

use freshet_format::Damaged;
use freshet_model::{Vector, VectorAttribute};
use zerocopy::IntoBytes;

use crate::Part;
use crate::candidates::{Candidates, list_range};
use crate::codes::{Codes, NEGLIGIBLE_LENGTH, RoundedQuery};
use crate::frame::{Frame, MAX_COORDINATE};
use crate::kernels::MAX_DIMENSIONS;
use crate::kernels::{Batch, CodeLayout, Width, floats, prefetch, select};
use crate::recycled::Recycled;
use crate::rotation::Rotation;
use crate::top_k::TopK;

/// The bound allows for each code's worst error, so it holds under any rotation. This one rounds less.
pub const ROTATION: Rotation = Rotation::Overlapping;
/// A window's fine codes are at most this large, so that they stay in the processor's cache for
/// the other searches that share a pass.
const MAX_WINDOW_BYTES: usize = 512 << 10;
/// Each prefilter is used on no fewer rows than this, which cost as much as preparing the query for it.
const MIN_PREFILTER_ROWS: [usize; 2] = [48, 3];
/// The coarse one spares the more the longer the vectors are. So fewer rows do, if they have this many numbers.
const ENOUGH_COARSE_NUMBERS: usize = 48 * 256;
/// So many codes of a window are loaded while the one before it is scanned.
const PREFETCHED_ROWS: usize = 12;
/// After the coarse prefilter has let most rows through, it is left out for this many windows.
const SKIPPED_WINDOWS: u32 = 7;
/// Widens each computed error, whose own sum was rounded.
const ERROR_SLACK: f32 = 1.01;
/// A rotation takes at most 64 steps, each of which errs by half a unit in the last place.
const ROTATION_ERROR: f32 = 64.0 * f32::EPSILON;
/// Beyond this radius, squares overflow and nothing is skipped.
const MAX_RADIUS: f32 = 1e18;

/// The vectors of one tail chunk, prepared for scanning.
pub struct TailVectors {
    vectors: Vec<Vector>,
    dimensions: usize,
    /// The centre of the chunk's frame.
    center: Rotated,
    /// Codes of the rotated points, coarse and then fine.
    prefilters: [Codes; 2],
}

impl TailVectors {
    /// Row `r` is `vectors[r]`. There may be none; one of another length is an error.
    pub fn new(attribute: &VectorAttribute, vectors: Vec<Vector>) -> Result<Self, Damaged> {
        let dimensions = attribute.dimensions as usize;
        let floats: Vec<&[f32]> = vectors.iter().map(|vector| &*vector.0).collect();
        let is_valid =
            |vector: &&[f32]| vector.len() == dimensions && floats::largest(vector).is_finite();
        if !(1..=MAX_DIMENSIONS).contains(&dimensions) || !floats.iter().all(is_valid) {
            return Err(Damaged::new("vector does not fit the schema"));
        }
        let frame = Frame::around(attribute.metric, dimensions, &floats);
        let coarse = CodeLayout::new(Width::Four, dimensions);
        let fine = CodeLayout::new(Width::Eight, coarse.dimensions());
        let mut prefilters = [coarse, fine].map(|shape| Codes::with_capacity(shape, vectors.len()));
        let mut point = vec![0.0; fine.dimensions()];
        for vector in floats {
            let extra_distance = frame.place(vector, &mut point);
            ROTATION.apply(&mut point);
            for codes in &mut prefilters {
                codes.push(&point, |squared_length, _, _| {
                    discounted(squared_length + extra_distance, point.len())
                });
            }
        }
        let center = Rotated::new(&frame.center, 1.0, fine);
        Ok(Self { vectors, dimensions, center, prefilters })
    }

    /// The fewest rows on which each prefilter is used.
    fn least_rows(&self) -> [usize; 2] {
        let [coarse, fine] = MIN_PREFILTER_ROWS;
        [(ENOUGH_COARSE_NUMBERS / self.dimensions).clamp(fine, coarse), fine]
    }

    /// The ranges of rows in which it is scanned.
    pub(crate) fn windows(&self) -> impl Iterator<Item = Range<u32>> {
        let rows = self.vectors.len() as u32;
        let step = (MAX_WINDOW_BYTES / self.dimensions).clamp(64, 1024) as u32;
        (0..rows).step_by(step as usize).map(move |start| start..rows.min(start + step))
    }
}

/// A vector that is rotated without being centred. Rotating is linear, so one rotation of the query
/// serves for every chunk.
struct Rotated {
    values: Vec<f32>,
    /// How far rounding can have moved it: infinite if it is so large that clamping might.
    error: f32,
}

impl Rotated {
    fn new(vector: &[f32], scale: f64, shape: CodeLayout) -> Self {
        let mut values = vec![0.0; shape.dimensions()];
        floats::center_into(vector, scale, &vec![0.0; vector.len()], MAX_COORDINATE, &mut values);
        ROTATION.apply(&mut values);
        let length = floats::dot(&values, &values).sqrt();
        let error =
            if length < MAX_COORDINATE / 4.0 { ROTATION_ERROR * length } else { f32::INFINITY };
        Self { values, error }
    }
}

/// Lowers a squared length by more than all the `f32` rounding in an estimate can raise it. Each
/// error is a unit in the last place of the row's squared length or the query's: one for each term
/// in a lane of a sum, one for each of the rotation's up to 56 steps, and a few more.
fn discounted(squared_length: f32, dimensions: usize) -> f32 {
    squared_length * (1.0 - 4.0 * (dimensions / floats::LANES + 96) as f32 * f32::EPSILON)
}

/// A chunk's number, its vectors and its candidates.
pub type Chunk<'a> = (Part, &'a TailVectors, &'a dyn Candidates);

/// One search's scan of the tail, with the buffers that it reuses from window to window.
pub struct TailScan<'a> {
    rotated: Option<Rotated>,
    /// The chunk in whose frame `query` is.
    prepared: Option<Part>,
    point: Recycled<f32>,
    query: RoundedQuery,
    /// For how many more windows the coarse prefilter is left out.
    windows_to_skip: u32,
    rows: Recycled<u32>,
    batch: Batch<'a>,
    scores: Recycled<f32>,
    places: Recycled<u32>,
}

impl<'a> TailScan<'a> {
    pub fn new() -> Self {
        Self {
            rotated: None,
            prepared: None,
            point: Recycled::default(),
            query: RoundedQuery::default(),
            windows_to_skip: 0,
            rows: Recycled::default(),
            batch: Batch::new(CodeLayout::new(Width::Eight, 1)),
            scores: Recycled::default(),
            places: Recycled::default(),
        }
    }

    /// Offers `best` every candidate in `chunks` that could be in the answer.
    ///
    /// A small window is mostly waits for memory. So two scans take turns, and each starts to load its
    /// window before the other finishes its own.
    pub fn scan_all(
        chunks: impl Iterator<Item = Chunk<'a>>,
        best: &mut TopK,
    ) -> Result<(), Damaged> {
        let mut windows =
            chunks.flat_map(|chunk| chunk.1.windows().map(move |window| (chunk, window)));
        let Some((mut begun, first)) = windows.next() else { return Ok(()) };
        let (mut current, mut next) = (&mut Self::new(), &mut Self::new());
        current.begin(begun, first, best)?;
        for (chunk, window) in windows {
            next.begin(chunk, window, best)?;
            current.finish(std::mem::replace(&mut begun, chunk), best)?;
            (next.rotated, next.windows_to_skip) =
                (current.rotated.take(), current.windows_to_skip);
            (current, next) = (next, current);
        }
        current.finish(begun, best)
    }

    /// The same for one window of a chunk.
    pub fn scan(
        &mut self,
        chunk: Chunk<'a>,
        window: Range<u32>,
        best: &mut TopK,
    ) -> Result<(), Damaged> {
        self.begin(chunk, window, best)?;
        self.finish(chunk, best)
    }

    /// Lists the candidates of a window, and starts to load what they will be tested by first.
    fn begin(
        &mut self,
        (_, chunk, candidates): Chunk<'a>,
        window: Range<u32>,
        best: &TopK,
    ) -> Result<(), Damaged> {
        if chunk.dimensions != best.query.0.len() {
            return Err(Damaged::new("log entry differs from the schema in its dimensions"));
        }
        self.rows.clear();
        // The tail is in memory, so this is never told to wait.
        list_range(candidates, window, &mut self.rows).map_err(Damaged::new)?;
        let mut prefilters = chunk.prefilters.iter().zip(chunk.least_rows());
        match prefilters.find(|(_, least_rows)| self.rows.len() >= *least_rows) {
            Some((codes, _)) => {
                prefetch(&chunk.center.values[..]);
                codes.rows().prefetch(&self.rows[..self.rows.len().min(PREFETCHED_ROWS)]);
            }
            None => self.rows.iter().for_each(|&row| prefetch(&chunk.vectors[row as usize])),
        }
        Ok(())
    }

    fn finish(&mut self, (part, chunk, _): Chunk<'a>, best: &mut TopK) -> Result<(), Damaged> {
        // A bound needs a full answer to compare with.
        let lacking = best.lacking().min(self.rows.len());
        for row in self.rows.drain(..lacking) {
            best.offer(part, row, &chunk.vectors[row as usize].0)?;
        }
        let [coarse, fine] = &chunk.prefilters;
        let (before, [least_for_coarse, least_for_fine]) = (self.rows.len(), chunk.least_rows());
        if before >= least_for_coarse && self.windows_to_skip == 0 {
            self.prefilter(part, chunk, coarse, best);
            self.windows_to_skip = if 2 * self.rows.len() > before { SKIPPED_WINDOWS } else { 0 };
        } else {
            self.windows_to_skip = self.windows_to_skip.saturating_sub(1);
        }
        if self.rows.len() < least_for_fine {
            self.rows.iter().for_each(|&row| prefetch(chunk.vectors[row as usize].0.as_bytes()));
            return self
                .rows
                .iter()
                .try_for_each(|&row| best.offer(part, row, &chunk.vectors[row as usize].0));
        }

        let mut limit = self.prefilter(part, chunk, fine, best);
        for (&row, &place) in self.rows.iter().zip(self.places.iter()) {
            if self.scores[place as usize] <= limit {
                best.offer(part, row, &chunk.vectors[row as usize].0)?;
                // The radius only shrinks, so the margin in the scores stays wide enough.
                if limit.is_finite() {
                    limit = self.bound(fine, best).1;
                }
            }
        }
        Ok(())
    }

    /// Drops the rows that `codes` rule out, and returns the limit that the others' scores met.
    fn prefilter(&mut self, part: Part, chunk: &TailVectors, codes: &'a Codes, best: &TopK) -> f32 {
        let shape = codes.rows().shape;
        self.batch.reset(shape);
        self.batch.push(codes.rows(), &self.rows);
        if self.prepared.replace(part) != Some(part) {
            self.batch.prefetch();
            let rotated = self
                .rotated
                .get_or_insert_with(|| Rotated::new(&best.query.0, best.query_scale, shape));
            Vec::clone_from(&mut self.point, &rotated.values);
            floats::add_scaled(&mut self.point, &chunk.center.values, -1.0);
            self.query.set(&self.point);
            self.query.error += rotated.error + chunk.center.error;
        }
        let (margin, limit) = self.bound(codes, best);
        self.scores.clear();
        self.scores.resize(self.rows.len(), 0.0);
        self.batch.score(self.query.weights(), &mut self.scores);
        floats::add_scaled(&mut self.scores, self.batch.scales(), -margin);
        select(&self.scores, (f32::NEG_INFINITY, limit), &mut self.places);
        for (kept, &place) in self.places.iter().enumerate() {
            let row = self.rows[place as usize];
            self.rows[kept] = row;
        }
        self.rows.truncate(self.places.len());
        limit
    }

    /// A margin, and a limit that no row in the answer scores above under that or a wider margin.
    fn bound(&self, codes: &Codes, best: &TopK) -> (f32, f32) {
        let radius = best.radius() + ERROR_SLACK * self.query.error + 4.0 * NEGLIGIBLE_LENGTH;
        if radius > MAX_RADIUS {
            return (0.0, f32::INFINITY);
        }
        let margin = 2.0 * radius * ERROR_SLACK * codes.worst_error;
        (margin, radius * radius - discounted(self.query.squared_length, self.point.len()))
    }
}
